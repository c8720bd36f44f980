//! Reads consecutive segments from a position, and emits what a Media Source must append.
//!
//! The player's buffer is one contiguous range, which it empties before each [`Stream::start`].
//! It calls [`Stream::update_playhead`] several times per second, which also runs the timeouts,
//! and drains [`Stream::poll_event`] after every call.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_protocol::Timestamp;
use blindcast_title::OpenTitle;

use super::{
    conditions::PlayerConditions,
    events::{StreamEvent, StreamRequest},
    load::{Load, LoadState, MediaError},
    policy::{DECODER_LEAD, PlaybackPolicy, PlayerState},
    source::{ChunkSource, cancel_reads, start_read},
    tracks::sum_bit_s,
    writer::{ChunkWriter, MediaSourceWriter, WriteContext},
};
use crate::reader::{ReadMode, ReadOptions, ReaderEvent};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A click this much before the hovered time still uses the prefetched segment.
const PREFETCH_MARGIN: Duration = Duration::from_millis(250);

/// Buffered media that keeps playing while later segments are replaced by a better rendition.
const UPGRADE_LEAD: Duration = Duration::from_secs(3);

/// Least time between two upgrades. It doubles with each, which bounds the bytes read twice.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(2);

/// The reader's estimate is the best of this many reads, so a slow read limits it for as many.
const ESTIMATE_READ_COUNT: u32 = 3;

pub struct Stream<W: ChunkWriter = MediaSourceWriter> {
    policy: PlaybackPolicy,
    title: OpenTitle,
    request: StreamRequest,
    playhead: Duration,
    state: PlayerState,
    conditions: PlayerConditions,
    /// The media to read ahead of the playhead. It never shrinks until the next start.
    read_ahead: Duration,
    /// The segments for which no load exists yet.
    unread_segments: Range<u32>,
    /// Consecutive segments that are not completely appended. Only the first has output.
    loads: VecDeque<Load<W>>,
    prefetched: Option<Load<W>>,
    /// The peak bit rate of each appended segment from the playhead on.
    appended_bit_s: BTreeMap<SegmentIndex, f64>,
    /// The audio and the video track whose initialization segments were appended last.
    initialized_tracks: [Option<TrackIndex>; 2],
    /// The rate of a slow read, and the number of further reads to which it applies.
    downlink_limit: (f64, u32),
    /// The estimate before the latest reads, for as long as they meet their deadlines.
    retained_bit_s: f64,
    /// The time that the read of the first segment took.
    seek_duration: Duration,
    upgrade_at: Timestamp,
    upgrade_interval: Duration,
    has_error: bool,
    events: VecDeque<StreamEvent<W::Media>>,
}

impl<W: ChunkWriter> Stream<W> {
    pub fn new(policy: PlaybackPolicy, title: OpenTitle) -> Self {
        Self {
            policy,
            title,
            request: StreamRequest::default(),
            playhead: Duration::ZERO,
            state: PlayerState::Idle,
            conditions: PlayerConditions::default(),
            read_ahead: Duration::ZERO,
            unread_segments: 0..0,
            loads: VecDeque::new(),
            prefetched: None,
            appended_bit_s: BTreeMap::new(),
            initialized_tracks: [None; 2],
            downlink_limit: (0.0, 0),
            retained_bit_s: 0.0,
            seek_duration: Duration::ZERO,
            upgrade_at: Timestamp::default(),
            upgrade_interval: UPGRADE_INTERVAL,
            has_error: false,
            events: VecDeque::new(),
        }
    }

    pub fn get_title(&self) -> &OpenTitle {
        &self.title
    }

    /// Replaces the keys. `title` must be of the same revision.
    pub fn set_title(&mut self, title: OpenTitle) {
        self.title = title;
    }

    /// Takes effect at the next update of the playhead.
    pub fn set_conditions(&mut self, conditions: PlayerConditions) {
        self.conditions = conditions;
    }

