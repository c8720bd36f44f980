//! Rentals and their extensions.

use super::values::Row;
use blindcast_format::{RentalId, TitleId};
use blindcast_listing::{OfferId, Scope};
use serde::Serialize;

use super::{
    availability::format_owed_time_sql, transaction::Store, values::parse_column, viewers::ViewerId,
};
use crate::{error::ApiResult, revision::RevisionId};

/// Rentals in one listing for an owner or a viewer.
const MAX_LISTED_RENTAL_COUNT: u32 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Rental {
    pub(crate) id: u64,
    pub(crate) title_id: TitleId,
    #[serde(serialize_with = "serialize_as_text")]
    pub(crate) scope: Scope,
    /// `free`, `voucher` or `payment`.
    pub(crate) source: String,
    pub(crate) created_at: u64,
    pub(crate) starts_at: u64,
    pub(crate) expires_at: u64,
    /// Until `starts_at`, its first link starts it.
    pub(crate) is_waiting: bool,
    /// See [`format_owed_time_sql`].
    #[serde(skip)]
    pub(super) ended_at: Option<u64>,
    #[serde(skip)]
    pub(crate) showing_id: Option<u64>,
    /// The pass that includes it. It then plays only from `starts_at`.
    pub(crate) pass_id: Option<String>,
    #[serde(skip)]
    pub(super) has_receipt: bool,
    /// False if a release before the limit has sold it.
    #[serde(skip)]
    pub(super) has_device_limit: bool,
    pub(crate) is_revoked: bool,
    #[serde(skip)]
    pub(crate) revision_id: RevisionId,
    /// What tickets and routers call the rental. Unlike `id`, it is the same after a restore.
    #[serde(skip)]
    pub(crate) public_id: RentalId,
    /// Shared by a rental and its extensions. Rentals of merged viewers overlap instead.
    #[serde(skip)]
    pub(super) first_rental_id: u64,
    /// Says which formerly free subtitles it includes. See [`super::subtitles`].
    #[serde(skip)]
    pub(super) subtitle_sequence: u64,
}

fn serialize_as_text<S: serde::Serializer>(
    scope: &Scope,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(scope)
}

impl Rental {
    pub(super) fn from_row(row: &Row) -> ApiResult<Self> {
        let id = row.get("id")?;
        Ok(Self {
            id,
            first_rental_id: row.get::<Option<u64>>("first_rental_id")?.unwrap_or(id),
            title_id: parse_column(row, "title_id")?,
            scope: parse_column(row, "scope")?,
            source: row.get("source")?,
            created_at: row.get("created_at")?,
            starts_at: row.get("starts_at")?,
            expires_at: row.get("expires_at")?,
            is_waiting: row.get("is_waiting")?,
            ended_at: row.get("ended_at")?,
            showing_id: row.get("showing_id")?,
            pass_id: row.get("pass_id")?,
            has_receipt: row.get("has_receipt")?,
            has_device_limit: row.get("has_device_limit")?,
            is_revoked: row.get("is_revoked")?,
            revision_id: row.get("revision_id")?,
            public_id: parse_column(row, "public_id")?,
            subtitle_sequence: row.get("subtitle_sequence")?,
        })
    }

    pub(crate) fn is_active(&self, now_s: u64) -> bool {
        !self.is_revoked && now_s < self.expires_at
    }

    pub(crate) fn has_owed_time(&self, now_s: u64) -> bool {
        self.is_waiting && self.ended_at.is_some_and(|time_s| time_s <= now_s)
    }

    pub(crate) fn has_opened(&self, now_s: u64) -> bool {
        self.pass_id.is_none() || self.starts_at <= now_s
    }

    /// Returns the seconds by which a link would now advance the rental. `rentals` include those
    /// that it extends.
    pub(crate) fn get_wait_s(&self, rentals: &[Self], now_s: u64) -> u64 {
        if !self.is_waiting {
            return 0;
        }
        let sequence = rentals.iter().filter(|other| other.first_rental_id == self.first_rental_id);
        let starts_s = sequence.filter(|other| other.is_active(now_s)).map(|other| other.starts_at);
        // The current second has partly passed, so a period counts from the next one.
        starts_s.min().map_or(0, |start_s| start_s.saturating_sub(now_s + 1))
    }
}

