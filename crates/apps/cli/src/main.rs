//! The `blindcast` binary: argument parsing and dispatch.
//!
//! It starts no runtime and no thread, because each command has its own memory budget.

mod cluster;
mod demo;
mod programs;
mod runtime;
mod viewer;

use std::io::Write;

use blindcast_holder::create_runtime;
use blindcast_process::{
    global::{DEFAULT_LOG_FILTER, GlobalOptions},
    process_group::run_cleanup,
};
use clap::{CommandFactory, Parser};

use crate::{
    programs::{ForwardedArguments, execute_program},
    runtime::{print_report, run_interruptibly, run_until_signal},
};

/// A storefront's threads free each other's buffers, which cost it a third of its time in the system's allocator
/// (journal/storefront-load.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    Owner(blindcast_client::Command),
    #[command(flatten)]
    Holder(blindcast_holder::Command),
    #[command(flatten)]
    Storefront(blindcast_storefront::Command),
    #[command(flatten)]
    Router(blindcast_router::Command),
    #[command(flatten)]
    Edge(blindcast_edge::Command),
    /// Run routers, tabs and a storefront on this machine until SIGTERM
    Cluster(cluster::ClusterArguments),
    /// End the process group when standard input closes
    #[command(hide = true)]
    CleanupProcess,
    /// Run a scenario in virtual time
    Sim(ForwardedArguments),
    /// Simulate small randomized fault scenarios, and fail if any breaks a promise
    Sweep(ForwardedArguments),
    /// Run a scenario on real processes, sockets and disks
    Bench(ForwardedArguments),
    /// Start a local cluster, upload a film, kill tabs and seek it
    Demo(demo::DemoOptions),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command, global: &GlobalOptions) -> anyhow::Result<()> {
    let (config_path, is_json) = (global.config.as_deref(), global.json);
    match command {
        Command::Seek(mut options) => {
            options.link.read_standard_input()?;
            print_report(&run_interruptibly(viewer::run_seek(options, config_path))?, is_json)
        }
        Command::Download(mut options) => {
            options.link.read_standard_input()?;
            print_report(&run_interruptibly(viewer::run_download(options, config_path))?, is_json)
        }
        Command::Play(mut options) => {
            options.link.read_standard_input()?;
            run_until_signal(viewer::run_play(options, config_path, is_json))
        }
        Command::Owner(command) => blindcast_client::run(
            command,
            config_path,
            is_json,
            blindcast_storefront::count_running_paid_rentals,
            viewer::download_subtitles,
        ),
        Command::Holder(_) => execute_program("blindcast-tab"),
        Command::Storefront(command) => {
            blindcast_storefront::run(command, config_path, is_json, viewer::download_subtitles)
        }
        Command::Router(_) => execute_program("blindcast-router"),
        Command::Edge(_) => execute_program("blindcast-edge"),
        Command::Cluster(arguments) => {
            create_runtime()?.block_on(cluster::run_cluster(arguments, is_json))
        }
        Command::CleanupProcess => create_runtime()?.block_on(run_cleanup(None)),
        Command::Sim(_) | Command::Sweep(_) => execute_program("blindcast-sim"),
        Command::Bench(_) => execute_program("blindcast-bench"),
        Command::Demo(options) => run_until_signal(demo::run_demo(options, is_json)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "blindcast", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}

fn main() {
    let Arguments { command, global } = Arguments::parse();
    global.run_program(DEFAULT_LOG_FILTER, || run_command(command, &global))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_no_conflicting_commands_or_options() {
        Arguments::command().debug_assert();
    }
}
