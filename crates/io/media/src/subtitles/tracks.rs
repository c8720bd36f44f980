//! The set of a film's subtitle tracks and their names.

use std::{collections::BTreeMap, path::Path};

use super::{Cue, extract_streams, is_text_codec, read_file};
use crate::{MediaError, SubtitleFile, probe::Probe};

pub(crate) struct SubtitleTrack {
    pub(crate) language: Option<String>,
    pub(crate) title: Option<String>,
    pub(crate) cues: Vec<Cue>,
    /// Where the cues came from, for the uploader.
    pub(crate) origin: String,
}

/// Tracks by name.
pub(crate) type SubtitleTracks = BTreeMap<String, SubtitleTrack>;

pub(crate) fn read_files(files: &[SubtitleFile]) -> Result<SubtitleTracks, MediaError> {
    let mut tracks = SubtitleTracks::new();
    for SubtitleFile { language, path } in files {
        let name = format!("subtitle:{language}");
        let (cues, encoding) = read_file(path, language)?;
        let origin = format!("{path:?} ({encoding})");
        let track = SubtitleTrack { language: Some(language.clone()), title: None, cues, origin };
        if tracks.insert(name.clone(), track).is_some() {
            return Err(MediaError::DuplicateTrack { name });
        }
    }
    Ok(tracks)
}

/// Adds the source's text streams to `tracks`. A file replaces the stream that has its name.
pub(crate) fn add_embedded_tracks(
    tracks: &mut SubtitleTracks,
    path: &Path,
    probe: &Probe,
    origin: i64,
    notes: &mut Vec<String>,
) -> Result<(), MediaError> {
    let mut streams = probe.list_streams("subtitle");
    // The plain name goes to a complete track rather than one with only the forced cues.
    streams.sort_by_key(|stream| stream.has_disposition("forced"));
    let (text_streams, others): (Vec<_>, Vec<_>) =
        streams.into_iter().partition(|s| is_text_codec(s));
    for stream in others {
        let (index, codec) = (stream.index, &stream.codec_name);
        notes.push(format!("stream {index}: left out, because {codec} subtitles are not text"));
    }
    let mut counts = BTreeMap::new();
    for (stream, cues) in text_streams.iter().zip(extract_streams(path, &text_streams, origin)?) {
        let (index, language) = (stream.index, stream.get_language());
        let mut name = format!("subtitle:{}", language.unwrap_or("und"));
        let count = counts.entry(language).and_modify(|count| *count += 1).or_insert(1);
        if *count > 1 {
            name = format!("{name}:{count}");
        }
        if tracks.contains_key(&name) {
            notes.push(format!("stream {index}: left out, because a file provides {name}"));
            continue;
        }
        let track = SubtitleTrack {
            language: language.map(Into::into),
            title: stream.tags.get_text("title").map(Into::into),
            cues,
            origin: format!("stream {index} ({})", stream.codec_name),
        };
        tracks.insert(name, track);
    }
    Ok(())
}
