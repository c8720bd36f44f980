//! Continuous checks of a running router's disk, and its reaction to machine faults.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    faults::FaultKind,
    server::Server,
    store::{StoreFailure, files::run_blocking},
};

const FAULT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

const MIN_VERIFICATION_INTERVAL: Duration = Duration::from_secs(30);

/// The pause after a verification is its duration times this factor, and at least
/// `MIN_VERIFICATION_INTERVAL`.
const VERIFICATION_IDLE_FACTOR: u32 = 100;

impl Server {
    /// Verifies the catalog periodically. Returns only when that fails.
    pub(crate) async fn scrub_catalog(&self) -> anyhow::Result<Infallible> {
        let mut duration = Duration::ZERO;
        loop {
            sleep(MIN_VERIFICATION_INTERVAL.max(duration * VERIFICATION_IDLE_FACTOR)).await;
            let (version, started) = (self.replica.store.catalog.get_version(), Instant::now());
            run_blocking(move || version.tables.verify_rows()).await.context(StoreFailure)?;
            duration = started.elapsed();
        }
    }

    /// While a fault lasts, leaves the leadership and the peers to routers without one.
    pub(crate) async fn react_to_faults(self: &Arc<Self>) -> anyhow::Result<Infallible> {
        let replica = &self.replica;
        let mut was_faulty = false;
        loop {
            sleep(FAULT_CHECK_INTERVAL).await;
            let is_faulty = self.run_query(Self::check_for_faults).await;
            if let Some(core) = self.core.get().cloned().filter(|_| is_faulty || was_faulty) {
                let notify_core =
                    move || core.call(|router, now| router.set_machine_fault(now, is_faulty));
                spawn_blocking(notify_core).await?;
            }
            was_faulty = is_faulty;
            if replica.faults.contains(FaultKind::DiskWrite) {
                replica.transfer_leadership().await;
            }
        }
    }

    fn check_for_faults(&self) -> bool {
        let (store, faults) = (&self.replica.store, &self.replica.faults);
        if let Err(error) = store.check_directory() {
            faults.record(FaultKind::DataDirectory, format!("{error:#}"));
        }
        faults.describe().is_some()
    }
}
