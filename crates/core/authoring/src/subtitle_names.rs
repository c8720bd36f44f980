//! Which saved subtitle track a video file's stream, or an added file, replaces.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_packaging::language::{
    HEARING_IMPAIRED_TITLE, convert_to_bcp47, create_label, is_duplicate_label,
};
use blindcast_title::{Metadata, Track};

use crate::history::{FilmChanges, is_removed_without_stream};

/// Returns the language tag in a subtitle track's name, and the rest, such as `2` or `forced`.
fn split_name(name: &str) -> (&str, &str) {
    let name = name.strip_prefix("subtitle:").unwrap_or(name);
    name.split_once(':').unwrap_or((name, ""))
}

fn is_forced(name: &str) -> bool {
    split_name(name).1.starts_with("forced")
}

/// A file that replaces an untagged stream has the language `und`.
fn has_same_language(first: &Track, second: &Track) -> bool {
    first.language.as_deref().unwrap_or("und") == second.language.as_deref().unwrap_or("und")
}

/// Returns whether the label of `track` is generated from its language.
fn is_untitled(track: &Track) -> bool {
    has_title(track, None)
}

/// Returns whether the label of `track` is generated from its language and its flags.
fn is_untitled_or_hearing_impaired(track: &Track) -> bool {
    is_untitled(track) || is_hearing_impaired(track)
}

fn is_hearing_impaired(track: &Track) -> bool {
    has_title(track, Some(HEARING_IMPAIRED_TITLE))
}

/// Ignores the number that distinguishes equal labels.
fn has_title(track: &Track, title: Option<&str>) -> bool {
    let label = create_label(track.language.as_deref(), title, "Subtitles");
    let suffix = track.label.strip_prefix(&label);
    suffix.is_some_and(|suffix| suffix.trim().bytes().all(|byte| byte.is_ascii_digit()))
}

