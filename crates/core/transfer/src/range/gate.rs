//! The checks that routers and edges apply to a read on their range endpoint.

use std::{net::IpAddr, time::Duration};

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{
    ConnectionId, Priority, Timestamp,
    range::{RangeKey, RangeRead},
    session::{get_client_network, is_local_network},
    transfer::{Read, ReadOrigin, RefusalReason},
};
use rustc_hash::FxHashMap;

use crate::{Issuers, RelayBucket, SeekBucket, authorization::check_expiry};

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// It outlives its connections until it is full again, so that reconnecting gains nothing.
#[derive(Debug, Default)]
struct Quota {
    bytes: RelayBucket,
    seek_bytes: SeekBucket,
}

#[derive(Debug)]
pub struct RangeGate {
    /// `None` in an edge that has not joined.
    key: Option<RangeKey>,
    uplink_bytes_per_s: u64,
    has_address_limits: bool,
    client_networks: FxHashMap<ConnectionId, IpAddr>,
    quotas: FxHashMap<IpAddr, Quota>,
    sweep_at: Timestamp,
}

impl RangeGate {
    pub fn new(uplink_bytes_per_s: u64, has_address_limits: bool) -> Self {
        Self {
            key: None,
            uplink_bytes_per_s,
            has_address_limits,
            client_networks: FxHashMap::default(),
            quotas: FxHashMap::default(),
            sweep_at: Timestamp::default(),
        }
    }

    pub fn set_key(&mut self, key: Option<RangeKey>) {
        self.key = key;
    }

    pub fn add_client(&mut self, connection: ConnectionId, remote_ip: IpAddr) {
        self.client_networks.insert(connection, get_client_network(remote_ip));
    }

    pub fn remove_client(&mut self, connection: ConnectionId) {
        self.client_networks.remove(&connection);
    }

    pub fn has_client(&self, connection: ConnectionId) -> bool {
        self.client_networks.contains_key(&connection)
    }

    pub fn count_clients(&self) -> usize {
        self.client_networks.len()
    }

    /// Returns the read at the priority that its capability and its address's quota allow.
    ///
    /// The token authenticates the whole capability, so its signature needs no check.
    pub fn admit_read(
        &mut self,
        now: Timestamp,
        issuers: &impl Issuers,
        connection: ConnectionId,
        RangeRead { token, mut read }: RangeRead,
    ) -> Result<Read, RefusalReason> {
        let key = self.key.as_ref().ok_or(RefusalReason::Busy)?;
        let network = *self.client_networks.get(&connection).ok_or(RefusalReason::Denied)?;
        let signed = read.capability.as_ref().ok_or(RefusalReason::Denied)?;
        let capability = signed.get_unverified();
        let is_granted = key.is_token_valid(token, signed)
            && matches!(read.origin, ReadOrigin::Upstream | ReadOrigin::UpstreamIfIdle)
            && !read.slices.is_empty()
            && read.is_valid()
            && read.slices.iter().all(|blocks| capability.grant.covers(read.pack.serial, *blocks));
        if !is_granted {
            return Err(RefusalReason::Denied);
        }
        check_expiry(now, issuers, capability.expiry)?;
        read.priority = read.priority.max(capability.grant.priority).max(Priority::Seek);
        if self.has_address_limits && !is_local_network(network) {
            self.spend_quota(now, network, &mut read)?;
        }
        Ok(read)
    }

