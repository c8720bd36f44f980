//! A node that tests and benchmarks script, and a server for it.

#![allow(dead_code, unreachable_pub, reason = "each test crate uses a part of this module")]

pub mod browser;

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use axum::{
    Router,
    extract::{ConnectInfo, WebSocketUpgrade},
    routing::get,
};
use blindcast_format::{BlockRange, Payload, Slice};
use blindcast_native::{DriverConfig, Handle, bind_listener, spawn};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Outbox, Output, Priority, RequestId, Timestamp,
    session::SessionMessage, signal::SessionDescription, transfer::TransferMessage,
};
use blindcast_testkit::{network::AccessLink, shaping::Shaper};
use bytes::Bytes;
use tokio::sync::mpsc::UnboundedReceiver;

/// Bytes per data message of a requested transfer.
pub const SLICE_LENGTH: usize = 64 * 1024;

/// Fails a test that would otherwise hang.
const INPUT_TIMEOUT: Duration = Duration::from_secs(60);

/// Answers `Ping { sequence }` with `sequence` bytes of data and reports all other inputs.
#[derive(Default)]
pub struct ScriptedNode {
    outbox: Outbox,
    inputs: VecDeque<Input>,
}

impl Node for ScriptedNode {
    type Event = Input;

    fn handle_input(&mut self, _: Timestamp, input: Input) {
        match input {
            Input::Received {
                connection,
                message: Message::Session(SessionMessage::Ping { sequence }),
            } => {
                for message in create_response(sequence as usize) {
                    self.outbox.send(connection, Priority::Seek, message);
                }
            }
            input => self.inputs.push_back(input),
        }
    }

    fn handle_timeout(&mut self, _: Timestamp) {}

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    fn poll_event(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

pub fn create_request(length: usize) -> Message {
    SessionMessage::Ping { sequence: length as u32 }.into()
}

pub fn create_response(length: usize) -> impl Iterator<Item = Message> {
    let bytes = Bytes::from(vec![7; SLICE_LENGTH]);
    let starts = (0..length).step_by(SLICE_LENGTH);
    starts.map(move |start| create_data(0, bytes.slice(..SLICE_LENGTH.min(length - start))))
}

pub fn create_data(request: u64, bytes: Bytes) -> Message {
    let blocks = BlockRange { start: 0, end: 1 };
    let slice = Slice { blocks, proof: Vec::new(), payload: Payload::Bytes(bytes) };
    TransferMessage::Data { request: RequestId(request), slice }.into()
}

pub fn create_shape(rtt_ms: u64, mbit_s: u64, loss_ratio: f64, seed: u64) -> DriverConfig {
    let link = AccessLink::new(mbit_s as f64, rtt_ms as f64);
    shape_link(AccessLink { loss_ratio, seed: seed as u32, ..link })
}

pub fn shape_link(link: AccessLink) -> DriverConfig {
    let shaper = std::sync::Arc::new(Shaper::new(
        AccessLink { has_native_sctp: true, ..link },
        Default::default(),
    ));
    DriverConfig { shaper: Some(shaper), ..DriverConfig::default() }
}

/// Returns a route that passes WebSockets to the node of `handle`.
pub fn create_route<N: Send + 'static>(handle: Handle<N>) -> Router {
    let upgrade = async move |ConnectInfo(remote): ConnectInfo<SocketAddr>,
                              request: WebSocketUpgrade| {
        handle.upgrade(request, remote.ip())
    };
    Router::new().route("/", get(upgrade))
}

/// Serves `handle` on `address` and returns its URL.
pub fn listen<N: Send + 'static>(handle: Handle<N>, address: SocketAddr) -> String {
    let listener = bind_listener(address).unwrap();
    let url = format!("ws://{}/", listener.local_addr().unwrap());
    let service = create_route(handle).into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(axum::serve(listener, service).into_future());
    url
}

pub struct Peer {
    pub handle: Handle<ScriptedNode>,
    pub inputs: UnboundedReceiver<Input>,
}

