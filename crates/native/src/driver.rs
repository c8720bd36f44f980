//! The event loop of one node.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use blindcast_protocol::{Input, LinkId, Node, Output, Timestamp};
use blindcast_transport::{Limits, LinkKind, Multiplexer, Transmit};
use rustc_hash::FxHashSet;
use tokio::{
    sync::{mpsc, watch},
    task::{coop::unconstrained, yield_now},
    time::{Instant, Sleep},
};

use crate::{
    DriverConfig, Handle,
    clock::{find_earliest, get_time},
    context::{LinkContext, Outage},
    handle::Shared,
    shaping::Shaper,
    time_share::TimeShare,
    webrtc::Channels,
    websocket::WebSockets,
};

/// Frames sent between two polls of the sockets, which bounds the delay of received messages.
const MAX_FRAMES_PER_STEP: usize = 256;

/// Least time in one step for the turns of untrusted links.
const MIN_TURNS_DURATION: Duration = Duration::from_millis(1);

/// How long a shutdown waits for the closing handshakes.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the timer, because a node may name a time that an `Instant` cannot represent.
const MAX_SLEEP: Duration = Duration::from_secs(3600);

/// Runs `node` on a new task and returns its events as a stream.
pub fn spawn<N>(
    node: N,
    config: DriverConfig,
) -> io::Result<(Handle<N>, mpsc::UnboundedReceiver<N::Event>)>
where
    N: Node<Event: Send> + Send + 'static,
{
    let (driver, handle) = Driver::new(node, config)?;
    let (sender, receiver) = mpsc::unbounded_channel();
    // A caller that needs no events drops the receiver.
    tokio::spawn(driver.run(move |_, _, event| drop(sender.send(event))));
    Ok((handle, receiver))
}

/// Performs the network I/O and the timeouts of a node.
pub struct Driver<N> {
    shared: Arc<Shared<N>>,
    network: Box<Network>,
    /// The deadline of the tokio timer, if it is pending.
    sleep_deadline: Option<Timestamp>,
    shutdown_deadline: Option<Timestamp>,
    _lifetime: watch::Sender<()>,
}

enum Step {
    /// More work is ready at once.
    Busy,
    Finished,
}

impl<N: Node> Driver<N> {
    /// Fails if `config.trusted_certificates_pem` is invalid.
    pub fn new(node: N, config: DriverConfig) -> io::Result<(Self, Handle<N>)> {
        let shared = Arc::new(Shared::new(node));
        let (sender, receiver) = watch::channel(());
        let driver = Self {
            shared: shared.clone(),
            network: Box::new(Network::new(config)?),
            sleep_deadline: None,
            shutdown_deadline: None,
            _lifetime: sender,
        };
        Ok((driver, Handle::new(shared, receiver)))
    }

    /// Runs until shutdown. `handle_event` must not block or use [`Handle::call`].
    pub async fn run(mut self, mut handle_event: impl FnMut(&mut N, Timestamp, N::Event)) {
        let mut sleep = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            // A step bounds its own work. Tokio's budget would make ready sockets look full.
            let step = poll_fn(|task| self.poll_step(task, sleep.as_mut(), &mut handle_event));
            match unconstrained(step).await {
                Step::Busy => yield_now().await,
                Step::Finished => return,
            }
        }
    }

    fn poll_step(
        &mut self,
        task: &mut Context<'_>,
        sleep: Pin<&mut Sleep>,
        handle_event: &mut impl FnMut(&mut N, Timestamp, N::Event),
    ) -> Poll<Step> {
        self.shared.waker.register(task.waker());
        self.network.context.now = get_time();
        let is_stopping = self.exchange_control();
        let mut is_busy = self.network.receive(task);
        let deadline = match self.shutdown_deadline {
            None => self.run_node(handle_event),
            deadline => {
                // The closing handshakes are read in turns too.
                self.network.take_turns_without_node();
                deadline
            }
        };
        if is_stopping {
            self.network.close_all_links();
            let now = self.network.context.now;
            self.shutdown_deadline.get_or_insert(now + SHUTDOWN_TIMEOUT);
        }
        is_busy |= self.network.transmit(task);
        self.shared.lock_control().traffic = self.network.context.multiplexer.get_traffic();
        if self.shutdown_deadline.is_some_and(|deadline| {
            deadline <= self.network.context.now || self.network.is_finished()
        }) {
            return Poll::Ready(Step::Finished);
        }
        let deadlines = [deadline, self.shutdown_deadline, self.network.get_deadline()];
        if is_busy || self.poll_deadline(task, sleep, find_earliest(deadlines)).is_ready() {
            return Poll::Ready(Step::Busy);
        }
        Poll::Pending
    }

    /// Applies the requests of handles and returns whether one of them asked for a shutdown.
    fn exchange_control(&mut self) -> bool {
        let mut control = self.shared.lock_control();
        let Network { context, websockets, known_links, .. } = &mut *self.network;
        if std::mem::replace(&mut context.outage, control.outage) != control.outage {
            websockets.wake_all();
        }
        for socket in control.accepted_sockets.drain(..) {
            known_links.insert(websockets.accept(context, socket));
        }
        control.is_stopping
    }

    /// Delivers the pending inputs and an expired timeout, and returns the node's next deadline.
    fn run_node(
        &mut self,
        handle_event: &mut impl FnMut(&mut N, Timestamp, N::Event),
    ) -> Option<Timestamp> {
        let mut node = self.shared.lock_node();
        // Read under the lock, so that the node never sees an earlier time than a handle gave it.
        let now = get_time();
        self.network.context.now = now;
        let mut has_handled_timeout = false;
        let mut last_turn = None;
        loop {
            while let Some(output) = node.poll_output() {
                self.network.apply_output(output);
            }
            if let Some(event) = node.poll_event() {
                handle_event(&mut node, now, event);
            } else if let Some(input) = self.network.pop_input() {
                node.handle_input(now, input);
            } else if let Some(link) = last_turn.take() {
                let Network { websockets, context, .. } = &mut *self.network;
                websockets.finish_turn(context, link, node.is_link_trusted(link));
            } else if let Some(link) = self.network.take_turn() {
                last_turn = Some(link);
            } else {
                let deadline = node.poll_timeout();
                if has_handled_timeout || deadline.is_none_or(|deadline| deadline > now) {
                    return deadline;
                }
                has_handled_timeout = true;
                if self.network.websockets.is_overloaded() {
                    node.handle_overload(now);
                }
                node.handle_timeout(now);
            }
        }
    }

    fn poll_deadline(
        &mut self,
        task: &mut Context<'_>,
        mut sleep: Pin<&mut Sleep>,
        deadline: Option<Timestamp>,
    ) -> Poll<()> {
        let Some(deadline) = deadline else { return Poll::Pending };
        if self.sleep_deadline != Some(deadline) || sleep.is_elapsed() {
            let delay = deadline - get_time();
            if delay.is_zero() {
                return Poll::Ready(());
            }
            sleep.as_mut().reset(Instant::now() + delay.min(MAX_SLEEP));
            self.sleep_deadline = Some(deadline);
        }
        sleep.poll(task)
    }
}

