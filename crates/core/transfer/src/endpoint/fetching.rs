//! Runs an endpoint's fetches: chooses their paths, collects their slices and ends them.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackRef, Payload, VerifiedSlice};
use blindcast_protocol::{
    Priority, Timestamp,
    capability::SignedCapability,
    locate::{CacheParent, Push},
    signal::Source,
    transfer::{RefusalReason, SourceFault, TransferMessage},
};

use super::{Endpoint, EndpointEvent, parallel_channels::Checkpoint};
use crate::{
    FetchEvent, FetchId, FetchSpec, Path, PathRole, SourceSet, UNIT_BLOCK_COUNT, UpstreamRead,
    paths::{Escalation, PathBuilder},
};

/// Time without progress after which a fetch with a deadline fails, and one without or in a router's queue.
const INTERACTIVE_TIMEOUT: Duration = Duration::from_secs(5);
const BULK_TIMEOUT: Duration = Duration::from_secs(40);

/// A cache fill turns from the gateway to the standby, and from a connected parent to the
/// routers, if it is predicted to take longer.
const FILL_HEDGE_DELAY: Duration = Duration::from_millis(700);

/// Units per fetch without a deadline: enough to balance the sources, few enough to be cheap.
const TARGET_UNIT_COUNT: u32 = 12;
const UNIT_BLOCK_COUNT_RANGE: (u32, u32) = (4, 64);

/// A unit takes about this long on a source's idle uplink, so that a busy one still shows progress.
const SOURCE_UNIT_DURATION: Duration = Duration::from_millis(150);

#[derive(Clone, Debug)]
pub struct FetchRequest {
    pub pack: PackRef,
    /// A non-empty part of the pack.
    pub blocks: BlockRange,
    pub sources: Vec<Source>,
    pub priority: Priority,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    #[error(
        "no replica is readable: {source_count} known, of which {corrupt_count} sent corrupt data"
    )]
    SourcesExhausted { source_count: usize, corrupt_count: usize },
    #[error("no replica sent data for {timeout:?}")]
    Timeout { timeout: Duration },
}

#[derive(Debug)]
pub(super) struct ActiveFetch {
    pack: PackRef,
    pub(super) sources: SourceSet,
    pub(super) deadline: Option<Timestamp>,
    pub(super) total_bytes: u64,
    pub(super) verified_bytes: u64,
    pub(super) checkpoint: Checkpoint,
    pub(super) priority: Priority,
    escalation: Escalation,
    /// See [`Escalation::for_starvation`].
    starvation_escalation: Escalation,
    last_slice_at: Timestamp,
    /// When the fetch was last found waiting behind another one.
    queued_at: Timestamp,
    corrupt_count: usize,
    pub(super) slices: Vec<VerifiedSlice>,
    pub(super) is_reporting_progress: bool,
}

impl Endpoint {
    /// Lets the running and later fetches that `capability` covers present it.
    pub fn add_capability(&mut self, now: Timestamp, capability: SignedCapability) {
        self.fetcher.renew_capability(&capability);
        self.capabilities.insert(now, capability);
    }

    /// Starts a fetch that relays through a router only if no data channel works. It resumes
    /// from the verified blocks of a recent fetch that failed or was canceled.
    pub fn start_fetch(&mut self, now: Timestamp, request: FetchRequest) -> FetchId {
        let sources = SourceSet { holders: request.sources, ..SourceSet::default() };
        self.start_fetch_with_deadline(
            now,
            request.pack,
            request.blocks,
            request.priority,
            sources,
            None,
        )
    }

    /// Like [`Self::start_fetch`], but reuses no block, so that its result proves what the sources have.
    pub fn start_uncached_fetch(&mut self, now: Timestamp, request: FetchRequest) -> FetchId {
        let retained_blocks = std::mem::take(&mut self.retained_blocks);
        let fetch = self.start_fetch(now, request);
        self.retained_blocks = retained_blocks;
        fetch
    }

    /// Starts a fetch that also relays the bytes which would otherwise arrive after `deadline`.
    pub fn start_fetch_with_deadline(
        &mut self,
        now: Timestamp,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
        sources: SourceSet,
        deadline: Option<Timestamp>,
    ) -> FetchId {
        let unit_length = if priority <= Priority::Seek || sources.is_hot || deadline.is_some() {
            UNIT_BLOCK_COUNT
        } else {
            self.choose_unit_length(blocks, &sources.holders)
        };
        let (slices, gaps) = if sources.bypasses_caches {
            (Vec::new(), vec![blocks])
        } else {
            self.retained_blocks.read(pack, blocks)
        };
        // Aligned units are the same for every reader, so caches never split them.
        let units = gaps.iter().flat_map(|gap| gap.split_aligned(unit_length)).collect();
        let capability = self.capabilities.find(pack.serial, blocks);
        let spec = FetchSpec {
            pack,
            units,
            priority,
            is_interactive: deadline.is_some(),
            deadline,
            bypasses_caches: sources.bypasses_caches,
            capability,
        };
        let fetch = self.register_fetch(now, (spec, Vec::new()), sources, deadline, slices);
        self.process_changes(now);
        fetch
    }

