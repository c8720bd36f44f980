//! Moves a socket's system calls, TLS, WebSocket framing, payload copies and signature checks from the driver to a
//! task of its own.
//!
//! Both directions buffer little, so that backpressure and send priorities work as on the socket.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker, ready},
};

use blindcast_transport::{Frame, MAX_FRAME_LENGTH, SharedFrame};
use bytes::Bytes;
use tokio::runtime::Handle;

use super::{signatures::cache_signatures, socket::BoxedSocket};

/// Bytes of received frames at which reading pauses. Each frame counts as the minimum at least.
const MAX_INBOUND_LENGTH: usize = 3 * MAX_FRAME_LENGTH;
const MIN_COUNTED_LENGTH: usize = 1024;

/// A flush waits for the socket from this many unsent bytes on. Shorter ones cost no wake-up.
const MIN_AWAITED_LENGTH: usize = MAX_FRAME_LENGTH;

type Item = io::Result<Option<Bytes>>;

/// The socket tasks that a step has given work.
#[derive(Default)]
pub(crate) struct PendingTasks {
    pub(super) client_runtime: Option<Handle>,
    client_wakers: Vec<Waker>,
    trusted_wakers: Vec<Waker>,
}

impl PendingTasks {
    fn add_task(&mut self, exchange: &mut Exchange) {
        let wakers =
            if exchange.is_trusted { &mut self.trusted_wakers } else { &mut self.client_wakers };
        wakers.extend(exchange.task_waker.take());
    }

    /// Waking a task from another thread takes a lock and often a system call, so one worker wakes the clients' tasks.
    pub(super) fn wake_all(&mut self) {
        if let (Some(runtime), 2..) = (&self.client_runtime, self.client_wakers.len()) {
            let wakers = Vec::from_iter(self.client_wakers.drain(..));
            runtime.spawn(async move { wakers.into_iter().for_each(Waker::wake) });
        }
        self.trusted_wakers.drain(..).chain(self.client_wakers.drain(..)).for_each(Waker::wake);
    }
}

#[derive(Default)]
struct Exchange {
    inbound: VecDeque<Item>,
    inbound_length: usize,
    has_read_ended: bool,
    outbound: VecDeque<SharedFrame>,
    /// Bytes in `outbound` and in the socket's write buffer.
    unsent_length: usize,
    is_close_requested: bool,
    /// Set once the close frame is sent or a write has failed.
    write_end: Option<Result<(), io::ErrorKind>>,
    is_dropped: bool,
    is_trusted: bool,
    is_reader_waiting: bool,
    is_writer_waiting: bool,
    /// Set while the task waits.
    task_waker: Option<Waker>,
}

#[derive(Clone, Default)]
struct SharedExchange(Arc<Mutex<Exchange>>);

impl SharedExchange {
    fn lock(&self) -> MutexGuard<'_, Exchange> {
        self.0.lock().expect("no code panics while it holds a socket's buffers")
    }
}

fn count_length(item: &Item) -> usize {
    item.iter().flatten().map(Bytes::len).fold(MIN_COUNTED_LENGTH, usize::max)
}

/// The driver's end. The task ends when it is dropped.
pub(super) struct OffloadedSocket {
    shared: SharedExchange,
    task: Arc<Mutex<Option<SocketTask>>>,
}

impl OffloadedSocket {
    /// The task wakes `driver` when a read or a flush that was pending can continue.
    pub(super) fn start(
        socket: BoxedSocket,
        runtime: &Handle,
        driver: Waker,
        is_trusted: bool,
    ) -> Self {
        let shared = SharedExchange::default();
        shared.lock().is_trusted = is_trusted;
        let task = SocketTask {
            socket,
            shared: shared.clone(),
            driver,
            unflushed_length: 0,
            is_message_unflushed: false,
        };
        Self { shared, task: spawn_task(Some(task), runtime) }
    }

    /// Moves the task to `runtime`, with its buffered frames.
    pub(super) fn move_to_trusted_runtime(&mut self, runtime: &Handle) {
        let task = self.task.lock().expect("a socket's task does not panic").take();
        let mut exchange = self.shared.lock();
        exchange.is_trusted = true;
        exchange.task_waker.take().into_iter().for_each(Waker::wake);
        drop(exchange);
        self.task = spawn_task(task, runtime);
    }

