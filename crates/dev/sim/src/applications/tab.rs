//! A tab or an archive node with its store, whose changes are the history's ground truth.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use blindcast_format::{
    BlockRange, ClusterId, PackId, PackRef, PackSerial, PackTree, Payload, Slice, VerifiedSlice,
    verify_pack,
};
use blindcast_holder_core::{
    ArchiveConfig, ReadError, Tab, TabConfig, TabEvent, TabStatistics, WriteError,
    store::{create_partial_record, encode_proofs, get_pack_range},
};
use blindcast_protocol::Timestamp;
use blindcast_router_core::PlacementKey;
use blindcast_testkit::{
    EventKind,
    history::{TabTraffic, count_chunks},
    misbehavior::apply_behavior,
    modeled::model_slice,
    plan::{Behavior, Machine},
    workload::derive_identity,
};
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use crate::{
    archived_log::ArchivePoll,
    engine::ActorId,
    host::{Application, Environment},
    network::AccessLink,
    signal::{Context, Control, Signal, consensus::ConsensusSignal},
};

/// Time to flush a pack, besides writing it.
const FLUSH_DURATION: Duration = Duration::from_millis(3);

/// See `WorldConfig::has_large_units`.
const LARGE_UNIT_FACTOR: u32 = 8;

/// Rate at which a store verifies and writes a pack.
const WRITE_BYTES_PER_S: f64 = 400e6;

#[derive(Clone, Debug)]
pub struct TabSpecification {
    /// Names the tab in the history. `None` makes it an archive node.
    pub index: Option<usize>,
    pub seed: [u8; 32],
    pub access_link: AccessLink,
    pub quota_bytes: u64,
    pub behavior: Behavior,
    /// Modeled packs that the store holds at first, each with its chunk count.
    pub packs: Vec<(PackRef, u32)>,
}

struct Content {
    bytes: Bytes,
    tree: PackTree,
}

/// The bytes of verified packs, so that all replicas of a pack share one buffer.
#[derive(Default)]
pub(crate) struct ContentPool(Mutex<FxHashMap<PackId, Weak<Content>>>);

impl ContentPool {
    /// Verifies `payload`. Returns its shared content, or `None` if it is modeled.
    fn verify(
        &self,
        pack: &PackRef,
        payload: &Payload,
    ) -> Result<Option<Arc<Content>>, WriteError> {
        let lock = || self.0.lock().expect("no thread panics in this lock");
        let known = payload.as_bytes().and_then(|_| lock().get(&pack.id)?.upgrade());
        if let Some(content) = known.filter(|content| payload.as_bytes() == Some(&content.bytes)) {
            return Ok(Some(content));
        }
        verify_pack(pack, payload).map_err(|error| WriteError::Invalid(error.to_string()))?;
        Ok(payload.as_bytes().map(|bytes| {
            let content = Arc::new(Content { bytes: bytes.clone(), tree: PackTree::build(bytes) });
            lock().insert(pack.id, Arc::downgrade(&content));
            content
        }))
    }
}

struct StoredPack {
    pack: PackRef,
    content: Option<Arc<Content>>,
    /// Indices of the blocks that fail verification.
    damaged_blocks: Vec<u32>,
}

impl StoredPack {
    fn new(pack: PackRef, content: Option<Arc<Content>>) -> Self {
        Self { pack, content, damaged_blocks: Vec::new() }
    }

    fn from_slices(pack: PackRef, slices: &[VerifiedSlice]) -> Self {
        let content = slices[0].get_payload().as_bytes().map(|_| {
            let record = Bytes::from(create_partial_record(&pack, slices));
            let bytes = record.slice(get_pack_range(&pack).start as usize..);
            Arc::new(Content { bytes, tree: PackTree::from_slices(&pack, slices) })
        });
        let is_missing =
            |block: &u32| !slices.iter().any(|slice| slice.get_blocks().iter().contains(block));
        Self {
            pack,
            content,
            damaged_blocks: pack.get_all_blocks().iter().filter(is_missing).collect(),
        }
    }
}

