//! The last step of a restore: before Raft starts, the router adopts the newest archived catalog.

use std::{
    collections::BTreeSet,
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
    started: Instant,
    /// Locked while an archive sends its files.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Taken when the replay ends.
    store: Option<Store>,
    /// The archives that have no entry that the catalog lacks.
    included_archives: BTreeSet<PublicKey>,
    /// The archives that had such an entry at one of their polls.
    newer_archives: BTreeSet<PublicKey>,
}

impl Replay {
    pub(crate) fn new(config: RouterConfig, restore: PendingRestore, store: Store) -> Self {
        let state = Mutex::new(State { store: Some(store), ..State::default() });
        Self { config, restore, started: Instant::now(), state }
    }

    fn lock_state(&self) -> anyhow::Result<MutexGuard<'_, State>> {
        self.state.try_lock().map_err(|_| anyhow!("replaying an archive node's catalog"))
    }

    /// Returns whether the sender of `poll` has entries that the catalog lacks.
    pub(crate) fn needs_files(&self, key: PublicKey, poll: &ArchivePoll) -> anyhow::Result<bool> {
        let mut state = self.lock_state()?;
        let catalog = &state.store.as_ref().context("the router is starting")?.catalog;
        let is_retired = catalog.get_archive(key).is_some_and(|archive| archive.is_retired);
        let is_skipped = is_retired || self.restore.skipped_archives.contains(&key);
        if let Some(position) = poll.position.filter(|_| !is_skipped)
            && !catalog.get_version().tables.includes_position(&position)?
        {
            // Its files may fail to arrive, and the catalog may not list it yet.
            state.newer_archives.insert(key);
            return Ok(true);
        }
        state.included_archives.insert(key);
        Ok(false)
    }

    /// Replaces the catalog with the one in `input`, if that has all of its entries. Blocks.
    pub(crate) fn receive_files(&self, input: impl BufRead) -> anyhow::Result<()> {
        let state = self.lock_state()?;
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
                state.included_archives.contains(&key),
                "the restore waits for the catalog of archive node {key}; start that node or, if it \
                 is lost, repeat `blindcast catalog restore` with `--without-archive {key}`"
            );
        }
        let has_waited = self.started.elapsed() >= DISCOVERY_DURATION;
        ensure!(
            has_waited && catalog.get_cluster().is_some(),
            "the restore waits for archive nodes"
        );
        PendingRestore::remove(&self.config.data_directory)?;
        state.store = None;
        Ok(())
    }
}
