//! A router's authority over the tabs that registered with it.
//!
//! Each [`LocalTab`] is a state machine of its own. This module holds what spans several tabs.

mod destination;
mod lease;
mod orders;
mod reconstruction;
mod tab;
mod visits;

use blindcast_catalog::Change;
use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, PeerAddress, Priority, RouterId,
    mesh::{
        Destination, DirectoryUpdate, Evidence, GatewayLoad, GatewayRequest, Placement,
        PlacementOutcome, Risk, TabRecord, TaskId,
    },
    session::Role,
    storage::{
        EvictionOrder, GatewayMessage, MAX_IDENTIFIED_PACK_COUNT, MAX_INVENTORY_LENGTH,
        Registration, TabMessage,
    },
};
use blindcast_router_audit::{CLAIM_BYTES, ClaimBudget, PlacementKey, send_evidence};
use blindcast_router_directory::{ENDANGERED_RISK, PackState, Scope, TabSession};
use blindcast_router_membership::{RouterConfig, derive_archive_token};
use rustc_hash::FxHashMap;

use self::{
    destination::Destinations,
    orders::{Slowdown, send_outcome},
    reconstruction::Reconstructions,
    tab::{LocalTab, Tabs, derive_domain, get_approved_copy_count},
};
use crate::evictable::SpaceModel;

/// Tabs whose uplinks are measured at a time.
const MAX_MEASUREMENT_COUNT: usize = 128;

/// The share of the router's ingress that uplink measurements may use.
const MAX_MEASUREMENT_KBIT_S: u32 = 480_000;

pub(crate) struct Gateway {
    archive_token: blake3::Hash,
    placement_key: PlacementKey,
    /// False if unrelated tabs share addresses, as behind a proxy.
    has_client_addresses: bool,
    tabs: Tabs,
    claim_budget: ClaimBudget,
    destinations: Destinations,
    reconstructions: Reconstructions,
    /// The tab that carries out each placement.
    placements: FxHashMap<TaskId, PeerId>,
    /// Of the tabs that have left. A full downlink often ends a session, and the tab then returns.
    slowdowns: FxHashMap<PeerId, Slowdown>,
    /// Tabs whose uplink is unknown, in order of registration.
    unmeasured_tabs: Vec<PeerId>,
    /// The result of `Scope::allows_erasure` at the previous tick.
    was_erasure_allowed: bool,
}

impl Gateway {
    pub(crate) fn new(config: &RouterConfig) -> Self {
        Self {
            archive_token: derive_archive_token(&config.cluster_secret).into(),
            placement_key: PlacementKey::derive(&config.cluster_secret),
            has_client_addresses: config.has_address_limits,
            tabs: Tabs::default(),
            claim_budget: ClaimBudget::default(),
            destinations: Destinations::default(),
            reconstructions: Reconstructions::default(),
            placements: FxHashMap::default(),
            slowdowns: FxHashMap::default(),
            unmeasured_tabs: Vec::new(),
            was_erasure_allowed: false,
        }
    }

    pub(crate) fn get_tabs(&self) -> &Tabs {
        &self.tabs
    }

    pub(crate) fn get_order_count(&self) -> u64 {
        self.placements.len() as u64
    }

    /// Returns the mean and the median length of the visits of this gateway's tabs.
    pub(crate) fn estimate_visit_lengths_s(&self) -> Option<[u64; 2]> {
        self.destinations.visits.estimate_lengths_s()
    }

    pub(crate) fn count_unknown_replicas(&self) -> u64 {
        self.tabs.values().map(|tab| tab.inventory.count_unknown_serials() as u64).sum()
    }

    /// Archive nodes are not counted.
    pub(crate) fn count_local_tabs(&self) -> u64 {
        self.tabs.values().filter(|tab| !tab.record.is_archive).count() as u64
    }

    /// Returns the tabs that can move to their standby without interrupting any work.
    pub(crate) fn list_idle_tabs(&self) -> impl Iterator<Item = (ConnectionId, PeerAddress)> {
        let tabs = self.tabs.values();
        tabs.filter(|tab| tab.is_movable() && !self.reconstructions.is_helper(tab.session.peer))
            .map(|tab| (tab.session.connection, tab.record.address))
    }

