//! The receiving side of connections.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Input, Timestamp};

use super::{Interface, ice::describe_socket};
use crate::{
    engine::ActorId,
    signal::{
        Context, Signal,
        packet::{Deferred, Frames, Packet, Socket},
    },
};

/// Received bytes for each byte of acknowledgements, indexed by `ConnectionKind`. Every second packet is
/// acknowledged.
const BYTES_PER_ACKNOWLEDGEMENT_BYTE: [u32; 2] = [58, 26];

/// The sender is not told of a shorter delay of an acknowledgement, which saves a signal.
const MIN_REPORTED_DELAY: Duration = Duration::from_millis(5);

/// Bytes. Nor is it told of the delay of a single packet, which does not fill its window.
const MIN_REPORTED_LENGTH: u32 = 1500;

impl Interface {
    /// Returns whether one of `hosts` sent `packet`.
    pub(crate) fn is_from(&mut self, packet: &Packet, hosts: &[ActorId]) -> bool {
        let sender = match packet {
            Packet::StunResponse { server, .. } => return hosts.contains(server),
            Packet::Connect { caller, .. }
            | Packet::StunRequest(caller)
            | Packet::ConnectRange(caller)
            | Packet::Handshake { caller, .. }
            | Packet::Established { caller, .. } => Some(caller.socket),
            Packet::Frames { to, .. } | Packet::Congestion { to, .. } | Packet::Close { to } => {
                self.find_connection(*to).and_then(|connection| connection.remote)
            }
        };
        sender.is_some_and(|sender| hosts.contains(&sender.host))
    }

    pub(crate) fn handle_packet(&mut self, context: &mut Context<'_>, packet: Packet) {
        let now = context.now;
        match packet {
            Packet::StunRequest(caller) => self.answer_stun_request(context, &caller),
            Packet::StunResponse { to, server, delay } => {
                self.handle_stun_response(to, server, delay)
            }
            Packet::Connect { .. }
            | Packet::ConnectRange(_)
            | Packet::Handshake { .. }
            | Packet::Established { .. } => self.handle_setup_packet(context, packet),
            Packet::Frames { to, frames } => _ = self.receive_frames(context, to, frames),
            Packet::Congestion { to, frame_number, delay, is_lost } => {
                self.advance_flow(context, to.connection, None);
                let send_stream =
                    self.find_connection(to).and_then(|connection| connection.send_stream.as_mut());
                let Some(send_stream) = send_stream else { return };
                send_stream.flow.delay_acknowledgements(frame_number, now + delay);
                if is_lost {
                    let rtt_us = send_stream.route.rtt.as_micros() as u64;
                    send_stream.flow.report_loss(now + delay, Timestamp(now.0 - rtt_us));
                }
            }
            Packet::Close { to } => self.deliver(context, to, now, Deferred::Close),
        }
    }

    fn receive_frames(
        &mut self,
        context: &mut Context<'_>,
        to: Socket,
        frames: Frames,
    ) -> Option<()> {
        let Frames { wire_length, last_frame_number: frame_number, messages } = frames;
        let connection =
            self.connections.get(&to.connection).filter(|_| to.incarnation == self.incarnation)?;
        let (now, kind, route, modem) = (
            context.now,
            connection.kind,
            &connection.send_stream.as_ref()?.route,
            &mut self.modem,
        );
        let rate = modem.access_link.downlink_bytes_per_s.max(route.remote.uplink_bytes_per_s);
        let first_byte_time = Timestamp(now.0 - (f64::from(wire_length) / rate * 1e6) as u64);
        // Dropped packets still enter the queue, where they stand for their retransmissions.
        let is_lost = modem.downlink.get_free_length(first_byte_time, kind) == 0;
        let exit_time = modem.downlink.push(first_byte_time, kind, wire_length);
        let delay = exit_time - now + modem.uplink.get_delay(now, kind);
        if modem.uplink.get_free_length(now, kind) > 0 {
            modem.uplink.push(
                now,
                kind,
                wire_length / BYTES_PER_ACKNOWLEDGEMENT_BYTE[kind as usize],
            );
        }
        self.multiplexer.charge_acknowledgements(to.connection, wire_length as usize);
        if is_lost || (delay >= MIN_REPORTED_DELAY && wire_length > MIN_REPORTED_LENGTH) {
            let packet =
                Packet::Congestion { to: connection.remote?, frame_number, delay, is_lost };
            self.egress.transmit(
                context,
                connection.remote?.host,
                now + route.latency,
                Signal::Packet(packet),
            );
        }
        let mut time = if is_lost {
            exit_time.max(now + route.rtt + Duration::from_secs_f64(modem.access_link.buffer_s))
        } else {
            exit_time
        };
        if let Some(kind) = connection.served_kind {
            time = time.max(self.workers.charge_reception(
                now,
                kind,
                messages.len(),
                wire_length as usize,
            ));
        }
        if !messages.is_empty() || is_lost {
            self.deliver(context, to, time, Deferred::Deliver(messages));
        }
        Some(())
    }

    /// Performs `action` at `time`, but after everything that arrived on the connection before it.
    pub(super) fn deliver(
        &mut self,
        context: &mut Context<'_>,
        to: Socket,
        time: Timestamp,
        action: Deferred,
    ) {
        let Some(connection) = self.find_connection(to) else { return };
        if time <= context.now && connection.last_delivery < context.now {
            return self.handle_deferred(context, to.incarnation, to.connection, action);
        }
        connection.last_delivery = connection.last_delivery.max(time);
        let time = connection.last_delivery;
        self.defer(context, time, to.connection, action);
    }

    pub(crate) fn handle_deferred(
        &mut self,
        context: &mut Context<'_>,
        incarnation: u32,
        connection: ConnectionId,
        action: Deferred,
    ) {
        let socket = Socket { host: context.actor, incarnation, connection };
        let Some(state) = self.find_connection(socket) else { return };
        match action {
            Deferred::Upgrade(early_open) => self.send_upgrade(context, connection, early_open),
            Deferred::Describe => {
                let description =
                    describe_socket(socket, &self.modem.access_link, self.stun_servers.len());
                self.inputs.push_back(Input::Described { connection, description });
            }
            Deferred::Open => {
                state.is_open = true;
                self.inputs.push_back(Input::Opened { connection });
                self.advance_flow(context, connection, None);
            }
            Deferred::Advance => self.advance_flow(context, connection, None),
            Deferred::Deliver(messages) => self.inputs.extend(
                messages.into_iter().map(|message| Input::Received { connection, message }),
            ),
            Deferred::ConnectTimeout if state.send_stream.is_some() => {}
            Deferred::ConnectTimeout | Deferred::Close => {
                if self.remove_connection(connection).is_some_and(|state| !state.is_closing) {
                    self.inputs.push_back(Input::Closed {
                        connection,
                        reason: "send_stream ended".into(),
                    });
                }
            }
        }
    }
}
