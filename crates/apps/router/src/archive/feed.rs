//! Answers the polls of archive nodes from the committed log.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use blindcast_catalog::{CatalogView, Command};
use blindcast_format::PublicKey;
use blindcast_protocol::archive::{ArchivePoll, FileLabel, LogPosition};
use openraft::EntryPayload;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::files::FileContent;
use crate::{
    archive_progress::ProgressReport,
    raft::{Replica, messages::Request},
    raft_types::{Entry, Proposal},
};

/// Time for which a poll waits for a new entry.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

/// Steps of the catalog's clock in a file that has nothing else: about ten minutes.
const MAX_DEFERRED_ENTRY_COUNT: usize = 120;

pub(crate) enum PollAnswer {
    Idle,
    File(FileLabel, FileContent),
    /// Following this cluster would roll the archive's log back.
    Conflict,
}

/// Enrolls the archive at its first poll, records its position, and returns what follows that.
pub(crate) async fn answer_poll(
    replica: &Arc<Replica>,
    key: PublicKey,
    poll: ArchivePoll,
) -> anyhow::Result<PollAnswer> {
    let catalog = &replica.store.catalog;
    // The archive then tries another router, which may be further ahead.
    replica.wait_for_barrier().await?;
    let own = read_own_position(replica)?;
    ensure!(poll.cluster.is_none_or(|id| id == own.cluster), "the store is another cluster's");
    let record = catalog.get_archive(key);
    if record.as_ref().is_some_and(|archive| archive.is_retired) {
        bail!("this archive is retired; to readmit it, run `blindcast archives add {key}`");
    }
    let is_conflicting = !contains_archived_log(replica, &poll).await?;
    if record.is_none() {
        replica.propose(Command::EnrollArchive { key, name: poll.name }).await?;
    }
    let position = poll.position.filter(|stored| !is_conflicting && stored.has_same_history(&own));
    let stored_index = position.map(|position| position.index);
    // The report acts even if no disk can take the command, which outlasts restarts.
    broadcast_report(replica, ProgressReport { key, stored_index, is_conflicting });
    if record.is_some_and(|archive| archive.is_conflicting) != is_conflicting {
        replica.propose(Command::SetArchiveConflict { key, is_conflicting }).await?;
    }
    if is_conflicting {
        return Ok(PollAnswer::Conflict);
    }
    let next_index = stored_index.filter(|_| !poll.needs_snapshot).map(|index| index + 1);
    let Some(mut awaited_index) = next_index else { return read_next_file(replica, None).await };
    let deadline = Instant::now() + POLL_TIMEOUT;
    while replica.wait_for_applied_index(awaited_index, deadline - Instant::now()).await {
        match read_next_file(replica, next_index).await? {
            PollAnswer::File(label, FileContent::Segment(entries)) if is_deferrable(&entries) => {
                let stored_index = Some(label.position.index);
                broadcast_report(replica, ProgressReport { key, stored_index, is_conflicting });
                awaited_index = label.position.index + 1;
            }
            answer => return Ok(answer),
        }
    }
    Ok(PollAnswer::Idle)
}

/// Losing steps of the clock only delays expiry, so they count as stored and wait for a later file.
fn is_deferrable(entries: &[Entry]) -> bool {
    entries.len() < MAX_DEFERRED_ENTRY_COUNT
        && entries.iter().all(|entry| {
            matches!(
                entry.payload,
                EntryPayload::Normal(Proposal { command: Command::AdvanceClock { .. }, .. })
            )
        })
}

fn read_own_position(replica: &Replica) -> anyhow::Result<LogPosition> {
    let meta = replica.store.catalog.get_version().read_meta()?;
    meta.to_position().context("the router has no catalog")
}

fn hash_entry(entry: &Entry) -> u64 {
    xxh3_64(&postcard::to_vec(entry).expect("entries have an encoding"))
}

/// Returns whether the local catalog has every entry that the sender of `poll` has.
async fn contains_archived_log(replica: &Replica, poll: &ArchivePoll) -> anyhow::Result<bool> {
    let Some(position) = poll.position else { return Ok(true) };
    let is_included = replica.store.catalog.get_version().tables.includes_position(&position)?;
    if !is_included || !position.has_same_history(&read_own_position(replica)?) {
        return Ok(is_included);
    }
    let entry = replica.store.log.read_batch(position.index..=position.index).await?.pop();
    let hashes = entry.as_ref().map(hash_entry).zip(position.entry_hash);
    Ok(hashes.map_or(!poll.has_conflicted, |(own, archived)| own == archived))
}

/// Returns the segment from `start`, or a snapshot if `start` is `None` or purged.
async fn read_next_file(replica: &Replica, start: Option<u64>) -> anyhow::Result<PollAnswer> {
    let (log, version) = (&replica.store.log, replica.store.catalog.get_version());
    let meta = version.read_meta()?;
    let own = meta.to_position().context("the router has no catalog")?;
    let to_position = |entry: &Entry| LogPosition {
        index: entry.log_id.index,
        entry_hash: Some(hash_entry(entry)),
        ..own
    };
    // After a snapshot installation the log lacks this entry, and may hold uncommitted ones.
    let last_entry = log.read_batch(own.index..=own.index).await?.pop();
    let last_entry = last_entry.filter(|entry| Some(entry.log_id) == meta.last_applied);
    if let Some(start) = start.filter(|_| last_entry.is_some()) {
        let entries = log.read_batch(start..=own.index).await?;
        if let Some(last) = entries.last().filter(|_| entries[0].log_id.index == start) {
            let label = FileLabel { is_snapshot: false, position: to_position(last) };
            return Ok(PollAnswer::File(label, FileContent::Segment(entries)));
        }
    }
    let position = last_entry.as_ref().map_or(own, to_position);
    Ok(PollAnswer::File(FileLabel { is_snapshot: true, position }, FileContent::Snapshot(version)))
}

fn broadcast_report(replica: &Replica, report: ProgressReport) {
    replica.archives.record_report(report);
    for id in replica.rpc.list_urls().into_keys() {
        let (rpc, request) = (replica.rpc.clone(), Request::ArchiveProgress(report));
        tokio::spawn(async move { rpc.call(id, &request, POLL_TIMEOUT).await });
    }
}
