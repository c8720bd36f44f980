//! Orders the copies of the packs that this router coordinates: repair, uploads and archiving.
//!
//! The queue is derived from the directory, so a new coordinator rebuilds it with one scan. A task
//! starts only when a source has a free transfer and a gateway has a free slot, so overload lengthens
//! the queue and not the copies. A pack has at most one copy to a tab in progress: its second
//! replica arrives sooner that way, and the third is then read from two sources.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    RequestId, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    mesh::{
        Destination, DirectoryUpdate, Exclusion, GatewayRequest, Offer, Placement,
        PlacementOutcome, TabFilter, TaskId, TransferKey,
    },
    storage::{CopySources, REPLICA_COUNT},
};
use blindcast_router_audit::MAX_DELETION_COUNT;
use blindcast_router_directory::{
    Directory, ESSENTIAL_VALUE, PackState, SCAN_INTERVAL, Scope, mix_bits,
};
use blindcast_router_membership::ReplicationMode;

use crate::{
    capacity::{Capacity, MAX_LAST_EVICTION_COUNT},
    decoding_queue::DecodingQueue,
    queue::{Attempt, Rank, Task, TaskQueue, Wait},
    risk::{
        DECODED_VALUE, ENDANGERED_VALUE, Risk, SINGLE_DISK_VALUE, assess_risk, compute_exposure,
    },
    scheduler::{
        GatewayScheduler, MAX_BACKLOG_DURATION, SELECTIVE_REJECTION_COUNT, fits_limited_backlog,
        has_fast_space, has_full_fast_tab,
    },
    sources::{
        OFFER_LIFETIME, SourceChoice, Sources, count_corrupt_replicas, is_fallback_only, is_lost,
        may_repair_blocks, needs_partial_copy,
    },
};

/// Tasks of one class that a tick may examine without starting a copy.
const MAX_FAILED_START_COUNT: u32 = 512;

/// The same for packs without a source, whose stripes are read from the catalog.
pub(crate) const MAX_STRIPE_LOOKUP_COUNT: u32 = 32;

/// Packs of a scan per tick. With an empty directory every pack needs a task, and creating
/// millions in one step outlasts the router timeout, which starts another scan on every router.
const EVALUATIONS_PER_TICK: usize = 16_384;

/// Time after an eviction in which its space is not refilled with packs of about the same value.
const EVICTION_MEMORY: Duration = Duration::from_secs(30);

/// Time in which a pack is not evicted for the longer one that could not use its space.
const BACKFILL_LIFETIME: Duration = Duration::from_secs(3600);

/// A task's first delay, which doubles with each retry.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Limit of a task's delay after failures.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

/// Limit of a task's delay after failures if every source is damaged or on probation.
const MAX_FALLBACK_DELAY: Duration = Duration::from_secs(300);

/// Limit of a task's delay after rejections, which transfer no byte.
const MAX_REJECTION_DELAY: Duration = Duration::from_millis(300);

/// Delay of an archived pack that finds no connectable tab while space is short.
const UNCONNECTABLE_DELAY: Duration = Duration::from_secs(60);

/// Seconds in the queue that are worth one second less for copying a pack's last replica.
const WAIT_PER_EXPOSURE: u32 = 32;

/// Failed attempts after which one tab decodes a stripe alone.
const MAX_SHARED_FAILURE_COUNT: u8 = 2;

/// Why a task did not start.
enum Obstacle {
    /// No task of its class can start in this tick.
    Saturated,
    /// No tab has space for this archived pack. It stays first, so that evictions serve it.
    NoSpace,
    /// Nothing can restore the pack, or take it, until the cluster changes.
    Infeasible,
    NoCredit,
    /// Routers would have to relay a copy whose space another pack can use.
    Unconnectable,
    Busy(Vec<TransferKey>),
}

