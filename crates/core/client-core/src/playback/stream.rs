//! Reads consecutive segments from a position, and emits what a Media Source must append.
//!
//! The player's buffer is one contiguous range, which it empties before each [`Stream::start`].
//! It calls [`Stream::update_playhead`] several times per second, which also runs the timeouts,
//! and drains [`Stream::poll_event`] after every call.

mod replacement;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_protocol::Timestamp;
use blindcast_title::OpenTitle;

use super::{
    adaptation::{Adaptation, SegmentTiming},
    conditions::PlayerConditions,
    events::{StreamEvent, StreamRequest},
    load::{Load, LoadState, MediaError},
    policy::{DECODER_LEAD, PlaybackPolicy, PlayerState},
    source::{ChunkSource, cancel_reads, start_read},
    throughput::ReadSample,
    tracks::Variant,
    writer::{ChunkWriter, MediaSourceWriter, WriteContext},
};
use crate::reader::{ReadMode, ReaderEvent};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A click this much before the hovered time still uses the prefetched segment.
const PREFETCH_MARGIN: Duration = Duration::from_millis(250);

/// Time after a sign of browsing for which a filled buffer does not grow.
const BROWSING_DURATION: Duration = Duration::from_secs(2);

/// Buffered media that keeps playing while later segments are replaced by a better rendition.
const UPGRADE_LEAD: Duration = Duration::from_secs(3);

/// Least time between two upgrades. It doubles with each, which bounds the bytes read twice.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Stream<W: ChunkWriter = MediaSourceWriter> {
    adaptation: Adaptation,
    title: OpenTitle,
    request: StreamRequest,
    playhead: Duration,
    state: PlayerState,
    conditions: PlayerConditions,
    /// The media to read ahead of the playhead. It never shrinks until the next start.
    read_ahead: Duration,
    /// Until then the viewer is looking for a scene.
    browsing_until: Timestamp,
    /// The segments for which no load exists yet.
    unread_segments: Range<u32>,
    /// Consecutive segments that are not completely appended. Only the first has output.
    loads: VecDeque<Load<W>>,
    prefetched: Option<Load<W>>,
    /// Whether `prefetched` is a better variant of the segment at a stopped playhead.
    is_replacing_start: bool,
    /// The variant of each appended segment from the playhead on.
    appended_variants: BTreeMap<SegmentIndex, Variant>,
    /// The audio and the video track whose initialization segments were appended last.
    initialized_tracks: [Option<TrackIndex>; 2],
    upgrade_at: Timestamp,
    upgrade_interval: Duration,
    has_error: bool,
    events: VecDeque<StreamEvent<W::Media>>,
}

