//! Moves a socket's system calls, TLS, WebSocket framing and signature checks from the driver to a task of its own.
//!
//! Both directions buffer little, so that backpressure and send priorities work as on the socket.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker, ready},
};

use blindcast_transport::MAX_FRAME_LENGTH;
use bytes::Bytes;
use futures_util::{Sink, Stream};

use super::{signatures::cache_signatures, socket::BoxedSocket};

/// Bytes of received frames at which reading pauses. Each frame counts as the minimum at least.
const MAX_INBOUND_LENGTH: usize = 3 * MAX_FRAME_LENGTH;
const MIN_COUNTED_LENGTH: usize = 1024;

/// A flush waits for the socket from this many unsent bytes on. Shorter ones cost no wake-up.
const MIN_AWAITED_LENGTH: usize = MAX_FRAME_LENGTH;

type Item = io::Result<Option<Bytes>>;

#[derive(Default)]
struct Exchange {
    inbound: VecDeque<Item>,
    inbound_length: usize,
    has_read_ended: bool,
    outbound: VecDeque<Bytes>,
    /// Bytes in `outbound` and in the socket's write buffer.
    unsent_length: usize,
    is_close_requested: bool,
    /// Set once the close frame is sent or a write has failed.
    write_end: Option<Result<(), io::ErrorKind>>,
    is_dropped: bool,
    /// Each is set while its owner waits. The driver reads and writes with one waker.
    read_waker: Option<Waker>,
    write_waker: Option<Waker>,
    task_waker: Option<Waker>,
}

#[derive(Clone, Default)]
struct SharedExchange(Arc<Mutex<Exchange>>);

impl SharedExchange {
    fn lock(&self) -> MutexGuard<'_, Exchange> {
        self.0.lock().expect("no code panics while it holds a socket's buffers")
    }
}

fn wake_waiter(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

fn count_length(item: &Item) -> usize {
    item.iter().flatten().map(Bytes::len).fold(MIN_COUNTED_LENGTH, usize::max)
}

/// The task of an offloaded socket.
pub(super) struct Offload(Arc<Mutex<Option<SocketTask>>>);

impl Offload {
    /// Moves `socket` to a task that ends when its replacement is dropped.
    pub(super) fn start(socket: &mut BoxedSocket, runtime: &tokio::runtime::Handle) -> Self {
        let shared = SharedExchange::default();
        let socket = std::mem::replace(socket, Box::pin(DriverEnd(shared.clone())));
        let task = Arc::new(Mutex::new(Some(SocketTask { socket, shared, unflushed_length: 0 })));
        let offload = Self(task.clone());
        runtime.spawn(poll_fn(move |context| {
            let mut task = task.lock().expect("a socket's task does not panic");
            let result = task.as_mut().map_or(Poll::Ready(()), |task| task.poll(context));
            result.map(|()| *task = None)
        }));
        offload
    }

    /// Returns the socket, unless frames are buffered or it has ended.
    pub(super) fn reclaim_socket(self) -> Option<BoxedSocket> {
        let is_idle = |task: &mut SocketTask| {
            let exchange = task.shared.lock();
            exchange.inbound.is_empty()
                && exchange.unsent_length == 0
                && !(exchange.has_read_ended || exchange.write_end.is_some())
        };
        Some(self.0.lock().ok()?.take_if(is_idle)?.socket)
    }
}

struct SocketTask {
    socket: BoxedSocket,
    shared: SharedExchange,
    /// Bytes in the socket's write buffer.
    unflushed_length: usize,
}

impl SocketTask {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut exchange = self.shared.lock();
        exchange.task_waker = Some(context.waker().clone());
        let (is_dropped, is_writing) = (exchange.is_dropped, exchange.write_end.is_none());
        drop(exchange);
        if is_writing && let Poll::Ready(result) = self.poll_write(context) {
            let mut exchange = self.shared.lock();
            exchange.write_end = Some(result.map_err(|error| error.kind()));
            wake_waiter(&mut exchange.write_waker);
        }
        if is_dropped {
            return Poll::Ready(());
        }
        self.read_frames(context);
        Poll::Pending
    }

    /// Is ready once nothing more can be written.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.as_mut().poll_ready(context))?;
            let mut exchange = self.shared.lock();
            let (frame, is_closing) = (exchange.outbound.pop_front(), exchange.is_close_requested);
            drop(exchange);
            if let Some(frame) = frame {
                self.unflushed_length += frame.len();
                self.socket.as_mut().start_send(frame)?;
            } else if self.unflushed_length > 0 {
                ready!(self.socket.as_mut().poll_flush(context))?;
                let mut exchange = self.shared.lock();
                exchange.unsent_length -= std::mem::take(&mut self.unflushed_length);
                wake_waiter(&mut exchange.write_waker);
            } else if is_closing {
                return self.socket.as_mut().poll_close(context);
            } else {
                return Poll::Pending;
            }
        }
    }

    fn read_frames(&mut self, context: &mut Context<'_>) {
        let has_capacity = |exchange: &Exchange| {
            !exchange.has_read_ended && exchange.inbound_length < MAX_INBOUND_LENGTH
        };
        while has_capacity(&self.shared.lock())
            && let Poll::Ready(item) = self.socket.as_mut().poll_next(context)
        {
            if let Some(Ok(Some(frame))) = &item {
                cache_signatures(frame);
            }
            let mut exchange = self.shared.lock();
            exchange.has_read_ended = !matches!(item, Some(Ok(_)));
            exchange.inbound_length += item.as_ref().map_or(0, count_length);
            exchange.inbound.extend(item);
            let mut waker = exchange.read_waker.take();
            drop(exchange);
            wake_waiter(&mut waker);
        }
    }
}