impl Peer {
    /// Starts a peer whose UDP socket is on loopback unless `config` names another address.
    pub fn start(mut config: DriverConfig) -> Self {
        config.udp_ip.get_or_insert([127, 0, 0, 1].into());
        let (handle, inputs) = spawn(ScriptedNode::default(), config).unwrap();
        Self { handle, inputs }
    }

    pub fn listen(&self) -> String {
        listen(self.handle.clone(), ([127, 0, 0, 1], 0).into())
    }

    pub fn push(&self, output: Output) {
        self.push_all([output]);
    }

    /// The driver applies all of `outputs` before it transmits.
    pub fn push_all(&self, outputs: impl IntoIterator<Item = Output>) {
        self.handle.call(|node, _| outputs.into_iter().for_each(|output| node.outbox.push(output)));
    }

    pub fn send(&self, connection: ConnectionId, priority: Priority, message: impl Into<Message>) {
        self.push(Output::Send { connection, priority, deadline: None, message: message.into() });
    }

    pub fn create_connection(
        &self,
        create_output: impl FnOnce(ConnectionId) -> Output,
    ) -> ConnectionId {
        let connection = self.handle.call(|node, _| node.outbox.allocate_connection());
        self.push(create_output(connection));
        connection
    }

    pub async fn receive_input(&mut self) -> Input {
        tokio::time::timeout(INPUT_TIMEOUT, self.inputs.recv()).await.unwrap().unwrap()
    }

    pub async fn expect_description(&mut self) -> SessionDescription {
        match self.receive_input().await {
            Input::Described { description, .. } => description,
            input => panic!("expected a description, actual {input:?}"),
        }
    }

    pub async fn expect_open(&mut self) -> ConnectionId {
        match self.receive_input().await {
            Input::Opened { connection } | Input::Accepted { connection, .. } => connection,
            input => panic!("expected an open connection, actual {input:?}"),
        }
    }

    pub async fn expect_closed(&mut self) -> String {
        match self.receive_input().await {
            Input::Closed { reason, .. } => reason,
            input => panic!("expected a closed connection, actual {input:?}"),
        }
    }

    pub async fn expect_data(&mut self) -> (u64, Bytes) {
        match self.receive_input().await {
            Input::Received {
                message: Message::Transfer(TransferMessage::Data { request, slice }),
                ..
            } => (request.0, slice.payload.as_bytes().unwrap().clone()),
            input => panic!("expected data, actual {input:?}"),
        }
    }

    /// Requests `length` bytes from the remote node and waits for all of them.
    pub async fn download(&mut self, connection: ConnectionId, length: usize) {
        self.send(connection, Priority::Control, create_request(length));
        let mut received_length = 0;
        while received_length < length {
            let (_, bytes) = self.expect_data().await;
            assert!(bytes.iter().all(|byte| *byte == 7));
            received_length += bytes.len();
        }
        assert_eq!(received_length, length);
    }

    pub async fn create_offer(&mut self) -> (ConnectionId, SessionDescription) {
        let connection = self.create_connection(|connection| Output::CreateOffer { connection });
        (connection, self.expect_description().await)
    }

    pub async fn accept_offer(&mut self, offer: SessionDescription) -> SessionDescription {
        self.create_connection(|connection| Output::AcceptOffer { connection, offer });
        self.expect_description().await
    }

    /// Opens a data channel and returns its ID on this peer and on `other`.
    pub async fn open_channel(&mut self, other: &mut Peer) -> (ConnectionId, ConnectionId) {
        let (connection, offer) = self.create_offer().await;
        self.push(Output::AcceptAnswer { connection, answer: other.accept_offer(offer).await });
        (self.expect_open().await, other.expect_open().await)
    }

    /// Opens a WebSocket and returns its ID on this peer and on `server`.
    pub async fn open_websocket(&mut self, server: &mut Peer) -> (ConnectionId, ConnectionId) {
        let url = server.listen();
        self.create_connection(|connection| Output::Connect { connection, url, early_open: None });
        (self.expect_open().await, server.expect_open().await)
    }
}
