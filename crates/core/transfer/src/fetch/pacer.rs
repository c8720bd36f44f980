//! Limits a tab's requests, and so the replies on its downlink.
//!
//! Sources answer after different delays, so paced requests still arrive in bursts. Only a window on
//! the outstanding bytes bounds the downlink's queue (journal/household-yield.md).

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

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RequestLimits {
    pub(crate) total_bytes_per_s: Option<u64>,
    pub(crate) repair_bytes_per_s: Option<u64>,
    pub(crate) repair_window_bytes: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct RequestPacer {
    total: TokenBucket,
    repair: TokenBucket,
    window_bytes: Option<u64>,
    /// Requested for repair and not delivered.
    outstanding_bytes: u64,
    /// The integral of that over time in byte-seconds, up to the timestamp.
    occupancy: (f64, Timestamp),
}

impl RequestPacer {
    pub(super) fn set_limits(&mut self, limits: RequestLimits) {
        if self.total.bytes_per_s != limits.total_bytes_per_s {
            self.total =
                TokenBucket { bytes_per_s: limits.total_bytes_per_s, ..TokenBucket::default() };
        }
        self.repair.bytes_per_s = limits.repair_bytes_per_s;
        self.window_bytes = limits.repair_window_bytes;
    }

    pub(super) fn get_occupancy(&self, now: Timestamp) -> f64 {
        self.occupancy.0 + self.outstanding_bytes as f64 * (now - self.occupancy.1).as_secs_f64()
    }

    pub(super) fn update_occupancy(&mut self, now: Timestamp) {
        self.occupancy = (self.get_occupancy(now), now);
    }

    /// Replaces one fetch's part of the outstanding bytes.
    pub(super) fn replace_outstanding(&mut self, counted_bytes: &mut u64, byte_count: u64) {
        self.outstanding_bytes += byte_count;
        self.outstanding_bytes -= std::mem::replace(counted_bytes, byte_count);
    }

    /// Returns the time from which a request of `priority` may be sent, unless the window is full.
    pub(super) fn get_ready_time(&self, priority: Priority) -> Option<Timestamp> {
        if !priority.is_repair() {
            return Some(self.total.busy_until);
        }
        (self.get_window_room(priority) > 0).then(|| self.get_repair_ready_time())
    }

    /// Returns the time from which the rates allow a request for repair.
    pub(super) fn get_repair_ready_time(&self) -> Timestamp {
        self.total.busy_until.max(self.repair.busy_until)
    }

    /// Returns the bytes that the window still allows for requests of `priority`.
    pub(super) fn get_window_room(&self, priority: Priority) -> u64 {
        let window_bytes = self.window_bytes.filter(|_| priority.is_repair());
        window_bytes.map_or(u64::MAX, |bytes| bytes.saturating_sub(self.outstanding_bytes))
    }

    /// Returns whether `byte_count` bytes may be requested now, and if so charges them.
    pub(super) fn admit_request(
        &mut self,
        now: Timestamp,
        priority: Priority,
        byte_count: u32,
        counted_bytes: &mut u64,
    ) -> bool {
        if self.get_ready_time(priority).is_none_or(|ready_at| ready_at > now) {
            return false;
        }
        self.total.charge(now, byte_count);
        if priority.is_repair() {
            self.repair.charge(now, byte_count);
            self.replace_outstanding(counted_bytes, *counted_bytes + u64::from(byte_count));
        }
        true
    }
}
