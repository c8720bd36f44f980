//! The packs, identity and cluster binding of one tab or archive node.
//!
//! Hashing and file I/O run on the runtime's blocking threads, never on the network loop.

use std::{error::Error, io};

use anyhow::{Context, bail};
use blindcast_format::{BlockRange, ClusterId, MerkleRoot, PackRef, SigningKey, Slice};
use blindcast_holder_core::store::{
    CLUSTER_NAME, IDENTITY_NAME, SlicePlan, create_record_prefix, decode_cluster, decode_identity,
    encode_cluster, encode_identity, encode_manifest, format_manifest_name, format_record_name,
    get_record_length, parse_manifest_name, parse_record_name, verify_record,
};
use blindcast_holder_core::{TabConfig, TabLimits};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{ObjectStoreExt, PutPayload, path::Path};
use tokio::task::spawn_blocking;

use crate::{Location, Store, StoreError};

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
        let is_bad_sector = cause.and_then(io::Error::raw_os_error) == Some(libc::EIO);
        match error {
            object_store::Error::NotFound { .. } => Self::Missing,
            _ if is_full => Self::Full,
            _ if is_bad_sector => Self::Damaged(error.to_string()),
            _ => Self::Unavailable(error.into()),
        }
    }
}

/// What a store held when it was opened.
pub struct Inventory {
    pub identity: SigningKey,
    pub cluster: Option<ClusterId>,
    /// Intact packs, by ascending serial.
    pub packs: Vec<PackRef>,
    pub damaged_packs: Vec<PackRef>,
    pub manifests: Vec<MerkleRoot>,
}

impl Inventory {
    pub fn into_tab_config(self, router_urls: Vec<String>, limits: TabLimits) -> TabConfig {
        TabConfig {
            cluster: self.cluster,
            inventory: self.packs,
            damaged_packs: self.damaged_packs,
            limits,
            ..TabConfig::new(router_urls, self.identity, rand::random(), limits.quota_bytes)
        }
    }
}

pub struct PackStore {
    location: Location,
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
        let store = Self { location };
        let inventory = store
            .load_inventory(check, identity_seed)
            .await
            .with_context(|| format!("cannot open store {}", store.location.name))?;
        Ok((store, inventory))
    }

    async fn load_inventory(
        &self,
        check: InventoryCheck,
        identity_seed: [u8; 32],
    ) -> anyhow::Result<Inventory> {
        let identity = self.read_file(IDENTITY_NAME).await?;
        let identity =
            identity.as_deref().map(decode_identity).transpose().context(
                "invalid identity file; delete it to keep the packs under a new identity",
            )?;
        let cluster = self.read_file(CLUSTER_NAME).await?;
        let cluster =
            cluster.as_deref().map(decode_cluster).transpose().context("invalid cluster file")?;
        let (records, manifests) = self.list_files().await?;
        if cluster.is_none() && !records.is_empty() {
            bail!("it has {} packs but no cluster file", records.len());
        }
        let (mut packs, mut damaged_packs) = (Vec::with_capacity(records.len()), Vec::new());
        for (pack, file_length) in records {
            if self.check_record(pack, file_length, check).await? {
                packs.push(pack);
            } else {
                tracing::warn!(record = format_record_name(&pack), "the record is damaged");
                damaged_packs.push(pack);
            }
        }
        let identity = match identity {
            Some(identity) => identity,
            None => {
                self.write_file(IDENTITY_NAME, encode_identity(&identity_seed).into()).await?;
                SigningKey::from_seed(&identity_seed)
            }
        };
        Ok(Inventory { identity, cluster, packs, damaged_packs, manifests })
    }

    /// Returns each record with its file length, and the roots of the manifests.
    async fn list_files(&self) -> Result<(Vec<(PackRef, u64)>, Vec<MerkleRoot>), StoreError> {
        let (mut records, mut manifests) = (Vec::new(), Vec::new());
        let mut files = self.location.objects.list(None);
        while let Some(file) = files.try_next().await? {
            let name = file.location.as_ref();
            records.extend(parse_record_name(name).map(|pack| (pack, file.size)));
            manifests.extend(parse_manifest_name(name));
        }
        records.sort_unstable();
        Ok((records, manifests))
    }

    /// Returns whether the record is intact.
    async fn check_record(
        &self,
        pack: PackRef,
        file_length: u64,
        check: InventoryCheck,
    ) -> anyhow::Result<bool> {
        if file_length != get_record_length(&pack) || check == InventoryCheck::Length {
            return Ok(file_length == get_record_length(&pack));
        }
        let record = match self.read_file(&format_record_name(&pack)).await {
            Err(StoreError::Damaged(_)) => return Ok(false),
            record => record?.unwrap_or_default(),
        };
        // The identity and cluster files have this release's version, so a record with another
        // version is damaged too.
        Ok(spawn_blocking(move || verify_record(&pack, &record)).await?.is_ok())
    }

    async fn read_file(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        match self.location.objects.get(&Path::from(name)).await {
            Ok(file) => Ok(Some(file.bytes().await?)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn write_file(&self, name: &str, content: PutPayload) -> Result<(), StoreError> {
        self.location.objects.put(&Path::from(name), content).await?;
        Ok(())
    }
}

impl Store for PackStore {
    async fn bind_cluster(&self, cluster: ClusterId) -> Result<(), StoreError> {
        self.write_file(CLUSTER_NAME, encode_cluster(&cluster).into()).await
    }

    async fn write_pack(&self, pack: PackRef, bytes: Bytes) -> Result<(), StoreError> {
        let pack_bytes = bytes.clone();
        let prefix = spawn_blocking(move || create_record_prefix(&pack, &pack_bytes))
            .await
            .expect("verification does not panic")?;
        let record = PutPayload::from_iter([prefix.into(), bytes]);
        self.write_file(&format_record_name(&pack), record).await
    }

    async fn read_slice(&self, pack: PackRef, blocks: BlockRange) -> Result<Slice, StoreError> {
        let plan = SlicePlan::new(pack, blocks)?;
        let path = Path::from(format_record_name(&pack));
        let ranges = [plan.get_prefix_range(), plan.get_payload_range()];
        match self.location.objects.get_ranges(&path, &ranges).await {
            Ok(parts) => (plan.assemble(&parts[0], parts[1].clone()))
                .map_err(|error| StoreError::Damaged(error.to_string())),
            Err(error) => {
                let actual = self.location.objects.head(&path).await?.size;
                let expected = get_record_length(&pack);
                if actual == expected {
                    return Err(error.into());
                }
                Err(StoreError::Damaged(format!("expected {expected} bytes, actual {actual}")))
            }
        }
    }

    async fn delete_pack(&self, pack: PackRef) -> Result<(), StoreError> {
        match self.location.objects.delete(&Path::from(format_record_name(&pack))).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    async fn write_manifest(&self, root: MerkleRoot, bytes: Bytes) -> Result<(), StoreError> {
        self.write_file(&format_manifest_name(&root), encode_manifest(&bytes).into()).await
    }
}