#[derive(Default)]
pub(crate) struct Coordinator {
    mode: ReplicationMode,
    scheduler: GatewayScheduler,
    sources: Sources,
    queue: TaskQueue,
    /// The archives that take copies.
    archives: Vec<PeerId>,
    decoding_queue: DecodingQueue,
    needs_scan: bool,
    last_scan: Timestamp,
    /// Packs that the last scan found and that may have no task yet.
    unevaluated: VecDeque<PackSerial>,
    /// Packs that had a surplus or excluded replica when they last changed.
    surplus: BTreeSet<PackSerial>,
    /// Packs of deleted titles that may have replicas on tabs.
    pub(crate) retained: BTreeSet<PackSerial>,
    /// The values of the copies that have found no space since the last scan.
    space_requests: BTreeMap<PackSerial, i16>,
    /// The time of the latest evictions of archived packs, and the highest value among them.
    last_eviction: Option<(Timestamp, i16)>,
    /// When `start_shorter_packs` runs next, and the task after which it continues.
    next_backfill: Timestamp,
    backfill_cursor: Option<(Rank, TaskId)>,
    /// The packs that it has started, each with an expiry and the value of the pack that did not fit.
    backfills: BTreeMap<PackSerial, (Timestamp, i16)>,
    mean_pack_length: u32,
    /// The free space is kept for packs with under two replicas.
    is_space_reserved: bool,
    is_space_low: bool,
    is_catalog_too_large: bool,
    has_evictable_replica: bool,
}

impl Coordinator {
    pub(crate) fn new(mode: ReplicationMode) -> Self {
        Self { mode, ..Self::default() }
    }

    pub(crate) fn is_pinned(&self, serial: PackSerial) -> bool {
        self.sources.is_pinned(serial)
    }

    pub(crate) fn list_surplus(&mut self, directory: &Directory) -> &BTreeSet<PackSerial> {
        self.surplus.retain(|serial| directory.has_extra_replica(*serial));
        &self.surplus
    }

    /// Returns the values and packs of the most valuable copies that need more space than `deletion_count` replicas free.
    pub(crate) fn take_space_requests(
        &mut self,
        scope: &Scope,
        capacity: &Capacity,
        deletion_count: usize,
    ) -> Vec<(i16, PackSerial)> {
        // A tab refills at most about one replica per scan.
        let share = scope.directory.get_tab_count() / scope.partitions.get_router_count().max(1);
        let max_count = share.max(MAX_LAST_EVICTION_COUNT).min(MAX_DELETION_COUNT);
        let requests = std::mem::take(&mut self.space_requests).into_iter();
        let mut values = Vec::from_iter(requests.map(|(serial, value)| (value, serial)));
        // While everything fits, a copy that waits for a slot gets one soon.
        let ready =
            self.queue.list_ready_values(max_count * usize::from(capacity.is_catalog_too_large));
        values
            .extend(ready.into_iter().map(|(value, serial)| (value.min(ESSENTIAL_VALUE), serial)));
        values.sort_by_key(|(value, _)| Reverse(*value));
        values.truncate(max_count.min(values.len()).saturating_sub(deletion_count));
        values
    }

    /// Keeps copies of at most `value` from taking the space that an eviction frees.
    pub(crate) fn record_eviction(&mut self, now: Timestamp, value: i16) {
        self.last_eviction = Some((now, value));
    }

    /// Returns the value of an archived pack's last counted replica.
    pub(crate) fn get_replica_value(&self, scope: &Scope, serial: PackSerial) -> i16 {
        let replica_count = scope.directory.get_pack(serial).get_replica_count();
        let value = scope.directory.popularity.get_value(serial, replica_count);
        let backfill = self.backfills.get(&serial).filter(|(expiry, _)| *expiry > scope.now);
        backfill.map_or(value, |(_, min_value)| value.max(*min_value))
    }

    pub(crate) fn get_task_count(&self) -> u64 {
        self.queue.list_tasks().len() as u64
    }

    /// Has every pack of this coordinator evaluated again, once repair is allowed.
    pub(crate) fn request_scan(&mut self) {
        self.needs_scan = true;
    }

    /// Forgets the tasks of other coordinators, and the attempts at gateways that `is_failed` accepts.
    pub(crate) fn restart_tasks(
        &mut self,
        scope: &mut Scope,
        is_failed: impl Fn(RouterId) -> bool,
    ) {
        self.surplus.retain(|serial| scope.partitions.is_own(*serial));
        let tasks = self.queue.list_tasks().filter(|(id, task)| {
            !scope.partitions.is_own(id.serial)
                || task.attempt.as_ref().is_some_and(|attempt| is_failed(attempt.gateway))
        });
        for id in tasks.map(|(id, _)| id).collect::<Vec<_>>() {
            if let Some(attempt) = self.queue.remove_task(id).and_then(|task| task.attempt) {
                self.sources.replace_transfers(scope, &attempt.transfers, &[]);
            }
            self.evaluate_pack(scope, id.serial);
        }
    }

