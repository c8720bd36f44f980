//! Access links, paths, and the constants that calibrate the model against the native driver.

use std::time::Duration;

use blindcast_protocol::{Message, transfer::TransferMessage};
use blindcast_testkit::network::{AccessLink, Internet};
use blindcast_transport::LinkKind;

/// No packet arrives sooner. This bounds how far parallel shards may run ahead of each other.
pub(crate) const MIN_LATENCY: Duration = Duration::from_millis(1);

/// Round trips until a router accepts a WebSocket: TCP, TLS and the upgrade request.
pub(super) const WEBSOCKET_ACCEPT_ROUND_TRIPS: f64 = 2.5;

/// Round trips from accepting an answer to an open data channel: ICE, DTLS 1.3 and SCTP.
pub(super) const CHANNEL_SETUP_ROUND_TRIPS: f64 = 3.0;

/// Seconds of processing in a data channel's handshake, both ends together.
pub(super) const CHANNEL_SETUP_CPU_S: f64 = 0.003;

/// Packets in a data channel's handshake whose loss delays it.
pub(super) const CHANNEL_SETUP_PACKET_COUNT: f64 = 6.0;

/// Round trips that a lost handshake packet costs.
pub(super) const CHANNEL_SETUP_LOSS_ROUND_TRIPS: f64 = 2.0;

/// Time until ICE gives up on a peer that does not answer.
pub(super) const CHANNEL_FAILURE_TIMEOUT: Duration = Duration::from_secs(24);

/// Bytes of an encoded offer or answer.
pub(super) const DESCRIPTION_LENGTH: usize = 110;

/// Seconds of standing queue in an access link that congestion control keeps full.
pub(super) const STANDING_QUEUE_S: f64 = 0.04;

/// Seconds of backlog beyond which an access link drops packets.
pub(super) const BUFFER_S: f64 = 0.05;

/// Bytes of acknowledgements that a receiver sends per received byte: one for two packets.
pub(super) const ACKNOWLEDGEMENT_RATIO: f64 = 0.036;

/// Seconds of queueing delay that a saturated link gains per second.
pub(super) const QUEUE_GROWTH_RATIO: f64 = 0.5;

/// Bytes of a data message besides its payload: the envelope and a typical proof.
const DATA_OVERHEAD_LENGTH: usize = 16 + 8 * 32;

/// Congestion control parameters of one transport. Lengths are bytes on the wire.
pub(super) struct Congestion {
    pub(super) packet_length: f64,
    pub(super) initial_window: f64,
    pub(super) max_window: f64,
    /// Bytes by which an acknowledged byte grows the window in slow start.
    pub(super) slow_start_gain: f64,
    /// Share of the window that remains after a loss.
    pub(super) backoff_ratio: f64,
    /// The largest window of the first round trip after an idle period.
    pub(super) restart_window: f64,
    pub(super) idle_timeout_s: f64,
    /// Seconds that a loss costs when too few packets follow it for a fast retransmission.
    pub(super) retransmission_timeout_s: f64,
}

pub(super) fn get_congestion(kind: LinkKind) -> &'static Congestion {
    match kind {
        LinkKind::WebSocket => &Congestion {
            packet_length: 1500.0,
            initial_window: 15_000.0,
            max_window: 6e6,
            slow_start_gain: 1.0,
            backoff_ratio: 0.7,
            restart_window: 15_000.0,
            idle_timeout_s: 1.0,
            retransmission_timeout_s: 0.2,
        },
        LinkKind::DataChannel => &Congestion {
            packet_length: 1238.0,
            initial_window: 12_380.0,
            max_window: 1.1e6,
            slow_start_gain: 0.5,
            backoff_ratio: 0.5,
            restart_window: 30_000.0,
            idle_timeout_s: 0.0,
            retransmission_timeout_s: 0.4,
        },
    }
}

/// Returns the bytes of the IP packets that carry `message`.
pub(super) fn estimate_wire_length(kind: LinkKind, message: &Message) -> f64 {
    let length = match message {
        Message::Transfer(TransferMessage::Data { slice, .. }) => {
            slice.payload.len() + DATA_OVERHEAD_LENGTH
        }
        _ => postcard::serialized_size(message).expect("only data messages have modeled payloads"),
    };
    kind.estimate_wire_length(length + 4) as f64
}

/// Returns the one-way latency from `own` to `remote` with empty queues.
pub(crate) fn get_latency(own: &AccessLink, remote: &AccessLink) -> Duration {
    Duration::from_micros((Internet::default().get_latency_s(own, remote) * 1e6) as u64)
        .max(MIN_LATENCY)
}

pub(super) fn get_path(own: &AccessLink, remote: &AccessLink) -> Path {
    Path {
        latency_s: get_latency(own, remote).as_secs_f64(),
        bottleneck_bytes_per_s: own.uplink_bytes_per_s.min(remote.downlink_bytes_per_s),
        loss_ratio: 1.0 - (1.0 - own.loss_ratio) * (1.0 - remote.loss_ratio),
    }
}

/// One direction between two hosts.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Path {
    pub(super) latency_s: f64,
    pub(super) bottleneck_bytes_per_s: f64,
    pub(super) loss_ratio: f64,
}

/// Converts seconds to a duration, rounding up to the clock's resolution.
pub(super) fn to_duration(seconds: f64) -> Duration {
    Duration::from_micros((seconds * 1e6).ceil() as u64)
}
