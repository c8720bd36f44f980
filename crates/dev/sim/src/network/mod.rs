//! The simulator's driver: the product's multiplexer over modeled connections.
//!
//! A sender computes when its frames reach the receiver's downlink, and when they would be
//! acknowledged. The receiver answers only if its own queues change that.

mod frame;
mod ice;
mod path;
mod range;
mod receive;
mod send;
mod setup;
mod stun;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use blindcast_protocol::{ConnectionId, Input, Output, Timestamp};
pub use blindcast_testkit::network::AccessLink;
use blindcast_testkit::network::{Flow, Internet};
use blindcast_transport::{ConnectionKind, Multiplexer};
use rustc_hash::FxHashMap;

use self::{
    frame::ModeledFrame,
    path::{Modem, Route},
};
pub(crate) use self::{
    path::{MIN_LATENCY, get_latency},
    setup::refuse_packet,
    stun::format_stun_address,
};
use crate::{
    engine::ActorId,
    signal::{
        Context, Signal, Timer,
        packet::{self, Deferred, Families, Packet, Socket},
    },
    workers::{ServedKind, Workers},
};

/// Time until ICE gives up on a peer that does not answer.
const CHANNEL_FAILURE_TIMEOUT: Duration = Duration::from_secs(24);

const URL_PREFIX: &str = "ws://host-";
const RANGE_URL_PREFIX: &str = "https://host-";

pub(crate) fn format_url(host: ActorId) -> String {
    format!("{URL_PREFIX}{}", host.0)
}

/// A client needs the server's region to time its handshake.
pub(crate) fn format_range_url(host: ActorId, region: u16) -> String {
    format!("{RANGE_URL_PREFIX}{}.region-{region}", host.0)
}

fn parse_range_url(url: &str) -> Option<(ActorId, u16)> {
    let (host, region) = url.strip_prefix(RANGE_URL_PREFIX)?.split_once(".region-")?;
    Some((ActorId(host.parse().ok()?), region.parse().ok()?))
}

/// The sending side of a connection whose other end has answered.
struct SendStream {
    route: Route,
    flow: Flow<ModeledFrame>,
    /// Bytes of sent frames that no packet has reported to the receiver yet.
    unreported_length: u32,
    /// The time of the earliest pending `Deferred::Advance`.
    advance_at: Option<Timestamp>,
}

struct Connection {
    kind: ConnectionKind,
    remote: Option<Socket>,
    remote_families: Families,
    /// The remote description names the role of the DTLS client.
    is_remote_dtls_client: bool,
    send_stream: Option<Box<SendStream>>,
    /// The server's end of a connection to a range endpoint.
    /// Set while the workers serve the connection.
    served_kind: Option<ServedKind>,
    is_open: bool,
    is_writable: bool,
    /// The node has closed the connection, and gets no further input from it.
    is_closing: bool,
    /// The multiplexer has no further frames.
    is_sending_finished: bool,
    /// A connection is one ordered stream, so nothing arrives or is delivered before these times.
    last_arrival: Timestamp,
    last_delivery: Timestamp,
}

#[derive(Default)]
pub(crate) struct Egress {
    /// While outbound traffic is cut off, it waits here with its delay, as it does in TCP.
    blocked_signals: Option<Vec<(ActorId, Duration, Signal)>>,
}

impl Egress {
    /// Sends `signal` unless outbound traffic is cut off.
    pub(crate) fn transmit(
        &mut self,
        context: &mut Context<'_>,
        to: ActorId,
        time: Timestamp,
        signal: Signal,
    ) {
        match &mut self.blocked_signals {
            Some(signals) => {
                signals.push((to, (time - context.now).min(Duration::from_secs(1)), signal))
            }
            None => context.send(to, time, signal),
        }
    }
}

