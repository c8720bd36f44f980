//! Paces a tab's requests, and so the replies on its downlink.

use std::time::Duration;

use blindcast_protocol::{Priority, Timestamp};

/// Unused rate that may be spent at once. It covers a timer that fires late.
const BURST_DURATION: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
struct TokenBucket {
    bytes_per_s: Option<u64>,
    /// When the requests so far will have arrived at that rate.
    busy_until: Timestamp,
}

impl TokenBucket {
    fn charge(&mut self, now: Timestamp, byte_count: u32) {
        if let Some(bytes_per_s) = self.bytes_per_s {
            let earliest = Timestamp(now.0.saturating_sub(BURST_DURATION.as_micros() as u64));
            let cost_s = f64::from(byte_count) / bytes_per_s.max(1) as f64;
            self.busy_until = self.busy_until.max(earliest) + Duration::from_secs_f64(cost_s);
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct RequestPacer {
    total: TokenBucket,
    repair: TokenBucket,
    pub(super) requested_bytes: u64,
}

impl RequestPacer {
    pub(super) fn set_limits(
        &mut self,
        total_bytes_per_s: Option<u64>,
        repair_bytes_per_s: Option<u64>,
    ) {
        if self.total.bytes_per_s != total_bytes_per_s {
            self.total = TokenBucket { bytes_per_s: total_bytes_per_s, ..TokenBucket::default() };
        }
        self.repair.bytes_per_s = repair_bytes_per_s;
    }

    /// Returns the time from which a request of `priority` may be sent.
    pub(super) fn get_ready_time(&self, priority: Priority) -> Timestamp {
        if priority.is_repair() {
            self.total.busy_until.max(self.repair.busy_until)
        } else {
            self.total.busy_until
        }
    }

    /// Returns whether `byte_count` bytes may be requested now, and if so charges them.
    pub(super) fn admit_request(
        &mut self,
        now: Timestamp,
        priority: Priority,
        byte_count: u32,
    ) -> bool {
        if self.get_ready_time(priority) > now {
            return false;
        }
        self.requested_bytes += u64::from(byte_count);
        self.total.charge(now, byte_count);
        if priority.is_repair() {
            self.repair.charge(now, byte_count);
        }
        true
    }
}
