//! The packs that one attempt builds, and the revision that results from them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use blindcast_format::{
    ChunkId, ChunkLocation, MAX_TARGET_PACK_LENGTH, Manifest, PackRef, PackSerial, ParityCode,
    Revision, Segment, SigningKey, Stripe, StripeGeometry, get_pack_header_length,
    get_parity_pack_length, limit_pack_length, plan_packs,
};
use blindcast_protocol::owner::UploadContext;

use super::{UploadError, history::History, losses::Losses};
use crate::owner::source::EncryptedSource;

/// The base 2 logarithm of the shortest target length that routers recommend.
const MIN_TARGET_EXPONENT: u32 = 18;

pub(super) struct DataPack {
    pub(super) leaf_indices: Vec<usize>,
    pub(super) length: u32,
}

/// Data packs with the parity over them, which may be none.
pub(super) struct PackGroup {
    pub(super) data: Vec<DataPack>,
    pub(super) parity_count: usize,
}

impl PackGroup {
    pub(super) fn get_parity_length(&self) -> u32 {
        get_parity_pack_length(self.data.iter().map(|pack| pack.length))
    }

    pub(super) fn get_code(&self) -> ParityCode {
        ParityCode { data_count: self.data.len(), parity_count: self.parity_count }
    }

    pub(super) fn get_pack_count(&self) -> usize {
        self.data.len() + self.parity_count
    }

    pub(super) fn get_total_length(&self) -> u64 {
        let data_length: u64 = self.data.iter().map(|pack| u64::from(pack.length)).sum();
        data_length + self.parity_count as u64 * u64::from(self.get_parity_length())
    }
}

pub(super) struct Plan {
    pub(super) source: Arc<EncryptedSource>,
    /// By leaf index. Known in advance only if the epoch has saved revisions.
    pub(super) chunk_ids: Vec<Option<ChunkId>>,
    /// Rebuild saved packs that have no replica.
    pub(super) healing_groups: Vec<PackGroup>,
    /// The lost packs that `healing_groups` restore.
    pub(super) healed_packs: BTreeSet<PackSerial>,
    pub(super) new_groups: Vec<PackGroup>,
    /// By leaf index: the saved pack and offset of a deduplicated chunk.
    saved_locations: Vec<Option<Location>>,
    /// The saved packs of which the source has a chunk.
    pub(super) shared_packs: BTreeSet<PackSerial>,
    /// The saved revisions whose chunks leave abandoned packs.
    relocations: Vec<(Arc<Revision>, Vec<MovedChunk>)>,
}

/// A pack and an offset in it.
type Location = (PackRef, u32);

struct MovedChunk {
    saved_leaf_index: usize,
    source_leaf_index: usize,
}

impl Plan {
    /// Plans the healing of those lost packs that `source` can reproduce.
    pub(super) fn new(
        source: Arc<EncryptedSource>,
        chunk_ids: Vec<Option<ChunkId>>,
        history: &History,
        losses: &Losses,
    ) -> Self {
        let leaf_indices = index_chunks(&chunk_ids);
        let mut plan = Self {
            saved_locations: vec![None; chunk_ids.len()],
            source,
            chunk_ids,
            healing_groups: Vec::new(),
            healed_packs: BTreeSet::new(),
            new_groups: Vec::new(),
            shared_packs: BTreeSet::new(),
            relocations: Vec::new(),
        };
        for revision in history.list_revisions(plan.source.description.epoch) {
            let segments = revision.manifest.get_segments().iter().enumerate();
            let shared_chunks: Vec<_> = segments
                .filter_map(|(index, segment)| {
                    Some((*leaf_indices.get(&segment.chunk_id)?, revision.get_location(index)?))
                })
                .collect();
            plan.add_healing_groups(revision, &shared_chunks, losses);
            for (leaf_index, (pack, offset)) in shared_chunks {
                plan.shared_packs.insert(pack.serial);
                let is_preferred =
                    plan.saved_locations[leaf_index].is_none() || !losses.is_lost(pack.serial);
                if is_preferred && plan.can_reuse(pack.serial, losses) {
                    plan.saved_locations[leaf_index] = Some((pack, offset));
                }
            }
        }
        plan
    }

