//! The progress of a plan's packs: built, reserved, offered to the routers, acknowledged.
//!
//! Parity is accumulated while the data packs are built, so the source is read once. Windows bound
//! the spool and the number of tabs that share the uplink.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use blindcast_format::{BlockRange, ChunkId, PackRef, PackSerial};
use blindcast_protocol::{Timestamp, owner::NewPack};

use super::{UploadError, plan::Plan};
use crate::owner::{
    Spool, SpooledPack,
    job::{PackContent, SharedEncoders, Task},
};

/// Packs between the start of their construction and their acknowledgement. It bounds the spool,
/// and covers the time in which slow tabs make the second and third replica.
const MAX_SPOOLED_COUNT: usize = 64;

/// Packs that are built before the uplink is free for them.
const MAX_READY_COUNT: usize = 8;

/// The number of packs that tabs fetch from the uploader at once. More fetches hide handshakes and
/// per-connection limits; each queues a few megabytes.
const MIN_WINDOW: usize = 2;
const INITIAL_WINDOW: usize = 4;
const MAX_WINDOW: usize = 16;

/// The window grows after a fetch that reached this rate, and shrinks after a slower one. It is
/// below the rate of one lossy data channel, and far above that at which a tab gives up.
const MIN_FETCH_BYTES_PER_S: f64 = 250e3;

/// The part of a fetch's duration that is not attributed to its rate.
const FETCH_SETUP_DURATION: Duration = Duration::from_secs(2);

/// Reads beyond this many times a pack's length are not progress: its copies keep failing.
const MAX_USEFUL_COPY_COUNT: u64 = 4;

/// A pack of the plan. Rows past the group's data packs are its parity.
#[derive(Clone, Copy)]
struct Slot {
    group: usize,
    row: usize,
    is_parity: bool,
    /// The data row after which the pack can be built.
    last_input_row: Option<usize>,
}

struct OfferedPack {
    pack: PackRef,
    content: Arc<SpooledPack>,
    served_bytes: u64,
}

pub(super) struct Pipeline {
    pub(super) plan: Plan,
    slots: Vec<Slot>,
    /// The slots in the order in which they are built.
    build_order: Vec<usize>,
    /// By slot, once reserved.
    packs: Vec<Option<PackRef>>,
    started_count: usize,
    building_count: usize,
    acknowledged_count: usize,
    /// Of the group that is being built.
    encoders: Arc<SharedEncoders>,
    built: Vec<(usize, SpooledPack)>,
    reserving: Vec<(usize, SpooledPack)>,
    reserved: VecDeque<(PackRef, SpooledPack)>,
    offered: BTreeMap<PackSerial, OfferedPack>,
    acknowledged_bytes: u64,
    pub(super) total_bytes: u64,
    window: usize,
    /// When each offered pack that has no replica yet was offered.
    sending: BTreeMap<PackSerial, Timestamp>,
}

impl Pipeline {
    pub(super) fn new(plan: Plan) -> Self {
        let slots: Vec<_> = (plan.list_groups().enumerate())
            .flat_map(|(group, packs)| {
                let create_slot = move |row: usize| {
                    let parity_index = row.checked_sub(packs.data.len());
                    let last_input_row = parity_index
                        .map_or(Some(row), |index| packs.get_code().find_last_column(index));
                    Slot { group, row, is_parity: parity_index.is_some(), last_input_row }
                };
                (0..packs.get_pack_count()).map(create_slot)
            })
            .collect();
        // A local parity pack follows its last input, which frees its encoder early.
        let mut build_order: Vec<_> = (0..slots.len()).collect();
        build_order.sort_by_key(|slot| (slots[*slot].group, slots[*slot].last_input_row));
        Self {
            build_order,
            total_bytes: plan.list_groups().map(|group| group.get_total_length()).sum(),
            plan,
            packs: vec![None; slots.len()],
            slots,
            started_count: 0,
            building_count: 0,
            acknowledged_count: 0,
            encoders: Arc::default(),
            built: Vec::new(),
            reserving: Vec::new(),
            reserved: VecDeque::new(),
            offered: BTreeMap::new(),
            acknowledged_bytes: 0,
            window: INITIAL_WINDOW,
            sending: BTreeMap::new(),
        }
    }

    /// Returns the next pack to build, if the windows permit it.
    pub(super) fn poll_task(&mut self, spool: &Arc<dyn Spool>) -> Option<Task> {
        let slot = *self.build_order.get(self.started_count)?;
        let Slot { group, row, is_parity, .. } = self.slots[slot];
        let group = self.plan.list_groups().nth(group)?;
        let spooled_count = self.started_count - self.acknowledged_count;
        // Parity needs all of its inputs, and two stripes' encoders would double the memory.
        let is_barrier = is_parity || (row == 0 && group.parity_count > 0);
        if spooled_count >= MAX_SPOOLED_COUNT
            || spooled_count - self.offered.len() >= MAX_READY_COUNT
            || (is_barrier && self.building_count > 0)
        {
            return None;
        }
        if row == 0 {
            self.encoders =
                Arc::new(SharedEncoders::new(group.get_code(), group.get_parity_length()));
        }
        let content = if is_parity {
            PackContent::Parity { index: row - group.data.len() }
        } else {
            let leaf_indices = group.data[row].leaf_indices.clone();
            PackContent::Data { source: self.plan.source.clone(), leaf_indices, row }
        };
        self.started_count += 1;
        self.building_count += 1;
        Some(Task::BuildPack {
            slot,
            content,
            encoders: self.encoders.clone(),
            spool: spool.clone(),
        })
    }

