//! TCP listeners, and the sockets that they accept within the connection limits.

use std::{
    io::{self, IoSlice},
    net::{IpAddr, SocketAddr},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use anyhow::Context as _;
use blindcast_native::{PacedWriter, bind_listener, get_time, select_congestion_control};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
};

use crate::connection_limiter::{ConnectionLimiter, ConnectionPermit};

pub fn bind_server_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listener = bind_listener(address).with_context(|| format!("cannot bind TCP {address}"))?;
    if let Err(error) = select_congestion_control(&listener) {
        tracing::warn!(%error, "BBR is unavailable, so seeks are slower; run `modprobe tcp_bbr`");
    }
    Ok(listener)
}

/// Returns the next connection that `limiter` allows, and its client's address.
pub async fn accept_stream(
    listener: &TcpListener,
    limiter: &Arc<ConnectionLimiter>,
) -> io::Result<(CountedStream, IpAddr)> {
    loop {
        let (stream, address) = listener.accept().await?;
        let ip = address.ip().to_canonical();
        if let Some(permit) = limiter.acquire_permit(get_time(), ip) {
            select_congestion_control(&stream).ok();
            let writer = PacedWriter::default();
            return Ok((CountedStream { stream, writer, _permit: permit }, ip));
        }
    }
}

/// Holds the permit for as long as the socket is open, also after a WebSocket upgrade.
pub struct CountedStream {
    stream: TcpStream,
    writer: PacedWriter,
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
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, writer, .. } = self.get_mut();
        writer.poll_write(stream, context, slices)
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
