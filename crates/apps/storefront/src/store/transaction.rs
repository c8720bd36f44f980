//! One transaction, on which the other modules define their queries.
//!
//! Each query is written once, with SQLite's placeholders, in SQL that both databases accept.
//! `migrations/postgres/7.sql` defines the scalar functions that only SQLite has built in.
//!
//! `title_id || ''` keeps a lookup off the title's index. PostgreSQL would choose that while the table
//! is small, and each purchase would then read, and conflict with, all others.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    num::NonZeroUsize,
    sync::{Arc, Mutex, PoisonError},
};

use blindcast_format::SigningKey;
use rusqlite::types::FromSql;

use super::{
    catalog_cache::{CATALOG_TABLES, CatalogCache},
    postgres::Session,
    values::{Arguments, Parameters, Row, Value},
};
use crate::{
    error::{ApiError, ApiResult},
    revision::Revision,
};

/// Seconds of uptime for which unpaid orders, expired free rentals and request nonces are kept.
pub(super) const RETENTION_S: u64 = 90 * 24 * 3600;

/// A feature film's revision takes about 100 kB.
const CACHED_REVISION_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// What the two databases do differently within a transaction.
pub(super) trait Connection {
    fn execute(&self, sql: &str, arguments: &Arguments) -> ApiResult<usize>;

    fn query(&self, sql: &str, arguments: &Arguments) -> ApiResult<Vec<Row>>;

    /// Like `execute`, but it may be sent with the next statement, which then returns its error.
    fn send_write(&self, sql: &str, arguments: Arguments) -> ApiResult<()> {
        self.execute(sql, &arguments).map(drop)
    }

    /// Returns the connection if its queries take round trips.
    fn as_remote(&self) -> Option<&Session> {
        None
    }

    /// Returns a `record_index` that no rental has. Concurrent calls do not conflict.
    fn allocate_record_index(&self) -> ApiResult<u64>;

    /// Makes the IDs of later rentals greater than `id`.
    fn skip_rental_ids(&self, id: u64) -> ApiResult<()>;
}

/// The storefront's secret, which never changes within a database.
pub(super) struct Identity {
    pub(super) seed: [u8; 32],
    pub(super) signing_key: SigningKey,
}

impl Identity {
    pub(super) fn read_from(connection: &dyn Connection) -> ApiResult<Self> {
        let row = connection.query("SELECT seed FROM identity", &Arguments::default())?.pop();
        let seed = row.ok_or_else(|| ApiError::Storage("it has no key".into()))?.get(0)?;
        Ok(Self { seed, signing_key: SigningKey::from_seed(&seed) })
    }
}

/// The revisions that have been verified and decrypted, by `revisions.tag`.
pub(super) struct RevisionCache(Mutex<lru::LruCache<i64, Arc<Revision>>>);

impl Default for RevisionCache {
    fn default() -> Self {
        Self(Mutex::new(lru::LruCache::new(CACHED_REVISION_COUNT)))
    }
}

impl RevisionCache {
    pub(super) fn get_or_open(
        &self,
        tag: i64,
        open_revision: impl FnOnce() -> ApiResult<Revision>,
    ) -> ApiResult<Arc<Revision>> {
        let lock_cache = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(revision) = lock_cache().get(&tag) {
            return Ok(revision.clone());
        }
        let revision = Arc::new(open_revision()?);
        lock_cache().put(tag, revision.clone());
        Ok(revision)
    }
}

type QueryResults = BTreeMap<(String, Vec<Value>), Arc<[Row]>>;

