//! Read-only connections to the SQLite file, which wait for neither its writer nor a flush.

use std::{
    path::Path,
    sync::{Mutex, MutexGuard, PoisonError},
};

use rusqlite::{OpenFlags, config::DbConfig};

use super::{
    sqlite::{CACHED_STATEMENT_COUNT, FileId, get_file_id},
    transaction::{Identity, RevisionCache, Store},
};
use crate::{
    clock::get_unix_milliseconds,
    error::{ApiError, ApiResult},
};

/// Each holds a thread during its transaction.
pub(super) const MAX_READER_COUNT: usize = 8;

struct Reader {
    connection: rusqlite::Connection,
    identity: Identity,
}

#[derive(Default)]
struct Pool {
    /// The file that the writer has open, and so has migrated and restored.
    file_id: Option<FileId>,
    idle_readers: Vec<Reader>,
}

#[derive(Default)]
pub(super) struct Readers(Mutex<Pool>);

impl Reader {
    fn open(path: &Path) -> ApiResult<Self> {
        let connection =
            rusqlite::Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.set_prepared_statement_cache_capacity(CACHED_STATEMENT_COUNT);
        connection.execute_batch("PRAGMA temp_store = MEMORY")?;
        Ok(Self { identity: Identity::read_from(&connection)?, connection })
    }
}

impl Readers {
    fn lock_pool(&self) -> MutexGuard<'_, Pool> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Closes the connections to the previous file.
    pub(super) fn set_file(&self, file_id: Option<FileId>) {
        *self.lock_pool() = Pool { file_id, idle_readers: Vec::new() };
    }

    /// Returns `None` if the writer must run `operation`, because only it recovers from a fault.
    pub(super) fn transact<T>(
        &self,
        path: &Path,
        cache: &RevisionCache,
        now_ms: Option<u64>,
        operation: impl FnOnce(&Store) -> ApiResult<T>,
    ) -> Option<ApiResult<T>> {
        let file_id = Some(get_file_id(path).ok()?);
        let idle =
            Some(self.lock_pool()).filter(|pool| pool.file_id == file_id)?.idle_readers.pop();
        let open_reader = || Reader::open(path).ok().filter(|_| get_file_id(path).ok() == file_id);
        let mut reader = idle.or_else(open_reader)?;
        let transaction = reader.connection.transaction().ok()?;
        let result = operation(&Store::new(
            &*transaction,
            &reader.identity,
            cache,
            now_ms.unwrap_or_else(get_unix_milliseconds),
        ));
        transaction.finish().ok().filter(|()| !matches!(result, Err(ApiError::Storage(_))))?;
        let mut pool = self.lock_pool();
        if pool.file_id == file_id {
            pool.idle_readers.push(reader);
        }
        Some(result)
    }
}
