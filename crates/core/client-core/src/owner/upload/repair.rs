//! The saved revisions that an upload confirms and heals. A repair never adds a revision.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use blindcast_format::{ChunkId, Epoch, MerkleRoot, PackSerial, Revision, TrackIndex};

use super::{
    LostTracks, UploadConfig,
    history::{History, get_epoch},
    losses::Losses,
};
use crate::owner::Source;

#[derive(Default)]
pub(super) struct Repair {
    /// The covered revisions, oldest first, each with its index.
    revisions: Vec<(usize, Arc<Revision>)>,
    title_revision_count: usize,
    /// The revisions that this attempt has not examined yet, with whether the source saved each.
    unplanned: VecDeque<(Arc<Revision>, bool)>,
    /// The upload's result. Without one, a new revision may follow the repair.
    pub(super) result: Option<Arc<Revision>>,
    /// The root of the title's latest revision, if the source itself saved that.
    pub(super) latest_source_root: Option<MerkleRoot>,
    /// The packs of which the source has a chunk. Only for them can a wait change the plan.
    pub(super) shared_packs: BTreeSet<PackSerial>,
    /// By the root of a healed revision. See [`LostTracks::differing_tracks`].
    differing_tracks: BTreeMap<MerkleRoot, Vec<TrackIndex>>,
}

impl Repair {
    /// Covers the revisions at `source_indices`, the others from their video file, and their edits.
    pub(super) fn for_source(
        history: &History,
        source_indices: &[usize],
        config: &UploadConfig,
    ) -> Self {
        let title_revision_count = history.0.revisions.len();
        let mut repair = match source_indices.last() {
            Some(&last_index) => Self::for_result(history, last_index),
            // A repair can need other options, such as the file of an inherited track.
            None if config.film_matcher.is_some() && !config.is_rotating_keys => {
                Self { title_revision_count, ..Self::default() }
            }
            None => return Self::default(),
        };
        repair.result.take_if(|_| config.is_revision && !config.is_rotating_keys);
        (repair.revisions, repair.unplanned) = Default::default();
        let matcher = config.film_matcher.as_ref();
        for (index, saved) in history.0.revisions.iter().enumerate() {
            let is_of_source = source_indices.contains(&index);
            let is_first_file = index == 0 && matcher.is_some() && !config.is_revision;
            let is_related =
                matcher.and_then(|matcher| matcher(saved.get_header())).unwrap_or_else(|| {
                    let mut earlier = repair.iter_revisions();
                    earlier.any(|earlier| has_same_main_track(earlier, saved, matcher.is_some()))
                });
            if is_of_source || is_first_file || is_related {
                repair.revisions.push((index, saved.clone()));
                if is_of_source || matcher.is_some() {
                    repair.unplanned.push_back((saved.clone(), is_of_source));
                }
            }
        }
        repair
    }

    /// Covers only the revision at `index`.
    pub(super) fn for_result(history: &History, index: usize) -> Self {
        let (saved, title_revision_count) =
            (&history.0.revisions[index], history.0.revisions.len());
        Self {
            revisions: vec![(index, saved.clone())],
            title_revision_count,
            unplanned: [(saved.clone(), true)].into(),
            result: Some(saved.clone()),
            latest_source_root: (index + 1 == title_revision_count).then(|| saved.get_root()),
            ..Self::default()
        }
    }

    pub(super) fn iter_revisions(&self) -> impl Iterator<Item = &Arc<Revision>> {
        self.revisions.iter().map(|(_, revision)| revision)
    }

