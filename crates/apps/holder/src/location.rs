//! Where a store keeps its files: a local directory or an S3 bucket.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail};
use blindcast_holder_core::store::{
    CLUSTER_NAME, IDENTITY_NAME, PROOFS_NAME, USAGE_NAME, parse_record_name,
};
use futures_util::TryStreamExt;
use object_store::{
    ObjectStore,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path as ObjectPath,
    prefix::PrefixStore,
};

use crate::{bucket_client::BucketConnector, flat_directory::FlatDirectory};

const LOCK_NAME: &str = "lock";

/// A flat set of files whose writes are atomic and durable.
pub struct Location {
    pub objects: Arc<dyn ObjectStore>,
    pub(crate) name: String,
    /// `None` for a bucket.
    pub(crate) directory: Option<PathBuf>,
    /// The kernel releases the lock when the process exits for any reason.
    _lock: Option<File>,
}

impl Location {
    /// Creates `directory` if it is missing, locks it, and deletes interrupted writes.
    pub fn open_directory(directory: &Path) -> anyhow::Result<Self> {
        let name = directory.display().to_string();
        let lock =
            lock_directory(directory).with_context(|| format!("cannot open store {name}"))?;
        let objects = FlatDirectory::open(directory)?;
        Ok(Self {
            objects: Arc::new(objects),
            name,
            directory: Some(directory.to_owned()),
            _lock: Some(lock),
        })
    }

    /// Opens `s3://BUCKET[/PREFIX]` with the credentials and endpoint in the `AWS_*` variables.
    pub async fn open_bucket(url: &str) -> anyhow::Result<Self> {
        let path = url.strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if bucket.is_empty() {
            bail!("invalid bucket URL {url:?}: expected s3://BUCKET or s3://BUCKET/PREFIX");
        }
        let builder = AmazonS3Builder::from_env();
        // Without a key the client would wait for a cloud's instance metadata service.
        if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            bail!("bucket {url} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        let objects = build_bucket(builder, bucket)
            .with_context(|| format!("cannot configure bucket {url}"))?;
        let prefix = resolve_prefix(&objects, prefix)
            .await
            .with_context(|| format!("cannot open store {url}"))?;
        let objects = Arc::new(PrefixStore::new(objects, prefix));
        Ok(Self { objects, name: url.to_owned(), directory: None, _lock: None })
    }
}

/// What a prefix has of a store.
#[derive(PartialEq, Eq)]
enum StoreContent {
    None,
    Identity,
    Packs,
}

async fn find_content(
    objects: &dyn ObjectStore,
    prefix: &ObjectPath,
) -> anyhow::Result<StoreContent> {
    let (mut files, mut content) = (objects.list(Some(prefix)), StoreContent::None);
    while let Some(file) = files.try_next().await? {
        match file.location.filename() {
            Some(name) if parse_record_name(name).is_some() => return Ok(StoreContent::Packs),
            Some(IDENTITY_NAME) => content = StoreContent::Identity,
            _ => {}
        }
    }
    Ok(content)
}

/// Returns `prefix` as it is written, unless its percent-encoded form, which releases up to 0.4.0
/// used, has packs or the only identity.
async fn resolve_prefix(objects: &dyn ObjectStore, prefix: &str) -> anyhow::Result<ObjectPath> {
    let encoded = ObjectPath::from(prefix);
    let literal = ObjectPath::parse(prefix);
    if literal.as_ref().is_ok_and(|literal| *literal == encoded) {
        return Ok(encoded);
    }
    let is_encoded = match (find_content(objects, &encoded).await?, &literal) {
        (StoreContent::None, _) => false,
        (StoreContent::Identity, Ok(literal)) => {
            find_content(objects, literal).await? == StoreContent::None
        }
        _ => true,
    };
    Ok(if is_encoded { encoded } else { literal? })
}

pub(crate) fn build_bucket(builder: AmazonS3Builder, name: &str) -> object_store::Result<AmazonS3> {
    builder.with_bucket_name(name).with_http_connector(BucketConnector).build()
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    // The directory holds the store's private key.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    // The parent of a mount point may be unreadable, or on a file system that cannot be flushed.
    File::open(directory.join("..")).and_then(|parent| parent.sync_all()).ok();
    let path = directory.join(LOCK_NAME);
    let (lock, is_read_only) = match File::create(&path) {
        // A copy of a store may lack the lock file.
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => {
            (File::open(&path).or_else(|_| File::open(directory))?, true)
        }
        lock => (lock?, false),
    };
    match lock.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => bail!("another process holds its lock"),
        // NFS locks only a descriptor that is open for writing.
        Err(TryLockError::Error(_)) if is_read_only => {}
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    if is_read_only {
        return Ok(lock);
    }
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_staging_name) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(lock)
}

