//! Cluster-wide capacity, from the catalog's totals and the gateways' loads.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{
    Timestamp,
    mesh::{GatewayLoad, Space, TabSpace},
    storage::REPLICA_COUNT,
};
use blindcast_router_audit::Deletions;
use blindcast_router_directory::{CapacityStatistics, LengthTotals, PackState, Scope};

use crate::{evictable::SpaceModel, lost_packs::LostPacks};

/// Bytes. Smaller packs are repaired sooner; see `journal/pack-length.md`.
const MAX_RECOMMENDED_PACK_LENGTH: u64 = 16 << 20;
const MIN_RECOMMENDED_PACK_LENGTH: u64 = 256 << 10;

/// Packs in the median quota. Control messages and data channels per tab grow with this number.
const PACKS_PER_QUOTA: u64 = 256;

/// Bytes. Shorter packs hold about one segment, so playback needs a new channel for each.
const SMALL_PACK_LENGTH: u64 = 2 << 20;

/// Packs that fit in the median quota, at least, which bounds the space lost to fragmentation.
const MIN_PACKS_PER_QUOTA: u64 = 8;

/// Time between headroom samples, which is long enough to span several departures.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

/// Headroom samples from which the time to exhaustion is extrapolated.
const MIN_SAMPLE_COUNT: usize = 6;
const MAX_SAMPLE_COUNT: usize = 90;

/// Entries of the pack table whose lengths one tick may read from the catalog.
const LENGTH_LOOKUP_COUNT: usize = 128;

/// Share of the quotas that uploads leave free, so that a copy starts at once.
const REPAIR_RESERVE_PERCENT: u64 = 6;

/// The least share that extra replicas leave free. It holds the last replicas after a closure of 10%.
const MIN_FREE_PERCENT: u64 = 2;

pub(crate) struct Capacity {
    pub(crate) statistics: CapacityStatistics,
    pub(crate) mean_pack_length: u32,
    /// The free space is kept for the unarchived packs with one replica.
    pub(crate) is_space_reserved: bool,
    /// Some missing replicas do not fit, or the reserve is not free.
    pub(crate) is_space_low: bool,
    /// Packs of the mean length by which the direct tabs' free space is short of the reserve.
    pub(crate) reserve_deficit_count: u64,
    /// `CapacityStatistics::required_bytes` do not fit.
    pub(crate) is_catalog_too_large: bool,
    /// The headroom is negative only for as long as tabs that still have sessions are silent.
    pub(crate) is_deficit_temporary: bool,
    /// A tab has a replica that would give way to an upload.
    pub(crate) has_evictable_replica: bool,
    /// Replicas remain on tabs because the archives that have their packs do not back them.
    pub(crate) has_single_archive: bool,
    /// Every enrolled archive counts.
    pub(crate) are_archives_online: bool,
    /// See `SpaceModel::backing_archive_count`.
    backing_archive_count: Option<usize>,
    /// The total length of the catalog's packs at which the headroom would be 0.
    pub(crate) max_total_bytes: u64,
    /// `None` while a router or an enrolled archive is missing, which may have any pack.
    pub(crate) lost_packs: Option<LostPacks>,
    length_cursor: usize,
    samples: VecDeque<(Timestamp, f64)>,
}

impl Default for Capacity {
    fn default() -> Self {
        let recommended_pack_length = MAX_RECOMMENDED_PACK_LENGTH as u32;
        Self {
            statistics: CapacityStatistics { recommended_pack_length, ..Default::default() },
            mean_pack_length: recommended_pack_length,
            is_space_reserved: false,
            is_space_low: false,
            reserve_deficit_count: 0,
            is_catalog_too_large: false,
            is_deficit_temporary: false,
            has_evictable_replica: false,
            has_single_archive: false,
            are_archives_online: false,
            backing_archive_count: None,
            max_total_bytes: 0,
            lost_packs: None,
            length_cursor: 0,
            samples: VecDeque::new(),
        }
    }
}

