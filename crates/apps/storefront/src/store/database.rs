//! Transactions on either database.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use blindcast_format::PublicKey;
use blindcast_process::files::{read_backup_time_s, write_file};
use futures_util::future::OptionFuture;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

use super::{
    client_queues::ClientQueues,
    heartbeat::HeartbeatFile,
    postgres::{DatabaseUrl, MAX_CONNECTION_COUNT, Postgres},
    sqlite::{FILE_NAME, Sqlite},
    sqlite_readers::MAX_READER_COUNT,
    transaction::{RevisionCache, Store},
    write_queue::{MAX_BATCH_LENGTH, Write, WriteQueue},
};
use crate::error::{ApiError, ApiResult};

/// An empty file that says that its directory has had a database.
const MARKER_FILE_NAME: &str = "database-created";

/// A few seconds of work. Further requests are refused at once instead of timing out.
const MAX_QUEUED_TRANSACTION_COUNT: usize = 4096;

/// A transaction that has waited this long for a connection is refused.
const CONNECTION_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Transactions of one client that run or wait beside the others'. One client can still use every connection.
const SLOT_COUNT_PER_CLIENT: usize = 12;

/// Connections that no write gets, because a commit keeps its own for as long as the standby is dead.
const READ_CONNECTION_COUNT: usize = 2;

/// Where a storefront keeps its state.
#[derive(Clone, clap::Args)]
pub(crate) struct DatabaseOptions {
    /// The storefront's data directory, which has the database unless that is in PostgreSQL
    #[arg(long, value_name = "DIR")]
    pub(crate) data_dir: PathBuf,
    /// PostgreSQL database that several storefronts share, as postgres://USER:PASSWORD@HOST/NAME;
    /// prefer the environment variable [default: SQLite in --data-dir]
    #[arg(long, value_name = "URL", env = "BLINDCAST_DATABASE_URL", hide_env_values = true)]
    pub(crate) database_url: Option<String>,
}

impl DatabaseOptions {
    /// Not a value parser, whose error would print the URL with its password.
    pub(super) fn parse_url(&self) -> anyhow::Result<Option<DatabaseUrl>> {
        let url: Option<DatabaseUrl> = self.database_url.as_deref().map(str::parse).transpose()?;
        Ok(url.inspect(|url| url.load_term(&self.data_dir, false)))
    }
}

/// How a transaction relates to concurrent ones. All writes are serializable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Locking {
    /// It is repeated after a conflict.
    Optimistic,
    /// Like `Optimistic`, but it only reads, so it waits for no writer except an exclusive one.
    ReadOnly,
    /// Like `ReadOnly`, but it takes no lock, so it may last long.
    Scan,
    /// No other runs beside it, so the order of their clock readings is their serial order.
    Exclusive,
}

impl Locking {
    pub(super) fn is_write(self) -> bool {
        matches!(self, Self::Optimistic | Self::Exclusive)
    }
}

pub(super) enum Backend {
    Sqlite(Box<Sqlite>),
    Postgres(Postgres),
}

pub(super) struct Shared {
    pub(super) backend: Backend,
    heartbeat_file: HeartbeatFile,
    revision_cache: RevisionCache,
    /// Whether a transaction has had a storage error since the last successful health check.
    has_failed: AtomicBool,
    /// The storefront's key and the database's clock in the latest transaction, and when that was.
    latest: Mutex<Option<(PublicKey, u64, Instant)>>,
    queue_slots: Semaphore,
    client_queues: ClientQueues,
    /// Waiting transactions hold no thread, which the pages' files need.
    connection_slots: Arc<Semaphore>,
    /// PostgreSQL's writers take one of these first.
    write_slots: Arc<Semaphore>,
    /// SQLite's writers wait here instead.
    write_queue: WriteQueue,
    /// One client's writes can fill a batch, because a commit costs the same for any number of them.
    batch_queues: ClientQueues,
}

#[derive(Clone)]
pub(crate) struct Database(pub(super) Arc<Shared>);

/// Returns whether a storefront has stored anything in `directory`, which then needs its database.
fn has_earlier_state(directory: &Path) -> bool {
    [MARKER_FILE_NAME, "client-state"].iter().any(|name| directory.join(name).exists())
        || read_backup_time_s(directory) != 0
}

pub(super) fn mark_directory(directory: &Path) {
    let path = directory.join(MARKER_FILE_NAME);
    if !path.exists()
        && let Err(error) = write_file(&path, &[])
    {
        tracing::warn!("{error:#}");
    }
}

