//! The window of Linux's BBR, which follows the delivery rate, ignores losses and survives idleness.
//!
//! Pacing and PROBE_RTT are not modeled.

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::{Acknowledgement, Controller, INITIAL_WINDOW};

/// Windows as multiples of the bandwidth-delay product. The second is what pacing keeps in flight.
const STARTUP_GAIN: f64 = 2.0;
const STEADY_GAIN: f64 = 1.25;

/// Startup ends after this many rounds in which the rate grew by less than `STEADY_GAIN`.
const PLATEAU_ROUND_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Bbr {
    rtt: Duration,
    window: f64,
    /// Packets per second in the latest rounds.
    rates: [f64; 10],
    round_start: Timestamp,
    round_packet_count: f64,
    is_application_limited: bool,
    plateau_count: u32,
}

impl Bbr {
    pub(super) fn new(rtt: Duration) -> Self {
        Self { rtt, window: INITIAL_WINDOW, ..Self::default() }
    }

    fn get_max_rate(&self) -> f64 {
        self.rates.into_iter().fold(0.0, f64::max)
    }

    fn finish_round(&mut self, now: Timestamp) {
        let duration = (now - self.round_start).max(self.rtt).max(Duration::from_micros(1));
        let (rate, max_rate) =
            (self.round_packet_count / duration.as_secs_f64(), self.get_max_rate());
        if !self.is_application_limited && self.plateau_count < PLATEAU_ROUND_COUNT {
            self.plateau_count =
                if rate < STEADY_GAIN * max_rate { self.plateau_count + 1 } else { 0 };
        }
        if !self.is_application_limited || rate > max_rate {
            self.rates.rotate_right(1);
            self.rates[0] = rate;
        }
        (self.round_start, self.round_packet_count, self.is_application_limited) =
            (now, 0.0, false);
    }
}

impl Controller for Bbr {
    fn get_window(&self) -> f64 {
        self.window
    }

    fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        let &Acknowledgement { time, send_time, packet_count, outstanding_count, .. } =
            acknowledgement;
        if send_time >= self.round_start {
            self.finish_round(time);
        }
        self.round_packet_count += packet_count;
        self.is_application_limited |= outstanding_count + 1.0 < self.window;
        let gain =
            if self.plateau_count < PLATEAU_ROUND_COUNT { STARTUP_GAIN } else { STEADY_GAIN };
        // The unfinished round gives a lower bound of the product.
        let round_ratio = self.rtt.div_duration_f64(time - self.round_start).min(1.0);
        let product = (self.get_max_rate() * self.rtt.as_secs_f64())
            .max(self.round_packet_count * round_ratio);
        self.window = (self.window + packet_count).min(gain * product + INITIAL_WINDOW);
    }

    fn handle_loss(&mut self, _: Timestamp, _: bool) {}

    fn handle_restart(&mut self, _: Duration) {
        self.is_application_limited = true;
    }
}
