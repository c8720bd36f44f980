//! A host's downlink, which delays messages when several senders together exceed its rate.
//!
//! A message is seen only when its last byte would arrive on an idle downlink. The model charges
//! its bytes to the capacity that was unused while it was being sent.

use blindcast_protocol::Priority;

use super::model::{BUFFER_S, STANDING_QUEUE_S};

/// Seconds of unused capacity that bulk messages may use, since they overlap for that long.
const BULK_HORIZON_S: f64 = 2.0;

/// Times are seconds on the owner's clock.
pub(super) struct Downlink {
    capacity: f64,
    /// When the link has carried all traffic so far.
    busy_until_s: f64,
    /// The same without bulk traffic, which takes its share but does not go first.
    foreground_busy_until_s: f64,
}

impl Downlink {
    pub(super) fn new(capacity: f64) -> Self {
        Self { capacity, busy_until_s: 0.0, foreground_busy_until_s: 0.0 }
    }

    /// Returns the extra delay of a message of `length` bytes whose sending took `span_s`.
    pub(super) fn receive(
        &mut self,
        now_s: f64,
        priority: Priority,
        length: f64,
        span_s: f64,
        rtt_s: f64,
    ) -> f64 {
        let duration_s = length / self.capacity;
        let queue_delay_s = (self.busy_until_s.max(self.foreground_busy_until_s) - now_s)
            .clamp(0.0, STANDING_QUEUE_S);
        self.busy_until_s = self.busy_until_s.max(now_s - span_s.max(BULK_HORIZON_S)) + duration_s;
        match priority {
            Priority::Control => queue_delay_s,
            Priority::UrgentRepair | Priority::Bulk => (self.busy_until_s - now_s).max(0.0),
            Priority::Fill | Priority::Seek | Priority::Prefill | Priority::Playback => {
                self.foreground_busy_until_s =
                    self.foreground_busy_until_s.max(now_s - span_s) + duration_s;
                let backlog_s = self.foreground_busy_until_s - now_s;
                // Beyond the buffer, packets are dropped and sent again.
                backlog_s.max(queue_delay_s)
                    + if backlog_s > BUFFER_S + duration_s { rtt_s + BUFFER_S } else { 0.0 }
            }
        }
    }
}
