//! The `blindcast` binary: argument parsing and dispatch.
//!
//! It starts no runtime and no thread, because each command has its own memory budget.

mod demo;
mod logging;
mod runtime;
mod viewer;

use std::{io::Write, path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser};

use crate::{
    logging::{LogOptions, initialize_logging},
    runtime::{print_report, run_interruptibly, run_until_signal},
};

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
    /// Write the segment at a time as a playable MP4
    Seek(viewer::SeekOptions),
    /// Write everything that a link grants to a file
    Download(viewer::DownloadOptions),
    /// Serve a link as a loopback HLS URL for mpv, VLC or ffplay
    Play(viewer::PlayOptions),
    #[command(flatten)]
    Publisher(blindcast_publisher::Command),
    #[command(flatten)]
    Volunteer(blindcast_volunteer::Command),
    #[command(flatten)]
    Storefront(blindcast_storefront::Command),
    #[command(flatten)]
    Sim(blindcast_sim::Command),
    #[command(flatten)]
    Server(blindcast_server::Command),
    #[command(flatten)]
    Bench(blindcast_bench::Command),
    /// Start a local cluster, upload a film, kill tabs and seek it
    Demo(demo::DemoOptions),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // A simulation runs thousands of nodes, whose log lines carry no virtual time.
    let is_simulation = matches!(arguments.command, Command::Sim(_));
    initialize_logging(&arguments.log, if is_simulation { "off" } else { "warn,blindcast=info" })?;
    let (config_path, is_json) = (arguments.global.config.as_deref(), arguments.global.json);
    match arguments.command {
        Command::Seek(options) => {
            print_report(&run_interruptibly(viewer::run_seek(options, config_path))?, is_json)
        }
        Command::Download(options) => {
            print_report(&run_interruptibly(viewer::run_download(options, config_path))?, is_json)
        }
        Command::Play(options) => run_until_signal(viewer::run_play(options, config_path, is_json)),
        Command::Publisher(command) => blindcast_publisher::run(command, config_path, is_json),
        Command::Volunteer(command) => blindcast_volunteer::run(command),
        Command::Storefront(command) => blindcast_storefront::run(command, config_path, is_json),
        Command::Sim(command) => blindcast_sim::run(command, is_json),
        Command::Server(command) => blindcast_server::run(command, config_path, is_json),
        Command::Bench(command) => blindcast_bench::run(command, is_json),
        Command::Demo(options) => run_until_signal(demo::run_demo(options, is_json)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "blindcast", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_no_conflicting_commands_or_options() {
        Arguments::command().debug_assert();
    }
}
