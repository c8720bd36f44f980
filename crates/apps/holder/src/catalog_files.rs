//! An archive node's copy of the catalog: a snapshot, and the log segments after it.
//!
//! Files are immutable. Older ones are deleted only after a newer snapshot is durable.

use std::sync::Arc;

use anyhow::{Context, ensure};
use blindcast_holder_core::store::IDENTITY_NAME;
use blindcast_protocol::archive::{CHECKSUM_LENGTH, FileLabel, LogPosition};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, buffered::BufWriter, path::Path};
use tokio::io::AsyncWriteExt;

pub(crate) const CATALOG_FILE_PREFIX: &str = "catalog-";

/// Followed by `01` and a position that a router has refused.
const CONFLICT_FILE_PREFIX: &str = "catalog-conflict-";

/// Exists while routers refuse this archive as retired.
const RETIREMENT_FILE_NAME: &str = "catalog-retired";

/// Followed by a random number. See [`write_listing_marker`].
const MARKER_FILE_PREFIX: &str = "catalog-listing-";

/// Bytes that each segment counts at least, which bounds the number of files.
const MIN_SEGMENT_WEIGHT: u64 = 1 << 20;

/// Weight of the segments below which a small snapshot is not replaced.
const MIN_COMPACTION_WEIGHT: u64 = 256 << 20;

#[derive(Debug, thiserror::Error)]
#[error("the store's listing omits {0}")]
pub(crate) struct StaleListingError(String);

struct CatalogFile {
    number: u64,
    label: FileLabel,
    length: u64,
}

impl CatalogFile {
    fn parse_name(name: &str, length: u64) -> Option<Self> {
        let (number, label) = name.strip_prefix(CATALOG_FILE_PREFIX)?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, label: label.parse().ok()?, length })
    }

    fn get_path(&self) -> Path {
        format!("{CATALOG_FILE_PREFIX}{:012}-{}", self.number, self.label).into()
    }
}

pub(crate) struct CatalogFiles {
    objects: Arc<dyn ObjectStore>,
    /// Oldest first.
    files: Vec<CatalogFile>,
    has_conflicted: bool,
    was_retired: bool,
}

impl CatalogFiles {
    /// Fails unless the listing is complete, because the archive would report an earlier position
    /// and reuse the numbers of the omitted files. It must have each of `required_names` that exists.
    pub(crate) async fn open(
        objects: Arc<dyn ObjectStore>,
        required_names: impl IntoIterator<Item = String>,
    ) -> anyhow::Result<Self> {
        // The names of packs start with a digit, and a bucket may have millions.
        let offset = Path::from(CATALOG_FILE_PREFIX);
        let listing: Vec<_> = objects.list_with_offset(None, &offset).try_collect().await?;
        let is_listed = |name: &str| listing.iter().any(|file| file.location.as_ref() == name);
        // It follows the catalog's files, and an error response can pass for the last page.
        ensure!(is_listed(IDENTITY_NAME), "the store is unmounted, or its listing is incomplete");
        let parse_file =
            |file: &ObjectMeta| CatalogFile::parse_name(file.location.as_ref(), file.size);
        let mut files = Vec::from_iter(listing.iter().filter_map(parse_file));
        // An earlier release reuses the numbers of files that it cannot parse, after its restore. Two
        // also have one number if a bucket completed a write after the archive had given it up.
        files.sort_by_key(|file| {
            (file.label.position.history, file.number, file.label.position.index)
        });
        let mut files = Self { objects, files, has_conflicted: false, was_retired: false };
        for name in Vec::from_iter(required_names.into_iter().filter(|name| !is_listed(name))) {
            ensure!(!files.has_file(&name.as_str().into()).await?, StaleListingError(name));
        }
        for file in &listing {
            if file.location.as_ref().starts_with(MARKER_FILE_PREFIX) {
                // The next listing shows a marker that remains.
                files.objects.delete(&file.location).await.ok();
            }
        }
        files.has_conflicted = files.has_file(&files.get_conflict_path()).await?;
        files.was_retired = files.has_file(&RETIREMENT_FILE_NAME.into()).await?;
        Ok(files)
    }

