//! Payments whose first settlement a restore may have lost (journal/restore-replay.md).
//!
//! A restore replays, and does not judge again: each refusal leaves a marker at the routers, so a
//! payment without one was admitted. What the database lacks is rebuilt from Stripe's record, or
//! else its payment is held. See [`super::held_payments`].
//!
//! Only an order that was pending at the restore, or that the database lacked, has a `replayed_at`.
//! The clock at the restore decides nothing.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::TitleId;
use blindcast_keys::DelegatedTitle;
use blindcast_listing::Scope;

use super::{
    orders::{Order, OrderTerms, PENDING_DURATION_S, Payment},
    refunds::{ListedRefund, RefundState},
    rentals::Rental,
    revocations::get_refund_marker,
    seats::Seat,
    transaction::Store,
};
use crate::error::{ApiError, ApiResult, Conflict};

/// The earliest expiry that the lost rental of a replayed row of `orders` can have had. `rentals` is its new one.
pub(super) const REPLAYED_EXPIRY_SQL: &str = "iif(orders.pass_id IS NULL,
    max(orders.replayed_at, coalesce((SELECT starts_at FROM showings WHERE id = orders.showing_id), 0))
        + orders.rental_period_s,
    rentals.expires_at - rentals.extension_s)";

/// A change of a refund's state, which only its event dates.
pub(crate) struct RefundChange {
    pub(crate) refund: ListedRefund,
    pub(crate) had_succeeded: bool,
    pub(crate) changed_at: u64,
}

