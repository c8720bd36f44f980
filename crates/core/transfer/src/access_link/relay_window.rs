//! Bounds the queueing delay that a tab's relayed copies cause on its router sessions.
//!
//! Relayed slices share an ordered stream with pongs, orders and viewers' reads. The household's
//! window does not protect those, because it starts at the uplink's rate and never falls below a share
//! of it. This window starts at one block, and follows the delay that the sessions' echoes measure
//! (journal/relay-window.md).

use std::time::Duration;

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::Timestamp;

use super::controller::MIN_CAPACITY;

/// The queueing delay, beyond that of one block, at which the window is constant. A seek waits for it in
/// each of its round trips to the tab.
const TARGET_DELAY: Duration = Duration::from_millis(100);

/// Bounds of the factor by which one echo changes the window.
const STEP_RATIO_RANGE: (f64, f64) = (0.5, 1.5);

#[derive(Debug)]
pub(super) struct RelayWindow {
    byte_count: f64,
    /// When a full window last had a queue above the target.
    pub(super) congested_at: Option<Timestamp>,
}

impl Default for RelayWindow {
    fn default() -> Self {
        Self { byte_count: BLOCK_LENGTH.into(), congested_at: None }
    }
}

impl RelayWindow {
    /// The longest time between two echoes while the window is full.
    pub(super) const SAMPLE_INTERVAL: Duration = TARGET_DELAY;

    pub(super) fn get_byte_count(&self) -> u64 {
        self.byte_count as u64
    }

    /// Scales the window so that `queue_delay` approaches the target. It grows only if `is_full`.
    /// `bytes_per_s` is the received rate.
    pub(super) fn update(
        &mut self,
        now: Timestamp,
        rtt: Duration,
        queue_delay: Duration,
        bytes_per_s: f64,
        is_full: bool,
    ) {
        let block_s = f64::from(BLOCK_LENGTH) / bytes_per_s.max(MIN_CAPACITY);
        let target_delay = TARGET_DELAY + Duration::from_secs_f64(block_s);
        let base_rtt = rtt.saturating_sub(queue_delay) + Self::SAMPLE_INTERVAL;
        let ratio = (base_rtt + target_delay).div_duration_f64(base_rtt + queue_delay);
        let (min_ratio, max_ratio) = STEP_RATIO_RANGE;
        let ratio = ratio.clamp(min_ratio, if is_full { max_ratio } else { 1.0 });
        self.byte_count = (self.byte_count * ratio).max(BLOCK_LENGTH.into());
        if is_full && queue_delay > target_delay {
            self.congested_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the queueing delay in seconds, and the share of the link in use, after 40 echoes.
    fn settle_window(window: &mut RelayWindow, bytes_per_s: f64, rtt_s: f64) -> (f64, f64) {
        let get_transfer_s = |window: &RelayWindow| window.byte_count / bytes_per_s;
        let get_queue_s = |window: &RelayWindow| (get_transfer_s(window) - rtt_s).max(0.0);
        for _ in 0..40 {
            let queue_delay = Duration::from_secs_f64(get_queue_s(window));
            let rtt = Duration::from_secs_f64(rtt_s) + queue_delay;
            window.update(Timestamp(0), rtt, queue_delay, bytes_per_s, true);
        }
        (get_queue_s(window), (get_transfer_s(window) / rtt_s).min(1.0))
    }

    #[test]
    fn window_fills_a_link_within_the_target_delay_and_follows_its_rate() {
        for rtt_s in [0.005, 0.04, 0.2] {
            let mut window = RelayWindow::default();
            for bytes_per_s in [12_500_000.0, 187_500.0, 1_250_000.0] {
                let (queue_s, used_share) = settle_window(&mut window, bytes_per_s, rtt_s);
                let max_queue_s = 0.11 + f64::from(BLOCK_LENGTH) / bytes_per_s;
                assert!(
                    queue_s < max_queue_s && used_share == 1.0,
                    "{bytes_per_s}, {rtt_s}: {queue_s}"
                );
            }
        }
    }

    #[test]
    fn window_that_is_not_full_does_not_grow() {
        let mut window = RelayWindow::default();
        window.update(Timestamp(0), Duration::from_millis(30), Duration::ZERO, 0.0, false);
        assert_eq!(window.get_byte_count(), u64::from(BLOCK_LENGTH));
    }
}
