//! What the sockets of both kinds of connection add to frames, and how many they hold.

use blindcast_transport::{ConnectionKind, MAX_BUFFERED_LENGTH, socket::FAST_UNSENT_LENGTH};

/// Returns the bytes of the IP packets that carry a frame.
pub fn get_wire_length(kind: ConnectionKind, frame_length: usize) -> u32 {
    kind.estimate_wire_length(frame_length) as u32
}

/// Returns the unsent bytes from which the drivers give a socket no further frame.
pub fn get_send_buffer_length(kind: ConnectionKind) -> usize {
    if kind == ConnectionKind::WebSocket { FAST_UNSENT_LENGTH } else { MAX_BUFFERED_LENGTH }
}
