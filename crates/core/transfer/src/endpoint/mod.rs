//! The network core of a tab, reader or uploader.

mod edge;
mod fetching;
mod pacing;
mod parallel_channels;
mod probing;
mod ranges;
mod seeking;
mod serving;
mod warm_up;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindcast_format::{
    BlockRange, ClusterId, PackRef, Payload, PeerId, SignedHeader, SigningKey, VerifiedSlice,
};
use blindcast_protocol::{
    ConnectionId, EgressRate, Input, Message, Node, Outbox, Output, PeerAddress, Priority,
    RequestId, RouterId, Timestamp,
    locate::{CacheParent, LocateMessage, RouterLoad},
    message::VersionMismatch,
    nat::NatProfile,
    range::RangeMessage,
    session::{Role, SessionMessage},
    signal::{OfferId, PreparedOffer},
    transfer::{Read, SourceFault, TransferMessage},
};
use rand::{SeedableRng, rngs::StdRng};
use serde::Serialize;

use self::{fetching::ActiveFetch, probing::RouterProbe, warm_up::WarmUp};
use crate::{
    FetchId, FetchReport, Fetcher, Proxy, ReadAuthorizer,
    access_link::AccessLink,
    authorization::{CapabilityStore, ReportedClocks},
    cache::PEER_CACHE_CAPACITY,
    dialer::{Dialer, count_affordable_offers},
    failures::RecentFailures,
    fetch::Downlink,
    range::RangeClient,
    retained_blocks::RetainedBlocks,
    sessions::Sessions,
    store_reads::{ReadToken, StoreReads},
};

pub use self::{
    edge::{Edge, EdgeConfig, EdgeEvent},
    fetching::{FetchError, FetchRequest},
    parallel_channels::MAX_SOURCE_CHANNEL_COUNT,
    seeking::{SeekRequest, list_seek_units},
};

#[derive(Clone, Debug)]
pub struct EndpointConfig {
    /// At least one router. The others are discovered from it.
    pub router_urls: Vec<String>,
    pub identity: SigningKey,
    pub role: Role,
    pub seed: u64,
    /// Opens no data channel, so that no other peer learns this peer's IP address.
    pub is_relay_only: bool,
    /// Serves hot content from memory when a router sends readers here.
    pub is_caching: bool,
    /// If positive, `router_urls` are tried in their order, and this many of them at once. With a router of each site
    /// among those, the nearest answers first. With 0 the order is random, which balances the routers.
    pub raced_count: usize,
    /// Tests the NAT's filter until it has a result, with any tab, for a page that displays it.
    /// It requires a socket per channel, as in browsers: earlier channels open a shared socket's filter.
    pub is_filter_test_repeated: bool,
    /// The driver is a browser, whose data channels are slower than a fast uplink.
    pub is_browser: bool,
    /// A request takes about this long on a tab's downlink, which bounds the queue that it causes
    /// there. The default is 5 ms. Longer ones cost less CPU time (journal/simulator-speed.md).
    pub paced_unit_duration: Duration,
}

impl EndpointConfig {
    pub const DEFAULT_PACED_UNIT_DURATION: Duration = Duration::from_millis(5);

    pub fn new(router_urls: Vec<String>, identity: SigningKey, role: Role, seed: u64) -> Self {
        Self {
            router_urls,
            identity,
            role,
            seed,
            is_relay_only: false,
            is_caching: role == Role::Tab,
            raced_count: 0,
            is_filter_test_repeated: false,
            is_browser: false,
            paced_unit_duration: Self::DEFAULT_PACED_UNIT_DURATION,
        }
    }
}

