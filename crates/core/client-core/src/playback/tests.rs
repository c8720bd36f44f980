//! Streams of an encrypted title, over a chunk source with a settable rate.

mod adaptation;

use std::{collections::VecDeque, ops::Range, time::Duration};

use blindcast_format::{
    BLOCK_LENGTH, ChunkId, ChunkTree, Epoch, Manifest, MerkleRoot, Payload, RevisionDescription,
    Segment, SegmentIndex, TicketId, TrackIndex,
};
use blindcast_keys::{CIPHERTEXT_OVERHEAD, LinkIssuer, RootSecret};
use blindcast_packaging::{
    SECOND, SegmentedTrack,
    layout::{SeekIndex, SegmentTable, reorder_segment},
    mp4::{Sample, TrackHeader, write_fragment_header, write_initialization},
};
use blindcast_protocol::{RouterId, Timestamp, locate::RouterLoad};
use blindcast_title::{Chapter, Metadata, OpenTitle, Track, TrackKind};

use super::*;
use crate::reader::{
    ChunkPosition, ReadError, ReadId, ReadMode, ReadOptions, ReadProgress, ReadReport, ReaderEvent,
};

const SEGMENT_COUNT: u32 = 30;
const FRAMES_PER_SEGMENT: i64 = 20;
const FRAME_MS: i64 = 100;
const STEP: Duration = Duration::from_millis(50);

/// The name and the bit rate of each track.
const RENDITIONS: [(&str, u32); 2] = [("video", 800_000), ("video:90p", 160_000)];

/// The first has enough disposable bytes to be reordered.
const LARGE_RENDITIONS: [(&str, u32); 2] = [("video", 1_600_000), RENDITIONS[1]];

/// H.264 with 4-byte NAL unit lengths, in ticks of a millisecond.
fn create_header() -> TrackHeader {
    let entry = [&b"\0\0\0\x63avc1"[..], &[0; 78], b"\0\0\0\x0davcC\x01\x64\0\x1f\xff"].concat();
    let sample_description = [vec![0; 8], entry].concat();
    TrackHeader {
        is_video: true,
        timescale: 1000,
        display_size: [0; 2],
        sample_description,
        media_time: 0,
        composition_shift: 0,
    }
}

fn list_samples(segment: u32, bit_s: u32) -> Vec<Sample> {
    Vec::from_iter((0..FRAMES_PER_SEGMENT).map(|index| Sample {
        decode_time: (i64::from(segment) * FRAMES_PER_SEGMENT + index) * FRAME_MS,
        composition_offset: 0,
        duration: FRAME_MS as u32,
        length: bit_s / 80,
        is_sync: index == 0,
    }))
}

/// Returns the index of a track in which `disposable_count` of every 4 frames are disposable.
fn create_index(metadata: &Metadata, bit_s: u32, disposable_count: usize) -> Option<SeekIndex> {
    let samples = Vec::from_iter((0..SEGMENT_COUNT).flat_map(|index| list_samples(index, bit_s)));
    let flags =
        (0..samples.len()).map(|index| [3, 0, 2, 1][index % 4] < disposable_count).collect();
    let starts = Vec::from_iter((0..SEGMENT_COUNT).map(|index| 2 * SECOND * i64::from(index)));
    let mut track = SegmentedTrack::cut_segments(create_header(), samples, &starts).unwrap();
    track.set_disposable_flags(flags);
    SeekIndex::create(&track, metadata, CIPHERTEXT_OVERHEAD)
}

/// Every second frame is disposable.
fn create_segment(segment: u32, bit_s: u32) -> Vec<u8> {
    let samples = list_samples(segment, bit_s);
    let length = samples[0].length;
    let mut bytes = write_fragment_header(&create_header(), 1, 1, &samples);
    for index in 0..FRAMES_PER_SEGMENT {
        bytes.extend((length - 4).to_be_bytes());
        bytes.extend(vec![if index % 2 == 0 { 0x41 } else { 0x01 }; length as usize - 4]);
    }
    bytes
}

