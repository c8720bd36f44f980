//! What the commands of all node processes share.

use std::io::{self, Write};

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

/// Ends the process without running the destructors of C libraries. That of AWS-LC frees the random
/// generator, and a thread that still uses it then aborts the process.
pub fn exit_process(status: u8) -> ! {
    io::stdout().flush().ok();
    #[allow(unsafe_code, reason = "`_exit` has no precondition, and no wrapper in `std`")]
    unsafe {
        libc::_exit(status.into())
    }
}
