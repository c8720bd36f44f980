//! What a tab tells its gateway about itself.

use blindcast_protocol::{
    Priority, RouterId, Timestamp,
    signal::BYTES_PER_KBIT,
    storage::{Capacity, Connectivity, MAX_INVENTORY_LENGTH, Registration, TabMessage, TabStatus},
};

use crate::{Tab, TabEvent};

/// Manifest roots per inventory message.
const MANIFESTS_PER_MESSAGE: usize = 8192;

impl Tab {
    pub(crate) fn update_gateway(&mut self, now: Timestamp, gateway: Option<RouterId>) {
        if gateway == self.gateway {
            return self.report_status();
        }
        self.send_to_gateway(TabMessage::Unregister);
        self.gateway = None;
        self.manifest_buffer.clear();
        self.cancel_partial_sums();
        let (Some(gateway), Some(actual)) = (gateway, self.endpoint.get_cluster_id()) else {
            return;
        };
        match self.cluster {
            None => self.events.push_back(TabEvent::BindCluster { cluster: actual }),
            Some(expected) if expected != actual => {
                let reason =
                    format!("the store belongs to cluster {expected}, the router to {actual}");
                return self.events.push_back(TabEvent::Refused { reason });
            }
            Some(_) => {}
        }
        (self.cluster, self.gateway) = (Some(actual), Some(gateway));
        self.send_registration(now);
    }

    pub(crate) fn send_registration(&mut self, now: Timestamp) {
        // An unfinished measurement has suspended playback and repair.
        self.apply_rates();
        // The clock orders the registrations of successive processes on one store.
        self.registration_counter = self.registration_counter.saturating_add(1).max(now.0);
        let (status, mut serials) = (self.get_status(), self.inventory.list_intact());
        self.send_to_gateway(TabMessage::Register(Box::new(Registration {
            counter: self.registration_counter,
            status,
            uplink_kbit_s: self.statistics.uplink_kbit_s,
            archive_token: self.archive.as_ref().map(|archive| archive.token),
            inventory: if self.archive.is_some() {
                Vec::new()
            } else {
                std::mem::take(&mut serials)
            },
        })));
        for serial in self.inventory.list_damaged() {
            self.send_to_gateway(TabMessage::Damaged { serial });
        }
        let (Some(archive), Some(gateway)) = (&self.archive, self.gateway) else { return };
        let packs = serials
            .chunks(MAX_INVENTORY_LENGTH)
            .map(|serials| (serials.to_vec(), Vec::new(), false));
        let roots = archive
            .manifests
            .chunks(MANIFESTS_PER_MESSAGE)
            .map(|roots| (Vec::new(), roots.to_vec(), false));
        for (serials, manifests, is_last) in
            packs.chain(roots).chain([(Vec::new(), Vec::new(), true)])
        {
            let message = TabMessage::ArchiveInventory { serials, manifests, is_last };
            self.endpoint.send_to_router(gateway, Priority::Control, message);
        }
    }

    pub(crate) fn report_status(&mut self) {
        let status = self.get_status();
        self.send_to_gateway(TabMessage::Status(status));
    }

    pub(crate) fn get_capacity(&self) -> Capacity {
        let is_inventory_full = self.archive.is_none()
            && self.inventory.get_pack_count() + self.copies.len() >= MAX_INVENTORY_LENGTH;
        let free_bytes = self.limits.quota_bytes.saturating_sub(self.inventory.get_stored_bytes());
        Capacity {
            free_bytes: if is_inventory_full {
                0
            } else {
                free_bytes.min(self.get_remaining_volume())
            },
            // A reconstruction uses the whole downlink.
            slot_count: if self.is_reconstructing() {
                0
            } else {
                self.slots.get_count() + self.count_slow_copies() as u8
            },
        }
    }

    fn get_status(&self) -> TabStatus {
        let to_kbit_s =
            |bytes_per_s: u64| (bytes_per_s / BYTES_PER_KBIT).clamp(1, u32::MAX.into()) as u32;
        TabStatus {
            standby: self.endpoint.get_address().and_then(|address| address.standby),
            capacity: self.get_capacity(),
            quota_bytes: self.limits.quota_bytes,
            max_uplink_kbit_s: self.limits.upload_bytes_per_s.map(to_kbit_s),
            connectivity: match self.endpoint.get_reachability() {
                None => Connectivity::Untested,
                Some(true) => Connectivity::Direct,
                Some(false) => Connectivity::RelayOnly,
            },
            is_serving: self.is_serving(),
        }
    }
}
