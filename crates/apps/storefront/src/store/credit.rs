//! Chapters that a viewer has paid for count toward the price of the whole film.

use std::collections::BTreeMap;

use blindcast_format::TitleId;
use blindcast_listing::{Amount, Scope};

use super::{
    orders::Order, rentals::Rental, titles::StoredTitle, transaction::Store, viewers::ViewerId,
};
use crate::error::ApiResult;

/// Shorter than the retention of a free rental, whose deletion would make its credit count again.
const CREDIT_PERIOD_S: u64 = 30 * 24 * 3600;

/// Returns the least that Stripe charges. A smaller remainder is waived, since nobody could pay it.
fn get_minimum_charge(currency: &str) -> Amount {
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

impl Store<'_> {
    /// Returns false for a rental of the film that a refund or its title's unavailability has ended.
    fn has_used_credit(&self, rental: &Rental) -> ApiResult<bool> {
        let sql = "SELECT NOT is_interrupted AND NOT EXISTS (SELECT 1 FROM orders
            WHERE rental_id = ?1 AND (refunded_at IS NOT NULL OR refund_reason IS NOT NULL))
            FROM rentals WHERE id = ?1";
        Ok(rental.is_active(self.now_s) || self.query_value(sql, [rental.id])?)
    }

    /// Returns what the viewer has paid for chapters since last renting the film, each chapter once.
    pub(crate) fn sum_chapter_credit(
        &self,
        viewer: ViewerId,
        title: &StoredTitle,
    ) -> ApiResult<Amount> {
        self.sum_checkout_credit(viewer, title.id, &title.listing.currency, self.now_s)
    }

    /// Returns whether the credit that lowered the order's price has decreased since its checkout began.
    pub(super) fn has_lost_credit(&self, order: &Order) -> ApiResult<bool> {
        let Order {
            viewer, ref offer, ref payment, revision_id, created_at, chapter_credit, ..
        } = *order;
        // A payment for a film that is already rented is a duplicate instead.
        Ok(chapter_credit.0 > 0
            && self.list_covering_rentals(viewer, offer, revision_id)?.is_empty()
            && self.sum_checkout_credit(viewer, offer.title_id, &payment.currency, created_at)?
                < chapter_credit)
    }

    /// `CREDIT_PERIOD_S` counts back from `checkout_s`, so that no credit expires during a payment.
    fn sum_checkout_credit(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
        currency: &str,
        checkout_s: u64,
    ) -> ApiResult<Amount> {
        let rentals = self.list_viewer_rentals(viewer, Some(title_id))?.into_iter();
        let mut amounts = BTreeMap::<_, u64>::new();
        for rental in rentals.filter(|rental| rental.created_at + CREDIT_PERIOD_S > checkout_s) {
            if rental.scope == Scope::Film && self.has_used_credit(&rental)? {
                break;
            }
            if rental.is_revoked || !matches!(rental.scope, Scope::Chapter(_)) {
                continue;
            }
            let sql = "SELECT * FROM orders
                WHERE rental_id = ? AND currency = ? AND refund_reason IS NULL AND NOT is_test";
            for Order { payment, .. } in
                self.query_rows(sql, (rental.id, currency), Order::from_row)?
            {
                let amount = amounts.entry(rental.scope.clone()).or_default();
                *amount = (payment.amount.0 - self.sum_refunds(&payment.order_id)?.0).max(*amount);
            }
        }
        Ok(Amount(amounts.into_values().sum()))
    }

    /// Returns what `viewer` pays for an offer that is on sale, or `None` if it is free.
    pub(crate) fn get_viewer_price(
        &self,
        viewer: ViewerId,
        title: &StoredTitle,
        scope: &Scope,
    ) -> ApiResult<Option<Amount>> {
        let price = self.get_open_offer(title, scope)?.price;
        let Some(full_price) = price.filter(|_| *scope == Scope::Film) else { return Ok(price) };
        Ok(match self.sum_chapter_credit(viewer, title)? {
            Amount(0) => price,
            credit => Some(Amount(full_price.0.saturating_sub(credit.0)))
                .filter(|remainder| *remainder >= get_minimum_charge(&title.listing.currency)),
        })
    }
}
