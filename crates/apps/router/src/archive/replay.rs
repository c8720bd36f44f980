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
    ArchiveAnswer, CatalogView, Head, Refusal, RestorePlan, RestoreSource, RestoreWait,
};
use blindcast_format::PublicKey;
use blindcast_process::files::write_json;
use blindcast_protocol::{
    WallTime,
    archive::{ArchivePoll, LogPosition},
};

use super::files::{SEGMENT_HEADER, replay_files, replay_segments};
use crate::{
    RouterConfig,
    restore::{
        PendingRestore, get_backup_path, get_later_history_path, install_restored_catalog,
        read_later_history, read_source_position,
    },
    store::{Store, backup::read_backup, catalog::DiskCatalog, lineage::RestoreOrigin},
};

/// Time for an archive that was enrolled after the backup to make contact. It retries each second.
const DISCOVERY_DURATION: Duration = Duration::from_secs(5);

const KEEP_RETIRED_REMEDY: &str = "move operator.summary-v1.json and retired-archives-v1.json away \
    from operator.toml, restart the node without its file catalog-retired if it has one, and repeat \
    `blindcast catalog restore`";

const WITHOUT_BACKUP_REMEDY: &str = "move this router's data directory away and run `blindcast \
    catalog restore` with the same options, but without a backup file";

pub(crate) struct Replay {
    config: RouterConfig,
    restore: PendingRestore,
    plan: RestorePlan,
    /// See [`PendingRestore::compute_start_time`].
    start_time: WallTime,
    /// The latest date of the histories that this restore has met.
    latest_history: Mutex<WallTime>,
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
    /// The archive that has last restarted the discovery, because it cannot list its files yet.
    listing_archive: Option<PublicKey>,
    /// The latest poll of each archive.
    polls: BTreeMap<PublicKey, ArchivePoll>,
    /// Why the current catalog was not replaced with that of an archive: a [`Refusal`] or a failure.
    errors: BTreeMap<PublicKey, anyhow::Error>,
}

impl State {
    fn get_catalog(&self) -> anyhow::Result<&Arc<DiskCatalog>> {
        Ok(&self.store.as_ref().context("the router is starting")?.catalog)
    }

    fn read_origin(&self) -> anyhow::Result<Option<RestoreOrigin>> {
        self.get_catalog()?.get_version().tables.read_origin()
    }

    fn read_source(&self) -> anyhow::Result<RestoreSource> {
        let Some(origin) = self.read_origin()? else { return Ok(RestoreSource::default()) };
        let mut summary = self.get_catalog()?.get_version().tables.read_summary()?;
        // The restore applies its own commands again to any catalog that it adopts.
        summary.head = Head::from_log_position(&origin.position);
        let backup_head = origin.backup_position.as_ref().map(Head::from_log_position);
        let backup_head = backup_head.unwrap_or_default();
        Ok(RestoreSource { summary, archive: origin.archive, backup_head })
    }

    fn get_answer(&self, source: &RestoreSource, key: PublicKey) -> ArchiveAnswer {
        let poll = self.polls.get(&key);
        let head = poll.and_then(|poll| {
            let position = poll.position?;
            let head = Head::from_log_position(&position);
            // An index alone does not show that a log which routers have refused is included.
            let is_diverged = position.last_command.is_none()
                && poll.has_conflicted
                && source.archive != Some(key);
            Some(if is_diverged { head.to_diverged() } else { head })
        });
        let refusal = self.errors.get(&key).and_then(|error| error.downcast_ref().copied());
        ArchiveAnswer { head, was_retired: poll.is_some_and(|poll| poll.was_retired), refusal }
    }

    /// Names what the restore waits for, and the ways to end the wait.
    fn describe_wait(&self, wait: RestoreWait) -> String {
        let skip =
            |key| format!("repeat `blindcast catalog restore` with `--without-archive {key}`");
        let without_archives = "if the cluster has no archive node, repeat `blindcast catalog \
                                restore BACKUP` with `--backup-only`";
        match wait {
            RestoreWait::Archive(key) => match self.errors.get(&key) {
                Some(error) => format!(
                    "the restore cannot read the catalog of archive node {key} ({error:#}) and keeps \
                     trying; to discard the commands that only that node has, {}",
                    skip(key)
                ),
                None => format!(
                    "the restore waits for the catalog of archive node {key}; start that node or, if \
                     it is lost, {}",
                    skip(key)
                ),
            },
            RestoreWait::UnlistedArchive(key) => format!(
                "the restore waits for archive node {key}, which only the operator's saved summary \
                 lists; start that node or, if it is lost, {}; {without_archives}",
                skip(key)
            ),
            RestoreWait::EnrolledArchive => format!(
                "the restore waits for the catalog of an enrolled archive node; start those nodes \
                 or, {without_archives}; to end on a retired node's catalog, {KEEP_RETIRED_REMEDY}"
            ),
            RestoreWait::Choice(key, Refusal::Diverged { other }) => {
                let (other, remedy) = match other {
                    Some(other) => (format!("archive node {other}"), skip(other)),
                    None => ("the backup".to_owned(), WITHOUT_BACKUP_REMEDY.to_owned()),
                };
                format!(
                    "archive node {key} and {other} each have commands that the other lacks, and \
                     both are unchanged; to keep those of archive node {key}, stop this router and \
                     {remedy}; to keep those of {other}, {}",
                    skip(key)
                )
            }
            RestoreWait::Choice(key, Refusal::Retired | Refusal::Excluded) => format!(
                "the restore waits, because it has found further commands on archive node {key}, \
                 which was retired; start the enrolled archive nodes; to keep those commands, \
                 {KEEP_RETIRED_REMEDY}; to discard them, {}",
                skip(key)
            ),
        }
    }
}

