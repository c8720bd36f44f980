//! Dispatch of inputs and timers to the parts of a router.

use std::{sync::Arc, task::Poll, time::Duration};

use blindcast_catalog::{CatalogView, Change, Outcome, Rejection};
use blindcast_format::{MerkleRoot, PackSerial};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, Timestamp,
    mesh::{CatalogProgress, MeshMessage, SerialMask},
    session::{AccessDenial, Checkpoint, SessionMessage},
    storage::StorageMessage,
    time::WallTime,
};
use blindcast_router_delivery::{
    BarrierId, Context as DeliveryContext, Delivery, DeliveryStatistics,
};
use blindcast_router_directory::{
    ArchivePacks, CapacityStatistics, HealthStatistics, PackHealth, RepairStatistics,
    SourceDirectory, TabCounts,
};
use blindcast_router_membership::{
    CatalogFreshness, Network, NetworkEvent, NetworkStatistics, RouterConfig, Sender,
};
use blindcast_router_repair::{Environment, Storage};
use serde::{Deserialize, Serialize};

use crate::{
    context::{CatalogRequests, CatalogToken, Component, Context, RouterEvent},
    deferral::Deferral,
    job::{Completion, JobResult},
    owner::{Owner, ReservationKey},
    rebalancing::Rebalancer,
};

/// Period of heartbeats, liveness checks and repair dispatch.
const TICK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RouterStatistics {
    pub network: NetworkStatistics,
    pub tabs: TabCounts,
    pub health: HealthStatistics,
    pub capacity: CapacityStatistics,
    pub repair: RepairStatistics,
    pub delivery: DeliveryStatistics,
    /// See [`RouterConfig::requires_archive`].
    pub is_archive_required: bool,
}

/// See [`Node`] for the polling order.
pub struct Router {
    shared: Shared,
    deferral: Deferral,
    delivery: Delivery,
    owner: Owner,
    rebalancer: Rebalancer,
    next_tick: Timestamp,
}

/// The parts that a [`Context`] borrows.
struct Shared {
    network: Network,
    storage: Storage,
    catalog: Arc<dyn CatalogView>,
    catalog_requests: CatalogRequests,
    reservation_key: ReservationKey,
    /// Until the driver sets it, every ticket that can expire is refused.
    wall_time: WallTime,
    requires_archive: bool,
}

impl Shared {
    fn create_context(&mut self, now: Timestamp, component: Component) -> Context<'_> {
        Context {
            now,
            wall_time: self.wall_time,
            network: &mut self.network,
            catalog: &*self.catalog,
            storage: &mut self.storage,
            catalog_requests: &mut self.catalog_requests,
            component,
            reservation_key: self.reservation_key,
            requires_archive: self.requires_archive,
        }
    }

    fn create_delivery_context(&mut self, now: Timestamp) -> DeliveryContext<'_> {
        DeliveryContext {
            now,
            wall_time: self.wall_time,
            network: &mut self.network,
            directory: &mut self.storage,
            catalog: &*self.catalog,
            catalog_client: &mut self.catalog_requests,
        }
    }

    fn borrow_storage(&mut self, now: Timestamp) -> (&mut Storage, Environment<'_>) {
        (
            &mut self.storage,
            Environment { now, network: &mut self.network, catalog: &*self.catalog },
        )
    }
}

impl Router {
    pub fn new(config: RouterConfig, catalog: Arc<dyn CatalogView>, now: Timestamp) -> Self {
        let mut network = Network::new(&config, now);
        network.load_routers(now, &*catalog);
        let storage = Storage::new(&config, &*catalog, now);
        Self {
            shared: Shared {
                network,
                storage,
                catalog,
                catalog_requests: Default::default(),
                reservation_key: ReservationKey::derive(&config.cluster_secret),
                wall_time: WallTime::MAX,
                requires_archive: config.requires_archive,
            },
            deferral: Deferral::default(),
            delivery: Delivery::new(&config),
            owner: Owner::default(),
            rebalancer: Rebalancer::new(&config, now),
            next_tick: now,
        }
    }

