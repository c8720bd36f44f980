//! A router session that sends whatever frames it is given.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, ensure};
use blindcast_format::SigningKey;
use blindcast_protocol::{
    ConnectionId, Message, Priority, Timestamp,
    session::{Hello, Role, SessionMessage},
};
use blindcast_transport::{ConnectionKind, Multiplexer, Transmit};
use futures_util::{
    SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use tokio::net::{TcpSocket, TcpStream};
use tokio_tungstenite::{WebSocketStream, tungstenite};

/// Unlike 127.0.0.1, where the cluster and the viewers are, it has the limits of any address.
const SOURCE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const CONNECTION: ConnectionId = ConnectionId(1);

type Socket = WebSocketStream<TcpStream>;

pub(super) struct Writer(SplitSink<Socket, tungstenite::Message>);

pub(super) struct Reader {
    socket: SplitStream<Socket>,
    multiplexer: Multiplexer,
}

fn create_multiplexer() -> Multiplexer {
    let mut multiplexer = Multiplexer::default();
    multiplexer.add_connection(CONNECTION, ConnectionKind::WebSocket);
    multiplexer.set_writable(CONNECTION, true);
    multiplexer
}

pub(super) fn encode_frames(messages: impl IntoIterator<Item = Message>) -> Vec<Vec<u8>> {
    let mut multiplexer = create_multiplexer();
    messages
        .into_iter()
        .for_each(|message| multiplexer.send(CONNECTION, Priority::Control, message));
    let poll_frame = || match multiplexer.poll_transmit(Timestamp(0))? {
        Transmit::Frame { frame, .. } => Some(frame),
        Transmit::Data { .. } | Transmit::Close { .. } => None,
    };
    std::iter::from_fn(poll_frame).collect()
}

pub(super) async fn connect_tcp(url: &str) -> anyhow::Result<TcpStream> {
    let address: SocketAddr = url.trim_start_matches("ws://").trim_end_matches('/').parse()?;
    ensure!(address.ip().is_loopback(), "router {url} is not on this machine");
    let socket = TcpSocket::new_v4()?;
    socket.bind((SOURCE_IP, 0).into())?;
    Ok(socket.connect(address).await?)
}

pub(super) fn generate_identity() -> SigningKey {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).unwrap();
    SigningKey::from_seed(&seed)
}

/// Authenticates with a new identity.
pub(super) async fn open_session(url: &str, role: Role) -> anyhow::Result<(Writer, Reader)> {
    let (socket, _) = tokio_tungstenite::client_async(url, connect_tcp(url).await?).await?;
    let (sink, socket) = socket.split();
    let (mut writer, mut reader) =
        (Writer(sink), Reader { socket, multiplexer: create_multiplexer() });
    let Some(Message::Session(SessionMessage::Challenge { router, nonce, .. })) =
        reader.receive().await?.pop()
    else {
        anyhow::bail!("the router sent no challenge");
    };
    let hello = generate_identity().sign(Hello { router, nonce, role });
    writer.send_frames(&encode_frames([SessionMessage::Hello(Box::new(hello)).into()])).await?;
    reader.receive().await?;
    Ok((writer, reader))
}

impl Writer {
    pub(super) async fn send_frames(&mut self, frames: &[Vec<u8>]) -> anyhow::Result<()> {
        for frame in frames {
            self.0.send(frame.clone().into()).await?;
        }
        Ok(())
    }
}

impl Reader {
    /// Returns the messages that the next frame completes.
    pub(super) async fn receive(&mut self) -> anyhow::Result<Vec<Message>> {
        let frame = self.socket.next().await.context("the router closed the connection")??;
        let mut messages = Vec::new();
        self.multiplexer
            .receive_frame(CONNECTION, &frame.into_data(), |message| messages.push(message));
        Ok(messages)
    }
}
