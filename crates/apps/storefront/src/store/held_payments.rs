//! Stripe's payments for something that a restore has lost, and that no second record rebuilds.
//!
//! Each waits for its owner to publish that again. It counts in no earnings meanwhile.

use blindcast_format::TitleId;
use blindcast_listing::Amount;

use super::{
    evidence::{RefundEvidence, RefundSubject},
    orders::Payment,
    transaction::Store,
    values::{Row, parse_column},
};
use crate::error::ApiResult;

/// Seconds of uptime after which a held payment is refunded.
pub(super) const HOLD_DURATION_S: u64 = 7 * 24 * 3600;

#[derive(Clone)]
pub(crate) struct HeldPayment {
    pub(crate) payment: Payment,
    /// For a pass, the film with which it was proposed.
    pub(crate) title_id: TitleId,
    pub(crate) is_pass: bool,
    pub(crate) session_id: String,
    pub(crate) payment_intent: String,
    pub(crate) is_test: bool,
    pub(crate) paid_at: Option<u64>,
}

impl HeldPayment {
    fn from_row(row: &Row) -> ApiResult<Self> {
        let (amount, currency) = (Amount(row.get("amount")?), row.get("currency")?);
        Ok(Self {
            payment: Payment { order_id: row.get("id")?, amount, currency },
            title_id: parse_column(row, "title_id")?,
            is_pass: row.get("is_pass")?,
            session_id: row.get("session_id")?,
            payment_intent: row.get("payment_intent")?,
            is_test: row.get("is_test")?,
            paid_at: row.get("paid_at")?,
        })
    }
}

impl Store<'_> {
    /// Records a failed attempt to serve a payment. `is_refunded` says that Stripe has returned all of it.
    pub(crate) fn hold_payment(&self, held: &HeldPayment, is_refunded: bool) -> ApiResult<()> {
        let Payment { order_id, amount, currency } = &held.payment;
        let sql = "SELECT count(*) > 0 FROM held_payments WHERE id = ? AND is_refunded";
        if !is_refunded && self.query_value(sql, [order_id])? {
            self.decide_refund(RefundSubject::HeldPayment(order_id), RefundEvidence::FailedRefund)?;
        }
        let sql = "INSERT INTO held_payments
            VALUES (?1, ?2, ?3, ?4, ?5, ?6, upper(?7), ?8, ?9, (SELECT uptime_s FROM clock), ?10, ?11, NULL, NULL)
            ON CONFLICT (id) DO UPDATE SET attempted_at = ?10, is_refunded = ?11";
        let HeldPayment { is_pass, session_id, payment_intent, is_test, paid_at, .. } = held;
        let (title_id, now_s) = (held.title_id.to_string(), self.now_s);
        self.execute(
            sql,
            (
                order_id,
                title_id,
                is_pass,
                session_id,
                payment_intent,
                amount.0,
                currency,
                is_test,
                paid_at,
                now_s,
                is_refunded,
            ),
        )?;
        if is_refunded {
            self.revoke_lost_shares(order_id)?;
            self.revoke_unrecorded_rental(held.title_id, order_id)?;
        }
        Ok(())
    }

    pub(crate) fn is_payment_held(&self, order_id: &str) -> ApiResult<bool> {
        self.query_value(
            "SELECT count(*) > 0 FROM held_payments WHERE id = ? AND NOT is_refunded",
            [order_id],
        )
    }

    /// Returns whether a publication of the title has followed the latest attempt of one of its payments.
    pub(super) fn has_held_payment_to_retry(&self, title_id: TitleId) -> ApiResult<bool> {
        let sql = "SELECT count(*) > 0 FROM held_payments JOIN titles ON titles.id = title_id
            WHERE title_id = ? AND NOT is_pass AND NOT is_refunded AND NOT is_test
            AND refund_reason IS NULL AND changed_at >= attempted_at";
        self.query_value(sql, [title_id.to_string()])
    }

    /// Returns the time of the payment, if that was held and is known.
    pub(crate) fn release_held_payment(&self, order_id: &str) -> ApiResult<Option<u64>> {
        let sql = "DELETE FROM held_payments WHERE id = ? RETURNING paid_at";
        Ok(self.query_rows(sql, [order_id], |row| row.get(0))?.pop().flatten())
    }

    /// Returns the payments of live mode that are neither served nor refunded, of one title or of all.
    pub(crate) fn list_held_payments(
        &self,
        title_id: Option<TitleId>,
    ) -> ApiResult<Vec<HeldPayment>> {
        let sql = "SELECT * FROM held_payments
            WHERE NOT is_refunded AND NOT is_test AND (?1 IS NULL OR title_id = ?1) ORDER BY id";
        self.query_rows(sql, [title_id.map(|id| id.to_string())], HeldPayment::from_row)
    }

    /// Makes the refunds of those that have waited for [`HOLD_DURATION_S`] due. Returns the payments
    /// that are due, or for which a publication has followed the latest attempt, and which of both.
    pub(crate) fn review_held_payments(
        &self,
        is_test: bool,
    ) -> ApiResult<Vec<(HeldPayment, bool)>> {
        let sql = "SELECT held_payments.id FROM held_payments, clock
            WHERE refund_reason IS NULL AND NOT is_refunded AND held_since + ? < uptime_s";
        for id in self.query_rows(sql, [HOLD_DURATION_S], |row| row.get::<String>(0))? {
            self.decide_refund(RefundSubject::HeldPayment(&id), RefundEvidence::LostProduct)?;
        }
        let sql = "SELECT *, refund_reason IS NOT NULL AS is_due FROM held_payments
            WHERE NOT is_refunded AND is_test = ? AND (refund_reason IS NOT NULL OR EXISTS (
                SELECT 1 FROM titles WHERE (is_pass OR titles.id = title_id) AND changed_at >= attempted_at
            )) ORDER BY id";
        self.query_rows(sql, [is_test], |row| Ok((HeldPayment::from_row(row)?, row.get("is_due")?)))
    }
}
