//! The buffer of a player that consumes segments in real time.

use std::{ops::Range, time::Duration};

use blindcast_client_core::{
    playback::{PlaybackPolicy, PlayerState},
    reader::{ReadMode, ReadOptions},
};
use blindcast_format::SegmentIndex;
use blindcast_protocol::Timestamp;

use crate::{TitleContent, plan::ViewerPlan};

/// Without `buffer_s`, the next segment is read once the buffer holds no more than this many.
const BUFFERED_SEGMENT_COUNT: u32 = 2;

/// The interval at which a browser reports the playhead.
const PLAYHEAD_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(super) struct PlaybackConfig {
    segment_count: u32,
    segment_duration: Duration,
    play_duration: Duration,
    buffer_duration: Option<Duration>,
}

impl PlaybackConfig {
    pub(super) fn new(plan: &ViewerPlan, content: &TitleContent) -> Self {
        Self {
            segment_count: content.get_segment_count(),
            segment_duration: content.get_segment_duration(),
            play_duration: plan.play_duration,
            buffer_duration: plan.buffer_duration,
        }
    }
}

pub(super) struct Playback {
    config: PlaybackConfig,
    /// The segments to play that have not arrived. Reading ahead moves its start past its end.
    remaining_segments: Range<u32>,
    started_at: Timestamp,
    /// When playback stalls unless another segment arrives.
    buffered_until: Timestamp,
    stalled: Duration,
    pub(super) received_bytes: u64,
}

impl Playback {
    /// Plays from `first`, which has arrived, for the play duration or until the title ends.
    pub(super) fn new(started_at: Timestamp, first: SegmentIndex, config: PlaybackConfig) -> Self {
        let PlaybackConfig { segment_count, segment_duration, .. } = config;
        let play_duration = config.play_duration.min(segment_duration * (segment_count - first.0));
        let played_count = play_duration.as_micros().div_ceil(segment_duration.as_micros()) as u32;
        Self {
            config: PlaybackConfig { play_duration, ..config },
            remaining_segments: first.0 + 1..first.0 + played_count,
            started_at,
            buffered_until: started_at + segment_duration,
            stalled: Duration::ZERO,
            received_bytes: 0,
        }
    }

    /// Returns the next segment and the time to read it, or `None` and the time to stop.
    pub(super) fn get_next_read(&self) -> (Option<SegmentIndex>, Timestamp) {
        let PlaybackConfig { segment_count, segment_duration, buffer_duration, .. } = self.config;
        let lead = buffer_duration.unwrap_or(segment_duration * BUFFERED_SEGMENT_COUNT);
        let mut time = Timestamp(self.buffered_until.0.saturating_sub(lead.as_micros() as u64));
        if let Some(buffer_duration) = buffer_duration {
            let policy = PlaybackPolicy { buffer_duration, ..PlaybackPolicy::default() };
            let origin = self.started_at + self.stalled;
            time = time.max(origin);
            while self.buffered_until - time
                > policy.get_read_ahead(PlayerState::Playing, time - origin)
            {
                time += PLAYHEAD_INTERVAL;
            }
        }
        let segment = self.remaining_segments.start;
        match self.get_end_time() {
            Some(end) if end <= time || segment >= segment_count => (None, end),
            _ => (Some(SegmentIndex(segment)), time),
        }
    }

    /// With `buffer_s`, the next read is as urgent as the browser player would make it.
    pub(super) fn plan_read(&self, now: Timestamp, transfer_duration: Duration) -> ReadOptions {
        if self.config.buffer_duration.is_none() {
            return ReadOptions::new(ReadMode::Playback);
        }
        PlaybackPolicy::plan_read(
            self.buffered_until - now,
            self.config.segment_duration,
            transfer_duration,
        )
    }

    /// Returns when the viewer stops reading, once all segments to play have arrived.
    pub(super) fn get_end_time(&self) -> Option<Timestamp> {
        self.remaining_segments.is_empty().then(|| match self.config.buffer_duration {
            Some(_) => self.started_at + self.config.play_duration + self.stalled,
            None => Timestamp::default(),
        })
    }

    /// Ends the read of the next segment. A failed segment counts as stalled for its duration.
    pub(super) fn complete_read(&mut self, now: Timestamp, is_ok: bool) {
        self.stalled += self.get_current_stall(now, !is_ok);
        self.remaining_segments.start += 1;
        self.buffered_until = self.buffered_until.max(now) + self.config.segment_duration;
    }

    /// Returns how long playback has waited for the next segment, which may have failed.
    pub(super) fn get_current_stall(&self, now: Timestamp, has_failed: bool) -> Duration {
        let stall = now - self.buffered_until + self.config.segment_duration * has_failed.into();
        if self.remaining_segments.is_empty() { Duration::ZERO } else { stall }
    }

    /// Returns the played and the stalled time. Buffered segments count as played.
    pub(super) fn summarize(&self, now: Timestamp) -> (Duration, Duration) {
        if self.remaining_segments.is_empty() {
            return (self.config.play_duration, self.stalled);
        }
        let stalled = self.stalled + (now - self.buffered_until);
        ((now - self.started_at).saturating_sub(stalled), stalled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Plays 7 s from segment `first` of 100. Returns the segments read and the summary.
    fn play(
        first: u32,
        buffer_duration: Option<Duration>,
        read_duration: Duration,
    ) -> (Vec<u32>, (Duration, Duration)) {
        let config = PlaybackConfig {
            segment_count: 100,
            segment_duration: 2 * SECOND,
            play_duration: 7 * SECOND,
            buffer_duration,
        };
        let (mut now, mut segments) = (Timestamp::default() + 100 * SECOND, Vec::new());
        let mut playback = Playback::new(now, SegmentIndex(first), config);
        while let (Some(segment), time) = playback.get_next_read() {
            now = now.max(time) + read_duration;
            segments.push(segment.0);
            playback.complete_read(now, true);
        }
        (segments, playback.summarize(now))
    }

    #[test]
    fn counts_late_arrivals_as_stalls() {
        assert_eq!(play(5, None, SECOND), (vec![6, 7, 8], (7 * SECOND, Duration::ZERO)));
        assert_eq!(play(5, None, 3 * SECOND), (vec![6, 7, 8], (7 * SECOND, 3 * SECOND)));
    }

    #[test]
    fn reads_ahead_by_the_buffer_duration_until_playback_ends() {
        let actual = play(5, Some(10 * SECOND), SECOND / 10);
        assert_eq!(actual, ((6..=13).collect(), (7 * SECOND, Duration::ZERO)));
    }

    #[test]
    fn grows_the_buffer_by_the_media_played() {
        let actual = play(5, Some(30 * SECOND), SECOND / 10);
        assert_eq!(actual, ((6..=13).collect(), (7 * SECOND, Duration::ZERO)));
    }

    #[test]
    fn stops_at_the_end_of_the_title() {
        assert_eq!(play(98, Some(10 * SECOND), SECOND), (vec![99], (4 * SECOND, Duration::ZERO)));
    }
}
