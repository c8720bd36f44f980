//! Arrival, failover and departure of tabs, and their inventories.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, PeerAddress,
    mesh::{DirectoryUpdate, Exclusion, PlacementOutcome, TabRecord},
    session::Role,
    storage::{Connectivity, GatewayMessage, MAX_INVENTORY_LENGTH, Registration},
};

use super::{Archive, Gateway, LocalTab, Measurement, Reputation};
use crate::storage::{Scope, directory::Directory, pack_table::PackState};

/// Packs unknown to the directory that a trusted tab may bring to a new gateway without probation:
/// the copies that it finished during the failover.
const MAX_NEW_CLAIM_COUNT: usize = 32;

impl LocalTab {
    pub(super) fn derive_record(&self, is_inventory_complete: bool) -> TabRecord {
        let limit = self.status.max_uplink_kbit_s.unwrap_or(u32::MAX);
        TabRecord {
            address: PeerAddress { standby: self.status.standby, ..self.record.address },
            uplink_kbit_s: self.measurement.uplink_kbit_s.unwrap_or(0).min(limit),
            rtt_ms: self.measurement.rtt_ms,
            send_limit: self.status.capacity.send_limit.max(u8::from(!self.record.is_archive)),
            receive_limit: match self.record.is_archive {
                true => u8::from(is_inventory_complete) * self.get_slot_count() as u8,
                false => 1,
            },
            is_direct: self.status.connectivity != Connectivity::RelayOnly,
            is_responsive: !self.is_silent && self.status.is_serving,
            is_trusted: self.reputation.is_trusted(),
            ..self.record
        }
    }
}

impl Gateway {
    pub(super) fn register_tab(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        peer: PeerId,
        registration: Registration,
    ) {
        let Registration {
            counter,
            status,
            uplink_kbit_s,
            archive_token,
            is_store_redundant,
            inventory,
        } = registration;
        let Some(session) = scope.network.get_session(connection) else { return };
        let domain =
            derive_domain(Some(session.remote_ip).filter(|_| self.has_client_addresses), peer);
        if session.role != Role::Tab || inventory.len() > MAX_INVENTORY_LENGTH {
            let reason = format!(
                "a registration needs a tab session and at most {MAX_INVENTORY_LENGTH} packs"
            );
            return scope.network.refuse_connection(connection, &reason);
        }
        if archive_token.is_some_and(|token| self.archive_token != token) {
            return scope.network.refuse_connection(
                connection,
                "the archive token does not belong to this cluster",
            );
        }
        if archive_token.is_some() && refuse_retired_archive(scope, connection, peer) {
            return;
        }
        let previous = scope.directory.get_tab(peer).map(|tab| tab.record);
        if let Some(previous) = previous.filter(|previous| previous.counter >= counter) {
            let counter = previous.counter;
            return scope
                .network
                .send_control(connection, GatewayMessage::StaleRegistration { counter });
        }
        self.release_tab(scope, peer);

        let (serials, unknown_serials) = classify_inventory(scope, connection, inventory);
        let is_new_claim = |serial: &&PackSerial| !scope.directory.is_holder(peer, **serial);
        let new_claims: Vec<_> = serials.iter().filter(is_new_claim).copied().collect();
        let is_archive = archive_token.is_some();
        let is_trusted = is_archive
            || previous.map_or(serials.is_empty(), |previous| {
                previous.is_trusted && new_claims.len() <= MAX_NEW_CLAIM_COUNT
            });
        let record = TabRecord {
            address: PeerAddress {
                id: peer,
                gateway: scope.network.get_router_id(),
                standby: None,
            },
            counter,
            domain,
            uplink_kbit_s: 0,
            rtt_ms: 0,
            send_limit: 0,
            receive_limit: 0,
            is_direct: true,
            nat: Default::default(),
            is_archive,
            is_store_redundant,
            is_responsive: true,
            is_trusted,
        };
        let mut tab = LocalTab {
            connection,
            record,
            registered_at: scope.now,
            status,
            is_silent: false,
            has_moving_replicas: false,
            orders: Vec::new(),
            cooldown_end: None,
            failed_order_count: 0,
            reservation_end: scope.now,
            move_deadline: scope.now,
            measurement: Measurement::new(
                scope,
                uplink_kbit_s,
                previous.map_or(0, |previous| previous.rtt_ms),
            ),
            reputation: Reputation::new(scope, is_trusted),
            unknown_serials,
        };
        tab.record = tab.derive_record(false);
        // The previous gateway may have missed their deletion, although no holder changes.
        let is_retained =
            |serial: &&PackSerial| scope.directory.get_pack(**serial).state == PackState::Retained;
        let retained_serials: Vec<_> = serials.iter().filter(is_retained).copied().collect();
        scope.directory.changed_packs.extend(retained_serials);
        scope.publish_update(DirectoryUpdate::Register { record: Box::new(tab.record), serials });
        scope.network.set_monitored(scope.now, connection, true);
        self.tabs.insert(peer, tab);
        if is_archive {
            self.archives.insert(peer, Archive::default());
        }
        if !is_trusted || !new_claims.is_empty() {
            self.audit_tab(scope, peer, new_claims.first().copied().filter(|_| is_trusted));
        }
        self.check_measurements(scope, peer);
        self.start_measurements(scope);
        self.refresh_tab(scope, peer);
    }

