//! The set of revoked `RentalId`s, of which the database and the routers each have a copy.
//!
//! The set only grows, so each check merges the copies, and a restore of either loses no revocation.

use std::collections::BTreeSet;

use blindcast_format::{RentalId, TitleId};
use blindcast_listing::OfferId;

use super::{
    evidence::{RefundEvidence, RefundSubject},
    orders::Order,
    rentals::Rental,
    transaction::Store,
    values::parse_column,
    viewers::ViewerId,
};
use crate::error::{ApiError, ApiResult};

/// Returns the ID that is revoked together with `id` if the rental ends with a refund or a voucher
/// due, so that a merge never ends it without that. The function is its own inverse.
pub(super) fn get_refund_marker(id: RentalId) -> RentalId {
    RentalId(id.0.map(|byte| !byte))
}

/// Returns the ID that is revoked if the refund that ended the rental `id` was another payment's, so
/// that a merge starts the order's next rental too. The function is its own inverse.
fn get_replacement_marker(id: RentalId) -> RentalId {
    RentalId(id.0.map(|byte| byte ^ 0x55))
}

/// Returns the ID that is revoked before `id` if a provider's refund event ends the rental. Such a
/// refund can turn out to be another payment's, unlike an owner's revocation.
pub(super) fn get_event_marker(id: RentalId) -> RentalId {
    RentalId(id.0.map(|byte| byte.wrapping_add(1)))
}

/// The inverse of [`get_event_marker`].
fn strip_event_marker(marker: RentalId) -> RentalId {
    RentalId(marker.0.map(|byte| byte.wrapping_sub(1)))
}

/// Returns a marker whose first half finds it in the set.
pub(super) fn join_halves(first: u64, second: u64) -> RentalId {
    RentalId((u128::from(first) << 64 | u128::from(second)).to_be_bytes())
}

/// The inverse of [`join_halves`].
pub(super) fn split_halves(id: RentalId) -> (u64, u64) {
    let number = u128::from_be_bytes(id.0);
    ((number >> 64) as u64, number as u64)
}

