//! Decides whether a starting router's catalog has every command that was committed before.
//!
//! A read barrier proves it. Without a leader, so do the logs of half of the voters: every quorum
//! includes one of them, so an entry that none of them has is not committed. Neither proof holds
//! while the catalog awaits an archive, because most voters may have been rolled back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use blindcast_catalog::{CatalogView, Summary, schema::Counters, table::ReadTables};
use blindcast_router_core::CatalogFreshness;
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    Replica,
    messages::{Position, Request, Response},
};
use crate::{ArchiveStatus, faults::FaultKind, raft_types::NodeId};

/// Time for a barrier, or for the other routers' positions. The caller then assesses again.
const ASSESSMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether every quorum includes a voter for which `predicate` holds.
pub(super) fn has_half_of_voters(
    voter_sets: &[BTreeSet<NodeId>],
    predicate: impl Fn(&NodeId) -> bool,
) -> bool {
    let count_matches = |voters: &BTreeSet<_>| voters.iter().filter(|id| predicate(id)).count();
    voter_sets.iter().all(|voters| 2 * count_matches(voters) >= voters.len())
}

/// `summary` and `voter_sets` are those at `applied_index`, and `positions` includes `own`.
fn compute_freshness(
    own: Position,
    summary: &Summary,
    applied_index: Option<u64>,
    voter_sets: &[BTreeSet<NodeId>],
    positions: &BTreeMap<NodeId, Position>,
) -> CatalogFreshness {
    let has_no_later_entry = |id: &NodeId| {
        // After a rollback, a shorter log can have other commands.
        positions.get(id).is_some_and(|voter| {
            voter.is_log_complete
                && voter.last_log_index <= applied_index
                && summary.covers(voter.head)
        })
    };
    if positions.values().any(|other| other.next_revision_number > own.next_revision_number) {
        CatalogFreshness::Outdated
    } else if applied_index.is_some() && has_half_of_voters(voter_sets, has_no_later_entry) {
        CatalogFreshness::Current
    } else {
        CatalogFreshness::Unconfirmed
    }
}

impl Replica {
    /// Returns whether an enrolled archive has yet to compare its log after a possible rollback.
    pub(crate) fn awaits_archive(&self) -> bool {
        self.store.catalog.list_uncompared_archives().is_none_or(|keys| !keys.is_empty())
    }

    /// Returns the archives that have not compared their logs and are not known to conflict.
    pub(crate) fn list_awaited_archives(&self) -> Vec<ArchiveStatus> {
        let keys = self.store.catalog.list_uncompared_archives().unwrap_or_default();
        let mut archives = self.archives.list_statuses(&self.store.catalog);
        archives.retain(|archive| keys.contains(&archive.key) && !archive.is_conflicting);
        archives
    }

    /// Names an awaited archive and the ways to end the wait, unless another one conflicts.
    pub(crate) fn describe_archive_wait(&self) -> Option<String> {
        let ArchiveStatus { key, name, is_unverified, .. } = self.list_awaited_archives().pop()?;
        let (remedy, options) = if is_unverified {
            let remedy = "it claims that it has confirmed commands that the routers lack, under an \
                          unknown cluster_secret or from before 0.3.0; run `blindcast catalog \
                          restore` to keep them";
            (remedy, " --force")
        } else {
            ("start that node", "")
        };
        (!self.has_conflict()).then(|| {
            format!(
                "most voters have rebooted, so routers refuse viewers and owners until archive node \
                 {key} ({name:?}) shows that their volumes were not rolled back; {remedy}, \
                 or run `blindcast routers confirm {}` if no router's volume was rolled back, or \
                 `blindcast archives retire{options} {key}` if the node is lost",
                self.get_id()
            )
        })
    }

    pub(crate) async fn assess_catalog(self: &Arc<Self>) -> anyhow::Result<CatalogFreshness> {
        self.has_started_assessment.store(true, Ordering::SeqCst);
        let freshness = self.compare_with_routers().await?;
        Ok(match freshness {
            _ if self.has_conflict() => CatalogFreshness::RolledBack,
            CatalogFreshness::Current if self.awaits_archive() => CatalogFreshness::Unconfirmed,
            _ => freshness,
        })
    }

    /// Returns `None` if router `id` does not answer within `timeout`.
    pub(super) async fn request_position(&self, id: NodeId, timeout: Duration) -> Option<Position> {
        if id == self.get_id() {
            return self.read_position().await.ok();
        }
        match self.rpc.call(id, &Request::Position, timeout).await {
            Ok(Response::Position(position)) => Some(position),
            _ => None,
        }
    }

