//! The data directory: the catalog and the Raft log, each in a redb file.

pub(crate) mod backup;
pub(crate) mod catalog;
pub(crate) mod log;
pub(crate) mod snapshot;
pub(crate) mod tables;

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, sync::Arc, time::SystemTime};

use anyhow::{Context, ensure};
use blindcast_protocol::RouterId;
use serde::{Deserialize, Serialize};

use self::{catalog::DiskCatalog, log::LogStore};
use crate::RouterConfig;

pub(crate) const CATALOG_FILE_NAME: &str = "catalog.redb";
const LOG_FILE_NAME: &str = "raft.redb";

/// What a router can tell about its Raft state without asking the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    /// The log file is the one in which this router last caught up.
    Original,
    /// The directory is empty, a copy, or has not caught up since it was either.
    Unverified,
}

/// Binds the log to one router and one file. A copy of the file has another creation time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogIdentity {
    router: RouterId,
    inode: u64,
    created: Option<SystemTime>,
}

pub(crate) struct Store {
    pub(crate) catalog: Arc<DiskCatalog>,
    pub(crate) log: LogStore,
    pub(crate) initial_state: DiskState,
    identity: LogIdentity,
}

impl Store {
    pub(crate) fn open(config: &RouterConfig) -> anyhow::Result<Self> {
        Self::open_files(config).with_context(|| {
            format!("cannot open data directory {}", config.data_directory.display())
        })
    }

    fn open_files(config: &RouterConfig) -> anyhow::Result<Self> {
        let directory = &config.data_directory;
        fs::create_dir_all(directory)?;
        // Opening the catalog locks the directory against a second process.
        let catalog = DiskCatalog::open(directory, config.limits.revision_cache_mib << 20)?;
        snapshot::remove_partial_files(directory)?;
        let log_path = directory.join(LOG_FILE_NAME);
        let mut log = LogStore::open(&log_path)?;
        if let Some(LogIdentity { router, .. }) = log.read_identity()? {
            ensure!(router == config.id, "it belongs to router {}, not {}", router.0, config.id.0);
        }
        let meta = catalog.get_version().read_meta()?;
        let is_catalog_missing = meta.history.is_none() && log.read_identity()?.is_some();
        if is_catalog_missing || log.read_purged_log_id()? > meta.last_applied {
            tracing::warn!("discarding the Raft log, because the catalog file is older than it");
            drop(log);
            fs::remove_file(&log_path)?;
            log = LogStore::open(&log_path)?;
        }
        sync_directory(directory)?;
        let metadata = fs::metadata(&log_path)?;
        let identity = LogIdentity {
            router: config.id,
            inode: metadata.ino(),
            created: metadata.created().ok(),
        };
        let is_original = log.read_identity()? == Some(identity);
        let initial_state = if is_original { DiskState::Original } else { DiskState::Unverified };
        Ok(Self { catalog: Arc::new(catalog), log, initial_state, identity })
    }

    /// Records that the log contains everything that this router has acknowledged.
    pub(crate) fn mark_original(&self) -> anyhow::Result<()> {
        self.log.write_identity(self.identity)
    }
}

pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    fs::File::open(directory)?.sync_all()
}

/// Runs blocking disk work off the async threads.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?.map_err(|error| io::Error::other(format!("{error:#}")))
}
