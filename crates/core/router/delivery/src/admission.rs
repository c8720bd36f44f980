//! Decides whether a router serves a read, and at which priority.

use std::time::Duration;

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{
    ConnectionId, Priority, Timestamp,
    locate::{LocateMessage, RouterLoad},
    transfer::{
        EchoReply, MAX_READ_DEADLINE, Probe, Read, ReadOrigin, RefusalReason, SpareCapacity,
        TransferMessage,
    },
};
use blindcast_router_membership::{RelayBucket, Session, TokenBucket};

use crate::{
    Delivery,
    budget::BACKLOG_HORIZON,
    context::Context,
    push::{PUSH_DEADLINE, START_DEADLINE},
};

/// Concurrent fetches above which reads are refused as `Busy`.
const MAX_FILL_COUNT: usize = 8192;

/// The same for the reads that wait for those fetches.
const MAX_WAITER_COUNT: usize = 8 * MAX_FILL_COUNT;

/// Other routers' reads are refused only at this multiple of both limits. At the same limit, two
/// routers whose fills wait for each other would make no progress.
const MESH_LOAD_RATIO: f64 = 2.0;

/// Seek bytes per session: a burst of several segments, then a segment each half second. Reads
/// beyond that have playback priority, so one client cannot delay the seeks of others.
const SEEK_BURST_BYTES: f64 = 8e6;
const SEEK_BYTES_PER_S: f64 = 2e6;

#[derive(Default)]
pub(crate) struct SessionLimits {
    seek_bytes: TokenBucket,
    relay_bytes: RelayBucket,
    /// When the reads so far would end at `SEEK_BYTES_PER_S`. No further read is due earlier, so a
    /// client gains little by understating its deadlines.
    virtual_time: Timestamp,
}

