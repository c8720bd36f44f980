//! Assigns this router's tabs as caches of hot titles, and viewers to those caches.
//!
//! A title's blocks are striped over `LANE_COUNT` lanes, and a cache serves one lane. One copy of a
//! segment from the router therefore supplies `LANE_COUNT` uplinks, and each of a viewer's channels
//! carries little enough to finish in a few slow-start rounds.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{BlockRange, MerkleRoot, PackSerial, PeerId, TitleId};
use blindcast_protocol::{
    LinkId, PeerAddress, Timestamp,
    locate::{LANE_COUNT, LocateMessage},
    signal::Source,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::budget::MAX_IDLE_BACKLOG;
use crate::context::Context;

/// Connections per cache. Browsers slow down with more than a few dozen.
const MAX_VIEWER_COUNT: usize = 48;

/// The same when no further cache is available. A peer accepts a few more, for children and seeks.
const MAX_OVERLOADED_VIEWER_COUNT: usize = 88;

/// Share of a cache's uplink that its viewers may use on average. Near saturation the uplink's queue
/// drops packets, and a seek waits for a retransmission timeout.
const UPLINK_SHARE: f64 = 0.35;

/// A cache with more queued seek work, or more work in all, takes no new viewer.
const MAX_SEEK_BACKLOG: Duration = Duration::from_millis(60);
const MAX_BACKLOG: Duration = Duration::from_millis(200);

/// A viewer that has not located a chunk for this long no longer counts toward a cache's load.
const VIEWER_TIMEOUT: Duration = Duration::from_secs(8);

/// Round trips of a seek from a new cache, which weigh its latency against its uplink.
const SEEK_RTT_COUNT: f64 = 5.0;

/// Lanes that may lack a cache. Their neighbors serve them.
const MAX_EMPTY_LANE_COUNT: usize = LANE_COUNT / 3;

/// Caches that one cache fills. Only the first cache of a lane is filled by the router.
const MAX_CHILD_COUNT: usize = 4;

/// Least interval between two checks of all of a title's caches. A premiere brings a router a
/// request every millisecond, and hundreds of caches.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);

/// A cache that was dropped is not used again for this long.
const RETIREMENT_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotTitle {
    pub title_id: TitleId,
    pub viewer_count: u64,
    pub cache_count: u64,
}

struct Cache {
    source: Source,
    viewers: Vec<(LinkId, Timestamp)>,
    /// When the cache would finish the seeks that were sent to it, and all reads at its share of the
    /// uplink.
    seeks_until: Timestamp,
    busy_until: Timestamp,
    /// The first of the two viewers whose reports retire the cache.
    reporter: Option<PeerId>,
    /// An earlier cache of the lane, or `None` for the router.
    parent: Option<PeerId>,
}

struct TitleLanes {
    title_id: TitleId,
    lanes: [Vec<Cache>; LANE_COUNT],
    refresh_at: Timestamp,
    /// The latest scene that every cache was told to fill.
    scene: Option<(PackSerial, BlockRange)>,
}

/// A viewer's need for caches.
pub(super) struct LaneRequest<'a> {
    pub(super) title_id: TitleId,
    pub(super) root: MerkleRoot,
    pub(super) link: LinkId,
    pub(super) viewer: PeerId,
    pub(super) current_lanes: &'a [Option<PeerId>],
    pub(super) excluded_peers: &'a [PeerId],
    /// Holders of the hot pack. Their uplinks are needed to fill the caches.
    pub(super) holders: &'a [Source],
    /// Bytes that the viewer reads now from each lane. A short segment touches only some lanes.
    pub(super) lane_bytes: [u64; LANE_COUNT],
    pub(super) is_seek: bool,
    pub(super) playback_bytes_per_s: u64,
}

impl LaneRequest<'_> {
    fn allows(&self, cache: PeerId) -> bool {
        cache != self.viewer && !self.excluded_peers.contains(&cache)
    }
}

/// The cache of one lane, if it is one of this router's.
#[derive(Clone, Copy)]
pub(super) struct Assignment {
    pub(super) source: Source,
    pub(super) is_new: bool,
}

