//! The one model of space: which replicas can give way to a copy.
//!
//! A replica is worth the risk of its pack without it. The evictor deletes by these values, and
//! gateways sum the replicas that give way to an upload for the headroom, which admits uploads.

use blindcast_catalog::PackStatus;
use blindcast_format::PackSerial;
use blindcast_protocol::{
    mesh::{Exclusion, Risk, TabRecord},
    storage::REPLICA_COUNT,
};
use blindcast_router_audit::{Deletions, needs_cleanup};
use blindcast_router_directory::{
    ENDANGERED_RISK, EVICTION_FACTOR, PackState, Scope, TabEntry, UPLOAD_RISK,
};

/// Which of a pack's replicas gives way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Position {
    /// One that does not count, and that no cleanup deletes.
    Excluded,
    /// The counted one at this index of the holders' secret order.
    Counted(usize),
}

/// Returns whether a replica of `value` gives way to a copy of `risk`.
pub(crate) fn is_outvalued(value: Risk, risk: Risk) -> bool {
    risk.0 >= EVICTION_FACTOR * value.0
}

#[derive(Clone, Copy)]
pub(crate) struct SpaceModel<'a> {
    pub(crate) deletions: &'a Deletions,
    /// The length of `Scope::list_backing_archives`.
    pub(crate) backing_archive_count: Option<usize>,
    pub(crate) mean_pack_length: u32,
}

impl SpaceModel<'_> {
    /// Returns what the pack's replica at `position` is worth, or `None` if it never gives way.
    pub(crate) fn value_replica(
        &self,
        scope: &Scope,
        serial: PackSerial,
        position: Position,
    ) -> Option<Risk> {
        let directory = &*scope.directory;
        let entry = directory.get_pack(serial);
        let (replica_count, health) = (entry.get_replica_count(), entry.health);
        let index = match position {
            _ if entry.state == PackState::Absent => return None,
            Position::Excluded if replica_count < directory.get_sufficient_count(serial) => {
                return None;
            }
            Position::Excluded => {
                let other_count =
                    self.list_excluded_holders(scope, serial).count().saturating_sub(1);
                return Some(directory.compute_risk(serial, replica_count + other_count));
            }
            Position::Counted(index) => index,
        };
        let is_last = index + 1 == replica_count;
        let is_parity =
            || matches!(scope.catalog.get_pack(serial), PackStatus::Live(live) if live.is_parity);
        match (index, usize::from(health.archive_count)) {
            // The uploader would have to send the pack again.
            (0, 0) if entry.state == PackState::Unsaved => is_last.then_some(UPLOAD_RISK),
            // Less than a saved pack's third replica, and too much to give way to another upload.
            _ if entry.state == PackState::Unsaved => is_last
                .then_some(Risk(UPLOAD_RISK.0 / 3 + u64::from(replica_count < REPLICA_COUNT))),
            (0, archive_count) => (self.backing_archive_count)
                .filter(|count| health.is_backed && archive_count >= *count)
                .map(|_| directory.compute_risk(serial, 0)),
            // It gives way in place of a later one, so two failure domains must remain.
            (1..REPLICA_COUNT, 0) if !is_last => (usize::from(health.domain_count)
                == REPLICA_COUNT)
                .then_some(Risk(ENDANGERED_RISK.0 / 10)),
            // No viewer reads a parity pack.
            (1, 0) if is_parity() => Some(Risk(ENDANGERED_RISK.0 - 1)),
            _ => Some(directory.compute_risk(serial, index)),
        }
    }

    /// Returns the tabs whose replicas of the pack are at `Position::Excluded`.
    pub(crate) fn list_excluded_holders<'a>(
        &self,
        scope: &'a Scope,
        serial: PackSerial,
    ) -> impl Iterator<Item = (&'a TabRecord, Exclusion)> + use<'a> {
        scope.directory.list_excluded(serial).filter(|(holder, reason)| {
            holder.is_responsive && !holder.is_archive && !needs_cleanup(holder, *reason)
        })
    }

    /// Estimates the bytes of the replicas on `tab` that give way to an upload. It examines about
    /// `sample_count` of them, so it is exact for a tab that has no more.
    pub(crate) fn estimate_evictable_bytes(
        &self,
        scope: &Scope,
        tab: &TabEntry,
        sample_count: usize,
    ) -> u64 {
        let gives_way = |serial, position| {
            (self.value_replica(scope, serial, position))
                .is_some_and(|value| is_outvalued(value, UPLOAD_RISK))
        };
        let is_evictable = |&(serial, exclusion): &(PackSerial, Option<Exclusion>)| {
            let replica_count = scope.directory.get_pack(serial).get_replica_count();
            match exclusion {
                // It counts again, in any position, once evictions have removed the tab's excess.
                Some(Exclusion::OverQuota) => {
                    gives_way(serial, Position::Counted(replica_count.min(1)))
                }
                Some(Exclusion::Corrupt) => false,
                Some(_) => gives_way(serial, Position::Excluded),
                // Values fall along the order, which most packs therefore do not need.
                None if !gives_way(serial, Position::Counted(replica_count.saturating_sub(1))) => {
                    false
                }
                None if gives_way(serial, Position::Counted(0)) => true,
                None => (self.deletions.order_holders(scope.directory, serial).iter())
                    .position(|holder| holder.address.id == tab.record.address.id)
                    .is_some_and(|index| gives_way(serial, Position::Counted(index))),
            }
        };
        let held_count = tab.packs.len() + tab.excluded_packs.len();
        let step = held_count.div_ceil(sample_count).max(1);
        let excluded = tab.excluded_packs.iter().map(|(serial, reason)| (*serial, Some(*reason)));
        let replicas = tab.packs.iter().map(|serial| (serial, None)).chain(excluded);
        let lengths = replicas.step_by(step).filter(is_evictable).map(|(serial, _)| {
            u64::from(
                scope.directory.get_pack(serial).get_length().unwrap_or(self.mean_pack_length),
            )
        });
        lengths.sum::<u64>() * held_count as u64 / held_count.div_ceil(step).max(1) as u64
    }
}
