//! Headers and bodies that several endpoints share.

use std::io::{self, BufWriter, Write};

use axum::{
    body::Body,
    http::{HeaderMap, header},
};
use bytes::Bytes;
use tokio::sync::mpsc;

pub(super) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

/// Returns a body that `write` produces on a blocking thread. An error aborts the response.
pub(super) fn stream_body(
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()> + Send + 'static,
) -> Body {
    let (sender, mut receiver) = mpsc::channel(2);
    tokio::task::spawn_blocking(move || {
        let result = write(&mut BufWriter::new(ChannelWriter(&sender)));
        if let Err(error) = result {
            tracing::warn!("a copy of the catalog was interrupted: {error:#}");
            sender.blocking_send(Err(io::Error::other(error))).ok();
        }
    });
    Body::from_stream(futures_util::stream::poll_fn(move |context| receiver.poll_recv(context)))
}

struct ChannelWriter<'a>(&'a mpsc::Sender<io::Result<Bytes>>);

impl Write for ChannelWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes))).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
