//! Assigns this router's tabs as caches of hot titles, and viewers to those caches.
//!
//! A title's blocks are striped over `LANE_COUNT` lanes, and a cache serves one lane. One copy of a
//! segment from the router therefore supplies `LANE_COUNT` uplinks, and each of a viewer's channels
//! carries little enough to finish in a few slow-start rounds.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use blindcast_format::{BlockRange, MerkleRoot, PackSerial, PeerId, TitleId};
use blindcast_protocol::{
    PeerAddress, Timestamp,
    locate::{LANE_COUNT, LaneRoots, LocateMessage},
    nat::{NatBehavior, NatProfile},
    signal::Source,
    transfer::Read,
};
use blindcast_transfer::{Affinity, CacheModel};
use rustc_hash::FxHashMap;

use crate::{
    budget::MAX_IDLE_BACKLOG,
    context::Context,
    fill_forecast::FillForecast,
    lane::{Cache, Lane, LaneRequest, assign_parents, find_cache, find_least_loaded_cache},
    lane_roots::RemoteRoots,
    scenes::RecentScenes,
};

/// A viewer that has not located a chunk for this long no longer counts toward a cache's load.
const VIEWER_TIMEOUT: Duration = Duration::from_secs(8);

/// Round trips of a seek from a new cache, which weigh its latency against its uplink.
const SEEK_RTT_COUNT: f64 = 5.0;

/// Lanes that the routers serve for a viewer without any cache. A cache also serves its empty neighbors.
const MAX_EMPTY_LANE_COUNT: usize = LANE_COUNT / 3;

/// Failed peers from which a viewer whose NAT may be symmetric gets only the caches that such a NAT
/// reaches, even busy ones. Behind a restricted NAT, only a few lanes fail.
const MIN_SYMMETRIC_FAILURE_COUNT: usize = LANE_COUNT / 2;

/// Least interval between two checks of all of a title's caches. A premiere brings a router a
/// request every millisecond, and hundreds of caches.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);

/// Least interval between two spare caches of a lane. It suffices for 1,600 new viewers a second.
const RECRUIT_INTERVAL: Duration = Duration::from_millis(30);

/// A cache is told again to prefetch a scene after this time, because its fill may have failed.
const PREFETCH_INTERVAL: Duration = Duration::from_secs(2);

/// A cache that was dropped is not used again for this long.
const RETIREMENT_DURATION: Duration = Duration::from_secs(30);

struct TitleLanes {
    title_id: TitleId,
    lanes: [Lane; LANE_COUNT],
    refresh_at: Timestamp,
    recruit_at: Timestamp,
    /// Until when the caches have viewers that are only connected.
    waiting_until: Timestamp,
    scenes: RecentScenes,
    /// The candidates for new caches, the best one last, if they were ranked since the latest refresh.
    idle_peers: Option<Vec<IdlePeer>>,
    /// When each holder would finish the reads that it got instead of the lanes.
    holders_until: FxHashMap<PeerId, Timestamp>,
    /// The latest viewer that read each segment from the holders, by the segment's first unit.
    holder_reads: FxHashMap<(PackSerial, BlockRange), (PeerId, Timestamp)>,
}

struct IdlePeer {
    source: Source,
    is_viewer: bool,
}

/// The part of a viewer's read that one cache serves: its own lane, and the empty ones next to it.
struct CacheShare {
    lane: usize,
    /// In the lane's caches, or `None` if another router assigned the cache.
    cache_index: Option<usize>,
    lane_count: usize,
    byte_count: f64,
}