struct Source {
    manifest: Manifest,
    ciphertexts: Vec<Payload>,
    /// Every read that was started, by its ID.
    requests: Vec<(ChunkPosition, ReadMode)>,
    /// The bytes that each of those reads leaves out.
    skipped_ranges: Vec<Range<u32>>,
    /// Running reads, and the offset that each has reached.
    reads: VecDeque<(ReadId, u32)>,
    /// When each read started, and its deadline.
    starts: Vec<(Timestamp, Option<Duration>)>,
    /// Time until a read delivers anything.
    latency: Duration,
    /// The rate of a read that need not be faster for its deadline.
    channel_bit_s: f64,
    router_delay: Duration,
    is_router_busy: bool,
    is_relayed: bool,
    is_router_overloaded: bool,
    bit_s: f64,
    available_bits: f64,
    measured_bit_s: Option<f64>,
    is_downlink_slow: bool,
    read_overhead_bytes: u32,
}

impl ChunkSource for Source {
    fn start_read(
        &mut self,
        now: Timestamp,
        _: MerkleRoot,
        chunks: &[ChunkPosition],
        options: ReadOptions,
    ) -> ReadId {
        let read = ReadId(self.requests.len() as u64);
        self.requests.push((chunks[0], options.mode));
        let length = self.manifest.get_leaf(chunks[0].0, chunks[0].1).unwrap().length;
        let ranges = options.layout.map(|layout| layout.get_byte_ranges(length));
        self.skipped_ranges.push(ranges.map_or(0..0, |[head, tail]| head.end..tail.start));
        self.starts.push((now, options.deadline));
        self.reads.push_back((read, 0));
        read
    }

    fn cancel_read(&mut self, read: ReadId) {
        self.reads.retain(|(other, _)| *other != read);
    }

    fn get_progress(&self, read: ReadId) -> Option<ReadProgress> {
        let (_, offset) = *self.reads.iter().find(|(other, _)| *other == read)?;
        let ((track, segment), _) = self.requests[read.0 as usize];
        let total_bytes = self.manifest.get_leaf(track, segment)?.length.into();
        Some(ReadProgress { received_bytes: offset.into(), total_bytes })
    }

    fn get_router_delay(&self, _: Timestamp) -> Duration {
        self.router_delay
    }

    fn is_router_busy(&self) -> bool {
        self.is_router_busy
    }

    fn get_rtt(&self) -> Duration {
        self.latency / 2
    }

    fn get_read_overhead_bytes(&self) -> u32 {
        self.read_overhead_bytes
    }

    fn get_downlink_bit_s(&self) -> Option<f64> {
        self.measured_bit_s
    }

    fn is_downlink_slow(&self) -> bool {
        self.is_downlink_slow
    }
}

impl Source {
    fn poll_event(&mut self, now: Timestamp) -> Option<ReaderEvent> {
        loop {
            let (read, offset) = *self.reads.front()?;
            let ((track, segment), mode) = self.requests[read.0 as usize];
            let leaf = self.manifest.get_leaf(track, segment).unwrap();
            let payload =
                &self.ciphertexts[(u32::from(track.0) * SEGMENT_COUNT + segment.0) as usize];
            let (started_at, deadline) = self.starts[read.0 as usize];
            let skipped = &self.skipped_ranges[read.0 as usize];
            let offset = if offset == skipped.start { skipped.end } else { offset };
            if offset == leaf.length {
                self.reads.pop_front();
                let chunk = leaf.verify_chunk(payload.clone()).unwrap();
                let chunks = Vec::from_iter(skipped.is_empty().then_some(chunk));
                return Some(ReaderEvent::ReadCompleted {
                    read,
                    chunks,
                    report: ReadReport {
                        router: Some((
                            RouterId(0),
                            RouterLoad {
                                is_overloaded: self.is_router_overloaded,
                                ..RouterLoad::default()
                            },
                        )),
                        located: self.latency / 2,
                        first_slice: self.latency,
                        completed: now - started_at,
                        relayed_bytes: u64::from(self.is_relayed) * u64::from(leaf.length),
                        ..ReadReport::default()
                    },
                });
            }
            let end = leaf.length.min(offset + BLOCK_LENGTH);
            let channel_duration =
                Duration::from_secs_f64(8.0 * f64::from(end) / self.channel_bit_s);
            let relay_duration = deadline.unwrap_or_default() * end / leaf.length;
            if now < started_at + self.latency.max(channel_duration.min(relay_duration)) {
                return None;
            }
            self.available_bits = Some(self.available_bits - f64::from(8 * (end - offset)))
                .filter(|bits| *bits >= 0.0)?;
            self.reads[0].1 = end;
            if mode == ReadMode::Seek {
                let tree = ChunkTree::build(payload).verify(leaf).unwrap();
                let part = tree.verify_part(offset, payload.slice(offset as usize..end as usize));
                return Some(ReaderEvent::ReadProgressed { read, index: 0, part: part.unwrap() });
            }
        }
    }
}

