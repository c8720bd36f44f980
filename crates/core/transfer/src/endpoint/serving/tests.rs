//! The limit and the cancellation of store reads.

use blindcast_format::{ChunkId, PackId, PackRef, PackSerial, PeerId, SigningKey};
use blindcast_protocol::{Message, Output, Priority, RouterId, session::PeerAddress};

use super::{
    super::{EndpointConfig, Role},
    *,
};

const ROUTER: ConnectionId = ConnectionId(1);

/// Reads of 1 MiB each, which together exceed what a holder may keep in memory.
const BURST_READ_COUNT: u64 = 1000;

fn create_endpoint() -> Endpoint {
    let urls = vec!["ws://127.0.0.1:1".to_owned()];
    let config = EndpointConfig::new(urls, SigningKey::from_seed(&[1; 32]), Role::Tab, 1);
    Endpoint::new(config, Timestamp(0))
}

fn create_pack(serial: u64) -> PackRef {
    PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 << 20 }
}

fn create_read(request: u64, serial: u64, slices: Vec<BlockRange>, priority: Priority) -> Read {
    let (request, pack, origin) = (RequestId(request), create_pack(serial), ReadOrigin::Store);
    Read { deadline: None, request, pack, slices, priority, origin, capability: None }
}

fn take_tokens(endpoint: &mut Endpoint) -> Vec<ReadToken> {
    Vec::from_iter(endpoint.events.drain(..).filter_map(|event| match event {
        EndpointEvent::ReadRequested { token, .. } => Some(token),
        _ => None,
    }))
}

fn take_refusals(endpoint: &mut Endpoint) -> Vec<RefusalReason> {
    let outputs = std::iter::from_fn(|| endpoint.outbox.pop());
    Vec::from_iter(outputs.filter_map(|output| match output {
        Output::Send {
            message: Message::Transfer(TransferMessage::Refuse { reason, .. }), ..
        } => Some(reason),
        _ => None,
    }))
}

/// Returns the token of a router's read of a whole pack, if the store is asked for it.
fn read_pack(endpoint: &mut Endpoint, serial: u64, priority: Priority) -> Option<ReadToken> {
    let read = create_read(serial, serial, vec![create_pack(serial).get_all_blocks()], priority);
    endpoint.handle_read(Timestamp(0), ROUTER, read);
    take_tokens(endpoint).pop()
}

#[test]
fn burst_of_a_router_is_refused_as_busy_until_the_store_answers() {
    let mut endpoint = create_endpoint();
    let reads =
        (0..BURST_READ_COUNT).map(|serial| read_pack(&mut endpoint, serial, Priority::Playback));
    let tokens = Vec::from_iter(reads.flatten());
    assert!((1..=64).contains(&tokens.len()), "{} reads wait for the store", tokens.len());
    let expected = vec![RefusalReason::Busy; BURST_READ_COUNT as usize - tokens.len()];
    assert_eq!(take_refusals(&mut endpoint), expected);

    let challenge = create_read(0, 0, vec![BlockRange { start: 0, end: 1 }], Priority::Playback);
    endpoint.handle_read(Timestamp(0), ROUTER, challenge);
    assert_eq!(take_tokens(&mut endpoint).len(), 1, "a challenge was refused");

    endpoint.cancel_reads(ROUTER, None);
    assert!(read_pack(&mut endpoint, BURST_READ_COUNT, Priority::Playback).is_none());
    assert!(read_pack(&mut endpoint, BURST_READ_COUNT, Priority::Seek).is_some());
    take_refusals(&mut endpoint);
    tokens.into_iter().for_each(|token| endpoint.complete_read(token, None));
    assert_eq!(take_refusals(&mut endpoint), [], "cancelled reads get no reply");
    assert!(read_pack(&mut endpoint, 0, Priority::Playback).is_some());
}

#[test]
fn repeated_reads_of_a_silent_record_leave_other_packs_readable() {
    let mut endpoint = create_endpoint();
    let mut tokens = Vec::new();
    for _ in 0..BURST_READ_COUNT {
        tokens.extend(read_pack(&mut endpoint, 1, Priority::Seek));
        endpoint.cancel_reads(ROUTER, Some(RequestId(1)));
    }
    assert!(tokens.len() <= 16, "{} reads wait for the record", tokens.len());
    assert!(read_pack(&mut endpoint, 2, Priority::Seek).is_some());
    tokens.into_iter().for_each(|token| endpoint.complete_read(token, None));
    assert!(read_pack(&mut endpoint, 1, Priority::Seek).is_some());
}

#[test]
fn burst_of_tree_requests_leaves_room_for_reads() {
    let mut endpoint = create_endpoint();
    let holder = PeerAddress { id: PeerId([0; 16]), gateway: RouterId(0), standby: None };
    for pack in (0..BURST_READ_COUNT).map(create_pack) {
        let request = TreeRequest {
            holder,
            pack,
            offset: 0,
            length: pack.length,
            chunk_id: ChunkId([0; 32]),
        };
        endpoint.handle_tree_request(ROUTER, &request);
    }
    let tree_count = take_tokens(&mut endpoint).len();
    assert!((1..=32).contains(&tree_count), "{tree_count} trees wait for the store");
    assert!(read_pack(&mut endpoint, 0, Priority::Seek).is_some());
}

#[test]
fn cancellation_marks_only_the_store_reads_that_it_names() {
    let mut endpoint = create_endpoint();
    let slices = [0, 1].map(|start| BlockRange { start, end: start + 1 });
    for (connection, request) in [(1, 1), (1, 2), (2, 1)] {
        let read = create_read(request, 1, slices.to_vec(), Priority::Seek);
        endpoint.handle_read(Timestamp(0), ConnectionId(connection), read);
    }
    let list_cancelled = |endpoint: &Endpoint| {
        let states = endpoint.events.iter().filter_map(|event| match event {
            EndpointEvent::ReadRequested { token, .. } => Some(endpoint.is_read_cancelled(*token)),
            _ => None,
        });
        states.map(u8::from).collect::<Vec<_>>()
    };
    endpoint.cancel_blocks(ConnectionId(1), RequestId(1), slices[1]);
    assert_eq!(list_cancelled(&endpoint), [0, 1, 0, 0, 0, 0]);
    endpoint.cancel_reads(ConnectionId(1), Some(RequestId(2)));
    assert_eq!(list_cancelled(&endpoint), [0, 1, 1, 1, 0, 0]);
    endpoint.cancel_reads(ConnectionId(1), None);
    assert_eq!(list_cancelled(&endpoint), [1, 1, 1, 1, 0, 0]);
}
