//! The order in which the connections of one priority send their frames.
//!
//! Connections that are due take turns, so a connection that claims early deadlines gets no more than
//! an equal share of an overloaded uplink. While none is due, the earliest deadline is first.

use std::collections::{BTreeSet, VecDeque};

use blindcast_protocol::{ConnectionId, Timestamp};

/// Has each connection at most once. An entry may turn out to have nothing to send.
#[derive(Default)]
pub(crate) struct Schedule {
    due: VecDeque<ConnectionId>,
    pending: BTreeSet<(Timestamp, ConnectionId)>,
}

impl Schedule {
    pub(crate) fn is_empty(&self) -> bool {
        self.due.is_empty() && self.pending.is_empty()
    }

    /// The default `deadline` is due at once.
    pub(crate) fn push(&mut self, connection: ConnectionId, deadline: Timestamp) {
        if deadline == Timestamp::default() {
            self.due.push_back(connection);
        } else {
            self.pending.insert((deadline, connection));
        }
    }

    pub(crate) fn push_front(&mut self, connection: ConnectionId) {
        self.due.push_front(connection);
    }

    /// A connection that is already due keeps its turn.
    pub(crate) fn move_deadline(
        &mut self,
        connection: ConnectionId,
        previous: Timestamp,
        deadline: Timestamp,
    ) {
        if previous != deadline && self.pending.remove(&(previous, connection)) {
            self.push(connection, deadline);
        }
    }

    pub(crate) fn pop(&mut self, now: Timestamp) -> Option<ConnectionId> {
        while self.pending.first().is_some_and(|(deadline, _)| *deadline <= now) {
            self.due.extend(self.pending.pop_first().map(|(_, connection)| connection));
        }
        self.due.pop_front().or_else(|| Some(self.pending.pop_first()?.1))
    }
}