    /// Returns the blocks per unit of a fetch that reads holders and has no deadline.
    fn choose_unit_length(&self, blocks: BlockRange, holders: &[Source]) -> u32 {
        let downlink = self
            .access_link
            .estimate_downlink_bytes_per_s()
            .map(|rate| (rate, self.paced_unit_duration));
        let uplinks =
            holders.iter().map(|source| (source.get_payload_bytes_per_s(), SOURCE_UNIT_DURATION));
        let lengths = uplinks.chain(downlink).map(|(bytes_per_s, duration)| {
            (bytes_per_s as f64 * duration.as_secs_f64()) as u32 / BLOCK_LENGTH
        });
        let length = lengths.fold(blocks.len() / TARGET_UNIT_COUNT, u32::min);
        length.next_power_of_two().clamp(UNIT_BLOCK_COUNT_RANGE.0, UNIT_BLOCK_COUNT_RANGE.1)
    }

    pub(super) fn set_parent(&mut self, now: Timestamp, parent: Option<CacheParent>) {
        self.parent = parent;
        self.connect_sources(
            now,
            &SourceSet { lanes: vec![parent.map(|parent| parent.source)], ..SourceSet::default() },
        );
    }

    /// Opens channels to `sources` ahead of a fetch, and keeps the open ones from timing out.
    pub fn connect_sources(&mut self, now: Timestamp, sources: &SourceSet) {
        for path in self.build_paths(now, sources, None, Escalation::None) {
            if path.role == PathRole::Direct && path.expected_open_at.is_none() {
                self.outbox.send_control(path.connection, TransferMessage::Echo { sent_at: now });
            }
        }
        self.process_changes(now);
    }

    /// Gives the lanes of `sources` to a fetch that has none. [`Self::add_sources`] then connects them.
    pub fn set_first_lanes(&mut self, fetch: FetchId, sources: &SourceSet) {
        let Some(ActiveFetch { sources: known, .. }) = self.fetches.get_mut(&fetch) else { return };
        if known.is_hot && known.lanes.iter().all(Option::is_none) {
            (known.lanes, known.complete_lanes) = (sources.lanes.clone(), sources.complete_lanes);
        }
    }

    pub fn add_sources(&mut self, now: Timestamp, fetch: FetchId, sources: Vec<Source>) {
        let Some(active) = self.fetches.get_mut(&fetch) else { return };
        active
            .sources
            .holders
            .retain(|known| !sources.iter().any(|source| source.get_id() == known.get_id()));
        active.sources.holders.extend(sources);
        self.add_missing_paths(now, fetch);
        self.process_changes(now);
    }

    /// Stops using the holders that are not in `sources`. A departed peer does not close its channels.
    pub fn replace_sources(&mut self, now: Timestamp, fetch: FetchId, sources: Vec<Source>) {
        let Some(active) = self.fetches.get_mut(&fetch) else { return };
        let is_removed =
            |known: &mut Source| sources.iter().all(|source| source.get_id() != known.get_id());
        for removed in active.sources.holders.extract_if(.., is_removed) {
            self.fetcher.remove_peer(fetch, removed.get_id(), &mut self.outbox);
        }
        self.add_sources(now, fetch, sources);
    }

    pub fn set_fetch_priority(&mut self, fetch: FetchId, priority: Priority) {
        self.fetches.entry(fetch).and_modify(|active| active.priority = priority);
        self.fetcher.set_priority(fetch, priority, &mut self.outbox);
    }

    /// Returns the verified bytes of a running fetch, resumed ones included.
    pub fn get_fetch_progress(&self, fetch: FetchId) -> u64 {
        self.fetches.get(&fetch).map_or(0, |active| active.verified_bytes)
    }

    pub fn cancel_fetch(&mut self, fetch: FetchId) {
        if let Some(active) = self.fetches.remove(&fetch).filter(|active| active.deadline.is_none())
        {
            self.retained_blocks.insert(active.pack, &active.slices);
        }
        self.fetcher.cancel(fetch, &mut self.outbox);
    }

