//! One registered tab or archive node. It connects its components, which do not know each other.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use blindcast_format::{MAX_PACK_LENGTH, PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, PeerAddress, Timestamp,
    mesh::{
        DeletionCondition, DirectoryUpdate, Evidence, EvidenceKind, Exclusion, PlacementOutcome,
        Receiver, TabRecord,
    },
    signal::{BYTES_PER_KBIT, Source},
    storage::{
        Connectivity, GatewayMessage, MAX_SLOT_COUNT, ReadError, Registration, TabMessage,
        TabStatus,
    },
    transfer::TransferMessage,
};
use blindcast_router_audit::{
    Auditor, Challenge, EvidenceRequests, Inventory, Measurement, PlacementKey, Purpose, Requester,
    Verdict, send_evidence,
};
use blindcast_router_directory::{PackState, Scope, SerialSet, TabSession, create_source};
use rustc_hash::FxHashMap;

use super::{destination::MAX_RELAYED_COUNT, orders::Orders};

/// Cap on the quota that a tab reports, so that one tab cannot inflate the cluster's capacity.
const MAX_QUOTA_BYTES: u64 = 1 << 40;

/// Time after a redirect in which a closed session is probably a move. It exceeds the timeout of
/// the tab's connection attempt.
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type Tabs = FxHashMap<PeerId, LocalTab>;

pub(crate) struct LocalTab {
    pub(super) session: TabSession,
    /// As last published.
    pub(super) record: TabRecord,
    pub(super) status: TabStatus,
    /// See `TabEntry::arrived_at`.
    pub(super) arrived_at: Timestamp,
    pub(super) orders: Orders,
    pub(super) auditor: Auditor,
    pub(super) inventory: Inventory,
    pub(super) measurement: Measurement,
    pub(super) approved_copy_count: u8,
    is_store_failing: bool,
    evidence: EvidenceRequests,
    placement_key: PlacementKey,
    /// The ascending serials with a valid proof, if the tab registered untrusted and none of its
    /// replicas has counted since.
    new_inventory: Option<Vec<PackSerial>>,
    /// Replicas that counted until a read failed. They count again once they pass a challenge.
    unreadable_serials: BTreeSet<PackSerial>,
    pub(super) is_silent: bool,
    /// An archive node takes no copy until it has listed its packs.
    is_inventory_complete: bool,
    /// Until this time the end of the session is the result of a redirect, not a departure.
    move_deadline: Timestamp,
}

