//! The data directory: the catalog and the Raft log, each in a redb file.

pub(crate) mod backup;
pub(crate) mod catalog;
mod database;
pub(crate) mod files;
pub(crate) mod lineage;
mod live_serials;
pub(crate) mod log;
mod marker;
mod overlay;
pub(crate) mod revoked_tokens;
mod rollback_stamp;
pub(crate) mod snapshot;
pub(crate) mod successor;
pub(crate) mod tables;
mod verification;

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use blindcast_process::files::{read_json, write_json};
use blindcast_protocol::RouterId;
use serde::{Deserialize, Serialize};

use self::{
    catalog::DiskCatalog,
    database::{CorruptionError, Database},
    files::{CATALOG_FILE_NAME, sync_directory},
    log::LogStore,
    marker::{MARKER_PREFIX, Marker},
    revoked_tokens::RevokedTokenFiles,
    rollback_stamp::{Evidence, StampLocation},
};
use crate::{RouterConfig, faults::Faults, raft::state_machine::apply_entries, raft_types::LogId};

const LOG_FILE_NAME: &str = "raft.redb";
/// Holds the ID in [`DiskState::Replaced`] until the router has caught up.
const REPLACEMENT_FILE_NAME: &str = "replacement-v1.json";
const QUARANTINE_PREFIX: &str = "damaged-";
const REPLACEMENT_PREFIX: &str = "replaced-";

/// Marks an error after which the router recovers by opening its data directory again.
#[derive(Debug, thiserror::Error)]
#[error("the catalog's storage failed")]
pub(crate) struct StoreFailure;

/// What a router can tell about its Raft state without asking the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    /// The directory is the one in which this router last caught up, or a volume snapshot of it.
    Original,
    /// The directory is empty, a copy or rolled back, or has not caught up since it was.
    Unverified,
    /// Like `Unverified`, but it lost only commands that a leader's log with this end has or discards.
    Replaced(LogId),
}

pub(crate) struct Store {
    pub(crate) catalog: Arc<DiskCatalog>,
    pub(crate) log: LogStore,
    pub(crate) revoked_tokens: RevokedTokenFiles,
    pub(crate) initial_state: DiskState,
    /// At the start, a stamp file proved that the log has everything that the router acknowledged.
    pub(crate) is_proven_current: bool,
    router: RouterId,
    stamp_location: StampLocation,
    /// The device and inode of the directory when it was opened.
    directory_id: (u64, u64),
}

impl Store {
    pub(crate) fn open(config: &RouterConfig) -> anyhow::Result<Self> {
        Self::open_files(config).with_context(|| {
            format!("cannot open data directory {}", config.data_directory.display())
        })
    }

    /// Like [`Self::open`], but moves damaged files aside and then opens an empty store, so that
    /// the router copies the catalog from the leader.
    pub(crate) fn open_or_quarantine(config: &RouterConfig) -> anyhow::Result<Self> {
        match Self::open(config) {
            Err(error) if error.is::<CorruptionError>() => {
                tracing::error!("{error:#}");
                let is_catalog_intact = DiskCatalog::open(&config.data_directory, 1).is_ok();
                let names = [LOG_FILE_NAME, CATALOG_FILE_NAME];
                let names = if is_catalog_intact { &names[..1] } else { &names[..] };
                move_files_aside(&config.data_directory, QUARANTINE_PREFIX, names)?;
                Self::open(config)
            }
            result => result,
        }
    }

    /// Moves damaged files aside. The store stays usable until it is opened again.
    pub(crate) fn quarantine(&self) -> io::Result<PathBuf> {
        let names = [LOG_FILE_NAME, CATALOG_FILE_NAME];
        move_files_aside(self.catalog.get_directory(), QUARANTINE_PREFIX, &names)
    }

    /// Like [`Self::quarantine`], for intact files that a leader's log up to `leader_end` replaces.
    pub(crate) fn move_replaced_files(&self, leader_end: LogId) -> anyhow::Result<PathBuf> {
        let (directory, names) = (self.catalog.get_directory(), [LOG_FILE_NAME, CATALOG_FILE_NAME]);
        let path = move_files_aside(directory, REPLACEMENT_PREFIX, &names)?;
        write_json(&directory.join(REPLACEMENT_FILE_NAME), &leader_end).map(|()| path)
    }

