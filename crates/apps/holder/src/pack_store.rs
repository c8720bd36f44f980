//! The packs, identity and cluster binding of one tab or archive node.
//!
//! Hashing and file I/O run on the runtime's blocking threads, never on the network loop.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    fs, io,
    ops::Range,
    os::unix::fs::{FileExt, PermissionsExt},
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_format::{
    BlockRange, ClusterId, PackRef, PackSerial, SigningKey, Slice, VerifiedSlice,
};
use blindcast_holder_core::store::{
    CLUSTER_NAME, IDENTITY_NAME, PROOFS_NAME, SlicePlan, USAGE_NAME, create_partial_record,
    create_record_prefix, decode_cluster, decode_identity, decode_usage, encode_cluster,
    encode_identity, encode_usage, format_record_name, get_pack_range, get_record_length,
    parse_record_name, verify_record,
};
use blindcast_holder_core::{TabConfig, TabLimits, Usage};
use blindcast_protocol::Priority;
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutPayload, path::Path};
use rustix::fs::StatVfsMountFlags;
use tokio::{
    sync::{Mutex as AsyncMutex, OnceCell, Semaphore},
    task::spawn_blocking,
    time::{Instant, timeout},
};

use crate::{
    Location, Store, StoreError,
    bucket_client::{Connection, MAX_WRITE_COUNT, MIN_BYTES_PER_S},
    disk_queue::DiskQueue,
    range_cache::RangeCache,
    store::STORE_TIMEOUT,
};

/// A read that takes longer starts a check of the whole store, which may have become silent.
const SLOW_READ_DURATION: Duration = Duration::from_secs(2);

/// Limit for reading a bucket's identity file. Unlike a disk, a bucket needs no time to spin up.
pub(crate) const BUCKET_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// How much of each record is checked when a store opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InventoryCheck {
    /// Only the listed length, which is the only check that an archive's size permits.
    Length,
    Content,
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        let cause = std::iter::successors(error.source(), |&cause| cause.source())
            .find_map(|cause| cause.downcast_ref::<io::Error>());
        let is_full = cause.is_some_and(|cause| {
            matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        });
        if is_full { Self::Full } else { Self::Unavailable(error.into()) }
    }
}

/// What a store held when it was opened.
pub struct Inventory {
    pub identity: SigningKey,
    pub cluster: Option<ClusterId>,
    /// Intact packs, by ascending serial.
    pub packs: Vec<PackRef>,
    pub damaged_packs: Vec<PackRef>,
    /// Listed packs that could not be read.
    pub unavailable_packs: Vec<PackRef>,
    /// See `TabConfig::proofs`.
    pub proofs: Vec<u8>,
}

fn assemble_slice(plan: &SlicePlan, prefix: &[u8], payload: Bytes) -> Result<Slice, StoreError> {
    plan.assemble(prefix, payload).map_err(|error| StoreError::Damaged(error.to_string()))
}

/// Reads and verifies a slice of the record at `path`. It blocks.
fn read_record(path: &std::path::Path, plan: &SlicePlan) -> Result<Slice, StoreError> {
    let read_ranges = || {
        let file = fs::File::open(path)?;
        let read_range = |range: Range<u64>| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
        };
        io::Result::Ok((
            read_range(plan.get_prefix_range())?,
            read_range(plan.get_payload_range())?,
        ))
    };
    let (prefix, payload) = read_ranges().map_err(|error| {
        StoreError::Unavailable(anyhow!("cannot read {}: {error}", path.display()))
    })?;
    assemble_slice(plan, &prefix, payload.into())
}

