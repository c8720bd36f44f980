//! Client and server WebSockets behind one interface of binary messages.

use std::{
    future::ready,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    pin::Pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{extract::ws, http::Uri, response::Response};
use blindcast_protocol::upgrade::{EarlyOpen, PROTOCOL_NAME};
use blindcast_transport::{MAX_FRAME_LENGTH, shaping::LinkShaper};
use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt, TryStreamExt, stream::FuturesUnordered};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_tungstenite::{Connector, tungstenite};

use crate::dual_stack::bind_dual_stack;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Wait for one of a host's addresses before the next is tried as well (RFC 8305).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Bytes per connection. A router has thousands, and the buffer is cleared before every read.
const SERVER_READ_BUFFER_LENGTH: usize = 4 * 1024;
const CLIENT_READ_BUFFER_LENGTH: usize = 2 * MAX_FRAME_LENGTH;

/// Bytes. Frames never fill it; it bounds the pongs owed to a peer that does not read.
const MAX_WRITE_BUFFER_LENGTH: usize = 256 * 1024;

/// Connections that wait for `accept`. All peers of a failed router arrive at once.
const LISTEN_BACKLOG: u32 = 8192;

/// A ping or a close frame is read as `None`, so that it counts toward a connection's turn.
pub(crate) trait FrameSocket:
    Stream<Item = io::Result<Option<Bytes>>> + Sink<Bytes, Error = io::Error> + Send
{
}

impl<S> FrameSocket for S where
    S: Stream<Item = io::Result<Option<Bytes>>> + Sink<Bytes, Error = io::Error> + Send
{
}

pub(crate) type BoxedSocket = Pin<Box<dyn FrameSocket>>;

/// Binds a router's listener. Accepted connections inherit its low-latency socket options.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    bind_dual_stack(address, |address| {
        let socket = create_tcp_socket(address)?;
        if address.is_ipv6() {
            SockRef::from(&socket).set_only_v6(false)?;
        }
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    })
}

/// Selects BBR, which keeps its rate through random loss and idleness (journal/router-sockets.md).
/// An accepted connection needs its own call, because a route's setting overrides the listener's.
pub fn select_congestion_control(socket: &impl AsFd) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_congestion(b"bbr")?;
    Ok(())
}

fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    // A kernel without BBR keeps its default.
    select_congestion_control(&socket).ok();
    // Unsent bytes in the kernel cannot be overtaken by a more urgent message.
    #[cfg(target_os = "linux")]
    SockRef::from(&socket).set_tcp_notsent_lowat(2 * MAX_FRAME_LENGTH as u32)?;
    Ok(socket)
}

/// Adapts a WebSocket whose message type is `M`. `get_frame` returns `None` for a ping or close.
fn box_socket<S, M, E>(socket: S, get_frame: fn(M) -> Option<Bytes>) -> BoxedSocket
where
    S: Stream<Item = Result<M, E>> + Sink<M, Error = E> + Send + 'static,
    M: From<Vec<u8>> + Send + 'static,
    E: std::error::Error + Send + Sync + 'static,
{
    let socket = socket.sink_map_err(io::Error::other).map_err(io::Error::other);
    let socket = socket.map_ok(get_frame);
    Box::pin(socket.with(|frame: Bytes| ready(Ok(M::from(frame.into())))))
}

pub(crate) fn upgrade_request(
    request: ws::WebSocketUpgrade,
    accept: impl FnOnce(BoxedSocket, Option<EarlyOpen>) + Send + 'static,
) -> Response {
    let early_open = request
        .requested_protocols()
        .find_map(|protocol| EarlyOpen::from_protocol(protocol.as_bytes()));
    request
        .protocols([PROTOCOL_NAME])
        .read_buffer_size(SERVER_READ_BUFFER_LENGTH)
        .max_write_buffer_size(MAX_WRITE_BUFFER_LENGTH)
        .max_frame_size(MAX_FRAME_LENGTH)
        .max_message_size(MAX_FRAME_LENGTH)
        .on_upgrade(|socket| async move {
            let socket = box_socket(socket, |message| {
                matches!(message, ws::Message::Binary(_) | ws::Message::Text(_))
                    .then(|| message.into_data())
            });
            // The node then finds the signatures in the cache.
            early_open.iter().for_each(|open| _ = open.ticket.verify_signatures());
            accept(socket, early_open);
        })
}

/// Opens client WebSockets.
#[derive(Clone)]
pub(crate) struct Dialer {
    extra_roots: Arc<rustls::RootCertStore>,
    /// Built at the first `wss` connection, because the system's roots take memory.
    tls_config: Arc<OnceLock<Arc<rustls::ClientConfig>>>,
}

impl Dialer {
    pub(super) fn new(trusted_certificates_pem: Option<&[u8]>) -> io::Result<Self> {
        let create_error = |cause: &dyn std::fmt::Display| {
            io::Error::other(format!("invalid trusted certificates: {cause}"))
        };
        let mut roots = rustls::RootCertStore::empty();
        if let Some(pem) = trusted_certificates_pem {
            for certificate in CertificateDer::pem_slice_iter(pem) {
                let certificate = certificate.map_err(|error| create_error(&error))?;
                roots.add(certificate).map_err(|error| create_error(&error))?;
            }
            if roots.is_empty() {
                return Err(create_error(&"the PEM data has no CERTIFICATE section"));
            }
        }
        Ok(Self { extra_roots: Arc::new(roots), tls_config: Arc::default() })
    }

