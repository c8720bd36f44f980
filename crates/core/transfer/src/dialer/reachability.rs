//! Finds out whether data channels work on this peer's network, before a seek depends on it.

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::config::DialerConfig;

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
    config: &'static DialerConfig,
    phase: Phase,
    test_interval: Duration,
    failure_count: u32,
}

impl Reachability {
    pub(super) fn new(config: &'static DialerConfig, is_relay_only: bool) -> Self {
        let is_direct = is_relay_only.then_some(false);
        Self {
            is_direct,
            config,
            phase: Phase::Idle,
            test_interval: config.reachability_intervals.start,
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
            self.phase =
                Phase::Testing { until: now + self.config.reachability_timeout, has_target: true };
        }
        is_waiting
    }

    pub(crate) fn handle_channel_opened(&mut self) {
        *self = Self { is_direct: Some(true), ..Self::new(self.config, false) };
    }

    pub(crate) fn handle_handshake_failed(&mut self, now: Timestamp) {
        self.failure_count += 1;
        if self.failure_count >= self.config.max_failure_count && matches!(self.phase, Phase::Idle)
        {
            self.phase = Phase::Waiting { until: now };
        }
    }

    /// Returns whether to ask the gateway for tabs to connect to.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) -> bool {
        match self.phase {
            Phase::Waiting { until } if until <= now => {
                self.phase = Phase::Testing {
                    until: now + self.config.reachability_timeout,
                    has_target: false,
                };
                return true;
            }
            Phase::Testing { until, has_target } if until <= now => {
                if has_target {
                    self.is_direct = Some(false);
                }
                self.phase = Phase::Waiting { until: now + self.test_interval };
                self.test_interval =
                    (2 * self.test_interval).min(self.config.reachability_intervals.end);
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
