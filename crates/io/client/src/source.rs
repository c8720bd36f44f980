//! Files on disk and ffmpeg's output as sources for the uploader.

use std::{io, sync::Arc};

use blindcast_authoring::{
    history::TitleHistory,
    source::{self, PackagedTracks, SegmentedTrack},
};
use blindcast_client_core::owner::{Source, SourceRequest};
use blindcast_format::{Revision, SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, PackagedFilm};
use blindcast_packaging::{EXACT_CUT_VERSION, INVENTORY_VERSION};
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
/// chunks show by which version's rules a dub was packaged.
pub(crate) fn package_for_repair(
    history: &TitleHistory,
    healed: &Revision,
    options: &PackageOptions,
    package: impl Fn(&PackageOptions) -> anyhow::Result<PackagedFilm>,
) -> anyhow::Result<PackagedFilm> {
    let package_with = |version| {
        package(&PackageOptions { repaired_dub_version: Some(version), ..options.clone() })
    };
    for version in [INVENTORY_VERSION, EXACT_CUT_VERSION] {
        let film = Arc::new(FilmTracks(package_with(version)?));
        let dubs = &film.0.versioned_dubs;
        if dubs.is_empty() || dubs.iter().any(|name| history.is_reproduced(&film, healed, name)) {
            return Ok(Arc::into_inner(film).expect("no source refers to the film").0);
        }
    }
    package_with(EXACT_CUT_VERSION - 1)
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
