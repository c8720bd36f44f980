//! Scheduled premieres. A ticket is a rental that starts with its showing.
//!
//! While a title has a showing that has not started, it has no other rentals, and no link is issued.

use blindcast_format::{RentalId, TitleId};
use blindcast_keys::ReleaseKey;
use blindcast_listing::{Offer, Scope, ShowingChange};

use super::{
    availability::format_owed_time_sql,
    evidence::{RefundEvidence, RefundSubject},
    titles::StoredTitle,
    transaction::Store,
    values::{Row, parse_column},
};
use crate::{
    clock::format_time,
    error::{ApiError, ApiResult, Conflict},
    revision::RevisionId,
};

/// Seconds before its start in which a showing cannot move, so that an instance which has read it
/// then can release its key without the database.
pub(super) const FINAL_PERIOD_S: u64 = 10;

const MAX_LEAD_S: u64 = 10 * 366 * 24 * 3600;

#[derive(Clone)]
pub(crate) struct Showing {
    pub(crate) id: u64,
    pub(crate) title_id: TitleId,
    pub(crate) starts_at: u64,
    pub(crate) duration_s: u64,
    pub(crate) time_zone: String,
    pub(crate) seat_count: Option<u32>,
    pub(crate) release_key: ReleaseKey,
    pub(crate) move_count: u64,
    /// A restore may have lost its move or cancellation, so it neither starts nor ends until the
    /// routers have answered.
    pub(crate) is_unconfirmed: bool,
    /// Names a restore whose lost tickets have not returned, so that free seats may be theirs.
    pub(crate) recovery_id: Option<u64>,
}

impl Showing {
    fn from_row(row: &Row) -> ApiResult<Self> {
        Ok(Self {
            id: row.get("id")?,
            title_id: parse_column(row, "title_id")?,
            starts_at: row.get("starts_at")?,
            duration_s: row.get("duration_s")?,
            time_zone: row.get("time_zone")?,
            seat_count: row.get("seat_count")?,
            release_key: ReleaseKey::from_bytes(row.get("release_key")?),
            move_count: row.get("move_count")?,
            is_unconfirmed: row.get("is_unconfirmed")?,
            recovery_id: row.get("recovery_id")?,
        })
    }

    pub(crate) fn has_started(&self, now_s: u64) -> bool {
        !self.is_unconfirmed && self.starts_at <= now_s
    }

    pub(crate) fn is_final(&self, now_s: u64) -> bool {
        self.has_started(now_s + FINAL_PERIOD_S)
    }
}

/// The pages resolve the name, so the storefront needs no database of time zones.
fn check_time_zone(name: &str) -> ApiResult<()> {
    let is_valid = (1..=64).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/_+-".contains(&byte));
    (is_valid.then_some(())).ok_or_else(|| {
        ApiError::Invalid(format!("invalid time zone {name:?}: expected one such as Europe/Paris"))
    })
}