    /// Names the directory to which files were last moved, if there is one.
    pub(crate) fn describe_quarantine(&self) -> Option<String> {
        let directory = self.catalog.get_directory();
        let number = find_last_number(directory, QUARANTINE_PREFIX).ok()??;
        let path = directory.join(format!("{QUARANTINE_PREFIX}{number}"));
        Some(format!("damaged files were moved to {}", path.display()))
    }

    /// From now on, a write that finds no space records that in `faults` and waits.
    pub(crate) fn enable_write_retries(&self, faults: &Faults) {
        self.catalog.get_version().database.enable_write_retries(faults);
        self.log.get_database().enable_write_retries(faults);
    }

    /// Fails while the directory's path does not lead to the open files. Blocks.
    pub(crate) fn check_directory(&self) -> anyhow::Result<()> {
        let directory = self.catalog.get_directory();
        ensure!(
            read_directory_id(directory).is_ok_and(|id| id == self.directory_id),
            "data directory {} is unmounted, moved or replaced",
            directory.display()
        );
        Ok(())
    }

    fn open_files(config: &RouterConfig) -> anyhow::Result<Self> {
        let directory = &config.data_directory;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        // Opening the catalog locks the directory against a second process.
        let catalog = DiskCatalog::open(directory, config.limits.revision_cache_mib << 20)?;
        remove_files(directory, |name| name.starts_with(snapshot::PARTIAL_FILE_PREFIX))?;
        let log_path = directory.join(LOG_FILE_NAME);
        let mut log = LogStore::open(&log_path)?;
        if let Some(Marker { router, .. }) = log.read_marker()? {
            ensure!(router == config.id, "it belongs to router {}, not {}", router.0, config.id.0);
        }
        let meta = catalog.get_version().read_meta()?;
        let is_catalog_missing = meta.history.is_none() && log.read_marker()?.is_some();
        if is_catalog_missing || log.read_purged_log_id()? > meta.last_applied {
            tracing::warn!("discarding the Raft log, because the catalog file is older than it");
            drop(log);
            fs::remove_file(&log_path)?;
            log = LogStore::open(&log_path)?;
        }
        sync_directory(directory)?;
        let is_original = log.read_marker()?.is_some_and(|marker| marker.is_present(directory));
        let stamp_location = StampLocation::new(config)?;
        let (initial_state, is_proven_current) = match stamp_location.open_file(log.read_stamps()?)
        {
            Evidence::Current(stamp_file) if is_original => {
                log.attach_stamp_file(stamp_file)?;
                (DiskState::Original, true)
            }
            Evidence::Absent if is_original => (DiskState::Original, false),
            _ => {
                let leader_end = read_json(&directory.join(REPLACEMENT_FILE_NAME));
                (leader_end.map_or(DiskState::Unverified, DiskState::Replaced), false)
            }
        };
        let catalog = Arc::new(catalog);
        let (router, directory_id) = (config.id, read_directory_id(directory)?);
        Ok(Self {
            catalog,
            log,
            revoked_tokens: RevokedTokenFiles::open(directory)?,
            initial_state,
            is_proven_current,
            router,
            stamp_location,
            directory_id,
        })
    }

    /// Makes the first start in this boot count as proven, so that it awaits no other router. Blocks.
    pub(crate) fn mark_bootstrapped(&self) -> anyhow::Result<()> {
        let marker = self.log.read_marker()?.context("the log has no marker")?;
        if let Err(error) = self.stamp_location.create_bootstrap_file(&marker.file_name) {
            tracing::warn!(%error, "cannot create a stamp file: the first start counts as a reboot");
        }
        Ok(())
    }

    /// Turns the proof of [`Self::mark_bootstrapped`] into a stamp of the router's user. Blocks.
    pub(crate) fn with_bootstrap_proof(mut self) -> anyhow::Result<Self> {
        if self.initial_state == DiskState::Original
            && let Some(marker) = self.log.read_marker()?
            && self.stamp_location.take_bootstrap_file(&marker.file_name)
        {
            self.mark_current()?;
            self.is_proven_current = true;
        }
        Ok(self)
    }

    /// Call it before an unproven log changes, so that no former directory counts as current. Blocks.
    pub(crate) fn revoke_stamp(&self) -> anyhow::Result<()> {
        if !self.is_proven_current {
            self.stamp_location.revoke_stamp();
        }
        Ok(())
    }

