//! Prepares caches for a crowd: the viewers of this router who seek to one scene at a high rate.
//!
//! A cache that is recruited for one such viewer would get all of the next ones, while it is still empty and its
//! uplink is full. So a lane keeps spare caches for the coming viewers (journal/crowd-caches.md). A seek also ends only with
//! its slowest lane, so fast caches copy the whole of any scene that viewers keep seeking to, and then serve any unit. They
//! copy it from each other, which costs the router no block (journal/slowest-lane.md).

use std::time::Duration;

use blindcast_format::{BlockRange, PackSerial, PeerId};
use blindcast_protocol::{
    Priority, RequestId, Timestamp,
    locate::{LANE_COUNT, Located, SceneCopy},
    signal::Source,
    transfer::{Read, UNREPORTED_PREFETCH},
};
use blindcast_transfer::Affinity;
use rustc_hash::FxHashMap;

use crate::{
    context::Context,
    hot::{create_prefetch, send_copy, send_prefetch},
    lane::{LaneRequest, MAX_CHILD_COUNT},
    lanes::Lanes,
    locate::list_spans,
};

/// Time constant of a scene's rate of seeks.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// At a lower rate, a cache has finished one seek before the next.
const MIN_SEEKS_PER_S: f64 = 20.0;

/// At a lower rate, few seeks follow a copy of the scene.
const MIN_COPY_SEEKS_PER_S: f64 = 4.0;

/// A lane has room for the new viewers of this time. It exceeds the time to fill a cache, and spreads the seeks so
/// that they use about an eighth of the caches' uplinks.
const SPARE_DURATION: Duration = Duration::from_millis(2500);

/// The handshake with a parent or with the other lanes, and slow start.
const FILL_SETUP_DURATION: Duration = Duration::from_millis(500);

/// Time in which a spare cache gets no viewer that another can take. A fast one then has the whole scene.
const SPARE_FILL_DURATION: Duration = Duration::from_secs(1);

/// A cache that would need longer for the whole scene holds only its lane. Routers relay a copy that is later.
const MAX_COPY_DURATION: Duration = Duration::from_secs(3);

/// Time without a seek after which caches may have evicted a scene.
const SCENE_TIMEOUT: Duration = Duration::from_secs(8);

/// A router can push only a part of a crowd's seeks, and its backlog varies by more than their gains do. The price of a
/// push therefore falls with this power of the seek's duration over the crowd's mean (journal/page-start.md).
const RANK_EXPONENT: i32 = 8;

/// A ratio beyond this counts as this, so that no viewer can claim the uplink with a false round trip.
const MAX_RANK_RATIO: f64 = 2.0;

/// The weight of a seek in that mean.
const DURATION_WEIGHT: f64 = 1.0 / 32.0;

#[derive(Default)]
struct Crowd {
    seeks_per_s: f64,
    updated_at: Timestamp,
    /// Of its seeks without a push.
    mean_duration_s: Option<f64>,
    /// The ID of the scene's copies, under which caches report them.
    copy_request: Option<RequestId>,
    copies: FxHashMap<PeerId, CopyState>,
}

/// Whether a prepared cache holds the whole scene.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    Declined,
    /// A copy yields to all playback, so only the cache can tell when it ends.
    Ordered,
    Complete,
}

impl Crowd {
    fn rank_seek(&mut self, duration_s: f64) -> f64 {
        let mean_s = self.mean_duration_s.get_or_insert(duration_s);
        let ratio = (duration_s / *mean_s).max(MAX_RANK_RATIO.recip()).min(MAX_RANK_RATIO);
        *mean_s *= 1.0 + DURATION_WEIGHT * (ratio - 1.0);
        ratio.powi(-RANK_EXPONENT)
    }
}

/// By scene.
#[derive(Default)]
pub(crate) struct Crowds(FxHashMap<(PackSerial, BlockRange), Crowd>);

