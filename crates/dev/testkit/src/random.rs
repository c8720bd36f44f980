//! Independent random streams, so that a change to one part of a scenario leaves the others alone.

use rand::{
    RngExt, SeedableRng,
    rngs::{SmallRng, StdRng},
};

/// Returns 32 bytes that depend on every argument.
pub fn derive_seed(seed: u64, label: &str, indices: &[u64]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(label.as_bytes()).update(&[0]);
    for index in indices {
        hasher.update(&index.to_le_bytes());
    }
    hasher.finalize().into()
}

pub fn create_rng(seed: u64, label: &str, indices: &[u64]) -> StdRng {
    StdRng::from_seed(derive_seed(seed, label, indices))
}

/// Returns a number that is uniform in `0.0..1.0` and depends only on the arguments.
pub(crate) fn hash_to_ratio(first: u32, second: u32) -> f64 {
    SmallRng::seed_from_u64(u64::from(first) << 32 | u64::from(second)).random()
}

/// Draws an index with the probabilities in `shares`, or 0 if there are none.
pub(crate) fn sample_index(shares: impl Iterator<Item = f64>, rng: &mut StdRng) -> usize {
    let (mut remainder, mut selected): (f64, _) = (rng.random(), 0);
    for (index, share) in shares.enumerate().filter(|(_, share)| *share > 0.0) {
        if remainder >= 0.0 {
            (remainder, selected) = (remainder - share, index);
        }
    }
    selected
}
