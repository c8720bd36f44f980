//! The opening of WebSockets and data channels.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Input, signal::SessionDescription, upgrade::EarlyOpen};
use blindcast_testkit::network::{Flow, Nat};
use blindcast_transport::{ConnectionKind, DtlsRole};
use rand::RngExt;

use super::{
    AccessLink, CHANNEL_FAILURE_TIMEOUT, Deferred, Interface, Packet, SendStream, URL_PREFIX,
    ice::{can_connect, get_public_ip, parse_description},
    packet::{Caller, Socket},
    path::{MIN_LATENCY, Route, get_latency},
};
use crate::{
    engine::ActorId,
    signal::{Context, Signal},
    workers::ServedKind,
};

/// Round trips before a WebSocket's upgrade request: TCP and TLS 1.3.
const WEBSOCKET_SETUP_ROUND_TRIPS: u32 = 2;

/// Round trips from accepting an answer to an open data channel: ICE, DTLS 1.3 and SCTP.
const CHANNEL_SETUP_ROUND_TRIPS: u32 = 3;

/// Processing in a data channel's handshake, both native ends together.
const CHANNEL_SETUP_CPU_TIME: Duration = Duration::from_millis(3);

/// Packets in a data channel's handshake whose loss delays it.
const CHANNEL_SETUP_PACKET_COUNT: i32 = 6;

/// Round trips that a lost handshake packet costs.
const CHANNEL_SETUP_LOSS_ROUND_TRIPS: u32 = 2;

/// One burst holds a full frame.
const MAX_BURST_PACKET_COUNT: u32 = 16;

impl Interface {
    pub(crate) fn set_household(&mut self, index: u8) {
        self.modem.access_link.household = Some(index);
    }

    pub(super) fn connect(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        url: &str,
        early_open: Option<Box<EarlyOpen>>,
    ) {
        let Some(host) = url.strip_prefix(URL_PREFIX).and_then(|number| number.parse().ok()) else {
            return self
                .inputs
                .push_back(Input::Closed { connection, reason: format!("unknown host in {url}") });
        };
        // No process has incarnation 0, so until the reply this socket names only the host.
        self.add_connection(connection, ConnectionKind::WebSocket).remote =
            Some(Socket { host: ActorId(host), incarnation: 0, connection });
        let rtt = 2 * self.get_router_latency(ActorId(host))
            + self.modem.get_round_trip_delay(context.now, ConnectionKind::WebSocket);
        let time = context.now + rtt * WEBSOCKET_SETUP_ROUND_TRIPS;
        self.defer(context, time, connection, Deferred::Upgrade(early_open));
    }

    pub(super) fn send_upgrade(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        early_open: Option<Box<EarlyOpen>>,
    ) {
        let Some(Socket { host, .. }) = self.connections[&connection].remote else { return };
        let caller = self.describe_caller(context, connection, self.get_router_latency(host));
        let length = early_open
            .iter()
            .flat_map(|open| open.to_protocols())
            .map(|protocol| protocol.len())
            .sum::<usize>();
        let exit_time =
            self.modem.uplink.push(context.now, ConnectionKind::WebSocket, length as u32);
        let time = exit_time.max(context.now + caller.queue_delay / 2) + caller.latency;
        let early_open = early_open.filter(|_| length > 0);
        self.egress.transmit(
            context,
            host,
            time,
            Signal::Packet(Packet::Connect { caller, early_open }),
        );
    }

    pub(super) fn get_router_latency(&self, router: ActorId) -> Duration {
        let own = self.modem.access_link;
        let region = self.internet.get_router_region(router.0 as usize);
        get_latency(&self.internet, &own, &AccessLink { region, is_router: true, ..own })
    }

    /// As in a browser, each offer waits for a STUN server.
    pub(super) fn create_offer(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        self.add_connection(connection, ConnectionKind::DataChannel);
        let latency = self.stun_servers.iter().map(|server| self.get_router_latency(*server)).min();
        let is_probing = self.probe.is_some_and(|(probe, _)| self.connections.contains_key(&probe));
        let queue_delay = self.modem.get_round_trip_delay(context.now, ConnectionKind::DataChannel)
            + self.probed_delay * u32::from(is_probing);
        let time =
            context.now + latency.map_or(Duration::ZERO, |latency| 2 * latency + queue_delay);
        self.deliver(context, self.get_socket(context, connection), time, Deferred::Describe);
    }

