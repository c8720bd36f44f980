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

/// The limit lets a fetch finish in this time, which is half of P4's. A lower rate is either wrong
/// or barely plays the title.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(1);

/// Round trips by which slow start and partly received units may put a fetch behind the link's rate.
const MAX_LAG_RTT_COUNT: u32 = 8;

/// What the data channels of one fetch have delivered since its first request.
pub(super) struct Sample {
    pub(super) byte_count: u64,
    pub(super) elapsed: Duration,
    pub(super) rtt: Duration,
    /// The sum of the holders' expected rates. A cache's rate is unknown, since it may wait for a fill.
    pub(super) source_bytes_per_s: u64,
}

/// The result of a downlink's probe.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ProbedRate {
    Exact {
        bytes_per_s: f64,
    },
    /// The link is too fast for the probe's resolution.
    LowerBound {
        bytes_per_s: f64,
    },
}

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// The highest rate so far. Slices complete in bursts, so only the rate since a fetch's first
    /// request is a lower bound.
    bytes_per_s: f64,
    /// Whether a fetch was slower than slow start and its sources explain.
    is_bottleneck: bool,
    /// The rate of a slow link, as measured before any fetch.
    probed_bytes_per_s: Option<f64>,
    /// The probed lower bound of a fast link. Loss or slow start, not the link, make a fetch slower.
    min_bytes_per_s: f64,
    pub(super) bulk_limit: RateLimit,
}

impl Downlink {
    pub(super) fn record_probe(&mut self, rate: ProbedRate) {
        match rate {
            ProbedRate::Exact { bytes_per_s } => self.probed_bytes_per_s = Some(bytes_per_s),
            ProbedRate::LowerBound { bytes_per_s } => self.min_bytes_per_s = bytes_per_s,
        }
    }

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
    pub(super) fn create_limit(&self, progress: Progress) -> Option<FlightLimit> {
        let is_probed = self.probed_bytes_per_s.is_some();
        let byte_count = progress.received_bytes + progress.missing_bytes;
        let min_bytes_per_s = (byte_count / MAX_TRANSFER_DURATION.as_secs_f64())
            .max(self.min_bytes_per_s)
            .max(self.bytes_per_s);
        let bytes_per_s = min_bytes_per_s.max(self.probed_bytes_per_s.unwrap_or(0.0));
        (is_probed || self.is_bottleneck).then_some(FlightLimit {
            bytes_per_s,
            min_bytes_per_s,
            is_probed,
            progress,
        })
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// Since the fetch's first request on a data channel.
    pub(super) elapsed: Duration,
    pub(super) received_bytes: f64,
    pub(super) missing_bytes: f64,
}

/// What the downlink allows in one plan of one fetch.
#[derive(Clone, Copy)]
pub(super) struct FlightLimit {
    pub(super) bytes_per_s: f64,
    /// The rate without an exact probe, which is rounded up.
    min_bytes_per_s: f64,
    is_probed: bool,
    progress: Progress,
}

impl FlightLimit {
    /// Returns the seconds that the missing bytes need on a probed downlink.
    pub(super) fn predict_completion(&self) -> Option<f64> {
        self.is_probed.then(|| self.progress.missing_bytes / self.bytes_per_s)
    }

    /// A fetch's rate is a lower bound, so its limit is rounded up to a whole unit. A probed limit is
    /// rounded to the nearest one, because a unit is as long as the queue of a slow link.
    pub(super) fn has_room(&self, flight_bytes: f64, added_bytes: f64, rtt: Duration) -> bool {
        let rounding_bytes = if self.is_probed { added_bytes / 2.0 } else { 0.0 };
        flight_bytes == 0.0 || flight_bytes + rounding_bytes < self.get_byte_count(rtt)
    }

    /// A fetch that lags has slow sources and an idle downlink, so it may request what is overdue.
    fn get_byte_count(&self, rtt: Duration) -> f64 {
        let delivery_time = self.progress.elapsed.saturating_sub(MAX_LAG_RTT_COUNT * rtt);
        let overdue_bytes =
            self.min_bytes_per_s * delivery_time.as_secs_f64() - self.progress.received_bytes;
        overdue_bytes.max(self.bytes_per_s * (rtt + QUEUE_DURATION).as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(40);

    fn get_limit(downlink: &Downlink, progress: Progress) -> f64 {
        downlink
            .create_limit(progress)
            .map_or(f64::INFINITY, |limit| limit.get_byte_count(RTT).round())
    }

    fn create_downlink(byte_count: u64, elapsed_ms: u64, source_bytes_per_s: u64) -> Downlink {
        let (mut downlink, elapsed) = (Downlink::default(), Duration::from_millis(elapsed_ms));
        downlink.record_sample(Sample { byte_count, elapsed, rtt: RTT, source_bytes_per_s });
        downlink
    }

    fn measure_limit(byte_count: u64, elapsed_ms: u64, source_bytes_per_s: u64) -> f64 {
        get_limit(&create_downlink(byte_count, elapsed_ms, source_bytes_per_s), Progress::default())
    }

    #[test]
    fn slow_fetch_does_not_limit_a_link_that_was_probed_as_fast() {
        let mut downlink = create_downlink(100_000, 1040, 10_000_000);
        downlink.record_probe(ProbedRate::LowerBound { bytes_per_s: 4e6 });
        assert_eq!(get_limit(&downlink, Progress::default()), 300_000.0);
    }

    #[test]
    fn limit_grows_with_the_fetch_and_with_its_lag() {
        let mut downlink = Downlink::default();
        downlink.record_probe(ProbedRate::Exact { bytes_per_s: 1e5 });
        let limits = [0, 820].map(|elapsed_ms| {
            let elapsed = Duration::from_millis(elapsed_ms);
            get_limit(&downlink, Progress { elapsed, received_bytes: 2e5, missing_bytes: 8e5 })
        });
        assert_eq!(limits, [75_000.0, 300_000.0]);
    }

    #[test]
    fn slow_transfer_from_fast_sources_limits_the_flight() {
        assert_eq!(measure_limit(1_000_000, 540, 10_000_000), 150_000.0);
    }

    #[test]
    fn probed_rate_limits_the_flight_until_a_fetch_is_faster() {
        let mut downlink = Downlink { probed_bytes_per_s: Some(1e6), ..Downlink::default() };
        let limits = [440_000, 600_000].map(|byte_count| {
            let elapsed = Duration::from_millis(440);
            downlink.record_sample(Sample { byte_count, elapsed, rtt: RTT, source_bytes_per_s: 0 });
            get_limit(&downlink, Progress::default())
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
