//! One accepted connection of a range endpoint, shared by the driver and a worker's HTTP tasks.
//!
//! The driver decides which slice leaves next, as on any connection, but passes only a reference.
//! Encoding, HTTP, TLS and the system calls are the worker's.

use std::{
    collections::VecDeque,
    io::IoSlice,
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use blindcast_protocol::{
    ConnectionId, Input, Message, RequestId, Timestamp,
    range::{RangeMessage, RangeRead},
    transfer::TransferMessage,
};
use blindcast_transport::{MAX_BUFFERED_LENGTH, range::encode_reply};
use bytes::{Buf, Bytes, buf::Chain};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::table::{RangeEvent, RangeInbox};
use crate::clock::get_time;

/// A connection without a request is closed after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// So is one with a response this old, whose slices could otherwise stay in memory for ever.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

struct Stream {
    started_at: Timestamp,
    replies: VecDeque<(TransferMessage, Reservation)>,
    /// Blocks that the driver has not passed yet. A refusal ends them.
    remaining_block_count: u32,
    waker: Option<Waker>,
}

#[derive(Default)]
struct State {
    /// By the driver's own IDs, because the pages of one browser share a connection.
    streams: FxHashMap<RequestId, Stream>,
    last_request: u64,
    used_at: Timestamp,
}

pub(super) struct Link {
    pub(super) connection: ConnectionId,
    state: Mutex<State>,
    window: Arc<Window>,
    /// Notified when the driver has closed the connection.
    pub(super) closure: Notify,
}

/// The bytes that the driver has passed and that the socket has not taken.
struct Window {
    connection: ConnectionId,
    inbox: Arc<RangeInbox>,
    length: AtomicUsize,
}

/// Its length counts in the window until it is dropped.
struct Reservation(Arc<Window>, usize);

impl Drop for Reservation {
    fn drop(&mut self) {
        let Self(window, length) = self;
        let previous = window.length.fetch_sub(*length, Ordering::AcqRel);
        if previous >= MAX_BUFFERED_LENGTH && previous - *length < MAX_BUFFERED_LENGTH {
            window.inbox.push_event(RangeEvent::Writable(window.connection));
        }
    }
}

impl Link {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics while it holds a link's streams")
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.window.length.load(Ordering::Acquire) < MAX_BUFFERED_LENGTH
    }

    pub(super) fn push_reply(&self, reply: TransferMessage) {
        let (request, block_count, length) = match &reply {
            TransferMessage::Data { request, slice } => {
                (*request, slice.blocks.len(), slice.payload.len())
            }
            TransferMessage::Refuse { request, .. } => (*request, u32::MAX, 0),
            _ => return,
        };
        let mut state = self.lock_state();
        let Some(stream) = state.streams.get_mut(&request) else { return };
        stream.remaining_block_count = stream.remaining_block_count.saturating_sub(block_count);
        self.window.length.fetch_add(length, Ordering::AcqRel);
        stream.replies.push_back((reply, Reservation(self.window.clone(), length)));
        let waker = stream.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    fn push_input(&self, input: Input) {
        self.window.inbox.push_event(RangeEvent::Input(input));
    }

    fn push_message(&self, message: impl Into<Message>) {
        self.push_input(Input::Received { connection: self.connection, message: message.into() });
    }
}

/// The worker's end. The node learns that the connection has closed when this is dropped.
pub struct RangeConnection(Arc<Link>);

impl RangeConnection {
    pub(crate) fn new(inbox: Arc<RangeInbox>, remote_ip: IpAddr) -> Self {
        let connection = inbox.allocate_connection();
        let link = Arc::new(Link {
            connection,
            state: Mutex::new(State { used_at: get_time(), ..State::default() }),
            window: Arc::new(Window { connection, inbox, length: AtomicUsize::new(0) }),
            closure: Notify::new(),
        });
        link.window.inbox.push_event(RangeEvent::Accepted(link.clone(), remote_ip));
        Self(link)
    }

    /// Passes `request`, which must be valid, to the node.
    pub fn start_read(&self, mut request: Box<RangeRead>) -> RangeResponse {
        let mut state = self.0.lock_state();
        (state.last_request, state.used_at) = (state.last_request + 1, get_time());
        let id = RequestId(state.last_request);
        let client_request = std::mem::replace(&mut request.read.request, id);
        let stream = Stream {
            started_at: state.used_at,
            replies: VecDeque::new(),
            remaining_block_count: request.read.get_block_count(),
            waker: None,
        };
        state.streams.insert(id, stream);
        drop(state);
        self.0.push_message(RangeMessage::Read(request));
        RangeResponse { link: self.0.clone(), request: id, client_request }
    }

    /// Returns when the socket must be closed: on a timeout, or because the driver has closed it.
    pub async fn wait_for_closure(&self) {
        let get_remaining_time = || {
            let state = self.0.lock_state();
            let oldest = state.streams.values().map(|stream| stream.started_at).min();
            oldest.map_or(state.used_at + IDLE_TIMEOUT, |time| time + RESPONSE_TIMEOUT) - get_time()
        };
        while let remaining = get_remaining_time()
            && !remaining.is_zero()
            && tokio::time::timeout(remaining.min(RESPONSE_TIMEOUT), self.0.closure.notified())
                .await
                .is_err()
        {}
    }
}

impl Drop for RangeConnection {
    fn drop(&mut self) {
        let (connection, reason) = (self.0.connection, "the HTTP connection ended".to_owned());
        self.0.push_input(Input::Closed { connection, reason });
    }
}

/// The body of one response. Dropping it cancels the rest of its read.
pub struct RangeResponse {
    link: Arc<Link>,
    request: RequestId,
    client_request: RequestId,
}

impl RangeResponse {
    /// Applies `action` to the stream once it has a reply or has ended.
    fn poll_stream<R>(
        &self,
        context: &Context<'_>,
        action: impl FnOnce(&mut Stream) -> R,
    ) -> Poll<R> {
        let mut state = self.link.lock_state();
        let stream = state.streams.get_mut(&self.request).expect("a response owns its stream");
        if stream.replies.is_empty() && stream.remaining_block_count > 0 {
            stream.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(action(stream))
    }

    /// Is ready when the first chunk is, so that the headers can share its packet.
    pub fn poll_start(&self, context: &Context<'_>) -> Poll<()> {
        self.poll_stream(context, |_| ())
    }

    pub fn poll_chunk(&self, context: &Context<'_>) -> Poll<Option<RangeChunk>> {
        self.poll_stream(context, |stream| stream.replies.pop_front()).map(|reply| {
            let (mut reply, reservation) = reply?;
            if let TransferMessage::Data { request, .. } | TransferMessage::Refuse { request, .. } =
                &mut reply
            {
                *request = self.client_request;
            }
            let (head, payload) = encode_reply(reply);
            Some(RangeChunk { bytes: head.chain(payload), _reservation: Some(reservation) })
        })
    }

    pub fn is_complete(&self) -> bool {
        let stream = &self.link.lock_state().streams[&self.request];
        stream.replies.is_empty() && stream.remaining_block_count == 0
    }
}

impl Drop for RangeResponse {
    fn drop(&mut self) {
        let stream = self.link.lock_state().streams.remove(&self.request);
        if stream.is_some_and(|stream| stream.remaining_block_count > 0) {
            self.link.push_message(TransferMessage::Cancel { request: self.request });
        }
    }
}

/// One encoded message. The driver passes further slices as these are written and dropped.
pub struct RangeChunk {
    bytes: Chain<Bytes, Bytes>,
    _reservation: Option<Reservation>,
}

impl From<String> for RangeChunk {
    fn from(text: String) -> Self {
        Self { bytes: Bytes::from(text).chain(Bytes::new()), _reservation: None }
    }
}

impl Buf for RangeChunk {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        self.bytes.chunks_vectored(slices)
    }

    fn advance(&mut self, length: usize) {
        self.bytes.advance(length)
    }
}
