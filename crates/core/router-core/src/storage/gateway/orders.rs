//! Copy and reconstruction orders, from their start to the new replica's entry in the directory.

use std::time::Duration;

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    Priority, RouterId, Timestamp,
    mesh::{DirectoryUpdate, Placement, PlacementMethod, PlacementOutcome, RouterRequest},
    signal::{BYTES_PER_KBIT, Source},
    storage::{CopyFailure, CopyOrder, GatewayMessage},
};

use super::{Gateway, QueuedPlacement, audit::Purpose};
use crate::storage::{Scope, pack_table::PackState, placement::UplinkProfile};

/// A first attempt times out after this time plus its bytes at the minimum rate.
const BASE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_COPY_BYTES_PER_S: u64 = 150_000;
const MIN_UPLOAD_BYTES_PER_S: u64 = 30_000;

/// Failed attempts that each double the timeout.
const MAX_TIMEOUT_EXPONENT: u8 = 5;

/// Transfers among which slow sources may be shared before a copy from them times out.
const MAX_SOURCE_SHARE_COUNT: u64 = 24;

/// Time for which a tab gets no order after it fails one. It doubles with each further failure.
const MIN_COOLDOWN: Duration = Duration::from_millis(500);
const MAX_COOLDOWN_EXPONENT: u8 = 6;

/// Consecutive failures of a tab's sources after which the tab is the likelier cause.
const MAX_SOURCE_FAILURE_COUNT: u8 = 3;

pub(super) struct Order {
    pub(super) pack: PackRef,
    /// `None` for a copy to an archive node, and for one that another gateway ordered.
    coordinator: Option<RouterId>,
    pub(super) deadline: Timestamp,
    is_reconstruction: bool,
    is_relayed: bool,
    /// The tab has reported the pack as stored, and a challenge is pending.
    pub(super) is_written: bool,
    /// The tab has since reported the new replica as damaged or dropped.
    is_withdrawn: bool,
}

impl Order {
    pub(super) fn new(now: Timestamp, pack: PackRef) -> Self {
        Self {
            pack,
            coordinator: None,
            deadline: now + compute_timeout(pack.length.into(), MIN_UPLOAD_BYTES_PER_S, 0),
            is_reconstruction: false,
            is_relayed: false,
            is_written: false,
            is_withdrawn: false,
        }
    }
}

impl Gateway {
    pub(super) fn start_order(&mut self, scope: &mut Scope, peer: PeerId, queued: QueuedPlacement) {
        let pack = queued.placement.pack;
        let is_reconstruction = matches!(queued.placement.method, PlacementMethod::Reconstruct);
        super::authorization::authorize_order(scope, peer, pack.serial, is_reconstruction);
        let timeout = if is_reconstruction {
            self.start_reconstruction(scope, peer, &queued.placement)
        } else {
            self.start_copy(scope, peer, &queued.placement)
        };
        let (Some(timeout), Some(tab)) = (timeout, self.tabs.get_mut(&peer)) else {
            return queued.reject(scope, PlacementOutcome::Failed);
        };
        tab.orders.push(Order {
            coordinator: Some(queued.coordinator),
            deadline: scope.now + timeout,
            is_reconstruction,
            is_relayed: !tab.record.is_direct,
            ..Order::new(scope.now, pack)
        });
        self.relay_order_count += usize::from(!tab.record.is_direct);
        self.placements.insert(pack.serial, peer);
        self.refresh_tab(scope, peer);
    }

    /// Sends the order, and returns its timeout. Returns `None` if the pack has no source.
    fn start_copy(
        &self,
        scope: &mut Scope,
        peer: PeerId,
        placement: &Placement,
    ) -> Option<Duration> {
        let message = create_copy_message(scope, &self.profile, placement)?;
        self.send_to_tab(scope, peer, message);
        // An upload has no counted holder, and so gets the lowest rate.
        let holders = scope.directory.list_counted(placement.pack.serial);
        let source_bytes_per_s: u64 =
            holders.map(|holder| u64::from(holder.uplink_kbit_s) * BYTES_PER_KBIT).sum();
        let min_bytes_per_s = (source_bytes_per_s / MAX_SOURCE_SHARE_COUNT)
            .clamp(MIN_UPLOAD_BYTES_PER_S, MIN_COPY_BYTES_PER_S);
        Some(compute_timeout(
            placement.pack.length.into(),
            min_bytes_per_s,
            placement.attempt_count,
        ))
    }

