//! Independent random streams, so that a change to one part of a scenario leaves the others alone.

use rand::{SeedableRng, rngs::StdRng};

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
