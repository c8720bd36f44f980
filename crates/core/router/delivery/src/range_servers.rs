//! The range servers of the cluster, and the choice among them for one viewer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::{
    Timestamp,
    capability::SignedCapability,
    range::{RangeKey, RangeOffer, ServerLoad, ServerStatus},
};
use blindcast_transfer::{INITIAL_WINDOW, ServerQueue};
use serde::{Deserialize, Serialize};

/// A server is not offered after this time without a status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// The second server takes over from a dead, dishonest or overloaded one.
const OFFER_COUNT: usize = 2;

/// TCP, TLS 1.3 and the request.
const FIRST_BYTE_RTT_COUNT: f64 = 3.0;

/// A router's uplink also carries the fills of caches and edges, and the seeks of other titles.
const MAX_ROUTER_BACKLOG: Duration = Duration::from_millis(100);

/// The arrival time that a viewer gives up in order to spare a router.
const ROUTER_PRICE: Duration = Duration::from_millis(250);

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
    /// Between the viewer and this router.
    pub(crate) viewer_rtt: Duration,
    /// What the viewer reads at once, and the part of it that no cheaper path will carry.
    pub(crate) byte_count: u64,
    pub(crate) expected_bytes: u64,
    /// For an idle edge; see [`RangeOffer::peer_allowance`].
    pub(crate) peer_allowance: Duration,
    pub(crate) is_excluded: &'a dyn Fn(PeerId) -> bool,
}

impl Server {
    fn get_price(&self) -> Duration {
        if self.is_edge { Duration::ZERO } else { ROUTER_PRICE }
    }

    /// The path through this router bounds the viewer's round trip, which only the viewer can measure.
    fn predict_arrival(&self, now: Timestamp, request: &OfferRequest) -> Duration {
        let (rtt, byte_count) = (request.viewer_rtt + self.distance.0, request.byte_count as f64);
        let slow_start = rtt.mul_f64((byte_count / INITIAL_WINDOW).max(1.0).log2());
        let egress = Duration::from_secs_f64(byte_count / self.queue.get_payload_bytes_per_s());
        rtt.mul_f64(FIRST_BYTE_RTT_COUNT) + slow_start.max(egress) + self.queue.get_backlog(now)
    }
}

pub(crate) struct RangeServers {
    cluster_secret: [u8; 32],
    servers: BTreeMap<PeerId, Server>,
}

impl RangeServers {
    pub(crate) fn new(cluster_secret: [u8; 32]) -> Self {
        Self { cluster_secret, servers: BTreeMap::new() }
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
    }

    /// Returns the servers that would deliver first, and adds the viewer to the first one's backlog.
    pub(crate) fn create_offers(
        &mut self,
        now: Timestamp,
        request: &OfferRequest,
    ) -> Vec<RangeOffer> {
        self.remove_expired(now);
        let mut candidates = Vec::from_iter(self.servers.iter_mut().filter(|(id, server)| {
            !(request.is_excluded)(**id)
                && (server.is_edge || server.queue.get_backlog(now) <= MAX_ROUTER_BACKLOG)
        }));
        candidates.sort_by_cached_key(|(_, server)| {
            server.predict_arrival(now, request) + server.get_price()
        });
        candidates.truncate(OFFER_COUNT);
        let offers = Vec::from_iter(candidates.iter().map(|(id, server)| RangeOffer {
            server: **id,
            url: server.url.clone(),
            token: server.key.create_token(request.capability),
            rtt: request.viewer_rtt + server.distance.0,
            bytes_per_s: server.queue.get_payload_bytes_per_s() as u64,
            backlog: server.queue.get_backlog(now),
            peer_allowance: request.peer_allowance + server.get_price(),
        }));
        if let Some((_, server)) = candidates.first_mut() {
            server.queue.reserve_bytes(now, request.expected_bytes);
        }
        offers
    }

    pub(crate) fn list_edges(&self) -> Vec<EdgeStatistics> {
        let edges = self.servers.values().filter(|server| server.is_edge);
        edges.map(|edge| EdgeStatistics { url: edge.url.to_string(), load: edge.load }).collect()
    }
}
