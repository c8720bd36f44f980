//! Orders: a viewer's intent to pay, which the payment provider's events settle.
//!
//! Events may repeat and may arrive in any order. A payment yields either one rental or a refund.

use super::values::Row;
use std::net::IpAddr;

use blindcast_format::{RentalId, TitleId};
use blindcast_listing::{Amount, OfferId, PassTerms, Scope};

use super::{
    admission::{Sale, Tender},
    credit::{Credit, format_due_refund_sql},
    evidence::{RefundEvidence, RefundSubject},
    titles::StoredTitle,
    transaction::Store,
    values::parse_column,
    viewers::ViewerId,
};
use crate::{
    error::{ApiError, ApiResult},
    revision::RevisionId,
};

/// Seconds for which an unpaid order counts as a payment in progress. An order with a Stripe
/// session has no timeout, because a bank debit takes days and Stripe reports every result.
pub(super) const PENDING_DURATION_S: u64 = 24 * 3600;

/// The value of `orders.is_canceled` while the result of a canceled order's session is unknown.
const CANCELED_UNVERIFIED: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Payment {
    pub(crate) order_id: String,
    pub(crate) amount: Amount,
    pub(crate) currency: String,
}

pub(crate) struct Order {
    pub(crate) payment: Payment,
    pub(crate) offer: OfferId,
    /// `duplicate`, `unavailable`, `wrong amount` or `failed refund` if a refund is due.
    pub(crate) refund_reason: Option<String>,
    /// The ID by which the provider knows a payment of the wrong amount.
    pub(crate) intended_order_id: Option<String>,
    pub(crate) viewer: ViewerId,
    pub(crate) session_id: Option<String>,
    pub(crate) is_test: bool,
    pub(super) revision_id: RevisionId,
    rental_period_s: u64,
    pub(super) showing_id: Option<u64>,
    subtitle_sequence: u64,
    pub(super) rental_id: Option<u64>,
    /// The credit that lowered the price when the checkout began.
    pub(super) chapter_credit: Amount,
    pub(crate) paid_at: Option<u64>,
    /// It was neither canceled nor timed out at `paid_at`.
    pub(super) was_pending: bool,
    pub(super) refunded_at: Option<u64>,
    /// See [`super::replay`].
    pub(super) replayed_at: Option<u64>,
    pub(crate) refund_error_count: u64,
    pub(crate) refund_list_version: u64,
    /// Set in the order of a pass and in its shares. See [`super::shares`].
    pub(super) pass_id: Option<String>,
    /// The order of which this one is a share.
    pub(super) parent_id: Option<String>,
}

/// What Stripe keeps with a payment, so that an order that a restore has lost can be recreated.
#[derive(Clone)]
pub(crate) struct OrderTerms {
    pub(crate) viewer: ViewerId,
    pub(crate) offer: OfferId,
    /// The Merkle root of the revision on sale.
    pub(crate) root: String,
    pub(crate) rental_period_s: u64,
    /// The showing for which it is a ticket.
    pub(crate) showing_id: Option<u64>,
    /// That showing's limit.
    pub(crate) seat_count: Option<u32>,
    pub(crate) showing_end: Option<u64>,
    pub(crate) pass_id: Option<String>,
    /// That pass's terms and films.
    pub(crate) pass_record: Option<(PassTerms, Vec<TitleId>)>,
    pub(crate) credit: Credit,
}

impl Order {
    pub(super) fn from_row(row: &Row) -> ApiResult<Self> {
        let timeout_s = row.get::<u64>("created_at")? + PENDING_DURATION_S;
        let (session_id, paid_at): (Option<String>, _) =
            (row.get("session_id")?, row.get("paid_at")?);
        Ok(Self {
            was_pending: row.get::<u8>("is_canceled")? == 0
                && (session_id.is_some() || paid_at < Some(timeout_s)),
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
            session_id,
            is_test: row.get("is_test")?,
            revision_id: row.get("revision_id")?,
            rental_period_s: row.get("rental_period_s")?,
            showing_id: row.get("showing_id")?,
            subtitle_sequence: row.get("subtitle_sequence")?,
            rental_id: row.get("rental_id")?,
            chapter_credit: Amount(row.get("chapter_credit")?),
            paid_at,
            refunded_at: row.get("refunded_at")?,
            replayed_at: row.get("replayed_at")?,
            refund_error_count: row.get("refund_error_count")?,
            refund_list_version: row.get("refund_list_version")?,
            pass_id: row.get("pass_id")?,
            parent_id: row.get("parent_id")?,
        })
    }
}

/// Hexadecimal digits that an order's ID shares with that of its title or pass.
pub(super) const TITLE_PREFIX_LENGTH: usize = 8;

