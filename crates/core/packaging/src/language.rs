//! Language tags and track labels. Containers use ISO 639-2 codes; browsers expect BCP 47.

use std::collections::BTreeSet;

use blindcast_title::{FileStream, Track, TrackKind};
use isolang::Language;

/// ISO 639-2 bibliographic codes, which Matroska uses and `isolang` lacks, with their 639-1 codes.
const BIBLIOGRAPHIC_CODES: &str = "alb=sq arm=hy baq=eu bur=my chi=zh cze=cs dut=nl fre=fr geo=ka \
    ger=de gre=el ice=is mac=mk mao=mi may=ms per=fa rum=ro slo=sk tib=bo wel=cy";

/// The ISO 639-1 codes of the Macintosh language codes from 0 and from 128 on.
const MACINTOSH_CODES: [&str; 2] = [
    "en fr de it nl sv es da pt no he ja ar fi el is mt tr hr zh ur hi th ko lt pl hu et lv se fo \
     fa ru zh nl ga sq ro cs sk sl yi sr mk bg uk be uz kk az az hy ka ro ky tg tk mn mn ps ku ks \
     sd bo ne sa mr bn as gu pa or ml kn ta te si my km lo vi id tl ms ms am ti om so sw rw rn ny \
     mg eo",
    "cy eu ca la qu gn ay tt ug dz jv",
];

/// Ends the packaged name of a subtitle stream whose own name is that of an added file.
pub const SHADOWED_STREAM_SUFFIX: &str = ":1";

fn look_up_code(table: &'static str, key: &str) -> Option<&'static str> {
    table.split(' ').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))
}

/// Checks the syntax of a BCP 47 tag, which also makes it safe in a track name.
pub fn is_language_tag(text: &str) -> bool {
    let is_subtag = |subtag: &str| {
        (1..=8).contains(&subtag.len()) && subtag.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    text.len() <= 35
        && text.starts_with(|first: char| first.is_ascii_alphabetic())
        && text.split('-').all(is_subtag)
}

/// Returns whether a stream with the language code `code` has a language.
pub fn is_specified_language(code: &str) -> bool {
    code != "und" && is_language_tag(code)
}

/// Returns the language of `tag` and the remaining subtags with their leading hyphen.
fn parse_tag(tag: &str) -> Option<(Language, &str)> {
    let (primary, suffix) = tag.split_at(tag.find('-').unwrap_or(tag.len()));
    let primary = primary.to_ascii_lowercase();
    let code = look_up_code(BIBLIOGRAPHIC_CODES, &primary).unwrap_or(&primary);
    Some((Language::from_639_1(code).or_else(|| Language::from_639_3(code))?, suffix))
}

pub fn convert_to_bcp47(tag: &str) -> String {
    parse_tag(tag)
        .and_then(|(language, suffix)| Some(format!("{}{suffix}", language.to_639_1()?)))
        .unwrap_or_else(|| tag.to_owned())
}

/// Returns the tag of a Macintosh language code, which QuickTime files use in place of ISO 639.
pub(crate) fn convert_macintosh_code(code: u16) -> Option<&'static str> {
    MACINTOSH_CODES.get(usize::from(code / 128))?.split(' ').nth(usize::from(code % 128))
}

/// Returns ffmpeg's name for the language code of an MP4 track, on which track names depend.
pub(crate) fn convert_movie_code(code: u16) -> Option<String> {
    if code >= 0x400 {
        return Some(
            [10, 5, 0].map(|shift| char::from(0x60 + (code >> shift & 31) as u8)).iter().collect(),
        );
    }
    let tag = convert_macintosh_code(code)?;
    // ffmpeg's table has the bibliographic codes, except for these languages.
    let find_code = |pair: &'static str| pair.strip_suffix(tag)?.strip_suffix('=');
    let code = BIBLIOGRAPHIC_CODES.split(' ').find_map(find_code);
    let code = code.filter(|_| !matches!(tag, "fr" | "ro" | "cs" | "sk"));
    Some(code.unwrap_or(convert_to_container_code(Some(tag))).into())
}

/// Returns the three-letter code that MP4 and Matroska store.
pub fn convert_to_container_code(tag: Option<&str>) -> &'static str {
    tag.and_then(parse_tag).map_or("und", |(language, _)| language.to_639_3())
}

/// Returns the English name of the language, such as `Portuguese (BR)`.
fn get_language_name(tag: &str) -> String {
    match parse_tag(tag) {
        Some((language, "")) => language.to_name().to_owned(),
        Some((language, suffix)) => format!("{} ({})", language.to_name(), &suffix[1..]),
        None => tag.to_owned(),
    }
}

/// Returns a track's text for a menu.
pub fn create_label(language: Option<&str>, title: Option<&str>, default_label: &str) -> String {
    match (language.map(get_language_name), title) {
        (Some(language), Some(title)) if !title.contains(&language) => {
            format!("{language} ({title})")
        }
        (_, Some(title)) => title.into(),
        (language, None) => language.unwrap_or_else(|| default_label.into()),
    }
}

/// Returns the title that the label of `stream` shows: its own, or else one that names its flag.
pub fn get_display_title(stream: &FileStream) -> Option<&str> {
    let accessible_title = if stream.is_audio() { "Audio description" } else { "Hearing impaired" };
    (stream.title.as_deref())
        .or(stream.is_forced.then_some("Forced"))
        .or(stream.is_accessible.then_some(accessible_title))
}

/// Returns the label of the track of `stream`, before equal labels are numbered.
pub fn create_stream_label(stream: &FileStream) -> String {
    let default_label = if stream.is_audio() { "Audio" } else { "Subtitles" };
    create_label(stream.language.as_deref(), get_display_title(stream), default_label)
}

/// Describes an audio or subtitle track by its language tag and its title in the source.
pub fn describe_track(
    name: String,
    language: Option<&str>,
    title: Option<&str>,
    kind: TrackKind,
) -> Track {
    let default_label = if kind == TrackKind::Subtitle { "Subtitles" } else { "Audio" };
    let label = create_label(language, title, default_label);
    Track { name, label, language: language.map(convert_to_bcp47), kind }
}

/// HLS requires distinct names within the tracks of one kind.
pub fn number_duplicate_labels(tracks: &mut [Track]) {
    let mut used_labels = BTreeSet::new();
    for track in tracks {
        let base = track.label.clone();
        let mut number = 1;
        while !used_labels.insert((track.is_subtitle(), track.label.clone())) {
            number += 1;
            track.label = format!("{base} {number}");
        }
    }
}

/// Returns `label` without a suffix that [`number_duplicate_labels`] may have appended.
pub fn strip_label_number(label: &str) -> &str {
    let parts = label.rsplit_once(' ').filter(|(_, number)| number.parse::<u16>().is_ok());
    parts.map_or(label, |(base, _)| base)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_between_code_sets() {
        let tags = ["fre", "fra", "fr", "pt-BR", "klingon"].map(convert_to_bcp47);
        assert_eq!(tags, ["fr", "fr", "fr", "pt-BR", "klingon"]);
        assert_eq!(convert_to_container_code(Some("de")), "deu");
        let tags = [0, 5, 32, 94, 95, 128, 138, 0x15c7, 0x7fff].map(convert_macintosh_code);
        assert_eq!(tags.map(|tag| tag.unwrap_or("-")).join(" "), "en sv ru eo - cy jv - -");
        assert_eq!(get_language_name("pt-BR"), "Portuguese (BR)");
    }
}
