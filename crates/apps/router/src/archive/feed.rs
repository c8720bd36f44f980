//! Answers the polls of archive nodes from the committed log.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use blindcast_catalog::{
    CatalogNode, CatalogView, Command, MAX_TEXT_LENGTH, schema::UncomparedArchives,
    table::ReadTables,
};
use blindcast_format::PublicKey;
use blindcast_protocol::archive::{ArchivePoll, FileLabel, LogPosition, PolledPosition};
use openraft::EntryPayload;
use tokio::time::{Instant, sleep};

use super::{
    comparison::{compare_entry, find_conflict, record_comparison},
    files::FileContent,
};
use crate::{
    archive_progress::ProgressReport,
    raft::{Replica, messages::Request},
    raft_types::{Entry, Proposal, hash_entry},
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
    let is_retired = record.as_ref().is_some_and(|archive| archive.is_retired);
    let conflict = find_conflict(replica, key, poll.position, poll.has_conflicted).await?;
    if record.is_none() {
        replica.propose(Command::EnrollArchive { key, name: poll.name.clone() }).await?;
    }
    let is_following = conflict.is_none() && !is_retired;
    // An archive that needs a snapshot may have lost a file, and then confirms nothing.
    let stored_index = match poll.position.filter(|_| !poll.needs_snapshot) {
        Some(position) if is_following && continues_log(replica, &own, &position).await? => {
            Some(position.index)
        }
        _ => None,
    };
    let polled_index = poll.position.map(get_sort_key);
    let report = ProgressReport { key, stored_index, polled_index, conflict, poll_id: poll.id };
    broadcast_report(replica, report);
    record_comparison(replica, key, conflict).await?;
    if !is_following {
        return Ok(if conflict.is_some() { PollAnswer::Conflict } else { PollAnswer::Retired });
    }
    // If this log were stored beside a longer one, a restore could not choose between the two.
    let deadline = Instant::now() + POLL_TIMEOUT;
    let is_feeding_allowed = || !replica.has_conflict() && !replica.awaits_archive();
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
        if catalog.get_archive(key).is_none_or(|archive| archive.is_retired) {
            continue;
        }
        let &PolledPosition(position) = former.verify()?;
        // A store that has polled since was moved, not erased.
        if replica.archives.get_polled_index(key) > position.map(get_sort_key) {
            continue;
        }
        is_retirement_stored = false;
        // Only the operator may give up the commands of a conflicting archive.
        if replica.list_conflicts().contains_key(&CatalogNode::Archive(key))
            || !replica.archives.is_known_offline(key)
        {
            continue;
        }
        let is_uncompared = catalog.get_version().tables.get::<UncomparedArchives>(&key)?.is_some();
        let conflict = find_conflict(replica, key, position, false).await?;
        if conflict.is_some() || is_uncompared {
            record_comparison(replica, key, conflict).await?;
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
    let position = version.tables.sign_position(position, &replica.config.cluster_secret)?;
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
    use blindcast_catalog::CommandPosition;
    use blindcast_protocol::{RouterId, WallTime, archive::PositionProof};
    use futures_util::FutureExt;

    use super::*;
    use crate::{
        RouterConfig, Secret, archive::comparison::compute_mac, faults::Faults, store::Store,
        test_cluster::TestCluster,
    };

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

    /// Returns a position with a command that the router lacks, and no proof.
    fn create_later_position(replica: &Replica) -> LogPosition {
        let own = read_own_position(replica).unwrap();
        let index = own.index + 100;
        let last_command = own.last_command.map(|last| CommandPosition { index, ..last });
        LogPosition { index, last_command, ..own }
    }

    fn send_poll(
        cluster: &TestCluster<1>,
        key: PublicKey,
        position: Option<LogPosition>,
    ) -> PollAnswer {
        let replica = &cluster.routers[0].server.replica;
        cluster.runtime.block_on(answer_poll(replica, key, &create_poll(position))).unwrap()
    }

    #[test]
    fn invented_position_stops_deletion_but_no_router() {
        let cluster = &TestCluster::start_with(Some(Secret::generate()));
        let TestCluster { routers: [router], client, runtime, .. } = cluster;
        let (replica, key) = (&router.server.replica, PublicKey([1; 32]));
        // Neither a change of the secret nor a possible rollback makes such a position credible.
        let command = Command::BeginTerm { term_id: 1, serial_gap: 0, is_rollback_possible: true };
        runtime.block_on(replica.propose(command)).unwrap();
        let later = create_later_position(replica);
        for invented in [
            later,
            LogPosition { last_command: None, ..later },
            LogPosition { proof: PositionProof::Mac([1; 16]), ..later },
            later.with_signature(&Secret::generate().to_position_key(), WallTime(u64::MAX)),
        ] {
            assert!(matches!(send_poll(cluster, key, Some(invented)), PollAnswer::Conflict));
            assert!(!replica.has_conflict() && !replica.awaits_archive());
            assert_eq!(router.get_status().unverified_conflict_count, 1);
            runtime.block_on(client.execute(&Command::CollectUnknownPacks)).unwrap_err();
            runtime.block_on(client.discard_conflict(CatalogNode::Archive(key))).unwrap_err();
            assert!(matches!(send_poll(cluster, key, None), PollAnswer::File(..)));
            assert_eq!(router.get_status().unverified_conflict_count, 0);
        }
    }

    #[test]
    fn unsigned_position_of_an_approved_archive_conflicts_until_its_retirement() {
        let cluster = &TestCluster::start();
        let TestCluster { routers: [router], client, runtime, .. } = cluster;
        let (replica, key) = (&router.server.replica, PublicKey([1; 32]));
        let later = create_later_position(replica);
        let unknown = later.with_signature(&Secret::generate().to_position_key(), WallTime(1));
        send_poll(cluster, key, Some(unknown));
        assert!(!replica.has_conflict());
        runtime.block_on(client.approve_archive(key)).unwrap();
        send_poll(cluster, key, Some(unknown));
        assert!(replica.has_conflict(), "the revocations of an approved archive are not enforced");
        runtime.block_on(client.execute(&Command::ExcludeArchive { key })).unwrap();
        let invented = later.with_signature(&Secret::generate().to_position_key(), WallTime(!0));
        for position in [unknown, invented] {
            send_poll(cluster, key, Some(position));
            assert!(!replica.has_conflict());
        }
    }

    #[test]
    fn position_with_a_known_signature_or_mac_conflicts_until_it_is_discarded() {
        let cluster = &TestCluster::start();
        let TestCluster { routers: [router], client, runtime, .. } = cluster;
        let (replica, key) = (&router.server.replica, PublicKey([1; 32]));
        let (secret, earlier_key) =
            (&replica.config.cluster_secret, Secret::generate().to_position_key());
        let command = Command::RecordSigningKey { key: earlier_key.get_public_key() };
        runtime.block_on(replica.propose(command)).unwrap();
        let later = create_later_position(replica);
        let [first, second, third] = [1, 2, 3].map(|term_id| LogPosition {
            last_command: Some(CommandPosition { term_id, index: 1 }),
            ..later
        });
        for position in [
            first.with_signature(&secret.to_position_key(), WallTime(1)),
            second.with_signature(&earlier_key, WallTime(1)),
            LogPosition { proof: PositionProof::Mac(compute_mac(third, secret)), ..third },
        ] {
            assert!(matches!(send_poll(cluster, key, Some(position)), PollAnswer::Conflict));
            assert!(replica.has_conflict());
            let discard = client.discard_conflict(CatalogNode::Archive(key));
            runtime.block_on(discard).unwrap();
            assert!(!replica.has_conflict());
            assert!(matches!(send_poll(cluster, key, Some(position)), PollAnswer::File(..)));
        }
    }
}
