//! A bare endpoint, which sends requests and fetches blocks without a reader's checks.

use std::time::Duration;

use blindcast_protocol::{
    Message, Priority, RequestId,
    locate::{ChunkPosition, Locate, LocateMessage, Located, ReadMode, get_chunk_blocks},
    session::Role,
};
use blindcast_sim::{AccessLink, NodeHandle};
use blindcast_transfer::{Endpoint, EndpointEvent, FetchError, FetchReport, SourceSet};

use crate::fixture::{Cluster, TIMEOUT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Holders,
    Relay,
    RouterCache,
    /// The first holder, asked as a cache, and the routers' caches.
    TabCache,
}

pub(crate) struct Peer {
    pub(crate) node: NodeHandle<Endpoint>,
    route: Route,
}

impl Peer {
    pub(crate) fn start(cluster: &mut Cluster, role: Role, route: Route) -> Self {
        Self::start_on_link(cluster, role, route, AccessLink::new(40.0, 20.0))
    }

    pub(crate) fn start_on_link(
        cluster: &mut Cluster,
        role: Role,
        route: Route,
        link: AccessLink,
    ) -> Self {
        let config = cluster
            .create_endpoint_config(role, matches!(route, Route::Relay | Route::RouterCache));
        let node = cluster.world.spawn(
            link,
            move |now| Endpoint::new(config.clone(), now),
            |_, _, event| Some(event),
        );
        cluster.world.run_for(Duration::from_secs(3));
        Self { node, route }
    }

    /// Opens the title, locates one chunk and keeps its capability.
    pub(crate) fn locate(&self, cluster: &mut Cluster, position: ChunkPosition) -> Located {
        let (request, ticket) = (RequestId(1), Box::new(cluster.title.link.ticket.clone()));
        let locate = Locate {
            request,
            root: ticket.get_root(),
            chunks: vec![position],
            mode: ReadMode::Download,
            offers: Vec::new(),
            urgent_percent: None,
            layout: None,
            other_router: None,
            downlink_bytes_per_s: None,
            is_downlink_slow: false,
            elapsed: Default::default(),
            slack: Default::default(),
            connected_peers: Vec::new(),
            failed_peers: Vec::new(),
            lanes: Vec::new(),
        };
        cluster.world.call(self.node, |endpoint, _| {
            endpoint.send_to_gateway(
                Priority::Control,
                LocateMessage::Open { request, ticket, needs_header: false },
            );
            endpoint.send_to_gateway(Priority::Control, LocateMessage::Locate(Box::new(locate)));
        });
        let located = self.wait_for_event(cluster, |event| match event {
            EndpointEvent::Message {
                message: Message::Locate(LocateMessage::Located(located)),
                ..
            } => Some(*located),
            _ => None,
        });
        cluster.world.call(self.node, |endpoint, now| {
            endpoint.add_capability(now, located.capability.clone())
        });
        located
    }

    pub(crate) fn fetch(
        &self,
        cluster: &mut Cluster,
        located: &Located,
    ) -> Result<FetchReport, FetchError> {
        let holders = located.packs[0].holders.clone();
        let lanes = Vec::from_iter((self.route == Route::TabCache).then_some(Some(holders[0])));
        let sources = SourceSet {
            holders,
            lanes,
            is_hot: matches!(self.route, Route::RouterCache | Route::TabCache),
            ..SourceSet::default()
        };
        cluster.world.call(self.node, |endpoint, now| {
            endpoint.start_fetch_with_deadline(
                now,
                located.chunks[0].pack,
                get_chunk_blocks(&located.chunks[0]),
                Priority::Playback,
                sources,
                None,
            )
        });
        self.wait_for_event(cluster, |event| match event {
            EndpointEvent::FetchCompleted { report, .. } => Some(Ok(report)),
            EndpointEvent::FetchFailed { error, .. } => Some(Err(error)),
            _ => None,
        })
    }

    pub(crate) fn get_received_bytes(&self, cluster: &mut Cluster) -> u64 {
        cluster.world.call(self.node, |endpoint, _| endpoint.get_totals().received_bytes)
    }

    fn wait_for_event<T>(
        &self,
        cluster: &mut Cluster,
        select: impl Fn(EndpointEvent) -> Option<T>,
    ) -> T {
        let selected = cluster.world.run_until(TIMEOUT, |world| {
            world.take_events(self.node).into_iter().find_map(|(_, event)| select(event))
        });
        selected.expect("the event occurs before the timeout")
    }
}
