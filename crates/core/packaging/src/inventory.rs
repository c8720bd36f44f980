//! The names of a file's audio and text streams, for Studio and the command line.
//!
//! A name follows from the container's headers alone. A stream that a program cannot read keeps its
//! name, so that leaving it out renames no other stream.

use std::{
    collections::BTreeMap,
    io::{Read, Seek},
};

use blindcast_title::FileStream;

use crate::{PackagingError, language::convert_to_bcp47, matroska, mp4};

/// An audio or subtitle stream, as its container declares it.
#[derive(Clone, Default)]
pub struct DeclaredStream {
    /// Matroska's `TrackNumber`, MP4's track ID, or else the stream's index.
    pub id: u64,
    pub kind: StreamKind,
    /// Matroska's `FlagEnabled` is 0. In MP4, such a track is merely not a default.
    pub is_disabled: bool,
    /// Without a name, and with the container's own language code and default flag.
    pub description: FileStream,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum StreamKind {
    Audio,
    /// SubRip, WebVTT, ASS or MPEG-4 timed text.
    Text,
    /// Subtitles in another format, which never become a track.
    #[default]
    Other,
}

/// Returns the audio and subtitle streams of a Matroska, or else an MP4 or QuickTime file, in its order.
pub fn read_declared_streams(
    file: &mut (impl Read + Seek),
    is_matroska: bool,
) -> Result<Vec<DeclaredStream>, PackagingError> {
    if is_matroska { Ok(matroska::read_streams(file)?) } else { mp4::read_streams(file) }
}

/// Returns the audio and text streams among `streams` by their IDs, with their names and BCP 47 tags.
/// Both lists are in the file's order.
pub fn name_streams(streams: &[DeclaredStream]) -> Vec<(u64, FileStream)> {
    let mut ranked = Vec::from_iter(streams.iter().enumerate());
    ranked.retain(|(_, stream)| stream.kind != StreamKind::Other);
    ranked.sort_by_key(|(_, DeclaredStream { kind, is_disabled, description, .. })| {
        (*is_disabled && *kind == StreamKind::Audio, !description.is_default)
    });
    let (mut counts, mut named) = (BTreeMap::new(), BTreeMap::new());
    for (index, DeclaredStream { id, kind, description, .. }) in ranked {
        let code = description.language.as_deref();
        let base = match (kind, code.unwrap_or("und")) {
            (StreamKind::Audio, _) => "audio".into(),
            (_, code) if description.is_forced => format!("subtitle:{code}:forced"),
            (_, code) => format!("subtitle:{code}"),
        };
        let name = match *counts.entry(base.clone()).and_modify(|count| *count += 1).or_insert(1) {
            1 => base,
            count => format!("{base}:{count}"),
        };
        let (is_default, language) = (name == "audio", code.map(convert_to_bcp47));
        named
            .insert(index, (*id, FileStream { name, is_default, language, ..description.clone() }));
    }
    named.into_values().collect()
}

/// Splits the name of a stream into its base and its number, which is 1 if it has none.
pub fn split_number(name: &str) -> (&str, u16) {
    let parts = name.rsplit_once(':').and_then(|(base, number)| Some((base, number.parse().ok()?)));
    parts.unwrap_or((name, 1))
}
