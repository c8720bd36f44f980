//! A seek that a trickle would complete late uses the idle sources and paths.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::mpsc,
    time::Duration,
};

use blindcast_client_core::reader::{ChunkPosition, EndpointConfig, ReadMode, Reader, ReaderEvent};
use blindcast_format::PeerId;
use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, Timestamp,
    locate::{LANE_COUNT, LocateMessage},
    session::Role,
    storage::{GatewayMessage, StorageMessage, TabMessage},
    transfer::{ReadOrigin, RefusalReason, TransferMessage},
};
use blindcast_sim::{AccessLink, Control, NodeHandle, TabSpecification, WorldConfig};
use blindcast_testkit::{network::Nat, plan::Behavior, workload::create_announcer};

use crate::fixture::{Cluster, TARGET};

/// Limits the uplinks of all holders but the first `fast_holder_count`.
fn start_archive_and_slow_holders(fast_holder_count: usize) -> Cluster {
    let mut cluster = Cluster::start_with_overrides(3, &["catalog.video_mbit_s=6".into()]);
    let link = AccessLink::new(30.0, 20.0);
    let archive = cluster.world.add_tab(TabSpecification {
        index: None,
        seed: [255; 32],
        access_link: link,
        quota_bytes: u64::MAX,
        behavior: Behavior::Honest,
        packs: Vec::new(),
    });
    cluster.world.control(archive, Control::Start);
    cluster.world.run_for(Duration::from_secs(30));
    let upload_bytes_per_s = Some(150_000);
    let limits = TabLimits { quota_bytes: 64 << 20, upload_bytes_per_s, ..TabLimits::default() };
    for &holder in &cluster.holders[fast_holder_count..] {
        cluster.world.call_tab(holder, |tab, now| tab.set_limits(now, limits));
    }
    cluster
}

#[test]
fn slow_holders_do_not_hide_the_archive() {
    for is_relay_only in [false, true] {
        let mut cluster = start_archive_and_slow_holders(1);
        let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), is_relay_only);
        cluster.world.run_for(Duration::from_secs(5));
        cluster.world.control(cluster.holders[0], Control::Pause);
        cluster.start_seek(viewer);
        let latency = cluster.finish_seek(viewer).unwrap();
        assert!(latency < Duration::from_secs(2), "{latency:?}, relay only: {is_relay_only}");
    }
}

#[test]
fn slowed_holders_do_not_hide_the_archive_from_hot_seeks() {
    let mut cluster = start_archive_and_slow_holders(0);
    for router in cluster.world.list_routers() {
        cluster.world.intercept_received(router, |_, message| {
            match message {
                Message::Storage(StorageMessage::FromTab(TabMessage::Status(status))) => {
                    status.max_uplink_kbit_s = None
                }
                // The router would fill a push as a cold read.
                Message::Locate(LocateMessage::Locate(locate)) => locate.urgent_percent = None,
                _ => {}
            }
            true
        });
        cluster.world.intercept_sent(router, |_, message| {
            mark_packs_hot(message);
            true
        });
    }
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), true);
    cluster.world.run_for(Duration::from_secs(5));
    cluster.start_seek(viewer);
    let latency = cluster.finish_seek(viewer).unwrap();
    assert!(latency < Duration::from_secs(2), "{latency:?}");
}

/// Starts one router, and three tabs that hold a title of 6 Mbit/s.
fn start_three_holders(router_mbit_s: f64, holder_mbit_s: f64) -> Cluster {
    start_seeded_holders(1, router_mbit_s, holder_mbit_s)
}

fn start_seeded_holders(seed: u64, router_mbit_s: f64, holder_mbit_s: f64) -> Cluster {
    let router_link = AccessLink::for_router(router_mbit_s, 0.0);
    Cluster::start_with_tab_links(
        WorldConfig { router_link, ..WorldConfig::new(seed, 1) },
        &["catalog.video_mbit_s=6".into(), "catalog.video_size_cv=0".into()],
        3,
        AccessLink::new(holder_mbit_s, 20.0),
    )
}

