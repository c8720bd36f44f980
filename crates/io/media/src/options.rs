//! What an uploader can add to a film.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{OsStr, OsString},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    str::FromStr,
};

use blindcast_packaging::{PACKAGING_VERSION, language::is_language_tag};
use clap::builder::{OsStringValueParser, TypedValueParser};
use encoding_rs::Encoding;

/// The argument group `media` holds every option but `--name`.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(group = clap::ArgGroup::new("media").multiple(true))]
pub struct PackageOptions {
    /// Add a subtitle track from an SRT, WebVTT or ASS file
    #[arg(long = "subtitle", value_name = "LANG=FILE", group = "media")]
    #[arg(value_parser = TrackFile::create_parser())]
    pub subtitles: Vec<TrackFile>,
    /// Character encoding of the subtitles in one language, such as fr=windows-1252 [default: UTF-8]
    #[arg(long = "subtitle-encoding", value_name = "LANG=NAME", group = "media")]
    pub subtitle_encodings: Vec<SubtitleEncoding>,
    /// Add an audio track from a file that starts with the film
    #[arg(long, value_name = "LANG=FILE", group = "media")]
    #[arg(value_parser = TrackFile::create_parser())]
    pub audio: Vec<TrackFile>,
    /// Add a smaller video track, such as 480p, in place of the default renditions
    #[arg(long = "rendition", value_name = "SIZE", group = "media")]
    pub renditions: Vec<Rendition>,
    /// Add no smaller video tracks, although slow links may then be unable to play the film.
    /// HEVC, 10-bit and HDR video still gets one H.264 track
    #[arg(long, conflicts_with = "renditions", group = "media")]
    pub no_renditions: bool,
    /// Name of the title [default: the file's title tag, or else its name]
    #[arg(long)]
    pub name: Option<String>,
    /// The packaging version of a saved revision whose chunks are to be reproduced
    #[arg(skip)]
    pub packaging_version: Option<u32>,
    /// Whether `renditions` has those of a latest revision from before `UHD_VERSION`
    #[arg(skip)]
    pub replaces_hd_revision: bool,
    /// The audio lead of a saved revision whose chunks are to be reproduced
    #[arg(skip)]
    pub audio_lead_ms: Option<u32>,
    /// The duration of that revision, or else of the latest one
    #[arg(skip)]
    pub saved_duration_ms: Option<u64>,
    /// By track name, the other audio leads of that revision's subtitle files
    #[arg(skip)]
    pub subtitle_leads_ms: BTreeMap<String, u32>,
    /// In a repair, the packaging version by which audio files are cut and their channels routed.
    /// A repair also accepts the truncated audio files that earlier versions did
    #[arg(skip)]
    pub repaired_dub_version: Option<u32>,
    /// Apply `subtitle_encodings` only to text that is not UTF-8
    #[arg(skip)]
    pub prefers_utf8: bool,
    /// Also package a subtitle stream that has the name of a file, as `NAME:1`, because it may
    /// belong to another track of the title
    #[arg(skip)]
    pub keeps_shadowed_streams: bool,
}

impl PackageOptions {
    /// Returns a canonical form of the options that change segments, other than the track files.
    /// It is empty by default.
    pub fn describe_settings(&self) -> String {
        let renditions = self.renditions.iter().map(|size| format!("{}p;", size.short_side));
        let encodings = self.list_subtitle_encodings().into_iter();
        let encodings = encodings.map(|(language, name)| format!("{language}={name};"));
        let flags = self.no_renditions.then(|| "no-renditions;".to_owned());
        BTreeSet::from_iter(renditions.chain(encodings).chain(flags)).into_iter().collect()
    }

    /// Returns the name of each language's encoding.
    pub fn list_subtitle_encodings(&self) -> BTreeMap<String, String> {
        let choices = self.subtitle_encodings.iter();
        choices.map(|choice| (choice.language.clone(), choice.encoding.name().into())).collect()
    }

    pub(crate) fn get_packaging_version(&self) -> u32 {
        self.packaging_version.unwrap_or(PACKAGING_VERSION)
    }

    pub(crate) fn find_subtitle_encoding(&self, language: &str) -> Option<&'static Encoding> {
        let mut choices = self.subtitle_encodings.iter();
        choices.rfind(|choice| choice.language == language).map(|choice| choice.encoding)
    }
}

/// A subtitle or audio file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackFile {
    pub language: String,
    pub path: PathBuf,
}

impl TrackFile {
    /// Returns a parser of `LANG=FILE` that accepts any path, also one that is not UTF-8.
    pub fn create_parser() -> impl TypedValueParser<Value = Self> {
        OsStringValueParser::new().try_map(|argument: OsString| {
            let (language, path) = split_language(argument.as_bytes(), "FILE")?;
            Ok::<_, String>(Self { language, path: OsStr::from_bytes(path).into() })
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubtitleEncoding {
    language: String,
    encoding: &'static Encoding,
}

impl FromStr for SubtitleEncoding {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (language, label) = split_language(text.as_bytes(), "NAME")?;
        Ok(Self { language, encoding: parse_encoding(label)? })
    }
}

pub fn parse_encoding(label: &[u8]) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label).ok_or(
        "expected a name from the WHATWG Encoding Standard, such as windows-1252, big5 or utf-16le",
    )
}

fn split_language<'a>(argument: &'a [u8], value_name: &str) -> Result<(String, &'a [u8]), String> {
    let mut parts = argument.splitn(2, |byte| *byte == b'=');
    match (parts.next().map(str::from_utf8), parts.next()) {
        (Some(Ok(language)), Some(value @ [_, ..])) if is_language_tag(language) => {
            Ok((language.into(), value))
        }
        _ => Err(format!(
            "expected LANG={value_name}, where LANG is a language tag such as en or pt-BR"
        )),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rendition {
    /// Pixels on the shorter side of the picture.
    pub short_side: u32,
}

impl FromStr for Rendition {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim_end_matches(['p', 'P']).parse() {
            Ok(short_side @ 64..=1080) if short_side % 2 == 0 => Ok(Self { short_side }),
            _ => Err("expected an even size from 64p to 1080p, such as 480p".into()),
        }
    }
}
