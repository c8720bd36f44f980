//! A viewer that has a title open, seeks at planned times and plays on.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use blindcast_client_core::playback::{ChunkSource, PlaybackPolicy};
use blindcast_client_core::reader::{
    ChunkPosition, EndpointConfig, ReadError, ReadId, ReadMode, ReadOptions, ReadReport, Reader,
    ReaderEvent,
};
use blindcast_format::{BlockRange, Payload, SegmentIndex, VerifiedChunk, VerifiedPart};
use blindcast_protocol::{Input, Node, Output, Timestamp};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    SavedTitle, configure_client,
    duplicates::DuplicateCounter,
    playable::PlayableTime,
    playback::{Playback, PlaybackConfig},
};
use crate::{
    Event, EventKind, content::VIDEO_TRACK, history::SeekRecord, misbehavior::substitute_proofs,
    plan::ViewerPlan,
};

/// Delay before a title that failed to open is opened again.
const REOPEN_DELAY: Duration = Duration::from_secs(1);

/// Time after the last read in which the viewer still counts the bytes that arrive.
const LINGER_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct SegmentRead {
    id: ReadId,
    segment: SegmentIndex,
    started_at: Timestamp,
    /// The pack bytes that the viewer had received when the read started.
    earlier_bytes: u64,
}

struct Seek {
    read: SegmentRead,
    scheduled_at: Timestamp,
    playable: PlayableTime,
    /// The ciphertext of the source, by chunk.
    expected_chunks: Vec<Option<Payload>>,
}

/// Seeks are open loop: one starts on time even if an earlier one has not ended.
pub struct Viewer {
    reader: Reader,
    plan: ViewerPlan,
    title: Arc<SavedTitle>,
    rng: StdRng,
    is_open: bool,
    reopen_at: Option<Timestamp>,
    /// Start of the measured period.
    start: Option<Timestamp>,
    next_seek_index: usize,
    seeks: Vec<Seek>,
    /// With the read in progress, if there is one.
    playback: Option<(Playback, Option<SegmentRead>)>,
    duplicates: DuplicateCounter,
    /// Set once the last read has ended.
    finish_at: Option<Timestamp>,
    is_finished: bool,
    events: VecDeque<Event>,
}

impl Viewer {
    /// Connects and opens the title. The reader learns nothing about the planned seeks.
    pub fn new(
        plan: ViewerPlan,
        title: Arc<SavedTitle>,
        router_urls: Vec<String>,
        now: Timestamp,
    ) -> Self {
        let config = EndpointConfig {
            is_caching: plan.is_sharing,
            ..configure_client(router_urls, &plan.seed)
        };
        let mut reader = Reader::new(config, now);
        reader.open_title(now, title.link.ticket.clone());
        Self {
            reader,
            rng: StdRng::from_seed(plan.seed),
            plan,
            title,
            is_open: false,
            reopen_at: None,
            start: None,
            next_seek_index: 0,
            seeks: Vec::new(),
            playback: None,
            duplicates: DuplicateCounter::default(),
            finish_at: None,
            is_finished: false,
            events: VecDeque::new(),
        }
    }

    pub fn is_title_open(&self) -> bool {
        self.is_open
    }

    /// Sets the time from which the plan's offsets count. No seek starts before this call.
    pub fn set_measurement_start(&mut self, start: Timestamp) {
        self.start = Some(start);
    }

    /// Returns whether every seek and all playback has ended and has been reported.
    pub fn is_finished(&self) -> bool {
        self.is_finished && self.events.is_empty()
    }

    fn get_next_seek(&self) -> Option<(Timestamp, SegmentIndex)> {
        let (offset, segment) = *self.plan.seeks.get(self.next_seek_index)?;
        Some((self.start? + offset, segment))
    }

    fn list_positions(&self, segment: SegmentIndex) -> Vec<ChunkPosition> {
        self.title.content.get_played_tracks().iter().map(|track| (*track, segment)).collect()
    }

    fn estimate_transfer_duration(&self, segment: SegmentIndex) -> Duration {
        let positions = self.list_positions(segment).into_iter();
        let length: usize = positions.map(|position| self.title.get_extent(position).1.len()).sum();
        let bit_s =
            self.reader.get_downlink_bit_s().unwrap_or(PlaybackPolicy::default().initial_bit_s);
        Duration::from_secs_f64(8.0 * length as f64 / bit_s.max(1.0))
    }

