//! The copy orders of one tab, from their start to the outcome that their coordinators receive.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    mesh::{Placement, PlacementOutcome, RouterRequest, TaskId},
    signal::Source,
    storage::{CopyFailure, CopyOrder, CopySources, GatewayMessage, MAX_SLOT_COUNT},
};
use blindcast_router_directory::{PackState, SCAN_INTERVAL, Scope, TabSession};

use super::lease::{
    LEASE_STEP_COUNT, LEASE_STEP_TIMEOUT, Lease, MAX_BACKOFF_EXPONENT, MAX_SLOWDOWN_FACTOR,
};
use crate::{
    scheduler::{MAX_BACKLOG_DURATION, has_fast_tab, has_limited_tab, is_relay_faster},
    sources::{is_fallback_only, is_lost, list_recoverable},
};

/// Consecutive failures of a tab's sources after which the tab is the likelier cause.
const MAX_SOURCE_FAILURE_COUNT: u8 = 3;

/// Time for which a tab gets no order after `MAX_SOURCE_FAILURE_COUNT` failures.
const MIN_SUSPENSION: Duration = Duration::from_millis(500);

/// The properties of a tab that decide where its slow copies may move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TabKind {
    Direct,
    /// A direct tab whose download limit is too low for its copies.
    Limited,
    RelayOnly,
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

    /// Returns whether this slow copy, on a tab of `kind`, is worth starting again on another tab.
    /// The tab needs `backlog_s` for all of its copies.
    fn has_faster_tab(&self, scope: &Scope, kind: TabKind, backlog_s: f64) -> bool {
        let remaining_s = self.lease.estimate_remaining_s();
        // A coordinator prefers relay-only tabs to a limited one, so they have had the chance to
        // prove their rate. A move to a slow one loses the progress, and a wait for its slots.
        let max_loss = scope.now - self.started + MAX_BACKLOG_DURATION;
        let requires_proof = kind == TabKind::Limited
            && remaining_s <= (max_loss * MAX_SLOWDOWN_FACTOR).as_secs_f64();
        scope.list_loads().any(|load| has_fast_tab(scope, load, self.pack))
            || is_relay_faster(scope, self.pack, requires_proof)
            || (kind == TabKind::RelayOnly
                && has_limited_tab(scope, self.pack, remaining_s.min(backlog_s)))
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
    /// The period in which the tab counts as slow, because a copy was far slower than its sources.
    slow_period: Option<std::ops::Range<Timestamp>>,
    /// The total rate of the copies when `slow_period` was last extended.
    slow_bytes_per_s: f64,
    /// The highest rate of the copies that the tab has finished since it last had a slow one.
    proven_bytes_per_s: f64,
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
            slow_period: None,
            slow_bytes_per_s: 0.0,
            proven_bytes_per_s: 0.0,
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

    pub(super) fn is_urgent(&self, serial: PackSerial) -> bool {
        let order = self.find_index(serial).and_then(|index| self.orders[index].placement.as_ref());
        order.is_some_and(|(_, placement)| placement.is_urgent)
    }

    pub(super) fn is_slow(&self) -> bool {
        self.slow_period.is_some()
    }

    /// Returns the measured total rate of the copies in bytes per second, while `is_slow`.
    pub(super) fn get_slow_rate(&self) -> Option<u64> {
        self.is_slow().then_some(self.slow_bytes_per_s as u64)
    }

    /// Returns whether a finished copy shows that `pack_length` bytes take at most `max_backlog_duration`.
    pub(super) fn is_proven_fast(&self, pack_length: u32) -> bool {
        self.proven_bytes_per_s * MAX_BACKLOG_DURATION.as_secs_f64() >= pack_length.into()
    }

    pub(super) fn is_suspended(&self) -> bool {
        self.suspension_end.is_some()
    }

    pub(super) fn is_due(&self, now: Timestamp) -> bool {
        let is_due = |order: &Order| now - order.started >= RENEWAL_INTERVAL;
        self.is_suspended() || self.is_slow() || self.orders.iter().any(is_due)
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
    pub(super) fn renew_orders(&mut self, scope: &mut Scope, kind: TabKind) {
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
        self.end_slow_orders(scope, kind);
    }

    /// Ends the orders that are too slow and that a faster tab can take. The gateway's load may name
    /// this tab as fast until two scans after it began to count as slow.
    fn end_slow_orders(&mut self, scope: &mut Scope, kind: TabKind) {
        let now = scope.now;
        self.slow_period.take_if(|period| period.end <= now);
        let leases = self.orders.iter().map(|order| &order.lease);
        let bytes_per_s: f64 = leases.clone().map(Lease::estimate_rate).sum();
        // A relay-only tab makes one copy after another, so a waiting one has no rate of its own.
        let backlog_s = leases.map(Lease::get_remaining_bytes).sum::<u64>() as f64 / bytes_per_s;
        let slow_packs = self.orders.iter_mut().filter_map(|order| {
            order
                .check_slowdown(scope)
                .then(|| (order.pack, order.has_faster_tab(scope, kind, backlog_s)))
        });
        let slow_packs = Vec::from_iter(slow_packs);
        if !slow_packs.is_empty() {
            self.slow_bytes_per_s = bytes_per_s;
        }
        for (pack, has_faster_tab) in slow_packs {
            self.proven_bytes_per_s = 0.0;
            let period = self.slow_period.get_or_insert(now..now);
            period.end = now + LEASE_STEP_TIMEOUT;
            if !has_faster_tab {
                let order = self.find_index(pack.serial).map(|index| &self.orders[index]);
                if let Some(Order { placement: Some((coordinator, placement)), .. }) = order {
                    send_outcome(scope, *coordinator, placement, PlacementOutcome::NoFastSpace);
                }
            } else if now - period.start >= 2 * SCAN_INTERVAL {
                scope.statistics.canceled_copy_count += 1;
                scope.send_to_tab(self.session, GatewayMessage::CancelCopy { serial: pack.serial });
                self.finish_order(scope, pack.serial, PlacementOutcome::TooSlow);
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
            if order.placement.is_some() {
                let bytes_per_s =
                    f64::from(pack.length) / (scope.now - order.started).as_secs_f64();
                self.proven_bytes_per_s = self.proven_bytes_per_s.max(bytes_per_s);
            }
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

    pub(super) fn abort_order(&mut self, scope: &mut Scope, serial: PackSerial) {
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