    pub(super) fn add_built_pack(
        &mut self,
        slot: usize,
        pack: SpooledPack,
        chunk_ids: Vec<ChunkId>,
    ) -> Result<(), UploadError> {
        let Slot { group, row, .. } = self.slots[slot];
        let data = self.plan.list_groups().nth(group).and_then(|group| group.data.get(row));
        let leaf_indices = data.map(|data| data.leaf_indices.clone()).unwrap_or_default();
        for (leaf_index, chunk_id) in leaf_indices.into_iter().zip(chunk_ids) {
            if *self.plan.chunk_ids[leaf_index].get_or_insert(chunk_id) != chunk_id {
                return Err(UploadError::SourceChanged);
            }
        }
        self.building_count -= 1;
        self.built.push((slot, pack));
        Ok(())
    }

    /// Returns the packs to reserve, unless a reservation is in progress.
    pub(super) fn poll_reservation(&mut self) -> Option<Vec<NewPack>> {
        if !self.reserving.is_empty() || self.built.is_empty() {
            return None;
        }
        self.reserving = std::mem::take(&mut self.built);
        let describe = |(slot, pack): &(usize, SpooledPack)| NewPack {
            id: pack.id,
            length: pack.length,
            is_parity: self.slots[*slot].is_parity,
        };
        Some(self.reserving.iter().map(describe).collect())
    }

    pub(super) fn has_reserved_pack(&self) -> bool {
        self.packs.iter().any(Option::is_some)
    }

    pub(super) fn add_reserved_packs(&mut self, packs: Vec<PackRef>) -> Result<(), UploadError> {
        let expected = self.reserving.iter().map(|(_, pack)| (pack.id, pack.length));
        if !expected.eq(packs.iter().map(|pack| (pack.id, pack.length))) {
            return Err(UploadError::InvalidResponse);
        }
        for (pack, (slot, content)) in packs.into_iter().zip(self.reserving.drain(..)) {
            self.packs[slot] = Some(pack);
            self.reserved.push_back((pack, content));
        }
        Ok(())
    }

    /// Returns the next pack to offer, if the uplink has room for it.
    pub(super) fn poll_offer(&mut self, now: Timestamp) -> Option<PackRef> {
        let (pack, content) = self.reserved.pop_front_if(|_| self.sending.len() < self.window)?;
        self.sending.insert(pack.serial, now);
        self.offered
            .insert(pack.serial, OfferedPack { pack, content: content.into(), served_bytes: 0 });
        Some(pack)
    }

    /// Returns the content of an offered pack, and whether the read counts as progress.
    pub(super) fn record_read(
        &mut self,
        pack: PackRef,
        blocks: BlockRange,
    ) -> Option<(Arc<SpooledPack>, bool)> {
        let offered = (self.offered.get_mut(&pack.serial))
            .filter(|offered| offered.pack == pack && pack.get_all_blocks().contains(blocks))?;
        let length = blocks.to_byte_range(pack.length).len() as u64;
        offered.served_bytes += length;

        let is_progress = offered.served_bytes <= MAX_USEFUL_COPY_COUNT * u64::from(pack.length);
        Some((offered.content.clone(), is_progress))
    }

    /// Records that a tab holds the pack, which frees its share of the uplink.
    pub(super) fn record_placement(&mut self, now: Timestamp, serial: PackSerial) {
        let (Some(start), Some(offered)) =
            (self.sending.remove(&serial), self.offered.get(&serial))
        else {
            return;
        };
        // A pack that came from elsewhere says nothing about the uplink.
        if offered.served_bytes > 0 {
            let transfer_duration =
                Duration::from_secs_f64(offered.served_bytes as f64 / MIN_FETCH_BYTES_PER_S);
            let is_fast = now - start <= FETCH_SETUP_DURATION + transfer_duration;
            self.window = if is_fast { self.window + 1 } else { self.window - 1 }
                .clamp(MIN_WINDOW, MAX_WINDOW);
        }
    }

    pub(super) fn acknowledge_pack(&mut self, serial: PackSerial) {
        if let Some(offered) = self.offered.remove(&serial) {
            self.acknowledged_count += 1;
            self.acknowledged_bytes += u64::from(offered.pack.length);
        }
    }

    pub(super) fn get_sent_bytes(&self) -> u64 {
        let offered = self.offered.values();
        let served = offered.map(|offered| offered.served_bytes.min(offered.pack.length.into()));
        self.acknowledged_bytes + served.sum::<u64>()
    }

