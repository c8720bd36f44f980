//! The time that rentals lose while their revision does not play.
//!
//! `denied_at` is the start of the loss that has not been compensated yet. It is set during a
//! denial, and during an outage of all routers or of its own reads, in which it has no denial.
//!
//! If only a part of a revision is unreadable, it has no denial, and each scope that needs that part
//! has a row in `scope_losses`. A rental's loss lasts while its revision or its scope has one.
//!
//! The end of a loss repays it in time. Only [`super::evidence`] makes a refund due.

use std::collections::BTreeSet;

use blindcast_client_core::reader::Denial;
use blindcast_format::TitleId;
use blindcast_listing::Scope;

use super::{
    evidence::HAS_COMPLETE_HISTORY_SQL, rentals::Rental, transaction::Store, values::parse_column,
};
use crate::{clock::ClockLead, error::ApiResult, revision::RevisionId};

/// The reason for unreadable data.
pub(crate) const DATA_LOSS_REASON: &str = "no node that is online has all of its data";

/// A subquery for the start of the uncompensated loss of a row of `rentals`, or NULL.
pub(super) const LOSS_START_SQL: &str = "SELECT min(denied_at) FROM (
    SELECT denied_at FROM revisions WHERE id = rentals.revision_id
    UNION ALL SELECT denied_at FROM scope_losses
        WHERE (revision_id, scope) = (rentals.revision_id, rentals.scope)
) AS losses";

/// Seconds for which a rental that has ended during a loss keeps the lost time for its viewer.
pub(super) const OWED_TIME_VALIDITY_S: u64 = 30 * 24 * 3600;

/// Returns the condition that a row of `rentals` is only owed time at the SQL expression `time`. It
/// then is no reason for a refund, and keeps the owner from nothing. A rental that only a clock which
/// was ahead has ended runs until its own expiry.
pub(super) fn format_owed_time_sql(time: &str) -> String {
    format!("(rentals.is_waiting AND coalesce(rentals.ended_at <= {time}, FALSE))")
}

/// Selects the rentals of the title `?1`, the revision `?2` and the scope `?3`. A scope of NULL
/// selects all that have no loss of their own.
const IS_AFFECTED_SQL: &str = "title_id = ?1 AND revision_id = ?2 AND coalesce(scope = ?3,
    scope NOT IN (SELECT scope FROM scope_losses WHERE revision_id = ?2))";

/// Why a title does not play, by an answer that is known to be current.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct TitleDenial {
    pub(crate) reason: String,
    /// The title was deleted, or its delegation has ended.
    pub(crate) is_final: bool,
    /// The scopes that do not play, or `None` for all.
    pub(crate) scopes: Option<BTreeSet<Scope>>,
}

