//! Dispatches inputs to the coordinator, the gateway and the audits.

use std::{task::Poll, time::Duration};

use blindcast_catalog::{CatalogView, Change, PackStatus};
use blindcast_format::{PackRef, PackSerial, PeerId, PublicKey};
use blindcast_protocol::{
    ConnectionId, PeerAddress, RouterId, Timestamp,
    mesh::{
        Batch, DirectoryUpdate, Exclusion, GatewayLoad, GatewayRequest, RouterRequest, SerialMask,
        TabRecord,
    },
    owner::{Holders, RequestError},
    signal::Source,
    storage::{REPLICA_COUNT, TabMessage},
    transfer::TransferMessage,
};
use blindcast_router_audit::Deletions;
use blindcast_router_directory::{
    ArchivePacks, CapacityStatistics, Directory, FAILOVER_GRACE_PERIOD, HealthStatistics,
    PackHealth, PackState, Partitions, RepairStatistics, Replication, SCAN_INTERVAL, Scope,
    SourceDirectory, Synchronization, TabCounts, is_backing,
};
use blindcast_router_membership::{Network, NetworkEvent, RouterConfig, Sender};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    capacity::Capacity,
    confirmation::{ConfirmationId, ConfirmationResult, Confirmations},
    coordinator::Coordinator,
    eviction::Evictor,
    gateway::Gateway,
};

/// Sum of the holders' uplinks below which viewers also play from archives
/// (journal/archive-tier.md).
const MIN_PLAYBACK_KBIT_S: u64 = 24_000;

/// The work of one step on changed packs and scans, in units of about
/// 0.3 µs. A replica of a snapshot takes a quarter of a unit (journal/core-thread-slices.md).
const SLICE_BUDGET: usize = 4096;

/// Time from a step that has spent its budget until the work continues, on an idle and on a
/// saturated core thread. Between the two it is `INPUT_DELAY_FACTOR` times the inputs' delay.
const SLICE_INTERVALS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(100)];
const INPUT_DELAY_FACTOR: u32 = 8;

pub struct Environment<'a> {
    pub now: Timestamp,
    pub network: &'a mut Network,
    pub catalog: &'a dyn CatalogView,
}

/// State that all roles use.
struct Shared {
    directory: Directory,
    partitions: Partitions,
    replication: Replication,
    random: StdRng,
    statistics: RepairStatistics,
}

impl Shared {
    fn create_scope<'a>(&'a mut self, environment: &'a mut Environment) -> Scope<'a> {
        let Self { partitions, directory, replication, random, statistics } = self;
        let (now, network, catalog) =
            (environment.now, &mut *environment.network, environment.catalog);
        Scope { now, partitions, network, catalog, directory, replication, random, statistics }
    }
}

pub struct Storage {
    shared: Shared,
    gateway: Gateway,
    coordinator: Coordinator,
    synchronization: Synchronization,
    confirmations: Confirmations,
    deletions: Deletions,
    evictor: Evictor,
    capacity: Capacity,
    next_scan: Timestamp,
    next_slice: Timestamp,
    /// The longest time for which an input has waited since `next_slice` was set.
    input_delay: Duration,
}

impl Storage {
    pub fn new(config: &RouterConfig, catalog: &dyn CatalogView, now: Timestamp) -> Self {
        let mut directory = Directory::new(config);
        directory.load_pack_states(list_pack_states(catalog));
        load_leased_lengths(&mut directory, catalog);
        Self {
            shared: Shared {
                directory,
                partitions: Partitions::default(),
                replication: Replication::new(config.id),
                random: StdRng::from_seed(config.derive_seed(&format!("storage {}", now.0))),
                statistics: RepairStatistics::default(),
            },
            gateway: Gateway::new(config),
            coordinator: Coordinator::default(),
            synchronization: Synchronization::new(now),
            confirmations: Confirmations::default(),
            deletions: Deletions::new(config),
            evictor: Evictor::default(),
            capacity: Capacity::default(),
            next_scan: now,
            next_slice: now,
            input_delay: Duration::ZERO,
        }
    }

