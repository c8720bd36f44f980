//! Chooses the rate up to which repair may load one direction of an access link.
//!
//! The rate falls while the link has a queue. Otherwise it grows while it is in use or below the known
//! capacity: slowly near
//! the rate at which the last queue formed, and faster with the distance from it, as in CUBIC.
//!
//! Two probes correct a capacity that is far off: one raises the rate of seeks that wait for it, and
//! one lowers the rate of repair that the link does not carry.

use std::time::Duration;

use blindcast_format::BLOCK_LENGTH;

use super::delay::QueueDelay;

/// Seconds of queueing delay, beyond jitter and one frame, that show congestion.
const TARGET_DELAY_S: f64 = 0.008;

/// Share of that delay from which the rate stops growing, and is sampled more often.
const WARNING_LEVEL: f64 = 0.4;

/// Seconds of queue that one increase may build before the next sample.
const MAX_OVERSHOOT_S: f64 = 0.015;

/// Bounds of one increase, as a share of the rate.
const INCREASE_RANGE: (f64, f64) = (0.015, 0.15);

/// Seconds after which a larger window has reached the link, through sources that speed up.
const WINDOW_RESPONSE_S: f64 = 0.6;

/// A decrease drains the queue in this many seconds, and is within these shares of the rate.
const DRAIN_DURATION_S: f64 = 0.3;
const DECREASE_RANGE: (f64, f64) = (0.08, 0.35);

/// Share of the capacity that repair keeps beside other traffic.
const MIN_SHARE: f64 = 0.15;

/// The lowest estimate of a capacity, in bytes per second. Copies still make progress at it.
pub(super) const MIN_CAPACITY: f64 = 100_000.0;

/// Use of the rate from which the rate is the limit.
pub(super) const SATURATION_RATIO: f64 = 0.85;

/// Use of the rate from which more demand would gain nothing.
const FULL_USE_RATIO: f64 = 0.97;

/// Seconds in which the capacity follows a lower rate. A standing queue is probably other traffic,
/// which rarely lasts as long as the second value.
const TIME_CONSTANT_S: f64 = 30.0;
const CONGESTED_TIME_CONSTANT_S: f64 = 300.0;

/// Seconds of the capacity that seeks request without a pause before they probe for a higher one.
const LATE_SEEK_S: f64 = 0.5;

/// The first and the largest increase of that probe. The first one's queue fits in a modem.
const PROBE_INCREASE_RANGE: (f64, f64) = (0.2, 1.0);

/// Time from such an increase to the echo that samples its queue.
const PROBE_STEP_DURATION: Duration = Duration::from_millis(100);

/// Seconds in which a queue of the node's own traffic drains, including its sockets' buffers.
const MAX_DRAIN_S: f64 = 3.0;

/// Share of the capacity to which viewers are paced while the queue of an upward probe drains.
const DRAIN_SHARE: f64 = 0.5;

/// Seconds from a probe that has met a queue to the next probe in the same direction.
const PROBE_INTERVAL_S: f64 = 10.0;

/// The rate of seeks while it exceeds the capacity.
#[derive(Clone, Copy, Debug)]
struct UpwardProbe {
    rate: f64,
    increase: f64,
    /// The capacity before the first step.
    initial_capacity: f64,
}

/// The end of an upward probe. Its last step has also filled the sockets, in which no priority applies,
/// so viewers are paced lower until the queue is gone. The link is busy meanwhile, which measures it.
#[derive(Clone, Copy, Debug)]
struct Drain {
    initial_capacity: f64,
    byte_count: f64,
    duration_s: f64,
}

/// Rates are bytes per second, and include the node's traffic of all priorities.
#[derive(Debug)]
pub(super) struct RateController {
    pub(super) limit: f64,
    pub(super) capacity: f64,
    /// In the latest interval.
    pub(super) rate: f64,
    pub(super) is_saturated: bool,
    /// For how long the limit has been in full use, without a gain in throughput.
    pub(super) full_duration: Duration,
    /// The rate at which the latest congestion began.
    congestion_rate: f64,
    /// The previous sample, while the link is congested.
    queue_s: Option<f64>,
    /// The right window depends on the sources, so an unused one shrinks. An unused rate stays valid.
    is_window: bool,
    /// Bytes that seeks have requested since the rate was last unused.
    pub(super) seek_bytes: u64,
    /// Whether repair has requested bytes in the current interval.
    pub(super) has_repair_read: bool,
    /// The same for viewers.
    pub(super) has_viewer_read: bool,
    /// Whether an echo shows the link's queue, and not that of a session's congestion window.
    pub(super) has_idle_session: bool,
    upward_probe: Option<UpwardProbe>,
    drain: Option<Drain>,
    /// The rate that the link carried beside a standing queue, while the limit is far below it.
    suspected_capacity: Option<f64>,
    /// No session was idle when that probe began, so it only keeps repair out of the viewers' queue.
    is_probe_inconclusive: bool,
    /// Seconds since an upward probe met a queue, and since the latest downward probe began.
    upward_probe_age_s: f64,
    downward_probe_age_s: f64,
}