impl LocalTab {
    /// Enters the tab into the directory. Its claims may take `budget_bytes`.
    pub(super) fn register(
        scope: &mut Scope,
        session: TabSession,
        placement_key: PlacementKey,
        domain: u32,
        budget_bytes: usize,
        registration: Registration,
    ) -> Self {
        let peer = session.peer;
        let proofs = registration.inventory.iter().zip(&registration.proofs);
        let mut placed_serials = Vec::from_iter(proofs.filter_map(|(&serial, &proof)| {
            placement_key.is_valid(peer, serial, proof?).then_some(serial)
        }));
        placed_serials.sort_unstable();
        let is_archive = registration.archive_token.is_some();
        let mut inventory = Inventory::new(session, is_archive);
        inventory.budget_bytes = budget_bytes;
        let mut serials = inventory.select_known(scope, registration.inventory);
        let mut extra_replicas = Vec::new();
        serials.retain(|&serial| {
            let reason =
                scope.directory.get_exclusion(peer, serial).filter(|reason| reason.is_extra());
            extra_replicas.extend(reason.map(|reason| (serial, reason)));
            reason.is_none()
        });
        let is_new_claim = |serial: &&PackSerial| !scope.directory.is_holder(peer, **serial);
        let new_claims: Vec<_> = serials.iter().filter(is_new_claim).copied().collect();
        let previous = scope.directory.get_tab(peer).map(|tab| tab.record);
        // A trusted tab may bring the copies that it finished during a failover.
        let is_trusted = is_archive
            || previous.map_or(serials.is_empty(), |previous| {
                previous.is_trusted && new_claims.len() <= MAX_SLOT_COUNT.into()
            });
        if is_trusted && !is_archive {
            serials.retain(|serial| scope.directory.is_holder(peer, *serial));
            inventory.add_claims(new_claims);
        }
        let record = TabRecord {
            address: PeerAddress {
                id: peer,
                gateway: scope.network.get_router_id(),
                standby: None,
            },
            counter: registration.counter,
            domain,
            uplink_kbit_s: 0,
            rtt_ms: match previous {
                // Its former gateway may be on another continent.
                Some(previous) if previous.address.gateway != scope.network.get_router_id() => {
                    let rtt = scope.network.get_session_rtt(session.connection);
                    rtt.as_millis().try_into().unwrap_or(u16::MAX)
                }
                _ => previous.map_or(0, |previous| previous.rtt_ms),
            },
            send_limit: 0,
            receive_limit: 0,
            is_direct: true,
            nat: Default::default(),
            is_archive,
            approved_copy_count: if is_archive { get_approved_copy_count(scope, peer) } else { 0 },
            is_store_failing: false,
            is_volume_low: false,
            max_refill_length: 0,
            is_responsive: true,
            is_trusted,
            is_unverified: !is_trusted
                && previous.is_none_or(|previous| previous.is_trusted || previous.is_unverified),
            // After a restart or an outage of the routers, tabs that never closed bring replicas too.
            has_returned: previous.map_or(
                registration.counter == 1
                    && !placed_serials.is_empty()
                    && scope.list_loads().any(|load| load.is_established),
                |previous| previous.has_returned,
            ),
            unpassed_challenge_count: previous.map_or(0, |record| record.unpassed_challenge_count),
        };
        let mut tab = Self {
            session,
            record,
            status: registration.status,
            arrived_at: scope.directory.get_arrival_time(&record).unwrap_or(scope.now),
            orders: Orders::new(session),
            auditor: Auditor::new(scope, session, &record),
            inventory,
            measurement: Measurement::new(
                scope,
                session,
                registration.uplink_kbit_s,
                record.rtt_ms,
            ),
            evidence: EvidenceRequests::new(session),
            approved_copy_count: record.approved_copy_count,
            is_store_failing: false,
            placement_key,
            new_inventory: (!is_trusted).then_some(placed_serials),
            unreadable_serials: BTreeSet::new(),
            is_silent: false,
            is_inventory_complete: false,
            move_deadline: scope.now,
        };
        let has_packs = !serials.is_empty();
        if has_packs {
            tab.auditor.record_unpassed();
        }
        tab.measurement.handle_timeouts(scope);
        tab.record = tab.derive_record(scope);
        scope.publish_update(DirectoryUpdate::Register { record: Box::new(tab.record), serials });
        for (serial, reason) in extra_replicas {
            tab.inventory.exclude_replica(scope, serial, reason);
        }
        if !is_trusted || has_packs {
            tab.auditor.start_audit(scope, None);
        }
        tab.challenge_claims(scope);
        tab
    }

    pub(super) fn accepts_orders(&self) -> bool {
        self.record.is_counted()
            && !self.orders.is_suspended()
            && self.measurement.is_complete(self.status.connectivity)
    }

    /// Returns the free space less the copies in progress.
    pub(super) fn get_free_bytes(&self) -> u64 {
        let reserved_bytes = self.get_unwritten_bytes();
        self.status.capacity.free_bytes.min(MAX_QUOTA_BYTES).saturating_sub(reserved_bytes)
    }

    pub(super) fn describe_receiver(&self, now: Timestamp) -> Receiver {
        let limit =
            self.status.max_downlink_kbit_s.map(|kbit_s| u64::from(kbit_s) * BYTES_PER_KBIT);
        Receiver {
            domain: self.record.domain,
            free_bytes: self.get_free_bytes(),
            has_free_slot: self.accepts_orders() && self.count_free_slots() > 0,
            backlog_bytes: self.orders.get_backlog_bytes(),
            bytes_per_s: limit
                .into_iter()
                .chain(self.orders.slowdown.and_then(|slowdown| slowdown.estimate_rate(now)))
                .min(),
        }
    }

    /// Returns the uplink in bytes per second, which stands for the downlink unless that is known to be slower.
    pub(super) fn estimate_downlink(&self, now: Timestamp) -> u64 {
        let kbit_s = self
            .record
            .uplink_kbit_s
            .min(self.status.saturated_downlink_kbit_s.unwrap_or(u32::MAX));
        let bytes_per_s = self.describe_receiver(now).bytes_per_s.unwrap_or(u64::MAX);
        bytes_per_s.min(u64::from(kbit_s) * BYTES_PER_KBIT)
    }

