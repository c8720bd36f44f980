//! Links for a viewer's rentals.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{MAX_TICKET_RENTAL_COUNT, TitleId};
use blindcast_keys::Link;

use crate::{
    error::{ApiError, ApiResult},
    revision::RevisionId,
    store::{Rental, Store, Version, ViewerId},
};

/// Shows that a browser had a link while its rentals ran. The API calls it `ticket`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkProof {
    latest_rental_id: u64,
    earliest_expiry_s: u64,
    mac: blake3::Hash,
}

impl LinkProof {
    fn create(
        store: &Store,
        viewer: ViewerId,
        title_id: TitleId,
        latest_rental_id: u64,
        earliest_expiry_s: u64,
    ) -> Self {
        let numbers = [latest_rental_id, earliest_expiry_s].map(u64::to_le_bytes);
        let message = [&viewer.0[..], &title_id.0, numbers.as_flattened()].concat();
        let mac = store.compute_mac("blindcast v1 link proof", &message);
        Self { latest_rental_id, earliest_expiry_s, mac }
    }

    fn is_valid(self, store: &Store, viewer: ViewerId, title_id: TitleId) -> bool {
        let Self { latest_rental_id, earliest_expiry_s, mac } = self;
        Self::create(store, viewer, title_id, latest_rental_id, earliest_expiry_s).mac == mac
    }

    fn covers_rental(self, rental: &Rental) -> bool {
        !rental.is_revoked
            && rental.id <= self.latest_rental_id
            && rental.expires_at >= self.earliest_expiry_s
    }

    pub(crate) fn to_text(self) -> String {
        format!("{}-{}-{}", self.latest_rental_id, self.earliest_expiry_s, self.mac)
    }

    pub(crate) fn from_text(text: &str) -> Option<Self> {
        let mut parts = text.splitn(3, '-');
        Some(Self {
            latest_rental_id: parts.next()?.parse().ok()?,
            earliest_expiry_s: parts.next()?.parse().ok()?,
            mac: parts.next()?.parse().ok()?,
        })
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct AccessOptions {
    /// How long a link outlives its rentals. The default is the film's duration.
    pub(crate) grace: Option<Duration>,
    /// The preferred version, if the viewer has several.
    pub(crate) revision_id: Option<RevisionId>,
    /// That of the link that is playing. Its rentals remain usable during their grace period.
    pub(crate) proof: Option<LinkProof>,
}

pub(crate) struct Access {
    /// A link for one of `versions`, and that version's revision.
    pub(crate) link: Option<(Link, RevisionId)>,
    /// `None` if there is no link.
    pub(crate) proof: Option<LinkProof>,
    pub(crate) versions: Vec<Version>,
    /// Expired and revoked rentals that no later or active one replaces, and active ones whose
    /// scope is lost, newest first. If none of the viewer's versions plays, the rentals that wait for them.
    pub(crate) ended_rentals: Vec<Rental>,
}

/// Like [`issue_access`], but selects a version that the routers deliver. If there is none,
/// it issues no link, and fails unless the viewer can rent the revision on sale.
///
/// `unsaved_denials` override those of the database.
pub(crate) fn issue_available_access(
    store: &Store,
    viewer: ViewerId,
    title_id: TitleId,
    options: AccessOptions,
    unsaved_denials: &BTreeMap<RevisionId, Option<String>>,
) -> ApiResult<Access> {
    let get_denial =
        |id| unsaved_denials.get(&id).cloned().map_or_else(|| store.get_denial(id), Ok);
    let access = issue_access(store, viewer, title_id, options)?;
    let title = store.get_title(title_id)?;
    let title_denial = unsaved_denials.get(&title.revision_id).cloned().unwrap_or(title.denial);
    let revision_id = access.link.as_ref().map(|(_, revision_id)| *revision_id);
    let denial = revision_id.map_or_else(|| Ok(title_denial.clone()), get_denial)?;
    let Some(denial) = denial else { return Ok(access) };
    for version in &access.versions {
        if version.find_playable_rental().is_some() && get_denial(version.revision_id)?.is_none() {
            let options = AccessOptions { revision_id: Some(version.revision_id), ..options };
            return issue_access(store, viewer, title_id, options);
        }
    }
    if title_denial.is_some()
        || store.get_denial(revision_id.unwrap_or(title.revision_id))?.is_none()
    {
        return Err(ApiError::Withdrawn(denial));
    }
    let mut ended_rentals = store.list_active_rentals(viewer, title_id)?;
    ended_rentals.retain(|rental| rental.scope.is_playable());
    Ok(Access { link: None, proof: None, versions: Vec::new(), ended_rentals })
}

/// Issues a link for the viewer's active rentals of a title. Writes nothing.
///
/// A link outlives its rentals by the grace period, so that playback in progress can finish.
pub(crate) fn issue_access(
    store: &Store,
    viewer: ViewerId,
    title_id: TitleId,
    options: AccessOptions,
) -> ApiResult<Access> {
    let rentals = store.list_viewer_rentals(viewer, Some(title_id))?;
    let get_link_expiry = |rental: &Rental| -> ApiResult<u64> {
        let duration_ms =
            store.get_revision(rental.revision_id)?.metadata.timeline.get_duration_ms();
        let grace_s = options.grace.map_or(duration_ms.div_ceil(1000), |grace| grace.as_secs());
        Ok(rental.expires_at.saturating_add(grace_s))
    };
    let proof = options.proof.filter(|proof| proof.is_valid(store, viewer, title_id));
    let (mut usable_rentals, mut ended_rentals) = (Vec::new(), Vec::new());
    for rental in &rentals {
        let is_playing = proof.is_some_and(|proof| proof.covers_rental(rental));
        if rental.is_active(store.now_s) || (is_playing && store.now_s < get_link_expiry(rental)?) {
            usable_rentals.push(rental.clone());
        }
        let is_replaced = rentals.iter().any(|other| {
            (other.id > rental.id || other.is_active(store.now_s))
                && other.scope.includes(&rental.scope)
        });
        let is_waiting = rental.is_active(store.now_s)
            && store.is_scope_lost(rental.revision_id, &rental.scope)?;
        if !is_replaced || is_waiting {
            ended_rentals.push(rental.clone());
        }
    }
    // A merge of viewers can exceed a ticket's limit. The newest rentals then wait, because each
    // extension must be named together with the rentals that it extends.
    usable_rentals.drain(..usable_rentals.len().saturating_sub(MAX_TICKET_RENTAL_COUNT));
    let versions = store.list_versions(&usable_rentals)?;
    let preferred =
        versions.iter().find(|version| Some(version.revision_id) == options.revision_id);
    let link = preferred.or(versions.first()).map(|version| {
        let is_extended = |rental: &&Rental| {
            (version.rentals.iter()).any(|other| {
                other.expires_at > rental.expires_at && other.scope.includes(&rental.scope)
            })
        };
        let rentals = version.rentals.iter().filter(|rental| !is_extended(rental));
        let earliest = rentals.min_by_key(|rental| rental.expires_at);
        let link = version.issue_link(get_link_expiry(earliest.expect("a version has a rental"))?);
        link.map(|link| (link, version.revision_id))
    });
    let latest_id = usable_rentals.iter().map(|rental| rental.id).max();
    let expiry_s = usable_rentals.iter().map(|rental| rental.expires_at).min();
    let proof = (latest_id.zip(expiry_s))
        .map(|(id, expiry_s)| LinkProof::create(store, viewer, title_id, id, expiry_s));
    Ok(Access { link: link.transpose()?, proof, versions, ended_rentals })
}
