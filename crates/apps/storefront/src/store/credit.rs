//! Chapters that a viewer has paid for count toward the price of the whole film (journal/passes.md).
//!
//! The film's order *transfers* their payments to its rental. Until that order is refunded or due a
//! refund, they pay for no other order and are not due a refund themselves. If their refunds leave
//! less than the credit, the order is undone. A film that they pay for wholly has an order of 0.

use std::collections::BTreeMap;

use blindcast_listing::{Amount, OfferId, Scope};

use super::{
    availability::LOSS_START_SQL,
    evidence::{RefundEvidence, RefundSubject},
    orders::Order,
    revocations::Origin,
    titles::StoredTitle,
    transaction::Store,
    viewers::ViewerId,
};
use crate::error::ApiResult;

/// Seconds after its purchase for which a chapter counts.
const CREDIT_PERIOD_S: u64 = 30 * 24 * 3600;

/// What the payments of chapters take off the price of a film's order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Credit {
    /// At most the film's price.
    pub(crate) amount: Amount,
    pub(crate) order_ids: Vec<String>,
}

impl Credit {
    /// This many IDs fit in the metadata of a Stripe session.
    pub(crate) const MAX_ORDER_COUNT: usize = 450;

    /// Returns what remains to be paid of `price`, or `None` if that is nothing or waived.
    pub(crate) fn reduce_price(&self, price: Option<Amount>, currency: &str) -> Option<Amount> {
        let remainder = Amount(price?.0 - self.amount.0);
        (self.amount.0 == 0 || remainder >= get_minimum_charge(currency)).then_some(remainder)
    }
}

/// Returns the least that Stripe charges. A smaller remainder is waived, since nobody could pay it.
pub(crate) fn get_minimum_charge(currency: &str) -> Amount {
    Amount(match currency {
        "GBP" => 300,
        "AED" | "MYR" | "PLN" | "RON" => 2000,
        "DKK" => 2500,
        "NOK" | "SEK" => 3000,
        "HKD" => 4000,
        "MXN" | "THB" => 10_000,
        "CZK" => 15_000,
        "JPY" => 50_000,
        "HUF" => 175_000,
        "BHD" | "JOD" | "KWD" | "OMR" => 200,
        _ => 500,
    })
}

/// Returns a subquery for the film's order to which a row of `orders` is transferred at the time in
/// the SQL parameter `now`. A running rental keeps it during a loss, from which the title may return.
fn format_transfer_sql(now: &str) -> String {
    format!(
        "SELECT film.id FROM credits JOIN orders AS film ON film.id = film_order_id
        JOIN rentals AS rental ON rental.id = film.rental_id
        JOIN revisions AS revision ON revision.id = rental.revision_id
        WHERE chapter_order_id = orders.id AND (film.refunded_at IS NULL AND film.refund_reason IS NULL
            OR NOT rental.is_revoked AND rental.expires_at > {now} AND NOT revision.is_denial_final)"
    )
}

/// Returns the condition that a row of `orders` is due a refund at the time in the SQL parameter `now`.
pub(super) fn format_due_refund_sql(now: &str) -> String {
    format!(
        "orders.refund_reason IS NOT NULL AND orders.refunded_at IS NULL AND orders.amount > 0
        AND (orders.refund_reason = 'failed refund' OR NOT EXISTS ({}))",
        format_transfer_sql(now)
    )
}

