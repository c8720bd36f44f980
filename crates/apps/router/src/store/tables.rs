//! The catalog's table interface over redb, and the replication state in the same file.
//!
//! Every table maps bytes to bytes: `TableKey` encodings to postcard encodings.

use std::{error::Error, sync::Arc};

use anyhow::ensure;
use blindcast_catalog::{
    schema::{READABLE_SCHEMA_VERSIONS, SCHEMA_VERSION, TABLE_NAMES},
    table::{ReadTables, StorageError, StorageResult, Table, TableKey, WriteTables},
};
use blindcast_format::ClusterId;
use blindcast_protocol::WallTime;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::raft::{LogId, StoredMembership};

/// Holds `SCHEMA_VERSION`, [`CatalogMeta`] and the summary of `live_serials`.
pub(super) const META_TABLE: &str = "meta";
const VERSION_KEY: &[u8] = b"version";
const META_KEY: &[u8] = b"meta";
/// Results of recent proposals, by `ProposalId`.
pub(crate) const PROPOSAL_TABLE: &str = "proposals";

pub(super) type Raw = &'static [u8];

/// Identifies one Raft history: a bootstrap or a restore starts a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    pub(crate) cluster: ClusterId,
    pub(crate) created: WallTime,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogMeta {
    /// `None` until the router is bootstrapped or installs its first snapshot.
    pub(crate) history: Option<History>,
    pub(crate) last_applied: Option<LogId>,
    pub(crate) membership: StoredMembership,
}

pub(crate) fn list_table_names() -> impl Iterator<Item = &'static str> {
    [META_TABLE, PROPOSAL_TABLE].into_iter().chain(TABLE_NAMES.iter().copied())
}

