//! The buffer and the playhead of a video element, from one seek to the end of its playback.
//!
//! The playhead moves in real time wherever the buffer has media. Until the target segment is whole,
//! the time that it waits delays the start of playback, and afterwards it is a stall.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_protocol::Timestamp;

use super::SavedTitle;
use crate::history::PlayedQuality;

/// Share of a video segment's bytes that are its key frame.
const KEY_FRAME_RATIO: f64 = 0.15;

/// Returns the share of a chunk's duration that plays if `prefix_ratio` of its bytes have arrived.
pub fn compute_playable_ratio(prefix_ratio: f64, is_video: bool) -> f64 {
    let key_frame_ratio = if is_video { KEY_FRAME_RATIO } else { 0.0 };
    ((prefix_ratio - key_frame_ratio) / (1.0 - key_frame_ratio)).clamp(0.0, 1.0)
}

#[derive(Clone, Copy)]
struct BufferedSegment {
    /// `None` if no video has arrived, or if the segment was skipped.
    rendition: Option<TrackIndex>,
    /// The playable shares of the audio and of the video.
    playable_ratios: [f64; 2],
}

pub(super) struct Playback {
    title: Arc<SavedTitle>,
    fitting_rendition: TrackIndex,
    /// The film times to play.
    times: Range<Duration>,
    /// From the playhead's segment on.
    segments: BTreeMap<SegmentIndex, BufferedSegment>,
    /// The film time at which the playhead must wait.
    buffered_end: Duration,
    /// The film time at `updated_at`.
    playhead: Duration,
    updated_at: Timestamp,
    is_started: bool,
    stalled: Duration,
    quality: PlayedQuality,
    full_quality_at: Option<Timestamp>,
}

impl Playback {
    /// Will play from the start of `target` for `play_duration`, or until the title ends.
    pub(super) fn new(
        now: Timestamp,
        title: Arc<SavedTitle>,
        fitting_rendition: TrackIndex,
        target: SegmentIndex,
        play_duration: Duration,
    ) -> Self {
        let start = title.get_times(target).start;
        Self {
            times: start..title.get_duration().min(start + play_duration),
            title,
            fitting_rendition,
            segments: BTreeMap::new(),
            buffered_end: start,
            playhead: start,
            updated_at: now,
            is_started: false,
            stalled: Duration::ZERO,
            quality: PlayedQuality::default(),
            full_quality_at: None,
        }
    }

    pub(super) fn get_times(&self) -> Range<Duration> {
        self.times.clone()
    }

    pub(super) fn get_playhead(&self) -> Duration {
        self.playhead
    }

    pub(super) fn get_stalled_duration(&self) -> Duration {
        self.stalled
    }

    /// Returns when the fitting rendition, or a better one, began to play.
    pub(super) fn get_full_quality_time(&self) -> Option<Timestamp> {
        self.full_quality_at
    }

    /// Returns the first segment from the playhead on that is not whole.
    pub(super) fn get_missing_segment(&self) -> SegmentIndex {
        self.title.find_segment(self.buffered_end)
    }

    pub(super) fn is_started(&self) -> bool {
        self.is_started
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.is_started && !self.is_fully_buffered() && self.buffered_end <= self.playhead
    }

    /// Returns whether playback has started, and can reach its end without another byte.
    pub(super) fn is_fully_buffered(&self) -> bool {
        self.is_started && self.buffered_end.max(self.playhead) >= self.times.end
    }

    /// Returns when playback ends, once that is known.
    pub(super) fn get_end_time(&self) -> Option<Timestamp> {
        let remaining = self.times.end.saturating_sub(self.playhead);
        self.is_fully_buffered().then(|| self.updated_at + remaining)
    }

    /// Returns when no more than `lead` of the present buffer remains.
    pub(super) fn get_drain_time(&self, lead: Duration) -> Timestamp {
        self.updated_at + self.buffered_end.saturating_sub(self.playhead + lead)
    }

    /// Moves the playhead to `now`. It precedes every change of the buffer.
    pub(super) fn advance_playhead(&mut self, now: Timestamp) {
        let elapsed = now - self.updated_at;
        let end = if self.is_started { self.times.end } else { Duration::MAX };
        let played = elapsed.min(self.buffered_end.min(end).saturating_sub(self.playhead));
        if self.is_started {
            self.count_quality(self.updated_at, self.playhead..self.playhead + played);
            self.stalled += (elapsed - played) * u32::from(!self.is_fully_buffered());
        }
        (self.playhead, self.updated_at) = (self.playhead + played, self.updated_at.max(now));
        while let Some(entry) = self.segments.first_entry()
            && self.title.get_times(*entry.key()).end <= self.playhead
        {
            entry.remove();
        }
    }

