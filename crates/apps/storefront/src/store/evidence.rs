//! The one decision that a refund is due, and the evidence that it needs (journal/refund-evidence.md).
//!
//! A refund cannot be undone. A gap in the records, one machine's clock and a database that lacks
//! something are no evidence, so they are repaid in time. See [`super::availability`].
//!
//! If a revision has stopped playing within such a gap, a rental that can have ended within it is
//! *undecided*. It is listed for the operator.

use blindcast_format::TitleId;

use super::{
    availability::{LOSS_START_SQL, format_owed_time_sql},
    orders::Order,
    replay::REPLAYED_EXPIRY_SQL,
    transaction::Store,
};
use crate::{error::ApiResult, revision::RevisionId};

/// Seconds of confirmed unavailability after which any rental is refunded.
pub(super) const MAX_UNAVAILABILITY_S: u64 = 30 * 24 * 3600;

/// Whether no restore can have lost a link of a row of `rentals`.
pub(super) const HAS_COMPLETE_HISTORY_SQL: &str =
    "NOT EXISTS (SELECT 1 FROM lost_intervals
        WHERE rentals.id <= latest_rental_id AND (rentals.is_waiting OR rentals.starts_at <= end_at))
    AND (SELECT superseded_at IS NULL FROM clock)
    AND NOT EXISTS (SELECT 1 FROM orders WHERE rental_id = rentals.id AND replayed_at IS NOT NULL)";

/// Rentals in one statement.
const BATCH_LENGTH: usize = 256;

#[derive(Clone, Copy)]
pub(super) enum RefundEvidence {
    /// The payment's first settlement has refused it, for this reason.
    Refusal(&'static str),
    /// The owner has canceled the showing, or removed from it what the ticket is for.
    Cancellation,
    /// The routers' leader has confirmed the title's deletion or the end of its delegation.
    Deletion,
    /// The leader has confirmed a loss of [`MAX_UNAVAILABILITY_S`], or of an unplayed rental's whole period.
    Unavailability,
    /// The provider has refunded chapters that the film's price has credited.
    RefundedCredit,
    /// The provider has reported the failure of a refund.
    FailedRefund,
    /// Nobody has published again what a held payment is for.
    LostProduct,
    /// A marker or a heartbeat file shows a decision that a restore has lost.
    RecordedDecision,
}

impl RefundEvidence {
    /// Returns the values of `orders.refund_reason` and `orders.refund_evidence`.
    fn get_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Refusal(reason) => (reason, "refusal"),
            Self::Cancellation => ("unavailable", "cancellation"),
            Self::Deletion => ("unavailable", "deletion"),
            Self::Unavailability => ("unavailable", "unavailability"),
            Self::RefundedCredit => ("unavailable", "refunded credit"),
            Self::FailedRefund => ("failed refund", "failed refund"),
            Self::LostProduct => ("unavailable", "lost product"),
            Self::RecordedDecision => ("unavailable", "recorded decision"),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum RefundSubject<'a> {
    Order(&'a str),
    HeldPayment(&'a str),
    /// Whatever has paid for each.
    Rentals(&'a [u64]),
}

impl Store<'_> {
    /// Makes payments due a refund, and returns vouchers. The first evidence for a payment stays.
    pub(super) fn decide_refund(
        &self,
        subject: RefundSubject,
        evidence: RefundEvidence,
    ) -> ApiResult<()> {
        let (reason, name) = evidence.get_names();
        let is_held = matches!(subject, RefundSubject::HeldPayment(_));
        let table = if is_held { "held_payments" } else { "orders" };
        let update = format!(
            "UPDATE {table} SET refund_reason = '{reason}', refund_evidence = '{name}'
            WHERE refund_reason IS NULL AND"
        );
        match subject {
            RefundSubject::Order(id) | RefundSubject::HeldPayment(id) => {
                self.execute(&format!("{update} id = ?"), [id]).map(drop)
            }
            RefundSubject::Rentals(ids) => self.update_refund_rows(ids, &update, true),
        }
    }

    /// Undoes the decision for rentals that are not revoked, so that no refund has been requested.
    pub(super) fn withdraw_refunds(&self, rental_ids: &[u64]) -> ApiResult<()> {
        let update = "UPDATE orders SET refund_reason = NULL, refund_evidence = NULL WHERE";
        self.update_refund_rows(rental_ids, update, false)
    }

    /// `order_update` lacks only its last condition.
    fn update_refund_rows(&self, ids: &[u64], order_update: &str, is_due: bool) -> ApiResult<()> {
        ids.chunks(BATCH_LENGTH).try_for_each(|ids| {
            let list = vec!["?"; ids.len()].join(", ");
            self.advance_loss_sequence()?;
            for sql in [
                format!("{order_update} rental_id IN ({list})"),
                format!("UPDATE vouchers SET is_returned = {is_due} WHERE rental_id IN ({list})"),
                format!(
                    "UPDATE rentals SET is_interrupted = {is_due},
                    loss_sequence = (SELECT loss_sequence FROM clock) WHERE id IN ({list})"
                ),
            ] {
                self.execute(&sql, ids.to_vec())?;
            }
            Ok(())
        })
    }

    /// Adds the time since the leader's previous answer to the revision's confirmed losses. That is
    /// at most `elapsed_s`, which is monotonic, so neither a step of the clock nor downtime counts.
    pub(crate) fn count_confirmed_time(&self, id: RevisionId, elapsed_s: u64) -> ApiResult<()> {
        let sql = "UPDATE confirmed_losses SET confirmed_at = ?2, started_at = min(started_at, ?2),
            duration_s = duration_s + max(0, min(?2 - confirmed_at, ?3)) WHERE revision_id = ?1";
        self.execute(sql, (id, self.now_s, elapsed_s)).map(drop)
    }

    /// Must follow the record of a denial or of lost scopes that the leader has confirmed. Only the
    /// rentals that ran at the first such answer, or that have never played, can be refunded. One
    /// that was seen to play to its end is not, whatever the clock says now.
    pub(super) fn confirm_loss(
        &self,
        title_id: TitleId,
        revision_id: RevisionId,
        is_deleted: bool,
    ) -> ApiResult<()> {
        let title_id = title_id.to_string();
        let sql = format!(
            "INSERT INTO confirmed_losses SELECT DISTINCT revision_id, scope, ?3 + 0, ?3 + 0, 0 FROM rentals
            WHERE title_id = ?1 AND revision_id = ?2 AND expires_at > min(?3, ({LOSS_START_SQL}))
            AND (EXISTS (SELECT 1 FROM revisions WHERE id = ?2 AND denial IS NOT NULL)
                OR scope IN (SELECT scope FROM scope_losses WHERE revision_id = ?2))
            ON CONFLICT DO NOTHING"
        );
        self.execute(&sql, (&title_id, revision_id, self.now_s))?;
        let is_unplayed = format!(
            "(ended_at IS NULL AND starts_at > ({LOSS_START_SQL}) AND {HAS_COMPLETE_HISTORY_SQL})"
        );
        let is_owed = format_owed_time_sql("started_at");
        // The gap may have been repaid up to the start of the loss.
        let is_undecided = format!(
            "(NOT ({HAS_COMPLETE_HISTORY_SQL}) AND EXISTS (
                SELECT 1 FROM revisions LEFT JOIN orders ON rental_id = rentals.id WHERE revisions.id = ?2
                AND started_at >= CASE
                    WHEN replayed_at IS NOT NULL AND rentals.created_at >= coalesce(unobserved_since, started_at) THEN {REPLAYED_EXPIRY_SQL}
                    WHEN is_waiting THEN unobserved_since + expires_at - starts_at
                    WHEN expires_at > unobserved_since THEN max(starts_at, expires_at - max(0, ({LOSS_START_SQL}) - unobserved_since)) END))"
        );
        let sql = format!(
            "SELECT id FROM confirmed_losses JOIN rentals USING (revision_id, scope)
            WHERE title_id = ?1 AND revision_id = ?2 AND (expires_at > started_at OR {is_unplayed})
            AND expires_at > ({LOSS_START_SQL})
            AND NOT is_revoked AND NOT is_interrupted AND NOT {is_owed} AND NOT {is_undecided}
            AND (?3 OR duration_s - max(0, created_at - started_at) >= ?4
                OR ended_at IS NULL AND starts_at > started_at AND {HAS_COMPLETE_HISTORY_SQL}
                    AND duration_s >= expires_at - iif(is_waiting, starts_at, started_at))"
        );
        let parameters = (&title_id, revision_id, is_deleted, MAX_UNAVAILABILITY_S);
        let ids = self.query_rows(&sql, parameters, |row| row.get(0))?;
        let evidence =
            if is_deleted { RefundEvidence::Deletion } else { RefundEvidence::Unavailability };
        self.decide_refund(RefundSubject::Rentals(&ids), evidence)?;
        // Any other rental that can have run within the gap.
        let sql = format!(
            "UPDATE orders SET is_undecided = TRUE WHERE NOT is_undecided AND rental_id IN (
                SELECT rentals.id FROM confirmed_losses JOIN rentals USING (revision_id, scope)
                JOIN revisions ON revisions.id = ?2
                WHERE rentals.title_id = ?1 AND revision_id = ?2 AND (?3 OR duration_s >= ?4)
                AND NOT is_revoked AND NOT is_interrupted
                AND (iif(is_waiting, coalesce(ended_at, expires_at), expires_at) > unobserved_since OR {is_undecided}))"
        );
        self.execute(&sql, parameters).map(drop)
    }

