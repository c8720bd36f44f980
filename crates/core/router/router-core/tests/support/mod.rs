//! Routers without a driver.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::{net::IpAddr, sync::Arc};

use blindcast_catalog::{Cluster, Command, MemoryCatalog, RouterRecord, preload_revision};
use blindcast_format::{
    ChunkId, ChunkLocation, ClusterId, Manifest, PackId, PackRef, PackSerial, PublicKey, Revision,
    RevisionDescription, Segment, SegmentRange, SigningKey, Ticket, TicketClaims, TicketId,
    TitleId, TrackHeader, TrackIndex,
};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, RouterId, Timestamp, WallTime,
    session::{Hello, Role, SessionMessage},
    storage::{Capacity, Connectivity, MAX_INVENTORY_LENGTH, Registration, TabStatus},
};
use blindcast_router_core::{Router, RouterConfig};

pub(crate) const START: Timestamp = Timestamp(1_000_000_000_000_000);

pub(crate) fn create_config(id: u16) -> RouterConfig {
    RouterConfig::new(RouterId(id), [1; 32], 1)
}

/// A router's URL is its ID.
pub(crate) fn create_catalog(router_count: u16, operator: PublicKey) -> MemoryCatalog {
    let catalog = MemoryCatalog::default();
    let create_record =
        |id: u16| RouterRecord { id: RouterId(id), url: id.to_string(), stun_address: None };
    let routers = (0..router_count).map(create_record).map(Command::SetRouter);
    for command in
        routers.chain([Command::SetCluster(Cluster { id: ClusterId([0; 16]), operator })])
    {
        catalog.apply(WallTime(START.0), &command).result.unwrap();
    }
    catalog
}

/// Returns a catalog that has the packs with serials below `MAX_INVENTORY_LENGTH`.
pub(crate) fn create_large_catalog(router_count: u16) -> MemoryCatalog {
    let catalog = create_catalog(router_count, PublicKey([0; 32]));
    let create_pack =
        |serial| PackRef { serial: PackSerial(serial), id: PackId([1; 32]), length: 1 };
    let packs = (0..MAX_INVENTORY_LENGTH as u64).map(create_pack).collect();
    let revision = Arc::unwrap_or_clone(create_revision(&SigningKey::from_seed(&[1; 32]), 1));
    let revision = Arc::new(Revision { packs, ..revision });
    catalog.write(|tables| preload_revision(tables, WallTime(START.0), &revision)).result.unwrap();
    catalog
}

/// Returns the registration of a full tab that has the packs with serials below `pack_count`.
pub(crate) fn create_registration(pack_count: usize) -> Registration {
    let status = TabStatus {
        standby: None,
        capacity: Capacity {
            free_bytes: 0,
            slot_count: 1,
            send_limit: 1,
            excess_bytes: 0,
            max_free_bytes: None,
        },
        quota_bytes: 0,
        max_uplink_kbit_s: None,
        max_downlink_kbit_s: None,
        saturated_downlink_kbit_s: None,
        connectivity: Connectivity::Direct,
        is_serving: true,
    };
    Registration {
        counter: 1,
        status,
        uplink_kbit_s: Some(1000),
        archive_token: None,
        inventory: (0..pack_count as u64).map(PackSerial).collect(),
        proofs: Vec::new(),
    }
}

pub(crate) fn take_messages(node: &mut impl Node) -> Vec<(ConnectionId, Message)> {
    let outputs = std::iter::from_fn(|| node.poll_output());
    let messages = outputs.filter_map(|output| match output {
        Output::Send { connection, message, .. } => Some((connection, message)),
        _ => None,
    });
    messages.collect()
}

pub(crate) fn derive_session_key(connection: ConnectionId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&connection.0.to_le_bytes()).as_bytes())
}

/// Opens a client's session, and discards the router's pending outputs.
pub(crate) fn open_session(
    router: &mut Router,
    now: Timestamp,
    connection: ConnectionId,
    remote_ip: IpAddr,
) {
    open_session_as(Role::Client, router, now, connection, remote_ip);
}

pub(crate) fn open_session_as(
    role: Role,
    router: &mut Router,
    now: Timestamp,
    connection: ConnectionId,
    remote_ip: IpAddr,
) {
    router.handle_input(now, Input::Accepted { connection, remote_ip, early_open: None });
    let Some((_, Message::Session(SessionMessage::Challenge { router: id, nonce, .. }))) =
        take_messages(router).pop()
    else {
        panic!("the router sent no challenge");
    };
    let hello = derive_session_key(connection).sign(Hello { router: id, nonce, role });
    router.handle_input(
        now,
        Input::Received { connection, message: SessionMessage::Hello(Box::new(hello)).into() },
    );
    take_messages(router);
}

pub(crate) fn create_revision(owner: &SigningKey, leaf_count: u32) -> Arc<Revision> {
    create_revision_with_metadata(owner, leaf_count, Vec::new())
}

pub(crate) fn create_revision_with_metadata(
    owner: &SigningKey,
    leaf_count: u32,
    metadata: Vec<u8>,
) -> Arc<Revision> {
    let description = RevisionDescription {
        title_id: TitleId([1; 16]),
        parent: None,
        epoch: Default::default(),
        key_salt: None,
        source_fingerprint: Default::default(),
        cut_fingerprint: Default::default(),
        tracks: vec![TrackHeader {
            range_lengths: vec![leaf_count],
            initialization: Default::default(),
        }],
        metadata: metadata.into(),
    };
    let segment = Segment { start_ms: 0, duration_ms: 1, length: 1, chunk_id: ChunkId([1; 32]) };
    Arc::new(Revision {
        manifest: Manifest::sign(owner, description, vec![segment; leaf_count as usize]).unwrap(),
        packs: vec![PackRef { serial: PackSerial(0), id: PackId([1; 32]), length: 1 }],
        locations: vec![ChunkLocation::default(); leaf_count as usize],
        stripes: Vec::new(),
    })
}

/// Returns a ticket for the first segment.
pub(crate) fn create_ticket(owner: &SigningKey, revision: &Revision, id: TicketId) -> Ticket {
    let ranges = vec![SegmentRange { track: TrackIndex(0), start: 0, end: 1 }];
    Ticket::issue(
        owner,
        None,
        TicketClaims { id, root: revision.get_root(), ranges, expiry_s: None },
    )
}
