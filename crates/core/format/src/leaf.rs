//! Leaves of a revision's Merkle tree, and chunks that were verified against them.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{ChunkId, Payload, SegmentIndex, TrackIndex, merkle};

/// Bytes of ciphertext per chunk. Ingest keeps media segments far below it.
pub const MAX_CHUNK_LENGTH: u32 = 16 << 20;

impl ChunkId {
    pub fn compute(ciphertext: &[u8]) -> Self {
        Self(blake3::hash(ciphertext).into())
    }
}

/// A leaf without its position, as a manifest stores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub start_ms: u32,
    pub duration_ms: u32,
    /// Bytes of ciphertext.
    pub length: u32,
    pub chunk_id: ChunkId,
}

impl Segment {
    pub fn to_leaf(self, track: TrackIndex, segment: SegmentIndex) -> Leaf {
        let Self { start_ms, duration_ms, length, chunk_id } = self;
        Leaf { track, segment, start_ms, duration_ms, length, chunk_id }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    pub track: TrackIndex,
    pub segment: SegmentIndex,
    pub start_ms: u32,
    pub duration_ms: u32,
    /// Bytes of ciphertext.
    pub length: u32,
    pub chunk_id: ChunkId,
}

impl Leaf {
    pub(crate) fn compute_hash(&self) -> merkle::Hash {
        let fields =
            [self.track.0.into(), self.segment.0, self.start_ms, self.duration_ms, self.length];
        let mut encoding = [0; 52];
        encoding[..20].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        encoding[20..].copy_from_slice(&self.chunk_id.0);
        merkle::hash_leaf(&encoding)
    }
}

/// A leaf that is under a revision's Merkle root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedLeaf(Leaf);

impl VerifiedLeaf {
    pub(crate) fn new(leaf: Leaf) -> Self {
        Self(leaf)
    }

    /// Recomputes the ID of `payload` and compares it with the leaf's.
    pub fn verify_chunk(self, payload: Payload) -> Result<VerifiedChunk, ChunkIdMismatch> {
        let (expected, actual) = (self.chunk_id, ChunkId(payload.compute_hash()));
        if expected != actual {
            return Err(ChunkIdMismatch { expected, actual });
        }
        Ok(VerifiedChunk { leaf: self, payload })
    }
}

impl Deref for VerifiedLeaf {
    type Target = Leaf;

    fn deref(&self) -> &Leaf {
        &self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("chunk ID mismatch: expected {expected}, actual {actual}")]
pub struct ChunkIdMismatch {
    pub expected: ChunkId,
    pub actual: ChunkId,
}

/// Ciphertext that matches a verified leaf. Only [`VerifiedLeaf::verify_chunk`] constructs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedChunk {
    leaf: VerifiedLeaf,
    payload: Payload,
}

impl VerifiedChunk {
    pub fn get_leaf(&self) -> &VerifiedLeaf {
        &self.leaf
    }

    pub fn get_payload(&self) -> &Payload {
        &self.payload
    }
}
