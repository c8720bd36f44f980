//! The ffmpeg filters that produce scheduled frames, and the check of their result.

use blindcast_packaging::{
    checks::compare_frame_times,
    schedule::{OutputFrame, Rational},
};

use crate::{MediaError, ffmpeg::create_lookup, spool::TrackPart};

/// Returns filters that turn the source frames from `first_index` on into exactly `frames`, with
/// the first at time 0. They count frames, because a source's timestamps may be unusable.
pub(super) fn create_filters(
    tick_rate: Rational,
    frames: &[OutputFrame],
    first_index: usize,
) -> String {
    let Rational { numerator, denominator } = tick_rate;
    let get_tick = |frame: &OutputFrame| frame.tick - frames[0].tick;
    let groups: Vec<_> =
        frames.chunk_by(|frame, next| frame.source_index == next.source_index).collect();
    let indices = groups.iter().map(|group| (group[0].source_index - first_index) as i64);
    let mut delays: Vec<_> = ((0..).zip(&groups))
        .map(|(index, group)| (index, (get_tick(&group[0]) - index).to_string()))
        .collect();
    delays.dedup_by(|next, previous| next.1 == previous.1);
    let repeats_last_frame = groups[groups.len() - 1].len() > 1;
    // `fps` repeats each frame at every tick, and the second `select` keeps the scheduled ones.
    format!(
        "select='{}',settb={denominator}/{numerator},setpts='N+{}',\
             fps={numerator}/{denominator}:eof_action=pass,{}trim=end_pts={},select='{}'",
        create_membership_test("n", indices.collect()),
        create_lookup("N", &delays),
        if repeats_last_frame { "tpad=stop=-1:stop_mode=clone," } else { "" },
        get_tick(&frames[frames.len() - 1]) + 1,
        create_membership_test("pts", frames.iter().map(get_tick).collect()),
    )
}

/// Returns an ffmpeg expression for whether `variable` is among the sorted `values`.
fn create_membership_test(variable: &str, values: Vec<i64>) -> String {
    let cases: Vec<_> = (values.chunk_by(|value, next| value + 1 == *next))
        .map(|run| (run[0], format!("between({variable},{},{})", run[0], run[run.len() - 1])))
        .collect();
    create_lookup(variable, &cases)
}

/// Fails unless `part` has exactly one frame at each of the sorted film times `expected_times`.
pub(super) fn check_frame_times(
    part: &TrackPart,
    expected_times: impl ExactSizeIterator<Item = i64>,
) -> Result<(), MediaError> {
    let ticks = part.list_presentation_ticks().into_iter();
    compare_frame_times(expected_times, ticks.map(|ticks| part.header.to_microseconds(ticks)))
        .map_err(MediaError::Mismatch)
}
