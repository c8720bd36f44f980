//! Settlements that a restore cannot turn into a wrong refund (journal/restore-and-refunds.md).
//!
//! A restored database may be wrong about a revision until the routers have answered about it, and
//! about a showing's free seats until Stripe's sessions have been replayed. No refund rests on either.

use std::collections::BTreeSet;

use blindcast_format::{RentalId, TitleId};

use super::{
    orders::{Order, Payment},
    revocations::get_refund_marker,
    transaction::Store,
    values::parse_column,
};
use crate::{
    error::{ApiError, ApiResult},
    revision::RevisionId,
};

impl Store<'_> {
    pub(crate) fn is_revision_unconfirmed(&self, id: RevisionId) -> ApiResult<bool> {
        let sql = "SELECT is_unconfirmed AND NOT is_deleted FROM revisions WHERE id = ?";
        self.query_value(sql, [id])
    }

    /// Returns the titles with a showing, a due refund or earnings that wait for the routers' answer.
    pub(crate) fn list_unconfirmed_titles(&self) -> ApiResult<BTreeSet<TitleId>> {
        let sql = "SELECT DISTINCT orders.title_id FROM orders INDEXED BY due_refunds
            JOIN revisions ON revisions.id = revision_id
            WHERE refund_reason IS NOT NULL AND refunded_at IS NULL AND is_unconfirmed AND NOT is_deleted";
        let refunded_ids = self.query_rows(sql, (), |row| parse_column(row, "title_id"))?;
        let showings = self.list_current_showings()?;
        let unconfirmed = showings.iter().filter(|showing| showing.is_unconfirmed);
        Ok(unconfirmed
            .map(|showing| showing.title_id)
            .chain(refunded_ids)
            .chain(self.list_unconfirmed_earners(self.now_s)?)
            .collect())
    }

    fn list_order_and_shares(&self, order_id: &str) -> ApiResult<Vec<Order>> {
        let order = self.get_order(order_id)?;
        let mut orders =
            if order.pass_id.is_some() { self.list_shares(order_id)? } else { Vec::new() };
        orders.insert(0, order);
        Ok(orders)
    }

    /// Returns the titles that must be checked before `settle_payment`.
    pub(crate) fn list_settlement_titles(&self, order_id: &str) -> ApiResult<BTreeSet<TitleId>> {
        let mut title_ids = BTreeSet::new();
        for order in self.list_order_and_shares(order_id)? {
            if title_ids.is_empty() || self.is_revision_unconfirmed(order.revision_id)? {
                title_ids.insert(order.offer.title_id);
            }
        }
        Ok(title_ids)
    }

    /// Like [`Self::settle_payment`], for a payment that its provider calls `payment_id`. If one of the
    /// same order and amount has another name, this is a second one, which is due a refund.
    pub(crate) fn settle_named_payment(
        &self,
        payment: &Payment,
        payment_id: &str,
        recovery_id: Option<u64>,
    ) -> ApiResult<()> {
        let is_equal =
            "(id = ?1 OR intended_order_id = ?1) AND amount = ?2 AND currency = upper(?3)
            AND paid_at IS NOT NULL";
        let Payment { order_id, amount, currency } = payment;
        let sql = format!("SELECT payment_id, id = ?1 FROM orders WHERE {is_equal}");
        let rows: Vec<(String, bool)> =
            self.query_rows(&sql, (order_id, amount.0, currency), |row| {
                Ok((row.get(0)?, row.get(1)?))
            })?;
        // A repetition writes nothing, because a further row would move refunds between the rows.
        if rows.iter().any(|(name, _)| name == payment_id) {
            return Ok(());
        }
        if rows.is_empty() {
            self.settle_payment(payment, recovery_id)?;
        } else if rows.iter().all(|(name, _)| !name.is_empty()) {
            let is_price = rows.iter().any(|(_, is_order)| *is_order);
            self.record_surplus_payment(
                payment,
                payment_id,
                if is_price { "duplicate" } else { "wrong amount" },
            )?;
            return self.apply_refund_events(&self.get_order(order_id)?);
        }
        let sql = format!("UPDATE orders SET payment_id = ?4 WHERE {is_equal} AND payment_id = ''");
        self.execute(&sql, (order_id, amount.0, currency, payment_id)).map(drop)
    }

    /// Like `settle_order`, but fails with [`ApiError::Busy`] if a restore makes the result uncertain.
    /// Only the replay with a showing's `recovery_id` sells its seats.
    ///
    /// If a showing with a limit refuses the payment, returns the marker that keeps it from taking a
    /// seat in a replay. The routers must confirm that before the provider's event is acknowledged.
    pub(crate) fn settle_payment(
        &self,
        payment: &Payment,
        recovery_id: Option<u64>,
    ) -> ApiResult<Option<(TitleId, RentalId)>> {
        let order = self.get_order(&payment.order_id)?;
        let title_id = order.offer.title_id;
        let showing = self.find_showing(title_id)?.filter(|showing| showing.seat_count.is_some());
        let showing = showing.filter(|_| order.pass_id.is_none());
        let awaited_id = showing.as_ref().and_then(|showing| showing.recovery_id);
        if awaited_id.is_some() && awaited_id != recovery_id {
            return Err(ApiError::Busy);
        }
        self.prefetch_settlement(&order)?;
        self.settle_order(payment)?;
        let mut refused = self.list_order_and_shares(&payment.order_id)?;
        // A replay adds the rental of a deleted title, with its refund due.
        let is_first = order.paid_at.is_none();
        refused.retain(|order| {
            order.refund_reason.is_some()
                && (order.rental_id.is_none() || is_first)
                && order.refunded_at.is_none()
        });
        for order in &refused {
            if self.is_revision_unconfirmed(order.revision_id)? {
                return Err(ApiError::Busy);
            }
        }
        if refused.is_empty() || showing.is_none() {
            return Ok(None);
        }
        let marker = get_refund_marker(self.find_order_rental_id(title_id, &payment.order_id)?);
        self.queue_revocation(title_id, marker).map(|()| Some((title_id, marker)))
    }
}
