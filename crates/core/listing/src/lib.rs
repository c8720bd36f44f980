//! Listings, prices and the requests that owners send to a storefront. Does no I/O.

mod audience;
mod changes;
mod co_production;
mod details;
mod embedding;
mod listing;
mod money;
mod pass;
mod request;
mod schedule;
mod spreadsheet;

pub use audience::{Audience, PART_COUNT, format_audience_csv};
pub use changes::{ListingChanges, OfferChange};
pub use co_production::{CoProductionAction, Share};
pub use details::{DetailChanges, Details};
pub use listing::{Listing, MAX_POSTER_LENGTH, Offer, OfferId, Scope, detect_poster_type};
pub use money::{Amount, get_decimal_count};
pub use pass::{PassAction, PassTerms};
pub use request::{
    Action, MAX_VOUCHER_COUNT, OwnerRequest, Publication, decode_request, encode_request,
    prove_membership,
};
pub use schedule::{DefaultWindows, MAX_SEAT_COUNT, ShowingChange, Window, WindowChange};
pub use spreadsheet::{create_csv_writer, escape_formula, finish_csv};
