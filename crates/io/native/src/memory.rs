//! Makes glibc return freed memory to the kernel. Other C libraries need no adjustment.
//!
//! By default it keeps an arena per thread, and up to two packs in each; see
//! `journal/volunteer-store.md` and `journal/upload-protocol.md`.

#![allow(unsafe_code, reason = "the allocator's controls have no safe interface")]

use std::time::Duration;

/// Must precede the creation of any thread.
pub fn use_single_arena() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` takes no pointer, and no other thread allocates yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Fixes the thresholds that glibc would raise to the length of a pack. Must precede the creation
/// of any thread.
pub fn release_large_buffers_promptly() {
    #[cfg(target_env = "gnu")]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        // SAFETY: `mallopt` takes no pointer, and no other thread allocates yet.
        unsafe { libc::mallopt(parameter, 3 << 20) };
    }
}

/// A call that finds nothing to release takes microseconds.
pub async fn release_free_memory_periodically(interval: Duration) {
    loop {
        tokio::time::sleep(interval).await;
        #[cfg(target_env = "gnu")]
        // SAFETY: `malloc_trim` takes no pointer and is thread-safe.
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