impl TitleLanes {
    /// Returns whether the holders serve `request` instead of the caches of `shares`: if the caches would be
    /// late, cannot sustain their viewers' playback or need an avoidable fill, and the holders are faster.
    /// Speed alone does not suffice, because one outdated measurement of a holder's uplink would then make
    /// every viewer late.
    fn try_assign_holders(
        &mut self,
        now: Timestamp,
        request: &LaneRequest,
        shares: &[CacheShare],
        fill_duration: Duration,
        is_fill_avoidable: bool,
    ) -> bool {
        if !request.is_reading || request.holder_bytes_per_s == 0.0 {
            return false;
        }
        let byte_count = request.lane_bytes.iter().sum::<u64>() as f64;
        let mut duration = fill_duration;
        for share in shares {
            let Some(index) = share.cache_index else { continue };
            let caches = &self.lanes[share.lane];
            let totals = caches.get_totals();
            let load_ratio = share.lane_count as f64 / LANE_COUNT as f64;
            let playback_bytes_per_s =
                totals.viewer_count as f64 * request.playback_bytes_per_s as f64;
            if !request.is_seek
                && (totals.payload_bytes_per_s as f64)
                    < load_ratio * request.holder_bytes_per_s.min(playback_bytes_per_s)
            {
                return true;
            }
            duration =
                duration.max(caches[index].predict_duration(now, fill_duration, share.byte_count));
        }
        let send_duration = Duration::from_secs_f64(byte_count / request.holder_bytes_per_s);
        let holders = request.reachable_holders;
        let is_assigned = (is_fill_avoidable || duration > request.deadline)
            && duration > self.get_holder_backlog(now, holders) + send_duration;
        for holder in holders.iter().filter(|_| is_assigned) {
            let busy_until = self.holders_until.entry(holder.get_id()).or_default();
            *busy_until = now.max(*busy_until) + send_duration;
        }
        is_assigned
    }

    /// Returns the mean backlog of `holders`, weighted by their uplinks.
    fn get_holder_backlog(&self, now: Timestamp, holders: &[Source]) -> Duration {
        let total_bytes_per_s: u64 = holders.iter().map(Source::get_payload_bytes_per_s).sum();
        let backlogs = holders.iter().filter_map(|holder| {
            let share = holder.get_payload_bytes_per_s() as f64 / total_bytes_per_s as f64;
            Some((*self.holders_until.get(&holder.get_id())? - now).mul_f64(share))
        });
        backlogs.sum()
    }
}

pub(crate) struct Lanes {
    uplink_bytes_per_s: f64,
    /// When this router would finish filling the caches that it has allocated for seeks.
    fills_until: Timestamp,
    /// The fills that a seek waits for, and those that playback waits for, which include the former.
    seek_fills: FillForecast,
    all_fills: FillForecast,
    /// What each peer has cached of this router's fills. It keeps them while it is not allocated.
    cache_models: FxHashMap<PeerId, CacheModel>,
    /// The time and the scene of the latest prefetch of each cache.
    prefetches: FxHashMap<PeerId, (Timestamp, (PackSerial, BlockRange))>,

    titles: BTreeMap<MerkleRoot, TitleLanes>,
    /// Peers that are not available as new caches: those in use, and retired ones until a time.
    unavailable: FxHashMap<PeerId, Option<Timestamp>>,
    sharers: BTreeMap<PeerId, Source>,
    pub(crate) remote_roots: RemoteRoots,
}

impl Lanes {
    pub(crate) fn new(uplink_bytes_per_s: u64) -> Self {
        Self {
            uplink_bytes_per_s: uplink_bytes_per_s as f64,
            fills_until: Timestamp::default(),
            seek_fills: FillForecast::new(uplink_bytes_per_s),
            all_fills: FillForecast::new(uplink_bytes_per_s),
            cache_models: FxHashMap::default(),
            prefetches: FxHashMap::default(),

            titles: BTreeMap::new(),
            unavailable: FxHashMap::default(),
            sharers: BTreeMap::new(),
            remote_roots: RemoteRoots::default(),
        }
    }

    /// Beyond the router's idle backlog, parents fill the new caches.
    pub(crate) fn get_fill_backlog(&self, now: Timestamp) -> Duration {
        (self.fills_until - now).min(MAX_IDLE_BACKLOG)
    }

    pub(crate) fn add_sharer(&mut self, context: &Context, id: PeerId, rtt_ms: u16) {
        let address = PeerAddress { id, gateway: context.network.get_router_id(), standby: None };
        let nat = context
            .network
            .get_peer_connection(id)
            .map(|connection| context.network.get_nat(connection))
            .unwrap_or_default();
        self.sharers.insert(
            id,
            Source { address, uplink_kbit_s: 0, rtt_ms, is_direct: true, nat, is_fallback: false },
        );
    }

    pub(crate) fn is_sharer(&self, id: PeerId) -> bool {
        self.sharers.contains_key(&id)
    }

    pub(crate) fn remove_peer(&mut self, id: PeerId) {
        self.sharers.remove(&id);
        self.cache_models.remove(&id);
        self.prefetches.remove(&id);
    }