    pub fn poll_event(&mut self) -> Option<StreamEvent<W::Media>> {
        self.events.pop_front()
    }

    /// Starts to fill an empty buffer. A running or prefetched load of the first segment is reused.
    pub fn start(&mut self, now: Timestamp, source: &mut impl ChunkSource, request: StreamRequest) {
        let [first, end] = [request.start, request.end].map(|time| self.find_segment(time));
        (self.playhead, self.read_ahead, self.request) = (request.start, Duration::ZERO, request);
        // A restart can come when playback has reached the end.
        let first = first.min(SegmentIndex(end.0.saturating_sub(1)));
        let tracks = self.choose_tracks(source, first, Duration::ZERO);
        let valid_from = self.get_valid_from(self.request.start);
        let is_reusable = |load: &Load<W>| {
            load.segment == first
                && load.valid_from <= valid_from
                && load.iter_tracks().eq(tracks.iter().copied())
        };
        let running = self.loads.iter().position(is_reusable);
        let reused = (running.and_then(|index| self.loads.remove(index)))
            .or_else(|| self.prefetched.take_if(|load| is_reusable(load)));
        for load in self.loads.drain(..) {
            if let LoadState::Reading(read) = load.state {
                source.abort_read(now, read);
            }
        }
        self.stop(source);
        self.unread_segments = first.0..end.0;
        if let Some(mut load) = reused {
            load.tracks.iter_mut().for_each(|track| track.writer.rewind());
            self.loads.push_back(load);
            self.unread_segments.start += 1;
        }
        self.advance_loads(now, source);
    }

    pub fn stop(&mut self, source: &mut impl ChunkSource) {
        self.loads.extend(self.prefetched.take());
        self.discard_segments(source, SegmentIndex(0));
        (self.unread_segments, self.initialized_tracks, self.has_error) = (0..0, [None; 2], false);
        self.events.clear();
    }

    /// Reads the segment at `time`, to which the viewer may be about to seek.
    pub fn prefetch_segment(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        time: Duration,
    ) {
        let segment = self.find_segment(time);
        let is_loading =
            self.loads.iter().chain(&self.prefetched).any(|load| load.segment == segment);
        let is_starving = self.loads.front().is_some_and(|load| self.is_imminent(load.segment));
        if !is_loading && !is_starving {
            let mut load = self.create_load(now, source, segment, Duration::ZERO);
            load.valid_from = self.get_valid_from(time.saturating_sub(PREFETCH_MARGIN));
            let options = self.plan_read(source, &mut load, time);
            start_read(now, source, &self.title, &mut load, options);
            cancel_reads(source, self.prefetched.replace(load));
        }
    }

    pub fn update_playhead(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        playhead: Duration,
        state: PlayerState,
    ) {
        (self.playhead, self.state) = (playhead, state);
        self.appended_bit_s = self.appended_bit_s.split_off(&self.find_segment(playhead));
        self.upgrade_buffer(now, source);
        self.advance_loads(now, source);
    }

    /// Ignores the events of other reads.
    pub fn handle_event(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        event: &ReaderEvent,
    ) {
        match self.update_load(now, event) {
            Ok(()) => self.advance_loads(now, source),
            Err(error) => self.stop_with_event(source, StreamEvent::Failed(error)),
        }
    }

