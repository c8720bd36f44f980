//! A saved catalog whose packs are described by their lengths instead of their bytes.

use std::sync::Arc;

use anyhow::{Context, bail};
use blindcast_catalog::{MemoryCatalog, preload_revision};
use blindcast_format::{
    ChunkId, ChunkLocation, ChunkShape, Epoch, Fingerprint, Manifest, PackId, PackPlan, PackRef,
    PackSerial, Revision, RevisionDescription, Segment, Stripe, StripeGeometry, TrackHeader,
    TrackIndex, get_parity_pack_length, limit_pack_length, plan_packs,
};
use blindcast_keys::CIPHERTEXT_OVERHEAD;
use blindcast_protocol::nat::{NatBehavior, NatProfile};
use blindcast_protocol::{WallTime, owner::get_spare_limit, storage::REPLICA_COUNT};
use blindcast_router_core::{PlannedTab, plan_placement, recommend_pack_length};
use blindcast_testkit::{
    Plan, Scenario, TitleContent,
    content::TrackContent,
    history::SavedPack,
    modeled::model_payload,
    network::{AccessLink, Nat, PeerKind},
    random::derive_seed,
    workload::{SavedTitle, describe_saved_packs, get_geometry},
};
use rayon::prelude::*;

use crate::signal::START_TIME;

#[derive(Default)]
pub(super) struct Preload {
    pub(super) titles: Vec<Arc<SavedTitle>>,
    /// Every pack, in order of serial.
    pub(super) packs: Vec<SavedPack>,
    /// By initial tab, and then for the archive: packs with their chunk counts.
    pub(super) inventories: Vec<Vec<(PackRef, u32)>>,
}

/// Saves the plan's catalog in `catalog`, and places its packs with the routers' own policy.
pub(super) fn preload_catalog(
    scenario: &Scenario,
    plan: &Plan,
    catalog: &MemoryCatalog,
) -> anyhow::Result<Preload> {
    let tabs: Vec<_> = (plan.tabs[..plan.initial_tab_count].iter())
        .enumerate()
        .map(|(index, tab)| PlannedTab {
            nat: describe_nat(&AccessLink::for_peer(scenario, PeerKind::Tab, index, tab.link)),
            region: AccessLink::for_peer(scenario, PeerKind::Tab, index, tab.link).region,
            capacity_bytes: scenario.tabs.get_quota_bytes(),
            uplink_kbit_s: (scenario.links[tab.link].uplink_mbit_s * 1e3) as u32,
            is_direct: !scenario.links[tab.link].relay_only,
        })
        .collect();
    let pack_length = scenario
        .storage
        .get_pack_length()
        .unwrap_or_else(|| recommend_pack_length([scenario.tabs.get_quota_bytes()]));
    let geometry = get_geometry(&scenario.storage)
        .unwrap_or(StripeGeometry::recommend(scenario.storage.get_archive_count() > 0));
    let list_lengths = |content: &TitleContent| {
        Vec::from_iter(
            plan_title(&content.generate_tracks(), pack_length).iter().map(|pack| pack.length),
        )
    };
    let data_lengths: Vec<_> = plan.catalog.par_iter().map(list_lengths).collect();
    let quota_bytes: u64 = tabs.iter().map(|tab| tab.capacity_bytes).sum();
    let spare_limit = get_spare_limit(quota_bytes / REPLICA_COUNT as u64);
    let (mut next_serial, mut total_bytes) = (0, 0);
    // As routers do, this admits optional parity only while the catalog is within `spare_limit`.
    let layouts = Vec::from_iter(data_lengths.iter().map(|lengths| {
        let is_spare = total_bytes + measure_packs(lengths, geometry).1 <= spare_limit;
        let geometry = if is_spare { geometry } else { geometry.remove_optional_parity() };
        let (pack_count, byte_count) = measure_packs(lengths, geometry);
        (next_serial, total_bytes) = (next_serial + pack_count, total_bytes + byte_count);
        (geometry, next_serial - pack_count)
    }));
    let titles: Vec<_> = (plan.catalog.par_iter().zip(layouts))
        .map(|(content, (geometry, first_serial))| {
            let revision = model_revision(content, pack_length, geometry, first_serial)?;
            Ok(Arc::new(SavedTitle::new(content.clone(), Arc::new(revision))))
        })
        .collect::<anyhow::Result<_>>()?;
    let packs: Vec<_> = titles
        .par_iter()
        .flat_map_iter(|title| describe_saved_packs(&title.revision, false))
        .collect();
    let (saved, inventories) = rayon::join(
        || {
            titles.iter().try_for_each(|title| {
                catalog
                    .write(|tables| {
                        preload_revision(tables, WallTime(START_TIME.0), &title.revision)
                    })
                    .result
                    .map(drop)
            })
        },
        || place_packs(scenario, &tabs, &titles, &packs),
    );
    saved.context("cannot preload the catalog")?;
    Ok(Preload { titles, packs, inventories: inventories? })
}

/// Returns the count and the bytes of the data packs of `data_lengths` and of their parity packs.
fn measure_packs(data_lengths: &[u32], geometry: StripeGeometry) -> (u64, u64) {
    let parity_lengths = geometry.plan_stripes(data_lengths.len()).into_iter().flat_map(|stripe| {
        let length = get_parity_pack_length(data_lengths[stripe.data].iter().copied());
        std::iter::repeat_n(length, stripe.parity_count)
    });
    let lengths = data_lengths.iter().copied().chain(parity_lengths);
    lengths.fold((0, 0), |(count, byte_count), length| (count + 1, byte_count + u64::from(length)))
}

