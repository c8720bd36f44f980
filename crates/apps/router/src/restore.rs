//! Recreates a cluster from a backup, from its archive nodes, or from both.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufReader},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use blindcast_catalog::{
    Cluster, Command, Head, RestorePlan, RetentionHold, SavedSummary, apply_entry,
    hold_deleted_titles, order_after_summary, prepare_restored_catalog,
    schema::{Archives, Clusters, ExcludedHistories},
    table::{ReadTables, WriteTables},
};
use blindcast_format::{ClusterId, PublicKey};
use blindcast_native::get_wall_time;
use blindcast_process::files::{read_json, write_json};
use blindcast_protocol::archive::LogPosition;
use serde::{Deserialize, Serialize};

use crate::{
    RouterConfig,
    bootstrap::{check_store_is_empty, start_history},
    raft::term::create_term_command,
    store::{
        Store,
        backup::read_backup,
        files::sync_directory,
        lineage::RestoreOrigin,
        snapshot::{PARTIAL_FILE_PREFIX, SnapshotFile},
        tables::{PROPOSAL_TABLE, WritableTables},
    },
};

const PENDING_FILE_NAME: &str = "pending-restore-v1.json";

/// Returns where a pending restore keeps a copy of its backup, to apply an archive's segments to it.
pub(crate) fn get_backup_path(directory: &Path) -> PathBuf {
    directory.join("pending-restore.backup")
}

/// The operator's choices. They are in the data directory until the archives have been replayed.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingRestore {
    /// Replaces the catalog's operator key.
    pub(crate) new_operator: Option<PublicKey>,
    /// Archives that are excluded instead of awaited.
    pub(crate) skipped_archives: Vec<PublicKey>,
    /// The restore may end although no archive has a catalog.
    pub(crate) is_backup_sufficient: bool,
    /// Each repeat reads it anew.
    pub(crate) saved_summary: Option<SavedSummary>,
    /// What 0.3.0 stored instead of `saved_summary`.
    #[serde(rename = "retired_archives", skip_serializing)]
    pub(crate) retired_archives_v4: Option<BTreeSet<PublicKey>>,
}

impl PendingRestore {
    fn add_choices(&mut self, earlier: Self) {
        self.new_operator = self.new_operator.or(earlier.new_operator);
        self.skipped_archives.extend(earlier.skipped_archives);
        self.skipped_archives.sort();
        self.skipped_archives.dedup();
        self.is_backup_sufficient |= earlier.is_backup_sufficient;
    }

    pub(crate) fn to_plan(&self) -> RestorePlan {
        let converted = self.retired_archives_v4.clone().map(SavedSummary::from_retired_archives);
        RestorePlan {
            saved_summary: self.saved_summary.clone().or(converted),
            skipped_archives: self.skipped_archives.iter().copied().collect(),
            is_backup_sufficient: self.is_backup_sufficient,
        }
    }

    pub(crate) fn read(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = directory.join(PENDING_FILE_NAME);
        fs::exists(&path)?.then(|| read_json(&path)).transpose()
    }

    pub(crate) fn remove(directory: &Path) -> io::Result<()> {
        fs::remove_file(directory.join(PENDING_FILE_NAME))?;
        fs::remove_file(get_backup_path(directory)).ok();
        sync_directory(directory)
    }
}

/// Ends the installation of a backup, because the pending restore has adopted a later catalog that
/// no archive may have any more. It holds the origin of that catalog, with the backup's position.
#[derive(Debug, thiserror::Error)]
#[error("the restored catalog includes the backup")]
struct BackupIncludedError(RestoreOrigin);

