//! Edges carry hot scenes, and a viewer depends on none of them.

use std::{
    sync::{Arc, Mutex, atomic::Ordering},
    time::Duration,
};

use blindcast_catalog::Command;
use blindcast_client_core::reader::{Reader, ReaderEvent};
use blindcast_protocol::{
    Message,
    locate::{LocateMessage, ReadMode},
    range::RangeMessage,
    transfer::{RefusalReason, TransferMessage},
};
use blindcast_sim::{
    AccessLink, ActorId, Control, NodeHandle, Options, World, WorldConfig, simulate,
};
use blindcast_testkit::{Scenario, misbehavior::Corruption};
use blindcast_transfer::EdgeEvent;

use crate::fixture::{Cluster, TARGET, TIMEOUT};

const VIEWER_COUNT: usize = 24;

/// Returns a cluster whose routers need 1.7 s for the seeks of all viewers, and its edge.
fn start_cluster() -> (Cluster, ActorId) {
    let config = WorldConfig {
        router_link: AccessLink::for_router(30.0, 0.0),
        edge_links: vec![AccessLink::for_router(1000.0, 0.0)],
        ..WorldConfig::new(1, 2)
    };
    let overrides = ["catalog.video_mbit_s=1.8".to_owned(), "catalog.video_size_cv=0".to_owned()];
    let cluster = Cluster::start_world(config, &overrides);
    let edge = cluster.world.list_edges()[0];
    (cluster, edge)
}

/// Lets `viewer_count` viewers seek to one scene within half a second.
fn start_premiere(
    cluster: &mut Cluster,
    viewer_count: usize,
    is_relay_only: bool,
) -> Vec<NodeHandle<Reader>> {
    let link = AccessLink::new(100.0, 20.0);
    let readers =
        Vec::from_iter((0..viewer_count).map(|_| cluster.start_reader(link, is_relay_only)));
    cluster.world.run_for(Duration::from_secs(1));
    for &reader in &readers {
        cluster.start_seek(reader);
        cluster.world.run_for(Duration::from_millis(20));
    }
    readers
}

/// Returns the longest latency of [`start_premiere`].
fn run_premiere(cluster: &mut Cluster, viewer_count: usize, is_relay_only: bool) -> Duration {
    let readers = start_premiere(cluster, viewer_count, is_relay_only);
    readers.into_iter().map(|reader| cluster.finish_seek(reader).unwrap()).max().unwrap()
}

#[test]
fn relay_only_viewers_read_a_hot_scene_from_an_edge_that_fetches_it_once() {
    let (mut cluster, edge) = start_cluster();
    let latency = run_premiere(&mut cluster, VIEWER_COUNT, true);
    let load = cluster.world.get_edge_load(edge).unwrap();
    assert!(latency < Duration::from_millis(1000), "{latency:?}");
    assert!(load.sent_bytes > 8 * load.filled_bytes, "{load:?}");
    assert!((1..2 * load.cached_bytes).contains(&load.filled_bytes), "{load:?}");
}

#[test]
fn new_viewer_of_a_hot_scene_connects_to_the_edge_while_it_opens_the_title() {
    let (mut cluster, edge) = start_cluster();
    start_premiere(&mut cluster, VIEWER_COUNT, true);
    let rtt = Duration::from_millis(60);
    let reader = cluster.start_reader(AccessLink::new(100.0, rtt.as_millis() as f64), true);
    let (started_at, read_times) = (cluster.world.get_time(), Arc::new(Mutex::new(Vec::new())));
    let viewer = cluster.world.call(reader, |reader, _| reader.get_endpoint().get_peer_id());
    let edge_times = read_times.clone();
    cluster.world.intercept_received(edge, move |now, message| {
        if let Message::Range(RangeMessage::Read(request)) = message
            && request.read.capability.as_ref().unwrap().get_unverified().grant.peer == viewer
        {
            edge_times.lock().unwrap().push(now - started_at);
        }
        true
    });
    let take_event = |world: &mut World| world.take_events(reader).pop();
    let (_, event) = cluster.world.run_until(TIMEOUT, take_event).unwrap();
    assert!(matches!(event, ReaderEvent::TitleOpened { .. }), "{event:?}");
    cluster.start_seek(reader);
    cluster.finish_seek(reader).unwrap();
    // Four round trips for the header, two for the edge's handshakes, and half of one for the request.
    let first_time = read_times.lock().unwrap()[0];
    assert!(first_time < 7 * rtt, "{first_time:?}");
}

#[test]
fn corrupt_silent_or_killed_edge_delays_no_seek_beyond_its_limit() {
    for control in [None, Some(Control::Pause), Some(Control::Stop { is_silent: false })] {
        let (mut cluster, edge) = start_cluster();
        let offer_count = cluster.altered_count.clone();
        cluster.world.intercept_sent(edge, |_, message| {
            if let Message::Transfer(TransferMessage::Data { slice, .. }) = message {
                slice.payload = Corruption::Flip.apply(&slice.payload);
            }
            true
        });
        for router in cluster.world.list_routers() {
            let offer_count = offer_count.clone();
            cluster.world.intercept_sent(router, move |_, message| {
                if let Message::Locate(LocateMessage::Located(located)) = message {
                    offer_count.fetch_add(located.range_offers.len(), Ordering::Relaxed);
                }
                true
            });
        }
        if let Some(control) = control {
            let time = cluster.world.get_time() + Duration::from_secs(1);
            cluster.world.schedule_control(time, edge, control);
        }
        let latency = run_premiere(&mut cluster, 10, true);
        assert!(offer_count.load(Ordering::Relaxed) >= 8, "{control:?}");
        assert!(latency < Duration::from_secs(2), "{control:?}: {latency:?}");
    }
}

