//! Predicts how long a seek would take over new data channels, to rank seeks for the routers' egress.

use std::time::Duration;

use blindcast_protocol::signal::Source;
use blindcast_transfer::INITIAL_WINDOW;

/// Round trips until a new channel delivers: signaling, ICE, two for DTLS, SCTP and the read.
const SETUP_RTT_COUNT: u32 = 6;

/// Round trips in which a new cache reads a unit from its parent.
const FILL_RTT_COUNT: u32 = 2;

/// Channels that a seek opens to one holder.
pub(crate) const MAX_HOLDER_CHANNEL_COUNT: u64 = 4;

/// A seek's lateness is the time that the viewer has waited, or that by which peers would exceed
/// this duration, which leaves a margin below the limit of 2 s.
pub(crate) const MAX_PEER_DURATION: Duration = Duration::from_millis(1400);

#[derive(Clone, Copy)]
pub(crate) struct ViewerPath {
    /// To the router.
    pub(crate) rtt: Duration,
    /// Without prepared offers, STUN and signaling each cost another round trip.
    pub(crate) has_offers: bool,
}

/// Times count from the viewer's request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerForecast {
    pub(crate) first_byte: Duration,
    rtt: Duration,
    channel_count: usize,
    bytes_per_s: u64,
}

/// Returns the time from the first to the last of `byte_count` bytes on a connection in slow start.
pub(crate) fn predict_slow_start(rtt: Duration, byte_count: f64) -> Duration {
    rtt.mul_f64((byte_count / INITIAL_WINDOW).max(1.0).log2())
}

impl PeerForecast {
    /// Returns `None` without a holder. The viewer balances its reads over them.
    pub(crate) fn for_holders(viewer: ViewerPath, holders: &[Source]) -> Option<Self> {
        let total_rtt: Duration = holders.iter().map(Source::get_rtt).sum();
        let mean_rtt = total_rtt.checked_div(holders.len() as u32)?;
        Some(Self::new(viewer, holders, mean_rtt, MAX_HOLDER_CHANNEL_COUNT as usize))
    }

    /// Returns `None` without a cache. Each has its own units, so the slowest one decides.
    pub(crate) fn for_lanes(viewer: ViewerPath, caches: &[Source]) -> Option<Self> {
        let forecast = Self::new(viewer, caches, caches.iter().map(Source::get_rtt).max()?, 1);
        Some(Self { first_byte: forecast.first_byte + FILL_RTT_COUNT * forecast.rtt, ..forecast })
    }

    fn new(
        viewer: ViewerPath,
        sources: &[Source],
        source_rtt: Duration,
        channels_per_source: usize,
    ) -> Self {
        let rtt = viewer.rtt + source_rtt;
        let offer_delay = if viewer.has_offers { Duration::ZERO } else { 2 * viewer.rtt };
        Self {
            first_byte: offer_delay + SETUP_RTT_COUNT * rtt,
            rtt,
            channel_count: channels_per_source * sources.len(),
            bytes_per_s: sources.iter().map(Source::get_payload_bytes_per_s).sum(),
        }
    }

    pub(crate) fn predict_completion(&self, byte_count: f64) -> Duration {
        let slow_start = predict_slow_start(self.rtt, byte_count / self.channel_count as f64);
        self.first_byte
            + slow_start.max(Duration::from_secs_f64(byte_count / self.bytes_per_s as f64))
    }
}
