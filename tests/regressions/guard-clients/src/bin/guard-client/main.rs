//! Sends well-formed protocol messages with unusual values to the routers of a local cluster.
//!
//! Usage: `guard-client COMMAND JSON_ARGUMENTS`. Each output line is one JSON object.

mod session;

use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use blindcast_format::*;
use blindcast_keys::{Link, RootSecret};
use blindcast_protocol::{
    Message, PeerAddress, Priority, RequestId,
    locate::{Locate, LocateMessage, Located, ReadMode},
    owner::{NewPack, Request, Response},
    session::Role,
    storage::{
        Capacity, Connectivity, DeletionNonce, GatewayMessage, MAX_INVENTORY_LENGTH,
        MAX_SLOT_COUNT, ReadError, Registration, StorageMessage, TabMessage, TabStatus,
    },
    transfer::{Read, ReadOrigin, TransferMessage},
};
use bytes::Bytes;
use serde_json::{Value, json};
use session::{Session, generate_key};

/// Not exempt from the routers' per-address limits.
const SOURCE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

struct Arguments(Value);

impl Arguments {
    fn get_text(&self, name: &str) -> &str {
        self.0[name].as_str().unwrap_or_else(|| panic!("argument {name} must be a string"))
    }

    fn get_number(&self, name: &str) -> u64 {
        self.0[name].as_u64().unwrap_or_else(|| panic!("argument {name} must be an integer"))
    }

    fn is_set(&self, name: &str) -> bool {
        self.0[name].as_bool().unwrap_or(false)
    }

    /// Returns the signing key of the client configuration `config`.
    fn load_owner_key(&self) -> Result<SigningKey> {
        let config: toml::Table = std::fs::read_to_string(self.get_text("config"))?.parse()?;
        let code = config["root_secret"].as_str().context("root_secret must be a string")?;
        Ok(RootSecret::from_recovery_code(code)?.derive_signing_key())
    }

    fn open_session(&self, role: Role) -> Result<Session> {
        Session::open(self.get_text("url"), SOURCE_IP, &generate_key(), role)
    }
}

fn main() -> Result<()> {
    let words: Vec<String> = std::env::args().collect();
    let arguments = &Arguments(serde_json::from_str(&words[2])?);
    match words[1].as_str() {
        "claim-packs" => run_sessions(arguments, claim_packs),
        "report-unreadable" => run_sessions(arguments, report_unreadable),
        "repeat-registration" => run_sessions(arguments, repeat_registration),
        "hold-request" => run_sessions(arguments, hold_request),
        "send-undelete" => run_sessions(arguments, send_undelete),
        "displace-holders" => displace_holders(arguments),
        "commit-title" => commit_title(arguments),
        "revoke-as-delegate" => revoke_as_delegate(arguments),
        "queue-reads" => run_sessions(arguments, queue_reads),
        command => bail!("unknown command {command}"),
    }
}

/// Runs `run_session` on `session_count` threads. A session that the router ends is not an error.
fn run_sessions(
    arguments: &Arguments,
    run_session: fn(&Arguments, u64) -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        for index in 0..arguments.get_number("session_count") {
            scope.spawn(move || {
                if let Err(error) = run_session(arguments, index) {
                    println!("{}", json!({ "session": index, "closed": format!("{error:#}") }));
                }
            });
        }
    });
    Ok(())
}

/// Describes a tab that has no free space, so that it gets no copy order.
fn create_registration(counter: u64, inventory: Vec<PackSerial>, uplink_kbit_s: u32) -> TabMessage {
    let capacity = Capacity {
        free_bytes: 0,
        slot_count: 1,
        send_limit: 4,
        excess_bytes: 0,
        max_free_bytes: None,
    };
    let status = TabStatus {
        standby: None,
        capacity,
        quota_bytes: 5 << 30,
        max_uplink_kbit_s: None,
        max_downlink_kbit_s: None,
        saturated_downlink_kbit_s: None,
        connectivity: Connectivity::RelayOnly,
        is_serving: true,
    };
    TabMessage::Register(Box::new(Registration {
        counter,
        status,
        uplink_kbit_s: Some(uplink_kbit_s),
        archive_token: None,
        inventory,
        proofs: Vec::new(),
    }))
}

