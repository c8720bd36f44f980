//! A pull-through cache: serves reads from memory, and fetches each missing block once.
//!
//! A slice is forwarded to every waiting reader as soon as it arrives, so a chain of proxies adds
//! the delay of one slice for each hop, not that of a whole chunk.

use blindcast_format::{BlockRange, PackRef, Payload, VerifiedSlice};
use blindcast_protocol::{
    ConnectionId, Outbox, Output, Priority, RequestId,
    capability::SignedCapability,
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use rustc_hash::FxHashMap;

use crate::{FetchId, FetchSpec, cache::SliceCache};

/// Reads of one pack from one origin share fetches. A hedge to another origin must not wait for them.
type FlightKey = (PackRef, ReadOrigin);

/// Slices of a push that wait for an earlier one: one from each session of three holders.
const MAX_HELD_COUNT: usize = 6;

#[derive(Debug)]
struct Waiter {
    /// `None` for a prefetch, which only fills the cache.
    connection: Option<ConnectionId>,
    request: RequestId,
    priority: Priority,
    missing: Vec<BlockRange>,
    push: Option<PushOrder>,
}

/// Forwards a push in the order of need. Several holders deliver at once, and on a slower link to
/// the viewer, each slice that goes ahead of its turn delays the first frame.
#[derive(Debug)]
struct PushOrder {
    units: Vec<BlockRange>,
    /// The later units follow at `Priority::Prefill`.
    urgent_count: usize,
    /// Slices that are ahead of a missing one, with their indices in `units`.
    held: Vec<(usize, VerifiedSlice)>,
}

impl PushOrder {
    fn find_index(&self, blocks: BlockRange) -> usize {
        self.units.iter().position(|unit| unit.contains(blocks)).unwrap_or(0)
    }
}

impl Waiter {
    fn add_slice(&mut self, slice: VerifiedSlice, outbox: &mut Outbox) {
        match &mut self.push {
            Some(push) => push.held.push((push.find_index(slice.get_blocks()), slice)),
            None => self.send_slice(slice, self.priority, outbox),
        }
    }

    /// Sends the held slices that precede the first gap, and any that would leave the link idle.
    fn release_slices(&mut self, outbox: &mut Outbox) {
        let Some(mut push) = self.push.take() else { return };
        push.held.sort_by_key(|(index, _)| *index);
        let gap_index = self.missing.first().map_or(usize::MAX, |blocks| push.find_index(*blocks));
        // Beside a partial push the viewer reads from channels, and would duplicate what is held.
        let max_held_count = if push.urgent_count < push.units.len() { MAX_HELD_COUNT } else { 0 };
        let excess_count = push.held.len().saturating_sub(max_held_count.min(self.missing.len()));
        let count = push.held.partition_point(|(index, _)| *index <= gap_index).max(excess_count);
        for (index, slice) in push.held.drain(..count) {
            let priority = if index < push.urgent_count {
                self.priority
            } else {
                self.priority.max(Priority::Prefill)
            };
            self.send_slice(slice, priority, outbox);
        }
        self.push = Some(push);
    }

    fn send_slice(&self, slice: VerifiedSlice, priority: Priority, outbox: &mut Outbox) {
        if let Some(connection) = self.connection {
            outbox.send(
                connection,
                priority,
                TransferMessage::Data { request: self.request, slice: slice.into_slice() },
            );
        }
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
            deadline: None,
            capability: self.capability.clone(),
        }
    }
}

#[derive(Debug)]
pub struct Proxy {
    cache: SliceCache,
    flights: FxHashMap<FlightKey, Flight>,
    fill_keys: FxHashMap<FetchId, FlightKey>,
}

impl Proxy {
    pub fn new(cache_capacity: usize) -> Self {
        Self {
            cache: SliceCache::new(cache_capacity),
            flights: FxHashMap::default(),
            fill_keys: FxHashMap::default(),
        }
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cache.get_byte_count()
    }

    pub fn get_fill_count(&self) -> usize {
        self.fill_keys.len()
    }