impl RateController {
    pub(super) fn new(capacity: f64) -> Self {
        let capacity = capacity.max(MIN_CAPACITY);
        let limit = SATURATION_RATIO * capacity;
        Self {
            limit,
            capacity,
            rate: 0.0,
            is_saturated: false,
            full_duration: Duration::ZERO,
            congestion_rate: capacity,
            queue_s: None,
            is_window: false,
            seek_bytes: 0,
            has_repair_read: false,
            has_viewer_read: false,
            has_idle_session: false,
            is_probe_inconclusive: false,
            upward_probe: None,
            drain: None,
            suspected_capacity: None,
            upward_probe_age_s: f64::INFINITY,
            downward_probe_age_s: f64::INFINITY,
        }
    }

    /// Returns a controller for a window, which starts far below the capacity.
    pub(super) fn for_window(min_capacity: f64) -> Self {
        Self { congestion_rate: f64::INFINITY, is_window: true, ..Self::new(min_capacity) }
    }

    /// Returns whether the latest rate was as high as `limit` allows.
    pub(super) fn reaches(&self, limit: f64) -> bool {
        self.rate >= SATURATION_RATIO * limit
    }

    /// Returns the capacity to which viewers' reads are paced.
    pub(super) fn get_probed_capacity(&self) -> f64 {
        let share = if self.drain.is_some() { DRAIN_SHARE } else { 1.0 };
        self.upward_probe.map_or(share * self.capacity, |probe| probe.rate)
    }

    pub(super) fn is_probing(&self) -> bool {
        self.upward_probe.is_some()
    }

    /// The link may change while no transfer observes it.
    pub(super) fn reset_probes(&mut self) {
        (self.seek_bytes, self.upward_probe, self.suspected_capacity) = (0, None, None);
        self.drain = None;
        (self.upward_probe_age_s, self.downward_probe_age_s) = (f64::INFINITY, f64::INFINITY);
        self.limit = self.limit.max(MIN_SHARE * self.capacity);
    }

    /// Handles an `interval` that carried `byte_count` bytes, and returns the time to the next sample.
    ///
    /// `queues` has the delay to each router, the latest first. A queue counts only if all of them
    /// show it, because a busy router or a retransmission delays only one session.
    pub(super) fn update(
        &mut self,
        byte_count: u64,
        interval: Duration,
        rtt: Duration,
        queues: &[QueueDelay],
    ) -> Duration {
        let interval_s = interval.as_secs_f64();
        let [short_s, long_s] =
            [INCREASE_RANGE.1, INCREASE_RANGE.0].map(|ratio| MAX_OVERSHOOT_S / ratio);
        let previous_rate = self.rate;
        self.rate = byte_count as f64 / interval_s.max(short_s / 2.0);
        self.is_saturated = self.reaches(self.limit);
        let capacity = self.suspected_capacity.unwrap_or(self.capacity);
        let get_level = |queue: &QueueDelay| compute_level(queue, capacity);
        let is_full = self.rate >= FULL_USE_RATIO * self.limit;
        self.full_duration = if is_full { self.full_duration + interval } else { Duration::ZERO };
        let is_high = |queue: &QueueDelay| get_level(queue) > 1.0;
        if self.is_saturated {
            let time_constant_s =
                if is_high(&queues[0]) { CONGESTED_TIME_CONSTANT_S } else { TIME_CONSTANT_S };
            self.capacity += (self.rate - self.capacity) * (interval_s / time_constant_s).min(1.0);
            self.capacity = self.capacity.max(MIN_CAPACITY);
        }
        let is_congested = queues.iter().all(is_high);
        self.probe_upward(interval_s, &queues[0]);
        self.drain_queue(interval_s, is_high(&queues[0]));
        self.probe_downward(interval_s, self.rate.max(previous_rate), is_congested);
        let next_s = if is_congested {
            let queue_s = queues.iter().map(|queue| queue.delay_s).fold(f64::MAX, f64::min);
            let is_lowered = self.decrease_limit(queues[0].delay_s, queue_s);
            if is_lowered { DRAIN_DURATION_S } else { long_s }
        } else if is_high(&queues[0]) {
            short_s
        } else {
            self.queue_s = None;
            if !self.is_saturated && self.is_window {
                let min_limit = (MIN_SHARE * self.capacity).max(self.rate / SATURATION_RATIO);
                self.limit = (self.limit * SATURATION_RATIO).max(min_limit);
                long_s
            } else if !self.is_saturated && self.limit >= SATURATION_RATIO * self.capacity {
                long_s
            } else if queues.iter().any(is_high)
                || queues.iter().all(|queue| get_level(queue) > WARNING_LEVEL)
            {
                DRAIN_DURATION_S
            } else {
                self.increase_limit(rtt)
            }
        };
        if self.upward_probe.is_some() {
            return rtt + PROBE_STEP_DURATION;
        }
        let is_filling =
            self.is_saturated && (WARNING_LEVEL..=1.0).contains(&get_level(&queues[0]));
        Duration::from_secs_f64(if is_filling { next_s.min(DRAIN_DURATION_S) } else { next_s })
    }

