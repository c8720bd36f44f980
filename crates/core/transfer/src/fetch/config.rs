//! The tunables of a fetch. Each class of fetches has one set.

use std::time::Duration;

use blindcast_protocol::Priority;

use super::downlink::BUFFERED_BYTES;

#[derive(Debug)]
pub(super) struct FetchConfig {
    /// Delay that is not worth a duplicate request or a reserved path. It is also the interval
    /// between plans when no slice arrives, and the margin of the probe timeout.
    pub(super) tolerance: Duration,
    /// Growth per round trip that a path's outstanding requests allow.
    pub(super) pipeline_gain: f64,
    /// Units that a path may always have outstanding.
    pub(super) min_queue_length: usize,
    /// Bytes that a path may always have outstanding if there is no other path, or no peer.
    pub(super) single_path_bytes: f64,
    /// Bytes of first requests up to which channels get units, however slow its downlink seems. Slow sources
    /// can cause that estimate, and fewer requests would never refute it.
    pub(super) min_window_bytes: f64,
    /// Least interval between `FetchEvent::Starved` events.
    pub(super) starvation_interval: Duration,
    /// A holder that sent nothing for this long while other paths completed the fetch is reported.
    pub(super) max_holder_silence: Duration,
    /// The same for a cache, which may wait for its own fill.
    pub(super) max_cache_silence: Duration,
    /// A path that has requests and delivers nothing for this long has failed.
    pub(super) stall_timeout: Duration,
}

const SEEK: FetchConfig = FetchConfig {
    tolerance: Duration::from_millis(25),
    pipeline_gain: 2.0,
    min_queue_length: 2,
    single_path_bytes: 4.0 * 1024.0 * 1024.0,
    min_window_bytes: BUFFERED_BYTES,
    starvation_interval: Duration::from_millis(500),
    max_holder_silence: Duration::from_millis(300),
    max_cache_silence: Duration::from_millis(900),
    stall_timeout: Duration::from_secs(4),
};

const PLAYBACK: FetchConfig = FetchConfig {
    tolerance: Duration::from_millis(200),
    min_window_bytes: 0.0,
    starvation_interval: Duration::from_secs(1),
    max_holder_silence: SEEK.max_cache_silence,
    stall_timeout: Duration::from_secs(6),
    ..SEEK
};

/// Copies and downloads yield to all other traffic at the sender, so long gaps are normal. Requests
/// that wait there would arrive together if it sped up, so few are outstanding.
const BULK: FetchConfig = FetchConfig {
    tolerance: Duration::from_millis(1500),
    pipeline_gain: 1.25,
    min_queue_length: 1,
    single_path_bytes: 0.0,
    min_window_bytes: 0.0,
    starvation_interval: Duration::from_secs(4),
    max_holder_silence: Duration::MAX,
    max_cache_silence: Duration::MAX,
    stall_timeout: Duration::from_secs(25),
};

/// The stall timeout of a router's path. A router refuses a read whose sources have stalled, and a silent router loses
/// its connection, so any other pause is a queue, which a new request would enter at its end.
pub(super) const ROUTER_STALL_TIMEOUT: Duration = BULK.stall_timeout;

impl FetchConfig {
    pub(super) fn for_class(priority: Priority, is_interactive: bool) -> &'static Self {
        match (is_interactive, priority <= Priority::Seek) {
            (true, true) => &SEEK,
            (true, false) => &PLAYBACK,
            (false, _) => &BULK,
        }
    }
}
