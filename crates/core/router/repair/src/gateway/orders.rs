//! The copy orders of one tab, from their start to the outcome that their coordinators receive.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    mesh::{Placement, PlacementOutcome, Receiver, RouterRequest, TaskId},
    signal::Source,
    storage::{CopyFailure, CopyOrder, CopySources, GatewayMessage, MAX_SLOT_COUNT},
};
use blindcast_router_directory::{PackState, Scope, TabSession};

use super::lease::{LEASE_STEP_COUNT, LEASE_STEP_TIMEOUT, Lease, MAX_BACKOFF_EXPONENT};
use crate::{
    duration::{DURATION_TOLERANCE, find_faster_tab},
    sources::{is_fallback_only, is_lost, list_recoverable},
};

/// Consecutive failures of a tab's sources after which the tab is the likelier cause.
const MAX_SOURCE_FAILURE_COUNT: u8 = 3;

/// Time for which a tab gets no order after `MAX_SOURCE_FAILURE_COUNT` failures.
const MIN_SUSPENSION: Duration = Duration::from_millis(500);

/// Time for which a measured rate holds, unless a later copy finishes promptly.
const SLOWDOWN_LIFETIME: Duration = Duration::from_secs(120);

/// The total rate of a tab's copies when one was last far slower than its sources.
#[derive(Clone, Copy)]
pub(super) struct Slowdown {
    time: Timestamp,
    bytes_per_s: f64,
}

impl Slowdown {
    /// Returns the bytes per second to which the tab limits copies, until it has recovered.
    pub(super) fn estimate_rate(self, now: Timestamp) -> Option<u64> {
        (now - self.time < SLOWDOWN_LIFETIME).then_some(self.bytes_per_s as u64)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Copying,
    /// The tab has reported the pack as stored, and a challenge is pending.
    Written,
    /// The tab has since reported the new replica as unreadable or dropped.
    Withdrawn,
}

struct Order {
    pack: PackRef,
    /// With its coordinator. `None` for a copy that another gateway ordered.
    placement: Option<(RouterId, Placement)>,
    started: Timestamp,
    lease: Lease,
    stage: Stage,
}

impl Order {
    fn new(scope: &Scope, pack: PackRef, placement: Option<(RouterId, Placement)>) -> Self {
        let failure_count = placement.as_ref().map_or(0, |(_, placement)| placement.failure_count);
        let step_count = LEASE_STEP_COUNT << failure_count.min(MAX_BACKOFF_EXPONENT);
        let lease = Lease::new(scope.now, LEASE_STEP_TIMEOUT, pack.length.into(), step_count);
        Self { pack, placement, started: scope.now, lease, stage: Stage::Copying }
    }

    /// Returns the placement if all of its sources are holders that `is_selected` accepts.
    fn match_holders(&self, is_selected: impl Fn(&Source) -> bool) -> Option<&Placement> {
        let (_, placement) = self.placement.as_ref()?;
        matches!(&placement.sources, CopySources::Holders(holders) if holders.iter().all(is_selected))
            .then_some(placement)
    }

    /// Returns whether every source is sending copies that may take all of its uplink. An upload is
    /// itself expedited, so it would excuse its own delay.
    fn is_preempted(&self, scope: &Scope) -> bool {
        let is_busy =
            |holder: &Source| scope.directory.transfers.is_sending_expedited(holder.get_id());
        scope.directory.get_pack(self.pack.serial).state == PackState::Saved
            && self.match_holders(is_busy).is_some_and(|placement| !placement.is_urgent)
    }

    /// Returns whether the pack's stripe has a lost pack to decode. The decoders then read from the
    /// copy's sources at a higher priority.
    fn yields_to_decoding(&self, scope: &Scope) -> bool {
        let is_lost = |serial| is_lost(scope.directory, serial);
        self.match_holders(|holder| !holder.is_fallback)
            .is_some_and(|placement| !placement.is_urgent)
            && (scope.catalog.get_stripe(self.pack.serial)).is_some_and(|stripe| {
                !list_recoverable(scope.directory, &stripe, is_lost).is_empty()
            })
    }

