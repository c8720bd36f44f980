//! Copy orders, from their start to the new replica's entry in the directory.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, Priority, RequestId, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    mesh::{Destination, DirectoryUpdate, Placement, PlacementOutcome, RouterRequest, TaskId},
    storage::{CopyFailure, CopyOrder, CopySources, GatewayMessage},
};

use super::{Gateway, audit::Purpose, lease::Lease};
use crate::storage::{Scope, pack_table::PackState};

/// Steps of the lease of a first attempt.
const LEASE_STEP_COUNT: u64 = 8;

/// Time for which a tab gets no order after it fails one.
const MIN_COOLDOWN: Duration = Duration::from_millis(500);

/// Consecutive failures that each double a tab's cooldown, or the steps of a pack's lease.
const MAX_BACKOFF_EXPONENT: u8 = 6;

/// Consecutive failures of a tab's sources after which the tab is the likelier cause.
const MAX_SOURCE_FAILURE_COUNT: u8 = 3;

pub(super) struct Order {
    pub(super) pack: PackRef,
    /// With its coordinator. `None` for a copy that another gateway ordered.
    placement: Option<(RouterId, Placement)>,
    started: Timestamp,
    pub(super) lease: Lease,
    is_relayed: bool,
    /// The tab has reported the pack as stored, and a challenge is pending.
    pub(super) is_written: bool,
    /// The tab has since reported the new replica as unreadable or dropped.
    is_withdrawn: bool,
}

impl Order {
    fn new(now: Timestamp, pack: PackRef, failure_count: u8) -> Self {
        let lease = Lease::new(
            now,
            pack.length.into(),
            LEASE_STEP_COUNT << failure_count.min(MAX_BACKOFF_EXPONENT),
        );
        Self {
            pack,
            placement: None,
            started: now,
            lease,
            is_relayed: false,
            is_written: false,
            is_withdrawn: false,
        }
    }

    /// Returns whether every source is sending copies that may take all of its uplink. An upload is
    /// itself expedited, so it would excuse its own delay.
    fn is_preempted(&self, scope: &Scope) -> bool {
        let Some((_, Placement { sources: CopySources::Holders(holders), is_urgent: false, .. })) =
            &self.placement
        else {
            return false;
        };
        scope.directory.get_pack(self.pack.serial).state == PackState::Saved
            && holders
                .iter()
                .all(|holder| scope.directory.transfers.is_sending_expedited(holder.get_id()))
    }

    fn send_to_tab(&self, scope: &mut Scope, connection: ConnectionId, peer: PeerId) {
        let Some((_, placement)) = self.placement.as_ref().filter(|_| !self.is_written) else {
            return;
        };
        let priority = if placement.is_urgent { Priority::UrgentRepair } else { Priority::Bulk };
        let capability =
            scope.network.issue_copy_capability(scope.now, peer, priority, [self.pack.serial]);
        let order =
            CopyOrder { pack: self.pack, sources: placement.sources.clone(), priority, capability };
        scope.network.send_control(connection, GatewayMessage::Copy(Box::new(order)));
    }
}

fn send_outcome(
    scope: &mut Scope,
    coordinator: RouterId,
    placement: &Placement,
    outcome: PlacementOutcome,
) {
    let Placement { task, request, .. } = *placement;
    scope.send_request(coordinator, RouterRequest::Placed { task, request, outcome });
}

impl Gateway {
    pub(in crate::storage) fn start_order(
        &mut self,
        scope: &mut Scope,
        coordinator: RouterId,
        placement: Placement,
        destination: Destination,
    ) {
        if self.placements.contains_key(&placement.task) {
            return self.update_order(scope, coordinator, placement);
        }
        let peer = match self.choose_destination(scope, &placement, destination) {
            Ok(peer) => peer,
            Err(outcome) => return send_outcome(scope, coordinator, &placement, outcome),
        };
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        self.placements.insert(placement.task, peer);
        self.relay_order_count += usize::from(!tab.record.is_direct);
        let order = Order::new(scope.now, placement.pack, placement.failure_count);
        let order = Order {
            placement: Some((coordinator, placement)),
            is_relayed: !tab.record.is_direct,
            ..order
        };
        order.send_to_tab(scope, tab.connection, peer);
        tab.orders.push(order);
        self.refresh_tab(scope, peer);
    }

