//! Behavior of the key-free formats, and their decoders under mutation.

mod manifest;
mod pack;
mod parity;
mod ticket;

use blindcast_format::{
    ChunkId, Epoch, Fingerprint, Manifest, PackRef, PackSerial, RevisionDescription, Segment,
    SigningKey, TitleId, TrackHeader,
};
use proptest::{
    prelude::*,
    sample::Index,
    test_runner::{Config, RngSeed},
};

const TITLE_ID: TitleId = TitleId([1; 16]);

fn create_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

fn create_key(number: u8) -> SigningKey {
    SigningKey::from_seed(&[number; 32])
}

fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn create_manifest(segment_counts: &[u32]) -> Manifest {
    let create_track = |count: &u32| TrackHeader {
        range_lengths: vec![count / 2, count - count / 2],
        initialization: vec![2; 30].into(),
    };
    let description = RevisionDescription {
        title_id: TITLE_ID,
        parent: None,
        epoch: Epoch(0),
        key_salt: None,
        source_fingerprint: Fingerprint([3; 16]),
        cut_fingerprint: Fingerprint([4; 16]),
        tracks: segment_counts.iter().map(create_track).collect(),
        metadata: vec![5; 40].into(),
    };
    let segments = (segment_counts.iter().flat_map(|count| 0..*count).zip(0..))
        .map(|(index, seed)| Segment {
            start_ms: 2000 * index,
            duration_ms: 2000,
            length: 100,
            chunk_id: ChunkId(blake3::hash(&generate_bytes(seed, 100)).into()),
        })
        .collect();
    Manifest::sign(&create_key(1), description, segments).unwrap()
}

fn create_pack_ref(serial: usize, pack: &blindcast_format::EncodedPack) -> PackRef {
    PackRef { serial: PackSerial(serial as u64), id: pack.id, length: pack.bytes.len() as u32 }
}

/// Yields `original` with up to three bytes flipped, replaced, inserted or removed, or truncated.
fn mutate_bytes(original: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(any::<(Index, u8, u8)>(), 1..4).prop_map(move |mutations| {
        let mut bytes = original.clone();
        for (index, kind, value) in mutations {
            if bytes.is_empty() {
                break;
            }
            let index = index.index(bytes.len());
            match kind % 8 {
                0 => bytes.truncate(index),
                1 => bytes.insert(index, value),
                2 => drop(bytes.drain(index..=index)),
                3 => bytes[index] = 0xff,
                _ => bytes[index] ^= 1 << (value % 8),
            }
        }
        bytes
    })
}
