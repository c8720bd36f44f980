//! The money of a pass (journal/passes.md).
//!
//! The provider knows one order, which earns nothing itself. It has a *share* for each film: an order
//! with the ID `ORDER-N`, which has its own rental, earnings and refunds like any other.
//!
//! Each refund of the payment is divided among the shares once, when it is first seen, so that no
//! later refund or failure changes the statement of a month that has ended.

use std::collections::BTreeMap;

use blindcast_listing::{Amount, OfferId, Scope, get_decimal_count};

use super::{
    admission::Tender,
    orders::{Order, OrderTerms, Payment, TITLE_PREFIX_LENGTH, generate_order_id},
    refunds::Refund,
    transaction::Store,
    viewers::ViewerId,
};
use crate::error::ApiResult;

/// A refund of a pass's payment that has succeeded.
pub(super) struct PassRefund {
    /// Tells it from the payment's other refunds.
    pub(super) key: String,
    pub(super) refund: Refund,
    /// The share for which it was requested.
    pub(super) share_id: Option<String>,
    /// Its event has no amount, so it returns what remains of `share_id` and nothing of other shares.
    pub(super) is_remainder: bool,
}

/// A share, its parts of the payment's refunds, and its earlier parts of those that are no longer listed.
type ShareRefunds = (Order, Vec<Refund>, Vec<Refund>);

/// Returns the ID of the order that the provider was paid for: `order_id`, unless that is a share's.
pub(crate) fn get_paid_order_id(order_id: &str) -> &str {
    order_id.split_once('-').map_or(order_id, |(parent_id, _)| parent_id)
}

fn format_share_id(order_id: &str, position: usize) -> String {
    format!("{order_id}-{}", position + 1)
}

/// Returns the smallest amount that every provider can refund.
fn get_unit(currency: &str) -> u64 {
    let provider_count = crate::stripe::get_decimal_count(currency);
    Amount::from_minor_units(1, get_decimal_count(currency).unwrap_or(2).min(provider_count)).0
}

/// Divides `amount` in proportion to `weights`, in whole units of `currency` if it has only those.
/// The parts add up to it, and each is its exact value rounded up or down.
pub(super) fn divide_amount(amount: Amount, currency: &str, weights: &[u64]) -> Vec<Amount> {
    let unit = Some(get_unit(currency)).filter(|unit| amount.0.is_multiple_of(*unit)).unwrap_or(1);
    let total_weight = u128::from(weights.iter().sum::<u64>().max(1));
    let (mut summed_weight, mut previous) = (0, 0);
    let parts = weights.iter().map(|weight| {
        summed_weight += u128::from(*weight);
        let sum = (u128::from(amount.0 / unit) * summed_weight / total_weight) as u64 * unit;
        Amount(sum - std::mem::replace(&mut previous, sum))
    });
    parts.collect()
}

/// Returns the part of `amount` for each of `remainders`. The preferred ones take all they can.
fn divide_refund(
    amount: Amount,
    currency: &str,
    remainders: &[u64],
    is_preferred: impl Fn(usize) -> bool,
) -> Vec<u64> {
    let (mut parts, mut unassigned) = (vec![0; remainders.len()], amount.0);
    for is_first_pass in [true, false] {
        let limits =
            Vec::from_iter((0..parts.len()).map(|index| {
                if is_preferred(index) == is_first_pass { remainders[index] } else { 0 }
            }));
        let sum = Amount(unassigned.min(limits.iter().sum()));
        for (index, part) in divide_amount(sum, currency, &limits).into_iter().enumerate() {
            let part = part.0.min(limits[index]);
            parts[index] += part;
            unassigned -= part;
        }
    }
    // Only an earlier refund of a fraction of a unit leaves any.
    for (part, limit) in parts.iter_mut().zip(remainders) {
        let addition = unassigned.min(limit - *part);
        (*part, unassigned) = (*part + addition, unassigned - addition);
    }
    parts
}