    pub(super) fn start_fill(&mut self, now: Timestamp, read: UpstreamRead) {
        // An idle router fills a cache for a seek sooner than the handshake with its parent ends.
        let is_connected = |parent: Source| {
            self.dialer.channels.list_outgoing().any(|(peer, channel)| {
                peer == parent.get_id() && channel.connecting_since.is_none()
            })
        };
        let is_seek = read.priority <= Priority::Seek;
        let parent = self
            .parent
            .filter(|parent| !(is_seek && parent.is_playback_only))
            .map(|parent| parent.source);
        let deadline = if is_seek && parent.is_some_and(|parent| !is_connected(parent)) {
            now
        } else {
            read.deadline.unwrap_or(now).max(now + FILL_HEDGE_DELAY)
        };
        self.fill_from_lanes(now, read, parent.map(Some).into_iter().collect(), deadline);
    }

    /// Fetches `read` from `lanes`, and from the routers what those would deliver after `deadline`.
    pub(super) fn fill_from_lanes(
        &mut self,
        now: Timestamp,
        read: UpstreamRead,
        lanes: Vec<Option<Source>>,
        deadline: Timestamp,
    ) {
        let sources = SourceSet { lanes, is_hot: true, ..SourceSet::default() };
        let fetch = self.register_fetch(
            now,
            (read.to_fetch_spec(), Vec::new()),
            sources,
            Some(deadline),
            Vec::new(),
        );
        self.proxy.register_fill(fetch, read);
    }

    pub(super) fn register_fetch(
        &mut self,
        now: Timestamp,
        (mut spec, pushes): (FetchSpec, Vec<(Path, Push)>),
        sources: SourceSet,
        deadline: Option<Timestamp>,
        slices: Vec<VerifiedSlice>,
    ) -> FetchId {
        // A premiere has no bytes to spare, and a slow downlink gets its pushes from one router.
        let standby = self.sessions.list().get(1).map(|session| session.connection);
        self.warm_up.record_fetch(standby.filter(|_| !sources.is_hot && !self.is_downlink_slow()));
        let pack = spec.pack;
        // A new channel needs three round trips for a whole unit, so a cold seek reads single blocks.
        if spec.priority == Priority::Seek {
            // So does a hot one that has fewer units than lanes that serve any of them.
            let complete_count = sources.complete_lanes.iter().filter(|flag| **flag).count();
            let has_idle_lanes = spec.units.len() < complete_count;
            let split_unit = |unit: &BlockRange| {
                let is_split = match sources.is_hot && !has_idle_lanes {
                    true => (pushes.iter().flat_map(|(_, push)| &push.units))
                        .filter(|pushed| *pushed != unit)
                        .chain(sources.channel_pushes.iter().map(|push| &push.blocks))
                        .any(|pushed| unit.contains(*pushed)),
                    false => pushes.iter().all(|(_, push)| !push.units.contains(unit)),
                };
                unit.split_aligned(if is_split { 1 } else { UNIT_BLOCK_COUNT })
            };
            spec.units = spec.units.iter().flat_map(split_unit).collect();
        }
        let verified_bytes = slices.iter().map(|slice| slice.get_payload().len() as u64).sum();
        let missing_bytes: u64 =
            spec.units.iter().map(|unit| u64::from(unit.len() * BLOCK_LENGTH)).sum();
        // Routers that reach no other may be unable to fill any cache, so the holders are needed too.
        let needs_holders = sources.is_hot && !self.is_tab && self.sessions.are_all_isolated();
        let escalation = if needs_holders { Escalation::Relocation } else { Escalation::None };
        self.connect_holders(now, &sources, missing_bytes, deadline);
        let mut paths = self.build_paths(now, &sources, deadline, escalation);
        paths.extend(self.build_range_paths(now, &spec));
        let priority = spec.priority;
        let starvation_escalation = Escalation::for_starvation(&sources, &spec);
        let fetch = self.fetcher.create_job(now, spec, pushes);
        for push in &sources.channel_pushes {
            let is_sender =
                |path: &Path| path.connection.0 == push.offer.0 && path.expected_open_at.is_some();
            if let Some(path) = paths.iter().find(|path| is_sender(path)) {
                self.fetcher.add_pushing_channel(now, fetch, path.clone(), push);
            }
        }
        self.fetcher.add_paths(now, fetch, paths, &mut self.outbox);
        self.fetches.insert(
            fetch,
            ActiveFetch {
                is_reporting_progress: false,
                pack,
                sources,
                deadline,
                escalation,
                starvation_escalation,
                last_slice_at: Timestamp::default(),
                queued_at: now,
                corrupt_count: 0,
                total_bytes: verified_bytes + missing_bytes,
                verified_bytes,
                checkpoint: Checkpoint::new(now, verified_bytes),
                priority,
                slices,
            },
        );
        fetch
    }

