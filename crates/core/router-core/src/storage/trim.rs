//! Deletion of replicas when space is needed.
//!
//! The holders of a pack have a secret order, the same on every router. A replica is deleted only
//! after enough holders that precede it have passed a challenge, so the first holders in that
//! order are never deleted, whatever the coordinators believe. The tab issues a nonce before the
//! challenges and honors it only briefly, so a paused coordinator cannot act on old evidence.

use std::time::Duration;

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{
    PeerAddress, RequestId, Timestamp,
    mesh::{ProbeKind, ProbeOutcome, RouterRequest},
    storage::{DeletionNonce, REPLICA_COUNT},
};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::{Scope, capacity::Capacity, coordinator::Coordinator, pack_table::PackState};
use crate::RouterConfig;

/// Deletions that one coordinator starts per scan.
const MAX_DELETION_COUNT: usize = 512;

/// Time after which a deletion is abandoned, because the tab no longer honors its nonce.
const DELETION_TIMEOUT: Duration = Duration::from_secs(5);

/// Duration of a space deficit after which third replicas are deleted.
const EVICTION_DELAY: Duration = Duration::from_secs(3);

struct Deletion {
    pack: PackRef,
    target: PeerAddress,
    /// Holders that precede `target` and must pass a challenge.
    witnesses: Vec<PeerAddress>,
    nonce: Option<DeletionNonce>,
    pending_probe_count: usize,
    expiry: Timestamp,
}

pub(super) struct Trimmer {
    order_key: [u8; 32],
    deletions: FxHashMap<PackSerial, Deletion>,
    probes: FxHashMap<RequestId, PackSerial>,
    deficit_since: Option<Timestamp>,
}

impl Trimmer {
    pub(super) fn new(config: &RouterConfig) -> Self {
        Self {
            order_key: blake3::derive_key("blindcast v1 deletion order", &config.cluster_secret),
            deletions: FxHashMap::default(),
            probes: FxHashMap::default(),
            deficit_since: None,
        }
    }

    pub(super) fn has_probe(&self, request: RequestId) -> bool {
        self.probes.contains_key(&request)
    }

    pub(super) fn start_deletions(
        &mut self,
        scope: &mut Scope,
        coordinator: &mut Coordinator,
        capacity: &Capacity,
    ) {
        self.deletions.retain(|_, deletion| deletion.expiry > scope.now);
        self.probes.retain(|_, serial| self.deletions.contains_key(serial));
        // The deficit counts packs of the mean length, and a longer one may fit in none of the gaps.
        let has_space_failure = coordinator
            .last_urgent_space_failure
            .is_some_and(|time| scope.now - time < 2 * super::SCAN_INTERVAL);
        self.deficit_since = (capacity.space_deficit > 0 || has_space_failure)
            .then(|| self.deficit_since.unwrap_or(scope.now));
        if !capacity.is_space_low {
            return;
        }
        let directory = &*scope.directory;
        coordinator
            .surplus
            .retain(|serial| directory.get_pack(*serial).get_replica_count() > REPLICA_COUNT);
        let surplus =
            coordinator.surplus.iter().filter(|serial| !self.deletions.contains_key(serial));
        let mut serials: Vec<_> = surplus.take(MAX_DELETION_COUNT).copied().collect();
        let mut retained_count = REPLICA_COUNT;
        if coordinator.surplus.is_empty()
            && self.deficit_since.is_some_and(|since| scope.now - since >= EVICTION_DELAY)
        {
            // A pack's third replica gives way to another pack's second.
            let partitions = coordinator.get_partitions();
            let share = (capacity.space_deficit as usize)
                .div_ceil(partitions.get_router_count().max(1))
                .max(1);
            let packs = directory.get_packs().list_live().filter(|(serial, entry)| {
                entry.state == PackState::Saved
                    && entry.get_replica_count() == REPLICA_COUNT
                    && (has_space_failure || partitions.is_own(*serial))
                    && !self.deletions.contains_key(serial)
            });
            // At random, because the space that one deletion frees may be on an unsuitable tab.
            serials =
                packs.map(|(serial, _)| serial).sample(scope.random, share.min(MAX_DELETION_COUNT));
            (retained_count, self.deficit_since) = (REPLICA_COUNT - 1, None);
        }
        serials.into_iter().for_each(|serial| self.start_deletion(scope, serial, retained_count));
    }

    pub(super) fn handle_probe_outcome(
        &mut self,
        scope: &mut Scope,
        request: RequestId,
        outcome: ProbeOutcome,
    ) {
        let Some(serial) = self.probes.remove(&request) else { return };
        let Some(deletion) = self.deletions.get_mut(&serial) else { return };
        match (outcome, deletion.nonce) {
            (ProbeOutcome::DeletionNonce(nonce), None) => {
                deletion.nonce = Some(nonce);
                let pack = deletion.pack;
                for witness in deletion.witnesses.clone() {
                    self.send_probe(scope, witness, pack, ProbeKind::Challenge);
                }
            }
            (ProbeOutcome::Passed, Some(nonce)) => {
                deletion.pending_probe_count -= 1;
                if deletion.pending_probe_count == 0 {
                    let PeerAddress { id: tab, gateway, .. } = deletion.target;
                    scope.send_request(gateway, RouterRequest::Delete { tab, serial, nonce });
                    scope.statistics.deleted_replica_count += 1;
                    // Retained for one more scan, in which the directory learns of the deletion.
                    deletion.expiry = scope.now + super::SCAN_INTERVAL;
                }
            }
            // The deletion expires without effect.
            _ => {}
        }
    }

    fn start_deletion(&mut self, scope: &mut Scope, serial: PackSerial, retained_count: usize) {
        let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { return };
        let mut holders: Vec<_> =
            scope.directory.list_counted(serial).map(|holder| holder.address).collect();
        holders.sort_by_cached_key(|holder| {
            let mut hasher = blake3::Hasher::new_keyed(&self.order_key);
            *hasher.update(&serial.0.to_le_bytes()).update(&holder.id.0).finalize().as_bytes()
        });
        let Some(target) = holders.pop().filter(|_| holders.len() >= retained_count) else {
            return;
        };
        holders.truncate(retained_count);
        let deletion = Deletion {
            pack: live.pack,
            target,
            witnesses: holders,
            nonce: None,
            pending_probe_count: retained_count,
            expiry: scope.now + DELETION_TIMEOUT,
        };
        self.deletions.insert(serial, deletion);
        self.send_probe(scope, target, live.pack, ProbeKind::DeletionNonce);
    }

    fn send_probe(&mut self, scope: &mut Scope, tab: PeerAddress, pack: PackRef, kind: ProbeKind) {
        let request = scope.network.allocate_request();
        self.probes.insert(request, pack.serial);
        scope.send_request(tab.gateway, RouterRequest::Probe { request, tab: tab.id, pack, kind });
    }
}
