//! Raw files and packaged tracks as sources for the uploader.

use std::{collections::BTreeMap, io, sync::Arc};

use anyhow::ensure;
use blindcast_client_core::owner::{Source, SourceRequest, SourceSegment, SourceTrack};
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_keys::CIPHERTEXT_OVERHEAD;
pub use blindcast_packaging::SegmentedTrack;
use blindcast_packaging::{
    layout::{MIN_PACKAGING_VERSION, SeekIndex, reorder_segment},
    subtitles::{create_segment, parse_segment},
};
use blindcast_title::{Metadata, Track};

use crate::identity::HashedInput;

/// Segments in the longest key range of a raw file.
const RAW_RANGE_LENGTH: u32 = 256;

/// Bytes of seek indexes in one revision header, which is half of that header's limit.
const MAX_TOTAL_INDEX_LENGTH: usize = 512 << 10;

/// Segmented tracks, which are numbered as in their own metadata.
pub trait PackagedTracks: Send + Sync + 'static {
    fn get_metadata(&self) -> &Metadata;
    /// Returns `None` for subtitles.
    fn get_table(&self, track: TrackIndex) -> Option<&SegmentedTrack>;
    fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize;
    /// Returns a CMAF fragment or a WebVTT document.
    fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>>;
}

/// A film with further subtitle tracks, which replace its own of the same names.
pub struct SubtitledFilm<T> {
    film: Arc<T>,
    metadata: Metadata,
    subtitles: BTreeMap<TrackIndex, Vec<Vec<u8>>>,
}

impl<T: PackagedTracks> SubtitledFilm<T> {
    pub fn new(film: Arc<T>) -> Self {
        Self { metadata: film.get_metadata().clone(), film, subtitles: BTreeMap::new() }
    }

    /// Cuts the WebVTT `document` at the film's chapters.
    pub fn add_track(&mut self, track: &Track, document: &str) -> anyhow::Result<()> {
        let cues = parse_segment(document.as_bytes())?;
        let index = self.metadata.find_track(&track.name).unwrap_or_else(|| {
            self.metadata.tracks.push(track.clone());
            TrackIndex(self.metadata.tracks.len() as u16 - 1)
        });
        let segments = (0..self.metadata.chapters.len())
            .map(|chapter| create_segment(&cues, self.metadata.get_chapter_times_ms(chapter)));
        self.subtitles.insert(index, segments.collect::<Result<_, _>>()?);
        Ok(())
    }
}

impl<T: PackagedTracks> PackagedTracks for SubtitledFilm<T> {
    fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    fn get_table(&self, track: TrackIndex) -> Option<&SegmentedTrack> {
        if self.subtitles.contains_key(&track) { None } else { self.film.get_table(track) }
    }

    fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize {
        match self.subtitles.get(&track) {
            Some(segments) => segments[segment.0 as usize].len(),
            None => self.film.get_segment_length(track, segment),
        }
    }

    fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>> {
        match self.subtitles.get(&track) {
            Some(segments) => Ok(segments[segment.0 as usize].clone()),
            None => self.film.read_segment(track, segment),
        }
    }
}

/// `read_block` fills a buffer with the block at an index, and checks it against `content`.
pub fn create_raw_source(
    metadata: &Metadata,
    content: &HashedInput,
    request: &SourceRequest,
    read_block: impl Fn(usize, &mut [u8]) -> io::Result<()> + Send + Sync + 'static,
) -> Source {
    let segments: Vec<_> = content
        .list_block_lengths()
        .map(|length| SourceSegment { start_ms: 0, duration_ms: 0, length })
        .collect();
    let track = SourceTrack {
        name: metadata.tracks[0].name.clone(),
        initialization: Vec::new(),
        range_lengths: plan_raw_ranges(request, segments.len() as u32),
        segments,
    };
    let read_segment = move |_: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
        read_block(segment.0 as usize, buffer)
    };
    Source {
        metadata: metadata.encode(),
        cut: Vec::new(),
        tracks: vec![track],
        reader: Arc::new(read_segment),
    }
}

/// Returns the lengths of a raw file's ranges. A range key depends on both bounds, so the saved
/// ranges that fit are kept: those of a revision of this length, and otherwise the latest ones.
fn plan_raw_ranges(request: &SourceRequest, segment_count: u32) -> Vec<u32> {
    let revisions = request.revisions.iter().chain(&request.healed);
    let saved: Vec<_> = revisions.map(|saved| saved.get_header().get_description()).collect();
    let current = saved.chunk_by(|first, second| first.epoch == second.epoch).next_back();
    let mut tracks: Vec<_> =
        current.into_iter().flatten().flat_map(|saved| &saved.tracks).collect();
    tracks.sort_by_cached_key(|track| track.get_segment_count() == segment_count);
    let mut saved_ends = BTreeMap::new();
    for range in tracks.iter().flat_map(|track| track.list_ranges()) {
        if !range.is_empty() && range.end <= segment_count {
            saved_ends.insert(range.start, range.end);
        }
    }
    let (mut start, mut lengths) = (0, Vec::new());
    while start < segment_count {
        let end = saved_ends.get(&start).copied();
        let end = end.unwrap_or(segment_count.min(start + RAW_RANGE_LENGTH));
        lengths.push(end - start);
        start = end;
    }
    lengths
}