    /// Answers a [`RouterEvent`]. Call it after `handle_catalog_changes` for the same entry.
    pub fn handle_catalog_result(
        &mut self,
        now: Timestamp,
        token: CatalogToken,
        result: Result<Outcome, Rejection>,
    ) {
        let context = &mut self.shared.create_context(now, token.component);
        match token.component {
            Component::Delivery => {
                let context = &mut self.shared.create_delivery_context(now);
                self.delivery.handle_barrier(context, BarrierId(token.number), result.is_ok());
            }
            Component::Owner => self.owner.handle_catalog_result(context, token, result),
            Component::Storage => {
                let (storage, mut environment) = self.shared.borrow_storage(now);
                storage.handle_barrier(&mut environment, result.is_ok());
            }
            Component::Registration => _ = context.catalog_requests.registrations.remove(&token),
        }
        self.process_pending(now);
    }

    pub fn handle_job_result(&mut self, now: Timestamp, JobResult(completion): JobResult) {
        match completion {
            Completion::RevisionLoaded(root, _revision) => {
                for (connection, message) in self.deferral.release(root) {
                    if let Some(sender) = self.shared.network.get_sender(connection) {
                        self.deliver(now, connection, sender, message, Some(root));
                    }
                }
            }
            Completion::Owner(result) => {
                let context = &mut self.shared.create_context(now, Component::Owner);
                self.owner.handle_job_result(context, result);
            }
        }
        self.process_pending(now);
    }

    /// Reports the effects of applied entries, in log order.
    pub fn handle_catalog_changes(&mut self, now: Timestamp, changes: &[Change]) {
        for change in changes {
            if matches!(change, Change::RoutersChanged | Change::Reset) {
                self.shared.network.load_routers(now, &*self.shared.catalog);
            }
            let (storage, mut environment) = self.shared.borrow_storage(now);
            storage.handle_catalog_change(&mut environment, change);
        }
        if changes.contains(&Change::CheckpointChanged) {
            self.shared.network.update_checkpoints(&*self.shared.catalog);
        }
        self.process_pending(now);
    }

    /// A new router takes its catalog as current. A host that cannot prove that calls this method
    /// before the first input, and again whenever it learns more.
    pub fn set_catalog_freshness(&mut self, now: Timestamp, freshness: CatalogFreshness) {
        self.shared.network.set_catalog_freshness(now, freshness);
        self.process_pending(now);
    }

    /// Returns whether a tab has presented a checkpoint that the catalog lacks.
    pub fn lacks_checkpoint(&self) -> bool {
        self.shared.network.routers.lacks_checkpoint()
    }

    /// Gives up that checkpoint on this router, and returns it for `Command::DiscardCheckpoint`.
    pub fn discard_missing_checkpoint(&mut self) -> Option<Checkpoint> {
        self.shared.network.discard_missing_checkpoint()
    }

    /// Reports that the machine was suspended for `duration`, which `now` does not include.
    pub fn record_sleep(&mut self, now: Timestamp, duration: Duration) {
        self.shared.network.issuer.record_sleep(now, duration);
    }

    /// Ends and refuses all sessions, as a catalog that no longer lists this router does.
    pub fn handle_removal(&mut self, now: Timestamp) {
        self.shared.network.set_removed(now, true);
        self.process_pending(now);
    }

    /// A router that stays behind a live one neither coordinates repair nor keeps its peers.
    pub fn set_catalog_progress(&mut self, progress: CatalogProgress) {
        self.shared.network.routers.set_catalog_progress(progress);
    }

    /// Tells peers to move to other routers, and hands repair coordination to them.
    pub fn start_drain(&mut self, now: Timestamp) {
        self.shared.network.start_drain(now);
        self.process_pending(now);
    }

    /// While `has_fault`, the router keeps serving, but peers prefer any router without a fault.
    pub fn set_machine_fault(&mut self, now: Timestamp, has_fault: bool) {
        self.shared.network.set_machine_fault(now, has_fault);
        self.process_pending(now);
    }