    fn get_unwritten_bytes(&self) -> u64 {
        self.orders.list_unwritten().map(|pack| u64::from(pack.length)).sum()
    }

    pub(super) fn get_quota_bytes(&self) -> u64 {
        self.status.quota_bytes.min(MAX_QUOTA_BYTES)
    }

    pub(super) fn get_slot_count(&self) -> usize {
        // A relay-only tab makes one copy after another.
        let is_relayed = !self.record.is_direct && !self.record.is_archive;
        let max_count = if is_relayed { MAX_RELAYED_COUNT } else { MAX_SLOT_COUNT.into() };
        usize::from(self.status.capacity.slot_count).clamp(1, max_count)
    }

    pub(super) fn count_free_slots(&self) -> usize {
        self.get_slot_count().saturating_sub(self.orders.list_unwritten().count())
    }

    /// Returns the tab if it may cache hot packs: counted, and known to be direct.
    pub(crate) fn get_cache_source(&self) -> Option<Source> {
        let is_direct = self.status.connectivity == Connectivity::Direct;
        (is_direct && self.record.is_counted() && self.auditor.is_clean())
            .then(|| create_source(&self.record))
    }

    pub(crate) fn is_responsive(&self) -> bool {
        self.record.is_responsive
    }

    /// Returns whether the tab has a standby, and no state that another gateway would lack.
    pub(super) fn is_movable(&self) -> bool {
        self.accepts_orders()
            && self.status.standby.is_some()
            && self.auditor.is_clean()
            && self.orders.get_count() == 0
    }

    pub(super) fn is_moving(&self, now: Timestamp) -> bool {
        now < self.move_deadline
    }

    /// Gives the tab no order, and takes the end of its session for a move, until the move times out.
    pub(crate) fn prepare_move(&mut self, scope: &mut Scope) {
        self.move_deadline = scope.now + MOVE_TIMEOUT;
        self.orders.suspend_until(self.move_deadline);
    }

    pub(super) fn set_silent(&mut self, scope: &mut Scope, is_silent: bool) {
        self.is_silent = is_silent;
        scope.statistics.silent_count += u64::from(is_silent);
        scope.statistics.false_silent_count += u64::from(!is_silent);
        if is_silent {
            self.orders.abort_orders(scope);
        }
    }

    /// Publishes the tab's record if it changed.
    pub(super) fn publish_record(&mut self, scope: &mut Scope) {
        let mut record = self.derive_record(scope);
        // A pause keeps a challenge from being judged.
        let is_resumed = record.is_responsive
            && !self.record.is_responsive
            && scope.directory.get_tab(self.session.peer).is_some_and(|tab| !tab.packs.is_empty());
        if is_resumed {
            self.auditor.record_unpassed();
            record = self.derive_record(scope);
        }
        if let Some(placed_serials) = self.new_inventory.take_if(|_| record.is_counted()) {
            self.inventory.exclude_extra_replicas(scope, &placed_serials);
        }
        if std::mem::replace(&mut self.record, record) != record {
            scope.publish_update(DirectoryUpdate::SetRecord(Box::new(record)));
        }
        if is_resumed {
            self.auditor.start_audit(scope, None);
        }
    }

    pub(super) fn is_due(&self, now: Timestamp) -> bool {
        self.status.capacity.excess_bytes > 0
            || self.inventory.is_due()
            || self.orders.is_due(now)
            || self.auditor.is_due(now)
            || self.measurement.is_due(now)
    }

    pub(super) fn handle_timeouts(&mut self, scope: &mut Scope) {
        let can_delete = !self.record.is_archive && !self.is_silent;
        let excess_bytes = self.status.capacity.excess_bytes * u64::from(can_delete);
        let serials = self.inventory.take_unknown_serials();
        self.claim_replicas(scope, serials);
        self.inventory.move_excess_replicas(scope, excess_bytes);
        self.inventory.answer_count_request(scope);
        self.orders.renew_orders(scope);
        for challenge in self.auditor.take_expired(scope) {
            self.conclude_challenge(scope, challenge, Verdict::Unanswered);
        }
        self.auditor.start_due_audit(scope);
        self.measurement.handle_timeouts(scope);
    }

