//! Serves viewers: signaling, locating chunks, relay and hot content.

mod access;
mod admission;
mod announce;
mod archive_budget;
mod audience;
mod budget;
mod channel_pushes;
mod chunk_trees;
mod context;
mod crowds;
mod demand;
mod edges;
mod fill_forecast;
mod holder_paths;
mod hot;
mod lane;
mod lane_roots;
mod lanes;
mod locate;
mod peer_forecast;
mod playhead;
mod probe_targets;
mod proofs;
mod push;
mod push_cost;
mod range_endpoint;
mod range_servers;
mod relay;
mod request_waits;
mod scenes;
mod session_warm_up;
mod signaling;
mod spillover;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindcast_format::{PeerId, TitleId};
use blindcast_protocol::{
    ConnectionId, Message, Timestamp,
    locate::{LocateMessage, ReadMode},
    signal::{SignalBody, SignalMessage},
};
use blindcast_router_membership::{RouterConfig, Sender};
use blindcast_transfer::ReadAuthorizer;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::{
    access::Access, admission::SessionLimits, announce::Announcements, chunk_trees::ChunkTrees,
    crowds::Crowds, demand::DemandTracker, edges::JoinedEdge, lanes::Lanes,
    probe_targets::ProbeTargets, proofs::ProofCache, range_endpoint::RangeEndpoint,
    range_servers::RangeServers, relay::Relay, request_waits::RequestWaits,
    session_warm_up::SessionWarmUp, spillover::Spillover,
};

pub use self::{
    context::{BarrierId, CatalogClient, Context},
    range_servers::EdgeStatistics,
};

/// Period at which expired demand, lanes and announcements are removed.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