async fn read_file(location: &Location, name: &str) -> Result<Option<Bytes>, StoreError> {
    let options = GetOptions { extensions: Connection::New.to_extensions(), ..Default::default() };
    match location.objects.get_opts(&Path::from(name), options).await {
        Ok(file) => Ok(Some(file.bytes().await?)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

impl Inventory {
    /// Returns a store's identity and cluster without its packs, or `None` unless both are readable.
    /// [`PackStore::open`] reports the cause.
    pub(crate) async fn read_without_packs(location: &Location) -> Option<Self> {
        let identity = decode_identity(&read_file(location, IDENTITY_NAME).await.ok()??).ok()?;
        let cluster = decode_cluster(&read_file(location, CLUSTER_NAME).await.ok()??).ok()?;
        let (packs, damaged_packs, unavailable_packs, proofs) = Default::default();
        Some(Self {
            identity,
            cluster: Some(cluster),
            packs,
            damaged_packs,
            unavailable_packs,
            proofs,
        })
    }

    pub fn into_tab_config(self, router_urls: Vec<String>, limits: TabLimits) -> TabConfig {
        TabConfig {
            cluster: self.cluster,
            inventory: self.packs,
            damaged_packs: self.damaged_packs,
            unavailable_packs: self.unavailable_packs,
            proofs: self.proofs,
            limits,
            ..TabConfig::new(router_urls, self.identity, rand::random(), limits.quota_bytes)
        }
    }
}

pub struct PackStore {
    location: Location,
    /// The content of the identity file, which tells this store from whatever replaces it.
    identity_file: Bytes,
    cluster: OnceLock<ClusterId>,
    read_failure: Mutex<ReadFailure>,
    recomputed_prefixes: Mutex<RecomputedPrefixes>,
    is_read_only: AtomicBool,
    /// Used only for a directory.
    disk_queue: DiskQueue,
    /// Used only for a bucket.
    range_cache: RangeCache,
    /// Used only for a bucket.
    write_permits: Semaphore,
    /// The start time and the result of the latest request of `check_bucket`.
    bucket_check: AsyncMutex<Option<(Instant, Result<(), String>)>>,
}

/// The prefix of each damaged record that was not rewritten, or `None` if its pack is damaged too.
type RecomputedPrefixes = BTreeMap<PackRef, Arc<OnceCell<Option<Bytes>>>>;

/// What a running node knows of the store that it had in a directory.
pub(crate) struct PreviousStore {
    pub(crate) cluster: ClusterId,
    pub(crate) packs: BTreeSet<PackRef>,
}

impl PreviousStore {
    /// Writes the cluster file if an erasure has left records in `directory`, and only this store's.
    pub(crate) async fn restore_cluster_file(
        &self,
        directory: &std::path::Path,
    ) -> anyhow::Result<()> {
        let location = Location::open_directory(directory)?;
        let (mut files, mut has_record) = (location.objects.list(None), false);
        while let Some(file) = files.try_next().await? {
            let name = file.location.as_ref();
            let pack = parse_record_name(name);
            if name == CLUSTER_NAME || pack.is_some_and(|pack| !self.packs.contains(&pack)) {
                return Ok(());
            }
            has_record |= pack.is_some();
        }
        if has_record {
            location
                .objects
                .put(&CLUSTER_NAME.into(), encode_cluster(&self.cluster).into())
                .await?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct ReadFailure {
    message: Option<String>,
    is_new: bool,
}

impl PackStore {
    /// Opens or initializes a store, and checks its records.
    ///
    /// `identity_seed` becomes the identity of a store that has none.
    pub async fn open(
        location: Location,
        check: InventoryCheck,
        identity_seed: [u8; 32],
    ) -> anyhow::Result<(Self, Inventory)> {
        let mut store = Self {
            location,
            identity_file: Bytes::new(),
            cluster: OnceLock::new(),
            read_failure: Mutex::default(),
            recomputed_prefixes: Mutex::default(),
            is_read_only: AtomicBool::default(),
            disk_queue: DiskQueue::default(),
            range_cache: RangeCache::default(),
            write_permits: Semaphore::new(MAX_WRITE_COUNT),
            bucket_check: AsyncMutex::default(),
        };
        let inventory = store
            .load_inventory(check, identity_seed)
            .await
            .with_context(|| format!("cannot open store {}", store.location.name))?;
        Ok((store, inventory))
    }

    async fn load_inventory(
        &mut self,
        check: InventoryCheck,
        identity_seed: [u8; 32],
    ) -> anyhow::Result<Inventory> {
        let stored_identity = self.read_file(IDENTITY_NAME).await?;
        let is_new = stored_identity.is_none();
        self.identity_file =
            stored_identity.unwrap_or_else(|| encode_identity(&identity_seed).into());
        let identity = decode_identity(&self.identity_file)
            .context("invalid identity file; delete it to keep the packs under a new identity")?;
        let cluster = self.read_file(CLUSTER_NAME).await?;
        let advice = "copy that file from any other store of the same cluster to keep the packs";
        let cluster = (cluster.as_deref().map(decode_cluster).transpose())
            .with_context(|| format!("invalid cluster file; {advice}"))?;
        self.cluster = cluster.map(OnceLock::from).unwrap_or_default();
        let mut records = list_records(&self.location.objects, !is_new).await?;
        records.sort_unstable();
        if cluster.is_none() && !records.is_empty() {
            bail!("it has {} packs but no cluster file; {advice}", records.len());
        }
        let (mut packs, mut damaged_packs, mut unavailable_packs) = Default::default();
        for (pack, file_length) in records {
            let result = match self.check_record(pack, file_length, check).await {
                Err(_)
                    if file_length == get_record_length(&pack)
                        && self.restore_prefix(pack).await.is_some() =>
                {
                    Ok(())
                }
                result => result,
            };
            let result = result.inspect_err(|error| {
                tracing::warn!(record = format_record_name(&pack), %error, "cannot read a pack");
            });
            let list: &mut Vec<_> = match result {
                Ok(()) => &mut packs,
                Err(StoreError::Damaged(_)) => &mut damaged_packs,
                Err(_) => &mut unavailable_packs,
            };
            list.push(pack);
        }
        if is_new {
            self.write_identity().await?;
        }
        // The packs do not depend on this file.
        let proofs = self.read_file(PROOFS_NAME).await.ok().flatten().unwrap_or_default().into();
        Ok(Inventory { identity, cluster, packs, damaged_packs, unavailable_packs, proofs })
    }

    async fn write_identity(&self) -> Result<(), StoreError> {
        let content = self.identity_file.clone().into();
        self.location.objects.put(&Path::from(IDENTITY_NAME), content).await?;
        if let Some(directory) = self.get_directory() {
            // The root of a volume is usually readable by all. FAT has no modes.
            fs::set_permissions(directory.join(IDENTITY_NAME), fs::Permissions::from_mode(0o600))
                .ok();
        }
        Ok(())
    }

    async fn check_record(
        &self,
        pack: PackRef,
        file_length: u64,
        check: InventoryCheck,
    ) -> Result<(), StoreError> {
        if check == InventoryCheck::Length && file_length == get_record_length(&pack) {
            return Ok(());
        }
        let file = self.location.objects.get(&Path::from(format_record_name(&pack))).await?;
        let record = file.bytes().await?;
        // The identity and cluster files have this release's version, so a record with another
        // version is damaged too.
        (spawn_blocking(move || verify_record(&pack, &record)).await)
            .expect("verification does not panic")
            .map_err(|error| StoreError::Damaged(error.to_string()))
    }

    /// Returns `None` for a bucket.
    pub(crate) fn get_directory(&self) -> Option<&std::path::Path> {
        self.location.directory.as_deref()
    }

    /// Checks that the location still holds this store, and returns its free bytes.
    pub(crate) async fn check_volume(&self) -> Result<u64, StoreError> {
        if self.read_file(IDENTITY_NAME).await?.as_ref() != Some(&self.identity_file) {
            return Err(StoreError::Detached);
        }
        let Some(directory) = self.location.directory.clone() else { return Ok(u64::MAX) };
        let volume = spawn_blocking(move || rustix::fs::statvfs(directory)).await;
        let is_read_only =
            matches!(&volume, Ok(Ok(volume)) if volume.f_flag.contains(StatVfsMountFlags::RDONLY));
        self.is_read_only.store(is_read_only, Ordering::Relaxed);
        Ok(match volume {
            _ if is_read_only => 0,
            // Some network and FUSE file systems report no size.
            Ok(Ok(volume)) if volume.f_blocks > 0 => {
                volume.f_bavail.saturating_mul(volume.f_frsize)
            }
            _ => u64::MAX,
        })
    }

    /// Prepares a bucket without its identity file for opening. Returns false if it lists nothing,
    /// because an outage can look like that too.
    pub(crate) async fn recover_bucket(&self) -> Result<bool, StoreError> {
        if self.location.objects.list(None).try_next().await?.is_none() {
            return Ok(false);
        }
        self.restore_cluster_file().await?;
        Ok(true)
    }

    /// Returns those of `serials` for which the store lists no record of the right length. Fails
    /// if it does not list the identity file, because an outage can look like an empty bucket.
    pub(crate) async fn find_missing_records(
        &self,
        mut serials: BTreeSet<PackSerial>,
    ) -> Result<BTreeSet<PackSerial>, StoreError> {
        let records = list_records(&self.location.objects, true).await;
        for (pack, file_length) in records.map_err(StoreError::Unavailable)? {
            if file_length == get_record_length(&pack) {
                serials.remove(&pack.serial);
            }
        }
        Ok(serials)
    }

    /// Writes the cluster file if it was deleted, because packs without one do not open.
    pub(crate) async fn restore_cluster_file(&self) -> Result<(), StoreError> {
        if let Some(cluster) = self.cluster.get()
            && self.read_file(CLUSTER_NAME).await?.is_none()
        {
            self.bind_cluster(*cluster).await?;
        }
        Ok(())
    }

    pub(crate) fn get_cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// Returns the result of the latest `check_volume`.
    pub(crate) fn is_read_only(&self) -> bool {
        self.is_read_only.load(Ordering::Relaxed)
    }

    pub(crate) fn get_read_error(&self) -> Option<String> {
        self.read_failure.lock().expect("no holder of the lock panics").message.clone()
    }

    /// Returns whether a read has failed or been slow since the previous call.
    pub(crate) fn take_read_failure(&self) -> bool {
        std::mem::take(&mut self.read_failure.lock().expect("no holder of the lock panics").is_new)
    }

    /// The counters of a missing or damaged file start at 0.
    pub(crate) async fn read_usage(&self) -> Result<Usage, StoreError> {
        let file = self.read_file(USAGE_NAME).await?;
        Ok(file.and_then(|bytes| decode_usage(&bytes).ok()).unwrap_or_default())
    }

    pub(crate) async fn write_usage(&self, usage: &Usage) -> Result<(), StoreError> {
        self.write_file(USAGE_NAME, encode_usage(usage).into()).await
    }

    fn lock_prefixes(&self) -> MutexGuard<'_, RecomputedPrefixes> {
        self.recomputed_prefixes.lock().expect("no holder of the lock panics")
    }

    /// Recomputes the prefix of a record, and rewrites it if the store is a writable directory.
    /// Returns `None` unless the pack is readable and intact.
    async fn restore_prefix(&self, pack: PackRef) -> Option<Bytes> {
        let cell = self.lock_prefixes().entry(pack).or_default().clone();
        let recompute_prefix = async || {
            let name = format_record_name(&pack);
            let path = self.get_directory().map(|directory| directory.join(&name));
            let bytes =
                self.location.objects.get_range(&name.into(), get_pack_range(&pack)).await?;
            let result = spawn_blocking(move || {
                let prefix = Bytes::from(create_record_prefix(&pack, &bytes).ok()?);
                let is_written = path.is_some_and(|path| overwrite_prefix(&path, &prefix).is_ok());
                tracing::warn!(serial = pack.serial.0, is_written, "recomputed a record's prefix");
                Some((prefix, is_written))
            });
            let (prefix, is_written) = result.await.expect("verification does not panic").unzip();
            if is_written == Some(true) {
                self.lock_prefixes().remove(&pack);
            }
            object_store::Result::<_>::Ok(prefix)
        };
        cell.get_or_try_init(recompute_prefix).await.ok()?.clone()
    }

    /// Fails with `Outage` unless a request that starts after this call returns the identity file.
    /// Concurrent calls share their requests.
    async fn check_bucket(&self) -> Result<(), StoreError> {
        let call_time = Instant::now();
        let mut latest = self.bucket_check.lock().await;
        if let Some((start, result)) = &*latest
            && *start > call_time
        {
            return result.clone().map_err(StoreError::Outage);
        }
        let start = Instant::now();
        let result = (timeout(BUCKET_CHECK_TIMEOUT, self.check_volume()).await)
            .unwrap_or(Err(StoreError::TimedOut(BUCKET_CHECK_TIMEOUT)));
        let result = result.map(drop).map_err(|error| error.to_string());
        *latest = Some((start, result.clone()));
        result.map_err(StoreError::Outage)
    }

    /// Attributes a bucket's error to the record only if a check succeeds after each of two failed
    /// reads. The first check may succeed because an outage has just ended.
    async fn read_with_outage_check(
        &self,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
    ) -> Result<Slice, StoreError> {
        let mut is_repetition = false;
        loop {
            let result = self.read_with_timeout(pack, blocks, priority).await;
            if self.get_directory().is_some()
                || !matches!(result, Err(StoreError::Unavailable(_) | StoreError::TimedOut(_)))
            {
                return result;
            }
            Box::pin(self.check_bucket()).await?;
            if std::mem::replace(&mut is_repetition, true) {
                return result;
            }
        }
    }

    /// Fails after `STORE_TIMEOUT`, unless the read is slow only because it shares a bucket's link:
    /// bytes of its record arrive, and all reads together reach `MIN_BYTES_PER_S`.
    async fn read_with_timeout(
        &self,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
    ) -> Result<Slice, StoreError> {
        let mut read = pin!(self.read_blocks(pack, blocks, priority));
        loop {
            let (start, start_bytes) = (Instant::now(), self.range_cache.get_downloaded_bytes());
            if let Ok(result) = timeout(STORE_TIMEOUT, &mut read).await {
                return result;
            }
            let byte_count = self.range_cache.get_downloaded_bytes() - start_bytes;
            let bytes_per_s = byte_count as f64 / STORE_TIMEOUT.as_secs_f64();
            if bytes_per_s < MIN_BYTES_PER_S || !self.has_downloaded_since(pack, start) {
                return Err(StoreError::TimedOut(STORE_TIMEOUT));
            }
        }
    }

    /// The futures of buckets and of failures are boxed, because each read of a directory would move their kilobytes.
    async fn read_blocks(
        &self,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
    ) -> Result<Slice, StoreError> {
        let plan = SlicePlan::new(pack, blocks)?;
        let result = match self.get_directory() {
            Some(directory) => {
                let directory = directory.to_owned();
                let read = move || read_record(&directory.join(format_record_name(&pack)), &plan);
                self.disk_queue.run_job(priority, read).await
            }
            None => Box::pin(self.read_from_bucket(pack, &plan)).await,
        };
        match result {
            Ok(slice) => Ok(slice),
            Err(error) => Box::pin(self.recover_from_read_error(pack, &plan, error)).await,
        }
    }

    /// Returns the slice if only the record's prefix is damaged, and otherwise the cause of `error`.
    async fn recover_from_read_error(
        &self,
        pack: PackRef,
        plan: &SlicePlan,
        error: StoreError,
    ) -> Result<Slice, StoreError> {
        let (objects, path) = (&self.location.objects, Path::from(format_record_name(&pack)));
        let expected = get_record_length(&pack);
        let error = match error {
            StoreError::Damaged(_) => error,
            _ => match objects.head(&path).await.map(|metadata| metadata.size) {
                Ok(actual) if actual == expected => error,
                Ok(actual) => {
                    StoreError::Damaged(format!("expected {expected} bytes, actual {actual}"))
                }
                Err(error) => error.into(),
            },
        };
        // A disk reports a bad sector in the prefix as an I/O error.
        if !matches!(error, StoreError::Damaged(_)) && self.get_directory().is_none() {
            return Err(error);
        }
        let read_with_restored_prefix = async {
            let payload = objects.get_range(&path, plan.get_payload_range()).await.ok()?;
            plan.assemble(&self.restore_prefix(pack).await?, payload).ok()
        };
        read_with_restored_prefix.await.ok_or(error)
    }

    async fn read_from_bucket(&self, pack: PackRef, plan: &SlicePlan) -> Result<Slice, StoreError> {
        let path = Path::from(format_record_name(&pack));
        let ranges = [plan.get_prefix_range(), plan.get_payload_range()];
        let fetch = |range: Range<u64>, connection: Connection| {
            let (objects, path) = (self.location.objects.clone(), path.clone());
            let (range, extensions) = (Some(range.into()), connection.to_extensions());
            let options = GetOptions { range, extensions, ..Default::default() };
            let response = async move { objects.get_opts(&path, options).await };
            response.map_ok(|response| response.into_stream()).try_flatten_stream().boxed()
        };
        let [prefix, payload] =
            ranges.clone().map(|range| self.range_cache.read_range(pack, range, fetch));
        // After a failure, the direct read below finds the cause.
        if let (Some(prefix), Some(payload)) = tokio::join!(prefix, payload)
            && let Ok(slice) = plan.assemble(&prefix, payload)
        {
            return Ok(slice);
        }
        let parts = self.location.objects.get_ranges(&path, &ranges).await?;
        assemble_slice(plan, &parts[0], parts[1].clone())
    }

    async fn read_file(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        read_file(&self.location, name).await
    }

    async fn write_record(&self, pack: PackRef, record: PutPayload) -> Result<(), StoreError> {
        let _permit = match self.get_directory() {
            None => self.write_permits.acquire().await.ok(),
            Some(_) => None,
        };
        self.write_file(&format_record_name(&pack), record).await?;
        self.lock_prefixes().remove(&pack);
        Ok(())
    }

    async fn write_file(&self, name: &str, content: PutPayload) -> Result<(), StoreError> {
        if self.get_directory().is_some() {
            // Below an empty mount point, the write would fill the parent file system.
            self.check_volume().await?;
        }
        self.location.objects.put(&Path::from(name), content).await?;
        Ok(())
    }
}

/// Writes in place and creates no file, so it endangers no pack byte and undoes no deletion.
fn overwrite_prefix(path: &std::path::Path, prefix: &[u8]) -> io::Result<()> {
    let file = fs::File::options().write(true).open(path)?;
    file.write_all_at(prefix, 0)?;
    file.sync_data()
}

impl Store for PackStore {
    async fn bind_cluster(&self, cluster: ClusterId) -> Result<(), StoreError> {
        self.cluster.get_or_init(|| cluster);
        self.write_file(CLUSTER_NAME, encode_cluster(&cluster).into()).await
    }

    async fn write_proofs(&self, file: Bytes) -> Result<(), StoreError> {
        self.write_file(PROOFS_NAME, file.into()).await
    }

    async fn write_pack(&self, pack: PackRef, bytes: Bytes) -> Result<(), StoreError> {
        let pack_bytes = bytes.clone();
        let prefix = spawn_blocking(move || create_record_prefix(&pack, &pack_bytes))
            .await
            .expect("verification does not panic")?;
        self.write_record(pack, PutPayload::from_iter([prefix.into(), bytes])).await
    }

    async fn write_partial_pack(
        &self,
        pack: PackRef,
        slices: Vec<VerifiedSlice>,
    ) -> Result<(), StoreError> {
        let record = spawn_blocking(move || create_partial_record(&pack, &slices)).await;
        self.write_record(pack, record.expect("hashing does not panic").into()).await
    }

    async fn read_slice(
        &self,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
    ) -> Result<Slice, StoreError> {
        let lock_failure = || self.read_failure.lock().expect("no holder of the lock panics");
        let mut read = pin!(self.read_with_outage_check(pack, blocks, priority));
        let result = match timeout(SLOW_READ_DURATION, &mut read).await {
            Ok(result) => result,
            Err(_) => {
                lock_failure().is_new = true;
                read.await
            }
        };
        result.inspect_err(|error| {
            *lock_failure() = ReadFailure { message: Some(error.to_string()), is_new: true };
        })
    }

    fn is_remote(&self) -> bool {
        self.get_directory().is_none()
    }

    fn has_downloaded_since(&self, pack: PackRef, start: Instant) -> bool {
        self.range_cache.get_arrival_time(pack).is_some_and(|time| time > start)
    }

    async fn delete_pack(&self, pack: PackRef) -> Result<(), StoreError> {
        self.range_cache.forget_pack(pack);
        self.lock_prefixes().remove(&pack);
        match self.location.objects.delete(&Path::from(format_record_name(&pack))).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Returns the packs of a store, each with the length of its record. A bucket lists the identity file
/// after every pack, so a listing without it is incomplete if the store `has_identity`.
pub(crate) async fn list_records(
    objects: &dyn ObjectStore,
    has_identity: bool,
) -> anyhow::Result<Vec<(PackRef, u64)>> {
    let (mut files, mut records, mut is_identity_listed) = (objects.list(None), Vec::new(), false);
    while let Some(file) = files.try_next().await? {
        let name = file.location.as_ref();
        is_identity_listed |= name == IDENTITY_NAME;
        records.extend(parse_record_name(name).map(|pack| (pack, file.size)));
    }
    ensure!(has_identity || !is_identity_listed, "its identity file is listed but not found");
    ensure!(
        is_identity_listed || !has_identity,
        "its listing is incomplete: it lacks the identity file"
    );
    Ok(records)
}

#[cfg(test)]
mod tests {
    use blindcast_format::encode_pack;
    use object_store::{
        chunked::ChunkedStore,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    /// Returns a bucket with one pack of 1 MB, each of whose responses has `bytes_per_s`.
    async fn create_slow_bucket(bytes_per_s: u32) -> (PackStore, PackRef) {
        let directory = tempfile::tempdir().unwrap();
        let mut location = Location::open_directory(directory.path()).unwrap();
        let wait_get_per_byte = Duration::from_secs(1) / bytes_per_s;
        location.directory = None;
        location.objects = Arc::new(ThrottledStore::new(
            ChunkedStore::new(Arc::new(InMemory::new()), 1000),
            ThrottleConfig { wait_get_per_byte, ..Default::default() },
        ));
        let (store, _) = PackStore::open(location, InventoryCheck::Length, [1; 32]).await.unwrap();
        let encoded = encode_pack(&[vec![1; 1_000_000]]);
        let length = encoded.bytes.len() as u32;
        let pack = PackRef { serial: PackSerial(1), id: encoded.id, length };
        store.write_pack(pack, encoded.bytes).await.unwrap();
        (store, pack)
    }

    #[tokio::test(start_paused = true)]
    async fn bucket_read_times_out_only_below_the_minimum_rate() {
        let (store, pack) = create_slow_bucket(20_000).await;
        store.read_slice(pack, pack.get_all_blocks(), Priority::Seek).await.unwrap();
        let (store, pack) = create_slow_bucket(1000).await;
        let result = store.read_slice(pack, pack.get_all_blocks(), Priority::Seek).await;
        assert!(matches!(result, Err(StoreError::TimedOut(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn read_blames_a_record_only_while_its_bucket_works() {
        let (store, pack) = create_slow_bucket(100_000).await;
        let (objects, blocks) = (&store.location.objects, BlockRange { start: 0, end: 1 });
        let [record, identity] = [&format_record_name(&pack), IDENTITY_NAME].map(Path::from);
        let content = objects.get(&record).await.unwrap().bytes().await.unwrap();
        objects.delete(&record).await.unwrap();
        let result = store.read_slice(pack, blocks, Priority::Seek).await;
        assert!(matches!(result, Err(StoreError::Unavailable(_))), "{result:?}");

        objects.delete(&identity).await.unwrap();
        let result = store.read_slice(pack, blocks, Priority::Seek).await;
        assert!(matches!(result, Err(StoreError::Outage(_))), "{result:?}");

        // The outage ends after the read has failed, and before the check.
        let pending_check = store.bucket_check.lock().await;
        let end_outage = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            objects.put(&record, content.into()).await.unwrap();
            store.write_identity().await.unwrap();
            drop(pending_check);
        };
        tokio::join!(store.read_slice(pack, blocks, Priority::Seek), end_outage).0.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn reads_share_a_slow_request_and_wait_only_for_their_own_blocks() {
        let (store, pack) = create_slow_bucket(100_000).await;
        let start = tokio::time::Instant::now();
        let measure_read = async |delay_s, blocks| {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            store.read_slice(pack, blocks, Priority::Seek).await.unwrap();
            start.elapsed().as_secs()
        };
        let (first_block_s, whole_pack_s, retry_s) = tokio::join!(
            measure_read(0, BlockRange { start: 0, end: 1 }),
            measure_read(0, pack.get_all_blocks()),
            measure_read(5, pack.get_all_blocks()),
        );
        assert_eq!((first_block_s, retry_s), (0, whole_pack_s));
    }
}
