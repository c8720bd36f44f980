//! The paths over which a router reads a pack from its holders.
//!
//! A holder is read through its own routers, which merge equal reads. All routers stripe a hot
//! range over those paths in the same way, so each block leaves a holder once for the cluster,
//! unless the routers' uplinks are the bottleneck.

use std::time::Duration;

use blindcast_format::PackRef;
use blindcast_protocol::{ConnectionId, RouterId, Timestamp, signal::Source, transfer::ReadOrigin};
use blindcast_transfer::{Affinity, Path, PathRole};

use crate::context::Context;

/// Carries this router's own reads of its tabs to its proxy, where they merge with other routers'.
pub(crate) const LOOPBACK: ConnectionId = ConnectionId(0);

/// Units over which a hot range is divided among its holders.
const HOLDER_STRIPE_PERIOD: u32 = 32;

/// The planned rate of a path through another router is at most the uplink rate divided by this
/// value, because that router fills its own caches at the same time. The limit matters only where
/// routers are about as slow as tabs, and makes them read mostly from their own holders
/// (journal/hot-content.md).
pub(crate) const REMOTE_PATH_DIVISOR: u64 = 20;

/// A hot block is read from a second holder only if it would arrive later than this, because the
/// copy costs another router its egress.
const HOLDER_HEDGE_DELAY: Duration = Duration::from_millis(400);

/// Uplink rate from which seeks are read through other routers without restriction, because a
/// router then sends a segment in less than a holder's round trip.
const MIN_CHEAP_MESH_BYTES_PER_S: u64 = 50_000_000;

/// Returns the holders of `pack` that a fill from `origin` chooses among.
pub(crate) fn list_holders(context: &Context, pack: &PackRef, origin: ReadOrigin) -> Vec<Source> {
    match origin {
        ReadOrigin::Relay(_) => Vec::new(),
        _ => context.network.routers.add_distances(context.directory.get_sources(pack.serial)),
    }
}

/// `is_starved` adds the sources of last resort.
pub(crate) fn build_paths(
    context: &Context,
    mut holders: Vec<Source>,
    origin: ReadOrigin,
    is_starved: bool,
) -> Vec<Path> {
    let create_path = |connection, origin, source: &Source| Path {
        connection,
        origin,
        peer: (origin == ReadOrigin::Store).then_some(source.get_id()),
        role: if origin == ReadOrigin::Store { PathRole::Direct } else { PathRole::Relay },
        rtt: source.get_rtt(),
        bytes_per_s: source.get_payload_bytes_per_s(),
        expected_open_at: None,
        start_delay: Duration::ZERO,
        is_persistent: true,
        affinity: None,
    };
    let create_shortest_path = |source: &Source| {
        let connection = context.network.find_route(&source.address)?;
        let is_local = context.network.get_peer_connection(source.get_id()) == Some(connection);
        Some(create_path(
            connection,
            if is_local { ReadOrigin::Store } else { ReadOrigin::Relay(source.address) },
            source,
        ))
    };
    if let ReadOrigin::Relay(address) = origin {
        // There is no choice of path, so its speed is irrelevant.
        let source = Source {
            address,
            uplink_kbit_s: 0,
            rtt_ms: 0,
            is_direct: false,
            nat: Default::default(),
            is_fallback: false,
        };
        return Vec::from_iter(create_shortest_path(&source));
    }
    let uplink_bytes_per_s = context.network.get_uplink_bytes_per_s();
    if !is_starved && holders.iter().any(|holder| !holder.is_fallback) {
        holders.retain(|holder| !holder.is_fallback);
    }
    if origin == ReadOrigin::Holders {
        // An idle session restarts in slow start, so a holder's second one saves a round trip. Under
        // packet loss it doubles the rate.
        let sessions = holders.iter().flat_map(|holder| {
            let routers = [Some(holder.address.gateway), holder.address.standby];
            routers.into_iter().flatten().map(move |router| (holder, router))
        });
        let paths = sessions.filter_map(|(holder, router)| {
            let path = match find_connection(context, router)? {
                LOOPBACK => create_shortest_path(holder)?,
                connection => create_path(connection, ReadOrigin::Relay(holder.address), holder),
            };
            let session_count = 1 + u64::from(holder.address.standby.is_some());
            Some(Path { bytes_per_s: path.bytes_per_s / session_count, ..path })
        });
        return paths.collect();
    }
    holders.sort_by_key(Source::get_id);
    // Both routers of a holder carry a part of its share, which spreads their egress.
    let mut paths = Vec::new();
    for holder in &holders {
        let routers = [Some(holder.address.gateway), holder.address.standby].into_iter().flatten();
        let connections: Vec<ConnectionId> =
            routers.filter_map(|router| find_connection(context, router)).collect();
        for &connection in &connections {
            let mut path = create_path(connection, ReadOrigin::Relay(holder.address), holder);
            path.bytes_per_s /= connections.len() as u64;
            if connection != LOOPBACK {
                path.bytes_per_s = path.bytes_per_s.min(uplink_bytes_per_s / REMOTE_PATH_DIVISOR);
            }
            paths.push(path);
        }
    }
    let total_rate: u64 = paths.iter().map(|path| path.bytes_per_s).sum();
    let get_residue = |rate: u64| {
        ((rate * u64::from(HOLDER_STRIPE_PERIOD) + total_rate / 2) / total_rate.max(1)) as u32
    };
    let mut preceding_rate = 0;
    for path in &mut paths {
        let start = get_residue(preceding_rate);
        preceding_rate += path.bytes_per_s;
        let (residues, exclusive_until) =
            (start..get_residue(preceding_rate), context.now + HOLDER_HEDGE_DELAY);
        path.affinity = Some(Affinity { period: HOLDER_STRIPE_PERIOD, residues, exclusive_until });
    }
    paths
}

pub(crate) fn is_mesh_cheap(context: &Context) -> bool {
    context.network.get_uplink_bytes_per_s() >= MIN_CHEAP_MESH_BYTES_PER_S
}

/// A block that comes through another router costs egress twice. It does so only if this router's
/// own tabs would miss `deadline`.
pub(crate) fn reserve_mesh_paths(deadline: Timestamp, paths: &mut [Path]) {
    for path in paths.iter_mut().filter(|path| path.role == PathRole::Relay) {
        path.role = PathRole::Reserve { until: deadline };
    }
}

fn find_connection(context: &Context, router: RouterId) -> Option<ConnectionId> {
    if router == context.network.get_router_id() {
        Some(LOOPBACK)
    } else {
        context.network.routers.get_router_connection(router)
    }
}
