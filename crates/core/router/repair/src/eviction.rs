//! Chooses the replicas that give way to more valuable copies, or to the reserve of free space.
//!
//! A replica is worth the risk of its pack without it. The gate in `audit` decides whether it is deleted.

use std::{cell::OnceCell, collections::VecDeque, time::Duration};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{
    Timestamp,
    mesh::{Exclusion, GatewayRequest, Risk, TabRecord},
    storage::REPLICA_COUNT,
};
use blindcast_router_audit::{Cause, Deletions, MAX_DELETION_COUNT, Plan, needs_cleanup};
use blindcast_router_directory::{
    ENDANGERED_RISK, EVICTION_FACTOR, PARTITION_COUNT, PackState, RESERVE_RISK, SINGLE_DISK_RISK,
    Scope, UPLOAD_RISK, create_source,
};
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;

use crate::{
    capacity::Capacity,
    coordinator::{Coordinator, SpaceRequest},
    sources::{count_corrupt_replicas, is_lost},
};

/// Packs among which one second's evictions are chosen, whatever the size of the catalog.
const EVICTION_SAMPLE_COUNT: usize = 4096;

/// Last replicas on tabs that one coordinator evicts per second. The archives read each one whole.
const MAX_LAST_EVICTION_COUNT: usize = 8;

/// Time for which a last replica finds no space before replicas of unarchived packs are evicted.
const UNARCHIVED_EVICTION_DELAY: Duration = Duration::from_secs(3);

/// An item with its value.
type Valued<T> = (Risk, T);

/// The pack of a copy that needs space, or `None` for the reserve.
type Request = Valued<Option<PackRef>>;

/// A replica that may give way.
struct Candidate {
    serial: PackSerial,
    /// The holder of a replica that does not count. The gate chooses among the counted ones.
    excluded_holder: Option<TabRecord>,
    /// The plan that depends on no request. Hundreds of requests may try one candidate.
    plan: OnceCell<Option<Plan>>,
}

#[derive(Default)]
pub(crate) struct Evictor {
    /// When an endangered pack first found no space, after the previous eviction for one.
    shortage_start: Option<Timestamp>,
}

