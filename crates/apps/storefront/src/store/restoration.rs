//! What a database needs after it has been restored from a backup.

use serde::Serialize;

use super::{heartbeat::HeartbeatFile, transaction::Store};
use crate::{
    clock::{format_interval_start, get_unix_milliseconds},
    error::ApiResult,
};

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
        self.execute(CREATE_BACKUP_TIME_SQL, ())?;
        if is_backup {
            // An earlier release that has run on a restored backup has kept the outdated table.
            let sql = "UPDATE clock SET heartbeat_at =
                (SELECT max(time_s) FROM backup_time WHERE time_s >= ?)";
            let change_s = self.get_latest_change_time()?;
            self.execute(sql, [change_s])?;
            self.execute("UPDATE clock SET backup_at = coalesce(heartbeat_at, ?)", [change_s])?;
        }
        self.execute("DROP TABLE backup_time", ()).map(drop)
    }

    /// Returns a time up to which the database is known to have all changes.
    pub(super) fn get_latest_change_time(&self) -> ApiResult<u64> {
        let sql = "SELECT coalesce(max(time_s), 0) FROM (
            SELECT heartbeat_at AS time_s FROM clock UNION ALL SELECT changed_at FROM titles
            UNION ALL SELECT created_at FROM rentals UNION ALL SELECT created_at FROM orders
        ) AS changes";
        self.query_value(sql, ())
    }

    /// Does nothing unless the database is a backup or a copy that is older than `file`, and is
    /// opened for the first time.
    pub(crate) fn complete_restoration(&self, file: &HeartbeatFile) -> ApiResult<()> {
        let start_s = match self.query_value("SELECT backup_at FROM clock", ())? {
            Some(time_s) => time_s,
            None if self.is_behind_file(file)? => self.get_latest_change_time()?,
            None => return Ok(()),
        };
        // A refunded rental must end even while the reconciliation fails.
        let sql = "UPDATE orders SET has_unsettled_refunds = TRUE WHERE payment_intent IS NOT NULL
            AND (SELECT backup_at IS NOT NULL FROM clock)
            AND rental_id IN (SELECT id FROM rentals WHERE NOT is_revoked AND expires_at > ?)";
        self.execute(sql, [start_s])?;
        self.record_lost_interval(file, start_s)
    }

    /// Prepares a database that may lack changes since `start_s` for their recovery.
    pub(super) fn record_lost_interval(&self, file: &HeartbeatFile, start_s: u64) -> ApiResult<()> {
        let change_s = self.get_latest_change_time()?;
        self.mark_pending_orders(start_s.min(change_s))?;
        self.mark_unconfirmed_showings(change_s)?;
        self.restore_compensations(file, start_s)?;
        let sql = "SELECT coalesce(heartbeat_at, ?) FROM clock";
        self.mark_unobserved_revisions(self.query_value(sql, [start_s])?)?;
        self.recover_moves()?;
        self.start_seat_recovery()?;
        self.execute("UPDATE revisions SET is_unconfirmed = TRUE", ())?;
        tracing::warn!(
            start = format_interval_start(start_s),
            end = crate::clock::format_time(self.now_s),
            "the database is a restored backup: reconcile the payments and refunds of this interval"
        );
        let (id, rental_id) = (self.get_latest_interval_id()? + 1, self.get_latest_rental_id()?);
        let sql = "INSERT INTO lost_intervals VALUES (?, ?, ?, ?, FALSE)";
        self.execute(sql, (id, start_s, self.now_s, rental_id))?;
        self.execute(
            "UPDATE clock SET backup_at = NULL, superseded_at = NULL, is_standby = TRUE",
            (),
        )?;
        // Owners repeat revocations by ID, so the IDs of lost rentals must not be used again. Fewer
        // than one rental starts per millisecond, so all are below the Unix time in milliseconds.
        self.connection.skip_rental_ids(get_unix_milliseconds())
    }

    /// Returns whether another database was the last that has been seen to serve the storefront.
    pub(crate) fn is_superseded(&self) -> ApiResult<bool> {
        self.query_value("SELECT superseded_at IS NOT NULL FROM clock", ())
    }

    /// Returns whether the database is a restored copy to which the public URL has not led yet.
    pub(crate) fn is_standby(&self) -> ApiResult<bool> {
        self.query_value("SELECT is_standby FROM clock", ())
    }

    /// Records that the public URL leads to this database.
    pub(crate) fn mark_reached(&self) -> ApiResult<()> {
        self.execute("UPDATE clock SET is_standby = FALSE, reached_at = ?", [self.now_s]).map(drop)
    }

    /// Returns the public URL with which the database has last acted.
    pub(crate) fn find_public_url(&self) -> ApiResult<Option<String>> {
        self.query_value("SELECT public_url FROM clock", ())
    }

    pub(crate) fn set_public_url(&self, url: Option<&str>) -> ApiResult<()> {
        self.execute("UPDATE clock SET public_url = ?", [url]).map(drop)
    }

    /// A database that serves again lacks what the other one has stored meanwhile, and when that has
    /// served. All of that time is therefore an outage.
    pub(crate) fn set_superseded(
        &self,
        file: &HeartbeatFile,
        is_superseded: bool,
    ) -> ApiResult<()> {
        match (self.query_value("SELECT superseded_at FROM clock", ())?, is_superseded) {
            (None, true) => {
                // The other one may have taken over long before this one has noticed.
                let sql = "UPDATE clock SET superseded_at = reached_at RETURNING reached_at";
                self.mark_unobserved_revisions(self.query_value(sql, ())?)
            }
            (Some(start_s), false) => {
                self.record_lost_interval(file, start_s)?;
                self.record_downtime(file, 0)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn list_lost_intervals(&self) -> ApiResult<Vec<LostInterval>> {
        self.query_rows("SELECT start_at, end_at FROM lost_intervals ORDER BY id", (), |row| {
            Ok(LostInterval { start_at: row.get(0)?, end_at: row.get(1)? })
        })
    }

    /// Returns 0 if the database has never been restored.
    pub(crate) fn get_latest_interval_id(&self) -> ApiResult<u64> {
        self.query_value("SELECT coalesce(max(id), 0) FROM lost_intervals", ())
    }

    /// Returns the time since which an earlier release has ignored disputes, until they have been listed.
    pub(crate) fn find_unlisted_dispute_time(&self) -> ApiResult<Option<u64>> {
        self.query_value("SELECT unlisted_disputes_at FROM clock", ())
    }

    /// Records a complete reconciliation that has started at `time_s`, after the lost interval `id`.
    pub(crate) fn record_reconciliation(&self, time_s: u64, id: u64) -> ApiResult<()> {
        self.execute("UPDATE clock SET reconciled_at = ?, unlisted_disputes_at = NULL", [time_s])?;
        let sql =
            "UPDATE lost_intervals SET is_reconciled = TRUE WHERE id <= ? AND NOT is_reconciled";
        self.execute(sql, [id]).map(drop)
    }

    /// Returns whether Stripe may have payments that a restore has lost.
    pub(crate) fn is_recovering_payments(&self) -> ApiResult<bool> {
        let sql =
            "SELECT reconciled_at IS NOT NULL AND EXISTS (SELECT 1 FROM lost_intervals WHERE NOT is_reconciled)
            OR EXISTS (SELECT 1 FROM showings WHERE recovery_id IS NOT NULL) FROM clock";
        self.query_value(sql, ())
    }

    /// Returns the time up to which the orders are known to include all that Stripe lists.
    pub(crate) fn get_reconciliation_time(&self) -> ApiResult<u64> {
        // Putting a title on sale again advances its `published_at`.
        let sql = "SELECT min(?1, coalesce(reconciled_at, (SELECT min(time_s) FROM (
            SELECT published_at AS time_s FROM titles UNION ALL SELECT created_at FROM orders
        ) AS changes), ?1)) FROM clock";
        self.query_value(sql, [self.now_s])
    }

    /// Returns `None` before the first reconciliation.
    pub(crate) fn find_reconciliation_time(&self) -> ApiResult<Option<u64>> {
        self.query_value("SELECT reconciled_at FROM clock", ())
    }

    pub(crate) fn set_reconciliation_time(&self, time_s: Option<u64>) -> ApiResult<()> {
        self.execute(
            "UPDATE clock SET reconciled_at = ?1 WHERE reconciled_at IS DISTINCT FROM ?1",
            [time_s],
        )
        .map(drop)
    }
}