    pub(crate) fn compute_load(&self, scope: &Scope) -> GatewayLoad {
        let load = self.destinations.get_load(&self.tabs);
        if scope.network.routers.is_draining() || scope.network.suspensions.is_overloaded(scope.now)
        {
            return load;
        }
        GatewayLoad {
            credit: self.destinations.compute_credit(&self.tabs),
            decoder_count: self.reconstructions.count_free_helpers(self.tabs.len()) as u32,
            ..load
        }
    }

    /// Applies `change` to the tab `peer`, if it is registered, and updates its record and the indexes.
    pub(crate) fn update_tab(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        change: impl FnOnce(&mut LocalTab, &mut Scope),
    ) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let domain = tab.record.domain;
        tab.inventory.budget_bytes = self.claim_budget.get_remaining_bytes(domain);
        change(tab, scope);
        tab.publish_record(scope);
        let byte_count = tab.inventory.measure_claims(scope);
        self.claim_budget.replace_charge(domain, &mut tab.inventory.charged_bytes, byte_count);
        self.destinations.index_tab(tab);
        for task in tab.orders.take_finished_tasks() {
            self.placements.remove(&task);
            self.destinations.finish_task(task);
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        peer: PeerId,
        message: TabMessage,
    ) {
        match message {
            TabMessage::Register(registration) => {
                self.register_tab(scope, connection, peer, *registration);
            }
            TabMessage::IdentifyPacks(packs) => {
                let is_own = are_packs_own(scope, &packs);
                scope.network.send_control(connection, GatewayMessage::PacksIdentified { is_own });
            }
            _ if !self.is_registered(connection, peer) => {}
            TabMessage::Unregister => self.remove_tab(scope, connection, peer, true),
            TabMessage::Decoding { request, status } => {
                self.reconstructions.record_status(scope.now, peer, request, status);
            }
            _ => self.update_tab(scope, peer, |tab, scope| tab.handle_message(scope, message)),
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        scope: &mut Scope,
        from: RouterId,
        request: GatewayRequest,
    ) {
        match request {
            GatewayRequest::Place(placement, destination) => {
                self.place_replica(scope, from, placement, destination);
            }
            GatewayRequest::CancelPlacement { task, request } => {
                let Some(&peer) = self.placements.get(&task) else { return };
                self.update_tab(scope, peer, |tab, scope| {
                    tab.orders.cancel_order(scope, task.serial, (from, request));
                });
            }
            GatewayRequest::Promote { tab, serial } => {
                self.update_tab(scope, tab, |tab, scope| tab.promote_replica(scope, serial));
            }
            GatewayRequest::Move { tab, serial, waiting_pack } => {
                self.update_tab(scope, tab, |tab, scope| {
                    if tab.needs_space(scope, waiting_pack) {
                        tab.inventory.start_move(scope, serial);
                    }
                });
            }
            GatewayRequest::Reconstruct { serial, allows_sharing } => {
                self.reconstructions.start_stripe(scope, &self.tabs, serial, allows_sharing);
            }
            GatewayRequest::DiscardParts { serial } => {
                self.reconstructions.discard_parts(scope, serial)
            }
            GatewayRequest::StaleRegistration { tab, counter } => {
                let Some(tab) = self.tabs.get(&tab) else { return };
                scope.send_to_tab(tab.session, GatewayMessage::StaleRegistration { counter });
            }
            GatewayRequest::Audit { tab, serial } => {
                self.update_tab(scope, tab, |tab, scope| tab.auditor.handle_report(scope, serial));
            }
            GatewayRequest::GetEvidence { request, tab, pack, kind } => {
                match self.tabs.get_mut(&tab) {
                    Some(tab) => tab.request_evidence(scope, (from, request), pack, kind),
                    None => send_evidence(scope, (from, request), Evidence::Failed),
                }
            }
            GatewayRequest::EvictDamaged { tab: peer, pack, sources, waiting_pack } => {
                let tab = self.tabs.get(&peer);
                let Some(tab) = tab.filter(|tab| tab.needs_space(scope, waiting_pack)) else {
                    return;
                };
                let capability = scope.network.issuer.issue_copy_capability(
                    scope.now,
                    peer,
                    Priority::UrgentRepair,
                    [pack.serial],
                );
                let order = EvictionOrder { pack, sources: *sources, capability };
                scope.send_to_tab(tab.session, GatewayMessage::EvictDamaged(Box::new(order)));
                self.destinations.reserve_space(scope.now, peer, ENDANGERED_RISK);
            }
            GatewayRequest::Delete { tab, serial, nonce, condition, waiting_risk } => {
                let tab = self.tabs.get(&tab);
                let Some(tab) = tab.filter(|tab| tab.allows_deletion(scope, serial, condition))
                else {
                    return;
                };
                // Concurrent evictions must not free more than the tab's daily limit lets it refill.
                let copy_count = self.destinations.count_reservations(tab.session.peer) + 1;
                let is_futile = |waiting: PackRef| {
                    !tab.can_receive_after_evictions(copy_count * u64::from(waiting.length))
                };
                // An eviction for the reserve makes space for a pack like its own.
                let is_for_reserve = condition.waiting_pack.is_none()
                    && condition.exclusion.is_none_or(|reason| reason.is_extra())
                    && scope.directory.get_pack(serial).state != PackState::Retained;
                let own_pack = is_for_reserve.then(|| scope.catalog.get_pack(serial).to_pack_ref());
                if condition.waiting_pack.or(own_pack.flatten()).is_some_and(is_futile) {
                    return;
                }
                scope.send_to_tab(tab.session, GatewayMessage::Delete { serial, nonce });
                // A tab that ignores the order must not make an archive verify the pack again.
                if scope.directory.get_pack(serial).state == PackState::Retained {
                    tab.inventory.remove_replica(scope, serial);
                }
                if let Some(risk) = waiting_risk.or(is_for_reserve.then(Risk::default)) {
                    self.destinations.reserve_space(scope.now, tab.session.peer, risk);
                }
            }
        }
    }

    pub(crate) fn handle_catalog_change(&mut self, scope: &mut Scope, change: &Change) {
        if matches!(change, Change::Reset | Change::ArchivesChanged) {
            // Removals may have gone unreported.
            scope.directory.mark_all_packs();
            for tab in self.tabs.values_mut().filter(|tab| tab.record.is_archive) {
                refuse_retired_archive(scope, tab.session.connection, tab.session.peer);
                tab.approved_copy_count = get_approved_copy_count(scope, tab.session.peer);
                tab.publish_record(scope);
            }
        }
    }

    /// Discards this gateway's replicas of the pack, if a current catalog has removed it.
    pub(crate) fn collect_replicas(&self, scope: &mut Scope, serial: PackSerial) {
        let excluded = scope.directory.list_excluded(serial).map(|(holder, _)| holder);
        let holders = scope.directory.list_holders(serial).chain(excluded);
        for tab in Vec::from_iter(holders.filter_map(|holder| self.tabs.get(&holder.address.id))) {
            tab.inventory.collect_replica(scope, serial);
        }
    }

    pub(crate) fn handle_tick(&mut self, scope: &mut Scope) {
        let is_allowed = scope.allows_erasure();
        if !std::mem::replace(&mut self.was_erasure_allowed, is_allowed) && is_allowed {
            scope.directory.mark_all_packs();
        }
        self.reconstructions.handle_tick(scope, &self.tabs);
        let (mut active_count, mut total_kbit_s) = (0, 0);
        self.unmeasured_tabs.retain(|peer| {
            let Some(tab) = self.tabs.get_mut(peer) else { return false };
            let allows_start = tab.record.is_responsive
                && active_count < MAX_MEASUREMENT_COUNT
                && total_kbit_s < MAX_MEASUREMENT_KBIT_S;
            if let Some(kbit_s) = tab.measurement.supervise_burst(scope, allows_start, &tab.status)
            {
                (active_count, total_kbit_s) = (active_count + 1, total_kbit_s + kbit_s);
            }
            tab.measurement.get_uplink_kbit_s().is_none()
        });
    }

    pub(crate) fn scan_tabs(&mut self, scope: &mut Scope, model: SpaceModel) {
        self.destinations.scan_tabs(scope, &self.tabs, model);
        self.slowdowns.retain(|_, slowdown| slowdown.estimate_rate(scope.now).is_some());
        let due_tabs = self.tabs.values().filter(|tab| tab.is_due(scope.now));
        // The loads show a moved copy only after the next scan, so each tab takes one until then.
        let mut used_domains = Vec::new();
        for peer in Vec::from_iter(due_tabs.map(|tab| tab.session.peer)) {
            self.update_tab(scope, peer, |tab, scope| {
                tab.handle_timeouts(scope);
                let receiver = tab.describe_receiver(scope.now);
                tab.orders.move_slow_copies(scope, receiver, &mut used_domains);
            });
        }
    }

    pub(crate) fn set_silent(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        is_silent: bool,
    ) {
        let peer = scope.network.get_session(connection).map(|session| session.peer);
        if let Some(peer) = peer.filter(|peer| self.is_registered(connection, *peer)) {
            self.update_tab(scope, peer, |tab, scope| tab.set_silent(scope, is_silent));
        }
    }

    /// Handles the end of a tab's registration on `connection`.
    pub(crate) fn remove_tab(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        peer: PeerId,
        is_moving: bool,
    ) {
        if !self.is_registered(connection, peer) {
            return;
        }
        let is_moving = is_moving || self.tabs[&peer].is_moving(scope.now);
        if !is_moving {
            self.destinations.record_departure(scope.now, &self.tabs[&peer]);
        }
        self.release_tab(scope, peer);
        scope.statistics.departure_count += u64::from(!is_moving);
        scope.publish_update(match is_moving {
            true => DirectoryUpdate::Detach { tab: peer },
            false => DirectoryUpdate::Depart { tab: peer },
        });
    }

    /// Forgets a tab that registered with another gateway after it did with this one.
    pub(crate) fn release_superseded_tab(&mut self, scope: &mut Scope, record: &TabRecord) {
        if let Some(tab) = self.tabs.get(&record.address.id)
            && tab.record.get_version() < record.get_version()
        {
            // The other registration may be that of a process on a copy of the store.
            let (session, counter) = (tab.session, record.counter);
            scope.send_to_tab(session, GatewayMessage::StaleRegistration { counter });
            // A router that lacks the other gateway's stream must not count the tab forever.
            self.remove_tab(scope, session.connection, session.peer, true);
        }
    }

    fn is_registered(&self, connection: ConnectionId, peer: PeerId) -> bool {
        self.tabs.get(&peer).is_some_and(|tab| tab.session.connection == connection)
    }

    fn register_tab(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        peer: PeerId,
        registration: Registration,
    ) {
        let Some(session) = scope.network.get_session(connection) else { return };
        let address = Some(session.remote_ip).filter(|_| self.has_client_addresses);
        if session.role != Role::Tab || registration.inventory.len() > MAX_INVENTORY_LENGTH {
            let reason = format!(
                "a registration needs a tab session and at most {MAX_INVENTORY_LENGTH} packs"
            );
            return scope.network.refuse_connection(connection, &reason);
        }
        if registration.archive_token.is_some_and(|token| self.archive_token != token) {
            let reason = "the archive token does not belong to this cluster";
            return scope.network.refuse_connection(connection, reason);
        }
        if registration.archive_token.is_some() && refuse_retired_archive(scope, connection, peer) {
            return;
        }
        let counter = scope.directory.get_tab(peer).map(|tab| tab.record.counter);
        if let Some(counter) = counter.filter(|counter| *counter >= registration.counter) {
            let reply = GatewayMessage::StaleRegistration { counter };
            return scope.network.send_control(connection, reply);
        }
        let domain = derive_domain(address, peer);
        let held_count = scope
            .directory
            .get_tab(peer)
            .map_or(0, |tab| tab.packs.len() + tab.excluded_packs.len());
        let claimed_bytes = registration.inventory.len().saturating_sub(held_count) * CLAIM_BYTES;
        while claimed_bytes > self.claim_budget.get_inventory_bytes(domain) {
            let reason = "too many packs of this network or router wait for their verification";
            let Some(other) = self.find_displaced_tab(peer, domain, claimed_bytes) else {
                return scope.network.refuse_connection(connection, reason);
            };
            self.remove_tab(scope, other.connection, other.peer, false);
            scope.network.refuse_connection(other.connection, reason);
        }
        self.release_tab(scope, peer);
        if registration.uplink_kbit_s.is_none() && !self.unmeasured_tabs.contains(&peer) {
            self.unmeasured_tabs.push(peer);
        }
        let budget_bytes = self.claim_budget.get_remaining_bytes(domain);
        let (session, key) = (TabSession { peer, connection }, self.placement_key);
        let mut tab = LocalTab::register(scope, session, key, domain, budget_bytes, registration);
        tab.orders.slowdown = self.slowdowns.remove(&peer);
        self.tabs.insert(peer, tab);
        self.update_tab(scope, peer, |_, _| ());
        scope.network.set_monitored(scope.now, connection, true);
    }

    /// Returns the untrusted tab with the largest claim that gives way to an inventory of `peer`.
    fn find_displaced_tab(
        &self,
        peer: PeerId,
        domain: u32,
        claimed_bytes: usize,
    ) -> Option<TabSession> {
        let tabs = self.tabs.values().filter(|tab| {
            !tab.record.is_trusted
                && tab.session.peer != peer
                && tab.inventory.charged_bytes > 0
                && self.claim_budget.is_displaced(tab.record.domain, domain, claimed_bytes)
        });
        tabs.max_by_key(|tab| (tab.inventory.charged_bytes, tab.session.peer))
            .map(|tab| tab.session)
    }

    fn release_tab(&mut self, scope: &mut Scope, peer: PeerId) {
        let Some(mut tab) = self.tabs.remove(&peer) else { return };
        self.claim_budget.replace_charge(tab.record.domain, &mut tab.inventory.charged_bytes, 0);
        self.slowdowns.extend(tab.orders.slowdown.map(|slowdown| (peer, slowdown)));
        tab.orders.release_orders(scope);
        for task in tab.orders.take_finished_tasks() {
            self.placements.remove(&task);
            self.destinations.finish_task(task);
        }
        self.destinations.remove_tab(peer);
        scope.network.set_monitored(scope.now, tab.session.connection, false);
    }

    fn place_replica(
        &mut self,
        scope: &mut Scope,
        coordinator: RouterId,
        placement: Placement,
        destination: Option<Destination>,
    ) {
        let choice = match (self.placements.get(&placement.task), destination) {
            (Some(peer), _) => Ok(*peer),
            (None, Some(destination)) => {
                self.destinations.choose_destination(scope, &self.tabs, &placement, destination)
            }
            (None, None) => Err(PlacementOutcome::Busy),
        };
        match choice {
            Ok(peer) => {
                self.placements.insert(placement.task, peer);
                self.update_tab(scope, peer, |tab, scope| {
                    tab.orders.set_order(scope, coordinator, placement);
                });
            }
            Err(outcome) => send_outcome(scope, coordinator, &placement, outcome),
        }
    }
}

/// Ends the session on `connection`, and returns true, if the operator has retired the archive `peer`.
fn refuse_retired_archive(scope: &mut Scope, connection: ConnectionId, peer: PeerId) -> bool {
    let mut archives = scope.catalog.list_archives().into_iter();
    let is_retired = archives.any(|(key, archive)| archive.is_retired && key.to_peer_id() == peer);
    if is_retired {
        scope.network.refuse_connection(connection, "the operator has retired this archive");
    }
    is_retired
}

/// See [`GatewayMessage::PacksIdentified`].
fn are_packs_own(scope: &Scope, packs: &[PackRef]) -> bool {
    let packs = packs.iter().take(MAX_IDENTIFIED_PACK_COUNT);
    let mut matches = packs
        .filter_map(|pack| Some(scope.catalog.get_pack(pack.serial).to_pack_ref()? == *pack))
        .peekable();
    matches.peek().is_some() && matches.all(|is_match| is_match)
}