struct Player {
    stream: Stream,
    source: Source,
    now: Timestamp,
    playhead: Duration,
    state: PlayerState,
    tracks: TrackSelection,
    /// The appended samples and their tracks.
    buffer: Vec<(u16, Sample)>,
    other_events: Vec<StreamEvent>,
}

impl Player {
    /// The chunks are encrypted under `chunk_epoch`, and the link has the keys of epoch 0.
    fn new(bit_s: f64, chunk_epoch: Epoch) -> Self {
        Self::with_seek_index(bit_s, chunk_epoch, RENDITIONS, 0)
    }

    /// The index is correct if `disposable_count` is 2, and absent if it is 0.
    fn with_seek_index(
        bit_s: f64,
        chunk_epoch: Epoch,
        renditions: [(&str, u32); 2],
        disposable_count: usize,
    ) -> Self {
        let owner = RootSecret::from_bytes([1; 32]);
        let title_id = owner.create_source_hasher().finish().to_title_id();
        let [title_key, chunk_title_key] =
            [Epoch(0), chunk_epoch].map(|epoch| owner.derive_title_key(title_id, epoch, None));
        let create_track = |(name, peak_bit_s): (&str, u32)| Track {
            name: name.into(),
            label: name.into(),
            language: None,
            kind: TrackKind::Video {
                codec: "avc1".into(),
                peak_bit_s,
                width: peak_bit_s,
                height: 1,
            },
        };
        let metadata = Metadata {
            name: "Film".into(),
            packaging_version: 1,
            origin: None,
            chapter_sources: Vec::new(),
            timeline: vec![2000; SEGMENT_COUNT as usize].into(),
            chapters: vec![Chapter { title: "One".into(), first_segment: SegmentIndex(0) }],
            tracks: renditions.map(create_track).into(),
        };
        let (mut tracks, mut segments, mut ciphertexts) = (Vec::new(), Vec::new(), Vec::new());
        for (name, bit_s) in renditions {
            let key = title_key.derive_track_key(name).derive_initialization_key();
            let seek_index = create_index(&metadata, bit_s, disposable_count);
            let mut boxes = write_initialization(&[(&create_header(), "und")]);
            boxes.extend(seek_index.iter().flat_map(SeekIndex::encode));
            let initialization = key.encrypt(&boxes).into();
            tracks.push(blindcast_format::TrackHeader {
                range_lengths: vec![SEGMENT_COUNT],
                initialization,
            });
            let range_key =
                chunk_title_key.derive_track_key(name).derive_range_key(0..SEGMENT_COUNT);
            for index in (0..SEGMENT_COUNT).map(SegmentIndex) {
                let mut plaintext = create_segment(index.0, bit_s);
                if seek_index.as_ref().is_some_and(|seek_index| seek_index.is_reordered(index)) {
                    plaintext = reorder_segment(&create_header(), &plaintext).unwrap();
                }
                let bytes = range_key.derive_chunk_key(index).encrypt(index, &plaintext);
                let (length, chunk_id) = (bytes.len() as u32, ChunkId::compute(&bytes));
                segments.push(Segment {
                    start_ms: 2000 * index.0,
                    duration_ms: 2000,
                    length,
                    chunk_id,
                });
                ciphertexts.push(Payload::Bytes(bytes.into()));
            }
        }
        let description = RevisionDescription {
            title_id,
            parent: None,
            epoch: Epoch(0),
            key_salt: None,
            source_fingerprint: owner.compute_fingerprint(title_id, b"source"),
            cut_fingerprint: owner.compute_fingerprint(title_id, b"cut"),
            tracks,
            metadata: title_key.derive_metadata_key().encrypt(&metadata.encode()).into(),
        };
        let manifest = Manifest::sign(&owner.derive_signing_key(), description, segments).unwrap();
        let header = manifest.get_header().clone();
        let selections = metadata.select_grant(&[], &[]).unwrap();
        let link = LinkIssuer::for_owner(&owner, header.clone()).issue_link(
            &selections,
            TicketId(1),
            None,
        );
        Self {
            stream: Stream::new(
                PlaybackPolicy::default(),
                OpenTitle::open(&link.unwrap(), header).unwrap(),
            ),
            source: Source {
                manifest,
                ciphertexts,
                requests: Vec::new(),
                skipped_ranges: Vec::new(),
                reads: VecDeque::new(),
                starts: Vec::new(),
                latency: STEP,
                channel_bit_s: f64::INFINITY,
                router_delay: Duration::ZERO,
                is_router_busy: false,
                is_relayed: false,
                is_router_overloaded: false,
                bit_s,
                available_bits: 0.0,
                measured_bit_s: None,
                is_downlink_slow: false,
                read_overhead_bytes: 0,
            },
            now: Timestamp::default(),
            playhead: Duration::ZERO,
            state: PlayerState::Playing,
            tracks: TrackSelection::default(),
            buffer: Vec::new(),
            other_events: Vec::new(),
        }
    }

