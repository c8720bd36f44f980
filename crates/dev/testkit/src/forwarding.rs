//! Counts the viewers' bytes that one router sends to another, which sends them again.

use blindcast_protocol::{ConnectionId, Message, Output};
use rustc_hash::FxHashSet;

#[derive(Default)]
pub struct ForwardingCounter {
    /// Each end of a link between routers sends a mesh message before any chunk.
    router_connections: FxHashSet<ConnectionId>,
    byte_count: u64,
}

impl ForwardingCounter {
    /// Takes every output of one router.
    pub fn observe_output(&mut self, output: &Output) {
        let Output::Send { connection, priority, message, .. } = output else { return };
        if let Message::Mesh(_) = message {
            self.router_connections.insert(*connection);
        } else if let Some(length) = message.get_payload_length()
            && !priority.is_repair()
            && self.router_connections.contains(connection)
        {
            self.byte_count += length as u64;
        }
    }

    /// Returns the chunk bytes since the previous call, repair aside.
    pub fn take_byte_count(&mut self) -> u64 {
        std::mem::take(&mut self.byte_count)
    }
}
