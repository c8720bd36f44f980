//! An edge: a range endpoint in front of a memory cache, which its routers fill.
//!
//! It is a caching peer without data channels. It presents its viewers' capabilities upstream, so it
//! can read only what a viewer may read at that moment.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BLOCK_LENGTH, Signed, SigningKey};
use blindcast_protocol::{
    ConnectionId, EgressRate, Input, Message, Node, Output, Priority, RouterId, Timestamp,
    range::{EdgeClaims, RangeMessage, RangeRead, ServerLoad},
    session::Role,
    transfer::{MAX_READ_DEADLINE, ReadOrigin, RefusalReason, TransferMessage},
};

use super::{Endpoint, EndpointConfig, EndpointEvent};
use crate::{Fetcher, Proxy, RangeGate, SendOrder, ServerQueue};

/// Period of load reports and of pings. Routers offer an edge only while its reports arrive.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Period of the requests to a router that has refused the token, perhaps by a wrong clock.
const REJOIN_INTERVAL: Duration = Duration::from_secs(10);

/// Backlog above which a reader that has another path is refused. Until then the offers' price
/// regulates the load, because a refusal costs a seek several round trips.
const MAX_OPTIONAL_BACKLOG: Duration = Duration::from_millis(900);

/// Concurrent fills, and reads that wait for them, above which reads are refused as `Busy`.
const MAX_FILL_COUNT: usize = 1024;
const MAX_WAITER_COUNT: usize = 64 * MAX_FILL_COUNT;

#[derive(Clone, Debug)]
pub struct EdgeConfig {
    /// At least one router. The others are discovered from it.
    pub router_urls: Vec<String>,
    pub token: Signed<EdgeClaims>,
    pub identity: SigningKey,
    pub seed: u64,
    pub uplink_bytes_per_s: u64,
    /// See [`Self::DEFAULT_CACHE_MIB`].
    pub cache_bytes: usize,
    /// Whether the connections of one client network share rate limits.
    pub has_address_limits: bool,
}

impl EdgeConfig {
    /// Holds 20 minutes of a 6 Mbit/s film.
    pub const DEFAULT_CACHE_MIB: usize = 1024;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EdgeEvent {
    Joined {
        router: RouterId,
    },
    /// The token is not valid in the router's cluster, or no longer.
    Refused {
        router: RouterId,
        reason: String,
        /// The refusal rests on that router's clock. The edge keeps asking it.
        is_expiry: bool,
    },
}

#[derive(Debug)]
pub struct Edge {
    endpoint: Endpoint,
    token: Signed<EdgeClaims>,
    gate: RangeGate,
    uplink_bytes_per_s: u64,
    queue: ServerQueue,
    joined_routers: Vec<RouterId>,
    refused_count: u64,
    report_at: Timestamp,
    rejoin_at: Timestamp,
    events: VecDeque<EdgeEvent>,
}

impl Edge {
    pub fn new(config: EdgeConfig, now: Timestamp) -> Self {
        let EdgeConfig { router_urls, token, identity, seed, uplink_bytes_per_s, .. } = config;
        let defaults = EndpointConfig::new(router_urls, identity, Role::Client, seed);
        let mut endpoint = Endpoint::new(EndpointConfig { is_relay_only: true, ..defaults }, now);
        // Fills are unrelated to each other, so they share no receive window.
        endpoint.fetcher = Fetcher::default();
        endpoint.proxy = Proxy::new(config.cache_bytes);
        endpoint.push_output(Output::SetEgressRate(EgressRate::for_server(uplink_bytes_per_s)));
        Self {
            endpoint,
            token,
            gate: RangeGate::new(uplink_bytes_per_s, config.has_address_limits),
            uplink_bytes_per_s,
            queue: ServerQueue::new(now, uplink_bytes_per_s, Duration::ZERO),
            joined_routers: Vec::new(),
            refused_count: 0,
            report_at: now,
            rejoin_at: now + REJOIN_INTERVAL,
            events: VecDeque::new(),
        }
    }

    pub fn get_load(&self, now: Timestamp) -> ServerLoad {
        let totals = self.endpoint.get_totals();
        ServerLoad {
            uplink_bytes_per_s: self.uplink_bytes_per_s,
            backlog: self.queue.get_backlog(now),
            connection_count: self.gate.count_clients() as u64,
            cached_bytes: totals.cached_bytes,
            sent_bytes: totals.served_bytes.iter().sum(),
            filled_bytes: totals.received_bytes,
            refused_count: self.refused_count,
        }
    }

    /// Returns why no router offers this edge, unless one does.
    pub fn describe_unreadiness(&self) -> Option<String> {
        let cause = self.endpoint.get_last_error().unwrap_or("no reply yet");
        self.joined_routers.is_empty().then(|| format!("no router has admitted this edge: {cause}"))
    }

