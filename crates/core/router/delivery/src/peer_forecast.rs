//! Predicts how long a seek would take over new data channels, to rank seeks for the routers' egress.

use std::time::Duration;

use blindcast_protocol::signal::{PREPARED_OFFER_COUNT, Source};
use blindcast_transfer::{Forecast, MAX_SOURCE_CHANNEL_COUNT};

/// Round trips until a new channel delivers: signaling, ICE, two for DTLS, SCTP and the first block.
const SETUP_RTT_COUNT: u32 = 6;

/// Round trips in which a new cache reads a unit from its parent.
const FILL_RTT_COUNT: u32 = 2;

/// Time in which peers must deliver a seek. It leaves a margin below the limit of 2 s.
pub(crate) const MAX_PEER_DURATION: Duration = Duration::from_millis(1400);

#[derive(Clone, Copy)]
pub(crate) struct ViewerPath {
    /// To the router.
    pub(crate) rtt: Duration,
    /// Without prepared offers, STUN and signaling each cost another round trip.
    pub(crate) has_offers: bool,
    pub(crate) downlink_bytes_per_s: f64,
}

/// Times count from the viewer's request. Returns `None` without a holder.
pub(crate) fn forecast_holders(viewer: ViewerPath, holders: &[Source]) -> Option<Forecast> {
    // The viewer balances its reads over them.
    let total_rtt: Duration = holders.iter().map(Source::get_rtt).sum();
    let mean_rtt = total_rtt.checked_div(holders.len() as u32)?;
    let channel_count = (MAX_SOURCE_CHANNEL_COUNT * holders.len()).min(PREPARED_OFFER_COUNT);
    Some(forecast_channels(viewer, holders, mean_rtt, SETUP_RTT_COUNT, channel_count))
}

/// Returns `None` without a cache.
pub(crate) fn forecast_lanes(viewer: ViewerPath, caches: &[Source]) -> Option<Forecast> {
    // Each has its own units, so the slowest one decides.
    let max_rtt = caches.iter().map(Source::get_rtt).max()?;
    Some(forecast_channels(viewer, caches, max_rtt, SETUP_RTT_COUNT + FILL_RTT_COUNT, caches.len()))
}

fn forecast_channels(
    viewer: ViewerPath,
    sources: &[Source],
    source_rtt: Duration,
    rtt_count: u32,
    channel_count: usize,
) -> Forecast {
    let rtt = viewer.rtt + source_rtt;
    let offer_delay = if viewer.has_offers { Duration::ZERO } else { 2 * viewer.rtt };
    let uplinks: u64 = sources.iter().map(Source::get_payload_bytes_per_s).sum();
    let bytes_per_s = viewer.downlink_bytes_per_s.min(uplinks as f64);
    Forecast::for_new_connections(
        offer_delay + rtt_count * rtt,
        rtt,
        (channel_count, true),
        bytes_per_s,
    )
}
