//! The names `audio`, `audio:2` and so on, which a video file's audio streams take.

use std::collections::BTreeMap;

use anyhow::ensure;
use blindcast_packaging::{
    language::{
        AUDIO_DESCRIPTION_TITLE, convert_to_container_code, create_label, describe_track,
        is_duplicate_label,
    },
    number_duplicate_labels,
};
use blindcast_title::{Metadata, Track};

use crate::history::is_removed_without_stream;

pub(crate) fn is_embedded(track: &Track) -> bool {
    let suffix = track.name.strip_prefix("audio:");
    track.name == "audio" || suffix.is_some_and(|suffix| suffix.parse::<u16>().is_ok())
}

/// Ignores the number that distinguishes equal labels.
fn has_title(track: &Track, title: Option<&str>) -> bool {
    is_duplicate_label(&track.label, &create_label(track.language.as_deref(), title, "Audio"))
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
/// removals, labels and rentals refer to it. `revisions` are oldest first. `has_same_content` compares
/// a stream with a saved track. Fails if neither tags nor content identify a stream.
/// `named_tracks` are those that the command adds or removes.
pub(crate) fn choose_audio_names<'a>(
    film: &Metadata,
    revisions: impl Iterator<Item = &'a Metadata> + Clone,
    named_tracks: &[String],
    has_same_content: impl Fn(&Track, &Track) -> bool,
) -> anyhow::Result<Vec<String>> {
    let streams: Vec<_> = film.tracks.iter().filter(|track| is_embedded(track)).collect();
    let Some(latest) = revisions.clone().last().filter(|_| !streams.is_empty()) else {
        return Ok(Vec::new());
    };
    let is_stream = |track: &Track| {
        is_embedded(track)
            || revisions.clone().any(|saved| get_audio_names(saved).contains(&track.name))
    };
    let versions = revisions.clone().flat_map(|saved| {
        saved.origin.iter().flat_map(|origin| &origin.removed_streams).chain(&saved.tracks)
    });
    let versions: Vec<_> = versions.filter(|track| is_stream(track)).collect();
    let by_number: BTreeMap<_, _> =
        versions.iter().map(|track| ((track.name.len(), &track.name), *track)).collect();
    let saved: Vec<_> = by_number.into_values().collect();
    let list_unmatched = |names: &[String], language: &Option<String>| -> Vec<&Track> {
        let is_unmatched =
            |track: &&Track| track.language == *language && !names.contains(&track.name);
        saved.iter().copied().filter(is_unmatched).collect()
    };
    let count_unnamed = |names: &[String], language: &Option<String>| {
        let pairs = streams.iter().zip(names);
        pairs.filter(|(stream, name)| stream.language == *language && name.is_empty()).count()
    };
    let mut names = vec![String::new(); streams.len()];

    // 1. The same language and title. A generated label depends on the other streams.
    let is_description = |track: &Track| has_title(track, Some(AUDIO_DESCRIPTION_TITLE));
    let remove_title = |stream: &&Track| {
        let title = is_description(stream).then_some(AUDIO_DESCRIPTION_TITLE);
        describe_track(String::new(), stream.language.as_deref(), title, stream.kind.clone())
    };
    let mut untitled: Vec<_> = streams.iter().map(remove_title).collect();
    number_duplicate_labels(&mut untitled);
    let is_titled = |index: usize| {
        streams[index].label != untitled[index].label || is_description(streams[index])
    };
    // The labels of streams with one title are numbered by position, and a flag can move to another
    // untitled stream, so their content comes first.
    for (index, stream) in streams.iter().enumerate() {
        let mut tracks = saved.clone();
        tracks.retain(|track| {
            track.language == stream.language
                && (is_duplicate_label(&track.label, &stream.label)
                    || (is_description(stream) && has_title(track, None)))
        });
        let is_same =
            |track: &&&Track| !names.contains(&track.name) && has_same_content(stream, track);
        if is_titled(index)
            && tracks.len() > 1
            && let Some(track) = tracks.iter().find(is_same)
        {
            names[index].clone_from(&track.name);
        }
    }
    for (index, stream) in streams.iter().enumerate() {
        let is_same = |track: &&&Track| {
            (&track.language, &track.label) == (&stream.language, &stream.label)
                && !names.contains(&track.name)
        };
        if is_titled(index)
            && names[index].is_empty()
            && let Some(track) = versions.iter().rfind(is_same)
        {
            names[index].clone_from(&track.name);
        }
    }
    let mut is_identified: Vec<_> = names.iter().map(|name| !name.is_empty()).collect();

    // 2. The same position, with a tag added or omitted, if neither has a match of its own language.
    let previous_names = match get_audio_names(latest) {
        names if names.len() == streams.len() => names.to_vec(),
        _ => iter_numbered_names().take(streams.len()).collect(),
    };
    for (index, stream) in streams.iter().enumerate() {
        let compare_counts = |language: &Option<String>| {
            count_unnamed(&names, language).cmp(&list_unmatched(&names, language).len())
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

    // 3. The same language, or no tag on both: by content, and then in order. An export may omit
    // the streams that were removed from the title.
    for (index, stream) in streams.iter().enumerate() {
        let tracks = list_unmatched(&names, &stream.language);
        if names[index].is_empty()
            && count_unnamed(&names, &stream.language) != tracks.len()
            && let Some(track) = tracks.iter().find(|track| has_same_content(stream, track))
        {
            is_identified[index] = true;
            names[index].clone_from(&track.name);
        }
    }
    for (index, stream) in streams.iter().enumerate() {
        let mut tracks = list_unmatched(&names, &stream.language);
        tracks.retain(|track| {
            (has_title(stream, None) || has_title(track, None))
                || is_duplicate_label(&track.label, &stream.label)
                || !is_removed_without_stream(revisions.clone(), &track.name)
                || has_same_content(stream, track)
        });
        let mut live = tracks.clone();
        live.retain(|track| latest.find_track(&track.name).is_some());
        let has_surplus = count_unnamed(&names, &stream.language) > live.len();
        if names[index].is_empty()
            && let Some(track) = if has_surplus { tracks.first() } else { live.first() }
        {
            names[index].clone_from(&track.name);
        }
    }

    // 4. An export has the default track, unless its tags show that it has only others.
    if let Some(default) = latest.tracks.iter().find(|track| is_stream(track))
        && !names.contains(&default.name)
    {
        let is_compatible = |index: usize| {
            streams[index]
                .language
                .as_ref()
                .zip(default.language.as_ref())
                .is_none_or(|(new, old)| new == old)
        };
        // The name of a track from `--audio` fits no other language.
        let unnamed = (0..names.len()).find(|&index| {
            names[index].is_empty()
                && ((index == 0 && is_embedded(default)) || is_compatible(index))
        });
        if let Some(index) = unnamed.or((!is_identified[0] && is_compatible(0)).then_some(0)) {
            names[index].clone_from(&default.name);
        }
    }

    // 5. A stream whose tag seems changed may instead be an unmatched track that has this tag.
    let dubs = latest.tracks.iter().filter(|track| track.is_audio() && !is_stream(track));
    for (index, stream) in streams.iter().enumerate().filter(|(index, _)| !is_identified[*index]) {
        let is_retagged =
            |track: &&Track| track.name == names[index] && track.language != stream.language;
        let Some(replaced) = latest.tracks.iter().find(is_retagged) else { continue };
        let mut candidates = list_unmatched(&names, &stream.language);
        let has_new_stream = (streams.iter().zip(&names))
            .any(|(other, name)| other.language == stream.language && name.is_empty());
        candidates
            .extend(dubs.clone().filter(|dub| dub.language == stream.language && !has_new_stream));
        let Some(first) = candidates.first() else { continue };
        let are_tagged = stream.language.is_some() && replaced.language.is_some();
        let same = candidates.iter().find(|track| has_same_content(stream, track));
        if same.is_none() && has_same_content(stream, replaced) {
            continue;
        }
        ensure!(
            same.is_some() || are_tagged,
            "audio stream {number} may be a new version of track {name} or of track {other}. To \
             replace {name}, give the stream that track's language tag, as with `ffmpeg -i FILE \
             -map 0 -dn -c copy -metadata:s:a:{index} language={tag} OUTPUT`. Otherwise, export the \
             streams of both tracks",
            number = index + 1,
            name = replaced.name,
            other = first.name,
            tag = convert_to_container_code(replaced.language.as_deref()),
        );
        let embedded = same.filter(|track| is_stream(track));
        names[index] = embedded.map(|track| track.name.clone()).unwrap_or_default();
    }

    // 6. A track from `--audio`, if no stream has had its language and the command does not name it.
    for (index, stream) in streams.iter().enumerate() {
        if let Some(dub) = dubs.clone().find(|dub| dub.language == stream.language)
            && names[index].is_empty()
            && !names.contains(&dub.name)
            && !named_tracks.contains(&dub.name)
            && saved.iter().all(|track| track.language != stream.language)
            && streams.iter().filter(|other| other.language == stream.language).count() == 1
        {
            names[index].clone_from(&dub.name);
        }
    }

    let unused = iter_numbered_names().filter(|name| saved.iter().all(|track| track.name != *name));
    for (name, unused) in names.iter_mut().filter(|name| name.is_empty()).zip(unused) {
        *name = unused;
    }
    Ok(names)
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
    use crate::history::remove_unread_titles;

    /// `streams` has one word for each stream: its language or `-`, and optionally `/` and its title.
    /// With the prefix `!`, the upload removes the stream. With `+`, it is from `--audio`.
    /// The title `~` is that of an untitled audio description.
    fn create_film(streams: &str) -> Metadata {
        let create_track = |(number, word): (u32, &str)| {
            let name = match word.strip_prefix('+') {
                Some(language) => format!("audio:{language}"),
                None if number == 1 => "audio".into(),
                None => format!("audio:{number}"),
            };
            let kind = TrackKind::Audio { codec: String::new(), peak_bit_s: 1, channel_count: 2 };
            let mut tags = word.trim_start_matches(['!', '+']).split('/');
            let language = tags.next().filter(|tag| *tag != "-");
            let title =
                tags.next().map(|title| if title == "~" { AUDIO_DESCRIPTION_TITLE } else { title });
            describe_track(name, language, title, kind)
        };
        let mut words = streams.split_whitespace();
        let mut tracks: Vec<_> = (1..).zip(words.clone()).map(create_track).collect();
        number_duplicate_labels(&mut tracks);
        let removed_streams =
            tracks.extract_if(.., |_| words.next().unwrap().starts_with('!')).collect();
        let origin = Some(FilmOrigin { removed_streams, ..FilmOrigin::default() });
        Metadata { tracks, origin, ..Metadata::describe_raw_file(String::new(), 0) }
    }

    #[test]
    fn title_that_an_earlier_packaging_version_did_not_read_is_ignored() {
        for (packaging_version, saved, export, expected) in [
            (2, "en en", "en/Stereo en", "audio audio:2"),
            (2, "en !en", "en/Stereo en", "audio audio:2"),
            (2, "en en", "en/Stereo en en", "audio audio:2 audio:3"),
            (2, "en/Mix en/Commentary", "en/Commentary en/Mix", "audio:2 audio"),
            (3, "en en", "en/Commentary en", "audio:2 audio"),
        ] {
            let revisions = [Metadata { packaging_version, ..create_film(saved) }];
            let mut film = create_film(export);
            remove_unread_titles(&mut film.tracks, revisions.iter());
            let names = choose_audio_names(&film, revisions.iter(), &[], |_, _| false).unwrap();
            assert_eq!(names.join(" "), expected, "{saved:?}, {export:?}");
        }
    }

    /// A stream that keeps its name replaces only its own track, and stays removed if that was.
    #[test]
    fn stream_keeps_its_name_through_random_exports_and_removals() {
        for seed in 0..2000 {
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
                let is_subset = revisions.len() > 1 && seed >= 500 && rng.random();
                if is_subset {
                    export.retain(|stream| expected_names.contains_key(stream) && rng.random());
                }
                let mut film = create_film(&export.join(" "));
                let is_unchanged = is_subset && rng.random();
                let has_same_content = |stream: &Track, track: &Track| {
                    let index = usize::from(film.find_track(&stream.name).unwrap().0);
                    is_unchanged && expected_names[export[index]] == track.name
                };
                let Ok(names) = choose_audio_names(&film, revisions.iter(), &[], has_same_content)
                else {
                    assert!(is_subset && !is_unchanged, "seed {seed}: {export:?} is refused");
                    continue;
                };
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
    fn export_with_only_a_dub_keeps_an_untagged_default_track() {
        for (saved, export, same_track, expected) in [
            ("- fr", "fr", "audio:2", Some("audio:2")),
            ("- fr", "fr", "audio", Some("audio")),
            ("- fr", "fr", "", None),
            ("- fr", "-", "", Some("audio")),
            ("- fr de", "fr de", "", None),
            ("- !en", "en", "audio", Some("audio")),
            ("- !en", "en", "", None),
            ("en -", "-", "audio", Some("audio")),
            ("en -", "-", "", None),
            ("- +fr", "fr", "", None),
            ("- +fr", "fr", "audio:fr", Some("audio:fr")),
            ("- +fr", "fr fr", "", Some("audio audio:2")),
            ("en +fr", "fr", "", Some("audio:fr")),
            ("en en", "en", "audio:2", Some("audio:2")),
            ("en/Stereo en/Stereo", "en/Stereo", "audio:2", Some("audio:2")),
            ("en/Stereo en/Stereo", "en/Stereo", "", Some("audio")),
            ("en/Stereo en/Stereo", "en/Stereo en/Stereo", "audio:2", Some("audio:2 audio")),
            ("en/Mix en/Commentary", "en/Mix", "audio:2", Some("audio")),
            ("en en/~", "en/~", "", Some("audio:2")),
            ("en en/~", "en/~ en", "", Some("audio:2 audio")),
            ("en en/~", "en en", "", Some("audio audio:2")),
            ("en en", "en/~ en", "", Some("audio audio:2")),
            ("en/~ en", "en en/~", "audio:2", Some("audio audio:2")),
            ("en !fr fr", "en fr", "audio:2", Some("audio audio:2")),
        ] {
            let (film, revisions) = (create_film(export), [create_film(saved)]);
            let names = choose_audio_names(&film, revisions.iter(), &[], |_, track| {
                track.name == same_track
            });
            let actual = names.ok().map(|names| names.join(" "));
            assert_eq!(actual.as_deref(), expected, "{saved:?}, {export:?}, {same_track:?}");
        }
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
            ("!- en", "en", "audio:2"),
            ("en !fr", "fr en", "audio:2 audio"),
            ("- !fr", "fr en", "audio:2 audio"),
            ("!en fr", "de fr", "audio:3 audio:2"),
            ("fr en en", "en en", "audio:2 audio:3"),
            ("en !fr fr", "en fr", "audio audio:3"),
            ("en !fr fr", "en fr fr", "audio audio:2 audio:3"),
            ("!- - -", "- -", "audio:2 audio:3"),
            ("en +fr", "en fr", "audio audio:fr"),
            ("en +en", "en en", "audio audio:2"),
        ] {
            let names = choose_audio_names(
                &create_film(export),
                [create_film(saved)].iter(),
                &[],
                |_, _| false,
            )
            .unwrap();
            assert_eq!(names.join(" "), expected, "saved {saved:?}, export {export:?}");
        }
    }
}
