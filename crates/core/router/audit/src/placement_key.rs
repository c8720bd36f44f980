//! Proofs that a router placed a replica, which tabs keep for their next visit.

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::storage::PlacementProof;

#[derive(Clone, Copy)]
pub struct PlacementKey([u8; 32]);

impl PlacementKey {
    pub fn derive(cluster_secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("blindcast v1 placement proof", cluster_secret))
    }

    pub fn create_proof(&self, tab: PeerId, serial: PackSerial) -> PlacementProof {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        let hash = hasher.update(&serial.0.to_le_bytes()).update(&tab.0).finalize();
        PlacementProof(*hash.as_bytes().first_chunk().expect("a hash is longer than a proof"))
    }

    pub fn is_valid(&self, tab: PeerId, serial: PackSerial, proof: PlacementProof) -> bool {
        // One comparison of integers takes constant time.
        u64::from_le_bytes(self.create_proof(tab, serial).0) == u64::from_le_bytes(proof.0)
    }
}