    /// Selects the first track, as a viewer may.
    fn with_fixed_quality(mut self) -> Self {
        self.tracks.video = Some(TrackIndex(0));
        self
    }

    fn seek_to(&mut self, time_ms: u64, rewrites_preroll: bool) {
        self.playhead = Duration::from_millis(time_ms);
        let (start, end) = (self.playhead, Duration::from_secs(2) * SEGMENT_COUNT);
        let tracks = self.tracks.clone();
        let request = StreamRequest { start, end, tracks, rewrites_preroll, is_preview: false };
        self.buffer.clear();
        self.stream.start(self.now, &mut self.source, request);
    }

    /// Runs the network, and leaves the playhead where it is.
    fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            self.now += STEP;
            // An idle link saves nothing up for the next read.
            let is_busy = self.source.reads.front().is_some_and(|(read, _)| {
                self.source.starts[read.0 as usize].0 + self.source.latency < self.now
            });
            let max_unused_bits = f64::from(8 * BLOCK_LENGTH * u32::from(is_busy));
            let unused_bits = self.source.available_bits.min(max_unused_bits);
            self.source.available_bits = unused_bits + self.source.bit_s * STEP.as_secs_f64();
            self.stream.update_playhead(self.now, &mut self.source, self.playhead, self.state);
            while let Some(event) = self.source.poll_event(self.now) {
                self.stream.handle_event(self.now, &mut self.source, &event);
            }
            while let Some(event) = self.stream.poll_event() {
                self.handle_event(event);
            }
        }
    }

    fn handle_event(&mut self, event: StreamEvent) {
        match event {
            StreamEvent::Append { track, media } => {
                let mut rest = &media[..];
                while rest.get(4..8) == Some(b"moof") {
                    let samples =
                        SegmentTable::parse(&create_header(), rest).unwrap().unwrap().samples;
                    rest = &rest[samples.last().unwrap().data.end..];
                    self.buffer.extend(samples.into_iter().map(|stored| (track.0, stored.sample)));
                }
            }
            StreamEvent::Remove { start } => self
                .buffer
                .retain(|(_, sample)| sample.get_presentation_time() < start.as_millis() as i64),
            StreamEvent::RestartRequired => self.seek_to(self.playhead.as_millis() as u64, false),
            StreamEvent::SeekCompleted(_) => {}
            other => self.other_events.push(other),
        }
    }

    fn list_frame_indices(&self) -> Vec<i64> {
        self.buffer.iter().map(|(_, sample)| sample.get_presentation_time() / FRAME_MS).collect()
    }

    fn list_segment_tracks(&self) -> Vec<u16> {
        self.buffer.iter().filter(|(_, sample)| sample.is_sync).map(|(track, _)| *track).collect()
    }
}

#[test]
fn idle_player_reads_nothing_from_busy_routers() {
    let mut player = Player::new(4e6, Epoch(0)).with_fixed_quality();
    (player.state, player.source.is_router_busy) = (PlayerState::Idle, true);
    player.seek_to(0, false);
    player.advance_time(1000);
    assert!(player.source.requests.is_empty());
    player.state = PlayerState::Playing;
    player.advance_time(1000);
    assert_eq!(player.source.requests[0].1, ReadMode::Seek);
}