/// Returns the name that the added file `name` takes among `tracks`. One language has up to three
/// codes, so `subtitle:fr` replaces an untitled `subtitle:fra`, unless that is in `excluded_names`.
pub fn resolve_file_name(name: &str, tracks: &[Track], excluded_names: &[String]) -> String {
    let language = name.strip_prefix("subtitle:").map(convert_to_bcp47);
    let is_equivalent = |track: &&Track| {
        (track.is_subtitle() && language.is_some() && track.language == language)
            && (split_name(&track.name).1.is_empty() && is_untitled(track))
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

/// Returns the labels that identify a complete track in the language of `name`, other than `name`.
pub(crate) fn list_other_labels<'a>(
    versions: impl Iterator<Item = &'a Track> + Clone,
    name: &str,
) -> BTreeSet<String> {
    let get_language = |name: &str| convert_to_bcp47(split_name(name).0);
    let is_other = |track: &&Track| {
        (track.is_subtitle() && !is_forced(&track.name) && !is_untitled(track))
            && get_language(&track.name) == get_language(name)
            && !versions.clone().any(|own| own.name == name && own.label == track.label)
    };
    versions.clone().filter(is_other).map(|track| track.label.clone()).collect()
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

fn describe_renaming(old_name: &str, new_name: &str) -> String {
    format!("{old_name}: saved as {new_name}, so that each subtitle track keeps its name")
}

/// Applies `names` to the tracks of `film`, and returns a note for each change.
pub fn rename_subtitle_tracks(
    film: &mut Metadata,
    names: &BTreeMap<String, String>,
) -> Vec<String> {
    let rename_track = |track: &mut Track| {
        let (old_name, new_name) = names.get_key_value(&track.name)?;
        track.name.clone_from(new_name);
        Some(describe_renaming(old_name, new_name))
    };
    film.tracks.iter_mut().filter_map(rename_track).collect()
}

/// The evidence that a stream is a new version of a track of its language, strongest first.
#[derive(Clone, Copy)]
enum MatchRule {
    SameFile,
    /// Several streams can have one title, and their labels are then numbered by position.
    TitleAndContent,
    /// Only a hearing-impaired flag gives either a title, and no other stream or track has their cues.
    FlagAndContent,
    Title,
    Content,
    /// The untitled streams are as many as such tracks, so only a hearing-impaired flag has changed.
    ChangedFlag,
    /// Both are untitled.
    Order,
    /// The streams are at least as many as the tracks, so a title has changed.
    Count,
    /// The track is from a file whose code for the language has another length.
    File,
    /// Before packaging version 3, no name showed that a track is forced, but those were last.
    UnmarkedForced,
}

/// Returns the new name of each subtitle stream or file of `film` whose name changes. Packaging
/// names a stream by its position and its container's language code, which exports do not keep.
/// `revisions` are oldest first, and `is_same_file` says whether the last is from this video file.
pub(crate) fn choose_subtitle_names(
    film: &Metadata,
    changes: &FilmChanges,
    revisions: &[&Metadata],
    is_same_file: bool,
    has_same_content: impl Fn(&Track, &Track) -> bool,
) -> BTreeMap<String, String> {
    let latest_tracks = revisions.last().map_or(&[][..], |latest| &latest.tracks);
    let is_live = |track: &Track| latest_tracks.iter().any(|live| live.name == track.name);
    let (mut files, mut streams): (Vec<_>, Vec<_>) =
        (film.tracks.iter().filter(|track| track.is_subtitle()).cloned())
            .partition(|track| changes.named_tracks.contains(&track.name));
    let file_names: Vec<_> = files.iter().map(|file| file.name.clone()).collect();
    rename_added_tracks(&mut files, latest_tracks, &changes.removed_tracks);
    let is_file = |track: &Track| files.iter().any(|file| file.name == track.name);

    let origins = revisions.iter().filter_map(|saved| saved.origin.as_ref());
    let versions = revisions.iter().flat_map(|saved| {
        saved.origin.iter().flat_map(|origin| &origin.removed_streams).chain(&saved.tracks)
    });
    let versions: Vec<_> = versions.filter(|track| track.is_subtitle()).chain(&files).collect();
    let get_position = |track: &Track| {
        let suffix = split_name(&track.name).1;
        (suffix.len(), suffix.to_owned(), track.name.clone())
    };
    let saved = BTreeMap::from_iter(versions.iter().map(|track| (get_position(track), *track)));
    streams.sort_by_key(get_position);
    let has_version = |track: &Track, predicate: &dyn Fn(&Track) -> bool| {
        versions.iter().any(|version| version.name == track.name && predicate(version))
    };
    // The packaged name of the track's latest stream, if that was another than the track's.
    let find_stream_name = |track: &Track| {
        let latest_name = origins.clone().rev().find_map(|origin| {
            let renaming = origin.subtitle_names.iter().rfind(|(_, name)| **name == track.name);
            let has_own_name = origin.subtitle_streams.contains(&track.name)
                && !origin.overridden_tracks.contains(&track.name);
            (renaming.is_some() || has_own_name)
                .then(|| renaming.map(|(stream_name, _)| stream_name))
        });
        latest_name.flatten()
    };

    let mut names = BTreeMap::<String, String>::new();
    for rule in [
        MatchRule::SameFile,
        MatchRule::TitleAndContent,
        MatchRule::FlagAndContent,
        MatchRule::Title,
        MatchRule::Content,
        MatchRule::ChangedFlag,
        MatchRule::Order,
        MatchRule::Count,
        MatchRule::File,
        MatchRule::UnmarkedForced,
    ] {
        for stream in &streams {
            if names.contains_key(&stream.name) {
                continue;
            }
            let (tag, suffix) = split_name(&stream.name);
            let siblings = streams.iter().filter(|other| other.language == stream.language);
            let unnamed = siblings.clone().filter(|other| !names.contains_key(&other.name));
            let unnamed_count = (unnamed.clone())
                .filter(|other| is_forced(&other.name) == is_forced(&stream.name))
                .count();
            let is_same_kind = |track: &Track| {
                let name = find_stream_name(track).unwrap_or(&track.name);
                (is_forced(name), split_name(name).0.len()) == (is_forced(&stream.name), tag.len())
                    && (suffix.is_empty() || !is_file(track))
            };
            let may_be_forced = |track: &Track| {
                revisions.iter().any(|saved| {
                    saved.packaging_version < 3 && saved.find_track(&track.name).is_some()
                })
            };
            let are_untitled =
                |track: &Track| is_untitled(stream) && has_version(track, &is_untitled);
            // Without a title, a stream has the label of a track that is titled with its language.
            let may_have_lost_flag = !changes.untitled_subtitles.contains(&stream.name)
                && siblings.clone().all(|other| !is_forced(&other.name))
                && versions
                    .iter()
                    .any(|track| is_forced(&track.name) && track.label == stream.label);
            let has_same_flag = |track: &Track| {
                let name = find_stream_name(track).unwrap_or(&track.name);
                let is_other_stream =
                    |other: &Track| other.name != stream.name && has_same_content(other, track);
                is_forced(&track.name) == is_forced(&stream.name)
                    || ((is_forced(name) == is_forced(&stream.name) || may_be_forced(track))
                        && !unnamed.clone().any(is_other_stream))
            };
            let is_match = |track: &Track| match rule {
                MatchRule::SameFile => {
                    let origin = revisions.last().and_then(|latest| latest.origin.as_ref());
                    let name = origin.and_then(|origin| origin.subtitle_names.get(&stream.name));
                    is_same_file && track.name == *name.unwrap_or(&stream.name)
                }
                MatchRule::TitleAndContent => {
                    !is_untitled(stream)
                        && has_version(track, &|version| {
                            is_duplicate_label(&version.label, &stream.label)
                        })
                        && has_same_flag(track)
                        && has_same_content(stream, track)
                }
                MatchRule::FlagAndContent => {
                    let mut sources =
                        unnamed.clone().filter(|other| has_same_content(other, track));
                    (is_hearing_impaired(stream) || has_version(track, &is_hearing_impaired))
                        && is_untitled_or_hearing_impaired(stream)
                        && has_version(track, &is_untitled_or_hearing_impaired)
                        && sources.next().is_some_and(|source| source.name == stream.name)
                        && sources.next().is_none()
                        && (saved.values().filter(|other| has_same_language(other, stream))).all(
                            |other| other.name == track.name || !has_same_content(stream, other),
                        )
                }
                MatchRule::Title => {
                    let has_flag_moved = (is_hearing_impaired(stream)
                        && track.label != stream.label)
                        && saved.values().any(|other| other.label == stream.label);
                    (!is_untitled(stream) && !has_flag_moved)
                        && has_version(track, &|version| version.label == stream.label)
                        && has_same_flag(track)
                }
                MatchRule::Content => has_same_content(stream, track),
                MatchRule::ChangedFlag => {
                    (is_same_kind(track) && is_untitled_or_hearing_impaired(stream))
                        && has_version(track, &is_untitled_or_hearing_impaired)
                }
                MatchRule::Order => is_same_kind(track) && are_untitled(track),
                MatchRule::Count => {
                    let is_new_stream = (!is_untitled(stream) && !is_untitled(track))
                        && is_removed_without_stream(revisions.iter().copied(), &track.name);
                    is_same_kind(track) && !may_have_lost_flag && !is_new_stream
                }
                MatchRule::File => {
                    (suffix.is_empty() && split_name(&track.name).1.is_empty())
                        && (is_file(track) || (is_live(track) && !is_same_file))
                        && are_untitled(track)
                        && !changes.removed_tracks.contains(&stream.name)
                        && !changes.removed_tracks.contains(&track.name)
                }
                MatchRule::UnmarkedForced => {
                    let (track_tag, track_suffix) = split_name(&track.name);
                    (is_forced(&stream.name) && may_be_forced(track) && !is_file(track))
                        && track_tag.len() == tag.len()
                        && (is_same_file || track_suffix == siblings.clone().count().to_string())
                }
            };
            let candidates: Vec<_> = (saved.values().copied())
                .filter(|track| has_same_language(track, stream))
                .filter(|track| names.values().all(|name| *name != track.name) && is_match(track))
                .collect();
            let live: Vec<_> = candidates.iter().copied().filter(|track| is_live(track)).collect();
            // The forced streams account for as many unmarked tracks.
            let forced_count = (unnamed.count() - unnamed_count)
                .min(live.iter().filter(|track| may_be_forced(track)).count());
            let track = match rule {
                MatchRule::Count | MatchRule::ChangedFlag
                    if unnamed_count + forced_count < live.len() =>
                {
                    None
                }
                MatchRule::ChangedFlag if unnamed_count > live.len() => None,
                // An export may omit the streams that were removed from the title.
                _ if unnamed_count <= live.len() => live.first(),
                _ => candidates.first(),
            };
            names.extend(track.map(|track| (stream.name.clone(), track.name.clone())));
        }
    }

    for stream in &streams {
        let (tag, infix) =
            (split_name(&stream.name).0, is_forced(&stream.name).then_some(":forced"));
        let numbered =
            (2..).map(|number| format!("subtitle:{tag}{}:{number}", infix.unwrap_or("")));
        // The number 1 only distinguishes a stream from a file while they are packaged.
        let own_name = (!stream.name.ends_with(":1")).then(|| stream.name.clone());
        let unused = own_name.into_iter().chain(numbered).find(|name| {
            versions.iter().map(|track| &track.name).chain(names.values()).all(|used| used != name)
        });
        names.entry(stream.name.clone()).or_insert(unused.expect("the numbers are unbounded"));
    }
    names.extend(file_names.into_iter().zip(files.iter().map(|file| file.name.clone())));
    names.retain(|old_name, new_name| old_name != new_name);
    names
}

#[cfg(test)]
mod tests {
    use blindcast_packaging::{language::describe_track, number_duplicate_labels};
    use blindcast_title::TrackKind;

    use super::*;
    use crate::history::FilmFile;

    /// `words` has each track's name without `subtitle:`, and optionally `/` and its title.
    /// The title `~` is that of an untitled hearing-impaired stream.
    fn create_film<'a>(words: impl Iterator<Item = &'a str>, packaging_version: u32) -> Metadata {
        let create_track = |word: &str| {
            let mut parts = word.trim_start_matches(['!', '+']).split('/');
            let name = format!("subtitle:{}", parts.next().unwrap());
            describe_track(
                name.clone(),
                Some(split_name(&name).0),
                parts.next().map(|title| if title == "~" { HEARING_IMPAIRED_TITLE } else { title }),
                TrackKind::Subtitle,
            )
        };
        let mut tracks: Vec<_> = words.map(create_track).collect();
        number_duplicate_labels(&mut tracks);
        Metadata { tracks, packaging_version, ..Metadata::describe_raw_file(String::new(), 0) }
    }

    /// An edit removed the saved tracks with the prefix `!`. Those with `+` are from `--subtitle`.
    #[test]
    fn stream_or_file_replaces_only_its_own_track() {
        for (version, saved, export, expected) in [
            (3, "", "eng eng:2 eng:forced", "eng eng:2 eng:forced"),
            (3, "eng", "eng:forced", "eng:forced"),
            (3, "eng:forced", "eng", "eng"),
            (3, "eng:forced/A", "eng/A", "eng"),
            (3, "eng:forced/A", "eng/A eng:forced/A", "eng eng:forced"),
            (3, "eng eng:forced/A", "eng/A", "eng:2"),
            (3, "eng eng:forced/A", "eng/A eng:forced/A", "eng eng:forced"),
            (3, "eng/A eng:forced/English", "eng", "eng"),
            (3, "eng/A eng:forced/English", "eng/B", "eng"),
            (3, "eng/A eng:forced/English", "eng/English", "eng:2"),
            (3, "eng eng:2/~", "eng/~", "eng:2"),
            (3, "eng/~ eng:2", "eng", "eng:2"),
            (3, "eng/~ eng:2", "eng eng:2/~", "eng:2 eng"),
            (3, "eng/~ eng:2", "eng eng:2", "eng eng:2"),
            (3, "eng eng:2/~", "eng eng:2", "eng eng:2"),
            (3, "eng eng:2", "eng/~ eng:2", "eng eng:2"),
            (3, "eng eng:2 eng:3/A", "eng/A eng:2/~ eng:3", "eng:3 eng eng:2"),
            (2, "eng eng:2", "eng/~ eng:2", "eng eng:2"),
            (2, "eng eng:2", "eng eng:2/~", "eng eng:2"),
            (2, "eng eng:2 eng:3", "eng/~ eng:2 eng:forced", "eng eng:2 eng:3"),
            (3, "eng", "eng/~ eng:2", "eng:2 eng"),
            (3, "eng/~", "eng", "eng"),
            (3, "", "+en eng/~", "en eng"),
            (3, "en", "eng/~", "eng"),
            (3, "en eng/~", "+en eng", "en eng"),
            (3, "fra fra:2 fra:forced", "fre fre:2 fre:forced", "fra fra:2 fra:forced"),
            (3, "eng/A eng:2/B", "eng/B", "eng:2"),
            (3, "eng/A !eng:2/B", "eng/B eng:2/A", "eng:2 eng"),
            (3, "eng/A eng:2/B", "eng/C", "eng:3"),
            (3, "eng/A eng:2/B", "eng/C eng:2/A", "eng:2 eng"),
            (3, "eng", "eng/B eng:2", "eng:2 eng"),
            (3, "!eng eng:2", "eng", "eng:2"),
            (3, "!eng eng:2", "eng eng:2", "eng eng:2"),
            (3, "!fra", "fre", "fra"),
            (3, "!fra fr", "fra", "fra"),
            (3, "!fr", "fra", "fra"),
            (3, "fr", "fra", "fr"),
            (3, "fr", "fra/B", "fra"),
            (3, "", "+fr fra fra:2", "fr fr fra:2"),
            (3, "", "+fr fra/B fra:forced", "fr fra fra:forced"),
            (3, "fra", "+fr fra", "fra fra"),
            (3, "fra", "+fr +fre", "fr fre"),
            (3, "fra", "+fra fra:2", "fra fra:2"),
            (2, "fr fra", "+fr fra", "fr fra"),
            (2, "eng eng:2", "eng eng:forced", "eng eng:2"),
            (2, "eng eng:2", "eng/A eng:forced", "eng eng:2"),
            (2, "eng eng:2", "eng:forced", "eng:forced"),
            (2, "eng", "eng:forced", "eng:forced"),
        ] {
            let first = create_film(saved.split_whitespace(), version);
            let live = saved.split_whitespace().filter(|word| !word.starts_with('!'));
            let revisions = [&first, &create_film(live, version)];
            let files = export.split(' ').filter_map(|word| word.strip_prefix('+'));
            let (plain_fingerprint, source_fingerprint) = Default::default();
            let changes = FilmChanges {
                file: FilmFile { plain_fingerprint, source_fingerprint, is_first: false },
                named_tracks: files.map(|tag| format!("subtitle:{tag}")).collect(),
                removed_tracks: Vec::new(),
                untitled_subtitles: (export.split(' ').filter(|word| !word.contains('/')))
                    .map(|word| format!("subtitle:{}", word.trim_start_matches('+')))
                    .collect(),
                is_replacement: true,
            };
            let mut film = create_film(export.split(' '), 3);
            let names = choose_subtitle_names(&film, &changes, &revisions, false, |_, _| false);
            rename_subtitle_tracks(&mut film, &names);
            let actual = Vec::from_iter(film.tracks.iter().map(|track| &*track.name)).join(" ");
            assert_eq!(actual.replace("subtitle:", ""), expected, "{saved:?}, {export:?}");
        }
    }
}
