//! How a server treats a TCP socket that uses BBR. The native driver and its models share these rules.

use std::time::Duration;

use crate::MAX_FRAME_LENGTH;

/// Bandwidth below which `FAST_UNSENT_LENGTH` and the last buffer take longer than about 100 ms.
pub const MIN_FAST_BYTES_PER_S: f64 = 1e6;

/// Unsent bytes from which a slow socket accepts no further write.
pub const SLOW_UNSENT_LENGTH: usize = 4096;

/// The same for a fast socket.
pub const FAST_UNSENT_LENGTH: usize = 2 * MAX_FRAME_LENGTH;

/// Bytes that are written between two readings of the kernel's estimate.
pub const ESTIMATE_INTERVAL_LENGTH: usize = 32 * 1024;

/// A socket's pacing limit as a multiple of its highest bandwidth so far. The excess waits in the queue.
pub const PROBE_GAIN: f64 = 1.125;

/// Returns whether to restart BBR on an empty socket whose bandwidth is `peak_ratio` of its highest.
///
/// BBR keeps the share that it measured beside the viewer's other connections, and raises it by only a
/// quarter in eight round trips. A seek usually has the link to itself (journal/downlink-load.md).
pub fn is_restart_due(peak_ratio: f64, idle_duration: Duration, rtt: Duration) -> bool {
    peak_ratio < 0.8 && idle_duration >= 2 * rtt
}
