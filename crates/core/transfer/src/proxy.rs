//! A pull-through cache: serves reads from memory, and fetches each missing block once.
//!
//! A slice is forwarded to every waiting reader as soon as it arrives, so a chain of proxies adds
//! the delay of one slice for each hop, not that of a whole chunk.

use std::time::Duration;

use blindcast_format::{BlockRange, PackRef, Payload, VerifiedSlice};
use blindcast_protocol::{
    ConnectionId, Outbox, Output, Priority, RequestId, Timestamp,
    capability::SignedCapability,
    transfer::{MAX_READ_DEADLINE, Read, ReadOrigin, RefusalReason, TransferMessage},
};
use rustc_hash::FxHashMap;

use crate::{FetchId, FetchSpec, Fetcher, cache::SliceCache};

/// Reads of one pack from one origin share fetches. A hedge to another origin must not wait for them.
type FlightKey = (PackRef, ReadOrigin);

/// Slices of a push that wait for an earlier one: one from each session of three holders.
const MAX_HELD_COUNT: usize = 6;

/// Reads of one peer that may wait for fills. A fill can last many seconds, and each of its slices
/// is offered to every waiting read.
const MAX_WAITER_COUNT_PER_CONNECTION: usize = 1024;

/// How a router schedules the slices of one read.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOrder {
    pub deadline: Option<Timestamp>,
    /// The first slices of a push. The others are due `remainder_delay` after `deadline`.
    pub urgent_count: usize,
    pub remainder_delay: Duration,
}

#[derive(Debug)]
struct Waiter {
    /// `None` for a prefetch, which only fills the cache.
    connection: Option<ConnectionId>,
    request: RequestId,
    priority: Priority,
    order: SendOrder,
    /// The requested slices, in the order of need.
    slices: Vec<BlockRange>,
    missing: Vec<BlockRange>,
    /// Unsent slices, with their indices in `slices`.
    held: Vec<(usize, VerifiedSlice)>,
}

impl Waiter {
    fn add_slice(&mut self, slice: VerifiedSlice) {
        let index = self.slices.iter().position(|blocks| blocks.contains(slice.get_blocks()));
        self.held.push((index.unwrap_or(0), slice));
    }

    /// Several holders deliver at once. While an urgent slice is missing, a few later ones wait, because
    /// they would precede it in the viewer's socket and delay the first frame.
    fn release_slices(&mut self, outbox: &mut Outbox) {
        let mut urgent = self.slices.iter().take(self.order.urgent_count);
        let gap_index =
            self.missing.first().and_then(|gap| urgent.position(|blocks| blocks.contains(*gap)));
        let mut held = std::mem::take(&mut self.held);
        held.sort_by_key(|(index, _)| *index);
        let ordered_count =
            held.partition_point(|(index, _)| gap_index.is_none_or(|gap| *index <= gap));
        let excess_count = held.len().saturating_sub(MAX_HELD_COUNT);
        for (index, slice) in held.drain(..ordered_count.max(excess_count)) {
            self.send_slice(index, slice, outbox);
        }
        self.held = held;
    }

    fn send_slice(&self, index: usize, slice: VerifiedSlice, outbox: &mut Outbox) {
        let Some(connection) = self.connection else { return };
        let SendOrder { deadline, urgent_count, remainder_delay } = self.order;
        let delay = if index < urgent_count { Duration::ZERO } else { remainder_delay };
        // The offset keeps the order of need in the send queue.
        let deadline =
            deadline.map(|deadline| deadline + delay + Duration::from_micros(index as u64));
        // All playback shares one priority, so that only its deadlines order it.
        let priority = if deadline.is_some() && self.priority == Priority::Playback {
            Priority::Prefill
        } else {
            self.priority
        };
        let data = TransferMessage::Data { request: self.request, slice: slice.into_slice() };
        outbox.push(Output::Send { connection, priority, deadline, message: data.into() });
    }
}

#[derive(Debug)]
struct Fill {
    fetch: FetchId,
    priority: Priority,
    missing: Vec<BlockRange>,
}

#[derive(Debug, Default)]
struct Flight {
    waiters: Vec<Waiter>,
    fills: Vec<Fill>,
}

/// Blocks that the owner must fetch, then register with [`Proxy::register_fill`].
#[derive(Debug)]
pub struct UpstreamRead {
    pub pack: PackRef,
    pub origin: ReadOrigin,
    pub priority: Priority,
    pub deadline: Option<Timestamp>,
    pub units: Vec<BlockRange>,
    /// The reader's capability, which a caching peer presents upstream.
    pub capability: Option<SignedCapability>,
}

