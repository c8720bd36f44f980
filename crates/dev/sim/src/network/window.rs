//! Reno congestion control of one link, evaluated a whole message at a time.

use rand::{RngExt, rngs::SmallRng};

use super::model::{Congestion, Path};

/// Packets that must follow a lost one for a fast retransmission.
const DUPLICATE_ACK_COUNT: f64 = 3.0;

pub(super) const MIN_WINDOW_PACKET_COUNT: f64 = 4.0;

/// Times are seconds on the owner's clock, and lengths are bytes on the wire.
#[derive(Default)]
pub(super) struct Window {
    length: f64,
    slow_start_threshold: f64,
    /// Up to this window, which it had before an idle period, the window doubles each round trip.
    restart_target: f64,
    /// When the last message was sent in full.
    pub(super) active_s: f64,
    /// What the window still admits in the current round trip.
    credit: f64,
    round_end_s: f64,
    /// Each packet subtracts its loss ratio, and the one that exhausts this is lost.
    loss_budget: f64,
}

/// What a message would experience if it were alone on its path.
pub(super) struct Transmission {
    pub(super) duration_s: f64,
    /// Time that a retransmission adds after the last byte was first sent.
    pub(super) recovery_s: f64,
}

impl Window {
    pub(super) fn new(congestion: &Congestion, rng: &mut SmallRng) -> Self {
        Self {
            length: congestion.initial_window,
            slow_start_threshold: congestion.max_window,
            restart_target: 0.0,
            active_s: 0.0,
            credit: congestion.initial_window,
            round_end_s: f64::NEG_INFINITY,
            loss_budget: sample_loss_budget(rng),
        }
    }

    /// Sends `length` bytes from `now_s` on. `backlog_length` more bytes are queued behind them.
    pub(super) fn transmit(
        &mut self,
        now_s: f64,
        length: f64,
        backlog_length: f64,
        congestion: &Congestion,
        path: &Path,
        rng: &mut SmallRng,
    ) -> Transmission {
        let (rtt_s, rate) = (2.0 * path.latency_s, path.bottleneck_bytes_per_s);
        let (mut time_s, mut remaining, mut recovered_s) = (now_s, length, now_s);
        if now_s > self.active_s + rtt_s + congestion.idle_timeout_s
            && self.length > congestion.restart_window
        {
            self.restart_target = self.restart_target.max(self.length);
            (self.length, self.credit) = (congestion.restart_window, congestion.restart_window);
            self.round_end_s = now_s + rtt_s;
        }
        while remaining > 0.0 {
            if self.credit <= 0.0 || time_s >= self.round_end_s {
                // A window grows only while data waits for it.
                if time_s <= self.round_end_s || time_s > now_s || now_s <= self.active_s {
                    self.grow(rate * rtt_s, congestion);
                }
                time_s = time_s.max(self.round_end_s);
                (self.credit, self.round_end_s) = (self.length, time_s + rtt_s);
            }
            // A window that exceeds the bandwidth-delay product limits nothing until a loss.
            let is_open = self.length >= rate * rtt_s;
            let allowance = if is_open { f64::INFINITY } else { self.credit };
            let length_until_loss = self.loss_budget / path.loss_ratio * congestion.packet_length;
            let sent = remaining.min(allowance).min(length_until_loss);
            time_s += sent / rate;
            remaining -= sent;
            self.credit -= if is_open { 0.0 } else { sent };
            self.loss_budget -= sent / congestion.packet_length * path.loss_ratio;
            if is_open {
                self.length = (self.length + self.get_growth(sent, congestion))
                    .min(2.0 * rate * rtt_s)
                    .max(self.length);
            }
            if sent >= length_until_loss || self.loss_budget <= 0.0 {
                let following =
                    (remaining + backlog_length).min(self.length - congestion.packet_length);
                let is_fast = following >= DUPLICATE_ACK_COUNT * congestion.packet_length;
                recovered_s =
                    time_s + if is_fast { rtt_s } else { congestion.retransmission_timeout_s };
                // The window grows for one more round trip before the sender notices the loss.
                let peak_length = self.length + self.get_growth(self.length, congestion);
                self.slow_start_threshold = (peak_length * congestion.backoff_ratio)
                    .max(MIN_WINDOW_PACKET_COUNT * congestion.packet_length);
                self.length = if is_fast {
                    self.slow_start_threshold
                } else {
                    MIN_WINDOW_PACKET_COUNT * congestion.packet_length
                };
                (self.credit, self.restart_target) = (self.credit.min(self.length), 0.0);
                self.loss_budget = sample_loss_budget(rng);
            }
        }
        Transmission { duration_s: time_s - now_s, recovery_s: (recovered_s - time_s).max(0.0) }
    }

    /// Sends a message that is too short for the window to matter. Returns its recovery time.
    pub(super) fn transmit_short(
        &mut self,
        length: f64,
        congestion: &Congestion,
        path: &Path,
        rng: &mut SmallRng,
    ) -> f64 {
        self.loss_budget -= (length / congestion.packet_length).ceil() * path.loss_ratio;
        if self.loss_budget > 0.0 {
            return 0.0;
        }
        self.loss_budget = sample_loss_budget(rng);
        congestion.retransmission_timeout_s
    }

    fn grow(&mut self, bandwidth_delay_product: f64, congestion: &Congestion) {
        if self.credit <= congestion.packet_length && self.length < bandwidth_delay_product {
            self.length =
                (self.length + self.get_growth(self.length, congestion)).min(congestion.max_window);
        }
    }

    fn get_growth(&self, acknowledged: f64, congestion: &Congestion) -> f64 {
        if self.length < self.restart_target {
            acknowledged
                .min(self.restart_target - self.length)
                .max(congestion.packet_length.min(acknowledged))
        } else if self.length < self.slow_start_threshold {
            acknowledged * congestion.slow_start_gain
        } else {
            (self.length.powi(2) + 2.0 * congestion.packet_length * acknowledged).sqrt()
                - self.length
        }
    }
}

/// Samples the standard exponential distribution, which makes losses independent.
fn sample_loss_budget(rng: &mut SmallRng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln() + f64::EPSILON
}

#[cfg(test)]
mod tests {
    use blindcast_transport::LinkKind;
    use rand::SeedableRng;

    use super::*;
    use crate::network::model::get_congestion;

    fn measure_duration_s(length: f64, loss_ratio: f64) -> f64 {
        let path = Path { latency_s: 0.02, bottleneck_bytes_per_s: 1e9, loss_ratio };
        let (congestion, rng) =
            (get_congestion(LinkKind::DataChannel), &mut SmallRng::seed_from_u64(1));
        Window::new(congestion, rng).transmit(0.0, length, 0.0, congestion, &path, rng).duration_s
    }

    #[test]
    fn slow_start_grows_by_half_each_round_trip() {
        // Nine rounds carry 75 initial windows, and a mebibyte is 85.
        assert!((measure_duration_s(1_048_576.0, 0.0) - 9.0 * 0.04).abs() < 0.002);
    }

    #[test]
    fn loss_limits_throughput_as_the_square_root_formula_predicts() {
        let expected = 1238.0 / 0.04 * (1.5_f64 / 0.005).sqrt();
        let actual = 1e9 / measure_duration_s(1e9, 0.005);
        assert!((actual / expected - 1.0).abs() < 0.15, "expected {expected}, actual {actual}");
    }
}
