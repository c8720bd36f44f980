//! Runs any [`Node`] on a [`Host`].

use std::{cell::RefCell, rc::Rc};

use blindcast_protocol::{Input, LinkId, Node, Output, Timestamp, signal::SessionDescription};
use blindcast_transport::{Description, LinkKind, Multiplexer, Transmit};
use wasm_bindgen::prelude::*;

use crate::host::{Host, decode_link, encode_link, get_wall_time};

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
    timer_deadline: Option<Timestamp>,
}

impl<N: Node + 'static> Driver<N> {
    /// Starts `node`. It runs until its worker is terminated.
    pub(crate) fn start(
        host: Host,
        node: N,
        handle_event: impl Fn(&Rc<Self>, N::Event) + 'static,
    ) -> Rc<Self> {
        let state = State { node, host, multiplexer: Multiplexer::default(), timer_deadline: None };
        let driver =
            Rc::new(Self { state: RefCell::new(state), handle_event: Box::new(handle_event) });
        driver.update(|state, _| state.host.attach(LinkEvents(driver.clone())));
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
            } else if let Some((link, error)) = self.multiplexer.poll_failure() {
                self.fail_link(now, link, error.to_string());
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
            Output::Connect { link, url } => {
                self.multiplexer.add_link(link, LinkKind::WebSocket);
                self.host.connect(encode_link(link), &url);
            }
            Output::CreateOffer { link } => self.create_channel(link, None),
            Output::AcceptOffer { link, offer } => {
                if let Some(sdp) = self.convert_to_sdp(now, link, &offer) {
                    self.create_channel(link, Some(sdp));
                }
            }
            Output::AcceptAnswer { link, answer } => {
                if let Some(sdp) = self.convert_to_sdp(now, link, &answer) {
                    self.host.accept_answer(encode_link(link), &sdp);
                }
            }
            Output::Send { link, priority, message } => {
                self.multiplexer.send(link, priority, message);
            }
            Output::Discard { link, request } => self.multiplexer.discard(link, request),
            Output::Close { link } => self.multiplexer.close_link(link),
            Output::SetStunServers { addresses } => self.host.set_stun_servers(addresses),
            Output::SetEgressRate(rate) => self.multiplexer.set_egress_rate(now, rate),
        }
    }

    fn execute_transmit(&mut self, transmit: Transmit) {
        match transmit {
            Transmit::Frame { link, frame } => {
                if !self.host.send(encode_link(link), &frame) {
                    self.multiplexer.set_writable(link, false);
                }
            }
            Transmit::Close { link } => self.host.close(encode_link(link)),
        }
    }

    fn create_channel(&mut self, link: LinkId, offer_sdp: Option<String>) {
        self.multiplexer.add_link(link, LinkKind::DataChannel);
        self.host.create_channel(encode_link(link), offer_sdp);
    }

    /// Fails `link` if `description` is invalid.
    fn convert_to_sdp(
        &mut self,
        now: Timestamp,
        link: LinkId,
        description: &SessionDescription,
    ) -> Option<String> {
        Description::decode(description)
            .inspect_err(|error| self.fail_link(now, link, error.to_string()))
            .map(|description| description.to_sdp())
            .ok()
    }

    fn fail_link(&mut self, now: Timestamp, link: LinkId, reason: String) {
        self.multiplexer.remove_link(link);
        self.host.close(encode_link(link));
        self.node.handle_input(now, Input::Closed { link, reason });
    }

    fn handle_host_event(&mut self, now: Timestamp, event: HostEvent<'_>) {
        match event {
            HostEvent::Timeout => {
                self.timer_deadline = None;
                self.node.handle_timeout(now);
            }
            HostEvent::Described(link, sdp) => match Description::from_sdp(sdp) {
                Ok(description) => {
                    let description = description.encode();
                    self.node.handle_input(now, Input::Described { link, description });
                }
                Err(error) => self.fail_link(now, link, error.to_string()),
            },
            HostEvent::Opened(link) => {
                self.multiplexer.set_writable(link, true);
                self.node.handle_input(now, Input::Opened { link });
            }
            HostEvent::Writable(link) => self.multiplexer.set_writable(link, true),
            HostEvent::Frame(link, frame) => {
                self.multiplexer.receive_frame(link, frame, |message| {
                    self.node.handle_input(now, Input::Received { link, message });
                });
            }
            HostEvent::Failed(link, reason) => self.fail_link(now, link, reason),
        }
    }
}

enum HostEvent<'a> {
    Timeout,
    Described(LinkId, &'a str),
    Opened(LinkId),
    Writable(LinkId),
    Frame(LinkId, &'a [u8]),
    Failed(LinkId, String),
}

/// Erases the node type, because an exported class cannot be generic.
trait HostEventHandler {
    fn dispatch_event(self: Rc<Self>, event: HostEvent<'_>);
}

impl<N: Node + 'static> HostEventHandler for Driver<N> {
    fn dispatch_event(self: Rc<Self>, event: HostEvent<'_>) {
        self.update(|state, now| state.handle_host_event(now, event));
    }
}

/// The host's calls into the driver.
#[wasm_bindgen]
pub struct LinkEvents(Rc<dyn HostEventHandler>);

#[wasm_bindgen]
impl LinkEvents {
    #[wasm_bindgen(js_name = handleTimeout)]
    pub fn handle_timeout(&self) {
        self.0.clone().dispatch_event(HostEvent::Timeout);
    }

    #[wasm_bindgen(js_name = handleDescribed)]
    pub fn handle_described(&self, link: f64, sdp: &str) {
        self.0.clone().dispatch_event(HostEvent::Described(decode_link(link), sdp));
    }

    #[wasm_bindgen(js_name = handleOpened)]
    pub fn handle_opened(&self, link: f64) {
        self.0.clone().dispatch_event(HostEvent::Opened(decode_link(link)));
    }

    #[wasm_bindgen(js_name = handleWritable)]
    pub fn handle_writable(&self, link: f64) {
        self.0.clone().dispatch_event(HostEvent::Writable(decode_link(link)));
    }

    #[wasm_bindgen(js_name = handleFrame)]
    pub fn handle_frame(&self, link: f64, frame: &[u8]) {
        self.0.clone().dispatch_event(HostEvent::Frame(decode_link(link), frame));
    }

    #[wasm_bindgen(js_name = handleFailed)]
    pub fn handle_failed(&self, link: f64, reason: String) {
        self.0.clone().dispatch_event(HostEvent::Failed(decode_link(link), reason));
    }
}