    pub(super) fn poll_frame(&self, tasks: &mut PendingTasks) -> Poll<Option<Item>> {
        let mut exchange = self.shared.lock();
        let Some(item) = exchange.inbound.pop_front() else {
            exchange.is_reader_waiting = true;
            return if exchange.has_read_ended { Poll::Ready(None) } else { Poll::Pending };
        };
        if exchange.inbound_length >= MAX_INBOUND_LENGTH {
            tasks.add_task(&mut exchange);
        }
        exchange.inbound_length -= count_length(&item);
        Poll::Ready(Some(item))
    }

    /// The caller bounds what it pushes between two flushes.
    pub(super) fn push_frame(&self, frame: SharedFrame) {
        let mut exchange = self.shared.lock();
        exchange.unsent_length += frame.get_length();
        exchange.outbound.push_back(frame);
    }

    pub(super) fn poll_flush(&self, tasks: &mut PendingTasks) -> Poll<io::Result<()>> {
        self.poll_writer(tasks, |exchange| exchange.unsent_length < MIN_AWAITED_LENGTH)
    }

    pub(super) fn poll_close(&self, tasks: &mut PendingTasks) -> Poll<io::Result<()>> {
        self.shared.lock().is_close_requested = true;
        self.poll_writer(tasks, |_| false)
    }

    /// Lets the task write, and waits until `is_done` or the end of writing.
    fn poll_writer(
        &self,
        tasks: &mut PendingTasks,
        is_done: impl Fn(&Exchange) -> bool,
    ) -> Poll<io::Result<()>> {
        let mut exchange = self.shared.lock();
        if let Some(result) = exchange.write_end {
            return Poll::Ready(result.map_err(io::Error::from));
        }
        tasks.add_task(&mut exchange);
        exchange.is_writer_waiting = !is_done(&exchange);
        if exchange.is_writer_waiting { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl Drop for OffloadedSocket {
    fn drop(&mut self) {
        let mut exchange = self.shared.lock();
        exchange.is_dropped = true;
        exchange.task_waker.take().into_iter().for_each(Waker::wake);
    }
}

/// The task ends when the returned option is emptied.
fn spawn_task(task: Option<SocketTask>, runtime: &Handle) -> Arc<Mutex<Option<SocketTask>>> {
    let task = Arc::new(Mutex::new(task));
    let polled_task = task.clone();
    runtime.spawn(poll_fn(move |context| {
        let mut task = polled_task.lock().expect("a socket's task does not panic");
        let result = task.as_mut().map_or(Poll::Ready(()), |task| task.poll(context));
        result.map(|()| *task = None)
    }));
    task
}

struct SocketTask {
    socket: BoxedSocket,
    shared: SharedExchange,
    driver: Waker,
    /// Bytes in the socket's write buffer.
    unflushed_length: usize,
    /// That buffer ends with a short frame, which completes a message.
    is_message_unflushed: bool,
}

impl SocketTask {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut exchange = self.shared.lock();
        exchange.task_waker = Some(context.waker().clone());
        let Exchange { is_dropped, is_trusted, .. } = *exchange;
        let is_writing = exchange.write_end.is_none();
        drop(exchange);
        if is_writing && let Poll::Ready(result) = self.poll_write(context) {
            self.update_exchange(|exchange| {
                exchange.write_end = Some(result.map_err(|error| error.kind()));
                std::mem::take(&mut exchange.is_writer_waiting)
            });
        }
        if is_dropped {
            return Poll::Ready(());
        }
        self.read_frames(context, is_trusted);
        Poll::Pending
    }

    /// Wakes the driver, outside the lock, if `update` returns true.
    fn update_exchange(&self, update: impl FnOnce(&mut Exchange) -> bool) {
        let is_driver_waiting = update(&mut self.shared.lock());
        if is_driver_waiting {
            self.driver.wake_by_ref();
        }
    }

    /// Is ready once nothing more can be written.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.as_mut().poll_ready(context))?;
            let mut exchange = self.shared.lock();
            // A receiver decrypts only whole TLS records. In one with the next slice, a slice's last bytes
            // would wait for 16 KB, which is 90 ms of a slow link (journal/browser-seek-phases.md).
            let is_long = |frame: &SharedFrame| frame.get_length() > MAX_FRAME_LENGTH / 2;
            if self.is_message_unflushed
                && !exchange.is_trusted
                && exchange.outbound.front().is_some_and(is_long)
            {
                drop(exchange);
                ready!(self.socket.as_mut().poll_flush(context))?;
                self.is_message_unflushed = false;
                continue;
            }
            let (frame, is_closing) = (exchange.outbound.pop_front(), exchange.is_close_requested);
            drop(exchange);
            if let Some(frame) = frame {
                self.unflushed_length += frame.get_length();
                self.is_message_unflushed = frame.get_length() < MAX_FRAME_LENGTH;
                self.socket.as_mut().start_send(frame.into_vec().into())?;
            } else if self.unflushed_length > 0 {
                ready!(self.socket.as_mut().poll_flush(context))?;
                self.is_message_unflushed = false;
                let length = std::mem::take(&mut self.unflushed_length);
                self.update_exchange(|exchange| {
                    exchange.unsent_length -= length;
                    std::mem::take(&mut exchange.is_writer_waiting)
                });
            } else if is_closing {
                return self.socket.as_mut().poll_close(context);
            } else {
                return Poll::Pending;
            }
        }
    }

