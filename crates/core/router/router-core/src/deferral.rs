//! Holds back a viewer's requests while a job loads the revision that one of them names.

use std::collections::BTreeMap;

use blindcast_format::MerkleRoot;
use blindcast_protocol::{ConnectionId, Message, locate::LocateMessage, transfer::TransferMessage};
use rustc_hash::FxHashMap;

use crate::{context::Context, job::Completion};

/// Limits on the held requests of all sessions. A session whose request exceeds one is refused.
const MAX_MESSAGE_COUNT: usize = 4096;
const MAX_TOTAL_LENGTH: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Deferral {
    /// The held requests of each revision that is being loaded, in their order of arrival.
    loads: BTreeMap<MerkleRoot, Vec<(ConnectionId, Message)>>,
    /// The revision that each connection waits for.
    blocked_connections: FxHashMap<ConnectionId, MerkleRoot>,
    message_count: usize,
    total_length: usize,
}

impl Deferral {
    /// Returns `message` unless it has to wait. `loaded` names a revision that needs no check.
    pub(crate) fn admit(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: Message,
        loaded: Option<MerkleRoot>,
    ) -> Option<Message> {
        let named_root = match &message {
            Message::Locate(LocateMessage::Open { ticket, .. }) => Some(ticket.get_root()),
            Message::Locate(LocateMessage::Locate(locate)) => Some(locate.root),
            // A read needs the ticket of an earlier `Open`.
            Message::Transfer(
                TransferMessage::Read(_)
                | TransferMessage::Cancel { .. }
                | TransferMessage::CancelBlocks { .. },
            ) => None,
            _ => return Some(message),
        };
        let unloaded_root = || {
            named_root.filter(|root| Some(*root) != loaded && context.catalog.needs_loading(*root))
        };
        let Some(root) = self.blocked_connections.get(&connection).copied().or_else(unloaded_root)
        else {
            return Some(message);
        };
        let length = message.encode().len();
        if self.message_count == MAX_MESSAGE_COUNT || self.total_length + length > MAX_TOTAL_LENGTH
        {
            context
                .network
                .refuse_connection(connection, "too many requests wait for their titles to load");
            return None;
        }
        let messages = self.loads.entry(root).or_insert_with(|| {
            context.start_job(move |catalog| {
                Completion::RevisionLoaded(root, catalog.get_revision(root))
            });
            Vec::new()
        });
        messages.push((connection, message));
        self.blocked_connections.insert(connection, root);
        self.message_count += 1;
        self.total_length += length;
        None
    }

    /// Returns the requests that waited for `root`. The caller admits each again.
    pub(crate) fn release(&mut self, root: MerkleRoot) -> Vec<(ConnectionId, Message)> {
        let messages = self.loads.remove(&root).unwrap_or_default();
        for (connection, message) in &messages {
            self.blocked_connections.remove(connection);
            self.message_count -= 1;
            self.total_length -= message.encode().len();
        }
        messages
    }
}