struct Write {
    flushed_at: Timestamp,
    pack: PackRef,
    payload: Payload,
    is_reconstructed: bool,
}

pub(crate) struct TabApplication {
    specification: TabSpecification,
    router_urls: Arc<[String]>,
    /// Names an archive node in the history.
    pub(crate) archive_index: usize,
    pub(crate) has_large_units: bool,
    pub(crate) download_bytes_per_s: Option<u64>,
    /// See `TabConfig::scrub_sample_interval`.
    pub(crate) scrub_sample_interval: Option<Duration>,
    /// See `ArchiveConfig::daily_refill_bytes`.
    pub(crate) daily_refill_bytes: Option<u64>,
    /// Entries of the catalog log that an archive node has.
    stored_entry_count: usize,
    archive_token: [u8; 32],
    pool: Arc<ContentPool>,
    cluster: Option<ClusterId>,
    packs: FxHashMap<PackSerial, StoredPack>,
    /// The file of `TabEvent::WriteProofs`.
    pub(crate) proofs: Vec<u8>,
    /// Oldest first. A crash loses them.
    writes: VecDeque<Write>,
    last_sample: TabStatistics,
    /// Every read fails with an I/O error.
    pub(crate) are_reads_failing: bool,
    /// The same for these packs, also after they have been written again.
    pub(crate) unreadable_serials: Vec<PackSerial>,
    pub(crate) is_read_only: bool,
    /// The result of a read of a damaged block.
    pub(crate) damage_error: ReadError,
    /// The time of that sample, the bytes that the process had sent, and those for viewers.
    last_egress_sample: (Timestamp, u64, u64),
}

impl TabApplication {
    pub(crate) fn new(
        specification: TabSpecification,
        router_urls: Arc<[String]>,
        archive_token: [u8; 32],
        pool: Arc<ContentPool>,
    ) -> Self {
        Self {
            specification,
            router_urls,
            archive_index: 0,
            stored_entry_count: 0,
            has_large_units: false,
            download_bytes_per_s: None,
            scrub_sample_interval: None,
            daily_refill_bytes: None,
            archive_token,
            pool,
            cluster: None,
            packs: FxHashMap::default(),
            proofs: Vec::new(),
            writes: VecDeque::new(),
            last_sample: TabStatistics::default(),
            are_reads_failing: false,
            unreadable_serials: Vec::new(),
            is_read_only: false,
            damage_error: ReadError::Corrupt,
            last_egress_sample: Default::default(),
        }
    }

    /// Stores a proof of each initial pack, as if routers had placed it.
    pub(crate) fn prove_initial_packs(&mut self, key: PlacementKey) {
        let id = derive_identity(&self.specification.seed).0.get_public_key().to_peer_id();
        let serials = self.specification.packs.iter().map(|(pack, _)| pack.serial);
        self.proofs =
            encode_proofs(&serials.map(|serial| (serial, key.create_proof(id, serial))).collect());
    }

    /// Returns the intact packs.
    pub(crate) fn list_packs(&self) -> Vec<PackRef> {
        self.select_packs(|stored| stored.damaged_blocks.is_empty())
    }

    pub(crate) fn list_damaged_packs(&self) -> Vec<PackRef> {
        self.select_packs(|stored| !stored.damaged_blocks.is_empty())
    }

    fn select_packs(&self, is_selected: impl Fn(&&StoredPack) -> bool) -> Vec<PackRef> {
        let selected = self.packs.values().filter(is_selected);
        let mut packs: Vec<_> = selected.map(|stored| stored.pack).collect();
        packs.sort_unstable();
        packs
    }

    pub(crate) fn list_intact_blocks(&self, serial: PackSerial) -> Vec<u32> {
        let Some(stored) = self.packs.get(&serial) else { return Vec::new() };
        let blocks = stored.pack.get_all_blocks().iter();
        blocks.filter(|block| !stored.damaged_blocks.contains(block)).collect()
    }