    pub(in crate::storage) fn update_order(
        &mut self,
        scope: &mut Scope,
        coordinator: RouterId,
        placement: Placement,
    ) {
        let tab = self.placements.get(&placement.task).and_then(|peer| self.tabs.get_mut(peer));
        let Some(tab) = tab else {
            return send_outcome(scope, coordinator, &placement, PlacementOutcome::Busy);
        };
        let Some(order) = tab.orders.iter_mut().find(|order| order.pack == placement.pack) else {
            return;
        };
        let Some((previous_coordinator, previous)) =
            order.placement.replace((coordinator, placement.clone()))
        else {
            return;
        };
        // Two routers may coordinate a pack while their views differ. Each needs an outcome.
        if (previous_coordinator, previous.request) != (coordinator, placement.request) {
            send_outcome(scope, previous_coordinator, &previous, PlacementOutcome::Busy);
        }
        if (previous.sources, previous.is_urgent) != (placement.sources, placement.is_urgent) {
            order.send_to_tab(scope, tab.connection, tab.record.address.id);
        }
    }

    pub(in crate::storage) fn cancel_order(
        &mut self,
        scope: &mut Scope,
        attempt: (RouterId, RequestId),
        task: TaskId,
    ) {
        if let Some(&peer) = self.placements.get(&task)
            && let Some(Order {
                placement: Some((coordinator, placement)), is_written: false, ..
            }) = self.find_order(peer, task.serial)
            && (*coordinator, placement.request) == attempt
        {
            scope.statistics.canceled_copy_count += 1;
            self.abort_order(scope, peer, task.serial);
        }
    }

    pub(super) fn abort_orders(&mut self, scope: &mut Scope, peer: PeerId) {
        for serial in self.list_orders(peer, |order| !order.is_written) {
            self.abort_order(scope, peer, serial);
        }
    }

    pub(super) fn record_progress(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        byte_count: u64,
    ) {
        let mut orders = self.tabs.get_mut(&peer).into_iter().flat_map(|tab| &mut tab.orders);
        let Some(order) = orders.find(|order| order.pack.serial == serial) else { return };
        order.lease.record_progress(scope.now, byte_count);
        // Holders that do not count may never answer, and parity waits for the first attempt to fail.
        if let Some((_, Placement { sources: CopySources::Holders(holders), failure_count: 0, .. })) =
            &order.placement
            && holders.iter().all(|holder| holder.is_fallback)
            && byte_count == 0
            && scope.now - order.started >= RENEWAL_INTERVAL
        {
            self.send_to_tab(scope, peer, GatewayMessage::CancelCopy { serial });
            self.handle_copy_failure(scope, peer, serial, CopyFailure::Sources);
        }
    }