    /// Returns whether the resulting revision may refer to the saved pack `serial`.
    fn can_reuse(&self, serial: PackSerial, losses: &Losses) -> bool {
        !losses.is_abandoned(serial) || self.healed_packs.contains(&serial)
    }

    /// `shared_chunks` are the leaves of the source that `revision` has, with their locations.
    fn add_healing_groups(
        &mut self,
        revision: &Revision,
        shared_chunks: &[(usize, Location)],
        losses: &Losses,
    ) {
        let mut contents: BTreeMap<PackRef, BTreeMap<u32, usize>> = BTreeMap::new();
        for &(leaf_index, (pack, offset)) in shared_chunks {
            if !self.source.chunks[leaf_index].is_inherited() {
                contents.entry(pack).or_default().insert(offset, leaf_index);
            }
        }
        let reproduce_pack = |pack: &PackRef| {
            let leaf_indices = contents.get(pack)?.values().copied().collect();
            Some(create_data_pack(&self.source, leaf_indices))
                .filter(|data| data.length == pack.length)
        };
        // Lost parity is recomputed with its whole stripe. Only the lost packs are transferred.
        let stripes = revision.stripes.iter().map(|stripe| (&stripe.data[..], &stripe.parity[..]));
        let single_packs = revision.packs.chunks(1).map(|data| (data, &[][..]));
        for (data, parity) in stripes.chain(single_packs) {
            let is_lost = |pack: &&PackRef| {
                losses.is_lost(pack.serial) && !self.healed_packs.contains(&pack.serial)
            };
            let targets = if parity.is_empty() { data } else { parity };
            if targets.iter().any(|pack| is_lost(&pack))
                && let Some(packs) = data.iter().map(reproduce_pack).collect()
            {
                let serials: Vec<_> =
                    data.iter().chain(parity).filter(is_lost).map(|pack| pack.serial).collect();
                self.healed_packs.extend(serials);
                self.healing_groups.push(PackGroup { data: packs, parity_count: parity.len() });
            }
        }
    }

