//! The measured round-trip time and delivery rate of one path.

use std::time::Duration;

/// Bytes that a sender may send in its first round trip (RFC 6928). It gives the rate of a path
/// until the first delivery.
const INITIAL_WINDOW: f64 = 14_600.0;

/// Growth of a congestion window per round trip of slow start. SCTP adds one packet for each
/// acknowledgement, which covers two (RFC 9260, sections 6.2 and 7.2.1).
const TCP_GROWTH: f64 = 2.0;
const SCTP_GROWTH: f64 = 1.5;

/// Round trips over which the rate is averaged. Deliveries come in one burst per round trip.
const AVERAGING_RTT_COUNT: f64 = 2.0;

/// The least weight that earlier deliveries keep after a new one.
const MIN_HISTORY_WEIGHT: f64 = 0.25;

/// Slow start ends when the rate has not grown by this factor in `AVERAGING_RTT_COUNT` round trips.
const MIN_SLOW_START_GROWTH: f64 = 1.25;

/// The most by which one sample raises the latency, so that it forgets an old route.
const MAX_LATENCY_GROWTH: f64 = 1.25;

/// Seconds by which timers and event loops delay a message.
const SCHEDULING_DELAY_S: f64 = 0.025;

/// A browser's clock cannot measure a shorter duration.
pub(super) const CLOCK_RESOLUTION: Duration = Duration::from_millis(1);

/// When the next bytes of a path arrive. Times are seconds from now.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    pub(super) start_s: f64,
    pub(super) bytes_per_s: f64,
    pub(super) slow_start: Option<SlowStart>,
}

/// A sender whose rate grows by `growth` in each `rtt_s`, up to `max_bytes_per_s`.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlowStart {
    rtt_s: f64,
    growth: f64,
    max_bytes_per_s: f64,
}

impl Forecast {
    /// Forecasts `connection_count` connections in slow start, whose first byte arrives after `start`.
    /// Together they reach at most `max_bytes_per_s`.
    pub fn for_new_connections(
        start: Duration,
        rtt: Duration,
        (connection_count, is_channel): (usize, bool),
        max_bytes_per_s: f64,
    ) -> Self {
        let rtt_s = rtt.max(CLOCK_RESOLUTION).as_secs_f64();
        let growth = if is_channel { SCTP_GROWTH } else { TCP_GROWTH };
        Self {
            start_s: start.as_secs_f64(),
            bytes_per_s: max_bytes_per_s.min(connection_count as f64 * INITIAL_WINDOW / rtt_s),
            slow_start: Some(SlowStart { rtt_s, growth, max_bytes_per_s }),
        }
    }

    pub fn predict_arrival_s(&self, byte_count: f64) -> f64 {
        let duration_s = byte_count / self.bytes_per_s;
        let Some(SlowStart { rtt_s, growth, max_bytes_per_s }) = self.slow_start else {
            return self.start_s + duration_s;
        };
        let round_count = (1.0 + (growth - 1.0) * duration_s / rtt_s).log(growth);
        let uplink_s = byte_count / max_bytes_per_s;
        let last_flight_s = uplink_s * (1.0 - growth.recip());
        self.start_s + (round_count * rtt_s + last_flight_s).max(uplink_s).min(duration_s)
    }
}

/// Times are seconds. Successive fetches on a path continue one estimator.
#[derive(Clone, Copy, Debug)]
pub(super) struct PathEstimator {
    pub(super) rtt_s: f64,
    /// The lowest recent time from a request to its delivery. Unlike `rtt_s` it includes the server.
    latency_s: Option<f64>,
    /// Exponentially weighted sums over the deliveries.
    recent_bytes: f64,
    recent_duration_s: f64,
    /// During slow start, the rate at its latest growth and the transfer time since.
    slow_start: Option<(f64, f64)>,
}

impl PathEstimator {
    pub(super) fn new(rtt: Duration, max_bytes_per_s: u64) -> Self {
        let rtt_s = rtt.max(CLOCK_RESOLUTION).as_secs_f64();
        let recent_bytes = INITIAL_WINDOW.min(max_bytes_per_s.max(1) as f64 * rtt_s);
        Self {
            rtt_s,
            latency_s: None,
            recent_bytes,
            recent_duration_s: rtt_s,
            slow_start: Some((0.0, 0.0)),
        }
    }

    pub(super) fn record_rtt(&mut self, rtt: Duration, max_bytes_per_s: u64) {
        let initial = Self::new(rtt, max_bytes_per_s);
        *self =
            if self.latency_s.is_none() { initial } else { Self { rtt_s: initial.rtt_s, ..*self } };
    }