impl Replay {
    pub(crate) fn new(
        config: RouterConfig,
        restore: PendingRestore,
        store: Store,
    ) -> anyhow::Result<Self> {
        let start_time = restore.compute_start_time(&store)?;
        let latest_history = Mutex::new(read_later_history(&config.data_directory)?);
        let state = Mutex::new(State {
            store: Some(store),
            discovery_start: Instant::now(),
            listing_archive: None,
            polls: BTreeMap::new(),
            errors: BTreeMap::new(),
        });
        Ok(Self { config, plan: restore.to_plan(), start_time, latest_history, restore, state })
    }

    /// Fails if the history dated `created`, or one that was met earlier, may be a later restore's.
    /// A wrong clock looks the same, so the restore waits for the operator, also after a restart.
    pub(crate) fn check_history_order(&self, created: Option<WallTime>) -> anyhow::Result<()> {
        let mut latest = self.latest_history.lock().expect("no thread panics with the lock");
        if let Some(created) = created.filter(|created| *created > self.start_time.max(*latest)) {
            *latest = created;
            let path = get_later_history_path(&self.config.data_directory);
            if let Err(error) = write_json(&path, &created) {
                tracing::error!("cannot record the later history: {error:#}");
            }
        }
        ensure!(
            *latest <= self.start_time,
            "the restore waits, because a router or an archive node has a catalog that is dated \
             after this restore began; if the cluster was restored elsewhere since, move this \
             router's data directory away and start it again; if a clock was wrong, or to replace \
             that cluster, stop this router and repeat `blindcast catalog restore`"
        );
        Ok(())
    }

