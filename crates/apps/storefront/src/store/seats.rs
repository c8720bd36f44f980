//! The seats of a showing with a limit. Each is a row, so none is sold twice, and concurrent
//! purchases of different seats do not conflict.

use std::{collections::BTreeMap, net::IpAddr};

use blindcast_format::TitleId;
use blindcast_listing::{MAX_SEAT_COUNT, OfferId, Scope};

use super::{
    showings::Showing, titles::StoredTitle, transaction::Store, values::parse_column,
    viewers::ViewerId,
};
use crate::error::{ApiError, ApiResult, Conflict};

pub(super) const HOLD_DURATION_S: u64 = 30 * 60;

/// Further checkouts from an address hold no seat, and get one at their payment if any is left.
pub(super) const MAX_HOLD_COUNT_PER_ADDRESS: u64 = 10;

/// One address gets this fraction of the seats for free, or as many as it may hold. A mobile carrier's
/// viewers share addresses, so the limit grows with the showing.
const FREE_SEAT_DIVISOR: u64 = 10;

/// The `free_at` of a sold seat.
const NEVER_S: u64 = 1 << 62;

const FREE_SEAT_SQL: &str =
    "UPDATE seats SET free_at = 0, order_id = NULL, address = NULL, rental_id = NULL";

/// A seat that a new ticket can take, or `None` if the showing has no limit.
pub(super) type Seat = Option<(u64, u32)>;

