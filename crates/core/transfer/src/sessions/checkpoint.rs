//! The catalog's checkpoint, with which a tab shows a router that it lacks a withdrawal of access.

use blindcast_format::Signed;
use blindcast_protocol::{
    ConnectionId, Outbox,
    session::{Checkpoint, SessionMessage},
};

use super::Sessions;

impl Sessions {
    /// A healthy router is not told, because it is about to apply the same command.
    pub(super) fn handle_checkpoint(
        &mut self,
        connection: ConnectionId,
        checkpoint: Box<Signed<Checkpoint>>,
        outbox: &mut Outbox,
    ) {
        if self.checkpoint.as_ref().is_some_and(|kept| {
            *kept == checkpoint || checkpoint.get_unverified().is_older_than(kept.get_unverified())
        }) {
            return;
        }
        self.checkpoint = Some(checkpoint);
        for session in &self.sessions {
            if session.connection != connection && session.degraded_check_at.is_some() {
                self.present_checkpoint(session.connection, outbox);
            }
        }
    }

    pub(super) fn present_checkpoint(&self, connection: ConnectionId, outbox: &mut Outbox) {
        if let Some(checkpoint) = self.checkpoint.clone() {
            outbox.send_control(connection, SessionMessage::Checkpoint(checkpoint));
        }
    }
}
