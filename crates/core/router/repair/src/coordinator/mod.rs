//! Orders the copies of the packs that this router coordinates: repair, uploads and archiving.
//!
//! The queue is derived from the directory, so a new coordinator rebuilds it with one scan. A task
//! starts only when a source has a free transfer and a gateway has a free slot, so overload lengthens
//! the queue and not the copies. A pack has at most one copy to a tab in progress: its second
//! replica arrives sooner that way, and the third is then read from two sources.

mod assessment;
mod attempt;
mod destination;
mod retry;
mod scan;
mod space;

use std::{cmp::Reverse, collections::BTreeSet};

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{
    RequestId, RouterId,
    mesh::{DirectoryUpdate, GatewayRequest, Offer, PlacementOutcome, Risk, TaskId},
};
use blindcast_router_audit::needs_cleanup;
use blindcast_router_directory::{
    Directory, ENDANGERED_RISK, LOST_RISK, PackState, SCAN_INTERVAL, Scope, UPLOAD_RISK,
};

pub(crate) use self::space::{SpaceRequest, WaitingCopy};
use self::{
    assessment::{assess_task, is_task_possible, update_task},
    destination::choose_spare_holder,
    retry::{
        Obstacle, defer_task, record_failure, record_futile_rewrite, record_rejection,
        record_slow_copy,
    },
    scan::PackScan,
    space::SpaceDemand,
};
use crate::{
    capacity::Capacity,
    decoding_queue::DecodingQueue,
    queue::{Attempt, Rank, Task, TaskQueue, Wait},
    scheduler::GatewayScheduler,
    sources::{OFFER_LIFETIME, Sources, is_lost, may_repair_blocks, needs_partial_copy},
};

/// Tasks of one band that a tick may examine without starting a copy.
const MAX_FAILED_START_COUNT: u32 = 512;

/// The same for infeasible tasks, whose stripes may be read from the catalog.
pub(crate) const MAX_STRIPE_LOOKUP_COUNT: u32 = 32;

/// The time to insert or remove a task, in units of that to skip another coordinator's pack.
const QUEUE_UPDATE_COST: usize = 12;

/// Failed attempts after which one tab decodes a stripe alone.
const MAX_SHARED_FAILURE_COUNT: u8 = 2;

#[derive(Default)]
pub(crate) struct Coordinator {
    scheduler: GatewayScheduler,
    sources: Sources,
    queue: TaskQueue,
    /// The archives that take copies.
    archives: Vec<PeerId>,
    /// Those and the former ones, whose tasks remain until the next scan.
    known_archives: Vec<PeerId>,
    decoding_queue: DecodingQueue,
    mean_pack_length: u32,
    scan: PackScan,
    /// Repair has been allowed. Until then each pack lacks replicas while the inventories arrive.
    has_started: bool,
    pub(crate) space: SpaceDemand,
    /// Packs that had a corrupt or excess replica when they last changed.
    cleanups: BTreeSet<PackSerial>,
    /// Packs of deleted titles that may have replicas on tabs.
    pub(crate) retained: BTreeSet<PackSerial>,
}

impl Coordinator {
    pub(crate) fn is_pinned(&self, serial: PackSerial) -> bool {
        self.sources.is_pinned(serial)
    }

    pub(crate) fn list_cleanups(&mut self, directory: &Directory) -> &BTreeSet<PackSerial> {
        self.cleanups.retain(|serial| has_cleanup(directory, *serial));
        &self.cleanups
    }

    pub(crate) fn get_task_count(&self) -> u64 {
        self.queue.count_tasks() as u64
    }

    /// Has every pack of this coordinator evaluated again, once repair is allowed.
    pub(crate) fn request_scan(&mut self) {
        self.scan.is_requested = true;
    }

    /// Forgets the attempts for other coordinators' packs, and those at gateways that `is_failed`
    /// accepts. The next scan removes the other tasks of such packs.
    pub(crate) fn restart_tasks(
        &mut self,
        scope: &mut Scope,
        is_failed: impl Fn(RouterId) -> bool,
    ) {
        self.cleanups.retain(|serial| scope.partitions.is_own(*serial));
        let tasks = self.queue.list_tasks().filter(|(id, task)| {
            let is_ended = |gateway| !scope.partitions.is_own(id.serial) || is_failed(gateway);
            task.attempt.as_ref().is_some_and(|attempt| is_ended(attempt.gateway))
        });
        for id in tasks.map(|(id, _)| id).collect::<Vec<_>>() {
            self.forget_task(scope, id);
            self.evaluate_pack(scope, id.serial);
        }
    }

    /// The copy in progress continues, for whichever coordinator orders it next.
    fn forget_task(&mut self, scope: &mut Scope, id: TaskId) {
        if let Some(attempt) = self.queue.remove_task(id).and_then(|task| task.attempt) {
            self.sources.replace_transfers(scope, &attempt.transfers, &[]);
        }
    }

    pub(crate) fn is_scanning(&self) -> bool {
        !self.scan.unevaluated.is_empty()
    }

