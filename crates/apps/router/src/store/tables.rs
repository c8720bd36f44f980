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
use redb::{ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use super::database::Database;
use crate::raft_types::{LogId, StoredMembership};

/// Holds `SCHEMA_VERSION`, [`CatalogMeta`], the row digest and the summary of `live_serials`.
pub(super) const META_TABLE: &str = "meta";
const VERSION_KEY: &[u8] = b"version";
const META_KEY: &[u8] = b"meta";
const DIGEST_KEY: &[u8] = b"digest";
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
pub(crate) struct Tables<T> {
    tables: FxHashMap<&'static str, T>,
    /// What this transaction's writes add to the stored digest.
    digest_change: RowDigest,
}

/// The wrapping sum of the hashes of all catalog rows, so a write updates it in constant time.
/// It omits the tables that are not part of the replicated state.
pub(crate) type RowDigest = u128;

pub(super) fn hash_row(table_name: &str, key: &[u8], value: &[u8]) -> RowDigest {
    if [META_TABLE, PROPOSAL_TABLE].contains(&table_name) {
        return 0;
    }
    xxh3_128_with_seed(value, xxh3_64_with_seed(key, xxh3_64(table_name.as_bytes())))
}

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
    let mut tables = WritableTables::open_for_write(&transaction)?;
    let result = operation(&mut tables)?;
    tables.update_digest()?;
    transaction.commit()?;
    Ok(result)
}

impl<T> Tables<T> {
    fn open(open_table: impl Fn(&str) -> Result<T, redb::TableError>) -> anyhow::Result<Self> {
        let tables = list_table_names().map(|name| Ok((name, open_table(name)?)));
        Ok(Self { tables: tables.collect::<anyhow::Result<_>>()?, digest_change: 0 })
    }
}

impl<T: ReadableTable<Raw, Raw>> Tables<T> {
    pub(crate) fn get_raw_table(&self, name: &str) -> &T {
        &self.tables[name]
    }

    pub(crate) fn read_value<V: DeserializeOwned>(
        &self,
        name: &str,
        key: &[u8],
    ) -> StorageResult<Option<V>> {
        let value = self.tables[name].get(key).map_err(to_storage_error)?;
        value.map(|value| postcard::from_bytes(value.value()).map_err(to_storage_error)).transpose()
    }

    /// Returns `None` until `write_meta` has run under a schema version above 1.
    pub(crate) fn read_digest(&self) -> StorageResult<Option<RowDigest>> {
        let stored: Option<RowDigest> = self.read_value(META_TABLE, DIGEST_KEY)?;
        Ok(stored.map(|digest| digest.wrapping_add(self.digest_change)))
    }

    pub(super) fn compute_digest(&self) -> StorageResult<RowDigest> {
        let mut digest: RowDigest = 0;
        for (name, table) in &self.tables {
            for row in table.iter().map_err(to_storage_error)? {
                let (key, value) = row.map_err(to_storage_error)?;
                digest = digest.wrapping_add(hash_row(name, key.value(), value.value()));
            }
        }
        Ok(digest)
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

    fn update_digest(mut self) -> StorageResult<()> {
        let digest = self.read_digest()?;
        digest.map_or(Ok(()), |digest| self.write_value(META_TABLE, DIGEST_KEY, &digest))
    }

    /// Writes to the returned table bypass the digest.
    pub(crate) fn get_raw_table_mut(
        &mut self,
        name: &str,
    ) -> StorageResult<&mut redb::Table<'a, Raw, Raw>> {
        self.tables
            .get_mut(name)
            .ok_or_else(|| StorageError(format!("unknown table {name:?}").into()))
    }

    pub(crate) fn write_value(
        &mut self,
        name: &str,
        key: &[u8],
        value: &impl Serialize,
    ) -> StorageResult<()> {
        let value = postcard::to_vec(value).map_err(to_storage_error)?;
        self.replace_row(name, key, Some(&value))
    }

    /// Removes the row if `value` is `None`.
    fn replace_row(&mut self, name: &str, key: &[u8], value: Option<&[u8]>) -> StorageResult<()> {
        let table = self.get_raw_table_mut(name)?;
        let previous = match value {
            Some(value) => table.insert(key, value),
            None => table.remove(key),
        };
        let removed =
            previous.map_err(to_storage_error)?.map_or(0, |row| hash_row(name, key, row.value()));
        let added = value.map_or(0, |value| hash_row(name, key, value));
        self.digest_change = self.digest_change.wrapping_add(added).wrapping_sub(removed);
        Ok(())
    }

    pub(crate) fn write_meta(&mut self, meta: &CatalogMeta) -> StorageResult<()> {
        if self.read_digest()?.is_none() {
            self.digest_change = 0;
            self.write_value(META_TABLE, DIGEST_KEY, &self.compute_digest()?)?;
        }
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
        for row in self.tables[T::NAME].range(&*start..).map_err(to_storage_error)? {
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
        for row in self.tables[T::NAME].iter().map_err(to_storage_error)? {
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
        self.replace_row(T::NAME, &encode_key(key), None)
    }
}

pub(crate) fn encode_key(key: &impl TableKey) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(key));
    key.encode(&mut bytes);
    bytes
}

pub(super) fn decode_key<T: Table>(mut bytes: &[u8]) -> StorageResult<T::Key> {
    let create_error = || StorageError(format!("truncated key in {}", T::NAME).into());
    T::Key::decode(&mut bytes).ok_or_else(create_error)
}

fn to_storage_error(error: impl Error + Send + Sync + 'static) -> StorageError {
    StorageError(Box::new(error))
}