    pub(crate) fn add_offer(
        &mut self,
        scope: &mut Scope,
        from: RouterId,
        serial: PackSerial,
        offer: Offer,
    ) {
        if self.sources.add_offer(scope.now + OFFER_LIFETIME, from, serial, offer) {
            self.evaluate_pack(scope, serial);
        }
    }

    /// Creates, reorders or ends the tasks of a pack whose holders or offers changed.
    pub(crate) fn evaluate_pack(&mut self, scope: &mut Scope, serial: PackSerial) {
        if !scope.partitions.is_own(serial) {
            return;
        }
        if scope.directory.has_extra_replica(serial) {
            self.surplus.insert(serial);
        }
        if scope.directory.get_pack(serial).state == PackState::Retained {
            self.retained.insert(serial);
        }
        for index in 0..=self.archives.len() {
            self.evaluate_task(
                scope,
                TaskId { serial, archive: self.archives.get(index).copied() },
            );
        }
    }

    pub(crate) fn handle_outcome(
        &mut self,
        scope: &mut Scope,
        id: TaskId,
        request: RequestId,
        outcome: PlacementOutcome,
    ) {
        let attempt = self.queue.get_task(id).and_then(|task| task.attempt.as_ref());
        let is_fallback = attempt.is_some_and(|attempt| attempt.is_fallback);
        let is_current = attempt.is_some_and(|attempt| attempt.request == request);
        let Some(mut task) = is_current.then(|| self.queue.remove_task(id)).flatten() else {
            return;
        };
        if outcome == PlacementOutcome::NoFastSpace {
            if task.rank.risk <= Risk::Unsaved {
                self.request_space(id.serial, &task, ENDANGERED_VALUE);
            }
            return self.queue.insert_task(id, task);
        }
        let transfers = task.attempt.take().map(|attempt| attempt.transfers).unwrap_or_default();
        self.sources.replace_transfers(scope, &transfers, &[]);
        let delay = match outcome {
            PlacementOutcome::Stored => return self.evaluate_task(scope, id),
            PlacementOutcome::Failed => {
                self.sources.discard_parts(scope, id.serial);
                task.skips_block_repair = false;
                if is_fallback
                    && (scope.catalog.get_stripe(id.serial)).is_none_or(|stripe| {
                        !may_repair_blocks(scope.directory, &stripe, id.serial)
                    })
                {
                    record_failed_repair(scope, id.serial);
                }
                // A change of the pack's holders ends the delay.
                let max_delay = if is_fallback { MAX_FALLBACK_DELAY } else { MAX_RETRY_DELAY };
                back_off(&mut task.failure_count, MIN_RETRY_DELAY..max_delay)
            }
            PlacementOutcome::TooSlow | PlacementOutcome::NoFastSpace => {
                task.failure_count = task.failure_count.saturating_add(1);
                (task.rejection_count, task.fast_shortage_start) = (0, None);
                MIN_RETRY_DELAY
            }
            PlacementOutcome::Busy | PlacementOutcome::NoSpace => {
                back_off(&mut task.rejection_count, MIN_RETRY_DELAY..MAX_REJECTION_DELAY)
            }
        };
        // The space that a gateway advertises is up to one scan old, and another gateway may have some.
        task.shortage_start = (outcome == PlacementOutcome::NoSpace)
            .then(|| task.shortage_start.unwrap_or(scope.now));
        if task.has_shortage(scope.now) {
            self.request_space(id.serial, &task, DECODED_VALUE);
        }
        self.queue.insert_task(id, Task { wait: Wait::Until(scope.now + delay), ..task });
    }

    pub(crate) fn handle_block_repair_failure(
        &mut self,
        scope: &mut Scope,
        from: RouterId,
        serial: PackSerial,
    ) {
        record_failed_repair(scope, serial);
        self.sources.remove_decoding_offer(from, serial);
        self.decoding_queue.remove_pack(serial);
        let id = TaskId { serial, archive: None };
        let Some(mut task) = self.queue.remove_task(id) else { return };
        task.skips_block_repair = true;
        task.wait = if task.attempt.is_some() || needs_partial_copy(scope, serial) {
            Wait::Ready
        } else {
            let delays = MIN_RETRY_DELAY..MAX_FALLBACK_DELAY;
            Wait::Until(scope.now + back_off(&mut task.failure_count, delays))
        };
        self.queue.insert_task(id, task);
    }