/// What a rental's ID is derived from. If a restore loses the rental, its repetition has the same
/// ID, so a revocation stops the links of both.
#[derive(Clone, Copy)]
pub(super) enum Origin<'a> {
    Order(&'a str),
    /// The hash of the code.
    Voucher(&'a [u8; 32]),
    FreeOffer(ViewerId, &'a OfferId),
}

impl Store<'_> {
    pub(super) fn derive_public_id(&self, context: &str, message: &[u8]) -> RentalId {
        let mac = self.compute_mac(context, message);
        RentalId(*mac.as_bytes().first_chunk().expect("a MAC is longer than a rental ID"))
    }

    /// `index` counts the earlier rentals of `origin`.
    pub(super) fn derive_rental_id(&self, origin: Origin, index: u64) -> RentalId {
        let (context, name) = match origin {
            Origin::Order(id) => ("blindcast v1 rental ID of an order", id.into()),
            Origin::Voucher(hash) => ("blindcast v1 rental ID of a voucher", hash.into()),
            Origin::FreeOffer(viewer, offer) => (
                "blindcast v1 rental ID of a free offer",
                [&viewer.0, offer.to_string().as_bytes()].concat(),
            ),
        };
        self.derive_public_id(context, &[&index.to_le_bytes(), &name[..]].concat())
    }

    /// Returns the first ID of `origin` that is neither revoked nor that of a rental.
    pub(super) fn find_unused_rental_id(
        &self,
        title_id: TitleId,
        origin: Origin,
    ) -> ApiResult<RentalId> {
        let mut index = 0;
        loop {
            let id = self.derive_rental_id(origin, index);
            if !self.is_id_revoked(title_id, id)? && self.find_rental_id(title_id, id)?.is_none() {
                return Ok(id);
            }
            index += 1;
        }
    }

    /// Returns the ID of the order's latest rental: its first that has not been replaced.
    pub(super) fn find_order_rental_id(
        &self,
        title_id: TitleId,
        order_id: &str,
    ) -> ApiResult<RentalId> {
        let mut index = 0;
        loop {
            let id = self.derive_rental_id(Origin::Order(order_id), index);
            if !self.list_revoked_variants(title_id, id)?.contains(&get_replacement_marker(id)) {
                return Ok(id);
            }
            index += 1;
        }
    }

    /// Starts the next rental of an order whose refund has turned out to be another payment's.
    pub(super) fn replace_order_rental(&self, order: &Order) -> ApiResult<()> {
        let (title_id, order_id) = (order.offer.title_id, &order.payment.order_id);
        let unused_id = self.find_unused_rental_id(title_id, Origin::Order(order_id))?;
        for index in 0.. {
            match self.derive_rental_id(Origin::Order(order_id), index) {
                id if id == unused_id => break,
                id => self.queue_revocation(title_id, get_replacement_marker(id))?,
            }
        }
        self.fulfill_order(order, self.find_order_rental_id(title_id, order_id)?)
    }

    /// Names the rentals of an earlier release. Each gets the same ID in every backup that has it.
    pub(super) fn assign_public_ids(&self) -> ApiResult<()> {
        let sql = "SELECT rentals.id, record_tag, orders.id FROM rentals
            LEFT JOIN orders ON rental_id = rentals.id WHERE public_id IS NULL";
        let rows: Vec<(u64, u64, Option<String>)> =
            self.query_rows(sql, (), |row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)))?;
        for (id, tag, order_id) in rows {
            let public_id = match order_id {
                Some(order_id) => self.derive_rental_id(Origin::Order(&order_id), 0),
                None => self.derive_public_id(
                    "blindcast v1 rental ID of a migrated row",
                    [id, tag].map(u64::to_le_bytes).as_flattened(),
                ),
            };
            let sql = "UPDATE rentals SET public_id = ? WHERE id = ?";
            self.execute(sql, (public_id.to_string(), id))?;
        }
        Ok(())
    }

    pub(super) fn find_rental_id(
        &self,
        title_id: TitleId,
        public_id: RentalId,
    ) -> ApiResult<Option<u64>> {
        let sql = "SELECT id FROM rentals WHERE public_id = ? AND title_id || '' = ?";
        let parameters = (public_id.to_string(), title_id.to_string());
        Ok(self.query_rows(sql, parameters, |row| row.get(0))?.pop())
    }

    pub(super) fn is_id_revoked(&self, title_id: TitleId, id: RentalId) -> ApiResult<bool> {
        let sql = "SELECT 1 FROM revocations WHERE title_id = ? AND public_id = ?";
        Ok(!self.query_rows(sql, (title_id.to_string(), id.to_string()), |_| Ok(()))?.is_empty())
    }

    /// Returns the second half of each ID in the set that has the first half `first`.
    pub(super) fn list_second_halves(&self, title_id: TitleId, first: u64) -> ApiResult<Vec<u64>> {
        let sql =
            "SELECT public_id FROM revocations WHERE title_id = ? AND public_id BETWEEN ? AND ?";
        let [start, end] = [0, u64::MAX].map(|second| join_halves(first, second).to_string());
        self.query_rows(sql, (title_id.to_string(), start, end), |row| {
            Ok(split_halves(parse_column(row, "public_id")?).1)
        })
    }

    /// Does nothing if the set has `id`.
    pub(super) fn queue_revocation(&self, title_id: TitleId, id: RentalId) -> ApiResult<()> {
        let sql = "INSERT INTO revocations VALUES (?, ?, FALSE) ON CONFLICT DO NOTHING";
        self.execute(sql, (title_id.to_string(), id.to_string())).map(drop)
    }

    pub(super) fn queue_refund_marker(&self, title_id: TitleId, id: RentalId) -> ApiResult<()> {
        self.queue_revocation(title_id, get_refund_marker(id))
    }

    /// Queues the revocations and the refund markers of many rentals, in few statements.
    pub(super) fn queue_refunded_rentals(
        &self,
        title_id: TitleId,
        ids: &[RentalId],
    ) -> ApiResult<()> {
        ids.chunks(256).try_for_each(|ids| {
            let rows = vec!["(?1, ?, FALSE)"; 2 * ids.len()].join(", ");
            let ids =
                ids.iter().flat_map(|id| [get_refund_marker(*id), *id]).map(|id| id.to_string());
            let sql = format!("INSERT INTO revocations VALUES {rows} ON CONFLICT DO NOTHING");
            self.execute(&sql, Vec::from_iter([title_id.to_string()].into_iter().chain(ids)))
                .map(drop)
        })
    }

    pub(super) fn queue_event_marker(&self, title_id: TitleId, id: RentalId) -> ApiResult<()> {
        self.queue_revocation(title_id, get_event_marker(id))
    }

    /// Returns whether the rental's payment stands, and a refund is assigned to another payment of its order.
    fn is_refund_reassigned(&self, rental_id: u64) -> ApiResult<bool> {
        let sql = "SELECT 1 FROM orders JOIN orders AS wrong ON wrong.intended_order_id = orders.id
            JOIN refunds ON order_id = wrong.id
            WHERE orders.rental_id = ? AND orders.refunded_at IS NULL";
        Ok(!self.query_rows(sql, [rental_id], |_| Ok(()))?.is_empty())
    }

    /// Queues the revocation of the rental that an order may have had before a restore.
    pub(crate) fn revoke_unrecorded_rental(
        &self,
        title_id: TitleId,
        order_id: &str,
    ) -> ApiResult<()> {
        self.queue_revocation(title_id, self.find_order_rental_id(title_id, order_id)?)
    }

    pub(crate) fn set_revocation_state(
        &self,
        title_id: TitleId,
        id: RentalId,
        is_confirmed: bool,
    ) -> ApiResult<()> {
        let sql = "INSERT INTO revocations VALUES (?1, ?2, ?3)
            ON CONFLICT (title_id, public_id) DO UPDATE SET is_confirmed = ?3";
        self.execute(sql, (title_id.to_string(), id.to_string(), is_confirmed)).map(drop)
    }

    /// Ends a rental and queues its revocation, unless it has been revoked. Returns its public ID.
    pub(crate) fn revoke_rental(&self, title_id: TitleId, rental_id: u64) -> ApiResult<RentalId> {
        let parameters = (rental_id.min(i64::MAX as u64), title_id.to_string());
        let sql = "SELECT * FROM rentals WHERE id = ? AND title_id = ?";
        let mut rows = self.query_rows(sql, parameters, |row| {
            Ok((ViewerId(row.get("viewer")?), Rental::from_row(row)?, row.get("is_interrupted")?))
        })?;
        let (viewer, rental, is_interrupted) = rows.pop().ok_or(ApiError::NotFound("rental"))?;
        if rental.is_revoked {
            return Ok(rental.public_id);
        }
        if rental.is_active(self.now_s) {
            self.shorten_extensions(viewer, &rental)?;
        }
        let sql = "UPDATE rentals SET is_revoked = TRUE, loss_sequence = ? WHERE id = ?";
        self.execute(sql, (self.advance_loss_sequence()?, rental.id))?;
        self.release_seat(rental.id)?;
        if is_interrupted {
            self.queue_refund_marker(title_id, rental.public_id)?;
        }
        self.queue_revocation(title_id, rental.public_id).map(|()| rental.public_id)
    }

    /// Like `revoke_rental`, but also queues the revocation if the routers have confirmed it before.
    pub(crate) fn repeat_revocation(&self, title_id: TitleId, rental_id: u64) -> ApiResult<()> {
        self.set_revocation_state(title_id, self.revoke_rental(title_id, rental_id)?, false)
    }

    /// Returns those of `id` and its markers that the set has.
    fn list_revoked_variants(&self, title_id: TitleId, id: RentalId) -> ApiResult<Vec<RentalId>> {
        let sql =
            "SELECT public_id FROM revocations WHERE title_id = ? AND public_id IN (?, ?, ?, ?)";
        let ids = [id, get_refund_marker(id), get_event_marker(id), get_replacement_marker(id)];
        let parameters = [title_id.to_string()].into_iter().chain(ids.map(|id| id.to_string()));
        self.query_rows(sql, Vec::from_iter(parameters), |row| parse_column(row, "public_id"))
    }

    /// Ends the rental `public_id`, if the database has it and the set has it or one of its markers.
    pub(super) fn apply_revocation(&self, title_id: TitleId, public_id: RentalId) -> ApiResult<()> {
        let revoked_ids = self.list_revoked_variants(title_id, public_id)?;
        if revoked_ids.is_empty() {
            return Ok(());
        }
        let Some(rental_id) = self.find_rental_id(title_id, public_id)? else { return Ok(()) };
        let is_refund_due = revoked_ids.contains(&get_refund_marker(public_id));
        let has_refund_event = revoked_ids.contains(&get_event_marker(public_id));
        // A restore may have lost the replacement marker before the routers had it.
        if has_refund_event && self.is_refund_reassigned(rental_id)? {
            self.queue_revocation(title_id, get_replacement_marker(public_id))?;
        }
        let is_replaced = self.is_id_revoked(title_id, get_replacement_marker(public_id))?;
        // A rental that is revoked without a marker has lost nothing since, whatever a restore assumed.
        let sql = "SELECT is_revoked FROM rentals WHERE id = ?";
        let is_revoked: bool = self.query_value(sql, [rental_id])?;
        if is_refund_due {
            self.decide_refund(
                RefundSubject::Rentals(&[rental_id]),
                RefundEvidence::RecordedDecision,
            )?;
        } else if !is_revoked {
            self.withdraw_refunds(&[rental_id])?;
        }
        self.revoke_rental(title_id, rental_id)?;
        if !is_replaced {
            return Ok(());
        }
        let sql = "SELECT * FROM orders
            WHERE rental_id = ? AND refunded_at IS NULL AND refund_reason IS NULL";
        self.query_rows(sql, [rental_id], Order::from_row)?.iter().try_for_each(|order| {
            self.fulfill_order(order, self.find_order_rental_id(title_id, &order.payment.order_id)?)
        })
    }

    /// Ends the rentals that only the routers know to be revoked. `router_ids` may be outdated.
    /// Returns the confirmed IDs that it lacks.
    pub(crate) fn add_revocations(
        &self,
        title_id: TitleId,
        router_ids: &BTreeSet<RentalId>,
    ) -> ApiResult<BTreeSet<RentalId>> {
        let sql = "SELECT public_id FROM revocations WHERE title_id = ? AND is_confirmed";
        let confirmed_ids =
            self.query_rows(sql, [title_id.to_string()], |row| parse_column(row, "public_id"))?;
        let confirmed_ids = BTreeSet::from_iter(confirmed_ids);
        let new_ids = Vec::from_iter(router_ids.difference(&confirmed_ids).copied());
        for &id in &new_ids {
            self.set_revocation_state(title_id, id, true)?;
        }
        for &id in &new_ids {
            for id in
                [id, get_refund_marker(id), get_replacement_marker(id), strip_event_marker(id)]
            {
                self.apply_revocation(title_id, id)?;
            }
        }
        self.apply_showing_markers(title_id, &new_ids)?;
        self.apply_sale_markers(title_id, &new_ids)?;
        self.apply_address_markers(title_id, &new_ids)?;
        if !new_ids.is_empty() {
            self.apply_co_producer_markers(title_id, router_ids)?;
        }
        Ok(&confirmed_ids - router_ids)
    }

    /// Like `add_revocations`, but `router_ids` is current, so the revocations that it lacks are
    /// queued. Writes nothing if both copies are equal.
    pub(crate) fn merge_revocations(
        &self,
        title_id: TitleId,
        router_ids: &BTreeSet<RentalId>,
    ) -> ApiResult<()> {
        let missing_ids = self.add_revocations(title_id, router_ids)?;
        missing_ids.into_iter().try_for_each(|id| self.set_revocation_state(title_id, id, false))
    }

    /// Returns the IDs that revoke `id`, in the order in which the routers must confirm them. Its
    /// markers come first, because each implies the revocation.
    pub(crate) fn list_revocation_steps(
        &self,
        title_id: TitleId,
        id: RentalId,
    ) -> ApiResult<Vec<RentalId>> {
        let marker = get_refund_marker(id);
        let has_marker =
            self.find_rental_id(title_id, id)?.is_some() && self.is_id_revoked(title_id, marker)?;
        let event_marker = get_event_marker(id);
        let has_event_marker = self.is_id_revoked(title_id, event_marker)?;
        let steps =
            [has_marker.then_some(marker), has_event_marker.then_some(event_marker), Some(id)];
        Ok(steps.into_iter().flatten().collect())
    }

    /// Returns the unconfirmed revocations of one rental or of all. Those of a title that is deleted
    /// or not delegated wait for its return, because the routers refuse them.
    pub(crate) fn list_pending_revocations(
        &self,
        rental_id: Option<u64>,
    ) -> ApiResult<Vec<(TitleId, RentalId)>> {
        let sql = "SELECT pending.title_id, public_id
            FROM revocations AS pending INDEXED BY unconfirmed_revocations
            CROSS JOIN titles JOIN revisions ON revisions.id = revision_id
            WHERE titles.id = pending.title_id AND NOT is_confirmed AND NOT is_denial_final
            AND (?1 IS NULL OR public_id = (SELECT public_id FROM rentals WHERE id = ?1))
            ORDER BY pending.title_id, public_id";
        self.query_rows(sql, [rental_id], |row| {
            Ok((parse_column(row, "title_id")?, parse_column(row, "public_id")?))
        })
    }
}
