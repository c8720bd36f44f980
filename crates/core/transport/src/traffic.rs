//! Byte and message counters.

use blindcast_protocol::Priority;
use serde::{Deserialize, Serialize};

/// Totals of one node since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub websocket_sent: TrafficCounters,
    pub websocket_received: TrafficCounters,
    pub channel_sent: TrafficCounters,
    pub channel_received: TrafficCounters,
}

/// A sent message counts when its first frame leaves the multiplexer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficCounters {
    /// Messages other than `TransferMessage::Data`.
    pub control_message_count: u64,
    pub control_bytes: u64,
    pub data_message_count: u64,
    /// Pack bytes in `TransferMessage::Data`, indexed by `Priority`.
    pub payload_bytes: [u64; Priority::ALL.len()],
}

impl TrafficCounters {
    pub fn get_total_payload_bytes(&self) -> u64 {
        self.payload_bytes.iter().sum()
    }

    pub(crate) fn record_message(
        &mut self,
        priority: Priority,
        encoded_length: usize,
        payload_length: Option<usize>,
    ) {
        if let Some(payload_length) = payload_length {
            self.data_message_count += 1;
            self.payload_bytes[priority as usize] += payload_length as u64;
        } else {
            self.control_message_count += 1;
            self.control_bytes += encoded_length as u64;
        }
    }
}
