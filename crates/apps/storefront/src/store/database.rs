//! The database file: opening, migration, transactions and recovery from disk faults.

use std::{
    fs::{self, DirBuilder, OpenOptions},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context, ensure};
use blindcast_format::SigningKey;
use blindcast_process::files::{read_backup_time_s, write_file};
use rusqlite::{Connection, OpenFlags, TransactionBehavior, config::DbConfig};
use tokio::sync::Semaphore;

use super::{
    heartbeat::HeartbeatFile,
    transaction::{Store, parse_column},
    upgrade::Upgrade,
};
use crate::{
    clock::get_unix_seconds,
    error::{ApiError, ApiResult},
};

pub(crate) const FILE_NAME: &str = "storefront.sqlite";

/// An empty file that says that its directory has had a database.
const MARKER_FILE_NAME: &str = "database-created";

/// Element `n` converts schema version `n` to `n + 1`.
const MIGRATIONS: [&str; 6] = [
    include_str!("migrations/1.sql"),
    include_str!("migrations/2.sql"),
    include_str!("migrations/3.sql"),
    include_str!("migrations/4.sql"),
    include_str!("migrations/5.sql"),
    include_str!("migrations/6.sql"),
];

/// The first schema version whose storefront records heartbeats, and whose backups have their time.
const HEARTBEAT_VERSION: usize = 4;

/// A few seconds of work. Further requests are refused at once instead of timing out.
const MAX_QUEUED_TRANSACTION_COUNT: usize = 4096;

/// Free bytes below which the health check reports a full disk.
const MIN_FREE_LENGTH: u64 = 1 << 20;

struct OpenFile {
    connection: Connection,
    signing_key: SigningKey,
    /// Device and inode.
    file_id: (u64, u64),
    /// Whether a transaction has had a storage error since the last successful write.
    has_failed: bool,
    /// Whether the connection locks out other processes, and so serves only one transaction.
    is_exclusive: bool,
}

#[derive(Clone)]
pub(crate) struct Database {
    pub(super) path: Arc<PathBuf>,
    /// `None` while the file is unavailable.
    file: Arc<Mutex<Option<OpenFile>>>,
    queue_slots: Arc<Semaphore>,
}

fn get_file_id(path: &Path) -> std::io::Result<(u64, u64)> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns the schema version, which is 0 for an empty file.
fn read_version(connection: &Connection) -> anyhow::Result<usize> {
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let latest = MIGRATIONS.len();
    ensure!(version <= latest, "unsupported schema version {version}: expected at most {latest}");
    Ok(version)
}

fn read_signing_key(connection: &Connection) -> rusqlite::Result<SigningKey> {
    let seed = connection.query_row("SELECT seed FROM identity", [], |row| row.get(0))?;
    Ok(SigningKey::from_seed(&seed))
}

/// Returns whether a storefront has stored anything in `directory`, which then needs its database.
fn has_earlier_state(directory: &Path) -> bool {
    [MARKER_FILE_NAME, "client-state"].iter().any(|name| directory.join(name).exists())
        || read_backup_time_s(directory) != 0
}

impl OpenFile {
    /// Opens an existing file and migrates it. Only if `is_new` may it be empty.
    fn open(path: &Path, is_new: bool) -> anyhow::Result<Self> {
        // A shared connection must extend an index file, which fails on a full disk.
        Self::open_with_lock(path, is_new, false)
            .or_else(|error| Self::open_with_lock(path, is_new, true).map_err(|_| error))
    }

    fn open_with_lock(path: &Path, is_new: bool, is_exclusive: bool) -> anyhow::Result<Self> {
        let file_id = get_file_id(path).context("the file is missing; is its volume mounted?")?;
        // SQLite would delete the log of an empty file, which may hold the latest purchases.
        ensure!(is_new || fs::metadata(path)?.len() > 0, "the file is empty; restore a backup");
        let mut connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        if is_exclusive {
            connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        }
        connection.execute_batch(
            "PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA temp_store = MEMORY;",
        )?;
        // Every release switches its database to WAL mode, which a backup does not inherit.
        let journal_mode: String =
            connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
        let heartbeat_file = HeartbeatFile::for_database(path);
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let (version, latest) = (read_version(&transaction)?, MIGRATIONS.len());
        ensure!(is_new || version > 0, "the file has no tables; restore a backup");
        let mut upgrade = ((1..HEARTBEAT_VERSION).contains(&version))
            .then(|| Upgrade::inspect_database(&transaction, path, journal_mode == "wal"))
            .transpose()?;
        MIGRATIONS[version..].iter().try_for_each(|sql| transaction.execute_batch(sql))?;
        if version == 0 {
            transaction.execute("INSERT INTO identity VALUES (?)", [rand::random::<[u8; 32]>()])?;
        }
        let signing_key = read_signing_key(&transaction)?;
        Store::new(transaction, &signing_key, get_unix_seconds()).run_operation(|store| {
            if version < latest {
                store.assign_public_ids()?;
                store.transaction.pragma_update(None, "user_version", latest)?;
            }
            if version < HEARTBEAT_VERSION {
                store.query_rows("SELECT id FROM titles", [], |row| {
                    store.index_title(&store.get_title(parse_column(row, "id")?)?)
                })?;
                store.mark_migrated_backup(version > 0 && journal_mode != "wal")?;
            }
            if let Some(upgrade) = &mut upgrade {
                upgrade.update_record(store)?;
            }
            store.complete_restoration(&heartbeat_file, upgrade.as_ref())
        })?;
        if let Some(Err(error)) = upgrade.map(|upgrade| upgrade.save_record()) {
            tracing::warn!(%error, "cannot record the upgrade");
        }
        connection.execute_batch("PRAGMA journal_mode = WAL")?;
        Ok(Self { connection, signing_key, file_id, has_failed: false, is_exclusive })
    }
}