impl<W: ChunkWriter> Stream<W> {
    pub fn new(policy: PlaybackPolicy, title: OpenTitle) -> Self {
        Self {
            adaptation: Adaptation::new(policy),
            title,
            request: StreamRequest::default(),
            playhead: Duration::ZERO,
            state: PlayerState::Idle,
            conditions: PlayerConditions::default(),
            read_ahead: Duration::ZERO,
            browsing_until: Timestamp::default(),
            unread_segments: 0..0,
            loads: VecDeque::new(),
            prefetched: None,
            is_replacing_start: false,
            appended_variants: BTreeMap::new(),
            initialized_tracks: [None; 2],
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
        self.approach_downlink(source);
        self.adaptation.read_overhead_bits = f64::from(8 * source.get_read_overhead_bytes());
        let variants = self.list_variants(first);
        let mut new_load = self.create_load(now, first, self.choose_start(first));
        let valid_from = self.get_valid_from(self.request.start);
        new_load.valid_from = valid_from;
        let is_reusable = |load: &Load<W>| {
            let is_sooner = load.count_missing_bits() <= new_load.count_missing_bits();
            load.segment == first
                && load.valid_from <= valid_from
                && load.is_progressive()
                && variants.contains(&load.variant)
                && (is_sooner || load.variant == new_load.variant)
        };
        let running = (self.loads.iter())
            .position(|load| matches!(load.state, LoadState::Reading(_)) && is_reusable(load));
        let reused = (running.and_then(|index| self.loads.remove(index)))
            .or_else(|| self.prefetched.take_if(|load| is_reusable(load)));
        for load in self.loads.drain(..) {
            if let LoadState::Reading(read) = load.state {
                source.abort_read(now, read);
            }
        }
        if !(self.is_replacing_start && reused.is_some()) {
            self.upgrade_at = now;
        }
        self.stop(source);
        self.unread_segments = first.0..end.0;
        if self.unread_segments.next().is_some() {
            let mut load = reused.unwrap_or(new_load);
            load.tracks.iter_mut().for_each(|track| track.writer.rewind());
            self.loads.push_back(load);
        }
        self.advance_loads(now, source);
    }

    pub fn stop(&mut self, source: &mut impl ChunkSource) {
        self.cancel_prefetch(source);
        self.discard_segments(source, SegmentIndex(0));
        (self.unread_segments, self.initialized_tracks, self.has_error) = (0..0, [None; 2], false);
        self.events.clear();
    }

    /// Leaves the link to thumbnails and to the seek that may follow, while the buffer has its initial length.
    pub fn record_browsing(&mut self, now: Timestamp) {
        self.browsing_until = now + BROWSING_DURATION;
    }

    /// Reads the segment at `time`, to which the viewer may be about to seek.
    pub fn prefetch_segment(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        time: Duration,
    ) {
        self.record_browsing(now);
        let segment = self.find_segment(time);
        let is_loading =
            self.loads.iter().chain(&self.prefetched).any(|load| load.segment == segment);
        let is_starving = self.loads.front().is_some_and(|load| self.is_imminent(load.segment));
        if !is_loading && !is_starving {
            self.start_prefetch(now, source, time, self.choose_start(segment));
        }
    }

    fn start_prefetch(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        time: Duration,
        variant: Variant,
    ) {
        self.cancel_prefetch(source);
        let mut load = self.create_load(now, self.find_segment(time), variant);
        load.valid_from = self.get_valid_from(time.saturating_sub(PREFETCH_MARGIN));
        self.start_load(now, source, &mut load, time);
        self.prefetched = Some(load);
    }

    fn cancel_prefetch(&mut self, source: &mut impl ChunkSource) {
        cancel_reads(source, self.prefetched.take());
        self.is_replacing_start = false;
    }

    pub fn update_playhead(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        playhead: Duration,
        state: PlayerState,
    ) {
        (self.playhead, self.state) = (playhead, state);
        self.appended_variants = self.appended_variants.split_off(&self.find_segment(playhead));
        if self.is_replacing_start && state == PlayerState::Playing {
            self.cancel_prefetch(source);
        }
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
        match self.update_load(now, source, event) {
            Ok(()) => self.advance_loads(now, source),
            Err(error) => self.stop_with_event(source, StreamEvent::Failed(error)),
        }
    }

    fn update_load(
        &mut self,
        now: Timestamp,
        source: &impl ChunkSource,
        event: &ReaderEvent,
    ) -> Result<(), MediaError> {
        let (ReaderEvent::ReadProgressed { read, .. }
        | ReaderEvent::ReadCompleted { read, .. }
        | ReaderEvent::ReadFailed { read, .. }) = event
        else {
            return Ok(());
        };
        let has_read = |load: &Load<W>| load.state == LoadState::Reading(*read);
        let is_first = self.loads.front().is_some_and(has_read);
        let is_replacement =
            self.is_replacing_start && self.prefetched.as_ref().is_some_and(has_read);
        let Some(load) =
            self.loads.iter_mut().chain(&mut self.prefetched).find(|load| has_read(load))
        else {
            return Ok(());
        };
        let mut read_error = None;
        match event {
            ReaderEvent::ReadProgressed { part, .. } => {
                let offset = part.get_offset() as usize;
                load.push_part(&self.title, part.get_leaf(), offset, part.get_payload())?;
            }
            ReaderEvent::ReadCompleted { chunks, report, .. } => {
                for chunk in chunks {
                    load.push_part(&self.title, chunk.get_leaf(), 0, chunk.get_payload())?;
                }
                load.complete_read(*report);
                if let Some(length) = load.video_length {
                    let times = get_times(&self.title, load.segment);
                    let bit_s = f64::from(length) * 8.0 / (times.end - times.start).as_secs_f64();
                    self.adaptation.record_segment(&load.variant, bit_s);
                }
                let (deadline, segment, bits) =
                    (load.deadline, load.segment.0, load.count_written_bits());
                let loads = self.loads.iter_mut().chain(&mut self.prefetched);
                let bit_count = loads.map(Load::take_unsampled_bits).sum();
                let sample =
                    ReadSample { bit_count, report: *report, rtt: source.get_rtt(), deadline };
                if deadline.is_some_and(|deadline| report.completed <= deadline) {
                    self.approach_downlink(source);
                }
                self.adaptation.throughput.record_read(now, sample);
                if let Some(bit_s) =
                    source.get_downlink_bit_s().filter(|_| source.is_downlink_slow())
                {
                    self.adaptation.throughput.limit_rate(bit_s);
                }
                tracing::debug!(now = now.0, segment, bits, ?report, throughput = ?self.adaptation.throughput, "completed a read");
                self.events.extend(is_replacement.then_some(StreamEvent::RestartRequired));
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

    fn approach_downlink(&mut self, source: &impl ChunkSource) {
        if let Some(bit_s) = source.get_downlink_bit_s() {
            self.adaptation.throughput.approach_downlink(bit_s);
        }
    }

    fn advance_loads(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        if let Err(error) = self.append_samples() {
            return self.stop_with_event(source, StreamEvent::Failed(error));
        }
        for load in self.loads.iter_mut().chain(&mut self.prefetched) {
            if let LoadState::Reading(read) = load.state
                && let Some(progress) = source.get_progress(read)
            {
                load.set_progress(progress);
            }
        }
        self.adaptation.pressure.record_delay(now, source.get_router_delay(now));
        self.abandon_slow_load(now, source);
        let segment = SegmentIndex(self.unread_segments.start);
        let lead = self.get_lead(segment);
        let is_due = if self.request.is_preview {
            lead <= DECODER_LEAD
        } else {
            let played = self.playhead.saturating_sub(self.request.start);
            let policy = &self.adaptation.policy;
            // Filling a buffer takes twice the bit rate.
            let growth = played * u32::from(!self.adaptation.pressure.is_contributing());
            self.read_ahead = self.read_ahead.max(policy.get_read_ahead(self.state, growth));
            let previous = self.find_previous_variant(segment).unwrap_or_default();
            let bit_s = previous.get_peak_bit_s();
            lead <= self.conditions.adjust_read_ahead(self.read_ahead, played, bit_s)
        };
        let overlap_bits = self.count_overlap_bits(segment, source.get_rtt());
        // Playback cannot start without a segment that is within the decoder's lead. A late playback read
        // keeps the link, because the next would be a seek and overtake it (journal/slow-link-stalls.md).
        let is_ending = |load: &Load<W>| {
            (load.is_delivering() || lead <= DECODER_LEAD)
                && load.count_missing_bits() < overlap_bits
                && (load.is_progressive() || !self.is_imminent(load.segment))
        };
        let is_downlink_free = self.loads.len() < 2 && self.loads.iter().all(is_ending);
        let is_prefetching = (self.prefetched.as_ref())
            .is_some_and(|load| matches!(load.state, LoadState::Reading(_)));
        let is_yielding = (is_prefetching && !self.is_imminent(segment))
            || (now < self.browsing_until && lead > self.adaptation.policy.initial_buffer_duration);
        if is_due && !is_yielding && is_downlink_free && self.unread_segments.next().is_some() {
            let mut load =
                self.create_load(now, segment, self.choose_variant(&self.adaptation, segment));
            load.valid_from = self.get_valid_from(self.request.start);
            self.loads.push_back(load);
        }
        // An idle page may not use peers, and its viewer may never play.
        if self.state == PlayerState::Idle && source.is_router_busy() {
            return;
        }
        let mut loads = std::mem::take(&mut self.loads);
        for load in &mut loads {
            if matches!(load.state, LoadState::Waiting { until } if until <= now) {
                self.start_load(now, source, load, self.playhead);
            }
        }
        self.loads = loads;
    }

    /// Returns the bits that a read may still lack when the one of the next `segment` starts.
    fn count_overlap_bits(&self, segment: SegmentIndex, rtt: Duration) -> f64 {
        let throughput = &self.adaptation.throughput;
        // A read delivers after one to six round trips. A seek shares the link only if it must.
        let overlap_s = match segment.0 == self.find_segment(self.request.start).0 + 1 {
            true if self.is_imminent(segment) => {
                throughput.get_latency_s().min(2.0 * rtt.as_secs_f64())
            }
            true => 0.0,
            false => 3.0 * rtt.as_secs_f64(),
        };
        overlap_s * throughput.get_bit_s().unwrap_or(0.0)
    }

    fn start_load(
        &self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        load: &mut Load<W>,
        playhead: Duration,
    ) {
        let timing = self.get_timing(load.segment, playhead);
        let is_best = self.list_variants(load.segment).last() == Some(&load.variant);
        let mut options = self.adaptation.plan_read(now, &load.variant, timing, is_best);
        if options.mode == ReadMode::Seek {
            let skipped = load.valid_from.saturating_sub(self.get_times(load.segment).start);
            let [start, end] = [skipped, timing.offset + DECODER_LEAD]
                .map(|time| time.div_duration_f64(timing.duration));
            load.apply_layout(&self.title, start..end, &mut options);
            options.is_continuation = load.segment != self.find_segment(self.request.start);
        }
        tracing::debug!(now = now.0, segment = load.segment.0, variant = load.variant.video_bit_s, ?timing, deadline = ?options.deadline, "started a read");
        start_read(now, source, &self.title, load, options);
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
            self.adaptation.pressure.record_read(&report, load.segment == first_segment);
            if load.segment == first_segment {
                self.events.push_back(StreamEvent::SeekCompleted(report));
            }
            self.appended_variants.insert(load.segment, load.variant);
            self.loads.pop_front();
            if self.loads.is_empty() && self.unread_segments.is_empty() {
                self.events.push_back(StreamEvent::Ended);
            }
        }
        Ok(())
    }

    fn discard_segments(&mut self, source: &mut impl ChunkSource, first: SegmentIndex) {
        cancel_reads(source, self.loads.drain(..));
        self.appended_variants.split_off(&first);
        self.unread_segments.start = first.0;
    }

    fn stop_with_event(&mut self, source: &mut impl ChunkSource, event: StreamEvent<W::Media>) {
        self.stop(source);
        self.events.push_back(event);
    }

    fn create_load(&self, now: Timestamp, segment: SegmentIndex, variant: Variant) -> Load<W> {
        let duration = self.get_timing(segment, self.playhead).duration;
        Load::new(now, segment, variant, self.adaptation.predict_bits(&variant, duration))
    }

    /// Returns the variants that the request allows for `segment`, the worst first.
    fn list_variants(&self, segment: SegmentIndex) -> Vec<Variant> {
        let mut variants = self.request.tracks.list_variants(&self.title, segment);
        if self.request.is_preview {
            variants.truncate(1);
        }
        variants
    }

    fn choose_start(&self, segment: SegmentIndex) -> Variant {
        let duration = self.get_timing(segment, self.playhead).duration;
        self.adaptation.choose_start(&self.list_variants(segment), duration)
    }

    fn choose_variant(&self, adaptation: &Adaptation, segment: SegmentIndex) -> Variant {
        let mut timing = self.get_timing(segment, self.playhead);
        if self.state != PlayerState::Playing {
            timing.lead += UPGRADE_LEAD;
        }
        let previous = self.find_previous_variant(segment);
        adaptation.choose_variant(&self.list_variants(segment), timing, previous)
    }

    /// Returns the variant in which the segment before `segment` is buffered or being read.
    fn find_previous_variant(&self, segment: SegmentIndex) -> Option<Variant> {
        let previous = SegmentIndex(segment.0.checked_sub(1)?);
        let load = self.loads.iter().find(|load| load.segment == previous);
        load.map(|load| load.variant).or_else(|| self.appended_variants.get(&previous).copied())
    }

    /// Returns the segment count for a time at or past the end.
    fn find_segment(&self, time: Duration) -> SegmentIndex {
        let timeline = &self.title.get_metadata().timeline;
        timeline
            .find_segment(time.as_millis() as u64)
            .unwrap_or(SegmentIndex(timeline.get_segment_count()))
    }

    fn get_times(&self, segment: SegmentIndex) -> Range<Duration> {
        get_times(&self.title, segment)
    }

    fn get_timing(&self, segment: SegmentIndex, playhead: Duration) -> SegmentTiming {
        let Range { start, end } = self.get_times(segment);
        let (lead, offset) = (start.saturating_sub(playhead), playhead.saturating_sub(start));
        SegmentTiming {
            duration: end - start,
            lead,
            offset,
            speedup: self.conditions.get_speedup(),
        }
    }

    fn get_lead(&self, segment: SegmentIndex) -> Duration {
        self.get_times(segment).start.saturating_sub(self.playhead)
    }

    /// Returns whether the decoder reaches `segment` before the next update of the playhead.
    fn is_imminent(&self, segment: SegmentIndex) -> bool {
        self.get_lead(segment) < 4 * DECODER_LEAD
    }
}

fn get_times(title: &OpenTitle, segment: SegmentIndex) -> Range<Duration> {
    let times_ms = title.get_metadata().timeline.get_times_ms(segment.0..segment.0 + 1);
    Duration::from_millis(times_ms.start)..Duration::from_millis(times_ms.end)
}
