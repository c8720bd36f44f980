//! Verified blocks of earlier fetches, which a later one need not request.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BlockRange, PackRef, VerifiedSlice};
use blindcast_protocol::Timestamp;

use crate::cache::SliceCache;

/// Bytes of failed and canceled fetches that are kept, and for how long after the latest one.
const RETAINED_CAPACITY: usize = 128 << 20;
const RETENTION_DURATION: Duration = Duration::from_secs(120);

/// One for each track that a viewer plays.
const MAX_LAST_BLOCK_COUNT: usize = 3;

#[derive(Debug)]
pub(crate) struct RetainedBlocks {
    /// The verified blocks of fetches that did not complete.
    cache: SliceCache,
    pub(crate) expires_at: Option<Timestamp>,
    /// The last block of each of the latest fetches, in which the next segment usually starts.
    last_blocks: VecDeque<(PackRef, VerifiedSlice)>,
}

impl Default for RetainedBlocks {
    fn default() -> Self {
        Self {
            cache: SliceCache::new(RETAINED_CAPACITY),
            expires_at: None,
            last_blocks: VecDeque::new(),
        }
    }
}

impl RetainedBlocks {
    /// Keeps the `slices` of a fetch that did not complete.
    pub(crate) fn insert(&mut self, pack: PackRef, slices: &[VerifiedSlice]) {
        slices.iter().for_each(|slice| self.cache.insert(pack, slice));
        self.expires_at.take_if(|_| !slices.is_empty());
    }

    /// Keeps the last block of a completed fetch's `slices`.
    pub(crate) fn insert_last_block(&mut self, pack: PackRef, slices: &[VerifiedSlice]) {
        if let Some(slice) = slices.iter().max_by_key(|slice| slice.get_blocks().end) {
            let end = slice.get_blocks().end;
            self.last_blocks.truncate(MAX_LAST_BLOCK_COUNT - 1);
            self.last_blocks.push_front((pack, slice.narrow(BlockRange { start: end - 1, end })));
        }
    }

    /// Returns the retained parts of `blocks`, and the missing ranges.
    pub(crate) fn read(
        &mut self,
        pack: PackRef,
        blocks: BlockRange,
    ) -> (Vec<VerifiedSlice>, Vec<BlockRange>) {
        let first_block = self.last_blocks.iter().find(|(last_pack, slice)| {
            *last_pack == pack && slice.get_blocks().start == blocks.start && blocks.len() > 1
        });
        let start = blocks.start + u32::from(first_block.is_some());
        let mut slices = Vec::new();
        let gaps =
            self.cache.read(pack, BlockRange { start, ..blocks }, |slice| slices.push(slice));
        slices.extend(first_block.map(|(_, slice)| slice.clone()));
        (slices, gaps)
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        if self.cache.get_byte_count() > 0
            && *self.expires_at.get_or_insert(now + RETENTION_DURATION) <= now
        {
            (self.cache, self.expires_at) = (SliceCache::new(RETAINED_CAPACITY), None);
        }
    }
}
