//! Deletion of corrupt, surplus and evicted replicas, after challenges of the copies that remain.
//!
//! The holders of a pack have a secret order, the same on every router, in which the first holder
//! of each failure domain precedes all others. A counted replica is deleted only after enough
//! holders that precede it have passed a challenge, so the first holders in that order are never
//! deleted, whatever the coordinators believe. The tab issues a nonce before the challenges and
//! honors it only briefly, so a paused coordinator cannot act on old evidence.
//!
//! An archived pack may go below two replicas once an archive passes too. Its last replica needs
//! whole-pack receipts from two archives, or from the only one that is enrolled.

use std::{collections::BTreeSet, time::Duration};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    PeerAddress, RequestId, Timestamp,
    mesh::{Exclusion, ProbeKind, ProbeOutcome, RouterRequest, TabRecord},
    storage::{DeletionNonce, REPLICA_COUNT},
};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use rustc_hash::FxHashMap;

use super::{
    Scope, capacity::Capacity, coordinator::Coordinator, directory::Directory,
    pack_table::PackState, popularity::select_evictions, queue::ESSENTIAL_VALUE,
};
use crate::RouterConfig;

/// Deletions that one coordinator starts per scan.
const MAX_DELETION_COUNT: usize = 512;

/// Time after which a deletion is abandoned, because the tab no longer honors its nonce.
const DELETION_TIMEOUT: Duration = Duration::from_secs(5);

/// Duration of a space deficit after which third replicas are deleted.
const EVICTION_DELAY: Duration = Duration::from_secs(3);

/// Last replicas that one coordinator evicts per scan. The archives read each one whole.
const MAX_LAST_EVICTION_COUNT: usize = 8;

struct Plan {
    serial: PackSerial,
    target: PeerAddress,
    /// Holders that must pass a challenge, or sign a receipt if `is_last`.
    retained: Vec<PeerAddress>,
    is_last: bool,
    /// See `RouterRequest::Delete`.
    is_reserved: bool,
}

struct Deletion {
    pack: PackRef,
    plan: Plan,
    nonce: Option<DeletionNonce>,
    pending_probe_count: usize,
    expiry: Timestamp,
}

pub(super) struct Trimmer {
    order_key: [u8; 32],
    deletions: FxHashMap<(PackSerial, PeerId), Deletion>,
    probes: FxHashMap<RequestId, (PackSerial, PeerId)>,
    deficit_since: Option<Timestamp>,
}

impl Trimmer {
    pub(super) fn new(config: &RouterConfig) -> Self {
        Self {
            order_key: blake3::derive_key("blindcast v1 deletion order", &config.cluster_secret),
            deletions: FxHashMap::default(),
            probes: FxHashMap::default(),
            deficit_since: None,
        }
    }

    pub(super) fn has_probe(&self, request: RequestId) -> bool {
        self.probes.contains_key(&request)
    }

    pub(super) fn start_deletions(
        &mut self,
        scope: &mut Scope,
        coordinator: &mut Coordinator,
        capacity: &Capacity,
    ) {
        self.deletions.retain(|_, deletion| deletion.expiry > scope.now);
        self.probes.retain(|_, key| self.deletions.contains_key(key));
        // The deficit counts packs of the mean length, and a longer one may fit in none of the gaps.
        let has_space_failure = coordinator
            .last_space_failure
            .is_some_and(|time| scope.now - time < 2 * super::SCAN_INTERVAL);
        self.deficit_since = (capacity.space_deficit > 0 || has_space_failure)
            .then(|| self.deficit_since.unwrap_or(scope.now));
        let directory = &*scope.directory;
        coordinator.surplus.retain(|serial| directory.has_extra_replica(*serial));
        let mut plans: Vec<_> = (coordinator.surplus.iter())
            .flat_map(|serial| self.plan_cleanup(directory, *serial, capacity.is_space_low))
            .filter(|plan| !self.deletions.contains_key(&(plan.serial, plan.target.id)))
            .take(MAX_DELETION_COUNT)
            .collect();
        // A tab refills at most about one replica per scan.
        let max_count =
            directory.get_tab_count() / coordinator.get_partitions().get_router_count().max(1);
        let max_count = max_count.clamp(MAX_LAST_EVICTION_COUNT, MAX_DELETION_COUNT);
        // While everything fits, a copy that waits for a slot gets one soon.
        let mut requests =
            coordinator.take_space_requests(max_count * usize::from(capacity.is_catalog_too_large));
        requests.sort_unstable_by_key(|value| std::cmp::Reverse(*value));
        requests.truncate(max_count.min(requests.len()).saturating_sub(plans.len()));
        let evictions = self.plan_archived_evictions(scope, coordinator, requests);
        let directory = &*scope.directory;
        let get_value = |plan: &Plan| {
            directory
                .popularity
                .get_value(plan.serial, directory.get_pack(plan.serial).get_replica_count())
        };
        if let Some(value) = evictions.iter().map(get_value).max() {
            coordinator.last_eviction = Some((scope.now, value));
        }
        plans.extend(evictions);
        if plans.is_empty()
            && self.deletions.is_empty()
            && capacity.is_space_low
            && self.deficit_since.is_some_and(|since| scope.now - since >= EVICTION_DELAY)
        {
            // A pack's third replica gives way to another pack's second.
            let partitions = coordinator.get_partitions();
            let share = (capacity.space_deficit as usize)
                .div_ceil(partitions.get_router_count().max(1))
                .max(1);
            let packs = directory.get_packs().list_live().filter(|(serial, entry)| {
                entry.state == PackState::Saved
                    && entry.get_replica_count() == REPLICA_COUNT
                    && (has_space_failure || partitions.is_own(*serial))
            });
            // At random, because the space that one deletion frees may be on an unsuitable tab.
            let serials =
                packs.map(|(serial, _)| serial).sample(scope.random, share.min(MAX_DELETION_COUNT));
            let plan_eviction =
                |serial| self.plan_deletion(directory, serial, None, REPLICA_COUNT - 1);
            plans.extend(
                serials
                    .into_iter()
                    .filter_map(plan_eviction)
                    .map(|plan| Plan { is_reserved: true, ..plan }),
            );
            self.deficit_since = None;
        }
        plans.into_iter().for_each(|plan| self.start_deletion(scope, plan));
    }

