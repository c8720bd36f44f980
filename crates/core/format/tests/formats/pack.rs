//! The pack encoding, and the assignment of chunks to packs.

use blindcast_format::{
    ChunkShape, PackError, PackId, PackRef, PackSerial, Payload, TrackIndex, decode_pack_header,
    encode_pack, plan_packs, verify_pack,
};
use proptest::prelude::*;

use crate::{create_config, create_pack_ref, generate_bytes, mutate_bytes};

fn list_chunks() -> Vec<Vec<u8>> {
    [40, 1, 70].map(|length| generate_bytes(length, length as usize)).into()
}

/// Names `bytes` by their own hash, as an uploader of a malformed pack would.
fn verify_self_named(bytes: Vec<u8>) -> Result<(), PackError> {
    let id = PackId(blake3::hash(&bytes).into());
    let pack = PackRef { serial: PackSerial(1), id, length: bytes.len() as u32 };
    verify_pack(&pack, &Payload::Bytes(bytes.into()))
}

#[test]
fn header_locates_each_chunk_and_both_kinds_of_id_are_checked() {
    let encoded = encode_pack(&list_chunks());
    let pack = create_pack_ref(1, &encoded);
    let entries = decode_pack_header(&encoded.bytes, pack.length).unwrap();
    let chunks = entries
        .iter()
        .map(|entry| &encoded.bytes[entry.bytes.start as usize..entry.bytes.end as usize]);
    assert_eq!(chunks.collect::<Vec<_>>(), list_chunks());
    assert_eq!(verify_pack(&pack, &Payload::Bytes(encoded.bytes.clone())), Ok(()));

    let mut flipped = encoded.bytes.to_vec();
    *flipped.last_mut().unwrap() ^= 1;
    let result = verify_pack(&pack, &Payload::Bytes(flipped.clone().into()));
    assert!(matches!(result, Err(PackError::IdMismatch { .. })));
    assert!(matches!(verify_self_named(flipped), Err(PackError::Chunk(_))));
}

proptest! {
    #![proptest_config(create_config(20_000))]

    #[test]
    fn mutated_pack_is_rejected(bytes in mutate_bytes(encode_pack(&list_chunks()).bytes.into())) {
        let is_original = bytes == encode_pack(&list_chunks()).bytes;
        prop_assert_eq!(verify_self_named(bytes).is_ok(), is_original);
    }
}

proptest! {
    #![proptest_config(create_config(300))]

    #[test]
    fn plan_covers_each_chunk_once_and_keeps_audio_with_its_video(
        video_lengths in prop::collection::vec(1u32..3000, 1..120),
        audio_lead_ms in 0u32..30,
        target_length in 100u32..40_000,
    ) {
        let count = video_lengths.len();
        let create_shape = |track, start_ms, length| ChunkShape { track: TrackIndex(track), start_ms, length };
        let video = (1..).zip(video_lengths).map(|(index, length)| create_shape(0, 2000 * index, length));
        let audio = (1..=count as u32).map(|index| create_shape(1, 2000 * index - audio_lead_ms, 50));
        let shapes: Vec<_> = video.chain(audio).collect();
        let mut pack_indices = vec![None; shapes.len()];
        for (pack_index, plan) in plan_packs(&shapes, target_length).iter().enumerate() {
            prop_assert!(plan.length <= target_length || plan.chunks.len() == 2);
            let chunks: Vec<_> = plan.chunks.iter().map(|chunk| vec![0; shapes[chunk.index].length as usize]).collect();
            let entries = decode_pack_header(&encode_pack(&chunks).bytes, plan.length).unwrap();
            for (chunk, entry) in plan.chunks.iter().zip(entries) {
                prop_assert_eq!(chunk.offset..chunk.offset + chunk.length, entry.bytes);
                prop_assert_eq!(pack_indices[chunk.index].replace(pack_index), None);
            }
        }
        prop_assert!(pack_indices.iter().all(Option::is_some));
        prop_assert_eq!(&pack_indices[..count], &pack_indices[count..]);
    }
}

#[test]
fn plan_evens_out_a_short_remainder() {
    let shapes = [ChunkShape { track: TrackIndex(0), start_ms: 0, length: 1000 }; 18];
    let plans = plan_packs(&shapes, 17_000);
    assert_eq!(plans.iter().map(|plan| plan.chunks.len()).collect::<Vec<_>>(), [9, 9]);
}

#[test]
fn plan_puts_audio_between_the_main_video_and_the_smallest_rendition() {
    let lengths = [1_000_000, 33_000, 250_000, 110_000];
    let create_shape =
        |(track, length)| ChunkShape { track: TrackIndex(track), start_ms: 0, length };
    let plans = plan_packs(&Vec::from_iter((0..).zip(lengths).map(create_shape)), 4 << 20);
    assert_eq!(Vec::from_iter(plans[0].chunks.iter().map(|chunk| chunk.index)), [0, 1, 3, 2]);
}