    /// Returns whether the copy is urgent enough to start again on a tab that is predicted to be faster.
    fn is_movable(&self) -> bool {
        self.stage == Stage::Copying
            && self.placement.as_ref().is_some_and(|(_, placement)| {
                placement.is_urgent
                    && placement.task.archive.is_none()
                    && placement.failure_count < MAX_BACKOFF_EXPONENT
            })
    }

    /// Returns whether the copy is urgent and far slower than its sources, or an upload's write hangs.
    fn check_slowdown(&mut self, scope: &Scope) -> bool {
        let (Some((_, placement)), Stage::Copying) = (&self.placement, self.stage) else {
            return false;
        };
        let estimate_duration_s = |source: &Source| {
            let bytes_per_s = scope.directory.transfers.estimate_expedited_rate(source);
            f64::from(self.pack.length) / bytes_per_s as f64
        };
        let expected_s = match &placement.sources {
            _ if placement.task.archive.is_some() => return false,
            _ if !placement.is_urgent => match scope.directory.get_pack(self.pack.serial).state {
                PackState::Unsaved => f64::INFINITY,
                _ => return false,
            },
            // Holders that do not count may never answer.
            sources if is_fallback_only(sources) && self.lease.reports_no_progress() => {
                return false;
            }
            CopySources::Holders(holders) => {
                holders.iter().map(estimate_duration_s).fold(0.0, f64::max)
            }
            CopySources::Parts(parts) => {
                parts.iter().map(|(_, helper)| estimate_duration_s(helper)).fold(0.0, f64::max)
            }
            CopySources::Uploaders(_) => f64::INFINITY,
        };
        self.lease.check_slowdown(expected_s, placement.failure_count)
    }

    fn send_to_tab(&self, scope: &mut Scope, session: TabSession) {
        let (Some((_, placement)), Stage::Copying) = (&self.placement, self.stage) else { return };
        let priority = if placement.is_urgent { Priority::UrgentRepair } else { Priority::Bulk };
        let (pack, sources) = (self.pack, placement.sources.clone());
        let capability = scope.network.issuer.issue_copy_capability(
            scope.now,
            session.peer,
            priority,
            [pack.serial],
        );
        let allows_missing_blocks = placement.allows_missing_blocks;
        let order = CopyOrder { pack, sources, allows_missing_blocks, priority, capability };
        scope.send_to_tab(session, GatewayMessage::Copy(Box::new(order)));
    }
}

pub(super) struct Orders {
    session: TabSession,
    orders: Vec<Order>,
    /// The tasks of the orders that ended since `take_finished_tasks`.
    finished_tasks: Vec<TaskId>,
    /// The tab gets no order before this time.
    suspension_end: Option<Timestamp>,
    consecutive_failure_count: u8,
    pub(super) slowdown: Option<Slowdown>,
}

impl Orders {
    pub(super) fn new(session: TabSession) -> Self {
        let (orders, finished_tasks) = Default::default();
        Self {
            session,
            orders,
            finished_tasks,
            suspension_end: None,
            consecutive_failure_count: 0,
            slowdown: None,
        }
    }

    pub(super) fn get_count(&self) -> usize {
        self.orders.len()
    }

    pub(super) fn find_pack(&self, serial: PackSerial) -> Option<PackRef> {
        Some(self.orders[self.find_index(serial)?].pack)
    }

    pub(super) fn list_unwritten(&self) -> impl Iterator<Item = PackRef> {
        self.orders.iter().filter(|order| order.stage == Stage::Copying).map(|order| order.pack)
    }

    pub(super) fn count_copies_from_uploaders(&self) -> usize {
        let placements = self.orders.iter().flat_map(|order| &order.placement);
        placements
            .filter(|(_, placement)| matches!(placement.sources, CopySources::Uploaders(_)))
            .count()
    }