    /// Evaluates further packs of the scan until `budget` is spent.
    pub(crate) fn continue_scan(&mut self, scope: &mut Scope, budget: &mut usize) {
        while *budget > 0
            && let Some(mask) = self.scan.unevaluated.pop_last()
        {
            mask.list_serials().for_each(|serial| self.evaluate_within(scope, serial, budget));
        }
    }

    /// Like [`Self::evaluate_pack`], but charges its time to `budget`.
    pub(crate) fn evaluate_within(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        budget: &mut usize,
    ) {
        self.queue.update_count = 0;
        self.evaluate_pack(scope, serial);
        let own_cost = usize::from(scope.partitions.is_own(serial)) * (1 + self.archives.len());
        *budget = budget.saturating_sub(1 + own_cost + QUEUE_UPDATE_COST * self.queue.update_count);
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
        let is_own = scope.partitions.is_own(serial);
        if is_own && has_cleanup(scope.directory, serial) {
            self.cleanups.insert(serial);
        }
        if is_own && scope.directory.get_pack(serial).state == PackState::Retained {
            self.retained.insert(serial);
        }
        for index in 0..=self.known_archives.len() {
            let id = TaskId { serial, archive: self.known_archives.get(index).copied() };
            if is_own { self.evaluate_task(scope, id) } else { self.forget_task(scope, id) }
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
        let is_current = attempt.is_some_and(|attempt| attempt.request == request);
        let Some(mut task) = is_current.then(|| self.queue.remove_task(id)).flatten() else {
            return;
        };
        if outcome == PlacementOutcome::NoFastSpace {
            if task.get_risk() >= UPLOAD_RISK {
                self.request_space(scope, id, &task, ENDANGERED_RISK);
            }
            return self.queue.insert_task(id, task);
        }
        let Attempt { transfers, is_fallback, corrupt_holders, .. } =
            task.attempt.take().expect("the outcome is that of the current attempt");
        self.sources.replace_transfers(scope, &transfers, &[]);
        let delay = match outcome {
            PlacementOutcome::Stored => return self.evaluate_task(scope, id),
            PlacementOutcome::Failed => {
                self.sources.discard_parts(scope, id.serial);
                (task.skips_block_repair, task.has_failed_block_repair) = (false, false);
                if is_fallback
                    && (scope.catalog.get_stripe(id.serial)).is_none_or(|stripe| {
                        !may_repair_blocks(scope.directory, &stripe, id.serial)
                    })
                {
                    record_failed_repair(scope, id.serial, corrupt_holders);
                }
                record_failure(&mut task, is_fallback)
            }
            PlacementOutcome::Unreadable => record_futile_rewrite(&mut task),
            PlacementOutcome::TooSlow | PlacementOutcome::NoFastSpace => {
                record_slow_copy(&mut task)
            }
            PlacementOutcome::Busy | PlacementOutcome::NoSpace => record_rejection(&mut task),
        };
        // The space that a gateway advertises is up to one scan old, and another gateway may have some.
        task.shortage_start = (outcome == PlacementOutcome::NoSpace)
            .then(|| task.shortage_start.unwrap_or(scope.now));
        if task.has_shortage(scope.now) {
            self.request_space(scope, id, &task, LOST_RISK);
            // Its retries would otherwise spend the credits of the packs that can use the space.
            defer_task(scope.now, &mut task);
        }
        self.queue.insert_task(id, Task { wait: Wait::Until(scope.now + delay), ..task });
    }

    fn request_space(&mut self, scope: &Scope, id: TaskId, task: &Task, max_risk: Risk) {
        if let Some(pack) = scope.catalog.get_pack(id.serial).to_pack_ref() {
            self.space.request_space(scope, pack, task, max_risk);
        }
    }

    pub(crate) fn handle_block_repair_failure(
        &mut self,
        scope: &mut Scope,
        from: RouterId,
        serial: PackSerial,
        holders: Vec<PeerId>,
    ) {
        record_failed_repair(scope, serial, holders);
        self.sources.remove_decoding_offer(from, serial);
        self.decoding_queue.remove_pack(serial);
        let id = TaskId { serial, archive: None };
        let Some(mut task) = self.queue.remove_task(id) else { return };
        task.has_failed_block_repair = true;
        task.wait = if task.attempt.is_some()
            || needs_partial_copy(scope, serial)
            || scope.directory.has_untried_replicas(serial)
        {
            Wait::Ready
        } else {
            Wait::Until(scope.now + record_failure(&mut task, true))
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
        self.space.set_capacity(capacity);
        let coordinator_count = scope.partitions.get_router_count();
        self.scheduler.refill_credits(scope, coordinator_count as u32);
        self.update_archives(scope);
        self.update_popularity(scope);
        if allows_repair {
            self.scan.is_requested |= !std::mem::replace(&mut self.has_started, true);
            self.scan.start_due_scan(scope.now, scope.directory);
        } else {
            self.space.requests.clear();
        }
        for serial in self.sources.handle_tick(scope.now, coordinator_count) {
            self.evaluate_pack(scope, serial);
        }
        self.queue.shrink_shards();
        self.queue.wake_tasks(scope.now, |key| scope.directory.count_free_transfers(key));
        let mut previous = None;
        while let Some(first @ (rank, _)) = self.queue.find_ready(previous) {
            let upload_rank = Rank { risk: Reverse(UPLOAD_RISK), ..rank };
            if allows_repair || rank.get_band() == upload_rank.get_band() {
                self.start_band(scope, previous, rank.get_band());
            }
            previous = Some(first);
        }
        if allows_repair {
            self.request_decodings(scope);
        }
    }

    fn update_popularity(&mut self, scope: &mut Scope) {
        let saved = scope.directory.get_packs().get_totals(PackState::Saved);
        let (pack_count, has_waived_pack) = (saved.count_archived(0), saved.waived_count > 0);
        let popularity = &mut scope.directory.popularity;
        let previous_thresholds = popularity.get_thresholds();
        let updates = popularity.update_levels(scope.now, pack_count, &mut self.scan.unevaluated);
        self.scan.is_requested |=
            has_waived_pack && popularity.get_thresholds() != previous_thresholds;
        updates.into_iter().for_each(|update| scope.publish_update(update));
    }

    fn update_archives(&mut self, scope: &mut Scope) {
        let archives = scope
            .directory
            .list_archives()
            .filter(|archive| archive.is_reliable() && archive.receive_limit > 0);
        let archives: Vec<_> = archives.map(|archive| archive.address.id).collect();
        if archives != self.archives {
            (self.archives, self.scan.is_requested) = (archives, true);
            self.known_archives.retain(|archive| !self.archives.contains(archive));
            self.known_archives.extend(&self.archives);
            let started = self.queue.list_tasks().filter(|(_, task)| task.attempt.is_some());
            let ended: Vec<_> = (started.map(|(id, _)| id))
                .filter(|id| id.archive.is_some_and(|archive| !self.archives.contains(&archive)))
                .collect();
            ended.into_iter().for_each(|id| self.evaluate_task(scope, id));
        }
    }

    fn evaluate_task(&mut self, scope: &mut Scope, id: TaskId) {
        let (directory, serial) = (&*scope.directory, id.serial);
        let (entry, previous) = (directory.get_pack(serial), self.queue.remove_task(id));
        if id.archive.is_none() {
            self.decoding_queue.remove_pack(serial);
        }
        if id.archive.is_none() && previous.as_ref().is_some_and(|task| task.health != entry.health)
        {
            self.space.requests.remove(&serial);
        }
        let is_due = self.has_started || entry.state != PackState::Saved || self.is_pinned(serial);
        let assessment = assess_task(directory, &self.sources, id)
            .filter(|_| is_due)
            .filter(|_| is_task_possible(scope, &self.sources, &self.archives, id));
        let Some(assessment) = assessment else {
            return previous
                .into_iter()
                .for_each(|mut task| self.cancel_attempt(scope, id, &mut task));
        };
        let mut task = update_task(scope, id, previous, assessment, self.mean_pack_length);
        // The gateway's update ends the task. If that does not arrive, a copy follows.
        if id.archive.is_none()
            && let Some(tab) = choose_spare_holder(scope, serial)
        {
            scope.send_request(tab.gateway, GatewayRequest::Promote { tab: tab.id, serial });
            task.wait = Wait::Until(scope.now + SCAN_INTERVAL);
        }
        self.queue.insert_task(id, task);
    }

    /// Starts the ready tasks of `band`, which follows that of `previous`.
    fn start_band(&mut self, scope: &mut Scope, previous: Option<(Rank, TaskId)>, band: Rank) {
        let (mut failed_count, mut infeasible_count) = (0, 0);
        while failed_count < MAX_FAILED_START_COUNT
            && infeasible_count < MAX_STRIPE_LOOKUP_COUNT
            && let Some((rank, id)) = self.queue.find_ready(previous)
            && rank.get_band() == band
        {
            let has_destination = id.archive.is_none_or(|archive| self.archives.contains(&archive));
            if !(has_destination && scope.partitions.is_own(id.serial)) {
                self.forget_task(scope, id);
                failed_count += 1;
                continue;
            }
            match self.try_start_task(scope, id) {
                Ok(()) => {}
                Err(Obstacle::Saturated) => return,
                Err(Obstacle::Infeasible) => infeasible_count += 1,
                Err(_) => failed_count += 1,
            }
        }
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
}

fn has_cleanup(directory: &Directory, serial: PackSerial) -> bool {
    directory.list_excluded(serial).any(|(holder, reason)| needs_cleanup(holder, reason))
}

/// Tells every router that the corrupt replicas of `holders` did not restore the pack.
fn record_failed_repair(scope: &mut Scope, serial: PackSerial, holders: Vec<PeerId>) {
    if is_lost(scope.directory, serial) && !holders.is_empty() {
        scope.publish_update(DirectoryUpdate::RepairFailed { serial, holders });
    }
}
