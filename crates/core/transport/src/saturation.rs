//! Keeps data channels from starving a peer's connections to its routers.
//!
//! Any ticket holder can open dozens of channels to a tab and read at the highest priority. Once
//! channels have been sending for longer than a seek takes, every second frame is offered to the
//! WebSockets, whatever its priority, so that relayed reads still succeed
//! (journal/abusive-clients.md).

use std::time::Duration;

use blindcast_protocol::{Priority, Timestamp};

/// Longer than an ordinary seek, which must not yield to relayed playback or repair.
const MIN_BUSY_DURATION: Duration = Duration::from_secs(1);

/// A longer gap between frames ends a busy period. It exceeds one frame's time on a slow uplink.
const MAX_GAP_DURATION: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default)]
struct BusyPeriod {
    started_at: Timestamp,
    last_frame_at: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Saturation {
    periods: [BusyPeriod; Priority::ALL.len()],
    is_websocket_turn: bool,
}

impl Saturation {
    pub(crate) fn record_channel_frame(&mut self, now: Timestamp, priority: Priority) {
        let period = &mut self.periods[priority as usize];
        if now - period.last_frame_at > MAX_GAP_DURATION {
            period.started_at = now;
        }
        period.last_frame_at = now;
        self.is_websocket_turn = now - period.started_at >= MIN_BUSY_DURATION;
    }

    /// Returns whether the next frame is offered to the WebSockets first.
    pub(crate) fn take_websocket_turn(&mut self) -> bool {
        std::mem::take(&mut self.is_websocket_turn)
    }
}
