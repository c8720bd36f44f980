//! The tab's public interface, and the dispatch of its endpoint's events.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindcast_format::{ClusterId, PackRef, PackSerial, PeerId, SigningKey, Slice};
use blindcast_protocol::{
    Input, Message, Node, Output, Priority, RouterId, Timestamp,
    session::Role,
    storage::{GatewayMessage, ReadError, StorageMessage, TabMessage},
    time::WallTime,
};
use blindcast_transfer::{Endpoint, EndpointConfig, EndpointEvent};

use crate::{
    ArchiveConfig, StoreToken, TabConfig, TabEvent, TabLimits, TabStatistics, WriteError,
    concurrency::{ReceiveLimit, SendLimit},
    copies::PendingCopy,
    damaged_eviction::Evictions,
    decoding::Decoding,
    deletion_nonces::DeletionNonces,
    event::ReadPurpose,
    failed_deletions::FailedDeletions,
    inventory::{Fault, Inventory},
    limits::VolumeMeter,
    proofs::Proofs,
    read_faults::Retries,
    receipts::Verifications,
    registration::RegistrationState,
    scrub::Scrub,
    store::decode_proofs,
    store_health::StoreHealth,
    survey::Survey,
};

/// Maximum data channels of an archive, which serves every viewer whose pack is on no tab.
const MAX_ARCHIVE_CHANNEL_COUNT: usize = 4096;

/// A gateway answers `CountLastReplicas` about once a second.
const MAX_LAST_REPLICA_COUNT_AGE: Duration = Duration::from_secs(3);

/// See [`Node`] for the polling order.
pub struct Tab {
    pub(crate) endpoint: Endpoint,
    pub(crate) identity: SigningKey,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) is_cluster_lost: bool,
    pub(crate) inventory: Inventory,
    pub(crate) proofs: Proofs,
    pub(crate) copies: BTreeMap<PackSerial, PendingCopy>,
    pub(crate) verifications: Verifications,
    pub(crate) evictions: Evictions,
    scrub: Scrub,
    pub(crate) survey: Option<Survey>,
    pub(crate) decoding: Option<Decoding>,
    pub(crate) receive_limit: ReceiveLimit,
    pub(crate) send_limit: SendLimit,
    pub(crate) limits: TabLimits,
    pub(crate) is_paused: bool,
    pub(crate) volume: VolumeMeter,
    pub(crate) store_health: StoreHealth,
    pub(crate) archive: Option<ArchiveConfig>,
    /// The router that has this tab's latest registration.
    pub(crate) gateway: Option<RouterId>,
    pub(crate) registration: RegistrationState,
    pub(crate) retries: Retries,
    pub(crate) deletion_nonces: DeletionNonces,
    pub(crate) failed_deletions: FailedDeletions,
    pub(crate) statistics: TabStatistics,
    last_replicas_counted_at: Option<Timestamp>,
    pub(crate) events: VecDeque<TabEvent>,
}

