//! Links for a viewer's rentals.

use std::time::Duration;

use blindcast_format::{SigningKey, TitleId, VerifiedHeader};
use blindcast_keys::{DelegatedTitle, Link, LinkIssuer};
use blindcast_title::Metadata;

use crate::{
    error::{ApiError, ApiResult},
    store::{Rental, Store, ViewerId},
};

/// A delegated revision with its decrypted metadata.
pub(crate) struct TitleIssuer {
    pub(crate) issuer: LinkIssuer,
    pub(crate) metadata: Metadata,
}

impl TitleIssuer {
    pub(crate) fn open(delegated: &DelegatedTitle, signing_key: &SigningKey) -> ApiResult<Self> {
        let issuer = LinkIssuer {
            header: VerifiedHeader::verify_signature(delegated.header.clone())
                .map_err(ApiError::invalid)?,
            title_key: delegated.title_key.clone(),
            signing_key: signing_key.clone(),
            delegation: Some(delegated.delegation.clone()),
        };
        let plaintext = issuer.decrypt_metadata().map_err(ApiError::invalid)?;
        Ok(Self { metadata: Metadata::decode(&plaintext).map_err(ApiError::invalid)?, issuer })
    }
}

pub(crate) struct Access {
    /// One link for all of `rentals`.
    pub(crate) link: Option<Link>,
    /// The active rentals, the latest one for each scope.
    pub(crate) rentals: Vec<Rental>,
    pub(crate) has_expired_rental: bool,
}

/// Issues a link for the viewer's active rentals of a title.
///
/// An expired rental yields no link. A link that was issued in time outlives its rentals by
/// `grace`, or by the film's duration, so that playback in progress can finish.
pub(crate) fn issue_access(
    store: &Store,
    signing_key: &SigningKey,
    grace: Option<Duration>,
    viewer: ViewerId,
    title_id: TitleId,
) -> ApiResult<Access> {
    let TitleIssuer { issuer, metadata } =
        TitleIssuer::open(&store.get_title(title_id)?.delegated, signing_key)?;
    let (mut rentals, ended): (Vec<_>, Vec<_>) = (store
        .list_viewer_rentals(viewer, Some(title_id))?)
    .into_iter()
    .partition(|rental| rental.is_active(store.now_s));
    let is_renewed =
        |ended: &Rental| rentals.iter().any(|rental| rental.scope.includes(&ended.scope));
    let has_expired_rental = ended.iter().any(|rental| !rental.is_revoked && !is_renewed(rental));
    // The expiry of an extension depends on the rentals before it, so the ticket covers those too.
    let ticket_id = store.record_ticket(viewer, &rentals)?;
    rentals.sort_by(|a, b| a.scope.cmp(&b.scope).then(b.expires_at.cmp(&a.expires_at)));
    rentals.dedup_by(|next, previous| next.scope == previous.scope);
    // A later revision may lack a rented chapter or track.
    let selections: Vec<_> =
        rentals.iter().flat_map(|rental| rental.scope.select_grant(&metadata)).flatten().collect();
    let earliest_expiry_s = rentals.iter().map(|rental| rental.expires_at).min();
    let Some(expiry_s) = earliest_expiry_s.filter(|_| !selections.is_empty()) else {
        return Ok(Access { link: None, rentals, has_expired_rental });
    };
    let duration_s = metadata.timeline.get_duration_ms().div_ceil(1000);
    let expiry_s = expiry_s.saturating_add(grace.map_or(duration_s, |grace| grace.as_secs()));
    let link =
        issuer.issue_link(&selections, ticket_id, Some(expiry_s)).map_err(ApiError::internal)?;
    Ok(Access { link: Some(link), rentals, has_expired_rental })
}