    /// While `allows_repair` is false, only uploads proceed.
    pub(crate) fn handle_tick(
        &mut self,
        scope: &mut Scope,
        allows_repair: bool,
        capacity: &Capacity,
    ) {
        self.mean_pack_length = capacity.mean_pack_length;
        self.is_space_reserved = capacity.is_space_reserved;
        self.is_space_low = capacity.is_space_low;
        self.is_catalog_too_large = capacity.is_catalog_too_large;
        self.has_evictable_replica = capacity.has_evictable_replica;
        let coordinator_count = scope.partitions.get_router_count();
        self.scheduler.refill_credits(scope, coordinator_count as u32);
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
        if allows_repair {
            self.request_decodings(scope);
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
            let is_endangered = risk < Risk::Unsaved
                && entry.health.replica_count < 2
                && entry.state != PackState::Retained;
            return Some((risk, if is_endangered { ENDANGERED_VALUE } else { ESSENTIAL_VALUE }));
        }
        let value = directory.popularity.get_value(id.serial, entry.get_replica_count() + 1);
        let is_redundant = entry.health.archive_count >= 2
            || directory.list_holders(id.serial).any(|holder| {
                holder.is_archive && holder.is_reliable() && holder.is_store_redundant
            });
        if entry.health.replica_count == 0 && !is_redundant {
            return Some((Risk::SingleDisk, SINGLE_DISK_VALUE + value));
        }
        // A pack stays on the tabs for one level more, so that noise does not refill it again and again.
        let min_value =
            (directory.popularity.cutoff_level - i16::from(entry.health.replica_count > 0)).max(1);
        let is_left_to_archives = self.mode == ReplicationMode::Demand
            && (value < min_value || entry.health.domain_count >= 2)
            // Such a replica is deleted only after `REPLICA_COUNT` others pass a challenge.
            && !directory.list_excluded(id.serial).any(|(holder, reason)| {
                !holder.is_archive && reason != Exclusion::Unavailable
            })
            && is_redundant;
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
                scope.partitions.is_own(*serial)
                    && (usize::from(entry.health.domain_count) < REPLICA_COUNT
                        || entry.state == PackState::Retained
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
        if id.archive.is_none() {
            self.decoding_queue.remove_pack(serial);
        }
        let is_on_tab = || {
            let excluded = directory.list_excluded(serial).map(|(holder, _)| holder);
            directory.list_holders(serial).chain(excluded).any(|holder| !holder.is_archive)
        };
        let is_possible = match id.archive {
            _ if entry.state == PackState::Retained
                && is_lost(directory, serial)
                && !is_on_tab() =>
            {
                false
            }
            Some(archive) => {
                self.archives.contains(&archive) && !directory.is_holder(archive, serial)
            }
            None if entry.state == PackState::Retained && !scope.is_retention_required(serial) => {
                false
            }
            None => {
                entry.state == PackState::Saved
                    || self.sources.has_offer(serial)
                    || directory.list_holders(serial).count()
                        + directory.list_excluded(serial).count()
                        > 0
            }
        };
        if id.archive.is_none() && previous.as_ref().is_some_and(|task| task.health != entry.health)
        {
            self.space_requests.remove(&serial);
        }
        let Some((risk, value)) = self.assess_task(directory, id).filter(|_| is_possible) else {
            return previous
                .into_iter()
                .for_each(|mut task| self.cancel_attempt(scope, id, &mut task));
        };
        let corrupt_count = count_corrupt_replicas(directory, serial);
        let mut task = match previous {
            Some(task) if (task.rank.risk, task.health) == (risk, entry.health) => Task {
                rank: Rank { value: Reverse(value), is_deferred: false, ..task.rank },
                wait: Wait::Ready,
                ..task
            },
            previous => {
                let min_uplink =
                    directory.list_counted(serial).map(|holder| holder.uplink_kbit_s).min();
                let advance = WAIT_PER_EXPOSURE
                    * compute_exposure(self.mean_pack_length, min_uplink.unwrap_or(0));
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
                    is_decoded: false,
                    attempt: previous.and_then(|task| task.attempt),
                    failure_count: 0,
                    rejection_count: 0,
                    corrupt_count,
                    skips_block_repair: false,
                    shortage_start: None,
                    fast_shortage_start: None,
                    has_reusable_holder: false,
                }
            }
        };
        task.has_reusable_holder = find_reusable_holder(scope, serial).is_some();
        let previous_count = std::mem::replace(&mut task.corrupt_count, corrupt_count);
        if risk == Risk::Lost && corrupt_count != previous_count {
            task.failure_count = task.failure_count.min(1);
            task.skips_block_repair |= corrupt_count < previous_count;
        }
        self.queue.insert_task(id, task);
    }

