//! What a source's headers declare, according to ffprobe.

use std::{collections::BTreeMap, fs::File, io::Read};

use blindcast_packaging::schedule::Rational;
use blindcast_packaging::{
    SECOND, language::is_specified_language, matroska::Crop, plan::SourceChapter, rescale,
};
use blindcast_title::FileStream;
use serde::Deserialize;

use crate::{
    MediaError,
    ffmpeg::Invocation,
    input::Input,
    picture::{Color, Orientation},
};

#[derive(Deserialize)]
pub(crate) struct Probe {
    pub(crate) streams: Vec<Stream>,
    pub(crate) chapters: Vec<Chapter>,
    pub(crate) format: Format,
    #[serde(default)]
    programs: Vec<Program>,
}

/// One channel of an MPEG-TS file.
#[derive(Deserialize)]
struct Program {
    #[serde(default)]
    streams: Vec<Stream>,
}

#[derive(Deserialize)]
pub(crate) struct Format {
    pub(crate) format_name: String,
    pub(crate) start_time: Option<Seconds>,
    pub(crate) duration: Option<Seconds>,
    #[serde(default)]
    pub(crate) tags: Tags,
}

#[derive(Deserialize)]
pub(crate) struct Chapter {
    start_time: Seconds,
    end_time: Option<Seconds>,
    #[serde(default)]
    pub(crate) tags: Tags,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Stream {
    pub(crate) index: usize,
    /// In hexadecimal, the track's ID in MP4 and the PID in MPEG-TS.
    id: String,
    pub(crate) width: u32,
    pub(crate) codec_type: String,
    pub(crate) codec_name: String,
    pub(crate) profile: String,
    pub(crate) codec_tag_string: String,
    time_base: Rational,
    pub(crate) duration: Option<Seconds>,
    pub(crate) field_order: String,
    pub(crate) r_frame_rate: Rational,
    pub(crate) channels: u32,
    sample_rate: String,
    pub(crate) tags: Tags,
    disposition: BTreeMap<String, u8>,
    side_data_list: Vec<SideData>,
    #[serde(skip)]
    pub(crate) is_of_other_program: bool,
}

#[derive(Deserialize)]
struct SideData {
    /// Three rows, each a label and three numbers.
    displaymatrix: Option<String>,
    dv_bl_signal_compatibility_id: Option<u8>,
    /// ffprobe reports a container's crop from version 7.1 on.
    crop_left: Option<u32>,
    crop_top: Option<u32>,
    crop_right: Option<u32>,
    crop_bottom: Option<u32>,
}

#[derive(Default, Deserialize)]
pub(crate) struct Tags(BTreeMap<String, String>);

/// A decimal number of seconds, held in microseconds.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Seconds(pub(crate) i64);

impl TryFrom<String> for Seconds {
    type Error = std::num::ParseFloatError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self((text.parse::<f64>()? * SECOND as f64).round() as i64))
    }
}

impl Tags {
    /// Sets the tag `key`, unless it has a text.
    pub(crate) fn insert_missing(&mut self, key: &str, value: String) {
        if self.get_text(key).is_none() {
            self.0.insert(key.into(), value);
        }
    }

    pub(crate) fn replace_text(&mut self, key: &str, value: &str) {
        self.0.insert(key.into(), value.into());
    }

    /// Returns a non-empty tag. Matroska's keys are upper case.
    pub(crate) fn get_text(&self, key: &str) -> Option<&str> {
        let (_, value) = self.0.iter().find(|(name, _)| name.eq_ignore_ascii_case(key))?;
        Some(value.trim()).filter(|value| !value.is_empty())
    }
}

impl Stream {
    /// Describes an audio or subtitle stream. Flags are read from packaging version 3 on.
    pub(crate) fn describe(&self, packaging_version: u32) -> FileStream {
        let has_flag = |flag| packaging_version >= 3 && self.has_disposition(flag);
        let is_audio = self.codec_type == "audio";
        FileStream {
            name: String::new(),
            language: self.get_language().map(Into::into),
            title: self.tags.get_text("title").map(Into::into),
            is_default: self.has_disposition("default"),
            is_forced: !is_audio && has_flag("forced"),
            is_accessible: has_flag(if is_audio { "visual_impaired" } else { "hearing_impaired" }),
        }
    }

    /// Returns the note for a stream that no track holds.
    pub(crate) fn describe_omission(&self, reason: &str) -> String {
        format!("stream {}: left out, because {reason}", self.index)
    }

