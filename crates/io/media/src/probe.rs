//! What a source's headers declare, according to ffprobe.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    path::Path,
};

use serde::Deserialize;

use crate::{
    MediaError, SECOND,
    ffmpeg::{FILM_FORMATS, Invocation},
    language::is_language_tag,
};

#[derive(Deserialize)]
pub(crate) struct Probe {
    pub(crate) streams: Vec<Stream>,
    pub(crate) chapters: Vec<SourceChapter>,
    pub(crate) format: Format,
}

#[derive(Deserialize)]
pub(crate) struct Format {
    #[serde(default)]
    pub(crate) tags: Tags,
}

#[derive(Deserialize)]
pub(crate) struct SourceChapter {
    pub(crate) start_time: Seconds,
    #[serde(default)]
    pub(crate) tags: Tags,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Stream {
    pub(crate) index: usize,
    pub(crate) codec_type: String,
    pub(crate) codec_name: String,
    pub(crate) profile: String,
    pub(crate) time_base: Rational,
    pub(crate) start_time: Option<Seconds>,
    pub(crate) duration: Option<Seconds>,
    pub(crate) width: u32,
    pub(crate) height: u32,
    pub(crate) pix_fmt: String,
    pub(crate) field_order: String,
    pub(crate) color_transfer: String,
    pub(crate) r_frame_rate: Rational,
    pub(crate) channels: u32,
    pub(crate) channel_layout: String,
    pub(crate) tags: Tags,
    disposition: BTreeMap<String, u8>,
    side_data_list: Vec<SideData>,
}

#[derive(Deserialize)]
struct SideData {
    rotation: Option<f64>,
}

#[derive(Default, Deserialize)]
pub(crate) struct Tags(BTreeMap<String, String>);

/// A decimal number of seconds, held in microseconds.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Seconds(pub(crate) i64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Rational {
    pub(crate) numerator: i64,
    pub(crate) denominator: i64,
}

impl TryFrom<String> for Seconds {
    type Error = std::num::ParseFloatError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self((text.parse::<f64>()? * SECOND as f64).round() as i64))
    }
}

impl TryFrom<String> for Rational {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let (numerator, denominator) = text.split_once('/').unwrap_or((&text, "1"));
        Ok(Self { numerator: numerator.parse()?, denominator: denominator.parse()? })
    }
}

impl Rational {
    pub(crate) fn to_f64(self) -> f64 {
        self.numerator as f64 / self.denominator.max(1) as f64
    }
}

impl Tags {
    /// Returns a non-empty tag. Matroska's keys are upper case.
    pub(crate) fn get_text(&self, key: &str) -> Option<&str> {
        let (_, value) = self.0.iter().find(|(name, _)| name.eq_ignore_ascii_case(key))?;
        Some(value.trim()).filter(|value| !value.is_empty())
    }
}

impl Stream {
    pub(crate) fn has_disposition(&self, name: &str) -> bool {
        self.disposition.get(name) == Some(&1)
    }

    pub(crate) fn get_language(&self) -> Option<&str> {
        self.tags.get_text("language").filter(|tag| *tag != "und" && is_language_tag(tag))
    }

    /// Returns the display rotation in degrees, from 0 to 359.
    pub(crate) fn get_rotation(&self) -> i32 {
        let rotation = self.side_data_list.iter().find_map(|side_data| side_data.rotation);
        (rotation.unwrap_or(0.0).round() as i32).rem_euclid(360)
    }
}

impl Probe {
    pub(crate) fn read(path: &Path) -> Result<Self, MediaError> {
        let unreadable = |cause| MediaError::Unreadable { path: path.into(), cause };
        let metadata = std::fs::metadata(path).map_err(unreadable)?;
        if !metadata.is_file() {
            return Err(unreadable(io::Error::other("not a regular file")));
        }
        let mut prefix = Vec::new();
        File::open(path)
            .and_then(|file| file.take(8).read_to_end(&mut prefix))
            .map_err(unreadable)?;
        let not_media =
            |cause: &str| MediaError::NotMedia { path: path.into(), cause: cause.into() };
        if metadata.len() == 0 {
            return Err(not_media("the file is empty"));
        }
        let result = Invocation::new_ffprobe()
            .add_options("-v error -show_format -show_streams -show_chapters -of json")
            .add_input(path, FILM_FORMATS)
            .run("reading the headers");
        match result {
            Ok(json) => {
                serde_json::from_slice(&json).map_err(|error| not_media(&error.to_string()))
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

    /// Returns the streams of `codec_type`, the default one first. Cover images are left out.
    pub(crate) fn list_streams(&self, codec_type: &str) -> Vec<&Stream> {
        let mut streams: Vec<_> = (self.streams.iter())
            .filter(|stream| stream.codec_type == codec_type)
            .filter(|stream| !stream.has_disposition("attached_pic"))
            .collect();
        streams.sort_by_key(|stream| !stream.has_disposition("default"));
        streams
    }
}