impl Store<'_> {
    /// Must precede the record of the payment's refunds, which then books the change at its own time.
    pub(crate) fn record_refund_change(&self, change: &RefundChange) -> ApiResult<()> {
        let RefundChange { refund, had_succeeded, changed_at, .. } = change;
        match refund.state {
            RefundState::Pending => Ok(0),
            RefundState::Succeeded => self.execute(
                "INSERT INTO delayed_refunds (refund_id, succeeded_at) VALUES (?1, ?2) ON CONFLICT (refund_id)
                DO UPDATE SET succeeded_at = coalesce(delayed_refunds.succeeded_at, ?2)",
                (&refund.id, changed_at),
            ),
            // A refund without a row has never been pending.
            RefundState::Failed => self.execute(
                "INSERT INTO delayed_refunds (refund_id, failed_at, has_succeeded, succeeded_at) VALUES (?1, ?2, ?3, ?4)
                ON CONFLICT (refund_id) DO UPDATE SET failed_at = ?2, has_succeeded = ?3",
                (&refund.id, changed_at, had_succeeded, had_succeeded.then_some(refund.refund.created_at)),
            ),
        }
        .map(drop)
    }

    /// Marks the failures in `list` as booked. For each that has followed a success and that a restore
    /// has lost, returns its time and the refunds that had succeeded just before it, earliest first.
    pub(super) fn take_replayed_failures(
        &self,
        list: &[ListedRefund],
    ) -> ApiResult<Vec<(u64, Vec<ListedRefund>)>> {
        let mut failures = BTreeMap::<&str, u64>::new();
        for listed in list.iter().filter(|listed| listed.state == RefundState::Failed) {
            let sql = "INSERT INTO delayed_refunds (refund_id, is_reversed) VALUES (?, TRUE)
                ON CONFLICT (refund_id) DO UPDATE SET is_reversed = TRUE WHERE NOT delayed_refunds.is_reversed
                RETURNING iif(has_succeeded, failed_at, NULL)";
            let failed_at: Option<u64> =
                self.query_rows(sql, [&listed.id], |row| row.get(0))?.pop().flatten();
            failures.extend(failed_at.map(|time_s| (&*listed.id, time_s)));
        }
        let list_refunds_before = |time_s: u64| {
            let mut earlier_list = Vec::new();
            for listed in list {
                let sql = "SELECT coalesce(max(succeeded_at), ?) FROM delayed_refunds WHERE refund_id = ?";
                let succeeded_at: u64 =
                    self.query_value(sql, (listed.refund.created_at, &listed.id))?;
                // A repetition can have the second of the failure that it follows.
                let has_succeeded = match failures.get(&*listed.id) {
                    Some(&failed_at) => {
                        failed_at == time_s || (succeeded_at + 1..failed_at).contains(&time_s)
                    }
                    None => listed.state == RefundState::Succeeded && succeeded_at < time_s,
                };
                let state =
                    if has_succeeded { RefundState::Succeeded } else { RefundState::Failed };
                earlier_list.push(ListedRefund { state, ..listed.clone() });
            }
            Ok((time_s, earlier_list))
        };
        BTreeSet::from_iter(failures.values().copied())
            .into_iter()
            .map(list_refunds_before)
            .collect()
    }

    /// Marks the orders that were pending in a database which has all changes up to `backup_s`.
    /// A recent Stripe session can be paid even if its order was canceled while it was created.
    pub(super) fn mark_pending_orders(&self, backup_s: u64) -> ApiResult<()> {
        let sql = "UPDATE orders SET replayed_at = ?2 WHERE paid_at IS NULL AND replayed_at IS NULL
            AND coalesce(parent_id, id) IN (SELECT id FROM orders
                WHERE paid_at IS NULL AND parent_id IS NULL
                AND iif(created_at + ?1 > ?2, session_id IS NOT NULL OR is_canceled = 0,
                    session_id IS NOT NULL AND is_canceled != 1))";
        self.execute(sql, (PENDING_DURATION_S, backup_s)).map(drop)
    }

    /// Must follow the recreation of an order whose checkout began at `created_at`.
    pub(crate) fn mark_recreated_order(&self, order_id: &str, created_at: u64) -> ApiResult<()> {
        let sql =
            "UPDATE orders SET created_at = ?2, replayed_at = ?2 WHERE id = ?1 OR parent_id = ?1";
        self.execute(sql, (order_id, created_at)).map(drop)
    }

    /// Must follow Stripe's present answer that the order is unpaid, so that no settlement is lost.
    pub(crate) fn unmark_unpaid_order(&self, order_id: &str) -> ApiResult<()> {
        self.update_replay_time(order_id, None)
    }

    /// Must precede the settlement of a payment from `paid_at`, which no lost one can have preceded.
    pub(crate) fn date_replayed_payment(&self, order_id: &str, paid_at: u64) -> ApiResult<()> {
        self.update_replay_time(order_id, Some(paid_at))
    }

    fn update_replay_time(&self, order_id: &str, time_s: Option<u64>) -> ApiResult<()> {
        if self.get_order(order_id)?.replayed_at.is_none() {
            return Ok(());
        }
        let sql = "UPDATE orders SET replayed_at = max(replayed_at, ?2)
            WHERE (id = ?1 OR parent_id = ?1) AND paid_at IS NULL";
        self.execute(sql, (order_id, time_s)).map(drop)
    }

    /// Returns whether the viewer has rented the same between the order's checkout and its payment,
    /// for a period that cannot have ended. Any first settlement has then found a duplicate.
    ///
    /// Another provider's payment has no time. A purchase within its earliest period counts too, because
    /// the viewer has then paid twice for the same time, whichever payment came first.
    fn is_replayed_duplicate(&self, order: &Order) -> ApiResult<bool> {
        let sql = format!(
            "SELECT rentals.* FROM orders AS own
            JOIN rentals ON rentals.viewer = own.viewer AND rentals.title_id || '' = own.title_id
            LEFT JOIN orders ON orders.rental_id = rentals.id
            WHERE own.id = ?1 AND NOT is_revoked AND NOT is_interrupted
            AND coalesce(orders.replayed_at, rentals.created_at) >= own.created_at
            AND (coalesce(orders.replayed_at + 1, rentals.created_at) <= own.replayed_at
                OR own.payment_intent IS NULL AND own.pass_id IS NULL AND orders.amount > 0 AND orders.replayed_at IS NULL
                    AND rentals.created_at < own.replayed_at + own.rental_period_s)
            AND coalesce({REPLAYED_EXPIRY_SQL}, expires_at - extension_s) > max(own.replayed_at, ?2)"
        );
        let rentals =
            self.query_rows(&sql, (&order.payment.order_id, self.now_s), Rental::from_row)?;
        if order.pass_id.is_some() || rentals.is_empty() {
            return Ok(rentals.iter().any(|rental| rental.pass_id == order.pass_id));
        }
        let covering = self.list_covering_rentals(order.viewer, &order.offer, order.revision_id)?;
        let has_opened = |rental: &Rental| rental.has_opened(order.replayed_at.unwrap_or(0));
        Ok(rentals.iter().any(|rental| has_opened(rental) && covering.contains(rental)))
    }

    /// Like `admit_payment`, for one that has been admitted. It refuses only on a record that says so.
    /// A title that is unavailable now keeps the rental waiting, like those that the backup has. For a deleted
    /// one, [`super::evidence`] decides like for any rental.
    pub(super) fn readmit_payment(&self, order: &Order) -> ApiResult<Result<Seat, &'static str>> {
        let (title, order_id) = (self.get_title(order.offer.title_id)?, &order.payment.order_id);
        let marker = get_refund_marker(self.find_order_rental_id(title.id, order_id)?);
        let sql = "SELECT count(*) > 0 FROM showings WHERE id = ? AND is_canceled";
        if order.rental_id.is_none() && self.is_replayed_duplicate(order)? {
            return Ok(Err("duplicate"));
        }
        if self.is_id_revoked(title.id, marker)?
            || self.query_value(sql, [order.showing_id])?
            || !self.is_credit_covered(order)?
        {
            return Ok(Err("unavailable"));
        }
        if order.pass_id.is_some() {
            return Ok(Ok(None));
        }
        match self.find_offer_seat(&title, &order.offer.scope, Some(order_id)) {
            Err(ApiError::Conflict(Conflict::SoldOut)) => Ok(Err("unavailable")),
            seat => seat.map(Ok),
        }
    }

    /// Gives the rental of a pass all time since its payment at `paid_at`, any of which may be lost.
    pub(super) fn extend_replayed_pass(
        &self,
        rental_id: u64,
        paid_at: u64,
        start_s: u64,
    ) -> ApiResult<()> {
        let sql = "UPDATE rentals SET expires_at = expires_at + ?2, extension_s = extension_s + ?2
            WHERE id = ?1";
        let lost_s = self.now_s.saturating_sub(paid_at.max(start_s));
        self.execute(sql, (rental_id, lost_s)).map(drop)
    }

    /// Adds an order that the database lacks. Returns false if it lacks what the order is for.
    pub(crate) fn recreate_order(&self, terms: &OrderTerms, payment: &Payment) -> ApiResult<bool> {
        if let Some(pass_id) = &terms.pass_id {
            self.rebuild_pass(pass_id, terms)?;
            return self.insert_pass_order(pass_id, terms, &payment.order_id);
        }
        let Some(title) = self.find_title(terms.offer.title_id)? else { return Ok(false) };
        let mut terms = terms.clone();
        let sql = "SELECT count(*) = 0 FROM showings WHERE id = ?";
        if terms.showing_id.is_some() && self.query_value(sql, [terms.showing_id])? {
            // The owner has scheduled the lost showing again, or it has taken place. An unconfirmed
            // showing is the backup's, which the lost one has replaced.
            let later_showing = title.showing.as_ref().filter(|showing| !showing.is_unconfirmed);
            terms.showing_id = later_showing.map(|showing| showing.id);
            if terms.showing_id.is_none()
                && terms.showing_end.is_none_or(|end_s| end_s > self.now_s)
            {
                return Ok(false);
            }
        }
        let showing = title.showing.filter(|showing| Some(showing.id) == terms.showing_id);
        showing
            .iter()
            .try_for_each(|showing| self.recover_seat_count(showing, terms.seat_count))?;
        // Tickets have moved to each later revision.
        let revision_id = match showing.is_some() && terms.offer.scope == Scope::Film {
            true => Some(title.revision_id),
            false => self.find_revision_id(title.id, &terms.root)?,
        };
        let order = revision_id.map(|id| self.insert_order(&terms, id, payment)).transpose()?;
        Ok(order.is_some())
    }

    /// Adds a lost pass whose films are all known. It has no consent, so it is not on sale.
    fn rebuild_pass(&self, pass_id: &str, terms: &OrderTerms) -> ApiResult<()> {
        let Some((pass_terms, title_ids)) = &terms.pass_record else { return Ok(()) };
        for id in title_ids {
            if self.find_title(*id)?.is_none() {
                return Ok(());
            }
        }
        match self.find_pass(pass_id)? {
            None => self.insert_pass(pass_id, pass_terms, title_ids),
            Some(_) => Ok(()),
        }
    }

    /// Adds a lost revision that the routers have just delivered, for its renters. It is not on sale.
    pub(crate) fn rebuild_revision(
        &self,
        title_id: TitleId,
        root: &str,
        delegated: &DelegatedTitle,
    ) -> ApiResult<()> {
        match self.find_revision_id(title_id, root)? {
            None => self.insert_revision(title_id, delegated).map(drop),
            Some(_) => Ok(()),
        }
    }
}