fn measure_concurrent_seeks(cluster: &mut Cluster) -> [Duration; 12] {
    let viewers = [(); 12].map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false));
    cluster.world.run_for(Duration::from_secs(30));
    viewers.iter().for_each(|viewer| cluster.start_seek(*viewer));
    viewers.map(|viewer| cluster.finish_seek(viewer).unwrap())
}

/// Starts all `seeks` at once, and returns the latency of the slowest.
fn measure_max_latency(
    cluster: &mut Cluster,
    seeks: &[(NodeHandle<Reader>, [ChunkPosition; 1])],
) -> Duration {
    let root = cluster.title.link.get_root();
    for (viewer, target) in seeks {
        cluster.world.call(*viewer, |reader, now| reader.read(now, root, target, ReadMode::Seek));
    }
    let latencies =
        seeks.iter().map(|(viewer, target)| cluster.finish_read(*viewer, target).unwrap());
    latencies.max().unwrap()
}

#[test]
fn hot_seeks_read_fast_holders_instead_of_slow_lanes() {
    let mut late_cases = Vec::new();
    for case @ (router_mbit_s, cache_count, cache_mbit_s) in
        [(10.0, 4, 1.0), (10.0, 12, 1.0), (5.0, 8, 100.0), (5.0, 12, 100.0), (10.0, 4, 10.0)]
    {
        let mut cluster = start_three_holders(router_mbit_s, 100.0);
        cluster.world.start_tabs(cache_count, AccessLink::new(cache_mbit_s, 20.0), 0);
        let latencies = measure_concurrent_seeks(&mut cluster);
        if latencies.iter().any(|latency| *latency > Duration::from_secs(2)) {
            late_cases.push((case, latencies));
        }
    }
    assert_eq!(late_cases, []);
}

#[test]
fn hot_seeks_to_different_segments_do_not_wait_for_the_router_uplink() {
    let mut late_cases = Vec::new();
    for case @ (router_mbit_s, cache_count) in [(14.0, 12), (20.0, 8), (30.0, 12), (50.0, 8)] {
        let mut cluster = start_three_holders(router_mbit_s, 200.0);
        cluster.world.start_tabs(cache_count, AccessLink::new(50.0, 20.0), 0);
        // The second seek to a segment makes its pack hot.
        let positions = cluster.list_video_positions().into_iter();
        let seeks: Vec<_> = positions
            .flat_map(|position| [position; 2])
            .map(|position| (cluster.start_reader(AccessLink::new(100.0, 20.0), false), [position]))
            .collect();
        cluster.world.run_for(Duration::from_secs(30));
        let max_latency = measure_max_latency(&mut cluster, &seeks);
        if max_latency > Duration::from_secs(2) {
            late_cases.push((case, max_latency));
        }
    }
    assert_eq!(late_cases, []);
}

/// Restarts the holders, which then register with uplinks of 1 Gbit/s.
fn overstate_holder_uplinks(cluster: &mut Cluster) {
    for &holder in &cluster.holders {
        cluster.world.control(holder, Control::Stop { is_silent: false });
        cluster.world.intercept_sent(holder, |_, message| {
            if let Message::Storage(StorageMessage::FromTab(TabMessage::Register(registration))) =
                message
            {
                registration.uplink_kbit_s = Some(1_000_000);
            }
            true
        });
        cluster.world.control(holder, Control::Start);
    }
}

/// The three holders have 4 Mbit/s each, and are recorded as much faster.
fn announce_title_of_slowed_holders(seed: u64, router_mbit_s: f64, cache_count: usize) -> Cluster {
    let mut cluster = start_seeded_holders(seed, router_mbit_s, 4.0);
    overstate_holder_uplinks(&mut cluster);
    cluster.world.start_tabs(cache_count, AccessLink::new(50.0, 20.0), 0);
    cluster.world.run_for(Duration::from_secs(30));
    let (content, urls) = (cluster.title.content.clone(), cluster.world.get_router_urls());
    cluster.world.spawn(
        AccessLink::new(100.0, 20.0),
        move |now| create_announcer(&content, urls.clone(), now),
        |_, _, event| Some(event),
    );
    cluster
}