/// The database during one transaction.
pub(crate) struct Store<'a> {
    pub(super) connection: &'a dyn Connection,
    seed: &'a [u8; 32],
    /// The key to which owners delegate.
    pub(crate) signing_key: &'a SigningKey,
    /// The database's clock at the start of the transaction, which all instances share.
    pub(crate) now_ms: u64,
    pub(crate) now_s: u64,
    pub(super) revision_cache: &'a RevisionCache,
    /// The results of the reads since the last write to their tables. A repeated read costs no round trip.
    results: RefCell<QueryResults>,
    /// The queries that a running `prefetch_rows` has collected.
    collected: RefCell<Option<Vec<(String, Arguments)>>>,
    /// With the tag of the transaction's snapshot. `None` on SQLite, and after a write to the catalog.
    pub(super) catalog: RefCell<Option<(&'a CatalogCache, Arc<str>)>>,
}

impl<'a> Store<'a> {
    pub(super) fn new(
        connection: &'a dyn Connection,
        identity: &'a Identity,
        revision_cache: &'a RevisionCache,
        now_ms: u64,
    ) -> Self {
        let (Identity { seed, signing_key }, results) = (identity, RefCell::default());
        Self {
            connection,
            seed,
            signing_key,
            now_ms,
            now_s: now_ms / 1000,
            revision_cache,
            results,
            collected: RefCell::default(),
            catalog: RefCell::default(),
        }
    }

    fn invalidate_results(&self, write_sql: &str) {
        assert!(self.collected.borrow().is_none(), "a prefetch must not write: {write_sql}");
        // Any other statement affects all results: a deletion can cascade to other tables.
        let rest = write_sql.strip_prefix("UPDATE ").or(write_sql.strip_prefix("INSERT INTO "));
        let mut names =
            rest.unwrap_or_default().split(|character: char| !matches!(character, 'a'..='z' | '_'));
        let name = names.next().unwrap_or_default();
        self.results.borrow_mut().retain(|(sql, _), _| !sql.contains(name));
        self.catalog
            .borrow_mut()
            .take_if(|_| CATALOG_TABLES.iter().any(|table| write_sql.contains(table)));
    }

    /// Returns the number of changed rows.
    pub(super) fn execute(&self, sql: &str, parameters: impl Parameters) -> ApiResult<usize> {
        self.invalidate_results(sql);
        self.connection.execute(sql, &parameters.into_arguments()?)
    }

    /// Like `execute`, without a round trip of its own.
    pub(super) fn send_write(&self, sql: &str, parameters: impl Parameters) -> ApiResult<()> {
        self.invalidate_results(sql);
        self.connection.send_write(sql, parameters.into_arguments()?)
    }

    /// Runs the queries of `read_rows` in one round trip, so that repeating them takes none. Within it,
    /// each has no rows. A query whose arguments are wrong for that reason only goes unused.
    pub(super) fn prefetch_rows(&self, read_rows: impl FnOnce()) -> ApiResult<()> {
        let Some(session) = self.connection.as_remote() else { return Ok(()) };
        self.collected.replace(Some(Vec::new()));
        read_rows();
        let queries = self.collected.take().unwrap_or_default();
        for (rows, (sql, arguments)) in session.query_all(&queries)?.into_iter().zip(queries) {
            self.results.borrow_mut().insert((sql, arguments.values), rows.into());
        }
        Ok(())
    }

    fn fetch_rows(&self, sql: &str, arguments: Arguments) -> ApiResult<Arc<[Row]>> {
        if !sql.starts_with("SELECT") {
            self.invalidate_results(sql);
            return self.connection.query(sql, &arguments).map(Arc::from);
        }
        let key = (sql.to_owned(), arguments.values.clone());
        if let Some(rows) = self.results.borrow().get(&key) {
            return Ok(rows.clone());
        }
        if let Some(queries) = &mut *self.collected.borrow_mut() {
            if !queries.iter().any(|(text, other)| (text, &other.values) == (&key.0, &key.1)) {
                queries.push((key.0, arguments));
            }
            return Ok(Arc::default());
        }
        let rows = Arc::from(self.connection.query(sql, &arguments)?);
        self.results.borrow_mut().insert(key, Arc::clone(&rows));
        Ok(rows)
    }