/// One incarnation of a host's network stack.
pub(crate) struct Interface {
    internet: Arc<Internet>,
    modem: Modem,
    incarnation: u32,
    multiplexer: Multiplexer<ModeledFrame>,
    pacer_timer: Timer,
    connections: FxHashMap<ConnectionId, Connection>,
    last_accepted_connection: ConnectionId,
    stun_servers: Vec<ActorId>,
    stun_delay: Duration,
    /// The connection of `Output::ProbeStunServers`, and the number of its answers.
    probe: Option<(ConnectionId, usize)>,
    /// What the first server to answer the probe has added. Offers wait for it too while the probe lasts.
    probed_delay: Duration,
    inputs: VecDeque<Input>,
    pub(crate) egress: Egress,
    pub(crate) workers: Workers,
}

impl Interface {
    pub(crate) fn new(
        internet: Arc<Internet>,
        access_link: AccessLink,
        incarnation: u32,
        seed: u64,
    ) -> Self {
        Self {
            internet,
            modem: Modem::new(access_link, seed ^ u64::from(incarnation) << 32),
            incarnation,
            multiplexer: Multiplexer::default(),
            pacer_timer: Timer::default(),
            connections: FxHashMap::default(),
            last_accepted_connection: ConnectionId::FIRST_ACCEPTED,
            stun_servers: Vec::new(),
            stun_delay: Duration::ZERO,
            probe: None,
            probed_delay: Duration::ZERO,
            inputs: VecDeque::new(),
            egress: Egress::default(),
            workers: Workers::default(),
        }
    }

    pub(crate) fn handle_output(&mut self, context: &mut Context<'_>, output: Output) {
        match output {
            Output::ConnectRange { connection, url } => {
                self.connect_range(context, connection, &url)
            }
            Output::Connect { connection, url, early_open } => {
                self.connect(context, connection, &url, early_open)
            }
            Output::ProbeStunServers { connection, addresses } => {
                self.probe_stun_servers(context, connection, &addresses)
            }
            Output::CreateOffer { connection } => self.create_offer(context, connection),
            Output::AcceptOffer { connection, offer } => {
                self.accept_offer(context, connection, &offer)
            }
            Output::AcceptAnswer { connection, answer } => {
                self.accept_answer(context, connection, &answer)
            }
            Output::Send { connection, priority, deadline, message } => {
                self.multiplexer.send_with_deadline(connection, priority, deadline, message)
            }
            Output::Discard { connection, request, blocks } => {
                self.multiplexer.discard(connection, request, blocks)
            }
            Output::Close { connection } => self.close(context, connection),
            Output::SetStunServers { addresses } => self.set_stun_servers(&addresses),
            Output::SetStunDelay(delay) => self.stun_delay = delay,
            Output::SetEgressRate(rate) => self.multiplexer.set_egress_rate(context.now, rate),
        }
    }

    pub(crate) fn get_access_link(&self) -> AccessLink {
        self.modem.access_link
    }

    pub(crate) fn has_input(&self) -> bool {
        !self.inputs.is_empty()
    }

    pub(crate) fn poll_input(&mut self) -> Option<Input> {
        loop {
            let (connection, message) = match self.inputs.pop_front()? {
                Input::Received { connection, message } => (connection, message),
                input => return Some(input),
            };
            if self.connections.get(&connection).is_some_and(|connection| !connection.is_closing)
                && let Some(message) = self.multiplexer.admit_message(connection, message)
            {
                return Some(Input::Received { connection, message });
            }
        }
    }

    /// Lifts the multiplexer's limits from an accepted WebSocket, as `Node::is_connection_trusted` allows.
    pub(crate) fn trust_connection(&mut self, connection: ConnectionId) {
        if let Some(state) = self.connections.get_mut(&connection)
            && state.served_kind.take_if(|kind| *kind == ServedKind::Session).is_some()
        {
            self.multiplexer.set_trusted(connection, true);
        }
    }

    /// Returns the driver's own estimate of its egress.
    pub(crate) fn get_multiplexed_bytes(&self) -> u64 {
        self.multiplexer.get_sent_wire_bytes()
    }