impl Store<'_> {
    /// Like `start_order`. The terms' offer is the proposer's film, which gets a wrong payment.
    pub(crate) fn start_pass_order(
        &self,
        viewer: ViewerId,
        pass_id: &str,
    ) -> ApiResult<(Payment, OrderTerms)> {
        let pass = self.get_pass(pass_id)?;
        self.admit_pass(viewer, &pass, Tender::Checkout)?;
        let title_ids =
            Vec::from_iter(self.list_pass_films(pass_id)?.iter().map(|film| film.title_id));
        let title = self.get_title(title_ids[0])?;
        let terms = OrderTerms {
            viewer,
            offer: OfferId { title_id: title.id, scope: Scope::Film },
            root: self.get_revision(title.revision_id)?.issuer.header.get_root().to_string(),
            rental_period_s: 0,
            showing_id: None,
            seat_count: None,
            showing_end: None,
            pass_id: Some(pass.id),
            pass_record: Some((pass.terms.clone(), title_ids)),
            credit: Default::default(),
        };
        let (amount, currency) = (pass.terms.price, pass.terms.currency);
        let payment = Payment { order_id: generate_order_id(pass_id), amount, currency };
        self.insert_pass_order(pass_id, &terms, &payment.order_id).map(|_| (payment, terms))
    }

    /// Returns false if the database lacks the pass.
    pub(super) fn insert_pass_order(
        &self,
        pass_id: &str,
        terms: &OrderTerms,
        order_id: &str,
    ) -> ApiResult<bool> {
        let Some(pass) = self.find_pass(pass_id)? else { return Ok(false) };
        let films = self.list_pass_films(pass_id)?;
        let shares = films.iter().enumerate().map(|(position, film)| {
            (format_share_id(order_id, position), Some(order_id), film.title_id, film.share)
        });
        let whole = (order_id.to_owned(), None, films[0].title_id, pass.terms.price);
        for (id, parent_id, title_id, amount) in [whole].into_iter().chain(shares) {
            let offer = OfferId { title_id, scope: Scope::Film };
            let payment = Payment { order_id: id, amount, currency: pass.terms.currency.clone() };
            let revision_id = self.get_title(title_id)?.revision_id;
            self.insert_order(&OrderTerms { offer, ..terms.clone() }, revision_id, &payment)?;
            let sql = "UPDATE orders SET pass_id = ?, parent_id = ? WHERE id = ?";
            self.execute(sql, (pass_id, parent_id, &payment.order_id))?;
        }
        Ok(true)
    }

    /// Like `revoke_lost_order`, for the ID of a pass's order or of one of its shares.
    pub(super) fn revoke_lost_shares(&self, order_id: &str) -> ApiResult<()> {
        let sql = "SELECT id FROM passes WHERE substr(id, 1, CAST(?1 AS INTEGER)) = substr(?2, 1, CAST(?1 AS INTEGER))";
        let parent_id = get_paid_order_id(order_id);
        for pass_id in
            self.query_rows(sql, (TITLE_PREFIX_LENGTH, order_id), |row| row.get::<String>(0))?
        {
            for (position, film) in self.list_pass_films(&pass_id)?.iter().enumerate() {
                let share_id = format_share_id(parent_id, position);
                if order_id == parent_id || order_id == share_id {
                    self.revoke_unrecorded_rental(film.title_id, &share_id)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn list_shares(&self, order_id: &str) -> ApiResult<Vec<Order>> {
        let sql = "SELECT * FROM orders WHERE parent_id = ? ORDER BY length(id), id";
        self.query_rows(sql, [order_id], Order::from_row)
    }

    pub(crate) fn has_due_pass_refund(&self, viewer: ViewerId, pass_id: &str) -> ApiResult<bool> {
        let sql = "SELECT count(*) > 0 FROM orders WHERE viewer = ? AND pass_id = ?
            AND refund_reason IS NOT NULL AND refunded_at IS NULL AND NOT is_test";
        self.query_value(sql, (self.resolve_viewer(viewer)?.0, pass_id))
    }

    /// Settles an unpaid order of a pass whose amount has arrived.
    pub(super) fn settle_pass_order(&self, order_id: &str) -> ApiResult<()> {
        let sql = "UPDATE orders SET paid_at = ?1 WHERE id = ?2 OR parent_id = ?2";
        self.execute(sql, (self.now_s, order_id))?;
        self.apply_pass_events(order_id)?;
        for share in self.list_shares(order_id)? {
            if share.refunded_at.is_none() && share.rental_id.is_none() {
                let id =
                    self.find_order_rental_id(share.offer.title_id, &share.payment.order_id)?;
                self.fulfill_order(&share, id)?;
            }
        }
        Ok(())
    }

    /// Returns what has not been refunded of `order_id`, if that is a share.
    pub(crate) fn find_share_remainder(&self, order_id: &str) -> ApiResult<Option<Payment>> {
        let Order { payment, parent_id: Some(_), .. } = self.get_order(order_id)? else {
            return Ok(None);
        };
        let amount = Amount(payment.amount.0 - self.sum_refunds(order_id)?.0);
        Ok(Some(Payment { amount, ..payment }))
    }

    /// Records the division of `refunds`, which are all that the payment has.
    ///
    /// With `are_events`, a refund that names no share spares those that are due. Their listed amounts
    /// may have been returned already, by events that arrive later and need not name an amount.
    fn divide_refunds(
        &self,
        order_id: &str,
        mut refunds: Vec<PassRefund>,
        are_events: bool,
    ) -> ApiResult<Vec<ShareRefunds>> {
        let mut known_keys =
            BTreeMap::from_iter(refunds.iter().map(|each| (each.key.clone(), false)));
        let mut shares = Vec::new();
        for share in self.list_shares(order_id)? {
            let sql = "SELECT refund_key, created_at, amount FROM refund_parts WHERE order_id = ?";
            let parts: Vec<(String, Refund)> =
                self.query_rows(sql, [&share.payment.order_id], |row| {
                    Ok((
                        row.get(0)?,
                        Refund { created_at: row.get(1)?, amount: Amount(row.get(2)?) },
                    ))
                })?;
            let (mut kept, mut removed) = (Vec::new(), Vec::new());
            for (key, part) in parts {
                if let Some(is_known) = known_keys.get_mut(&key) {
                    *is_known = true;
                    kept.push(part);
                } else {
                    let sql = "DELETE FROM refund_parts WHERE order_id = ? AND refund_key = ?";
                    self.execute(sql, (&share.payment.order_id, key))?;
                    removed.push(part);
                }
            }
            shares.push((share, kept, removed));
        }
        // Within a second, a refund of the rest follows those of single shares.
        refunds.sort_by_key(|each| {
            (each.refund.created_at, each.share_id.is_none(), each.key.clone())
        });
        for PassRefund { key, refund, share_id, is_remainder } in
            refunds.iter().filter(|each| !known_keys[&each.key])
        {
            let remainders = Vec::from_iter(shares.iter().map(|(share, parts, _)| {
                share.payment.amount.0 - parts.iter().map(|part| part.amount.0).sum::<u64>()
            }));
            let named_index = shares
                .iter()
                .position(|(share, ..)| Some(&share.payment.order_id) == share_id.as_ref());
            let remainder = named_index.filter(|_| *is_remainder).map(|index| remainders[index]);
            let amounts = divide_refund(
                remainder.map_or(refund.amount, Amount),
                &shares[0].0.payment.currency,
                &remainders,
                |index| match named_index {
                    Some(named_index) => index == named_index,
                    None => !are_events || shares[index].0.refund_reason.is_none(),
                },
            );
            for ((share, parts, _), amount) in
                shares.iter_mut().zip(amounts).filter(|(_, amount)| *amount > 0)
            {
                let sql = "INSERT INTO refund_parts VALUES (?, ?, ?, ?)";
                self.execute(sql, (&share.payment.order_id, key, amount, refund.created_at))?;
                parts.push(Refund { amount: Amount(amount), ..*refund });
            }
        }
        Ok(shares)
    }

    /// Like `apply_refund_events`, with the events of a pass's order and of its shares.
    pub(super) fn apply_pass_events(&self, order_id: &str) -> ApiResult<()> {
        let share_ids =
            self.list_shares(order_id)?.into_iter().map(|share| Some(share.payment.order_id));
        let (mut refunds, mut has_events) = (Vec::new(), false);
        for share_id in share_ids.chain([None]) {
            let id = share_id.as_deref().unwrap_or(order_id);
            let Some((order, matched)) = self.match_refund_events(id)? else { continue };
            has_events = true;
            let sql =
                "SELECT count(*) > 0 FROM refund_events WHERE order_id = ? AND amount IS NULL";
            let lacks_amount: bool = self.query_value(sql, [id])?;
            refunds.extend(matched.iter().enumerate().map(|(index, &refund)| PassRefund {
                // Equal refunds of one second get one suffix more each.
                key:
                    format!("{id} {} {}", refund.created_at, refund.amount.0)
                        + &"+".repeat(
                            matched[..index].iter().filter(|other| **other == refund).count(),
                        ),
                refund,
                share_id: share_id.clone(),
                is_remainder: lacks_amount && refund.amount == order.payment.amount,
            }));
        }
        if !has_events {
            return Ok(());
        }
        let mut shares = self.divide_refunds(order_id, refunds, true)?.into_iter();
        shares.try_for_each(|(share, parts, _)| self.set_event_refunds(&share, parts))
    }

    /// Like `set_stripe_refunds`, for a pass's order.
    pub(super) fn set_pass_refunds(
        &self,
        order_id: &str,
        refunds: Vec<PassRefund>,
        failed_at: u64,
        has_unsettled_refunds: bool,
        is_reinstated: bool,
    ) -> ApiResult<()> {
        for (share, parts, failed) in self.divide_refunds(order_id, refunds, false)? {
            let share_id = &share.payment.order_id;
            failed
                .into_iter()
                .try_for_each(|part| self.record_failed_refund(share_id, part, failed_at))?;
            self.set_stripe_refunds(share_id, parts, false, is_reinstated)?;
        }
        let sql = "UPDATE orders SET has_unsettled_refunds = ? WHERE id = ?";
        self.execute(sql, (has_unsettled_refunds, order_id)).map(drop)
    }
}
