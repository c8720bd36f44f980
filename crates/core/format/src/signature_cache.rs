//! An optional, process-wide record of signatures that are known to be valid.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

/// The hash of a digest, its signer and its signature.
type Entry = [u8; 32];

static SLOTS: OnceLock<Box<[Mutex<Option<Entry>>]>> = OnceLock::new();

/// Makes this process remember up to `slot_count` signatures that it has created or verified.
///
/// It changes no result. It is off by default, because most processes see each signature once. It saves
/// a simulation a tenth of its CPU time (journal/simulator-speed.md), and lets a router verify on its
/// socket workers (journal/core-thread-cost.md).
pub fn enable_signature_cache(slot_count: usize) {
    SLOTS.get_or_init(|| (0..slot_count.max(1)).map(|_| Mutex::default()).collect());
}

pub(crate) struct SignatureCacheKey {
    entry: Entry,
    slot: &'static Mutex<Option<Entry>>,
}

impl SignatureCacheKey {
    /// Returns `None` if the cache is off.
    pub(crate) fn new(digest: &[u8; 32], signer: &[u8; 32], signature: &[u8; 64]) -> Option<Self> {
        let slots = SLOTS.get()?;
        let entry: Entry =
            blake3::Hasher::new().update(digest).update(signer).update(signature).finalize().into();
        let index = u32::from_le_bytes(*entry.first_chunk()?) as usize % slots.len();
        Some(Self { entry, slot: &slots[index] })
    }

    pub(crate) fn is_cached(&self) -> bool {
        *self.lock_slot() == Some(self.entry)
    }

    pub(crate) fn record_valid(self) {
        *self.lock_slot() = Some(self.entry);
    }

    fn lock_slot(&self) -> MutexGuard<'static, Option<Entry>> {
        self.slot.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
