//! The catalog replica on disk, with a cache of decoded revisions.

use std::{
    collections::BTreeMap,
    marker::PhantomData,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, RwLock, Weak},
};

use blindcast_catalog::{
    SerialSet, TableSource, scan_live_serials,
    schema::{RevisionNumber, Revisions},
    table::{ReadTables, StorageResult, Table},
};
use blindcast_format::{ChunkLocation, PackRef, Revision, Segment, SignedHeader, Stripe};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::Cache};
use serde::{Deserialize, Deserializer};

use super::{
    database::{Database, open_catalog_database},
    files::{CATALOG_FILE_NAME, sync_directory},
    snapshot::SnapshotFile,
    tables::{CatalogVersion, ReadOnlyTables, WritableTables, encode_key, write_durably},
};

#[derive(Clone)]
struct RevisionWeighter;

impl Weighter<RevisionNumber, Arc<Revision>> for RevisionWeighter {
    fn weight(&self, _: &RevisionNumber, revision: &Arc<Revision>) -> u64 {
        revision.get_memory_length() as u64
    }
}

impl Weighter<RevisionNumber, Arc<[Stripe]>> for RevisionWeighter {
    fn weight(&self, _: &RevisionNumber, stripes: &Arc<[Stripe]>) -> u64 {
        let pack_count = stripes.iter().flat_map(Stripe::list_packs).count();
        ((1 + stripes.len()) * size_of::<Stripe>() + pack_count * size_of::<PackRef>()) as u64
    }
}

/// Bytes of the cache of the stripes of revisions that are not loaded.
const STRIPE_CACHE_LENGTH: u64 = 64 << 20;

fn create_cache<V: Clone>(length: u64) -> anyhow::Result<Cache<RevisionNumber, V, RevisionWeighter>>
where
    RevisionWeighter: Weighter<RevisionNumber, V>,
{
    // One shard, so that an entry may be as large as the whole cache.
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(4096)
        .weight_capacity(length)
        .build()?;
    Ok(Cache::with_options(
        options,
        RevisionWeighter,
        DefaultHashBuilder::default(),
        Default::default(),
    ))
}

/// Decodes a `T` and keeps nothing.
struct Skipped<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Skipped<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        T::deserialize(input).map(|_| Self(PhantomData))
    }
}

/// The encoding of a [`Revision`]. Decoding it builds no Merkle tree.
type RevisionFields = (
    SignedHeader,
    Vec<Skipped<Segment>>,
    Vec<Skipped<PackRef>>,
    Vec<Skipped<ChunkLocation>>,
    Vec<Stripe>,
);

/// Readers never wait for a write or for its flush. There is one writer at a time.
pub(crate) struct DiskCatalog {
    directory: PathBuf,
    version: RwLock<Arc<CatalogVersion>>,
    revisions: Cache<RevisionNumber, Arc<Revision>, RevisionWeighter>,
    /// Finds a revision that the cache has dropped, for as long as a reader holds it.
    held_revisions: Mutex<BTreeMap<RevisionNumber, Weak<Revision>>>,
    stripes: Cache<RevisionNumber, Arc<[Stripe]>, RevisionWeighter>,
}

impl DiskCatalog {
    pub(crate) fn open(directory: &Path, cache_length: u64) -> anyhow::Result<Self> {
        let database = open_catalog_database(&directory.join(CATALOG_FILE_NAME))?;
        Self::from_database(directory, database, cache_length)
    }

    pub(super) fn from_database(
        directory: &Path,
        database: Database,
        cache_length: u64,
    ) -> anyhow::Result<Self> {
        let database = Arc::new(database);
        let version = CatalogVersion::open(database.clone()).or_else(|_| {
            // A write transaction creates the tables of a new file.
            write_durably(&database, |_| Ok(()))?;
            CatalogVersion::open(database)
        })?;
        version.tables.verify_rows()?;
        Ok(Self {
            directory: directory.to_owned(),
            version: RwLock::new(Arc::new(version)),
            revisions: create_cache(cache_length)?,
            held_revisions: Mutex::default(),
            stripes: create_cache(STRIPE_CACHE_LENGTH)?,
        })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub(crate) fn get_version(&self) -> Arc<CatalogVersion> {
        self.version.read().expect("no thread panics with the version lock").clone()
    }

    /// Runs `operation` in one transaction, flushes it, then makes it visible to readers.
    pub(crate) fn write<R>(
        &self,
        operation: impl FnOnce(&mut WritableTables<'_>) -> anyhow::Result<R>,
    ) -> anyhow::Result<R> {
        let database = self.get_version().database.clone();
        let result = write_durably(&database, operation)?;
        self.publish(database)?;
        Ok(result)
    }

    /// Atomically replaces the catalog file. `snapshot` is of the same history or the first.
    pub(crate) fn install(&self, snapshot: SnapshotFile) -> anyhow::Result<()> {
        let database = snapshot.persist(&self.directory.join(CATALOG_FILE_NAME))?;
        database.inherit_write_retries(&self.get_version().database);
        sync_directory(&self.directory)?;
        self.publish(Arc::new(database))
    }

    fn publish(&self, database: Arc<Database>) -> anyhow::Result<()> {
        let mut version = Arc::new(CatalogVersion::open(database)?);
        // The previous version is dropped after the lock is released: that may close a file.
        let mut current = self.version.write().expect("no thread panics with the version lock");
        std::mem::swap(&mut *current, &mut version);
        Ok(())
    }

    fn lock_held_revisions(&self) -> MutexGuard<'_, BTreeMap<RevisionNumber, Weak<Revision>>> {
        self.held_revisions.lock().expect("no holder of the lock panics")
    }

    /// Returns the hit and miss counts of the revision cache.
    pub(crate) fn get_cache_counts(&self) -> (u64, u64) {
        (self.revisions.hits(), self.revisions.misses())
    }
}

/// Uses no cache.
impl TableSource for CatalogVersion {
    type Tables = ReadOnlyTables;

