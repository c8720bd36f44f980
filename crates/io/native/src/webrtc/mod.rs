//! The data channel connections of a node, all on one UDP socket.

mod channel;
mod dtls;
mod gatherer;
mod ice;
mod probe;
mod stun;
mod table;
mod udp;

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    task::Context,
};

use blindcast_protocol::{ConnectionId, Input, Timestamp, signal::SessionDescription};
use blindcast_transport::{
    Candidate, CandidateAddress, CandidateKind, Description, shaping::Direction,
};
pub use stun::serve_stun;
pub use udp::bind_udp_socket;

use self::{
    gatherer::Gatherer,
    probe::{Probe, ProbeAnswer},
    table::ChannelTable,
    udp::DatagramSocket,
};
use crate::{clock::find_earliest, config::DriverConfig, context::ConnectionContext};

/// The most recent addresses are kept when the host moves between networks.
const MAX_HOST_ADDRESS_COUNT: usize = 4;

pub(crate) struct Channels {
    table: ChannelTable,
    gatherer: Gatherer,
    probe: Option<Probe>,
    /// Bound at first use, so a router has none.
    socket: Option<DatagramSocket>,
    /// A bind without a free port is slow, so after a failure only a new connection causes another.
    has_bind_failed: bool,
    /// `None` selects by the first of `host_ips`.
    bind_ip: Option<IpAddr>,
    bind_port: u16,
    host_ips: Vec<IpAddr>,
    /// Connections whose local description waits for the socket or for the first STUN response.
    undescribed_connections: Vec<ConnectionId>,
}

impl Channels {
    pub(crate) fn new(config: &DriverConfig) -> Self {
        Self {
            table: ChannelTable::default(),
            gatherer: Gatherer::default(),
            probe: None,
            socket: None,
            has_bind_failed: false,
            bind_ip: config.udp_ip,
            bind_port: config.udp_port,
            host_ips: config.udp_ip.into_iter().filter(|ip| !ip.is_unspecified()).collect(),
            undescribed_connections: Vec::new(),
        }
    }

    pub(crate) fn is_idle(&self, context: &ConnectionContext) -> bool {
        context.get_shaper_deadline(Direction::Uplink).is_none()
            && self.table.is_empty()
            && self.table.resources.outbound.is_empty()
    }

    pub(crate) fn get_deadline(&self, context: &ConnectionContext) -> Option<Timestamp> {
        let outbound = &self.table.resources.outbound;
        find_earliest([
            self.table.get_deadline(),
            self.gatherer.get_deadline(),
            self.probe.as_ref().and_then(|probe| probe.retry_at),
            self.socket.as_ref().and_then(|socket| socket.get_deadline(context, outbound)),
        ])
    }

    /// Records the local address of a WebSocket as a host candidate.
    pub(crate) fn add_local_ip(&mut self, ip: IpAddr) {
        // While a probe runs, the public addresses are recent.
        if self.probe.is_none() {
            self.gatherer.restart();
        }
        self.add_host_ip(ip);
    }

    fn add_host_ip(&mut self, ip: IpAddr) {
        let bound_ip = self.socket.as_ref().map(|socket| socket.get_local_address().ip());
        let is_bound_to_all = bound_ip.or(self.bind_ip).is_none_or(|ip| ip.is_unspecified());
        if is_bound_to_all && !self.host_ips.contains(&ip) {
            self.host_ips.insert(0, ip);
            self.host_ips.truncate(MAX_HOST_ADDRESS_COUNT);
        }
    }

    pub(crate) fn set_stun_servers(&mut self, addresses: Vec<String>) {
        self.gatherer.set_servers(addresses);
    }

    pub(crate) fn start_probe(&mut self, connection: ConnectionId, addresses: Vec<String>) {
        self.table.insert(connection, true);
        self.probe = Some(Probe::new(connection, addresses));
    }

    pub(crate) fn create_offer(&mut self, connection: ConnectionId) {
        self.table.insert(connection, true);
        self.undescribed_connections.push(connection);
    }