/// The prefix finds the title of an order that a restore has lost.
pub(super) fn generate_order_id(product_id: impl ToString) -> String {
    product_id.to_string()[..TITLE_PREFIX_LENGTH].to_owned()
        + &hex::encode(rand::random::<[u8; 12]>())
}

impl Store<'_> {
    /// Records the offer's current terms, holds a seat for the viewer at `address` if it needs one,
    /// and returns the payment that will settle the order.
    pub(crate) fn start_order(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        address: IpAddr,
    ) -> ApiResult<(Payment, OrderTerms)> {
        let title = self.get_title(offer.title_id)?;
        let (price, credit) = self.get_price_and_credit(viewer, &title, &offer.scope)?;
        let price = credit.reduce_price(price, &title.listing.currency);
        let amount = price.ok_or_else(|| ApiError::invalid("This offer is free."))?;
        let (revision_id, tender) = (title.revision_id, Tender::Checkout);
        let seat = self.admit_sale(Sale { viewer, offer, revision_id, pass: None, tender })?;
        let (payment, terms) = self.add_order(viewer, &title, &offer.scope, amount, credit)?;
        self.hold_seat(seat, &payment.order_id, address).map(|()| (payment, terms))
    }

    /// Adds an unpaid order with the title's current terms.
    pub(super) fn add_order(
        &self,
        viewer: ViewerId,
        title: &StoredTitle,
        scope: &Scope,
        amount: Amount,
        credit: Credit,
    ) -> ApiResult<(Payment, OrderTerms)> {
        let terms = OrderTerms {
            viewer,
            offer: OfferId { title_id: title.id, scope: scope.clone() },
            root: self.get_revision(title.revision_id)?.issuer.header.get_root().to_string(),
            rental_period_s: title.listing.rental_period_s,
            showing_id: title.showing.as_ref().map(|showing| showing.id),
            seat_count: title.showing.as_ref().and_then(|showing| showing.seat_count),
            showing_end: title
                .showing
                .as_ref()
                .map(|showing| showing.starts_at + showing.duration_s),
            pass_id: None,
            pass_record: None,
            credit,
        };
        let currency = title.listing.currency.clone();
        let payment = Payment { order_id: generate_order_id(title.id), amount, currency };
        self.insert_order(&terms, title.revision_id, &payment).map(|()| (payment, terms))
    }

    pub(super) fn insert_order(
        &self,
        terms: &OrderTerms,
        revision_id: RevisionId,
        payment: &Payment,
    ) -> ApiResult<()> {
        let OrderTerms { viewer, ref offer, rental_period_s, showing_id, .. } = *terms;
        self.send_write(
            "INSERT INTO orders
                (id, viewer, title_id, scope, revision_id, amount, currency, rental_period_s, created_at,
                    subtitle_sequence, showing_id, chapter_credit, buyer)
                VALUES (?, ?, ?, ?, ?, ?, upper(?), ?, ?, ?, ?, ?, ?)",
            (
                &payment.order_id,
                self.resolve_viewer(viewer)?.0,
                offer.title_id.to_string(),
                offer.scope.to_string(),
                revision_id,
                payment.amount.0,
                &payment.currency,
                rental_period_s,
                self.now_s,
                self.get_subtitle_sequence()?,
                showing_id,
                terms.credit.amount.0,
                viewer.0,
            ),
        )?;
        self.insert_credit(&payment.order_id, &terms.credit)
    }

    /// Stops the links of a refunded order, if the database lacks that order.
    pub(crate) fn revoke_lost_order(&self, order_id: &str) -> ApiResult<()> {
        if self.find_order(order_id)?.is_some() {
            return Ok(());
        }
        self.revoke_lost_shares(order_id)?;
        let sql = "SELECT id FROM titles WHERE substr(id, 1, CAST(?1 AS INTEGER)) = substr(?2, 1, CAST(?1 AS INTEGER))";
        let title_ids =
            self.query_rows(sql, (TITLE_PREFIX_LENGTH, order_id), |row| parse_column(row, "id"))?;
        title_ids.into_iter().try_for_each(|id| self.revoke_unrecorded_rental(id, order_id))
    }

    pub(crate) fn list_pending_orders(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Vec<Order>> {
        self.query_pending_orders(
            viewer,
            "title_id || '' = ? AND pass_id IS NULL",
            &title_id.to_string(),
        )
    }

    pub(crate) fn list_pending_pass_orders(
        &self,
        viewer: ViewerId,
        pass_id: &str,
    ) -> ApiResult<Vec<Order>> {
        self.query_pending_orders(viewer, "pass_id = ? AND parent_id IS NULL", pass_id)
    }

    /// `id` is the parameter of `condition`.
    fn query_pending_orders(
        &self,
        viewer: ViewerId,
        condition: &str,
        id: &str,
    ) -> ApiResult<Vec<Order>> {
        let sql = format!(
            "SELECT * FROM orders WHERE viewer = ? AND {condition}
            AND (created_at > ? OR session_id IS NOT NULL)
            AND paid_at IS NULL AND refunded_at IS NULL AND is_canceled = 0"
        );
        let start_s = self.now_s as i64 - PENDING_DURATION_S as i64;
        self.query_rows(&sql, (self.resolve_viewer(viewer)?.0, id, start_s), Order::from_row)
    }

    /// Returns the orders whose Stripe sessions have no known result.
    pub(crate) fn list_stripe_orders(&self) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE session_id IS NOT NULL AND paid_at IS NULL
            AND is_canceled IN (0, ?)";
        self.query_rows(sql, [CANCELED_UNVERIFIED], Order::from_row)
    }

    pub(crate) fn mark_test_order(&self, order_id: &str) -> ApiResult<()> {
        self.execute("UPDATE orders SET is_test = TRUE WHERE id = ?1 OR parent_id = ?1", [order_id])
            .map(drop)
    }

    /// Moves a payment to the time at which the provider received it. Only its first settlement, whose
    /// clock may be behind, moves it forward.
    pub(crate) fn set_payment_time(
        &self,
        order_id: &str,
        time_s: u64,
        is_first: bool,
    ) -> ApiResult<()> {
        let sql = "UPDATE orders SET paid_at = ?2
            WHERE (id = ?1 OR intended_order_id = ?1 OR parent_id = ?1) AND (paid_at > ?2 OR ?3 AND paid_at = ?4)";
        self.send_write(sql, (order_id, time_s, is_first, self.now_s))
    }

    /// Lets the viewer pay again. The order still accepts its payment.
    pub(crate) fn cancel_order(&self, order_id: &str) -> ApiResult<()> {
        self.release_hold(order_id)?;
        self.execute("UPDATE orders SET is_canceled = 1 WHERE id = ?", [order_id]).map(drop)
    }

    /// Like `cancel_order`, but `list_stripe_orders` still returns the order.
    pub(crate) fn cancel_unverified_order(&self, order_id: &str) -> ApiResult<()> {
        self.release_hold(order_id)?;
        let sql = "UPDATE orders SET is_canceled = ? WHERE id = ?";
        self.execute(sql, (CANCELED_UNVERIFIED, order_id)).map(drop)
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
        self.send_write(sql, (session_id, payment_intent, order_id))
    }

    pub(crate) fn find_order(&self, order_id: &str) -> ApiResult<Option<Order>> {
        Ok(self.query_rows("SELECT * FROM orders WHERE id = ?", [order_id], Order::from_row)?.pop())
    }

    pub(crate) fn get_order(&self, order_id: &str) -> ApiResult<Order> {
        self.find_order(order_id)?.ok_or(ApiError::NotFound("order"))
    }

    pub(crate) fn get_order_title(&self, order_id: &str) -> ApiResult<TitleId> {
        Ok(self.get_order(order_id)?.offer.title_id)
    }

    pub(crate) fn settle_order(&self, payment: &Payment) -> ApiResult<()> {
        let (order_id, order) = (&payment.order_id, self.get_order(&payment.order_id)?);
        let expected = &order.payment;
        // The viewer can edit the checkout URL, so the amount that was paid must be checked, and
        // that it is not only for one share of a pass.
        if payment.amount != expected.amount
            || order.parent_id.is_some()
            || !payment.currency.eq_ignore_ascii_case(&expected.currency)
        {
            self.record_surplus_payment(payment, "", "wrong amount")?;
            self.cancel_order(order_id)?;
            return self.apply_refund_events(&order);
        }
        if order.paid_at.is_some() {
            return Ok(());
        }
        if order.pass_id.is_some() {
            return self.settle_pass_order(order_id);
        }
        self.send_write("UPDATE orders SET paid_at = ? WHERE id = ?", (self.now_s, order_id))?;
        self.apply_refund_events(&order)?;
        let order = self.get_order(order_id)?;
        if order.refunded_at.is_some() || order.rental_id.is_some() {
            return self.release_hold(order_id);
        }
        self.fulfill_order(&order, self.find_order_rental_id(order.offer.title_id, order_id)?)
    }

    /// Returns the ID of a paid order's new rental, or the reason for its refund.
    fn add_order_rental(
        &self,
        order: &Order,
        public_id: RentalId,
    ) -> ApiResult<Result<u64, &'static str>> {
        let Order { viewer, ref offer, revision_id, rental_period_s, .. } = *order;
        let admission = match order.replayed_at.is_some() || order.rental_id.is_some() {
            true => self.readmit_payment(order)?,
            false => self.admit_payment(order)?,
        };
        let seat = match admission {
            Ok(seat) => seat,
            Err(reason) => return self.release_hold(&order.payment.order_id).map(|()| Err(reason)),
        };
        let id = match &order.pass_id {
            Some(pass_id) => {
                let (pass, film) = (self.get_pass(pass_id)?, (offer.title_id, revision_id));
                let id = self.add_pass_rental(viewer, &pass, film, "payment", public_id)?;
                if let Some(paid_at) = order.replayed_at {
                    self.extend_replayed_pass(id, paid_at, pass.terms.starts_at)?;
                }
                id
            }
            None => {
                self.add_rental(viewer, offer, revision_id, "payment", rental_period_s, public_id)?
            }
        };
        self.sell_seat(seat, id).map(|()| Ok(id))
    }

    /// Adds the rental of a paid order, or makes its payment due for a refund.
    pub(super) fn fulfill_order(&self, order: &Order, public_id: RentalId) -> ApiResult<()> {
        let (offer, result) = (&order.offer, self.add_order_rental(order, public_id)?);
        let (order_id, rental_id) = (&order.payment.order_id, result.ok());
        if let Err(reason) = result {
            self.decide_refund(RefundSubject::Order(order_id), RefundEvidence::Refusal(reason))?;
            self.queue_refund_marker(offer.title_id, public_id)?;
        }
        if rental_id.is_some() && order.subtitle_sequence != self.get_subtitle_sequence()? {
            let sql = "UPDATE rentals SET subtitle_sequence = ? WHERE id = ?";
            self.execute(sql, (order.subtitle_sequence, rental_id))?;
        }
        self.send_write("UPDATE orders SET rental_id = ? WHERE id = ?", (rental_id, order_id))?;
        rental_id.iter().try_for_each(|id| self.share_order_rental(order_id, *id))?;
        if order.replayed_at.is_some() || order.rental_id.is_some() {
            self.apply_recorded_deletion(offer.title_id, order.revision_id)?;
        }
        // A restore may have lost both the rental and its revocation.
        self.apply_revocation(offer.title_id, public_id)
    }

    /// Adds a payment that cannot be its order's own, as due for a refund.
    pub(super) fn record_surplus_payment(
        &self,
        Payment { order_id, amount, currency }: &Payment,
        payment_id: &str,
        reason: &'static str,
    ) -> ApiResult<()> {
        let sql = "INSERT INTO orders (id, viewer, title_id, scope, revision_id, amount, currency,
                rental_period_s, created_at, paid_at, payment_intent, intended_order_id, is_test, payment_id)
            SELECT ?1, viewer, title_id, scope, revision_id, ?2, upper(?3),
                0, ?4, ?4, payment_intent, id, is_test, ?6
            FROM orders WHERE id = ?5 AND ?2 > 0 ON CONFLICT DO NOTHING";
        let id = generate_order_id(self.get_order_title(order_id)?);
        self.execute(sql, (&id, amount.0, currency, self.now_s, order_id, payment_id))?;
        self.decide_refund(RefundSubject::Order(&id), RefundEvidence::Refusal(reason))
    }

    pub(crate) fn has_due_refund(&self, viewer: ViewerId, title_id: TitleId) -> ApiResult<bool> {
        let sql = format!(
            "SELECT title_id FROM orders WHERE viewer = ?1 AND NOT is_test AND {}",
            format_due_refund_sql("?2")
        );
        let ids = self.query_rows(&sql, (self.resolve_viewer(viewer)?.0, self.now_s), |row| {
            parse_column(row, "title_id")
        })?;
        Ok(ids.contains(&title_id))
    }

    /// Returns the payments that must be returned, for one title or for all.
    pub(crate) fn list_due_refunds(&self, title_id: Option<TitleId>) -> ApiResult<Vec<Order>> {
        let sql = format!(
            "SELECT * FROM orders WHERE {} AND NOT is_test AND (?1 IS NULL OR title_id = ?1)
            ORDER BY paid_at, rental_id, id",
            format_due_refund_sql("?2")
        );
        let parameters = (title_id.map(|id| id.to_string()), self.now_s);
        self.subtract_refunds(self.query_rows(&sql, parameters, Order::from_row)?)
    }

    /// Returns `orders` with the amounts that have not been refunded.
    pub(super) fn subtract_refunds(&self, mut orders: Vec<Order>) -> ApiResult<Vec<Order>> {
        for Order { payment, .. } in &mut orders {
            payment.amount.0 -= self.sum_refunds(&payment.order_id)?.0;
        }
        Ok(orders)
    }
}
