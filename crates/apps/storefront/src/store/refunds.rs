//! Refunds that the provider has made.
//!
//! A payment's refunds are never added one by one. They are replaced by what Stripe lists, or by
//! what the order's set of events implies, so the order and repetition of events have no effect.

use blindcast_listing::Amount;

use super::{
    credit::format_due_refund_sql,
    evidence::{RefundEvidence, RefundSubject},
    orders::Order,
    shares::{PassRefund, get_paid_order_id},
    transaction::Store,
};
use crate::error::ApiResult;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Refund {
    pub(crate) created_at: u64,
    pub(crate) amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RefundState {
    Pending,
    Succeeded,
    Failed,
}

/// An element of Stripe's list of a payment's refunds.
#[derive(Clone, Debug)]
pub(crate) struct ListedRefund {
    pub(crate) id: String,
    pub(crate) refund: Refund,
    pub(crate) state: RefundState,
    /// The share of a pass for which the storefront has requested it.
    pub(crate) share_id: Option<String>,
}

pub(super) struct RefundEvent {
    amount: Option<Amount>,
    currency: Option<String>,
    created_at: u64,
}

/// Returns the refunds of each of `payments`, in which those of a wrong amount come first.
/// `events` without an amount come last. An event that matches no payment waits for one.
fn match_refunds(payments: &[Order], events: &[RefundEvent]) -> Vec<Vec<Refund>> {
    let mut refunds = vec![Vec::new(); payments.len()];
    for event in events {
        let candidates = payments.iter().enumerate().filter(|(_, order)| {
            event.currency.as_ref().is_none_or(|currency| *currency == order.payment.currency)
        });
        let is_wrong = |order: &Order| order.intended_order_id.is_some();
        let mut candidates: Vec<_> = candidates.collect();
        let is_named = |order: &Order| event.amount.is_none_or(|sum| sum == order.payment.amount);
        let is_open = |index: usize| refunds[index].is_empty();
        // Once a second payment of the price is refunded, the next such refund is the order's own.
        let is_price = event.amount.is_some()
            && candidates.iter().any(|(_, order)| is_named(order) && !is_wrong(order));
        if candidates.iter().any(|(index, order)| {
            is_named(order) && is_wrong(order) && (is_open(*index) || !is_price)
        }) {
            candidates.retain(|(_, order)| is_named(order) && is_wrong(order));
        } else {
            // An amount below the price is a partial refund.
            candidates.retain(|(_, order)| {
                !is_wrong(order) && event.amount.is_none_or(|sum| sum <= order.payment.amount)
            });
        }
        let unrefunded = candidates.iter().find(|(index, _)| refunds[*index].is_empty());
        if let Some((index, order)) = unrefunded.or(candidates.first()) {
            let amount = event.amount.unwrap_or(order.payment.amount);
            refunds[*index].push(Refund { created_at: event.created_at, amount });
        }
    }
    refunds
}

impl Store<'_> {
    /// Records a refund event. `amount` and `currency` select one of several payments, and
    /// `event_id` tells refunds of the same amount apart.
    pub(crate) fn record_refund_event(
        &self,
        order_id: &str,
        (amount, currency): (Option<Amount>, Option<&str>),
        event_id: &str,
    ) -> ApiResult<()> {
        let (order, amount) = (self.get_order(order_id)?, amount.map(|amount| amount.0));
        let event_id = amount.map_or("", |_| event_id);
        // This may repeat an event whose ID an earlier release has not stored.
        let sql = "UPDATE refund_events SET event_id = ? WHERE order_id = ? AND amount = ? AND event_id = ''";
        self.execute(sql, (event_id, order_id, amount))?;
        let sql = "INSERT INTO refund_events VALUES (?, ?, upper(?), ?, ?) ON CONFLICT DO NOTHING";
        self.execute(sql, (order_id, amount, currency, self.now_s, event_id))?;
        self.cancel_order(order_id)?;
        self.apply_refund_events(&order)
    }

    pub(super) fn apply_refund_events(&self, order: &Order) -> ApiResult<()> {
        if order.pass_id.is_some() {
            return self.apply_pass_events(get_paid_order_id(&order.payment.order_id));
        }
        let matched = self.match_refund_events(&order.payment.order_id)?;
        matched.map_or(Ok(()), |(order, refunds)| self.set_event_refunds(&order, refunds))
    }

    pub(super) fn list_refund_events(&self, order_id: &str) -> ApiResult<Vec<RefundEvent>> {
        // An event without a currency repeats one with the same amount that names it.
        let sql = "SELECT amount, currency, coalesce((SELECT min(created_at) FROM refund_events
                WHERE order_id = ?1 AND amount = event.amount AND event_id = event.event_id
                AND (currency IS NULL OR currency = event.currency)), created_at) AS first_time
            FROM refund_events AS event
            WHERE order_id = ?1 AND (currency IS NOT NULL OR NOT EXISTS (
                SELECT 1 FROM refund_events
                WHERE order_id = ?1 AND amount = event.amount AND event_id = event.event_id
                AND currency IS NOT NULL
            )) ORDER BY amount NULLS LAST, currency NULLS LAST, first_time";
        self.query_rows(sql, [order_id], |row| {
            let amount = row.get::<Option<u64>>(0)?.map(Amount);
            Ok(RefundEvent { amount, currency: row.get(1)?, created_at: row.get(2)? })
        })
    }

    /// Records the refunds of the order's wrong payments. Returns the order with its own refunds,
    /// if it is paid and has an event.
    pub(super) fn match_refund_events(
        &self,
        order_id: &str,
    ) -> ApiResult<Option<(Order, Vec<Refund>)>> {
        let events = self.list_refund_events(order_id)?;
        if events.is_empty() {
            return Ok(None);
        }
        let mut payments = self.list_payment_rows(order_id)?;
        payments.retain(|order| order.paid_at.is_some());
        let refunds = match_refunds(&payments, &events);
        for (order, refunds) in payments.into_iter().zip(refunds) {
            if order.intended_order_id.is_none() {
                return Ok(Some((order, refunds)));
            }
            self.replace_event_refunds(&order, refunds)?;
        }
        Ok(None)
    }

    /// Records all refunds of a paid order that its provider's events imply.
    pub(super) fn set_event_refunds(&self, order: &Order, refunds: Vec<Refund>) -> ApiResult<()> {
        let title_id = order.offer.title_id;
        let public_id = self.find_order_rental_id(title_id, &order.payment.order_id)?;
        let was_revoked = self.is_id_revoked(title_id, public_id)?;
        // The refund that ended this rental has turned out to be another payment's.
        if self.replace_event_refunds(order, refunds)? && order.refund_reason.is_none() {
            self.replace_order_rental(order)
        } else if !was_revoked && self.is_id_revoked(title_id, public_id)? {
            self.queue_event_marker(title_id, public_id)
        } else {
            self.apply_revocation(title_id, public_id)
        }
    }

    pub(super) fn sum_refunds(&self, order_id: &str) -> ApiResult<Amount> {
        let sql = "SELECT CAST(coalesce(sum(amount), 0) AS BIGINT) FROM refunds WHERE order_id = ?";
        self.query_value(sql, [order_id]).map(Amount)
    }

    pub(super) fn record_failed_refund(
        &self,
        order_id: &str,
        refund: Refund,
        failed_at: u64,
    ) -> ApiResult<()> {
        let sql = "INSERT INTO failed_refunds VALUES (?, ?, ?, ?)";
        self.execute(sql, (order_id, refund.amount.0, refund.created_at, failed_at)).map(drop)
    }

    fn list_booked_refunds(&self, order_id: &str) -> ApiResult<Vec<Refund>> {
        self.query_rows(
            "SELECT created_at, amount FROM refunds WHERE order_id = ?",
            [order_id],
            |row| Ok(Refund { created_at: row.get(0)?, amount: Amount(row.get(1)?) }),
        )
    }

    /// Like `replace_refunds`. A refund that has turned out to be another payment's stays a debit in
    /// its month, which may have been paid out, and is a credit now.
    fn replace_event_refunds(&self, order: &Order, refunds: Vec<Refund>) -> ApiResult<bool> {
        let order_id = &order.payment.order_id;
        let mut removed = self.list_booked_refunds(order_id)?;
        let is_undone = self.replace_refunds(order, refunds)?;
        for refund in self.list_booked_refunds(order_id)? {
            let index = removed.iter().position(|other| *other == refund);
            index.map(|index| removed.swap_remove(index));
        }
        removed
            .into_iter()
            .try_for_each(|refund| self.record_failed_refund(order_id, refund, self.now_s))?;
        Ok(is_undone)
    }

    /// Returns the order's payments of a wrong amount, and then the order itself.
    fn list_payment_rows(&self, order_id: &str) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE id = ?1 OR intended_order_id = ?1
            ORDER BY intended_order_id IS NULL, amount, currency, payment_id";
        self.query_rows(sql, [order_id], Order::from_row)
    }

    /// A refund of the whole amount ends the rental. Returns whether such a refund was undone.
    fn replace_refunds(&self, order: &Order, mut refunds: Vec<Refund>) -> ApiResult<bool> {
        let (order_id, mut remainder) = (&order.payment.order_id, order.payment.amount.0);
        self.execute("DELETE FROM refunds WHERE order_id = ?", [order_id])?;
        refunds.sort();
        let mut refunded_at = None;
        for Refund { created_at, amount } in refunds {
            let amount = amount.0.min(remainder);
            if amount > 0 {
                let sql = "INSERT INTO refunds VALUES (?, ?, ?)";
                self.execute(sql, (order_id, amount, created_at))?;
                remainder -= amount;
                refunded_at = (remainder == 0).then_some(created_at);
            }
        }
        self.execute("UPDATE orders SET refunded_at = ? WHERE id = ?", (refunded_at, order_id))?;
        if refunded_at.is_some() {
            self.end_order_rental(order_id)?;
        }
        if refunded_at.is_some() && order.refunded_at.is_none() {
            self.revoke_lost_credit(order)?;
        }
        self.end_uncovered_rentals(order_id)?;
        Ok(order.refunded_at.is_some() && refunded_at.is_none())
    }

    pub(crate) fn end_order_rental(&self, order_id: &str) -> ApiResult<()> {
        let Order { rental_id, offer, .. } = self.get_order(order_id)?;
        match rental_id {
            Some(rental_id) => self.revoke_rental(offer.title_id, rental_id).map(drop),
            None => self.revoke_unrecorded_rental(offer.title_id, order_id),
        }
    }

    /// Books a credit for each recorded refund that is now among `failed`, because the month of its
    /// debit may have been paid out. The caller then replaces the recorded refunds.
    fn reverse_failed_refunds(
        &self,
        order_id: &str,
        succeeded: &[Refund],
        failed: &[Refund],
        failed_at: u64,
    ) -> ApiResult<()> {
        let sql = "SELECT order_id, created_at, amount FROM refunds
            WHERE order_id IN (SELECT id FROM orders WHERE id = ?1 OR intended_order_id = ?1)
            ORDER BY created_at, amount";
        let rows: Vec<(String, Refund)> = self.query_rows(sql, [order_id], |row| {
            Ok((row.get(0)?, Refund { created_at: row.get(1)?, amount: Amount(row.get(2)?) }))
        })?;
        let mut unmatched = succeeded.to_vec();
        for (id, refund) in rows {
            // A row has at most what remained of the payment, which a dispute can exceed.
            let is_source = |other: &Refund| {
                other.created_at == refund.created_at && other.amount >= refund.amount
            };
            let index = unmatched.iter().position(|other| *other == refund);
            // Rows of schema version 3 have their event's time, so equal amounts suffice.
            let has_failed =
                failed.iter().any(|other| other.amount == refund.amount || is_source(other));
            if let Some(index) = index.or_else(|| unmatched.iter().position(is_source)) {
                unmatched.swap_remove(index);
            } else if has_failed {
                self.record_failed_refund(&id, refund, failed_at)?;
            }
        }
        Ok(())
    }

    /// Records Stripe's list of the refunds of an order's payment. Returns whether one is pending.
    ///
    /// Stripe gives no time of success. A refund that has been seen pending counts from when its
    /// success is first seen, because the month of its creation may have been paid out without it.
    pub(crate) fn record_refund_list(
        &self,
        order_id: &str,
        list: &[ListedRefund],
    ) -> ApiResult<bool> {
        let sql = "SELECT coalesce(payment_intent, '') FROM orders WHERE id = ?";
        let (disputes, won_at) =
            self.book_disputes(&self.query_value::<String>(sql, [order_id])?)?;
        let mut failed_at = None;
        for (time_s, mut earlier_list) in self.take_replayed_failures(list)? {
            earlier_list.extend(
                disputes.iter().filter(|dispute| dispute.refund.created_at < time_s).cloned(),
            );
            let previous_s = failed_at.replace(time_s).or(won_at).unwrap_or(self.now_s);
            self.book_refund_list(order_id, &earlier_list, previous_s, won_at.is_some())?;
        }
        let failed_at = failed_at.or(won_at).unwrap_or(self.now_s);
        self.book_refund_list(order_id, &[list, &disputes].concat(), failed_at, won_at.is_some())
    }

    /// `failed_at` dates the reversal of each booked refund that has not succeeded in `list`.
    fn book_refund_list(
        &self,
        order_id: &str,
        list: &[ListedRefund],
        failed_at: u64,
        is_reinstated: bool,
    ) -> ApiResult<bool> {
        let (mut succeeded, mut unsuccessful, mut is_pending) = (Vec::new(), Vec::new(), false);
        for ListedRefund { id, refund, state, share_id } in list {
            match state {
                RefundState::Succeeded => {
                    let sql = "UPDATE delayed_refunds SET succeeded_at = coalesce(succeeded_at, ?)
                        WHERE refund_id = ? RETURNING succeeded_at";
                    let time_s = self.query_rows(sql, (self.now_s, id), |row| row.get(0))?.pop();
                    let created_at = time_s.unwrap_or(refund.created_at);
                    let refund = Refund { created_at, ..*refund };
                    succeeded.push(PassRefund {
                        key: id.clone(),
                        refund,
                        share_id: share_id.clone(),
                        is_remainder: false,
                    });
                }
                // A refund that has succeeded can require an action again.
                RefundState::Pending => {
                    let sql = "INSERT INTO delayed_refunds (refund_id) VALUES (?)
                        ON CONFLICT (refund_id) DO UPDATE SET succeeded_at = NULL";
                    self.execute(sql, [id])?;
                    is_pending = true;
                    unsuccessful.push(*refund);
                }
                RefundState::Failed => unsuccessful.push(*refund),
            }
        }
        self.execute(
            "UPDATE orders SET refund_list_version = refund_list_version + 1 WHERE id = ?",
            [order_id],
        )?;
        if self.list_payment_rows(order_id)?.first().is_some_and(|order| order.pass_id.is_some()) {
            return self
                .set_pass_refunds(order_id, succeeded, failed_at, is_pending, is_reinstated)
                .map(|()| is_pending);
        }
        let succeeded = Vec::from_iter(succeeded.into_iter().map(|each| each.refund));
        self.reverse_failed_refunds(order_id, &succeeded, &unsuccessful, failed_at)?;
        self.set_stripe_refunds(order_id, succeeded, is_pending, is_reinstated).map(|()| is_pending)
    }

    /// Records all refunds of an order's Stripe payment that have succeeded. `is_reinstated` says that
    /// one is gone because a dispute was won, and not because it has failed.
    pub(super) fn set_stripe_refunds(
        &self,
        order_id: &str,
        refunds: Vec<Refund>,
        has_unsettled_refunds: bool,
        is_reinstated: bool,
    ) -> ApiResult<()> {
        // A session has one payment, which may have a wrong amount.
        for order in self.list_payment_rows(order_id)?.iter().take(1) {
            let is_failed = self.replace_refunds(order, refunds.clone())?
                && order.paid_at.is_some()
                && !is_reinstated;
            let (sql, id) = (
                "UPDATE orders SET has_unsettled_refunds = ? WHERE id = ?",
                &order.payment.order_id,
            );
            self.execute(sql, (has_unsettled_refunds, id))?;
            if is_failed {
                self.decide_refund(RefundSubject::Order(id), RefundEvidence::FailedRefund)?;
            }
            if let Some(rental_id) = order.rental_id.filter(|_| is_failed) {
                let public_id = self.revoke_rental(order.offer.title_id, rental_id)?;
                self.queue_refund_marker(order.offer.title_id, public_id)?;
            }
        }
        Ok(())
    }

    /// Returns whether Stripe is to return the order's payment now. After a restore, the refund of a
    /// rental that is not revoked waits for the routers' answer.
    pub(crate) fn is_refund_sendable(&self, order_id: &str) -> ApiResult<bool> {
        let is_due = format_due_refund_sql("?2");
        let sql = format!(
            "SELECT count(*) > 0 FROM orders JOIN revisions ON revisions.id = orders.revision_id
            LEFT JOIN rentals ON rentals.id = rental_id
            WHERE orders.id = ?1 AND {is_due}
            AND (rental_id IS NULL OR is_revoked OR is_deleted OR NOT is_unconfirmed)"
        );
        self.query_value(&sql, (order_id, self.now_s))
    }

    /// Returns the order ID and payment intent of each Stripe payment whose refund is to be sent or
    /// awaited, in live or in test mode.
    pub(crate) fn list_automatic_refunds(&self, is_test: bool) -> ApiResult<Vec<(String, String)>> {
        let sql = "SELECT * FROM (
                SELECT id, coalesce(payment_intent, (
                    SELECT payment_intent FROM orders AS parent WHERE parent.id = orders.parent_id
                )) AS payment_intent, is_test, has_unsettled_refunds FROM orders
                WHERE refund_reason IS NOT NULL AND refunded_at IS NULL
                UNION SELECT id, payment_intent, is_test, has_unsettled_refunds FROM orders
                WHERE has_unsettled_refunds
            ) AS candidates WHERE payment_intent IS NOT NULL AND is_test = ? ORDER BY has_unsettled_refunds, id";
        let rows = self.query_rows(sql, [is_test], |row| {
            let order_id: String = row.get(0)?;
            let is_included = row.get(3)? || self.is_refund_sendable(&order_id)?;
            Ok(is_included.then_some((order_id, row.get(1)?)))
        });
        Ok(rows?.into_iter().flatten().collect())
    }

    /// Gives the next request for a share's refund another idempotency key than that of `error_count`.
    pub(crate) fn count_refund_error(&self, share_id: &str, error_count: u64) -> ApiResult<()> {
        let sql = "UPDATE orders SET refund_error_count = ?2 + 1 WHERE id = ?1 AND refund_error_count = ?2";
        self.execute(sql, (share_id, error_count)).map(drop)
    }

    pub(crate) fn find_stripe_order(&self, payment_intent: &str) -> ApiResult<Option<String>> {
        let sql =
            "SELECT id FROM orders WHERE payment_intent = ? ORDER BY intended_order_id NULLS FIRST";
        Ok(self.query_rows(sql, [payment_intent], |row| row.get(0))?.pop())
    }
}
