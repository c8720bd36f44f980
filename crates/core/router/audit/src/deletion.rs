//! The gate through which every replica of a pack that the catalog still has is deleted.
//!
//! The holders of a pack have a secret order, the same on every router, in which the first holder
//! of each failure domain precedes all others. A counted replica is deleted only after enough
//! holders that precede it have passed a challenge, so the first holders in that order are never
//! deleted, whatever the coordinators believe. The tab issues a nonce before the challenges and
//! honors it only briefly, so a paused coordinator cannot act on old evidence.
//!
//! A tab invalidates its own nonces for a pack before it is challenged as a witness. Of concurrent
//! deletions that succeed, the witnesses of the one with the latest nonce therefore all remain. That
//! lets the second of an unarchived pack's replicas be deleted too, after the first and the third pass.
//!
//! An archived pack may go below two replicas once an archive passes too. Its last replica needs
//! whole-pack receipts from all enrolled archives, and the replicas of a deleted title need one from
//! any. Both also need a read barrier after the nonces, because an outdated catalog may lack an
//! undeletion or the retirement of an archive.
//!
//! An unsaved pack may lose every replica, and its last one after the same barrier. Damaged replicas
//! cannot pass a challenge, so a tab that evicts one collects the evidence itself.

use std::{collections::BTreeSet, ops::Bound, time::Duration};

use blindcast_catalog::{PackStatus, RetentionHold};
use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    PeerAddress, RequestId, Timestamp,
    mesh::{DeletionCondition, Evidence, EvidenceKind, Exclusion, GatewayRequest, Risk, TabRecord},
    storage::{DeletionNonce, REPLICA_COUNT},
};
use blindcast_router_directory::{Directory, PackState, SCAN_INTERVAL, Scope};
use blindcast_router_membership::RouterConfig;
use rand::{RngExt, seq::IndexedRandom};
use rustc_hash::FxHashMap;

/// Time after which a deletion is abandoned, because the tab no longer honors its nonce.
pub(crate) const DELETION_TIMEOUT: Duration = Duration::from_secs(5);

/// Packs of deleted titles that one tick examines.
const RETAINED_PACKS_PER_TICK: usize = 64;

/// Deletions that one coordinator starts per second.
pub const MAX_DELETION_COUNT: usize = 512;

/// A pack, and the only tab whose replica is deleted, or `None` for all tabs.
type DeletionKey = (PackSerial, Option<PeerId>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The replica is corrupt, exceeds its tab's quota, or gives way to free space.
    Cleanup,
    /// The pack's title is deleted.
    Retention,
    Eviction {
        waiting_pack: PackRef,
        waiting_risk: Risk,
    },
}

struct Target {
    address: PeerAddress,
    condition: DeletionCondition,
    nonce: Option<DeletionNonce>,
}

#[derive(Clone)]
pub struct Plan {
    pub serial: PackSerial,
    pub targets: Vec<TabRecord>,
    /// The holders of an unarchived pack that would normally give way before the target.
    pub skipped_holders: Vec<TabRecord>,
    /// Tabs that must pass a challenge.
    tabs: Vec<PeerAddress>,
    /// Archives that must pass a challenge, and sign a receipt if no tab keeps the pack.
    archives: Vec<PeerAddress>,
    /// The plan is valid only while no revision has saved the pack.
    is_unsaved: bool,
}

impl Plan {
    pub fn is_last(&self) -> bool {
        self.tabs.is_empty()
    }

