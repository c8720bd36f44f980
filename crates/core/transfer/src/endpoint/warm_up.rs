//! Requests growing flights of padding on an idle viewer's sessions, one session at a time.
//!
//! Each flight saves the first seek a round of slow start, and measures the downlink. They end once a
//! further one would fill the link for long, or would cost more than the round trip that it saves
//! (journal/downlink-probe.md).

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{
    ConnectionId, Outbox, Timestamp,
    transfer::{MAX_PROBE_LENGTH, Probe, TransferMessage},
};

use crate::{fetch::Downlink, sessions::Sessions};

/// A viewer that reads this soon after it opens a title needs no padding from its gateway.
const IDLE_DELAY: Duration = Duration::from_millis(500);

/// Bytes of padding that are worth a second of a seek.
const BYTES_PER_SAVED_S: f64 = 2e6;

/// Seconds beyond two round trips that a flight may take, and still be followed by one twice as long.
const MAX_QUEUE_S: f64 = 0.025;

/// Fits in TCP's initial window, with its headers.
const FIRST_FLIGHT_LENGTH: u32 = 12 * 1024;

#[derive(Debug)]
struct Flight {
    connection: ConnectionId,
    byte_count: u32,
    started_at: Option<Timestamp>,
}

#[derive(Debug, Default)]
pub(super) struct WarmUp {
    /// The sessions that wait for their first flight, and its earliest time.
    waiting: VecDeque<(Timestamp, ConnectionId)>,
    /// Routers ignore a request after a read, so a flight may never end.
    flight: Option<Flight>,
}

impl WarmUp {
    pub(super) fn record_open(&mut self, now: Timestamp, connection: ConnectionId) {
        self.waiting.retain(|entry| entry.1 != connection);
        self.waiting.push_back((now + IDLE_DELAY, connection));
    }

    /// Only `standby` keeps waiting. A page reads its first segment at once, which warms up the gateway's
    /// session alone, and the standby would send its share of the first seek from an initial window.
    pub(super) fn record_fetch(&mut self, standby: Option<ConnectionId>) {
        self.waiting.retain(|entry| Some(entry.1) == standby);
        self.flight = None;
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.waiting.retain(|entry| entry.1 != connection);
        self.flight.take_if(|flight| flight.connection == connection);
    }

    pub(super) fn handle_probe(
        &mut self,
        now: Timestamp,
        (connection, probe): (ConnectionId, Probe),
        sessions: &Sessions,
        downlink: &mut Downlink,
        outbox: &mut Outbox,
    ) {
        let session = sessions.list().iter().find(|session| session.connection == connection);
        let flight = self.flight.as_mut().filter(|flight| flight.connection == connection);
        let Some((session, flight)) = session.zip(flight) else { return };
        match (probe, flight.started_at) {
            (Probe::Start, _) => flight.started_at = Some(now),
            (Probe::End(_), Some(started_at)) => {
                let rtt_count =
                    downlink.record_flight(flight.byte_count, now - started_at, session.rtt);
                let (byte_count, rtt_s) = (2 * flight.byte_count, session.rtt.as_secs_f64());
                self.flight = None;
                // One lost packet makes the first flight look as slow as the slowest link.
                if (byte_count == 2 * FIRST_FLIGHT_LENGTH
                    || (rtt_count - 2.0) * rtt_s <= MAX_QUEUE_S)
                    && byte_count <= MAX_PROBE_LENGTH.min((BYTES_PER_SAVED_S * rtt_s) as u32)
                {
                    self.request_flight(connection, byte_count, outbox);
                }
            }
            _ => {}
        }
    }

    fn request_flight(&mut self, connection: ConnectionId, byte_count: u32, outbox: &mut Outbox) {
        self.flight = Some(Flight { connection, byte_count, started_at: None });
        outbox.send_control(connection, TransferMessage::Probe(Probe::Request { byte_count }));
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.flight.is_none()
            && let Some((_, connection)) = self.waiting.pop_front_if(|(due_at, _)| *due_at <= now)
        {
            self.request_flight(connection, FIRST_FLIGHT_LENGTH, outbox);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.waiting.front().filter(|_| self.flight.is_none()).map(|(due_at, _)| *due_at)
    }
}
