//! The caches of one lane: their load, the tree that fills them, and the choice of one for a viewer.

use std::{ops::Deref, time::Duration};

use blindcast_format::{BlockRange, MerkleRoot, PackRef, PeerId, TitleId};
use blindcast_protocol::{
    ConnectionId, Timestamp,
    locate::{CacheParent, LANE_COUNT, LOCATION_LIFETIME, LocateMessage},
    nat::{NatBehavior, NatProfile},
    signal::Source,
};
use rustc_hash::FxHashMap;

use crate::{access::Access, context::Context};

/// Connections per cache. Browsers slow down with more than a few dozen.
const MAX_VIEWER_COUNT: usize = 48;

/// The same when no further cache is available. A peer accepts a few more, for children and seeks.
const MAX_OVERLOADED_VIEWER_COUNT: usize = 88;

/// Share of a cache's uplink that its viewers may use on average. Near saturation the uplink's queue
/// drops packets, and a seek waits for a retransmission timeout.
const UPLINK_SHARE: f64 = 0.35;

/// A cache with more queued seek work takes no new viewer.
const MAX_SEEK_BACKLOG: Duration = Duration::from_millis(60);

/// Caches that one cache fills. Only the first cache of a lane is filled by the router.
pub(crate) const MAX_CHILD_COUNT: usize = 4;

/// A viewer's need for caches.
#[derive(Clone, Copy)]
pub(crate) struct LaneRequest<'a> {
    pub(crate) title_id: TitleId,
    pub(crate) root: MerkleRoot,
    pub(crate) connection: ConnectionId,
    pub(crate) viewer: PeerId,
    /// The viewer has agreed that other viewers learn its address.
    pub(crate) is_sharing: bool,
    pub(crate) access: &'a Access,
    pub(crate) nat: NatProfile,
    pub(crate) current_lanes: &'a [Option<PeerId>],
    pub(crate) failed_peers: &'a [PeerId],
    /// Holders of the hot pack. Their uplinks are needed to fill the caches.
    pub(crate) holders: &'a [Source],
    /// The holders that the viewer can connect to, and this router's share of their uplinks.
    pub(crate) reachable_holders: &'a [Source],
    pub(crate) holder_bytes_per_s: f64,
    /// Lanes that deliver within this time are used even if the holders are faster.
    pub(crate) deadline: Duration,
    /// The hot pack, and its units that the viewer reads now.
    pub(crate) pack: PackRef,
    pub(crate) units: &'a [BlockRange],
    /// Bytes that the viewer reads now from each lane. A short segment touches only some lanes.
    pub(crate) lane_bytes: [u64; LANE_COUNT],
    /// Segments of about that size that the viewer reads before its next request.
    pub(crate) segment_count: u32,
    pub(crate) is_seek: bool,
    /// False if the pack is hot only because its title is announced or awaited.
    pub(crate) is_in_demand: bool,
    /// False if the viewer only connects.
    pub(crate) is_reading: bool,
    pub(crate) playback_bytes_per_s: u64,
}

impl LaneRequest<'_> {
    pub(crate) fn allows(&self, cache: &Source) -> bool {
        let id = cache.get_id();
        id != self.viewer && self.nat.can_connect(cache.nat) && !self.failed_peers.contains(&id)
    }

    /// Returns how many viewers like this one `cache` can take.
    pub(crate) fn count_slots(&self, cache: &Source) -> usize {
        let lane_bytes_per_s = self.playback_bytes_per_s as f64 / LANE_COUNT as f64;
        let capacity = UPLINK_SHARE * cache.get_payload_bytes_per_s() as f64 / lane_bytes_per_s;
        (capacity as usize).min(MAX_VIEWER_COUNT)
    }

    fn allows_cache(&self, cache: &Cache) -> bool {
        self.allows(&cache.source) && (self.is_sharing || !cache.is_viewer)
    }
}

pub(crate) struct Cache {
    pub(crate) source: Source,
    /// The cache is a viewer that shares, and not a tab.
    pub(crate) is_viewer: bool,
    /// Each with the time of its latest request, or the time until which that reply applies.
    pub(crate) viewers: Vec<(ConnectionId, Timestamp)>,
    /// The viewers of this title that its uplink sustains.
    slot_count: usize,
    /// When the cache would finish the seeks that were sent to it, and all reads at its share of the
    /// uplink.
    seeks_until: Timestamp,
    busy_until: Timestamp,
    /// A spare cache is being filled until then, so a viewer gets it only if the others are as late.
    pub(crate) ready_at: Timestamp,
    /// The first of the two viewers whose reports retire the cache.
    pub(crate) reporter: Option<PeerId>,
    /// An earlier cache of the lane, `remote_parent`, or `None` for the router.
    parent: Option<PeerId>,
    /// For the first cache of a lane, that of another router.
    pub(crate) remote_parent: Option<Source>,
}

