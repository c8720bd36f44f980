//! Headers and bodies that several endpoints share.

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use axum::{
    body::Body,
    http::{HeaderMap, header},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::{runtime::Handle, sync::mpsc};

/// Time for the receiver to take a batch of rows. Until the copy ends, it occupies a thread and keeps
/// the database from reusing pages.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

/// Returns a body that `write` produces on a blocking thread. An error aborts the response.
pub(super) fn stream_body(
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()> + Send + 'static,
) -> Body {
    stream_with_timeout(WRITE_TIMEOUT, write)
}

fn stream_with_timeout(
    timeout: Duration,
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()> + Send + 'static,
) -> Body {
    let (sender, mut receiver) = mpsc::channel(2);
    let task = tokio::task::spawn_blocking(move || {
        let result = write(&mut BufWriter::new(ChannelWriter { sender, timeout }));
        result
            .inspect_err(|error| tracing::warn!("a copy of the catalog was interrupted: {error:#}"))
    });
    let chunks = stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
    let end = stream::once(async { task.await?.map(|()| Bytes::new()) });
    Body::from_stream(chunks.chain(end))
}

struct ChannelWriter {
    sender: mpsc::Sender<Bytes>,
    timeout: Duration,
}

impl Write for ChannelWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let send = self.sender.send_timeout(Bytes::copy_from_slice(bytes), self.timeout);
        Handle::current().block_on(send).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn copy_to_a_paused_receiver_ends_and_aborts_the_response() {
        let (guard, ended) = tokio::sync::oneshot::channel::<()>();
        let body = stream_with_timeout(Duration::from_millis(10), move |output| {
            let _guard = guard;
            loop {
                output.write_all(&[0; 1 << 16])?;
            }
        });
        tokio::time::timeout(Duration::from_secs(30), ended).await.unwrap().unwrap_err();
        axum::body::to_bytes(body, usize::MAX).await.unwrap_err();
    }
}
