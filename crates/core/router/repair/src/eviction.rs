//! Chooses the replicas that give way to more valuable copies, or to the reserve of free space.
//!
//! `evictable` says what each replica is worth. The gate in `audit` decides whether it is deleted.

use std::{cell::OnceCell, cmp::Reverse, collections::VecDeque, time::Duration};

use blindcast_format::PackSerial;
use blindcast_protocol::{
    Timestamp,
    mesh::{Exclusion, GatewayRequest, Risk, TabRecord},
    storage::REPLICA_COUNT,
};
use blindcast_router_audit::{Cause, Deletions, MAX_DELETION_COUNT, Plan};
use blindcast_router_directory::{
    ENDANGERED_RISK, PARTITION_COUNT, PackState, RESERVE_RISK, SINGLE_DISK_RISK, Scope,
    UPLOAD_RISK, create_source, mix_bits,
};
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;

use crate::{
    blocked_uploads::BlockedUploads,
    capacity::Capacity,
    compaction::join_gaps,
    coordinator::{Coordinator, SpaceRequest, WaitingCopy},
    evictable::{Position, SpaceModel, is_outvalued},
    moves::Moves,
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

/// A copy that needs space, or `None` for the reserve.
type Request = Valued<Option<WaitingCopy>>;

/// The candidates of one attempt to serve the requests. Each pass gets those that remain.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    LastReplicas,
    /// With few packs, the last holders of this coordinator's may all be of no use.
    AllReplicas,
    BlockedUploads,
}

/// A replica that may give way.
struct Candidate {
    serial: PackSerial,
    position: Position,
    /// The holder of an excluded replica, and the reason. The gate knows that of a counted one.
    exclusion: Option<(TabRecord, Exclusion)>,
    /// Hundreds of requests may try one candidate.
    plan: OnceCell<Option<Plan>>,
}

