//! Detects that requests wait beyond their `Locate::slack` (journal/overload-feedback.md).
//!
//! Playback that yields to a short burst of seeks is no overload, because its buffer covers that wait.

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// The mean wait beyond the slack from which a router is overloaded.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(50);

/// A longer wait counts as this one, so that a few requests cannot show an overload.
const MAX_WAIT: Duration = MAX_MEAN_WAIT.saturating_mul(4);

/// Weight of one request in the mean.
const WAIT_WEIGHT: f64 = 1.0 / 32.0;

/// Time for which an overload is reported after it was last measured. The reports reduce the requests, and so
/// their waits.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct RequestWaits {
    mean_wait_s: f64,
    overloaded_until: Timestamp,
}

impl RequestWaits {
    pub(crate) fn record_wait(&mut self, now: Timestamp, wait: Duration) {
        self.mean_wait_s += WAIT_WEIGHT * (wait.min(MAX_WAIT).as_secs_f64() - self.mean_wait_s);
        if wait > MAX_MEAN_WAIT && self.mean_wait_s > MAX_MEAN_WAIT.as_secs_f64() {
            self.overloaded_until = now + OVERLOAD_DURATION;
        }
    }

    pub(crate) fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overloaded_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_needs_many_late_requests_and_ends_without_them() {
        let (mut waits, now) = (RequestWaits::default(), Timestamp::from_seconds(100));
        let late_count = (1..100).find(|_| {
            waits.record_wait(now, Duration::from_secs(5));
            waits.is_overloaded(now)
        });
        assert_eq!(late_count, Some(10));
        waits.record_wait(now + OVERLOAD_DURATION, Duration::ZERO);
        assert!(!waits.is_overloaded(now + OVERLOAD_DURATION));
    }
}
