//! A generated catalog of two-hour films.
//!
//! All data packs have one content and all parity packs another, so that a tab can answer a block
//! challenge for any of them without storing anything.

use std::sync::Arc;

use blindcast_format::{
    BlockRange, ChunkId, ChunkLocation, Delegation, Manifest, PackId, PackRef, PackSerial,
    PackTree, Payload, Revision, RevisionDescription, Segment, SegmentRange, SigningKey, Slice,
    Stripe, StripeGeometry, Ticket, TicketClaims, TicketId, TitleId, TrackHeader, TrackIndex,
    get_parity_pack_length,
};
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub(crate) const PACK_LENGTH: u32 = 15_000_000;
pub(crate) const TRACK_COUNT: u32 = 2;
pub(crate) const DATA_PACK_COUNT: u32 = 240;
const OWNER_COUNT: u32 = 2000;

struct PackContent {
    id: PackId,
    bytes: Bytes,
    tree: PackTree,
}

/// The content of the data packs, then that of the parity packs.
pub(crate) struct Contents([PackContent; 2]);

impl Contents {
    pub(crate) fn new() -> Self {
        let lengths = [PACK_LENGTH, get_parity_pack_length([PACK_LENGTH].into_iter())];
        Self(lengths.map(|length| {
            let bytes = Bytes::from(vec![0; length as usize]);
            PackContent {
                id: PackId(blake3::hash(&bytes).into()),
                tree: PackTree::build(&bytes),
                bytes,
            }
        }))
    }

    pub(crate) fn read_slice(&self, pack: &PackRef, blocks: BlockRange) -> Option<Slice> {
        let content = self.0.iter().find(|content| content.id == pack.id)?;
        let range = blocks.to_byte_range(pack.length);
        let bytes = content.bytes.slice(range.start as usize..range.end as usize);
        Some(content.tree.create_slice(blocks, Payload::Bytes(bytes)))
    }
}

pub(crate) fn count_packs(title_count: u32) -> u64 {
    let stripes = StripeGeometry::default().plan_stripes(DATA_PACK_COUNT as usize);
    let parity_count: usize = stripes.iter().map(|stripe| stripe.parity_count).sum();
    u64::from(title_count) * (u64::from(DATA_PACK_COUNT) + parity_count as u64)
}

/// `segment_count` is per track, and a multiple of [`DATA_PACK_COUNT`].
pub(crate) fn generate_revisions(
    title_count: u32,
    segment_count: u32,
) -> impl Iterator<Item = Arc<Revision>> {
    let (Contents([data, parity]), mut random) = (Contents::new(), StdRng::seed_from_u64(1));
    (0..title_count).map(move |title_index| {
        let mut serials = (count_packs(title_index)..).map(PackSerial);
        let mut create_packs = |count: usize, content: &PackContent| -> Vec<_> {
            let (id, length) = (content.id, content.bytes.len() as u32);
            serials.by_ref().take(count).map(|serial| PackRef { serial, id, length }).collect()
        };
        let packs = create_packs(DATA_PACK_COUNT as usize, &data);
        let stripes = (StripeGeometry::default().plan_stripes(packs.len()).into_iter())
            .map(|plan| Stripe {
                data: packs[plan.data].to_vec(),
                parity: create_packs(plan.parity_count, &parity),
            })
            .collect();
        let (manifest, locations) = generate_manifest(title_index, segment_count, &mut random);
        Arc::new(Revision { manifest, packs, locations, stripes })
    })
}

fn derive_owner_key(title_index: u32) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&(title_index % OWNER_COUNT).to_le_bytes()).as_bytes())
}

/// Returns a function that issues a new ticket for all of the first title.
pub(crate) fn create_ticket_issuer(segment_count: u32) -> impl Fn() -> Ticket {
    let revision = generate_revisions(1, segment_count).next().expect("one title is generated");
    let (root, key) = (revision.get_root(), derive_owner_key(0));
    let create_range =
        move |track| SegmentRange { track: TrackIndex(track), start: 0, end: segment_count };
    let claims = Delegation {
        delegate: key.get_public_key(),
        title_id: revision.get_header().get_title_id(),
        expiry_s: None,
    };
    let delegation = key.sign(claims);
    move || {
        let ranges = (0..TRACK_COUNT as u16).map(create_range).collect();
        let claims = TicketClaims { id: TicketId(rand::random()), root, ranges, expiry_s: None };
        Ticket::issue(&key, Some(delegation.clone()), claims)
    }
}

fn generate_manifest(
    title_index: u32,
    segment_count: u32,
    random: &mut StdRng,
) -> (Manifest, Vec<ChunkLocation>) {
    let track =
        TrackHeader { range_lengths: vec![segment_count], initialization: vec![0; 800].into() };
    let description = RevisionDescription {
        title_id: TitleId(random.random()),
        parent: None,
        epoch: Default::default(),
        key_salt: None,
        source_fingerprint: Default::default(),
        cut_fingerprint: Default::default(),
        tracks: vec![track; TRACK_COUNT as usize],
        metadata: vec![0; 1000].into(),
    };
    let segments_per_pack = segment_count / DATA_PACK_COUNT;
    let length = PACK_LENGTH / segments_per_pack / TRACK_COUNT;
    let positions =
        (0..TRACK_COUNT).flat_map(|track| (0..segment_count).map(move |index| (track, index)));
    let (segments, locations) = positions
        .map(|(track, index)| {
            let chunk_id = ChunkId(random.random());
            let offset = (index % segments_per_pack * TRACK_COUNT + track) * length;
            (
                Segment { start_ms: 2000 * index, duration_ms: 2000, length, chunk_id },
                ChunkLocation { pack_index: index / segments_per_pack, offset },
            )
        })
        .unzip();
    let manifest = Manifest::sign(&derive_owner_key(title_index), description, segments);
    (manifest.expect("the manifest is within the limits"), locations)
}