/// All tables, opened in one transaction.
pub(crate) struct Tables<T>(FxHashMap<&'static str, T>);

pub(crate) type WritableTables<'a> = Tables<redb::Table<'a, Raw, Raw>>;
pub(crate) type ReadOnlyTables = Tables<redb::ReadOnlyTable<Raw, Raw>>;

/// An immutable state of the catalog. It stays readable while later transactions commit.
pub(crate) struct CatalogVersion {
    pub(crate) tables: ReadOnlyTables,
    /// Declared last, because the tables are unreadable once the database is closed.
    pub(crate) database: Arc<Database>,
}

impl CatalogVersion {
    pub(crate) fn open(database: Arc<Database>) -> anyhow::Result<Self> {
        let transaction = database.begin_read()?;
        let tables = Tables::open(|name| transaction.open_table(TableDefinition::new(name)))?;
        Ok(Self { tables, database })
    }

    pub(crate) fn read_meta(&self) -> anyhow::Result<CatalogMeta> {
        self.tables.read_meta()
    }
}

/// Runs `operation` in one transaction, and flushes it to disk.
pub(crate) fn write_durably<R>(
    database: &Database,
    operation: impl FnOnce(&mut WritableTables<'_>) -> anyhow::Result<R>,
) -> anyhow::Result<R> {
    let mut transaction = database.begin_write()?;
    // Without it, the first start after a crash reads the whole file.
    transaction.set_quick_repair(true);
    let result = operation(&mut WritableTables::open_for_write(&transaction)?)?;
    transaction.commit()?;
    Ok(result)
}

impl<T> Tables<T> {
    fn open(open_table: impl Fn(&str) -> Result<T, redb::TableError>) -> anyhow::Result<Self> {
        let tables = list_table_names().map(|name| Ok((name, open_table(name)?)));
        tables.collect::<anyhow::Result<_>>().map(Self)
    }
}

impl<T: ReadableTable<Raw, Raw>> Tables<T> {
    pub(crate) fn get_raw_table(&self, name: &str) -> &T {
        &self.0[name]
    }

    pub(crate) fn read_value<V: DeserializeOwned>(
        &self,
        name: &str,
        key: &[u8],
    ) -> StorageResult<Option<V>> {
        let value = self.0[name].get(key).map_err(to_storage_error)?;
        value.map(|value| postcard::from_bytes(value.value()).map_err(to_storage_error)).transpose()
    }

    pub(crate) fn read_meta(&self) -> anyhow::Result<CatalogMeta> {
        let version = self.read_value(META_TABLE, VERSION_KEY)?.unwrap_or(SCHEMA_VERSION);
        ensure!(
            READABLE_SCHEMA_VERSIONS.contains(&version),
            "unsupported catalog schema version {version}: expected at most {SCHEMA_VERSION}"
        );
        Ok(self.read_value(META_TABLE, META_KEY)?.unwrap_or_default())
    }
}

impl<'a> WritableTables<'a> {
    pub(crate) fn open_for_write(transaction: &'a WriteTransaction) -> anyhow::Result<Self> {
        Self::open(|name| transaction.open_table(TableDefinition::new(name)))
    }

    pub(crate) fn get_raw_table_mut(
        &mut self,
        name: &str,
    ) -> StorageResult<&mut redb::Table<'a, Raw, Raw>> {
        self.0.get_mut(name).ok_or_else(|| StorageError(format!("unknown table {name:?}").into()))
    }

    pub(crate) fn write_value(
        &mut self,
        name: &str,
        key: &[u8],
        value: &impl Serialize,
    ) -> StorageResult<()> {
        let value = postcard::to_vec(value).map_err(to_storage_error)?;
        self.get_raw_table_mut(name)?.insert(key, &*value).map(drop).map_err(to_storage_error)
    }

    pub(crate) fn write_meta(&mut self, meta: &CatalogMeta) -> StorageResult<()> {
        self.write_value(META_TABLE, VERSION_KEY, &SCHEMA_VERSION)?;
        self.write_value(META_TABLE, META_KEY, meta)
    }
}

impl<R: ReadableTable<Raw, Raw>> ReadTables for Tables<R> {
    fn get<T: Table>(&self, key: &T::Key) -> StorageResult<Option<T::Value>> {
        self.read_value(T::NAME, &encode_key(key))
    }

    fn list_while<T: Table>(
        &self,
        start: &T::Key,
        mut is_included: impl FnMut(&T::Key) -> bool,
    ) -> StorageResult<Vec<(T::Key, T::Value)>> {
        let start = encode_key(start);
        let mut rows = Vec::new();
        for row in self.0[T::NAME].range(&*start..).map_err(to_storage_error)? {
            let (key, value) = row.map_err(to_storage_error)?;
            let key = decode_key::<T>(key.value())?;
            if !is_included(&key) {
                break;
            }
            rows.push((key, postcard::from_bytes(value.value()).map_err(to_storage_error)?));
        }
        Ok(rows)
    }

    fn visit_keys<T: Table>(&self, mut visit: impl FnMut(T::Key)) -> StorageResult<()> {
        for row in self.0[T::NAME].iter().map_err(to_storage_error)? {
            visit(decode_key::<T>(row.map_err(to_storage_error)?.0.value())?);
        }
        Ok(())
    }
}

impl WriteTables for WritableTables<'_> {
    fn insert<T: Table>(&mut self, key: T::Key, value: T::Value) -> StorageResult<()> {
        self.write_value(T::NAME, &encode_key(&key), &value)
    }

    fn remove<T: Table>(&mut self, key: &T::Key) -> StorageResult<()> {
        let table = self.get_raw_table_mut(T::NAME)?;
        table.remove(&*encode_key(key)).map(drop).map_err(to_storage_error)
    }
}

pub(crate) fn encode_key(key: &impl TableKey) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(key));
    key.encode(&mut bytes);
    bytes
}

fn decode_key<T: Table>(mut bytes: &[u8]) -> StorageResult<T::Key> {
    let create_error = || StorageError(format!("truncated key in {}", T::NAME).into());
    T::Key::decode(&mut bytes).ok_or_else(create_error)
}

fn to_storage_error(error: impl Error + Send + Sync + 'static) -> StorageError {
    StorageError(Box::new(error))
}