#[derive(Debug)]
pub enum EndpointEvent {
    /// The gateway or the standby changed. `address` is `None` while there is no session.
    SessionsChanged {
        address: Option<PeerAddress>,
    },
    /// Requests to `router` may follow the hello, a round trip before the first session starts.
    HelloSent {
        router: RouterId,
    },
    /// A router has answered the `EarlyOpen` of a connection.
    HeaderReceived {
        request: RequestId,
        header: Box<SignedHeader>,
        load: Box<RouterLoad>,
    },
    SessionRefused {
        reason: String,
    },
    /// A probe, or a later handshake, showed whether data channels work.
    ReachabilityChanged {
        is_direct: bool,
    },
    /// The estimate of the uplink's capacity differs from the one that was last reported or set.
    UplinkChanged {
        bytes_per_s: u64,
    },
    /// A storage, owner or locate message.
    Message {
        router: RouterId,
        message: Message,
    },
    /// `payload` is the verified content of the requested blocks.
    FetchCompleted {
        fetch: FetchId,
        payload: Payload,
        /// The same blocks with their proofs. They may overlap.
        slices: Vec<VerifiedSlice>,
        report: FetchReport,
    },
    /// A seek has further verified blocks.
    FetchProgressed {
        fetch: FetchId,
    },
    /// The fetch has made no progress for a while. More sources would help.
    FetchStarved {
        fetch: FetchId,
    },
    FetchFailed {
        fetch: FetchId,
        error: FetchError,
    },
    SourceFailed {
        peer: PeerId,
        pack: PackRef,
        fault: SourceFault,
    },
    /// Must be answered once, with [`Endpoint::complete_read`]. The reader may read the serial of
    /// `pack`. The owner checks that it stores a pack that is equal to `pack` in every field.
    ReadRequested {
        token: ReadToken,
        pack: PackRef,
        blocks: BlockRange,
    },
}

/// Payload bytes since the endpoint started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TransferTotals {
    /// Queued for other peers and routers, indexed by `Priority`.
    pub served_bytes: [u64; Priority::ALL.len()],
    /// The part of `served_bytes` that is queued on data channels, repair aside.
    pub direct_viewer_bytes: u64,
    /// Duplicates included.
    pub received_bytes: u64,
    pub cached_bytes: u64,
    pub open_channel_count: usize,
}

#[derive(Debug)]
pub struct Endpoint {
    is_relay_only: bool,
    is_caching: bool,
    is_serving: bool,
    prepared_offer_count: usize,
    sessions: Sessions,
    probe: Option<RouterProbe>,
    dialer: Dialer,
    is_tab: bool,
    paced_unit_duration: Duration,
    access_link: AccessLink,
    /// The latest rate that the driver was given.
    egress_rate: Option<EgressRate>,
    sent_wire_bytes: u64,
    next_queue_sample: Timestamp,
    /// The mean rate of one data channel in the latest playback from holders.
    channel_bytes_per_s: Option<u64>,
    retained_blocks: RetainedBlocks,
    fetcher: Fetcher,
    warm_up: WarmUp,
    proxy: Proxy,
    ranges: RangeClient,
    authorizer: ReadAuthorizer,
    clocks: ReportedClocks,
    capabilities: CapabilityStore,
    store_reads: StoreReads,
    /// The cache from which this one is filled, if not from a router.
    parent: Option<CacheParent>,
    /// The prefetches whose end a router awaits, the newest first.
    reported_prefetches: VecDeque<(ConnectionId, Read)>,
    fetches: BTreeMap<FetchId, ActiveFetch>,
    faulty_peers: RecentFailures,
    /// The values in the latest events.
    reported_address: Option<PeerAddress>,
    /// The connections to the gateway and the standby of `reported_address`.
    reported_connections: [Option<ConnectionId>; 2],
    reported_reachability: (Option<bool>, NatProfile),
    reported_uplink_bytes_per_s: Option<u64>,
    totals: TransferTotals,
    outbox: Outbox,
    events: VecDeque<EndpointEvent>,
}

