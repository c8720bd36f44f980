//! What the data directory records about upgrades, for a later start on a database from before one.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use blindcast_process::files::write_file;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::transaction::Store;
use crate::error::{ApiError, ApiResult};

const RECORD_FILE_NAME: &str = "upgrade-v1.json";
const MARKER_FILE_NAME: &str = "database-changed";

/// The trigger events of the changes that a restore cannot derive from the heartbeat files.
const CHANGE_EVENTS: [&str; 12] = [
    "INSERT ON orders",
    "UPDATE OF paid_at, refunded_at ON orders",
    "INSERT ON refunds",
    "INSERT ON refund_events",
    "INSERT ON failed_refunds",
    "INSERT ON rentals",
    "UPDATE OF is_revoked ON rentals",
    "INSERT ON titles",
    "UPDATE OF listing, is_listed, revision_id ON titles",
    "INSERT ON posters",
    "INSERT ON vouchers",
    "INSERT ON viewer_aliases",
];

fn save_file(path: &Path, content: &[u8]) -> ApiResult<()> {
    write_file(path, content).map_err(|error| ApiError::Storage(format!("{error:#}")))
}

/// An empty file that says that this release has made a change of [`CHANGE_EVENTS`], which every
/// database of an earlier schema therefore lacks.
pub(super) struct ChangeMarker(PathBuf);

impl ChangeMarker {
    /// Makes `connection` track its changes. Returns `None` if the file exists already.
    pub(super) fn track_changes(
        connection: &Connection,
        database_path: &Path,
    ) -> rusqlite::Result<Option<Self>> {
        let path = database_path.with_file_name(MARKER_FILE_NAME);
        if path.exists() {
            return Ok(None);
        }
        connection.execute_batch("CREATE TEMP TABLE change_flag AS SELECT 0 AS is_set")?;
        for (index, event) in CHANGE_EVENTS.iter().enumerate() {
            connection.execute_batch(&format!(
                "CREATE TEMP TRIGGER change_{index} AFTER {event}
                BEGIN UPDATE change_flag SET is_set = 1 WHERE NOT is_set; END"
            ))?;
        }
        Ok(Some(Self(path)))
    }

    /// Creates the file if `store` is about to commit a change, and returns whether it did.
    pub(super) fn record_change(&self, store: &Store) -> ApiResult<bool> {
        let sql = "SELECT is_set FROM change_flag";
        let is_changed = store.query_rows(sql, [], |row| Ok(row.get(0)?))?[0];
        if is_changed {
            save_file(&self.0, &[])?;
        }
        Ok(is_changed)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct UpgradeRecord {
    /// SQLite's `schema_version` of the earlier release's live database. A file copy has the same
    /// value, and a backup has a higher one.
    schema_cookie: Option<i64>,
    /// That database's `clock.uptime_s` and the time of its latest change.
    uptime_s: u64,
    changed_at: u64,
    /// The random ticket IDs of earlier releases, each with its rental's title and creation time.
    tickets: BTreeSet<(String, String, u64)>,
}

/// The first start on a database of an earlier schema.
pub(super) struct Upgrade {
    path: PathBuf,
    record: UpgradeRecord,
    /// Whether an upgrade has happened in this directory before.
    pub(super) is_repeated: bool,
    /// Whether the earlier release has run since then: it has switched a backup to WAL mode, or the
    /// database has later changes.
    pub(super) is_after_rollback: bool,
    pub(super) has_lost_changes: bool,
}

impl Upgrade {
    /// Must precede the migrations, which change the schema cookie.
    pub(super) fn inspect_database(
        connection: &Connection,
        database_path: &Path,
        is_wal: bool,
    ) -> anyhow::Result<Self> {
        let path = database_path.with_file_name(RECORD_FILE_NAME);
        let mut record = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => UpgradeRecord::default(),
            result => (result.and_then(|content| Ok(serde_json::from_slice(&content)?)))
                .with_context(|| format!("cannot read {path:?}"))?,
        };
        let cookie: i64 =
            connection.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        let previous_cookie = record.schema_cookie.replace(cookie - i64::from(!is_wal));
        Ok(Self {
            is_repeated: previous_cookie.is_some(),
            is_after_rollback: is_wal && previous_cookie.is_some_and(|previous| cookie > previous),
            has_lost_changes: path.with_file_name(MARKER_FILE_NAME).try_exists()?,
            path,
            record,
        })
    }

    /// Must follow the commit, so that the retry of a failed migration is no repeated upgrade.
    pub(super) fn save_record(&self) -> ApiResult<()> {
        save_file(&self.path, &serde_json::to_vec(&self.record).map_err(ApiError::internal)?)
    }

    /// Compares the migrated database with the record, and adds it to the record.
    pub(super) fn update_record(&mut self, store: &Store) -> ApiResult<()> {
        let sql = "SELECT uptime_s, backup_at IS NULL FROM clock";
        let (uptime_s, is_wal): (u64, bool) =
            store.transaction.query_row(sql, [], |row| row.try_into())?;
        let changed_at = store.get_latest_change_time()?;
        let is_newer = uptime_s > self.record.uptime_s || changed_at > self.record.changed_at;
        self.is_after_rollback |= self.is_repeated && is_wal && is_newer;
        (self.record.uptime_s, self.record.changed_at) =
            (uptime_s.max(self.record.uptime_s), changed_at.max(self.record.changed_at));
        let sql = "SELECT ticket_id, title_id, created_at FROM rentals UNION
            SELECT tickets.ticket_id, title_id, created_at FROM tickets JOIN rentals ON id = rental_id";
        let tickets = BTreeSet::from_iter(store.query_rows(sql, [], |row| Ok(row.try_into()?))?);
        // The earlier release may have started rentals between the backup and the previous upgrade.
        self.has_lost_changes |= !self.record.tickets.is_subset(&tickets);
        self.record.tickets.extend(tickets);
        Ok(())
    }

    /// Fills `lost_tickets` for a database that lacks the changes since `start_s`.
    pub(super) fn insert_lost_tickets(&self, store: &Store, start_s: u64) -> ApiResult<()> {
        let sql = "SELECT ticket_id FROM rentals UNION SELECT ticket_id FROM tickets";
        let known_ids =
            BTreeSet::<String>::from_iter(store.query_rows(sql, [], |row| Ok(row.get(0)?))?);
        for (ticket_id, title_id, created_at) in &self.record.tickets {
            // In 0.2.0, a viewer's rentals of a title share an ID, so a lost one can have a known ID.
            if *created_at >= start_s || !known_ids.contains(ticket_id) {
                let sql = "INSERT OR IGNORE INTO lost_tickets VALUES (?, ?)";
                store.execute(sql, (title_id, ticket_id))?;
            }
        }
        Ok(())
    }
}
