//! The time for which the machine has been suspended, which the monotonic clock omits.

use std::time::Duration;

use blindcast_native::Handle;
use blindcast_router_core::Router;
use tokio::{task::spawn_blocking, time::sleep};

/// Shorter than the time in which a peer opens a new session with a resumed router.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Shorter suspensions are reported once their sum reaches it.
const MIN_SLEEP_DURATION: Duration = Duration::from_secs(1);

/// Errs low if the thread is preempted between its two readings.
#[cfg(target_os = "linux")]
fn read_total_sleep() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    let [boot_time, monotonic_time] = [ClockId::Boottime, ClockId::Monotonic]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default());
    boot_time.saturating_sub(monotonic_time)
}

#[cfg(not(target_os = "linux"))]
fn read_total_sleep() -> Duration {
    Duration::ZERO
}

/// Tells `core` of each suspension. Returns only after a failure.
pub(crate) async fn track_sleep(core: Handle<Router>) -> anyhow::Result<()> {
    let mut reported = read_total_sleep();
    loop {
        sleep(POLL_INTERVAL).await;
        let duration = read_total_sleep().saturating_sub(reported);
        if duration >= MIN_SLEEP_DURATION {
            reported += duration;
            let core = core.clone();
            spawn_blocking(move || core.call(|router, now| router.record_sleep(now, duration)))
                .await?;
        }
    }
}
