//! The transactions that wait for SQLite's writer.
//!
//! One thread runs them back to back, and those that have waited together share a commit. With a
//! thread for each, the writer was idle while the next one waited for a core (journal/storefront-load.md).

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, PoisonError},
};

use tokio::sync::oneshot;

use super::transaction::Store;
use crate::error::ApiResult;

/// Bounds the time for which the first member of a batch waits for the others.
pub(super) const MAX_BATCH_LENGTH: usize = 64;

pub(super) type Operation = Box<dyn FnMut(&Store) -> ApiResult<()> + Send>;

pub(super) struct Write {
    pub(super) operation: Operation,
    pub(super) is_exclusive: bool,
    /// Gets the result after the commit.
    pub(super) sender: oneshot::Sender<ApiResult<()>>,
}

/// `None` while no thread takes batches.
#[derive(Default)]
pub(super) struct WriteQueue(Mutex<Option<VecDeque<Write>>>);

impl WriteQueue {
    fn lock_writes(&self) -> MutexGuard<'_, Option<VecDeque<Write>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns true if the caller must start a thread that calls `take_batch` until it gets `None`.
    pub(super) fn push_write(&self, write: Write) -> bool {
        let mut writes = self.lock_writes();
        let is_idle = writes.is_none();
        writes.get_or_insert_default().push_back(write);
        is_idle
    }

    /// Omits the writes whose requests have been dropped.
    pub(super) fn take_batch(&self) -> Option<Vec<Write>> {
        let mut guard = self.lock_writes();
        let writes = guard.as_mut()?;
        let awaited =
            std::iter::from_fn(|| writes.pop_front()).filter(|write| !write.sender.is_closed());
        let batch = Vec::from_iter(awaited.take(MAX_BATCH_LENGTH));
        guard.take_if(|_| batch.is_empty()).is_none().then_some(batch)
    }
}
