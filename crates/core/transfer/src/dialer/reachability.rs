//! Finds out whether data channels work on this peer's network, before a seek depends on it.

use std::{ops::Range, time::Duration};

use blindcast_protocol::Timestamp;

/// Time for a router to name tabs for the reachability test, and for a channel to one to open.
const REACHABILITY_TIMEOUT: Duration = Duration::from_millis(1500);

/// The interval between failed reachability tests doubles within this range.
const REACHABILITY_INTERVALS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(300);

/// Consecutive failed handshakes after which a working network is tested again.
const MAX_FAILURE_COUNT: u32 = 4;

#[derive(Debug)]
enum Phase {
    Idle,
    Waiting { until: Timestamp },
    Testing { until: Timestamp, has_target: bool },
}

#[derive(Debug)]
pub(crate) struct Reachability {
    /// `None` until the first test ends.
    pub(crate) is_direct: Option<bool>,
    phase: Phase,
    test_interval: Duration,
    failure_count: u32,
}

impl Reachability {
    pub(super) fn new(is_relay_only: bool) -> Self {
        let is_direct = is_relay_only.then_some(false);
        Self {
            is_direct,
            phase: Phase::Idle,
            test_interval: REACHABILITY_INTERVALS.start,
            failure_count: 0,
        }
    }

    /// A new session may be on another network, so it also ends the wait after a failed test.
    pub(crate) fn handle_session_started(&mut self, now: Timestamp) {
        if matches!(
            (self.is_direct, &self.phase),
            (None, Phase::Idle) | (Some(false), Phase::Waiting { .. })
        ) {
            self.phase = Phase::Waiting { until: now };
        }
    }

    /// Returns whether a test is waiting for tabs to connect to.
    pub(crate) fn accept_targets(&mut self, now: Timestamp) -> bool {
        let is_waiting = matches!(self.phase, Phase::Testing { has_target: false, .. });
        if is_waiting {
            self.phase = Phase::Testing { until: now + REACHABILITY_TIMEOUT, has_target: true };
        }
        is_waiting
    }

    /// Presumes that UDP is blocked, until the test at the start of a session has a result.
    pub(crate) fn handle_stun_silence(&mut self, now: Timestamp) {
        if self.is_direct.is_none() {
            self.is_direct = Some(false);
            if matches!(self.phase, Phase::Idle) {
                self.phase = Phase::Waiting { until: now + REACHABILITY_TIMEOUT };
            }
        }
    }

    /// Ends the presumption of `handle_stun_silence`.
    pub(crate) fn handle_stun_answer(&mut self) {
        self.is_direct.take_if(|is_direct| !*is_direct);
    }

    pub(crate) fn handle_channel_opened(&mut self) {
        *self = Self { is_direct: Some(true), ..Self::new(false) };
    }

    pub(crate) fn handle_handshake_failed(&mut self, now: Timestamp) {
        self.failure_count += 1;
        if self.failure_count >= MAX_FAILURE_COUNT && matches!(self.phase, Phase::Idle) {
            self.phase = Phase::Waiting { until: now };
        }
    }

    /// Returns whether to ask the gateway for tabs to connect to. The first test waits while `is_dialing` says that
    /// other handshakes are likely to make it needless.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp, is_dialing: impl Fn() -> bool) -> bool {
        match self.phase {
            Phase::Waiting { until }
                if until <= now && self.is_direct.is_none() && is_dialing() =>
            {
                self.phase = Phase::Waiting { until: now + REACHABILITY_TIMEOUT };
            }
            Phase::Waiting { until } if until <= now => {
                self.phase =
                    Phase::Testing { until: now + REACHABILITY_TIMEOUT, has_target: false };
                return true;
            }
            Phase::Testing { until, has_target } if until <= now => {
                if has_target {
                    self.is_direct = Some(false);
                }
                self.phase = Phase::Waiting { until: now + self.test_interval };
                self.test_interval = (2 * self.test_interval).min(REACHABILITY_INTERVALS.end);
            }
            _ => {}
        }
        false
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::Idle => None,
            Phase::Waiting { until } | Phase::Testing { until, .. } => Some(until),
        }
    }
}