    pub(crate) fn get_track_id(&self) -> Option<u32> {
        u32::from_str_radix(self.id.strip_prefix("0x")?, 16).ok()
    }

    pub(crate) fn get_crop(&self) -> Option<Crop> {
        self.side_data_list.iter().find_map(|data| {
            let margins =
                [[data.crop_left?, data.crop_right?], [data.crop_top?, data.crop_bottom?]];
            Some(Crop { margins, display_size: None })
        })
    }

    /// Returns the pixel ratio of the codec's headers. ffprobe's entries prefer the container's, so
    /// this one is only in its log, as in `Stream #0:0: Video: h264, 720x576 [SAR 64:45 DAR 16:9]`.
    pub(crate) fn read_bitstream_pixel_ratio(
        &self,
        input: &Input,
    ) -> Result<Option<f64>, MediaError> {
        let invocation = input.add_to(Invocation::new_ffprobe()).add_options("-v info");
        let log = invocation.spawn("reading the pixel ratio")?.wait()?;
        let parse_ratio = |line: &str| {
            let rest = line.trim_start().strip_prefix("Stream #0:")?;
            let (index, rest) = rest.split_once([':', '(', '['])?;
            let (ratio, _) = rest.split_once(" [SAR ")?.1.split_once(' ')?;
            let (numerator, denominator) = ratio.split_once(':')?;
            let ratio = numerator.parse::<f64>().ok()? / denominator.parse::<f64>().ok()?;
            (index.parse() == Ok(self.index)).then_some(ratio)
        };
        Ok(log.lines().find_map(parse_ratio))
    }

    pub(crate) fn has_disposition(&self, name: &str) -> bool {
        self.disposition.get(name) == Some(&1)
    }

    pub(crate) fn get_language(&self) -> Option<&str> {
        self.tags.get_text("language").filter(|tag| is_specified_language(tag))
    }

    pub(crate) fn to_microseconds(&self, ticks: i64) -> i64 {
        rescale(ticks, self.time_base.numerator * SECOND, self.time_base.denominator)
    }

    pub(crate) fn get_sample_rate(&self) -> i64 {
        self.sample_rate.parse().unwrap_or(0)
    }

    /// Returns whether the container declares interlacing for a codec that does not flag each frame.
    pub(crate) fn is_declared_interlaced(&self) -> bool {
        matches!(&*self.field_order, "tt" | "bb" | "tb" | "bt")
            && !matches!(&*self.codec_name, "h264" | "mpeg2video")
    }

    pub(crate) fn get_orientation(&self) -> Orientation {
        let matrix = self.side_data_list.iter().find_map(|data| data.displaymatrix.as_deref());
        Orientation::parse_matrix(matrix.unwrap_or_default())
    }

    /// Returns whether this is Dolby Vision whose frames are neither SDR, HDR10 nor HLG.
    pub(crate) fn lacks_compatible_base_layer(&self) -> bool {
        match self.side_data_list.iter().find_map(|data| data.dv_bl_signal_compatibility_id) {
            Some(compatibility_id) => compatibility_id == 0,
            None => matches!(&*self.codec_tag_string, "dvh1" | "dvhe"),
        }
    }
}

impl Format {
    /// Returns whether a seek finds its keyframe in an index, instead of by searching the packets.
    pub(crate) fn has_index(&self) -> bool {
        self.is_mp4() || self.is_matroska()
    }

    pub(crate) fn is_matroska(&self) -> bool {
        self.format_name == "matroska,webm"
    }

    pub(crate) fn is_mp4(&self) -> bool {
        self.format_name.starts_with("mov,")
    }

    /// MPEG streams can be cut and concatenated anywhere, so they declare no duration either.
    pub(crate) fn allows_clock_jumps(&self) -> bool {
        matches!(&*self.format_name, "mpeg" | "mpegts")
    }
}

impl Probe {
    pub(crate) fn read(input: &Input) -> Result<Self, MediaError> {
        Self::read_with_options(input, "")
    }