impl Capacity {
    pub(crate) fn create_model<'a>(&self, deletions: &'a Deletions) -> SpaceModel<'a> {
        let Self { backing_archive_count, mean_pack_length, .. } = *self;
        SpaceModel { deletions, backing_archive_count, mean_pack_length }
    }

    pub(crate) fn update(&mut self, scope: &Scope, is_view_complete: bool) {
        let spaces = scope.list_loads().flat_map(|load| [load.direct, load.relay_only]);
        let quota_bytes: u64 = spaces.clone().map(|space| space.quota_bytes).sum();
        let free_bytes: u64 = spaces.clone().map(|space| space.free_bytes).sum();
        let totals = scope.catalog.get_totals();
        let subtract_reserve = |byte_count| byte_count / 100 * (100 - REPAIR_RESERVE_PERCENT);
        let usable_bytes = subtract_reserve(quota_bytes);
        let saved = scope.directory.get_packs().get_totals(PackState::Saved);
        let waived_bytes = u128::from(totals.pack_bytes) * u128::from(saved.waived_count)
            / u128::from(totals.pack_count.max(saved.waived_count).max(1));
        let required_bytes = totals.pack_bytes * REPLICA_COUNT as u64 - waived_bytes as u64;
        self.are_archives_online = scope.list_enrolled_archives().iter().all(Option::is_some);
        self.backing_archive_count = scope.list_backing_archives().map(|archives| archives.len());
        let evictable_bytes = scope.list_loads().map(|load| load.evictable_bytes).sum();
        self.has_evictable_replica = evictable_bytes > 0;
        // Archived packs make room for others. Those that are not backed keep their last replica,
        // or need space for it.
        let archived_bytes = estimate_archived_bytes(scope, 1);
        let backed_bytes = self
            .backing_archive_count
            .map_or(0, |count| estimate_archived_bytes(scope, count.min(2)));
        let last_bytes = archived_bytes.saturating_sub(backed_bytes);
        self.has_single_archive = last_bytes > 0;
        let lost_bytes = if is_view_complete && self.are_archives_online {
            let packs = self.lost_packs.get_or_insert_with(|| LostPacks::new(scope.directory));
            packs.examine_stripes(scope);
            packs.get_byte_count()
        } else {
            self.lost_packs = None;
            0
        };
        let replicated_bytes =
            totals.pack_bytes.saturating_sub(archived_bytes + lost_bytes) * REPLICA_COUNT as u64;
        let kept_bytes = replicated_bytes + last_bytes;
        let quotas = scope.list_loads().flat_map(|load| load.largest_quotas);
        // The challenges for an upload's evictions can pause a tab near its daily limit, whose
        // replicas then need other space. That is no reason to end an admitted upload.
        let low_volume_bytes: u64 =
            scope.list_loads().map(|load| load.low_volume_quota_bytes).sum();
        let lasting_bytes = quota_bytes.saturating_sub(low_volume_bytes);
        let placeable_quota_bytes = limit_to_distinct_tabs(lasting_bytes, quotas);
        let placeable_space_bytes = compute_placeable_space(
            free_bytes,
            evictable_bytes,
            &Vec::from_iter(scope.list_loads().flat_map(GatewayLoad::list_largest_spaces)),
        );
        // The first three bounds include the packs that are reserved or lack replicas.
        let headroom_bytes = (usable_bytes as i64 - kept_bytes as i64)
            .min(subtract_reserve(lasting_bytes).saturating_sub(kept_bytes) as i64)
            .min(subtract_reserve(placeable_quota_bytes).saturating_sub(replicated_bytes) as i64)
            .min(subtract_reserve(placeable_space_bytes) as i64);
        let silent_bytes = scope.list_loads().map(|load| load.silent_quota_bytes).sum();
        self.is_deficit_temporary =
            (-(subtract_reserve(silent_bytes) as i64)..0).contains(&headroom_bytes);
        self.max_total_bytes =
            totals.pack_bytes.saturating_add_signed(headroom_bytes / REPLICA_COUNT as i64);
        self.is_catalog_too_large = required_bytes > usable_bytes;
        let recommended_pack_length =
            recommend_pack_length(scope.list_loads().map(|load| load.median_quota_bytes));
        self.statistics = CapacityStatistics {
            quota_bytes,
            relay_only_quota_bytes: scope
                .list_loads()
                .map(|load| load.relay_only.quota_bytes)
                .sum(),
            free_bytes,
            open_tab_count: spaces.map(|space| space.open_tab_count).sum(),
            required_bytes,
            headroom_bytes,
            exhaustion_s: self.estimate_exhaustion(scope.now, headroom_bytes, usable_bytes),
            recommended_pack_length,
        };
        let mean_length = totals.pack_bytes.checked_div(totals.pack_count);
        self.mean_pack_length =
            mean_length.map_or(recommended_pack_length, |mean| mean as u32).max(1);

        let endangered_count = saved.counts_by_replica_count[1] - saved.archived_counts[1];
        let sum_direct = |get_count: fn(&Space) -> u64| {
            scope.list_loads().map(|load| get_count(&load.direct)).sum::<u64>()
        };
        let free_pack_count = sum_direct(|space| space.free_pack_count);
        // The factor allows for free space that is on a pack's own holder, or too short for it.
        self.is_space_reserved = free_pack_count < 4 * endangered_count;
        let largest_quotas = scope.list_loads().flat_map(|load| load.largest_quotas);
        let reserve_bytes = compute_free_reserve(
            sum_direct(|space| space.quota_bytes),
            merge_largest(LargestSizes::default(), largest_quotas),
        );
        self.reserve_deficit_count =
            (reserve_bytes / u64::from(self.mean_pack_length)).saturating_sub(free_pack_count);
        self.is_space_low =
            self.reserve_deficit_count > 0 || free_pack_count < saved.missing_replica_count;
    }

    /// Reads further pack lengths while `estimate_archived_bytes` is inexact: the packs of unknown
    /// length differ in their numbers of archives.
    pub(crate) fn load_pack_lengths(&mut self, scope: &mut Scope) {
        let saved = scope.directory.get_packs().get_totals(PackState::Saved);
        let [unknown_count, archived_counts @ ..] = [0, 1, 2].map(|archive_count| {
            let known = saved.known_lengths[archive_count..].iter();
            saved.count_archived(archive_count) - known.map(|part| part.pack_count).sum::<u64>()
        });
        if archived_counts.iter().all(|count| [0, unknown_count].contains(count)) {
            return;
        }
        for serial in scope
            .directory
            .get_packs()
            .list_unknown_lengths(self.length_cursor, LENGTH_LOOKUP_COUNT)
        {
            if let Some(pack) = scope.catalog.get_pack(serial).to_pack_ref() {
                scope.directory.set_pack_length(serial, pack.length);
            }
        }
        self.length_cursor = self.length_cursor.wrapping_add(LENGTH_LOOKUP_COUNT);
    }

    /// Extrapolates the headroom's share of `usable_bytes`, which departures lower only as far as
    /// the tabs must keep packs.
    fn estimate_exhaustion(
        &mut self,
        now: Timestamp,
        headroom_bytes: i64,
        usable_bytes: u64,
    ) -> Option<u64> {
        let headroom_ratio = headroom_bytes as f64 / usable_bytes as f64;
        if usable_bytes == 0 {
            self.samples.clear();
        } else if self.samples.back().is_none_or(|(time, _)| now - *time >= SAMPLE_INTERVAL) {
            self.samples.push_back((now, headroom_ratio));
            if self.samples.len() > MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
        }
        if headroom_bytes < 0 {
            return Some(0);
        }
        let (start, start_ratio) = *self.samples.front()?;
        let decline_per_s = (start_ratio - headroom_ratio) / (now - start).as_secs_f64();
        (self.samples.len() >= MIN_SAMPLE_COUNT && decline_per_s > 0.0)
            .then(|| (headroom_ratio / decline_per_s) as u64)
    }
}