#[test]
fn appends_frames_before_their_segment_is_whole_and_reads_no_further_than_its_buffer() {
    let mut player = Player::new(4e6, Epoch(0)).with_fixed_quality();
    player.state = PlayerState::Idle;
    player.seek_to(0, false);
    player.advance_time(200);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(0..9));
    player.advance_time(10_000);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(0..20));
    player.state = PlayerState::Playing;
    player.advance_time(10_000);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(0..60));
    player.playhead = Duration::from_secs(2);
    player.advance_time(10_000);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(0..100));
    player.state = PlayerState::Paused;
    player.advance_time(10_000);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(0..340));
    assert!(player.other_events.is_empty());
    (player.state, player.playhead) = (PlayerState::Playing, Duration::from_secs(30));
    player.advance_time(10_000);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(0..600));
    assert!(matches!(player.other_events[..], [StreamEvent::Ended]));
    assert!(player.source.requests[1..].iter().all(|(_, mode)| *mode == ReadMode::Playback));
}

#[test]
fn rewrites_only_the_frames_before_the_target() {
    let mut player = Player::new(4e6, Epoch(0));
    player.seek_to(2750, true);
    player.advance_time(500);
    assert_eq!(player.list_frame_indices()[..9], [20, 20, 22, 24, 26, 27, 28, 29, 30]);
    let samples = Vec::from_iter(player.buffer[..18].iter().map(|(_, sample)| sample));
    assert!(samples[0].duration > 750 && samples[1].duration == 100);
    assert!(samples.windows(2).all(|pair| pair[1].decode_time == pair[0].decode_time + FRAME_MS));
}

#[test]
fn reordered_segment_gives_the_same_samples_with_or_without_a_correct_index() {
    for (time_ms, rewrites_preroll) in [(2000, true), (3050, true), (3990, true), (3500, false)] {
        let [plain, reordered, misindexed] = [0, 2, 3].map(|disposable_count| {
            let mut player =
                Player::with_seek_index(40e6, Epoch(0), LARGE_RENDITIONS, disposable_count)
                    .with_fixed_quality();
            player.seek_to(time_ms, rewrites_preroll);
            player.advance_time(500);
            player
        });
        assert!(plain.buffer.len() > 40);
        assert!(reordered.buffer == plain.buffer && misindexed.buffer == plain.buffer);
        assert_eq!(reordered.source.requests, plain.source.requests);
        let has_skipped = !reordered.source.skipped_ranges[0].is_empty();
        assert_eq!(has_skipped, rewrites_preroll && time_ms > 2000);
    }
}

#[test]
fn earlier_seek_does_not_reuse_a_read_that_skips_its_frames() {
    let mut player =
        Player::with_seek_index(4e6, Epoch(0), LARGE_RENDITIONS, 2).with_fixed_quality();
    player.seek_to(3900, true);
    player.seek_to(2000, true);
    assert_eq!(Vec::from(player.source.reads), [(ReadId(1), 0)]);
}

#[test]
fn appends_no_frame_under_a_wrong_key() {
    let mut player = Player::new(4e6, Epoch(1));
    player.seek_to(0, false);
    player.advance_time(100);
    assert!(matches!(player.other_events[..], [StreamEvent::Failed(MediaError::Key(_))]));
    assert!(player.buffer.is_empty() && player.source.reads.is_empty());
}

#[test]
fn continues_a_segment_after_a_failed_read() {
    let mut player = Player::new(4e6, Epoch(0)).with_fixed_quality();
    player.seek_to(0, false);
    player.advance_time(100);
    let (read, _) = player.source.reads.pop_front().unwrap();
    let event =
        ReaderEvent::ReadFailed { read, error: ReadError::RouterUnreachable("timeout".into()) };
    player.stream.handle_event(player.now, &mut player.source, &event);
    player.advance_time(3000);
    assert_eq!(player.list_frame_indices()[..40], Vec::from_iter(0..40));
    assert!(matches!(
        player.other_events[..],
        [StreamEvent::ErrorChanged(Some(_)), StreamEvent::ErrorChanged(None)]
    ));
}

#[test]
fn reads_a_prefetched_segment_once() {
    let mut player = Player::new(4e6, Epoch(0));
    player.seek_to(0, false);
    player.advance_time(10_000);
    player.stream.prefetch_segment(player.now, &mut player.source, Duration::from_secs(51));
    player.advance_time(500);
    player.source.bit_s = 0.0;
    player.seek_to(50_500, false);
    player.advance_time(50);
    assert_eq!(player.list_frame_indices(), Vec::from_iter(500..520));
}

#[test]
fn buffer_stops_growing_only_while_the_viewer_browses() {
    let mut player = Player::new(1e9, Epoch(0)).with_fixed_quality();
    player.state = PlayerState::Paused;
    player.stream.record_browsing(player.now);
    player.seek_to(0, false);
    let request_counts = [1900, 3000].map(|duration_ms| {
        player.advance_time(duration_ms);
        player.source.requests.len()
    });
    assert_eq!(request_counts, [3, 16]);
}

