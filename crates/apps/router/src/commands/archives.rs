//! `blindcast archives`.

use blindcast_catalog::Command;
use blindcast_format::PublicKey;
use serde_json::json;

use super::report::{Report, join_lines};
use crate::{ArchiveStatus, OperatorClient};

#[derive(clap::Subcommand)]
pub enum ArchivesCommand {
    /// List the archive nodes with their states
    List,
    /// Readmit a retired archive node; a new one is enrolled when it starts
    Add { key: PublicKey },
    /// Stop counting on an archive node, so that uploads and restores no longer wait for it
    Retire { key: PublicKey },
}

fn format_archive(archive: &ArchiveStatus) -> String {
    let state = match archive.stored_index {
        _ if archive.is_retired => "retired".to_owned(),
        _ if archive.is_conflicting => "has confirmed commands that the cluster lacks".to_owned(),
        _ if !archive.is_online => "offline".to_owned(),
        Some(index) => format!("online, at log entry {index}"),
        None => "online, copying the catalog".to_owned(),
    };
    format!("{}  {:?}  {state}", archive.key, archive.name)
}

impl ArchivesCommand {
    pub(super) async fn execute(self, client: &OperatorClient) -> anyhow::Result<Report> {
        let (command, action, key) = match self {
            Self::Add { key } => (Command::AllowArchive { key }, "Readmitted", key),
            Self::Retire { key } => (Command::RetireArchive { key }, "Retired", key),
            Self::List => {
                let archives = client.list_archives().await?;
                let text = join_lines(archives.iter().map(format_archive), "No archive nodes.");
                return Ok(Report { text, json: json!({ "archives": archives }) });
            }
        };
        let report =
            Report { text: format!("{action} archive {key}."), json: json!({ "key": key }) };
        Ok(report.add_receipt(client.execute(&command).await?))
    }
}
