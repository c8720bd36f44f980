//! `blindcast archives`.

use std::time::{Duration, Instant};

use blindcast_catalog::Command;
use blindcast_format::PublicKey;
use blindcast_router_core::ArchivePacks;
use serde_json::json;

use super::report::{Report, join_lines};
use crate::{ArchiveStatus, OperatorClient, archive_progress::OFFLINE_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum ArchivesCommand {
    /// List the archive nodes with their states
    List,
    /// Readmit a retired archive node; a new one is enrolled when it starts
    Add { key: PublicKey },
    /// Stop counting on an archive node, so that uploads and restores no longer wait for it
    Retire {
        key: PublicKey,
        /// Retire it even if it has the only copy of some packs, which loses them, and give up
        /// the commands that only it has
        #[arg(long)]
        force: bool,
    },
    /// Rely on a node that you trust; films leave the tabs only beside two approved ones
    Approve {
        key: PublicKey,
        /// Withdraw the approval, and a declared redundancy
        #[arg(long)]
        undo: bool,
    },
    /// Declare that a node's store keeps several copies, so that it may become a film's only store
    DeclareRedundant {
        key: PublicKey,
        /// Withdraw that declaration
        #[arg(long)]
        undo: bool,
    },
}

fn format_archive(archive: &ArchiveStatus, packs: &[ArchivePacks]) -> String {
    let state = match archive.stored_index {
        _ if archive.is_conflicting => "has confirmed commands that the cluster lacks".to_owned(),
        _ if archive.is_unverified => {
            "claims further commands without a valid signature".to_owned()
        }
        _ if archive.is_retired => "retired".to_owned(),
        _ if !archive.is_online => "offline".to_owned(),
        Some(index) => format!("online, at log entry {index}"),
        None => "online, copying the catalog".to_owned(),
    };
    let counts = packs.iter().find(|packs| packs.key == archive.key).map(|packs| {
        format!(", {} packs, the only copy of {}", packs.pack_count, packs.sole_copy_count)
    });
    let approval = match archive.approved_copy_count {
        _ if archive.is_retired => "",
        0 => ", not approved",
        1 => ", approved",
        _ => ", declared redundant",
    };
    format!("{}  {:?}  {state}{}{approval}", archive.key, archive.name, counts.unwrap_or_default())
}

/// Returns `None` for an archive that is offline, retired or conflicting. One that has just
/// stopped still appears online, and one that has just started has yet to list its packs.
async fn wait_for_pack_counts(
    client: &OperatorClient,
    key: PublicKey,
) -> anyhow::Result<Option<ArchivePacks>> {
    let deadline = Instant::now() + OFFLINE_TIMEOUT + 5 * POLL_INTERVAL;
    loop {
        let packs = client.list_archive_packs().await?.into_iter().find(|packs| packs.key == key);
        let is_expected = |archive: &ArchiveStatus| {
            let is_refused = archive.is_retired || archive.is_conflicting || archive.is_unverified;
            archive.key == key && !(archive.is_known_offline || is_refused)
        };
        if packs.is_some() || !client.list_archives().await?.iter().any(is_expected) {
            return Ok(packs);
        }
        anyhow::ensure!(
            Instant::now() < deadline,
            "archive {key} is online but has not listed its packs, so it may have the only copy \
             of some; check its log, or pass --force"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails if archive `key` has packs that exist nowhere else. The leader checks its commands.
async fn check_sole_copies(client: &OperatorClient, key: PublicKey) -> anyhow::Result<()> {
    let count = wait_for_pack_counts(client, key).await?.map_or(0, |packs| packs.sole_copy_count);
    anyhow::ensure!(
        count == 0,
        "archive {key} has the only copy of {count} packs; wait until another archive has copied \
         them, or pass --force to lose them"
    );
    Ok(())
}

impl ArchivesCommand {
    pub(super) async fn execute(self, client: &OperatorClient) -> anyhow::Result<Report> {
        let needs_check = matches!(self, Self::Retire { force: false, .. });
        let (command, action, key) = match self {
            Self::Add { key } => (Command::AllowArchive { key }, "Readmitted", key),
            Self::Retire { key, force: true } => (Command::ExcludeArchive { key }, "Retired", key),
            Self::Retire { key, .. } => (Command::RetireArchive { key }, "Retired", key),
            Self::Approve { key, undo } => (
                Command::SetArchiveApproval { key, is_approved: !undo },
                if undo { "Withdrew the approval of" } else { "Approved" },
                key,
            ),
            Self::DeclareRedundant { key, undo } => (
                Command::SetArchiveRedundancy { key, is_redundant: !undo },
                if undo { "Withdrew the redundancy of" } else { "Declared the redundancy of" },
                key,
            ),
            Self::List => {
                let archives = client.list_archives().await?;
                let packs = client.list_archive_packs().await?;
                let lines = archives.iter().map(|archive| format_archive(archive, &packs));
                let text = join_lines(lines, "No archive nodes.");
                return Ok(Report { text, json: json!({ "archives": archives, "packs": packs }) });
            }
        };
        let report =
            Report { text: format!("{action} archive {key}."), json: json!({ "key": key }) };
        let check =
            || async { if needs_check { check_sole_copies(client, key).await } else { Ok(()) } };
        Ok(report.add_receipt(client.execute_checked(&command, check).await?))
    }
}
