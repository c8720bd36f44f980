use std::collections::BTreeMap;

use blindcast_packaging::{
    language::{convert_to_bcp47, create_stream_label, describe_track},
    number_duplicate_labels,
};
use blindcast_title::{FileStream, FilmOrigin, Metadata, Track, TrackKind};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{ContentMatch, MatchRequest, SavedTracks, match_streams, names::iter_numbered_names};

/// Each word is a stream's language or `-`, and then optionally `~` if it is accessible, `^` if it is
/// forced, `/` and its title, and `=` and each version of its content, the latest last. A stream without
/// that has unique content. The prefix `!` marks a removed track, and `+` a track from a file.
struct Export {
    is_audio: bool,
    words: Vec<String>,
    streams: Vec<FileStream>,
}

impl Export {
    fn parse(is_audio: bool, text: &str) -> Self {
        let mut streams: Vec<FileStream> = Vec::new();
        for word in text.split_whitespace() {
            let description = word.split('=').next().unwrap();
            let (tags, title) = description.split_once('/').unzip();
            let tag = tags.unwrap_or(description).trim_matches(['!', '+', '~', '^']);
            let (language, is_forced) =
                ((tag != "-").then(|| convert_to_bcp47(tag)), word.contains('^'));
            let tag = if tag == "-" { "und" } else { tag };
            let base = match (is_audio, word.contains('+')) {
                (true, true) => format!("audio:{tag}"),
                (true, false) => "audio".into(),
                (false, _) => format!("subtitle:{tag}{}", if is_forced { ":forced" } else { "" }),
            };
            let name = iter_numbered_names(&base)
                .find(|name| streams.iter().all(|stream| stream.name != *name))
                .unwrap();
            let (is_default, is_accessible) = (name == "audio", word.contains('~'));
            let title = title.map(Into::into);
            streams.push(FileStream {
                name,
                language,
                title,
                is_default,
                is_forced,
                is_accessible,
            });
        }
        Self { is_audio, words: text.split_whitespace().map(Into::into).collect(), streams }
    }

    fn list_versions(&self, name: &str) -> Vec<&str> {
        let index = self.streams.iter().position(|stream| stream.name == name);
        index.map_or(Vec::new(), |index| self.words[index].split('=').skip(1).collect())
    }

    /// Returns the revision that the release with `metadata_version` saves.
    fn create_revision(&self, metadata_version: u8) -> Metadata {
        let kind = match self.is_audio {
            true => TrackKind::Audio { codec: String::new(), peak_bit_s: 1, channel_count: 2 },
            false => TrackKind::Subtitle,
        };
        let create_track = |stream: &FileStream| Track {
            label: create_stream_label(stream),
            ..describe_track(stream.name.clone(), stream.language.as_deref(), None, kind.clone())
        };
        let mut tracks: Vec<_> = self.streams.iter().map(create_track).collect();
        number_duplicate_labels(&mut tracks);
        let mut words = self.words.iter();
        let removed_streams =
            tracks.extract_if(.., |_| words.next().unwrap().contains('!')).collect();
        let (mut streams, mut words) = (self.streams.clone(), self.words.iter());
        streams.retain(|_| !words.next().unwrap().contains('+'));
        let subtitle_streams = streams.iter().map(|stream| stream.name.clone()).collect();
        streams.retain(|_| metadata_version >= 3);
        let origin =
            FilmOrigin { removed_streams, subtitle_streams, streams, ..Default::default() };
        Metadata {
            tracks,
            packaging_version: if metadata_version == 1 { 2 } else { 3 },
            origin: (metadata_version > 1).then_some(origin),
            ..Metadata::describe_raw_file(String::new(), 0)
        }
    }
}

