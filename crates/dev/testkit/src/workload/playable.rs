//! The earliest start from which the target segment of a seek plays without a stall.

use std::{ops::Range, time::Duration};

use blindcast_protocol::Timestamp;

/// Share of a video segment's bytes that are its key frame.
const KEY_FRAME_RATIO: f64 = 0.15;

struct Chunk {
    length: u32,
    key_frame_length: f64,
    /// Every byte before this offset is available.
    available_length: u32,
    /// Available ranges that follow a gap.
    later_ranges: Vec<Range<u32>>,
}

pub struct PlayableTime {
    chunks: Vec<Chunk>,
    segment_duration: Duration,
    time: Timestamp,
}

impl PlayableTime {
    /// `lengths` are those of the video chunk and then of the other chunks of the segment.
    pub fn new(lengths: impl IntoIterator<Item = u32>, segment_duration: Duration) -> Self {
        let create_chunk = |(index, length)| Chunk {
            length,
            key_frame_length: if index == 0 { KEY_FRAME_RATIO * f64::from(length) } else { 0.0 },
            available_length: 0,
            later_ranges: Vec::new(),
        };
        let chunks = lengths.into_iter().enumerate().map(create_chunk).collect();
        Self { chunks, segment_duration, time: Timestamp::default() }
    }

    /// Records that `bytes` of the chunk at `index` are verified and can be decrypted.
    pub fn add_range(&mut self, now: Timestamp, index: usize, bytes: Range<u32>) {
        let chunk = &mut self.chunks[index];
        let first_missing = chunk.available_length;
        chunk.later_ranges.push(bytes);
        chunk.later_ranges.sort_by_key(|range| std::cmp::Reverse(range.start));
        while let Some(range) =
            chunk.later_ranges.pop_if(|range| range.start <= chunk.available_length)
        {
            chunk.available_length = chunk.available_length.max(range.end.min(chunk.length));
        }
        // Bytes after a gap are due later than the gap, so they never set the maximum.
        if chunk.available_length > first_missing {
            let offset = (f64::from(first_missing) - chunk.key_frame_length).max(0.0);
            let ratio = offset / (f64::from(chunk.length) - chunk.key_frame_length);
            let media_time_us = self.segment_duration.mul_f64(ratio).as_micros() as u64;
            self.time = self.time.max(Timestamp(now.0.saturating_sub(media_time_us)));
        }
    }

    /// Returns the playable time, given that all remaining bytes became available at `now`.
    pub fn finish(&mut self, now: Timestamp) -> Timestamp {
        (0..self.chunks.len()).for_each(|index| self.add_range(now, index, 0..u32::MAX));
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes times in milliseconds with a chunk index and a range. The read ends at 1,500 ms.
    fn compute_playable_ms(arrivals: &[(u64, usize, Range<u32>)]) -> u64 {
        let mut playable = PlayableTime::new([1000, 100], Duration::from_secs(2));
        for (time_ms, index, bytes) in arrivals {
            playable.add_range(Timestamp(time_ms * 1000), *index, bytes.clone());
        }
        playable.finish(Timestamp(1_500_000)).0 / 1000
    }

    #[test]
    fn is_the_latest_arrival_relative_to_its_media_time() {
        assert_eq!(compute_playable_ms(&[]), 1500);
        assert_eq!(compute_playable_ms(&[(100, 0, 0..149), (100, 1, 0..100)]), 1500);
        assert_eq!(compute_playable_ms(&[(100, 0, 0..575), (100, 1, 0..100)]), 500);
        assert_eq!(compute_playable_ms(&[(100, 0, 0..1000), (100, 1, 0..10)]), 1300);
        assert_eq!(
            compute_playable_ms(&[(50, 0, 100..1000), (60, 1, 0..100), (70, 0, 0..100)]),
            70
        );
    }
}