    pub(super) fn is_withdrawn(&self, serial: PackSerial) -> bool {
        self.find_index(serial).is_some_and(|index| self.orders[index].stage == Stage::Withdrawn)
    }

    /// Returns whether a coordinator chose this tab for the pack.
    pub(super) fn is_placed(&self, serial: PackSerial) -> bool {
        self.find_index(serial).is_some_and(|index| self.orders[index].placement.is_some())
    }

    /// Returns the bytes that the copies have yet to receive, as far as the tab has reported.
    pub(super) fn get_backlog_bytes(&self) -> u64 {
        self.orders.iter().map(|order| order.lease.get_remaining_bytes()).sum()
    }

    pub(super) fn is_suspended(&self) -> bool {
        self.suspension_end.is_some()
    }

    pub(super) fn is_due(&self, now: Timestamp) -> bool {
        let is_due = |order: &Order| order.is_movable() || now - order.started >= RENEWAL_INTERVAL;
        self.is_suspended() || self.orders.iter().any(is_due)
    }

    pub(super) fn suspend_until(&mut self, time: Timestamp) {
        self.suspension_end = Some(time);
    }

    pub(super) fn take_finished_tasks(&mut self) -> Vec<TaskId> {
        std::mem::take(&mut self.finished_tasks)
    }

    /// Starts the order of `placement`, or replaces the sources and urgency of the one in progress.
    pub(super) fn set_order(
        &mut self,
        scope: &mut Scope,
        coordinator: RouterId,
        placement: Placement,
    ) {
        let Some(index) = self.find_index(placement.pack.serial) else {
            let order = Order::new(scope, placement.pack, Some((coordinator, placement)));
            order.send_to_tab(scope, self.session);
            return self.orders.push(order);
        };
        let order = &mut self.orders[index];
        let replaced = order.placement.replace((coordinator, placement.clone()));
        let Some((previous_coordinator, previous)) = replaced else { return };
        // Two routers may coordinate a pack while their views differ. Each needs an outcome.
        if (previous_coordinator, previous.request) != (coordinator, placement.request) {
            send_outcome(scope, previous_coordinator, &previous, PlacementOutcome::Busy);
        }
        if (previous.sources, previous.is_urgent) != (placement.sources, placement.is_urgent) {
            order.lease.restart_measurement();
            order.send_to_tab(scope, self.session);
        }
    }

    /// Ends the order for `serial` if it still belongs to `attempt`: a coordinator and its request.
    pub(super) fn cancel_order(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        attempt: (RouterId, RequestId),
    ) {
        if let Some(order) = self.find_index(serial).map(|index| &self.orders[index])
            && let (Some((coordinator, placement)), Stage::Copying) =
                (&order.placement, order.stage)
            && (*coordinator, placement.request) == attempt
        {
            scope.statistics.canceled_copy_count += 1;
            self.abort_order(scope, serial);
        }
    }

    pub(super) fn abort_orders(&mut self, scope: &mut Scope) {
        for pack in Vec::from_iter(self.list_unwritten()) {
            self.abort_order(scope, pack.serial);
        }
    }

    /// Ends all orders without telling the tab, which may finish them for its next gateway.
    pub(super) fn release_orders(&mut self, scope: &mut Scope) {
        while let Some(order) = self.orders.first() {
            self.finish_order(scope, order.pack.serial, PlacementOutcome::Busy);
        }
    }

    pub(super) fn record_progress(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        byte_count: u64,
    ) {
        let Some(order) = self.find_index(serial).map(|index| &mut self.orders[index]) else {
            return;
        };
        order.lease.record_progress(scope.now, byte_count);
        // Holders that do not count may never answer, and parity waits for the first attempt to fail.
        let placement = order.match_holders(|holder| holder.is_fallback);
        if placement.is_some_and(|placement| placement.failure_count == 0)
            && byte_count == 0
            && scope.now - order.started >= RENEWAL_INTERVAL
        {
            self.expire_order(scope, serial);
        }
    }

