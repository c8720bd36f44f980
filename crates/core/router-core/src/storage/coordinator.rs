//! Orders the copies of the packs that this router coordinates: repair, uploads and archiving.
//!
//! The queue is derived from the directory, so a new coordinator rebuilds it with one scan. A task
//! starts only when a source has a free transfer and a gateway has a free slot, so overload lengthens
//! the queue and not the copies. A pack has at most one copy to a tab in progress: its second
//! replica arrives sooner that way, and the third is then read from two sources.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    RequestId, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    mesh::{
        Destination, Exclusion, Offer, Placement, PlacementOutcome, RouterRequest, TabFilter,
        TaskId, TransferKey,
    },
    storage::{CopySources, REPLICA_COUNT},
};

use super::{
    SCAN_INTERVAL, Scope,
    directory::Directory,
    pack_table::PackState,
    partitions::Partitions,
    queue::{Attempt, ESSENTIAL_VALUE, Rank, Task, TaskQueue, Wait},
    risk::{Risk, assess_risk, compute_queue_advance},
    scheduler::GatewayScheduler,
    sources::{SourceChoice, Sources},
};
use crate::ReplicationMode;

/// The delay of a task doubles from the first value: after failures up to the second, and after
/// rejections, which transfer no byte, up to the third.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
const MAX_REJECTION_DELAY: Duration = Duration::from_millis(300);

/// Tasks of one class that a tick may examine without starting a copy.
const MAX_FAILED_START_COUNT: u32 = 512;

/// The same for packs without a source, whose stripes are read from the catalog.
const MAX_STRIPE_LOOKUP_COUNT: u32 = 32;

/// Packs of a scan per tick. With an empty directory every pack needs a task, and creating
/// millions in one step outlasts the router timeout, which starts another scan on every router.
const EVALUATIONS_PER_TICK: usize = 16_384;

/// Failed attempts after which one tab decodes a stripe alone.
const MAX_SHARED_FAILURE_COUNT: u8 = 2;

/// Time after an eviction in which its space is not refilled with packs of about the same value.
const EVICTION_MEMORY: Duration = Duration::from_secs(30);

/// Why a task did not start.
enum Obstacle {
    /// No task of its class can start in this tick.
    Saturated,
    /// Nothing can restore the pack, or take it, until the cluster changes.
    Infeasible,
    NoCredit,
    Busy(Vec<TransferKey>),
    DecodingRequested,
}

#[derive(Default)]
pub(super) struct Coordinator {
    mode: ReplicationMode,
    partitions: Partitions,
    scheduler: GatewayScheduler,
    sources: Sources,
    queue: TaskQueue,
    /// The archives that take copies.
    archives: Vec<PeerId>,
    /// Stripes whose decoding this tick has requested.
    requested_stripes: Vec<PackSerial>,
    needs_scan: bool,
    last_scan: Timestamp,
    /// Packs that the last scan found and that may have no task yet.
    unevaluated: VecDeque<PackSerial>,
    /// Packs that had a surplus or excluded replica when they last changed.
    pub(super) surplus: BTreeSet<PackSerial>,
    /// The values of the copies that have found no space since the last scan.
    space_requests: Vec<i16>,
    /// The time of the latest evictions of archived packs, and the highest value among them.
    pub(super) last_eviction: Option<(Timestamp, i16)>,
    /// When an unarchived pack with under two replicas last fitted on no tab.
    pub(super) last_space_failure: Option<Timestamp>,
    pub(super) mean_pack_length: u32,
    /// The free space is kept for packs with under two replicas.
    pub(super) is_space_reserved: bool,
}

impl Coordinator {
    pub(super) fn new(mode: ReplicationMode) -> Self {
        Self { mode, ..Self::default() }
    }

    pub(super) fn is_pinned(&self, serial: PackSerial) -> bool {
        self.sources.is_pinned(serial)
    }

