//! Chooses the replicas that give way to more valuable copies.
//!
//! Any replica of an archived pack may go. An unarchived pack loses only its third, and only to a
//! pack with under two. See `journal/archive-tier.md`.

use std::cmp::Reverse;

use blindcast_format::PackSerial;
use blindcast_protocol::{Timestamp, storage::REPLICA_COUNT};
use rand::seq::SliceRandom;

use super::{
    coordinator::Coordinator,
    pack_table::PackState,
    partitions::PARTITION_COUNT,
    popularity::LEVELS_PER_DOUBLING,
    risk::{ENDANGERED_VALUE, ESSENTIAL_VALUE},
    scope::Scope,
};

pub(super) struct Eviction {
    pub(super) serial: PackSerial,
    /// The archives that must prove that they hold the pack.
    pub(super) archive_count: usize,
    /// The freed space is kept for unarchived packs.
    pub(super) is_reserved: bool,
}

#[derive(Default)]
pub(super) struct Evictor {
    /// When an endangered pack first found no space, after the previous eviction for one.
    shortage_start: Option<Timestamp>,
}

impl Evictor {
    /// Returns at most one eviction for each waiting copy, whose values are `requests`.
    pub(super) fn plan_evictions(
        &mut self,
        scope: &mut Scope,
        coordinator: &mut Coordinator,
        requests: Vec<i16>,
    ) -> Vec<Eviction> {
        let (now, delay) = (scope.now, scope.config.space.unarchived_eviction_delay);
        let has_shortage = requests.contains(&ENDANGERED_VALUE);
        self.shortage_start = self.shortage_start.or(has_shortage.then_some(now));
        let evicts_unarchived =
            self.shortage_start.take_if(|start| now - *start >= delay).is_some() && has_shortage;
        if requests.is_empty() || !(evicts_unarchived || scope.directory.has_archived_replica()) {
            return Vec::new();
        }
        let enrolled_count = scope.list_enrolled_archives().len();
        let count_required_archives = |replica_count| match replica_count {
            1 => enrolled_count.clamp(1, 2),
            _ => usize::from(replica_count < REPLICA_COUNT),
        };
        // In a small catalog, only other coordinators may have a pack with a third replica.
        let sample = sample_packs(scope, evicts_unarchived);
        let candidates = sample.into_iter().filter_map(|serial| {
            let entry = scope.directory.get_pack(serial);
            let archive_count = count_required_archives(entry.get_replica_count());
            let value = match entry.health.archive_count {
                0 => ESSENTIAL_VALUE,
                _ => scope.directory.popularity.get_value(serial, entry.get_replica_count()),
            };
            let is_evictable = usize::from(entry.health.archive_count) >= archive_count
                && (archive_count == 0 || scope.partitions.is_own(serial))
                && (value < ESSENTIAL_VALUE || evicts_unarchived)
                && !coordinator.is_pinned(serial);
            is_evictable.then_some((value, (serial, archive_count, value)))
        });
        let selected = select_evictions(requests, candidates.collect());
        let values = selected.iter().map(|(_, (.., value))| *value);
        if let Some(value) = values.filter(|value| *value < ESSENTIAL_VALUE).max() {
            coordinator.record_eviction(now, value);
        }
        let create_eviction = |(request, (serial, archive_count, _))| Eviction {
            serial,
            archive_count,
            is_reserved: request >= ESSENTIAL_VALUE,
        };
        selected.into_iter().map(create_eviction).collect()
    }
}

/// Returns the saved packs with a replica of some random partitions, which are this router's unless
/// `allows_foreign`. Each partition spans the catalog evenly.
fn sample_packs(scope: &mut Scope, allows_foreign: bool) -> Vec<PackSerial> {
    let is_selected = |index: &u64| allows_foreign || scope.partitions.is_own(PackSerial(*index));
    let mut indices: Vec<_> = (0..PARTITION_COUNT).filter(is_selected).collect();
    indices.shuffle(scope.random);
    let (table, count) = (scope.directory.get_packs(), scope.config.space.eviction_sample_count);
    let packs =
        indices.into_iter().flat_map(|index| table.list_residue_class(index, PARTITION_COUNT));
    let mut sample: Vec<_> = packs
        .filter(|(_, entry)| entry.state == PackState::Saved && entry.get_replica_count() > 0)
        .map(|(serial, _)| serial)
        .take(count)
        .collect();
    // Equal values are evicted at random, because one deletion may free space on an unsuitable tab.
    sample.shuffle(scope.random);
    sample
}

/// Returns the replicas that give way to the waiting copies of `waiting_values`: the least valuable
/// `candidates`, each for a separate copy of at least twice its value, with that copy's value.
pub(super) fn select_evictions<T>(
    mut waiting_values: Vec<i16>,
    mut candidates: Vec<(i16, T)>,
) -> Vec<(i16, T)> {
    waiting_values.sort_unstable_by_key(|value| Reverse(*value));
    candidates.sort_by_key(|(value, _)| *value);
    let pairs = waiting_values.into_iter().zip(candidates);
    pairs
        .take_while(|(waiting, (value, _))| *waiting >= value + LEVELS_PER_DOUBLING)
        .map(|(waiting, (_, replica))| (waiting, replica))
        .collect()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn evictions_gain_value_and_end_without_a_cycle() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let [mut waiting, mut stored] = [(); 2].map(|()| {
                Vec::from_iter(
                    (0..random.random_range(0..20)).map(|_| random.random_range(-6..12i16)),
                )
            });
            let select = |waiting: &[i16], stored: &[i16]| {
                select_evictions(waiting.to_vec(), stored.iter().copied().zip(0usize..).collect())
            };
            let (evictions, mut lowest) = (select(&waiting, &stored), stored.clone());
            lowest.sort_unstable();
            assert!(
                evictions
                    .iter()
                    .map(|(_, index)| stored[*index])
                    .eq(lowest.into_iter().take(evictions.len()))
            );
            for (value, index) in evictions {
                assert!(value > stored[index]);
                let position = waiting.iter().position(|other| *other == value).unwrap();
                std::mem::swap(&mut waiting[position], &mut stored[index]);
            }
            assert_eq!(select(&waiting, &stored), []);
        }
    }
}