    /// Starts the ready tasks of the class of `class`, which follows that of `previous`.
    fn start_class(&mut self, scope: &mut Scope, previous: Option<(Rank, TaskId)>, class: Rank) {
        let mut budget =
            if class.risk == Risk::Lost { MAX_STRIPE_LOOKUP_COUNT } else { MAX_FAILED_START_COUNT };
        while let Some((rank, id)) = self.queue.find_ready(previous).filter(|_| budget > 0)
            && (rank.risk, rank.is_for_tab) == (class.risk, class.is_for_tab)
        {
            match self.try_start_task(scope, id) {
                Ok(()) => {}
                Err(Obstacle::Saturated) => return,
                Err(Obstacle::NoSpace) => return self.start_shorter_packs(scope, (rank, id)),
                Err(_) => budget -= 1,
            }
        }
    }

    /// Gives the space that `first` cannot use to the tasks after it, of which each scan examines a
    /// part. The space of a recent eviction is kept for `first`.
    fn start_shorter_packs(&mut self, scope: &mut Scope, first: (Rank, TaskId)) {
        if scope.now < self.next_backfill
            || self.last_eviction.is_some_and(|(time, _)| scope.now - time < EVICTION_MEMORY)
        {
            return;
        }
        self.next_backfill = scope.now + SCAN_INTERVAL;
        let start = self.backfill_cursor.take().map_or(first, |cursor| cursor.max(first));
        self.backfills.retain(|_, (expiry, _)| *expiry > scope.now);
        let tasks = Vec::from_iter(
            self.queue.list_ready_after(start).take(MAX_FAILED_START_COUNT as usize),
        );
        self.backfill_cursor = tasks.get(MAX_FAILED_START_COUNT as usize - 1).copied();
        for (_, id) in tasks {
            if self.try_start_task(scope, id).is_ok() {
                self.backfills.insert(id.serial, (scope.now + BACKFILL_LIFETIME, first.0.value.0));
            }
        }
    }

    /// Starts a queued task, or postpones it.
    fn try_start_task(&mut self, scope: &mut Scope, id: TaskId) -> Result<(), Obstacle> {
        let mut task = self.queue.remove_task(id).ok_or(Obstacle::Saturated)?;
        let result = self.start_task(scope, id, &mut task);
        task.wait = match &result {
            Ok(()) => Wait::Until(scope.now + RENEWAL_INTERVAL),
            Err(obstacle) => {
                self.cancel_attempt(scope, id, &mut task);
                postpone_task(scope, &mut task, obstacle)
            }
        };
        self.queue.insert_task(id, task);
        result
    }

    /// Starts an attempt, or gives the one in progress the current sources.
    fn start_task(
        &mut self,
        scope: &mut Scope,
        id: TaskId,
        task: &mut Task,
    ) -> Result<(), Obstacle> {
        task.is_decoded = false;
        task.has_reusable_holder = find_reusable_holder(scope, id.serial).is_some();
        let Some(pack) = scope.catalog.get_pack(id.serial).to_pack_ref() else {
            return Err(Obstacle::Infeasible);
        };
        let choice = self.sources.choose_sources(
            scope,
            id.serial,
            task.failure_count > 0,
            !task.skips_block_repair,
        );
        match choice {
            SourceChoice::Parity(stripe) => {
                self.decoding_queue.insert_pack(scope.now, id.serial, stripe);
            }
            _ => self.decoding_queue.remove_pack(id.serial),
        }
        let SourceChoice::Copy(mut sources) = choice else { return Err(Obstacle::Infeasible) };
        task.is_decoded = task.rank.risk == Risk::Lost && matches!(sources, CopySources::Parts(_));
        let destination = match task.attempt {
            Some(_) => None,
            None => Some(self.choose_destination(scope, id, pack, task)?),
        };
        let transfers = self.select_transfers(scope, id.serial, task, destination, &mut sources)?;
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
        task.attempt =
            Some(Attempt { gateway, request, transfers, is_fallback: is_fallback_only(&sources) });
        let (is_urgent, failure_count) = (self.is_urgent(task), task.failure_count);
        // A third partial copy would only be evicted again.
        let allows_missing_blocks = is_fallback_only(&sources)
            && !(self.is_space_low && task.corrupt_count >= 2)
            && needs_partial_copy(scope, id.serial);
        let placement = Placement {
            task: id,
            request,
            pack,
            sources,
            allows_missing_blocks,
            is_urgent,
            failure_count,
        };
        scope.send_request(gateway, GatewayRequest::Place(placement, destination));
        Ok(())
    }

