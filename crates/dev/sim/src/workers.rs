//! The threads that run a server's TLS, WebSockets, HTTP and signature checks, as one server.

use std::sync::LazyLock;

use blindcast_protocol::Timestamp;
use blindcast_testkit::router_costs::{Cost, WorkKind};
use serde::Deserialize;

use crate::core_thread::COSTS;

/// Machines of eight and of four cores, one of which runs the state machine.
pub(crate) const ROUTER_WORKER_COUNT: u32 = 7;
pub(crate) const EDGE_WORKER_COUNT: u32 = 3;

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

/// An accepted connection that the workers serve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ServedKind {
    Session,
    Range,
}

/// Handshakes and received messages wait for all earlier work. Sending is therefore bounded by the requests.
#[derive(Default)]
pub(crate) struct Workers {
    /// Multiplies every cost. With 0 CPU time is free.
    cpu_factor: f64,
    thread_count: u32,
    busy_until_ns: u64,
}

impl Workers {
    pub(crate) fn new(cpu_factor: f64, thread_count: u32) -> Self {
        Self { cpu_factor, thread_count, busy_until_ns: 0 }
    }

    /// Returns when the handshake's computation ends.
    pub(crate) fn charge_connection(&mut self, now: Timestamp, kind: ServedKind) -> Timestamp {
        let cpu_us = match kind {
            ServedKind::Session => COSTS.get_cost(WorkKind::WorkerSession).fixed_us,
            ServedKind::Range => RANGE_COSTS.worker_connection_us,
        };
        self.charge_work(now, cpu_us)
    }

    /// Returns when `count` messages of `length` bytes in all have been read.
    pub(crate) fn charge_reception(
        &mut self,
        now: Timestamp,
        kind: ServedKind,
        count: usize,
        length: usize,
    ) -> Timestamp {
        let cost = match kind {
            ServedKind::Session => COSTS.get_cost(WorkKind::WorkerMessage),
            ServedKind::Range => Cost { fixed_us: RANGE_COSTS.worker_request_us, unit_us: 0.0 },
        };
        self.charge_work(now, cost.get_cpu_us(count as f64, length as f64 / 1024.0))
    }

    pub(crate) fn charge_sending(
        &mut self,
        now: Timestamp,
        kind: ServedKind,
        count: usize,
        length: usize,
    ) {
        let cost = match kind {
            ServedKind::Session => COSTS.get_cost(WorkKind::WorkerMessage),
            ServedKind::Range => Cost { fixed_us: 0.0, unit_us: RANGE_COSTS.worker_kib_us },
        };
        self.charge_work(now, cost.get_cpu_us(count as f64, length as f64 / 1024.0));
    }

    fn charge_work(&mut self, now: Timestamp, cpu_us: f64) -> Timestamp {
        let start_ns = self.busy_until_ns.max(now.0 * 1000);
        let cost_ns = (self.cpu_factor * cpu_us * 1e3) as u64;
        self.busy_until_ns = start_ns + cost_ns / u64::from(self.thread_count.max(1));
        Timestamp((start_ns + cost_ns) / 1000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::START_TIME;

    #[test]
    fn message_waits_for_the_handshakes_of_earlier_sessions() {
        let mut workers = Workers::new(1.0, ROUTER_WORKER_COUNT);
        let handshake = workers.charge_connection(START_TIME, ServedKind::Session) - START_TIME;
        for _ in 1..100 * ROUTER_WORKER_COUNT {
            workers.charge_connection(START_TIME, ServedKind::Session);
        }
        let wait = workers.charge_reception(START_TIME, ServedKind::Session, 1, 100) - START_TIME;
        assert!((99.0..102.0).contains(&wait.div_duration_f64(handshake)), "{wait:?}");
    }
}
