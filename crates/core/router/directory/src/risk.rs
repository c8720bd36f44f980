//! The one rule for what the tabs keep: how many replicas a pack gets, and what each is worth.
//!
//! ```text
//! risk = 0.1^live_replica_count × (demand + 1 + loss_weight)
//! ```
//!
//! Copies start in the order of their risks, and a replica gives way only to a copy that is worth
//! `EVICTION_FACTOR` times as much. See `journal/replica-value.md`.

use blindcast_format::PackSerial;
use blindcast_protocol::{
    mesh::{Exclusion, Risk},
    storage::REPLICA_COUNT,
};
use blindcast_router_membership::ReplicationMode;

use crate::{Directory, PackState};

/// A margin that keeps replicas of about the same value from replacing each other.
pub const EVICTION_FACTOR: u64 = 4;

/// Replicas of a backed pack that tabs keep, if any. A single one would soon be read from an
/// archive again.
pub const BACKED_REPLICA_COUNT: usize = 2;

/// The `loss_weight` of a pack that only one archive has. It exceeds any demand.
const SINGLE_DISK_WEIGHT: f64 = 20.0;

/// The `loss_weight` of a pack that no archive has. Its third replica outvalues all archived ones.
const UNARCHIVED_WEIGHT: f64 = 20_000.0;

/// The demand above which a backed pack gets a third replica, whose risk then exceeds 0.05.
const MIN_HOT_DEMAND: f64 = 4.0;

/// The first replica of a saved pack that no node has.
pub const LOST_RISK: Risk = create_risk(UNARCHIVED_WEIGHT);

/// The second replica of a saved, unarchived pack.
pub const ENDANGERED_RISK: Risk = Risk(LOST_RISK.0 / 10);

/// A replica that an uploader waits for. It precedes third replicas, but evicts none.
pub const UPLOAD_RISK: Risk = Risk(LOST_RISK.0 / 50);

/// The first replica of a pack that only one archive has. Lower risks cannot lose a pack
/// unless both an archive and a tab fail.
pub const SINGLE_DISK_RISK: Risk = create_risk(SINGLE_DISK_WEIGHT);

/// Free space for future copies. It outvalues exactly the replicas beyond their packs' targets.
pub const RESERVE_RISK: Risk = create_risk(0.001);

const fn create_risk(value: f64) -> Risk {
    Risk((value * 1e12) as u64)
}

impl Directory {
    /// Returns the number of failure domains in which repair keeps the pack.
    pub fn get_target_count(&self, serial: PackSerial) -> usize {
        let health = self.get_pack(serial).health;
        if health.waived_count == 0 || self.get_pack(serial).state != PackState::Saved {
            return REPLICA_COUNT;
        }
        let exclusions = self.list_excluded(serial).filter(|(holder, _)| !holder.is_archive);
        let required_counts = exclusions.map(|(_, reason)| match reason {
            // The gate deletes such a replica only after this many others pass a challenge.
            Exclusion::Corrupt | Exclusion::OverQuota => REPLICA_COUNT,
            Exclusion::Spare | Exclusion::Unordered => BACKED_REPLICA_COUNT,
            Exclusion::Unavailable => 0,
        });
        let count = match self.get_packs().mode {
            ReplicationMode::Demand if health.is_backed => {
                let is_watched = self.popularity.is_above_cutoff(serial, health.replica_count > 0);
                BACKED_REPLICA_COUNT * usize::from(is_watched)
            }
            _ if self.popularity.get_demand(serial) > MIN_HOT_DEMAND => REPLICA_COUNT,
            _ => BACKED_REPLICA_COUNT,
        };
        required_counts.fold(count, usize::max)
    }

    /// Returns the number of counted replicas beside which a further one is not needed.
    pub fn get_sufficient_count(&self, serial: PackSerial) -> usize {
        self.get_target_count(serial).max(BACKED_REPLICA_COUNT)
    }

    /// Returns what a replica of the pack is worth beside `live_count` others.
    pub fn compute_risk(&self, serial: PackSerial, live_count: usize) -> Risk {
        let entry = self.get_pack(serial);
        let divide = |weight: f64, count: usize| {
            Risk(create_risk(weight).0 / 10u64.pow(count.min(2 * REPLICA_COUNT) as u32))
        };
        let demand = || self.popularity.get_demand(serial);
        if live_count >= self.get_sufficient_count(serial) {
            divide(demand() + 1.0, live_count + REPLICA_COUNT)
        } else if entry.state == PackState::Unsaved {
            UPLOAD_RISK
        } else if entry.health.archive_count == 0 {
            // Demand would only disturb the order by the holders' uplinks.
            divide(UNARCHIVED_WEIGHT, live_count)
        } else if !entry.health.is_backed {
            divide(demand() + 1.0 + SINGLE_DISK_WEIGHT, live_count)
        } else {
            let is_required = self.get_packs().mode != ReplicationMode::Demand;
            // The first replica is of use only together with the second.
            divide(demand() + f64::from(is_required), live_count.max(1))
        }
    }
}
