//! The versions of a title that a viewer's rentals unlock. A link names one revision, so a viewer
//! who has rented parts of two cuts has two versions.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use blindcast_format::{MAX_TICKET_RANGE_COUNT, RentalId, Ticket, TicketClaims, TicketId};
use blindcast_keys::{Grant, Link, LinkIssuer, TrackSelection};
use blindcast_listing::{OfferId, Scope};

use super::{rentals::Rental, transaction::Store, viewers::ViewerId};
use crate::{
    error::{ApiError, ApiResult, Conflict},
    revision::{Revision, RevisionId},
};

pub(crate) struct Version {
    pub(crate) revision_id: RevisionId,
    pub(crate) revision: Arc<Revision>,
    /// The rentals that apply to the revision; at least one.
    pub(crate) rentals: Vec<Rental>,
    /// The free subtitles that they include.
    subtitles: BTreeSet<Scope>,
}

impl Version {
    fn list_selections(&self) -> Vec<TrackSelection> {
        let scopes = self.rentals.iter().map(|rental| &rental.scope).chain(&self.subtitles);
        scopes.flat_map(|scope| scope.select_grant(&self.revision.metadata)).flatten().collect()
    }

    /// A revision with more tracks, or a merge of viewers, can exceed a ticket's ranges. The ticket
    /// then spans each track's gaps, whose keys the link still lacks. Revoking `device_id` ends it too.
    pub(crate) fn issue_link(&self, expiry_s: u64, device_id: Option<RentalId>) -> ApiResult<Link> {
        let LinkIssuer { title_key, header, signing_key, delegation } = &self.revision.issuer;
        let grant = Grant::derive(title_key, header, &self.list_selections());
        let grant = grant.map_err(ApiError::internal)?;
        let mut ranges = grant.list_ranges(header);
        if ranges.len() > MAX_TICKET_RANGE_COUNT {
            ranges.dedup_by(|next, previous| {
                let is_same_track = next.track == previous.track;
                if is_same_track {
                    previous.end = next.end;
                }
                is_same_track
            });
        }
        let rental_ids =
            Vec::from_iter(self.rentals.iter().map(|rental| rental.public_id).chain(device_id));
        // The same rentals get the same link, so a player that asks again keeps its session.
        let hash = blake3::hash(Vec::from_iter(rental_ids.iter().map(|id| id.0)).as_flattened());
        let id = TicketId(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]));
        let claims = TicketClaims { id, root: header.get_root(), ranges, expiry_s: Some(expiry_s) };
        let ticket = Ticket::issue_for_rentals(signing_key, delegation.clone(), claims, rental_ids);
        Ok(Link { ticket, grant })
    }

    fn count_ranges(&self) -> ApiResult<usize> {
        let LinkIssuer { title_key, header, .. } = &self.revision.issuer;
        let grant = Grant::derive(title_key, header, &self.list_selections());
        Ok(grant.map_err(ApiError::internal)?.list_ranges(header).len())
    }

    /// Returns the ID of the newest rental of the film or of a chapter.
    pub(crate) fn find_playable_rental(&self) -> Option<u64> {
        self.rentals
            .iter()
            .filter(|rental| rental.scope.is_playable())
            .map(|rental| rental.id)
            .max()
    }
}

