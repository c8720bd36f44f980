//! Input files as sources for the uploader.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use blindcast_client_core::owner::{Source, SourceSegment, SourceTrack};
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_keys::{RootSecret, SourceDigest};
use blindcast_media::PackagedFilm;
use blindcast_title::Metadata;

/// Bytes. Another length would prevent deduplication against saved revisions.
const RAW_SEGMENT_LENGTH: u64 = 1 << 20;

/// Segments per key range of a raw file. A change of length re-encrypts only the last range.
const RAW_RANGE_LENGTH: usize = 256;

/// An open regular file, with the state that it had when it was opened.
pub(crate) struct InputFile {
    pub(crate) path: PathBuf,
    file: File,
    initial_metadata: fs::Metadata,
}

impl InputFile {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot read {}", path.display());
        // Opening a named pipe would block, so the type is checked first.
        let is_file = fs::metadata(path).with_context(describe_failure)?.is_file();
        ensure!(is_file, "{} is not a regular file", path.display());
        let file = File::open(path).with_context(describe_failure)?;
        Ok(Self { path: path.into(), initial_metadata: file.metadata()?, file })
    }

    pub(crate) fn get_length(&self) -> u64 {
        self.initial_metadata.len()
    }

    /// Hashes `domain` and the content. `wrap_reader` observes the progress.
    pub(crate) fn compute_digest<'a, R: Read>(
        &'a self,
        owner: &RootSecret,
        domain: &[u8; 4],
        wrap_reader: impl FnOnce(&'a File) -> R,
    ) -> anyhow::Result<SourceDigest> {
        let mut hasher = owner.create_source_hasher();
        (hasher.update(domain).update_reader(wrap_reader(&self.file)))
            .with_context(|| format!("cannot read {}", self.path.display()))?;
        Ok(hasher.finish())
    }

    /// Fails if the content may differ from the one that was hashed.
    pub(crate) fn check_unchanged(&self) -> io::Result<()> {
        let (before, after) = (&self.initial_metadata, fs::metadata(&self.path)?);
        if (before.len(), before.modified()?) != (after.len(), after.modified()?) {
            return Err(io::Error::other(format!(
                "{} changed during the upload",
                self.path.display()
            )));
        }
        Ok(())
    }
}

pub(crate) fn create_raw_source(input: InputFile, name: Option<String>) -> Source {
    let length = input.get_length();
    let file_name = input.path.file_name().unwrap_or_default().to_string_lossy();
    let metadata = Metadata::describe_raw_file(name.unwrap_or_else(|| file_name.into()), length);
    let segments: Vec<_> = (0..length.div_ceil(RAW_SEGMENT_LENGTH).max(1))
        .map(|index| {
            let length = RAW_SEGMENT_LENGTH.min(length - index * RAW_SEGMENT_LENGTH) as u32;
            SourceSegment { start_ms: 0, duration_ms: 0, length }
        })
        .collect();
    let track = SourceTrack {
        name: metadata.tracks[0].name.clone(),
        initialization: Vec::new(),
        range_lengths: segments.chunks(RAW_RANGE_LENGTH).map(|range| range.len() as u32).collect(),
        segments,
    };
    let read_segment = move |_: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
        let result = input.file.read_exact_at(buffer, u64::from(segment.0) * RAW_SEGMENT_LENGTH);
        input.check_unchanged().and(result)
    };
    Source {
        metadata: metadata.encode(),
        cut: Vec::new(),
        tracks: vec![track],
        reader: Arc::new(read_segment),
    }
}

pub(crate) fn create_film_source(film: PackagedFilm) -> anyhow::Result<Source> {
    let metadata = &film.metadata;
    let duration_ms = metadata.timeline.get_duration_ms();
    ensure!(
        duration_ms <= u32::MAX.into(),
        "the film lasts {duration_ms} ms: expected at most {}",
        u32::MAX
    );
    let chapter_indices = 0..metadata.chapters.len();
    let tracks = metadata.iter_tracks().map(|(track_index, track)| {
        let ranges = chapter_indices.clone().map(|index| metadata.get_track_segments(track, index));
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
            initialization: film.get_initialization(track_index),
            range_lengths: ranges.clone().map(|range| range.len() as u32).collect(),
            segments: ranges.flatten().map(SegmentIndex).map(describe_segment).collect(),
        }
    });
    let tracks = tracks.collect();
    // Range keys depend on segment indices. If those moved, an old key could open another chapter.
    let chapter_ends = chapter_indices.flat_map(|index| {
        [metadata.get_chapter_times_ms(index).end, metadata.get_chapter_segments(index).end.into()]
    });
    let (cut, metadata) = (chapter_ends.flat_map(u64::to_le_bytes).collect(), metadata.encode());
    let read_segment = move |track: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
        film.read_segment(track, segment).map(|bytes| buffer.copy_from_slice(&bytes))
    };
    Ok(Source { metadata, cut, tracks, reader: Arc::new(read_segment) })
}