/// Claims the packs with the given `serials` (default `0..serial_count`) without storing them, and
/// answers no challenge. Prints `claimed_count` once a registration with all of them is sent.
fn claim_packs(arguments: &Arguments, index: u64) -> Result<()> {
    let network_index = (index % arguments.get_number("network_count")) as u8;
    let source_ip = Ipv4Addr::new(127, 0, 1 + network_index, 2);
    let mut session =
        Session::open(arguments.get_text("url"), source_ip, &generate_key(), Role::Tab)?;
    let serials: Vec<u64> = match arguments.0.get("serials") {
        Some(value) => serde_json::from_value(value.clone())?,
        None => (0..arguments.get_number("serial_count")).collect(),
    };
    let (serial_count, uplink_kbit_s) =
        (serials.len() as u64, arguments.get_number("uplink_kbit_s") as u32);
    println!("{}", json!({ "peer": session.peer }));
    for counter in 1.. {
        let claimed_count = (counter - 1) * u64::from(MAX_SLOT_COUNT);
        let is_growing = claimed_count < serial_count + u64::from(MAX_SLOT_COUNT);
        if is_growing || arguments.is_set("repeats_registration") {
            let inventory =
                serials.iter().take(claimed_count as usize).copied().map(PackSerial).collect();
            session.send(create_registration(counter, inventory, uplink_kbit_s))?;
            if is_growing && claimed_count >= serial_count {
                println!("{}", json!({ "session": index, "claimed_count": serial_count }));
            }
        }
        session.discard_messages(Duration::from_millis(if is_growing { 10 } else { 1000 }))?;
    }
    Ok(())
}

/// Reports unknown serials as unreadable, below the limit of 8,000 messages per second.
fn report_unreadable(arguments: &Arguments, index: u64) -> Result<()> {
    const BATCH_LENGTH: u64 = 512;
    let mut session = arguments.open_session(Role::Tab)?;
    session.send(create_registration(1, Vec::new(), 30_000))?;
    let first_serial = (index + 1) << 20;
    let serial_count = arguments.get_number("serial_count");
    for start in (0..MAX_INVENTORY_LENGTH as u64).step_by(BATCH_LENGTH as usize) {
        session.send_batch((start..start + BATCH_LENGTH).map(|offset| {
            let serial = PackSerial(first_serial + offset % serial_count);
            TabMessage::Unreadable { serial, error: ReadError::Unavailable }.into()
        }))?;
        // The echo keeps at most one batch in flight.
        session.send(TransferMessage::Echo { sent_at: Default::default() })?;
        session.wait_for(|message| {
            matches!(message, Message::Transfer(TransferMessage::EchoReply(_))).then_some(())
        })?;
        session.discard_messages(Duration::from_millis(70))?;
    }
    println!("{}", json!({ "session": index, "is_finished": true }));
    session.discard_messages(Duration::from_secs(600))
}

/// Registers with `serial_count` unknown serials, once per `interval_ms` and with one message in flight.
fn repeat_registration(arguments: &Arguments, _: u64) -> Result<()> {
    let mut session = arguments.open_session(Role::Tab)?;
    let inventory: Vec<_> = (0..arguments.get_number("serial_count"))
        .map(|offset| PackSerial(100_000 + offset))
        .collect();
    let interval = Duration::from_millis(arguments.get_number("interval_ms"));
    for counter in 1.. {
        let started = Instant::now();
        session.send(create_registration(counter, inventory.clone(), 30_000))?;
        session.send(TransferMessage::Echo { sent_at: Default::default() })?;
        session.wait_for(|message| {
            matches!(message, Message::Transfer(TransferMessage::EchoReply(_))).then_some(())
        })?;
        println!("{}", json!({ "registration_ms": started.elapsed().as_millis() as u64 }));
        session.discard_messages(interval.saturating_sub(started.elapsed()))?;
    }
    Ok(())
}

/// Sends `length` bytes of an owner request without its last part, and keeps the session open.
fn hold_request(arguments: &Arguments, index: u64) -> Result<()> {
    let mut session = arguments.open_session(Role::Client)?;
    let encoding = Bytes::from(vec![0; arguments.get_number("length") as usize]);
    session.send_parts(
        &arguments.load_owner_key()?,
        1,
        &encoding,
        arguments.is_set("is_complete"),
    )?;
    drop(encoding);
    println!("{}", json!({ "session": index, "is_finished": true }));
    session.discard_messages(Duration::from_secs(600))
}

