//! The port of a range endpoint.
//!
//! It offers HTTP/2, on which one congestion window carries all of a viewer's requests, and one can
//! be canceled without closing the connection. A router's main port does not, because Firefox would
//! then open each WebSocket twice (journal/range-endpoint.md).

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use blindcast_native::Handle;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    ConnectionLimiter, ReadinessCheck, ReloadingAcceptor, TlsConfig, accept_stream,
    batched_stream::BatchedStream, bind_server_listener, range_service::RangeService,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bytes of a request's headers.
const MAX_HEADER_LENGTH: u32 = 16 << 10;

/// Requests of one connection at once. Clients queue further ones.
const MAX_STREAM_COUNT: u32 = 128;

pub struct RangeListener {
    listener: TcpListener,
    tls: Option<ReloadingAcceptor>,
    limiter: Arc<ConnectionLimiter>,
}

impl RangeListener {
    /// Binds the port and loads the certificate.
    pub fn bind(
        address: SocketAddr,
        tls: Option<TlsConfig>,
        limiter: Arc<ConnectionLimiter>,
    ) -> anyhow::Result<Self> {
        let tls = tls.map(|tls| ReloadingAcceptor::new(tls, &["h2", "http/1.1"])).transpose()?;
        Ok(Self { listener: bind_server_listener(address)?, tls, limiter })
    }

    /// Passes every read to `node`. Dropping the future closes the connections.
    pub async fn serve<N: Send + 'static>(
        mut self,
        node: Handle<N>,
        readiness: Option<ReadinessCheck>,
    ) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            let (stream, ip) = match accept_stream(&self.listener, &self.limiter).await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let stream = BatchedStream::new(stream);
            let acceptor = self.tls.as_mut().map(|tls| tls.get_acceptor(Instant::now()));
            let (node, limiter, readiness) =
                (node.clone(), self.limiter.clone(), readiness.clone());
            let create_service =
                move || RangeService { connection: node.accept_range(ip), ip, limiter, readiness };
            connections.spawn(async move {
                let Some(acceptor) = acceptor else {
                    return serve_connection(stream, create_service(), ip).await;
                };
                if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await {
                    serve_connection(stream, create_service(), ip).await;
                }
            });
            while connections.try_join_next().is_some() {}
        }
    }
}

/// Browsers use HTTP/1.1 without TLS.
async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    service: RangeService,
    ip: IpAddr,
) {
    let service = Arc::new(service);
    let answer_request = service_fn(|request| service.clone().answer_request(request));
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_HEADER_LENGTH as usize).writev(true);
    builder
        .http2()
        .max_header_list_size(MAX_HEADER_LENGTH)
        .max_concurrent_streams(MAX_STREAM_COUNT);
    tokio::select! {
        result = builder.serve_connection(TokioIo::new(stream), answer_request) => {
            if let Err(error) = result {
                tracing::debug!(%ip, %error, "a range connection failed");
            }
        }
        () = service.connection.wait_for_closure() => {}
    }
}