    /// Records bytes that arrived `latency` after their request, and `gap` after the previous
    /// delivery or, on an idle path, after that request.
    pub(super) fn record_delivery(&mut self, byte_count: f64, latency: Duration, gap: Duration) {
        let latency_s = latency.max(CLOCK_RESOLUTION).as_secs_f64();
        let growth = if gap >= latency { MAX_LATENCY_GROWTH } else { 1.0 };
        self.latency_s =
            Some(self.latency_s.map_or(latency_s, |lowest_s| latency_s.min(growth * lowest_s)));
        self.rtt_s = self.rtt_s.min(latency_s);
        let duration_s = gap.as_secs_f64().min(latency_s - self.rtt_s);
        let weight =
            (1.0 - duration_s / (AVERAGING_RTT_COUNT * self.rtt_s)).max(MIN_HISTORY_WEIGHT);
        self.recent_bytes = weight * self.recent_bytes + byte_count;
        self.recent_duration_s = weight * self.recent_duration_s + duration_s;
        self.slow_start = self.slow_start.and_then(|(bytes_per_s, elapsed_s)| {
            if self.get_bytes_per_s() >= MIN_SLOW_START_GROWTH * bytes_per_s {
                return Some((self.get_bytes_per_s(), 0.0));
            }
            let elapsed_s = elapsed_s + duration_s;
            (elapsed_s < AVERAGING_RTT_COUNT * self.rtt_s).then_some((bytes_per_s, elapsed_s))
        });
    }

    pub(super) fn get_bytes_per_s(&self) -> f64 {
        self.recent_bytes / self.recent_duration_s
    }

    /// Returns the requested bytes that keep the sender busy, even if its rate grows by `gain`.
    pub(super) fn get_pipeline_bytes(&self, gain: f64) -> f64 {
        self.get_bytes_per_s() * (gain * self.latency_s.unwrap_or(self.rtt_s) + SCHEDULING_DELAY_S)
    }

    /// Predicts the bytes that the path starts to send now. `overdue_s` is its current silence, which
    /// counts as transfer time.
    pub(super) fn create_forecast(
        &self,
        max_bytes_per_s: u64,
        is_channel: bool,
        overdue_s: f64,
    ) -> Forecast {
        Forecast {
            start_s: 0.0,
            bytes_per_s: self.recent_bytes / (self.recent_duration_s + overdue_s),
            slow_start: self.slow_start.map(|_| SlowStart {
                rtt_s: self.rtt_s + overdue_s,
                growth: if is_channel { SCTP_GROWTH } else { TCP_GROWTH },
                max_bytes_per_s: max_bytes_per_s.max(1) as f64,
            }),
        }
    }

    /// Continues the measurements of an earlier fetch, with the round trip of `initial`.
    pub(super) fn resume_from(self, initial: Self) -> Self {
        Self { rtt_s: initial.rtt_s, ..self }
    }

    /// Keeps the measured rate only if it exceeds that of `initial`, and expects further growth.
    pub(super) fn restart_from(self, initial: Self) -> Self {
        let bytes_per_s = self.get_bytes_per_s().max(initial.get_bytes_per_s());
        Self { recent_bytes: bytes_per_s * initial.recent_duration_s, ..initial }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_follows_the_deliveries_whatever_the_source_advertised() {
        for advertised_bytes_per_s in [10_000, 100_000_000] {
            let mut estimator =
                PathEstimator::new(Duration::from_millis(75), advertised_bytes_per_s);
            for gap_ms in [10, 200] {
                let gap = Duration::from_millis(gap_ms);
                (0..80).for_each(|_| {
                    estimator.record_delivery(32_768.0, Duration::from_millis(500), gap)
                });
                let ratio = estimator.get_bytes_per_s() * gap.as_secs_f64() / 32_768.0;
                assert!(
                    (0.95..1.05).contains(&ratio),
                    "{advertised_bytes_per_s}, {gap_ms}: {ratio}"
                );
            }
        }
    }

    #[test]
    fn pipeline_grows_although_the_rtt_is_understated() {
        let mut estimator = PathEstimator::new(Duration::from_millis(20), 1_000_000);
        let latency = Duration::from_millis(300);
        (0..4).for_each(|_| estimator.record_delivery(100_000.0, latency, latency));
        assert!(estimator.get_pipeline_bytes(2.0) > 200_000.0, "{estimator:?}");
    }
}