    async fn compare_with_routers(self: &Arc<Self>) -> anyhow::Result<CatalogFreshness> {
        // Sessions must end without waiting for any router.
        if self.has_conflict() && self.is_log_current() {
            return Ok(CatalogFreshness::RolledBack);
        }
        if self.is_admitted()
            && self.find_leader().is_some()
            && let Ok(Ok(_)) = timeout(ASSESSMENT_TIMEOUT, self.wait_for_barrier()).await
        {
            self.record_proof().await;
            return Ok(CatalogFreshness::Current);
        }
        let requests = (self.rpc.list_urls().into_keys())
            .map(async |id| Some((id, self.request_position(id, ASSESSMENT_TIMEOUT).await?)));
        let others = join_all(requests).await.into_iter().flatten();
        let own = self.read_position().await?;
        let positions = others.chain([(self.get_id(), own)]).collect();
        let version = self.store.catalog.get_version();
        let (meta, summary) = (version.read_meta()?, version.tables.read_summary()?);
        let applied_index = meta.last_applied.map(|log_id| log_id.index);
        let voter_sets = meta.membership.get_joint_config();
        Ok(compute_freshness(own, &summary, applied_index, voter_sets, &positions))
    }

    pub(super) async fn read_position(&self) -> anyhow::Result<Position> {
        // Read first: a log that is read before the admission may still be incomplete.
        let is_log_complete = self.is_admitted() && self.is_log_current();
        let is_log_proven = is_log_complete && self.is_log_proven();
        let last_log_index = self.read_last_log_id().await?.map(|log_id| log_id.index);
        let version = self.store.catalog.get_version();
        let counters = version.tables.get::<Counters>(&())?;
        let next_revision_number = counters.unwrap_or_default().next_revision_number;
        let is_available =
            !self.is_draining.load(Ordering::SeqCst) && !self.faults.contains(FaultKind::DiskWrite);
        Ok(Position {
            is_log_complete,
            is_log_proven,
            is_available,
            last_log_index,
            head: version.tables.read_summary()?.head,
            next_revision_number,
        })
    }
}

#[cfg(test)]
mod tests {
    use CatalogFreshness::{Current, Outdated, Unconfirmed};
    use blindcast_catalog::{CommandPosition, Head};
    use blindcast_protocol::WallTime;

    use super::*;

    const OWN: Position = Position {
        is_log_complete: true,
        is_log_proven: true,
        is_available: true,
        last_log_index: Some(9),
        head: Head { position: CommandPosition { term_id: 1, index: 8 }, time: WallTime(1) },
        next_revision_number: 2,
    };

    /// Router N has `positions[N]`, and later routers do not answer.
    fn assess_positions(voter_sets: &[&[NodeId]], positions: &[Position]) -> CatalogFreshness {
        let voter_sets: Vec<_> =
            voter_sets.iter().map(|voters| voters.iter().copied().collect()).collect();
        let positions = (0..).zip(positions.iter().copied()).collect();
        let mut summary = Summary::default();
        summary.add_position(OWN.head.position);
        compute_freshness(OWN, &summary, OWN.last_log_index, &voter_sets, &positions)
    }

    #[test]
    fn needs_half_of_every_voter_set() {
        assert_eq!(assess_positions(&[&[0, 1]], &[OWN]), Current);
        assert_eq!(assess_positions(&[&[0, 1, 2]], &[OWN]), Unconfirmed);
        assert_eq!(assess_positions(&[&[0, 1, 2, 3]], &[OWN; 2]), Current);
        assert_eq!(assess_positions(&[&[2, 3, 4, 5, 6]], &[OWN; 4]), Unconfirmed);
        assert_eq!(assess_positions(&[&[0, 1], &[0, 1, 2]], &[OWN]), Unconfirmed);
    }

    #[test]
    fn counts_no_voter_whose_log_is_longer_or_may_be_rolled_back() {
        let longer = Position { last_log_index: Some(10), ..OWN };
        let unverified = Position { is_log_complete: false, ..OWN };
        assert_eq!(assess_positions(&[&[0, 1]], &[longer]), Unconfirmed);
        assert_eq!(assess_positions(&[&[0, 1, 2, 3]], &[OWN, longer]), Unconfirmed);
        assert_eq!(assess_positions(&[&[0, 1, 2]], &[OWN, unverified]), Unconfirmed);
    }

    #[test]
    fn counts_no_voter_whose_shorter_log_has_other_commands() {
        let diverged = Position { last_log_index: Some(8), head: OWN.head.to_diverged(), ..OWN };
        assert_eq!(assess_positions(&[&[0, 1, 2]], &[OWN, diverged]), Unconfirmed);
    }

    #[test]
    fn reports_a_revision_that_only_another_router_has() {
        let newer = Position { last_log_index: Some(12), next_revision_number: 3, ..OWN };
        assert_eq!(assess_positions(&[&[0, 1, 2]], &[OWN, newer]), Outdated);
    }
}
