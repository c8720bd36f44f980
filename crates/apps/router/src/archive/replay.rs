//! The last step of a restore: before Raft starts, the router adopts the newest archived catalog.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, Read},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_catalog::{
    CatalogView,
    schema::{Archives, CurrentTerm},
    table::ReadTables,
};
use blindcast_format::PublicKey;
use blindcast_protocol::archive::{ArchivePoll, LogPosition};

use super::files::{SEGMENT_HEADER, replay_files, replay_segments};
use crate::{
    RouterConfig,
    restore::{
        PendingRestore, RETIRED_ARCHIVES_FILE_NAME, get_backup_path, install_restored_catalog,
    },
    store::{
        Store, backup::read_backup, catalog::DiskCatalog, lineage::RestoreOrigin,
        tables::WritableTables,
    },
};

/// Time for an archive that was enrolled after the backup to make contact. It retries each second.
const DISCOVERY_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct Replay {
    config: RouterConfig,
    restore: PendingRestore,
    /// Locked while an archive sends its files.
    state: Mutex<State>,
}

/// What an archive is asked to send.
pub(crate) enum FileRequest {
    All,
    /// The segments that continue the backup with this position, or else all files.
    After(LogPosition),
}

struct State {
    /// Taken when the replay ends.
    store: Option<Store>,
    /// Restarts after each replay, during which other archives' polls are refused.
    discovery_start: Instant,
    /// The latest poll of each archive.
    polls: BTreeMap<PublicKey, ArchivePoll>,
    /// Why the current catalog was not replaced with that of an archive.
    errors: BTreeMap<PublicKey, anyhow::Error>,
}

/// An archive's catalog and the current one each have commands that the other lacks.
#[derive(Debug, thiserror::Error)]
#[error("the archived and the restored catalog each have commands that the other lacks")]
struct ForkError {
    /// The operator has chosen the current catalog, by retiring the archive in it.
    is_discarded: bool,
    /// The archive's log is from before 0.3.0, and may also continue the current catalog.
    is_uncertain: bool,
    /// The archive that supplied the current catalog, unless the backup is forked too.
    other_archive: Option<PublicKey>,
}

impl ForkError {
    fn describe_choice(&self, key: PublicKey) -> String {
        let (other, remedy) = match self.other_archive {
            Some(other) => (
                format!("archive node {other}"),
                format!("repeat `blindcast catalog restore` with `--without-archive {other}`"),
            ),
            None => (
                "the backup".to_owned(),
                "move this router's data directory away and run `blindcast catalog restore` with \
                 the same options, but without a backup file"
                    .to_owned(),
            ),
        };
        let verb = if self.is_uncertain { "may each have" } else { "each have" };
        format!(
            "archive node {key} and {other} {verb} commands that the other lacks, and both are \
             unchanged; to keep those of archive node {key}, stop this router and {remedy}; to \
             keep those of {other}, repeat the command with `--without-archive {key}`"
        )
    }
}

impl State {
    fn get_catalog(&self) -> anyhow::Result<&Arc<DiskCatalog>> {
        Ok(&self.store.as_ref().context("the router is starting")?.catalog)
    }

    fn find_fork(&self, key: PublicKey) -> Option<&ForkError> {
        self.errors.get(&key)?.downcast_ref()
    }
}

impl Replay {
    pub(crate) fn new(config: RouterConfig, restore: PendingRestore, store: Store) -> Self {
        let state = Mutex::new(State {
            store: Some(store),
            discovery_start: Instant::now(),
            polls: BTreeMap::new(),
            errors: BTreeMap::new(),
        });
        Self { config, restore, state }
    }