    /// Applies a repeated placement to its order. Returns false if there is no such order.
    pub(super) fn update_order(
        &mut self,
        scope: &mut Scope,
        coordinator: RouterId,
        placement: &Placement,
    ) -> bool {
        let serial = placement.pack.serial;
        if matches!(placement.method, PlacementMethod::Reconstruct)
            && let Some(&peer) = self.placements.get(&serial)
            && self
                .find_order(peer, serial)
                .is_some_and(|order| !order.is_reconstruction && !order.is_written)
        {
            // The sources of the copy are gone. The coordinator places the pack again.
            self.abort_order(scope, peer, serial, PlacementOutcome::Busy);
            return true;
        }
        let Some(tab) = self.placements.get(&serial).and_then(|peer| self.tabs.get_mut(peer))
        else {
            return false;
        };
        for order in tab.orders.iter_mut().filter(|order| order.pack.serial == serial) {
            // Two routers may coordinate a pack while their views differ. Each needs an outcome.
            if let Some(earlier) =
                order.coordinator.replace(coordinator).filter(|earlier| *earlier != coordinator)
            {
                scope.send_request(
                    earlier,
                    RouterRequest::Placed { serial, outcome: PlacementOutcome::Busy },
                );
            }
            if !order.is_reconstruction
                && !order.is_written
                && let Some(message) = create_copy_message(scope, &self.profile, placement)
            {
                scope.network.send_control(tab.link, message);
            }
        }
        true
    }

    pub(super) fn cancel_order(&mut self, scope: &mut Scope, serial: PackSerial) {
        let Some(&peer) = self.placements.get(&serial) else { return };
        if self.find_order(peer, serial).is_some_and(|order| !order.is_written) {
            scope.statistics.canceled_copy_count += 1;
            self.abort_order(scope, peer, serial, PlacementOutcome::Busy);
        }
    }

    pub(super) fn abort_orders(&mut self, scope: &mut Scope, peer: PeerId) {
        self.replace_helper(scope, peer);
        for serial in self.list_orders(peer, |order| !order.is_written) {
            self.abort_order(scope, peer, serial, PlacementOutcome::Busy);
        }
    }

    pub(super) fn expire_orders(&mut self, scope: &mut Scope, peer: PeerId) {
        let now = scope.now;
        for serial in self.list_orders(peer, |order| order.deadline <= now) {
            self.send_to_tab(scope, peer, GatewayMessage::CancelCopy { serial });
            self.handle_copy_failure(scope, peer, serial, CopyFailure::Sources);
        }
    }

