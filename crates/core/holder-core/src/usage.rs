//! A volunteer's counters, which its driver keeps across restarts.

use std::time::Duration;

use blindcast_protocol::time::WallTime;
use serde::{Deserialize, Serialize};

/// The period of `TabLimits::daily_volume_bytes`.
const PERIOD_DURATION: Duration = Duration::from_secs(24 * 3600);

/// Sent bytes that may go unsaved, so that the heartbeats of an idle tab rarely cause a write.
const MAX_UNSAVED_SENT_BYTES: u64 = 32 * 1024;

/// Totals since the store was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Bytes that have left for the network, with their estimated protocol overhead.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub copied_pack_count: u64,
    pub reconstructed_pack_count: u64,
    period: Period,
    previous_period: Period,
    /// The part of `sent_bytes` that is packs. It is last, where the files of 0.3.0 have zeros.
    pub delivered_bytes: u64,
}

/// It follows the wall clock, because it also passes while the tab is closed or suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Period {
    start: WallTime,
    /// Bytes that were transferred before `start`.
    earlier_bytes: u64,
}

impl Period {
    fn contains(&self, time: WallTime) -> bool {
        (self.start..self.start + PERIOD_DURATION).contains(&time)
    }
}

impl Usage {
    /// Returns the bytes that were sent and received in the current period.
    pub fn get_period_bytes(&self) -> u64 {
        self.get_total_bytes().saturating_sub(self.period.earlier_bytes)
    }

    /// Returns whether `saved` is too old to stand for this value after a restart.
    pub fn needs_saving(&self, saved: &Self) -> bool {
        self.sent_bytes.abs_diff(saved.sent_bytes) > MAX_UNSAVED_SENT_BYTES
            || *saved != Self { sent_bytes: saved.sent_bytes, ..*self }
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.sent_bytes.saturating_add(self.received_bytes)
    }

    /// Returns whether the period changed. When a wrong clock is corrected, its period resumes.
    pub(crate) fn update_period(&mut self, time: WallTime, total_bytes: u64) -> bool {
        if self.period.contains(time) {
            return false;
        }
        if self.previous_period.contains(time) {
            self.period = self.previous_period;
            return true;
        }
        self.previous_period = self.period;
        if time > self.period.start {
            self.period.earlier_bytes = total_bytes;
        }
        self.period.start = time;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Transfers one byte at each of `hours`, and returns the bytes of the last period.
    fn count_period_bytes(hours: &[u64]) -> u64 {
        let mut usage = Usage::default();
        for hour in hours {
            usage.update_period(WallTime::from_unix_seconds(hour * 3600), usage.sent_bytes);
            usage.sent_bytes += 1;
        }
        usage.get_period_bytes()
    }

    #[test]
    fn period_ends_after_24_hours() {
        assert_eq!(count_period_bytes(&[1000, 1023]), 2);
        assert_eq!(count_period_bytes(&[1000, 1023, 1024]), 1);
    }

    #[test]
    fn clock_steps_neither_reset_nor_extend_the_period() {
        assert_eq!(count_period_bytes(&[1000, 1072, 1001]), 3);
        assert_eq!(count_period_bytes(&[1000, 928, 1001]), 3);
        assert_eq!(count_period_bytes(&[1000, 1072, 1001, 1024]), 1);
        assert_eq!(count_period_bytes(&[1000, 500, 501]), 3);
        assert_eq!(count_period_bytes(&[1000, 500, 524]), 1);
    }
}
