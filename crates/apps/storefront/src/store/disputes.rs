//! Disputes. One that takes money back counts like a refund, and one that is won like its failure,
//! except that nothing becomes due.

use blindcast_listing::Amount;

use super::{
    refunds::{ListedRefund, Refund, RefundState},
    transaction::Store,
};
use crate::error::ApiResult;

/// A state of a dispute for which Stripe has withdrawn the money.
#[derive(Clone)]
pub(crate) struct Dispute {
    pub(crate) id: String,
    pub(crate) payment_intent: String,
    pub(crate) amount: Amount,
    pub(crate) changed_at: u64,
    pub(crate) is_won: bool,
}

impl Store<'_> {
    /// The order and repetition of calls have no effect, because a win is final.
    pub(crate) fn record_dispute(&self, dispute: &Dispute) -> ApiResult<()> {
        let Dispute { id, payment_intent, amount, changed_at, is_won } = dispute;
        let sql = "INSERT INTO disputes VALUES (?1, ?2, ?3, ?4, ?5, FALSE) ON CONFLICT (id) DO UPDATE SET
            withdrawn_at = iif(disputes.is_booked, disputes.withdrawn_at, min(disputes.withdrawn_at, ?4)),
            won_at = coalesce(disputes.won_at, ?5)";
        let won_at = is_won.then_some(*changed_at);
        self.execute(sql, (id, payment_intent, amount.0, changed_at, won_at)).map(drop)
    }

    pub(crate) fn sum_disputes(&self, payment_intent: &str) -> ApiResult<Amount> {
        let sql = "SELECT CAST(coalesce(sum(amount), 0) AS BIGINT) FROM disputes
            WHERE payment_intent = ? AND won_at IS NULL";
        self.query_value(sql, [payment_intent]).map(Amount)
    }

    /// Returns a payment's disputes as refunds, which the caller must record, and the time of
    /// the win of one that has been booked.
    pub(super) fn book_disputes(
        &self,
        payment_intent: &str,
    ) -> ApiResult<(Vec<ListedRefund>, Option<u64>)> {
        let (sql, mut reinstated_at) = ("SELECT * FROM disputes WHERE payment_intent = ?", None);
        let refunds = self.query_rows(sql, [payment_intent], |row| {
            let (won_at, is_booked): (Option<u64>, bool) =
                (row.get("won_at")?, row.get("is_booked")?);
            let is_won = won_at.is_some();
            reinstated_at = reinstated_at.max(won_at.filter(|_| is_booked));
            Ok(ListedRefund {
                id: row.get("id")?,
                refund: Refund {
                    created_at: row.get("withdrawn_at")?,
                    amount: Amount(row.get("amount")?),
                },
                state: if is_won { RefundState::Failed } else { RefundState::Succeeded },
                share_id: None,
            })
        })?;
        if !refunds.is_empty() {
            let sql = "UPDATE disputes SET is_booked = won_at IS NULL WHERE payment_intent = ?";
            self.execute(sql, [payment_intent])?;
        }
        Ok((refunds, reinstated_at))
    }
}
