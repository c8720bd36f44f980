//! Proposals and read barriers, forwarded to whichever router leads.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use blindcast_catalog::{CatalogTime, CatalogView, Command, Outcome, Rejection, RouterRecord};
use blindcast_format::PublicKey;
use futures_util::future::OptionFuture;
use openraft::{ReadPolicy, async_runtime::WatchReceiver};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Replica,
    messages::{Request, Response},
    replica::{Barrier, POLL_INTERVAL},
};
use crate::raft_types::{CatalogResult, NodeId, Proposal, ProposalId};

/// Long enough for several elections.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough for one election.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(4);

impl Replica {
    pub(crate) fn create_proposal_id(&self) -> ProposalId {
        let last_applied = self.raft.metrics().borrow_watched().last_applied;
        ProposalId { base_index: last_applied.map_or(0, |id| id.index), nonce: rand::random() }
    }

    /// Commits `command` at most once. When this returns an outcome, the local catalog shows it.
    /// If the command changes access, so does that of every router that is connected to the leader.
    pub(crate) async fn propose(&self, command: Command) -> CatalogResult {
        self.propose_at_index(command, self.create_proposal_id().base_index).await
    }

    /// Like [`Self::propose`]. A change after entry `base_index` can supersede the command.
    pub(crate) async fn propose_at_index(
        &self,
        command: Command,
        base_index: u64,
    ) -> CatalogResult {
        let id = ProposalId { base_index, ..self.create_proposal_id() };
        self.execute(&Request::Propose { id, command }, PROPOSAL_TIMEOUT).await
    }

    /// Adds this router to the catalog, which makes the leader replicate to it.
    pub(crate) async fn register(&self, router: RouterRecord) -> CatalogResult {
        let summary = self.store.catalog.get_version().tables.read_summary();
        let summary =
            summary.map_err(|error| Rejection::Unavailable { reason: format!("{error:#}") })?;
        self.execute(&Request::Register(router, summary.head), BARRIER_TIMEOUT).await
    }

    /// Waits until the local catalog shows every command that was committed before this call.
    ///
    /// Concurrent callers share one request, so their number does not load the leader.
    pub(crate) async fn wait_for_barrier(&self) -> CatalogResult {
        let requested = Instant::now();
        let mut last_barrier = self.last_barrier.lock().await;
        if let Some(barrier) = last_barrier.as_ref().filter(|barrier| barrier.started > requested) {
            return barrier.result.clone();
        }
        let started = Instant::now();
        let result = self.execute(&Request::ReadIndex, BARRIER_TIMEOUT).await;
        // A failure also answers the callers that queued behind it, so none waits twice.
        let started = if result.is_ok() { started } else { Instant::now() };
        *last_barrier = Some(Barrier { started, result: result.clone() });
        result
    }

    /// Waits until an archive node has stored what the local catalog shows, if one is enrolled.
    pub(crate) async fn wait_for_archive(&self, archive: Option<PublicKey>) -> CatalogResult {
        let meta = self.store.catalog.get_version().read_meta();
        let meta = meta.map_err(|error| Rejection::Unavailable { reason: format!("{error:#}") })?;
        let index = meta.last_applied.map_or(0, |log_id| log_id.index);
        // The router that the archive polls reaches the leader, but perhaps not this router.
        let ask_leader = async {
            let leader = self.find_leader().filter(|leader| *leader != self.get_id())?;
            let request = Request::WaitForArchive { index, archive };
            match self.rpc.call(leader, &request, BARRIER_TIMEOUT).await {
                Ok(Response::Committed { result, .. }) => result.ok(),
                _ => None,
            }
        };
        tokio::select! {
            biased;
            result = self.archives.wait_for_index(&*self.store.catalog, index, archive) => result,
            Some(outcome) = ask_leader => Ok(outcome),
        }
    }

