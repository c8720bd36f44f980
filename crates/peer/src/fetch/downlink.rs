//! Measures a viewer's downlink, and limits the bytes that a fetch has in flight on it.
//!
//! A dozen channels in slow start overflow a slow downlink's queue. Every channel that loses a
//! packet then looks late and is duplicated, which fills the downlink further
//! (journal/downlink-limit.md).

use std::time::Duration;

use super::rate_limit::RateLimit;

/// Queueing that is allowed at the downlink. It also lets the measured rate grow.
const QUEUE_DURATION: Duration = Duration::from_millis(35);

/// Round trips and bytes after which a transfer's rate is no longer that of slow start.
const MIN_SAMPLE_BYTES: u64 = 96 * 1024;
const MIN_SAMPLE_RTT_COUNT: f64 = 4.5;

/// Share of the sources' uplinks from which they may be the bottleneck.
const SOURCE_LIMITED_RATIO: f64 = 0.7;

/// The rate is multiplied by this after each fetch, which forgets a faster network.
const RATE_DECAY: f64 = 0.98;

/// A fetch that exceeds the probed rate by this factor shows that the probe was wrong.
const DISPROOF_RATIO: f64 = 1.25;

/// What the data channels of one fetch have delivered since its first request.
pub(super) struct Sample {
    pub(super) byte_count: u64,
    pub(super) elapsed: Duration,
    pub(super) rtt: Duration,
    /// The sum of the holders' expected rates. A cache's rate is unknown, since it may wait for a fill.
    pub(super) source_bytes_per_s: u64,
}

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// The highest rate so far. Slices complete in bursts, so only the rate since a fetch's first
    /// request is a lower bound.
    bytes_per_s: f64,
    /// Whether a fetch was slower than slow start and its sources explain.
    is_bottleneck: bool,
    /// The rate of a slow link, as measured before any fetch.
    pub(super) probed_bytes_per_s: Option<f64>,
    pub(super) bulk_limit: RateLimit,
}

impl Downlink {
    pub(super) fn record_sample(&mut self, sample: Sample) {
        let duration = sample.elapsed.saturating_sub(sample.rtt).max(sample.elapsed / 2);
        let bytes_per_s = sample.byte_count as f64 / duration.as_secs_f64().max(1e-3);
        self.bytes_per_s = self.bytes_per_s.max(bytes_per_s);
        self.probed_bytes_per_s.take_if(|probed| bytes_per_s > DISPROOF_RATIO * *probed);
        self.is_bottleneck |= sample.elapsed >= sample.rtt.mul_f64(MIN_SAMPLE_RTT_COUNT)
            && sample.byte_count >= MIN_SAMPLE_BYTES
            && self.bytes_per_s < SOURCE_LIMITED_RATIO * sample.source_bytes_per_s as f64;
    }

    pub(super) fn record_completion(&mut self) {
        self.bytes_per_s *= RATE_DECAY;
    }

    /// Returns `None` until the downlink has limited a probe or a fetch.
    pub(super) fn get_bytes_per_s(&self) -> Option<f64> {
        let probed = self.probed_bytes_per_s.map(|probed| probed.max(self.bytes_per_s));
        probed.or(self.is_bottleneck.then_some(self.bytes_per_s))
    }

    /// A fetch's rate is a lower bound, so its limit is rounded up to a whole unit. A probed limit is
    /// rounded to the nearest one, because a unit is as long as the queue of a slow link.
    pub(super) fn has_room(&self, flight_bytes: f64, added_bytes: f64, rtt: Duration) -> bool {
        let rounding_bytes =
            if self.probed_bytes_per_s.is_some() { added_bytes / 2.0 } else { 0.0 };
        flight_bytes == 0.0 || flight_bytes + rounding_bytes < self.get_flight_limit(rtt)
    }

    fn get_flight_limit(&self, rtt: Duration) -> f64 {
        let duration_s = (rtt + QUEUE_DURATION).as_secs_f64();
        self.get_bytes_per_s().map_or(f64::INFINITY, |bytes_per_s| bytes_per_s * duration_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(40);

    fn measure_limit(byte_count: u64, elapsed_ms: u64, source_bytes_per_s: u64) -> f64 {
        let (mut downlink, elapsed) = (Downlink::default(), Duration::from_millis(elapsed_ms));
        downlink.record_sample(Sample { byte_count, elapsed, rtt: RTT, source_bytes_per_s });
        downlink.get_flight_limit(RTT)
    }

    #[test]
    fn slow_transfer_from_fast_sources_limits_the_flight() {
        assert_eq!(measure_limit(1_000_000, 540, 10_000_000).round(), 150_000.0);
    }

    #[test]
    fn probed_rate_limits_the_flight_until_a_fetch_is_faster() {
        let mut downlink = Downlink { probed_bytes_per_s: Some(1e6), ..Downlink::default() };
        let limits = [440_000, 600_000].map(|byte_count| {
            let elapsed = Duration::from_millis(440);
            downlink.record_sample(Sample { byte_count, elapsed, rtt: RTT, source_bytes_per_s: 0 });
            downlink.get_flight_limit(RTT).round()
        });
        assert_eq!(limits, [82_500.0, f64::INFINITY]);
    }

    #[test]
    fn slow_sources_slow_start_and_short_transfers_set_no_limit() {
        assert_eq!(measure_limit(1_000_000, 540, 2_200_000), f64::INFINITY);
        assert_eq!(measure_limit(300_000, 120, 10_000_000), f64::INFINITY);
        assert_eq!(measure_limit(30_000, 540, 10_000_000), f64::INFINITY);
    }
}
