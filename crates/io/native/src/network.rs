//! Moves frames between the multiplexer and a node's WebSockets and data channels.

use std::{
    collections::VecDeque,
    io,
    task::Context,
    time::{Duration, Instant},
};

use blindcast_protocol::{
    ConnectionId, Input, Message, Output, Timestamp, transfer::TransferMessage,
};
use blindcast_transport::{ConnectionKind, Limits, Multiplexer, RequestQueue, Transmit};
use rustc_hash::FxHashSet;

use crate::{
    clock::{find_earliest, get_time, to_timestamp},
    config::DriverConfig,
    context::{ConnectionContext, Outage},
    range::RangeLinks,
    time_share::TimeShare,
    webrtc::Channels,
    websocket::WebSockets,
};

/// Frames sent between two polls of the sockets, which bounds the delay of received messages.
const MAX_FRAMES_PER_STEP: usize = 256;

/// Least time in one step for the turns of untrusted connections.
const MIN_TURNS_DURATION: Duration = Duration::from_millis(1);

/// All connections of a node.
pub(crate) struct Network {
    pub(crate) context: ConnectionContext,
    pub(crate) websockets: WebSockets,
    channels: Channels,
    pub(crate) ranges: RangeLinks,
    /// The connections that the node has neither closed nor been told are closed.
    pub(crate) known_connections: FxHashSet<ConnectionId>,
    requests: RequestQueue,
    /// The latest `transmit` left a reply time in the future. Each step handles requests before it transmits, and
    /// starts when the next frame is allowed, so only `transmit` shows whether control messages still wait.
    is_uplink_behind: bool,
    pub(crate) stun_delay: Duration,
    turns_share: TimeShare,
    transmit_share: TimeShare,
}

impl Network {
    pub(crate) fn new(config: DriverConfig) -> io::Result<Self> {
        let mut multiplexer = Multiplexer::with_limits(Limits {
            max_websocket_message_length: config.max_websocket_message_length,
            ..Limits::default()
        });
        multiplexer.set_tap(config.create_tap());
        let context = ConnectionContext {
            now: get_time(),
            multiplexer,
            socket_tasks: Default::default(),
            inputs: VecDeque::new(),
            shaper: config.shaper.clone(),
            outage: Outage::default(),
        };
        Ok(Self {
            context,
            websockets: WebSockets::new(&config)?,
            channels: Channels::new(&config),
            ranges: RangeLinks::default(),
            known_connections: FxHashSet::default(),
            requests: RequestQueue::default(),
            is_uplink_behind: false,
            stun_delay: Duration::ZERO,
            turns_share: TimeShare::default(),
            transmit_share: TimeShare::default(),
        })
    }

    /// Reads the sockets and handles the connections' timers. Returns whether data is left unread.
    pub(crate) fn receive(&mut self, task: &mut Context<'_>) -> bool {
        self.turns_share.start_step();
        self.transmit_share.start_step();
        let has_unread_frames = self.websockets.receive(task, &mut self.context);
        for ip in self.websockets.take_local_ips() {
            self.channels.add_local_ip(ip);
        }
        self.ranges.receive(task, &mut self.context, &mut self.known_connections)
            | self.channels.receive(task, &mut self.context)
            | has_unread_frames
    }

    /// Serves the next untrusted connection and returns it, unless the step's time for turns is over.
    pub(crate) fn take_turn(&mut self) -> Option<ConnectionId> {
        let now = self.websockets.has_waiting_connection().then(Instant::now)?;
        let has_time = self.turns_share.has_time(now, MIN_TURNS_DURATION);
        has_time.then(|| self.websockets.take_turn(&mut self.context, now))?
    }

    pub(crate) fn take_turns_without_node(&mut self) {
        self.context.inputs.clear();
        while self.take_turn().is_some() {
            self.context.inputs.clear();
        }
    }