    fn lock_state(&self) -> anyhow::Result<MutexGuard<'_, State>> {
        self.state.try_lock().map_err(|_| anyhow!("replaying an archive node's catalog"))
    }

    /// Returns whether the catalog has every command of the sender of `poll`, and is not discarded.
    fn includes_archive(
        &self,
        state: &State,
        key: PublicKey,
        poll: &ArchivePoll,
    ) -> anyhow::Result<bool> {
        let Some(position) = poll.position else { return Ok(true) };
        let tables = &state.get_catalog()?.get_version().tables;
        let origin = tables.read_origin()?;
        if origin.is_some_and(|origin| self.restore.discards_origin(&origin)) {
            return Ok(false);
        }
        // An index alone does not show that a log which routers have refused is included.
        let is_comparable = position.last_command.is_some()
            || !poll.has_conflicted
            || origin.is_some_and(|origin| origin.archive == Some(key));
        Ok(is_comparable && tables.includes_position(&position)?)
    }

    fn was_retired(&self, state: &State, key: PublicKey) -> bool {
        self.restore.retired_archives.contains(&key)
            || state.polls.get(&key).is_some_and(|poll| poll.was_retired)
    }

    /// Returns `None` unless the sender of `poll` has commands that the catalog lacks and may adopt.
    pub(crate) fn request_files(
        &self,
        key: PublicKey,
        poll: &ArchivePoll,
    ) -> anyhow::Result<Option<FileRequest>> {
        let mut state = self.lock_state()?;
        if self.restore.skipped_archives.contains(&key) {
            return Ok(None);
        }
        // Its files may fail to arrive, and the catalog may not list it yet.
        let previous = state.polls.insert(key, poll.clone());
        if previous.is_some_and(|previous| previous.position != poll.position) {
            state.errors.remove(&key);
        }
        // An archive that the catalog shows as retired may have been readmitted since.
        if self.includes_archive(&state, key, poll)? || state.find_fork(key).is_some() {
            return Ok(None);
        }
        // The files that failed may be ones that the backup covers.
        let origin = state.get_catalog()?.get_version().tables.read_origin()?;
        let backup_position = origin.and_then(|origin| origin.backup_position).filter(|_| {
            state.errors.contains_key(&key) && get_backup_path(&self.config.data_directory).exists()
        });
        Ok(Some(backup_position.map_or(FileRequest::All, FileRequest::After)))
    }

    /// Replaces the catalog with the one in `input`, unless that loses a command. Blocks.
    pub(crate) fn receive_files(
        &self,
        key: PublicKey,
        mut input: impl BufRead,
    ) -> anyhow::Result<()> {
        let mut state = self.lock_state()?;
        let store = state.store.as_ref().context("the router is starting")?;
        let origin = store.catalog.get_version().tables.read_origin()?;
        let is_retired = store.catalog.get_archive(key).is_some_and(|archive| archive.is_retired);
        let result = install_restored_catalog(&self.config, store, &self.restore, |file| {
            let mut header = Vec::new();
            input.by_ref().take(SEGMENT_HEADER.len() as u64).read_to_end(&mut header)?;
            let input = header.as_slice().chain(input);
            if header == SEGMENT_HEADER.as_bytes() {
                let backup = File::open(get_backup_path(&self.config.data_directory))?;
                read_backup(BufReader::new(backup), |batch| file.append(&batch))?;
                replay_segments(input, file)?;
            } else {
                replay_files(input, file)?;
            }
            file.write(|tables| {
                origin
                    .map_or(Ok(()), |origin| self.check_replacement(tables, origin, is_retired))?;
                Ok(RestoreOrigin {
                    position: tables.read_position()?.context("the snapshot is empty")?,
                    archive: Some(key),
                    was_archive_retired: self.was_retired(&state, key),
                    backup_position: origin.and_then(|origin| origin.backup_position),
                })
            })
        });
        state.discovery_start = Instant::now();
        if let Err(error) = result {
            let message = format!("{error:#}");
            state.errors.insert(key, error);
            bail!(message);
        }
        state.errors.clear();
        tracing::info!(%key, "adopted an archive node's catalog");
        Ok(())
    }

    /// Fails unless `candidate` has the commands of the catalog from `origin`, or the operator has
    /// discarded those. `is_retired` says whether that catalog retires the candidate's archive.
    fn check_replacement(
        &self,
        candidate: &WritableTables<'_>,
        origin: RestoreOrigin,
        is_retired: bool,
    ) -> anyhow::Result<()> {
        // Without a term only indexes are compared. A retired archive's longer log is then either
        // one that the operator has discarded, or that of a node that was readmitted.
        let is_included = candidate.includes_position(&origin.position)?;
        let is_uncertain =
            is_included && is_retired && candidate.get::<CurrentTerm>(&())?.is_none();
        if is_included && !is_uncertain {
            return Ok(());
        }
        let backup_position = origin.backup_position;
        let has_backup =
            backup_position.map_or(Ok(true), |end| candidate.includes_position(&end))?;
        let Some(other) = origin.archive.filter(|_| has_backup) else {
            bail!(ForkError {
                is_discarded: is_retired && !is_uncertain,
                is_uncertain,
                other_archive: None
            });
        };
        let is_other_retired = candidate.get::<Archives>(&other)?.is_some_and(|row| row.is_retired);
        ensure!(
            self.restore.skipped_archives.contains(&other) || (is_other_retired && !is_retired),
            ForkError {
                is_discarded: is_retired && !is_other_retired && !is_uncertain,
                is_uncertain,
                other_archive: Some(other)
            }
        );
        Ok(())
    }

    /// Closes the store once no archive can have a newer catalog. An error says what it awaits.
    pub(crate) fn finish(&self) -> anyhow::Result<()> {
        let mut state = self.lock_state()?;
        let catalog = state.get_catalog()?;
        let describe_wait = |key: PublicKey| match state.errors.get(&key) {
            Some(error) => format!(
                "the restore cannot read the catalog of archive node {key} ({error:#}) and keeps \
                 trying; to discard the commands that only that node has, repeat `blindcast \
                 catalog restore` with `--without-archive {key}`"
            ),
            None => format!(
                "the restore waits for the catalog of archive node {key}; start that node or, if it \
                 is lost, repeat `blindcast catalog restore` with `--without-archive {key}`"
            ),
        };
        let mut enrolled_positions = Vec::new();
        for (&key, poll) in &state.polls {
            if self.includes_archive(&state, key, poll)? {
                let is_enrolled = !poll.was_retired
                    && !self.restore.retired_archives.contains(&key)
                    && catalog.get_archive(key).is_none_or(|archive| !archive.is_retired);
                enrolled_positions.extend(poll.position.filter(|_| is_enrolled));
            } else {
                let fork = state.find_fork(key).with_context(|| describe_wait(key))?;
                ensure!(fork.is_discarded, fork.describe_choice(key));
            }
        }
        for (key, archive) in catalog.list_archives() {
            ensure!(archive.is_retired || state.polls.contains_key(&key), describe_wait(key));
        }
        let is_sufficient = self.restore.is_backup_sufficient || !enrolled_positions.is_empty();
        if let Some(key) =
            state.polls.keys().find(|key| self.restore.retired_archives.contains(key))
        {
            ensure!(
                is_sufficient,
                "the restore waits for an enrolled archive node, because archive node {key} was \
                 retired and may lack later commands; if `archives add` has readmitted it, or no \
                 other catalog exists, remove that key from {RETIRED_ARCHIVES_FILE_NAME} beside the \
                 operator's file, and repeat `blindcast catalog restore`"
            );
        }
        // A backup cannot show that no archive was enrolled after it.
        ensure!(
            is_sufficient,
            "the restore waits for an archive node's catalog; start the enrolled archive nodes or, \
             if the cluster has none, repeat `blindcast catalog restore BACKUP` with `--backup-only`"
        );
        let origin = catalog.get_version().tables.read_origin()?;
        if let Some(RestoreOrigin { archive: Some(key), position, was_archive_retired, .. }) =
            origin
        {
            // An enrolled archive that lags does not show that the cluster kept the later commands.
            let is_confirmed = enrolled_positions.iter().any(|enrolled| {
                enrolled.last_command == position.last_command
                    && (position.last_command.is_some() || enrolled.index >= position.index)
            });
            let condition = if was_archive_retired { "" } else { " on an empty data directory" };
            ensure!(
                is_confirmed || !self.was_retired(&state, key),
                "the restore has found commands after the backup on archive node {key}, which was \
                 retired; if `archives add` has readmitted it, or otherwise to keep them, remove that \
                 key from {RETIRED_ARCHIVES_FILE_NAME}, restart the node without its file \
                 catalog-retired if it has one, and repeat `blindcast catalog restore`; to discard \
                 them, repeat the command with `--without-archive {key}`{condition}"
            );
        }
        let has_waited = state.discovery_start.elapsed() >= DISCOVERY_DURATION;
        ensure!(
            has_waited && catalog.get_cluster().is_some(),
            "the restore waits for archive nodes"
        );
        PendingRestore::remove(&self.config.data_directory)?;
        state.store = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::{Command, apply};
    use blindcast_protocol::{RouterId, WallTime};

    use super::*;
    use crate::{Secret, archive::files::FileContent, bootstrap, restore::restore};

    /// A catalog that has begun no term has only an index as its position, like those of 0.2.0.
    #[test]
    fn index_alone_does_not_replace_a_backup_that_retires_the_archive() {
        let (directory, key) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
        let [lost, config] = ["lost", "restored"].map(|name| {
            let (path, address) = (directory.path().join(name), ([127, 0, 0, 1], 1).into());
            RouterConfig::new(RouterId(0), path, address, Secret::generate())
        });
        bootstrap(&lost, PublicKey([2; 32])).unwrap();
        let catalog = Store::open(&lost).unwrap().catalog;
        let create_snapshot = |command, index| {
            let result = catalog.write(|tables| {
                apply(tables, WallTime::default(), &command)?.result?;
                let mut meta = tables.read_meta()?;
                meta.last_applied.as_mut().unwrap().index = index;
                Ok(tables.write_meta(&meta)?)
            });
            result.unwrap();
            let mut bytes = Vec::new();
            FileContent::Snapshot(catalog.get_version()).write_file(&mut bytes).unwrap();
            bytes
        };
        let discarded = create_snapshot(Command::EnrollArchive { key, name: String::new() }, 100);
        let path = directory.path().join("catalog.backup");
        std::fs::write(&path, create_snapshot(Command::RetireArchive { key }, 10)).unwrap();
        let mut choices = PendingRestore {
            new_operator: None,
            skipped_archives: Vec::new(),
            is_backup_sufficient: true,
            retired_archives: Default::default(),
        };
        restore(&config, Some(&path), &mut choices).unwrap();
        let replay = Replay::new(config.clone(), choices, Store::open(&config).unwrap());
        replay.receive_files(key, &discarded[..]).unwrap_err();
        assert!(!replay.lock_state().unwrap().find_fork(key).unwrap().is_discarded);
    }
}
