//! Takes an idle viewer's session through the first rounds of TCP's slow start.
//!
//! BBR keeps its estimate while a connection is idle, so one burst of padding saves the viewer's first
//! seek those round trips (journal/fetch-planner.md).

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{ConnectionId, Priority, Timestamp, session::SessionMessage};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::context::Context;

/// The first two flights of a new connection.
static PADDING: [u8; 44_000] = [0; _];

/// A viewer that reads this soon after it opens a title needs no padding.
const IDLE_DELAY: Duration = Duration::from_millis(500);

/// The most of the uplink that padding takes.
const UPLINK_SHARE: f64 = 0.25;

#[derive(Default)]
pub(crate) struct SessionWarmUp {
    /// Whether each viewer's session has carried blocks or padding.
    is_warm: FxHashMap<ConnectionId, bool>,
    queue: VecDeque<(Timestamp, ConnectionId)>,
    next_send_at: Timestamp,
}

impl SessionWarmUp {
    pub(crate) fn record_open(&mut self, now: Timestamp, connection: ConnectionId) {
        self.is_warm.entry(connection).or_insert_with(|| {
            self.queue.push_back((now + IDLE_DELAY, connection));
            false
        });
    }

    pub(crate) fn record_read(&mut self, connection: ConnectionId) {
        self.is_warm.insert(connection, true);
    }

    pub(crate) fn remove_session(&mut self, connection: ConnectionId) {
        self.is_warm.remove(&connection);
    }

    /// Pads one session at a time, since BBR would measure a share of the uplink otherwise.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        while self.next_send_at <= now
            && let Some((_, connection)) = self.queue.pop_front_if(|(due_at, _)| *due_at <= now)
        {
            if let Some(is_warm @ false) = self.is_warm.get_mut(&connection) {
                *is_warm = true;
                let padding = SessionMessage::Padding(Bytes::from_static(&PADDING));
                context.network.send(connection, Priority::Bulk, padding);
                let bytes_per_s = UPLINK_SHARE * context.network.get_uplink_bytes_per_s() as f64;
                self.next_send_at =
                    now + Duration::from_secs_f64(PADDING.len() as f64 / bytes_per_s);
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.queue.front().map(|(due_at, _)| self.next_send_at.max(*due_at))
    }
}
