//! The monotonic clock and the wall clock of the process.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use blindcast_protocol::{Timestamp, time::WallTime};

/// The first reading of the monotonic clock. It takes the wall clock's value, so that successive
/// processes do not repeat values and a benchmark can merge the histories of its processes.
static ORIGIN: LazyLock<(Timestamp, Instant)> =
    LazyLock::new(|| (Timestamp(get_wall_time().0), Instant::now()));

/// Reads the monotonic clock. On Linux and macOS, an `Instant` excludes suspension.
pub fn get_time() -> Timestamp {
    ORIGIN.0 + ORIGIN.1.elapsed()
}

pub fn get_wall_time() -> WallTime {
    WallTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(crate) fn to_instant(time: Timestamp) -> Instant {
    ORIGIN.1 + (time - ORIGIN.0)
}

/// Rounds up, so that a library's deadline has passed at the returned time.
pub(crate) fn to_timestamp(instant: Instant) -> Timestamp {
    ORIGIN.0 + (instant.saturating_duration_since(ORIGIN.1) + Duration::from_nanos(999))
}

/// Returns the earliest of the times that are set.
pub(crate) fn find_earliest<const COUNT: usize>(
    times: [Option<Timestamp>; COUNT],
) -> Option<Timestamp> {
    times.into_iter().flatten().min()
}