    fn choose_destination(
        &mut self,
        scope: &Scope,
        id: TaskId,
        pack: PackRef,
        task: &mut Task,
    ) -> Result<Destination, Obstacle> {
        if let Some(archive) = id.archive {
            return Ok(Destination::Node(archive));
        }
        // One challenge makes a surplus replica count. Beside counted ones, that would let tabs
        // choose their packs.
        if task.rank.risk == Risk::Lost
            && task.failure_count == 0
            && task.rejection_count == 0
            && let Some((holder, _)) = (scope.directory.list_excluded(pack.serial))
                .find(|(holder, reason)| holder.is_counted() && *reason == Exclusion::Surplus)
        {
            return Ok(Destination::Node(holder.address.id));
        }
        let reused = find_reusable_holder(scope, pack.serial).map(Destination::Node);
        if self.last_eviction.is_some_and(|(time, value)| {
            scope.now - time < EVICTION_MEMORY && task.rank.value.0 <= value
        }) {
            return reused.ok_or(Obstacle::Saturated);
        }
        let mut filter = self.scheduler.choose_filter(scope, pack, task);
        if filter.is_none_or(|filter| filter.is_relay_only && self.is_catalog_too_large)
            && task.rank.risk == Risk::Archived
        {
            // Relayed copies would spend the routers' egress on packs that may soon be evicted.
            if reused.is_some() || !self.scheduler.has_any_space(pack) {
                return reused.ok_or(Obstacle::NoSpace);
            }
            filter = None;
        }
        if task.rank.risk == Risk::Archived
            && self.is_catalog_too_large
            && filter.is_some_and(|filter| filter.allows_unconnectable)
        {
            return reused.ok_or(Obstacle::Unconnectable);
        }
        if task.rank.risk <= Risk::Unsaved
            && let Some(strictest) = filter
        {
            filter = self.avoid_slow_tabs(scope, pack, task, strictest);
            if filter.is_none() {
                return reused.ok_or(Obstacle::Infeasible);
            }
        }
        match filter {
            None => self.request_space(id.serial, task, DECODED_VALUE),
            // Archived packs also make room for a copy that routers would otherwise relay.
            Some(filter)
                if filter.is_relay_only
                    && task.rank.risk != Risk::Archived
                    && scope.directory.has_archived_replica() =>
            {
                self.request_space(id.serial, task, ESSENTIAL_VALUE);
            }
            Some(_) => {}
        }
        if filter.is_none_or(|filter| filter.allows_shared_domain && task.failure_count == 0)
            && let Some(destination) = reused
        {
            return Ok(destination);
        }
        let is_endangered = task.rank.value.0 == ENDANGERED_VALUE;
        let filter = filter.filter(|_| is_endangered || !self.is_space_reserved);
        let allows_reserved_space =
            is_endangered || (task.rank.risk != Risk::Archived && !self.archives.is_empty());
        Ok(Destination::AnyTab(TabFilter {
            allows_reserved_space,
            ..filter.ok_or(Obstacle::Infeasible)?
        }))
    }

