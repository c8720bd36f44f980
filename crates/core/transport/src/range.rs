//! The HTTP form of a range connection's messages.
//!
//! A read is the body of a `POST` without a content type. It therefore needs no CORS preflight, and
//! its token is in no URL, which proxies and browsers log. The response is a sequence of `Data`
//! messages that may end with a `Refuse`, each preceded by its length as a little-endian `u32`.

use blindcast_protocol::{
    Message, Priority, RequestId,
    message::DecodeError,
    range::{RangeMessage, RangeRead},
    transfer::TransferMessage,
};
use bytes::{Buf, Bytes, BytesMut};

use crate::{
    ConnectionError, FrameError, Limits, SharedFrame,
    frame::{PREFIX_LENGTH, parse_frame, split_into_frames},
};

/// Appended to a range server's URL.
pub const RANGE_PATH: &str = "/range";

/// Bytes. A read of the most slices under a capability of the most chunks has half of this.
pub const MAX_REQUEST_LENGTH: usize = 8 * 1024;

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error("the request has {actual} bytes: expected at most {MAX_REQUEST_LENGTH}")]
    TooLong { actual: usize },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the request is not a range read")]
    UnexpectedMessage,
    #[error("the read is empty, has overlapping or too many blocks, or exceeds its pack")]
    InvalidRead,
}

/// Parses the body of a request. The node checks its token.
pub fn parse_request(body: &[u8]) -> Result<Box<RangeRead>, RequestError> {
    if body.len() > MAX_REQUEST_LENGTH {
        return Err(RequestError::TooLong { actual: body.len() });
    }
    let Message::Range(RangeMessage::Read(request)) = Message::decode(body)? else {
        return Err(RequestError::UnexpectedMessage);
    };
    let is_valid = !request.read.slices.is_empty() && request.read.is_valid();
    is_valid.then_some(request).ok_or(RequestError::InvalidRead)
}

/// Returns one message of a response in two parts. The second is its payload, which is not copied.
pub fn encode_reply(reply: TransferMessage) -> (Bytes, Bytes) {
    let SharedFrame { head, payload } = SharedFrame::from_message(reply.into());
    let prefix = ((head.len() + payload.len()) as u32).to_le_bytes();
    ([&prefix, &head[..]].concat().into(), payload)
}

/// What a client does for a message that its node sends on a range connection.
#[derive(Debug, PartialEq, Eq)]
pub enum HttpAction {
    Post { request: RequestId, body: Vec<u8> },
    Abort { request: RequestId },
}

impl HttpAction {
    pub fn from_message(message: &Message) -> Option<Self> {
        match message {
            Message::Range(RangeMessage::Read(range_read)) => {
                Some(Self::Post { request: range_read.read.request, body: message.encode() })
            }
            &Message::Transfer(TransferMessage::Cancel { request }) => {
                Some(Self::Abort { request })
            }
            _ => None,
        }
    }

    /// For a driver that passes the node's messages through its multiplexer. Each fits in a frame.
    pub fn list_for_frame(frame: &[u8]) -> Result<Vec<Self>, ConnectionError> {
        let mut decoder = ResponseDecoder::default();
        decoder.push_bytes(parse_frame(frame)?.1);
        let messages = std::iter::from_fn(|| decoder.pop_message().transpose());
        let messages = messages.collect::<Result<Vec<_>, _>>()?;
        Ok(messages.iter().filter_map(Self::from_message).collect())
    }
}

/// Divides the body of one response into its messages.
#[derive(Debug, Default)]
pub struct ResponseDecoder(BytesMut);

impl ResponseDecoder {
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    pub fn pop_message(&mut self) -> Result<Option<Message>, ConnectionError> {
        let record = self.pop_record()?;
        Ok(record.map(|record| Message::decode(&record[PREFIX_LENGTH..])).transpose()?)
    }

    /// Returns the next message as frames for a multiplexer. They must not be interleaved with others.
    pub fn pop_frames(&mut self) -> Result<Option<Vec<Bytes>>, ConnectionError> {
        Ok(self.pop_record()?.map(|record| split_into_frames(Priority::Playback, &record)))
    }

    /// Returns the next message with its length.
    fn pop_record(&mut self) -> Result<Option<BytesMut>, FrameError> {
        let Ok(length) = (&self.0[..]).try_get_u32_le() else { return Ok(None) };
        let (actual, limit) = (length as usize, Limits::default().max_channel_message_length);
        if actual > limit {
            return Err(FrameError::MessageTooLong { actual, limit });
        }
        let record_length = PREFIX_LENGTH + actual;
        Ok((self.0.len() >= record_length).then(|| self.0.split_to(record_length)))
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{BlockRange, Payload, Slice};
    use blindcast_protocol::transfer::RefusalReason;

    use super::*;

    #[test]
    fn replies_decode_from_any_division_of_the_response() {
        let request = RequestId(300);
        let create_data = |length| {
            let (blocks, payload) = (BlockRange { start: 2, end: 4 }, vec![7; length]);
            let slice =
                Slice { blocks, proof: vec![[1; 32]], payload: Payload::Bytes(payload.into()) };
            TransferMessage::Data { request, slice }
        };
        let refusal = TransferMessage::Refuse { request, reason: RefusalReason::Missing };
        let replies = [create_data(0), create_data(127), create_data(32_768), refusal];
        let parts = replies.clone().map(|reply| <[Bytes; 2]>::from(encode_reply(reply)).concat());
        for chunk_length in [1, 5, 100_000] {
            let (mut decoder, mut actual) = (ResponseDecoder::default(), Vec::new());
            for chunk in parts.concat().chunks(chunk_length) {
                decoder.push_bytes(chunk);
                while let Some(message) = decoder.pop_message().unwrap() {
                    actual.push(message.encode());
                }
            }
            assert_eq!(actual, replies.clone().map(|reply| Message::from(reply).encode()));
        }
    }

    #[test]
    fn refuses_an_excessive_length_before_buffering_it() {
        let mut decoder = ResponseDecoder::default();
        decoder.push_bytes(&u32::MAX.to_le_bytes());
        assert!(matches!(decoder.pop_message(), Err(ConnectionError::Frame(_))));
    }
}
