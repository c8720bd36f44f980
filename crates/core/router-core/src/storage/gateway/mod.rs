//! A router's authority over the tabs that registered with it.

mod archive;
mod audit;
mod destination;
mod lease;
mod measurement;
mod moves;
mod orders;
mod probe;
mod reconstruction;
mod registration;
mod scan;

use std::collections::VecDeque;

use blindcast_catalog::Change;
use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, RequestId, Timestamp,
    mesh::{DirectoryUpdate, Exclusion, GatewayLoad, TabRecord, TaskId},
    signal::Source,
    storage::{Connectivity, GatewayMessage, MAX_SLOT_COUNT, ReadError, TabMessage, TabStatus},
};
use rustc_hash::FxHashMap;

use self::{
    archive::Archive,
    audit::{Challenge, Reputation},
    measurement::Measurement,
    orders::Order,
    probe::ForwardedProbe,
    reconstruction::Reconstructions,
};
use super::{
    Scope, directory::create_source, partitions::Partitions, placement::UplinkProfile, pool::Pool,
};
use crate::{RouterConfig, deadlines::DeadlineQueue, derive_archive_token};

/// Quota up to which a tab's claim is believed, so that one tab cannot fake the cluster's capacity.
const MAX_QUOTA_BYTES: u64 = 1 << 40;

type Tabs = FxHashMap<PeerId, LocalTab>;

struct LocalTab {
    connection: ConnectionId,
    /// As last published.
    record: TabRecord,
    registered_at: Timestamp,
    status: TabStatus,
    is_silent: bool,
    /// The previous scan found the tab above its quota.
    has_moving_replicas: bool,
    orders: Vec<Order>,
    /// No order is given before this time, after the tab failed one.
    cooldown_end: Option<Timestamp>,
    failed_order_count: u8,
    /// Until this time only urgent placements may use the space that an eviction has freed.
    reservation_end: Timestamp,
    /// Until this time the end of the session is the result of a redirect, not a departure.
    move_deadline: Timestamp,
    measurement: Measurement,
    reputation: Reputation,
    /// Stored packs that this router's catalog does not know yet.
    unknown_serials: Vec<PackSerial>,
}

impl LocalTab {
    fn accepts_orders(&self) -> bool {
        self.record.is_counted()
            && self.cooldown_end.is_none()
            && self.measurement.is_complete(self.status.connectivity)
    }

    /// Returns the free space less the copies in progress.
    fn get_free_bytes(&self) -> u64 {
        let copies = self.orders.iter().filter(|order| !order.is_written);
        let reserved_bytes: u64 = copies.map(|order| u64::from(order.pack.length)).sum();
        self.status.capacity.free_bytes.min(MAX_QUOTA_BYTES).saturating_sub(reserved_bytes)
    }

    fn get_quota_bytes(&self) -> u64 {
        self.status.quota_bytes.min(MAX_QUOTA_BYTES)
    }

    fn get_slot_count(&self) -> usize {
        self.status.capacity.slot_count.clamp(1, MAX_SLOT_COUNT).into()
    }

    fn count_free_slots(&self) -> usize {
        self.get_slot_count()
            .saturating_sub(self.orders.iter().filter(|order| !order.is_written).count())
    }

    fn find_order(&self, serial: PackSerial) -> Option<&Order> {
        self.orders.iter().find(|order| order.pack.serial == serial)
    }

    fn get_cache_source(&self) -> Option<Source> {
        let is_direct = self.status.connectivity == Connectivity::Direct;
        (is_direct && self.record.is_counted() && self.reputation.is_clean())
            .then(|| create_source(&self.record))
    }
}

