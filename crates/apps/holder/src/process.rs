//! Runtime and lifetime of a tab or archive process.

use std::{
    convert::Infallible, io, net::SocketAddr, path::Path, pin::pin, sync::Arc, time::Duration,
};

use blindcast_holder_core::{Tab, TabConfig};
use blindcast_native::{DriverConfig, listen_for_termination, memory};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    PackStore,
    catalog_follower::FollowerFault,
    health::Health,
    monitor::{monitor_store, report_missing_records, save_usage_periodically},
    pack_store::PreviousStore,
    serve_store,
    volume::VolumeGuard,
};

/// Exceeds a tab's usual number of concurrent writes, so that a read rarely waits for an fsync.
const MAX_DISK_THREAD_COUNT: usize = 24;

/// An idle tab keeps one disk thread, which checks its store.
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

/// Time between attempts to open a store whose volume is missing.
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// How long a termination waits for the usage to be written.
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct OpenNode {
    pub(crate) config: TabConfig,
    pub(crate) store: PackStore,
    /// Other users of the store, which end with the node. The panic of one ends the process.
    pub(crate) tasks: JoinSet<Infallible>,
    pub(crate) follower_fault: FollowerFault,
}

/// Serves the store that `open_node` opens until SIGTERM or SIGINT. If `directory` is unmounted,
/// erased or replaced, the node leaves the cluster and opens it again as soon as it can.
pub(crate) async fn run_node(
    directory: Option<&Path>,
    health_address: Option<SocketAddr>,
    driver_config: &DriverConfig,
    open_node: impl AsyncFn() -> anyhow::Result<OpenNode>,
) -> anyhow::Result<()> {
    let mut termination = pin!(listen_for_termination()?);
    let health = Health::start(health_address).await?;
    let (mut volume, mut has_served) = (directory.map(VolumeGuard::new), false);
    let mut previous_store: Option<PreviousStore> = None;
    loop {
        let open_node = async || {
            if let Some((previous, directory)) = previous_store.as_ref().zip(directory) {
                previous.restore_cluster_file(directory).await?;
            }
            open_node().await
        };
        let wait_for_store = async {
            loop {
                let error = match volume.as_ref().map_or(Ok(()), VolumeGuard::check_mounted) {
                    Err(error) => error.into(),
                    Ok(()) => match open_node().await {
                        Err(error) if has_served => error,
                        result => return result,
                    },
                };
                health.set_fault(Some(format!("{error:#}")));
                sleep(OPEN_RETRY_INTERVAL).await;
            }
        };
        let OpenNode { config, store, mut tasks, follower_fault } = tokio::select! {
            node = wait_for_store => node?,
            () = &mut termination => return Ok(()),
        };
        has_served = true;
        previous_store.take();
        volume.iter_mut().for_each(VolumeGuard::remember_mount_point);
        tracing::info!(
            id = %config.identity.get_public_key().to_peer_id(),
            pack_count = config.inventory.len(),
            quota_bytes = config.limits.quota_bytes,
            "opened the store"
        );
        let (store, is_volunteer) = (Arc::new(store), config.archive.is_none());
        let tab = Tab::new(config, blindcast_native::get_time());
        let (tab, events) = blindcast_native::spawn(tab, driver_config.clone())?;
        let is_detached = tokio::select! {
            () = monitor_store(&tab, &store, &follower_fault, &health) => true,
            () = report_missing_records(&tab, &store), if !is_volunteer => false,
            () = save_usage_periodically(&tab, &store), if is_volunteer => false,
            result = serve_store(tab.clone(), events, store.clone()) => result.map(|()| false)?,
            Some(Err(error)) = tasks.join_next() => anyhow::bail!("a task of the node has failed: {error}"),
            () = &mut termination => false,
        };
        tab.shutdown().await;
        if !is_detached {
            if is_volunteer {
                let usage = tab.call(|tab, _| tab.get_usage());
                timeout(FINAL_WRITE_TIMEOUT, store.write_usage(&usage)).await.ok();
            }
            return Ok(());
        }
        let packs = tab.call(|tab, _| tab.list_known_packs().collect());
        previous_store = store.get_cluster().map(|cluster| PreviousStore { cluster, packs });
        health.set_fault(Some("the store was unmounted, erased or replaced".to_owned()));
        // Lets a recursive deletion finish, and the node's last requests release the store's lock.
        sleep(OPEN_RETRY_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use blindcast_holder_core::TabLimits;

    use super::*;
    use crate::{InventoryCheck, Location};

    const TIMEOUT: Duration = Duration::from_secs(30);

    async fn open_node(directory: &Path) -> anyhow::Result<OpenNode> {
        let location = Location::open_directory(directory)?;
        let (store, inventory) = PackStore::open(location, InventoryCheck::Length, [1; 32]).await?;
        let config =
            inventory.into_tab_config(vec!["ws://127.0.0.1:1".to_owned()], TabLimits::default());
        Ok(OpenNode { config, store, tasks: JoinSet::new(), follower_fault: Default::default() })
    }

    #[tokio::test]
    async fn node_fails_when_one_of_its_tasks_panics() {
        let (directory, driver_config) = (tempfile::tempdir().unwrap(), DriverConfig::default());
        let open_node = async || {
            let mut node = open_node(directory.path()).await?;
            node.tasks.spawn(async { panic!("the follower has a bug") });
            Ok(node)
        };
        let result = timeout(TIMEOUT, run_node(None, None, &driver_config, open_node)).await;
        assert!(result.unwrap().unwrap_err().to_string().contains("the follower has a bug"));
    }

    #[tokio::test]
    async fn serving_fails_when_the_driver_has_stopped() {
        let directory = tempfile::tempdir().unwrap();
        let OpenNode { config, store, .. } = open_node(directory.path()).await.unwrap();
        let tab = Tab::new(config, blindcast_native::get_time());
        let (tab, _events) = blindcast_native::spawn(tab, DriverConfig::default()).unwrap();
        let (_, closed_events) = tokio::sync::mpsc::unbounded_channel();
        assert!(serve_store(tab, closed_events, Arc::new(store)).await.is_err());
    }
}
