//! What one `publish` command changes in a listing. Everything that it does not name is kept.

use std::{collections::BTreeMap, str::FromStr, time::Duration};

use blindcast_format::{SegmentIndex, deserialize_until_invalid};
use blindcast_title::{Chapter, Metadata, Track, TrackKind};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{
    details::{DetailChanges, Details},
    embedding::parse_sites,
    listing::{DEFAULT_START_PERIOD_S, Listing, Offer, Scope, SubtitleDefault},
    money::Amount,
    schedule::{DefaultWindows, Window, WindowChange},
};

const DEFAULT_CURRENCY: &str = "EUR";
const DEFAULT_RENTAL_PERIOD_S: u64 = 48 * 3600;

/// Offers or windows in one publication. More than a title has chapters and tracks.
const MAX_CHANGE_COUNT: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ScopePattern {
    EveryChapter,
    EverySubtitle,
    One(Scope),
}

impl FromStr for ScopePattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(match text {
            "chapters" => Self::EveryChapter,
            "subtitles" => Self::EverySubtitle,
            _ => Self::One(text.parse()?),
        })
    }
}

impl ScopePattern {
    fn matches_scope(&self, scope: &Scope) -> bool {
        match self {
            Self::EveryChapter => matches!(scope, Scope::Chapter(_)),
            Self::EverySubtitle => !scope.is_playable(),
            Self::One(expected) => expected == scope,
        }
    }
}

/// The `--offer SCOPE=PRICE` argument.
#[derive(Clone, Serialize, Deserialize)]
pub struct OfferChange {
    pattern: ScopePattern,
    /// `None` withdraws the offer, and 0 makes it free.
    price: Option<Amount>,
}

impl FromStr for OfferChange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (scope, price) = text
            .split_once('=')
            .ok_or("expected SCOPE=PRICE, such as film=3.50 or chapters=free")?;
        let pattern = scope.parse()?;
        let price = match price {
            "none" => None,
            "free" => Some(Amount(0)),
            _ => Some(price.parse()?),
        };
        Ok(Self { pattern, price })
    }
}

#[derive(Clone, Default, Serialize, Deserialize, clap::Args)]
pub struct ListingChanges {
    /// SCOPE is film, chapter:N, chapters, subtitle:LANG or subtitles; PRICE is a number, free, or none to withdraw the offer
    #[arg(long = "offer", value_name = "SCOPE=PRICE")]
    #[serde(deserialize_with = "deserialize_changes")]
    pub offers: Vec<OfferChange>,
    /// ISO 4217 code of the prices [initially: EUR]
    #[arg(long, value_name = "CODE")]
    pub currency: Option<String>,
    /// How long a rental lasts [initially: 48h]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub rental_period: Option<Duration>,
    /// How long a rental waits for its first playback, after which its period starts anyway [initially: 30d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub start_within: Option<Duration>,
    #[arg(skip)]
    #[serde(deserialize_with = "deserialize_changes")]
    pub windows: Vec<WindowChange>,
    /// Name in the catalog [initially: the title's name]
    #[arg(long)]
    pub name: Option<String>,
    /// Who made the film
    #[arg(long, value_name = "NAME")]
    pub filmmaker: Option<String>,
    /// Plain text for the title's page
    #[arg(long, value_name = "TEXT")]
    pub description: Option<String>,
    /// Cast and crew, as plain text
    #[arg(long, value_name = "TEXT")]
    pub credits: Option<String>,
    /// The sites that may embed the player, as origins with commas between them, or `*` for all [initially: none]
    #[arg(long, value_name = "ORIGINS")]
    pub embed_sites: Option<String>,
    #[command(flatten)]
    pub details: DetailChanges,
}

/// Expands `chapters` and `subtitles`. A change for one chapter or track overrides them.
fn expand_offers(
    mut changes: Vec<OfferChange>,
    metadata: &Metadata,
) -> BTreeMap<Scope, Option<Amount>> {
    changes.sort_by_key(|change| matches!(change.pattern, ScopePattern::One(_)));
    let mut prices = BTreeMap::new();
    for OfferChange { pattern, price } in changes {
        let scopes = match pattern {
            ScopePattern::EveryChapter => {
                (1..=metadata.chapters.len()).map(Scope::Chapter).collect()
            }
            ScopePattern::EverySubtitle => Scope::list_subtitles(metadata).collect(),
            ScopePattern::One(scope) => vec![scope],
        };
        prices.extend(scopes.into_iter().map(|scope| (scope, price)));
    }
    prices
}

