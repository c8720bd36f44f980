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

/// The pause after a listing of an archive is this multiple of its duration, or `MIN_LISTING_DELAY`.
const LISTING_DELAY_FACTOR: u32 = 20;
const MIN_LISTING_DELAY: Duration = Duration::from_secs(10);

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
                tab.set_store_read_only(store.is_read_only());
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

/// Never returns. Lists an archive after each new fault of a pack, and reports all missing records.
/// The scrub would take weeks or months to find them. Meanwhile they would replace replicas on tabs,
/// and their challenges would keep the archive on probation, in which it gets no copies.
pub(crate) async fn report_missing_records(tab: &Handle<Tab>, store: &PackStore) {
    let mut checked_fault_count = tab.call(|tab, _| tab.get_recorded_fault_count());
    loop {
        sleep(CHECK_INTERVAL).await;
        if tab.call(|tab, _| tab.get_recorded_fault_count()) == checked_fault_count {
            continue;
        }
        // A pack that is written during the listing may be absent from it, and is not in `serials`.
        let (fault_count, serials) =
            tab.call(|tab, _| (tab.get_recorded_fault_count(), tab.list_intact_serials()));
        let start = Instant::now();
        match store.find_missing_records(serials.into_iter().collect()).await {
            Ok(missing_serials) => {
                checked_fault_count = fault_count;
                for serial in missing_serials {
                    checked_fault_count += tab.call(|tab, now| {
                        let previous_count = tab.get_recorded_fault_count();
                        tab.report_missing_record(now, serial);
                        tab.get_recorded_fault_count() - previous_count
                    });
                    tokio::task::yield_now().await;
                }
            }
            Err(error) => tracing::warn!(%error, "cannot list the archive's records"),
        }
        sleep(MIN_LISTING_DELAY.max(LISTING_DELAY_FACTOR * start.elapsed())).await;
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