pub(super) struct Gateway {
    archive_token: blake3::Hash,
    /// False if unrelated tabs share addresses, as behind a proxy.
    has_client_addresses: bool,
    tabs: Tabs,
    /// Tabs with a free slot: the direct ones, then the relay-only ones.
    pools: [Pool<PeerId>; 2],
    profile: UplinkProfile,
    /// Result of the latest scan.
    load: GatewayLoad,
    mean_pack_length: u32,
    /// The tab that carries out each placement.
    placements: FxHashMap<TaskId, PeerId>,
    relay_order_count: usize,
    pub(super) reconstructions: Reconstructions,
    challenges: FxHashMap<RequestId, Challenge>,
    forwarded_probes: FxHashMap<RequestId, ForwardedProbe>,
    request_deadlines: DeadlineQueue<RequestId>,
    measurement_queue: VecDeque<PeerId>,
    measured_tabs: Vec<PeerId>,
    archives: FxHashMap<PeerId, Archive>,
}

impl Gateway {
    pub(super) fn new(config: &RouterConfig) -> Self {
        Self {
            archive_token: derive_archive_token(&config.cluster_secret).into(),
            has_client_addresses: config.has_address_limits,
            tabs: FxHashMap::default(),
            pools: Default::default(),
            profile: UplinkProfile::default(),
            load: GatewayLoad::default(),
            mean_pack_length: 0,
            placements: FxHashMap::default(),
            relay_order_count: 0,
            reconstructions: Reconstructions::default(),
            challenges: FxHashMap::default(),
            forwarded_probes: FxHashMap::default(),
            request_deadlines: DeadlineQueue::default(),
            measurement_queue: VecDeque::new(),
            measured_tabs: Vec::new(),
            archives: FxHashMap::default(),
        }
    }

    pub(super) fn get_tab_count(&self) -> u64 {
        self.tabs.len() as u64
    }

    pub(super) fn get_order_count(&self) -> u64 {
        self.placements.len() as u64
    }

