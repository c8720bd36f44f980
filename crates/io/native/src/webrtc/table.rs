//! The channels of a node, and the routing of datagrams and timeouts to them.

use std::net::SocketAddr;

use blindcast_protocol::{LinkId, Timestamp};
use is::stun::StunMessage;
use rand::{RngExt, distr::Alphanumeric};
use rustc_hash::FxHashMap;

use super::{
    channel::{Channel, ChannelError, Resources, TAG_MARKER},
    ice::Ufrag,
};
use crate::context::{LinkContext, LinkTimers};

#[derive(Default)]
pub(super) struct ChannelTable {
    channels: FxHashMap<LinkId, Box<Channel>>,
    links_by_ufrag: FxHashMap<Ufrag, LinkId>,
    /// For browsers, which use a different port for each connection.
    links_by_address: FxHashMap<SocketAddr, LinkId>,
    timers: LinkTimers,
    pub(super) resources: Resources,
}

impl ChannelTable {
    pub(super) fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub(super) fn get_channel(&self, link: LinkId) -> Option<&Channel> {
        self.channels.get(&link).map(Box::as_ref)
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.timers.get_deadline()
    }

    pub(super) fn insert(&mut self, link: LinkId, is_offerer: bool) {
        let ufrag = loop {
            let ufrag = std::array::from_fn(|_| rand::rng().sample(Alphanumeric));
            if !self.links_by_ufrag.contains_key(&ufrag) {
                break ufrag;
            }
        };
        self.links_by_ufrag.insert(ufrag, link);
        self.channels.insert(link, Box::new(Channel::new(link, ufrag, is_offerer)));
    }

    pub(super) fn remove(&mut self, context: &mut LinkContext, link: LinkId) {
        let Some(channel) = self.channels.remove(&link) else { return };
        self.links_by_ufrag.remove(&channel.get_ice().get_ufrag());
        for address in channel.get_ice().get_addresses() {
            if self.links_by_address.get(address) == Some(&link) {
                self.links_by_address.remove(address);
            }
        }
        channel.close(context, &mut self.resources);
        context.multiplexer.remove_link(link);
    }

    /// Applies `change` to a channel, then sends what results and sets the channel's timer.
    pub(super) fn update(
        &mut self,
        context: &mut LinkContext,
        link: LinkId,
        change: impl FnOnce(&mut Channel) -> Result<(), ChannelError>,
    ) {
        let Some(channel) = self.channels.get_mut(&link) else { return };
        match change(channel).and_then(|()| channel.advance(context, &mut self.resources)) {
            Ok(()) if channel.is_finished(context.now) => self.remove(context, link),
            Ok(()) => {
                let deadline = channel.get_deadline();
                self.timers.arm(link, &mut channel.armed_time, deadline);
            }
            Err(error) => {
                self.remove(context, link);
                context.report_closed(link, error);
            }
        }
    }

    pub(super) fn handle_timeouts(&mut self, context: &mut LinkContext) {
        let now = context.now;
        for (time, link) in self.timers.take_expired(now) {
            self.update(context, link, |channel| {
                let is_current = channel.armed_time.take_if(|armed| *armed == time).is_some();
                if is_current { channel.handle_timeout(now) } else { Ok(()) }
            });
        }
    }

    pub(super) fn handle_stun(
        &mut self,
        context: &mut LinkContext,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let Ok(message) = StunMessage::parse(datagram) else { return };
        let link = match message.split_username().filter(|_| message.is_binding_request()) {
            Some((ufrag, _)) => self.links_by_ufrag.get(ufrag.as_bytes()),
            None => self.channels.iter().find_map(|(link, channel)| {
                channel.get_ice().find_check(source, &message).map(|_| link)
            }),
        };
        if let Some(&link) = link
            && let Some(channel) = self.channels.get_mut(&link)
            && channel.handle_stun(context.now, source, message)
        {
            self.links_by_address.insert(source, link);
            self.update(context, link, |_| Ok(()));
        }
    }

    pub(super) fn handle_dtls(
        &mut self,
        context: &mut LinkContext,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let (link, records) = match datagram.split_first_chunk::<{ 1 + size_of::<Ufrag>() }>() {
            Some(([TAG_MARKER, ufrag @ ..], records)) => (self.links_by_ufrag.get(ufrag), records),
            _ => (self.links_by_address.get(&source), datagram),
        };
        if let Some(&link) = link {
            let now = context.now;
            self.update(context, link, |channel| channel.handle_dtls(now, source, records));
        }
    }
}