/// Returns the tracks of `metadata`: from `film` if it has them, and otherwise inherited.
pub fn create_source(
    metadata: &Metadata,
    film: Option<Arc<impl PackagedTracks>>,
) -> anyhow::Result<Source> {
    create_partial_source(metadata, film, &[])
}

/// Like [`create_source`], but inherits the tracks `inherited_names` although `film` has them.
pub(crate) fn create_partial_source(
    metadata: &Metadata,
    film: Option<Arc<impl PackagedTracks>>,
    inherited_names: &[String],
) -> anyhow::Result<Source> {
    let duration_ms = metadata.timeline.get_duration_ms();
    ensure!(
        duration_ms <= u32::MAX.into(),
        "the film lasts {duration_ms} ms: expected at most {}",
        u32::MAX
    );
    let reordered = film.as_deref().filter(|_| metadata.packaging_version >= MIN_PACKAGING_VERSION);
    let seek_indexes = reordered.map(create_seek_indexes).unwrap_or_default();
    let (tracks, film_indices): (Vec<_>, Vec<_>) = (metadata.tracks.iter())
        .map(|track| {
            match film
                .as_deref()
                .filter(|_| !inherited_names.contains(&track.name))
                .and_then(|film| Some((film, film.get_metadata().find_track(&track.name)?)))
            {
                Some((film, index)) => {
                    (describe_track(film, index, seek_indexes.get(&index)), Some(index))
                }
                None => (SourceTrack::inherit(track.name.clone()), None),
            }
        })
        .unzip();
    let chapter_ends = (0..metadata.chapters.len())
        .zip(list_cut_end_segments(metadata))
        .flat_map(|(index, end)| [metadata.get_chapter_times_ms(index).end, end.into()]);
    let (cut, metadata) = (chapter_ends.flat_map(u64::to_le_bytes).collect(), metadata.encode());
    let read_segment = move |track: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
        let packaged = film.as_ref().zip(film_indices[usize::from(track.0)]);
        let (film, track) =
            packaged.ok_or_else(|| io::Error::other("an inherited track has no plaintext"))?;
        let mut bytes = film.read_segment(track, segment)?;
        if let Some((table, index)) = film.get_table(track).zip(seek_indexes.get(&track))
            && index.is_reordered(segment)
        {
            bytes = reorder_segment(table.get_header(), &bytes).map_err(io::Error::other)?;
        }
        buffer.copy_from_slice(&bytes);
        Ok(())
    };
    Ok(Source { metadata, cut, tracks, reader: Arc::new(read_segment) })
}

/// Returns the segments that the cut fingerprint covers, which depend only on the cut's first export.
pub(crate) fn list_cut_end_segments(metadata: &Metadata) -> Vec<u32> {
    let get_end = |index| metadata.get_chapter_segments(index).end;
    match &metadata.origin {
        Some(origin) if !origin.cut_end_segments.is_empty() => origin.cut_end_segments.clone(),
        _ => (0..metadata.chapters.len()).map(get_end).collect(),
    }
}

fn create_seek_indexes(film: &impl PackagedTracks) -> BTreeMap<TrackIndex, SeekIndex> {
    let (metadata, mut total_length) = (film.get_metadata(), 0);
    let indexes = metadata.iter_tracks().filter_map(|(track, _)| {
        Some((track, SeekIndex::create(film.get_table(track)?, metadata, CIPHERTEXT_OVERHEAD)?))
    });
    let is_within_limit = |(_, index): &(_, SeekIndex)| {
        total_length += index.encode().len();
        total_length <= MAX_TOTAL_INDEX_LENGTH
    };
    indexes.take_while(is_within_limit).collect()
}

fn describe_track(
    film: &impl PackagedTracks,
    track_index: TrackIndex,
    seek_index: Option<&SeekIndex>,
) -> SourceTrack {
    let cmaf_header = film.get_table(track_index).map(SegmentedTrack::create_initialization);
    let metadata = film.get_metadata();
    let track = &metadata.tracks[usize::from(track_index.0)];
    let ranges =
        (0..metadata.chapters.len()).map(|index| metadata.get_track_segments(track, index));
    let describe_segment = |segment| {
        let times_ms = metadata.get_segment_times_ms(track, segment);
        SourceSegment {
            start_ms: times_ms.start as u32,
            duration_ms: (times_ms.end - times_ms.start) as u32,
            length: film.get_segment_length(track_index, segment) as u32,
        }
    };
    SourceTrack {
        name: track.name.clone(),
        initialization: [cmaf_header, seek_index.map(SeekIndex::encode)]
            .map(Option::unwrap_or_default)
            .concat(),
        range_lengths: ranges.clone().map(|range| range.len() as u32).collect(),
        segments: ranges.flatten().map(SegmentIndex).map(describe_segment).collect(),
    }
}
