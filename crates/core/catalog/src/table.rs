//! Typed, ordered tables: the only interface between the state machine and its storage.

use std::error::Error;

pub use crate::{key::TableKey, schema::Table};

/// A failure of the storage backend. The transaction that reports it must be aborted.
#[derive(Debug, thiserror::Error)]
#[error("catalog storage failed: {0}")]
pub struct StorageError(pub Box<dyn Error + Send + Sync>);

pub type StorageResult<T> = Result<T, StorageError>;

/// A consistent view of all tables.
pub trait ReadTables {
    fn get<T: Table>(&self, key: &T::Key) -> StorageResult<Option<T::Value>>;

    /// Returns the rows from `start` on, in key order, while `is_included` accepts their keys.
    fn list_while<T: Table>(
        &self,
        start: &T::Key,
        is_included: impl FnMut(&T::Key) -> bool,
    ) -> StorageResult<Vec<(T::Key, T::Value)>>;

    /// Passes every key to `visit`, in key order, and decodes no value.
    fn visit_keys<T: Table>(&self, visit: impl FnMut(T::Key)) -> StorageResult<()>;

    /// Returns the first row from `start` on.
    fn find_first<T: Table>(&self, start: &T::Key) -> StorageResult<Option<(T::Key, T::Value)>> {
        let mut is_first = true;
        Ok(self.list_while::<T>(start, |_| std::mem::take(&mut is_first))?.pop())
    }

    fn list_all<T: Table>(&self) -> StorageResult<Vec<(T::Key, T::Value)>> {
        self.list_while::<T>(&T::Key::MIN, |_| true)
    }

    /// Returns the rows whose key starts with `prefix`, each with the remainder of its key.
    fn list_prefix<T: Table<Key = (P, S)>, P: TableKey, S: TableKey>(
        &self,
        prefix: P,
    ) -> StorageResult<Vec<(S, T::Value)>> {
        let rows = self.list_while::<T>(&(prefix, S::MIN), |key| key.0 == prefix)?;
        Ok(rows.into_iter().map(|((_, suffix), value)| (suffix, value)).collect())
    }
}

/// A transaction. Reads observe its earlier writes.
pub trait WriteTables: ReadTables {
    fn insert<T: Table>(&mut self, key: T::Key, value: T::Value) -> StorageResult<()>;
    fn remove<T: Table>(&mut self, key: &T::Key) -> StorageResult<()>;
}