impl Cache {
    pub(crate) fn new(now: Timestamp, source: Source, is_viewer: bool, slot_count: usize) -> Self {
        // The cache may remember a parent from an earlier title, so it needs a message in any case.
        let parent = Some(source.get_id());
        Self {
            source,
            is_viewer,
            viewers: Vec::new(),
            slot_count,
            seeks_until: now,
            busy_until: now,
            ready_at: Timestamp::default(),
            reporter: None,
            remote_parent: None,
            parent,
        }
    }

    pub(crate) fn set_source(&mut self, request: &LaneRequest, source: Source) {
        (self.source, self.slot_count) = (source, request.count_slots(&source));
    }

    fn count_free_slots(&self) -> usize {
        self.slot_count.saturating_sub(self.viewers.len())
    }

    fn get_send_duration(&self, byte_count: f64) -> Duration {
        Duration::from_secs_f64(byte_count / self.source.get_payload_bytes_per_s() as f64)
    }

    /// Returns the time to send `byte_count` bytes after the fill and the queued seeks, which overlap.
    pub(crate) fn predict_duration(
        &self,
        now: Timestamp,
        fill_duration: Duration,
        byte_count: f64,
    ) -> Duration {
        (self.seeks_until - now).max(fill_duration) + self.get_send_duration(byte_count)
    }

    pub(crate) fn record_read(&mut self, now: Timestamp, request: &LaneRequest, byte_count: f64) {
        self.viewers.retain(|(connection, _)| *connection != request.connection);
        let lifetime = if request.segment_count > 1 { LOCATION_LIFETIME } else { Duration::ZERO };
        self.viewers.push((request.connection, now + lifetime));
        let duration = self.get_send_duration(byte_count);
        self.busy_until =
            self.busy_until.max(now) + (duration * request.segment_count).div_f64(UPLINK_SHARE);
        if request.is_seek {
            self.seeks_until = self.seeks_until.max(now) + duration;
        }
    }
}

/// A lane's caches in the order of their allocation. A large premiere has hundreds, so the lane keeps their indices and
/// sums, and only a viewer who needs a new cache causes a pass over them.
#[derive(Default)]
pub(crate) struct Lane {
    caches: Vec<Cache>,
    indices: FxHashMap<PeerId, usize>,
    totals: LaneTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LaneTotals {
    pub(crate) payload_bytes_per_s: u64,
    pub(crate) viewer_count: usize,
    pub(crate) free_slot_count: usize,
}

impl LaneTotals {
    fn add_cache(&mut self, cache: &Cache) {
        self.payload_bytes_per_s += cache.source.get_payload_bytes_per_s();
        self.viewer_count += cache.viewers.len();
        self.free_slot_count += cache.count_free_slots();
    }

    fn subtract_cache(&mut self, cache: &Cache) {
        self.payload_bytes_per_s -= cache.source.get_payload_bytes_per_s();
        self.viewer_count -= cache.viewers.len();
        self.free_slot_count -= cache.count_free_slots();
    }
}

impl Deref for Lane {
    type Target = [Cache];

    fn deref(&self) -> &[Cache] {
        &self.caches
    }
}

impl Lane {
    pub(crate) fn get_totals(&self) -> LaneTotals {
        self.totals
    }

    pub(crate) fn find_index(&self, cache: PeerId) -> Option<usize> {
        self.indices.get(&cache).copied()
    }

    /// Returns the caches of this lane through which the fills of `cache` pass, and `cache` itself last.
    pub(crate) fn list_fill_path(&self, cache: PeerId) -> Vec<PeerId> {
        let indices = std::iter::successors(self.find_index(cache), |&index| {
            self.find_index(self[index].parent?).filter(|parent_index| *parent_index < index)
        });
        let mut path = Vec::from_iter(indices.map(|index| self[index].source.get_id()));
        path.reverse();
        path
    }

    pub(crate) fn push_cache(&mut self, cache: Cache) {
        self.indices.insert(cache.source.get_id(), self.caches.len());
        self.totals.add_cache(&cache);
        self.caches.push(cache);
    }

    /// Lets `update` change each cache, except for its ID, and removes those for which it returns false.
    pub(crate) fn retain_caches(&mut self, mut update: impl FnMut(&mut Cache) -> bool) {
        self.totals = LaneTotals::default();
        self.caches.retain_mut(|cache| {
            let is_kept = update(cache);
            if is_kept {
                self.totals.add_cache(cache);
            }
            is_kept
        });
        if self.caches.len() != self.indices.len() {
            self.indices = self.caches.iter().map(|cache| cache.source.get_id()).zip(0..).collect();
        }
    }

