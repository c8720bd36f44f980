//! Keeps glibc from retaining an upload's freed buffers; see `journal/upload-protocol.md`.

#![allow(unsafe_code, reason = "the allocator's controls have no safe interface")]

use std::time::Duration;

const RELEASE_INTERVAL: Duration = Duration::from_millis(200);

/// Fixes the thresholds that glibc would raise to the length of a pack. Must precede the creation
/// of any thread.
pub(crate) fn release_large_buffers_promptly() {
    #[cfg(target_env = "gnu")]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        // SAFETY: `mallopt` takes no pointer, and no other thread allocates yet.
        unsafe { libc::mallopt(parameter, 3 << 20) };
    }
}

/// Without it, each sending thread's arena keeps the pages of its longest queue of slices.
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