impl Endpoint {
    pub fn new(config: EndpointConfig, now: Timestamp) -> Self {
        let rng = StdRng::seed_from_u64(config.seed);
        let mut endpoint = Self {
            is_relay_only: config.is_relay_only,
            is_caching: config.is_caching,
            is_serving: true,
            prepared_offer_count: 0,
            sessions: Sessions::new(config.router_urls, config.identity, config.role, rng),
            probe: None,
            dialer: Dialer::new(config.role, config.is_relay_only, config.is_filter_test_repeated),
            is_tab: config.role == Role::Tab,
            paced_unit_duration: config.paced_unit_duration,
            access_link: AccessLink::default(),
            egress_rate: None,
            sent_wire_bytes: 0,
            next_queue_sample: now,
            channel_bytes_per_s: None,
            retained_blocks: RetainedBlocks::default(),
            fetcher: Fetcher::new(config.role == Role::Client),
            warm_up: WarmUp::default(),
            proxy: Proxy::new(PEER_CACHE_CAPACITY),
            ranges: RangeClient::default(),
            authorizer: ReadAuthorizer::default(),
            clocks: ReportedClocks::default(),
            capabilities: CapabilityStore::default(),
            store_reads: StoreReads::new(),
            parent: None,
            reported_prefetches: VecDeque::new(),
            fetches: BTreeMap::new(),
            faulty_peers: RecentFailures::default(),
            reported_address: None,
            reported_connections: [None; 2],
            reported_reachability: Default::default(),
            reported_uplink_bytes_per_s: None,
            totals: TransferTotals::default(),
            outbox: Outbox::default(),
            events: VecDeque::new(),
        };
        endpoint.access_link.is_browser = config.is_browser;
        endpoint.sessions.start_first_attempts(now, config.raced_count, &mut endpoint.outbox);
        endpoint.sessions.connect(now, &mut endpoint.outbox);
        endpoint.process_changes(now);
        endpoint
    }

    pub fn get_peer_id(&self) -> PeerId {
        self.sessions.get_peer_id()
    }

    pub fn get_address(&self) -> Option<PeerAddress> {
        self.sessions.get_address()
    }

    /// Returns the gateway, then the standby.
    pub fn list_routers(&self) -> Vec<RouterId> {
        self.sessions.list().iter().map(|session| session.router).collect()
    }

    /// Like [`Self::list_routers`], but before the first session returns the router that has the hello.
    pub fn list_request_routers(&self) -> Vec<RouterId> {
        self.sessions
            .get_first_greeted()
            .map_or_else(|| self.list_routers(), |(router, _)| vec![router])
    }

    /// Returns whether `connection` is to become a session, and does not only time a router.
    pub fn is_session_attempt(&self, connection: ConnectionId) -> bool {
        self.sessions.is_attempt(connection)
    }

    /// Ends `EndpointConfig::is_relay_only`, and replaces `EndpointConfig::is_caching`.
    pub fn allow_peers(&mut self, now: Timestamp, is_caching: bool) {
        self.is_caching = is_caching;
        if std::mem::take(&mut self.is_relay_only) {
            self.dialer.allow_peers(now);
            self.start_probe(now);
        }
        self.process_changes(now);
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.sessions.cluster_id
    }

    /// Returns the URLs of the cluster's routers, or none before the first session.
    pub fn get_cluster_urls(&self) -> &[String] {
        &self.sessions.cluster_urls
    }

    /// Returns the URLs of the live routers by site, as the gateway's distances suggest, or none without a session.
    pub fn list_sites(&self) -> Vec<Vec<String>> {
        self.sessions.list_sites()
    }

    /// Returns the URL at which this endpoint connected to its gateway.
    pub fn get_gateway_url(&self) -> Option<&str> {
        self.sessions.list().first().map(|session| session.url.as_str())
    }

    pub fn get_gateway_rtt(&self) -> Option<Duration> {
        self.sessions.list().first().map(|session| session.rtt)
    }

    pub fn record_router_load(&mut self, now: Timestamp, router: RouterId, load: RouterLoad) {
        self.sessions.record_load(now, router, load);
    }

    /// Returns the load in the latest reply of `router`, unless that is outdated.
    pub fn get_router_load(&self, now: Timestamp, router: RouterId) -> Option<RouterLoad> {
        self.sessions.list().iter().find(|session| session.router == router)?.get_load(now)
    }

    /// Returns the highest payload rate that a viewer's downlink has lately delivered, of blocks or of
    /// the padding that precedes its first read. It is only a lower bound for a fast link.
    pub fn get_downlink_bytes_per_s(&self) -> Option<f64> {
        self.fetcher.downlink.as_ref()?.get_measured_bytes_per_s()
    }

