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
use blindcast_protocol::{WallTime, archive::LogPosition};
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

/// Returns where a pending restore records a history that is dated after its start.
pub(crate) fn get_later_history_path(directory: &Path) -> PathBuf {
    directory.join("pending-restore-later-history-v1.json")
}

/// Returns the file that exists from the end of a restore until an archive has stored its catalog.
pub(crate) fn get_unarchived_path(directory: &Path) -> PathBuf {
    directory.join("restore-unarchived")
}

/// Returns the date of that history, or 0.
pub(crate) fn read_later_history(directory: &Path) -> anyhow::Result<WallTime> {
    let path = get_later_history_path(directory);
    if fs::exists(&path)? { read_json(&path) } else { Ok(WallTime::default()) }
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
    /// Of the latest `catalog restore`, which dates the history whenever a catalog is adopted.
    #[serde(default = "get_wall_time")]
    pub(crate) command_time: WallTime,
    /// The date of the latest history that is known to precede that command, whatever the clocks say.
    #[serde(default)]
    pub(crate) preceding_history: WallTime,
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
        self.preceding_history = self.preceding_history.max(earlier.preceding_history);
    }

    /// Returns the earliest date of the history that this restore starts.
    fn compute_history_time(&self) -> WallTime {
        self.command_time.max(WallTime(self.preceding_history.0.saturating_add(1)))
    }

    /// Returns the time after which a history may be that of a later restore than this one.
    pub(crate) fn compute_start_time(&self, store: &Store) -> anyhow::Result<WallTime> {
        let origin = store.catalog.get_version().tables.read_origin()?;
        let backup_history =
            origin.and_then(|origin| origin.backup_position).map(|position| position.history);
        // The clock may be behind that of the backup's cluster.
        Ok(self.command_time.max(self.preceding_history).max(WallTime(backup_history.unwrap_or(0))))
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
        File::create(get_unarchived_path(directory))?;
        fs::remove_file(directory.join(PENDING_FILE_NAME))?;
        fs::remove_file(get_backup_path(directory)).ok();
        fs::remove_file(get_later_history_path(directory)).ok();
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
    // An interrupted restore can leave an incomplete file.
    let (store, directory) = (Store::open_or_quarantine(config)?, &config.data_directory);
    let requested_operator = restore.new_operator;
    match PendingRestore::read(directory)? {
        Some(earlier) => restore.add_choices(earlier),
        None => check_store_is_empty(&store)?,
    }
    restore.preceding_history = restore.preceding_history.max(read_later_history(directory)?);
    let write_pending_file = || write_json(&directory.join(PENDING_FILE_NAME), restore);
    let (copy_path, origin) =
        (get_backup_path(directory), store.catalog.get_version().tables.read_origin()?);
    let Some(path) = backup_path else {
        if check_store_is_empty(&store).is_err() {
            store.catalog.write(|tables| apply_repeat(tables, config, restore))?;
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
            apply_repeat(tables, config, restore)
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
    start_history(config, store, restore.compute_history_time(), |file| {
        let origin = write_content(file)?;
        file.write(|tables| {
            tables.record_ancestor(origin)?;
            tables.get_raw_table_mut(PROPOSAL_TABLE)?.retain(|_, _| false)?;
            prepare_restored_catalog(tables, get_wall_time())?;
            apply_choices(tables, config, restore)
        })
    })
}

/// Applies a repeated command to the catalog that the pending restore has, and dates that by it.
fn apply_repeat(
    tables: &mut WritableTables<'_>,
    config: &RouterConfig,
    restore: &PendingRestore,
) -> anyhow::Result<()> {
    let mut meta = tables.read_meta()?;
    if let Some(history) = &mut meta.history {
        history.created = history.created.max(restore.compute_history_time());
    }
    tables.write_meta(&meta)?;
    apply_choices(tables, config, restore)
}

/// Applies the choices as commands of a term of their own, so that no earlier backup includes them.
fn apply_choices(
    tables: &mut WritableTables<'_>,
    config: &RouterConfig,
    restore: &PendingRestore,
) -> anyhow::Result<()> {
    // Otherwise the restore ends only once the archives have shown that it lacks no undeletion.
    if (restore.is_backup_sufficient || !restore.skipped_archives.is_empty())
        && tables.read_origin()?.is_none_or(|origin| origin.archive.is_none())
    {
        hold_deleted_titles(tables, RetentionHold::AwaitsCollection)?;
    }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use blindcast_catalog::{
        DeletedTitle, Title,
        schema::{DeletedTitles, RetentionHolds},
    };
    use blindcast_format::{MerkleRoot, TitleId};
    use blindcast_protocol::RouterId;

    use super::*;
    use crate::{
        Secret,
        archive::replay::Replay,
        bootstrap,
        store::{DiskState, backup::write_backup, files::CATALOG_FILE_NAME},
    };

    const KEY: PublicKey = PublicKey([1; 32]);

    /// Returns an unused router's configuration, and a backup with one deleted title.
    fn create_backup(directory: &Path) -> (RouterConfig, PathBuf) {
        let [lost, config] = ["lost", "restored"].map(|name| {
            let address = ([127, 0, 0, 1], 1).into();
            RouterConfig::new(RouterId(0), directory.join(name), address, Secret::generate())
        });
        bootstrap(&lost, KEY).unwrap();
        let (catalog, path) = (Store::open(&lost).unwrap().catalog, directory.join("backup"));
        let record =
            Title { owner: KEY, revisions: Vec::new(), stored_bytes: 0, updated: WallTime(0) };
        let deleted =
            DeletedTitle { record, revision_numbers: vec![0], purge_time: Default::default() };
        let key = ((KEY, TitleId([1; 16])), MerkleRoot([1; 32]));
        catalog.write(|tables| Ok(tables.insert::<DeletedTitles>(key, deleted)?)).unwrap();
        write_backup(&catalog.get_version(), File::create(&path).unwrap()).unwrap();
        (config, path)
    }

    fn create_choices(is_backup_sufficient: bool) -> PendingRestore {
        PendingRestore {
            new_operator: None,
            skipped_archives: Vec::new(),
            is_backup_sufficient,
            command_time: get_wall_time(),
            preceding_history: WallTime::default(),
            saved_summary: None,
            retired_archives_v4: None,
        }
    }

    #[test]
    fn deleted_titles_await_collection_only_if_no_archive_confirms_the_backup() {
        let directory = tempfile::tempdir().unwrap();
        let (config, path) = create_backup(directory.path());
        for (is_backup_sufficient, expected) in
            [(false, None), (true, Some(RetentionHold::AwaitsCollection))]
        {
            restore(&config, Some(&path), &mut create_choices(is_backup_sufficient)).unwrap();
            let version = Store::open(&config).unwrap().catalog.get_version();
            assert_eq!(version.tables.get::<RetentionHolds>(&0).unwrap(), expected);
        }
    }

    #[test]
    fn restore_waits_for_an_archive_whose_listing_is_delayed_unless_it_is_skipped() {
        let directory = tempfile::tempdir().unwrap();
        let (config, path) = create_backup(directory.path());
        let (mut choices, other) = (create_choices(true), PublicKey([2; 32]));
        choices.skipped_archives.push(KEY);
        restore(&config, Some(&path), &mut choices).unwrap();
        let replay = Replay::new(config.clone(), choices, Store::open(&config).unwrap()).unwrap();
        for key in [other, KEY] {
            replay.postpone(key).unwrap();
        }
        let error = replay.finish().unwrap_err();
        assert!(error.to_string().contains(&format!("archive node {other}")), "{error}");
    }

    #[test]
    fn interrupted_restore_is_repeated_and_ends_as_an_original_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (config, path) = create_backup(directory.path());
        fs::create_dir(&config.data_directory).unwrap();
        fs::write(config.data_directory.join(CATALOG_FILE_NAME), [0; 4096]).unwrap();
        let mut choices = create_choices(true);
        restore(&config, Some(&path), &mut choices).unwrap();
        // As after a kill between an adoption and its marker.
        let paths =
            fs::read_dir(&config.data_directory).unwrap().map(|entry| entry.unwrap().path());
        let mut markers = paths.filter(|path| path.to_string_lossy().contains("/marker-"));
        fs::remove_file(markers.next().unwrap()).unwrap();
        let replay = Replay::new(config.clone(), choices, Store::open(&config).unwrap()).unwrap();
        while replay.finish().is_err() {
            std::thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(Store::open(&config).unwrap().initial_state, DiskState::Original);
    }
}