    /// Returns the tab that would keep the only copy of a saved pack. It must also sign a receipt,
    /// because a challenge verifies only one block.
    fn get_sole_holder(&self) -> Option<&PeerAddress> {
        let is_sole = self.tabs.len() == 1 && self.archives.is_empty() && !self.is_unsaved;
        self.tabs.first().filter(|_| is_sole)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Nonces,
    BarrierQueued,
    BarrierSent,
    Witnesses,
    /// The entry delays the next attempt until its expiry.
    Finished,
}

struct Deletion {
    pack: PackRef,
    plan: Plan,
    cause: Cause,
    targets: Vec<Target>,
    stage: Stage,
    /// Unanswered requests of the stage.
    pending_count: usize,
    expiry: Timestamp,
}

impl Deletion {
    /// Returns whether the catalog agrees with the plan.
    fn is_permitted(&self, scope: &Scope) -> bool {
        let (serial, archives) = (self.pack.serial, &self.plan.archives);
        let is_status_expected = match (scope.catalog.get_pack(serial), self.cause) {
            (status, _) if self.plan.is_unsaved => {
                matches!(status, PackStatus::Live(live) if !live.is_saved) && scope.allows_erasure()
            }
            (PackStatus::Retained(_), Cause::Retention) => {
                scope.allows_erasure()
                    && scope.catalog.get_retention_hold(serial)
                        != Some(RetentionHold::AwaitsCollection)
                    && !(archives.is_empty() && scope.is_retention_required(serial))
            }
            (PackStatus::Live(_) | PackStatus::Retained(_), cause) => cause != Cause::Retention,
            _ => false,
        };
        let is_enrolled = |archive: &PeerAddress| {
            scope.list_enrolled_archives().iter().flatten().any(|other| other.id == archive.id)
        };
        is_status_expected
            && archives.iter().all(is_enrolled)
            && (!self.plan.is_last() || scope.is_catalog_current())
    }
}

pub struct Deletions {
    order_key: [u8; 32],
    pending: FxHashMap<DeletionKey, Deletion>,
    /// Each with the holder that was asked, and the stage that awaits its answer.
    requests: FxHashMap<RequestId, (DeletionKey, PeerId, Stage)>,
    /// The tabs that have left a request for a nonce unanswered, each until it is asked again. One
    /// tab can have hundreds of the cheapest replicas, which would otherwise block all evictions.
    refusing_tabs: FxHashMap<PeerId, Timestamp>,
    has_queued_barrier: bool,
    is_barrier_sent: bool,
    /// The last examined pack of a deleted title.
    retained_cursor: PackSerial,
}

impl Deletions {
    pub fn new(config: &RouterConfig) -> Self {
        Self {
            order_key: blake3::derive_key("blindcast v1 deletion order", &config.cluster_secret),
            pending: FxHashMap::default(),
            requests: FxHashMap::default(),
            refusing_tabs: FxHashMap::default(),
            has_queued_barrier: false,
            is_barrier_sent: false,
            retained_cursor: PackSerial(0),
        }
    }

    pub fn handle_tick(&mut self, scope: &mut Scope) {
        self.refusing_tabs.retain(|_, end| *end > scope.now);
        let mut overdue = Vec::new();
        self.pending.retain(|key, deletion| {
            // One tab that withholds its nonce does not keep the pack on the others.
            if deletion.stage == Stage::Nonces
                && deletion.expiry + SCAN_INTERVAL <= scope.now + DELETION_TIMEOUT
                && deletion.targets.iter().any(|target| target.nonce.is_some())
            {
                overdue.push(*key);
            }
            if let [Target { address, condition, nonce: None }] = deletion.targets[..]
                && (condition.exclusion.is_some() || deletion.stage == Stage::Nonces)
                && deletion.expiry + SCAN_INTERVAL <= scope.now + DELETION_TIMEOUT
            {
                self.refusing_tabs.insert(address.id, deletion.expiry + DELETION_TIMEOUT);
            }
            let is_expired = deletion.expiry <= scope.now;
            if is_expired
                && (deletion.cause, deletion.stage) == (Cause::Retention, Stage::Witnesses)
            {
                // A slow archive answers a prompt retry from its finished verification.
                self.retained_cursor = PackSerial(key.0.0.saturating_sub(1));
            }
            !is_expired
        });
        self.requests.retain(|_, (key, ..)| self.pending.contains_key(key));
        overdue.into_iter().for_each(|key| self.advance_deletion(scope, key));
    }

    /// Starts to delete the corrupt and excess replicas of `serials`. Returns the number of those
    /// that make space for copies.
    pub fn clean_up(&mut self, scope: &mut Scope, serials: &BTreeSet<PackSerial>) -> usize {
        let directory = &*scope.directory;
        let plan_cleanup = |&serial| {
            let targets = directory.list_excluded(serial).filter(|(holder, reason)| {
                // A paused tab still deletes its excess.
                needs_cleanup(holder, *reason)
                    && (holder.is_responsive || *reason == Exclusion::OverQuota)
            });
            targets.map(move |(target, _)| (serial, target))
        };
        let plans: Vec<_> = (serials.iter().flat_map(plan_cleanup))
            .filter_map(|(serial, target)| {
                self.plan_deletion(directory, serial, target, REPLICA_COUNT)
            })
            .take(MAX_DELETION_COUNT)
            .collect();
        let count = plans.iter().filter(|plan| plan.targets[0].max_refill_length > 0).count();
        plans.into_iter().for_each(|plan| self.start_deletion(scope, plan, Cause::Cleanup));
        count
    }