#[test]
fn staggered_playback_of_an_announced_title_does_not_wait_for_slowed_holders() {
    const SEGMENT_DURATION: Duration = Duration::from_secs(2);
    let mut cluster = announce_title_of_slowed_holders(1, 20.0, 12);
    let viewers = [(); 6].map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false));
    cluster.world.run_for(Duration::from_secs(10));
    let (root, positions) = (cluster.title.link.get_root(), cluster.list_video_positions());
    // Each viewer is one segment behind the previous one.
    for end_index in 1..=positions.len() {
        let started_at = cluster.world.get_time();
        let reads = Vec::from_iter(viewers.iter().zip(positions[..end_index].iter().rev()));
        for &(&viewer, &position) in &reads {
            cluster.world.call(viewer, |reader, now| {
                reader.read(now, root, &[position], ReadMode::Playback)
            });
        }
        for (&viewer, &position) in reads {
            let latency = cluster.finish_read(viewer, &[position]).unwrap();
            assert!(latency < SEGMENT_DURATION, "{position:?}: {latency:?}");
        }
        let remaining_duration = started_at + SEGMENT_DURATION - cluster.world.get_time();
        cluster.world.run_for(remaining_duration);
    }
}

/// The two holders that remain need 4 s for both segments if they know their uplinks.
#[test]
fn repair_from_slowed_holders_leaves_their_uplinks_to_playback() {
    let measure_latencies = |seed| {
        let mut cluster = start_seeded_holders(seed, 100.0, 4.0);
        for &holder in &cluster.holders {
            cluster.world.control(holder, Control::Stop { is_silent: false });
            cluster.world.intercept_received(holder, |_, message| {
                if let Message::Storage(StorageMessage::FromGateway(
                    GatewayMessage::UplinkMeasured { kbit_s },
                )) = message
                {
                    *kbit_s = 1_000_000;
                }
                true
            });
            cluster.world.control(holder, Control::Start);
        }
        cluster.world.start_tabs(8, AccessLink::new(50.0, 20.0), 64 << 20);
        let viewers = [(); 2].map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false));
        cluster.world.run_for(Duration::from_secs(50));
        cluster.world.control(cluster.holders[0], Control::Stop { is_silent: false });
        let (root, positions) = (cluster.title.link.get_root(), cluster.list_video_positions());
        let reads = [(viewers[0], positions[0]), (viewers[1], positions[positions.len() / 2])];
        for (viewer, position) in reads {
            cluster.world.call(viewer, |reader, now| {
                reader.read(now, root, &[position], ReadMode::Playback)
            });
        }
        reads.map(|(viewer, position)| cluster.finish_read(viewer, &[position]).unwrap())
    };
    let latencies = Vec::from_iter((1..=8).flat_map(measure_latencies));
    let mean = latencies.iter().sum::<Duration>() / latencies.len() as u32;
    assert!(mean < Duration::from_secs(9), "repair delays playback: {latencies:?}");
}

/// The fills of these seeks queue for longer than the timeout of a challenge.
#[test]
fn hot_seeks_do_not_put_slowed_holders_on_probation() {
    let mut cluster = announce_title_of_slowed_holders(1, 30.0, 8);
    let (root, positions) = (cluster.title.link.get_root(), cluster.list_video_positions());
    let mut pairs = VecDeque::from_iter(positions.into_iter().map(|position| {
        ([(); 2].map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false)), position)
    }));
    cluster.world.run_for(Duration::from_secs(10));
    let router = cluster.world.list_routers()[0];
    for _ in 0..20 {
        if let Some((viewers, position)) = pairs.pop_front() {
            for viewer in viewers {
                cluster.world.call(viewer, |reader, now| {
                    reader.read(now, root, &[position], ReadMode::Seek)
                });
            }
        }
        cluster.world.run_for(Duration::from_secs(1));
        let tabs = cluster.world.call_router(router, |router, _| router.get_statistics().tabs);
        assert_eq!(tabs.unwrap().probation_count, 0, "honest holders are on probation");
    }
}

