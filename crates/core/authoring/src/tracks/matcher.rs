//! Matches a video file's streams with a title's tracks, or refuses.

use std::{cell::RefCell, collections::BTreeMap, fmt::Write, str::FromStr};

use anyhow::{Context, bail, ensure};
use blindcast_packaging::{
    inventory::split_number,
    language::{create_label, create_stream_label},
};
use blindcast_title::{FileStream, Track, TrackKind};

use super::{
    names::{iter_new_names, resolve_file_name},
    saved::{SavedTrack, SavedTracks},
};

/// The owner's choice of a track for a stream.
#[derive(Clone, Debug)]
pub struct StreamAssignment {
    stream_name: String,
    track_name: String,
}

impl FromStr for StreamAssignment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (stream_name, track_name) =
            text.split_once('=').ok_or("expected STREAM=TRACK, such as audio=audio:2")?;
        Ok(Self { stream_name: stream_name.into(), track_name: track_name.into() })
    }
}

/// Which version of a track has a stream's content, from the weakest evidence to the strongest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum ContentMatch {
    None,
    /// Selects no track, because the owner may have replaced that version as a mistake.
    Earlier,
    Latest,
}

pub(crate) struct MatchRequest<'a> {
    /// In the file's order.
    pub(crate) streams: &'a [FileStream],
    /// The streams that the packaging has left out.
    pub(crate) omitted_names: &'a [String],
    pub(crate) saved: &'a SavedTracks,
    pub(crate) assignments: &'a [StreamAssignment],
    /// By stream name, the tracks from an earlier upload of the same file.
    pub(crate) stored_tracks: BTreeMap<String, String>,
    /// The tracks of the files that the command adds.
    pub(crate) file_tracks: &'a [String],
    /// The tracks that the command removes.
    pub(crate) removed_tracks: &'a [String],
    /// Takes a stream name and a track name.
    pub(crate) compare_content: &'a dyn Fn(&str, &str) -> ContentMatch,
}

/// Returns a distinct track name by the name of each stream. If a stream without a track may be a
/// new version of a track without a stream, fails with the `--map` options that decide it.
pub(crate) fn match_streams(request: &MatchRequest) -> anyhow::Result<BTreeMap<String, String>> {
    let mut matcher = Matcher {
        request,
        streams: request.streams.iter().collect(),
        tracks: request.saved.tracks.values().collect(),
        track_names: BTreeMap::new(),
        comparisons: RefCell::default(),
    };
    matcher.apply_assignments()?;
    matcher.apply_stored_tracks();
    let known_omissions = matcher.extract_known_omissions();
    matcher.match_unique(|matcher, stream, track| {
        is_in_group(stream, track) && matcher.has_same_content(stream, track)
    });
    // An export may add or omit a language tag or a forced flag.
    matcher.match_unique(|matcher, stream, track| {
        has_compatible_language(stream, track) && matcher.has_same_content(stream, track)
    });
    matcher.match_unique(|matcher, stream, track| {
        (is_in_group(stream, track) && compare_titles(stream, track) == Some(true))
            && !matcher.is_contradicted_by_content(stream, track)
    });
    for stream in request.streams {
        matcher.match_by_order(stream);
    }
    matcher.streams.extend(known_omissions);
    matcher.streams.sort_by_key(|stream| request.streams.iter().position(|other| other == *stream));
    matcher.add_remaining_streams()?;
    Ok(matcher.track_names)
}

fn has_same_kind(stream: &FileStream, track: &SavedTrack) -> bool {
    stream.is_audio() == track.stream.is_audio()
}

fn has_same_language(stream: &FileStream, other: &FileStream) -> bool {
    (stream.is_audio(), &stream.language) == (other.is_audio(), &other.language)
}

fn has_same_tags(stream: &FileStream, other: &FileStream) -> bool {
    (&stream.title, stream.is_forced, stream.is_accessible)
        == (&other.title, other.is_forced, other.is_accessible)
}

/// Returns whether `tag` is `prefix`, or that with further subtags such as a region.
fn has_tag_prefix(tag: &str, prefix: &str) -> bool {
    tag.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('-'))
}

/// An export may add or omit a tag or its region, and earlier releases did not read the region.
fn has_compatible_language(stream: &FileStream, track: &SavedTrack) -> bool {
    let languages = stream.language.as_ref().zip(track.stream.language.as_ref());
    has_same_kind(stream, track)
        && languages.is_none_or(|(new, old)| has_tag_prefix(new, old) || has_tag_prefix(old, new))
}

