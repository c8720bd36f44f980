//! Answers the polls of archive nodes from the committed log.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use blindcast_catalog::{
    CatalogView, Command, MAX_TEXT_LENGTH,
    schema::{ComparedRetirements, UncomparedArchives},
    table::ReadTables,
};
use blindcast_format::PublicKey;
use blindcast_protocol::archive::{ArchivePoll, FileLabel, LogPosition, PolledPosition};
use openraft::EntryPayload;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::files::FileContent;
use crate::{
    archive_progress::ProgressReport,
    raft::{Replica, messages::Request},
    raft_types::{Entry, Proposal},
    store::log::LogStore,
};

/// Time for which a poll waits for a new entry.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

/// Steps of the catalog's clock in a file that has nothing else: about ten minutes.
const MAX_DEFERRED_ENTRY_COUNT: usize = 120;

const COMPARISON_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Reads of the log, of a few megabytes each, above which a snapshot replaces the segment.
const MAX_SEGMENT_BATCH_COUNT: usize = 16;

pub(crate) enum PollAnswer {
    Idle,
    File(FileLabel, FileContent),
    /// Following this cluster would roll the archive's log back.
    Conflict,
    Retired,
}

/// Enrolls the archive at its first poll, records its position, and returns what follows that.
pub(crate) async fn answer_poll(
    replica: &Arc<Replica>,
    key: PublicKey,
    poll: &ArchivePoll,
) -> anyhow::Result<PollAnswer> {
    let catalog = &replica.store.catalog;
    let own = read_current_position(replica, poll).await?;
    let record = catalog.get_archive(key);
    if record.as_ref().is_some_and(|archive| archive.is_retired)
        && !was_readmitted(replica, key, &own, poll.position)?
    {
        return Ok(PollAnswer::Retired);
    }
    let is_conflicting =
        !contains_archived_log(replica, poll.position, poll.has_conflicted).await?;
    if record.is_none() {
        replica.propose(Command::EnrollArchive { key, name: poll.name.clone() }).await?;
    }
    let is_uncompared = catalog.get_version().tables.get::<UncomparedArchives>(&key)?.is_some();
    // Whoever has the archive token can invent a position.
    if is_conflicting
        && !is_uncompared
        && record.as_ref().is_none_or(|archive| !archive.is_conflicting)
        && !is_credible(replica, poll.position)?
    {
        return Ok(PollAnswer::Conflict);
    }
    // An archive that needs a snapshot may have lost a file, and then confirms nothing.
    let stored_index = match poll.position.filter(|_| !poll.needs_snapshot) {
        Some(position) if !is_conflicting && continues_log(replica, &own, &position).await? => {
            Some(position.index)
        }
        _ => None,
    };
    let polled_index = poll.position.map(get_sort_key);
    let report =
        ProgressReport { key, stored_index, polled_index, is_conflicting, poll_id: poll.id };
    // The report acts even if no disk can take the command, which outlasts restarts.
    broadcast_report(replica, report);
    if record.as_ref().is_some_and(|archive| archive.is_conflicting) != is_conflicting {
        replica.propose(Command::SetArchiveConflict { key, is_conflicting }).await?;
    }
    if is_conflicting {
        return Ok(PollAnswer::Conflict);
    }
    if is_uncompared {
        replica.propose(Command::SetArchiveCompared { key }).await?;
    }
    // If this log were stored beside a longer one, a restore could not choose between the two.
    let deadline = Instant::now() + POLL_TIMEOUT;
    let is_feeding_allowed = || !replica.has_archive_conflict() && !replica.awaits_archive();
    while !is_feeding_allowed() {
        if Instant::now() >= deadline {
            return Ok(PollAnswer::Idle);
        }
        sleep(COMPARISON_POLL_INTERVAL).await;
    }
    if record.is_some_and(|archive| archive.name != poll.name) && poll.name.len() <= MAX_TEXT_LENGTH
    {
        // The archive must get its files also while no disk can take this command.
        let (replica, name) = (replica.clone(), poll.name.clone());
        tokio::spawn(async move { replica.propose(Command::EnrollArchive { key, name }).await });
    }
    let next_index = stored_index.map(|index| index + 1);
    let Some(mut awaited_index) = next_index else { return read_next_file(replica, None).await };
    while replica.wait_for_applied_index(awaited_index, deadline - Instant::now()).await
        && is_feeding_allowed()
    {
        match read_next_file(replica, next_index).await? {
            PollAnswer::File(label, FileContent::Segment(entries)) if is_deferrable(&entries) => {
                let stored_index = Some(label.position.index);
                broadcast_report(replica, ProgressReport { stored_index, ..report });
                awaited_index = label.position.index + 1;
            }
            answer => return Ok(answer),
        }
    }
    Ok(PollAnswer::Idle)
}

