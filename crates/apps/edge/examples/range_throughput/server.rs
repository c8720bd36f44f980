//! The measured server: an edge's listener, driver, gate and cache, with a pack in that cache.

use std::{net::SocketAddr, path::Path, sync::Arc};

use blindcast_format::{
    BLOCK_LENGTH, BlockRange, PackId, PackRef, PackSerial, Payload, PeerId, PublicKey, SigningKey,
    Slice,
};
use blindcast_https::{ConnectionLimiter, ConnectionLimits, RangeListener, TlsConfig};
use blindcast_native::{Driver, DriverConfig, has_several_cores};
use blindcast_protocol::{
    Input, Message, Node, Outbox, Output, Priority, RequestId, Timestamp,
    capability::{Capability, ClockId, ClockReading, ReadGrant},
    range::{RangeKey, RangeMessage, RangeRead},
    transfer::{Read, ReadOrigin},
};
use blindcast_transfer::{Issuers, Proxy, RangeGate, SendOrder, UNIT_BLOCK_COUNT};
use tokio::runtime::Builder;

pub(crate) const NODE_THREAD_NAME: &str = "node";

/// A segment of 2 s at 6 Mbit/s.
pub(crate) const SEGMENT_BLOCK_COUNT: u32 = 92;

/// Together they exceed a core's cache, as a premiere's segments do.
pub(crate) const SEGMENT_COUNT: u32 = 10;

fn create_pack() -> (PackRef, Slice) {
    let blocks = BlockRange { start: 0, end: SEGMENT_COUNT * SEGMENT_BLOCK_COUNT };
    let payload = Payload::Bytes(vec![7; (blocks.end * BLOCK_LENGTH) as usize].into());
    let (id, length) = (PackId(payload.compute_hash()), payload.len() as u32);
    (PackRef { serial: PackSerial(1), id, length }, Slice { blocks, proof: Vec::new(), payload })
}

fn derive_key() -> RangeKey {
    RangeKey::derive(&[1; 32], PeerId([1; 16]))
}

/// Returns the body of a request for the first `block_count` blocks of each segment.
pub(crate) fn create_requests(block_count: u32) -> Vec<Vec<u8>> {
    let (pack, _) = create_pack();
    let (peer, ranges) = (PeerId([2; 16]), vec![(pack.serial, pack.get_all_blocks())]);
    let grant = ReadGrant { peer, ranges, priority: Priority::Seek, is_forwardable: true };
    let expiry = ClockReading { clock: ClockId([0; 8]), time: Timestamp(u64::MAX) };
    let capability = Arc::new(SigningKey::from_seed(&[3; 32]).sign(Capability { grant, expiry }));
    let create_request = |BlockRange { start, .. }| {
        let read = Read {
            request: RequestId(1),
            pack,
            slices: BlockRange { start, end: start + block_count }
                .split(UNIT_BLOCK_COUNT)
                .collect(),
            priority: Priority::Seek,
            deadline: None,
            origin: ReadOrigin::Upstream,
            capability: Some(capability.clone()),
        };
        let token = derive_key().create_token(&capability);
        Message::from(RangeMessage::Read(Box::new(RangeRead { token, read }))).encode()
    };
    pack.get_all_blocks().split(SEGMENT_BLOCK_COUNT).map(create_request).collect()
}

struct CacheNode {
    gate: RangeGate,
    proxy: Proxy,
    outbox: Outbox,
}

struct LocalClock;

impl Issuers for LocalClock {
    fn is_capability_key(&self, _: PublicKey) -> bool {
        true
    }

    fn read_clock(&self, now: Timestamp, _: ClockId) -> Option<Timestamp> {
        Some(now)
    }
}

impl Node for CacheNode {
    type Event = ();

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        match input {
            Input::RangeAccepted { connection, remote_ip } => {
                self.gate.add_client(connection, remote_ip)
            }
            Input::Received { connection, message: Message::Range(RangeMessage::Read(read)) } => {
                let read = self.gate.admit_read(now, &LocalClock, connection, *read);
                let (read, outbox) = (read.expect("the token is valid"), &mut self.outbox);
                let order = SendOrder { deadline: Some(now), ..SendOrder::default() };
                self.proxy.handle_ordered_read(now, Some(connection), read, order, outbox);
            }
            Input::Closed { connection, .. } => self.gate.remove_client(connection),
            _ => {}
        }
    }

    fn handle_timeout(&mut self, _: Timestamp) {}

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    fn poll_event(&mut self) -> Option<()> {
        None
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

/// With several cores, the node has a thread of its own, as in a router.
pub(crate) fn run_server(address: SocketAddr, directory: &Path) -> anyhow::Result<()> {
    let (mut gate, mut proxy) = (RangeGate::new(u64::MAX, false), Proxy::new(1 << 30));
    let (pack, slice) = create_pack();
    gate.set_key(Some(derive_key()));
    proxy.insert(pack, &slice.verify(&pack)?);
    let node = CacheNode { gate, proxy, outbox: Outbox::default() };
    let (driver, handle) = Driver::new(node, DriverConfig::default())?;
    let (runtime, run_node) =
        (Builder::new_current_thread().enable_all().build()?, driver.run(|_, _, ()| {}));
    if has_several_cores() {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let builder = std::thread::Builder::new().name(NODE_THREAD_NAME.to_owned());
        builder.spawn(move || runtime.block_on(run_node))?;
    } else {
        runtime.spawn(run_node);
    }
    let tls = TlsConfig {
        certificate_file: directory.join("certificate.pem"),
        private_key_file: directory.join("key.pem"),
    };
    let limiter = Arc::new(ConnectionLimiter::new(ConnectionLimits::default()));
    runtime.block_on(async {
        match RangeListener::bind(address, Some(tls), limiter)?.serve(handle, None).await {}
    })
}