    fn update_load(&mut self, now: Timestamp, event: &ReaderEvent) -> Result<(), MediaError> {
        let (ReaderEvent::ReadProgressed { read, .. }
        | ReaderEvent::ReadCompleted { read, .. }
        | ReaderEvent::ReadFailed { read, .. }) = event
        else {
            return Ok(());
        };
        let has_read = |load: &Load<W>| load.state == LoadState::Reading(*read);
        let is_first = self.loads.front().is_some_and(has_read);
        let Some(load) =
            self.loads.iter_mut().chain(&mut self.prefetched).find(|load| has_read(load))
        else {
            return Ok(());
        };
        let mut read_error = None;
        match event {
            ReaderEvent::ReadProgressed { part, .. } => {
                let offset = part.get_offset() as usize;
                load.push_part(now, &self.title, part.get_leaf(), offset, part.get_payload())?;
                // Parts are released in order, so a read seems slow until its late unit arrives.
                let bit_s = load.measure_progress_bit_s(now).unwrap_or(0.0);
                self.downlink_limit.0 = self.downlink_limit.0.max(bit_s);
            }
            ReaderEvent::ReadCompleted { chunks, report, .. } => {
                for chunk in chunks {
                    load.push_part(now, &self.title, chunk.get_leaf(), 0, chunk.get_payload())?;
                }
                load.state = LoadState::Complete(*report);
                if !load.is_within_deadline(now) {
                    self.retained_bit_s = 0.0;
                }
                self.downlink_limit.1 = self.downlink_limit.1.saturating_sub(1);
            }
            ReaderEvent::ReadFailed { error, .. } => {
                load.state = LoadState::Waiting { until: now + RETRY_DELAY };
                read_error = Some(error.clone());
            }
            _ => {}
        }
        if is_first && (self.has_error || read_error.is_some()) {
            self.has_error = read_error.is_some();
            self.events.push_back(StreamEvent::ErrorChanged(read_error));
        }
        Ok(())
    }

    fn advance_loads(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        if let Err(error) = self.append_samples() {
            return self.stop_with_event(source, StreamEvent::Failed(error));
        }
        self.abandon_slow_load(now, source);
        let segment = SegmentIndex(self.unread_segments.start);
        let lead = self.get_lead(segment);
        let is_due = if self.request.is_preview {
            lead <= DECODER_LEAD
        } else {
            let played = self.playhead.saturating_sub(self.request.start);
            self.read_ahead = self.read_ahead.max(self.policy.get_read_ahead(self.state, played));
            let bit_s = self.get_previous_bit_s(segment).unwrap_or(0.0);
            lead <= self.conditions.adjust_read_ahead(self.read_ahead, played, bit_s)
        };
        let is_downlink_free =
            self.loads.len() < 2 && self.loads.iter().all(|load| load.is_ending(now));
        let is_yielding = !self.is_imminent(segment)
            && (self.prefetched.as_ref())
                .is_some_and(|load| matches!(load.state, LoadState::Reading(_)));
        if is_due && !is_yielding && is_downlink_free && self.unread_segments.next().is_some() {
            let mut load = self.create_load(now, source, segment, lead);
            load.valid_from = self.get_valid_from(self.request.start);
            self.loads.push_back(load);
        }
        let mut loads = std::mem::take(&mut self.loads);
        for load in &mut loads {
            if matches!(load.state, LoadState::Waiting { until } if until <= now) {
                self.retained_bit_s =
                    self.retained_bit_s.max(source.get_downlink_bit_s().unwrap_or(0.0));
                let options = self.plan_read(source, load, self.playhead);
                start_read(now, source, &self.title, load, options);
            }
        }
        self.loads = loads;
    }

    fn plan_read(
        &self,
        source: &impl ChunkSource,
        load: &mut Load<W>,
        playhead: Duration,
    ) -> ReadOptions {
        let times = self.get_times(load.segment);
        let duration = times.end - times.start;
        let transfer_s = load.count_bits() / self.get_downlink_bit_s(source).max(1.0);
        // New channels take about twice as long as the routers did for the seek.
        let min_lead = duration.min(2 * (DECODER_LEAD + self.seek_duration));
        let mut options = match playhead.checked_sub(times.start) {
            Some(offset) => PlaybackPolicy::plan_seek(offset, duration),
            None if times.start - playhead < min_lead => {
                PlaybackPolicy::plan_seek(Duration::ZERO, duration)
            }
            None => PlaybackPolicy::plan_read(
                (times.start - playhead).div_f64(self.conditions.get_speedup()),
                duration,
                Duration::from_secs_f64(transfer_s),
            ),
        };
        if options.mode == ReadMode::Seek {
            let [start, end] = [load.valid_from, playhead.max(times.start) + DECODER_LEAD]
                .map(|time| time.saturating_sub(times.start).div_duration_f64(duration));
            load.apply_layout(&self.title, start..end, &mut options);
        }
        options
    }

