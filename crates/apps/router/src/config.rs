//! The router's configuration file. `packaging/router.toml` documents every key.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_catalog::RouterRecord;
use blindcast_https::{ConnectionLimits, TlsConfig};
use blindcast_process::http::to_http_url;
use blindcast_protocol::RouterId;
use blindcast_router_core::ReplicationMode;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Secret;

/// At a third of this rate, one paced frame delays a heartbeat for longer than the timeout of a router.
const MIN_UPLINK_MBIT_S: f64 = 1.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterConfig {
    pub id: RouterId,
    pub data_directory: PathBuf,
    /// TCP for WebSockets, replication and HTTP; UDP for STUN.
    pub listen_address: SocketAddr,
    pub cluster_secret: Secret,
    /// The `ws://` or `wss://` URL of this router. Defaults to `listen_address`.
    pub public_url: Option<String>,
    /// Routers to contact while the local catalog is empty or its addresses are outdated.
    #[serde(default)]
    pub router_urls: Vec<String>,
    /// The rate to which the router paces its egress.
    pub uplink_mbit_s: Option<f64>,
    /// The directory that contains the built `volunteer` and `dashboard` pages.
    pub web_directory: Option<PathBuf>,
    /// The storefront that the volunteer page links, and whose health and titles the dashboard shows.
    pub storefront_url: Option<String>,
    /// PEM file of certificate authorities that are trusted in addition to the system's.
    pub trusted_certificates_file: Option<PathBuf>,
    #[serde(default)]
    pub replication: ReplicationMode,
    /// See `RouterConfig::relies_on_returns`.
    #[serde(default)]
    pub relies_on_returns: bool,
    /// Refuses uploads while no archive node is enrolled. The default is true with TLS, and
    /// with `router --require-archive`.
    pub requires_archive: Option<bool>,
    pub tls: Option<TlsConfig>,
    /// Serves hot ciphertext over HTTPS, from the worker threads.
    pub range_endpoint: Option<RangeEndpointConfig>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub raft: RaftConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RangeEndpointConfig {
    /// TCP. It uses the router's `tls`.
    pub listen_address: SocketAddr,
    /// Defaults to the host of `public_url` with the port of `listen_address`.
    pub public_url: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_connection_count: usize,
    /// Whether the clients of one IPv4 address or IPv6 /64 network share limits on connections,
    /// requests and relayed bytes. 127.0.0.1 and ::1 are exempt.
    pub has_address_limits: bool,
    pub max_connection_count_per_address: usize,
    /// New connections and HTTP requests of one address, together. A session costs two.
    pub requests_per_s_per_address: u32,
    /// Such requests at once.
    pub request_burst_per_address: u32,
    /// Memory for decoded revisions.
    pub revision_cache_mib: u64,
    /// Memory for relayed ciphertext, from which seeks to popular scenes are answered.
    pub scene_cache_mib: usize,
    /// See `RouterConfig::relay_share`.
    pub relay_share: f64,
}

impl Limits {
    pub(crate) fn to_connection_limits(&self) -> ConnectionLimits {
        ConnectionLimits {
            max_connection_count: self.max_connection_count,
            has_address_limits: self.has_address_limits,
            max_connection_count_per_address: self.max_connection_count_per_address,
            requests_per_s_per_address: self.requests_per_s_per_address,
            request_burst_per_address: self.request_burst_per_address,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        let limits = ConnectionLimits::default();
        Self {
            max_connection_count: limits.max_connection_count,
            has_address_limits: limits.has_address_limits,
            max_connection_count_per_address: limits.max_connection_count_per_address,
            requests_per_s_per_address: limits.requests_per_s_per_address,
            request_burst_per_address: limits.request_burst_per_address,
            revision_cache_mib: 256,
            scene_cache_mib: 256,
            relay_share: blindcast_router_core::DEFAULT_RELAY_SHARE,
        }
    }
}

/// All routers of a cluster should have the same values.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RaftConfig {
    pub heartbeat_interval_ms: u32,
    /// A follower campaigns after the maximum, which is the leader's lease, plus a random time
    /// between the minimum and the maximum.
    pub min_election_timeout_ms: u32,
    pub max_election_timeout_ms: u32,
    /// Applied entries that the log keeps, so that a router which was down needs no snapshot.
    pub retained_entry_count: u32,
    /// Silence after which a learner replaces a voter. It should exceed a reboot.
    pub voter_replacement_timeout_s: u32,
}

impl Default for RaftConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval_ms: 150,
            min_election_timeout_ms: 450,
            max_election_timeout_ms: 750,
            retained_entry_count: 10_000,
            voter_replacement_timeout_s: 120,
        }
    }
}