    /// Handles the end of a tab's registration on `connection`.
    pub(in crate::storage) fn remove_tab(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        peer: PeerId,
        is_moving: bool,
    ) {
        if let Some(tab) = self.tabs.get(&peer).filter(|tab| tab.connection == connection) {
            let is_moving = is_moving || scope.now < tab.move_deadline;
            self.release_tab(scope, peer);
            scope.statistics.departure_count += u64::from(!is_moving);
            scope.publish_update(if is_moving {
                DirectoryUpdate::Detach { tab: peer }
            } else {
                DirectoryUpdate::Depart { tab: peer }
            });
        }
    }

    /// Forgets a tab that registered with another gateway after it did with this one.
    pub(in crate::storage) fn release_superseded_tab(
        &mut self,
        scope: &mut Scope,
        record: &TabRecord,
    ) {
        let peer = record.address.id;
        if self.tabs.get(&peer).is_some_and(|tab| tab.record.get_version() < record.get_version()) {
            // The other registration may be that of a process on a copy of the store.
            self.report_stale_registration(scope, peer, record.counter);
            self.release_tab(scope, peer);
            // A router that lacks the other gateway's stream must not count the tab forever.
            scope.publish_update(DirectoryUpdate::Detach { tab: peer });
        }
    }

    pub(in crate::storage) fn report_stale_registration(
        &self,
        scope: &mut Scope,
        peer: PeerId,
        counter: u64,
    ) {
        self.send_to_tab(scope, peer, GatewayMessage::StaleRegistration { counter });
    }

    /// Stops counting a replica. Its pack's coordinator decides whether it is deleted.
    pub(super) fn exclude_replica(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        reason: Exclusion,
    ) {
        self.withdraw_new_replica(peer, serial);
        let Some((tab, entry)) = self.tabs.get(&peer).zip(scope.directory.get_tab(peer)) else {
            return;
        };
        let is_within_limit =
            entry.packs.contains(&serial) || entry.excluded_packs.len() < MAX_INVENTORY_LENGTH;
        let (live_serials, unknown_serials) =
            classify_inventory(scope, tab.connection, vec![serial]);
        if is_within_limit && !(live_serials.is_empty() && unknown_serials.is_empty()) {
            scope.publish_update(DirectoryUpdate::Exclude { tab: peer, serial, reason });
        }
    }

    /// Counts an unavailable replica again.
    pub(super) fn restore_replica(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        if scope.directory.get_exclusion(peer, serial) == Some(Exclusion::Unavailable) {
            self.add_claims(scope, peer, vec![serial]);
        }
    }

    pub(in crate::storage) fn set_silent(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        is_silent: bool,
    ) {
        let Some(peer) = scope.network.get_session(connection).map(|session| session.peer) else {
            return;
        };
        let Some(tab) = self.tabs.get_mut(&peer).filter(|tab| tab.connection == connection) else {
            return;
        };
        tab.is_silent = is_silent;
        scope.statistics.silent_count += u64::from(is_silent);
        scope.statistics.false_silent_count += u64::from(!is_silent);
        self.refresh_tab(scope, peer);
        if is_silent {
            self.abort_orders(scope, peer);
        }
    }

    pub(in crate::storage) fn create_snapshot(
        &self,
        directory: &Directory,
    ) -> Vec<DirectoryUpdate> {
        let mut updates = Vec::new();
        for (&tab, entry) in
            self.tabs.keys().filter_map(|peer| Some((peer, directory.get_tab(*peer)?)))
        {
            let mut packs = entry.packs.iter().copied();
            let serials = packs.by_ref().take(MAX_INVENTORY_LENGTH).collect();
            updates.push(DirectoryUpdate::Register { record: Box::new(entry.record), serials });
            updates.extend(packs.map(|serial| DirectoryUpdate::Add { tab, serial }));
            let exclude = |(&serial, &reason)| DirectoryUpdate::Exclude { tab, serial, reason };
            updates.extend(entry.excluded_packs.iter().map(exclude));
        }
        updates
    }