    /// Records that the first `prefix_ratio` of the bytes of a chunk are in the buffer.
    pub(super) fn append_prefix(
        &mut self,
        track: TrackIndex,
        segment: SegmentIndex,
        prefix_ratio: f64,
    ) {
        let content = &self.title.content;
        let is_video = content.get_video_bytes_per_s(track).is_some();
        let buffered = self.segments.entry(segment).or_insert(BufferedSegment {
            rendition: None,
            playable_ratios: [f64::from(!content.has_audio()), 0.0],
        });
        buffered.rendition = is_video.then_some(track).or(buffered.rendition);
        buffered.playable_ratios[usize::from(is_video)] =
            compute_playable_ratio(prefix_ratio, is_video);
        self.update_buffered_end();
    }

    /// Empties the buffer from the segment at `time` on.
    pub(super) fn remove_segments(&mut self, time: Duration) {
        self.segments.split_off(&self.title.find_segment(time));
        self.update_buffered_end();
    }

    /// Gives up the missing segment, whose remaining duration counts as a stall. Returns its end.
    pub(super) fn skip_missing_segment(&mut self) -> Duration {
        let segment = self.get_missing_segment();
        let times = self.title.get_times(segment);
        self.stalled += times.end.saturating_sub(times.start.max(self.playhead));
        let skipped = BufferedSegment { rendition: None, playable_ratios: [1.0; 2] };
        self.segments.insert(segment, skipped);
        self.update_buffered_end();
        times.end
    }

    /// Returns whether the target segment is whole, and playback has yet to start.
    pub(super) fn can_start(&self) -> bool {
        !self.is_started && self.get_missing_segment() > self.title.find_segment(self.times.start)
    }

    /// Returns the earliest start from which the playhead would be here without having waited.
    pub(super) fn get_playable_time(&self) -> Timestamp {
        let played = self.playhead - self.times.start;
        Timestamp(self.updated_at.0.saturating_sub(played.as_micros() as u64))
    }

    /// Counts playback from [`Self::get_playable_time`], in the rendition that is now buffered.
    pub(super) fn start(&mut self) {
        let (playable_at, target) =
            (self.get_playable_time(), self.title.find_segment(self.times.start));
        self.is_started = true;
        self.full_quality_at = self.has_full_quality(target).then_some(playable_at);
        self.count_quality(playable_at, self.times.start..self.playhead.min(self.times.end));
    }

    /// Returns the played time and its quality. A fully buffered playback counts as played.
    pub(super) fn finish(&mut self) -> (Duration, PlayedQuality) {
        if let Some(end_time) = self.get_end_time() {
            self.advance_playhead(end_time);
        }
        (self.playhead.min(self.times.end) - self.times.start, self.quality)
    }

    fn update_buffered_end(&mut self) {
        let mut segment = self.title.find_segment(self.playhead);
        let get_ratio = |segment| {
            let ratios = self.segments.get(&segment).map(|buffered| buffered.playable_ratios);
            ratios.map_or(0.0, |[audio, video]| audio.min(video))
        };
        while get_ratio(segment) == 1.0 {
            segment.0 += 1;
        }
        let times = self.title.get_times(segment);
        let playable_us = (times.end - times.start).mul_f64(get_ratio(segment)).as_micros();
        self.buffered_end = times.start + Duration::from_micros(playable_us as u64);
    }

    fn get_rendition(&self, segment: SegmentIndex) -> Option<TrackIndex> {
        self.segments.get(&segment)?.rendition
    }

    fn has_full_quality(&self, segment: SegmentIndex) -> bool {
        let get_rate = |track| self.title.content.get_video_bytes_per_s(track);
        self.get_rendition(segment).and_then(get_rate) >= get_rate(self.fitting_rendition)
    }

    /// Counts the film times `played`, which began to play at `started_at`.
    fn count_quality(&mut self, started_at: Timestamp, played: Range<Duration>) {
        let mut time = played.start;
        while time < played.end {
            let segment = self.title.find_segment(time);
            let times = self.title.get_times(segment);
            let end = times.end.min(played.end);
            let share = (end - time).div_duration_f64(times.end - times.start);
            let count_bytes = |track| share * f64::from(self.title.get_length((track, segment)));
            let fitting_bytes = count_bytes(self.fitting_rendition);
            let played_bytes = self.get_rendition(segment).map_or(0.0, count_bytes);
            self.quality.played_bytes += played_bytes.min(fitting_bytes);
            self.quality.fitting_bytes += fitting_bytes;
            if self.has_full_quality(segment) {
                self.full_quality_at.get_or_insert(started_at + (time - played.start));
            }
            time = end;
        }
    }
}

#[cfg(test)]
pub(super) mod tests;
