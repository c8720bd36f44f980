//! Relays blocks for peers that have no data channel, and caches hot blocks in memory.

use std::time::Duration;

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{
    ConnectionId, Message, Outbox, Output, Priority, Timestamp,
    transfer::{MAX_READ_DEADLINE, Read, ReadOrigin, RefusalReason, TransferMessage},
};
use blindcast_router_membership::RouterConfig;
use blindcast_transfer::{FetchEvent, FetchId, Fetcher, Proxy, SendOrder};

use crate::{
    archive_budget::ArchiveBudget,
    budget::EgressBudget,
    context::Context,
    holder_paths::{LOOPBACK, build_paths, is_mesh_cheap, list_holders, reserve_mesh_paths},
};

/// A fill that makes no progress for this long fails. Its reader usually cancels it earlier.
const FILL_TIMEOUT: Duration = Duration::from_secs(30);

/// A late fill is read through further routers only if it would otherwise take this much longer.
const LATE_FILL_DURATION: Duration = Duration::from_millis(500);

pub(crate) struct Relay {
    pub(crate) proxy: Proxy,
    fetcher: Fetcher,
    outbox: Outbox,
    pub(crate) budget: EgressBudget,
    pub(crate) archives: ArchiveBudget,
    pub(crate) viewer_bytes: u64,
    pub(crate) repair_bytes: u64,
}

impl Relay {
    pub(crate) fn new(config: &RouterConfig) -> Self {
        Self {
            proxy: Proxy::new(config.scene_cache_bytes),
            fetcher: Fetcher::default(),
            outbox: Outbox::default(),
            budget: EgressBudget::new(config.relay_share, config.get_uplink_bytes_per_s()),
            archives: ArchiveBudget::default(),
            viewer_bytes: 0,
            repair_bytes: 0,
        }
    }

    pub(crate) fn get_cached_bytes(&self) -> u64 {
        self.proxy.get_cached_bytes() as u64
    }

    pub(crate) fn get_fill_count(&self) -> usize {
        self.proxy.get_fill_count()
    }