    /// Repeats the orders that are due, or ends them if they have not advanced.
    pub(super) fn renew_orders(&mut self, scope: &mut Scope) {
        let (now, mut expired) = (scope.now, Vec::new());
        self.suspension_end.take_if(|end| *end <= now);
        for order in self.orders.iter_mut().filter(|order| order.lease.is_due(now)) {
            if order.is_preempted(scope)
                || (order.lease.is_expired(now) && order.yields_to_decoding(scope))
            {
                order.lease.extend_step(now);
            }
            if order.lease.try_renew(now) {
                order.send_to_tab(scope, self.session);
            } else {
                expired.push(order.pack.serial);
            }
        }
        expired.into_iter().for_each(|serial| self.expire_order(scope, serial));
    }

    /// Ends the orders that would end much sooner on a tab outside `used_domains`, and adds those tabs'
    /// domains. `receiver` describes this tab.
    pub(super) fn move_slow_copies(
        &mut self,
        scope: &mut Scope,
        receiver: Receiver,
        used_domains: &mut Vec<u32>,
    ) {
        let bytes_per_s: f64 = self.orders.iter().map(|order| order.lease.estimate_rate()).sum();
        // A relay-only tab makes one copy after another, so a waiting one has no rate of its own.
        let backlog_s = receiver.backlog_bytes as f64 / bytes_per_s;
        for index in (0..self.orders.len()).rev() {
            let order = &mut self.orders[index];
            let is_measured = order.check_slowdown(scope);
            let remaining_s = if is_measured {
                // A tab that answers and receives nothing at all has silent sources.
                if bytes_per_s > 0.0 || !order.lease.reports_no_progress() {
                    self.slowdown = Some(Slowdown { time: scope.now, bytes_per_s });
                }
                order.lease.estimate_remaining_s().min(backlog_s)
            } else if order.is_movable()
                && self.slowdown.is_none()
                && receiver.predict_copy_duration(0) > DURATION_TOLERANCE
            {
                // A volunteer's limit needs no measurement, but only a fast tab is worth the progress.
                DURATION_TOLERANCE.as_secs_f64()
            } else {
                continue;
            };
            let Order { pack, ref placement, .. } = self.orders[index];
            let is_allowed = |domain| domain != receiver.domain && !used_domains.contains(&domain);
            if let Some(domain) = find_faster_tab(scope, pack, is_allowed, remaining_s) {
                used_domains.push(domain);
                scope.statistics.canceled_copy_count += 1;
                scope.send_to_tab(self.session, GatewayMessage::CancelCopy { serial: pack.serial });
                self.finish_order(scope, pack.serial, PlacementOutcome::TooSlow);
            } else if is_measured && let Some((coordinator, placement)) = placement {
                send_outcome(scope, *coordinator, placement, PlacementOutcome::NoFastSpace);
            }
        }
    }

    /// Records that the tab stored `pack`. Returns false if the report is to be ignored.
    pub(super) fn record_write(&mut self, scope: &mut Scope, pack: PackRef) -> bool {
        let index = self.find_index(pack.serial).unwrap_or(self.orders.len());
        // A tab finishes its copies after a failover or a late cancellation.
        if index == self.orders.len() {
            if index > 2 * usize::from(MAX_SLOT_COUNT) {
                let reason = "too many packs that were not ordered";
                scope.network.refuse_connection(self.session.connection, reason);
                return false;
            }
            self.orders.push(Order::new(scope, pack, None));
        }
        let order = &mut self.orders[index];
        let is_new = order.stage == Stage::Copying;
        if is_new {
            let is_prompt =
                order.placement.is_some() && scope.now - order.started < DURATION_TOLERANCE;
            self.slowdown.take_if(|slowdown| is_prompt && slowdown.time < order.started);
            (order.stage, self.consecutive_failure_count) = (Stage::Written, 0);
            order.lease = Lease::new(scope.now, LEASE_STEP_TIMEOUT, 0, 1);
        }
        let tab = scope.directory.get_tab(self.session.peer);
        if is_new && tab.is_some_and(|tab| !tab.record.is_direct) {
            // The tab's other copies have waited for this one.
            self.orders.iter_mut().for_each(|order| order.lease.restart_measurement());
        }
        is_new
    }