/// Returns the latency of the slowest of simultaneous seeks to segments that one viewer has played.
fn measure_cached_seeks(
    seed: u64,
    (router_mbit_s, cache_count, are_caches_released): (f64, usize, bool),
) -> Duration {
    let mut cluster = announce_title_of_slowed_holders(seed, router_mbit_s, cache_count);
    // A viewer that has the title open keeps the caches allocated.
    let positions = cluster.list_video_positions();
    let first_viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    for &position in &positions {
        cluster.world.run_for(Duration::from_secs(2));
        measure_max_latency(&mut cluster, &[(first_viewer, [position])]);
    }
    if are_caches_released {
        cluster.world.control(first_viewer.host, Control::Stop { is_silent: false });
    }
    cluster.world.run_for(Duration::from_secs(30));
    let seeks =
        Vec::from_iter(positions.into_iter().map(|position| {
            (cluster.start_reader(AccessLink::new(100.0, 20.0), false), [position])
        }));
    cluster.world.run_for(Duration::from_secs(10));
    measure_max_latency(&mut cluster, &seeks)
}

#[test]
fn seeks_to_cached_segments_do_not_wait_for_slowed_holders() {
    let cases = [(20.0, 12, false), (20.0, 12, true), (30.0, 8, false)];
    let mut late_cases = Vec::from(cases.map(|case| (case, measure_cached_seeks(1, case))));
    late_cases.retain(|(_, max_latency)| *max_latency > Duration::from_secs(2));
    assert_eq!(late_cases, []);
}

#[test]
fn seeks_after_the_release_of_caches_are_in_time_with_every_seed() {
    for seed in 1..=60 {
        let latency = measure_cached_seeks(seed, (20.0, 12, true));
        assert!(latency <= Duration::from_secs(2), "a seek is late: seed={seed}, {latency:?}");
    }
}

#[test]
fn hot_seeks_use_idle_caches_although_the_holders_were_measured_faster() {
    for router_mbit_s in [14.0, 50.0] {
        let mut cluster = start_three_holders(router_mbit_s, 10.0);
        overstate_holder_uplinks(&mut cluster);
        cluster.world.start_tabs(12, AccessLink::new(50.0, 20.0), 0);
        let latencies = measure_concurrent_seeks(&mut cluster);
        assert!(
            latencies.iter().all(|latency| *latency < Duration::from_secs(2)),
            "router_mbit_s {router_mbit_s}: {latencies:?}"
        );
    }
}

#[test]
fn sharing_viewer_caches_a_hot_scene_beside_fast_holders() {
    let mut cluster = start_three_holders(1000.0, 1000.0);
    cluster.world.start_tabs(8, AccessLink::new(1000.0, 20.0), 0);
    let viewers = [(); 3].map(|_| {
        let config = cluster.create_endpoint_config(Role::Client, false);
        let config = EndpointConfig { is_caching: true, ..config };
        cluster.start_reader_with_config(AccessLink::new(100.0, 20.0), config)
    });
    cluster.world.run_for(Duration::from_secs(30));
    let (sender, prefetches) = mpsc::channel();
    for viewer in viewers {
        let sender = sender.clone();
        cluster.world.intercept_received(viewer.host, move |_, message| {
            !matches!(message, Message::Transfer(TransferMessage::Prefetch(_)))
                || sender.send(()).is_ok()
        });
        cluster.start_seek(viewer);
    }
    viewers.iter().for_each(|viewer| assert!(cluster.finish_seek(*viewer).is_ok()));
    assert!(prefetches.try_recv().is_ok(), "no viewer was assigned a lane");
}

