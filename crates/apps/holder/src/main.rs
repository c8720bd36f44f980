//! The `blindcast-tab` program, which `blindcast tab` and `blindcast archive` run.

use blindcast_holder::{Command, TabArguments};
use blindcast_process::global::{DEFAULT_LOG_FILTER, GlobalOptions};
use clap::{Args, CommandFactory, FromArgMatches, Parser};

/// Volunteer disk space and bandwidth without a browser
#[derive(Parser)]
#[command(name = "blindcast-tab", version, subcommand_negates_reqs = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    global: GlobalOptions,
}

/// Parses the command line, in which `tab` is the default command.
fn parse_arguments() -> Result<(Command, GlobalOptions), clap::Error> {
    let matches = TabArguments::augment_args(Arguments::command()).try_get_matches()?;
    let Arguments { command, global } = Arguments::from_arg_matches(&matches)?;
    match command {
        Some(command) => Ok((command, global)),
        None => Ok((Command::Tab(TabArguments::from_arg_matches(&matches)?), global)),
    }
}

fn main() {
    let (command, global) = parse_arguments().unwrap_or_else(|error| error.exit());
    global.run_program(DEFAULT_LOG_FILTER, || blindcast_holder::run(command))
}
