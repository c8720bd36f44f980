//! Fragmentation and reassembly of the messages of one priority on one connection.
//!
//! A frame is a header byte (version in the high nibble, priority in the low one) and the next
//! bytes of that priority's stream. The stream is a sequence of messages, each preceded by its
//! length as a little-endian `u32`. A length is never split between frames.

use std::{borrow::Cow, collections::VecDeque, ops::Range};

use blindcast_format::Slice;
use blindcast_protocol::{Message, Priority, RequestId, Timestamp, transfer::TransferMessage};

use bytes::Bytes;

use crate::traffic::TrafficCounters;

/// Bytes. Bounds the delay that a message of a lower priority causes on its connection.
pub const MAX_FRAME_LENGTH: usize = 16 * 1024;

const FRAME_VERSION: u8 = 1;
pub(crate) const PREFIX_LENGTH: usize = size_of::<u32>();

/// Bytes allocated on the strength of a declared length alone.
const INITIAL_REASSEMBLY_CAPACITY: usize = 160 * 1024;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame length {actual} is outside 2..={MAX_FRAME_LENGTH}")]
    InvalidLength { actual: usize },
    #[error("unsupported frame version {actual}: expected {FRAME_VERSION}")]
    UnsupportedVersion { actual: u8 },
    #[error("unknown frame priority {actual}")]
    UnknownPriority { actual: u8 },
    #[error("frame ends inside a message length")]
    TruncatedPrefix,
    #[error("message length {actual} exceeds the limit of {limit} bytes")]
    MessageTooLong { actual: usize, limit: usize },
}

/// Returns the priority and the stream bytes of `frame`.
pub(crate) fn parse_frame(frame: &[u8]) -> Result<(Priority, &[u8]), FrameError> {
    if !(2..=MAX_FRAME_LENGTH).contains(&frame.len()) {
        return Err(FrameError::InvalidLength { actual: frame.len() });
    }
    let (version, index) = (frame[0] >> 4, frame[0] & 0x0f);
    if version != FRAME_VERSION {
        return Err(FrameError::UnsupportedVersion { actual: version });
    }
    let priority = Priority::ALL.get(usize::from(index));
    Ok((*priority.ok_or(FrameError::UnknownPriority { actual: index })?, &frame[1..]))
}

/// Returns the frames of `stream`, which starts with the length of a message.
pub(crate) fn split_into_frames(priority: Priority, stream: &[u8]) -> Vec<Bytes> {
    let header = [FRAME_VERSION << 4 | priority as u8];
    stream.chunks(MAX_FRAME_LENGTH - 1).map(|part| [&header, part].concat().into()).collect()
}

/// Returns the whole messages at the start of a control frame. If the frame continues an earlier message,
/// they are none or arbitrary.
pub fn peek_control_messages(frame: &[u8]) -> impl Iterator<Item = Message> {
    let control = parse_frame(frame).ok().filter(|(priority, _)| *priority == Priority::Control);
    let mut stream = control.map_or(&[][..], |(_, stream)| stream);
    std::iter::from_fn(move || {
        let (prefix, rest) = stream.split_first_chunk()?;
        let bytes;
        (bytes, stream) = rest.split_at_checked(u32::from_le_bytes(*prefix) as usize)?;
        Message::decode(bytes).ok()
    })
}

/// What a [`Multiplexer`](crate::Multiplexer) sends: bytes in a driver, and only lengths and whole
/// messages in the simulator.
pub trait Frame {
    type Encoding;

    /// Returns the encoding of `message` and its length.
    fn encode_message(message: Message) -> (Self::Encoding, usize);
    fn with_capacity(capacity: usize) -> Self;
    fn get_length(&self) -> usize;
    fn push_bytes(&mut self, bytes: &[u8]);
    /// Appends the bytes `part` of `encoding`. The parts of one encoding are pushed in order.
    fn push_part(&mut self, encoding: &mut Self::Encoding, part: Range<usize>);
}

impl Frame for Vec<u8> {
    type Encoding = Self;

    fn encode_message(message: Message) -> (Self, usize) {
        let bytes = message.encode();
        let length = bytes.len();
        (bytes, length)
    }