    /// Raises the rate of waiting seeks in growing steps until `queue` shows the link's limit.
    fn probe_upward(&mut self, interval_s: f64, queue: &QueueDelay) {
        let (first_increase, max_increase) = PROBE_INCREASE_RANGE;
        let probed_capacity = self.get_probed_capacity();
        // At a low rate, an interval can end before its only frame is due.
        let max_rate = self.rate + f64::from(BLOCK_LENGTH) / interval_s;
        self.upward_probe_age_s += interval_s;
        if compute_level(queue, probed_capacity) > 1.0 {
            if let Some(UpwardProbe { initial_capacity, .. }) = self.upward_probe.take() {
                self.upward_probe_age_s = 0.0;

                self.drain = Some(Drain { initial_capacity, byte_count: 0.0, duration_s: 0.0 });
                self.limit = self.limit.min(self.get_probed_capacity());
            }
        } else if max_rate < MIN_SHARE * probed_capacity {
            (self.seek_bytes, self.upward_probe) = (0, None);
        } else if max_rate >= SATURATION_RATIO * probed_capacity {
            let increase = match self.upward_probe {
                Some(probe) => {
                    // One step's queue does not show an excess as small as `first_increase`.
                    let proven_rate = self.rate.min(probe.rate) * (1.0 - first_increase);
                    let ratio = (proven_rate / self.capacity).max(1.0);
                    (self.capacity, self.limit) = (ratio * self.capacity, ratio * self.limit);
                    (2.0 * probe.increase).min(max_increase)
                }
                // An earlier queue would end the probe, and the next one would have to wait.
                None if self.seek_bytes as f64 >= LATE_SEEK_S * self.capacity
                    && compute_level(queue, probed_capacity) <= WARNING_LEVEL
                    && self.upward_probe_age_s >= PROBE_INTERVAL_S =>
                {
                    first_increase
                }
                None => return,
            };
            let rate = probed_capacity * (1.0 + increase);
            let initial_capacity =
                self.upward_probe.map_or(self.capacity, |probe| probe.initial_capacity);
            (self.seek_bytes, self.upward_probe) =
                (0, Some(UpwardProbe { rate, increase, initial_capacity }));
        } else if std::mem::take(&mut self.seek_bytes) == 0 {
            self.upward_probe = None;
        }
    }

    /// Takes back what an upward probe has added beyond the rate at which the link drained its queue.
    fn drain_queue(&mut self, interval_s: f64, has_queue: bool) {
        let Some(drain) = &mut self.drain else { return };
        drain.byte_count += self.rate * interval_s;
        drain.duration_s += interval_s;
        if !has_queue || drain.duration_s >= MAX_DRAIN_S {
            let rate = (drain.byte_count / drain.duration_s).max(drain.initial_capacity);
            (self.capacity, self.drain) = (self.capacity.min(rate), None);
        }
    }

