//! Delays the result of a command until most voters have applied it, and that of one that changes
//! access until every connected router has.
//!
//! Routers check tickets against their own replicas, so a commit alone stops no delivery. The leader
//! does the waiting, because the proposer may be cut off from a router that the leader reaches. See
//! `journal/revocation-propagation.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
    time::Duration,
};

use anyhow::ensure;
use blindcast_catalog::{
    CatalogView, Outcome, Rejection, schema::RemovedRouters, table::ReadTables,
};
use blindcast_protocol::RouterId;
use blindcast_router_core::is_majority;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Replica,
    leader::{RESPONSE_TIMEOUT, has_quorum},
    messages::{Request, Response},
    replica::POLL_INTERVAL,
};
use crate::raft_types::{CatalogResult, NodeId};

/// Time for a connected router to apply an entry. The proposer waits longer.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);

impl Replica {
    /// Waits until most voters have applied entry `index`. A router protects only its applied
    /// commands from a rolled-back leader, because Raft may have to truncate the others.
    pub(super) async fn wait_for_application(&self, index: u64) -> Result<(), Rejection> {
        let membership = self.get_metrics().membership_config;
        let others = membership.voter_ids().filter(|id| *id != self.get_id());
        let mut requests: FuturesUnordered<_> = others
            .map(async |id| {
                self.repeat_until_effective(id, &Request::WaitForApplication { index }).await;
                id
            })
            .collect();
        let mut applied = BTreeSet::from([self.get_id()]);
        let wait = async {
            let voter_sets = membership.get_joint_config();
            while !voter_sets.iter().all(|voters| has_quorum(voters, &applied)) {
                applied.extend(requests.next().await);
            }
        };
        timeout(PROPAGATION_TIMEOUT, wait).await.map_err(|_| Rejection::Unavailable {
            reason: format!(
                "the command is committed, but only voters {applied:?} have applied it; repeat it \
                 once most voters are connected and can write"
            ),
        })
    }

    pub(super) async fn answer_application_request(&self, index: u64) -> Response {
        let is_effective = self.wait_for_leader_index(index, RESPONSE_TIMEOUT).await;
        Response::WaitForEntry { is_effective }
    }

    /// Waits until each other router has applied entry `index` or is disconnected. The outcome names
    /// the disconnected ones. The rejection names the routers that did neither in time, or all
    /// that lack the entry if tabs may follow them. The outer error is the loss of the leadership.
    pub(super) async fn wait_for_propagation(&self, index: u64) -> anyhow::Result<CatalogResult> {
        let listed: Vec<_> =
            self.store.catalog.list_routers().iter().map(|router| router.id).collect();
        let membership = self.get_metrics().membership_config;
        let mut routers: BTreeSet<_> = membership.nodes().map(|(id, _)| *id).collect();
        routers.extend(listed.iter().map(|id| id.0));
        let lagging = self.wait_for_routers(routers, index).await?;
        let skipped_routers: Vec<_> = lagging.keys().copied().map(RouterId).collect();
        let has_late_router = lagging.values().any(|is_late| *is_late);
        if has_late_router || !is_majority(&listed, |id| !skipped_routers.contains(id)) {
            let reason = format!(
                "the command is committed, not yet enforced: routers {:?} have not applied it; \
                 repeat it once they are connected, or stopped and removed",
                Vec::from_iter(lagging.keys())
            );
            return Ok(Err(Rejection::Unavailable { reason }));
        }
        let is_complete = skipped_routers.is_empty();
        Ok(Ok(if is_complete { Outcome::Done } else { Outcome::Propagated { skipped_routers } }))
    }

    /// Returns those of `routers` that do not apply entry `index`, with whether each is connected.
    pub(super) async fn wait_for_routers(
        &self,
        mut routers: BTreeSet<NodeId>,
        index: u64,
    ) -> anyhow::Result<BTreeMap<NodeId, bool>> {
        routers.remove(&self.get_id());
        let waits = routers.into_iter().map(async |id| {
            tokio::select! {
                () = self.request_application(id, index) => Ok(None),
                result = self.wait_for_disconnection(id) => result.map(|()| Some((id, false))),
                () = sleep(PROPAGATION_TIMEOUT) => Ok(Some((id, true))),
            }
        });
        Ok(try_join_all(waits).await?.into_iter().flatten().collect())
    }