impl Tab {
    pub fn new(config: TabConfig, now: Timestamp) -> Self {
        let endpoint_config = EndpointConfig {
            is_relay_only: config.is_relay_only,
            is_filter_test_repeated: config.is_filter_test_repeated,
            is_browser: config.is_browser,
            is_caching: config.archive.is_none(),
            paced_unit_duration: config.paced_unit_duration,
            ..EndpointConfig::new(
                config.router_urls,
                config.identity.clone(),
                Role::Tab,
                config.seed,
            )
        };
        let mut inventory = Inventory::default();
        config.inventory.into_iter().for_each(|pack| inventory.insert(pack));
        let corrupt = config.damaged_packs.iter().map(|pack| (*pack, ReadError::Corrupt));
        let unavailable =
            config.unavailable_packs.iter().map(|pack| (*pack, ReadError::Unavailable));
        let faults = corrupt.chain(unavailable);
        faults.clone().for_each(|(pack, _)| inventory.insert(pack));
        let mut tab = Self {
            endpoint: Endpoint::new(endpoint_config, now),
            identity: config.identity,
            cluster: config.cluster,
            is_cluster_lost: config.is_cluster_lost && inventory.get_pack_count() > 0,
            scrub: Scrub::new(now, &inventory, config.seed, config.scrub_sample_interval),
            survey: None,
            inventory,
            proofs: Proofs {
                by_serial: decode_proofs(&config.proofs).unwrap_or_default(),
                write_at: None,
            },
            copies: BTreeMap::new(),
            verifications: Verifications::default(),
            evictions: Evictions::default(),
            decoding: None,
            receive_limit: ReceiveLimit::new(now),
            send_limit: SendLimit::new(config.archive.as_ref()),
            limits: config.limits,
            is_paused: false,
            volume: VolumeMeter { usage: config.usage, ..VolumeMeter::default() },
            store_health: StoreHealth::default(),
            archive: config.archive,
            gateway: None,
            registration: RegistrationState::default(),
            retries: Retries::default(),
            failed_deletions: FailedDeletions::default(),
            deletion_nonces: DeletionNonces::new(config.seed),
            statistics: TabStatistics { uplink_kbit_s: config.uplink_kbit_s, ..Default::default() },
            last_replicas_counted_at: None,
            events: VecDeque::new(),
        };
        tab.start_survey(now);
        faults.for_each(|(pack, error)| tab.report_fault(now, pack.serial, error));
        config.uplink_kbit_s.into_iter().for_each(|kbit_s| tab.start_pacing(kbit_s));
        if tab.archive.is_some() {
            tab.endpoint.set_max_incoming_count(MAX_ARCHIVE_CHANNEL_COUNT);
        }
        tab.set_limits(now, config.limits);
        tab
    }

    pub fn get_peer_id(&self) -> PeerId {
        self.endpoint.get_peer_id()
    }

    /// Returns whether the routers use a later wire version. Check it on [`TabEvent::Refused`].
    pub fn is_upgrade_required(&self) -> bool {
        self.endpoint.get_required_upgrade().is_some()
    }

    /// Returns the pack bytes sent to viewers and their caches on data channels.
    pub fn get_direct_viewer_bytes(&self) -> u64 {
        self.endpoint.get_totals().direct_viewer_bytes
    }

    pub fn get_statistics(&self) -> TabStatistics {
        let totals = self.endpoint.get_totals();
        TabStatistics {
            state: self.get_state(),
            gateway: self.gateway.map(|router| router.0),
            is_relay_only: !self.endpoint.is_direct(),
            nat: self.endpoint.get_measured_nat(),
            pack_count: self.inventory.get_pack_count() as u64,
            stored_bytes: self.inventory.get_stored_bytes(),
            quota_bytes: self.get_usable_quota(),
            active_copy_count: self.copies.len() as u32 + u32::from(self.decoding.is_some()),
            sent_bytes: totals.served_bytes.iter().sum(),
            received_bytes: totals.received_bytes,
            ..self.statistics
        }
    }

    /// Answers [`TabEvent::ReadSlice`]. After an error the pack stops counting, and the store keeps
    /// its record. An unavailable pack counts again once a retry succeeds.
    pub fn complete_read(
        &mut self,
        now: Timestamp,
        token: StoreToken,
        result: Result<Slice, ReadError>,
    ) {
        let StoreToken { serial, blocks, .. } = token;
        // The report precedes the refusal, so that the gateway does not take that for a lie.
        if let Err(error) = result {
            self.record_fault(now, serial, Fault { error, blocks });
        }
        self.finish_read(now, token, Some(result));
    }

    /// Answers [`TabEvent::ReadSlice`] without bytes, and without a fault of the pack.
    pub fn refuse_read(&mut self, now: Timestamp, token: StoreToken) {
        self.finish_read(now, token, None);
    }

    /// Ends a pending read if its reader has cancelled it, and returns whether it did.
    pub fn abort_cancelled_read(&mut self, token: StoreToken) -> bool {
        let ReadPurpose::Peer(token) = token.purpose else { return false };
        let is_cancelled = self.endpoint.is_read_cancelled(token);
        if is_cancelled {
            self.endpoint.complete_read(token, None);
        }
        is_cancelled
    }

