//! The last step of a restore: before Raft starts, the router adopts the newest archived catalog.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::BufRead,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use blindcast_catalog::CatalogView;
use blindcast_format::PublicKey;
use blindcast_protocol::archive::ArchivePoll;

use super::files::replay_files;
use crate::{
    RouterConfig,
    restore::{PendingRestore, install_restored_catalog},
    store::Store,
};

/// Time for an archive that was enrolled after the backup to make contact. It retries each second.
const DISCOVERY_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct Replay {
    config: RouterConfig,
    restore: PendingRestore,
    /// Locked while an archive sends its files.
    state: Mutex<State>,
}

struct State {
    /// Taken when the replay ends.
    store: Option<Store>,
    /// Restarts after each replay, during which other archives' polls are refused.
    discovery_start: Instant,
    /// The archives that have no entry that the catalog lacks, with false for an empty or
    /// skipped one.
    included_archives: BTreeMap<PublicKey, bool>,
    /// The archives that had such an entry at one of their polls.
    newer_archives: BTreeSet<PublicKey>,
}

impl Replay {
    pub(crate) fn new(config: RouterConfig, restore: PendingRestore, store: Store) -> Self {
        let state = Mutex::new(State {
            store: Some(store),
            discovery_start: Instant::now(),
            included_archives: BTreeMap::new(),
            newer_archives: BTreeSet::new(),
        });
        Self { config, restore, state }
    }

    fn lock_state(&self) -> anyhow::Result<MutexGuard<'_, State>> {
        self.state.try_lock().map_err(|_| anyhow!("replaying an archive node's catalog"))
    }

    /// Returns whether the sender of `poll` has entries that the catalog lacks.
    pub(crate) fn needs_files(&self, key: PublicKey, poll: &ArchivePoll) -> anyhow::Result<bool> {
        let mut state = self.lock_state()?;
        let catalog = &state.store.as_ref().context("the router is starting")?.catalog;
        // An archive that the catalog shows as retired may have been readmitted since.
        let is_skipped = self.restore.skipped_archives.contains(&key);
        if let Some(position) = poll.position.filter(|_| !is_skipped)
            && !catalog.get_version().tables.includes_position(&position)?
        {
            // Its files may fail to arrive, and the catalog may not list it yet.
            state.newer_archives.insert(key);
            return Ok(true);
        }
        state.included_archives.insert(key, poll.position.is_some() && !is_skipped);
        Ok(false)
    }

    /// Replaces the catalog with the one in `input`, if that has all of its entries. Blocks.
    pub(crate) fn receive_files(&self, input: impl BufRead) -> anyhow::Result<()> {
        let mut state = self.lock_state()?;
        let store = state.store.as_ref().context("the router is starting")?;
        let base = store.catalog.get_version().tables.read_ancestors()?.pop();
        install_restored_catalog(&self.config, store, &self.restore, |file| {
            replay_files(input, file)?;
            let Some(base) = base else { return Ok(()) };
            let is_newer = file.write(|tables| tables.includes_position(&base))?;
            ensure!(
                is_newer,
                "the archived and the restored catalog each lack entries of the other"
            );
            Ok(())
        })?;
        state.discovery_start = Instant::now();
        tracing::info!("adopted an archive node's catalog");
        Ok(())
    }

    /// Closes the store once no archive can have a newer catalog. An error says what it awaits.
    pub(crate) fn finish(&self) -> anyhow::Result<()> {
        let mut state = self.lock_state()?;
        let catalog = &state.store.as_ref().context("the replay has ended")?.catalog;
        let enrolled = catalog.list_archives().into_iter().filter(|(_, record)| !record.is_retired);
        for key in enrolled.map(|(key, _)| key).chain(state.newer_archives.iter().copied()) {
            ensure!(
                state.included_archives.contains_key(&key),
                "the restore waits for the catalog of archive node {key}; start that node or, if it \
                 is lost, repeat `blindcast catalog restore` with `--without-archive {key}`"
            );
        }
        let has_archived_catalog = state.included_archives.iter().any(|(key, has_catalog)| {
            *has_catalog && catalog.get_archive(*key).is_none_or(|archive| !archive.is_retired)
        });
        // A backup cannot show that no archive was enrolled after it.
        ensure!(
            self.restore.is_backup_sufficient || has_archived_catalog,
            "the restore waits for an archive node's catalog; start the archive nodes or, if the \
             cluster has none, repeat `blindcast catalog restore BACKUP` with `--backup-only`"
        );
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