impl Store<'_> {
    /// Returns the price of an offer that is on sale, and the credit that `viewer` has for it. Each
    /// chapter counts once.
    pub(crate) fn get_price_and_credit(
        &self,
        viewer: ViewerId,
        title: &StoredTitle,
        scope: &Scope,
    ) -> ApiResult<(Option<Amount>, Credit)> {
        let price = self.get_open_offer(title, scope)?.price;
        let Some(full_price) = price.filter(|_| *scope == Scope::Film) else {
            return Ok((price, Credit::default()));
        };
        let mut chapters = BTreeMap::<_, (u64, String)>::new();
        for rental in self.list_viewer_rentals(viewer, Some(title.id))? {
            if rental.is_revoked
                || !matches!(rental.scope, Scope::Chapter(_))
                || rental.created_at + CREDIT_PERIOD_S <= self.now_s
            {
                continue;
            }
            let sql = format!(
                "SELECT * FROM orders WHERE rental_id = ?1 AND currency = ?2
                AND refund_reason IS NULL AND NOT is_test AND NOT EXISTS ({})",
                format_transfer_sql("?3")
            );
            let parameters = (rental.id, &title.listing.currency, self.now_s);
            for Order { payment, .. } in self.query_rows(&sql, parameters, Order::from_row)? {
                let remainder = payment.amount.0 - self.sum_refunds(&payment.order_id)?.0;
                let largest = chapters.entry(rental.scope.clone()).or_default();
                if remainder > largest.0 {
                    *largest = (remainder, payment.order_id);
                }
            }
        }
        let payments = chapters.into_values().filter(|(remainder, _)| *remainder > 0);
        let (remainders, order_ids): (Vec<_>, _) = payments.take(Credit::MAX_ORDER_COUNT).unzip();
        let amount = full_price.min(Amount(remainders.iter().sum()));
        Ok((price, Credit { amount, order_ids }))
    }

    pub(super) fn insert_credit(&self, film_order_id: &str, credit: &Credit) -> ApiResult<()> {
        credit.order_ids.iter().try_for_each(|chapter_order_id| {
            let sql = "INSERT INTO credits VALUES (?, ?)";
            self.execute(sql, (film_order_id, chapter_order_id)).map(drop)
        })
    }

    /// Returns the ID and the payment intent of each other unrefunded order of the same Stripe mode that
    /// credits one of the same chapters as `film_order_id`.
    pub(crate) fn list_competing_orders(
        &self,
        film_order_id: &str,
    ) -> ApiResult<Vec<(String, String)>> {
        let sql = "SELECT DISTINCT orders.id, payment_intent FROM credits AS own
            JOIN credits AS other ON other.chapter_order_id = own.chapter_order_id
            JOIN orders ON orders.id = other.film_order_id
            WHERE own.film_order_id = ?1 AND orders.id != ?1 AND payment_intent IS NOT NULL
            AND refunded_at IS NULL AND is_test = (SELECT is_test FROM orders WHERE id = ?1)";
        self.query_rows(sql, [film_order_id], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// Returns whether the chapters' payments still add up to the credit of the order `film`. One that a
    /// restore has lost is presumed to: recording its refunds repeats the check.
    pub(super) fn is_credit_covered(&self, film: &Order) -> ApiResult<bool> {
        if film.chapter_credit.0 == 0 {
            return Ok(true);
        }
        // The storefront revokes a rental before it requests its refund.
        let sql = format!(
            "SELECT chapter_order_id, orders.amount, EXISTS ({} AND film.id != ?1)
                OR orders.refund_reason IS NOT NULL AND coalesce(rentals.is_revoked, FALSE)
            FROM credits LEFT JOIN orders ON orders.id = chapter_order_id
            LEFT JOIN rentals ON rentals.id = orders.rental_id WHERE film_order_id = ?1",
            format_transfer_sql("?2")
        );
        let remainders = self.query_rows(&sql, (&film.payment.order_id, self.now_s), |row| {
            let Some(amount) = row.get::<Option<u64>>(1)? else { return Ok(film.chapter_credit.0) };
            let is_spent: bool = row.get(2)?;
            Ok(if is_spent { 0 } else { amount - self.sum_refunds(&row.get::<String>(0)?)?.0 })
        })?;
        Ok(remainders.iter().sum::<u64>() >= film.chapter_credit.0)
    }

    /// Stops the link of a film that the refunded `chapter` may have paid for wholly, in a rental that a
    /// restore has lost. Nothing else names that rental.
    pub(super) fn revoke_lost_credit(&self, chapter: &Order) -> ApiResult<()> {
        let sql = "SELECT count(*) > 0 FROM lost_intervals WHERE latest_rental_id >= ? OR ?";
        if !matches!(chapter.offer.scope, Scope::Chapter(_))
            || !self.query_value(sql, (chapter.rental_id, chapter.replayed_at.is_some()))?
        {
            return Ok(());
        }
        let film = OfferId { title_id: chapter.offer.title_id, scope: Scope::Film };
        let origin = Origin::FreeOffer(self.resolve_viewer(chapter.viewer)?, &film);
        self.queue_revocation(film.title_id, self.find_unused_rental_id(film.title_id, origin)?)
    }

    /// Ends each rental with time left whose credit the refunds of `chapter_order_id` have left uncovered, with
    /// its own payment due a refund.
    pub(super) fn end_uncovered_rentals(&self, chapter_order_id: &str) -> ApiResult<()> {
        let sql = &format!(
            "SELECT orders.* FROM credits JOIN orders ON orders.id = film_order_id
            JOIN rentals ON rentals.id = rental_id
            WHERE chapter_order_id = ?1 AND NOT is_revoked AND expires_at > coalesce(({LOSS_START_SQL}), ?2)"
        );
        for film in self.query_rows(sql, (chapter_order_id, self.now_s), Order::from_row)? {
            if let (Some(rental_id), false) = (film.rental_id, self.is_credit_covered(&film)?) {
                self.decide_refund(
                    RefundSubject::Rentals(&[rental_id]),
                    RefundEvidence::RefundedCredit,
                )?;
                self.revoke_rental(film.offer.title_id, rental_id)?;
            }
        }
        Ok(())
    }
}
