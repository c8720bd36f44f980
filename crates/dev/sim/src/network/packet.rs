//! What hosts send to each other.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Message};
use blindcast_testkit::network::AccessLink;

use crate::engine::ActorId;

/// One end of a connection. The incarnation tells the connections of a restarted host from its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Socket {
    pub(super) host: ActorId,
    pub(super) incarnation: u32,
    pub(super) connection: ConnectionId,
}

/// The address families in which a description has a public candidate.
#[derive(Clone, Copy, Default)]
pub(super) struct Families {
    pub(super) has_ipv4: bool,
    pub(super) has_ipv6: bool,
}

/// The sender of a packet that sets a connection up.
pub(crate) struct Caller {
    pub(super) socket: Socket,
    pub(super) access_link: AccessLink,
    /// The packet's own one-way delay.
    pub(super) latency: Duration,
    /// Of both directions of the sender's access link.
    pub(super) queue_delay: Duration,
    /// Of the receiver's candidates that the sender has.
    pub(super) families: Families,
}

/// Consecutive frames of one connection, at the time when their last byte reaches the downlink.
pub(crate) struct Frames {
    pub(super) wire_length: u32,
    pub(super) last_frame_number: u64,
    pub(super) messages: Vec<Message>,
}

pub(crate) enum Packet {
    /// Requests a WebSocket.
    Connect(Box<Caller>),
    /// Starts the handshake of a data channel.
    Handshake {
        to: Socket,
        caller: Box<Caller>,
    },
    /// Completes either kind of set-up.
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
    Describe,
    Open,
    /// Ends a data channel that has not opened.
    ConnectTimeout,
    /// Continues a flow that waits for an acknowledgement or a timeout.
    Advance,
    Deliver(Vec<Message>),
    Close,
}
