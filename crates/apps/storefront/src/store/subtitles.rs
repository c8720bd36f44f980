//! Free subtitles, which belong to the rentals of the film and of its chapters.
//!
//! A rental includes each track that has been free at any time since it was ordered.
//! Sequence numbers decide that, because the clock can be wrong.

use std::collections::BTreeSet;

use blindcast_format::TitleId;
use blindcast_listing::{Listing, Scope};

use super::{rentals::Rental, transaction::Store, values::parse_column};
use crate::{error::ApiResult, revision::RevisionId};

impl Store<'_> {
    /// Must precede the replacement of the `previous` listing.
    pub(super) fn record_free_subtitles(&self, id: TitleId, previous: &Listing) -> ApiResult<()> {
        previous.list_free_subtitles().try_for_each(|scope| {
            let sql = "INSERT INTO former_free_subtitles VALUES (?1, ?2, ?3)
                ON CONFLICT (title_id, scope) DO UPDATE SET sequence = ?1";
            self.execute(
                sql,
                (self.get_subtitle_sequence()? + 1, id.to_string(), scope.to_string()),
            )
            .map(drop)
        })
    }

    /// Returns the `subtitle_sequence` of an order or a rental that is created now.
    pub(super) fn get_subtitle_sequence(&self) -> ApiResult<u64> {
        let sql = "SELECT coalesce(max(sequence), 0) FROM former_free_subtitles";
        Ok(self.query_catalog(sql, (), |row| row.get(0))?[0])
    }

    /// Returns the tracks of `revision_id` that any of `rentals` includes, except unreadable ones.
    pub(crate) fn list_included_subtitles(
        &self,
        rentals: &[Rental],
        revision_id: RevisionId,
    ) -> ApiResult<BTreeSet<Scope>> {
        let playable = rentals.iter().filter(|rental| rental.scope.is_playable());
        let Some(&Rental { title_id, subtitle_sequence, .. }) =
            playable.min_by_key(|rental| rental.subtitle_sequence)
        else {
            return Ok(BTreeSet::new());
        };
        let sql = "SELECT scope FROM former_free_subtitles WHERE title_id = ? AND sequence > ?";
        let parameters = (title_id.to_string(), subtitle_sequence);
        let mut free = self.query_catalog(sql, parameters, |row| parse_column(row, "scope"))?;
        free.extend(self.get_title(title_id)?.listing.list_free_subtitles().cloned());
        let mut lost = self.list_lost_scopes(revision_id)?;
        // The loss of a chapter lists all subtitles as lost, but the other chapters still need them.
        if lost.contains(&Scope::Film) {
            lost.clear();
        }
        let revision = self.get_revision(revision_id)?;
        let scopes = Scope::list_subtitles(&revision.metadata);
        Ok(scopes.filter(|scope| free.contains(scope) && !lost.contains(scope)).collect())
    }

    /// Returns whether a running rental of `scope` would lose subtitles that it can play now, if
    /// it moved from the revision `source` to `target`.
    pub(super) fn would_lose_subtitles(
        &self,
        title_id: TitleId,
        scope: &Scope,
        source: RevisionId,
        target: RevisionId,
    ) -> ApiResult<bool> {
        let kept = BTreeSet::from_iter(Scope::list_subtitles(&self.get_revision(target)?.metadata));
        let sql = "SELECT * FROM rentals WHERE (title_id, scope, revision_id) = (?, ?, ?)
            AND NOT is_revoked AND expires_at > ?";
        let parameters = (title_id.to_string(), scope.to_string(), source, self.now_s);
        let rentals = self.query_rows(sql, parameters, Rental::from_row)?;
        Ok(self.is_scope_available(source, scope)?
            && !self.list_included_subtitles(&rentals, source)?.is_subset(&kept))
    }
}
