//! Derives a title's state from the copies of its packs.

use blindcast_format::{PackSerial, Stripe};
use blindcast_protocol::{health::TitleState, storage::REPLICA_COUNT};

use crate::PackHealth;

/// Returns the state of a pack by its own copies, as if there were no parity.
pub fn classify_pack(health: PackHealth, is_parity: bool) -> TitleState {
    if usize::from(health.domain_count) >= REPLICA_COUNT {
        TitleState::Safe
    } else if health.replica_count > 0 || is_parity {
        TitleState::Degraded
    } else if health.archive_count > 0 {
        TitleState::ArchiveOnly
    } else {
        TitleState::Lost
    }
}

/// Returns the state of a pack of `stripe` that has no copy of its own.
pub fn classify_stripe(
    stripe: &Stripe,
    get_health: impl Fn(PackSerial) -> PackHealth,
) -> TitleState {
    let mut states: Vec<_> =
        stripe.list_packs().map(|pack| classify_pack(get_health(pack.serial), false)).collect();
    states.sort_unstable();
    // A reconstruction reads as many rows as the stripe has data packs.
    states.into_iter().take(stripe.data.len()).fold(TitleState::Degraded, TitleState::max)
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackRef};

    use super::{TitleState::*, *};

    const NONE: PackHealth = PackHealth { replica_count: 0, domain_count: 0, archive_count: 0 };
    const ARCHIVED: PackHealth = PackHealth { archive_count: 1, ..NONE };
    const SPREAD: PackHealth = PackHealth { replica_count: 3, domain_count: 3, ..NONE };

    #[test]
    fn replicas_in_one_household_are_degraded() {
        let healths = [SPREAD, PackHealth { domain_count: 1, ..SPREAD }, ARCHIVED, NONE];
        assert_eq!(
            healths.map(|health| classify_pack(health, false)),
            [Safe, Degraded, ArchiveOnly, Lost]
        );
        assert_eq!(classify_pack(NONE, true), Degraded);
    }

    #[test]
    fn pack_is_lost_only_beyond_parity() {
        let create_pack =
            |serial| PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
        let stripe = Stripe { data: [0, 1].map(create_pack).into(), parity: vec![create_pack(2)] };
        let states = [SPREAD, ARCHIVED, NONE].map(|parity| {
            classify_stripe(&stripe, |serial| [NONE, SPREAD, parity][serial.0 as usize])
        });
        assert_eq!(states, [Degraded, ArchiveOnly, Lost]);
    }
}