    pub(crate) fn accept_offer(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        offer: &SessionDescription,
    ) {
        self.table.insert(connection, false);
        self.undescribed_connections.push(connection);
        self.accept_answer(context, connection, offer);
    }

    pub(crate) fn accept_answer(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        answer: &SessionDescription,
    ) {
        let (now, is_local) = (context.now, self.host_ips.iter().any(IpAddr::is_loopback));
        self.table.update(context, connection, |channel| {
            let description = Description::decode(answer)?;
            channel.set_remote(now, &description, list_usable_addresses(&description, is_local));
            Ok(())
        });
    }

    pub(crate) fn send_frame(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        frame: Vec<u8>,
    ) {
        let now = context.now;
        self.table.update(context, connection, |channel| {
            channel.send_frame(now, frame);
            Ok(())
        });
    }

    pub(crate) fn begin_closing(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
    ) {
        let now = context.now;
        self.probe.take_if(|probe| probe.connection == connection);
        self.table.update(context, connection, |channel| {
            channel.begin_closing(now);
            Ok(())
        });
    }

    pub(crate) fn finish_sending(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
    ) {
        self.table.update(context, connection, |channel| {
            channel.finish_sending();
            Ok(())
        });
    }

    pub(crate) fn remove(&mut self, context: &mut ConnectionContext, connection: ConnectionId) {
        self.table.remove(context, connection);
    }

    /// Handles received datagrams and timeouts. Returns whether the socket may have more.
    pub(crate) fn receive(
        &mut self,
        task: &mut Context<'_>,
        context: &mut ConnectionContext,
    ) -> bool {
        let mut answers = Vec::new();
        let has_more = self.socket.as_mut().is_some_and(|socket| {
            socket.receive(task, context, |context, source, datagram| {
                // The first byte tells STUN from DTLS (RFC 7983).
                if datagram.first().is_some_and(|byte| *byte > 3) {
                    self.table.handle_dtls(context, source, datagram);
                } else if self.gatherer.is_server(source)
                    || self.probe.as_ref().is_some_and(|probe| probe.is_server(source))
                {
                    self.gatherer.handle_response(context.now, source, datagram);
                    answers.extend(
                        self.probe
                            .as_mut()
                            .and_then(|probe| probe.handle_response(source, datagram)),
                    );
                } else {
                    self.table.handle_stun(context, source, datagram);
                }
            })
        });
        answers.into_iter().for_each(|answer| self.report_probe_answer(context, answer));
        self.table.handle_timeouts(context);
        has_more
    }

    fn report_probe_answer(&mut self, context: &mut ConnectionContext, answer: ProbeAnswer) {
        answer.local_ip.into_iter().for_each(|ip| self.add_host_ip(ip));
        let Some(Probe { connection, reflexive_addresses, .. }) = &self.probe else { return };
        let (connection, candidates) =
            (*connection, self.list_candidates(context, reflexive_addresses.iter().copied()));
        self.describe_connection(context, connection, candidates);
        if let address @ Some(_) = answer.first_name {
            context.inputs.push_back(Input::Probed { connection, address });
        }
    }

    /// Completes pending descriptions and sends the datagrams that are due.
    pub(crate) fn flush(&mut self, task: &mut Context<'_>, context: &mut ConnectionContext) {
        self.probe.iter_mut().for_each(|probe| probe.poll_resolutions(task));
        let is_preparing = self.gatherer.has_servers() && !self.has_bind_failed;
        if self.socket.is_none() && (is_preparing || !self.table.is_empty()) {
            self.bind_socket(context);
        }
        let outbound = &mut self.table.resources.outbound;
        let Some(socket) = &mut self.socket else { return outbound.clear() };
        self.gatherer.poll(task, context.now, |server, request| {
            outbound.send(context, server, &[], request);
        });
        let sent_probe = self.probe.as_mut().and_then(|probe| {
            let is_first = probe.send_requests(context.now, |server, request| {
                outbound.send(context, server, &[], request)
            });
            is_first.then_some(probe.connection)
        });
        socket.flush(task, context, outbound);
        if let Some(connection) = sent_probe {
            let candidates = self.list_candidates(context, std::iter::empty());
            self.describe_connection(context, connection, candidates);
        }
        if !self.undescribed_connections.is_empty() && !self.gatherer.is_gathering() {
            let candidates = self.list_candidates(context, self.gatherer.list_addresses());
            for connection in std::mem::take(&mut self.undescribed_connections) {
                self.describe_connection(context, connection, candidates.clone());
            }
        }
    }