impl Delivery {
    pub(crate) fn handle_transfer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        mut message: TransferMessage,
    ) {
        if let TransferMessage::Echo { sent_at } = message {
            let reply = EchoReply {
                sent_at,
                remote_time: context.now,
                spare_capacity: SpareCapacity::None,
            };
            return context.network.send_control(connection, TransferMessage::EchoReply(reply));
        }
        if let TransferMessage::Probe(Probe::Request { byte_count }) = message {
            return self.session_warm_up.request_flight(connection, byte_count);
        }
        if let TransferMessage::Read(read) = &mut message
            && let Err(reason) = self.admit_read(context, connection, read)
        {
            let refusal = TransferMessage::Refuse { request: read.request, reason };
            return context.network.send_control(connection, refusal);
        }
        self.relay.handle_message(context, connection, message);
    }

    /// Reserves egress for `read`, or refuses it.
    fn admit_read(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        let origin = match read.origin {
            ReadOrigin::UpstreamIfIdle => ReadOrigin::Upstream,
            origin => origin,
        };
        let is_hedge = std::mem::replace(&mut read.origin, origin) != origin;
        if is_hedge && !self.relay.budget.is_idle(context.now, read.priority) {
            return Err(RefusalReason::Busy);
        }
        if !read.is_valid() || read.origin == ReadOrigin::Store {
            return Err(RefusalReason::Denied);
        }
        match (context.network.get_session(connection), read.origin) {
            (Some(&Session { peer, .. }), _) => {
                self.authorizer.authorize_read(
                    context.now,
                    &context.network.issuer,
                    (connection, peer),
                    read,
                )?;
                // The router reads upstream in its own name, for all readers together.
                read.capability = None;
                if self.edges.contains_key(&connection) {
                    // An edge reads once for all of its viewers, so one session's limits do not apply.
                    self.check_relay_capacity(connection)?;
                    self.promote_fill(context.now, read, true);
                } else {
                    self.admit_session_read(context, connection, read)?;
                }
                if read.origin == ReadOrigin::Upstream && self.lanes.is_cache(peer) {
                    self.lanes.record_fill(peer, read);
                    if !is_hedge {
                        self.promote_fill(context.now, read, self.lanes.is_assigned(peer, read));
                    }
                }
            }
            // The gate has authorized it.
            (None, _) if self.range_endpoint.gate.has_client(connection) => {
                read.capability = None;
                self.admit_session_read(context, connection, read)?;
            }
            // A read passes through at most two routers, so it cannot loop.
            (None, ReadOrigin::Relay(peer) | ReadOrigin::UncachedRelay(peer))
                if context.network.get_peer_connection(peer.id).is_some() =>
            {
                if self.has_relay_load(MESH_LOAD_RATIO) {
                    return Err(RefusalReason::Busy);
                }
            }
            (None, _) => return Err(RefusalReason::Missing),
        }
        self.reserve_egress(context, read);
        if read.origin != ReadOrigin::Upstream
            && !self.demand.is_hot(context.now, read.pack.serial)
            && matches!(read.priority, Priority::Prefill | Priority::Playback)
            && self.relay.budget.try_protect_playback(context.now, read)
        {
            read.priority = Priority::Seek;
        }
        Ok(())
    }

    /// Orders a fill by the number of viewers that wait for it (journal/overload-feedback.md).
    ///
    /// A fill outranks the reads of its viewers, whose hedges would otherwise delay it. For a popular pack it
    /// outranks every viewer's read. Another fill for a long buffer takes turns with the playback that is due,
    /// because it runs at several times the title's rate. Blocks for other routers are due at once, and so
    /// precede a fill.
    ///
    /// `is_assigned` is false for the units of another lane. Late viewers request those from every cache, so
    /// their fills keep the viewers' priority.
    fn promote_fill(&self, now: Timestamp, read: &mut Read, is_assigned: bool) {
        let is_buffer_long = read.deadline > Some(BACKLOG_HORIZON);
        let is_shared = is_assigned && self.demand.is_popular(now, read.pack.serial);
        (read.priority, read.deadline) = match read.priority {
            Priority::Seek if is_assigned => (Priority::Fill, Some(START_DEADLINE)),
            Priority::Prefill if is_shared => (Priority::Fill, Some(PUSH_DEADLINE)),
            Priority::Prefill if is_buffer_long => (Priority::Prefill, Some(PUSH_DEADLINE)),
            Priority::Prefill if is_assigned => (Priority::Seek, Some(PUSH_DEADLINE)),
            _ => return,
        };
    }

    pub(crate) fn reserve_egress(&mut self, context: &mut Context, read: &Read) {
        self.relay.budget.reserve_egress(context.now, read);
        if self.relay.budget.is_report_due(context.now) {
            self.report_load(context);
        }
    }

    pub fn set_sent_control_bytes(&mut self, wire_byte_count: u64) {
        self.relay.budget.set_sent_control_bytes(wire_byte_count);
    }

    pub fn set_input_delay(&mut self, delay: Duration) {
        self.input_delay = delay;
    }

    pub(crate) fn get_load(&self, now: Timestamp) -> RouterLoad {
        let budget = &self.relay.budget;
        let backlog = budget.uplink.get_backlog(now);
        RouterLoad {
            request_delay: self.input_delay,
            seek_backlog: budget.seek_uplink.get_backlog(now),
            backlog,
            relay_deadline: budget.get_relay_deadline(backlog),
            is_overloaded: self.request_waits.is_overloaded(now),
        }
    }

    pub(crate) fn report_load(&mut self, context: &mut Context) {
        context.broadcast(&LocateMessage::EgressLoad(self.relay.budget.create_report(context.now)));
    }

    /// Returns whether the fills or their waiters have reached `ratio` of their limit.
    fn has_relay_load(&self, ratio: f64) -> bool {
        self.relay.get_fill_count() as f64 >= ratio * MAX_FILL_COUNT as f64
            || self.relay.proxy.get_waiter_count() as f64 >= ratio * MAX_WAITER_COUNT as f64
    }

    fn check_relay_capacity(&self, connection: ConnectionId) -> Result<(), RefusalReason> {
        let is_full = self.has_relay_load(1.0) || self.relay.proxy.has_max_waiters(connection);
        if is_full { Err(RefusalReason::Busy) } else { Ok(()) }
    }

    /// Checks the limits, and lowers the priority of an excessive read.
    pub(crate) fn admit_session_read(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        self.check_relay_capacity(connection)?;
        let is_contended = self.has_relay_load(0.5);
        let Context { now, network, .. } = context;
        let limits = self.session_limits.entry(connection).or_default();
        let byte_count = f64::from(read.get_block_count() * BLOCK_LENGTH);
        if !limits.relay_bytes.try_spend(*now, byte_count, network.get_uplink_bytes_per_s())
            || !network.admit_relay(*now, connection, byte_count, is_contended)
        {
            return Err(RefusalReason::Busy);
        }
        if read.priority <= Priority::Seek
            && !(limits.seek_bytes.try_spend(*now, byte_count, SEEK_BYTES_PER_S, SEEK_BURST_BYTES)
                && network.admit_seek(*now, connection, byte_count))
        {
            read.priority = Priority::Playback;
        }
        if let Some(deadline) = &mut read.deadline {
            let lead = (limits.virtual_time - *now).min(MAX_READ_DEADLINE);
            *deadline = (*deadline).clamp(lead, MAX_READ_DEADLINE);
            limits.virtual_time =
                *now + lead + Duration::from_secs_f64(byte_count / SEEK_BYTES_PER_S);
        }
        // Only the router decides what is a fill.
        read.priority = read.priority.max(Priority::Seek);
        Ok(())
    }
}
