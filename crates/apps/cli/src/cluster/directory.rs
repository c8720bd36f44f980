//! The files of a local cluster, which outlive its processes.

use std::{
    fs::{self, File, TryLockError},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    os::unix::fs::DirBuilderExt,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use blindcast_client::{ClientConfig, generate_root_secret};
use blindcast_process::{
    files::{read_json, write_file, write_json, write_toml},
    ports::find_free_ports,
};
use blindcast_protocol::RouterId;
use blindcast_router::{OperatorConfig, RangeEndpointConfig, RouterConfig, Secret, bootstrap};
use serde::{Deserialize, Serialize};

use super::ClusterArguments;

const STATE_VERSION: u32 = 1;
const DEFAULT_ROUTER_COUNT: usize = 3;
const DEFAULT_TAB_COUNT: usize = 12;
const DEFAULT_TAB_QUOTA_MIB: u32 = 5120;

/// What a later run on the same directory reuses.
#[derive(Serialize, Deserialize)]
pub(super) struct ClusterState {
    version: u32,
    cluster_secret: Secret,
    pub(super) operator_secret: Secret,
    pub(super) storefront_port: u16,
    /// A browser keeps a member's key by origin, so the port must not change. 0 until it is chosen.
    #[serde(default)]
    pub(super) studio_port: u16,
    router_ip: IpAddr,
    pub(super) router_ports: Vec<u16>,
    /// One for the range endpoint of each router.
    #[serde(default)]
    range_ports: Vec<u16>,
    #[serde(default)]
    pub(super) edge_ports: Vec<u16>,
    pub(super) tab_count: usize,
    pub(super) tab_quota_mib: u32,
    /// The archive node's `--store`.
    pub(super) archive: Option<String>,
}

pub(super) struct ClusterDirectory {
    pub(super) path: PathBuf,
    pub(super) state: ClusterState,
    _lock: File,
}

impl ClusterDirectory {
    /// Locks the directory, creates the cluster if it is new, and writes every configuration file.
    pub(super) fn open(
        arguments: &ClusterArguments,
        web_directory: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let path = path::absolute(&arguments.data_dir)?;
        let lock = lock_directory(&path)
            .with_context(|| format!("cannot use --data-dir {}", path.display()))?;
        let state_path = path.join("state.json");
        let is_new = !state_path.exists();
        let state = if is_new { ClusterState::create()? } else { read_json(&state_path)? };
        let mut directory = Self { path, state, _lock: lock };
        directory.remove_description();
        directory.apply_arguments(arguments)?;
        for name in ["logs", "routers", "tabs"] {
            fs::create_dir_all(directory.path.join(name))?;
        }
        if is_new {
            let operator = directory.state.operator_secret.to_signing_key().get_public_key();
            bootstrap(&directory.create_router_config(0, web_directory), operator)?;
        }
        write_json(&state_path, &directory.state)?;
        directory.write_node_configs(web_directory)?;
        Ok(directory)
    }

    fn apply_arguments(&mut self, arguments: &ClusterArguments) -> anyhow::Result<()> {
        let state = &mut self.state;
        ensure!(
            state.version == STATE_VERSION,
            "state.json has version {}: expected {STATE_VERSION}",
            state.version
        );
        let known_count = state.router_ports.len();
        let default_count = if known_count == 0 { DEFAULT_ROUTER_COUNT } else { known_count };
        let router_count = arguments.routers.map_or(default_count, usize::from);
        ensure!(
            router_count >= known_count,
            "--routers is {router_count}, but the cluster in {} has {known_count} routers and needs them for its quorum",
            self.path.display()
        );
        let edge_count = arguments.edges.map_or(state.edge_ports.len(), usize::from);
        state.edge_ports.truncate(edge_count);
        let mut ports = find_free_ports(2 * router_count + edge_count + 2)?;
        ports.retain(|port| {
            ![state.storefront_port, state.studio_port].contains(port)
                && ![&state.router_ports, &state.range_ports, &state.edge_ports]
                    .iter()
                    .any(|ports| ports.contains(port))
        });
        if state.studio_port == 0 {
            state.studio_port = ports.remove(0);
        }
        for (assigned, count) in [
            (&mut state.router_ports, router_count),
            (&mut state.range_ports, router_count),
            (&mut state.edge_ports, edge_count),
        ] {
            assigned.extend(ports.drain(..count - assigned.len()));
        }
        state.router_ip = arguments.listen_ip.unwrap_or(state.router_ip);
        ensure!(
            !state.router_ip.is_unspecified(),
            "--listen-ip is {}: expected an address that peers can reach",
            state.router_ip
        );
        state.tab_count = arguments.tabs.map_or(state.tab_count, usize::from);
        state.tab_quota_mib = arguments.tab_quota_mib.unwrap_or(state.tab_quota_mib);
        if let Some(location) = &arguments.archive {
            state.archive = Some(match location {
                Some(url) if url.contains("://") => url.clone(),
                Some(path) => path::absolute(path)?.display().to_string(),
                None => self.path.join("archive").display().to_string(),
            });
        }
        Ok(())
    }

    fn write_node_configs(&self, web_directory: Option<&Path>) -> anyhow::Result<()> {
        for router in 0..self.state.router_ports.len() {
            let config = self.create_router_config(router, web_directory);
            write_toml(&self.get_router_config_path(router), &config)?;
        }
        write_toml(&self.path.join("operator.toml"), &self.create_operator_config())?;
        let token =
            blindcast_router_core::derive_archive_token(self.state.cluster_secret.as_bytes());
        write_file(&self.get_archive_token_path(), hex::encode(token).as_bytes())
    }

    fn create_router_config(&self, router: usize, web_directory: Option<&Path>) -> RouterConfig {
        RouterConfig {
            router_urls: self.list_router_urls(),
            web_directory: web_directory.map(Path::to_owned),
            storefront_url: Some(self.get_storefront_url()),
            range_endpoint: Some(RangeEndpointConfig {
                listen_address: (self.state.router_ip, self.state.range_ports[router]).into(),
                public_url: None,
            }),
            ..RouterConfig::new(
                RouterId(router as u16),
                self.get_router_directory(router),
                self.state.get_router_address(router),
                self.state.cluster_secret.clone(),
            )
        }
    }

    pub(super) fn create_operator_config(&self) -> OperatorConfig {
        OperatorConfig {
            router_urls: self.list_router_urls(),
            operator_secret: self.state.operator_secret.clone(),
            trusted_certificates_file: None,
        }
    }

    /// Returns the demo owner's configuration. An existing root secret is never replaced.
    pub(super) fn create_client_config(&self) -> anyhow::Result<ClientConfig> {
        let path = self.get_client_config_path();
        let mut config =
            if path.exists() { ClientConfig::load(Some(&path))? } else { ClientConfig::default() };
        config.router_urls = self.list_router_urls();
        config.storefront_url = Some(self.get_storefront_url());
        if !config.has_owner() {
            config.root_secret = Some(generate_root_secret());
        }
        Ok(config)
    }

    pub(super) fn list_router_urls(&self) -> Vec<String> {
        (0..self.state.router_ports.len())
            .map(|router| format!("ws://{}", self.state.get_router_address(router)))
            .collect()
    }

    /// Cookies ignore ports, so the storefront has another host name than the routers.
    pub(super) fn get_storefront_url(&self) -> String {
        format!("http://localhost:{}/", self.state.storefront_port)
    }

    pub(super) fn get_router_directory(&self, router: usize) -> PathBuf {
        self.path.join("routers").join(router.to_string())
    }

    /// Outside the router's data directory, so that the router restarts after that is wiped.
    pub(super) fn get_router_config_path(&self, router: usize) -> PathBuf {
        self.get_router_directory(router).with_extension("toml")
    }

    pub(super) fn get_archive_token_path(&self) -> PathBuf {
        self.path.join("archive.token")
    }

    pub(super) fn get_client_config_path(&self) -> PathBuf {
        self.path.join("client.toml")
    }

    pub(super) fn get_description_path(&self) -> PathBuf {
        self.path.join("cluster.json")
    }

    /// The description's existence means that the cluster is ready.
    pub(super) fn remove_description(&self) {
        let _ = fs::remove_file(self.get_description_path());
    }
}

impl ClusterState {
    pub(super) fn get_edge_address(&self, edge: usize) -> SocketAddr {
        SocketAddr::new(self.router_ip, self.edge_ports[edge])
    }

    pub(super) fn get_router_address(&self, router: usize) -> SocketAddr {
        (self.router_ip, self.router_ports[router]).into()
    }

    fn create() -> anyhow::Result<Self> {
        Ok(Self {
            version: STATE_VERSION,
            cluster_secret: Secret::generate(),
            operator_secret: Secret::generate(),
            storefront_port: find_free_ports(1)?[0],
            studio_port: 0,
            router_ip: Ipv4Addr::LOCALHOST.into(),
            router_ports: Vec::new(),
            range_ports: Vec::new(),
            edge_ports: Vec::new(),
            tab_count: DEFAULT_TAB_COUNT,
            tab_quota_mib: DEFAULT_TAB_QUOTA_MIB,
            archive: None,
        })
    }
}

fn lock_directory(path: &Path) -> anyhow::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let lock = File::create(path.join("cluster.lock"))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => bail!("another cluster is running in it"),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}
