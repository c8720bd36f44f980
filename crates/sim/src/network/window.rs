//! Reno congestion control of one link, evaluated a whole message at a time.

use rand::{RngExt, rngs::SmallRng};

use super::model::{Congestion, Path};

/// Packets that must follow a lost one for a fast retransmission.
const DUPLICATE_ACK_COUNT: f64 = 3.0;

const MIN_WINDOW_PACKET_COUNT: f64 = 4.0;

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
    length_until_loss: f64,
}

/// What a message would experience if it were alone on its path.
pub(super) struct Transmission {
    pub(super) duration_s: f64,
    /// Time that a retransmission adds after the last byte was first sent.
    pub(super) recovery_s: f64,
}

impl Window {
    pub(super) fn new(congestion: &Congestion, path: &Path, rng: &mut SmallRng) -> Self {
        Self {
            length: congestion.initial_window,
            slow_start_threshold: congestion.max_window,
            restart_target: 0.0,
            active_s: 0.0,
            credit: congestion.initial_window,
            round_end_s: f64::NEG_INFINITY,
            length_until_loss: sample_loss_distance(congestion, path, rng),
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
                time_s = time_s.max(self.round_end_s);
                self.start_round(time_s + rtt_s, rate * rtt_s, congestion);
            }
            // A window that exceeds the bandwidth-delay product limits nothing until a loss.
            let is_open = self.length >= rate * rtt_s;
            let allowance = if is_open { f64::INFINITY } else { self.credit };
            let sent = remaining.min(allowance).min(self.length_until_loss);
            time_s += sent / rate;
            remaining -= sent;
            self.credit -= if is_open { 0.0 } else { sent };
            self.length_until_loss -= sent;
            if is_open {
                self.length = (self.length + self.get_growth(sent, congestion))
                    .min(2.0 * rate * rtt_s)
                    .max(self.length);
            }
            if self.length_until_loss <= 0.0 {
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
                self.length_until_loss = sample_loss_distance(congestion, path, rng);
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
        self.length_until_loss -= length.max(congestion.packet_length);
        if self.length_until_loss > 0.0 {
            return 0.0;
        }
        self.length_until_loss = sample_loss_distance(congestion, path, rng);
        congestion.retransmission_timeout_s
    }

    fn start_round(
        &mut self,
        round_end_s: f64,
        bandwidth_delay_product: f64,
        congestion: &Congestion,
    ) {
        // A window grows only while the sender uses most of it.
        let acknowledged = self.length - self.credit.max(0.0);
        if acknowledged >= self.length / 2.0 && self.length < bandwidth_delay_product {
            self.length += self.get_growth(acknowledged, congestion);
        }
        self.length = self.length.min(congestion.max_window);
        (self.credit, self.round_end_s) = (self.length, round_end_s);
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

fn sample_loss_distance(congestion: &Congestion, path: &Path, rng: &mut SmallRng) -> f64 {
    if path.loss_ratio == 0.0 {
        return f64::INFINITY;
    }
    let packet_count = (1.0 - rng.random::<f64>()).ln() / (1.0 - path.loss_ratio).ln();
    (packet_count * congestion.packet_length).max(1.0)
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
        Window::new(congestion, &path, rng)
            .transmit(0.0, length, 0.0, congestion, &path, rng)
            .duration_s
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
