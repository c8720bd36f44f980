//! The thread that runs the router's state machine, and the answers to its events.
//!
//! The thread has its own runtime, so a long step delays neither Raft nor any socket. On one core
//! the state machine is an ordinary task instead, which saves a context switch per message.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use blindcast_native::{Driver, DriverConfig, Handle, get_time, has_several_cores};
use blindcast_router_core::{CatalogFreshness, Router, RouterEvent};
use tokio::{
    runtime,
    sync::{Semaphore, mpsc, oneshot},
    task::{JoinSet, spawn_blocking},
};

use crate::{raft::Replica, store::files::run_blocking};

/// Concurrent jobs of the core. One may decode a million-leaf manifest for a third of a second.
const MAX_JOB_COUNT: usize = 4;

/// Signatures that the socket workers have verified for the core, and the capabilities that it has signed.
/// It holds those of several seconds of a premiere, in 5 MiB.
const SIGNATURE_CACHE_SLOT_COUNT: usize = 1 << 17;

/// A wake-up costs this thread and a worker as much as several messages (journal/core-thread-cost.md).
const BATCHING_DELAY: Duration = Duration::from_micros(250);

/// Dropping it stops the thread, and that of the sockets to other routers.
pub(crate) struct CoreThread {
    replica: Arc<Replica>,
    core: Handle<Router>,
    events: mpsc::UnboundedReceiver<RouterEvent>,
    _stop_guard: oneshot::Sender<()>,
}

impl CoreThread {
    pub(crate) async fn start(
        replica: Arc<Replica>,
        mut config: DriverConfig,
        freshness: CatalogFreshness,
    ) -> anyhow::Result<Self> {
        blindcast_format::enable_signature_cache(SIGNATURE_CACHE_SLOT_COUNT);
        let (mesh_guard, mesh_stopped) = oneshot::channel::<()>();
        if has_several_cores() {
            config.batching_delay = BATCHING_DELAY;
            let wait_for_stop = async move { _ = mesh_stopped.await };
            config.trusted_runtime = Some(spawn_thread("router-mesh", wait_for_stop).await?);
        }
        let core_replica = replica.clone();
        let (driver, core) = run_blocking(move || create_core(&core_replica, config)).await?;
        core.call(|router, now| router.set_catalog_freshness(now, freshness));
        let (sender, events) = mpsc::unbounded_channel();
        let (stop_guard, stopped) = oneshot::channel();
        let run_driver = async move {
            tokio::select! {
                () = driver.run(move |_, _, event| drop(sender.send(event))) => {}
                _ = stopped => {}
            }
            // The driver must not outlive the runtime of its sockets.
            drop(mesh_guard);
        };
        if has_several_cores() {
            spawn_thread("router-core", run_driver).await?;
        } else {
            tokio::spawn(run_driver);
        }
        Ok(Self { replica, core, events, _stop_guard: stop_guard })
    }

    pub(crate) fn get_handle(&self) -> &Handle<Router> {
        &self.core
    }

    /// Returns only after a failure.
    pub(crate) async fn answer_events(mut self) -> anyhow::Result<()> {
        let (mut tasks, job_permits) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_JOB_COUNT)));
        loop {
            tokio::select! {
                event = self.events.recv() => {
                    let Some(event) = event else { bail!("the router core stopped") };
                    let (replica, core) = (self.replica.clone(), self.core.clone());
                    tasks.spawn(answer_event(replica, core, job_permits.clone(), event));
                }
                Some(result) = tasks.join_next() => result?.context("the router core failed")?,
            }
        }
    }
}

/// Returns the runtime of a new thread, which ends with `task`.
async fn spawn_thread(
    name: &str,
    task: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<runtime::Handle> {
    // The thread owns the runtime from the start, because dropping one in a task panics.
    let (sender, receiver) = oneshot::channel();
    let run_task = move || match runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            _ = sender.send(Ok(runtime.handle().clone()));
            runtime.block_on(task)
        }
        Err(error) => _ = sender.send(Err(error)),
    };
    std::thread::Builder::new().name(name.to_owned()).spawn(run_task)?;
    receiver.await?.with_context(|| format!("cannot create the runtime of the thread {name}"))
}

/// Loads the catalog into a new core. The listener lock delays later changes until then.
fn create_core(
    replica: &Replica,
    driver: DriverConfig,
) -> anyhow::Result<(Driver<Router>, Handle<Router>)> {
    let Replica { config, store, listener, .. } = replica;
    let secret = *config.cluster_secret.as_bytes();
    let mut core_config =
        blindcast_router_core::RouterConfig::new(config.id, secret, rand::random());
    core_config.history = replica.rpc.get_history()?.map_or(0, |history| history.created.0);
    core_config.scene_cache_bytes = config.limits.scene_cache_mib.saturating_mul(1 << 20);
    core_config.relay_share = config.limits.relay_share;
    core_config.uplink_bytes_per_s = config.uplink_mbit_s.map(|rate| (rate * 1e6 / 8.0) as u64);
    core_config.range_url = config.get_range_url()?;
    core_config.replication = config.replication;
    core_config.relies_on_returns = config.relies_on_returns;
    core_config.requires_archive = config.is_archive_required();
    core_config.has_address_limits = config.limits.has_address_limits;
    let mut listener = listener.lock().expect("no listener panicked");
    let router = Router::new(core_config, store.catalog.clone(), get_time());
    let (driver, core) = Driver::new(router, driver)?;
    let listener_core = core.clone();
    *listener = Some(Box::new(move |changes| {
        listener_core.call(|router, now| router.handle_catalog_changes(now, &changes));
    }));
    Ok((driver, core))
}

/// Calls the core on a blocking thread, because waiting for its lock must not occupy a worker.
async fn answer_event(
    replica: Arc<Replica>,
    core: Handle<Router>,
    job_permits: Arc<Semaphore>,
    event: RouterEvent,
) -> anyhow::Result<()> {
    let (token, result) = match event {
        RouterEvent::Propose { token, command } => (token, replica.propose(command).await),
        RouterEvent::ReadBarrier { token } => (token, replica.wait_for_barrier().await),
        RouterEvent::ArchiveBarrier { token, archive } => {
            (token, replica.wait_for_archive(archive).await)
        }
        RouterEvent::RunJob(job) => {
            let _permit = job_permits.acquire().await?;
            let run_job = move || {
                let result = job.run(&*replica.store.catalog);
                core.call(|router, now| router.handle_job_result(now, result));
            };
            return Ok(spawn_blocking(run_job).await?);
        }
    };
    let answer = move || core.call(|router, now| router.handle_catalog_result(now, token, result));
    Ok(spawn_blocking(answer).await?)
}