impl Database {
    /// Opens the database in `directory`. The first start there creates it, with a new signing key.
    ///
    /// If the file is missing at a later start, transactions fail until it returns.
    pub(crate) fn open(directory: &Path) -> anyhow::Result<Self> {
        let (path, is_new) = (directory.join(FILE_NAME), !has_earlier_state(directory));
        if is_new {
            // The file holds title keys. SQLite gives its journals the same permissions.
            (DirBuilder::new().recursive(true).mode(0o700).create(directory))
                .and_then(|()| OpenOptions::new().create(true).append(true).mode(0o600).open(&path))
                .with_context(|| format!("cannot open {path:?}"))?;
        }
        let file = if path.try_exists()? {
            Some(OpenFile::open(&path, is_new).with_context(|| format!("cannot open {path:?}"))?)
        } else {
            tracing::error!(?path, "the database is missing: mount its volume or restore a backup");
            None
        };
        let marker_path = directory.join(MARKER_FILE_NAME);
        if !marker_path.exists()
            && let Err(error) = write_file(&marker_path, &[])
        {
            tracing::warn!("{error:#}");
        }
        Ok(Self {
            path: Arc::new(path),
            file: Arc::new(Mutex::new(file)),
            queue_slots: Arc::new(Semaphore::new(MAX_QUEUED_TRANSACTION_COUNT)),
        })
    }

    /// Runs `operation` on the database in `directory`, which it neither migrates nor locks.
    pub(crate) fn read_snapshot<T>(
        directory: &Path,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> anyhow::Result<T> {
        let path = directory.join(FILE_NAME);
        let read = || {
            let mut connection =
                Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            let transaction = connection.transaction()?;
            let (version, latest) = (read_version(&transaction)?, MIGRATIONS.len());
            ensure!(
                version == latest,
                "schema version {version} is not {latest}: start this release's storefront first"
            );
            let signing_key = read_signing_key(&transaction)?;
            let store = Store::new(transaction, &signing_key, get_unix_seconds());
            anyhow::Ok(store.run_operation(operation)?)
        };
        read().with_context(|| format!("cannot read {path:?}"))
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
            database.transact_at(get_unix_seconds(), operation)
        };
        tokio::task::spawn_blocking(run_transaction).await.map_err(ApiError::internal)?
    }

    pub(crate) fn transact_at<T>(
        &self,
        now_s: u64,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> ApiResult<T> {
        // A panic rolls its transaction back, so the connection remains usable.
        let mut guard = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        let file = self.reopen_file(&mut guard)?;
        let change_count = file.connection.total_changes();
        let store = Store {
            has_failed: file.has_failed,
            ..Store::new(file.connection.transaction()?, &file.signing_key, now_s)
        };
        let result = store.run_operation(operation);
        match &result {
            Err(ApiError::Storage(_)) => file.has_failed = true,
            Ok(_) if file.connection.total_changes() != change_count => file.has_failed = false,
            _ => {}
        }
        guard.take_if(|file| file.is_exclusive);
        result
    }

    /// Returns the file that is at the path now. A write to any other would be lost at a restart.
    fn reopen_file<'a>(&self, file: &'a mut Option<OpenFile>) -> ApiResult<&'a mut OpenFile> {
        if let Some(stale) = file.take_if(|file| get_file_id(&self.path).ok() != Some(file.file_id))
        {
            // A checkpoint would end by deleting the log at the path, which is another file's.
            stale.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        }
        let opened = file.take().map_or_else(|| OpenFile::open(&self.path, false), Ok);
        Ok(file.insert(opened.map_err(|error| ApiError::Storage(format!("{error:#}")))?))
    }

    /// Fails with the cause if the database cannot be read or written.
    pub(crate) async fn check_health(&self) -> ApiResult<()> {
        let path = self.path.clone();
        let check = self.transact(move |store| {
            let volume = rustix::fs::statvfs(&*path)
                .map_err(|error| ApiError::Storage(error.to_string()))?;
            if volume.f_blocks > 0
                && volume.f_bavail.saturating_mul(volume.f_frsize) < MIN_FREE_LENGTH
            {
                return Err(ApiError::Storage("its disk is full".into()));
            }
            // Only a write shows that a fault has ended.
            if store.has_failed { store.record_nonce(rand::random()) } else { Ok(()) }
        });
        check.await
    }
}
