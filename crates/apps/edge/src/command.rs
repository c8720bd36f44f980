//! The `edge` command.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::Context;
use blindcast_https::{ConnectionLimits, TlsConfig};
use blindcast_native::{DriverConfig, listen_for_termination, parse_router_url};
use blindcast_protocol::range::parse_edge_token;
use blindcast_transfer::EdgeConfig;

use crate::{EdgeOptions, create_runtime, start_edge};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve popular ciphertext from memory over HTTPS, to add uplink for a premiere
    Edge(EdgeArguments),
}

#[derive(clap::Args)]
pub struct EdgeArguments {
    /// WebSocket URL of a router; repeat it for several
    #[arg(long = "router", value_name = "URL", required = true, value_delimiter = ',', value_parser = parse_router_url)]
    router_urls: Vec<String>,
    /// File with the token from `blindcast edges token`, which names this edge's URL
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// TCP address of the range endpoint and of GET /ready
    #[arg(long, value_name = "IP:PORT", default_value = "[::]:443")]
    listen: SocketAddr,
    /// Capacity of the uplink, to which the edge paces its output
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    uplink_mbit_s: u32,
    /// Memory for ciphertext
    #[arg(long, value_name = "MIB", default_value_t = EdgeConfig::DEFAULT_CACHE_MIB as u32, value_parser = clap::value_parser!(u32).range(1..))]
    cache_mib: u32,
    /// PEM file with the certificate chain for the token's URL; a renewal needs no restart
    #[arg(long, value_name = "FILE", requires = "private_key_file")]
    certificate_file: Option<PathBuf>,
    /// PEM file with the certificate's private key
    #[arg(long, value_name = "FILE", requires = "certificate_file")]
    private_key_file: Option<PathBuf>,
    /// PEM file with further trusted certificates for wss:// routers
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Apply no limits per client address, which behind a TCP proxy all viewers would share
    #[arg(long)]
    no_address_limits: bool,
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Runs until SIGTERM, or until a router refuses the token.
pub fn run(Command::Edge(arguments): Command) -> anyhow::Result<()> {
    let path = &arguments.token_file;
    let token =
        parse_edge_token(&String::from_utf8_lossy(&read_file(path)?)).with_context(|| {
            format!("{} has no edge token: expected the output of `edges token`", path.display())
        })?;
    let tls = (arguments.certificate_file.zip(arguments.private_key_file)).map(
        |(certificate_file, private_key_file)| TlsConfig { certificate_file, private_key_file },
    );
    let has_address_limits = !arguments.no_address_limits;
    let options = EdgeOptions {
        router_urls: arguments.router_urls,
        token,
        listen_address: arguments.listen,
        tls,
        uplink_bytes_per_s: u64::from(arguments.uplink_mbit_s) * 1_000_000 / 8,
        cache_bytes: (arguments.cache_mib as usize) << 20,
        limits: ConnectionLimits { has_address_limits, ..ConnectionLimits::default() },
    };
    let trusted_certificates_pem = arguments.ca_file.as_deref().map(read_file).transpose()?;
    let driver_config = DriverConfig { trusted_certificates_pem, ..DriverConfig::default() };
    create_runtime()?.block_on(async {
        let termination = listen_for_termination()?;
        let mut edge = start_edge(options, driver_config)?;
        tokio::select! {
            error = edge.wait_for_failure() => Err(error),
            () = termination => Ok(()),
        }
    })
}
