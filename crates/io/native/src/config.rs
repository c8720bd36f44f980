//! Driver settings.

use std::{net::IpAddr, sync::Arc};

use blindcast_transport::{Limits, Tap};

use crate::LinkShape;

#[derive(Clone)]
pub struct DriverConfig {
    /// Emulates an access link for benchmarks and tests.
    pub shape: Option<LinkShape>,
    /// Drops every UDP datagram, as a restrictive firewall does.
    pub is_udp_blocked: bool,
    /// The address to bind and to announce. By default the UDP socket announces the local
    /// addresses of the node's WebSockets, and binds to loopback if the first of them is loopback
    /// and to all interfaces otherwise.
    pub udp_ip: Option<IpAddr>,
    /// 0 selects a free port.
    pub udp_port: u16,
    /// Root certificates for `wss` URLs, in addition to the system's.
    pub trusted_certificates_pem: Option<Vec<u8>>,
    /// Without a tap, the `blindcast_messages` log target at trace level gets each message as hex.
    pub tap: Option<Tap>,
    /// Bytes. A longer received message closes its link.
    pub max_websocket_message_length: usize,
}

impl DriverConfig {
    pub(crate) fn create_tap(&self) -> Option<Tap> {
        const TARGET: &str = "blindcast_messages";
        let log_message = |bytes: &[u8]| tracing::trace!(target: TARGET, "{}", hex::encode(bytes));
        let is_logged = tracing::enabled!(target: TARGET, tracing::Level::TRACE);
        self.tap.clone().or(is_logged.then(|| Arc::new(log_message) as Tap))
    }
}

impl Default for DriverConfig {
    fn default() -> Self {
        Self {
            shape: None,
            is_udp_blocked: false,
            udp_ip: None,
            udp_port: 0,
            trusted_certificates_pem: None,
            tap: None,
            max_websocket_message_length: Limits::default().max_websocket_message_length,
        }
    }
}
