//! Replicas that their own tab found damaged.
//!
//! Such a replica does not count, but remains a fallback source for its intact blocks until its
//! pack has three counted replicas again.

use std::time::Duration;

use blindcast_catalog::PackStatus;
use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{
    mesh::DirectoryUpdate,
    storage::{MAX_INVENTORY_LENGTH, REPLICA_COUNT},
};

use super::Gateway;
use crate::storage::Scope;

/// Damaged replicas per tab that one scan examines.
const DAMAGED_REPLICAS_PER_SCAN: usize = 256;

/// Time without a third replica after which a full tab gives up a damaged one to make room for it.
const FULL_TAB_DELAY: Duration = Duration::from_secs(60);

impl Gateway {
    pub(super) fn handle_damage(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        self.withdraw_new_replica(peer, serial);
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        if tab.damaged.len() < MAX_INVENTORY_LENGTH && !scope.directory.is_damaged(peer, serial) {
            tab.damaged.push_back((serial, scope.now));
            scope.publish_update(DirectoryUpdate::Damage { tab: peer, serial });
            self.requeue_archive_pack(peer, serial);
        }
    }

    /// Has the tab delete the damaged replicas that are no longer needed.
    pub(super) fn collect_damaged_replicas(&mut self, scope: &mut Scope, peer: PeerId) {
        let count = self.tabs.get(&peer).map_or(0, |tab| tab.damaged.len());
        for _ in 0..count.min(DAMAGED_REPLICAS_PER_SCAN) {
            let Some(tab) = self.tabs.get_mut(&peer) else { return };
            let Some((serial, reported_at)) = tab.damaged.pop_front() else { return };
            if !scope.directory.is_damaged(peer, serial) {
                continue;
            }
            let is_needed = match scope.catalog.get_pack(serial) {
                PackStatus::Live(live) => {
                    let needs_space = tab.get_free_bytes() < live.pack.length.into()
                        && scope.now - reported_at >= FULL_TAB_DELAY;
                    scope.directory.get_pack(serial).get_replica_count()
                        < REPLICA_COUNT - usize::from(needs_space)
                }
                PackStatus::Unknown => true,
                PackStatus::Removed => false,
            };
            // A deletion could arrive after the copy that is replacing the replica.
            if is_needed || tab.orders.iter().any(|order| order.pack.serial == serial) {
                tab.damaged.push_back((serial, reported_at));
            } else {
                self.discard_replica(scope, peer, serial);
            }
        }
    }
}
