//! Fetches block ranges over several paths at once and verifies every slice.

mod config;
mod downlink;
mod estimator;
mod job;
mod pacer;
mod path;
mod schedule;
mod spec;
mod units;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use blindcast_format::{BLOCK_LENGTH, BlockRange, PeerId};
use blindcast_protocol::{
    ConnectionId, Outbox, Priority, RequestId, Timestamp,
    capability::SignedCapability,
    locate::{ChannelPush, Push},
    transfer::{ReadOrigin, TransferMessage},
};
use rustc_hash::FxHashMap;

use self::{
    estimator::PathEstimator,
    job::Job,
    pacer::{OutstandingBytes, RequestClass, RequestPacer},
    spec::PATH_INDEX_BIT_COUNT,
};

pub(crate) use self::{downlink::Downlink, pacer::RequestLimits};
pub use self::{
    estimator::Forecast,
    path::{Affinity, Path, PathRole},
    spec::{FetchEvent, FetchId, FetchReport, FetchSpec, UNIT_BLOCK_COUNT},
};
pub use blindcast_protocol::transfer::SourceFault;

/// Estimators that are kept for the paths of one connection: those to the holders of a few packs.
const MAX_CONNECTION_PATH_COUNT: usize = 8;

/// A push from one router may overtake the message of the other router that announces it.
const MAX_EARLY_REPLY_COUNT: usize = 32;

/// After any other call, the owner drains [`Self::poll_event`] and reads [`Self::poll_timeout`].
#[derive(Debug, Default)]
pub struct Fetcher {
    jobs: FxHashMap<FetchId, Job>,
    timers: BTreeSet<(Timestamp, FetchId)>,
    /// The paths of each connection that delivered last, the latest first.
    estimators: FxHashMap<ConnectionId, Vec<(ReadOrigin, PathEstimator)>>,
    events: VecDeque<FetchEvent>,
    /// `None` in routers and tabs, whose concurrent fetches are unrelated.
    pub(crate) downlink: Option<Downlink>,
    pub(crate) pacer: RequestPacer,
    /// The fetches that wait for the pacer: by priority, then in the order of arrival.
    paced: BTreeSet<(Priority, Timestamp, FetchId)>,
    /// The fetch and the path index of each request that a router started.
    pushes: FxHashMap<(ConnectionId, RequestId), (FetchId, usize)>,
    /// The latest replies to pushes that no fetch has named yet.
    early_replies: VecDeque<((ConnectionId, RequestId), TransferMessage)>,
    last_fetch: u64,
}

impl Fetcher {
    pub fn new(is_viewer: bool) -> Self {
        Self { downlink: is_viewer.then(Downlink::default), ..Self::default() }
    }

    pub fn start(
        &mut self,
        now: Timestamp,
        spec: FetchSpec,
        paths: Vec<Path>,
        outbox: &mut Outbox,
    ) -> FetchId {
        let fetch = self.create_job(now, spec, Vec::new());
        self.add_paths(now, fetch, paths, outbox);
        fetch
    }

    /// Creates a fetch that requests nothing before [`Self::add_paths`]. The units of `pushes` are
    /// already on their way.
    pub(crate) fn create_job(
        &mut self,
        now: Timestamp,
        spec: FetchSpec,
        pushes: Vec<(Path, Push)>,
    ) -> FetchId {
        self.last_fetch += 1;
        let fetch = FetchId(self.last_fetch);
        let mut job = Job::new(now, fetch, spec);
        for (path_index, (path, push)) in pushes.into_iter().enumerate() {
            self.pushes.insert((path.connection, push.request), (fetch, path_index));
            job.add_pushed_path(now, path, &push);
        }
        self.jobs.insert(fetch, job);
        fetch
    }

    /// Adds `path`, whose channel is opening and starts with `push`. Call it before [`Self::add_paths`].
    pub(crate) fn add_pushing_channel(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        path: Path,
        push: &ChannelPush,
    ) {
        let (Some(job), connection) = (self.jobs.get_mut(&fetch), path.connection) else { return };
        let path_index = job.add_pushing_channel(now, path, push);
        self.pushes.insert((connection, push.request), (fetch, path_index));
    }

