//! Log output on standard error.

use anyhow::Context;
use tracing_subscriber::{Layer, filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct LogOptions {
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

/// Installs the global subscriber. `default_filter` applies unless `options` name a filter.
pub(crate) fn initialize_logging(options: &LogOptions, default_filter: &str) -> anyhow::Result<()> {
    let filter = options.log.as_deref().unwrap_or(default_filter);
    let targets: Targets =
        filter.parse().with_context(|| format!("invalid log filter {filter:?}"))?;
    let layer = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(std::io::stderr);
    let layer = match options.log_format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().boxed(),
    };
    tracing_subscriber::registry().with(layer).with(targets).init();
    Ok(())
}