    fn spend_quota(
        &mut self,
        now: Timestamp,
        network: IpAddr,
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        if self.sweep_at <= now {
            self.sweep_at = now + SWEEP_INTERVAL;
            self.quotas.retain(|_, quota| {
                !(quota.bytes.0.is_full(now) && quota.seek_bytes.0.is_full(now))
            });
        }
        let quota = self.quotas.entry(network).or_default();
        let byte_count = f64::from(read.get_block_count() * BLOCK_LENGTH);
        if !quota.bytes.try_spend(now, byte_count, self.uplink_bytes_per_s) {
            return Err(RefusalReason::Busy);
        }
        if read.priority == Priority::Seek
            && !quota.seek_bytes.try_spend(now, byte_count, self.uplink_bytes_per_s)
        {
            read.priority = Priority::Playback;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use blindcast_format::{
        BlockRange, PackId, PackRef, PackSerial, PeerId, PublicKey, SigningKey,
    };
    use blindcast_protocol::{
        RequestId,
        capability::{Capability, ClockId, ClockReading, ReadGrant, SignedCapability},
    };

    use super::*;

    const SERVER: PeerId = PeerId([1; 16]);
    const BLOCKS: BlockRange = BlockRange { start: 64, end: 192 };
    const EXPIRY: Timestamp = Timestamp(30_000_000);

    struct LocalClock;

    impl Issuers for LocalClock {
        fn is_capability_key(&self, _: PublicKey) -> bool {
            true
        }

        fn read_clock(&self, now: Timestamp, _: ClockId) -> Option<Timestamp> {
            Some(now)
        }
    }

    fn create_capability(blocks: BlockRange, priority: Priority) -> SignedCapability {
        let (peer, ranges) = (PeerId([2; 16]), vec![(PackSerial(1), blocks)]);
        let grant = ReadGrant { peer, ranges, priority, is_forwardable: true };
        let expiry = ClockReading { clock: ClockId([0; 8]), time: EXPIRY };
        Arc::new(SigningKey::from_seed(&[3; 32]).sign(Capability { grant, expiry }))
    }

    fn create_read(server: PeerId, granted: Priority) -> RangeRead {
        let capability = create_capability(BLOCKS, granted);
        let token = RangeKey::derive(&[4; 32], server).create_token(&capability);
        let read = Read {
            request: RequestId(1),
            pack: PackRef { serial: PackSerial(1), id: PackId([5; 32]), length: 1 << 24 },
            slices: vec![BLOCKS],
            priority: Priority::Fill,
            deadline: None,
            origin: ReadOrigin::Upstream,
            capability: Some(capability),
        };
        RangeRead { token, read }
    }

    /// Connections 0 and 1 share an address.
    fn create_gate() -> RangeGate {
        let mut gate = RangeGate::new(125_000_000, true);
        gate.set_key(Some(RangeKey::derive(&[4; 32], SERVER)));
        for (connection, host) in [(0, 1), (1, 1), (2, 2)] {
            gate.add_client(ConnectionId(connection), [192, 0, 2, host].into());
        }
        gate
    }

    #[test]
    fn token_grants_only_its_capability_on_its_server_until_the_expiry() {
        let admit = |now, request| {
            let read = create_gate().admit_read(now, &LocalClock, ConnectionId(0), request);
            read.map(|read| read.priority)
        };
        let now = Timestamp(EXPIRY.0 - 1);
        for granted in [Priority::Seek, Priority::Playback] {
            assert_eq!(admit(now, create_read(SERVER, granted)), Ok(granted));
        }
        assert_eq!(admit(EXPIRY, create_read(SERVER, Priority::Seek)), Err(RefusalReason::Expired));
        let alterations: [fn(&mut RangeRead); 6] = [
            |request| *request = create_read(PeerId([9; 16]), Priority::Seek),
            |request| request.read.slices = vec![BlockRange { start: 191, end: 193 }],
            |request| request.read.pack.serial = PackSerial(2),
            |request| request.read.origin = ReadOrigin::Holders,
            |request| request.read.capability = None,
            |request| {
                let blocks = BlockRange { start: 0, ..BLOCKS };
                request.read.capability = Some(create_capability(blocks, Priority::Seek))
            },
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut request = create_read(SERVER, Priority::Seek);
            alter(&mut request);
            assert_eq!(admit(now, request), Err(RefusalReason::Denied), "alteration {index}");
        }
    }

    #[test]
    fn connections_of_one_address_lose_seek_priority_and_are_then_refused() {
        let mut gate = create_gate();
        let mut admit = |connection| {
            let request = create_read(SERVER, Priority::Seek);
            let read =
                gate.admit_read(Timestamp(0), &LocalClock, ConnectionId(connection), request);
            read.map(|read| read.priority)
        };
        let actual = Vec::from_iter((0..17).map(|index| admit(index % 2)));
        assert_eq!(actual[..8], [Ok(Priority::Seek); 8]);
        assert_eq!(actual[8..16], [Ok(Priority::Playback); 8]);
        assert_eq!((actual[16], admit(2)), (Err(RefusalReason::Busy), Ok(Priority::Seek)));
    }
}
