//! Exchanges heartbeats with the other routers, and announces each change of the cluster view.

use blindcast_catalog::CatalogView;
use blindcast_protocol::{
    RouterId, Timestamp,
    mesh::{Heartbeat, MeshMessage},
    session::RouterInfo,
};

use crate::{
    denials::RelayedDenials,
    freshness::CatalogFreshness,
    state::{Network, NetworkEvent},
};

impl Network {
    pub fn start_drain(&mut self, now: Timestamp) {
        self.routers.is_draining = true;
        self.update_view(now);
    }

    pub fn set_machine_fault(&mut self, now: Timestamp, has_fault: bool) {
        self.routers.has_machine_fault = has_fault;
        self.update_view(now);
    }

    /// Records whether the directory has caught up since this router last lacked a majority.
    pub fn set_synchronized(&mut self, now: Timestamp, is_synchronized: bool) {
        if std::mem::replace(&mut self.routers.is_synchronized, is_synchronized) != is_synchronized
        {
            self.update_view(now);
        }
    }

    pub fn set_catalog_freshness(&mut self, now: Timestamp, freshness: CatalogFreshness) {
        self.routers.catalog_freshness = freshness;
        if freshness == CatalogFreshness::RolledBack {
            // Their numbers may be those of the other log.
            self.denials = RelayedDenials::default();
        }
        self.apply_freshness(now);
    }

    pub fn set_removed(&mut self, now: Timestamp, is_removed: bool) {
        if std::mem::replace(&mut self.routers.is_removed, is_removed) != is_removed {
            self.apply_freshness(now);
        }
    }

    fn apply_freshness(&mut self, now: Timestamp) {
        self.end_refused_sessions();
        self.update_view(now);
    }

    pub(crate) fn end_refused_sessions(&mut self) {
        use CatalogFreshness::{Removed, RolledBack, Superseded};
        let freshness = self.routers.get_catalog_freshness();
        if let (RolledBack | Removed | Superseded, Some(reason)) =
            (freshness, freshness.describe_refusal())
        {
            let connections: Vec<_> = self.peer_connections.values().copied().collect();
            connections
                .into_iter()
                .for_each(|connection| self.refuse_connection(connection, reason));
        }
    }

    pub fn load_routers(&mut self, now: Timestamp, catalog: &dyn CatalogView) {
        self.cluster = self.cluster.or_else(|| catalog.get_cluster().map(|cluster| cluster.id));
        let records = catalog.list_routers();
        let is_listed = |router: &RouterId| records.iter().any(|record| record.id == *router);
        let (own_id, listed) = (self.config.id, &self.routers.view.routers);
        if listed.iter().any(|info| info.id == own_id) != is_listed(&own_id) {
            self.set_removed(now, !is_listed(&own_id));
        }
        let removed: Vec<_> = self.routers.remotes.extract_if(.., |id, _| !is_listed(id)).collect();
        removed
            .iter()
            .filter_map(|(_, remote)| remote.connection)
            .for_each(|connection| self.close_connection(connection));
        for record in records.iter().filter(|record| record.id != self.config.id) {
            self.routers.remotes.entry(record.id).or_default().url.clone_from(&record.url);
        }
        let routers: Vec<_> = (records.into_iter())
            .map(|record| RouterInfo {
                is_live: self.routers.is_router_live(record.id),
                id: record.id,
                url: record.url,
                stun_address: record.stun_address,
                rtt_ms: 0,
            })
            .collect();
        if routers != self.routers.view.routers {
            self.is_router_list_outdated = true;
            self.routers.view.routers = routers;
            self.refresh_view(now);
            self.announce_view();
        }
    }

    /// Keeps a pause of this process from counting as silence of the other routers.
    pub(crate) fn detect_stall(&mut self, now: Timestamp) {
        if let Some(gap) = self.suspensions.detect_stall(now, self.last_tick) {
            for remote in self.routers.remotes.values_mut() {
                remote.last_heard = now.min(remote.last_heard + gap);
            }
        }
    }

    pub(crate) fn handle_heartbeat(
        &mut self,
        now: Timestamp,
        router: RouterId,
        heartbeat: Heartbeat,
    ) {
        let Some(remote) = self.routers.remotes.get_mut(&router) else { return };
        remote.record_message(now);
        let state = (heartbeat.is_degraded, heartbeat.is_behind);
        let previous = remote.heartbeat.replace(heartbeat);
        if previous
            .as_ref()
            .is_none_or(|previous| (previous.is_degraded, previous.is_behind) != state)
        {
            self.events.push_back(NetworkEvent::RoutersChanged);
        }
        if previous != remote.heartbeat || !remote.is_live {
            self.update_view(now);
        }
    }

    pub(crate) fn send_heartbeats(&mut self) {
        let heartbeat = self.routers.create_heartbeat();
        for connection in self.routers.list_mesh_connections() {
            self.send_control(connection, MeshMessage::Heartbeat(heartbeat.clone()));
        }
    }

    pub(crate) fn update_view(&mut self, now: Timestamp) {
        if self.refresh_view(now) {
            self.announce_view();
        }
    }

    fn refresh_view(&mut self, now: Timestamp) -> bool {
        let is_recovering = self.suspensions.is_recovering(now);
        self.routers.refresh_view(now, self.peer_connections.len(), is_recovering)
    }

    fn announce_view(&mut self) {
        tracing::info!(
            router = self.config.id.0,
            live_routers = ?self.routers.list_live_routers().map(|router| router.0).collect::<Vec<_>>(),
            is_degraded = self.routers.view.is_degraded,
            "cluster view changed",
        );
        self.statistics.view_change_count += 1;
        self.events.push_back(NetworkEvent::RoutersChanged);
        self.send_heartbeats();
        self.broadcast_view();
    }
}