    /// Returns each lane's cache if it is new to the viewer, or `None` if it gets no cache and needs
    /// too many lanes, or if the holders serve it instead.
    /// A lane that another router assigned stays as it is.
    pub(crate) fn assign(
        &mut self,
        context: &mut Context,
        request: &LaneRequest,
    ) -> Option<[Option<Source>; LANE_COUNT]> {
        let now = context.now;
        let mut title = self.titles.remove(&request.root).unwrap_or_else(|| TitleLanes {
            title_id: request.title_id,
            lanes: Default::default(),
            refresh_at: now,
            recruit_at: now,
            waiting_until: now,
            scenes: RecentScenes::default(),
            idle_peers: None,
            holders_until: FxHashMap::default(),
            holder_reads: FxHashMap::default(),
        });

        if !request.is_reading {
            title.waiting_until = now + VIEWER_TIMEOUT;
        }
        if now >= title.refresh_at {
            (title.refresh_at, title.idle_peers) = (now + REFRESH_INTERVAL, None);
            for caches in &mut title.lanes {
                self.refresh_caches(context, request, caches);
                assign_parents(context, caches, false);
            }
        }
        // A viewer whose NAT may be symmetric prefers the caches that every viewer reaches.
        let nat = NatProfile { ipv4: NatBehavior::Symmetric, ..request.nat };
        let may_be_symmetric = match request.nat.ipv4 {
            NatBehavior::Unknown => true,
            NatBehavior::Restricted => {
                !context.can_detect_symmetric_nat() && !request.failed_peers.is_empty()
            }
            NatBehavior::Open | NatBehavior::Symmetric => false,
        };
        let strict = may_be_symmetric.then_some(LaneRequest { nat, ..*request });
        let is_symmetric = request.nat.ipv4 == NatBehavior::Restricted
            && request.failed_peers.len() >= MIN_SYMMETRIC_FAILURE_COUNT;
        let request = strict.as_ref().filter(|_| is_symmetric).unwrap_or(request);
        let mut new_caches = [None; LANE_COUNT];
        let (mut shares, mut empty_lanes) = (Vec::new(), Vec::new());
        // A new cache's fill competes with the fills in progress, so a busy cache may be the faster one.
        let slack = self.get_fill_backlog(now);

        for (lane, caches) in title.lanes.iter_mut().enumerate() {
            let current = request.current_lanes.get(lane).copied().flatten();
            let current_index = current.and_then(|cache| caches.find_index(cache));
            let byte_count = request.lane_bytes[lane] as f64;
            let share = CacheShare { lane, cache_index: None, lane_count: 1, byte_count };
            if current_index.is_none()
                && current.is_some_and(|peer| !self.unavailable.contains_key(&peer))
            {
                shares.push(share);
                continue;
            }
            // A seek does not pay for the handshakes of lanes that only later segments need.
            if request.is_seek && byte_count == 0.0 && current_index.is_none() {
                continue;
            }
            let index = current_index.or_else(|| {
                strict.iter().chain([request]).find_map(|request| {
                    if let Some(index) = find_cache(now, caches, request, Some(slack)) {
                        return Some(index);
                    }
                    caches.push_cache(self.allocate_cache(
                        context,
                        request,
                        &mut title.idle_peers,
                    )?);
                    self.fills_until = self.fills_until.max(now)
                        + Duration::from_secs_f64(byte_count / self.uplink_bytes_per_s);
                    assign_parents(context, caches, false);
                    Some(caches.len() - 1)
                })
            });
            let Some(index) = index
                .or_else(|| find_cache(now, caches, request, None))
                .or_else(|| find_least_loaded_cache(caches, request))
            else {
                empty_lanes.push(lane);
                continue;
            };
            shares.push(CacheShare { cache_index: Some(index), ..share });
            new_caches[lane] = current_index.is_none().then_some(caches[index].source);
        }
        // A lane's fills pass through its first cache.
        let mut first_caches = [None; LANE_COUNT];
        for share in shares.iter().filter(|share| share.cache_index.is_some()) {
            first_caches[share.lane] = Some(title.lanes[share.lane][0].source.get_id());
        }
        for &lane in &empty_lanes {
            let index = shares.partition_point(|share| share.lane < lane).saturating_sub(1);
            if let Some(neighbor) = shares.get_mut(index) {
                first_caches[lane] = first_caches[neighbor.lane];
                neighbor.lane_count += 1;
                neighbor.byte_count += request.lane_bytes[lane] as f64;
            }
        }
        let get_first_cache =
            |unit| first_caches[Affinity::get_residue(unit, LANE_COUNT as u32) as usize];
        let LaneRequest { pack, units, .. } = *request;
        let is_cached = |unit| {
            let model = get_first_cache(unit).and_then(|peer| self.cache_models.get(&peer));
            model.is_some_and(|model| model.has_unit(pack, unit))
                && !self.all_fills.is_queued(now, pack.serial, unit)
        };
        let uncached_units = Vec::from_iter(units.iter().copied().filter(|unit| !is_cached(*unit)));
        let fills = if request.is_seek { &self.seek_fills } else { &self.all_fills };
        let fill_duration = fills.predict_duration(now, pack.serial, units, &uncached_units);
        // A fill for one viewer relieves no holder, so it is not worth a share of a busy uplink.
        // Adjacent segments share a unit, so a segment with mostly new units counts as new.
        let new_units =
            uncached_units.iter().filter(|unit| !self.all_fills.contains(pack.serial, **unit));
        let segment = units.first().map(|unit| (pack.serial, *unit));
        let last_read = segment.and_then(|segment| title.holder_reads.get(&segment));
        let is_fill_avoidable = !request.is_seek
            && !request.is_in_demand
            && 2 * new_units.count() > units.len()
            && last_read.is_none_or(|(viewer, _)| *viewer == request.viewer)
            && (self.all_fills.has_backlog(now)
                || title.holders_until.values().any(|until| *until > now));
        let uses_lanes = (!shares.is_empty() || empty_lanes.len() <= MAX_EMPTY_LANE_COUNT)
            && !title.try_assign_holders(now, request, &shares, fill_duration, is_fill_avoidable);
        if uses_lanes {
            self.all_fills.record_fill(now, pack.serial, &uncached_units);
            if request.is_seek {
                self.seek_fills.record_fill(now, pack.serial, &uncached_units);
            }
            for &unit in units {
                if let Some(model) =
                    get_first_cache(unit).and_then(|peer| self.cache_models.get_mut(&peer))
                {
                    model.record_read(pack, unit);
                }
            }
        } else if let Some(segment) = segment {
            title.holder_reads.insert(segment, (request.viewer, now));
        }
        // The holders' viewers count too, so that the lanes grow until they are the faster source.
        for CacheShare { lane, cache_index, byte_count, .. } in shares {
            if let Some(index) = cache_index {
                let byte_count = if uses_lanes { byte_count } else { 0.0 };
                title.lanes[lane]
                    .update_cache(index, |cache| cache.record_read(now, request, byte_count));
            }
        }
        self.titles.insert(request.root, title);
        uses_lanes.then_some(new_caches)
    }

