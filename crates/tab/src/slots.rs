//! The number of concurrent copies that a tab accepts.
//!
//! Too few leave the downlink idle, and a new tab then fills too slowly for repair to keep up. Too
//! many only make each copy, and so each pack's exposure, longer. The count therefore rises while
//! copies finish faster than a target rate, and falls while they are slower.

use std::time::Duration;

use blindcast_protocol::storage::MAX_SLOT_COUNT;

const MIN_SLOT_COUNT: f32 = 3.0;
const INITIAL_SLOT_COUNT: f32 = 4.0;

/// About half of what two typical sources deliver to a free downlink.
const TARGET_COPY_BYTES_PER_S: f32 = 2_000_000.0;

/// Part of a copy's duration that signaling, handshakes and slow start take.
const SETUP_DURATION: Duration = Duration::from_millis(500);

pub(crate) struct Slots {
    count: f32,
}

impl Default for Slots {
    fn default() -> Self {
        Self { count: INITIAL_SLOT_COUNT }
    }
}

impl Slots {
    pub(crate) fn get_count(&self) -> u8 {
        self.count as u8
    }

    /// `active_count` includes the copy that finished.
    pub(crate) fn record_copy(&mut self, length: u32, duration: Duration, active_count: usize) {
        let target_s = SETUP_DURATION.as_secs_f32() + length as f32 / TARGET_COPY_BYTES_PER_S;
        let step = (1.0 - duration.as_secs_f32() / target_s).max(-0.5);
        if step < 0.0 || 2 * active_count >= usize::from(self.get_count()) {
            self.count = (self.count + 2.0 * step).clamp(MIN_SLOT_COUNT, MAX_SLOT_COUNT.into());
        }
    }
}
