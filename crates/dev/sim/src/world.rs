//! A cluster in virtual time, for scenarios and for protocol tests.

use std::{marker::PhantomData, sync::Arc, time::Duration};

use blindcast_catalog::{Cluster, Command, MemoryCatalog, Outcome, Rejection, RouterRecord};
use blindcast_format::{ClusterId, PackRef, PackSerial, PublicKey, Signed, SigningKey};
use blindcast_holder_core::Tab;
use blindcast_protocol::{
    Message, Node, RouterId, Timestamp, WallTime,
    range::{EdgeClaims, ServerLoad},
};
use blindcast_router_core::{PlacementKey, Router, RouterConfig, derive_archive_token};
use blindcast_testkit::{Event, plan::Behavior, random::derive_seed, workload::derive_identity};
use blindcast_transfer::{EdgeConfig, EdgeEvent};

use crate::{
    WorldConfig,
    applications::{
        ContentPool, CustomApplication, EdgeApplication, RouterApplication, TabApplication,
        TabSpecification,
    },
    consensus::Consensus,
    engine::{ActorId, Engine, Grouping},
    host::{Application, Environment, Host},
    network::{
        AccessLink, MIN_LATENCY, format_range_url, format_stun_address, format_url, get_latency,
    },
    signal::{Control, START_TIME, Signal, consensus::ConsensusSignal},
};

/// Interval at which [`World::run_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The routers find each other first.
const EDGE_START_DELAY: Duration = Duration::from_secs(1);

/// About 10 s of the signatures of 40,000 tabs.
const SIGNATURE_CACHE_SLOT_COUNT: usize = 1 << 18;

/// A node that [`World::spawn`] created.
pub struct NodeHandle<N> {
    pub host: ActorId,
    node_type: PhantomData<fn() -> N>,
}

impl<N> Clone for NodeHandle<N> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<N> Copy for NodeHandle<N> {}

/// Methods that take the host of a tab or of a router panic if it is of another kind.
pub struct World {
    pub(crate) engine: Engine<Signal>,
    pub(crate) consensus: ActorId,
    pub(crate) router_urls: Arc<[String]>,
    config: WorldConfig,
    routers: Vec<ActorId>,
    edges: Vec<(ActorId, Signed<EdgeClaims>)>,
    cluster_secret: [u8; 32],
    pool: Arc<ContentPool>,
    archive_count: usize,
}

impl World {
    /// Starts the routers on an empty catalog.
    pub fn new(config: WorldConfig) -> Self {
        Self::with_catalog(config, MemoryCatalog::default())
    }