fn place_packs(
    scenario: &Scenario,
    tabs: &[PlannedTab],
    titles: &[Arc<SavedTitle>],
    packs: &[SavedPack],
) -> anyhow::Result<Vec<Vec<(PackRef, u32)>>> {
    let lengths: Vec<u32> = packs.iter().map(|pack| pack.length).collect();
    let mut placements = plan_placement(tabs, &lengths, scenario.seed);
    if placements.iter().map(Vec::len).sum::<usize>() < REPLICA_COUNT * packs.len() {
        let required_bytes =
            REPLICA_COUNT as u64 * lengths.iter().copied().map(u64::from).sum::<u64>();
        let (count, quota_bytes) = (tabs.len(), scenario.tabs.get_quota_bytes());
        bail!(
            "the catalog does not fit: its replicas have {required_bytes} bytes, and {count} tabs have {quota_bytes} bytes each"
        );
    }
    placements.push(
        scenario.storage.archive_mbit_s.into_iter().flat_map(|_| 0..packs.len() as u32).collect(),
    );
    let references: Vec<_> =
        titles.iter().flat_map(|title| title.revision.list_all_packs()).collect();
    let describe = |index: u32| (*references[index as usize], packs[index as usize].chunk_count);
    Ok(placements
        .into_par_iter()
        .map(|indices| indices.into_iter().map(describe).collect())
        .collect())
}

fn plan_title(tracks: &[TrackContent], pack_length: u32) -> Vec<PackPlan> {
    let shapes = (0..).map(TrackIndex).zip(tracks).flat_map(|(track, content)| {
        content.segments.iter().map(move |segment| ChunkShape {
            track,
            start_ms: segment.start_ms,
            length: segment.length + CIPHERTEXT_OVERHEAD as u32,
        })
    });
    let shapes: Vec<_> = shapes.collect();
    let total_bytes = shapes.iter().map(|shape| u64::from(shape.length)).sum();
    plan_packs(&shapes, limit_pack_length(pack_length, total_bytes))
}

/// Returns a revision of `content` whose packs are modeled, for `preload_revision`.
///
/// Serials count from `first_serial` through the data packs, and then the parity packs.
pub fn model_revision(
    content: &TitleContent,
    pack_length: u32,
    geometry: StripeGeometry,
    first_serial: u64,
) -> anyhow::Result<Revision> {
    let mut serials = first_serial..;
    let mut create_pack = |length| {
        let serial = serials.next().expect("the range is unbounded");
        PackRef {
            serial: PackSerial(serial),
            id: PackId(derive_seed(serial, "modeled pack", &[])),
            length,
        }
    };
    let tracks = content.generate_tracks();
    let mut segments: Vec<_> = (tracks.iter().flat_map(|track| &track.segments))
        .map(|segment| Segment {
            start_ms: segment.start_ms,
            duration_ms: segment.duration_ms,
            length: 0,
            chunk_id: ChunkId([0; 32]),
        })
        .collect();
    segments.shrink_to_fit();
    let mut locations = vec![ChunkLocation::default(); segments.len()];
    let mut packs = Vec::new();
    for (pack_index, plan) in (0..).zip(plan_title(&tracks, pack_length)) {
        let pack = create_pack(plan.length);
        for chunk in plan.chunks {
            let segment = &mut segments[chunk.index];
            segment.length = chunk.length;
            segment.chunk_id = ChunkId(
                model_payload(&pack.id, chunk.offset..chunk.offset + chunk.length).compute_hash(),
            );
            locations[chunk.index] = ChunkLocation { pack_index, offset: chunk.offset };
        }
        packs.push(pack);
    }
    let stripes = (geometry.plan_stripes(packs.len()).into_iter())
        .map(|plan| {
            let data = packs[plan.data].to_vec();
            let length = get_parity_pack_length(data.iter().map(|pack| pack.length));
            Stripe { data, parity: (0..plan.parity_count).map(|_| create_pack(length)).collect() }
        })
        .collect();
    let (owner, title_id) = (content.get_owner(), content.get_title_id());
    let key_salt = Some(content.compute_source_fingerprint());
    let title_key = owner.derive_title_key(title_id, Epoch(0), key_salt);
    let describe_track = |track: &TrackContent| TrackHeader {
        range_lengths: track.list_range_lengths(),
        initialization: title_key
            .derive_track_key(&track.name)
            .derive_initialization_key()
            .encrypt(&[])
            .into(),
    };
    let description = RevisionDescription {
        title_id,
        parent: None,
        epoch: Epoch(0),
        key_salt,
        source_fingerprint: Fingerprint::default(),
        cut_fingerprint: Fingerprint::default(),
        tracks: tracks.iter().map(describe_track).collect(),
        metadata: title_key.derive_metadata_key().encrypt(&[]).into(),
    };
    let manifest = Manifest::sign(&owner.derive_signing_key(), description, segments)?;
    Ok(Revision { manifest, packs, locations, stripes })
}

/// Returns what a tab on `link` would have measured before the preloaded packs were placed.
fn describe_nat(link: &AccessLink) -> NatProfile {
    let ipv4 = match link.nat {
        Nat::Absent | Nat::Open => NatBehavior::Open,
        Nat::PortRestricted => NatBehavior::Restricted,
        Nat::Symmetric => NatBehavior::Symmetric,
    };
    NatProfile { ipv4, has_ipv6: link.has_ipv6 }
}
