//! Verifies the signatures in a client's frame before the node does, which then finds them in the
//! signature cache. The node still checks everything, so a missed message only costs its time.

use blindcast_protocol::{Message, locate::LocateMessage, session::SessionMessage};
use blindcast_transport::peek_control_messages;

/// A new viewer sends `Hello` and `Open` together. The limit bounds what a frame costs a worker.
const MAX_MESSAGE_COUNT: usize = 3;

pub(super) fn cache_signatures(frame: &[u8]) {
    for message in peek_control_messages(frame).take(MAX_MESSAGE_COUNT) {
        match message {
            Message::Session(SessionMessage::Hello(hello)) => _ = hello.verify(),
            Message::Locate(LocateMessage::Open { ticket, .. }) => _ = ticket.verify_signatures(),
            _ => {}
        }
    }
}
