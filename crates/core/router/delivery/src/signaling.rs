//! Forwards WebRTC offers and answers.

use std::collections::VecDeque;

use blindcast_format::PeerId;
use blindcast_protocol::{
    ConnectionId, PeerAddress,
    locate::LocateMessage,
    nat::NatBehavior,
    session::Role,
    signal::{SessionDescription, SignalBody, SignalMessage, Source},
};
use blindcast_router_membership::Sender;

use crate::{Delivery, context::Context};

/// Tabs per reachability probe. With two, one that departs does not fail the probe.
const PROBE_TARGET_COUNT: usize = 2;

impl Delivery {
    pub(crate) fn forward_signal(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        sender: Sender,
        mut signal: SignalMessage,
    ) {
        if matches!(&signal.body, SignalBody::Offer(description) | SignalBody::Answer(description)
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
            (None, SignalBody::Offer(_)) => {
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

/// Chooses the tabs with which a peer tests its data channels.
#[derive(Default)]
pub(crate) struct ProbeTargets {
    /// Tabs that asked recently. They are the only targets while no tab is known to be reachable.
    unverified_tabs: VecDeque<PeerId>,
}

impl ProbeTargets {
    pub(crate) fn send_targets(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer: PeerId,
    ) {
        // The distance between IDs spreads the probes of different peers over the tabs.
        let get_distance = |id: PeerId| {
            u128::from_le_bytes(id.0)
                ^ u128::from_le_bytes(peer.0)
                ^ u128::from(context.now.0) << 112
        };
        // Most peers would take a failure with a symmetric NAT for a lack of UDP.
        let is_suitable =
            |source: &Source| source.get_id() != peer && source.nat.ipv4 != NatBehavior::Symmetric;
        let mut targets: Vec<Source> = Vec::new();
        for source in context.directory.list_cache_tabs().filter(is_suitable) {
            let index = targets.partition_point(|target| {
                get_distance(target.get_id()) < get_distance(source.get_id())
            });
            targets.insert(index, source);
            targets.truncate(PROBE_TARGET_COUNT);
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
            let open_tabs = context.directory.list_cache_tabs().filter(|tab| tab.nat.is_open());
            *last = open_tabs.min_by_key(|tab| get_distance(tab.get_id())).unwrap_or(*last);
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
