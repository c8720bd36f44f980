//! An owner's requests to a storefront: one version byte, then a signed request in postcard.

use blindcast_format::{Delegation, PublicKey, Signable, Signed, SigningKey, TitleId};
use blindcast_keys::DelegatedTitle;
use serde::{Deserialize, Serialize};

use crate::{
    changes::ListingChanges, co_production::CoProductionAction, listing::Scope, pass::PassAction,
    schedule::ShowingChange,
};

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
    /// See [`prove_membership`].
    pub membership: Signed<Delegation>,
}

/// Returns an expired delegation of no title, with which `storefront` can ask the routers whether a
/// co-producer is still a member.
pub fn prove_membership(member: &SigningKey, storefront: PublicKey) -> Signed<Delegation> {
    member.sign(Delegation { delegate: storefront, title_id: TitleId([0; 16]), expiry_s: Some(0) })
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
    CoProduction(CoProductionAction),
    /// Returns the films of which the signer is a co-producer, whatever the request's `title_id`.
    ListCoProductions,
}

impl Action {
    pub fn is_read_only(&self) -> bool {
        matches!(
            self,
            Self::ListRentals
                | Self::ListAudiences
                | Self::GetSummary
                | Self::Pass(PassAction::List | PassAction::ListVouchers { .. })
                | Self::CoProduction(CoProductionAction::List)
                | Self::ListCoProductions
        )
    }

    /// Returns false for what would outlast a co-producer's removal, or affect the owner's other films.
    pub fn is_open_to_co_producers(&self) -> bool {
        use CoProductionAction::{CreateScreener, List, RevokeScreener};
        match self {
            Self::Publish(publication) => {
                publication.delegated.is_none() && publication.changes.details.trailer_of.is_none()
            }
            Self::CoProduction(action) => {
                matches!(action, List | CreateScreener { .. } | RevokeScreener { .. })
            }
            Self::Unpublish
            | Self::ListRentals
            | Self::GetSummary
            | Self::ListAudiences
            | Self::ListCoProductions => true,
            Self::CreateVouchers { .. } | Self::RevokeRental { .. } | Self::Pass(_) => false,
        }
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

impl Publication {
    /// Returns whether it moves or cancels a showing, or changes its seats, and does nothing else.
    pub fn changes_only_showing(&self) -> bool {
        let encode = |changes: &ListingChanges| postcard::to_vec(changes).ok();
        !matches!(self.showing, ShowingChange::Keep)
            && self.delegated.is_none()
            && self.poster.is_none()
            && encode(&self.changes) == encode(&ListingChanges::default())
    }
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
