//! An owner's requests to a storefront: one version byte, then a signed request in postcard.

use blindcast_format::{PublicKey, Signable, Signed, TitleId};
use blindcast_keys::DelegatedTitle;
use serde::{Deserialize, Serialize};

use crate::{changes::ListingChanges, listing::Scope, pass::PassAction, schedule::ShowingChange};

const REQUEST_VERSION: u8 = 4;

/// Codes per request.
pub const MAX_VOUCHER_COUNT: u32 = 100_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct OwnerRequest {
    pub storefront: PublicKey,
    /// Unix time in seconds. With `nonce`, it prevents replays.
    pub created_at: u64,
    pub nonce: [u8; 16],
    pub title_id: TitleId,
    pub action: Action,
}

impl Signable for OwnerRequest {
    const DOMAIN: &'static str = "blindcast v1 storefront request";
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Action {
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
    /// Returns the root on sale, the listing and its version, and the number of active paid rentals.
    GetSummary,
    Pass(PassAction),
    /// Also for a title that is not published.
    ListAudiences,
}

impl Action {
    pub fn is_read_only(&self) -> bool {
        matches!(
            self,
            Self::ListRentals
                | Self::ListAudiences
                | Self::GetSummary
                | Self::Pass(PassAction::List)
        )
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Publication {
    /// The `listing_version` of the summary on which the changes are based, or `None` for a first
    /// publication. The storefront refuses any other than the current one.
    pub base_version: Option<String>,
    /// `None` keeps the revision on sale.
    pub delegated: Option<DelegatedTitle>,
    pub changes: ListingChanges,
    pub showing: ShowingChange,
    /// `None` keeps the current poster.
    pub poster: Option<Vec<u8>>,
}

pub fn encode_request(request: &Signed<OwnerRequest>) -> Vec<u8> {
    postcard::to_vec(&(REQUEST_VERSION, request)).expect("a request has an encoding")
}

pub fn decode_request(bytes: &[u8]) -> Result<Signed<OwnerRequest>, String> {
    match bytes.split_first() {
        Some((&REQUEST_VERSION, body)) => {
            postcard::from_bytes(body).map_err(|error| format!("malformed request: {error}"))
        }
        _ => Err(format!("unsupported request version: expected {REQUEST_VERSION}")),
    }
}
