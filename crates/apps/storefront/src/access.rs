//! Links for a viewer's rentals.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{MAX_TICKET_RENTAL_COUNT, RentalId, TitleId};
use blindcast_keys::{Link, encode_ticket};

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

/// What a ticket holder gets instead of a link before the showing starts.
pub(crate) struct WaitingRoom {
    /// That of the link, with which the player reads ciphertext.
    pub(crate) ticket: String,
    pub(crate) sealed_link: String,
}

#[derive(Default)]
pub(crate) struct Access {
    /// A link for one of `versions`, and that version's revision.
    pub(crate) link: Option<(Link, RevisionId)>,
    pub(crate) waiting_room: Option<(WaitingRoom, RevisionId)>,
    /// The ID of each rental whose period `link` starts, and the seconds that it could still wait.
    pub(crate) waits_s: Vec<(RentalId, u64)>,
    /// `None` if there is no link.
    pub(crate) proof: Option<LinkProof>,
    pub(crate) versions: Vec<Version>,
    /// Expired and revoked rentals that no later or active one replaces, and active ones whose
    /// scope is lost, newest first. If none of the viewer's versions plays, the rentals that wait for them.
    pub(crate) ended_rentals: Vec<Rental>,
}

impl Access {
    pub(crate) fn find_revision_id(&self) -> Option<RevisionId> {
        (self.link.as_ref().map(|(_, id)| *id)).or(self.waiting_room.as_ref().map(|(_, id)| *id))
    }
}

/// Like [`issue_available_access`], but also starts the periods of the link's rentals.
pub(crate) fn start_access(
    store: &Store,
    viewer: ViewerId,
    title_id: TitleId,
    options: AccessOptions,
    unsaved_denials: &BTreeMap<RevisionId, Option<String>>,
) -> ApiResult<Access> {
    let access = issue_available_access(store, viewer, title_id, options, unsaved_denials)?;
    if access.waits_s.is_empty() {
        return Ok(access);
    }
    access.waits_s.iter().try_for_each(|&(id, wait_s)| store.start_rental(id, wait_s))?;
    issue_available_access(store, viewer, title_id, options, unsaved_denials)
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
    let revision_id = access.find_revision_id();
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
    Ok(Access { ended_rentals, ..Access::default() })
}

/// Issues a link for the viewer's active rentals of a title. Writes nothing.
/// Before the title's showing starts, the link is sealed.
///
/// A link outlives its rentals by the grace period, so that playback in progress can finish.
pub(crate) fn issue_access(
    store: &Store,
    viewer: ViewerId,
    title_id: TitleId,
    options: AccessOptions,
) -> ApiResult<Access> {
    let rentals = store.list_viewer_rentals(viewer, Some(title_id))?;
    // A rental that waits for its first link counts as started now.
    let waits_s = BTreeMap::from_iter(
        rentals
            .iter()
            .map(|rental| (rental.id, rental.get_wait_s(&rentals, store.now_s)))
            .filter(|(_, wait_s)| *wait_s > 0),
    );
    let get_expiry = |rental: &Rental| rental.expires_at - waits_s.get(&rental.id).unwrap_or(&0);
    let get_link_expiry = |rental: &Rental| -> ApiResult<u64> {
        let duration_ms =
            store.get_revision(rental.revision_id)?.metadata.timeline.get_duration_ms();
        let grace_s = options.grace.map_or(duration_ms.div_ceil(1000), |grace| grace.as_secs());
        Ok(get_expiry(rental).saturating_add(grace_s))
    };
    let proof = options.proof.filter(|proof| proof.is_valid(store, viewer, title_id));
    let showing = store.find_showing(title_id)?;
    let (mut usable_rentals, mut ended_rentals) = (Vec::new(), Vec::new());
    for rental in &rentals {
        // The grace period of an earlier rental is no ticket.
        let is_playing = proof.is_some_and(|proof| proof.covers_rental(rental))
            && showing.as_ref().is_none_or(|showing| rental.showing_id == Some(showing.id));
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
    let device_id = store.find_television_id(viewer, title_id)?;
    let max_count = MAX_TICKET_RENTAL_COUNT - usize::from(device_id.is_some());
    usable_rentals.drain(..usable_rentals.len().saturating_sub(max_count));
    let versions = store.list_versions(&usable_rentals)?;
    let preferred =
        versions.iter().find(|version| Some(version.revision_id) == options.revision_id);
    let version = preferred.or(versions.first());
    let started = version.filter(|version| version.find_playable_rental().is_some());
    let started = started.into_iter().flat_map(|version| &version.rentals);
    let mut started_waits_s = Vec::from_iter(
        started.filter_map(|rental| Some((rental.public_id, *waits_s.get(&rental.id)?))),
    );
    let link = version.map(|version| {
        let is_extended = |rental: &&Rental| {
            (version.rentals.iter()).any(|other| {
                get_expiry(other) > get_expiry(rental) && other.scope.includes(&rental.scope)
            })
        };
        let rentals = version.rentals.iter().filter(|rental| !is_extended(rental));
        let earliest = rentals.min_by_key(|rental| get_expiry(rental));
        let expiry_s = get_link_expiry(earliest.expect("a version has a rental"))?;
        version.issue_link(expiry_s, device_id).map(|link| (link, version.revision_id))
    });
    let latest_id = usable_rentals.iter().map(|rental| rental.id).max();
    let expiry_s = usable_rentals.iter().map(get_expiry).min();
    let proof = (latest_id.zip(expiry_s))
        .map(|(id, expiry_s)| LinkProof::create(store, viewer, title_id, id, expiry_s));
    let (mut link, mut waiting_room) = (link.transpose()?, None);
    if let Some(showing) = showing.filter(|showing| !showing.has_started(store.now_s)) {
        started_waits_s.clear();
        waiting_room = link.take().map(|(link, revision_id)| {
            let sealed_link = showing.release_key.seal_link(&link);
            (WaitingRoom { ticket: encode_ticket(&link.ticket), sealed_link }, revision_id)
        });
    }
    Ok(Access { link, waiting_room, waits_s: started_waits_s, proof, versions, ended_rentals })
}