    pub(super) fn accept_offer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        offer: &SessionDescription,
    ) {
        self.add_connection(connection, ConnectionKind::DataChannel);
        self.set_remote_description(context, connection, offer);
        self.handle_deferred(context, self.incarnation, connection, Deferred::Describe);
    }

    /// Sends the first handshake packet. The other end computes when the handshake completes.
    pub(super) fn accept_answer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        answer: &SessionDescription,
    ) {
        let Some(to) = self.set_remote_description(context, connection, answer) else { return };
        let latency = Duration::from_secs_f64(self.modem.access_link.rtt_s / 2.0).max(MIN_LATENCY);
        let packet =
            Packet::Handshake { to, caller: self.describe_caller(context, connection, latency) };
        self.egress.transmit(context, to.host, context.now + latency, Signal::Packet(packet));
    }

    fn set_remote_description(
        &mut self,
        context: &mut Context<'_>,
        id: ConnectionId,
        description: &SessionDescription,
    ) -> Option<Socket> {
        self.defer(context, context.now + CHANNEL_FAILURE_TIMEOUT, id, Deferred::ConnectTimeout);
        let connection =
            self.connections.get_mut(&id).filter(|connection| connection.send_stream.is_none())?;
        let (remote, families, role) = parse_description(description)?;
        (connection.remote, connection.remote_families) = (Some(remote), families);
        connection.is_remote_dtls_client = role == DtlsRole::Client;
        connection.remote
    }

    pub(super) fn describe_caller(
        &self,
        context: &Context<'_>,
        id: ConnectionId,
        latency: Duration,
    ) -> Box<Caller> {
        let connection = &self.connections[&id];
        Box::new(Caller {
            socket: self.get_socket(context, id),
            access_link: self.modem.access_link,
            latency,
            queue_delay: self.modem.get_round_trip_delay(context.now, connection.kind),
            families: connection.remote_families,
        })
    }

    pub(super) fn handle_setup_packet(&mut self, context: &mut Context<'_>, packet: Packet) {
        let own = self.modem.access_link;
        match &packet {
            Packet::Connect { caller, early_open } => {
                self.accept_websocket(context, caller, early_open.clone())
            }
            Packet::ConnectRange(caller) => self.accept_range(context, caller),
            Packet::Handshake { to, caller } => {
                if let Some(connection) = self.find_connection(*to)
                    && connection.send_stream.is_none()
                    && connection.remote == Some(caller.socket)
                    && can_connect(
                        (&own, connection.remote_families),
                        (&caller.access_link, caller.families),
                    )
                {
                    self.complete_handshake(context, to.connection, caller);
                }
            }
            Packet::Established { to, caller } if self.find_connection(*to).is_some() => {
                self.create_send_stream(to.connection, caller);
                self.handle_deferred(context, to.incarnation, to.connection, Deferred::Open);
            }
            _ => refuse_packet(context, &packet),
        }
    }

    fn accept_websocket(
        &mut self,
        context: &mut Context<'_>,
        caller: &Caller,
        early_open: Option<Box<EarlyOpen>>,
    ) {
        self.last_accepted_connection.0 += 1;
        let connection = self.last_accepted_connection;
        let state = self.add_connection(connection, ConnectionKind::WebSocket);
        (state.is_open, state.served_kind) = (true, Some(ServedKind::Session));
        self.multiplexer.set_trusted(connection, false);
        let latency = self.create_send_stream(connection, caller).latency;
        let delay = self.workers.charge_connection(context.now, ServedKind::Session) - context.now;
        self.send_established(context, connection, caller.socket, delay, latency);
        self.advance_flow(context, connection, None);
        let remote_ip = get_public_ip(caller.socket.host, &caller.access_link).into();
        self.inputs.push_back(Input::Accepted { connection, remote_ip, early_open });
    }

    fn complete_handshake(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        caller: &Caller,
    ) {
        let &Route { latency, rtt, delivery_ratio, .. } =
            self.create_send_stream(connection, caller);
        let is_lossy = !self.modem.rng.random_bool(delivery_ratio.powi(CHANNEL_SETUP_PACKET_COUNT));
        // A NAT that filters drops the answerer's checks until the offerer has sent its own.
        // An offerer that is the DTLS client starts only after its own check, whatever its NAT.
        let is_offerer_first = caller.access_link.nat > Nat::Open
            || self.connections[&connection].is_remote_dtls_client;
        let round_trip_count = CHANNEL_SETUP_ROUND_TRIPS
            + u32::from(is_offerer_first)
            + u32::from(is_lossy) * CHANNEL_SETUP_LOSS_ROUND_TRIPS;
        let queue_delay = caller.queue_delay
            + self.modem.get_round_trip_delay(context.now, ConnectionKind::DataChannel);
        let duration = (rtt + queue_delay) * round_trip_count
            + CHANNEL_SETUP_CPU_TIME
            + self.modem.access_link.get_handshake_delay(&caller.access_link);
        let delay = duration.saturating_sub(caller.latency + latency);
        self.deliver(
            context,
            self.get_socket(context, connection),
            context.now + delay,
            Deferred::Open,
        );
        self.send_established(context, connection, caller.socket, delay, latency);
    }

    pub(super) fn send_established(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        to: Socket,
        delay: Duration,
        latency: Duration,
    ) {
        let time = context.now + delay + latency;
        self.connections.entry(connection).and_modify(|connection| connection.last_arrival = time);
        let packet =
            Packet::Established { to, caller: self.describe_caller(context, connection, latency) };
        self.egress.transmit(context, to.host, time, Signal::Packet(packet));
    }

    pub(super) fn create_send_stream(&mut self, id: ConnectionId, caller: &Caller) -> &Route {
        let connection = self.connections.get_mut(&id).expect("the connection is being set up");
        let route =
            Route::new(&self.internet, &mut self.modem, connection.kind, caller.access_link);
        let algorithm = self.modem.access_link.get_algorithm(connection.kind);
        let flow = Flow::new(algorithm, route.rtt, MAX_BURST_PACKET_COUNT);
        connection.remote = Some(caller.socket);
        let send_stream = SendStream { route, flow, unreported_length: 0, advance_at: None };
        &connection.send_stream.insert(Box::new(send_stream)).route
    }
}

/// Answers a packet for which a host has no connection, or no running process.
pub(crate) fn refuse_packet(context: &mut Context<'_>, packet: &Packet) {
    if let Packet::Connect { caller, .. }
    | Packet::ConnectRange(caller)
    | Packet::Established { caller, .. } = packet
    {
        let to = caller.socket;
        context.send(to.host, context.now + caller.latency, Signal::Packet(Packet::Close { to }));
    }
}
