//! What viewers filter a catalog by, the film that a trailer belongs to, and where a film may play.

use blindcast_format::TitleId;
use iso_currency::Country;
use isolang::Language;
use serde::{Deserialize, Serialize};

/// A fixed list, so that the pages can translate it. `web/shared/details.ts` has the names.
const GENRES: [&str; 18] = [
    "action",
    "adventure",
    "animation",
    "comedy",
    "crime",
    "documentary",
    "drama",
    "experimental",
    "family",
    "fantasy",
    "history",
    "horror",
    "music",
    "romance",
    "science-fiction",
    "short",
    "thriller",
    "western",
];

const YEARS: std::ops::RangeInclusive<u16> = 1870..=2200;

/// Values in each list of one title.
const MAX_VALUE_COUNT: usize = 20;

/// More than there are countries.
const MAX_TERRITORY_COUNT: usize = 256;

const DEFAULT_DEVICE_LIMIT: u16 = 3;

/// Characters.
const MAX_COLLECTION_NAME_LENGTH: usize = 100;

/// Kosovo's code is in common use, although ISO 3166 has not assigned it.
const KOSOVO_CODE: &str = "XK";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Details {
    pub year: Option<u16>,
    pub genres: Vec<String>,
    /// ISO 3166-1 alpha-2 codes.
    pub countries: Vec<String>,
    /// The spoken ones, as ISO 639-1 codes, or ISO 639-3 codes if they have none.
    pub languages: Vec<String>,
    pub collections: Vec<String>,
    /// A trailer is free, and appears on this film's page instead of in the catalog.
    pub trailer_of: Option<TitleId>,
    /// The countries in which its offers are sold. Empty for all.
    pub territories: Vec<String>,
    /// How many play a rental at once. `None` for the default.
    pub devices: Option<u16>,
}

impl Details {
    pub fn get_device_limit(&self) -> u64 {
        self.devices.unwrap_or(DEFAULT_DEVICE_LIMIT).into()
    }

    /// Returns the filters that select the title, such as `genre:drama`.
    pub fn list_facets(&self) -> Vec<String> {
        let years = Vec::from_iter(self.year.map(|year| year.to_string()));
        let lists = [
            ("year", &years),
            ("genre", &self.genres),
            ("country", &self.countries),
            ("language", &self.languages),
            ("collection", &self.collections),
        ];
        let facets = lists
            .into_iter()
            .flat_map(|(kind, values)| values.iter().map(move |value| format!("{kind}:{value}")));
        facets.collect()
    }
}

/// Each field replaces the published value. An empty text or `none` removes it.
#[derive(Clone, Default, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct DetailChanges {
    /// Year of the film's release
    #[arg(long)]
    pub year: Option<String>,
    /// Genres with commas between them, such as drama,comedy
    #[arg(long)]
    pub genres: Option<String>,
    /// Countries of production, as two-letter codes such as FR,SN
    #[arg(long, value_name = "CODES")]
    pub countries: Option<String>,
    /// Spoken languages, as codes such as fr,wo
    #[arg(long, value_name = "CODES")]
    pub languages: Option<String>,
    /// Collections that list the film, with semicolons between their names
    #[arg(long, value_name = "NAMES")]
    pub collections: Option<String>,
    /// Make this title the free trailer of your published film TITLE_ID
    #[arg(long, value_name = "TITLE_ID")]
    pub trailer_of: Option<String>,
    /// The only countries in which it is sold, as two-letter codes such as FR,BE [initially: none, for all]
    #[arg(long, value_name = "CODES")]
    pub territories: Option<String>,
    /// On how many devices a rental plays at once [initially: 3]
    #[arg(long, value_name = "COUNT")]
    pub devices: Option<String>,
}

fn parse_year(text: &str) -> Result<u16, String> {
    (text.parse().ok().filter(|year| YEARS.contains(year))).ok_or_else(|| {
        format!("invalid year {text:?}: expected {} to {}", YEARS.start(), YEARS.end())
    })
}

fn parse_device_count(text: &str) -> Result<u16, String> {
    (text.parse().ok().filter(|count| *count > 0))
        .ok_or_else(|| format!("invalid number of devices {text:?}: expected 1 to {}", u16::MAX))
}

fn parse_genre(text: &str) -> Result<String, String> {
    Some(text.to_lowercase().replace(' ', "-"))
        .filter(|genre| GENRES.contains(&genre.as_str()))
        .ok_or_else(|| format!("unknown genre {text:?}: expected one of {}", GENRES.join(", ")))
}

fn parse_country(text: &str) -> Result<String, String> {
    Some(text.to_ascii_uppercase())
        .filter(|code| code == KOSOVO_CODE || code.parse::<Country>().is_ok())
        .ok_or_else(|| format!("unknown country {text:?}: expected an ISO 3166 code such as FR"))
}