    fn read_frames(&mut self, context: &mut Context<'_>, is_trusted: bool) {
        let has_capacity = |exchange: &Exchange| {
            !exchange.has_read_ended && exchange.inbound_length < MAX_INBOUND_LENGTH
        };
        while has_capacity(&self.shared.lock())
            && let Poll::Ready(item) = self.socket.as_mut().poll_next(context)
        {
            if !is_trusted && let Some(Ok(Some(frame))) = &item {
                cache_signatures(frame);
            }
            self.update_exchange(|exchange| {
                exchange.has_read_ended = !matches!(item, Some(Ok(_)));
                exchange.inbound_length += item.as_ref().map_or(0, count_length);
                exchange.inbound.extend(item);
                std::mem::take(&mut exchange.is_reader_waiting)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use futures_util::{Sink, Stream};

    use super::*;

    /// Records the lengths of the frames in each flush.
    struct RecordingSocket {
        unflushed: Vec<usize>,
        flushes: Arc<Mutex<Vec<Vec<usize>>>>,
    }

    impl Stream for RecordingSocket {
        type Item = Item;

        fn poll_next(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<Item>> {
            Poll::Pending
        }
    }

    impl Sink<Bytes> for RecordingSocket {
        type Error = io::Error;

        fn poll_ready(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
            self.unflushed.push(frame.len());
            Ok(())
        }

        fn poll_flush(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            let lengths = std::mem::take(&mut self.unflushed);
            self.flushes.lock().unwrap().push(lengths);
            Poll::Ready(Ok(()))
        }

        fn poll_close(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
            self.poll_flush(context)
        }
    }

    #[test]
    fn end_of_a_message_is_flushed_before_a_long_frame() {
        let expected = [vec![MAX_FRAME_LENGTH, 250, 10], vec![MAX_FRAME_LENGTH, 250]];
        let (flushes, shared) = (Arc::default(), SharedExchange::default());
        let socket = RecordingSocket { unflushed: Vec::new(), flushes: Arc::clone(&flushes) };
        let lengths = expected.concat();
        shared.lock().unsent_length = lengths.iter().sum();
        shared.lock().outbound.extend(lengths.iter().map(|length| vec![0; *length].into()));
        let mut task = SocketTask {
            socket: Box::pin(socket),
            shared: shared.clone(),
            driver: Waker::noop().clone(),
            unflushed_length: 0,
            is_message_unflushed: false,
        };
        assert!(task.poll_write(&mut Context::from_waker(Waker::noop())).is_pending());
        assert_eq!(*flushes.lock().unwrap(), expected);
        assert_eq!(shared.lock().unsent_length, 0);
    }
}