    fn read_segment(
        &mut self,
        now: Timestamp,
        segment: SegmentIndex,
        options: ReadOptions,
    ) -> SegmentRead {
        let positions = self.list_positions(segment);
        let extents =
            Vec::from_iter(positions.iter().map(|position| self.title.get_extent(*position)));
        for extents in extents.chunk_by(|left, right| left.0 == right.0) {
            let byte_count = extents.iter().map(|(_, bytes)| bytes.len() as u64).sum();
            self.record(now, EventKind::ChunksRequested { pack: extents[0].0.serial, byte_count });
        }
        let id =
            self.reader.read_with_options(now, self.title.link.get_root(), &positions, options);
        SegmentRead { id, segment, started_at: now, earlier_bytes: self.duplicates.received_bytes }
    }

    fn start_seek(&mut self, now: Timestamp, scheduled_at: Timestamp, segment: SegmentIndex) {
        self.next_seek_index += 1;
        self.stop_playback(now);
        self.duplicates.start_seek();
        let positions = self.list_positions(segment).into_iter();
        let lengths = positions.map(|position| self.title.get_extent(position).1.len() as u32);
        let segments = self.title.revision.manifest.get_track_segments(VIDEO_TRACK);
        let duration = Duration::from_millis(segments[segment.0 as usize].duration_ms.into());
        let playable = PlayableTime::new(lengths, duration);
        let read = self.read_segment(now, segment, ReadOptions::new(ReadMode::Seek));
        let expected_chunks = vec![None; self.title.content.get_played_tracks().len()];
        self.seeks.push(Seek { read, scheduled_at, playable, expected_chunks });
    }

    fn count_needed_bytes(&mut self, read: SegmentRead, is_complete: bool) {
        let extents = self
            .list_positions(read.segment)
            .into_iter()
            .map(|position| self.title.get_extent(position));
        let received_bytes = self.duplicates.received_bytes - read.earlier_bytes;
        self.duplicates.finish_read(
            extents.map(|(pack, bytes)| (pack, BlockRange::cover(bytes))),
            if is_complete { u64::MAX } else { received_bytes },
        );
    }

    fn record(&mut self, time: Timestamp, kind: EventKind) {
        self.events.push_back(Event { time, kind });
    }

    /// Handles the reader's events and starts the reads that are due.
    fn advance(&mut self, now: Timestamp) {
        loop {
            while let Some(event) = self.reader.poll_event() {
                if let Some(kind) = self.title.check_denial(&event) {
                    self.record(now, kind);
                }
                match event {
                    ReaderEvent::TitleOpened { .. } => self.is_open = true,
                    ReaderEvent::OpenFailed { .. } => self.reopen_at = Some(now + REOPEN_DELAY),
                    ReaderEvent::ReadProgressed { read, index, part } => {
                        self.record_part(now, read, index, &part)
                    }
                    ReaderEvent::ReadCompleted { read, chunks, report } => {
                        self.finish_read(now, read, Ok((chunks, report)))
                    }
                    ReaderEvent::ReadFailed { read, error } => {
                        self.finish_read(now, read, Err(error))
                    }
                }
            }
            if let Some((scheduled_at, segment)) =
                self.get_next_seek().filter(|(time, _)| *time <= now)
            {
                self.start_seek(now, scheduled_at, segment);
            } else if let Some((playback, read)) = &self.playback {
                match playback.get_next_read() {
                    _ if playback.get_end_time().is_some_and(|end| end <= now) => {
                        self.stop_playback(now)
                    }
                    (Some(segment), time) if read.is_none() && time <= now => {
                        let options =
                            playback.plan_read(now, self.estimate_transfer_duration(segment));
                        let read = self.read_segment(now, segment, options);
                        self.playback.iter_mut().for_each(|(_, active)| *active = Some(read));
                    }
                    _ => return,
                }
            } else {
                return self.finish_if_idle(now);
            }
        }
    }

    fn record_part(&mut self, now: Timestamp, read: ReadId, index: usize, part: &VerifiedPart) {
        let Some(seek) = self.seeks.iter_mut().find(|seek| seek.read.id == read) else { return };
        let (start, segment) = (part.get_offset(), seek.read.segment);
        seek.playable.add_range(now, index, start..start + part.get_payload().len() as u32);
        let track = self.title.content.get_played_tracks()[index];
        if !self.title.is_expected_part((track, segment), part, &mut seek.expected_chunks[index]) {
            self.record(
                now,
                EventKind::WrongBytesRead { title: self.title.content.title, track, segment },
            );
        }
    }

    fn finish_if_idle(&mut self, now: Timestamp) {
        let is_idle = self.next_seek_index == self.plan.seeks.len() && self.seeks.is_empty();
        if is_idle
            && !self.is_finished
            && *self.finish_at.get_or_insert(now + LINGER_DURATION) <= now
        {
            (self.finish_at, self.is_finished) = (None, true);
            self.record(now, self.duplicates.to_event());
        }
    }

