//! Discovers the server-reflexive addresses of the node's socket and keeps its NAT mapping alive.
//!
//! All connections share the result, so an offer or an answer costs no STUN request.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    task::{Context, Poll},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use futures_util::future::{BoxFuture, join_all};

use super::stun::BindingRequest;

/// Exceeds a usual round trip, and bounds how long the first description waits.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Attempts of one refresh. Descriptions wait for those of the first refresh, and after `restart`.
const ATTEMPT_COUNT: u32 = 3;

/// Two routers in two address families.
const SERVERS_PER_ATTEMPT: usize = 4;

/// Below the 30 s after which common NATs drop a UDP mapping.
const REFRESH_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Gatherer {
    server_names: Vec<String>,
    resolution: Option<BoxFuture<'static, Vec<SocketAddr>>>,
    servers: Vec<SocketAddr>,
    request: Option<BindingRequest>,
    attempt_count: u32,
    deadline: Option<Timestamp>,
    has_finished_once: bool,
    /// Each server that has answered `request`, and the address that it saw.
    responses: BTreeMap<SocketAddr, SocketAddr>,
    /// Of the latest answered refresh. A symmetric NAT shows each server another one.
    reflexive_addresses: BTreeSet<SocketAddr>,
}

impl Gatherer {
    pub(super) fn set_servers(&mut self, names: Vec<String>) {
        if names != self.server_names {
            self.server_names = names;
            self.start_resolution();
            // Without an address, the new servers must not wait for the next refresh.
            if self.list_addresses().next().is_none() {
                self.deadline = None;
            }
        }
    }

    /// Makes the next description wait for a refresh, because the node may be on another network.
    pub(super) fn restart(&mut self) {
        if self.has_servers() {
            (self.attempt_count, self.has_finished_once) = (0, false);
            self.deadline = self.deadline.and(Some(Timestamp::default()));
        }
    }

    fn start_resolution(&mut self) {
        self.resolution = Some(Box::pin(resolve_servers(self.server_names.clone())));
    }

    pub(super) fn has_servers(&self) -> bool {
        !self.server_names.is_empty()
    }

    /// Returns whether a description made now would lack an address that may soon be known.
    pub(super) fn is_gathering(&self) -> bool {
        !self.has_finished_once && (self.resolution.is_some() || !self.servers.is_empty())
    }

    pub(super) fn list_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.reflexive_addresses.iter().copied()
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    /// Completes name resolution and sends the requests that are due.
    pub(super) fn poll(
        &mut self,
        task: &mut Context<'_>,
        now: Timestamp,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) {
        if let Some(resolution) = &mut self.resolution
            && let Poll::Ready(servers) = resolution.as_mut().poll(task)
        {
            (self.resolution, self.servers) = (None, servers);
            self.deadline.get_or_insert(now);
        }
        if self.deadline.take_if(|deadline| *deadline <= now).is_none() || !self.has_servers() {
            return;
        }
        if self.attempt_count == ATTEMPT_COUNT || self.servers.is_empty() {
            // The lookups may have failed, or the servers may have other addresses by now.
            self.start_resolution();
            task.waker().wake_by_ref();
            return self.finish_refresh(now);
        }
        if self.attempt_count == 0 {
            self.request = None;
            self.responses.clear();
        } else {
            let shift = SERVERS_PER_ATTEMPT % self.servers.len();
            self.servers.rotate_left(shift);
        }
        self.attempt_count += 1;
        self.deadline = Some(now + RETRY_INTERVAL);
        let request = &self.request.get_or_insert_with(BindingRequest::generate).bytes;
        self.servers.iter().take(SERVERS_PER_ATTEMPT).for_each(|server| send(*server, request));
    }

    pub(super) fn is_server(&self, address: SocketAddr) -> bool {
        self.servers.contains(&address)
    }

    pub(super) fn handle_response(&mut self, now: Timestamp, server: SocketAddr, datagram: &[u8]) {
        let Some(address) =
            self.request.as_ref().and_then(|request| request.read_response(datagram))
        else {
            return;
        };
        self.responses.insert(server, address);
        self.reflexive_addresses = self.responses.values().copied().collect();
        // Descriptions wait for one response. Later ones add to the addresses.
        self.finish_refresh(now);
    }

    fn finish_refresh(&mut self, now: Timestamp) {
        (self.attempt_count, self.has_finished_once) = (0, true);
        self.deadline = Some(now + REFRESH_INTERVAL);
    }
}

/// Names that do not resolve promptly are skipped.
pub(super) async fn resolve_servers(names: Vec<String>) -> Vec<SocketAddr> {
    const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);
    let lookups = names.iter().map(|name| async move {
        let (host, port) = name.rsplit_once(':')?;
        let lookup = crate::resolve_host(host, port.parse().ok()?);
        tokio::time::timeout(RESOLUTION_TIMEOUT, lookup).await.ok()?.ok()
    });
    join_all(lookups).await.into_iter().flatten().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test]
    async fn resolves_names_again_after_a_failed_lookup_or_an_unanswered_refresh() {
        let expected: SocketAddr = "127.0.0.1:3478".parse().unwrap();
        for first_name in ["no port", "127.0.0.1:9"] {
            let (mut gatherer, mut last_destination) = (Gatherer::default(), None);
            gatherer.set_servers(vec![first_name.to_owned()]);
            // Stands for a name whose next lookup has another result.
            gatherer.server_names = vec![expected.to_string()];
            for time_s in 0..2 * REFRESH_INTERVAL.as_secs() {
                if let Some(resolution) = &mut gatherer.resolution {
                    *resolution = Box::pin(std::future::ready(resolution.as_mut().await));
                }
                let now = Timestamp::from_seconds(time_s);
                let task = &mut Context::from_waker(Waker::noop());
                gatherer.poll(task, now, |server, _| last_destination = Some(server));
            }
            assert_eq!(last_destination, Some(expected), "{first_name}");
        }
    }
}