    /// Keeps a replica out of the directory even if its pending challenge passes.
    pub(super) fn withdraw_replica(&mut self, serial: PackSerial) {
        if let Some(index) = self.find_index(serial)
            && self.orders[index].stage == Stage::Written
        {
            self.orders[index].stage = Stage::Withdrawn;
        }
    }

    pub(super) fn fail_order(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        reason: CopyFailure,
    ) {
        let Some(index) = self.find_index(serial) else { return };
        tracing::debug!(peer = ?self.session.peer, serial = serial.0, ?reason, "copy failed");
        scope.statistics.failed_copy_count += 1;
        // A suspension would keep the archive from taking other packs.
        let placement = self.orders[index].placement.as_ref();
        if reason == CopyFailure::Unreadable
            && placement.is_some_and(|(_, placement)| placement.task.archive.is_some())
        {
            return self.finish_order(scope, serial, PlacementOutcome::Unreadable);
        }
        // Sources that do not count explain the failure, so it says nothing about this tab.
        if reason == CopyFailure::Sources
            && self.orders[index].match_holders(|holder| holder.is_fallback).is_some()
        {
            return self.finish_order(scope, serial, PlacementOutcome::Failed);
        }
        self.consecutive_failure_count = self.consecutive_failure_count.saturating_add(1);
        let tolerated_count = MAX_SOURCE_FAILURE_COUNT * u8::from(reason != CopyFailure::Store);
        if let Some(excess) = self.consecutive_failure_count.checked_sub(tolerated_count + 1) {
            let factor = 1 << excess.min(MAX_BACKOFF_EXPONENT);
            self.suspend_until(scope.now + MIN_SUSPENSION * factor);
        }
        let outcome = match reason {
            CopyFailure::Refused => PlacementOutcome::Busy,
            _ => PlacementOutcome::Failed,
        };
        self.finish_order(scope, serial, outcome);
    }

    pub(super) fn finish_order(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        let Some(index) = self.find_index(serial) else { return };
        let order = self.orders.swap_remove(index);
        if let Some((coordinator, placement)) = &order.placement {
            self.finished_tasks.push(placement.task);
            send_outcome(scope, *coordinator, placement, outcome);
        }
        match order.placement {
            _ if outcome != PlacementOutcome::Stored => {}
            Some((_, Placement { sources: CopySources::Parts(_), .. })) => {
                scope.statistics.reconstructed_pack_count += 1
            }
            _ => {
                scope.statistics.copied_pack_count += 1;
                scope.statistics.copied_bytes += u64::from(order.pack.length);
            }
        }
    }

    fn expire_order(&mut self, scope: &mut Scope, serial: PackSerial) {
        scope.send_to_tab(self.session, GatewayMessage::CancelCopy { serial });
        self.fail_order(scope, serial, CopyFailure::Sources);
    }

    fn abort_order(&mut self, scope: &mut Scope, serial: PackSerial) {
        scope.send_to_tab(self.session, GatewayMessage::CancelCopy { serial });
        self.finish_order(scope, serial, PlacementOutcome::Busy);
    }

    fn find_index(&self, serial: PackSerial) -> Option<usize> {
        self.orders.iter().position(|order| order.pack.serial == serial)
    }
}

pub(super) fn send_outcome(
    scope: &mut Scope,
    coordinator: RouterId,
    placement: &Placement,
    outcome: PlacementOutcome,
) {
    let Placement { task, request, .. } = *placement;
    scope.send_request(coordinator, RouterRequest::Placed { task, request, outcome });
}
