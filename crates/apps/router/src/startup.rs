//! Opens the data directory and completes a restore, while the port says what the router awaits.

use std::{fs, sync::Arc, time::Duration};

use anyhow::ensure;
use rustix::io::Errno;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    RouterConfig,
    archive::replay::Replay,
    faults::{FaultKind, Faults},
    http::{Listener, create_fault_routes, create_replay_routes},
    raft::rpc::Rpc,
    restore::PendingRestore,
    store::{Store, successor::check_successor},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StartMode {
    /// A data directory that does not open is an error, unless its disk is full.
    Initial,
    /// The router has run on this directory until its storage failed, and waits for it to return.
    Reopening,
}

pub(crate) async fn prepare_store(
    config: &RouterConfig,
    mode: StartMode,
    listener: &mut Listener,
    faults: &Faults,
) -> anyhow::Result<Store> {
    let open = async {
        match mode {
            StartMode::Initial => {
                let open_unless_full = async || match open_store(config.clone(), mode).await {
                    Err(error) if is_disk_full(&error) => Err(error),
                    result => Ok(result),
                };
                retry_step(faults, open_unless_full).await
            }
            StartMode::Reopening => {
                Ok(retry_step(faults, || open_store(config.clone(), mode)).await)
            }
        }
    };
    let store = listener.serve_until(create_fault_routes(faults), open).await?;
    check_successor(&config.data_directory)?;
    let Some(restore) = PendingRestore::read(&config.data_directory)? else {
        return Ok(store);
    };
    let (rpc, mut hidden_rpc) =
        (Rpc::new(config, store.catalog.clone())?, Rpc::new(config, store.catalog.clone())?);
    hidden_rpc.is_history_hidden = true;
    let replay = Arc::new(Replay::new(config.clone(), restore, store)?);
    let routes = create_replay_routes(replay.clone(), &config.cluster_secret);
    // Routers that kept their directories exit, before they confirm commands that would be lost.
    // An adopted catalog is later than the cluster that supplied it, so that is looked for first.
    let announce_history = async {
        // They hold the catalog open until this future is dropped.
        let (rpc, hidden_rpc) = (rpc, hidden_rpc);
        loop {
            let probes = hidden_rpc.probe_all_routers(&config.router_urls).await;
            let latest = probes.values().filter_map(|probe| Some(probe.history?.created)).max();
            if replay.check_history_order(latest).is_ok() {
                rpc.probe_urls(probes.into_keys()).await;
            }
            sleep(RETRY_INTERVAL).await;
        }
    };
    let finish = async {
        tokio::select! {
            () = retry_step(faults, || std::future::ready(replay.finish())) => {}
            never = announce_history => never,
        }
    };
    listener.serve_until(routes.merge(create_fault_routes(faults)), finish).await;
    // Opened anew, because an adopted catalog changes the state of the disk.
    let open = open_store(config.clone(), mode);
    listener.serve_until(create_fault_routes(faults), open).await
}

async fn open_store(config: RouterConfig, mode: StartMode) -> anyhow::Result<Store> {
    let open = move || {
        let directory = &config.data_directory;
        ensure!(
            mode == StartMode::Initial
                || fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()),
            "data directory {} is unreadable or unmounted",
            directory.display()
        );
        Store::open_or_quarantine(&config)?.with_bootstrap_proof()
    };
    spawn_blocking(open).await?
}

/// redb's errors do not expose their cause, so the text is compared.
fn is_disk_full(error: &anyhow::Error) -> bool {
    let message = format!("{error:#}");
    [Errno::NOSPC, Errno::DQUOT, Errno::FBIG].iter().any(|code| message.contains(&code.to_string()))
}

/// Repeats `step` until it succeeds, and reports its errors in `faults` until then.
async fn retry_step<T, F: Future<Output = anyhow::Result<T>>>(
    faults: &Faults,
    step: impl Fn() -> F,
) -> T {
    loop {
        match step().await {
            Ok(output) => {
                faults.clear(FaultKind::Startup);
                return output;
            }
            Err(error) => faults.record(FaultKind::Startup, format!("{error:#}")),
        }
        sleep(RETRY_INTERVAL).await;
    }
}
