//! Access to a running node from other tasks and threads.

use std::{
    net::IpAddr,
    sync::{Arc, LazyLock, Mutex, MutexGuard},
    time::Duration,
};

use axum::{extract::WebSocketUpgrade, response::Response};
use blindcast_protocol::{Node, Timestamp};
use blindcast_transport::Traffic;
use futures_util::task::AtomicWaker;
use tokio::sync::watch;

use crate::{
    clock::{get_time, get_wall_time},
    context::Outage,
    range::{RangeConnection, RangeInbox},
    websocket::{AcceptedSocket, upgrade_request},
};

/// On one core, dividing a node's work among threads only adds context switches.
pub fn has_several_cores() -> bool {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORE_COUNT > 1
}

/// What handles and the driver exchange, apart from the node.
#[derive(Default)]
pub(crate) struct Control {
    pub(crate) accepted_sockets: Vec<AcceptedSocket>,
    pub(crate) outage: Outage,
    pub(crate) is_stopping: bool,
    pub(crate) traffic: Traffic,
    pub(crate) stun_delay: Duration,
}

pub(crate) struct Shared<N> {
    node: Mutex<N>,
    control: Mutex<Control>,
    ranges: Arc<RangeInbox>,
    pub(crate) waker: AtomicWaker,
}

impl<N> Shared<N> {
    pub(crate) fn new(node: N, ranges: Arc<RangeInbox>) -> Self {
        Self {
            node: Mutex::new(node),
            control: Mutex::default(),
            ranges,
            waker: AtomicWaker::new(),
        }
    }

    pub(crate) fn lock_node(&self) -> MutexGuard<'_, N> {
        self.node.lock().expect("the node has not panicked")
    }

    pub(crate) fn lock_control(&self) -> MutexGuard<'_, Control> {
        self.control.lock().expect("no code panics while it holds the control lock")
    }

    fn update_control(&self, update: impl FnOnce(&mut Control)) {
        update(&mut self.lock_control());
        self.waker.wake();
    }
}

/// Stops the driver when the last handle is dropped.
struct StopGuard<N>(Arc<Shared<N>>);

impl<N> Drop for StopGuard<N> {
    fn drop(&mut self) {
        self.0.update_control(|control| control.is_stopping = true);
    }
}

/// A reference to a running node. Dropping the last one shuts the driver down.
pub struct Handle<N> {
    guard: Arc<StopGuard<N>>,
    /// Closes when the driver has ended.
    lifetime: watch::Receiver<()>,
}

impl<N> Clone for Handle<N> {
    fn clone(&self) -> Self {
        Self { guard: self.guard.clone(), lifetime: self.lifetime.clone() }
    }
}

impl<N> Handle<N> {
    pub(crate) fn new(shared: Arc<Shared<N>>, lifetime: watch::Receiver<()>) -> Self {
        Self { guard: Arc::new(StopGuard(shared)), lifetime }
    }

    /// Runs `function` on the calling thread while the driver waits, so it must be brief.
    ///
    /// The driver then processes the node's outputs and events. A call from the driver's event
    /// hook deadlocks; the hook receives the node as an argument instead.
    pub fn call<R>(&self, function: impl FnOnce(&mut N, Timestamp) -> R) -> R
    where
        N: Node,
    {
        let shared = &self.guard.0;
        let mut node = shared.lock_node();
        node.set_wall_time(get_wall_time());
        let result = function(&mut node, get_time());
        drop(node);
        shared.waker.wake();
        result
    }

    /// Stops or resumes all traffic without closing any socket, as a lost link does.
    pub fn set_silent(&self, is_silent: bool) {
        self.set_blocked(is_silent, is_silent);
    }

    /// Like [`Self::set_silent`] for each direction. Datagrams are lost and WebSocket frames wait.
    pub fn set_blocked(&self, is_inbound_blocked: bool, is_outbound_blocked: bool) {
        let outage = Outage { is_inbound_blocked, is_outbound_blocked };
        self.guard.0.update_control(|control| control.outage = outage);
    }

    /// Passes a connection of a range endpoint to the node as `Input::RangeAccepted`.
    pub fn accept_range(&self, remote_ip: IpAddr) -> RangeConnection {
        RangeConnection::new(self.guard.0.ranges.clone(), remote_ip.to_canonical())
    }

    /// Returns the value of the latest `Output::SetStunDelay`.
    pub fn get_stun_delay(&self) -> Duration {
        self.guard.0.lock_control().stun_delay
    }

    pub fn get_traffic(&self) -> Traffic {
        self.guard.0.lock_control().traffic
    }

    /// Closes every connection after its queued control messages and waits for the driver to end.
    pub async fn shutdown(&self) {
        self.guard.0.update_control(|control| control.is_stopping = true);
        // No value is ever sent, so this returns when the driver drops the sender.
        let _ = self.lifetime.clone().changed().await;
    }
}

impl<N: Send + 'static> Handle<N> {
    /// Answers a WebSocket request and passes the connection to the node as `Input::Accepted`.
    pub fn upgrade(&self, request: WebSocketUpgrade, remote_ip: IpAddr) -> Response {
        let shared = self.guard.0.clone();
        upgrade_request(request, move |socket, early_open| {
            let runtime = has_several_cores().then(tokio::runtime::Handle::current);
            let accepted = AcceptedSocket {
                socket,
                remote_ip: remote_ip.to_canonical(),
                early_open: early_open.map(Box::new),
                runtime,
            };
            shared.update_control(|control| {
                if !control.is_stopping {
                    control.accepted_sockets.push(accepted);
                }
            });
        })
    }
}
