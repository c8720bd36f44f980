//! What an owner publishes: a description and offers.

use std::{fmt, str::FromStr};

use blindcast_format::TitleId;
use blindcast_keys::TrackSelection;
use blindcast_title::{Metadata, SelectError};
use serde::{Deserialize, Serialize};

use crate::{
    details::Details,
    embedding::check_sites,
    money::{Amount, get_decimal_count},
    schedule::{DefaultWindows, Window},
};

/// Characters. These two bound a catalog page, which reads whole listings.
const MAX_NAME_LENGTH: usize = 500;
const MAX_DESCRIPTION_LENGTH: usize = 20_000;

/// Bytes. A poster is one database row and one request body.
pub const MAX_POSTER_LENGTH: usize = 8 << 20;

/// Long enough for a permanent sale, and short enough that an expiry remains a valid date.
const MAX_RENTAL_PERIOD_S: u64 = 100 * 366 * 24 * 3600;

pub(crate) const DEFAULT_START_PERIOD_S: u64 = 30 * 24 * 3600;

/// The year 9000, so that a time plus a rental's periods remains a valid date.
pub(crate) const MAX_TIME_S: u64 = 221_845_392_000;

/// What one offer unlocks. The text forms are `film`, `chapter:2` and `subtitle:fr`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// Video and audio, without subtitles.
    Film,
    /// Video and audio of the chapter with this number, from 1.
    Chapter(usize),
    /// The whole subtitle track with this name.
    Subtitle(String),
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Film => formatter.write_str("film"),
            Self::Chapter(number) => write!(formatter, "chapter:{number}"),
            Self::Subtitle(track) => formatter.write_str(track),
        }
    }
}

impl FromStr for Scope {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':').map(|(kind, rest)| (kind, rest.parse())) {
            None if text == "film" => Ok(Self::Film),
            Some(("chapter", Ok(number))) => Ok(Self::Chapter(number)),
            Some(("subtitle", _)) => Ok(Self::Subtitle(text.into())),
            _ => Err(format!("invalid scope {text:?}: expected film, chapter:N or subtitle:LANG")),
        }
    }
}

impl Scope {
    pub fn list_subtitles(metadata: &Metadata) -> impl Iterator<Item = Self> {
        let tracks = metadata.tracks.iter().filter(|track| track.is_subtitle());
        tracks.map(|track| Self::Subtitle(track.name.clone()))
    }

    pub fn is_playable(&self) -> bool {
        !matches!(self, Self::Subtitle(_))
    }

    pub fn includes(&self, other: &Self) -> bool {
        self == other || matches!((self, other), (Self::Film, Self::Chapter(_)))
    }

    pub fn select_grant(&self, metadata: &Metadata) -> Result<Vec<TrackSelection>, SelectError> {
        let media_tracks = metadata.tracks.iter().filter(|track| !track.is_subtitle());
        let names: Vec<_> = media_tracks.map(|track| track.name.clone()).collect();
        match self {
            Self::Film => metadata.select_grant(&names, &[]),
            Self::Chapter(number) => metadata.select_grant(&names, &[*number]),
            Self::Subtitle(track) => metadata.select_grant(std::slice::from_ref(track), &[]),
        }
    }

    pub fn create_label(&self, metadata: &Metadata) -> String {
        let label =
            match self {
                Self::Film => Some("Whole film".into()),
                Self::Chapter(number) => (metadata.chapters.get(number.wrapping_sub(1)))
                    .map(|chapter| format!("{number}. {}", chapter.title)),
                Self::Subtitle(name) => (metadata.tracks.iter().find(|track| track.name == *name))
                    .map(|track| match track.label.starts_with("Subtitles") {
                        true => track.label.clone(),
                        false => format!("{} subtitles", track.label),
                    }),
            };
        label.unwrap_or_else(|| self.to_string())
    }
}

/// Names an offer in URLs. It stays the same when a listing is replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OfferId {
    pub title_id: TitleId,
    pub scope: Scope,
}

impl fmt::Display for OfferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.title_id, self.scope)
    }
}

