//! Starts and cancels the attempt of a task: its sources, their transfers and the gateway.

use blindcast_format::PackSerial;
use blindcast_protocol::{
    capability::RENEWAL_INTERVAL,
    mesh::{Destination, GatewayRequest, Placement, TaskId, TransferKey},
    signal::Source,
    storage::CopySources,
};
use blindcast_router_directory::{LOST_RISK, Scope, UPLOAD_RISK};

use super::{
    Coordinator,
    destination::DestinationPolicy,
    retry::{Obstacle, postpone_task},
    space::compute_space_risk,
};
use crate::{
    queue::{Attempt, Task, Wait},
    sources::{SourceChoice, is_fallback_only, needs_partial_copy},
};

impl Coordinator {
    /// Starts a queued task, or postpones it.
    pub(super) fn try_start_task(&mut self, scope: &mut Scope, id: TaskId) -> Result<(), Obstacle> {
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
        let Some(pack) = scope.catalog.get_pack(id.serial).to_pack_ref() else {
            return Err(Obstacle::Infeasible);
        };
        let skips_block_repair = task.skips_block_repair
            || (task.has_failed_block_repair && !scope.directory.has_untried_replicas(id.serial));
        let choice = self.sources.choose_sources(
            scope,
            id.serial,
            task.has_source_failure(),
            !skips_block_repair,
        );
        match choice {
            SourceChoice::Parity(stripe) => {
                self.decoding_queue.insert_pack(scope.now, id.serial, stripe);
            }
            _ => self.decoding_queue.remove_pack(id.serial),
        }
        let SourceChoice::Copy(mut sources) = choice else { return Err(Obstacle::Infeasible) };
        task.is_decoded = task.get_risk() == LOST_RISK && matches!(sources, CopySources::Parts(_));
        let gap = (self.sources.find_offered_gap(id.serial))
            .filter(|tab| id.archive.is_none() && !scope.directory.is_holder(*tab, id.serial));
        let destination = match task.attempt {
            Some(_) => None,
            None if gap.is_some() => gap.map(Destination::Node),
            None => {
                let mut policy =
                    DestinationPolicy { scheduler: &self.scheduler, space: &mut self.space };
                Some(policy.choose_destination(scope, id, pack, task)?)
            }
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
                    gateway.filter(|gateway| scope.network.routers.is_router_live(*gateway)),
                    scope.network.allocate_request(),
                )
            }
        };
        let gateway = gateway.ok_or(if self.scheduler.has_credit() {
            Obstacle::NoCredit
        } else {
            Obstacle::Saturated
        })?;
        let (previous, corrupt_holders) = match task.attempt.take() {
            Some(attempt) => (attempt.transfers, attempt.corrupt_holders),
            None => (Vec::new(), scope.directory.list_corrupt_holders(id.serial).collect()),
        };
        self.sources.replace_transfers(scope, &previous, &transfers);
        task.attempt = Some(Attempt {
            gateway,
            request,
            transfers,
            is_fallback: is_fallback_only(&sources),
            corrupt_holders,
        });
        let (is_urgent, failure_count) = (self.is_urgent(task), task.failure_count);
        // A third partial copy would only be evicted again.
        let allows_missing_blocks = is_fallback_only(&sources)
            && !(self.space.is_low && task.corrupt_count >= 2)
            && needs_partial_copy(scope, id.serial);
        let adds_domain = matches!(destination, Some(Destination::AnyTab(filter)) if !filter.allows_shared_domain);
        let risk = compute_space_risk(scope, id.serial, task, adds_domain);
        if let Some(Destination::AnyTab(_)) = destination {
            self.space.record_copy(scope, &self.scheduler, id.serial, risk);
        }
        let placement = Placement {
            task: id,
            request,
            pack,
            sources,
            allows_missing_blocks,
            is_urgent,
            risk,
            failure_count,
        };
        scope.send_request(gateway, GatewayRequest::Place(placement, destination));
        Ok(())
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
        let is_expedited = self.is_urgent(task) || task.get_risk() == UPLOAD_RISK;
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
            let is_volume_low = |holder: &Source| {
                scope.directory.get_tab(holder.get_id()).is_some_and(|tab| tab.record.is_volume_low)
            };
            // A tab that reaches its daily limit pauses, and all of its replicas must be replaced.
            if task.failure_count == 0
                && holders.iter().any(|holder| !holder.is_fallback && !is_volume_low(holder))
            {
                holders.retain(|holder| !is_volume_low(holder));
            }
            let mut busy = Vec::new();
            holders.retain(|holder| {
                let key = TransferKey {
                    node: holder.get_id(),
                    is_inbound: false,
                    is_expedited,
                    is_for_archive: !task.rank.is_for_tab,
                };
                // Parity is tried only after one copy has failed, which must not wait for the next day.
                let is_exempt = task.get_risk() == LOST_RISK
                    && !task.has_source_failure()
                    && !scope.directory.transfers.is_sending_expedited(key.node)
                    && (scope.directory.get_tab(key.node))
                        .is_some_and(|node| node.record.is_refill_spent());
                let is_selected = current.clone().any(|used| used.node == key.node)
                    || is_exempt
                    || self.sources.is_transfer_free(scope, key);
                if is_selected { &mut transfers } else { &mut busy }.push(key);
                // Replicas that do not count may each lack other blocks, so a copy needs all of them.
                is_selected || holder.is_fallback
            });
            let has_extra_replica = matches!(destination, Some(Destination::Node(node))
                if scope.directory.get_exclusion(node, serial).is_some_and(|reason| reason.is_extra()));
            if transfers.iter().all(|key| key.is_inbound) && !has_extra_replica {
                return Err(Obstacle::Busy(busy));
            }
        }
        Ok(transfers)
    }

    /// Returns whether one departure would lose the pack that the task spreads, or leave it on one
    /// disk. While space is short, so many archived packs have one replica that their copies would
    /// starve those of uploads.
    fn is_urgent(&self, task: &Task) -> bool {
        let (risk, health) = (task.get_risk(), task.health);
        let has_one_source = health.replica_count == 1
            && !health.is_backed
            && (health.archive_count == 0 || !self.space.is_catalog_too_large);
        risk == LOST_RISK
            || (risk > UPLOAD_RISK && task.rank.is_for_tab)
            || (risk != UPLOAD_RISK && has_one_source)
    }

    pub(super) fn cancel_attempt(&mut self, scope: &mut Scope, id: TaskId, task: &mut Task) {
        if let Some(Attempt { gateway, request, transfers, .. }) = task.attempt.take() {
            self.sources.replace_transfers(scope, &transfers, &[]);
            scope.send_request(gateway, GatewayRequest::CancelPlacement { task: id, request });
        }
    }
}
