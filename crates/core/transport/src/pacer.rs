//! A token bucket for a node's whole egress.

use std::time::Duration;

use blindcast_protocol::{EgressRate, Priority, Timestamp};

/// Seconds of unused rate that are kept. Covers a timer that fires late, as browsers' timers do.
const MAX_CREDIT_S: f64 = 0.005;

#[derive(Debug)]
pub(crate) struct Pacer {
    rate: EgressRate,
    bytes_per_s: f64,
    /// Bytes at `update_time`. A frame may start whenever the debt is within its priority's lead.
    credit: f64,
    update_time: Timestamp,
}

impl Pacer {
    pub(crate) fn new(now: Timestamp, rate: EgressRate) -> Self {
        let bytes_per_s = rate.wire_bytes_per_s.max(1) as f64;
        Self { rate, bytes_per_s, credit: 0.0, update_time: now }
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
        self.get_excess_debt(priority) <= 0.0
    }

    pub(crate) fn charge(&mut self, priority: Priority, wire_length: usize) {
        let cost = wire_length as f64;
        self.credit = match self.rate.get_lead(priority) {
            Duration::ZERO => self.credit - cost,
            lead @ EgressRate::UNLIMITED_LEAD => {
                (self.credit - cost).max(self.credit.min(-self.bytes_per_s * lead.as_secs_f64()))
            }
            _ => self.credit - cost / EgressRate::LEAD_SPEEDUP,
        };
    }

    /// Returns the time from which a frame of `priority` is allowed.
    pub(crate) fn get_ready_time(&self, priority: Priority) -> Timestamp {
        let delay_us = self.get_excess_debt(priority).max(0.0) / self.bytes_per_s * 1e6;
        self.update_time + Duration::from_micros(delay_us as u64 + 1)
    }

    /// Returns the bytes to repay before a frame of `priority` may start.
    fn get_excess_debt(&self, priority: Priority) -> f64 {
        match self.rate.get_lead(priority) {
            EgressRate::UNLIMITED_LEAD => 0.0,
            lead => -self.credit - self.bytes_per_s * lead.as_secs_f64(),
        }
    }
}
