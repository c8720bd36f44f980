//! Converts WebVTT to SubRip for a download. ffmpeg's own conversion garbles braces and most
//! character references.

use std::{collections::BTreeSet, ops::Range};

use blindcast_packaging::{
    PackagingError, check_limit,
    subtitles::{Cue, format_timing_line, parse_segment},
};

use crate::Container;

/// SubRip has no escapes. This invisible character keeps a player from taking text for markup.
const WORD_JOINER: char = '\u{2060}';

/// ffmpeg's SubRip decoder removes this, so it separates text without a trace in an MP4 sample.
const EMPTY_OVERRIDE: &str = r"{\}";

/// Bytes of text in one sample of an MP4 text track.
const MAX_SAMPLE_TEXT_LENGTH: u64 = u16::MAX as u64;

/// The samples of an MP4 text track cannot overlap, so simultaneous cues become one cue there.
pub(crate) fn convert_document(
    webvtt: &str,
    container: Container,
) -> Result<String, PackagingError> {
    let convert_cue = |cue: &Cue| (cue.start_ms..cue.end_ms, convert_text(&cue.text, container));
    let mut cues: Vec<_> = parse_segment(webvtt.as_bytes())?.iter().map(convert_cue).collect();
    if container == Container::Mp4 {
        cues = merge_overlapping_cues(&cues)?;
    }
    let format_cue = |(number, (times_ms, text)): (usize, (Range<i64>, String))| {
        format!("{number}\n{}{text}\n\n", format_timing_line(times_ms))
    };
    Ok((1..).zip(cues).map(format_cue).collect())
}

/// Splits `cues`, which are ordered by their starts, wherever one of them starts or ends.
fn merge_overlapping_cues(
    cues: &[(Range<i64>, String)],
) -> Result<Vec<(Range<i64>, String)>, PackagingError> {
    let boundaries = cues.iter().flat_map(|(times_ms, _)| [times_ms.start, times_ms.end]);
    let boundaries = Vec::from_iter(BTreeSet::from_iter(boundaries));
    let (mut later_cues, mut shown, mut merged) = (cues.iter().peekable(), Vec::new(), Vec::new());
    for &[start_ms, end_ms] in boundaries.array_windows() {
        shown.extend(std::iter::from_fn(|| later_cues.next_if(|cue| cue.0.start <= start_ms)));
        shown.retain(|cue| cue.0.end > start_ms);
        // ASS draws one text in several layers.
        let mut seen = BTreeSet::new();
        let texts: Vec<_> =
            shown.iter().map(|cue| &*cue.1).filter(|text| seen.insert(*text)).collect();
        let text = texts.join("\n");
        let subject = "the size in bytes of simultaneous subtitles in an MP4 file";
        check_limit(subject, text.len() as u64, MAX_SAMPLE_TEXT_LENGTH)?;
        merged.extend((!text.is_empty()).then_some((start_ms..end_ms, text)));
    }
    Ok(merged)
}

/// Keeps bold, italic and underline, and closes them at the cue's end. In `webvtt`, every angle
/// bracket belongs to a tag.
fn convert_text(webvtt: &str, container: Container) -> String {
    let (mut output, mut open_tags) = (String::new(), Vec::new());
    for (index, part) in webvtt.split('<').enumerate() {
        let (tag, text) = part.split_once('>').filter(|_| index > 0).unwrap_or(("", part));
        match tag.split(['.', ' ']).next().unwrap_or_default() {
            name @ ("b" | "i" | "u") => {
                open_tags.push(name);
                output.extend(["<", name, ">"]);
            }
            name @ ("/b" | "/i" | "/u") => {
                if let Some(depth) = open_tags.iter().rposition(|open| *open == &name[1..]) {
                    open_tags.remove(depth);
                    output.extend(["<", name, ">"]);
                }
            }
            "rt" => output.push('('),
            "/rt" => output.push(')'),
            _ => {}
        }
        let text = html_escape::decode_html_entities(text).replace(['\r', '\0'], "");
        for letter in text.chars() {
            // The earlier characters may precede a tag that was left out.
            if matches!(
                (output.as_bytes(), letter),
                ([.., b'\\'], 'N' | 'n' | 'h')
                    | ([.., b'{'], '\\')
                    | ([.., b'{', b'A'..=b'Z' | b'a'..=b'z'], ':')
            ) {
                output.push(WORD_JOINER);
            }
            // ffmpeg's demuxer starts a cue at any line with two times around an arrow.
            if letter == '>' && output.ends_with("--") {
                match container {
                    Container::Mp4 => output += EMPTY_OVERRIDE,
                    Container::Matroska => output.push(WORD_JOINER),
                }
            }
            output.push(letter);
            // ffmpeg takes even `< b and c >` for a tag.
            match (letter, container) {
                ('<', Container::Mp4) => output += EMPTY_OVERRIDE,
                ('<', Container::Matroska) => output.push(WORD_JOINER),
                _ => {}
            }
        }
    }
    output.extend(open_tags.into_iter().rev().flat_map(|name| ["</", name, ">"]));
    // ffmpeg's decoder ends a cue at a line of spaces too.
    output.lines().filter(|line| !line.trim_ascii().is_empty()).collect::<Vec<_>>().join("\n")
}