impl UpstreamRead {
    pub fn to_fetch_spec(&self) -> FetchSpec {
        FetchSpec {
            pack: self.pack,
            units: self.units.clone(),
            priority: self.priority,
            is_interactive: !self.priority.is_repair(),
            deadline: self.deadline,
            bypasses_caches: self.origin.is_uncached(),
            capability: self.capability.clone(),
        }
    }
}

#[derive(Debug)]
pub struct Proxy {
    cache: SliceCache,
    flights: FxHashMap<FlightKey, Flight>,
    fill_keys: FxHashMap<FetchId, FlightKey>,
    waiter_counts: WaiterCounts,
}

#[derive(Debug, Default)]
struct WaiterCounts {
    total: usize,
    by_connection: FxHashMap<Option<ConnectionId>, usize>,
}

impl WaiterCounts {
    fn add_waiter(&mut self, waiter: &Waiter) {
        self.total += 1;
        *self.by_connection.entry(waiter.connection).or_default() += 1;
    }

    fn remove_waiter(&mut self, waiter: &Waiter) {
        self.total -= 1;
        if let Some(count @ 2..) = self.by_connection.remove(&waiter.connection) {
            self.by_connection.insert(waiter.connection, count - 1);
        }
    }

    fn get_count(&self, connection: ConnectionId) -> usize {
        self.by_connection.get(&Some(connection)).copied().unwrap_or(0)
    }
}

impl Proxy {
    pub fn new(cache_capacity: usize) -> Self {
        Self {
            cache: SliceCache::new(cache_capacity),
            flights: FxHashMap::default(),
            fill_keys: FxHashMap::default(),
            waiter_counts: WaiterCounts::default(),
        }
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cache.get_byte_count()
    }

    pub fn get_fill_count(&self) -> usize {
        self.fill_keys.len()
    }

    /// Returns the number of reads that wait for a fill.
    pub fn get_waiter_count(&self) -> usize {
        self.waiter_counts.total
    }

    /// Returns whether further reads of the peer on `connection` must be refused as `Busy`.
    pub fn has_max_waiters(&self, connection: ConnectionId) -> bool {
        self.waiter_counts.get_count(connection) >= MAX_WAITER_COUNT_PER_CONNECTION
    }

    /// Returns the pack and the origin that selects the sources of `fetch`, if it is a fill of this proxy.
    pub fn get_fill(&self, fetch: FetchId) -> Option<(PackRef, ReadOrigin)> {
        self.fill_keys.get(&fetch).map(|&(pack, origin)| (pack, origin.allow_caches()))
    }

    /// Returns the content of `blocks` if all of them are cached.
    pub fn read_cached(&mut self, pack: PackRef, blocks: BlockRange) -> Option<Payload> {
        let mut parts = Vec::new();
        let gaps = self.cache.read(pack, blocks, |slice| parts.push(slice.into_slice().payload));
        gaps.is_empty().then(|| Payload::concatenate(parts.iter()))
    }

    /// Returns whether all of `units` are cached. It does not count as a read of them.
    pub fn has_cached(&self, pack: PackRef, units: &[BlockRange]) -> bool {
        units.iter().flat_map(|unit| unit.split(1)).all(|block| self.cache.has_block(pack, block))
    }

    pub fn insert(&mut self, pack: PackRef, slice: &VerifiedSlice) {
        self.cache.insert(pack, slice);
    }

    /// Sends the cached blocks of the valid `read`, and returns those that nobody fetches yet.
    pub fn handle_read(
        &mut self,
        now: Timestamp,
        connection: Option<ConnectionId>,
        read: Read,
        outbox: &mut Outbox,
    ) -> Option<UpstreamRead> {
        self.handle_ordered_read(now, connection, read, SendOrder::default(), outbox)
    }

