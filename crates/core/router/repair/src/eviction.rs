//! Chooses the replicas that give way to more valuable copies.
//!
//! Surplus replicas go first, and then those of archived packs. Only a saved, unarchived pack with
//! under two replicas evicts those of unsaved packs, or an unarchived pack's third, which may be
//! damaged. Only a decoded data pack evicts an unarchived pack's second, because that makes a title
//! readable again. See `journal/archive-tier.md`.

use std::{cell::OnceCell, cmp::Reverse, collections::VecDeque, time::Duration};

use blindcast_catalog::PackStatus;
use blindcast_format::PackSerial;
use blindcast_protocol::{
    Timestamp,
    mesh::{Exclusion, GatewayRequest, TabRecord},
    storage::REPLICA_COUNT,
};
use blindcast_router_audit::{Cause, Deletions, Plan};
use blindcast_router_directory::{
    ESSENTIAL_VALUE, LEVELS_PER_DOUBLING, PARTITION_COUNT, PackState, Scope, create_source,
};
use rand::seq::SliceRandom;

use crate::{
    capacity::{Capacity, MAX_LAST_EVICTION_COUNT},
    coordinator::Coordinator,
    risk::{DECODED_VALUE, ENDANGERED_VALUE, SINGLE_DISK_VALUE},
    sources::{count_corrupt_replicas, is_lost},
};

/// The value of a fourth or further replica.
const SURPLUS_VALUE: i16 = i16::MIN;

/// Packs among which one second's evictions are chosen, whatever the size of the catalog.
const EVICTION_SAMPLE_COUNT: usize = 8192;

/// Time for which a last replica finds no space before unarchived third replicas are evicted.
const UNARCHIVED_EVICTION_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Evictor {
    /// When an endangered pack first found no space, after the previous eviction for one.
    shortage_start: Option<Timestamp>,
}