    /// Returns the values of the copies that found no space, and of `ready_count` that lack a slot.
    pub(super) fn take_space_requests(&mut self, ready_count: usize) -> Vec<i16> {
        [std::mem::take(&mut self.space_requests), self.queue.list_ready_values(ready_count)]
            .concat()
    }

    pub(super) fn get_task_count(&self) -> u64 {
        self.queue.list_tasks().len() as u64
    }

    pub(super) fn get_partitions(&self) -> &Partitions {
        &self.partitions
    }

    pub(super) fn assign_partitions(&mut self, scope: &mut Scope) {
        let (own_id, routers) =
            (scope.network.get_router_id(), scope.network.list_active_routers());
        self.needs_scan |= self.partitions.assign(own_id, routers);
        self.surplus.retain(|serial| self.partitions.is_own(*serial));
        let live_routers: Vec<_> = scope.network.list_live_routers().collect();
        self.restart_tasks(scope, |gateway| !live_routers.contains(&gateway));
    }

    /// Has every pack of this coordinator evaluated again, once repair is allowed.
    pub(super) fn request_scan(&mut self) {
        self.needs_scan = true;
    }

    /// Forgets the tasks of other coordinators, and the attempts at gateways that `is_failed` accepts.
    pub(super) fn restart_tasks(
        &mut self,
        scope: &mut Scope,
        is_failed: impl Fn(RouterId) -> bool,
    ) {
        let tasks = self.queue.list_tasks().filter(|(id, task)| {
            !self.partitions.is_own(id.serial)
                || task.attempt.as_ref().is_some_and(|attempt| is_failed(attempt.gateway))
        });
        for id in tasks.map(|(id, _)| id).collect::<Vec<_>>() {
            if let Some(attempt) = self.queue.remove_task(id).and_then(|task| task.attempt) {
                self.sources.replace_transfers(scope, &attempt.transfers, &[]);
            }
            self.evaluate_pack(scope, id.serial);
        }
    }

    pub(super) fn add_offer(
        &mut self,
        scope: &mut Scope,
        from: RouterId,
        serial: PackSerial,
        offer: Offer,
    ) {
        if self.sources.add_offer(scope.now, from, serial, offer) {
            self.evaluate_pack(scope, serial);
        }
    }

