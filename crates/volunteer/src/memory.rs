//! Returns freed memory to the kernel, so that a tab is small again after a burst of copies.
//!
//! By default glibc keeps an arena per disk thread and up to two packs in each; see
//! `journal/volunteer-store.md`. Other C libraries need no adjustment.

#![allow(unsafe_code, reason = "the allocator's controls have no safe interface")]

use std::time::Duration;

/// A call that finds nothing to release takes microseconds.
const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

/// Must precede the creation of any thread.
pub(crate) fn use_single_arena() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` takes no pointer, and no other thread allocates yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

pub(crate) async fn release_free_memory_periodically() {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        #[cfg(target_env = "gnu")]
        // SAFETY: `malloc_trim` takes no pointer and is thread-safe.
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