impl Evictor {
    /// Starts at most one eviction for each of `requests`: a waiting copy's value and pack.
    pub(crate) fn evict_replicas(
        &mut self,
        scope: &mut Scope,
        coordinator: &Coordinator,
        capacity: &Capacity,
        deletions: &mut Deletions,
        mut requests: Vec<(i16, PackSerial)>,
    ) {
        for (value, serial) in requests.iter_mut().filter(|(value, _)| *value == DECODED_VALUE) {
            if matches!(scope.catalog.get_pack(*serial), PackStatus::Live(live) if live.is_parity) {
                *value = ENDANGERED_VALUE;
            }
        }
        let (now, delay) = (scope.now, UNARCHIVED_EVICTION_DELAY);
        let has_shortage = requests.iter().any(|(value, _)| *value >= ENDANGERED_VALUE);
        self.shortage_start = self.shortage_start.or(has_shortage.then_some(now));
        let evicts_unarchived =
            self.shortage_start.take_if(|start| now - *start >= delay).is_some() && has_shortage;
        if requests.is_empty() || !(evicts_unarchived || capacity.has_evictable_replica) {
            return;
        }
        // An upload reports its packs' replicas as saved until it releases its lease, unless it lost
        // its booking meanwhile.
        let Some(leased_serials) = scope.catalog.list_booked_serials() else { return };
        // In a small catalog, only other coordinators may have a pack with a third replica.
        let allows_foreign = evicts_unarchived || !scope.directory.has_archived_replica();
        let sample = sample_packs(scope, allows_foreign);
        let decoded_length = (requests.iter().filter(|(value, _)| *value == DECODED_VALUE))
            .filter_map(|(_, serial)| Some(scope.catalog.get_pack(*serial).to_pack_ref()?.length))
            .max()
            .filter(|_| evicts_unarchived);
        let candidates = sample.into_iter().filter_map(|serial| {
            let entry = scope.directory.get_pack(serial);
            let (replica_count, archive_count) =
                (entry.get_replica_count(), entry.health.archive_count);
            let is_unsaved = entry.state == PackState::Unsaved;
            let value = match (replica_count, archive_count) {
                _ if replica_count > REPLICA_COUNT && !is_unsaved => SURPLUS_VALUE,
                // The uploader would have to send the pack again.
                (1, 0) if is_unsaved => ESSENTIAL_VALUE + 1,
                _ if is_unsaved => ESSENTIAL_VALUE - replica_count.min(REPLICA_COUNT) as i16,
                (1, 0) => return None,
                (1, 1) if !capacity.has_bucket => return None,
                (2, 0) => compute_second_replica_value(scope, serial, decoded_length?),
                (_, 0) => ESSENTIAL_VALUE,
                _ => coordinator.space.get_replica_value(scope, serial),
            };
            // An uploader collects receipts again after its commit unless they are recent, and a
            // gateway refuses to evict a replica whose receipt is.
            let is_evictable = match is_unsaved {
                true => evicts_unarchived,
                false => {
                    (replica_count >= REPLICA_COUNT
                        || archive_count == 0
                        || scope.partitions.is_own(serial))
                        && (value < ESSENTIAL_VALUE || evicts_unarchived)
                        && !coordinator.is_pinned(serial)
                        && !leased_serials.contains(&serial)
                }
            };
            is_evictable.then(|| (value, (serial, OnceCell::<Option<Plan>>::new())))
        });
        let selected =
            select_evictions(requests.clone(), candidates.collect(), |request, candidate| {
                let (serial, plan) = candidate;
                let plan = plan.get_or_init(|| deletions.plan_eviction(scope, *serial, |_| true));
                plan.iter()
                    .flat_map(|plan| &plan.targets)
                    .any(|target| is_useful(scope, request, target))
            });
        let mut selected =
            Vec::from_iter(selected.into_iter().filter_map(|(request, (value, (_, plan)))| {
                Some((request, value, plan.into_inner().flatten()?))
            }));
        let unserved = requests.into_iter().filter(|request| {
            request.0 >= SINGLE_DISK_VALUE && selected.iter().all(|(served, ..)| served != request)
        });
        let mut unserved = Vec::from_iter(unserved.take(MAX_LAST_EVICTION_COUNT));
        let is_spared = |serial| {
            coordinator.is_pinned(serial)
                || leased_serials.contains(&serial)
                || selected.iter().any(|(.., plan)| plan.serial == serial)
        };
        let mut further = select_from_all_replicas(scope, deletions, unserved.clone(), is_spared);
        if evicts_unarchived {
            unserved.retain(|request| further.iter().all(|(served, ..)| served != request));
            evict_damaged_replicas(scope, unserved);
        }
        selected.append(&mut further);
        let mut last_count = 0;
        for ((waiting_value, waiting), value, plan) in selected {
            last_count += usize::from(plan.is_last());
            if (!plan.is_last() || last_count <= MAX_LAST_EVICTION_COUNT)
                && let Some(waiting_pack) = scope.catalog.get_pack(waiting).to_pack_ref()
            {
                let is_reserved = waiting_value >= SINGLE_DISK_VALUE;
                let cause = Cause::Eviction { waiting_pack, value, is_reserved };
                deletions.start_deletion(scope, plan, cause);
            }
        }
    }
}

/// Returns whether the copy of `request` could use space on `target`. Routers relay no copy of an
/// archived pack while space is short.
fn is_useful(scope: &Scope, &(value, waiting): &Valued<PackSerial>, target: &TabRecord) -> bool {
    !scope.directory.is_holder(target.address.id, waiting)
        && (target.is_direct || value >= ESSENTIAL_VALUE)
}

/// Selects an archived pack's replica for each of `requests`, of any coordinator and at any position
/// among the holders. With few packs, the last holders of one coordinator's may all be of no use.
fn select_from_all_replicas(
    scope: &mut Scope,
    deletions: &Deletions,
    requests: Vec<Valued<PackSerial>>,
    is_spared: impl Fn(PackSerial) -> bool,
) -> Vec<(Valued<PackSerial>, i16, Plan)> {
    if requests.is_empty() || !scope.directory.has_archived_replica() {
        return Vec::new();
    }
    let candidates = sample_packs(scope, true).into_iter().filter_map(|serial| {
        let entry = scope.directory.get_pack(serial);
        let value = scope.directory.popularity.get_value(serial, entry.get_replica_count());
        (entry.state == PackState::Saved && entry.health.archive_count > 0 && !is_spared(serial))
            .then_some((value, serial))
    });
    let plan_eviction = |request: &_, serial| {
        deletions.plan_eviction(scope, serial, |target| is_useful(scope, request, target))
    };
    let pairs = select_evictions(requests, candidates.collect(), |request, serial| {
        plan_eviction(request, *serial).is_some()
    });
    let add_plan =
        |(request, (value, serial))| Some((request, value, plan_eviction(&request, serial)?));
    pairs.into_iter().filter_map(add_plan).collect()
}

