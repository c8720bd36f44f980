//! Discovers the server-reflexive addresses of the node's socket and keeps its NAT mapping alive.
//!
//! All links share the result, so an offer or an answer costs no STUN request.

use std::{
    net::SocketAddr,
    task::{Context, Poll},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use futures_util::future::{BoxFuture, join_all};

use super::stun::BindingRequest;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Attempts of one refresh. Descriptions wait for those of the first refresh only.
const ATTEMPT_COUNT: u32 = 3;
const SERVERS_PER_ATTEMPT: usize = 2;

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
    /// Indexed by whether the address is IPv6.
    reflexive_addresses: [Option<SocketAddr>; 2],
}

impl Gatherer {
    pub(super) fn set_servers(&mut self, names: Vec<String>) {
        if names != self.server_names {
            self.server_names = names.clone();
            self.resolution = Some(Box::pin(resolve_servers(names)));
        }
    }

    pub(super) fn has_servers(&self) -> bool {
        !self.server_names.is_empty()
    }

    /// Returns whether a description made now would lack an address that may soon be known.
    pub(super) fn is_gathering(&self) -> bool {
        !self.has_finished_once && (self.resolution.is_some() || !self.servers.is_empty())
    }

    pub(super) fn list_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.reflexive_addresses.into_iter().flatten()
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
        if self.deadline.take_if(|deadline| *deadline <= now).is_none() || self.servers.is_empty() {
            return;
        }
        if self.attempt_count == ATTEMPT_COUNT {
            return self.finish_refresh(now);
        }
        if self.attempt_count == 0 {
            self.request = None;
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

    pub(super) fn handle_response(&mut self, now: Timestamp, datagram: &[u8]) {
        if let Some(address) = self.request.as_ref().and_then(|r| r.read_response(datagram)) {
            self.reflexive_addresses[usize::from(address.is_ipv6())] = Some(address);
            self.finish_refresh(now);
        }
    }

    fn finish_refresh(&mut self, now: Timestamp) {
        (self.attempt_count, self.has_finished_once) = (0, true);
        self.deadline = Some(now + REFRESH_INTERVAL);
    }
}

/// Names that do not resolve promptly are skipped.
async fn resolve_servers(names: Vec<String>) -> Vec<SocketAddr> {
    const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);
    let lookups = names.iter().map(|name| async move {
        let lookup = tokio::time::timeout(RESOLUTION_TIMEOUT, tokio::net::lookup_host(name));
        lookup.await.ok()?.ok()
    });
    join_all(lookups).await.into_iter().flatten().flatten().collect()
}