/// The largest sizes of single tabs in bytes, in descending order.
type LargestSizes = [u64; REPLICA_COUNT];

pub(crate) fn merge_largest(
    mut largest: LargestSizes,
    sizes: impl IntoIterator<Item = u64>,
) -> LargestSizes {
    for mut size in sizes {
        for kept in &mut largest {
            (*kept, size) = (size.max(*kept), size.min(*kept));
        }
    }
    largest
}

/// Returns the bytes that extra replicas leave free: enough for the departure of the largest tabs.
/// Beyond that, a spare replica saves more than free space does (journal/replica-value.md).
fn compute_free_reserve(quota_bytes: u64, largest_quotas: LargestSizes) -> u64 {
    let [min_bytes, max_bytes] =
        [MIN_FREE_PERCENT, REPAIR_RESERVE_PERCENT].map(|percent| quota_bytes / 100 * percent);
    largest_quotas.iter().sum::<u64>().clamp(min_bytes, max_bytes)
}

/// Returns the part of `total_bytes` that is used when fewer than `REPLICA_COUNT` tabs have space
/// left, if all tabs fill at the same rate. Placement does not save small tabs for last, so no tab
/// counts for more than the smallest of the `REPLICA_COUNT` largest.
fn limit_to_distinct_tabs(total_bytes: u64, sizes: impl Iterator<Item = u64>) -> u64 {
    let [larger @ .., max_size] = merge_largest(LargestSizes::default(), sizes);
    total_bytes.saturating_sub(larger.iter().map(|size| size - max_size).sum())
}

