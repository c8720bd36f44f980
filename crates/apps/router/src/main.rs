//! The `blindcast-router` program, which `blindcast router` and the operator's commands run.

use blindcast_process::global::{DEFAULT_LOG_FILTER, GlobalOptions};
use clap::Parser;

/// The core thread waits mostly for memory, which this allocator keeps in huge pages. It also frees the workers'
/// buffers without a lock (journal/core-thread-cost.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
