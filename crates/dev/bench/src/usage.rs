//! CPU and memory figures from `/proc`, which show whether a machine limited the result.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use procfs::{CurrentSI, KernelStats, process::Process};
use serde::{Deserialize, Serialize};

/// How often a coordinator samples usage and looks for failed processes.
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// User and system time since the process started.
    pub cpu_s: f64,
    pub rss_bytes: u64,
}

/// Returns `None` if the process has been reaped.
pub fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let stat = Process::new(pid as i32).and_then(|process| process.stat()).ok()?;
    let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    Some(ProcessUsage { cpu_s, rss_bytes: stat.rss * procfs::page_size() })
}

/// Returns the user and system time of a router's core thread. On one core it has no such thread.
pub fn read_core_thread_cpu_s(pid: u32) -> Option<f64> {
    let threads = Process::new(pid as i32).and_then(|process| process.tasks()).ok()?;
    let mut stats = threads.filter_map(|thread| thread.ok()?.stat().ok());
    let stat = stats.find(|stat| stat.comm == "router-core")?;
    Some((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

/// One machine during one interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UsageSample {
    interval_s: f64,
    core_count: usize,
    /// Includes other programs, the kernel, and time that the hypervisor withheld.
    busy_s: f64,
    udp_drop_count: u64,
    cpu_s_by_kind: BTreeMap<String, f64>,
    max_rss_bytes_by_kind: BTreeMap<String, u64>,
}

/// Cumulative counters.
struct MachineCounters {
    time: Instant,
    core_count: usize,
    idle_s: f64,
    udp_drop_count: u64,
}

impl MachineCounters {
    fn read() -> anyhow::Result<Self> {
        let stats = KernelStats::current()?;
        let idle_ms = stats.total.idle_ms() + stats.total.iowait_ms().unwrap_or(0);
        Ok(Self {
            time: Instant::now(),
            core_count: stats.cpu_time.len(),
            idle_s: idle_ms as f64 / 1e3,
            udp_drop_count: procfs::net::snmp().map_or(0, |snmp| snmp.udp_rcvbuf_errors),
        })
    }
}

pub(crate) struct UsageSampler {
    counters: MachineCounters,
    cpu_s_by_pid: BTreeMap<u32, f64>,
}

impl UsageSampler {
    pub(crate) fn new() -> anyhow::Result<Self> {
        Ok(Self { counters: MachineCounters::read()?, cpu_s_by_pid: BTreeMap::new() })
    }

    /// Covers the time since the previous call. `processes` yields each kind and PID.
    pub(crate) fn take_sample(
        &mut self,
        processes: impl Iterator<Item = (&'static str, u32)>,
    ) -> anyhow::Result<UsageSample> {
        let previous = std::mem::replace(&mut self.counters, MachineCounters::read()?);
        let MachineCounters { time, core_count, idle_s, udp_drop_count } = self.counters;
        let interval_s = (time - previous.time).as_secs_f64();
        let mut sample = UsageSample {
            interval_s,
            core_count,
            busy_s: (interval_s * core_count as f64 - (idle_s - previous.idle_s)).max(0.0),
            udp_drop_count: udp_drop_count.saturating_sub(previous.udp_drop_count),
            ..UsageSample::default()
        };
        let previous_cpu_s = std::mem::take(&mut self.cpu_s_by_pid);
        for (kind, pid) in processes {
            let Some(usage) = read_process_usage(pid) else { continue };
            self.cpu_s_by_pid.insert(pid, usage.cpu_s);
            *sample.cpu_s_by_kind.entry(kind.to_owned()).or_default() +=
                usage.cpu_s - previous_cpu_s.get(&pid).unwrap_or(&0.0);
            let max_rss_bytes = sample.max_rss_bytes_by_kind.entry(kind.to_owned()).or_default();
            *max_rss_bytes = usage.rss_bytes.max(*max_rss_bytes);
        }
        Ok(sample)
    }
}

/// One machine during the measured period. Peaks are those of single samples.
#[derive(Debug, Default, Serialize)]
pub(crate) struct UsageSummary {
    core_count: usize,
    mean_busy_ratio: f64,
    pub(crate) peak_busy_ratio: f64,
    /// Datagrams that the kernel dropped because a socket's receive buffer was full.
    udp_drop_count: u64,
    processes: BTreeMap<String, KindSummary>,
}

#[derive(Debug, Default, Serialize)]
struct KindSummary {
    mean_cores: f64,
    peak_cores: f64,
    /// Of the largest single process.
    max_rss_mib: f64,
}

pub(crate) fn summarize_usage(samples: &[&UsageSample]) -> UsageSummary {
    let total_s: f64 = samples.iter().map(|sample| sample.interval_s).sum();
    let mut summary = UsageSummary::default();
    for sample in samples {
        let busy_core_s = sample.busy_s / sample.core_count as f64;
        summary.core_count = sample.core_count;
        summary.mean_busy_ratio += busy_core_s / total_s;
        summary.peak_busy_ratio = summary.peak_busy_ratio.max(busy_core_s / sample.interval_s);
        summary.udp_drop_count += sample.udp_drop_count;
        for (kind, cpu_s) in &sample.cpu_s_by_kind {
            let rss_bytes = sample.max_rss_bytes_by_kind.get(kind).copied().unwrap_or(0);
            let figures = summary.processes.entry(kind.clone()).or_default();
            figures.mean_cores += cpu_s / total_s;
            figures.peak_cores = figures.peak_cores.max(cpu_s / sample.interval_s);
            figures.max_rss_mib = figures.max_rss_mib.max(rss_bytes as f64 / f64::from(1 << 20));
        }
    }
    summary
}
