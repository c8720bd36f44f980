//! Runs scenarios on real processes.

mod arguments;
mod barrier;
mod coordinator;
mod history;
mod host_table;
mod merge;
mod nodes;
mod process_name;
mod run_directory;
mod secrets;
mod topology;
mod usage;

use std::path::PathBuf;

use anyhow::Context;
use blindcast_holder::create_runtime;
use blindcast_process::{global::print_line, process_group};

use crate::arguments::{BenchArguments, BenchCommand};
pub use crate::usage::{ProcessUsage, read_core_thread_cpu_s, read_process_usage};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a scenario on real processes, sockets and disks
    Bench(Box<BenchArguments>),
    /// One node of a benchmark
    #[command(hide = true)]
    BenchProcess(nodes::ProcessArguments),
    /// End the process group and delete DIRECTORY when standard input closes
    #[command(hide = true)]
    CleanupProcess { directory: Option<PathBuf> },
}

/// The running program must accept [`Command`], because it starts itself.
pub fn run(command: Command, is_json: bool) -> anyhow::Result<()> {
    match command {
        Command::Bench(arguments) => run_bench(*arguments, is_json),
        Command::BenchProcess(arguments) => nodes::run_process(arguments),
        Command::CleanupProcess { directory } => {
            create_runtime()?.block_on(process_group::run_cleanup(directory.as_deref()))
        }
    }
}

fn run_bench(arguments: BenchArguments, is_json: bool) -> anyhow::Result<()> {
    if let Some(BenchCommand::Merge { histories, failed_machines, report }) = arguments.command {
        let merged = merge::merge_files(&histories, &failed_machines)?;
        return merged.publish(report.as_deref(), is_json, print_line);
    }
    let scenario_arguments = arguments.scenario.context("expected a scenario FILE")?;
    let run = coordinator::run_machine(scenario_arguments.load_scenario()?, &arguments.run);
    match create_runtime()?.block_on(run)? {
        Some(report) => {
            report.publish(scenario_arguments.report.as_deref(), is_json, print_line)?
        }
        None if is_json => print_line(serde_json::json!({ "history": arguments.run.history }))?,
        None => print_line("Pass every machine's history to `blindcast bench merge`.")?,
    }
    Ok(())
}
