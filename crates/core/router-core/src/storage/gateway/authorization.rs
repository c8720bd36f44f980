//! Gives tabs the capabilities for their orders.

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{Priority, capability::RENEWAL_INTERVAL, storage::GatewayMessage};

use super::Gateway;
use crate::storage::Scope;

/// Lets `peer` read the pack `serial`, or its whole stripe.
pub(super) fn authorize_order(
    scope: &mut Scope,
    peer: PeerId,
    serial: PackSerial,
    is_reconstruction: bool,
) {
    let Some(link) = scope.network.get_peer_link(peer) else { return };
    let stripe = is_reconstruction.then(|| scope.catalog.get_stripe(serial)).flatten();
    let rows = stripe.iter().flat_map(|stripe| stripe.list_packs()).map(|pack| pack.serial);
    let capability = scope.network.issue_copy_capability(
        scope.now,
        peer,
        Priority::UrgentRepair,
        rows.chain([serial]),
    );
    scope.network.send_control(link, GatewayMessage::Authorize(capability));
}

impl Gateway {
    pub(super) fn renew_capabilities(&mut self, scope: &mut Scope) {
        if scope.now < self.next_renewal {
            return;
        }
        self.next_renewal = scope.now + RENEWAL_INTERVAL;
        for (&peer, tab) in &self.tabs {
            for order in &tab.orders {
                authorize_order(scope, peer, order.pack.serial, false);
            }
            if let Some(serial) = tab.reconstruction {
                authorize_order(scope, peer, serial, true);
            }
        }
    }
}
