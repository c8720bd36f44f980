//! The interface of the one reliable, ordered stream of a native data channel.

use blindcast_protocol::Timestamp;
use bytes::Bytes;

use crate::MAX_FRAME_LENGTH;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SctpError {
    #[error("closed by the remote node")]
    Closed,
    #[error("expected a binary data channel message of at most {MAX_FRAME_LENGTH} bytes")]
    InvalidMessage,
    #[error("truncated SCTP chunk")]
    Truncated(#[from] bytes::TryGetError),
}

/// After every other call, drain [`Self::poll_packet`].
pub trait SctpAssociation: Send {
    fn is_established(&self) -> bool;
    /// Returns the bytes that wait for the window, as a browser's `bufferedAmount` does.
    fn get_unsent_length(&self) -> usize;
    /// Returns whether every message has been acknowledged.
    fn is_idle(&mut self) -> bool;
    /// Queues a non-empty message on an established association.
    fn send_message(&mut self, now: Timestamp, message: Bytes);
    /// Tells the peer that the association has ended.
    fn abort(&mut self);
    /// Passes each completed message to `deliver`. An error ends the association.
    fn handle_packet(
        &mut self,
        now: Timestamp,
        packet: &[u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<(), SctpError>;
    fn handle_timeout(&mut self, now: Timestamp);
    fn get_deadline(&self) -> Option<Timestamp>;
    fn poll_packet(&mut self, now: Timestamp) -> Option<Bytes>;
}
