//! The opening of WebSockets and data channels.

use std::time::Duration;

use blindcast_protocol::{Input, LinkId, signal::SessionDescription};
use blindcast_testkit::network::{Algorithm, Flow, Nat};
use blindcast_transport::LinkKind;
use rand::RngExt;

use super::{
    AccessLink, CHANNEL_FAILURE_TIMEOUT, Connection, Deferred, Interface, Packet, URL_PREFIX,
    ice::{can_connect, get_public_ip, parse_description},
    packet::{Caller, Socket},
    path::{MIN_LATENCY, Route, get_latency},
};
use crate::{
    engine::ActorId,
    signal::{Context, Signal},
};

/// Round trips until a router accepts a WebSocket: TCP, TLS 1.3 and the upgrade request.
const WEBSOCKET_ACCEPT_ROUND_TRIPS: f64 = 2.5;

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

    pub(super) fn connect(&mut self, context: &mut Context<'_>, link: LinkId, url: &str) {
        let Some(host) = url.strip_prefix(URL_PREFIX).and_then(|number| number.parse().ok()) else {
            return self
                .inputs
                .push_back(Input::Closed { link, reason: format!("unknown host in {url}") });
        };
        // No process has incarnation 0, so until the reply this socket names only the host.
        self.add_link(link, LinkKind::WebSocket).remote =
            Some(Socket { host: ActorId(host), incarnation: 0, link });
        let own = self.modem.access_link;
        let region = self.internet.get_router_region(host as usize);
        let latency =
            get_latency(&self.internet, &own, &AccessLink { region, is_router: true, ..own });
        let caller = self.describe_caller(context, link, latency);
        let delay = (2 * latency + caller.queue_delay).mul_f64(WEBSOCKET_ACCEPT_ROUND_TRIPS);
        let signal = Signal::Packet(Packet::Connect(caller));
        self.egress.transmit(context, ActorId(host), context.now + delay, signal);
    }

    /// As in a browser, each offer waits for a STUN server.
    pub(super) fn create_offer(&mut self, context: &mut Context<'_>, link: LinkId) {
        self.add_link(link, LinkKind::DataChannel);
        let rtt = Duration::from_secs_f64(self.modem.access_link.rtt_s)
            + self.modem.get_round_trip_delay(context.now, LinkKind::DataChannel);
        let time = context.now + rtt * (self.stun_server_count > 0).into();
        self.deliver(context, self.get_socket(context, link), time, Deferred::Describe);
    }

    pub(super) fn accept_offer(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        offer: &SessionDescription,
    ) {
        self.add_link(link, LinkKind::DataChannel);
        self.set_remote_description(context, link, offer);
        self.handle_deferred(context, self.incarnation, link, Deferred::Describe);
    }

    /// Sends the first handshake packet. The other end computes when the handshake completes.
    pub(super) fn accept_answer(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        answer: &SessionDescription,
    ) {
        let Some(to) = self.set_remote_description(context, link, answer) else { return };
        let latency = Duration::from_secs_f64(self.modem.access_link.rtt_s / 2.0).max(MIN_LATENCY);
        let packet = Packet::Handshake { to, caller: self.describe_caller(context, link, latency) };
        self.egress.transmit(context, to.host, context.now + latency, Signal::Packet(packet));
    }

    fn set_remote_description(
        &mut self,
        context: &mut Context<'_>,
        id: LinkId,
        description: &SessionDescription,
    ) -> Option<Socket> {
        self.defer(context, context.now + CHANNEL_FAILURE_TIMEOUT, id, Deferred::ConnectTimeout);
        let link = self.links.get_mut(&id).filter(|link| link.connection.is_none())?;
        let (remote, families) = parse_description(description)?;
        (link.remote, link.remote_families) = (Some(remote), families);
        link.remote
    }

    fn describe_caller(&self, context: &Context<'_>, id: LinkId, latency: Duration) -> Box<Caller> {
        let link = &self.links[&id];
        Box::new(Caller {
            socket: self.get_socket(context, id),
            access_link: self.modem.access_link,
            latency,
            queue_delay: self.modem.get_round_trip_delay(context.now, link.kind),
            families: link.remote_families,
        })
    }

    pub(super) fn handle_setup_packet(&mut self, context: &mut Context<'_>, packet: Packet) {
        let own = self.modem.access_link;
        match &packet {
            Packet::Connect(caller) => self.accept_websocket(context, caller),
            Packet::Handshake { to, caller } => {
                if let Some(link) = self.find_link(*to)
                    && link.connection.is_none()
                    && link.remote == Some(caller.socket)
                    && can_connect(
                        (&own, link.remote_families),
                        (&caller.access_link, caller.families),
                    )
                {
                    self.complete_handshake(context, to.link, caller);
                }
            }
            Packet::Established { to, caller } if self.find_link(*to).is_some() => {
                self.create_connection(to.link, caller);
                self.handle_deferred(context, to.incarnation, to.link, Deferred::Open);
            }
            _ => refuse_packet(context, &packet),
        }
    }

    fn accept_websocket(&mut self, context: &mut Context<'_>, caller: &Caller) {
        self.last_accepted_link.0 += 1;
        let link = self.last_accepted_link;
        self.add_link(link, LinkKind::WebSocket).is_open = true;
        self.multiplexer.set_trusted(link, false);
        let latency = self.create_connection(link, caller).latency;
        self.send_established(context, link, caller.socket, Duration::ZERO, latency);
        self.advance_flow(context, link, None);
        let remote_ip = get_public_ip(caller.socket.host, &caller.access_link).into();
        self.inputs.push_back(Input::Accepted { link, remote_ip });
    }

    fn complete_handshake(&mut self, context: &mut Context<'_>, link: LinkId, caller: &Caller) {
        let &Route { latency, rtt, delivery_ratio, .. } = self.create_connection(link, caller);
        let is_lossy = !self.modem.rng.random_bool(delivery_ratio.powi(CHANNEL_SETUP_PACKET_COUNT));
        // A NAT that filters drops the answerer's checks until the offerer has sent its own.
        let round_trip_count = CHANNEL_SETUP_ROUND_TRIPS
            + u32::from(caller.access_link.nat > Nat::Open)
            + u32::from(is_lossy) * CHANNEL_SETUP_LOSS_ROUND_TRIPS;
        let queue_delay = caller.queue_delay
            + self.modem.get_round_trip_delay(context.now, LinkKind::DataChannel);
        let duration = (rtt + queue_delay) * round_trip_count
            + CHANNEL_SETUP_CPU_TIME
            + self.modem.access_link.get_handshake_delay(&caller.access_link);
        let delay = duration.saturating_sub(caller.latency + latency);
        self.deliver(context, self.get_socket(context, link), context.now + delay, Deferred::Open);
        self.send_established(context, link, caller.socket, delay, latency);
    }

    fn send_established(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        to: Socket,
        delay: Duration,
        latency: Duration,
    ) {
        let time = context.now + delay + latency;
        self.links.entry(link).and_modify(|link| link.last_arrival = time);
        let packet =
            Packet::Established { to, caller: self.describe_caller(context, link, latency) };
        self.egress.transmit(context, to.host, time, Signal::Packet(packet));
    }

    fn create_connection(&mut self, id: LinkId, caller: &Caller) -> &Route {
        let link = self.links.get_mut(&id).expect("the link is being set up");
        let route = Route::new(&self.internet, &mut self.modem, link.kind, caller.access_link);
        let algorithm = match link.kind {
            LinkKind::WebSocket if self.modem.access_link.is_router => Algorithm::Bbr,
            LinkKind::WebSocket => Algorithm::Cubic,
            _ if self.modem.access_link.has_native_sctp => Algorithm::NativeSctp,
            _ => Algorithm::Sctp,
        };
        let flow = Flow::new(algorithm, route.rtt, MAX_BURST_PACKET_COUNT);
        link.remote = Some(caller.socket);
        let connection = Connection { route, flow, unreported_length: 0, advance_at: None };
        &link.connection.insert(Box::new(connection)).route
    }
}

/// Answers a packet for which a host has no link, or no running process.
pub(crate) fn refuse_packet(context: &mut Context<'_>, packet: &Packet) {
    if let Packet::Connect(caller) | Packet::Established { caller, .. } = packet {
        let to = caller.socket;
        context.send(to.host, context.now + caller.latency, Signal::Packet(Packet::Close { to }));
    }
}