/// Returns whether a retired archive's `position` shows a readmission that a rollback has undone.
fn was_readmitted(
    replica: &Replica,
    key: PublicKey,
    own: &LogPosition,
    position: Option<LogPosition>,
) -> anyhow::Result<bool> {
    let Some(position) = position else { return Ok(false) };
    let tables = &replica.store.catalog.get_version().tables;
    // A restore starts another history, and may have discarded the archive's log.
    Ok(position.has_same_history(own)
        && is_authentic(replica, position)
        && tables.get::<ComparedRetirements>(&key)?.is_some()
        && !tables.includes_position(&position)?)
}

/// Compares the logs of the keys that the sender of `poll` has lost, which would otherwise be awaited
/// for ever, and then retires them. Returns whether the sender may forget them.
pub(crate) async fn retire_former_keys(
    replica: &Arc<Replica>,
    sender: PublicKey,
    poll: &ArchivePoll,
) -> anyhow::Result<bool> {
    let (catalog, own) = (&replica.store.catalog, read_current_position(replica, poll).await?);
    // A rollback can undo a retirement that the sender has not stored.
    let mut is_retirement_stored =
        poll.position.is_some_and(|position| position.last_command == own.last_command);
    let is_replaced = poll.is_successor
        && poll.position.is_some()
        && catalog.get_archive(sender).is_some_and(|archive| !archive.is_retired);
    for former in &poll.former_keys {
        let key = former.get_signer();
        let Some(archive) = catalog.get_archive(key).filter(|archive| !archive.is_retired) else {
            continue;
        };
        let &PolledPosition(position) = former.verify()?;
        // A store that has polled since was moved, not erased.
        if replica.archives.get_polled_index(key) > position.map(get_sort_key) {
            continue;
        }
        is_retirement_stored = false;
        // Only the operator may give up the commands of a conflicting archive.
        if archive.is_conflicting || !replica.archives.is_known_offline(key) {
            continue;
        }
        let is_uncompared = catalog.get_version().tables.get::<UncomparedArchives>(&key)?.is_some();
        if !contains_archived_log(replica, position, false).await? {
            if is_uncompared || is_credible(replica, position)? {
                replica.propose(Command::SetArchiveConflict { key, is_conflicting: true }).await?;
            }
        } else if is_uncompared {
            replica.propose(Command::SetArchiveCompared { key }).await?;
        } else if is_replaced && !replica.awaits_archive() {
            replica.propose(Command::RetireArchive { key }).await?;
            tracing::warn!(%key, name = poll.name, "retired an archive whose store has a new identity");
        }
    }
    Ok(is_retirement_stored)
}

/// A restore starts a later history, whose indexes start at 0.
fn get_sort_key(position: LogPosition) -> (u64, u64) {
    (position.history, position.index)
}

/// Returns a position that includes every command that was committed before `poll`.
async fn read_current_position(
    replica: &Arc<Replica>,
    poll: &ArchivePoll,
) -> anyhow::Result<LogPosition> {
    // The archive then tries another router, which may be further ahead, or being restored.
    ensure!(replica.is_admitted() || replica.find_leader().is_some(), "the router has no leader");
    replica.wait_for_barrier().await?;
    let own = read_own_position(replica)?;
    ensure!(poll.cluster.is_none_or(|id| id == own.cluster), "the store is another cluster's");
    Ok(own)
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
    replica.store.catalog.get_version().tables.read_position()?.context("the router has no catalog")
}

