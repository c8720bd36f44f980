//! Stripes: groups of data packs with their parity packs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BlockRange, PackRef, ParityCode, get_pack_header_length};

/// Bytes to which a parity shard is padded: the unit of the field arithmetic.
pub(crate) const SHARD_ALIGNMENT: u32 = 64;

/// Data packs below which the parity of a stripe exceeds about 5%.
const MIN_STRIPE_DATA_COUNT: u64 = 64;

/// Bytes. Shorter packs hold about one segment, so playback needs a new channel for each.
const MIN_LIMITED_PACK_LENGTH: u32 = 2 << 20;

/// The parity packs of a two-hour film. Tabs that fail together take several packs even from a
/// narrow stripe; see `journal/stripe-geometry.md`.
const UNARCHIVED_PARITY_COUNT: u16 = 7;

/// Limits of a stripe, which bound the reads and the memory of a reconstruction.
const MAX_DATA_PACK_COUNT: usize = 1024;
const MAX_PARITY_PACK_COUNT: usize = 16;

/// Packs that [`crate::ParityCode`] protects together.
///
/// Rows number the data packs from 0, and then the parity packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    pub data: Vec<PackRef>,
    pub parity: Vec<PackRef>,
}

impl Stripe {
    /// Returns the packs by row.
    pub fn list_packs(&self) -> impl Iterator<Item = &PackRef> + Clone {
        self.data.iter().chain(&self.parity)
    }

    /// Returns the bytes of each row that the code covers. The stripe must be well formed.
    pub fn get_shard_length(&self) -> u32 {
        self.parity[0].length - get_pack_header_length(1)
    }

    pub fn get_shard_blocks(&self) -> BlockRange {
        BlockRange::cover(0..self.get_shard_length())
    }

    pub fn get_code(&self) -> ParityCode {
        ParityCode { data_count: self.data.len(), parity_count: self.parity.len() }
    }

    pub fn is_well_formed(&self) -> bool {
        let parity_length = get_parity_pack_length(self.data.iter().map(|pack| pack.length));
        (1..=MAX_DATA_PACK_COUNT).contains(&self.data.len())
            && (1..=MAX_PARITY_PACK_COUNT).contains(&self.parity.len())
            && parity_length <= crate::MAX_PACK_LENGTH
            && self.parity.iter().all(|pack| pack.length == parity_length)
    }
}

/// Returns the length of each parity pack over data packs of `data_lengths` bytes.
pub fn get_parity_pack_length(data_lengths: impl Iterator<Item = u32>) -> u32 {
    let unit_count = data_lengths.max().unwrap_or(0).div_ceil(SHARD_ALIGNMENT);
    unit_count.saturating_mul(SHARD_ALIGNMENT).saturating_add(get_pack_header_length(1))
}

/// Returns the target pack length for `total_bytes` of new chunks.
///
/// A short title gets packs of down to a quarter of `target_length`, because its parity is a
/// few whole packs.
pub fn limit_pack_length(target_length: u32, total_bytes: u64) -> u32 {
    let length = 1 << (total_bytes / MIN_STRIPE_DATA_COUNT).clamp(1, u32::MAX.into()).ilog2();
    length.max(target_length / 4).max(MIN_LIMITED_PACK_LENGTH).min(target_length)
}

/// Parameters of [`StripeGeometry::plan_stripes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeGeometry {
    /// Data packs per stripe.
    pub max_data_count: u16,
    /// Further parity packs per 1,000 data packs, rounded to the nearest in each stripe.
    pub parity_per_mille: u16,
    /// Parity packs that every stripe has.
    pub min_parity_count: u16,
    /// A stripe with fewer parity packs than this gains two per three data packs, up to this count.
    pub target_parity_count: u16,
}

impl Default for StripeGeometry {
    fn default() -> Self {
        Self {
            max_data_count: 256,
            parity_per_mille: 23,
            min_parity_count: 2,
            target_parity_count: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StripePlan {
    /// Indices of the data packs.
    pub data: Range<usize>,
    pub parity_count: usize,
}

impl StripeGeometry {
    /// No parity: saves about 3% of storage, but churn then loses packs for good. It exists to
    /// measure that loss; see `journal/stripe-geometry.md`.
    pub const DISABLED: Self = Self {
        max_data_count: 1,
        parity_per_mille: 0,
        min_parity_count: 0,
        target_parity_count: 0,
    };

    /// Returns the geometry of new stripes. Without an archive, only parity restores a lost pack.
    pub fn recommend(has_archive: bool) -> Self {
        let target_parity_count = if has_archive { 0 } else { UNARCHIVED_PARITY_COUNT };
        Self { target_parity_count, ..Self::default() }
    }

    /// Returns the geometry for a cluster or a member whose space is scarce.
    pub fn remove_optional_parity(self) -> Self {
        Self { target_parity_count: 0, ..self }
    }

    /// Splits `data_count` consecutive packs into the fewest stripes, of near-equal width.
    pub fn plan_stripes(&self, data_count: usize) -> Vec<StripePlan> {
        let max_width = usize::from(self.max_data_count).clamp(1, MAX_DATA_PACK_COUNT);
        let stripe_count = data_count.div_ceil(max_width);
        let get_start = |index: usize| (index as u64 * data_count as u64) / stripe_count as u64;
        (0..stripe_count)
            .map(|index| {
                let data = get_start(index) as usize..get_start(index + 1) as usize;
                let share = (data.len() * usize::from(self.parity_per_mille) + 500) / 1000;
                let min_count = usize::from(self.min_parity_count);
                let narrow_count =
                    (min_count + data.len() * 2 / 3).min(self.target_parity_count.into());
                let parity_count = narrow_count.max(min_count + share);
                StripePlan { data, parity_count: parity_count.min(MAX_PARITY_PACK_COUNT) }
            })
            .filter(|plan| plan.parity_count > 0)
            .collect()
    }
}