fn create_description(title_id: TitleId, tracks: Vec<TrackHeader>) -> RevisionDescription {
    RevisionDescription {
        title_id,
        parent: None,
        epoch: Epoch(0),
        key_salt: None,
        source_fingerprint: Default::default(),
        cut_fingerprint: Default::default(),
        tracks,
        metadata: Bytes::new(),
    }
}

/// Sends `request_count` `Undelete` requests of about `length` bytes for a title that never existed.
///
/// With `has_empty_tracks`, each header consists of 16,384 empty tracks. Otherwise it consists of metadata.
fn send_undelete(arguments: &Arguments, index: u64) -> Result<()> {
    let owner = if arguments.0["config"].is_null() {
        generate_key()
    } else {
        arguments.load_owner_key()?
    };
    let title = TitleId([7; 16]);
    let description = match arguments.is_set("has_empty_tracks") {
        true => create_description(title, vec![TrackHeader::default(); 16_384]),
        false => RevisionDescription {
            metadata: vec![0; 100_000].into(),
            ..create_description(title, vec![TrackHeader::default()])
        },
    };
    let header = owner.sign(RevisionHeader {
        owner: owner.get_public_key(),
        description,
        leaf_root: [0; 32],
    });
    let header = postcard::to_vec(&header)?;
    let header_count = arguments.get_number("length") as usize / header.len();
    // The encoding ends with the length of `headers`, so the headers need not exist in memory.
    let mut encoding = postcard::to_vec(&Request::Undelete {
        title_version: 0,
        title,
        root: MerkleRoot([7; 32]),
        headers: Vec::new(),
    })?;
    encoding.pop();
    encoding.extend(postcard::to_vec(&header_count)?);
    encoding.extend(header.repeat(header_count));
    let (encoding, request_count) = (Bytes::from(encoding), arguments.get_number("request_count"));
    let mut session = arguments.open_session(Role::Client)?;
    for id in 0..request_count {
        session.send_parts(&owner, id, &encoding, true)?;
    }
    let mut last_response = String::new();
    for _ in 0..request_count {
        last_response = format!("{:?}", session.wait_for_response()?);
    }
    println!("{}", json!({ "session": index, "is_finished": true, "response": last_response }));
    Ok(())
}

/// Reserves a pack of one byte under `title_id`, and commits a revision with it. Uploads nothing.
fn commit_title(arguments: &Arguments) -> Result<()> {
    let (owner, title): (_, TitleId) =
        (arguments.load_owner_key()?, arguments.get_text("title_id").parse()?);
    let mut session = arguments.open_session(Role::Client)?;
    let packs = vec![NewPack { id: PackId([1; 32]), length: 1, is_parity: false }];
    let reservation = Request::Reserve {
        lease: 1,
        title,
        duration: Duration::from_secs(60),
        packs,
        planned_bytes: 0,
        has_optional_parity: false,
    };
    let result = match session.execute_request(&owner, &reservation)? {
        Ok(Response::Reserved(reservation)) => {
            let packs = reservation.packs;
            let track = TrackHeader { range_lengths: vec![1], initialization: Bytes::new() };
            let segment =
                Segment { start_ms: 0, duration_ms: 0, length: 1, chunk_id: ChunkId([1; 32]) };
            let manifest =
                Manifest::sign(&owner, create_description(title, vec![track]), vec![segment])?;
            let revision = Revision {
                manifest,
                packs,
                locations: vec![Default::default()],
                stripes: Vec::new(),
            };
            session.execute_request(
                &owner,
                &Request::CommitRevision {
                    title_version: 0,
                    lease: 1,
                    revision: Arc::new(revision),
                    is_parent_live: false,
                },
            )?
        }
        result => result,
    };
    println!("{}", json!({ "is_accepted": result.is_ok(), "response": format!("{result:?}") }));
    Ok(())
}

/// Revokes `link` with a delegation that the owner signs to its own key, or else directly.
fn revoke_as_delegate(arguments: &Arguments) -> Result<()> {
    let (owner, title): (_, TitleId) =
        (arguments.load_owner_key()?, arguments.get_text("title_id").parse()?);
    let link: Link = arguments.get_text("link").parse()?;
    let delegation =
        Delegation { delegate: owner.get_public_key(), title_id: title, expiry_s: None };
    let ticket = link.ticket.get_unverified_claims().id;
    let request = match arguments.is_set("has_delegation") {
        true => Request::RevokeRental {
            rental: RentalId(u128::from(ticket.0).to_le_bytes()),
            delegation: Box::new(owner.sign(delegation)),
        },
        false => Request::RevokeTicket { title, ticket },
    };
    let result = arguments.open_session(Role::Client)?.execute_request(&owner, &request)?;
    println!("{}", json!({ "is_accepted": result.is_ok(), "response": format!("{result:?}") }));
    Ok(())
}