    /// Turns to relay-only tabs and to evictions if the tabs that pass `filter` are all slow, or keep
    /// rejecting `task`. Returns `None` while it waits for an eviction. It passes over slow tabs for
    /// `max_backlog_duration` at most, which is less than they would need.
    fn avoid_slow_tabs(
        &mut self,
        scope: &Scope,
        pack: PackRef,
        task: &mut Task,
        filter: TabFilter,
    ) -> Option<TabFilter> {
        let has_space =
            |is_relay_only| has_fast_space(scope, pack, is_relay_only, filter.allows_shared_domain);
        let is_slow = !has_space(filter.is_relay_only);
        task.fast_shortage_start = is_slow.then(|| task.fast_shortage_start.unwrap_or(scope.now));
        // Up to this count, a gateway may reject a copy although a tab has a free slot. The count of
        // a lost pack includes its decoding requests.
        let is_rejected =
            task.rank.risk != Risk::Lost && task.rejection_count > 2 * SELECTIVE_REJECTION_COUNT;
        if !is_slow && !is_rejected {
            return Some(filter);
        }
        // A limited tab finishes such a pack sooner than a wait for an eviction or a relay's slot may end.
        let is_short = fits_limited_backlog(scope, pack, filter);
        let skips_slow_tabs = !(is_short && is_rejected)
            && (task.fast_shortage_start)
                .is_some_and(|start| scope.now - start < MAX_BACKLOG_DURATION);
        let is_endangered = task.rank.value.0 == ENDANGERED_VALUE;
        let can_relay = (is_slow || is_endangered) && has_space(true);
        if !(can_relay && skips_slow_tabs) {
            self.request_space(pack.serial, task, ENDANGERED_VALUE);
        }
        // A gateway relays few copies at a time, so both kinds of tab then take turns.
        if can_relay && (skips_slow_tabs || mix_bits(scope.now.0 ^ pack.serial.0) & 1 == 0) {
            return Some(TabFilter {
                is_relay_only: true,
                allows_slow_downlink: true,
                allows_unconnectable: true,
                ..filter
            });
        }
        let saved = scope.directory.get_packs().get_totals(PackState::Saved);
        let can_evict = usize::from(task.health.replica_count) < REPLICA_COUNT
            && (self.has_evictable_replica
                || (is_endangered && saved.counts_by_replica_count[REPLICA_COUNT] > 0));
        if skips_slow_tabs && can_evict && !is_short && has_full_fast_tab(scope, pack, filter) {
            task.rejection_count = 0;
            return None;
        }
        Some(filter)
    }

    fn request_space(&mut self, serial: PackSerial, task: &Task, max_value: i16) {
        if task.rank.is_for_tab && usize::from(task.health.replica_count) < REPLICA_COUNT {
            let value = if task.is_decoded { DECODED_VALUE } else { task.rank.value.0 };
            self.space_requests.insert(serial, value.min(max_value));
        }
    }

    /// Removes the holders without a free transfer from `sources`, and returns the copy's transfers.
    fn select_transfers(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        task: &Task,
        destination: Option<Destination>,
        sources: &mut CopySources,
    ) -> Result<Vec<TransferKey>, Obstacle> {
        let is_expedited = self.is_urgent(task) || task.rank.risk == Risk::Unsaved;
        let current = task.attempt.iter().flat_map(|attempt| &attempt.transfers);
        let mut transfers: Vec<_> = current.clone().filter(|key| key.is_inbound).copied().collect();
        if let Some(Destination::Node(node)) = destination {
            transfers.push(TransferKey {
                node,
                is_inbound: true,
                is_expedited,
                is_for_archive: false,
            });
            if !self.sources.is_transfer_free(scope, transfers[0]) {
                return Err(Obstacle::Busy(transfers));
            }
        }
        if let CopySources::Holders(holders) = sources {
            let mut busy = Vec::new();
            holders.retain(|holder| {
                let key = TransferKey {
                    node: holder.get_id(),
                    is_inbound: false,
                    is_expedited,
                    is_for_archive: !task.rank.is_for_tab,
                };
                let is_selected = current.clone().any(|used| used.node == key.node)
                    || self.sources.is_transfer_free(scope, key);
                if is_selected { &mut transfers } else { &mut busy }.push(key);
                // Replicas that do not count may each lack other blocks, so a copy needs all of them.
                is_selected || holder.is_fallback
            });
            let has_surplus_replica = matches!(destination, Some(Destination::Node(node))
                if scope.directory.get_exclusion(node, serial) == Some(Exclusion::Surplus));
            if transfers.iter().all(|key| key.is_inbound) && !has_surplus_replica {
                return Err(Obstacle::Busy(busy));
            }
        }
        Ok(transfers)
    }

