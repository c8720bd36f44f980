//! The rights and the share of earnings that an owner gives to other members.

use std::{fmt, str::FromStr};

use blindcast_format::{PublicKey, TicketId};
use serde::{Deserialize, Serialize};

use crate::money::Amount;

/// A part of a film's earnings, in hundredths of a percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(pub u16);

impl Share {
    pub const WHOLE: Self = Self(10_000);
}

/// Parses a percentage, such as `12.5` or `12.5%`.
impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = text.strip_suffix('%').unwrap_or(text).parse::<Amount>().ok();
        let count = number.and_then(|number| u16::try_from(number.to_minor_units(2)?).ok());
        count.filter(|count| *count <= Self::WHOLE.0).map(Self).ok_or_else(|| {
            format!(
                "invalid share {text:?}: expected a percentage from 0 to 100 with up to 2 decimals"
            )
        })
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}%", f64::from(self.0) / 100.0)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum CoProductionAction {
    /// Returns the title's co-producers and their screeners.
    List,
    /// Adds a co-producer or changes one. A `name` of `None` keeps the current one.
    SetCoProducer {
        member: PublicKey,
        name: Option<String>,
        share: Share,
    },
    RemoveCoProducer {
        member: PublicKey,
    },
    /// `chapter` counts from 1 in the revision on sale.
    CreateScreener {
        label: String,
        chapter: Option<usize>,
        lifetime_s: Option<u32>,
    },
    RevokeScreener {
        ticket_id: TicketId,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_is_a_percentage_with_up_to_two_decimals() {
        let format = |text: &str| text.parse::<Share>().map(|share| share.to_string());
        assert_eq!(
            ["0", "12.50", "33.33%", "100"].map(|text| format(text).unwrap()),
            ["0%", "12.5%", "33.33%", "100%"]
        );
        assert!(
            ["", "-1", "100.01", "0.001", "700", "half"].iter().all(|text| format(text).is_err())
        );
    }
}