    fn build_paths(
        &mut self,
        now: Timestamp,
        sources: &SourceSet,
        deadline: Option<Timestamp>,
        escalation: Escalation,
    ) -> Vec<Path> {
        let mut builder = PathBuilder {
            now,
            is_viewer: !self.is_tab,
            sessions: &self.sessions,
            dialer: &mut self.dialer,
            outbox: &mut self.outbox,
            faulty_peers: &self.faulty_peers,
        };
        builder.build_paths(sources, deadline, escalation)
    }

    pub(super) fn add_missing_paths(&mut self, now: Timestamp, fetch: FetchId) {
        let Some(active) = self.fetches.remove(&fetch) else { return };
        let paths = self.build_paths(now, &active.sources, active.deadline, active.escalation);
        self.fetcher.add_paths(now, fetch, paths, &mut self.outbox);
        self.fetches.insert(fetch, active);
    }

    /// Gives every fetch the paths through a new router.
    pub(super) fn refresh_paths(&mut self, now: Timestamp) {
        let fetches: Vec<FetchId> = self.fetches.keys().copied().collect();
        fetches.into_iter().for_each(|fetch| self.add_missing_paths(now, fetch));
    }

    pub(super) fn process_fetch_events(&mut self, now: Timestamp) {
        while let Some(event) = self.fetcher.poll_event() {
            match event {
                FetchEvent::Slice { fetch, slice } => {
                    self.collect_slice(now, fetch, slice);
                    self.measure_bulk_rate(now, fetch);
                }
                FetchEvent::Completed { fetch, report } => {
                    if let Some(active) = self.fetches.remove(&fetch) {
                        if active.deadline.is_some() {
                            // A seek's channels open while routers send, so only playback shows their rate.
                            if !active.is_reporting_progress && !active.sources.is_hot {
                                self.channel_bytes_per_s =
                                    report.channel_bytes_per_s.or(self.channel_bytes_per_s);
                            }
                            self.retained_blocks.insert_last_block(active.pack, &active.slices);
                        }
                        let mut slices = active.slices;
                        let payload = join_slices(&mut slices);
                        self.events.push_back(EndpointEvent::FetchCompleted {
                            fetch,
                            payload,
                            slices,
                            report,
                        });
                    }
                }
                FetchEvent::Starved { fetch, idle_duration } => {
                    self.handle_starvation(now, fetch, idle_duration)
                }
                FetchEvent::Late { fetch } => self.add_fallback_sources(now, fetch),
                FetchEvent::CapabilityExpired { fetch } => {
                    if self.proxy.get_fill(fetch).is_none() {
                        self.events.push_back(EndpointEvent::FetchStarved { fetch });
                    }
                }
                FetchEvent::UpstreamMissing { fetch } => {
                    self.fetches
                        .entry(fetch)
                        .and_modify(|active| active.escalation = Escalation::Relocation);
                    self.add_missing_paths(now, fetch);
                }
                FetchEvent::SourceFailed { fetch, peer, pack, fault } => {
                    if fault != SourceFault::Missing {
                        self.faulty_peers.insert(now, peer);
                    }
                    if let (Some(active), SourceFault::Corrupt { .. }) =
                        (self.fetches.get_mut(&fetch), fault)
                    {
                        active.corrupt_count += 1;
                    }
                    self.events.push_back(EndpointEvent::SourceFailed { peer, pack, fault });
                }
            }
        }
    }

    fn collect_slice(&mut self, now: Timestamp, fetch: FetchId, slice: VerifiedSlice) {
        if self.proxy.get_fill(fetch).is_some() {
            let fills = self.proxy.handle_slice(fetch, &slice, &mut self.outbox);
            if !fills.is_empty() {
                self.report_prefetches();
            }
            fills.into_iter().for_each(|fill| self.cancel_fetch(fill));
        } else if let Some(active) = self.fetches.get_mut(&fetch) {
            if self.is_caching && active.sources.is_hot {
                self.proxy.insert(active.pack, &slice);
            }
            active.verified_bytes += slice.get_payload().len() as u64;
            active.slices.push(slice);
            active.last_slice_at = now;
            self.events.extend(
                active.is_reporting_progress.then_some(EndpointEvent::FetchProgressed { fetch }),
            );
        }
    }