    /// Starts to delete the replicas of the next of `serials`, whose titles are deleted, and removes
    /// the serials that have none. Uploads share the archives' queues, so one receipt is pending.
    pub fn delete_retained(&mut self, scope: &mut Scope, serials: &mut BTreeSet<PackSerial>) {
        let awaits_receipt = |deletion: &Deletion| {
            deletion.cause == Cause::Retention
                && deletion.stage != Stage::Finished
                && !deletion.plan.archives.is_empty()
        };
        if serials.is_empty()
            || !scope.allows_erasure()
            || self.pending.values().any(awaits_receipt)
            || self.pending.keys().filter(|(_, tab)| tab.is_none()).count() >= MAX_DELETION_COUNT
        {
            return;
        }
        let later = serials.range((Bound::Excluded(self.retained_cursor), Bound::Unbounded));
        let next = later.chain(serials.range(..=self.retained_cursor));
        for serial in Vec::from_iter(next.take(RETAINED_PACKS_PER_TICK).copied()) {
            self.retained_cursor = serial;
            let directory = &*scope.directory;
            let excluded = directory.list_excluded(serial).map(|(holder, _)| holder);
            let holders = directory.list_holders(serial).chain(excluded);
            let targets: Vec<_> = holders.filter(|holder| !holder.is_archive).copied().collect();
            if targets.is_empty()
                || directory.get_pack(serial).state != PackState::Retained
                || !scope.partitions.is_own(serial)
            {
                serials.remove(&serial);
            } else if let Some(plan) = self.plan_retention(scope, serial, targets) {
                let needs_receipt = !plan.archives.is_empty();
                self.start_deletion(scope, plan, Cause::Retention);
                if needs_receipt {
                    return;
                }
            }
        }
    }

    fn plan_retention(
        &self,
        scope: &mut Scope,
        serial: PackSerial,
        mut targets: Vec<TabRecord>,
    ) -> Option<Plan> {
        targets.retain(|target| target.is_responsive);
        if targets.is_empty() || self.pending.contains_key(&(serial, None)) {
            return None;
        }
        let archives = match scope.is_retention_required(serial) {
            true => vec![*scope.list_enrolled_holders(serial).choose(scope.random)?],
            false => Vec::new(),
        };
        Some(Plan {
            serial,
            targets,
            skipped_holders: Vec::new(),
            tabs: Vec::new(),
            archives,
            is_unsaved: false,
        })
    }

    /// Plans the deletion of the counted replica at `index` of the secret order, if enough other
    /// copies can be its witnesses and it is not in progress.
    pub fn plan_eviction(&self, scope: &Scope, serial: PackSerial, index: usize) -> Option<Plan> {
        let entry = scope.directory.get_pack(serial);
        let is_unsaved = entry.state == PackState::Unsaved;
        let holders = self.order_holders(scope.directory, serial);
        let plan = self.plan_deletion(
            scope.directory,
            serial,
            holders.get(index)?,
            index.min(REPLICA_COUNT),
        )?;
        let mut plan = Plan { is_unsaved, ..plan };
        match (index, entry.health.archive_count) {
            _ if is_unsaved => {}
            (0, _) => {
                let has_pack =
                    |archive: &PeerAddress| scope.directory.is_holder(archive.id, serial);
                plan.archives = scope
                    .list_backing_archives()
                    .filter(|archives| archives.iter().all(has_pack))?;
            }
            (1, 1..) => {
                let is_sound = |archive: &PeerAddress| {
                    scope
                        .directory
                        .get_tab(archive.id)
                        .is_some_and(|node| !node.record.is_store_failing)
                };
                plan.archives =
                    vec![scope.list_enrolled_holders(serial).into_iter().find(is_sound)?];
            }
            (1..REPLICA_COUNT, 0) => {
                plan.skipped_holders = holders[index + 1..].iter().map(|holder| **holder).collect();
                plan.tabs.extend(holders.get(2).filter(|_| index == 1).map(|third| third.address));
            }
            _ => {}
        }
        Some(plan)
    }

