//! Orders: a viewer's intent to pay, which the payment provider's events settle.
//!
//! Events may repeat and may arrive in any order. An order yields at most one rental.

use super::{Store, ViewerId, parse_column};
use crate::{
    error::{ApiError, ApiResult},
    listing::{Amount, OfferId},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Payment {
    pub(crate) order_id: String,
    pub(crate) amount: Amount,
    pub(crate) currency: String,
}

struct Order {
    viewer: ViewerId,
    offer: OfferId,
    amount: Amount,
    currency: String,
    rental_period_s: u64,
    rental_id: Option<u64>,
    is_refunded: bool,
}

impl Store<'_> {
    /// Records the offer's current terms, and returns the payment that will settle the order.
    pub(crate) fn create_order(&self, viewer: ViewerId, offer: &OfferId) -> ApiResult<Payment> {
        let title = self.get_title(offer.title_id)?;
        let price = title.get_offer(&offer.scope)?.price;
        let amount = price.ok_or_else(|| ApiError::invalid("This offer is free."))?;
        let (order_id, listing) = (hex::encode(rand::random::<[u8; 16]>()), title.listing);
        self.execute(
            "INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?, ?, ?, NULL, 0)",
            (
                &order_id,
                viewer.0,
                offer.title_id.to_string(),
                offer.scope.to_string(),
                amount.0,
                &listing.currency,
                listing.rental_period_s,
                self.now_s,
            ),
        )?;
        Ok(Payment { order_id, amount, currency: listing.currency })
    }

    fn get_order(&self, order_id: &str) -> ApiResult<Order> {
        let mut orders =
            self.query_rows("SELECT * FROM orders WHERE id = ?", [order_id], |row| {
                let (title_id, scope) =
                    (parse_column(row, "title_id")?, parse_column(row, "scope")?);
                Ok(Order {
                    viewer: ViewerId(row.get("viewer")?),
                    offer: OfferId { title_id, scope },
                    amount: Amount(row.get("amount")?),
                    currency: row.get("currency")?,
                    rental_period_s: row.get("rental_period_s")?,
                    rental_id: row.get("rental_id")?,
                    is_refunded: row.get("is_refunded")?,
                })
            })?;
        orders.pop().ok_or(ApiError::NotFound("order"))
    }

    pub(crate) fn settle_order(&self, payment: &Payment) -> ApiResult<()> {
        let order = self.get_order(&payment.order_id)?;
        // The viewer can edit the checkout URL, so the amount that was paid must be checked.
        if payment.amount != order.amount || !payment.currency.eq_ignore_ascii_case(&order.currency)
        {
            return Err(ApiError::Invalid(format!(
                "payment mismatch: expected {} {}, actual {} {}",
                order.amount, order.currency, payment.amount, payment.currency
            )));
        }
        if order.rental_id.is_some() || order.is_refunded {
            return Ok(());
        }
        let rental_id =
            self.add_rental(order.viewer, &order.offer, "payment", order.rental_period_s)?;
        let sql = "UPDATE orders SET rental_id = ? WHERE id = ?";
        self.execute(sql, (rental_id, &payment.order_id)).map(drop)
    }

    pub(crate) fn refund_order(&self, order_id: &str) -> ApiResult<()> {
        let order = self.get_order(order_id)?;
        self.execute("UPDATE orders SET is_refunded = 1 WHERE id = ?", [order_id])?;
        order
            .rental_id
            .map_or(Ok(()), |rental_id| self.revoke_rental(order.offer.title_id, rental_id))
    }
}
