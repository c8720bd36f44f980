//! The ordered stream from this router to each other one: directory updates, load and requests.
//!
//! A stream lasts as long as its connection, and starts with a snapshot of this gateway's tabs.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use blindcast_protocol::{
    Priority, RouterId, Timestamp,
    mesh::{Batch, DirectoryUpdate, GatewayLoad, MeshMessage, RouterRequest},
};
use blindcast_router_membership::Network;

/// Minimum time between flushes, per stream, which keeps the message rate independent of their number.
const FLUSH_INTERVAL_PER_STREAM: Duration = Duration::from_millis(3);

/// Serials and updates per batch, beyond which a batch is split. One update may exceed it.
const MAX_BATCH_WEIGHT: usize = 16_384;

/// Requests per batch.
const MAX_BATCH_REQUEST_COUNT: usize = 2048;

#[derive(Default)]
struct Stream {
    sent_count: u64,
    received_count: u64,
    requests: VecDeque<RouterRequest>,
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

    pub fn open_stream(
        &mut self,
        now: Timestamp,
        network: &mut Network,
        router: RouterId,
        snapshot: Vec<DirectoryUpdate>,
    ) {
        // The snapshot already reflects the pending updates.
        self.flush(now, network);
        let mut stream = Stream::default();
        let mut parts = split_updates(snapshot).into_iter().peekable();
        while let Some(updates) = parts.next() {
            stream.send_batch(
                network,
                router,
                updates,
                self.own_load,
                parts.peek().is_none(),
                false,
            );
        }
        self.streams.insert(router, stream);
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
            for (index, updates) in parts.iter().enumerate().filter(|_| is_broadcast) {
                let is_last = index + 1 == parts.len();
                stream.send_batch(network, router, updates.clone(), self.own_load, true, is_last);
            }
            while !stream.requests.is_empty() {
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

/// Returns at least one part, which may be empty.
fn split_updates(updates: Vec<DirectoryUpdate>) -> Vec<Arc<[DirectoryUpdate]>> {
    let (mut parts, mut part, mut weight) = (Vec::new(), Vec::new(), 0);
    for update in updates {
        if weight >= MAX_BATCH_WEIGHT {
            parts.push(std::mem::take(&mut part).into());
            weight = 0;
        }
        weight += match &update {
            DirectoryUpdate::Register { serials, .. } => serials.len() + 16,
            _ => 4,
        };
        part.push(update);
    }
    parts.push(part.into());
    parts
}
