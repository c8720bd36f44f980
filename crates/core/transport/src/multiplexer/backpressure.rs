//! Bounds the data that readers can make a node queue, because a node cannot see its own queues.
//!
//! A trusted connection also carries heartbeats or a registration, so its data is refused or dropped
//! instead of failing it. The reader gets `Busy`, and repeats the read (journal/overload-bounds.md).

use blindcast_protocol::{
    ConnectionId, Message, Priority, RequestId,
    transfer::{Read, RefusalReason, TransferMessage},
};

use super::{Connection, ConnectionKind, Multiplexer};
use crate::frame::{Fragmenter, Frame};

impl<F: Frame> Connection<F> {
    /// Returns the unsent pack bytes that a reply at `priority` could wait for.
    fn count_preceding_bytes(&self, priority: Priority) -> usize {
        let fragmenters = self.fragmenters[..=priority as usize].iter();
        fragmenters.map(|fragmenter| fragmenter.get_queued_length(true)).sum()
    }
}

impl<F: Frame> Multiplexer<F> {
    /// The part of [`Self::receive_frame`] that enforces the limits from which reads are refused as
    /// busy. Returns `message` unless it is refused.
    pub fn admit_message(&mut self, connection: ConnectionId, message: Message) -> Option<Message> {
        match message {
            Message::Transfer(TransferMessage::Read(read)) if self.is_busy(connection, &read) => {
                self.refuse_as_busy(connection, read.request);
                None
            }
            message => Some(message),
        }
    }

    fn is_busy(&self, connection: ConnectionId, read: &Read) -> bool {
        self.connections.get(&connection).is_some_and(|state| {
            if state.is_trusted {
                !read.can_be_challenge()
                    && state.count_preceding_bytes(read.priority)
                        >= self.limits.busy_trusted_payload_length
            } else {
                state.kind == ConnectionKind::DataChannel
                    && self.untrusted_queued_length >= self.limits.busy_queued_length
            }
        })
    }

    /// Drops the data that a trusted `connection` would send last, until the rest is within the limit.
    /// Reads that were admitted together can exceed it.
    pub(super) fn shed_excess_data(&mut self, connection: ConnectionId) {
        for priority in Priority::ALL.into_iter().rev() {
            while let Some(state) = self.connections.get_mut(&connection)
                && state.get_queued_length(true) > self.limits.max_queued_payload_length
                && let Some(request) = state.update_queue(
                    priority,
                    &mut self.untrusted_queued_length,
                    Fragmenter::remove_last_data,
                )
            {
                self.refuse_as_busy(connection, request);
            }
        }
    }

    fn refuse_as_busy(&mut self, connection: ConnectionId, request: RequestId) {
        let refusal = TransferMessage::Refuse { request, reason: RefusalReason::Busy };
        self.send(connection, Priority::Control, refusal.into());
    }
}
