//! Detects the seek reads that repeat recent ones.
//!
//! A seek that waits for a busy holder requests its blocks again on a channel and through both routers.
//! Those duplicates share the holder's uplink with the first copies, so they yield to them. An uplink
//! that has no other seek to serve sends them at once.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackSerial};
use blindcast_protocol::Timestamp;

/// Time after which a seek is complete or late. A read is remembered, and a duplicate yields, this long.
pub(crate) const MAX_SEEK_DURATION: Duration = Duration::from_secs(2);

/// Bounds the work per read. A holder that serves more slices in that time has a fast uplink.
const MAX_READ_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct RecentReads {
    reads: VecDeque<(Timestamp, PackSerial, BlockRange)>,
}

impl RecentReads {
    pub(super) fn count_bytes(&self, now: Timestamp) -> u64 {
        let recent = self.reads.iter().filter(|(time, ..)| now - *time < MAX_SEEK_DURATION);
        recent.map(|(.., blocks)| u64::from(blocks.len() * BLOCK_LENGTH)).sum()
    }

    /// Returns when `blocks` are due: now, or later if recent reads have requested all of them.
    pub(super) fn assign_deadline(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        blocks: BlockRange,
    ) -> Timestamp {
        while self.reads.pop_front_if(|(time, ..)| now - *time >= MAX_SEEK_DURATION).is_some() {}
        let pack_reads = self.reads.iter().filter(|read| read.1 == serial);
        let is_duplicate = blocks
            .iter()
            .all(|block| pack_reads.clone().any(|read| read.2.iter().contains(&block)));
        if is_duplicate {
            return now + MAX_SEEK_DURATION;
        }
        self.reads.drain(..self.reads.len().saturating_sub(MAX_READ_COUNT - 1));
        self.reads.push_back((now, serial, blocks));
        now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_is_due_later_only_if_all_of_its_blocks_were_just_requested() {
        let mut reads = RecentReads::default();
        let is_delayed = |(time_ms, serial, start, end): (u64, u64, u32, u32)| {
            let now = Timestamp(1000 * time_ms);
            reads.assign_deadline(now, PackSerial(serial), BlockRange { start, end }) > now
        };
        let requests =
            [(0, 1, 0, 2), (10, 2, 0, 2), (20, 1, 1, 4), (1900, 1, 0, 3), (2010, 1, 0, 1)];
        assert_eq!(requests.map(is_delayed), [false, false, false, true, false]);
    }
}
