//! Frames for the product's multiplexer that have a length but no bytes.

use std::ops::Range;

use blindcast_format::Payload;
use blindcast_protocol::{Message, transfer::TransferMessage};
use blindcast_transport::Frame;
use bytes::Bytes;

#[derive(Default)]
pub(super) struct ModeledFrame {
    pub(super) length: usize,
    /// The messages whose last byte is in this frame.
    pub(super) messages: Vec<Message>,
}

impl Frame for ModeledFrame {
    /// The one message, until a frame takes it, and its length.
    type Encoding = Self;

    fn encode_message(mut message: Message) -> (Self, usize) {
        // A modeled payload has no encoding, so the rest of the message is measured without it.
        let mut payload = Payload::Bytes(Bytes::new());
        swap_payload(&mut message, &mut payload);
        let envelope_length =
            postcard::serialized_size(&message).expect("only data messages have modeled payloads");
        let length = 1 + envelope_length + payload.len();
        swap_payload(&mut message, &mut payload);
        (Self { length, messages: vec![message] }, length)
    }

    fn with_capacity(_: usize) -> Self {
        Self::default()
    }

    fn get_length(&self) -> usize {
        self.length
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
    }

    fn push_part(&mut self, encoding: &mut Self, part: Range<usize>) {
        self.length += part.len();
        if part.end == encoding.length && self.messages.is_empty() {
            self.messages = std::mem::take(&mut encoding.messages);
        } else if part.end == encoding.length {
            self.messages.append(&mut encoding.messages);
        }
    }
}

fn swap_payload(message: &mut Message, payload: &mut Payload) {
    if let Message::Transfer(TransferMessage::Data { slice, .. }) = message {
        std::mem::swap(&mut slice.payload, payload);
    }
}