#[test]
fn viewer_with_many_failed_peers_gets_only_open_caches_from_a_sole_router() {
    let mut cluster = start_three_holders(100.0, 10.0);
    let create_link = |nat, mbit_s| AccessLink { nat, ..AccessLink::new(mbit_s, 20.0) };
    cluster.world.start_tabs(24, create_link(Nat::PortRestricted, 40.0), 0);
    // Each of these has room for one viewer.
    cluster.world.start_tabs(14, create_link(Nat::Open, 2.5), 0);
    let (sender, caches) = mpsc::channel();
    let viewers = [(); 3].map(|_| {
        let viewer = cluster.start_reader(create_link(Nat::Symmetric, 100.0), false);
        cluster.world.intercept_sent(viewer.host, |_, message| {
            if let Message::Locate(LocateMessage::Locate(locate)) = message {
                locate.failed_peers = (0..6).map(|index| PeerId([index; 16])).collect();
            }
            true
        });
        let sender = sender.clone();
        cluster.world.intercept_received(viewer.host, move |_, message| {
            if let Message::Locate(LocateMessage::Located(located)) = message {
                located.lanes.iter().flatten().for_each(|cache| sender.send(cache.nat).unwrap());
            }
            true
        });
        viewer
    });
    cluster.world.run_for(Duration::from_secs(60));
    viewers.iter().for_each(|viewer| cluster.start_seek(*viewer));
    cluster.world.run_for(Duration::from_millis(200));
    let profiles = Vec::from_iter(caches.try_iter());
    assert!(
        profiles.len() > LANE_COUNT && profiles.iter().all(|nat| nat.is_open()),
        "{profiles:?}"
    );
}

/// Starts twelve slow routers, and leaves one holder of the target.
fn start_sole_holder(overrides: &[String]) -> Cluster {
    let router_link = AccessLink::for_router(200.0, 0.0);
    let mut cluster =
        Cluster::start_world(WorldConfig { router_link, ..WorldConfig::new(1, 12) }, overrides);
    let holder = cluster.holders[0];
    for &tab in cluster.tabs.iter().filter(|tab| **tab != holder) {
        cluster.world.control(tab, Control::Stop { is_silent: false });
    }
    cluster.world.run_for(Duration::from_secs(2));
    cluster
}

/// Packet loss limits each session, so two carry twice as much.
#[test]
fn slow_routers_read_both_sessions_of_a_holder_before_a_seek_is_late() {
    let mut cluster = start_sole_holder(&["catalog.video_mbit_s=6".into()]);
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), true);
    cluster.world.run_for(Duration::from_secs(5));
    let (sender, readers) = mpsc::channel();
    for (index, router) in cluster.world.list_routers().into_iter().enumerate() {
        let sender = sender.clone();
        cluster.world.intercept_sent(router, move |_, message| {
            if let Message::Transfer(TransferMessage::Read(read)) = message
                && read.origin == ReadOrigin::Store
            {
                sender.send(index).unwrap();
            }
            true
        });
    }
    cluster.start_seek(viewer);
    cluster.world.run_for(Duration::from_millis(100));
    assert_eq!(BTreeSet::from_iter(readers.try_iter()).len(), 2);
    cluster.finish_seek(viewer).unwrap();
}

#[test]
fn slow_routers_read_a_holder_through_its_standby() {
    let mut cluster = start_sole_holder(&[]);
    let mut routers = cluster.world.list_routers();
    routers.retain(|host| {
        cluster.world.call_router(*host, |router, _| router.get_statistics().tabs.local_count)
            == Some(1)
    });
    cluster.world.intercept_received(routers[0], |_, message| {
        !matches!(message, Message::Transfer(TransferMessage::Data { .. }))
    });
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), true);
    cluster.start_seek(viewer);
    let latency = cluster.finish_seek(viewer).unwrap();
    assert!(latency < Duration::from_secs(2), "{latency:?}");
}

/// A reader that receives its gateway's blocks at `bytes_per_s`.
struct ThrottledReader {
    reader: Reader,
    bytes_per_s: f64,
    gateway: Option<ConnectionId>,
    queue: VecDeque<(Timestamp, Input)>,
}

