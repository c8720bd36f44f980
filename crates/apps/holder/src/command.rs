//! The `tab` and `archive` commands.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use blindcast_format::SigningKey;
use blindcast_holder_core::{ArchiveConfig, TabConfig, TabLimits, store::IDENTITY_NAME};
use blindcast_native::{DriverConfig, parse_router_url};
use tokio::{sync::Notify, task::JoinSet};

use crate::{
    CatalogFollower, Inventory, InventoryCheck, Location, PackStore,
    catalog_keys::KeyHistory,
    create_runtime,
    process::{OpenNode, run_node},
    store_verification::{VerificationArguments, verify_store},
};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A sample of a bucket reads a record's hash tree and one block.
const REQUEST_COUNT_PER_SAMPLE: u32 = 2;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Volunteer disk space and bandwidth without a browser
    Tab(TabArguments),
    /// Keep one copy of every saved pack and of the catalog in a directory or S3 bucket
    Archive(ArchiveArguments),
    /// Read every pack of a store, and print the intact ones for `catalog verify`
    VerifyStore(VerificationArguments),
}

#[derive(clap::Args)]
pub struct TabArguments {
    /// Directory of the store, which is created if it is missing
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Most pack bytes to store
    #[arg(long, value_name = "MIB", default_value_t = 5120)]
    quota_mib: u32,
    /// Most gigabytes to send and receive in 24 hours
    #[arg(long, value_name = "GB", value_parser = parse_positive_number)]
    daily_volume_gb: Option<f64>,
    /// Exchange bytes only through routers, which hides this IP address from other peers
    #[arg(long)]
    relay_only: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// A directory, or s3://BUCKET/PREFIX with the endpoint and credentials in AWS_* variables
    #[arg(long, value_name = "LOCATION", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    store: String,
    /// File with the cluster's archive token in hexadecimal
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Most pack bytes to store [default: no limit]
    #[arg(long, value_name = "GIB")]
    quota_gib: Option<u32>,
    /// Most gigabytes to send for repair in 24 hours; viewers are not limited [default: no limit]
    #[arg(long, value_name = "GB", value_parser = parse_positive_number)]
    daily_refill_gb: Option<f64>,
    /// Most GET requests a day with which a bucket is sampled for damage
    #[arg(long, value_name = "COUNT", default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    scrub_requests_per_day: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
struct NetworkArguments {
    /// WebSocket URL of a router; repeat it for several
    #[arg(long = "router", value_name = "URL", required = true, value_delimiter = ',', value_parser = parse_router_url)]
    router_urls: Vec<String>,
    /// Upload rate limit
    #[arg(long, value_name = "MBIT_S", value_parser = parse_positive_number)]
    upload_mbit_s: Option<f64>,
    /// Download rate limit
    #[arg(long, value_name = "MBIT_S", value_parser = parse_positive_number)]
    download_mbit_s: Option<f64>,
    /// UDP port for data channels [default: any free port]
    #[arg(long, value_name = "PORT")]
    udp_port: Option<u16>,
    /// PEM file with further trusted certificates for wss:// routers
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Serve GET /health on this address: status 200, or 503 with the cause
    #[arg(long, value_name = "IP:PORT")]
    health_address: Option<SocketAddr>,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Tab(arguments) => run_tab(arguments),
        Command::VerifyStore(arguments) => create_runtime()?.block_on(verify_store(arguments)),
        Command::Archive(arguments) => create_runtime()?.block_on(serve_archive(arguments)),
    }
}

/// A program that calls only this function contains neither the S3 client nor any key derivation.
fn run_tab(arguments: TabArguments) -> anyhow::Result<()> {
    create_runtime()?.block_on(serve_tab(arguments))
}

async fn serve_tab(arguments: TabArguments) -> anyhow::Result<()> {
    let driver_config = arguments.network.create_driver_config()?;
    let open_node = async || {
        let location = Location::open_directory(&arguments.data_dir)?;
        let (store, inventory) =
            PackStore::open(location, InventoryCheck::Content, rand::random()).await?;
        let quota_bytes = u64::from(arguments.quota_mib) << 20;
        let mut config = arguments.network.create_tab_config(inventory, quota_bytes);
        config.limits.daily_volume_bytes = arguments.daily_volume_gb.map(|gb| (gb * 1e9) as u64);
        config.is_relay_only = arguments.relay_only;
        config.usage = store.read_usage().await.context("cannot read the store's usage file")?;
        Ok(OpenNode { config, store, tasks: JoinSet::new(), follower_fault: Default::default() })
    };
    let health_address = arguments.network.health_address;
    run_node(Some(&arguments.data_dir), health_address, &driver_config, open_node).await
}

