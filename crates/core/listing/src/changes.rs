//! What one `publish` command changes in a listing. Everything that it does not name is kept.

use std::{collections::BTreeMap, str::FromStr, time::Duration};

use blindcast_format::SegmentIndex;
use blindcast_title::{Chapter, Metadata, Track, TrackKind};
use serde::{Deserialize, Serialize};

use crate::{
    details::{DetailChanges, Details},
    embedding::parse_sites,
    listing::{DEFAULT_START_PERIOD_S, Listing, Offer, Scope, SubtitleDefault},
    money::Amount,
    schedule::{Window, WindowChange},
};

const DEFAULT_CURRENCY: &str = "EUR";
const DEFAULT_RENTAL_PERIOD_S: u64 = 48 * 3600;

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

/// Returns the windows of the offers of `listing` after `changes`, of which later ones override earlier ones.
fn list_windows(
    listing: &Listing,
    changes: Vec<WindowChange>,
) -> Result<Vec<(Scope, Window)>, String> {
    let scopes = listing.offers.iter().map(|offer| &offer.scope);
    let mut windows =
        Vec::from_iter(scopes.map(|scope| (scope.clone(), listing.get_window(scope))));
    for WindowChange { pattern, window } in changes {
        if let Some(ScopePattern::One(scope)) = &pattern
            && listing.find_offer(scope).is_none()
        {
            return Err(format!("{scope} has no offer, so it can have no window"));
        }
        for (scope, current) in &mut windows {
            if pattern.as_ref().is_none_or(|pattern| pattern.matches_scope(scope)) {
                *current = window;
            }
        }
    }
    windows.retain(|(_, window)| *window != Window::default());
    Ok(windows)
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
        for Offer { scope, price } in current.offers {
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
        let details = self.details.apply_to_details(current.details)?;
        if details.trailer_of.is_some() {
            prices.entry(Scope::Film).or_insert(Some(Amount(0)));
        }
        let mut listing = Listing {
            details,
            name: self.name.unwrap_or(current.name),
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
            offers: list_offers(&prices),
            subtitle_default,
            absent_subtitles: Vec::from_iter(known_subtitles),
            embed_sites: self.embed_sites.as_deref().map_or(current.embed_sites, parse_sites),
        };
        for scope in Scope::list_subtitles(metadata) {
            prices.entry(scope).or_insert(listing.get_new_subtitle_price());
        }
        listing.offers = list_offers(&prices);
        listing.windows = list_windows(&listing, self.windows)?;
        listing.validate(metadata).map(|()| listing)
    }
}
