//! The range servers of the cluster, and the choice among them for one viewer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindcast_format::{MerkleRoot, PeerId};
use blindcast_protocol::{
    Timestamp,
    capability::SignedCapability,
    range::{RangeKey, RangeOffer, RangeToken, ServerLoad, ServerStatus},
};
use blindcast_transfer::{Forecast, ServerQueue};
use serde::{Deserialize, Serialize};

/// A server is not offered after this time without a status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// The second server takes over from a dead, dishonest or overloaded one.
const OFFER_COUNT: usize = 2;

/// TCP, TLS 1.3 and the request.
const FIRST_BYTE_RTT_COUNT: u32 = 3;

/// A router's uplink also carries the fills of caches and edges, and the seeks of other titles.
const MAX_ROUTER_BACKLOG: Duration = Duration::from_millis(100);

/// A busy server leaves to data channels what they deliver within this time from a seek's start, so
/// its uplink goes to the slowest seeks (journal/range-endpoint.md).
const MAX_PEER_ALLOWANCE: Duration = Duration::from_millis(600);

/// The backlog at which that time is half of its maximum.
const HALF_ALLOWANCE_BACKLOG: Duration = Duration::from_millis(20);

/// The arrival time that a viewer gives up in order to spare a router.
const ROUTER_PRICE: Duration = Duration::from_millis(250);

/// An edge that is at most this much further from the router than the nearest may be the viewer's nearest, as after
/// the failure of its own routers.
const MAX_EDGE_DETOUR: Duration = Duration::from_millis(50);

/// What the dashboard and the metrics show of an edge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EdgeStatistics {
    pub url: String,
    pub load: ServerLoad,
}

struct Server {
    url: Arc<str>,
    is_edge: bool,
    key: RangeKey,
    /// The round trip from this router, and the time of its measurement.
    distance: (Duration, Timestamp),
    load: ServerLoad,
    /// The reported backlog, and what this router has offered since.
    queue: ServerQueue,
    reported_at: Timestamp,
}

pub(crate) struct OfferRequest<'a> {
    pub(crate) capability: &'a SignedCapability,
    /// The revision, if the request is a seek.
    pub(crate) seek_root: Option<MerkleRoot>,
    /// Between the viewer and this router.
    pub(crate) viewer_rtt: Duration,
    /// What the viewer reads at once, and the part of it that no cheaper path will carry.
    pub(crate) byte_count: u64,
    pub(crate) expected_bytes: u64,
    /// Time for which the viewer will have waited at the reply.
    pub(crate) elapsed: Duration,
    /// Takes a server, and whether it is an edge.
    pub(crate) is_excluded: &'a dyn Fn(PeerId, bool) -> bool,
}

impl Server {
    /// The offer has no token yet.
    fn create_offer(&self, now: Timestamp, id: PeerId, request: &OfferRequest) -> RangeOffer {
        // Only the viewer can measure its round trip. The server is as likely to be nearer to it than
        // this router as further, so the two known sides are taken to be at a right angle.
        let rtt_s = request.viewer_rtt.as_secs_f64().hypot(self.distance.0.as_secs_f64());
        let backlog = self.queue.get_backlog(now);
        let allowance =
            MAX_PEER_ALLOWANCE.mul_f64(backlog.div_duration_f64(backlog + HALF_ALLOWANCE_BACKLOG));
        RangeOffer {
            server: id,
            url: self.url.clone(),
            token: RangeToken([0; _]),
            is_edge: self.is_edge,
            rtt: Duration::from_secs_f64(rtt_s),
            bytes_per_s: self.queue.get_payload_bytes_per_s().ceil() as u64,
            // A seek shares the uplink with the earlier ones, and precedes playback.
            backlog: backlog / 2,
            peer_allowance: (allowance + get_price(self.is_edge)).saturating_sub(request.elapsed),
        }
    }
}

fn get_price(is_edge: bool) -> Duration {
    if is_edge { Duration::ZERO } else { ROUTER_PRICE }
}

/// Includes the server's price. `reply_delay` is the time until the viewer has `offer`.
pub(crate) fn forecast_server(
    offer: &RangeOffer,
    reply_delay: Duration,
    downlink_bytes_per_s: f64,
) -> Forecast {
    let start =
        reply_delay + FIRST_BYTE_RTT_COUNT * offer.rtt + offer.backlog + get_price(offer.is_edge);
    let bytes_per_s = downlink_bytes_per_s.min(offer.bytes_per_s as f64);
    Forecast::for_new_connections(start, offer.rtt, (1, false), bytes_per_s)
}