/// All links of a node.
struct Network {
    context: LinkContext,
    websockets: WebSockets,
    channels: Channels,
    /// The links that the node has neither closed nor been told are closed.
    known_links: FxHashSet<LinkId>,
    turns_share: TimeShare,
    transmit_share: TimeShare,
}

impl Network {
    fn new(config: DriverConfig) -> io::Result<Self> {
        let mut multiplexer = Multiplexer::new(Limits {
            max_websocket_message_length: config.max_websocket_message_length,
            ..Limits::default()
        });
        multiplexer.set_tap(config.create_tap());
        let context = LinkContext {
            now: get_time(),
            multiplexer,
            inputs: VecDeque::new(),
            shaper: config.shape.map(Shaper::new),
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
    fn receive(&mut self, task: &mut Context<'_>) -> bool {
        self.turns_share.start_step();
        self.transmit_share.start_step();
        self.websockets.receive(task, &mut self.context);
        for ip in self.websockets.take_local_ips() {
            self.channels.add_local_ip(ip);
        }
        self.channels.receive(task, &mut self.context)
    }

    /// Serves the next untrusted link and returns it, unless the step's time for turns is over.
    fn take_turn(&mut self) -> Option<LinkId> {
        let now = self.websockets.has_waiting_link().then(std::time::Instant::now)?;
        let has_time = self.turns_share.has_time(now, MIN_TURNS_DURATION);
        has_time.then(|| self.websockets.take_turn(&mut self.context, now))?
    }

    fn take_turns_without_node(&mut self) {
        self.context.inputs.clear();
        while self.take_turn().is_some() {
            self.context.inputs.clear();
        }
    }

    fn pop_input(&mut self) -> Option<Input> {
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

    fn apply_output(&mut self, output: Output) {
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

    fn close_all_links(&mut self) {
        self.context.inputs.clear();
        for link in std::mem::take(&mut self.known_links) {
            self.close_link(link);
        }
    }

    /// Writes frames to the sockets. Returns whether another step has work to do at once.
    fn transmit(&mut self, task: &mut Context<'_>) -> bool {
        let mut has_frames = self.transmit_batch(task);
        while has_frames
            && self.websockets.is_router()
            && self.transmit_share.has_time(std::time::Instant::now(), Duration::ZERO)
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

    fn get_deadline(&self) -> Option<Timestamp> {
        let LinkContext { multiplexer, outage, .. } = &self.context;
        find_earliest([
            multiplexer.poll_timeout().filter(|_| !outage.is_outbound_blocked),
            self.websockets.get_deadline(),
            self.channels.get_deadline(),
        ])
    }

    fn is_finished(&self) -> bool {
        self.context.outage.is_outbound_blocked
            || (self.websockets.is_empty() && self.channels.is_idle())
    }
}