    /// Must follow a replay's rental, because a revision that has been deleted may get no further check.
    pub(super) fn apply_recorded_deletion(
        &self,
        title_id: TitleId,
        id: RevisionId,
    ) -> ApiResult<()> {
        match self
            .query_value("SELECT is_deleted OR is_denial_final FROM revisions WHERE id = ?", [id])?
        {
            true => self.confirm_loss(title_id, id, true),
            false => Ok(()),
        }
    }

    /// Records that the database lacks what has happened since `start_s`.
    pub(super) fn mark_unobserved_revisions(&self, start_s: u64) -> ApiResult<()> {
        let sql = "UPDATE revisions SET unobserved_since = ?
            WHERE unobserved_since IS NULL AND NOT is_deleted AND NOT is_denial_final";
        self.execute(sql, [start_s]).map(drop)
    }

    /// Must follow the leader's answer that the revision plays, so that its rentals' new time counts.
    pub(super) fn mark_observed_revision(&self, id: RevisionId) -> ApiResult<()> {
        let sql = "SELECT unobserved_since IS NOT NULL FROM revisions WHERE id = ?";
        if self.query_value(sql, [id])? && !self.is_superseded()? {
            self.execute("UPDATE revisions SET unobserved_since = NULL WHERE id = ?", [id])?;
        }
        Ok(())
    }

    /// Returns the payments, of one title or of all, that are due a refund unless their rental had
    /// ended before a loss which a restore has left without a date.
    pub(crate) fn list_undecided_payments(
        &self,
        title_id: Option<TitleId>,
    ) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE is_undecided AND (?1 IS NULL OR title_id || '' = ?1)
            AND refund_reason IS NULL AND refunded_at IS NULL AND amount > 0 AND NOT is_test
            ORDER BY paid_at, id";
        self.subtract_refunds(self.query_rows(
            sql,
            [title_id.map(|id| id.to_string())],
            Order::from_row,
        )?)
    }
}
