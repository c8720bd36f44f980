//! Parts of a chunk that are verified against its leaf before the whole chunk has arrived.
//!
//! A chunk ID is the root of BLAKE3's hash tree, so the chaining values of the chunk's blocks
//! merge to it. These blocks count from the start of the chunk, not of its pack.

use blake3::hazmat::{ChainingValue, Mode, merge_subtrees_non_root, merge_subtrees_root};
use serde::{Deserialize, Serialize};

use crate::{
    BLOCK_LENGTH, BlockRange, ChunkId, Payload, VerifiedChunk, VerifiedLeaf, slice::hash_subtree,
};

/// The chaining value of each block of a chunk that has at least two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkTree {
    values: Vec<ChainingValue>,
    /// The whole chunk, if it is a virtual payload.
    #[serde(skip)]
    model: Option<Payload>,
}

impl ChunkTree {
    pub fn build(chunk: &Payload) -> Self {
        let blocks = BlockRange::cover(0..chunk.len() as u32);
        let Some(bytes) = chunk.as_bytes() else {
            return Self {
                values: vec![[0; 32]; blocks.len() as usize],
                model: Some(chunk.clone()),
            };
        };
        let parts = blocks.split(1).zip(bytes.chunks(BLOCK_LENGTH as usize));
        Self {
            values: parts.map(|(block, bytes)| hash_subtree(block, bytes)).collect(),
            model: None,
        }
    }

    pub fn get_block_count(&self) -> u32 {
        self.values.len() as u32
    }

    /// Returns `None` for a tree of fewer than two blocks, which determines no ID.
    pub fn compute_chunk_id(&self) -> Option<ChunkId> {
        let blocks = BlockRange { start: 0, end: self.get_block_count() };
        let (left, right) = (blocks.len() >= 2).then(|| blocks.get_children())?;
        Some(ChunkId(match &self.model {
            Some(model) => model.compute_hash(),
            None => {
                merge_subtrees_root(&self.merge_blocks(left), &self.merge_blocks(right), Mode::Hash)
                    .into()
            }
        }))
    }

    fn merge_blocks(&self, blocks: BlockRange) -> ChainingValue {
        if blocks.len() == 1 {
            return self.values[blocks.start as usize];
        }
        let (left, right) = blocks.get_children();
        merge_subtrees_non_root(&self.merge_blocks(left), &self.merge_blocks(right), Mode::Hash)
    }

    /// Returns `None` unless this is the tree of the chunk of `leaf`.
    pub fn verify(&self, leaf: VerifiedLeaf) -> Option<VerifiedTree> {
        let is_valid = self.get_block_count() == leaf.length.div_ceil(BLOCK_LENGTH)
            && self.compute_chunk_id() == Some(leaf.chunk_id);
        is_valid.then(|| VerifiedTree { leaf, tree: self.clone() })
    }
}

/// A tree that merges to the chunk ID of a verified leaf. Only [`ChunkTree::verify`] constructs it.
#[derive(Clone, Debug)]
pub struct VerifiedTree {
    leaf: VerifiedLeaf,
    tree: ChunkTree,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{length} bytes at offset {offset} are not whole blocks of chunk {chunk_id}")]
pub struct PartMismatch {
    pub chunk_id: ChunkId,
    pub offset: u32,
    pub length: usize,
}

impl VerifiedTree {
    /// Checks `payload`, which must be whole blocks of the chunk from byte `offset` on.
    pub fn verify_part(&self, offset: u32, payload: Payload) -> Result<VerifiedPart, PartMismatch> {
        let bytes = offset..offset.saturating_add(payload.len().try_into().unwrap_or(u32::MAX));
        let blocks = BlockRange::cover(bytes.clone());
        if blocks.to_byte_range(self.leaf.length) == bytes && self.matches_blocks(blocks, &payload)
        {
            return Ok(VerifiedPart { leaf: self.leaf, offset, payload });
        }
        Err(PartMismatch { chunk_id: self.leaf.chunk_id, offset, length: payload.len() })
    }