impl FromStr for OfferId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (title_id, scope) = text.split_once(':').ok_or(())?;
        Ok(Self { title_id: title_id.parse().map_err(drop)?, scope: scope.parse().map_err(drop)? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub scope: Scope,
    /// `None` for a free offer.
    pub price: Option<Amount>,
}

impl Offer {
    pub fn is_free_subtitle(&self) -> bool {
        self.price.is_none() && !self.scope.is_playable()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub name: String,
    #[serde(default)]
    pub filmmaker: String,
    pub description: String,
    #[serde(default)]
    pub credits: String,
    /// ISO 4217 code.
    pub currency: String,
    pub rental_period_s: u64,
    /// How long a rental waits for its first link.
    #[serde(default = "get_default_start_period_s")]
    pub start_period_s: u64,
    /// Those of the offers that are not always on sale.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub windows: Vec<(Scope, Window)>,
    /// `None` if 0.4.0 or earlier has saved the listing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub default_windows: Option<DefaultWindows>,
    /// Ordered by scope, one for each.
    pub offers: Vec<Offer>,
    /// What the owner last chose for all subtitles, which applies to later tracks too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subtitle_default: Option<SubtitleDefault>,
    /// The last price of each subtitle track that only earlier revisions have, as in
    /// `SubtitleDefault`. It applies again if a revision has that track.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent_subtitles: Vec<(Scope, Option<Amount>)>,
    /// The origins that may show the player in a frame, in the syntax of `frame-ancestors`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub embed_sites: Vec<String>,
    #[serde(default)]
    pub details: Details,
}

fn get_default_start_period_s() -> u64 {
    DEFAULT_START_PERIOD_S
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubtitleDefault {
    /// `None` offers no track, and 0 makes each free.
    pub price: Option<Amount>,
}

impl Listing {
    pub fn validate(&self, metadata: &Metadata) -> Result<(), String> {
        let check = |is_valid: bool, cause: String| if is_valid { Ok(()) } else { Err(cause) };
        check(!metadata.is_raw(), "a raw file cannot be played, so it cannot be published".into())?;
        let name_length = self.name.chars().count();
        check(
            (1..=MAX_NAME_LENGTH).contains(&name_length),
            format!("the name has {name_length} characters: expected 1 to {MAX_NAME_LENGTH}"),
        )?;
        check(
            self.description.chars().count() <= MAX_DESCRIPTION_LENGTH,
            format!("the description is longer than {MAX_DESCRIPTION_LENGTH} characters"),
        )?;
        check(
            self.filmmaker.chars().count() <= MAX_NAME_LENGTH,
            format!("the filmmaker's name is longer than {MAX_NAME_LENGTH} characters"),
        )?;
        check(
            self.credits.chars().count() <= MAX_DESCRIPTION_LENGTH,
            format!("the credits are longer than {MAX_DESCRIPTION_LENGTH} characters"),
        )?;
        check_sites(&self.embed_sites)?;
        get_decimal_count(&self.currency)?;
        check(
            (1..=MAX_RENTAL_PERIOD_S).contains(&self.rental_period_s),
            "the rental period must be between 1 second and 100 years".into(),
        )?;
        check(
            self.start_period_s <= MAX_RENTAL_PERIOD_S,
            "a rental must start within at most 100 years".into(),
        )?;
        check(
            self.windows
                .iter()
                .all(|(_, window)| window.opens_at.max(window.closes_at) < Some(MAX_TIME_S)),
            "a window must open and close before the year 9000".into(),
        )?;
        check(
            self.offers.iter().any(|offer| offer.scope.is_playable())
                && self.offers.is_sorted_by(|a, b| a.scope < b.scope),
            "expected an offer for the film or a chapter, such as --offer film=3.50".into(),
        )?;
        check(
            self.details.trailer_of.is_none()
                || self.find_offer(&Scope::Film).is_some_and(|offer| offer.price.is_none()),
            "a trailer is free: expected a price of 0 for its whole film".into(),
        )?;
        for offer in &self.offers {
            offer.scope.select_grant(metadata).map_err(|error| error.to_string())?;
            offer.price.map_or(Ok(()), |price| price.check_price(&self.currency))?;
        }
        Ok(())
    }

    /// Returns the subtitle tracks that every rental of the film or of a chapter includes.
    pub fn list_free_subtitles(&self) -> impl Iterator<Item = &Scope> {
        let offers = self.offers.iter().filter(|offer| offer.is_free_subtitle());
        offers.map(|offer| &offer.scope)
    }

    /// Returns the price of a subtitle track that a new revision adds, as in `SubtitleDefault`.
    /// Unless the owner has chosen one, it is the highest price of the other tracks, or 0.
    pub fn get_new_subtitle_price(&self) -> Option<Amount> {
        let subtitles = self.offers.iter().filter(|offer| !offer.scope.is_playable());
        let absent_prices = self.absent_subtitles.iter().map(|(_, price)| *price);
        let prices = subtitles.map(|offer| offer.price).chain(absent_prices);
        let highest = prices.flatten().max().unwrap_or(Amount(0));
        self.subtitle_default.map_or(Some(highest), |default| default.price)
    }

    pub fn find_offer(&self, scope: &Scope) -> Option<&Offer> {
        self.offers.iter().find(|offer| offer.scope == *scope)
    }

    pub fn get_window(&self, scope: &Scope) -> Window {
        let entry = self.windows.iter().find(|(other, _)| other == scope);
        entry.map(|(_, window)| *window).unwrap_or_default()
    }

    /// Returns the time from which neither the film nor a chapter is on sale.
    pub fn find_closing_time(&self) -> Option<u64> {
        let mut playable = self.offers.iter().filter(|offer| offer.scope.is_playable());
        playable
            .try_fold(0, |time_s, offer| Some(self.get_window(&offer.scope).closes_at?.max(time_s)))
    }

    pub fn format_price(&self, price: Option<Amount>) -> Option<String> {
        price.map(|amount| amount.format_price(&self.currency))
    }
}

/// Returns the media type of a poster. SVG is refused, because it can carry scripts.
pub fn detect_poster_type(bytes: &[u8]) -> Result<&'static str, String> {
    if bytes.len() > MAX_POSTER_LENGTH {
        return Err(format!("the poster is larger than {MAX_POSTER_LENGTH} bytes"));
    }
    match bytes {
        [0xff, 0xd8, 0xff, ..] => Ok("image/jpeg"),
        [0x89, b'P', b'N', b'G', ..] => Ok("image/png"),
        [b'R', b'I', b'F', b'F', _, _, _, _, b'W', b'E', b'B', b'P', ..] => Ok("image/webp"),
        _ => Err("the poster is not a JPEG, PNG or WebP image".into()),
    }
}
