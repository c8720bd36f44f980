//! Bounds on the positions of a segment's frames, with which a seek names its byte ranges before
//! it has the sample table. They travel in the track's encrypted initialization segment.

use std::ops::Range;

use blindcast_format::SegmentIndex;
use blindcast_title::Metadata;

use super::segment::{LEADING_SAMPLE_COUNT, SegmentTable};
use crate::{SegmentedTrack, mp4::find_box};

/// The extended type of the index's `uuid` box.
const BOX_UUID: [u8; 16] = 0x6f1d_53c2_9a47_4be0_8c35_d20e_71b9_0002_u128.to_be_bytes();

/// Positions are stored in multiples of a chunk's length divided by this.
const UNIT_COUNT: f64 = u8::MAX as f64;

/// The fraction of a segment's duration by which the head is expected to lead the presentation.
const HEAD_LEAD: f64 = 0.125;

/// Mean bytes per tail below which a seek would lose its gain to the bounds' margins and to
/// the rounding to whole blocks (journal/segment-layout.md).
const MIN_MEAN_TAIL_LENGTH: u64 = 128 << 10;

/// Parts of a chunk's ciphertext, as shares of its length.
#[derive(Clone, Debug, PartialEq)]
pub struct SeekShares {
    /// What the first frames need, in ascending order. The second range may be empty.
    pub urgent: [Range<f64>; 2],
    /// What playback from the target never needs. It ends where the second urgent range starts.
    pub skipped: Range<f64>,
}

/// For each segment: the head's intercept, the head's end and the tail's margin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeekIndex(Vec<[u8; 3]>);

impl From<Vec<[u8; 3]>> for SeekIndex {
    fn from(entries: Vec<[u8; 3]>) -> Self {
        Self(entries)
    }
}

/// Returns the position at `fraction` of the way from `start` to `end`.
fn interpolate(start: f64, end: f64, fraction: f64) -> f64 {
    (start + (end - start) * fraction.clamp(0.0, 1.0)).min(end)
}

fn round_up(share: f64) -> u8 {
    (share * UNIT_COUNT).ceil() as u8
}

fn to_share(unit_count: u8) -> f64 {
    f64::from(unit_count) / UNIT_COUNT
}

impl SeekIndex {
    /// Returns `None` if the track gains too little. Encryption prefixes `overhead` bytes to a segment.
    pub fn create(track: &SegmentedTrack, metadata: &Metadata, overhead: usize) -> Option<Self> {
        let mut chapter_starts =
            metadata.chapters.iter().map(|chapter| chapter.first_segment.0 as usize).peekable();
        let (mut entries, mut tail_length) = (Vec::new(), 0);
        for (segment, times_ms) in metadata.timeline.iter().enumerate() {
            let indices = track.get_sample_indices(segment);
            let is_disposable = track.get_disposable_flags().get(indices.clone())?;
            let samples = &track.get_samples()[indices];
            let data_offset = track.create_fragment_header(segment).len();
            let mut table = SegmentTable::arrange_samples(samples, is_disposable, data_offset);
            let tail = table.get_tail();
            let get_share = |offset| (overhead + offset) as f64 / (overhead + tail.end) as f64;
            // Most seeks to a chapter's first segment target its start, which a prefix serves best.
            if chapter_starts.next_if_eq(&segment).is_some()
                || round_up(get_share(tail.start)) == u8::MAX
            {
                table = SegmentTable::arrange_samples(samples, &[], data_offset);
            }
            tail_length += table.get_tail().len() as u64;
            let duration_ms = (times_ms.end - times_ms.start) as f64;
            let times = samples.iter().map(|sample| {
                let time = track.get_header().to_microseconds(sample.get_presentation_time());
                (time as f64 / 1000.0 - times_ms.start as f64) / duration_ms
            });
            entries.push(fit_bounds(&table, &Vec::from_iter(times), 1.0 / duration_ms, get_share));
        }
        (tail_length >= MIN_MEAN_TAIL_LENGTH * entries.len() as u64).then_some(Self(entries))
    }

    /// Returns the box that follows `moov` in the initialization segment.
    pub fn encode(&self) -> Vec<u8> {
        let length = (8 + BOX_UUID.len() + self.0.as_flattened().len()) as u32;
        [&length.to_be_bytes()[..], b"uuid", &BOX_UUID, self.0.as_flattened()].concat()
    }

    /// Returns `None` for a track whose segments are all in decode order.
    pub fn parse(initialization: &[u8]) -> Option<Self> {
        let body = find_box(initialization, "uuid").ok()?.strip_prefix(&BOX_UUID)?;
        Some(Self(body.as_chunks().0.to_vec()))
    }

    /// Returns the CMAF header of `initialization`.
    pub fn remove_box(mut initialization: Vec<u8>) -> Vec<u8> {
        let index_box = Self::parse(&initialization).map_or(Vec::new(), |index| index.encode());
        if let Some(header) = initialization.strip_suffix(&*index_box) {
            initialization.truncate(header.len());
        }
        initialization
    }

    pub fn is_reordered(&self, segment: SegmentIndex) -> bool {
        self.0.get(segment.0 as usize).is_some_and(|[_, head_end, _]| *head_end < u8::MAX)
    }

    /// `times` starts at the target, in fractions of the segment's duration. The urgent ranges
    /// cover each frame that is shown in `times`, and all frames on which those depend.
    pub fn plan_seek(&self, segment: SegmentIndex, times: Range<f64>) -> Option<SeekShares> {
        let [intercept, head_end, margin] = self.0.get(segment.0 as usize)?.map(to_share);
        let head = 0.0..interpolate(intercept, head_end, times.end + HEAD_LEAD);
        let start = (interpolate(head_end, 1.0, times.start) - margin).max(head.end);
        let end = (interpolate(head_end, 1.0, times.end) + margin).min(1.0).max(start);
        Some(SeekShares { urgent: [head, start..end], skipped: head_end.min(start)..start })
    }
}

/// Returns the tightest entry whose bounds hold for every target. `times` has each sample's
/// presentation time, and `tolerance` a target's rounding, as fractions of the segment's duration.
fn fit_bounds(
    table: &SegmentTable,
    times: &[f64],
    tolerance: f64,
    get_share: impl Fn(usize) -> f64,
) -> [u8; 3] {
    let head_unit_count = round_up(get_share(table.get_tail().start));
    let head_end = to_share(head_unit_count);
    let mut sorted_times = times.to_vec();
    sorted_times.sort_unstable_by(f64::total_cmp);
    let (mut intercept, mut margin) = (0.0_f64, 0.0_f64);
    for (index, (stored, &time)) in table.samples.iter().zip(times).enumerate() {
        let (start, end) = (get_share(stored.data.start), get_share(stored.data.end));
        let first_time = if index < LEADING_SAMPLE_COUNT { 0.0 } else { time - tolerance };
        if stored.is_deferred {
            let next = sorted_times.get(sorted_times.partition_point(|other| *other <= time));
            let last_time = next.map_or(1.0, |next| next + tolerance);
            margin = (margin.max(end - interpolate(head_end, 1.0, first_time)))
                .max(interpolate(head_end, 1.0, last_time) - start);
        } else {
            // A frame in the head is needed from the earliest frame that is decoded after it.
            let dependent = times[index..].iter().map(|time| time - tolerance);
            let fraction = dependent.fold(first_time, f64::min).max(0.0) + HEAD_LEAD;
            if fraction < 1.0 {
                intercept = intercept.max((end - fraction * head_end) / (1.0 - fraction));
            }
        }
    }
    [round_up(intercept), head_unit_count, round_up(margin)]
}