    /// Adds the cluster's own records to `catalog`, and starts the routers on it.
    pub fn with_catalog(config: WorldConfig, catalog: MemoryCatalog) -> Self {
        blindcast_format::enable_signature_cache(SIGNATURE_CACHE_SLOT_COUNT);
        let router_shard_count = config.get_router_shard_count();
        let router_latency =
            get_latency(&Default::default(), &config.router_link, &config.router_link);
        let peer_latency = (config.min_peer_rtt / 2).max(MIN_LATENCY);
        let consensus = ActorId(config.router_count as u32);
        let grouping = Grouping {
            last_shared_actor: ActorId(consensus.0 + config.edge_links.len() as u32),
            lookahead: peer_latency,
        };
        let mut engine =
            Engine::new(START_TIME, config.thread_count.max(1), grouping, |from, to| {
                let is_between_routers = from.max(to) < router_shard_count;
                if is_between_routers { router_latency } else { peer_latency }
            });
        let routers: Vec<_> = (0..config.router_count as u32).map(ActorId).collect();
        let router_urls: Arc<[String]> = routers.iter().copied().map(format_url).collect();
        let cluster_secret = derive_seed(config.seed, "cluster secret", &[]);
        let id = ClusterId(derive_operator_key(config.seed).get_public_key().to_peer_id().0);
        let operator = derive_operator_key(config.seed).get_public_key();
        let records = (0..).zip(router_urls.iter()).map(|(id, url)| {
            Command::SetRouter(RouterRecord {
                id: RouterId(id),
                url: url.clone(),
                stun_address: Some(format_stun_address(ActorId(id.into()))),
            })
        });
        for command in records.chain([Command::SetCluster(Cluster { id, operator })]) {
            catalog
                .apply(WallTime(START_TIME.0), &command)
                .result
                .expect("the catalog has no cluster yet");
        }
        for (index, &host) in routers.iter().enumerate() {
            let (_, seed) = derive_identity(&derive_seed(config.seed, "router", &[index as u64]));
            let router_config = RouterConfig {
                replication: config.replication,
                relies_on_returns: config.relies_on_returns,
                requires_archive: config.requires_archive,
                range_url: Some(format_range_url(host, config.get_router_link(index).region)),
                uplink_bytes_per_s: Some(config.router_link.uplink_bytes_per_s as u64),
                ..RouterConfig::new(RouterId(index as u16), cluster_secret, seed)
            };
            let application = RouterApplication::new(
                router_config,
                catalog.clone(),
                consensus,
                router_latency,
                config.router_cpu_factor,
            );
            engine.add_actor(
                index % router_shard_count,
                Host::new(
                    application,
                    config.internet.clone(),
                    config.get_router_link(index),
                    seed,
                ),
            );
            engine.send(host, START_TIME, Signal::Control(Control::Start));
        }
        engine.add_actor(0, Consensus::new(catalog, &routers, router_latency, &config));
        let edges = (0..config.edge_links.len())
            .map(|index| start_edge(&mut engine, &config, &router_urls, index))
            .collect();
        Self {
            engine,
            edges,
            consensus,
            router_urls,
            config,
            routers,
            cluster_secret,
            pool: Arc::default(),
            archive_count: 0,
        }
    }

    pub fn get_time(&self) -> Timestamp {
        self.engine.get_time()
    }

    pub fn get_router_urls(&self) -> Vec<String> {
        self.router_urls.to_vec()
    }

    /// Returns the routers' hosts, by router ID.
    pub fn list_routers(&self) -> Vec<ActorId> {
        self.routers.clone()
    }

    /// Returns the edges' hosts, in the order of `WorldConfig::edge_links`.
    pub fn list_edges(&self) -> Vec<ActorId> {
        self.edges.iter().map(|(host, _)| *host).collect()
    }

    pub fn get_edge_token(&self, edge: usize) -> &Signed<EdgeClaims> {
        &self.edges[edge].1
    }

    /// Returns `None` if the edge is stopped.
    pub fn get_edge_load(&mut self, host: ActorId) -> Option<ServerLoad> {
        self.call_host(host, |_: &mut EdgeApplication, edge, environment| {
            edge.get_load(environment.context.now)
        })
    }

    pub fn take_edge_events(&mut self, host: ActorId) -> Vec<EdgeEvent> {
        self.inspect(host, |edge: &mut EdgeApplication| std::mem::take(&mut edge.events))
    }

    pub fn get_operator_key(&self) -> SigningKey {
        derive_operator_key(self.config.seed)
    }

    pub fn get_leader(&mut self) -> Option<ActorId> {
        let leader =
            self.engine.call(self.consensus, |consensus: &mut Consensus, _| consensus.leader);
        leader.map(|router| self.routers[router])
    }

    /// Returns a copy of the committed catalog.
    pub fn get_catalog(&mut self) -> MemoryCatalog {
        self.engine.call(self.consensus, |consensus: &mut Consensus, _| consensus.catalog.clone())
    }

    /// Commits `command` at once. The routers apply it within their replica lag.
    pub fn commit(&mut self, command: Command) -> Result<Outcome, Rejection> {
        self.engine.call(self.consensus, |consensus: &mut Consensus, context| {
            consensus.commit(context, command, None)
        })
    }

    pub fn enroll_approved_archive(&mut self, key: PublicKey, name: String) {
        self.commit(Command::EnrollArchive { key, name }).expect("the archive is not retired");
        let approval = Command::SetArchiveApproval { key, is_approved: true };
        self.commit(approval).expect("the archive is enrolled");
    }