    /// Returns the next input that does not wait in `requests`, and its delay.
    pub(crate) fn pop_input(&mut self) -> Option<(Input, Duration)> {
        loop {
            let input = self.context.inputs.pop_front()?;
            let is_known = match &input {
                Input::Closed { connection, .. } => self.known_connections.remove(connection),
                input => self.known_connections.contains(&input.get_connection()),
            };
            let delay = self.websockets.fair_queue.get_last_wait();
            if is_known
                && let Some(input) = self.requests.admit_input(self.context.now, delay, input)
            {
                return Some((input, delay));
            }
        }
    }

    /// Returns the next request and its delay, unless it still waits or the step's time is over.
    pub(crate) fn pop_request(&mut self) -> Option<(Input, Duration)> {
        let now = (!self.requests.is_empty()).then(Instant::now)?;
        let has_time = self.turns_share.has_time(now, MIN_TURNS_DURATION);
        let reply_at = Timestamp(if self.is_uplink_behind { u64::MAX } else { 0 });
        has_time.then(|| {
            self.requests.pop_input(to_timestamp(now), reply_at, &self.websockets.fair_queue)
        })?
    }

    pub(crate) fn apply_output(&mut self, output: Output) {
        match output {
            Output::Connect { connection, url, early_open } => {
                self.add_connection(connection, ConnectionKind::WebSocket);
                let protocols = early_open.map(|open| open.to_protocols()).unwrap_or_default();
                self.websockets.connect(&self.context, connection, url, protocols);
            }
            Output::ProbeStunServers { connection, addresses } => {
                self.add_connection(connection, ConnectionKind::DataChannel);
                self.channels.start_probe(connection, addresses);
            }
            Output::ConnectRange { connection, url } => {
                self.add_connection(connection, ConnectionKind::WebSocket);
                self.websockets.connect_range(&self.context, connection, url);
            }
            Output::Send {
                connection,
                message: Message::Transfer(refusal @ TransferMessage::Refuse { .. }),
                ..
            } if self.ranges.contains(connection) => {
                self.ranges.send_reply(&mut self.context, connection, refusal)
            }
            Output::CreateOffer { connection } => {
                self.add_connection(connection, ConnectionKind::DataChannel);
                self.channels.create_offer(connection);
            }
            Output::AcceptOffer { connection, offer } => {
                self.add_connection(connection, ConnectionKind::DataChannel);
                self.channels.accept_offer(&mut self.context, connection, &offer);
            }
            Output::AcceptAnswer { connection, answer } => {
                self.channels.accept_answer(&mut self.context, connection, &answer);
            }
            Output::Send { connection, priority, deadline, message } => {
                self.context
                    .multiplexer
                    .send_with_deadline(connection, priority, deadline, message);
            }
            Output::Discard { connection, request, blocks } => {
                self.context.multiplexer.discard(connection, request, blocks)
            }
            Output::Close { connection } => {
                self.known_connections.remove(&connection);
                self.close_connection(connection);
            }
            Output::SetStunServers { addresses } => self.channels.set_stun_servers(addresses),
            Output::SetStunDelay(delay) => self.stun_delay = delay,
            Output::SetEgressRate(rate) => {
                self.context.multiplexer.set_egress_rate(self.context.now, rate);
            }
        }
    }

    fn add_connection(&mut self, connection: ConnectionId, kind: ConnectionKind) {
        self.known_connections.insert(connection);
        self.context.multiplexer.add_connection(connection, kind);
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.requests.remove_connection(connection);
        self.context.multiplexer.close_connection(connection);
        self.websockets.begin_closing(&mut self.context, connection);
        self.channels.begin_closing(&mut self.context, connection);
    }

