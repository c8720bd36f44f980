//! A generated title in the form that the uploader reads.

use std::sync::Arc;

use blindcast_client_core::owner::{Source, SourceSegment, SourceTrack};
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_title::{Chapter, Metadata, Track, TrackKind};

use crate::{
    TitleContent,
    content::{CANARY, TrackContent},
};

/// Bits per second for each square of a generated rendition's height, as in encoded films.
const BIT_S_PER_SQUARED_HEIGHT: f64 = 5.0;

/// Returns the bit rate of the densest segment, as an upload records it.
fn measure_peak_bit_s(track: &TrackContent) -> u32 {
    let rates = track.segments.iter().map(|segment| {
        8000.0 * f64::from(segment.length) / f64::from(segment.duration_ms.max(1000))
    });
    rates.fold(0.0, f64::max) as u32
}

/// Returns metadata with which the player opens the title and chooses its renditions, although it
/// cannot decode the segments.
pub(super) fn describe_title(tracks: &[TrackContent]) -> Metadata {
    let describe_track = |track: &TrackContent| {
        let (codec, peak_bit_s) = (String::new(), measure_peak_bit_s(track));
        let kind = match track.name.split(':').next() {
            Some("video") => {
                let height = (f64::from(peak_bit_s) / BIT_S_PER_SQUARED_HEIGHT).sqrt() as u32;
                TrackKind::Video { codec, peak_bit_s, width: height * 16 / 9, height }
            }
            Some("audio") => TrackKind::Audio { codec, peak_bit_s, channel_count: 2 },
            _ => TrackKind::Subtitle,
        };
        Track { name: track.name.clone(), label: track.name.clone(), language: None, kind }
    };
    let chapters = tracks[0].list_range_lengths().into_iter().scan(0, |start, length| {
        let first_segment = SegmentIndex(std::mem::replace(start, *start + length));
        Some(Chapter { title: String::new(), first_segment })
    });
    Metadata {
        name: CANARY.escape_ascii().to_string(),
        packaging_version: 0,
        origin: None,
        chapter_sources: Vec::new(),
        timeline: tracks[0]
            .segments
            .iter()
            .map(|segment| segment.duration_ms)
            .collect::<Vec<_>>()
            .into(),
        chapters: chapters.collect(),
        tracks: tracks.iter().map(describe_track).collect(),
    }
}

pub(super) fn create_source(content: &TitleContent) -> Source {
    let (content, tracks) = (content.clone(), content.generate_tracks());
    let describe_track = |track: &TrackContent| SourceTrack {
        name: track.name.clone(),
        initialization: CANARY.to_vec(),
        range_lengths: track.list_range_lengths(),
        segments: (track.segments.iter())
            .map(|segment| SourceSegment {
                start_ms: segment.start_ms,
                duration_ms: segment.duration_ms,
                length: segment.length,
            })
            .collect(),
    };
    Source {
        metadata: describe_title(&tracks).encode(),
        cut: content.get_segment_count().to_le_bytes().to_vec(),
        tracks: tracks.iter().map(describe_track).collect(),
        reader: Arc::new(move |track: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
            let segment_content = &tracks[usize::from(track.0)].segments[segment.0 as usize];
            content.fill_plaintext(track, segment, segment_content, buffer);
            Ok(())
        }),
    }
}