    pub(super) fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Parameters,
        convert_row: impl FnMut(&Row) -> ApiResult<T>,
    ) -> ApiResult<Vec<T>> {
        self.fetch_rows(sql, parameters.into_arguments()?)?.iter().map(convert_row).collect()
    }

    /// Like `query_rows`, for a query that reads only what the catalog's tag covers.
    pub(super) fn query_catalog<T>(
        &self,
        sql: &'static str,
        parameters: impl Parameters,
        convert_row: impl FnMut(&Row) -> ApiResult<T>,
    ) -> ApiResult<Vec<T>> {
        let (arguments, catalog) = (parameters.into_arguments()?, self.catalog.borrow().clone());
        // Other transactions would share the empty result that a prefetch gives.
        let collected = self.collected.take();
        let rows = match catalog {
            Some((cache, tag)) => cache.get_or_fetch((tag, sql, arguments.values.clone()), || {
                self.fetch_rows(sql, arguments)
            }),
            None => self.fetch_rows(sql, arguments),
        };
        self.collected.replace(collected);
        rows?.iter().map(convert_row).collect()
    }

    /// Converts the result of a query that always has one row.
    pub(super) fn query_row<T>(
        &self,
        sql: &str,
        parameters: impl Parameters,
        convert_row: impl FnMut(&Row) -> ApiResult<T>,
    ) -> ApiResult<T> {
        (self.query_rows(sql, parameters, convert_row)?.pop())
            .ok_or_else(|| ApiError::Internal(format!("the query has no result: {sql}")))
    }

    pub(super) fn query_value<T: FromSql>(
        &self,
        sql: &str,
        parameters: impl Parameters,
    ) -> ApiResult<T> {
        self.query_row(sql, parameters, |row| row.get(0))
    }

    pub(crate) fn compute_mac(&self, context: &str, message: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key(context, self.seed), message)
    }

    /// Fails like `record_nonce`, and writes nothing.
    pub(crate) fn check_nonce(&self, nonce: [u8; 16]) -> ApiResult<()> {
        match self.query_value("SELECT EXISTS (SELECT 1 FROM nonces WHERE nonce = ?)", [nonce])? {
            true => Err(ApiError::AlreadyApplied),
            false => Ok(()),
        }
    }

    pub(crate) fn record_nonce(&self, nonce: [u8; 16]) -> ApiResult<()> {
        let sql = "INSERT INTO nonces VALUES (?, ?, NULL) ON CONFLICT DO NOTHING";
        match self.execute(sql, (nonce, self.now_s))? {
            0 => Err(ApiError::AlreadyApplied),
            _ => Ok(()),
        }
    }

    /// Adds `elapsed_s` to the uptime, and deletes old rows of the kinds that cost nothing to create.
    pub(crate) fn prune_rows(&self, elapsed_s: u64) -> ApiResult<()> {
        self.execute("UPDATE clock SET uptime_s = uptime_s + ?", [elapsed_s])?;
        self.execute("DELETE FROM instances WHERE served_at < ?", [self.now_s as i64 - 86_400])?;
        for (table, is_obsolete) in [
            ("nonces", "?1 IS NOT NULL"),
            ("orders", "?1 IS NOT NULL AND paid_at IS NULL AND refunded_at IS NULL"),
            ("rentals", "source = 'free' AND expires_at < ?1"),
        ] {
            let sql = format!(
                "UPDATE {table} SET obsolete_since = iif({is_obsolete}, uptime_s, NULL) FROM clock
                WHERE ({is_obsolete}) = (obsolete_since IS NULL)"
            );
            self.execute(&sql, [self.now_s])?;
            let sql = format!(
                "DELETE FROM {table} WHERE obsolete_since <= (SELECT uptime_s FROM clock) - ?"
            );
            self.execute(&sql, [RETENTION_S])?;
        }
        Ok(())
    }
}