    /// Lets `update` change the cache at `index`, except for its ID.
    pub(crate) fn update_cache(&mut self, index: usize, update: impl FnOnce(&mut Cache)) {
        let cache = &mut self.caches[index];
        self.totals.subtract_cache(cache);
        update(cache);
        self.totals.add_cache(cache);
    }
}

/// Gives each cache without a valid parent an earlier cache as its parent, which excludes cycles.
///
/// `is_renewal` also names the unchanged parents, which keeps the channels to them open.
pub(crate) fn assign_parents(context: &mut Context, lane: &mut Lane, is_renewal: bool) {
    let Lane { caches, indices, .. } = lane;
    let parent_indices =
        Vec::from_iter(caches.iter().map(|cache| indices.get(&cache.parent?).copied()));
    let mut child_counts = vec![0; caches.len()];
    for &parent_index in parent_indices.iter().flatten() {
        child_counts[parent_index] += 1;
    }
    for (index, previous_index) in parent_indices.into_iter().enumerate() {
        let Cache { source, parent: previous, remote_parent, .. } = caches[index];
        let is_valid =
            |other: &usize| *other < index && caches[*other].source.nat.can_connect(source.nat);
        let previous_index = previous_index.inspect(|other| child_counts[*other] -= 1);
        let parent = (previous_index.filter(is_valid))
            .or_else(|| {
                (0..index).find(|other| child_counts[*other] < MAX_CHILD_COUNT && is_valid(other))
            })
            .inspect(|other| child_counts[*other] += 1)
            .map(|other| CacheParent { source: caches[other].source, is_playback_only: false })
            .or(remote_parent.map(|source| CacheParent { source, is_playback_only: true }));
        caches[index].parent = parent.map(|parent| parent.source.get_id());
        if (caches[index].parent != previous || (is_renewal && parent.is_some()))
            && let Some(connection) = context.network.get_peer_connection(source.get_id())
        {
            context.network.send_control(connection, LocateMessage::SetParent(parent));
        }
    }
}

/// Returns the cache with the fewest viewers for its uplink. Even a full one is faster than holders.
pub(crate) fn find_least_loaded_cache(caches: &[Cache], request: &LaneRequest) -> Option<usize> {
    let get_load = |cache: &Cache| {
        (cache.viewers.len() + 1) as f64 / cache.source.get_payload_bytes_per_s() as f64
    };
    find_minimum(caches, get_load, |cache| {
        cache.viewers.len() < MAX_OVERLOADED_VIEWER_COUNT && request.allows_cache(cache)
    })
}

/// Returns the least busy cache that has room for the viewer, and whose queued seeks exceed their
/// limit by at most `slack`.
pub(crate) fn find_cache(
    now: Timestamp,
    lane: &Lane,
    request: &LaneRequest,
    slack: Option<Duration>,
) -> Option<usize> {
    if lane.totals.free_slot_count == 0 {
        return None;
    }
    let has_room = |cache: &Cache| {
        cache.count_free_slots() > 0
            && slack.is_none_or(|slack| cache.seeks_until - now <= MAX_SEEK_BACKLOG + slack)
            && request.allows_cache(cache)
    };
    let get_load = |cache: &Cache| {
        (
            request.nat.ipv4 == NatBehavior::Unknown && !cache.source.nat.is_open(),
            cache.seeks_until.max(cache.ready_at).max(now),
            cache.busy_until.max(now),
            cache.viewers.len(),
        )
    };
    find_minimum(lane, get_load, has_room)
}

/// Returns the first of the usable caches with the least load. A lane has hundreds of caches, so it calls
/// `is_usable` only for one that would be the best so far.
fn find_minimum<Load: PartialOrd>(
    caches: &[Cache],
    get_load: impl Fn(&Cache) -> Load,
    is_usable: impl Fn(&Cache) -> bool,
) -> Option<usize> {
    let mut best = None;
    for (index, cache) in caches.iter().enumerate() {
        let load = get_load(cache);
        if best.as_ref().is_none_or(|(least, _)| load < *least) && is_usable(cache) {
            best = Some((load, index));
        }
    }
    best.map(|(_, index)| index)
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::{PeerAddress, RouterId};

    use super::*;

    fn create_cache(id: u8) -> Cache {
        let address = PeerAddress { id: PeerId([id; 16]), gateway: RouterId(0), standby: None };
        let source = Source {
            address,
            uplink_kbit_s: 1000 * u32::from(id),
            rtt_ms: 20,
            is_direct: true,
            nat: NatProfile::default(),
            is_fallback: false,
        };
        Cache::new(Timestamp(0), source, false, usize::from(id))
    }

    #[test]
    fn indices_and_totals_follow_every_change() {
        let check_lane = |lane: &Lane| {
            let mut expected = LaneTotals::default();
            for (index, cache) in lane.iter().enumerate() {
                assert_eq!(lane.find_index(cache.source.get_id()), Some(index));
                expected.add_cache(cache);
            }
            assert_eq!((lane.get_totals(), lane.indices.len()), (expected, lane.len()));
        };
        let mut lane = Lane::default();
        (1..=4).for_each(|id| lane.push_cache(create_cache(id)));
        check_lane(&lane);
        lane.update_cache(1, |cache| cache.viewers.extend([(ConnectionId(1), Timestamp(0)); 3]));
        check_lane(&lane);
        assert_eq!((lane.totals.viewer_count, lane.totals.free_slot_count), (3, 8));
        lane.retain_caches(|cache| {
            cache.viewers.pop();
            cache.slot_count != 1
        });
        check_lane(&lane);
        assert_eq!((lane.totals.viewer_count, lane.totals.free_slot_count), (2, 7));
    }
}
