//! The playhead's accounting, on a title of ten 2 s segments in renditions of 4, 2 and 1 Mbit/s.

use blindcast_format::{
    ChunkId, Epoch, Fingerprint, Manifest, Revision, RevisionDescription, Segment, TrackHeader,
};

use super::*;
use crate::{
    Scenario, TitleContent,
    content::{AUDIO_TRACK, TrackContent, VIDEO_TRACK},
};

const FITTING: TrackIndex = TrackIndex(2);
const SMALL: TrackIndex = TrackIndex(3);

/// Returns a title that has a manifest and no packs.
pub(in crate::workload) fn create_title() -> SavedTitle {
    let overrides =
        ["catalog.video_mbit_s=4", "catalog.rendition_mbit_s=[2,1]", "catalog.video_size_cv=0"];
    let text = include_str!("../../../../../../scenarios/smoke.toml");
    let content =
        TitleContent::new(&Scenario::parse(text, &overrides.map(String::from)).unwrap(), 0, 20.0);
    let (owner, title_id, tracks) =
        (content.get_owner(), content.get_title_id(), content.generate_tracks());
    let title_key = owner.derive_title_key(title_id, Epoch(0), None);
    let describe_track = |track: &TrackContent| TrackHeader {
        range_lengths: track.list_range_lengths(),
        initialization: (title_key.derive_track_key(&track.name).derive_initialization_key())
            .encrypt(&[])
            .into(),
    };
    let description = RevisionDescription {
        title_id,
        parent: None,
        epoch: Epoch(0),
        key_salt: None,
        source_fingerprint: Fingerprint::default(),
        cut_fingerprint: Fingerprint::default(),
        tracks: tracks.iter().map(describe_track).collect(),
        metadata: title_key.derive_metadata_key().encrypt(&[]).into(),
    };
    let segments = tracks.iter().flat_map(|track| &track.segments).map(|segment| Segment {
        start_ms: segment.start_ms,
        duration_ms: segment.duration_ms,
        length: segment.length,
        chunk_id: ChunkId([0; 32]),
    });
    let manifest =
        Manifest::sign(&owner.derive_signing_key(), description, segments.collect()).unwrap();
    let (packs, locations, stripes) = Default::default();
    SavedTitle::new(content, Arc::new(Revision { manifest, packs, locations, stripes }))
}

fn convert_ms(time_ms: u64) -> Timestamp {
    Timestamp(time_ms * 1000)
}

fn create_playback(target: u32, play_s: u64) -> Playback {
    let (title, play_duration) = (Arc::new(create_title()), Duration::from_secs(play_s));
    Playback::new(convert_ms(0), title, FITTING, SegmentIndex(target), play_duration)
}

/// Appends a whole segment with its audio, and starts playback after the target.
fn append_segment(playback: &mut Playback, time_ms: u64, rendition: TrackIndex, segment: u32) {
    playback.advance_playhead(convert_ms(time_ms));
    for track in [rendition, AUDIO_TRACK] {
        playback.append_prefix(track, SegmentIndex(segment), 1.0);
    }
    if playback.can_start() {
        playback.start();
    }
}

/// Returns the played seconds, the stalled seconds and the quality ratio.
fn summarize_playback(playback: &mut Playback) -> (f64, f64, f64) {
    let (played, PlayedQuality { played_bytes, fitting_bytes }) = playback.finish();
    let stalled = playback.get_stalled_duration();
    (played.as_secs_f64(), stalled.as_secs_f64(), played_bytes / fitting_bytes)
}

#[test]
fn playable_time_is_the_latest_arrival_relative_to_its_media_time() {
    // The video and the audio have these prefixes at 100 ms, and are whole at 1,500 ms.
    for (video_ratio, audio_ratio, expected_ms) in
        [(0.0, 0.0, 1500), (0.149, 1.0, 1500), (0.575, 1.0, 500), (1.0, 0.1, 1300), (1.0, 0.9, 100)]
    {
        let mut playback = create_playback(5, 4);
        playback.advance_playhead(convert_ms(100));
        playback.append_prefix(FITTING, SegmentIndex(5), video_ratio);
        playback.append_prefix(AUDIO_TRACK, SegmentIndex(5), audio_ratio);
        append_segment(&mut playback, 1500, FITTING, 5);
        assert_eq!(playback.get_playable_time().0 / 1000, expected_ms);
        assert_eq!(playback.get_full_quality_time(), Some(playback.get_playable_time()));
        assert_eq!(playback.get_stalled_duration(), Duration::ZERO);
    }
}

#[test]
fn counts_late_arrivals_as_stalls() {
    for (interval_ms, expected_stall_s) in [(1000, 0.0), (3000, 3.0)] {
        let mut playback = create_playback(5, 7);
        for index in 0..4 {
            assert!(!playback.is_fully_buffered());
            append_segment(&mut playback, u64::from(index) * interval_ms, FITTING, 5 + index);
        }
        assert_eq!(summarize_playback(&mut playback), (7.0, expected_stall_s, 1.0));
    }
}

#[test]
fn ends_with_the_title_or_where_it_is_interrupted() {
    let mut playback = create_playback(9, 7);
    append_segment(&mut playback, 0, FITTING, 9);
    assert_eq!(summarize_playback(&mut playback), (2.0, 0.0, 1.0));

    let mut playback = create_playback(0, 7);
    append_segment(&mut playback, 0, FITTING, 0);
    playback.advance_playhead(convert_ms(2500));
    assert_eq!(summarize_playback(&mut playback), (2.0, 0.5, 1.0));
}

#[test]
fn skipped_segment_counts_as_stalled_and_has_no_quality() {
    let mut playback = create_playback(0, 4);
    append_segment(&mut playback, 0, FITTING, 0);
    playback.advance_playhead(convert_ms(3000));
    assert!(playback.is_stalled());
    playback.skip_missing_segment();
    assert_eq!(summarize_playback(&mut playback), (4.0, 3.0, 0.5));
}

#[test]
fn full_quality_begins_when_the_playhead_reaches_it_and_a_larger_rendition_counts_as_one() {
    let mut playback = create_playback(0, 8);
    for (segment, rendition) in (0..).zip([SMALL, SMALL, VIDEO_TRACK, FITTING]) {
        append_segment(&mut playback, 300, rendition, segment);
    }
    assert_eq!(summarize_playback(&mut playback), (8.0, 0.0, 0.75));
    assert_eq!(playback.get_full_quality_time(), Some(convert_ms(4300)));
}

#[test]
fn segments_that_are_replaced_or_beyond_the_playback_do_not_count() {
    let mut playback = create_playback(0, 4);
    append_segment(&mut playback, 0, SMALL, 0);
    append_segment(&mut playback, 100, FITTING, 1);
    playback.remove_segments(Duration::from_secs(2));
    append_segment(&mut playback, 2500, SMALL, 1);
    append_segment(&mut playback, 2600, FITTING, 2);
    assert_eq!(summarize_playback(&mut playback), (4.0, 0.5, 0.5));
    assert_eq!(playback.get_full_quality_time(), None);
}