impl Store<'_> {
    /// Returns the viewer's rentals of one title or of all, newest first. Those of one title omit
    /// the passes that have not opened, and owed time during a showing, so that no rule can issue their link.
    pub(crate) fn list_viewer_rentals(
        &self,
        viewer: ViewerId,
        title_id: Option<TitleId>,
    ) -> ApiResult<Vec<Rental>> {
        let sql = "SELECT * FROM rentals WHERE viewer = ?1 AND (?2 IS NULL OR title_id || '' = ?2)
            ORDER BY id DESC LIMIT ?3";
        let viewer = self.resolve_viewer(viewer)?;
        let parameters = (viewer.0, title_id.map(|id| id.to_string()), MAX_LISTED_RENTAL_COUNT);
        let mut rentals = self.query_rows(sql, parameters, Rental::from_row)?;
        let shared = self.list_shared_rentals(viewer)?.into_iter();
        rentals.extend(shared.filter(|rental| title_id.is_none_or(|id| id == rental.title_id)));
        rentals.sort_by_key(|rental| std::cmp::Reverse(rental.id));
        rentals.retain(|rental| title_id.is_none() || rental.has_opened(self.now_s));
        let has_owed_time = |rental: &Rental| rental.has_owed_time(self.now_s);
        if let Some(id) = title_id.filter(|_| rentals.iter().any(has_owed_time))
            && self.find_showing(id)?.is_some()
        {
            rentals.retain(|rental| !has_owed_time(rental));
        }
        Ok(rentals)
    }

    pub(crate) fn list_title_rentals(&self, title_id: TitleId) -> ApiResult<Vec<Rental>> {
        let sql = "SELECT * FROM rentals WHERE title_id = ? ORDER BY id DESC LIMIT ?";
        self.query_rows(sql, (title_id.to_string(), MAX_LISTED_RENTAL_COUNT), Rental::from_row)
    }

    /// Counts the active rentals that a payment or a voucher started.
    pub(crate) fn count_paid_rentals(&self, title_id: TitleId) -> ApiResult<u64> {
        let sql = &format!(
            "SELECT count(*) FROM rentals WHERE title_id = ?1 AND source != 'free'
            AND NOT is_revoked AND expires_at > ?2 AND NOT {}",
            format_owed_time_sql("?2")
        );
        self.query_value(sql, (title_id.to_string(), self.now_s))
    }

    pub(crate) fn list_active_rentals(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Vec<Rental>> {
        let mut rentals = self.list_viewer_rentals(viewer, Some(title_id))?;
        rentals.retain(|rental| rental.is_active(self.now_s));
        Ok(rentals)
    }

    /// Returns the viewer's active rentals that unlock all of `offer` in the revision `revision_id`.
    pub(super) fn list_covering_rentals(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        revision_id: RevisionId,
    ) -> ApiResult<Vec<Rental>> {
        let mut covering = Vec::new();
        for rental in self.list_active_rentals(viewer, offer.title_id)? {
            if rental.scope.includes(&offer.scope)
                || (!offer.scope.is_playable()
                    && (self.list_included_subtitles(
                        std::slice::from_ref(&rental),
                        rental.revision_id,
                    )?)
                    .contains(&offer.scope))
            {
                covering.push(rental);
            }
        }
        self.filter_covering_rentals(&covering, revision_id)
    }

    /// Returns the viewer's active rental of exactly `offer` that expires last.
    pub(super) fn find_active_rental(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        revision_id: RevisionId,
    ) -> ApiResult<Option<Rental>> {
        let mut rentals = self.list_covering_rentals(viewer, offer, revision_id)?;
        rentals.retain(|rental| rental.scope == offer.scope);
        Ok(rentals.into_iter().max_by_key(|rental| rental.expires_at))
    }

    /// Subtracts the unused period of `revoked` from the rentals that extend it.
    pub(super) fn shorten_extensions(&self, viewer: ViewerId, revoked: &Rental) -> ApiResult<()> {
        let mut rentals = self.list_active_rentals(viewer, revoked.title_id)?;
        rentals.retain(|rental| rental.first_rental_id == revoked.first_rental_id);
        let previous = rentals.iter().find(|rental| rental.id < revoked.id);
        let wait_s = revoked.get_wait_s(&rentals, self.now_s);
        let start_s = previous.map_or(self.now_s + 1 + wait_s, |rental| rental.expires_at);
        rentals.retain(|rental| rental.id > revoked.id);
        // A heartbeat file may have restored the shortening before the routers restore the revocation.
        let end_s =
            rentals.iter().map(|rental| rental.starts_at).fold(revoked.expires_at, u64::min);
        for extension in rentals {
            let sql = "UPDATE rentals SET starts_at = starts_at - ?1, expires_at = expires_at - ?1,
                shortening_s = shortening_s + ?1, loss_sequence = ?3 WHERE id = ?2";
            self.execute(
                sql,
                (end_s.saturating_sub(start_s), extension.id, self.get_next_loss_sequence()?),
            )?;
        }
        Ok(())
    }

    /// Adds a rental, which starts with the title's showing or else with its first link. If the
    /// viewer has one of the same offer, the period is added to it.
    ///
    /// The wait is recorded as a delay, so the heartbeat files keep each start and move across a restore.
    pub(super) fn add_rental(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        revision_id: RevisionId,
        source: &str,
        period_s: u64,
        public_id: RentalId,
    ) -> ApiResult<u64> {
        let previous = self.find_active_rental(viewer, offer, revision_id)?;
        let title = self.get_title(offer.title_id)?;
        // The current second has partly passed, so the period counts from the next one.
        let earliest_s = self.now_s + 1;
        let (start_s, wait_s, period_s) = match (&previous, &title.showing) {
            (Some(previous), _) => {
                let rentals = self.list_active_rentals(viewer, offer.title_id)?;
                (previous.expires_at, previous.get_wait_s(&rentals, self.now_s), period_s)
            }
            (None, Some(showing)) => {
                let start_s = showing.starts_at.max(earliest_s);
                (start_s, start_s - earliest_s, period_s.max(showing.duration_s))
            }
            (None, None) => {
                (earliest_s + title.listing.start_period_s, title.listing.start_period_s, period_s)
            }
        };
        let showing_id = title.showing.map(|showing| showing.id);
        self.query_value(
            "INSERT INTO rentals
                (viewer, title_id, scope, revision_id, source, created_at, expires_at, public_id,
                    first_rental_id, starts_at, loss_sequence, record_index, record_tag, subtitle_sequence,
                    showing_id, is_waiting, delay_s, extension_s, has_device_limit, buyer)
                VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?17, ?17, TRUE, ?) RETURNING id",
            (
                self.resolve_viewer(viewer)?.0,
                offer.title_id.to_string(),
                offer.scope.to_string(),
                revision_id,
                source,
                self.now_s,
                start_s + period_s,
                public_id.to_string(),
                previous.map(|rental| rental.first_rental_id),
                start_s,
                self.get_next_loss_sequence()?,
                self.connection.allocate_record_index()?,
                rand::random::<u64>() >> 1,
                self.get_subtitle_sequence()?,
                showing_id,
                showing_id.is_none() && wait_s > 0,
                wait_s,
                viewer.0,
            ),
        )
    }

    /// Starts the period of a rental that has waited for its first link, `wait_s` before its latest start.
    pub(crate) fn start_rental(&self, public_id: RentalId, wait_s: u64) -> ApiResult<()> {
        // A clock that is behind must not start it before its purchase. Concurrent starts would
        // conflict on the last page of the index of `id`.
        let shift_s = "min(?2, min(delay_s, extension_s))";
        let sql = &format!(
            "UPDATE rentals SET starts_at = starts_at - {shift_s}, expires_at = expires_at - {shift_s},
                extension_s = extension_s - {shift_s}, delay_s = delay_s - {shift_s},
                is_waiting = FALSE, loss_sequence = ?3, start_sequence = ?3
            WHERE public_id = ?1"
        );
        self.send_write(sql, (public_id.to_string(), wait_s, self.get_next_loss_sequence()?))
    }

    /// Returns the ID of the newest rental, or 0.
    pub(crate) fn get_latest_rental_id(&self) -> ApiResult<u64> {
        let sql = "SELECT coalesce(max(id), 0) FROM rentals";
        self.query_value(sql, ())
    }

    /// Adds `lag_s` to the rentals after `previous_id` that started while the clock was that much
    /// behind, and which its correction would otherwise end early. `end_s` is its last wrong reading.
    pub(crate) fn correct_rental_times(
        &self,
        previous_id: u64,
        end_s: u64,
        lag_s: u64,
    ) -> ApiResult<()> {
        let sql = "UPDATE rentals SET created_at = created_at + ?3, starts_at = starts_at + ?3,
            expires_at = expires_at + ?3, delay_s = delay_s + ?3, extension_s = extension_s + ?3,
            loss_sequence = ?4 WHERE id > ?1 AND created_at <= ?2 AND showing_id IS NULL AND pass_id IS NULL";
        self.execute(sql, (previous_id, end_s, lag_s, self.advance_loss_sequence()?)).map(drop)
    }

    /// Like `correct_rental_times`, for the earlier rentals that links have started after `loss_sequence`.
    pub(crate) fn correct_start_times(
        &self,
        previous_id: u64,
        loss_sequence: u64,
        lag_s: u64,
    ) -> ApiResult<()> {
        let sql = "UPDATE rentals SET starts_at = starts_at + ?3, expires_at = expires_at + ?3,
            delay_s = delay_s + ?3, extension_s = extension_s + ?3, loss_sequence = ?4
            WHERE id <= ?1 AND start_sequence >= ?2";
        self.execute(sql, (previous_id, loss_sequence, lag_s, self.advance_loss_sequence()?))
            .map(drop)
    }

    pub(crate) fn is_rental_refunded(&self, rental_id: u64) -> ApiResult<bool> {
        let sql = "SELECT count(refunded_at) > 0 FROM orders WHERE rental_id = ?";
        self.query_value(sql, [rental_id])
    }
}
