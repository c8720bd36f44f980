//! Limits the bytes that a viewer's fetches have in flight on its downlink.
//!
//! A dozen channels in slow start overflow a slow downlink's queue. Every channel that loses a
//! packet then looks late and is duplicated, which fills the downlink further
//! (journal/downlink-limit.md).

use std::time::Duration;

use blindcast_protocol::Priority;

/// Seconds of queueing that are allowed at the downlink. They also let the measured rate grow.
const QUEUE_DURATION_S: f64 = 0.035;

/// A fetch that exceeds the probed rate by this factor shows that the probe is outdated.
const DISPROOF_RATIO: f64 = 1.25;

/// The rate is multiplied by this after each fetch, which forgets a faster network.
const RATE_DECAY: f64 = 0.98;

/// The window lets a fetch finish in this time, which is half of P4's. A lower rate is either wrong
/// or barely plays the title.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct ReceiveWindow {
    /// The highest recent rate of a fetch. Slices complete in bursts, so only the rate since a
    /// fetch's first request is a lower bound of the downlink's.
    measured_bytes_per_s: f64,
    /// The rate of a link that a probe has shown to be slow. Without one the window is unlimited: a
    /// slow fetch may as well have slow sources or packet loss, and needs all of its channels.
    probed_bytes_per_s: Option<f64>,
    /// Indexed by `Priority`.
    flight_bytes: [u64; Priority::ALL.len()],
}

impl ReceiveWindow {
    pub(super) fn record_probe(&mut self, bytes_per_s: f64) {
        self.probed_bytes_per_s = Some(bytes_per_s);
    }

    /// Records that a fetch has received `byte_count` bytes `elapsed` after its first request.
    pub(super) fn record_progress(&mut self, byte_count: u64, elapsed: Duration, rtt_s: f64) {
        let elapsed_s = elapsed.as_secs_f64().max(rtt_s);
        let bytes_per_s = byte_count as f64 / (elapsed_s - rtt_s).max(elapsed_s / 2.0);
        self.measured_bytes_per_s = self.measured_bytes_per_s.max(bytes_per_s);
        self.probed_bytes_per_s.take_if(|probed| bytes_per_s > DISPROOF_RATIO * *probed);
    }

    pub(super) fn record_completion(&mut self) {
        self.measured_bytes_per_s *= RATE_DECAY;
    }

    pub(super) fn replace_flight(
        &mut self,
        priority: Priority,
        previous_bytes: u64,
        byte_count: u64,
    ) {
        self.flight_bytes[priority as usize] += byte_count;
        self.flight_bytes[priority as usize] -= previous_bytes;
    }

    /// Returns the part of the window that a fetch of `fetch_bytes` has beside the other fetches.
    pub(super) fn get_share(&self, priority: Priority, fetch_bytes: f64) -> Option<WindowShare> {
        let min_bytes_per_s = fetch_bytes / MAX_TRANSFER_DURATION.as_secs_f64();
        Some(WindowShare {
            bytes_per_s: self
                .probed_bytes_per_s?
                .max(self.measured_bytes_per_s)
                .max(min_bytes_per_s),
            used_bytes: self.flight_bytes[..=priority as usize].iter().sum::<u64>() as f64,
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct WindowShare {
    pub(super) bytes_per_s: f64,
    /// In flight for the other fetches of the same or a higher priority.
    used_bytes: f64,
}

impl WindowShare {
    /// Returns the bytes that the fetch may have in flight on paths of `rtt_s`.
    pub(super) fn get_byte_count(&self, rtt_s: f64) -> f64 {
        self.bytes_per_s * (rtt_s + QUEUE_DURATION_S) - self.used_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT_S: f64 = 0.04;

    fn get_seek_limit(window: &ReceiveWindow, fetch_bytes: f64) -> Option<f64> {
        Some(window.get_share(Priority::Seek, fetch_bytes)?.get_byte_count(RTT_S).round())
    }

    #[test]
    fn slow_fetch_alone_sets_no_limit() {
        let mut window = ReceiveWindow::default();
        window.record_progress(1_000_000, Duration::from_millis(940), RTT_S);
        window.record_completion();
        assert_eq!(get_seek_limit(&window, 0.0), None);
    }

    #[test]
    fn highest_of_probe_measurement_and_fetch_length_sets_the_window() {
        let mut window = ReceiveWindow::default();
        window.record_probe(1e6);
        window.record_progress(100_000, Duration::from_millis(1040), RTT_S);
        assert_eq!(get_seek_limit(&window, 0.0), Some(75_000.0));
        assert_eq!(get_seek_limit(&window, 2e6), Some(150_000.0));
        window.record_progress(1_200_000, Duration::from_millis(1040), RTT_S);
        assert_eq!(get_seek_limit(&window, 0.0), Some(90_000.0));
        window.record_progress(4_000_000, Duration::from_millis(1040), RTT_S);
        assert_eq!(get_seek_limit(&window, 2e6), None);
    }

    #[test]
    fn seeks_share_the_window_and_do_not_wait_for_playback() {
        let mut window = ReceiveWindow::default();
        window.record_probe(1e6);
        window.replace_flight(Priority::Playback, 0, 70_000);
        window.replace_flight(Priority::Seek, 0, 5_000);
        assert_eq!(get_seek_limit(&window, 0.0), Some(70_000.0));
    }
}
