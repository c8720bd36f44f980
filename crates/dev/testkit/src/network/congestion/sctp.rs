//! SCTP's congestion control (RFC 9260, section 7.2), as Chromium configures it.

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::{Acknowledgement, Controller, INITIAL_WINDOW};

const MIN_SLOW_START_THRESHOLD: f64 = 4.0;

/// Each acknowledgement adds one packet to the window, and covers two.
const SLOW_START_GAIN: f64 = 0.5;

/// Chromium sends at most four packets for each queued message and for each acknowledgement. After
/// an idle period, a full send buffer therefore starts with about this many, whatever the window.
const RESTART_WINDOW: f64 = 24.0;

pub(super) struct Sctp {
    window: f64,
    slow_start_threshold: f64,
    /// What the limit on bursts allows in flight. It doubles with each round trip.
    burst_window: f64,
}

impl Sctp {
    pub(super) fn new() -> Self {
        Self {
            window: INITIAL_WINDOW,
            slow_start_threshold: f64::MAX,
            burst_window: RESTART_WINDOW,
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
            self.window += acknowledgement.packet_count * SLOW_START_GAIN;
        }
    }

    fn handle_loss(&mut self, _: Timestamp, is_timeout: bool) {
        self.slow_start_threshold = (self.window / 2.0).max(MIN_SLOW_START_THRESHOLD);
        // After a timeout, the single retransmission is acknowledged at once, which adds a packet.
        self.window = if is_timeout { 2.0 - SLOW_START_GAIN } else { self.slow_start_threshold };
    }

    fn handle_restart(&mut self, _: Duration) {
        self.burst_window = RESTART_WINDOW;
    }
}
