//! Queueing delay in each direction between a peer and one router, from timestamped echoes.
//!
//! A one-way delay includes the unknown offset between the two clocks. Its excess over the lowest
//! one-way delay does not (RFC 6817).

use blindcast_protocol::Timestamp;

/// Seconds per second by which a minimum rises, which covers clock drift and forgets old routes.
const MAX_DRIFT_RATIO: f64 = 200e-6;

/// Bounds of the jitter estimate in seconds, and the factor by which one sample moves it.
const JITTER_RANGE_S: (f64, f64) = (0.001, 0.010);
const JITTER_STEP_RATIO: f64 = 1.2;

/// The most jitter that the downlink is allowed, as a multiple of the uplink's. Replies arrive in
/// bursts, so a download's own queue inflates the estimate, which would then hide that queue.
const MAX_DOWNLINK_JITTER_RATIO: f64 = 1.5;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct QueueDelay {
    pub(super) delay_s: f64,
    /// Tracks the median difference between successive delays.
    pub(super) jitter_s: f64,
}

impl QueueDelay {
    fn record_delay(&mut self, delay_s: f64) {
        let is_larger = (delay_s - self.delay_s).abs() > self.jitter_s;
        let step_ratio = if is_larger { JITTER_STEP_RATIO } else { JITTER_STEP_RATIO.recip() };
        self.jitter_s = (self.jitter_s * step_ratio).clamp(JITTER_RANGE_S.0, JITTER_RANGE_S.1);
        self.delay_s = delay_s;
    }
}

#[derive(Debug)]
pub(super) struct DelayEstimator {
    /// Of the uplink and of the downlink.
    queues: [QueueDelay; 2],
    min_one_way_s: [f64; 2],
    min_rtt_s: f64,
    updated_at: Timestamp,
    /// Until when slices that this node sends on the session may delay its echoes.
    pub(super) loaded_until: Timestamp,
}

impl DelayEstimator {
    pub(super) fn new(now: Timestamp) -> Self {
        let (min_one_way_s, min_rtt_s) = ([f64::INFINITY; 2], f64::INFINITY);
        Self {
            queues: Default::default(),
            min_one_way_s,
            min_rtt_s,
            updated_at: now,
            loaded_until: now,
        }
    }

    /// Returns the queues of the uplink and of the downlink.
    pub(super) fn get_queues(&self) -> [QueueDelay; 2] {
        let [uplink, downlink] = self.queues;
        let jitter_s = downlink.jitter_s.min(MAX_DOWNLINK_JITTER_RATIO * uplink.jitter_s);
        [uplink, QueueDelay { jitter_s, ..downlink }]
    }

    pub(super) fn record_echo(
        &mut self,
        now: Timestamp,
        sent_at: Timestamp,
        remote_time: Timestamp,
    ) {
        let subtract =
            |left: Timestamp, right: Timestamp| left.0.wrapping_sub(right.0) as i64 as f64 / 1e6;
        let one_way_s = [subtract(remote_time, sent_at), subtract(now, remote_time)];
        let drift_s = MAX_DRIFT_RATIO * (now - self.updated_at).as_secs_f64();
        let rtt_s = (now - sent_at).as_secs_f64();
        (self.min_rtt_s, self.updated_at) = (rtt_s.min(self.min_rtt_s + drift_s), now);
        for (index, delay_s) in one_way_s.into_iter().enumerate() {
            // The bound excludes a step of the offset, which the suspension of either clock causes.
            let queue_s =
                (delay_s - self.min_one_way_s[index] - drift_s).clamp(0.0, rtt_s - self.min_rtt_s);
            self.min_one_way_s[index] = delay_s - queue_s;
            self.queues[index].record_delay(queue_s);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the queueing delays in ms after echoes of (uplink delay, downlink delay, clock offset).
    fn measure_queues_ms(echoes_ms: &[(u64, u64, u64)]) -> [f64; 2] {
        let mut estimator = DelayEstimator::new(Timestamp(0));
        for (index, (uplink_ms, downlink_ms, offset_ms)) in (0..).zip(echoes_ms) {
            let get_time = |elapsed_ms: u64| Timestamp((1000 * index + elapsed_ms) * 1000);
            estimator.record_echo(
                get_time(uplink_ms + downlink_ms),
                get_time(0),
                get_time(uplink_ms + offset_ms),
            );
        }
        estimator.queues.map(|queue| (queue.delay_s * 1e3).round())
    }

    #[test]
    fn attributes_a_queue_to_its_direction() {
        assert_eq!(measure_queues_ms(&[(20, 20, 7000), (120, 20, 7000)]), [100.0, 0.0]);
        assert_eq!(measure_queues_ms(&[(20, 20, 7000), (20, 50, 7000)]), [0.0, 30.0]);
    }

    #[test]
    fn step_of_the_clock_offset_is_not_a_queue() {
        assert_eq!(measure_queues_ms(&[(20, 20, 7000), (20, 20, 19_000)]), [0.0, 0.0]);
    }
}