    fn read<R>(&self, query: impl FnOnce(&ReadOnlyTables) -> StorageResult<R>) -> Option<R> {
        let result = query(&self.tables);
        result.inspect_err(|error| tracing::error!(%error, "catalog read failed")).ok()
    }
}

impl TableSource for DiskCatalog {
    type Tables = ReadOnlyTables;

    fn read<R>(&self, query: impl FnOnce(&ReadOnlyTables) -> StorageResult<R>) -> Option<R> {
        self.get_version().read(query)
    }

    fn load_revision(
        &self,
        tables: &ReadOnlyTables,
        number: RevisionNumber,
    ) -> StorageResult<Option<Arc<Revision>>> {
        if let Some(revision) = self.revisions.get(&number) {
            return Ok(Some(revision));
        }
        if let Some(revision) = self.lock_held_revisions().get(&number).and_then(Weak::upgrade) {
            return Ok(Some(revision));
        }
        let Some(revision) = tables.get::<Revisions>(&number)? else { return Ok(None) };
        let mut held_revisions = self.lock_held_revisions();
        held_revisions.retain(|_, revision| revision.strong_count() > 0);
        // Of concurrent loads the first counts, so that every reader holds the listed revision.
        let listed = held_revisions.entry(number).or_insert_with(|| Arc::downgrade(&revision));
        let revision = listed.upgrade().unwrap_or(revision);
        *listed = Arc::downgrade(&revision);
        drop(held_revisions);
        self.revisions.insert(number, revision.clone());
        Ok(Some(revision))
    }

    fn read_stripes<R>(
        &self,
        tables: &ReadOnlyTables,
        number: RevisionNumber,
        query: impl FnOnce(&[Stripe]) -> Option<R>,
    ) -> StorageResult<Option<R>> {
        if let Some(revision) = self.revisions.peek(&number) {
            return Ok(query(&revision.stripes));
        }
        if let Some(stripes) = self.stripes.get(&number) {
            return Ok(query(&stripes));
        }
        let fields = tables.read_value::<RevisionFields>(Revisions::NAME, &encode_key(&number))?;
        let Some((.., stripes)) = fields else { return Ok(None) };
        let result = query(&stripes);
        self.stripes.insert(number, stripes.into());
        Ok(result)
    }

    fn is_revision_cached(&self, number: RevisionNumber) -> bool {
        self.revisions.contains_key(&number)
    }

    fn load_live_serials(&self, tables: &ReadOnlyTables) -> StorageResult<SerialSet> {
        let summary = tables.read_live_serials(tables.read_pack_set_version()?)?;
        summary.map_or_else(|| scan_live_serials(tables), Ok)
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::{CatalogView, preload_revision};
    use blindcast_format::{
        ChunkId, Manifest, PackId, PackSerial, RevisionDescription, SigningKey, TitleId,
        TrackHeader,
    };

    use super::*;

    /// Returns a revision with one stripe.
    fn create_revision(leaf_count: usize) -> Arc<Revision> {
        let track = TrackHeader { range_lengths: vec![leaf_count as u32], ..Default::default() };
        let description = RevisionDescription {
            title_id: TitleId([1; 16]),
            parent: None,
            epoch: Default::default(),
            key_salt: None,
            source_fingerprint: Default::default(),
            cut_fingerprint: Default::default(),
            tracks: vec![track],
            metadata: Default::default(),
        };
        let segment =
            Segment { start_ms: 0, duration_ms: 1, length: 1, chunk_id: ChunkId([1; 32]) };
        let owner = SigningKey::from_seed(&[1; 32]);
        let [data, parity] = [0, 1].map(|serial| PackRef {
            serial: PackSerial(serial),
            id: PackId([1; 32]),
            length: 1,
        });
        Arc::new(Revision {
            manifest: Manifest::sign(&owner, description, vec![segment; leaf_count]).unwrap(),
            packs: vec![data],
            locations: vec![ChunkLocation::default(); leaf_count],
            stripes: vec![Stripe { data: vec![data], parity: vec![parity] }],
        })
    }

    fn create_catalog(
        directory: &Path,
        cache_length: u64,
        revision: &Arc<Revision>,
    ) -> DiskCatalog {
        let catalog = DiskCatalog::open(directory, cache_length).unwrap();
        let time = Default::default();
        catalog.write(|tables| Ok(preload_revision(tables, time, revision)?.result?)).unwrap();
        catalog
    }

    #[test]
    fn stripe_is_read_without_loading_its_revision() {
        let (directory, revision) = (tempfile::tempdir().unwrap(), create_revision(1_000_000));
        let catalog = create_catalog(directory.path(), 256 << 20, &revision);
        let stripe = &revision.stripes[0];
        for pack in stripe.list_packs() {
            assert_eq!(catalog.get_stripe(pack.serial).as_ref(), Some(stripe));
        }
        assert!(catalog.needs_loading(revision.get_root()));
    }

    #[test]
    fn revision_that_a_reader_holds_is_not_decoded_again_after_its_eviction() {
        let (directory, revision) = (tempfile::tempdir().unwrap(), create_revision(1000));
        let (catalog, root) = (create_catalog(directory.path(), 1, &revision), revision.get_root());
        let held = catalog.get_revision(root).unwrap();
        assert!(catalog.needs_loading(root));
        assert!(Arc::ptr_eq(&held, &catalog.get_revision(root).unwrap()));
        assert_eq!(Arc::strong_count(&held), 1);
    }
}