impl Evictor {
    /// Starts at most one eviction for each waiting copy, beyond the `deletion_count` that have started.
    pub(crate) fn evict_replicas(
        &mut self,
        scope: &mut Scope,
        coordinator: &mut Coordinator,
        capacity: &Capacity,
        deletions: &mut Deletions,
        deletion_count: usize,
    ) {
        let mut requests = self.list_requests(scope, coordinator, capacity, deletion_count);
        let has_evictable = capacity.has_evictable_replica || scope.directory.has_extra_replica();
        requests.retain(|(risk, _)| has_evictable || *risk > UPLOAD_RISK);
        if requests.is_empty() {
            return;
        }
        // An upload reports its packs' replicas as saved until it releases its lease, unless it lost
        // its booking meanwhile.
        let Some(leased_serials) = scope.catalog.list_booked_serials() else { return };
        let (mut evicted_serials, mut last_count) = (FxHashSet::default(), 0);
        // Several evictions of short packs rarely meet on one tab, and a last replica cannot wait for that.
        let urgent_packs = requests.iter().filter(|(risk, _)| *risk > UPLOAD_RISK);
        let urgent_length = urgent_packs.filter_map(|(_, pack)| Some(pack.as_ref()?.length)).max();
        // With few packs, the last holders of this coordinator's may all be of no use.
        for is_exhaustive in [false, true] {
            let sample = sample_packs(scope, is_exhaustive || urgent_length.is_some()).into_iter();
            let is_spared = |serial: &PackSerial| {
                evicted_serials.contains(serial)
                    || (scope.directory.get_pack(*serial).state != PackState::Unsaved
                        && (coordinator.is_pinned(*serial) || leased_serials.contains(serial)))
            };
            let candidates = (sample.filter(|serial| !is_spared(serial))).filter_map(|serial| {
                find_candidate(scope, coordinator, capacity, deletions, serial)
            });
            let mut candidates = Vec::from_iter(candidates);
            // Among values of one magnitude, space is of most use on the tabs that are likely to stay.
            candidates.sort_by_cached_key(|(value, candidate)| {
                let holder = candidate.excluded_holder.as_ref();
                let arrival = holder.and_then(|holder| scope.directory.get_arrival_time(holder));
                let get_length =
                    || Some(scope.catalog.get_pack(candidate.serial).to_pack_ref()?.length);
                let missing_bytes =
                    urgent_length.map(|length| length.saturating_sub(get_length().unwrap_or(0)));
                // Lengths that differ by less than a quarter count as equal.
                let shortness =
                    missing_bytes.zip(urgent_length).map(|(missing, length)| 4 * missing / length);
                (value.0.checked_ilog10(), shortness, arrival, *value)
            });
            let plan_eviction = |request: &Request, candidate: &Candidate| {
                plan_eviction(scope, deletions, request, candidate, is_exhaustive)
            };
            for ((waiting_risk, waiting_pack), plan) in
                select_evictions(&mut requests, candidates, plan_eviction)
            {
                last_count += usize::from(plan.is_last());
                if !plan.is_last() || last_count <= MAX_LAST_EVICTION_COUNT {
                    evicted_serials.insert(plan.serial);
                    let cause = waiting_pack.map_or(Cause::Cleanup, |waiting_pack| {
                        Cause::Eviction { waiting_pack, waiting_risk }
                    });
                    deletions.start_deletion(scope, plan, cause);
                }
            }
            requests.retain(|(_, pack)| pack.is_some());
            requests.truncate(MAX_LAST_EVICTION_COUNT);
            // Another coordinator would copy its pack again, unless that is beyond its target.
            let minor_requests = requests.iter_mut().filter(|(risk, _)| *risk < SINGLE_DISK_RISK);
            minor_requests.for_each(|(risk, _)| *risk = RESERVE_RISK);
            if requests.is_empty() {
                return;
            }
        }
        let requests = requests.into_iter().filter_map(|(risk, pack)| Some((risk, pack?)));
        evict_damaged_replicas(scope, requests.collect());
    }

    /// Returns the requests that this scan serves, the most valuable first.
    fn list_requests(
        &mut self,
        scope: &Scope,
        coordinator: &mut Coordinator,
        capacity: &Capacity,
        deletion_count: usize,
    ) -> Vec<Request> {
        let (now, copies) = (scope.now, coordinator.space.take_requests(scope.now));
        let has_shortage = copies.first().is_some_and(|(risk, _)| *risk > UPLOAD_RISK);
        self.shortage_start = self.shortage_start.or(has_shortage.then_some(now));
        let is_due = self.shortage_start.take_if(|start| now - *start >= UNARCHIVED_EVICTION_DELAY);
        let max_risk = if is_due.is_some() { Risk(u64::MAX) } else { UPLOAD_RISK };
        let router_count = scope.partitions.get_router_count().max(1);
        // The loads show an eviction up to two scans later.
        let reserve_count = (capacity.reserve_deficit_count as usize).div_ceil(2 * router_count);
        let copies = copies.into_iter().map(|(risk, pack)| (risk.min(max_risk), Some(pack)));
        let requests = copies.chain(std::iter::repeat_n((RESERVE_RISK, None), reserve_count));
        // A tab refills at most about one replica per scan.
        let max_count = (scope.directory.get_tab_count() / router_count)
            .clamp(MAX_LAST_EVICTION_COUNT, MAX_DELETION_COUNT);
        let mut requests = Vec::from_iter(requests.take(max_count));
        requests.truncate(requests.len().saturating_sub(deletion_count));
        requests
    }
}