fn compute_mac(replica: &Replica, position: LogPosition) -> [u8; 16] {
    let key =
        blake3::derive_key("blindcast v3 log position", replica.config.cluster_secret.as_bytes());
    let text = LogPosition { mac: None, ..position }.to_text();
    *blake3::keyed_hash(&key, text.as_bytes())
        .as_bytes()
        .first_chunk()
        .expect("a hash has 32 bytes")
}

/// Returns whether a router with the current cluster secret has committed `position`.
fn is_authentic(replica: &Replica, position: LogPosition) -> bool {
    // The comparison of hashes takes constant time.
    position
        .mac
        .is_some_and(|mac| blake3::hash(&mac) == blake3::hash(&compute_mac(replica, position)))
}

/// Returns whether routers may have committed `position`. One from an earlier release or cluster
/// secret has no valid MAC, so a MAC is required only in a cluster that cannot have had either.
fn is_credible(replica: &Replica, position: Option<LogPosition>) -> anyhow::Result<bool> {
    let tables = &replica.store.catalog.get_version().tables;
    Ok(position.is_some_and(|position| is_authentic(replica, position))
        || !tables.was_bootstrapped_with(&replica.config.cluster_secret)?)
}

fn hash_entry(entry: &Entry) -> u64 {
    xxh3_64(&postcard::to_vec(entry).expect("entries have an encoding"))
}

/// Compares the entry at `position` with the local one. Returns `None` if either is purged.
async fn compare_entry(replica: &Replica, position: &LogPosition) -> anyhow::Result<Option<bool>> {
    let entry = replica.store.log.read_batch(position.index..=position.index).await?.pop();
    let hashes = entry.as_ref().map(hash_entry).zip(position.entry_hash);
    Ok(hashes.map(|(own, archived)| own == archived))
}

/// Returns whether the local catalog has every command of an archive at `position`.
async fn contains_archived_log(
    replica: &Replica,
    position: Option<LogPosition>,
    has_conflicted: bool,
) -> anyhow::Result<bool> {
    let Some(position) = position else { return Ok(true) };
    let is_included = replica.store.catalog.get_version().tables.includes_position(&position)?;
    if !is_included
        || position.last_command.is_some()
        || !position.has_same_history(&read_own_position(replica)?)
    {
        return Ok(is_included);
    }
    Ok(compare_entry(replica, &position).await?.unwrap_or(!has_conflicted))
}

/// Returns whether the archived log is a prefix of the local one, so that a segment can extend it.
/// A rollback may have taken entries from its end although no command is missing.
async fn continues_log(
    replica: &Replica,
    own: &LogPosition,
    archived: &LogPosition,
) -> anyhow::Result<bool> {
    Ok(archived.has_same_history(own)
        && archived.index <= own.index
        && (archived.term_id == own.term_id
            || compare_entry(replica, archived).await? == Some(true)))
}

/// Returns the entries from `start` to `end`, unless one is purged or they are too long.
async fn read_segment(log: &LogStore, start: u64, end: u64) -> io::Result<Option<Vec<Entry>>> {
    let mut entries = Vec::new();
    for _ in 0..MAX_SEGMENT_BATCH_COUNT {
        let next_index = start + entries.len() as u64;
        let batch = log.read_batch(next_index..=end).await?;
        if batch.first().is_none_or(|entry| entry.log_id.index != next_index) {
            break;
        }
        entries.extend(batch);
        if entries.last().is_some_and(|entry| entry.log_id.index == end) {
            return Ok(Some(entries));
        }
    }
    Ok(None)
}

