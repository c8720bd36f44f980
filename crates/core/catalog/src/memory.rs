//! The in-memory backend, for simulations and tests.

use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use blindcast_protocol::WallTime;

use crate::{
    Applied, Command, TableSource, apply,
    schema::MemoryTables,
    table::{ReadTables, StorageResult, Table, WriteTables},
};

/// A catalog replica in persistent maps.
///
/// `clone` takes constant time and returns an independent replica that shares all unchanged rows.
#[derive(Default)]
pub struct MemoryCatalog(RwLock<MemoryTables>);

impl MemoryCatalog {
    pub fn apply(&self, wall_time: WallTime, command: &Command) -> Applied {
        self.write(|tables| apply(tables, wall_time, command))
    }

    /// Runs a transaction, such as [`crate::preload_revision`].
    pub fn write<R>(&self, transaction: impl FnOnce(&mut MemoryTables) -> StorageResult<R>) -> R {
        transaction(&mut self.lock_for_write()).expect("memory tables do not fail")
    }

    /// Replaces this replica's state with that of `source`, as a snapshot installation does.
    pub fn copy_from(&self, source: &Self) {
        let tables = source.lock_for_read().clone();
        *self.lock_for_write() = tables;
    }

    fn lock_for_read(&self) -> RwLockReadGuard<'_, MemoryTables> {
        self.0.read().expect("no transaction panicked")
    }

    fn lock_for_write(&self) -> RwLockWriteGuard<'_, MemoryTables> {
        self.0.write().expect("no transaction panicked")
    }
}

impl Clone for MemoryCatalog {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.lock_for_read().clone()))
    }
}

impl TableSource for MemoryCatalog {
    type Tables = MemoryTables;

    fn read<R>(&self, query: impl FnOnce(&MemoryTables) -> StorageResult<R>) -> Option<R> {
        query(&self.lock_for_read()).ok()
    }
}

impl ReadTables for MemoryTables {
    fn get<T: Table>(&self, key: &T::Key) -> StorageResult<Option<T::Value>> {
        Ok(T::get_map(self).get(key).cloned())
    }

    fn list_while<T: Table>(
        &self,
        start: &T::Key,
        mut is_included: impl FnMut(&T::Key) -> bool,
    ) -> StorageResult<Vec<(T::Key, T::Value)>> {
        let rows = T::get_map(self).range(*start..).take_while(|(key, _)| is_included(key));
        Ok(rows.map(|(key, value)| (*key, value.clone())).collect())
    }

    fn visit_keys<T: Table>(&self, visit: impl FnMut(T::Key)) -> StorageResult<()> {
        T::get_map(self).keys().copied().for_each(visit);
        Ok(())
    }
}

impl WriteTables for MemoryTables {
    fn insert<T: Table>(&mut self, key: T::Key, value: T::Value) -> StorageResult<()> {
        T::get_map_mut(self).insert(key, value);
        Ok(())
    }

    fn remove<T: Table>(&mut self, key: &T::Key) -> StorageResult<()> {
        T::get_map_mut(self).remove(key);
        Ok(())
    }
}
