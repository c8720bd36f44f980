//! Detects that PostgreSQL may have lost commits, however few, without any file of the instance.
//!
//! A failover or a recovery to a point in time starts a new timeline, and the restore of a dump
//! creates new tables. Neither changes the copy of both that the database has stored.

use super::{Session, timelines::TIMELINE_SQL};
use crate::{
    error::ApiResult,
    store::{heartbeat::HeartbeatFile, transaction::Store},
};

/// NULL on a standby.
fn format_origin_sql() -> String {
    format!("{TIMELINE_SQL} || ' ' || 'schema_version'::regclass::oid")
}

impl Session {
    /// Returns whether the stored origin is another, or `None` if the database has none yet.
    pub(super) fn has_other_origin(&self) -> ApiResult<Option<bool>> {
        let sql = format!(
            "SELECT origin != coalesce({}, origin) FROM schema_version",
            format_origin_sql()
        );
        Ok(self.run_batch(&sql)?.map(|text| text == "t"))
    }

    /// Must run in an exclusive transaction, which `store` has.
    pub(super) fn complete_rollback(&self, store: &Store, file: &HeartbeatFile) -> ApiResult<()> {
        match self.has_other_origin()? {
            Some(true) => store.record_lost_interval(file, store.get_latest_change_time()?)?,
            _ => store.complete_restoration(file)?,
        }
        self.run_batch(&format!("UPDATE schema_version SET origin = {}", format_origin_sql()))
            .map(drop)
    }
}
