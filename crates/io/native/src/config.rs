//! Driver settings.

use std::{
    fs::File,
    io::Write,
    net::IpAddr,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::Duration,
};

use blindcast_protocol::{Input, Output};
use blindcast_transport::{Limits, Tap, shaping::LinkShaper};

/// What the driver's task does from now until its next activity.
pub enum Activity<'a> {
    /// Waits for the sockets, reads them and decodes messages.
    Receive,
    Input(&'a Input),
    Output(&'a Output),
    Timeout,
    /// Writes frames to the sockets.
    Transmit,
}

pub type ActivityObserver = Arc<dyn Fn(Activity<'_>) + Send + Sync>;

#[derive(Clone)]
pub struct DriverConfig {
    /// Emulates a network for benchmarks and tests.
    pub shaper: Option<Arc<dyn LinkShaper>>,
    /// The address to bind and to announce. By default the UDP socket announces the local
    /// addresses of the node's WebSockets, and binds to loopback if the first of them is loopback
    /// and to all interfaces otherwise.
    pub udp_ip: Option<IpAddr>,
    /// 0 selects a free port.
    pub udp_port: u16,
    /// Root certificates for `wss` URLs, in addition to the system's.
    pub trusted_certificates_pem: Option<Vec<u8>>,
    /// Without a tap, a file in `BLINDCAST_CAPTURE_DIRECTORY`, if that is set, gets each message.
    pub tap: Option<Tap>,
    /// Called on the driver's task at the start of each activity, for benchmarks.
    pub observer: Option<ActivityObserver>,
    /// Bytes. A longer received message closes its connection.
    pub max_websocket_message_length: usize,
    /// While steps follow each other closely, the driver blocks its thread for this time after each, so that one
    /// wake-up serves many messages. Only for a driver that has a thread of its own.
    pub batching_delay: Duration,
    /// Does the I/O of the WebSockets that the node opens or trusts, so that a router's heartbeats never wait for
    /// its clients' sockets. Without it, the driver does that of the former.
    pub trusted_runtime: Option<tokio::runtime::Handle>,
}

impl DriverConfig {
    pub(crate) fn create_tap(&self) -> Option<Tap> {
        static CAPTURE: LazyLock<Option<Tap>> = LazyLock::new(create_capture_tap);
        self.tap.clone().or_else(|| CAPTURE.clone())
    }
}

/// Messages hold tokens and tickets, so they go to a private file and never to the log.
fn create_capture_tap() -> Option<Tap> {
    let directory = PathBuf::from(std::env::var_os("BLINDCAST_CAPTURE_DIRECTORY")?);
    let path = directory.join(format!("{}.messages", std::process::id()));
    let file = File::options().append(true).create_new(true).mode(0o600).open(&path);
    let file =
        file.inspect_err(|error| tracing::error!(?path, %error, "cannot capture messages")).ok()?;
    Some(Arc::new(move |bytes: &[u8]| {
        _ = (&file).write_all((hex::encode(bytes) + "\n").as_bytes())
    }))
}

impl Default for DriverConfig {
    fn default() -> Self {
        Self {
            shaper: None,
            udp_ip: None,
            udp_port: 0,
            trusted_certificates_pem: None,
            tap: None,
            observer: None,
            batching_delay: Duration::ZERO,
            trusted_runtime: None,
            max_websocket_message_length: Limits::default().max_websocket_message_length,
        }
    }
}
