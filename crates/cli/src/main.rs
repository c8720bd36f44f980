//! The `blindcast` binary: argument parsing and dispatch.
//!
//! It starts no runtime and no thread, because each command has its own memory budget.

mod logging;

use std::{path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser};

use crate::logging::{LogOptions, initialize_logging};

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    global: GlobalOptions,
    #[command(flatten)]
    log: LogOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
struct GlobalOptions {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    json: bool,
    /// Client configuration file
    #[arg(long, global = true, env = "BLINDCAST_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    initialize_logging(&arguments.log, "warn,blindcast=info")?;
    match arguments.command {
        Command::Completions { shell } => {
            let mut command = Arguments::command();
            clap_complete::generate(shell, &mut command, "blindcast", &mut std::io::stdout());
            Ok(())
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let is_json = arguments.global.json;
    match run_command(arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if is_json {
                println!("{}", serde_json::json!({ "error": format!("{error:#}") }));
            }
            ExitCode::FAILURE
        }
    }
}