    /// Like [`Self::get_pack_health`], but a pack without a counted replica has one if a counted
    /// tab's replica is excluded for a reason other than damage.
    pub fn get_readable_health(&self, serial: PackSerial) -> PackHealth {
        let health = self.get_pack_health(serial);
        let is_readable = health.replica_count == 0
            && self.shared.directory.list_excluded(serial).any(|(holder, reason)| {
                holder.is_counted() && (reason.is_extra() || reason == Exclusion::OverQuota)
            });
        PackHealth { replica_count: health.replica_count + u8::from(is_readable), ..health }
    }

    /// Like [`Self::get_readable_health`], but a pack also has a replica if it has corrupt ones
    /// whose joint repair has not failed.
    pub fn get_repaired_health(&self, serial: PackSerial) -> PackHealth {
        let health = self.get_readable_health(serial);
        let is_repairable = self.shared.directory.has_untried_replicas(serial);
        PackHealth { replica_count: health.replica_count.max(is_repairable.into()), ..health }
    }

    pub fn get_pack_health(&self, serial: PackSerial) -> PackHealth {
        self.shared.directory.get_pack(serial).health
    }

    /// Returns whether any node claims a copy of the pack, counted or not.
    pub fn has_copy(&self, serial: PackSerial) -> bool {
        self.shared.directory.has_copy(serial)
    }

    /// Like [`Self::has_copy`], but false if all copies are corrupt and their repair has failed.
    pub fn has_restorable_copy(&self, serial: PackSerial) -> bool {
        self.shared.directory.has_restorable_copy(serial)
    }

    /// Returns the counted holders.
    pub fn get_holders(&self, serial: PackSerial) -> Vec<PeerId> {
        self.shared.directory.list_counted(serial).map(|record| record.address.id).collect()
    }

    /// Returns the address of every tab of the directory.
    pub fn list_tab_addresses(&self) -> impl Iterator<Item = PeerAddress> {
        self.shared.directory.list_tabs().map(|tab| tab.record.address)
    }

    /// Returns the connections and addresses of this gateway's tabs that may move to another.
    pub fn list_idle_tabs(&self) -> impl Iterator<Item = (ConnectionId, PeerAddress)> {
        self.gateway.list_idle_tabs()
    }

    pub fn prepare_move(&mut self, environment: &mut Environment, peer: PeerId) {
        let scope = &mut self.shared.create_scope(environment);
        self.gateway.update_tab(scope, peer, |tab, scope| tab.prepare_move(scope));
    }

    /// Visits every tab of the directory.
    pub fn get_tab_counts(&self) -> TabCounts {
        TabCounts {
            local_count: self.gateway.count_local_tabs(),
            ..self.shared.directory.count_tabs(self.capacity.are_archives_online)
        }
    }

    /// Counts the archive's packs among `serials`. Returns `None` unless it is online and has listed its packs.
    /// Only the copies of `enrolled` archives count, because a retired one leaves the directory later.
    pub fn count_archive_packs(
        &self,
        key: PublicKey,
        enrolled: &[PeerId],
        serials: &[SerialMask],
    ) -> Option<ArchivePacks> {
        let directory = &self.shared.directory;
        let node = directory.get_tab(key.to_peer_id())?;
        let is_kept = |serial: &PackSerial| {
            matches!(directory.get_pack(*serial).state, PackState::Saved | PackState::Retained)
        };
        let is_other_copy = |holder: &TabRecord| {
            holder.is_reliable()
                && holder.address.id != node.record.address.id
                && (!holder.is_archive || enrolled.contains(&holder.address.id))
        };
        let mut counts = ArchivePacks { key, pack_count: 0, sole_copy_count: 0 };
        for serial in serials.iter().flat_map(|mask| mask.list_serials()).filter(is_kept) {
            let is_whole = node.packs.contains(&serial);
            counts.pack_count += u64::from(is_whole);
            counts.sole_copy_count += u64::from(
                (is_whole || node.excluded_packs.contains_key(&serial))
                    && !directory.list_holders(serial).any(is_other_copy),
            );
        }
        (node.record.is_responsive && node.record.receive_limit > 0).then_some(counts)
    }