    /// Adds those of `paths` that the fetch has not used yet.
    pub fn add_paths(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        paths: Vec<Path>,
        outbox: &mut Outbox,
    ) {
        let Some(job) = self.jobs.get_mut(&fetch) else { return };
        // A seek finds the sessions of its holders idle. The rates of earlier fetches would put most of its
        // units on the holder that was read last (journal/browser-seek-phases.md).
        let has_idle_sources = self.downlink.is_none() && job.priority == Priority::Seek;
        for path in paths {
            let known = self.estimators.get(&path.connection).filter(|_| !has_idle_sources);
            let mut known = known.into_iter().flatten();
            let estimator = known.find(|(origin, _)| *origin == path.origin).map(|entry| entry.1);
            job.add_path(now, path, estimator);
        }
        self.advance(now, fetch, outbox);
        while let Some(index) =
            self.early_replies.iter().rposition(|(key, _)| self.pushes.contains_key(key))
            && let Some(((connection, _), reply)) = self.early_replies.remove(index)
        {
            self.handle_reply(now, connection, reply, outbox);
        }
    }

    /// A higher priority also replaces the outstanding requests, from the fetch's next plan.
    pub fn set_priority(&mut self, fetch: FetchId, priority: Priority, outbox: &mut Outbox) {
        if let Some(job) = self.jobs.get_mut(&fetch) {
            job.get_pacer_entry().map(|entry| self.paced.remove(&entry));
            job.set_priority(priority, outbox);
            self.paced.extend(job.get_pacer_entry());
        }
    }

    /// Gives `capability` to the fetches that it covers.
    pub(crate) fn renew_capability(&mut self, capability: &SignedCapability) {
        self.jobs.values_mut().for_each(|job| job.renew_capability(capability));
    }

    /// Removes the direct and relayed paths to `peer`, from the fetch's next plan.
    pub fn remove_peer(&mut self, fetch: FetchId, peer: PeerId, outbox: &mut Outbox) {
        if let Some(job) = self.jobs.get_mut(&fetch) {
            job.remove_peer(peer, outbox);
        }
    }

    /// Stops fetching `blocks`. The owner cancels a fetch that has no other missing block.
    pub(crate) fn remove_blocks(
        &mut self,
        fetch: FetchId,
        blocks: BlockRange,
        outbox: &mut Outbox,
    ) {
        if let Some(job) = self.jobs.get_mut(&fetch) {
            job.remove_blocks(blocks, outbox);
        }
    }

    pub(crate) fn record_rtt(&mut self, connection: ConnectionId, rtt: Duration) {
        self.jobs.values_mut().for_each(|job| job.record_rtt(connection, rtt));
    }

    pub(crate) fn record_busy_server(&mut self, now: Timestamp, connection: ConnectionId) {
        self.jobs.values_mut().for_each(|job| job.record_busy_server(now, connection));
    }

    pub fn cancel(&mut self, fetch: FetchId, outbox: &mut Outbox) {
        if let Some(mut job) = self.jobs.remove(&fetch) {
            self.downlink.as_mut().map(|downlink| downlink.replace_load(&mut job.load, 0.0));
            self.pacer.replace_outstanding(&mut job.repair_bytes, OutstandingBytes::default());
            job.get_pacer_entry().map(|entry| self.paced.remove(&entry));
            for (path, estimator) in job.list_estimators() {
                let estimators = self.estimators.entry(path.connection).or_default();
                estimators.retain(|entry| entry.0 != path.origin);
                estimators.truncate(MAX_CONNECTION_PATH_COUNT - 1);
                estimators.insert(0, (path.origin, estimator));
            }
            self.pushes.retain(|_, (pushed, _)| *pushed != fetch);
            self.timers.remove(&(job.tick_at, fetch));
            job.cancel_requests(outbox);
        }
    }

    /// Returns whether `fetch` is active and has a path that has not failed.
    pub fn has_path(&self, fetch: FetchId) -> bool {
        self.jobs.get(&fetch).is_some_and(Job::has_path)
    }

    /// Returns whether a router holds a request of `fetch`, and none has reported that it has no source.
    pub(crate) fn is_queued_at_router(&self, fetch: FetchId) -> bool {
        self.jobs.get(&fetch).is_some_and(Job::is_queued_at_router)
    }

    pub fn is_connection_used(&self, connection: ConnectionId) -> bool {
        self.jobs.values().any(|job| job.uses_connection(connection))
    }