/// Returns the track of each stream of `export`. `first` has the content of the tracks. Each of
/// `options` is a value of `--map`, or `+` and the track of an added file.
fn match_export(
    saved: &SavedTracks,
    first: &Export,
    export: &Export,
    options: &[&str],
) -> anyhow::Result<Vec<String>> {
    let assignments: Vec<_> = options.iter().filter_map(|option| option.parse().ok()).collect();
    let file_tracks = options.iter().filter_map(|option| option.strip_prefix('+'));
    let names = match_streams(&MatchRequest {
        streams: &export.streams,
        saved,
        assignments: &assignments,
        omitted_names: &[],
        stored_tracks: BTreeMap::new(),
        file_tracks: &Vec::from_iter(file_tracks.map(String::from)),
        removed_tracks: &[],
        compare_content: &|stream_name, track_name| {
            let versions = first.list_versions(track_name);
            match export.list_versions(stream_name).last() {
                Some(content) if versions.last() == Some(content) => ContentMatch::Latest,
                Some(content) if versions.contains(content) => ContentMatch::Earlier,
                _ => ContentMatch::None,
            }
        },
    })?;
    Ok(export.streams.iter().map(|stream| names[&stream.name].clone()).collect())
}

fn save_export(export: &Export, metadata_version: u8) -> SavedTracks {
    let mut saved = SavedTracks::default();
    saved.add_revision(&export.create_revision(metadata_version), false);
    saved
}

/// Each case has the saved export, the new one, and for each of its streams the index of the saved
/// one or `+` for a new track. `?` is a refusal.
fn assert_matches(is_audio: bool, metadata_version: u8, cases: &[(&str, &str, &str)]) {
    for &(saved_text, export_text, expected) in cases {
        let [first, export] = [saved_text, export_text].map(|text| Export::parse(is_audio, text));
        let result = match_export(&save_export(&first, metadata_version), &first, &export, &[]);
        let describe_track = |name: &String| {
            let index = first.streams.iter().position(|stream| stream.name == *name);
            index.map_or("+".into(), |index| index.to_string())
        };
        let actual =
            result.map_or("?".into(), |names| String::from_iter(names.iter().map(describe_track)));
        assert_eq!(
            actual, expected,
            "{saved_text:?} to {export_text:?}, is_audio {is_audio}, version {metadata_version}"
        );
    }
}

#[test]
fn audio_and_subtitles_are_matched_by_the_same_rules() {
    let cases = [
        // Language.
        ("", "en fr", "++"),
        ("en fr", "fr", "1"),
        ("en de fr", "fr en", "20"),
        ("en fr", "en de fr", "0+1"),
        ("en de", "en fr", "?"),
        ("en", "-", "?"),
        ("- fr", "fr -", "10"),
        ("fra=a fra", "fre=a fre", "01"),
        ("en !fra", "en fre", "01"),
        ("en !pt", "en pt-BR", "?"),
        ("en !pt-BR", "en pt", "?"),
        ("en !pt-PT", "en pt-BR", "0+"),
        ("en pt=a", "en pt-BR=a", "01"),
        // Content.
        ("en=a en=b", "en=b", "1"),
        ("en=a en=b", "en=b en", "10"),
        ("en/A=a en/B=b", "en/A=b en/B=a", "10"),
        ("en=a en=a", "en=a en=a", "01"),
        ("en=a en=b", "en=b en=b", "?"),
        ("en=a fr=a", "fr=a en=a", "10"),
        ("en=a fr=b", "-=b -=a", "10"),
        ("-=a fr=b", "fr=a", "0"),
        ("en=a fr=b", "fr=a", "?"),
        ("en !fr=a", "en de=a", "?"),
        // The content of an earlier version.
        ("en=a=c en=b=d", "en=a en=b", "01"),
        ("en=a=c en=b=d", "en=b en=a", "?"),
        ("en=a=c en=b", "en en=a", "?"),
        ("en=a=c en=b", "en=b en=a", "10"),
        ("en=a=b=a en=b", "en en=b", "01"),
        ("en/A=a=c en/B=b=d", "en/A=b", "?"),
        // Title.
        ("en/A en/B", "en/B", "1"),
        ("en/A en/B", "en en/A", "10"),
        ("en/A en/B", "en/C", "?"),
        ("en/A en/B", "en/A en/C", "?"),
        ("en/A en/A", "en/A", "?"),
        ("en/A en/A", "en/A en/A", "?"),
        ("en/English_A en/B", "en/English_A", "0"),
        ("en/A en", "en en/B", "?"),
        // Order and flags.
        ("en en", "en en", "?"),
        ("en=a en", "en=a en", "01"),
        ("en en~", "en en~", "01"),
        ("en en", "en/A en", "?"),
        ("en=a en", "en/A=a en", "01"),
        ("en en", "en", "?"),
        ("en", "en en", "?"),
        ("en~ en~", "en en~", "?"),
        ("en en~", "en~ en~", "?"),
        ("en en~", "en en", "?"),
        ("en en~=b", "en en=b", "01"),
        ("!en !en", "en en", "01"),
        ("en en~", "en~ en", "?"),
        ("en~=a en", "en=a en~", "01"),
        ("en en~", "en~", "?"),
        // Removed tracks and added files.
        ("en !fr", "fr en", "10"),
        ("en !fr", "en de", "0+"),
        ("en !fr", "en -", "?"),
        ("en !fr fr", "en fr", "?"),
        ("en !fr fr", "en fr fr", "?"),
        ("en !fr fr=a", "en fr fr=a", "012"),
        ("en +fr", "en fr", "01"),
        ("en +fr", "en de", "0+"),
        ("en +fr", "en fr~", "?"),
        ("en +en", "en", "0"),
        ("en=a +en", "en=a en", "?"),
    ];
    for (is_audio, metadata_version) in [(true, 2), (true, 3), (false, 2), (false, 3)] {
        assert_matches(is_audio, metadata_version, &cases);
    }
}