    /// Returns the time in which a viewer's link would carry `byte_count` bytes behind those on their way.
    pub fn predict_link_delay(&self, now: Timestamp, byte_count: f64) -> Duration {
        let downlink = self.fetcher.downlink.as_ref();
        downlink.map_or(Duration::ZERO, |downlink| downlink.predict_delay(now, byte_count))
    }

    /// Returns whether the downlink has been full, so that its rate is more than a lower bound.
    pub fn is_downlink_slow(&self) -> bool {
        self.fetcher.downlink.as_ref().is_some_and(Downlink::is_slow)
    }

    /// Returns why the latest session or connection attempt ended, for error messages.
    pub fn get_last_error(&self) -> Option<&str> {
        self.sessions.get_last_error()
    }

    /// Returns the mismatch if there is no session and a router uses a later wire version.
    pub fn get_required_upgrade(&self) -> Option<VersionMismatch> {
        self.sessions.required_upgrade.filter(|_| self.get_address().is_none())
    }

    /// Returns whether data channels work, or `None` until that is known.
    pub fn get_reachability(&self) -> Option<bool> {
        self.dialer.reachability.is_direct
    }

    pub fn is_caching(&self) -> bool {
        self.is_caching
    }

    pub fn get_totals(&self) -> TransferTotals {
        TransferTotals {
            cached_bytes: self.proxy.get_cached_bytes() as u64,
            open_channel_count: self.dialer.channels.count_open(),
            ..self.totals
        }
    }

    /// Returns false if there is no session.
    pub fn send_to_gateway(&mut self, priority: Priority, message: impl Into<Message>) -> bool {
        self.get_address()
            .is_some_and(|address| self.send_to_router(address.gateway, priority, message))
    }

    /// Returns false if there is no session with `router`.
    pub fn send_to_router(
        &mut self,
        router: RouterId,
        priority: Priority,
        message: impl Into<Message>,
    ) -> bool {
        let session = self.sessions.list().iter().find(|session| session.router == router);
        let greeted = self.sessions.get_first_greeted().filter(|greeted| greeted.0 == router);
        let connection =
            session.map(|session| session.connection).or(greeted.map(|(_, connection)| connection));
        connection.map(|connection| self.outbox.send(connection, priority, message)).is_some()
    }

    pub fn push_output(&mut self, output: Output) {
        self.outbox.push(output);
    }

    /// Replaces the routers that do not answer a ping soon.
    pub fn check_routers(&mut self, now: Timestamp) {
        self.sessions.expedite_replacement(now);
        self.sessions.check_routers(now, &mut self.outbox);
    }

    /// Ends the session with the gateway, which runs but cannot serve. The standby takes over.
    pub fn replace_gateway(&mut self, now: Timestamp, reason: &str) {
        if let Some(connection) = self.sessions.list().first().map(|session| session.connection) {
            self.sessions.handle_closed(now, connection, reason, &mut self.outbox);
            self.process_changes(now);
        }
    }

    /// Connects to a further router unless two answer, without the delay that spreads a failover.
    pub fn replace_missing_router(&mut self, now: Timestamp) {
        self.sessions.replace_missing_router(now, &mut self.outbox);
    }

    /// Makes a randomly drawn router of the gateway's site the gateway, some seconds after `now`.
    pub fn schedule_gateway_return(&mut self, now: Timestamp) {
        self.sessions.schedule_gateway_return(now);
    }

    pub fn cancel_gateway_return(&mut self) {
        self.sessions.cancel_gateway_return();
    }

    /// Keeps `offer_count` offers ready, so that a seek does not wait for their creation.
    pub fn set_prepared_offer_count(&mut self, now: Timestamp, offer_count: usize) {
        self.prepared_offer_count = offer_count;
        self.start_probe(now);
        self.process_changes(now);
    }

    /// Returns prepared offers for a router to forward. Each is later bound or released.
    pub fn lend_offers(&mut self, now: Timestamp) -> Vec<PreparedOffer> {
        let max_count = count_affordable_offers(self.get_downlink_bytes_per_s());
        if self.is_direct() { self.dialer.channels.lend_offers(now, max_count) } else { Vec::new() }
    }

