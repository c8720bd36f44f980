//! The state of a running router, and its status.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use blindcast_catalog::{CatalogView, schema::LastCommand, table::ReadTables};
use blindcast_https::ConnectionLimiter;
use blindcast_native::{Handle, get_wall_time};
use blindcast_process::files::read_backup_time_s;
use blindcast_protocol::RouterId;
use blindcast_router_core::{CatalogFreshness, Router};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    ArchiveStatus, CatalogStatistics, RouterStatus, monitor::Monitor, raft::Replica,
    title_scan::count_titles,
};

/// The state that a router's tasks and HTTP handlers share.
pub(crate) struct Server {
    pub(crate) replica: Arc<Replica>,
    /// Set once the catalog can be served.
    pub(crate) core: OnceLock<Handle<Router>>,
    pub(crate) connections: Arc<ConnectionLimiter>,
    pub(crate) monitor: Monitor,
    /// The start and the duration of the latest scan of the titles. A running scan holds the lock.
    pub(crate) last_title_scan: Arc<Mutex<Option<(Instant, Duration)>>>,
    pub(crate) started: Instant,
    /// `None` without TLS.
    pub(crate) certificate_expiry_s: Option<Arc<AtomicU64>>,
    /// This router has ended a restore, whose options no archive is known to have stored.
    pub(crate) is_restore_unarchived: AtomicBool,
    /// The checkpoints that the operator has given up, until the catalog records that.
    pub(crate) unlogged_discards: std::sync::Mutex<Vec<blindcast_protocol::session::Checkpoint>>,
}

impl Server {
    /// Runs `query`, which may wait for the router core, without occupying an async worker.
    pub(crate) async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let server = self.clone();
        match tokio::task::spawn_blocking(move || query(&server)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }

    /// Returns why the router is not ready, if it is not.
    pub(crate) fn describe_unreadiness(&self) -> Option<String> {
        let mut reason = self.describe_first_obstacle()?;
        // The operator needs this evidence before a confirmation, which would give it up.
        let lacks_checkpoint = |core: &Handle<Router>| core.call(|core, _| core.lacks_checkpoint());
        if !reason.starts_with("a tab has seen") && self.core.get().is_some_and(lacks_checkpoint) {
            reason +=
                "; a tab has seen a withdrawal of access or a restore that this catalog lacks";
        }
        Some(reason)
    }

    fn describe_first_obstacle(&self) -> Option<String> {
        if let Some(causes) = self.replica.faults.describe() {
            return Some(causes);
        }
        if let Some(reason) = self.replica.describe_archive_wait() {
            return Some(reason);
        }
        let Some(core) = self.core.get() else {
            let reason = self.replica.describe_conflict().or(self.replica.describe_recovery());
            return reason.or(Some("joining the cluster".to_owned()));
        };
        let Some(reason) = core.call(|router, _| router.describe_unreadiness()) else {
            return self.describe_unarchived_restore();
        };
        // The core does not know which node conflicts.
        let is_conflict = Some(reason) == CatalogFreshness::RolledBack.describe_refusal();
        is_conflict.then(|| self.replica.describe_conflict()).flatten().or(Some(reason.to_owned()))
    }

    /// Until an archive has the restored catalog, another restore would undo this one's options.
    fn describe_unarchived_restore(&self) -> Option<String> {
        if !self.is_restore_unarchived.load(Ordering::Relaxed) {
            return None;
        }
        let mut archives = self.replica.archives.list_statuses(&self.replica.store.catalog);
        archives.retain(|archive| !archive.is_retired);
        if archives.is_empty() || archives.iter().any(|archive| archive.stored_index.is_some()) {
            self.is_restore_unarchived.store(false, Ordering::Relaxed);
            // A file that remains only makes the next start wait for an archive's first poll.
            let path = crate::restore::get_unarchived_path(&self.replica.config.data_directory);
            std::fs::remove_file(path).ok();
            return None;
        }
        let ArchiveStatus { key, .. } = &archives[0];
        Some(format!(
            "no archive node has stored the restored catalog yet; start archive node {key}, or run \
             `blindcast archives retire {key}` if it is lost"
        ))
    }

    pub(crate) fn get_status(&self) -> RouterStatus {
        let (replica, core) = (&self.replica, self.core.get());
        let metrics = replica.get_metrics();
        let membership = metrics.committed_membership_config.membership();
        let leader = replica.get_live_leader().map(RouterId);
        let reason = self.describe_unreadiness();
        let (hit_count, miss_count) = replica.store.catalog.get_cache_counts();
        let (connection_count, refused_connection_count) = self.connections.get_counts();
        let version = replica.store.catalog.get_version();
        let last_applied = version.read_meta().ok().and_then(|meta| meta.last_applied);
        let digest = version.tables.read_digest().ok().flatten();
        let mut archives = replica.archives.list_statuses(&replica.store.catalog);
        archives.retain(|archive| !archive.is_retired);
        let following = archives.iter().filter(|archive| {
            archive.is_online && !archive.is_conflicting && !archive.is_unverified
        });
        let conflicts = replica.list_conflicts();
        let conflict_count = conflicts.values().filter(|conflict| conflict.is_authentic).count();
        let last_command = version.tables.get::<LastCommand>(&()).ok().flatten();
        RouterStatus {
            id: replica.config.id,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_s: self.started.elapsed().as_secs(),
            wall_time_s: get_wall_time().to_unix_seconds(),
            is_ready: reason.is_none(),
            reason,
            recovery: replica.describe_recovery(),
            is_leader: leader == Some(replica.config.id),
            has_leader: leader.is_some(),
            leader,
            is_voter: membership.voter_ids().any(|id| id == replica.get_id()),
            voters: membership.voter_ids().map(RouterId).collect(),
            is_changing_voters: membership.get_joint_config().len() > 1,
            learners: membership.non_write_voter_ids().map(RouterId).collect(),
            connection_count,
            refused_connection_count,
            catalog: CatalogStatistics {
                term: metrics.current_term,
                applied_index: last_applied.map(|log_id| log_id.index),
                archived_index: following
                    .clone()
                    .map(|archive| archive.stored_index.unwrap_or(0))
                    .min(),
                digest: digest.map(|digest| format!("{digest:032x}")),
                last_command: last_command
                    .map(|last| format!("{:016x}:{}", last.term_id, last.index)),
                totals: replica.store.catalog.get_totals(),
                revision_cache_hit_count: hit_count,
                revision_cache_miss_count: miss_count,
            },
            titles: self.monitor.get_titles().as_deref().map(count_titles),
            failed_archive_count: archives.len() - following.count(),
            awaited_archive_count: replica.list_awaited_archives().len(),
            conflict_count: conflict_count + usize::from(replica.get_refused_leader().is_some()),
            unverified_conflict_count: conflicts.len() - conflict_count,
            awaited_routers: replica.list_awaited_urls(),
            certificate_expiry_s: self
                .certificate_expiry_s
                .as_ref()
                .map(|time| time.load(Ordering::Relaxed)),
            backup_time_s: read_backup_time_s(&replica.config.data_directory),
            statistics: core.map(|core| core.call(|router, _| router.get_statistics())),
            traffic: core.map(|core| core.get_traffic()),
        }
    }
}
