//! Reads subtitle text by its content, because files are often labeled as another format.

use super::{
    ass,
    cue::{Cue, parse_timestamp},
    markup::{Format, convert_markup},
    region::{Regions, apply_region, parse_regions},
};

/// Time on screen of a cue that ends before it starts, unless the next cue starts earlier.
const INVERTED_CUE_DURATION_MS: i64 = 3000;

/// Two times with minutes and seconds have this many digits.
const MIN_TIMING_DIGIT_COUNT: usize = 8;

const SETTING_NAMES: [&str; 5] = ["vertical", "line", "position", "size", "align"];

#[derive(Debug)]
pub struct ParsedSubtitles {
    /// The cues that have text and a duration, ordered by start time.
    pub cues: Vec<Cue>,
    /// Line numbers of the cues whose end time was replaced, because it preceded the start time.
    pub inverted_line_numbers: Vec<usize>,
    /// The number of cues that a muxer had appended to the text of another cue.
    pub separated_count: usize,
}

/// A second extraction of an embedded stream, at a later time offset. SRT has no escapes, but only
/// the timing lines that the extraction itself wrote differ between the two documents.
#[derive(Clone, Copy)]
pub struct ShiftedExtraction<'a> {
    pub document: &'a str,
    /// What the first extraction added to the times of the stream's packets.
    pub first_offset_ms: i64,
}

/// Parses SRT, WebVTT or ASS. The error names the line of an invalid time.
pub fn parse_subtitles(document: &str) -> Result<ParsedSubtitles, String> {
    parse_extracted_subtitles(document, None)
}

/// Like `parse_subtitles`. With `shifted`, a timing line in the text of a packet remains text.
pub fn parse_extracted_subtitles(
    document: &str,
    shifted: Option<ShiftedExtraction>,
) -> Result<ParsedSubtitles, String> {
    if document.contains(":\0") {
        return Err("it is UTF-32, or UTF-16 without a byte order mark; save it as UTF-8".into());
    }
    parse_decoded_text(document, shifted)
}

fn split_lines(document: &str) -> Vec<&str> {
    // Byte order marks remain inside concatenated files, and DOS editors append 0x1A.
    let is_padding = |letter: char| letter.is_whitespace() || "\u{feff}\u{1a}\0".contains(letter);
    let lines = document.split("\r\n").flat_map(|part| part.split(['\n', '\r']));
    lines.map(|line| line.trim_matches(is_padding)).collect()
}

/// Like `parse_extracted_subtitles`, for a `document` whose encoding is known to be UTF-8.
pub(super) fn parse_decoded_text(
    document: &str,
    shifted: Option<ShiftedExtraction>,
) -> Result<ParsedSubtitles, String> {
    let lines = split_lines(document);
    let mut preamble = lines.iter().take_while(|line| !line.contains("-->"));
    let (mut entries, separated_count) = if preamble.any(|line| ass::is_section_header(line)) {
        (ass::parse_events(&lines)?, 0)
    } else if let Some(shifted) = shifted {
        parse_packets(&lines, shifted)?
    } else {
        let is_webvtt = lines.iter().any(|line| line.starts_with("WEBVTT"));
        (parse_blocks(&lines, &find_timing_lines(&lines, is_webvtt), is_webvtt)?, 0)
    };
    entries.retain(|(_, cue)| cue.start_ms != cue.end_ms && !cue.text.is_empty());
    entries.sort_by_key(|(_, cue)| cue.start_ms);
    let (line_indices, mut cues): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    let mut inverted_line_numbers = Vec::new();
    for (index, line_index) in line_indices.into_iter().enumerate() {
        let Cue { start_ms, end_ms, .. } = cues[index];
        if end_ms < start_ms {
            let next = cues.get(cues.partition_point(|cue| cue.start_ms <= start_ms));
            let next_start_ms = next.map_or(i64::MAX, |cue| cue.start_ms);
            cues[index].end_ms = next_start_ms.min(start_ms + INVERTED_CUE_DURATION_MS);
            inverted_line_numbers.push(line_index + 1);
        }
    }
    Ok(ParsedSubtitles { cues, inverted_line_numbers, separated_count })
}

