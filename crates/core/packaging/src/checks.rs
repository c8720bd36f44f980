//! The limits of timing within which a stream is copied, and the comparison of a result with its
//! source. An error is a reason for the uploader.

use std::ops::Range;

use crate::{
    SECOND, UHD_VERSION,
    plan::{MIN_SEGMENT_DURATION, Plan},
    to_seconds,
};

pub const MAX_CHAPTER_COUNT: u64 = 1000;

/// Above this mean, segments of the target duration would exceed `MAX_HD_SEGMENT_LENGTH`.
pub(crate) const MAX_HD_VIDEO_BIT_S: u32 = 12_000_000;

/// An encoder that aims at 40 Mbit/s can exceed it by a few percent.
const MAX_UHD_VIDEO_BIT_S: u32 = 42_000_000;

/// Browsers decode several frames past a seek's target, and stall if the next ones are far away.
const MAX_FRAME_DURATION: i64 = 5 * SECOND / 4;

/// Audio has no renditions, so it must fit beside the smallest video on the slowest link.
const MAX_AUDIO_BIT_S: u32 = 550_000;

/// A longer silence without packets stalls a browser's playback.
const MAX_GAP: i64 = MIN_SEGMENT_DURATION * 4 / 5;

/// Browsers play samples back to back and ignore their timestamps. This much error is inaudible.
pub const MAX_DRIFT: i64 = SECOND / 50;

/// Difference in a frame's time that a change of time base explains.
pub(crate) const TIME_TOLERANCE: i64 = 2000;

/// `times` are the sorted source times of the decoded frames, of which there is at least one.
pub fn check_video_timing(
    times: &[i64],
    origin: i64,
    duration: i64,
    mean_bit_s: u32,
    packaging_version: u32,
) -> Result<(), String> {
    let max_bit_s =
        if packaging_version >= UHD_VERSION { MAX_UHD_VIDEO_BIT_S } else { MAX_HD_VIDEO_BIT_S };
    let ends = times[1..].iter().copied().chain([origin + duration]);
    let max_duration = ends.zip(times).map(|(end, start)| end - start).max().unwrap_or(0);
    Err(if times[0] > origin {
        format!("it starts {:.1} s after the audio", to_seconds(times[0] - origin))
    } else if times.len() == 1 {
        format!("its only frame lasts {:.2} s", to_seconds(max_duration))
    } else if max_duration > MAX_FRAME_DURATION {
        format!("one of its frames lasts {:.1} s", to_seconds(max_duration))
    } else if mean_bit_s > max_bit_s {
        let [actual, limit] = [mean_bit_s, max_bit_s].map(|bit_s| f64::from(bit_s) / 1e6);
        format!("its bit rate is {actual:.1} Mbit/s, above the limit of {limit}")
    } else {
        return Ok(());
    })
}

/// `start..end` is the stream's extent in film time. `max_drift` is the largest difference between
/// a frame's timestamp and the count of the samples before it.
pub fn check_audio_timing(
    Range { start, end }: Range<i64>,
    max_drift: i64,
    mean_bit_s: u32,
    plan: &Plan,
) -> Result<(), String> {
    let last_start = plan.get_segment_starts().last().copied().unwrap_or(0);
    let min_end = last_start + MAX_GAP.min((plan.get_duration() - last_start) / 2);
    Err(if start > MAX_GAP || end < min_end {
        let [start_s, end_s] = [start.max(0), end].map(to_seconds);
        format!("it covers only {start_s:.1} s to {end_s:.1} s of the film")
    } else if end > plan.get_duration() + MAX_GAP {
        format!("its last {:.1} s are past the film's end", to_seconds(end - plan.get_duration()))
    } else if max_drift > MAX_DRIFT {
        format!("gaps or overlaps would shift it by up to {} ms", max_drift / 1000)
    } else if mean_bit_s > MAX_AUDIO_BIT_S {
        format!("its {} kbit/s are too much for slow links", mean_bit_s / 1000)
    } else {
        return Ok(());
    })
}

/// Fails unless there is exactly one frame at each expected time. Both lists are sorted.
pub fn compare_frame_times(
    expected_times: impl ExactSizeIterator<Item = i64>,
    actual_times: impl ExactSizeIterator<Item = i64>,
) -> Result<(), String> {
    let (expected, actual) = (expected_times.len(), actual_times.len());
    if expected != actual {
        return Err(format!("expected {expected} frames, actual {actual}"));
    }
    for (expected, actual) in expected_times.zip(actual_times) {
        if (actual - expected).abs() > TIME_TOLERANCE {
            let [expected_s, actual_s] = [expected, actual].map(to_seconds);
            return Err(format!("expected a frame at {expected_s:.3} s, actual {actual_s:.3} s"));
        }
    }
    Ok(())
}
