//! The life cycle of a router: recovery, joining, serving and draining.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, anyhow, bail};
use blindcast_catalog::{CatalogView, Rejection};
use blindcast_https::{ConnectionLimiter, RangeListener, apply_file_limit};
use blindcast_native::{DriverConfig, Handle, bind_udp_socket, serve_stun};
use blindcast_protocol::mesh::CatalogProgress;
use blindcast_router_core::{CatalogFreshness, Router};
use tokio::{
    net::UdpSocket,
    runtime::Runtime,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, timeout},
};

use crate::{
    RouterConfig, RouterStatus,
    config::read_file,
    core_thread::CoreThread,
    faults::Faults,
    http::{Listener, create_fault_routes, create_routes},
    monitor::Monitor,
    raft::{Replica, recovery::PHASE_TIMEOUT},
    restore::get_unarchived_path,
    server::Server,
    sleep::track_sleep,
    startup::{StartMode, prepare_store},
    store::DiskState,
};

/// Workers do socket I/O, TLS and replication, on all cores but that of the router core. This many saturate it.
const MAX_WORKER_THREAD_COUNT: usize = 12;
/// Time between the assessments of a catalog that is not current. Each asks every router.
const ASSESSMENT_INTERVAL: Duration = Duration::from_millis(250);
const REGISTRATION_INTERVAL: Duration = Duration::from_millis(250);
/// A removed router keeps running for this long, so that the leader completes the change.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);
/// Time for peers to move to other routers.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A running router. Dropping it stops its tasks without a drain.
pub struct RouterHandle {
    pub(crate) server: Arc<Server>,
    tasks: JoinSet<anyhow::Result<()>>,
}

/// Returns the runtime of a router process.
pub fn create_runtime() -> std::io::Result<Runtime> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (core_count - 1).clamp(2, MAX_WORKER_THREAD_COUNT);
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
}

/// Opens the data directory and the sockets, and returns while the router joins its cluster.
pub async fn start_router(config: RouterConfig) -> anyhow::Result<RouterHandle> {
    start_router_with(config, DriverConfig::default()).await
}

/// Like [`start_router`], for benchmarks that shape or record the router's traffic.
pub async fn start_router_with(
    config: RouterConfig,
    driver_config: DriverConfig,
) -> anyhow::Result<RouterHandle> {
    start_router_in_mode(config, driver_config, StartMode::Initial).await
}

pub(crate) async fn start_router_in_mode(
    config: RouterConfig,
    mut driver_config: DriverConfig,
    mode: StartMode,
) -> anyhow::Result<RouterHandle> {
    config.validate()?;
    let mut limits = config.limits.to_connection_limits();
    apply_file_limit(&mut limits);
    if let Some(path) = &config.trusted_certificates_file {
        driver_config.trusted_certificates_pem = Some(read_file(path)?);
    }
    let started = Instant::now();
    let (connections, faults) = (Arc::new(ConnectionLimiter::new(limits)), Faults::default());
    let mut listener = Listener::bind(&config, connections.clone(), faults.clone())?;
    let range_listener = (config.range_endpoint.as_ref())
        .map(|endpoint| {
            RangeListener::bind(endpoint.listen_address, config.tls.clone(), connections.clone())
        })
        .transpose()?;
    let store = prepare_store(&config, mode, &mut listener, &faults).await?;
    let is_restore_unarchived = get_unarchived_path(&config.data_directory).exists().into();
    let address = config.listen_address;
    let stun_socket =
        bind_udp_socket(address).with_context(|| format!("cannot bind UDP {address}"))?;
    tracing::info!(id = config.id.0, %address, disk = ?store.initial_state, "starting the router");
    let fault_routes = create_fault_routes(&faults);
    let replica = listener.serve_until(fault_routes, Replica::start(config, store, faults)).await?;
    if let Some(shaper) = &driver_config.shaper {
        replica.rpc.shaper.get_or_init(|| shaper.clone());
    }
    let (core, monitor) = (OnceLock::new(), Monitor::default());
    let certificate_expiry_s = listener.get_certificate_expiry_s();
    let server = Arc::new(Server {
        replica,
        core,
        connections,
        monitor,
        last_title_scan: Arc::default(),
        started,
        certificate_expiry_s,
        is_restore_unarchived,
        unlogged_discards: Default::default(),
    });
    let mut tasks = JoinSet::new();
    let routes = create_routes(server.clone());
    tasks.spawn(async move { listener.serve_until(routes, std::future::pending()).await });
    tasks.spawn(server.clone().run(stun_socket));
    tasks.spawn(server.clone().serve_peers(driver_config, range_listener));
    Ok(RouterHandle { server, tasks })
}

