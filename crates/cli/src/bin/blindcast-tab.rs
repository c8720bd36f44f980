//! `blindcast tab` as a program of its own, which is smaller on disk and in memory.

#[path = "../global.rs"]
mod global;

use clap::Parser;

use crate::global::{GlobalOptions, exit_with_result};

/// Volunteer disk space and bandwidth without a browser
#[derive(Parser)]
#[command(name = "blindcast-tab", version)]
struct Arguments {
    /// The command's name, when `blindcast tab` passes its arguments on.
    #[arg(hide = true, value_parser = ["tab"])]
    _command: Option<String>,
    #[command(flatten)]
    tab: blindcast_volunteer::TabArguments,
    #[command(flatten)]
    global: GlobalOptions,
}

fn main() {
    let Arguments { tab, global, .. } = Arguments::parse();
    let result = global.initialize_logging(false).and_then(|()| blindcast_volunteer::run_tab(tab));
    exit_with_result(result, global.json)
}
