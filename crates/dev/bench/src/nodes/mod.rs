//! The processes of a benchmark. Each runs product code, and adds a shaped link and a record.

mod clients;
mod edge;
mod router;
mod store;
mod tab;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use blindcast_native::{DriverConfig, Tap};
use blindcast_process::files::read_json;
use blindcast_testkit::{
    network::{AccessLink, Internet, PeerKind},
    plan::TabPlan,
    shaping::{RemoteHosts, Shaper},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::router::{
    HEAL_SIGNAL, create_router_config, derive_operator_secret, list_partition_signals,
};
use crate::{
    history::HistoryWriter,
    host_table::HostTable,
    process_name::ProcessName,
    run_directory::{RunConfig, RunDirectory},
};

/// A process's share of the plan.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Role {
    Router { router: usize },
    Edge { edge: usize },
    Tab { tab: usize, plan: TabPlan },
    Archive { archive: usize },
    Viewers { host: usize, viewers: Vec<usize> },
    Device { device: usize },
    Uploader { title: usize },
    Verifier { index: usize, saver: ProcessName },
    Announcer { title: usize },
}

impl Role {
    pub(crate) fn get_name(&self) -> ProcessName {
        match *self {
            Self::Router { router } => ProcessName::Router(router),
            Self::Edge { edge } => ProcessName::Edge(edge),
            Self::Tab { tab, .. } => ProcessName::Tab(tab),
            Self::Archive { archive } => ProcessName::Archive(archive),
            Self::Viewers { host, .. } => ProcessName::Viewers(host),
            Self::Device { device } => ProcessName::Device(device),
            Self::Uploader { title } => ProcessName::Uploader(title),
            Self::Verifier { index, .. } => ProcessName::Verifier(index),
            Self::Announcer { title } => ProcessName::Announcer(title),
        }
    }
}

#[derive(clap::Args)]
pub struct ProcessArguments {
    directory: PathBuf,
    /// A `Role` in JSON
    role: String,
    /// The UDP address of each of the process's peers
    udp_addresses: Vec<SocketAddr>,
}

struct ProcessContext {
    name: ProcessName,
    directory: RunDirectory,
    config: RunConfig,
    history: HistoryWriter,
    udp_addresses: Vec<SocketAddr>,
    remote_hosts: Arc<RemoteHosts>,
}

impl ProcessContext {
    /// Returns what searches the received messages of a router or tab, if the run asks for it.
    fn create_tap(&self) -> Option<Tap> {
        self.config.is_scanning_secrets.then(|| {
            crate::secrets::create_tap(&self.config.scenario, self.history.clone(), self.name)
        })
    }

    /// Without `link`, the peer is one of the harness's own clients, which have no delay or limit.
    fn create_shaper(&self, link: Option<AccessLink>) -> Arc<Shaper> {
        let link = link
            .unwrap_or(AccessLink { has_native_sctp: true, ..AccessLink::new(f64::INFINITY, 0.0) });
        Arc::new(Shaper::new(link, self.remote_hosts.clone()))
    }

    fn create_peer_shaper(&self, kind: PeerKind, index: usize, link: usize) -> Arc<Shaper> {
        self.create_shaper(Some(AccessLink::for_peer(&self.config.scenario, kind, index, link)))
    }

    /// Configures the driver of the process's peer numbered `peer`.
    fn create_driver_config(&self, peer: usize, shaper: Arc<Shaper>) -> DriverConfig {
        let address = self.udp_addresses[peer];
        DriverConfig {
            shaper: Some(shaper),
            udp_ip: Some(address.ip()).filter(|ip| ip.is_loopback()),
            udp_port: address.port(),
            ..DriverConfig::default()
        }
    }
}

pub(crate) fn run_process(arguments: ProcessArguments) -> anyhow::Result<()> {
    // A panic in one task must end the process, so that the coordinator reports it.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        report_panic(info);
        std::process::exit(101);
    }));
    let role: Role = serde_json::from_str(&arguments.role)?;
    let directory = RunDirectory(arguments.directory);
    let config: RunConfig = read_json(&directory.get_config_path())?;
    let history = HistoryWriter::open(&config.history_path)?;
    let name = role.get_name();
    let table = HostTable::open(&directory.get_host_table_path())?;
    let remote_hosts = Arc::new(RemoteHosts {
        internet: Internet::new(&config.scenario),
        routers: config.list_servers(),
        find_host: Box::new(move |address| table.find_link(address)),
        has_local_routers: config.listen_ip.is_loopback(),
    });
    let udp_addresses = arguments.udp_addresses;
    let context = ProcessContext { name, directory, config, history, udp_addresses, remote_hosts };
    let runtime = match role {
        Role::Router { .. } => blindcast_router::create_runtime()?,
        Role::Edge { .. } => blindcast_edge::create_runtime()?,
        _ => blindcast_holder::create_runtime()?,
    };
    runtime.block_on(async {
        match role {
            Role::Router { router } => router::run_router(&context, router).await,
            Role::Edge { edge } => edge::run_edge(&context, edge).await,
            Role::Tab { tab, plan } => tab::run_tab(&context, tab, plan).await,
            Role::Archive { archive } => tab::run_archive(&context, archive).await,
            Role::Viewers { viewers, .. } => clients::run_viewers(&context, &viewers).await,
            Role::Device { device } => clients::run_device(&context, device).await,
            Role::Uploader { title } => clients::run_uploader(&context, title).await,
            Role::Verifier { saver, .. } => clients::run_verifier(&context, saver).await,
            Role::Announcer { title } => clients::run_announcer(&context, title).await,
        }
    })
}
