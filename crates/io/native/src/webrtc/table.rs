//! The channels of a node, and the routing of datagrams and timeouts to them.

use std::net::SocketAddr;

use blindcast_protocol::{ConnectionId, Timestamp};
use is::stun::StunMessage;
use rand::{RngExt, distr::Alphanumeric};
use rustc_hash::FxHashMap;

use super::{
    channel::{Channel, ChannelError, Resources, TAG_MARKER},
    ice::Ufrag,
};
use crate::context::{ConnectionContext, ConnectionTimers};

#[derive(Default)]
pub(super) struct ChannelTable {
    channels: FxHashMap<ConnectionId, Box<Channel>>,
    connections_by_ufrag: FxHashMap<Ufrag, ConnectionId>,
    /// For browsers, which use a different port for each connection.
    connections_by_address: FxHashMap<SocketAddr, ConnectionId>,
    timers: ConnectionTimers,
    pub(super) resources: Resources,
}

impl ChannelTable {
    pub(super) fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub(super) fn get_channel(&self, connection: ConnectionId) -> Option<&Channel> {
        self.channels.get(&connection).map(Box::as_ref)
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.timers.get_deadline()
    }

    pub(super) fn insert(&mut self, connection: ConnectionId, is_offerer: bool) {
        let ufrag = loop {
            let ufrag = std::array::from_fn(|_| rand::rng().sample(Alphanumeric));
            if !self.connections_by_ufrag.contains_key(&ufrag) {
                break ufrag;
            }
        };
        self.connections_by_ufrag.insert(ufrag, connection);
        self.channels.insert(connection, Box::new(Channel::new(connection, ufrag, is_offerer)));
    }

    pub(super) fn remove(&mut self, context: &mut ConnectionContext, connection: ConnectionId) {
        let Some(channel) = self.channels.remove(&connection) else { return };
        self.connections_by_ufrag.remove(&channel.get_ice().get_ufrag());
        for address in channel.get_ice().get_addresses() {
            if self.connections_by_address.get(address) == Some(&connection) {
                self.connections_by_address.remove(address);
            }
        }
        channel.close(context, &mut self.resources);
        context.multiplexer.remove_connection(connection);
    }

    /// Applies `change` to a channel, then sends what results and sets the channel's timer.
    pub(super) fn update(
        &mut self,
        context: &mut ConnectionContext,
        connection: ConnectionId,
        change: impl FnOnce(&mut Channel) -> Result<(), ChannelError>,
    ) {
        let Some(channel) = self.channels.get_mut(&connection) else { return };
        match change(channel).and_then(|()| channel.advance(context, &mut self.resources)) {
            Ok(()) if channel.is_finished(context.now) => self.remove(context, connection),
            Ok(()) => {
                let deadline = channel.get_deadline();
                self.timers.arm(connection, &mut channel.armed_time, deadline);
            }
            Err(error) => {
                self.remove(context, connection);
                context.report_closed(connection, error);
            }
        }
    }

    pub(super) fn handle_timeouts(&mut self, context: &mut ConnectionContext) {
        let now = context.now;
        for (time, connection) in self.timers.take_expired(now) {
            self.update(context, connection, |channel| {
                let is_current = channel.armed_time.take_if(|armed| *armed == time).is_some();
                if is_current { channel.handle_timeout(now) } else { Ok(()) }
            });
        }
    }

    pub(super) fn handle_stun(
        &mut self,
        context: &mut ConnectionContext,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let Ok(message) = StunMessage::parse(datagram) else { return };
        let connection = match message.split_username().filter(|_| message.is_binding_request()) {
            Some((ufrag, _)) => self.connections_by_ufrag.get(ufrag.as_bytes()),
            None => self.channels.iter().find_map(|(connection, channel)| {
                channel.get_ice().find_check(source, &message).map(|_| connection)
            }),
        };
        if let Some(&connection) = connection
            && let Some(channel) = self.channels.get_mut(&connection)
            && channel.handle_stun(context.now, source, message)
        {
            self.connections_by_address.insert(source, connection);
            self.update(context, connection, |_| Ok(()));
        }
    }

    pub(super) fn handle_dtls(
        &mut self,
        context: &mut ConnectionContext,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let (connection, records) = match datagram.split_first_chunk::<{ 1 + size_of::<Ufrag>() }>()
        {
            Some(([TAG_MARKER, ufrag @ ..], records)) => {
                (self.connections_by_ufrag.get(ufrag), records)
            }
            _ => (self.connections_by_address.get(&source), datagram),
        };
        if let Some(&connection) = connection {
            let now = context.now;
            self.update(context, connection, |channel| channel.handle_dtls(now, source, records));
        }
    }
}
