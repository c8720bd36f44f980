//! Link set-up and the receiving side of links.

use std::net::Ipv4Addr;

use blindcast_protocol::{Input, LinkId, Priority, Timestamp};
use blindcast_transport::LinkKind;
use rand::RngExt;

use super::{
    AccessLink, Deferred, Interface, Link, Packet, URL_PREFIX,
    model::{
        CHANNEL_FAILURE_TIMEOUT, CHANNEL_SETUP_CPU_S, CHANNEL_SETUP_LOSS_ROUND_TRIPS,
        CHANNEL_SETUP_PACKET_COUNT, CHANNEL_SETUP_ROUND_TRIPS, MIN_LATENCY,
        WEBSOCKET_ACCEPT_ROUND_TRIPS, get_congestion, get_latency, get_path, to_duration,
    },
    packet::{Caller, Socket},
    to_seconds,
    window::Window,
};
use crate::{
    engine::ActorId,
    signal::{Context, Signal},
};

impl Interface {
    pub(super) fn connect(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        url: &str,
    ) -> Option<Input> {
        let Some(host) = url.strip_prefix(URL_PREFIX).and_then(|number| number.parse().ok()) else {
            return Some(Input::Closed { link, reason: format!("unknown host in {url}") });
        };
        // No process has incarnation 0, so until the reply this socket names only the host.
        let remote = Socket { host: ActorId(host), incarnation: 0, link };
        self.links.insert(link, Link::new(LinkKind::WebSocket, Some(remote)));
        let caller = self.get_caller(context, link);
        let delay_s =
            WEBSOCKET_ACCEPT_ROUND_TRIPS * (self.access_link.rtt_s + caller.queue_delay_s);
        let time = context.now + to_duration(delay_s).max(MIN_LATENCY);
        self.transmit(context, ActorId(host), time, Signal::Packet(Packet::Connect(caller)));
        None
    }

    /// Creates a data channel. An offer waits for a STUN server, and an answer does not.
    pub(super) fn describe(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        remote: Option<Socket>,
    ) -> Option<Input> {
        self.links.insert(link, Link::new(LinkKind::DataChannel, remote));
        if !self.has_stun_server || remote.is_some() {
            return self.handle_deferred(context, self.incarnation, link, Deferred::Describe);
        }
        let delay_s =
            self.access_link.rtt_s + self.uplink.get_queue_delay_s(to_seconds(context.now));
        self.defer(context, context.now + to_duration(delay_s), link, Deferred::Describe);
        None
    }

    /// Sends the first handshake packet. The other end computes when the handshake completes.
    pub(super) fn start_handshake(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        remote: Option<Socket>,
    ) {
        match remote.filter(|_| !self.access_link.is_relay_only && self.links.contains_key(&link)) {
            Some(to) => {
                let packet = Packet::Handshake { to, caller: self.get_caller(context, link) };
                let time = context.now + get_latency(&self.access_link, &self.access_link);
                self.transmit(context, to.host, time, Signal::Packet(packet));
            }
            None => {
                self.defer(context, context.now + CHANNEL_FAILURE_TIMEOUT, link, Deferred::Close)
            }
        }
    }

    /// Returns whether one of `hosts` sent `packet`.
    pub(crate) fn is_from(&mut self, packet: &Packet, hosts: &[ActorId]) -> bool {
        let sender = match packet {
            Packet::Connect(caller) | Packet::Handshake { caller, .. } => Some(caller.socket),
            Packet::Established { from, .. } => Some(*from),
            Packet::Message { to, .. } | Packet::Close { to } => {
                self.find_link(*to).and_then(|link| link.remote)
            }
        };
        sender.is_some_and(|sender| hosts.contains(&sender.host))
    }

    pub(crate) fn handle_packet(
        &mut self,
        context: &mut Context<'_>,
        packet: Packet,
    ) -> Option<Input> {
        let now = context.now;
        match packet {
            Packet::Connect(caller) => Some(self.accept(context, &caller)),
            Packet::Handshake { to, ref caller } => {
                let is_expected =
                    self.find_link(to).is_some_and(|link| link.remote == Some(caller.socket));
                if is_expected && !self.access_link.is_relay_only {
                    self.complete_handshake(context, to.link, caller);
                } else {
                    refuse_packet(context, &self.access_link, packet);
                }
                None
            }
            Packet::Established { to, from, access_link } => {
                if self.find_link(to).is_none() {
                    refuse_packet(context, &self.access_link, packet);
                    return None;
                }
                self.set_remote(to.link, from, &access_link);
                self.handle_deferred(context, to.incarnation, to.link, Deferred::Open)
            }
            Packet::Message { to, priority, length, span_s, message } => {
                let rtt_s = 2.0 * self.find_link(to)?.path.latency_s;
                let delay_s = self.downlink.receive(
                    to_seconds(now),
                    priority,
                    length.into(),
                    span_s.into(),
                    rtt_s,
                );
                if priority != Priority::Control {
                    self.uplink.acknowledge(to_seconds(now), length.into());
                }
                self.deliver(context, to, now + to_duration(delay_s), Deferred::Deliver(message))
            }
            Packet::Close { to } => self.deliver(context, to, now, Deferred::Close),
        }
    }

