//! The creation and the migration of PostgreSQL's tables (journal/postgres-migrations.md).

use std::time::Duration;

use super::Session;
use crate::{
    error::{ApiError, ApiResult},
    store::sqlite::SCHEMA_VERSION,
};

/// The first schema version that exists in PostgreSQL.
const FIRST_VERSION: usize = 7;

/// Element `n` yields schema version `FIRST_VERSION + n`, like SQLite's migration of that number.
pub(in crate::store) const POSTGRES_MIGRATIONS: [&str; SCHEMA_VERSION - FIRST_VERSION + 1] = [
    include_str!("../migrations/postgres/7.sql"),
    include_str!("../migrations/postgres/8.sql"),
    include_str!("../migrations/postgres/9.sql"),
];

/// A migration may rewrite every table.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(3600);

/// An advisory lock.
const SCHEMA_LOCK: &str = "hashtext('blindcast schema'), hashtext(current_schema())";

pub(super) fn check_version(version: usize) -> ApiResult<()> {
    let cause = match version {
        SCHEMA_VERSION => return Ok(()),
        FIRST_VERSION..SCHEMA_VERSION => format!(
            "schema version {version} is not {SCHEMA_VERSION}: start this release's storefront first"
        ),
        _ => format!(
            "unsupported schema version {version}: expected {FIRST_VERSION} to {SCHEMA_VERSION}"
        ),
    };
    Err(ApiError::Storage(cause))
}

impl Session {
    fn has_tables(&self) -> ApiResult<bool> {
        let sql = "SELECT 1 FROM pg_tables WHERE (schemaname, tablename) = (current_schema(), 'schema_version')";
        Ok(self.run_batch(sql)?.is_some())
    }

    pub(super) fn read_version(&self) -> ApiResult<usize> {
        if !self.has_tables()? {
            let cause =
                "it has no tables: run `blindcast storefront-restore`, or `storefront-move`";
            return Err(ApiError::Storage(cause.into()));
        }
        let version = self.run_batch("SELECT version FROM schema_version")?;
        (version.and_then(|text| text.parse().ok()))
            .ok_or_else(|| ApiError::Storage("it has no schema version".into()))
    }

    /// Starts a transaction that sees what a crash at this time would leave, and waits for no writer.
    /// Returns its schema version, which may be an earlier release's.
    pub(in crate::store) fn begin_snapshot(&self) -> ApiResult<usize> {
        self.run_batch("SET enable_seqscan = on; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
        match self.read_version()? {
            version @ FIRST_VERSION..SCHEMA_VERSION => Ok(version),
            version => check_version(version).map(|()| version),
        }
    }

    /// Starts a transaction that no other change of the schema runs beside. Returns whether the tables
    /// exist, which then have the current version within this transaction.
    pub(in crate::store) fn begin_schema_change(&self) -> ApiResult<bool> {
        // Each statement must see what the previous holder of the lock has committed.
        self.run_batch(&format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL enable_seqscan = on; SET LOCAL lock_timeout = 0;
            SELECT pg_advisory_xact_lock({SCHEMA_LOCK})"
        ))?;
        if !self.has_tables()? {
            return Ok(false);
        }
        match self.read_version()? {
            version @ FIRST_VERSION..SCHEMA_VERSION => {
                // Waits for the transactions of instances of the previous release.
                self.run_batch("LOCK identity IN EXCLUSIVE MODE")?;
                let migrations = &POSTGRES_MIGRATIONS[version + 1 - FIRST_VERSION..];
                let is_restored = self.drop_leftover_tables(migrations)?;
                self.run_migrations(migrations)?;
                if is_restored {
                    // See `rollback.rs`.
                    self.run_batch("UPDATE schema_version SET origin = 'dump'")?;
                }
                tracing::info!(version, SCHEMA_VERSION, "migrating the PostgreSQL database");
            }
            version => check_version(version)?,
        }
        Ok(true)
    }

    pub(in crate::store) fn create_tables(&self) -> ApiResult<()> {
        self.run_migrations(&POSTGRES_MIGRATIONS)?;
        self.run_batch(&format!("INSERT INTO schema_version VALUES ({SCHEMA_VERSION})")).map(drop)
    }

    /// `pg_restore --clean` of an earlier release's dump leaves the tables that it lacks. A migration
    /// has run if all of its tables exist; any other table of such a name is not the storefront's.
    /// Returns whether there were any.
    fn drop_leftover_tables(&self, migrations: &[&str]) -> ApiResult<bool> {
        let mut has_leftovers = false;
        for sql in migrations {
            let definitions = sql.split("CREATE TABLE ").skip(1);
            let names =
                Vec::from_iter(definitions.filter_map(|text| text.split(' ').next())).join(",");
            let sql = format!(
                "SELECT 1 FROM pg_tables WHERE schemaname = current_schema()
                HAVING array_agg(tablename::text) @> '{{{names}}}'"
            );
            if !names.is_empty() && self.run_batch(&sql)?.is_some() {
                self.run_batch(&format!("DROP TABLE {names}"))?;
                has_leftovers = true;
            }
        }
        Ok(has_leftovers)
    }

    fn run_migrations(&self, migrations: &[&str]) -> ApiResult<()> {
        let timeout = self.query_timeout.replace(MIGRATION_TIMEOUT);
        match migrations.iter().try_for_each(|sql| self.run_batch(sql).map(drop)) {
            Err(ApiError::Internal(cause)) => {
                return Err(ApiError::Storage(format!("its migration has failed: {cause}")));
            }
            result => result?,
        }
        self.query_timeout.set(timeout);
        self.run_batch(&format!("UPDATE schema_version SET version = {SCHEMA_VERSION}")).map(drop)
    }

    /// Migrates the tables of an earlier release in one transaction, unless another instance has.
    pub(super) fn migrate_tables(&self) -> ApiResult<()> {
        if self.read_version()? != SCHEMA_VERSION {
            self.begin_schema_change()?;
            self.run_batch("COMMIT")?;
        }
        Ok(())
    }
}
