//! Language tags. Containers use ISO 639-2 codes; browsers expect BCP 47.

use isolang::Language;

/// ISO 639-2 bibliographic codes, which Matroska uses and `isolang` lacks, with their 639-1 codes.
const BIBLIOGRAPHIC_CODES: &str = "alb=sq arm=hy baq=eu bur=my chi=zh cze=cs dut=nl fre=fr geo=ka \
    ger=de gre=el ice=is mac=mk mao=mi may=ms per=fa rum=ro slo=sk tib=bo wel=cy";

/// Languages whose legacy encoding is not Windows-1252, with the domain of a country that used it.
const COUNTRY_DOMAINS: &str = "ar=sa be=by bg=bg bs=ba cs=cz el=gr fa=ir he=il hr=hr hu=hu ja=jp \
    ko=kr lt=lt lv=lv mk=mk pl=pl ro=ro ru=ru sk=sk sl=si sr=rs th=th tr=tr uk=ua vi=vn zh=cn";

fn look_up_code(table: &'static str, key: &str) -> Option<&'static str> {
    table.split(' ').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))
}

/// Returns the top-level domain that tells the encoding detector which encodings to expect.
pub(crate) fn get_country_domain(tag: &str) -> &'static str {
    let code = parse_tag(tag).and_then(|(language, _)| language.to_639_1());
    code.and_then(|code| look_up_code(COUNTRY_DOMAINS, code)).unwrap_or("fr")
}

/// Checks the syntax of a BCP 47 tag, which also makes it safe in a track name.
pub(crate) fn is_language_tag(text: &str) -> bool {
    let is_subtag = |subtag: &str| {
        (1..=8).contains(&subtag.len()) && subtag.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    text.len() <= 35
        && text.starts_with(|first: char| first.is_ascii_alphabetic())
        && text.split('-').all(is_subtag)
}

/// Returns the language of `tag` and the remaining subtags with their leading hyphen.
fn parse_tag(tag: &str) -> Option<(Language, &str)> {
    let (primary, suffix) = tag.split_at(tag.find('-').unwrap_or(tag.len()));
    let primary = primary.to_ascii_lowercase();
    let code = look_up_code(BIBLIOGRAPHIC_CODES, &primary).unwrap_or(&primary);
    Some((Language::from_639_1(code).or_else(|| Language::from_639_3(code))?, suffix))
}

pub(crate) fn convert_to_bcp47(tag: &str) -> String {
    parse_tag(tag)
        .and_then(|(language, suffix)| Some(format!("{}{suffix}", language.to_639_1()?)))
        .unwrap_or_else(|| tag.to_owned())
}

/// Returns the three-letter code that MP4 and Matroska store.
pub(crate) fn convert_to_container_code(tag: Option<&str>) -> &'static str {
    tag.and_then(parse_tag).map_or("und", |(language, _)| language.to_639_3())
}

/// Returns the English name of the language, such as `Portuguese (BR)`.
pub(crate) fn get_language_name(tag: &str) -> String {
    match parse_tag(tag) {
        Some((language, "")) => language.to_name().to_owned(),
        Some((language, suffix)) => format!("{} ({})", language.to_name(), &suffix[1..]),
        None => tag.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_between_code_sets() {
        let tags = ["fre", "fra", "fr", "pt-BR", "klingon"].map(convert_to_bcp47);
        assert_eq!(tags, ["fr", "fr", "fr", "pt-BR", "klingon"]);
        assert_eq!(convert_to_container_code(Some("de")), "deu");
        assert_eq!(get_language_name("pt-BR"), "Portuguese (BR)");
    }
}
