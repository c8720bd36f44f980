//! Rations router egress among the viewers who could also use data channels.
//!
//! A viewer relays the bytes that its channels would deliver after a deadline. The router raises
//! that deadline as its egress exceeds a share of the demand, so the share goes to the slowest
//! seeks, whatever the links and bitrates are (journal/relay-deadline.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use crate::Allowance;

/// Bytes that the router may send for each byte that its viewers request.
const EGRESS_SHARE: f64 = 0.07;

/// Credit accrues at no more than this share of the uplink. In a premiere the demand is many times
/// the uplink, and hedges would otherwise keep a queue there.
const MAX_UPLINK_SHARE: f64 = 0.25;

/// The credit is limited to this much egress, which averages over many seeks.
const MAX_CREDIT_DURATION: Duration = Duration::from_secs(2);

/// The deadline with full credit, and its increase as the credit runs out.
const MIN_DEADLINE: Duration = Duration::from_millis(420);
const DEADLINE_RANGE: Duration = Duration::from_millis(200);

/// A queue at the router makes a relay slower, and delays the viewers that have no other path.
const BACKLOG_WEIGHT: u32 = 2;
const MAX_BACKLOG: Duration = Duration::from_millis(200);

/// Reserved egress up to which the router serves readers that have another path. Beyond it, their
/// reads would delay the fills that end the overload (journal/premiere-overload.md).
pub(super) const MAX_IDLE_BACKLOG: Duration = Duration::from_millis(100);

/// Bounds the reservations, which canceled reads do not return.
const MAX_RESERVATION: Duration = Duration::from_millis(600);

/// Reserved egress up to which a router pushes the starts of seeks.
const MAX_PUSH_BACKLOG: Duration = Duration::from_millis(200);

/// Share of the uplink for the parts of seeks that are not urgent, and seconds of it that may be
/// used at once.
const SPARE_UPLINK_SHARE: f64 = 0.05;
const SPARE_BURST_DURATION_S: f64 = 4.0;

pub(super) struct EgressBudget {
    uplink_bytes_per_s: f64,
    /// From 0 to 1.
    credit: f64,
    /// When the uplink will have sent the admitted reads.
    busy_until: Timestamp,
    /// When the credit so far would have accrued at the highest rate.
    earned_until: Timestamp,
    spare: Allowance,
}

impl EgressBudget {
    pub(super) fn new(uplink_bytes_per_s: u64) -> Self {
        Self {
            uplink_bytes_per_s: uplink_bytes_per_s as f64,
            credit: 0.5,
            spare: Allowance::default(),
            busy_until: Timestamp::default(),
            earned_until: Timestamp::default(),
        }
    }

    fn add_credit(&mut self, byte_count: f64) {
        let max_credit_bytes = self.uplink_bytes_per_s * MAX_CREDIT_DURATION.as_secs_f64();
        self.credit = (self.credit + byte_count / max_credit_bytes).clamp(0.0, 1.0);
    }

    pub(super) fn record_demand(&mut self, now: Timestamp, byte_count: u64) {
        let earned_bytes = EGRESS_SHARE * byte_count as f64;
        if self.earned_until - now < MAX_BACKLOG {
            self.earned_until = self.earned_until.max(now)
                + Duration::from_secs_f64(
                    earned_bytes / (MAX_UPLINK_SHARE * self.uplink_bytes_per_s),
                );
            self.add_credit(earned_bytes);
        }
    }

    pub(super) fn record_egress(&mut self, byte_count: usize) {
        self.add_credit(-(byte_count as f64));
    }

    pub(super) fn reserve_egress(&mut self, now: Timestamp, byte_count: u32) {
        let duration = Duration::from_secs_f64(f64::from(byte_count) / self.uplink_bytes_per_s);
        self.busy_until = (self.busy_until.max(now) + duration).min(now + MAX_RESERVATION);
    }

    /// Returns the most bytes to push for one seek. One that `is_yielding` leaves room for a premiere.
    pub(super) fn get_push_length(&self, now: Timestamp, is_yielding: bool) -> usize {
        let limit = if is_yielding { MAX_IDLE_BACKLOG } else { MAX_PUSH_BACKLOG };
        (limit.saturating_sub(self.busy_until - now).as_secs_f64() * self.uplink_bytes_per_s)
            as usize
    }

    /// Returns whether to push `byte_count` bytes that are not urgent.
    pub(super) fn try_spend_spare(&mut self, now: Timestamp, byte_count: usize) -> bool {
        let bytes_per_s = SPARE_UPLINK_SHARE * self.uplink_bytes_per_s;
        self.spare.try_spend(
            now,
            byte_count as f64,
            bytes_per_s,
            bytes_per_s * SPARE_BURST_DURATION_S,
        )
    }

    pub(super) fn is_idle(&self, now: Timestamp) -> bool {
        self.busy_until - now <= MAX_IDLE_BACKLOG
    }

    /// Returns the time from the start of a seek after which its bytes may be relayed.
    pub(super) fn get_seek_deadline(&self, now: Timestamp) -> Duration {
        MIN_DEADLINE
            + DEADLINE_RANGE.mul_f64(1.0 - self.credit)
            + BACKLOG_WEIGHT * (self.busy_until - now).min(MAX_BACKLOG)
    }
}