    /// Creates, reorders or ends the tasks of a pack whose holders or offers changed.
    pub(super) fn evaluate_pack(&mut self, scope: &mut Scope, serial: PackSerial) {
        if !self.partitions.is_own(serial) {
            return;
        }
        if scope.directory.has_extra_replica(serial) {
            self.surplus.insert(serial);
        }
        for index in 0..=self.archives.len() {
            self.evaluate_task(
                scope,
                TaskId { serial, archive: self.archives.get(index).copied() },
            );
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        scope: &mut Scope,
        id: TaskId,
        request: RequestId,
        outcome: PlacementOutcome,
    ) {
        let attempt = self.queue.get_task(id).and_then(|task| task.attempt.as_ref());
        let is_current = attempt.is_some_and(|attempt| attempt.request == request);
        let Some(mut task) = is_current.then(|| self.queue.remove_task(id)).flatten() else {
            return;
        };
        let transfers = task.attempt.take().map(|attempt| attempt.transfers).unwrap_or_default();
        self.sources.replace_transfers(scope, &transfers, &[]);
        let delay = match outcome {
            PlacementOutcome::Stored => return self.evaluate_task(scope, id),
            PlacementOutcome::Failed => {
                self.sources.discard_parts(scope, id.serial);
                back_off(&mut task.failure_count, MAX_RETRY_DELAY)
            }
            PlacementOutcome::Busy | PlacementOutcome::NoSpace => {
                back_off(&mut task.rejection_count, MAX_REJECTION_DELAY)
            }
        };
        if outcome == PlacementOutcome::NoSpace {
            self.request_space(scope.now, &task);
        }
        self.queue.insert_task(id, Task { wait: Wait::Until(scope.now + delay), ..task });
    }

    /// While `allows_repair` is false, only uploads proceed.
    pub(super) fn handle_tick(&mut self, scope: &mut Scope, allows_repair: bool) {
        let coordinator_count = self.partitions.get_router_count();
        self.scheduler.refill_credits(scope, coordinator_count as u32);
        self.requested_stripes.clear();
        self.update_archives(scope);
        self.update_popularity(scope);
        if allows_repair {
            self.continue_scan(scope);
        } else {
            self.space_requests.clear();
        }
        for serial in self.sources.handle_tick(scope.now, coordinator_count) {
            self.evaluate_pack(scope, serial);
        }
        self.queue.wake_tasks(scope.now, |key| scope.directory.count_free_transfers(key));
        let mut previous = None;
        while let Some(first @ (rank, _)) = self.queue.find_ready(previous) {
            if allows_repair || rank.risk == Risk::Unsaved {
                self.start_class(scope, previous, rank);
            }
            previous = Some(first);
        }
    }

    fn update_popularity(&mut self, scope: &mut Scope) {
        let popularity = &mut scope.directory.popularity;
        let previous_cutoff = popularity.cutoff_level;
        let updates = popularity.update_levels(scope.now, &mut self.unevaluated);
        self.needs_scan |=
            self.mode == ReplicationMode::Demand && popularity.cutoff_level != previous_cutoff;
        updates.into_iter().for_each(|update| scope.publish_update(update));
    }

    /// Returns the risk and the value of the next copy, or `None` if the pack needs none.
    fn assess_task(&self, directory: &Directory, id: TaskId) -> Option<(Risk, i16)> {
        let entry = directory.get_pack(id.serial);
        let risk = assess_risk(entry.state, entry.health, id.archive.is_some())?;
        let risk = if self.sources.is_pinned(id.serial) { risk.min(Risk::Unsaved) } else { risk };
        if risk != Risk::Archived || id.archive.is_some() {
            return Some((risk, ESSENTIAL_VALUE));
        }
        let value = directory.popularity.get_value(id.serial, entry.get_replica_count() + 1);
        let is_left_to_archives = self.mode == ReplicationMode::Demand
            && value < directory.popularity.cutoff_level
            && (entry.health.archive_count >= 2
                || directory.list_holders(id.serial).any(|holder| {
                    holder.is_archive && holder.is_reliable() && holder.is_store_redundant
                }));
        (!is_left_to_archives).then_some((risk, value))
    }

    fn update_archives(&mut self, scope: &mut Scope) {
        let archives = scope
            .directory
            .list_archives()
            .filter(|archive| archive.is_reliable() && archive.receive_limit > 0);
        let archives: Vec<_> = archives.map(|archive| archive.address.id).collect();
        if archives != self.archives {
            (self.archives, self.needs_scan) = (archives, true);
            let ids = self.queue.list_tasks().map(|(id, _)| id);
            let ended: Vec<_> = ids
                .filter(|id| id.archive.is_some_and(|archive| !self.archives.contains(&archive)))
                .collect();
            ended.into_iter().for_each(|id| self.evaluate_task(scope, id));
        }
    }

    fn continue_scan(&mut self, scope: &mut Scope) {
        // A scan reads the whole pack table, and the cluster view may change many times per second.
        if self.needs_scan && scope.now - self.last_scan >= SCAN_INTERVAL {
            (self.needs_scan, self.last_scan) = (false, scope.now);
            let packs = scope.directory.get_packs().list_live().filter(|(serial, entry)| {
                self.partitions.is_own(*serial)
                    && (usize::from(entry.health.domain_count) < REPLICA_COUNT
                        || self
                            .archives
                            .iter()
                            .any(|archive| !scope.directory.is_holder(*archive, *serial))
                        || scope.directory.has_extra_replica(*serial))
            });
            let queued = self.queue.list_tasks().map(|(id, _)| id.serial);
            self.unevaluated = packs.map(|(serial, _)| serial).chain(queued).collect();
        }
        for _ in 0..EVALUATIONS_PER_TICK {
            let Some(serial) = self.unevaluated.pop_front() else {
                return self.unevaluated.shrink_to_fit();
            };
            self.evaluate_pack(scope, serial);
        }
    }

    fn evaluate_task(&mut self, scope: &mut Scope, id: TaskId) {
        let (directory, serial) = (&*scope.directory, id.serial);
        let (entry, previous) = (directory.get_pack(serial), self.queue.remove_task(id));
        let is_possible = match id.archive {
            Some(archive) => {
                self.archives.contains(&archive) && !directory.is_holder(archive, serial)
            }
            None => {
                entry.state == PackState::Saved
                    || self.sources.has_offer(serial)
                    || !directory.get_sources(serial).is_empty()
            }
        };
        let Some((risk, value)) = self.assess_task(directory, id).filter(|_| is_possible) else {
            return previous
                .into_iter()
                .for_each(|mut task| self.cancel_attempt(scope, id, &mut task));
        };
        let task = match previous {
            Some(task) if (task.rank.risk, task.health) == (risk, entry.health) => Task {
                rank: Rank { value: Reverse(value), is_deferred: false, ..task.rank },
                wait: Wait::Ready,
                ..task
            },
            previous => {
                let min_uplink =
                    directory.list_counted(serial).map(|holder| holder.uplink_kbit_s).min();
                let advance = compute_queue_advance(self.mean_pack_length, min_uplink.unwrap_or(0));
                let start_us = scope.now.0 as i64 - advance.as_micros() as i64;
                Task {
                    rank: Rank {
                        risk,
                        is_for_tab: id.archive.is_none(),
                        value: Reverse(value),
                        is_deferred: false,
                        start_us,
                    },
                    health: entry.health,
                    wait: Wait::Ready,
                    attempt: previous.and_then(|task| task.attempt),
                    failure_count: 0,
                    rejection_count: 0,
                }
            }
        };
        self.queue.insert_task(id, task);
    }

    /// Starts the ready tasks of the class of `class`, which follows that of `previous`.
    fn start_class(&mut self, scope: &mut Scope, previous: Option<(Rank, TaskId)>, class: Rank) {
        let mut budget =
            if class.risk == Risk::Lost { MAX_STRIPE_LOOKUP_COUNT } else { MAX_FAILED_START_COUNT };
        while let Some((rank, id)) = self.queue.find_ready(previous).filter(|_| budget > 0)
            && (rank.risk, rank.is_for_tab) == (class.risk, class.is_for_tab)
            && let Some(mut task) = self.queue.remove_task(id)
        {
            task.wait = match self.start_task(scope, id, &mut task) {
                Ok(()) => Wait::Until(scope.now + RENEWAL_INTERVAL),
                Err(obstacle) => {
                    self.cancel_attempt(scope, id, &mut task);
                    budget = if matches!(obstacle, Obstacle::Saturated) { 0 } else { budget - 1 };
                    postpone_task(scope.now, &mut task, obstacle)
                }
            };
            self.queue.insert_task(id, task);
        }
    }

    /// Starts an attempt, or gives the one in progress the current sources.
    fn start_task(
        &mut self,
        scope: &mut Scope,
        id: TaskId,
        task: &mut Task,
    ) -> Result<(), Obstacle> {
        let Some(pack) = scope.catalog.get_pack(id.serial).to_pack_ref() else {
            return Err(Obstacle::Infeasible);
        };
        let mut sources =
            match self.sources.choose_sources(scope, id.serial, task.failure_count > 0) {
                SourceChoice::Copy(sources) => sources,
                SourceChoice::None => return Err(Obstacle::Infeasible),
                SourceChoice::Parity(stripe) => {
                    self.choose_destination(scope, id, pack, task)?;
                    return Err(self.request_decoding(scope, id.serial, stripe, task));
                }
            };
        let destination = match task.attempt {
            Some(_) => None,
            None => Some(self.choose_destination(scope, id, pack, task)?),
        };
        let transfers = self.select_transfers(scope, task, destination, &mut sources)?;
        let (gateway, request) = match (&task.attempt, destination) {
            (Some(attempt), _) => (Some(attempt.gateway), attempt.request),
            (None, Some(Destination::AnyTab(filter))) => {
                let gateway =
                    self.scheduler.choose_gateway(scope, pack, filter, task.rejection_count > 0);
                (gateway, scope.network.allocate_request())
            }
            (None, _) => {
                let node = transfers
                    .iter()
                    .find(|key| key.is_inbound)
                    .and_then(|key| scope.directory.get_tab(key.node));
                let gateway = node.map(|node| node.record.address.gateway);
                (
                    gateway.filter(|gateway| scope.network.is_router_live(*gateway)),
                    scope.network.allocate_request(),
                )
            }
        };
        let gateway = gateway.ok_or(if self.scheduler.has_credit() {
            Obstacle::NoCredit
        } else {
            Obstacle::Saturated
        })?;
        let previous = task.attempt.take().map(|attempt| attempt.transfers).unwrap_or_default();
        self.sources.replace_transfers(scope, &previous, &transfers);
        task.attempt = Some(Attempt { gateway, request, transfers });
        let (is_urgent, failure_count) = (is_urgent(task), task.failure_count);
        let placement = Placement { task: id, request, pack, sources, is_urgent, failure_count };
        let request = match destination {
            Some(destination) => RouterRequest::Place(placement, destination),
            None => RouterRequest::UpdatePlacement(placement),
        };
        scope.send_request(gateway, request);
        Ok(())
    }

    fn choose_destination(
        &mut self,
        scope: &Scope,
        id: TaskId,
        pack: PackRef,
        task: &Task,
    ) -> Result<Destination, Obstacle> {
        if let Some(archive) = id.archive {
            return Ok(Destination::Node(archive));
        }
        if self.last_eviction.is_some_and(|(time, value)| {
            scope.now - time < EVICTION_MEMORY && task.rank.value.0 <= value
        }) {
            return Err(Obstacle::Saturated);
        }
        let mut filter = self.scheduler.choose_filter(scope, pack, task);
        if filter.is_none_or(|filter| filter.is_relay_only) && task.rank.risk == Risk::Archived {
            // Relayed copies would spend the routers' egress on packs that are safe.
            if !self.scheduler.has_any_space(pack) {
                return Err(Obstacle::Saturated);
            }
            filter = None;
        }
        if filter.is_none() {
            self.request_space(scope.now, task);
        }
        let mut excluded = scope.directory.list_excluded(pack.serial);
        if filter.is_none_or(|filter| filter.allows_shared_domain && task.failure_count == 0)
            && let Some((holder, _)) = excluded
                .find(|(holder, reason)| holder.is_counted() && *reason != Exclusion::OverQuota)
        {
            return Ok(Destination::Node(holder.address.id));
        }
        let filter = filter.filter(|_| may_evict(task) || !self.is_space_reserved);
        let allows_reserved_space =
            may_evict(task) || (task.rank.risk != Risk::Archived && !self.archives.is_empty());
        Ok(Destination::AnyTab(TabFilter {
            allows_reserved_space,
            ..filter.ok_or(Obstacle::Infeasible)?
        }))
    }

    fn request_space(&mut self, now: Timestamp, task: &Task) {
        if task.rank.is_for_tab && usize::from(task.health.replica_count) < REPLICA_COUNT {
            self.space_requests.push(task.rank.value.0);
        }
        if may_evict(task) {
            self.last_space_failure = Some(now);
        }
    }

    /// Removes the holders without a free transfer from `sources`, and returns the copy's transfers.
    fn select_transfers(
        &mut self,
        scope: &mut Scope,
        task: &Task,
        destination: Option<Destination>,
        sources: &mut CopySources,
    ) -> Result<Vec<TransferKey>, Obstacle> {
        let is_expedited = is_urgent(task) || task.rank.risk == Risk::Unsaved;
        let current = task.attempt.iter().flat_map(|attempt| &attempt.transfers);
        let mut transfers: Vec<_> = current.clone().filter(|key| key.is_inbound).copied().collect();
        if let Some(Destination::Node(node)) = destination {
            transfers.push(TransferKey { node, is_inbound: true, is_expedited });
            if !self.sources.is_transfer_free(scope, transfers[0]) {
                return Err(Obstacle::Busy(transfers));
            }
        }
        if let CopySources::Holders(holders) = sources {
            let mut busy = Vec::new();
            holders.retain(|holder| {
                let key = TransferKey { node: holder.get_id(), is_inbound: false, is_expedited };
                let is_selected = current.clone().any(|used| used.node == key.node)
                    || self.sources.is_transfer_free(scope, key);
                if is_selected { &mut transfers } else { &mut busy }.push(key);
                is_selected
            });
            if holders.is_empty() {
                return Err(Obstacle::Busy(busy));
            }
        }
        Ok(transfers)
    }

    fn request_decoding(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        stripe: PackSerial,
        task: &Task,
    ) -> Obstacle {
        if !self.requested_stripes.contains(&stripe) {
            let key = stripe.0.wrapping_add(u64::from(task.rejection_count) << 32);
            let Some(gateway) = self.scheduler.choose_decoding_gateway(key) else {
                return Obstacle::Infeasible;
            };
            self.requested_stripes.push(stripe);
            let allows_sharing = task.failure_count < MAX_SHARED_FAILURE_COUNT;
            scope.send_request(gateway, RouterRequest::Reconstruct { serial, allows_sharing });
        }
        Obstacle::DecodingRequested
    }

    fn cancel_attempt(&mut self, scope: &mut Scope, id: TaskId, task: &mut Task) {
        if let Some(Attempt { gateway, request, transfers }) = task.attempt.take() {
            self.sources.replace_transfers(scope, &transfers, &[]);
            scope.send_request(gateway, RouterRequest::CancelPlacement { task: id, request });
        }
    }
}

/// Returns whether the task's only sources are one tab, or damaged replicas.
fn is_urgent(task: &Task) -> bool {
    task.rank.risk == Risk::Lost
        || (task.rank.risk != Risk::Unsaved && task.health.replica_count == 1)
}

/// Returns whether an unarchived pack's third replica gives way to the task.
fn may_evict(task: &Task) -> bool {
    task.rank.is_for_tab && task.rank.risk < Risk::Unsaved && task.health.replica_count < 2
}

fn postpone_task(now: Timestamp, task: &mut Task, obstacle: Obstacle) -> Wait {
    match obstacle {
        Obstacle::Saturated => Wait::Ready,
        Obstacle::Busy(keys) => Wait::Transfer(keys),
        Obstacle::NoCredit => {
            Wait::Until(now + back_off(&mut task.rejection_count, MAX_REJECTION_DELAY))
        }
        Obstacle::DecodingRequested => {
            // Unless an offer arrives, the next request goes to another gateway.
            task.rejection_count = task.rejection_count.wrapping_add(1);
            Wait::Until(now + SCAN_INTERVAL)
        }
        Obstacle::Infeasible => {
            task.rank = Rank { is_deferred: true, start_us: now.0 as i64, ..task.rank };
            Wait::Until(now + SCAN_INTERVAL)
        }
    }
}

/// Counts one more retry, and returns its delay.
fn back_off(retry_count: &mut u8, max_delay: Duration) -> Duration {
    let delay = MIN_RETRY_DELAY * (1 << (*retry_count).min(8));
    *retry_count = retry_count.saturating_add(1);
    delay.min(max_delay)
}