    /// Repeats the orders that are due, or ends them if they have not advanced.
    pub(super) fn renew_orders(&mut self, scope: &mut Scope, peer: PeerId) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let (now, mut expired) = (scope.now, Vec::new());
        for order in tab.orders.iter_mut().filter(|order| order.lease.is_due(now)) {
            if order.is_preempted(scope) {
                order.lease.extend_step(now);
            }
            if order.lease.try_renew(now) {
                order.send_to_tab(scope, tab.connection, peer);
            } else {
                expired.push(order.pack.serial);
            }
        }
        for serial in expired {
            self.send_to_tab(scope, peer, GatewayMessage::CancelCopy { serial });
            self.handle_copy_failure(scope, peer, serial, CopyFailure::Sources);
        }
    }

    pub(super) fn handle_stored(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        let is_ordered = self.find_order(peer, serial).is_some();
        if scope.directory.get_pack(serial).state == PackState::Absent || !is_ordered {
            let Some(pack) = scope.catalog.get_pack(serial).to_pack_ref() else {
                self.finish_order(scope, peer, serial, PlacementOutcome::Failed);
                return self.add_claims(scope, peer, vec![serial]);
            };
            if let Some(tab) = self.tabs.get_mut(&peer).filter(|_| !is_ordered) {
                // A tab finishes its copies after a failover or a late cancellation.
                if tab.orders.len() > 2 * usize::from(super::MAX_SLOT_COUNT) {
                    return scope
                        .network
                        .refuse_connection(tab.connection, "too many packs that were not ordered");
                }
                tab.orders.push(Order::new(scope.now, pack, 0));
            }
        }
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let Some(order) =
            tab.orders.iter_mut().find(|order| order.pack.serial == serial && !order.is_written)
        else {
            return;
        };
        (order.is_written, order.lease) = (true, Lease::new(scope.now, 0, 1));
        tab.failed_order_count = 0;
        if !is_ordered || tab.reputation.requires_challenge(scope.random) {
            let pack = order.pack;
            self.send_challenge(scope, peer, pack, Purpose::NewReplica);
        } else {
            self.accept_replica(scope, peer, serial, PlacementOutcome::Stored);
        }
    }

    /// Keeps a replica out of the directory even if its pending challenge passes.
    pub(super) fn withdraw_new_replica(&mut self, peer: PeerId, serial: PackSerial) {
        let orders = self.tabs.get_mut(&peer).into_iter().flat_map(|tab| &mut tab.orders);
        for order in orders.filter(|order| order.pack.serial == serial) {
            order.is_withdrawn = order.is_written;
        }
    }

    /// Enters a new replica into the directory, unless it was withdrawn or its pack was removed.
    pub(super) fn accept_replica(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        if self.find_order(peer, serial).is_some_and(|order| order.is_withdrawn) {
            return self.finish_order(scope, peer, serial, PlacementOutcome::Failed);
        }
        if scope.permits_deletion(serial, self.archives.contains_key(&peer)) {
            self.discard_replica(scope, peer, serial);
        } else {
            scope.publish_update(DirectoryUpdate::Add { tab: peer, serial });
        }
        self.finish_order(scope, peer, serial, outcome);
    }

    pub(super) fn handle_copy_failure(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        reason: CopyFailure,
    ) {
        let Some(tab) = self.tabs.get_mut(&peer).filter(|tab| tab.find_order(serial).is_some())
        else {
            return;
        };
        tracing::debug!(?peer, serial = serial.0, ?reason, "copy failed");
        scope.statistics.failed_copy_count += 1;
        tab.failed_order_count = tab.failed_order_count.saturating_add(1);
        let tolerated_count =
            if reason == CopyFailure::Store { 0 } else { MAX_SOURCE_FAILURE_COUNT };
        if let Some(excess) = tab.failed_order_count.checked_sub(tolerated_count + 1) {
            tab.cooldown_end =
                Some(scope.now + MIN_COOLDOWN * (1 << excess.min(MAX_BACKOFF_EXPONENT)));
        }
        let outcome = if reason == CopyFailure::Refused {
            PlacementOutcome::Busy
        } else {
            PlacementOutcome::Failed
        };
        self.finish_order(scope, peer, serial, outcome);
    }

    pub(super) fn finish_order(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let Some(index) = tab.orders.iter().position(|order| order.pack.serial == serial) else {
            return;
        };
        let order = tab.orders.swap_remove(index);
        self.relay_order_count -= usize::from(order.is_relayed);
        if let Some((coordinator, placement)) = &order.placement {
            self.placements.remove(&placement.task);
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
        self.refresh_tab(scope, peer);
    }

    fn abort_order(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        self.send_to_tab(scope, peer, GatewayMessage::CancelCopy { serial });
        self.finish_order(scope, peer, serial, PlacementOutcome::Busy);
    }

    fn find_order(&self, peer: PeerId, serial: PackSerial) -> Option<&Order> {
        self.tabs.get(&peer)?.find_order(serial)
    }

    pub(super) fn list_orders(
        &self,
        peer: PeerId,
        is_selected: impl Fn(&Order) -> bool,
    ) -> Vec<PackSerial> {
        let orders = self.tabs.get(&peer).into_iter().flat_map(|tab| &tab.orders);
        orders.filter(|order| is_selected(order)).map(|order| order.pack.serial).collect()
    }
}
