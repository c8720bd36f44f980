//! The choice of segment boundaries. Times count from the start of the film.

use std::ops::Range;

use blindcast_format::SegmentIndex;
use blindcast_title::{Chapter, Metadata, Timeline};

use crate::{MAX_HD_SEGMENT_LENGTH, SECOND, get_max_segment_length, rescale, to_seconds};

const TARGET_SEGMENT_DURATION: i64 = 2 * SECOND;

/// A segment is not made shorter than this to save bytes, because every rendition then needs more
/// keyframes. It admits 1 s of frames at an NTSC rate.
const DENSE_SEGMENT_DURATION: i64 = SECOND + SECOND / 20;

/// Longer than two frames at the lowest encoded frame rate, so no track has an empty segment.
pub const MIN_SEGMENT_DURATION: i64 = SECOND / 4;

const MAX_SEGMENT_DURATION: i64 = blindcast_title::MAX_SEGMENT_DURATION_MS as i64 * 1000;
const CHAPTER_TOLERANCE: i64 = blindcast_title::CHAPTER_TOLERANCE_MS as i64 * 1000;
const PART_DURATION: i64 = blindcast_title::PART_DURATION_MS as i64 * 1000;

/// A chapter remains at least one segment long after both of its ends have moved.
const MIN_CHAPTER_DURATION: i64 = MIN_SEGMENT_DURATION + 2 * CHAPTER_TOLERANCE;

/// One AAC frame at 44.1 kHz, which precedes the picture in many files and has no sound.
const MAX_ENCODER_DELAY: i64 = 24_000;

/// Upper bounds on the bytes that CMAF boxes add to each sample and to each segment.
const SAMPLE_OVERHEAD: u64 = 16;
const SEGMENT_OVERHEAD: u64 = 128;

/// A frame at which a segment may start.
#[derive(Clone, Copy, Debug)]
pub struct CutPoint {
    pub time: i64,
    /// Bytes of all earlier frames.
    pub offset: u64,
}

/// An encoded video frame.
#[derive(Clone, Copy)]
pub struct Packet {
    /// Presentation time on the source's clock.
    pub time: i64,
    pub length: u32,
    pub is_key: bool,
}

/// A chapter as the source declares it.
#[derive(Clone)]
pub struct SourceChapter {
    /// On the source's clock.
    pub times: Range<i64>,
    pub title: Option<String>,
}

pub struct ChapterMark {
    start: i64,
    title: Option<String>,
}

#[derive(Debug)]
pub struct Plan {
    /// The start of every segment, then the end of the film.
    pub boundaries: Vec<i64>,
    pub chapters: Vec<Chapter>,
}

/// Returns how long sound that starts at source time `audio_start` precedes the film's `origin`.
pub fn compute_audio_lead_ms(origin: i64, audio_start: i64) -> u32 {
    let lead = origin.saturating_sub(audio_start);
    if lead > MAX_ENCODER_DELAY { rescale(lead, 1, 1000) as u32 } else { 0 }
}

/// Orders the source's chapters and drops those too short to hold a segment.
///
/// The first chapter is extended to time 0, so chapter numbers match the source's.
pub fn list_chapter_marks(
    mut chapters: Vec<SourceChapter>,
    origin: i64,
    duration: i64,
    packaging_version: u32,
) -> Vec<ChapterMark> {
    chapters.sort_by_key(|chapter| (chapter.times.start, chapter.times.end));
    let get_start = |chapter: &SourceChapter| chapter.times.start.saturating_sub(origin).max(0);
    chapters.retain(|chapter| get_start(chapter) <= (duration - MIN_CHAPTER_DURATION).max(0));
    let (mut marks, mut first_dropped_start) = (Vec::new(), None);
    for (index, chapter) in chapters.iter().enumerate() {
        let mut start = if marks.is_empty() { 0 } else { get_start(chapter) };
        // Before version 3, a chapter took the start of the short chapter before it.
        if packaging_version < 3 {
            start = first_dropped_start.unwrap_or(start);
        }
        if chapters
            .get(index + 1)
            .is_some_and(|next| get_start(next) - start < MIN_CHAPTER_DURATION)
        {
            first_dropped_start.get_or_insert(start);
            continue;
        }
        // Marks within the tolerance of a chapter's start are one mark.
        let earlier =
            first_dropped_start.take().filter(|earlier| start - earlier <= CHAPTER_TOLERANCE);
        marks.push(ChapterMark { start: earlier.unwrap_or(start), title: chapter.title.clone() });
    }
    marks
}

/// Returns the keyframes that no later frame precedes in presentation, then the end of the film.
pub fn list_keyframes(packets: &[Packet], origin: i64, duration: i64) -> Vec<CutPoint> {
    let get_length = |packet: &Packet| u64::from(packet.length) + SAMPLE_OVERHEAD;
    let mut offset = packets.iter().map(get_length).sum();
    let mut points = vec![CutPoint { time: duration, offset }];
    let mut earliest_later_time = i64::MAX;
    for packet in packets.iter().rev() {
        offset -= get_length(packet);
        if packet.is_key && packet.time < earliest_later_time {
            points.push(CutPoint { time: packet.time - origin, offset });
        }
        earliest_later_time = earliest_later_time.min(packet.time);
    }
    points.reverse();
    points
}

