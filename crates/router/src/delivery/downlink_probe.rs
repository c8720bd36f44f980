//! Sends the marker and the padding with which a viewer measures its downlink.

use blindcast_protocol::{
    LinkId, Priority,
    locate::{LocateMessage, MAX_PROBED_BYTES_PER_S, PROBE_LENGTH},
};

use super::Delivery;
use crate::context::Context;

/// Share of the uplink for padding, and the seconds of that share which may be sent at once.
const UPLINK_SHARE: f64 = 0.4;
const BURST_S: f64 = 0.05;
const REPEAT_BURST_S: f64 = 0.25;

impl Delivery {
    pub(super) fn send_downlink_probe(
        &mut self,
        context: &mut Context,
        link: LinkId,
        is_repeat: bool,
    ) {
        let uplink_bytes_per_s = context.network.get_uplink_bytes_per_s();
        // The viewer would take a slow router's uplink for its own downlink.
        let is_fast = uplink_bytes_per_s >= 2 * MAX_PROBED_BYTES_PER_S;
        let length = if is_fast { PROBE_LENGTH } else { 0 };
        let bytes_per_s = UPLINK_SHARE * uplink_bytes_per_s as f64;
        let burst = bytes_per_s * if is_repeat { REPEAT_BURST_S } else { BURST_S };
        if self.relay.budget.is_idle(context.now)
            && self.access.has_valid_ticket(context, link)
            && self.probe_bytes.try_spend(context.now, length as f64, bytes_per_s, burst)
        {
            // Messages of different priorities never share a frame.
            context.network.send_control(link, LocateMessage::ProbeMarker);
            let padding = LocateMessage::ProbePadding(vec![0; length].into());
            context.network.send(link, Priority::Fill, padding);
        }
    }
}
