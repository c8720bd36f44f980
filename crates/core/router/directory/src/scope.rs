//! The services that a component of `storage` can use while it handles an input.

use std::time::Duration;

use blindcast_catalog::CatalogView;
use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, Message, PeerAddress, RequestId, RouterId, Timestamp,
    mesh::{DirectoryUpdate, EvidenceKind, GatewayLoad, GatewayRequest, Offer, RouterRequest},
};
use blindcast_router_membership::{CatalogFreshness, Network};
use rand::rngs::StdRng;

use crate::{
    directory::Directory, pack_table::is_backing, partitions::Partitions, replication::Replication,
    statistics::RepairStatistics,
};

/// Period of the work that visits every tab of a gateway, and of deletions.
pub const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// The session on which a tab registered with this router.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TabSession {
    pub peer: PeerId,
    pub connection: ConnectionId,
}

pub struct Scope<'a> {
    pub now: Timestamp,
    pub catalog: &'a dyn CatalogView,
    pub partitions: &'a Partitions,
    pub network: &'a mut Network,
    pub directory: &'a mut Directory,
    pub replication: &'a mut Replication,
    pub random: &'a mut StdRng,
    pub statistics: &'a mut RepairStatistics,
}

impl Scope<'_> {
    /// Changes this router's part of the directory, here and on every other router.
    pub fn publish_update(&mut self, update: DirectoryUpdate) {
        self.directory.apply_update(self.now, self.network.get_router_id(), &update);
        self.replication.push_update(update);
    }

    pub fn send_request(&mut self, router: RouterId, request: impl Into<RouterRequest>) {
        self.replication.send_request(router, request.into());
    }

    pub fn send_offer(&mut self, serial: PackSerial, offer: Offer) {
        if let Some(coordinator) = self.partitions.get_coordinator(serial) {
            self.send_request(coordinator, RouterRequest::Offer { serial, offer });
        }
    }

    pub fn send_to_tab(&mut self, session: TabSession, message: impl Into<Message>) {
        self.network.send_control(session.connection, message);
    }

    /// Returns the ID that the answer will carry.
    pub fn request_evidence(
        &mut self,
        tab: PeerAddress,
        pack: PackRef,
        kind: EvidenceKind,
    ) -> RequestId {
        let request = self.network.allocate_request();
        self.send_request(
            tab.gateway,
            GatewayRequest::GetEvidence { request, tab: tab.id, pack, kind },
        );
        request
    }

    /// Returns whether signaling to `address` has a route.
    pub fn is_reachable(&self, address: PeerAddress) -> bool {
        let mut routers = [Some(address.gateway), address.standby].into_iter().flatten();
        routers.any(|router| self.network.routers.is_router_live(router))
    }

    pub fn list_loads(&self) -> impl Iterator<Item = &GatewayLoad> + Clone {
        self.network
            .routers
            .list_live_routers()
            .filter_map(|router| self.replication.get_load(router))
    }

    pub fn is_catalog_current(&self) -> bool {
        self.network.routers.get_catalog_freshness() == CatalogFreshness::Current
    }

    /// Returns whether packs that the catalog has given up may be erased: no router or archive has,
    /// or may have, commands that keep them.
    pub fn allows_erasure(&self) -> bool {
        self.is_catalog_current() && !self.catalog.is_deletion_suspended()
    }

    /// Returns whether tabs keep the pack of a deleted title until an archive has it.
    pub fn is_retention_required(&self, serial: PackSerial) -> bool {
        self.catalog.has_archive() || self.catalog.get_retention_hold(serial).is_some()
    }

    /// Returns the enrolled archives whose copies of the pack count.
    pub fn list_enrolled_holders(&self, serial: PackSerial) -> Vec<PeerAddress> {
        let archives = self.list_enrolled_archives().into_iter().flatten();
        archives.filter(|archive| self.directory.is_holder(archive.id, serial)).collect()
    }

    /// Returns all enrolled archives, if the approved ones survive the loss of any one disk and none
    /// is offline or failing.
    pub fn list_backing_archives(&self) -> Option<Vec<PeerAddress>> {
        let get_record = |archive: Option<PeerAddress>| {
            Some(self.directory.get_tab(archive?.id)?.record)
                .filter(|record| !record.is_store_failing)
        };
        let records: Vec<_> =
            self.list_enrolled_archives().into_iter().map(get_record).collect::<Option<_>>()?;
        is_backing(records.iter().map(|record| record.approved_copy_count))
            .then(|| records.iter().map(|record| record.address).collect())
    }

    /// Returns the address of each enrolled archive, or `None` for one whose copies do not count.
    pub fn list_enrolled_archives(&self) -> Vec<Option<PeerAddress>> {
        let archives = self.catalog.list_archives().into_iter();
        let keys = archives.filter(|(_, archive)| !archive.is_retired);
        keys.map(|(key, _)| {
            let record = self.directory.get_tab(key.to_peer_id())?.record;
            (record.is_archive && record.is_reliable()).then_some(record.address)
        })
        .collect()
    }
}
