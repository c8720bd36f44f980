//! Decides which packs are requested faster than their holders can serve them.
//!
//! Routers tell each other about every seek, so the second viewer of a scene is recognized even if
//! the first one used another router. Otherwise each router would send one viewer to the holders.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackSerial, PeerId};
use blindcast_protocol::{Timestamp, locate::Demand, signal::Source};
use rustc_hash::FxHashMap;

/// Two seeks to the same blocks within this time would share the holders' uplinks.
const CONCURRENT_SEEK_WINDOW: Duration = Duration::from_millis(300);

/// Share of the holders' uplinks that one pack's viewers may use. The rest is for other packs.
const HOLDER_SHARE: f64 = 0.5;

/// A pack is hot once its holders have this much work queued.
const MAX_BACKLOG: Duration = Duration::from_millis(600);

/// Time for which one trigger makes a pack hot. It spans the interval between playback requests.
const HOT_DURATION: Duration = Duration::from_millis(2500);

/// A hot pack stays hot while its score, a request count that decays with the time constant, is at
/// least the minimum: about three viewers who play it.
const SCORE_TIME_CONSTANT_S: f64 = 3.0;
const MIN_POPULAR_SCORE: f64 = 5.0;

/// The score of about 30 viewers. Their requests keep a pack hot even if each covers many segments.
const MIN_LARGE_AUDIENCE_SCORE: f64 = 45.0;

/// Playback requests are shared with other routers if another local viewer requested the pack
/// within this time.
const SHARED_PLAYBACK_WINDOW: Duration = Duration::from_secs(2);

/// Least interval between reports about a pack that is already hot.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

const IDLE_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Default)]
struct PackDemand {
    /// When the holders would finish the requests so far.
    backlog_until: Timestamp,
    last_seek: Option<(Timestamp, BlockRange)>,
    last_viewer: Option<PeerId>,
    last_local_request: Option<Timestamp>,
    score: f64,
    scored_at: Timestamp,
    hot_until: Timestamp,
    unreported_count: u32,
    reported_at: Timestamp,
}

impl PackDemand {
    fn get_score(&self, now: Timestamp) -> f64 {
        self.score * (-(now - self.scored_at).as_secs_f64() / SCORE_TIME_CONSTANT_S).exp()
    }

    fn is_popular(&self, now: Timestamp) -> bool {
        now < self.hot_until && self.get_score(now) >= MIN_POPULAR_SCORE
    }

    /// One viewer's pipelined requests are limited by its own downlink, and its hedge to a second
    /// router is not a second viewer.
    fn is_repetition(&self, now: Timestamp, demand: &Demand) -> bool {
        !demand.is_hot && !self.is_popular(now) && self.last_viewer == Some(demand.viewer)
    }

    fn record(&mut self, now: Timestamp, demand: Demand, holders: &[Source]) {
        let is_concurrent_seek = demand.is_seek
            && self.last_seek.is_some_and(|(seek_at, blocks)| {
                // Adjacent segments share a boundary block, which is not a common scene.
                now - seek_at < CONCURRENT_SEEK_WINDOW
                    && 2 * blocks.intersect(demand.blocks).len() > demand.blocks.len()
            });
        let is_overloaded =
            self.backlog_until - now > MAX_BACKLOG && self.get_score(now) >= MIN_POPULAR_SCORE;
        if demand.is_hot || is_concurrent_seek || is_overloaded || self.is_popular(now) {
            self.hot_until = now + HOT_DURATION;
        }
        (self.score, self.scored_at) = (self.get_score(now) + f64::from(demand.request_count), now);
        self.last_viewer = Some(demand.viewer);
        if demand.is_seek {
            self.last_seek = Some((now, demand.blocks));
        }
        let holder_rate: u64 = holders
            .iter()
            .filter(|holder| !holder.is_fallback)
            .map(Source::get_payload_bytes_per_s)
            .sum();
        let byte_count = f64::from(demand.request_count)
            * f64::from(demand.blocks.len())
            * f64::from(BLOCK_LENGTH);
        let work_s = (byte_count / (HOLDER_SHARE * holder_rate.max(1) as f64))
            .min(2.0 * MAX_BACKLOG.as_secs_f64());
        self.backlog_until = (self.backlog_until.max(now) + Duration::from_secs_f64(work_s))
            .min(now + 2 * MAX_BACKLOG);
    }
}