#[test]
fn forced_and_complete_subtitles_replace_each_other_only_with_equal_cues() {
    let cases = [
        ("en en^", "en^", "1"),
        ("en en^", "en^ en", "10"),
        ("en", "en en^", "0+"),
        ("en/A", "en^/A", "?"),
        ("en=a", "en^=a", "0"),
        ("+en", "en^", "+"),
    ];
    [2, 3].into_iter().for_each(|version| assert_matches(false, version, &cases));
    // These revisions do not show which tracks are forced.
    let cases = [
        ("en en", "en/A en~", "?"),
        ("en=a en", "en/A=a en~", "01"),
        ("en=a en=b", "en=a en^=b", "01"),
        ("en en", "en en^", "?"),
        ("en en", "en en en^", "?"),
        ("en", "en^", "?"),
    ];
    assert_matches(false, 1, &cases);
}

#[test]
fn new_subtitle_file_replaces_only_the_first_plain_stream_of_its_language() {
    let first = Export::parse(false, "");
    for (export_text, options, expected) in [
        ("fra fra", &["+subtitle:fr"][..], "fr fra:2"),
        ("fra/B fra^", &["+subtitle:fr"], "fra fra:forced"),
        ("fra~", &["+subtitle:fr"], "fra"),
        ("fra", &["+subtitle:fr", "+subtitle:fre"], "fra"),
    ] {
        let export = Export::parse(false, export_text);
        let names = match_export(&save_export(&first, 3), &first, &export, options).unwrap();
        assert_eq!(names.join(" ").replace("subtitle:", ""), expected, "{export_text:?}");
    }
}

#[test]
fn order_is_that_of_the_latest_export_with_all_remaining_tracks() {
    let mut first = Export::parse(false, "en=a=c en=b=d");
    let mut saved = save_export(&first, 3);
    first.streams.reverse();
    first.words.reverse();
    saved.add_revision(&first.create_revision(3), false);
    let actual = match_export(&saved, &first, &Export::parse(false, "en=b en=a"), &[]).unwrap();
    assert_eq!(actual, ["subtitle:en:2", "subtitle:en"]);
}

#[test]
fn first_upload_numbers_the_default_stream_first() {
    let [first, mut export] = ["", "en fr"].map(|text| Export::parse(true, text));
    export.streams.reverse();
    let actual = match_export(&SavedTracks::default(), &first, &export, &[]).unwrap();
    assert_eq!(actual, ["audio:2", "audio"]);
}

