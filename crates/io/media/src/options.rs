//! What an uploader can add to a film.

use std::{path::PathBuf, str::FromStr};

use crate::language::is_language_tag;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct PackageOptions {
    /// Add a subtitle track from an SRT, WebVTT or ASS file
    #[arg(long = "subtitle", value_name = "LANG=FILE")]
    pub subtitles: Vec<SubtitleFile>,
    /// Add a smaller video track for adaptive playback, such as 480p
    #[arg(long = "rendition", value_name = "SIZE")]
    pub renditions: Vec<Rendition>,
    /// Name of the title [default: the file's title tag, or else its name]
    #[arg(long)]
    pub name: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubtitleFile {
    pub language: String,
    pub path: PathBuf,
}

impl FromStr for SubtitleFile {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('=') {
            Some((language, path)) if is_language_tag(language) && !path.is_empty() => {
                Ok(Self { language: language.into(), path: path.into() })
            }
            _ => Err("expected LANG=FILE, where LANG is a language tag such as en or pt-BR".into()),
        }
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