    /// Adds a cache to each lane that has room for fewer than `viewer_count` further viewers. Returns those caches
    /// with their lanes.
    pub(crate) fn recruit_spare_caches(
        &mut self,
        context: &mut Context,
        request: &LaneRequest,
        viewer_count: usize,
        ready_at: Timestamp,
    ) -> Vec<(usize, PeerId)> {
        let is_due =
            self.titles.get(&request.root).is_some_and(|title| title.recruit_at <= context.now);
        let Some(mut title) = is_due.then(|| self.titles.remove(&request.root)).flatten() else {
            return Vec::new();
        };
        title.recruit_at = context.now + RECRUIT_INTERVAL;
        let mut spares = Vec::new();
        for (lane, caches) in title.lanes.iter_mut().enumerate() {
            if caches.get_totals().free_slot_count < viewer_count
                && let Some(mut cache) =
                    self.allocate_cache(context, request, &mut title.idle_peers)
            {
                cache.ready_at = ready_at;
                spares.push((lane, cache.source.get_id()));
                caches.push_cache(cache);
                assign_parents(context, caches, false);
            }
        }
        self.titles.insert(request.root, title);
        spares
    }

    pub(crate) fn renew_parents(&mut self, context: &mut Context) {
        self.remote_roots.remove_expired(context.now);
        let router = context.network.get_router_id();
        for (&root, title) in &mut self.titles {
            for (lane, caches) in title.lanes.iter_mut().enumerate() {
                if let Some(first) = caches.first() {
                    let parent = self.remote_roots.find_parent(router, root, lane, &first.source);
                    caches.update_cache(0, |first| first.remote_parent = parent);
                }
                assign_parents(context, caches, true);
            }
            let caches = title.lanes.each_ref().map(|caches| Some(caches.first()?.source));
            context.broadcast(&LocateMessage::LaneRoots(Box::new(LaneRoots { root, caches })));
        }
    }

