//! Publishes each showing's release key at its start, by the database's clock.
//!
//! All waiting viewers ask within a second, so they share one read of the database.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
    time::Duration,
};

use tokio::time::{Instant, sleep};

use crate::{
    error::{ApiError, ApiResult},
    store::{Database, Showing},
};

/// How long a move or a cancellation can take to reach the waiting rooms that ask.
const READ_VALIDITY: Duration = Duration::from_secs(1);

/// A request that is at most this early waits for the start. It covers the error of a page's clock.
const MAX_WAIT_MS: u64 = 1000;

/// Names a key, so that a cached answer is never that of another start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReleaseId {
    pub(crate) showing_id: u64,
    pub(crate) key_name: u64,
}

impl From<&Showing> for ReleaseId {
    fn from(showing: &Showing) -> Self {
        Self { showing_id: showing.id, key_name: showing.release_key.derive_name() }
    }
}

pub(crate) enum Release {
    /// The storefront's clock.
    Pending {
        now_ms: u64,
    },
    Published(String),
}

#[derive(Clone)]
struct Reading {
    showing: Showing,
    now_ms: u64,
    /// Later than `now_ms` was read, so the clock that both give is never ahead.
    read_at: Instant,
}

impl Reading {
    fn get_time_ms(&self) -> u64 {
        self.now_ms + self.read_at.elapsed().as_millis() as u64
    }

    /// A showing that was final at the read starts on time, even if the database then fails.
    fn is_valid(&self) -> bool {
        self.showing.is_final(self.now_ms / 1000) || self.read_at.elapsed() < READ_VALIDITY
    }
}

#[derive(Default)]
struct Entry {
    key: OnceLock<String>,
    /// The latest read, and when it ended. Locked during a read.
    latest: tokio::sync::Mutex<Option<(ApiResult<Reading>, Instant)>>,
}

#[derive(Default)]
pub(crate) struct Releases(Mutex<BTreeMap<ReleaseId, Arc<Entry>>>);

impl Releases {
    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<ReleaseId, Arc<Entry>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Discards what has been read of each showing that is no longer current. A final showing can
    /// still be canceled, and no request reads it again.
    pub(crate) async fn discard_obsolete_entries(&self, database: &Database) -> ApiResult<()> {
        if self.lock_entries().is_empty() {
            return Ok(());
        }
        let showings = database.read_rows(|store| store.list_current_showings()).await?;
        let ids = BTreeSet::from_iter(showings.iter().map(ReleaseId::from));
        self.lock_entries().retain(|id, _| ids.contains(id));
        Ok(())
    }

    pub(crate) async fn get_release(
        &self,
        database: &Database,
        id: ReleaseId,
    ) -> ApiResult<Release> {
        let known = self.lock_entries().get(&id).cloned();
        // An unknown ID must not take memory.
        let entry = match known {
            Some(entry) => entry,
            None => {
                read_showing(database, id).await?;
                self.lock_entries().entry(id).or_default().clone()
            }
        };
        loop {
            if let Some(key) = entry.key.get() {
                return Ok(Release::Published(key.clone()));
            }
            let reading = entry.read_showing(database, id).await?;
            let now_ms = reading.get_time_ms();
            match (reading.showing.starts_at * 1000).saturating_sub(now_ms) {
                _ if reading.showing.is_unconfirmed => return Ok(Release::Pending { now_ms }),
                0 if reading.showing.is_final(reading.now_ms / 1000) => {
                    entry.key.get_or_init(|| reading.showing.release_key.to_text());
                }
                remaining_ms @ ..=MAX_WAIT_MS => sleep(Duration::from_millis(remaining_ms)).await,
                _ => return Ok(Release::Pending { now_ms }),
            }
        }
    }
}

impl Entry {
    async fn read_showing(&self, database: &Database, id: ReleaseId) -> ApiResult<Reading> {
        let start = Instant::now();
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((Ok(reading), _)) if reading.is_valid() => Ok(reading.clone()),
            // The requests that have waited for a read share its failure.
            Some((Err(error), end)) if *end >= start => Err(error.clone()),
            _ => latest.insert((read_showing(database, id).await, Instant::now())).0.clone(),
        }
    }
}

async fn read_showing(database: &Database, id: ReleaseId) -> ApiResult<Reading> {
    let read = database.read_rows(move |store| {
        let read_at = Instant::now();
        let showing = store.find_showing_by_id(id.showing_id)?;
        let showing = showing.filter(|showing| showing.release_key.derive_name() == id.key_name);
        Ok(Reading {
            showing: showing.ok_or(ApiError::NotFound("showing"))?,
            now_ms: store.now_ms,
            read_at,
        })
    });
    read.await
}
