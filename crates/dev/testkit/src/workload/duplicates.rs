//! Counts the pack bytes that a viewer receives more than once, or after canceling them.
//!
//! The count uses only the received data messages and the viewer's own reads, and not the reader's
//! account of them.

use std::collections::BTreeSet;

use blindcast_format::{BlockRange, PackRef, PackSerial};

use crate::EventKind;

#[derive(Default)]
pub(super) struct DuplicateCounter {
    pub(super) received_bytes: u64,
    needed_bytes: u64,
    /// The blocks that the reads since the last seek needed.
    needed_blocks: BTreeSet<(PackSerial, u32)>,
}

impl DuplicateCounter {
    /// A seek empties the player's buffer, so earlier blocks may be needed again.
    pub(super) fn start_seek(&mut self) {
        self.needed_blocks.clear();
    }

    /// Ends a read of `blocks`, of which at most `max_byte_count` bytes have arrived.
    pub(super) fn finish_read(
        &mut self,
        blocks: impl Iterator<Item = (PackRef, BlockRange)>,
        max_byte_count: u64,
    ) {
        let mut byte_count = 0;
        for (pack, BlockRange { start, end }) in blocks {
            for start in
                (start..end).filter(|block| self.needed_blocks.insert((pack.serial, *block)))
            {
                byte_count +=
                    BlockRange { start, end: start + 1 }.to_byte_range(pack.length).len() as u64;
            }
        }
        self.needed_bytes += byte_count.min(max_byte_count);
    }

    pub(super) fn to_event(&self) -> EventKind {
        EventKind::ViewerFinished {
            received_bytes: self.received_bytes,
            duplicate_bytes: self.received_bytes.saturating_sub(self.needed_bytes),
        }
    }
}
