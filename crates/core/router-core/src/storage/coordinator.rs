//! The repair queue of the packs that this router coordinates.
//!
//! The queue is derived from the directory, so a new coordinator rebuilds it with one scan. A pack
//! has at most one placement in progress: its second replica arrives sooner that way, and the
//! third is then read from two sources.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use blindcast_catalog::PackStatus;
use blindcast_format::PackSerial;
use blindcast_protocol::{
    RouterId, Timestamp,
    mesh::{Placement, PlacementMethod, PlacementOutcome, RouterRequest, TabRecord},
    signal::Source,
    storage::REPLICA_COUNT,
};
use rustc_hash::FxHashMap;

use super::{
    Scope,
    capacity::Capacity,
    pack_table::{PackEntry, PackState},
    partitions::Partitions,
    placement::UplinkProfile,
    scheduler::{GatewayChoice, GatewayScheduler},
    source_queue::estimate_wait,
};
use crate::deadlines::DeadlineQueue;

/// The delay of a task doubles from the first value. A rejection transfers no byte, so its limit is
/// lower than that of a failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(8);
const MAX_REJECTION_DELAY: Duration = Duration::from_secs(1);

/// Time for which an uploader remains a source after its latest offer.
const OFFER_LIFETIME: Duration = Duration::from_secs(3);

/// Devices per pack that a copy order names, which bounds its length.
const MAX_UPLOADER_COUNT: usize = 4;

/// Placements that found no tab, after which any tab is acceptable.
const MAX_SELECTIVE_REJECTION_COUNT: u8 = 4;

/// Failed attempts after which a pack with no replica no longer precedes the others.
const MAX_LEADING_ATTEMPT_COUNT: u8 = 3;

/// Tasks per tick that find no space, or that need a stripe from the catalog.
const COSTLY_TASKS_PER_TICK: u32 = 64;

/// Packs of a scan per tick. With an empty directory every pack needs a task, and creating
/// millions in one step outlasts the router timeout, which starts another scan on every router.
const EVALUATIONS_PER_TICK: usize = 16_384;

/// A scan reads the whole pack table, and the cluster view may change many times per second.
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Period at which placements that were in progress a period ago are sent again. That recovers
/// from a lost request or outcome, and gives a slow copy the current sources.
const RESEND_INTERVAL: Duration = Duration::from_secs(20);

/// Wait of a third replica from which the backlog is deep, so that weak pairs go first. Packs then
/// lose their second replica while they wait, and the last one must be quick to copy.
const DEEP_BACKLOG_WAIT: Duration = Duration::from_secs(60);

/// A last replica is examined again after this fraction of its expected wait for its holder, and
/// waits at most this multiple of it.
const WAIT_LIMIT_FACTOR: u32 = 4;

/// Queues in order of precedence. The last two are served in order of arrival unless the backlog is deep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    NoReplica,
    LastReplica,
    Upload,
    /// Third replicas of packs with a slow or relay-only holder.
    WeakPair,
    StrongPair,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Delayed(Timestamp),
    Queued(Queue),
    Dispatched(RouterId),
}

struct Task {
    stage: Stage,
    /// Counted holders when the stage began.
    replica_count: u8,
    attempt_count: u8,
    rejection_count: u8,
    rejected_by: Option<RouterId>,
    /// When a last replica stops waiting for earlier ones of its holder, which may never finish.
    wait_deadline: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct Coordinator {
    partitions: Partitions,
    scheduler: GatewayScheduler,
    tasks: FxHashMap<PackSerial, Task>,
    /// An entry is valid only while its task's stage names its queue.
    queues: [VecDeque<(PackSerial, Timestamp)>; 5],
    slow_threshold_kbit_s: u32,
    /// Placements that were in progress at `last_resend`.
    earlier_placements: Vec<(PackSerial, RouterId)>,
    last_resend: Timestamp,
    needs_scan: bool,
    last_scan: Timestamp,
    /// Packs that the last scan found and that may have no task yet.
    unevaluated: VecDeque<PackSerial>,
    delayed: DeadlineQueue<PackSerial>,
    uploaders: FxHashMap<PackSerial, Vec<(Source, Timestamp)>>,
    /// Packs that had more than three counted holders when they last changed.
    pub(super) surplus: BTreeSet<PackSerial>,
    allows_repair: bool,
    /// Free space is kept for packs with one replica.
    is_space_reserved: bool,
    /// When a pack with under two replicas last fitted on no tab.
    pub(super) last_urgent_space_failure: Option<Timestamp>,
    costly_task_budget: u32,
    needs_dispatch: bool,
}

impl Coordinator {
    pub(super) fn get_task_count(&self) -> u64 {
        self.tasks.len() as u64
    }

