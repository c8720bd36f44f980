//! The check of a read's capability.

use std::sync::Arc;

use blindcast_format::{BlockRange, PackId, PackRef, PackSerial, PeerId, PublicKey, SigningKey};
use blindcast_protocol::{
    ConnectionId, Priority, RequestId, Timestamp,
    capability::{Capability, ClockId, ClockReading, ReadGrant},
    transfer::{Read, ReadOrigin, RefusalReason},
};
use blindcast_transfer::{Issuers, ReadAuthorizer};

const VIEWER: PeerId = PeerId([1; 16]);
const CACHE: PeerId = PeerId([2; 16]);
const CLOCK: ClockId = ClockId([3; 8]);
const ROUTER_SEED: [u8; 32] = [4; 32];
const BLOCKS: BlockRange = BlockRange { start: 2, end: 4 };

struct Router;

impl Issuers for Router {
    fn is_capability_key(&self, key: PublicKey) -> bool {
        key == SigningKey::from_seed(&ROUTER_SEED).get_public_key()
    }

    fn read_clock(&self, now: Timestamp, clock: ClockId) -> Option<Timestamp> {
        (clock == CLOCK).then_some(now)
    }
}

fn create_capability(is_forwardable: bool) -> Capability {
    let ranges = vec![(PackSerial(1), BLOCKS)];
    let grant = ReadGrant { peer: VIEWER, ranges, priority: Priority::Playback, is_forwardable };
    Capability { grant, expiry: ClockReading { clock: CLOCK, time: Timestamp(1) } }
}

/// Returns the priority at which a read that asks for the highest one is served.
fn authorize_read(
    capability: Capability,
    signer_seed: [u8; 32],
    reader: PeerId,
    origin: ReadOrigin,
) -> Result<Priority, RefusalReason> {
    let mut read = Read {
        deadline: None,
        request: RequestId(1),
        pack: PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 << 20 },
        slices: vec![BLOCKS],
        priority: Priority::Fill,
        origin,
        capability: Some(Arc::new(SigningKey::from_seed(&signer_seed).sign(capability))),
    };
    ReadAuthorizer::default().authorize_read(
        Timestamp(0),
        &Router,
        (ConnectionId(1), reader),
        &mut read,
    )?;
    Ok(read.priority)
}

#[test]
fn read_is_lowered_to_the_granted_priority() {
    assert_eq!(
        authorize_read(create_capability(true), ROUTER_SEED, VIEWER, ReadOrigin::Store),
        Ok(Priority::Playback)
    );
}

#[test]
fn refuses_another_signer_another_pack_and_an_unknown_clock() {
    let check = |capability, seed| authorize_read(capability, seed, VIEWER, ReadOrigin::Store);
    assert_eq!(check(create_capability(false), [5; 32]), Err(RefusalReason::Denied));
    let mut capability = create_capability(false);
    capability.grant.ranges[0].0 = PackSerial(2);
    assert_eq!(check(capability, ROUTER_SEED), Err(RefusalReason::Denied));
    let mut capability = create_capability(false);
    capability.expiry.clock = ClockId([6; 8]);
    assert_eq!(check(capability, ROUTER_SEED), Err(RefusalReason::Expired));
}

#[test]
fn cache_presents_only_a_forwardable_capability_and_only_upstream() {
    let check = |is_forwardable, origin| {
        authorize_read(create_capability(is_forwardable), ROUTER_SEED, CACHE, origin)
    };
    assert_eq!(check(true, ReadOrigin::Upstream), Ok(Priority::Prefill));
    assert_eq!(check(true, ReadOrigin::Store), Err(RefusalReason::Denied));
    assert_eq!(check(false, ReadOrigin::Upstream), Err(RefusalReason::Denied));
}