impl Store<'_> {
    /// Keeps the sold and the held seats.
    pub(super) fn set_seat_count(&self, showing: &Showing, count: Option<u32>) -> ApiResult<()> {
        self.execute("UPDATE showings SET seat_count = ? WHERE id = ?", (count, showing.id))?;
        let Some(count) = count else {
            return self.execute("DELETE FROM seats WHERE showing_id = ?", [showing.id]).map(drop);
        };
        if showing.seat_count.is_none() {
            let sql = "INSERT INTO seats (showing_id, number, free_at, rental_id)
                SELECT showing_id, row_number() OVER (ORDER BY id), ?, id FROM rentals
                WHERE title_id = ? AND showing_id = ? AND scope = 'film' AND NOT is_revoked";
            self.execute(sql, (NEVER_S, showing.title_id.to_string(), showing.id))?;
        }
        self.execute(
            "DELETE FROM seats WHERE showing_id = ? AND free_at <= ?",
            (showing.id, self.now_s),
        )?;
        let taken_count: u32 =
            self.query_value("SELECT count(*) FROM seats WHERE showing_id = ?", [showing.id])?;
        let min_count = taken_count.max(1);
        if !(min_count..=MAX_SEAT_COUNT).contains(&count) {
            return Err(ApiError::Invalid(format!(
                "invalid number of seats {count}: expected {min_count} to {MAX_SEAT_COUNT}, with {taken_count} sold or held"
            )));
        }
        let sql = "WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < ?2)
            INSERT INTO seats (showing_id, number) SELECT ?1, number FROM numbers
            WHERE NOT EXISTS (SELECT 1 FROM seats WHERE showing_id = ?1 AND seats.number = numbers.number) LIMIT ?3";
        self.execute(sql, (showing.id, count, count - taken_count)).map(drop)
    }

    /// Returns the showing's seat that `order_id` holds or has held, or else a random free one.
    fn find_seat(&self, showing: &Showing, order_id: Option<&str>) -> ApiResult<Seat> {
        let Some(count) = showing.seat_count else { return Ok(None) };
        let find_number =
            |sql: &str, parameters| self.query_rows(sql, parameters, |row| row.get(0));
        let sql = "SELECT number FROM seats WHERE order_id = ? AND showing_id + 0 = ?";
        let mut numbers = match order_id {
            Some(order_id) => self.query_rows(sql, (order_id, showing.id), |row| row.get(0))?,
            None => Vec::new(),
        };
        if numbers.is_empty() {
            let sql = "SELECT number FROM seats INDEXED BY seats_by_time
                WHERE showing_id = ? AND free_at = 0 AND number > ? ORDER BY free_at, number LIMIT 1";
            numbers = find_number(sql, (showing.id, rand::random_range(0..u64::from(count))))?;
        }
        if numbers.is_empty() {
            let sql = "SELECT number FROM seats INDEXED BY seats_by_time
                WHERE showing_id = ? AND free_at <= ? ORDER BY free_at, number LIMIT 1";
            numbers = find_number(sql, (showing.id, self.now_s))?;
        }
        Ok(Some((showing.id, numbers.pop().ok_or(Conflict::SoldOut)?)))
    }

    /// Only the film takes a seat, and only while the title has a showing.
    pub(super) fn find_offer_seat(
        &self,
        title: &StoredTitle,
        scope: &Scope,
        order_id: Option<&str>,
    ) -> ApiResult<Seat> {
        let showing = title.showing.as_ref().filter(|_| *scope == Scope::Film);
        showing.map_or(Ok(None), |showing| self.find_seat(showing, order_id))
    }

    /// Marks the unconfirmed showings whose lost tickets Stripe can return.
    pub(super) fn start_seat_recovery(&self) -> ApiResult<()> {
        let sql = "UPDATE showings SET recovery_id = restoration_id FROM clock WHERE seat_count IS NOT NULL
            AND (is_unconfirmed OR recovery_id IS NOT NULL) AND reconciled_at IS NOT NULL";
        self.execute(sql, ()).map(drop)
    }

    /// Returns the `recovery_id` of each title whose seats wait for lost tickets.
    pub(crate) fn list_seat_recoveries(&self) -> ApiResult<BTreeMap<TitleId, u64>> {
        let sql = "SELECT title_id, recovery_id FROM showings WHERE recovery_id IS NOT NULL";
        let rows =
            self.query_rows(sql, (), |row| Ok((parse_column(row, "title_id")?, row.get(1)?)));
        rows.map(BTreeMap::from_iter)
    }

    /// Does nothing to a recovery that a later restore has started.
    pub(crate) fn end_seat_recoveries(&self, ids: &BTreeMap<TitleId, u64>) -> ApiResult<()> {
        let sql = "UPDATE showings SET recovery_id = NULL WHERE title_id = ? AND recovery_id = ?";
        ids.iter()
            .try_for_each(|(title_id, id)| self.execute(sql, (title_id.to_string(), *id)).map(drop))
    }

    /// Raises the limit of a recovering showing to `seat_count`, which a lost checkout has seen.
    pub(super) fn recover_seat_count(
        &self,
        showing: &Showing,
        seat_count: Option<u32>,
    ) -> ApiResult<()> {
        let is_raised = seat_count.unwrap_or(u32::MAX) > showing.seat_count.unwrap_or(u32::MAX);
        match is_raised && showing.recovery_id.is_some() {
            true => self.set_seat_count(showing, seat_count),
            false => Ok(()),
        }
    }

    /// Refuses a new buyer while a seat that seems free may be that of a lost ticket.
    pub(crate) fn check_seat_recovery(&self, title: &StoredTitle) -> ApiResult<()> {
        let Some(showing) = &title.showing else { return Ok(()) };
        let is_recovering = showing.recovery_id.is_some()
            || showing.seat_count.is_some() && self.has_held_payment_to_retry(title.id)?;
        if is_recovering { Err(ApiError::Busy) } else { Ok(()) }
    }

    pub(crate) fn is_sold_out(&self, showing: &Showing) -> ApiResult<bool> {
        match self.find_seat(showing, None) {
            Err(ApiError::Conflict(Conflict::SoldOut)) => Ok(true),
            result => result.map(|_| false),
        }
    }

    fn hash_network(&self, context: &str, showing_id: u64, address: IpAddr) -> blake3::Hash {
        let network = match address.to_canonical() {
            IpAddr::V4(address) => address.octets().to_vec(),
            // One household has a whole /64.
            IpAddr::V6(address) => address.octets()[..8].to_vec(),
        };
        self.compute_mac(context, &[&showing_id.to_le_bytes(), &network[..]].concat())
    }

    /// Counts the seat of a free ticket that `viewer` has just claimed toward `address`, and fails if
    /// that has too many. Such a ticket costs nothing, and anyone can be any number of viewers.
    pub(crate) fn count_free_seat(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        address: IpAddr,
    ) -> ApiResult<()> {
        let title = self.get_title(offer.title_id)?;
        let is_free =
            title.listing.find_offer(&offer.scope).is_some_and(|offer| offer.price.is_none());
        let Some(Showing { id, seat_count: Some(count), .. }) = title.showing.filter(|_| is_free)
        else {
            return Ok(());
        };
        let hash = self.hash_network("blindcast v1 free seat address", id, address);
        let sql = "UPDATE seats SET address = ?1 WHERE address IS NULL AND rental_id IN
            (SELECT id FROM rentals WHERE viewer = ?2 AND showing_id + 0 = ?3 AND source = 'free')";
        if self.execute(sql, (hash.as_bytes(), self.resolve_viewer(viewer)?.0, id))? == 0 {
            return Ok(());
        }
        let max_count = MAX_HOLD_COUNT_PER_ADDRESS.max(u64::from(count) / FREE_SEAT_DIVISOR);
        let sql = "SELECT count(*) FROM seats WHERE address = ?";
        match self.query_value::<u64>(sql, [hash.as_bytes()])? > max_count {
            true => Err(Conflict::TooManySeats.into()),
            false => Ok(()),
        }
    }

    /// Keeps `seat` for an order, unless its address holds too many.
    pub(super) fn hold_seat(&self, seat: Seat, order_id: &str, address: IpAddr) -> ApiResult<()> {
        let Some((showing_id, number)) = seat else { return Ok(()) };
        let hash = self.hash_network("blindcast v1 seat address", showing_id, address);
        let sql = "SELECT count(*) FROM seats WHERE address = ? AND free_at > ?";
        if self.query_value::<u64>(sql, (hash.as_bytes(), self.now_s))?
            >= MAX_HOLD_COUNT_PER_ADDRESS
        {
            return Ok(());
        }
        let sql = "UPDATE seats SET free_at = ?, order_id = ?, address = ? WHERE showing_id = ? AND number = ?";
        self.send_write(
            sql,
            (self.now_s + HOLD_DURATION_S, order_id, hash.as_bytes(), showing_id, number),
        )
    }

    /// Keeps a seat, if one is left, until the ticket that a restore has lost is claimed again.
    pub(super) fn hold_lost_seat(&self, title: &StoredTitle, key: &str) -> ApiResult<()> {
        let (showing_id, number) = match self.find_offer_seat(title, &Scope::Film, Some(key)) {
            Ok(Some(seat)) => seat,
            Ok(None) | Err(ApiError::Conflict(Conflict::SoldOut)) => return Ok(()),
            Err(error) => return Err(error),
        };
        let sql = "UPDATE seats SET free_at = ?, order_id = ?, address = NULL WHERE showing_id = ? AND number = ?";
        self.execute(sql, (NEVER_S, key, showing_id, number)).map(drop)
    }

    pub(super) fn sell_seat(&self, seat: Seat, rental_id: u64) -> ApiResult<()> {
        let Some((showing_id, number)) = seat else { return Ok(()) };
        let sql = "UPDATE seats SET free_at = ?, order_id = NULL, address = NULL, rental_id = ?
            WHERE showing_id = ? AND number = ?";
        self.send_write(sql, (NEVER_S, rental_id, showing_id, number))
    }

    pub(super) fn release_hold(&self, order_id: &str) -> ApiResult<()> {
        self.execute(&format!("{FREE_SEAT_SQL} WHERE order_id = ?"), [order_id]).map(drop)
    }

    pub(super) fn release_seat(&self, rental_id: u64) -> ApiResult<()> {
        self.execute(&format!("{FREE_SEAT_SQL} WHERE rental_id = ?"), [rental_id]).map(drop)
    }
}