    pub(super) fn list_cache_tabs(&self) -> impl Iterator<Item = Source> + '_ {
        self.tabs.values().filter_map(LocalTab::get_cache_source)
    }

    pub(super) fn get_cache_tab(&self, peer: PeerId) -> Option<Source> {
        self.tabs.get(&peer)?.get_cache_source()
    }

    pub(super) fn handle_message(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        peer: PeerId,
        message: TabMessage,
    ) {
        if let TabMessage::Register(registration) = message {
            return self.register_tab(scope, connection, peer, *registration);
        }
        let Some(tab) = self.tabs.get_mut(&peer).filter(|tab| tab.connection == connection) else {
            return;
        };
        match message {
            TabMessage::Unregister => self.remove_tab(scope, connection, peer, true),
            TabMessage::ArchiveInventory { serials, manifests, is_last } => {
                self.add_archive_inventory(scope, peer, serials, manifests, is_last);
            }
            TabMessage::Status(status) => tab.status = status,
            TabMessage::Stored { serial, capacity } => {
                tab.status.capacity = capacity;
                self.handle_stored(scope, peer, serial);
            }
            TabMessage::CopyFailed { serial, reason, capacity } => {
                tab.status.capacity = capacity;
                self.handle_copy_failure(scope, peer, serial, reason);
            }
            TabMessage::Dropped { serial, capacity } => {
                tab.status.capacity = capacity;
                self.withdraw_new_replica(peer, serial);
                self.remove_holding(scope, peer, serial);
            }
            TabMessage::CopyProgress { serial, byte_count } => {
                self.record_progress(scope, peer, serial, byte_count);
            }
            TabMessage::Decoding { request, status } => {
                self.reconstructions.record_status(scope.now, peer, request, status)
            }
            TabMessage::Unreadable { serial, error } => {
                let reason = match error {
                    ReadError::Unavailable => Exclusion::Unavailable,
                    ReadError::Corrupt => Exclusion::Corrupt,
                };
                self.exclude_replica(scope, peer, serial, reason);
            }
            TabMessage::Available { serial } => self.restore_replica(scope, peer, serial),
            TabMessage::UplinkEstimated { kbit_s } => self.set_uplink(scope, peer, kbit_s),
            TabMessage::Padding(bytes) => self.handle_padding(scope, peer, bytes.len()),
            TabMessage::Receipt { request, receipt } => {
                self.handle_receipt(scope, peer, request, receipt)
            }
            TabMessage::DeletionNonce { request, nonce } => {
                self.handle_deletion_nonce(scope, peer, request, nonce)
            }
            TabMessage::ManifestStored { root, is_ok } => {
                self.handle_manifest_stored(peer, root, is_ok)
            }
            TabMessage::Register(_) | TabMessage::Report { .. } => {}
        }
        self.refresh_tab(scope, peer);
    }

    pub(super) fn handle_catalog_change(&mut self, scope: &mut Scope, change: &Change) {
        match *change {
            Change::PackRemoved(serial) => self.collect_replicas(scope, serial),
            Change::Reset | Change::ArchivesChanged => self.recheck_inventories(scope),
            _ => {}
        }
        self.update_archives(scope, change);
    }

    /// Discards this gateway's replicas of a removed or retained pack, where that is permitted.
    pub(super) fn collect_replicas(&mut self, scope: &mut Scope, serial: PackSerial) {
        let excluded = scope.directory.list_excluded(serial).map(|(holder, _)| holder);
        let holders = scope.directory.list_holders(serial).chain(excluded).filter(|holder| {
            self.tabs.contains_key(&holder.address.id)
                && scope.permits_deletion(serial, holder.is_archive)
        });
        for peer in holders.map(|holder| holder.address.id).collect::<Vec<_>>() {
            scope.statistics.collected_replica_count += 1;
            self.discard_replica(scope, peer, serial);
        }
    }

    pub(super) fn start_reconstruction(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        allows_sharing: bool,
    ) {
        self.reconstructions.start_stripe(scope, &self.tabs, serial, allows_sharing);
    }

    pub(super) fn handle_tick(&mut self, scope: &mut Scope, partitions: &Partitions) {
        while !scope.network.is_overloaded(scope.now)
            && let Some(request) = self.request_deadlines.pop_expired(scope.now)
        {
            self.expire_challenge(scope, request);
            self.forwarded_probes.remove(&request);
        }
        self.reconstructions.handle_tick(scope, &self.tabs, partitions);
        self.start_measurements(scope);
        self.send_manifests(scope);
    }

    /// Publishes the tab's record if it changed, and updates its entry in the pools.
    fn refresh_tab(&mut self, scope: &mut Scope, peer: PeerId) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let archive = self.archives.get(&peer);
        let record =
            tab.derive_record(archive.is_some_and(|archive| archive.is_inventory_complete));
        let record = TabRecord { nat: scope.network.get_nat(tab.connection), ..record };
        if record != tab.record {
            if record.is_direct != tab.record.is_direct {
                self.pools[usize::from(!tab.record.is_direct)].set(peer, 0);
            }
            tab.record = record;
            scope.publish_update(DirectoryUpdate::SetRecord(Box::new(record)));
        }
        let is_open = tab.accepts_orders() && tab.count_free_slots() > 0;
        self.pools[usize::from(!record.is_direct)]
            .set(peer, if is_open { tab.get_free_bytes() } else { 0 });
    }

    fn send_to_tab(&self, scope: &mut Scope, peer: PeerId, message: GatewayMessage) {
        if let Some(tab) = self.tabs.get(&peer) {
            scope.network.send_control(tab.connection, message);
        }
    }

    /// Has a tab of this gateway delete a pack whose deletion the catalog has logged.
    fn discard_replica(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        self.send_to_tab(scope, peer, GatewayMessage::Discard { serial });
        self.remove_holding(scope, peer, serial);
    }

    fn remove_holding(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        let directory = &scope.directory;
        if self.tabs.contains_key(&peer)
            && (directory.is_holder(peer, serial)
                || directory.get_exclusion(peer, serial).is_some())
        {
            scope.publish_update(DirectoryUpdate::Remove { tab: peer, serial });
        }
    }
}
