//! One open WebSocket, optionally behind the shaper's TCP model.

use std::{
    collections::VecDeque,
    io,
    task::{Context, Poll, Waker, ready},
};

use blindcast_protocol::{ConnectionId, Timestamp};
use blindcast_transport::{
    Frame, SharedFrame,
    shaping::{Direction, StreamShaper},
};
use bytes::Bytes;
use tokio::runtime::Handle;

use super::{
    batch::WriteBatch,
    offload::{OffloadedSocket, PendingTasks},
    socket::BoxedSocket,
};
use crate::{
    clock::find_earliest,
    context::{ConnectionContext, Outage},
};

pub(super) enum Socket {
    /// With the frames that it has not taken yet.
    Local(BoxedSocket, VecDeque<SharedFrame>),
    Offloaded(OffloadedSocket),
}

impl Socket {
    /// Offloads `socket` if there is a `runtime`. Its task wakes the driver with `waker`.
    pub(super) fn new(
        socket: BoxedSocket,
        runtime: Option<&Handle>,
        waker: &Waker,
        is_trusted: bool,
    ) -> Self {
        match runtime {
            Some(runtime) => {
                Self::Offloaded(OffloadedSocket::start(socket, runtime, waker.clone(), is_trusted))
            }
            None => Self::Local(socket, VecDeque::new()),
        }
    }

    fn poll_frame(
        &mut self,
        task: &mut Context<'_>,
        tasks: &mut PendingTasks,
    ) -> Poll<Option<io::Result<Option<Bytes>>>> {
        match self {
            Self::Local(socket, _) => socket.as_mut().poll_next(task),
            Self::Offloaded(socket) => socket.poll_frame(tasks),
        }
    }

    fn push_frame(&mut self, frame: SharedFrame) {
        match self {
            Self::Local(_, outbound) => outbound.push_back(frame),
            Self::Offloaded(socket) => socket.push_frame(frame),
        }
    }

    fn poll_flush(
        &mut self,
        task: &mut Context<'_>,
        tasks: &mut PendingTasks,
    ) -> Poll<io::Result<()>> {
        let (socket, outbound) = match self {
            Self::Local(socket, outbound) => (socket, outbound),
            Self::Offloaded(socket) => return socket.poll_flush(tasks),
        };
        while !outbound.is_empty() {
            ready!(socket.as_mut().poll_ready(task))?;
            let frame = outbound.pop_front().expect("the queue is not empty");
            socket.as_mut().start_send(frame.into_vec().into())?;
        }
        socket.as_mut().poll_flush(task)
    }

    fn poll_close(
        &mut self,
        task: &mut Context<'_>,
        tasks: &mut PendingTasks,
    ) -> Poll<io::Result<()>> {
        match self {
            Self::Local(socket, _) => socket.as_mut().poll_close(task),
            Self::Offloaded(socket) => socket.poll_close(tasks),
        }
    }
}

pub(super) struct FrameStream {
    socket: Socket,
    /// Bytes that were pushed to `socket` since its last complete flush.
    unflushed_length: usize,
    batch: WriteBatch,
    is_blocked: bool,
    /// A sink must not be polled after an error.
    has_write_failed: bool,
    uplink: Option<Box<dyn StreamShaper>>,
    downlink: Option<Box<dyn StreamShaper>>,
    /// Why the socket ended. It is reported after the frames that the model still delays.
    end_reason: Option<io::Error>,
}

impl FrameStream {
    /// `url` is `None` for an accepted socket.
    pub(super) fn new(socket: Socket, context: &ConnectionContext, url: Option<&str>) -> Self {
        let open_stream = |direction| context.shaper.as_ref()?.open_stream(url, direction);
        Self {
            socket,
            unflushed_length: 0,
            batch: WriteBatch::default(),
            is_blocked: false,
            has_write_failed: false,
            uplink: open_stream(Direction::Uplink),
            downlink: open_stream(Direction::Downlink),
            end_reason: None,
        }
    }

    pub(super) fn move_to_trusted_runtime(&mut self, runtime: &Handle) {
        if let Socket::Offloaded(socket) = &mut self.socket {
            socket.move_to_trusted_runtime(runtime);
        }
    }

