//! The ordered stream from this router to each other one: directory updates, load and requests.
//!
//! A stream lasts as long as its connection, and starts with a snapshot of this gateway's tabs. That
//! is sent in slices, between which the current updates continue: each tab's part replaces its entry.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use blindcast_format::PeerId;
use blindcast_protocol::{
    Priority, RouterId, Timestamp,
    mesh::{Batch, DirectoryUpdate, GatewayLoad, MeshMessage, RouterRequest},
};
use blindcast_router_membership::Network;

use crate::Directory;

/// Minimum time between flushes, per stream, which keeps the message rate independent of their number.
const FLUSH_INTERVAL_PER_STREAM: Duration = Duration::from_millis(3);

/// Serials and updates per batch, beyond which a batch is split. One update may exceed it.
const MAX_BATCH_WEIGHT: usize = 8192;

/// Requests per batch.
const MAX_BATCH_REQUEST_COUNT: usize = 2048;

#[derive(Default)]
struct Stream {
    sent_count: u64,
    received_count: u64,
    /// They wait for the end of the snapshot.
    requests: VecDeque<RouterRequest>,
    /// The tabs that the snapshot still lacks; `None` once it is complete.
    unsent_tabs: Option<Vec<PeerId>>,
    /// The other router's load; `None` until its snapshot is complete.
    load: Option<GatewayLoad>,
    /// The times of the latest barrier that was sent, and of the latest that was answered.
    sent_barrier: Option<Timestamp>,
    passed_barrier: Option<Timestamp>,
}

pub struct Replication {
    own_id: RouterId,
    streams: BTreeMap<RouterId, Stream>,
    updates: Vec<DirectoryUpdate>,
    /// Requests from this router to itself.
    local_requests: VecDeque<RouterRequest>,
    own_load: GatewayLoad,
    is_load_changed: bool,
    last_flush: Timestamp,
    has_pending: bool,
}

impl Replication {
    pub fn new(own_id: RouterId) -> Self {
        Self {
            own_id,
            streams: BTreeMap::new(),
            updates: Vec::new(),
            local_requests: VecDeque::new(),
            own_load: GatewayLoad::default(),
            is_load_changed: false,
            last_flush: Timestamp::default(),
            has_pending: false,
        }
    }

    /// Returns `None` for a router whose snapshot has not arrived on its current connection.
    pub fn get_load(&self, router: RouterId) -> Option<&GatewayLoad> {
        if router == self.own_id {
            return Some(&self.own_load);
        }
        self.streams.get(&router)?.load.as_ref()
    }

    pub fn set_own_load(&mut self, load: GatewayLoad) {
        if std::mem::replace(&mut self.own_load, load) != load {
            (self.is_load_changed, self.has_pending) = (true, true);
        }
    }

    pub(crate) fn push_update(&mut self, update: DirectoryUpdate) {
        self.updates.push(update);
        self.has_pending = true;
    }

    /// A request to a router with no connection is dropped. Requesters retry.
    pub fn send_request(&mut self, router: RouterId, request: RouterRequest) {
        if router == self.own_id {
            self.local_requests.push_back(request);
        } else if let Some(stream) = self.streams.get_mut(&router) {
            stream.requests.push_back(request);
            self.has_pending = true;
        }
    }

    /// Returns whether every update that `router` published before `time` has arrived. Otherwise it
    /// sends a barrier, once per connection.
    pub fn poll_barrier(&mut self, now: Timestamp, router: RouterId, time: Timestamp) -> bool {
        let Some(stream) = self.streams.get_mut(&router) else { return router == self.own_id };
        if stream.sent_barrier < Some(time) {
            stream.sent_barrier = Some(now);
            stream.requests.push_back(RouterRequest::Barrier { time: now });
            self.has_pending = true;
        }
        stream.passed_barrier >= Some(time)
    }

    pub fn record_barrier(&mut self, router: RouterId, time: Timestamp) {
        if let Some(stream) = self.streams.get_mut(&router) {
            stream.passed_barrier = Some(time);
        }
    }

    pub fn poll_local_request(&mut self) -> Option<RouterRequest> {
        self.local_requests.pop_front()
    }

    pub fn has_local_request(&self) -> bool {
        !self.local_requests.is_empty()
    }

    /// Starts a snapshot, which [`Self::continue_snapshot`] completes with `tabs`.
    pub fn open_stream(
        &mut self,
        now: Timestamp,
        network: &mut Network,
        directory: &Directory,
        router: RouterId,
        tabs: Vec<PeerId>,
    ) {
        // The snapshot already reflects the pending updates.
        self.flush(now, network);
        let mut stream = Stream { unsent_tabs: Some(tabs), ..Stream::default() };
        for updates in split_updates(directory.start_snapshot(self.own_id)) {
            stream.send_batch(network, router, updates, self.own_load, false, false);
        }
        self.streams.insert(router, stream);
    }

