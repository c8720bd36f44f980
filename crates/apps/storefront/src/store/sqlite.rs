//! The SQLite file: opening, migration, transactions and recovery from disk faults.

use std::{
    fs::{self, DirBuilder, OpenOptions},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError, RwLock},
};

use anyhow::{Context, ensure};
use rusqlite::{
    ErrorCode, OpenFlags, TransactionBehavior, config::DbConfig, params_from_iter, types::ValueRef,
};

use super::{
    database::Locking,
    heartbeat::HeartbeatFile,
    sqlite_readers::Readers,
    transaction::{Connection, Identity, RevisionCache, Store},
    values::{Arguments, Row, Value, parse_column},
};
use crate::{
    clock::get_unix_milliseconds,
    error::{ApiError, ApiResult},
};

pub(crate) const FILE_NAME: &str = "storefront.sqlite";

/// Element `n` converts schema version `n` to `n + 1`.
pub(super) const MIGRATIONS: [&str; 9] = [
    include_str!("migrations/1.sql"),
    include_str!("migrations/2.sql"),
    include_str!("migrations/3.sql"),
    include_str!("migrations/4.sql"),
    include_str!("migrations/5.sql"),
    include_str!("migrations/6.sql"),
    include_str!("migrations/7.sql"),
    include_str!("migrations/8.sql"),
    include_str!("migrations/9.sql"),
];

pub(super) const SCHEMA_VERSION: usize = MIGRATIONS.len();

/// The first schema version whose storefront records heartbeats, and whose backups have their time.
const HEARTBEAT_VERSION: usize = 4;

/// The first schema version with the table `search_words`.
const SEARCH_VERSION: usize = 7;

/// Free bytes below which the health check reports a full disk.
const MIN_FREE_LENGTH: u64 = 1 << 20;

/// More than the storefront has queries.
pub(super) const CACHED_STATEMENT_COUNT: usize = 256;

/// Device and inode.
pub(super) type FileId = (u64, u64);

impl From<rusqlite::Error> for ApiError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(
                ErrorCode::DiskFull
                | ErrorCode::SystemIoFailure
                | ErrorCode::ReadOnly
                | ErrorCode::CannotOpen
                | ErrorCode::DatabaseBusy
                | ErrorCode::DatabaseCorrupt
                | ErrorCode::NotADatabase,
            ) => Self::Storage(error.to_string()),
            _ => Self::internal(error),
        }
    }
}

fn convert_value(value: ValueRef) -> ApiResult<Value> {
    Ok(match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => Value::Integer(number),
        ValueRef::Blob(bytes) => Value::Bytes(bytes.into()),
        text => Value::Text(text.as_str().map_err(ApiError::internal)?.into()),
    })
}

impl Connection for rusqlite::Connection {
    fn execute(&self, sql: &str, arguments: &Arguments) -> ApiResult<usize> {
        Ok(self.prepare_cached(sql)?.execute(params_from_iter(&arguments.values))?)
    }

    fn query(&self, sql: &str, arguments: &Arguments) -> ApiResult<Vec<Row>> {
        let mut statement = self.prepare_cached(sql)?;
        let columns = Arc::<[_]>::from_iter(statement.column_names().map(String::from));
        let convert_row = |row: &rusqlite::Row| {
            let values = (0..columns.len()).map(|index| convert_value(row.get_ref(index)?));
            Ok(Row { values: values.collect::<ApiResult<_>>()?, columns: columns.clone() })
        };
        statement.query_and_then(params_from_iter(&arguments.values), convert_row)?.collect()
    }

    fn allocate_record_index(&self) -> ApiResult<u64> {
        let sql = "UPDATE clock SET latest_record_index = latest_record_index + 1
            RETURNING latest_record_index";
        Ok(self.prepare_cached(sql)?.query_row([], |row| row.get(0))?)
    }

    fn skip_rental_ids(&self, id: u64) -> ApiResult<()> {
        let sql = "INSERT INTO sqlite_sequence SELECT 'rentals', 0
            WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = 'rentals')";
        self.execute(sql, [])?;
        self.execute("UPDATE sqlite_sequence SET seq = max(seq, ?) WHERE name = 'rentals'", [id])?;
        Ok(())
    }
}

pub(super) struct OpenFile {
    pub(super) connection: rusqlite::Connection,
    identity: Identity,
    file_id: FileId,
    /// Whether the connection locks out other processes, and so serves only one transaction.
    is_exclusive: bool,
}