    pub(crate) fn damage_blocks(&mut self, serial: PackSerial, blocks: &[u32]) {
        self.packs.get_mut(&serial).expect("the store has the pack").damaged_blocks.extend(blocks);
    }

    fn is_damaged(&self, serial: PackSerial, BlockRange { start, end }: BlockRange) -> bool {
        let stored = self.packs.get(&serial).into_iter();
        stored.flat_map(|stored| &stored.damaged_blocks).any(|block| (start..end).contains(block))
    }

    /// A tab that starts to discard packs also discards those that it holds.
    pub(crate) fn set_behavior(
        &mut self,
        environment: &mut Environment<'_, '_>,
        behavior: Behavior,
    ) {
        self.specification.behavior = behavior;
        if behavior == Behavior::Discard {
            self.list_packs()
                .into_iter()
                .for_each(|pack| self.delete_pack(environment, pack.serial));
        }
    }

    fn record(&self, context: &mut Context<'_>, describe: impl FnOnce(usize) -> EventKind) {
        if let Some(tab) = self.specification.index {
            context.record(describe(tab));
        }
    }

    fn record_for_archive(
        &self,
        context: &mut Context<'_>,
        describe: impl FnOnce(usize) -> EventKind,
    ) {
        if self.specification.index.is_none() {
            context.record(describe(self.archive_index));
        }
    }

    fn poll_log(&self, environment: &mut Environment<'_, '_>) {
        if self.specification.index.is_some() {
            return;
        }
        // The consensus actor's ID follows those of the routers.
        let consensus = ActorId(self.router_urls.len() as u32);
        let key = derive_identity(&self.specification.seed).0.get_public_key();
        let poll = ArchivePoll {
            host: environment.context.actor,
            key,
            rtt: Duration::from_secs_f64(self.specification.access_link.rtt_s),
            stored_count: self.stored_entry_count,
        };
        let time = environment.context.now + poll.rtt + FLUSH_DURATION;
        environment.transmit(consensus, time, ConsensusSignal::Poll(poll).into());
    }

    fn read_slice(&self, pack: &PackRef, blocks: BlockRange) -> Option<Slice> {
        let stored = self.packs.get(&pack.serial).filter(|stored| stored.pack == *pack)?;
        let Some(content) = &stored.content else { return Some(model_slice(pack, blocks)) };
        let range = blocks.to_byte_range(pack.length);
        let bytes = content.bytes.slice(range.start as usize..range.end as usize);
        Some(content.tree.create_slice(blocks, Payload::Bytes(bytes)))
    }

    fn store_pack(
        &mut self,
        environment: &mut Environment<'_, '_>,
        stored: StoredPack,
        chunk_count: u32,
    ) {
        let PackRef { serial: pack, length, .. } = stored.pack;
        self.packs.insert(pack, stored);
        environment.context.record(match self.specification.index {
            Some(tab) => EventKind::PackStored { tab, pack, length, chunk_count },
            None => EventKind::PackArchived { archive: self.archive_index, pack },
        });
        if self.specification.behavior == Behavior::Discard {
            self.delete_pack(environment, pack);
        }
    }

    fn delete_pack(&mut self, environment: &mut Environment<'_, '_>, pack: PackSerial) {
        if self.packs.remove(&pack).is_some() {
            self.record(environment.context, |tab| EventKind::PackDeleted { tab, pack });
            self.record_for_archive(environment.context, |archive| {
                EventKind::ArchivedPackDeleted { archive, pack }
            });
        }
    }
}

