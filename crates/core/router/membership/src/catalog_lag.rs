//! Whether this router's catalog is behind that of a live router.
//!
//! Such a router would repair no pack that its catalog lacks, and refuse the links to it. A router
//! without a leader is not behind for that reason alone, because seeks and repair need none.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{Timestamp, mesh::CatalogProgress};

/// Time for which a router may lack a leader that a live router has. It covers the end of an election.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

/// Time in which a router must apply an entry that a live router has applied.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(5);

/// Least time between the entries of `CatalogLag::missing_indices`.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CatalogLag {
    pub(crate) progress: CatalogProgress,
    leaderless_since: Option<Timestamp>,
    /// Indices that live routers have applied and this one has not, with the time of each report.
    missing_indices: VecDeque<(u64, Timestamp)>,
    pub(crate) is_behind: bool,
}

impl CatalogLag {
    pub(crate) fn compare_progress(
        &mut self,
        now: Timestamp,
        live_routers: impl Iterator<Item = CatalogProgress> + Clone,
    ) {
        let CatalogProgress { has_leader, applied_index } = self.progress;
        let lacks_leader = !has_leader && live_routers.clone().any(|other| other.has_leader);
        self.leaderless_since = lacks_leader.then(|| self.leaderless_since.unwrap_or(now));

        let max_index = live_routers.map(|other| other.applied_index).max().unwrap_or(0);
        let missing = &mut self.missing_indices;
        while missing.pop_front_if(|(index, _)| *index <= applied_index).is_some() {}
        while missing.pop_back_if(|(index, _)| *index > max_index).is_some() {}
        let is_new =
            |(index, time): &(u64, Timestamp)| *index < max_index && now - *time >= SAMPLE_INTERVAL;
        if max_index > applied_index && missing.back().is_none_or(is_new) {
            missing.push_back((max_index, now));
        }
        self.is_behind = self.leaderless_since.is_some_and(|time| now - time >= LEADER_TIMEOUT)
            || missing.front().is_some_and(|(_, time)| now - *time >= ENTRY_TIMEOUT);
    }
}