    /// Plans evictions of archived packs for the waiting copies whose values are `requests`.
    fn plan_archived_evictions(
        &self,
        scope: &mut Scope,
        coordinator: &Coordinator,
        requests: Vec<i16>,
    ) -> Vec<Plan> {
        let directory = &*scope.directory;
        if requests.is_empty() || directory.list_archives().next().is_none() {
            return Vec::new();
        }
        let archives =
            scope.catalog.list_archives().into_iter().filter(|(_, archive)| !archive.is_retired);
        let enrolled: Vec<_> = archives.map(|(key, _)| key.to_peer_id()).collect();
        let count_required =
            |replica_count| if replica_count == 1 { enrolled.len().clamp(1, 2) } else { 1 };
        let packs = directory.get_packs().list_live().filter(|(serial, entry)| {
            entry.state == PackState::Saved
                && entry.get_replica_count() > 0
                && usize::from(entry.health.archive_count)
                    >= count_required(entry.get_replica_count())
                && coordinator.get_partitions().is_own(*serial)
                && !coordinator.is_pinned(*serial)
        });
        let mut candidates: Vec<_> = packs
            .map(|(serial, entry)| {
                (
                    directory.popularity.get_value(serial, entry.get_replica_count()),
                    (serial, entry.get_replica_count()),
                )
            })
            .collect();
        // At random, because the space that one deletion frees may be on an unsuitable tab.
        candidates.shuffle(scope.random);
        let mut last_count = 0;
        let plan_eviction = |(request, (serial, replica_count))| {
            let mut plan = self.plan_deletion(directory, serial, None, replica_count - 1)?;
            let holders = directory.list_holders(serial).filter(|holder| {
                holder.is_archive && holder.is_reliable() && enrolled.contains(&holder.address.id)
            });
            let archives: Vec<_> = holders.map(|holder| holder.address).collect();
            plan.retained.extend(
                archives
                    .get(..count_required(replica_count))?
                    .iter()
                    .filter(|_| replica_count < REPLICA_COUNT),
            );
            (plan.is_last, plan.is_reserved) = (replica_count == 1, request == ESSENTIAL_VALUE);
            last_count += usize::from(plan.is_last);
            let is_new = !self.deletions.contains_key(&(serial, plan.target.id));
            (is_new && (!plan.is_last || last_count <= MAX_LAST_EVICTION_COUNT)).then_some(plan)
        };
        select_evictions(requests, candidates).into_iter().filter_map(plan_eviction).collect()
    }

    /// Plans the deletion of a pack's excluded replicas, and of one surplus replica.
    fn plan_cleanup(
        &self,
        directory: &Directory,
        serial: PackSerial,
        is_space_low: bool,
    ) -> impl Iterator<Item = Plan> {
        let is_expendable = move |(holder, reason): &(&TabRecord, Exclusion)| {
            holder.is_responsive
                && !holder.is_archive
                && (is_space_low || *reason != Exclusion::Unavailable)
        };
        let replica_count = directory.get_pack(serial).get_replica_count();
        let excluded =
            directory.list_excluded(serial).filter(is_expendable).map(|(holder, _)| Some(holder));
        let surplus = (is_space_low && replica_count > REPLICA_COUNT).then_some(None);
        excluded
            .chain(surplus)
            .filter_map(move |target| self.plan_deletion(directory, serial, target, REPLICA_COUNT))
    }