    /// Records that `router` forwarded `offer` to `peer` at `sent_at`.
    pub fn bind_offer(
        &mut self,
        sent_at: Timestamp,
        offer: OfferId,
        router: RouterId,
        peer: PeerAddress,
    ) {
        self.dialer.channels.bind_offer(sent_at, offer, (router, peer), &self.sessions);
    }

    pub fn release_offer(&mut self, offer: OfferId) {
        self.dialer.channels.release_offer(offer);
    }

    /// Returns the peers to which this endpoint has, or is opening, a channel.
    pub fn list_connected_peers(&self) -> impl Iterator<Item = PeerId> {
        self.dialer.channels.list_outgoing().map(|(peer, _)| peer)
    }

    /// Returns the peers that recently failed a handshake or a read.
    pub fn list_failed_peers(&self, now: Timestamp) -> impl Iterator<Item = PeerId> {
        self.dialer.unreachable_peers.list(now).chain(self.faulty_peers.list(now))
    }

    /// Returns false if data channels are disabled or known to fail.
    pub fn is_direct(&self) -> bool {
        self.dialer.is_direct()
    }

    fn handle_message(&mut self, now: Timestamp, connection: ConnectionId, message: Message) {
        let router = self.sessions.record_traffic(now, connection);
        match (message, router) {
            (Message::Session(message), _) => {
                let is_challenge = matches!(message, SessionMessage::Challenge { .. });
                if let SessionMessage::Challenge { stun_address: Some(address), .. } = &message
                    && let Some(rtt) = self.sessions.estimate_challenge_rtt(now, connection)
                {
                    self.expect_stun_answer(address.clone(), rtt);
                }
                let refusal =
                    self.sessions.handle_message(now, connection, message, &mut self.outbox);
                let greeted = self
                    .sessions
                    .get_first_greeted()
                    .filter(|greeted| is_challenge && greeted.1 == connection);
                self.events.extend(greeted.map(|(router, _)| EndpointEvent::HelloSent { router }));
                self.events.extend(refusal.map(|reason| EndpointEvent::SessionRefused { reason }));
            }
            (Message::Incompatible(mismatch), _) => {
                let refusal =
                    self.sessions.handle_mismatch(now, connection, mismatch, &mut self.outbox);
                self.events.extend(refusal.map(|reason| EndpointEvent::SessionRefused { reason }));
            }
            (Message::Clocks(clocks), Some(router)) => {
                let hello_at = self.sessions.get_hello_time(connection).unwrap_or(now);
                let routers = self.list_routers();
                self.clocks.update(now, (connection, router), hello_at, clocks, &routers);
            }
            (Message::Transfer(message), _)
                if router.is_some() || self.dialer.channels.record_traffic(now, connection) =>
            {
                match message {
                    TransferMessage::Read(read) => self.handle_read(now, connection, *read),
                    TransferMessage::Prefetch(read) if router.is_some() => {
                        self.handle_prefetch(now, connection, *read)
                    }
                    TransferMessage::Cancel { request } => {
                        self.cancel_reads(connection, Some(request))
                    }
                    TransferMessage::CancelBlocks { request, blocks } => {
                        self.cancel_blocks(connection, request, blocks)
                    }
                    TransferMessage::Echo { sent_at } => self.answer_echo(now, connection, sent_at),
                    TransferMessage::EchoReply(reply) => {
                        self.handle_echo_reply(now, connection, reply)
                    }
                    TransferMessage::Probe(probe) => {
                        if let Some(downlink) = &mut self.fetcher.downlink {
                            let (sessions, outbox) = (&self.sessions, &mut self.outbox);
                            self.warm_up.handle_probe(
                                now,
                                (connection, probe),
                                sessions,
                                downlink,
                                outbox,
                            );
                        }
                    }
                    reply => self.handle_reply(now, connection, reply),
                }
            }
            (Message::Signal(signal), Some(_)) => {
                self.dialer.nat.handle_signal(&signal, &mut self.outbox);
                let is_accepting = self.is_serving && !self.is_relay_only;
                let rejected = self.dialer.channels.handle_signal(
                    now,
                    connection,
                    signal,
                    is_accepting,
                    &self.sessions,
                    &mut self.outbox,
                );
                rejected.into_iter().for_each(|connection| self.close_channel(now, connection));
            }
            (Message::Locate(LocateMessage::ProbeTargets(targets)), Some(_)) => {
                if !targets.is_empty() && self.dialer.reachability.accept_targets(now) {
                    for target in targets {
                        self.dialer.connect(now, &target, 1, &self.sessions, &mut self.outbox);
                    }
                } else {
                    self.dialer.nat.handle_targets(now, &targets, &mut self.outbox);
                }
            }
            (Message::Locate(LocateMessage::ReadChunkTree(request)), Some(_)) => {
                self.handle_tree_request(connection, &request)
            }
            (Message::Locate(LocateMessage::SetParent(parent)), Some(_)) => {
                self.set_parent(now, parent)
            }
            (Message::Locate(LocateMessage::CopyScene(copy)), Some(_)) => {
                self.copy_scene(now, connection, *copy)
            }
            (Message::Range(RangeMessage::Preconnect(servers)), _)
                if router.is_some() || self.sessions.is_attempt(connection) =>
            {
                self.ranges.preconnect(now, servers, &mut self.outbox)
            }
            (message, Some(router)) => {
                if matches!(message, Message::Locate(LocateMessage::Opened { .. })) {
                    self.warm_up.record_open(now, connection);
                }
                self.events.push_back(EndpointEvent::Message { router, message })
            }
            (
                Message::Locate(LocateMessage::Opened { request, header: Some(header), load }),
                None,
            ) if self.sessions.is_attempt(connection) => {
                self.events.push_back(EndpointEvent::HeaderReceived { request, header, load })
            }
            (_, None) => {}
        }
    }

