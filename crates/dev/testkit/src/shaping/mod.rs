//! In-process emulation of a node's access link, its NAT, and the paths to other hosts.
//!
//! UDP datagrams and the modeled TCP segments of WebSockets share one queue in each direction. The
//! sender of a datagram adds the delay of its path. The end that opened a WebSocket models both
//! of its directions, and the end that accepted it only limits its own rate.

mod nat;
mod sctp;
mod stream;
mod wire;

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use blindcast_transport::{
    ConnectionKind, SctpAssociation,
    shaping::{Direction, LinkShaper, StreamShaper},
};
use rustc_hash::FxHashMap;

pub use self::sctp::BrowserAssociation;
pub use self::wire::{Wire, get_release_time};
use self::{
    nat::Gateway,
    stream::{RateLimitedStream, TcpStream},
    wire::SharedWire,
};
use crate::network::{AccessLink, Internet};

const IP_AND_UDP_HEADER_LENGTH: u32 = 28;

/// The first bytes of a STUN binding success response.
const BINDING_SUCCESS_PREFIX: [u8; 2] = [1, 1];

/// Returns the link of the host that has a real UDP address.
pub type HostLookup = Box<dyn Fn(SocketAddr) -> Option<AccessLink> + Send + Sync>;

/// What a shaper knows of the other hosts. An unknown one is as far away as a router.
pub struct RemoteHosts {
    pub internet: Internet,
    /// The URL and the link of each router.
    pub routers: Vec<(String, AccessLink)>,
    pub find_host: HostLookup,
}

impl Default for RemoteHosts {
    fn default() -> Self {
        Self { internet: Internet::default(), routers: Vec::new(), find_host: Box::new(|_| None) }
    }
}

#[derive(Clone, Copy)]
struct DatagramPath {
    remote: AccessLink,
    latency: Duration,
}

/// Datagrams with their remote addresses, by release time and then in order of arrival.
type DelayedDatagrams = BTreeMap<(Timestamp, u64), (SocketAddr, Vec<u8>)>;

struct Datagrams {
    gateway: Gateway,
    paths: FxHashMap<SocketAddr, DatagramPath>,
    /// Indexed by [`Direction`].
    delayed: [DelayedDatagrams; 2],
    count: u64,
}

pub struct Shaper {
    link: AccessLink,
    hosts: Arc<RemoteHosts>,
    wire: SharedWire,
    datagrams: Mutex<Datagrams>,
}

impl Shaper {
    pub fn new(link: AccessLink, hosts: Arc<RemoteHosts>) -> Self {
        let datagrams = Datagrams {
            gateway: Gateway::new(link),
            paths: FxHashMap::default(),
            delayed: Default::default(),
            count: 0,
        };
        Self { link, hosts, wire: SharedWire::new(link), datagrams: Mutex::new(datagrams) }
    }

    /// Returns the bytes of all IP packets that the node has sent.
    pub fn get_sent_bytes(&self) -> u64 {
        self.wire.lock().get_queue(Direction::Uplink).get_total_length()
    }

    /// Holds back the traffic of the connections that this node opens to the routers at `urls`.
    pub fn set_unreachable_routers(&self, urls: Vec<String>) {
        self.wire.lock().unreachable_urls = urls;
    }

