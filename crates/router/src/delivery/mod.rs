//! Signaling, locating chunks, relay and hot content.

use blindcast_catalog::{Change, Outcome, Rejection};
use blindcast_protocol::{LinkId, Message, Priority, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{CatalogToken, RouterConfig, context::Context, network::Sender};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeliveryStatistics {
    pub signal_count: u64,
}

pub(crate) struct Delivery {
    statistics: DeliveryStatistics,
}

impl Delivery {
    pub(crate) fn new(_config: &RouterConfig) -> Self {
        Self { statistics: DeliveryStatistics::default() }
    }

    /// Handles a `Transfer`, `Signal` or `Locate` message.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        _link: LinkId,
        sender: Sender,
        message: Message,
    ) {
        let Message::Signal(mut signal) = message else { return };
        self.statistics.signal_count += 1;
        let link = match sender {
            Sender::Peer(peer) => {
                signal.from.id = peer;
                context.network.find_route(&signal.to)
            }
            Sender::Router(_) => context.network.get_peer_link(signal.to.id),
        };
        if let Some(link) = link {
            context.network.send(link, Priority::Control, signal);
        }
    }

    pub(crate) fn handle_link_closed(&mut self, _: &mut Context, _: LinkId, _: Sender) {}

    pub(crate) fn handle_catalog_result(
        &mut self,
        _: &mut Context,
        _: CatalogToken,
        _: Result<Outcome, Rejection>,
    ) {
    }

    pub(crate) fn handle_catalog_change(&mut self, _: &mut Context, _: &Change) {}

    pub(crate) fn handle_timeout(&mut self, _: &mut Context) {}

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }

    pub(crate) fn get_statistics(&self) -> DeliveryStatistics {
        self.statistics.clone()
    }
}
