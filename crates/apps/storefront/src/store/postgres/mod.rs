//! A PostgreSQL database that any number of instances share.
//!
//! Transactions are serializable, and are repeated after a conflict. Each holds a shared lock, so
//! a write that keeps losing can take that lock exclusively, and then cannot lose again. A read that
//! keeps losing takes a plain snapshot instead, because the winner may be a commit that waits for a standby.

mod rollback;
mod schema;
mod servers;
mod session;
mod terms;
mod url;

use std::{
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Context;
#[cfg(test)]
pub(super) use schema::POSTGRES_MIGRATIONS;
use schema::check_version;
use servers::PROBE_INTERVAL;
pub(super) use session::Session;
use terms::Term;
pub(super) use url::DatabaseUrl;

use super::{
    catalog_cache::CatalogCache,
    database::{Database, Locking},
    heartbeat::HeartbeatFile,
    transaction::{Connection, Identity, RevisionCache, Store},
    values::Parameters,
};
use crate::error::{ApiError, ApiResult};

/// Per instance, beside one for probes. PostgreSQL's default of 100 connections then serves seven
/// instances and a backup.
pub(super) const MAX_CONNECTION_COUNT: usize = 11;

/// All later transactions wait behind one that asks for the exclusive lock, so it asks for only a
/// second at a time, with this delay in between.
const EXCLUSIVE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Longer than a paused or dead instance keeps its locks.
const MAX_EXCLUSIVE_WAIT: Duration = Duration::from_secs(15);

/// Longer than a publication takes.
const MAX_SHARED_WAIT: Duration = Duration::from_secs(10);

const STANDBY_ERROR: &str =
    "PostgreSQL holds every commit until a synchronous standby has it (SyncRep), and none answers";

/// Time after which a transaction that keeps losing takes the exclusive lock. That stalls all others,
/// so a purchase with a few conflicts must not.
const MAX_OPTIMISTIC_DURATION: Duration = Duration::from_secs(3);

/// Conflicts after which a transaction counts as one that keeps losing.
const MAX_CONFLICT_COUNT: u32 = 2;

/// The upper bound of the random delay before a repetition, for each conflict so far.
const RETRY_DELAY: Duration = Duration::from_millis(4);

/// An advisory lock. Each instance's connections share it, so a restore can tell that none runs.
pub(super) const INSTANCE_LOCK: &str =
    "hashtext('blindcast instances'), hashtext(current_schema())";

/// A paused or disconnected instance must not keep its locks, for which the others would wait.
/// Only `tcp_user_timeout` applies while the server sends a result.
const INSTANCE_SETTINGS: &str = "SET idle_in_transaction_session_timeout = '5s';
    SET lock_timeout = '10s'; SET tcp_user_timeout = '5s'; SET tcp_keepalives_idle = 10;
    SET tcp_keepalives_interval = 2; SET tcp_keepalives_count = 5";

const SERIALIZABLE: &str = "SERIALIZABLE";

/// Takes the transaction's snapshot.
const START_SQL: &str =
    "SELECT floor(extract(epoch FROM clock_timestamp()) * 1000)::bigint, catalog_version, version,
        tableoid::bigint, term
    FROM schema_version";

/// What a transaction reads when it begins.
struct Start {
    now_ms: u64,
    catalog_tag: Arc<str>,
    table_id: u64,
    term: Term,
}

struct Instance {
    session: Session,
    identity: Identity,
    /// `pg_restore` replaces the tables, and ends no connection.
    table_id: u64,
}

pub(super) struct Postgres {
    url: DatabaseUrl,
    heartbeat_file: HeartbeatFile,
    idle_connections: Mutex<Vec<Instance>>,
    catalog_cache: CatalogCache,
    /// A wait for the lock has timed out, so each transaction first looks for a held commit.
    is_lock_stalled: AtomicBool,
}

impl Session {
    fn read_start_after(&self, statements: &str) -> ApiResult<Start> {
        let row = self.query_after_batch(statements, START_SQL)?.pop();
        let row = row.ok_or_else(|| ApiError::Storage("it has no schema version".into()))?;
        // Another release may have migrated the tables since this connection was opened.
        check_version(row.get(2)?)?;
        let term = Term { term: row.get(4)? };
        Ok(Start { now_ms: row.get(0)?, catalog_tag: row.get(1)?, table_id: row.get(3)?, term })
    }

    /// The lock precedes the first query, which takes the snapshot. The wait for it ends after a second.
    fn begin_transaction(&self, locking: Locking, isolation: &str) -> ApiResult<Start> {
        let lock = |mode| {
            format!(
                "SET LOCAL lock_timeout = '1s'; LOCK identity IN {mode} MODE; SET LOCAL lock_timeout = '10s'"
            )
        };
        let rest = match locking {
            Locking::Optimistic | Locking::ReadOnly => lock("ROW SHARE"),
            Locking::Scan => "SET LOCAL idle_in_transaction_session_timeout = '10min'".into(),
            Locking::Exclusive => lock("EXCLUSIVE"),
        };
        let access = if locking.is_write() { "" } else { "READ ONLY" };
        self.read_start_after(&format!("BEGIN ISOLATION LEVEL {isolation} {access}; {rest}"))
    }

    /// Returns whether a commit of any instance waits for a standby. It keeps its lock meanwhile.
    fn has_held_commit(&self) -> ApiResult<bool> {
        let sql = format!(
            "SELECT 1 FROM pg_stat_activity WHERE application_name = current_setting('application_name')
            AND wait_event = 'SyncRep' AND query_start < now() - interval '{} s'",
            PROBE_INTERVAL.as_secs()
        );
        Ok(self.run_batch(&sql)?.is_some())
    }
}

impl Postgres {
    /// Creates the tables only if `is_new`. Only then must the server be reachable.
    pub(super) fn open(
        url: DatabaseUrl,
        heartbeat_file: HeartbeatFile,
        is_new: bool,
    ) -> anyhow::Result<Self> {
        let postgres = Self {
            url,
            heartbeat_file,
            idle_connections: Mutex::default(),
            catalog_cache: CatalogCache::default(),
            is_lock_stalled: AtomicBool::new(false),
        };
        if is_new {
            let session = Session::connect(&postgres.url)?;
            if !session.begin_schema_change()? {
                session.create_tables()?;
                let seed = [rand::random::<[u8; 32]>()].into_arguments()?;
                session.execute("INSERT INTO identity VALUES (?)", &seed)?;
                session.run_batch("INSERT INTO clock DEFAULT VALUES")?;
            }
            session.run_batch("COMMIT")?;
        }
        match postgres.connect() {
            Ok(connection) => postgres.lock_idle_connections().push(connection),
            Err(error) if is_new => return Err(error.into()),
            Err(error) => tracing::error!("{error}"),
        }
        Ok(postgres)
    }

    pub(super) fn read_snapshot<T>(
        url: &DatabaseUrl,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> anyhow::Result<T> {
        let read = || {
            let session = Session::connect(url)?;
            check_version(session.begin_snapshot()?)?;
            let Start { now_ms, .. } = session.read_start_after("SELECT 1")?;
            let (identity, cache) = (Identity::read_from(&session)?, RevisionCache::default());
            operation(&Store::new(&session, &identity, &cache, now_ms))
        };
        read().context("cannot read the PostgreSQL database")
    }

    fn lock_idle_connections(&self) -> MutexGuard<'_, Vec<Instance>> {
        self.idle_connections.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Each new connection checks for PostgreSQL's own restores and failovers.
    fn connect(&self) -> ApiResult<Instance> {
        let session = Session::connect(&self.url)?;
        session.run_batch(&format!(
            "{INSTANCE_SETTINGS}; SELECT pg_advisory_lock_shared({INSTANCE_LOCK})"
        ))?;
        session.migrate_tables()?;
        let (identity, cache) = (Identity::read_from(&session)?, RevisionCache::default());
        let Start { table_id, term, .. } = session.read_start_after("SELECT 1")?;
        if session.has_other_origin()? != Some(false)
            || session.backend.lacks_term(term)
            || Store::new(&session, &identity, &cache, 0).is_behind_file(&self.heartbeat_file)?
        {
            session.run_batch("SET idle_in_transaction_session_timeout = '10min'")?;
            let Start { now_ms, term, .. } =
                session.begin_transaction(Locking::Exclusive, SERIALIZABLE)?;
            let store = Store::new(&session, &identity, &cache, now_ms);
            session.complete_rollback(&store, &self.heartbeat_file, term)?;
            session.run_batch(&format!("COMMIT; {INSTANCE_SETTINGS}"))?;
        }
        Ok(Instance { session, identity, table_id })
    }

    /// Fails if connecting has since `time`, so that the transactions which waited for that attempt
    /// do not repeat it one after another.
    pub(super) fn check_failure_since(&self, time: Instant) -> ApiResult<()> {
        self.url.0.check_failure_since(time)
    }

    /// See [`terms`]. `database` has this backend.
    pub(super) async fn discard_other_hosts(&self, database: &Database) -> ApiResult<()> {
        let commit_write = database.transact(|store| {
            store.advance_loss_sequence()?;
            store.query_value(&terms::format_state_sql(), ())
        });
        self.url.0.discard_other_hosts(commit_write).await
    }

    /// Returns as soon as a commit is known to wait for a standby. Any further one would wait too.
    pub(super) async fn wait_for_held_commit(&self) -> ApiError {
        _ = self.url.0.held_commit_count.subscribe().wait_for(|count| *count > 0).await;
        ApiError::Storage(STANDBY_ERROR.into())
    }

    /// Returns a connection with a new transaction.
    fn begin_transaction(&self, locking: Locking, isolation: &str) -> ApiResult<(Instance, Start)> {
        let first_attempt = Instant::now();
        loop {
            let idle = self.lock_idle_connections().pop();
            let idle = idle.filter(|connection| !connection.session.is_outdated());
            let is_new = idle.is_none();
            let connection = idle.map_or_else(|| self.connect(), Ok)?;
            let must_check =
                locking == Locking::Exclusive || self.is_lock_stalled.load(Ordering::Relaxed);
            let is_held = if must_check { connection.session.has_held_commit() } else { Ok(false) };
            // A held commit keeps its lock. Asking for that would only stall the reads of all instances.
            if is_held == Ok(true) && locking.is_write() {
                self.lock_idle_connections().push(connection);
                return Err(ApiError::Storage(STANDBY_ERROR.into()));
            }
            let start = is_held.and_then(|is_held| {
                self.is_lock_stalled.fetch_and(is_held || !must_check, Ordering::Relaxed);
                let (session, locking) =
                    (&connection.session, if is_held { Locking::Scan } else { locking });
                let start = session.begin_transaction(locking, isolation)?;
                session.servers.observe_term(&session.backend, start.term).map(|()| start)
            });
            match start {
                Ok(start) if start.table_id == connection.table_id => {
                    return Ok((connection, start));
                }
                Ok(_) => self.lock_idle_connections().clear(),
                Err(ApiError::Busy) => {
                    connection.session.roll_back()?;
                    self.lock_idle_connections().push(connection);
                    self.is_lock_stalled.store(true, Ordering::Relaxed);
                    let is_exclusive = locking == Locking::Exclusive;
                    if first_attempt.elapsed()
                        >= if is_exclusive { MAX_EXCLUSIVE_WAIT } else { MAX_SHARED_WAIT }
                    {
                        return Err(ApiError::Busy);
                    }
                    if is_exclusive {
                        sleep(EXCLUSIVE_RETRY_DELAY);
                    }
                }
                Err(error) if is_new => return Err(error),
                // The server may have restarted since the connections' last use.
                Err(_) => self.lock_idle_connections().clear(),
            }
        }
    }

    /// If the connection fails during the commit, the error does not say whether that took effect.
    pub(super) fn transact<T>(
        &self,
        cache: &RevisionCache,
        locking: Locking,
        now_ms: Option<u64>,
        mut operation: impl FnMut(&Store) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let (start, mut conflict_count) = (Instant::now(), 0);
        loop {
            let (locking, isolation) = match locking {
                _ if conflict_count < MAX_CONFLICT_COUNT => (locking, SERIALIZABLE),
                Locking::ReadOnly | Locking::Scan => (locking, "REPEATABLE READ"),
                _ if start.elapsed() < MAX_OPTIMISTIC_DURATION => (locking, SERIALIZABLE),
                _ => (Locking::Exclusive, SERIALIZABLE),
            };
            let (connection, Start { now_ms: clock_ms, catalog_tag, .. }) =
                self.begin_transaction(locking, isolation)?;
            let Instance { session, identity, .. } = &connection;
            let store = Store::new(session, identity, cache, now_ms.unwrap_or(clock_ms));
            store.catalog.replace(Some((&self.catalog_cache, catalog_tag)));
            let result =
                operation(&store).and_then(|value| session.run_batch("COMMIT").map(|_| value));
            let is_reusable = match &result {
                Ok(_) => true,
                Err(ApiError::Storage(_)) => false,
                Err(_) => session.roll_back().is_ok(),
            };
            match is_reusable {
                true => self.lock_idle_connections().push(connection),
                // Each of the others would take as long to find its server dead.
                false => self.lock_idle_connections().clear(),
            }
            match result {
                Err(ApiError::Serialization(cause)) if locking != Locking::Exclusive => {
                    conflict_count += 1;
                    tracing::debug!(cause, conflict_count, "repeating a transaction");
                    sleep((RETRY_DELAY * conflict_count).mul_f64(rand::random()));
                }
                result => return result,
            }
        }
    }
}
