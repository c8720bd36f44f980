//! Clusters of real processes: `cluster` for use and tests, and `bench` for scenarios.

mod arguments;
mod barrier;
mod cluster;
mod coordinator;
mod files;
mod history;
mod merge;
mod nodes;
mod ports;
mod process_group;
mod run_directory;
mod secrets;
mod topology;
mod usage;

use std::path::PathBuf;

use anyhow::Context;
use blindcast_volunteer::create_runtime;

use crate::arguments::{BenchArguments, BenchCommand};
pub use crate::{
    ports::find_free_ports,
    usage::{ProcessUsage, read_process_usage},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run routers, tabs and a storefront on this machine until SIGTERM
    Cluster(cluster::ClusterArguments),
    /// Run a scenario on real processes, sockets and disks
    Bench(Box<BenchArguments>),
    /// One node of a benchmark
    #[command(hide = true)]
    BenchProcess(nodes::ProcessArguments),
    /// End the process group and delete DIRECTORY when standard input closes
    #[command(hide = true)]
    CleanupProcess { directory: Option<PathBuf> },
}

/// The running program must accept [`Command`] and the node commands, because it starts itself.
pub fn run(command: Command, is_json: bool) -> anyhow::Result<()> {
    match command {
        Command::Cluster(arguments) => {
            create_runtime()?.block_on(cluster::run_cluster(arguments, is_json))
        }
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
        return Ok(merged.publish(report.as_deref(), is_json)?);
    }
    let scenario_arguments = arguments.scenario.context("expected a scenario FILE")?;
    let run = coordinator::run_machine(scenario_arguments.load_scenario()?, &arguments.run);
    match create_runtime()?.block_on(run)? {
        Some(report) => report.publish(scenario_arguments.report.as_deref(), is_json)?,
        None if is_json => println!("{}", serde_json::json!({ "history": arguments.run.history })),
        None => println!("Pass every machine's history to `blindcast bench merge`."),
    }
    Ok(())
}