/// Returns the least valuable replica of the pack, unless the gate would never delete it.
fn find_candidate(
    scope: &Scope,
    coordinator: &Coordinator,
    capacity: &Capacity,
    deletions: &Deletions,
    serial: PackSerial,
) -> Option<Valued<Candidate>> {
    let directory = &*scope.directory;
    let entry = directory.get_pack(serial);
    let (replica_count, is_unsaved) =
        (entry.get_replica_count(), entry.state == PackState::Unsaved);
    let excluded = directory.list_excluded(serial).filter(|(holder, reason)| {
        holder.is_responsive
            && !holder.is_archive
            && !needs_cleanup(holder, *reason)
            && !deletions.is_refusing(holder.address.id)
    });
    let excluded = Vec::from_iter(excluded);
    let first_excluded = excluded.iter().min_by_key(|(holder, reason)| {
        (*reason == Exclusion::Spare, !holder.is_direct, directory.get_arrival_time(holder))
    });
    if let Some((&holder, _)) = first_excluded.copied()
        && replica_count >= directory.get_sufficient_count(serial)
    {
        let value = directory.compute_risk(serial, replica_count + excluded.len() - 1);
        return Some((
            value,
            Candidate { serial, excluded_holder: Some(holder), plan: OnceCell::new() },
        ));
    }
    let value = match (replica_count, entry.health.archive_count) {
        // The sample may predate a departure.
        (0, _) => return None,
        // The uploader would have to send the pack again.
        (1, 0) if is_unsaved => UPLOAD_RISK,
        // Less than a saved pack's third replica, and too much to give way to another upload.
        _ if is_unsaved => Risk(UPLOAD_RISK.0 / 3 + u64::from(replica_count < REPLICA_COUNT)),
        (1, 0) => return None,
        (1, 1) if !capacity.has_bucket => return None,
        // No viewer reads a parity pack.
        (2, 0) if is_parity(scope, serial) => Risk(ENDANGERED_RISK.0 - 1),
        _ => directory.compute_risk(serial, replica_count - 1),
    };
    let value = value.max(coordinator.space.get_backfill_risk(serial));
    Some((value, Candidate { serial, excluded_holder: None, plan: OnceCell::new() }))
}

fn is_parity(scope: &Scope, serial: PackSerial) -> bool {
    matches!(scope.catalog.get_pack(serial), PackStatus::Live(live) if live.is_parity)
}

/// Returns the plan to evict `candidate` from a tab whose space `request` can use. The search
/// `is_exhaustive` if an archived pack may lose another replica than its last, which needs more evidence.
fn plan_eviction(
    scope: &Scope,
    deletions: &Deletions,
    request: &Request,
    candidate: &Candidate,
    is_exhaustive: bool,
) -> Option<Plan> {
    let is_target = |target: &TabRecord| is_useful(scope, request, target);
    let Candidate { serial, excluded_holder, plan } = candidate;
    if excluded_holder.is_none() && is_exhaustive && request.0 >= SINGLE_DISK_RISK {
        return deletions.plan_eviction(scope, *serial, is_target);
    }
    let plan = plan.get_or_init(|| match excluded_holder {
        Some(holder) => deletions.plan_excluded_eviction(scope.directory, *serial, holder),
        None => deletions.plan_eviction(scope, *serial, |_| true),
    });
    plan.as_ref().filter(|plan| plan.targets.iter().all(is_target)).cloned()
}

/// Returns whether `request` could use space on `target`. Routers relay no copy of an archived pack
/// while space is short.
fn is_useful(scope: &Scope, &(risk, waiting): &Request, target: &TabRecord) -> bool {
    waiting.is_none_or(|pack| !scope.directory.is_holder(target.address.id, pack.serial))
        && (target.is_direct || risk >= SINGLE_DISK_RISK)
}