    /// Returns why peers should use other routers, unless this one is ready.
    pub fn describe_unreadiness(&self) -> Option<&'static str> {
        let network = &self.shared.network;
        let degradation = "draining, synchronizing its directory, or cut off from most routers";
        let lag = "cut off from the leader that other routers follow, or behind its log";
        (network.routers.get_catalog_freshness().describe_refusal())
            .or(network.routers.is_catalog_behind().then_some(lag))
            .or(network.routers.is_degraded().then_some(degradation))
    }

    /// Returns whether a tab has relayed the revocation of the operator token with `digest`, and
    /// the local catalog has not applied it.
    pub fn has_relayed_token_revocation(&self, digest: [u8; 32]) -> bool {
        self.shared.network.denials.is_unapplied(&*self.shared.catalog, AccessDenial::Token(digest))
    }

    /// Adds demand for a pack, as if viewers had requested `byte_count` bytes of it.
    pub fn record_demand(&mut self, serial: PackSerial, byte_count: u64) {
        self.shared.storage.record_demand(serial, byte_count);
    }

    pub fn get_pack_health(&self, serial: PackSerial) -> PackHealth {
        self.shared.storage.get_pack_health(serial)
    }

    /// Returns the health from which a title's state is derived: it includes an intact replica
    /// that does not count, if the pack has no other.
    pub fn get_readable_health(&self, serial: PackSerial) -> PackHealth {
        self.shared.storage.get_readable_health(serial)
    }

    /// Like `get_readable_health`, but also includes a corrupt replica whose repair has not failed.
    pub fn get_repaired_health(&self, serial: PackSerial) -> PackHealth {
        self.shared.storage.get_repaired_health(serial)
    }

    /// Returns whether `get_pack_health` reflects every replica that a gateway counted before
    /// `time`. The caller repeats the call with the same `time` while the result is `Pending`.
    pub fn poll_directory_barrier(&mut self, now: Timestamp, time: Timestamp) -> Poll<bool> {
        self.shared.storage.poll_directory_barrier(now, &self.shared.network, time)
    }

    /// Returns a superset of the serials of all packs.
    pub fn list_serials(&self) -> Vec<SerialMask> {
        self.shared.storage.list_serials()
    }

    /// Counts the packs among `serials` for every online archive node.
    pub fn list_archive_packs(&self, serials: &[SerialMask]) -> Vec<ArchivePacks> {
        let (archives, storage) = (self.shared.catalog.list_archives(), &self.shared.storage);
        let enrolled = archives.iter().filter(|(_, archive)| !archive.is_retired);
        let enrolled = Vec::from_iter(enrolled.map(|(key, _)| key.to_peer_id()));
        archives
            .iter()
            .filter_map(|(key, _)| storage.count_archive_packs(*key, &enrolled, serials))
            .collect()
    }

    pub fn get_statistics(&self) -> RouterStatistics {
        let Shared { network, storage, .. } = &self.shared;
        RouterStatistics {
            network: network.get_statistics(),
            tabs: storage.get_tab_counts(),
            health: storage.get_health(),
            capacity: storage.get_capacity(),
            repair: storage.get_repair_statistics(),
            delivery: self.delivery.get_statistics(),
            is_archive_required: self.shared.requires_archive,
        }
    }

    fn handle_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        sender: Sender,
        message: Message,
    ) {
        let (storage, mut environment) = self.shared.borrow_storage(now);
        let environment = &mut environment;
        match (message, sender) {
            (Message::Storage(StorageMessage::FromTab(message)), Sender::Peer(peer)) => {
                storage.handle_tab_message(environment, connection, peer, message);
            }
            (Message::Mesh(MeshMessage::Batch(batch)), Sender::Router(router)) => {
                storage.handle_batch(environment, router, *batch);
            }
            (Message::Transfer(reply), Sender::Peer(peer))
                if storage.is_challenge_reply(connection, peer, &reply) =>
            {
                storage.handle_challenge_reply(environment, peer, reply);
            }
            (Message::Session(SessionMessage::Checkpoint(checkpoint)), _) => {
                environment.network.handle_checkpoint(connection, *checkpoint, environment.catalog);
            }
            (Message::Owner(message), Sender::Peer(_)) => {
                let context = &mut self.shared.create_context(now, Component::Owner);
                self.owner.handle_message(context, connection, message);
            }
            (
                message @ (Message::Transfer(_)
                | Message::Signal(_)
                | Message::Locate(_)
                | Message::Range(_)),
                _,
            ) => {
                self.deliver(now, connection, sender, message, None);
            }
            _ => self
                .shared
                .network
                .refuse_connection(connection, "unexpected message type on this connection"),
        }
    }

    /// Passes `message` to `delivery`, unless it waits for a revision other than `loaded`.
    fn deliver(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        sender: Sender,
        message: Message,
        loaded: Option<MerkleRoot>,
    ) {
        let context = &mut self.shared.create_context(now, Component::Delivery);
        if let Some(message) = self.deferral.admit(context, connection, message, loaded) {
            let context = &mut self.shared.create_delivery_context(now);
            self.delivery.handle_message(context, connection, sender, message);
        }
    }

    /// Passes the events of one part to the others until none is left.
    fn process_pending(&mut self, now: Timestamp) {
        loop {
            let (storage, mut environment) = self.shared.borrow_storage(now);
            if let Some(event) = environment.network.poll_event() {
                storage.handle_network_event(&mut environment, event);
                if let NetworkEvent::ConnectionClosed { connection, sender } = event {
                    let context = &mut self.shared.create_delivery_context(now);
                    self.delivery.handle_connection_closed(context, connection, sender);
                    let context = &mut self.shared.create_context(now, Component::Owner);
                    self.owner.handle_connection_closed(context, connection);
                } else if let NetworkEvent::RoutersChanged = event {
                    self.rebalancer.postpone_round(now);
                }
                continue;
            }
            storage.process_pending(&mut environment);
            if let Some((id, result)) = storage.poll_confirmation() {
                let context = &mut self.shared.create_context(now, Component::Owner);
                self.owner.handle_confirmation(context, id, result);
            } else if let Some(id) = storage.poll_confirmation_progress() {
                self.owner
                    .report_progress(&mut self.shared.create_context(now, Component::Owner), id);
            } else if storage.poll_barrier_request() {
                self.shared.create_context(now, Component::Storage).request_read_barrier();
            } else if let Some(root) = self.owner.poll_announcement() {
                self.delivery.announce(&mut self.shared.create_delivery_context(now), root);
            } else if !self.shared.network.has_event() {
                return;
            }
        }
    }
}