impl Application for TabApplication {
    type Node = Tab;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Tab {
        let (identity, seed) = derive_identity(&self.specification.seed);
        let id = identity.get_public_key().to_peer_id();
        for PackRef { serial: pack, .. } in self.list_damaged_packs() {
            self.record(environment.context, |tab| EventKind::DamageDetected { tab, pack });
        }
        self.record(environment.context, |tab| EventKind::TabStarted { tab, id });
        self.record_for_archive(environment.context, |archive| EventKind::ArchiveStarted {
            archive,
        });
        for (pack, chunk_count) in std::mem::take(&mut self.specification.packs) {
            self.store_pack(environment, StoredPack::new(pack, None), chunk_count);
        }
        self.writes.clear();
        self.poll_log(environment);
        self.last_sample = TabStatistics::default();
        self.last_egress_sample = (environment.context.now, 0, 0);
        let archive = ArchiveConfig {
            token: self.archive_token,
            daily_refill_bytes: self.daily_refill_bytes,
        };
        let seed = seed ^ environment.context.now.0;
        let mut config = TabConfig {
            is_browser: environment.get_access_link().is_browser,
            cluster: self.cluster,
            inventory: self.list_packs(),
            damaged_packs: self.list_damaged_packs(),
            proofs: self.proofs.clone(),
            scrub_sample_interval: self.scrub_sample_interval,
            archive: self.specification.index.is_none().then_some(archive),
            ..TabConfig::new(
                self.router_urls.to_vec(),
                identity,
                seed,
                self.specification.quota_bytes,
            )
        };
        config.limits.download_bytes_per_s = self.download_bytes_per_s;
        if self.damage_error == ReadError::Unavailable {
            config.unavailable_packs = std::mem::take(&mut config.damaged_packs);
        }
        if self.has_large_units {
            config.paced_unit_duration *= LARGE_UNIT_FACTOR;
        }
        Tab::new(config, environment.context.now)
    }

    fn handle_event(
        &mut self,
        tab: &mut Tab,
        environment: &mut Environment<'_, '_>,
        event: TabEvent,
    ) {
        let now = environment.context.now;
        match event {
            TabEvent::BindCluster { cluster } => self.cluster = Some(cluster),
            TabEvent::ReadSlice { token, pack, blocks } if self.is_damaged(pack.serial, blocks) => {
                self.record(environment.context, |tab| EventKind::DamageDetected {
                    tab,
                    pack: pack.serial,
                });
                tab.complete_read(now, token, Err(self.damage_error));
            }
            TabEvent::ReadSlice { token, pack, .. }
                if self.are_reads_failing || self.unreadable_serials.contains(&pack.serial) =>
            {
                tab.complete_read(now, token, Err(ReadError::Unavailable));
            }
            TabEvent::ReadSlice { token, pack, blocks } => {
                let Some(slice) = self.read_slice(&pack, blocks) else {
                    return tab.refuse_read(now, token);
                };
                if let Some(slice) = apply_behavior(self.specification.behavior, slice) {
                    tab.complete_read(now, token, Ok(slice));
                }
            }
            TabEvent::WritePack { pack, .. } | TabEvent::WritePartialPack { pack, .. }
                if self.is_read_only =>
            {
                let error = WriteError::Io("the store is read-only".into());
                tab.complete_write(now, pack.serial, Err(error));
            }
            TabEvent::DeletePack { pack } if self.is_read_only => tab.fail_deletion(now, pack),
            TabEvent::WritePack { pack, payload, is_reconstructed } => {
                let start = self.writes.back().map_or(now, |write| write.flushed_at.max(now));
                let flushed_at = start
                    + FLUSH_DURATION
                    + Duration::from_secs_f64(f64::from(pack.length) / WRITE_BYTES_PER_S);
                self.writes.push_back(Write { flushed_at, pack, payload, is_reconstructed });
                environment.context.schedule(flushed_at, Signal::ApplicationTimer);
            }
            TabEvent::WritePartialPack { pack, slices } => {
                if self.specification.behavior != Behavior::Discard {
                    self.packs.insert(pack.serial, StoredPack::from_slices(pack, &slices));
                    self.record(environment.context, |tab| EventKind::PackDamaged {
                        tab,
                        pack: pack.serial,
                    });
                }
                tab.complete_write(now, pack.serial, Ok(()));
            }
            TabEvent::DeletePack { pack } => self.delete_pack(environment, pack.serial),
            TabEvent::WriteProofs { file } if !self.is_read_only => self.proofs = file,
            TabEvent::WriteProofs { .. } | TabEvent::Refused { .. } => {}
        }
    }

