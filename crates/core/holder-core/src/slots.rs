//! The number of concurrent copies that a tab accepts.
//!
//! Too few leave the downlink idle, and a new tab then fills too slowly for repair to keep up. Too
//! many only make each copy, and so each pack's exposure, longer. The count therefore rises while
//! copies finish faster than a target rate, and falls while they are slower. It also rises while slow
//! sources leave a fast tab's downlink underused.

use std::time::Duration;

use blindcast_protocol::signal::{BYTES_PER_KBIT, Source};

/// Bounds of the count. Each slot occupies a pack's length of memory.
const MIN_SLOT_COUNT: f32 = 3.0;
const MAX_SLOT_COUNT: f32 = 20.0;
const INITIAL_SLOT_COUNT: f32 = 4.0;

/// The least count covers this many bytes, up to the least count for the shortest packs. A short copy
/// is mostly handshake and slow start, so with few slots the sources' uplinks idle just when repair
/// is behind (journal/repair-storms.md).
const MIN_SLOT_BYTES: f32 = 24e6;
const MIN_SHORT_SLOT_COUNT: f32 = 12.0;

/// The rate that a copy is expected to reach unless the downlink is full: a share of its sources'
/// uplinks, which serve other copies too, up to a limit. See `journal/copy-slots.md`.
const TARGET_SOURCE_SHARE: f32 = 0.25;
const MAX_TARGET_BYTES_PER_S: f32 = 3_000_000.0;

/// Multiple of its expected duration from which a copy lowers the count even of an underused tab,
/// because its sources are overloaded or the downlink is slower than assumed.
const MAX_UNDERUSED_SLOWDOWN: f32 = 3.0;

/// Part of a copy's duration that signaling, handshakes and slow start take.
const SETUP_DURATION: Duration = Duration::from_millis(500);

pub(crate) struct Slots {
    count: f32,
    /// A rate that the tab is assumed to be able to receive.
    pub(crate) min_downlink_bytes_per_s: u64,
}

impl Default for Slots {
    fn default() -> Self {
        Self { count: INITIAL_SLOT_COUNT, min_downlink_bytes_per_s: 0 }
    }
}

impl Slots {
    pub(crate) fn get_count(&self) -> u8 {
        self.count as u8
    }

    /// `active_count` includes the copy that finished.
    pub(crate) fn record_copy(
        &mut self,
        length: u32,
        source_bytes_per_s: u64,
        actual: Duration,
        active_count: usize,
    ) {
        let slowdown = actual.div_duration_f32(estimate_copy_duration(length, source_bytes_per_s));
        // Fast tabs get the packs with the slowest sources. Without the higher minimum they would
        // stay empty during a backlog; see `journal/mass-closure.md`.
        let bytes_per_s = active_count as f32 * length as f32 / actual.as_secs_f32();
        let is_underused = bytes_per_s < self.min_downlink_bytes_per_s as f32
            && source_bytes_per_s < self.min_downlink_bytes_per_s
            && slowdown < MAX_UNDERUSED_SLOWDOWN;
        let min_step = if is_underused { 0.5 } else { -0.5 };
        let step = (1.0 - slowdown).max(min_step);
        if step < 0.0 || 2 * active_count >= usize::from(self.get_count()) {
            self.count += 2.0 * step;
        }
        let min_count =
            (MIN_SLOT_BYTES / length as f32).clamp(MIN_SLOT_COUNT, MIN_SHORT_SLOT_COUNT);
        self.count = self.count.clamp(min_count, MAX_SLOT_COUNT);
    }
}

/// Returns whether a copy from `sources` uses too little of a downlink to occupy a slot. Such
/// copies last longest, and would otherwise end up in all slots.
pub(crate) fn are_sources_slow(sources: &[Source]) -> bool {
    sum_uplinks_kbit_s(sources) * BYTES_PER_KBIT < MAX_TARGET_BYTES_PER_S as u64
}

fn estimate_copy_duration(length: u32, source_bytes_per_s: u64) -> Duration {
    let source_bytes_per_s = source_bytes_per_s.max(BYTES_PER_KBIT) as f32;
    let bytes_per_s = (TARGET_SOURCE_SHARE * source_bytes_per_s).min(MAX_TARGET_BYTES_PER_S);
    SETUP_DURATION + Duration::from_secs_f32(length as f32 / bytes_per_s)
}

/// Leaves out the sources that a fetch uses only when the others fail.
pub(crate) fn sum_uplinks_kbit_s(sources: &[Source]) -> u64 {
    let preferred = sources.iter().filter(|source| source.is_direct && !source.is_fallback);
    preferred.map(|source| u64::from(source.uplink_kbit_s)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the count after many copies of 16 MB that each take `duration_s` instead of 13 s.
    fn compute_final_count(min_downlink_bytes_per_s: u64, duration_s: u64) -> u8 {
        let mut slots = Slots { min_downlink_bytes_per_s, ..Slots::default() };
        let duration = Duration::from_secs(duration_s);
        for _ in 0..50 {
            slots.record_copy(16_000_000, 5_000_000, duration, slots.get_count().into());
        }
        slots.get_count()
    }

    #[test]
    fn fast_tab_fills_its_downlink_with_copies_from_slow_sources() {
        assert!((11..=12).contains(&compute_final_count(11_500_000, 16)));
    }

    #[test]
    fn count_falls_if_the_sources_are_overloaded_or_as_fast_as_the_tab() {
        assert_eq!(compute_final_count(11_500_000, 60), 3);
        assert_eq!(compute_final_count(5_000_000, 16), 3);
    }
}
