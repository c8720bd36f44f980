//! Limits on open TCP connections.

use std::{
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard},
};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Limits;

pub(crate) struct ConnectionLimiter {
    limits: Limits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open_count: usize,
    refused_count: u64,
    counts_by_network: FxHashMap<IpAddr, usize>,
    /// Addresses from which a router has authenticated.
    router_addresses: FxHashSet<IpAddr>,
}

/// Connections beyond the limits that routers may open, so that clients cannot block replication.
const ROUTER_RESERVE_COUNT: usize = 1024;

/// Counts one connection until it is dropped.
pub(super) struct ConnectionPermit {
    limiter: Arc<ConnectionLimiter>,
    network: IpAddr,
}

/// Returns the part of an address that one subscriber controls.
fn get_network(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

impl ConnectionLimiter {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self { limits: limits.clone(), state: Mutex::default() }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics with the limiter lock")
    }

    /// Returns the numbers of open and of refused connections.
    pub(crate) fn get_counts(&self) -> (usize, u64) {
        let state = self.lock();
        (state.open_count, state.refused_count)
    }

    pub(super) fn add_router_address(&self, address: IpAddr) {
        self.lock().router_addresses.insert(address);
    }

    pub(super) fn acquire(self: &Arc<Self>, address: IpAddr) -> Option<ConnectionPermit> {
        let network = get_network(address);
        let mut state = self.lock();
        let network_count = state.counts_by_network.get(&network).copied().unwrap_or(0);
        let is_allowed = if state.router_addresses.contains(&address) {
            state.open_count < self.limits.max_connection_count.saturating_add(ROUTER_RESERVE_COUNT)
        } else {
            state.open_count < self.limits.max_connection_count
                && (network_count < self.limits.max_connection_count_per_address
                    || address.is_loopback())
        };
        if !is_allowed {
            state.refused_count += 1;
            return None;
        }
        state.open_count += 1;
        state.counts_by_network.insert(network, network_count + 1);
        Some(ConnectionPermit { limiter: self.clone(), network })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut state = self.limiter.lock();
        state.open_count -= 1;
        if let Some(count @ 2..) = state.counts_by_network.remove(&self.network) {
            state.counts_by_network.insert(self.network, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_network_and_the_total_except_for_routers() {
        let limits = Limits {
            max_connection_count: 3,
            max_connection_count_per_address: 2,
            ..Limits::default()
        };
        let limiter = Arc::new(ConnectionLimiter::new(&limits));
        let acquire = |address: &str| limiter.acquire(address.parse().unwrap());
        let first = acquire("2001:db8::1").unwrap();
        let _second = acquire("2001:db8::2").unwrap();
        assert!(acquire("2001:db8::3").is_none());
        let _third = acquire("192.0.2.1").unwrap();
        assert!(acquire("192.0.2.2").is_none());
        limiter.add_router_address("192.0.2.2".parse().unwrap());
        assert!(acquire("192.0.2.2").is_some());
        drop(first);
        assert!(acquire("2001:db8::3").is_some());
        assert_eq!(limiter.get_counts(), (2, 2));
    }
}