impl Node for ThrottledReader {
    type Event = ReaderEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        if let Input::Received { connection, message } = &input
            && self.gateway.get_or_insert(*connection) == connection
            && let Some(length) = message.get_payload_length()
        {
            let start = self.queue.back().map_or(now, |(time, _)| *time);
            let duration = Duration::from_secs_f64(length as f64 / self.bytes_per_s);
            return self.queue.push_back((start + duration, input));
        }
        self.reader.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        while let Some((_, input)) = self.queue.pop_front_if(|(time, _)| *time <= now) {
            self.reader.handle_input(now, input);
        }
        self.reader.handle_timeout(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.reader.poll_output()
    }

    fn poll_event(&mut self) -> Option<ReaderEvent> {
        self.reader.poll_event()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.queue
            .front()
            .map(|(time, _)| *time)
            .into_iter()
            .chain(self.reader.poll_timeout())
            .min()
    }
}

/// Makes a `Located` describe hot packs that have no caches.
fn mark_packs_hot(message: &mut Message) {
    if let Message::Locate(LocateMessage::Located(located)) = message {
        located.packs.iter_mut().for_each(|pack| pack.is_hot = true);
        located.pushes.iter_mut().for_each(|push| push.origin = ReadOrigin::Upstream);
    }
}

struct SlowGateway {
    video_mbit_s: f64,
    gateway_mbit_s: f64,
    is_hot: bool,
    /// Routers refuse every read that they may refuse.
    are_routers_busy: bool,
}

impl SlowGateway {
    /// Returns the latency of a relay-only viewer's seek, and the origins of its reads.
    fn run_seek(self) -> (Duration, Vec<ReadOrigin>) {
        let Self { video_mbit_s, gateway_mbit_s, is_hot, are_routers_busy } = self;
        let overrides =
            [format!("catalog.video_mbit_s={video_mbit_s}"), "catalog.video_size_cv=0".into()];
        let mut cluster = Cluster::start_with_overrides(2, &overrides);
        let config = cluster.create_endpoint_config(Role::Client, true);
        let config = EndpointConfig { raced_count: 1, ..config };
        let viewer = cluster.world.spawn(
            AccessLink::new(100.0, 70.0),
            move |now| ThrottledReader {
                reader: Reader::new(config.clone(), now),
                bytes_per_s: gateway_mbit_s * 1e6 / 8.0,
                gateway: None,
                queue: VecDeque::new(),
            },
            |_, _, event| Some(event),
        );
        let ((origin_sender, origins), (request_sender, requests)) =
            (mpsc::channel(), mpsc::channel());
        cluster.world.intercept_sent(viewer.host, move |_, message| {
            if let Message::Transfer(TransferMessage::Read(read)) = message {
                origin_sender.send(read.origin).unwrap();
                if are_routers_busy && is_optional(read.origin) {
                    request_sender.send((read.request, read.slices.clone(), true)).unwrap();
                }
            }
            true
        });
        let mut refused_requests = Vec::new();
        cluster.world.intercept_received(viewer.host, move |_, message| {
            refused_requests.extend(requests.try_iter());
            if is_hot {
                mark_packs_hot(message);
            }
            // Like a router, it still sends the push that shares the request ID.
            if let Message::Transfer(TransferMessage::Data { request, ref slice }) = *message
                && let Some((.., is_unanswered)) = refused_requests.iter_mut().rfind(|entry| {
                    entry.0 == request && entry.1.iter().any(|blocks| blocks.contains(slice.blocks))
                })
            {
                *message = TransferMessage::Refuse { request, reason: RefusalReason::Busy }.into();
                return std::mem::take(is_unanswered);
            }
            true
        });
        let link = &cluster.title.link;
        cluster.world.call(viewer, |node, now| node.reader.open_title(now, link.ticket.clone()));
        cluster.world.run_for(Duration::from_secs(5));
        cluster.world.call(viewer, |node, now| {
            node.reader.read(now, link.get_root(), &TARGET, ReadMode::Seek)
        });
        (cluster.finish_read(viewer, &TARGET).unwrap(), origins.try_iter().collect())
    }
}

fn is_optional(origin: ReadOrigin) -> bool {
    origin == ReadOrigin::UpstreamIfIdle
}

