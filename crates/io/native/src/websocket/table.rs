//! The WebSocket connections of a node.
//!
//! Each connection has its own waker, so a step polls only the connections that are ready. An accepted connection
//! is read only in its turns, until the node trusts it.

use std::{
    io,
    net::IpAddr,
    sync::{Arc, Mutex},
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use blindcast_protocol::{ConnectionId, Input, Timestamp};
use blindcast_transport::{FairQueue, SharedFrame};
use futures_util::{future::BoxFuture, task::AtomicWaker};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;

use super::{
    client::Client,
    socket::{BoxedSocket, Dialer},
    stream::{FrameStream, Socket},
};
use crate::{
    clock::find_earliest,
    config::DriverConfig,
    context::{ConnectionContext, ConnectionTimers, Outage},
    range::connect_range,
};

/// How long a closing connection may take to send its control messages and its close frame.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Frames read from a trusted connection in one step, so that it cannot delay the others. A router reads
/// fewer, because a frame of directory updates takes it a millisecond.
const MAX_FRAMES_PER_READ: usize = 32;
const MAX_FRAMES_PER_ROUTER_READ: usize = 4;

#[derive(Default)]
struct ReadyConnections {
    connections: Mutex<Vec<ConnectionId>>,
    driver: AtomicWaker,
}

impl ReadyConnections {
    fn lock_connections(&self) -> std::sync::MutexGuard<'_, Vec<ConnectionId>> {
        self.connections
            .lock()
            .expect("no code panics while it holds the list of ready connections")
    }
}

struct ConnectionWaker {
    connection: ConnectionId,
    ready: Arc<ReadyConnections>,
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.ready.lock_connections().push(self.connection);
        self.ready.driver.wake();
    }
}

