//! Amounts and ISO 4217 currencies.

use std::str::FromStr;

use iso_currency::Currency;
use serde::{Deserialize, Serialize};

/// Decimals of an [`Amount`]: the most that a currency in circulation has.
const DECIMAL_COUNT: u32 = 3;

/// Digits of an [`Amount`], so that the sum of a million of them fits a database integer.
const MAX_DIGIT_COUNT: usize = 12;

/// An amount in thousandths of a currency unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amount(pub u64);

/// Returns the decimals of the currency `code`, which must be one that viewers can pay in.
pub fn get_decimal_count(code: &str) -> Result<u32, String> {
    let currency = Currency::from_code(code).filter(|currency| currency.flags().is_empty());
    (currency.and_then(Currency::exponent).map(u32::from))
        .filter(|count| *count <= DECIMAL_COUNT)
        .ok_or_else(|| {
            format!("invalid currency {code:?}: expected a current ISO 4217 code such as EUR")
        })
}

impl Amount {
    /// `decimal_count` is at most 3.
    pub fn from_minor_units(count: u64, decimal_count: u32) -> Self {
        Self(count.saturating_mul(10_u64.pow(DECIMAL_COUNT - decimal_count)))
    }

    /// Returns the amount in units of `decimal_count` decimals, or `None` if that would round it.
    pub fn to_minor_units(self, decimal_count: u32) -> Option<u64> {
        let divisor = 10_u64.pow(DECIMAL_COUNT - decimal_count);
        self.0.is_multiple_of(divisor).then_some(self.0 / divisor)
    }

    /// Checks a price from a request, which need not come from [`Self::from_str`].
    pub(crate) fn check_price(self, currency: &str) -> Result<(), String> {
        let (decimal_count, price) = (get_decimal_count(currency)?, self.format_price(currency));
        let limit = Self(10_u64.pow(MAX_DIGIT_COUNT as u32));
        if self >= limit {
            let limit = limit.format_price(currency);
            return Err(format!("invalid price {price}: expected less than {limit}"));
        }
        (self.to_minor_units(decimal_count).map(drop)).ok_or_else(|| {
            format!("invalid price {price}: {currency} has {decimal_count} decimals")
        })
    }

    /// Formats the number with the decimals of `currency`. It adds decimals instead of rounding.
    pub fn format_number(self, currency: &str) -> String {
        let decimal_count = (get_decimal_count(currency).unwrap_or(2)..DECIMAL_COUNT)
            .find(|count| self.to_minor_units(*count).is_some())
            .unwrap_or(DECIMAL_COUNT);
        let text = format!("{}.{:03}", self.0 / 1000, self.0 % 1000);
        text[..text.len() - (DECIMAL_COUNT - decimal_count) as usize].trim_end_matches('.').into()
    }

    pub fn format_price(self, currency: &str) -> String {
        format!("{} {currency}", self.format_number(currency))
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (units, fraction) = text.split_once('.').unwrap_or((text, ""));
        let digits = format!("{units}{fraction:0<3}");
        let is_valid = !units.is_empty()
            && fraction.len() <= DECIMAL_COUNT as usize
            && digits.len() <= MAX_DIGIT_COUNT
            && !digits.starts_with('+');
        (digits.parse().ok().filter(|_| is_valid).map(Self))
            .ok_or_else(|| format!("invalid amount {text:?}: expected a number such as 3.50"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_amounts_exactly() {
        let amounts = ["3", "3.5", "3.05", "0.995"].map(|text| text.parse::<Amount>().unwrap().0);
        assert_eq!(amounts, [3000, 3500, 3050, 995]);
        for text in ["", "3,50", "1.2345", "-1", "+1", ".5", "1e3", "1.2.3", "99999999999"] {
            assert!(text.parse::<Amount>().is_err(), "{text}");
        }
    }

    #[test]
    fn refuses_prices_that_no_text_can_express() {
        assert_eq!("999999999.99".parse::<Amount>().unwrap().check_price("EUR"), Ok(()));
        let error = Amount(1_000_000_000_000).check_price("EUR").unwrap_err();
        assert!(error.ends_with("expected less than 1000000000.00 EUR"), "{error}");
    }

    #[test]
    fn formats_with_the_decimals_of_the_currency() {
        let prices = ["EUR", "JPY", "KWD"].map(|code| Amount(500_000).format_price(code));
        assert_eq!(prices, ["500.00 EUR", "500 JPY", "500.000 KWD"]);
        assert_eq!(Amount(3500).format_price("JPY"), "3.5 JPY");
        for code in ["UDS", "XAU", "XXX", "HRK", ""] {
            assert!(get_decimal_count(code).is_err(), "{code}");
        }
    }
}