#[test]
fn no_tab_receives_a_token() {
    let (mut cluster, edge) = start_cluster();
    let (tokens, received) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(Vec::new())));
    let edge_tokens = tokens.clone();
    cluster.world.intercept_received(edge, move |_, message| {
        if let Message::Range(RangeMessage::Read(read)) = message {
            edge_tokens.lock().unwrap().push(read.token.0);
        }
        true
    });
    for tab in cluster.tabs.clone() {
        let received = received.clone();
        cluster.world.intercept_received(tab, move |_, message| {
            if message.get_payload_length().is_none() {
                received.lock().unwrap().extend(message.encode());
            }
            true
        });
    }
    run_premiere(&mut cluster, VIEWER_COUNT, false);
    let (tokens, received) = (tokens.lock().unwrap(), received.lock().unwrap());
    assert!(!tokens.is_empty() && !received.is_empty());
    assert!(!received.array_windows().any(|window| tokens.contains(window)));
}

/// A capability ends 30 s after its ticket is last checked, which is what a revocation promises.
#[test]
fn edge_refuses_a_token_30_s_after_its_issue_although_it_has_the_blocks() {
    let (mut cluster, edge) = start_cluster();
    let (first_read, replies) = (Arc::new(Mutex::new(None)), Arc::new(Mutex::new(Vec::new())));
    cluster.world.intercept_received(edge, move |_, message| {
        if let Message::Range(RangeMessage::Read(request)) = message {
            let first = first_read.lock().unwrap().get_or_insert_with(|| request.clone()).clone();
            (request.token, request.read.capability) = (first.token, first.read.capability);
        }
        true
    });
    let edge_replies = replies.clone();
    cluster.world.intercept_sent(edge, move |_, message| {
        match message {
            Message::Transfer(TransferMessage::Data { .. }) => {
                edge_replies.lock().unwrap().push(None)
            }
            Message::Transfer(TransferMessage::Refuse { reason, .. }) => {
                edge_replies.lock().unwrap().push(Some(*reason))
            }
            _ => {}
        }
        true
    });
    let start = cluster.world.get_time();
    run_premiere(&mut cluster, 10, true);
    assert!(std::mem::take(&mut *replies.lock().unwrap()).contains(&None));
    cluster.world.run_for(start + Duration::from_millis(30_300) - cluster.world.get_time());
    run_premiere(&mut cluster, 10, true);
    let mut replies = replies.lock().unwrap().clone();
    replies.dedup();
    assert_eq!(replies, [Some(RefusalReason::Expired)]);
}

#[test]
fn revoked_edge_is_told_so_and_is_offered_by_no_router() {
    let (mut cluster, edge) = start_cluster();
    let digest = cluster.world.get_edge_token(0).compute_credential_digest();
    assert!(matches!(cluster.world.take_edge_events(edge)[..], [EdgeEvent::Joined { .. }, ..]));
    cluster.world.commit(Command::RevokeToken { digest }).unwrap();
    cluster.world.run_for(Duration::from_secs(1));
    let events = cluster.world.take_edge_events(edge);
    let is_revocation = |event: &EdgeEvent| matches!(event, EdgeEvent::Refused { reason, .. } if reason.contains("revoked"));
    assert!(events.len() == 2 && events.iter().all(is_revocation), "{events:?}");
    run_premiere(&mut cluster, 10, true);
    assert_eq!(cluster.world.get_edge_load(edge).unwrap().connection_count, 0);
}

#[test]
fn servers_share_counts_a_byte_once_and_a_restarted_edge_serves_again() {
    let overrides = [
        "duration_s=16",
        "tabs.count=24",
        "catalog.title_duration_s=60",
        "links.0.relay_only=true",
        "loads.0.viewer_count=100",
        "loads.0.play_s=4",
        "edges={count=2,uplink_mbit_s=1000}",
        "faults=[{kind='kill_edge',at_s=8,duration_s=2}]",
    ];
    let text = include_str!("../../../../../scenarios/swarm.toml");
    let scenario = Scenario::parse(text, &overrides.map(str::to_owned)).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    // Every byte comes from a server. Only duplicates and canceled reads are counted beyond that.
    assert!((1.0..1.1).contains(&report.server.viewer_bytes_ratio), "{report}");
    assert!(report.router.viewer_bytes_ratio < 0.5, "{report}");
    assert!(report.extra["sim"]["edges"][0]["sent_bytes"].as_u64() > Some(10_000_000), "{report}");
}

#[test]
fn playback_spares_a_routers_range_endpoint_that_is_nearer_than_an_edge() {
    let config = WorldConfig {
        router_link: AccessLink::for_router(1000.0, 0.0),
        edge_links: vec![AccessLink::for_router(1000.0, 30.0)],
        ..WorldConfig::new(1, 2)
    };
    let mut cluster = Cluster::start_world(config, &[]);
    let edge = cluster.world.list_edges()[0];
    run_premiere(&mut cluster, VIEWER_COUNT, true);
    let initial_bytes = cluster.world.get_edge_load(edge).unwrap().sent_bytes;
    let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), true);
    cluster.world.run_for(Duration::from_millis(500));
    let root = cluster.title.link.get_root();
    cluster.world.call(reader, |reader, now| reader.read(now, root, &TARGET, ReadMode::Playback));
    cluster.finish_read(reader, &TARGET).unwrap();
    let sent_bytes = cluster.world.get_edge_load(edge).unwrap().sent_bytes - initial_bytes;
    // The chunks have about 360 KB.
    assert!(sent_bytes > 350_000, "the edge sent {sent_bytes} bytes");
}
