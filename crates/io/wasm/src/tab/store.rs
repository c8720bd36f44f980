//! The packs, identity and cluster binding of a browser tab, in the format of `blindcast_store`.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use blindcast_format::{
    BlockRange, ClusterId, PackRef, PackSerial, SigningKey, Slice, SliceError, VerifiedSlice,
};
use blindcast_holder_core::store::{
    CLUSTER_NAME, FormatError, IDENTITY_NAME, PROOFS_NAME, RecordError, SlicePlan, USAGE_NAME,
    create_partial_record, decode_cluster, decode_identity, decode_usage, encode_cluster,
    encode_identity, encode_usage, format_record_name, get_record_length, is_from_other_release,
    parse_record_name,
};
use blindcast_holder_core::{Usage, WriteError};
use bytes::Bytes;
use web_sys::File;

use super::{
    opfs::{Directory, FileError, read_range},
    writer::RecordWriter,
};
use crate::host::generate_random_bytes;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error("storage access failed: {0}")]
    File(#[from] FileError),
    #[error("another release has written the store's {name} file: {cause}")]
    OtherRelease { name: &'static str, cause: FormatError },
    #[error(transparent)]
    Record(#[from] RecordError),
}

impl StoreError {
    /// Returns whether the error proves that a record is damaged.
    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, Self::Record(error)
            if !matches!(error, RecordError::Slice(SliceError::OutOfRange { .. })))
    }
}

impl From<FileError> for WriteError {
    fn from(error: FileError) -> Self {
        match error {
            FileError::Full => Self::Full,
            error => Self::Io(error.to_string()),
        }
    }
}

pub(crate) struct Inventory {
    pub(crate) identity: SigningKey,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) packs: Vec<PackRef>,
    /// Packs whose record has the wrong length.
    pub(crate) damaged_packs: Vec<PackRef>,
    pub(crate) unavailable_packs: Vec<PackRef>,
    pub(crate) usage: Usage,
    pub(crate) proofs: Vec<u8>,
}

pub(crate) struct Store {
    directory: Directory,
    writer: RecordWriter,
    identity_file: Vec<u8>,
    /// Snapshots of records, which save two calls to the browser process on each read.
    files: RefCell<BTreeMap<PackSerial, File>>,
    /// Records that `is_damaged` need not hash again.
    damaged_serials: RefCell<BTreeSet<PackSerial>>,
}

impl Store {
    /// Opens or initializes the store, and checks the lengths of its records.
    ///
    /// The packs do not depend on the identity and cluster files. Without an intact one, they
    /// continue under a new identity, or in the first cluster that knows them.
    pub(crate) async fn open(
        directory: Directory,
        writer: RecordWriter,
    ) -> Result<(Self, Inventory), StoreError> {
        let decode_identity_file = |bytes: &[u8]| decode_identity(bytes).map(|_| bytes.to_vec());
        let stored_identity = read_value(&directory, IDENTITY_NAME, decode_identity_file).await?;
        let cluster = read_value(&directory, CLUSTER_NAME, decode_cluster).await?;
        let is_new = stored_identity.is_none();
        let store = Self {
            directory,
            writer,
            identity_file: stored_identity
                .unwrap_or_else(|| encode_identity(&generate_random_bytes())),
            files: RefCell::default(),
            damaged_serials: RefCell::default(),
        };
        let names = store.directory.list_names().await?;
        let records: Vec<_> = names.iter().filter_map(|name| parse_record_name(name)).collect();
        let (mut packs, mut damaged_packs, mut unavailable_packs) =
            (Vec::new(), Vec::new(), Vec::new());
        for pack in records {
            match store.open_record(pack).await {
                Ok(file) if file.size() as u64 == get_record_length(&pack) => packs.push(pack),
                Ok(_) => damaged_packs.push(pack),
                Err(_) => unavailable_packs.push(pack),
            }
        }
        if is_new {
            store.write_identity().await?;
        }
        let identity = decode_identity(&store.identity_file).expect("it was decoded or encoded");
        let usage = match read_value(&store.directory, USAGE_NAME, decode_usage).await {
            Err(StoreError::OtherRelease { .. }) => Usage::default(),
            usage => usage?.unwrap_or_default(),
        };
        let proofs = store.directory.read_file(PROOFS_NAME).await.unwrap_or_default().into();
        Ok((
            store,
            Inventory { identity, cluster, packs, damaged_packs, unavailable_packs, usage, proofs },
        ))
    }