    pub(crate) fn handle_deferred(
        &mut self,
        context: &mut Context<'_>,
        incarnation: u32,
        link: LinkId,
        action: Deferred,
    ) -> Option<Input> {
        let socket = Socket { host: context.actor, incarnation, link };
        let state = self.find_link(socket)?;
        let is_reported = !state.is_closing;
        let input = match action {
            Deferred::Describe => Input::Described { link, description: socket.to_description() },
            Deferred::Open => {
                state.is_open = true;
                self.start_next_message(context, link);
                Input::Opened { link }
            }
            Deferred::Deliver(message) => Input::Received { link, message },
            Deferred::Close => {
                self.remove_link(context, link);
                Input::Closed { link, reason: "connection ended".into() }
            }
        };
        is_reported.then_some(input)
    }

    /// Performs `action` at `time`, but after everything that arrived on the link before it.
    fn deliver(
        &mut self,
        context: &mut Context<'_>,
        to: Socket,
        time: Timestamp,
        action: Deferred,
    ) -> Option<Input> {
        let link = self.find_link(to)?;
        if time <= context.now && link.last_delivery < context.now {
            return self.handle_deferred(context, to.incarnation, to.link, action);
        }
        link.last_delivery = link.last_delivery.max(time);
        let time = link.last_delivery;
        self.defer(context, time, to.link, action);
        None
    }

    fn accept(&mut self, context: &mut Context<'_>, caller: &Caller) -> Input {
        self.last_accepted_link.0 += 1;
        let link = self.last_accepted_link;
        self.links.insert(link, Link { is_open: true, ..Link::new(LinkKind::WebSocket, None) });
        self.set_remote(link, caller.socket, &caller.access_link);
        let time = context.now + get_latency(&self.access_link, &caller.access_link);
        self.send_established(context, link, caller, time);
        // Each household, and each other host, has a /24 network of its own.
        let household = caller.access_link.household.map(|index| u32::from(index) + (9 << 16));
        let network = household.unwrap_or(caller.socket.host.0 + (11 << 16));
        let remote_ip = Ipv4Addr::from_bits(network << 8 | 1).into();
        Input::Accepted { link, remote_ip }
    }

    fn complete_handshake(&mut self, context: &mut Context<'_>, link: LinkId, caller: &Caller) {
        let path = self.set_remote(link, caller.socket, &caller.access_link);
        let queue_delay_s =
            caller.queue_delay_s + self.uplink.get_queue_delay_s(to_seconds(context.now));
        let is_lossless =
            self.rng.random_bool((1.0 - path.loss_ratio).powf(CHANNEL_SETUP_PACKET_COUNT));
        let round_trips = CHANNEL_SETUP_ROUND_TRIPS
            + if is_lossless { 0.0 } else { CHANNEL_SETUP_LOSS_ROUND_TRIPS };
        let duration_s = round_trips * (2.0 * path.latency_s + queue_delay_s) + CHANNEL_SETUP_CPU_S;
        let elapsed_s = get_latency(&caller.access_link, &caller.access_link).as_secs_f64();
        let open_time = context.now + to_duration(duration_s - elapsed_s - path.latency_s);
        self.deliver(context, self.get_socket(context, link), open_time, Deferred::Open);
        self.send_established(context, link, caller, open_time + to_duration(path.latency_s));
    }

    fn send_established(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        caller: &Caller,
        time: Timestamp,
    ) {
        self.links.get_mut(&link).expect("the link is being set up").last_arrival = time;
        let (to, from) = (caller.socket, self.get_socket(context, link));
        let packet = Packet::Established { to, from, access_link: self.access_link };
        self.transmit(context, to.host, time, Signal::Packet(packet));
    }

    fn set_remote(&mut self, id: LinkId, remote: Socket, access_link: &AccessLink) -> super::Path {
        let link = self.links.get_mut(&id).expect("the link is being set up");
        link.remote = Some(remote);
        link.path = get_path(&self.access_link, access_link);
        link.window = Window::new(get_congestion(link.kind), &mut self.rng);
        link.path
    }

    fn find_link(&mut self, socket: Socket) -> Option<&mut Link> {
        self.links.get_mut(&socket.link).filter(|_| socket.incarnation == self.incarnation)
    }
}

/// Answers a packet for which a host has no link, or no running process.
pub(crate) fn refuse_packet(context: &mut Context<'_>, own: &AccessLink, packet: Packet) {
    let (to, delay) = match packet {
        Packet::Connect(caller) => (caller.socket, get_latency(own, &caller.access_link)),
        Packet::Handshake { caller, .. } => (caller.socket, CHANNEL_FAILURE_TIMEOUT),
        Packet::Established { from, access_link, .. } => (from, get_latency(own, &access_link)),
        Packet::Message { .. } | Packet::Close { .. } => return,
    };
    context.send(to.host, context.now + delay, Signal::Packet(Packet::Close { to }));
}
