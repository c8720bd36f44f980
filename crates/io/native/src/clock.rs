//! The process-wide clock.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use blindcast_protocol::Timestamp;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Microseconds from the Unix epoch to `START`.
static START_OFFSET_US: AtomicU64 = AtomicU64::new(0);

/// Returns the current time, which never decreases.
///
/// It follows the system clock forward, as after a suspension, and runs on at the monotonic
/// clock's rate when the system clock is set back.
pub fn get_time() -> Timestamp {
    let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let elapsed_us = START.elapsed().as_micros() as u64;
    let offset_us = unix_us.saturating_sub(elapsed_us);
    if offset_us > START_OFFSET_US.load(Ordering::Relaxed) {
        START_OFFSET_US.fetch_max(offset_us, Ordering::Relaxed);
    }
    Timestamp(START_OFFSET_US.load(Ordering::Relaxed) + elapsed_us)
}

/// One moment on both clocks, for libraries that take an `Instant`.
static ORIGIN: LazyLock<(Timestamp, Instant)> = LazyLock::new(|| {
    let now = get_time();
    (Timestamp(START_OFFSET_US.load(Ordering::Relaxed).min(now.0)), *START)
});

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
