//! Decodes a source from start to end. Headers describe only its first frames.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::BufRead,
    ops::Range,
    str::FromStr,
};

use blindcast_packaging::{SECOND, plan::Packet, rescale};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    MediaError,
    ffmpeg::{Invocation, strip_log_prefix},
    input::Input,
    picture::{Color, Orientation, PictureFormat},
    probe::Stream,
};

const VIDEO_FIELDS: &str = "width,height,pix_fmt,sample_aspect_ratio,interlaced_frame,key_frame,\
    color_range,color_space,color_primaries,color_transfer";
const AUDIO_FIELDS: &str = "stream_index,nb_samples,channels,channel_layout";

/// Timestamps this close are one time, rounded differently.
const SAME_TIME_TOLERANCE: i64 = 2000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DecodedVideo {
    /// The timestamp that ffmpeg gives each frame, on the source's clock.
    pub(crate) timestamps: Vec<Option<i64>>,
    /// `timestamps`, completed and made strictly increasing.
    pub(crate) times: Vec<i64>,
    /// Consecutive frames that have one format.
    pub(crate) runs: Vec<(Range<usize>, PictureFormat)>,
    pub(crate) has_interlaced_frames: bool,
    /// The timestamps of the frames at which, by the bitstream, decoding can start.
    pub(crate) keyframe_times: Vec<i64>,
    /// The decoder's first error message.
    pub(crate) error: Option<String>,
    /// Frames that the decoder returns before the first of `timestamps`.
    #[serde(skip)]
    pub(crate) hidden_head_count: usize,
    /// Whether only keyframes were decoded. The encoder then checks the rest.
    #[serde(skip)]
    pub(crate) is_unverified: bool,
}

impl DecodedVideo {
    /// Extends the result of decoding only keyframes to a frame for each of `packets`.
    pub(crate) fn assume_frames(&mut self, packets: &[Packet]) -> Result<(), MediaError> {
        let [(frames, _)] = &mut self.runs[..] else {
            return Err(MediaError::Mismatch("its keyframes do not have one format".into()));
        };
        *frames = 0..packets.len();
        self.timestamps = packets.iter().map(|packet| Some(packet.time)).collect();
        self.timestamps.sort_unstable();
        (self.times, self.is_unverified) = (repair_timestamps(&self.timestamps), true);
        Ok(())
    }

    /// Fails unless `actual`, the result of decoding every frame, is what `assume_frames` assumed.
    pub(crate) fn verify_frames(&self, actual: &Self) -> Result<(), MediaError> {
        let is_as_assumed = (&actual.timestamps, &actual.runs) == (&self.timestamps, &self.runs)
            && !actual.has_interlaced_frames
            && actual.error.is_none();
        let cause = "its other frames are damaged, or differ from its keyframes";
        is_as_assumed.then_some(()).ok_or_else(|| MediaError::Mismatch(cause.into()))
    }

