//! Forecasts when this router's uplink will have filled the caches with the units of a hot read.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackSerial};
use blindcast_protocol::Timestamp;
use rustc_hash::FxHashMap;

use crate::budget::PAYLOAD_SHARE;

/// A queue of fills. It counts each unit once, because the caches pass it on to further viewers.
pub(crate) struct FillForecast {
    payload_bytes_per_s: f64,
    busy_until: Timestamp,
    filled_at: FxHashMap<(PackSerial, BlockRange), Timestamp>,
}

impl FillForecast {
    pub(crate) fn new(uplink_bytes_per_s: u64) -> Self {
        Self {
            payload_bytes_per_s: PAYLOAD_SHARE * uplink_bytes_per_s as f64,
            busy_until: Timestamp::default(),
            filled_at: FxHashMap::default(),
        }
    }

    fn get_send_duration(&self, unit: BlockRange) -> Duration {
        Duration::from_secs_f64(f64::from(unit.len() * BLOCK_LENGTH) / self.payload_bytes_per_s)
    }

    pub(crate) fn has_backlog(&self, now: Timestamp) -> bool {
        self.busy_until > now
    }

    /// Returns whether `unit` is queued or was filled recently.
    pub(crate) fn contains(&self, serial: PackSerial, unit: BlockRange) -> bool {
        self.filled_at.contains_key(&(serial, unit))
    }

    pub(crate) fn is_queued(&self, now: Timestamp, serial: PackSerial, unit: BlockRange) -> bool {
        self.filled_at.get(&(serial, unit)).is_some_and(|filled_at| *filled_at > now)
    }

    /// Returns the time until the caches have `units`, of which they lack `uncached_units`. It is at least
    /// the duration of one fill, because the viewer's caches may be new.
    pub(crate) fn predict_duration(
        &self,
        now: Timestamp,
        serial: PackSerial,
        units: &[BlockRange],
        uncached_units: &[BlockRange],
    ) -> Duration {
        let mut backlog = self.busy_until - now;
        let mut queued_duration = Duration::ZERO;
        for &unit in uncached_units {
            queued_duration = queued_duration.max(match self.filled_at.get(&(serial, unit)) {
                Some(&filled_at) => filled_at - now,
                None => {
                    backlog += self.get_send_duration(unit);
                    backlog
                }
            });
        }
        queued_duration.max(units.iter().map(|unit| self.get_send_duration(*unit)).sum())
    }

    /// Queues those of `units` that are neither queued nor filled.
    pub(crate) fn record_fill(&mut self, now: Timestamp, serial: PackSerial, units: &[BlockRange]) {
        for &unit in units {
            let unit_duration = self.get_send_duration(unit);
            self.filled_at.entry((serial, unit)).or_insert_with(|| {
                self.busy_until = self.busy_until.max(now) + unit_duration;
                self.busy_until
            });
        }
    }

    /// Removes the units that were filled `timeout` ago. Also limits the backlog to `timeout`, because
    /// canceled reads are not removed from it.
    pub(crate) fn remove_expired(&mut self, now: Timestamp, timeout: Duration) {
        self.busy_until = self.busy_until.min(now + timeout);
        self.filled_at
            .retain(|_, filled_at| now - *filled_at < timeout && *filled_at <= self.busy_until);
    }
}
