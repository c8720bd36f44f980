//! Child processes and their resource usage.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::Context;
use blindcast_server::RouterConfig;

/// Linux reports CPU time in units of this many per second.
const TICKS_PER_SECOND: f64 = 100.0;

/// Killed with SIGKILL when dropped.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    pub(crate) fn start_router(binary: &Path, config: &RouterConfig) -> anyhow::Result<Self> {
        let path = config.data_directory.with_extension("toml");
        fs::write(&path, toml::to_string(config)?)?;
        let mut command = Command::new(binary);
        command.args(["router", "--config-file"]).arg(path).stdout(Stdio::null());
        Ok(Self(command.spawn().with_context(|| format!("cannot run {}", binary.display()))?))
    }

    pub(crate) fn read_peak_rss_mib(&self) -> anyhow::Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        Ok(value.context("no VmHWM")?.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
    }

    pub(crate) fn read_cpu_s(&self) -> anyhow::Result<f64> {
        parse_cpu_s(&fs::read_to_string(format!("/proc/{}/stat", self.0.id()))?)
    }

    pub(crate) fn read_thread_cpu_s(&self, name: &str) -> anyhow::Result<f64> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.0.id()))?.flatten();
        let stats =
            threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
        stats
            .filter(|stat| stat.contains(&format!("({name})")))
            .map(|stat| parse_cpu_s(&stat))
            .sum()
    }
}

fn parse_cpu_s(stat: &str) -> anyhow::Result<f64> {
    let (_, fields) = stat.rsplit_once(')').context("malformed stat file")?;
    let user_and_system = fields.split_whitespace().skip(11).take(2).map(str::parse::<f64>);
    Ok(user_and_system.sum::<Result<f64, _>>()? / TICKS_PER_SECOND)
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
