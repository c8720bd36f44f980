//! Derives a title's state from the copies of its packs.

use blindcast_format::{PackSerial, Stripe};
use blindcast_protocol::health::TitleState;

use crate::pack_table::PackHealth;

/// Returns the state of a pack by its own copies, as if there were no parity.
pub fn classify_pack(health: PackHealth, is_parity: bool) -> TitleState {
    if health.domain_count >= health.get_required_count() {
        TitleState::Safe
    } else if health.replica_count > 0 || is_parity {
        TitleState::Degraded
    } else if health.archive_count > 0 {
        TitleState::ArchiveOnly
    } else {
        TitleState::Lost
    }
}

/// Returns the state of the pack `serial` of `stripe`, which has no copy of its own.
pub fn classify_stripe(
    stripe: &Stripe,
    serial: PackSerial,
    get_health: impl Fn(PackSerial) -> PackHealth,
) -> TitleState {
    let states: Vec<_> =
        stripe.list_packs().map(|pack| classify_pack(get_health(pack.serial), false)).collect();
    let row = stripe.list_packs().position(|pack| pack.serial == serial);
    let is_recoverable = |worst_state: &TitleState| {
        let is_known = |row: usize| states[row] <= *worst_state;
        row.is_some_and(|row| stripe.get_code().is_recoverable(row, is_known))
    };
    let mut candidates = [TitleState::Degraded, TitleState::ArchiveOnly].into_iter();
    candidates.find(is_recoverable).unwrap_or(TitleState::Lost)
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackRef};

    use super::{TitleState::*, *};

    const NONE: PackHealth = PackHealth {
        replica_count: 0,
        domain_count: 0,
        archive_count: 0,
        is_backed: false,
        waived_count: 0,
    };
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
    fn backed_pack_is_safe_with_the_replicas_that_it_requires() {
        let backed = PackHealth { archive_count: 2, is_backed: true, waived_count: 1, ..NONE };
        let states = [2, 1, 0].map(|count| {
            classify_pack(PackHealth { replica_count: count, domain_count: count, ..backed }, false)
        });
        assert_eq!(states, [Safe, Degraded, ArchiveOnly]);
    }

    #[test]
    fn pack_is_lost_only_beyond_parity() {
        let create_pack =
            |serial| PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
        let stripe = Stripe { data: [0, 1].map(create_pack).into(), parity: vec![create_pack(2)] };
        let states = [SPREAD, ARCHIVED, NONE].map(|parity| {
            classify_stripe(&stripe, PackSerial(0), |serial| {
                [NONE, SPREAD, parity][serial.0 as usize]
            })
        });
        assert_eq!(states, [Degraded, ArchiveOnly, Lost]);
    }

    #[test]
    fn local_parity_of_another_group_restores_nothing() {
        let create_pack =
            |serial| PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
        // Two local and three global parity packs.
        let stripe = Stripe {
            data: (0..115).map(create_pack).collect(),
            parity: (115..120).map(create_pack).collect(),
        };
        let states = [[0, 1, 2, 3, 114], [0, 1, 2, 3, 4]].map(|lost| {
            let get_health =
                |serial: PackSerial| if lost.contains(&serial.0) { NONE } else { SPREAD };
            classify_stripe(&stripe, PackSerial(0), get_health)
        });
        assert_eq!(states, [Degraded, Lost]);
    }
}