/// Returns the cues of an extracted stream, and how many of them were in another cue's packet.
///
/// Muxers join the cues of a file that lacks the blank lines between them. In SRT, such a cue has
/// its number after the previous text. WebVTT allows no arrow in text.
fn parse_packets(
    lines: &[&str],
    shifted: ShiftedExtraction,
) -> Result<(Vec<(usize, Cue)>, usize), String> {
    let (shifted_lines, is_webvtt) = (split_lines(shifted.document), lines[0] == "WEBVTT");
    if shifted_lines.len() != lines.len() {
        let [first, second] = [lines.len(), shifted_lines.len()];
        return Err(format!("two extractions have {first} and {second} lines"));
    }
    let starts_packet = |index: usize| lines[index] != shifted_lines[index];
    let follows_number =
        |index: usize| index >= 2 && is_cue_number(lines[index - 1]) && !starts_packet(index - 2);
    let starts_cue = |&index: &usize| {
        starts_packet(index)
            || ((is_webvtt || follows_number(index)) && parse_timing(lines[index]).is_ok())
    };
    let timing_indices: Vec<_> = (0..lines.len()).filter(starts_cue).collect();
    let (mut entries, mut separated_count) = (parse_blocks(lines, &timing_indices, is_webvtt)?, 0);
    for (_, cue) in entries.iter_mut().filter(|(index, _)| !starts_packet(*index)) {
        cue.start_ms += shifted.first_offset_ms;
        cue.end_ms += shifted.first_offset_ms;
        separated_count += 1;
    }
    Ok((entries, separated_count))
}

/// Returns each cue of SRT or WebVTT with the index of its timing line.
fn parse_blocks(
    lines: &[&str],
    timing_indices: &[usize],
    is_webvtt: bool,
) -> Result<Vec<(usize, Cue)>, String> {
    let regions = if is_webvtt { parse_regions(lines) } else { Regions::new() };
    let mut cues = Vec::new();
    for (position, &index) in timing_indices.iter().enumerate() {
        let mut cue = parse_timing(lines[index])
            .map_err(|cause| format!("line {}, {:?}: {cause}", index + 1, lines[index]))?;
        apply_region(&mut cue, lines[index], &regions);
        let body = match timing_indices.get(position + 1) {
            Some(&next) => strip_identifier(&lines[index + 1..next], is_webvtt),
            None => &lines[index + 1..],
        };
        cue.text = join_text_lines(body, is_webvtt);
        cues.push((index, cue));
    }
    Ok(cues)
}

/// Also finds mistyped timing lines, so that they are reported instead of shown as text. A line
/// that resembles one is text if it continues a cue.
fn find_timing_lines(lines: &[&str], is_webvtt: bool) -> Vec<usize> {
    let (mut is_in_cue, mut follows_timing, mut is_in_comment) = (false, false, false);
    let is_timing_line = |index: &usize| {
        let line = lines[*index].trim_start_matches(is_direction_mark);
        let starts_comment = !is_in_cue && line.split_whitespace().next() == Some("NOTE");
        is_in_comment = !line.is_empty() && (is_in_comment || starts_comment);
        let starts_with_digit = line.trim_start_matches('-').starts_with(char::is_numeric);
        let colon_count = line.matches(':').count();
        let resembles_timing = (line.contains("-->") && colon_count > 0)
            || (colon_count >= 4 && !line.contains(char::is_alphabetic));
        // Some files lack the blank line between cues. There, a cue number marks the next one.
        let is_text = is_in_cue && !(line.contains("-->") && is_cue_number(lines[index - 1]));
        let precedes_timing = lines.get(index + 1).is_some_and(|next| parse_timing(next).is_ok());
        let is_text = is_text || (is_webvtt && (is_in_comment || precedes_timing));
        // Where a timing line belongs, an arrow among digits is one, however they are mistyped.
        let follows_number = *index > 0 && is_cue_number(lines[index - 1]);
        let has_arrow = line.contains("-->")
            || (follows_number && ["->", "–>", "—>", "→"].iter().any(|arrow| line.contains(arrow)));
        let is_mistyped =
            has_arrow && line.matches(char::is_numeric).count() >= MIN_TIMING_DIGIT_COUNT;
        let is_timing = ((starts_with_digit && resembles_timing) || is_mistyped)
            && (!is_text || parse_timing(line).is_ok());
        follows_timing = is_timing || (follows_timing && line.is_empty());
        is_in_cue = follows_timing || (is_in_cue && !line.is_empty());
        is_timing
    };
    (0..lines.len()).filter(is_timing_line).collect()
}

