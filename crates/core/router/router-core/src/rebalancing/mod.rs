//! Evens out the tabs' sessions over the routers, which a router's restart leaves uneven.
//!
//! The directory names each tab's gateway and standby, so all routers compute the same
//! distribution, and each redirects its own tabs. A round moves a fixed share of every surplus to the
//! routers with a deficit, in proportion to it, so the counts approach the mean without oscillation.
//! See `journal/session-rebalancing.md`.

mod distribution;

use blindcast_format::PeerId;
use blindcast_protocol::{Timestamp, session::SessionSlot};
use blindcast_router_membership::{RebalancingConfig, RouterConfig};
use blindcast_router_repair::{Environment, Storage};
use rand::{SeedableRng, rngs::StdRng};

use self::distribution::Distribution;

pub(crate) struct Rebalancer {
    config: RebalancingConfig,
    random: StdRng,
    is_active: bool,
    next_round: Timestamp,
}

impl Rebalancer {
    pub(crate) fn new(config: &RouterConfig, now: Timestamp) -> Self {
        let random = StdRng::from_seed(config.derive_seed(&format!("rebalancing {}", now.0)));
        let config = config.rebalancing;
        Self { config, random, is_active: false, next_round: now + config.stabilization_delay }
    }

    pub(crate) fn postpone_round(&mut self, now: Timestamp) {
        self.next_round = now + self.config.stabilization_delay;
    }

    /// A tab for which `is_cache` is true stays, because its viewers would need another cache.
    pub(crate) fn handle_tick(
        &mut self,
        storage: &mut Storage,
        environment: &mut Environment,
        is_cache: impl Fn(PeerId) -> bool,
    ) {
        let (now, network) = (environment.now, &*environment.network);
        if network.is_degraded() || network.is_overloaded(now) || !storage.is_view_complete(now) {
            self.postpone_round(now);
        }
        if now < self.next_round || network.is_router_missing() {
            return;
        }
        let routers = network.list_active_routers();
        let distributions = [SessionSlot::Gateway, SessionSlot::Standby].map(|slot| {
            Distribution::new(self.config, slot, &routers, storage.list_tab_addresses())
        });
        let was_active = self.is_active;
        self.is_active = distributions.iter().any(|sessions| sessions.is_uneven(was_active));
        if self.is_active != was_active {
            let change = if self.is_active { "started" } else { "stopped" };
            let [gateways, standbys] = distributions.each_ref().map(|sessions| &sessions.counts);
            tracing::info!(?now, ?gateways, ?standbys, "session rebalancing {change}");
        }
        self.next_round = now
            + if self.is_active { self.config.round_interval } else { self.config.check_interval };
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
            .take(self.config.max_redirect_count)
            .collect();
        for (connection, peer, slot, target) in moves {
            storage.prepare_move(environment, peer);
            environment.network.send_redirect(now, connection, target, slot);
        }
    }
}