    /// Restarts the timeouts of a bulk fetch whose holders are delivering this endpoint's other fetches.
    fn detect_own_queue(&mut self, now: Timestamp, fetch: FetchId) {
        let Some(active) = self.fetches.get(&fetch).filter(|active| active.deadline.is_none())
        else {
            return;
        };
        let advancing = self.fetches.iter().filter(|(id, other)| {
            **id != fetch
                && other.verified_bytes > 0
                && now - other.last_slice_at < BULK_TIMEOUT / 4
        });
        let peers: Vec<_> = advancing
            .flat_map(|(_, other)| &other.sources.holders)
            .map(Source::get_id)
            .filter(|peer| active.sources.holders.iter().any(|own| own.get_id() == *peer))
            .collect();
        for (_, status) in
            self.dialer.channels.list_outgoing().filter(|(peer, _)| peers.contains(peer))
        {
            self.fetcher.record_busy_server(now, status.connection);
        }
        if let Some(active) = self.fetches.get_mut(&fetch).filter(|_| !peers.is_empty()) {
            active.queued_at = now;
        }
    }

    /// A trickle from slow holders must not hide an idle archive. The holders of a hot pack stay
    /// unused, because all of its readers would be late together.
    fn add_fallback_sources(&mut self, now: Timestamp, fetch: FetchId) {
        let Some(active) = self.fetches.get_mut(&fetch) else { return };
        let is_unused = |source: &Source| {
            source.is_fallback || self.faulty_peers.contains(now, source.get_id())
        };
        if !active.sources.is_hot && active.sources.holders.iter().any(is_unused) {
            active.escalation = Escalation::Relocation;
            self.add_missing_paths(now, fetch);
        }
    }

    fn handle_starvation(&mut self, now: Timestamp, fetch: FetchId, idle_duration: Duration) {
        if idle_duration.is_zero() && self.fetcher.has_path(fetch) {
            return self.check_routers(now);
        }
        self.query_silent_sources(now, fetch);
        self.detect_own_queue(now, fetch);
        let Some(active) = self.fetches.get_mut(&fetch) else { return };
        active.escalation = match self.fetcher.has_path(fetch) {
            true => active.escalation.max(active.starvation_escalation),
            false => Escalation::Relocation,
        };
        let is_waiting = active.escalation < Escalation::Relocation;
        let idle_duration = idle_duration.min(now - active.queued_at);
        let is_bulk = active.deadline.is_none() || self.fetcher.is_queued_at_router(fetch);
        let timeout = if is_bulk { BULK_TIMEOUT } else { INTERACTIVE_TIMEOUT };
        let exhausted = FetchError::SourcesExhausted {
            source_count: active.sources.holders.len(),
            corrupt_count: active.corrupt_count,
        };
        self.add_missing_paths(now, fetch);
        // Without a session no path can be built, so the fetch waits for one.
        let is_exhausted = !self.fetcher.has_path(fetch) && self.get_address().is_some();
        let error = if is_exhausted {
            Some(exhausted)
        } else {
            (idle_duration >= timeout).then_some(FetchError::Timeout { timeout })
        };
        match (error, self.proxy.get_fill(fetch)) {
            (None, None) if is_waiting => self.check_routers(now),
            (None, None) => self.events.push_back(EndpointEvent::FetchStarved { fetch }),
            (None, Some(_)) => {}
            (Some(error), None) => {
                self.cancel_fetch(fetch);
                self.events.push_back(EndpointEvent::FetchFailed { fetch, error });
            }
            (Some(_), Some(_)) => {
                let fills = self.proxy.fail_fill(fetch, RefusalReason::Missing, &mut self.outbox);
                fills.into_iter().for_each(|fill| self.cancel_fetch(fill));
            }
        }
    }
}

/// Joins slices that cover one range and may overlap.
fn join_slices(slices: &mut [VerifiedSlice]) -> Payload {
    slices.sort_by_key(VerifiedSlice::get_blocks);
    let mut joined_end = 0;
    let parts: Vec<Payload> = slices
        .iter()
        .filter_map(|slice| {
            let (blocks, payload) = (slice.get_blocks(), slice.get_payload());
            let overlap = (joined_end.max(blocks.start) - blocks.start) * BLOCK_LENGTH;
            let is_new = blocks.end > joined_end;
            joined_end = joined_end.max(blocks.end);
            is_new.then(|| payload.slice(overlap as usize..payload.len()))
        })
        .collect();
    Payload::concatenate(parts.iter())
}
