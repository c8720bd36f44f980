//! Proofs of reservations, with which an upload names the packs that a restore has forgotten.

use blindcast_format::{PackRef, PublicKey};
use blindcast_protocol::owner::Reservation;

#[derive(Clone, Copy)]
pub(crate) struct ReservationKey([u8; 32]);

impl ReservationKey {
    pub(crate) fn derive(cluster_secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("blindcast v5 reservation proof", cluster_secret))
    }

    fn compute_proof(&self, owner: PublicKey, packs: &[PackRef]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&owner.0);
        for pack in packs {
            hasher.update(&pack.serial.0.to_le_bytes()).update(&pack.id.0);
        }
        hasher.finalize()
    }

    pub(super) fn create_reservation(&self, owner: PublicKey, packs: Vec<PackRef>) -> Reservation {
        Reservation { proof: self.compute_proof(owner, &packs).into(), packs }
    }

    pub(super) fn is_valid(&self, owner: PublicKey, reservation: &Reservation) -> bool {
        // The comparison of hashes takes constant time.
        self.compute_proof(owner, &reservation.packs) == reservation.proof
    }
}
