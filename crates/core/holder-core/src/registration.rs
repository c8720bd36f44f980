//! What a tab tells its gateway about itself.

use std::time::Duration;

use blindcast_protocol::{
    Priority, RouterId, Timestamp,
    signal::BYTES_PER_KBIT,
    storage::{
        ARCHIVE_INVENTORY_PART_LENGTH, Capacity, Connectivity, MAX_IDENTIFIED_PACK_COUNT,
        MAX_INVENTORY_LENGTH, Registration, TabMessage, TabStatus,
    },
};

use crate::{Tab, TabEvent};

/// Minimum time between registrations that replace another process's, so that two processes with
/// one identity alternate slowly.
const CONFLICT_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// A router whose catalog is behind, or that got a sample of deleted packs, may know the next one.
const IDENTIFICATION_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Minimum time between an archive's reports of its egress.
const EGRESS_REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct RegistrationState {
    identification_count: usize,
    counter: u64,
    last_conflict: Option<Timestamp>,
    /// The time of the latest report of egress, and the total that it reached.
    last_egress: (Timestamp, u64),
    pub(crate) retry_at: Option<Timestamp>,
}

impl Tab {
    /// An earlier process, or one that runs on a copy of the store, has registered with `counter`.
    pub(crate) fn handle_stale_registration(&mut self, now: Timestamp, counter: u64) {
        let state = &mut self.registration;
        if counter < state.counter {
            return;
        }
        state.counter = counter;
        // Each new session registers at once, so conflicts also arrive while a retry is pending.
        let retry_at = state.retry_at.unwrap_or_else(|| {
            state.last_conflict.map_or(now, |time| time + CONFLICT_RETRY_INTERVAL).max(now)
        });
        (state.last_conflict, state.retry_at) = (Some(retry_at), Some(retry_at));
        self.gateway = None;
        self.retry_registration(now);
    }

    pub(crate) fn retry_registration(&mut self, now: Timestamp) {
        if self.registration.retry_at.take_if(|deadline| *deadline <= now).is_some() {
            self.update_gateway(self.endpoint.get_address().map(|address| address.gateway));
        }
    }

    pub(crate) fn update_gateway(&mut self, gateway: Option<RouterId>) {
        if gateway == self.gateway {
            return self.report_status();
        }
        self.send_to_gateway(TabMessage::Unregister);
        self.gateway = None;
        self.cancel_decoding();
        let (Some(gateway), Some(actual)) = (gateway, self.endpoint.get_cluster_id()) else {
            return;
        };
        match self.cluster {
            None if self.is_cluster_lost => return self.request_identification(gateway),
            None => self.events.push_back(TabEvent::BindCluster { cluster: actual }),
            Some(expected) if expected != actual => {
                let reason =
                    format!("the store belongs to cluster {expected}, the router to {actual}");
                return self.events.push_back(TabEvent::Refused { reason });
            }
            Some(_) => {}
        }
        (self.cluster, self.gateway) = (Some(actual), Some(gateway));
        self.send_registration();
    }

    /// Each request has another sample of the packs.
    fn request_identification(&mut self, gateway: RouterId) {
        let step = self.inventory.get_pack_count().div_ceil(MAX_IDENTIFIED_PACK_COUNT).max(1);
        let offset = self.registration.identification_count % step;
        self.registration.identification_count += 1;
        let packs = self.inventory.iterate_packs().skip(offset).step_by(step).collect();
        self.endpoint.send_to_router(gateway, Priority::Control, TabMessage::IdentifyPacks(packs));
    }

    pub(crate) fn handle_identification(&mut self, now: Timestamp, router: RouterId, is_own: bool) {
        let gateway = self.endpoint.get_address().map(|address| address.gateway);
        if !self.is_cluster_lost || gateway != Some(router) {
            return;
        }
        if is_own {
            self.is_cluster_lost = false;
            return self.update_gateway(gateway);
        }
        self.registration.retry_at = Some(now + IDENTIFICATION_RETRY_INTERVAL);
        let reason = "the store has lost its cluster file, and this cluster does not know its \
                      packs, which are kept until you erase them";
        self.events.push_back(TabEvent::Refused { reason: reason.into() });
    }

