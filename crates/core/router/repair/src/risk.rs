//! The order of all copies, and the choice of their sources. Both are pure functions.

use std::time::Duration;

use blindcast_protocol::storage::REPLICA_COUNT;
use blindcast_router_directory::{ESSENTIAL_VALUE, PackHealth, PackState};

/// Added to the demand level for the first replica of a pack that only one directory archive has.
/// The sum exceeds the value of any other archived pack's replica.
pub(crate) const SINGLE_DISK_VALUE: i16 = ESSENTIAL_VALUE / 2;

/// The value of the first two replicas of a saved, unarchived pack.
pub(crate) const ENDANGERED_VALUE: i16 = i16::MAX / 4 * 3;

/// The value of the first replica of a pack that tabs have decoded from parity.
pub(crate) const DECODED_VALUE: i16 = i16::MAX;

/// What a copy protects against, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Risk {
    /// One departure would lose the pack.
    LastDomain,
    /// Only parity or damaged replicas restore the pack. That gains the stripe as much as saving a
    /// last replica does, but reads dozens of packs.
    Lost,
    /// An uploader waits for the copy.
    Unsaved,
    /// Several departures would lose the pack.
    Unarchived,
    /// No tab has the pack, and the failure of one archive's disk would lose it.
    SingleDisk,
    /// Only the failure of an archive could lose the pack, so demand orders its copies.
    Archived,
}

/// Returns the risk that one more copy lowers, or `None` if the pack needs none. `is_for_archive`
/// selects a copy to an archive that lacks the pack, instead of one to a tab.
pub(crate) fn assess_risk(
    state: PackState,
    health: PackHealth,
    is_for_archive: bool,
) -> Option<Risk> {
    let PackHealth { domain_count, archive_count, .. } = health;
    let is_needed = match is_for_archive {
        // Parity does not restore the pack of a deleted title, so an uncounted replica is its source.
        true => domain_count > 0 || archive_count > 0 || state == PackState::Retained,
        false if state == PackState::Retained && archive_count > 0 => false,
        false => usize::from(domain_count) < REPLICA_COUNT,
    };
    let risk = match (state, archive_count, domain_count) {
        (PackState::Absent, ..) => return None,
        (PackState::Unsaved, ..) => Risk::Unsaved,
        (_, 0, 0) => Risk::Lost,
        (_, 0, 1) => Risk::LastDomain,
        (_, 0, _) => Risk::Unarchived,
        _ => Risk::Archived,
    };
    is_needed.then_some(risk)
}

/// A pack may be left with its slowest holder while it waits. Returns how long that holder would
/// take to send it, which moves its task ahead of others of the same risk.
pub(crate) fn compute_exposure(pack_length: u32, min_uplink_kbit_s: u32) -> Duration {
    let exposure_ms = (u64::from(pack_length) * 8).checked_div(min_uplink_kbit_s.into());
    Duration::from_millis(exposure_ms.unwrap_or(0))
}

/// Where a pack's bytes may be found, apart from its parity.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Supply {
    /// Counted holders and archives, of those whose routers this one reaches.
    pub(crate) has_replica: bool,
    pub(crate) has_archive: bool,
    pub(crate) has_uploader: bool,
    pub(crate) has_parts: bool,
    /// A holder that is on probation, or whose replica is excluded.
    pub(crate) has_uncounted_holder: bool,
    /// An attempt has failed since the pack's health last changed.
    pub(crate) has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Replicas,
    ReplicasAndArchives,
    Parts,
    Uploaders,
    UncountedHolders,
    Parity,
}

/// Returns the cheapest method that may work. `is_recoverable` tells whether parity does.
pub(crate) fn choose_method(
    supply: Supply,
    is_recoverable: impl FnOnce() -> bool,
) -> Option<Method> {
    Some(match supply {
        Supply { has_replica: true, has_failed: false, .. } => Method::Replicas,
        Supply { has_replica: true, .. } => Method::ReplicasAndArchives,
        Supply { has_parts: true, .. } => Method::Parts,
        Supply { has_uploader: true, .. } => Method::Uploaders,
        Supply { has_archive: true, .. } => Method::ReplicasAndArchives,
        Supply { has_uncounted_holder: true, has_failed: false, .. } => Method::UncountedHolders,
        _ if is_recoverable() => Method::Parity,
        _ => return supply.has_uncounted_holder.then_some(Method::UncountedHolders),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assess(replica_count: u8, domain_count: u8, archive_count: u8) -> Option<Risk> {
        assess_risk(
            PackState::Saved,
            PackHealth { replica_count, domain_count, archive_count },
            false,
        )
    }

    #[test]
    fn replicas_in_one_domain_count_once() {
        for (domain_count, archive_count) in [(1, 0), (2, 0), (3, 0), (1, 1), (2, 2)] {
            let expected = assess(domain_count, domain_count, archive_count);
            assert_eq!(assess(5, domain_count, archive_count), expected);
            assert_eq!(expected.is_some(), domain_count < 3);
        }
    }

    #[test]
    fn a_further_domain_or_archive_never_moves_a_readable_pack_ahead() {
        for (count, archive_count) in [(1, 0), (2, 0), (0, 1), (1, 1), (2, 1)] {
            let risk = assess(count, count, archive_count).unwrap();
            for safer in [
                assess(count + 1, count + 1, archive_count),
                assess(count, count, archive_count + 1),
            ] {
                assert!(safer.is_none_or(|safer| safer >= risk), "{safer:?} precedes {risk:?}");
            }
        }
        assert!(assess(1, 1, 0) < assess(0, 0, 0));
    }

    #[test]
    fn uses_parity_only_without_a_whole_source_and_gives_up_only_without_any() {
        for bits in 0..128 {
            let [
                has_replica,
                has_archive,
                has_uploader,
                has_parts,
                has_uncounted_holder,
                is_recoverable,
                has_failed,
            ] = std::array::from_fn(|index| bits >> index & 1 == 1);
            let supply = Supply {
                has_replica,
                has_archive,
                has_uploader,
                has_parts,
                has_uncounted_holder,
                has_failed,
            };
            let method = choose_method(supply, || is_recoverable);
            let has_whole_source = has_replica || has_archive || has_uploader || has_parts;
            assert!(
                method != Some(Method::Parity) || (is_recoverable && !has_whole_source),
                "{supply:?}"
            );
            assert_eq!(
                method.is_some(),
                has_whole_source || has_uncounted_holder || is_recoverable
            );
        }
    }
}
