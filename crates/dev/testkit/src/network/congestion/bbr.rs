//! Linux's BBR (draft-cardwell-iccrg-bbr-congestion-control-00), which paces at the delivery rate
//! and keeps that rate through losses and idleness. It is restarted as the native driver restarts it.

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_transport::socket::{MIN_FAST_BYTES_PER_S, PROBE_GAIN, is_restart_due};

use super::{Acknowledgement, Algorithm, Controller, INITIAL_WINDOW};

/// Factors of the delivery rate for pacing, and of the bandwidth-delay product for the window.
const STARTUP_GAIN: f64 = 2.885;
const PACING_GAINS: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
const WINDOW_GAIN: f64 = 2.0;

/// Startup ends after this many rounds in which the rate grew by less than `PACING_GAINS[0]`.
const PLATEAU_ROUND_COUNT: u32 = 3;

/// Packets that the window adds for segmentation offload and delayed acknowledgements.
const WINDOW_MARGIN: f64 = 8.0;

/// PROBE_RTT: when the minimum RTT is this old, the window is this small for this long.
const MIN_RTT_LIFETIME: Duration = Duration::from_secs(10);
const PROBE_RTT_WINDOW: f64 = 4.0;
const PROBE_RTT_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    Startup,
    Drain,
    ProbeBandwidth,
    /// The end is set once the packets in flight fit into the window.
    ProbeRtt {
        end: Option<Timestamp>,
    },
}

/// Rates are packets per second.
#[derive(Default)]
pub(super) struct Bbr {
    rtt: Duration,
    mode: Mode,
    window: f64,
    pacing_rate: f64,
    /// The highest rate of each of the latest rounds.
    rates: [f64; 10],
    max_rate: f64,
    /// The highest `max_rate` so far.
    peak_rate: f64,
    /// The driver has restarted BBR, and limits its pacing.
    is_restarted: bool,
    round_start: Timestamp,
    round_count: usize,
    /// The `round_count` of `rates[0]`.
    sampled_round_count: usize,
    plateau_rate: f64,
    plateau_count: u32,
    min_rtt_time: Option<Timestamp>,
    /// Nothing has been acknowledged since the flow was idle.
    is_restarting: bool,
    flight_count: f64,
    /// For a round after a loss, a packet is sent only for one that has left the network.
    recovery_window: Option<f64>,
}

impl Bbr {
    pub(super) fn new(rtt: Duration) -> Self {
        let rtt = rtt.max(Duration::from_micros(1));
        let pacing_rate = STARTUP_GAIN * INITIAL_WINDOW / rtt.as_secs_f64();
        Self { rtt, window: INITIAL_WINDOW, pacing_rate, ..Self::default() }
    }

    fn get_bandwidth_delay_product(&self) -> f64 {
        self.max_rate * self.rtt.as_secs_f64()
    }

    fn has_reached_plateau(&self) -> bool {
        self.plateau_count >= PLATEAU_ROUND_COUNT
    }

    fn update_rate(&mut self, acknowledgement: &Acknowledgement) {
        let &Acknowledgement { time, send_time, sample, .. } = acknowledgement;
        let is_new_round = send_time >= self.round_start;
        if is_new_round {
            (self.round_start, self.round_count) = (time, self.round_count + 1);
        }
        let packet_count = sample.length as f64 / f64::from(Algorithm::Bbr.get_packet_length());
        let rate = packet_count / sample.interval.max(self.rtt).as_secs_f64();
        if !sample.is_application_limited || rate >= self.max_rate {
            let age = self.round_count
                - std::mem::replace(&mut self.sampled_round_count, self.round_count);
            if age > 0 {
                let age = age.min(self.rates.len());
                self.rates.rotate_right(age);
                self.rates[..age].fill(0.0);
                self.max_rate = self.rates.into_iter().fold(0.0, f64::max);
            }
            self.rates[0] = self.rates[0].max(rate);
            self.max_rate = self.max_rate.max(rate);
            self.peak_rate = self.peak_rate.max(rate);
        }
        if is_new_round && !sample.is_application_limited && !self.has_reached_plateau() {
            self.plateau_count += 1;
            if self.max_rate >= PACING_GAINS[0] * self.plateau_rate {
                (self.plateau_rate, self.plateau_count) = (self.max_rate, 0);
            }
        }
    }

