//! Merkle proofs, signed headers and revision layouts.

use blindcast_format::{
    ChunkLocation, HeaderError, Leaf, LocatedChunk, Manifest, ManifestError, Payload, Proof,
    ProofError, Revision, RevisionError, SegmentIndex, Stripe, TrackIndex, VerifiedHeader,
    encode_pack, get_parity_pack_length,
};
use proptest::prelude::*;

use crate::{
    create_config, create_key, create_manifest, create_pack_ref, generate_bytes, mutate_bytes,
};

const VIDEO: TrackIndex = TrackIndex(0);

#[test]
fn proves_every_leaf_of_every_tree_shape() {
    for count in 1..70 {
        let manifest = create_manifest(&[count, 0, count / 3]);
        let header = manifest.get_header();
        for leaf_index in 0..header.get_leaf_count() {
            let (track, segment) = header.get_position(leaf_index);
            let (leaf, proof) = manifest.prove(track, segment).unwrap();
            let ciphertext = Payload::Bytes(generate_bytes(leaf_index as u64, 100).into());
            let leaf = header.verify_leaf(track, segment, leaf, &proof).unwrap();
            assert!(leaf.verify_chunk(ciphertext.slice(0..99)).is_err());
            assert!(leaf.verify_chunk(ciphertext).is_ok());
        }
        assert!(manifest.prove(VIDEO, SegmentIndex(count)).is_none());
        assert!(manifest.prove(TrackIndex(1), SegmentIndex(0)).is_none());
        assert!(manifest.prove(TrackIndex(3), SegmentIndex(0)).is_none());
    }
}

#[test]
fn rejects_the_valid_proof_of_another_segment_and_altered_leaves() {
    let manifest = create_manifest(&[21, 21]);
    let segment = SegmentIndex(4);
    let verify =
        |leaf, proof: &Proof| manifest.get_header().verify_leaf(VIDEO, segment, leaf, proof);
    let (leaf, proof) = manifest.prove(VIDEO, segment).unwrap();
    for (track, other_segment) in [(VIDEO, SegmentIndex(5)), (TrackIndex(1), segment)] {
        let (other, other_proof) = manifest.prove(track, other_segment).unwrap();
        assert!(matches!(verify(other, &other_proof), Err(ProofError::PositionMismatch { .. })));
        assert!(verify(Leaf { track: VIDEO, segment, ..other }, &other_proof).is_err());
        assert!(verify(Leaf { chunk_id: other.chunk_id, ..leaf }, &proof).is_err());
    }
    for altered in
        [Leaf { start_ms: 1, ..leaf }, Leaf { duration_ms: 1, ..leaf }, Leaf { length: 1, ..leaf }]
    {
        assert!(verify(altered, &proof).is_err());
    }
    for siblings in [Vec::new(), proof.0[1..].to_vec(), [&proof.0[..], &[[0; 32]]].concat()] {
        assert!(verify(leaf, &Proof(siblings)).is_err());
    }
}

/// Returns both tracks of each of `segments` in turn.
fn locate_segments(manifest: &Manifest, segments: std::ops::Range<u32>) -> Vec<LocatedChunk> {
    let pack = create_pack_ref(1, &encode_pack(&[[0]]));
    let proofs = segments.flat_map(|segment| {
        [0, 1].map(|track| manifest.prove(TrackIndex(track), SegmentIndex(segment)).unwrap())
    });
    proofs.map(|(leaf, proof)| LocatedChunk { leaf, proof, pack, offset: 0 }).collect()
}

#[test]
fn restores_the_omitted_proofs_of_every_run_of_segments() {
    for count in 1..24 {
        let manifest = create_manifest(&[count, count]);
        for (start, end) in (0..count).flat_map(|start| (start..count).map(move |end| (start, end)))
        {
            let expected = locate_segments(&manifest, start..end + 1);
            let mut actual = expected.clone();
            let (chunks, later_chunks) = actual.split_at_mut(2);
            manifest.get_header().omit_proofs(chunks, later_chunks);
            let count_hashes = |chunks: &[LocatedChunk]| -> usize {
                chunks.iter().map(|chunk| chunk.proof.0.len()).sum()
            };
            assert!(count_hashes(later_chunks) <= 2 * (2 * count).ilog2() as usize);
            manifest.get_header().restore_proofs(chunks, later_chunks);
            assert_eq!(actual, expected, "{start}..={end} of {count}");
        }
    }
}