    pub(super) fn has_capacity(&self) -> bool {
        !self.is_blocked
            && self.unflushed_length < self.batch.get_max_length()
            && has_flow_capacity(&self.uplink)
    }

    pub(super) fn push_frame(&mut self, context: &mut ConnectionContext, frame: SharedFrame) {
        if let Some(flow) = &mut self.uplink {
            flow.push_frame(context.now, frame.into_vec().into());
        } else {
            self.unflushed_length += frame.get_length();
            self.socket.push_frame(frame);
        }
    }

    /// Writes the frames that are due, then the close frame if `is_last` and nothing is left.
    pub(super) fn write_frames(
        &mut self,
        task: &mut Context<'_>,
        context: &mut ConnectionContext,
        is_last: bool,
    ) {
        while let Some(frame) = pop_due_frame(&mut self.uplink, context)
            .or_else(|| self.downlink.as_mut().filter(|_| !is_last)?.poll_feedback())
        {
            self.unflushed_length += frame.len();
            self.socket.push_frame(Vec::from(frame).into());
        }
        let is_last = is_last && self.uplink.as_ref().is_none_or(|flow| flow.is_empty());
        // After a write error, the read side delivers what did arrive and then reports the end.
        if !self.has_write_failed {
            let length = self.unflushed_length;
            let result = self.poll_write(task, &mut context.socket_tasks, is_last);
            self.has_write_failed = matches!(result, Poll::Ready(Err(_)));
            self.is_blocked = result.is_pending() || self.has_write_failed;
            self.batch.record_flush(context.now, length, self.is_blocked);
        }
    }

    fn poll_write(
        &mut self,
        task: &mut Context<'_>,
        tasks: &mut PendingTasks,
        is_last: bool,
    ) -> Poll<io::Result<()>> {
        if self.unflushed_length > 0 {
            ready!(self.socket.poll_flush(task, tasks))?;
            self.unflushed_length = 0;
        }
        if is_last { self.socket.poll_close(task, tasks) } else { Poll::Ready(Ok(())) }
    }

    /// Passes up to `max_count` received frames to the multiplexer, and returns whether more may
    /// be ready. An error means that the connection has ended.
    pub(super) fn read_frames(
        &mut self,
        task: &mut Context<'_>,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        max_count: usize,
    ) -> io::Result<bool> {
        while let Some(frame) = pop_due_frame(&mut self.downlink, context) {
            context.receive_frame(connection, &frame);
        }
        let mut frame_count = 0;
        while self.end_reason.is_none() && has_flow_capacity(&self.downlink) {
            if frame_count == max_count {
                return Ok(true);
            }
            frame_count += 1;
            let Poll::Ready(item) = self.socket.poll_frame(task, &mut context.socket_tasks) else {
                break;
            };
            let item = item.unwrap_or_else(|| Err(io::Error::other("closed by the remote node")));
            match (item, &mut self.downlink) {
                (Ok(Some(frame)), _)
                    if self.uplink.as_mut().is_some_and(|flow| flow.handle_feedback(&frame)) => {}
                (Ok(Some(frame)), Some(flow)) => flow.push_frame(context.now, frame),
                (Ok(Some(frame)), ..) => context.receive_frame(connection, &frame),
                (Ok(None), ..) => {}
                (Err(error), ..) => self.end_reason = Some(error),
            }
        }
        let is_drained = self.downlink.as_ref().is_none_or(|flow| flow.is_empty());
        self.end_reason.take_if(|_| is_drained).map_or(Ok(false), Err)
    }

    pub(super) fn get_deadline(&self, outage: Outage) -> Option<Timestamp> {
        let uplink = self.uplink.as_ref().filter(|_| !outage.is_outbound_blocked);
        let downlink = self.downlink.as_ref().filter(|_| !outage.is_inbound_blocked);
        find_earliest([uplink, downlink].map(|flow| flow?.get_deadline()))
    }
}

fn has_flow_capacity(flow: &Option<Box<dyn StreamShaper>>) -> bool {
    flow.as_ref().is_none_or(|flow| flow.has_capacity())
}

fn pop_due_frame(
    flow: &mut Option<Box<dyn StreamShaper>>,
    context: &mut ConnectionContext,
) -> Option<Bytes> {
    flow.as_mut()?.pop_frame(context.now)
}
