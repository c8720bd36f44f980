//! The WebSocket links of a node.
//!
//! Each link has its own waker, so a step polls only the links that are ready. An accepted link
//! is read only in its turns, until the node trusts it.

mod accepted;
mod offload;
mod socket;
mod stream;
mod turns;

use std::{
    io,
    net::IpAddr,
    sync::{Arc, Mutex},
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

pub(crate) use accepted::AcceptedSocket;
use blindcast_protocol::{Input, LinkId, Timestamp};
use futures_util::{future::BoxFuture, task::AtomicWaker};
use rustc_hash::FxHashMap;
pub(crate) use socket::{BoxedSocket, upgrade_request};
pub use socket::{bind_listener, select_congestion_control, wait_for_shaped_path};

use self::{accepted::Client, socket::Dialer, stream::FrameStream, turns::Turns};
use crate::{
    clock::find_earliest,
    context::{LinkContext, LinkTimers, Outage},
};

/// How long a closing link may take to send its control messages and its close frame.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Frames read from a trusted link in one step, so that it cannot delay the others. A router reads
/// fewer, because a frame of directory updates takes it a millisecond.
const MAX_FRAMES_PER_READ: usize = 32;
const MAX_FRAMES_PER_ROUTER_READ: usize = 4;

#[derive(Default)]
struct ReadyLinks {
    links: Mutex<Vec<LinkId>>,
    driver: AtomicWaker,
}

impl ReadyLinks {
    fn lock_links(&self) -> std::sync::MutexGuard<'_, Vec<LinkId>> {
        self.links.lock().expect("no code panics while it holds the list of ready links")
    }
}

struct LinkWaker {
    link: LinkId,
    ready: Arc<ReadyLinks>,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.ready.lock_links().push(self.link);
        self.ready.driver.wake();
    }
}