    /// Returns whether the browser's storage has been cleared. Rewrites a damaged identity file.
    pub(crate) async fn check_cleared(&self) -> Result<bool, FileError> {
        match self.directory.read_file(IDENTITY_NAME).await {
            Err(FileError::Missing) => Ok(true),
            Ok(bytes) if bytes != self.identity_file => self.write_identity().await.map(|()| false),
            result => result.map(|_| false),
        }
    }

    async fn write_identity(&self) -> Result<(), FileError> {
        self.directory.write_file(IDENTITY_NAME, &[&self.identity_file]).await
    }

    pub(crate) async fn write_usage(&self, usage: &Usage) -> Result<(), FileError> {
        self.directory.overwrite_file(USAGE_NAME, &encode_usage(usage)).await
    }

    pub(crate) async fn write_proofs(&self, file: &[u8]) -> Result<(), FileError> {
        self.directory.write_file(PROOFS_NAME, &[file]).await
    }

    async fn open_record(&self, pack: PackRef) -> Result<File, FileError> {
        if let Some(file) = self.files.borrow().get(&pack.serial) {
            return Ok(file.clone());
        }
        let file = self.directory.open_file(&format_record_name(&pack)).await?;
        self.files.borrow_mut().insert(pack.serial, file.clone());
        Ok(file)
    }

    pub(crate) async fn bind_cluster(&self, cluster: ClusterId) -> Result<(), WriteError> {
        Ok(self.directory.write_file(CLUSTER_NAME, &[&encode_cluster(&cluster)]).await?)
    }

    /// Returns verified blocks with their proof.
    pub(crate) async fn read_slice(
        &self,
        pack: PackRef,
        blocks: BlockRange,
    ) -> Result<Slice, StoreError> {
        let plan = SlicePlan::new(pack, blocks)?;
        let read_record = async || {
            let file = self.open_record(pack).await?;
            let prefix = read_range(&file, plan.get_prefix_range())?;
            let payload = read_range(&file, plan.get_payload_range())?;
            Ok(plan.assemble(&prefix.await?, payload.await?)?)
        };
        let result = read_record().await;
        // A snapshot becomes unreadable when its file changes, so only a new one is conclusive.
        if result.is_err() && self.files.borrow_mut().remove(&pack.serial).is_some() {
            return read_record().await;
        }
        result
    }

    pub(crate) async fn write_pack(&self, pack: PackRef, bytes: Bytes) -> Result<(), WriteError> {
        let result = self.writer.write(&format_record_name(&pack), bytes).await;
        self.forget_record(pack);
        result
    }

    /// Such writes are rare, so they do not use the writer's worker.
    pub(crate) async fn write_partial_pack(
        &self,
        pack: PackRef,
        slices: Vec<VerifiedSlice>,
    ) -> Result<(), WriteError> {
        let record = create_partial_record(&pack, &slices);
        Ok(self.directory.write_file(&format_record_name(&pack), &[&record]).await?)
    }

    /// Hashes the whole record, and restores its prefix. It must not overlap a write or deletion.
    pub(crate) async fn is_damaged(&self, pack: PackRef) -> bool {
        if !self.is_known_damaged(pack) && self.writer.is_damaged(&format_record_name(&pack)).await
        {
            self.damaged_serials.borrow_mut().insert(pack.serial);
        }
        self.is_known_damaged(pack)
    }

    pub(crate) fn is_known_damaged(&self, pack: PackRef) -> bool {
        self.damaged_serials.borrow().contains(&pack.serial)
    }

    fn forget_record(&self, pack: PackRef) {
        self.files.borrow_mut().remove(&pack.serial);
        self.damaged_serials.borrow_mut().remove(&pack.serial);
    }

    pub(crate) async fn delete_pack(&self, pack: PackRef) -> Result<(), FileError> {
        self.forget_record(pack);
        self.directory.delete_file(&format_record_name(&pack)).await
    }
}

/// Returns `None` for a missing or damaged file.
async fn read_value<T>(
    directory: &Directory,
    name: &'static str,
    decode: fn(&[u8]) -> Result<T, FormatError>,
) -> Result<Option<T>, StoreError> {
    let bytes = match directory.read_file(name).await {
        Err(FileError::Missing) => return Ok(None),
        bytes => bytes?,
    };
    match decode(&bytes) {
        Err(cause) if is_from_other_release(&bytes, &cause) => {
            Err(StoreError::OtherRelease { name, cause })
        }
        value => Ok(value.ok()),
    }
}
