//! A token bucket for a node's whole egress.

use std::time::Duration;

use blindcast_protocol::{Priority, Timestamp};

/// Seconds of unused rate that are kept. Covers a timer that fires late, as browsers' timers do.
const MAX_CREDIT_S: f64 = 0.005;

/// Seconds for which traffic that does not wait can delay the paced traffic after it.
const MAX_UNPACED_DEBT_S: f64 = 0.5;

#[derive(Debug)]
pub(crate) struct Pacer {
    bytes_per_s: f64,
    first_paced_priority: Priority,
    /// Bytes at `update_time`. A frame may start whenever this is not negative.
    credit: f64,
    update_time: Timestamp,
}

impl Pacer {
    pub(crate) fn new(now: Timestamp, bytes_per_s: u64, first_paced_priority: Priority) -> Self {
        let bytes_per_s = bytes_per_s.max(1) as f64;
        Self { bytes_per_s, first_paced_priority, credit: 0.0, update_time: now }
    }

    /// Carries the credit or debt of `previous` over, so that a rate change grants no burst.
    pub(crate) fn inherit_credit(&mut self, mut previous: Self) {
        previous.refill(self.update_time);
        self.credit = previous.credit.min(self.bytes_per_s * MAX_CREDIT_S);
    }

    pub(crate) fn refill(&mut self, now: Timestamp) {
        let earned = (now - self.update_time).as_secs_f64() * self.bytes_per_s;
        self.credit = (self.credit + earned).min(self.bytes_per_s * MAX_CREDIT_S);
        self.update_time = now;
    }

    pub(crate) fn allows(&self, priority: Priority) -> bool {
        priority < self.first_paced_priority || self.credit >= 0.0
    }

    pub(crate) fn charge(&mut self, priority: Priority, wire_length: usize) {
        let floor = if priority < self.first_paced_priority {
            self.credit.min(-self.bytes_per_s * MAX_UNPACED_DEBT_S)
        } else {
            f64::MIN
        };
        self.credit = (self.credit - wire_length as f64).max(floor);
    }

    /// Returns the time at which the debt is repaid.
    pub(crate) fn get_ready_time(&self) -> Timestamp {
        let delay_us = (-self.credit).max(0.0) / self.bytes_per_s * 1e6;
        self.update_time + Duration::from_micros(delay_us as u64 + 1)
    }
}
