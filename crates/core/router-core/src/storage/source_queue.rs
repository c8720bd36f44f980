//! The order in which a slow tab's last replicas are copied.
//!
//! Copies that share a slow uplink all finish as late as the last one would, and enough of them
//! time out before any finishes. Every router has the whole directory, so each coordinator can
//! tell, without a message, how many of the holder's last replicas precede its own.

use std::time::Duration;

use blindcast_format::PackRef;

use super::{directory::Directory, pack_table::PackState};

/// Copies per holder. The second uses the uplink while the next one is being set up.
const CONCURRENT_COPY_COUNT: u32 = 2;

/// Shorter copies are not queued, because the gaps between them would cost more than is gained.
const MIN_COPY_DURATION: Duration = Duration::from_secs(3);

/// Packs of a holder that are examined, which bounds the cost for a very large store.
const MAX_EXAMINED_PACK_COUNT: usize = 2048;

/// Returns the expected time until the copy of `pack`, which has one counted holder, may start.
pub(super) fn estimate_wait(directory: &Directory, pack: PackRef) -> Option<Duration> {
    let holder = directory.list_counted(pack.serial).next()?;
    let copy_duration_ms = (u64::from(pack.length) * 8).checked_div(holder.uplink_kbit_s.into())?;
    let copy_duration = Some(Duration::from_millis(copy_duration_ms))
        .filter(|duration| *duration >= MIN_COPY_DURATION)?;
    let packs = directory.get_tab(holder.address.id)?.packs.iter().take(MAX_EXAMINED_PACK_COUNT);
    let earlier =
        packs.filter(|serial| **serial < pack.serial).map(|serial| directory.get_pack(*serial));
    let rank =
        earlier.filter(|entry| entry.state == PackState::Saved && entry.health.replica_count == 1);
    Some(copy_duration * (rank.count() as u32 + 1).checked_sub(CONCURRENT_COPY_COUNT)?)
        .filter(|wait| !wait.is_zero())
}