    fn lock_state(&self) -> anyhow::Result<MutexGuard<'_, State>> {
        self.state.try_lock().map_err(|_| anyhow!("replaying an archive node's catalog"))
    }

    /// Gives archive `key`, which has yet to list its files, the time of another discovery.
    pub(crate) fn postpone(&self, key: PublicKey) -> anyhow::Result<()> {
        if !self.plan.skipped_archives.contains(&key) {
            let mut state = self.lock_state()?;
            (state.discovery_start, state.listing_archive) = (Instant::now(), Some(key));
        }
        Ok(())
    }

    /// Returns `None` unless the sender of `poll` has commands that the catalog lacks and may adopt.
    pub(crate) fn request_files(
        &self,
        key: PublicKey,
        poll: &ArchivePoll,
    ) -> anyhow::Result<Option<FileRequest>> {
        self.check_history_order(None)?;
        let mut state = self.lock_state()?;
        state.listing_archive.take_if(|other| *other == key);
        // Its files may fail to arrive, and the catalog may not list it yet.
        let previous = state.polls.insert(key, poll.clone());
        if previous.is_some_and(|previous| {
            (previous.position, previous.was_retired) != (poll.position, poll.was_retired)
        }) {
            state.errors.remove(&key);
        }
        let source = state.read_source()?;
        if !self.plan.needs_copy(&source, key, state.get_answer(&source, key)) {
            return Ok(None);
        }
        // The files that failed may be ones that the backup covers.
        let origin = state.read_origin()?;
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
        let (origin, source) = (state.read_origin()?, state.read_source()?);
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
                let answer = state.get_answer(&source, key);
                self.plan.check_adoption(&source, key, answer, &tables.read_summary()?)?;
                let position = read_source_position(tables, &self.config)?;
                self.check_history_order(Some(WallTime(position.history)))?;
                Ok(RestoreOrigin {
                    position,
                    archive: Some(key),
                    was_archive_retired: false,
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

    /// Closes the store once no archive can have a newer catalog. An error says what it awaits.
    pub(crate) fn finish(&self) -> anyhow::Result<()> {
        let mut state = self.lock_state()?;
        self.check_history_order(None)?;
        let catalog = state.get_catalog()?;
        let source = state.read_source()?;
        let answers =
            state.polls.keys().map(|key| (*key, state.get_answer(&source, *key))).collect();
        let completion = self.plan.check_completion(&source, &answers);
        completion.map_err(|wait| anyhow!(state.describe_wait(wait)))?;
        let has_waited = state.discovery_start.elapsed() >= DISCOVERY_DURATION;
        if let Some(key) = state.listing_archive.filter(|_| !has_waited) {
            bail!(
                "the restore waits until the listing of archive node {key} has caught up; to discard \
                 its commands, repeat `blindcast catalog restore` with `--without-archive {key}`"
            );
        }
        ensure!(
            has_waited && catalog.get_cluster().is_some(),
            "the restore waits for archive nodes"
        );
        // The archives have just been compared, and no other router has this history.
        state.store.iter().try_for_each(Store::mark_original)?;
        state.store.iter().try_for_each(Store::mark_current)?;
        PendingRestore::remove(&self.config.data_directory)?;
        state.store = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::{
        Command, apply,
        schema::TicketNotes,
        table::{ReadTables, WriteTables},
    };
    use blindcast_format::TitleId;
    use blindcast_protocol::RouterId;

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
            command_time: WallTime::default(),
            preceding_history: WallTime::default(),
            saved_summary: None,
            retired_archives_v4: None,
        };
        restore(&config, Some(&path), &mut choices).unwrap();
        let replay = Replay::new(config.clone(), choices, Store::open(&config).unwrap()).unwrap();
        replay.receive_files(key, &discarded[..]).unwrap_err();
        let refusal = replay.lock_state().unwrap().errors[&key].downcast_ref().copied();
        assert_eq!(refusal, Some(Refusal::Diverged { other: None }));
    }

    #[test]
    fn catalog_of_several_batches_is_adopted_whole_after_an_interrupted_transfer() {
        let (directory, key) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
        let [lost, config] = ["lost", "restored"].map(|name| {
            let (path, address) = (directory.path().join(name), ([127, 0, 0, 1], 1).into());
            RouterConfig::new(RouterId(0), path, address, Secret::generate())
        });
        bootstrap(&lost, PublicKey([2; 32])).unwrap();
        let catalog = Store::open(&lost).unwrap().catalog;
        let notes =
            Vec::from_iter((0..5000).map(|id| ((TitleId([1; 16]), id), vec![id as u8; 4096])));
        let result = catalog.write(|tables| {
            let command = Command::EnrollArchive { key, name: String::new() };
            apply(tables, WallTime::default(), &command)?.result?;
            let mut rows = notes.iter().cloned();
            Ok(rows.try_for_each(|(key, note)| tables.insert::<TicketNotes>(key, note))?)
        });
        result.unwrap();
        let mut snapshot = Vec::new();
        FileContent::Snapshot(catalog.get_version()).write_file(&mut snapshot).unwrap();
        let mut choices = PendingRestore {
            new_operator: None,
            skipped_archives: Vec::new(),
            is_backup_sufficient: false,
            command_time: blindcast_native::get_wall_time(),
            preceding_history: WallTime::default(),
            saved_summary: None,
            retired_archives_v4: None,
        };
        restore(&config, None, &mut choices).unwrap();
        let store = Store::open(&config).unwrap();
        let restored = store.catalog.clone();
        let replay = Replay::new(config, choices, store).unwrap();
        replay.receive_files(key, &snapshot[..snapshot.len() / 2]).unwrap_err();
        assert_eq!(restored.get_cluster(), None);
        replay.receive_files(key, &snapshot[..]).unwrap();
        assert!(restored.get_version().tables.list_all::<TicketNotes>().unwrap() == notes);
    }

    #[test]
    fn history_that_is_dated_after_the_restore_is_adopted_only_by_a_repeat() {
        let (directory, key) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
        let [later, config] = ["later", "restored"].map(|name| {
            let (path, address) = (directory.path().join(name), ([127, 0, 0, 1], 1).into());
            RouterConfig::new(RouterId(0), path, address, Secret::generate())
        });
        bootstrap(&later, PublicKey([2; 32])).unwrap();
        let catalog = Store::open(&later).unwrap().catalog;
        let command = Command::EnrollArchive { key, name: String::new() };
        catalog.write(|tables| Ok(apply(tables, WallTime::default(), &command)?.result?)).unwrap();
        let mut snapshot = Vec::new();
        FileContent::Snapshot(catalog.get_version()).write_file(&mut snapshot).unwrap();
        let run_command = || {
            let mut choices = PendingRestore {
                new_operator: None,
                skipped_archives: Vec::new(),
                is_backup_sufficient: false,
                command_time: WallTime(1),
                preceding_history: WallTime::default(),
                saved_summary: None,
                retired_archives_v4: None,
            };
            restore(&config, None, &mut choices).unwrap();
        };
        let start_replay = || {
            let choices = PendingRestore::read(&config.data_directory).unwrap().unwrap();
            Replay::new(config.clone(), choices, Store::open(&config).unwrap()).unwrap()
        };
        run_command();
        start_replay().receive_files(key, &snapshot[..]).unwrap_err();
        let error = start_replay().finish().unwrap_err();
        assert!(error.to_string().contains("dated after this restore"), "{error}");
        run_command();
        start_replay().receive_files(key, &snapshot[..]).unwrap();
    }
}
