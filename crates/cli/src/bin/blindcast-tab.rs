//! `blindcast tab` as a program of its own, which is smaller on disk and in memory.

#[path = "../logging.rs"]
mod logging;

use std::process::ExitCode;

use clap::Parser;

use crate::logging::{LogOptions, initialize_logging};

/// Volunteer disk space and bandwidth without a browser
#[derive(Parser)]
#[command(name = "blindcast-tab", version)]
struct Arguments {
    #[command(flatten)]
    tab: blindcast_volunteer::TabArguments,
    #[command(flatten)]
    log: LogOptions,
}

fn main() -> ExitCode {
    let Arguments { tab, log } = Arguments::parse();
    let result = initialize_logging(&log, "warn,blindcast=info")
        .and_then(|()| blindcast_volunteer::run_tab(tab));
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
