//! SCTP's congestion control (RFC 9260, section 7.2).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::{Acknowledgement, Controller, INITIAL_WINDOW};

const MIN_SLOW_START_THRESHOLD: f64 = 4.0;

pub(super) struct Parameters {
    initial_window: f64,
    /// Growth for each acknowledged packet.
    slow_start_gain: f64,
    /// The most that the first round trip after an idle period carries, whatever the window.
    restart_window: f64,
}

/// Each acknowledgement adds one packet to the window, and covers two. Chromium sends at most four
/// packets for each acknowledgement and for each message in its send buffer.
pub(super) const CHROMIUM: Parameters =
    Parameters { initial_window: INITIAL_WINDOW, slow_start_gain: 0.5, restart_window: 24.0 };

pub(super) const NATIVE: Parameters =
    Parameters { initial_window: 4.0, slow_start_gain: 1.0, restart_window: f64::INFINITY };

pub(super) struct Sctp {
    parameters: &'static Parameters,
    window: f64,
    slow_start_threshold: f64,
    /// What the limit on bursts allows in flight. It doubles with each round trip.
    burst_window: f64,
}

impl Sctp {
    pub(super) fn new(parameters: &'static Parameters) -> Self {
        Self {
            parameters,
            window: parameters.initial_window,
            slow_start_threshold: f64::MAX,
            burst_window: parameters.restart_window,
        }
    }
}

impl Controller for Sctp {
    fn get_window(&self) -> f64 {
        self.window.min(self.burst_window)
    }

    fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        let is_full = acknowledgement.outstanding_count.min(self.burst_window) + 1.0 >= self.window;
        self.burst_window += acknowledgement.packet_count;
        if is_full && self.window >= self.slow_start_threshold {
            self.window += acknowledgement.packet_count / self.window;
        } else if is_full && !acknowledgement.is_recovering {
            self.window += acknowledgement.packet_count * self.parameters.slow_start_gain;
        }
    }

    fn handle_loss(&mut self, _: Timestamp, is_timeout: bool) {
        self.slow_start_threshold = (self.window / 2.0).max(MIN_SLOW_START_THRESHOLD);
        // After a timeout, the single retransmission is acknowledged at once, and two packets follow.
        self.window = if is_timeout { 1.5 } else { self.slow_start_threshold };
    }

    fn handle_restart(&mut self, _: Timestamp, _: Duration) {
        self.burst_window = self.parameters.restart_window;
    }
}
