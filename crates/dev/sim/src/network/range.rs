//! The opening of connections to range endpoints. Each is one TCP connection with HTTP/2.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Input};
use blindcast_transport::ConnectionKind;
use rand::RngExt;

use super::{
    AccessLink, Interface, Packet, get_latency,
    ice::get_public_ip,
    packet::{Caller, Socket},
    parse_range_url,
};
use crate::{
    signal::{Context, Signal},
    workers::ServedKind,
};

/// Round trips until a server has the TLS hello. Its reply lets the client send requests.
const HELLO_ROUND_TRIPS: f64 = 1.5;

/// The loss of a SYN or of its reply costs TCP's initial retransmission timeout.
const SYN_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

impl Interface {
    pub(super) fn connect_range(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        url: &str,
    ) {
        let Some((host, region)) = parse_range_url(url) else {
            let reason = format!("unknown host in {url}");
            return self.inputs.push_back(Input::Closed { connection, reason });
        };
        self.add_connection(connection, ConnectionKind::WebSocket).remote =
            Some(Socket { host, incarnation: 0, connection });
        let own = self.modem.access_link;
        let latency =
            get_latency(&self.internet, &own, &AccessLink { region, is_router: true, ..own });
        let caller = self.describe_caller(context, connection, latency);
        let is_lossy = !self.modem.rng.random_bool((1.0 - own.loss_ratio).powi(2));
        let delay = (2 * latency + caller.queue_delay).mul_f64(HELLO_ROUND_TRIPS)
            + SYN_RETRANSMISSION_DELAY * is_lossy.into();
        let signal = Signal::Packet(Packet::ConnectRange(caller));
        self.egress.transmit(context, host, context.now + delay, signal);
    }

    pub(super) fn accept_range(&mut self, context: &mut Context<'_>, caller: &Caller) {
        self.last_accepted_connection.0 += 1;
        let connection = self.last_accepted_connection;
        let state = self.add_connection(connection, ConnectionKind::WebSocket);
        (state.is_open, state.served_kind) = (true, Some(ServedKind::Range));
        self.multiplexer.set_trusted(connection, false);
        let latency = self.create_send_stream(connection, caller).latency;
        let delay = self.workers.charge_connection(context.now, ServedKind::Range) - context.now;
        self.send_established(context, connection, caller.socket, delay, latency);
        self.advance_flow(context, connection, None);
        let remote_ip = get_public_ip(caller.socket.host, &caller.access_link).into();
        self.inputs.push_back(Input::RangeAccepted { connection, remote_ip });
    }
}
