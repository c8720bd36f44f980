//! A viewer's downlink: its rate, and how much of that the outstanding requests use.
//!
//! On a full downlink every path is late, and a duplicate request delays all other units. The link is
//! assumed to be only as fast as the highest rate that it has delivered (journal/downlink-load.md).

use std::{collections::VecDeque, ops::Range, time::Duration};

use blindcast_protocol::Timestamp;

use super::estimator::CLOCK_RESOLUTION;

/// Payload rate that is assumed until one is measured: that of a link that plays a default upload.
const INITIAL_BYTES_PER_S: f64 = 150_000.0;

/// Payload rates of a slow downlink. Lower measurements come from slow sources.
const SLOW_BYTES_PER_S: Range<f64> = 50_000.0..1e6;

/// Share of its highest rate that a full downlink sustains, given its packet losses and pauses.
const SUSTAINED_RATIO: f64 = 0.8;

/// Bytes that senders' sockets and the link's queue hold. They may arrive at once, or after a cancellation.
pub(super) const BUFFERED_BYTES: f64 = 128e3;

/// Time of transfer over which a mean and a maximum of the rate are taken.
const RATE_PERIOD: Duration = Duration::from_secs(1);

/// Deliveries that one sample of the rate can cover.
const MAX_DELIVERY_COUNT: usize = 64;

/// The assumed link at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct DownlinkLoad {
    pub(super) bytes_per_s: f64,
    /// The rate at which the paths of all fetches are about to deliver.
    pub(super) used_bytes_per_s: f64,
    /// `bytes_per_s` is more than a lower bound.
    pub(super) is_slow: bool,
}

impl DownlinkLoad {
    pub(super) const UNLIMITED: Self =
        Self { bytes_per_s: f64::INFINITY, used_bytes_per_s: 0.0, is_slow: false };

    pub(super) fn is_used(self) -> bool {
        self.used_bytes_per_s >= SUSTAINED_RATIO * self.bytes_per_s
    }

