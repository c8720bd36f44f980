//! The SQLite database. Each request is one transaction, which is on disk before it is answered.

mod orders;
mod rentals;
#[cfg(test)]
mod tests;
mod titles;

use std::{
    fs::{DirBuilder, OpenOptions},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
    str::FromStr,
    sync::{Arc, Mutex},
};

use anyhow::{Context, bail};
use blindcast_format::SigningKey;
pub(crate) use orders::Payment;
pub(crate) use rentals::{Rental, ViewerId};
use rusqlite::{Connection, Row, Transaction, TransactionBehavior};
pub(crate) use titles::StoredTitle;
use tokio::sync::Semaphore;

use crate::error::{ApiError, ApiResult};

const SCHEMA_VERSION: u32 = 1;

/// Seconds for which unpaid orders, expired free rentals and request nonces are kept.
const RETENTION_S: u64 = 90 * 24 * 3600;

/// A few seconds of work. Further requests are refused at once instead of timing out.
const MAX_QUEUED_TRANSACTION_COUNT: usize = 4096;

#[derive(Clone)]
pub(crate) struct Database {
    connection: Arc<Mutex<Connection>>,
    queue_slots: Arc<Semaphore>,
}

/// The database during one transaction.
pub(crate) struct Store<'a> {
    transaction: Transaction<'a>,
    pub(crate) now_s: u64,
}

impl Database {
    /// Returns the database in `directory` and the storefront's signing key. Creates both if new.
    pub(crate) fn open(directory: &Path) -> anyhow::Result<(Self, SigningKey)> {
        let path = directory.join("storefront.sqlite");
        let open_file = || {
            // The file holds title keys. SQLite gives its journals the same permissions.
            DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
            OpenOptions::new().create(true).append(true).mode(0o600).open(&path)?;
            Self::initialize(Connection::open(&path)?)
        };
        open_file().with_context(|| format!("cannot open {path:?}"))
    }

    fn initialize(mut connection: Connection) -> anyhow::Result<(Self, SigningKey)> {
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;",
        )?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        match transaction.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? {
            0 => {
                transaction.execute_batch(include_str!("schema.sql"))?;
                transaction
                    .execute("INSERT INTO identity VALUES (?)", [rand::random::<[u8; 32]>()])?;
                transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            }
            SCHEMA_VERSION => {}
            actual => bail!("unsupported schema version {actual}: expected {SCHEMA_VERSION}"),
        }
        let seed = transaction.query_row("SELECT seed FROM identity", [], |row| row.get(0))?;
        transaction.commit()?;
        let connection = Arc::new(Mutex::new(connection));
        let queue_slots = Arc::new(Semaphore::new(MAX_QUEUED_TRANSACTION_COUNT));
        Ok((Self { connection, queue_slots }, SigningKey::from_seed(&seed)))
    }

    /// Runs `operation` in a transaction, which an error rolls back.
    pub(crate) async fn transact<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        // The task holds the slot, because it stays queued when its request is dropped.
        let slot = self.queue_slots.clone().try_acquire_owned().map_err(|_| ApiError::Busy)?;
        let database = self.clone();
        let run_transaction = move || {
            let _slot = slot;
            database.transact_at(crate::get_unix_seconds(), operation)
        };
        tokio::task::spawn_blocking(run_transaction).await.map_err(ApiError::internal)?
    }

    fn transact_at<T>(
        &self,
        now_s: u64,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> ApiResult<T> {
        // A panic rolls its transaction back, so the connection remains usable.
        let mut connection =
            self.connection.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        let store = Store { transaction: connection.transaction()?, now_s };
        let value = operation(&store)?;
        store.transaction.commit()?;
        Ok(value)
    }
}

impl Store<'_> {
    fn execute(&self, sql: &str, parameters: impl rusqlite::Params) -> ApiResult<usize> {
        Ok(self.transaction.prepare_cached(sql)?.execute(parameters)?)
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl rusqlite::Params,
        convert_row: impl FnMut(&Row) -> ApiResult<T>,
    ) -> ApiResult<Vec<T>> {
        self.transaction.prepare_cached(sql)?.query_and_then(parameters, convert_row)?.collect()
    }

    pub(crate) fn record_nonce(&self, nonce: [u8; 16]) -> ApiResult<()> {
        match self.execute("INSERT OR IGNORE INTO nonces VALUES (?, ?)", (nonce, self.now_s))? {
            0 => Err(ApiError::Forbidden("the request has been sent before".into())),
            _ => Ok(()),
        }
    }

    /// Deletes old rows of the kinds that anyone can create at no cost.
    pub(crate) fn prune_rows(&self) -> ApiResult<()> {
        for sql in [
            "DELETE FROM nonces WHERE created_at < ?",
            "DELETE FROM orders WHERE rental_id IS NULL AND NOT is_refunded AND created_at < ?",
            "DELETE FROM rentals WHERE source = 'free' AND expires_at < ?",
        ] {
            self.execute(sql, [self.now_s.saturating_sub(RETENTION_S)])?;
        }
        Ok(())
    }
}

fn parse_column<T: FromStr<Err: ToString>>(row: &Row, name: &str) -> ApiResult<T> {
    row.get::<_, String>(name)?.parse().map_err(ApiError::internal)
}