    pub(super) fn get_partitions(&self) -> &Partitions {
        &self.partitions
    }

    pub(super) fn assign_partitions(&mut self, scope: &mut Scope) {
        let live_routers: Vec<_> = scope.network.list_live_routers().collect();
        self.requeue_placements(scope, |gateway| !live_routers.contains(&gateway));
        if self
            .partitions
            .assign(scope.network.get_router_id(), scope.network.list_active_routers())
        {
            self.tasks.retain(|serial, _| self.partitions.is_own(*serial));
            self.request_scan();
        }
    }

    /// Has every pack of this coordinator evaluated again, once repair is allowed.
    pub(super) fn request_scan(&mut self) {
        self.needs_scan = true;
    }

    fn scan_packs(&mut self, scope: &mut Scope) {
        (self.needs_scan, self.last_scan) = (false, scope.now);
        self.surplus.clear();
        let packs = scope.directory.get_packs().list_live().filter(|(serial, entry)| {
            self.partitions.is_own(*serial)
                && (entry.get_replica_count() < REPLICA_COUNT
                    || super::trim::has_extra_replica(scope.directory, *serial))
        });
        self.unevaluated =
            packs.map(|(serial, _)| serial).chain(self.tasks.keys().copied()).collect();
    }

    fn evaluate_batch(&mut self, scope: &mut Scope) {
        for _ in 0..EVALUATIONS_PER_TICK {
            let Some(serial) = self.unevaluated.pop_front() else {
                return self.unevaluated.shrink_to_fit();
            };
            self.evaluate_pack(scope, serial);
        }
    }

    /// Queues again the tasks whose gateway `is_failed` accepts.
    pub(super) fn requeue_placements(
        &mut self,
        scope: &mut Scope,
        is_failed: impl Fn(RouterId) -> bool,
    ) {
        let failed = self.tasks.extract_if(
            |_, task| matches!(task.stage, Stage::Dispatched(gateway) if is_failed(gateway)),
        );
        let serials: Vec<_> = failed.map(|(serial, _)| serial).collect();
        serials.into_iter().for_each(|serial| self.evaluate_pack(scope, serial));
    }

    pub(super) fn add_uploader(&mut self, scope: &mut Scope, serial: PackSerial, uploader: Source) {
        let uploaders = self.uploaders.entry(serial).or_default();
        let is_new = uploaders.iter().all(|(source, _)| source.address != uploader.address);
        uploaders.retain(|(source, _)| source.get_id() != uploader.get_id());
        uploaders.insert(0, (uploader, scope.now + OFFER_LIFETIME));
        uploaders.truncate(MAX_UPLOADER_COUNT);
        let has_holder = scope.directory.get_pack(serial).health.replica_count > 0;
        match self.tasks.get(&serial).map(|task| task.stage) {
            Some(Stage::Dispatched(gateway)) if is_new && !has_holder => {
                self.send_placement(scope, serial, gateway)
            }
            Some(Stage::Delayed(_)) if is_new => {
                self.tasks.remove(&serial);
            }
            _ => {}
        }
        self.evaluate_pack(scope, serial);
    }

    fn expire_offers(&mut self, scope: &mut Scope) {
        let expired = self.uploaders.extract_if(|_, uploaders| {
            uploaders.retain(|(_, expiry)| *expiry > scope.now);
            uploaders.is_empty()
        });
        for serial in expired.map(|(serial, _)| serial).collect::<Vec<_>>() {
            // Parity replaces a copy from the uploader, which would fail only at its timeout.
            if let Some(&Task { stage: Stage::Dispatched(gateway), replica_count: 0, .. }) =
                self.tasks.get(&serial)
                && scope.directory.get_pack(serial).state == PackState::Saved
            {
                self.send_placement(scope, serial, gateway);
            }
        }
    }