    pub(super) fn get_transfer_duration(self, byte_count: f64) -> Duration {
        Duration::from_secs_f64(byte_count / (SUSTAINED_RATIO * self.bytes_per_s))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Downlink {
    /// The request time and the length of the latest slices, the newest first.
    deliveries: VecDeque<(Timestamp, u32)>,
    pub(super) delivered_at: Timestamp,
    /// The highest bytes per second in the current period and in the previous one.
    max_rates: [f64; 2],
    period_duration: Duration,
    period_bytes: f64,
    /// The highest rate of padding or of `BUFFERED_BYTES`. It decays with each period.
    peak_rate: f64,
    /// The mean rate of a slow link, which stays near `peak_rate`. That of slow sources falls below it.
    capacity: Option<f64>,
    used_bytes_per_s: f64,
    /// When the link would be idle if all requests were canceled.
    drained_at: Timestamp,
}

impl Downlink {
    /// Returns the capacity of a slow link, and otherwise a lower bound: the highest recent rate.
    pub(crate) fn get_measured_bytes_per_s(&self) -> Option<f64> {
        let rate = self.capacity.unwrap_or(self.max_rates[0].max(self.max_rates[1]));
        (rate > 0.0).then_some(rate.max(SLOW_BYTES_PER_S.start))
    }

    fn get_bytes_per_s(&self) -> f64 {
        self.get_measured_bytes_per_s().unwrap_or(INITIAL_BYTES_PER_S)
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.capacity.is_some()
    }

    /// Returns the time in which the link would carry `byte_count` bytes behind those on their way.
    pub(crate) fn predict_delay(&self, now: Timestamp, byte_count: f64) -> Duration {
        self.drained_at - now + Duration::from_secs_f64(byte_count / self.get_bytes_per_s())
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
        self.peak_rate = self.max_rates[0];
        // A flight of slow start arrives within three round trips, even with retransmissions.
        self.capacity = (rtt_count > 3.0).then_some(self.max_rates[0]);
        rtt_count
    }

    fn record_rate(&mut self, byte_count: u32, duration: Duration) {
        // A browser's clock is coarse.
        let rate = f64::from(byte_count) / (duration + CLOCK_RESOLUTION).as_secs_f64();
        self.max_rates[0] = self.max_rates[0].max(rate);
    }

    /// Replaces `counted`, which is one fetch's part of the used rate.
    pub(super) fn replace_load(&mut self, counted: &mut f64, bytes_per_s: f64) -> DownlinkLoad {
        self.used_bytes_per_s += bytes_per_s - std::mem::replace(counted, bytes_per_s);
        DownlinkLoad {
            bytes_per_s: self.get_bytes_per_s(),
            used_bytes_per_s: self.used_bytes_per_s,
            is_slow: self.is_slow(),
        }
    }

    pub(super) fn record_outstanding(&mut self, now: Timestamp, byte_count: u64) {
        let duration_s = BUFFERED_BYTES.min(byte_count as f64) / self.get_bytes_per_s();
        self.drained_at = self.drained_at.max(now + Duration::from_secs_f64(duration_s));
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
        self.deliveries.truncate(MAX_DELIVERY_COUNT - 1);
        self.deliveries.push_front((sent_at, byte_count));
        let sampled = self.deliveries.iter().filter(|delivery| delivery.0 >= sent_at);
        // `min_latency` is an estimate, so a sample may be up to twice the true rate.
        let start = sent_at + min_latency.min((now - sent_at) / 2);
        self.record_rate(sampled.map(|delivery| delivery.1).sum(), now - start);

        self.period_bytes += f64::from(byte_count);
        self.period_duration += now - start.max(std::mem::replace(&mut self.delivered_at, now));
        let mean = self.period_bytes / (self.period_duration + CLOCK_RESOLUTION).as_secs_f64();
        if self.period_bytes >= BUFFERED_BYTES {
            self.peak_rate = self.peak_rate.max(mean);
            self.capacity.take_if(|rate| mean > SLOW_BYTES_PER_S.end.min(2.0 * *rate));
        }
        if self.period_duration >= RATE_PERIOD {
            let is_slow = self.peak_rate.max(mean) < SLOW_BYTES_PER_S.end.min(2.0 * mean);
            self.capacity = match self.capacity {
                // A lower mean more often shows a slow source.
                Some(rate) => Some(rate + (mean - rate) / if mean > rate { 2.0 } else { 8.0 }),
                None => is_slow.then_some(mean),
            };
            // Sources are rarely too slow for the smallest rendition, so such a mean outdates the peak sooner.
            self.peak_rate *= (mean / (2.0 * INITIAL_BYTES_PER_S)).clamp(0.25, 0.97);
            self.max_rates = [0.0, self.max_rates[0]];
            (self.period_duration, self.period_bytes) = (Duration::ZERO, 0.0);
        }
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
    fn deliver_burst(link: &mut Downlink, start_ms: u64, duration_ms: u64, unit_count: u32) {
        for _ in 0..unit_count {
            let (sent_at, now) = (get_time(start_ms), get_time(start_ms + duration_ms));
            link.record_delivery(now, sent_at, Duration::ZERO, UNIT_BYTES);
        }
    }

    #[test]
    fn slices_that_complete_together_do_not_overstate_the_rate() {
        let mut link = Downlink::default();
        deliver_burst(&mut link, 0, 1000, 15);
        deliver_burst(&mut link, 900, 100, 1);
        let ratio = link.get_bytes_per_s() / f64::from(16 * UNIT_BYTES);
        assert!((0.875..=1.0).contains(&ratio), "{ratio}");
    }

    #[test]
    fn rate_survives_idleness_and_follows_a_slower_link() {
        let mut link = Downlink::default();
        deliver_burst(&mut link, 0, 100, 32);
        deliver_burst(&mut link, 600_000, 1000, 8);
        assert!(link.get_bytes_per_s() > 10e6);
        (1..=4).for_each(|index| deliver_burst(&mut link, 600_000 + 1000 * index, 1000, 8));
        assert!(link.get_bytes_per_s() < 0.375e6);
    }

    #[test]
    fn only_a_flight_that_outlasts_slow_start_shows_a_slow_link() {
        let (mut link, rtt) = (Downlink::default(), Duration::from_millis(100));
        link.record_flight(24_000, 3 * rtt, rtt);
        assert!(link.is_slow() && link.get_bytes_per_s() < INITIAL_BYTES_PER_S / 1.6);
        link.record_flight(24_000, rtt, rtt);
        // A retransmission delays this one.
        link.record_flight(40_000, 3 * rtt, rtt);
        assert!(!link.is_slow());
    }

    #[test]
    fn steady_slices_show_a_slow_link_until_many_arrive_faster() {
        let (mut steady, mut bursty) = (Downlink::default(), Downlink::default());
        deliver_burst(&mut bursty, 0, 20, 4);
        for link in [&mut steady, &mut bursty] {
            (1..=5).for_each(|index| deliver_burst(link, 200 * index, 200, 1));
        }
        assert!(steady.is_slow() && !bursty.is_slow());
        deliver_burst(&mut steady, 2000, 20, 1);
        assert!(steady.is_slow());
        deliver_burst(&mut steady, 3000, 20, 4);
        assert!(!steady.is_slow());
    }

    #[test]
    fn fast_link_soon_counts_as_slow_only_if_its_rate_falls_very_low() {
        let states = [400, 50].map(|gap_ms| {
            let mut link = Downlink::default();
            deliver_burst(&mut link, 0, 100, 32);
            (1..=8000 / gap_ms)
                .for_each(|index| deliver_burst(&mut link, gap_ms * index, gap_ms, 1));
            link.is_slow()
        });
        assert_eq!(states, [true, false]);
    }

    #[test]
    fn reply_waits_for_canceled_bytes_only_until_they_have_drained() {
        let mut link = Downlink::default();
        link.record_outstanding(get_time(0), INITIAL_BYTES_PER_S as u64 / 2);
        let delays_ms = [0, 300, 900].map(|ms| link.predict_delay(get_time(ms), 0.0).as_millis());
        assert_eq!(delays_ms, [500, 200, 0]);
    }
}