#[test]
fn moved_default_flag_contradicts_the_order() {
    let [first, mut export] = ["en en"; 2].map(|text| Export::parse(true, text));
    export.streams.reverse();
    assert!(match_export(&save_export(&first, 3), &first, &export, &[]).is_err());
}

#[test]
fn default_stream_that_may_have_gained_or_lost_its_tag_replaces_no_other_track() {
    let cases = [("- fr", "fr", "?"), ("- +fr", "fr", "?"), ("en -", "-", "?"), ("- fr", "-", "0")];
    assert_matches(true, 3, &cases);
}

/// Returns the tracks of the streams of `export`, of which the packaging left out `omitted_names`.
fn match_same_file(
    saved: &SavedTracks,
    export: &Export,
    omitted_names: &[&str],
) -> Option<Vec<String>> {
    let names = match_streams(&MatchRequest {
        streams: &export.streams,
        omitted_names: &Vec::from_iter(omitted_names.iter().map(ToString::to_string)),
        saved,
        assignments: &[],
        stored_tracks: saved.find_stored_tracks(Default::default(), &export.streams),
        file_tracks: &[],
        removed_tracks: &[],
        compare_content: &|_, _| ContentMatch::None,
    });
    names
        .ok()
        .map(|names| export.streams.iter().map(|stream| names[&stream.name].clone()).collect())
}

#[test]
fn numbers_from_another_program_select_no_track() {
    for (saved_text, metadata_version, export_text, expected) in [
        // Studio 0.4.0 recorded no streams. It left one out, or chose another default.
        ("en fr", 2, "en de fr", Some("audio audio:3 audio:2")),
        ("en fr", 2, "en en fr", None),
        ("en fr", 2, "fr en", Some("audio:2 audio")),
        ("- -", 2, "- -", None),
        // The command line recorded only the streams that its ffmpeg could read.
        ("- -", 3, "- -", Some("audio audio:2")),
        ("- -", 3, "- - -", None),
    ] {
        let saved = save_export(&Export::parse(true, saved_text), metadata_version);
        let actual = match_same_file(&saved, &Export::parse(true, export_text), &[]);
        assert_eq!(actual.map(|names| names.join(" ")).as_deref(), expected, "{export_text:?}");
    }
}

#[test]
fn omitted_stream_has_no_track_but_keeps_another_from_its_own() {
    let export = Export::parse(true, "en en");
    let mut revision = export.create_revision(3);
    revision.origin.as_mut().unwrap().file.0[0] = 1;
    revision.tracks.pop();
    let mut saved = SavedTracks::default();
    saved.add_revision(&revision, false);
    assert_eq!(match_same_file(&saved, &export, &["audio:2"]).unwrap(), ["audio", "audio:2"]);
    assert_eq!(match_same_file(&saved, &export, &[]), None);
    // The saved track may be from the stream that this program cannot read.
    let saved = save_export(&Export::parse(true, "en"), 3);
    assert_eq!(match_same_file(&saved, &export, &["audio"]), None);
}

#[test]
fn invalid_assignment_is_refused_with_its_cause() {
    let [first, export] = ["en fr"; 2].map(|text| Export::parse(true, text));
    for (options, expected) in [
        (&["audio:3=audio"][..], "its audio and subtitle streams are [audio, audio:2]"),
        (&["audio=subtitle:en"], "tracks [audio, audio:2], or a new name such as audio:3"),
        (&["audio=video"], "expected one of the title's tracks"),
        (&["audio=audio", "audio:2=audio"], "names the same stream or track"),
        (&["audio=audio", "audio=audio:2"], "names the same stream or track"),
    ] {
        let error = match_export(&save_export(&first, 3), &first, &export, options).unwrap_err();
        assert!(error.to_string().contains(expected), "{options:?}: {error}");
    }
}