pub(super) struct Lanes {
    uplink_bytes_per_s: f64,
    /// When this router would finish filling the caches that it has recruited for seeks.
    fills_until: Timestamp,
    titles: BTreeMap<MerkleRoot, TitleLanes>,
    /// Peers that are not available as new caches: those in use, and retired ones until a time.
    unavailable: FxHashMap<PeerId, Option<Timestamp>>,
    sharers: BTreeMap<PeerId, Source>,
}

impl Lanes {
    pub(super) fn new(uplink_bytes_per_s: u64) -> Self {
        Self {
            uplink_bytes_per_s: uplink_bytes_per_s as f64,
            fills_until: Timestamp::default(),
            titles: BTreeMap::new(),
            unavailable: FxHashMap::default(),
            sharers: BTreeMap::new(),
        }
    }

    /// Beyond the router's idle backlog, parents fill the new caches.
    pub(super) fn get_fill_backlog(&self, now: Timestamp) -> Duration {
        (self.fills_until - now).min(MAX_IDLE_BACKLOG)
    }

    pub(super) fn add_sharer(&mut self, context: &Context, id: PeerId, rtt_ms: u16) {
        let address = PeerAddress { id, gateway: context.network.get_router_id(), standby: None };
        self.sharers.insert(
            id,
            Source { address, uplink_kbit_s: 0, rtt_ms, is_direct: true, is_fallback: false },
        );
    }

    pub(super) fn remove_sharer(&mut self, id: PeerId) {
        self.sharers.remove(&id);
    }

    /// Returns the viewer's cache in each lane, or `None` if too many lanes have no cache with room.
    /// A lane that another router assigned stays as it is, and has no entry.
    pub(super) fn assign(
        &mut self,
        context: &mut Context,
        request: &LaneRequest,
    ) -> Option<[Option<Assignment>; LANE_COUNT]> {
        let now = context.now;
        let mut title = self.titles.remove(&request.root).unwrap_or_else(|| TitleLanes {
            title_id: request.title_id,
            lanes: Default::default(),
            refresh_at: now,
            scene: None,
        });
        if now >= title.refresh_at {
            title.refresh_at = now + REFRESH_INTERVAL;
            for caches in &mut title.lanes {
                self.refresh_caches(context, caches);
                link_caches(context, caches);
            }
        }
        let mut recruits: Option<Vec<Source>> = None;
        let mut assignments = [None; LANE_COUNT];
        let mut empty_lane_count = 0;
        // A new cache's fill competes with the fills in progress, so a busy cache may be the faster one.
        let slack = self.get_fill_backlog(now);

        for (lane, caches) in title.lanes.iter_mut().enumerate() {
            let current = request.current_lanes.get(lane).copied().flatten();
            let current_index =
                caches.iter().position(|cache| Some(cache.source.get_id()) == current);
            if current_index.is_none()
                && current.is_some_and(|peer| !self.unavailable.contains_key(&peer))
            {
                continue;
            }
            let byte_count = request.lane_bytes[lane] as f64;
            // A seek does not pay for the handshakes of lanes that only later segments need.
            if request.is_seek && byte_count == 0.0 && current_index.is_none() {
                continue;
            }
            let index = current_index
                .or_else(|| find_cache(now, caches, request, Some(slack)))
                .or_else(|| {
                    caches.push(self.recruit_cache(context, request, &mut recruits)?);
                    self.fills_until = self.fills_until.max(now)
                        + Duration::from_secs_f64(byte_count / self.uplink_bytes_per_s);
                    link_caches(context, caches);
                    Some(caches.len() - 1)
                });
            let Some(index) = index
                .or_else(|| find_cache(now, caches, request, None))
                .or_else(|| find_least_loaded_cache(caches, request))
            else {
                empty_lane_count += 1;
                continue;
            };
            let cache = &mut caches[index];
            cache.viewers.retain(|(link, _)| *link != request.link);
            cache.viewers.push((request.link, now));
            let duration =
                Duration::from_secs_f64(byte_count / cache.source.get_payload_bytes_per_s() as f64);
            cache.busy_until = cache.busy_until.max(now) + duration.div_f64(UPLINK_SHARE);
            if request.is_seek {
                cache.seeks_until = cache.seeks_until.max(now) + duration;
            }
            assignments[lane] =
                Some(Assignment { source: cache.source, is_new: current_index.is_none() });
        }
        self.titles.insert(request.root, title);
        (empty_lane_count <= MAX_EMPTY_LANE_COUNT).then_some(assignments)
    }