impl Node for Router {
    type Event = RouterEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        if let Input::Accepted { connection, remote_ip, early_open: Some(open) } = &input
            && !self.shared.catalog.needs_loading(open.ticket.get_root())
            && self.shared.network.admit_early_open(now, *remote_ip)
        {
            let context = &mut self.shared.create_delivery_context(now);
            self.delivery.answer_early_open(context, *connection, open);
        }
        if self.delivery.is_range_input(&input) {
            self.delivery.handle_range_input(&mut self.shared.create_delivery_context(now), input);
        } else if let Some((connection, sender, message)) =
            self.shared.network.handle_input(now, input)
        {
            self.handle_message(now, connection, sender, message);
        }
        self.process_pending(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.next_tick {
            self.next_tick = now + TICK_INTERVAL;
            self.shared.network.handle_tick(now, &*self.shared.catalog);
            self.process_pending(now);
            let (storage, mut environment) = self.shared.borrow_storage(now);
            storage.handle_tick(&mut environment);
            let is_cache = |peer| self.delivery.is_cache(peer);
            self.rebalancer.handle_tick(storage, &mut environment, is_cache);
            self.owner.poll_directory_waits(&mut self.shared.create_context(now, Component::Owner));
        }
        if self.delivery.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.delivery.handle_timeout(&mut self.shared.create_delivery_context(now));
        }
        self.process_pending(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.shared.network.poll_output()
    }

    fn poll_event(&mut self) -> Option<RouterEvent> {
        self.shared.catalog_requests.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let storage_timeout = self.shared.storage.poll_timeout();
        [Some(self.next_tick), storage_timeout, self.delivery.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    fn set_wall_time(&mut self, wall_time: WallTime) {
        self.shared.wall_time = wall_time;
    }

    fn set_sent_control_bytes(&mut self, wire_byte_count: u64) {
        self.delivery.set_sent_control_bytes(wire_byte_count);
    }

    fn set_input_delay(&mut self, delay: Duration) {
        self.shared.storage.set_input_delay(delay);
        self.delivery.set_input_delay(delay);
    }

    fn handle_overload(&mut self, now: Timestamp) {
        self.shared.network.suspensions.record_overload(now);
    }

    fn is_connection_trusted(&self, connection: ConnectionId) -> bool {
        matches!(self.shared.network.get_sender(connection), Some(Sender::Router(_)))
    }
}