    /// Plans to move the source's chunks out of the abandoned packs of `revisions`, and returns the
    /// leaves that no other saved pack has.
    pub(super) fn add_relocations<'a>(
        &mut self,
        revisions: impl Iterator<Item = &'a Arc<Revision>>,
        losses: &Losses,
    ) -> Vec<usize> {
        let (leaf_indices, mut new_leaves) = (index_chunks(&self.chunk_ids), BTreeSet::new());
        for revision in revisions {
            let find_move = |(saved_leaf_index, segment): (usize, &Segment)| {
                let (pack, _) = revision.get_location(saved_leaf_index)?;
                let source_leaf_index = *leaf_indices.get(&segment.chunk_id)?;
                (!self.can_reuse(pack.serial, losses))
                    .then_some(MovedChunk { saved_leaf_index, source_leaf_index })
            };
            let segments = revision.manifest.get_segments().iter().enumerate();
            let moved: Vec<_> = segments.filter_map(find_move).collect();
            if !moved.is_empty() {
                new_leaves.extend(moved.iter().map(|chunk| chunk.source_leaf_index));
                self.relocations.push((revision.clone(), moved));
            }
        }
        new_leaves.into_iter().filter(|index| self.saved_locations[*index].is_none()).collect()
    }

    fn plan_data_packs(&self, leaf_indices: &[usize], target_pack_length: u32) -> Vec<DataPack> {
        let shapes: Vec<_> =
            leaf_indices.iter().map(|index| self.source.chunks[*index].shape).collect();
        let total_bytes = shapes.iter().map(|shape| u64::from(shape.length)).sum();
        let pack_length = limit_pack_length(target_pack_length, total_bytes);
        let packs = plan_packs(&shapes, pack_length).into_iter().map(|pack| DataPack {
            leaf_indices: pack.chunks.iter().map(|chunk| leaf_indices[chunk.index]).collect(),
            length: pack.length,
        });
        packs.collect()
    }

    /// Returns the router's target length, unless an unfinished upload has used another. Routers
    /// recommend powers of two, and an upload reserves its packs roughly in order.
    pub(super) fn choose_pack_length(
        &self,
        leaf_indices: &[usize],
        context: &UploadContext,
    ) -> u32 {
        let measure_match = |target_length: u32| {
            let packs = self.plan_data_packs(leaf_indices, target_length);
            let is_reserved = |pack: &DataPack| context.reserved_lengths.contains(&pack.length);
            let first_index = packs.iter().position(is_reserved)?;
            let reserved = packs.iter().filter(|pack| is_reserved(pack));
            let leaf_count: usize = reserved.map(|pack| pack.leaf_indices.len()).sum();
            let is_recommended = target_length == context.target_pack_length;
            Some((leaf_count, Reverse(first_index), is_recommended, target_length))
        };
        let lengths =
            (MIN_TARGET_EXPONENT..=MAX_TARGET_PACK_LENGTH.ilog2()).map(|exponent| 1 << exponent);
        let matches =
            lengths.filter(|_| !context.reserved_lengths.is_empty()).filter_map(measure_match);
        matches.max().map_or(context.target_pack_length, |(.., length)| length)
    }

    /// Plans packs and parity for the chunks at `leaf_indices`.
    pub(super) fn add_new_groups(
        &mut self,
        leaf_indices: &[usize],
        target_pack_length: u32,
        geometry: StripeGeometry,
    ) {
        let mut packs = self.plan_data_packs(leaf_indices, target_pack_length).into_iter();
        for stripe in geometry.plan_stripes(packs.len()) {
            let data = packs.by_ref().take(stripe.data.len()).collect();
            self.new_groups.push(PackGroup { data, parity_count: stripe.parity_count });
        }
        self.new_groups.extend(packs.map(|pack| PackGroup { data: vec![pack], parity_count: 0 }));
    }

    /// Returns the leaves that the title does not have.
    pub(super) fn list_new_leaves(&self) -> Vec<usize> {
        let indices = 0..self.saved_locations.len();
        indices.filter(|index| self.saved_locations[*index].is_none()).collect()
    }

    /// Returns the bytes of the packs that the title gains.
    pub(super) fn get_new_length(&self) -> u64 {
        self.new_groups.iter().map(PackGroup::get_total_length).sum()
    }

    /// Returns the groups in the order in which they are built.
    pub(super) fn list_groups(&self) -> impl Iterator<Item = &PackGroup> {
        self.healing_groups.iter().chain(&self.new_groups)
    }

    /// Returns the location of each leaf, and the new stripes.
    fn locate_leaves(&self, packs: &[PackRef]) -> (Vec<Option<Location>>, Vec<Stripe>) {
        let healing_count = self.healing_groups.iter().map(PackGroup::get_pack_count).sum();
        let mut remaining_packs = packs.iter().copied().skip(healing_count);
        let (mut locations, mut stripes) = (self.saved_locations.clone(), Vec::new());
        for group in &self.new_groups {
            let data: Vec<_> = remaining_packs.by_ref().take(group.data.len()).collect();
            for (pack, DataPack { leaf_indices, .. }) in data.iter().zip(&group.data) {
                let mut offset = get_pack_header_length(leaf_indices.len());
                for &leaf_index in leaf_indices {
                    locations[leaf_index] = Some((*pack, offset));
                    offset += self.source.get_length(leaf_index);
                }
            }
            if group.parity_count > 0 {
                let parity = remaining_packs.by_ref().take(group.parity_count).collect();
                stripes.push(Stripe { data, parity });
            }
        }
        (locations, stripes)
    }

    /// Returns the segments of the revision. Every chunk must have been hashed or built.
    pub(super) fn list_segments(&self) -> Vec<Segment> {
        (self.source.chunks.iter().zip(&self.chunk_ids))
            .map(|(chunk, chunk_id)| Segment {
                start_ms: chunk.shape.start_ms,
                duration_ms: chunk.duration_ms,
                length: chunk.shape.length,
                chunk_id: chunk_id.expect("every chunk was hashed or built"),
            })
            .collect()
    }

    /// Returns whether `saved` has the keys and the content of the planned revision.
    pub(super) fn is_equal_to(&self, saved: &Revision) -> bool {
        self.source.description.metadata == saved.get_header().get_description().metadata
            && self.has_same_chunks(saved)
    }

    pub(super) fn has_same_chunks(&self, saved: &Revision) -> bool {
        let (planned, description) =
            (&self.source.description, saved.get_header().get_description());
        (planned.epoch, &planned.tracks) == (description.epoch, &description.tracks)
            && self.list_segments() == saved.manifest.get_segments()
    }

    /// `packs` are those of [`Self::list_groups`]: for each group, its data and then its parity.
    pub(super) fn create_revision(
        &self,
        owner: &SigningKey,
        packs: &[PackRef],
    ) -> Result<Revision, UploadError> {
        let ((locations, stripes), mut list) = (self.locate_leaves(packs), PackList::default());
        let locations =
            locations.into_iter().flatten().map(|leaf| list.add_location(leaf)).collect();
        let manifest =
            Manifest::sign(owner, self.source.description.clone(), self.list_segments())?;
        Ok(Revision { manifest, packs: list.packs, locations, stripes })
    }

    /// Returns the relocated revisions, of which the first saves all new packs, and the number of
    /// packs that their chunks leave. `packs` are as in [`Self::create_revision`].
    pub(super) fn create_relocations(&self, packs: &[PackRef]) -> (VecDeque<Arc<Revision>>, usize) {
        let (locations, mut stripes) = self.locate_leaves(packs);
        let mut new_locations: Vec<_> =
            self.list_new_leaves().into_iter().filter_map(|index| locations[index]).collect();
        let (mut revisions, mut left_packs) = (VecDeque::new(), BTreeSet::new());
        for (saved, moved) in &self.relocations {
            let (mut revision, mut list) = (Revision::clone(saved), PackList::default());
            let kept_packs = saved.packs.iter().map(|pack| (*pack, 0));
            for location in kept_packs.chain(new_locations.drain(..)) {
                list.add_location(location);
            }
            for &MovedChunk { saved_leaf_index, source_leaf_index } in moved {
                left_packs.extend(saved.get_location(saved_leaf_index).map(|(pack, _)| pack));
                let location = locations[source_leaf_index].expect("a moved chunk is saved or new");
                revision.locations[saved_leaf_index] = list.add_location(location);
            }
            revision.packs = list.packs;
            revision.stripes.append(&mut stripes);
            revisions.push_back(revision.into());
        }
        (revisions, left_packs.len())
    }
}

/// The data packs of a revision, in the order of their first use.
#[derive(Default)]
struct PackList {
    packs: Vec<PackRef>,
    indices: BTreeMap<PackRef, u32>,
}

impl PackList {
    fn add_location(&mut self, (pack, offset): Location) -> ChunkLocation {
        let pack_index = *self.indices.entry(pack).or_insert_with(|| {
            self.packs.push(pack);
            self.packs.len() as u32 - 1
        });
        ChunkLocation { pack_index, offset }
    }
}

/// Returns the leaf index of each known chunk ID.
fn index_chunks(chunk_ids: &[Option<ChunkId>]) -> BTreeMap<ChunkId, usize> {
    chunk_ids.iter().enumerate().filter_map(|(index, id)| Some(((*id)?, index))).collect()
}

fn create_data_pack(source: &EncryptedSource, leaf_indices: Vec<usize>) -> DataPack {
    let lengths = leaf_indices.iter().map(|index| source.get_length(*index));
    let length = lengths.fold(get_pack_header_length(leaf_indices.len()), u32::saturating_add);
    DataPack { leaf_indices, length }
}
