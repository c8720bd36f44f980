//! Messages, frames and session descriptions, which any peer can send.

use blindcast_format::{BlockRange, ClusterId, Payload, Signed, Slice};
use blindcast_protocol::{
    ConnectionId, Message, Priority, RequestId, Timestamp,
    archive::{ArchivePoll, FileLabel, LogPosition, PositionProof, decode_text},
    locate::LocateMessage,
    owner::{Request, RequestResult, Response, decode_value},
    session::SessionMessage,
    signal::SessionDescription,
    transfer::TransferMessage,
};
use blindcast_transport::{
    Candidate, CandidateAddress, CandidateKind, ConnectionKind, Description, DtlsRole, Limits,
    Multiplexer, Transmit,
};

use crate::{Target, fixture::encode_value};

pub(crate) const MESSAGE: Target = Target {
    name: "message",
    check_input: check_message,
    create_seeds: || create_messages().iter().map(Message::encode).collect(),
};

/// The input is used as an owner's request and as a router's answer.
pub(crate) const OWNER_REQUEST: Target = Target {
    name: "owner-request",
    check_input: |input| {
        decode_value::<Request>(input).is_ok() | decode_value::<RequestResult>(input).is_ok()
    },
    create_seeds: || {
        vec![encode_value(&Request::ListTitles), encode_value(&RequestResult::Ok(Response::Done))]
    },
};

pub(crate) const FRAME: Target = Target {
    name: "frame",
    check_input: check_frames,
    create_seeds: || vec![encode_value(&create_frames())],
};

pub(crate) const DESCRIPTION: Target = Target {
    name: "description",
    check_input: check_description,
    create_seeds: || vec![create_description().encode().0.to_vec()],
};

pub(crate) const SDP: Target = Target {
    name: "sdp",
    check_input: check_sdp,
    create_seeds: || vec![create_description().to_sdp().into()],
};

pub(crate) const ARCHIVE_HEADER: Target = Target {
    name: "archive_header",
    check_input: |input| {
        let text = String::from_utf8_lossy(input);
        let label = text.parse::<FileLabel>().ok();
        assert_eq!(label.and_then(|label| label.to_string().parse().ok()), label);
        label.is_some()
            || decode_text::<Signed<ArchivePoll>>(&text).is_some_and(|poll| poll.verify().is_ok())
    },
    create_seeds: || {
        let position = LogPosition {
            cluster: ClusterId([1; 16]),
            history: 2,
            index: 3,
            entry_hash: Some(4),
            term_id: Some(5),
            last_command: None,
            proof: PositionProof::Absent,
        };
        vec![FileLabel { is_snapshot: true, position }.to_string().into()]
    },
};

const CONNECTIONS: [ConnectionId; 3] = [ConnectionId(1), ConnectionId(2), ConnectionId(3)];

fn create_messages() -> [Message; 2] {
    let payload = Payload::Bytes(vec![7; 40].into());
    let slice = Slice { blocks: BlockRange { start: 0, end: 1 }, proof: vec![[1; 32]], payload };
    [
        SessionMessage::Ping { sequence: 1 }.into(),
        TransferMessage::Data { request: RequestId(1), slice }.into(),
    ]
}

fn check_message(input: &[u8]) -> bool {
    let Ok(message) = Message::decode(input) else { return false };
    if let Message::Locate(LocateMessage::ChunkTree(tree)) = &message {
        assert_eq!(tree.compute_chunk_id().is_some(), tree.get_block_count() >= 2);
    }
    let encoding = message.encode();
    assert_eq!(Message::decode(&encoding).unwrap().encode(), encoding);
    true
}

/// The limits are small enough for an input to exceed them.
fn create_multiplexer() -> Multiplexer {
    let mut multiplexer = Multiplexer::new(Limits {
        max_websocket_message_length: 1024,
        max_channel_message_length: 256,
        max_reassembly_length: 1024,
        ..Limits::default()
    });
    let kinds =
        [ConnectionKind::WebSocket, ConnectionKind::DataChannel, ConnectionKind::DataChannel];
    for (connection, kind) in CONNECTIONS.into_iter().zip(kinds) {
        multiplexer.add_connection(connection, kind);
        multiplexer.set_writable(connection, true);
    }
    multiplexer
}

/// Returns frames, each with whether it arrives on the WebSocket.
fn create_frames() -> Vec<(bool, Vec<u8>)> {
    let mut sender = create_multiplexer();
    for (priority, message) in
        [Priority::Control, Priority::Seek].into_iter().zip(create_messages())
    {
        sender.send(CONNECTIONS[0], priority, message);
    }
    let poll_frame = || match sender.poll_transmit(Timestamp(0))? {
        Transmit::Frame { frame, .. } => Some((true, frame)),
        Transmit::Data { .. } | Transmit::Close { .. } => None,
    };
    std::iter::from_fn(poll_frame).collect()
}

/// Frames on two connections must not affect a third connection.
fn check_frames(input: &[u8]) -> bool {
    let Ok(frames) = postcard::from_bytes::<Vec<(bool, Vec<u8>)>>(input) else { return false };
    let mut receiver = create_multiplexer();
    let mut is_accepted = true;
    for (is_websocket, frame) in frames {
        receiver.receive_frame(CONNECTIONS[usize::from(!is_websocket)], &frame, drop);
        while let Some((connection, error)) = receiver.poll_failure() {
            assert_ne!(connection, CONNECTIONS[2], "{error}");
            receiver.remove_connection(connection);
            is_accepted = false;
        }
    }
    let mut messages = Vec::new();
    for (_, frame) in create_frames() {
        receiver.receive_frame(CONNECTIONS[2], &frame, |message| messages.push(message.encode()));
    }
    assert_eq!(messages, create_messages().map(|message| message.encode()));
    is_accepted
}

fn create_description() -> Description {
    let parse_address = |text: &str| CandidateAddress::Ip(text.parse().unwrap());
    let candidates = [
        (CandidateKind::Host, CandidateAddress::Mdns { uuid: [3; 16], port: 50_000 }),
        (CandidateKind::ServerReflexive, parse_address("203.0.113.7:50001")),
        (CandidateKind::Relayed, parse_address("[2001:db8::1]:50002")),
    ];
    Description {
        ufrag: "a+B/".into(),
        password: "0123456789abcdefghijklmn".into(),
        fingerprint: [4; 32],
        role: DtlsRole::Either,
        is_socket_shared: false,
        candidates: candidates.map(|(kind, address)| Candidate { kind, address }).into(),
    }
}

/// A peer's description must not add lines to the SDP that a browser receives.
fn check_description(input: &[u8]) -> bool {
    let Ok(description) = Description::decode(&SessionDescription(input.to_vec().into())) else {
        return false;
    };
    let count_lines = |description: &Description| {
        description.to_sdp().split(['\r', '\n']).count() - 2 * description.candidates.len()
    };
    assert_eq!(count_lines(&description), count_lines(&create_description()));
    assert_eq!(Description::from_sdp(&description.to_sdp()).unwrap().ufrag, description.ufrag);
    true
}

fn check_sdp(input: &[u8]) -> bool {
    let Ok(description) = Description::from_sdp(&String::from_utf8_lossy(input)) else {
        return false;
    };
    assert_eq!(Description::decode(&description.encode()).unwrap().ufrag, description.ufrag);
    true
}
