//! One router's Raft node and the state around it.

use std::{
    sync::{Arc, Mutex, atomic::AtomicBool},
    time::Duration,
};

use openraft::{Instant, Raft, SnapshotPolicy, async_runtime::WatchReceiver};
use tokio::sync::watch;

use super::{
    network::NetworkFactory,
    replacement::LeaderCheck,
    rpc::Rpc,
    state_machine::{ChangeListener, StateMachine},
};
use crate::{
    RouterConfig,
    archive_progress::ArchiveProgress,
    faults::{Faults, RetryGuard},
    raft_types::{CatalogResult, LogId, Metrics, NodeId, TypeConfig, Vote},
    store::{Store, StoreFailure, snapshot::SnapshotFile},
};

/// How often conditions on the Raft state are evaluated while something waits for them.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct SnapshotTransfer {
    pub(super) id: u64,
    pub(super) file: SnapshotFile,
}

pub(super) struct Barrier {
    pub(super) started: tokio::time::Instant,
    pub(super) result: CatalogResult,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Bound {
    pub(super) vote: Vote,
    pub(super) last_log_id: Option<LogId>,
    /// Whether candidates whose log reaches the bound get this router's vote. False for an
    /// unverified disk, unless the other voters cannot form a quorum at all.
    pub(super) is_vote_required: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Admission {
    Closed { reason: String },
    CatchingUp(Bound),
    Open,
}

pub(crate) struct Replica {
    pub(crate) config: RouterConfig,
    pub(crate) store: Store,
    pub(crate) faults: Faults,
    pub(crate) archives: ArchiveProgress,
    pub(crate) rpc: Arc<Rpc>,
    pub(crate) listener: Arc<ChangeListener>,
    pub(super) raft: Raft<TypeConfig, StateMachine>,
    pub(super) admission: watch::Sender<Admission>,
    pub(super) leader_check: Mutex<LeaderCheck>,
    /// The end of a leader's log that is to replace this router's diverged one.
    pub(super) replacing_log_end: watch::Sender<Option<LogId>>,
    /// A stamp file or a read barrier has established that the log is not rolled back.
    pub(super) is_log_current: AtomicBool,
    /// The operator has declared that, and may be mistaken.
    pub(super) is_log_confirmed: AtomicBool,
    /// Set once the stamp file records that.
    pub(super) stamp: tokio::sync::OnceCell<()>,
    /// The vote under which this process last committed `Command::BeginTerm`.
    pub(super) begun_vote: tokio::sync::Mutex<Option<Vote>>,
    /// Held from the quorum check of a router's removal until its command is applied.
    pub(super) removal_lock: tokio::sync::Mutex<()>,
    /// Keeps the record of a conflict from passing between a check for one and the checked command.
    pub(super) conflict_lock: tokio::sync::Mutex<()>,
    /// The URL of a router whose catalog was restored after this one was created.
    pub(super) successor_url: watch::Sender<Option<String>>,
    /// False until the first [`Self::assess_catalog`], before which the router serves nothing.
    pub(super) has_started_assessment: AtomicBool,
    /// Set by [`Self::stop_campaigning`]: the router is about to exit.
    pub(super) is_draining: AtomicBool,
    /// When the maintenance task first saw this router lead, unless it no longer does.
    pub(super) leadership_start: Mutex<Option<tokio::time::Instant>>,
    /// The leader that the last probe found, for a router that Raft does not replicate to.
    pub(super) probed_leader: Mutex<Option<NodeId>>,
    pub(super) probe_error: Mutex<Option<String>>,
    pub(super) transfer: Arc<Mutex<Option<SnapshotTransfer>>>,
    pub(super) last_barrier: tokio::sync::Mutex<Option<Barrier>>,
}

impl Replica {
    /// Starts a node that neither votes nor campaigns until [`Self::run_recovery`] admits it.
    pub(crate) async fn start(
        config: RouterConfig,
        store: Store,
        faults: Faults,
    ) -> anyhow::Result<Arc<Self>> {
        let raft_config = openraft::Config {
            cluster_name: "blindcast".to_owned(),
            heartbeat_interval: config.raft.heartbeat_interval_ms.into(),
            election_timeout_min: config.raft.min_election_timeout_ms.into(),
            election_timeout_max: config.raft.max_election_timeout_ms.into(),
            enable_elect: false,
            enable_leader_restore: Some(false),
            enable_pre_vote: Some(true),
            // A leader that can send but not receive stops its heartbeats, so the others elect.
            quorum_loss_probe_interval: Some(3 * u64::from(config.raft.max_election_timeout_ms)),
            // Safe because of the admission rules in `recovery`.
            allow_log_reversion: Some(true),
            backoff: Some("20ms 40ms ...250ms".to_owned()),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(1000),
            max_in_snapshot_log_to_keep: config.raft.retained_entry_count.into(),
            ..Default::default()
        };
        let rpc = Arc::new(Rpc::new(&config, store.catalog.clone())?);
        let listener = Arc::<ChangeListener>::default();
        // Raft writes at its start if the log is behind the catalog.
        store.enable_write_retries(&faults);
        let retry_guard = RetryGuard(Some(faults.clone()));
        let raft = Raft::new(
            config.id.0,
            Arc::new(raft_config.validate()?),
            NetworkFactory {
                rpc: rpc.clone(),
                catalog: store.catalog.clone(),
                log: store.log.clone(),
            },
            store.log.clone(),
            StateMachine { catalog: store.catalog.clone(), listener: listener.clone() },
        )
        .await?;
        // Until Raft answers a request, its metrics show no voters and no log. A probe with that
        // state would admit any disk.
        raft.with_raft_state(|_| ()).await?;
        retry_guard.disarm();
        Ok(Arc::new(Self {
            config,
            faults,
            archives: ArchiveProgress::default(),
            is_log_current: store.is_proven_current.into(),
            is_log_confirmed: AtomicBool::default(),
            store,
            rpc,
            listener,
            raft,
            admission: watch::Sender::new(Admission::Closed { reason: "starting".to_owned() }),
            leader_check: Mutex::new(LeaderCheck::Pending),
            replacing_log_end: watch::Sender::new(None),
            stamp: tokio::sync::OnceCell::new(),
            begun_vote: tokio::sync::Mutex::default(),
            removal_lock: tokio::sync::Mutex::default(),
            conflict_lock: tokio::sync::Mutex::default(),
            successor_url: watch::Sender::new(None),
            has_started_assessment: AtomicBool::default(),
            is_draining: AtomicBool::default(),
            leadership_start: Mutex::default(),
            probed_leader: Mutex::default(),
            probe_error: Mutex::default(),
            transfer: Arc::default(),
            last_barrier: tokio::sync::Mutex::default(),
        }))
    }

    pub(crate) fn get_id(&self) -> NodeId {
        self.config.id.0
    }

    pub(crate) fn get_metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Returns the leader, if it is this router with a quorum or has made contact recently.
    pub(crate) fn get_live_leader(&self) -> Option<NodeId> {
        let receiver = self.raft.metrics();
        let metrics = receiver.borrow_watched();
        let leader = metrics.current_leader?;
        let is_sole_voter = metrics.membership_config.voter_ids().eq([self.get_id()]);
        let last_contact = if leader == self.get_id() {
            metrics.last_quorum_acked
        } else {
            metrics.last_leader_contact
        };
        let timeout =
            Duration::from_millis(2 * u64::from(self.config.raft.max_election_timeout_ms));
        (is_sole_voter || last_contact?.elapsed() < timeout).then_some(leader)
    }

    /// Returns whether entry `index` was applied within `timeout`.
    pub(crate) async fn wait_for_applied_index(&self, index: u64, timeout: Duration) -> bool {
        self.raft.wait(Some(timeout)).applied_index_at_least(Some(index), "").await.is_ok()
    }

    /// Returns when Raft stops, which it does after any storage error but a lack of space.
    pub(crate) async fn wait_for_failure(&self) -> anyhow::Error {
        let mut metrics = self.raft.metrics();
        loop {
            let is_closed = metrics.changed().await.is_err();
            if let Err(error) = &metrics.borrow_watched().running_state {
                return anyhow::anyhow!("catalog replication stopped: {error}")
                    .context(StoreFailure);
            }
            if is_closed {
                return anyhow::anyhow!("catalog replication stopped");
            }
        }
    }

    pub(crate) async fn shutdown(&self) {
        self.faults.stop_retries();
        self.raft.shutdown().await.ok();
    }
}

#[cfg(test)]
mod tests {
    use std::{env, process};

    use blindcast_protocol::RouterId;
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;
    use crate::{Secret, bootstrap, faults::FaultKind};

    /// The runtime has one thread, so Raft's task runs only while `start` waits for it.
    #[tokio::test]
    async fn first_probe_has_the_stored_voters_and_log() {
        let (directory, secret) = (tempfile::tempdir().unwrap(), Secret::generate());
        let operator = secret.to_signing_key().get_public_key();
        let address = ([127, 0, 0, 1], 1).into();
        let config = RouterConfig::new(RouterId(7), directory.path().into(), address, secret);
        bootstrap(&config, operator).unwrap();
        let store = Store::open(&config).unwrap();
        let replica = Replica::start(config, store, Faults::default()).await.unwrap();
        let probe = replica.create_probe().await.unwrap();
        assert_eq!(probe.membership.voter_ids().collect::<Vec<_>>(), [7]);
        assert!(probe.last_log_id.is_some());
        replica.shutdown().await;
    }

    /// Runs in a child process, because the file size limit applies to all threads.
    #[tokio::test]
    async fn start_waits_for_space_to_purge_a_log_that_is_behind_the_catalog() {
        const CHILD_VARIABLE: &str = "BLINDCAST_TEST_IS_CHILD";
        if env::var_os(CHILD_VARIABLE).is_none() {
            let output = process::Command::new("sh")
                .args(["-c", r#"trap '' XFSZ; exec "$0" "$1""#])
                .arg(env::current_exe().unwrap())
                .arg("start_waits_for_space_to_purge_a_log_that_is_behind_the_catalog")
                .env(CHILD_VARIABLE, "1")
                .output()
                .unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            return assert!(output.status.success() && text.contains(" 1 passed"), "{text}");
        }
        for is_canceled in [false, true] {
            let (directory, secret) = (tempfile::tempdir().unwrap(), Secret::generate());
            let operator = secret.to_signing_key().get_public_key();
            let address = ([127, 0, 0, 1], 1).into();
            let config = RouterConfig::new(RouterId(7), directory.path().into(), address, secret);
            bootstrap(&config, operator).unwrap();
            let (store, faults) = (Store::open(&config).unwrap(), Faults::default());
            let limit = getrlimit(Resource::Fsize);
            setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..limit }).unwrap();
            let mut start = Box::pin(Replica::start(config, store, faults.clone()));
            while !faults.contains(FaultKind::DiskWrite) {
                let result = tokio::time::timeout(Duration::from_millis(50), &mut start).await;
                assert!(result.is_err(), "start returned: {:?}", result.unwrap().err());
            }
            if is_canceled {
                drop(start);
                assert!(!faults.allows_retry());
                setrlimit(Resource::Fsize, limit).unwrap();
            } else {
                setrlimit(Resource::Fsize, limit).unwrap();
                let replica = start.await.unwrap();
                assert!(faults.allows_retry());
                replica.shutdown().await;
            }
        }
    }
}
