//! The command line of routers and of the operator.

mod archives;
mod catalog;
mod edges;
mod members;
mod operator_file;
mod options;
mod pack_verification;
mod report;
mod routers;
mod saved_summary;

use std::{
    env,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use blindcast_native::{DriverConfig, listen_for_termination};
use serde_json::json;

use self::{
    archives::ArchivesCommand,
    catalog::CatalogCommand,
    edges::EdgesCommand,
    members::MemberCommand,
    options::{OperatorOptions, RouterOptions, load_client},
    report::Report,
    routers::RoutersCommand,
    saved_summary::save_summary,
};
use crate::{
    RouterConfig, create_runtime, process::start_router_in_mode, startup::StartMode,
    store::StoreFailure,
};

/// Set in the environment of a router that has replaced its process after a storage failure.
const REOPENING_VARIABLE: &str = "BLINDCAST_ROUTER_IS_REOPENING";
/// Limits the rate at which a router with a failing disk drops its sessions.
const REOPENING_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a router until SIGTERM, which drains it
    Router {
        #[command(flatten)]
        options: RouterOptions,
        /// Make requires_archive true by default, as it is with TLS
        #[arg(long)]
        require_archive: bool,
    },
    /// Enroll owners and set their quotas (operator)
    Member {
        #[command(flatten)]
        operator: OperatorOptions,
        #[command(subcommand)]
        command: MemberCommand,
    },
    /// List, add and remove the cluster's routers (operator)
    Routers {
        #[command(flatten)]
        operator: OperatorOptions,
        #[command(subcommand)]
        command: RoutersCommand,
    },
    /// List, retire and readmit the cluster's archive nodes (operator)
    Archives {
        #[command(flatten)]
        operator: OperatorOptions,
        #[command(subcommand)]
        command: ArchivesCommand,
    },
    /// Create and revoke the tokens of edges, and list those that run (operator)
    Edges {
        #[command(flatten)]
        operator: OperatorOptions,
        #[command(subcommand)]
        command: EdgesCommand,
    },
    /// Create, back up, restore and moderate the catalog (operator)
    Catalog {
        #[command(flatten)]
        operator: OperatorOptions,
        #[command(subcommand)]
        command: CatalogCommand,
    },
    /// Print the dashboard's URL and a read-only token for it and for /metrics (operator)
    Dashboard {
        #[command(flatten)]
        operator: OperatorOptions,
        /// Validity of the token
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration)]
        expires: Duration,
        /// Revoke this token, or the one in this dashboard URL, instead
        #[arg(long, value_name = "TOKEN", conflicts_with = "expires")]
        revoke: Option<String>,
    },
}

/// Runs `command`. `client_config_path` only locates the operator's credentials.
pub fn run(
    command: Command,
    client_config_path: Option<&Path>,
    is_json: bool,
) -> anyhow::Result<()> {
    let runtime = create_runtime()?;
    let result = runtime.block_on(execute(command, client_config_path));
    // A snapshot transfer may still block a thread, and leaves nothing that needs a flush.
    runtime.shutdown_timeout(Duration::from_secs(1));
    let report = result?;
    blindcast_process::global::print_line(if is_json {
        report.json.to_string()
    } else {
        report.text
    })
}

async fn execute(command: Command, client_config_path: Option<&Path>) -> anyhow::Result<Report> {
    let mut operator_path = PathBuf::new();
    let mut resolve_path = |options: OperatorOptions| {
        operator_path = options.resolve_path(client_config_path);
        operator_path.clone()
    };
    let mut connect = |options| load_client(&resolve_path(options));
    // These succeed only with a leader, and change the archives or end an upgrade or a restore.
    let needs_summary = matches!(
        command,
        Command::Archives { .. } | Command::Routers { command: RoutersCommand::Wait { .. }, .. }
    );
    let mut report = match command {
        Command::Router { options, require_archive } => {
            return run_router(&options.config_file, require_archive).await;
        }
        Command::Member { operator, command } => command.execute(&connect(operator)?).await,
        Command::Routers { operator, command } => command.execute(&connect(operator)?).await,
        Command::Archives { operator, command } => command.execute(&connect(operator)?).await,
        Command::Edges { operator, command } => command.execute(&connect(operator)?).await,
        Command::Catalog { operator, command } => {
            let is_copy = operator.names_other_file(client_config_path);
            command.execute(&resolve_path(operator), is_copy).await
        }
        Command::Dashboard { operator, revoke: Some(token), .. } => {
            let receipt = connect(operator)?.revoke_token(&token).await?;
            Ok(Report { text: "Revoked the token.".to_owned(), json: json!({}) }
                .add_receipt(receipt))
        }
        Command::Dashboard { operator, expires, revoke: None } => {
            let url = connect(operator)?.get_dashboard_url(expires).await?;
            let token = url.rsplit('#').next();
            Ok(Report { json: json!({ "url": url, "token": token }), text: url })
        }
    }?;
    if needs_summary {
        save_summary(&operator_path, &mut report).await;
    }
    Ok(report)
}

async fn run_router(config_path: &Path, requires_archive: bool) -> anyhow::Result<Report> {
    let mut config = RouterConfig::load(config_path)?;
    config.requires_archive = config.requires_archive.or(requires_archive.then_some(true));
    let id = config.id.0;
    let report = Report { text: format!("Router {id} has stopped."), json: json!({ "id": id }) };
    let mut termination = std::pin::pin!(listen_for_termination()?);
    let mode = env::var_os(REOPENING_VARIABLE).map_or(StartMode::Initial, |_| StartMode::Reopening);
    let mut router = tokio::select! {
        router = start_router_in_mode(config, DriverConfig::default(), mode) => router?,
        () = &mut termination => return Ok(report),
    };
    let result = tokio::select! {
        result = router.wait() => result,
        () = &mut termination => Ok(()),
    };
    if let Err(error) = &result
        && error.is::<StoreFailure>()
    {
        tracing::error!("reopening the data directory, because {error:#}");
        drop(router);
        return match tokio::time::timeout(REOPENING_DELAY, termination).await {
            Ok(()) => Ok(report),
            Err(_) => Err(reopen_process()).context("cannot reopen the data directory"),
        };
    }
    result?;
    router.drain().await;
    Ok(report)
}

/// Runs the program again under the same process ID. Unlike a new router in this process, that
/// also releases the files of threads that a failed disk has blocked.
fn reopen_process() -> std::io::Error {
    let execute = |path| {
        std::process::Command::new(path)
            .args(env::args_os().skip(1))
            .env(REOPENING_VARIABLE, "1")
            .exec()
    };
    env::current_exe().map_or_else(|error| error, execute)
}