    /// Creates, reprioritizes or ends the task of a pack.
    pub(super) fn evaluate_pack(&mut self, scope: &mut Scope, serial: PackSerial) {
        if !self.partitions.is_own(serial) {
            return;
        }
        let entry = scope.directory.get_pack(serial);
        if super::trim::has_extra_replica(scope.directory, serial) {
            self.surplus.insert(serial);
        }
        if !self.needs_replica(scope, serial, entry) {
            if let Some(Task { stage: Stage::Dispatched(gateway), .. }) = self.tasks.remove(&serial)
            {
                scope.send_request(gateway, RouterRequest::CancelPlacement { serial });
            }
            return;
        }
        let replica_count = entry.health.replica_count;
        match self.tasks.get_mut(&serial) {
            Some(task) if task.replica_count == replica_count => {}
            Some(task @ &mut Task { stage: Stage::Dispatched(gateway), .. }) => {
                let is_worse = replica_count < task.replica_count;
                task.replica_count = replica_count;
                if is_worse {
                    self.send_placement(scope, serial, gateway);
                }
            }
            _ => {
                let stage = Stage::Delayed(scope.now);
                let task = Task {
                    stage,
                    replica_count,
                    attempt_count: 0,
                    rejection_count: 0,
                    rejected_by: None,
                    wait_deadline: None,
                };
                self.tasks.insert(serial, task);
                self.queue_task(scope, serial);
            }
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        scope: &mut Scope,
        gateway: RouterId,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        let task = self.tasks.get_mut(&serial);
        let Some(task) = task.filter(|task| task.stage == Stage::Dispatched(gateway)) else {
            return;
        };
        let (failure_count, max_delay) = match outcome {
            PlacementOutcome::Stored => {
                self.tasks.remove(&serial);
                return self.evaluate_pack(scope, serial);
            }
            PlacementOutcome::Failed => (&mut task.attempt_count, MAX_FAILURE_DELAY),
            PlacementOutcome::Busy | PlacementOutcome::NoSpace => {
                if outcome == PlacementOutcome::NoSpace
                    && task.rejection_count >= MAX_SELECTIVE_REJECTION_COUNT
                    && task.replica_count < 2
                    && scope.directory.get_pack(serial).state == PackState::Saved
                {
                    self.last_urgent_space_failure = Some(scope.now);
                }
                task.rejected_by = Some(gateway);
                (&mut task.rejection_count, MAX_REJECTION_DELAY)
            }
        };
        let delay = (MIN_RETRY_DELAY * (1 << (*failure_count).min(8))).min(max_delay);
        // The count alternates between its two highest values, because its parity selects the method.
        *failure_count = failure_count.checked_add(1).unwrap_or(u8::MAX - 1);
        self.delay_task(serial, scope.now + delay);
    }

    pub(super) fn handle_tick(
        &mut self,
        scope: &mut Scope,
        allows_repair: bool,
        capacity: &Capacity,
        profile: &UplinkProfile,
    ) {
        self.slow_threshold_kbit_s = profile.get_slow_threshold_kbit_s();
        self.allows_repair = allows_repair;
        self.is_space_reserved = capacity.is_space_reserved;
        self.costly_task_budget = COSTLY_TASKS_PER_TICK;
        if allows_repair {
            if self.needs_scan && scope.now - self.last_scan >= MIN_SCAN_INTERVAL {
                self.scan_packs(scope);
            }
            self.evaluate_batch(scope);
        }
        if scope.now - self.last_resend >= RESEND_INTERVAL {
            self.resend_placements(scope);
        }
        self.scheduler.refill_credits(scope);
        self.expire_offers(scope);
        while let Some(serial) = self.delayed.pop_expired(scope.now) {
            let stage = self.tasks.get(&serial).map(|task| task.stage);
            if matches!(stage, Some(Stage::Delayed(deadline)) if deadline <= scope.now) {
                self.queue_task(scope, serial);
            }
        }
        self.needs_dispatch = true;
    }

    /// Sends queued tasks to gateways, as far as their credits allow.
    pub(super) fn dispatch_tasks(&mut self, scope: &mut Scope) {
        if !std::mem::take(&mut self.needs_dispatch) {
            return;
        }
        let (allows_repair, has_space) = (self.allows_repair, !self.is_space_reserved);
        while allows_repair && self.dispatch_next(scope, Queue::NoReplica) {}
        while allows_repair && self.dispatch_next(scope, Queue::LastReplica) {}
        while has_space && self.dispatch_next(scope, Queue::Upload) {}
        while allows_repair
            && has_space
            && self.dispatch_next(scope, self.select_pair_queue(scope.now))
        {}
    }

    fn select_pair_queue(&self, now: Timestamp) -> Queue {
        let get_wait =
            |queue: Queue| self.queues[queue as usize].front().map(|(_, time)| now - *time);
        match (get_wait(Queue::WeakPair), get_wait(Queue::StrongPair)) {
            (Some(weak), Some(strong)) if weak < strong && strong < DEEP_BACKLOG_WAIT => {
                Queue::StrongPair
            }
            (Some(_), _) => Queue::WeakPair,
            (None, _) => Queue::StrongPair,
        }
    }

    /// Returns whether it removed the first entry of `queue`.
    fn dispatch_next(&mut self, scope: &mut Scope, queue: Queue) -> bool {
        let Some(&(serial, _)) = self.queues[queue as usize].front() else { return false };
        let is_valid =
            self.tasks.get(&serial).is_some_and(|task| task.stage == Stage::Queued(queue));
        (!is_valid || self.dispatch_task(scope, serial))
            && self.queues[queue as usize].pop_front().is_some()
    }

    /// Returns false if the task must stay at the head of its queue.
    fn dispatch_task(&mut self, scope: &mut Scope, serial: PackSerial) -> bool {
        let Some(placement) = self.create_placement(scope, serial) else {
            self.tasks.remove(&serial);
            return true;
        };
        if self.wait_for_holder(scope, &placement) {
            return true;
        }
        let rejected_by = self.tasks.get(&serial).and_then(|task| task.rejected_by);
        let choice = self.scheduler.choose_gateway(scope, &placement, rejected_by);
        let is_costly = choice == GatewayChoice::NoSpace
            || matches!(placement.method, PlacementMethod::Reconstruct);
        if choice == GatewayChoice::NoCredit || (is_costly && self.costly_task_budget == 0) {
            return false;
        }
        self.costly_task_budget -= u32::from(is_costly);
        let Some(task) = self.tasks.get_mut(&serial) else { return true };
        if let GatewayChoice::Gateway { router, allows_any_tab } = choice {
            task.stage = Stage::Dispatched(router);
            scope.send_request(
                router,
                RouterRequest::Place(Placement { allows_any_tab, ..placement }),
            );
        } else {
            if placement.is_urgent {
                self.last_urgent_space_failure = Some(scope.now);
            }
            self.delay_task(serial, scope.now + super::SCAN_INTERVAL);
        }
        true
    }

    /// Delays the task, and returns true, if the pack's only holder has other copies to finish first.
    fn wait_for_holder(&mut self, scope: &Scope, placement: &Placement) -> bool {
        let serial = placement.pack.serial;
        let Some(task) = self.tasks.get_mut(&serial).filter(|_| placement.is_urgent) else {
            return false;
        };
        let Some(wait) = estimate_wait(scope.directory, placement.pack) else { return false };
        let is_waiting =
            scope.now < *task.wait_deadline.get_or_insert(scope.now + WAIT_LIMIT_FACTOR * wait);
        if is_waiting {
            self.delay_task(serial, scope.now + (wait / WAIT_LIMIT_FACTOR).min(MAX_FAILURE_DELAY));
        }
        is_waiting
    }

    fn needs_replica(&self, scope: &Scope, serial: PackSerial, entry: PackEntry) -> bool {
        entry.get_replica_count() < REPLICA_COUNT
            && match entry.state {
                PackState::Absent => false,
                PackState::Saved => true,
                PackState::Unsaved => {
                    entry.health.replica_count > 0 || self.has_source(scope, serial)
                }
            }
    }

    fn has_source(&self, scope: &Scope, serial: PackSerial) -> bool {
        let damaged_holders = scope.directory.list_excluded(serial).map(|(holder, _)| holder);
        let mut holders = scope.directory.list_holders(serial).chain(damaged_holders);
        self.uploaders.contains_key(&serial) || holders.any(|holder| holder.is_responsive)
    }

    fn create_placement(&self, scope: &Scope, serial: PackSerial) -> Option<Placement> {
        let (task, entry) = (self.tasks.get(&serial)?, scope.directory.get_pack(serial));
        let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { return None };
        if !self.needs_replica(scope, serial, entry) {
            return None;
        }
        let (pack, is_saved) = (live.pack, entry.state == PackState::Saved);
        // Uncounted sources may be faulty, so they alternate with parity.
        let needs_parity = is_saved
            && entry.health.replica_count == 0
            && (task.attempt_count % 2 == 1 || !self.has_source(scope, serial));
        let method = if needs_parity {
            PlacementMethod::Reconstruct
        } else {
            let uploaders = self.uploaders.get(&serial).filter(|_| entry.health.replica_count == 0);
            let uploaders = uploaders.into_iter().flatten().map(|(source, _)| *source).collect();
            PlacementMethod::Copy { uploaders }
        };
        Some(Placement {
            pack,
            method,
            is_urgent: is_saved && entry.health.replica_count < 2,
            allows_any_tab: task.rejection_count >= MAX_SELECTIVE_REJECTION_COUNT,
            attempt_count: task.attempt_count,
        })
    }

    /// Tells the gateway of a placement in progress about its new urgency or sources.
    fn send_placement(&mut self, scope: &mut Scope, serial: PackSerial, gateway: RouterId) {
        if let Some(placement) = self.create_placement(scope, serial) {
            scope.send_request(gateway, RouterRequest::Place(placement));
        }
    }

    fn resend_placements(&mut self, scope: &mut Scope) {
        for (serial, gateway) in std::mem::take(&mut self.earlier_placements) {
            if self.tasks.get(&serial).is_some_and(|task| task.stage == Stage::Dispatched(gateway))
            {
                self.send_placement(scope, serial, gateway);
            }
        }
        let get_placement = |(serial, task): (&PackSerial, &Task)| match task.stage {
            Stage::Dispatched(gateway) => Some((*serial, gateway)),
            Stage::Delayed(_) | Stage::Queued(_) => None,
        };
        self.earlier_placements = self.tasks.iter().filter_map(get_placement).collect();
        self.last_resend = scope.now;
    }

    fn delay_task(&mut self, serial: PackSerial, deadline: Timestamp) {
        if let Some(task) = self.tasks.get_mut(&serial) {
            task.stage = Stage::Delayed(deadline);
            self.delayed.push(deadline, serial);
        }
    }

    fn queue_task(&mut self, scope: &Scope, serial: PackSerial) {
        let Some(task) = self.tasks.get_mut(&serial) else { return };
        let entry = scope.directory.get_pack(serial);
        let is_weak = |holder: &TabRecord| {
            !holder.is_direct || holder.uplink_kbit_s < self.slow_threshold_kbit_s
        };
        let queue = match (entry.state, entry.health.replica_count) {
            (PackState::Unsaved, _) => Queue::Upload,
            (_, 0) if task.attempt_count <= MAX_LEADING_ATTEMPT_COUNT => Queue::NoReplica,
            (_, 0 | 1) => Queue::LastReplica,
            _ if scope.directory.list_counted(serial).any(is_weak) => Queue::WeakPair,
            _ => Queue::StrongPair,
        };
        task.stage = Stage::Queued(queue);
        self.queues[queue as usize].push_back((serial, scope.now));
        self.needs_dispatch = true;
    }
}
