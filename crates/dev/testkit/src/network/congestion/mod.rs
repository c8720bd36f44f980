//! Models of the congestion control of Linux and of Chromium. Windows count packets.

mod bbr;
mod cubic;
mod sctp;

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::delivery_rate::RateSample;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    /// TCP with Linux's defaults.
    Cubic,
    /// TCP as routers and other native programs send it.
    Bbr,
    /// A data channel with Chromium's parameters.
    Sctp,
    /// A data channel of the native driver, which detects losses as TCP does.
    NativeSctp,
}

impl Algorithm {
    /// Returns the bytes of a full IP packet.
    pub fn get_packet_length(self) -> u32 {
        if matches!(self, Self::Sctp | Self::NativeSctp) { 1238 } else { 1500 }
    }

    /// Returns how many packets must arrive after a lost one for a fast retransmission.
    pub(super) fn get_reordering_threshold(self) -> u64 {
        if self == Self::Sctp { 3 } else { 1 }
    }

    /// Returns when a lost packet is sent again if too few packets follow it.
    pub(super) fn get_loss_timeout(self, rtt: Duration, is_only_packet: bool) -> Duration {
        match self {
            Self::Sctp => (rtt + Duration::from_millis(110)).max(Duration::from_millis(400)),
            // For a single packet, the tail loss probe allows for a delayed acknowledgement.
            _ if is_only_packet => rtt + cubic::MIN_TIMEOUT,
            _ => 2 * rtt,
        }
    }

    /// `rtt` is that of the path with empty queues.
    pub(super) fn create_controller(self, rtt: Duration) -> Box<dyn Controller> {
        match self {
            Self::Bbr => Box::new(bbr::Bbr::new(rtt)),
            Self::Cubic => Box::new(cubic::Cubic::new(rtt)),
            Self::Sctp => Box::new(sctp::Sctp::new(&sctp::CHROMIUM)),
            Self::NativeSctp => Box::new(sctp::Sctp::new(&sctp::NATIVE)),
        }
    }
}

const INITIAL_WINDOW: f64 = 10.0;

pub(super) struct Acknowledgement {
    pub(super) time: Timestamp,
    pub(super) send_time: Timestamp,
    pub(super) packet_count: f64,
    /// Packets that were in flight or waiting for the window, the acknowledged ones included.
    pub(super) outstanding_count: f64,
    /// The packets were sent before the last reduction of the window.
    pub(super) is_recovering: bool,
    /// Packets that remain in flight.
    pub(super) flight_count: f64,
    pub(super) sample: RateSample,
}

pub(super) trait Controller: Send {
    fn get_window(&self) -> f64;
    /// Returns packets per second, or `None` if the sender does not pace.
    fn get_pacing_rate(&self) -> Option<f64> {
        None
    }
    /// Returns whether the native driver would limit the socket's unsent bytes as for a slow link.
    fn is_slow(&self) -> bool {
        false
    }
    fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement);
    /// Called once for each window with losses, and for each timeout.
    fn handle_loss(&mut self, now: Timestamp, is_timeout: bool);
    /// Called when data is queued while none is in flight.
    fn handle_restart(&mut self, now: Timestamp, idle_duration: Duration);
}