    fn finish_read(
        &mut self,
        now: Timestamp,
        token: StoreToken,
        result: Option<Result<Slice, ReadError>>,
    ) {
        let StoreToken { purpose, serial, blocks } = token;
        let error = result.as_ref().and_then(|result| result.as_ref().err().copied());
        let has_passed = result.as_ref().map(Result::is_ok);
        let slice = result.and_then(Result::ok);
        match purpose {
            ReadPurpose::Eviction => self.complete_eviction_read(now, blocks.end, error),
            ReadPurpose::Retry => self.complete_retry(now, serial, blocks, slice.is_some()),
            ReadPurpose::Peer(token) => {
                self.endpoint.complete_read(token, slice.filter(|_| self.is_serving()));
            }
            ReadPurpose::Verification => {
                self.continue_verification(now, blocks.end, slice.is_some());
            }
            ReadPurpose::Probe => self.complete_probe(now, serial, has_passed),
            ReadPurpose::Survey => self.complete_survey_read(now, blocks.end, has_passed),
            ReadPurpose::Rewrite => {
                if slice.is_none() && error != Some(ReadError::Corrupt) {
                    self.replace_corruption(now, serial, blocks);
                }
                self.finish_copy(now, serial, slice.is_some());
            }
            ReadPurpose::Scrub => {
                self.events.extend(self.scrub.complete_read(now, &self.inventory, slice.is_some()));
            }
        }
        self.check_volume(now);
        self.process_events(now);
    }

    /// Answers [`TabEvent::WritePack`].
    pub fn complete_write(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        result: Result<(), WriteError>,
    ) {
        self.record_write_result(now, self.get_copy_length(serial), &result);
        self.finish_write(now, serial, result);
        self.check_volume(now);
        self.process_events(now);
    }

    /// Updates `TabStatistics::last_replica_count` within about a second.
    pub fn request_last_replica_count(&mut self) {
        self.send_to_gateway(TabMessage::CountLastReplicas);
    }

    /// Returns the gateway's answer to `request_last_replica_count` while it is recent.
    pub fn get_last_replica_count(&self, now: Timestamp) -> Option<u32> {
        let is_recent = now < self.last_replicas_counted_at? + MAX_LAST_REPLICA_COUNT_AGE;
        (is_recent && self.gateway.is_some()).then_some(self.statistics.last_replica_count)
    }

    pub fn set_limits(&mut self, now: Timestamp, limits: TabLimits) {
        self.limits = limits;
        self.apply_rates();
        self.check_volume(now);
        self.report_status();
        self.process_events(now);
    }

    /// A paused tab keeps its packs but serves nothing, so the routers replace its replicas.
    pub fn set_paused(&mut self, now: Timestamp, is_paused: bool) {
        self.is_paused = is_paused;
        self.apply_serving_state(now);
        self.process_events(now);
    }

    /// Sends to the gateway. Without one the message is dropped: a registration replaces it.
    pub(crate) fn send_to_gateway(&mut self, message: TabMessage) {
        if let Some(gateway) = self.gateway {
            self.endpoint.send_to_router(gateway, Priority::Control, message);
        }
    }

    /// Records a read for repair. Returns false if it exceeds the archive's daily budget, which
    /// does not limit the urgent reads that restore a lost pack.
    fn admit_repair_read(
        &mut self,
        now: Timestamp,
        pack: PackRef,
        byte_count: u64,
        priority: Priority,
    ) -> bool {
        let (uplink, is_saturated) =
            (self.get_usable_uplink(), self.endpoint.is_uplink_saturated());
        let previous_count = self.send_limit.get_count(uplink);
        let is_admitted = self.send_limit.try_charge_read(now, pack, byte_count)
            || priority == Priority::UrgentRepair;
        if is_admitted {
            self.send_limit.record_read(now, pack.serial, byte_count, uplink, is_saturated);
        }
        if self.send_limit.get_count(uplink) != previous_count {
            self.report_status();
        }
        is_admitted
    }