    /// Returns the packs by slot once all of them are acknowledged.
    pub(super) fn get_result(&self) -> Option<Vec<PackRef>> {
        let is_complete = self.acknowledged_count == self.slots.len();
        is_complete.then(|| self.packs.iter().flatten().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{
        Epoch, Fingerprint, ParityCode, Payload, Reconstruction, SegmentIndex, StripeGeometry,
        TitleId, TrackIndex,
    };
    use blindcast_keys::RootSecret;
    use blindcast_protocol::owner::UploadContext;

    use super::*;
    use crate::owner::{
        Job, MemorySpool, Source, SourceSegment, SourceTrack,
        job::TaskOutput,
        source::{EncryptedSource, KeyVersion},
        upload::{history::History, losses::Losses},
    };

    /// Plans one pack per segment, in two stripes that have local groups.
    fn create_plan(owner: &RootSecret) -> Plan {
        let create_segment =
            |index| SourceSegment { start_ms: index, duration_ms: 1, length: 100 + index };
        let track = SourceTrack {
            name: "raw".into(),
            initialization: Vec::new(),
            range_lengths: vec![400],
            segments: (0..400).map(create_segment).collect(),
        };
        let reader = Arc::new(|_: TrackIndex, _: SegmentIndex, _: &mut [u8]| Ok(()));
        let source = Source { metadata: Vec::new(), cut: Vec::new(), tracks: vec![track], reader };
        let source = EncryptedSource::new(
            &source,
            &BTreeMap::new(),
            owner,
            TitleId([1; 16]),
            None,
            KeyVersion { epoch: Epoch(0), salt: None },
            Fingerprint::default(),
        );
        let geometry =
            StripeGeometry { max_data_count: 200, min_parity_count: 7, ..StripeGeometry::DISABLED };
        let context = UploadContext {
            title_version: 0,
            deleted_headers: Vec::new(),
            repair_sources: Vec::new(),
            revisions: Vec::new(),
            parent: None,
            next_epoch: Epoch(0),
            archives: Vec::new(),
            archive_refusal: None,
            offline_archive: None,
            target_pack_length: 1,
            reserved_lengths: Default::default(),
            geometry,
            free_quota_bytes: 0,
            free_manifest_length: 0,
        };
        let mut plan =
            Plan::new(source.into(), vec![None; 400], &History(context), &Losses::default());
        plan.add_new_groups(&plan.list_new_leaves(), 1, geometry);
        plan
    }

    #[test]
    fn parity_is_right_when_jobs_finish_out_of_order() {
        let owner = RootSecret::from_bytes([1; 32]);
        let mut pipeline = Pipeline::new(create_plan(&owner));
        let (spool, now): (Arc<dyn Spool>, _) = (Arc::new(MemorySpool), Timestamp(0));
        let (mut payloads, mut serials) = (BTreeMap::new(), (0..).map(PackSerial));
        while pipeline.get_result().is_none() {
            let tasks: Vec<_> = std::iter::from_fn(|| pipeline.poll_task(&spool)).collect();
            for task in tasks.into_iter().rev() {
                let Ok(TaskOutput::Pack { slot, pack, chunk_ids }) =
                    (Job { attempt: 0, task }).run().output
                else {
                    panic!("no pack")
                };
                pipeline.add_built_pack(slot, pack, chunk_ids).unwrap();
            }
            let packs = pipeline.poll_reservation().unwrap().into_iter().zip(&mut serials);
            let packs =
                packs.map(|(NewPack { id, length, .. }, serial)| PackRef { serial, id, length });
            pipeline.add_reserved_packs(packs.collect()).unwrap();
            while let Some(pack) = pipeline.poll_offer(now) {
                let (content, _) = pipeline.record_read(pack, pack.get_all_blocks()).unwrap();
                payloads.insert(pack, content.read_slice(pack.get_all_blocks()).unwrap().payload);
                pipeline.record_placement(now, pack.serial);
                pipeline.acknowledge_pack(pack.serial);
            }
        }
        let packs = pipeline.get_result().unwrap();
        let revision = pipeline.plan.create_revision(&owner.derive_signing_key(), &packs).unwrap();
        assert_eq!((revision.validate(), revision.stripes.len()), (Ok(()), 2));
        assert!(ParityCode { data_count: 200, parity_count: 7 }.get_group_count() > 1);
        for stripe in &revision.stripes {
            for parity in &stripe.parity {
                let mut reconstruction =
                    Reconstruction::new(stripe, &[parity.serial], stripe.get_shard_blocks())
                        .unwrap();
                for (row, pack) in stripe.data.iter().enumerate() {
                    reconstruction.add_row(row, &payloads[pack]).unwrap();
                }
                let shard: Payload = reconstruction.finish().unwrap()[0].get_content().clone();
                assert_eq!(
                    blindcast_format::assemble_pack(parity, &[shard]).as_ref(),
                    Ok(&payloads[parity])
                );
            }
        }
    }
}