impl RouterConfig {
    pub fn new(
        id: RouterId,
        data_directory: PathBuf,
        listen_address: SocketAddr,
        cluster_secret: Secret,
    ) -> Self {
        Self {
            id,
            data_directory,
            listen_address,
            cluster_secret,
            public_url: None,
            router_urls: Vec::new(),
            uplink_mbit_s: None,
            web_directory: None,
            storefront_url: None,
            trusted_certificates_file: None,
            replication: ReplicationMode::default(),
            relies_on_returns: false,
            requires_archive: None,
            tls: None,
            range_endpoint: None,
            limits: Limits::default(),
            raft: RaftConfig::default(),
        }
    }

    /// Reads and validates a file. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self = load_toml(path)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let tls_files = config.tls.iter_mut().flat_map(|tls| {
            [
                ("tls.certificate_file", Some(&mut tls.certificate_file)),
                ("tls.private_key_file", Some(&mut tls.private_key_file)),
            ]
        });
        for (key, value) in tls_files.chain([
            ("data_directory", Some(&mut config.data_directory)),
            ("web_directory", config.web_directory.as_mut()),
            ("trusted_certificates_file", config.trusted_certificates_file.as_mut()),
        ]) {
            let Some(value) = value else { continue };
            // An empty path would name the directory of this file, which has the cluster's secret.
            ensure!(
                !value.as_os_str().is_empty(),
                "invalid configuration {}: {key} is empty; expected a path",
                path.display()
            );
            *value = directory.join(&value);
        }
        config.validate().with_context(|| format!("invalid configuration {}", path.display()))?;
        Ok(config)
    }

    /// Browsers need TLS everywhere but on their own machine, so only a trial cluster runs without it.
    pub(crate) fn is_archive_required(&self) -> bool {
        let has_tls_url = self.public_url.as_ref().is_some_and(|url| url.starts_with("wss://"));
        self.requires_archive.unwrap_or(self.tls.is_some() || has_tls_url)
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        if let Some(rate) = self.uplink_mbit_s {
            ensure!(
                rate.is_finite() && rate >= MIN_UPLINK_MBIT_S,
                "uplink_mbit_s is {rate}: expected at least {MIN_UPLINK_MBIT_S}"
            );
        }
        ensure!(self.listen_address.port() != 0, "listen_address must name a port other than 0");
        let Limits { max_connection_count, max_connection_count_per_address, .. } = self.limits;
        for (name, count) in [
            ("max_connection_count", max_connection_count),
            ("max_connection_count_per_address", max_connection_count_per_address),
        ] {
            ensure!(count > 0, "limits.{name} is 0, which would refuse every client");
        }
        ensure!(
            self.limits.requests_per_s_per_address.min(self.limits.request_burst_per_address) >= 2,
            "limits.requests_per_s_per_address and limits.request_burst_per_address must be at least 2"
        );
        let relay_share = self.limits.relay_share;
        ensure!(
            (0.0..=1.0).contains(&relay_share),
            "limits.relay_share is {relay_share}: expected 0 to 1"
        );
        if let Some(url) = &self.storefront_url {
            blindcast_native::parse_storefront_url(url).map_err(anyhow::Error::msg)?;
        }
        for url in &self.router_urls {
            to_http_url(url, "/")?;
        }
        self.to_record()?;
        self.get_range_url().map(drop)
    }

    /// Returns the public URL of the range endpoint, if the router has one.
    pub fn get_range_url(&self) -> anyhow::Result<Option<String>> {
        let Some(endpoint) = &self.range_endpoint else { return Ok(None) };
        let port = endpoint.listen_address.port();
        ensure!(port != 0, "range_endpoint.listen_address must name a port other than 0");
        let mut url = to_http_url(&self.to_record()?.url, "/")?;
        url.set_port(Some(port)).expect("an HTTP URL has a port");
        let url = blindcast_native::parse_range_url(
            endpoint.public_url.as_deref().unwrap_or(url.as_str()),
        )
        .map_err(anyhow::Error::msg)?;
        ensure!(
            self.tls.is_none() || url.starts_with("https:"),
            "range_endpoint.public_url {url:?} must start with https:// when [tls] is set"
        );
        Ok(Some(url))
    }

    /// Returns the addresses that this router publishes.
    pub fn to_record(&self) -> anyhow::Result<RouterRecord> {
        let url = match &self.public_url {
            Some(url) => url.clone(),
            None if self.listen_address.ip().is_unspecified() => {
                bail!("public_url is required when listen_address is {}", self.listen_address)
            }
            None if self.tls.is_some() => format!("wss://{}", self.listen_address),
            None => format!("ws://{}", self.listen_address),
        };
        let http_url = to_http_url(&url, "/")?;
        ensure!(
            self.tls.is_none() || http_url.scheme() == "https",
            "public_url {url:?} must start with wss:// when [tls] is set"
        );
        let port = self.listen_address.port();
        let stun_address = http_url.host_str().map(|host| format!("{host}:{port}"));
        Ok(RouterRecord { id: self.id, url, stun_address })
    }
}