    fn iter_epoch(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Revision>> {
        self.iter_revisions().filter(move |revision| get_epoch(revision) == epoch)
    }

    pub(super) fn is_covered(&self, revision: &Revision) -> bool {
        self.iter_revisions().any(|covered| covered.get_root() == revision.get_root())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.revisions.is_empty()
    }

    pub(super) fn has_latest_revision(&self) -> bool {
        self.revisions.last().is_some_and(|(index, _)| index + 1 == self.title_revision_count)
    }

    /// Returns the next revision of the source in whose epoch a pack is lost, or another one from
    /// its video file that is the first to use a lost pack.
    pub(super) fn poll_healed_revision(&mut self, losses: &Losses) -> Option<Arc<Revision>> {
        while let Some((revision, is_of_source)) = self.unplanned.pop_front() {
            let mut others = self.iter_epoch(get_epoch(&revision));
            let has_loss = if is_of_source {
                others.any(|other| losses.has_lost_pack(other))
            } else {
                let earlier = others.take_while(|other| other.get_root() != revision.get_root());
                let mut packs = BTreeSet::from_iter(revision.list_used_packs());
                packs.retain(|(pack, _)| losses.is_lost(pack.serial));
                !packs.is_empty()
                    && !packs
                        .is_subset(&earlier.flat_map(|other| other.list_used_packs()).collect())
            };
            if has_loss {
                return Some(revision);
            }
        }
        None
    }

    /// Compares the lost chunks of `healed` with the `chunk_ids` of `source`, which has its tracks.
    /// Returns false if the source has other bytes for the main track and all of its renditions. No
    /// link to `healed` could then play the chunks that it does reproduce.
    pub(super) fn compare_lost_chunks(
        &mut self,
        healed: &Revision,
        source: &Source,
        chunk_ids: &[Option<ChunkId>],
        losses: &Losses,
    ) -> bool {
        let (header, segments) = (healed.get_header(), healed.manifest.get_segments());
        let chunk_ids = BTreeSet::from_iter(chunk_ids.iter().flatten());
        let (mut differing, mut has_picture) = (Vec::new(), false);
        let tracks = (0..header.get_tracks().len() as u16).map(TrackIndex).zip(&source.tracks);
        for (index, track) in tracks.filter(|(_, track)| !track.is_inherited()) {
            let is_lost = |leaf: &usize| {
                healed.get_location(*leaf).is_some_and(|(pack, _)| losses.is_lost(pack.serial))
            };
            let lost = header.get_leaf_range(index).filter(is_lost);
            let matches =
                Vec::from_iter(lost.map(|leaf| chunk_ids.contains(&segments[leaf].chunk_id)));
            differing.extend(matches.contains(&false).then_some(index));
            // A rendition's name is that of the main track, a colon and its size.
            let is_picture = track.name.split(':').next() == Some(&source.tracks[0].name);
            has_picture |= is_picture && matches.contains(&true);
        }
        let is_useful = has_picture || !differing.contains(&TrackIndex(0));
        self.differing_tracks.insert(healed.get_root(), differing);
        is_useful
    }

    /// Returns `shared_packs`, and the packs that routers can compute from the rest of their stripes.
    pub(super) fn list_awaited_packs(&self, losses: &Losses) -> BTreeSet<PackSerial> {
        let mut awaited = self.shared_packs.clone();
        for stripe in self.iter_revisions().flat_map(|revision| &revision.stripes) {
            let serials = Vec::from_iter(stripe.list_packs().map(|pack| pack.serial));
            let is_known = |row: usize| !losses.is_lost(serials[row]);
            let rows = (0..serials.len())
                .filter(|row| !is_known(*row) && stripe.get_code().is_recoverable(*row, is_known));
            awaited.extend(rows.map(|row| serials[row]));
        }
        awaited
    }

    pub(super) fn list_lost_tracks(&self, losses: &Losses) -> Vec<LostTracks> {
        let describe_losses = |(index, revision): &(usize, Arc<Revision>)| {
            let header = revision.get_header();
            let is_lost = |track: &TrackIndex| {
                let mut locations =
                    header.get_leaf_range(*track).filter_map(|leaf| revision.get_location(leaf));
                locations.any(|(pack, _)| losses.is_lost(pack.serial))
            };
            let tracks: Vec<_> =
                (0..header.get_tracks().len() as u16).map(TrackIndex).filter(is_lost).collect();
            (!tracks.is_empty()).then(|| LostTracks {
                header: header.clone(),
                revision_number: index + 1,
                is_latest: index + 1 == self.title_revision_count,
                differing_tracks: (self
                    .differing_tracks
                    .get(&header.get_root())
                    .into_iter()
                    .flatten())
                .copied()
                .filter(is_lost)
                .collect(),
                tracks,
            })
        };
        self.revisions.iter().filter_map(describe_losses).collect()
    }
}

/// Chunk IDs differ between epochs. There, the lengths of a film's segments identify its picture.
fn has_same_main_track(first: &Revision, second: &Revision, is_film: bool) -> bool {
    let tracks = [first, second].map(|saved| saved.manifest.get_track_segments(TrackIndex(0)));
    let [first_lengths, second_lengths] =
        tracks.map(|track| track.iter().map(|segment| segment.length));
    tracks[0] == tracks[1]
        || (is_film && get_epoch(first) != get_epoch(second) && first_lengths.eq(second_lengths))
}
