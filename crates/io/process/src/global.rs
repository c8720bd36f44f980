//! The options and the error output that every command has, in every program.

use std::{
    env,
    fmt::Display,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use blindcast_native::exit_process;
use tracing_subscriber::{
    Layer,
    filter::{LevelFilter, Targets, filter_fn},
    layer::SubscriberExt,
    util::SubscriberInitExt,
};

pub const DEFAULT_LOG_FILTER: &str = "warn,blindcast=info";

/// Returns `path`, or else `blindcast/client.toml` in the user's configuration directory.
pub fn locate_client_config(path: Option<&Path>) -> Option<PathBuf> {
    let directory = (env::var_os("XDG_CONFIG_HOME").filter(|value| !value.is_empty()))
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".config")));
    path.map(Path::to_owned).or_else(|| Some(directory?.join("blindcast/client.toml")))
}

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    pub json: bool,
    /// Client configuration file
    #[arg(long, global = true, env = "BLINDCAST_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Log filter, such as `debug` or `warn,blindcast_router=debug`
    #[arg(long, global = true, env = "BLINDCAST_LOG", value_name = "FILTER")]
    log: Option<String>,
    /// Format of log lines
    #[arg(long, global = true, env = "BLINDCAST_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl GlobalOptions {
    /// Runs `command` with logging to standard error, and ends the process with its result.
    pub fn run_program(
        &self,
        default_log_filter: &str,
        command: impl FnOnce() -> anyhow::Result<()>,
    ) -> ! {
        let result = self.initialize_logging(default_log_filter).and_then(|()| command());
        exit_with_result(result, self.json, self.log_format)
    }

    fn initialize_logging(&self, default_filter: &str) -> anyhow::Result<()> {
        let filter = self.log.as_deref().unwrap_or(default_filter);
        let targets: Targets =
            filter.parse().with_context(|| format!("invalid log filter {filter:?}"))?;
        let layer = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(io::stderr);
        let layer = match self.log_format {
            LogFormat::Text => layer.boxed(),
            LogFormat::Json => layer.json().boxed(),
        };
        // Below this level, libraries print headers and payloads, which hold tokens and tickets.
        let is_free_of_secrets = filter_fn(|metadata| {
            metadata.target().starts_with("blindcast") || *metadata.level() <= LevelFilter::INFO
        });
        tracing_subscriber::registry().with(layer).with(targets).with(is_free_of_secrets).init();
        Ok(())
    }
}

/// Unlike `println!`, does not panic if standard output is full or closed.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    // One write, which a reader such as `head -1` cannot interrupt.
    io::stdout()
        .write_all(format!("{text}\n").as_bytes())
        .context("cannot write to standard output")
}

/// Prints a command's error, if any, and ends the process.
fn exit_with_result(result: anyhow::Result<()>, is_json: bool, log_format: LogFormat) -> ! {
    let Err(error) = result else { exit_process(0) };
    let line = match log_format {
        LogFormat::Text => format!("error: {error:#}"),
        // Not an event, which the log filter could drop, or whose subscriber may be the failure.
        LogFormat::Json => {
            let fields = serde_json::json!({ "message": format!("{error:#}") });
            serde_json::json!({ "level": "ERROR", "fields": fields }).to_string()
        }
    };
    writeln!(io::stderr(), "{line}").ok();
    if is_json {
        print_line(serde_json::json!({ "error": format!("{error:#}") })).ok();
    }
    exit_process(1)
}
