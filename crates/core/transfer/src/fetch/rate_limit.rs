//! Paces requests, so that the replies do not fill the requester's downlink queue.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange};
use blindcast_protocol::Timestamp;

/// Unused rate that may be spent at once.
const BURST_DURATION: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct RateLimit {
    pub(super) bytes_per_s: Option<u64>,
    next_admission: Timestamp,
}

impl RateLimit {
    /// Returns whether `blocks` may be requested now, and if so charges them.
    pub(super) fn admit(&mut self, now: Timestamp, blocks: BlockRange) -> bool {
        let Some(bytes_per_s) = self.bytes_per_s else { return true };
        if self.next_admission > now {
            return false;
        }
        let earliest = Timestamp(now.0.saturating_sub(BURST_DURATION.as_micros() as u64));
        let cost = f64::from(blocks.len() * BLOCK_LENGTH) / bytes_per_s.max(1) as f64;
        self.next_admission = self.next_admission.max(earliest) + Duration::from_secs_f64(cost);
        true
    }

    pub(super) fn get_next_admission(&self) -> Timestamp {
        self.next_admission
    }
}