    /// `options` are for the demuxer.
    pub(crate) fn read_with_options(input: &Input, options: &str) -> Result<Self, MediaError> {
        let path = &input.path;
        let unreadable = |cause| MediaError::Unreadable { path: path.into(), cause };
        let mut prefix = Vec::new();
        File::open(path)
            .and_then(|file| file.take(8).read_to_end(&mut prefix))
            .map_err(unreadable)?;
        let not_media =
            |cause: &str| MediaError::NotMedia { path: path.into(), cause: cause.into() };
        if prefix.is_empty() {
            return Err(not_media("the file is empty"));
        }
        let result = (input.add_to(Invocation::new_ffprobe().add_options(options)))
            .add_options(
                "-v error -show_format -show_streams -show_chapters -show_programs -of json",
            )
            .run("reading the headers");
        match result {
            Ok(json) => {
                let mut probe: Self = serde_json::from_str(&String::from_utf8_lossy(&json))
                    .map_err(|error| not_media(&error.to_string()))?;
                // A muxer that cannot seek leaves placeholders for the length and the frame counts.
                if probe.format.format_name == "avi" && prefix.ends_with(&[0xff; 4]) {
                    probe.format.duration = None;
                    probe.streams.iter_mut().for_each(|stream| stream.duration = None);
                }
                Ok(probe)
            }
            Err(MediaError::ProgramFailed { diagnostics, .. }) => {
                Err(if prefix.ends_with(b"ftyp") && diagnostics.contains("moov atom not found") {
                    let cause = "its MP4 index (moov atom) is missing".into();
                    MediaError::Truncated { path: path.into(), cause }
                } else if diagnostics.contains("not on whitelist") {
                    not_media("expected a container such as MP4, MOV, MKV or WebM")
                } else {
                    not_media(diagnostics.rsplit(": ").next().unwrap_or_default())
                })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the colors in the header of `stream`, before a decoder replaces them with its own.
    pub(crate) fn read_container_color(
        &self,
        input: &Input,
        stream: &Stream,
    ) -> Result<Color, MediaError> {
        let mut text = String::new();
        if self.format.is_matroska() || self.format.is_mp4() {
            let output = (input
                .add_to(Invocation::new_ffprobe().add_options("-nofind_stream_info")))
            .add_options(&format!("-select_streams {} -of default -show_entries", stream.index))
            .add_options("stream=color_range,color_space,color_primaries,color_transfer")
            .run("reading the colors")?;
            text = String::from_utf8_lossy(&output).into_owned();
        }
        let [range, matrix, primaries, transfer] =
            ["color_range=", "color_space=", "color_primaries=", "color_transfer="].map(|key| {
                text.lines().find_map(|line| line.strip_prefix(key)).unwrap_or_default().into()
            });
        Ok(Color { range, matrix, primaries, transfer })
    }

    pub(crate) fn list_chapters(&self) -> Vec<SourceChapter> {
        let convert_chapter =
            |Chapter { start_time, end_time, tags, .. }: &Chapter| SourceChapter {
                times: start_time.0..end_time.map_or(i64::MAX, |end| end.0),
                title: tags.get_text("title").map(Into::into),
            };
        self.chapters.iter().map(convert_chapter).collect()
    }

    /// Marks the streams of the programs that lack the video at `video_index`, and returns a note for
    /// each. A program without video is kept if it may have the only sound of that video.
    pub(crate) fn exclude_other_programs(&mut self, video_index: usize) -> Vec<String> {
        let (own, mut others): (Vec<_>, Vec<_>) = (self.programs.iter())
            .map(|program| &program.streams)
            .partition(|streams| streams.iter().any(|stream| stream.index == video_index));
        let has_type = |streams: &[Stream], codec_type: &str| {
            streams.iter().any(|stream| stream.codec_type == codec_type)
        };
        let has_own_audio = own.iter().any(|streams| has_type(streams, "audio"));
        others.retain(|streams| !own.is_empty() && (has_own_audio || has_type(streams, "video")));
        let exclude_stream = |stream: &mut Stream| {
            let is_listed = |programs: &[&Vec<Stream>]| {
                programs.iter().copied().flatten().any(|other| other.index == stream.index)
            };
            stream.is_of_other_program = is_listed(&others) && !is_listed(&own);
            (stream.is_of_other_program)
                .then(|| stream.describe_omission("it belongs to another program than the video"))
        };
        self.streams.iter_mut().filter_map(exclude_stream).collect()
    }

    /// Returns the streams of `codec_type`, the default one first. Cover images and the streams of
    /// excluded programs are left out.
    pub(crate) fn list_streams(&self, codec_type: &str) -> Vec<&Stream> {
        let mut streams: Vec<_> = (self.streams.iter())
            .filter(|stream| stream.codec_type == codec_type)
            .filter(|stream| !stream.has_disposition("attached_pic") && !stream.is_of_other_program)
            .collect();
        streams.sort_by_key(|stream| !stream.has_disposition("default"));
        streams
    }
}
