//! Recreates a cluster from a backup, from its archive nodes, or from both.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    path::Path,
};

use anyhow::Context;
use blindcast_catalog::{
    Cluster, Command, apply, prepare_restored_catalog, schema::Clusters, table::ReadTables,
};
use blindcast_format::{ClusterId, PublicKey};
use blindcast_native::get_wall_time;
use blindcast_process::files::{read_json, write_json};
use serde::{Deserialize, Serialize};

use crate::{
    RouterConfig,
    bootstrap::{check_store_is_empty, start_history},
    store::{
        Store,
        backup::read_backup,
        files::sync_directory,
        snapshot::SnapshotFile,
        tables::{PROPOSAL_TABLE, WritableTables},
    },
};

const PENDING_FILE_NAME: &str = "pending-restore-v1.json";

/// The operator's choices. They are in the data directory until the archives have been replayed.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingRestore {
    /// Replaces the catalog's operator key.
    pub(crate) new_operator: Option<PublicKey>,
    /// Archives that are retired instead of awaited.
    pub(crate) skipped_archives: Vec<PublicKey>,
    /// The restore may end although no archive has a catalog.
    pub(crate) is_backup_sufficient: bool,
}

impl PendingRestore {
    pub(crate) fn read(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = directory.join(PENDING_FILE_NAME);
        fs::exists(&path)?.then(|| read_json(&path)).transpose()
    }

    pub(crate) fn remove(directory: &Path) -> io::Result<()> {
        fs::remove_file(directory.join(PENDING_FILE_NAME))?;
        sync_directory(directory)
    }
}

/// Prepares an empty data directory, or repeats a restore that is still pending. Returns the
/// cluster ID of the backup.
pub(crate) fn restore(
    config: &RouterConfig,
    backup_path: Option<&Path>,
    restore: &PendingRestore,
) -> anyhow::Result<Option<ClusterId>> {
    let (store, directory) = (Store::open(config)?, &config.data_directory);
    let was_pending = PendingRestore::read(directory)?.is_some();
    if !was_pending {
        check_store_is_empty(&store)?;
    }
    let write_pending_file = || write_json(&directory.join(PENDING_FILE_NAME), restore);
    let Some(path) = backup_path else {
        if check_store_is_empty(&store).is_err() {
            store.catalog.write(|tables| apply_choices(tables, restore))?;
        }
        return write_pending_file().map(|()| None);
    };
    let result = install_restored_catalog(config, &store, restore, |file| {
        read_backup(BufReader::new(File::open(path)?), |batch| file.append(&batch))?;
        file.finish()?;
        write_pending_file()
    });
    result.map(Some).with_context(|| format!("cannot restore {}", path.display()))
}

/// Starts a history from the verified catalog that `write_content` writes.
pub(crate) fn install_restored_catalog(
    config: &RouterConfig,
    store: &Store,
    restore: &PendingRestore,
    write_content: impl FnOnce(&mut SnapshotFile) -> anyhow::Result<()>,
) -> anyhow::Result<ClusterId> {
    start_history(config, store, |file| {
        write_content(file)?;
        file.write(|tables| {
            tables.record_ancestor()?;
            tables.get_raw_table_mut(PROPOSAL_TABLE)?.retain(|_, _| false)?;
            apply_choices(tables, restore)?;
            Ok(prepare_restored_catalog(tables, get_wall_time())?)
        })
    })
}

fn apply_choices(tables: &mut WritableTables<'_>, restore: &PendingRestore) -> anyhow::Result<()> {
    if let Some((cluster, operator)) = tables.get::<Clusters>(&())?.zip(restore.new_operator) {
        let command = Command::SetCluster(Cluster { operator, ..cluster });
        apply(tables, get_wall_time(), &command)?.result?;
    }
    for &key in &restore.skipped_archives {
        // A backup that predates the archive's enrollment rejects this.
        apply(tables, get_wall_time(), &Command::RetireArchive { key })?;
    }
    Ok(())
}