    /// Returns the time before which frames may be left out of a seek to `target`.
    fn get_valid_from(&self, target: Duration) -> Duration {
        if self.request.rewrites_preroll { target } else { Duration::ZERO }
    }

    fn append_samples(&mut self) -> Result<(), MediaError> {
        let first_segment = self.find_segment(self.request.start);
        while let Some(load) = self.loads.front_mut() {
            let has_preroll = self.request.rewrites_preroll && load.segment == first_segment;
            for track_load in &mut load.tracks {
                track_load.writer.write_media(WriteContext {
                    title: &self.title,
                    track: track_load.track,
                    segment: load.segment,
                    preroll_end: has_preroll.then_some(self.request.start),
                    initialized_tracks: &mut self.initialized_tracks,
                    events: &mut self.events,
                })?;
            }
            let LoadState::Complete(report) = load.state else { break };
            let is_finished = load.tracks.iter().all(|track| track.writer.is_finished());
            // A wrong seek index costs a second read, which leaves nothing out.
            if !is_finished && !load.valid_from.is_zero() {
                load.valid_from = Duration::ZERO;
                load.state = LoadState::Waiting { until: Timestamp::default() };
                break;
            }
            if load.segment == first_segment {
                self.seek_duration = report.completed;
                self.events.push_back(StreamEvent::SeekCompleted(report));
            }
            self.appended_bit_s.insert(load.segment, sum_bit_s(&self.title, load.iter_tracks()));
            self.loads.pop_front();
            if self.loads.is_empty() && self.unread_segments.is_empty() {
                self.events.push_back(StreamEvent::Ended);
            }
        }
        Ok(())
    }

    /// Replaces the load that the playhead waits for, if a smaller rendition would arrive sooner.
    fn abandon_slow_load(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        let Some(load) = self.loads.front() else { return };
        let (segment, times) = (load.segment, self.get_times(load.segment));
        let Some(bit_s) = load.measure_slow_bit_s(now, times.end - times.start) else { return };
        self.downlink_limit = (bit_s, ESTIMATE_READ_COUNT);
        let replacement = self.create_load(now, source, segment, self.get_lead(segment));
        if self.is_imminent(segment)
            && !replacement.iter_tracks().eq(load.iter_tracks())
            && replacement.count_bits() < load.count_bits() - load.count_received_bits()
        {
            self.replace_segments(source, segment);
        }
    }

    /// Replaces buffered segments if the downlink allows a rendition of twice their bit rate.
    fn upgrade_buffer(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        let is_inferior = |(segment, bit_s): &(&SegmentIndex, &f64)| {
            let tracks = self.choose_tracks(source, **segment, Duration::ZERO);
            (self.state != PlayerState::Playing || self.get_lead(**segment) >= UPGRADE_LEAD)
                && sum_bit_s(&self.title, tracks) > 2.0 * **bit_s
        };
        if self.upgrade_at <= now
            && let Some((&segment, _)) = self.appended_bit_s.iter().find(is_inferior)
        {
            if now - self.upgrade_at > self.policy.buffer_duration {
                self.upgrade_interval = UPGRADE_INTERVAL;
            }
            self.upgrade_at = now + self.upgrade_interval;
            self.upgrade_interval *= 2;
            self.replace_segments(source, segment);
        }
    }

    fn replace_segments(&mut self, source: &mut impl ChunkSource, first: SegmentIndex) {
        let is_untouched = (self.loads.front())
            .is_some_and(|load| load.segment == first && load.count_received_bits() == 0.0);
        // A decoder that has read a part of a segment skips that segment's replacement.
        if self.is_imminent(first) && !is_untouched {
            self.stop_with_event(source, StreamEvent::RestartRequired);
        } else {
            self.discard_segments(source, first);
            if !is_untouched {
                self.events.push_back(StreamEvent::Remove { start: self.get_times(first).start });
            }
        }
    }

