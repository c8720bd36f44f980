//! The accept loop.

use std::{
    io::{self, IoSlice},
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use blindcast_native::get_time;
use hyper::{
    Request,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{limiter::ConnectionPermit, routes::create_routes, tls::ReloadingAcceptor};
use crate::process::Server;

/// Time for a TLS handshake, and for a request's headers to arrive on an idle connection.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bytes of a request's headers.
const MAX_HEADER_LENGTH: usize = 64 << 10;

/// The address of a request's client.
#[derive(Clone, Copy)]
pub(super) struct RemoteIp(pub(super) IpAddr);

/// Loads the certificate, and returns the loop that serves `listener`.
pub(crate) fn serve(
    server: Arc<Server>,
    listener: TcpListener,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
    let mut tls = server.replica.config.tls.clone().map(ReloadingAcceptor::new).transpose()?;
    let routes = create_routes(server.clone());
    Ok(async move {
        let mut connections = JoinSet::new();
        loop {
            let (stream, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while connections.try_join_next().is_some() {}
            let ip = address.ip().to_canonical();
            let Some(permit) = server.connections.acquire_permit(get_time(), ip) else { continue };
            let stream = CountedStream { stream, _permit: permit };
            let (routes, acceptor) =
                (routes.clone(), tls.as_mut().map(|tls| tls.get_acceptor(Instant::now())));
            connections.spawn(async move {
                match acceptor {
                    None => serve_connection(stream, routes, ip).await,
                    Some(acceptor) => {
                        if let Ok(Ok(stream)) =
                            timeout(REQUEST_TIMEOUT, acceptor.accept(stream)).await
                        {
                            serve_connection(stream, routes, ip).await;
                        }
                    }
                }
            });
        }
    })
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: axum::Router,
    ip: IpAddr,
) {
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(RemoteIp(ip));
        routes.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_HEADER_LENGTH)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.with_upgrades().await {
        tracing::debug!(%ip, %error, "an HTTP connection failed");
    }
}

/// Holds the permit for as long as the socket is open, also after a WebSocket upgrade.
struct CountedStream {
    stream: TcpStream,
    _permit: ConnectionPermit,
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
