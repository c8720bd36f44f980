//! The memory that connections may use, and the errors with which a connection fails.

use blindcast_protocol::message::DecodeError;

use crate::{ConnectionKind, FrameError};

const MIB: usize = 1024 * 1024;

/// The deadline of a seek. A burst that the egress can send within it is no overload, however slowly each of its
/// readers receives.
const MAX_QUEUE_DURATION_S: u64 = 2;

/// Limits in bytes. A connection that exceeds a maximum fails.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Manifests and directory snapshots are the longest messages on a WebSocket.
    pub max_websocket_message_length: usize,
    /// A slice of the maximum block count is the longest message from a peer: on a data channel,
    /// or received on an untrusted connection.
    pub max_channel_message_length: usize,
    /// Incomplete received messages of all connections. Beyond it, the connection that has the most fails,
    /// an untrusted one if there is any.
    pub max_reassembly_length: usize,
    /// Unsent pack bytes of one connection, which a peer causes by requesting without receiving.
    /// A trusted connection drops the excess instead of failing.
    /// The connection's other unsent messages together may have the maximum length of one message.
    pub max_queued_payload_length: usize,
    /// Unsent pack bytes of one trusted connection, from which its reads are refused as busy. Bytes
    /// of a lower priority than the read do not count.
    pub busy_trusted_payload_length: usize,
    /// Unsent messages of all untrusted connections. Beyond it, the connection that has the most fails.
    /// A server's limit is at least what its egress sends in 2 s.
    pub max_untrusted_queued_length: usize,
    /// Unsent messages of all untrusted connections, from which reads on data channels are refused as
    /// busy. No connection fails, and a tab reads its store no faster than it sends.
    pub busy_queued_length: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_websocket_message_length: 128 * MIB,
            max_channel_message_length: 3 * MIB,
            max_reassembly_length: 384 * MIB,
            max_queued_payload_length: 64 * MIB,
            busy_trusted_payload_length: 16 * MIB,
            max_untrusted_queued_length: 384 * MIB,
            busy_queued_length: 64 * MIB,
        }
    }
}

impl Limits {
    /// Returns the larger of `max_untrusted_queued_length` and what the egress sends in `MAX_QUEUE_DURATION_S`.
    pub(crate) fn get_max_untrusted_queued_length(&self, wire_bytes_per_s: u64) -> usize {
        let length = wire_bytes_per_s.saturating_mul(MAX_QUEUE_DURATION_S);
        self.max_untrusted_queued_length.max(length.try_into().unwrap_or(usize::MAX))
    }

    pub(crate) fn get_max_message_length(&self, kind: ConnectionKind) -> usize {
        match kind {
            ConnectionKind::WebSocket => self.max_websocket_message_length,
            ConnectionKind::DataChannel => self.max_channel_message_length,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("incomplete messages of all connections exceed the limit of {limit} bytes")]
    ReassemblyLimit { limit: usize },
    #[error("unsent messages exceed the limit of {limit} bytes")]
    QueueLimit { limit: usize },
}