#[test]
fn restored_proofs_reject_an_altered_leaf_and_a_run_beyond_the_tree() {
    let manifest = create_manifest(&[21, 21]);
    let (header, mut original) = (manifest.get_header(), locate_segments(&manifest, 13..21));
    let mut later_chunks = original.split_off(2);
    header.omit_proofs(&original, &mut later_chunks);
    for index in 0..=later_chunks.len() {
        let mut altered = later_chunks.clone();
        if index == altered.len() {
            altered.extend(later_chunks.iter().cloned().cycle().take(100));
        }
        altered[index].leaf.length += 1;
        header.restore_proofs(&original, &mut altered);
        let LocatedChunk { leaf, proof, .. } = &altered[index];
        assert!(header.verify_leaf(leaf.track, leaf.segment, *leaf, proof).is_err(), "{index}");
    }
}

#[test]
fn rejects_headers_of_another_revision_or_signer() {
    let (manifest, other) = (create_manifest(&[4]), create_manifest(&[5]));
    let signed = manifest.get_header().get_signed().clone();
    assert!(VerifiedHeader::verify(signed.clone(), manifest.get_root()).is_ok());
    let result = VerifiedHeader::verify(signed.clone(), other.get_root());
    assert!(matches!(result, Err(HeaderError::RootMismatch { .. })));
    let resigned = create_key(2).sign(signed.get_unverified().clone());
    let result = VerifiedHeader::verify(resigned, manifest.get_root());
    assert!(matches!(result, Err(HeaderError::SignerMismatch { .. })));
    let mut swapped = manifest.get_segments().to_vec();
    swapped.swap(0, 1);
    assert_eq!(Manifest::verify(signed, swapped), Err(ManifestError::RootMismatch));
}

fn create_revision() -> Revision {
    let chunks: Vec<_> = (0..6).map(|seed| generate_bytes(seed, 100)).collect();
    let pack = create_pack_ref(1, &encode_pack(&chunks));
    let mut parity = create_pack_ref(2, &encode_pack(&[[0]]));
    parity.length = get_parity_pack_length([pack.length].into_iter());
    let create_location =
        |index: u32| ChunkLocation { pack_index: 0, offset: pack.length - 100 * index };
    Revision {
        manifest: create_manifest(&[3, 3]),
        packs: vec![pack],
        locations: (1..=6).rev().map(create_location).collect(),
        stripes: vec![Stripe { data: vec![pack], parity: vec![parity] }],
    }
}

#[test]
fn rejects_locations_outside_packs_and_packs_in_two_stripes() {
    let mut revision = create_revision();
    assert_eq!(revision.validate(), Ok(()));
    let mut second_stripe = revision.stripes[0].clone();
    second_stripe.parity[0].serial.0 += 1;
    revision.stripes.push(second_stripe);
    assert_eq!(revision.validate(), Err(RevisionError::InvalidStripe(1)));
    revision.locations[5].offset += 1;
    assert_eq!(revision.validate(), Err(RevisionError::LocationOutOfRange(5)));
}

proptest! {
    #![proptest_config(create_config(5000))]

    #[test]
    fn mutated_revision_is_rejected_or_has_the_signed_manifest(
        bytes in mutate_bytes(postcard::to_vec(&create_revision()).unwrap()),
    ) {
        if let Ok(revision) = postcard::from_bytes::<Revision>(&bytes) {
            prop_assert_eq!(&revision.manifest, &create_manifest(&[3, 3]));
            let located = revision.locate(VIDEO, SegmentIndex(2));
            if revision.validate().is_ok() {
                let located = located.unwrap();
                prop_assert!(located.offset + located.leaf.length <= located.pack.length);
            }
        }
    }
}
