//! Keeps a leader from replacing commands that it lacks.
//!
//! Raft assumes that a leader has every committed entry, which is false after a rollback of most
//! voters. So before Raft sees a leader's first entries or snapshot, the follower reports its log,
//! and the leader repeats the request with a [`Verdict`].

use std::{sync::MutexGuard, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_catalog::{CatalogNode, Command, CommandPosition, Comparison, Head, Summary};
use blindcast_protocol::RouterId;
use openraft::{EntryPayload, RaftLogReader, storage::RaftLogStorage};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Replica, rpc::Envelope};
use crate::{
    raft_types::{LogId, NodeId, Vote, hash_entry},
    store::{StoreFailure, catalog::DiskCatalog, log::LogStore},
};

/// Silence of a refused leader after which it no longer counts. It exceeds the backoff of Raft.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(5);

/// A follower's last command, and the end of its log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogReport {
    head: Head,
    last_applied: LogId,
    /// The IDs and hashes of the stored entries from `last_applied` on.
    entries: Vec<(LogId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// Raft can bring the follower's log up to date.
    Continue,
    /// The leader covers the follower's commands, but Raft would not replace its diverged entries.
    /// It holds the end of the leader's log.
    Replace(LogId),
    /// The follower has commands that the leader neither has nor discards.
    Keep,
}

/// The result of this process's last comparison with a leader.
#[derive(Clone, Copy)]
pub(super) enum LeaderCheck {
    Pending,
    /// A leader that is rolled back can repeat its vote, but runs in another process.
    Accepted {
        vote: Vote,
        process_id: u64,
    },
    Refused {
        leader: NodeId,
        time: Instant,
    },
}

/// Returns the summary of a leader whose log ends at `last_index`. It includes the unapplied
/// entries, because a follower may have applied them under the previous leader.
async fn read_leader_summary(
    catalog: &DiskCatalog,
    log: &LogStore,
    last_index: u64,
) -> anyhow::Result<Summary> {
    let version = catalog.get_version();
    let mut position = version.tables.read_position()?.context("the leader has no catalog")?;
    let mut summary = version.tables.read_summary()?;
    while position.index < last_index {
        let entries = log.read_batch(position.index + 1..=last_index).await?;
        let first_index = entries.first().map(|entry| entry.log_id.index);
        ensure!(first_index == Some(position.index + 1), "the log was purged during the read");
        for entry in entries {
            position.index = entry.log_id.index;
            // A new leader's first entries precede its `BeginTerm`, and may have the index of a lost
            // command of the previous term.
            let EntryPayload::Normal(proposal) = entry.payload else { continue };
            if let Command::BeginTerm { term_id, .. } = proposal.command {
                position.term_id = Some(term_id);
            }
            if let Some(term_id) = position.term_id.filter(|_| proposal.command.can_be_head()) {
                summary.add_position(CommandPosition { term_id, index: position.index });
            }
        }
    }
    summary.add_position(position.get_end());
    Ok(summary)
}

/// Compares the log of the leader with `vote` with that of `follower`.
pub(super) async fn compute_verdict(
    catalog: &DiskCatalog,
    log: &LogStore,
    vote: &Vote,
    follower: NodeId,
    report: &LogReport,
) -> anyhow::Result<Verdict> {
    let last = log.clone().get_log_state().await?.last_log_id;
    let last = last.filter(|id| id.leader_id == vote.leader_id).context("the term has no entry")?;
    let summary = read_leader_summary(catalog, log, last.index).await?;
    let mut is_diverged = false;
    let hashes = report.entries.iter().map(|(id, hash)| (*id, Some(*hash)));
    for (id, hash) in hashes.chain([(report.last_applied, None)]) {
        let is_applied = id == report.last_applied;
        is_diverged |= match log.read_batch(id.index..=id.index).await?.pop() {
            Some(own) if own.log_id == id => hash.is_some_and(|hash| hash != hash_entry(&own)),
            // Raft truncates an entry with another ID, unless it is applied.
            Some(_) => is_applied,
            // This leader would give the same ID to another entry. A snapshot replaces purged ones.
            None => id.index > last.index && (is_applied || id.leader_id == vote.leader_id),
        };
    }
    // A deposed leader's log may have been truncated during the reads.
    let stored_vote = log.clone().read_vote().await?;
    ensure!(stored_vote.is_some_and(|own| own.leader_id == vote.leader_id), "{vote} has ended");
    Ok(match summary.compare(CatalogNode::Router(RouterId(follower)), report.head) {
        Comparison::Included if !is_diverged => Verdict::Continue,
        Comparison::Included | Comparison::Discarded => Verdict::Replace(last),
        Comparison::Excluded | Comparison::Conflicting => Verdict::Keep,
    })
}

