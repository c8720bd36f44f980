//! The leader's maintenance: Raft membership follows the catalog's router list, and leases expire.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{MutexGuard, atomic::Ordering},
    time::Duration,
};

use blindcast_catalog::{CatalogView, ClockTicker, Rejection};
use blindcast_native::get_time;
use futures_util::future::join_all;
use openraft::{ChangeMembers, EmptyNode, Instant as _};
use tokio::time::{Instant, sleep, timeout};

use super::{Replica, replica::POLL_INTERVAL};
use crate::raft_types::{Metrics, NodeId};

/// Five voters survive two failures; more would only add to each commit's cost.
pub const MAX_VOTER_COUNT: usize = 5;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// Ends the wait for a membership change that has lost its quorum.
const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(10);

/// Time without an acknowledgement after which a router is no longer responsive.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Entries by which a responsive router may trail the leader.
const MAX_LAG_ENTRY_COUNT: u64 = 64;

/// Time for a draining leader's successor to win its election.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the voters that the cluster should have, if a quorum of them is responsive.
fn choose_voters(
    current: &BTreeSet<NodeId>,
    routers: &BTreeSet<NodeId>,
    responsive: &BTreeSet<NodeId>,
    failed: &BTreeSet<NodeId>,
) -> Option<BTreeSet<NodeId>> {
    let (failed_voters, kept): (Vec<NodeId>, Vec<NodeId>) =
        current.intersection(routers).partition(|id| failed.contains(id));
    let learners = responsive.intersection(routers).filter(|id| !current.contains(id)).copied();
    let voters: BTreeSet<_> =
        kept.into_iter().chain(learners).chain(failed_voters).take(MAX_VOTER_COUNT).collect();
    has_quorum(&voters, responsive).then_some(voters)
}

pub(super) fn has_quorum(voters: &BTreeSet<NodeId>, responsive: &BTreeSet<NodeId>) -> bool {
    2 * voters.intersection(responsive).count() > voters.len()
}

/// Returns the time since each other node's last acknowledgement, if it has sent one.
fn list_acknowledgement_ages(metrics: &Metrics) -> BTreeMap<NodeId, Option<Duration>> {
    let heartbeats = metrics.heartbeat.iter().flatten().filter(|(id, _)| **id != metrics.id);
    heartbeats.map(|(id, time)| (*id, time.map(|time| time.elapsed()))).collect()
}

/// Returns the leader, and the nodes that answer it and have nearly all of its log.
fn list_responsive(metrics: &Metrics) -> BTreeSet<NodeId> {
    let ages = list_acknowledgement_ages(metrics);
    let is_responsive = |id: &NodeId, index: u64| {
        index + MAX_LAG_ENTRY_COUNT >= metrics.last_log_index.unwrap_or(0)
            && ages.get(id).copied().flatten().is_some_and(|age| age < RESPONSE_TIMEOUT)
    };
    let followers = metrics.replication.iter().flatten();
    let followers = followers
        .filter(|(id, matched)| matched.is_some_and(|matched| is_responsive(id, matched.index)));
    followers.map(|(id, _)| *id).chain([metrics.id]).collect()
}

