//! Detects that PostgreSQL may have lost commits, however few, without any file of the instance.
//!
//! A failover or a recovery to a point in time starts a new timeline, and the restore of a dump
//! creates new tables. Neither changes the copy of both that the database has stored.

use super::{Session, terms::Term};
use crate::{
    error::ApiResult,
    store::{heartbeat::HeartbeatFile, transaction::Store},
};

/// The system identifier, the timeline and the table's OID, or NULL on a standby. A WAL file's name starts
/// with its timeline.
pub(super) const ORIGIN_SQL: &str = "CASE WHEN NOT pg_is_in_recovery() THEN concat_ws(' ',
    (SELECT system_identifier FROM pg_control_system()), left(pg_walfile_name(pg_current_wal_lsn()), 8),
    'schema_version'::regclass::oid) END";

impl Session {
    /// Returns whether the stored origin is another, or `None` if the database has none yet.
    pub(super) fn has_other_origin(&self) -> ApiResult<Option<bool>> {
        let sql = format!("SELECT origin != coalesce({ORIGIN_SQL}, origin) FROM schema_version");
        Ok(self.run_batch(&sql)?.map(|text| text == "t"))
    }

    /// Makes this database the successor of all that the URL's other hosts have.
    pub(in crate::store) fn start_term(&self) -> ApiResult<()> {
        if self.servers.has_terms() {
            let sql = self.servers.lock_term_record().format_start_sql();
            self.run_batch(&sql)?;
        }
        Ok(())
    }

    /// Must run in an exclusive transaction, which `store` has, and which has read `term`.
    pub(super) fn complete_rollback(
        &self,
        store: &Store,
        file: &HeartbeatFile,
        term: Term,
    ) -> ApiResult<()> {
        let is_rolled_back =
            self.has_other_origin()? == Some(true) || self.backend.lacks_term(term);
        if is_rolled_back || store.is_behind_file(file)? {
            self.start_term()?;
        }
        match is_rolled_back {
            true => store.record_lost_interval(file, store.get_latest_change_time()?)?,
            false => store.complete_restoration(file)?,
        }
        self.run_batch(&format!("UPDATE schema_version SET origin = {ORIGIN_SQL}")).map(drop)
    }
}
