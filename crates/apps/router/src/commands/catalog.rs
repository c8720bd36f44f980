//! `blindcast catalog`.

use std::{
    io::BufWriter,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use blindcast_catalog::{CatalogNode, Command};
use blindcast_format::{ClusterId, PublicKey, TitleId};
use blindcast_native::get_wall_time;
use blindcast_protocol::RouterId;
use bytesize::ByteSize;
use serde_json::json;

use super::{
    operator_file::{load_or_create_operator, redirect_operator_file},
    options::{RouterOptions, SYSTEM_OPERATOR_FILE, load_client},
    pack_verification::{VerificationArguments, verify_packs},
    report::{Report, join_lines},
    saved_summary::{get_summary_path, read_saved_summary},
};
use crate::{
    RouterConfig, TitleHealth,
    bootstrap::{bootstrap, check_cluster_is_new, confirm_directory},
    restore::{PendingRestore, restore},
    store::{
        backup::{write_atomically, write_backup},
        read_stopped_catalog,
    },
};

#[derive(clap::Subcommand)]
pub enum CatalogCommand {
    /// Create a cluster on one stopped router, and the operator's credentials
    Bootstrap(RouterOptions),
    /// Save a consistent copy of the running cluster's catalog
    Backup {
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Copy the data directory of the stopped router with this configuration instead
        #[arg(long, value_name = "FILE")]
        config_file: Option<PathBuf>,
    },
    /// Recreate the cluster, on one stopped router with an empty data directory
    Restore {
        /// Without it, the archive nodes supply the whole catalog
        backup: Option<PathBuf>,
        /// Retire this archive node instead of waiting for its newer commands; repeat it for several
        #[arg(long = "without-archive", value_name = "KEY")]
        skipped_archives: Vec<PublicKey>,
        /// Declare that the cluster has no surviving archive node, so that none is awaited but those
        /// that the backup lists
        #[arg(long, requires = "backup")]
        backup_only: bool,
        /// Make the key in --operator-file, which is created if it is missing, the operator's
        #[arg(long)]
        replace_operator: bool,
        #[command(flatten)]
        router: RouterOptions,
    },
    /// Declare that a stopped router's copied data directory is current, not an older backup
    ConfirmDirectory(RouterOptions),
    /// End a conflict by letting the leader overwrite the commands that only this node has
    Discard {
        /// A router's ID or an archive node's key
        #[arg(value_parser = parse_node)]
        node: CatalogNode,
    },
    /// Let tabs delete the packs that were uploaded after the restored backup was taken
    CollectUnknown,
    /// Check that archive nodes or native tabs hold an intact copy of every pack in a backup
    Verify(VerificationArguments),
    /// List every title as safe, degraded, archive-only, damaged, archive-offline or lost
    Titles,
    /// Stop delivery and uploads of a title, and keep its packs
    Takedown {
        title_id: TitleId,
        /// End the takedown
        #[arg(long)]
        lift: bool,
    },
    /// Delete any member's title
    Delete { title_id: TitleId },
    /// Print the token with which an archive node registers
    ArchiveToken(RouterOptions),
}

fn parse_node(text: &str) -> Result<CatalogNode, &'static str> {
    let router = text.parse().ok().map(RouterId).map(CatalogNode::Router);
    (router.or_else(|| text.parse().ok().map(CatalogNode::Archive)))
        .ok_or("expected a router's ID or an archive node's key")
}

fn report_cluster(action: &str, cluster: ClusterId) -> Report {
    let text = format!("{action} cluster {cluster}. Start this router; the others join it.");
    Report { text, json: json!({ "cluster_id": cluster }) }
}

fn describe_operator_file(path: &Path, is_key_new: bool) -> String {
    let origin = if is_key_new {
        "has the new key"
    } else {
        "already existed, so the tokens that its key has signed are valid"
    };
    format!(
        "\n{} {origin}. Replace every copy of the former file with it; the backup timer reads \
         {SYSTEM_OPERATOR_FILE}.",
        path.display()
    )
}

fn format_title(title: &TitleHealth) -> String {
    let TitleHealth { title_id, state, pack_count, degraded_pack_count, .. } = title;
    format!("{title_id}  {state:12}  {degraded_pack_count} of {pack_count} packs degraded")
}

