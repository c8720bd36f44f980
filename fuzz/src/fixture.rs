//! Valid values and helpers that several targets share.

use blindcast_format::{
    ChunkId, Epoch, Fingerprint, PackId, PackRef, PackSerial, Payload, RevisionDescription,
    Segment, SegmentIndex, TitleId, TrackHeader,
};
use blindcast_keys::RootSecret;
use blindcast_title::{Chapter, Metadata, Track, TrackKind};
use bytes::Bytes;
use serde::Serialize;

pub(crate) const TITLE_ID: TitleId = TitleId([1; 16]);

pub(crate) fn create_owner() -> RootSecret {
    RootSecret::from_bytes([2; 32])
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("the value has an encoding")
}

/// Returns the reference under which `bytes` have the right pack ID.
pub(crate) fn describe_pack(serial: u64, bytes: &Bytes) -> PackRef {
    let id = PackId(Payload::Bytes(bytes.clone()).compute_hash());
    PackRef { serial: PackSerial(serial), id, length: bytes.len() as u32 }
}

/// Returns the arguments of `Manifest::sign` for `tracks`.
pub(crate) fn describe_revision(
    tracks: Vec<TrackHeader>,
    metadata: Vec<u8>,
) -> (RevisionDescription, Vec<Segment>) {
    let create_segment = |index: u32| Segment {
        start_ms: 2000 * index,
        duration_ms: 2000,
        length: 10,
        chunk_id: ChunkId([index as u8; 32]),
    };
    let segments =
        tracks.iter().flat_map(|track| 0..track.get_segment_count()).map(create_segment).collect();
    let description = RevisionDescription {
        title_id: TITLE_ID,
        parent: None,
        epoch: Epoch(0),
        key_salt: None,
        source_fingerprint: Fingerprint::default(),
        cut_fingerprint: Fingerprint::default(),
        tracks,
        metadata: metadata.into(),
    };
    (description, segments)
}

pub(crate) fn create_metadata() -> Metadata {
    let codec = String::from("avc1");
    let tracks = [
        ("video", TrackKind::Video { codec: codec.clone(), peak_bit_s: 9, width: 4, height: 3 }),
        ("audio", TrackKind::Audio { codec, peak_bit_s: 2, channel_count: 2 }),
        ("subtitle:fr", TrackKind::Subtitle),
    ];
    let create_track = |(name, kind): (&str, _)| Track {
        name: name.into(),
        label: "Label".into(),
        language: Some("fr".into()),
        kind,
    };
    let create_chapter = |index| Chapter { title: "A".into(), first_segment: SegmentIndex(index) };
    Metadata {
        name: "Film".into(),
        packaging_version: 1,
        origin: None,
        chapter_sources: Vec::new(),
        timeline: vec![2000; 5].into(),
        chapters: [0, 2].map(create_chapter).into(),
        tracks: tracks.map(create_track).into(),
    }
}
