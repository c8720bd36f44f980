//! What a database needs after it has been restored from a backup.

use std::time::{Duration, Instant};

use blindcast_format::{TicketId, TicketInterval, TitleId};
use blindcast_native::get_wall_time;
use serde::Serialize;

use super::{
    heartbeat::HeartbeatFile,
    transaction::{Store, parse_column},
    upgrade::Upgrade,
};
use crate::{clock::format_interval_start, error::ApiResult};

/// Takes the place of `clock.backup_at` in a backup of a schema version before 4.
pub(crate) const CREATE_BACKUP_TIME_SQL: &str =
    "CREATE TABLE IF NOT EXISTS backup_time (time_s INTEGER NOT NULL)";

/// Unix times between which the storefront's changes were lost.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub(crate) struct LostInterval {
    /// 0 if the start is unknown.
    pub(crate) start_at: u64,
    pub(crate) end_at: u64,
}

impl Store<'_> {
    /// Marks a database that has just been migrated as a backup if `is_backup`. Its time is in
    /// `backup_time` if this release made it.
    pub(super) fn mark_migrated_backup(&self, is_backup: bool) -> ApiResult<()> {
        self.transaction.execute_batch(CREATE_BACKUP_TIME_SQL)?;
        if is_backup {
            // An earlier release that has run on a restored backup has kept the outdated table.
            let sql = "UPDATE clock SET heartbeat_at =
                (SELECT max(time_s) FROM backup_time WHERE time_s >= ?)";
            let change_s = self.get_latest_change_time()?;
            self.execute(sql, [change_s])?;
            self.execute("UPDATE clock SET backup_at = coalesce(heartbeat_at, ?)", [change_s])?;
        }
        Ok(self.transaction.execute_batch("DROP TABLE backup_time")?)
    }

    /// Returns a time up to which the database is known to have all changes.
    pub(super) fn get_latest_change_time(&self) -> ApiResult<u64> {
        let sql = "SELECT coalesce(max(time_s), 0) FROM (
            SELECT heartbeat_at AS time_s FROM clock UNION ALL SELECT published_at FROM titles
            UNION ALL SELECT created_at FROM rentals UNION ALL SELECT created_at FROM orders
        )";
        Ok(self.transaction.query_row(sql, [], |row| row.get(0))?)
    }

    /// Does nothing unless the database is a backup, a copy that is older than `file`, or that of
    /// an `upgrade`, and is opened for the first time.
    pub(super) fn complete_restoration(
        &self,
        file: &HeartbeatFile,
        upgrade: Option<&Upgrade>,
    ) -> ApiResult<()> {
        let read_time = |row: &rusqlite::Row| row.get::<_, Option<u64>>(0);
        let backup_at = self.transaction.query_row("SELECT backup_at FROM clock", [], read_time)?;
        let is_repeated = upgrade.is_some_and(|upgrade| upgrade.is_repeated || file.exists());
        let is_live = upgrade.is_some_and(|upgrade| upgrade.is_after_rollback);
        let mut start_s = match backup_at {
            Some(time_s) => time_s,
            None if is_repeated || self.is_behind_file(file)? => self.get_latest_change_time()?,
            // No interval of a later restore would include the earlier release's random IDs.
            None if upgrade.is_some() => return self.renew_all_ticket_ids(),
            None => return Ok(()),
        };
        let mut start_us = self.get_first_lost_ticket_time(start_s)?;
        let common_s = self.restore_compensations(file, start_s, is_live)?;
        if is_repeated && backup_at.is_none() {
            // The earlier release may have made changes after those that were lost.
            (start_s, start_us) = (common_s, common_s * 1_000_000);
        }
        if let Some(upgrade) = upgrade {
            upgrade.insert_lost_tickets(self, start_s)?;
        }
        // A return to the earlier release restores a backup too.
        tracing::warn!(
            start = format_interval_start(start_s),
            end = crate::clock::format_time(self.now_s),
            "the database is a restored backup: reconcile the payments and refunds of this interval"
        );
        // The interval excludes the backup's IDs, because an older database may be used again.
        let sql = "INSERT INTO lost_intervals VALUES (NULL, ?, ?, ?, ?)";
        self.execute(sql, (start_s, self.now_s, start_us, get_wall_time().0))?;
        // The random IDs of 0.2.0 have the time 0. One row with the interval `0..1` revokes them.
        let sql = "INSERT INTO lost_intervals SELECT NULL, ?, ?, 0, 1
            WHERE NOT EXISTS (SELECT 1 FROM lost_intervals WHERE end_us = 1)";
        self.execute(sql, (start_s, self.now_s))?;
        self.execute("UPDATE clock SET backup_at = NULL", [])?;
        // Owners repeat revocations by ID, so the IDs of lost rentals must not be used again. Fewer
        // than one rental starts per millisecond, so all are below the Unix time in milliseconds.
        let sql = "INSERT INTO sqlite_sequence SELECT 'rentals', 0
            WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = 'rentals')";
        self.execute(sql, [])?;
        let sql = "UPDATE sqlite_sequence SET seq = max(seq, ?) WHERE name = 'rentals'";
        self.execute(sql, [get_wall_time().0 / 1000])?;
        // Lost revocations may include the ticket ID of any rental, also in its grace period.
        self.renew_all_ticket_ids()?;
        let sql = "UPDATE orders SET has_unsettled_refunds = 1 WHERE payment_intent IS NOT NULL
            AND rental_id IN (SELECT id FROM rentals WHERE NOT is_revoked AND expires_at > ?)";
        self.execute(sql, [self.now_s]).map(drop)
    }

    /// Keeps the previous IDs in `tickets`, so that revocations still include them.
    fn renew_all_ticket_ids(&self) -> ApiResult<()> {
        let sql =
            "INSERT OR IGNORE INTO tickets SELECT id, ticket_id FROM rentals WHERE NOT is_revoked";
        self.execute(sql, [])?;
        self.renew_ticket_ids("TRUE", [])
    }

    /// Returns a lower bound, in microseconds, of the ticket IDs that a backup from `backup_s` lacks.
    fn get_first_lost_ticket_time(&self, backup_s: u64) -> ApiResult<u64> {
        // A transaction that was open during the backup has an earlier time than the backup.
        let change_us = self.get_latest_change_time()?.min(backup_s) * 1_000_000;
        let limit = TicketId::from_time((backup_s + 1) * 1_000_000).to_string();
        let sql = "SELECT ticket_id FROM rentals WHERE ticket_id < ? ORDER BY 1 DESC LIMIT 1";
        let latest: Option<TicketId> =
            self.query_rows(sql, [limit], |row| parse_column(row, "ticket_id"))?.pop();
        Ok(change_us.max(latest.map_or(0, |id| id.get_time_us() + 1)))
    }

    /// Returns an ID that no revocation includes, and that a restore which loses it can revoke.
    pub(super) fn generate_ticket_id(&self) -> ApiResult<TicketId> {
        // Transactions run one at a time, so this wait gives each ID a time of its own.
        let start = Instant::now();
        while start.elapsed() <= Duration::from_micros(TicketId::TIME_STEP_US) {
            std::hint::spin_loop();
        }
        let id = TicketId::from_time(get_wall_time().0);
        let sql = "SELECT count(*) > 0 FROM lost_intervals WHERE start_us <= ?1 AND ?1 < end_us";
        let is_clock_wrong = self.query_rows(sql, [id.get_time_us()], |row| Ok(row.get(0)?))?[0];
        Ok(if is_clock_wrong { TicketId::from_random_bits(rand::random()) } else { id })
    }

    /// Queues the revocation of the title's lost ticket IDs, whose links may cover any rental.
    pub(super) fn revoke_lost_tickets(&self, title_id: TitleId) -> ApiResult<()> {
        let sql = "INSERT OR IGNORE INTO pending_revocations
            SELECT ticket_id, title_id, NULL FROM lost_tickets
            WHERE title_id = ? AND ticket_id NOT IN (SELECT ticket_id FROM confirmed_revocations)";
        self.execute(sql, [title_id.to_string()])?;
        let sql = "INSERT OR IGNORE INTO interval_revocations SELECT ?, id, 0 FROM lost_intervals";
        self.execute(sql, [title_id.to_string()]).map(drop)
    }

    /// Like `list_pending_revocations`, for the intervals of the title of one rental or of all titles.
    pub(crate) fn list_interval_revocations(
        &self,
        rental_id: Option<u64>,
    ) -> ApiResult<Vec<(TitleId, TicketInterval)>> {
        let sql = "SELECT titles.id, start_us, end_us FROM interval_revocations AS pending
            JOIN lost_intervals ON lost_intervals.id = interval_id
            JOIN titles ON titles.id = pending.title_id JOIN revisions ON revisions.id = revision_id
            WHERE NOT is_confirmed AND NOT is_denial_final
            AND (?1 IS NULL OR titles.id = (SELECT title_id FROM rentals WHERE id = ?1))";
        self.query_rows(sql, [rental_id], |row| {
            let interval = TicketInterval { start_us: row.get(1)?, end_us: row.get(2)? };
            Ok((parse_column(row, "id")?, interval))
        })
    }

    pub(crate) fn complete_interval_revocation(
        &self,
        title_id: TitleId,
        interval: TicketInterval,
    ) -> ApiResult<()> {
        let sql = "UPDATE interval_revocations SET is_confirmed = 1 WHERE title_id = ?
            AND interval_id IN (SELECT id FROM lost_intervals WHERE (start_us, end_us) = (?, ?))";
        self.execute(sql, (title_id.to_string(), interval.start_us, interval.end_us)).map(drop)
    }

    /// Omits the row for random ticket IDs, which repeats the times of another row.
    pub(crate) fn list_lost_intervals(&self) -> ApiResult<Vec<LostInterval>> {
        self.query_rows(
            "SELECT start_at, end_at FROM lost_intervals WHERE end_us != 1",
            [],
            |row| Ok(LostInterval { start_at: row.get(0)?, end_at: row.get(1)? }),
        )
    }

    /// Returns whether a restore has lost changes of a later calendar month than that of `time_s`.
    pub(crate) fn has_lost_later_month(&self, time_s: u64) -> ApiResult<bool> {
        let sql = "SELECT count(*) > 0 FROM lost_intervals
            WHERE end_at >= unixepoch(?, 'unixepoch', 'start of month', '+1 month')";
        Ok(self.transaction.query_row(sql, [time_s], |row| row.get(0))?)
    }

    /// Returns the time up to which the orders are known to include all that Stripe lists.
    pub(crate) fn get_reconciliation_time(&self) -> ApiResult<u64> {
        // Each change of a listing advances its `published_at`.
        let sql = "SELECT min(?1, coalesce(reconciled_at, (SELECT min(time_s) FROM (
            SELECT published_at AS time_s FROM titles UNION ALL SELECT created_at FROM orders
        )), ?1)) FROM clock";
        Ok(self.transaction.query_row(sql, [self.now_s], |row| row.get(0))?)
    }

    /// Returns `None` before the first reconciliation.
    pub(crate) fn find_reconciliation_time(&self) -> ApiResult<Option<u64>> {
        Ok(self.transaction.query_row("SELECT reconciled_at FROM clock", [], |row| row.get(0))?)
    }

    pub(crate) fn set_reconciliation_time(&self, time_s: Option<u64>) -> ApiResult<()> {
        self.execute("UPDATE clock SET reconciled_at = ?1 WHERE reconciled_at IS NOT ?1", [time_s])
            .map(drop)
    }
}