    fn handle_client_input(&mut self, now: Timestamp, input: Input) {
        match input {
            Input::Received { connection, message: Message::Range(RangeMessage::Read(read)) } => {
                let request = read.read.request;
                if let Err(reason) = self.serve_read(now, connection, *read) {
                    self.refused_count += 1;
                    let refusal = TransferMessage::Refuse { request, reason };
                    self.endpoint.outbox.send_control(connection, refusal);
                }
            }
            Input::Received {
                connection,
                message: Message::Transfer(TransferMessage::Cancel { request }),
            } => self.endpoint.cancel_reads(connection, Some(request)),
            Input::Closed { connection, .. } => {
                self.gate.remove_client(connection);
                self.endpoint.cancel_reads(connection, None);
            }
            _ => {}
        }
    }

    fn serve_read(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        read: RangeRead,
    ) -> Result<(), RefusalReason> {
        let Endpoint { clocks, proxy, outbox, .. } = &mut self.endpoint;
        let is_optional = read.read.origin == ReadOrigin::UpstreamIfIdle;
        if (is_optional && self.queue.get_backlog(now) > MAX_OPTIONAL_BACKLOG)
            || proxy.get_fill_count() >= MAX_FILL_COUNT
            || proxy.get_waiter_count() >= MAX_WAITER_COUNT
            || proxy.has_max_waiters(connection)
        {
            return Err(RefusalReason::Busy);
        }
        let mut read = self.gate.admit_read(now, clocks, connection, read)?;
        read.origin = ReadOrigin::Upstream;
        if read.priority <= Priority::Prefill {
            self.queue.reserve_bytes(now, (read.get_block_count() * BLOCK_LENGTH).into());
        }
        // Seeks take turns, so a distant viewer's slow start does not wait for the near ones' segments.
        let delay = read.deadline.unwrap_or(MAX_READ_DEADLINE).min(MAX_READ_DEADLINE);
        let deadline = (read.priority > Priority::Seek).then_some(now + delay);
        let order = SendOrder { deadline, ..SendOrder::default() };
        if let Some(fill) = proxy.handle_ordered_read(now, Some(connection), read, order, outbox) {
            self.endpoint.start_fill(now, fill);
            self.endpoint.process_changes(now);
        }
        Ok(())
    }

    fn process_endpoint_events(&mut self) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                EndpointEvent::SessionsChanged { .. } => {
                    let routers = self.endpoint.list_routers();
                    self.joined_routers.retain(|router| routers.contains(router));
                    self.send_joins(routers);
                }
                EndpointEvent::Message { router, message: Message::Range(message) } => {
                    self.handle_router_message(router, message)
                }
                _ => {}
            }
        }
    }

    fn send_joins(&mut self, routers: Vec<RouterId>) {
        for router in routers {
            let join = RangeMessage::Join(Box::new(self.token.clone()));
            self.endpoint.send_to_router(router, Priority::Control, join);
        }
    }

    fn handle_router_message(&mut self, router: RouterId, message: RangeMessage) {
        match message {
            RangeMessage::Joined(key) => {
                self.gate.set_key(Some(key));
                if !self.joined_routers.contains(&router) {
                    self.joined_routers.push(router);
                    self.events.push_back(EdgeEvent::Joined { router });
                }
            }
            RangeMessage::JoinRefused { reason, is_expiry } => {
                self.joined_routers.retain(|joined| *joined != router);
                self.events.push_back(EdgeEvent::Refused { router, reason, is_expiry });
            }
            _ => {}
        }
    }
}

impl Node for Edge {
    type Event = EdgeEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        match input {
            Input::RangeAccepted { connection, remote_ip } => {
                self.gate.add_client(connection, remote_ip)
            }
            input if self.gate.has_client(input.get_connection()) => {
                self.handle_client_input(now, input)
            }
            input => self.endpoint.handle_input(now, input),
        }
        self.process_endpoint_events();
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.endpoint.handle_timeout(now);
        if self.report_at <= now {
            self.report_at = now + REPORT_INTERVAL;
            let load = self.get_load(now);
            for &router in &self.joined_routers {
                self.endpoint.send_to_router(router, Priority::Control, RangeMessage::Load(load));
            }
            if self.rejoin_at <= now {
                self.rejoin_at = now + REJOIN_INTERVAL;
                let mut routers = self.endpoint.list_routers();
                routers.retain(|router| !self.joined_routers.contains(router));
                self.send_joins(routers);
            }
            // Without viewers, nothing else would show that both routers are silent.
            self.endpoint.check_routers(now);
        }
        self.process_endpoint_events();
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.endpoint.poll_output()
    }

    fn poll_event(&mut self) -> Option<EdgeEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        Some(self.endpoint.poll_timeout().map_or(self.report_at, |time| time.min(self.report_at)))
    }
}
