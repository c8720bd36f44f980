//! Requests to a range endpoint, which anyone can send, and its responses, which an edge chooses.

use std::{net::IpAddr, sync::Arc};

use blindcast_format::{
    BLOCK_LENGTH, BlockRange, PackId, PackRef, PackSerial, Payload, PeerId, PublicKey, SigningKey,
    Slice,
};
use blindcast_protocol::{
    ConnectionId, Message, Priority, RequestId, Timestamp,
    capability::{Capability, ClockId, ClockReading, ReadGrant},
    range::{RangeKey, RangeMessage, RangeRead},
    transfer::{Read, ReadOrigin, TransferMessage},
};
use blindcast_transfer::{Issuers, RangeGate};
use blindcast_transport::range::{ResponseDecoder, encode_reply, parse_request};

use crate::Target;

const SERIAL: PackSerial = PackSerial(7);
const GRANTED_BLOCKS: BlockRange = BlockRange { start: 4, end: 12 };

pub(crate) const REQUEST: Target = Target {
    name: "range-request",
    check_input: check_request,
    create_seeds: || vec![create_request()],
};

pub(crate) const RESPONSE: Target = Target {
    name: "range-response",
    check_input: check_response,
    create_seeds: || {
        let payload = Payload::Bytes(vec![1; 200].into());
        let slice = Slice { blocks: GRANTED_BLOCKS, proof: vec![[2; 32]], payload };
        let (head, payload) = encode_reply(TransferMessage::Data { request: RequestId(1), slice });
        vec![[head, payload].concat().repeat(2)]
    },
};

struct StoppedClocks;

impl Issuers for StoppedClocks {
    fn is_capability_key(&self, _: PublicKey) -> bool {
        true
    }

    fn read_clock(&self, now: Timestamp, _: ClockId) -> Option<Timestamp> {
        Some(now)
    }
}

fn derive_key() -> RangeKey {
    RangeKey::derive(&[1; 32], PeerId([2; 16]))
}

fn create_request() -> Vec<u8> {
    let (peer, ranges) = (PeerId([3; 16]), vec![(SERIAL, GRANTED_BLOCKS)]);
    let grant = ReadGrant { peer, ranges, priority: Priority::Playback, is_forwardable: true };
    let expiry = ClockReading { clock: ClockId([4; 8]), time: Timestamp(1) };
    let capability = Arc::new(SigningKey::from_seed(&[5; 32]).sign(Capability { grant, expiry }));
    let token = derive_key().create_token(&capability);
    let read = Read {
        request: RequestId(1),
        pack: PackRef { serial: SERIAL, id: PackId([6; 32]), length: 64 * BLOCK_LENGTH },
        slices: GRANTED_BLOCKS.split(2).collect(),
        priority: Priority::Seek,
        deadline: None,
        origin: ReadOrigin::Upstream,
        capability: Some(capability),
    };
    Message::from(RangeMessage::Read(Box::new(RangeRead { token, read }))).encode()
}

/// Only the seed has a valid token, so no input may get more than the seed's grant.
fn check_request(input: &[u8]) -> bool {
    let Ok(request) = parse_request(input) else { return false };
    let (mut gate, connection) = (RangeGate::new(1_000_000, true), ConnectionId(1));
    gate.set_key(Some(derive_key()));
    gate.add_client(connection, IpAddr::from([192, 0, 2, 1]));
    let Ok(read) = gate.admit_read(Timestamp(0), &StoppedClocks, connection, *request) else {
        return false;
    };
    assert!(read.pack.serial == SERIAL && read.priority >= Priority::Playback);
    assert!(read.slices.iter().all(|blocks| GRANTED_BLOCKS.contains(*blocks)));
    true
}

/// The messages must not depend on how the network divides the bytes.
fn check_response(input: &[u8]) -> bool {
    let decode_messages = |chunk_length| {
        let (mut decoder, mut messages) = (ResponseDecoder::default(), Vec::new());
        for chunk in input.chunks(chunk_length) {
            decoder.push_bytes(chunk);
            while let Some(message) = decoder.pop_message().ok()? {
                messages.push(message.encode());
            }
        }
        Some(messages)
    };
    let messages = decode_messages(usize::MAX);
    assert_eq!(messages, decode_messages(3));
    messages.is_some_and(|messages| !messages.is_empty())
}