    /// Returns every cache of the title with its lane, unless the scene has started.
    pub(super) fn start_scene(
        &mut self,
        root: MerkleRoot,
        serial: PackSerial,
        blocks: BlockRange,
    ) -> Option<Vec<(usize, Source)>> {
        let title = self.titles.get_mut(&root)?;
        if title.scene.replace((serial, blocks)) == Some((serial, blocks)) {
            return None;
        }
        let lanes = title.lanes.iter().enumerate();
        Some(
            lanes
                .flat_map(|(lane, caches)| caches.iter().map(move |cache| (lane, cache.source)))
                .collect(),
        )
    }

    /// `recruits` keeps the ranking of idle peers between the lanes of one request.
    fn recruit_cache(
        &mut self,
        context: &Context,
        request: &LaneRequest,
        recruits: &mut Option<Vec<Source>>,
    ) -> Option<Cache> {
        let source = recruits.get_or_insert_with(|| self.list_recruits(context, request)).pop()?;
        self.unavailable.insert(source.get_id(), None);
        tracing::debug!(cache = ?source.get_id(), source.uplink_kbit_s, source.rtt_ms, "recruited a cache");
        let now = context.now;
        // The cache may remember a parent from an earlier title, so it needs a message in any case.
        let parent = Some(source.get_id());
        Some(Cache {
            source,
            viewers: Vec::new(),

            seeks_until: now,
            busy_until: now,
            reporter: None,
            parent,
        })
    }

    /// Updates the caches' addresses and rates, and retires those that left this router.
    fn refresh_caches(&mut self, context: &Context, caches: &mut Vec<Cache>) {
        caches.retain_mut(|cache| {
            let id = cache.source.get_id();
            let source =
                context.storage.get_cache_tab(id).or_else(|| self.sharers.get(&id).copied());
            match source {
                Some(source) => cache.source = source,
                None => drop(self.unavailable.insert(id, Some(context.now + RETIREMENT_DURATION))),
            }
            source.is_some()
        });
    }

    /// Returns up to `LANE_COUNT` idle peers, the best one last.
    fn list_recruits(&self, context: &Context, request: &LaneRequest) -> Vec<Source> {
        let candidates =
            context.storage.list_cache_tabs().chain(self.sharers.values().copied()).filter(
                |source| {
                    let id = source.get_id();
                    request.allows(id) && !self.unavailable.contains_key(&id)
                },
            );
        let mut ranked: Vec<_> = candidates
            .map(|source| {
                let is_holder =
                    request.holders.iter().any(|holder| holder.get_id() == source.get_id());
                // Seconds for a seek while the cache serves a few others.
                let transfer_s = request.playback_bytes_per_s.max(request.lane_bytes.iter().sum())
                    as f64
                    / source.get_payload_bytes_per_s() as f64;
                let seek_s = SEEK_RTT_COUNT * source.get_rtt().as_secs_f64() + transfer_s;
                // A sharing viewer's uplink is not measured, and its own playback has priority.
                (
                    (is_holder, source.uplink_kbit_s == 0, (seek_s * 1e6) as u64, source.get_id()),
                    source,
                )
            })
            .collect();
        if ranked.len() > LANE_COUNT {
            ranked.select_nth_unstable_by_key(LANE_COUNT, |(rank, _)| *rank);
            ranked.truncate(LANE_COUNT);
        }
        ranked.sort_unstable_by_key(|(rank, _)| *rank);
        ranked.into_iter().rev().map(|(_, source)| source).collect()
    }