impl Store<'_> {
    /// Returns the revision on sale, and the earlier ones on which a rental or an order depends.
    pub(crate) fn list_revisions_in_use(&self, id: TitleId) -> ApiResult<Vec<RevisionId>> {
        let sql = "SELECT id FROM revisions WHERE title_id = ?1 AND NOT is_deleted AND (id = ?2
            OR EXISTS (SELECT 1 FROM rentals
                WHERE title_id = ?1 AND revision_id = revisions.id AND NOT is_revoked
                AND (expires_at > ?3 OR NOT is_interrupted)
                AND expires_at > min(min(coalesce(revisions.denied_at, ?3), available_at), min(?3, coalesce(
                    (SELECT min(denied_at) FROM scope_losses WHERE revision_id = revisions.id), ?3))))
            OR EXISTS (SELECT 1 FROM orders WHERE title_id = ?1 AND revision_id = revisions.id AND paid_at IS NULL)
            OR is_unconfirmed AND EXISTS (SELECT 1 FROM orders WHERE title_id = ?1 AND revision_id = revisions.id
                AND refund_reason IS NOT NULL AND refunded_at IS NULL))
            ORDER BY id";
        let parameters = (id.to_string(), self.get_title(id)?.revision_id, self.now_s);
        self.query_rows(sql, parameters, |row| row.get(0))
    }

    pub(crate) fn get_denial(&self, revision_id: RevisionId) -> ApiResult<Option<String>> {
        let sql = "SELECT denial FROM revisions WHERE id = ?";
        Ok(self.query_catalog(sql, [revision_id], |row| row.get(0))?.pop().flatten())
    }

    /// Returns whether the revision on sale has been deleted, even if the routers have lost that since.
    pub(crate) fn has_deletion_record(&self, id: TitleId) -> ApiResult<bool> {
        let sql = "SELECT count(*) > 0 FROM titles JOIN revisions ON revisions.id = revision_id
            WHERE titles.id = ? AND has_deletion_record";
        self.query_value(sql, [id.to_string()])
    }

    pub(crate) fn list_lost_scopes(&self, revision_id: RevisionId) -> ApiResult<BTreeSet<Scope>> {
        let sql = "SELECT scope FROM scope_losses WHERE revision_id = ?";
        Ok(BTreeSet::from_iter(
            self.query_catalog(sql, [revision_id], |row| parse_column(row, "scope"))?,
        ))
    }

    pub(crate) fn is_scope_lost(&self, revision_id: RevisionId, scope: &Scope) -> ApiResult<bool> {
        Ok(self.list_lost_scopes(revision_id)?.contains(scope))
    }

    /// Returns whether neither the revision nor its `scope` is known not to play.
    pub(crate) fn is_scope_available(
        &self,
        revision_id: RevisionId,
        scope: &Scope,
    ) -> ApiResult<bool> {
        Ok(self.get_denial(revision_id)?.is_none() && !self.is_scope_lost(revision_id, scope)?)
    }

    /// Returns whether `rental` has ended during a loss whose end will repay it.
    pub(crate) fn awaits_lost_time(&self, rental: &Rental) -> ApiResult<bool> {
        let start_s = self.get_loss_start(rental.revision_id, Some(&rental.scope.to_string()))?;
        Ok(start_s.is_some_and(|start_s| start_s < rental.expires_at))
    }

    /// Records the routers' answer about `revision_id`. `question_s` is the time of the question.
    /// Must follow the merge of that answer's revocations.
    pub(crate) fn record_check(
        &self,
        id: TitleId,
        revision_id: RevisionId,
        denial: Option<&TitleDenial>,
        question_s: u64,
    ) -> ApiResult<()> {
        let sql = "UPDATE revisions SET is_unconfirmed = FALSE WHERE id = ?";
        if self.is_revision_unconfirmed(revision_id)? {
            self.execute(sql, [revision_id])?;
        }
        let scopes = denial.and_then(|denial| denial.scopes.as_ref());
        let denial = denial.filter(|_| scopes.is_none());
        if denial.is_none() {
            self.set_lost_scopes(id, revision_id, scopes.unwrap_or(&BTreeSet::new()))?;
        }
        // A title with a final denial has no markers to wait for, and must stay publishable.
        // Any revision that the routers do not refuse has brought the title's markers.
        if denial.is_none_or(|denial| denial.reason == DATA_LOSS_REASON)
            || denial.is_some_and(|denial| denial.is_final)
                && revision_id == self.get_title(id)?.revision_id
        {
            self.confirm_showings(id)?;
        }
        let reason = denial.map(|denial| &*denial.reason);
        if self.get_denial(revision_id)?.as_deref() != reason {
            tracing::info!(title_id = %id, revision_id, denial = reason, "a title's availability changed");
            self.start_loss(revision_id)?;
            self.store_denial(id, revision_id, reason)?;
        }
        if denial.is_some() || scopes.is_some() {
            self.confirm_loss(id, revision_id, denial.is_some_and(|denial| denial.is_final))?;
        } else {
            self.mark_observed_revision(revision_id)?;
        }
        match denial {
            Some(denial) => {
                let sql = "UPDATE revisions SET is_denial_final = ?1
                    WHERE id = ?2 AND is_denial_final != ?1";
                self.execute(sql, (denial.is_final, revision_id)).map(drop)
            }
            None => {
                let sql = "UPDATE revisions SET available_at = ?1 WHERE id = ?2 AND available_at != ?1 AND EXISTS (
                    SELECT 1 FROM rentals
                    WHERE title_id = ?3 AND revision_id = ?2 AND expires_at > min(available_at, ?1))";
                self.send_write(sql, (question_s, revision_id, id.to_string()))
            }
        }
    }

    /// Records that exactly `scopes` of the revision do not play.
    fn set_lost_scopes(
        &self,
        id: TitleId,
        revision_id: RevisionId,
        scopes: &BTreeSet<Scope>,
    ) -> ApiResult<()> {
        let previous = self.list_lost_scopes(revision_id)?;
        if previous == *scopes {
            return self.update_title_denial(id);
        }
        tracing::info!(title_id = %id, revision_id, lost_scope_count = scopes.len(), "a title's availability changed");
        for scope in scopes.difference(&previous).map(Scope::to_string) {
            let sql =
                "INSERT INTO scope_losses SELECT id, ?2, min(coalesce(denied_at, ?3), available_at)
                FROM revisions WHERE id = ?1 RETURNING denied_at";
            let parameters = (revision_id, &scope, self.now_s);
            let start_s = self.query_value(sql, parameters)?;
            self.mark_lost_rentals(id, revision_id, Some(&scope), start_s)?;
        }
        // The revision's loss ends first, so that no time is compensated for both it and a scope.
        self.store_denial(id, revision_id, None)?;
        for scope in previous.difference(scopes).map(Scope::to_string) {
            self.compensate_rentals(id, revision_id, Some(&scope), self.now_s)?;
            let sql = "DELETE FROM scope_losses WHERE revision_id = ? AND scope = ?";
            self.execute(sql, (revision_id, scope))?;
        }
        self.update_title_denial(id)
    }

    /// Hides the title if its revision on sale is denied, or has lost all of its playable offers.
    fn update_title_denial(&self, id: TitleId) -> ApiResult<()> {
        let title = self.get_title(id)?;
        let lost_scopes = self.list_lost_scopes(title.revision_id)?;
        let mut offers = title.listing.offers.iter().filter(|offer| offer.scope.is_playable());
        let is_lost = lost_scopes.contains(&Scope::Film)
            && offers.all(|offer| lost_scopes.contains(&offer.scope));
        let denial = self.get_denial(title.revision_id)?;
        let denial = denial.as_deref().or(is_lost.then_some(DATA_LOSS_REASON));
        if title.denial.as_deref() != denial {
            self.execute("UPDATE titles SET denial = ? WHERE id = ?", (denial, id.to_string()))?;
        }
        Ok(())
    }

    /// The routers do not say when a denial began, so it counts from the last successful check.
    pub(super) fn start_loss(&self, revision_id: RevisionId) -> ApiResult<()> {
        let sql =
            "UPDATE revisions SET denied_at = min(available_at, coalesce(denied_at, available_at))
            WHERE id = ? AND denial IS NULL";
        self.execute(sql, [revision_id]).map(drop)
    }

    /// Records what a publication has shown: that the routers have deleted `revision_id`, with
    /// `denial` as the reason, or else that they deliver it.
    pub(crate) fn set_denial(
        &self,
        id: TitleId,
        revision_id: RevisionId,
        denial: Option<&str>,
    ) -> ApiResult<()> {
        self.store_denial(id, revision_id, denial)?;
        denial.map_or(Ok(()), |_| self.confirm_loss(id, revision_id, true))
    }

    /// Starts or ends a denial of `revision_id`.
    fn store_denial(
        &self,
        id: TitleId,
        revision_id: RevisionId,
        denial: Option<&str>,
    ) -> ApiResult<()> {
        let sql = "UPDATE revisions SET denial = ?1, is_denial_final = FALSE,
            denied_at = coalesce(denied_at, iif(?1 IS NULL, NULL, ?2)),
            has_deletion_record = ?4 OR has_deletion_record AND ?1 IS NOT NULL WHERE id = ?3";
        let is_deleted = denial == Some(&Denial::Deleted.to_string());
        self.execute(sql, (denial, self.now_s, revision_id, is_deleted))?;
        self.update_title_denial(id)?;
        let Some(denied_at) = self.get_loss_start(revision_id, None)? else { return Ok(()) };
        if denial.is_some() {
            return self.mark_lost_rentals(id, revision_id, None, denied_at);
        }
        self.end_loss(id, revision_id, self.now_s)
    }

    fn end_loss(&self, id: TitleId, revision_id: RevisionId, end_s: u64) -> ApiResult<()> {
        // The loss continues for the scopes that have one of their own.
        let sql = "UPDATE scope_losses SET denied_at = ?2
            WHERE revision_id = ?1 AND denied_at > ?2 RETURNING scope";
        if let Some(start_s) = self.get_loss_start(revision_id, None)? {
            for scope in self.query_rows(sql, (revision_id, start_s), |row| row.get::<String>(0))? {
                self.mark_lost_rentals(id, revision_id, Some(&scope), start_s)?;
            }
        }
        self.compensate_rentals(id, revision_id, None, end_s)?;
        let sql = "UPDATE revisions SET denied_at = NULL, available_at = ? WHERE id = ?";
        self.execute(sql, (end_s, revision_id)).map(drop)
    }

    /// A `scope` of `None` selects the loss of the whole revision.
    pub(super) fn get_loss_start(
        &self,
        revision_id: RevisionId,
        scope: Option<&str>,
    ) -> ApiResult<Option<u64>> {
        let sql = format!(
            "SELECT min(({LOSS_START_SQL}), ?) FROM (SELECT ? AS revision_id, ? AS scope) AS rentals"
        );
        Ok(self
            .query_rows(&sql, (self.now_s, revision_id, scope), |row| row.get(0))?
            .pop()
            .flatten())
    }

    /// Ends the loss, if there is one, at `end_s` for the revision's rentals of one scope, or of all
    /// that have no loss of their own.
    pub(super) fn compensate_rentals(
        &self,
        id: TitleId,
        revision_id: RevisionId,
        scope: Option<&str>,
        end_s: u64,
    ) -> ApiResult<()> {
        let Some(denied_at) = self.get_loss_start(revision_id, scope)? else { return Ok(()) };
        let (title_id, start_s) = (id.to_string(), denied_at.min(end_s));
        self.mark_lost_rentals(id, revision_id, scope, start_s)?;
        let sql = "DELETE FROM confirmed_losses WHERE revision_id = ?1 AND coalesce(scope = ?2,
            scope NOT IN (SELECT scope FROM scope_losses WHERE revision_id = ?1))";
        self.execute(sql, (revision_id, scope))?;
        // A rental that can continue needs no refund, unless that has been requested.
        let sql = format!(
            "SELECT id FROM rentals WHERE {IS_AFFECTED_SQL} AND is_interrupted AND NOT is_revoked
            AND expires_at > iif(pass_id IS NULL, ?5 + 0, ?4 + 0)"
        );
        let parameters = (&title_id, revision_id, scope, start_s, end_s);
        self.withdraw_refunds(&self.query_rows(&sql, parameters, |row| row.get(0))?)?;
        let sql = format!(
            "UPDATE orders SET is_undecided = FALSE WHERE is_undecided
            AND rental_id IN (SELECT id FROM rentals WHERE {IS_AFFECTED_SQL} AND NOT is_revoked)"
        );
        self.execute(&sql, (&title_id, revision_id, scope))?;
        // A rental and its extensions lose what the first of them has lost. If all have ended, they
        // wait for their next link, which those of a pass cannot do.
        let is_repaid =
            "title_id = ?1 AND NOT is_revoked AND NOT is_interrupted AND expires_at > ?4";
        let delay_s = "iif(wait_s > 0, max(lost_s, ?5 - starts_at) + wait_s, iif(starts_at > start_s, lost_s, 0))";
        let sql = format!(
            "UPDATE rentals SET expires_at = expires_at + lost_s + wait_s, starts_at = starts_at + {delay_s},
                extension_s = extension_s + lost_s + wait_s, delay_s = delay_s + {delay_s},
                is_waiting = is_waiting OR wait_s > 0, loss_sequence = ?7,
                ended_at = CASE WHEN wait_s = 0 OR is_waiting AND ended_at IS NOT NULL THEN ended_at
                    WHEN ended_at IS NOT NULL OR starts_at <= ?4 OR NOT ({HAS_COMPLETE_HISTORY_SQL}) THEN expiry_s END
            FROM (
                SELECT first_id, start_s, expiry_s, max(0, ?5 - max(?4, start_s)) AS lost_s,
                    iif(expiry_s <= ?5 AND pass_count = 0, ?6 + 0, 0) AS wait_s
                FROM (
                    SELECT coalesce(first_rental_id, id) AS first_id, min(starts_at) AS start_s,
                        max(expires_at) AS expiry_s, count(pass_id) AS pass_count
                    FROM rentals WHERE {is_repaid} AND {IS_AFFECTED_SQL} GROUP BY 1
                ) AS chains
            ) AS losses WHERE {is_repaid} AND coalesce(first_rental_id, id) = first_id"
        );
        let (validity_s, sequence) = (OWED_TIME_VALIDITY_S, self.advance_loss_sequence()?);
        self.execute(&sql, (&title_id, revision_id, scope, start_s, end_s, validity_s, sequence))
            .map(drop)
    }

    /// Has the next heartbeat copy the rentals whose loss since `start_s` has started or ended. A
    /// restore can undo a revocation, so that includes revoked ones.
    fn mark_lost_rentals(
        &self,
        title_id: TitleId,
        revision_id: RevisionId,
        scope: Option<&str>,
        start_s: u64,
    ) -> ApiResult<()> {
        let sql = format!(
            "UPDATE rentals SET loss_sequence = ?5 WHERE {IS_AFFECTED_SQL} AND expires_at > ?4"
        );
        let sequence = self.advance_loss_sequence()?;
        self.execute(&sql, (title_id.to_string(), revision_id, scope, start_s, sequence)).map(drop)
    }

    /// Keeps the title's owed time until `OWED_TIME_VALIDITY_S` after a showing that ends at `end_s`.
    pub(super) fn postpone_owed_time(&self, title_id: TitleId, end_s: u64) -> ApiResult<()> {
        let sql = format!(
            "UPDATE rentals SET starts_at = ?3, delay_s = delay_s + ?3 - starts_at,
                expires_at = expires_at + ?3 - starts_at, extension_s = extension_s + ?3 - starts_at,
                loss_sequence = ?4
            WHERE title_id = ?1 AND {} AND expires_at > ?2 AND starts_at < ?3",
            format_owed_time_sql("?2")
        );
        let (start_s, sequence) = (end_s + OWED_TIME_VALIDITY_S, self.advance_loss_sequence()?);
        self.execute(&sql, (title_id.to_string(), self.now_s, start_s, sequence)).map(drop)
    }

    /// Moves back the checks of a clock that has been ahead, and the rentals that have begun and ended
    /// by that clock. Any other rental still runs, and keeps the step as extra time.
    pub(crate) fn rewind_times(&self, ClockLead { before, last }: ClockLead) -> ApiResult<()> {
        let step_s = last.get_offset_s() - before.get_offset_s();
        for (table, column) in [
            ("revisions", "available_at"),
            ("revisions", "denied_at"),
            ("scope_losses", "denied_at"),
        ] {
            let sql =
                format!("UPDATE {table} SET {column} = min({column} - ?1, ?2) WHERE {column} > ?2");
            self.execute(&sql, (step_s, self.now_s))?;
        }
        let sql = "UPDATE rentals SET starts_at = starts_at - ?1, expires_at = expires_at - ?1,
                shortening_s = shortening_s + ?1, loss_sequence = ?2
            WHERE (coalesce(first_rental_id, id) > ?3 OR start_sequence >= ?4) AND id <= ?5
            AND starts_at >= ?6 AND expires_at > ?7 AND expires_at <= ?8
            AND NOT is_waiting AND showing_id IS NULL AND pass_id IS NULL AND loss_sequence < ?9";
        let parameters = (
            step_s,
            self.advance_loss_sequence()?,
            before.latest_rental_id,
            before.loss_sequence,
            last.latest_rental_id,
            before.wall_s as i64 + step_s,
            self.now_s,
            last.wall_s,
            last.loss_sequence,
        );
        self.execute(sql, parameters).map(drop)
    }

    /// Records that no rental has been usable since `start_s`.
    pub(crate) fn start_outage(&self, start_s: u64) -> ApiResult<()> {
        let sql = "UPDATE revisions SET denied_at = ?1 WHERE denied_at IS NULL OR denied_at > ?1 AND denial IS NULL";
        self.execute(sql, [start_s])?;
        let sql = "UPDATE clock SET outage_at = ?1 WHERE outage_at IS NULL OR outage_at > ?1";
        self.execute(sql, [start_s]).map(drop)
    }

    pub(crate) fn has_outage(&self) -> ApiResult<bool> {
        self.query_value("SELECT outage_at IS NOT NULL FROM clock", ())
    }

    /// Compensates the rentals that overlap the outage, if there was one.
    pub(crate) fn end_outage(&self) -> ApiResult<()> {
        if !self.has_outage()? {
            return Ok(());
        }
        self.execute("UPDATE clock SET outage_at = NULL", ())?;
        self.end_finished_outages(self.now_s)
    }

    /// Records that all reads of `revision_id` have failed since `start_s`.
    pub(crate) fn start_read_outage(
        &self,
        id: TitleId,
        revision_id: RevisionId,
        start_s: u64,
    ) -> ApiResult<()> {
        let sql =
            "UPDATE revisions SET has_read_outage = TRUE, denied_at = min(coalesce(denied_at, ?2), ?2)
            WHERE id = ?1 AND NOT has_read_outage";
        match self.execute(sql, (revision_id, start_s))? {
            0 => Ok(()),
            _ => self.mark_lost_rentals(id, revision_id, None, start_s),
        }
    }

    /// Writes nothing unless `revision_id` has an outage of its reads.
    pub(crate) fn end_read_outage(&self, revision_id: RevisionId, end_s: u64) -> ApiResult<()> {
        let sql = "UPDATE revisions SET has_read_outage = FALSE WHERE id = ? AND has_read_outage";
        match self.execute(sql, [revision_id])? {
            0 => Ok(()),
            _ => self.end_finished_outages(end_s),
        }
    }

    /// Ends the loss of each revision that has neither a denial nor an outage of either kind.
    fn end_finished_outages(&self, end_s: u64) -> ApiResult<()> {
        let sql = "SELECT title_id, id, coalesce(max(0, denied_at - max(available_at, (
                SELECT min(starts_at) FROM rentals WHERE title_id = revisions.title_id
                AND revision_id = revisions.id AND expires_at > available_at
            ))), 0) FROM revisions WHERE denial IS NULL AND denied_at IS NOT NULL
            AND NOT has_read_outage AND (SELECT outage_at IS NULL FROM clock)";
        let revisions: Vec<(_, _, u64)> = self.query_rows(sql, (), |row| {
            Ok((parse_column(row, "title_id")?, row.get(1)?, row.get(2)?))
        })?;
        for (id, revision_id, unchecked_s) in revisions {
            self.end_loss(id, revision_id, end_s)?;
            // A denial that the next check finds also includes the time from the last one to the outage.
            let sql = "UPDATE revisions SET available_at = max(0, available_at - ?) WHERE id = ?";
            self.execute(sql, (unchecked_s, revision_id))?;
        }
        Ok(())
    }

    /// Returns the titles with running rentals, first those of the rentals that end soonest.
    pub(crate) fn list_rented_titles(&self) -> ApiResult<Vec<TitleId>> {
        let sql = "SELECT title_id FROM rentals INDEXED BY rentals_by_expiry
            WHERE expires_at > ? AND NOT is_revoked GROUP BY 1 ORDER BY min(expires_at)";
        self.query_rows(sql, [self.now_s], |row| parse_column(row, "title_id"))
    }
}
