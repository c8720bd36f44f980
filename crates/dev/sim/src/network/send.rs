//! The sending side of connections.

use blindcast_protocol::{ConnectionId, Input, Timestamp};
use blindcast_testkit::network::get_wire_length;
use blindcast_transport::Transmit;

use super::{Interface, SendStream, frame::ModeledFrame, path::RoutedPath};
use crate::signal::{
    Context, Signal,
    packet::{Deferred, Frames, Packet},
};

/// Frames without the end of a message reach the receiver together, until they would occupy its
/// downlink for this many seconds. It is the resolution of the downlink's queue.
const MAX_UNREPORTED_S: f64 = 0.004;

/// The resolution of the timers of tokio and of browsers.
const PACER_RESOLUTION_US: u64 = 1000;

impl Interface {
    /// Sends the frames that the multiplexer releases. The host calls this after each signal.
    pub(crate) fn flush(&mut self, context: &mut Context<'_>) {
        self.pacer_timer.fire(context.now);
        while let Some(transmit) = self.multiplexer.poll_transmit(context.now) {
            match transmit {
                Transmit::Frame { connection, frame } => {
                    self.advance_flow(context, connection, Some(frame))
                }
                Transmit::Data { .. } => unreachable!("modeled frames copy no payload"),
                Transmit::Close { connection } => {
                    self.connections
                        .entry(connection)
                        .and_modify(|connection| connection.is_sending_finished = true);
                    self.advance_flow(context, connection, None);
                }
            }
        }
        while let Some((connection, error)) = self.multiplexer.poll_failure() {
            self.inputs.push_back(Input::Closed { connection, reason: error.to_string() });
            self.finish_closing(context, connection);
        }
        if let Some(time) = self.multiplexer.poll_timeout() {
            let time =
                Timestamp(time.0.max(context.now.0 + 1).next_multiple_of(PACER_RESOLUTION_US));
            self.pacer_timer.arm(context, time, || Signal::PacerTimer);
        }
    }

    /// Brings the flow of connection `id` up to date, adds `frame`, and reports what will arrive.
    pub(super) fn advance_flow(
        &mut self,
        context: &mut Context<'_>,
        id: ConnectionId,
        frame: Option<ModeledFrame>,
    ) {
        let Some(connection) =
            self.connections.get_mut(&id).filter(|connection| connection.is_open)
        else {
            return;
        };
        let (Some(send_stream), Some(to)) = (&mut connection.send_stream, connection.remote) else {
            return;
        };
        if let (Some(frame), Some(kind)) = (&frame, connection.served_kind) {
            self.workers.charge_sending(context.now, kind, frame.messages.len(), frame.length);
        }
        let SendStream { route, flow, unreported_length, advance_at } = &mut **send_stream;
        let (now, path) = (context.now, &mut RoutedPath(&mut self.modem, route));
        match frame.map(|frame| (get_wire_length(connection.kind, frame.length), frame)) {
            Some((wire_length, frame)) => flow.push_frame(now, path, frame, wire_length),
            None => flow.advance(now, path),
        }
        while let Some((last_frame_number, arrival_time, frame)) = flow.pop_frame() {
            connection.last_arrival =
                connection.last_arrival.max(arrival_time).max(now + route.latency);
            *unreported_length += get_wire_length(connection.kind, frame.length);
            let max_length = route.remote.downlink_bytes_per_s * MAX_UNREPORTED_S;
            if !frame.messages.is_empty() || f64::from(*unreported_length) >= max_length {
                let wire_length = std::mem::take(unreported_length);
                let frames = Frames { wire_length, last_frame_number, messages: frame.messages };
                let signal = Signal::Packet(Packet::Frames { to, frames });
                self.egress.transmit(context, to.host, connection.last_arrival, signal);
            }
        }
        if let Some(time) = flow.get_deadline()
            && advance_at.is_none_or(|armed| armed <= now || time < armed)
        {
            *advance_at = Some(time);
            let (incarnation, action) = (self.incarnation, Deferred::Advance);
            context.schedule(time, Signal::Deferred { incarnation, connection: id, action });
        }
        let is_writable = flow.is_writable(connection.kind);
        if connection.is_sending_finished && flow.is_empty() {
            self.finish_closing(context, id);
        } else if std::mem::replace(&mut connection.is_writable, is_writable) != is_writable {
            self.multiplexer.set_writable(id, is_writable);
        }
    }

    pub(super) fn close(&mut self, context: &mut Context<'_>, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.is_closing = true;
        if connection.is_open {
            self.multiplexer.close_connection(id)
        } else {
            self.finish_closing(context, id)
        }
    }

    fn finish_closing(&mut self, context: &mut Context<'_>, id: ConnectionId) {
        // Before a handshake, the other end does not know this one and times out by itself.
        if let Some(connection) =
            self.remove_connection(id).filter(|connection| connection.send_stream.is_some())
            && let Some(to) = connection.remote
        {
            let time = connection.get_close_time(context.now, &self.modem.access_link);
            self.egress.transmit(context, to.host, time, Signal::Packet(Packet::Close { to }));
        }
    }
}