/// Returns the segment from `start`, or a snapshot if `start` is `None` or purged. Both end at the
/// last applied entry, the only one whose position the catalog knows.
async fn read_next_file(replica: &Replica, start: Option<u64>) -> anyhow::Result<PollAnswer> {
    let (log, version) = (&replica.store.log, replica.store.catalog.get_version());
    let meta = version.read_meta()?;
    let own = version.tables.read_position()?.context("the router has no catalog")?;
    // After a snapshot installation the log lacks this entry, and may hold uncommitted ones.
    let last_entry = log.read_batch(own.index..=own.index).await?.pop();
    let last_entry = last_entry.filter(|entry| Some(entry.log_id) == meta.last_applied);
    let position = LogPosition { entry_hash: last_entry.as_ref().map(hash_entry), ..own };
    let position = LogPosition { mac: Some(compute_mac(replica, position)), ..position };
    if let Some(start) = start.filter(|_| last_entry.is_some())
        && let Some(entries) = read_segment(log, start, own.index).await?
    {
        let label = FileLabel { is_snapshot: false, position };
        return Ok(PollAnswer::File(label, FileContent::Segment(entries)));
    }
    Ok(PollAnswer::File(FileLabel { is_snapshot: true, position }, FileContent::Snapshot(version)))
}

fn broadcast_report(replica: &Replica, report: ProgressReport) {
    replica.archives.record_report(report);
    for id in replica.rpc.list_urls().into_keys() {
        let (rpc, request) = (replica.rpc.clone(), Request::ArchiveProgress(report));
        tokio::spawn(async move { rpc.call(id, &request, POLL_TIMEOUT).await });
    }
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::RouterId;
    use futures_util::FutureExt;

    use super::*;
    use crate::{RouterConfig, Secret, faults::Faults, store::Store, test_cluster::TestCluster};

    fn create_poll(position: Option<LogPosition>) -> ArchivePoll {
        ArchivePoll {
            name: String::new(),
            cluster: None,
            position,
            needs_snapshot: true,
            has_conflicted: false,
            was_retired: false,
            former_keys: Vec::new(),
            is_successor: false,
            id: Default::default(),
        }
    }

    #[tokio::test]
    async fn empty_router_refuses_a_poll_without_waiting_for_a_leader() {
        let (directory, address) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 1).into());
        let config =
            RouterConfig::new(RouterId(0), directory.path().into(), address, Secret::generate());
        let store = Store::open(&config).unwrap();
        let replica = Replica::start(config, store, Faults::default()).await.unwrap();
        let poll = create_poll(None);
        let answer = answer_poll(&replica, PublicKey([1; 32]), &poll).now_or_never();
        assert!(matches!(answer, Some(Err(_))));
        replica.shutdown().await;
    }

    #[test]
    fn invented_position_is_refused_and_stops_no_router() {
        check_invented_positions(&TestCluster::start());
    }

    /// Known bug `archive-token-stops-delivery`.
    #[test]
    #[should_panic(expected = "has_archive_conflict")]
    fn invented_position_stops_no_router_after_a_change_of_the_secret() {
        check_invented_positions(&TestCluster::start_with(Some(Secret::generate())));
    }

    /// A rollback of the routers' machines can undo a change of the secret too.
    #[test]
    fn position_from_another_secret_conflicts_after_a_possible_rollback() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<1>::start();
        let replica = &routers[0].server.replica;
        let command = Command::BeginTerm { term_id: 1, serial_gap: 0, is_rollback_possible: true };
        runtime.block_on(replica.propose(command)).unwrap();
        let mut position =
            LogPosition { mac: Some([1; 16]), ..read_own_position(replica).unwrap() };
        (position.index, position.last_command) = (position.index + 100, None);
        let poll = create_poll(Some(position));
        runtime.block_on(answer_poll(replica, PublicKey([1; 32]), &poll)).unwrap();
        assert!(replica.has_archive_conflict());
    }

    fn check_invented_positions(TestCluster { routers, runtime, .. }: &TestCluster<1>) {
        let (replica, key) = (&routers[0].server.replica, PublicKey([1; 32]));
        let send_poll =
            |position| runtime.block_on(answer_poll(replica, key, &create_poll(position))).unwrap();
        let PollAnswer::File(FileLabel { position, .. }, _) = send_poll(None) else {
            panic!("expected a snapshot")
        };
        let (mut later_command, index) = (position, position.index + 100);
        later_command.last_command.as_mut().unwrap().index = index;
        for invented in [later_command, LogPosition { index, last_command: None, ..position }] {
            assert!(matches!(send_poll(Some(invented)), PollAnswer::Conflict));
            assert!(!replica.has_archive_conflict() && !replica.awaits_archive());
        }
    }
}
