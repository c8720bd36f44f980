//! CUBIC (RFC 9438) with HyStart, and with window decay while idle (RFC 2861).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::{Acknowledgement, Controller, INITIAL_WINDOW};

/// Added to the RTT to give the retransmission timeout.
pub(super) const MIN_TIMEOUT: Duration = Duration::from_millis(200);

const MIN_WINDOW: f64 = 2.0;
const BETA: f64 = 0.7;
const SCALE: f64 = 0.4;
const HYSTART_MIN_WINDOW: f64 = 16.0;
const HYSTART_DELAY: Duration = Duration::from_millis(16);

#[derive(Default)]
pub(super) struct Cubic {
    rtt: Duration,
    window: f64,
    slow_start_threshold: f64,
    /// The window before the last reduction.
    plateau: f64,
    epoch_start: Timestamp,
    round_start: Timestamp,
    /// The most packets that were outstanding in this round. The window grows to twice that.
    max_outstanding_count: f64,
}

impl Cubic {
    pub(super) fn new(rtt: Duration) -> Self {
        Self { rtt, window: INITIAL_WINDOW, slow_start_threshold: f64::MAX, ..Self::default() }
    }
}

impl Controller for Cubic {
    fn get_window(&self) -> f64 {
        self.window
    }

    fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        let &Acknowledgement { time, send_time, packet_count, .. } = acknowledgement;
        if send_time >= self.round_start {
            (self.round_start, self.max_outstanding_count) = (time, 0.0);
        }
        self.max_outstanding_count =
            self.max_outstanding_count.max(acknowledgement.outstanding_count);
        if acknowledgement.is_recovering || 2.0 * self.max_outstanding_count <= self.window {
            return;
        }
        if self.window < self.slow_start_threshold {
            self.window += packet_count;
            if self.window >= HYSTART_MIN_WINDOW && time - send_time > self.rtt + HYSTART_DELAY {
                self.slow_start_threshold = self.window;
            }
            (self.plateau, self.epoch_start) = (0.0, time);
            return;
        }
        let elapsed_s = (time - self.epoch_start + self.rtt).as_secs_f64();
        let plateau_s = (self.plateau * (1.0 - BETA) / SCALE).cbrt();
        let target =
            self.plateau.max(self.slow_start_threshold) + SCALE * (elapsed_s - plateau_s).powi(3);
        let reno_growth = 3.0 * (1.0 - BETA) / (1.0 + BETA);
        let growth = (target - self.window).min(self.window / 2.0).max(reno_growth);
        self.window += packet_count * growth / self.window;
    }

    fn handle_loss(&mut self, now: Timestamp, _: bool) {
        self.plateau = self.window.floor();
        // Linux counts whole packets, which makes the reduction of a small window larger.
        self.window = (self.window.floor() * BETA).floor().max(MIN_WINDOW);
        (self.slow_start_threshold, self.epoch_start) = (self.window, now);
    }

    fn handle_restart(&mut self, _: Timestamp, idle_duration: Duration) {
        let timeout_count = idle_duration.div_duration_f64(self.rtt + MIN_TIMEOUT).floor();
        if timeout_count >= 1.0 {
            self.slow_start_threshold = self.slow_start_threshold.max(0.75 * self.window);
            self.window = (self.window / timeout_count.exp2()).max(INITIAL_WINDOW.min(self.window));
            self.epoch_start += idle_duration;
        }
    }
}