#[derive(Default)]
pub(crate) struct Evictor {
    /// When an endangered pack first found no space, after the previous eviction for one.
    shortage_start: Option<Timestamp>,
    moves: Moves,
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
        let waiting_packs = requests.iter().filter_map(|(_, copy)| Some(copy.as_ref()?.pack));
        self.moves.start_moves(scope, waiting_packs.collect());
        requests.retain(|(risk, _)| capacity.has_evictable_replica || *risk > UPLOAD_RISK);
        if requests.is_empty() {
            return;
        }
        // An upload reports its packs' replicas as saved until it releases its lease, unless it lost
        // its booking meanwhile.
        let Some(leased_serials) = scope.catalog.list_booked_serials() else { return };
        let (mut evicted_serials, mut last_count) = (FxHashSet::default(), 0);
        // Several evictions of short packs rarely meet on one tab, and a last replica cannot wait for that.
        let urgent_packs = requests.iter().filter(|(risk, _)| *risk > UPLOAD_RISK);
        let urgent_length =
            urgent_packs.filter_map(|(_, copy)| Some(copy.as_ref()?.pack.length)).max();
        for pass in [Pass::LastReplicas, Pass::AllReplicas, Pass::BlockedUploads] {
            let is_exhaustive = pass != Pass::LastReplicas;
            let max_risk = requests.iter().map(|(risk, _)| *risk).max().unwrap_or_default();
            let blocked_uploads =
                (pass == Pass::BlockedUploads).then(|| BlockedUploads::new(scope, &leased_serials));
            let sample = match &blocked_uploads {
                Some(uploads) => uploads.sample_yielding_packs(scope, EVICTION_SAMPLE_COUNT),
                None => sample_packs(scope, is_exhaustive || urgent_length.is_some()),
            };
            let sample = sample.into_iter();
            let is_spared = |serial: &PackSerial| {
                blocked_uploads.is_none()
                    && scope.directory.get_pack(*serial).state != PackState::Unsaved
                    && (coordinator.is_pinned(*serial) || leased_serials.contains(serial))
            };
            let model = capacity.create_model(deletions);
            let candidates = (sample.filter(|serial| !is_spared(serial))).flat_map(|serial| {
                list_candidates(scope, coordinator, model, serial, is_exhaustive)
            });
            let mut candidates =
                Vec::from_iter(candidates.filter(|(value, _)| is_outvalued(*value, max_risk)));
            candidates
                .sort_by_cached_key(|candidate| rank_candidate(scope, candidate, urgent_length));
            let plan_eviction = |request: &Request, candidate: &Candidate| {
                let has_precedence = |uploads: &BlockedUploads| {
                    request
                        .1
                        .is_some_and(|copy| uploads.precedes(copy.pack.serial, candidate.serial))
                };
                (blocked_uploads.as_ref().is_none_or(has_precedence))
                    .then(|| plan_eviction(scope, deletions, request, candidate))?
                    .filter(|plan| evicted_serials.insert(plan.serial))
            };
            for ((waiting_risk, waiting_copy), plan) in
                select_evictions(&mut requests, candidates, plan_eviction)
            {
                last_count += usize::from(plan.is_last());
                if !plan.is_last() || last_count <= MAX_LAST_EVICTION_COUNT {
                    let cause = waiting_copy.map_or(Cause::Cleanup, |copy| Cause::Eviction {
                        waiting_pack: copy.pack,
                        waiting_risk,
                    });
                    deletions.start_deletion(scope, plan, cause);
                }
            }
            requests.retain(|(_, copy)| copy.is_some());
            requests.truncate(MAX_LAST_EVICTION_COUNT);
            // Another coordinator would copy its pack again, unless that is beyond its target.
            let minor_requests = requests.iter_mut().filter(|(risk, _)| *risk < SINGLE_DISK_RISK);
            minor_requests.for_each(|(risk, _)| *risk = RESERVE_RISK);
            if requests.is_empty() {
                return;
            }
        }
        let requests = requests.into_iter().filter_map(|(risk, copy)| Some((risk, copy?)));
        let requests = Vec::from_iter(requests);
        if let Some((_, copy)) = requests.iter().find(|(risk, _)| *risk >= ENDANGERED_RISK) {
            join_gaps(scope, deletions, copy.pack);
        }
        evict_damaged_replicas(scope, requests);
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
        let has_shortage = copies.iter().any(|(risk, _)| *risk > UPLOAD_RISK);
        self.shortage_start = self.shortage_start.or(has_shortage.then_some(now));
        let is_due = self.shortage_start.take_if(|start| now - *start >= UNARCHIVED_EVICTION_DELAY);
        let max_risk = if is_due.is_some() { Risk(u64::MAX) } else { UPLOAD_RISK };
        let router_count = scope.partitions.get_router_count().max(1);
        // The loads show an eviction up to two scans later.
        let reserve_count = (capacity.reserve_deficit_count as usize).div_ceil(2 * router_count);
        let copies = copies.into_iter().map(|(risk, copy)| (risk.min(max_risk), Some(copy)));
        let requests = copies.chain(std::iter::repeat_n((RESERVE_RISK, None), reserve_count));
        // A tab refills at most about one replica per scan.
        let max_count = (scope.directory.get_tab_count() / router_count)
            .clamp(MAX_LAST_EVICTION_COUNT, MAX_DELETION_COUNT);
        let mut requests = Vec::from_iter(requests.take(max_count));
        requests.truncate(requests.len().saturating_sub(deletion_count));
        requests
    }
}

/// Returns the pack's excluded replicas, and its last counted one or, if `is_exhaustive`, all of those.
fn list_candidates<'a>(
    scope: &'a Scope,
    coordinator: &'a Coordinator,
    model: SpaceModel<'a>,
    serial: PackSerial,
    is_exhaustive: bool,
) -> impl Iterator<Item = Valued<Candidate>> {
    let replica_count = scope.directory.get_pack(serial).get_replica_count();
    let first_index = if is_exhaustive { 0 } else { replica_count.saturating_sub(1) };
    let excluded = (model.list_excluded_holders(scope, serial))
        .map(|(holder, reason)| (Position::Excluded, Some((*holder, reason))));
    let counted = (first_index..replica_count).map(|index| (Position::Counted(index), None));
    excluded.chain(counted).filter_map(move |(position, exclusion)| {
        let mut value = model.value_replica(scope, serial, position)?;
        if exclusion.is_none() {
            value = value.max(coordinator.space.get_backfill_risk(serial));
        }
        Some((value, Candidate { serial, position, exclusion, plan: OnceCell::new() }))
    })
}

