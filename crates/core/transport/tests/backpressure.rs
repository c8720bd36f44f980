//! Reads that arrive while a node has many unsent bytes.

mod support;

use blindcast_format::{PackId, PackRef, PackSerial};
use blindcast_protocol::{
    ConnectionId, Message, Priority, RequestId, Timestamp,
    storage::TabMessage,
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use blindcast_transport::{ConnectionKind, Limits, Multiplexer, Transmit};
use support::create_data;

const SESSION: ConnectionId = ConnectionId(1);
const CHANNEL: ConnectionId = ConnectionId(2);

fn create_multiplexer() -> Multiplexer {
    let mut multiplexer = Multiplexer::new(Limits { busy_queued_length: 10, ..Limits::default() });
    for (connection, kind) in
        [(SESSION, ConnectionKind::WebSocket), (CHANNEL, ConnectionKind::DataChannel)]
    {
        multiplexer.add_connection(connection, kind);
        multiplexer.set_writable(connection, true);
    }
    multiplexer
}

/// Returns the messages that `receiver` delivers.
fn transfer_frames(sender: &mut Multiplexer, receiver: &mut Multiplexer) -> Vec<Message> {
    let mut messages = Vec::new();
    while let Some(Transmit::Frame { connection, frame }) = sender.poll_transmit(Timestamp(0)) {
        receiver.receive_frame(connection, &frame, |message| messages.push(message));
    }
    messages
}

fn is_read_delivered(tab: &mut Multiplexer, connection: ConnectionId) -> bool {
    is_pack_read_delivered(tab, connection, 1 << 20)
}

fn is_pack_read_delivered(tab: &mut Multiplexer, connection: ConnectionId, length: u32) -> bool {
    let pack = PackRef { serial: PackSerial(0), id: PackId([0; 32]), length };
    let (slices, origin) = (vec![pack.get_all_blocks()], ReadOrigin::Store);
    let read = Read {
        deadline: None,
        request: RequestId(7),
        pack,
        slices,
        priority: Priority::Seek,
        origin,
        capability: None,
    };
    let mut reader = create_multiplexer();
    reader.send(connection, Priority::Control, TransferMessage::Read(Box::new(read)).into());
    !transfer_frames(&mut reader, tab).is_empty()
}

#[test]
fn refuses_reads_on_data_channels_until_their_queues_drain() {
    let mut tab = create_multiplexer();
    tab.send(CHANNEL, Priority::Seek, TabMessage::Padding(vec![0; 100].into()).into());
    assert!(!is_read_delivered(&mut tab, CHANNEL));
    assert!(!is_pack_read_delivered(&mut tab, CHANNEL, 1));
    assert!(is_read_delivered(&mut tab, SESSION));
    let expected = TransferMessage::Refuse { request: RequestId(7), reason: RefusalReason::Busy };
    let replies = transfer_frames(&mut tab, &mut create_multiplexer());
    assert_eq!(replies[0].encode(), Message::from(expected).encode());
    assert!(is_read_delivered(&mut tab, CHANNEL));
}

#[test]
fn refuses_reads_of_a_trusted_session_only_behind_data_of_their_priority() {
    let mut tab = create_multiplexer();
    let length = Limits::default().max_queued_payload_length / 2;
    tab.send(SESSION, Priority::Playback, create_data(1, length));
    assert!(is_read_delivered(&mut tab, SESSION));
    tab.send(SESSION, Priority::Seek, create_data(2, length));
    assert!(!is_read_delivered(&mut tab, SESSION));
    assert!(is_pack_read_delivered(&mut tab, SESSION, 1), "a challenge was refused");
    tab.discard(SESSION, RequestId(2), None);
    assert!(is_read_delivered(&mut tab, SESSION));
}

#[test]
fn trusted_session_drops_its_least_urgent_data_instead_of_failing() {
    let mut router =
        Multiplexer::new(Limits { max_queued_payload_length: 300, ..Limits::default() });
    router.add_connection(SESSION, ConnectionKind::WebSocket);
    let priorities =
        [Priority::Bulk, Priority::Seek, Priority::Seek, Priority::Seek, Priority::Seek];
    for (request, priority) in (0..).zip(priorities) {
        router.send(SESSION, priority, create_data(request, 100));
    }
    assert!(router.poll_failure().is_none());
    router.set_writable(SESSION, true);
    let replies = transfer_frames(&mut router, &mut create_multiplexer());
    let refusals = [0, 4].map(|request| {
        TransferMessage::Refuse { request: RequestId(request), reason: RefusalReason::Busy }.into()
    });
    let expected = refusals.into_iter().chain([1, 2, 3].map(|request| create_data(request, 100)));
    let expected = Vec::from_iter(expected.map(|message| message.encode()));
    assert_eq!(Vec::from_iter(replies.iter().map(Message::encode)), expected);
}
