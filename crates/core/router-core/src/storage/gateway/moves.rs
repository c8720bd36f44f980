//! Lets a tab move to another gateway without interrupting an order or causing repair.

use std::time::Duration;

use blindcast_format::PeerId;
use blindcast_protocol::{ConnectionId, PeerAddress};

use super::Gateway;
use crate::storage::Scope;

/// Exceeds the timeout of the tab's connection attempt.
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);

impl Gateway {
    /// Returns the counted tabs that have a standby, and no state that another gateway would lack:
    /// no work in progress and no failed challenge.
    pub(in crate::storage) fn list_idle_tabs(
        &self,
    ) -> impl Iterator<Item = (ConnectionId, PeerAddress)> {
        let idle_tabs = self.tabs.iter().filter(|(peer, tab)| {
            tab.accepts_orders()
                && tab.status.standby.is_some()
                && tab.reputation.is_clean()
                && tab.orders.is_empty()
                && !self.reconstructions.is_helper(**peer)
                && !self.measured_tabs.contains(peer)
        });
        idle_tabs.map(|(_, tab)| (tab.connection, tab.record.address))
    }

    /// Gives the tab no order, and takes the end of its session for a move, until the move times out.
    pub(in crate::storage) fn prepare_move(&mut self, scope: &mut Scope, peer: PeerId) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        tab.move_deadline = scope.now + MOVE_TIMEOUT;
        tab.cooldown_end = Some(tab.move_deadline);
        self.refresh_tab(scope, peer);
    }
}
