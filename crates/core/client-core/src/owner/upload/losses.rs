//! The packs that confirmations found without a replica.
//!
//! The next attempt heals those that the source reproduces. The others usually return, with their
//! tabs or from parity, and a second pack with their chunks would then be a second replica set.
//! They are therefore confirmed again until a timeout, and only then abandoned.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_format::{PackSerial, Revision};
use blindcast_protocol::Timestamp;

/// Time from the first report of a lost pack until it is abandoned. It is about three times the
/// median wait for a reconstruction after a mass closure.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Losses {
    /// When each pack was first reported.
    lost: BTreeMap<PackSerial, Timestamp>,
    /// The lost packs that were still absent after [`RESTORATION_TIMEOUT`].
    abandoned: BTreeSet<PackSerial>,
}

impl Losses {
    /// Returns whether to confirm the pack again instead of planning another attempt for it.
    pub(super) fn record_absence(&mut self, now: Timestamp, serial: PackSerial) -> bool {
        let Some(&first_report) = self.lost.get(&serial) else {
            self.lost.insert(serial, now);
            return false;
        };
        let is_awaited = now - first_report < RESTORATION_TIMEOUT;
        if !is_awaited {
            self.abandoned.insert(serial);
        }
        is_awaited
    }

    pub(super) fn record_presence(&mut self, serial: PackSerial) {
        self.lost.remove(&serial);
        self.abandoned.remove(&serial);
    }

    pub(super) fn is_lost(&self, serial: PackSerial) -> bool {
        self.lost.contains_key(&serial)
    }

    pub(super) fn is_abandoned(&self, serial: PackSerial) -> bool {
        self.abandoned.contains(&serial)
    }

    pub(super) fn count_lost_packs(&self, revision: &Revision) -> usize {
        revision.list_all_packs().filter(|pack| self.is_lost(pack.serial)).count()
    }

    pub(super) fn log_awaited_packs(&self, revision: &Revision) {
        let (pack_count, timeout_s) =
            (self.count_lost_packs(revision), RESTORATION_TIMEOUT.as_secs());
        if pack_count > 0 {
            tracing::warn!(
                pack_count,
                timeout_s,
                "waiting for saved packs that no online tab holds"
            );
        }
    }
}
