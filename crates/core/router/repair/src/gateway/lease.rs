//! The lifetime of an order: it is repeated for as long as its tab reports progress.

use std::time::Duration;

use blindcast_protocol::{Timestamp, capability::RENEWAL_INTERVAL};

use crate::duration::DURATION_TOLERANCE;

/// Steps into which the first attempt of a copy is divided.
pub(super) const LEASE_STEP_COUNT: u64 = 8;

/// Time for one step of a copy. Viewers may take all of an uplink for a while.
pub(super) const LEASE_STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// Consecutive failures that each double a tab's suspension, or the steps of a pack's copy.
pub(super) const MAX_BACKOFF_EXPONENT: u8 = 6;

/// A tab that needs this many times longer than its sources loses an urgent copy or a decoding.
pub(super) const MAX_SLOWDOWN_FACTOR: u32 = 4;

pub(super) struct Lease {
    next_renewal: Timestamp,
    expiry: Timestamp,
    step_timeout: Duration,
    total_bytes: u64,
    step_bytes: u64,
    /// The report that last extended the lease.
    reported_bytes: u64,
    /// The time and byte count at the start of the rate's measurement, and at the latest report.
    reports: Option<[(Timestamp, u64); 2]>,
    /// Renewals since the latest report. A tab answers none while its store writes the pack.
    unanswered_count: u8,
    /// The highest `expected_s` of the measurement.
    max_expected_s: f64,
}

impl Lease {
    /// `step_count` bounds how long a tab can hold the order with false reports.
    pub(super) fn new(
        now: Timestamp,
        step_timeout: Duration,
        total_bytes: u64,
        step_count: u64,
    ) -> Self {
        Self {
            next_renewal: now + RENEWAL_INTERVAL,
            expiry: now + step_timeout,
            step_timeout,
            total_bytes,
            step_bytes: total_bytes.div_ceil(step_count).max(1),
            reported_bytes: 0,
            reports: Some([(now, 0); 2]),
            unanswered_count: 0,
            max_expected_s: 0.0,
        }
    }

    pub(super) fn record_progress(&mut self, now: Timestamp, byte_count: u64) {
        let byte_count = byte_count.min(self.total_bytes);
        self.reports.get_or_insert([(now, byte_count); 2])[1] = (now, byte_count);
        self.unanswered_count = 0;
        if byte_count >= self.reported_bytes + self.step_bytes {
            (self.reported_bytes, self.expiry) = (byte_count, now + self.step_timeout);
        }
    }

    /// Measures the rate from the next report on.
    pub(super) fn restart_measurement(&mut self) {
        (self.reports, self.max_expected_s) = (None, 0.0);
    }

    /// Returns whether the tab answers, and has received nothing during the measurement.
    pub(super) fn reports_no_progress(&self) -> bool {
        self.unanswered_count <= 1 && self.reports.is_none_or(|[start, end]| end.1 <= start.1)
    }

    /// Returns whether the remaining bytes take far longer at the measured rate than `expected_s`,
    /// in which the sources could send all bytes. A source may be slower than its record, so each of
    /// `failure_count` doubles the limit.
    pub(super) fn check_slowdown(&mut self, expected_s: f64, failure_count: u8) -> bool {
        self.max_expected_s = self.max_expected_s.max(expected_s);
        let exceeds_limit = |reports @ [(start, _), (end, _)]: [(Timestamp, u64); 2]| {
            let elapsed_s = (end - start).as_secs_f64();
            let remaining_s = self.extrapolate_reports(reports);
            let limit_s = (self.max_expected_s * f64::from(MAX_SLOWDOWN_FACTOR))
                .max(DURATION_TOLERANCE.as_secs_f64());
            // A source sends its copies in turn, so one may get nothing for `max_expected_s`.
            end - start >= RENEWAL_INTERVAL / 2
                && elapsed_s >= 2.0 * self.max_expected_s
                && remaining_s > limit_s * f64::from(1 << failure_count)
        };
        failure_count < MAX_BACKOFF_EXPONENT
            && (self.unanswered_count > 1 || self.reports.is_some_and(exceeds_limit))
    }

    /// Returns the seconds that the remaining bytes take at the measured rate: infinity if the tab
    /// has stopped answering or receives nothing.
    pub(super) fn estimate_remaining_s(&self) -> f64 {
        self.get_advancing_reports()
            .map_or(f64::INFINITY, |reports| self.extrapolate_reports(reports))
    }

    pub(super) fn get_remaining_bytes(&self) -> u64 {
        self.total_bytes - self.reports.map_or(self.reported_bytes, |[_, (_, bytes)]| bytes)
    }

    /// Returns the measured rate in bytes per second: 0 if `estimate_remaining_s` is infinite.
    pub(super) fn estimate_rate(&self) -> f64 {
        self.get_advancing_reports().map_or(0.0, |[(start, start_bytes), (end, end_bytes)]| {
            (end_bytes - start_bytes) as f64 / (end - start).max(RENEWAL_INTERVAL / 2).as_secs_f64()
        })
    }

    fn get_advancing_reports(&self) -> Option<[(Timestamp, u64); 2]> {
        self.reports.filter(|[start, end]| self.unanswered_count <= 1 && end.1 > start.1)
    }

    fn extrapolate_reports(&self, reports: [(Timestamp, u64); 2]) -> f64 {
        let [(start, start_bytes), (end, end_bytes)] = reports;
        (end - start).as_secs_f64() * (self.total_bytes - end_bytes) as f64
            / end_bytes.saturating_sub(start_bytes).max(1) as f64
    }

    /// Restarts the current step, because its sources were reserved for other copies.
    pub(super) fn extend_step(&mut self, now: Timestamp) {
        self.expiry = now + self.step_timeout;
    }

    pub(super) fn is_due(&self, now: Timestamp) -> bool {
        self.next_renewal <= now
    }

    pub(super) fn is_expired(&self, now: Timestamp) -> bool {
        self.expiry <= now
    }

    /// Returns false if the lease has expired instead.
    pub(super) fn try_renew(&mut self, now: Timestamp) -> bool {
        self.next_renewal = now + RENEWAL_INTERVAL;
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        !self.is_expired(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_lifetime_s(bytes_per_s: u64) -> u64 {
        let mut lease = Lease::new(Timestamp(0), Duration::from_secs(60), 8000, 8);
        let is_expired = |time_s: &u64| {
            lease.record_progress(Timestamp::from_seconds(*time_s), time_s * bytes_per_s);
            !lease.try_renew(Timestamp::from_seconds(*time_s))
        };
        (0..3600).step_by(10).find(is_expired).unwrap()
    }

    #[test]
    fn lasts_while_the_order_advances_and_no_longer_than_its_bytes() {
        assert_eq!([0, 1, 20, 1000].map(measure_lifetime_s), [60, 60, 460, 70]);
    }
}
