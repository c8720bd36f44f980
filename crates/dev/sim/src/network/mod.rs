//! The simulator's driver: links between hosts, modeled per message rather than per packet.

mod downlink;
mod model;
mod packet;
mod receive;
mod send;
mod uplink;
mod window;

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{Input, LinkId, Message, Output, Priority, Timestamp};
pub use blindcast_testkit::network::AccessLink;
use blindcast_transport::LinkKind;
use rand::{SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use self::{
    downlink::Downlink,
    model::{CHANNEL_FAILURE_TIMEOUT, Path, to_duration},
    packet::{Caller, Socket},
    uplink::Uplink,
    window::Window,
};
pub(crate) use self::{
    model::{MIN_LATENCY, get_latency},
    packet::{Deferred, Packet},
    receive::refuse_packet,
};
use crate::{
    engine::ActorId,
    signal::{Context, START_TIME, Signal, Timer},
};

const URL_PREFIX: &str = "ws://host-";

pub(crate) fn format_url(host: ActorId) -> String {
    format!("{URL_PREFIX}{}", host.0)
}

/// Returns `time` on the clock of the fluid model, which starts at 0 to preserve precision.
fn to_seconds(time: Timestamp) -> f64 {
    (time.0 - START_TIME.0) as f64 / 1e6
}

struct QueuedMessage {
    priority: Priority,
    message: Message,
    length: f64,
    /// Set when the first byte is sent.
    progress: Option<Progress>,
}

#[derive(Clone, Copy)]
struct Progress {
    started_s: f64,
    remaining_length: f64,
    max_rate: f64,
    recovery_s: f64,
}

struct Link {
    kind: LinkKind,
    remote: Option<Socket>,
    is_open: bool,
    /// The node has closed the link, which ends when its queue is empty.
    is_closing: bool,
    /// The first queued message is a flow of the uplink.
    is_sending: bool,
    path: Path,
    window: Window,
    /// By priority, then in order of sending.
    queue: VecDeque<QueuedMessage>,
    /// The uplink's queueing delay when the current burst of messages started.
    queue_delay_s: f64,
    /// A link is one ordered stream, so nothing arrives or is delivered before these times.
    last_arrival: Timestamp,
    last_delivery: Timestamp,
}

/// One incarnation of a host's network stack.
pub(crate) struct Interface {
    access_link: AccessLink,
    incarnation: u32,
    links: FxHashMap<LinkId, Link>,
    last_accepted_link: LinkId,
    uplink: Uplink,
    uplink_timer: Timer,
    downlink: Downlink,
    has_stun_server: bool,
    rng: SmallRng,
    /// While outbound traffic is cut off, it waits here with its delay, as it does in TCP.
    blocked_signals: Option<Vec<(ActorId, Duration, Signal)>>,
}

impl Interface {
    pub(crate) fn new(access_link: AccessLink, incarnation: u32, seed: u64) -> Self {
        Self {
            access_link,
            incarnation,
            links: FxHashMap::default(),
            last_accepted_link: LinkId::FIRST_ACCEPTED,
            uplink: Uplink::new(access_link.uplink_bytes_per_s),
            uplink_timer: Timer::default(),
            downlink: Downlink::new(access_link.downlink_bytes_per_s),
            has_stun_server: false,
            rng: SmallRng::seed_from_u64(seed ^ u64::from(incarnation) << 32),
            blocked_signals: None,
        }
    }

    /// Carries out a node's instruction. Returns its result if that is immediate.
    pub(crate) fn handle_output(
        &mut self,
        context: &mut Context<'_>,
        output: Output,
    ) -> Option<Input> {
        match output {
            Output::Connect { link, url } => return self.connect(context, link, &url),
            Output::CreateOffer { link } => return self.describe(context, link, None),
            Output::AcceptOffer { link, offer } => {
                return self.describe(context, link, Socket::from_description(&offer));
            }
            Output::AcceptAnswer { link, answer } => {
                self.start_handshake(context, link, Socket::from_description(&answer));
            }
            Output::Send { link, priority, message } => self.send(context, link, priority, message),
            Output::Discard { link, request } => self.discard(link, request),
            Output::Close { link } => self.close(context, link),
            Output::SetStunServers { addresses } => self.has_stun_server = !addresses.is_empty(),
            Output::SetEgressRate(rate) => self.uplink.set_pacing(to_seconds(context.now), rate),
        }
        None
    }

    /// Arms the uplink's timer. The host calls this after each signal.
    pub(crate) fn flush(&mut self, context: &mut Context<'_>) {
        if let Some(finish_s) = self.uplink.reallocate() {
            let time = (START_TIME + to_duration(finish_s)).max(Timestamp(context.now.0 + 1));
            self.uplink_timer.arm(context, time, || Signal::UplinkTimer);
        }
    }

    /// Ends every link. After a silent stop, only the ICE agents of data channels notice.
    pub(crate) fn stop(mut self, context: &mut Context<'_>, is_silent: bool) {
        self.set_blocked(context, false);
        let mut links: Vec<_> = self.links.drain().collect();
        links.sort_unstable_by_key(|(id, _)| *id);
        for (_, link) in links {
            let Some(to) = link.remote else { continue };
            let time = match (is_silent, link.kind) {
                (false, _) => link.get_close_time(context.now, &self.access_link),
                (true, LinkKind::DataChannel) => context.now + CHANNEL_FAILURE_TIMEOUT,
                (true, LinkKind::WebSocket) => continue,
            };
            context.send(to.host, time, Signal::Packet(Packet::Close { to }));
        }
    }

    /// Restarts sending after a pause.
    pub(crate) fn resume(&mut self, now: Timestamp) {
        self.uplink.skip_to(to_seconds(now));
        self.uplink_timer = Timer::default();
    }

    /// Cuts off or restores outbound traffic.
    pub(crate) fn set_blocked(&mut self, context: &mut Context<'_>, is_blocked: bool) {
        if is_blocked {
            self.blocked_signals.get_or_insert_default();
            return;
        }
        let Some(signals) = self.blocked_signals.take() else { return };
        // One delay for all preserves their order, also relative to later traffic.
        let delay = signals.iter().map(|(_, delay, _)| *delay).max().unwrap_or_default();
        let time = context.now + delay;
        self.links.values_mut().for_each(|link| link.last_arrival = link.last_arrival.max(time));
        signals.into_iter().for_each(|(to, _, signal)| context.send(to, time, signal));
    }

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

    fn get_socket(&self, context: &Context<'_>, link: LinkId) -> Socket {
        Socket { host: context.actor, incarnation: self.incarnation, link }
    }

    fn get_caller(&self, context: &Context<'_>, link: LinkId) -> Caller {
        Caller {
            socket: self.get_socket(context, link),
            access_link: self.access_link,
            queue_delay_s: self.uplink.get_queue_delay_s(to_seconds(context.now)),
        }
    }

    fn defer(&self, context: &mut Context<'_>, time: Timestamp, link: LinkId, action: Deferred) {
        context.schedule(time, Signal::Deferred { incarnation: self.incarnation, link, action });
    }
}

impl Link {
    fn new(kind: LinkKind, remote: Option<Socket>) -> Self {
        Self {
            kind,
            remote,
            is_open: false,
            is_closing: false,
            is_sending: false,
            path: Path::default(),
            window: Window::default(),
            queue: VecDeque::new(),
            queue_delay_s: 0.0,
            last_arrival: Timestamp::default(),
            last_delivery: Timestamp::default(),
        }
    }

    fn get_close_time(&self, now: Timestamp, own: &AccessLink) -> Timestamp {
        // Before the path is known, the host's own round trip is a safe bound on the lookahead.
        let latency_s = if self.path.latency_s > 0.0 { self.path.latency_s } else { own.rtt_s };
        (now + to_duration(latency_s).max(MIN_LATENCY)).max(self.last_arrival)
    }
}
