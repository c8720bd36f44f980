//! The router's own range endpoint, and the offers of range servers to its viewers.

use std::{sync::Arc, time::Duration};

use blindcast_format::{MerkleRoot, PeerId};
use blindcast_protocol::{
    ConnectionId, Input, Message, RouterId, Timestamp,
    locate::{Locate, Located, ReadMode},
    range::{RangeKey, RangeMessage, ServerLoad, ServerStatus},
    transfer::TransferMessage,
};
use blindcast_router_membership::{RouterConfig, Sender};
use blindcast_transfer::RangeGate;

use crate::{Delivery, context::Context, hot::has_connected_lanes, range_servers::OfferRequest};

/// Least time between two reports of the endpoint's load. They are sent only while content is hot.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct RangeEndpoint {
    url: Option<Arc<str>>,
    pub(crate) gate: RangeGate,
    next_status_at: Timestamp,
}

impl RangeEndpoint {
    pub(crate) fn new(config: &RouterConfig) -> Self {
        let mut gate = RangeGate::new(config.get_uplink_bytes_per_s(), config.has_address_limits);
        gate.set_key(Some(RangeKey::derive(&config.cluster_secret, get_server_id(config.id))));
        let url = config.range_url.as_deref().map(Arc::from);
        Self { url, gate, next_status_at: Timestamp::default() }
    }
}

fn get_server_id(router: RouterId) -> PeerId {
    PeerId(u128::from(router.0).to_le_bytes())
}

impl Delivery {
    /// Returns whether `input` is for [`Self::handle_range_input`].
    pub fn is_range_input(&self, input: &Input) -> bool {
        matches!(input, Input::RangeAccepted { .. })
            || self.range_endpoint.gate.has_client(input.get_connection())
    }

    pub fn handle_range_input(&mut self, context: &mut Context, input: Input) {
        let gate = &mut self.range_endpoint.gate;
        match input {
            Input::RangeAccepted { connection, remote_ip } => {
                gate.add_client(connection, remote_ip)
            }
            Input::Received { connection, message: Message::Range(RangeMessage::Read(read)) } => {
                let request = read.read.request;
                match gate.admit_read(context.now, &context.network.issuer, connection, *read) {
                    Ok(read) => self.handle_transfer(
                        context,
                        connection,
                        TransferMessage::Read(read.into()),
                    ),
                    Err(reason) => context
                        .network
                        .send_control(connection, TransferMessage::Refuse { request, reason }),
                }
            }
            Input::Received {
                connection,
                message: Message::Transfer(cancel @ TransferMessage::Cancel { .. }),
            } => self.handle_transfer(context, connection, cancel),
            Input::Closed { connection, .. } => {
                gate.remove_client(connection);
                self.session_limits.remove(&connection);
                self.relay.handle_connection_closed(context, connection);
            }
            _ => {}
        }
    }

    pub(crate) fn handle_range_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        sender: Sender,
        message: RangeMessage,
    ) {
        match (message, sender) {
            (RangeMessage::Join(token), Sender::Peer(_)) => {
                self.admit_edge(context, connection, &token)
            }
            (RangeMessage::Load(load), Sender::Peer(_)) => {
                self.handle_edge_load(context, connection, load)
            }
            (RangeMessage::Status(status), Sender::Router(router)) => {
                let rtt = context.network.routers.get_router_rtt(router);
                self.range_servers.record_status(context.now, rtt, &status)
            }
            _ => {}
        }
    }

    pub(crate) fn publish_status(&mut self, context: &mut Context, status: ServerStatus) {
        self.range_servers.record_status(context.now, Duration::ZERO, &status);
        context.broadcast(&RangeMessage::Status(Box::new(status)));
    }

    /// Call it for each sign of hot content, on this router or on another.
    pub(crate) fn advertise_range_endpoint(&mut self, context: &mut Context) {
        let RangeEndpoint { url: Some(url), next_status_at, .. } = &mut self.range_endpoint else {
            return;
        };
        if context.now < *next_status_at || context.network.routers.is_degraded() {
            return;
        }
        *next_status_at = context.now + STATUS_INTERVAL;
        let status = ServerStatus {
            server: get_server_id(context.network.get_router_id()),
            url: url.clone(),
            is_edge: false,
            distance: Duration::ZERO,
            load: ServerLoad {
                uplink_bytes_per_s: context.network.get_uplink_bytes_per_s(),
                backlog: self.relay.budget.uplink.get_backlog(context.now),
                ..ServerLoad::default()
            },
        };
        self.publish_status(context, status);
    }

    /// Lets a new viewer of `root` overlap the handshakes with edges and its first request.
    pub(crate) fn suggest_edges(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        root: MerkleRoot,
    ) {
        let edges = self.range_servers.predict_edges(context.now, root);
        if !edges.is_empty() {
            context.network.send_control(connection, RangeMessage::Preconnect(edges.into()));
        }
    }

    /// Fills `located.range_offers` if a pack is hot. A server would have to fetch any other pack
    /// from a router for this one viewer, which saves nothing.
    pub(crate) fn offer_range_servers(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        locate: &Locate,
        located: &mut Located,
    ) {
        let is_hot = located.capability.get_unverified().grant.is_forwardable;
        if !is_hot || !matches!(locate.mode, ReadMode::Seek | ReadMode::Playback) {
            return;
        }
        self.advertise_range_endpoint(context);
        let is_seek = locate.mode == ReadMode::Seek;
        let byte_count = located.chunks.iter().map(|chunk| u64::from(chunk.leaf.length)).sum();
        let has_lanes =
            if is_seek { has_connected_lanes(locate, located) } else { !locate.lanes.is_empty() };
        // A seek is sooner on the sessions that the viewer has with its own routers.
        let own_routers = [Some(context.network.get_router_id()), locate.other_router];
        // Each router has a crowd of its own for any uplink that it can spare.
        let is_in_crowd = is_seek && self.crowds.has_crowd(located);
        // The last backlog that a silent router has reported would soon make it look the idlest.
        let routers = &context.network.routers;
        let late_routers = routers.list_live_routers().filter(|id| routers.is_router_late(*id));
        let late_servers = Vec::from_iter(late_routers.map(get_server_id));
        let is_excluded = |server, is_edge: bool| {
            locate.failed_peers.contains(&server)
                || late_servers.contains(&server)
                || (is_in_crowd && !is_edge)
                || (is_seek && own_routers.iter().flatten().any(|id| get_server_id(*id) == server))
        };
        let request = OfferRequest {
            capability: &located.capability,
            seek_root: is_seek.then_some(locate.root),
            viewer_rtt: context.network.get_session_rtt(connection),
            byte_count,
            expected_bytes: if has_lanes { 0 } else { byte_count },
            elapsed: locate.elapsed.saturating_add(context.network.get_session_rtt(connection)),
            is_excluded: &is_excluded,
        };
        located.range_offers = self.range_servers.create_offers(context.now, &request);
    }
}
