//! The catalog's own clock, by which leases and the retention of deleted titles end.
//!
//! It is stored in the catalog, and only the leader advances it, in logged steps that it times with
//! its monotonic clock. It therefore never runs faster than real time, whatever a wall clock does,
//! and stands still while the cluster has no leader and uploaders cannot renew their leases.

use std::time::Duration;

use blindcast_protocol::Timestamp;

use crate::{
    CatalogTime, CatalogView, Command,
    conflicts::{is_deletion_suspended, is_service_suspended},
    schema::Clock,
    table::{StorageResult, WriteTables},
    transaction::Transaction,
};

/// The clock's resolution. Each step is a log entry.
pub const CLOCK_STEP: Duration = Duration::from_secs(5);

/// Times the leader's [`Command::AdvanceClock`]. A router creates one when it becomes the leader.
pub struct ClockTicker {
    next_step: Timestamp,
}

impl ClockTicker {
    pub fn new(now: Timestamp) -> Self {
        Self { next_step: now + CLOCK_STEP }
    }

    /// Returns the command to propose. The clock stands still while nothing waits for it.
    pub fn poll_command(&mut self, now: Timestamp, catalog: &dyn CatalogView) -> Option<Command> {
        let Some(time) = catalog.get_time() else {
            // This step migrates a version 1 catalog.
            return Some(Command::AdvanceClock { time: CatalogTime::default() });
        };
        if now < self.next_step {
            return None;
        }
        let is_on_schedule = now - self.next_step < CLOCK_STEP;
        self.next_step = if is_on_schedule { self.next_step } else { now } + CLOCK_STEP;
        catalog.has_deadline().then_some(Command::AdvanceClock { time: time + CLOCK_STEP })
    }

    /// Returns when to call [`Self::poll_command`] again.
    pub fn poll_timeout(&self) -> Timestamp {
        self.next_step
    }
}

impl<T: WriteTables> Transaction<'_, T> {
    /// Returns a time that the clock reaches no sooner than `duration` from now.
    pub(crate) fn compute_deadline(&self, duration: Duration) -> CatalogTime {
        match self.clock {
            Some(time) => time + duration + CLOCK_STEP,
            None => CatalogTime(self.wall_time.0) + duration,
        }
    }

    pub(crate) fn advance_clock(&mut self, time: CatalogTime) -> StorageResult<()> {
        // Owners cannot renew their leases.
        if is_service_suspended(self.tables)? {
            return Ok(());
        }
        let time = time.max(self.clock.unwrap_or_default());
        self.tables.insert::<Clock>((), time)?;
        // A rollback may have lost the commit of a lease's packs, or an undeletion.
        if is_deletion_suspended(self.tables)? {
            return Ok(());
        }
        self.expire_leases(time)?;
        self.purge_deleted_titles(time)
    }
}
