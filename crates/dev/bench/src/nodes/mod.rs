//! The processes of a benchmark. Each runs product code, and adds a shaped link and a record.

mod clients;
mod router;
mod store;
mod tab;

use std::{fmt, path::PathBuf};

use blindcast_native::{DriverConfig, LinkShape, Tap};
use blindcast_process::files::read_json;
use blindcast_testkit::{
    plan::TabPlan,
    scenario::{LinkClass, convert_mbit_s_to_bytes_per_s},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::router::{
    HEAL_SIGNAL, create_router_config, derive_operator_secret, list_partition_signals,
};
use crate::{
    history::HistoryWriter,
    run_directory::{RunConfig, RunDirectory},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ProcessName {
    Router(usize),
    Tab(usize),
    Archive(usize),
    /// Hosts several viewers.
    Viewers(usize),
    /// Uploads during the measured period.
    Device(usize),
    /// Uploads one title of the catalog.
    Uploader(usize),
    /// Reads one saved revision at the end.
    Verifier(usize),
    Announcer(usize),
}

impl ProcessName {
    fn to_parts(self) -> (&'static str, usize) {
        match self {
            Self::Router(index) => ("router", index),
            Self::Tab(index) => ("tab", index),
            Self::Archive(index) => ("archive", index),
            Self::Viewers(index) => ("viewers", index),
            Self::Device(index) => ("device", index),
            Self::Uploader(index) => ("uploader", index),
            Self::Verifier(index) => ("verifier", index),
            Self::Announcer(index) => ("announcer", index),
        }
    }

    pub(crate) fn get_kind(self) -> &'static str {
        self.to_parts().0
    }
}

impl fmt::Display for ProcessName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, index) = self.to_parts();
        write!(formatter, "{kind}-{index}")
    }
}

/// A process's share of the plan.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Role {
    Router { router: usize },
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
            Self::Tab { tab, .. } => ProcessName::Tab(tab),
            Self::Archive { archive } => ProcessName::Archive(archive),
            Self::Viewers { host, .. } => ProcessName::Viewers(host),
            Self::Device { device } => ProcessName::Device(device),
            Self::Uploader { title } => ProcessName::Uploader(title),
            Self::Verifier { index, .. } => ProcessName::Verifier(index),
            Self::Announcer { title } => ProcessName::Announcer(title),
        }
    }

    pub(crate) fn get_udp_port_count(&self) -> usize {
        match self {
            Self::Router { .. } => 0,
            Self::Viewers { viewers, .. } => viewers.len(),
            _ => 1,
        }
    }
}

#[derive(clap::Args)]
pub struct ProcessArguments {
    directory: PathBuf,
    /// A `Role` in JSON
    role: String,
    /// The first of the process's consecutive UDP ports [default: any free ports]
    udp_port: Option<u16>,
}

struct ProcessContext {
    name: ProcessName,
    directory: RunDirectory,
    config: RunConfig,
    history: HistoryWriter,
    first_udp_port: Option<u16>,
}

impl ProcessContext {
    /// Returns what searches the received messages of a router or tab, if the run asks for it.
    fn create_tap(&self) -> Option<Tap> {
        self.config.is_scanning_secrets.then(|| {
            crate::secrets::create_tap(&self.config.scenario, self.history.clone(), self.name)
        })
    }

    /// Configures the driver of the process's peer numbered `peer`. Without `link` it is unshaped.
    fn create_driver_config(
        &self,
        peer: usize,
        link: Option<&LinkClass>,
        seed: &[u8; 32],
    ) -> DriverConfig {
        let shape = link.map(|link| LinkShape {
            uplink_bit_s: to_bit_s(link.uplink_mbit_s),
            downlink_bit_s: to_bit_s(link.downlink_mbit_s),
            rtt: std::time::Duration::from_secs_f64(link.rtt_ms / 1e3),
            loss_ratio: link.loss_ratio,
            seed: u64::from_le_bytes(*seed.last_chunk().expect("a seed is longer than 8 bytes")),
        });
        DriverConfig {
            shape,
            is_udp_blocked: link.is_some_and(|link| link.relay_only),
            udp_port: self.first_udp_port.map_or(0, |port| port + peer as u16),
            ..DriverConfig::default()
        }
    }
}

fn to_bit_s(mbit_s: f64) -> u64 {
    8 * convert_mbit_s_to_bytes_per_s(mbit_s) as u64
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
    let context =
        ProcessContext { name, directory, config, history, first_udp_port: arguments.udp_port };
    let runtime = match role {
        Role::Router { .. } => blindcast_router::create_runtime()?,
        _ => blindcast_holder::create_runtime()?,
    };
    runtime.block_on(async {
        match role {
            Role::Router { router } => router::run_router(&context, router).await,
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
