//! The placement policy: the cost of giving a pack's next replica to a tab.
//!
//! Readers and repairs stripe over all holders, so their speed depends on the sum of the holders'
//! uplinks. The policy steers that sum to the same value for every pack. It avoids two
//! slow holders, which would be left alone with the pack when the fast one departs. It spreads
//! the tabs that every viewer can reach over as many packs as it can. While space allows, it fills
//! tabs in proportion to their uplinks, so that each can send its packs in about the same time.

use blindcast_protocol::{
    nat::{NatBehavior, NatProfile},
    storage::REPLICA_COUNT,
};

/// Uplinks above this rate do not shorten a seek.
const MAX_USEFUL_UPLINK_KBIT_S: u32 = 200_000;

/// Weight of the holders' uplinks summing to less than the target. This and every other weighted
/// term of the cost lies between 0 and about 1.
const SHORTFALL_WEIGHT: f32 = 2.0;

/// Weight of the holders' uplinks summing to more than the target.
const EXCESS_WEIGHT: f32 = 1.0;

/// Weight of a second holder with under half of the mean uplink.
const SECOND_SLOW_HOLDER_WEIGHT: f32 = 1.0;

/// Weight of the tab's used quota, over its uplink relative to the mean.
const FILL_WEIGHT: f32 = 0.4;

/// The same where the tab is likely to become the pack's only source.
const SOLE_SOURCE_FILL_WEIGHT: f32 = 4.0;

/// Share of the quota that is then added to the used one, so that of two empty tabs the faster wins.
const SOLE_SOURCE_FILL_OFFSET: f32 = 0.125;

/// Weight of the inverse of the tab's free share, which keeps space for bursts on fast tabs too.
const HEADROOM_WEIGHT: f32 = 0.2;

/// Weight of the tab's used copy slots.
const LOAD_WEIGHT: f32 = 0.3;

/// Weight of the rate at which tabs of the same age depart, over the mean.
const DEPARTURE_WEIGHT: f32 = 1.0;

/// Weight of the kinds of NAT that reach no holder.
const UNREACHED_WEIGHT: f32 = 1.0;

/// Cost of the uplinks from which a faster tab is worth a short wait.
const SLOW_HOLDERS_COST: f32 = 1.0;

/// The fastest tabs that offer this multiple of the used space define the target.
const TARGET_SPACE_FACTOR: f32 = 1.4;

/// Lower bound of those tabs' share of all space, so that a small catalog is not put on a few tabs.
const MIN_TARGET_SHARE: f32 = 0.6;

/// The uplinks that placement can expect, in kbit/s.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UplinkProfile {
    slow: f32,
    fast: f32,
    target_sum: f32,
}

impl Default for UplinkProfile {
    fn default() -> Self {
        Self { slow: 0.0, fast: MAX_USEFUL_UPLINK_KBIT_S as f32, target_sum: 1.0 }
    }
}

impl UplinkProfile {
    /// `tabs` lists the uplink in kbit/s and the quota of each tab.
    pub(crate) fn compute(mut tabs: Vec<(u32, u64)>, used_bytes: u64) -> Self {
        tabs.sort_unstable_by(|left, right| right.cmp(left));
        let quota_bytes: f32 = tabs.iter().map(|(_, quota)| *quota as f32).sum();
        let mut profile = Self { ..Self::default() };
        if quota_bytes == 0.0 {
            return profile;
        }
        let target_bytes = (used_bytes as f32 * TARGET_SPACE_FACTOR)
            .clamp(quota_bytes * MIN_TARGET_SHARE, quota_bytes);
        let (mut bytes, mut weighted_sum) = (0.0, 0.0);
        for (uplink_kbit_s, quota) in tabs {
            let uplink = get_useful_uplink(uplink_kbit_s);
            // The 10th and 90th percentiles.
            if bytes <= 0.1 * target_bytes {
                profile.fast = uplink;
            }
            if bytes <= 0.9 * target_bytes {
                profile.slow = uplink;
            }
            weighted_sum += uplink * (quota as f32).min(target_bytes - bytes).max(0.0);
            bytes += quota as f32;
        }
        Self {
            target_sum: (REPLICA_COUNT as f32 * weighted_sum / target_bytes).max(1.0),
            ..profile
        }
    }

