//! Admission of a starting router to Raft.
//!
//! Raft assumes that a node remembers every vote and entry that it acknowledged. A router with an
//! empty or restored disk does not, and a restored disk can look like any other. So every start
//! has three phases:
//!
//! 1. `Closed`: the router answers only probes. It probes the others until a leader commits a
//!    new entry, necessarily without this router, or until every router that may be a voter has
//!    answered. Either result is an upper bound of the votes and committed entries that it may have
//!    forgotten.
//! 2. `CatchingUp`: it accepts entries from leaders at or above that bound, and does not campaign.
//! 3. `Open`: its log has reached the bound, and it is an ordinary node.
//!
//! Without a bound, a router opens only if its log is known not to be rolled back: from the store's
//! stamp file, which does not survive a reboot, or from the operator. `journal/router-recovery.md`
//! has the alternatives.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{bail, ensure};
use blindcast_catalog::Head;
use openraft::{raft::VoteRequest, storage::RaftLogStorage};
use tokio::time::{Instant, sleep};

use super::{
    Replica,
    conflicts::{needs_configured_routers, normalize_url},
    freshness::has_half_of_voters,
    messages::{Probe, Request, Response},
    probe::ProbeAnswers,
    replica::{Admission, Bound, POLL_INTERVAL},
};
use crate::{
    faults::FaultKind,
    raft_types::{LogId, NodeId, TypeConfig, Vote},
    store::{DiskState, Store, files::run_blocking},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Time without a bound, or without a leader, after which a phase is abandoned.
pub(crate) const PHASE_TIMEOUT: Duration = Duration::from_secs(3);

/// A copy of the directory is recognized once it lacks a log change that is older than this.
const MARKER_INTERVAL: Duration = Duration::from_secs(2);

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the bound that the answers establish, or the reason why there is none.
fn compute_bound(own: &Probe, answers: &ProbeAnswers) -> Result<Bound, String> {
    let others = &answers.probes;
    let is_original = own.disk == DiskState::Original;
    if let Some(leader) = others.values().find(|probe| probe.is_confirmed_leader) {
        let Probe { vote, last_log_id, .. } = *leader;
        return Ok(Bound { vote, last_log_id, is_vote_required: is_original });
    }
    let probes = || others.values().chain([own]);
    let newest = probes().max_by_key(|probe| probe.last_log_id).unwrap_or(own);
    if newest.history.is_none() {
        return Err("the data directory is empty and no router in router_urls has a catalog; \
                    on one router, run `blindcast catalog bootstrap` for a new cluster, or else \
                    `blindcast catalog restore`"
            .to_owned());
    }
    let voters = newest.membership.voter_ids();
    let missing: Vec<_> = voters.filter(|id| *id != own.id && !others.contains_key(id)).collect();
    let remedy = if is_original {
        format!(
            "; start them, or run `blindcast routers confirm {}` if this router's volume was not \
             rolled back",
            own.id
        )
    } else {
        String::new()
    };
    if !missing.is_empty() {
        return Err(format!("there is no leader, and voters {missing:?} do not answer{remedy}"));
    }
    // The voters may have been rolled back to before these routers joined.
    let mut silent_urls = Vec::from_iter(&answers.silent_urls);
    silent_urls.retain(|url| !newest.removed_urls.contains(&normalize_url(url)));
    let is_proven = |id: &NodeId| probes().any(|probe| probe.id == *id && probe.is_log_proven);
    if !silent_urls.is_empty()
        && needs_configured_routers(newest.membership.voter_ids().count())
        && !has_half_of_voters(newest.membership.get_joint_config(), is_proven)
    {
        return Err(format!(
            "there is no leader, and routers {silent_urls:?} in router_urls do not answer{remedy}"
        ));
    }
    // A leader can replace most voters at once, and then needs their votes.
    let is_unverified = |probe: &&Probe| match probe.disk {
        DiskState::Original => false,
        DiskState::Unverified => true,
        DiskState::Replaced(leader_end) => newest.last_log_id < Some(leader_end),
    };
    let unverified: BTreeSet<_> = probes().filter(is_unverified).map(|probe| probe.id).collect();
    let mut is_vote_required = !is_unverified(&own);
    for voters in newest.membership.get_joint_config() {
        let unverified_count = voters.intersection(&unverified).count();
        if 2 * unverified_count > voters.len() {
            return Err(format!(
                "routers {unverified:?}, a majority of the voters, have empty or copied data \
                 directories; run `blindcast catalog confirm-directory` on each whose directory \
                 is current, or else `blindcast catalog restore`"
            ));
        }
        is_vote_required |= 2 * unverified_count == voters.len();
    }
    let is_voter = |probe: &&Probe| newest.membership.voter_ids().any(|id| id == probe.id);
    if probes().filter(is_voter).all(|voter| voter.last_log_id < newest.last_log_id) {
        return Err(format!(
            "learner {} has log entries that every voter lacks; if the voters' volumes were rolled \
             back, stop it, run `blindcast catalog backup --config-file` there and `blindcast \
             catalog restore` with that backup, or else `blindcast routers confirm {}`",
            newest.id, own.id
        ));
    }
    let vote =
        probes().map(|probe| probe.vote).max_by_key(|vote| vote.leader_id).unwrap_or(own.vote);
    Ok(Bound { vote, last_log_id: newest.last_log_id, is_vote_required })
}

impl Replica {
    pub(crate) fn is_admitted(&self) -> bool {
        matches!(*self.admission.borrow(), Admission::Open)
    }

    /// Returns what the router waits for, unless it is admitted.
    pub(crate) fn describe_recovery(&self) -> Option<String> {
        match &*self.admission.borrow() {
            Admission::Closed { reason } => Some(reason.clone()),
            Admission::CatchingUp(_) => Some("copying the catalog from the leader".to_owned()),
            Admission::Open => None,
        }
    }

    /// Accepts the operator's statement that the volume was not rolled back.
    pub(crate) fn confirm_log(&self) -> anyhow::Result<()> {
        ensure!(
            self.is_admitted() || self.store.initial_state == DiskState::Original,
            "the data directory of router {} is empty, copied or rolled back, so it votes only \
             after it has caught up",
            self.get_id()
        );
        self.is_log_confirmed.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Records that the log of this admitted router is not rolled back, also for later starts.
    pub(super) async fn record_proof(self: &Arc<Self>) {
        self.is_log_current.store(true, Ordering::Relaxed);
        self.stamp.get_or_init(|| self.mark_store(Store::mark_current)).await;
    }

    pub(crate) fn is_log_current(&self) -> bool {
        self.is_log_proven() || self.is_log_confirmed.load(Ordering::Relaxed)
    }

    /// Like [`Self::is_log_current`], without the operator's statement.
    pub(super) fn is_log_proven(&self) -> bool {
        self.is_log_current.load(Ordering::Relaxed)
    }

    pub(super) fn admit_leader(&self, vote: &Vote) -> anyhow::Result<()> {
        match *self.admission.borrow() {
            Admission::Open => Ok(()),
            Admission::CatchingUp(bound) if vote.leader_id >= bound.vote.leader_id => Ok(()),
            _ => bail!("router {} is recovering and does not accept vote {vote}", self.get_id()),
        }
    }

    pub(super) fn admit_candidate(
        &self,
        request: &VoteRequest<TypeConfig>,
        head: Head,
    ) -> anyhow::Result<()> {
        let result = self.check_candidate(request, head);
        result.inspect_err(|error| tracing::info!("refused a vote: {error}"))
    }

    fn check_candidate(&self, request: &VoteRequest<TypeConfig>, head: Head) -> anyhow::Result<()> {
        self.admit_leader(&request.vote)?;
        let candidate = request.vote.leader_id.node_id;
        ensure!(
            !self.is_log_given_up(candidate, head)?,
            "the operator has given up the commands of router {candidate}"
        );
        if let Admission::CatchingUp(bound) = *self.admission.borrow() {
            let is_eligible = bound.is_vote_required && request.last_log_id >= bound.last_log_id;
            ensure!(is_eligible, "router {} does not vote until it has caught up", self.get_id());
        }
        Ok(())
    }

    /// Admits this router, then replaces the directory's marker whenever the log has changed.
    /// Returns only after a failure.
    pub(crate) async fn run_recovery(self: &Arc<Self>) -> anyhow::Result<Infallible> {
        self.recover().await?;
        let mut marked_state = None;
        loop {
            // A router whose catalog the other voters' logs have confirmed asks for no barrier.
            if self.is_log_proven()
                || (self.find_leader().is_some() && self.wait_for_barrier().await.is_ok())
            {
                self.record_proof().await;
            }
            sleep(MARKER_INTERVAL).await;
            let state = Some((self.get_metrics().vote, self.get_last_log_id()));
            if std::mem::replace(&mut marked_state, state) != state {
                self.mark_store(Store::mark_original).await;
            }
        }
    }

    /// Repeats `mark` until it succeeds.
    async fn mark_store(self: &Arc<Self>, mark: fn(&Store) -> anyhow::Result<()>) {
        loop {
            let replica = self.clone();
            let Err(error) = run_blocking(move || mark(&replica.store)).await else { return };
            let cause = format!("cannot write a marker file: {error}");
            self.faults.record(FaultKind::Marker, cause);
            sleep(MARKER_INTERVAL).await;
        }
    }

    async fn recover(self: &Arc<Self>) -> anyhow::Result<()> {
        while let Some(bound) = self.find_bound().await? {
            self.mark_store(Store::revoke_stamp).await;
            self.admission.send_replace(Admission::CatchingUp(bound));
            if self.wait_for_log(bound).await? || self.is_log_current() {
                break;
            }
            self.admission.send_replace(Admission::Closed { reason: "no leader".to_owned() });
        }
        self.mark_store(Store::revoke_stamp).await;
        self.mark_store(Store::mark_original).await;
        self.admission.send_replace(Admission::Open);
        self.raft.runtime_config().elect(true);
        if self.get_metrics().membership_config.voter_ids().eq([self.get_id()]) {
            self.raft.trigger().elect(false).await?;
        }
        Ok(())
    }

    /// Replaces the probe of a `leader` with one from after a commit without this router.
    ///
    /// A candidate outside the leader's quorum may hold a vote that this router has forgotten. It
    /// lacks the new entry, so the quorum that stored that entry never elects it.
    async fn void_forgotten_votes(&self, leader: &mut Probe) {
        if !self.is_log_current() {
            match self.rpc.call(leader.id, &Request::CommitAndProbe, PHASE_TIMEOUT).await {
                Ok(Response::Probe(probe)) => *leader = *probe,
                _ => leader.is_confirmed_leader = false,
            }
        }
    }

    /// Returns `None` after the phase's timeout, if the log is known to be current.
    async fn find_bound(&self) -> anyhow::Result<Option<Bound>> {
        let started = Instant::now();
        let mut next_warning = started + PHASE_TIMEOUT;
        loop {
            let mut answers = self.probe_routers().await?;
            if self.is_log_current() {
                answers.silent_urls.clear();
            }
            for probe in answers.probes.values_mut() {
                if probe.is_confirmed_leader {
                    self.void_forgotten_votes(probe).await;
                } else if self.is_log_given_up(probe.id, probe.head)? {
                    // No leader of this catalog has to reach that log's term.
                    probe.last_log_id = None;
                }
            }
            let mut reason = match compute_bound(&self.create_probe().await?, &answers) {
                Ok(bound) => return Ok(Some(bound)),
                Err(_) if self.is_log_current() && started.elapsed() >= PHASE_TIMEOUT => {
                    return Ok(None);
                }
                Err(reason) => reason,
            };
            if let Some(error) = self.lock_probe_error().take() {
                reason = format!("{reason} ({error})");
            }
            if let Some(quarantine) = self.store.describe_quarantine()
                && self.store.initial_state == DiskState::Unverified
            {
                reason = format!("{quarantine}; {reason}");
            }
            if Instant::now() >= next_warning {
                tracing::warn!(reason, "waiting to vote");
                next_warning += WARNING_INTERVAL;
            }
            self.admission.send_replace(Admission::Closed { reason });
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Reads the store, because Raft's own view includes a snapshot that is not on disk yet.
    pub(super) async fn read_last_log_id(&self) -> anyhow::Result<Option<LogId>> {
        let last_log_id = self.store.log.clone().get_log_state().await?.last_log_id;
        Ok(last_log_id.max(self.store.catalog.get_version().read_meta()?.last_applied))
    }

    /// Returns whether the log and the vote reached `bound` before the leader's contact ended.
    async fn wait_for_log(&self, bound: Bound) -> anyhow::Result<bool> {
        let mut last_contact = Instant::now();
        while last_contact.elapsed() < PHASE_TIMEOUT {
            if self.read_last_log_id().await? >= bound.last_log_id {
                if self.get_metrics().vote.leader_id >= bound.vote.leader_id {
                    self.store.log.flush().await?;
                    return Ok(true);
                }
                // Raft stores the bound's vote as if its candidate had asked for it.
                let vote = Vote { committed: false, ..bound.vote };
                self.raft.vote(VoteRequest::new(vote, bound.last_log_id)).await.ok();
            }
            if self.get_live_leader().is_some() {
                last_contact = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_cluster::TestCluster;

    #[test]
    fn unproven_router_follows_a_leader_only_after_a_commit_without_it() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<5>::start();
        let replicas = routers.each_ref().map(|router| &router.server.replica);
        let replica = replicas.iter().find(|replica| !replica.raft.is_leader()).unwrap();
        replica.admission.send_replace(Admission::Closed { reason: String::new() });
        // The vote request of a suspended candidate names at most this entry.
        let candidate_log_id = replicas.iter().map(|other| other.get_last_log_id()).max().unwrap();
        runtime.block_on(async {
            let mut leader = loop {
                let probes = replica.probe_routers().await.unwrap().probes;
                match probes.into_values().find(|probe| probe.is_confirmed_leader) {
                    Some(probe) => break probe,
                    None => sleep(PROBE_INTERVAL).await,
                }
            };
            replica.is_log_current.store(false, Ordering::Relaxed);
            replica.void_forgotten_votes(&mut leader).await;
            let mut refusing_count = 0;
            for other in replicas.iter().filter(|other| other.get_id() != replica.get_id()) {
                let last_log_id = other.read_last_log_id().await.unwrap();
                refusing_count += usize::from(last_log_id > candidate_log_id);
            }
            assert!(!leader.is_confirmed_leader || refusing_count >= 3, "{refusing_count}");
        });
    }

    #[test]
    fn voters_that_are_behind_a_learner_name_it_and_the_remedies() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<1>::start();
        let probe = runtime.block_on(routers[0].server.replica.create_probe()).unwrap();
        let own = Probe { is_confirmed_leader: false, ..probe };
        let compute_bound_beside_learner = |entry_count| {
            let last_log_id =
                own.last_log_id.map(|id| LogId { index: id.index + entry_count, ..id });
            let probes = [(7, Probe { id: 7, last_log_id, ..own.clone() })].into();
            compute_bound(&own, &ProbeAnswers { probes, ..Default::default() })
        };
        compute_bound_beside_learner(0).unwrap();
        let reason = compute_bound_beside_learner(1).unwrap_err();
        for expected in ["learner 7", "catalog restore", "routers confirm 0"] {
            assert!(reason.contains(expected), "{reason}");
        }
    }

    #[test]
    fn unproven_sole_voter_awaits_each_configured_router_that_was_not_removed() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<1>::start();
        let probe = runtime.block_on(routers[0].server.replica.create_probe()).unwrap();
        let own = Probe { is_confirmed_leader: false, is_log_proven: false, ..probe };
        let silent_urls = BTreeSet::from(["ws://silent".to_owned()]);
        let answers = ProbeAnswers { silent_urls, ..Default::default() };
        let reason = compute_bound(&own, &answers).unwrap_err();
        assert!(reason.contains("ws://silent") && reason.contains("routers confirm 0"), "{reason}");
        compute_bound(&Probe { is_log_proven: true, ..own.clone() }, &answers).unwrap();
        for url in ["ws://silent", "ws://Silent:80/"] {
            let removed_urls = [normalize_url(url)].into();
            compute_bound(&Probe { removed_urls, ..own.clone() }, &answers).unwrap();
        }
    }

    #[test]
    fn replaced_majority_has_a_bound_only_beside_the_log_that_replaced_it() {
        let TestCluster { routers, runtime, .. } = &TestCluster::<3>::start();
        let probe = runtime.block_on(routers[0].server.replica.create_probe()).unwrap();
        let own = Probe { is_confirmed_leader: false, ..probe };
        let end = own.last_log_id.unwrap();
        let compute_bound_beside = |disk| {
            let probes =
                [1, 2].map(|id| (id, Probe { id, disk, last_log_id: None, ..own.clone() }));
            compute_bound(&own, &ProbeAnswers { probes: probes.into(), ..Default::default() })
        };
        compute_bound_beside(DiskState::Replaced(end)).unwrap();
        compute_bound_beside(DiskState::Replaced(LogId { index: end.index + 1, ..end }))
            .unwrap_err();
        compute_bound_beside(DiskState::Unverified).unwrap_err();
    }
}