    fn handle_reply(&mut self, now: Timestamp, connection: ConnectionId, reply: TransferMessage) {
        if let TransferMessage::Data { slice, .. } = &reply {
            self.totals.received_bytes += slice.payload.len() as u64;
            self.record_transfer(now);
            self.sessions.record_slice(now, connection);
        }
        self.fetcher.handle_reply(now, connection, reply, &mut self.outbox);
    }

    pub fn get_nat(&self) -> NatProfile {
        self.dialer.nat.profile
    }

    /// Unlike [`Self::get_nat`], it reports an unknown NAT while the filter test has no result.
    pub fn get_measured_nat(&self) -> NatProfile {
        self.dialer.nat.get_measured_profile()
    }

    fn close_channel(&mut self, now: Timestamp, connection: ConnectionId) {
        self.outbox.push(Output::Close { connection });
        self.remove_connection(now, connection);
    }

    fn remove_connection(&mut self, now: Timestamp, connection: ConnectionId) {
        self.dialer.remove_connection(now, connection);
        self.authorizer.remove_connection(connection);
        self.warm_up.remove_connection(connection);
        self.cancel_reads(connection, None);
        self.fetcher.handle_connection_closed(now, connection, &mut self.outbox);
    }

    /// Propagates the effects of an input or call between the parts, and reports them.
    fn process_changes(&mut self, now: Timestamp) {
        self.update_probe(now);
        self.sessions.set_queue_delay(now, self.access_link.get_session_queue_delay());
        while let Some(connection) = self.sessions.poll_closed_connection() {
            self.fetcher.pacer.handle_session_closed(now);
            self.remove_connection(now, connection);
        }
        let address = self.get_address();
        let connections = [0, 1].map(|index| Some(self.sessions.list().get(index)?.connection));
        let previous_connections = std::mem::replace(&mut self.reported_connections, connections);
        if address != self.reported_address || connections != previous_connections {
            // A new session with the same gateway has none of the previous one's state.
            let get_gateway = |address: Option<PeerAddress>| Some(address?.gateway);
            if connections[0] != previous_connections[0]
                && get_gateway(address) == get_gateway(self.reported_address)
            {
                self.events.push_back(EndpointEvent::SessionsChanged { address: None });
            }
            self.reported_address = address;
            self.events.push_back(EndpointEvent::SessionsChanged { address });
            self.dialer.reachability.handle_session_started(now);
            self.measure_new_sessions(now);
            self.refresh_paths(now);
            // The description of its replacement shows whether the public address has changed.
            let offer = self.dialer.channels.list_available(now).next_back();
            if address.is_some()
                && self.probe.is_none()
                && self.dialer.nat.suspect_move()
                && let Some(connection) = offer
            {
                self.close_channel(now, connection);
            }
        }
        let reachability = (self.get_reachability(), self.get_nat());
        let previous = std::mem::replace(&mut self.reported_reachability, reachability);
        self.sessions.set_nat(reachability.1, &mut self.outbox);
        if let Some(is_direct) = reachability.0.filter(|_| previous != reachability) {
            self.events.push_back(EndpointEvent::ReachabilityChanged { is_direct });
        }
        self.process_fetch_events(now);
        self.retained_blocks.remove_expired(now);
        let has_stun_servers = address.is_some() || self.sessions.get_stun_address().is_some();
        if self.prepared_offer_count > 0 && has_stun_servers && self.is_direct() {
            self.dialer.channels.prepare_offers(now, self.prepared_offer_count, &mut self.outbox);
        }
    }
}

