//! The names `audio`, `audio:2` and so on, which a video file's audio streams take.

use std::collections::BTreeMap;

use blindcast_packaging::{language::describe_track, number_duplicate_labels};
use blindcast_title::{Metadata, Track};

pub(crate) fn is_embedded(track: &Track) -> bool {
    let suffix = track.name.strip_prefix("audio:");
    track.name == "audio" || suffix.is_some_and(|suffix| suffix.parse::<u16>().is_ok())
}

/// Returns the names that reproduce the tracks of `saved` from its video file.
pub fn get_audio_names(saved: &Metadata) -> &[String] {
    saved.origin.as_ref().map_or(&[], |origin| &origin.audio_names)
}

/// Returns the names of an export's streams by position.
fn iter_numbered_names() -> impl Iterator<Item = String> {
    std::iter::once("audio".into()).chain((2..=u16::MAX).map(|number| format!("audio:{number}")))
}

/// Returns a distinct name for each audio stream of `film`: that of the track, saved or removed, of
/// which it is a new version, or else an unused one. A track never changes its name, because
/// removals, labels and rentals refer to it. `revisions` are oldest first.
pub(crate) fn choose_audio_names<'a>(
    film: &Metadata,
    revisions: impl Iterator<Item = &'a Metadata> + Clone,
) -> Vec<String> {
    let streams: Vec<_> = film.tracks.iter().filter(|track| is_embedded(track)).collect();
    let Some(latest) = revisions.clone().last().filter(|_| !streams.is_empty()) else {
        return Vec::new();
    };
    let versions = revisions.flat_map(|saved| {
        saved.origin.iter().flat_map(|origin| &origin.removed_audio).chain(&saved.tracks)
    });
    let versions: Vec<_> = versions.filter(|track| is_embedded(track)).collect();
    let by_number: BTreeMap<_, _> =
        versions.iter().map(|track| ((track.name.len(), &track.name), *track)).collect();
    let saved: Vec<_> = by_number.into_values().collect();
    let list_unmatched = |names: &[String], language: &Option<String>| -> Vec<&Track> {
        let is_unmatched =
            |track: &&Track| track.language == *language && !names.contains(&track.name);
        saved.iter().copied().filter(is_unmatched).collect()
    };
    let mut names = vec![String::new(); streams.len()];

    // 1. The same language and title. A generated label depends on the other streams.
    let remove_title = |stream: &&Track| {
        describe_track(String::new(), stream.language.as_deref(), None, stream.kind.clone())
    };
    let mut untitled: Vec<_> = streams.iter().map(remove_title).collect();
    number_duplicate_labels(&mut untitled);
    for (index, stream) in streams.iter().enumerate() {
        let is_same = |track: &&&Track| {
            (&track.language, &track.label) == (&stream.language, &stream.label)
                && !names.contains(&track.name)
        };
        if stream.label != untitled[index].label
            && let Some(track) = versions.iter().rfind(is_same)
        {
            names[index].clone_from(&track.name);
        }
    }
    let is_first_identified = !names[0].is_empty();

    // 2. The same position, with a tag added or omitted, if neither has a match of its own language.
    let previous_names = match get_audio_names(latest) {
        names if names.len() == streams.len() => names.to_vec(),
        _ => iter_numbered_names().take(streams.len()).collect(),
    };
    for (index, stream) in streams.iter().enumerate() {
        let compare_counts = |language: &Option<String>| {
            let unnamed = streams
                .iter()
                .zip(&names)
                .filter(|(stream, name)| stream.language == *language && name.is_empty());
            unnamed.count().cmp(&list_unmatched(&names, language).len())
        };
        if let Some(track) = saved.iter().find(|track| track.name == previous_names[index])
            && names[index].is_empty()
            && !names.contains(&track.name)
            && (stream.language.is_none() || track.language.is_none())
            && compare_counts(&stream.language).is_gt()
            && compare_counts(&track.language).is_lt()
        {
            names[index].clone_from(&track.name);
        }
    }

    // 3. The same language, or no tag on both, in order.
    for (index, stream) in streams.iter().enumerate() {
        if names[index].is_empty()
            && let Some(track) = list_unmatched(&names, &stream.language).first()
        {
            names[index].clone_from(&track.name);
        }
    }

    // 4. An export has the default track, unless its tags show that it has only others.
    if let Some(default) = latest.tracks.iter().find(|track| is_embedded(track))
        && !names.contains(&default.name)
    {
        let is_compatible = |index: usize| {
            streams[index]
                .language
                .as_ref()
                .zip(default.language.as_ref())
                .is_none_or(|(new, old)| new == old)
        };
        let unnamed = (0..names.len())
            .find(|&index| names[index].is_empty() && (index == 0 || is_compatible(index)));
        if let Some(index) = unnamed.or((!is_first_identified && is_compatible(0)).then_some(0)) {
            names[index].clone_from(&default.name);
        }
    }

    let unused = iter_numbered_names().filter(|name| saved.iter().all(|track| track.name != *name));
    for (name, unused) in names.iter_mut().filter(|name| name.is_empty()).zip(unused) {
        *name = unused;
    }
    names
}