    pub(super) fn handle_message(&mut self, scope: &mut Scope, message: TabMessage) {
        match message {
            TabMessage::ArchiveInventory { serials, is_last } if self.record.is_archive => {
                self.claim_replicas(scope, serials);
                self.is_inventory_complete = is_last;
            }
            TabMessage::ArchiveEgress { byte_count } if self.record.is_archive => {
                let total_bytes = &mut scope.statistics.archive_sent_bytes;
                *total_bytes = total_bytes.saturating_add(byte_count);
            }
            TabMessage::ArchiveHealth { is_store_failing } => {
                self.is_store_failing = is_store_failing && self.record.is_archive;
            }
            TabMessage::CountLastReplicas => self.inventory.request_count(),
            TabMessage::Status(status) => self.status = status,
            TabMessage::Stored { serial, capacity } => {
                self.status.capacity = capacity;
                self.handle_stored(scope, serial);
            }
            TabMessage::CopyFailed { serial, reason, capacity } => {
                self.status.capacity = capacity;
                self.orders.fail_order(scope, serial, reason);
            }
            TabMessage::Dropped { serial, capacity } => {
                self.status.capacity = capacity;
                self.withdraw_replica(serial);
                self.unreadable_serials.remove(&serial);
                self.inventory.remove_replica(scope, serial);
            }
            TabMessage::CopyProgress { serial, byte_count } => {
                self.orders.record_progress(scope, serial, byte_count);
            }
            TabMessage::Unreadable { serial, error: ReadError::Unavailable } => {
                self.exclude_replica(scope, serial, Exclusion::Unavailable);
            }
            TabMessage::Unreadable { serial, error: ReadError::Corrupt } => {
                self.exclude_replica(scope, serial, Exclusion::Corrupt);
            }
            TabMessage::Available { serial } => {
                // The directory keeps only so many exclusions of one node.
                if self.inventory.is_unavailable(scope, serial)
                    || (self.record.is_archive && !self.inventory.is_listed(scope, serial))
                {
                    self.claim_replicas(scope, vec![serial]);
                }
            }
            // The directory drops the replica of a deleted title as soon as the order is sent.
            TabMessage::DeletionRefused { serial } => {
                if !self.inventory.is_listed(scope, serial) {
                    self.claim_replicas(scope, vec![serial]);
                }
            }
            TabMessage::UplinkEstimated { kbit_s } => self.measurement.set_uplink(kbit_s),
            TabMessage::MeasurementDeclined => self.measurement.handle_decline(scope),
            TabMessage::Padding(bytes) => self.measurement.handle_padding(scope, bytes.len()),
            TabMessage::Receipt { request, receipt } => {
                self.evidence.handle_receipt(scope, request, receipt);
            }
            TabMessage::DeletionNonce { request, nonce } => {
                self.evidence.handle_deletion_nonce(scope, request, nonce);
            }
            TabMessage::ArchiveInventory { .. }
            | TabMessage::ArchiveEgress { .. }
            | TabMessage::IdentifyPacks(_)
            | TabMessage::Register(_)
            | TabMessage::Unregister
            | TabMessage::Decoding { .. }
            | TabMessage::Report { .. } => {}
        }
    }

    /// Returns whether the replica is in the state that its coordinator saw. An eviction must also not
    /// undo a receipt whose lease its coordinator lacks.
    pub(super) fn allows_deletion(
        &self,
        scope: &Scope,
        serial: PackSerial,
        condition: DeletionCondition,
    ) -> bool {
        let DeletionCondition { exclusion, waiting_pack } = condition;
        scope.directory.get_exclusion(self.session.peer, serial) == exclusion
            && !(waiting_pack.is_some() && self.evidence.has_recent_receipt(scope.now, serial))
    }

    /// Makes a spare replica count. It is challenged as often as a new one.
    pub(super) fn promote_replica(&mut self, scope: &mut Scope, serial: PackSerial) {
        if scope.directory.get_exclusion(self.session.peer, serial) == Some(Exclusion::Spare) {
            scope.statistics.promoted_replica_count += 1;
            self.add_replica(scope, serial);
            if self.auditor.requires_challenge(scope) {
                self.auditor.start_audit(scope, Some(serial));
            }
        }
    }

