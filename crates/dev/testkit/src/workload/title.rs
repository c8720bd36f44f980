//! A saved title, and the comparison of what was read with its source.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use blindcast_client_core::reader::{ChunkPosition, Denial, ReadError, ReaderEvent};
use blindcast_format::{
    PackRef, PackSerial, Payload, Revision, SegmentIndex, Stripe, TicketId, TrackIndex,
    VerifiedChunk, VerifiedPart,
};
use blindcast_keys::{Link, LinkIssuer, TrackSelection};
use blindcast_title::{OpenTitle, Timeline};
use serde::{Deserialize, Serialize};

use super::source::describe_title;
use crate::{
    EventKind, TitleContent,
    content::TrackContent,
    history::{SavedPack, SavedStripe},
    modeled::model_payload,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedTitle {
    pub content: TitleContent,
    pub revision: Arc<Revision>,
    /// Grants every track.
    pub link: Link,
    #[serde(skip)]
    tracks: OnceLock<Vec<TrackContent>>,
    #[serde(skip)]
    open_title: OnceLock<OpenTitle>,
}

impl SavedTitle {
    /// Names the viewers' link.
    pub const TICKET_ID: TicketId = TicketId(1);

    /// Panics if `revision` lacks a track of `content`.
    pub fn new(content: TitleContent, revision: Arc<Revision>) -> Self {
        Self::with_ticket(content, revision, Self::TICKET_ID, None)
    }

    /// Like [`Self::new`], with another link. `expiry_s` is a Unix time.
    pub fn with_ticket(
        content: TitleContent,
        revision: Arc<Revision>,
        id: TicketId,
        expiry_s: Option<u64>,
    ) -> Self {
        let select =
            |(track, name)| TrackSelection { track: TrackIndex(track), name, range_indices: None };
        let selections: Vec<_> = (0..).zip(content.list_track_names()).map(select).collect();
        let link = LinkIssuer::for_owner(&content.get_owner(), revision.get_header().clone())
            .issue_link(&selections, id, expiry_s)
            .expect("the revision has the tracks of its content");
        Self { content, revision, link, tracks: OnceLock::new(), open_title: OnceLock::new() }
    }

    /// Returns the title as a player has it. The metadata comes from the content, because a modeled
    /// revision has none.
    pub(super) fn get_open_title(&self) -> &OpenTitle {
        self.open_title.get_or_init(|| {
            let (header, grant) = (self.revision.get_header().clone(), self.link.grant.clone());
            OpenTitle::with_metadata(header, grant, describe_title(&self.content.generate_tracks()))
                .expect("the revision has the tracks of its content")
        })
    }

    fn get_timeline(&self) -> &Timeline {
        &self.get_open_title().get_metadata().timeline
    }

    pub(super) fn get_duration(&self) -> Duration {
        Duration::from_millis(self.get_timeline().get_duration_ms())
    }

    /// Returns the film times of `segment`, which are empty past the last one.
    pub(super) fn get_times(&self, segment: SegmentIndex) -> Range<Duration> {
        let times_ms = self.get_timeline().get_times_ms(segment.0..segment.0 + 1);
        Duration::from_millis(times_ms.start)..Duration::from_millis(times_ms.end)
    }

    /// Returns the segment count for a time at or past the end.
    pub(super) fn find_segment(&self, time: Duration) -> SegmentIndex {
        let timeline = self.get_timeline();
        let segment = timeline.find_segment(time.as_millis() as u64);
        segment.unwrap_or(SegmentIndex(timeline.get_segment_count()))
    }

    /// Returns the chunks of `segment` in the largest rendition and its audio.
    pub(super) fn list_main_positions(&self, segment: SegmentIndex) -> Vec<ChunkPosition> {
        self.content.get_main_tracks().iter().map(|track| (*track, segment)).collect()
    }

    /// Returns the bytes of a chunk's ciphertext.
    pub(super) fn get_length(&self, (track, segment): ChunkPosition) -> u32 {
        self.revision.manifest.get_track_segments(track)[segment.0 as usize].length
    }

    /// Returns the pack and the offset of a chunk. Panics if the title lacks it.
    pub fn locate(&self, (track, segment): ChunkPosition) -> (PackRef, u32) {
        let leaf_index = self.revision.get_header().get_leaf_index(track, segment);
        leaf_index
            .and_then(|index| self.revision.get_location(index))
            .expect("the title has the chunk")
    }

    /// Returns the pack of a chunk, and the bytes of the chunk in it.
    pub(super) fn get_extent(&self, position: ChunkPosition) -> (PackRef, Range<u32>) {
        let (pack, offset) = self.locate(position);
        (pack, offset..offset + self.get_length(position))
    }

    /// Returns an event for each of the `requested` chunks that `chunks` does not reproduce.
    pub fn list_wrong_reads(
        &self,
        requested: &[ChunkPosition],
        chunks: &[VerifiedChunk],
    ) -> Vec<EventKind> {
        let is_wrong = |index: usize| {
            !chunks.get(index).is_some_and(|chunk| self.is_expected(requested[index], chunk))
        };
        let wrong_positions =
            (0..requested.len()).filter(|index| is_wrong(*index)).map(|index| requested[index]);
        let title = self.content.title;
        wrong_positions
            .map(|(track, segment)| EventKind::WrongBytesRead { title, track, segment })
            .collect()
    }

    /// Returns an event if `event` says that this title does not exist.
    pub(super) fn check_denial(&self, event: &ReaderEvent) -> Option<EventKind> {
        let (ReaderEvent::OpenFailed { error, .. } | ReaderEvent::ReadFailed { error, .. }) = event
        else {
            return None;
        };
        (*error == ReadError::Denied(Denial::NotFound))
            .then_some(EventKind::SavedTitleNotFound { title: self.content.title })
    }

    fn generate_plaintext(&self, (track, segment): ChunkPosition) -> Vec<u8> {
        let tracks = self.tracks.get_or_init(|| self.content.generate_tracks());
        let content = &tracks[usize::from(track.0)].segments[segment.0 as usize];
        let mut plaintext = vec![0; content.length as usize];
        self.content.fill_plaintext(track, segment, content, &mut plaintext);
        plaintext
    }

    /// Compares `part` with the ciphertext of the source, which `expected_chunk` keeps between calls.
    pub fn is_expected_part(
        &self,
        position @ (track, segment): ChunkPosition,
        part: &VerifiedPart,
        expected_chunk: &mut Option<Payload>,
    ) -> bool {
        let expected = expected_chunk.get_or_insert_with(|| {
            if part.get_payload().as_bytes().is_none() {
                let (pack, bytes) = self.get_extent(position);
                return model_payload(&pack.id, bytes);
            }
            let key = self.link.grant.derive_chunk_key(self.revision.get_header(), track, segment);
            let key = key.expect("the link grants every track");
            Payload::Bytes(key.encrypt(segment, &self.generate_plaintext(position)).into())
        });
        let start = part.get_offset() as usize;
        let end = start + part.get_payload().len();
        end <= expected.len() && expected.slice(start..end) == *part.get_payload()
    }

    fn is_expected(&self, position: ChunkPosition, chunk: &VerifiedChunk) -> bool {
        if chunk.get_payload().as_bytes().is_none() {
            let (pack, bytes) = self.get_extent(position);
            return *chunk.get_payload() == model_payload(&pack.id, bytes);
        }
        let expected = self.generate_plaintext(position);
        self.link
            .grant
            .decrypt_chunk(self.revision.get_header(), chunk)
            .is_ok_and(|actual| actual == expected)
    }

    pub(super) fn list_packs(&self, positions: &[ChunkPosition]) -> Vec<PackSerial> {
        let mut packs: Vec<_> =
            positions.iter().map(|position| self.locate(*position).0.serial).collect();
        packs.dedup();
        packs
    }
}

/// Returns the packs of `revision` for [`EventKind::RevisionSaved`].
pub fn describe_saved_packs(revision: &Revision, has_chunk_ids: bool) -> Vec<SavedPack> {
    let describe = |pack: &PackRef, is_parity| SavedPack {
        serial: pack.serial,
        length: pack.length,
        is_parity,
        chunk_count: u32::from(is_parity),
        chunk_ids: Vec::new(),
    };
    let mut packs: Vec<_> = revision.packs.iter().map(|pack| describe(pack, false)).collect();
    for (segment, location) in revision.manifest.get_segments().iter().zip(&revision.locations) {
        let pack = &mut packs[location.pack_index as usize];
        pack.chunk_count += 1;
        pack.chunk_ids.extend(has_chunk_ids.then_some(segment.chunk_id));
    }
    packs.extend(revision.list_parity_packs().map(|pack| describe(pack, true)));
    packs
}

/// Returns the stripes of `revision` for [`EventKind::RevisionSaved`].
pub fn describe_saved_stripes(revision: &Revision) -> Vec<SavedStripe> {
    let describe = |stripe: &Stripe| SavedStripe {
        packs: stripe.list_packs().map(|pack| pack.serial).collect(),
        parity_count: stripe.parity.len(),
    };
    revision.stripes.iter().map(describe).collect()
}