impl Crowds {
    fn record_seek(&mut self, now: Timestamp, scene: (PackSerial, BlockRange)) -> &mut Crowd {
        let crowd = self.0.entry(scene).or_default();
        let elapsed = now - std::mem::replace(&mut crowd.updated_at, now);
        crowd.seeks_per_s *= (-elapsed.div_duration_f64(RATE_WINDOW)).exp();
        crowd.seeks_per_s += RATE_WINDOW.as_secs_f64().recip();
        crowd
    }

    /// Returns whether the seek that was just recorded for `located` belongs to a crowd.
    pub(crate) fn has_crowd(&self, located: &Located) -> bool {
        self.find_scene(located).is_some()
    }

    fn find_scene(&self, located: &Located) -> Option<(PackSerial, BlockRange)> {
        if located.lanes.is_empty() {
            return None;
        }
        let spans = list_spans(&located.chunks).into_iter();
        spans.map(|(pack, blocks)| (pack.serial, blocks)).find(|scene| {
            self.0.get(scene).is_some_and(|crowd| crowd.seeks_per_s >= MIN_SEEKS_PER_S)
        })
    }

    /// Records that the seek of `located` would take `duration_s` without a push. Returns the factor of the push's price.
    pub(crate) fn rank_seek(&mut self, located: &Located, duration_s: f64) -> f64 {
        let crowd = self.find_scene(located).and_then(|scene| self.0.get_mut(&scene));
        crowd.map_or(1.0, |crowd| crowd.rank_seek(duration_s))
    }

    /// Records the report of `cache` that its copy `request` is complete.
    pub(crate) fn record_copy(&mut self, cache: PeerId, request: RequestId) {
        let crowd = self.0.values_mut().find(|crowd| crowd.copy_request == Some(request));
        if let Some(state @ CopyState::Ordered) =
            crowd.and_then(|crowd| crowd.copies.get_mut(&cache))
        {
            *state = CopyState::Complete;
        }
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, crowd| now - crowd.updated_at < SCENE_TIMEOUT);
    }
}

/// Returns whether the tab `cache` would copy `byte_count` bytes within `MAX_COPY_DURATION`. Its parent was recruited
/// earlier, and so is at least as fast.
fn can_copy_in_time(context: &Context, cache: PeerId, byte_count: f64) -> bool {
    context.directory.get_cache_tab(cache).is_some_and(|tab| {
        let send_s = MAX_CHILD_COUNT as f64 * byte_count / tab.get_payload_bytes_per_s() as f64;
        FILL_SETUP_DURATION + Duration::from_secs_f64(send_s) <= MAX_COPY_DURATION
    })
}

/// Has the cache of `lane` fetch the units of `request` that it lacks: its own if it `is_spare`, and those of the other
/// lanes if it has a `copy_request`. The first cache of a lane reads the latter from `lane_roots`, and another one from its parent.
fn order_fills(
    context: &mut Context,
    (request, located): (&LaneRequest, &Located),
    lane_roots: &[Option<Source>; LANE_COUNT],
    (lane, cache): (usize, PeerId),
    (is_spare, copy_request): (bool, Option<RequestId>),
) {
    let create_read = |units: &[BlockRange], request_id: Option<RequestId>| Read {
        request: request_id.unwrap_or(UNREPORTED_PREFETCH),
        priority: Priority::Playback,
        deadline: Some(MAX_COPY_DURATION),
        capability: Some(located.capability.clone()),
        ..create_prefetch(request.pack, units)
    };
    let (mut units, mut foreign_units): (Vec<_>, Vec<_>) = (request.units.iter().copied())
        .partition(|unit| Affinity::get_residue(*unit, LANE_COUNT as u32) == lane as u32);
    // An assigned cache is already fetching its own lane.
    units.retain(|_| is_spare);
    foreign_units.retain(|_| copy_request.is_some());
    if lane_roots[lane].is_none_or(|root| root.get_id() != cache) {
        units.append(&mut foreign_units);
    }
    if !units.is_empty() {
        send_prefetch(
            context,
            cache,
            create_read(&units, copy_request.filter(|_| foreign_units.is_empty())),
        );
    }
    if !foreign_units.is_empty() {
        let mut copy =
            SceneCopy { read: create_read(&foreign_units, copy_request), lanes: *lane_roots };
        for (other_lane, root) in copy.lanes.iter_mut().enumerate() {
            let is_needed = |unit: &BlockRange| {
                Affinity::get_residue(*unit, LANE_COUNT as u32) == other_lane as u32
            };
            root.take_if(|_| !foreign_units.iter().any(is_needed));
        }
        send_copy(context, cache, copy);
    }
}

