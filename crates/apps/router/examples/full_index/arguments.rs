//! The command line, and one machine's share of the routers, tabs and viewers.

use std::{
    fs,
    net::SocketAddr,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use blindcast_process::ports::find_free_ports;
use blindcast_protocol::RouterId;
use blindcast_router::{RangeEndpointConfig, RouterConfig, Secret, TlsConfig};

use crate::{
    burst::{Burst, BurstTiming, Delivery},
    catalog::DATA_PACK_COUNT,
};

#[derive(clap::Parser)]
pub(crate) struct Arguments {
    /// Directory for the routers' temporary data: 8 GB each at the default size
    #[arg(long)]
    pub(crate) directory: PathBuf,
    #[arg(long, default_value = "target/release/blindcast")]
    pub(crate) binary: PathBuf,
    #[arg(long, default_value_t = 16_150)]
    pub(crate) title_count: u32,
    /// Segments per track, a multiple of 240; with 240 a catalog has as many packs in 1.5 GB
    #[arg(long, default_value_t = 3600)]
    pub(crate) segment_count: u32,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    pub(crate) router_count: u16,
    /// Tabs that hold the packs, depart and obey repair orders without moving bytes
    #[arg(long, default_value_t = 0)]
    pub(crate) tab_count: usize,
    /// Archive nodes that hold every pack, on the last machine
    #[arg(long, default_value_t = 0, requires = "tab_count")]
    pub(crate) archive_count: u8,
    /// Kills the last archive node this long into the last burst, and starts it again at once
    #[arg(long, requires_all = ["bursts", "archive_count"])]
    pub(crate) restart_archive_at_s: Option<u64>,
    /// Viewers of a premiere that follows the first churn factor's period
    #[arg(long, default_value_t = 0)]
    pub(crate) viewer_count: usize,
    /// Bursts of new viewers that replace the first churn factor's period and all that follows it,
    /// each as VIEWERS_PER_S:PLAYBACK_REQUESTS[:range|:push|:relay]
    #[arg(long, value_delimiter = ',', requires = "tab_count")]
    pub(crate) bursts: Vec<Burst>,
    #[command(flatten)]
    pub(crate) burst_timing: BurstTiming,
    /// Stops the last router's process this long into the last burst, and leaves its sockets open
    #[arg(long, requires = "bursts", conflicts_with = "cost_table")]
    pub(crate) pause_router_at_s: Option<u64>,
    /// The rate to which each router paces its egress
    #[arg(long, default_value_t = 1000.0)]
    uplink_mbit_s: f64,
    /// Runs the routers in this program, and writes their CPU costs during the bursts to this file
    #[arg(long, requires = "bursts", conflicts_with = "machines")]
    pub(crate) cost_table: Option<PathBuf>,
    /// Serves all connections over TLS, with a generated certificate
    #[arg(long, conflicts_with = "machines")]
    tls: bool,
    /// The same with this directory's certificate.pem, which names the routers' machines, and key.pem
    #[arg(long, conflicts_with = "tls")]
    tls_directory: Option<PathBuf>,
    /// Multiples of the departure rate of tabs that live 40 minutes, measured in this order
    #[arg(long, value_delimiter = ',', default_value = "1")]
    pub(crate) churn_factors: Vec<f64>,
    /// Measured period of each churn factor
    #[arg(long, default_value_t = 30)]
    pub(crate) duration_s: u64,
    /// Hosts of a private network that each run this command. The others run tabs and viewers
    #[arg(long, value_delimiter = ',', requires_all = ["machine_index", "router_machines", "secret"])]
    machines: Vec<String>,
    #[arg(long, default_value_t = 0)]
    machine_index: usize,
    /// How many of the first machines run routers
    #[arg(long, default_value_t = 1)]
    router_machines: usize,
    /// On several machines, router N listens on this port plus 2N, and its range endpoint on the next
    #[arg(long, default_value_t = 7000)]
    first_port: u16,
    /// 64 hexadecimal digits, the same on every machine
    #[arg(long)]
    secret: Option<Secret>,
}

impl Arguments {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let is_valid = self.segment_count > 0 && self.segment_count.is_multiple_of(DATA_PACK_COUNT);
        ensure!(is_valid, "--segment-count must be a multiple of {DATA_PACK_COUNT}");
        ensure!(
            self.churn_factors.iter().all(|factor| *factor > 0.0),
            "--churn-factors must be over 0"
        );
        let machine_count = self.machines.len();
        ensure!(
            machine_count == 0
                || ((1..machine_count).contains(&self.router_machines)
                    && self.machine_index < machine_count),
            "--router-machines and --machine-index must be below the {machine_count} machines"
        );
        Ok(())
    }

    pub(crate) fn get_secret(&self) -> Secret {
        self.secret.clone().unwrap_or_else(Secret::generate)
    }

    pub(crate) fn is_own_router(&self, router: usize) -> bool {
        router % self.router_machines == self.machine_index
    }

    pub(crate) fn get_own_archive_count(&self) -> u8 {
        self.archive_count * u8::from(self.machine_index + 1 >= self.machines.len())
    }

    /// Returns this machine's part of `count` tabs or viewers.
    pub(crate) fn get_own_peers(&self, count: usize) -> Range<usize> {
        let machine_count = self.machines.len().saturating_sub(self.router_machines);
        match self.machine_index.checked_sub(self.router_machines) {
            _ if machine_count == 0 => 0..count,
            Some(index) => count * index / machine_count..count * (index + 1) / machine_count,
            None => 0..0,
        }
    }

    pub(crate) fn create_router_configs(
        &self,
        directory: &Path,
        secret: &Secret,
    ) -> anyhow::Result<Vec<RouterConfig>> {
        let (mut configs, mut urls) = (Vec::new(), Vec::new());
        let tls = match &self.tls_directory {
            Some(directory) => Some(create_tls_config(&std::path::absolute(directory)?)),
            None => self.tls.then(|| create_certificate(directory)).transpose()?,
        };
        let scheme = if tls.is_some() { "wss" } else { "ws" };
        let has_range_endpoints = self.bursts.iter().any(|burst| burst.delivery == Delivery::Range);
        let free_ports = find_free_ports(2 * usize::from(self.router_count))?;
        for id in 0..self.router_count {
            let host = self.machines.get(usize::from(id) % self.router_machines);
            let [address, range_address] = [2 * id, 2 * id + 1].map(|offset| match host {
                Some(_) => SocketAddr::from(([0, 0, 0, 0], self.first_port + offset)),
                None => SocketAddr::from(([127, 0, 0, 1], free_ports[usize::from(offset)])),
            });
            let mut config = RouterConfig::new(
                RouterId(id),
                directory.join(id.to_string()),
                address,
                secret.clone(),
            );
            config.public_url = host.map(|host| format!("{scheme}://{host}:{}", address.port()));
            config.range_endpoint = has_range_endpoints
                .then_some(RangeEndpointConfig { listen_address: range_address, public_url: None });
            config.trusted_certificates_file = tls.as_ref().map(|tls| tls.certificate_file.clone());
            config.tls.clone_from(&tls);
            urls.push(config.to_record()?.url);
            config.router_urls.clone_from(&urls);
            config.uplink_mbit_s = Some(self.uplink_mbit_s);
            config.limits.has_address_limits = false;
            configs.push(config);
        }
        Ok(configs)
    }
}

fn create_tls_config(directory: &Path) -> TlsConfig {
    TlsConfig {
        certificate_file: directory.join("certificate.pem"),
        private_key_file: directory.join("key.pem"),
    }
}

fn create_certificate(directory: &Path) -> anyhow::Result<TlsConfig> {
    // The curve of Let's Encrypt's usual clients. That of rcgen's default is several times slower.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = rcgen::CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&key)?;
    let config = create_tls_config(directory);
    fs::write(&config.certificate_file, certificate.pem())?;
    fs::write(&config.private_key_file, key.serialize_pem())?;
    Ok(config)
}