    /// Returns the pack and origin of `fetch` if it is a fill of this proxy.
    pub fn get_fill(&self, fetch: FetchId) -> Option<(PackRef, ReadOrigin)> {
        self.fill_keys.get(&fetch).copied()
    }

    /// Returns the content of `blocks` if all of them are cached.
    pub fn read_cached(&mut self, pack: PackRef, blocks: BlockRange) -> Option<Payload> {
        let mut parts = Vec::new();
        let gaps = self.cache.read(pack, blocks, |slice| parts.push(slice.into_slice().payload));
        gaps.is_empty().then(|| Payload::concatenate(parts.iter()))
    }

    pub fn insert(&mut self, pack: PackRef, slice: &VerifiedSlice) {
        self.cache.insert(pack, slice);
    }

    /// Sends the cached blocks of the valid `read`, and returns those that nobody fetches yet.
    pub fn handle_read(
        &mut self,
        connection: Option<ConnectionId>,
        read: Read,
        outbox: &mut Outbox,
    ) -> Option<UpstreamRead> {
        self.handle_split_read(connection, read, None, outbox)
    }

    /// Like [`Self::handle_read`], but with `urgent_count` it is a push, whose later slices yield to the starts
    /// of other seeks.
    pub fn handle_split_read(
        &mut self,
        connection: Option<ConnectionId>,
        read: Read,
        urgent_count: Option<usize>,
        outbox: &mut Outbox,
    ) -> Option<UpstreamRead> {
        let Read { request, pack, slices, priority, origin, capability, .. } = read;
        let push = urgent_count.map(|urgent_count| PushOrder {
            units: slices.clone(),
            urgent_count,
            held: Vec::new(),
        });
        let mut waiter = Waiter { connection, request, priority, missing: Vec::new(), push };
        for blocks in slices {
            let gaps = self.cache.read(pack, blocks, |slice| waiter.add_slice(slice, outbox));
            waiter.missing.extend(gaps);
        }
        waiter.release_slices(outbox);
        if waiter.missing.is_empty() {
            return None;
        }
        let priority =
            if origin == ReadOrigin::Upstream { priority.to_fill_priority() } else { priority };
        let flight = self.flights.entry((pack, origin)).or_default();
        let mut units = waiter.missing.clone();
        for fill in flight.fills.iter().filter(|fill| fill.priority <= priority) {
            fill.missing.iter().for_each(|&blocks| subtract_blocks(&mut units, blocks, |_| {}));
        }
        flight.waiters.push(waiter);
        (!units.is_empty()).then_some(UpstreamRead { pack, origin, priority, units, capability })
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
        let Some(key) = self.get_fill(fetch) else { return Vec::new() };
        let flight = self.flights.get_mut(&key).expect("a registered fill has a flight");
        for waiter in &mut flight.waiters {
            let mut missing = std::mem::take(&mut waiter.missing);
            subtract_blocks(&mut missing, slice.get_blocks(), |blocks| {
                waiter.add_slice(slice.narrow(blocks), outbox);
            });
            waiter.missing = missing;
            waiter.release_slices(outbox);
        }
        flight.waiters.retain(|waiter| !waiter.missing.is_empty());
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
        let Some(key) = self.get_fill(fetch) else { return Vec::new() };
        let Flight { waiters, fills } =
            self.flights.get_mut(&key).expect("a registered fill has a flight");
        let fill = fills.iter().find(|fill| fill.fetch == fetch).expect("a flight lists its fills");
        for waiter in waiters.extract_if(.., |waiter| is_waiting_for(waiter, fill)) {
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
            outbox.push(Output::Discard { connection, request });
        }
        let mut keys = Vec::new();
        for (key, flight) in &mut self.flights {
            let waiter_count = flight.waiters.len();
            flight.waiters.retain(|waiter| {
                waiter.connection != Some(connection)
                    || request.is_some_and(|id| id != waiter.request)
            });
            if flight.waiters.len() < waiter_count {
                keys.push(*key);
            }
        }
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
fn subtract_blocks(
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
