//! What hosts send to each other.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Message, upgrade::EarlyOpen};
use blindcast_testkit::network::AccessLink;

use crate::engine::ActorId;

/// One end of a connection. The incarnation tells the connections of a restarted host from its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Socket {
    pub(crate) host: ActorId,
    pub(crate) incarnation: u32,
    pub(crate) connection: ConnectionId,
}

/// The address families in which a description has a public candidate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Families {
    pub(crate) has_ipv4: bool,
    pub(crate) has_ipv6: bool,
}

/// The sender of a packet that sets a connection up.
pub(crate) struct Caller {
    pub(crate) socket: Socket,
    pub(crate) access_link: AccessLink,
    /// The packet's own one-way delay.
    pub(crate) latency: Duration,
    /// Of both directions of the sender's access link.
    pub(crate) queue_delay: Duration,
    /// Of the receiver's candidates that the sender has.
    pub(crate) families: Families,
}

/// Consecutive frames of one connection, at the time when their last byte reaches the downlink.
pub(crate) struct Frames {
    pub(crate) wire_length: u32,
    pub(crate) last_frame_number: u64,
    pub(crate) messages: Vec<Message>,
}

pub(crate) enum Packet {
    /// Requests a WebSocket.
    Connect {
        caller: Box<Caller>,
        early_open: Option<Box<EarlyOpen>>,
    },
    StunRequest(Box<Caller>),
    StunResponse {
        to: Socket,
        server: ActorId,
        delay: Duration,
    },
    /// Requests a connection to a range endpoint.
    ConnectRange(Box<Caller>),
    /// Starts the handshake of a data channel.
    Handshake {
        to: Socket,
        caller: Box<Caller>,
    },
    /// Completes any kind of set-up.
    Established {
        to: Socket,
        caller: Box<Caller>,
    },
    Frames {
        to: Socket,
        frames: Frames,
    },
    /// The receiver's queues delayed the acknowledgement of a frame, or dropped a packet of it.
    Congestion {
        to: Socket,
        frame_number: u64,
        delay: Duration,
        is_lost: bool,
    },
    Close {
        to: Socket,
    },
}

/// Something that a host's own network interface does later.
pub(crate) enum Deferred {
    /// Sends the upgrade request of a WebSocket whose TCP and TLS handshakes have ended.
    Upgrade(Option<Box<EarlyOpen>>),
    Describe,
    Open,
    /// Ends a data channel that has not opened.
    ConnectTimeout,
    /// Continues a flow that waits for an acknowledgement or a timeout.
    Advance,
    Deliver(Vec<Message>),
    Close,
}
