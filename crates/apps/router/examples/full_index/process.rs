//! Child processes and their resource usage.

use std::{
    fs,
    process::{Child, Command, Stdio},
};

use anyhow::Context;
use blindcast_bench::{read_core_thread_cpu_s, read_process_usage};
use blindcast_router::RouterConfig;
use rustix::process::{Pid, Signal, kill_process};

use crate::{arguments::Arguments, costs};

/// Killed with SIGKILL when dropped.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    pub(crate) fn start_router(
        arguments: &Arguments,
        config: &RouterConfig,
    ) -> anyhow::Result<Self> {
        let path = config.data_directory.with_extension("toml");
        fs::write(&path, toml::to_string(config)?)?;
        if arguments.cost_table.is_some() {
            let mut command = Command::new(std::env::current_exe()?);
            let samples = fs::File::create(costs::get_sample_path(config))?;
            return Ok(Self(command.env(costs::ROUTER_VARIABLE, path).stdout(samples).spawn()?));
        }
        let binary = &arguments.binary;
        let mut command = Command::new(binary);
        command.args(["router", "--config-file"]).arg(path).stdout(Stdio::null());
        Ok(Self(command.spawn().with_context(|| format!("cannot run {}", binary.display()))?))
    }

    /// Sends SIGSTOP.
    pub(crate) fn pause(&self) -> anyhow::Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), Signal::STOP)?)
    }

    fn open_procfs(&self) -> procfs::ProcResult<procfs::process::Process> {
        procfs::process::Process::new(self.0.id() as i32)
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.open_procfs().and_then(|process| process.stat()).is_ok_and(|stat| stat.state == 'Z')
    }

    pub(crate) fn read_peak_rss_mib(&self) -> anyhow::Result<u64> {
        Ok(self.open_procfs()?.status()?.vmhwm.context("no VmHWM")? >> 10)
    }

    pub(crate) fn read_cpu_s(&self) -> anyhow::Result<f64> {
        Ok(read_process_usage(self.0.id()).context("the router has ended")?.cpu_s)
    }

    pub(crate) fn read_core_thread_cpu_s(&self) -> f64 {
        read_core_thread_cpu_s(self.0.id()).unwrap_or(0.0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
