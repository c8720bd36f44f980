//! The `blindcast-router` program, which `blindcast router` and the operator's commands run.

use blindcast_process::global::{DEFAULT_LOG_FILTER, GlobalOptions};
use clap::Parser;

/// Run and administer routers
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: blindcast_router::Command,
    #[command(flatten)]
    global: GlobalOptions,
}

fn main() {
    let Arguments { command, global } = Arguments::parse();
    global.run_program(DEFAULT_LOG_FILTER, || {
        blindcast_router::run(command, global.config.as_deref(), global.json)
    })
}