fn has_compatible_forced_flag(stream: &FileStream, track: &SavedTrack) -> bool {
    stream.is_forced == track.stream.is_forced || track.is_forced_uncertain
}

/// A group has the streams and tracks of one kind, language and forced flag.
fn is_in_group(stream: &FileStream, track: &SavedTrack) -> bool {
    has_same_language(stream, &track.stream) && has_compatible_forced_flag(stream, track)
}

/// Returns whether the titles are equal, or `None` unless both have one.
fn compare_titles(stream: &FileStream, track: &SavedTrack) -> Option<bool> {
    // Earlier releases stored a title only as a part of the label.
    let normalize = |title| create_label(stream.language.as_deref(), Some(title), "");
    Some(normalize(stream.title.as_deref()?) == normalize(track.stream.title.as_deref()?))
}

/// Returns whether one pair gains a flag that another loses. Otherwise no other assignment of these
/// streams to these tracks has fewer flag differences.
fn has_moved_flag(pairs: &[(&FileStream, &SavedTrack)]) -> bool {
    let flags: [fn(&FileStream) -> bool; 3] = [
        |stream| stream.is_accessible,
        |stream| stream.is_default,
        |stream| stream.title.is_some(),
    ];
    flags.iter().any(|get_flag| {
        [(true, false), (false, true)].iter().all(|change| {
            pairs
                .iter()
                .any(|(stream, track)| (get_flag(stream), get_flag(&track.stream)) == *change)
        })
    })
}

struct Matcher<'a> {
    request: &'a MatchRequest<'a>,
    /// The streams without a track, in the file's order.
    streams: Vec<&'a FileStream>,
    /// The tracks without a stream.
    tracks: Vec<&'a SavedTrack>,
    /// By stream name.
    track_names: BTreeMap<String, String>,
    /// The results of `compare_content`, which reads the stream.
    comparisons: RefCell<BTreeMap<(&'a str, &'a str), ContentMatch>>,
}

impl<'a> Matcher<'a> {
    fn assign(&mut self, stream: &FileStream, track_name: &str) {
        self.streams.retain(|other| other.name != stream.name);
        self.tracks.retain(|track| track.stream.name != track_name);
        self.track_names.insert(stream.name.clone(), track_name.into());
    }

    fn is_assigned(&self, track_name: &str) -> bool {
        self.track_names.values().any(|name| name == track_name)
    }

    fn compare_content(&self, stream: &'a FileStream, track: &'a SavedTrack) -> ContentMatch {
        if !has_same_kind(stream, track) {
            return ContentMatch::None;
        }
        let (stream_name, track_name) = (&*stream.name, &*track.stream.name);
        *self
            .comparisons
            .borrow_mut()
            .entry((stream_name, track_name))
            .or_insert_with(|| (self.request.compare_content)(stream_name, track_name))
    }

    fn has_same_content(&self, stream: &'a FileStream, track: &'a SavedTrack) -> bool {
        self.compare_content(stream, track) == ContentMatch::Latest
    }

    /// Returns whether either has a stronger content match with another unmatched stream or track.
    fn is_contradicted_by_content(&self, stream: &'a FileStream, track: &'a SavedTrack) -> bool {
        let own_match = self.compare_content(stream, track);
        self.tracks.iter().any(|other| self.compare_content(stream, other) > own_match)
            || self.streams.iter().any(|other| self.compare_content(other, track) > own_match)
    }

    fn apply_assignments(&mut self) -> anyhow::Result<()> {
        let MatchRequest { streams, saved, assignments, file_tracks, .. } = self.request;
        for StreamAssignment { stream_name, track_name } in *assignments {
            let option = format!("--map {stream_name}={track_name}");
            let stream = streams.iter().find(|stream| stream.name == *stream_name).with_context(|| {
                let names: Vec<_> = streams.iter().map(|stream| &*stream.name).collect();
                format!("{option}: the file has no stream {stream_name:?}: its audio and subtitle streams are [{}]", names.join(", "))
            })?;
            ensure!(
                !self.track_names.contains_key(stream_name) && !self.is_assigned(track_name),
                "{option}: another --map option names the same stream or track"
            );
            let names: Vec<_> = (saved.tracks.keys().chain(*file_tracks))
                .filter(|name| name.starts_with("audio") == stream.is_audio())
                .map(String::as_str)
                .collect();
            ensure!(
                names.contains(&&**track_name)
                    || iter_new_names(stream).any(|name| name == *track_name),
                "{option}: expected one of the title's tracks [{}], or a new name such as {}",
                names.join(", "),
                self.choose_new_name(stream)
            );
            self.assign(stream, track_name);
        }
        Ok(())
    }