    fn bind_socket(&mut self, context: &mut ConnectionContext) {
        let probe_ip = self.probe.as_ref().and_then(|probe| probe.bind_ip);
        let Some(host_ip) = self.host_ips.first().copied().or(probe_ip) else { return };
        let default_ip = if host_ip.is_loopback() { host_ip } else { Ipv6Addr::UNSPECIFIED.into() };
        let address = SocketAddr::new(self.bind_ip.unwrap_or(default_ip), self.bind_port);
        match DatagramSocket::bind(address) {
            Ok(socket) => {
                self.socket = Some(socket);
                // Initializing the crypto library is slow, so the first offer must not wait for it.
                self.table.resources.get_identity();
            }
            Err(error) => {
                self.has_bind_failed = true;
                self.undescribed_connections
                    .extend(self.probe.take().map(|probe| probe.connection));
                for connection in std::mem::take(&mut self.undescribed_connections) {
                    tracing::warn!(%address, %error, "cannot bind the UDP socket");
                    self.table.remove(context, connection);
                    context
                        .report_closed(connection, format!("cannot bind UDP {address}: {error}"));
                }
            }
        }
    }

    fn list_candidates(
        &self,
        context: &ConnectionContext,
        reflexive_addresses: impl Iterator<Item = SocketAddr>,
    ) -> Vec<Candidate> {
        let Some(socket) = &self.socket else { return Vec::new() };
        let ips = self.host_ips.iter().flat_map(|&ip| {
            context.shaper.as_ref().map_or(vec![ip], |shaper| shaper.list_host_ips(ip))
        });
        let hosts: Vec<_> =
            ips.map(|ip| SocketAddr::new(ip, socket.get_local_address().port())).collect();
        let reflexive = reflexive_addresses.filter(|address| !hosts.contains(address));
        (hosts.iter().map(|address| (CandidateKind::Host, *address)))
            .chain(reflexive.map(|address| (CandidateKind::ServerReflexive, address)))
            .map(|(kind, address)| Candidate { kind, address: CandidateAddress::Ip(address) })
            .collect()
    }

    fn describe_connection(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        candidates: Vec<Candidate>,
    ) {
        let fingerprint = self.table.resources.get_identity().fingerprint;
        if let Some(channel) = self.table.get_channel(connection) {
            let description = channel.describe(fingerprint, candidates).encode();
            context.inputs.push_back(Input::Described { connection, description });
        }
    }
}

/// Skips mDNS names, whose owners' checks reveal their addresses, and addresses that are not one
/// remote host. Loopback is allowed only if `is_local`, that is, if the routers are on it too.
fn list_usable_addresses(
    description: &Description,
    is_local: bool,
) -> impl Iterator<Item = SocketAddr> {
    description.candidates.iter().filter_map(move |candidate| {
        let CandidateAddress::Ip(address) = candidate.address else { return None };
        let address = udp::to_canonical(address);
        let is_excluded = match address.ip() {
            ip if ip.is_unspecified() || ip.is_multicast() => true,
            ip if ip.is_loopback() => !is_local,
            IpAddr::V4(ip) => ip.is_broadcast() || ip.is_link_local(),
            IpAddr::V6(ip) => ip.is_unicast_link_local(),
        };
        (!is_excluded && address.port() != 0).then_some(address)
    })
}
