//! A peer's probe of the routers' STUN servers. A router answers without its core thread.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Input};
use blindcast_transport::ConnectionKind;
use rand::RngExt;

use super::{
    Interface, Packet,
    ice::describe_socket,
    packet::{Caller, Socket},
};
use crate::{
    engine::ActorId,
    signal::{Context, Signal},
};

/// A binding request with its UDP and IP headers.
const REQUEST_LENGTH: u32 = 48;

/// Chromium's first timeout.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(250);

pub(crate) fn format_stun_address(host: ActorId) -> String {
    format!("host-{}:80", host.0)
}

fn parse_stun_address(address: &str) -> Option<ActorId> {
    address.strip_prefix("host-")?.strip_suffix(":80")?.parse().ok().map(ActorId)
}

impl Interface {
    pub(super) fn set_stun_servers(&mut self, addresses: &[String]) {
        self.stun_servers =
            addresses.iter().filter_map(|address| parse_stun_address(address)).collect();
    }

    pub(super) fn probe_stun_servers(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        addresses: &[String],
    ) {
        self.add_connection(connection, ConnectionKind::DataChannel);
        self.probe = Some((connection, 0));
        let socket = self.get_socket(context, connection);
        let description = describe_socket(socket, &self.modem.access_link, 0);
        self.inputs.push_back(Input::Described { connection, description });
        if self.modem.access_link.is_relay_only {
            return;
        }
        let delivery_ratio = (1.0 - self.modem.access_link.loss_ratio).powi(2);
        for server in addresses.iter().filter_map(|address| parse_stun_address(address)) {
            let caller = self.describe_caller(context, connection, self.get_router_latency(server));
            let exit_time =
                self.modem.uplink.push(context.now, ConnectionKind::DataChannel, REQUEST_LENGTH);
            let loss_delay =
                RETRANSMISSION_DELAY * u32::from(!self.modem.rng.random_bool(delivery_ratio));
            let time =
                exit_time.max(context.now + caller.queue_delay) + caller.latency + loss_delay;
            self.egress.transmit(
                context,
                server,
                time,
                Signal::Packet(Packet::StunRequest(caller)),
            );
        }
    }

    pub(super) fn answer_stun_request(&mut self, context: &mut Context<'_>, caller: &Caller) {
        let response = Packet::StunResponse {
            to: caller.socket,
            server: context.actor,
            delay: self.stun_delay,
        };
        let time = context.now + self.stun_delay + caller.latency;
        self.egress.transmit(context, caller.socket.host, time, Signal::Packet(response));
    }

    pub(super) fn handle_stun_response(
        &mut self,
        socket: Socket,
        server: ActorId,
        delay: Duration,
    ) {
        let is_open = self.find_connection(socket).is_some();
        let Some((connection, answer_count)) = self
            .probe
            .as_mut()
            .filter(|(connection, _)| is_open && *connection == socket.connection)
        else {
            return;
        };
        *answer_count += 1;
        let connection = *connection;
        // Further answers add nothing to the class of the NAT.
        if *answer_count <= 2 {
            let description = describe_socket(socket, &self.modem.access_link, *answer_count);
            self.inputs.push_back(Input::Described { connection, description });
        }
        if *answer_count == 1 {
            self.probed_delay = delay;
            self.inputs.push_back(Input::Probed {
                connection,
                address: Some(format_stun_address(server)),
            });
        }
    }
}