/// Editors for right-to-left scripts add these invisible characters to any line.
fn is_direction_mark(letter: char) -> bool {
    matches!(letter, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn is_cue_number(line: &str) -> bool {
    let line = line.trim_matches(is_direction_mark);
    !line.is_empty() && line.bytes().all(|byte| byte.is_ascii_digit())
}

fn parse_timing(line: &str) -> Result<Cue, &'static str> {
    const SYNTAX: &str = "expected times such as 00:01:02,500 --> 00:01:04,000";
    let line = line.replace(is_direction_mark, "");
    let (start, rest) = line.split_once("-->").ok_or(SYNTAX)?;
    let mut words = rest.split_whitespace();
    let start_ms = parse_timestamp(start.trim()).ok_or(SYNTAX)?;
    let end_ms = words.next().and_then(parse_timestamp).ok_or(SYNTAX)?;
    let is_setting =
        |word: &&str| word.split_once(':').is_some_and(|(name, _)| SETTING_NAMES.contains(&name));
    let settings = words.filter(is_setting).flat_map(|word| [" ", word]).collect();
    Ok(Cue { start_ms, end_ms, settings, text: String::new() })
}

/// Removes the next cue's number or identifier from the lines between two timing lines.
fn strip_identifier<'a>(lines: &'a [&'a str], is_webvtt: bool) -> &'a [&'a str] {
    match lines {
        [text @ .., "", _] if is_webvtt => text,
        [text @ .., last] if is_cue_number(last) => text,
        // A second conversion to CRLF leaves a blank line after every line.
        [text @ .., "", last, ""] if is_cue_number(last) && text.iter().any(|l| !l.is_empty()) => {
            text
        }
        _ => lines,
    }
}

fn join_text_lines(lines: &[&str], is_webvtt: bool) -> String {
    let is_text_block = |(index, block): &(usize, &[&str])| {
        let keyword = block.first().and_then(|line| line.split_whitespace().next());
        *index == 0
            || !is_webvtt
            || !matches!(keyword, Some("NOTE" | "STYLE" | "REGION" | "WEBVTT"))
    };
    let blocks = lines.split(|line| line.is_empty()).enumerate().filter(is_text_block);
    let lines: Vec<_> = blocks.flat_map(|(_, block)| block).copied().collect();
    convert_markup(&lines.join("\n"), if is_webvtt { Format::WebVtt } else { Format::Srt })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::subtitles::cue::write_document;

    fn convert(document: &str) -> String {
        let converted = write_document(&parse_subtitles(document).unwrap().cues);
        assert_eq!(
            write_document(&parse_subtitles(&converted).unwrap().cues),
            converted,
            "not idempotent"
        );
        converted
    }

    #[test]
    fn reads_srt_in_every_common_spelling() {
        let srt =
            "1\n00:00:01,000 --> 00:00:02,500\n1984\n\n2\n00:00:03,000 --> 00:00:04,000\nA\nB\n";
        let expected = "WEBVTT\n\n00:00:01.000 --> 00:00:02.500\n1984\n\n00:00:03.000 --> 00:00:04.000\nA\nB\n";
        for variant in [
            srt.to_owned(),
            srt.replace('\n', "\r\n"),
            srt.replace('\n', "\r"),
            srt.replace('\n', "\r\r\n"),
            srt.replace("\n\n", "\n"),
            srt.replace("\n2\n", "\n"),
            srt.replace('\n', " \n").replace(" --> ", "-->"),
            srt.replace("00:00:0", "0:00:").replace(",500", ".5"),
            format!("WEBVTT\n\n{srt}"),
        ] {
            assert_eq!(convert(&variant), expected, "{variant:?}");
        }
    }

    #[test]
    fn drops_webvtt_identifiers_and_comments_and_keeps_settings() {
        let webvtt = "WEBVTT - x\n\nintro\n00:01.000 --> 00:02.000 line:0 X1:5\n<v Ana>Hi\n\n\
            NOTE a\ncomment\n\noutro\n00:03.000 --> 00:04.000\nNOTE this\n";
        let expected = "WEBVTT\n\n00:00:01.000 --> 00:00:02.000 line:0\n<v Ana>Hi\n\n\
            00:00:03.000 --> 00:00:04.000\nNOTE this\n";
        assert_eq!(convert(webvtt), expected);
    }

    #[test]
    fn keeps_text_that_resembles_a_timing_line() {
        for text in
            ["10:15:00 - 10:45:00", "Open\n10:15:00 - 10:45:00", "9:30 --> lunch", "[Events]"]
        {
            let srt = format!("1\n00:00:01,000 --> 00:00:02,000\n{text}\n");
            assert!(convert(&srt).ends_with(&format!("02.000\n{}\n", text.replace('>', "&gt;"))));
        }
    }

    #[test]
    fn shows_an_inverted_cue_until_the_next_one() {
        let srt = "1\n00:00:03,000 --> 00:00:02,000\nA\n\n2\n00:00:05,000 --> 00:00:06,000\nB\n";
        assert_eq!(parse_subtitles(srt).unwrap().inverted_line_numbers, [2]);
        assert!(convert(srt).contains("00:00:03.000 --> 00:00:05.000\nA\n"));
    }

    #[test]
    fn reads_only_the_dialogue_of_ass() {
        let ass = "[Script Info]\n[V4+ Styles]\nFormat: Name, Bold, Italic\nStyle: Off,0,-1\n\
            [Events]\nFormat: Start, End, Style, Text\n\
            Comment: 0:00:01.00,0:00:02.00,Off,Check this\n\
            Dialogue: 0:00:01.00,0:00:02.00,Off,{\\p1}m 0 0 l 100 0\n\
            Dialogue: 0:00:03.00,0:00:04.50,Off,Yes, {note}please\n";
        assert_eq!(convert(ass), "WEBVTT\n\n00:00:03.000 --> 00:00:04.500\n<i>Yes, please</i>\n");
    }

    #[test]
    fn reads_or_reports_every_line_in_the_position_of_a_timing_line() {
        let create_srt =
            |timing| format!("1\n00:00:01,000 --> 00:00:02,000\nA\n\n2\n{timing}\nB\n");
        let marked = convert(&create_srt("\u{200f}00:00:03,000 --> 00:00:04,000\u{202c}"));
        assert!(marked.ends_with("A\n\n00:00:03.000 --> 00:00:04.000\nB\n"), "{marked}");
        for timing in [
            "00.00.03,000 --> 00.00.04,000",
            "00：00：03，000 --> 00：00：04，000",
            "O0:00:03,000 --> 00:00:04,000",
            "00:03,000 -> 00:04,000",
            "00:00:02,1000 --> 00:00:04,000",
        ] {
            let error = parse_subtitles(&create_srt(timing)).unwrap_err();
            assert!(error.starts_with("line 6"), "{error}");
        }
    }

    #[test]
    fn accepts_timecodes_in_webvtt_comments_and_identifiers() {
        let timecodes = "00:00:00:00 - 00:00:01:00";
        let webvtt =
            format!("WEBVTT\n\nNOTE\n{timecodes}\n\n{timecodes}\n00:01.000 --> 00:02.000\nA\n");
        assert_eq!(convert(&webvtt), "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nA\n");
    }

    #[test]
    fn returns_to_the_values_of_an_ass_style() {
        for (style, text, expected) in [
            ("Thought", r"{\i0}a{\r}b", "<i></i>a<i>b</i>"),
            ("Thought", r"{\i0}a{\i}b", "<i></i>a<i>b</i>"),
            ("Default", r"a{\rThought}b{\r}c", "a<i>b</i>c"),
        ] {
            let ass = format!(
                "[Script Info]\nFormat: Name, Italic\nStyle: Thought,-1\n[Events]\n\
                 Format: Start, End, Style, Text\nDialogue: 0:00:01.00,0:00:02.00,{style},{text}\n"
            );
            assert_eq!(parse_subtitles(&ass).unwrap().cues[0].text, expected);
        }
    }

    #[test]
    fn positions_a_cue_where_its_region_is() {
        let webvtt = "WEBVTT\n\nREGION\nid:top width:40% lines:2\nviewportanchor:10%,20%\n\n\
            00:01.000 --> 00:02.000 region:top\nA\n";
        assert!(convert(webvtt).ends_with("02.000 line:8% position:30% size:40%\nA\n"));
    }

    #[test]
    fn names_the_line_of_an_invalid_time() {
        for timing in ["00:00:01,000 -> 00:00:02,000", "00:00:61,000 --> 00:01:02,000"] {
            let error = parse_subtitles(&format!("1\n{timing}\nText\n")).unwrap_err();
            assert!(error.starts_with("line 2"), "{error}");
        }
    }
}
