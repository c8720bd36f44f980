//! Releases the parts of each chunk of a seek as soon as they are verified against the Merkle root.

use std::ops::Range;

use blindcast_format::{
    BLOCK_LENGTH, ChunkTree, Payload, VerifiedLeaf, VerifiedPart, VerifiedTree,
};
use blindcast_protocol::{Timestamp, seek_layout::SeekLayout};
use blindcast_transfer::FetchId;

use crate::reader::{ReadError, ReadId, Reader, ReaderEvent, ReplyError};

/// Counts whole blocks, in any order.
#[derive(Clone, Copy, Debug)]
pub struct ReadProgress {
    pub received_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ChunkProgress {
    /// Of the head and the tail. A chunk without a layout has only a head.
    released_lengths: [u32; 2],
    /// Without it, the chunk is released as a whole.
    tree: Option<VerifiedTree>,
}

impl ChunkProgress {
    pub(crate) fn has_tree(&self) -> bool {
        self.tree.is_some()
    }

    /// Returns the further parts of the chunk. `read_prefix` returns the received start of a byte range.
    fn release_blocks(
        &mut self,
        leaf: VerifiedLeaf,
        layout: Option<SeekLayout>,
        read_prefix: impl Fn(Range<u32>) -> Vec<Payload>,
    ) -> Result<Vec<VerifiedPart>, ReplyError> {
        let whole = [0..leaf.length, leaf.length..leaf.length];
        let ranges = (layout.filter(|_| self.has_tree()))
            .map_or(whole, |layout| layout.get_byte_ranges(leaf.length));
        let mut parts = Vec::new();
        for (range, released_length) in ranges.into_iter().zip(&mut self.released_lengths) {
            let missing = range.end.min(range.start + *released_length)..range.end;
            if missing.is_empty() {
                continue;
            }
            let pieces = read_prefix(missing.clone());
            let length = match pieces.iter().map(Payload::len).sum() {
                length if length == missing.len() => length,
                length if self.tree.is_some() => length - length % BLOCK_LENGTH as usize,
                _ => 0,
            };
            if length > 0 {
                let payload = Payload::concatenate(pieces.iter()).slice(0..length);
                parts.push(match &self.tree {
                    Some(tree) => tree.verify_part(missing.start, payload)?,
                    None => leaf.verify_chunk(payload)?.get_suffix(0),
                });
                *released_length += length as u32;
            }
        }
        Ok(parts)
    }
}

impl Reader {
    /// Returns `None` unless `read` is fetching blocks.
    pub fn get_read_progress(&self, read: ReadId) -> Option<ReadProgress> {
        let active = self.reads.get(&read).filter(|active| !active.parts.is_empty())?;
        let completed_bytes = active.report.chunk_bytes;
        let mut progress =
            ReadProgress { received_bytes: completed_bytes, total_bytes: completed_bytes };
        for part in &active.parts {
            progress.received_bytes += self.endpoint.get_fetch_progress(part.fetch);
            progress.total_bytes += part.span.count_bytes();
        }
        Some(progress)
    }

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
        if let Err(error) = self.release_parts(read, fetch, None) {
            self.retry_read(now, read, error);
        }
    }

    /// `completed` is the payload of `fetch` if it has ended.
    pub(crate) fn release_parts(
        &mut self,
        read: ReadId,
        fetch: FetchId,
        completed: Option<&Payload>,
    ) -> Result<(), ReadError> {
        let active = self.reads.get_mut(&read).expect("find_read returns an active read");
        for fetched in active.parts.iter().filter(|part| part.fetch == fetch) {
            for &(index, leaf, offset) in &fetched.span.chunks {
                let Some(progress) = active.progress.get_mut(index) else { return Ok(()) };
                let read_prefix = |bytes: Range<u32>| {
                    let bytes = offset + bytes.start..offset + bytes.end;
                    match completed {
                        Some(payload) => Vec::from_iter(fetched.span.slice_payload(payload, bytes)),
                        None => self.endpoint.list_verified_parts(fetch, bytes),
                    }
                };
                // The blocks match the pack ID, so a mismatch means that the location was wrong.
                let parts = progress
                    .release_blocks(leaf, active.options.get_layout(index), read_prefix)
                    .map_err(|cause| ReadError::from_reply(fetched.router, cause))?;
                let create_event = |part| ReaderEvent::ReadProgressed { read, index, part };
                self.events.extend(parts.into_iter().map(create_event));
            }
        }
        Ok(())
    }
}
