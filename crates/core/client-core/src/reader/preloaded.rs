//! Ciphertext that a waiting room has read before its keys exist.

use blindcast_format::{MerkleRoot, VerifiedChunk};

use super::{ChunkPosition, ReadId, ReadReport, Reader, ReaderEvent};

impl Reader {
    /// Keeps a chunk of `root`, so that later reads of it need no network.
    pub fn keep_chunk(&mut self, root: MerkleRoot, chunk: VerifiedChunk) {
        let leaf = chunk.get_leaf();
        self.preloaded.insert((root, (leaf.track, leaf.segment)), chunk);
    }

    /// Completes `read` at once if all of its chunks are kept. Returns whether they are.
    pub(super) fn complete_preloaded_read(
        &mut self,
        read: ReadId,
        root: MerkleRoot,
        positions: &[ChunkPosition],
    ) -> bool {
        let chunks =
            positions.iter().map(|position| self.preloaded.get(&(root, *position)).cloned());
        let Some(chunks) = chunks.collect::<Option<Vec<_>>>().filter(|chunks| !chunks.is_empty())
        else {
            return false;
        };
        self.events.push_back(ReaderEvent::ReadCompleted {
            read,
            chunks,
            report: ReadReport::default(),
        });
        true
    }

    /// Frees the memory of the kept chunks.
    pub fn discard_chunks(&mut self) {
        self.preloaded.clear();
    }
}
