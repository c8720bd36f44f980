//! Measures real router processes with a full-size catalog, and optionally under churn and a premiere.
//!
//! `docs/contributor/testing.md` has the commands. Each result is one line of JSON, and the
//! data is deleted afterwards. Several machines coordinate only through the routers' status.

mod arguments;
mod burst;
mod catalog;
mod costs;
mod period;
mod population;
mod process;
mod tab;
mod viewer;

use std::{
    collections::BTreeMap,
    fs,
    io::{BufReader, Write},
    ops::Range,
    os::unix::fs::MetadataExt,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use blindcast_format::{PackSerial, PublicKey};
use blindcast_router::{
    OperatorClient, OperatorConfig, RouterConfig, RouterStatus, bootstrap_with_revisions,
    open_catalog,
};
use blindcast_router_core::{RouterStatistics, derive_archive_token};
use clap::Parser;
use serde_json::{Value, json};
use tokio::time::{sleep, sleep_until, timeout};

use crate::{
    arguments::Arguments,
    period::{Sample, summarize_period},
    population::{Load, PREMIERE_DURATION, Population},
    process::Process,
    viewer::ViewerResult,
};

const READY_TIMEOUT: Duration = Duration::from_secs(600);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const SAMPLE_COUNT: u32 = 200;
/// Each peer has two sockets, and many systems limit a process to about 20,000.
const PEERS_PER_PROCESS: usize = 2500;
/// A process must start its share of a burst's viewers on time.
const BURST_VIEWERS_PER_PROCESS: usize = 1000;
/// Time for the routers to recover from a burst.
const BURST_GAP: Duration = Duration::from_secs(3);
const POPULATION_VARIABLE: &str = "FULL_INDEX_POPULATION";
/// Time from a change of the churn until the repair rate is steady.
const WARM_UP_DURATION: Duration = Duration::from_secs(20);
/// Time for every machine to see that the routers are ready, before any restarts them.
const MACHINE_SKEW: Duration = Duration::from_secs(2);
/// Time for which the load outlasts the restart of a router, on every machine.
const RESTART_DURATION: Duration = Duration::from_secs(25);

struct Benchmark {
    arguments: Arguments,
    configs: Vec<RouterConfig>,
    urls: Vec<String>,
    client: OperatorClient,
    pack_count: u64,
    /// The routers of this machine.
    routers: BTreeMap<usize, Process>,
}

/// Returns the mean microseconds of `operation` over `items`.
fn measure_mean_us<T>(items: &[T], operation: impl Fn(&T)) -> f64 {
    let started = Instant::now();
    items.iter().for_each(operation);
    started.elapsed().as_secs_f64() * 1e6 / items.len() as f64
}

/// Returns the median, the 99th percentile and the maximum.
fn summarize_latencies(latencies: impl Iterator<Item = Duration>) -> [Option<f64>; 3] {
    let mut latencies = Vec::from_iter(latencies);
    latencies.sort();
    [50, 99, 100].map(|percent| {
        let latency = latencies.get(latencies.len().saturating_sub(1) * percent / 100)?;
        Some(latency.as_micros() as f64 / 1e3)
    })
}

/// Waits for the viewers of `processes`.
fn print_viewer_results(processes: Vec<Process>) -> anyhow::Result<()> {
    let (mut results, mut max_by_arrival_ms) = (Vec::new(), [0; 20]);
    for mut process in processes {
        let output = process.0.stdout.take().context("no output pipe")?;
        let own = serde_json::from_reader::<_, Vec<ViewerResult>>(BufReader::new(output))?;
        let intervals = own.chunks(own.len().div_ceil(max_by_arrival_ms.len()).max(1));
        for (max_ms, interval) in max_by_arrival_ms.iter_mut().zip(intervals) {
            let latencies = interval.iter().filter_map(|result| result.locate_latency);
            *max_ms = latencies.map(|latency| latency.as_millis()).fold(*max_ms, u128::max);
        }
        results.extend(own);
    }
    let locates = results.iter().filter_map(|result| result.locate_latency);
    let reads = results.iter().filter_map(|result| result.range_latency);
    if !results.is_empty() {
        println!(
            "{}",
            json!({
                "locate_p50_p99_max_ms": summarize_latencies(locates.clone()),
                "max_by_arrival_ms": max_by_arrival_ms,
                "unanswered_count": results.len() - locates.count(),
                "range_p50_p99_max_ms": summarize_latencies(reads.clone()),
                "range_offered_count": results.iter().filter(|result| result.has_range_offer).count(),
                "range_completed_count": reads.count(),
            })
        );
    }
    Ok(())
}

impl Benchmark {
    fn measure_lookups(&self) -> anyhow::Result<Value> {
        let catalog = open_catalog(&self.configs[0])?;
        let generate_serial = |_| PackSerial(rand::random_range(0..self.pack_count));
        let serials: Vec<_> = (0..1000 * SAMPLE_COUNT).map(generate_serial).collect();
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
        let status = self.client.get_status(&self.urls[router]).await?;
        status.statistics.context("the router is not serving")
    }

    /// Waits until the router is ready, and `is_done` accepts its statistics.
    async fn wait_until(
        &self,
        router: usize,
        mut is_done: impl FnMut(&RouterStatistics) -> bool,
    ) -> anyhow::Result<()> {
        let started = Instant::now();
        let mut is_reached = |status: RouterStatus| {
            status.is_ready && status.statistics.as_ref().is_some_and(&mut is_done)
        };
        while !self.client.get_status(&self.urls[router]).await.is_ok_and(&mut is_reached) {
            let has_ended = self.routers.get(&router).is_some_and(Process::has_ended);
            ensure!(!has_ended, "router {router} has ended");
            ensure!(started.elapsed() < READY_TIMEOUT, "timed out waiting for router {router}");
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    /// Starts or restarts routers, and prints the seconds until each is ready with all packs.
    async fn start_routers(&mut self, routers: &[usize], figure: &str) -> anyhow::Result<()> {
        self.routers.retain(|router, _| !routers.contains(router));
        let started = Instant::now();
        for &router in routers {
            let process = Process::start_router(&self.arguments, &self.configs[router])?;
            self.routers.insert(router, process);
        }
        for &router in routers {
            self.wait_until(router, |statistics| {
                !statistics.network.is_degraded && statistics.health.pack_count == self.pack_count
            })
            .await?;
            println!("{}", json!({ "router": router, figure: started.elapsed().as_secs_f64() }));
        }
        Ok(())
    }

    /// Starts the processes for this machine's share of `count` peers.
    fn start_peers(
        &self,
        count: usize,
        peers_per_process: usize,
        create_load: impl Fn(Range<usize>) -> Load,
    ) -> anyhow::Result<Vec<Process>> {
        let own_peers = self.arguments.get_own_peers(count);
        let start_process = |start: usize| {
            self.start_load(create_load(start..own_peers.end.min(start + peers_per_process)))
        };
        own_peers.clone().step_by(peers_per_process).map(start_process).collect()
    }

    fn start_archive(&self, index: u8) -> anyhow::Result<Process> {
        let token = derive_archive_token(self.configs[0].cluster_secret.as_bytes());
        self.start_load(Load::Archive { pack_count: self.pack_count, index, token })
    }

    fn start_load(&self, load: Load) -> anyhow::Result<Process> {
        let population = Population { router_urls: self.urls.clone(), load };
        let mut command = Command::new(std::env::current_exe()?);
        // Each peer loads the system's certificates, so these replace them.
        if let Some(path) = &self.configs[0].trusted_certificates_file {
            command.env("SSL_CERT_FILE", path).env_remove("SSL_CERT_DIR");
        }
        command.env(POPULATION_VARIABLE, serde_json::to_string(&population)?);
        Ok(Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?))
    }

    /// Prints the load of this machine's routers over the next `duration`.
    async fn measure_period(&self, name: &str, duration: Duration) -> anyhow::Result<()> {
        let (mut samples, end) = (BTreeMap::<_, Vec<_>>::new(), Instant::now() + duration);
        let mut ticks = tokio::time::interval(Duration::from_secs(1));
        while Instant::now() < end {
            ticks.tick().await;
            for (&router, process) in &self.routers {
                // An overloaded or paused router may not answer.
                if let Ok(Ok(statistics)) =
                    timeout(STATUS_TIMEOUT, self.read_statistics(router)).await
                {
                    samples.entry(router).or_default().push(Sample::take(process, statistics)?);
                }
            }
        }
        for (&router, process) in &self.routers {
            let load = samples.get(&router).and_then(|samples| summarize_period(samples));
            let peak_rss_mib = process.read_peak_rss_mib()?;
            println!(
                "{}",
                json!({ "period": name, "router": router, "load": load, "peak_rss_mib": peak_rss_mib })
            );
        }
        Ok(())
    }

    async fn measure_premiere(&self) -> anyhow::Result<()> {
        let Arguments { viewer_count, segment_count, .. } = self.arguments;
        let processes = self.start_peers(viewer_count, PEERS_PER_PROCESS, |own| Load::Viewers {
            count: own.len(),
            segment_count,
        })?;
        self.measure_period("premiere", PREMIERE_DURATION).await?;
        print_viewer_results(processes)
    }

    async fn measure_bursts(&self, archives: &mut Vec<Process>) -> anyhow::Result<()> {
        let (start, segment_count) = (blindcast_native::get_time(), self.arguments.segment_count);
        let first_start = tokio::time::Instant::now() + BURST_GAP;
        self.measure_period("idle", BURST_GAP).await?;
        let Arguments { bursts, burst_timing: timing, pause_router_at_s, .. } = &self.arguments;
        let (timing, duration) = (*timing, timing.get_duration() + timing.get_viewer_lifetime());
        for (index, &burst) in bursts.iter().enumerate() {
            // The machines keep one schedule, whatever time each needs to collect its results.
            sleep_until(first_start + (duration + BURST_GAP) * index as u32).await;
            println!("{}", json!({ "burst": burst }));
            let create_load =
                |own: Range<usize>| Load::Burst { count: own.len(), segment_count, burst, timing };
            let count = burst.get_viewer_count(timing);
            let processes = self.start_peers(count, BURST_VIEWERS_PER_PROCESS, create_load)?;
            let [pause_delay, restart_delay] =
                [*pause_router_at_s, self.arguments.restart_archive_at_s].map(|delay_s| {
                    delay_s.filter(|_| index + 1 == bursts.len()).map(Duration::from_secs)
                });
            tokio::try_join!(
                self.measure_period("burst", duration),
                self.pause_last_router(pause_delay),
                self.restart_last_archive(restart_delay, archives),
            )?;
            print_viewer_results(processes)?;
        }
        sleep(BURST_GAP).await;
        let path = self.arguments.cost_table.as_ref();
        path.map_or(Ok(()), |path| costs::write_cost_table(&self.configs, start, path))
    }

    /// Does nothing without a `delay`, or if another machine runs that router.
    async fn pause_last_router(&self, delay: Option<Duration>) -> anyhow::Result<()> {
        let router = self.routers.get(&(self.configs.len() - 1));
        let Some((delay, router)) = delay.zip(router) else { return Ok(()) };
        sleep(delay).await;
        router.pause()
    }

    /// Does nothing without a `delay`, or if another machine runs the archives.
    async fn restart_last_archive(
        &self,
        delay: Option<Duration>,
        archives: &mut Vec<Process>,
    ) -> anyhow::Result<()> {
        let Some(delay) = delay.filter(|_| !archives.is_empty()) else { return Ok(()) };
        sleep(delay).await;
        archives.pop();
        archives.push(self.start_archive(archives.len() as u8)?);
        Ok(())
    }

    /// Waits until router 0 counts nearly all tabs and replicas and coordinates repair. Prints those
    /// three conditions meanwhile.
    async fn wait_for_registration(&self) -> anyhow::Result<()> {
        let (started, mut next_report) = (Instant::now(), PROGRESS_INTERVAL);
        self.wait_until(0, |RouterStatistics { tabs, health, repair, .. }| {
            if started.elapsed() >= next_report {
                next_report = started.elapsed() + PROGRESS_INTERVAL;
                let progress = json!({
                    "registering_s": started.elapsed().as_secs(),
                    "tabs": tabs,
                    "backlog": health.backlog_replica_count,
                    "is_coordinating": repair.is_coordinating,
                    "copied_pack_count": repair.copied_pack_count,
                });
                println!("{progress}");
            }
            // The churn of a machine that finished earlier keeps the counts from being exact.
            tabs.counted_count * 100 >= self.arguments.tab_count as u64 * 98
                && health.backlog_replica_count * 100 < self.pack_count
                && repair.is_coordinating
                && (self.arguments.archive_count == 0 || tabs.unarchived_pack_count == 0)
        })
        .await
    }

    /// Returns the tabs' processes, with the churn still running.
    async fn measure_churn(&mut self) -> anyhow::Result<Vec<Process>> {
        let (started, tab_count, pack_count) =
            (Instant::now(), self.arguments.tab_count, self.pack_count);
        let mut tabs = self.start_peers(tab_count, PEERS_PER_PROCESS, |own_tabs| Load::Tabs {
            pack_count,
            tab_count,
            own_tabs,
        })?;
        // Routers that have been running would repair the packs of the tabs that are yet to arrive.
        let own_routers: Vec<_> = self.routers.keys().copied().collect();
        self.start_routers(&own_routers, "restart_of_all_s").await?;
        let archives =
            (0..self.arguments.get_own_archive_count()).map(|index| self.start_archive(index));
        let mut archives = archives.collect::<anyhow::Result<Vec<_>>>()?;
        self.wait_for_registration().await?;
        println!("{}", json!({ "registration_s": started.elapsed().as_secs_f64() }));
        for (index, factor) in self.arguments.churn_factors.clone().into_iter().enumerate() {
            for process in &mut tabs {
                writeln!(process.0.stdin.as_mut().context("no input pipe")?, "{factor}")?;
            }
            sleep(WARM_UP_DURATION).await;
            if !self.arguments.bursts.is_empty() {
                return self.measure_bursts(&mut archives).await.map(|()| tabs);
            }
            self.measure_period(
                &format!("churn {factor}"),
                Duration::from_secs(self.arguments.duration_s),
            )
            .await?;
            if index == 0 {
                if self.arguments.viewer_count > 0 {
                    self.measure_premiere().await?;
                }
                let end = tokio::time::Instant::now() + RESTART_DURATION;
                self.restart_last_router().await?;
                sleep_until(end).await;
            }
        }
        Ok(tabs)
    }

    async fn restart_last_router(&mut self) -> anyhow::Result<()> {
        let router = self.configs.len() - 1;
        if self.arguments.is_own_router(router) {
            self.start_routers(&[router], "restart_after_kill_s").await?;
            let file = fs::metadata(self.configs[router].data_directory.join("catalog.redb"))?;
            println!("{}", json!({ "catalog_disk_mib": (file.blocks() * 512) >> 20 }));
        }
        Ok(())
    }

    async fn start_first_router(&mut self) -> anyhow::Result<()> {
        let Arguments { title_count, segment_count, .. } = self.arguments;
        let revisions = catalog::generate_revisions(title_count, segment_count);
        bootstrap_with_revisions(&self.configs[0], self.client.get_public_key(), revisions)?;
        let chunk_count = u64::from(title_count) * u64::from(catalog::TRACK_COUNT * segment_count);
        let lookups = self.measure_lookups()?;
        println!(
            "{}",
            json!({ "pack_count": self.pack_count, "chunk_count": chunk_count, "mean_lookup_us": lookups })
        );
        self.start_routers(&[0], "first_start_s").await
    }

    async fn measure_commands(&self) -> anyhow::Result<()> {
        let started = Instant::now();
        for index in 0..SAMPLE_COUNT {
            self.client.set_member(PublicKey([index as u8; 32]), "", 0).await?;
        }
        let mean_ms = started.elapsed().as_secs_f64() * 1e3 / f64::from(SAMPLE_COUNT);
        println!("{}", json!({ "mean_command_ms": mean_ms }));
        Ok(())
    }

    async fn run(mut self) -> anyhow::Result<()> {
        if self.arguments.is_own_router(0) {
            self.start_first_router().await?;
        }
        self.wait_until(0, |_| true).await?;
        for router in 1..self.configs.len() {
            if self.arguments.is_own_router(router) {
                self.start_routers(&[router], "catch_up_from_empty_s").await?;
            }
        }
        self.client.wait_until_ready(READY_TIMEOUT).await?;
        if self.arguments.tab_count > 0 {
            sleep(MACHINE_SKEW).await;
            return self.measure_churn().await.map(drop);
        }
        self.measure_commands().await?;
        self.measure_period("idle", Duration::from_secs(3)).await?;
        self.restart_last_router().await
    }
}

fn main() -> anyhow::Result<()> {
    match std::env::var_os(costs::ROUTER_VARIABLE) {
        Some(config_path) => costs::run_metered_router(config_path.as_ref()),
        None => run_benchmark(),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_benchmark() -> anyhow::Result<()> {
    if let Ok(population) = std::env::var(POPULATION_VARIABLE) {
        return serde_json::from_str::<Population>(&population)?.run().await;
    }
    let arguments = Arguments::parse();
    arguments.validate()?;
    let directory = tempfile::tempdir_in(std::path::absolute(&arguments.directory)?)?;
    let secret = arguments.get_secret();
    let configs = arguments.create_router_configs(directory.path(), &secret)?;
    let urls = configs.last().context("no router")?.router_urls.clone();
    let client = OperatorClient::from_config(&OperatorConfig {
        router_urls: urls.clone(),
        operator_secret: secret,
        trusted_certificates_file: configs[0].trusted_certificates_file.clone(),
    })?;
    let pack_count = catalog::count_packs(arguments.title_count);
    Benchmark { arguments, configs, urls, client, pack_count, routers: BTreeMap::new() }.run().await
}
