//! The `blindcast` binary: argument parsing and dispatch.
//!
//! It starts no runtime and no thread, because each command has its own memory budget.

mod demo;
mod global;
mod runtime;
mod tab_program;
mod viewer;

use std::io::Write;

use clap::{CommandFactory, Parser};

use crate::{
    global::GlobalOptions,
    runtime::{print_report, run_interruptibly, run_until_signal},
};

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    global: GlobalOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the segment at a time as a playable MP4
    Seek(viewer::SeekOptions),
    /// Write everything that a link grants to a file
    Download(viewer::DownloadOptions),
    /// Serve a link as loopback HLS and DASH URLs for mpv, VLC or ffplay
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
    arguments.global.initialize_logging(is_simulation)?;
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
        Command::Volunteer(command) => {
            if matches!(command, blindcast_volunteer::Command::Tab(_)) {
                tab_program::execute_tab_program();
            }
            blindcast_volunteer::run(command)
        }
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

fn main() {
    let arguments = Arguments::parse();
    let is_json = arguments.global.json;
    global::exit_with_result(run_command(arguments), is_json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_no_conflicting_commands_or_options() {
        Arguments::command().debug_assert();
    }
}