impl Replica {
    /// Maintains the membership and the catalog's clock whenever this router leads. Never returns.
    pub(crate) async fn run_leader_maintenance(&self) {
        let mut ticker = ClockTicker::new(get_time());
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if self.get_live_leader() != Some(self.get_id()) {
                *self.lock_leadership_start() = None;
                continue;
            }
            self.lock_leadership_start().get_or_insert_with(|| {
                ticker = ClockTicker::new(get_time());
                tracing::info!(term = self.get_metrics().current_term, "leading the catalog");
                Instant::now()
            });
            let maintenance = async {
                if let Some(command) = ticker.poll_command(get_time(), &*self.store.catalog) {
                    self.propose(command).await?;
                }
                self.update_membership().await
            };
            if let Ok(Err(error)) = timeout(MAINTENANCE_TIMEOUT, maintenance).await {
                tracing::warn!(%error, "a membership change or a step of the catalog's clock failed");
            }
        }
    }

    fn lock_leadership_start(&self) -> MutexGuard<'_, Option<Instant>> {
        self.leadership_start.lock().expect("no thread panics with the lock")
    }

    /// Returns the time for which each other node has sent this leader no acknowledgement.
    pub(super) fn list_silence_durations(&self) -> BTreeMap<NodeId, Duration> {
        let leadership_duration = self.lock_leadership_start().map(|start| start.elapsed());
        let ages = list_acknowledgement_ages(&self.get_metrics()).into_iter();
        ages.map(|(id, age)| (id, age.or(leadership_duration).unwrap_or_default())).collect()
    }

    /// Makes at most one change toward the catalog's router list.
    async fn update_membership(&self) -> anyhow::Result<()> {
        let metrics = self.get_metrics();
        let membership = metrics.membership_config.membership();
        // Until it has applied the last change, a new leader's router list may be outdated.
        let applied = metrics.last_applied;
        if applied < *metrics.membership_config.log_id()
            || applied.is_none_or(|log_id| log_id.leader_id != metrics.vote.leader_id)
        {
            return Ok(());
        }
        let routers: BTreeSet<_> =
            self.store.catalog.list_routers().iter().map(|router| router.id.0).collect();
        let current: BTreeSet<_> = membership.voter_ids().collect();
        let added: BTreeMap<_, _> = (routers.iter())
            .filter(|id| membership.get_node(id).is_none())
            .map(|id| (*id, EmptyNode::default()))
            .collect();
        let removed: BTreeSet<_> =
            membership.non_write_voter_ids().filter(|id| !routers.contains(id)).collect();
        let failed = (self.list_silence_durations().into_iter())
            .filter(|(_, duration)| {
                duration.as_secs() >= self.config.raft.voter_replacement_timeout_s.into()
            })
            .map(|(id, _)| id)
            .collect();
        let voters = choose_voters(&current, &routers, &list_responsive(&metrics), &failed);
        let change = match (membership.get_joint_config().as_slice(), voters) {
            // An earlier leader stopped in the middle of a change.
            ([_, next], _) => ChangeMembers::ReplaceAllVoters(next.clone()),
            _ if !added.is_empty() => ChangeMembers::AddNodes(added),
            (_, Some(voters)) if voters != current => {
                if !has_quorum(&voters, &self.confirm_available().await) {
                    return Ok(());
                }
                ChangeMembers::ReplaceAllVoters(voters)
            }
            _ if !removed.is_empty() && !routers.is_empty() => {
                // A router serves until it applies its removal, and withdrawals await only the nodes.
                self.wait_for_routers(removed.clone(), applied.map_or(0, |id| id.index)).await?;
                ChangeMembers::RemoveNodes(removed)
            }
            _ => return Ok(()),
        };
        tracing::info!(?change, "changing the Raft membership");
        self.raft.change_membership(change, true).await?;
        Ok(())
    }

    /// Like [`list_responsive`], but each node has acknowledged a message that was sent after the call.
    async fn confirm_responsive(&self) -> BTreeSet<NodeId> {
        let started = Instant::now();
        loop {
            let (elapsed, metrics) = (started.elapsed(), self.get_metrics());
            let responsive = list_responsive(&metrics);
            let mut ages = list_acknowledgement_ages(&metrics).into_iter();
            if ages.all(|(id, age)| !responsive.contains(&id) || age < Some(elapsed)) {
                return responsive;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Like [`Self::confirm_responsive`], without the nodes that are draining or cannot write, which
    /// answer heartbeats too.
    async fn confirm_available(&self) -> BTreeSet<NodeId> {
        let requests = list_responsive(&self.get_metrics()).into_iter().map(async |id| {
            self.request_position(id, RESPONSE_TIMEOUT).await?.is_available.then_some(id)
        });
        let available: BTreeSet<_> = join_all(requests).await.into_iter().flatten().collect();
        // A node may have stopped while another one's position was awaited.
        &available & &self.confirm_responsive().await
    }

    /// Fails if the routers that remain without `id` have no responsive quorum.
    pub(super) async fn check_removal(&self, id: NodeId) -> Result<(), Rejection> {
        let responsive = self.confirm_available().await;
        let metrics = self.get_metrics();
        let current: BTreeSet<_> = metrics.membership_config.voter_ids().collect();
        let routers = self.store.catalog.list_routers().into_iter().map(|router| router.id.0);
        let routers: BTreeSet<_> = routers.filter(|other| *other != id).collect();
        let silent: BTreeSet<_> = routers.difference(&responsive).copied().collect();
        if routers.is_empty()
            || !current.contains(&id)
            || choose_voters(&current, &routers, &responsive, &silent).is_some()
            // A router that is unavailable but answers could still commit its own removal.
            || !self.confirm_responsive().await.contains(&id)
        {
            return Ok(());
        }
        let reason = format!(
            "without router {id} there is no quorum, because routers {silent:?} do not answer, \
             are draining or cannot write to their disks; start, repair or remove those first"
        );
        Err(Rejection::Invalid { reason })
    }

    /// Returns whether the leader still counts this router among the voters.
    pub(crate) fn is_needed_voter(&self) -> bool {
        self.get_live_leader().is_some()
            && self
                .get_metrics()
                .committed_membership_config
                .voter_ids()
                .any(|id| id == self.get_id())
    }

    pub(crate) fn stop_campaigning(&self) {
        self.is_draining.store(true, Ordering::SeqCst);
        self.raft.runtime_config().elect(false);
    }

    /// If this router leads, transfers the leadership to another voter.
    pub(crate) async fn transfer_leadership(&self) {
        let metrics = self.get_metrics();
        let responsive = list_responsive(&metrics);
        let successor = (metrics.membership_config.voter_ids())
            .filter(|id| *id != self.get_id() && responsive.contains(id))
            .max_by_key(|id| metrics.replication.as_ref().and_then(|matched| matched.get(id)));
        let Some(successor) = successor.filter(|_| self.raft.is_leader()) else { return };
        let transfer = async {
            self.raft.trigger().transfer_leader(successor).await.ok();
            while self.get_live_leader().is_none_or(|leader| leader == self.get_id()) {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(TRANSFER_TIMEOUT, transfer).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_cluster::TestCluster;

    fn choose_voter_ids(
        current: &[u16],
        routers: &[u16],
        responsive: &[u16],
        failed: &[u16],
    ) -> Option<Vec<u16>> {
        let to_set = |ids: &[u16]| ids.iter().copied().collect();
        choose_voters(&to_set(current), &to_set(routers), &to_set(responsive), &to_set(failed))
            .map(Vec::from_iter)
    }

    #[test]
    fn promotes_responsive_learners_up_to_the_limit() {
        let routers = [0, 1, 2, 3, 4, 5, 6];
        assert_eq!(
            choose_voter_ids(&[6], &routers, &[0, 2, 3, 4, 5, 6], &[]),
            Some(vec![0, 2, 3, 4, 6])
        );
    }

    #[test]
    fn replaces_a_failed_voter_only_with_a_responsive_learner() {
        let (current, routers) = ([0, 1, 2, 3, 4], [0, 1, 2, 3, 4, 5]);
        assert_eq!(
            choose_voter_ids(&current, &routers, &[0, 2, 3, 4, 5], &[1]),
            Some(vec![0, 2, 3, 4, 5])
        );
        assert_eq!(
            choose_voter_ids(&current, &routers, &[0, 2, 3, 4], &[1, 5]),
            Some(current.to_vec())
        );
    }

    #[test]
    fn postpones_a_removal_that_would_end_the_quorum() {
        assert_eq!(choose_voter_ids(&[0, 1, 2], &[0, 2], &[0, 1], &[]), None);
        assert_eq!(choose_voter_ids(&[0, 1, 2], &[0, 1], &[0, 1], &[]), Some(vec![0, 1]));
    }

    #[test]
    fn removal_is_refused_beside_a_draining_voter() {
        let TestCluster::<3> { routers, runtime, .. } = &TestCluster::start();
        let mut replicas = routers.each_ref().map(|router| &router.server.replica);
        replicas.sort_by_key(|replica| replica.raft.is_leader());
        let [draining, other, leader] = replicas;
        draining.stop_campaigning();
        assert!(runtime.block_on(leader.check_removal(other.get_id())).is_err());
        assert_eq!(runtime.block_on(leader.check_removal(draining.get_id())), Ok(()));
        runtime.block_on(other.shutdown());
        assert!(runtime.block_on(leader.check_removal(draining.get_id())).is_err());
    }
}
