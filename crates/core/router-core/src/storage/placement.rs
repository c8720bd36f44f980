//! The placement policy: the cost of giving a pack's next replica to a tab.
//!
//! Readers and repairs stripe over all holders, so their speed depends on the sum of the holders'
//! uplinks. The policy steers that sum to the same value for every pack. It avoids two
//! slow holders, which would be left alone with the pack when the fast one departs.

use std::time::Duration;

use blindcast_protocol::storage::REPLICA_COUNT;

/// Candidates that are compared for one replica. It also bounds the share of placements that a
/// tab can attract with a forged measurement.
pub(super) const SAMPLE_COUNT: usize = 8;

/// Uplinks above this rate do not shorten a seek.
const MAX_USEFUL_UPLINK_KBIT_S: u32 = 200_000;

// Weights of the terms, each of which lies between 0 and about 1.
const SHORTFALL_WEIGHT: f32 = 2.0;
const EXCESS_WEIGHT: f32 = 1.0;
const SECOND_SLOW_HOLDER_WEIGHT: f32 = 1.0;
const FILL_WEIGHT: f32 = 0.4;
const LOAD_WEIGHT: f32 = 0.3;
const AGE_WEIGHT: f32 = 0.05;
const SHARED_PREFIX_WEIGHT: f32 = 10.0;

/// Age at which the age term has halved. Real session lengths have a decreasing hazard rate.
const HALF_COST_AGE: Duration = Duration::from_secs(600);

/// The fastest tabs that offer this multiple of the used space define the target.
const TARGET_SPACE_FACTOR: f32 = 1.4;

/// Lower bound of their share of all space, so that a small catalog is not put on a few tabs.
const MIN_TARGET_SHARE: f32 = 0.6;

/// Packs for which a fast tab keeps space. In a full cluster the only other tabs with space are new
/// ones, whose downlinks are too busy for a reconstruction.
const RESERVED_PACK_COUNT: u64 = 2;

/// A tab keeps that reserve only if its quota is this many times larger.
const MIN_QUOTA_PER_RESERVE: u64 = 100;

/// The uplinks that placement can expect, in kbit/s.
#[derive(Clone, Copy, Debug)]
pub(super) struct UplinkProfile {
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
    pub(super) fn compute(mut tabs: Vec<(u32, u64)>, used_bytes: u64) -> Self {
        tabs.sort_unstable_by(|left, right| right.cmp(left));
        let quota_bytes: f32 = tabs.iter().map(|(_, quota)| *quota as f32).sum();
        if quota_bytes == 0.0 {
            return Self::default();
        }
        let target_bytes = (used_bytes as f32 * TARGET_SPACE_FACTOR)
            .clamp(quota_bytes * MIN_TARGET_SHARE, quota_bytes);
        let (mut profile, mut bytes, mut weighted_sum) = (Self::default(), 0.0, 0.0);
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

    /// Returns the bytes of a tab's quota that only reconstructions may use.
    pub(super) fn get_reserved_bytes(
        &self,
        uplink_kbit_s: u32,
        quota_bytes: u64,
        mean_pack_length: u32,
    ) -> u64 {
        let reserved_bytes = RESERVED_PACK_COUNT * u64::from(mean_pack_length);
        let is_fast = get_useful_uplink(uplink_kbit_s) >= 0.75 * self.fast;
        if is_fast && quota_bytes >= MIN_QUOTA_PER_RESERVE * reserved_bytes {
            reserved_bytes
        } else {
            0
        }
    }

    /// Returns half of the mean uplink. A last replica on a slower tab takes long to copy.
    pub(super) fn get_slow_threshold_kbit_s(&self) -> u32 {
        self.get_mean_kbit_s() / 2
    }

    pub(super) fn get_mean_kbit_s(&self) -> u32 {
        (self.target_sum / REPLICA_COUNT as f32) as u32
    }

    pub(super) fn compute_cost(&self, holders: &HolderSet, candidate: &Candidate) -> f32 {
        let sum = holders.uplink_sum + get_useful_uplink(candidate.uplink_kbit_s);
        let later_count =
            (REPLICA_COUNT - 1).saturating_sub(holders.prefixes.iter().flatten().count());
        let shortfall = self.target_sum - (sum + later_count as f32 * self.fast);
        let excess = sum + later_count as f32 * self.slow - self.target_sum;
        let uplink_cost = (SHORTFALL_WEIGHT * shortfall).max(EXCESS_WEIGHT * excess).max(0.0);
        let is_prefix_shared = holders.prefixes.contains(&Some(candidate.prefix));
        let is_slow = |uplink_kbit_s| uplink_kbit_s < self.get_slow_threshold_kbit_s();
        let is_second_slow =
            holders.min_uplink_kbit_s.is_some_and(is_slow) && is_slow(candidate.uplink_kbit_s);
        uplink_cost / self.target_sum
            + if is_second_slow { SECOND_SLOW_HOLDER_WEIGHT } else { 0.0 }
            + FILL_WEIGHT * candidate.fill_ratio
            + LOAD_WEIGHT * candidate.load_ratio
            + AGE_WEIGHT / (1.0 + candidate.age.div_duration_f32(HALF_COST_AGE))
            + if is_prefix_shared { SHARED_PREFIX_WEIGHT } else { 0.0 }
    }
}

/// The holders that a pack already has.
#[derive(Clone, Copy, Default)]
pub(super) struct HolderSet {
    uplink_sum: f32,
    min_uplink_kbit_s: Option<u32>,
    prefixes: [Option<u32>; REPLICA_COUNT - 1],
}

impl HolderSet {
    pub(super) fn add(&mut self, uplink_kbit_s: u32, prefix: u32) {
        if let Some(slot) = self.prefixes.iter_mut().find(|slot| slot.is_none()) {
            *slot = Some(prefix);
            self.min_uplink_kbit_s =
                Some(uplink_kbit_s.min(self.min_uplink_kbit_s.unwrap_or(u32::MAX)));
            self.uplink_sum += get_useful_uplink(uplink_kbit_s);
        }
    }
}

pub(super) struct Candidate {
    pub(super) uplink_kbit_s: u32,
    pub(super) prefix: u32,
    pub(super) age: Duration,
    /// Used share of the quota.
    pub(super) fill_ratio: f32,
    /// Used share of the copy slots.
    pub(super) load_ratio: f32,
}

fn get_useful_uplink(uplink_kbit_s: u32) -> f32 {
    uplink_kbit_s.min(MAX_USEFUL_UPLINK_KBIT_S) as f32
}