    /// Returns half of the mean uplink. A last replica on a slower tab takes long to copy.
    pub(crate) fn get_slow_threshold_kbit_s(&self) -> u32 {
        self.get_mean_kbit_s() / 2
    }

    fn get_mean_kbit_s(&self) -> u32 {
        (self.target_sum / REPLICA_COUNT as f32) as u32
    }

    pub(crate) fn compute_cost(&self, holders: &HolderSet, candidate: &Candidate) -> f32 {
        let relative_uplink = get_useful_uplink(candidate.uplink_kbit_s.max(1))
            / self.get_mean_kbit_s().max(1) as f32;
        let fill_cost = if holders.waived_count > 0 || holders.is_repair_behind {
            SOLE_SOURCE_FILL_WEIGHT * (candidate.fill_ratio + SOLE_SOURCE_FILL_OFFSET)
        } else {
            FILL_WEIGHT * candidate.fill_ratio
        };
        self.compute_uplink_cost(holders, candidate.uplink_kbit_s)
            + UNREACHED_WEIGHT * holders.compute_unreached_ratio(candidate.nat)
            + fill_cost / relative_uplink
            + HEADROOM_WEIGHT / (1.0 - candidate.fill_ratio).max(f32::EPSILON)
            + LOAD_WEIGHT * candidate.load_ratio
            + DEPARTURE_WEIGHT * candidate.departure_ratio
    }

    /// Returns whether a tab with `uplink_kbit_s` would leave the pack so slow that a faster tab is
    /// worth a short wait.
    pub(crate) fn is_too_slow(&self, holders: &HolderSet, uplink_kbit_s: u32) -> bool {
        uplink_kbit_s < self.get_mean_kbit_s()
            && self.compute_uplink_cost(holders, uplink_kbit_s) >= SLOW_HOLDERS_COST
    }

    fn compute_uplink_cost(&self, holders: &HolderSet, uplink_kbit_s: u32) -> f32 {
        let sum = holders.uplink_sum + get_useful_uplink(uplink_kbit_s);
        let target_count = REPLICA_COUNT - holders.waived_count;
        let later_count = target_count.saturating_sub(holders.count + 1);
        let target_sum = self.target_sum * target_count as f32 / REPLICA_COUNT as f32;
        let shortfall = target_sum - (sum + later_count as f32 * self.fast);
        let excess = sum + later_count as f32 * self.slow - target_sum;
        let uplink_cost = (SHORTFALL_WEIGHT * shortfall).max(EXCESS_WEIGHT * excess).max(0.0);
        let is_slow = |uplink_kbit_s| uplink_kbit_s < self.get_slow_threshold_kbit_s();
        let is_second_slow =
            holders.min_uplink_kbit_s.is_some_and(is_slow) && is_slow(uplink_kbit_s);
        uplink_cost / target_sum + if is_second_slow { SECOND_SLOW_HOLDER_WEIGHT } else { 0.0 }
    }
}

/// The holders that a pack already has.
#[derive(Clone, Copy, Default)]
pub(crate) struct HolderSet {
    /// The number by which the pack's target is below `REPLICA_COUNT`.
    waived_count: usize,
    /// The pack may lose further holders before it is copied again.
    is_repair_behind: bool,
    uplink_sum: f32,
    min_uplink_kbit_s: Option<u32>,
    count: usize,
    nats: [NatProfile; REPLICA_COUNT - 1],
}

impl HolderSet {
    /// Returns the empty set of a pack that is kept on `target_count` tabs.
    pub(crate) fn new(target_count: usize, is_repair_behind: bool) -> Self {
        Self { waived_count: REPLICA_COUNT - target_count, is_repair_behind, ..Self::default() }
    }