    /// Plans the deletion of a replica that does not count, if its pack has enough that do.
    pub fn plan_excluded_eviction(
        &self,
        directory: &Directory,
        serial: PackSerial,
        target: &TabRecord,
    ) -> Option<Plan> {
        let replica_count = directory.get_pack(serial).get_replica_count().min(REPLICA_COUNT);
        let retained_count = directory.get_sufficient_count(serial).max(replica_count);
        self.plan_deletion(directory, serial, target, retained_count)
    }

    /// Returns whether `tab` has lately left a deletion unanswered, or refused that of an excluded replica.
    pub fn is_refusing(&self, tab: PeerId) -> bool {
        self.refusing_tabs.contains_key(&tab)
    }

    /// Returns the counted holders in their secret order.
    pub fn order_holders<'a>(
        &self,
        directory: &'a Directory,
        serial: PackSerial,
    ) -> Vec<&'a TabRecord> {
        self.order_tabs(serial, directory.list_counted(serial).collect())
    }

    /// Returns `holders` in the order that they have, or would have, as the pack's counted holders.
    pub fn order_tabs<'a>(
        &self,
        serial: PackSerial,
        mut holders: Vec<&'a TabRecord>,
    ) -> Vec<&'a TabRecord> {
        holders.sort_by_cached_key(|holder| {
            let mut hasher = blake3::Hasher::new_keyed(&self.order_key);
            *hasher
                .update(&serial.0.to_le_bytes())
                .update(&holder.address.id.0)
                .finalize()
                .as_bytes()
        });
        spread_domains(holders, |holder| holder.domain)
    }

    /// Plans the deletion of the replica of `target`, unless it is in progress. `target` must not
    /// be among the first `retained_count` holders.
    fn plan_deletion(
        &self,
        directory: &Directory,
        serial: PackSerial,
        &target: &TabRecord,
        retained_count: usize,
    ) -> Option<Plan> {
        let holders = self.order_holders(directory, serial);
        let tabs = holders.get(..retained_count)?.iter().map(|holder| holder.address).collect();
        let plan = Plan {
            serial,
            targets: vec![target],
            skipped_holders: Vec::new(),
            tabs,
            archives: Vec::new(),
            is_unsaved: false,
        };
        (!self.pending.contains_key(&(serial, Some(target.address.id)))).then_some(plan)
    }

    pub fn start_deletion(&mut self, scope: &mut Scope, plan: Plan, cause: Cause) {
        let serial = plan.serial;
        let Some(pack) = scope.catalog.get_pack(serial).to_pack_ref() else { return };
        let waiting_pack = match cause {
            Cause::Eviction { waiting_pack, .. } => Some(waiting_pack),
            _ => None,
        };
        let create_target = |&TabRecord { address, .. }| {
            let exclusion = scope.directory.get_exclusion(address.id, serial);
            Target {
                address,
                condition: DeletionCondition { exclusion, waiting_pack },
                nonce: None,
            }
        };
        let targets: Vec<_> = plan.targets.iter().map(create_target).collect();
        let key = (serial, (cause != Cause::Retention).then(|| targets[0].address.id));
        let (pending_count, expiry) = (targets.len(), scope.now + DELETION_TIMEOUT);
        let deletion =
            Deletion { pack, plan, cause, targets, stage: Stage::Nonces, pending_count, expiry };
        if !deletion.is_permitted(scope) {
            return;
        }
        for &Target { address, condition, .. } in &deletion.targets {
            let request =
                scope.request_evidence(address, pack, EvidenceKind::DeletionNonce(condition));
            self.requests.insert(request, (key, address.id, Stage::Nonces));
        }
        self.pending.insert(key, deletion);
    }

    pub fn handle_evidence(&mut self, scope: &mut Scope, request: RequestId, evidence: &Evidence) {
        let Some((key, holder, stage)) = self.requests.remove(&request) else { return };
        let Some(deletion) = self.pending.get_mut(&key).filter(|deletion| deletion.stage == stage)
        else {
            return;
        };
        match (stage, evidence) {
            (Stage::Nonces, Evidence::DeletionNonce(nonce)) => {
                let targets = deletion.targets.iter_mut();
                targets
                    .filter(|target| target.address.id == holder)
                    .for_each(|target| target.nonce = Some(*nonce));
            }
            (Stage::Nonces, _) | (_, Evidence::Receipt(_)) => {}
            (_, Evidence::Passed) if !deletion.plan.is_last() => {}
            _ => return deletion.stage = Stage::Finished,
        }
        deletion.pending_count -= 1;
        if deletion.pending_count == 0 {
            self.advance_deletion(scope, key);
        }
    }

    /// Returns whether the caller must start a read barrier, and pass its result to `handle_barrier`.
    pub fn poll_barrier_request(&mut self) -> bool {
        if self.is_barrier_sent || !std::mem::take(&mut self.has_queued_barrier) {
            return false;
        }
        let queued = self.pending.values_mut().filter(|entry| entry.stage == Stage::BarrierQueued);
        queued.for_each(|deletion| deletion.stage = Stage::BarrierSent);
        self.is_barrier_sent = true;
        true
    }

    pub fn handle_barrier(&mut self, scope: &mut Scope, has_passed: bool) {
        self.is_barrier_sent = false;
        let sent = self.pending.iter_mut().filter(|(_, entry)| entry.stage == Stage::BarrierSent);
        if has_passed {
            for key in Vec::from_iter(sent.map(|(key, _)| *key)) {
                self.advance_deletion(scope, key);
            }
        } else {
            sent.for_each(|(_, deletion)| deletion.stage = Stage::Finished);
        }
    }

    /// Starts the stage that follows the completed one.
    fn advance_deletion(&mut self, scope: &mut Scope, key: DeletionKey) {
        let Some(deletion) = self.pending.get_mut(&key) else { return };
        let completed = std::mem::replace(&mut deletion.stage, Stage::Finished);
        if deletion.targets.iter().all(|target| target.nonce.is_none())
            || !deletion.is_permitted(scope)
        {
            return;
        }
        deletion.targets.retain(|target| target.nonce.is_some());
        let plan = &deletion.plan;
        if completed == Stage::Nonces && plan.is_last() {
            (deletion.stage, self.has_queued_barrier) = (Stage::BarrierQueued, true);
            return;
        }
        let sole_holder = plan.get_sole_holder();
        deletion.pending_count =
            plan.tabs.len() + plan.archives.len() + usize::from(sole_holder.is_some());
        if completed != Stage::Witnesses && deletion.pending_count > 0 {
            let witnesses =
                plan.tabs.iter().chain(&plan.archives).map(|holder| (holder, plan.is_last()));
            for (holder, needs_receipt) in witnesses.chain(sole_holder.map(|holder| (holder, true)))
            {
                let kind = match needs_receipt {
                    true => EvidenceKind::Receipt { nonce: scope.random.random() },
                    false => EvidenceKind::Challenge,
                };
                let request = scope.request_evidence(*holder, deletion.pack, kind);
                self.requests.insert(request, (key, holder.id, Stage::Witnesses));
            }
            deletion.stage = Stage::Witnesses;
            return;
        }
        let waiting_risk = match deletion.cause {
            Cause::Eviction { waiting_risk, .. } => Some(waiting_risk),
            _ => None,
        };
        for &Target { address, condition, nonce } in &deletion.targets {
            let (tab, serial) = (address.id, plan.serial);
            let Some(nonce) = nonce else { continue };
            let request = GatewayRequest::Delete { tab, serial, nonce, condition, waiting_risk };
            scope.send_request(address.gateway, request);
            match deletion.cause {
                Cause::Retention => scope.statistics.collected_replica_count += 1,
                _ => scope.statistics.deleted_replica_count += 1,
            }
        }
        // Retained for one more scan, in which the directory learns of the deletion.
        deletion.expiry = scope.now + SCAN_INTERVAL;
    }
}

/// Returns whether a replica that is excluded for `reason` is deleted although no copy needs its space.
pub fn needs_cleanup(holder: &TabRecord, reason: Exclusion) -> bool {
    !holder.is_archive && matches!(reason, Exclusion::Corrupt | Exclusion::OverQuota)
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