    /// Lets later starts in this boot prove that the log was not rolled back. Blocks.
    pub(crate) fn mark_current(&self) -> anyhow::Result<()> {
        if self.is_proven_current {
            return Ok(());
        }
        match self.stamp_location.create_file() {
            Ok(stamp_file) => self.log.attach_stamp_file(stamp_file),
            Err(error) => {
                tracing::warn!(%error, "cannot create a stamp file: restarts count as reboots");
                self.log.remove_stamps()
            }
        }
    }

    /// Makes a copied or rolled-back directory count as the original after a reboot. Blocks.
    pub(crate) fn accept_copy(&self) -> anyhow::Result<()> {
        ensure!(
            self.log.has_vote()?,
            "the Raft log in {} is lost, so the router may lack commands that it acknowledged; back \
             up its catalog with `blindcast catalog backup --config-file`, and restore that",
            self.catalog.get_directory().display()
        );
        self.log.remove_stamps()?;
        self.mark_original()
    }

    /// Records that the log contains everything that this router has acknowledged, and that
    /// earlier copies of it may not. Blocks.
    pub(crate) fn mark_original(&self) -> anyhow::Result<()> {
        self.check_directory()?;
        let directory = self.catalog.get_directory();
        let marker = Marker::create(directory, self.router)?;
        self.log.write_marker(&marker)?;
        Ok(remove_files(directory, |name| {
            (name.starts_with(MARKER_PREFIX) && name != marker.file_name)
                || name == REPLACEMENT_FILE_NAME
        })?)
    }
}

/// Opens the catalog of a stopped router without changing a file. It includes the logged entries
/// that the router has not applied, because any of them may be committed. Blocks.
pub(crate) fn read_stopped_catalog(directory: &Path) -> anyhow::Result<DiskCatalog> {
    let open_catalog = || {
        let database = Database::open_overlay(&directory.join(CATALOG_FILE_NAME))?;
        let catalog = DiskCatalog::from_database(directory, database, 1)?;
        let last_applied = catalog.get_version().read_meta()?.last_applied;
        anyhow::Ok((catalog, last_applied.context("it has no catalog")?))
    };
    let (catalog, last_applied) = open_catalog()
        .with_context(|| format!("cannot read data directory {}", directory.display()))?;
    let log =
        Database::open_overlay(&directory.join(LOG_FILE_NAME)).and_then(LogStore::from_database);
    match log.and_then(|log| log.read_continuation(last_applied)) {
        Ok(entries) if entries.is_empty() => {}
        Ok(entries) => {
            drop(catalog.write(|tables| apply_entries(tables, entries, &mut Vec::new()))?)
        }
        Err(error) => tracing::warn!(
            "the backup may lack the last commands, because {LOG_FILE_NAME} is unreadable: {error:#}"
        ),
    }
    Ok(catalog)
}

fn read_directory_id(directory: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(directory).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns the highest number that follows `prefix` in a name in `directory`.
fn find_last_number(directory: &Path, prefix: &str) -> io::Result<Option<u64>> {
    let mut last_number = None;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        let suffix = name.to_str().and_then(|name| name.strip_prefix(prefix));
        last_number = last_number.max(suffix.and_then(|suffix| suffix.parse().ok()));
    }
    Ok(last_number)
}

/// Moves the files `names` to a new subdirectory, and returns its path. An earlier one may have the
/// only copy of confirmed commands. `catalog backup` can read each as a data directory.
fn move_files_aside(directory: &Path, prefix: &str, names: &[&str]) -> io::Result<PathBuf> {
    let number = find_last_number(directory, prefix)?.map_or(1, |number| number + 1);
    let destination = directory.join(format!("{prefix}{number}"));
    fs::create_dir(&destination)?;
    for name in names.iter().filter(|name| directory.join(name).exists()) {
        fs::rename(directory.join(name), destination.join(name))?;
    }
    sync_directory(&destination)?;
    sync_directory(directory).map(|()| destination)
}

fn remove_files(directory: &Path, is_obsolete: impl Fn(&str) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_obsolete) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quarantine_keeps_the_files_of_every_earlier_one() {
        let directory = tempfile::tempdir().unwrap();
        for number in 1..=11 {
            fs::write(directory.path().join(CATALOG_FILE_NAME), [number]).unwrap();
            move_files_aside(
                directory.path(),
                QUARANTINE_PREFIX,
                &[LOG_FILE_NAME, CATALOG_FILE_NAME],
            )
            .unwrap();
        }
        for number in 1..=11 {
            let path = directory.path().join(format!("damaged-{number}/{CATALOG_FILE_NAME}"));
            assert_eq!(fs::read(path).unwrap(), [number]);
        }
    }
}
