//! A viewer's downlink: its rate, and the queue of requested bytes.
//!
//! On a full downlink every path is late, and a duplicate request delays all other units. The link is
//! assumed to be only as fast as the highest rate that it has delivered. Bytes count as late only after
//! such a link would have delivered them (journal/slow-downlink.md).

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;

use super::estimator::CLOCK_RESOLUTION;

/// Payload rate that is assumed until one is measured: that of a link that plays a default upload.
const INITIAL_BYTES_PER_S: f64 = 150_000.0;

/// Payload rate of the slowest supported downlink. Lower measurements come from slow sources.
const MIN_BYTES_PER_S: f64 = 50_000.0;

/// Share of its highest rate that a full downlink is assumed to sustain, given its packet losses.
const SUSTAINED_RATIO: f64 = 0.8;

/// Time for which requested bytes may wait at the downlink.
const MAX_QUEUE_DURATION: Duration = Duration::from_millis(200);

/// Round trips in which a flight of slow start arrives, with one retransmission.
const MAX_SLOW_START_RTT_COUNT: f64 = 2.0;

/// Factor by which slices that complete together can overstate the rate.
const MAX_SAMPLE_ERROR: f64 = 2.0;

/// Time of slow deliveries after which a new maximum of the rate is started. The latest two count.
const RATE_PERIOD: Duration = Duration::from_secs(2);

/// Deliveries that one sample of the rate can cover.
const MAX_DELIVERY_COUNT: usize = 64;

/// The assumed link at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct DownlinkQueue {
    pub(super) bytes_per_s: f64,
    /// Seconds for which the outstanding bytes keep it busy.
    pub(super) backlog_s: f64,
    /// `bytes_per_s` is more than a lower bound.
    pub(super) is_slow: bool,
}

impl DownlinkQueue {
    pub(super) const UNLIMITED: Self =
        Self { bytes_per_s: f64::INFINITY, backlog_s: 0.0, is_slow: false };

    /// Returns whether a request whose round trip is `rtt_s` would wait at the link for too long.
    pub(super) fn is_full(self, rtt_s: f64) -> bool {
        self.is_slow && self.backlog_s > 2.0 * rtt_s + MAX_QUEUE_DURATION.as_secs_f64()
    }