    fn with_capacity(capacity: usize) -> Self {
        Self::with_capacity(capacity)
    }

    fn get_length(&self) -> usize {
        self.len()
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    fn push_part(&mut self, encoding: &mut Self, part: Range<usize>) {
        self.extend_from_slice(&encoding[part]);
    }
}

enum QueuedMessage<F: Frame> {
    Encoded((F::Encoding, usize)),
    /// Encoded when it starts, so that until then it shares its payload and can be discarded.
    Data {
        message: Box<Message>,
        request: RequestId,
        payload_length: usize,
        deadline: Option<Timestamp>,
    },
}

impl<F: Frame> QueuedMessage<F> {
    fn get_deadline(&self) -> Option<Timestamp> {
        match self {
            Self::Encoded(_) => None,
            Self::Data { deadline, .. } => *deadline,
        }
    }

    fn get_class_index(&self) -> usize {
        usize::from(matches!(self, Self::Data { .. }))
    }

    fn get_length(&self) -> usize {
        match self {
            Self::Encoded((_, length)) => *length,
            Self::Data { payload_length, .. } => *payload_length,
        }
    }
}

pub(crate) struct Fragmenter<F: Frame> {
    queue: VecDeque<QueuedMessage<F>>,
    /// Bytes in `queue`, indexed by whether the message is data.
    queued_lengths: [usize; 2],
    /// The encoding of a partly sent message, and its unsent part.
    started: Option<(F::Encoding, Range<usize>)>,
    started_deadline: Option<Timestamp>,
}

impl<F: Frame> Default for Fragmenter<F> {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            queued_lengths: [0; 2],
            started: None,
            started_deadline: None,
        }
    }
}

impl<F: Frame> Fragmenter<F> {
    pub(crate) fn is_empty(&self) -> bool {
        self.started.is_none() && self.queue.is_empty()
    }

    /// Returns the bytes of the data messages, or of the other messages, that have not started.
    pub(crate) fn get_queued_length(&self, is_data: bool) -> usize {
        self.queued_lengths[usize::from(is_data)]
    }

