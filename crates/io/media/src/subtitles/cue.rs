//! Cues: a parser for SRT and WebVTT, and a writer for WebVTT.
//!
//! One parser reads both formats, because files are often labeled as the other one.

use std::fmt::Write;

/// Tags that WebVTT defines. Other angle brackets are text.
const CUE_TAGS: [&str; 8] = ["b", "i", "u", "c", "v", "lang", "ruby", "rt"];

const SETTING_NAMES: [&str; 5] = ["vertical", "line", "position", "size", "align"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Cue {
    pub(crate) start_ms: i64,
    pub(crate) end_ms: i64,
    /// WebVTT cue settings, each after a space.
    pub(crate) settings: String,
    /// WebVTT cue text without blank lines.
    pub(crate) text: String,
}

/// Returns the cues that have text and a duration, ordered by start time.
pub(crate) fn parse_cues(document: &str) -> Result<Vec<Cue>, String> {
    let document = document.replace("\r\n", "\n");
    // Byte order marks remain inside concatenated files, and DOS editors append 0x1A.
    let is_padding = |letter: char| letter.is_whitespace() || "\u{feff}\u{1a}\0".contains(letter);
    let lines: Vec<_> =
        document.split(['\n', '\r']).map(|line| line.trim_matches(is_padding)).collect();
    let is_webvtt = lines.iter().any(|line| line.starts_with("WEBVTT"));
    let timing_indices = find_timing_lines(&lines, is_webvtt);
    let mut cues = Vec::new();
    for (position, &index) in timing_indices.iter().enumerate() {
        let mut cue = parse_timing(lines[index])
            .map_err(|cause| format!("line {}, {:?}: {cause}", index + 1, lines[index]))?;
        let body = match timing_indices.get(position + 1) {
            Some(&next) => strip_identifier(&lines[index + 1..next], is_webvtt),
            None => &lines[index + 1..],
        };
        cue.text = join_text_lines(body, is_webvtt);
        if cue.start_ms < cue.end_ms && !cue.text.is_empty() {
            cues.push(cue);
        }
    }
    cues.sort_by_key(|cue| cue.start_ms);
    Ok(cues)
}

/// Also finds mistyped timing lines, so that they are reported instead of shown as text.
///
/// The text of a WebVTT cue is exempt, because [`write_document`] may have written it.
fn find_timing_lines(lines: &[&str], is_webvtt: bool) -> Vec<usize> {
    let mut is_webvtt_text = false;
    let is_timing_line = |index: &usize| {
        let line = lines[*index];
        let starts_with_digit = line.trim_start_matches('-').starts_with(char::is_numeric);
        let colon_count = line.matches(':').count();
        let is_mistyped =
            colon_count >= 4 && !line.contains(char::is_alphabetic) && !is_webvtt_text;
        let is_timing =
            starts_with_digit && ((line.contains("-->") && colon_count > 0) || is_mistyped);
        is_webvtt_text = is_webvtt && !line.is_empty() && (is_webvtt_text || is_timing);
        is_timing
    };
    (0..lines.len()).filter(is_timing_line).collect()
}

fn parse_timing(line: &str) -> Result<Cue, &'static str> {
    const SYNTAX: &str = "expected times such as 00:01:02,500 --> 00:01:04,000";
    let (start, rest) = line.split_once("-->").ok_or(SYNTAX)?;
    let mut words = rest.split_whitespace();
    let start_ms = parse_timestamp(start.trim()).ok_or(SYNTAX)?;
    let end_ms = words.next().and_then(parse_timestamp).ok_or(SYNTAX)?;
    if end_ms < start_ms {
        return Err("the cue ends before it starts");
    }
    let is_setting =
        |word: &&str| word.split_once(':').is_some_and(|(name, _)| SETTING_NAMES.contains(&name));
    let settings = words.filter(is_setting).flat_map(|word| [" ", word]).collect();
    Ok(Cue { start_ms, end_ms, settings, text: String::new() })
}

/// Parses `[hours:]minutes:seconds[,fraction]`, with a comma or a period.
fn parse_timestamp(text: &str) -> Option<i64> {
    let (clock, fraction) = text.split_once([',', '.']).unwrap_or((text, "0"));
    let fields: Vec<i64> = clock
        .split(':')
        .map(|field| field.parse::<u16>().ok().map(i64::from))
        .collect::<Option<_>>()?;
    let seconds = match fields[..] {
        [hours, minutes @ 0..60, seconds @ 0..60] => (hours * 60 + minutes) * 60 + seconds,
        [minutes, seconds @ 0..60] => minutes * 60 + seconds,
        _ => return None,
    };
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    Some(seconds * 1000 + format!("{fraction:0<3}")[..3].parse::<i64>().ok()?)
}

