//! The frames of encoded video: every source frame at its own time, within limits of frame rate.

use blindcast_packaging::{SECOND, rescale, to_seconds};

use crate::{MediaError, ffmpeg::create_lookup, probe::Rational, spool::TrackPart};

/// The rate of film that a stream plays at 29.97 frames per second by repeating fields.
const TELECINE_RATE: Rational = Rational { numerator: 24_000, denominator: 1001 };

/// Ticks per second of video with a variable frame rate. Common frame rates divide it.
const VARIABLE_TICK_RATE: Rational = Rational { numerator: 600, denominator: 1 };

/// Frames that are closer than this on average are thinned out, so 120 per second become 60.
const MIN_FRAME_INTERVAL: i64 = SECOND / 77;

/// Frames on each side over which that average is taken, so that jitter drops no frame.
const RATE_WINDOW_RADIUS: usize = 4;

/// A frame that lasts longer is repeated every `REPEAT_INTERVAL`, so segments can start within it.
const MAX_FRAME_INTERVAL: i64 = SECOND / 4;
const REPEAT_INTERVAL: i64 = SECOND / 10;

/// Difference in a frame's time that a change of time base explains.
const TIME_TOLERANCE: i64 = 2000;

#[derive(Clone, Copy)]
pub(super) struct OutputFrame {
    pub(super) tick: i64,
    /// Index of the decoded frame that it shows.
    pub(super) source_index: usize,
}

pub(super) struct FrameSchedule {
    /// Ticks per second. It is the frame rate if that is constant.
    pub(super) tick_rate: Rational,
    /// Not empty, and the first is at tick 0.
    pub(super) frames: Vec<OutputFrame>,
    pub(super) end_tick: i64,
}

impl FrameSchedule {
    /// `times` are the sorted source times of the decoded frames.
    pub(super) fn create(
        times: &[i64],
        origin: i64,
        duration: i64,
        declared_rate: Rational,
    ) -> Self {
        let is_constant_rate = |rate: &Rational| {
            let get_tick = |time| round_to_tick(time - origin, *rate);
            rate.to_f64() * to_seconds(REPEAT_INTERVAL) >= 1.0
                && times.len() > 1
                && times.windows(2).all(|pair| get_tick(pair[0]) + 1 == get_tick(pair[1]))
        };
        let constant_rate = [declared_rate, TELECINE_RATE].into_iter().find(is_constant_rate);
        let tick_rate = constant_rate.unwrap_or(VARIABLE_TICK_RATE);
        let mut schedule = Self { tick_rate, frames: Vec::new(), end_tick: 0 };
        let mut last = OutputFrame { tick: 0, source_index: 0 };
        for (source_index, time) in times.iter().enumerate().skip(1) {
            let tick = round_to_tick(time - origin, tick_rate);
            let window = &times[source_index.saturating_sub(RATE_WINDOW_RADIUS)
                ..times.len().min(source_index + RATE_WINDOW_RADIUS + 1)];
            let mean_interval = (window[window.len() - 1] - window[0]) / (window.len() as i64 - 1);
            let interval = time - times[last.source_index];
            if tick > last.tick && interval.max(mean_interval) >= MIN_FRAME_INTERVAL {
                schedule.add_frame(last, tick);
                last = OutputFrame { tick, source_index };
            }
        }
        schedule.end_tick = round_to_tick(duration, tick_rate).max(last.tick + 1);
        schedule.add_frame(last, schedule.end_tick);
        schedule
    }

    /// Adds `frame` and its repeats before `end_tick`.
    fn add_frame(&mut self, frame: OutputFrame, end_tick: i64) {
        let tick_count = end_tick - frame.tick;
        let duration = self.to_time(tick_count);
        let count = if duration > MAX_FRAME_INTERVAL { duration / REPEAT_INTERVAL } else { 1 };
        let ticks = (0..count).map(|index| frame.tick + index * tick_count / count);
        self.frames.extend(ticks.map(|tick| OutputFrame { tick, ..frame }));
    }

    pub(super) fn to_time(&self, tick: i64) -> i64 {
        rescale(tick, self.tick_rate.denominator * SECOND, self.tick_rate.numerator)
    }

    /// Returns the film time of the frame at `index`, or the film's end after the last frame.
    pub(super) fn get_frame_time(&self, index: usize) -> i64 {
        self.to_time(self.frames.get(index).map_or(self.end_tick, |frame| frame.tick))
    }

    /// Returns the largest number of frames within one second.
    pub(super) fn measure_peak_rate(&self) -> usize {
        let tick_count = self.tick_rate.to_f64().round() as i64;
        let count_from = |(index, first): (usize, &OutputFrame)| {
            self.frames[index..].partition_point(|frame| frame.tick < first.tick + tick_count)
        };
        self.frames.iter().enumerate().map(count_from).max().unwrap_or(1)
    }

    /// Returns filters that turn the source frames from `first_index` on into exactly `frames`, with
    /// the first at time 0. They count frames, because a source's timestamps may be unusable.
    pub(super) fn create_filters(&self, frames: &[OutputFrame], first_index: usize) -> String {
        let Rational { numerator, denominator } = self.tick_rate;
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
}

fn round_to_tick(time: i64, tick_rate: Rational) -> i64 {
    rescale(time, tick_rate.numerator, tick_rate.denominator * SECOND)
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
    let (expected, actual) = (expected_times.len(), part.samples.len());
    if expected != actual {
        return Err(MediaError::Mismatch(format!("expected {expected} frames, actual {actual}")));
    }
    for (expected, ticks) in expected_times.zip(part.list_presentation_ticks()) {
        let actual = part.header.to_microseconds(ticks);
        if (actual - expected).abs() > TIME_TOLERANCE {
            let [expected_s, actual_s] = [expected, actual].map(to_seconds);
            let cause = format!("expected a frame at {expected_s:.3} s, actual {actual_s:.3} s");
            return Err(MediaError::Mismatch(cause));
        }
    }
    Ok(())
}
