//! An HTTP/2 connection to a range endpoint, behind the interface of a WebSocket.

use std::{
    collections::VecDeque,
    io,
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::http::{Request, Uri};
use blindcast_protocol::RequestId;
use blindcast_transport::{
    range::{HttpAction, RANGE_PATH, ResponseDecoder},
    shaping::LinkShaper,
};
use bytes::Bytes;
use futures_util::{Sink, Stream};
use h2::client::SendRequest;
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::mpsc,
    task::{AbortHandle, JoinSet},
};

use crate::websocket::{BoxedSocket, Dialer, connect_to_any, wait_for_shaped_path};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Bytes in flight: 1 Gbit/s at 100 ms. The fetcher's own window is what protects a downlink.
const WINDOW_LENGTH: u32 = 12 << 20;

/// A large loopback window would hide a shaped link's backpressure from the server.
const SHAPED_WINDOW_LENGTH: u32 = 64 << 10;

/// Holds a unit with its proof.
const MAX_HTTP_FRAME_LENGTH: u32 = 64 << 10;

type ReplySender = mpsc::Sender<io::Result<Vec<Bytes>>>;

/// Returns the socket and its local address.
pub(crate) async fn connect_range(
    dialer: Dialer,
    url: String,
    shaper: Option<Arc<dyn LinkShaper>>,
) -> io::Result<(BoxedSocket, IpAddr)> {
    let connection = async {
        // TCP and TLS 1.3.
        let is_shaped = !wait_for_shaped_path(shaper.as_deref(), &url, 2.0).await.is_zero();
        let uri: Uri = format!("{url}{RANGE_PATH}").parse().map_err(io::Error::other)?;
        let (host, is_secure) = (uri.host().unwrap_or_default(), uri.scheme_str() != Some("http"));
        let port = uri.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        let stream = connect_to_any(&crate::resolve_host(host, port).await?, is_shaped).await?;
        let local_ip = stream.local_addr()?.ip();
        if !is_secure {
            return Ok((start_http(stream, uri, is_shaped).await?, local_ip));
        }
        let mut config = (*dialer.get_tls_config()).clone();
        config.alpn_protocols = vec![b"h2".to_vec()];
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let stream = connector.connect(name.map_err(io::Error::other)?, stream).await?;
        Ok((start_http(stream, uri, is_shaped).await?, local_ip))
    };
    let result = tokio::time::timeout(CONNECT_TIMEOUT, connection).await;
    result
        .unwrap_or_else(|_| Err(io::Error::other(format!("no reply in {CONNECT_TIMEOUT:?}"))))
        .map_err(|error| io::Error::other(format!("cannot connect to {url}: {error}")))
}

async fn start_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    uri: Uri,
    is_shaped: bool,
) -> io::Result<BoxedSocket> {
    let window_length = if is_shaped { SHAPED_WINDOW_LENGTH } else { WINDOW_LENGTH };
    let mut builder = h2::client::Builder::new();
    builder
        .initial_window_size(window_length)
        .initial_connection_window_size(window_length)
        .max_frame_size(MAX_HTTP_FRAME_LENGTH)
        .enable_push(false);
    let (client, connection) = builder.handshake(stream).await.map_err(io::Error::other)?;
    let (replies, receiver) = mpsc::channel(1);
    let (mut tasks, end_sender) = (JoinSet::new(), replies.clone());
    tasks.spawn(async move {
        let reason = connection.await.map_or_else(|error| error.to_string(), |()| "closed".into());
        end_sender.send(Err(io::Error::other(reason))).await.ok();
    });
    let (frames, pending) = Default::default();
    Ok(Box::pin(RangeSocket { client, uri, replies, receiver, frames, tasks, pending }))
}

/// Dropping it ends the connection.
struct RangeSocket {
    client: SendRequest<Bytes>,
    uri: Uri,
    replies: ReplySender,
    receiver: mpsc::Receiver<io::Result<Vec<Bytes>>>,
    /// The rest of the latest message.
    frames: VecDeque<Bytes>,
    tasks: JoinSet<()>,
    pending: FxHashMap<RequestId, AbortHandle>,
}

impl Stream for RangeSocket {
    type Item = io::Result<Option<Bytes>>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.frames.is_empty() {
            match ready!(self.receiver.poll_recv(context)) {
                Some(Ok(frames)) => self.frames = frames.into(),
                end => return Poll::Ready(end.map(|result| result.map(|_| None))),
            }
        }
        Poll::Ready(Some(Ok(self.frames.pop_front())))
    }
}

impl Sink<Bytes> for RangeSocket {
    type Error = io::Error;

    fn poll_ready(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        let actions = HttpAction::list_for_frame(&frame).map_err(io::Error::other)?;
        actions.into_iter().for_each(|action| self.perform_action(action));
        Ok(())
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.receiver.close();
        Poll::Ready(Ok(()))
    }
}

impl RangeSocket {
    fn perform_action(&mut self, action: HttpAction) {
        while self.tasks.try_join_next().is_some() {}
        self.pending.retain(|_, task| !task.is_finished());
        match action {
            HttpAction::Post { request, body } => {
                let (client, uri) = (self.client.clone(), self.uri.clone());
                let replies = self.replies.clone();
                let task = self.tasks.spawn(async move {
                    if let Err(error) = read_response(client, uri, body.into(), &replies).await {
                        replies.send(Err(io::Error::other(error))).await.ok();
                    }
                });
                self.pending.insert(request, task);
            }
            HttpAction::Abort { request } => {
                self.pending.remove(&request).iter().for_each(AbortHandle::abort)
            }
        }
    }
}

async fn read_response(
    client: SendRequest<Bytes>,
    uri: Uri,
    body: Bytes,
    replies: &ReplySender,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let (response, mut stream) =
        client.ready().await?.send_request(Request::post(uri).body(())?, false)?;
    stream.send_data(body, true)?;
    let (head, mut body) = response.await?.into_parts();
    if !head.status.is_success() {
        return Err(format!("the range endpoint answered {}", head.status).into());
    }
    let mut decoder = ResponseDecoder::default();
    while let Some(bytes) = body.data().await.transpose()? {
        decoder.push_bytes(&bytes);
        while let Some(frames) = decoder.pop_frames()? {
            replies.send(Ok(frames)).await.ok();
        }
        body.flow_control().release_capacity(bytes.len())?;
    }
    Ok(())
}
