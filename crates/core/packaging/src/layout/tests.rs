use blindcast_format::SegmentIndex;
use blindcast_title::{Chapter, Metadata};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

use super::*;
use crate::{
    SECOND, SegmentedTrack, TrackHeader,
    mp4::{FRAGMENT_SIGNATURE, Sample, parse_fragment},
};

const OVERHEAD: usize = 25;
const FRAME_COUNT: usize = 50;
const FRAME_TICKS: i64 = 40;
const SEGMENT: SegmentIndex = SegmentIndex(1);

/// An H.264 track in milliseconds, whose NAL units have lengths of 4 bytes.
fn create_header() -> TrackHeader {
    let wrap_box = |name: &[u8], body: &[u8]| {
        [&(8 + body.len() as u32).to_be_bytes()[..], name, body].concat()
    };
    let entry = [&[0; 78][..], &wrap_box(b"avcC", &[1, 100, 0, 31, 0xff])].concat();
    TrackHeader {
        is_video: true,
        timescale: 1000,
        display_size: [0; 2],
        sample_description: [&[0; 8][..], &wrap_box(b"avc1", &entry)].concat(),
        media_time: 0,
        composition_shift: 0,
    }
}

/// Returns a track of two equal segments, and its second fragment. Each P-frame precedes
/// `b_frame_count` B-frames in decode order and follows them in presentation order.
fn create_track(lengths: &[u32], b_frame_count: usize) -> (SegmentedTrack, Vec<u8>) {
    let mut order = vec![(0, false)];
    for group in Vec::from_iter(1..FRAME_COUNT).chunks(b_frame_count + 1) {
        let (last, others) = group.split_last().unwrap();
        order.push((*last, false));
        order.extend(others.iter().map(|index| (*index, true)));
    }
    let create_sample = |index: usize| {
        let position = index % FRAME_COUNT;
        Sample {
            decode_time: index as i64 * FRAME_TICKS,
            composition_offset: (order[position].0 as i32 - position as i32) * FRAME_TICKS as i32,
            duration: FRAME_TICKS as u32,
            length: lengths[position],
            is_sync: position == 0,
        }
    };
    let samples = (0..2 * FRAME_COUNT).map(create_sample).collect();
    let mut track =
        SegmentedTrack::cut_segments(create_header(), samples, &[0, 2 * SECOND]).unwrap();
    track.set_disposable_flags(order.repeat(2).into_iter().map(|(_, flag)| flag).collect());
    let mut fragment = track.create_fragment_header(1);
    for ((index, is_disposable), length) in order.into_iter().zip(lengths) {
        fragment.extend((length - 4).to_be_bytes());
        fragment.push(if is_disposable { 0x01 } else { 0x41 });
        fragment.resize(fragment.len() + *length as usize - 5, index as u8);
    }
    (track, fragment)
}

fn create_index(track: &SegmentedTrack) -> Option<SeekIndex> {
    let metadata = Metadata {
        timeline: vec![2000, 2000].into(),
        chapters: vec![Chapter { title: String::new(), first_segment: SegmentIndex(0) }],
        ..Metadata::describe_raw_file(String::new(), 0)
    };
    SeekIndex::create(track, &metadata, OVERHEAD)
}

/// Returns the plaintext bytes that playback from `target` ticks does not need.
fn find_skipped_range(table: &SegmentTable, target: i64) -> std::ops::Range<usize> {
    let (tail, preroll_end) = (table.get_tail(), table.get_preroll_end(target));
    let first_shown = (table.samples.iter().filter(|stored| stored.is_deferred))
        .find(|stored| stored.sample.get_presentation_time() >= preroll_end);
    tail.start..first_shown.map_or(tail.end, |stored| stored.data.start)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 24,
        rng_seed: RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn planned_ranges_cover_every_needed_frame(
        lengths in vec(prop_oneof![5..3000_u32, 20_000..90_000_u32], FRAME_COUNT),
        b_frame_count in 1..17_usize,
    ) {
        let (track, fragment) = create_track(&lengths, b_frame_count);
        let (header, mut initialization) = (track.get_header(), track.create_initialization());
        initialization.extend(create_index(&track).unwrap().encode());
        let index = SeekIndex::parse(&initialization).unwrap();
        prop_assert_eq!(SeekIndex::remove_box(initialization), track.create_initialization());
        prop_assert!(index.is_reordered(SEGMENT) && !index.is_reordered(SegmentIndex(0)));

        let mut stored = reorder_segment(header, &fragment).unwrap();
        prop_assert_eq!(&stored[4..20], FRAGMENT_SIGNATURE);
        prop_assert!(parse_fragment(header, &stored).is_err());
        let [table, source] =
            [&stored, &fragment].map(|bytes| SegmentTable::parse(header, bytes).unwrap().unwrap());
        for (actual, expected) in table.samples.iter().zip(source.samples) {
            prop_assert!(stored[actual.data.clone()] == fragment[expected.data]);
        }
        let get_share = |offset| (offset + OVERHEAD) as f64 / (stored.len() + OVERHEAD) as f64;
        for target in (2000..4000).step_by(10) {
            let get_fraction = |time| (time - 2000) as f64 / 2000.0;
            let times = get_fraction(target)..get_fraction(target + 100);
            let SeekShares { urgent: [mut head, tail], skipped } =
                index.plan_seek(SEGMENT, times).unwrap();
            if head.end == tail.start {
                head.end = tail.end;
            }
            let exact = find_skipped_range(&table, target);
            prop_assert!(skipped.is_empty() || get_share(exact.start) <= skipped.start);
            prop_assert!(skipped.is_empty() || skipped.end <= get_share(exact.end));
            let is_due = |stored: &StoredSample| stored.sample.get_presentation_time() <= target + 100;
            for sample in &table.samples[..=table.samples.iter().rposition(is_due).unwrap()] {
                let (start, end) = (get_share(sample.data.start), get_share(sample.data.end));
                let is_urgent = end <= head.end || (tail.start <= start && end <= tail.end);
                prop_assert!(is_urgent || exact.contains(&sample.data.start), "{target} {sample:?}");
            }
        }
        restore_segment(&mut stored).unwrap();
        prop_assert!(stored == fragment);
    }
}

#[test]
fn a_seek_to_the_middle_skips_most_earlier_b_frames() {
    let (track, _) = create_track(&[20_000; FRAME_COUNT], 3);
    let shares = create_index(&track).unwrap().plan_seek(SEGMENT, 0.5..0.55).unwrap();
    let [head, tail] = &shares.urgent;
    // Exact positions would skip 36%, and a prefix in decode order would need 58%.
    assert!(shares.skipped.end - shares.skipped.start > 0.3, "{shares:?}");
    assert!(head.end + tail.end - tail.start < 0.35, "{shares:?}");
}

#[test]
fn tracks_with_small_tails_have_no_index() {
    assert_eq!(create_index(&create_track(&[2000; FRAME_COUNT], 3).0), None);
    assert_eq!(create_index(&create_track(&[20_000; FRAME_COUNT], 0).0), None);
}

#[test]
fn rejects_a_reordered_segment_of_the_wrong_length() {
    let (track, fragment) = create_track(&[100; FRAME_COUNT], 2);
    let mut stored = reorder_segment(track.get_header(), &fragment).unwrap();
    stored.pop();
    assert!(restore_segment(&mut stored).is_err());
}