    /// Returns a superset of the serials of all packs.
    pub fn list_serials(&self) -> Vec<SerialMask> {
        self.shared.directory.get_packs().list_masks().collect()
    }

    pub fn get_health(&self) -> HealthStatistics {
        let packs = self.shared.directory.get_packs();
        let totals = packs.get_totals(PackState::Saved);
        let counts = totals.counts_by_replica_count;
        HealthStatistics {
            pack_count: counts.iter().sum(),
            unsaved_pack_count: packs
                .get_totals(PackState::Unsaved)
                .counts_by_replica_count
                .iter()
                .sum(),
            pack_counts_by_replica_count: counts,
            under_replicated_pack_count: totals.under_replicated_count,
            unavailable_pack_count: counts[0],
            shared_domain_pack_count: totals.shared_domain_count,
            backlog_replica_count: totals.missing_replica_count,
        }
    }

    /// Returns figures that are at most one tick old, from loads that are at most a second old.
    pub fn get_capacity(&self) -> CapacityStatistics {
        self.capacity.statistics
    }

    /// Returns the total length of the catalog's packs up to which uploads are admitted.
    pub fn get_max_total_bytes(&self) -> u64 {
        self.capacity.max_total_bytes
    }

    /// Returns whether a shortage of tabs or space is real, and not an effect of failed routers or stores.
    pub fn is_view_complete(&self, now: Timestamp) -> bool {
        // Tabs whose stores fail reads return when they pass challenges again.
        let tabs = self.get_tab_counts();
        self.synchronization.is_view_complete(now)
            && tabs.probation_count + tabs.unverified_count <= tabs.counted_count
    }

    /// Returns whether the directory has every replica that a gateway counted before `time`. The
    /// caller repeats the call with the same `time` while the result is `Pending`.
    ///
    /// The directory and the catalog arrive on separate connections, so either can be ahead.
    pub fn poll_directory_barrier(
        &mut self,
        now: Timestamp,
        network: &Network,
        time: Timestamp,
    ) -> Poll<bool> {
        if !self.synchronization.is_view_complete(now)
            || network.routers.is_healthy_router_missing()
        {
            return Poll::Ready(false);
        }
        // An archive takes no copy until it has listed its packs.
        let is_listing = |archive: &TabRecord| archive.is_reliable() && archive.receive_limit == 0;
        let mut has_passed = !self.shared.directory.list_archives().any(is_listing);
        for router in network.routers.list_live_routers() {
            has_passed &= self.shared.replication.poll_barrier(now, router, time);
        }
        if has_passed || now - time >= FAILOVER_GRACE_PERIOD {
            Poll::Ready(has_passed)
        } else {
            Poll::Pending
        }
    }

    /// Returns an enrolled archive whose copies do not count.
    pub fn find_offline_archive(&self, catalog: &dyn CatalogView) -> Option<PublicKey> {
        let is_offline = |key: &PublicKey| {
            let node = self.shared.directory.get_tab(key.to_peer_id());
            node.is_none_or(|node| !node.record.is_reliable())
        };
        let enrolled = catalog.list_archives().into_iter().filter(|(_, record)| !record.is_retired);
        enrolled.map(|(key, _)| key).find(is_offline)
    }