async fn serve_archive(arguments: ArchiveArguments) -> anyhow::Result<()> {
    let driver_config = arguments.network.create_driver_config()?;
    let token = read_token(&arguments.token_file).with_context(|| {
        format!("cannot read the archive token from {}", arguments.token_file.display())
    })?;
    let directory = (!arguments.store.contains("://")).then(|| Path::new(&arguments.store));
    let keys = KeyHistory::load(&arguments.store, directory);
    let duplicate_signal = Arc::<Notify>::default();
    let create_config = |inventory| {
        let quota_bytes = u64::from(arguments.quota_gib.unwrap_or(u32::MAX)) << 30;
        let mut config = arguments.network.create_tab_config(inventory, quota_bytes);
        config.scrub_sample_interval = directory
            .is_none()
            .then(|| DAY * REQUEST_COUNT_PER_SAMPLE / arguments.scrub_requests_per_day);
        config.archive = Some(ArchiveConfig {
            token,
            daily_refill_bytes: arguments.daily_refill_gb.map(|gb| (gb * 1e9) as u64),
        });
        config
    };
    let open_node = async || {
        let location = match directory {
            Some(directory) => Location::open_directory(directory)?,
            None => Location::open_bucket(&arguments.store).await?,
        };
        let (objects, seed) = (location.objects.clone(), rand::random());
        let start_follower = |config: &TabConfig| {
            let mut follower = CatalogFollower::new(
                objects.clone(),
                arguments.store.clone(),
                config,
                &driver_config,
            )?;
            follower.keys = keys.clone();
            follower.duplicate_signal = duplicate_signal.clone();
            let (key, fault) = (config.identity.get_public_key(), follower.fault.clone());
            anyhow::Ok((key, fault, JoinSet::from_iter([follower.follow_catalog()])))
        };
        // Listing a large bucket takes minutes, in which routers would take the node for offline.
        let known = Inventory::read_without_packs(&location).await;
        let follower =
            known.map(|inventory| start_follower(&create_config(inventory))).transpose()?;
        let (store, inventory) = PackStore::open(location, InventoryCheck::Length, seed).await?;
        let key = inventory.identity.get_public_key();
        if key == SigningKey::from_seed(&seed).get_public_key() {
            keys.record_new_key(&inventory.identity).await;
        }
        let config = create_config(inventory);
        let (_, follower_fault, tasks) = match follower.filter(|(known_key, ..)| *known_key == key)
        {
            Some(follower) => follower,
            None => start_follower(&config)?,
        };
        Ok(OpenNode { config, store, tasks, follower_fault })
    };
    let node = run_node(directory, arguments.network.health_address, &driver_config, open_node);
    tokio::select! {
        result = node => result,
        () = replace_duplicate_identity(directory, &duplicate_signal) => anyhow::bail!(
            "another running archive node has the identity of store {}; give each node its own \
             store, and delete the file `{IDENTITY_NAME}` from a copied one",
            arguments.store
        ),
    }
}

/// Makes a copied `directory` an archive of its own. Returns if the other process may have the same
/// store: a bucket has no lock, and a directory's has failed if the new identity is duplicated too.
async fn replace_duplicate_identity(directory: Option<&Path>, duplicate_signal: &Notify) {
    duplicate_signal.notified().await;
    if let Some(path) = directory.map(|directory| directory.join(IDENTITY_NAME))
        && let Ok(Ok(())) = tokio::task::spawn_blocking(|| fs::remove_file(path)).await
    {
        tracing::warn!("taking a new identity, because another running archive node has this one");
        duplicate_signal.notified().await;
    }
}

impl NetworkArguments {
    fn create_driver_config(&self) -> anyhow::Result<DriverConfig> {
        let read_certificates = |path: &PathBuf| {
            fs::read(path).with_context(|| format!("cannot read --ca-file {}", path.display()))
        };
        Ok(DriverConfig {
            udp_port: self.udp_port.unwrap_or(0),
            trusted_certificates_pem: self.ca_file.as_ref().map(read_certificates).transpose()?,
            ..DriverConfig::default()
        })
    }

    fn create_tab_config(&self, inventory: Inventory, quota_bytes: u64) -> TabConfig {
        let to_bytes_per_s = |mbit_s: f64| (mbit_s * 1e6 / 8.0).ceil() as u64;
        let limits = TabLimits {
            quota_bytes,
            upload_bytes_per_s: self.upload_mbit_s.map(to_bytes_per_s),
            download_bytes_per_s: self.download_mbit_s.map(to_bytes_per_s),
            ..TabLimits::default()
        };
        inventory.into_tab_config(self.router_urls.clone(), limits)
    }
}

fn read_token(path: &Path) -> anyhow::Result<[u8; 32]> {
    let mut token = [0; 32];
    hex::decode_to_slice(fs::read_to_string(path)?.trim(), &mut token)
        .context("expected 64 hexadecimal digits")?;
    Ok(token)
}

fn parse_positive_number(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("expected a number above 0")
}