impl Replica {
    fn lock_leader_check(&self) -> MutexGuard<'_, LeaderCheck> {
        self.leader_check.lock().expect("no thread panics with the lock")
    }

    /// Returns whether an index from a leader refers to this router's log.
    pub(super) fn shares_leader_log(&self) -> bool {
        self.raft.is_leader() || matches!(*self.lock_leader_check(), LeaderCheck::Accepted { .. })
    }

    /// Returns the leader that lacks commands of this router, if one has made contact.
    pub(crate) fn get_refused_leader(&self) -> Option<NodeId> {
        match *self.lock_leader_check() {
            LeaderCheck::Refused { leader, .. } => Some(leader),
            _ => None,
        }
    }

    /// Call it while this router leads, which ends the refusal of a leader that has gone silent.
    pub(super) fn accept_own_leadership(&self) {
        let vote = self.get_metrics().vote;
        let mut check = self.lock_leader_check();
        if !matches!(*check, LeaderCheck::Refused { time, .. } if time.elapsed() < REFUSAL_LIFETIME)
            && vote.leader_id.node_id == self.get_id()
        {
            *check = LeaderCheck::Accepted { vote, process_id: self.rpc.process_id };
        }
    }

    /// Returns `None` if the router has no catalog.
    async fn create_log_report(&self) -> anyhow::Result<Option<LogReport>> {
        let version = self.store.catalog.get_version();
        let Some(last_applied) = version.read_meta()?.last_applied else { return Ok(None) };
        let entries = self.store.log.read_batch(last_applied.index..).await?;
        let entries = entries.iter().map(|entry| (entry.log_id, hash_entry(entry))).collect();
        Ok(Some(LogReport { head: version.tables.read_summary()?.head, last_applied, entries }))
    }

    /// Returns `None` if Raft may see a request of the leader with `vote`, and a report if that
    /// leader must first send a verdict on it.
    pub(super) async fn check_leader(
        &self,
        envelope: &Envelope,
        vote: &Vote,
        verdict: Option<(LogReport, Verdict)>,
    ) -> anyhow::Result<Option<LogReport>> {
        if let LeaderCheck::Accepted { vote: accepted, process_id } = *self.lock_leader_check()
            && (accepted.leader_id, process_id) == (vote.leader_id, envelope.process_id)
        {
            return Ok(None);
        }
        let report = self.create_log_report().await?;
        // A deposed leader lacks commands without any rollback, and Raft refuses it.
        if vote.leader_id < self.raft.with_raft_state(|state| state.vote_ref().leader_id).await? {
            return Ok(None);
        }
        let verdict = match (report, verdict) {
            (None, _) => Verdict::Continue,
            (Some(report), Some((compared, verdict))) if report == compared => verdict,
            (Some(report), _) => return Ok(Some(report)),
        };
        let (id, leader) = (self.get_id(), envelope.sender);
        match verdict {
            Verdict::Continue => {
                *self.lock_leader_check() =
                    LeaderCheck::Accepted { vote: *vote, process_id: envelope.process_id };
                Ok(None)
            }
            Verdict::Replace(leader_end) => {
                self.replacing_log_end.send_replace(Some(leader_end));
                bail!("router {id} is replacing its diverged log")
            }
            Verdict::Keep => {
                if self.get_refused_leader() != Some(leader) {
                    tracing::error!(leader, "the catalog has commands that the leader lacks");
                }
                *self.lock_leader_check() = LeaderCheck::Refused { leader, time: Instant::now() };
                bail!("router {id} has confirmed commands that router {leader} lacks")
            }
        }
    }

    /// Returns after [`Verdict::Replace`], with the files moved aside, so that the router reopens an
    /// empty directory and copies the leader's catalog.
    pub(crate) async fn wait_for_replacement(&self) -> anyhow::Error {
        let mut receiver = self.replacing_log_end.subscribe();
        let leader_end = receiver.wait_for(Option::is_some).await.ok().and_then(|end| *end);
        let leader_end = leader_end.expect("the replica holds the sender");
        let error = match self.store.move_replaced_files(leader_end) {
            Ok(path) => anyhow!(
                "a leader that has or discards all of its commands replaces the diverged catalog, \
                 which was moved to {}",
                path.display()
            ),
            Err(error) => error.context("cannot move the diverged catalog aside"),
        };
        error.context(StoreFailure)
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::PublicKey;
    use openraft::storage::IOFlushed;

    use super::*;
    use crate::{raft_types::Entry, test_cluster::TestCluster};

    #[test]
    fn verdict_follows_the_commands_and_not_the_length_of_the_log() {
        let TestCluster { routers: [router], client, runtime, .. } = &TestCluster::start();
        let replica = &router.server.replica;
        runtime.block_on(client.set_member(PublicKey([1; 32]), "", 1)).unwrap();
        let own = runtime.block_on(replica.create_log_report()).unwrap().unwrap();
        let compute = |report: LogReport| {
            let (store, vote) = (&replica.store, replica.get_metrics().vote);
            runtime
                .block_on(compute_verdict(&store.catalog, &store.log, &vote, 1, &report))
                .unwrap()
        };
        let (id, hash) = own.entries[0];
        let later_id = LogId { index: id.index + 100, ..id };
        assert_eq!(compute(own.clone()), Verdict::Continue);
        for entries in [vec![(id, !hash)], vec![(id, hash), (later_id, 0)]] {
            assert!(matches!(compute(LogReport { entries, ..own.clone() }), Verdict::Replace(_)));
        }
        let longer = LogReport { last_applied: later_id, entries: Vec::new(), ..own.clone() };
        assert!(matches!(compute(longer), Verdict::Replace(_)));

        let forked = LogReport { head: own.head.to_diverged(), ..own };
        assert_eq!(compute(forked.clone()), Verdict::Keep);
        let discard = Command::DiscardHistory { position: forked.head.position };
        runtime.block_on(client.execute(&discard)).unwrap();
        assert!(matches!(compute(forked), Verdict::Replace(_)));
    }

    #[test]
    fn new_leader_s_blank_entry_does_not_pass_for_a_lost_command() {
        let TestCluster { routers: [router], client, runtime, .. } = &TestCluster::start();
        let (replica, store) = (&router.server.replica, &router.server.replica.store);
        runtime.block_on(client.set_member(PublicKey([1; 32]), "", 1)).unwrap();
        runtime.block_on(async {
            replica.shutdown().await;
            let own = replica.create_log_report().await.unwrap().unwrap();
            let log_id = LogId { index: own.last_applied.index + 1, ..own.last_applied };
            let blank = Entry { log_id, payload: EntryPayload::Blank };
            store.log.clone().append([blank], IOFlushed::noop()).await.unwrap();
            store.log.flush().await.unwrap();
            let summary =
                read_leader_summary(&store.catalog, &store.log, log_id.index).await.unwrap();
            let position = CommandPosition { index: log_id.index, ..own.head.position };
            assert!(summary.covers(own.head) && !summary.covers(Head { position, ..own.head }));
        });
    }
}
