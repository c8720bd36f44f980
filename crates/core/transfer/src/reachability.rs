//! Finds out whether data channels work on this peer's network, before a seek depends on it.

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// Time for a router to name tabs and for a channel to one of them to open.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

/// The interval between failed probes doubles from the minimum to the maximum.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(300);

/// Consecutive failed handshakes after which a working network is probed again.
const SUSPICIOUS_FAILURE_COUNT: u32 = 4;

#[derive(Debug)]
enum Phase {
    Idle,
    Waiting { until: Timestamp },
    Probing { until: Timestamp, has_target: bool },
}

#[derive(Debug)]
pub(crate) struct Reachability {
    /// `None` until the first probe ends.
    pub(crate) is_direct: Option<bool>,
    phase: Phase,
    probe_interval: Duration,
    failure_count: u32,
}

impl Reachability {
    pub(crate) fn new(is_relay_only: bool) -> Self {
        let is_direct = is_relay_only.then_some(false);
        Self { is_direct, phase: Phase::Idle, probe_interval: MIN_PROBE_INTERVAL, failure_count: 0 }
    }

    /// A new session may be on another network, so it also ends the wait after a failed probe.
    pub(crate) fn handle_session_started(&mut self, now: Timestamp) {
        if matches!(
            (self.is_direct, &self.phase),
            (None, Phase::Idle) | (Some(false), Phase::Waiting { .. })
        ) {
            self.phase = Phase::Waiting { until: now };
        }
    }

    /// Returns whether a probe is waiting for tabs to connect to.
    pub(crate) fn accept_targets(&mut self, now: Timestamp) -> bool {
        let is_waiting = matches!(self.phase, Phase::Probing { has_target: false, .. });
        if is_waiting {
            self.phase = Phase::Probing { until: now + PROBE_TIMEOUT, has_target: true };
        }
        is_waiting
    }

    pub(crate) fn handle_channel_opened(&mut self) {
        *self = Self { is_direct: Some(true), ..Self::new(false) };
    }

    pub(crate) fn handle_handshake_failed(&mut self, now: Timestamp) {
        self.failure_count += 1;
        if self.failure_count >= SUSPICIOUS_FAILURE_COUNT && matches!(self.phase, Phase::Idle) {
            self.phase = Phase::Waiting { until: now };
        }
    }

    /// Returns whether to ask the gateway for tabs to probe.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) -> bool {
        match self.phase {
            Phase::Waiting { until } if until <= now => {
                self.phase = Phase::Probing { until: now + PROBE_TIMEOUT, has_target: false };
                return true;
            }
            Phase::Probing { until, has_target } if until <= now => {
                if has_target {
                    self.is_direct = Some(false);
                }
                self.phase = Phase::Waiting { until: now + self.probe_interval };
                self.probe_interval = (2 * self.probe_interval).min(MAX_PROBE_INTERVAL);
            }
            _ => {}
        }
        false
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::Idle => None,
            Phase::Waiting { until } | Phase::Probing { until, .. } => Some(until),
        }
    }
}
