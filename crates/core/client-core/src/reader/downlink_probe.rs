//! Measures the downlink before the first seek. Its channels would otherwise overflow a slow link.
//!
//! The gateway sends a marker and then padding that fits into its congestion window. The time between
//! their arrivals is the padding's time on the slowest link. Only a pair of probes that agree counts:
//! a late event loop distorts one of them, and a sender that paces doubles its rate between them
//! (journal/downlink-limit.md).

use std::time::Duration;

use blindcast_protocol::{
    Priority, Timestamp,
    locate::{LocateMessage, MAX_PROBED_BYTES_PER_S, PROBE_LENGTH},
};

use crate::reader::Reader;

/// The error of a probe's duration. An exact rate is rounded up by it, which limits a fetch less.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// Idle time before a probe. It lets a read that follows the opening of a title go first, and the
/// duplicates of a finished read arrive.
const START_DELAY: Duration = Duration::from_millis(250);

/// A router ignores a probe request while it is busy.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Bound the messages, and the padding, that one viewer costs its routers.
const MAX_REQUEST_COUNT: u32 = 30;
const MAX_PAIR_COUNT: u32 = 4;

/// The most by which the rates of a pair may differ.
const MAX_RATE_RATIO: f64 = 1.4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum ProbedRate {
    Exact {
        bytes_per_s: f64,
    },
    /// The link is too fast for the probe's resolution, or for the router.
    Unresolved,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Request { is_repeat: bool },
    Measured(ProbedRate),
}

/// The pair of probes in progress.
#[derive(Debug, Default)]
struct Pair {
    marker_at: Option<Timestamp>,
    is_router_slow: bool,
    first_duration: Option<Duration>,
}

/// Returns `None` if the two probes disagree.
fn evaluate_pair(mut durations: [Duration; 2], is_router_slow: bool) -> Option<ProbedRate> {
    durations.sort();
    let get_rate = |duration: Duration| PROBE_LENGTH as f64 / duration.as_secs_f64();
    let [max_rate, min_rate] =
        durations.map(|duration| get_rate(duration.saturating_sub(TIMER_RESOLUTION)));
    if is_router_slow || min_rate * MAX_RATE_RATIO > MAX_PROBED_BYTES_PER_S as f64 {
        return Some(ProbedRate::Unresolved);
    }
    (max_rate <= min_rate * MAX_RATE_RATIO).then_some(ProbedRate::Exact { bytes_per_s: max_rate })
}

#[derive(Debug, Default)]
pub(crate) struct DownlinkProbe {
    request_at: Option<Timestamp>,
    request_count: u32,
    pair_count: u32,
    pair: Option<Pair>,
}

impl DownlinkProbe {
    /// Does nothing after the first request.
    pub(crate) fn schedule_start(&mut self, now: Timestamp) {
        if self.request_count == 0 {
            self.request_at = Some(now + START_DELAY);
        }
    }

    /// Discards the pair in progress, which a read's bytes would distort, and postpones the next.
    pub(crate) fn record_active_read(&mut self, now: Timestamp) {
        self.pair = None;
        self.request_at = self.request_at.map(|request_at| request_at.max(now + START_DELAY));
    }

    pub(crate) fn handle_marker(&mut self, now: Timestamp, is_router_slow: bool) {
        if let Some(pair) = &mut self.pair {
            pair.marker_at = Some(now);
            pair.is_router_slow |= is_router_slow;
        }
    }

    fn handle_padding(&mut self, now: Timestamp) -> Option<Step> {
        let pair = self.pair.as_mut()?;
        let duration = now - pair.marker_at.take()?;
        let Some(first_duration) = pair.first_duration.replace(duration) else {
            return Some(Step::Request { is_repeat: true });
        };
        let rate = evaluate_pair([first_duration, duration], pair.is_router_slow);
        (self.pair, self.pair_count) = (None, self.pair_count + 1);
        if rate.is_some() || self.pair_count == MAX_PAIR_COUNT {
            self.request_at = None;
        }
        rate.map(Step::Measured)
    }

    fn handle_timeout(&mut self, now: Timestamp) -> Option<Step> {
        self.request_at.take_if(|request_at| *request_at <= now)?;
        self.request_count += 1;
        self.request_at = (self.request_count < MAX_REQUEST_COUNT).then_some(now + RETRY_INTERVAL);
        self.pair = Some(Pair::default());
        Some(Step::Request { is_repeat: false })
    }
}

