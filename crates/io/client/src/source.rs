//! Files on disk and ffmpeg's output as sources for the uploader.

use std::{io, sync::Arc};

use blindcast_authoring::{
    history::TitleHistory,
    source::{self, PackagedTracks, SegmentedTrack},
};
use blindcast_client_core::owner::{Source, SourceRequest};
use blindcast_format::{Revision, SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, PackagedFilm};
use blindcast_title::Metadata;

use crate::input::InputFile;

pub(crate) fn create_raw_source(
    input: &Arc<InputFile>,
    metadata: &Metadata,
    request: &SourceRequest,
) -> Source {
    let file = input.clone();
    source::create_raw_source(metadata, &input.content, request, move |index, buffer| {
        file.read_block(index, buffer)
    })
}

pub(crate) fn create_source(
    metadata: &Metadata,
    film: Option<PackagedFilm>,
) -> anyhow::Result<Source> {
    source::create_source(metadata, film.map(|film| Arc::new(FilmTracks(film))))
}

/// Packages the sources of `healed`. An edit keeps its title's packaging version, so only the saved
/// chunks show whether a dub was cut at whole packets.
pub(crate) fn package_for_repair(
    history: &TitleHistory,
    healed: &Revision,
    options: &PackageOptions,
    package: impl Fn(&PackageOptions) -> anyhow::Result<PackagedFilm>,
) -> anyhow::Result<PackagedFilm> {
    let film = Arc::new(FilmTracks(package(options)?));
    let cut_dubs = &film.0.cut_dubs;
    if cut_dubs.is_empty() || cut_dubs.iter().any(|name| history.is_reproduced(&film, healed, name))
    {
        return Ok(Arc::into_inner(film).expect("no source refers to the film").0);
    }
    package(&PackageOptions { cuts_dubs_at_packets: true, ..options.clone() })
}

pub(crate) struct FilmTracks(pub(crate) PackagedFilm);

impl PackagedTracks for FilmTracks {
    fn get_metadata(&self) -> &Metadata {
        &self.0.metadata
    }

    fn get_table(&self, track: TrackIndex) -> Option<&SegmentedTrack> {
        self.0.get_table(track)
    }

    fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize {
        self.0.get_segment_length(track, segment)
    }

    fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>> {
        self.0.read_segment(track, segment)
    }
}
