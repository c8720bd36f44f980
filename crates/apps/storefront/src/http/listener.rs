//! The accept loop. Idle connections never keep a new one from being served.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::GracefulShutdown,
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

/// Time for a request's headers to arrive, on a new connection or after the previous response.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);

/// Time that requests in progress get after SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bounds the memory of connection buffers.
const MAX_CONNECTION_COUNT: u64 = 20_000;

/// Bytes of a request's headers.
const MAX_HEADER_LENGTH: usize = 64 << 10;

/// Open connections by the order of their latest request.
#[derive(Clone)]
struct Connections(Arc<Mutex<lru::LruCache<u64, AbortHandle>>>);

impl Connections {
    fn lock(&self) -> MutexGuard<'_, lru::LruCache<u64, AbortHandle>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// At a showing's start, a proxy opens thousands of connections at once. One that finds the backlog
/// full waits a second for its next attempt.
pub(crate) fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTION_COUNT as u32)
}

fn configure_stream(stream: &TcpStream, write_timeout: Duration) -> std::io::Result<()> {
    // A response's headers and body are separate writes.
    stream.set_nodelay(true)?;
    // Closes a connection whose client has stopped reading, which keeps its receive window at 0.
    socket2::SockRef::from(stream).set_tcp_user_timeout(Some(write_timeout))
}

/// Serves `routes` until `termination`. At the connection limit, closes the least recently used.
pub(crate) async fn serve_connections(
    listener: TcpListener,
    routes: axum::Router,
    termination: impl Future<Output = ()>,
) -> std::io::Result<()> {
    // The other descriptors are for page files, the database and routers.
    let max_count =
        (rlimit::increase_nofile_limit(u64::MAX)? / 2).min(MAX_CONNECTION_COUNT) as usize;
    let connections = Connections(Arc::new(Mutex::new(lru::LruCache::unbounded())));
    let (mut tasks, shutdown) = (JoinSet::new(), GracefulShutdown::new());
    let mut termination = pin!(termination);
    for id in 0_u64.. {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = &mut termination => break,
        };
        let Ok((stream, peer)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        if tasks.len() >= max_count {
            connections.lock().pop_lru().inspect(|(_, task)| task.abort());
            tasks.join_next().await;
        }
        let _ = configure_stream(&stream, IDLE_TIMEOUT);
        let (routes, active) = (TowerToHyperService::new(routes.clone()), connections.clone());
        let service = service_fn(move |mut request: hyper::Request<_>| {
            request.extensions_mut().insert(peer);
            active.lock().promote(&id);
            routes.call(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_LENGTH)
            .max_header_size(MAX_HEADER_LENGTH)
            .serve_connection(TokioIo::new(stream), service);
        let (connection, active) = (shutdown.watch(connection), connections.clone());
        // The lock is held during the spawn, so that the task's removal follows this insertion.
        connections.lock().put(
            id,
            tasks.spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%error, "an HTTP connection failed");
                }
                active.lock().pop(&id);
            }),
        );
    }
    drop(listener);
    let _ = timeout(SHUTDOWN_TIMEOUT, shutdown.shutdown()).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn write_fails_if_the_client_stops_reading() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        configure_stream(&stream, Duration::from_millis(200)).unwrap();
        let write_forever = async {
            loop {
                stream.writable().await.unwrap();
                match stream.try_write(&[0; 1 << 16]) {
                    Err(error) if error.kind() != std::io::ErrorKind::WouldBlock => return error,
                    _ => {}
                }
            }
        };
        let error = timeout(Duration::from_secs(60), write_forever).await.unwrap();
        assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
    }
}
