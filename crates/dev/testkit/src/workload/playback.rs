//! The buffer of a player that consumes segments in real time.

use std::{ops::Range, time::Duration};

use blindcast_format::SegmentIndex;
use blindcast_protocol::Timestamp;

/// The next segment is read once the buffer holds no more than this many.
const BUFFERED_SEGMENT_COUNT: u32 = 2;

pub(super) struct Playback {
    /// Segments that have not arrived.
    remaining_segments: Range<u32>,
    segment_duration: Duration,
    play_duration: Duration,
    started_at: Timestamp,
    /// When playback stalls unless another segment arrives.
    buffered_until: Timestamp,
    stalled: Duration,
    pub(super) received_bytes: u64,
}

impl Playback {
    /// Starts playing `first`, which has just arrived, for `play_duration` or until the title ends.
    pub(super) fn new(
        now: Timestamp,
        first: SegmentIndex,
        segment_count: u32,
        segment_duration: Duration,
        play_duration: Duration,
    ) -> Self {
        let play_duration = play_duration.min(segment_duration * (segment_count - first.0));
        let played_count = play_duration.as_micros().div_ceil(segment_duration.as_micros()) as u32;
        Self {
            remaining_segments: first.0 + 1..first.0 + played_count,
            segment_duration,
            play_duration,
            started_at: now,
            buffered_until: now + segment_duration,
            stalled: Duration::ZERO,
            received_bytes: 0,
        }
    }

    /// Returns the next segment and the time to read it, or `None` if all have arrived.
    pub(super) fn get_next_read(&self) -> Option<(SegmentIndex, Timestamp)> {
        let lead = self.segment_duration * BUFFERED_SEGMENT_COUNT;
        let time = Timestamp(self.buffered_until.0.saturating_sub(lead.as_micros() as u64));
        self.remaining_segments.clone().next().map(|segment| (SegmentIndex(segment), time))
    }

    /// Ends the read of the next segment. A failed segment counts as stalled for its duration.
    pub(super) fn complete_read(&mut self, now: Timestamp, is_ok: bool) {
        self.remaining_segments.next();
        self.stalled += now - self.buffered_until;
        self.stalled += if is_ok { Duration::ZERO } else { self.segment_duration };
        self.buffered_until = self.buffered_until.max(now) + self.segment_duration;
    }

    /// Returns the played and the stalled time. Buffered segments count as played.
    pub(super) fn summarize(&self, now: Timestamp) -> (Duration, Duration) {
        if self.remaining_segments.is_empty() {
            return (self.play_duration, self.stalled);
        }
        let stalled = self.stalled + (now - self.buffered_until);
        ((now - self.started_at).saturating_sub(stalled), stalled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn reads_two_segments_ahead_and_counts_late_arrivals_as_stalls() {
        let to_time = |seconds| Timestamp::from_seconds(100) + SECOND * seconds;
        let mut playback = Playback::new(to_time(0), SegmentIndex(5), 100, 2 * SECOND, 7 * SECOND);
        playback.complete_read(to_time(1), true);
        assert_eq!(playback.get_next_read(), Some((SegmentIndex(7), to_time(0))));
        playback.complete_read(to_time(1), true);
        assert_eq!(playback.get_next_read(), Some((SegmentIndex(8), to_time(2))));
        playback.complete_read(to_time(9), true);
        assert_eq!(playback.get_next_read(), None);
        assert_eq!(playback.summarize(to_time(9)), (7 * SECOND, 3 * SECOND));
    }

    #[test]
    fn stops_at_the_end_of_the_title() {
        let playback = Playback::new(Timestamp(0), SegmentIndex(9), 10, 2 * SECOND, 60 * SECOND);
        assert_eq!(playback.get_next_read(), None);
        assert_eq!(playback.summarize(Timestamp(0)), (2 * SECOND, Duration::ZERO));
    }
}
