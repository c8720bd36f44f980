//! Limits the scenes of one title that a router has all of its caches prefetch.
//!
//! Each costs a message and a fill per cache. Viewers that run out of buffer seek to different segments,
//! so without a limit an overload would feed itself (journal/scene-prefetch.md).

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BlockRange, PackSerial};
use blindcast_protocol::Timestamp;

/// Time for which a scene is not prefetched again, and counts toward the limit.
const SCENE_DURATION: Duration = Duration::from_secs(8);

/// Scenes within `SCENE_DURATION`. Each rendition of a segment is one.
const MAX_SCENE_COUNT: usize = 8;

/// The prefetched scenes and their start times, oldest first.
#[derive(Default)]
pub(crate) struct RecentScenes(VecDeque<(Timestamp, (PackSerial, BlockRange))>);

impl RecentScenes {
    /// Records `scene` and returns true, unless it is recent or the limit is reached.
    pub(crate) fn try_start(&mut self, now: Timestamp, scene: (PackSerial, BlockRange)) -> bool {
        while self.0.pop_front_if(|(started_at, _)| now - *started_at >= SCENE_DURATION).is_some() {
        }
        let is_started =
            self.0.len() < MAX_SCENE_COUNT && self.0.iter().all(|(_, recent)| *recent != scene);
        self.0.extend(is_started.then_some((now, scene)));
        is_started
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_starts(scenes: &mut RecentScenes, now: Timestamp, scene_count: u32) -> usize {
        let starts = (0..1000).map(|index| index % scene_count).filter(|&start| {
            scenes.try_start(now, (PackSerial(1), BlockRange { start, end: start + 1 }))
        });
        starts.count()
    }

    #[test]
    fn alternating_scenes_start_once_and_further_ones_wait_for_the_limit() {
        let (scenes, now) = (&mut RecentScenes::default(), Timestamp::from_seconds(100));
        assert_eq!(count_starts(scenes, now, 2), 2);
        assert_eq!(count_starts(scenes, now, 100), MAX_SCENE_COUNT - 2);
        assert_eq!(count_starts(scenes, now + SCENE_DURATION / 2, 100), 0);
        assert_eq!(count_starts(scenes, now + SCENE_DURATION, 100), MAX_SCENE_COUNT);
    }
}
