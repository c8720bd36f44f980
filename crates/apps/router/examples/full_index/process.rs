//! Child processes and their resource usage.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::Context;
use blindcast_bench::read_process_usage;
use blindcast_router::RouterConfig;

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

    fn open_procfs(&self) -> procfs::ProcResult<procfs::process::Process> {
        procfs::process::Process::new(self.0.id() as i32)
    }

    pub(crate) fn read_peak_rss_mib(&self) -> anyhow::Result<u64> {
        Ok(self.open_procfs()?.status()?.vmhwm.context("no VmHWM")? >> 10)
    }

    pub(crate) fn read_cpu_s(&self) -> anyhow::Result<f64> {
        Ok(read_process_usage(self.0.id()).context("the router has ended")?.cpu_s)
    }

    pub(crate) fn read_thread_cpu_s(&self, name: &str) -> anyhow::Result<f64> {
        let stats = self.open_procfs()?.tasks()?.filter_map(|thread| thread.ok()?.stat().ok());
        let tick_count: u64 =
            stats.filter(|stat| stat.comm == name).map(|stat| stat.utime + stat.stime).sum();
        Ok(tick_count as f64 / procfs::ticks_per_second() as f64)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
