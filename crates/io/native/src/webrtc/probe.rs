//! Sends one binding request to many STUN servers, and notes which answers first.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    task::{Context, Poll},
};

use blindcast_protocol::{ConnectionId, Timestamp};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use super::{
    gatherer::{RETRY_INTERVAL, resolve_servers},
    stun::BindingRequest,
};

/// Two addresses of each family show whether a NAT is symmetric.
const MAX_ADDRESS_COUNT: usize = 4;

pub(super) struct Probe {
    pub(super) connection: ConnectionId,
    /// Each server gets its request as soon as its own name is resolved.
    resolutions: FuturesUnordered<BoxFuture<'static, (String, Vec<SocketAddr>)>>,
    server_names: BTreeMap<SocketAddr, String>,
    unsent_servers: Vec<SocketAddr>,
    is_sent: bool,
    /// The address for a socket that reaches the servers, if no WebSocket is needed to find one.
    pub(super) bind_ip: Option<IpAddr>,
    request: BindingRequest,
    pub(super) retry_at: Option<Timestamp>,
    pub(super) reflexive_addresses: BTreeSet<SocketAddr>,
}

/// An answer with a new public address.
pub(super) struct ProbeAnswer {
    /// The server's name, if no other has answered before.
    pub(super) first_name: Option<String>,
    /// The address of the interface that reaches the server.
    pub(super) local_ip: Option<IpAddr>,
}

impl Probe {
    pub(super) fn new(connection: ConnectionId, names: Vec<String>) -> Self {
        let resolve = |name: String| {
            resolve_servers(vec![name.clone()]).map(|servers| (name, servers)).boxed()
        };
        Self {
            connection,
            resolutions: names.into_iter().map(resolve).collect(),
            server_names: BTreeMap::new(),
            unsent_servers: Vec::new(),
            is_sent: false,
            bind_ip: None,
            request: BindingRequest::generate(),
            retry_at: None,
            reflexive_addresses: BTreeSet::new(),
        }
    }

    pub(super) fn poll_resolutions(&mut self, task: &mut Context<'_>) {
        while let Poll::Ready(Some((name, servers))) = self.resolutions.poll_next_unpin(task) {
            // A loopback socket has one family, and `localhost` does not say in which its router listens.
            let is_usable =
                servers.len() == 1 || !servers.iter().any(|server| server.ip().is_loopback());
            if is_usable && self.bind_ip.is_none() {
                self.bind_ip = servers.iter().find_map(|server| find_local_ip(*server));
            }
            self.server_names.extend(servers.iter().map(|server| (*server, name.clone())));
            self.unsent_servers.extend(servers);
        }
    }

    /// Returns whether this call has sent the first request.
    pub(super) fn send_requests(
        &mut self,
        now: Timestamp,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) -> bool {
        if self.retry_at.take_if(|time| *time <= now).is_some() {
            self.unsent_servers = self.server_names.keys().copied().collect();
        }
        if !self.unsent_servers.is_empty() && self.reflexive_addresses.is_empty() {
            self.retry_at.get_or_insert(now + RETRY_INTERVAL);
        }
        let is_first =
            !self.unsent_servers.is_empty() && !std::mem::replace(&mut self.is_sent, true);
        self.unsent_servers.drain(..).for_each(|server| send(server, &self.request.bytes));
        is_first
    }

    pub(super) fn is_server(&self, address: SocketAddr) -> bool {
        self.server_names.contains_key(&address)
    }

    pub(super) fn handle_response(
        &mut self,
        server: SocketAddr,
        datagram: &[u8],
    ) -> Option<ProbeAnswer> {
        let name = self.server_names.get(&server)?;
        let address = self.request.read_response(datagram)?;
        self.retry_at = None;
        let first_name = self.reflexive_addresses.is_empty().then(|| name.clone());
        (self.reflexive_addresses.len() < MAX_ADDRESS_COUNT
            && self.reflexive_addresses.insert(address))
        .then(|| ProbeAnswer { first_name, local_ip: find_local_ip(server) })
    }
}

/// Asks the routing table, and sends nothing.
fn find_local_ip(remote: SocketAddr) -> Option<IpAddr> {
    let any_ip: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_ip, 0)).ok()?;
    socket.connect(remote).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