    /// Like [`Self::handle_read`], which ignores the deadline so that readers take turns.
    pub fn handle_ordered_read(
        &mut self,
        now: Timestamp,
        connection: Option<ConnectionId>,
        read: Read,
        order: SendOrder,
        outbox: &mut Outbox,
    ) -> Option<UpstreamRead> {
        let Read { request, pack, slices, priority, origin, capability, deadline } = read;
        let mut waiter = Waiter {
            connection,
            request,
            priority,
            order,
            slices,
            missing: Vec::new(),
            held: Vec::new(),
        };
        for (index, &blocks) in waiter.slices.iter().enumerate() {
            if origin.is_uncached() {
                waiter.missing.push(blocks);
                continue;
            }
            let gaps = self.cache.read(pack, blocks, |slice| waiter.held.push((index, slice)));
            waiter.missing.extend(gaps);
        }
        waiter.release_slices(outbox);
        if waiter.missing.is_empty() {
            return None;
        }
        // No viewer waits for the copy of a scene, so it yields to the fills for playback.
        let is_copy = connection.is_none() && priority == Priority::Playback;
        let is_promoted = origin == ReadOrigin::Upstream && !is_copy;
        let fill_priority = if is_promoted { priority.to_fill_priority() } else { priority };
        let max_joined = if priority == Priority::Playback { priority } else { fill_priority };
        let deadline = deadline.map(|deadline| now + deadline.min(MAX_READ_DEADLINE));
        let flight = self.flights.entry((pack, origin)).or_default();
        let mut units = waiter.missing.clone();
        for fill in flight.fills.iter().filter(|fill| fill.priority <= max_joined) {
            fill.missing.iter().for_each(|&blocks| subtract_blocks(&mut units, blocks, |_| {}));
        }
        self.waiter_counts.add_waiter(&waiter);
        flight.waiters.push(waiter);
        (!units.is_empty()).then_some(UpstreamRead {
            pack,
            origin,
            priority: fill_priority,
            deadline,
            units,
            capability,
        })
    }

    pub fn register_fill(&mut self, fetch: FetchId, read: UpstreamRead) {
        let key = (read.pack, read.origin);
        self.fill_keys.insert(fetch, key);
        let fill = Fill { fetch, priority: read.priority, missing: read.units };
        self.flights.entry(key).or_default().fills.push(fill);
    }

    /// Forwards a slice of the fill `fetch`. Returns the fills to cancel.
    pub fn handle_slice(
        &mut self,
        fetch: FetchId,
        slice: &VerifiedSlice,
        outbox: &mut Outbox,
    ) -> Vec<FetchId> {
        let Some(&key) = self.fill_keys.get(&fetch) else { return Vec::new() };
        let flight = self.flights.get_mut(&key).expect("a registered fill has a flight");
        let missing = flight.waiters.iter().flat_map(|waiter| &waiter.missing);
        let overlaps = missing.map(|blocks| blocks.intersect(slice.get_blocks()));
        let mut ranges = Vec::from_iter(overlaps.filter(|blocks| !blocks.is_empty()));
        ranges.sort_unstable();
        ranges.dedup();
        let parts = slice.narrow_all(&ranges);
        for waiter in &mut flight.waiters {
            let mut missing = std::mem::take(&mut waiter.missing);
            subtract_blocks(&mut missing, slice.get_blocks(), |blocks| {
                let index = ranges.binary_search(&blocks).expect("ranges has every overlap");
                waiter.add_slice(parts[index].clone());
            });
            waiter.missing = missing;
            waiter.release_slices(outbox);
        }
        for waiter in flight.waiters.extract_if(.., |waiter| waiter.missing.is_empty()) {
            self.waiter_counts.remove_waiter(&waiter);
        }
        for fill in &mut flight.fills {
            subtract_blocks(&mut fill.missing, slice.get_blocks(), |_| {});
            if fill.fetch == fetch && !fill.priority.is_repair() {
                self.cache.insert(key.0, slice);
            }
        }
        self.remove_fills(key, |fill, _| fill.missing.is_empty())
    }

    /// Refuses the readers that wait for the fill `fetch`. Returns the fills to cancel.
    pub fn fail_fill(
        &mut self,
        fetch: FetchId,
        reason: RefusalReason,
        outbox: &mut Outbox,
    ) -> Vec<FetchId> {
        let Some(&key) = self.fill_keys.get(&fetch) else { return Vec::new() };
        let Flight { waiters, fills } =
            self.flights.get_mut(&key).expect("a registered fill has a flight");
        let fill = fills.iter().find(|fill| fill.fetch == fetch).expect("a flight lists its fills");
        for waiter in waiters.extract_if(.., |waiter| is_waiting_for(waiter, fill)) {
            self.waiter_counts.remove_waiter(&waiter);
            if let Some(connection) = waiter.connection {
                outbox.send_control(
                    connection,
                    TransferMessage::Refuse { request: waiter.request, reason },
                );
            }
        }
        self.remove_fills(key, is_unneeded)
    }