/// Orders the eviction of one of a lost pack's three corrupt replicas for each endangered one of
/// `requests`. Its tab refuses if the other two lack one of its blocks.
fn evict_damaged_replicas(scope: &mut Scope, requests: Vec<SpaceRequest>) {
    let directory = &*scope.directory;
    let mut serials = Vec::from_iter(directory.list_excluded_serials().filter(|serial| {
        is_lost(directory, *serial)
            && usize::from(count_corrupt_replicas(directory, *serial)) >= REPLICA_COUNT
    }));
    serials.shuffle(scope.random);
    let requests = requests.into_iter().filter(|(risk, _)| *risk >= ENDANGERED_RISK);
    for (request, serial) in requests.zip(serials) {
        let corrupt = (scope.directory.list_excluded(serial))
            .filter(|(holder, reason)| holder.is_reliable() && *reason == Exclusion::Corrupt);
        let mut holders = Vec::from_iter(corrupt.map(|(holder, _)| *holder));
        holders.shuffle(scope.random);
        let is_target = |holder: &mut TabRecord| {
            holder.is_counted() && is_useful(scope, &(request.0, Some(request.1)), holder)
        };
        let target = holders.extract_if(.., is_target).next();
        let (pack, waiting_pack) = (scope.catalog.get_pack(serial).to_pack_ref(), request.1);
        if let (Some(TabRecord { address, .. }), [first, second, ..], Some(pack)) =
            (target, &holders[..], pack)
        {
            let (tab, sources) = (address.id, Box::new([first, second].map(create_source)));
            let request = GatewayRequest::EvictDamaged { tab, pack, sources, waiting_pack };
            scope.send_request(address.gateway, request);
        }
    }
}

/// Returns the packs with a replica of some random partitions, which are this router's unless
/// `allows_foreign`. Each partition spans the catalog evenly.
fn sample_packs(scope: &mut Scope, allows_foreign: bool) -> Vec<PackSerial> {
    let is_selected = |index: &u64| allows_foreign || scope.partitions.is_own(PackSerial(*index));
    let mut indices: Vec<_> = (0..PARTITION_COUNT).filter(is_selected).collect();
    indices.shuffle(scope.random);
    let mut sample = Vec::new();
    while sample.len() < EVICTION_SAMPLE_COUNT
        && let Some(index) = indices.pop()
    {
        let packs = scope.directory.get_packs().list_residue_class(index, PARTITION_COUNT);
        let packs = packs
            .filter(|(_, entry)| entry.state != PackState::Absent && entry.get_replica_count() > 0);
        sample.extend(packs.map(|(serial, _)| serial));
    }
    // Equal values are evicted at random, because one deletion may free space on an unsuitable tab.
    sample.shuffle(scope.random);
    sample
}

/// Removes from `waiting` the requests for which one of `candidates` gives way, and returns each with
/// the result of `plan`. Both are in the order of preference.
fn select_evictions<W: Copy, T, P>(
    waiting: &mut Vec<Valued<W>>,
    candidates: Vec<Valued<T>>,
    plan: impl Fn(&Valued<W>, &T) -> Option<P>,
) -> Vec<(Valued<W>, P)> {
    let (mut candidates, mut selected) = (VecDeque::from(candidates), Vec::new());
    waiting.retain(|request| {
        let cheaper = (candidates.iter().enumerate())
            .filter(|(_, (value, _))| request.0.0 >= EVICTION_FACTOR * value.0);
        let mut plans =
            cheaper.filter_map(|(index, (_, replica))| Some((index, plan(request, replica)?)));
        let Some((index, plan)) = plans.next() else { return true };
        candidates.remove(index);
        selected.push((*request, plan));
        false
    });
    selected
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
                    (0..random.random_range(0..20)).map(|_| Risk(1 << random.random_range(0..12))),
                )
            });
            let select = |waiting: &[Risk], stored: &[Risk]| {
                let [mut waiting, mut stored] = [waiting, stored]
                    .map(|values| Vec::from_iter(values.iter().copied().zip(0usize..)));
                waiting.sort_by(|left, right| right.cmp(left));
                stored.sort();
                let pairs = select_evictions(&mut waiting, stored, |_, index| Some(*index));
                Vec::from_iter(pairs.into_iter().map(|((value, _), index)| (value, index)))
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