    pub(crate) fn close_all_connections(&mut self) {
        self.context.inputs.clear();
        for connection in std::mem::take(&mut self.known_connections) {
            self.close_connection(connection);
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
        self.is_uplink_behind =
            !has_frames && self.context.multiplexer.get_reply_time() > self.context.now;
        has_frames || !self.context.inputs.is_empty() || self.websockets.has_waiting_connection()
    }

    /// Returns whether more frames may be ready.
    fn transmit_batch(&mut self, task: &mut Context<'_>) -> bool {
        let context = &mut self.context;
        while let Some((connection, error)) = context.multiplexer.poll_failure() {
            tracing::debug!(connection = connection.0, %error, "closing a connection");
            self.websockets.remove(connection);
            self.ranges.remove(connection);
            self.channels.remove(context, connection);
            context.report_closed(connection, error);
        }
        let mut frame_count = 0;
        while frame_count < MAX_FRAMES_PER_STEP && !context.outage.is_outbound_blocked {
            match context.multiplexer.poll_transmit(context.now) {
                Some(Transmit::Frame { connection, frame })
                    if self.websockets.contains(connection) =>
                {
                    self.websockets.send_frame(context, connection, frame);
                }
                Some(Transmit::Frame { connection, frame }) => {
                    self.channels.send_frame(context, connection, frame.into_vec());
                }
                Some(Transmit::Data { connection, request, slice }) => {
                    let data = TransferMessage::Data { request, slice };
                    self.ranges.send_reply(context, connection, data);
                }
                Some(Transmit::Close { connection }) => {
                    self.ranges.remove(connection);
                    self.websockets.finish_sending(connection);
                    self.channels.finish_sending(context, connection);
                }
                None => break,
            }
            frame_count += 1;
        }
        let has_unblocked_connection = self.websockets.flush(context);
        self.channels.flush(task, context);
        frame_count == MAX_FRAMES_PER_STEP || has_unblocked_connection
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let ConnectionContext { multiplexer, outage, .. } = &self.context;
        find_earliest([
            multiplexer.poll_timeout().filter(|_| !outage.is_outbound_blocked),
            self.requests.poll_timeout(multiplexer.get_reply_time()),
            self.websockets.get_deadline(),
            self.channels.get_deadline(&self.context),
        ])
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.context.outage.is_outbound_blocked
            || (self.websockets.is_empty() && self.channels.is_idle(&self.context))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use blindcast_format::MerkleRoot;
    use blindcast_protocol::{
        EgressRate, Priority, RequestId,
        locate::{Locate, LocateMessage, ReadMode},
        session::SessionMessage,
    };

    use super::*;

    #[tokio::test]
    async fn requests_wait_until_paced_control_messages_are_sent() {
        let (mut network, connection) =
            (Network::new(DriverConfig::default()).unwrap(), ConnectionId(1));
        // Each frame is allowed before the clock's time, as in a step that the pacer's timer starts.
        network.context.now = Timestamp(get_time().0 - 10_000_000);
        network.apply_output(Output::SetEgressRate(EgressRate::for_server(1_000_000)));
        network.add_connection(connection, ConnectionKind::DataChannel);
        let padding = SessionMessage::Padding(vec![0; 100_000].into());
        network.context.multiplexer.set_writable(connection, true);
        network.context.multiplexer.send(connection, Priority::Control, padding.into());

        let locate = Locate::new(RequestId(1), MerkleRoot([0; 32]), Vec::new(), ReadMode::Seek);
        let message = LocateMessage::Locate(Box::new(locate)).into();
        // A future arrival excludes the queue's own timeout, however slowly the test runs.
        let arrived_at = get_time() + Duration::from_secs(3600);
        let request = Input::Received { connection, message };
        assert!(network.requests.admit_input(arrived_at, Duration::ZERO, request).is_none());

        let task = &mut Context::from_waker(Waker::noop());
        network.transmit(task);
        let mut step_count = 0;
        while let Some(ready_at) = network.context.multiplexer.poll_timeout() {
            network.turns_share.start_step();
            assert!(network.pop_request().is_none(), "request handled in step {step_count}");
            network.context.now = ready_at;
            network.transmit(task);
            step_count += 1;
        }
        network.turns_share.start_step();
        assert!(step_count > 1 && network.pop_request().is_some(), "step_count {step_count}");
    }
}
