//! Releases the start of each chunk of a seek as soon as it is verified against the Merkle root.

use blindcast_format::{
    BLOCK_LENGTH, ChunkTree, VerifiedChunk, VerifiedLeaf, VerifiedPart, VerifiedTree,
};
use blindcast_protocol::Timestamp;
use blindcast_transfer::{Endpoint, FetchId};

use crate::reader::{ReadError, ReadId, Reader, ReaderEvent, ReplyError};

#[derive(Clone, Debug, Default)]
pub(crate) struct ChunkProgress {
    released_length: u32,
    /// Without it, the chunk is released as a whole.
    tree: Option<VerifiedTree>,
}

impl ChunkProgress {
    /// Returns the further bytes that `fetch` has of the chunk at `pack_offset`.
    fn release_blocks(
        &mut self,
        endpoint: &Endpoint,
        fetch: FetchId,
        leaf: VerifiedLeaf,
        pack_offset: u32,
    ) -> Result<Option<VerifiedPart>, ReplyError> {
        let missing = pack_offset + self.released_length..pack_offset + leaf.length;
        let length = match endpoint.get_verified_length(fetch, missing.clone()) {
            length if length as usize == missing.len() => length,
            length if self.tree.is_some() => length - length % BLOCK_LENGTH,
            _ => 0,
        };
        if length == 0 {
            return Ok(None);
        }
        let payload = endpoint.read_verified(fetch, missing.start..missing.start + length);
        let part = match &self.tree {
            Some(tree) => tree.verify_part(self.released_length, payload)?,
            None => leaf.verify_chunk(payload)?.get_suffix(0),
        };
        self.released_length += length;
        Ok(Some(part))
    }

    pub(crate) fn release_remainder(&mut self, chunk: &VerifiedChunk) -> Option<VerifiedPart> {
        let offset = std::mem::replace(&mut self.released_length, chunk.get_leaf().length);
        (offset < self.released_length).then(|| chunk.get_suffix(offset))
    }
}

impl Reader {
    pub(crate) fn handle_chunk_tree(&mut self, now: Timestamp, tree: &ChunkTree) {
        let mut fetches = Vec::new();
        for active in self.reads.values_mut() {
            for part in &active.parts {
                for &(index, leaf, _) in &part.span.chunks {
                    if let Some(progress) =
                        active.progress.get_mut(index).filter(|progress| progress.tree.is_none())
                    {
                        progress.tree = tree.verify(leaf);
                        fetches.extend(progress.tree.is_some().then_some(part.fetch));
                    }
                }
            }
        }
        fetches.into_iter().for_each(|fetch| self.handle_fetch_progress(now, fetch));
    }

    pub(crate) fn handle_fetch_progress(&mut self, now: Timestamp, fetch: FetchId) {
        let Some(read) = self.find_read(fetch) else { return };
        if let Err(error) = self.release_parts(read, fetch) {
            self.retry_read(now, read, error);
        }
    }

    fn release_parts(&mut self, read: ReadId, fetch: FetchId) -> Result<(), ReadError> {
        let active = self.reads.get_mut(&read).expect("find_read returns an active read");
        for fetched in active.parts.iter().filter(|part| part.fetch == fetch) {
            for &(index, leaf, offset) in &fetched.span.chunks {
                // The blocks match the pack ID, so a mismatch means that the location was wrong.
                let part = active.progress[index]
                    .release_blocks(&self.endpoint, fetch, leaf, offset)
                    .map_err(|cause| ReadError::from_reply(fetched.router, cause))?;
                self.events.extend(part.map(|part| ReaderEvent::ReadProgressed {
                    read,
                    index,
                    part,
                }));
            }
        }
        Ok(())
    }
}