impl Store<'_> {
    /// Returns the title's showing that is ahead or running.
    pub(crate) fn find_showing(&self, title_id: TitleId) -> ApiResult<Option<Showing>> {
        let mut showings = self.list_showings(title_id)?.into_iter();
        Ok(showings.rfind(|showing| {
            showing.is_unconfirmed || showing.starts_at + showing.duration_s > self.now_s
        }))
    }

    /// Returns the result of `find_showing` for all titles.
    pub(crate) fn list_current_showings(&self) -> ApiResult<Vec<Showing>> {
        let sql = "SELECT * FROM showings
            WHERE NOT is_canceled AND (is_unconfirmed OR starts_at + duration_s > ?)";
        self.query_rows(sql, [self.now_s], Showing::from_row)
    }

    /// Returns the title's showings that are not canceled, earliest first.
    pub(super) fn list_showings(&self, title_id: TitleId) -> ApiResult<Vec<Showing>> {
        let sql =
            "SELECT * FROM showings WHERE title_id = ? AND NOT is_canceled ORDER BY starts_at";
        self.query_catalog(sql, [title_id.to_string()], Showing::from_row)
    }

    /// Returns the title's canceled showing that would have ended last, unless that time has passed.
    pub(crate) fn find_canceled_showing(&self, title_id: TitleId) -> ApiResult<Option<Showing>> {
        let sql = "SELECT * FROM showings WHERE title_id = ? AND is_canceled
            AND starts_at + duration_s > ? ORDER BY starts_at";
        Ok(self.query_rows(sql, (title_id.to_string(), self.now_s), Showing::from_row)?.pop())
    }

    /// Returns `None` for a showing that is canceled, or that a restore has lost.
    pub(crate) fn find_showing_by_id(&self, id: u64) -> ApiResult<Option<Showing>> {
        let sql = "SELECT * FROM showings WHERE id = ? AND NOT is_canceled";
        Ok(self.query_catalog(sql, [id], Showing::from_row)?.pop())
    }

    pub(crate) fn list_upcoming_showings(&self, duration_s: u64) -> ApiResult<Vec<Showing>> {
        let sql = "SELECT * FROM showings WHERE starts_at BETWEEN ? AND ? AND NOT is_canceled";
        self.query_rows(sql, (self.now_s, self.now_s + duration_s), Showing::from_row)
    }

    pub(crate) fn count_tickets(&self, showing: &Showing) -> ApiResult<u64> {
        let sql = "SELECT count(*) FROM rentals
            WHERE title_id = ? AND showing_id = ? AND scope = 'film' AND NOT is_revoked";
        self.query_value(sql, (showing.title_id.to_string(), showing.id))
    }

    /// Returns an offer that can be bought now. Until a showing ends, chapters are not sold.
    pub(crate) fn get_open_offer<'t>(
        &self,
        title: &'t StoredTitle,
        scope: &Scope,
    ) -> ApiResult<&'t Offer> {
        let (offer, window) = (title.get_offer(scope)?, title.listing.get_window(scope));
        let is_withheld = matches!(scope, Scope::Chapter(_)) && title.showing.is_some();
        match window.has_opened(self.now_s) && !window.has_closed(self.now_s) && !is_withheld {
            true => Ok(offer),
            false => Err(Conflict::NotOnSale.into()),
        }
    }

    /// Must follow the publication that `change` belongs to.
    pub(crate) fn change_showing(&self, title_id: TitleId, change: ShowingChange) -> ApiResult<()> {
        let title = self.get_title(title_id)?;
        match (change, &title.showing) {
            (ShowingChange::Keep, _) => {}
            (ShowingChange::Cancel, Some(showing)) => return self.cancel_showing(showing),
            (ShowingChange::Cancel, None) => {
                return Err(ApiError::invalid("the title has no showing to cancel"));
            }
            (ShowingChange::Schedule { start, seat_count }, _) => {
                start
                    .map(|(time_s, time_zone)| self.schedule_showing(&title, time_s, &time_zone))
                    .transpose()?;
                let showing = self.find_showing(title_id)?;
                let showing = showing.ok_or_else(|| {
                    ApiError::invalid("seats need a showing: pass --showing TIME")
                })?;
                seat_count.map(|count| self.set_seat_count(&showing, count)).transpose()?;
            }
        }
        match title.listing.find_offer(&Scope::Film).is_none()
            && self.find_showing(title_id)?.is_some()
        {
            true => Err(ApiError::invalid(
                "a showing's tickets are the film's offer: pass --offer film=PRICE",
            )),
            false => Ok(()),
        }
    }

    fn schedule_showing(
        &self,
        title: &StoredTitle,
        start_s: u64,
        time_zone: &str,
    ) -> ApiResult<()> {
        check_time_zone(time_zone)?;
        let is_moved = title.showing.as_ref().is_none_or(|showing| showing.starts_at != start_s);
        if is_moved && !(self.now_s + 1..self.now_s + MAX_LEAD_S).contains(&start_s) {
            let cause = format!(
                "the showing's start {} is not within the next 10 years",
                format_time(start_s)
            );
            return Err(ApiError::Invalid(cause));
        }
        let Some(showing) = &title.showing else {
            return self.add_showing(title, start_s, time_zone);
        };
        self.execute("UPDATE showings SET time_zone = ? WHERE id = ?", (time_zone, showing.id))?;
        if is_moved && showing.is_final(self.now_s) {
            return Err(ApiError::Invalid(format!(
                "a showing cannot move from {FINAL_PERIOD_S} s before its start; cancel it to refund its tickets"
            )));
        }
        if is_moved {
            self.move_showing(showing, start_s)?;
            self.queue_showing_marker(showing)?;
        }
        Ok(())
    }

    fn add_showing(&self, title: &StoredTitle, start_s: u64, time_zone: &str) -> ApiResult<()> {
        let sql = &format!(
            "SELECT count(*), max(expires_at) FROM rentals
            WHERE title_id = ?1 AND NOT is_revoked AND expires_at > ?2 AND NOT {}",
            format_owed_time_sql("?2")
        );
        let read_row = |row: &Row| Ok((row.get::<u64>(0)?, row.get(1)?));
        if let (count, Some(end_s)) =
            self.query_row(sql, (title.id.to_string(), self.now_s), read_row)?
        {
            return Err(ApiError::Invalid(format!(
                "nobody may watch before a showing, but the title has rentals until {} (count: {count}); \
                 unpublish it and wait, or revoke them",
                format_time(end_s)
            )));
        }
        let sql =
            "INSERT INTO showings (id, title_id, starts_at, duration_s, time_zone, release_key)
            VALUES (?, ?, ?, ?, ?, ?)";
        // JavaScript's numbers have 53 bits.
        let (id, key) = (rand::random::<u64>() >> 11, rand::random::<[u8; 32]>());
        let duration_s = self.get_duration_s(title.revision_id)?;
        self.execute(sql, (id, title.id.to_string(), start_s, duration_s, time_zone, key))?;
        self.postpone_owed_time(title.id, start_s + duration_s)
    }

    fn get_duration_s(&self, revision_id: RevisionId) -> ApiResult<u64> {
        Ok(self.get_revision(revision_id)?.metadata.timeline.get_duration_ms().div_ceil(1000))
    }

    /// The key is replaced, so that no link which was sealed for the previous start ever opens.
    pub(super) fn move_showing(&self, showing: &Showing, start_s: u64) -> ApiResult<()> {
        let sql = "UPDATE showings SET starts_at = ?, release_key = ?, move_count = move_count + 1 WHERE id = ?";
        self.execute(sql, (start_s, rand::random::<[u8; 32]>(), showing.id))?;
        // No ticket starts before its purchase, which is `delay_s` before its present start. One that
        // seemed to have ended during the downtime before a restore waits for the showing again.
        let sql = "UPDATE rentals SET starts_at = starts_at + max(?1 - starts_at, -delay_s),
                expires_at = expires_at + max(?1 - starts_at, -delay_s),
                extension_s = extension_s + max(?1 - starts_at, -delay_s),
                delay_s = delay_s + max(?1 - starts_at, -delay_s), loss_sequence = ?2,
                is_waiting = FALSE
            WHERE title_id = ?3 AND showing_id = ?4 AND NOT is_revoked";
        let sequence = self.advance_loss_sequence()?;
        self.execute(sql, (start_s, sequence, showing.title_id.to_string(), showing.id))?;
        self.postpone_owed_time(showing.title_id, start_s + showing.duration_s)
    }

    /// Returns the showing whose tickets all move to a revision that is published now. Nobody has
    /// seen the previous one, so it may be another cut.
    pub(super) fn change_showing_revision(
        &self,
        title_id: TitleId,
        id: RevisionId,
    ) -> ApiResult<Option<Showing>> {
        let Some(showing) = self.find_showing(title_id)? else { return Ok(None) };
        if showing.is_final(self.now_s) {
            return Err(ApiError::invalid(
                "the showing is starting or running, so its revision cannot change",
            ));
        }
        let duration_s = self.get_duration_s(id)?;
        self.execute("UPDATE showings SET duration_s = ? WHERE id = ?", (duration_s, showing.id))?;
        // A ticket lasts at least as long as the film.
        let sql = "UPDATE rentals SET expires_at = starts_at + ?1,
                extension_s = extension_s + starts_at + ?1 - expires_at
            WHERE title_id = ?2 AND showing_id = ?3 AND NOT is_revoked AND expires_at < starts_at + ?1";
        self.execute(sql, (duration_s, title_id.to_string(), showing.id))?;
        self.queue_revision_marker(&showing, id)?;
        self.move_showing(&showing, showing.starts_at).map(|()| Some(showing))
    }

    /// The heartbeat files have the times of a backup's tickets, and with them each later move.
    pub(super) fn recover_moves(&self) -> ApiResult<()> {
        let sql = "SELECT showings.*, (
                SELECT min(starts_at) FROM rentals WHERE title_id = showings.title_id
                AND showing_id = showings.id AND NOT is_revoked AND starts_at - delay_s < showings.starts_at
                AND NOT is_waiting AND ended_at IS NULL
            ) AS ticket_start FROM showings WHERE NOT is_canceled";
        let rows = self.query_rows(sql, (), |row| {
            Ok((Showing::from_row(row)?, row.get::<Option<u64>>("ticket_start")?))
        })?;
        rows.iter().try_for_each(|(showing, start_s)| {
            match start_s.filter(|time_s| *time_s != showing.starts_at) {
                Some(start_s) => self.move_showing(showing, start_s),
                None => Ok(()),
            }
        })
    }

    /// Unlists the title, which would otherwise be on sale at once.
    pub(super) fn cancel_showing(&self, showing: &Showing) -> ApiResult<()> {
        self.execute("UPDATE showings SET is_canceled = TRUE WHERE id = ?", [showing.id])?;
        self.execute("DELETE FROM seats WHERE showing_id = ?", [showing.id])?;
        self.queue_showing_marker(showing)?;
        self.refund_tickets(showing, None)?;
        self.unlist_title(showing.title_id)
    }

    /// Ends the showing's tickets of one scope or of all, with their refunds due and their vouchers returned.
    pub(super) fn refund_tickets(&self, showing: &Showing, scope: Option<&Scope>) -> ApiResult<()> {
        let (title_id, scope) = (showing.title_id.to_string(), scope.map(Scope::to_string));
        let sql = "UPDATE rentals SET is_revoked = TRUE
            WHERE title_id = ?1 AND showing_id = ?2 AND NOT is_revoked AND coalesce(scope = ?3, TRUE)
            RETURNING id, public_id";
        let rows = self.query_rows(sql, (&title_id, showing.id, &scope), |row| {
            Ok((row.get::<u64>("id")?, parse_column::<RentalId>(row, "public_id")?))
        })?;
        let (rental_ids, ids): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        self.decide_refund(RefundSubject::Rentals(&rental_ids), RefundEvidence::Cancellation)?;
        self.queue_refunded_rentals(showing.title_id, &ids)
    }
}
