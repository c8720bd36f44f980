//! The Merkle proofs that this router has recently computed.
//!
//! A manifest stores no low levels of its tree, so a proof takes 15 hashes, and a premiere's viewers all need the
//! same ones.

use std::collections::hash_map::Entry;

use blindcast_format::{Leaf, LocatedChunk, MerkleRoot, Proof, Revision};
use blindcast_protocol::locate::ChunkPosition;
use rustc_hash::FxHashMap;

/// The cache is emptied at this size, which is about 1 MiB.
const MAX_PROOF_COUNT: usize = 2048;

/// A root determines its proofs, so no entry becomes stale. Locations do change, and are not cached.
#[derive(Default)]
pub(crate) struct ProofCache(FxHashMap<(MerkleRoot, ChunkPosition), (Leaf, Proof)>);

impl ProofCache {
    /// Returns the same as `Revision::locate`.
    pub(crate) fn locate_chunk(
        &mut self,
        revision: &Revision,
        position @ (track, segment): ChunkPosition,
    ) -> Option<LocatedChunk> {
        let leaf_index = revision.get_header().get_leaf_index(track, segment)?;
        let (pack, offset) = revision.get_location(leaf_index)?;
        if self.0.len() == MAX_PROOF_COUNT {
            self.0.clear();
        }
        let (leaf, proof) = match self.0.entry((revision.get_root(), position)) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry.insert(revision.manifest.prove(track, segment)?).clone(),
        };
        Some(LocatedChunk { leaf, proof, pack, offset })
    }
}