#[test]
fn read_that_recovers_from_a_late_unit_does_not_make_the_next_read_a_seek() {
    let mut player = Player::new(2e6, Epoch(0));
    let mut request = StreamRequest { end: Duration::from_secs(4), ..StreamRequest::default() };
    request.tracks.video = Some(TrackIndex(0));
    player.stream.start(player.now, &mut player.source, request);
    for (bit_s, duration_ms) in [(2e6, 100), (0.0, 700), (8e6, 300)] {
        player.source.bit_s = bit_s;
        player.advance_time(duration_ms);
    }
    assert_eq!(player.source.requests[1].1, ReadMode::Playback);
}

#[test]
fn undecodable_rendition_is_not_read_even_if_it_is_selected() {
    for video in [None, Some(TrackIndex(0))] {
        let mut player = Player::new(8e6, Epoch(0));
        player.source.measured_bit_s = Some(8e6);
        let mut request = StreamRequest { end: Duration::from_secs(4), ..StreamRequest::default() };
        (request.tracks.video, request.tracks.undecodable) = (video, vec![TrackIndex(0)]);
        player.stream.start(player.now, &mut player.source, request);
        player.advance_time(5000);
        assert_eq!(player.list_segment_tracks(), [1, 1]);
    }
}

#[test]
fn buffering_mode_decides_how_far_the_stream_reads() {
    let modes = [(Buffering::Normal, 16), (Buffering::Extended, 21), (Buffering::Suspended, 13)];
    for (buffering, expected_count) in modes {
        let mut player = Player::new(40e6, Epoch(0));
        player.stream = Stream::new(
            PlaybackPolicy { buffer_duration: Duration::from_secs(10), ..Default::default() },
            player.stream.get_title().clone(),
        );
        player.seek_to(0, false);
        player.stream.set_conditions(PlayerConditions { buffering, ..Default::default() });
        player.playhead = Duration::from_secs(20);
        player.advance_time(10_000);
        assert_eq!(player.list_segment_tracks().len(), expected_count, "{buffering:?}");
    }
}

#[test]
fn faster_playback_chooses_a_rendition_that_the_downlink_sustains() {
    for (playback_rate, expected_track) in [(1.0, 0), (2.0, 1)] {
        let mut player = Player::new(1.5e6, Epoch(0));
        player.source.measured_bit_s = Some(1.5e6);
        player.stream.set_conditions(PlayerConditions { playback_rate, ..Default::default() });
        player.seek_to(0, false);
        player.advance_time(5000);
        assert_eq!(player.list_segment_tracks()[1..], [expected_track; 2]);
    }
}

/// Returns the keyframe of `segment` in the first track, and the number of reads that it took.
fn read_keyframe(player: &mut Player, segment: u32) -> Result<(Keyframe, usize), MediaError> {
    let Player { now, source, stream, .. } = player;
    let position = (TrackIndex(0), SegmentIndex(segment));
    let mut read = KeyframeRead::start(*now, source, stream.get_title().clone(), position)?;
    source.available_bits = f64::INFINITY;
    loop {
        let event =
            source.poll_event(*now + STEP).expect("a read runs until the keyframe has arrived");
        if let KeyframeProgress::Complete(keyframe) = read.handle_event(*now, source, &event)? {
            return Ok((keyframe, source.requests.len()));
        }
    }
}

#[test]
fn reads_a_keyframe_without_the_rest_of_its_segment() {
    let mut player = Player::with_seek_index(4e6, Epoch(0), LARGE_RENDITIONS, 2);
    let (keyframe, read_count) = read_keyframe(&mut player, 3).unwrap();
    assert_eq!((keyframe.data.len(), keyframe.data[4], read_count), (20_000, 0x41, 1));
    assert!(keyframe.description.is_some() && player.source.skipped_ranges[0].len() > 150_000);
}

#[test]
fn requests_no_keyframe_without_its_key_and_returns_none_under_a_wrong_one() {
    let mut player = Player::new(4e6, Epoch(1));
    assert!(matches!(read_keyframe(&mut player, SEGMENT_COUNT), Err(MediaError::Key(_))));
    assert!(player.source.requests.is_empty());
    assert!(matches!(read_keyframe(&mut player, 3), Err(MediaError::Key(_))));
}
