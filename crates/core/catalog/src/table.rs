//! Typed, ordered tables: the only interface between the state machine and its storage.

use std::error::Error;

use blindcast_format::{MerkleRoot, PackId, PackSerial, PublicKey, TitleId};
use blindcast_protocol::RouterId;
use serde::{Serialize, de::DeserializeOwned};

use crate::{LeaseId, schema::MemoryTables};

/// A failure of the storage backend. The transaction that reports it must be aborted.
#[derive(Debug, thiserror::Error)]
#[error("catalog storage failed: {0}")]
pub struct StorageError(pub Box<dyn Error + Send + Sync>);

pub type StorageResult<T> = Result<T, StorageError>;

pub trait Table: 'static {
    const NAME: &'static str;
    type Key: TableKey;
    type Value: Clone + Serialize + DeserializeOwned;

    fn get_map(tables: &MemoryTables) -> &imbl::OrdMap<Self::Key, Self::Value>;
    fn get_map_mut(tables: &mut MemoryTables) -> &mut imbl::OrdMap<Self::Key, Self::Value>;
}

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

/// A key with a fixed-length encoding whose byte order equals the key's order.
pub trait TableKey: Copy + Ord {
    const MIN: Self;

    fn encode(&self, output: &mut Vec<u8>);
    /// Consumes the key's bytes from `input`. Returns `None` if `input` is too short.
    fn decode(input: &mut &[u8]) -> Option<Self>;
}

impl TableKey for () {
    const MIN: Self = ();

    fn encode(&self, _: &mut Vec<u8>) {}

    fn decode(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

impl<const LENGTH: usize> TableKey for [u8; LENGTH] {
    const MIN: Self = [0; LENGTH];

    fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        input.split_off(..LENGTH)?.try_into().ok()
    }
}

impl<A: TableKey, B: TableKey> TableKey for (A, B) {
    const MIN: Self = (A::MIN, B::MIN);

    fn encode(&self, output: &mut Vec<u8>) {
        self.0.encode(output);
        self.1.encode(output);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Some((A::decode(input)?, B::decode(input)?))
    }
}

macro_rules! implement_integer_keys {
    ($($integer:ty),*) => {$(
        impl TableKey for $integer {
            const MIN: Self = 0;

            fn encode(&self, output: &mut Vec<u8>) {
                self.to_be_bytes().encode(output);
            }

            fn decode(input: &mut &[u8]) -> Option<Self> {
                TableKey::decode(input).map(Self::from_be_bytes)
            }
        }
    )*};
}

macro_rules! implement_newtype_keys {
    ($($newtype:ty),*) => {$(
        impl TableKey for $newtype {
            const MIN: Self = Self(TableKey::MIN);

            fn encode(&self, output: &mut Vec<u8>) {
                self.0.encode(output);
            }

            fn decode(input: &mut &[u8]) -> Option<Self> {
                TableKey::decode(input).map(Self)
            }
        }
    )*};
}

implement_integer_keys!(u16, u64, u128);
implement_newtype_keys!(LeaseId, MerkleRoot, PackId, PackSerial, PublicKey, RouterId, TitleId);