    /// Removes the leading frames before `first_time`, and the trailing ones after `last_time`.
    pub(crate) fn trim_frames(&mut self, [first_time, last_time]: [i64; 2]) {
        let timestamps = &mut self.timestamps;
        while timestamps.pop_if(|time| time.is_some_and(|time| time > last_time)).is_some() {}
        let is_early = |time: &&Option<i64>| time.is_some_and(|time| time < first_time);
        let (start, end) = (timestamps.iter().take_while(is_early).count(), timestamps.len());
        timestamps.drain(..start);
        (self.times, self.hidden_head_count) = (repair_timestamps(timestamps), start);
        self.runs.retain_mut(|(frames, _)| {
            *frames = frames.start.clamp(start, end) - start..frames.end.clamp(start, end) - start;
            frames.start < frames.end
        });
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DecodedAudio {
    /// Every channel count and layout name that occurs.
    pub(crate) layouts: BTreeSet<(u32, String)>,
    /// Largest difference between a frame's timestamp and the duration of the samples before it.
    pub(crate) max_drift: i64,
    /// The first error message of any decoder of this stream's codec.
    pub(crate) error: Option<String>,
    pub(crate) first_time: Option<i64>,
    pub(crate) last_time: Option<i64>,
    /// The channels of each speaker of 5.1, if the container declares another order than the standard one.
    #[serde(skip)]
    pub(crate) speaker_channels: Option<[Vec<usize>; 6]>,
    sample_count: i64,
}

/// One frame in ffprobe's compact format.
struct FrameRow<'a>(Vec<(&'a str, &'a str)>);

impl<'a> FrameRow<'a> {
    fn parse(line: &'a str) -> Self {
        Self(line.split('|').filter_map(|field| field.split_once('=')).collect())
    }

    fn parse_field<T: FromStr>(&self, name: &str) -> Option<T> {
        self.0.iter().find(|(key, _)| *key == name)?.1.parse().ok()
    }

    fn get_field<T: FromStr + Default>(&self, name: &str) -> T {
        self.parse_field(name).unwrap_or_default()
    }

    fn get_time(&self, stream: &Stream) -> Option<i64> {
        self.parse_field("best_effort_timestamp").map(|ticks| stream.to_microseconds(ticks))
    }

    fn get_picture_format(&self) -> PictureFormat {
        let aspect_ratio = self.get_field::<String>("sample_aspect_ratio");
        let aspect_ratio = aspect_ratio.split_once(':').and_then(|(width, height)| {
            Some([width.parse().ok()?, height.parse().ok()?]).filter(|sides| !sides.contains(&0))
        });
        PictureFormat {
            size: [self.get_field("width"), self.get_field("height")],
            sample_aspect_ratio: aspect_ratio.unwrap_or([1, 1]),
            pixel_format: self.get_field("pix_fmt"),
            color: Color {
                range: self.get_field("color_range"),
                matrix: self.get_field("color_space"),
                primaries: self.get_field("color_primaries"),
                transfer: self.get_field("color_transfer"),
            },
            margins: Default::default(),
        }
    }
}

/// `report_count` receives the number of frames so far.
pub(crate) fn decode_video(
    input: &Input,
    stream: &Stream,
    is_keyframes_only: bool,
    report_count: &mut dyn FnMut(usize),
) -> Result<DecodedVideo, MediaError> {
    let add_frame = |video: &mut DecodedVideo, row: FrameRow| {
        let index = video.timestamps.len();
        video.timestamps.push(row.get_time(stream));
        video.has_interlaced_frames |= row.get_field::<u8>("interlaced_frame") == 1;
        let is_key = row.get_field::<u8>("key_frame") == 1;
        video.keyframe_times.extend(row.get_time(stream).filter(|_| is_key));
        let format = row.get_picture_format();
        match video.runs.last_mut() {
            Some((frames, last_format)) if *last_format == format => frames.end += 1,
            _ => video.runs.push((index..index + 1, format)),
        }
    };
    let skip_option = if is_keyframes_only { "-skip_frame nokey" } else { "" };
    let selector = format!("-select_streams {} {skip_option}", stream.index);
    let (video, log) = fold_frames(input, &selector, VIDEO_FIELDS, report_count, add_frame)?;
    let times = repair_timestamps(&video.timestamps);
    Ok(DecodedVideo { times, error: find_decoder_error(&log, stream), ..video })
}

/// Returns the time of the first frame that `stream` shows, without decoding the others.
pub(crate) fn find_first_frame_time(
    input: &Input,
    stream: &Stream,
) -> Result<Option<i64>, MediaError> {
    let mut process = (input.add_to(Invocation::new_ffprobe()))
        .add_options(&format!("-select_streams {} -of compact=p=0", stream.index))
        .add_options("-show_entries frame=best_effort_timestamp")
        .spawn("decoding the first frame")?;
    match (&mut process.stdout).lines().next().transpose()? {
        Some(line) => Ok(FrameRow::parse(&line).get_time(stream)),
        None => process.wait().map(|_| None),
    }
}

/// Returns the orientation in the SEI messages of `stream` up to its first keyframe.
pub(crate) fn read_bitstream_orientation(
    input: &Input,
    stream: &Stream,
) -> Result<Orientation, MediaError> {
    let mut process = (input.add_to(Invocation::new_ffprobe()))
        .add_options(&format!("-select_streams {} -of flat", stream.index))
        .add_options("-show_entries frame=key_frame:frame_side_data=displaymatrix")
        .spawn("reading the orientation")?;
    let mut has_keyframe = false;
    for line in (&mut process.stdout).lines() {
        let line = line?;
        if let Some((_, matrix)) = line.split_once(".displaymatrix=") {
            return Ok(Orientation::parse_matrix(&matrix.replace(r"\n", " ")));
        } else if has_keyframe && line.contains(".key_frame=") {
            return Ok(Orientation::default());
        }
        has_keyframe |= line.ends_with(".key_frame=1");
    }
    process.wait().map(|_| Orientation::default())
}

fn repair_timestamps(timestamps: &[Option<i64>]) -> Vec<i64> {
    let intervals = timestamps.windows(2).filter_map(|pair| pair[1]?.checked_sub(pair[0]?));
    let mut intervals: Vec<_> = intervals.filter(|interval| *interval > 0).collect();
    intervals.sort_unstable();
    let median =
        intervals.get(intervals.len() / 2).map_or(SECOND / 25, |median| SECOND.min(*median));
    let mut times: Vec<i64> = Vec::new();
    for timestamp in timestamps {
        times.push(timestamp.or(times.last().map(|last| last.saturating_add(median))).unwrap_or(0));
    }
    times.sort_unstable();
    // After a repeated time, frames play a little faster until they are on time again.
    let mut is_late = false;
    for index in 1..times.len() {
        let earliest = times[index - 1].saturating_add(median - median / 5);
        let interval = times[index].saturating_sub(times[index - 1]);
        is_late =
            interval <= SAME_TIME_TOLERANCE.min(median / 2) || (is_late && times[index] < earliest);
        if is_late {
            times[index] = earliest;
        }
    }
    times
}

/// Returns the audio streams that have decodable frames, by their index in `streams`.
pub(crate) fn decode_audio(
    input: &Input,
    streams: &[Stream],
    report_count: &mut dyn FnMut(usize),
) -> Result<BTreeMap<usize, DecodedAudio>, MediaError> {
    let add_frame = |decoded: &mut BTreeMap<usize, DecodedAudio>, row: FrameRow| {
        let Some(stream) = streams.get(row.get_field::<usize>("stream_index")) else { return };
        let audio = decoded.entry(stream.index).or_default();
        audio.layouts.insert((row.get_field("channels"), row.get_field("channel_layout")));
        if let Some(time) = row.get_time(stream) {
            let expected = rescale(audio.sample_count, SECOND, stream.get_sample_rate());
            let actual = time.saturating_sub(*audio.first_time.get_or_insert(time));
            audio.last_time = audio.last_time.max(Some(time));
            audio.max_drift = audio.max_drift.max(actual.saturating_sub(expected).saturating_abs());
        }
        audio.sample_count += row.get_field::<i64>("nb_samples");
    };
    if !streams.iter().any(|stream| stream.codec_type == "audio") {
        return Ok(BTreeMap::new());
    }
    let (mut decoded, log) =
        fold_frames(input, "-select_streams a", AUDIO_FIELDS, report_count, add_frame)?;
    for (index, audio) in &mut decoded {
        audio.error = find_decoder_error(&log, &streams[*index]);
    }
    Ok(decoded)
}

/// Returns the summary of the streams that the options `selector` choose, and ffprobe's error messages.
fn fold_frames<T: Default + Serialize + DeserializeOwned>(
    input: &Input,
    selector: &str,
    fields: &str,
    report_count: &mut dyn FnMut(usize),
    add_frame: impl Fn(&mut T, FrameRow),
) -> Result<(T, String), MediaError> {
    // The loop filter changes only pixel values, which this pass does not read.
    let invocation = Invocation::new_ffprobe()
        .add_options("-v error -threads 0 -skip_loop_filter all -of compact=p=0")
        .add_options(selector)
        .add_argument("-show_entries", format!("frame=best_effort_timestamp,{fields}"));
    let directory = input.run_step([input.add_to(invocation)], |[invocation], directory| {
        let mut process = invocation.spawn("decoding the source")?;
        let mut summary = T::default();
        let lines = (&mut process.stdout).lines();
        let is_other_row = |line: &String| !line.contains("best_effort_timestamp=");
        for (count, line) in (1..).zip(lines.filter(|line| !line.as_ref().is_ok_and(is_other_row)))
        {
            add_frame(&mut summary, FrameRow::parse(&line?));
            report_count(count);
        }
        let json = serde_json::to_vec(&(summary, process.wait()?)).map_err(std::io::Error::from)?;
        Ok(std::fs::write(directory.join("summary"), json)?)
    })?;
    let json = std::fs::read(directory.join("summary"))?;
    Ok(serde_json::from_slice(&json).map_err(std::io::Error::from)?)
}

/// A decoder's messages have a prefix such as `[h264 @ 0x55d0]`, which names no stream.
pub(crate) fn find_decoder_error(log: &str, stream: &Stream) -> Option<String> {
    let decoder_name = match &*stream.codec_name {
        "dts" => "dca",
        "flv1" => "flv",
        "msmpeg4v3" => "msmpeg4",
        "amr_nb" => "amrnb",
        "amr_wb" => "amrwb",
        name => name,
    };
    let is_from_decoder =
        |line: &&str| line.split_once(" @ ").is_some_and(|(name, _)| name.contains(decoder_name));
    log.lines().find(is_from_decoder).map(|line| strip_log_prefix(line).into())
}