    /// Returns whether the store and the daily limit allow `byte_count` beside the copies in progress.
    pub(super) fn can_receive_after_evictions(&self, byte_count: u64) -> bool {
        let capacity = &self.status.capacity;
        self.get_unwritten_bytes() + byte_count
            <= capacity.free_bytes + capacity.get_reclaimable_bytes()
    }

    /// Returns whether only a lack of space keeps the tab from copying `pack`.
    pub(super) fn needs_space(&self, scope: &Scope, pack: PackRef) -> bool {
        self.get_free_bytes() < pack.length.into()
            && self.can_receive_after_evictions(pack.length.into())
            && self.orders.find_pack(pack.serial).is_none()
            && !scope.directory.is_holder(self.session.peer, pack.serial)
    }

    pub(super) fn request_evidence(
        &mut self,
        scope: &mut Scope,
        requester: Requester,
        pack: PackRef,
        kind: EvidenceKind,
    ) {
        if self.evidence.is_pending(scope.now, requester) {
            return;
        }
        if let EvidenceKind::DeletionNonce(condition) = kind {
            let is_useful =
                condition.waiting_pack.is_none_or(|waiting| self.needs_space(scope, waiting));
            match is_useful && self.allows_deletion(scope, pack.serial, condition) {
                true => self.evidence.request_evidence(scope, requester, pack, kind),
                false => send_evidence(scope, requester, Evidence::Failed),
            }
        } else if self.record.is_reliable()
            && scope.directory.is_holder(self.session.peer, pack.serial)
        {
            if kind == EvidenceKind::Challenge && !self.record.is_archive {
                scope
                    .send_to_tab(self.session, GatewayMessage::KeepReplica { serial: pack.serial });
            }
            self.auditor.send_challenge(scope, pack, Purpose::Evidence { requester, kind });
        } else {
            send_evidence(scope, requester, Evidence::Failed);
        }
    }

    pub(crate) fn is_challenge_reply(
        &self,
        connection: ConnectionId,
        message: &TransferMessage,
    ) -> bool {
        self.session.connection == connection && self.auditor.find_challenge(message).is_some()
    }

    pub(crate) fn handle_challenge_reply(&mut self, scope: &mut Scope, message: TransferMessage) {
        if let Some((challenge, verdict)) = self.auditor.judge_reply(message) {
            self.conclude_challenge(scope, challenge, verdict);
        }
    }

    fn get_max_refill_length(&self) -> u32 {
        let capacity = &self.status.capacity;
        match capacity.get_reclaimable_bytes() {
            0 => 0,
            byte_count => (capacity.free_bytes + byte_count).min(MAX_PACK_LENGTH.into()) as u32,
        }
    }

    fn derive_record(&self, scope: &Scope) -> TabRecord {
        // A node paces its copies only once it knows its uplink.
        let max_send_limit = self.measurement.get_uplink_kbit_s().map_or(1, |_| u8::MAX);
        let limit = self.status.max_uplink_kbit_s.unwrap_or(u32::MAX);
        TabRecord {
            address: PeerAddress { standby: self.status.standby, ..self.record.address },
            uplink_kbit_s: self.measurement.get_uplink_kbit_s().unwrap_or(0).min(limit),
            rtt_ms: self.measurement.get_rtt_ms(),
            send_limit: (self.status.capacity.send_limit)
                .clamp(u8::from(!self.record.is_archive), max_send_limit),
            receive_limit: match self.record.is_archive {
                true => u8::from(self.is_inventory_complete) * self.get_slot_count() as u8,
                false => 1,
            },
            is_direct: self.status.connectivity != Connectivity::RelayOnly,
            nat: scope.network.get_nat(self.session.connection),
            approved_copy_count: self.approved_copy_count,
            is_store_failing: self.is_store_failing,
            is_volume_low: !self.record.is_archive && self.status.capacity.send_limit == 0,
            max_refill_length: self.get_max_refill_length(),
            is_responsive: !self.is_silent && self.status.is_serving,
            is_trusted: self.auditor.is_trusted(),
            is_unverified: self.auditor.is_unverified(),
            unpassed_challenge_count: self.auditor.get_unpassed_count(),
            ..self.record
        }
    }

