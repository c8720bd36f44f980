//! Samples of a flow's delivery rate, as Linux takes them (draft-cheng-iccrg-delivery-rate-estimation).

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// What a flow has delivered. Each burst keeps a copy from when it was sent.
#[derive(Clone, Copy, Default)]
pub(super) struct DeliveryState {
    delivered_length: u64,
    delivery_time: Timestamp,
    /// When the last delivered burst was sent.
    send_time: Timestamp,
    /// The application limits the rate until `delivered_length` exceeds this.
    application_limited_length: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) struct RateSample {
    pub(super) length: u64,
    pub(super) interval: Duration,
    pub(super) is_application_limited: bool,
}

impl DeliveryState {
    /// Records a write that finds no unsent data.
    pub(super) fn record_write(&mut self, now: Timestamp, flight_length: u32) {
        self.application_limited_length = Some(self.delivered_length + u64::from(flight_length));
        if flight_length == 0 {
            (self.delivery_time, self.send_time) = (now, now);
        }
    }

    /// Records the acknowledgement of `length` bytes that were sent in the state `prior`.
    pub(super) fn record_delivery(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        length: u32,
        prior: &Self,
    ) -> RateSample {
        self.delivered_length += u64::from(length);
        (self.delivery_time, self.send_time) = (now, send_time);
        self.application_limited_length.take_if(|length| *length < self.delivered_length);
        RateSample {
            length: self.delivered_length - prior.delivered_length,
            interval: (now - prior.delivery_time).max(send_time - prior.send_time),
            is_application_limited: prior.application_limited_length.is_some(),
        }
    }
}
