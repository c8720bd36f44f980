//! The request that a viewer sends with a WebSocket's upgrade, a round trip before its hello.
//!
//! A browser sets no header but `Sec-WebSocket-Protocol`. Proxies log URLs and not that header, and a router's
//! response repeats only [`PROTOCOL_NAME`]. Whoever sees the request can replay it, so it only reads.

use blindcast_format::Ticket;
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::{RequestId, message::WIRE_VERSION};

/// The subprotocol that a router selects.
pub const PROTOCOL_NAME: &str = "blindcast";

const EARLY_OPEN_PREFIX: &str = "open.";

/// Half of nginx's default limit on a header line. A longer ticket follows the hello instead.
const MAX_PROTOCOL_LENGTH: usize = 4096;

/// Asks for the header of the ticket's revision. A router that accepts the ticket at once sends
/// `LocateMessage::Opened` before its challenge, unless it is busy and the header is long. The title is not open on that connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyOpen {
    pub request: RequestId,
    pub ticket: Ticket,
}

impl EarlyOpen {
    /// Returns the subprotocols that carry the request, or none if it is too long.
    pub fn to_protocols(&self) -> Vec<String> {
        let bytes = postcard::to_vec(&(WIRE_VERSION, self)).expect("a ticket has an encoding");
        let protocol = format!("{EARLY_OPEN_PREFIX}{}", BASE64URL_NOPAD.encode(&bytes));
        match protocol.len() {
            ..=MAX_PROTOCOL_LENGTH => vec![PROTOCOL_NAME.to_owned(), protocol],
            _ => Vec::new(),
        }
    }

    /// Returns `None` unless the subprotocol `protocol` is a request of this wire version.
    pub fn from_protocol(protocol: &[u8]) -> Option<Self> {
        let text = protocol.strip_prefix(EARLY_OPEN_PREFIX.as_bytes());
        let bytes = BASE64URL_NOPAD.decode(text.filter(|_| protocol.len() <= MAX_PROTOCOL_LENGTH)?);
        postcard::from_bytes(bytes.ok()?.strip_prefix(&[WIRE_VERSION])?).ok()
    }
}
