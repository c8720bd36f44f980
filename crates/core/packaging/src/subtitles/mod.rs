//! SRT, WebVTT and ASS text, converted to one padded WebVTT segment per chapter.

mod ass;
mod cue;
mod embedded;
mod markup;
mod parse;
mod region;

use std::ops::Range;

pub use cue::Cue;
use cue::write_document;
pub use embedded::{
    MAX_DOCUMENT_LENGTH, TextStream, align_cues, compute_extraction_offsets, format_timing_line,
};
pub(crate) use embedded::{TextFormat, TextPacket};
use parse::parse_decoded_text;
pub use parse::{ParsedSubtitles, ShiftedExtraction, parse_extracted_subtitles, parse_subtitles};

use crate::{PackagingError, check_limit};

/// Bytes. Segments are padded to a power of two, so their length reveals little about the dialogue.
const MIN_SEGMENT_LENGTH: usize = 4096;

const FILM_TIMES_NOTE: &str = "NOTE Blindcast: times count from the film's first frame";

/// Adds a comment to the WebVTT `document` that says that its times have no audio lead.
pub fn mark_film_times(document: &str) -> String {
    document.replacen('\n', &format!("\n\n{FILM_TIMES_NOTE}\n"), 1)
}

/// Returns whether `document` has the comment of [`mark_film_times`].
pub fn has_film_times(document: &str) -> bool {
    document.contains(FILM_TIMES_NOTE)
}

/// Adds `shift_ms` to all times, and clips the cues at time 0.
pub fn shift_cues(mut cues: Vec<Cue>, shift_ms: i64) -> Vec<Cue> {
    for cue in &mut cues {
        (cue.start_ms, cue.end_ms) = ((cue.start_ms + shift_ms).max(0), cue.end_ms + shift_ms);
    }
    cues.retain(|cue| cue.start_ms < cue.end_ms);
    cues
}

/// Returns the padded document of the cues within `times_ms`, clipped to that range.
pub fn create_segment(cues: &[Cue], times_ms: Range<u64>) -> Result<Vec<u8>, PackagingError> {
    let (start_ms, end_ms) = (times_ms.start as i64, times_ms.end as i64);
    let clipped: Vec<_> = (cues.iter())
        .filter(|cue| cue.start_ms < end_ms && start_ms < cue.end_ms)
        .map(|cue| Cue {
            start_ms: cue.start_ms.max(start_ms),
            end_ms: cue.end_ms.min(end_ms),
            ..cue.clone()
        })
        .collect();
    let mut bytes = write_document(&clipped).into_bytes();
    let padded_length = bytes.len().next_power_of_two().max(MIN_SEGMENT_LENGTH);
    let subject = "the padded size in bytes of one chapter's subtitles";
    check_limit(subject, padded_length as u64, crate::MAX_HD_SEGMENT_LENGTH)?;
    bytes.resize(padded_length, b'\n');
    Ok(bytes)
}

/// Returns the cues of a stored segment, or of a document that joins segments.
pub fn parse_segment(segment: &[u8]) -> Result<Vec<Cue>, PackagingError> {
    parse_decoded_text(&String::from_utf8_lossy(segment), None)
        .map(|subtitles| subtitles.cues)
        .map_err(|cause| PackagingError::InvalidSubtitles {
            origin: "a stored segment".into(),
            cause,
        })
}

/// Returns `segment` with its cues `skipped_ms` earlier.
pub fn shift_subtitle_segment(segment: &[u8], skipped_ms: u64) -> Result<Vec<u8>, PackagingError> {
    Ok(write_document(&shift_cues(parse_segment(segment)?, -(skipped_ms as i64))).into_bytes())
}

/// Joins the segments of one track into a WebVTT document.
///
/// The halves of a cue that was clipped at a chapter boundary are joined again.
pub fn join_subtitle_segments(segments: &[Vec<u8>]) -> Result<String, PackagingError> {
    let mut cues: Vec<Cue> = Vec::new();
    for segment in segments {
        let earlier_count = cues.len();
        let segment_cues = parse_segment(segment)?;
        let first_start_ms = segment_cues.first().map(|cue| cue.start_ms);
        for cue in segment_cues {
            let candidate_count =
                if Some(cue.start_ms) == first_start_ms { earlier_count } else { 0 };
            let first_half = cues[..candidate_count].iter_mut().find(|earlier| {
                earlier.end_ms == cue.start_ms
                    && (&earlier.text, &earlier.settings) == (&cue.text, &cue.settings)
            });
            match first_half {
                Some(first_half) => first_half.end_ms = cue.end_ms,
                None => cues.push(cue),
            }
        }
    }
    Ok(write_document(&cues))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clips_a_cue_at_a_chapter_boundary_and_joins_it_again() {
        let document = "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nFirst\n\n\
            00:00:03.000 --> 00:00:05.000\nBoth\n";
        let cues = parse_subtitles(document).unwrap().cues;
        let segments = [0..4000, 4000..8000].map(|times| create_segment(&cues, times).unwrap());
        assert_eq!(segments.each_ref().map(Vec::len), [MIN_SEGMENT_LENGTH; 2]);
        assert_eq!(join_subtitle_segments(&segments).unwrap(), document);
        let second = shift_subtitle_segment(&segments[1], 4000).unwrap();
        assert_eq!(second, b"WEBVTT\n\n00:00:00.000 --> 00:00:01.000\nBoth\n");
    }

    #[test]
    fn reads_a_segment_whose_conversion_put_a_nul_after_a_colon() {
        let srt = "1\n00:00:01,000 --> 00:00:02,000\nAna:{\\an8}\0 Hello\n";
        let segment = create_segment(&parse_subtitles(srt).unwrap().cues, 0..4000).unwrap();
        assert!(join_subtitle_segments(&[segment]).unwrap().ends_with("Ana:\0 Hello\n"));
    }
}