    /// Returns the socket and its local address.
    pub(super) async fn connect(
        self,
        url: String,
        protocols: Vec<String>,
        shaper: Option<Arc<dyn LinkShaper>>,
    ) -> io::Result<(BoxedSocket, IpAddr)> {
        let connection = async {
            // TCP, TLS 1.3 and the upgrade request, and then the response.
            let delay = wait_for_shaped_path(shaper.as_deref(), &url, 2.5).await;
            let result = self.open_websocket(&url, protocols, !delay.is_zero()).await;
            wait_for_shaped_path(shaper.as_deref(), &url, 0.5).await;
            result
        };
        let result = tokio::time::timeout(CONNECT_TIMEOUT, connection).await;
        result
            .unwrap_or_else(|_| Err(io::Error::other(format!("no reply in {CONNECT_TIMEOUT:?}"))))
            .map_err(|error| io::Error::other(format!("cannot connect to {url}: {error}")))
    }

    async fn open_websocket(
        &self,
        url: &str,
        protocols: Vec<String>,
        is_shaped: bool,
    ) -> io::Result<(BoxedSocket, IpAddr)> {
        let uri: Uri = url.parse().map_err(io::Error::other)?;
        let (connector, default_port) = match uri.scheme_str() {
            Some("ws") => (Connector::Plain, 80),
            Some("wss") => (Connector::Rustls(self.get_tls_config()), 443),
            _ => return Err(io::Error::other("the URL must start with ws:// or wss://")),
        };
        let port = uri.port_u16().unwrap_or(default_port);
        let addresses = crate::resolve_host(uri.host().unwrap_or_default(), port).await?;
        let stream = connect_to_any(&addresses, is_shaped).await?;
        let local_ip = stream.local_addr()?.ip();
        let config = tungstenite::protocol::WebSocketConfig::default()
            .read_buffer_size(CLIENT_READ_BUFFER_LENGTH)
            .max_write_buffer_size(MAX_WRITE_BUFFER_LENGTH)
            .max_frame_size(Some(MAX_FRAME_LENGTH))
            .max_message_size(Some(MAX_FRAME_LENGTH));
        let request = tungstenite::ClientRequestBuilder::new(uri);
        let handshake = tokio_tungstenite::client_async_tls_with_config(
            protocols.into_iter().fold(request, |request, name| request.with_sub_protocol(name)),
            stream,
            Some(config),
            Some(connector),
        );
        let (socket, _) = handshake.await.map_err(io::Error::other)?;
        let socket = box_socket(socket, |message: tungstenite::Message| {
            (message.is_binary() || message.is_text()).then(|| message.into_data())
        });
        Ok((socket, local_ip))
    }

    pub(crate) fn get_tls_config(&self) -> Arc<rustls::ClientConfig> {
        let create_config = || {
            let mut roots = (*self.extra_roots).clone();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            let builder = rustls::ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()
                .expect("the default provider supports the default versions");
            Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
        };
        self.tls_config.get_or_init(create_config).clone()
    }
}

/// Waits until `shaper` lets packets reach the router at `url`, and then for `round_trip_count`
/// round trips, whose duration it returns.
pub async fn wait_for_shaped_path(
    shaper: Option<&dyn LinkShaper>,
    url: &str,
    round_trip_count: f64,
) -> Duration {
    const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);
    loop {
        match shaper.map_or(Some(Duration::ZERO), |shaper| shaper.get_router_rtt(url)) {
            None => tokio::time::sleep(RETRANSMISSION_INTERVAL).await,
            Some(Duration::ZERO) => return Duration::ZERO,
            Some(rtt) => {
                let delay = rtt.mul_f64(round_trip_count);
                tokio::time::sleep(delay).await;
                return delay;
            }
        }
    }
}

/// Tries `addresses`, which must not be empty, in order and returns the first connection.
pub(crate) async fn connect_to_any(
    addresses: &[SocketAddr],
    is_shaped: bool,
) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    loop {
        attempts.extend(untried.next().map(|address| connect_tcp(*address, is_shaped)));
        match tokio::time::timeout(CONNECTION_ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Err(_))) if untried.len() + attempts.len() > 0 => {}
            Ok(result) => return result.expect("an attempt is in progress"),
            Err(_) => {}
        }
    }
}

async fn connect_tcp(address: SocketAddr, is_shaped: bool) -> io::Result<TcpStream> {
    let socket = create_tcp_socket(address)?;
    if is_shaped {
        // A large loopback window would hide the shaped link's backpressure from the router.
        socket.set_recv_buffer_size(2 * MAX_FRAME_LENGTH as u32)?;
        SockRef::from(&socket).set_tcp_mss(MAX_FRAME_LENGTH as u32 / 2)?;
    }
    socket.connect(address).await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connects_although_earlier_addresses_refuse_or_do_not_answer() {
        let sockets = [(); 3].map(|()| TcpSocket::new_v4().unwrap());
        let addresses = sockets.each_ref().map(|socket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.local_addr().unwrap()
        });
        let [_refusing, silent, working] = sockets;
        let _listeners = [silent.listen(0).unwrap(), working.listen(1).unwrap()];
        // With its accept queue full, a listener drops SYN segments.
        let _queued = TcpStream::connect(addresses[1]).await.unwrap();
        let result = tokio::time::timeout(CONNECT_TIMEOUT, connect_to_any(&addresses, false)).await;
        assert_eq!(result.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
        let error = connect_to_any(&addresses[..1], false).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