/// Removes the next cue's number or identifier from the lines between two timing lines.
fn strip_identifier<'a>(lines: &'a [&'a str], is_webvtt: bool) -> &'a [&'a str] {
    let is_number = |line: &str| !line.is_empty() && line.bytes().all(|byte| byte.is_ascii_digit());
    match lines {
        [text @ .., "", _] if is_webvtt => text,
        [text @ .., last] if is_number(last) => text,
        // A second conversion to CRLF leaves a blank line after every line.
        [text @ .., "", last, ""] if is_number(last) && text.iter().any(|l| !l.is_empty()) => text,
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
    let lines = blocks.flat_map(|(_, block)| block).map(|line| escape_markup(line));
    lines.filter(|line| !line.trim().is_empty()).collect::<Vec<_>>().join("\n")
}

/// Keeps WebVTT's tags and entities, drops font tags and ASS overrides, and escapes other markup.
fn escape_markup(line: &str) -> String {
    let mut output = String::new();
    let mut rest = line;
    while let Some(letter) = rest.chars().next() {
        let find_end = |terminator| rest.bytes().take(256).position(|byte| byte == terminator);
        let mut length = letter.len_utf8();
        match letter {
            '<' => match find_end(b'>').and_then(|end| Some((end, convert_tag(&rest[1..end])?))) {
                Some((end, tag)) => {
                    output += &tag;
                    length = end + 1;
                }
                None => output += "&lt;",
            },
            '{' if rest.starts_with("{\\") => match find_end(b'}') {
                Some(end) => length = end + 1,
                None => output.push(letter),
            },
            '>' => output += "&gt;",
            '&' if !find_end(b';').is_some_and(|end| is_entity_name(&rest[1..end])) => {
                output += "&amp;";
            }
            _ => output.push(letter),
        }
        rest = &rest[length..];
    }
    output
}

fn is_entity_name(name: &str) -> bool {
    let name = name.strip_prefix('#').unwrap_or(name);
    name.len() >= 2 && name.bytes().all(|byte| byte.is_ascii_alphanumeric())
}

/// Returns the WebVTT form of the tag with `content` between its brackets, or `None` for text.
fn convert_tag(content: &str) -> Option<String> {
    let name_end = content.find([' ', '.']).unwrap_or(content.len());
    let (name, suffix) = (content[..name_end].to_ascii_lowercase(), &content[name_end..]);
    match name.trim_start_matches('/') {
        "font" => Some(String::new()),
        _ if suffix.contains(['<', '=']) || suffix.ends_with("--") => None,
        tag if CUE_TAGS.contains(&tag) || parse_timestamp(content).is_some() => {
            Some(format!("<{name}{suffix}>"))
        }
        _ => None,
    }
}

pub(crate) fn write_document(cues: &[Cue]) -> String {
    let format_time = |ms: i64| {
        let (minutes, seconds) = (ms / 60_000, ms / 1000 % 60);
        format!("{:02}:{:02}:{seconds:02}.{:03}", minutes / 60, minutes % 60, ms % 1000)
    };
    let mut document = "WEBVTT\n".to_owned();
    for Cue { start_ms, end_ms, settings, text } in cues {
        let (start, end) = (format_time(*start_ms), format_time(*end_ms));
        let _ = write!(document, "\n{start} --> {end}{settings}\n{text}\n");
    }
    document
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert(document: &str) -> String {
        let converted = write_document(&parse_cues(document).unwrap());
        assert_eq!(write_document(&parse_cues(&converted).unwrap()), converted, "not idempotent");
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
        let srt = "1\n00:00:01,000 --> 00:00:02,000\n{\\an8}10:15:00 - 10:45:00\n";
        assert!(convert(srt).ends_with("02.000\n10:15:00 - 10:45:00\n"));
    }

    #[test]
    fn escapes_markup_that_webvtt_does_not_define() {
        assert_eq!(
            escape_markup("{\\an8}<font color=\"red\"><I>a</I></font> & &amp; <script>1 --> 2"),
            "<i>a</i> &amp; &amp; &lt;script&gt;1 --&gt; 2"
        );
    }

    #[test]
    fn names_the_line_of_an_invalid_time() {
        for timing in
            ["00:00:01,000 -> 00:00:02,000", "00:00:61,000 --> 00:01:02,000", "0:05 --> 0:04"]
        {
            let error = parse_cues(&format!("1\n{timing}\nText\n")).unwrap_err();
            assert!(error.starts_with("line 2"), "{error}");
        }
    }
}