impl Database {
    /// Opens the database. The first start in a directory creates it, with a new signing key,
    /// unless it exists.
    ///
    /// If it is missing or unreachable at a later start, transactions fail until it returns.
    pub(crate) fn open(options: &DatabaseOptions) -> anyhow::Result<Self> {
        let directory = &options.data_dir;
        let is_new = !has_earlier_state(directory);
        let heartbeat_file = HeartbeatFile::in_directory(directory);
        let (backend, connection_count) = match options.parse_url()? {
            None => (Backend::Sqlite(Sqlite::open(directory, is_new)?.into()), MAX_READER_COUNT),
            Some(url) => {
                let path = directory.join(FILE_NAME);
                anyhow::ensure!(
                    !path.exists(),
                    "--database-url would ignore {path:?}: run `blindcast storefront-move` first"
                );
                super::sqlite::create_directory(directory)?;
                url.load_term(directory, true);
                let postgres = Postgres::open(url, heartbeat_file.clone(), is_new)?;
                (Backend::Postgres(postgres), MAX_CONNECTION_COUNT)
            }
        };
        mark_directory(directory);
        Ok(Self(Arc::new(Shared {
            backend,
            heartbeat_file,
            revision_cache: RevisionCache::default(),
            has_failed: AtomicBool::new(false),
            latest: Mutex::default(),
            queue_slots: Semaphore::new(MAX_QUEUED_TRANSACTION_COUNT),
            client_queues: ClientQueues::new(SLOT_COUNT_PER_CLIENT),
            connection_slots: Arc::new(Semaphore::new(connection_count)),
            write_slots: Arc::new(Semaphore::new(MAX_CONNECTION_COUNT - READ_CONNECTION_COUNT)),
            write_queue: WriteQueue::default(),
            batch_queues: ClientQueues::new(MAX_BATCH_LENGTH),
        })))
    }

    /// Runs `operation` on a snapshot of the database, which it neither migrates nor locks.
    pub(crate) fn read_snapshot<T>(
        options: &DatabaseOptions,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> anyhow::Result<T> {
        match options.parse_url()? {
            None => Sqlite::read_snapshot(&options.data_dir, operation),
            Some(url) => Postgres::read_snapshot(&url, operation),
        }
    }

    /// Returns whether other instances can use the database too.
    pub(crate) fn is_shared(&self) -> bool {
        matches!(self.0.backend, Backend::Postgres(_))
    }

    /// Keeps all processes from a second PostgreSQL host that accepts writes.
    pub(crate) async fn discard_other_hosts(&self) -> ApiResult<()> {
        match &self.0.backend {
            Backend::Sqlite(_) => Ok(()),
            Backend::Postgres(postgres) => postgres.discard_other_hosts(self).await,
        }
    }

    fn lock_latest(&self) -> MutexGuard<'_, Option<(PublicKey, u64, Instant)>> {
        self.0.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for the database only if no transaction has run yet.
    async fn get_latest(&self) -> ApiResult<(PublicKey, u64, Instant)> {
        if self.lock_latest().is_none() {
            self.transact(|_| Ok(())).await?;
        }
        Ok(self.lock_latest().expect("a transaction has run"))
    }

    pub(crate) async fn get_public_key(&self) -> ApiResult<PublicKey> {
        Ok(self.get_latest().await?.0)
    }

    /// Returns the database's clock, which background jobs read every second.
    pub(crate) async fn estimate_time_ms(&self) -> ApiResult<u64> {
        let (_, time_ms, read_at) = self.get_latest().await?;
        Ok(time_ms + read_at.elapsed().as_millis() as u64)
    }

    pub(crate) fn get_heartbeat_file(&self) -> HeartbeatFile {
        self.0.heartbeat_file.clone()
    }

    /// Runs `operation` in a transaction, which an error rolls back. A conflict repeats it.
    pub(crate) async fn transact<T: Send + 'static>(
        &self,
        operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.spawn_transaction(Locking::Optimistic, operation).await
    }