impl Crowds {
    /// Records the seek `request` to `blocks`, whose new caches are in `located`. Returns `Located::complete_lanes`.
    pub(crate) fn prepare_caches(
        &mut self,
        context: &mut Context,
        lanes: &mut Lanes,
        request: &LaneRequest,
        blocks: BlockRange,
        located: &Located,
    ) -> [bool; LANE_COUNT] {
        let (now, mut complete_lanes) = (context.now, [false; LANE_COUNT]);
        let crowd = self.record_seek(now, (request.pack.serial, blocks));
        if crowd.seeks_per_s < MIN_COPY_SEEKS_PER_S {
            return complete_lanes;
        }
        let assigned = (located.lanes.iter().zip(request.current_lanes))
            .map(|(new, current)| new.map(|cache| cache.get_id()).or(*current));
        let mut caches =
            Vec::from_iter(assigned.enumerate().filter_map(|(lane, cache)| Some((lane, cache?))));
        let assigned_count = caches.len();
        if crowd.seeks_per_s >= MIN_SEEKS_PER_S && located.lanes.iter().any(Option::is_some) {
            let viewer_count = (crowd.seeks_per_s * SPARE_DURATION.as_secs_f64()) as usize;
            let ready_at = now + SPARE_FILL_DURATION;
            caches.extend(lanes.recruit_spare_caches(context, request, viewer_count, ready_at));
        }
        let copy_request =
            *crowd.copy_request.get_or_insert_with(|| context.network.allocate_request());
        let lane_roots = lanes.list_roots(request.root);
        let byte_count = request.lane_bytes.iter().sum::<u64>() as f64;
        for (index, (lane, cache)) in caches.into_iter().enumerate() {
            let is_spare = index >= assigned_count;
            if let Some(state) = crowd.copies.get(&cache) {
                complete_lanes[lane] |= !is_spare && *state == CopyState::Complete;
                continue;
            }
            // An ancestor without an order would fetch the scene as urgently as playback, in the end from the router.
            let mut is_copying = true;
            for peer in lanes.list_fill_path(request.root, lane, cache) {
                let state = crowd.copies.entry(peer).or_insert_with(|| {
                    let is_ordered = is_copying && can_copy_in_time(context, peer, byte_count);
                    let needs = (is_spare && peer == cache, is_ordered.then_some(copy_request));
                    order_fills(context, (request, located), &lane_roots, (lane, peer), needs);
                    if is_ordered { CopyState::Ordered } else { CopyState::Declined }
                });
                is_copying = *state != CopyState::Declined;
            }
        }
        complete_lanes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_seeks_pay_less_for_a_push_and_an_outlier_hardly_moves_the_mean() {
        let mut crowd = Crowd::default();
        let factors = [0.6, 0.9, 0.4, 1e6, 0.6].map(|duration_s| crowd.rank_seek(duration_s));
        let [first, slow, fast, outlier, typical] = factors;
        assert!(first == 1.0 && slow < 0.1 && fast > 10.0, "{factors:?}");
        assert!(outlier == 1.0 / 256.0 && typical < 1.5, "{factors:?}");
    }
}