/// Prepares an empty data directory, or repeats a restore that is still pending, whose choices it
/// adds to `restore`. Returns the cluster ID of the backup.
pub(crate) fn restore(
    config: &RouterConfig,
    backup_path: Option<&Path>,
    restore: &mut PendingRestore,
) -> anyhow::Result<Option<ClusterId>> {
    let (store, directory) = (Store::open(config)?, &config.data_directory);
    let requested_operator = restore.new_operator;
    match PendingRestore::read(directory)? {
        Some(earlier) => restore.add_choices(earlier),
        None => check_store_is_empty(&store)?,
    }
    let write_pending_file = || write_json(&directory.join(PENDING_FILE_NAME), restore);
    let (copy_path, origin) =
        (get_backup_path(directory), store.catalog.get_version().tables.read_origin()?);
    let Some(path) = backup_path else {
        if check_store_is_empty(&store).is_err() {
            store.catalog.write(|tables| apply_choices(tables, config, restore))?;
        }
        return write_pending_file().map(|()| None);
    };
    let result = install_restored_catalog(config, &store, restore, |file| {
        read_backup(BufReader::new(File::open(path)?), |batch| file.append(&batch))?;
        file.finish()?;
        let position = file.write(|tables| read_source_position(tables, config))?;
        let head = Head::from_log_position(&position);
        let cluster = file.write(|tables| Ok(tables.get::<Clusters>(&())?))?;
        ensure!(
            cluster.is_none_or(|cluster| requested_operator != Some(cluster.operator)),
            "--replace-operator would replace nothing, because the key in --operator-file is \
             already the backup's operator key; move that file away, so that a new one is created"
        );
        if path != copy_path {
            fs::remove_file(&copy_path).ok();
        }
        write_pending_file()?;
        if let Some(origin) = origin
            && origin.archive.is_some()
            && store.catalog.get_version().tables.read_summary()?.covers(head)
        {
            bail!(BackupIncludedError(RestoreOrigin { backup_position: Some(position), ..origin }));
        }
        Ok(RestoreOrigin::from_backup(position))
    });
    let result = result.or_else(|error| {
        let BackupIncludedError(origin) = error.downcast()?;
        store.catalog.write(|tables| {
            tables.write_origin(origin)?;
            apply_choices(tables, config, restore)
        })?;
        anyhow::Ok(origin.position.cluster)
    });
    let cluster = result.with_context(|| format!("cannot restore {}", path.display()))?;
    if let Err(error) = copy_backup(path, directory) {
        tracing::warn!(%error, "cannot copy the backup, so an archive must have no damaged file");
    }
    Ok(Some(cluster))
}

/// Returns the position of a backup or an archived catalog. Its proof holds the time of its head.
pub(crate) fn read_source_position(
    tables: &WritableTables<'_>,
    config: &RouterConfig,
) -> anyhow::Result<LogPosition> {
    let position = tables.read_position()?.context("the file has no catalog")?;
    tables.sign_position(position, &config.cluster_secret)
}

fn copy_backup(path: &Path, directory: &Path) -> io::Result<()> {
    let mut copy = tempfile::Builder::new().prefix(PARTIAL_FILE_PREFIX).tempfile_in(directory)?;
    // A pipe cannot be read again.
    if fs::metadata(path)?.is_file() {
        io::copy(&mut File::open(path)?, &mut copy)?;
        copy.persist(get_backup_path(directory))?;
    }
    Ok(())
}

/// Starts a history from the verified catalog that `write_content` writes.
pub(crate) fn install_restored_catalog(
    config: &RouterConfig,
    store: &Store,
    restore: &PendingRestore,
    write_content: impl FnOnce(&mut SnapshotFile) -> anyhow::Result<RestoreOrigin>,
) -> anyhow::Result<ClusterId> {
    start_history(config, store, |file| {
        let origin = write_content(file)?;
        file.write(|tables| {
            if origin.archive.is_none() {
                hold_deleted_titles(tables, RetentionHold::AwaitsCollection)?;
            }
            tables.record_ancestor(origin)?;
            tables.get_raw_table_mut(PROPOSAL_TABLE)?.retain(|_, _| false)?;
            prepare_restored_catalog(tables, get_wall_time())?;
            apply_choices(tables, config, restore)
        })
    })
}

/// Applies the choices as commands of a term of their own, so that no earlier backup includes them.
fn apply_choices(
    tables: &mut WritableTables<'_>,
    config: &RouterConfig,
    restore: &PendingRestore,
) -> anyhow::Result<()> {
    let key = config.cluster_secret.to_position_key().get_public_key();
    let apply_command = |tables: &mut WritableTables<'_>, command| {
        anyhow::Ok(apply_entry(tables, 0, 0, get_wall_time(), &command)?.result?)
    };
    apply_command(tables, create_term_command(false))?;
    apply_command(tables, Command::RecordSigningKey { key })?;
    if let Some(saved) = &restore.saved_summary {
        order_after_summary(tables, saved)?;
    }
    if let Some((cluster, operator)) = tables.get::<Clusters>(&())?.zip(restore.new_operator) {
        apply_command(tables, Command::SetCluster(Cluster { operator, ..cluster }))?;
    }
    for &key in &restore.skipped_archives {
        if tables.get::<Archives>(&key)?.is_none() {
            apply_command(tables, Command::EnrollArchive { key, name: String::new() })?;
        }
        apply_command(tables, Command::ExcludeArchive { key })?;
        for ancestor in tables.read_ancestors()? {
            tables.insert::<ExcludedHistories>((key, ancestor.history), ())?;
        }
    }
    Ok(())
}