    /// Handles replicas that no order produced. A tab's count only once each has passed a challenge.
    fn claim_replicas(&mut self, scope: &mut Scope, serials: Vec<PackSerial>) {
        let serials = self.inventory.select_known(scope, serials);
        if !self.record.is_archive {
            self.inventory.add_claims(serials);
            return self.challenge_claims(scope);
        }
        for serials in SerialSet::from_iter(serials.iter().copied()).list_masks() {
            scope.publish_update(DirectoryUpdate::AddMany { tab: self.session.peer, serials });
        }
        if let Some(&serial) = serials.first() {
            self.auditor.start_audit(scope, Some(serial));
        }
    }

    fn challenge_claims(&mut self, scope: &mut Scope) {
        while self.record.is_responsive
            && self.auditor.get_queue_length() < MAX_SLOT_COUNT.into()
            && let Some(serial) = self.inventory.take_claim()
        {
            match scope.catalog.get_pack(serial).to_pack_ref() {
                Some(pack) => self.auditor.send_challenge(scope, pack, Purpose::Claim),
                None => _ = self.inventory.select_known(scope, vec![serial]),
            }
        }
    }

    /// Keeps a replica whose challenge was not answered as a fallback source, until another passes.
    fn defer_claim(&mut self, scope: &mut Scope, serial: PackSerial) {
        if scope.directory.get_exclusion(self.session.peer, serial).is_none() {
            self.inventory.exclude_replica(scope, serial, Exclusion::Unavailable);
        }
        self.inventory.add_claims([serial]);
    }

    fn withdraw_replica(&mut self, serial: PackSerial) {
        self.orders.withdraw_replica(serial);
        self.inventory.withdraw_claim(serial);
        self.auditor.withdraw_claim(serial);
    }

    fn exclude_replica(&mut self, scope: &mut Scope, serial: PackSerial, reason: Exclusion) {
        self.withdraw_replica(serial);
        if self.new_inventory.is_none() && scope.directory.is_holder(self.session.peer, serial) {
            self.unreadable_serials.insert(serial);
        }
        self.inventory.exclude_replica(scope, serial, reason);
    }

    fn handle_stored(&mut self, scope: &mut Scope, serial: PackSerial) {
        let ordered = self.orders.find_pack(serial);
        let is_known = scope.directory.get_pack(serial).state != PackState::Absent;
        let pack =
            ordered.filter(|_| is_known).or_else(|| scope.catalog.get_pack(serial).to_pack_ref());
        let Some(pack) = pack else {
            self.orders.finish_order(scope, serial, PlacementOutcome::Failed);
            return self.claim_replicas(scope, vec![serial]);
        };
        if !self.orders.record_write(scope, pack) {
            return;
        }
        if ordered.is_none() || self.auditor.requires_challenge(scope) {
            self.auditor.send_challenge(scope, pack, Purpose::NewReplica);
        } else {
            self.accept_replica(scope, serial, PlacementOutcome::Stored);
        }
    }

    /// Enters a new replica into the directory, unless it was withdrawn or its pack was removed.
    fn accept_replica(&mut self, scope: &mut Scope, serial: PackSerial, outcome: PlacementOutcome) {
        if self.orders.is_withdrawn(serial) {
            return self.orders.finish_order(scope, serial, PlacementOutcome::Failed);
        }
        let is_placed = self.orders.is_placed(serial);
        if !is_placed && self.inventory.is_extra(scope, serial) {
            self.inventory.exclude_replica(scope, serial, Exclusion::Unordered);
        } else {
            self.add_replica(scope, serial);
        }
        if is_placed && outcome == PlacementOutcome::Stored && !self.record.is_archive {
            let proof = self.placement_key.create_proof(self.session.peer, serial);
            scope.send_to_tab(self.session, GatewayMessage::Placed { serial, proof });
        }
        self.orders.finish_order(scope, serial, outcome);
    }

    fn add_replica(&mut self, scope: &mut Scope, serial: PackSerial) {
        self.unreadable_serials.remove(&serial);
        if !self.inventory.collect_replica(scope, serial) {
            scope.publish_update(DirectoryUpdate::Add { tab: self.session.peer, serial });
        }
    }