    /// Returns the first cache of each lane of the revision `root`.
    pub(crate) fn list_roots(&self, root: MerkleRoot) -> [Option<Source>; LANE_COUNT] {
        let title = self.titles.get(&root);
        std::array::from_fn(|lane| Some(title?.lanes[lane].first()?.source))
    }

    /// See `Lane::list_fill_path`. The path of another router's cache is empty.
    pub(crate) fn list_fill_path(
        &self,
        root: MerkleRoot,
        lane: usize,
        cache: PeerId,
    ) -> Vec<PeerId> {
        self.titles.get(&root).map_or(Vec::new(), |title| title.lanes[lane].list_fill_path(cache))
    }

    /// Returns every cache of a waiting audience with its lane, if the scene is to be prefetched.
    pub(crate) fn start_scene(
        &mut self,
        now: Timestamp,
        root: MerkleRoot,
        serial: PackSerial,
        blocks: BlockRange,
    ) -> Option<Vec<(usize, Source)>> {
        let title = self.titles.get_mut(&root).filter(|title| now < title.waiting_until)?;
        if !title.scenes.try_start(now, (serial, blocks)) {
            return None;
        }
        let lanes = title.lanes.iter().enumerate();
        Some(
            lanes
                .flat_map(|(lane, caches)| caches.iter().map(move |cache| (lane, cache.source)))
                .collect(),
        )
    }

    fn allocate_cache(
        &mut self,
        context: &Context,
        request: &LaneRequest,
        idle_peers: &mut Option<Vec<IdlePeer>>,
    ) -> Option<Cache> {
        let peers = idle_peers.get_or_insert_with(|| self.rank_idle_peers(context, request));
        let index = peers.iter().rposition(|peer| {
            (request.is_sharing || !peer.is_viewer)
                && request.allows(&peer.source)
                && !self.unavailable.contains_key(&peer.source.get_id())
        })?;
        let IdlePeer { source, is_viewer } = peers.remove(index);
        self.unavailable.insert(source.get_id(), None);
        tracing::debug!(cache = ?source.get_id(), source.uplink_kbit_s, source.rtt_ms, "allocated a cache");
        Some(Cache::new(context.now, source, is_viewer, request.count_slots(&source)))
    }

    /// Updates the caches' addresses and rates, and retires those that left this router.
    fn refresh_caches(&mut self, context: &Context, request: &LaneRequest, caches: &mut Lane) {
        caches.retain_caches(|cache| {
            let id = cache.source.get_id();
            let tab = context.directory.get_cache_tab(id);
            let sharer = || self.sharers.get(&id).filter(|_| has_open_title(context, request, id));
            let source = tab.or_else(|| sharer().copied());
            cache.is_viewer = tab.is_none();
            match source {
                Some(source) => cache.set_source(request, source),
                None => drop(self.unavailable.insert(id, Some(context.now + RETIREMENT_DURATION))),
            }
            source.is_some()
        });
    }

    /// Returns the peers that are neither caches nor retired, the best one last.
    fn rank_idle_peers(&self, context: &Context, request: &LaneRequest) -> Vec<IdlePeer> {
        let sharers = (self.sharers.iter())
            .filter(|(id, _)| has_open_title(context, request, **id))
            .map(|(_, &source)| IdlePeer { source, is_viewer: true });
        let tabs = context.directory.list_cache_tabs();
        let mut peers: Vec<_> = (tabs.map(|source| IdlePeer { source, is_viewer: false }))
            .chain(sharers)
            .filter(|peer| !self.unavailable.contains_key(&peer.source.get_id()))
            .collect();
        let byte_count = request.playback_bytes_per_s.max(request.lane_bytes.iter().sum()) as f64;
        peers.sort_by_cached_key(|IdlePeer { source, .. }| {
            let is_holder = request.holders.iter().any(|holder| holder.get_id() == source.get_id());
            // Seconds for a seek while the cache serves a few others.
            let seek_s = SEEK_RTT_COUNT * source.get_rtt().as_secs_f64()
                + byte_count / source.get_payload_bytes_per_s() as f64;
            // A sharing viewer's uplink is not measured, and its own playback has priority.
            Reverse((
                is_holder,
                source.nat.ipv4 == NatBehavior::Symmetric,
                source.uplink_kbit_s == 0,
                (seek_s * 1e6) as u64,
                source.get_id(),
            ))
        });
        peers
    }

