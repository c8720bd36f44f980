//! Placement of a whole catalog at once, with which a simulation starts.

use blindcast_protocol::{nat::NatProfile, storage::REPLICA_COUNT};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{
    placement::{Candidate, HolderSet, UplinkProfile},
    pool::Pool,
};

/// Placement cost of sharing a region with another holder. It models the coordinators' preference
/// for a gateway in a new region.
const SHARED_REGION_COST: f32 = 0.5;

#[derive(Clone, Copy, Debug)]
pub struct PlannedTab {
    /// Bytes that the tab can have received: its quota, or less for a tab that joined recently.
    pub capacity_bytes: u64,
    pub uplink_kbit_s: u32,
    pub is_direct: bool,
    pub nat: NatProfile,
    pub region: u16,
}

/// Applies the placement policy to packs of `pack_lengths` bytes, in random order.
///
/// Returns for each tab the indices of its packs, ascending. A replica that fits nowhere is omitted.
pub fn plan_placement(tabs: &[PlannedTab], pack_lengths: &[u32], seed: u64) -> Vec<Vec<u32>> {
    let mut random = StdRng::seed_from_u64(seed);
    let direct_tabs = tabs.iter().filter(|tab| tab.is_direct);
    let pack_bytes: u64 = pack_lengths.iter().copied().map(u64::from).sum();
    let profile = UplinkProfile::compute(
        direct_tabs.map(|tab| (tab.uplink_kbit_s, tab.capacity_bytes)).collect(),
        pack_bytes * REPLICA_COUNT as u64,
    );
    let mut free_bytes: Vec<_> = tabs.iter().map(|tab| tab.capacity_bytes).collect();
    let mut pools = [Pool::default(), Pool::default()];
    for (index, tab) in tabs.iter().enumerate() {
        pools[usize::from(!tab.is_direct)].set(index, free_bytes[index]);
    }
    let mut inventories = vec![Vec::new(); tabs.len()];
    let mut packs: Vec<_> = (0..).zip(pack_lengths.iter().copied()).collect();
    packs.shuffle(&mut random);
    for (pack, length) in packs {
        let (mut holders, mut regions) = (HolderSet::default(), Vec::new());
        for _ in 0..REPLICA_COUNT {
            let get_cost = |index: usize| {
                let candidate = Candidate {
                    uplink_kbit_s: tabs[index].uplink_kbit_s,
                    nat: tabs[index].nat,
                    fill_ratio: 1.0 - free_bytes[index] as f32 / tabs[index].capacity_bytes as f32,
                    load_ratio: 0.0,
                    departure_ratio: 1.0,
                };
                profile.compute_cost(&holders, &candidate)
                    + f32::from(regions.contains(&tabs[index].region)) * SHARED_REGION_COST
            };
            let choice = pools.iter().find_map(|pool| {
                let sample = pool.sample(&mut random, length).into_iter();
                let eligible =
                    sample.filter(|index: &usize| inventories[*index].last() != Some(&pack));
                eligible.min_by_key(|index| get_cost(*index).to_bits())
            });
            let Some(index) = choice else { break };
            free_bytes[index] -= u64::from(length);
            pools[usize::from(!tabs[index].is_direct)].set(index, free_bytes[index]);
            regions.push(tabs[index].region);
            inventories[index].push(pack);
            holders.add(tabs[index].uplink_kbit_s, tabs[index].nat);
        }
    }
    inventories.iter_mut().for_each(|inventory| inventory.sort_unstable());
    inventories
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::nat::NatBehavior;

    use super::*;

    #[test]
    fn slow_tabs_hold_less_but_faster_ones_keep_space_for_a_burst() {
        let tabs = Vec::from_iter((0..100).map(|index| PlannedTab {
            capacity_bytes: 100_000,
            uplink_kbit_s: [10_000, 30_000, 30_000, 100_000][index % 4],
            is_direct: true,
            region: 0,
            nat: NatProfile::default(),
        }));
        for (pack_count, free_count) in [(2500, 2500), (3000, 1000)] {
            let inventories = plan_placement(&tabs, &vec![1000; pack_count], 1);
            let slow_free_count: usize =
                inventories.iter().step_by(4).map(|packs| 100 - packs.len()).sum();
            // Even filling leaves 25% of the free space on the slow tabs.
            let percent = 100 * slow_free_count / free_count;
            println!("{percent}");
            assert!((30..70).contains(&percent), "slow tabs have {percent}% of the free space");
        }
    }

    #[test]
    fn spreads_open_tabs_over_more_packs_than_chance_would() {
        let create_tab = |index| {
            let ipv4 = if index % 4 == 0 { NatBehavior::Open } else { NatBehavior::Restricted };
            PlannedTab {
                capacity_bytes: 100_000,
                uplink_kbit_s: 30_000,
                is_direct: true,
                region: 0,
                nat: NatProfile { ipv4, has_ipv6: false },
            }
        };
        let inventories =
            plan_placement(&Vec::from_iter((0..100).map(create_tab)), &[1000; 3000], 1);
        let reached: std::collections::BTreeSet<_> =
            inventories.iter().step_by(4).flatten().collect();
        // Random placement gives 58% of the packs an open holder, and those tabs have room for 83%
        // less their headroom.
        assert!(reached.len() > 2200, "{} of 3000 packs", reached.len());
    }
}