    /// Plans the deletion of `excluded`, or else of the last counted holder.
    fn plan_deletion(
        &self,
        directory: &Directory,
        serial: PackSerial,
        excluded: Option<&TabRecord>,
        retained_count: usize,
    ) -> Option<Plan> {
        let mut holders: Vec<_> = directory.list_counted(serial).collect();
        holders.sort_by_cached_key(|holder| {
            let mut hasher = blake3::Hasher::new_keyed(&self.order_key);
            *hasher
                .update(&serial.0.to_le_bytes())
                .update(&holder.address.id.0)
                .finalize()
                .as_bytes()
        });
        let mut holders = spread_domains(holders, |holder| holder.domain);
        let target = excluded.or_else(|| holders.pop())?.address;
        let retained = holders.get(..retained_count)?.iter().map(|holder| holder.address).collect();
        Some(Plan { serial, target, retained, is_last: false, is_reserved: false })
    }

    pub(super) fn handle_probe_outcome(
        &mut self,
        scope: &mut Scope,
        request: RequestId,
        outcome: ProbeOutcome,
    ) {
        let Some(key @ (serial, _)) = self.probes.remove(&request) else { return };
        let Some(deletion) = self.deletions.get_mut(&key) else { return };
        match (outcome, deletion.nonce) {
            (ProbeOutcome::DeletionNonce(nonce), None) => {
                deletion.nonce = Some(nonce);
                let pack = deletion.pack;
                let kind = match deletion.plan.is_last {
                    true => ProbeKind::Receipt { nonce: scope.random.random() },
                    false => ProbeKind::Challenge,
                };
                for holder in deletion.plan.retained.clone() {
                    self.send_probe(scope, key.1, holder, pack, kind);
                }
            }
            (ProbeOutcome::Passed, _) if deletion.plan.is_last => {}
            (ProbeOutcome::Passed | ProbeOutcome::Receipt(_), Some(nonce)) => {
                deletion.pending_probe_count -= 1;
                if deletion.pending_probe_count == 0 {
                    let PeerAddress { id: tab, gateway, .. } = deletion.plan.target;
                    let is_reserved = deletion.plan.is_reserved;
                    scope.send_request(
                        gateway,
                        RouterRequest::Delete { tab, serial, nonce, is_reserved },
                    );
                    scope.statistics.deleted_replica_count += 1;
                    // Retained for one more scan, in which the directory learns of the deletion.
                    deletion.expiry = scope.now + super::SCAN_INTERVAL;
                }
            }
            // The deletion expires without effect.
            _ => {}
        }
    }

    fn start_deletion(&mut self, scope: &mut Scope, plan: Plan) {
        let Plan { serial, target, .. } = plan;
        let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { return };
        let deletion = Deletion {
            pack: live.pack,
            pending_probe_count: plan.retained.len(),
            plan,
            nonce: None,
            expiry: scope.now + DELETION_TIMEOUT,
        };
        self.deletions.insert((serial, target.id), deletion);
        self.send_probe(scope, target.id, target, live.pack, ProbeKind::DeletionNonce);
    }

    fn send_probe(
        &mut self,
        scope: &mut Scope,
        target: PeerId,
        tab: PeerAddress,
        pack: PackRef,
        kind: ProbeKind,
    ) {
        let request = scope.network.allocate_request();
        self.probes.insert(request, (pack.serial, target));
        scope.send_request(tab.gateway, RouterRequest::Probe { request, tab: tab.id, pack, kind });
    }
}

/// Moves the first holder of each failure domain to the front, and otherwise keeps the order.
fn spread_domains<T>(holders: Vec<T>, get_domain: impl Fn(&T) -> u32) -> Vec<T> {
    let mut domains = BTreeSet::new();
    let (mut first, others): (Vec<_>, Vec<_>) =
        holders.into_iter().partition(|holder| domains.insert(get_domain(holder)));
    first.extend(others);
    first
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn concurrent_deletions_from_all_partial_views_keep_three_replicas_and_their_domains() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let domain_count = random.random_range(1..6);
            let domains: [u32; 7] = std::array::from_fn(|_| random.random_range(0..domain_count));
            let mut remaining: BTreeSet<usize> = (0..7).collect();
            for view in (0..128u32).filter(|view| view.count_ones() > 3) {
                let holders = (0..7).filter(|holder| view >> holder & 1 == 1).collect();
                remaining.remove(
                    spread_domains(holders, |holder: &usize| domains[*holder]).last().unwrap(),
                );
            }
            let actual: BTreeSet<_> = remaining.iter().map(|holder| domains[*holder]).collect();
            assert_eq!(remaining.len(), 3, "{domains:?}");
            assert_eq!(actual.len(), BTreeSet::from(domains).len().min(3), "{domains:?}");
        }
    }
}