/// `LocalFileSystem` writes `NAME#NUMBER` and then renames it to `NAME`.
fn is_staging_name(name: &str) -> bool {
    name.split_once('#').is_some_and(|(target, number)| {
        number.parse::<u32>().is_ok()
            && (parse_record_name(target).is_some()
                || target.ends_with(".manifest")
                || target.starts_with(crate::catalog_files::CATALOG_FILE_PREFIX)
                || [IDENTITY_NAME, CLUSTER_NAME, USAGE_NAME, PROOFS_NAME].contains(&target))
    })
}

#[cfg(test)]
mod tests {
    use blindcast_format::{ClusterId, PackId, PackRef, PackSerial};
    use blindcast_holder_core::store::format_record_name;
    use object_store::{ObjectStoreExt, memory::InMemory};

    use super::*;
    use crate::{InventoryCheck, PackStore, Store, StoreError, pack_store::list_records};

    #[tokio::test]
    async fn prefix_is_literal_unless_only_its_encoded_form_has_a_store() {
        let objects = InMemory::new();
        for (existing, expected) in
            [("other", "cinéma"), ("cin%C3%A9ma", "cin%C3%A9ma"), ("cinéma", "cinéma")]
        {
            let path = ObjectPath::parse(format!("{existing}/{IDENTITY_NAME}")).unwrap();
            objects.put(&path, "".into()).await.unwrap();
            assert_eq!(resolve_prefix(&objects, "cinéma").await.unwrap().as_ref(), expected);
        }
    }

    #[tokio::test]
    async fn other_objects_under_the_literal_prefix_do_not_hide_an_encoded_store() {
        let objects = InMemory::new();
        let record =
            format_record_name(&PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 });
        for (encoded_name, literal_name) in [(IDENTITY_NAME, "notes.txt"), (&record, IDENTITY_NAME)]
        {
            for path in [format!("cin%C3%A9ma/{encoded_name}"), format!("cinéma/{literal_name}")] {
                objects.put(&ObjectPath::parse(path).unwrap(), "".into()).await.unwrap();
            }
            assert_eq!(resolve_prefix(&objects, "cinéma").await.unwrap().as_ref(), "cin%C3%A9ma");
        }
    }

    #[tokio::test]
    async fn store_whose_listing_lacks_its_identity_file_does_not_open() {
        let objects = InMemory::new();
        let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 };
        objects.put(&format_record_name(&pack).into(), "".into()).await.unwrap();
        assert_eq!(list_records(&objects, false).await.unwrap(), [(pack, 0)]);
        assert!(list_records(&objects, true).await.unwrap_err().to_string().contains("incomplete"));
    }

    #[tokio::test]
    async fn erased_bucket_opens_again_with_the_packs_that_were_written_since() {
        let (objects, cluster) = (Arc::new(InMemory::new()), ClusterId([1; 16]));
        let open_store = |seed| {
            let location = Location {
                objects: objects.clone(),
                name: String::new(),
                directory: None,
                _lock: None,
            };
            PackStore::open(location, InventoryCheck::Length, [seed; 32])
        };
        let (store, _) = open_store(1).await.unwrap();
        store.bind_cluster(cluster).await.unwrap();
        for name in [IDENTITY_NAME, CLUSTER_NAME] {
            objects.delete(&name.into()).await.unwrap();
        }
        assert!(!store.recover_bucket().await.unwrap());
        let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 };
        objects.put(&format_record_name(&pack).into(), "".into()).await.unwrap();
        assert!(matches!(store.check_volume().await, Err(StoreError::Detached)));
        assert!(store.recover_bucket().await.unwrap());
        assert_eq!(open_store(2).await.unwrap().1.cluster, Some(cluster));
    }
}