    /// Returns the error for an upload that does not fit, which names what prevents an eviction.
    pub fn explain_shortage(&self, catalog: &dyn CatalogView) -> RequestError {
        let online_count = self.get_tab_counts().counted_count;
        if online_count < REPLICA_COUNT as u64 {
            return RequestError::TooFewTabs { online_count };
        }
        let lacks_approval = || {
            let archives = self.shared.directory.list_archives();
            let counts = Vec::from_iter(archives.map(|archive| archive.approved_copy_count));
            counts.len() >= 2 && !is_backing(counts)
        };
        if self.capacity.is_deficit_temporary {
            return RequestError::Unavailable("the space depends on tabs that are silent".into());
        }
        match self.find_offline_archive(catalog) {
            Some(key) => RequestError::NotArchived(format!(
                "the tabs are full, and evict too little while archive {key} is offline; start it, \
                 or run `blindcast archives retire` if it is lost"
            )),
            None if !self.capacity.has_single_archive => RequestError::NoSpace,
            None if lacks_approval() => RequestError::NoSpaceWithUnapprovedArchive,
            None => RequestError::NoSpaceWithSingleArchive,
        }
    }

    pub fn get_repair_statistics(&self) -> RepairStatistics {
        let visit_lengths_s = self.gateway.estimate_visit_lengths_s();
        RepairStatistics {
            mean_visit_s: visit_lengths_s.map(|[mean_s, _]| mean_s),
            median_visit_s: visit_lengths_s.map(|[_, median_s]| median_s),
            is_coordinating: self.synchronization.allows_repair(),
            task_count: self.coordinator.get_task_count(),
            active_copy_count: self.gateway.get_order_count(),
            unknown_replica_count: self.gateway.count_unknown_replicas(),
            ..self.shared.statistics
        }
    }

    pub fn confirm_pack(
        &mut self,
        environment: &mut Environment,
        pack: PackRef,
        uploader: Option<Source>,
        nonce: Option<[u8; 16]>,
        holders: Holders,
    ) -> ConfirmationId {
        let scope = &mut self.shared.create_scope(environment);
        self.confirmations.start(scope, pack, uploader, nonce, holders)
    }

    pub fn cancel_confirmation(&mut self, id: ConfirmationId) {
        self.confirmations.cancel(id);
    }

    pub fn poll_confirmation(&mut self) -> Option<(ConfirmationId, ConfirmationResult)> {
        self.confirmations.poll_result()
    }

    /// Returns a confirmation whose archive has stored other packs since its previous report.
    pub fn poll_confirmation_progress(&mut self) -> Option<ConfirmationId> {
        self.confirmations.progress_reports.pop()
    }

    pub fn handle_tab_message(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        peer: PeerId,
        message: TabMessage,
    ) {
        match message {
            TabMessage::Report { peer, serial } => self.report_source(peer, serial),
            message => {
                let scope = &mut self.shared.create_scope(environment);
                self.gateway.handle_message(scope, connection, peer, message);
            }
        }
    }

    pub fn is_challenge_reply(
        &self,
        connection: ConnectionId,
        peer: PeerId,
        message: &TransferMessage,
    ) -> bool {
        self.gateway
            .get_tabs()
            .get(&peer)
            .is_some_and(|tab| tab.is_challenge_reply(connection, message))
    }

    pub fn handle_challenge_reply(
        &mut self,
        environment: &mut Environment,
        peer: PeerId,
        message: TransferMessage,
    ) {
        let scope = &mut self.shared.create_scope(environment);
        self.gateway
            .update_tab(scope, peer, |tab, scope| tab.handle_challenge_reply(scope, message));
    }

