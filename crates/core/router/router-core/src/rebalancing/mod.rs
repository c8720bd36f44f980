//! Evens out the tabs' sessions over the routers, which a router's restart leaves uneven.
//!
//! The directory names each tab's gateway and standby, so all routers compute the same
//! distribution, and each redirects its own tabs. A round moves a fixed share of every surplus to the
//! routers with a deficit, in proportion to it, so the counts approach the mean without oscillation.
//! See `journal/session-rebalancing.md`.

mod distribution;

use std::time::Duration;

use blindcast_format::PeerId;
use blindcast_protocol::{Timestamp, session::SessionSlot};
use blindcast_router_membership::RouterConfig;
use blindcast_router_repair::{Environment, Storage};
use rand::{SeedableRng, rngs::StdRng};

use self::distribution::Distribution;

/// Time after a change of the cluster view, or an overload, in which no session moves. It exceeds a
/// failover, and one step of a rolling restart.
const STABILIZATION_DELAY: Duration = Duration::from_secs(30);

/// Time between the checks of a balanced cluster. Each visits every tab of the directory.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Time between rounds. The directory shows a round's moves before the next one.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// Redirects by one router in a round. A tab sends its whole inventory to a new gateway.
const MAX_REDIRECT_COUNT: usize = 100;

pub(crate) struct Rebalancer {
    random: StdRng,
    is_active: bool,
    next_round: Timestamp,
}

impl Rebalancer {
    pub(crate) fn new(config: &RouterConfig, now: Timestamp) -> Self {
        let random = StdRng::from_seed(config.derive_seed(&format!("rebalancing {}", now.0)));
        Self { random, is_active: false, next_round: now + STABILIZATION_DELAY }
    }

    pub(crate) fn postpone_round(&mut self, now: Timestamp) {
        self.next_round = now + STABILIZATION_DELAY;
    }

    /// A tab for which `is_cache` is true stays, because its viewers would need another cache.
    pub(crate) fn handle_tick(
        &mut self,
        storage: &mut Storage,
        environment: &mut Environment,
        is_cache: impl Fn(PeerId) -> bool,
    ) {
        let (now, network) = (environment.now, &*environment.network);
        if network.routers.is_degraded()
            || network.suspensions.is_overloaded(now)
            || !storage.is_view_complete(now)
        {
            self.postpone_round(now);
        }
        if now < self.next_round || network.routers.is_router_missing() {
            return;
        }
        let routers = network.routers.list_active_routers();
        let distributions = [SessionSlot::Gateway, SessionSlot::Standby]
            .map(|slot| Distribution::new(slot, &routers, storage.list_tab_addresses()));
        let was_active = self.is_active;
        self.is_active = distributions.iter().any(|sessions| sessions.is_uneven(was_active));
        if self.is_active != was_active {
            let change = if self.is_active { "started" } else { "stopped" };
            let [gateways, standbys] = distributions.each_ref().map(|sessions| &sessions.counts);
            tracing::info!(?now, ?gateways, ?standbys, "session rebalancing {change}");
        }
        self.next_round = now + if self.is_active { ROUND_INTERVAL } else { CHECK_INTERVAL };
        if !self.is_active {
            return;
        }
        let moves: Vec<_> = (storage.list_idle_tabs())
            .filter(|(connection, address)| {
                network.allows_redirect(now, *connection) && !is_cache(address.id)
            })
            .filter_map(|(connection, address)| {
                distributions.iter().find_map(|sessions| {
                    let target = sessions.draw_target(&address, &mut self.random)?;
                    Some((connection, address.id, sessions.slot, target))
                })
            })
            .take(MAX_REDIRECT_COUNT)
            .collect();
        for (connection, peer, slot, target) in moves {
            storage.prepare_move(environment, peer);
            environment.network.send_redirect(now, connection, target, slot);
        }
    }
}