    /// Reports that the store could not carry out a `DeletePack`. Only a discard is repeated later.
    /// Any other replica returns to the inventory, because the evidence for its deletion expires.
    pub fn fail_deletion(&mut self, now: Timestamp, pack: PackRef) {
        let serial = pack.serial;
        let eviction = self.deletion_nonces.record_failure(now, serial);
        if self.inventory.get(serial).is_some() {
            return;
        }
        if eviction.is_none() && self.failed_deletions.take_discard(now, serial) {
            return self.failed_deletions.add_pack(now, pack);
        }
        self.inventory.insert(pack);
        match eviction {
            Some(None) => self.send_to_gateway(TabMessage::DeletionRefused { serial }),
            Some(Some(fault)) => self.record_fault(now, serial, fault),
            // The order is forgotten, and with it whether the replica was intact.
            None => self.report_fault(now, serial, ReadError::Unavailable),
        }
        self.report_status();
    }

    pub(crate) fn delete_redundant_replica(&mut self, now: Timestamp, serial: PackSerial) {
        if self.inventory.get(serial).is_some() {
            self.deletion_nonces.record_deletion(now, serial, self.inventory.get_fault(serial));
        }
        self.delete_pack(serial);
    }

    fn delete_pack(&mut self, serial: PackSerial) {
        self.events.extend(self.inventory.remove(serial).map(|pack| TabEvent::DeletePack { pack }));
        self.send_to_gateway(TabMessage::Dropped { serial, capacity: self.get_capacity() });
    }

    fn process_events(&mut self, now: Timestamp) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                EndpointEvent::ReadRequested { token, pack, blocks }
                    if self.inventory.contains(&pack) && !self.evictions.is_withheld(&pack) =>
                {
                    let byte_count = blocks.to_byte_range(pack.length).len() as u64;
                    if token.get_priority().is_repair()
                        && !self.admit_repair_read(now, pack, byte_count, token.get_priority())
                    {
                        self.endpoint.complete_read(token, None);
                        continue;
                    }
                    self.events.push_back(TabEvent::read_slice(
                        ReadPurpose::Peer(token),
                        pack,
                        blocks,
                    ));
                }
                EndpointEvent::ReadRequested { token, pack, blocks } => {
                    let slice = self.find_decoded_part(&pack).map(|part| part.create_slice(blocks));
                    self.endpoint.complete_read(token, slice)
                }
                EndpointEvent::SessionsChanged { address } => {
                    self.update_gateway(address.map(|address| address.gateway));
                }
                EndpointEvent::HeaderReceived { .. } => {}
                EndpointEvent::SessionRefused { reason } => {
                    self.events.push_back(TabEvent::Refused { reason })
                }
                EndpointEvent::UplinkChanged { bytes_per_s } => self.report_uplink(bytes_per_s),
                EndpointEvent::ReachabilityChanged { .. } => self.report_status(),
                EndpointEvent::Message {
                    router,
                    message:
                        Message::Storage(StorageMessage::FromGateway(GatewayMessage::PacksIdentified {
                            is_own,
                        })),
                } => self.handle_identification(now, router, is_own),
                EndpointEvent::Message {
                    router,
                    message: Message::Storage(StorageMessage::FromGateway(message)),
                } if Some(router) == self.gateway => {
                    self.handle_gateway_message(now, message);
                }
                EndpointEvent::Message { .. }
                | EndpointEvent::FetchStarved { .. }
                | EndpointEvent::FetchProgressed { .. }
                | EndpointEvent::HelloSent { .. } => {}
                EndpointEvent::FetchCompleted { fetch, payload, slices, report } => {
                    self.complete_fetch(
                        now,
                        fetch,
                        Ok((payload, slices)),
                        report.direct_bytes + report.relayed_bytes,
                    );
                }
                EndpointEvent::FetchFailed { fetch, error } => {
                    self.complete_fetch(now, fetch, Err(error), 0)
                }
                EndpointEvent::SourceFailed { peer, pack, .. } => {
                    self.send_to_gateway(TabMessage::Report { peer, serial: pack.serial });
                }
            }
        }
    }

    fn handle_gateway_message(&mut self, now: Timestamp, message: GatewayMessage) {
        match message {
            GatewayMessage::StaleRegistration { counter } => {
                self.handle_stale_registration(now, counter);
            }
            GatewayMessage::MeasureUplink { length } => self.send_padding(now, length),
            GatewayMessage::UplinkMeasured { kbit_s } => {
                self.start_pacing(kbit_s);
                self.report_status();
            }
            GatewayMessage::Copy(order) => self.handle_copy_order(now, *order),
            GatewayMessage::Decode(order) => self.handle_decoding_order(now, *order),
            GatewayMessage::CancelDecoding => self.cancel_decoding(),
            GatewayMessage::CancelCopy { serial } => {
                self.cancel_copy(serial);
            }
            GatewayMessage::Placed { serial, proof } => self.add_proof(now, serial, proof),
            GatewayMessage::SignReceipt { request, pack, nonce } => {
                self.request_receipt(now, request, pack, nonce);
            }
            GatewayMessage::IssueDeletionNonce { serial, is_eviction, .. }
                if self.deletion_nonces.is_suspended(now, serial)
                    || (is_eviction && !self.store_health.accepts_writes()) => {}
            GatewayMessage::IssueDeletionNonce { request, .. } => {
                self.send_to_gateway(TabMessage::DeletionNonce {
                    request,
                    nonce: self.deletion_nonces.issue_nonce(now),
                });
            }
            GatewayMessage::Delete { serial, nonce } => {
                if self.deletion_nonces.is_valid(now, serial, nonce) {
                    self.delete_redundant_replica(now, serial);
                } else if self.inventory.get(serial).is_some() {
                    self.send_to_gateway(TabMessage::DeletionRefused { serial });
                }
            }
            GatewayMessage::LastReplicaCount { count, unknown_count } => {
                self.statistics.unknown_pack_count = unknown_count;
                self.statistics.last_replica_count = count;
                self.last_replicas_counted_at = Some(now);
            }
            GatewayMessage::EvictDamaged(order) => self.handle_eviction_order(now, *order),
            GatewayMessage::PacksIdentified { .. } => {}
            GatewayMessage::KeepReplica { serial } => {
                self.deletion_nonces.invalidate_nonces(now, serial);
            }
            GatewayMessage::Discard { serial } => {
                self.failed_deletions.record_discard(now, serial);
                self.delete_pack(serial);
            }
        }
    }
}

