//! An owner's requests to a storefront: one version byte, then a signed request in postcard.

mod client;
pub(crate) mod commands;

use blindcast_format::{PublicKey, Signable, Signed, TitleId};
use blindcast_keys::DelegatedTitle;
use serde::{Deserialize, Serialize};

use crate::{listing::Scope, listing_changes::ListingChanges};

const REQUEST_VERSION: u8 = 2;

/// Codes per request.
pub(crate) const MAX_VOUCHER_COUNT: u32 = 100_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OwnerRequest {
    pub(crate) storefront: PublicKey,
    /// Unix time in seconds. With `nonce`, it prevents replays.
    pub(crate) created_at: u64,
    pub(crate) nonce: [u8; 16],
    pub(crate) title_id: TitleId,
    pub(crate) action: Action,
}

impl Signable for OwnerRequest {
    const DOMAIN: &'static str = "blindcast v1 storefront request";
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Action {
    Publish(Box<Publication>),
    Unpublish,
    CreateVouchers {
        scope: Scope,
        count: u32,
    },
    ListRentals,
    RevokeRental {
        rental_id: u64,
    },
    /// Returns the root on sale, if any, and the number of active rentals that were paid for.
    GetSummary,
}

impl Action {
    pub(crate) fn is_read_only(&self) -> bool {
        matches!(self, Self::ListRentals | Self::GetSummary)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Publication {
    /// `None` keeps the revision on sale.
    pub(crate) delegated: Option<DelegatedTitle>,
    pub(crate) changes: ListingChanges,
    /// `None` keeps the current poster.
    pub(crate) poster: Option<Vec<u8>>,
}

fn encode_request(request: &Signed<OwnerRequest>) -> Vec<u8> {
    postcard::to_vec(&(REQUEST_VERSION, request)).expect("a request has an encoding")
}

pub(crate) fn decode_request(bytes: &[u8]) -> Result<Signed<OwnerRequest>, String> {
    match bytes.split_first() {
        Some((&REQUEST_VERSION, body)) => {
            postcard::from_bytes(body).map_err(|error| format!("malformed request: {error}"))
        }
        _ => Err(format!("unsupported request version: expected {REQUEST_VERSION}")),
    }
}
