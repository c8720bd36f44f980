//! The proofs that routers placed this tab's replicas, and when the store saves them.
//!
//! A lost proof costs no data: its replica still counts while its pack is below its target.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::PackSerial;
use blindcast_protocol::{Timestamp, storage::PlacementProof};

use crate::{Tab, TabEvent, store::encode_proofs};

/// Delay of a write, in which further proofs join it.
const WRITE_DELAY: Duration = Duration::from_secs(1);

/// Proofs that each add `WRITE_DELAY`, because a write replaces all of them.
const PROOFS_PER_DELAY: usize = 2048;

pub(crate) struct Proofs {
    pub(crate) by_serial: BTreeMap<PackSerial, PlacementProof>,
    pub(crate) write_at: Option<Timestamp>,
}

impl Tab {
    pub(crate) fn add_proof(&mut self, now: Timestamp, serial: PackSerial, proof: PlacementProof) {
        if self.inventory.get(serial).is_some() {
            self.proofs.by_serial.insert(serial, proof);
            let delay_count = self.proofs.by_serial.len().div_ceil(PROOFS_PER_DELAY);
            self.proofs.write_at.get_or_insert(now + WRITE_DELAY * delay_count as u32);
        }
    }

    pub(crate) fn write_due_proofs(&mut self, now: Timestamp) {
        if self.proofs.write_at.take_if(|time| *time <= now).is_some() {
            self.proofs.by_serial.retain(|serial, _| self.inventory.get(*serial).is_some());
            let file = encode_proofs(&self.proofs.by_serial);
            self.events.push_back(TabEvent::WriteProofs { file });
        }
    }
}
