//! Measures real router processes with a full-size catalog, and optionally under full churn.
//!
//! `docs/deployment.md` has the commands and the figures. The data is deleted afterwards.

mod catalog;
mod population;
mod process;
mod tab;

use std::{
    fs,
    io::Write,
    net::TcpListener,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use blindcast_format::{PackSerial, PublicKey};
use blindcast_protocol::RouterId;
use blindcast_router::RouterStatistics;
use blindcast_server::{
    OperatorClient, RouterConfig, Secret, bootstrap_with_revisions, open_catalog,
};
use clap::Parser;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{population::Population, process::Process};

const READY_TIMEOUT: Duration = Duration::from_secs(600);
const SAMPLE_COUNT: u32 = 200;
/// Each tab has two sockets, and many systems limit a process to about 20,000.
const TABS_PER_PROCESS: usize = 4000;
const POPULATION_VARIABLE: &str = "FULL_INDEX_POPULATION";
/// Time from the start of the churn until the repair rate is steady.
const WARM_UP_DURATION: Duration = Duration::from_secs(45);

#[derive(Parser)]
struct Arguments {
    /// Directory for the routers' temporary data: 8 GB each at the default size
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value = "target/release/blindcast")]
    binary: PathBuf,
    #[arg(long, default_value_t = 16_150)]
    title_count: u32,
    /// Segments per track, a multiple of 240; with 240 a catalog has as many packs in 1.5 GB
    #[arg(long, default_value_t = 3600)]
    segment_count: u32,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    router_count: u16,
    /// Tabs that hold the packs, depart and obey repair orders without moving bytes
    #[arg(long, default_value_t = 0)]
    tab_count: usize,
    /// Multiple of the departure rate of tabs that live 40 minutes
    #[arg(long, default_value_t = 1.0)]
    churn_factor: f64,
    /// Measured period of the churn
    #[arg(long, default_value_t = 60)]
    duration_s: u64,
}

struct Benchmark {
    arguments: Arguments,
    configs: Vec<RouterConfig>,
    urls: Vec<String>,
    client: OperatorClient,
    pack_count: u64,
    routers: Vec<Process>,
}

/// Returns the mean microseconds of `operation` over `items`.
fn measure_mean_us<T>(items: &[T], operation: impl Fn(&T)) -> f64 {
    let started = Instant::now();
    items.iter().for_each(operation);
    started.elapsed().as_secs_f64() * 1e6 / items.len() as f64
}

impl Benchmark {
    fn measure_lookups(&self) -> anyhow::Result<Value> {
        let catalog = open_catalog(&self.configs[0])?;
        let draw_serial = |_| PackSerial(rand::random_range(0..self.pack_count));
        let serials: Vec<_> = (0..1000 * SAMPLE_COUNT).map(draw_serial).collect();
        let mut roots = catalog.list_revision_roots();
        roots.truncate(SAMPLE_COUNT as usize);
        let read_revision = |root: &_| assert!(catalog.get_revision(*root).is_some());
        Ok(json!({
            "pack": measure_mean_us(&serials, |serial| _ = std::hint::black_box(catalog.get_pack(*serial))),
            "uncached_revision": measure_mean_us(&roots, read_revision),
            "cached_revision": measure_mean_us(&roots, read_revision),
        }))
    }

    async fn read_statistics(&self, router: usize) -> anyhow::Result<RouterStatistics> {
        self.client
            .get_status(&self.urls[router])
            .await?
            .statistics
            .context("the router is not serving")
    }