    /// Records a prefetch of `scene` by `cache` and returns true, unless it repeats a recent one.
    pub(crate) fn try_prefetch(
        &mut self,
        now: Timestamp,
        cache: PeerId,
        scene: (PackSerial, BlockRange),
    ) -> bool {
        let is_repeated = (self.prefetches.get(&cache))
            .is_some_and(|(time, latest)| *latest == scene && now - *time < PREFETCH_INTERVAL);
        self.prefetches.extend((!is_repeated).then_some((cache, (now, scene))));
        !is_repeated
    }

    pub(crate) fn is_cache(&self, peer: PeerId) -> bool {
        self.unavailable.get(&peer) == Some(&None)
    }

    /// Returns whether `read` has a unit of the lane of the cache `peer`, or of a lane without a cache.
    pub(crate) fn is_assigned(&self, peer: PeerId, read: &Read) -> bool {
        let has_peer = |caches: &Lane| caches.find_index(peer).is_some();
        let serves_lane = |title: &TitleLanes, lane: u32| match &title.lanes[lane as usize] {
            caches if caches.is_empty() => title.lanes.iter().any(has_peer),
            caches => has_peer(caches),
        };
        let mut lanes =
            read.slices.iter().map(|unit| Affinity::get_residue(*unit, LANE_COUNT as u32));
        lanes.any(|lane| self.titles.values().any(|title| serves_lane(title, lane)))
    }

    /// Records that the cache `peer` fetches `read` from this router.
    pub(crate) fn record_fill(&mut self, peer: PeerId, read: &Read) {
        let model = self.cache_models.entry(peer).or_default();
        read.slices.iter().for_each(|blocks| model.record_fill(read.pack, *blocks));
    }

    /// Retires the cache `suspect` once two different viewers have reported it.
    pub(crate) fn record_report(&mut self, now: Timestamp, suspect: PeerId, reporter: PeerId) {
        if !self.is_cache(suspect) {
            return;
        }
        for caches in self.titles.values_mut().flat_map(|title| &mut title.lanes) {
            let Some(index) = caches.find_index(suspect) else { continue };
            caches.update_cache(index, |cache| _ = cache.reporter.get_or_insert(reporter));
            if caches[index].reporter != Some(reporter) {
                caches.retain_caches(|cache| cache.source.get_id() != suspect);
                self.unavailable.insert(suspect, Some(now + RETIREMENT_DURATION));
            }
        }
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.seek_fills.remove_expired(now, VIEWER_TIMEOUT);
        self.all_fills.remove_expired(now, VIEWER_TIMEOUT);
        self.unavailable.retain(|_, until| until.is_none_or(|until| until > now));
        for caches in self.titles.values_mut().flat_map(|title| &mut title.lanes) {
            caches.retain_caches(|cache| {
                cache.viewers.retain(|(_, located_at)| now - *located_at < VIEWER_TIMEOUT);
                let is_idle = cache.viewers.is_empty() && now - cache.ready_at >= VIEWER_TIMEOUT;
                if is_idle {
                    self.unavailable.remove(&cache.source.get_id());
                }
                !is_idle
            });
        }
        self.titles.retain(|_, title| {
            title.holder_reads.retain(|_, (_, read_at)| now - *read_at < VIEWER_TIMEOUT);
            title.holders_until.retain(|_, busy_until| *busy_until > now);
            title.lanes.iter().any(|caches| !caches.is_empty())
        });
    }

    /// Returns the title and the number of caches of each revision that has lanes.
    pub(crate) fn count_caches(&self) -> impl Iterator<Item = (TitleId, usize)> {
        self.titles
            .values()
            .map(|title| (title.title_id, title.lanes.iter().map(|caches| caches.len()).sum()))
    }
}

/// Returns whether `peer` has opened the revision of `request` with a ticket of its own.
fn has_open_title(context: &Context, request: &LaneRequest, peer: PeerId) -> bool {
    let connection = context.network.get_peer_connection(peer);
    connection.is_some_and(|connection| request.access.is_open(connection, request.root))
}
