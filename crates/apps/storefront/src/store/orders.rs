//! Orders: a viewer's intent to pay, which the payment provider's events settle.
//!
//! Events may repeat and may arrive in any order. A payment yields either one rental or a refund.

use blindcast_format::TitleId;
use blindcast_listing::{Amount, OfferId};
use rusqlite::Row;

use super::{
    transaction::{Store, parse_column},
    viewers::ViewerId,
};
use crate::{
    error::{ApiError, ApiResult, Conflict},
    revision::RevisionId,
};

/// Seconds for which an unpaid order counts as a payment in progress. An order with a Stripe
/// session has no timeout, because a bank debit takes days and Stripe reports every result.
const PENDING_DURATION_S: u64 = 24 * 3600;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Payment {
    pub(crate) order_id: String,
    pub(crate) amount: Amount,
    pub(crate) currency: String,
}

pub(crate) struct Order {
    pub(crate) payment: Payment,
    pub(crate) offer: OfferId,
    /// `duplicate`, `unavailable` or `wrong amount` if the payment must be returned.
    pub(crate) refund_reason: Option<String>,
    /// The ID by which the provider knows a payment of the wrong amount.
    pub(crate) intended_order_id: Option<String>,
    pub(crate) viewer: ViewerId,
    pub(crate) session_id: Option<String>,
    revision_id: RevisionId,
    rental_period_s: u64,
    rental_id: Option<u64>,
    paid_at: Option<u64>,
    refunded_at: Option<u64>,
}

impl Order {
    fn from_row(row: &Row) -> ApiResult<Self> {
        Ok(Self {
            payment: Payment {
                order_id: row.get("id")?,
                amount: Amount(row.get("amount")?),
                currency: row.get("currency")?,
            },
            offer: OfferId {
                title_id: parse_column(row, "title_id")?,
                scope: parse_column(row, "scope")?,
            },
            refund_reason: row.get("refund_reason")?,
            intended_order_id: row.get("intended_order_id")?,
            viewer: ViewerId(row.get("viewer")?),
            session_id: row.get("session_id")?,
            revision_id: row.get("revision_id")?,
            rental_period_s: row.get("rental_period_s")?,
            rental_id: row.get("rental_id")?,
            paid_at: row.get("paid_at")?,
            refunded_at: row.get("refunded_at")?,
        })
    }
}

fn generate_order_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

