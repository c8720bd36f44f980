//! In-process emulation of a node's access link, its NAT, and the paths to other hosts.
//!
//! UDP datagrams and the modeled TCP segments of WebSockets share one queue in each direction. The
//! sender of a datagram computes the delay of its path. The end that opened a WebSocket models both
//! of its directions, and the end that accepted it only limits its own rate.

mod datagrams;
mod nat;
mod sctp;
mod stream;
mod wire;

use std::{
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use blindcast_transport::{
    SctpAssociation,
    shaping::{Direction, LinkShaper, StreamShaper},
};

pub use self::sctp::BrowserAssociation;
pub use self::wire::{Wire, get_release_time};
use self::{
    datagrams::Datagrams,
    stream::{RateLimitedStream, TcpStream},
    wire::SharedWire,
};
use crate::network::{AccessLink, Internet};

/// Returns the link of the host that has a real UDP address. It is a router or has a [`Shaper`].
pub type HostLookup = Box<dyn Fn(SocketAddr) -> Option<AccessLink> + Send + Sync>;

/// What a shaper knows of the other hosts. An unknown one is as far away as a router.
pub struct RemoteHosts {
    pub internet: Internet,
    /// The URL and the link of each router.
    pub routers: Vec<(String, AccessLink)>,
    pub find_host: HostLookup,
    /// The routers are shaped and on this machine, so feedback reaches them at once.
    pub has_local_routers: bool,
}

impl Default for RemoteHosts {
    fn default() -> Self {
        Self {
            internet: Internet::default(),
            routers: Vec::new(),
            find_host: Box::new(|_| None),
            has_local_routers: false,
        }
    }
}

pub struct Shaper {
    link: AccessLink,
    hosts: Arc<RemoteHosts>,
    wire: SharedWire,
    datagrams: Mutex<Datagrams>,
}

impl Shaper {
    pub fn new(link: AccessLink, hosts: Arc<RemoteHosts>) -> Self {
        let wire = SharedWire::new(link);
        let datagrams = Mutex::new(Datagrams::new(link, hosts.clone(), wire.clone()));
        Self { link, hosts, wire, datagrams }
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

    /// Returns the one-way delays to and from the router at `url`, indexed by [`Direction`].
    fn get_router_latencies(&self, url: &str) -> [Duration; 2] {
        let router = self.hosts.routers.iter().find(|(other, _)| wire::is_same_router(url, other));
        let router = router.map_or(AccessLink::for_router(f64::INFINITY, 0.0), |(_, link)| *link);
        [(&self.link, &router), (&router, &self.link)]
            .map(|(from, to)| Duration::from_secs_f64(self.hosts.internet.get_latency_s(from, to)))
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
        match direction {
            _ if self.link.is_relay_only => {}
            Direction::Uplink => _ = self.lock_datagrams().send_datagram(now, remote, datagram),
            Direction::Downlink => self.lock_datagrams().receive_datagram(now, remote, datagram),
        }
    }

    fn pop_datagrams(&self, now: Timestamp, direction: Direction) -> Vec<(SocketAddr, Vec<u8>)> {
        self.lock_datagrams().pop_datagrams(now, direction)
    }

    fn get_deadline(&self, direction: Direction) -> Option<Timestamp> {
        self.lock_datagrams().get_deadline(direction)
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
        // A range connection has no frames on the wire.
        let has_feedback =
            self.hosts.has_local_routers && url.is_some_and(|url| url.starts_with("ws"));
        let stream: Box<dyn StreamShaper> = match latencies {
            [Duration::ZERO, Duration::ZERO] => Box::new(RateLimitedStream::new(wire, direction)),
            _ => Box::new(TcpStream::new(wire, direction, latencies, has_feedback)),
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