    async fn has_file(&self, path: &Path) -> object_store::Result<bool> {
        match self.objects.head(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub(crate) fn was_retired(&self) -> bool {
        self.was_retired
    }

    pub(crate) async fn set_retired(&mut self, is_retired: bool) -> anyhow::Result<()> {
        let path = RETIREMENT_FILE_NAME.into();
        match (self.was_retired, is_retired) {
            (false, true) => drop(self.objects.put(&path, "".into()).await?),
            (true, false) if self.has_file(&path).await? => self.objects.delete(&path).await?,
            _ => {}
        }
        self.was_retired = is_retired;
        Ok(())
    }

    fn get_conflict_path(&self) -> Path {
        let position = self.get_position().map(|position| position.to_text());
        format!("{CONFLICT_FILE_PREFIX}01{}", position.unwrap_or_default()).into()
    }

    pub(crate) fn has_conflicted(&self) -> bool {
        self.has_conflicted
    }

    /// Records that a router lacks the last stored entry.
    pub(crate) async fn record_conflict(&mut self) -> anyhow::Result<()> {
        if !self.has_conflicted {
            self.objects.put(&self.get_conflict_path(), "".into()).await?;
            self.has_conflicted = true;
        }
        Ok(())
    }

    pub(crate) fn get_position(&self) -> Option<LogPosition> {
        Some(self.files.last()?.label.position)
    }

    pub(crate) fn get_last_name(&self) -> Option<String> {
        Some(self.files.last()?.get_path().into())
    }

    /// Returns the last snapshot and the files after it.
    fn list_current_files(&self) -> &[CatalogFile] {
        &self.files[self.files.iter().rposition(|file| file.label.is_snapshot).unwrap_or(0)..]
    }

    fn is_contiguous(&self) -> bool {
        self.list_current_files().is_sorted_by(|file, next| file.number + 1 == next.number)
    }

    /// Returns whether a segment lacks its snapshot or an earlier segment.
    pub(crate) fn has_gap(&self) -> bool {
        let lacks_snapshot =
            self.list_current_files().first().is_some_and(|file| !file.label.is_snapshot);
        lacks_snapshot || !self.is_contiguous()
    }

    /// Returns whether a file is missing, or the segments outweigh the snapshot.
    pub(crate) fn needs_snapshot(&self) -> bool {
        let [first, segments @ ..] = self.list_current_files() else { return true };
        let weight: u64 = segments.iter().map(|file| file.length.max(MIN_SEGMENT_WEIGHT)).sum();
        self.has_gap() || weight > first.length.max(MIN_COMPACTION_WEIGHT)
    }

    /// Stores `content` durably, if it matches its checksum.
    pub(crate) async fn append_file(
        &mut self,
        label: FileLabel,
        mut content: impl Stream<Item = reqwest::Result<Bytes>> + Unpin,
    ) -> anyhow::Result<()> {
        check_store_is_mounted(&self.objects).await?;
        // A segment is worthless without the files before it, and the caller then lists them again.
        let files = self.list_current_files();
        for file in files.first().into_iter().chain(files.last()).filter(|_| !label.is_snapshot) {
            let path = file.get_path();
            ensure!(self.has_file(&path).await?, "{path} is missing");
        }
        let number = self.files.last().map_or(0, |file| file.number + 1);
        let mut file = CatalogFile { number, label, length: 0 };
        let mut writer = BufWriter::new(self.objects.clone(), file.get_path());
        let write_content = async {
            let mut verifier = ChecksumVerifier::default();
            while let Some(bytes) = content.try_next().await? {
                verifier.update(&bytes);
                file.length += bytes.len() as u64;
                writer.put(bytes).await?;
            }
            verifier.finish()
        };
        if let Err(error) = write_content.await {
            writer.abort().await.ok();
            return Err(error);
        }
        writer.shutdown().await?;
        self.files.push(file);
        self.has_conflicted = false;
        // The archive polls no router meanwhile, so the requests are concurrent or merged.
        let replaced_count = self.files.len() - self.list_current_files().len();
        if replaced_count > 0 {
            let paths =
                Vec::from_iter(self.files.drain(..replaced_count).map(|file| Ok(file.get_path())));
            let deletions = self.objects.delete_stream(stream::iter(paths).boxed());
            deletions.try_for_each(async |_| Ok(())).await?;
        }
        Ok(())
    }

    /// Fails if a file that a restore needs is missing, unreadable or damaged.
    pub(crate) fn verify_files(&self) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let (objects, is_contiguous) = (self.objects.clone(), self.is_contiguous());
        let paths = Vec::from_iter(self.list_current_files().iter().map(CatalogFile::get_path));
        async move {
            ensure!(is_contiguous, "a log segment is missing");
            for path in paths {
                let mut content = objects.get(&path).await?.into_stream();
                let mut verifier = ChecksumVerifier::default();
                while let Some(bytes) = content.try_next().await? {
                    verifier.update(&bytes);
                }
                verifier.finish().with_context(|| format!("{path} is damaged"))?;
            }
            Ok(())
        }
    }

    /// Returns the segments with the entries after `backup`, if their log provably continues it.
    fn find_continuation(&self, backup: &LogPosition) -> Option<&[CatalogFile]> {
        let files = self.list_current_files();
        let index = files.iter().position(|file| file.label.position.index >= backup.index)?;
        let position = files[index].label.position;
        // Two logs that are in one term at an index are equal up to that index.
        let is_continuation = position.has_same_history(backup)
            && position.term_id.is_some_and(|id| backup.term_id == Some(id));
        let segments = &files[index + usize::from(position.index == backup.index)..];
        (is_continuation && !segments.first()?.label.is_snapshot).then_some(segments)
    }

    /// Returns the concatenation of the segments that continue `backup`, or else of the snapshot
    /// and all its segments.
    pub(crate) fn stream_files(
        &self,
        backup: Option<LogPosition>,
    ) -> impl Stream<Item = object_store::Result<Bytes>> + use<> {
        let segments = backup.and_then(|backup| self.find_continuation(&backup));
        let files = segments.unwrap_or(self.list_current_files()).iter();
        let reads: Vec<_> = files.map(|file| (self.objects.clone(), file.get_path())).collect();
        stream::iter(reads)
            .then(|(objects, path)| async move { objects.get(&path).await })
            .map_ok(|file| file.into_stream())
            .try_flatten()
    }
}

/// Returns the name of a new empty file. A bucket's delayed listing that has it also has the files
/// that an earlier process wrote, on whichever machine that ran.
pub(crate) async fn write_listing_marker(objects: &Arc<dyn ObjectStore>) -> anyhow::Result<String> {
    check_store_is_mounted(objects).await?;
    let name = format!("{MARKER_FILE_PREFIX}{:016x}", rand::random::<u64>());
    // A full or read-only store must still supply its catalog to a restore.
    if let Err(error) = objects.put(&name.as_str().into(), "".into()).await {
        tracing::warn!(%error, "cannot check whether the store's listing is delayed");
    }
    Ok(name)
}

/// An empty mount point must not pass for an archive without a catalog.
async fn check_store_is_mounted(objects: &Arc<dyn ObjectStore>) -> anyhow::Result<()> {
    let result = objects.head(&IDENTITY_NAME.into()).await;
    result.map(drop).context("the store is unmounted or unreadable")
}

#[derive(Default)]
struct ChecksumVerifier {
    hasher: blake3::Hasher,
    /// The last bytes, which may be the checksum.
    tail: Vec<u8>,
}

impl ChecksumVerifier {
    fn update(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
        let content_length = self.tail.len().saturating_sub(CHECKSUM_LENGTH);
        self.hasher.update(self.tail.drain(..content_length).as_slice());
    }

