//! Shares the description of a title among the requests of a premiere (journal/storefront-load.md).
//!
//! Each title has a budget of reads of the database. A request beyond it gets the latest result.

use std::{
    num::NonZeroUsize,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use blindcast_format::TitleId;
use bytes::Bytes;

use crate::store::StoredTitle;

/// The budget grows by one read in this time, so a shared result is about that old.
const READ_INTERVAL: Duration = Duration::from_millis(50);

/// The largest budget. Below 20 requests a second, each therefore sees every earlier change.
const MAX_BURST_COUNT: u32 = 40;

/// No request gets an older result, even if later reads are slow.
const MAX_AGE: Duration = Duration::from_secs(1);

const MAX_TITLE_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();

pub(crate) struct Description {
    pub(crate) title: StoredTitle,
    /// The JSON for a viewer who is not blocked. `None` if the title has a denial.
    pub(crate) body: Option<Bytes>,
}

struct Entry {
    /// When the budget is full again.
    refilled_at: Instant,
    /// When the read of `description` started.
    read_at: Instant,
    description: Arc<Description>,
}

pub(crate) struct PopularTitles(Mutex<lru::LruCache<TitleId, Entry>>);

impl Default for PopularTitles {
    fn default() -> Self {
        Self(Mutex::new(lru::LruCache::new(MAX_TITLE_COUNT)))
    }
}

impl PopularTitles {
    fn lock_entries(&self) -> MutexGuard<'_, lru::LruCache<TitleId, Entry>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `None` if the caller must read the database, and then call `store_description`.
    pub(crate) fn find_description(&self, id: TitleId, now: Instant) -> Option<Arc<Description>> {
        let mut entries = self.lock_entries();
        let entry = entries.get_mut(&id)?;
        if entry.refilled_at < now + READ_INTERVAL * MAX_BURST_COUNT {
            entry.refilled_at = entry.refilled_at.max(now) + READ_INTERVAL;
            return None;
        }
        (now < entry.read_at + MAX_AGE).then(|| entry.description.clone())
    }

    pub(crate) fn store_description(&self, description: Arc<Description>, read_at: Instant) {
        let (mut entries, id) = (self.lock_entries(), description.title.id);
        match entries.get_mut(&id) {
            Some(entry) if entry.read_at > read_at => {}
            Some(entry) => (entry.description, entry.read_at) = (description, read_at),
            None => _ = entries.put(id, Entry { refilled_at: read_at, read_at, description }),
        }
    }
}