    fn update_mode(&mut self, now: Timestamp, is_short_packet: bool) {
        if now - *self.min_rtt_time.get_or_insert(now) > MIN_RTT_LIFETIME {
            // The acknowledgement of a short packet may have been delayed, so it is no RTT sample.
            if !is_short_packet {
                self.min_rtt_time = Some(now);
            }
            if !self.is_restarting && !matches!(self.mode, Mode::ProbeRtt { .. }) {
                self.mode = Mode::ProbeRtt { end: None };
            }
        }
        self.mode = match self.mode {
            Mode::Startup if self.has_reached_plateau() => Mode::Drain,
            Mode::Drain if self.flight_count <= self.get_bandwidth_delay_product() => {
                Mode::ProbeBandwidth
            }
            Mode::ProbeRtt { end: None } if self.flight_count <= PROBE_RTT_WINDOW => {
                Mode::ProbeRtt { end: Some(now + PROBE_RTT_DURATION.max(self.rtt)) }
            }
            mode => mode,
        };
        self.finish_probe_rtt(now);
    }

    fn finish_probe_rtt(&mut self, now: Timestamp) {
        if matches!(self.mode, Mode::ProbeRtt { end: Some(end) } if end <= now) {
            self.min_rtt_time = Some(now);
            self.mode =
                if self.has_reached_plateau() { Mode::ProbeBandwidth } else { Mode::Startup };
        }
    }
}

impl Controller for Bbr {
    fn get_window(&self) -> f64 {
        match self.mode {
            Mode::ProbeRtt { .. } => PROBE_RTT_WINDOW,
            _ => self.recovery_window.unwrap_or(self.window),
        }
    }

    fn get_pacing_rate(&self) -> Option<f64> {
        let limit = if self.is_restarted { PROBE_GAIN * self.peak_rate } else { f64::MAX };
        Some(self.pacing_rate.min(limit))
    }

    fn is_slow(&self) -> bool {
        self.peak_rate * f64::from(Algorithm::Bbr.get_packet_length()) < MIN_FAST_BYTES_PER_S
    }

    fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        self.flight_count = acknowledgement.flight_count;
        if !matches!(self.mode, Mode::ProbeRtt { .. }) {
            self.update_rate(acknowledgement);
        }
        self.update_mode(acknowledgement.time, acknowledgement.packet_count < 1.0);
        self.is_restarting = false;
        let (pacing_gain, window_gain) = match self.mode {
            Mode::Startup => (STARTUP_GAIN, STARTUP_GAIN),
            Mode::Drain => (STARTUP_GAIN.recip(), STARTUP_GAIN),
            Mode::ProbeBandwidth => {
                (PACING_GAINS[self.round_count % PACING_GAINS.len()], WINDOW_GAIN)
            }
            Mode::ProbeRtt { .. } => return,
        };
        self.recovery_window.take_if(|_| !acknowledgement.is_recovering);
        let growth = if acknowledgement.is_recovering { 0.0 } else { acknowledgement.packet_count };
        let pacing_rate = pacing_gain * self.max_rate;
        let window = (self.window + growth.ceil())
            .min(window_gain * self.get_bandwidth_delay_product() + WINDOW_MARGIN);
        (self.pacing_rate, self.window) = if self.has_reached_plateau() {
            (pacing_rate, window)
        } else {
            (self.pacing_rate.max(pacing_rate), self.window.max(window))
        };
    }

    fn handle_loss(&mut self, _: Timestamp, _: bool) {
        self.recovery_window = Some(self.flight_count.max(PROBE_RTT_WINDOW));
    }

    fn handle_restart(&mut self, now: Timestamp, idle_duration: Duration) {
        let Self { rtt, window, max_rate, peak_rate, .. } = *self;
        if self.has_reached_plateau() && is_restart_due(max_rate / peak_rate, idle_duration, rtt) {
            let pacing_rate = STARTUP_GAIN * window / rtt.as_secs_f64();
            *self = Self { window, pacing_rate, peak_rate, is_restarted: true, ..Self::new(rtt) };
        }
        (self.is_restarting, self.recovery_window) = (true, None);
        self.finish_probe_rtt(now);
        if self.mode == Mode::ProbeBandwidth {
            self.pacing_rate = self.max_rate;
        }
    }
}