    async fn execute(&self, request: &Request, timeout: Duration) -> CatalogResult {
        let deadline = Instant::now() + timeout;
        let mut last_error = anyhow!("no leader answered within {timeout:?}");
        let attempts = async {
            loop {
                match self.send_to_leader(request, timeout).await {
                    Ok(committed) => break committed,
                    Err(error) => last_error = error,
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let Ok((index, result)) = timeout_at(deadline, attempts).await else {
            let reason = format!("no leader with a quorum of routers ({last_error:#})");
            return Err(Rejection::Unavailable { reason });
        };
        // A rejected router is never replicated to.
        if matches!(request, Request::Register(..)) && result.is_err() {
            return result;
        }
        if !self.wait_for_leader_index(index, timeout).await {
            let reason = format!("this router has not reached entry {index}");
            return Err(Rejection::Unavailable { reason });
        }
        result
    }

    /// Returns whether the leader's entry `index` was applied within `timeout`. A diverged log can
    /// reach that index without the entry.
    pub(super) async fn wait_for_leader_index(&self, index: u64, timeout: Duration) -> bool {
        let deadline = Instant::now() + timeout;
        let is_applied = self.wait_for_applied_index(index, timeout).await;
        while is_applied && !self.shares_leader_log() && Instant::now() < deadline {
            sleep(POLL_INTERVAL / 10).await;
        }
        is_applied && self.shares_leader_log()
    }

    pub(crate) fn find_leader(&self) -> Option<NodeId> {
        let probed_leader = *self.probed_leader.lock().expect("no thread panics with the lock");
        self.get_live_leader().or(probed_leader)
    }

    /// Makes one attempt. It ends when another leader is known, since this one may be paused.
    async fn send_to_leader(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> anyhow::Result<(u64, CatalogResult)> {
        let leader = self.find_leader().context("none is known")?;
        let attempt = async {
            if leader == self.get_id() {
                self.answer_as_leader(request).await
            } else {
                self.rpc.call(leader, request, timeout).await
            }
        };
        let leader_change = async {
            while self.find_leader().is_none_or(|current| current == leader) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            response = attempt => match response? {
                Response::Committed { index, result } => Ok((index, result)),
                _ => bail!("unexpected response type"),
            },
            () = leader_change => bail!("router {leader} is no longer the leader"),
        }
    }

    pub(super) async fn answer_as_leader(&self, request: &Request) -> anyhow::Result<Response> {
        self.begin_term().await?;
        let (id, command) = match request {
            Request::Propose { id, command } => (*id, command.clone()),
            Request::Register(router, head) => {
                let routers = self.store.catalog.list_routers();
                if let Err(error) = self.check_id_is_free(router, &routers).await {
                    let result = Err(Rejection::Invalid { reason: error.to_string() });
                    return Ok(Response::Committed { index: 0, result });
                }
                self.compare_removed_router(router.id, *head).await?;
                (self.create_proposal_id(), Command::SetRouter(router.clone()))
            }
            _ => return self.confirm_leadership().await,
        };
        let removal_guard = match command {
            Command::RemoveRouter { .. } => Some(self.removal_lock.lock().await),
            _ => None,
        };
        if let Command::RemoveRouter { id } = command
            && let Err(rejection) = self.check_removal(id.0).await
        {
            return Ok(Response::Committed { index: 0, result: Err(rejection) });
        }
        let abandoned_node = command.get_abandoned_node();
        let is_ordered =
            abandoned_node.is_some() || matches!(command, Command::RecordComparison { .. });
        let conflict_guard =
            OptionFuture::from(is_ordered.then(|| self.conflict_lock.lock())).await;
        if let Some(Err(rejection)) = abandoned_node.map(|node| self.check_abandonment(node)) {
            return Ok(Response::Committed { index: 0, result: Err(rejection) });
        }
        let needs_propagation = command.changes_access();
        let is_bookkeeping = command.is_bookkeeping();
        let deletion = match command {
            Command::DeleteTitleVersion { requester, title, .. } => Some((requester, title)),
            _ => None,
        };
        let (index, mut result) = self.append_command(id, command).await?;
        drop((removal_guard, conflict_guard));
        // A repeated deletion finds no title, and must still report the skipped routers. The owner's
        // deletion does not stand for the operator's, which also bars an undeletion.
        if matches!(result, Err(Rejection::TitleNotFound { .. }))
            && deletion.is_some_and(|(requester, title)| {
                self.store.catalog.is_deleted_for(requester, title)
            })
        {
            result = Ok(Outcome::Done);
        }
        let needs_application = !is_bookkeeping && result.is_ok();
        let (application, propagation) = tokio::join!(
            OptionFuture::from(needs_application.then(|| self.wait_for_application(index))),
            // A rejected command waits too, because it may repeat one whose result was lost.
            OptionFuture::from(needs_propagation.then(|| self.wait_for_propagation(index))),
        );
        result = application.unwrap_or(Ok(())).and(result);
        if let Some(propagation) = propagation {
            result = propagation?.and_then(|outcome| result.and(Ok(outcome)));
        }
        Ok(Response::Committed { index, result })
    }

    /// Commits a step of the clock that does not move it.
    pub(super) async fn commit_empty_entry(&self) -> anyhow::Result<()> {
        let command = Command::AdvanceClock { time: CatalogTime::default() };
        let request = Request::Propose { id: self.create_proposal_id(), command };
        self.answer_as_leader(&request).await.map(drop)
    }

    /// Returns the result of `command`, and the index of the log entry that decided it.
    pub(crate) async fn append_command(
        &self,
        id: ProposalId,
        command: Command,
    ) -> anyhow::Result<(u64, CatalogResult)> {
        let response = self
            .raft
            .client_write(Proposal { id, time: self.rpc.clocks.read_majority_time(), command })
            .await?;
        Ok((response.log_id.index, response.data))
    }

    /// Confirms with a quorum that this router leads, and returns the index that a read waits for.
    pub(super) async fn confirm_leadership(&self) -> anyhow::Result<Response> {
        let (read_log_id, _) = self.raft.get_read_log_id(ReadPolicy::ReadIndex).await?;
        Ok(Response::Committed { index: read_log_id.index(), result: Ok(Outcome::Done) })
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::{CommandPosition, Conflict, Head};
    use blindcast_protocol::RouterId;

    use super::*;
    use crate::{archive_progress::ProgressReport, test_cluster::TestCluster};

    const KEY: PublicKey = PublicKey([1; 32]);

    #[test]
    fn enrollment_that_arrives_after_a_later_removal_is_rejected() {
        let TestCluster { routers, client, runtime, .. } = &TestCluster::<1>::start();
        let replica = &routers[0].server.replica;
        let command = Command::SetMember { key: KEY, name: String::new(), quota_bytes: 1 };
        runtime.block_on(async {
            let late_request = Request::Propose { id: replica.create_proposal_id(), command };
            client.execute(&Command::RemoveMember { key: KEY }).await.unwrap();
            let result = replica.execute(&late_request, PROPOSAL_TIMEOUT).await;
            assert_eq!(result, Err(Rejection::Superseded));
            client.set_member(KEY, "", 1).await.unwrap();
        });
    }

    #[test]
    fn removal_that_arrives_after_a_later_enrollment_is_rejected() {
        let TestCluster { routers, client, runtime, .. } = &TestCluster::<1>::start();
        let replica = &routers[0].server.replica;
        runtime.block_on(async {
            let [late, unrelated] = [KEY, PublicKey([2; 32])].map(|key| {
                let command = Command::RemoveAndRestrictMember { key, revoked_period: None };
                Request::Propose { id: replica.create_proposal_id(), command }
            });
            client.set_member(KEY, "", 1).await.unwrap();
            assert_eq!(replica.execute(&late, PROPOSAL_TIMEOUT).await, Err(Rejection::Superseded));
            replica.execute(&unrelated, PROPOSAL_TIMEOUT).await.unwrap();
        });
    }

    #[test]
    fn conflicting_node_is_given_up_only_after_its_commands() {
        let TestCluster { routers, client, runtime, .. } = &TestCluster::<1>::start();
        let (replica, id) = (&routers[0].server.replica, RouterId(7));
        runtime.block_on(async {
            let router = RouterRecord { id, url: "ws://127.0.0.1:1".into(), stun_address: None };
            replica.propose(Command::SetRouter(router)).await.unwrap();
            replica
                .propose(Command::EnrollArchive { key: KEY, name: String::new() })
                .await
                .unwrap();
            for (term_id, command) in
                (1..).zip([Command::RemoveRouter { id }, Command::RetireArchive { key: KEY }])
            {
                let node = command.get_abandoned_node().unwrap();
                let head =
                    Head { position: CommandPosition { term_id, index: 1 }, ..Head::default() };
                let conflict = Some(Conflict { head: Some(head), is_authentic: true });
                replica.propose(Command::RecordComparison { node, conflict }).await.unwrap();
                let error = client.execute(&command).await.unwrap_err();
                assert!(error.to_string().contains("catalog discard"), "{error}");
                assert!(replica.has_conflict());
                replica.propose(Command::DiscardHistory { position: head.position }).await.unwrap();
                replica.propose(command).await.unwrap();
            }
        });
    }

    #[test]
    fn operator_avoids_the_followers_that_do_not_reach_their_leader() {
        let TestCluster { routers, client, runtime, .. } = &TestCluster::<3>::start();
        let replicas = routers.iter().map(|router| &router.server.replica);
        let followers = replicas.filter(|replica| !replica.raft.is_leader());
        let _barriers =
            Vec::from_iter(followers.map(|replica| replica.last_barrier.blocking_lock()));
        for _ in 0..10 {
            runtime.block_on(client.list_members()).unwrap();
        }
    }

    #[test]
    fn follower_learns_of_an_archive_s_progress_from_the_leader() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<2>::start();
        let mut replicas = routers.each_ref().map(|router| &router.server.replica);
        replicas.sort_by_key(|replica| replica.raft.is_leader());
        let [follower, leader] = replicas;
        let command = Command::EnrollArchive { key: KEY, name: String::new() };
        runtime.block_on(follower.propose(command)).unwrap();
        let report = ProgressReport {
            key: KEY,
            stored_index: Some(u64::MAX),
            polled_index: None,
            poll_id: Default::default(),
            conflict: None,
        };
        leader.archives.record_report(report);
        assert_eq!(runtime.block_on(follower.wait_for_archive(None)), Ok(Outcome::Done));
    }
}
