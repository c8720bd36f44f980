//! Bounds the blocks that wait for the store (journal/overload-bounds.md).

use std::collections::BTreeMap;

use blindcast_format::{BLOCK_LENGTH, PackSerial};
use blindcast_protocol::{
    Priority,
    transfer::{MAX_READ_BLOCK_COUNT, Read},
};

/// Pending blocks from which a read on a data channel is refused, whatever priority it claims.
const MAX_BLOCK_COUNT: u32 = (32 << 20) / BLOCK_LENGTH;

/// A router's read is the fallback of a refused reader, so it has a higher limit. Only the blocks of
/// at least its priority count, so that repair and playback refuse no seek.
const MAX_ROUTER_BLOCK_COUNT: u32 = MAX_BLOCK_COUNT + MAX_BLOCK_COUNT / 2;

#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// The blocks of unanswered reads by priority. A cancelled read counts until the store ends it.
    block_counts: [u32; Priority::ALL.len()],
    /// The part of them that has been cancelled.
    cancelled_block_counts: BTreeMap<PackSerial, u32>,
}

impl Backlog {
    pub(crate) fn admits_read(&self, read: &Read, is_channel: bool) -> bool {
        if !is_channel && read.can_be_challenge() {
            return self.count_blocks(read.priority) < 2 * MAX_ROUTER_BLOCK_COUNT;
        }
        // The repeated reads of one record that does not answer must not take the whole limit.
        let cancelled_count = self.cancelled_block_counts.get(&read.pack.serial);
        cancelled_count.is_none_or(|count| *count < MAX_READ_BLOCK_COUNT)
            && match is_channel {
                true => self.count_blocks(Priority::Bulk) < MAX_BLOCK_COUNT,
                false => self.count_blocks(read.priority) < MAX_ROUTER_BLOCK_COUNT,
            }
    }

    /// A tree reads its chunk once more, so trees stop before the reads that they would shorten.
    pub(crate) fn admits_tree(&self) -> bool {
        self.count_blocks(Priority::Seek) < MAX_BLOCK_COUNT / 2
    }

    fn count_blocks(&self, lowest_priority: Priority) -> u32 {
        self.block_counts[..=lowest_priority as usize].iter().sum()
    }

    pub(super) fn add_read(&mut self, priority: Priority, block_count: u32) {
        self.block_counts[priority as usize] += block_count;
    }

    pub(super) fn remove_read(&mut self, priority: Priority, block_count: u32) {
        self.block_counts[priority as usize] -= block_count;
    }

    pub(super) fn cancel_read(&mut self, serial: PackSerial, block_count: u32) {
        *self.cancelled_block_counts.entry(serial).or_default() += block_count;
    }

    pub(super) fn remove_cancellation(&mut self, serial: PackSerial, block_count: u32) {
        let count = self.cancelled_block_counts.remove(&serial).unwrap_or(0) - block_count;
        self.cancelled_block_counts.extend((count > 0).then_some((serial, count)));
    }
}