impl Store<'_> {
    /// A revision that does not play substitutes for no other.
    fn can_replace_revision(&self, id: RevisionId, replaced_id: RevisionId) -> ApiResult<bool> {
        Ok(id == replaced_id || self.get_denial(id)?.is_none())
    }

    /// Returns those of `rentals` that cover their scope in the revision `revision_id`: links unlock it
    /// there, and it is not sold again. A rental of a lost scope is compensated, so it covers nothing.
    /// Nor does one of another revision that does not play.
    pub(crate) fn filter_covering_rentals(
        &self,
        rentals: &[Rental],
        revision_id: RevisionId,
    ) -> ApiResult<Vec<Rental>> {
        self.filter_rentals(rentals, revision_id, Revision::covers_revision)
    }

    /// `covers_scope` gets the rented revision, that of `revision_id`, and the rental's scope.
    fn filter_rentals(
        &self,
        rentals: &[Rental],
        revision_id: RevisionId,
        covers_scope: impl Fn(&Revision, &Revision, &Scope) -> bool,
    ) -> ApiResult<Vec<Rental>> {
        let revision = self.get_revision(revision_id)?;
        let (mut results, mut covering) = (BTreeMap::new(), Vec::new());
        for rental in rentals {
            let (rented_id, scope) = (rental.revision_id, &rental.scope);
            let is_covering = match results.entry((rented_id, scope)) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => *entry.insert(
                    self.can_replace_revision(rented_id, revision_id)?
                        && !self.is_scope_lost(rented_id, scope)?
                        && covers_scope(&*self.get_revision(rented_id)?, &revision, scope),
                ),
            };
            covering.extend(is_covering.then(|| rental.clone()));
        }
        Ok(covering)
    }

    /// Returns those of `rentals` that a link of the revision `revision_id` unlocks. While subtitles
    /// run that schema version 7 has sold for it, they keep the link that they were sold with.
    fn filter_linked_rentals(
        &self,
        rentals: &[Rental],
        revision_id: RevisionId,
    ) -> ApiResult<Vec<Rental>> {
        let covering = self.filter_covering_rentals(rentals, revision_id)?;
        if covering.len() < rentals.len() {
            let own = covering.iter().filter(|rental| rental.revision_id == revision_id);
            for rental in own.filter(|rental| !rental.scope.is_playable()) {
                // An order that a restore has replayed does not say which release has created it.
                let sql = "SELECT EXISTS (SELECT 1 FROM rentals WHERE id = ?1 AND opens_revision)
                    OR EXISTS (SELECT 1 FROM orders WHERE rental_id = ?1 AND (opens_revision OR replayed_at IS NOT NULL))";
                if self.query_value(sql, [rental.id])? {
                    return self.filter_rentals(rentals, revision_id, |rented, revision, scope| {
                        revision.accepts_rental(rented, scope)
                    });
                }
            }
        }
        Ok(covering)
    }

    /// Returns the versions that `rentals` need. The one that was rented last comes first.
    pub(crate) fn list_versions(&self, rentals: &[Rental]) -> ApiResult<Vec<Version>> {
        let mut versions = Vec::new();
        for revision_id in rentals.iter().map(|rental| rental.revision_id).collect::<BTreeSet<_>>()
        {
            let (mut rentals, lost) = (
                self.filter_linked_rentals(rentals, revision_id)?,
                self.list_lost_scopes(revision_id)?,
            );
            rentals.retain(|rental| !lost.contains(&rental.scope));
            let (revision, mut preserved) = (self.get_revision(revision_id)?, Vec::new());
            for rental in &rentals {
                let rented = self.get_revision(rental.revision_id)?;
                if self.can_replace_revision(revision_id, rental.revision_id)?
                    && revision.preserves_rental(&rented, &rental.scope)
                {
                    preserved.push((rental.scope.is_playable(), rental.id));
                }
            }
            let subtitles = self.list_included_subtitles(&rentals, revision_id)?;
            versions.push((Version { revision_id, revision, rentals, subtitles }, preserved));
        }
        versions.sort_by_key(|(version, preserved)| {
            let newest = preserved.iter().max().filter(|(is_playable, _)| *is_playable);
            Reverse((newest.copied(), version.rentals.len()))
        });
        // A version that lacks one of a rental's tracks does not replace the rented one.
        let mut covered = BTreeSet::new();
        versions.retain(|(_, preserved)| {
            preserved.iter().filter(|rental| covered.insert(**rental)).count() > 0
        });
        Ok(versions.into_iter().map(|(version, _)| version).collect())
    }

    /// Refuses an offer that the viewer could not play together with their active `rentals` and pending orders.
    pub(super) fn check_playability(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        revision_id: RevisionId,
        mut rentals: Vec<Rental>,
    ) -> ApiResult<()> {
        let mut next_id = rentals.first().map_or(0, |newest| newest.id);
        let subtitle_sequence = self.get_subtitle_sequence()?;
        let mut create_rental = |offer: &OfferId, revision_id| {
            next_id += 1;
            Rental {
                id: next_id,
                title_id: offer.title_id,
                scope: offer.scope.clone(),
                source: String::new(),
                created_at: self.now_s,
                starts_at: self.now_s,
                expires_at: self.now_s,
                is_waiting: false,
                ended_at: None,
                showing_id: None,
                pass_id: None,
                has_receipt: false,
                has_device_limit: true,
                is_revoked: false,
                revision_id,
                public_id: RentalId([0; 16]),
                first_rental_id: next_id,
                subtitle_sequence,
            }
        };
        let orders = self.list_pending_orders(viewer, offer.title_id)?;
        rentals.extend(orders.iter().map(|order| create_rental(&order.offer, order.revision_id)));
        let added = create_rental(offer, revision_id);
        rentals.push(added.clone());
        let versions = self.list_versions(&rentals)?;
        for version in versions.iter().filter(|version| version.rentals.contains(&added)) {
            if version.find_playable_rental().is_none()
                && versions[0].find_playable_rental().is_some()
            {
                return Err(Conflict::OtherVersion.into());
            }
            if version.count_ranges()? > MAX_TICKET_RANGE_COUNT {
                return Err(Conflict::TooManyChapters.into());
            }
        }
        Ok(())
    }
}
