//! Subtitle files and embedded streams, converted to one padded WebVTT segment per chapter.

mod cue;
pub(crate) mod tracks;

use std::{
    fs::File,
    io::{Read, Seek, Write},
    ops::Range,
    path::Path,
};

pub(crate) use cue::Cue;
use cue::{parse_cues, write_document};

use crate::{
    MediaError,
    error::check_limit,
    ffmpeg::{FILM_FORMATS, Invocation},
    language::get_country_domain,
    mux::MPEGTS_OFFSET_S,
    probe::Stream,
    rescale,
};

/// Bytes. Styled ASS files with embedded fonts reach tens of megabytes.
const MAX_FILE_LENGTH: u64 = 64 << 20;

/// Bytes. Segments are padded to a power of two, so their length reveals little about the dialogue.
const MIN_SEGMENT_LENGTH: usize = 4096;

fn is_text_codec(stream: &Stream) -> bool {
    matches!(&*stream.codec_name, "subrip" | "ass" | "ssa" | "webvtt" | "mov_text" | "text")
}

/// Returns the cues of an SRT, WebVTT or ASS file, and the name of its character encoding.
fn read_file(path: &Path, language: &str) -> Result<(Vec<Cue>, &'static str), MediaError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_LENGTH + 1).read_to_end(&mut bytes))
        .map_err(|cause| MediaError::Unreadable { path: path.into(), cause })?;
    let invalid = |cause| MediaError::InvalidSubtitles { origin: format!("{path:?}"), cause };
    if bytes.len() as u64 > MAX_FILE_LENGTH {
        return Err(invalid(format!("the file is larger than {MAX_FILE_LENGTH} bytes")));
    }
    let mut detector = chardetng::EncodingDetector::new();
    detector.feed(&bytes, true);
    let (text, encoding, _) =
        detector.guess(Some(get_country_domain(language).as_bytes()), true).decode(&bytes);
    let cues = match text.find("[Script Info]") {
        Some(start) => parse_cues(&convert_ass(&text[start..], path)?),
        None => parse_cues(&text),
    };
    match cues.map_err(invalid)? {
        cues if cues.is_empty() => Err(invalid(
            "no cue was found; expected SRT, WebVTT or ASS text (UTF-16 needs a byte order mark)"
                .into(),
        )),
        cues => Ok((cues, encoding.name())),
    }
}

fn convert_ass(text: &str, path: &Path) -> Result<String, MediaError> {
    let mut input = tempfile::tempfile()?;
    input.write_all(text.replace('\r', "\n").as_bytes())?;
    input.rewind()?;
    let output = Invocation::new_ffmpeg()
        .add_options("-f ass -i pipe:0 -f webvtt pipe:1")
        .set_stdin(input)
        .run(format!("converting {path:?}"))?;
    Ok(decode_converted(&output))
}

/// ffmpeg's WebVTT encoder leaves the ASS escape for a no-break space in the text.
fn decode_converted(output: &[u8]) -> String {
    String::from_utf8_lossy(output).replace("\\h", "\u{a0}")
}

/// Returns the cues of each of `streams`, in one pass over the source.
fn extract_streams(
    path: &Path,
    streams: &[&Stream],
    origin: i64,
) -> Result<Vec<Vec<Cue>>, MediaError> {
    if streams.is_empty() {
        return Ok(Vec::new());
    }
    let directory = tempfile::tempdir()?;
    let get_output_path = |stream: &Stream| directory.path().join(stream.index.to_string());
    let mut invocation =
        Invocation::new_ffmpeg().add_options("-copyts").add_input(path, FILM_FORMATS);
    for stream in streams {
        let codec = if stream.codec_name == "webvtt" { "copy" } else { "webvtt" };
        invocation = invocation
            .add_options(&format!("-map 0:{} -c:s {codec} -f webvtt", stream.index))
            .add_output(&get_output_path(stream));
    }
    invocation.run("extracting subtitles")?;
    let read_stream = |stream: &&Stream| {
        let text = decode_converted(&std::fs::read(get_output_path(stream))?);
        let cues = parse_cues(&text).map_err(|cause| MediaError::InvalidSubtitles {
            origin: format!("stream {}", stream.index),
            cause,
        })?;
        Ok(shift_cues(cues, -rescale(origin, 1, 1000)))
    };
    streams.iter().map(read_stream).collect()
}

fn shift_cues(mut cues: Vec<Cue>, shift_ms: i64) -> Vec<Cue> {
    for cue in &mut cues {
        (cue.start_ms, cue.end_ms) = ((cue.start_ms + shift_ms).max(0), cue.end_ms + shift_ms);
    }
    cues.retain(|cue| cue.start_ms < cue.end_ms);
    cues
}

/// Returns the padded document of the cues within `times_ms`, clipped to that range.
pub(crate) fn create_segment(cues: &[Cue], times_ms: Range<u64>) -> Result<Vec<u8>, MediaError> {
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
    check_limit(subject, padded_length as u64, crate::MAX_SEGMENT_LENGTH)?;
    bytes.resize(padded_length, b'\n');
    Ok(bytes)
}

fn parse_segment(segment: &[u8]) -> Result<Vec<Cue>, MediaError> {
    parse_cues(&String::from_utf8_lossy(segment))
        .map_err(|cause| MediaError::InvalidSubtitles { origin: "a stored segment".into(), cause })
}

/// Returns `segment` with its cues `skipped_ms` earlier.
pub fn shift_subtitle_segment(segment: &[u8], skipped_ms: u64) -> Result<Vec<u8>, MediaError> {
    Ok(write_document(&shift_cues(parse_segment(segment)?, -(skipped_ms as i64))).into_bytes())
}

/// Joins the segments of one track into a WebVTT document.
///
/// The halves of a cue that was clipped at a chapter boundary are joined again.
pub fn join_subtitle_segments(segments: &[Vec<u8>]) -> Result<String, MediaError> {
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

/// Adds the header that aligns a segment's cues with the output of `convert_to_mpegts`.
pub fn add_mpegts_timestamp_map(segment: &[u8]) -> Vec<u8> {
    let ticks = MPEGTS_OFFSET_S * 90_000;
    let header = format!("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{ticks},LOCAL:00:00:00.000");
    [header.as_bytes(), segment.strip_prefix(b"WEBVTT").unwrap_or(segment)].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clips_a_cue_at_a_chapter_boundary_and_joins_it_again() {
        let document = "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nFirst\n\n\
            00:00:03.000 --> 00:00:05.000\nBoth\n";
        let cues = parse_cues(document).unwrap();
        let segments = [0..4000, 4000..8000].map(|times| create_segment(&cues, times).unwrap());
        assert_eq!(segments.each_ref().map(Vec::len), [MIN_SEGMENT_LENGTH; 2]);
        assert_eq!(join_subtitle_segments(&segments).unwrap(), document);
        let second = shift_subtitle_segment(&segments[1], 4000).unwrap();
        assert_eq!(second, b"WEBVTT\n\n00:00:00.000 --> 00:00:01.000\nBoth\n");
    }
}
