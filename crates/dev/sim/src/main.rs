//! The `blindcast-sim` program, which `blindcast sim` runs.

use blindcast_process::global::GlobalOptions;
use clap::Parser;

/// Run scenarios in virtual time
#[derive(Parser)]
#[command(version, bin_name = "blindcast")]
struct Arguments {
    #[command(subcommand)]
    command: blindcast_sim::Command,
    #[command(flatten)]
    global: GlobalOptions,
}

fn main() {
    let Arguments { command, global } = Arguments::parse();
    // A simulation runs thousands of nodes, whose log lines carry no virtual time.
    global.run_program("off", || blindcast_sim::run(command, global.json))
}