impl Store<'_> {
    /// Records the offer's current terms, and returns the payment that will settle the order.
    pub(crate) fn create_order(&self, viewer: ViewerId, offer: &OfferId) -> ApiResult<Payment> {
        let title = self.get_title(offer.title_id)?;
        let price = title.get_offer(&offer.scope)?.price;
        let amount = price.ok_or_else(|| ApiError::invalid("This offer is free."))?;
        if !self.list_covering_rentals(viewer, offer, title.revision_id)?.is_empty() {
            return Err(Conflict::AlreadyRented.into());
        }
        self.check_purchase(viewer, offer, title.revision_id)?;
        let (order_id, listing) = (generate_order_id(), title.listing);
        self.execute(
            "INSERT INTO orders
                (id, viewer, title_id, scope, revision_id, amount, currency, rental_period_s, created_at)
                VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (
                &order_id,
                viewer.0,
                offer.title_id.to_string(),
                offer.scope.to_string(),
                title.revision_id,
                amount.0,
                &listing.currency,
                listing.rental_period_s,
                self.now_s,
            ),
        )?;
        Ok(Payment { order_id, amount, currency: listing.currency })
    }

    /// Refuses money or a voucher for what a payment in progress includes, or what would not play.
    pub(super) fn check_purchase(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        revision_id: RevisionId,
    ) -> ApiResult<()> {
        let orders = self.list_pending_orders(viewer, offer.title_id)?;
        if orders.iter().any(|order| order.offer.scope.includes(&offer.scope)) {
            return Err(Conflict::PaymentPending.into());
        }
        self.check_playability(viewer, offer, revision_id)
    }

    pub(crate) fn list_pending_orders(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE viewer = ? AND title_id = ?
            AND (created_at > ? OR session_id IS NOT NULL)
            AND paid_at IS NULL AND refunded_at IS NULL AND NOT is_canceled";
        let start_s = self.now_s as i64 - PENDING_DURATION_S as i64;
        self.query_rows(sql, (viewer.0, title_id.to_string(), start_s), Order::from_row)
    }

    /// Lets the viewer pay again. The order still accepts its payment.
    pub(crate) fn cancel_order(&self, order_id: &str) -> ApiResult<()> {
        self.execute("UPDATE orders SET is_canceled = 1 WHERE id = ?", [order_id]).map(drop)
    }

    /// `None` keeps the stored value.
    pub(crate) fn set_provider_ids(
        &self,
        order_id: &str,
        session_id: Option<&str>,
        payment_intent: Option<&str>,
    ) -> ApiResult<()> {
        let sql = "UPDATE orders SET session_id = coalesce(?, session_id),
            payment_intent = coalesce(?, payment_intent) WHERE id = ?";
        self.execute(sql, (session_id, payment_intent, order_id)).map(drop)
    }

    fn get_order(&self, order_id: &str) -> ApiResult<Order> {
        let mut orders =
            self.query_rows("SELECT * FROM orders WHERE id = ?", [order_id], Order::from_row)?;
        orders.pop().ok_or(ApiError::NotFound("order"))
    }

    pub(crate) fn get_order_title(&self, order_id: &str) -> ApiResult<TitleId> {
        Ok(self.get_order(order_id)?.offer.title_id)
    }

    pub(crate) fn settle_order(&self, payment: &Payment) -> ApiResult<()> {
        let order = self.get_order(&payment.order_id)?;
        let expected = &order.payment;
        // The viewer can edit the checkout URL, so the amount that was paid must be checked.
        if payment.amount != expected.amount
            || !payment.currency.eq_ignore_ascii_case(&expected.currency)
        {
            return self.record_wrong_payment(payment);
        }
        if order.paid_at.is_some() {
            return Ok(());
        }
        let Order { viewer, offer, revision_id, .. } = &order;
        let (rental_id, refund_reason) = if order.refunded_at.is_some() {
            (None, None)
        } else if !self.is_revision_deliverable(offer.title_id, *revision_id)? {
            (None, Some("unavailable"))
        } else if !self.list_covering_rentals(*viewer, offer, *revision_id)?.is_empty() {
            (None, Some("duplicate"))
        } else {
            (
                Some(self.add_rental(
                    *viewer,
                    offer,
                    *revision_id,
                    "payment",
                    order.rental_period_s,
                )?),
                None,
            )
        };
        let sql = "UPDATE orders SET paid_at = ?, rental_id = ?, refund_reason = ? WHERE id = ?";
        self.execute(sql, (self.now_s, rental_id, refund_reason, &payment.order_id)).map(drop)
    }

    /// Makes the payment due for a refund, and lets the viewer pay again.
    fn record_wrong_payment(
        &self,
        Payment { order_id, amount, currency }: &Payment,
    ) -> ApiResult<()> {
        let (order, id) = (self.get_order(order_id)?, generate_order_id());
        let sql = "INSERT INTO orders (id, viewer, title_id, scope, revision_id, amount, currency,
                rental_period_s, created_at, paid_at, payment_intent, refund_reason, intended_order_id)
            SELECT ?1, viewer, title_id, scope, revision_id, ?2, upper(?3),
                0, ?4, ?4, payment_intent, 'wrong amount', id
            FROM orders WHERE id = ?5 AND ?2 > 0 ON CONFLICT DO NOTHING";
        let is_new = self.execute(sql, (&id, amount.0, currency, self.now_s, order_id))? > 0;
        if is_new && order.paid_at.is_none() && order.refunded_at.is_some() {
            // The refund's event arrived first.
            self.refund_order(&id)?;
        }
        self.cancel_order(order_id)
    }

    /// Returns the payments to which a provider's refund for `order_id` applies: those of a wrong
    /// amount that `is_selected` accepts, or else the order's own.
    fn list_refunded_orders(
        &self,
        order_id: &str,
        is_selected: impl Fn(&Payment) -> bool,
    ) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE intended_order_id = ?";
        let mut orders = self.query_rows(sql, [order_id], Order::from_row)?;
        orders.retain(|order| is_selected(&order.payment));
        Ok(if orders.is_empty() { vec![self.get_order(order_id)?] } else { orders })
    }

    pub(crate) fn refund_order(&self, order_id: &str) -> ApiResult<()> {
        self.refund_payment(order_id, None, None)
    }

    /// Records the refund of a whole payment. `amount` and `currency` select one of several.
    pub(crate) fn refund_payment(
        &self,
        order_id: &str,
        amount: Option<Amount>,
        currency: Option<&str>,
    ) -> ApiResult<()> {
        let is_selected = |payment: &Payment| {
            amount.is_none_or(|amount| amount == payment.amount)
                && currency.is_none_or(|currency| currency.eq_ignore_ascii_case(&payment.currency))
        };
        let mut orders = self.list_refunded_orders(order_id, is_selected)?;
        if let Some(order) = orders.iter().find(|order| !is_selected(&order.payment)) {
            // The refund names a wrong payment whose own event has not arrived yet.
            self.record_wrong_payment(&Payment {
                order_id: order_id.to_owned(),
                amount: amount.unwrap_or(order.payment.amount),
                currency: currency.unwrap_or(&order.payment.currency).to_owned(),
            })?;
            orders = self.list_refunded_orders(order_id, is_selected)?;
            orders.retain(|order| is_selected(&order.payment));
        }
        orders.iter().try_for_each(|order| self.book_refund(order, order.payment.amount))
    }

    /// Records that at least `total` has been returned. A refund of the whole amount ends the rental.
    pub(crate) fn record_refunds(&self, order_id: &str, total: Amount) -> ApiResult<()> {
        let orders = self.list_refunded_orders(order_id, |_| true)?;
        orders.iter().try_for_each(|order| self.book_refund(order, total))
    }

    fn book_refund(&self, order: &Order, total: Amount) -> ApiResult<()> {
        let order_id = &order.payment.order_id;
        let sql = "INSERT INTO refunds SELECT ?1, ?2 - coalesce(sum(amount), 0) AS addition, ?3
            FROM refunds WHERE order_id = ?1 HAVING addition > 0";
        self.execute(sql, (order_id, total.min(order.payment.amount).0, self.now_s))?;
        if total < order.payment.amount {
            return Ok(());
        }
        let sql = "UPDATE orders SET refunded_at = coalesce(refunded_at, ?) WHERE id = ?";
        self.execute(sql, (self.now_s, order_id))?;
        order
            .rental_id
            .map_or(Ok(()), |rental_id| self.revoke_rental(order.offer.title_id, rental_id))
    }

    /// Marks the payments of a title's active rentals as due for a refund, and their vouchers as
    /// returned, or unmarks them.
    pub(super) fn set_unavailability_refunds(
        &self,
        title_id: TitleId,
        is_due: bool,
    ) -> ApiResult<()> {
        for update in [
            "orders SET refund_reason = iif(?, 'unavailable', NULL)",
            "vouchers SET is_returned = ?",
        ] {
            let sql = format!(
                "UPDATE {update} WHERE rental_id IN
                (SELECT id FROM rentals WHERE title_id = ? AND NOT is_revoked AND expires_at > ?)"
            );
            self.execute(&sql, (is_due, title_id.to_string(), self.now_s))?;
        }
        Ok(())
    }

    /// Returns the order ID and payment intent of each due Stripe payment without a running rental.
    pub(crate) fn list_automatic_refunds(&self) -> ApiResult<Vec<(String, String)>> {
        let sql = "SELECT id, payment_intent FROM orders
            WHERE refund_reason IS NOT NULL AND refunded_at IS NULL AND payment_intent IS NOT NULL
            AND NOT EXISTS (SELECT 1 FROM rentals WHERE id = rental_id AND NOT is_revoked AND expires_at > ?)";
        self.query_rows(sql, [self.now_s], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// Returns the payments that must be returned, for one title or for all.
    pub(crate) fn list_due_refunds(&self, title_id: Option<TitleId>) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE refund_reason IS NOT NULL AND refunded_at IS NULL
            AND (?1 IS NULL OR title_id = ?1) ORDER BY paid_at";
        self.query_rows(sql, [title_id.map(|id| id.to_string())], Order::from_row)
    }
}