    pub fn handle_batch(&mut self, environment: &mut Environment, from: RouterId, batch: Batch) {
        let scope = &mut self.shared.create_scope(environment);
        if !scope.replication.accept_batch(from, &batch) {
            tracing::warn!(router = from.0, batch.sequence, "directory batch is out of sequence");
            let connection = scope.network.routers.get_mesh_connection(from);
            return connection
                .into_iter()
                .for_each(|connection| scope.network.close_connection(connection));
        }
        for update in batch.updates.iter() {
            scope.directory.apply_update(scope.now, from, update);
            if let DirectoryUpdate::Register { record, .. } = update {
                self.gateway.release_superseded_tab(scope, record);
                if let Some(newer) = scope.directory.find_newer_record(record) {
                    let (tab, counter) = (record.address.id, newer.counter);
                    scope.send_request(from, GatewayRequest::StaleRegistration { tab, counter });
                }
            }
        }
        self.synchronization.update_readiness(scope);
        for request in batch.requests {
            self.handle_request(environment, from, request);
        }
    }

    pub fn handle_network_event(&mut self, environment: &mut Environment, event: NetworkEvent) {
        let scope = &mut self.shared.create_scope(environment);
        match event {
            NetworkEvent::ConnectionClosed { connection, sender: Sender::Peer(peer) } => {
                let is_moving = self.synchronization.are_tabs_moving(scope);
                self.gateway.remove_tab(scope, connection, peer, is_moving);
            }
            NetworkEvent::FailoverAnnounced { connection, peer } => {
                self.gateway.remove_tab(scope, connection, peer, true);
            }
            NetworkEvent::SilenceChanged { connection, is_silent } => {
                self.gateway.set_silent(scope, connection, is_silent);
            }
            NetworkEvent::MeshOpened { router } => {
                // The router's snapshot attaches the tabs that it still has.
                scope.directory.detach_gateway(scope.now, router);
                let tabs = self.gateway.get_tabs().keys().copied().collect();
                scope.replication.open_stream(
                    scope.now,
                    scope.network,
                    scope.directory,
                    router,
                    tabs,
                );
            }
            NetworkEvent::ConnectionClosed { sender: Sender::Router(router), .. } => {
                scope.directory.detach_gateway(scope.now, router);
                scope.replication.close_stream(router);
                self.coordinator.restart_tasks(scope, |gateway| gateway == router);
            }
            NetworkEvent::RoutersChanged => {
                self.synchronization.handle_routers_changed(scope);
                let (own_id, routers) =
                    (scope.network.get_router_id(), scope.network.routers.list_active_routers());
                if self.shared.partitions.assign(own_id, routers) {
                    self.coordinator.request_scan();
                }
                let live_routers: Vec<_> =
                    environment.network.routers.list_live_routers().collect();
                let scope = &mut self.shared.create_scope(environment);
                self.coordinator.restart_tasks(scope, |gateway| !live_routers.contains(&gateway));
            }
        }
    }

    pub fn handle_catalog_change(&mut self, environment: &mut Environment, change: &Change) {
        let scope = &mut self.shared.create_scope(environment);
        match *change {
            Change::PackAdded(pack) => {
                let (serial, state) = get_pack_state((pack.pack.serial, pack.is_saved));
                scope.directory.set_pack_state(serial, state);
                scope.directory.set_pack_length(serial, pack.pack.length);
            }
            Change::PackSaved(serial) => scope.directory.set_pack_state(serial, PackState::Saved),
            Change::PackRetained(serial) => {
                scope.directory.set_pack_state(serial, PackState::Retained)
            }
            Change::PackRemoved(serial) => {
                scope.directory.set_pack_state(serial, PackState::Absent)
            }
            Change::Reset => {
                scope.directory.load_pack_states(list_pack_states(scope.catalog));
                load_leased_lengths(scope.directory, scope.catalog);
                self.capacity.lost_packs = None;
            }
            _ => {}
        }
        self.gateway.handle_catalog_change(scope, change);
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let scope = &mut self.shared.create_scope(environment);
        self.synchronization.handle_tick(scope);
        self.gateway.handle_tick(scope);
        let is_scan_due = scope.now >= self.next_scan;
        if is_scan_due {
            self.next_scan = scope.now + SCAN_INTERVAL;
            self.gateway.scan_tabs(scope, self.capacity.create_model(&self.deletions));
        }
        let load = self.gateway.compute_load(scope);
        let is_established = self.synchronization.is_established();
        scope.replication.set_own_load(GatewayLoad { is_established, ..load });
        self.capacity.load_pack_lengths(scope);
        self.capacity.update(scope, self.synchronization.is_view_complete(scope.now));
        let allows_repair = self.synchronization.allows_repair();
        self.coordinator.handle_tick(scope, allows_repair, &self.capacity);
        self.confirmations.handle_tick(scope);
        self.deletions.handle_tick(scope);
        if allows_repair {
            self.deletions.delete_retained(scope, &mut self.coordinator.retained);
        }
        if allows_repair && is_scan_due {
            let tab_count = scope.list_loads().map(|load| load.tab_count).sum();
            let returned_count = scope.list_loads().map(|load| load.returned_tab_count).sum();
            scope.directory.update_return_ratio(tab_count, returned_count);
            let (coordinator, deletions) = (&mut self.coordinator, &mut self.deletions);
            let count = deletions.clean_up(scope, coordinator.list_cleanups(scope.directory));
            self.evictor.evict_replicas(scope, coordinator, &self.capacity, deletions, count);
        }
    }