    fn discard_segments(&mut self, source: &mut impl ChunkSource, first: SegmentIndex) {
        cancel_reads(source, self.loads.drain(..));
        self.appended_bit_s.split_off(&first);
        self.unread_segments.start = first.0;
    }

    fn stop_with_event(&mut self, source: &mut impl ChunkSource, event: StreamEvent<W::Media>) {
        self.stop(source);
        self.events.push_back(event);
    }

    fn create_load(
        &self,
        now: Timestamp,
        source: &impl ChunkSource,
        segment: SegmentIndex,
        lead: Duration,
    ) -> Load<W> {
        let times = self.get_times(segment);
        let duration_s = (times.end - times.start).as_secs_f64();
        let add_length =
            |track| (track, (sum_bit_s(&self.title, [track]) * duration_s / 8.0) as usize);
        Load::new(
            now,
            segment,
            self.choose_tracks(source, segment, lead).into_iter().map(add_length),
        )
    }

    fn choose_tracks(
        &self,
        source: &impl ChunkSource,
        segment: SegmentIndex,
        lead: Duration,
    ) -> Vec<TrackIndex> {
        let downlink_bit_s = self.get_downlink_bit_s(source) / self.conditions.get_speedup();
        let budget_bit_s = self.policy.get_budget_bit_s(downlink_bit_s, lead);
        let budget_bit_s = match self.get_previous_bit_s(segment) {
            _ if self.request.is_preview => 0.0,
            // A switch to a larger rendition must also fit in the time that the buffer leaves.
            Some(previous_bit_s) if !lead.is_zero() => {
                let times = self.get_times(segment);
                let ratio =
                    lead.saturating_sub(2 * DECODER_LEAD).div_duration_f64(times.end - times.start);
                budget_bit_s.min(previous_bit_s.max(ratio * budget_bit_s))
            }
            _ => budget_bit_s,
        };
        self.request.tracks.choose_tracks(&self.title, segment, budget_bit_s)
    }

    /// Returns the peak bit rate in which the segment before `segment` is buffered or being read.
    fn get_previous_bit_s(&self, segment: SegmentIndex) -> Option<f64> {
        let previous = SegmentIndex(segment.0.checked_sub(1)?);
        let load = self.loads.iter().find(|load| load.segment == previous);
        load.map(|load| sum_bit_s(&self.title, load.iter_tracks()))
            .or_else(|| self.appended_bit_s.get(&previous).copied())
    }

    fn get_downlink_bit_s(&self, source: &impl ChunkSource) -> f64 {
        let estimate = source
            .get_downlink_bit_s()
            .unwrap_or(self.policy.initial_bit_s)
            .max(self.retained_bit_s);
        match self.downlink_limit {
            (limit, 1..) => estimate.min(limit),
            _ => estimate,
        }
    }

    /// Returns the segment count for a time at or past the end.
    fn find_segment(&self, time: Duration) -> SegmentIndex {
        let timeline = &self.title.get_metadata().timeline;
        timeline
            .find_segment(time.as_millis() as u64)
            .unwrap_or(SegmentIndex(timeline.get_segment_count()))
    }

    fn get_times(&self, segment: SegmentIndex) -> Range<Duration> {
        let times_ms = self.title.get_metadata().timeline.get_times_ms(segment.0..segment.0 + 1);
        Duration::from_millis(times_ms.start)..Duration::from_millis(times_ms.end)
    }

    fn get_lead(&self, segment: SegmentIndex) -> Duration {
        self.get_times(segment).start.saturating_sub(self.playhead)
    }

    /// Returns whether the decoder reaches `segment` before the next update of the playhead.
    fn is_imminent(&self, segment: SegmentIndex) -> bool {
        self.get_lead(segment) < 4 * DECODER_LEAD
    }
}
