//! Accepted links, which are read only in their turns until the node trusts them.

use std::{collections::VecDeque, net::IpAddr, time::Instant};

use blindcast_protocol::{Input, LinkId, session::get_client_network};
use blindcast_transport::LinkKind;

use super::{BoxedSocket, State, WebSockets, stream::FrameStream, turns::Turns};
use crate::context::LinkContext;

/// With two, the turn that reads a link's only frame also finds its socket empty, while the link's
/// state is still in the processor's cache.
const MAX_FRAMES_PER_TURN: usize = 2;

/// The offers of one seek stay together, and so their answers often share a write.
const MAX_INPUTS_PER_TURN: usize = 12;

pub(crate) struct AcceptedSocket {
    pub(crate) socket: BoxedSocket,
    pub(crate) remote_ip: IpAddr,
    /// Where to move the socket's I/O if its first message leaves it untrusted. A trusted link stays
    /// with the driver, so that a router's heartbeats never queue behind the clients' sockets.
    pub(crate) runtime: Option<tokio::runtime::Handle>,
}

/// The state of an accepted link that the node does not trust.
pub(super) struct Client {
    network: IpAddr,
    /// The messages of the last frames that the node has not handled yet.
    inputs: VecDeque<Input>,
    /// The link is in `WebSockets::turns`.
    is_waiting: bool,
    has_sent_message: bool,
    runtime: Option<tokio::runtime::Handle>,
}

impl Client {
    pub(super) fn request_turn(&mut self, turns: &mut Turns, link: LinkId) {
        if !std::mem::replace(&mut self.is_waiting, true) {
            turns.push(self.network, link, Instant::now());
        }
    }

    pub(super) fn discard_inputs(&mut self) {
        self.inputs.clear();
    }
}

impl WebSockets {
    pub(crate) fn accept(&mut self, context: &mut LinkContext, accepted: AcceptedSocket) -> LinkId {
        let AcceptedSocket { socket, remote_ip, runtime } = accepted;
        let link = self.next_accepted_link;
        self.next_accepted_link.0 += 1;
        context.multiplexer.add_link(link, LinkKind::WebSocket);
        context.multiplexer.set_trusted(link, false);
        let client = Client {
            network: get_client_network(remote_ip),
            inputs: [Input::Accepted { link, remote_ip }].into(),
            is_waiting: false,
            has_sent_message: false,
            runtime,
        };
        let stream = FrameStream::new(socket, context, None);
        self.insert(link, State::Open(stream), Some(client));
        link
    }

    pub(crate) fn has_waiting_link(&self) -> bool {
        !self.turns.is_empty()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.has_waiting_link() && self.turns.is_overloaded(Instant::now())
    }

    /// Adds a few inputs of the next untrusted link to `context.inputs`, which is empty, or all that
    /// are left if it has closed. Returns that link.
    pub(crate) fn take_turn(&mut self, context: &mut LinkContext, now: Instant) -> Option<LinkId> {
        let link = self.turns.pop(now)?;
        let Some(client) = self.links.get_mut(&link).and_then(|entry| entry.client.as_mut()) else {
            return Some(link);
        };
        client.is_waiting = false;
        let has_more =
            !client.inputs.is_empty() || self.poll_link(context, link, MAX_FRAMES_PER_TURN);
        if let Some(client) = self.links.get_mut(&link).and_then(|entry| entry.client.as_mut()) {
            client.has_sent_message |= !context.inputs.is_empty();
            client.inputs.extend(context.inputs.drain(..));
            context
                .inputs
                .extend(client.inputs.drain(..client.inputs.len().min(MAX_INPUTS_PER_TURN)));
            if has_more || !client.inputs.is_empty() {
                client.request_turn(&mut self.turns, link);
            }
        }
        Some(link)
    }

    /// Call it after the node has handled the inputs of a turn.
    pub(crate) fn finish_turn(
        &mut self,
        context: &mut LinkContext,
        link: LinkId,
        is_trusted: bool,
    ) {
        let Some(entry) = self.links.get_mut(&link) else { return };
        if let Some(client) = entry.client.take_if(|_| is_trusted) {
            context.multiplexer.set_trusted(link, true);
            context.inputs.extend(client.inputs);
            entry.waker.wake_by_ref();
        } else if let (Some(client), State::Open(stream)) = (&mut entry.client, &mut entry.state)
            && client.has_sent_message
            && client.runtime.take_if(|runtime| stream.try_offload(runtime)).is_some()
        {
            client.request_turn(&mut self.turns, link);
        }
    }
}