    pub(super) fn get_transfer_duration(self, byte_count: f64) -> Duration {
        Duration::from_secs_f64(byte_count / self.bytes_per_s)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Downlink {
    /// The request time and the length of the latest slices, the newest first.
    deliveries: VecDeque<(Timestamp, u32)>,
    delivered_at: Timestamp,
    /// The highest bytes per second in the current period and in the previous one.
    max_rates: [f64; 2],
    period_duration: Duration,
    /// The rate at which padding filled the link. Slices cannot tell that from slow sources or loss.
    capacity: Option<f64>,
    /// Requested bytes that the assumed link had not delivered at `updated_at`.
    backlog_bytes: f64,
    updated_at: Timestamp,
    outstanding_bytes: u64,
}

impl Downlink {
    /// Returns the highest recent rate. It is a lower bound unless the link has been full.
    pub(crate) fn get_measured_bytes_per_s(&self) -> Option<f64> {
        let rate = self.max_rates[0].max(self.max_rates[1]);
        (rate > 0.0).then_some(rate.max(MIN_BYTES_PER_S))
    }

    fn get_bytes_per_s(&self) -> f64 {
        self.get_measured_bytes_per_s().map_or(INITIAL_BYTES_PER_S, |rate| SUSTAINED_RATIO * rate)
    }

    /// Returns whether padding has filled the link, and no slices have arrived much faster since.
    pub(crate) fn is_slow(&self) -> bool {
        self.capacity.is_some()
    }

    /// Records a flight of padding on a session whose round trip is `rtt`. Returns the round trips
    /// that it takes at the highest rate.
    pub(crate) fn record_flight(
        &mut self,
        byte_count: u32,
        duration: Duration,
        rtt: Duration,
    ) -> f64 {
        // Slow start takes longer, so a shorter time means that the flight's start was delayed.
        self.record_rate(byte_count, duration.max(rtt / 4));
        let rtt_count =
            f64::from(byte_count) / self.max_rates[0] / rtt.max(CLOCK_RESOLUTION).as_secs_f64();
        self.capacity =
            self.get_measured_bytes_per_s().filter(|_| rtt_count > MAX_SLOW_START_RTT_COUNT);
        rtt_count
    }

    fn record_rate(&mut self, byte_count: u32, duration: Duration) {
        // A browser's clock is coarse.
        let rate = f64::from(byte_count) / (duration + CLOCK_RESOLUTION).as_secs_f64();
        self.max_rates[0] = self.max_rates[0].max(rate);
        self.capacity.take_if(|capacity| rate > MAX_SAMPLE_ERROR * *capacity);
    }

    /// Replaces `counted_bytes`, which is one fetch's part of the outstanding bytes.
    pub(super) fn replace_outstanding(
        &mut self,
        now: Timestamp,
        counted_bytes: &mut u64,
        byte_count: u64,
    ) -> DownlinkQueue {
        let previous_bytes = std::mem::replace(counted_bytes, byte_count);
        self.outstanding_bytes = self.outstanding_bytes + byte_count - previous_bytes;
        let bytes_per_s = self.get_bytes_per_s();
        let drained_bytes = bytes_per_s * (now - self.updated_at).as_secs_f64();
        let added_bytes = byte_count.saturating_sub(previous_bytes) as f64;
        self.backlog_bytes = ((self.backlog_bytes - drained_bytes).max(0.0) + added_bytes)
            .min(self.outstanding_bytes as f64);
        self.updated_at = now;
        DownlinkQueue {
            bytes_per_s,
            backlog_s: self.backlog_bytes / bytes_per_s,
            is_slow: self.capacity.is_some(),
        }
    }

    pub(super) fn remove_outstanding(&mut self, counted_bytes: u64) {
        self.outstanding_bytes -= counted_bytes;
        self.backlog_bytes = self.backlog_bytes.min(self.outstanding_bytes as f64);
    }

    /// Records a slice that was requested at `sent_at`. No request is answered within `min_latency`.
    ///
    /// A sample counts only slices that were also requested since `sent_at`. Earlier ones complete in
    /// bursts, after most of their bytes have arrived, and would overstate the rate.
    pub(super) fn record_delivery(
        &mut self,
        now: Timestamp,
        sent_at: Timestamp,
        min_latency: Duration,
        byte_count: u32,
    ) {
        let latency = now - sent_at;
        // Short reads never reach the link's rate, so only a slice that has waited contradicts it.
        if latency > 2 * min_latency + MAX_QUEUE_DURATION {
            self.period_duration += now - sent_at.max(self.delivered_at);
        }
        self.delivered_at = now;
        if self.period_duration >= RATE_PERIOD {
            (self.max_rates, self.period_duration) = ([0.0, self.max_rates[0]], Duration::ZERO);
        }
        self.deliveries.truncate(MAX_DELIVERY_COUNT - 1);
        self.deliveries.push_front((sent_at, byte_count));
        let sampled = self.deliveries.iter().filter(|delivery| delivery.0 >= sent_at);
        let sampled_bytes: u32 = sampled.map(|delivery| delivery.1).sum();
        // `min_latency` is an estimate.
        self.record_rate(sampled_bytes, latency.saturating_sub(min_latency).max(latency / 2));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT_BYTES: u32 = 32_768;

    fn get_time(ms: u64) -> Timestamp {
        Timestamp(ms * 1000)
    }

    /// Delivers `unit_count` units together, `duration_ms` after their request at `start_ms`.
    fn deliver_burst(window: &mut Downlink, start_ms: u64, duration_ms: u64, unit_count: u32) {
        for _ in 0..unit_count {
            let (sent_at, now) = (get_time(start_ms), get_time(start_ms + duration_ms));
            window.record_delivery(now, sent_at, Duration::ZERO, UNIT_BYTES);
        }
    }

    #[test]
    fn slices_that_complete_together_do_not_overstate_the_rate() {
        let mut window = Downlink::default();
        deliver_burst(&mut window, 0, 1000, 15);
        deliver_burst(&mut window, 900, 100, 1);
        let ratio = window.get_bytes_per_s() / f64::from(16 * UNIT_BYTES);
        assert!((0.7..=SUSTAINED_RATIO).contains(&ratio), "{ratio}");
    }

    #[test]
    fn rate_survives_idleness_and_follows_a_slower_link() {
        let mut window = Downlink::default();
        deliver_burst(&mut window, 0, 100, 32);
        deliver_burst(&mut window, 600_000, 1000, 8);
        assert!(window.get_bytes_per_s() > 8e6);
        (1..=4).for_each(|index| deliver_burst(&mut window, 600_000 + 1000 * index, 1000, 8));
        assert!(window.get_bytes_per_s() < 0.3e6);
    }

    #[test]
    fn only_a_flight_that_outlasts_slow_start_shows_a_slow_link() {
        let (mut window, rtt) = (Downlink::default(), Duration::from_millis(100));
        window.record_flight(24_000, 3 * rtt, rtt);
        assert!(window.is_slow() && window.get_bytes_per_s() < INITIAL_BYTES_PER_S / 2.0);
        window.record_flight(24_000, rtt, rtt);
        // A retransmission delays this one.
        window.record_flight(40_000, 3 * rtt, rtt);
        assert!(!window.is_slow());
    }

    #[test]
    fn bytes_of_a_silent_path_leave_the_backlog_at_the_measured_rate() {
        let (mut window, mut counted_bytes) = (Downlink::default(), 0);
        let backlogs_s = [0, 500, 2000].map(|ms| {
            window
                .replace_outstanding(get_time(ms), &mut counted_bytes, INITIAL_BYTES_PER_S as u64)
                .backlog_s
        });
        assert_eq!(backlogs_s, [1.0, 0.5, 0.0]);
    }
}
