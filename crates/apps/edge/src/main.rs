//! The `blindcast-edge` program, which `blindcast edge` runs.

use blindcast_process::global::{DEFAULT_LOG_FILTER, GlobalOptions};
use clap::Parser;

/// Add uplink to a cluster
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: blindcast_edge::Command,
    #[command(flatten)]
    global: GlobalOptions,
}

fn main() {
    let Arguments { command, global } = Arguments::parse();
    global.run_program(DEFAULT_LOG_FILTER, || blindcast_edge::run(command))
}
