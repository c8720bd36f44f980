//! The numbers of concurrent copies to and from a tab.
//!
//! One copy over a long or lossy path uses a small part of a link, so a count rises while all of it
//! is in use and the link is not saturated. Further copies on a saturated link only lengthen each
//! pack's exposure, so the count then falls. See `journal/repair-queue.md`.

use std::{collections::BTreeSet, time::Duration};

use blindcast_format::PackSerial;
use blindcast_protocol::{Timestamp, storage::MAX_SLOT_COUNT};

/// Some copies use the link while others are in their handshakes.
const MIN_COUNT: u8 = 4;

/// Concurrent copies from one node. Expedited ones may double it, within the limit on channels.
const MAX_SEND_LIMIT: u8 = 40;

/// A node may always send as many copies as each get this share of its uplink.
const NOMINAL_COPY_BYTES_PER_S: u64 = 500_000;

/// Payload rate, as a share of the uplink, from which the uplink is saturated.
const SATURATED_UPLINK_PERCENT: u64 = 75;

/// Covers the handshake and slow start of the copies that the previous step added.
const RECEIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Long enough for every copy in progress to request further blocks.
const SEND_INTERVAL: Duration = Duration::from_secs(8);

/// Returns the count that follows `count`, of which `active_count` were in use.
fn adjust_count(count: u8, active_count: usize, is_saturated: bool, max_count: u8) -> u8 {
    let next_count = if is_saturated {
        count - count.div_ceil(16)
    } else if 3 * active_count >= 2 * usize::from(count) {
        count.saturating_add(count.div_ceil(2))
    } else {
        count
    };
    next_count.clamp(MIN_COUNT, max_count)
}

pub(crate) struct ReceiveLimit {
    pub(crate) count: u8,
    pub(crate) next_update: Timestamp,
}

impl ReceiveLimit {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self { count: MIN_COUNT, next_update: now }
    }

    /// Returns whether the count changed.
    pub(crate) fn update_count(
        &mut self,
        now: Timestamp,
        active_count: usize,
        is_saturated: bool,
    ) -> bool {
        self.next_update = now + RECEIVE_INTERVAL;
        let count = adjust_count(self.count, active_count, is_saturated, MAX_SLOT_COUNT);
        std::mem::replace(&mut self.count, count) != count
    }
}

#[derive(Default)]
pub(crate) struct SendLimit {
    count: u8,
    interval_start: Timestamp,
    earlier_sent_bytes: u64,
    /// Packs that repair has read since `interval_start`.
    active_packs: BTreeSet<PackSerial>,
}

impl SendLimit {
    pub(crate) fn get_count(&self, uplink_bytes_per_s: u64) -> u8 {
        let count = (uplink_bytes_per_s / NOMINAL_COPY_BYTES_PER_S).max(self.count.into());
        count.clamp(MIN_COUNT.into(), MAX_SEND_LIMIT.into()) as u8
    }

    /// Records a read for repair. `sent_bytes` counts all payload since the tab started. Returns
    /// whether the count changed.
    pub(crate) fn record_read(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        sent_bytes: u64,
        uplink_bytes_per_s: u64,
    ) -> bool {
        self.active_packs.insert(serial);
        let (elapsed, previous) = (now - self.interval_start, self.get_count(uplink_bytes_per_s));
        if elapsed < SEND_INTERVAL {
            return false;
        }
        // An interval that ends in a long pause says nothing about the link.
        if elapsed < 2 * SEND_INTERVAL {
            let bytes_per_s = sent_bytes.saturating_sub(self.earlier_sent_bytes) * 1000
                / elapsed.as_millis() as u64;
            let is_saturated = 100 * bytes_per_s >= SATURATED_UPLINK_PERCENT * uplink_bytes_per_s;
            self.count =
                adjust_count(previous, self.active_packs.len(), is_saturated, MAX_SEND_LIMIT);
        }
        (self.interval_start, self.earlier_sent_bytes) = (now, sent_bytes);
        self.active_packs.clear();
        self.get_count(uplink_bytes_per_s) != previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settles_near_the_count_that_saturates_the_link_from_any_start() {
        for (start, required) in
            (MIN_COUNT..=40).flat_map(|start| (1..=60).map(move |required| (start, required)))
        {
            let step =
                |count: &u8| Some(adjust_count(*count, (*count).into(), *count >= required, 40));
            let expected = f64::from(required.clamp(MIN_COUNT, 40));
            for count in std::iter::successors(Some(start), step).skip(20).take(20) {
                let ratio = f64::from(count) / expected;
                assert!(
                    (0.75..=1.5).contains(&ratio),
                    "{count} from {start}, of {required} required"
                );
            }
        }
    }

    #[test]
    fn does_not_rise_while_it_is_unused() {
        assert_eq!(adjust_count(12, 5, false, 40), 12);
    }

    #[test]
    fn send_limit_fills_the_uplink_with_copies_that_their_paths_limit() {
        let (mut limit, mut sent_bytes, uplink) = (SendLimit::default(), 0, 3_750_000);
        assert_eq!(limit.get_count(uplink), 7);
        for time_s in 1..200 {
            for serial in 0..limit.get_count(uplink).into() {
                sent_bytes += 125_000;
                limit.record_read(
                    Timestamp::from_seconds(time_s),
                    PackSerial(serial),
                    sent_bytes,
                    uplink,
                );
            }
        }
        assert!((20..=30).contains(&limit.get_count(uplink)));
    }
}
