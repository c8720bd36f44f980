//! The range servers of the cluster, and the choice among them for one viewer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindcast_format::PeerId;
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
    /// The offer has no token yet. The path through this router bounds the viewer's round trip, which
    /// only the viewer can measure.
    fn create_offer(&self, now: Timestamp, id: PeerId, request: &OfferRequest) -> RangeOffer {
        let price = if self.is_edge { Duration::ZERO } else { ROUTER_PRICE };
        RangeOffer {
            server: id,
            url: self.url.clone(),
            token: RangeToken([0; _]),
            rtt: request.viewer_rtt + self.distance.0,
            bytes_per_s: self.queue.get_payload_bytes_per_s().ceil() as u64,
            backlog: self.queue.get_backlog(now),
            peer_allowance: request.peer_allowance + price,
        }
    }
}

/// Includes the server's price. `reply_delay` is the time until the viewer has `offer`.
pub(crate) fn forecast_server(
    offer: &RangeOffer,
    reply_delay: Duration,
    downlink_bytes_per_s: f64,
) -> Forecast {
    let start =
        reply_delay + FIRST_BYTE_RTT_COUNT * offer.rtt + offer.backlog + offer.peer_allowance;
    let bytes_per_s = downlink_bytes_per_s.min(offer.bytes_per_s as f64);
    Forecast::for_new_connections(start, offer.rtt, (1, false), bytes_per_s)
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
        let usable = self.servers.iter().filter(|(id, server)| {
            !(request.is_excluded)(**id)
                && (server.is_edge || server.queue.get_backlog(now) <= MAX_ROUTER_BACKLOG)
        });
        let mut offers =
            Vec::from_iter(usable.map(|(id, server)| server.create_offer(now, *id, request)));
        offers.sort_by_cached_key(|offer| {
            let forecast = forecast_server(offer, Duration::ZERO, f64::MAX);
            (forecast.predict_arrival_s(request.byte_count as f64) * 1e6) as u64
        });
        offers.truncate(OFFER_COUNT);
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
