//! The check of P6 for uploads that outlast the settling period, because a split of the routers delayed them.
//!
//! Only the packs of those uploads are judged later. Every other unsaved pack is an orphan at the usual time.

use std::collections::BTreeMap;

use blindcast_format::PackSerial;
use blindcast_protocol::Timestamp;

use super::replicas::Replicas;

pub(super) struct DeferredOrphans {
    deadline: Timestamp,
    /// The devices whose uploads were running at the end of the settling period.
    devices: Vec<usize>,
    /// The chunk counts of the packs that were unsaved at that time, and at `deadline`.
    settled_packs: BTreeMap<PackSerial, u64>,
    final_packs: Option<BTreeMap<PackSerial, u64>>,
}

impl DeferredOrphans {
    pub(super) fn new(deadline: Timestamp, devices: Vec<usize>, replicas: &Replicas) -> Self {
        let settled_packs = replicas.list_unsaved_packs().collect();
        Self { deadline, devices, settled_packs, final_packs: None }
    }

    /// Must precede the event of time `now`.
    pub(super) fn check_deadline(&mut self, now: Timestamp, replicas: &Replicas) {
        if now > self.deadline && self.final_packs.is_none() {
            self.final_packs = Some(replicas.list_unsaved_packs().collect());
        }
    }

    /// `pack_devices` has the device that received each pack's acknowledgement.
    pub(super) fn count_chunks(
        self,
        replicas: &Replicas,
        pack_devices: &BTreeMap<PackSerial, usize>,
    ) -> u64 {
        let mut orphans = self.settled_packs;
        orphans.retain(|serial, _| {
            pack_devices.get(serial).is_none_or(|device| !self.devices.contains(device))
        });
        orphans.extend(self.final_packs.unwrap_or_else(|| replicas.list_unsaved_packs().collect()));
        orphans.values().sum()
    }
}