/// Returns the key by which candidates give way. `urgent_length` is that of the longest endangered pack.
fn rank_candidate(
    scope: &Scope,
    (value, candidate): &Valued<Candidate>,
    urgent_length: Option<u32>,
) -> impl Ord + use<> {
    let (directory, serial) = (&*scope.directory, candidate.serial);
    // Lengths that differ by less than a quarter count as equal.
    let shortness = urgent_length.map(|urgent_length| {
        let length = scope.catalog.get_pack(serial).to_pack_ref().map_or(0, |pack| pack.length);
        4 * urgent_length.saturating_sub(length) / urgent_length
    });
    // A replica that is not the last in the order needs more evidence.
    let later_count = match candidate.position {
        Position::Counted(index) => directory.get_pack(serial).get_replica_count() - index - 1,
        Position::Excluded => 0,
    };
    // A spare replica counts in place of an evicted one without a copy.
    let is_replaced = directory.list_spare_holders(serial).next().is_some()
        && candidate.exclusion.is_none_or(|(_, reason)| reason != Exclusion::Spare);
    // Among values of one magnitude, space is of most use on the tabs that are likely to stay.
    let arrival = candidate.exclusion.and_then(|(holder, _)| directory.get_arrival_time(&holder));
    (value.0.checked_ilog10(), later_count, shortness, Reverse(is_replaced), arrival, *value)
}

/// Returns the plan to evict `candidate`, if `request` can use the space on its tab.
fn plan_eviction(
    scope: &Scope,
    deletions: &Deletions,
    request: &Request,
    Candidate { serial, position, exclusion, plan }: &Candidate,
) -> Option<Plan> {
    let plan = plan.get_or_init(|| match *position {
        Position::Counted(index) => deletions.plan_eviction(scope, *serial, index),
        Position::Excluded => {
            deletions.plan_excluded_eviction(scope.directory, *serial, &exclusion.as_ref()?.0)
        }
    });
    let is_target = |target: &TabRecord| {
        let own_length = scope.directory.get_pack(*serial).get_length().unwrap_or(0);
        is_useful(scope, request, target)
            && (request.1.is_some() || target.max_refill_length >= own_length)
            && !deletions.is_refusing(target.address.id)
    };
    // Nothing that a holder merely states or refuses lets it be skipped, or two dishonest holders
    // could have the honest one's replica evicted.
    let is_skippable = |holder: &TabRecord| {
        // Concurrent evictions of the second and the third replica cancel each other, and would again.
        mix_bits(scope.now.0 ^ serial.0) & 1 == 0
            && request.1.is_some_and(|copy| copy.is_redundant_on(scope, holder))
    };
    (plan.as_ref())
        .filter(|plan| {
            plan.targets.iter().all(is_target) && plan.skipped_holders.iter().all(is_skippable)
        })
        .cloned()
}

/// Returns whether `request` could use space on `target`. Routers relay no copy of an archived pack
/// while space is short.
fn is_useful(scope: &Scope, &(risk, copy): &Request, target: &TabRecord) -> bool {
    target.max_refill_length >= copy.map_or(1, |copy| copy.pack.length)
        && copy.is_none_or(|copy| !copy.is_redundant_on(scope, target))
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
    let requests =
        requests.into_iter().filter(|(risk, copy)| *risk >= ENDANGERED_RISK && !copy.needs_domain);
    for (request, serial) in requests.zip(serials) {
        let corrupt = (scope.directory.list_excluded(serial))
            .filter(|(holder, reason)| holder.is_reliable() && *reason == Exclusion::Corrupt);
        let mut holders = Vec::from_iter(corrupt.map(|(holder, _)| *holder));
        holders.shuffle(scope.random);
        let is_target = |holder: &mut TabRecord| {
            holder.is_counted() && is_useful(scope, &(request.0, Some(request.1)), holder)
        };
        let target = holders.extract_if(.., is_target).next();
        let (pack, waiting_pack) = (scope.catalog.get_pack(serial).to_pack_ref(), request.1.pack);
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
    mut plan: impl FnMut(&Valued<W>, &T) -> Option<P>,
) -> Vec<(Valued<W>, P)> {
    let (mut candidates, mut selected) = (VecDeque::from(candidates), Vec::new());
    waiting.retain(|request| {
        let cheaper = (candidates.iter().enumerate())
            .filter(|(_, (value, _))| is_outvalued(*value, request.0));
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
