//! Published titles and their revisions.

use std::sync::Arc;

use super::values::Row;
use blindcast_format::TitleId;
use blindcast_keys::DelegatedTitle;
use blindcast_listing::{Listing, ListingChanges, Offer, Scope};

use super::{showings::Showing, transaction::Store, values::parse_column, viewers::ViewerId};
use crate::{
    error::{ApiError, ApiResult, Conflict},
    revision::{Revision, RevisionId},
};

pub(crate) struct StoredTitle {
    pub(crate) id: TitleId,
    /// The revision on sale.
    pub(crate) revision_id: RevisionId,
    pub(crate) listing: Listing,
    pub(crate) is_listed: bool,
    pub(crate) has_poster: bool,
    pub(crate) denial: Option<String>,
    pub(crate) changed_at: u64,
    /// The one that is ahead or running.
    pub(crate) showing: Option<Showing>,
}

impl StoredTitle {
    fn from_row(row: &Row) -> ApiResult<Self> {
        let listing: String = row.get("listing")?;
        Ok(Self {
            id: parse_column(row, "id")?,
            revision_id: row.get("revision_id")?,
            listing: serde_json::from_str(&listing).map_err(ApiError::internal)?,
            is_listed: row.get("is_listed")?,
            has_poster: row.get("has_poster")?,
            denial: row.get("denial")?,
            changed_at: row.get("changed_at")?,
            showing: None,
        })
    }

    pub(crate) fn get_offer(&self, scope: &Scope) -> ApiResult<&Offer> {
        self.listing.find_offer(scope).filter(|_| self.is_listed).ok_or(ApiError::NotFound("offer"))
    }

    /// Returns a value that changes with the price, period, showing or content of `offer`.
    pub(crate) fn hash_terms(&self, offer: &Offer) -> String {
        let price = self.listing.format_price(offer.price).unwrap_or_default();
        let mut terms = format!("{} {} {price}", self.revision_id, self.listing.rental_period_s);
        terms.extend(self.showing.iter().map(|showing| format!(" {}", showing.starts_at)));
        blake3::hash(terms.as_bytes()).to_hex()[..16].into()
    }
}

