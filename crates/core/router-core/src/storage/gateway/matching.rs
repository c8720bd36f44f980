//! Matching of placements to tabs.
//!
//! While many tabs have a free slot, each placement takes the best of a sample of them. While few
//! have, each freed slot takes the best of the first queued placements.

use std::time::Duration;

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{
    RouterId, Timestamp,
    mesh::{Placement, PlacementMethod, PlacementOutcome, RouterRequest},
    storage::REPLICA_COUNT,
};

use super::{Gateway, LocalTab};
use crate::storage::{
    Scope,
    placement::{Candidate, HolderSet, SAMPLE_COUNT},
};

/// Time after which a queued placement returns to its coordinator.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Queued placements that compete for a slot.
const WINDOW_LENGTH: usize = 12;

/// Cost per second of waiting that is deducted from a placement, so that none starves.
const WAIT_WEIGHT: f32 = 1.0;

/// Cost of a tab that has a damaged replica of the pack. Its copy cannot use its own intact blocks.
const DAMAGED_HOLDER_COST: f32 = 100.0;

/// Concurrent copies to relay-only tabs, whose bytes use this router's egress.
const MAX_RELAY_ORDER_COUNT: usize = 2;

pub(super) struct QueuedPlacement {
    pub(super) coordinator: RouterId,
    pub(super) placement: Placement,
    holders: HolderSet,
    queued_at: Timestamp,
}

impl QueuedPlacement {
    pub(super) fn reject(self, scope: &mut Scope, outcome: PlacementOutcome) {
        let serial = self.placement.pack.serial;
        scope.send_request(self.coordinator, RouterRequest::Placed { serial, outcome });
    }
}

impl Gateway {
    pub(in crate::storage) fn add_placement(
        &mut self,
        scope: &mut Scope,
        coordinator: RouterId,
        placement: Placement,
    ) {
        let serial = placement.pack.serial;
        if self.update_order(scope, coordinator, &placement)
            || self.is_finished_upload(scope, &placement)
        {
            return;
        }
        self.dequeue_placement(scope, serial, Some(coordinator));
        let mut holders = HolderSet::default();
        scope
            .directory
            .list_counted(serial)
            .for_each(|holder| holders.add(holder.uplink_kbit_s, holder.domain));
        let queued = QueuedPlacement { coordinator, placement, holders, queued_at: scope.now };
        if matches!(queued.placement.method, PlacementMethod::Reconstruct) {
            match self.find_reconstructor(scope, &queued.placement) {
                Ok(peer) => self.start_order(scope, peer, queued),
                Err(outcome) => queued.reject(scope, outcome),
            }
        } else {
            self.queued_serials.insert(serial);
            self.queues[usize::from(!queued.placement.is_urgent)].push_back(queued);
            self.needs_matching = true;
        }
    }

    /// Only the placement of a first replica names uploaders. If a local tab has that replica, the
    /// placement is a repeat that crossed its outcome, and the coordinator awaits no other outcome.
    fn is_finished_upload(&self, scope: &Scope, placement: &Placement) -> bool {
        let mut holders = scope.directory.list_counted(placement.pack.serial);
        matches!(&placement.method, PlacementMethod::Copy { uploaders } if !uploaders.is_empty())
            && holders.any(|holder| self.tabs.contains_key(&holder.address.id))
    }

    pub(in crate::storage) fn cancel_placement(&mut self, scope: &mut Scope, serial: PackSerial) {
        self.dequeue_placement(scope, serial, None);
        self.cancel_order(scope, serial);
    }

    pub(in crate::storage) fn match_placements(&mut self, scope: &mut Scope) {
        if !self.needs_matching {
            return;
        }
        for queue_index in 0..self.queues.len() {
            while let Some((position, peer)) = self.find_match(scope, queue_index)
                && let Some(queued) = self.queues[queue_index].remove(position)
            {
                self.queued_serials.remove(&queued.placement.pack.serial);
                self.start_order(scope, peer, queued);
            }
        }
        self.needs_matching = false;
    }