    /// A `Read` must have been admitted.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: TransferMessage,
    ) {
        self.dispatch(context, connection, message);
        self.flush(context);
    }

    /// Serves an admitted read in `order`.
    pub(crate) fn push_blocks(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        read: Read,
        order: SendOrder,
    ) {
        self.serve_read(context, Some(connection), read, order);
        self.flush(context);
    }

    /// Starts to fill the cache, for readers whose requests are a round trip away.
    pub(crate) fn prefetch(&mut self, context: &mut Context, read: Read) {
        self.serve_read(context, None, read, SendOrder::default());
        self.flush(context);
    }

    pub(crate) fn handle_connection_closed(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
    ) {
        let fills = self.proxy.cancel_reads(connection, None, &mut self.outbox);
        self.cancel_fills(fills);
        self.fetcher.handle_connection_closed(context.now, connection, &mut self.outbox);
        self.flush(context);
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        self.fetcher.handle_timeout(context.now, &mut self.outbox);
        self.flush(context);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.fetcher.poll_timeout()
    }

    fn dispatch(&mut self, context: &Context, connection: ConnectionId, message: TransferMessage) {
        match message {
            TransferMessage::Read(read) => {
                let deadline = read.deadline.map(|deadline| context.now + deadline);
                let order = SendOrder { deadline, ..SendOrder::default() };
                self.serve_read(context, Some(connection), *read, order)
            }
            TransferMessage::Cancel { request } => {
                let fills = self.proxy.cancel_reads(connection, Some(request), &mut self.outbox);
                self.cancel_fills(fills);
            }
            TransferMessage::CancelBlocks { request, blocks } => {
                let fills = self.proxy.cancel_blocks(
                    connection,
                    request,
                    blocks,
                    &mut self.fetcher,
                    &mut self.outbox,
                );
                self.cancel_fills(fills);
            }
            reply => self.fetcher.handle_reply(context.now, connection, reply, &mut self.outbox),
        }
    }

    fn serve_read(
        &mut self,
        context: &Context,
        connection: Option<ConnectionId>,
        read: Read,
        order: SendOrder,
    ) {
        if let Some(mut upstream) =
            self.proxy.handle_ordered_read(context.now, connection, read, order, &mut self.outbox)
        {
            let origin = upstream.origin.allow_caches();
            if origin == ReadOrigin::Upstream {
                // Caches may join the fill of a reader with a full buffer.
                upstream.deadline = Some(context.now);
            }
            let mut holders = list_holders(context, &upstream.pack, origin);
            if origin == ReadOrigin::Holders && upstream.priority <= Priority::Seek {
                let block_count: u32 = upstream.units.iter().map(|unit| unit.len()).sum();
                let (serial, byte_count) = (upstream.pack.serial, block_count * BLOCK_LENGTH);
                self.archives.add_archive(context, serial, &mut holders, byte_count.into());
            }
            let mut paths = build_paths(context, holders, origin, false);
            if origin == ReadOrigin::Holders && !is_mesh_cheap(context) {
                reserve_mesh_paths(
                    upstream.deadline.unwrap_or(context.now + MAX_READ_DEADLINE),
                    &mut paths,
                );
            }
            let spec = upstream.to_fetch_spec();
            let fetch = self.fetcher.start(context.now, spec, paths, &mut self.outbox);
            self.proxy.register_fill(fetch, upstream);
        }
    }

    fn cancel_fills(&mut self, fills: Vec<FetchId>) {
        fills.into_iter().for_each(|fill| self.fetcher.cancel(fill, &mut self.outbox));
    }

    /// Processes fetch events and loopback messages, and passes the other outputs to the network.
    fn flush(&mut self, context: &mut Context) {
        loop {
            if let Some(event) = self.fetcher.poll_event() {
                self.handle_fetch_event(context, event);
                continue;
            }
            match self.outbox.pop() {
                None => return,
                Some(Output::Send {
                    connection: LOOPBACK,
                    message: Message::Transfer(message),
                    ..
                }) => self.dispatch(context, LOOPBACK, message),
                Some(Output::Discard { connection: LOOPBACK, .. }) => {}
                Some(output) => {
                    if let Output::Send { priority, message, .. } = &output
                        && let Some(byte_count) = message.get_payload_length()
                    {
                        if priority.is_repair() {
                            self.repair_bytes += byte_count as u64;
                        } else {
                            self.viewer_bytes += byte_count as u64;
                            self.budget.record_egress(byte_count);
                        }
                    }
                    context.network.push_output(output);
                }
            }
        }
    }

    fn handle_fetch_event(&mut self, context: &mut Context, event: FetchEvent) {
        match event {
            FetchEvent::Slice { fetch, slice } => {
                let fills = self.proxy.handle_slice(fetch, &slice, &mut self.outbox);
                self.cancel_fills(fills);
            }
            FetchEvent::Completed { .. }
            | FetchEvent::CapabilityExpired { .. }
            | FetchEvent::UpstreamMissing { .. } => {}
            FetchEvent::Starved { fetch, idle_duration } => {
                let Some((pack, origin)) = self.proxy.get_fill(fetch) else { return };
                self.fetcher.add_paths(
                    context.now,
                    fetch,
                    build_paths(context, list_holders(context, &pack, origin), origin, true),
                    &mut self.outbox,
                );
                if !self.fetcher.has_path(fetch) || idle_duration >= FILL_TIMEOUT {
                    let fills =
                        self.proxy.fail_fill(fetch, RefusalReason::Missing, &mut self.outbox);
                    self.cancel_fills(fills);
                }
            }
            FetchEvent::Late { fetch } => {
                let Some((pack, origin @ (ReadOrigin::Holders | ReadOrigin::Upstream))) =
                    self.proxy.get_fill(fetch)
                else {
                    return;
                };
                let mut paths =
                    build_paths(context, list_holders(context, &pack, origin), origin, true);
                // Every unit of a hot fill has an owner already, so the new paths take any late one.
                paths.iter_mut().for_each(|path| path.affinity = None);
                reserve_mesh_paths(context.now + LATE_FILL_DURATION, &mut paths);
                self.fetcher.add_paths(context.now, fetch, paths, &mut self.outbox);
            }
            FetchEvent::SourceFailed { peer, pack, .. } => {
                context.directory.report_source(peer, pack.serial)
            }
        }
    }
}