    /// Returns whether the caller must start a read barrier, and pass its result to `handle_barrier`.
    pub fn poll_barrier_request(&mut self) -> bool {
        self.deletions.poll_barrier_request()
    }

    pub fn handle_barrier(&mut self, environment: &mut Environment, has_passed: bool) {
        self.deletions.handle_barrier(&mut self.shared.create_scope(environment), has_passed);
    }

    /// Takes the time for which the latest input has waited for the core thread.
    pub fn set_input_delay(&mut self, delay: Duration) {
        self.input_delay = self.input_delay.max(delay);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let Shared { directory, replication, .. } = &self.shared;
        let has_backlog = directory.has_changes()
            || replication.has_unsent_snapshot()
            || self.coordinator.is_scanning();
        replication.poll_timeout().into_iter().chain(has_backlog.then_some(self.next_slice)).min()
    }

    /// Lets the roles react to each other's requests and to directory changes, then flushes if due.
    /// What exceeds `SLICE_BUDGET` is left for later steps.
    pub fn process_pending(&mut self, environment: &mut Environment) {
        let (now, own_id) = (environment.now, environment.network.get_router_id());
        let is_slice_due = now >= self.next_slice;
        let [mut budget, mut snapshot_budget] =
            [1, 4].map(|factor| factor * SLICE_BUDGET * usize::from(is_slice_due));
        let Shared { directory, replication, .. } = &mut self.shared;
        while snapshot_budget > 0 && replication.has_unsent_snapshot() {
            replication.continue_snapshot(
                now,
                environment.network,
                directory,
                &mut snapshot_budget,
            );
        }
        loop {
            while let Some(request) = self.shared.replication.poll_local_request() {
                self.handle_request(environment, own_id, request);
            }
            self.handle_changed_packs(environment, &mut budget);
            if !self.shared.replication.has_local_request() {
                break;
            }
        }
        if is_slice_due && budget.min(snapshot_budget) == 0 {
            let [min_interval, max_interval] = SLICE_INTERVALS;
            let interval = std::mem::take(&mut self.input_delay).saturating_mul(INPUT_DELAY_FACTOR);
            self.next_slice = now + interval.clamp(min_interval, max_interval);
        }
        let replication = &mut self.shared.replication;
        if replication.poll_timeout().is_some_and(|deadline| deadline <= now) {
            replication.flush(now, environment.network);
        }
    }