    /// Forgets one request of `connection`, or all of them. Returns the fills to cancel.
    pub fn cancel_reads(
        &mut self,
        connection: ConnectionId,
        request: Option<RequestId>,
        outbox: &mut Outbox,
    ) -> Vec<FetchId> {
        if let Some(request) = request {
            outbox.push(Output::Discard { connection, request, blocks: None });
        }
        if self.waiter_counts.get_count(connection) == 0 {
            return Vec::new();
        }
        let mut keys = Vec::new();
        for (key, flight) in &mut self.flights {
            let waiter_count = flight.waiters.len();
            let is_canceled = |waiter: &mut Waiter| {
                waiter.connection == Some(connection)
                    && request.is_none_or(|id| id == waiter.request)
            };
            for waiter in flight.waiters.extract_if(.., is_canceled) {
                self.waiter_counts.remove_waiter(&waiter);
            }
            if flight.waiters.len() < waiter_count {
                keys.push(*key);
            }
        }
        keys.into_iter().flat_map(|key| self.remove_fills(key, is_unneeded)).collect()
    }

    /// Removes `blocks` from one request, and from the fills in `fetcher` unless another reader waits
    /// for them. Returns the fills to cancel.
    pub fn cancel_blocks(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        blocks: BlockRange,
        fetcher: &mut Fetcher,
        outbox: &mut Outbox,
    ) -> Vec<FetchId> {
        let mut keys = Vec::new();
        let has_waiters = self.waiter_counts.get_count(connection) > 0;
        for (key, flight) in self.flights.iter_mut().take_while(|_| has_waiters) {
            let mut removed = Vec::new();
            for waiter in &mut flight.waiters {
                if (waiter.connection, waiter.request) == (Some(connection), request) {
                    subtract_blocks(&mut waiter.missing, blocks, |part| removed.push(part));
                    waiter.release_slices(outbox);
                }
            }
            if removed.is_empty() {
                continue;
            }
            for waiter in flight.waiters.extract_if(.., |waiter| waiter.missing.is_empty()) {
                self.waiter_counts.remove_waiter(&waiter);
            }
            for &needed in flight.waiters.iter().flat_map(|waiter| &waiter.missing) {
                subtract_blocks(&mut removed, needed, |_| {});
            }
            for fill in &mut flight.fills {
                for &unneeded in &removed {
                    subtract_blocks(&mut fill.missing, unneeded, |part| {
                        fetcher.remove_blocks(fill.fetch, part, outbox)
                    });
                }
            }
            keys.push(*key);
        }
        outbox.push(Output::Discard {
            connection,
            request,
            blocks: Some(blocks.start..blocks.end),
        });
        keys.into_iter().flat_map(|key| self.remove_fills(key, is_unneeded)).collect()
    }

    fn remove_fills(
        &mut self,
        key: FlightKey,
        predicate: impl Fn(&Fill, &[Waiter]) -> bool,
    ) -> Vec<FetchId> {
        let Flight { waiters, fills } =
            self.flights.get_mut(&key).expect("the caller found this flight");
        let fetches: Vec<FetchId> =
            fills.extract_if(.., |fill| predicate(fill, waiters)).map(|fill| fill.fetch).collect();
        if fills.is_empty() && waiters.is_empty() {
            self.flights.remove(&key);
        }
        for fetch in &fetches {
            self.fill_keys.remove(fetch);
        }
        fetches
    }
}

fn is_waiting_for(waiter: &Waiter, fill: &Fill) -> bool {
    waiter
        .missing
        .iter()
        .any(|&blocks| fill.missing.iter().any(|other| !other.intersect(blocks).is_empty()))
}

fn is_unneeded(fill: &Fill, waiters: &[Waiter]) -> bool {
    !waiters.iter().any(|waiter| is_waiting_for(waiter, fill))
}

/// Removes `blocks` from `ranges`, and passes each removed part to `visit_removed`.
pub(crate) fn subtract_blocks(
    ranges: &mut Vec<BlockRange>,
    blocks: BlockRange,
    mut visit_removed: impl FnMut(BlockRange),
) {
    while let Some(index) = ranges.iter().position(|range| !range.intersect(blocks).is_empty()) {
        let range = ranges[index];
        visit_removed(range.intersect(blocks));
        let remainders =
            [BlockRange { end: blocks.start, ..range }, BlockRange { start: blocks.end, ..range }];
        ranges.splice(
            index..=index,
            remainders.into_iter().filter(|remainder| !remainder.is_empty()),
        );
    }
}