    fn matches_blocks(&self, blocks: BlockRange, payload: &Payload) -> bool {
        let Some(bytes) = payload.as_bytes() else {
            let range = blocks.to_byte_range(self.leaf.length);
            return self.tree.model.as_ref().is_some_and(|model| {
                model.slice(range.start as usize..range.end as usize) == *payload
            });
        };
        let mut parts = blocks.split(1).zip(bytes.chunks(BLOCK_LENGTH as usize));
        parts.all(|(block, bytes)| {
            hash_subtree(block, bytes) == self.tree.values[block.start as usize]
        })
    }
}

/// Consecutive bytes of a chunk's ciphertext that are under its revision's Merkle root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedPart {
    leaf: VerifiedLeaf,
    offset: u32,
    payload: Payload,
}

impl VerifiedPart {
    pub fn get_leaf(&self) -> &VerifiedLeaf {
        &self.leaf
    }

    pub fn get_offset(&self) -> u32 {
        self.offset
    }

    pub fn get_payload(&self) -> &Payload {
        &self.payload
    }
}

impl VerifiedChunk {
    /// Returns the bytes from `offset` to the end. Panics if `offset` exceeds the length.
    pub fn get_suffix(&self, offset: u32) -> VerifiedPart {
        let payload = self.get_payload().slice(offset as usize..self.get_payload().len());
        VerifiedPart { leaf: *self.get_leaf(), offset, payload }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Segment, SegmentIndex, TrackIndex};

    const BLOCK: usize = BLOCK_LENGTH as usize;

    fn create_chunk(length: usize) -> (VerifiedLeaf, Payload) {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let segment = Segment {
            start_ms: 0,
            duration_ms: 0,
            length: length as u32,
            chunk_id: ChunkId::compute(&bytes),
        };
        (
            VerifiedLeaf::new(segment.to_leaf(TrackIndex(0), SegmentIndex(0))),
            Payload::Bytes(bytes.into()),
        )
    }

    #[test]
    fn verifies_every_block_of_chunks_of_any_length() {
        for length in [BLOCK + 1, 2 * BLOCK, 5 * BLOCK + 1024, 67 * BLOCK - 1] {
            let (leaf, chunk) = create_chunk(length);
            let tree = ChunkTree::build(&chunk).verify(leaf).unwrap();
            for start in (0..length).step_by(BLOCK) {
                assert!(
                    tree.verify_part(start as u32, chunk.slice(start..length.min(start + BLOCK)))
                        .is_ok()
                );
            }
        }
    }

    #[test]
    fn rejects_moved_partial_and_excess_blocks() {
        let (leaf, chunk) = create_chunk(3 * BLOCK);
        let tree = ChunkTree::build(&chunk).verify(leaf).unwrap();
        for (offset, range) in [
            (0, BLOCK..2 * BLOCK),
            (0, 1..BLOCK + 1),
            (0, 0..BLOCK - 1),
            (3 * BLOCK_LENGTH, 0..BLOCK),
            (u32::MAX, 0..1),
        ] {
            assert!(tree.verify_part(offset, chunk.slice(range)).is_err(), "offset {offset}");
        }
    }

    #[test]
    fn rejects_an_altered_tree_and_a_higher_level_of_the_right_one() {
        let (leaf, chunk) = create_chunk(4 * BLOCK);
        let mut tree = ChunkTree::build(&chunk);
        let values =
            BlockRange { start: 0, end: 4 }.split(2).map(|blocks| tree.merge_blocks(blocks));
        let parents = ChunkTree { values: values.collect(), model: None };
        assert_eq!(parents.compute_chunk_id(), Some(leaf.chunk_id));
        assert!(parents.verify(leaf).is_none());
        tree.values.swap(0, 1);
        assert!(tree.verify(leaf).is_none());
    }
}
