//! Connects the control of a tab's access link to its sessions, its fetcher and its driver.

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Output, Timestamp,
    transfer::{EchoReply, SpareCapacity, TransferMessage},
};

use super::{Endpoint, EndpointEvent};
use crate::{DownloadStatus, RateLimits, access_link::Counters};

/// Factor by which the estimate of the uplink must change to be reported. All routers learn of it.
const REPORTED_UPLINK_RATIO: f64 = 1.25;

/// Least time between two measurements of a client's downlink queue.
const QUEUE_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

impl Endpoint {
    pub fn set_rate_limits(&mut self, limits: RateLimits) {
        self.access_link.limits = limits;
        self.egress_rate = None;
        self.apply_rates();
    }

    /// Starts to pace this endpoint as a volunteer's, from a first measurement of its uplink.
    pub fn start_pacing(&mut self, uplink_bytes_per_s: u64) {
        self.access_link.start(uplink_bytes_per_s);
        self.reported_uplink_bytes_per_s = self.get_uplink_bytes_per_s();
        self.egress_rate = None;
        self.apply_rates();
    }

    /// Returns the current estimate of the uplink's capacity, once pacing has started.
    pub fn get_uplink_bytes_per_s(&self) -> Option<u64> {
        self.access_link.get_uplink_bytes_per_s()
    }

    /// Returns whether the uplink, a limit or the household's traffic bounds what repair sends.
    pub fn is_uplink_saturated(&self) -> bool {
        self.access_link.is_uplink_saturated()
    }

    pub fn get_download_status(&self) -> DownloadStatus {
        self.access_link.get_download_status()
    }

    /// Returns whether a request for repair would now wait for a limit on the download rate.
    pub fn is_repair_rate_limited(&self, now: Timestamp) -> bool {
        self.fetcher.pacer.get_repair_ready_time() > now
    }

    pub(super) fn record_transfer(&mut self, now: Timestamp) {
        self.access_link.record_transfer(now, self.get_counters(now));
    }

    pub(super) fn send_due_echo(&mut self, now: Timestamp) {
        // Requests to a slow source fill the window too, and only echoes let it grow for the others.
        if self.fetcher.pacer.has_relayed_requests() {
            self.record_transfer(now);
        }
        if let Some(connection) = self.access_link.handle_timeout(now) {
            self.outbox.send_control(connection, TransferMessage::Echo { sent_at: now });
        }
        self.fetcher.pacer.set_limits(self.access_link.get_request_limits());
    }

    pub(super) fn measure_new_sessions(&mut self, now: Timestamp) {
        let connections = self.sessions.list().iter().map(|session| session.connection).collect();
        for connection in self.access_link.update_sessions(now, connections) {
            self.outbox.send_control(connection, TransferMessage::Echo { sent_at: now });
        }
    }

    /// Has a client send an echo to each router. A tab does so continuously.
    pub(super) fn measure_downlink_queue(&mut self, now: Timestamp) {
        if !self.is_tab && now >= self.next_queue_sample {
            self.next_queue_sample = now + QUEUE_SAMPLE_INTERVAL;
            for session in self.sessions.list() {
                self.outbox
                    .send_control(session.connection, TransferMessage::Echo { sent_at: now });
            }
        }
    }

    pub(super) fn answer_echo(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        sent_at: Timestamp,
    ) {
        let has_spare_channels = self.dialer.channels.has_spare_incoming();
        let spare_capacity = if !self.access_link.is_uplink_saturated() && has_spare_channels {
            SpareCapacity::All
        } else if self.access_link.has_urgent_capacity(now) {
            SpareCapacity::UrgentRepair
        } else {
            SpareCapacity::None
        };
        let reply = EchoReply { sent_at, remote_time: now, spare_capacity };
        self.outbox.send_control(connection, TransferMessage::EchoReply(reply));
    }

    pub(super) fn handle_echo_reply(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reply: EchoReply,
    ) {
        if let Some(rtt) = self.dialer.handle_echo(now, connection, reply) {
            self.fetcher.record_rtt(connection, rtt);
        }
        if self.dialer.channels.contains(connection) {
            if reply.spare_capacity != SpareCapacity::All {
                self.fetcher.record_busy_server(now, connection);
            }
            return self.add_parallel_channels(now, connection, reply.spare_capacity);
        }
        if !self.access_link.handle_echo(now, connection, reply, self.get_counters(now)) {
            return;
        }
        self.apply_rates();
        if let Some((reported, bytes_per_s)) =
            self.reported_uplink_bytes_per_s.zip(self.get_uplink_bytes_per_s())
            && reported.max(bytes_per_s) as f64
                >= REPORTED_UPLINK_RATIO * reported.min(bytes_per_s) as f64
        {
            self.reported_uplink_bytes_per_s = Some(bytes_per_s);
            self.events.push_back(EndpointEvent::UplinkChanged { bytes_per_s });
        }
    }

    fn get_counters(&self, now: Timestamp) -> Counters {
        Counters {
            sent_bytes: self.sent_wire_bytes,
            received_bytes: self.totals.received_bytes,
            window_occupancy: self.fetcher.pacer.get_occupancy(now),
            is_relay_window_full: self.fetcher.pacer.is_relay_window_full(),
        }
    }

    fn apply_rates(&mut self) {
        self.fetcher.pacer.set_limits(self.access_link.get_request_limits());
        let rate = self.access_link.get_egress_rate();
        if self.egress_rate.replace(rate) != Some(rate) {
            self.outbox.push(Output::SetEgressRate(rate));
        }
    }
}
