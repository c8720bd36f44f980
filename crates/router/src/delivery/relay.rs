//! Relays blocks for peers that have no data channel, and caches hot blocks in memory.
//!
//! A holder is read through its own routers, which merge equal reads. All routers stripe a hot
//! range over those paths in the same way, so each block leaves a holder once for the cluster,
//! unless the routers' uplinks are the bottleneck.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, PackRef};
use blindcast_peer::{Affinity, FetchEvent, FetchId, Fetcher, Path, Proxy};
use blindcast_protocol::{
    LinkId, Message, Outbox, Output, Priority, RouterId, Timestamp,
    session::Role,
    signal::Source,
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use rustc_hash::FxHashMap;

use super::{access::Access, budget::EgressBudget};
use crate::{Allowance, context::Context};

/// Carries this router's own reads of its tabs to its proxy, where they merge with other routers'.
const LOOPBACK: LinkId = LinkId(0);

/// The cache holds this many seconds of egress.
const CACHE_DURATION_S: u64 = 2;

/// Concurrent fetches above which reads are refused as `Busy`.
const MAX_FILL_COUNT: usize = 8192;

/// Units over which a hot range is divided among its holders.
const HOLDER_STRIPE_PERIOD: u32 = 32;

/// A path through another router is planned with at most the uplink over this, because that router
/// fills its own caches at the same time. It matters only where routers are about as slow as tabs,
/// which then read mostly their own holders (journal/hot-content.md).
const REMOTE_PATH_DIVISOR: u64 = 20;

/// A hot block is read from a second holder only if it would arrive later than this, because the
/// copy costs another router its egress.
const HOLDER_HEDGE_DELAY: Duration = Duration::from_millis(400);

/// A fill that makes no progress for this long fails. Its reader usually cancels it earlier.
const FILL_TIMEOUT: Duration = Duration::from_secs(30);

/// Seek bytes per session: a burst of several segments, then a segment each half second. Reads
/// beyond that have playback priority, so one client cannot delay the seeks of others.
const SEEK_BURST_BYTES: f64 = 8e6;
const SEEK_BYTES_PER_S: f64 = 2e6;

/// All relayed bytes per session. Reads beyond that are refused as `Busy`.
const RELAY_BURST_BYTES: f64 = 32e6;
const RELAY_UPLINK_SHARE: f64 = 0.5;

#[derive(Default)]
struct SessionAllowances {
    seek: Allowance,
    total: Allowance,
}

pub(super) struct Relay {
    proxy: Proxy,
    fetcher: Fetcher,
    outbox: Outbox,
    uplink_bytes_per_s: u64,
    allowances: FxHashMap<LinkId, SessionAllowances>,
    pub(super) budget: EgressBudget,
    pub(super) viewer_bytes: u64,
    pub(super) repair_bytes: u64,
}

impl Relay {
    pub(super) fn new(uplink_bytes_per_s: u64) -> Self {
        Self {
            proxy: Proxy::new((CACHE_DURATION_S * uplink_bytes_per_s) as usize),
            fetcher: Fetcher::default(),
            outbox: Outbox::default(),
            uplink_bytes_per_s,
            allowances: FxHashMap::default(),
            budget: EgressBudget::new(uplink_bytes_per_s),
            viewer_bytes: 0,
            repair_bytes: 0,
        }
    }

    pub(super) fn get_cached_bytes(&self) -> u64 {
        self.proxy.get_cached_bytes() as u64
    }

    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        access: &Access,
        link: LinkId,
        mut message: TransferMessage,
    ) {
        if let TransferMessage::Read(read) = &mut message
            && let Err(reason) = self.schedule_read(context, access, link, read)
        {
            return context
                .network
                .send_control(link, TransferMessage::Refuse { request: read.request, reason });
        }
        self.dispatch(context, link, message);
        self.flush(context);
    }

    /// Starts to fill the cache, for readers whose requests are a round trip away.
    pub(super) fn prefetch(&mut self, context: &mut Context, read: Read) {
        self.serve_read(context, None, read);
        self.flush(context);
    }

    pub(super) fn handle_link_closed(&mut self, context: &mut Context, link: LinkId) {
        self.allowances.remove(&link);
        let fills = self.proxy.cancel_reads(link, None, &mut self.outbox);
        self.cancel_fills(fills);
        self.fetcher.handle_link_closed(context.now, link, &mut self.outbox);
        self.flush(context);
    }

    pub(super) fn handle_timeout(&mut self, context: &mut Context) {
        self.fetcher.handle_timeout(context.now, &mut self.outbox);
        self.flush(context);
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.fetcher.poll_timeout()
    }

    /// Reserves egress for `read`, or refuses it.
    fn schedule_read(
        &mut self,
        context: &mut Context,
        access: &Access,
        link: LinkId,
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        if read.origin == ReadOrigin::UpstreamIfIdle {
            if !self.budget.is_idle(context.now) {
                return Err(RefusalReason::Busy);
            }
            read.origin = ReadOrigin::Upstream;
        }
        self.admit_read(context, access, link, read)?;
        if read.priority != Priority::Bulk {
            self.budget.reserve_egress(context.now, read.get_block_count() * BLOCK_LENGTH);
        }
        Ok(())
    }

    /// Checks the right to read and the limits, and lowers the priority of an excessive read.
    fn admit_read(
        &mut self,
        context: &mut Context,
        access: &Access,
        link: LinkId,
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        if !read.is_valid() || read.origin == ReadOrigin::Store {
            return Err(RefusalReason::Denied);
        }
        let Some(role) = context.network.get_session(link).map(|session| session.role) else {
            // A read passes through at most two routers, so it cannot loop.
            let is_local = matches!(read.origin, ReadOrigin::Relay(peer) if context.network.get_peer_link(peer.id).is_some());
            return if is_local { Ok(()) } else { Err(RefusalReason::Missing) };
        };
        if role != Role::Tab && !access.has_valid_ticket(context, link) {
            return Err(RefusalReason::Denied);
        }
        let allowances = self.allowances.entry(link).or_default();
        let byte_count = f64::from(read.get_block_count() * BLOCK_LENGTH);
        let relay_bytes_per_s = RELAY_UPLINK_SHARE * self.uplink_bytes_per_s as f64;
        let is_contended = 2 * self.proxy.get_fill_count() >= MAX_FILL_COUNT;
        if self.proxy.get_fill_count() >= MAX_FILL_COUNT
            || !allowances.total.try_spend(
                context.now,
                byte_count,
                relay_bytes_per_s,
                RELAY_BURST_BYTES,
            )
            || !context.network.admit_relay(context.now, link, byte_count, is_contended)
        {
            return Err(RefusalReason::Busy);
        }
        if read.priority <= Priority::Seek
            && !(allowances.seek.try_spend(
                context.now,
                byte_count,
                SEEK_BYTES_PER_S,
                SEEK_BURST_BYTES,
            ) && context.network.admit_seek(context.now, link, byte_count))
        {
            read.priority = Priority::Playback;
        }
        // A block for another router serves all of that router's caches, so it must not share the
        // uplink equally with each cache here.
        read.priority = read.priority.max(Priority::Seek);
        // A tab that reads one holder is repairing, which must not delay viewers.
        if role == Role::Tab && read.origin != ReadOrigin::Upstream {
            read.priority = Priority::Bulk;
        }
        Ok(())
    }

    fn dispatch(&mut self, context: &Context, link: LinkId, message: TransferMessage) {
        match message {
            TransferMessage::Read(read) => self.serve_read(context, Some(link), *read),
            TransferMessage::Cancel { request } => {
                let fills = self.proxy.cancel_reads(link, Some(request), &mut self.outbox);
                self.cancel_fills(fills);
            }
            reply => self.fetcher.handle_reply(context.now, link, reply, &mut self.outbox),
        }
    }

    fn serve_read(&mut self, context: &Context, link: Option<LinkId>, read: Read) {
        if let Some(upstream) = self.proxy.handle_read(link, read, &mut self.outbox) {
            let paths = build_paths(
                context,
                &upstream.pack,
                upstream.origin,
                false,
                self.uplink_bytes_per_s,
            );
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
                    link: LOOPBACK, message: Message::Transfer(message), ..
                }) => self.dispatch(context, LOOPBACK, message),
                Some(Output::Discard { link: LOOPBACK, .. }) => {}
                Some(output) => {
                    if let Output::Send {
                        priority,
                        message: Message::Transfer(TransferMessage::Data { slice, .. }),
                        ..
                    } = &output
                    {
                        let byte_count = slice.payload.len();
                        if *priority == Priority::Bulk {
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
            FetchEvent::Completed { .. } => {}
            FetchEvent::Starved { fetch, idle_duration } => {
                let Some((pack, origin)) = self.proxy.get_fill(fetch) else { return };
                self.fetcher.add_paths(
                    context.now,
                    fetch,
                    build_paths(context, &pack, origin, true, self.uplink_bytes_per_s),
                    &mut self.outbox,
                );
                if !self.fetcher.has_path(fetch) || idle_duration >= FILL_TIMEOUT {
                    let fills =
                        self.proxy.fail_fill(fetch, RefusalReason::Missing, &mut self.outbox);
                    self.cancel_fills(fills);
                }
            }
            FetchEvent::SourceFailed { peer, pack, .. } => context.report_source(peer, pack.serial),
        }
    }
}

/// `is_starved` adds the sources of last resort.
fn build_paths(
    context: &Context,
    pack: &PackRef,
    origin: ReadOrigin,
    is_starved: bool,
    uplink_bytes_per_s: u64,
) -> Vec<Path> {
    let create_path = |link, origin, source: &Source| Path {
        link,
        origin,
        peer: (origin == ReadOrigin::Store).then_some(source.get_id()),
        is_through_router: origin != ReadOrigin::Store,
        rtt: source.get_rtt(),
        bytes_per_s: source.get_payload_bytes_per_s(),
        expected_open_at: None,
        reserved_until: Timestamp::default(),
        affinity: None,
        shared_uplink: None,
    };
    if let ReadOrigin::Relay(address) = origin {
        // There is no choice of path, so its speed is irrelevant.
        let source =
            Source { address, uplink_kbit_s: 0, rtt_ms: 0, is_direct: false, is_fallback: false };
        let Some(link) = context.network.find_route(&address) else { return Vec::new() };
        let is_local = context.network.get_peer_link(address.id) == Some(link);
        return vec![create_path(link, if is_local { ReadOrigin::Store } else { origin }, &source)];
    }
    let mut holders = context.storage.get_sources(pack.serial);
    if !is_starved && holders.iter().any(|holder| !holder.is_fallback) {
        holders.retain(|holder| !holder.is_fallback);
    }
    holders.sort_by_key(Source::get_id);
    // Both routers of a holder carry a part of its share, which spreads their egress.
    let mut paths = Vec::new();
    for holder in &holders {
        let routers = [Some(holder.address.gateway), holder.address.standby].into_iter().flatten();
        let links: Vec<LinkId> = routers.filter_map(|router| find_link(context, router)).collect();
        for &link in &links {
            let mut path = create_path(link, ReadOrigin::Relay(holder.address), holder);
            path.bytes_per_s /= links.len() as u64;
            if link != LOOPBACK {
                path.bytes_per_s = path.bytes_per_s.min(uplink_bytes_per_s / REMOTE_PATH_DIVISOR);
            }
            paths.push(path);
        }
    }
    let total_rate: u64 = paths.iter().map(|path| path.bytes_per_s).sum();
    let get_residue = |rate: u64| {
        ((rate * u64::from(HOLDER_STRIPE_PERIOD) + total_rate / 2) / total_rate.max(1)) as u32
    };
    let mut preceding_rate = 0;
    for path in &mut paths {
        let start = get_residue(preceding_rate);
        preceding_rate += path.bytes_per_s;
        let (residues, exclusive_until) =
            (start..get_residue(preceding_rate), context.now + HOLDER_HEDGE_DELAY);
        path.affinity = Some(Affinity { period: HOLDER_STRIPE_PERIOD, residues, exclusive_until });
    }
    paths
}

fn find_link(context: &Context, router: RouterId) -> Option<LinkId> {
    if router == context.network.get_router_id() {
        Some(LOOPBACK)
    } else {
        context.network.get_router_link(router)
    }
}