pub(crate) fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Parses a file that holds secrets, so an error gives the line number but not the line.
pub(crate) fn load_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let bytes = read_file(path)?;
    toml::from_slice(&bytes).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + bytes.iter().take(offset).filter(|byte| **byte == b'\n').count();
        anyhow!("invalid configuration {}, line {line}: {}", path.display(), error.message())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_an_uplink_that_would_delay_heartbeats_beyond_their_timeout() {
        let secret = "01".repeat(32);
        let validate_uplink = |rate: f64| {
            let text = format!(
                "id = 0\nlisten_address = '127.0.0.1:1'\ncluster_secret = '{secret}'\n\
                 data_directory = 'data'\nuplink_mbit_s = {rate:?}"
            );
            toml::from_str::<RouterConfig>(&text).unwrap().validate()
        };
        validate_uplink(1.0).unwrap();
        let error = validate_uplink(0.3).unwrap_err().to_string();
        assert_eq!(error, "uplink_mbit_s is 0.3: expected at least 1");
    }

    #[test]
    fn router_with_tls_requires_an_archive_unless_its_file_says_otherwise() {
        let tls = "[tls]\ncertificate_file = 'a.pem'\nprivate_key_file = 'b.pem'";
        for (keys, expected) in [
            (String::new(), false),
            (tls.to_owned(), true),
            ("public_url = 'wss://router.example.org'".to_owned(), true),
            (format!("requires_archive = false\n{tls}"), false),
            ("requires_archive = true".to_owned(), true),
        ] {
            let text = format!(
                "id = 0\nlisten_address = '127.0.0.1:1'\ncluster_secret = '{}'\n\
                 data_directory = 'data'\n{keys}",
                "01".repeat(32)
            );
            let config: RouterConfig = toml::from_str(&text).unwrap();
            assert_eq!(config.is_archive_required(), expected, "{keys}");
        }
    }

    #[test]
    fn refuses_empty_paths() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("router.toml");
        let load_config = |paths: &str| {
            let secret = "01".repeat(32);
            let keys =
                format!("id = 0\nlisten_address = '127.0.0.1:1'\ncluster_secret = '{secret}'");
            fs::write(&path, format!("{keys}\n{paths}")).unwrap();
            RouterConfig::load(&path)
        };
        let config = load_config("data_directory = 'data'").unwrap();
        assert_eq!(config.data_directory, directory.path().join("data"));
        for (paths, expected) in [
            ("data_directory = ''", "data_directory is empty"),
            ("data_directory = 'data'\nweb_directory = ''", "web_directory is empty"),
        ] {
            let error = load_config(paths).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
