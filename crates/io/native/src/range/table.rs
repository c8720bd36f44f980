//! The driver's side of the accepted connections of a range endpoint.

use std::{
    collections::VecDeque,
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    task::Context,
};

use blindcast_protocol::{ConnectionId, Input, transfer::TransferMessage};
use futures_util::task::AtomicWaker;
use rustc_hash::{FxHashMap, FxHashSet};

use super::link::Link;
use crate::context::ConnectionContext;

/// Above the IDs of all accepted WebSockets.
const FIRST_CONNECTION: u64 = 2 * ConnectionId::FIRST_ACCEPTED.0;

/// Events in one step, so that a flood of requests delays a router's sessions by about a millisecond.
const MAX_EVENTS_PER_STEP: usize = 128;

pub(super) enum RangeEvent {
    Accepted(Arc<Link>, IpAddr),
    Writable(ConnectionId),
    Input(Input),
}

#[derive(Default)]
pub(crate) struct RangeInbox {
    events: Mutex<VecDeque<RangeEvent>>,
    connection_count: AtomicU64,
    driver: AtomicWaker,
}

impl RangeInbox {
    fn lock_events(&self) -> MutexGuard<'_, VecDeque<RangeEvent>> {
        self.events.lock().expect("no code panics while it holds the range events")
    }

    pub(super) fn allocate_connection(&self) -> ConnectionId {
        ConnectionId(FIRST_CONNECTION + self.connection_count.fetch_add(1, Ordering::Relaxed))
    }

    pub(super) fn push_event(&self, event: RangeEvent) {
        self.lock_events().push_back(event);
        self.driver.wake();
    }
}

#[derive(Default)]
pub(crate) struct RangeLinks {
    pub(crate) inbox: Arc<RangeInbox>,
    links: FxHashMap<ConnectionId, Arc<Link>>,
}

impl RangeLinks {
    pub(crate) fn contains(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
    }

    /// Turns the workers' events into inputs. Returns whether some are left.
    pub(crate) fn receive(
        &mut self,
        task: &Context<'_>,
        context: &mut ConnectionContext,
        known_connections: &mut FxHashSet<ConnectionId>,
    ) -> bool {
        self.inbox.driver.register(task.waker());
        if context.outage.is_inbound_blocked {
            return false;
        }
        let mut events = self.inbox.lock_events();
        let count = events.len().min(MAX_EVENTS_PER_STEP);
        let (batch, has_more) = (Vec::from_iter(events.drain(..count)), !events.is_empty());
        drop(events);
        for event in batch {
            match event {
                RangeEvent::Accepted(link, remote_ip) => {
                    let connection = link.connection;
                    context.multiplexer.add_range_connection(connection);
                    context.inputs.push_back(Input::RangeAccepted { connection, remote_ip });
                    known_connections.insert(connection);
                    self.links.insert(connection, link);
                }
                RangeEvent::Writable(connection) => self.update_writability(context, connection),
                RangeEvent::Input(Input::Closed { connection, reason }) => {
                    self.links.remove(&connection);
                    context.report_closed(connection, reason);
                }
                RangeEvent::Input(input) => context.inputs.push_back(input),
            }
        }
        has_more
    }

    pub(crate) fn send_reply(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        reply: TransferMessage,
    ) {
        if let Some(link) = self.links.get(&connection) {
            link.push_reply(reply);
        }
        self.update_writability(context, connection);
    }

    fn update_writability(&self, context: &mut ConnectionContext, connection: ConnectionId) {
        if let Some(link) = self.links.get(&connection) {
            context.multiplexer.set_writable(connection, link.has_capacity());
        }
    }

    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.remove(&connection) {
            link.closure.notify_one();
        }
    }
}