    fn finish_read(
        &mut self,
        now: Timestamp,
        read: ReadId,
        result: Result<(Vec<VerifiedChunk>, ReadReport), ReadError>,
    ) {
        let received_bytes = result.as_ref().map_or(0, |(_, report)| report.chunk_bytes);
        let read = if let Some(index) = self.seeks.iter().position(|seek| seek.read.id == read) {
            let is_latest = index + 1 == self.seeks.len() && self.playback.is_none();
            let mut seek = self.seeks.remove(index);
            let playable_at = seek.playable.finish(now);
            self.record_seek(now, &seek, playable_at, result.as_ref().map(|(_, report)| report));
            if is_latest && result.is_ok() {
                let config = PlaybackConfig::new(&self.plan, &self.title.content);
                self.playback = Some((Playback::new(playable_at, seek.read.segment, config), None));
            }
            seek.read
        } else if let Some((playback, active)) = &mut self.playback
            && let Some(read) = active.take_if(|active| active.id == read)
        {
            let stall = playback.get_current_stall(now, result.is_err());
            playback.complete_read(now, result.is_ok());
            playback.received_bytes += received_bytes;
            self.record_stall(now, read, stall);
            read
        } else {
            return;
        };
        self.count_needed_bytes(read, result.is_ok());
        if let Ok((chunks, _)) = result {
            for kind in self.title.list_wrong_reads(&self.list_positions(read.segment), &chunks) {
                self.record(now, kind);
            }
        }
    }

    fn record_seek(
        &mut self,
        now: Timestamp,
        seek: &Seek,
        playable_at: Timestamp,
        result: Result<&ReadReport, &ReadError>,
    ) {
        let phases = result.iter().flat_map(|report| {
            let ReadReport { located, connected, first_slice, completed, .. } = **report;
            [
                ("located", Some(located)),
                ("connected", connected),
                ("first_slice", Some(first_slice)),
                ("completed", Some(completed)),
            ]
        });
        let record = SeekRecord {
            viewer: self.plan.viewer,
            segment: seek.read.segment,
            packs: self.title.list_packs(&self.list_positions(seek.read.segment)),
            scheduled_at: seek.scheduled_at,
            started_at: seek.read.started_at,
            playable_ms: (playable_at - seek.scheduled_at).as_secs_f64() * 1e3,
            error: result.err().map(ToString::to_string),
            is_cache_hit: result.is_ok_and(|report| report.is_cached),
            received_bytes: result.map_or(0, |report| report.chunk_bytes),
            phases_ms: phases
                .filter_map(|(name, time)| Some((name.to_owned(), time?.as_secs_f64() * 1e3)))
                .collect(),
            details: result.map_or_else(|_| String::new(), |report| format!("{report:?}")),
        };
        self.record(now, EventKind::SeekFinished(Box::new(record)));
    }

    fn record_stall(&mut self, now: Timestamp, read: SegmentRead, stall: Duration) {
        if !stall.is_zero() {
            let packs = self.title.list_packs(&self.list_positions(read.segment));
            let (viewer, requested_at, stalled_s) =
                (self.plan.viewer, read.started_at, stall.as_secs_f64());
            self.record(now, EventKind::PlaybackStalled { viewer, packs, requested_at, stalled_s });
        }
    }

    fn stop_playback(&mut self, now: Timestamp) {
        let Some((playback, read)) = self.playback.take() else { return };
        if let Some(read) = read {
            self.reader.cancel(read.id);
            self.count_needed_bytes(read, false);
            self.record_stall(now, read, playback.get_current_stall(now, false));
        }
        let (played, stalled) = playback.summarize(now);
        self.record(
            now,
            EventKind::PlaybackFinished {
                viewer: self.plan.viewer,
                played_s: played.as_secs_f64(),
                stalled_s: stalled.as_secs_f64(),
                received_bytes: playback.received_bytes,
            },
        );
    }
}

impl Node for Viewer {
    type Event = Event;

    fn handle_input(&mut self, now: Timestamp, mut input: Input) {
        if let Input::Received { message, .. } = &mut input {
            self.duplicates.received_bytes += message.get_payload_length().unwrap_or(0) as u64;
            if self.rng.random_bool(self.plan.wrong_proof_ratio) {
                substitute_proofs(&self.title.revision, message);
            }
        }
        self.reader.handle_input(now, input);
        self.advance(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.reader.handle_timeout(now);
        if self.reopen_at.take_if(|time| *time <= now).is_some() {
            self.reader.open_title(now, self.title.link.ticket.clone());
        }
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.reader.poll_output()
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let next_playback_read = match &self.playback {
            Some((playback, None)) => Some(playback.get_next_read().1),
            Some((playback, Some(_))) => playback.get_end_time(),
            None => None,
        };
        let next_seek = self.get_next_seek().map(|(time, _)| time);
        [self.reader.poll_timeout(), self.reopen_at, self.finish_at, next_seek, next_playback_read]
            .into_iter()
            .flatten()
            .min()
    }
}