impl Reader {
    pub(crate) fn poll_probe_timeout(&self) -> Option<Timestamp> {
        self.downlink_probe.request_at.filter(|_| self.reads.is_empty())
    }

    pub(crate) fn handle_probe_timeout(&mut self, now: Timestamp) {
        let step = self.poll_probe_timeout().and_then(|_| self.downlink_probe.handle_timeout(now));
        // TCP to a router needs no limit, so a viewer without data channels does not probe.
        self.apply_probe_step(step.filter(|_| self.endpoint.is_direct()));
    }

    pub(crate) fn handle_probe_padding(&mut self, now: Timestamp) {
        let step = self.downlink_probe.handle_padding(now);
        self.apply_probe_step(step);
    }

    fn apply_probe_step(&mut self, step: Option<Step>) {
        match step {
            Some(Step::Request { is_repeat }) => {
                self.endpoint
                    .send_to_gateway(Priority::Control, LocateMessage::ProbeDownlink { is_repeat });
            }
            Some(Step::Measured(rate)) => {
                tracing::debug!(?rate, "probed the downlink");
                if let ProbedRate::Exact { bytes_per_s } = rate {
                    self.endpoint.set_probed_downlink(bytes_per_s);
                }
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_probe() -> DownlinkProbe {
        let mut probe = DownlinkProbe::default();
        probe.schedule_start(Timestamp(1_000_000_000));
        probe
    }

    /// Runs one pair whose paddings take `durations_us`, and returns its result.
    fn run_pair(probe: &mut DownlinkProbe, durations_us: [u64; 2]) -> Option<Step> {
        let now = probe.request_at.unwrap();
        let mut step = probe.handle_timeout(now);
        for duration_us in durations_us {
            assert!(matches!(step, Some(Step::Request { .. })));
            probe.handle_marker(now, false);
            step = probe.handle_padding(now + Duration::from_micros(duration_us));
        }
        step
    }

    #[test]
    fn pair_that_agrees_gives_the_rate_after_one_that_does_not() {
        let mut probe = start_probe();
        assert_eq!(run_pair(&mut probe, [0, 44_000]), None);
        let expected =
            Step::Measured(ProbedRate::Exact { bytes_per_s: PROBE_LENGTH as f64 / 0.02 });
        assert_eq!(run_pair(&mut probe, [24_000, 21_000]), Some(expected));
        assert_eq!(probe.request_at, None);
    }

    #[test]
    fn fast_link_is_probed_once() {
        let mut probe = start_probe();
        let expected = ProbedRate::Unresolved;
        assert_eq!(run_pair(&mut probe, [0, 1_000]), Some(Step::Measured(expected)));
        assert_eq!(probe.request_at, None);
    }

    #[test]
    fn slow_router_is_not_taken_for_a_slow_link() {
        let expected = ProbedRate::Unresolved;
        assert_eq!(evaluate_pair([Duration::from_millis(19); 2], true), Some(expected));
    }

    #[test]
    fn sender_that_paces_by_its_window_is_not_taken_for_a_slow_link() {
        let mut probe = start_probe();
        for _ in 0..MAX_PAIR_COUNT {
            assert_eq!(run_pair(&mut probe, [16_000, 8_000]), None);
        }
        assert_eq!(probe.request_at, None);
    }

    #[test]
    fn read_discards_the_pair_and_postpones_the_next() {
        let mut probe = start_probe();
        let now = probe.request_at.unwrap();
        probe.handle_timeout(now);
        probe.handle_marker(now, false);
        let read_at = now + 2 * RETRY_INTERVAL;
        probe.record_active_read(read_at);
        assert_eq!(probe.handle_padding(read_at), None);
        assert_eq!(probe.request_at, Some(read_at + START_DELAY));
    }

    #[test]
    fn requests_to_a_router_that_ignores_them_are_bounded() {
        let mut probe = start_probe();
        let requests = std::iter::from_fn(|| probe.handle_timeout(probe.request_at?));
        assert_eq!(requests.count(), MAX_REQUEST_COUNT as usize);
    }
}