#[derive(Default)]
pub(crate) struct DemandTracker {
    packs: FxHashMap<PackSerial, PackDemand>,
}

impl DemandTracker {
    pub(crate) fn is_hot(&self, now: Timestamp, serial: PackSerial) -> bool {
        self.packs.get(&serial).is_some_and(|pack| now < pack.hot_until)
    }

    /// Returns whether several viewers are playing the hot pack, and will need the next one.
    pub(crate) fn is_popular(&self, now: Timestamp, serial: PackSerial) -> bool {
        self.packs.get(&serial).is_some_and(|pack| pack.is_popular(now))
    }

    pub(crate) fn has_large_audience(&self, now: Timestamp, serial: PackSerial) -> bool {
        self.packs.get(&serial).is_some_and(|pack| {
            now < pack.hot_until && pack.get_score(now) >= MIN_LARGE_AUDIENCE_SCORE
        })
    }

    pub(crate) fn record_remote(&mut self, now: Timestamp, demand: Demand, holders: &[Source]) {
        let pack = self.packs.entry(demand.serial).or_default();
        if !pack.is_repetition(now, &demand) {
            pack.record(now, demand, holders);
        }
    }

    /// Records a request of a local viewer. Returns what to tell the other routers.
    pub(crate) fn record_local(
        &mut self,
        now: Timestamp,
        mut demand: Demand,
        holders: &[Source],
    ) -> Option<Demand> {
        let pack = self.packs.entry(demand.serial).or_default();
        if pack.is_repetition(now, &demand) {
            return None;
        }
        let previous = pack.last_local_request.replace(now);
        let was_hot = now < pack.hot_until;
        pack.record(now, demand, holders);
        pack.unreported_count += demand.request_count;
        let is_reported = if was_hot {
            now - pack.reported_at >= REPORT_INTERVAL
        } else {
            demand.is_seek
                || demand.is_hot
                || previous.is_some_and(|request_at| now - request_at < SHARED_PLAYBACK_WINDOW)
        };
        is_reported.then(|| {
            pack.reported_at = now;
            demand.request_count = std::mem::take(&mut pack.unreported_count);
            demand
        })
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.packs.retain(|_, pack| now - pack.scored_at < IDLE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERIAL: PackSerial = PackSerial(7);

    fn create_seek(viewer: u8, start: u32) -> Demand {
        let blocks = BlockRange { start, end: start + 64 };
        Demand {
            serial: SERIAL,
            viewer: PeerId([viewer; 16]),
            blocks,
            is_seek: true,
            is_hot: false,
            request_count: 1,
        }
    }

    fn get_time(milliseconds: u64) -> Timestamp {
        Timestamp::from_seconds(100) + Duration::from_millis(milliseconds)
    }

    #[test]
    fn second_seek_on_another_router_makes_the_scene_hot() {
        let (mut first, mut second) = (DemandTracker::default(), DemandTracker::default());
        let demand = first.record_local(get_time(0), create_seek(1, 0), &[]).unwrap();
        assert!(!first.is_hot(get_time(0), SERIAL));
        second.record_remote(get_time(1), demand, &[]);
        second.record_local(get_time(50), create_seek(2, 0), &[]);
        assert!(second.is_hot(get_time(50), SERIAL));
        assert!(!second.is_hot(get_time(5000), SERIAL));
    }

    #[test]
    fn hedge_to_a_second_router_is_not_a_second_viewer() {
        let mut standby = DemandTracker::default();
        standby.record_remote(get_time(0), create_seek(1, 0), &[]);
        standby.record_local(get_time(60), create_seek(1, 0), &[]);
        assert!(!standby.is_hot(get_time(60), SERIAL));
    }

    #[test]
    fn seeks_to_adjacent_segments_stay_cold() {
        let mut pack = DemandTracker::default();
        pack.record_local(get_time(0), create_seek(1, 0), &[]);
        pack.record_local(get_time(10), create_seek(2, 63), &[]);
        assert!(!pack.is_hot(get_time(10), SERIAL));
    }

    #[test]
    fn one_viewer_cannot_make_a_pack_hot() {
        let mut pack = DemandTracker::default();
        for milliseconds in 0..100 {
            pack.record_local(get_time(milliseconds), create_seek(1, 0), &[]);
        }
        assert!(!pack.is_hot(get_time(100), SERIAL));
    }
}
