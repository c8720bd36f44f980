//! The state that WebSocket connections and data channel connections share.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
};

use blindcast_protocol::{ConnectionId, Input, Timestamp};
use blindcast_transport::{
    Multiplexer, SharedFrame,
    shaping::{Direction, LinkShaper},
};

use crate::websocket::PendingTasks;

pub(crate) struct ConnectionContext {
    pub(crate) now: Timestamp,
    pub(crate) multiplexer: Multiplexer<SharedFrame>,
    pub(crate) socket_tasks: PendingTasks,
    /// Inputs that the node has not handled yet.
    pub(crate) inputs: VecDeque<Input>,
    pub(crate) shaper: Option<Arc<dyn LinkShaper>>,
    pub(crate) outage: Outage,
}

/// The directions in which an emulated network failure passes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Outage {
    pub(crate) is_inbound_blocked: bool,
    pub(crate) is_outbound_blocked: bool,
}

impl ConnectionContext {
    pub(crate) fn receive_frame(&mut self, connection: ConnectionId, frame: &[u8]) {
        self.multiplexer.receive_frame(connection, frame, |message| {
            self.inputs.push_back(Input::Received { connection, message });
        });
    }

    pub(crate) fn get_shaper_deadline(&self, direction: Direction) -> Option<Timestamp> {
        self.shaper.as_ref()?.get_deadline(direction)
    }

    pub(crate) fn report_closed(&mut self, connection: ConnectionId, reason: impl ToString) {
        self.multiplexer.remove_connection(connection);
        self.inputs.push_back(Input::Closed { connection, reason: reason.to_string() });
    }
}

/// One timer per connection. A timer that moves later fires early, and its connection then sets it again, so
/// the deadlines that every packet postpones cost nothing.
#[derive(Default)]
pub(crate) struct ConnectionTimers(BinaryHeap<Reverse<(Timestamp, ConnectionId)>>);

impl ConnectionTimers {
    /// `armed_time` is the connection's record of its earliest entry.
    pub(crate) fn arm(
        &mut self,
        connection: ConnectionId,
        armed_time: &mut Option<Timestamp>,
        deadline: Option<Timestamp>,
    ) {
        if let Some(deadline) = deadline
            && armed_time.is_none_or(|armed_time| deadline < armed_time)
        {
            *armed_time = Some(deadline);
            self.0.push(Reverse((deadline, connection)));
        }
    }

    /// Removes the entries that are due. The caller ignores one that differs from `armed_time`.
    pub(crate) fn take_expired(&mut self, now: Timestamp) -> Vec<(Timestamp, ConnectionId)> {
        let mut expired = Vec::new();
        while self.get_deadline().is_some_and(|deadline| deadline <= now) {
            expired.extend(self.0.pop().map(|Reverse(entry)| entry));
        }
        expired
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.0.peek().map(|Reverse((deadline, _))| *deadline)
    }
}