    async fn wait_until(
        &self,
        router: usize,
        is_done: impl Fn(&RouterStatistics) -> bool,
    ) -> anyhow::Result<()> {
        let started = Instant::now();
        while !self.read_statistics(router).await.is_ok_and(|statistics| is_done(&statistics)) {
            ensure!(started.elapsed() < READY_TIMEOUT, "timed out waiting for router {router}");
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    /// Starts the next router, and returns the seconds until it is ready with all packs.
    async fn start_router(&mut self) -> anyhow::Result<f64> {
        let (index, started) = (self.routers.len(), Instant::now());
        self.routers.push(Process::start_router(&self.arguments.binary, &self.configs[index])?);
        self.wait_until(index, |statistics| {
            !statistics.network.is_degraded && statistics.health.pack_count == self.pack_count
        })
        .await?;
        Ok(started.elapsed().as_secs_f64())
    }

    fn start_tabs(&self) -> anyhow::Result<Vec<Process>> {
        let Arguments { tab_count, churn_factor, .. } = self.arguments;
        let start_process = |start: usize| {
            let own_tabs = start..tab_count.min(start + TABS_PER_PROCESS);
            let (router_urls, pack_count) = (self.urls.clone(), self.pack_count);
            let population =
                Population { router_urls, pack_count, tab_count, own_tabs, churn_factor };
            let mut command = Command::new(std::env::current_exe()?);
            command.env(POPULATION_VARIABLE, serde_json::to_string(&population)?);
            Ok(Process(command.stdin(Stdio::piped()).spawn()?))
        };
        (0..tab_count).step_by(TABS_PER_PROCESS).map(start_process).collect()
    }

    async fn sample_routers(&self) -> anyhow::Result<Vec<(f64, RouterStatistics)>> {
        let mut samples = Vec::new();
        for (index, router) in self.routers.iter().enumerate() {
            samples.push((router.read_cpu_s()?, self.read_statistics(index).await?));
        }
        Ok(samples)
    }

    async fn measure_churn(&self, tabs: &mut [Process]) -> anyhow::Result<Value> {
        let (started, tab_count) = (Instant::now(), self.arguments.tab_count as u64);
        self.wait_until(0, |statistics| statistics.tabs.counted_count == tab_count).await?;
        let registration_s = started.elapsed().as_secs_f64();
        self.wait_until(0, |statistics| statistics.repair.is_coordinating).await?;
        for process in tabs {
            process.0.stdin.as_mut().context("no input pipe")?.write_all(b"\n")?;
        }
        sleep(WARM_UP_DURATION).await;
        let (started, before) = (Instant::now(), self.sample_routers().await?);
        sleep(Duration::from_secs(self.arguments.duration_s)).await;
        let (elapsed_s, after) = (started.elapsed().as_secs_f64(), self.sample_routers().await?);
        let list_rates = |get_count: fn(&(f64, RouterStatistics)) -> f64| {
            before.iter().zip(&after).map(move |(a, b)| (get_count(b) - get_count(a)) / elapsed_s)
        };
        let message_rates = list_rates(|(_, RouterStatistics { network, .. })| {
            (network.received_control_message_count + network.sent_control_message_count) as f64
        });
        Ok(json!({
            "registration_s": registration_s,
            "max_cpu_cores": list_rates(|(cpu_s, _)| *cpu_s).fold(0.0, f64::max),
            "max_control_messages_per_s": message_rates.fold(0.0, f64::max),
            "departures_per_s": list_rates(|(_, router)| router.repair.departure_count as f64).sum::<f64>(),
            "copies_per_s": list_rates(|(_, router)| router.repair.copied_pack_count as f64).sum::<f64>(),
            "false_silences_per_s": list_rates(|(_, router)| router.repair.false_silent_count as f64).sum::<f64>(),
            "health_before": before[0].1.health,
            "health_after": after[0].1.health,
        }))
    }

    async fn run(mut self) -> anyhow::Result<Value> {
        let Arguments { title_count, segment_count, router_count, tab_count, .. } = self.arguments;
        let revisions = catalog::generate_revisions(title_count, segment_count);
        bootstrap_with_revisions(&self.configs[0], self.client.get_public_key(), revisions)?;
        let mut report = json!({
            "pack_count": self.pack_count,
            "chunk_count": u64::from(title_count) * u64::from(catalog::TRACK_COUNT * segment_count),
            "mean_lookup_us": self.measure_lookups()?,
            "first_start_s": self.start_router().await?,
            "catch_up_from_empty_s": self.start_router().await?,
        });
        for _ in 2..router_count {
            self.start_router().await?;
        }
        self.client.wait_until_ready(READY_TIMEOUT).await?;
        let started = Instant::now();
        for index in 0..SAMPLE_COUNT {
            self.client.set_member(PublicKey([index as u8; 32]), "", 0).await?;
        }
        report["mean_command_ms"] =
            json!(started.elapsed().as_secs_f64() * 1e3 / f64::from(SAMPLE_COUNT));
        let mut tabs = self.start_tabs()?;
        if tab_count > 0 {
            report["churn"] = self.measure_churn(&mut tabs).await?;
        }
        let peaks = self.routers.iter().map(Process::read_peak_rss_mib);
        report["peak_rss_mib"] = json!(peaks.collect::<Result<Vec<_>, _>>()?);
        self.routers.pop();
        report["restart_after_kill_s"] = json!(self.start_router().await?);
        let file = fs::metadata(self.configs[1].data_directory.join("catalog.redb"))?;
        report["catalog_disk_mib"] = json!((file.blocks() * 512) >> 20);
        Ok(report)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    if let Ok(population) = std::env::var(POPULATION_VARIABLE) {
        return serde_json::from_str::<Population>(&population)?.run().await;
    }
    let arguments = Arguments::parse();
    let is_valid = arguments.segment_count > 0
        && arguments.segment_count.is_multiple_of(catalog::DATA_PACK_COUNT);
    ensure!(is_valid, "--segment-count must be a multiple of {}", catalog::DATA_PACK_COUNT);
    let directory = tempfile::tempdir_in(std::path::absolute(&arguments.directory)?)?;
    let (secret, mut configs, mut urls) = (Secret::generate(), Vec::new(), Vec::new());
    for id in 0..arguments.router_count {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let data_directory = directory.path().join(id.to_string());
        let mut config = RouterConfig::new(RouterId(id), data_directory, address, secret.clone());
        urls.push(config.to_record()?.url);
        config.router_urls.clone_from(&urls);
        config.uplink_mbit_s = Some(1000.0);
        configs.push(config);
    }
    let client = OperatorClient::new(urls.clone(), Secret::generate().to_signing_key())?;
    let pack_count = catalog::count_packs(arguments.title_count);
    let benchmark = Benchmark { arguments, configs, urls, client, pack_count, routers: Vec::new() };
    println!("{:#}", benchmark.run().await?);
    Ok(())
}