    fn conclude_challenge(&mut self, scope: &mut Scope, challenge: Challenge, verdict: Verdict) {
        let pack @ PackRef { serial, .. } = challenge.pack;
        // A paused or silent tab is already uncounted, and a pack may be deleted during a challenge.
        // A tab that declares each challenged pack unavailable must not keep its other packs counted.
        // An archive's survey sees to that instead, because probation would stop all uploads.
        let is_judged = self.record.is_responsive
            && (challenge.purposes.contains(&Purpose::NewReplica)
                || challenge.purposes.contains(&Purpose::Claim)
                || (scope.directory.get_tab(self.session.peer))
                    .is_some_and(|tab| tab.is_serving(serial))
                || (!self.record.is_archive && self.inventory.is_unavailable(scope, serial)));
        let mut needs_follow_up =
            is_judged && self.auditor.record_verdict(scope, &challenge, verdict);
        if is_judged && let Verdict::Invalid(reason) = verdict {
            self.exclude_replica(scope, serial, reason);
        }
        self.publish_record(scope);
        for purpose in challenge.purposes {
            match (purpose, verdict) {
                (Purpose::Evidence { requester, kind }, Verdict::Passed) if is_judged => {
                    self.evidence.request_evidence(scope, requester, pack, kind);
                }
                (Purpose::Evidence { requester, .. }, _) => {
                    send_evidence(scope, requester, Evidence::Failed)
                }
                (Purpose::NewReplica, Verdict::Passed) => {
                    self.accept_replica(scope, serial, PlacementOutcome::Stored);
                }
                (Purpose::NewReplica, Verdict::Invalid(_)) if is_judged => {
                    self.orders.finish_order(scope, serial, PlacementOutcome::Failed);
                }
                (Purpose::NewReplica, _) if needs_follow_up => {
                    needs_follow_up = false;
                    self.auditor.send_challenge(scope, pack, purpose);
                }
                // A paused tab would otherwise count the replica once it resumes.
                (Purpose::NewReplica, _) if !is_judged && !self.orders.is_withdrawn(serial) => {
                    self.orders.finish_order(scope, serial, PlacementOutcome::Failed);
                    self.defer_claim(scope, serial);
                }
                // The tab is uncounted now, so the replica is only a fallback source.
                (Purpose::NewReplica, _) => {
                    self.accept_replica(scope, serial, PlacementOutcome::Failed)
                }
                (Purpose::Claim, Verdict::Passed)
                    if !self.unreadable_serials.contains(&serial)
                        && self.inventory.is_extra(scope, serial) =>
                {
                    self.inventory.exclude_replica(scope, serial, Exclusion::Unordered);
                }
                (Purpose::Claim, Verdict::Passed) => self.add_replica(scope, serial),
                (Purpose::Claim, Verdict::Invalid(_)) if is_judged => {}
                (Purpose::Claim, _) => self.defer_claim(scope, serial),
                (Purpose::Audit, _) => {}
            }
        }
        if needs_follow_up {
            self.auditor.start_audit(scope, None);
        }
        self.auditor.send_queued_challenges(scope);
        self.challenge_claims(scope);
    }
}

pub(super) fn get_approved_copy_count(scope: &Scope, archive: PeerId) -> u8 {
    let mut keys = scope.catalog.list_archives().into_iter().map(|(key, _)| key);
    let key = keys.find(|key| key.to_peer_id() == archive);
    key.map_or(0, |key| scope.catalog.get_approved_copy_count(key))
}

/// Returns the failure domain of a tab: its /24 or /48 network. A tab on the router's own machine,
/// or with an unknown `address`, is a domain of its own.
pub(super) fn derive_domain(address: Option<IpAddr>, peer: PeerId) -> u32 {
    let hash = match address.map(|address| address.to_canonical()) {
        None | Some(IpAddr::V4(Ipv4Addr::LOCALHOST) | IpAddr::V6(Ipv6Addr::LOCALHOST)) => {
            blake3::hash(&peer.0)
        }
        Some(IpAddr::V4(address)) => blake3::hash(&address.octets()[..3]),
        Some(IpAddr::V6(address)) => blake3::hash(&address.octets()[..6]),
    };
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer than 4 bytes"))
}
