//! Estimates from a stream's reads how long the next one takes (journal/start-rendition.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use crate::reader::ReadReport;

/// A read is taken to have used the link for at least this share of its time. The rest may be round
/// trips, and the bound limits how far a small read is extrapolated.
const MIN_TRANSFER_SHARE: f64 = 0.25;

/// Bytes of a first read that wait for no round of slow start: the first slice, and the window that
/// opening the title has left.
const FIRST_FLIGHT_BYTES: f64 = 64.0 * 1024.0;

/// The weight of a sample that exceeds the estimate, and of every sample of a seek's phases.
const SAMPLE_WEIGHT: f64 = 0.5;

/// A lower sample of this duration has the same weight as the estimate. A short read then changes
/// little, because its rate shows mostly delays.
const RATE_MEMORY: Duration = Duration::from_secs(1);

/// A completed read.
pub(super) struct ReadSample {
    /// What all reads have delivered since the previous sample.
    pub(super) bit_count: f64,
    pub(super) report: ReadReport,
    /// To the nearest router.
    pub(super) rtt: Duration,
    /// A read leaves the routers unused while it can meet this, so the link may be faster. A seek has
    /// none.
    pub(super) deadline: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Throughput {
    /// Useful bits per second of a long read.
    bit_s: Option<f64>,
    /// Seconds until a seek's first bytes.
    latency_s: Option<f64>,
    /// Seconds for each further bit of a seek, slow start included.
    seek_bit_duration_s: Option<f64>,
    /// The longest read so far, to which the senders' congestion windows have grown.
    max_bit_count: f64,
    completed_at: Timestamp,
    /// The end of the latest read that was a seek or late.
    measured_at: Timestamp,
}

fn blend_sample(estimate: Option<f64>, sample: f64, weight: f64) -> f64 {
    estimate.map_or(sample, |estimate| estimate + weight * (sample - estimate))
}

impl Throughput {
    /// `initial_bit_s` is the rate of a short download, including its latency.
    pub(super) fn new(initial_bit_s: Option<f64>) -> Self {
        Self {
            bit_s: initial_bit_s,
            latency_s: None,
            seek_bit_duration_s: initial_bit_s.map(f64::recip),
            max_bit_count: 8.0 * FIRST_FLIGHT_BYTES,
            completed_at: Timestamp::default(),
            measured_at: Timestamp::default(),
        }
    }

    pub(super) fn get_bit_s(&self) -> Option<f64> {
        self.bit_s
    }

    pub(super) fn get_latency_s(&self) -> f64 {
        self.latency_s.unwrap_or(0.0)
    }

    pub(super) fn get_measurement_time(&self) -> Timestamp {
        self.measured_at
    }

    /// Returns the seconds after its first bytes in which a read delivers `bit_count`.
    pub(super) fn predict_transfer_s(&self, bit_count: f64) -> Option<f64> {
        Some(bit_count / self.bit_s?)
    }

    /// Returns the seconds that a seek of `bit_count` takes.
    pub(super) fn predict_seek_s(&self, bit_count: f64) -> Option<f64> {
        let transfer_s = self.predict_transfer_s(bit_count)?;
        Some(self.get_latency_s() + transfer_s.max(bit_count * self.seek_bit_duration_s?))
    }

    pub(super) fn record_read(&mut self, now: Timestamp, sample: ReadSample) {
        let ReadSample { bit_count, report, rtt, deadline } = sample;
        let bit_count = bit_count.max(1.0);
        // A later first slice has shared the downlink with others, which then complete with it.
        let latency = report.first_slice.clamp(report.located, report.located + 2 * rtt);
        // Nothing but a push moves before the first channel is open.
        let is_direct = report.direct_bytes > report.relayed_bytes;
        let ready = report.connected.filter(|_| is_direct).unwrap_or_default().max(report.located);
        // The link was busy with the previous read until that completed.
        let max_duration = now - std::mem::replace(&mut self.completed_at, now);
        let get_seconds_after =
            |start| report.completed.saturating_sub(start).min(max_duration).as_secs_f64();
        let transfer_s = get_seconds_after(report.first_slice.clamp(ready, ready + 2 * rtt));
        if deadline.is_none() && report.completed <= max_duration {
            self.latency_s =
                Some(blend_sample(self.latency_s, latency.as_secs_f64(), SAMPLE_WEIGHT));
            self.seek_bit_duration_s = Some(blend_sample(
                self.seek_bit_duration_s,
                get_seconds_after(latency) / bit_count,
                SAMPLE_WEIGHT,
            ));
        }
        // Slow start spends a round trip on each doubling, however fast the link is.
        let slow_start_s = rtt.as_secs_f64() * (bit_count / self.max_bit_count).max(1.0).log2();
        self.max_bit_count = self.max_bit_count.max(bit_count);
        let min_duration_s =
            MIN_TRANSFER_SHARE * report.completed.saturating_sub(ready).max(rtt).as_secs_f64();
        // A browser's clock cannot measure less than a millisecond.
        let duration_s = (transfer_s - slow_start_s).max(min_duration_s).max(1e-3);
        let bit_s = bit_count / duration_s;
        let urgent_s = duration_s.min(get_seconds_after(deadline.unwrap_or_default()));
        self.bit_s = (self.blend_lower_rate(bit_s, urgent_s)).or(Some(blend_sample(
            self.bit_s,
            bit_s,
            SAMPLE_WEIGHT,
        )));
        if urgent_s > 0.0 {
            self.measured_at = now;
        }
    }

    /// Returns the estimate after `duration_s` at `bit_s`, or `None` unless that rate is below it.
    pub(super) fn blend_lower_rate(&self, bit_s: f64, duration_s: f64) -> Option<f64> {
        let estimate = self.bit_s.filter(|estimate| *estimate > bit_s)?;
        let weight = duration_s / (duration_s + RATE_MEMORY.as_secs_f64());
        Some(estimate * (bit_s / estimate).powf(weight))
    }

    /// Raises the estimate toward the rate that the link has shown, which slow sources may have hidden.
    pub(super) fn approach_downlink(&mut self, downlink_bit_s: f64) {
        let blended = blend_sample(self.bit_s, downlink_bit_s, SAMPLE_WEIGHT);
        self.bit_s = Some(self.bit_s.map_or(blended, |estimate| estimate.max(blended)));
    }

    /// Lowers the estimate to the capacity of the link, or to the rate of a read that is too slow to continue.
    pub(super) fn limit_rate(&mut self, bit_s: f64) {
        self.bit_s = Some(self.bit_s.map_or(bit_s, |estimate| estimate.min(bit_s)));
    }
}
