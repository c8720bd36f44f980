//! The track of each packaged stream and file, and a film under those names.

use std::{collections::BTreeMap, io, sync::Arc};

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_packaging::language::SHADOWED_STREAM_SUFFIX;
use blindcast_title::{Metadata, Track};

use super::names::{describe_renaming, get_audio_names, iter_numbered_names};
use crate::source::{PackagedTracks, SegmentedTrack};

#[derive(Debug, Default)]
pub struct TrackMapping {
    /// Track names by stream name. An absent stream has the track of its own name.
    pub(crate) streams: BTreeMap<String, String>,
    /// Track names by the packaged name of each added file, or `None` to leave the file out. A file
    /// replaces the stream that has its track.
    pub(crate) files: BTreeMap<String, Option<String>>,
}

impl TrackMapping {
    /// Returns the mapping that `saved` stores for its video file. Its stream names are those of its own
    /// packaging version, and before `INVENTORY_VERSION` also of the program that saved it.
    pub fn from_saved(saved: &Metadata) -> Self {
        let audio = iter_numbered_names("audio").zip(get_audio_names(saved).iter().cloned());
        let subtitles = saved.origin.iter().flat_map(|origin| origin.subtitle_names.clone());
        Self { streams: audio.chain(subtitles).collect(), files: BTreeMap::new() }
    }

    pub(crate) fn get_track<'a>(&'a self, stream_name: &'a str) -> &'a str {
        self.streams.get(stream_name).map_or(stream_name, |name| name)
    }

    pub fn iter_file_tracks(&self) -> impl Iterator<Item = &String> {
        self.files.values().flatten()
    }

    /// Returns the track that the packaged track `name` becomes, unless that is an added file.
    pub(crate) fn find_stream_track<'a>(&'a self, name: &'a str) -> Option<&'a str> {
        (!self.files.contains_key(name)).then(|| self.get_track(get_stream_name(name)))
    }

    /// Returns `film` with the tracks' names and this mapping in its origin, and a note for each change.
    pub fn apply<T: PackagedTracks>(&self, film: Arc<T>) -> (Arc<MappedFilm<T>>, Vec<String>) {
        let packaged = film.get_metadata();
        let mut metadata = Metadata { tracks: Vec::new(), ..packaged.clone() };
        let (mut indices, mut notes) = (Vec::new(), Vec::new());
        for (index, track) in packaged.iter_tracks() {
            let name = match self.find_stream_track(&track.name) {
                Some(name) if self.iter_file_tracks().any(|file_track| file_track == name) => {
                    notes.push(format!(
                        "{name}: the stream is left out, because a file provides it"
                    ));
                    None
                }
                Some(name) => Some(name),
                None => self.files[&track.name].as_deref(),
            };
            let Some(name) = name else { continue };
            notes.extend((name != track.name).then(|| describe_renaming(&track.name, name)));
            metadata.tracks.push(Track { name: name.into(), ..track.clone() });
            indices.push(index);
        }
        if let Some(origin) = &mut metadata.origin {
            let get_track = |name: &String| self.get_track(name).to_owned();
            let audio_count = origin.streams.iter().filter(|stream| stream.is_audio()).count();
            let audio = Vec::from_iter(iter_numbered_names("audio").take(audio_count));
            if audio.iter().any(|name| get_track(name) != *name) {
                origin.audio_names = audio.iter().map(get_track).collect();
            }
            origin.subtitle_names = (origin.subtitle_streams.iter())
                .map(|name| (name.clone(), get_track(name)))
                .filter(|(stream_name, track_name)| stream_name != track_name)
                .collect();
            origin.subtitle_streams = origin.subtitle_streams.iter().map(get_track).collect();
            origin.streams.iter_mut().for_each(|stream| stream.name = get_track(&stream.name));
        }
        (Arc::new(MappedFilm { film, metadata, indices }), notes)
    }
}

fn get_stream_name(packaged_name: &str) -> &str {
    packaged_name.strip_suffix(SHADOWED_STREAM_SUFFIX).unwrap_or(packaged_name)
}

/// Returns the name of the track of `film` that has the content of the stream `stream_name`.
pub(crate) fn find_packaged_name<'a>(
    film: &'a Metadata,
    file_names: &[String],
    stream_name: &str,
) -> Option<&'a str> {
    let mut names = film.tracks.iter().map(|track| &track.name);
    Some(names.find(|name| get_stream_name(name) == stream_name && !file_names.contains(name))?)
}

/// Returns whether a stream has another track in `after` than in `before`, which is of the same file.
pub(crate) fn is_remapped(before: &Metadata, after: &Metadata) -> bool {
    let Some(origin) = &before.origin else { return false };
    let [old, new] = [before, after].map(TrackMapping::from_saved);
    old.streams.keys().chain(new.streams.keys()).any(|name| {
        // A subtitle stream that Studio left out has no track in its revisions.
        let has_stream = name.starts_with("audio")
            || [Some(origin), after.origin.as_ref()].iter().zip([&old, &new]).all(
                |(origin, mapping)| {
                    origin.is_some_and(|origin| {
                        origin.subtitle_streams.contains(mapping.get_track(name))
                    })
                },
            );
        has_stream && old.get_track(name) != new.get_track(name)
    })
}

/// A packaged film whose tracks have their names in the title.
pub struct MappedFilm<T> {
    film: Arc<T>,
    metadata: Metadata,
    /// The index in `film` of each track of `metadata`.
    indices: Vec<TrackIndex>,
}

impl<T: PackagedTracks> PackagedTracks for MappedFilm<T> {
    fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    fn get_table(&self, track: TrackIndex) -> Option<&SegmentedTrack> {
        self.film.get_table(self.indices[usize::from(track.0)])
    }

    fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize {
        self.film.get_segment_length(self.indices[usize::from(track.0)], segment)
    }

    fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>> {
        self.film.read_segment(self.indices[usize::from(track.0)], segment)
    }
}