impl Node for Endpoint {
    type Event = EndpointEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        match input {
            input if self.ranges.has_connection(input.get_connection()) => {
                self.handle_range_input(now, input)
            }
            Input::Accepted { connection, .. } | Input::RangeAccepted { connection, .. } => {
                self.outbox.push(Output::Close { connection })
            }
            Input::Probed { address, .. } => self.handle_probed(now, address),
            Input::Described { connection, description } => {
                for connection in self.dialer.handle_described(
                    now,
                    connection,
                    description,
                    &self.sessions,
                    &mut self.outbox,
                ) {
                    self.close_channel(now, connection);
                }
            }
            Input::Opened { connection } => {
                if self.dialer.handle_opened(now, connection, &mut self.outbox) {
                    self.fetcher.handle_connection_opened(now, connection, &mut self.outbox);
                }
                if let Some(read) = self.dialer.channels.take_first_read(connection) {
                    self.handle_read(now, connection, *read);
                }
            }
            Input::Received { connection, message } => {
                self.handle_message(now, connection, message)
            }
            Input::Closed { connection, reason } => {
                self.dialer.channels.handle_driver_failure(now, connection);
                self.sessions.handle_closed(now, connection, &reason, &mut self.outbox);
                self.remove_connection(now, connection);
            }
        }
        self.process_changes(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.sessions.handle_timeout(now, &mut self.outbox);
        let is_used = |connection| self.fetcher.is_connection_used(connection);
        for connection in
            self.dialer.channels.handle_timeout(now, is_used, &self.sessions, &mut self.outbox)
        {
            self.close_channel(now, connection);
        }
        if self.dialer.handle_test_timeouts(now, &mut self.outbox) {
            self.send_to_gateway(Priority::Control, LocateMessage::FindProbeTargets);
        }
        self.send_due_echo(now);
        if self.fetches.is_empty() {
            self.warm_up.handle_timeout(now, &mut self.outbox);
        }
        self.fetcher.handle_timeout(now, &mut self.outbox);
        self.process_changes(now);
    }

    fn set_sent_bytes(&mut self, wire_byte_count: u64) {
        self.sent_wire_bytes = wire_byte_count;
    }

    fn poll_output(&mut self) -> Option<Output> {
        let output = self.ranges.poll_output(&mut self.outbox)?;
        if let Output::Send { connection, priority, message, .. } = &output
            && let Some(length) = message.get_payload_length()
        {
            self.totals.served_bytes[*priority as usize] += length as u64;
            if !priority.is_repair() && !self.sessions.is_router_connection(*connection) {
                self.totals.direct_viewer_bytes += length as u64;
            }
        }
        Some(output)
    }

    fn poll_event(&mut self) -> Option<EndpointEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let timeouts = [
            self.sessions.poll_timeout(),
            self.probe.as_ref().map(RouterProbe::get_timeout),
            self.dialer.channels.poll_timeout(),
            self.dialer.reachability.poll_timeout(),
            self.dialer.nat.poll_timeout(),
            self.fetcher.poll_timeout(),
            self.warm_up.poll_timeout().filter(|_| self.fetches.is_empty()),
            self.access_link.poll_timeout(),
            self.retained_blocks.expires_at,
        ];
        timeouts.into_iter().flatten().min()
    }
}
