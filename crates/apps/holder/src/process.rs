//! Runtime and lifetime of a tab or archive process.

use std::{io, sync::Arc, time::Duration};

use blindcast_holder_core::{Tab, TabConfig};
use blindcast_native::{DriverConfig, listen_for_termination, memory};
use tokio::runtime::{Builder, Runtime};

use crate::{PackStore, serve_store};

/// Exceeds a tab's usual number of concurrent writes, so that a read rarely waits for an fsync.
const MAX_DISK_THREAD_COUNT: usize = 24;

/// An idle tab has only its network thread.
const DISK_THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// A tab is small again this long after a burst of copies.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a runtime with one network thread, and disk threads on demand. Call it before any other
/// thread exists.
pub fn create_runtime() -> io::Result<Runtime> {
    memory::use_single_arena();
    let runtime = Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_DISK_THREAD_COUNT)
        .thread_keep_alive(DISK_THREAD_IDLE_TIMEOUT)
        .build()?;
    runtime.spawn(memory::release_free_memory_periodically(MEMORY_RELEASE_INTERVAL));
    Ok(runtime)
}

/// Serves `store` until SIGTERM or SIGINT.
pub(crate) async fn run_node(
    config: TabConfig,
    driver_config: DriverConfig,
    store: PackStore,
) -> anyhow::Result<()> {
    let termination = listen_for_termination()?;
    tracing::info!(
        id = %config.identity.get_public_key().to_peer_id(),
        pack_count = config.inventory.len(),
        quota_bytes = config.limits.quota_bytes,
        "opened the store"
    );
    let tab = Tab::new(config, blindcast_native::get_time());
    let (handle, events) = blindcast_native::spawn(tab, driver_config)?;
    tokio::select! {
        result = serve_store(handle.clone(), events, Arc::new(store)) => result?,
        () = termination => {}
    }
    handle.shutdown().await;
    Ok(())
}
