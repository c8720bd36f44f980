//! The FIFO queue in one direction of an access link.

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_transport::{ConnectionKind, shaping::Direction};

use super::AccessLink;

/// Bytes. Lets a slow link take a sender's initial window.
const MIN_BUFFER_LENGTH: f64 = 32.0 * 1024.0;

/// Payload that Chromium sends and receives on all data channels together, by [`Direction`].
const BROWSER_CHANNEL_BYTES_PER_S: [usize; 2] = [10_000_000, 30_000_000];

/// Passes packets in order at a fixed rate.
#[derive(Debug, Default)]
struct Server {
    ns_per_byte: f64,
    /// When the last queued packet has left.
    idle_time_ns: u64,
}

impl Server {
    fn new(bytes_per_s: f64) -> Self {
        Self { ns_per_byte: 1e9 / bytes_per_s, idle_time_ns: 0 }
    }

    fn get_free_length(&self, now: Timestamp, buffer_ns: u64) -> u32 {
        let free_ns = (now.0 * 1000).saturating_add(buffer_ns).saturating_sub(self.idle_time_ns);
        (free_ns.min(buffer_ns) as f64 / self.ns_per_byte) as u32
    }

    fn push(&mut self, now: Timestamp, length: u32) -> Timestamp {
        let duration_ns = (f64::from(length) * self.ns_per_byte) as u64;
        self.idle_time_ns = self.idle_time_ns.max(now.0 * 1000) + duration_ns;
        Timestamp(self.idle_time_ns / 1000)
    }
}

/// Lengths are bytes of IP packets.
#[derive(Debug)]
pub struct LinkQueue {
    link: Server,
    /// A browser's limit for data channels, if it is below the link's rate.
    channels: Option<Server>,
    buffer_ns: u64,
    total_length: u64,
}

impl LinkQueue {
    pub fn new(link: &AccessLink, direction: Direction) -> Self {
        let rate = [link.uplink_bytes_per_s, link.downlink_bytes_per_s][direction as usize];
        let payload_rate = BROWSER_CHANNEL_BYTES_PER_S[direction as usize];
        let channel_rate = ConnectionKind::DataChannel.estimate_wire_length(payload_rate) as f64;
        Self {
            link: Server::new(rate),
            channels: (link.is_browser && channel_rate < rate).then(|| Server::new(channel_rate)),
            buffer_ns: (link.buffer_s.max(MIN_BUFFER_LENGTH / rate) * 1e9) as u64,
            total_length: 0,
        }
    }

    fn get_channel_server(&self, kind: ConnectionKind) -> Option<&Server> {
        self.channels.as_ref().filter(|_| kind == ConnectionKind::DataChannel)
    }

    /// Returns how long a packet that arrives at `now` waits.
    pub fn get_delay(&self, now: Timestamp, kind: ConnectionKind) -> Duration {
        let channel_time_ns = self.get_channel_server(kind).map_or(0, |server| server.idle_time_ns);
        Timestamp(self.link.idle_time_ns.max(channel_time_ns) / 1000) - now
    }

    /// Returns the room in the buffer. A packet is dropped if there is none.
    pub fn get_free_length(&self, now: Timestamp, kind: ConnectionKind) -> u32 {
        let get_length = |server: &Server| server.get_free_length(now, self.buffer_ns);
        get_length(&self.link).min(self.get_channel_server(kind).map_or(u32::MAX, get_length))
    }

    /// Queues `length` bytes, whatever the room, and returns when the last of them leaves.
    pub fn push(&mut self, now: Timestamp, kind: ConnectionKind, length: u32) -> Timestamp {
        self.total_length += u64::from(length);
        let channels = self.channels.as_mut().filter(|_| kind == ConnectionKind::DataChannel);
        self.link.push(now, length).max(channels.map_or(now, |server| server.push(now, length)))
    }

    /// Returns the bytes that were ever queued.
    pub fn get_total_length(&self) -> u64 {
        self.total_length
    }
}
