//! Accepted connections, which are read only in their turns until the node trusts them.

use std::{net::IpAddr, time::Instant};

use blindcast_protocol::{ConnectionId, Input, session::get_client_network, upgrade::EarlyOpen};
use blindcast_transport::{ConnectionKind, MAX_INPUTS_PER_TURN};

use super::{
    client::Client,
    socket::BoxedSocket,
    stream::{FrameStream, Socket},
    table::{State, WebSockets},
};
use crate::{
    clock::{get_time, to_timestamp},
    context::ConnectionContext,
};

/// With two, the turn that reads a connection's only frame also finds its socket empty, while the connection's
/// state is still in the processor's cache.
const MAX_FRAMES_PER_TURN: usize = 2;

pub(crate) struct AcceptedSocket {
    pub(crate) socket: BoxedSocket,
    pub(crate) remote_ip: IpAddr,
    pub(crate) early_open: Option<Box<EarlyOpen>>,
    /// Where to move the socket's I/O. See also `DriverConfig::trusted_runtime`.
    pub(crate) runtime: Option<tokio::runtime::Handle>,
}

impl WebSockets {
    pub(crate) fn accept(
        &mut self,
        context: &mut ConnectionContext,
        accepted: AcceptedSocket,
    ) -> ConnectionId {
        let AcceptedSocket { socket, remote_ip, early_open, runtime } = accepted;
        let connection = self.next_accepted_connection;
        self.next_accepted_connection.0 += 1;
        context.multiplexer.add_connection(connection, ConnectionKind::WebSocket);
        context.multiplexer.set_trusted(connection, false);
        let client = Client {
            network: get_client_network(remote_ip),
            inputs: [Input::Accepted { connection, remote_ip, early_open }].into(),
            is_waiting: false,
        };
        self.insert(connection, Some(client), |waker| {
            let socket = Socket::new(socket, runtime.as_ref(), waker, false);
            State::Open(FrameStream::new(socket, context, None))
        });
        context.socket_tasks.client_runtime = runtime;
        connection
    }

    pub(crate) fn has_waiting_connection(&self) -> bool {
        !self.fair_queue.is_empty()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.fair_queue.is_overloaded(get_time())
    }

    /// Adds a few inputs of the next untrusted connection to `context.inputs`, which is empty, or all that
    /// are left if it has closed. Returns that connection.
    pub(crate) fn take_turn(
        &mut self,
        context: &mut ConnectionContext,
        now: Instant,
    ) -> Option<ConnectionId> {
        let now = to_timestamp(now);
        let connection = self.fair_queue.pop(now)?;
        let Some(client) =
            self.connections.get_mut(&connection).and_then(|entry| entry.client.as_mut())
        else {
            return Some(connection);
        };
        client.is_waiting = false;
        let has_more = !client.inputs.is_empty()
            || self.poll_connection(context, connection, MAX_FRAMES_PER_TURN);
        if let Some(client) =
            self.connections.get_mut(&connection).and_then(|entry| entry.client.as_mut())
        {
            // `client.inputs` stays untouched in the usual case, which saves a cache miss.
            let taken_count = client.inputs.len().min(MAX_INPUTS_PER_TURN);
            context.inputs.extend(client.inputs.drain(..taken_count));
            client
                .inputs
                .extend(context.inputs.drain(context.inputs.len().min(MAX_INPUTS_PER_TURN)..));
            if has_more || !client.inputs.is_empty() {
                client.request_turn(&mut self.fair_queue, connection, now);
            }
        }
        Some(connection)
    }

    /// Call it after the node has handled the inputs of a turn.
    pub(crate) fn finish_turn(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        is_trusted: bool,
    ) {
        let Some(entry) = self.connections.get_mut(&connection) else { return };
        if let Some(client) = entry.client.take_if(|_| is_trusted) {
            context.multiplexer.set_trusted(connection, true);
            context.inputs.extend(client.inputs);
            if let (State::Open(stream), Some(runtime)) = (&mut entry.state, &self.trusted_runtime)
            {
                stream.move_to_trusted_runtime(runtime);
            }
            entry.waker.wake_by_ref();
        }
    }
}