impl Plan {
    /// Cuts at `points`, the last of which is the end of the film, or says why that is impossible.
    pub fn create(
        points: &[CutPoint],
        marks: &[ChapterMark],
        packaging_version: u32,
    ) -> Result<Self, String> {
        let max_length = get_max_segment_length(packaging_version);
        if points.len() < 2 || points[0].offset != 0 {
            return Err("it does not start with a keyframe".into());
        }
        let mut starts = vec![0];
        for (number, mark) in (1..).zip(marks).skip(1) {
            let index = find_nearest(points, mark.start, |point| point.time);
            if (points[index].time - mark.start).abs() > CHAPTER_TOLERANCE {
                let start_s = to_seconds(mark.start);
                return Err(format!(
                    "chapter {number} starts at {start_s:.3} s, between keyframes"
                ));
            }
            starts.push(index);
        }
        let mut plan = Self { boundaries: vec![0], chapters: Vec::new() };
        for (index, &start) in starts.iter().enumerate() {
            if let Some(mark) = marks.get(index) {
                let title = mark.title.clone().unwrap_or_else(|| format!("Chapter {}", index + 1));
                plan.add_chapter(title, plan.boundaries.len() - 1);
            }
            let end = starts.get(index + 1).copied().unwrap_or(points.len() - 1);
            let mut remaining = &points[start..=end];
            while remaining.len() > 1 {
                remaining = &remaining[choose_segment_end(remaining, max_length)?..];
                plan.boundaries.push(remaining[0].time);
            }
        }
        if marks.is_empty() {
            plan.add_parts();
        }
        Ok(plan)
    }

    /// Returns the plan of a packaged title, to the millisecond.
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let ends = metadata.timeline.iter().map(|times_ms| times_ms.end as i64 * 1000);
        Self {
            boundaries: [0].into_iter().chain(ends).collect(),
            chapters: metadata.chapters.clone(),
        }
    }

    fn add_chapter(&mut self, title: String, first_segment: usize) {
        self.chapters.push(Chapter { title, first_segment: SegmentIndex(first_segment as u32) });
    }

    fn add_parts(&mut self) {
        // A remainder shorter than one segment stays in the previous part.
        let last_start = (self.get_duration() - TARGET_SEGMENT_DURATION).max(0);
        for part_index in 0..=last_start / PART_DURATION {
            let starts = self.get_segment_starts();
            let first_segment = find_nearest(starts, part_index * PART_DURATION, |start| *start);
            self.add_chapter(format!("Part {}", part_index + 1), first_segment);
        }
    }

    pub fn get_segment_starts(&self) -> &[i64] {
        &self.boundaries[..self.boundaries.len() - 1]
    }

    pub fn get_duration(&self) -> i64 {
        self.boundaries[self.boundaries.len() - 1]
    }

    pub fn to_timeline(&self) -> Timeline {
        let to_ms = |time| rescale(time, 1, 1000);
        let durations_ms = self.boundaries.windows(2).map(|pair| to_ms(pair[1]) - to_ms(pair[0]));
        durations_ms.map(|duration_ms| duration_ms as u32).collect::<Vec<_>>().into()
    }
}

/// Returns the index in `points` that ends the segment starting at `points[0]`.
fn choose_segment_end(points: &[CutPoint], max_length: u64) -> Result<usize, String> {
    let (start, last_index) = (points[0], points.len() - 1);
    let get_duration = |index: usize| points[index].time - start.time;
    let get_length = |index: usize| points[index].offset - start.offset + SEGMENT_OVERHEAD;
    let leaves_no_short_segment = |&index: &usize| {
        let remainder = points[last_index].time - points[index].time;
        index == last_index || get_duration(index).min(remainder) >= MIN_SEGMENT_DURATION
    };
    let candidates = (1..=last_index).filter(leaves_no_short_segment);
    let shortest = candidates.clone().next().unwrap_or(last_index);
    let fits = |&index: &usize| {
        let is_short = index == shortest || get_duration(index) <= DENSE_SEGMENT_DURATION;
        get_length(index) <= if is_short { max_length } else { MAX_HD_SEGMENT_LENGTH }
            && get_duration(index) <= MAX_SEGMENT_DURATION
    };
    let get_distance = |&index: &usize| (get_duration(index) - TARGET_SEGMENT_DURATION).abs();
    candidates.take_while(fits).min_by_key(get_distance).ok_or_else(|| {
        format!(
            "the keyframe interval at {:.1} s takes {:.1} s and {} bytes, and a segment holds at \
             most {:.1} s and {max_length} bytes",
            to_seconds(start.time),
            to_seconds(get_duration(shortest)),
            get_length(shortest),
            to_seconds(MAX_SEGMENT_DURATION),
        )
    })
}

