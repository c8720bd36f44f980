//! Moves frames between the multiplexer and a node's WebSockets and data channels.

use std::{
    collections::VecDeque,
    io,
    task::Context,
    time::{Duration, Instant},
};

use blindcast_protocol::{Input, LinkId, Output, Timestamp};
use blindcast_transport::{Limits, LinkKind, Multiplexer, Transmit};
use rustc_hash::FxHashSet;

use crate::{
    DriverConfig,
    clock::{find_earliest, get_time},
    context::{LinkContext, Outage},
    time_share::TimeShare,
    webrtc::Channels,
    websocket::WebSockets,
};

/// Frames sent between two polls of the sockets, which bounds the delay of received messages.
const MAX_FRAMES_PER_STEP: usize = 256;

/// Least time in one step for the turns of untrusted links.
const MIN_TURNS_DURATION: Duration = Duration::from_millis(1);

/// All links of a node.
pub(crate) struct Network {
    pub(crate) context: LinkContext,
    pub(crate) websockets: WebSockets,
    channels: Channels,
    /// The links that the node has neither closed nor been told are closed.
    pub(crate) known_links: FxHashSet<LinkId>,
    turns_share: TimeShare,
    transmit_share: TimeShare,
}

impl Network {
    pub(crate) fn new(config: DriverConfig) -> io::Result<Self> {
        let mut multiplexer = Multiplexer::new(Limits {
            max_websocket_message_length: config.max_websocket_message_length,
            ..Limits::default()
        });
        multiplexer.set_tap(config.create_tap());
        let context = LinkContext {
            now: get_time(),
            multiplexer,
            inputs: VecDeque::new(),
            shaper: config.shaper.clone(),
            outage: Outage::default(),
        };
        Ok(Self {
            context,
            websockets: WebSockets::new(config.trusted_certificates_pem.as_deref())?,
            channels: Channels::new(&config),
            known_links: FxHashSet::default(),
            turns_share: TimeShare::default(),
            transmit_share: TimeShare::default(),
        })
    }

    /// Reads the sockets and handles the links' timers. Returns whether data is left unread.
    pub(crate) fn receive(&mut self, task: &mut Context<'_>) -> bool {
        self.turns_share.start_step();
        self.transmit_share.start_step();
        self.websockets.receive(task, &mut self.context);
        for ip in self.websockets.take_local_ips() {
            self.channels.add_local_ip(ip);
        }
        self.channels.receive(task, &mut self.context)
    }

    /// Serves the next untrusted link and returns it, unless the step's time for turns is over.
    pub(crate) fn take_turn(&mut self) -> Option<LinkId> {
        let now = self.websockets.has_waiting_link().then(Instant::now)?;
        let has_time = self.turns_share.has_time(now, MIN_TURNS_DURATION);
        has_time.then(|| self.websockets.take_turn(&mut self.context, now))?
    }

    pub(crate) fn take_turns_without_node(&mut self) {
        self.context.inputs.clear();
        while self.take_turn().is_some() {
            self.context.inputs.clear();
        }
    }

    pub(crate) fn pop_input(&mut self) -> Option<Input> {
        loop {
            let input = self.context.inputs.pop_front()?;
            let is_known = match &input {
                Input::Closed { link, .. } => self.known_links.remove(link),
                Input::Accepted { link, .. }
                | Input::Described { link, .. }
                | Input::Opened { link }
                | Input::Received { link, .. } => self.known_links.contains(link),
            };
            if is_known {
                return Some(input);
            }
        }
    }

    pub(crate) fn apply_output(&mut self, output: Output) {
        match output {
            Output::Connect { link, url } => {
                self.add_link(link, LinkKind::WebSocket);
                self.websockets.connect(&self.context, link, url);
            }
            Output::CreateOffer { link } => {
                self.add_link(link, LinkKind::DataChannel);
                self.channels.create_offer(link);
            }
            Output::AcceptOffer { link, offer } => {
                self.add_link(link, LinkKind::DataChannel);
                self.channels.accept_offer(&mut self.context, link, &offer);
            }
            Output::AcceptAnswer { link, answer } => {
                self.channels.accept_answer(&mut self.context, link, &answer);
            }
            Output::Send { link, priority, message } => {
                self.context.multiplexer.send(link, priority, message);
            }
            Output::Discard { link, request } => self.context.multiplexer.discard(link, request),
            Output::Close { link } => {
                self.known_links.remove(&link);
                self.close_link(link);
            }
            Output::SetStunServers { addresses } => self.channels.set_stun_servers(addresses),
            Output::SetEgressRate(rate) => {
                self.context.multiplexer.set_egress_rate(self.context.now, rate);
            }
        }
    }

    fn add_link(&mut self, link: LinkId, kind: LinkKind) {
        self.known_links.insert(link);
        self.context.multiplexer.add_link(link, kind);
    }

    fn close_link(&mut self, link: LinkId) {
        self.context.multiplexer.close_link(link);
        self.websockets.begin_closing(&mut self.context, link);
        self.channels.begin_closing(&mut self.context, link);
    }

    pub(crate) fn close_all_links(&mut self) {
        self.context.inputs.clear();
        for link in std::mem::take(&mut self.known_links) {
            self.close_link(link);
        }
    }

    /// Writes frames to the sockets. Returns whether another step has work to do at once.
    pub(crate) fn transmit(&mut self, task: &mut Context<'_>) -> bool {
        let mut has_frames = self.transmit_batch(task);
        while has_frames
            && self.websockets.is_router()
            && self.transmit_share.has_time(Instant::now(), Duration::ZERO)
        {
            has_frames = self.transmit_batch(task);
        }
        has_frames || !self.context.inputs.is_empty() || self.websockets.has_waiting_link()
    }

    /// Returns whether more frames may be ready.
    fn transmit_batch(&mut self, task: &mut Context<'_>) -> bool {
        let context = &mut self.context;
        while let Some((link, error)) = context.multiplexer.poll_failure() {
            tracing::debug!(link = link.0, %error, "closing a link");
            self.websockets.remove(link);
            self.channels.remove(context, link);
            context.report_closed(link, error);
        }
        let mut frame_count = 0;
        while frame_count < MAX_FRAMES_PER_STEP && !context.outage.is_outbound_blocked {
            match context.multiplexer.poll_transmit(context.now) {
                Some(Transmit::Frame { link, frame }) if self.websockets.contains(link) => {
                    self.websockets.send_frame(context, link, frame);
                }
                Some(Transmit::Frame { link, frame }) => {
                    self.channels.send_frame(context, link, frame);
                }
                Some(Transmit::Close { link }) => {
                    self.websockets.finish_sending(link);
                    self.channels.finish_sending(context, link);
                }
                None => break,
            }
            frame_count += 1;
        }
        let has_unblocked_link = self.websockets.flush(context);
        self.channels.flush(task, context);
        frame_count == MAX_FRAMES_PER_STEP || has_unblocked_link
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let LinkContext { multiplexer, outage, .. } = &self.context;
        find_earliest([
            multiplexer.poll_timeout().filter(|_| !outage.is_outbound_blocked),
            self.websockets.get_deadline(),
            self.channels.get_deadline(&self.context),
        ])
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.context.outage.is_outbound_blocked
            || (self.websockets.is_empty() && self.channels.is_idle(&self.context))
    }
}