    fn handle_timer(&mut self, tab: &mut Tab, environment: &mut Environment<'_, '_>) {
        let now = environment.context.now;
        while let Some(Write { pack, payload, is_reconstructed, .. }) =
            self.writes.pop_front_if(|write| write.flushed_at <= now)
        {
            let result = self.pool.verify(&pack, &payload).map(|content| {
                self.store_pack(
                    environment,
                    StoredPack::new(pack, content),
                    count_chunks(&payload),
                );
                if is_reconstructed {
                    environment.context.record(EventKind::PackReconstructed { pack: pack.serial });
                }
            });
            tab.complete_write(now, pack.serial, result);
        }
    }

    fn handle_control(
        &mut self,
        tab: &mut Tab,
        environment: &mut Environment<'_, '_>,
        control: Control,
    ) {
        if matches!(control, Control::Sample | Control::Stop { .. } | Control::Wipe) {
            let statistics = tab.get_statistics();
            let traffic = TabTraffic::between(&self.last_sample, &statistics);
            self.record(environment.context, |tab| EventKind::TabTraffic { tab, traffic });
            self.last_sample = statistics;
            let sample = (
                environment.context.now,
                environment.get_sent_bytes(),
                tab.get_direct_viewer_bytes(),
            );
            let earlier = std::mem::replace(&mut self.last_egress_sample, sample);
            self.record_for_archive(environment.context, |_| EventKind::ArchiveTraffic {
                interval_s: (sample.0 - earlier.0).as_secs_f64(),
                sent_bytes: sample.1 - earlier.1,
                direct_viewer_bytes: sample.2 - earlier.2,
            });
        }
        match control {
            Control::Stop { .. } | Control::Wipe => {
                self.record_for_archive(environment.context, |archive| EventKind::ArchiveStopped {
                    archive,
                });
                self.record(environment.context, |tab| EventKind::TabStopped { tab })
            }
            Control::Pause => self.record(environment.context, |tab| EventKind::TabPaused { tab }),
            Control::Resume => {
                self.record(environment.context, |tab| EventKind::TabResumed { tab })
            }
            _ => {}
        }
    }

    fn handle_consensus(
        &mut self,
        _: &mut Tab,
        environment: &mut Environment<'_, '_>,
        signal: ConsensusSignal,
    ) {
        if let ConsensusSignal::Append { first_index, entries } = signal
            && first_index == self.stored_entry_count
        {
            self.stored_entry_count += entries.len();
        }
        self.poll_log(environment);
    }

    fn erase_disk(&mut self, context: &mut Context<'_>) {
        self.record_for_archive(context, |archive| EventKind::ArchiveErased { archive });
        self.stored_entry_count = 0;
        (self.cluster, self.packs, self.proofs) = Default::default();
    }

    fn set_reads_failing(&mut self, context: &mut Context<'_>, is_failing: bool) {
        self.are_reads_failing = is_failing;
        let machine =
            self.specification.index.map_or(Machine::Archive(self.archive_index), Machine::Tab);
        context.record(EventKind::ReadFailureChanged { machine, is_failing });
    }

    fn damage_disk(&mut self, context: &mut Context<'_>) {
        let (_, seed) = derive_identity(&self.specification.seed);
        let mut rng = SmallRng::seed_from_u64(seed ^ context.now.0);
        for pack in self.select_packs(|_| true) {
            self.damage_blocks(pack.serial, &[rng.random_range(0..pack.get_all_blocks().end)]);
            self.record(context, |tab| EventKind::PackDamaged { tab, pack: pack.serial });
        }
    }
}