    pub(super) fn expire_placements(&mut self, scope: &mut Scope) {
        // With no order in progress, waiting frees no slot.
        let (timeout, outcome) = if self.placements.is_empty() {
            (Duration::ZERO, PlacementOutcome::NoSpace)
        } else {
            (QUEUE_TIMEOUT, PlacementOutcome::Busy)
        };
        self.needs_matching = true;
        self.match_placements(scope);
        for queue in &mut self.queues {
            while let Some(queued) =
                queue.pop_front_if(|queued| scope.now - queued.queued_at > timeout)
            {
                self.queued_serials.remove(&queued.placement.pack.serial);
                queued.reject(scope, outcome);
                self.needs_matching = true;
            }
        }
    }

    /// Returns the placement to its coordinator, unless that is `successor`, which replaces it.
    fn dequeue_placement(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        successor: Option<RouterId>,
    ) {
        if !self.queued_serials.remove(&serial) {
            return;
        }
        for queue in &mut self.queues {
            let position = queue.iter().position(|queued| queued.placement.pack.serial == serial);
            let queued = position.and_then(|position| queue.remove(position));
            if let Some(queued) = queued.filter(|queued| Some(queued.coordinator) != successor) {
                queued.reject(scope, PlacementOutcome::Busy);
            }
        }
    }

    /// Returns the position of a placement in its queue, and the tab for it.
    fn find_match(&self, scope: &mut Scope, queue_index: usize) -> Option<(usize, PeerId)> {
        let queue = &self.queues[queue_index];
        let has_choice =
            self.pools[0].count_fitting(queue.front()?.placement.pack.length) >= SAMPLE_COUNT;
        let mut best: Option<(f32, usize, PeerId)> = None;
        for (position, queued) in queue.iter().enumerate().take(WINDOW_LENGTH) {
            let pack = queued.placement.pack;
            // A relayed copy has the lowest priority at its source, so an urgent one waits for a slot.
            let awaits_slot = queued.placement.is_urgent
                && self.load.direct.open_tab_count as usize >= REPLICA_COUNT;
            let allows_relay = queued.placement.allows_any_tab
                && !awaits_slot
                && self.relay_order_count < MAX_RELAY_ORDER_COUNT;
            let wait_bonus = WAIT_WEIGHT * (scope.now - queued.queued_at).as_secs_f32();
            for pool in self.pools.iter().take(1 + usize::from(allows_relay)) {
                pool.sample(scope.random, pack.length, |peer| {
                    let tab = &self.tabs[&peer];
                    let is_damaged = scope.directory.get_exclusion(peer, pack.serial).is_some();
                    let cost = self
                        .profile
                        .compute_cost(&queued.holders, &tab.create_candidate(scope.now))
                        + if is_damaged { DAMAGED_HOLDER_COST } else { 0.0 }
                        - wait_bonus;
                    if best.is_none_or(|(lowest, ..)| cost < lowest)
                        && (queued.placement.is_urgent || tab.reservation_end <= scope.now)
                        && !scope.directory.is_holder(peer, pack.serial)
                        && tab.orders.iter().all(|order| order.pack.serial != pack.serial)
                    {
                        best = Some((cost, position, peer));
                    }
                });
                if best.is_some() {
                    break;
                }
            }
            if has_choice && best.is_some() {
                break;
            }
        }
        best.map(|(_, position, peer)| (position, peer))
    }
}

impl LocalTab {
    fn create_candidate(&self, now: Timestamp) -> Candidate {
        let free_ratio = self.get_free_bytes() as f32 / self.get_quota_bytes().max(1) as f32;
        Candidate {
            uplink_kbit_s: self.record.uplink_kbit_s,
            prefix: self.record.domain,
            age: now - self.registered_at,
            fill_ratio: 1.0 - free_ratio.min(1.0),
            load_ratio: self.orders.len() as f32 / self.get_slot_count().max(1) as f32,
        }
    }
}
