//! Measures a viewer's downlink, and limits the bytes that a fetch has outstanding on it.
//!
//! A dozen channels in slow start overflow a slow downlink's queue, and every channel that loses a
//! packet then looks late and is duplicated, which fills the downlink further.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;

use super::rate_limit::RateLimit;

/// Interval over which the total arrival rate is measured.
const RATE_INTERVAL: Duration = Duration::from_millis(40);

/// Queueing that is allowed at the downlink. It also lets the measured rate grow.
const QUEUE_DURATION: Duration = Duration::from_millis(40);

/// Fetches before the limit applies. The first is in slow start, and shows too low a rate.
const MIN_FETCH_COUNT: u32 = 2;

/// The rate is multiplied by this after each fetch, which forgets a faster network.
const RATE_DECAY: f64 = 0.98;

/// One unit for each of a seek's channels.
const MIN_OUTSTANDING_BYTES: f64 = 384.0 * 1024.0;

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// Times and lengths of the slices in the latest interval.
    arrivals: VecDeque<(Timestamp, usize)>,
    /// The highest rate so far, or 0.
    pub(super) bytes_per_s: f64,
    fetch_count: u32,
    pub(super) bulk_limit: RateLimit,
}

impl Downlink {
    pub(super) fn record_arrival(&mut self, now: Timestamp, byte_count: usize) {
        self.arrivals.push_back((now, byte_count));
        while self
            .arrivals
            .pop_front_if(|(arrived_at, _)| now - *arrived_at >= RATE_INTERVAL)
            .is_some()
        {}
        let interval_bytes: usize = self.arrivals.iter().map(|(_, byte_count)| byte_count).sum();
        self.bytes_per_s =
            self.bytes_per_s.max(interval_bytes as f64 / RATE_INTERVAL.as_secs_f64());
    }

    pub(super) fn record_completion(&mut self) {
        self.fetch_count = self.fetch_count.saturating_add(1);
        self.bytes_per_s *= RATE_DECAY;
    }

    pub(super) fn get_outstanding_limit(&self, rtt: Duration) -> f64 {
        if self.fetch_count < MIN_FETCH_COUNT {
            return f64::INFINITY;
        }
        (self.bytes_per_s * (rtt + QUEUE_DURATION).as_secs_f64()).max(MIN_OUTSTANDING_BYTES)
    }
}