struct DriverEnd(SharedExchange);

impl DriverEnd {
    /// Lets the task write, and waits until `is_done` or the end of writing.
    fn poll_writer(
        &self,
        context: &Context<'_>,
        is_done: impl Fn(&Exchange) -> bool,
    ) -> Poll<io::Result<()>> {
        let mut exchange = self.0.lock();
        let result = match exchange.write_end {
            Some(result) => return Poll::Ready(result.map_err(io::Error::from)),
            None if is_done(&exchange) => Poll::Ready(Ok(())),
            None => {
                exchange.write_waker = Some(context.waker().clone());
                Poll::Pending
            }
        };
        let mut waker = exchange.task_waker.take();
        drop(exchange);
        wake_waiter(&mut waker);
        result
    }
}

impl Stream for DriverEnd {
    type Item = Item;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Item>> {
        let mut exchange = self.0.lock();
        let Some(item) = exchange.inbound.pop_front() else {
            exchange.read_waker = Some(context.waker().clone());
            return if exchange.has_read_ended { Poll::Ready(None) } else { Poll::Pending };
        };
        if exchange.inbound_length >= MAX_INBOUND_LENGTH {
            wake_waiter(&mut exchange.task_waker);
        }
        exchange.inbound_length -= count_length(&item);
        Poll::Ready(Some(item))
    }
}

impl Sink<Bytes> for DriverEnd {
    type Error = io::Error;

    /// The driver bounds what it sends between two flushes.
    fn poll_ready(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn start_send(self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        let mut exchange = self.0.lock();
        exchange.unsent_length += frame.len();
        exchange.outbound.push_back(frame);
        Ok(())
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_writer(context, |exchange| exchange.unsent_length < MIN_AWAITED_LENGTH)
    }

    fn poll_close(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().is_close_requested = true;
        self.poll_writer(context, |_| false)
    }
}

impl Drop for DriverEnd {
    fn drop(&mut self) {
        let mut exchange = self.0.lock();
        exchange.is_dropped = true;
        wake_waiter(&mut exchange.task_waker);
    }
}
