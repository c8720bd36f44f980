//! Runs any [`Node`] on a [`Host`].

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, RequestId, Timestamp, signal::SessionDescription,
};
use blindcast_transport::{
    ConnectionKind, Description, Multiplexer, Transmit,
    range::{HttpAction, RANGE_PATH, ResponseDecoder},
};

use crate::{
    host::{Host, get_wall_time},
    host_events::{ConnectionEvents, HostEvent, HostEventHandler, encode_connection},
};

type EventHandler<N> = Box<dyn Fn(&Rc<Driver<N>>, <N as Node>::Event)>;

pub(crate) struct Driver<N: Node> {
    state: RefCell<State<N>>,
    /// Runs while `state` is not borrowed, so it may use [`Driver::call`].
    handle_event: EventHandler<N>,
}

struct State<N> {
    node: N,
    host: Host,
    multiplexer: Multiplexer,
    /// The responses in progress on each range connection, which bypasses the multiplexer.
    ranges: BTreeMap<ConnectionId, BTreeMap<RequestId, ResponseDecoder>>,
    timer_deadline: Option<Timestamp>,
}

impl<N: Node + 'static> Driver<N> {
    /// Starts `node`. It runs until its worker is terminated.
    pub(crate) fn start(
        host: Host,
        node: N,
        handle_event: impl Fn(&Rc<Self>, N::Event) + 'static,
    ) -> Rc<Self> {
        let state = State {
            node,
            host,
            multiplexer: Multiplexer::default(),
            ranges: BTreeMap::new(),
            timer_deadline: None,
        };
        let driver =
            Rc::new(Self { state: RefCell::new(state), handle_event: Box::new(handle_event) });
        driver.update(|state, _| state.host.attach(ConnectionEvents(driver.clone())));
        driver
    }

    /// Calls an inherent method of the node, then executes its outputs and handles its events.
    pub(crate) fn call<T>(self: &Rc<Self>, operation: impl FnOnce(&mut N, Timestamp) -> T) -> T {
        self.update(|state, now| operation(&mut state.node, now))
    }

    fn update<T>(self: &Rc<Self>, operation: impl FnOnce(&mut State<N>, Timestamp) -> T) -> T {
        let mut state = self.state.borrow_mut();
        let now = state.host.get_time();
        state.node.set_wall_time(get_wall_time());
        let sent_bytes = state.multiplexer.get_sent_wire_bytes();
        state.node.set_sent_bytes(sent_bytes);
        let result = operation(&mut state, now);
        let events = state.drain(now);
        drop(state);
        events.into_iter().for_each(|event| (self.handle_event)(self, event));
        result
    }
}

impl<N: Node> State<N> {
    /// Executes all outputs, sets the timer and returns the node's events.
    fn drain(&mut self, now: Timestamp) -> Vec<N::Event> {
        let mut events = Vec::new();
        loop {
            if let Some(output) = self.node.poll_output() {
                self.execute_output(now, output);
            } else if let Some((connection, error)) = self.multiplexer.poll_failure() {
                self.fail_connection(now, connection, error.to_string());
            } else if let Some(transmit) = self.multiplexer.poll_transmit(now) {
                self.execute_transmit(transmit);
            } else if let Some(event) = self.node.poll_event() {
                events.push(event);
            } else {
                break;
            }
        }
        let deadline = self.node.poll_timeout().into_iter().chain(self.multiplexer.poll_timeout());
        // An early timeout is harmless, so a timer is replaced only by an earlier one.
        if let Some(deadline) = deadline.min()
            && self.timer_deadline.is_none_or(|current| deadline < current)
        {
            self.timer_deadline = Some(deadline);
            self.host.set_timer(((deadline - now).as_secs_f64() * 1000.0).ceil());
        }
        events
    }

    fn execute_output(&mut self, now: Timestamp, output: Output) {
        match output {
            Output::Connect { connection, url, early_open } => {
                self.multiplexer.add_connection(connection, ConnectionKind::WebSocket);
                let protocols = early_open.map(|open| open.to_protocols()).unwrap_or_default();
                self.host.connect(encode_connection(connection), &url, protocols);
            }
            Output::ProbeStunServers { connection, addresses } => {
                self.multiplexer.add_connection(connection, ConnectionKind::DataChannel);
                self.host.probe_stun_servers(encode_connection(connection), addresses);
            }
            Output::ConnectRange { connection, url } => {
                self.ranges.insert(connection, BTreeMap::new());
                self.host.connect_range(encode_connection(connection), &(url + RANGE_PATH));
            }
            Output::Send { connection, message, .. } if self.ranges.contains_key(&connection) => {
                self.send_range_message(connection, &message)
            }
            Output::Close { connection } if self.ranges.remove(&connection).is_some() => {
                self.host.close(encode_connection(connection))
            }
            Output::CreateOffer { connection } => self.create_channel(connection, None),
            Output::AcceptOffer { connection, offer } => {
                if let Some(sdp) = self.convert_to_sdp(now, connection, &offer) {
                    self.create_channel(connection, Some(sdp));
                }
            }
            Output::AcceptAnswer { connection, answer } => {
                if let Some(sdp) = self.convert_to_sdp(now, connection, &answer) {
                    self.host.accept_answer(encode_connection(connection), &sdp);
                }
            }
            Output::Send { connection, priority, deadline, message } => {
                self.multiplexer.send_with_deadline(connection, priority, deadline, message);
            }
            Output::Discard { connection, request, blocks } => {
                self.multiplexer.discard(connection, request, blocks)
            }
            Output::Close { connection } => self.multiplexer.close_connection(connection),
            Output::SetStunServers { addresses } => self.host.set_stun_servers(addresses),
            Output::SetStunDelay(_) => unreachable!("a browser runs no router"),
            Output::SetEgressRate(rate) => self.multiplexer.set_egress_rate(now, rate),
        }
    }

