//! The inventory of a source's streams, from what ffprobe and its container declare.

use std::{collections::BTreeMap, fs::File, io::BufReader};

use blindcast_packaging::{
    INVENTORY_VERSION,
    inventory::{DeclaredStream, StreamKind, name_streams, read_declared_streams},
};
use blindcast_title::FileStream;

use crate::{
    MediaError,
    source::{AudioStream, Source},
    subtitles::is_extractable,
};

/// Returns the audio and text streams by their indices. `audio` has the decodable ones, which were
/// the only ones with a name before `INVENTORY_VERSION`.
pub(crate) fn create_inventory(
    source: &Source,
    audio: &[AudioStream],
    packaging_version: u32,
) -> Result<BTreeMap<usize, FileStream>, MediaError> {
    let is_complete = packaging_version >= INVENTORY_VERSION;
    // ffprobe does not report that a Matroska track is disabled, has a region, or is mkvmerge's WebVTT.
    let mut entries = Vec::new();
    if is_complete && source.probe.format.is_matroska() {
        let path = &source.input.path;
        let unreadable = |cause| MediaError::Unreadable { path: path.clone(), cause };
        let mut reader = BufReader::new(File::open(path).map_err(unreadable)?);
        entries = read_declared_streams(&mut reader, true)?;
    }
    let mut declared = Vec::new();
    for (codec_type, is_audio) in [("audio", true), ("subtitle", false)] {
        let mut streams = source.probe.list_streams(codec_type);
        streams.sort_by_key(|stream| stream.index);
        let mut entries =
            entries.iter().filter(|entry| (entry.kind == StreamKind::Audio) == is_audio);
        for stream in streams {
            let entry = entries.next().cloned().unwrap_or_default();
            let is_decodable = || audio.iter().any(|audio| audio.stream.index == stream.index);
            let kind = match is_audio {
                true if is_complete || is_decodable() => StreamKind::Audio,
                false if is_extractable(stream) => StreamKind::Text,
                _ => entry.kind,
            };
            let (id, mut description) = (stream.index as u64, stream.describe(packaging_version));
            let regional_tag =
                entry.description.language.clone().filter(|tag| is_audio && tag.contains('-'));
            description.language = regional_tag.or(description.language);
            declared.push(DeclaredStream { id, kind, description, ..entry });
        }
    }
    Ok(name_streams(&declared).into_iter().map(|(id, stream)| (id as usize, stream)).collect())
}
