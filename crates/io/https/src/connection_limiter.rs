//! Limits on TCP connections and HTTP requests.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_protocol::{
    Timestamp,
    session::{get_client_network, is_local_network},
};
use blindcast_transfer::TokenBucket;
use rustc_hash::{FxHashMap, FxHashSet};

/// `packaging/router.toml` documents each value.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    pub max_connection_count: usize,
    pub has_address_limits: bool,
    pub max_connection_count_per_address: usize,
    pub requests_per_s_per_address: u32,
    pub request_burst_per_address: u32,
}

impl Default for ConnectionLimits {
    fn default() -> Self {
        Self {
            max_connection_count: 50_000,
            has_address_limits: true,
            max_connection_count_per_address: 4096,
            requests_per_s_per_address: 200,
            request_burst_per_address: 1000,
        }
    }
}

pub struct ConnectionLimiter {
    limits: ConnectionLimits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open_count: usize,
    refused_count: u64,
    networks: FxHashMap<IpAddr, NetworkUsage>,
    sweep_at: Timestamp,
    /// Addresses from which a router has authenticated.
    router_addresses: FxHashSet<IpAddr>,
}

#[derive(Default)]
struct NetworkUsage {
    open_count: usize,
    requests: TokenBucket,
}

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// Connections beyond the limits that routers may open, so that clients cannot block replication.
pub(crate) const ROUTER_RESERVE_COUNT: usize = 1024;

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionPermit {
    limiter: Arc<ConnectionLimiter>,
    network: IpAddr,
}

impl ConnectionLimiter {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self { limits, state: Mutex::default() }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics with the limiter lock")
    }

    /// Returns the numbers of open and of refused connections.
    pub fn get_counts(&self) -> (usize, u64) {
        let state = self.lock();
        (state.open_count, state.refused_count)
    }

    pub fn add_router_address(&self, address: IpAddr) {
        self.lock().router_addresses.insert(address);
    }

    fn is_exempt(&self, state: &State, address: IpAddr) -> bool {
        !self.limits.has_address_limits
            || is_local_network(address)
            || state.router_addresses.contains(&address)
    }

    pub fn admit_request(&self, now: Timestamp, address: IpAddr) -> bool {
        self.admit_weighted_request(now, address, 1.0)
    }

    pub(crate) fn admit_weighted_request(
        &self,
        now: Timestamp,
        address: IpAddr,
        weight: f64,
    ) -> bool {
        let mut state = self.lock();
        if now >= state.sweep_at {
            state.sweep_at = now + SWEEP_INTERVAL;
            state.networks.retain(|_, usage| usage.open_count > 0 || !usage.requests.is_full(now));
        }
        self.is_exempt(&state, address) || {
            let usage = state.networks.entry(get_client_network(address)).or_default();
            let ConnectionLimits {
                requests_per_s_per_address: rate,
                request_burst_per_address: burst,
                ..
            } = self.limits;
            usage.requests.try_spend(now, weight, rate.into(), burst.into())
        }
    }

    pub(crate) fn acquire_permit(
        self: &Arc<Self>,
        now: Timestamp,
        address: IpAddr,
    ) -> Option<ConnectionPermit> {
        let (network, is_within_rate) =
            (get_client_network(address), self.admit_request(now, address));
        let mut state = self.lock();
        let reserve_count =
            if state.router_addresses.contains(&address) { ROUTER_RESERVE_COUNT } else { 0 };
        let network_count = state.networks.get(&network).map_or(0, |usage| usage.open_count);
        let is_allowed = is_within_rate
            && state.open_count < self.limits.max_connection_count.saturating_add(reserve_count)
            && (network_count < self.limits.max_connection_count_per_address
                || self.is_exempt(&state, address));
        if !is_allowed {
            state.refused_count += 1;
            return None;
        }
        state.open_count += 1;
        state.networks.entry(network).or_default().open_count += 1;
        Some(ConnectionPermit { limiter: self.clone(), network })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut state = self.limiter.lock();
        state.open_count -= 1;
        state.networks.entry(self.network).and_modify(|usage| usage.open_count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_network_and_the_total_except_for_routers() {
        let limits = ConnectionLimits {
            max_connection_count: 3,
            max_connection_count_per_address: 2,
            ..ConnectionLimits::default()
        };
        let limiter = Arc::new(ConnectionLimiter::new(limits));
        let acquire_permit =
            |address: &str| limiter.acquire_permit(Timestamp(0), address.parse().unwrap());
        let first = acquire_permit("2001:db8::1").unwrap();
        let _second = acquire_permit("2001:db8::2").unwrap();
        assert!(acquire_permit("2001:db8::3").is_none());
        let _third = acquire_permit("192.0.2.1").unwrap();
        assert!(acquire_permit("192.0.2.2").is_none());
        limiter.add_router_address("192.0.2.2".parse().unwrap());
        assert!(acquire_permit("192.0.2.2").is_some());
        drop(first);
        assert!(acquire_permit("2001:db8::3").is_some());
        assert_eq!(limiter.get_counts(), (2, 2));
    }

    #[test]
    fn limits_the_rate_of_a_network_that_keeps_no_connection_open() {
        let limiter = Arc::new(ConnectionLimiter::new(ConnectionLimits::default()));
        let count_accepted = |time_s, address: &str| {
            let (now, address) = (Timestamp::from_seconds(time_s), address.parse().unwrap());
            (0..5000).filter(|_| limiter.acquire_permit(now, address).is_some()).count()
        };
        assert_eq!(count_accepted(100, "192.0.2.1"), 1000);
        assert_eq!(count_accepted(101, "192.0.2.1"), 200);
        assert_eq!(count_accepted(101, "192.0.2.2"), 1000);
        assert_eq!(count_accepted(101, "127.0.0.1"), 5000);
    }
}