/// Returns the part of the tabs' `free_bytes` and `evictable_bytes` that holds replicas on distinct
/// tabs. Nothing is evicted while enough tabs have free space, so evictions can be combined only with
/// what remains of it. `largest` has at least the `REPLICA_COUNT` tabs with the most of each.
fn compute_placeable_space(free_bytes: u64, evictable_bytes: u64, largest: &[TabSpace]) -> u64 {
    let free_sizes = largest.iter().map(|tab| tab.free_bytes);
    let [.., max_used_bytes] = merge_largest(LargestSizes::default(), free_sizes.clone());
    let used_bytes = limit_to_distinct_tabs(free_bytes, free_sizes);
    let remaining_sizes = largest
        .iter()
        .map(|tab| tab.evictable_bytes + tab.free_bytes.saturating_sub(max_used_bytes));
    used_bytes + limit_to_distinct_tabs(free_bytes - used_bytes + evictable_bytes, remaining_sizes)
}

/// Returns the length of the saved packs that at least `archive_count` archives have, for an
/// `archive_count` of 1 or 2. Packs of unknown length count at the mean of those packs alone.
fn estimate_archived_bytes(scope: &Scope, archive_count: usize) -> u64 {
    let sum_lengths = |parts: &[LengthTotals]| {
        let counts = parts.iter().map(|part| part.pack_count);
        (counts.sum::<u64>(), parts.iter().map(|part| part.byte_count).sum::<u64>())
    };
    let [saved, unsaved] = [PackState::Saved, PackState::Unsaved]
        .map(|state| scope.directory.get_packs().get_totals(state));
    let (known_count, known_bytes) =
        sum_lengths([saved.known_lengths, unsaved.known_lengths].as_flattened());
    let (exact_count, exact_bytes) = sum_lengths(&saved.known_lengths[archive_count..]);
    let totals = scope.catalog.get_totals();
    let estimated_bytes = u128::from(totals.pack_bytes.saturating_sub(known_bytes))
        * u128::from(saved.count_archived(archive_count) - exact_count)
        / u128::from(totals.pack_count.saturating_sub(known_count).max(1));
    exact_bytes + estimated_bytes as u64
}

/// Returns the target pack length for tabs with the given quotas in bytes.
///
/// It is a power of two, so that concurrent uploaders of one file almost always agree.
pub fn recommend_pack_length(quotas: impl IntoIterator<Item = u64>) -> u32 {
    let mut quotas: Vec<_> = quotas.into_iter().filter(|quota| *quota > 0).collect();
    quotas.sort_unstable();
    let quota = quotas.get(quotas.len() / 2).copied().unwrap_or(u64::MAX);
    let length = (quota / PACKS_PER_QUOTA).max(SMALL_PACK_LENGTH).min(quota / MIN_PACKS_PER_QUOTA);
    1 << length.clamp(MIN_RECOMMENDED_PACK_LENGTH, MAX_RECOMMENDED_PACK_LENGTH).ilog2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_reserve_holds_three_tabs_within_its_bounds() {
        let reserves = [10, 100, 1000].map(|count| compute_free_reserve(100 * count, [100; _]));
        assert_eq!(reserves, [60, 300, 2000]);
    }

    #[test]
    fn evictions_are_combined_only_with_the_free_space_that_remains() {
        let cases: [(&[(u64, u64)], u64); 4] = [
            (&[(30, 0), (30, 0), (30, 0), (0, 30), (0, 30)], 90),
            (&[(30, 0), (30, 0), (0, 30)], 90),
            (&[(50, 0), (10, 0), (10, 0), (0, 20), (0, 20)], 90),
            (&[(0, 0), (0, 0), (0, 0), (0, 40), (0, 40)], 0),
        ];
        for (sizes, expected) in cases {
            let tab = blindcast_format::PeerId([0; _]);
            let tabs = Vec::from_iter(sizes.iter().map(|&(free_bytes, evictable_bytes)| {
                TabSpace { tab, free_bytes, evictable_bytes }
            }));
            let (free_bytes, evictable_bytes) =
                (sizes.iter().map(|size| size.0).sum(), sizes.iter().map(|size| size.1).sum());
            assert_eq!(
                compute_placeable_space(free_bytes, evictable_bytes, &tabs),
                expected,
                "{sizes:?}"
            );
        }
    }

    #[test]
    fn placeable_space_limits_each_tab_to_the_third_largest() {
        let cases: [(&[u64], u64); 7] = [
            (&[], 0),
            (&[50, 50], 0),
            (&[1, 50, 50], 3),
            (&[4, 90, 4, 4], 16),
            (&[5, 1, 5, 1], 4),
            (&[5, 5, 5, 5], 20),
            (&[4, 5, 6, 3], 15),
        ];
        for (sizes, expected) in cases {
            let gateways = sizes.chunks(3).map(|tabs| merge_largest([0; _], tabs.iter().copied()));
            assert_eq!(
                limit_to_distinct_tabs(sizes.iter().sum(), gateways.flatten()),
                expected,
                "{sizes:?}"
            );
        }
    }
}
