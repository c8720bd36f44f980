//! Forwards WebRTC offers and answers.

use blindcast_protocol::{
    ConnectionId,
    signal::{MAX_SIGNAL_DELAY, SessionDescription, SignalBody, SignalMessage},
};
use blindcast_router_membership::Sender;

use crate::{Delivery, context::Context};

impl Delivery {
    pub(crate) fn forward_signal(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        sender: Sender,
        mut signal: SignalMessage,
    ) {
        if self.input_delay > MAX_SIGNAL_DELAY
            || matches!(&signal.body, SignalBody::Offer(description) | SignalBody::OfferWithRead(description, _) | SignalBody::Answer(description)
                if description.0.len() > SessionDescription::MAX_LENGTH)
        {
            return;
        }
        let next_hop = match sender {
            Sender::Peer(_)
                if !context.network.admit_signal(context.now, connection, signal.to.id) =>
            {
                None
            }
            Sender::Peer(peer) => {
                signal.from.id = peer;
                context.network.find_route(&signal.to)
            }
            Sender::Router(_) => context.network.get_peer_connection(signal.to.id),
        };
        match (next_hop, &signal.body) {
            (Some(next_hop), _) => {
                self.statistics.signal_count += 1;
                context.network.send_control(next_hop, signal);
            }
            (None, SignalBody::Offer(_) | SignalBody::OfferWithRead(..)) => {
                let rejection = SignalMessage {
                    from: signal.to,
                    to: signal.from,
                    offer: signal.offer,
                    body: SignalBody::Reject,
                };
                context.network.send_control(connection, rejection);
            }
            (None, _) => {}
        }
    }
}
