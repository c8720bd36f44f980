//! Limits the bytes that a viewer's seeks have in flight on its downlink.
//!
//! A dozen channels in slow start overflow a slow downlink's queue. Every channel that loses a
//! packet then looks late and is duplicated, which fills the downlink further. A slow seek alone
//! sets no limit, because with slow sources or packet loss it needs all of its channels. Only a
//! measured queue or a probe does (journal/path-estimator.md).

use std::time::Duration;

use crate::access_link::CONGESTED_QUEUE_S;

/// Seconds of queueing that are allowed at the downlink.
const QUEUE_DURATION_S: f64 = 0.035;

/// Seconds of delay that jitter alone explains.
const EMPTY_QUEUE_S: f64 = 0.005;

/// Factor by which a seek with a queue lowers the rate, and a sample without one raises it.
const RATE_STEP_RATIO: f64 = 1.15;

/// The window lets a seek finish in this time, which is half of P4's. A lower rate is either wrong
/// or barely plays the title.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct ReceiveWindow {
    /// `None` until the downlink has been the bottleneck.
    pub(super) bytes_per_s: Option<f64>,
    /// The longest queue at the downlink since the previous seek ended.
    max_queue_s: f64,
    pub(super) flight_bytes: u64,
}

impl ReceiveWindow {
    /// A window that leaves the queue empty is too small, so a wrong rate lasts only a few samples.
    pub(super) fn record_queue(&mut self, queue_s: f64) {
        self.max_queue_s = self.max_queue_s.max(queue_s);
        if let Some(bytes_per_s) = self.bytes_per_s.as_mut().filter(|_| queue_s < EMPTY_QUEUE_S) {
            *bytes_per_s = (*bytes_per_s * RATE_STEP_RATIO).min(u32::MAX.into());
        }
    }

    pub(super) fn record_seek(&mut self, bytes_per_s: f64) {
        if std::mem::take(&mut self.max_queue_s) >= CONGESTED_QUEUE_S {
            // Slow start makes the mean rate of a seek understate the link's by up to half.
            let lowered = self.bytes_per_s.unwrap_or(0.0) / RATE_STEP_RATIO;
            self.bytes_per_s = Some(lowered.clamp(bytes_per_s, 2.0 * bytes_per_s));
        }
    }

    /// Returns the part of the window that a seek of `seek_bytes` has beside the other seeks.
    pub(super) fn get_share(&self, seek_bytes: f64) -> Option<WindowShare> {
        let bytes_per_s = self.bytes_per_s?.max(seek_bytes / MAX_TRANSFER_DURATION.as_secs_f64());
        Some(WindowShare { bytes_per_s, used_bytes: self.flight_bytes as f64 })
    }
}

#[derive(Clone, Copy)]
pub(super) struct WindowShare {
    pub(super) bytes_per_s: f64,
    used_bytes: f64,
}

impl WindowShare {
    /// Returns the bytes that the seek may have in flight on paths of `rtt_s`.
    pub(super) fn get_byte_count(&self, rtt_s: f64) -> f64 {
        self.bytes_per_s * (rtt_s + QUEUE_DURATION_S) - self.used_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_limit(window: &ReceiveWindow, seek_bytes: f64) -> Option<f64> {
        Some(window.get_share(seek_bytes)?.get_byte_count(0.065).round())
    }

    #[test]
    fn only_a_queue_sets_a_limit_and_its_absence_raises_it() {
        let mut window = ReceiveWindow::default();
        let limits = [0.002, 0.05, 0.002].map(|queue_s| {
            window.record_queue(queue_s);
            window.record_seek(1e6);
            get_limit(&window, 0.0)
        });
        assert_eq!(limits, [None, Some(100_000.0), Some(115_000.0)]);
    }

    #[test]
    fn window_grows_with_the_seek_and_is_shared() {
        let window = ReceiveWindow { bytes_per_s: Some(1e5), max_queue_s: 0.0, flight_bytes: 5000 };
        assert_eq!(get_limit(&window, 2e6), Some(195_000.0));
    }
}