pub(crate) struct RangeServers {
    cluster_secret: [u8; 32],
    servers: BTreeMap<PeerId, Server>,
    /// By revision, the edges that were offered to the latest seek, and when.
    latest_edges: BTreeMap<MerkleRoot, (Vec<PeerId>, Timestamp)>,
}

impl RangeServers {
    pub(crate) fn new(cluster_secret: [u8; 32]) -> Self {
        Self { cluster_secret, servers: BTreeMap::new(), latest_edges: BTreeMap::new() }
    }

    pub(crate) fn derive_key(&self, server: PeerId) -> RangeKey {
        RangeKey::derive(&self.cluster_secret, server)
    }

    /// `sender_rtt` is the round trip to the router that has sent `status`.
    pub(crate) fn record_status(
        &mut self,
        now: Timestamp,
        sender_rtt: Duration,
        status: &ServerStatus,
    ) {
        let ServerStatus { server, is_edge, load, .. } = *status;
        // Both routers of an edge report it, and the shorter path is the better estimate.
        let previous = self.servers.get(&server).map(|server| server.distance);
        let previous = previous.filter(|(_, measured_at)| now - *measured_at < STATUS_TIMEOUT);
        let distance = (sender_rtt.saturating_add(status.distance), now);
        let entry = Server {
            url: status.url.clone(),
            is_edge,
            key: self.derive_key(server),
            distance: previous.filter(|previous| previous.0 < distance.0).unwrap_or(distance),
            load,
            queue: ServerQueue::new(now, load.uplink_bytes_per_s, load.backlog),
            reported_at: now,
        };
        self.servers.insert(server, entry);
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.servers.retain(|_, server| now - server.reported_at < STATUS_TIMEOUT);
        self.latest_edges.retain(|_, (_, offered_at)| now - *offered_at < STATUS_TIMEOUT);
    }

    /// Returns the edges that will probably serve the next seek in `root`, with their URLs.
    pub(crate) fn predict_edges(
        &self,
        now: Timestamp,
        root: MerkleRoot,
    ) -> Vec<(PeerId, Arc<str>)> {
        let latest = self.latest_edges.get(&root).filter(|(_, time)| now - *time < STATUS_TIMEOUT);
        let ids = latest.into_iter().flat_map(|(ids, _)| ids);
        let edges = Vec::from_iter(ids.filter_map(|id| Some((*id, self.servers.get(id)?))));
        let nearest = edges.iter().map(|(_, edge)| edge.distance.0).min().unwrap_or_default();
        let near = edges.iter().filter(|(_, edge)| edge.distance.0 <= nearest + MAX_EDGE_DETOUR);
        near.map(|(id, edge)| (*id, edge.url.clone())).collect()
    }

    /// Returns the servers that would deliver first, and adds the viewer to the first one's backlog.
    pub(crate) fn create_offers(
        &mut self,
        now: Timestamp,
        request: &OfferRequest,
    ) -> Vec<RangeOffer> {
        self.remove_expired(now);
        let usable = self.servers.iter().filter(|(id, server)| {
            !(request.is_excluded)(**id, server.is_edge)
                && (server.is_edge || server.queue.get_backlog(now) <= MAX_ROUTER_BACKLOG)
        });
        let mut offers =
            Vec::from_iter(usable.map(|(id, server)| server.create_offer(now, *id, request)));
        offers.sort_by_cached_key(|offer| {
            let forecast = forecast_server(offer, Duration::ZERO, f64::MAX);
            (forecast.predict_arrival_s(request.byte_count as f64) * 1e6) as u64
        });
        offers.truncate(OFFER_COUNT);
        if let Some(root) = request.seek_root {
            let edges = offers.iter().filter(|offer| offer.is_edge);
            self.latest_edges.insert(root, (edges.map(|offer| offer.server).collect(), now));
        }
        for (rank, offer) in offers.iter_mut().enumerate() {
            let server = self.servers.get_mut(&offer.server).expect("an offer names a server");
            offer.token = server.key.create_token(request.capability);
            server.queue.reserve_bytes(now, if rank == 0 { request.expected_bytes } else { 0 });
        }
        offers
    }

    pub(crate) fn list_edges(&self) -> Vec<EdgeStatistics> {
        let edges = self.servers.values().filter(|server| server.is_edge);
        edges.map(|edge| EdgeStatistics { url: edge.url.to_string(), load: edge.load }).collect()
    }
}