/// An export omits streams, changes content, and either reorders its streams or changes one flag.
/// Returns the number of exports by their outcome.
fn match_random_exports(exchanges_equal_streams: bool) -> BTreeMap<&'static str, usize> {
    let mut outcome_counts = BTreeMap::new();
    for seed in 0..3000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let is_audio = rng.random();
        let descriptions = ["-", "fr", "en", "en", "en~", "en~", "en/Mix", "en/Commentary"];
        let mut words = Vec::from_iter(descriptions.into_iter().filter(|_| rng.random()));
        words.shuffle(&mut rng);
        let create_word = |index: usize| format!("{}={index}", words[index]);
        let first =
            Export::parse(is_audio, &Vec::from_iter((0..words.len()).map(create_word)).join(" "));
        let mut indices = Vec::from_iter((0..words.len()).filter(|_| rng.random_ratio(4, 5)));
        let mut flipped_index = None;
        if !rng.random::<bool>() {
            flipped_index = Some(rng.random_range(0..descriptions.len()));
        } else if exchanges_equal_streams {
            indices.shuffle(&mut rng);
        } else {
            let keys: BTreeMap<_, u32> = words.iter().map(|word| (word, rng.random())).collect();
            indices.sort_by_key(|index| keys[&words[*index]]);
        }
        let change_word = |index: &usize| {
            let word = match (words[*index], flipped_index == Some(*index)) {
                ("en", true) => "en~",
                ("en~", true) => "en",
                (word, _) => word,
            };
            if rng.random() { format!("{word}={index}") } else { word.into() }
        };
        let export =
            Export::parse(is_audio, &Vec::from_iter(indices.iter().map(change_word)).join(" "));
        let expected = Vec::from_iter(indices.iter().map(|index| &*first.streams[*index].name));
        let saved = save_export(&first, rng.random_range(2..=3));
        let result = match_export(&saved, &first, &export, &[]);
        // Nothing shows whether two changed streams with one description have been exchanged.
        let changed = Vec::from_iter(
            (export.words.iter().zip(&indices)).filter(|(word, _)| !word.contains('=')),
        );
        let is_ambiguous = changed.iter().enumerate().any(|(position, (word, index))| {
            (changed[..position].iter())
                .any(|(other, other_index)| word == other || words[**index] == words[**other_index])
        });
        assert!(!(is_ambiguous && result.is_ok()), "seed {seed}: {:?}", export.words);
        let outcome = match result {
            Ok(_) => "accepted",
            Err(_) if is_ambiguous => "ambiguous",
            Err(_) => "refused",
        };
        *outcome_counts.entry(outcome).or_insert(0) += 1;
        let actual = result.unwrap_or_else(|error| {
            let options = Vec::from_iter(
                (export.streams.iter().zip(&expected))
                    .map(|(stream, name)| format!("{}={name}", stream.name))
                    .filter(|option| error.to_string().contains(&format!("--map {option} "))),
            );
            let options = Vec::from_iter(options.iter().map(String::as_str));
            match_export(&saved, &first, &export, &options).unwrap()
        });
        assert_eq!(actual, expected, "seed {seed}: {:?} to {:?}", first.words, export.words);
    }
    outcome_counts
}

#[test]
fn random_export_gets_its_own_tracks_or_options_that_select_them() {
    for exchanges_equal_streams in [false, true] {
        let counts = match_random_exports(exchanges_equal_streams);
        assert!(counts["accepted"] + counts["ambiguous"] > 2200, "{counts:?}");
        assert!(counts["refused"] > 100, "{counts:?}");
    }
}