    pub(super) fn handle_stored(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        let is_ordered = self.find_order(peer, serial).is_some();
        if scope.directory.get_pack(serial).state == PackState::Absent || !is_ordered {
            let PackStatus::Live(live) = scope.catalog.get_pack(serial) else {
                self.finish_order(scope, peer, serial, PlacementOutcome::Failed);
                return self.add_claims(scope, peer, vec![serial]);
            };
            if let Some(tab) = self.tabs.get_mut(&peer).filter(|_| !is_ordered) {
                // A tab finishes its copies after a failover or a late cancellation.
                if tab.orders.len() > 2 * usize::from(super::MAX_SLOT_COUNT) {
                    return scope
                        .network
                        .refuse_link(tab.link, "too many packs that were not ordered");
                }
                tab.orders.push(Order::new(scope.now, live.pack));
            }
        }
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let Some(order) =
            tab.orders.iter_mut().find(|order| order.pack.serial == serial && !order.is_written)
        else {
            return;
        };
        (order.is_written, order.deadline) = (true, scope.now + BASE_TIMEOUT);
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
        if scope.directory.get_pack(serial).state == PackState::Absent
            && scope.catalog.get_pack(serial).permits_deletion(self.archives.contains_key(&peer))
        {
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
        let Some(tab) = self.tabs.get(&peer) else { return };
        let is_reconstruction = tab.reconstruction == Some(serial);
        if !is_reconstruction && self.find_order(peer, serial).is_none() {
            return;
        }
        tracing::debug!(?peer, serial = serial.0, ?reason, "copy failed");
        let is_refused = reason == CopyFailure::Refused;
        let failed_order_count = tab.failed_order_count.saturating_add(1);
        let tolerated_count =
            if reason == CopyFailure::Store { 0 } else { MAX_SOURCE_FAILURE_COUNT };
        scope.statistics.failed_reconstruction_count += u64::from(is_reconstruction);
        scope.statistics.failed_copy_count += u64::from(!is_reconstruction);
        if let Some(tab) = self.tabs.get_mut(&peer) {
            tab.failed_order_count = failed_order_count;
            if let Some(excess) = failed_order_count.checked_sub(tolerated_count + 1) {
                tab.cooldown_end =
                    Some(scope.now + MIN_COOLDOWN * (1 << excess.min(MAX_COOLDOWN_EXPONENT)));
            }
        }
        let outcome = if is_refused { PlacementOutcome::Busy } else { PlacementOutcome::Failed };
        if is_reconstruction {
            return self.abort_reconstruction(scope, serial, outcome);
        }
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
        if order.is_reconstruction {
            self.end_reconstruction(scope, serial, outcome);
        }
        if let Some(coordinator) = order.coordinator {
            self.placements.remove(&serial);
            scope.send_request(coordinator, RouterRequest::Placed { serial, outcome });
        }
        if outcome != PlacementOutcome::Stored {
            self.requeue_archive_pack(peer, serial);
        } else if order.is_reconstruction {
            scope.statistics.reconstructed_pack_count += 1;
        } else {
            scope.statistics.copied_pack_count += 1;
            scope.statistics.copied_bytes += u64::from(order.pack.length);
        }
        self.refresh_tab(scope, peer);
    }

    pub(super) fn abort_order(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        self.send_to_tab(scope, peer, GatewayMessage::CancelCopy { serial });
        self.finish_order(scope, peer, serial, outcome);
    }

    fn find_order(&self, peer: PeerId, serial: PackSerial) -> Option<&Order> {
        self.tabs.get(&peer)?.orders.iter().find(|order| order.pack.serial == serial)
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

pub(super) fn compute_timeout(
    byte_count: u64,
    min_bytes_per_s: u64,
    attempt_count: u8,
) -> Duration {
    (BASE_TIMEOUT + Duration::from_secs(byte_count / min_bytes_per_s))
        * (1 << attempt_count.min(MAX_TIMEOUT_EXPONENT))
}

/// Returns `None` if the pack has no source, or if the placement is not a copy.
fn create_copy_message(
    scope: &Scope,
    profile: &UplinkProfile,
    placement: &Placement,
) -> Option<GatewayMessage> {
    let PlacementMethod::Copy { uploaders } = &placement.method else { return None };
    let (pack, is_upload) = (placement.pack, !uploaders.is_empty());
    let mut sources = scope.directory.get_sources(pack.serial);
    demote_slow_sources(&mut sources, profile.get_mean_kbit_s());
    sources.extend(uploaders);
    let priority = if placement.is_urgent { Priority::UrgentRepair } else { Priority::Bulk };
    (!sources.is_empty())
        .then(|| GatewayMessage::Copy(Box::new(CopyOrder { pack, sources, priority, is_upload })))
}

/// If the fastest holder has at least `min_kbit_s`, makes fallbacks of those with under half of its
/// uplink. Their uplinks are the scarce ones, which packs with no fast holder need.
pub(super) fn demote_slow_sources(sources: &mut [Source], min_kbit_s: u32) {
    let fastest = sources.iter().find(|source| source.is_direct && !source.is_fallback);
    let fastest_kbit_s = fastest.map_or(0, |source| source.uplink_kbit_s);
    for source in sources.iter_mut().filter(|_| fastest_kbit_s >= min_kbit_s) {
        source.is_fallback |= source.uplink_kbit_s < fastest_kbit_s / 2;
    }
}