    /// Like `transact`, for an `operation` that writes nothing.
    pub(crate) async fn read_rows<T: Send + 'static>(
        &self,
        operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.spawn_transaction(Locking::ReadOnly, operation).await
    }

    /// Like `transact`, for a read of many rows, for which no other transaction waits.
    pub(crate) async fn scan_rows<T: Send + 'static>(
        &self,
        operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.spawn_transaction(Locking::Scan, operation).await
    }

    /// Like `transact`, but waits for all running transactions, and all later ones wait for it.
    pub(crate) async fn transact_exclusively<T: Send + 'static>(
        &self,
        operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.spawn_transaction(Locking::Exclusive, operation).await
    }

    async fn spawn_transaction<T: Send + 'static>(
        &self,
        locking: Locking,
        operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let (start, is_write) = (Instant::now(), locking.is_write());
        let run = async {
            let _queue_slot = self.0.queue_slots.try_acquire().map_err(|_| ApiError::Busy)?;
            let is_batched = is_write && !self.is_shared();
            let queues = if is_batched { &self.0.batch_queues } else { &self.0.client_queues };
            let _client_slot = queues.acquire_slot().await?;
            match is_batched {
                true => self.queue_write(locking == Locking::Exclusive, operation).await,
                false => self.run_on_thread(locking, start, operation).await,
            }
        };
        match &self.0.backend {
            Backend::Postgres(postgres) if is_write => tokio::select! {
                biased;
                error = postgres.wait_for_held_commit() => self.observe_result(Err(error)),
                result = run => result,
            },
            _ => run.await,
        }
    }

    /// Runs `operation`, which was requested at `start`, once a connection is free.
    async fn run_on_thread<T: Send + 'static>(
        &self,
        locking: Locking,
        start: Instant,
        operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let remaining = CONNECTION_WAIT_TIMEOUT.saturating_sub(start.elapsed());
        let acquire_slots = async {
            let write_slot = locking.is_write().then(|| self.0.write_slots.clone().acquire_owned());
            (
                OptionFuture::from(write_slot).await,
                self.0.connection_slots.clone().acquire_owned().await,
            )
        };
        let slot = timeout(remaining, acquire_slots).await;
        if let Backend::Postgres(postgres) = &self.0.backend {
            postgres.check_failure_since(start)?;
        }
        let slot = slot.map_err(|_| ApiError::Busy)?;
        let database = self.clone();
        // The thread holds the slot, because it continues when its request is dropped.
        let run_task = move || {
            let _slot = slot;
            database.run_transaction(locking, None, operation)
        };
        tokio::task::spawn_blocking(run_task).await.map_err(ApiError::internal)?
    }

    async fn queue_write<T: Send + 'static>(
        &self,
        is_exclusive: bool,
        mut operation: impl FnMut(&Store) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let (sender, receiver) = oneshot::channel();
        // A repetition of `operation` sends another value, which replaces the previous one.
        let (value_sender, values) = std::sync::mpsc::channel();
        let operation = Box::new(move |store: &Store| {
            operation(store).map(|value| _ = value_sender.send(value))
        });
        if self.0.write_queue.push_write(Write { operation, is_exclusive, sender }) {
            let database = self.clone();
            tokio::task::spawn_blocking(move || database.run_queued_writes());
        }
        receiver.await.map_err(ApiError::internal)??;
        Ok(values.try_iter().last().expect("the operation has succeeded"))
    }

    fn run_queued_writes(&self) {
        let Backend::Sqlite(sqlite) = &self.0.backend else { return };
        while let Some(mut batch) = self.0.write_queue.take_batch() {
            let is_exclusive = batch.iter().any(|write| write.is_exclusive);
            let mut operations = Vec::from_iter(
                batch.iter_mut().map(|write| self.observe_clock(&mut write.operation)),
            );
            // After a panic, the batch's callers get an error, and later batches still run.
            let results = catch_unwind(AssertUnwindSafe(|| {
                sqlite.run_batch(&self.0.revision_cache, is_exclusive, None, &mut operations)
            }));
            drop(operations);
            for (write, result) in batch.into_iter().zip(results.unwrap_or_default()) {
                _ = write.sender.send(self.observe_result(result));
            }
        }
    }

    fn observe_clock<T>(
        &self,
        mut operation: impl FnMut(&Store) -> ApiResult<T>,
    ) -> impl FnMut(&Store) -> ApiResult<T> {
        move |store| {
            *self.lock_latest() =
                Some((store.signing_key.get_public_key(), store.now_ms, Instant::now()));
            operation(store)
        }
    }

    fn observe_result<T>(&self, result: ApiResult<T>) -> ApiResult<T> {
        if matches!(result, Err(ApiError::Storage(_))) {
            self.0.has_failed.store(true, Ordering::Relaxed);
        }
        result
    }

    /// `now_ms` replaces the database's clock.
    pub(super) fn run_transaction<T>(
        &self,
        locking: Locking,
        now_ms: Option<u64>,
        operation: impl FnMut(&Store) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let (cache, operation) = (&self.0.revision_cache, self.observe_clock(operation));
        self.observe_result(match &self.0.backend {
            Backend::Sqlite(sqlite) => sqlite.transact(cache, locking, now_ms, operation),
            Backend::Postgres(postgres) => postgres.transact(cache, locking, now_ms, operation),
        })
    }

    /// Fails with the cause if the database cannot be read or written.
    pub(crate) async fn check_health(&self) -> ApiResult<()> {
        if let Backend::Sqlite(sqlite) = &self.0.backend {
            sqlite.check_free_space()?;
        }
        // Only a write shows that a fault has ended.
        let has_failed = self.0.has_failed.load(Ordering::Relaxed);
        self.transact(
            move |store| if has_failed { store.record_nonce(rand::random()) } else { Ok(()) },
        )
        .await?;
        self.0.has_failed.fetch_and(!has_failed, Ordering::Relaxed);
        Ok(())
    }
}