/// Reads one slice of `block_count` granted blocks through a second session of this process, queues
/// `read_count` reads of one of its blocks, and only then delivers the slice.
fn queue_reads(arguments: &Arguments, _: u64) -> Result<()> {
    const BATCH_LENGTH: u64 = 95;
    let link: Link = arguments.get_text("link").parse()?;
    let (mut reader, mut source) =
        (arguments.open_session(Role::Client)?, arguments.open_session(Role::Client)?);
    let request = RequestId(1);
    open_title(&mut reader, &link)?;
    let capability = locate_segments(&mut reader, &link, 0..2)?.capability;
    let (serial, granted) = capability.get_unverified().grant.ranges[0];
    let end = granted.end.min(granted.start + arguments.get_number("block_count") as u32);
    let blocks = BlockRange { start: granted.start, end };
    let content = vec![0; (blocks.end * BLOCK_LENGTH) as usize];
    let pack =
        PackRef { serial, id: PackId(blake3::hash(&content).into()), length: content.len() as u32 };
    let origin =
        ReadOrigin::Relay(PeerAddress { id: source.peer, gateway: source.router, standby: None });
    let create_read = |blocks| -> Message {
        let (slices, capability) = (vec![blocks], Some(capability.clone()));
        let read = Read {
            request,
            pack,
            slices,
            priority: Priority::Bulk,
            deadline: None,
            origin,
            capability,
        };
        TransferMessage::Read(Box::new(read)).into()
    };
    reader.send(create_read(blocks))?;
    let fill_request = source.wait_for(|message| match message {
        Message::Transfer(TransferMessage::Read(read)) => Some(read.request),
        _ => None,
    })?;
    // At most 1,900 messages per second, which is below the limit of a session.
    let first_block = BlockRange { start: blocks.start, end: blocks.start + 1 };
    let started = Instant::now();
    for index in 1..=arguments.get_number("read_count") / BATCH_LENGTH {
        reader.send_batch((0..BATCH_LENGTH).map(|_| create_read(first_block)))?;
        thread::sleep((Duration::from_millis(50) * index as u32).saturating_sub(started.elapsed()));
    }
    let range = blocks.to_byte_range(pack.length);
    let payload =
        Payload::Bytes(Bytes::copy_from_slice(&content[range.start as usize..range.end as usize]));
    let slice = PackTree::build(&content).create_slice(blocks, payload);
    let started = Instant::now();
    source.send(TransferMessage::Data { request: fill_request, slice })?;
    println!("{}", json!({ "is_delivered": true }));
    source.send(TransferMessage::Echo { sent_at: Default::default() })?;
    source.wait_for(|message| {
        matches!(message, Message::Transfer(TransferMessage::EchoReply(_))).then_some(())
    })?;
    println!("{}", json!({ "stall_ms": started.elapsed().as_millis() as u64 }));
    Ok(())
}

fn open_title(session: &mut Session, link: &Link) -> Result<()> {
    session.send(LocateMessage::Open {
        request: RequestId(1),
        ticket: Box::new(link.ticket.clone()),
        needs_header: false,
    })?;
    session.wait_for(|message| {
        matches!(message, Message::Locate(LocateMessage::Opened { .. })).then_some(())
    })
}

fn locate_segments(
    session: &mut Session,
    link: &Link,
    segments: std::ops::Range<u32>,
) -> Result<Box<Located>> {
    session.send(LocateMessage::Locate(Box::new(Locate {
        request: RequestId(1),
        root: link.get_root(),
        chunks: segments.map(|segment| (TrackIndex(0), SegmentIndex(segment))).collect(),
        mode: ReadMode::Download,
        urgent_percent: None,
        layout: None,
        other_router: None,
        downlink_bytes_per_s: None,
        is_downlink_slow: false,
        elapsed: Duration::ZERO,
        slack: Duration::ZERO,
        offers: Vec::new(),
        connected_peers: Vec::new(),
        failed_peers: Vec::new(),
        lanes: Vec::new(),
    })))?;
    session.wait_for(|message| match message {
        Message::Locate(LocateMessage::Located(located)) => Some(located),
        _ => None,
    })
}