    /// Enrolls an owner with an unlimited quota.
    pub fn enroll_owner(&mut self, key: PublicKey) {
        self.commit(create_enrollment(key)).expect("the catalog accepts any member");
    }

    /// Adds a tab without starting it.
    pub fn add_tab(&mut self, specification: TabSpecification) -> ActorId {
        let (access_link, token) =
            (specification.access_link, derive_archive_token(&self.cluster_secret));
        let is_archive = specification.index.is_none();
        let mut application =
            TabApplication::new(specification, self.router_urls.clone(), token, self.pool.clone());
        application.has_large_units = self.config.has_large_units;
        application.archive_index = self.archive_count;
        self.archive_count += usize::from(is_archive);
        self.add_host(application, access_link)
    }

    /// Gives a tab that has not started the proofs that routers placed its initial packs.
    pub fn prove_initial_packs(&mut self, host: ActorId) {
        let key = PlacementKey::derive(&self.cluster_secret);
        self.inspect(host, |tab: &mut TabApplication| tab.prove_initial_packs(key));
    }

    /// Makes a node that has not started read one block per `interval` in place of its scrub, as in a bucket.
    pub fn sample_store(&mut self, host: ActorId, interval: Duration) {
        self.inspect(host, |tab: &mut TabApplication| tab.scrub_sample_interval = Some(interval));
    }

    /// Makes every read of these packs fail, whatever is written.
    pub fn set_unreadable_packs(&mut self, host: ActorId, serials: Vec<PackSerial>) {
        self.inspect(host, |tab: &mut TabApplication| tab.unreadable_serials = serials);
    }

    /// Sets `ArchiveConfig::daily_refill_bytes` for the archive node's next start.
    pub fn limit_refills(&mut self, host: ActorId, byte_count: u64) {
        self.inspect(host, |tab: &mut TabApplication| tab.daily_refill_bytes = Some(byte_count));
    }

    /// Starts `count` empty honest tabs, numbered in the history by their hosts.
    pub fn start_tabs(
        &mut self,
        count: usize,
        access_link: AccessLink,
        quota_bytes: u64,
    ) -> Vec<ActorId> {
        let start_tab = |_| {
            let index = self.engine.get_next_actor().0 as usize;
            let seed = derive_seed(self.config.seed, "test tab", &[index as u64]);
            let (behavior, packs) = (Behavior::Honest, Vec::new());
            let host = self.add_tab(TabSpecification {
                index: Some(index),
                seed,
                access_link,
                quota_bytes,
                behavior,
                packs,
            });
            self.control(host, Control::Start);
            host
        };
        (0..count).map(start_tab).collect()
    }

