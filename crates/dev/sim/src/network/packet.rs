//! What hosts send to each other.

use blindcast_protocol::{LinkId, Message, Priority, signal::SessionDescription};

use super::{AccessLink, model::DESCRIPTION_LENGTH};
use crate::engine::ActorId;

/// One end of a link. The incarnation tells the links of a restarted host from its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Socket {
    pub(super) host: ActorId,
    pub(super) incarnation: u32,
    pub(super) link: LinkId,
}

impl Socket {
    pub(super) fn to_description(self) -> SessionDescription {
        let mut bytes = vec![0; DESCRIPTION_LENGTH];
        postcard::to_slice(&(self.host.0, self.incarnation, self.link.0), &mut bytes)
            .expect("three integers fit in a description");
        SessionDescription(bytes.into())
    }

    pub(super) fn from_description(description: &SessionDescription) -> Option<Self> {
        let (host, incarnation, link) = postcard::from_bytes(&description.0).ok()?;
        Some(Self { host: ActorId(host), incarnation, link: LinkId(link) })
    }
}

/// The calling end of a link that is being set up.
pub(crate) struct Caller {
    pub(super) socket: Socket,
    pub(super) access_link: AccessLink,
    pub(super) queue_delay_s: f64,
}

pub(crate) enum Packet {
    /// Requests a WebSocket.
    Connect(Caller),
    /// Starts the handshake of a data channel.
    Handshake {
        to: Socket,
        caller: Caller,
    },
    /// Completes either kind of set-up.
    Established {
        to: Socket,
        from: Socket,
        access_link: AccessLink,
    },
    Message {
        to: Socket,
        priority: Priority,
        length: f32,
        span_s: f32,
        message: Message,
    },
    Close {
        to: Socket,
    },
}

/// Something that a host's own network interface does later.
pub(crate) enum Deferred {
    Describe,
    Open,
    Deliver(Message),
    Close,
}
