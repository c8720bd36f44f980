//! The threads that run TLS and HTTP for a range endpoint, as one server.

use std::sync::LazyLock;

use blindcast_protocol::Timestamp;
use serde::Deserialize;

/// A machine of four cores, one of which runs the state machine.
const WORKER_COUNT: f64 = 3.0;

pub(crate) static RANGE_COSTS: LazyLock<RangeCosts> = LazyLock::new(|| {
    toml::from_str(include_str!("../range-costs.toml")).expect("range-costs.toml is valid")
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RangeCosts {
    /// Accepting, the TLS handshake, and closing.
    worker_connection_us: f64,
    worker_request_us: f64,
    worker_kib_us: f64,
    /// The state machine's thread, for each input of a range connection and each message to one.
    pub(crate) node_input_us: f64,
    pub(crate) node_message_us: f64,
}

/// Handshakes and requests wait for all earlier work. Sending is therefore bounded by the requests.
#[derive(Default)]
pub(crate) struct RangeWorkers {
    /// Multiplies every cost. With 0 CPU time is free.
    pub(crate) cpu_factor: f64,
    busy_until_ns: u64,
}

impl RangeWorkers {
    /// Returns when the handshake's computation ends.
    pub(crate) fn charge_connection(&mut self, now: Timestamp) -> Timestamp {
        self.charge_work(now, RANGE_COSTS.worker_connection_us)
    }

    /// Returns when `count` requests have been read.
    pub(crate) fn charge_requests(&mut self, now: Timestamp, count: usize) -> Timestamp {
        self.charge_work(now, RANGE_COSTS.worker_request_us * count as f64)
    }

    pub(crate) fn charge_sent_bytes(&mut self, now: Timestamp, length: usize) {
        self.charge_work(now, RANGE_COSTS.worker_kib_us * length as f64 / 1024.0);
    }

    fn charge_work(&mut self, now: Timestamp, cpu_us: f64) -> Timestamp {
        let (start_ns, cost_ns) =
            (self.busy_until_ns.max(now.0 * 1000), self.cpu_factor * cpu_us * 1e3);
        self.busy_until_ns = start_ns + (cost_ns / WORKER_COUNT) as u64;
        Timestamp((start_ns + cost_ns as u64) / 1000)
    }
}
