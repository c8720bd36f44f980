//! The names `audio`, `audio:2` and so on, which a video file's audio streams take.

use std::collections::BTreeMap;

use blindcast_title::{Metadata, Track};

fn is_embedded(track: &Track) -> bool {
    let suffix = track.name.strip_prefix("audio:");
    track.name == "audio" || suffix.is_some_and(|suffix| suffix.parse::<u16>().is_ok())
}

/// Returns the names that reproduce the tracks of `saved` from its video file.
pub fn get_audio_names(saved: &Metadata) -> &[String] {
    saved.origin.as_ref().map_or(&[], |origin| &origin.audio_names)
}

/// Returns a name for each audio stream of `film`, so that it replaces the saved track of its own
/// language, and none of a language that `film` lacks. `revisions` are oldest first.
pub(crate) fn choose_audio_names<'a>(
    film: &Metadata,
    revisions: impl Iterator<Item = &'a Metadata>,
) -> Vec<String> {
    let saved = revisions.flat_map(|saved| {
        saved.origin.iter().flat_map(|origin| &origin.removed_audio).chain(&saved.tracks)
    });
    let saved = saved.filter(|track| is_embedded(track));
    let saved: BTreeMap<_, _> = saved.map(|track| (&*track.name, track)).collect();
    let streams: Vec<_> = film.tracks.iter().filter(|track| is_embedded(track)).collect();
    let Some(first) = streams.first() else { return Vec::new() };
    let has_same_language = |stream: &Track, saved: &Track| {
        saved.language.is_some() && stream.language == saved.language
    };
    let is_in_film = |saved: &Track| streams.iter().any(|stream| stream.language == saved.language);
    let mut names = vec![String::new(); streams.len()];
    // The default stream is the default track, unless the export has only other tracks' languages.
    if saved.get("audio").is_some_and(|saved| is_in_film(saved))
        || !saved.values().any(|saved| has_same_language(first, saved))
    {
        names[0].clone_from(&first.name);
    }
    let is_new_default = !names[0].is_empty()
        && saved.get("audio").is_some_and(|saved| !has_same_language(first, saved));
    // From the most to the least specific.
    let list_criteria = |stream: &Track, saved: &Track| {
        let is_compatible = stream.language.is_none() || saved.language.is_none();
        [
            has_same_language(stream, saved) && stream.label == saved.label,
            has_same_language(stream, saved) && stream.name == saved.name,
            has_same_language(stream, saved),
            is_compatible && stream.name == saved.name,
            // The default stream has left this track.
            is_new_default && has_same_language(first, saved),
        ]
    };
    for rank in 0..list_criteria(first, first).len() {
        for (index, stream) in streams.iter().enumerate() {
            let mut candidates = saved.values().filter(|saved| !names.contains(&saved.name));
            if names[index].is_empty()
                && let Some(saved) = candidates.find(|saved| list_criteria(stream, saved)[rank])
            {
                names[index].clone_from(&saved.name);
            }
        }
    }
    let numbered = (2..=u16::MAX).map(|number| format!("audio:{number}"));
    let unused = numbered.filter(|name| !saved.contains_key(&**name));
    for (name, unused) in names.iter_mut().filter(|name| name.is_empty()).zip(unused) {
        *name = unused;
    }
    names
}

/// Gives `names` to the audio streams of `film`, and returns a note for each change.
pub fn rename_audio_tracks(film: &mut Metadata, names: &[String]) -> Vec<String> {
    let mut notes = Vec::new();
    let tracks = film.tracks.iter_mut().filter(|track| is_embedded(track));
    for (track, name) in tracks.zip(names).filter(|(track, name)| track.name != **name) {
        notes.push(format!(
            "{}: saved as {name}, so that each language keeps its track",
            track.name
        ));
        track.name.clone_from(name);
    }
    if !notes.is_empty() {
        film.origin.get_or_insert_default().audio_names = names.to_vec();
    }
    notes
}

#[cfg(test)]
mod tests {
    use blindcast_packaging::{language::describe_track, number_duplicate_labels};
    use blindcast_title::TrackKind;

    use super::*;

    /// `languages` has one word for each stream, which is `-` for one without a tag.
    fn create_film(languages: &str) -> Metadata {
        let create_track = |(number, language)| {
            let name = if number == 1 { "audio".into() } else { format!("audio:{number}") };
            let kind = TrackKind::Audio { codec: String::new(), peak_bit_s: 1, channel_count: 2 };
            describe_track(name, Some(language).filter(|tag| *tag != "-"), None, kind)
        };
        let mut tracks: Vec<_> =
            (1..).zip(languages.split_whitespace()).map(create_track).collect();
        number_duplicate_labels(&mut tracks);
        Metadata { tracks, ..Metadata::describe_raw_file(String::new(), 0) }
    }

    #[test]
    fn stream_replaces_the_track_of_its_language() {
        for (saved, export, expected) in [
            ("", "en fr", "audio audio:2"),
            ("en fr", "", ""),
            ("en fr", "fr", "audio:2"),
            ("- fr", "fr", "audio:2"),
            ("en fr", "fr en", "audio audio:2"),
            ("en de fr", "en fr", "audio audio:3"),
            ("en de fr", "fr en", "audio audio:3"),
            ("en de fr", "de fr", "audio:2 audio:3"),
            ("en fr", "en de fr", "audio audio:3 audio:2"),
            ("en de", "en fr", "audio audio:3"),
            ("en en", "en fr", "audio audio:3"),
            ("en en", "en en", "audio audio:2"),
            ("en fr", "- -", "audio audio:2"),
            ("- -", "en fr", "audio audio:2"),
            ("en -", "- -", "audio audio:2"),
            ("en - -", "- - -", "audio audio:2 audio:3"),
            ("en", "fr", "audio"),
        ] {
            let names = choose_audio_names(&create_film(export), [create_film(saved)].iter());
            assert_eq!(names.join(" "), expected, "saved {saved:?}, export {export:?}");
        }
    }
}