impl Node for Tab {
    type Event = TabEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.endpoint.handle_input(now, input);
        self.check_volume(now);
        self.process_events(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.endpoint.handle_timeout(now);
        self.check_orders(now);
        if self.send_limit.renew_budget(now) | self.deletion_nonces.expire_suspension(now) {
            self.report_status();
        }
        self.retry_registration(now);
        self.start_due_retry(now);
        self.retry_deletions(now);
        self.write_due_proofs(now);
        self.report_egress(now);
        self.expire_write_failure(now);
        self.check_volume(now);
        if self.is_serving() {
            self.events.extend(self.scrub.handle_timeout(now, &self.inventory));
            self.continue_survey(now);
        }
        self.process_events(now);
    }

    fn set_sent_bytes(&mut self, wire_byte_count: u64) {
        self.volume.sent_bytes = wire_byte_count;
        self.endpoint.set_sent_bytes(wire_byte_count);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.endpoint.poll_output()
    }

    fn set_wall_time(&mut self, wall_time: WallTime) {
        self.volume.wall_time = Some(wall_time);
    }

    fn poll_event(&mut self) -> Option<TabEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let timeouts = [
            self.endpoint.poll_timeout(),
            self.store_health.poll_timeout(),
            self.registration.retry_at,
            self.poll_order_timeout(),
            self.send_limit.poll_timeout(),
            self.retries.poll_timeout(),
            self.failed_deletions.retry_at,
            self.deletion_nonces.poll_timeout(),
            self.survey.as_ref().and_then(Survey::poll_timeout).filter(|_| self.is_serving()),
            self.proofs.write_at,
            self.scrub.poll_timeout().filter(|_| self.is_serving()),
        ];
        timeouts.into_iter().flatten().min()
    }
}