    /// Publishes those of `serials` that are live, and has the tab delete those that were removed.
    pub(super) fn add_claims(&mut self, scope: &mut Scope, peer: PeerId, serials: Vec<PackSerial>) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let (live_serials, unknown_serials) = classify_inventory(scope, tab.connection, serials);
        tab.unknown_serials.extend(unknown_serials);
        tab.unknown_serials.truncate(MAX_INVENTORY_LENGTH);
        for &serial in &live_serials {
            scope.publish_update(DirectoryUpdate::Add { tab: peer, serial });
        }
        if let Some(&serial) = live_serials.first() {
            self.audit_tab(scope, peer, Some(serial));
        }
    }

    /// Compares the inventories with the catalog after changes of it went unreported.
    pub(super) fn recheck_inventories(&mut self, scope: &mut Scope) {
        let tabs = self.tabs.keys().filter_map(|peer| scope.directory.get_tab(*peer));
        let holdings = tabs.flat_map(|tab| {
            tab.packs
                .iter()
                .chain(tab.excluded_packs.keys())
                .map(|serial| (tab.record.address.id, *serial))
        });
        let deleted: Vec<_> = holdings
            .filter(|(peer, serial)| {
                scope.permits_deletion(*serial, self.archives.contains_key(peer))
            })
            .collect();
        for (peer, serial) in deleted {
            self.discard_replica(scope, peer, serial);
        }
    }

    fn release_tab(&mut self, scope: &mut Scope, peer: PeerId) {
        for serial in self.list_orders(peer, |_| true) {
            self.finish_order(scope, peer, serial, PlacementOutcome::Busy);
        }
        let Some(tab) = self.tabs.remove(&peer) else { return };
        self.pools[usize::from(!tab.record.is_direct)].set(peer, 0);
        self.archives.remove(&peer);
        self.measured_tabs.retain(|measured| *measured != peer);
        scope.network.set_monitored(scope.now, tab.connection, false);
    }
}

/// Ends the session on `connection`, and returns true, if the operator has retired the archive `peer`.
pub(super) fn refuse_retired_archive(
    scope: &mut Scope,
    connection: ConnectionId,
    peer: PeerId,
) -> bool {
    let mut archives = scope.catalog.list_archives().into_iter();
    let is_retired = archives.any(|(key, archive)| archive.is_retired && key.to_peer_id() == peer);
    if is_retired {
        scope.network.refuse_connection(connection, "the operator has retired this archive");
    }
    is_retired
}

/// Returns the live or retained packs and the unknown ones, and has the tab on `connection` delete the removed ones.
fn classify_inventory(
    scope: &mut Scope,
    connection: ConnectionId,
    mut serials: Vec<PackSerial>,
) -> (Vec<PackSerial>, Vec<PackSerial>) {
    let mut unknown_serials = Vec::new();
    serials.retain(|&serial| {
        if scope.directory.get_pack(serial).state != PackState::Absent {
            return true;
        }
        match scope.catalog.get_pack(serial) {
            PackStatus::Live(_) | PackStatus::Retained(_) => return true,
            PackStatus::Unknown => unknown_serials.push(serial),
            PackStatus::Removed => {
                scope.statistics.collected_replica_count += 1;
                scope.network.send_control(connection, GatewayMessage::Discard { serial });
            }
        }
        false
    });
    (serials, unknown_serials)
}

/// Returns the failure domain of a tab: its /24 or /48 network. A tab on the router's own machine,
/// or with an unknown `address`, is a domain of its own.
fn derive_domain(address: Option<IpAddr>, peer: PeerId) -> u32 {
    let hash = match address.map(|address| address.to_canonical()) {
        None | Some(IpAddr::V4(Ipv4Addr::LOCALHOST) | IpAddr::V6(Ipv6Addr::LOCALHOST)) => {
            blake3::hash(&peer.0)
        }
        Some(IpAddr::V4(address)) => blake3::hash(&address.octets()[..3]),
        Some(IpAddr::V6(address)) => blake3::hash(&address.octets()[..6]),
    };
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer than 4 bytes"))
}