impl CatalogCommand {
    /// `is_operator_copy` is true if other commands read the credentials from another path.
    pub(super) async fn execute(
        self,
        operator_path: &Path,
        is_operator_copy: bool,
    ) -> anyhow::Result<Report> {
        match self {
            Self::Bootstrap(router) => {
                let config = RouterConfig::load(&router.config_file)?;
                check_cluster_is_new(&config).await?;
                ensure!(
                    !operator_path.exists(),
                    "{} exists, and a cluster with its key would accept another cluster's invitations \
                     and tokens: move it away, or name a new file with --operator-file",
                    operator_path.display()
                );
                let summary_path = get_summary_path(operator_path);
                ensure!(
                    !summary_path.exists(),
                    "{} names the archive nodes of another cluster, whose restore needs it: move it \
                     away together with that cluster's credentials",
                    summary_path.display()
                );
                let operator = load_or_create_operator(operator_path, &config).await?;
                let cluster = bootstrap(&config, operator)
                    .inspect_err(|_| _ = std::fs::remove_file(operator_path))?;
                let mut report = report_cluster("Created", cluster);
                report.text += &format!("\nKeep a copy of {}.", operator_path.display());
                Ok(report)
            }
            Self::Backup { output, config_file } => {
                let length = match config_file {
                    None => load_client(operator_path)?.save_backup(&output).await?,
                    Some(path) => {
                        let directory = RouterConfig::load(&path)?.data_directory;
                        let version = read_stopped_catalog(&directory)?.get_version();
                        write_atomically(&output, async |file| {
                            write_backup(&version, BufWriter::new(file))
                        })
                        .await?
                    }
                };
                let text =
                    format!("Saved {} to {}.", ByteSize(length).display().si(), output.display());
                Ok(Report { text, json: json!({ "length": length }) })
            }
            Self::Restore { backup, skipped_archives, backup_only, replace_operator, router } => {
                let config = RouterConfig::load(&router.config_file)?;
                let is_operator_key_new = !operator_path.exists();
                // First, so that no command after a failed rehearsal reaches the running cluster.
                let redirection =
                    redirect_operator_file(operator_path, is_operator_copy, &config).await?;
                redirection.inspect(|text| tracing::warn!("{text}"));
                let new_operator = if replace_operator {
                    Some(load_or_create_operator(operator_path, &config).await?)
                } else {
                    None
                };
                let saved_summary = read_saved_summary(operator_path)?;
                let mut choices = PendingRestore {
                    new_operator,
                    skipped_archives,
                    is_backup_sufficient: backup_only,
                    command_time: get_wall_time(),
                    preceding_history: saved_summary
                        .as_ref()
                        .map(|saved| saved.history)
                        .unwrap_or_default(),
                    saved_summary,
                    retired_archives_v4: None,
                };
                let mut report = match restore(&config, backup.as_deref(), &mut choices)? {
                    Some(cluster) => {
                        let mut report = report_cluster("Restored", cluster);
                        if !choices.is_backup_sufficient {
                            report.text += "\nIt first waits for an archive node. If the cluster \
                                has none, repeat this command with --backup-only.";
                        }
                        report
                    }
                    None => Report {
                        text: "Start this router and the archive nodes; the others join it."
                            .to_owned(),
                        json: json!({ "cluster_id": null }),
                    },
                };
                if let Some(key) = choices.new_operator {
                    report.text += &format!("\nThe operator's key becomes {key}.");
                }
                if replace_operator {
                    report.json["is_operator_key_new"] = is_operator_key_new.into();
                    report.text += &describe_operator_file(operator_path, is_operator_key_new);
                }
                for key in &choices.skipped_archives {
                    report.text += &format!("\nArchive node {key} is retired.");
                }
                Ok(report)
            }
            Self::Verify(arguments) => verify_packs(&arguments),
            Self::Titles => {
                let titles = load_client(operator_path)?.list_titles().await?;
                let text = join_lines(titles.iter().map(format_title), "No titles.");
                Ok(Report { text, json: json!({ "titles": titles }) })
            }
            Self::ConfirmDirectory(router) => {
                let config = RouterConfig::load(&router.config_file)?;
                confirm_directory(&config)?;
                let text = format!("Router {} may vote with this data directory.", config.id.0);
                Ok(Report { text, json: json!({ "id": config.id }) })
            }
            Self::Discard { node } => {
                let receipt = load_client(operator_path)?.discard_conflict(node).await?;
                let text = format!("Discarded the commands that only {node} has.");
                Ok(Report { text, json: json!({}) }.add_receipt(receipt))
            }
            Self::CollectUnknown => {
                let command = Command::CollectUnknownPacks;
                let receipt = load_client(operator_path)?.execute(&command).await?;
                Ok(Report {
                    text: "Tabs may delete the unknown packs.".to_owned(),
                    json: json!({}),
                }
                .add_receipt(receipt))
            }
            Self::Takedown { title_id, lift } => {
                let command = Command::SetTakedown { title: title_id, is_taken_down: !lift };
                let receipt = load_client(operator_path)?.execute(&command).await?;
                let text = format!(
                    "Title {title_id} is {}.",
                    if lift { "available" } else { "taken down" }
                );
                Ok(Report { text, json: json!({ "title_id": title_id, "is_taken_down": !lift }) }
                    .add_receipt(receipt))
            }
            Self::Delete { title_id } => {
                let receipt = load_client(operator_path)?.delete_title(title_id).await?;
                Ok(Report {
                    text: format!("Deleted title {title_id}."),
                    json: json!({ "title_id": title_id }),
                }
                .add_receipt(receipt))
            }
            Self::ArchiveToken(router) => {
                let secret = RouterConfig::load(&router.config_file)?.cluster_secret;
                let token =
                    hex::encode(blindcast_router_core::derive_archive_token(secret.as_bytes()));
                Ok(Report { json: json!({ "token": token }), text: token })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;

    #[tokio::test]
    async fn bootstrap_keeps_the_saved_summary_of_another_cluster() {
        let directory = tempfile::tempdir().unwrap();
        let [data, config_file, operator_path] =
            ["data", "router.toml", "operator.toml"].map(|name| directory.path().join(name));
        let config =
            RouterConfig::new(RouterId(0), data, ([127, 0, 0, 1], 1).into(), Secret::generate());
        std::fs::write(&config_file, toml::to_string(&config).unwrap()).unwrap();
        std::fs::write(get_summary_path(&operator_path), "").unwrap();
        let command = CatalogCommand::Bootstrap(RouterOptions { config_file });
        let error = command.execute(&operator_path, true).await.map(drop).unwrap_err();
        assert!(error.to_string().contains("archive nodes of another cluster"), "{error}");
        assert!(!operator_path.exists());
    }
}