    fn handle_changed_packs(&mut self, environment: &mut Environment, budget: &mut usize) {
        let scope = &mut self.shared.create_scope(environment);
        while let Some(mask) = scope.directory.take_changed_packs(budget) {
            for serial in mask.list_serials() {
                if scope.directory.get_pack(serial).state == PackState::Absent {
                    self.gateway.collect_replicas(scope, serial);
                }
                self.coordinator.evaluate_within(scope, serial, budget);
                self.confirmations.handle_pack_changed(scope, serial);
                if let Some(lost_packs) = &mut self.capacity.lost_packs {
                    lost_packs.handle_pack_changed(scope.directory, serial);
                }
            }
        }
        self.coordinator.continue_scan(scope, budget);
    }

    fn handle_request(
        &mut self,
        environment: &mut Environment,
        from: RouterId,
        request: RouterRequest,
    ) {
        let scope = &mut self.shared.create_scope(environment);
        match request {
            RouterRequest::Offer { serial, offer } => {
                self.coordinator.add_offer(scope, from, serial, offer)
            }
            RouterRequest::BlockRepairFailed { serial, holders } => {
                self.coordinator.handle_block_repair_failure(scope, from, serial, holders)
            }
            RouterRequest::Placed { task, request, outcome } => {
                self.coordinator.handle_outcome(scope, task, request, outcome)
            }
            RouterRequest::Evidence { request, evidence } => {
                self.deletions.handle_evidence(scope, request, &evidence);
                self.confirmations.handle_evidence(scope, request, evidence);
            }
            RouterRequest::Barrier { time } => {
                scope.send_request(from, RouterRequest::BarrierPassed { time })
            }
            RouterRequest::BarrierPassed { time } => scope.replication.record_barrier(from, time),
            RouterRequest::Gateway(request) => self.gateway.handle_request(scope, from, request),
        }
    }
}

impl SourceDirectory for Storage {
    fn get_sources(&self, serial: PackSerial) -> Vec<Source> {
        self.shared.directory.get_sources(serial, MIN_PLAYBACK_KBIT_S, self.next_scan.0)
    }

    fn is_intact_archive(&self, peer: PeerId, serial: PackSerial) -> bool {
        self.shared.directory.get_tab(peer).is_some_and(|tab| {
            tab.record.is_archive && tab.record.is_reliable() && tab.packs.contains(&serial)
        })
    }

    fn list_cache_tabs(&self) -> Box<dyn Iterator<Item = Source> + '_> {
        Box::new(self.gateway.get_tabs().values().filter_map(|tab| tab.get_cache_source()))
    }

    fn get_cache_tab(&self, peer: PeerId) -> Option<Source> {
        self.gateway.get_tabs().get(&peer)?.get_cache_source()
    }

    fn is_unresponsive(&self, peer: PeerId) -> bool {
        self.gateway.get_tabs().get(&peer).is_some_and(|tab| !tab.is_responsive())
    }

    fn record_demand(&mut self, serial: PackSerial, byte_count: u64) {
        self.shared.directory.popularity.record_request(serial, byte_count);
    }

    fn report_source(&mut self, peer: PeerId, serial: PackSerial) {
        if let Some(tab) = self.shared.directory.get_tab(peer) {
            let request = GatewayRequest::Audit { tab: peer, serial };
            self.shared.replication.send_request(tab.record.address.gateway, request.into());
        }
    }
}

fn list_pack_states(catalog: &dyn CatalogView) -> impl Iterator<Item = (PackSerial, PackState)> {
    let live = catalog.get_live_serials().into_states().map(get_pack_state);
    let retained = catalog.list_retained_serials().into_iter();
    live.chain(retained.map(|serial| (serial, PackState::Retained)))
}

fn load_leased_lengths(directory: &mut Directory, catalog: &dyn CatalogView) {
    for serial in catalog.list_leased_serials().unwrap_or_default() {
        if let PackStatus::Live(live) = catalog.get_pack(serial) {
            directory.set_pack_length(serial, live.pack.length);
        }
    }
}

fn get_pack_state((serial, is_saved): (PackSerial, bool)) -> (PackSerial, PackState) {
    (serial, if is_saved { PackState::Saved } else { PackState::Unsaved })
}