    /// Returns the deadline of the next frame.
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        if self.started.is_some() {
            self.started_deadline
        } else {
            self.queue.front()?.get_deadline()
        }
    }

    /// Data with a `deadline` overtakes the last queued messages that have later ones.
    pub(crate) fn push(&mut self, message: Message, deadline: Option<Timestamp>) {
        let queued = match &message {
            Message::Transfer(TransferMessage::Data { request, slice }) => QueuedMessage::Data {
                request: *request,
                payload_length: slice.payload.len(),
                message: Box::new(message),
                deadline,
            },
            _ => QueuedMessage::Encoded(F::encode_message(message)),
        };
        self.queued_lengths[queued.get_class_index()] += queued.get_length();
        let overtaken_count = queued.get_deadline().map_or(0, |deadline| {
            self.queue
                .iter()
                .rev()
                .take_while(|other| other.get_deadline() > Some(deadline))
                .count()
        });
        self.queue.insert(self.queue.len() - overtaken_count, queued);
    }

    pub(crate) fn discard(&mut self, discarded: RequestId, blocks: Option<&Range<u32>>) {
        let is_within_blocks = |message: &Message| match (message, blocks) {
            (Message::Transfer(TransferMessage::Data { slice, .. }), Some(blocks)) => {
                blocks.start <= slice.blocks.start && slice.blocks.end <= blocks.end
            }
            _ => true,
        };
        self.queue.retain(|queued| {
            let is_match = matches!(queued, QueuedMessage::Data { request, message, .. }
                if *request == discarded && is_within_blocks(message));
            if is_match {
                self.queued_lengths[queued.get_class_index()] -= queued.get_length();
            }
            !is_match
        });
    }

    /// Removes the data message that would be sent last, and returns its request.
    pub(crate) fn remove_last_data(&mut self) -> Option<RequestId> {
        let (index, request) =
            self.queue.iter().enumerate().rev().find_map(|(index, queued)| match queued {
                QueuedMessage::Data { request, .. } => Some((index, *request)),
                QueuedMessage::Encoded(_) => None,
            })?;
        let removed = self.queue.remove(index)?;
        self.queued_lengths[removed.get_class_index()] -= removed.get_length();
        Some(request)
    }

    /// Returns the next data message unencoded, for a connection that carries no frames.
    pub(crate) fn pop_data(&mut self) -> Option<(RequestId, Slice)> {
        let next = self.queue.pop_front()?;
        self.queued_lengths[next.get_class_index()] -= next.get_length();
        let QueuedMessage::Data { message, .. } = next else { return None };
        let Message::Transfer(TransferMessage::Data { request, slice }) = *message else {
            return None;
        };
        Some((request, slice))
    }

    /// Returns the next frame of a fragmenter that is not empty.
    ///
    /// A receiver gets a frame only as a whole, so a frame never continues with a message that it
    /// cannot complete: that would delay the messages before it.
    pub(crate) fn create_frame(
        &mut self,
        priority: Priority,
        max_length: usize,
        counters: &mut TrafficCounters,
    ) -> F {
        let unsent_length = self.started.as_ref().map_or(0, |(_, unsent)| unsent.len());
        let capacity =
            1 + PREFIX_LENGTH + unsent_length + self.queued_lengths.iter().sum::<usize>();
        let mut frame = F::with_capacity(capacity.min(max_length));
        frame.push_bytes(&[FRAME_VERSION << 4 | priority as u8]);
        loop {
            if let Some((encoding, unsent)) = &mut self.started {
                let end = unsent.end.min(unsent.start + max_length - frame.get_length());
                frame.push_part(encoding, unsent.start..end);
                unsent.start = end;
                if end < unsent.end {
                    return frame;
                }
                self.started = None;
            }
            let Some(next) = self.queue.pop_front_if(|next| {
                frame.get_length() == 1
                    || frame.get_length() + PREFIX_LENGTH + next.get_length() <= max_length
            }) else {
                return frame;
            };
            self.queued_lengths[next.get_class_index()] -= next.get_length();
            self.started_deadline = next.get_deadline();
            let ((encoding, length), payload_length) = match next {
                QueuedMessage::Encoded(encoded) => (encoded, None),
                QueuedMessage::Data { message, payload_length, .. } => {
                    (F::encode_message(*message), Some(payload_length))
                }
            };
            counters.record_message(priority, length, payload_length);
            frame.push_bytes(&(length as u32).to_le_bytes());
            self.started = Some((encoding, 0..length));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Reassembler {
    buffer: Vec<u8>,
    /// Bytes that the current message still lacks; 0 between messages.
    missing_length: usize,
}

impl Reassembler {
    pub(crate) fn get_allocated_length(&self) -> usize {
        self.buffer.capacity()
    }

    /// Consumes `stream` up to the end of a message and returns that message if it is complete.
    pub(crate) fn read_message<'a>(
        &mut self,
        stream: &mut &'a [u8],
        limit: usize,
    ) -> Result<Option<Cow<'a, [u8]>>, FrameError> {
        if self.missing_length == 0 {
            let (prefix, rest) = stream.split_first_chunk().ok_or(FrameError::TruncatedPrefix)?;
            let length = u32::from_le_bytes(*prefix) as usize;
            if length > limit {
                return Err(FrameError::MessageTooLong { actual: length, limit });
            }
            *stream = rest;
            if let Some(message) = stream.split_off(..length) {
                return Ok(Some(Cow::Borrowed(message)));
            }
            self.missing_length = length;
        }
        let (part, rest) = stream.split_at(stream.len().min(self.missing_length));
        *stream = rest;
        if self.buffer.capacity() - self.buffer.len() < part.len() {
            let growth = self.buffer.len().max(INITIAL_REASSEMBLY_CAPACITY);
            self.buffer.reserve_exact(growth.min(self.missing_length));
        }
        self.buffer.extend_from_slice(part);
        self.missing_length -= part.len();
        Ok((self.missing_length == 0).then(|| Cow::Owned(std::mem::take(&mut self.buffer))))
    }
}
