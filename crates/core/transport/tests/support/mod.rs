//! Fixtures that the tests share.

#![allow(dead_code, unreachable_pub, reason = "each test crate uses a part of this module")]

use blindcast_format::{BlockRange, Payload, Slice};
use blindcast_protocol::{
    ConnectionId, Message, RequestId, Timestamp, session::SessionMessage, transfer::TransferMessage,
};
use blindcast_transport::{ConnectionKind, Limits, Multiplexer, Transmit};

pub const CONNECTIONS: [ConnectionId; 3] = [ConnectionId(1), ConnectionId(2), ConnectionId(3)];
pub const START: Timestamp = Timestamp(1_000_000_000);

/// An offer in the form that Chromium writes, with every kind of candidate.
pub const BROWSER_SDP: &str = "v=0\r
o=- 42 2 IN IP4 127.0.0.1\r
s=-\r
t=0 0\r
a=group:BUNDLE 0\r
m=application 50001 UDP/DTLS/SCTP webrtc-datachannel\r
c=IN IP4 203.0.113.7\r
a=candidate:1 1 udp 2113937151 00010203-0405-4607-8809-0a0b0c0d0e0f.local 50000 typ host generation 0\r
a=candidate:2 1 udp 1677729535 203.0.113.7 50001 typ srflx raddr 0.0.0.0 rport 0 generation 0\r
a=candidate:3 1 tcp 1518280447 192.168.1.2 9 typ host tcptype active\r
a=candidate:4 1 UDP 41885439 2001:db8::1 50002 typ relay raddr :: rport 0\r
a=ice-ufrag:a+B/\r
a=ice-pwd:0123456789abcdefghijklmn\r
a=ice-options:trickle\r
a=fingerprint:sha-256 00:01:02:03:04:05:06:07:08:09:0A:0B:0C:0D:0E:0F:10:11:12:13:14:15:16:17:18:19:1A:1B:1C:1D:1E:1F\r
a=setup:actpass\r
a=mid:0\r
a=sctp-port:5000\r
";

/// Returns a multiplexer whose `CONNECTIONS` are writable data channels.
pub fn create_multiplexer(limits: Limits) -> Multiplexer {
    let mut multiplexer = Multiplexer::new(limits);
    for connection in CONNECTIONS {
        multiplexer.add_connection(connection, ConnectionKind::DataChannel);
        multiplexer.set_writable(connection, true);
    }
    multiplexer
}

pub fn create_data(request: u64, length: usize) -> Message {
    let payload = Payload::Bytes((0..length).map(|index| (index % 251) as u8).collect());
    let slice = Slice { blocks: BlockRange { start: 0, end: 1 }, proof: Vec::new(), payload };
    TransferMessage::Data { request: RequestId(request), slice }.into()
}

pub fn create_ping() -> Message {
    SessionMessage::Ping { sequence: 1 }.into()
}

pub fn drain_frames(multiplexer: &mut Multiplexer, now: Timestamp) -> Vec<(ConnectionId, Vec<u8>)> {
    std::iter::from_fn(|| match multiplexer.poll_transmit(now)? {
        Transmit::Frame { connection, frame } => Some((connection, frame)),
        Transmit::Data { .. } => unreachable!("no range connection is added"),
        Transmit::Close { connection } => panic!("unexpected close of {connection:?}"),
    })
    .collect()
}