/// Players select the first audio track. If `film` replaces that one, moves the track of its first
/// stream that `tracks` have before it.
pub(crate) fn move_default_audio(tracks: &mut [Track], film: &Metadata) {
    let mut streams = film.tracks.iter().filter(|track| is_embedded(track));
    let new_index =
        streams.find_map(|stream| tracks.iter().position(|track| track.name == stream.name));
    if let Some((old_index, new_index)) = tracks.iter().position(is_embedded).zip(new_index)
        && film.find_track(&tracks[old_index].name).is_some()
    {
        tracks[old_index..=new_index].rotate_right(1);
    }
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
    use blindcast_title::{FilmOrigin, TrackKind};
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;

    /// `streams` has one word for each stream: its language or `-`, and optionally `/` and its title.
    /// With the prefix `!`, the upload removes the stream.
    fn create_film(streams: &str) -> Metadata {
        let create_track = |(number, word): (u32, &str)| {
            let name = if number == 1 { "audio".into() } else { format!("audio:{number}") };
            let kind = TrackKind::Audio { codec: String::new(), peak_bit_s: 1, channel_count: 2 };
            let mut tags = word.trim_start_matches('!').split('/');
            describe_track(name, tags.next().filter(|tag| *tag != "-"), tags.next(), kind)
        };
        let mut words = streams.split_whitespace();
        let mut tracks: Vec<_> = (1..).zip(words.clone()).map(create_track).collect();
        number_duplicate_labels(&mut tracks);
        let removed_audio =
            tracks.extract_if(.., |_| words.next().unwrap().starts_with('!')).collect();
        let origin = Some(FilmOrigin { removed_audio, ..FilmOrigin::default() });
        Metadata { tracks, origin, ..Metadata::describe_raw_file(String::new(), 0) }
    }

    /// A stream that keeps its name replaces only its own track, and stays removed if that was.
    #[test]
    fn stream_keeps_its_name_through_random_exports_and_removals() {
        for seed in 0..500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut streams = ["-", "de", "fr", "en/Mix", "en/Commentary"];
            let mut expected_names = BTreeMap::new();
            let mut revisions = vec![create_film("")];
            for _ in 0..5 {
                let mut tracks = revisions.last().unwrap().tracks.clone();
                let default_name = tracks.first().map(|track| &track.name);
                streams.shuffle(&mut rng);
                let mut export = streams.to_vec();
                // A new stream may replace an omitted track that is untagged, the default or of its language.
                export.retain(|stream| {
                    *stream == "-"
                        || (revisions.len() == 1 && stream.starts_with("en"))
                        || expected_names.get(stream).is_some_and(|name| Some(name) == default_name)
                        || rng.random()
                });
                let mut film = create_film(&export.join(" "));
                let names = choose_audio_names(&film, revisions.iter());
                for (stream, name) in export.iter().zip(&names) {
                    let expected = expected_names.entry(*stream).or_insert(name.clone());
                    assert_eq!(name, expected, "seed {seed}, stream {stream}");
                    let stream_count =
                        expected_names.values().filter(|other| *other == name).count();
                    assert_eq!(stream_count, 1, "seed {seed}, track {name}");
                }
                rename_audio_tracks(&mut film, &names);
                let mut added = film.tracks.clone();
                added.retain(|track| {
                    revisions.iter().all(|saved| saved.find_track(&track.name).is_none())
                });
                tracks.extend(added);
                move_default_audio(&mut tracks, &film);
                revisions.push(Metadata { tracks: tracks.clone(), ..film.clone() });
                tracks.retain(|_| rng.random_ratio(3, 4));
                revisions.push(Metadata { tracks, ..film });
            }
        }
    }

    #[test]
    #[should_panic(expected = "dub-only-export-replaces-untagged-mix")]
    fn export_with_only_a_dub_keeps_an_untagged_default_track() {
        let names = choose_audio_names(&create_film("fr"), [create_film("- fr")].iter());
        assert_eq!(names, ["audio:2"], "dub-only-export-replaces-untagged-mix");
    }

    #[test]
    fn stream_replaces_the_track_of_its_language() {
        for (saved, export, expected) in [
            ("", "en fr", "audio audio:2"),
            ("en fr", "", ""),
            ("en fr", "fr", "audio:2"),
            ("en fr", "fr en", "audio:2 audio"),
            ("en de fr", "en fr", "audio audio:3"),
            ("en de fr", "fr en", "audio:3 audio"),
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
            ("- en", "en en", "audio audio:2"),
            ("- en/Commentary", "en/Commentary", "audio:2"),
            ("- !en", "en", "audio"),
            ("!- en", "en", "audio:2"),
            ("en -", "-", "audio"),
            ("en !fr", "fr en", "audio:2 audio"),
            ("- !fr", "fr en", "audio:2 audio"),
            ("!en fr", "de fr", "audio:3 audio:2"),
            ("fr en en", "en en", "audio:2 audio:3"),
        ] {
            let names = choose_audio_names(&create_film(export), [create_film(saved)].iter());
            assert_eq!(names.join(" "), expected, "saved {saved:?}, export {export:?}");
        }
    }
}