    fn finish(self) -> anyhow::Result<()> {
        ensure!(self.hasher.finalize() == *self.tail, "the file does not match its checksum");
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::{
        fmt,
        sync::{
            Mutex,
            atomic::{AtomicUsize, Ordering},
        },
        time::Duration,
    };

    use blindcast_format::{ClusterId, PackId, PackRef, PackSerial};
    use blindcast_holder_core::store::format_record_name;
    use blindcast_protocol::archive::PositionProof;
    use futures_util::stream::BoxStream;
    use object_store::{
        CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, PutMultipartOptions,
        PutOptions, PutPayload, PutResult, Result,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn create_label(history: u64, index: u64) -> FileLabel {
        let position = LogPosition {
            cluster: ClusterId([1; 16]),
            history,
            index,
            entry_hash: None,
            term_id: None,
            last_command: None,
            proof: PositionProof::Absent,
        };
        FileLabel { is_snapshot: index.is_multiple_of(10), position }
    }

    async fn append_bytes(
        files: &mut CatalogFiles,
        index: u64,
        bytes: &[u8],
    ) -> anyhow::Result<()> {
        let content =
            stream::iter(bytes.chunks(1 << 16).map(|part| Ok(Bytes::copy_from_slice(part))));
        files.append_file(create_label(2, index), content).await
    }

    #[tokio::test]
    async fn replaces_files_only_with_a_complete_snapshot() {
        let objects = Arc::new(InMemory::new());
        assert!(
            CatalogFiles::open(objects.clone(), None).await.is_err(),
            "opened an unmounted store"
        );
        objects.put(&IDENTITY_NAME.into(), "".into()).await.unwrap();
        let mut files = CatalogFiles::open(objects.clone(), None).await.unwrap();
        // Long enough for a multipart upload. The checksum spans two chunks.
        let content = vec![1; (11 << 20) - 5];
        let bytes = [&content[..], blake3::hash(&content).as_bytes()].concat();
        append_bytes(&mut files, 10, &bytes).await.unwrap();
        append_bytes(&mut files, 11, &bytes).await.unwrap();
        append_bytes(&mut files, 20, &bytes[..bytes.len() - 1]).await.unwrap_err();

        let mut files = CatalogFiles::open(objects.clone(), None).await.unwrap();
        assert_eq!(files.get_position().unwrap().index, 11);
        files.verify_files().await.unwrap();
        objects.put(&files.files[1].get_path(), bytes[1..].to_vec().into()).await.unwrap();
        files.verify_files().await.unwrap_err();

        append_bytes(&mut files, 20, &bytes).await.unwrap();
        files.verify_files().await.unwrap();
        assert_eq!(CatalogFiles::open(objects, None).await.unwrap().files.len(), 1);
    }

    #[tokio::test]
    async fn appends_no_segment_to_a_missing_snapshot() {
        let (objects, bytes) = (Arc::new(InMemory::new()), *blake3::hash(b"").as_bytes());
        objects.put(&IDENTITY_NAME.into(), "".into()).await.unwrap();
        let mut files = CatalogFiles::open(objects.clone(), None).await.unwrap();
        append_bytes(&mut files, 10, &bytes).await.unwrap();
        append_bytes(&mut files, 11, &bytes).await.unwrap();
        objects.delete(&files.files[0].get_path()).await.unwrap();
        append_bytes(&mut files, 12, &bytes).await.unwrap_err();
        assert!(CatalogFiles::open(objects, None).await.unwrap().needs_snapshot());
    }

    /// Changes the store while a listing of its earlier state is under way.
    async fn open_with_stale_listing(
        store: Arc<InMemory>,
        name: &str,
        last_name: Option<String>,
    ) -> anyhow::Result<CatalogFiles> {
        let config = ThrottleConfig { wait_list_per_entry: HOUR, ..Default::default() };
        let objects = Arc::new(ThrottledStore::new(store.clone(), config));
        let write_file = async {
            tokio::time::sleep(HOUR / 2).await;
            store.put(&name.into(), "".into()).await.unwrap();
        };
        tokio::join!(CatalogFiles::open(objects, last_name), write_file).0
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_a_listing_without_the_identity_or_the_last_confirmed_file() {
        let objects = Arc::new(InMemory::new());
        let [snapshot, segment, lost] = [0, 1, 2].map(|number| {
            String::from(
                CatalogFile { number, label: create_label(2, 10 + number), length: 0 }.get_path(),
            )
        });
        objects.put(&snapshot.into(), "".into()).await.unwrap();
        assert!(open_with_stale_listing(objects.clone(), IDENTITY_NAME, None).await.is_err());
        assert!(
            open_with_stale_listing(objects.clone(), &segment, Some(segment.clone()))
                .await
                .is_err()
        );
        for last_name in [&segment, &lost] {
            let files = CatalogFiles::open(objects.clone(), Some(last_name.clone())).await.unwrap();
            assert_eq!(files.get_last_name().as_ref(), Some(&segment));
        }
    }

    #[tokio::test]
    async fn ignores_the_files_of_an_earlier_history_whose_numbers_were_reused() {
        let objects = Arc::new(InMemory::new());
        objects.put(&IDENTITY_NAME.into(), "".into()).await.unwrap();
        for (number, history, index) in [(0, 2, 10), (1, 2, 11), (1, 1, 20), (2, 1, 21)] {
            let file = CatalogFile { number, label: create_label(history, index), length: 0 };
            objects.put(&file.get_path(), "".into()).await.unwrap();
        }
        let files = CatalogFiles::open(objects, None).await.unwrap();
        assert_eq!(files.get_position(), Some(create_label(2, 11).position));
        assert!(!files.needs_snapshot());
    }

    #[derive(Debug, Default)]
    pub(crate) struct TestStore {
        objects: InMemory,
        /// The calls that delete objects, each of which a bucket takes in one request.
        deletion_count: AtomicUsize,
        /// The earlier state that listings show.
        listed_objects: Mutex<Option<InMemory>>,
    }

    impl TestStore {
        pub(crate) fn freeze_listing(&self) {
            *self.listed_objects.lock().unwrap() = Some(self.objects.fork());
        }

        pub(crate) fn update_listing(&self) {
            *self.listed_objects.lock().unwrap() = None;
        }
    }

    impl fmt::Display for TestStore {
        fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            self.objects.fmt(formatter)
        }
    }

    #[async_trait::async_trait]
    impl ObjectStore for TestStore {
        fn delete_stream(
            &self,
            paths: BoxStream<'static, Result<Path>>,
        ) -> BoxStream<'static, Result<Path>> {
            self.deletion_count.fetch_add(1, Ordering::Relaxed);
            self.objects.delete_stream(paths)
        }

        fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
            self.listed_objects.lock().unwrap().as_ref().unwrap_or(&self.objects).list(prefix)
        }

        async fn put_opts(
            &self,
            path: &Path,
            payload: PutPayload,
            options: PutOptions,
        ) -> Result<PutResult> {
            self.objects.put_opts(path, payload, options).await
        }

        async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
            self.objects.get_opts(path, options).await
        }