    /// Spends the free decoders on the stripes that are nearest to loss.
    fn request_decodings(&mut self, scope: &mut Scope) {
        while self.scheduler.has_decoder()
            && let Some((stripe, serials)) = self.decoding_queue.take_stripe()
        {
            let mut is_requested = false;
            for serial in serials {
                let id = TaskId { serial, archive: None };
                let Some(mut task) = self.queue.remove_task(id) else { continue };
                let key = stripe.0.wrapping_add(u64::from(task.rejection_count) << 32);
                if !std::mem::replace(&mut is_requested, true)
                    && let Some(gateway) = self.scheduler.choose_decoding_gateway(key)
                {
                    let allows_sharing = task.failure_count < MAX_SHARED_FAILURE_COUNT;
                    let request = GatewayRequest::Reconstruct { serial, allows_sharing };
                    scope.send_request(gateway, request);
                }
                // Unless an offer arrives, the next request goes to another gateway.
                task.rejection_count = task.rejection_count.wrapping_add(1);
                task.wait = Wait::Until(scope.now + SCAN_INTERVAL);
                self.queue.insert_task(id, task);
            }
        }
    }

    /// Returns whether the task's only sources are one tab or damaged replicas, or one departure would
    /// lose the pack that it spreads. While space is short, so many archived packs have one replica that
    /// their copies would starve those of uploads.
    fn is_urgent(&self, task: &Task) -> bool {
        match task.rank.risk {
            Risk::Lost => true,
            Risk::LastDomain if task.rank.is_for_tab => true,
            Risk::Unsaved => false,
            Risk::Archived if self.is_catalog_too_large => false,
            _ => task.health.replica_count == 1,
        }
    }

    fn cancel_attempt(&mut self, scope: &mut Scope, id: TaskId, task: &mut Task) {
        if let Some(Attempt { gateway, request, transfers, .. }) = task.attempt.take() {
            self.sources.replace_transfers(scope, &transfers, &[]);
            scope.send_request(gateway, GatewayRequest::CancelPlacement { task: id, request });
        }
    }
}

/// Tells every router that the pack's damaged replicas did not restore it.
fn record_failed_repair(scope: &mut Scope, serial: PackSerial) {
    if is_lost(scope.directory, serial) && count_corrupt_replicas(scope.directory, serial) > 0 {
        scope.publish_update(DirectoryUpdate::RepairFailed { serial });
    }
}

/// Returns a tab whose excluded replica a copy can replace, or make count again, without free space.
/// The choice varies with the time, because a tab's store may refuse every write.
fn find_reusable_holder(scope: &Scope, serial: PackSerial) -> Option<PeerId> {
    let holders = (scope.directory.list_excluded(serial))
        .filter(|(holder, reason)| holder.is_counted() && *reason != Exclusion::OverQuota);
    let holders = Vec::from_iter(holders.map(|(holder, _)| holder.address.id));
    let index = mix_bits(scope.now.0 ^ serial.0).checked_rem(holders.len() as u64)?;
    Some(holders[index as usize])
}

fn postpone_task(scope: &Scope, task: &mut Task, obstacle: &Obstacle) -> Wait {
    let now = scope.now;
    match obstacle {
        Obstacle::Saturated | Obstacle::NoSpace => Wait::Ready,
        Obstacle::Busy(keys) => Wait::Transfer(keys.clone()),
        Obstacle::NoCredit => Wait::Until(
            now + back_off(&mut task.rejection_count, MIN_RETRY_DELAY..MAX_REJECTION_DELAY),
        ),
        Obstacle::Unconnectable => {
            task.rejection_count = 0;
            Wait::Until(now + UNCONNECTABLE_DELAY)
        }
        Obstacle::Infeasible => {
            task.rank = Rank { is_deferred: true, start_us: now.0 as i64, ..task.rank };
            Wait::Until(now + SCAN_INTERVAL)
        }
    }
}

/// Counts one more retry, and returns its delay.
fn back_off(retry_count: &mut u8, delays: Range<Duration>) -> Duration {
    let delay = delays.start * (1 << (*retry_count).min(16));
    *retry_count = retry_count.saturating_add(1);
    delay.min(delays.end)
}
