//! A headless Chromium with default WebRTC settings, as one end of a data channel.

use std::{net::SocketAddr, process::Stdio, time::Duration};

use axum::{
    Router,
    extract::ws::{self, WebSocket, WebSocketUpgrade},
    response::Html,
    routing::get,
};
use blindcast_native::{bind_listener, serve_stun};
use blindcast_protocol::{ConnectionId, Message, Priority, Timestamp, signal::SessionDescription};
use blindcast_transport::{
    ConnectionKind, Description, MAX_BUFFERED_LENGTH, Multiplexer, Transmit,
};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    net::UdpSocket,
    process::{Child, Command},
    sync::mpsc,
    time::timeout,
};

use super::{create_request, create_response};

/// A page's `bufferedAmount` also counts the frames that have not reached SCTP yet.
const PAGE_BUFFERED_LENGTH: usize = 2 * MAX_BUFFERED_LENGTH;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(90);

pub struct Browser {
    control: WebSocket,
    stun_address: SocketAddr,
    _process: Child,
    _profile: TempDir,
}

impl Browser {
    /// Runs the program that `CHROMIUM` names, or `chromium`.
    pub async fn launch() -> Self {
        let loopback: SocketAddr = ([127, 0, 0, 1], 0).into();
        let stun_socket = UdpSocket::bind(loopback).await.unwrap();
        let stun_address = stun_socket.local_addr().unwrap();
        tokio::spawn(serve_stun(stun_socket, Default::default));

        let (sender, mut receiver) = mpsc::unbounded_channel();
        let upgrade = async move |request: WebSocketUpgrade| {
            request.on_upgrade(async move |socket| drop(sender.send(socket)))
        };
        let routes = Router::new()
            .route("/", get(Html(include_str!("browser.html"))))
            .route("/control", get(upgrade));
        let listener = bind_listener(loopback).unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes).into_future());

        let profile = TempDir::new().unwrap();
        let is_root = std::os::unix::fs::MetadataExt::uid(&profile.path().metadata().unwrap()) == 0;
        let process = Command::new(std::env::var("CHROMIUM").unwrap_or("chromium".to_owned()))
            .args(["--headless", "--disable-gpu", "--no-first-run", "--disable-sync"])
            .args(["--disable-background-networking", "--disable-component-update"])
            .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .args(is_root.then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .arg(url)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .expect("chromium is installed");
        let control = timeout(COMMAND_TIMEOUT, receiver.recv()).await.unwrap().unwrap();
        Self { control, stun_address, _process: process, _profile: profile }
    }

    pub async fn run_command(&mut self, name: &str, argument: Value) -> Value {
        self.control.send(json!([name, argument]).to_string().into()).await.unwrap();
        let reply = timeout(COMMAND_TIMEOUT, self.control.recv()).await;
        let reply = reply.unwrap_or_else(|_| panic!("command {name} timed out")).unwrap().unwrap();
        let mut reply: Value = serde_json::from_slice(&reply.into_data()).unwrap();
        assert!(reply["error"].is_null(), "command {name} failed: {}", reply["error"]);
        reply["result"].take()
    }

    /// Closes the connection and creates another.
    pub async fn reset(&mut self) {
        let settings =
            json!({"stunAddress": self.stun_address, "maxBufferedLength": PAGE_BUFFERED_LENGTH});
        self.run_command("reset", settings).await;
    }

    /// Sets the length of the data with which the page answers every request.
    pub async fn set_response_length(&mut self, length: usize) {
        self.run_command("clearResponse", Value::Null).await;
        for frame in create_frames(create_response(length)) {
            self.control.send(ws::Message::binary(frame)).await.unwrap();
        }
        // The reply shows that the page has received the frames.
        self.run_command("synchronize", Value::Null).await;
    }

    pub async fn create_offer(&mut self) -> SessionDescription {
        encode_sdp(self.run_command("createOffer", Value::Null).await)
    }

    pub async fn accept_offer(&mut self, offer: SessionDescription) -> SessionDescription {
        encode_sdp(self.run_command("acceptOffer", decode_sdp(&offer)).await)
    }

    pub async fn accept_answer(&mut self, answer: SessionDescription) {
        self.run_command("acceptAnswer", decode_sdp(&answer)).await;
    }

    /// Returns the argument of the `download` command, which takes time to compute.
    pub fn prepare_download(length: usize) -> Value {
        let frame_length: usize = create_frames(create_response(length)).iter().map(Vec::len).sum();
        json!({"request": create_frames([create_request(length)])[0], "length": frame_length})
    }

    pub async fn download(&mut self, prepared: Value) {
        assert_eq!(self.run_command("download", prepared).await, 0, "missing bytes");
    }
}

fn encode_sdp(sdp: Value) -> SessionDescription {
    Description::from_sdp(sdp.as_str().unwrap()).unwrap().encode()
}

fn decode_sdp(description: &SessionDescription) -> Value {
    Description::decode(description).unwrap().to_sdp().into()
}

fn create_frames(messages: impl IntoIterator<Item = Message>) -> Vec<Vec<u8>> {
    let (mut multiplexer, connection) = (Multiplexer::default(), ConnectionId(1));
    multiplexer.add_connection(connection, ConnectionKind::DataChannel);
    multiplexer.set_writable(connection, true);
    messages.into_iter().for_each(|message| multiplexer.send(connection, Priority::Seek, message));
    std::iter::from_fn(|| match multiplexer.poll_transmit(Timestamp::default())? {
        Transmit::Frame { frame, .. } => Some(frame),
        Transmit::Data { .. } | Transmit::Close { .. } => None,
    })
    .collect()
}
