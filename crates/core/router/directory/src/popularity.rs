//! How much viewers watch each pack, and so what a replica of an archived pack is worth.
//!
//! One pack is requested too rarely to estimate that. Consecutive serials mostly belong to one title,
//! so demand is summed over groups of them. See `journal/archive-tier.md`.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::PackSerial;
use blindcast_protocol::{Timestamp, mesh::DirectoryUpdate};

/// Serials per group: about half of a film.
const GROUP_LENGTH: u64 = 128;

const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

/// A level is a logarithm of demand: this many levels double it.
const LEVELS_PER_DOUBLING: f64 = 4.0;

/// The factor by which a pack's demand may differ from the mean, so that it never outranks survival.
const MAX_DEMAND: f64 = 10.0;

/// Half-life of recorded demand. It is long enough to remember the evening through the night.
const DEMAND_HALF_LIFE: Duration = Duration::from_secs(6 * 3600);

/// Demand that every group of packs is assumed to have, so that a few requests evict nothing.
const PRIOR_DEMAND_BYTES: f64 = 30e6;

/// Share of the demand that is refilled with `ReplicationMode::Demand`. The tabs keep a little
/// more, so the archives serve under a quarter.
const TAB_DEMAND_SHARE: f64 = 0.76;

#[derive(Clone, Copy, Default)]
struct Group {
    byte_count: f64,
    level: i16,
}

#[derive(Default)]
pub struct Popularity {
    groups: BTreeMap<u64, Group>,
    /// Bytes that viewers have requested from this router since the last update.
    unpublished_bytes: BTreeMap<u64, u64>,
    last_update: Timestamp,
    /// The level of the least watched group among those that make up `TAB_DEMAND_SHARE`.
    cutoff_level: i16,
    /// The level of a group with the mean demand.
    mean_level: i16,
}

impl Popularity {
    pub fn record_request(&mut self, serial: PackSerial, byte_count: u64) {
        *self.unpublished_bytes.entry(serial.0 / GROUP_LENGTH).or_default() += byte_count;
    }

    pub(crate) fn add_demand(&mut self, group: u64, byte_count: u64, is_total: bool) {
        let known = &mut self.groups.entry(group).or_default().byte_count;
        *known = if is_total { known.max(byte_count as f64) } else { *known + byte_count as f64 };
    }

    pub fn create_snapshot(&self) -> impl Iterator<Item = DirectoryUpdate> {
        self.groups.iter().map(|(&group, known)| DirectoryUpdate::AddDemand {
            group,
            byte_count: known.byte_count as u64,
            is_total: true,
        })
    }

    /// Returns the pack's request rate over the mean.
    pub(crate) fn get_demand(&self, serial: PackSerial) -> f64 {
        let doubling_count =
            f64::from(self.get_level(serial) - self.mean_level) / LEVELS_PER_DOUBLING;
        doubling_count.exp2().clamp(1.0 / MAX_DEMAND, MAX_DEMAND)
    }

    /// Returns whether the pack is among those that make up `TAB_DEMAND_SHARE`. One that `is_on_tab`
    /// stays so for one level more, so that noise does not refill it again and again.
    pub(crate) fn is_above_cutoff(&self, serial: PackSerial, is_on_tab: bool) -> bool {
        self.get_level(serial) >= (self.cutoff_level - i16::from(is_on_tab)).max(1)
    }

    /// Returns a value that changes whenever the targets of all packs may have.
    pub fn get_thresholds(&self) -> [i16; 2] {
        [self.cutoff_level, self.mean_level]
    }

    fn get_level(&self, serial: PackSerial) -> i16 {
        self.groups.get(&(serial.0 / GROUP_LENGTH)).map_or(0, |group| group.level)
    }

    /// Adds the packs whose levels changed to `changed_packs`. Returns the updates to publish.
    pub fn update_levels(
        &mut self,
        now: Timestamp,
        pack_count: u64,
        changed_packs: &mut impl Extend<PackSerial>,
    ) -> Vec<DirectoryUpdate> {
        if now - self.last_update < UPDATE_INTERVAL {
            return Vec::new();
        }
        let elapsed = now - std::mem::replace(&mut self.last_update, now);
        let decay = (-elapsed.min(2 * UPDATE_INTERVAL).div_duration_f64(DEMAND_HALF_LIFE)).exp2();
        self.groups.retain(|index, group| {
            group.byte_count *= decay;
            if update_level(&mut group.level, group.byte_count) {
                changed_packs.extend(
                    (0..GROUP_LENGTH).map(|offset| PackSerial(index * GROUP_LENGTH + offset)),
                );
            }
            group.byte_count >= 1.0
        });
        let byte_count: f64 = self.groups.values().map(|group| group.byte_count).sum();
        let group_count = pack_count.div_ceil(GROUP_LENGTH).max(1);
        update_level(&mut self.mean_level, byte_count / group_count as f64);
        self.cutoff_level =
            find_cutoff_level(self.groups.values().copied().collect(), TAB_DEMAND_SHARE);
        let requests = std::mem::take(&mut self.unpublished_bytes).into_iter();
        requests
            .map(|(group, byte_count)| DirectoryUpdate::AddDemand {
                group,
                byte_count,
                is_total: false,
            })
            .collect()
    }
}

/// Returns whether `level` changed. A margin keeps a steady demand from reordering its packs again
/// and again.
fn update_level(level: &mut i16, byte_count: f64) -> bool {
    let exact_level = LEVELS_PER_DOUBLING * (1.0 + byte_count / PRIOR_DEMAND_BYTES).log2();
    let is_changed = (exact_level - f64::from(*level)).abs() > 0.75;
    if is_changed {
        *level = exact_level.round() as i16;
    }
    is_changed
}

/// Returns at least 1, so that packs without demand are below it.
fn find_cutoff_level(mut groups: Vec<Group>, share: f64) -> i16 {
    groups.sort_by_key(|group| group.level);
    let mut remaining_bytes =
        (1.0 - share) * groups.iter().map(|group| group.byte_count).sum::<f64>();
    // A level is kept or dropped whole, whichever comes closer to `share`.
    let first_kept = groups.chunk_by(|left, right| left.level == right.level).find(|level| {
        let byte_count: f64 = level.iter().map(|group| group.byte_count).sum();
        remaining_bytes -= byte_count;
        remaining_bytes < -byte_count / 2.0
    });
    first_kept.map_or(1, |level| level[0].level.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cutoff_keeps_the_groups_with_most_of_the_demand_and_levels_decay() {
        let (mut popularity, mut changed) = (Popularity::default(), Vec::new());
        let get_bytes = |group: u64| 100_000_000_000 / (group + 1);
        (0..400).for_each(|group| popularity.add_demand(group, get_bytes(group), false));
        popularity.update_levels(Timestamp::from_seconds(5), 0, &mut changed);
        let is_kept =
            |group: &u64| popularity.is_above_cutoff(PackSerial(group * GROUP_LENGTH), false);
        let share = (0..400).filter(is_kept).map(get_bytes).sum::<u64>() as f64
            / (0..400).map(get_bytes).sum::<u64>() as f64;
        assert!((share - TAB_DEMAND_SHARE).abs() < 0.015, "{share}");
        let level = popularity.get_level(PackSerial(0));
        for time_s in (10..DEMAND_HALF_LIFE.as_secs()).step_by(5) {
            popularity.update_levels(Timestamp::from_seconds(time_s), 0, &mut changed);
        }
        assert!((3..=4).contains(&(level - popularity.get_level(PackSerial(0)))));
    }
}