/// Routers within this round trip of each other share one cache tree.
const MAX_REGION_RTT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DeliveryStatistics {
    /// Offers and answers forwarded.
    pub signal_count: u64,
    pub seek_count: u64,
    /// Seeks that were sent to caches and not to holders.
    pub hot_seek_count: u64,
    pub locate_count: u64,
    pub denied_count: u64,
    /// Chunk bytes queued for viewers, caches and other routers, repair aside.
    pub viewer_bytes: u64,
    /// Chunk bytes relayed for repair and uploads.
    pub repair_bytes: u64,
    pub cached_bytes: u64,
    /// Viewers that have lately requested a segment through this router. Downloads are not counted.
    pub viewer_count: u64,
    pub hot_titles: Vec<HotTitle>,
    /// The edges of the whole cluster.
    pub edges: Vec<EdgeStatistics>,
    /// The URLs of edges that have reported to this router, have a valid token, and report no more.
    pub absent_edges: Vec<String>,
    /// Seeks by the latency that their viewers reported, for the bounds in `SEEK_LATENCY_BOUNDS_MS`
    /// and then for longer ones. The counts are not cumulative.
    pub seek_latency_counts: [u64; SEEK_LATENCY_BOUNDS_MS.len() + 1],
    pub seek_latency_sum_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotTitle {
    pub title_id: TitleId,
    pub viewer_count: u64,
    pub cache_count: u64,
}

/// Inclusive upper bounds of the seek latency histogram.
pub const SEEK_LATENCY_BOUNDS_MS: [u32; 10] = [100, 200, 300, 400, 500, 600, 700, 1000, 1500, 2000];

pub struct Delivery {
    access: Access,
    authorizer: ReadAuthorizer,
    session_limits: FxHashMap<ConnectionId, SessionLimits>,
    announcements: Announcements,
    chunk_trees: ChunkTrees,
    crowds: Crowds,
    demand: DemandTracker,
    edges: FxHashMap<ConnectionId, JoinedEdge>,
    /// By URL, the edges that have reported to this router, while their tokens are valid.
    expected_edges: BTreeMap<Arc<str>, JoinedEdge>,
    lanes: Lanes,
    probe_targets: ProbeTargets,
    proofs: ProofCache,
    range_endpoint: RangeEndpoint,
    range_servers: RangeServers,
    relay: Relay,
    request_waits: RequestWaits,
    session_warm_up: SessionWarmUp,
    spillover: Spillover,
    sweep_at: Timestamp,
    /// See `Node::set_input_delay`.
    input_delay: Duration,
    statistics: DeliveryStatistics,
}

impl Delivery {
    pub fn new(config: &RouterConfig) -> Self {
        let uplink_bytes_per_s = config.get_uplink_bytes_per_s();
        Self {
            access: Access::default(),
            authorizer: ReadAuthorizer::default(),
            session_limits: FxHashMap::default(),
            announcements: Announcements::default(),
            chunk_trees: ChunkTrees::default(),
            crowds: Crowds::default(),
            demand: DemandTracker::default(),
            edges: FxHashMap::default(),
            expected_edges: BTreeMap::new(),
            lanes: Lanes::new(uplink_bytes_per_s),
            probe_targets: ProbeTargets::default(),
            proofs: ProofCache::default(),
            range_endpoint: RangeEndpoint::new(config),
            range_servers: RangeServers::new(config.cluster_secret),
            relay: Relay::new(config),
            request_waits: RequestWaits::default(),
            session_warm_up: SessionWarmUp::default(),
            spillover: Spillover::default(),
            sweep_at: Timestamp::default(),
            input_delay: Duration::ZERO,
            statistics: DeliveryStatistics::default(),
        }
    }

    /// Handles a `Transfer`, `Signal`, `Locate` or `Range` message.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        sender: Sender,
        message: Message,
    ) {
        match (message, sender) {
            (
                Message::Signal(SignalMessage { body: SignalBody::OfferWithRead(..), .. }),
                Sender::Peer(_),
            ) => {}
            (Message::Signal(signal), _) => {
                self.forward_signal(context, connection, sender, signal)
            }
            (Message::Transfer(message), _) => self.handle_transfer(context, connection, message),
            (Message::Range(message), _) => {
                self.handle_range_message(context, connection, sender, message)
            }
            (Message::Locate(LocateMessage::Demand(demand)), Sender::Router(_)) => {
                let holders = context.directory.get_sources(demand.serial);
                self.demand.record_remote(context.now, demand, &holders);
                if self.demand.is_hot(context.now, demand.serial) {
                    self.advertise_range_endpoint(context);
                }
            }
            (Message::Locate(LocateMessage::Announce { root }), Sender::Router(_)) => {
                self.warm_premiere(context, root)
            }
            (Message::Locate(LocateMessage::ReadChunkTree(request)), Sender::Router(_)) => {
                self.chunk_trees.send_trees(context, &mut self.relay.proxy, connection, &[*request])
            }
            (Message::Locate(LocateMessage::PushOrder(order)), Sender::Router(_)) => {
                self.serve_push(context, *order)
            }
            (Message::Locate(LocateMessage::EgressLoad(load)), Sender::Router(router)) => {
                self.relay.budget.record_report(context.now, router, load)
            }
            (Message::Locate(LocateMessage::LaneRoots(roots)), Sender::Router(router))
                if context.network.routers.get_router_rtt(router) < MAX_REGION_RTT =>
            {
                self.lanes.remote_roots.record_report(context.now, router, roots)
            }
            (Message::Locate(LocateMessage::ChunkTree(tree)), _) => {
                self.chunk_trees.handle_tree(context, tree)
            }
            (Message::Locate(message), Sender::Peer(peer)) => match message {
                LocateMessage::Open { request, ticket, needs_header } => {
                    let root = ticket.get_root();
                    let load = self.get_load(context.now);
                    self.access.open(context, connection, request, *ticket, needs_header, load);
                    if needs_header && self.access.is_open(connection, root) {
                        self.suggest_edges(context, connection, root);
                    }
                    self.notify_premiere(context, connection, root);
                    self.session_warm_up.record_open(connection);
                }
                LocateMessage::Locate(locate) => {
                    if locate.mode != ReadMode::Prepare {
                        self.session_warm_up.record_read(connection);
                    }
                    self.handle_locate(context, connection, peer, *locate)
                }
                LocateMessage::Report { peer: suspect, pack, .. } => {
                    self.lanes.record_report(context.now, suspect, peer);
                    context.directory.report_source(suspect, pack.serial);
                }
                LocateMessage::SeekCompleted { latency_ms } => {
                    let bucket =
                        SEEK_LATENCY_BOUNDS_MS.partition_point(|bound| *bound < latency_ms.into());
                    self.statistics.seek_latency_counts[bucket] += 1;
                    self.statistics.seek_latency_sum_ms += u64::from(latency_ms);
                }
                LocateMessage::SceneCopied { request } => self.crowds.record_copy(peer, request),
                LocateMessage::Share { rtt_ms } => self.lanes.add_sharer(context, peer, rtt_ms),
                LocateMessage::FindProbeTargets => {
                    self.probe_targets.send_targets(context, connection, peer)
                }
                _ => {}
            },
            _ => {}
        }
    }

    pub fn handle_connection_closed(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        sender: Sender,
    ) {
        self.access.remove_session(connection);
        self.session_warm_up.remove_session(connection);
        self.authorizer.remove_connection(connection);
        self.session_limits.remove(&connection);
        self.edges.remove(&connection);
        self.relay.handle_connection_closed(context, connection);
        if let Sender::Peer(peer) = sender {
            self.lanes.remove_peer(peer);
        }
    }

    pub fn handle_barrier(&mut self, context: &mut Context, barrier: BarrierId, has_passed: bool) {
        self.access.handle_barrier(context, barrier, has_passed);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.relay.handle_timeout(context);
        self.spillover.handle_timeout(context);
        self.session_warm_up.handle_timeout(context, self.relay.budget.uplink);
        if self.sweep_at <= context.now {
            self.sweep_at = context.now + SWEEP_INTERVAL;
            self.relay.budget.decay_totals(SWEEP_INTERVAL);
            self.report_load(context);
            tracing::debug!(
                now = context.now.0,
                router = context.network.get_router_id().0,
                viewer_bytes = self.relay.viewer_bytes,
                budget_usage = self.relay.budget.get_usage(),
                "egress"
            );
            self.crowds.remove_expired(context.now);
            self.demand.remove_expired(context.now);
            self.chunk_trees.remove_expired(context.now);
            self.range_servers.remove_expired(context.now);
            self.remove_ended_edges(context);
            self.lanes.remove_expired(context.now);
            self.lanes.renew_parents(context);
            self.warm_audiences(context);
            self.announcements.remove_expired(context.now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        [
            Some(self.sweep_at),
            self.spillover.poll_timeout(),
            self.relay.poll_timeout(),
            self.session_warm_up.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns whether `peer` caches a hot title for this router's viewers.
    pub fn is_cache(&self, peer: PeerId) -> bool {
        self.lanes.is_cache(peer)
    }

    /// The viewers are those at the next sweep, which is within `SWEEP_INTERVAL` of the present.
    pub fn get_statistics(&self) -> DeliveryStatistics {
        DeliveryStatistics {
            viewer_bytes: self.relay.viewer_bytes,
            repair_bytes: self.relay.repair_bytes,
            cached_bytes: self.relay.get_cached_bytes(),
            viewer_count: self.access.list_viewed_titles(self.sweep_at).count() as u64,
            edges: self.range_servers.list_edges(),
            absent_edges: self.list_absent_edges(),
            hot_titles: self.list_hot_titles(self.sweep_at),
            ..self.statistics.clone()
        }
    }

    /// Returns the titles that have caches, or a viewer in a hot pack, each with all of its viewers.
    fn list_hot_titles(&self, now: Timestamp) -> Vec<HotTitle> {
        let mut titles = BTreeMap::new();
        let is_hot = |serial| self.demand.is_hot(now, serial);
        let viewed = self.access.list_viewed_titles(now);
        let hot = viewed.filter(|open| open.last_pack.is_some_and(is_hot));
        for (title_id, count) in self.lanes.count_caches().chain(hot.map(|open| (open.title, 0))) {
            let empty = HotTitle { title_id, viewer_count: 0, cache_count: 0 };
            titles.entry(title_id).or_insert(empty).cache_count += count as u64;
        }
        for open in self.access.list_viewed_titles(now) {
            titles.entry(open.title).and_modify(|title| title.viewer_count += 1);
        }
        titles.into_values().collect()
    }
}