    fn lock_datagrams(&self) -> std::sync::MutexGuard<'_, Datagrams> {
        self.datagrams.lock().expect("no code panics while it holds the datagrams")
    }

    fn create_path(&self, remote: Option<AccessLink>) -> DatagramPath {
        let unknown = AccessLink::new(f64::INFINITY, 0.0);
        let located = remote.unwrap_or(AccessLink { is_router: true, ..unknown });
        let latency_s = self.hosts.internet.get_latency_s(&self.link, &located);
        let remote = remote.unwrap_or(unknown);
        DatagramPath { remote, latency: Duration::from_secs_f64(latency_s) }
    }

    /// Returns the one-way delays to and from the router at `url`, indexed by [`Direction`].
    fn get_router_latencies(&self, url: &str) -> [Duration; 2] {
        let router = self.hosts.routers.iter().find(|(other, _)| wire::is_same_router(url, other));
        let router = router.map_or(AccessLink::for_router(f64::INFINITY, 0.0), |(_, link)| *link);
        [(&self.link, &router), (&router, &self.link)]
            .map(|(from, to)| Duration::from_secs_f64(self.hosts.internet.get_latency_s(from, to)))
    }

    /// Returns `None` if the datagram is lost or filtered.
    fn route_datagram(
        &self,
        now: Timestamp,
        direction: Direction,
        remote: SocketAddr,
        mut datagram: Vec<u8>,
    ) -> Option<()> {
        let Datagrams { gateway, paths, delayed, count } = &mut *self.lock_datagrams();
        let mut get_path = |address| {
            *paths
                .entry(address)
                .or_insert_with(|| self.create_path((self.hosts.find_host)(address)))
        };
        let (address, delay) = match direction {
            Direction::Uplink => {
                // DTLS starts when an ICE check succeeds, so this delays a handshake exactly once.
                let is_check_response = datagram.starts_with(&BINDING_SUCCESS_PREFIX);
                let address = gateway.translate_outbound(now, remote, &mut datagram)?;
                let DatagramPath { remote, latency } = get_path(address);
                (
                    address,
                    latency + self.link.get_handshake_delay(&remote) * is_check_response.into(),
                )
            }
            Direction::Downlink => {
                let is_from_router = get_path(remote).remote.is_router;
                (
                    gateway.translate_inbound(now, remote, is_from_router, &mut datagram)?,
                    Duration::ZERO,
                )
            }
        };
        let length = datagram.len() as u32 + IP_AND_UDP_HEADER_LENGTH;
        let time =
            self.wire.lock().transmit(now, direction, ConnectionKind::DataChannel, length)?;
        *count += 1;
        delayed[direction as usize]
            .insert((get_release_time(time + delay), *count), (address, datagram));
        Some(())
    }
}

impl LinkShaper for Shaper {
    fn list_host_ips(&self, ip: IpAddr) -> Vec<IpAddr> {
        self.lock_datagrams().gateway.list_host_ips(ip)
    }

    fn push_datagram(
        &self,
        now: Timestamp,
        direction: Direction,
        remote: SocketAddr,
        datagram: Vec<u8>,
    ) {
        if !self.link.is_relay_only {
            self.route_datagram(now, direction, remote, datagram);
        }
    }

    fn pop_datagrams(&self, now: Timestamp, direction: Direction) -> Vec<(SocketAddr, Vec<u8>)> {
        let delayed = &mut self.lock_datagrams().delayed[direction as usize];
        delayed.extract_if(..=(now, u64::MAX), |_, _| true).map(|(_, datagram)| datagram).collect()
    }

    fn get_deadline(&self, direction: Direction) -> Option<Timestamp> {
        self.lock_datagrams().delayed[direction as usize].keys().next().map(|(time, _)| *time)
    }

    fn create_association(&self, now: Timestamp) -> Option<Box<dyn SctpAssociation>> {
        let tag = self.link.seed ^ now.0 as u32;
        (!self.link.has_native_sctp)
            .then(|| Box::new(BrowserAssociation::connect(now, tag, tag)) as _)
    }

    fn get_router_rtt(&self, url: &str) -> Option<Duration> {
        self.wire.lock().is_reachable(url).then(|| self.get_router_latencies(url).iter().sum())
    }

    fn open_stream(
        &self,
        url: Option<&str>,
        direction: Direction,
    ) -> Option<Box<dyn StreamShaper>> {
        let wire = self.wire.clone();
        let latencies = url.map_or([Duration::ZERO; 2], |url| self.get_router_latencies(url));
        let stream: Box<dyn StreamShaper> = match latencies {
            [Duration::ZERO, Duration::ZERO] => Box::new(RateLimitedStream::new(wire, direction)),
            _ => Box::new(TcpStream::new(wire, direction, latencies)),
        };
        match url {
            Some(url) if self.link.is_router => {
                Some(Box::new(stream::SplittableStream::new(stream, self.wire.clone(), url)))
            }
            None if direction == Direction::Downlink => None,
            _ => Some(stream),
        }
    }
}
