//! Measures real router processes with a full-size catalog and no tabs.
//!
//! ```text
//! cargo build --release
//! cargo run --release -p blindcast-server --example full_index -- --directory DIR
//! ```
//!
//! The default size needs about 16 GB in `DIR`. The data is deleted afterwards.

use std::{
    fs,
    net::TcpListener,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use blindcast_format::{
    ChunkId, ChunkLocation, Manifest, PackId, PackRef, PackSerial, PublicKey, Revision,
    RevisionDescription, Segment, SigningKey, Stripe, StripeGeometry, TitleId, TrackHeader,
    get_parity_pack_length,
};
use blindcast_protocol::RouterId;
use blindcast_server::{OperatorClient, RouterConfig, Secret, bootstrap_with_revisions};
use clap::Parser;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

/// Two hours of video and audio in 2-second segments.
const SEGMENT_COUNT: u32 = 3600;
const TRACK_COUNT: u32 = 2;
const DATA_PACK_COUNT: u32 = 240;
const PACK_LENGTH: u32 = 15_000_000;
const OWNER_COUNT: u32 = 2000;
const COMMIT_COUNT: u8 = 100;
const READY_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Parser)]
struct Arguments {
    /// Directory in which the routers' temporary data directories are created
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value = "target/release/blindcast")]
    binary: PathBuf,
    #[arg(long, default_value_t = 16_150)]
    title_count: u32,
}

fn generate_revision(title_index: u32, next_serial: &mut u64, random: &mut StdRng) -> Revision {
    let track =
        TrackHeader { range_lengths: vec![SEGMENT_COUNT], initialization: vec![0; 800].into() };
    let description = RevisionDescription {
        title_id: TitleId(random.random()),
        epoch: Default::default(),
        source_fingerprint: Default::default(),
        cut_fingerprint: Default::default(),
        tracks: vec![track; TRACK_COUNT as usize],
        metadata: vec![0; 1000].into(),
    };
    let segments_per_pack = SEGMENT_COUNT / DATA_PACK_COUNT;
    let length = PACK_LENGTH / segments_per_pack / TRACK_COUNT;
    let positions =
        (0..TRACK_COUNT).flat_map(|track| (0..SEGMENT_COUNT).map(move |index| (track, index)));
    let (segments, locations) = positions
        .map(|(track, index)| {
            let chunk_id = ChunkId(random.random());
            let offset = (index % segments_per_pack * TRACK_COUNT + track) * length;
            (
                Segment { start_ms: 2000 * index, duration_ms: 2000, length, chunk_id },
                ChunkLocation { pack_index: index / segments_per_pack, offset },
            )
        })
        .unzip();
    let mut create_packs = |count: usize, length: u32| -> Vec<_> {
        let serials = *next_serial..*next_serial + count as u64;
        *next_serial = serials.end;
        serials
            .map(|serial| PackRef {
                serial: PackSerial(serial),
                id: PackId(random.random()),
                length,
            })
            .collect()
    };
    let packs = create_packs(DATA_PACK_COUNT as usize, PACK_LENGTH);
    let parity_length = get_parity_pack_length([PACK_LENGTH].into_iter());
    let stripes = (StripeGeometry::default().plan_stripes(packs.len()).into_iter())
        .map(|plan| Stripe {
            data: packs[plan.data].to_vec(),
            parity: create_packs(plan.parity_count, parity_length),
        })
        .collect();
    let owner =
        SigningKey::from_seed(blake3::hash(&(title_index % OWNER_COUNT).to_le_bytes()).as_bytes());
    let manifest =
        Manifest::sign(&owner, description, segments).expect("the manifest is within the limits");
    Revision { manifest, packs, locations, stripes }
}

/// A router process, killed with SIGKILL when dropped.
struct RouterProcess(Child);

impl RouterProcess {
    fn start(binary: &Path, config: &RouterConfig) -> anyhow::Result<Self> {
        let path = config.data_directory.with_extension("toml");
        fs::write(&path, toml::to_string(config)?)?;
        let mut command = Command::new(binary);
        command.args(["router", "--config-file"]).arg(path).stdout(Stdio::null());
        Ok(Self(command.spawn().with_context(|| format!("cannot run {}", binary.display()))?))
    }

    fn read_peak_rss_mib(&self) -> anyhow::Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        Ok(value.context("no VmHWM")?.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
    }
}

impl Drop for RouterProcess {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Returns the seconds from `started` until the router at `url` is ready with all packs.
async fn wait_for_router(
    client: &OperatorClient,
    url: &str,
    pack_count: u64,
    started: Instant,
) -> anyhow::Result<f64> {
    loop {
        if let Ok(status) = client.get_status(url).await
            && status.is_ready
            && status
                .statistics
                .is_some_and(|statistics| statistics.health.pack_count == pack_count)
        {
            return Ok(started.elapsed().as_secs_f64());
        }
        ensure!(started.elapsed() < READY_TIMEOUT, "router {url} did not become ready");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments { directory, binary, title_count } = Arguments::parse();
    let directory = tempfile::tempdir_in(std::path::absolute(directory)?)?;
    let secret = Secret::generate();
    let create_config = |id: u16| {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let data_directory = directory.path().join(id.to_string());
        anyhow::Ok(RouterConfig::new(RouterId(id), data_directory, address, secret.clone()))
    };
    let mut configs = [create_config(0)?, create_config(1)?];
    let urls = vec![configs[0].to_record()?.url, configs[1].to_record()?.url];
    configs.iter_mut().for_each(|config| config.router_urls.clone_from(&urls));
    let client = OperatorClient::new(urls.clone(), Secret::generate().to_signing_key())?;

    let (mut pack_count, mut random) = (0, StdRng::seed_from_u64(1));
    let revisions = (0..title_count)
        .map(|index| Arc::new(generate_revision(index, &mut pack_count, &mut random)));
    bootstrap_with_revisions(&configs[0], client.get_public_key(), revisions)?;

    let started = Instant::now();
    let first = RouterProcess::start(&binary, &configs[0])?;
    let start_s = wait_for_router(&client, &urls[0], pack_count, started).await?;

    let started = Instant::now();
    let second = RouterProcess::start(&binary, &configs[1])?;
    let catch_up_s = wait_for_router(&client, &urls[1], pack_count, started).await?;
    client.wait_until_ready(READY_TIMEOUT).await?;

    let started = Instant::now();
    for index in 0..COMMIT_COUNT {
        client.set_member(PublicKey([index; 32]), "", 0).await?;
    }
    let commit_ms = started.elapsed().as_secs_f64() * 1000.0 / f64::from(COMMIT_COUNT);
    let peak_rss_mib = [first.read_peak_rss_mib()?, second.read_peak_rss_mib()?];

    drop(second);
    let started = Instant::now();
    let _second = RouterProcess::start(&binary, &configs[1])?;
    let restart_s = wait_for_router(&client, &urls[1], pack_count, started).await?;

    let file = fs::metadata(configs[1].data_directory.join("catalog.redb"))?;
    let report = json!({
        "pack_count": pack_count,
        "chunk_count": u64::from(title_count) * u64::from(TRACK_COUNT * SEGMENT_COUNT),
        "catalog_disk_mib": (file.blocks() * 512) >> 20,
        "start_s": start_s,
        "catch_up_from_empty_s": catch_up_s,
        "restart_after_kill_s": restart_s,
        "mean_operator_command_ms": commit_ms,
        "peak_rss_mib": peak_rss_mib,
    });
    println!("{report:#}");
    Ok(())
}