pub(super) struct Sqlite {
    path: PathBuf,
    /// Dropped before `file`, whose connection removes the log only if it is the last.
    readers: Readers,
    /// Keeps readers from running beside an exclusive transaction.
    exclusive_lock: RwLock<()>,
    /// `None` while the file is unavailable.
    file: Mutex<Option<OpenFile>>,
}

pub(super) fn get_file_id(path: &Path) -> std::io::Result<FileId> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns the schema version, which is 0 for an empty file.
fn read_version(connection: &rusqlite::Connection) -> anyhow::Result<usize> {
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!(
        version <= SCHEMA_VERSION,
        "unsupported schema version {version}: expected at most {SCHEMA_VERSION}"
    );
    Ok(version)
}

/// Creates a data directory, which may hold title keys, unless it exists.
pub(super) fn create_directory(directory: &Path) -> anyhow::Result<()> {
    (DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .with_context(|| format!("cannot create {directory:?}"))
}

impl OpenFile {
    /// Opens an existing file and migrates it. Only if `is_new` may it be empty.
    fn open(path: &Path, is_new: bool) -> anyhow::Result<Self> {
        // A shared connection must extend an index file, which fails on a full disk.
        Self::open_with_lock(path, is_new, false)
            .or_else(|error| Self::open_with_lock(path, is_new, true).map_err(|_| error))
    }

    pub(super) fn open_with_lock(
        path: &Path,
        is_new: bool,
        is_exclusive: bool,
    ) -> anyhow::Result<Self> {
        let file_id = get_file_id(path).context("the file is missing; is its volume mounted?")?;
        // SQLite would delete the log of an empty file, which may hold the latest purchases.
        ensure!(is_new || fs::metadata(path)?.len() > 0, "the file is empty; restore a backup");
        let mut connection =
            rusqlite::Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        connection.set_prepared_statement_cache_capacity(CACHED_STATEMENT_COUNT);
        if is_exclusive {
            connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        }
        connection.execute_batch(
            "PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA temp_store = MEMORY;
            PRAGMA cache_size = -32768",
        )?;
        // Every release switches its database to WAL mode, which a backup does not inherit.
        let journal_mode: String =
            connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
        let heartbeat_file = HeartbeatFile::in_directory(&path.with_file_name(""));
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let version = read_version(&transaction)?;
        ensure!(is_new || version > 0, "the file has no tables; restore a backup");
        MIGRATIONS[version..].iter().try_for_each(|sql| transaction.execute_batch(sql))?;
        if version == 0 {
            transaction.execute("INSERT INTO identity VALUES (?)", [rand::random::<[u8; 32]>()])?;
        }
        let (identity, cache) = (Identity::read_from(&*transaction)?, RevisionCache::default());
        let store = Store::new(&*transaction, &identity, &cache, get_unix_milliseconds());
        if version < SCHEMA_VERSION {
            store.assign_public_ids()?;
            transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
        }
        if version < SEARCH_VERSION {
            store.query_rows("SELECT id FROM titles", (), |row| {
                store.index_title(&store.get_title(parse_column(row, "id")?)?)
            })?;
        }
        if version < HEARTBEAT_VERSION {
            store.mark_migrated_backup(version > 0 && journal_mode != "wal")?;
        }
        store.complete_restoration(&heartbeat_file)?;
        transaction.commit()?;
        connection.execute_batch("PRAGMA journal_mode = WAL")?;
        Ok(Self { connection, identity, file_id, is_exclusive })
    }

    fn find_shared_file_id(&self) -> Option<FileId> {
        (!self.is_exclusive).then_some(self.file_id)
    }

    /// Runs each of `operations` in a savepoint of one transaction. A storage error rolls back all.
    fn commit_operations(
        &mut self,
        cache: &RevisionCache,
        now_ms: Option<u64>,
        operations: &mut [impl FnMut(&Store) -> ApiResult<()>],
    ) -> ApiResult<Vec<ApiResult<()>>> {
        let (mut transaction, mut results) = (self.connection.transaction()?, Vec::new());
        for operation in operations {
            let savepoint = transaction.savepoint()?;
            let now_ms = now_ms.unwrap_or_else(get_unix_milliseconds);
            let store = Store::new(&*savepoint, &self.identity, cache, now_ms);
            let result = catch_unwind(AssertUnwindSafe(|| operation(&store)))
                .unwrap_or_else(|_| Err(ApiError::internal("a transaction has panicked")));
            match &result {
                Ok(()) => savepoint.commit()?,
                Err(error @ ApiError::Storage(_)) => return Err(error.clone()),
                Err(_) => savepoint.finish()?,
            }
            results.push(result);
        }
        Ok(transaction.commit().map(|()| results)?)
    }
}

impl Sqlite {
    /// Creates the file only if `is_new`.
    pub(super) fn open(directory: &Path, is_new: bool) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        if is_new {
            create_directory(directory)?;
            // The file holds title keys. SQLite gives its journals the same permissions.
            (OpenOptions::new().create(true).append(true).mode(0o600).open(&path))
                .with_context(|| format!("cannot open {path:?}"))?;
        }
        let file = if path.try_exists()? {
            Some(OpenFile::open(&path, is_new).with_context(|| format!("cannot open {path:?}"))?)
        } else {
            tracing::error!(?path, "the database is missing: mount its volume or restore a backup");
            None
        };
        let readers = Readers::default();
        readers.set_file(file.as_ref().and_then(OpenFile::find_shared_file_id));
        Ok(Self { path, readers, exclusive_lock: RwLock::default(), file: Mutex::new(file) })
    }

    pub(super) fn read_snapshot<T>(
        directory: &Path,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> anyhow::Result<T> {
        let path = directory.join(FILE_NAME);
        let read = || {
            let mut connection =
                rusqlite::Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            let transaction = connection.transaction()?;
            let version = read_version(&transaction)?;
            ensure!(
                version == SCHEMA_VERSION,
                "schema version {version} is not {SCHEMA_VERSION}: start this release's storefront first"
            );
            let (identity, cache) = (Identity::read_from(&*transaction)?, RevisionCache::default());
            let store = Store::new(&*transaction, &identity, &cache, get_unix_milliseconds());
            anyhow::Ok(operation(&store)?)
        };
        read().with_context(|| format!("cannot read {path:?}"))
    }

    pub(super) fn transact<T>(
        &self,
        cache: &RevisionCache,
        locking: Locking,
        now_ms: Option<u64>,
        mut operation: impl FnMut(&Store) -> ApiResult<T>,
    ) -> ApiResult<T> {
        if matches!(locking, Locking::ReadOnly | Locking::Scan) {
            let _guard = (locking == Locking::ReadOnly).then(|| self.exclusive_lock.read());
            if let Some(result) = self.readers.transact(&self.path, cache, now_ms, &mut operation) {
                return result;
            }
        }
        let mut value = None;
        let operation = |store: &Store| operation(store).map(|result| value = Some(result));
        self.run_batch(cache, locking == Locking::Exclusive, now_ms, &mut [operation]).remove(0)?;
        Ok(value.expect("the operation has succeeded"))
    }

    /// Returns the results of `operations`, which share one commit.
    pub(super) fn run_batch(
        &self,
        cache: &RevisionCache,
        is_exclusive: bool,
        now_ms: Option<u64>,
        operations: &mut [impl FnMut(&Store) -> ApiResult<()>],
    ) -> Vec<ApiResult<()>> {
        let results = {
            let _guard = is_exclusive.then(|| self.exclusive_lock.write());
            let mut file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
            let results = (self.reopen_file(&mut file))
                .and_then(|file| file.commit_operations(cache, now_ms, operations));
            file.take_if(|file| file.is_exclusive || !file.connection.is_autocommit());
            results
        };
        results.unwrap_or_else(|error| match operations {
            [_] => vec![Err(error)],
            // The failure may be one member's, such as a write to a full disk.
            _ => (operations.chunks_mut(1))
                .flat_map(|operation| self.run_batch(cache, is_exclusive, now_ms, operation))
                .collect(),
        })
    }

    /// Returns the file that is at the path now. A write to any other would be lost at a restart.
    fn reopen_file<'a>(&self, file: &'a mut Option<OpenFile>) -> ApiResult<&'a mut OpenFile> {
        if let Some(stale) = file.take_if(|file| get_file_id(&self.path).ok() != Some(file.file_id))
        {
            // A checkpoint would end by deleting the log at the path, which is another file's.
            stale.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        }
        let opened = file.take().map_or_else(
            || {
                self.readers.set_file(None);
                OpenFile::open(&self.path, false)
                    .inspect(|opened| self.readers.set_file(opened.find_shared_file_id()))
            },
            Ok,
        );
        Ok(file.insert(opened.map_err(|error| ApiError::Storage(format!("{error:#}")))?))
    }

    /// Accepts a missing file, which the next transaction reports.
    pub(super) fn check_free_space(&self) -> ApiResult<()> {
        let is_full = rustix::fs::statvfs(&self.path).is_ok_and(|volume| {
            volume.f_blocks > 0 && volume.f_bavail.saturating_mul(volume.f_frsize) < MIN_FREE_LENGTH
        });
        if is_full { Err(ApiError::Storage("its disk is full".into())) } else { Ok(()) }
    }
}
