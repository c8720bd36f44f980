//! Joins the writes of consecutive HTTP/2 frames into one system call.
//!
//! HTTP/2 flushes after each frame of 16 KiB, so a slice would cost three calls and end with a
//! short packet. Batching raises a core's throughput by a fifth (journal/range-endpoint.md).

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Bytes from which a write waits for the socket. It holds a slice with its proof.
const BATCH_LENGTH: usize = 48 * 1024;

/// A flush that follows a write only wakes the task. The next flush or read sends the batch, and
/// hyper does one of them whenever its task runs.
pub(crate) struct BatchedStream<S> {
    stream: S,
    batch: BytesMut,
    has_unflushed_write: bool,
}

impl<S: AsyncWrite + Unpin> BatchedStream<S> {
    pub(crate) fn new(stream: S) -> Self {
        Self { stream, batch: BytesMut::new(), has_unflushed_write: false }
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.batch.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.batch))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.batch.advance(length),
            }
        }
        // An idle connection keeps no buffer.
        self.batch = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for BatchedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        _ = self.poll_send(context)?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BatchedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.batch.len() >= BATCH_LENGTH {
            ready!(self.poll_send(context))?;
        }
        if self.batch.is_empty() {
            self.batch.reserve(BATCH_LENGTH);
        }
        let previous_length = self.batch.len();
        slices.iter().for_each(|slice| self.batch.extend_from_slice(slice));
        self.has_unflushed_write = true;
        Poll::Ready(Ok(self.batch.len() - previous_length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.has_unflushed_write) {
            context.waker().wake_by_ref();
            return Poll::Ready(Ok(()));
        }
        self.poll_send(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
