//! What a title's revisions say about its audio and subtitle tracks, the removed ones included.

use std::collections::BTreeMap;

use blindcast_format::Fingerprint;
use blindcast_packaging::{
    inventory::split_number,
    language::{create_stream_label, strip_label_number},
};
use blindcast_title::{FileStream, Metadata, Track};

use super::{
    TrackMapping,
    names::{get_audio_names, is_embedded, is_forced_name},
};

#[derive(Default)]
pub(super) struct SavedTrack {
    /// Its latest stream, with the latest title that any of its streams had.
    pub(super) stream: FileStream,
    /// Its latest label.
    pub(super) label: String,
    /// False if only `--audio`, `--subtitle` or an edit has provided it.
    pub(super) has_stream: bool,
    /// Whether the latest revision has it.
    pub(super) is_live: bool,
    /// Whether the forced flag of `stream` was not read, or contradicts the track's name.
    pub(super) is_forced_uncertain: bool,
}

#[derive(Default)]
pub(crate) struct SavedTracks {
    pub(super) tracks: BTreeMap<String, SavedTrack>,
    /// For each video file, oldest first, the track names of its streams in order.
    pub(super) stream_orders: Vec<Vec<String>>,
    /// The streams of the latest video file that were left out, and so have no track.
    pub(super) omitted_streams: Vec<FileStream>,
    /// Oldest first, each recorded video file with its streams, and whether each has or had a track.
    records: Vec<(Fingerprint, Vec<(FileStream, bool)>)>,
}

impl SavedTracks {
    /// Adds the title's next revision. `is_edit` says whether it has its predecessor's video file.
    pub(crate) fn add_revision(&mut self, revision: &Metadata, is_edit: bool) {
        let removed = revision.origin.iter().flat_map(|origin| &origin.removed_streams);
        let tracks: Vec<_> = (removed.chain(&revision.tracks))
            .filter(|track| track.is_audio() || track.is_subtitle())
            .collect();
        let streams = match &revision.origin {
            Some(origin) if !origin.streams.is_empty() => {
                let has_track = |FileStream { name, .. }: &FileStream| {
                    self.tracks.contains_key(name) || tracks.iter().any(|track| track.name == *name)
                };
                let record =
                    origin.streams.iter().map(|stream| (stream.clone(), has_track(stream)));
                self.records.push((origin.file, record.collect()));
                let (streams, omitted_streams) =
                    origin.streams.iter().cloned().partition(has_track);
                self.omitted_streams = omitted_streams;
                streams
            }
            None if is_edit => Vec::new(),
            _ => self.infer_streams(revision, &tracks, is_edit),
        };
        if !is_edit || !streams.is_empty() {
            self.stream_orders.push(streams.iter().map(|stream| stream.name.clone()).collect());
        }
        for mut stream in streams {
            let saved = self.tracks.entry(stream.name.clone()).or_default();
            saved.is_forced_uncertain = !stream.is_audio()
                && (revision.packaging_version < 3
                    || stream.is_forced != is_forced_name(&stream.name));
            stream.title = stream.title.or(saved.stream.title.take());
            (saved.has_stream, saved.stream) = (true, stream);
        }
        for track in tracks {
            let saved = self.tracks.entry(track.name.clone()).or_default();
            saved.label.clone_from(&track.label);
            if !saved.has_stream {
                saved.stream = describe_untitled(track);
            }
        }
        for (name, saved) in &mut self.tracks {
            saved.is_live = revision.find_track(name).is_some();
        }
    }

    /// Returns by stream name the tracks that `streams` had when `file` was last saved. Programs and
    /// releases have numbered streams differently, so only the position in a complete record counts.
    pub(crate) fn find_stored_tracks(
        &self,
        file: Fingerprint,
        streams: &[FileStream],
    ) -> BTreeMap<String, String> {
        let mut tracks = BTreeMap::new();
        let Some((_, record)) = self.records.iter().rfind(|(other, _)| *other == file) else {
            return tracks;
        };
        for is_audio in [true, false] {
            let record = record.iter().filter(|(stream, _)| stream.is_audio() == is_audio);
            let streams = streams.iter().filter(|stream| stream.is_audio() == is_audio);
            if record.clone().count() == streams.clone().count() {
                let pairs = streams.zip(record).filter(|(_, (_, has_track))| *has_track);
                tracks.extend(pairs.map(|(new, (old, _))| (new.name.clone(), old.name.clone())));
            }
        }
        tracks
    }

    /// Reconstructs the streams of a revision that records none from the names and labels of `tracks`.
    fn infer_streams(
        &self,
        revision: &Metadata,
        tracks: &[&Track],
        is_edit: bool,
    ) -> Vec<FileStream> {
        let mapping = TrackMapping::from_saved(revision);
        let audio_names = get_audio_names(revision);
        let has_stream = |track: &&&Track| match &revision.origin {
            _ if track.is_audio() && audio_names.is_empty() => is_embedded(track),
            _ if track.is_audio() => audio_names.contains(&track.name),
            Some(origin) => origin.subtitle_streams.contains(&track.name),
            None => self.tracks.get(&track.name).is_none_or(|saved| saved.has_stream),
        };
        let get_stream_name = |track_name: &str| {
            let entry = mapping.streams.iter().find(|(_, name)| *name == track_name);
            entry.map_or(track_name, |(stream_name, _)| stream_name).to_owned()
        };
        let infer_stream = |track: &&Track| {
            let stream_name = get_stream_name(&track.name);
            let stream = FileStream {
                is_default: stream_name == "audio",
                is_forced: is_forced_name(&stream_name),
                ..describe_untitled(track)
            };
            match self.tracks.get(&track.name).filter(|saved| saved.has_stream) {
                // The label may be the owner's.
                Some(saved) if is_edit || saved.label == track.label => {
                    FileStream { is_accessible: saved.stream.is_accessible, ..stream }
                }
                _ => parse_label(stream, &track.label, tracks),
            }
        };
        let mut streams: Vec<_> = tracks.iter().filter(has_stream).map(infer_stream).collect();
        streams.sort_by_cached_key(|stream| {
            (stream.is_forced, split_number(&get_stream_name(&stream.name)).1)
        });
        streams
    }
}

fn describe_untitled(track: &Track) -> FileStream {
    // A file that replaces an untagged stream has the language `und`.
    let language = track.language.clone().filter(|language| language != "und");
    FileStream { name: track.name.clone(), language, ..FileStream::default() }
}

/// Returns the untitled `stream` with the flag or the title that yields `label` among `tracks`.
fn parse_label(stream: FileStream, label: &str, tracks: &[&Track]) -> FileStream {
    let base = strip_label_number(label);
    let accessible = FileStream { is_accessible: true, ..stream.clone() };
    // A file that replaces an untagged stream is labelled with its language code.
    let untagged =
        FileStream { language: stream.language.clone().or(Some("und".into())), ..stream.clone() };
    if [&stream, &untagged].map(create_stream_label).iter().any(|generated| generated == base) {
        return stream;
    } else if create_stream_label(&accessible) == base {
        return accessible;
    }
    // A title that contains the language's name is its own label, so `label` serves as the title.
    let is_numbered = tracks.iter().any(|track| track.label == base);
    FileStream { title: Some(if is_numbered { base } else { label }.into()), ..stream }
}
