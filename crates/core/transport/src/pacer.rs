//! Token buckets for a node's whole egress, and for the parts of it that repair and control messages may fill.

use std::time::Duration;

use blindcast_protocol::{EgressRate, Priority, Timestamp};

/// Seconds of unused rate that are kept. Covers a timer that fires late, as browsers' timers do.
const MAX_CREDIT_S: f64 = 0.005;

/// The share of the rate beyond which control messages make requests wait for the fills, and the seconds over
/// which it is averaged.
const CONTROL_SHARE: f64 = 0.5;
const CONTROL_WINDOW_S: f64 = 0.25;

#[derive(Debug)]
pub(crate) struct Pacer {
    rate: EgressRate,
    bytes_per_s: f64,
    /// Bytes at `update_time`. A frame may start whenever the debt is within its priority's lead.
    credit: f64,
    /// The same at the rate of repair, whose debt is limited to `EgressRate::UNLIMITED_LEAD`.
    repair_credit: f64,
    /// Seconds that control messages have left of `CONTROL_SHARE`, within `CONTROL_WINDOW_S` of zero.
    control_credit_s: f64,
    update_time: Timestamp,
}

impl Pacer {
    pub(crate) fn new(now: Timestamp, rate: EgressRate) -> Self {
        let bytes_per_s = rate.wire_bytes_per_s.max(1) as f64;
        Self {
            rate,
            bytes_per_s,
            credit: 0.0,
            repair_credit: 0.0,
            control_credit_s: CONTROL_WINDOW_S,
            update_time: now,
        }
    }

    /// Carries the credit or debt of `previous` over, so that a rate change grants no burst.
    pub(crate) fn inherit_credit(&mut self, mut previous: Self) {
        previous.refill(self.update_time);
        self.credit = previous.credit.min(self.bytes_per_s * MAX_CREDIT_S);
        self.repair_credit = previous.repair_credit.min(self.get_repair_rate() * MAX_CREDIT_S);
    }

    /// Returns the bytes per second of [`EgressRate::for_server`]. A peer's rate may be a guess, or unlimited.
    pub(crate) fn get_server_rate(&self) -> Option<u64> {
        (self.rate.first_paced_priority == Priority::Control).then_some(self.rate.wire_bytes_per_s)
    }

    fn get_repair_rate(&self) -> f64 {
        self.rate.repair_bytes_per_s.max(1) as f64
    }

    pub(crate) fn refill(&mut self, now: Timestamp) {
        let (elapsed_s, repair_rate) =
            ((now - self.update_time).as_secs_f64(), self.get_repair_rate());
        self.repair_credit =
            (self.repair_credit + elapsed_s * repair_rate).min(repair_rate * MAX_CREDIT_S);
        self.control_credit_s = (self.control_credit_s + elapsed_s).min(CONTROL_WINDOW_S);
        let earned = elapsed_s * self.bytes_per_s;
        self.credit = (self.credit + earned).min(self.bytes_per_s * MAX_CREDIT_S);
        self.update_time = now;
    }

    pub(crate) fn allows(&self, priority: Priority) -> bool {
        self.get_delay_s(priority) <= 0.0
    }

    pub(crate) fn charge(&mut self, priority: Priority, wire_length: usize) {
        let cost = wire_length as f64;
        let max_debt = self.get_repair_rate() * EgressRate::UNLIMITED_LEAD.as_secs_f64();
        if priority.is_repair() || self.repair_credit > -max_debt {
            self.repair_credit -= cost;
        }
        if priority == Priority::Control {
            let cost_s = cost / (CONTROL_SHARE * self.bytes_per_s);
            self.control_credit_s = (self.control_credit_s - cost_s).max(-CONTROL_WINDOW_S);
        }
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
        let delay_us = self.get_delay_s(priority).max(0.0) * 1e6;
        self.update_time + Duration::from_micros(delay_us as u64 + 1)
    }

    /// Returns the time from which control messages are within `CONTROL_SHARE`.
    pub(crate) fn get_control_share_time(&self) -> Timestamp {
        self.update_time + Duration::from_secs_f64((-self.control_credit_s).max(0.0))
    }

    fn get_delay_s(&self, priority: Priority) -> f64 {
        let delay_s = self.get_excess_debt(priority) / self.bytes_per_s;
        if priority.is_repair() {
            delay_s.max(-self.repair_credit / self.get_repair_rate())
        } else {
            delay_s
        }
    }

    /// Returns the bytes to repay before a frame of `priority` may start.
    fn get_excess_debt(&self, priority: Priority) -> f64 {
        match self.rate.get_lead(priority) {
            EgressRate::UNLIMITED_LEAD => 0.0,
            lead => -self.credit - self.bytes_per_s * lead.as_secs_f64(),
        }
    }
}
