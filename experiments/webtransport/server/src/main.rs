//! Serves transfers over WebSocket (port 8000) and WebTransport (port 4433), and prints its certificate's hash.
//!
//! Usage: server LISTEN_IP CONTROLLER RATE_MBIT_S RTT_MS
//!
//! CONTROLLER is `cubic` or `bbr` for QUIC. `capped` is BBR that is limited to 1.125 times RATE_MBIT_S,
//! as a router limits a session that it has measured: by the pacing rate for TCP, and by the window for QUIC.
//!
//! A request is four little-endian `u32`: the transfer's number, its length in shards, and the range of
//! shards to send as datagrams. An empty range requests all original shards on the stream.

use std::{any::Any, net::IpAddr, ops::Range, os::fd::AsRawFd, sync::Arc, time::Instant};

use anyhow::{Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::Message;
use wtransport::{
    Connection, Endpoint, Identity, RecvStream, SendStream, ServerConfig,
    config::QuicTransportConfig,
    quinn::congestion::{BbrConfig, Controller, ControllerFactory},
};

const FRAME_LENGTH: usize = 16 * 1024;
const SHARD_LENGTH: usize = 1088;

/// The limit of `capped`, relative to the link's rate.
const MAX_RATE_RATIO: f64 = 1.125;

/// quinn paces at this many windows per round trip.
const QUIC_PACING_GAIN: f64 = 1.25;

struct Request {
    number: u32,
    shard_count: usize,
    datagrams: Range<usize>,
}

impl Request {
    fn parse(bytes: &[u8]) -> Result<Self> {
        let &[number, count, start, end] = bytes.as_chunks::<4>().0 else {
            bail!("request has {} bytes, expected 16", bytes.len());
        };
        let [shard_count, start, end] = [count, start, end].map(|x| u32::from_le_bytes(x) as usize);
        Ok(Self { number: u32::from_le_bytes(number), shard_count, datagrams: start..end })
    }

    /// The page checks every byte.
    fn create_payload(&self) -> Vec<u8> {
        let offsets = 0..self.shard_count * SHARD_LENGTH;
        offsets.map(|offset| ((offset + self.number as usize) % 251) as u8).collect()
    }
}

/// quinn's BBR with a largest window.
struct CappedBbr {
    inner: Box<dyn Controller>,
    max_window: u64,
}

impl Controller for CappedBbr {
    fn on_sent(&mut self, now: Instant, bytes: u64, number: u64) {
        self.inner.on_sent(now, bytes, number);
    }
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_app_limited: bool,
        rtt: &quinn_proto::RttEstimator,
    ) {
        self.inner.on_ack(now, sent, bytes, is_app_limited, rtt);
    }
    fn on_end_acks(&mut self, now: Instant, flight: u64, is_app_limited: bool, last: Option<u64>) {
        self.inner.on_end_acks(now, flight, is_app_limited, last);
    }
    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost: u64) {
        self.inner.on_congestion_event(now, sent, is_persistent, lost);
    }
    fn on_mtu_update(&mut self, mtu: u16) {
        self.inner.on_mtu_update(mtu);
    }
    fn window(&self) -> u64 {
        self.inner.window().min(self.max_window)
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), max_window: self.max_window })
    }
    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

struct CappedBbrFactory(u64);

impl ControllerFactory for CappedBbrFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let inner = Arc::new(BbrConfig::default()).build(now, mtu);
        Box::new(CappedBbr { inner, max_window: self.0 })
    }
}

fn set_max_pacing_rate(socket: &TcpStream, bytes_per_s: u32) -> Result<()> {
    let value = (&raw const bytes_per_s).cast();
    // SAFETY: `value` points to 4 bytes that outlive the call.
    let status = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, value, 4)
    };
    ensure!(status == 0, "cannot set SO_MAX_PACING_RATE to {bytes_per_s}");
    Ok(())
}

async fn serve_websocket(socket: TcpStream, max_bytes_per_s: Option<u32>) -> Result<()> {
    socket.set_nodelay(true)?;
    max_bytes_per_s.map(|rate| set_max_pacing_rate(&socket, rate)).transpose()?;
    let mut websocket = tokio_tungstenite::accept_async(socket).await?;
    while let Some(Ok(Message::Binary(bytes))) = websocket.next().await {
        for frame in Request::parse(&bytes)?.create_payload().chunks(FRAME_LENGTH) {
            websocket.send(Message::binary(frame.to_vec())).await?;
        }
    }
    Ok(())
}

async fn serve_stream(connection: Connection, streams: (SendStream, RecvStream)) -> Result<()> {
    let ((mut sender, mut receiver), mut bytes) = (streams, [0; 16]);
    while receiver.read_exact(&mut bytes).await.is_ok() {
        let request = Request::parse(&bytes)?;
        let (payload, count) = (request.create_payload(), request.shard_count);
        if request.datagrams.is_empty() {
            sender.write_all(&payload).await?;
            continue;
        }
        let recovery = reed_solomon_simd::encode(count, count, payload.chunks(SHARD_LENGTH))?;
        let shards =
            Vec::from_iter(payload.chunks(SHARD_LENGTH).chain(recovery.iter().map(Vec::as_slice)));
        for index in request.datagrams.map(|index| index % shards.len()) {
            let header = [request.number as u16, index as u16].map(u16::to_le_bytes);
            connection.send_datagram([header.as_flattened(), shards[index]].concat())?;
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [ip, controller, rate_mbit_s, rtt_ms] = &arguments[..] else {
        bail!("expected LISTEN_IP CONTROLLER RATE_MBIT_S RTT_MS, actual {arguments:?}");
    };
    let ip = ip.parse::<IpAddr>()?;
    let max_bytes_per_s = MAX_RATE_RATIO * rate_mbit_s.parse::<f64>()? * 125_000.0;
    let max_window = max_bytes_per_s * rtt_ms.parse::<f64>()? / 1e3 / QUIC_PACING_GAIN;
    let mut transport = QuicTransportConfig::default();
    transport.datagram_send_buffer_size(8 << 20);
    match controller.as_str() {
        "cubic" => &mut transport,
        "bbr" => transport.congestion_controller_factory(Arc::new(BbrConfig::default())),
        "capped" => {
            transport.congestion_controller_factory(Arc::new(CappedBbrFactory(max_window as u64)))
        }
        other => bail!("CONTROLLER is {other}, expected cubic, bbr or capped"),
    };
    let identity = Identity::self_signed([ip.to_string()])?;
    let hash = identity.certificate_chain().as_slice()[0].hash();
    let config = ServerConfig::builder()
        .with_bind_address((ip, 4433).into())
        .with_custom_transport(identity, transport)
        .build();
    let (endpoint, listener) = (Endpoint::server(config)?, TcpListener::bind((ip, 8000)).await?);
    println!("{}", hash.as_ref().map(|byte| byte.to_string()).join(","));

    let max_bytes_per_s = (controller == "capped").then_some(max_bytes_per_s as u32);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve_websocket(socket, max_bytes_per_s));
        }
    });
    loop {
        let incoming = endpoint.accept().await;
        tokio::spawn(async move {
            let connection = incoming.await?.accept().await?;
            while let Ok(streams) = connection.accept_bi().await {
                tokio::spawn(serve_stream(connection.clone(), streams));
            }
            anyhow::Ok(())
        });
    }
}
