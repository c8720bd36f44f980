//! What the data directory records about upgrades from releases that write no heartbeats, for a later
//! start on a database from before one.

use std::{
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

fn save_file(path: &Path, content: &[u8]) -> ApiResult<()> {
    write_file(path, content).map_err(|error| ApiError::Storage(format!("{error:#}")))
}

#[derive(Default, Serialize, Deserialize)]
struct UpgradeRecord {
    /// The lowest SQLite `schema_version` of the earlier release's live databases. A file copy has
    /// its original's value, and a backup has a higher one.
    schema_cookie: Option<i64>,
    /// That database's `clock.uptime_s` and the time of its latest change.
    uptime_s: u64,
    changed_at: u64,
}

/// The first start on a database of such a release.
pub(super) struct Upgrade {
    path: PathBuf,
    record: UpgradeRecord,
    /// Whether an upgrade has happened in this directory before.
    pub(super) is_repeated: bool,
    /// Whether the earlier release has run since then: it has switched a backup to WAL mode, or the
    /// database has later changes.
    pub(super) is_after_rollback: bool,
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
        let (previous_cookie, live_cookie) = (record.schema_cookie, cookie - i64::from(!is_wal));
        record.schema_cookie = Some(live_cookie.min(previous_cookie.unwrap_or(live_cookie)));
        Ok(Self {
            is_repeated: previous_cookie.is_some(),
            is_after_rollback: is_wal && previous_cookie.is_some_and(|previous| cookie > previous),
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
            store.query_row(sql, (), |row| Ok((row.get(0)?, row.get(1)?)))?;
        let changed_at = store.get_latest_change_time()?;
        let is_newer = uptime_s > self.record.uptime_s || changed_at > self.record.changed_at;
        self.is_after_rollback |= self.is_repeated && is_wal && is_newer;
        (self.record.uptime_s, self.record.changed_at) =
            (uptime_s.max(self.record.uptime_s), changed_at.max(self.record.changed_at));
        Ok(())
    }
}