    pub fn has_unsent_snapshot(&self) -> bool {
        self.streams.values().any(|stream| stream.unsent_tabs.is_some())
    }

    /// Sends further tabs of one snapshot, and charges their replicas to `budget`.
    pub fn continue_snapshot(
        &mut self,
        now: Timestamp,
        network: &mut Network,
        directory: &Directory,
        budget: &mut usize,
    ) {
        self.flush(now, network);
        let mut streams = self.streams.iter_mut();
        let Some((&router, stream)) = streams.find(|(_, stream)| stream.unsent_tabs.is_some())
        else {
            return;
        };
        let mut updates = Vec::new();
        while *budget > 0
            && let Some(tab) = stream.unsent_tabs.as_mut().and_then(Vec::pop)
        {
            let part = directory.create_tab_snapshot(self.own_id, tab);
            *budget = budget.saturating_sub(part.iter().map(compute_weight).sum());
            updates.extend(part);
        }
        let is_complete = stream.unsent_tabs.take_if(|tabs| tabs.is_empty()).is_some();
        updates.extend(directory.finish_snapshot().take_while(|_| is_complete));
        let mut parts = split_updates(updates).into_iter().peekable();
        while let Some(updates) = parts.next() {
            let is_last = is_complete && parts.peek().is_none();
            stream.send_batch(network, router, updates, self.own_load, is_last, false);
        }
        self.has_pending |= !stream.requests.is_empty();
    }

    pub fn close_stream(&mut self, router: RouterId) {
        self.streams.remove(&router);
    }

    /// Records the arrival of `batch`. Returns false if it is not the next one of its stream.
    pub fn accept_batch(&mut self, router: RouterId, batch: &Batch) -> bool {
        let stream = self.streams.get_mut(&router);
        let Some(stream) = stream.filter(|stream| stream.received_count == batch.sequence) else {
            return false;
        };
        stream.received_count += 1;
        stream.load = batch.is_snapshot_complete.then_some(batch.load);
        true
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let interval = FLUSH_INTERVAL_PER_STREAM * self.streams.len() as u32;
        self.has_pending.then(|| self.last_flush + interval)
    }

    pub fn flush(&mut self, now: Timestamp, network: &mut Network) {
        let is_broadcast = std::mem::take(&mut self.is_load_changed) || !self.updates.is_empty();
        let parts = split_updates(std::mem::take(&mut self.updates));
        for (&router, stream) in &mut self.streams {
            let is_complete = stream.unsent_tabs.is_none();
            for (index, updates) in parts.iter().enumerate().filter(|_| is_broadcast) {
                let is_last = is_complete && index + 1 == parts.len();
                stream.send_batch(
                    network,
                    router,
                    updates.clone(),
                    self.own_load,
                    is_complete,
                    is_last,
                );
            }
            while is_complete && !stream.requests.is_empty() {
                stream.send_batch(network, router, Arc::default(), self.own_load, true, true);
            }
        }
        (self.last_flush, self.has_pending) = (now, false);
    }
}

impl Stream {
    fn send_batch(
        &mut self,
        network: &mut Network,
        router: RouterId,
        updates: Arc<[DirectoryUpdate]>,
        load: GatewayLoad,
        is_snapshot_complete: bool,
        includes_requests: bool,
    ) {
        let request_count = if includes_requests { self.requests.len() } else { 0 };
        let requests = self.requests.drain(..request_count.min(MAX_BATCH_REQUEST_COUNT)).collect();
        let batch =
            Batch { sequence: self.sent_count, updates, is_snapshot_complete, load, requests };
        self.sent_count += 1;
        // Below `Control`, so that a snapshot does not delay heartbeats.
        if let Some(connection) = network.routers.get_mesh_connection(router) {
            network.send(connection, Priority::Fill, MeshMessage::Batch(Box::new(batch)));
        }
    }
}

/// Returns the time that `update` takes, in units of one replica of a registration.
fn compute_weight(update: &DirectoryUpdate) -> usize {
    match update {
        DirectoryUpdate::Register { serials, .. } => serials.len() + 16,
        DirectoryUpdate::AddMany { .. } => 32,
        _ => 4,
    }
}

/// Returns at least one part, which may be empty.
fn split_updates(updates: Vec<DirectoryUpdate>) -> Vec<Arc<[DirectoryUpdate]>> {
    let (mut parts, mut part, mut weight) = (Vec::new(), Vec::new(), 0);
    for update in updates {
        if weight >= MAX_BATCH_WEIGHT {
            parts.push(std::mem::take(&mut part).into());
            weight = 0;
        }
        weight += compute_weight(&update);
        part.push(update);
    }
    parts.push(part.into());
    parts
}