fn parse_language(text: &str) -> Result<String, String> {
    let code = text.to_ascii_lowercase();
    (Language::from_639_1(&code).or_else(|| Language::from_639_3(&code)))
        .map(|language| language.to_639_1().unwrap_or(language.to_639_3()).into())
        .ok_or_else(|| format!("unknown language {text:?}: expected an ISO 639 code such as fr"))
}

fn parse_collection(text: &str) -> Result<String, String> {
    let name = Vec::from_iter(text.split_whitespace()).join(" ");
    match name.chars().count() {
        ..=MAX_COLLECTION_NAME_LENGTH => Ok(name),
        length => Err(format!(
            "a collection's name has {length} characters: expected at most {MAX_COLLECTION_NAME_LENGTH}"
        )),
    }
}

fn parse_title_id(text: &str) -> Result<TitleId, String> {
    text.parse().map_err(|_| format!("invalid film {text:?} for a trailer: expected a title ID"))
}

fn is_removal(text: &str) -> bool {
    matches!(text.trim(), "" | "none")
}

fn replace_value<T>(
    current: Option<T>,
    text: Option<&str>,
    parse_value: fn(&str) -> Result<T, String>,
) -> Result<Option<T>, String> {
    let Some(text) = text else { return Ok(current) };
    (!is_removal(text)).then(|| parse_value(text.trim())).transpose()
}

fn replace_list(
    current: Vec<String>,
    text: Option<&str>,
    separators: &[char],
    max_count: usize,
    parse_value: fn(&str) -> Result<String, String>,
) -> Result<Vec<String>, String> {
    let Some(text) = text else { return Ok(current) };
    let mut values = Vec::new();
    for item in text.split(separators).filter(|item| !is_removal(item)) {
        let value = parse_value(item.trim())?;
        if !values.contains(&value) {
            values.push(value);
        }
        if values.len() > max_count {
            return Err(format!("{item:?} exceeds the limit of {max_count} values in a list"));
        }
    }
    Ok(values)
}

impl DetailChanges {
    pub fn apply_to_details(&self, current: Details) -> Result<Details, String> {
        let Details {
            year,
            genres,
            countries,
            languages,
            collections,
            trailer_of,
            territories,
            devices,
        } = current;
        let replace_codes = |current, text: &Option<String>, parse_value| {
            replace_list(current, text.as_deref(), &[',', ';'], MAX_VALUE_COUNT, parse_value)
        };
        let names = self.collections.as_deref();
        Ok(Details {
            year: replace_value(year, self.year.as_deref(), parse_year)?,
            genres: replace_codes(genres, &self.genres, parse_genre)?,
            countries: replace_codes(countries, &self.countries, parse_country)?,
            languages: replace_codes(languages, &self.languages, parse_language)?,
            collections: replace_list(
                collections,
                names,
                &[';'],
                MAX_VALUE_COUNT,
                parse_collection,
            )?,
            territories: replace_list(
                territories,
                self.territories.as_deref(),
                &[',', ';'],
                MAX_TERRITORY_COUNT,
                parse_country,
            )?,
            devices: replace_value(devices, self.devices.as_deref(), parse_device_count)?,
            trailer_of: replace_value(trailer_of, self.trailer_of.as_deref(), parse_title_id)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizes_values_and_keeps_unnamed_fields() {
        let changes = DetailChanges {
            year: Some(" 1973".into()),
            genres: Some("Drama, Science Fiction,drama".into()),
            countries: Some("sn;FR".into()),
            languages: Some("wol,FR,yue".into()),
            collections: Some("Dakar,  1973; Restored".into()),
            ..Default::default()
        };
        let details = changes.apply_to_details(Details::default()).unwrap();
        let expected = "year:1973|genre:drama|genre:science-fiction|country:SN|country:FR|\
            language:wo|language:fr|language:yue|collection:Dakar, 1973|collection:Restored";
        assert_eq!(details.list_facets().join("|"), expected);
        let removal = DetailChanges {
            year: Some("none".into()),
            genres: Some("".into()),
            ..Default::default()
        };
        let expected = Details { year: None, genres: Vec::new(), ..details.clone() };
        assert_eq!(removal.apply_to_details(details), Ok(expected));
    }

    #[test]
    fn names_each_invalid_value() {
        let text = || Some("English".to_owned());
        for changes in [
            DetailChanges { year: text(), ..Default::default() },
            DetailChanges { genres: text(), ..Default::default() },
            DetailChanges { countries: text(), ..Default::default() },
            DetailChanges { languages: text(), ..Default::default() },
            DetailChanges { trailer_of: text(), ..Default::default() },
            DetailChanges { territories: text(), ..Default::default() },
            DetailChanges { devices: text(), ..Default::default() },
        ] {
            assert!(changes.apply_to_details(Details::default()).unwrap_err().contains("English"));
        }
    }
}
