//! Assignment of packs to coordinators by rendezvous hashing.

use blindcast_format::PackSerial;
use blindcast_protocol::RouterId;

/// Packs are assigned in this many groups, so that a lookup is one index operation.
pub const PARTITION_COUNT: u64 = 1024;

#[derive(Default)]
pub struct Partitions {
    own_id: Option<RouterId>,
    routers: Vec<RouterId>,
    /// Coordinator of each partition; empty while no router is live.
    coordinators: Vec<RouterId>,
}

impl Partitions {
    /// Returns whether the assignment changed.
    pub fn assign(&mut self, own_id: RouterId, routers: Vec<RouterId>) -> bool {
        if routers == self.routers {
            return false;
        }
        let find_coordinator = |partition: u64| {
            routers
                .iter()
                .copied()
                .max_by_key(|router| mix_bits(partition << 16 | u64::from(router.0)))
        };
        self.coordinators = (0..PARTITION_COUNT).filter_map(find_coordinator).collect();
        (self.own_id, self.routers) = (Some(own_id), routers);
        true
    }

    pub fn get_router_count(&self) -> usize {
        self.routers.len()
    }

    pub fn get_coordinator(&self, serial: PackSerial) -> Option<RouterId> {
        self.coordinators.get((serial.0 % PARTITION_COUNT) as usize).copied()
    }

    pub fn is_own(&self, serial: PackSerial) -> bool {
        self.own_id.is_some() && self.get_coordinator(serial) == self.own_id
    }
}

/// The SplitMix64 finalizer. Routers of different versions must agree on it.
pub fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_only_the_packs_of_a_removed_router() {
        let assign = |router_count: u16| {
            let mut partitions = Partitions::default();
            partitions.assign(RouterId(0), (0..router_count).map(RouterId).collect());
            partitions.coordinators
        };
        let (before, after) = (assign(12), assign(11));
        assert!(before.iter().zip(&after).all(|(old, new)| old == new || *old == RouterId(11)));
        for router in (0..12).map(RouterId) {
            let partition_count = before.iter().filter(|owner| **owner == router).count();
            assert!((55..=115).contains(&partition_count), "{router:?} has {partition_count}");
        }
    }
}
