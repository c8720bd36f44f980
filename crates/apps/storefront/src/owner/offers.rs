//! The `--offer SCOPE=PRICE` argument.

use std::{collections::BTreeMap, str::FromStr};

use blindcast_title::Metadata;

use crate::listing::{Amount, Offer, Scope};

#[derive(Clone)]
enum ScopePattern {
    EveryChapter,
    EverySubtitle,
    One(Scope),
}

#[derive(Clone)]
pub(super) struct OfferArgument {
    pattern: ScopePattern,
    price: Option<Amount>,
}

impl FromStr for OfferArgument {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (scope, price) = text
            .split_once('=')
            .ok_or("expected SCOPE=PRICE, such as film=3.50 or chapters=free")?;
        let pattern = match scope {
            "chapters" => ScopePattern::EveryChapter,
            "subtitles" => ScopePattern::EverySubtitle,
            _ => ScopePattern::One(scope.parse()?),
        };
        let price = if price == "free" { Amount(0) } else { price.parse()? };
        Ok(Self { pattern, price: Some(price).filter(|amount| amount.0 > 0) })
    }
}

/// Expands `chapters` and `subtitles`. An argument for one chapter or track overrides them.
pub(super) fn expand_offers(mut arguments: Vec<OfferArgument>, metadata: &Metadata) -> Vec<Offer> {
    arguments.sort_by_key(|argument| matches!(argument.pattern, ScopePattern::One(_)));
    let mut prices = BTreeMap::new();
    for OfferArgument { pattern, price } in arguments {
        let scopes = match pattern {
            ScopePattern::EveryChapter => {
                (1..=metadata.chapters.len()).map(Scope::Chapter).collect()
            }
            ScopePattern::EverySubtitle => (metadata.tracks.iter())
                .filter(|track| track.is_subtitle())
                .map(|track| Scope::Subtitle(track.name.clone()))
                .collect(),
            ScopePattern::One(scope) => vec![scope],
        };
        prices.extend(scopes.into_iter().map(|scope| (scope, price)));
    }
    prices.into_iter().map(|(scope, price)| Offer { scope, price }).collect()
}
