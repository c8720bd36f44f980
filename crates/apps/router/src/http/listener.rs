//! The accept loop.

use std::{
    convert::Infallible,
    io,
    net::IpAddr,
    os::fd::{AsFd, OwnedFd},
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant},
};

use blindcast_https::{ConnectionLimiter, ReloadingAcceptor, accept_stream, bind_server_listener};
use blindcast_process::http::ROUTER_IDLE_TIMEOUT;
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
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::health::create_fault_routes;
use crate::{
    RouterConfig,
    faults::{FaultKind, Faults},
};

/// Time for one request while no file descriptor is free.
const FAULT_REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// Pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bytes of a request's headers.
const MAX_HEADER_LENGTH: usize = 64 << 10;

/// The address of a request's client.
#[derive(Clone, Copy)]
pub(super) struct RemoteIp(pub(super) IpAddr);

pub(crate) struct Listener {
    listener: TcpListener,
    tls: Option<ReloadingAcceptor>,
    limiter: Arc<ConnectionLimiter>,
    faults: Faults,
    /// Closed to accept one connection when no other file descriptor is free.
    spare_descriptor: Option<OwnedFd>,
}

impl Listener {
    /// Binds the port and loads the certificate.
    pub(crate) fn bind(
        config: &RouterConfig,
        limiter: Arc<ConnectionLimiter>,
        faults: Faults,
    ) -> anyhow::Result<Self> {
        let listener = bind_server_listener(config.listen_address)?;
        let tls = config.tls.clone().map(|tls| ReloadingAcceptor::new(tls, &[])).transpose()?;
        Ok(Self { listener, tls, limiter, faults, spare_descriptor: None })
    }

    /// Returns the Unix time of the certificate's expiry, which each renewal updates.
    pub(crate) fn get_certificate_expiry_s(&self) -> Option<Arc<AtomicU64>> {
        self.tls.as_ref().map(|tls| tls.expiry_s.clone())
    }

    /// Serves `routes` until `task` ends, and then closes their connections.
    pub(crate) async fn serve_until<T>(
        &mut self,
        routes: axum::Router,
        task: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            output = task => output,
            never = self.accept_connections(routes) => match never {},
        }
    }

    async fn accept_connections(&mut self, routes: axum::Router) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            if self.spare_descriptor.is_none() {
                self.spare_descriptor = self.listener.as_fd().try_clone_to_owned().ok();
            }
            match self.accept_connection(routes.clone()).await {
                Ok(connection) => _ = connections.spawn(connection),
                Err(error) => self.report_accept_error(error).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// Tells the next client, which may be a health check, of `error`.
    async fn report_accept_error(&mut self, error: io::Error) {
        self.faults.record(FaultKind::Listener, format!("cannot accept a connection: {error}"));
        self.spare_descriptor = None;
        let routes = create_fault_routes(&self.faults);
        match timeout(Duration::ZERO, self.accept_connection(routes)).await {
            Ok(Ok(connection)) => _ = timeout(FAULT_REPORT_TIMEOUT, connection).await,
            Ok(Err(_)) => sleep(ACCEPT_RETRY_DELAY).await,
            Err(_) => {}
        }
    }

    /// Returns the task that serves the next connection within the limits.
    async fn accept_connection(
        &mut self,
        routes: axum::Router,
    ) -> io::Result<impl Future<Output = ()> + use<>> {
        let (stream, ip) = accept_stream(&self.listener, &self.limiter).await?;
        let acceptor = self.tls.as_mut().map(|tls| tls.get_acceptor(Instant::now()));
        Ok(async move {
            let Some(acceptor) = acceptor else {
                return serve_connection(stream, routes, ip).await;
            };
            if let Ok(Ok(stream)) = timeout(ROUTER_IDLE_TIMEOUT, acceptor.accept(stream)).await {
                serve_connection(stream, routes, ip).await;
            }
        })
    }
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
        .header_read_timeout(ROUTER_IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_LENGTH)
        .max_header_size(MAX_HEADER_LENGTH)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.with_upgrades().await {
        tracing::debug!(%ip, %error, "an HTTP connection failed");
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn header_length_limit_is_exact() {
        for (length, expected) in [(MAX_HEADER_LENGTH, "404"), (MAX_HEADER_LENGTH + 1, "431")] {
            let start = "GET / HTTP/1.1\r\nconnection: close\r\npadding: ";
            let request = format!("{start}{}\r\n\r\n", "a".repeat(length - start.len() - 4));
            let (mut client, server) = duplex(length);
            client.write_all(request.as_bytes()).await.unwrap();
            serve_connection(server, axum::Router::new(), [127, 0, 0, 1].into()).await;
            let mut response = String::new();
            client.read_to_string(&mut response).await.unwrap();
            assert_eq!(response.split(' ').nth(1), Some(expected), "{length} bytes");
        }
    }
}