    /// Lowers the capacity to `delivered_rate` if a standing queue is the node's own.
    ///
    /// Repair takes what it can get, so a rate below its minimum limit suggests a slower link. A slow
    /// reader beside other traffic looks the same, but then a lower limit does not drain the queue.
    fn probe_downward(&mut self, interval_s: f64, delivered_rate: f64, is_congested: bool) {
        let has_repair_read = std::mem::take(&mut self.has_repair_read);
        let has_viewer_read = std::mem::take(&mut self.has_viewer_read);
        self.downward_probe_age_s += interval_s;
        match self.suspected_capacity {
            Some(_) if self.is_probe_inconclusive && has_viewer_read => {
                self.downward_probe_age_s = 0.0;
            }
            Some(capacity) if !is_congested && !self.is_probe_inconclusive => {
                (self.capacity, self.congestion_rate) = (capacity, capacity);
                self.suspected_capacity = None;
            }
            Some(_) if self.downward_probe_age_s >= MAX_DRAIN_S => self.suspected_capacity = None,
            None if is_congested
                && has_repair_read
                && (self.has_idle_session || has_viewer_read)
                && self.queue_s.is_some()
                && delivered_rate < SATURATION_RATIO * MIN_SHARE * self.capacity
                && self.downward_probe_age_s >= PROBE_INTERVAL_S =>
            {
                let capacity = delivered_rate.max(MIN_CAPACITY);
                (self.suspected_capacity, self.downward_probe_age_s) = (Some(capacity), 0.0);
                self.limit = MIN_SHARE * capacity;
                self.is_probe_inconclusive = !self.has_idle_session;
            }
            _ => {}
        }
    }

    /// Returns whether other traffic holds the limit down.
    pub(super) fn is_yielding(&self) -> bool {
        self.queue_s.is_some() || self.limit < self.capacity / 2.0
    }

    /// Returns whether the limit is still above its minimum. One decrease is small, because a late
    /// event loop looks like a queue too, and a queue that persists causes more of them.
    fn decrease_limit(&mut self, latest_queue_s: f64, min_queue_s: f64) -> bool {
        let previous_s = self.queue_s.replace(latest_queue_s);
        if previous_s.is_none() && self.is_saturated {
            self.congestion_rate = self.limit;
        }
        let min_limit = MIN_SHARE * self.suspected_capacity.unwrap_or(self.capacity);
        let is_draining =
            previous_s.is_some_and(|previous_s| latest_queue_s < previous_s - TARGET_DELAY_S);
        if !is_draining {
            let decrease =
                (min_queue_s / DRAIN_DURATION_S).clamp(DECREASE_RANGE.0, DECREASE_RANGE.1);
            let rate = self.rate.clamp(SATURATION_RATIO * self.limit, self.limit);
            self.limit = (rate * (1.0 - decrease)).max(min_limit);
        }
        self.is_saturated = true;
        self.limit > min_limit
    }

    /// Returns the seconds until the next sample.
    fn increase_limit(&mut self, rtt: Duration) -> f64 {
        let distance = (self.limit / self.congestion_rate - 1.0).abs();
        let cubic_increase = (distance / 2.0).min(MAX_OVERSHOOT_S / rtt.as_secs_f64());
        // A window bounds its own queue, so it does not slow down near the latest congestion.
        let window_increase = MAX_OVERSHOOT_S / WINDOW_RESPONSE_S;
        let increase = match self.is_window {
            true if self.limit > self.congestion_rate => window_increase,
            true => cubic_increase.clamp(window_increase, INCREASE_RANGE.1),
            false => cubic_increase.clamp(INCREASE_RANGE.0, INCREASE_RANGE.1),
        };
        // The queue of the latest increases may not have been sampled yet.
        self.capacity = self.capacity.max(self.rate.min(self.limit) / (1.0 + 2.0 * increase));
        let step_s = MAX_OVERSHOOT_S / increase;
        // A rate above the capacity builds a queue until the next sample, so a long step is divided.
        let next_s = if self.is_window { step_s } else { step_s.min(DRAIN_DURATION_S) };
        self.limit *= 1.0 + increase * next_s / step_s;
        next_s
    }
}

/// Returns the delay of `queue` as a share of the delay that shows congestion at `capacity`.
fn compute_level(queue: &QueueDelay, capacity: f64) -> f64 {
    let frame_s = f64::from(BLOCK_LENGTH) / capacity;
    queue.delay_s / (TARGET_DELAY_S + frame_s.max(2.0 * queue.jitter_s))
}