/// Orders the eviction of one of a lost pack's three corrupt replicas for each endangered one of
/// `requests`. Its tab refuses if the other two lack one of its blocks.
fn evict_damaged_replicas(scope: &mut Scope, requests: Vec<Valued<PackSerial>>) {
    let directory = &*scope.directory;
    let mut serials = Vec::from_iter(directory.list_excluded_serials().filter(|serial| {
        is_lost(directory, *serial)
            && usize::from(count_corrupt_replicas(directory, *serial)) >= REPLICA_COUNT
    }));
    serials.shuffle(scope.random);
    let requests = requests.into_iter().filter(|(value, _)| *value >= ENDANGERED_VALUE);
    for (request, serial) in requests.zip(serials) {
        let corrupt = (scope.directory.list_excluded(serial))
            .filter(|(holder, reason)| holder.is_reliable() && *reason == Exclusion::Corrupt);
        let mut holders = Vec::from_iter(corrupt.map(|(holder, _)| *holder));
        holders.shuffle(scope.random);
        let is_target =
            |holder: &mut TabRecord| holder.is_counted() && is_useful(scope, &request, holder);
        let target = holders.extract_if(.., is_target).next();
        let packs = [serial, request.1].map(|serial| scope.catalog.get_pack(serial).to_pack_ref());
        if let (
            Some(TabRecord { address, .. }),
            [first, second, ..],
            [Some(pack), Some(waiting_pack)],
        ) = (target, &holders[..], packs)
        {
            let (tab, sources) = (address.id, Box::new([first, second].map(create_source)));
            let request = GatewayRequest::EvictDamaged { tab, pack, sources, waiting_pack };
            scope.send_request(address.gateway, request);
        }
    }
}

/// Returns the value of an unarchived pack's second replica. It is lowest for a parity pack that frees
/// `required_length` bytes.
fn compute_second_replica_value(scope: &Scope, serial: PackSerial, required_length: u32) -> i16 {
    let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { return ENDANGERED_VALUE };
    ENDANGERED_VALUE
        + 2 * i16::from(live.pack.length < required_length)
        + i16::from(!live.is_parity)
}

/// Returns the packs with a replica of some random partitions, which are this router's unless
/// `allows_foreign`. Each partition spans the catalog evenly.
fn sample_packs(scope: &mut Scope, allows_foreign: bool) -> Vec<PackSerial> {
    let is_selected = |index: &u64| allows_foreign || scope.partitions.is_own(PackSerial(*index));
    let mut indices: Vec<_> = (0..PARTITION_COUNT).filter(is_selected).collect();
    indices.shuffle(scope.random);
    let (table, count) = (scope.directory.get_packs(), EVICTION_SAMPLE_COUNT);
    let packs =
        indices.into_iter().flat_map(|index| table.list_residue_class(index, PARTITION_COUNT));
    let mut sample: Vec<_> = packs
        .filter(|(_, entry)| entry.state != PackState::Absent && entry.get_replica_count() > 0)
        .map(|(serial, _)| serial)
        .take(count)
        .collect();
    // Equal values are evicted at random, because one deletion may free space on an unsuitable tab.
    sample.shuffle(scope.random);
    sample
}

/// An item with its value.
type Valued<T> = (i16, T);

/// Pairs the `waiting` copies with the replicas that give way to them: the least valuable
/// `candidates` that `is_useful` accepts, each for a separate copy of at least twice its value.
fn select_evictions<W, T>(
    mut waiting: Vec<Valued<W>>,
    mut candidates: Vec<Valued<T>>,
    is_useful: impl Fn(&Valued<W>, &T) -> bool,
) -> Vec<(Valued<W>, Valued<T>)> {
    waiting.sort_by_key(|(value, _)| Reverse(*value));
    candidates.sort_by_key(|(value, _)| *value);
    let mut candidates = VecDeque::from(candidates);
    let select_candidate = |copy: Valued<W>| {
        let mut cheaper =
            candidates.iter().take_while(|(value, _)| copy.0 >= value + LEVELS_PER_DOUBLING);
        let index = cheaper.position(|(_, replica)| is_useful(&copy, replica))?;
        Some((copy, candidates.remove(index)?))
    };
    waiting.into_iter().filter_map(select_candidate).collect()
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
                let [waiting, stored] = [waiting, stored]
                    .map(|values| Vec::from_iter(values.iter().copied().zip(0usize..)));
                let pairs = select_evictions(waiting, stored, |_, _| true).into_iter();
                Vec::from_iter(pairs.map(|((value, _), (_, index))| (value, index)))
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