impl RouterHandle {
    pub fn get_status(&self) -> RouterStatus {
        self.server.get_status()
    }

    /// Blocks the traffic of peers and of other routers without closing a socket, as a network
    /// partition does. The operator's API keeps working.
    pub fn set_blocked(&self, is_inbound_blocked: bool, is_outbound_blocked: bool) {
        let rpc = &self.server.replica.rpc;
        rpc.is_inbound_blocked.send_replace(is_inbound_blocked);
        rpc.is_outbound_blocked.send_replace(is_outbound_blocked);
        if let Some(core) = self.server.core.get() {
            core.set_blocked(is_inbound_blocked, is_outbound_blocked);
        }
    }

    /// Returns when the router fails, or with `Ok` when the operator has removed it.
    pub async fn wait(&mut self) -> anyhow::Result<()> {
        self.tasks.join_next().await.context("the router has stopped")??
    }

    /// Hands the leadership and the sessions to other routers, then stops.
    pub async fn drain(mut self) {
        let Server { replica, core, .. } = &*self.server;
        tracing::info!("draining");
        let drain_sessions = async {
            let Some(core) = core.get() else { return };
            core.call(|router, now| router.start_drain(now));
            loop {
                let network = core.call(|router, _| router.get_statistics().network);
                if network.session_count == 0 || network.live_routers.len() == 1 {
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        replica.stop_campaigning();
        let _ = tokio::join!(replica.transfer_leadership(), timeout(DRAIN_TIMEOUT, drain_sessions));
        self.tasks.shutdown().await;
        replica.shutdown().await;
    }
}

impl Server {
    async fn run(self: Arc<Self>, stun_socket: UdpSocket) -> anyhow::Result<()> {
        let replica = &self.replica;
        tokio::select! {
            Err(error) = replica.run_recovery() => Err(error),
            result = self.maintain_registration() => result,
            error = replica.wait_for_failure() => Err(error),
            error = replica.wait_for_successor() => Err(error),
            error = replica.wait_for_replacement() => Err(error),
            never = replica.run_comparisons() => match never {},
            () = replica.run_leader_maintenance() => Err(anyhow!("the leader's maintenance task stopped")),
            Err(error) = self.run_monitor() => Err(error),
            never = self.run_discard_logging() => match never {},
            never = self.run_title_scans() => match never {},
            Err(error) = self.scrub_catalog() => Err(error),
            Err(error) = self.react_to_faults() => Err(error),
            _ = serve_stun(stun_socket, || self.core.get().map(Handle::get_stun_delay).unwrap_or_default()) => Err(anyhow!("the STUN server stopped")),
        }
    }

    fn is_registered(&self) -> anyhow::Result<bool> {
        let record = self.replica.config.to_record()?;
        Ok(self.replica.store.catalog.list_routers().contains(&record))
    }

    /// Keeps this router's addresses in the catalog. Returns when the router has been removed.
    async fn maintain_registration(&self) -> anyhow::Result<()> {
        let replica = &self.replica;
        loop {
            // A router that was removed while it was down learns it only by asking.
            let is_current = replica.get_live_leader().is_some() && self.is_registered()?;
            if !is_current && replica.discover_leader().await? {
                let result = replica.register(replica.config.to_record()?).await;
                if let Err(Rejection::Invalid { reason }) = result {
                    bail!(reason);
                }
                if let Err(rejection @ Rejection::RouterRemoved { id }) = result
                    && !replica.is_needed_voter()
                {
                    let Some(core) = self.core.get().cloned() else {
                        bail!("{rejection}; to readmit it, run `blindcast routers add {}`", id.0);
                    };
                    // A router that was suspended has not applied its removal.
                    spawn_blocking(move || core.call(|router, now| router.handle_removal(now)))
                        .await?;
                    tracing::info!("the operator has removed this router");
                    sleep(REMOVAL_DELAY).await;
                    return Ok(());
                }
            }
            sleep(REGISTRATION_INTERVAL).await;
        }
    }

    /// Waits until the catalog is current, or is an original one and cannot be made current.
    async fn wait_for_catalog(&self) -> anyhow::Result<CatalogFreshness> {
        let replica = &self.replica;
        let started = Instant::now();
        loop {
            // Repair must not wait for a vote that may need the operator.
            let is_stale_allowed = replica.store.initial_state == DiskState::Original
                && started.elapsed() >= PHASE_TIMEOUT
                && replica.find_leader().is_none();
            if replica.is_admitted() || is_stale_allowed {
                let freshness = replica.assess_catalog().await?;
                // The core repairs while an archive is awaited, and tells peers of a conflict.
                let is_usable = is_stale_allowed
                    || (replica.awaits_archive() && replica.is_log_current())
                    || matches!(
                        freshness,
                        CatalogFreshness::Current | CatalogFreshness::RolledBack
                    );
                if is_usable && self.is_registered()? {
                    return Ok(freshness);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Tells the core of each change of `freshness`. Returns only after a failure.
    async fn track_freshness(
        &self,
        core: Handle<Router>,
        mut freshness: CatalogFreshness,
    ) -> anyhow::Result<()> {
        loop {
            sleep(ASSESSMENT_INTERVAL).await;
            let is_doubtful = self.replica.has_conflict() || self.replica.awaits_archive();
            if freshness == CatalogFreshness::Current && !is_doubtful {
                continue;
            }
            let previous = std::mem::replace(&mut freshness, self.replica.assess_catalog().await?);
            if freshness != previous {
                tracing::info!(?freshness, "the catalog's freshness changed");
                let core = core.clone();
                let notify_core =
                    move || core.call(|router, now| router.set_catalog_freshness(now, freshness));
                spawn_blocking(notify_core).await?;
            }
        }
    }

    /// Tells the core how its catalog follows the log. Returns only after a failure.
    async fn track_progress(&self, core: Handle<Router>) -> anyhow::Result<()> {
        let mut reported = None;
        loop {
            let progress = CatalogProgress {
                has_leader: self.replica.get_live_leader().is_some(),
                applied_index: self.replica.get_metrics().last_applied.map_or(0, |id| id.index),
            };
            if reported.replace(progress) != Some(progress) {
                let core = core.clone();
                let notify_core =
                    move || core.call(|router, _| router.set_catalog_progress(progress));
                spawn_blocking(notify_core).await?;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn serve_peers(
        self: Arc<Self>,
        driver_config: DriverConfig,
        range_listener: Option<RangeListener>,
    ) -> anyhow::Result<()> {
        let freshness = self.wait_for_catalog().await?;
        let thread = CoreThread::start(self.replica.clone(), driver_config, freshness).await?;
        let core = self.core.get_or_init(|| thread.get_handle().clone()).clone();
        let elapsed_ms = self.started.elapsed().as_millis() as u64;
        tracing::info!(elapsed_ms, ?freshness, "serving");
        // Dropping the set stops the listener.
        let mut tasks = JoinSet::new();
        if let Some(listener) = range_listener {
            tasks.spawn(listener.serve(core.clone(), None));
        }
        let progress = self.track_progress(core.clone());
        let (sleeps, freshness) =
            (track_sleep(core.clone()), self.track_freshness(core, freshness));
        tokio::try_join!(freshness, progress, sleeps, thread.answer_events()).map(drop)
    }
}