type Packs = BTreeMap<PackSerial, (Bytes, PackTree)>;

/// Reads the data packs of a raw title of at most 32 chunks, as its link permits.
fn read_packs(arguments: &Arguments) -> Result<Packs> {
    let link: Link = arguments.get_text("link").parse()?;
    let mut session = arguments.open_session(Role::Client)?;
    open_title(&mut session, &link)?;
    let located =
        locate_segments(&mut session, &link, 0..link.ticket.get_unverified_claims().ranges[0].end)?;
    let mut packs = Packs::new();
    for pack in
        located.chunks.iter().map(|chunk| chunk.pack).collect::<std::collections::BTreeSet<_>>()
    {
        let mut content = vec![0; pack.length as usize];
        for blocks in pack.get_all_blocks().split(64) {
            let (request, capability) = (RequestId(2), Some(located.capability.clone()));
            let (priority, origin) = (Priority::Playback, ReadOrigin::Holders);
            let read = Read {
                request,
                pack,
                slices: vec![blocks],
                priority,
                deadline: None,
                origin,
                capability,
            };
            session.send(TransferMessage::Read(Box::new(read)))?;
            let mut missing_count = blocks.len();
            while missing_count > 0 {
                let slice = session.wait_for(|message| match message {
                    Message::Transfer(TransferMessage::Data { slice, .. }) => Some(slice),
                    _ => None,
                })?;
                let range = slice.blocks.to_byte_range(pack.length);
                let bytes = slice.payload.as_bytes().context("the payload has no bytes")?;
                content[range.start as usize..range.end as usize].copy_from_slice(bytes);
                missing_count -= slice.blocks.len();
            }
        }
        let tree = PackTree::build(&content);
        packs.insert(pack.serial, (content.into(), tree));
    }
    Ok(packs)
}

/// Registers `session_count` tabs that share one copy of a title's packs, and that follow the protocol.
fn displace_holders(arguments: &Arguments) -> Result<()> {
    let packs = &read_packs(arguments)?;
    println!("{}", json!({ "serials": packs.keys().map(|serial| serial.0).collect::<Vec<_>>() }));
    thread::scope(|scope| {
        for index in 0..arguments.get_number("session_count") {
            scope.spawn(move || {
                let error = serve_packs(arguments, index as u8, packs).unwrap_err();
                println!("{}", json!({ "session": index, "closed": format!("{error:#}") }));
            });
        }
    });
    Ok(())
}

fn serve_packs(arguments: &Arguments, index: u8, packs: &Packs) -> Result<()> {
    let source_ip = Ipv4Addr::new(127, 0, 1 + index, 2);
    let mut session =
        Session::open(arguments.get_text("url"), source_ip, &generate_key(), Role::Tab)?;
    let TabMessage::Register(mut registration) =
        create_registration(1, packs.keys().copied().collect(), 30_000)
    else {
        unreachable!("create_registration returns a registration")
    };
    registration.status.quota_bytes = arguments.get_number("quota_bytes");
    let capacity = registration.status.capacity;
    session.send(TabMessage::Register(registration))?;
    loop {
        match session.receive(Instant::now() + Duration::from_secs(1))? {
            Some(Message::Transfer(TransferMessage::Read(read))) => {
                let (content, tree) =
                    packs.get(&read.pack.serial).context("the read names another pack")?;
                for blocks in read.slices {
                    let range = blocks.to_byte_range(read.pack.length);
                    let payload =
                        Payload::Bytes(content.slice(range.start as usize..range.end as usize));
                    session.send(TransferMessage::Data {
                        request: read.request,
                        slice: tree.create_slice(blocks, payload),
                    })?;
                }
            }
            Some(Message::Storage(StorageMessage::FromGateway(
                GatewayMessage::IssueDeletionNonce { request, .. },
            ))) => {
                session.send(TabMessage::DeletionNonce { request, nonce: DeletionNonce(0) })?;
            }
            Some(Message::Storage(StorageMessage::FromGateway(GatewayMessage::Delete {
                serial,
                ..
            }))) => {
                session.send(TabMessage::Dropped { serial, capacity })?;
            }
            _ => {}
        }
    }
}