    /// Returns the share of the kinds of viewers behind NATs that reach neither a holder nor `nat`.
    fn compute_unreached_ratio(&self, nat: NatProfile) -> f32 {
        let viewers = [NatBehavior::Restricted, NatBehavior::Symmetric]
            .map(|ipv4| [false, true].map(|has_ipv6| NatProfile { ipv4, has_ipv6 }));
        let (viewers, holders) =
            (viewers.as_flattened(), self.nats[..self.count].iter().chain([&nat]));
        let unreached = viewers
            .iter()
            .filter(|viewer| holders.clone().all(|holder| !viewer.can_connect(*holder)));
        unreached.count() as f32 / viewers.len() as f32
    }

    pub(crate) fn add(&mut self, uplink_kbit_s: u32, nat: NatProfile) {
        if self.count < REPLICA_COUNT - 1 {
            self.nats[self.count] = nat;
            self.count += 1;
            self.min_uplink_kbit_s =
                Some(uplink_kbit_s.min(self.min_uplink_kbit_s.unwrap_or(u32::MAX)));
            self.uplink_sum += get_useful_uplink(uplink_kbit_s);
        }
    }
}

pub(crate) struct Candidate {
    pub(crate) uplink_kbit_s: u32,
    pub(crate) nat: NatProfile,
    /// Used share of the quota.
    pub(crate) fill_ratio: f32,
    /// Used share of the copy slots.
    pub(crate) load_ratio: f32,
    /// The rate at which tabs of its age depart, over the mean.
    pub(crate) departure_ratio: f32,
}

fn get_useful_uplink(uplink_kbit_s: u32) -> f32 {
    uplink_kbit_s.min(MAX_USEFUL_UPLINK_KBIT_S) as f32
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const UPLINKS_KBIT_S: [u32; 4] = [3_000, 10_000, 30_000, 100_000];

    #[test]
    fn slow_tab_gets_the_third_replica_of_fast_holders_unless_repair_is_behind() {
        let tabs = [10_000, 30_000, 30_000, 100_000].map(|uplink_kbit_s| (uplink_kbit_s, 100));
        let profile = UplinkProfile::compute(tabs.into(), 300);
        let choose_third = |is_repair_behind| {
            let mut holders = HolderSet::new(REPLICA_COUNT, is_repair_behind);
            holders.add(30_000, NatProfile::default());
            holders.add(100_000, NatProfile::default());
            tabs.map(|(uplink_kbit_s, _)| uplink_kbit_s).into_iter().min_by_key(|&uplink_kbit_s| {
                let (nat, fill_ratio, load_ratio, departure_ratio) = Default::default();
                let tab = Candidate { uplink_kbit_s, nat, fill_ratio, load_ratio, departure_ratio };
                profile.compute_cost(&holders, &tab).to_bits()
            })
        };
        assert_eq!(choose_third(false), Some(10_000));
        assert!(choose_third(true) >= Some(30_000));
    }

    #[test]
    fn slower_holders_never_get_a_slower_third_one() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let tabs = (0..20).map(|_| (UPLINKS_KBIT_S[random.random_range(0..4)], 100)).collect();
            let profile = UplinkProfile::compute(tabs, random.random_range(0..2000));
            let choose_third = |holder_kbit_s| {
                let mut holders = HolderSet::default();
                (0..2).for_each(|_| holders.add(holder_kbit_s, NatProfile::default()));
                assert!(!profile.is_too_slow(&holders, UPLINKS_KBIT_S[3]));
                let get_cost = |uplink_kbit_s| profile.compute_uplink_cost(&holders, uplink_kbit_s);
                UPLINKS_KBIT_S
                    .into_iter()
                    .min_by(|left, right| get_cost(*left).total_cmp(&get_cost(*right)))
            };
            assert!(UPLINKS_KBIT_S.into_iter().rev().map(choose_third).is_sorted(), "{profile:?}");
        }
    }
}
