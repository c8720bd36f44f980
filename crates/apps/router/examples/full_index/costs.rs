//! Measures the CPU time of each kind of work on the routers' core threads and workers, for `sim`.
//!
//! It reads the thread's CPU clock, so time in which other programs ran does not count.

use std::{
    collections::BTreeMap,
    fmt::Write,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::ensure;
use blindcast_native::{Activity, DriverConfig, get_time};
use blindcast_protocol::Timestamp;
use blindcast_router::{RouterConfig, create_runtime, start_router_with};
use blindcast_testkit::router_costs::{Cost, Work, WorkKind, WorkTotals};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// That of the router program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Names the configuration file of the router that this program then runs.
pub(crate) const ROUTER_VARIABLE: &str = "FULL_INDEX_METERED_ROUTER";

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// A kind that occurred less often has no reliable cost.
const MIN_WORK_COUNT: f64 = 100.0;

/// The bursts fill it at once. A running router's cache is full too, so its blocks reuse memory and fault no pages.
const SCENE_CACHE_MIB: usize = 32;

/// A longer step is printed with its end, which `perf record --clockid monotonic` uses too.
const LONG_STEP_US: f64 = 10_000.0;

const FIT_ROUND_COUNT: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
struct Sample {
    start: Timestamp,
    totals: BTreeMap<WorkKind, WorkTotals>,
    /// Of all other threads.
    worker_cpu_us: f64,
    /// The longest activity of each kind, for which a seek may wait.
    max_cpu_us: BTreeMap<WorkKind, u64>,
}

/// Attributes the thread's CPU time to its current work, and prints each sample as a line of JSON.
struct Meter {
    kind: WorkKind,
    last_reading_us: Option<f64>,
    last_worker_reading_us: f64,
    last_timeout: Timestamp,
    sample: Sample,
}

fn read_clock_us(clock: ClockId) -> f64 {
    let reading = clock_gettime(clock);
    reading.tv_sec as f64 * 1e6 + reading.tv_nsec as f64 / 1e3
}

impl Meter {
    fn start_activity(&mut self, activity: Activity<'_>) {
        let reading_us = read_clock_us(ClockId::ThreadCPUTime);
        let previous_us = self.last_reading_us.replace(reading_us).unwrap_or(reading_us);
        self.sample.totals.entry(self.kind).or_default().cpu_us += reading_us - previous_us;
        let max_us = self.sample.max_cpu_us.entry(self.kind).or_default();
        *max_us = (*max_us).max((reading_us - previous_us) as u64);
        if reading_us - previous_us >= LONG_STEP_US {
            let (kind, cpu_us) = (self.kind, (reading_us - previous_us) as u64);
            let end_s = read_clock_us(ClockId::Monotonic) / 1e6;
            eprintln!(
                "{}",
                serde_json::json!({ "long_step": kind, "cpu_us": cpu_us, "end_s": end_s })
            );
        }
        match activity {
            Activity::Receive => self.kind = WorkKind::Receive,
            Activity::Transmit => self.kind = WorkKind::Send,
            Activity::Input(input) => {
                self.start_work(Work::for_reception(input));
                self.start_work(Work::for_input(input));
            }
            Activity::Output(output) => {
                Work::for_output(output).into_iter().for_each(|work| self.start_work(work));
            }
            Activity::Timeout => {
                let now = get_time();
                if now - self.sample.start >= SAMPLE_INTERVAL {
                    let worker_us = read_clock_us(ClockId::ProcessCPUTime) - reading_us;
                    self.sample.worker_cpu_us =
                        worker_us - std::mem::replace(&mut self.last_worker_reading_us, worker_us);
                    let next = Sample { start: now, ..Sample::default() };
                    let sample = std::mem::replace(&mut self.sample, next);
                    println!("{}", serde_json::json!(sample));
                }
                let previous = std::mem::replace(&mut self.last_timeout, now);
                self.start_work(Work::for_timeout(now - previous));
            }
        }
    }

    fn start_work(&mut self, work: Work) {
        self.kind = work.kind;
        let totals = self.sample.totals.entry(work.kind).or_default();
        totals.count += 1.0;
        totals.unit_count += work.unit_count;
    }
}

pub(crate) fn run_metered_router(config_path: &Path) -> anyhow::Result<()> {
    ensure!(blindcast_native::has_several_cores(), "on one core a router has no core thread");
    let mut config: RouterConfig = toml::from_str(&fs::read_to_string(config_path)?)?;
    config.limits.scene_cache_mib = SCENE_CACHE_MIB;
    let meter = Mutex::new(Meter {
        kind: WorkKind::Receive,
        last_reading_us: None,
        last_worker_reading_us: 0.0,
        last_timeout: get_time(),
        sample: Sample::default(),
    });
    let observe = move |activity: Activity<'_>| {
        meter.lock().expect("a panic ends the core thread").start_activity(activity);
    };
    let driver_config = DriverConfig { observer: Some(Arc::new(observe)), ..Default::default() };
    create_runtime()?
        .block_on(async { start_router_with(config, driver_config).await?.wait().await })
}