    /// Retires the cache `suspect` once two different viewers have reported it.
    pub(super) fn record_report(&mut self, now: Timestamp, suspect: PeerId, reporter: PeerId) {
        if self.unavailable.get(&suspect) != Some(&None) {
            return;
        }
        for caches in self.titles.values_mut().flat_map(|title| &mut title.lanes) {
            let is_confirmed = |cache: &mut Cache| {
                cache.source.get_id() == suspect
                    && *cache.reporter.get_or_insert(reporter) != reporter
            };
            if caches.extract_if(.., is_confirmed).next().is_some() {
                self.unavailable.insert(suspect, Some(now + RETIREMENT_DURATION));
            }
        }
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.unavailable.retain(|_, until| until.is_none_or(|until| until > now));
        for caches in self.titles.values_mut().flat_map(|title| &mut title.lanes) {
            caches.retain_mut(|cache| {
                cache.viewers.retain(|(_, located_at)| now - *located_at < VIEWER_TIMEOUT);
                let is_idle = cache.viewers.is_empty();
                if is_idle {
                    self.unavailable.remove(&cache.source.get_id());
                }
                !is_idle
            });
        }
        self.titles.retain(|_, title| title.lanes.iter().any(|caches| !caches.is_empty()));
    }

    pub(super) fn list_hot_titles(&self) -> Vec<HotTitle> {
        let summarize = |title: &TitleLanes| HotTitle {
            title_id: title.title_id,
            viewer_count: title.lanes[0].iter().map(|cache| cache.viewers.len() as u64).sum(),
            cache_count: title.lanes.iter().map(|caches| caches.len() as u64).sum(),
        };
        self.titles.values().map(summarize).collect()
    }
}

/// Gives each cache without a valid parent an earlier cache as its parent, which excludes cycles.
fn link_caches(context: &mut Context, caches: &mut [Cache]) {
    for index in 0..caches.len() {
        let mut earlier = caches[..index].iter().map(|cache| cache.source);
        if caches[index]
            .parent
            .map_or(index == 0, |parent| earlier.clone().any(|source| source.get_id() == parent))
        {
            continue;
        }
        let count_children = |id| caches.iter().filter(|cache| cache.parent == Some(id)).count();
        let parent = earlier.find(|source| count_children(source.get_id()) < MAX_CHILD_COUNT);
        caches[index].parent = parent.map(|source| source.get_id());
        if let Some(link) = context.network.get_peer_link(caches[index].source.get_id()) {
            context.network.send_control(link, LocateMessage::SetParent(parent));
        }
    }
}

/// Returns the cache with the fewest viewers for its uplink. Even a full one is faster than holders.
fn find_least_loaded_cache(caches: &[Cache], request: &LaneRequest) -> Option<usize> {
    let get_load = |cache: &Cache| {
        (cache.viewers.len() + 1) as f64 / cache.source.get_payload_bytes_per_s() as f64
    };
    let candidates = caches.iter().enumerate().filter(|(_, cache)| {
        cache.viewers.len() < MAX_OVERLOADED_VIEWER_COUNT && request.allows(cache.source.get_id())
    });
    let best = candidates.min_by(|left, right| get_load(left.1).total_cmp(&get_load(right.1)));
    best.map(|(index, _)| index)
}

/// Returns the least busy cache that has room for the viewer, and whose backlogs exceed their
/// limits by at most `slack`.
fn find_cache(
    now: Timestamp,
    caches: &[Cache],
    request: &LaneRequest,
    slack: Option<Duration>,
) -> Option<usize> {
    let lane_bytes_per_s = request.playback_bytes_per_s as f64 / LANE_COUNT as f64;
    let has_room = |cache: &Cache| {
        let id = cache.source.get_id();
        let capacity = (UPLINK_SHARE * cache.source.get_payload_bytes_per_s() as f64
            / lane_bytes_per_s)
            .min(MAX_VIEWER_COUNT as f64);
        (cache.viewers.len() + 1) as f64 <= capacity
            && slack.is_none_or(|slack| {
                cache.seeks_until - now <= MAX_SEEK_BACKLOG + slack
                    && cache.busy_until - now <= MAX_BACKLOG + slack
            })
            && request.allows(id)
    };
    let candidates = caches.iter().enumerate().filter(|(_, cache)| has_room(cache));
    let get_load = |cache: &Cache| {
        (cache.seeks_until.max(now), cache.busy_until.max(now), cache.viewers.len())
    };
    candidates.min_by_key(|(_, cache)| get_load(cache)).map(|(index, _)| index)
}
