//! The periods in which this router did not read its connections: stalls and overloads.

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// Gap between ticks from which this process considers that it did not run.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_millis(300);

/// Time after a stall in which unread messages may still change the directory.
pub(crate) const STALL_RECOVERY_DURATION: Duration = Duration::from_secs(1);

/// Time after an overload in which its backlog may still be draining.
const OVERLOAD_RECOVERY_DURATION: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct Suspensions {
    /// End of the latest period in which this process did not run.
    pub(crate) last_stall: Option<Timestamp>,
    /// The longest stall since this process last recovered.
    max_stall_duration: Duration,
    /// When the driver last had a backlog of unread messages from all sessions.
    last_overload: Option<Timestamp>,
    pub(crate) overload_count: u64,
    /// The total time of stalls and overloads, which does not count against a peer that must answer.
    suspended_duration: Duration,
}

impl Suspensions {
    pub fn record_overload(&mut self, now: Timestamp) {
        self.overload_count += u64::from(!self.is_overloaded(now));
        let gap = self.last_overload.replace(now).map_or(Duration::MAX, |time| now - time);
        self.suspended_duration += gap.min(OVERLOAD_RECOVERY_DURATION);
    }

    /// Returns the total time in which replies may have been unread. A timeout is extended by its growth.
    pub fn get_suspended_duration(&self) -> Duration {
        self.suspended_duration
    }

    /// Returns whether replies may be waiting unread, so that no peer is to blame for a delay.
    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        self.last_overload.is_some_and(|time| now - time < OVERLOAD_RECOVERY_DURATION)
    }

    /// Returns whether this process recently did not run, so that its state may be stale.
    pub fn is_recovering(&self, now: Timestamp) -> bool {
        self.last_stall.is_some_and(|end| now - end < STALL_RECOVERY_DURATION)
    }

    /// Returns the time for which a stall may have delayed a message that is read at `now`.
    pub(crate) fn get_max_input_delay(&self, now: Timestamp) -> Duration {
        if self.is_recovering(now) { self.max_stall_duration } else { Duration::ZERO }
    }

    /// Records a stall that ends at `now`, if there is one, and returns its duration.
    pub(crate) fn detect_stall(
        &mut self,
        now: Timestamp,
        last_tick: Timestamp,
    ) -> Option<Duration> {
        let gap = now - last_tick.max(self.last_stall.unwrap_or_default());
        (gap >= STALL_THRESHOLD).then(|| {
            self.max_stall_duration = gap.max(self.get_max_input_delay(last_tick));
            self.last_stall = Some(now);
            self.suspended_duration += gap;
            gap
        })
    }
}