    fn apply_stored_tracks(&mut self) {
        for stream in self.streams.clone() {
            if let Some(track_name) = self.request.stored_tracks.get(&stream.name)
                && !self.is_assigned(track_name)
            {
                self.assign(stream, track_name);
            }
        }
    }

    fn is_omitted(&self, stream: &FileStream) -> bool {
        self.request.omitted_names.contains(&stream.name)
    }

    /// Removes and returns the streams that are left out as they were from the latest video file.
    /// Any other omitted stream may be that of a track, which a readable one must not get instead.
    fn extract_known_omissions(&mut self) -> Vec<&'a FileStream> {
        let is_known = |stream: &&FileStream| {
            self.is_omitted(stream)
                && (self.request.saved.omitted_streams.iter())
                    .any(|other| has_same_language(stream, other) && has_same_tags(stream, other))
        };
        let (known, others) = self.streams.iter().copied().partition(is_known);
        self.streams = others;
        known
    }

    /// Matches each pair that `is_match` accepts, if it accepts no other with that stream or track.
    fn match_unique(&mut self, is_match: impl Fn(&Self, &'a FileStream, &'a SavedTrack) -> bool) {
        let pairs: Vec<_> = (self.streams.iter())
            .flat_map(|stream| self.tracks.iter().map(move |track| (*stream, *track)))
            .filter(|(stream, track)| is_match(self, stream, track))
            .map(|(stream, track)| (stream, &track.stream.name))
            .collect();
        for &(stream, track_name) in &pairs {
            let is_rival =
                |pair: &&(&FileStream, &String)| pair.0.name == stream.name || pair.1 == track_name;
            if pairs.iter().filter(is_rival).count() == 1 {
                self.assign(stream, track_name);
            }
        }
    }

    /// Matches the rest of the group of `member` in order, if nothing contradicts any of its pairs.
    fn match_by_order(&mut self, member: &FileStream) {
        let (mut streams, mut tracks) = (self.streams.clone(), self.tracks.clone());
        streams.retain(|stream| has_same_language(stream, member));
        tracks.retain(|track| has_same_language(&track.stream, member));
        if !tracks.iter().any(|track| track.is_forced_uncertain) {
            streams.retain(|stream| stream.is_forced == member.is_forced);
            tracks.retain(|track| track.stream.is_forced == member.is_forced);
        }
        let orders = &self.request.saved.stream_orders;
        if streams.len() != tracks.len() {
            // No export is expected to have an added track, or a removed one that the last one lacked.
            let is_in_last_export = |name| orders.last().is_some_and(|order| order.contains(name));
            tracks.retain(|track| {
                self.is_expected(track) || (!track.is_live && is_in_last_export(&track.stream.name))
            });
        }
        let find_index = |order: &[String], track: &SavedTrack| {
            order.iter().position(|name| *name == track.stream.name)
        };
        match orders
            .iter()
            .rfind(|order| tracks.iter().all(|track| find_index(order, track).is_some()))
        {
            Some(order) => tracks.sort_by_key(|track| find_index(order, track)),
            None if tracks.len() == 1 => {}
            None => return,
        }
        let pairs: Vec<_> = streams.iter().copied().zip(tracks.iter().copied()).collect();
        let is_plausible = |&(stream, track): &(&'a FileStream, &'a SavedTrack)| {
            (stream.is_forced == track.stream.is_forced
                && compare_titles(stream, track) != Some(false))
                && (track.has_stream || self.is_sole_plain_stream(stream))
                && !self.is_contradicted_by_content(stream, track)
                && !self.may_be_retagged_default(stream)
        };
        if streams.len() == tracks.len()
            && !has_moved_flag(&pairs)
            && pairs.iter().all(is_plausible)
            && !self.may_be_exchanged(&pairs)
        {
            pairs.iter().for_each(|(stream, track)| self.assign(stream, &track.stream.name));
        }
    }

    /// Returns whether two of `pairs` would fit as well with each other's tracks, so that nothing
    /// would show an export that has exchanged their streams.
    fn may_be_exchanged(&self, pairs: &[(&'a FileStream, &'a SavedTrack)]) -> bool {
        let mut changed = pairs.to_vec();
        changed.retain(|(stream, track)| self.compare_content(stream, track) == ContentMatch::None);
        changed.iter().enumerate().any(|(index, (stream, track))| {
            changed[..index].iter().any(|(other_stream, other_track)| {
                (track.is_live || other_track.is_live)
                    && (has_same_tags(stream, other_stream)
                        || has_same_tags(&track.stream, &other_track.stream))
            })
        })
    }

    /// Returns whether the title keeps `track` and an earlier video file provided it.
    fn is_expected(&self, track: &SavedTrack) -> bool {
        (track.has_stream && track.is_live)
            && !self.request.removed_tracks.contains(&track.stream.name)
    }

    /// Returns whether `stream` is the default, and may be the unmatched default track with its
    /// language tag added or omitted.
    fn may_be_retagged_default(&self, stream: &FileStream) -> bool {
        let is_rival = |track: &&SavedTrack| {
            (track.stream.is_default
                && self.is_expected(track)
                && has_compatible_language(stream, track))
                && !self.request.streams.iter().any(|other| has_same_language(other, &track.stream))
        };
        stream.is_default && self.tracks.iter().any(is_rival)
    }

    /// Returns whether `stream` has only what an added file has: a language that identifies it.
    fn is_sole_plain_stream(&self, stream: &FileStream) -> bool {
        let is_plain = |stream: &FileStream| {
            stream.title.is_none() && !stream.is_accessible && !stream.is_forced
        };
        let mut siblings = self.request.streams.iter().filter(|other| other.name != stream.name);
        is_plain(stream)
            && !siblings.any(|other| has_same_language(other, stream) && is_plain(other))
    }

    /// Returns the unmatched tracks of which `stream` may be a new version. The tags of a stream that
    /// the export should have can be wrong.
    fn list_candidates(&self, stream: &'a FileStream) -> Vec<&'a SavedTrack> {
        let is_candidate = |track: &&'a SavedTrack| {
            (self.is_expected(track) && has_same_kind(stream, track))
                || (has_compatible_language(stream, track)
                    && has_compatible_forced_flag(stream, track))
                || self.compare_content(stream, track) != ContentMatch::None
        };
        self.tracks.iter().copied().filter(is_candidate).collect()
    }

    fn is_unused(&self, track_name: &str) -> bool {
        !self.request.saved.tracks.contains_key(track_name) && !self.is_assigned(track_name)
    }

    fn choose_new_name(&self, stream: &FileStream) -> String {
        iter_new_names(stream)
            .find(|name| self.is_unused(name) && !self.request.file_tracks.contains(name))
            .expect("a title has fewer tracks than a stream has names")
    }

    /// Gives a new subtitle stream the new track of the file that replaces it.
    fn match_new_files(&mut self) {
        let MatchRequest { file_tracks, removed_tracks, .. } = *self.request;
        let excluded_names = [file_tracks, removed_tracks].concat();
        for file_track in file_tracks {
            let describe_track = |stream: &&FileStream| Track {
                name: stream.name.clone(),
                label: create_stream_label(stream),
                language: stream.language.clone(),
                kind: TrackKind::Subtitle,
            };
            let subtitles = self.streams.iter().filter(|stream| !stream.is_audio());
            let tracks: Vec<_> = subtitles.map(describe_track).collect();
            let name = resolve_file_name(file_track, &tracks, &excluded_names);
            if let Some(stream) = self.streams.iter().find(|stream| stream.name == name)
                && self.is_unused(file_track)
            {
                self.assign(stream, file_track);
            }
        }
    }

    fn add_remaining_streams(&mut self) -> anyhow::Result<()> {
        let mut choices = String::new();
        for stream in self.streams.clone() {
            let candidates = self.list_candidates(stream);
            if candidates.is_empty() || self.is_omitted(stream) {
                continue;
            }
            let (name, new_name) = (&stream.name, self.choose_new_name(stream));
            write!(choices, "\nStream {name}, {:?}:", create_stream_label(stream))?;
            for SavedTrack { stream: saved, label, is_live, .. } in candidates {
                let effect =
                    if *is_live { "is a version of" } else { "is a version of the removed" };
                write!(choices, "\n  --map {name}={}  if it {effect} {label:?}", saved.name)?;
            }
            write!(choices, "\n  --map {name}={new_name}  if it is a new track")?;
            self.assign(stream, &new_name);
        }
        if !choices.is_empty() {
            bail!(
                "neither content, title nor order shows which track each stream replaces. Repeat the \
                 command with --revision-of and one --map option for each of these streams.{choices}"
            );
        }
        self.match_new_files();
        // In a new title, each stream then keeps its own name.
        self.streams.sort_by_key(|stream| split_number(&stream.name).1);
        for stream in self.streams.clone() {
            self.assign(stream, &self.choose_new_name(stream));
        }
        Ok(())
    }
}
