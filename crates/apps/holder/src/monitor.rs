//! Periodic checks of a running node's store, and the saving of its usage.

use std::time::Duration;

use blindcast_holder_core::{Tab, Usage};
use blindcast_native::Handle;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    PackStore, StoreError,
    catalog_follower::FollowerFault,
    health::{Health, describe_fault},
    pack_store::BUCKET_CHECK_TIMEOUT,
    store::STORE_TIMEOUT,
};

/// A crash loses the count of this much time's traffic.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Time after which a bucket that shows no object at all counts as erased.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns once the store has been unmounted, erased or replaced.
pub(crate) async fn monitor_store(
    tab: &Handle<Tab>,
    store: &PackStore,
    follower_fault: &FollowerFault,
    health: &Health,
) {
    let (mut has_fault, mut detached_since) = (false, None);
    let check_timeout = store.get_directory().map_or(BUCKET_CHECK_TIMEOUT, |_| STORE_TIMEOUT);
    loop {
        // A bucket charges for requests, so it is checked only after a failed or slow request.
        if has_fault || store.get_directory().is_some() {
            let status = match timeout(check_timeout, store.check_volume()).await {
                Ok(Err(StoreError::Detached)) if store.get_directory().is_some() => return,
                Ok(status) => status,
                Err(_) => Err(StoreError::TimedOut(check_timeout)),
            };
            if matches!(status, Err(StoreError::Detached)) {
                let is_overdue =
                    detached_since.get_or_insert_with(Instant::now).elapsed() >= ERASURE_TIMEOUT;
                let recovery = timeout(STORE_TIMEOUT, store.recover_bucket()).await;
                if is_overdue || matches!(recovery, Ok(Ok(true))) {
                    return;
                }
            } else {
                detached_since = None;
            }
            // An erasure may reach the cluster file only after the store was opened again.
            if status.is_ok() && store.get_directory().is_some() {
                timeout(STORE_TIMEOUT, store.restore_cluster_file()).await.ok();
            }
            tab.call(|tab, now| {
                tab.set_store_status(now, status.map_err(|error| error.to_string()))
            });
        }
        let fault = tab.call(|tab, _| {
            has_fault = tab.describe_store_fault().is_some()
                || store.take_read_failure()
                || follower_fault.describe().is_some();
            describe_fault(tab, store, follower_fault.describe())
        });
        health.set_fault(fault);
        sleep(CHECK_INTERVAL).await;
    }
}

/// Never returns. A failed write is repeated.
pub(crate) async fn save_usage_periodically(tab: &Handle<Tab>, store: &PackStore) {
    let mut saved = Usage::default();
    loop {
        sleep(CHECK_INTERVAL).await;
        let usage = tab.call(|tab, _| tab.get_usage());
        if usage.needs_saving(&saved) && store.write_usage(&usage).await.is_ok() {
            saved = usage;
        }
    }
}