    /// Returns once router `id` serves nothing from a catalog that lacks entry `index`.
    async fn request_application(&self, id: NodeId, index: u64) {
        self.repeat_until_effective(id, &Request::WaitForEntry { index }).await;
    }

    async fn repeat_until_effective(&self, id: NodeId, request: &Request) {
        loop {
            match self.rpc.call(id, request, RESPONSE_TIMEOUT).await {
                Ok(Response::WaitForEntry { is_effective: true }) => return,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn wait_for_disconnection(&self, id: NodeId) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            let silence = self.list_silence_durations().remove(&id);
            // To a leader without a quorum, the routers that follow its successor are silent too.
            let own_id = self.get_id();
            ensure!(self.get_live_leader() == Some(own_id), "router {own_id} has lost its quorum");
            // A router that has just registered is not in the Raft membership yet.
            if silence.unwrap_or(started.elapsed()) >= RESPONSE_TIMEOUT {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Answers the leader, which has committed entry `index`.
    pub(super) async fn wait_for_entry(&self, index: u64) -> Response {
        // A later assessment requires the entry before this router serves.
        let is_effective = !self.has_started_assessment.load(Ordering::SeqCst)
            || self.has_applied_own_removal().await
            || self.wait_for_leader_index(index, RESPONSE_TIMEOUT).await;
        Response::WaitForEntry { is_effective }
    }

    /// Such a router gets no further entries, and its core serves nobody.
    async fn has_applied_own_removal(&self) -> bool {
        let version = self.store.catalog.get_version();
        let is_removed =
            matches!(version.tables.get::<RemovedRouters>(&self.config.id), Ok(Some(())));
        // The core has seen an entry once Raft counts it as applied.
        match version.read_meta().ok().and_then(|meta| meta.last_applied) {
            Some(last) if is_removed => {
                self.wait_for_applied_index(last.index, RESPONSE_TIMEOUT).await
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::Command;
    use blindcast_format::PublicKey;

    use super::*;
    use crate::test_cluster::TestCluster;

    #[test]
    fn command_fails_while_a_connected_router_does_not_apply_it() {
        let cluster = TestCluster::<2>::start();
        let TestCluster { routers, router_urls, client, runtime, .. } = &cluster;
        let key = PublicKey([1; 32]);
        runtime.block_on(client.set_member(key, "", 1)).unwrap();
        let remove_member =
            || runtime.block_on(routers[0].server.replica.propose(Command::RemoveMember { key }));

        // The state machine waits for this lock, while Raft keeps acknowledging entries.
        let listener = routers[1].server.replica.listener.lock().unwrap();
        let result = remove_member();
        drop(listener);
        assert!(matches!(result, Err(Rejection::Unavailable { .. })), "{result:?}");
        assert_eq!(remove_member(), Ok(Outcome::Done));

        // Router 1 answers a request for another ID with an error, which confirms nothing.
        let replica = &routers[0].server.replica;
        replica.rpc.learn_url(9, &router_urls[1]);
        let request = async {
            tokio::time::timeout(RESPONSE_TIMEOUT, replica.request_application(9, 1)).await
        };
        assert!(runtime.block_on(request).is_err());
    }

    #[test]
    fn withdrawal_names_skipped_routers_and_fails_if_tabs_follow_those() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<7>::start();
        let leader = routers.iter().find(|router| router.get_status().is_leader).unwrap();
        let status = leader.get_status();
        let block_routers = |ids: &[RouterId]| {
            ids.iter().for_each(|id| routers[usize::from(id.0)].set_blocked(true, true));
            let command = Command::RemoveMember { key: PublicKey([1; 32]) };
            runtime.block_on(leader.server.replica.propose(command))
        };
        let skipped_routers = status.learners.clone();
        assert_eq!(block_routers(&status.learners), Ok(Outcome::Propagated { skipped_routers }));
        let followers: Vec<_> = status.voters.into_iter().filter(|id| *id != status.id).collect();
        let message = block_routers(&followers[..2]).unwrap_err().to_string();
        assert!(message.contains("committed, not yet enforced"), "{message}");
    }
}
