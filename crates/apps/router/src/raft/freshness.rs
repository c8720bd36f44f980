//! Decides whether a starting router's catalog has every command that was committed before.
//!
//! A read barrier proves it. Without a leader, so do the logs of half of the voters: every quorum
//! includes one of them, so an entry that none of them has is not committed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
    time::Duration,
};

use blindcast_catalog::{schema::Counters, table::ReadTables};
use blindcast_router_core::CatalogFreshness;
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    Replica,
    messages::{Position, Request, Response},
};
use crate::raft_types::NodeId;

/// Time for a barrier, or for the other routers' positions. The caller then assesses again.
const ASSESSMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// `voter_sets` is the membership at `applied_index`, and `positions` includes `own`.
fn compute_freshness(
    own: Position,
    applied_index: Option<u64>,
    voter_sets: &[BTreeSet<NodeId>],
    positions: &BTreeMap<NodeId, Position>,
) -> CatalogFreshness {
    let has_no_later_entry = |id: &&NodeId| {
        (positions.get(id))
            .is_some_and(|voter| voter.is_log_complete && voter.last_log_index <= applied_index)
    };
    let excludes_later_commit = |voters: &BTreeSet<NodeId>| {
        2 * voters.iter().filter(has_no_later_entry).count() >= voters.len()
    };
    if positions.values().any(|other| other.next_revision_number > own.next_revision_number) {
        CatalogFreshness::Outdated
    } else if applied_index.is_some() && voter_sets.iter().all(excludes_later_commit) {
        CatalogFreshness::Current
    } else {
        CatalogFreshness::Unconfirmed
    }
}

impl Replica {
    pub(crate) fn has_archive_conflict(&self) -> bool {
        self.archives.has_conflict(&*self.store.catalog)
    }

    pub(crate) async fn assess_catalog(&self) -> anyhow::Result<CatalogFreshness> {
        self.has_started_assessment.store(true, Ordering::SeqCst);
        if self.has_archive_conflict() {
            return Ok(CatalogFreshness::RolledBack);
        }
        if self.is_admitted()
            && self.find_leader().is_some()
            && let Ok(Ok(_)) = timeout(ASSESSMENT_TIMEOUT, self.wait_for_barrier()).await
        {
            return Ok(CatalogFreshness::Current);
        }
        let requests = self.rpc.list_urls().into_keys().map(async |id| {
            match self.rpc.call(id, &Request::Position, ASSESSMENT_TIMEOUT).await {
                Ok(Response::Position(position)) => Some((id, position)),
                _ => None,
            }
        });
        let others = join_all(requests).await.into_iter().flatten();
        let own = self.read_position().await?;
        let positions = others.chain([(self.get_id(), own)]).collect();
        let meta = self.store.catalog.get_version().read_meta()?;
        let applied_index = meta.last_applied.map(|log_id| log_id.index);
        Ok(compute_freshness(own, applied_index, meta.membership.get_joint_config(), &positions))
    }

    pub(super) async fn read_position(&self) -> anyhow::Result<Position> {
        // Read first: a log that is read before the admission may still be incomplete.
        let is_log_complete = self.is_admitted();
        let last_log_index = self.read_last_log_id().await?.map(|log_id| log_id.index);
        let counters = self.store.catalog.get_version().tables.get::<Counters>(&())?;
        let next_revision_number = counters.unwrap_or_default().next_revision_number;
        Ok(Position { is_log_complete, last_log_index, next_revision_number })
    }
}

#[cfg(test)]
mod tests {
    use CatalogFreshness::{Current, Outdated, Unconfirmed};

    use super::*;

    const OWN: Position =
        Position { is_log_complete: true, last_log_index: Some(9), next_revision_number: 2 };

    /// Router N has `positions[N]`, and later routers do not answer.
    fn assess_positions(voter_sets: &[&[NodeId]], positions: &[Position]) -> CatalogFreshness {
        let voter_sets: Vec<_> =
            voter_sets.iter().map(|voters| voters.iter().copied().collect()).collect();
        let positions = (0..).zip(positions.iter().copied()).collect();
        compute_freshness(OWN, OWN.last_log_index, &voter_sets, &positions)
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
    fn reports_a_revision_that_only_another_router_has() {
        let newer = Position { last_log_index: Some(12), next_revision_number: 3, ..OWN };
        assert_eq!(assess_positions(&[&[0, 1, 2]], &[OWN, newer]), Outdated);
    }
}