fn list_offers(prices: &BTreeMap<Scope, Option<Amount>>) -> Vec<Offer> {
    let offers = prices.iter().filter_map(|(scope, price)| {
        Some(Offer { scope: scope.clone(), price: Some((*price)?).filter(|amount| amount.0 > 0) })
    });
    offers.collect()
}

/// Applies `changes`, of which later ones override earlier ones, to the offers of `listing`. Those
/// that `previous_offers` lacks start with their default window.
fn apply_windows(
    listing: &mut Listing,
    previous_offers: &[Offer],
    changes: Vec<WindowChange>,
) -> Result<(), String> {
    let mut defaults = listing.default_windows.unwrap_or_default();
    let mut windows = Vec::from_iter(listing.offers.iter().map(|Offer { scope, .. }| {
        let is_new = previous_offers.iter().all(|offer| offer.scope != *scope);
        (scope.clone(), if is_new { defaults.get_window(scope) } else { listing.get_window(scope) })
    }));
    for WindowChange { pattern, window } in changes {
        match &pattern {
            None => defaults = DefaultWindows { film: window, chapters: window, subtitles: window },
            Some(ScopePattern::EveryChapter) => defaults.chapters = window,
            Some(ScopePattern::EverySubtitle) => defaults.subtitles = window,
            Some(ScopePattern::One(scope)) if listing.find_offer(scope).is_none() => {
                return Err(format!("{scope} has no offer, so it can have no window"));
            }
            Some(ScopePattern::One(_)) => {}
        }
        for (scope, current) in &mut windows {
            if pattern.as_ref().is_none_or(|pattern| pattern.matches_scope(scope)) {
                *current = window;
            }
        }
    }
    windows.retain(|(_, window)| *window != Window::default());
    (listing.windows, listing.default_windows) = (windows, Some(defaults));
    Ok(())
}

/// An element takes far more memory than bytes of a request, which anyone can send.
fn deserialize_changes<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Vec<T>, D::Error> {
    let changes = deserialize_until_invalid(input, |changes| changes.len() > MAX_CHANGE_COUNT)?;
    match changes.len() {
        ..=MAX_CHANGE_COUNT => Ok(changes),
        _ => {
            Err(D::Error::custom(format!("expected at most {MAX_CHANGE_COUNT} offers or windows")))
        }
    }
}

impl ListingChanges {
    /// Fails if the changes cannot be the first listing of a film with one chapter and no subtitles.
    pub fn check_without_film(&self) -> Result<(), String> {
        let kind = TrackKind::Video { codec: String::new(), peak_bit_s: 1, width: 1, height: 1 };
        let metadata = Metadata {
            timeline: vec![1].into(),
            chapters: vec![Chapter { title: String::new(), first_segment: SegmentIndex(0) }],
            tracks: vec![Track {
                name: "video".into(),
                label: String::new(),
                language: None,
                kind,
            }],
            ..Metadata::describe_raw_file("Film".into(), 1)
        };
        self.clone().apply_to_listing(None, &metadata, false).map(drop)
    }

