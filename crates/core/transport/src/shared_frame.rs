//! Frames that refer to their payload, so that the thread that writes them makes the only copy.

use std::ops::Range;

use blindcast_format::{Payload, Slice};
use blindcast_protocol::{
    Message,
    transfer::{Probe, TransferMessage},
};
use bytes::Bytes;

use crate::Frame;

/// Bytes that a new frame allocates at most. A data message's fields and proof fit.
const MAX_INITIAL_CAPACITY: usize = 1024;

/// The bytes of `head`, followed by those of `payload`.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SharedFrame {
    pub(crate) head: Vec<u8>,
    pub(crate) payload: Bytes,
}

impl SharedFrame {
    /// Returns the encoding of `message`. Its pack bytes or padding are not copied.
    pub(crate) fn from_message(mut message: Message) -> Self {
        let Message::Transfer(
            TransferMessage::Data { slice: Slice { payload: Payload::Bytes(bytes), .. }, .. }
            | TransferMessage::Probe(Probe::End(bytes)),
        ) = &mut message
        else {
            return message.encode().into();
        };
        let payload = std::mem::take(bytes);
        let mut head = message.encode();
        // The payload is the last field, so the encoding ends with its length, which is now 0.
        head.pop();
        head.extend(postcard::to_vec(&payload.len()).expect("an integer has an encoding"));
        Self { head, payload }
    }

    pub fn into_vec(mut self) -> Vec<u8> {
        self.head.reserve_exact(self.payload.len());
        self.head.extend_from_slice(&self.payload);
        self.head
    }
}

impl From<Vec<u8>> for SharedFrame {
    fn from(head: Vec<u8>) -> Self {
        Self { head, payload: Bytes::new() }
    }
}

impl Frame for SharedFrame {
    type Encoding = Self;

    fn encode_message(message: Message) -> (Self, usize) {
        let encoding = Self::from_message(message);
        let length = encoding.get_length();
        (encoding, length)
    }

    fn with_capacity(capacity: usize) -> Self {
        Vec::with_capacity(capacity.min(MAX_INITIAL_CAPACITY)).into()
    }

    fn get_length(&self) -> usize {
        self.head.len() + self.payload.len()
    }

    /// Copies an earlier payload. That is rare, because a frame continues only with whole messages.
    fn push_bytes(&mut self, bytes: &[u8]) {
        self.head.extend_from_slice(&std::mem::take(&mut self.payload));
        self.head.extend_from_slice(bytes);
    }

    fn push_part(&mut self, encoding: &mut Self, part: Range<usize>) {
        let boundary = encoding.head.len();
        self.push_bytes(&encoding.head[part.start.min(boundary)..part.end.min(boundary)]);
        let [start, end] = [part.start, part.end].map(|offset| offset.saturating_sub(boundary));
        self.payload = encoding.payload.slice(start..end);
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::BlockRange;
    use blindcast_protocol::{Priority, RequestId, session::SessionMessage};

    use super::*;
    use crate::{MAX_FRAME_LENGTH, frame::Fragmenter};

    fn create_data(payload: Bytes) -> Message {
        let (blocks, payload) = (BlockRange { start: 2, end: 4 }, Payload::Bytes(payload));
        let slice = Slice { blocks, proof: vec![[1; 32]; 3], payload };
        TransferMessage::Data { request: RequestId(5), slice }.into()
    }

    fn create_frames<F: Frame>(messages: &[Message], max_length: usize) -> Vec<F> {
        let mut fragmenter = Fragmenter::default();
        messages.iter().for_each(|message| fragmenter.push(message.clone(), None));
        let create_frame = || {
            (!fragmenter.is_empty()).then(|| {
                fragmenter.create_frame(Priority::Seek, max_length, &mut Default::default())
            })
        };
        std::iter::from_fn(create_frame).collect()
    }

    #[test]
    fn frames_have_the_same_bytes_as_copied_ones() {
        let create_bytes = |length| Bytes::from_iter((0..length).map(|index: u32| index as u8));
        let messages = [0, 127, 128, 32_768, 1, 20_000].map(create_bytes).map(|bytes| {
            let padding = TransferMessage::Probe(Probe::End(bytes.clone()));
            [create_data(bytes), SessionMessage::Ping { sequence: 7 }.into(), padding.into()]
        });
        for max_length in [50, 1000, MAX_FRAME_LENGTH] {
            let actual = create_frames(messages.as_flattened(), max_length);
            let expected: Vec<Vec<u8>> = create_frames(messages.as_flattened(), max_length);
            assert_eq!(Vec::from_iter(actual.into_iter().map(SharedFrame::into_vec)), expected);
        }
    }

    #[test]
    fn payload_is_not_copied() {
        let payload = Bytes::from(vec![7; 32_768]);
        let frames: Vec<SharedFrame> =
            create_frames(&[create_data(payload.clone())], MAX_FRAME_LENGTH);
        assert_eq!(frames[0].payload.as_ptr(), payload.as_ptr());
        assert_eq!(frames.iter().map(|frame| frame.payload.len()).sum::<usize>(), payload.len());
    }
}