        async fn put_multipart_opts(
            &self,
            path: &Path,
            options: PutMultipartOptions,
        ) -> Result<Box<dyn MultipartUpload>> {
            self.objects.put_multipart_opts(path, options).await
        }

        async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
            self.objects.list_with_delimiter(prefix).await
        }

        async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
            self.objects.copy_opts(from, to, options).await
        }
    }

    #[tokio::test]
    async fn deletes_the_replaced_files_together() {
        let (objects, bytes) = (Arc::new(TestStore::default()), *blake3::hash(b"").as_bytes());
        objects.put(&IDENTITY_NAME.into(), "".into()).await.unwrap();
        let mut files = CatalogFiles::open(objects.clone(), None).await.unwrap();
        for index in 10..=20 {
            append_bytes(&mut files, index, &bytes).await.unwrap();
        }
        assert_eq!(objects.deletion_count.load(Ordering::Relaxed), 1);
        assert_eq!(CatalogFiles::open(objects, None).await.unwrap().files.len(), 1);
    }

    /// The store takes an hour to list each object.
    #[tokio::test(start_paused = true)]
    async fn lists_no_pack() {
        let config = ThrottleConfig { wait_list_per_entry: HOUR, ..Default::default() };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
        objects.put(&IDENTITY_NAME.into(), "".into()).await.unwrap();
        for serial in [0, u64::MAX >> 4] {
            let pack = PackRef { serial: PackSerial(serial), id: PackId([255; 32]), length: 1 };
            objects.put(&format_record_name(&pack).into(), "".into()).await.unwrap();
        }
        tokio::time::timeout(2 * HOUR, CatalogFiles::open(objects, None)).await.unwrap().unwrap();
    }
}