enum State {
    /// With the URL.
    Connecting(String, BoxFuture<'static, io::Result<(BoxedSocket, IpAddr)>>),
    Open(FrameStream),
}

struct Link {
    state: State,
    client: Option<Client>,
    waker: Waker,
    armed_time: Option<Timestamp>,
    close_deadline: Option<Timestamp>,
    /// The multiplexer has no further frames.
    is_sending_finished: bool,
    is_flush_queued: bool,
}

pub(crate) struct WebSockets {
    links: FxHashMap<LinkId, Link>,
    ready: Arc<ReadyLinks>,
    unflushed_links: Vec<LinkId>,
    timers: LinkTimers,
    turns: Turns,
    dialer: Dialer,
    next_accepted_link: LinkId,
    local_ips: Vec<IpAddr>,
}

impl WebSockets {
    pub(crate) fn new(trusted_certificates_pem: Option<&[u8]>) -> io::Result<Self> {
        Ok(Self {
            links: FxHashMap::default(),
            ready: Arc::default(),
            unflushed_links: Vec::new(),
            timers: LinkTimers::default(),
            turns: Turns::default(),
            dialer: Dialer::new(trusted_certificates_pem)?,
            next_accepted_link: LinkId::FIRST_ACCEPTED,
            local_ips: Vec::new(),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    /// Returns whether the node has accepted a link.
    pub(crate) fn is_router(&self) -> bool {
        self.next_accepted_link > LinkId::FIRST_ACCEPTED
    }

    pub(crate) fn contains(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.timers.get_deadline()
    }

    /// Returns the local addresses of the connections that opened since the last call.
    pub(crate) fn take_local_ips(&mut self) -> Vec<IpAddr> {
        std::mem::take(&mut self.local_ips)
    }

    pub(crate) fn connect(&mut self, context: &LinkContext, link: LinkId, url: String) {
        let connection = self.dialer.clone().connect(url.clone(), context.shaper.clone());
        self.insert(link, State::Connecting(url, Box::pin(connection)), None);
    }

    fn insert(&mut self, link: LinkId, state: State, client: Option<Client>) {
        let waker = Waker::from(Arc::new(LinkWaker { link, ready: self.ready.clone() }));
        waker.wake_by_ref();
        let entry = Link {
            state,
            client,
            waker,
            armed_time: None,
            close_deadline: None,
            is_sending_finished: false,
            is_flush_queued: false,
        };
        self.links.insert(link, entry);
    }

    /// Drops the connection without a closing handshake.
    pub(crate) fn remove(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(crate) fn begin_closing(&mut self, context: &mut LinkContext, link: LinkId) {
        let Some(entry) = self.links.get_mut(&link) else { return };
        let timeout =
            if matches!(entry.state, State::Open(_)) { CLOSE_TIMEOUT } else { Duration::ZERO };
        entry.client.iter_mut().for_each(Client::discard_inputs);
        entry.close_deadline.get_or_insert(context.now + timeout);
        self.timers.arm(link, &mut entry.armed_time, entry.close_deadline);
    }

    pub(crate) fn finish_sending(&mut self, link: LinkId) {
        if let Some(entry) = self.links.get_mut(&link) {
            entry.is_sending_finished = true;
            self.unflushed_links.push(link);
        }
    }

    pub(crate) fn send_frame(&mut self, context: &mut LinkContext, link: LinkId, frame: Vec<u8>) {
        let Some(Link { state: State::Open(stream), is_flush_queued, .. }) =
            self.links.get_mut(&link)
        else {
            return;
        };
        stream.push_frame(context, frame.into());
        if !stream.has_capacity() {
            context.multiplexer.set_writable(link, false);
        }
        if !std::mem::replace(is_flush_queued, true) {
            self.unflushed_links.push(link);
        }
    }

    pub(crate) fn wake_all(&mut self) {
        self.ready.lock_links().extend(self.links.keys());
    }

    /// Polls the links whose socket is ready or whose timer has expired.
    pub(crate) fn receive(&mut self, task: &mut Context<'_>, context: &mut LinkContext) {
        self.ready.driver.register(task.waker());
        let mut ready_links = std::mem::take(&mut *self.ready.lock_links());
        for (time, link) in self.timers.take_expired(context.now) {
            let armed_time = self.links.get_mut(&link).map(|entry| &mut entry.armed_time);
            if armed_time.and_then(|armed| armed.take_if(|armed| *armed == time)).is_some() {
                ready_links.push(link);
            }
        }
        let frame_count =
            if self.is_router() { MAX_FRAMES_PER_ROUTER_READ } else { MAX_FRAMES_PER_READ };
        for link in ready_links {
            if let Some(client) = self.links.get_mut(&link).and_then(|entry| entry.client.as_mut())
            {
                // The turn also writes.
                client.request_turn(&mut self.turns, link);
            } else if self.poll_link(context, link, frame_count) {
                self.links[&link].waker.wake_by_ref();
            }
        }
    }

    /// Reads and writes. Returns whether the link is open and may have more frames to read.
    fn poll_link(
        &mut self,
        context: &mut LinkContext,
        link: LinkId,
        max_frame_count: usize,
    ) -> bool {
        let result = self.read_link(context, link, max_frame_count);
        self.write_link(context, link);
        result.unwrap_or_else(|error| {
            self.remove(link);
            context.report_closed(link, error);
            false
        })
    }

    /// Writes the frames of this step. Returns whether that made room on a link that was full.
    pub(crate) fn flush(&mut self, context: &mut LinkContext) -> bool {
        let mut has_unblocked_link = false;
        for link in std::mem::take(&mut self.unflushed_links) {
            has_unblocked_link |= self.write_link(context, link);
        }
        has_unblocked_link
    }

    fn read_link(
        &mut self,
        context: &mut LinkContext,
        link: LinkId,
        max_frame_count: usize,
    ) -> io::Result<bool> {
        let Some(entry) = self.links.get_mut(&link) else { return Ok(false) };
        let Outage { is_inbound_blocked, is_outbound_blocked } = context.outage;
        if !is_outbound_blocked && entry.close_deadline.is_some_and(|time| time <= context.now) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if is_inbound_blocked {
            return Ok(false);
        }
        let mut task = Context::from_waker(&entry.waker);
        if let State::Connecting(url, connection) = &mut entry.state
            && !is_outbound_blocked
            && let Poll::Ready(result) = connection.as_mut().poll(&mut task)
        {
            let (socket, local_ip) = result?;
            entry.state = State::Open(FrameStream::new(socket, context, Some(url)));
            self.local_ips.push(local_ip);
            context.inputs.push_back(Input::Opened { link });
        }
        match &mut entry.state {
            State::Open(stream) => stream.read_frames(&mut task, context, link, max_frame_count),
            State::Connecting(..) => Ok(false),
        }
    }

    /// Returns whether the link was full and now has room.
    fn write_link(&mut self, context: &mut LinkContext, link: LinkId) -> bool {
        let Some(entry) = self.links.get_mut(&link) else { return false };
        let State::Open(stream) = &mut entry.state else { return false };
        entry.is_flush_queued = false;
        let had_capacity = stream.has_capacity();
        let mut task = Context::from_waker(&entry.waker);
        if !context.outage.is_outbound_blocked {
            stream.write_frames(&mut task, context, entry.is_sending_finished);
        }
        let has_capacity = stream.has_capacity();
        context.multiplexer.set_writable(link, has_capacity);
        let close_deadline = entry.close_deadline.filter(|_| !context.outage.is_outbound_blocked);
        let deadline = find_earliest([stream.get_deadline(context.outage), close_deadline]);
        self.timers.arm(link, &mut entry.armed_time, deadline);
        has_capacity && !had_capacity
    }
}