    fn execute_transmit(&mut self, transmit: Transmit) {
        match transmit {
            Transmit::Frame { connection, frame } => {
                if !self.host.send(encode_connection(connection), &frame) {
                    self.multiplexer.set_writable(connection, false);
                }
            }
            Transmit::Data { .. } => unreachable!("a browser accepts no range connection"),
            Transmit::Close { connection } => self.host.close(encode_connection(connection)),
        }
    }

    fn send_range_message(&mut self, connection: ConnectionId, message: &Message) {
        let (responses, id) =
            (self.ranges.entry(connection).or_default(), encode_connection(connection));
        match HttpAction::from_message(message) {
            Some(HttpAction::Post { request, body }) => {
                responses.insert(request, ResponseDecoder::default());
                self.host.post_request(id, request.0 as f64, &body);
            }
            Some(HttpAction::Abort { request }) => {
                responses.remove(&request);
                self.host.abort_request(id, request.0 as f64);
            }
            None => {}
        }
    }

    fn handle_response(
        &mut self,
        now: Timestamp,
        (connection, request): (ConnectionId, RequestId),
        bytes: Option<Vec<u8>>,
    ) {
        let Some(responses) = self.ranges.get_mut(&connection) else { return };
        let (Some(decoder), Some(bytes)) = (responses.get_mut(&request), bytes) else {
            responses.remove(&request);
            return;
        };
        decoder.push_bytes(&bytes);
        loop {
            match decoder.pop_message() {
                Ok(Some(message)) => {
                    self.node.handle_input(now, Input::Received { connection, message })
                }
                Ok(None) => return,
                Err(error) => return self.fail_connection(now, connection, error.to_string()),
            }
        }
    }

    fn create_channel(&mut self, connection: ConnectionId, offer_sdp: Option<String>) {
        self.multiplexer.add_connection(connection, ConnectionKind::DataChannel);
        self.host.create_channel(encode_connection(connection), offer_sdp);
    }

    /// Fails `connection` if `description` is invalid.
    fn convert_to_sdp(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        description: &SessionDescription,
    ) -> Option<String> {
        Description::decode(description)
            .inspect_err(|error| self.fail_connection(now, connection, error.to_string()))
            .map(|description| description.to_sdp())
            .ok()
    }

    fn fail_connection(&mut self, now: Timestamp, connection: ConnectionId, reason: String) {
        self.multiplexer.remove_connection(connection);
        self.ranges.remove(&connection);
        self.host.close(encode_connection(connection));
        self.node.handle_input(now, Input::Closed { connection, reason });
    }

    fn handle_host_event(&mut self, now: Timestamp, event: HostEvent<'_>) {
        match event {
            HostEvent::Timeout => {
                self.timer_deadline = None;
                self.node.handle_timeout(now);
            }
            HostEvent::Described(connection, sdp) => match Description::from_sdp(sdp) {
                Ok(description) => {
                    let description = description.encode();
                    self.node.handle_input(now, Input::Described { connection, description });
                }
                Err(error) => self.fail_connection(now, connection, error.to_string()),
            },
            HostEvent::Probed(connection, address) => {
                self.node.handle_input(now, Input::Probed { connection, address })
            }
            HostEvent::Opened(connection) => {
                self.multiplexer.set_writable(connection, true);
                self.node.handle_input(now, Input::Opened { connection });
            }
            HostEvent::Writable(connection) => self.multiplexer.set_writable(connection, true),
            HostEvent::Frame(connection, frame) => {
                self.multiplexer.receive_frame(connection, frame, |message| {
                    self.node.handle_input(now, Input::Received { connection, message });
                });
            }
            HostEvent::Response(connection, request, bytes) => {
                self.handle_response(now, (connection, request), bytes)
            }
            HostEvent::Failed(connection, reason) => self.fail_connection(now, connection, reason),
        }
    }
}

impl<N: Node + 'static> HostEventHandler for Driver<N> {
    fn dispatch_event(self: Rc<Self>, event: HostEvent<'_>) {
        self.update(|state, now| state.handle_host_event(now, event));
    }
}
