//! Chooses the tabs with which a peer tests its data channels.

use std::collections::VecDeque;

use blindcast_format::PeerId;
use blindcast_protocol::{
    ConnectionId, PeerAddress, locate::LocateMessage, nat::NatBehavior, session::Role,
    signal::Source,
};

use crate::context::Context;

/// Tabs per reachability probe. With two, one that departs does not fail the probe.
const PROBE_TARGET_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct ProbeTargets {
    /// Tabs that asked recently. They are the only targets while no tab is known to be reachable.
    unverified_tabs: VecDeque<PeerId>,
    /// The cache tabs that the current round has not reached. They take turns, so that probes are spread
    /// evenly and a request visits only a few tabs.
    remaining_tabs: Vec<PeerId>,
}

impl ProbeTargets {
    /// Returns the next cache tab that `is_suitable` accepts, from this round or a new one.
    fn take_tab(
        &mut self,
        context: &Context,
        is_suitable: impl Fn(&Source) -> bool,
    ) -> Option<Source> {
        let pop_tab = |tabs: &mut Vec<PeerId>| {
            let ids = std::iter::from_fn(|| tabs.pop());
            ids.filter_map(|id| context.directory.get_cache_tab(id)).find(&is_suitable)
        };
        pop_tab(&mut self.remaining_tabs).or_else(|| {
            self.remaining_tabs.extend(context.directory.list_cache_tabs().map(|tab| tab.get_id()));
            pop_tab(&mut self.remaining_tabs)
        })
    }

    pub(crate) fn send_targets(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer: PeerId,
    ) {
        // Most peers would take a failure with a symmetric NAT for a lack of UDP.
        let is_suitable =
            |source: &Source| source.get_id() != peer && source.nat.ipv4 != NatBehavior::Symmetric;
        let mut targets: Vec<Source> = Vec::new();
        while targets.len() < PROBE_TARGET_COUNT
            && let Some(tab) =
                self.take_tab(context, |tab| is_suitable(tab) && !targets.contains(tab))
        {
            targets.push(tab);
        }
        // A viewer behind an undetected symmetric NAT reaches only open tabs. Without one among its
        // targets, it would read everything through the router.
        let is_tab = context
            .network
            .get_session(connection)
            .is_some_and(|session| session.role == Role::Tab);
        if !is_tab
            && !context.can_detect_symmetric_nat()
            && !targets.iter().any(|target| target.nat.is_open())
            && let Some(last) = targets.last_mut()
        {
            *last = self.take_tab(context, |tab| tab.nat.is_open()).unwrap_or(*last);
        }
        let gateway = context.network.get_router_id();
        self.unverified_tabs
            .retain(|id| *id != peer && context.network.get_peer_connection(*id).is_some());
        // A peer would take a refused channel for a network that blocks them.
        let candidates =
            self.unverified_tabs.iter().filter(|id| !context.directory.is_unresponsive(**id));
        let unverified = candidates.filter_map(|&id| {
            Some(Source {
                address: PeerAddress { id, gateway, standby: None },
                uplink_kbit_s: 0,
                rtt_ms: 0,
                is_direct: true,
                nat: context.network.get_nat(context.network.get_peer_connection(id)?),
                is_fallback: false,
            })
        });
        targets.extend(unverified.filter(is_suitable).take(PROBE_TARGET_COUNT - targets.len()));
        if is_tab {
            self.unverified_tabs.push_front(peer);
            self.unverified_tabs.truncate(2 * PROBE_TARGET_COUNT);
        }
        context.network.send_control(connection, LocateMessage::ProbeTargets(targets));
    }
}
