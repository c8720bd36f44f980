//! The `blindcast-bench` program, which `blindcast bench` runs.

use blindcast_process::global::{DEFAULT_LOG_FILTER, GlobalOptions};
use clap::Parser;

/// Run scenarios on real processes
#[derive(Parser)]
#[command(version, bin_name = "blindcast")]
struct Arguments {
    #[command(subcommand)]
    command: blindcast_bench::Command,
    #[command(flatten)]
    global: GlobalOptions,
}

fn main() {
    let Arguments { command, global } = Arguments::parse();
    global.run_program(DEFAULT_LOG_FILTER, || blindcast_bench::run(command, global.json))
}