impl Store<'_> {
    /// Refuses an offer that has changed since the viewer saw it with `terms`, or whose credit has
    /// shrunk. They are the offer's hash, and a hyphen and the credit if the viewer had any.
    pub(crate) fn check_terms(
        &self,
        viewer: ViewerId,
        title: &StoredTitle,
        scope: &Scope,
        terms: Option<&str>,
    ) -> ApiResult<()> {
        let current = title.hash_terms(title.get_offer(scope)?);
        let is_unchanged = match terms.map(|terms| (terms, terms.split_once('-'))) {
            None => true,
            Some((hash, None)) => hash == current,
            Some((_, Some((hash, shown)))) => {
                let (_, credit) = self.get_price_and_credit(viewer, title, scope)?;
                hash == current && shown.parse().is_ok_and(|shown| credit.amount.0 >= shown)
            }
        };
        is_unchanged.then_some(()).ok_or(Conflict::TermsChanged.into())
    }

    /// Unlike `get_revision`, it verifies and decrypts nothing. Its publication has verified it.
    pub(crate) fn read_delegated_title(&self, id: RevisionId) -> ApiResult<DelegatedTitle> {
        let sql = "SELECT delegated_title FROM revisions WHERE id = ?";
        let mut rows = self.query_rows(sql, [id], |row| parse_column(row, "delegated_title"))?;
        rows.pop().ok_or(ApiError::NotFound("revision"))
    }

    /// Returns the latest publication of the revision `root` that the routers may still deliver.
    pub(super) fn find_revision_id(
        &self,
        title_id: TitleId,
        root: &str,
    ) -> ApiResult<Option<RevisionId>> {
        let sql = "SELECT id FROM revisions WHERE title_id = ? AND NOT is_deleted ORDER BY id DESC";
        for id in self.query_rows(sql, [title_id.to_string()], |row| row.get(0))? {
            if self.get_revision(id)?.issuer.header.get_root().to_string() == root {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    pub(crate) fn get_revision(&self, id: RevisionId) -> ApiResult<Arc<Revision>> {
        let mut tags =
            self.query_catalog("SELECT tag FROM revisions WHERE id = ?", [id], |row| row.get(0))?;
        self.revision_cache.get_or_open(tags.pop().ok_or(ApiError::NotFound("revision"))?, || {
            Revision::open(&self.read_delegated_title(id)?, self.signing_key)
        })
    }

    /// Stores a revision that the routers have just accepted.
    pub(super) fn insert_revision(
        &self,
        title_id: TitleId,
        delegated: &DelegatedTitle,
    ) -> ApiResult<RevisionId> {
        let sql = "INSERT INTO revisions (id, title_id, delegated_title, available_at, tag)
            SELECT coalesce(max(id), 0) + 1, ?, ?, ?, ? FROM revisions RETURNING id";
        self.query_value(
            sql,
            (title_id.to_string(), delegated.to_text(), self.now_s, rand::random::<i64>()),
        )
    }

    /// Like `insert_revision`, and moves to it the rentals and orders that lose nothing by that.
    fn add_revision(&self, title_id: TitleId, delegated: &DelegatedTitle) -> ApiResult<RevisionId> {
        let id = self.insert_revision(title_id, delegated)?;
        let revision = self.get_revision(id)?;
        let sql = "SELECT revision_id, scope FROM rentals WHERE title_id = ?1
            UNION SELECT revision_id, scope FROM orders WHERE title_id = ?1 ORDER BY 1, 2";
        let groups: Vec<(RevisionId, Scope)> =
            self.query_rows(sql, [title_id.to_string()], |row| {
                Ok((row.get("revision_id")?, parse_column(row, "scope")?))
            })?;
        let showing = self.change_showing_revision(title_id, id)?;
        for (rented_id, scope) in groups {
            // A chapter is no ticket, and keeps its content.
            if let Some(showing) = showing.as_ref().filter(|_| !matches!(scope, Scope::Chapter(_)))
            {
                match scope.select_grant(&revision.metadata) {
                    Ok(_) => self.move_rentals(title_id, &scope, rented_id, id)?,
                    Err(_) => self.refund_tickets(showing, Some(&scope))?,
                }
                continue;
            }
            // Subtitles stay with the film of their cut, so that both end together.
            let rented = self.get_revision(rented_id)?;
            if revision.has_same_times(&rented)
                && revision.preserves_rental(&rented, &scope)
                && !self.would_lose_subtitles(title_id, &scope, rented_id, id)?
            {
                self.move_rentals(title_id, &scope, rented_id, id)?;
            }
        }
        Ok(id)
    }

    fn move_rentals(
        &self,
        title_id: TitleId,
        scope: &Scope,
        source: RevisionId,
        target: RevisionId,
    ) -> ApiResult<()> {
        self.compensate_rentals(title_id, source, Some(&scope.to_string()), self.now_s)?;
        for table in ["rentals", "orders"] {
            let sql = format!(
                "UPDATE {table} SET revision_id = ? WHERE (title_id, scope, revision_id) = (?, ?, ?)"
            );
            self.execute(&sql, (target, title_id.to_string(), scope.to_string(), source))?;
        }
        Ok(())
    }

    /// Records that the title was deleted, so that none of its revisions is deliverable. One that a
    /// replay has rebuilt since may have followed the deletion, so its own check decides.
    fn retire_revisions(&self, title_id: TitleId) -> ApiResult<()> {
        let sql = "UPDATE revisions SET is_deleted = TRUE
            WHERE title_id = ?1 AND id <= (SELECT revision_id FROM titles WHERE id = ?1) RETURNING id";
        for id in self.query_rows(sql, [title_id.to_string()], |row| row.get(0))? {
            self.start_loss(id)?;
            self.set_denial(title_id, id, Some("its owner has deleted it"))?;
        }
        Ok(())
    }

    /// Ends the rentals that could not move to the new revision. Their refunds stay due.
    fn revoke_retired_rentals(&self, title_id: TitleId) -> ApiResult<()> {
        let sql = "SELECT id FROM rentals WHERE title_id = ?1 AND expires_at > ?2
            AND revision_id IN (SELECT id FROM revisions WHERE title_id = ?1 AND is_deleted) ORDER BY id";
        let ids = self.query_rows(sql, (title_id.to_string(), self.now_s), |row| row.get(0))?;
        ids.into_iter().try_for_each(|id| self.revoke_rental(title_id, id).map(drop))
    }

    pub(super) fn is_revision_deliverable(
        &self,
        title_id: TitleId,
        revision_id: RevisionId,
    ) -> ApiResult<bool> {
        let sql = "SELECT coalesce(titles.denial, revisions.denial) IS NULL AND NOT is_deleted
            FROM titles, revisions WHERE titles.id = ? AND revisions.id = ?";
        Ok(self
            .query_catalog(sql, (title_id.to_string(), revision_id), |row| row.get::<bool>(0))?
            == [true])
    }

    /// Applies `changes` and lists the title, which the routers have just accepted.
    ///
    /// `delegated` replaces the revision on sale. `is_restoration` says that the routers no longer
    /// deliver the replaced one.
    pub(crate) fn publish_title(
        &self,
        id: TitleId,
        delegated: Option<&DelegatedTitle>,
        changes: ListingChanges,
        is_restoration: bool,
    ) -> ApiResult<()> {
        let title = self.find_title(id)?;
        let selects_trailer = changes.details.trailer_of.is_some()
            || title.as_ref().is_some_and(|title| !title.is_listed);
        let (current_id, listing) = title.map(|title| (title.revision_id, title.listing)).unzip();
        if is_restoration {
            self.retire_revisions(id)?;
        }
        let added_id = delegated.map(|delegated| self.add_revision(id, delegated)).transpose()?;
        let revision_id = added_id.or(current_id).ok_or(ApiError::NotFound("title"))?;
        let revision = self.get_revision(revision_id)?;
        let current = self.get_revision(current_id.unwrap_or(revision_id))?;
        listing.iter().try_for_each(|listing| self.record_free_subtitles(id, listing))?;
        let listing = listing.map(|listing| (listing, &current.metadata));
        let listing =
            changes.apply_to_listing(listing, &revision.metadata, !revision.has_same_cut(&current));
        if is_restoration {
            self.revoke_retired_rentals(id)?;
        }
        self.save_title(id, revision_id, &listing.map_err(ApiError::Invalid)?)?;
        if selects_trailer { self.select_trailer(id) } else { Ok(()) }
    }

    fn save_title(&self, id: TitleId, revision_id: RevisionId, listing: &Listing) -> ApiResult<()> {
        let closes_at = listing.find_closing_time();
        let listing = serde_json::to_string(listing).map_err(ApiError::internal)?;
        // A change of a title that is on sale keeps its position in the catalog.
        self.execute(
            "INSERT INTO titles (id, revision_id, listing, is_listed, published_at, changed_at, closes_at)
                VALUES (?1, ?2, ?3, TRUE, ?4, ?4, ?5) ON CONFLICT (id) DO UPDATE SET
                revision_id = ?2, listing = ?3, is_listed = TRUE, changed_at = ?4, closes_at = ?5,
                published_at = iif(titles.is_listed, titles.published_at, ?4)",
            (id.to_string(), revision_id, listing, self.now_s, closes_at),
        )?;
        let sql =
            "INSERT INTO title_changes SELECT ?1 || '', max(?2, coalesce(max(changed_ms), 0) + 1)
            FROM title_changes WHERE title_id = ?1";
        self.execute(sql, (id.to_string(), self.now_ms))?;
        self.set_denial(id, revision_id, None)?;
        let title = self.get_title(id)?;
        self.index_details(&title)?;
        self.index_title(&title)
    }

    /// Returns the distinct Unix times in milliseconds of the publications that no restore has lost, in order.
    pub(crate) fn list_change_times(&self, id: TitleId) -> ApiResult<Vec<u64>> {
        let sql = "SELECT changed_ms FROM title_changes WHERE title_id = ? ORDER BY changed_ms";
        self.query_rows(sql, [id.to_string()], |row| row.get(0))
    }

    pub(crate) fn unlist_title(&self, id: TitleId) -> ApiResult<()> {
        self.execute("UPDATE titles SET is_listed = FALSE WHERE id = ?", [id.to_string()]).map(drop)
    }

    pub(crate) fn find_title(&self, id: TitleId) -> ApiResult<Option<StoredTitle>> {
        let sql = "SELECT *, EXISTS (SELECT 1 FROM posters WHERE title_id = id) AS has_poster FROM titles WHERE id = ?";
        let title = self.query_catalog(sql, [id.to_string()], StoredTitle::from_row)?.pop();
        title.map(|title| Ok(StoredTitle { showing: self.find_showing(id)?, ..title })).transpose()
    }

    /// Returns a hash of the listing, the revision on sale and whether the title is listed.
    pub(crate) fn find_listing_version(&self, id: TitleId) -> ApiResult<Option<String>> {
        Ok(self.find_title(id)?.map(
            |StoredTitle { revision_id, is_listed, changed_at, listing, showing, .. }| {
                let showing = showing
                    .map(|showing| (showing.starts_at, showing.time_zone, showing.seat_count));
                let text =
                    serde_json::json!([revision_id, is_listed, changed_at, listing, showing])
                        .to_string();
                blake3::hash(text.as_bytes()).to_hex()[..32].into()
            },
        ))
    }

    pub(crate) fn get_title(&self, id: TitleId) -> ApiResult<StoredTitle> {
        self.find_title(id)?.ok_or(ApiError::NotFound("title"))
    }

    pub(crate) fn find_current_revision(&self, id: TitleId) -> ApiResult<Option<Arc<Revision>>> {
        self.find_title(id)?.map(|title| self.get_revision(title.revision_id)).transpose()
    }

    /// Returns the title whose ID follows `previous`, or the first one for `None`.
    pub(crate) fn find_next_title(&self, previous: Option<TitleId>) -> ApiResult<Option<TitleId>> {
        let sql = "SELECT id FROM titles WHERE id > ? ORDER BY id LIMIT 1";
        let previous = previous.map(|id| id.to_string()).unwrap_or_default();
        Ok(self.query_rows(sql, [previous], |row| parse_column(row, "id"))?.pop())
    }
}
