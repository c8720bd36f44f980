//! The names of audio and subtitle tracks, and the track that an added file replaces.

use blindcast_packaging::{
    inventory::split_number,
    language::{convert_to_bcp47, create_label, strip_label_number},
};
use blindcast_title::{FileStream, Metadata, Track};

/// Returns whether `track` has a name that only an audio stream can have created.
pub(crate) fn is_embedded(track: &Track) -> bool {
    let suffix = track.name.strip_prefix("audio:");
    track.name == "audio" || suffix.is_some_and(|suffix| suffix.parse::<u16>().is_ok())
}

/// Returns the names that reproduce the tracks of `saved` from its video file.
pub(crate) fn get_audio_names(saved: &Metadata) -> &[String] {
    saved.origin.as_ref().map_or(&[], |origin| &origin.audio_names)
}

/// Returns `base`, `base:2` and so on.
pub(super) fn iter_numbered_names(base: &str) -> impl Iterator<Item = String> + use<> {
    let base = base.to_owned();
    (1..=u16::MAX)
        .map(move |number| if number == 1 { base.clone() } else { format!("{base}:{number}") })
}

pub(super) fn is_forced_name(name: &str) -> bool {
    name.split(':').nth(2) == Some("forced")
}

/// Returns the names that a new track for `stream` can have, in order of preference.
pub(super) fn iter_new_names(stream: &FileStream) -> impl Iterator<Item = String> {
    let own_name = (!stream.is_audio()).then(|| stream.name.clone());
    own_name.into_iter().chain(iter_numbered_names(split_number(&stream.name).0))
}

/// Returns whether the label of the subtitle `track` shows only its language.
fn is_untitled(track: &Track) -> bool {
    strip_label_number(&track.label) == create_label(track.language.as_deref(), None, "Subtitles")
}

/// Returns the name that the added file `name` takes among `tracks`. One language has up to three
/// codes, so `subtitle:fr` replaces an untitled `subtitle:fra`, unless that is in `excluded_names`.
pub fn resolve_file_name(name: &str, tracks: &[Track], excluded_names: &[String]) -> String {
    let language = name.strip_prefix("subtitle:").map(convert_to_bcp47);
    let is_equivalent = |track: &&Track| {
        (track.is_subtitle() && language.is_some() && track.language == language)
            && (track.name.split(':').count() == 2 && is_untitled(track))
            && !excluded_names.contains(&track.name)
    };
    let is_ambiguous = excluded_names.iter().any(|other| {
        other != name && other.strip_prefix("subtitle:").map(convert_to_bcp47) == language
    });
    match tracks.iter().find(is_equivalent) {
        Some(track) if !is_ambiguous && tracks.iter().all(|track| track.name != name) => {
            track.name.clone()
        }
        _ => name.into(),
    }
}

/// Applies [`resolve_file_name`] to the tracks of an edit, and returns a note for each change.
pub fn rename_added_tracks(
    added: &mut [Track],
    tracks: &[Track],
    removed_names: &[String],
) -> Vec<String> {
    let mut excluded_names = removed_names.to_vec();
    excluded_names.extend(added.iter().map(|track| track.name.clone()));
    let rename_track = |track: &mut Track| {
        let name = resolve_file_name(&track.name, tracks, &excluded_names);
        let note = (name != track.name).then(|| describe_renaming(&track.name, &name));
        track.name = name;
        note
    };
    added.iter_mut().filter_map(rename_track).collect()
}

pub(super) fn describe_renaming(old_name: &str, new_name: &str) -> String {
    format!("{old_name}: saved as {new_name}, so that each track keeps its name")
}

/// Players select the first audio track. If `film` replaces that one, moves the track of its first
/// stream that `tracks` have before it.
pub(crate) fn move_default_audio(tracks: &mut [Track], film: &Metadata) {
    let is_stream =
        |track: &Track| is_embedded(track) || get_audio_names(film).contains(&track.name);
    // Only the recorded names keep the position of a stream that `--audio` replaced.
    let embedded = film.tracks.iter().filter(|track| is_embedded(track));
    let mut names = get_audio_names(film).iter().chain(embedded.map(|track| &track.name));
    let new_index = names.find_map(|name| tracks.iter().position(|track| track.name == *name));
    if let Some((old_index, new_index)) = tracks.iter().position(is_stream).zip(new_index)
        && film.find_track(&tracks[old_index].name).is_some()
    {
        tracks[old_index..=new_index].rotate_right(1);
    }
}