    /// Returns the valid listing of the revision with `metadata`. `current` comes with the metadata
    /// that it was written for, and `is_recut` says that the chapters differ from those.
    pub fn apply_to_listing(
        self,
        current: Option<(Listing, &Metadata)>,
        metadata: &Metadata,
        is_recut: bool,
    ) -> Result<Listing, String> {
        let (current, previous) = current.unzip();
        let current = current.unwrap_or_else(|| Listing {
            name: metadata.name.clone(),
            filmmaker: String::new(),
            description: String::new(),
            credits: String::new(),
            currency: DEFAULT_CURRENCY.into(),
            rental_period_s: DEFAULT_RENTAL_PERIOD_S,
            start_period_s: DEFAULT_START_PERIOD_S,
            windows: Vec::new(),
            default_windows: None,
            offers: Vec::new(),
            subtitle_default: None,
            absent_subtitles: Vec::new(),
            embed_sites: Vec::new(),
            details: Details::default(),
        });
        let currency = self.currency.as_ref().unwrap_or(&current.currency).to_ascii_uppercase();
        // Subtitles with a price in another currency are not offered until they get a new one.
        let keep_price = |price: Option<Amount>| {
            price.filter(|price| price.0 == 0 || currency == current.currency)
        };
        let mut known_subtitles = BTreeMap::from_iter(current.absent_subtitles.iter().cloned());
        for scope in previous.into_iter().flat_map(Scope::list_subtitles) {
            let price = current.find_offer(&scope).map(|offer| offer.price.unwrap_or(Amount(0)));
            known_subtitles.insert(scope, price);
        }
        known_subtitles.values_mut().for_each(|price| *price = keep_price(*price));
        let subtitle_default = (self.offers.iter())
            .rfind(|change| matches!(change.pattern, ScopePattern::EverySubtitle))
            .map(|change| change.price)
            .or(current.subtitle_default.map(|default| keep_price(default.price)))
            .map(|price| SubtitleDefault { price });
        let mut prices = expand_offers(self.offers, metadata);
        // The withdrawal of a mistyped scope would leave the intended one on sale.
        for (scope, _) in prices.iter().filter(|(_, price)| price.is_none()) {
            if current.offers.iter().all(|offer| offer.scope != *scope) {
                scope.select_grant(metadata).map_err(|error| error.to_string())?;
            }
        }
        let default_windows =
            current.default_windows.unwrap_or_else(|| DefaultWindows::infer_from(&current));
        let was_trailer = current.details.trailer_of.is_some();
        let details = self.details.apply_to_details(current.details)?;
        // The whole film is free only for as long as it is a trailer, unless the owner says otherwise.
        if was_trailer && details.trailer_of.is_none() {
            prices.entry(Scope::Film).or_insert(None);
        }
        for Offer { scope, price } in current.offers.iter().cloned() {
            if prices.contains_key(&scope) || scope.select_grant(metadata).is_err() {
                continue;
            }
            // A kept offer must keep its meaning.
            if is_recut && matches!(scope, Scope::Chapter(_)) {
                return Err(format!(
                    "the chapters have changed, so {scope} needs a new price: pass --offer chapters=PRICE, or chapters=none"
                ));
            }
            if price.is_some() && currency != current.currency {
                return Err(format!(
                    "the price of {scope} is in {}: pass --offer {scope}=PRICE in {currency}",
                    current.currency
                ));
            }
            prices.insert(scope, price.or(Some(Amount(0))));
        }
        for scope in Scope::list_subtitles(metadata) {
            if let Some(price) = known_subtitles.remove(&scope) {
                prices.entry(scope).or_insert(price);
            }
        }
        if details.trailer_of.is_some() {
            prices.entry(Scope::Film).or_insert(Some(Amount(0)));
        }
        let mut listing = Listing {
            details,
            name: self.name.unwrap_or(current.name).trim().into(),
            filmmaker: self.filmmaker.unwrap_or(current.filmmaker),
            description: self.description.unwrap_or(current.description),
            credits: self.credits.unwrap_or(current.credits),
            currency,
            rental_period_s: self
                .rental_period
                .map_or(current.rental_period_s, |period| period.as_secs()),
            start_period_s: self
                .start_within
                .map_or(current.start_period_s, |period| period.as_secs()),
            windows: current.windows,
            default_windows: Some(default_windows),
            offers: list_offers(&prices),
            subtitle_default,
            absent_subtitles: Vec::from_iter(known_subtitles),
            embed_sites: self.embed_sites.as_deref().map_or(current.embed_sites, parse_sites),
        };
        // The tracks of a first listing are not added ones, so no other track's price applies to them.
        let new_price = match previous.is_some() || subtitle_default.is_some() {
            true => listing.get_new_subtitle_price(),
            false => Some(Amount(0)),
        };
        for scope in Scope::list_subtitles(metadata) {
            prices.entry(scope).or_insert(new_price);
        }
        listing.offers = list_offers(&prices);
        apply_windows(&mut listing, &current.offers, self.windows)?;
        listing.validate(metadata).map(|()| listing)
    }
}

#[cfg(test)]
mod tests;