fn assert_standby_replaces_slow_gateway(is_hot: bool) {
    for (video_mbit_s, gateway_mbit_s) in
        [(4.0, 0.7), (4.0, 1.2), (4.0, 2.0), (8.0, 4.0), (1.0, 0.7)]
    {
        let seek = SlowGateway { video_mbit_s, gateway_mbit_s, is_hot, are_routers_busy: false };
        let (latency, _) = seek.run_seek();
        assert!(
            latency < Duration::from_secs(2),
            "video_mbit_s {video_mbit_s}, gateway_mbit_s {gateway_mbit_s}: {latency:?}"
        );
    }
}

#[test]
fn cold_seek_reads_from_the_standby_if_the_gateways_path_is_slow() {
    assert_standby_replaces_slow_gateway(false);
}

#[test]
fn hot_seek_reads_from_the_standby_if_the_gateways_path_is_slow() {
    assert_standby_replaces_slow_gateway(true);
}

#[test]
fn late_cold_seek_without_peers_reads_from_a_busy_standby() {
    let seek = SlowGateway {
        video_mbit_s: 4.0,
        gateway_mbit_s: 2.0,
        is_hot: false,
        are_routers_busy: true,
    };
    let (latency, _) = seek.run_seek();
    assert!(latency < Duration::from_secs(2), "{latency:?}");
}

/// busy-standby-gets-third-read
#[test]
#[should_panic(expected = "left: [UpstreamIfIdle, UpstreamIfIdle, UpstreamIfIdle]")]
fn late_hot_seek_sends_a_busy_standby_two_optional_reads() {
    let seek = SlowGateway {
        video_mbit_s: 4.0,
        gateway_mbit_s: 2.0,
        is_hot: true,
        are_routers_busy: true,
    };
    assert_eq!(seek.run_seek().1, [ReadOrigin::UpstreamIfIdle; 2]);
}

#[test]
fn seek_locates_again_at_the_first_refusal_of_its_capability() {
    let mut cluster = Cluster::start();
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), true);
    cluster.world.run_for(Duration::from_secs(5));
    let (sender, locates) = mpsc::channel();
    cluster.world.intercept_sent(viewer.host, move |_, message| {
        !matches!(message, Message::Locate(LocateMessage::Locate(_))) || sender.send(()).is_ok()
    });
    // The refusals end before the seek starves.
    let duration = Duration::from_millis(450);
    let recovery_time = cluster.world.get_time() + duration;
    cluster.world.intercept_received(viewer.host, move |now, message| {
        if let Message::Transfer(TransferMessage::Data { request, .. }) = *message
            && now < recovery_time
        {
            *message = TransferMessage::Refuse { request, reason: RefusalReason::Expired }.into();
        }
        true
    });
    cluster.world.run_for(Duration::from_millis(1));
    let (root, positions) = (cluster.title.link.get_root(), &TARGET[..1]);
    cluster.world.call(viewer, |reader, now| reader.read(now, root, positions, ReadMode::Seek));
    cluster.world.run_for(duration);
    assert_eq!(locates.try_iter().count(), 2);
    cluster.finish_read(viewer, positions).unwrap();
}

#[test]
fn hot_seek_reads_the_holders_as_soon_as_a_router_finds_none() {
    let mut cluster = Cluster::start();
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    cluster.world.run_for(Duration::from_secs(5));
    let gateway = cluster.world.call(viewer, |reader, _| reader.get_endpoint().list_routers()[0]);
    // The gateway refuses, and the standby waits for its fill.
    for (index, router) in (0..).zip(cluster.world.list_routers()) {
        cluster.world.intercept_sent(router, move |_, message| {
            let Message::Transfer(TransferMessage::Data { request, .. }) = *message else {
                mark_packs_hot(message);
                return true;
            };
            *message = TransferMessage::Refuse { request, reason: RefusalReason::Missing }.into();
            index == gateway.0
        });
    }
    cluster.start_seek(viewer);
    let latency = cluster.finish_seek(viewer).unwrap();
    assert!(latency < Duration::from_millis(500), "the seek starved: {latency:?}");
}