    pub fn handle_connection_opened(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        outbox: &mut Outbox,
    ) {
        self.update_connection_users(now, connection, outbox, |job| {
            job.open_connection(now, connection)
        });
    }

    pub fn handle_connection_closed(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        outbox: &mut Outbox,
    ) {
        self.estimators.remove(&connection);
        self.update_connection_users(now, connection, outbox, |job| {
            job.close_connection(connection)
        });
    }

    /// Handles `Data` and `Refuse`, and ignores other messages.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reply: TransferMessage,
        outbox: &mut Outbox,
    ) {
        let (TransferMessage::Data { request, .. } | TransferMessage::Refuse { request, .. }) =
            reply
        else {
            return;
        };
        let (fetch, path_index) = self.pushes.get(&(connection, request)).copied().unwrap_or((
            FetchId(request.0 >> PATH_INDEX_BIT_COUNT),
            (request.0 % (1 << PATH_INDEX_BIT_COUNT)) as usize,
        ));
        if fetch.0 > self.last_fetch {
            let is_short = !matches!(&reply, TransferMessage::Data { slice, .. }
                if slice.payload.len() > (UNIT_BLOCK_COUNT * BLOCK_LENGTH) as usize);
            if is_short && self.downlink.is_some() {
                self.early_replies.truncate(MAX_EARLY_REPLY_COUNT - 1);
                self.early_replies.push_front(((connection, request), reply));
            }
            return;
        }
        let Some(job) = self.jobs.get_mut(&fetch) else { return };
        if job.get_path(path_index).is_none_or(|path| path.connection != connection) {
            return;
        }
        match reply {
            TransferMessage::Data { slice, .. } => {
                job.handle_slice(now, path_index, slice, self.downlink.as_mut(), outbox);
            }
            TransferMessage::Refuse { reason, .. } => {
                job.handle_refusal(now, path_index, reason, outbox);
            }
            _ => {}
        }
        self.advance(now, fetch, outbox);
        self.advance_paced_fetches(now, outbox);
    }

    pub fn handle_timeout(&mut self, now: Timestamp, outbox: &mut Outbox) {
        while let Some(&(tick_at, fetch)) = self.timers.first()
            && tick_at <= now
        {
            self.advance(now, fetch, outbox);
        }
        self.advance_paced_fetches(now, outbox);
    }

    fn advance_paced_fetches(&mut self, now: Timestamp, outbox: &mut Outbox) {
        while let Some((ready_at, fetch)) = self.get_next_turn()
            && ready_at <= now
        {
            self.advance(now, fetch, outbox);
        }
    }

    fn get_next_turn(&self) -> Option<(Timestamp, FetchId)> {
        let job = &self.jobs[&self.find_first_paced()?.2];
        Some((self.pacer.get_ready_time(job.get_request_class())?, job.id))
    }

    /// A fetch that waits for the relay window does not delay the direct ones behind it.
    fn find_first_paced(&self) -> Option<(Priority, Timestamp, FetchId)> {
        self.paced.iter().copied().find(|(_, _, fetch)| {
            !self.pacer.is_relay_window_full()
                || self.jobs[fetch].get_request_class() != RequestClass::RelayedRepair
        })
    }

    pub fn poll_event(&mut self) -> Option<FetchEvent> {
        self.events.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let timers = self.timers.first().copied().into_iter().chain(self.get_next_turn());
        timers.map(|(time, _)| time).min()
    }

    fn update_connection_users(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        outbox: &mut Outbox,
        update: impl Fn(&mut Job),
    ) {
        let users = self.jobs.iter_mut().filter(|(_, job)| job.uses_connection(connection));
        let mut fetches: Vec<FetchId> = users
            .map(|(&fetch, job)| {
                update(job);
                fetch
            })
            .collect();
        fetches.sort_unstable();
        for fetch in fetches {
            self.advance(now, fetch, outbox);
        }
    }

    fn advance(&mut self, now: Timestamp, fetch: FetchId, outbox: &mut Outbox) {
        self.pacer.update_occupancy(now);
        let job = self.jobs.get_mut(&fetch).expect("timers and callers name only active fetches");
        if job.is_complete() {
            job.report_completion(now);
            self.events.extend(job.events.drain(..));
            return self.cancel(fetch, outbox);
        }
        // The room that this fetch has freed goes to the fetch whose turn it is.
        job.update_outstanding(&mut self.pacer);
        let first_paced = self.find_first_paced();
        let job = self.jobs.get_mut(&fetch).expect("the fetch is incomplete");
        let has_turn = first_paced
            .is_none_or(|(priority, _, first)| first == fetch || job.priority < priority);
        let (previous_tick_at, previous_entry) = (job.tick_at, job.get_pacer_entry());
        job.advance(now, self.downlink.as_mut(), &mut self.pacer, has_turn, outbox);
        self.events.extend(job.events.drain(..));
        if job.get_pacer_entry() != previous_entry {
            previous_entry.map(|entry| self.paced.remove(&entry));
            self.paced.extend(job.get_pacer_entry());
        }
        if job.tick_at != previous_tick_at {
            self.timers.remove(&(previous_tick_at, fetch));
            self.timers.insert((job.tick_at, fetch));
        }
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackRef, PackSerial};
    use blindcast_protocol::{Output, RouterId, signal::OfferId};
    use blindcast_testkit::modeled::model_slice;

    use super::*;

    fn create_channel(index: u8) -> Path {
        Path {
            connection: ConnectionId(index.into()),
            origin: ReadOrigin::Store,
            peer: Some(PeerId([index; 16])),
            role: PathRole::Direct,
            rtt: Duration::from_millis(60),
            bytes_per_s: 3_000_000,
            expected_open_at: None,
            start_delay: Duration::ZERO,
            is_persistent: false,
            affinity: None,
        }
    }

    fn create_spec(pack: PackRef, priority: Priority) -> FetchSpec {
        FetchSpec {
            pack,
            units: pack.get_all_blocks().split_aligned(UNIT_BLOCK_COUNT).collect(),
            priority,
            is_interactive: true,
            deadline: None,
            bypasses_caches: false,
            capability: None,
        }
    }

    /// Starts a seek at 1 s that has a push and an idle channel. Returns the push's first message.
    fn start_pushed_seek(
        (rtt_ms, bytes_per_s): (u64, u64),
        expected_duration_ms: u64,
        (deadline_ms, session_rtt_ms): (u64, u64),
    ) -> (Fetcher, TransferMessage) {
        let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 << 20 };
        let units = Vec::from_iter(pack.get_all_blocks().split_aligned(UNIT_BLOCK_COUNT));
        let (start, deadline) = (Timestamp(1_000_000), Timestamp(1000 * (1000 + deadline_ms)));
        let (request, slice) = (RequestId(u64::MAX), model_slice(&pack, units[0]));
        let channel = Path {
            connection: ConnectionId(1),
            origin: ReadOrigin::Store,
            peer: Some(PeerId([1; 16])),
            role: PathRole::Direct,
            rtt: Duration::from_millis(rtt_ms),
            bytes_per_s,
            expected_open_at: None,
            start_delay: Duration::ZERO,
            is_persistent: false,
            affinity: None,
        };
        let session = Path {
            connection: ConnectionId(2),
            origin: ReadOrigin::Holders,
            peer: None,
            role: PathRole::Reserve { until: deadline },
            rtt: Duration::from_millis(session_rtt_ms),
            ..channel.clone()
        };
        let push = Push {
            router: RouterId(0),
            request,
            pack,
            units: units.clone(),
            origin: session.origin,
            expected_duration: Duration::from_millis(expected_duration_ms),
        };
        let spec = FetchSpec {
            pack,
            units,
            priority: Priority::Seek,
            is_interactive: true,
            deadline: Some(deadline),
            bypasses_caches: false,
            capability: None,
        };
        let (mut fetcher, mut outbox) = (Fetcher::new(true), Outbox::default());
        let fetch = fetcher.create_job(start, spec, vec![(session, push)]);
        fetcher.add_paths(start, fetch, vec![channel], &mut outbox);
        assert!(outbox.pop().is_none());
        (fetcher, TransferMessage::Data { request, slice })
    }

    /// Returns whether an idle channel gets a request `elapsed_ms` into a seek whose push is silent.
    fn is_push_copied(channel: (u64, u64), expected_duration_ms: u64, elapsed_ms: u64) -> bool {
        let (mut fetcher, _) =
            start_pushed_seek(channel, expected_duration_ms, (400, 2 * channel.0));
        let mut outbox = Outbox::default();
        fetcher.handle_timeout(Timestamp(1000 * (1000 + elapsed_ms)), &mut outbox);
        matches!(outbox.pop(), Some(Output::Send { connection: ConnectionId(1), .. }))
    }

    #[test]
    fn idle_channel_takes_a_unit_of_a_silent_push_at_the_deadline() {
        assert!(is_push_copied((120, 3_000_000), 900, 400));
    }

    #[test]
    fn near_holder_copies_a_silent_push_only_when_the_deadline_requires_it() {
        assert_eq!(
            [100, 250, 325].map(|time_ms| is_push_copied((2, 10_000_000), 20, time_ms)),
            [false, false, true]
        );
    }

    #[test]
    fn late_deadline_of_a_busy_router_does_not_keep_a_channel_idle() {
        for session_rtt_ms in [4, 500] {
            let (mut fetcher, _) = start_pushed_seek((2, 10_000_000), 20, (900, session_rtt_ms));
            let mut outbox = Outbox::default();
            fetcher.handle_timeout(Timestamp(1_400_000), &mut outbox);
            let is_copied =
                matches!(outbox.pop(), Some(Output::Send { connection: ConnectionId(1), .. }));
            assert!(is_copied, "session_rtt_ms {session_rtt_ms}");
        }
    }

    #[test]
    fn open_channel_copies_the_first_block_of_one_that_opens_much_later() {
        let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 2 * BLOCK_LENGTH };
        let (units, request) =
            (Vec::from_iter(pack.get_all_blocks().split(1)), RequestId(u64::MAX));
        let (mut fetcher, mut outbox) = (Fetcher::new(true), Outbox::default());
        let spec = FetchSpec { units: units.clone(), ..create_spec(pack, Priority::Seek) };
        let fetch = fetcher.create_job(Timestamp(0), spec, Vec::new());
        for (index, open_ms) in [(0, 200), (1, 900)] {
            let expected_open_at = Some(Timestamp(1000 * open_ms));
            let path = Path { expected_open_at, ..create_channel(index) };
            let blocks = units[usize::from(index)];
            let push =
                ChannelPush { offer: OfferId(index.into()), request, serial: pack.serial, blocks };
            fetcher.add_pushing_channel(Timestamp(0), fetch, path, &push);
        }
        fetcher.add_paths(Timestamp(0), fetch, Vec::new(), &mut outbox);
        fetcher.handle_connection_opened(Timestamp(200_000), ConnectionId(0), &mut outbox);
        let data = TransferMessage::Data { request, slice: model_slice(&pack, units[0]) };
        fetcher.handle_reply(Timestamp(260_000), ConnectionId(0), data, &mut outbox);
        assert!(matches!(outbox.pop(), Some(Output::Send { connection: ConnectionId(0), .. })));
    }

    #[test]
    fn push_that_arrives_with_its_reply_does_not_show_a_fast_downlink() {
        let (mut fetcher, data) = start_pushed_seek((50, 3_000_000), 900, (400, 100));
        fetcher.handle_reply(Timestamp(1_000_000), ConnectionId(2), data, &mut Outbox::default());
        let bytes_per_s = fetcher.downlink.unwrap().get_measured_bytes_per_s().unwrap();
        assert!(bytes_per_s < 1e6, "{bytes_per_s}");
    }

    #[test]
    fn slow_downlink_limits_the_first_requests_of_many_channels() {
        let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 << 20 };
        let rtt = create_channel(0).rtt;
        let cases =
            [(rtt, Priority::Playback), (5 * rtt, Priority::Playback), (5 * rtt, Priority::Seek)];
        let read_counts = cases.map(|(flight_duration, priority)| {
            let spec = create_spec(pack, priority);
            let (mut fetcher, mut outbox) = (Fetcher::new(true), Outbox::default());
            fetcher.downlink.as_mut().unwrap().record_flight(48_000, flight_duration, rtt);
            fetcher.start(Timestamp(0), spec, (0..12).map(create_channel).collect(), &mut outbox);
            std::iter::from_fn(|| outbox.pop()).count()
        });
        assert_eq!(read_counts, [12, 2, 4]);
    }
}
