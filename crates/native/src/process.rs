//! What the commands of all node processes share.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Returns a future that completes when the process receives SIGTERM or SIGINT.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Checks the value of a `--router` option.
pub fn parse_router_url(text: &str) -> Result<String, &'static str> {
    let is_websocket = text.starts_with("ws://") || text.starts_with("wss://");
    is_websocket.then(|| text.to_owned()).ok_or("expected a URL that starts with ws:// or wss://")
}
