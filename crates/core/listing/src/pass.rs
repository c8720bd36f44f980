//! Passes, which open the films of a collection between two times.

use blindcast_format::TitleId;
use serde::{Deserialize, Serialize};

use crate::{listing::MAX_TIME_S, money::Amount, request::MAX_VOUCHER_COUNT};

/// The terms to which each owner consents. They never change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassTerms {
    pub collection: String,
    pub price: Amount,
    /// ISO 4217 code.
    pub currency: String,
    /// Unix seconds.
    pub starts_at: u64,
    pub ends_at: u64,
    /// How many vouchers the proposer may create.
    pub voucher_count: u32,
}

impl PassTerms {
    pub fn validate(&self, now_s: u64) -> Result<(), String> {
        let Self { price, currency, starts_at, ends_at, voucher_count, .. } = self;
        price.check_price(currency)?;
        if !(now_s.max(*starts_at) + 1..MAX_TIME_S).contains(ends_at) {
            return Err(
                "a pass must end after its start, in the future and before the year 9000".into()
            );
        }
        match *voucher_count {
            ..=MAX_VOUCHER_COUNT => Ok(()),
            count => Err(format!("{count} vouchers exceed the limit of {MAX_VOUCHER_COUNT}")),
        }
    }
}

/// A request about the passes that include the request's title.
#[derive(Clone, Serialize, Deserialize)]
pub enum PassAction {
    List,
    /// Covers the request's title and `title_ids`, or without those all films that the collection has now.
    Propose {
        terms: PassTerms,
        title_ids: Vec<TitleId>,
    },
    /// Applies to all of the signer's films in the pass.
    SetConsent {
        pass_id: String,
        is_given: bool,
    },
    CreateVouchers {
        pass_id: String,
        count: u32,
    },
    /// Returns the unused codes again.
    ListVouchers {
        pass_id: String,
    },
}