/// The file that receives the output of a metered router.
pub(crate) fn get_sample_path(config: &RouterConfig) -> PathBuf {
    config.data_directory.with_extension("jsonl")
}

/// Divides the workers' time, which has one clock, between sessions and messages. Each of the two costs is
/// fitted in turn to what the other leaves, which converges to the least-squares solution.
fn add_worker_totals(samples: &mut [Sample]) {
    let list_totals = |kinds: &[WorkKind]| {
        Vec::from_iter(samples.iter().map(|sample| {
            let parts = kinds.iter().filter_map(|kind| sample.totals.get(kind));
            let (count, unit_count) = (
                parts.clone().map(|part| part.count).sum(),
                parts.map(|part| part.unit_count).sum(),
            );
            WorkTotals { count, unit_count, cpu_us: 0.0 }
        }))
    };
    let mut sessions = list_totals(&[WorkKind::Hello]);
    let mut messages = list_totals(&[WorkKind::Receive, WorkKind::Send]);
    let assign_remainder = |rows: &mut [WorkTotals], others: &[WorkTotals]| {
        let cost = Cost::fit_samples(others);
        for ((row, other), sample) in rows.iter_mut().zip(others).zip(&*samples) {
            row.cpu_us = sample.worker_cpu_us - cost.get_cpu_us(other.count, other.unit_count);
        }
    };
    for _ in 0..FIT_ROUND_COUNT {
        assign_remainder(&mut messages, &sessions);
        assign_remainder(&mut sessions, &messages);
    }
    for ((sample, sessions), messages) in samples.iter_mut().zip(sessions).zip(messages) {
        sample
            .totals
            .extend([(WorkKind::WorkerSession, sessions), (WorkKind::WorkerMessage, messages)]);
    }
}

/// Fits the costs to the routers' samples since `start`, and writes their table to `path`.
pub(crate) fn write_cost_table(
    configs: &[RouterConfig],
    start: Timestamp,
    path: &Path,
) -> anyhow::Result<()> {
    let mut samples = Vec::new();
    for config in configs {
        let text = fs::read_to_string(get_sample_path(config))?;
        // The router may be writing its last line.
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            samples.push(serde_json::from_str::<Sample>(line)?);
        }
    }
    samples.retain(|sample| sample.start >= start);
    add_worker_totals(&mut samples);
    let arguments = Vec::from_iter(std::env::args().skip(1)).join(" ");
    let mut table = format!(
        "# CPU time of a router's core thread and workers. `WorkKind` defines the kinds and their units. Written by\n\
         # cargo run --release --example full_index -- {arguments}\n"
    );
    let get_max_us = |kind| samples.iter().filter_map(|sample| sample.max_cpu_us.get(kind)).max();
    let max_cpu_us = BTreeMap::from_iter(WorkKind::ALL.iter().map(|kind| (kind, get_max_us(kind))));
    println!("{}", serde_json::json!({ "max_cpu_us": max_cpu_us }));
    for kind in WorkKind::ALL {
        let rows =
            Vec::from_iter(samples.iter().filter_map(|sample| sample.totals.get(kind).copied()));
        let count: f64 = rows.iter().map(|row| row.count).sum();
        ensure!(
            count >= MIN_WORK_COUNT,
            "the bursts caused {kind:?} {count} times, expected at least {MIN_WORK_COUNT}"
        );
        let cpu_s = rows.iter().map(|row| row.cpu_us).sum::<f64>() / 1e6;
        let Cost { fixed_us, unit_us } = Cost::fit_samples(&rows);
        let unit = if unit_us > 0.0 { format!(", unit_us = {unit_us:.2}") } else { String::new() };
        let name = serde_json::json!(kind);
        let entry =
            format!("{} = {{ fixed_us = {fixed_us:.1}{unit} }}", name.as_str().unwrap_or_default());
        writeln!(table, "{entry:<52}# {count} times in {cpu_s:.2} s")?;
    }
    Ok(fs::write(path, table)?)
}
