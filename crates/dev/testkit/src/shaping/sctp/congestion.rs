//! The congestion window and the retransmission timeout (RFC 9260, sections 6.3 and 7.2), with
//! Chromium's parameters.

use std::time::Duration;

use super::packet::MTU;

const INITIAL_WINDOW: usize = 10 * MTU;
const MIN_SLOW_START_THRESHOLD: usize = 4 * MTU;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_TIMEOUT: Duration = Duration::from_millis(400);
const MIN_RTT_VARIATION: Duration = Duration::from_micros(27_500);
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(3);

/// All fields are in bytes of chunks.
#[derive(Debug)]
pub(super) struct CongestionWindow {
    length: usize,
    slow_start_threshold: usize,
    partial_acked_length: usize,
}

impl CongestionWindow {
    pub(super) fn new(peer_window: usize) -> Self {
        Self { length: INITIAL_WINDOW, slow_start_threshold: peer_window, partial_acked_length: 0 }
    }

    pub(super) fn get_length(&self) -> usize {
        self.length
    }

    /// A small window cannot afford to wait for a delayed acknowledgement.
    pub(super) fn needs_immediate_ack(&self) -> bool {
        self.length < INITIAL_WINDOW
    }

    /// Called when the cumulative TSN advances. `flight_length` is the value before that.
    pub(super) fn grow(&mut self, flight_length: usize, acked_length: usize, is_recovering: bool) {
        let is_full = flight_length + MTU >= self.length;
        if self.length > self.slow_start_threshold {
            self.partial_acked_length += acked_length;
            if is_full && self.partial_acked_length >= self.length {
                self.partial_acked_length -= self.length;
                self.length += MTU;
            }
        } else if is_full && !is_recovering {
            self.length += acked_length.min(MTU);
        }
    }

    pub(super) fn halve(&mut self) {
        self.slow_start_threshold = (self.length / 2).max(MIN_SLOW_START_THRESHOLD);
        self.length = self.slow_start_threshold;
        self.partial_acked_length = 0;
    }

    pub(super) fn collapse(&mut self) {
        self.halve();
        self.length = MTU;
    }
}

#[derive(Debug, Default)]
pub(super) struct RttEstimator {
    /// The smoothed RTT and its variation.
    estimate: Option<(Duration, Duration)>,
}

impl RttEstimator {
    pub(super) fn add_sample(&mut self, rtt: Duration) {
        let (smoothed, variation) =
            self.estimate.map_or((rtt, rtt / 2), |(smoothed, variation)| {
                ((smoothed * 7 + rtt) / 8, (variation * 3 + smoothed.abs_diff(rtt)) / 4)
            });
        self.estimate = Some((smoothed, variation.max(MIN_RTT_VARIATION)));
    }

    /// Returns the timeout after `backoff_count` consecutive expirations.
    pub(super) fn get_timeout(&self, backoff_count: u32) -> Duration {
        let timeout = self.estimate.map_or(INITIAL_TIMEOUT, |(smoothed, variation)| {
            (smoothed + variation * 4).max(MIN_TIMEOUT)
        });
        timeout.saturating_mul(2_u32.saturating_pow(backoff_count)).min(MAX_BACKOFF.max(timeout))
    }
}