pub(super) enum State {
    /// With the URL.
    Connecting(String, BoxFuture<'static, io::Result<(BoxedSocket, IpAddr)>>),
    Open(FrameStream),
}

pub(super) struct Connection {
    pub(super) state: State,
    pub(super) client: Option<Client>,
    pub(super) waker: Waker,
    armed_time: Option<Timestamp>,
    close_deadline: Option<Timestamp>,
    /// The multiplexer has no further frames.
    is_sending_finished: bool,
    is_flush_queued: bool,
}

pub(crate) struct WebSockets {
    pub(super) connections: FxHashMap<ConnectionId, Connection>,
    ready: Arc<ReadyConnections>,
    unflushed_connections: Vec<ConnectionId>,
    timers: ConnectionTimers,
    pub(crate) fair_queue: FairQueue,
    dialer: Dialer,
    pub(super) trusted_runtime: Option<Handle>,
    pub(super) next_accepted_connection: ConnectionId,
    local_ips: Vec<IpAddr>,
}

impl WebSockets {
    pub(crate) fn new(config: &DriverConfig) -> io::Result<Self> {
        Ok(Self {
            connections: FxHashMap::default(),
            ready: Arc::default(),
            unflushed_connections: Vec::new(),
            timers: ConnectionTimers::default(),
            fair_queue: FairQueue::default(),
            dialer: Dialer::new(config.trusted_certificates_pem.as_deref())?,
            trusted_runtime: config.trusted_runtime.clone(),
            next_accepted_connection: ConnectionId::FIRST_ACCEPTED,
            local_ips: Vec::new(),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    /// Returns whether the node has accepted a connection.
    pub(crate) fn is_router(&self) -> bool {
        self.next_accepted_connection > ConnectionId::FIRST_ACCEPTED
    }

    pub(crate) fn contains(&self, connection: ConnectionId) -> bool {
        self.connections.contains_key(&connection)
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.timers.get_deadline()
    }

    /// Returns the local addresses of the connections that opened since the last call.
    pub(crate) fn take_local_ips(&mut self) -> Vec<IpAddr> {
        std::mem::take(&mut self.local_ips)
    }

    pub(crate) fn connect(
        &mut self,
        context: &ConnectionContext,
        connection: ConnectionId,
        url: String,
        protocols: Vec<String>,
    ) {
        let handshake = self.dialer.clone().connect(url.clone(), protocols, context.shaper.clone());
        self.insert(connection, None, |_| State::Connecting(url, Box::pin(handshake)));
    }

    /// A range connection's requests and responses pass as frames, so shaping and outages apply.
    pub(crate) fn connect_range(
        &mut self,
        context: &ConnectionContext,
        connection: ConnectionId,
        url: String,
    ) {
        let handshake = connect_range(self.dialer.clone(), url.clone(), context.shaper.clone());
        self.insert(connection, None, |_| State::Connecting(url, Box::pin(handshake)));
    }

    pub(super) fn insert(
        &mut self,
        connection: ConnectionId,
        client: Option<Client>,
        create_state: impl FnOnce(&Waker) -> State,
    ) {
        let waker =
            Waker::from(Arc::new(ConnectionWaker { connection, ready: self.ready.clone() }));
        waker.wake_by_ref();
        let entry = Connection {
            state: create_state(&waker),
            client,
            waker,
            armed_time: None,
            close_deadline: None,
            is_sending_finished: false,
            is_flush_queued: false,
        };
        self.connections.insert(connection, entry);
    }

    /// Drops the connection without a closing handshake.
    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    pub(crate) fn begin_closing(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
    ) {
        let Some(entry) = self.connections.get_mut(&connection) else { return };
        let timeout =
            if matches!(entry.state, State::Open(_)) { CLOSE_TIMEOUT } else { Duration::ZERO };
        entry.client.iter_mut().for_each(Client::discard_inputs);
        entry.close_deadline.get_or_insert(context.now + timeout);
        self.timers.arm(connection, &mut entry.armed_time, entry.close_deadline);
    }

    pub(crate) fn finish_sending(&mut self, connection: ConnectionId) {
        if let Some(entry) = self.connections.get_mut(&connection) {
            entry.is_sending_finished = true;
            self.unflushed_connections.push(connection);
        }
    }

    pub(crate) fn send_frame(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        frame: SharedFrame,
    ) {
        let Some(Connection { state: State::Open(stream), is_flush_queued, .. }) =
            self.connections.get_mut(&connection)
        else {
            return;
        };
        stream.push_frame(context, frame);
        if !stream.has_capacity() {
            context.multiplexer.set_writable(connection, false);
        }
        if !std::mem::replace(is_flush_queued, true) {
            self.unflushed_connections.push(connection);
        }
    }

    pub(crate) fn wake_all(&mut self) {
        self.ready.lock_connections().extend(self.connections.keys());
    }

    /// Polls the connections whose socket is ready or whose timer has expired. Returns whether a trusted one may
    /// have more frames.
    pub(crate) fn receive(
        &mut self,
        task: &mut Context<'_>,
        context: &mut ConnectionContext,
    ) -> bool {
        self.ready.driver.register(task.waker());
        let mut ready_connections = std::mem::take(&mut *self.ready.lock_connections());
        for (time, connection) in self.timers.take_expired(context.now) {
            let armed_time =
                self.connections.get_mut(&connection).map(|entry| &mut entry.armed_time);
            if armed_time.and_then(|armed| armed.take_if(|armed| *armed == time)).is_some() {
                ready_connections.push(connection);
            }
        }
        let frame_count =
            if self.is_router() { MAX_FRAMES_PER_ROUTER_READ } else { MAX_FRAMES_PER_READ };
        let mut has_unread_frames = false;
        for connection in ready_connections {
            if let Some(client) =
                self.connections.get_mut(&connection).and_then(|entry| entry.client.as_mut())
            {
                // The turn also writes.
                client.request_turn(&mut self.fair_queue, connection, context.now);
            } else if self.poll_connection(context, connection, frame_count) {
                self.connections[&connection].waker.wake_by_ref();
                has_unread_frames = true;
            }
        }
        has_unread_frames
    }

    /// Reads and writes. Returns whether the connection is open and may have more frames to read.
    pub(super) fn poll_connection(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        max_frame_count: usize,
    ) -> bool {
        let result = self.read_connection(context, connection, max_frame_count);
        self.write_connection(context, connection);
        result.unwrap_or_else(|error| {
            self.remove(connection);
            context.report_closed(connection, error);
            false
        })
    }

    /// Writes the frames of this step. Returns whether that made room on a connection that was full.
    pub(crate) fn flush(&mut self, context: &mut ConnectionContext) -> bool {
        let mut has_unblocked_connection = false;
        for connection in std::mem::take(&mut self.unflushed_connections) {
            has_unblocked_connection |= self.write_connection(context, connection);
        }
        context.socket_tasks.wake_all();
        has_unblocked_connection
    }

    fn read_connection(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        max_frame_count: usize,
    ) -> io::Result<bool> {
        let Some(entry) = self.connections.get_mut(&connection) else { return Ok(false) };
        let Outage { is_inbound_blocked, is_outbound_blocked } = context.outage;
        if !is_outbound_blocked && entry.close_deadline.is_some_and(|time| time <= context.now) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if is_inbound_blocked {
            return Ok(false);
        }
        let mut task = Context::from_waker(&entry.waker);
        if let State::Connecting(url, handshake) = &mut entry.state
            && !is_outbound_blocked
            // The runtime in whose context a socket is created waits for its events.
            && let _context = self.trusted_runtime.as_ref().map(Handle::enter)
            && let Poll::Ready(result) = handshake.as_mut().poll(&mut task)
        {
            let (socket, local_ip) = result?;
            let socket = Socket::new(socket, self.trusted_runtime.as_ref(), &entry.waker, true);
            entry.state = State::Open(FrameStream::new(socket, context, Some(url)));
            self.local_ips.push(local_ip);
            context.inputs.push_back(Input::Opened { connection });
        }
        match &mut entry.state {
            State::Open(stream) => {
                stream.read_frames(&mut task, context, connection, max_frame_count)
            }
            State::Connecting(..) => Ok(false),
        }
    }

    /// Returns whether the connection was full and now has room.
    fn write_connection(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
    ) -> bool {
        let Some(entry) = self.connections.get_mut(&connection) else { return false };
        let State::Open(stream) = &mut entry.state else { return false };
        entry.is_flush_queued = false;
        let had_capacity = stream.has_capacity();
        let mut task = Context::from_waker(&entry.waker);
        if !context.outage.is_outbound_blocked {
            stream.write_frames(&mut task, context, entry.is_sending_finished);
        }
        let has_capacity = stream.has_capacity();
        context.multiplexer.set_writable(connection, has_capacity);
        let close_deadline = entry.close_deadline.filter(|_| !context.outage.is_outbound_blocked);
        let deadline = find_earliest([stream.get_deadline(context.outage), close_deadline]);
        self.timers.arm(connection, &mut entry.armed_time, deadline);
        has_capacity && !had_capacity
    }
}