/// Exports reorder, omit, add, change and revert streams, and edits remove tracks. The two Italian
/// streams differ only in content, so a choice may be needed if they exchange their positions, or if
/// neither has saved content. Once both are removed, they are exchanged only if one has saved content.
#[test]
fn stream_keeps_its_track_through_random_exports_and_removals() {
    let descriptions = ["it", "it", "-", "de", "fr", "en/Mix", "en/Commentary"];
    for seed in 0..2000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (is_audio, mut saved) = (rng.random(), SavedTracks::default());
        // By the index of a description, its track and that track's word with all versions.
        let mut tracks: BTreeMap<usize, (FileStream, String)> = BTreeMap::new();
        let (mut live_tracks, mut italian_order) = (Vec::<Track>::new(), [0, 1]);
        for step in 0..5 {
            let mut indices = Vec::from_iter((2..7).filter(|_| rng.random_ratio(3, 4)));
            // A new stream could be an omitted one of its language with a new title.
            indices.extend((5..7).filter(|_| step == 0));
            indices.sort();
            indices.dedup();
            indices.shuffle(&mut rng);
            let is_exchanged = step > 0 && rng.random_ratio(1, 4);
            italian_order.rotate_left(is_exchanged.into());
            let position = rng.random_range(0..=indices.len());
            indices.splice(position..position, italian_order);
            let is_removed = |index| {
                let track = tracks.get(&index).map(|(track, _)| track);
                track.is_some_and(|track| live_tracks.iter().all(|live| live.name != track.name))
            };
            let needs_saved_content = is_exchanged && is_removed(0) && is_removed(1);
            let choose_word = |index: &usize| {
                let versions = tracks.get(index).map(|(_, word)| word.split('=').skip(1));
                let content = match Vec::from_iter(versions.into_iter().flatten()).choose(&mut rng)
                {
                    Some(&version) if (needs_saved_content && *index == 0) || rng.random() => {
                        version.into()
                    }
                    _ => format!("{index}.{step}"),
                };
                format!("{}={content}", descriptions[*index])
            };
            let export =
                Export::parse(is_audio, &Vec::from_iter(indices.iter().map(choose_word)).join(" "));
            let (streams, words) = tracks.values().cloned().unzip();
            let history = Export { is_audio, words, streams };
            let context = format!("seed {seed}: {:?} to {:?}", history.words, export.words);

            let result = match_export(&saved, &history, &export, &[]);
            let names = result.unwrap_or_else(|error| {
                let is_complete = tracks.keys().all(|index| indices.contains(index));
                let is_new = |word: &String| word.ends_with(&format!(".{step}"));
                let is_all_new = export.words[position..][..2].iter().all(is_new);
                assert!(is_exchanged || is_all_new || !is_complete, "{context}: {error}");
                let error = error.to_string();
                let find_option = |(stream, index): (&FileStream, &usize)| {
                    let prefix = format!("  --map {}=", stream.name);
                    let mut choices = (error.lines())
                        .filter_map(|line| line.strip_prefix(&prefix)?.split(' ').next());
                    let choice = match tracks.get(index) {
                        Some((track, _)) => choices.find(|name| *name == track.name),
                        None => choices.next_back(),
                    };
                    Some(format!("{}={}", stream.name, choice?))
                };
                let options =
                    Vec::from_iter(export.streams.iter().zip(&indices).filter_map(find_option));
                let options = Vec::from_iter(options.iter().map(String::as_str));
                match_export(&saved, &history, &export, &options).expect(&context)
            });

            let mut revision = export.create_revision(3);
            for (position, (index, name)) in indices.iter().zip(names).enumerate() {
                let stream = &mut revision.origin.as_mut().unwrap().streams[position];
                stream.name.clone_from(&name);
                if !tracks.contains_key(index) {
                    assert!(tracks.values().all(|(track, _)| track.name != name), "{context}");
                    tracks.insert(*index, (stream.clone(), descriptions[*index].into()));
                    live_tracks
                        .push(Track { name: name.clone(), ..revision.tracks[position].clone() });
                }
                let (track, word) = tracks.get_mut(index).unwrap();
                assert_eq!(name, track.name, "{context}");
                if live_tracks.iter().any(|track| track.name == name) {
                    *word += &format!("={}", export.words[position].split_once('=').unwrap().1);
                }
            }
            for is_edit in [false, true] {
                live_tracks.retain(|_| !is_edit || rng.random_ratio(4, 5));
                revision.tracks.clone_from(&live_tracks);
                saved.add_revision(&revision, is_edit);
            }
        }
    }
}