    pub(crate) fn get_control_bytes(&self) -> u64 {
        self.multiplexer.get_sent_control_bytes()
    }

    /// See `Multiplexer::get_reply_time`.
    pub(crate) fn get_reply_time(&self) -> Timestamp {
        self.multiplexer.get_reply_time()
    }

    /// Returns the bytes of all IP packets that the host has sent.
    pub(crate) fn get_sent_bytes(&self) -> u64 {
        self.modem.uplink.get_total_length()
    }

    /// Ends every connection. After a silent stop, only the ICE agents of data channels notice.
    pub(crate) fn stop(mut self, context: &mut Context<'_>, is_silent: bool) {
        self.set_blocked(context, false);
        let mut connections: Vec<_> = self.connections.drain().collect();
        connections.sort_unstable_by_key(|(id, _)| *id);
        for (_, connection) in connections {
            let Some(to) = connection.remote else { continue };
            let time = match (is_silent, connection.kind) {
                (false, _) => connection.get_close_time(context.now, &self.modem.access_link),
                (true, ConnectionKind::DataChannel) => context.now + CHANNEL_FAILURE_TIMEOUT,
                (true, ConnectionKind::WebSocket) => continue,
            };
            context.send(to.host, time, Signal::Packet(Packet::Close { to }));
        }
    }

    /// Cuts off or restores outbound traffic.
    pub(crate) fn set_blocked(&mut self, context: &mut Context<'_>, is_blocked: bool) {
        if is_blocked {
            self.egress.blocked_signals.get_or_insert_default();
            return;
        }
        let Some(signals) = self.egress.blocked_signals.take() else { return };
        // One delay for all preserves their order, also relative to later traffic.
        let delay = signals.iter().map(|(_, delay, _)| *delay).max().unwrap_or_default();
        let time = context.now + delay;
        self.connections
            .values_mut()
            .for_each(|connection| connection.last_arrival = connection.last_arrival.max(time));
        signals.into_iter().for_each(|(to, _, signal)| context.send(to, time, signal));
    }

    fn get_socket(&self, context: &Context<'_>, connection: ConnectionId) -> Socket {
        Socket { host: context.actor, incarnation: self.incarnation, connection }
    }

    fn find_connection(&mut self, socket: Socket) -> Option<&mut Connection> {
        self.connections
            .get_mut(&socket.connection)
            .filter(|_| socket.incarnation == self.incarnation)
    }

    fn add_connection(&mut self, id: ConnectionId, kind: ConnectionKind) -> &mut Connection {
        self.multiplexer.add_connection(id, kind);
        self.connections.entry(id).or_insert(Connection::new(kind))
    }

    /// Forgets a connection without telling its other end.
    fn remove_connection(&mut self, id: ConnectionId) -> Option<Connection> {
        self.multiplexer.remove_connection(id);
        self.connections.remove(&id)
    }

    fn defer(
        &self,
        context: &mut Context<'_>,
        time: Timestamp,
        connection: ConnectionId,
        action: Deferred,
    ) {
        context
            .schedule(time, Signal::Deferred { incarnation: self.incarnation, connection, action });
    }
}

impl Connection {
    fn new(kind: ConnectionKind) -> Self {
        Self {
            kind,
            remote: None,
            remote_families: Families::default(),
            is_remote_dtls_client: false,
            send_stream: None,
            served_kind: None,
            is_open: false,
            is_writable: false,
            is_closing: false,
            is_sending_finished: false,
            last_arrival: Timestamp::default(),
            last_delivery: Timestamp::default(),
        }
    }

    fn get_close_time(&self, now: Timestamp, own: &AccessLink) -> Timestamp {
        // Before the path is known, the host's own round trip is a safe bound on the lookahead.
        let latency = self.send_stream.as_ref().map(|send_stream| send_stream.route.latency);
        let latency = latency.unwrap_or(Duration::from_secs_f64(own.rtt_s).max(MIN_LATENCY));
        (now + latency).max(self.last_arrival)
    }
}
