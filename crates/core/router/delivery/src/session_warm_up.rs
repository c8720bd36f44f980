//! Sends the flights of padding that idle viewers request.
//!
//! They take a session through TCP's slow start, which BBR remembers while it is idle, and they measure
//! the viewer's downlink (journal/downlink-probe.md).

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{
    ConnectionId, Priority, Timestamp,
    transfer::{MAX_PROBE_LENGTH, Probe, TransferMessage},
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{budget::Uplink, context::Context};

static PADDING: [u8; MAX_PROBE_LENGTH as usize] = [0; _];

/// Flights that double up to the longest one have this many bytes in all.
const MAX_SESSION_BYTES: u32 = 2 * MAX_PROBE_LENGTH;

/// The most of the uplink that padding takes.
const UPLINK_SHARE: f64 = 0.25;

#[derive(Default)]
struct Allowance {
    spent_bytes: u32,
    /// Of the flight that waits in the queue.
    requested_bytes: Option<u32>,
}

#[derive(Default)]
pub(crate) struct SessionWarmUp {
    /// The sessions that have opened a title.
    allowances: FxHashMap<ConnectionId, Allowance>,
    queue: VecDeque<ConnectionId>,
    next_send_at: Timestamp,
}

impl SessionWarmUp {
    pub(crate) fn record_open(&mut self, connection: ConnectionId) {
        self.allowances.entry(connection).or_default();
    }

    /// A session that carries blocks needs no padding.
    pub(crate) fn record_read(&mut self, connection: ConnectionId) {
        let allowance = Allowance { spent_bytes: MAX_SESSION_BYTES, requested_bytes: None };
        self.allowances.insert(connection, allowance);
    }

    pub(crate) fn remove_session(&mut self, connection: ConnectionId) {
        self.allowances.remove(&connection);
    }

    /// Ignores a request beyond the session's allowance.
    pub(crate) fn request_flight(&mut self, connection: ConnectionId, byte_count: u32) {
        if let Some(allowance) = self.allowances.get_mut(&connection)
            && allowance.requested_bytes.is_none()
            && byte_count <= MAX_PROBE_LENGTH.min(MAX_SESSION_BYTES - allowance.spent_bytes)
        {
            allowance.spent_bytes += byte_count;
            allowance.requested_bytes = Some(byte_count);
            self.queue.push_back(connection);
        }
    }

    /// Pads one session at a time on an idle `uplink`, since a flight would measure a share of it otherwise.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context, uplink: Uplink) {
        let now = context.now;
        self.next_send_at = self.next_send_at.max(now + uplink.get_backlog(now));
        while self.next_send_at <= now
            && let Some(connection) = self.queue.pop_front()
        {
            let allowance = self.allowances.get_mut(&connection);
            let Some(length) = allowance.and_then(|allowance| allowance.requested_bytes.take())
            else {
                continue;
            };
            let flight = Probe::End(Bytes::from_static(&PADDING[..length as usize]));
            context.network.send_control(connection, TransferMessage::Probe(Probe::Start));
            context.network.send(connection, Priority::Prefill, TransferMessage::Probe(flight));
            let bytes_per_s = UPLINK_SHARE * uplink.bytes_per_s as f64;
            self.next_send_at = now + Duration::from_secs_f64(f64::from(length) / bytes_per_s);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.queue.front().map(|_| self.next_send_at)
    }
}