    /// Starts a node. `handle_event` answers events, and returns those to keep for `take_events`.
    pub fn spawn<N: Node<Event: Send> + Send + 'static>(
        &mut self,
        access_link: AccessLink,
        create_node: impl FnMut(Timestamp) -> N + Send + 'static,
        handle_event: impl FnMut(&mut N, Timestamp, N::Event) -> Option<N::Event> + Send + 'static,
    ) -> NodeHandle<N> {
        let application = CustomApplication {
            create_node: Box::new(create_node),
            handle_event: Box::new(handle_event),
            events: Vec::new(),
        };
        let host = self.add_host(application, access_link);
        self.control(host, Control::Start);
        self.run_for(Duration::from_micros(1));
        NodeHandle { host, node_type: PhantomData }
    }

    /// Calls a method of a node. Panics if its host is stopped.
    pub fn call<N: Node<Event: Send> + Send + 'static, R>(
        &mut self,
        handle: NodeHandle<N>,
        action: impl FnOnce(&mut N, Timestamp) -> R,
    ) -> R {
        self.call_host(handle.host, |_: &mut CustomApplication<N>, node, environment| {
            action(node, environment.context.now)
        })
        .expect("the node is running")
    }

    /// Returns the events that a node has produced since the last call, each with its time.
    pub fn take_events<N: Node<Event: Send> + Send + 'static>(
        &mut self,
        handle: NodeHandle<N>,
    ) -> Vec<(Timestamp, N::Event)> {
        self.inspect(handle.host, |application: &mut CustomApplication<N>| {
            std::mem::take(&mut application.events)
        })
    }

    /// Returns `None` if the router is stopped.
    pub fn call_router<R>(
        &mut self,
        host: ActorId,
        action: impl FnOnce(&mut Router, Timestamp) -> R,
    ) -> Option<R> {
        self.call_host(host, |_: &mut RouterApplication, router, environment| {
            action(router, environment.context.now)
        })
    }

    /// Returns `None` if the tab is stopped.
    pub fn call_tab<R>(
        &mut self,
        host: ActorId,
        action: impl FnOnce(&mut Tab, Timestamp) -> R,
    ) -> Option<R> {
        self.call_host(host, |_: &mut TabApplication, tab, environment| {
            action(tab, environment.context.now)
        })
    }

    /// Returns the intact packs in a tab's store, in order of serial.
    pub fn list_stored_packs(&mut self, host: ActorId) -> Vec<PackRef> {
        self.inspect(host, |application: &mut TabApplication| application.list_packs())
    }

    pub fn list_damaged_packs(&mut self, host: ActorId) -> Vec<PackRef> {
        self.inspect(host, |application: &mut TabApplication| application.list_damaged_packs())
    }

    pub fn list_intact_blocks(&mut self, host: ActorId, serial: PackSerial) -> Vec<u32> {
        self.inspect(host, |application: &mut TabApplication| {
            application.list_intact_blocks(serial)
        })
    }

    /// Makes `blocks` of a stored pack unreadable. The tab notices when it reads them or restarts.
    pub fn damage_blocks(&mut self, host: ActorId, serial: PackSerial, blocks: &[u32]) {
        self.inspect(host, |application: &mut TabApplication| {
            application.damage_blocks(serial, blocks)
        });
    }

    /// Makes the reads of a tab's damaged blocks fail with an I/O error, as bad sectors do.
    pub fn report_damage_as_io_error(&mut self, host: ActorId) {
        self.inspect(host, |application: &mut TabApplication| {
            application.damage_error = blindcast_holder_core::ReadError::Unavailable
        });
    }

    /// Makes every read of a tab's store fail with an I/O error, or succeed again.
    pub fn set_reads_failing(&mut self, host: ActorId, are_failing: bool) {
        self.inspect(host, |application: &mut TabApplication| {
            application.are_reads_failing = are_failing
        });
    }

    /// Makes every deletion and write of a tab's store fail.
    pub fn make_read_only(&mut self, host: ActorId) {
        self.inspect(host, |application: &mut TabApplication| application.is_read_only = true);
    }

    /// Undoes `make_read_only`.
    pub fn make_writable(&mut self, host: ActorId) {
        self.inspect(host, |application: &mut TabApplication| application.is_read_only = false);
    }

    /// Changes how the store of a running tab behaves.
    pub fn set_behavior(&mut self, host: ActorId, behavior: Behavior) {
        self.call_host(host, |application: &mut TabApplication, _, environment| {
            application.set_behavior(environment, behavior)
        });
    }

    /// Lets `intercept` alter each message that `host` sends, or drop it by returning false.
    pub fn intercept_sent(
        &mut self,
        host: ActorId,
        intercept: impl FnMut(Timestamp, &mut Message) -> bool + Send + 'static,
    ) {
        self.engine.send(host, self.get_time(), Signal::InterceptSent(Box::new(intercept)));
    }

    /// The same for each message that `host` receives.
    pub fn intercept_received(
        &mut self,
        host: ActorId,
        intercept: impl FnMut(Timestamp, &mut Message) -> bool + Send + 'static,
    ) {
        self.engine.send(host, self.get_time(), Signal::InterceptReceived(Box::new(intercept)));
    }

    /// Starts, stops, pauses or cuts off a host when the world next runs.
    pub fn control(&mut self, host: ActorId, control: Control) {
        self.schedule_control(self.get_time(), host, control);
    }

    pub fn schedule_control(&mut self, time: Timestamp, host: ActorId, control: Control) {
        match self.routers.iter().position(|router| *router == host) {
            Some(router) if control != Control::Sample => {
                self.engine.send(
                    self.consensus,
                    time,
                    ConsensusSignal::Control { router, control }.into(),
                );
            }
            _ => self.engine.send(host, time, Signal::Control(control)),
        }
    }

    /// Cuts the first `count` routers off from the others for `duration`. Peers reach all of them.
    pub fn split_routers(&mut self, count: usize, duration: Duration) {
        for (delay, is_split) in [(Duration::ZERO, true), (duration, false)] {
            let signal = ConsensusSignal::SetSplit { boundary: count, is_split };
            self.engine.send(self.consensus, self.get_time() + delay, signal.into());
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.engine.run_until(self.get_time() + duration);
    }

    /// Runs until `poll` returns a value. Returns `None` if `timeout` passes first.
    pub fn run_until<R>(
        &mut self,
        timeout: Duration,
        mut poll: impl FnMut(&mut Self) -> Option<R>,
    ) -> Option<R> {
        let deadline = self.get_time() + timeout;
        loop {
            let result = poll(self);
            if result.is_some() || self.get_time() >= deadline {
                return result;
            }
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Returns the history since the last call, in order of time.
    pub fn take_history(&mut self) -> Vec<Event> {
        self.engine.take_history().into_sorted().collect()
    }

    pub(crate) fn add_host(
        &mut self,
        application: impl Application,
        access_link: AccessLink,
    ) -> ActorId {
        let number = self.engine.get_next_actor().0;
        let first_shard =
            self.config.get_router_shard_count().min(self.config.thread_count.max(1) - 1);
        let shard = first_shard + number as usize % (self.config.thread_count.max(1) - first_shard);
        let seed = self.config.seed.rotate_left(24) ^ u64::from(number);
        self.engine.add_actor(
            shard,
            Host::new(application, self.config.internet.clone(), access_link, seed),
        )
    }

    pub(crate) fn inspect<A: Application, R>(
        &mut self,
        host: ActorId,
        action: impl FnOnce(&mut A) -> R,
    ) -> R {
        self.engine.call(host, |host: &mut Host<A>, _| action(&mut host.application))
    }

    /// Returns `None` if the host is stopped.
    pub(crate) fn call_host<A: Application, R>(
        &mut self,
        host: ActorId,
        action: impl FnOnce(&mut A, &mut A::Node, &mut Environment<'_, '_>) -> R,
    ) -> Option<R> {
        self.engine.call(host, |host: &mut Host<A>, context| host.call(context, action))
    }
}

/// Edges are as near to the routers as those are to each other, so they share their threads.
fn start_edge(
    engine: &mut Engine<Signal>,
    config: &WorldConfig,
    router_urls: &[String],
    index: usize,
) -> (ActorId, Signed<EdgeClaims>) {
    let (host, link) = (engine.get_next_actor(), config.edge_links[index]);
    let claims = EdgeClaims { url: format_range_url(host, link.region), expires: WallTime::MAX };
    let token = derive_operator_key(config.seed).sign(claims);
    let (identity, seed) = derive_identity(&derive_seed(config.seed, "edge", &[index as u64]));
    let edge_config = EdgeConfig {
        router_urls: router_urls.to_vec(),
        token: token.clone(),
        identity,
        seed,
        uplink_bytes_per_s: link.uplink_bytes_per_s as u64,
        cache_bytes: EdgeConfig::DEFAULT_CACHE_MIB << 20,
        has_address_limits: true,
    };
    let application = EdgeApplication::new(edge_config, config.router_cpu_factor);
    let shard = index % config.get_router_shard_count();
    engine.add_actor(shard, Host::new(application, config.internet.clone(), link, seed));
    engine.send(host, START_TIME + EDGE_START_DELAY, Signal::Control(Control::Start));
    (host, token)
}

pub(crate) fn create_enrollment(key: PublicKey) -> Command {
    Command::SetMember { key, name: key.to_peer_id().to_string(), quota_bytes: u64::MAX / 2 }
}

fn derive_operator_key(seed: u64) -> SigningKey {
    SigningKey::from_seed(&derive_seed(seed, "operator", &[]))
}