/// Returns the index of the item nearest to `time`. `items` is sorted and not empty.
pub fn find_nearest<T>(items: &[T], time: i64, get_time: impl Fn(&T) -> i64) -> usize {
    let next = items.partition_point(|item| get_time(item) < time).min(items.len() - 1);
    let previous = next.saturating_sub(1);
    let get_distance = |index: usize| (get_time(&items[index]) - time).abs();
    if get_distance(previous) < get_distance(next) { previous } else { next }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_points(interval_ms: i64, duration_ms: i64, bytes_per_ms: u64) -> Vec<CutPoint> {
        let times_ms = (0..duration_ms).step_by(interval_ms as usize).chain([duration_ms]);
        times_ms.map(|ms| CutPoint { time: ms * 1000, offset: ms as u64 * bytes_per_ms }).collect()
    }

    fn create_marks(starts_ms: &[i64]) -> Vec<ChapterMark> {
        starts_ms
            .iter()
            .map(|start_ms| ChapterMark { start: start_ms * 1000, title: None })
            .collect()
    }

    #[test]
    fn ends_segments_at_chapters_and_leaves_no_short_remainder() {
        let plan =
            Plan::create(&create_points(100, 9100, 1), &create_marks(&[0, 3040]), 4).unwrap();
        assert_eq!(Vec::from(plan.to_timeline()), [2000, 1000, 2000, 2000, 2100]);
        assert_eq!(plan.chapters[1].first_segment, SegmentIndex(2));
    }

    #[test]
    fn keeps_the_longer_of_two_chapters_with_one_start() {
        for order in [[1, 2], [2, 1]] {
            let chapters = [(0..4, "One"), (4..4, "Empty"), (4..8, "Two")];
            let chapters = [0, order[0], order[1]].map(|index| {
                let (Range { start, end }, title) = chapters[index];
                SourceChapter { times: start * SECOND..end * SECOND, title: Some(title.into()) }
            });
            let marks = list_chapter_marks(chapters.into(), 0, 8 * SECOND, 3);
            let titles: Vec<_> = marks.into_iter().filter_map(|mark| mark.title).collect();
            assert_eq!(titles, ["One", "Two"]);
        }
    }

    #[test]
    fn drops_short_chapters_without_moving_the_next_one() {
        assert_eq!(list_marks_of_short_chapters(3), [(0, "0".into()), (5500, "5500".into())]);
    }

    #[test]
    fn reproduces_the_marks_of_earlier_packaging_versions() {
        let expected = [(0, "0".into()), (4000, "4500".into()), (5000, "5500".into())];
        assert_eq!(list_marks_of_short_chapters(1), expected);
        assert_eq!(list_marks_of_short_chapters(2), expected);
    }

    fn list_marks_of_short_chapters(packaging_version: u32) -> Vec<(i64, String)> {
        let chapters = [0, 4000, 4500, 5000, 5500].map(|start_ms| SourceChapter {
            times: start_ms * 1000..start_ms * 1000,
            title: Some(start_ms.to_string()),
        });
        let marks = list_chapter_marks(chapters.into(), 0, 10 * SECOND, packaging_version);
        marks.into_iter().map(|mark| (mark.start / 1000, mark.title.unwrap())).collect()
    }

    #[test]
    fn shortens_segments_to_fit_the_byte_limit() {
        let plan = Plan::create(&create_points(500, 3000, 2500), &[], 4).unwrap();
        assert_eq!(Vec::from(plan.to_timeline()), [1000; 3]);
    }

    #[test]
    fn cuts_dense_video_at_one_second_or_at_its_keyframe_interval() {
        for (interval_ms, expected_ms) in [(500, 1000), (2000, 2000), (3000, 3000)] {
            let points = create_points(interval_ms, 6000, 5000);
            let durations_ms = Vec::from(Plan::create(&points, &[], 5).unwrap().to_timeline());
            assert!(durations_ms.iter().all(|ms| *ms == expected_ms), "{durations_ms:?}");
        }
        assert!(Plan::create(&create_points(3400, 6800, 5000), &[], 5).is_err());
    }

    #[test]
    fn names_the_reason_that_prevents_copying() {
        let create_error = |points: Vec<_>, starts_ms| {
            Plan::create(&points, &create_marks(starts_ms), 4).unwrap_err()
        };
        assert!(create_error(create_points(2000, 8000, 1), &[0, 3000]).contains("chapter 2"));
        assert!(create_error(create_points(2000, 8000, 2000), &[]).contains("4000128 bytes"));
        assert!(create_error(create_points(20_000, 40_000, 1), &[]).contains("20.0 s"));
    }

    #[test]
    fn divides_a_film_without_chapters_into_parts() {
        let plan = Plan::create(&create_points(2000, 900_020, 1), &[], 4).unwrap();
        let starts: Vec<_> = plan.chapters.iter().map(|chapter| chapter.first_segment.0).collect();
        assert_eq!(starts, [0, 150, 300]);
    }

    #[test]
    fn does_not_cut_at_the_keyframe_of_an_open_group() {
        let packets = [(0, true), (1, false), (3, true), (2, false), (4, true)]
            .map(|(time, is_key)| Packet { time, length: 1, is_key });
        let times: Vec<_> = list_keyframes(&packets, 0, 5).iter().map(|point| point.time).collect();
        assert_eq!(times, [0, 4, 5]);
    }
}