    fn send_registration(&mut self) {
        // An unfinished measurement has suspended playback and repair.
        self.apply_rates();
        self.registration.counter = self.registration.counter.saturating_add(1);
        let (status, mut serials) = (self.get_status(), self.inventory.list_intact());
        let inventory =
            if self.archive.is_some() { Vec::new() } else { std::mem::take(&mut serials) };
        self.send_to_gateway(TabMessage::Register(Box::new(Registration {
            counter: self.registration.counter,
            status,
            uplink_kbit_s: self.statistics.uplink_kbit_s,
            archive_token: self.archive.as_ref().map(|archive| archive.token),
            proofs: inventory
                .iter()
                .map(|serial| self.proofs.by_serial.get(serial).copied())
                .collect(),
            inventory,
        })));
        for (serial, error) in self.inventory.list_faults() {
            self.send_to_gateway(TabMessage::Unreadable { serial, error });
        }
        if self.is_store_failing() {
            self.report_archive_health();
        }
        if self.archive.is_some() {
            for part in serials.chunks(ARCHIVE_INVENTORY_PART_LENGTH).chain([&[][..]]) {
                let (serials, is_last) = (part.to_vec(), part.is_empty());
                self.send_to_gateway(TabMessage::ArchiveInventory { serials, is_last });
            }
        }
    }

    pub(crate) fn report_egress(&mut self, now: Timestamp) {
        let (time, reported_bytes) = self.registration.last_egress;
        if self.archive.is_some() && self.gateway.is_some() && now - time >= EGRESS_REPORT_INTERVAL
        {
            self.registration.last_egress = (now, self.volume.sent_bytes);
            let byte_count = self.volume.sent_bytes.saturating_sub(reported_bytes);
            self.send_to_gateway(TabMessage::ArchiveEgress { byte_count });
        }
    }

    pub(crate) fn report_status(&mut self) {
        let status = self.get_status();
        self.volume.reported_bytes = self.get_copy_volume();
        self.send_to_gateway(TabMessage::Status(status));
    }

    pub(crate) fn get_capacity(&self) -> Capacity {
        let is_inventory_full = self.archive.is_none()
            && self.inventory.get_pack_count() + self.copies.len() >= MAX_INVENTORY_LENGTH;
        let free_bytes = if is_inventory_full { 0 } else { self.get_offered_bytes() };
        let allows_eviction =
            self.store_health.accepts_writes() && self.deletion_nonces.poll_timeout().is_none();
        let copy_volume = self.get_copy_volume();
        Capacity {
            free_bytes,
            slot_count: self.receive_limit.count,
            send_limit: match copy_volume {
                Some(0) => 0,
                _ => self.send_limit.get_count(self.get_usable_uplink()),
            },
            excess_bytes: self.inventory.get_stored_bytes().saturating_sub(self.limits.quota_bytes),
            max_free_bytes: if allows_eviction { copy_volume } else { Some(free_bytes) },
        }
    }

    /// Returns the uplink in bytes per second, reduced to the volunteer's limit, or 0 if unknown.
    pub(crate) fn get_usable_uplink(&self) -> u64 {
        let bytes_per_s = u64::from(self.statistics.uplink_kbit_s.unwrap_or(0)) * BYTES_PER_KBIT;
        bytes_per_s.min(self.limits.upload_bytes_per_s.unwrap_or(u64::MAX))
    }

    pub(crate) fn get_status(&self) -> TabStatus {
        let to_kbit_s =
            |bytes_per_s: u64| (bytes_per_s / BYTES_PER_KBIT).clamp(1, u32::MAX.into()) as u32;
        TabStatus {
            standby: self.endpoint.get_address().and_then(|address| address.standby),
            capacity: self.get_capacity(),
            quota_bytes: self.estimate_capacity(),
            max_uplink_kbit_s: self.limits.upload_bytes_per_s.map(to_kbit_s),
            max_downlink_kbit_s: self
                .get_rate_limits()
                .get_repair_download_bytes_per_s()
                .map(to_kbit_s),
            saturated_downlink_kbit_s: self.receive_limit.saturated_bytes_per_s.map(to_kbit_s),
            connectivity: match self.endpoint.get_reachability() {
                None => Connectivity::Untested,
                Some(true) => Connectivity::Direct,
                Some(false) => Connectivity::RelayOnly,
            },
            is_serving: self.is_serving(),
        }
    }
}
