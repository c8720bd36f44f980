//! How much of the log each archive node has stored. The router that it polls tells the others.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use blindcast_catalog::{
    CatalogNode, CatalogView, Comparison, Conflict, Outcome, Rejection, schema::Conflicts,
    table::ReadTables,
};
use blindcast_format::PublicKey;
use blindcast_protocol::archive::PollId;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::store::catalog::DiskCatalog;

/// Covers a poll, a write to a bucket and the next poll.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(4);

/// Silence after which an archive counts as offline. It spans several idle polls.
pub(crate) const OFFLINE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProgressReport {
    pub(crate) key: PublicKey,
    /// `None` until the archive has a snapshot of the current history.
    pub(crate) stored_index: Option<u64>,
    /// The history and index in the poll itself, which does not include deferred entries.
    pub(crate) polled_index: Option<(u64, u64)>,
    pub(crate) conflict: Option<Conflict>,
    pub(crate) poll_id: PollId,
}

impl ProgressReport {
    /// Reports arrive in any order, and the first one of each poll lacks the deferred entries.
    fn merge_report(self, other: Self) -> Self {
        if self.poll_id.start_time_us != other.poll_id.start_time_us {
            other
        } else if other.poll_id.sequence < self.poll_id.sequence {
            self
        } else if other.polled_index == self.polled_index && other.stored_index.is_some() {
            Self { stored_index: other.stored_index.max(self.stored_index), ..other }
        } else {
            other
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub key: PublicKey,
    pub name: String,
    pub is_retired: bool,
    pub is_online: bool,
    /// False also while a router that has just started waits for the archive's first poll.
    pub is_known_offline: bool,
    /// The archive has stored every command up to this log entry, steps of the clock aside.
    pub stored_index: Option<u64>,
    /// The archive has confirmed commands that this cluster lacks, and follows it no further.
    pub is_conflicting: bool,
    /// The archive claims such commands, and no known cluster secret has signed its position.
    #[serde(default)]
    pub is_unverified: bool,
    /// 1 after `archives approve`, 2 after `archives declare-redundant`, and otherwise 0.
    pub approved_copy_count: u8,
}

pub(crate) struct ArchiveProgress {
    reports: watch::Sender<BTreeMap<PublicKey, (Instant, ProgressReport)>>,
    /// The last poll of each key whose report another process replaced.
    replaced_polls: Mutex<BTreeMap<PublicKey, PollId>>,
    started: Instant,
}

impl Default for ArchiveProgress {
    fn default() -> Self {
        Self {
            reports: watch::Sender::default(),
            replaced_polls: Mutex::default(),
            started: Instant::now(),
        }
    }
}

impl ArchiveProgress {
    /// Unlike `ArchiveStatus::is_online`, this is false for a router that has just started.
    pub(crate) fn is_known_offline(&self, key: PublicKey) -> bool {
        let last_contact = self.reports.borrow().get(&key).map_or(self.started, |(time, _)| *time);
        last_contact.elapsed() >= OFFLINE_TIMEOUT
    }

    pub(crate) fn get_polled_index(&self, key: PublicKey) -> Option<(u64, u64)> {
        self.reports.borrow().get(&key)?.1.polled_index
    }

    pub(crate) fn record_report(&self, report: ProgressReport) {
        let mut previous = None;
        self.reports.send_modify(|reports| {
            let merged =
                reports.get(&report.key).map_or(report, |(_, old)| old.merge_report(report));
            previous = reports.insert(report.key, (Instant::now(), merged));
        });
        if let Some((_, ProgressReport { key, poll_id, .. })) = previous
            && poll_id.start_time_us != report.poll_id.start_time_us
        {
            self.replaced_polls
                .lock()
                .expect("no thread panics with the lock")
                .insert(key, poll_id);
        }
    }

    /// Returns the latest poll with `key` from another process than the sender of `own`.
    pub(crate) fn find_other_poll(&self, key: PublicKey, own: PollId) -> Option<PollId> {
        let latest = self.reports.borrow().get(&key).map(|(_, report)| report.poll_id);
        let replaced_polls = self.replaced_polls.lock().expect("no thread panics with the lock");
        let mut ids = latest.into_iter().chain(replaced_polls.get(&key).copied());
        ids.find(|id| id.start_time_us != own.start_time_us)
    }

    pub(crate) fn list_statuses(&self, catalog: &DiskCatalog) -> Vec<ArchiveStatus> {
        let conflicts = self.list_conflicts(catalog);
        let reports = self.reports.borrow().clone();
        let statuses = catalog.list_archives().into_iter().map(|(key, archive)| {
            let (time, report) = reports.get(&key).copied().unzip();
            let conflict = conflicts.get(&CatalogNode::Archive(key));
            ArchiveStatus {
                key,
                name: archive.name,
                is_retired: archive.is_retired,
                is_online: time.is_some_and(|time| time.elapsed() < OFFLINE_TIMEOUT),
                is_known_offline: self.is_known_offline(key),
                stored_index: report.and_then(|report| report.stored_index),
                is_conflicting: conflict.is_some_and(|conflict| conflict.is_authentic),
                is_unverified: conflict.is_some_and(|conflict| !conflict.is_authentic),
                approved_copy_count: catalog.get_approved_copy_count(key),
            }
        });
        statuses.collect()
    }

    /// Returns the conflicts in `catalog`, and the reported ones that it has not resolved. A report
    /// acts even if no disk can take its command.
    pub(crate) fn list_conflicts(&self, catalog: &DiskCatalog) -> BTreeMap<CatalogNode, Conflict> {
        let tables = &catalog.get_version().tables;
        let mut conflicts = BTreeMap::from_iter(tables.list_all::<Conflicts>().unwrap_or_default());
        let reports = self.reports.borrow().clone();
        for (key, (_, report)) in reports {
            let node = CatalogNode::Archive(key);
            if let Some(conflict @ Conflict { head: Some(head), is_authentic: true }) =
                report.conflict
                && let Ok(summary) = tables.read_summary()
                && summary.compare(node, head) == Comparison::Conflicting
            {
                conflicts.insert(node, conflict);
            }
        }
        conflicts
    }

    /// Waits until an enrolled archive has stored entry `index`, unless none is enrolled.
    /// If `only_archive` is set, no other counts.
    pub(crate) async fn wait_for_index(
        &self,
        catalog: &dyn CatalogView,
        index: u64,
        only_archive: Option<PublicKey>,
    ) -> Result<Outcome, Rejection> {
        let mut archives = catalog.list_archives();
        archives.retain(|(_, archive)| !archive.is_retired);
        let is_unarchived = archives.is_empty();
        archives.retain(|(key, _)| only_archive.is_none_or(|only| only == *key));
        let mut receiver = self.reports.subscribe();
        let stored = receiver.wait_for(|reports| {
            let mut reports = archives.iter().filter_map(|(key, _)| reports.get(key));
            is_unarchived || reports.any(|(_, report)| report.stored_index >= Some(index))
        });
        if timeout(BARRIER_TIMEOUT, stored).await.is_ok() {
            return Ok(Outcome::Done);
        }
        let names: Vec<_> = archives.iter().map(|(_, archive)| archive.name.as_str()).collect();
        let reason = format!("archive nodes {names:?} are offline or cannot store the catalog");
        Err(Rejection::Unavailable { reason })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_index_falls_only_if_a_later_poll_shows_a_loss() {
        let (progress, key) = (ArchiveProgress::default(), PublicKey([1; 32]));
        let record_report = |sequence, polled_index, stored_index| {
            let poll_id = PollId { start_time_us: 1, sequence };
            progress.record_report(ProgressReport {
                key,
                stored_index,
                polled_index: Some((0, polled_index)),
                conflict: None,
                poll_id,
            });
            progress.reports.borrow()[&key].1.stored_index
        };
        assert_eq!(record_report(2, 5, Some(8)), Some(8));
        for (sequence, index) in [(2, 5), (1, 4), (3, 5)] {
            assert_eq!(record_report(sequence, index, Some(index)), Some(8), "poll {sequence}");
        }
        assert_eq!(record_report(4, 5, None), None);
        assert_eq!(record_report(5, 3, Some(3)), Some(3));
    }
}
