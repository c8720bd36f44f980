//! Urgent copies and uploads while the only direct tab with free space is slow.

use std::sync::mpsc;

use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    Message,
    session::SessionMessage,
    storage::{StorageMessage, TabMessage},
    transfer::TransferMessage,
};
use blindcast_sim::{AccessLink, ActorId, Control, TabSpecification};
use blindcast_testkit::plan::Behavior;

use crate::{
    fixture::{Cluster, seconds},
    slow_tabs::get_asymmetric_link,
};

const QUOTA_BYTES: u64 = 5 << 30;

#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    /// In bytes per second.
    DownloadLimit(u64),
    Downlink,
    HungWrites,
}

fn get_fast_link() -> AccessLink {
    AccessLink::new(100.0, 30.0)
}

fn get_relayed_link() -> AccessLink {
    AccessLink { is_relay_only: true, ..get_fast_link() }
}

fn limit_download(cluster: &mut Cluster, node: ActorId, bytes_per_s: u64) {
    let (quota_bytes, download_bytes_per_s) = (QUOTA_BYTES, Some(bytes_per_s));
    let limits = TabLimits { quota_bytes, download_bytes_per_s, ..TabLimits::default() };
    cluster.world.run_for(seconds(1) / 1000);
    cluster.world.call_tab(node, |tab, now| tab.set_limits(now, limits)).unwrap();
}

fn add_slow_tab(cluster: &mut Cluster, bottleneck: Bottleneck) {
    let is_link_slow = matches!(bottleneck, Bottleneck::Downlink);
    let link = if is_link_slow { get_asymmetric_link() } else { get_fast_link() };
    let tab = cluster.world.start_tabs(1, link, QUOTA_BYTES)[0];
    match bottleneck {
        Bottleneck::DownloadLimit(bytes_per_s) => limit_download(cluster, tab, bytes_per_s),
        Bottleneck::Downlink => {}
        Bottleneck::HungWrites => {
            cluster.world.run_for(seconds(1));
            cluster.world.intercept_sent(tab, |_, message| {
                let Message::Storage(StorageMessage::FromTab(sent)) = message else { return true };
                !matches!(sent, TabMessage::Stored { .. } | TabMessage::CopyProgress { .. })
            });
        }
    }
    cluster.world.run_for(seconds(30));
}

/// Asserts that routers count two replicas of every pack within `timeout_s` after `tabs` close.
#[track_caller]
fn assert_second_replicas(cluster: &mut Cluster, tabs: &[ActorId], timeout_s: u64) {
    cluster.close_tabs(tabs);
    let mut counts = Vec::new();
    for elapsed_s in 1..=timeout_s {
        cluster.world.run_for(seconds(1));
        let serials = cluster.serials.clone().into_iter();
        counts = serials.map(|serial| cluster.get_pack_health(serial).replica_count).collect();
        if counts.iter().all(|count| *count >= 2) {
            return println!("repaired after {elapsed_s} s");
        }
    }
    panic!("replica counts with {} routers: {counts:?}", cluster.routers.len());
}

fn assert_evictions_for_last_replicas(bottleneck: Bottleneck, title_mb: u32, pack_length: u32) {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 3, title_mb, pack_length);
        let holders =
            [(); 3].map(|()| cluster.start_holder(get_fast_link(), 0, |index| index % 3 == 0));
        for _ in 0..3 {
            cluster.start_holder(get_fast_link(), 0, |index| index % 3 != 0);
        }
        cluster.world.run_for(seconds(30));
        add_slow_tab(&mut cluster, bottleneck);
        assert_second_replicas(&mut cluster, &holders[..2], 80);
    }
}

#[test]
fn last_replicas_evict_beside_a_tab_with_a_download_limit() {
    assert_evictions_for_last_replicas(Bottleneck::DownloadLimit(125_000), 32, 1 << 20);
    assert_evictions_for_last_replicas(Bottleneck::DownloadLimit(125_000), 32, 4 << 20);
}

#[test]
fn last_replicas_evict_beside_a_tab_with_an_undeclared_slow_downlink() {
    assert_evictions_for_last_replicas(Bottleneck::Downlink, 32, 4 << 20);
}

#[test]
fn last_replicas_evict_beside_a_tab_whose_writes_hang() {
    assert_evictions_for_last_replicas(Bottleneck::HungWrites, 32, 4 << 20);
}

fn start_relayed_cluster(router_count: usize) -> (Cluster, [ActorId; 3]) {
    let mut cluster = Cluster::preload(router_count, 1, 32, 4 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_fast_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    cluster.world.start_tabs(3, get_relayed_link(), QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    (cluster, holders)
}

#[test]
fn last_replicas_go_to_relay_only_tabs_beside_a_slow_direct_tab() {
    for (bottleneck, timeout_s) in [
        (Bottleneck::DownloadLimit(125_000), 15),
        (Bottleneck::Downlink, 40),
        (Bottleneck::HungWrites, 40),
    ] {
        for router_count in [1, 3] {
            let (mut cluster, holders) = start_relayed_cluster(router_count);
            add_slow_tab(&mut cluster, bottleneck);
            assert_second_replicas(&mut cluster, &holders[..2], timeout_s);
        }
    }
}

#[test]
fn copies_to_a_relayed_archive_do_not_block_relay_only_tabs() {
    let (mut cluster, holders) = start_relayed_cluster(1);
    let archive = cluster.world.add_tab(TabSpecification {
        index: None,
        seed: [200; 32],
        access_link: get_relayed_link(),
        quota_bytes: QUOTA_BYTES,
        behavior: Behavior::Honest,
        packs: Vec::new(),
    });
    cluster.world.control(archive, Control::Start);
    limit_download(&mut cluster, archive, 125_000);
    // The first copies start before the archive's connectivity test ends.
    (cluster.world)
        .run_until(seconds(300), |world| {
            (world.list_stored_packs(archive).len() >= 4).then_some(())
        })
        .unwrap();
    cluster.world.run_for(seconds(2));
    assert_second_replicas(&mut cluster, &holders[..2], 20);
}

#[test]
fn copies_to_a_slow_relay_only_tab_do_not_block_those_of_last_replicas() {
    let mut cluster = Cluster::preload(1, 2, 32, 4 << 20);
    let holders = [0, 0, 0, 1, 1, 1]
        .map(|residue| cluster.start_holder(get_fast_link(), 0, |index| index % 2 == residue));
    cluster.world.run_for(seconds(30));
    let slow_tab = cluster.world.start_tabs(1, get_relayed_link(), QUOTA_BYTES)[0];
    limit_download(&mut cluster, slow_tab, 60_000);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders[..1]);
    cluster.world.run_for(seconds(2));
    cluster.world.start_tabs(3, get_relayed_link(), QUOTA_BYTES);
    cluster.world.run_for(seconds(20));
    assert_second_replicas(&mut cluster, &holders[4..], 20);
}

fn assert_evictions_for_upload(bottleneck: Bottleneck, timeout_s: u64) {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 100, 2 << 20);
        for seed in [200, 201] {
            cluster.start_enrolled_archive(seed);
        }
        for offset in 0..5 {
            cluster.start_holder(get_fast_link(), 0, |index| (index + offset) % 5 < 3);
        }
        cluster.world.run_for(seconds(30));
        add_slow_tab(&mut cluster, bottleneck);
        let start = cluster.world.get_time();
        let uploader = cluster
            .start_configured_upload(1, 160, |config| config.target_pack_length = Some(2 << 20));
        cluster.wait_for_upload(uploader).unwrap();
        let elapsed = cluster.world.get_time() - start;
        println!("saved after {elapsed:?}");
        assert!(elapsed < seconds(timeout_s), "{router_count} routers");
    }
}

#[test]
fn upload_evicts_archived_packs_beside_a_tab_with_a_download_limit() {
    assert_evictions_for_upload(Bottleneck::DownloadLimit(125_000), 40);
}

#[test]
fn upload_evicts_archived_packs_beside_a_tab_whose_writes_hang() {
    assert_evictions_for_upload(Bottleneck::HungWrites, 60);
}

/// Starts `count` empty tabs with a download limit of 1 Mbit/s.
fn add_limited_tabs(cluster: &mut Cluster, count: usize) {
    for tab in cluster.add_tabs(count, QUOTA_BYTES) {
        limit_download(cluster, tab, 125_000);
    }
    cluster.world.run_for(seconds(30));
}

/// Returns three holders that each have `free_bytes`, beside eight tabs with a download limit.
fn start_limited_cluster(router_count: usize, free_bytes: u64) -> (Cluster, [ActorId; 3]) {
    let mut cluster = Cluster::preload(router_count, 2, 32, 4 << 20);
    let holders = [0, 0, 0, 1, 1, 1].map(|residue| {
        let free_bytes = if residue == 0 { free_bytes } else { 0 };
        let holder =
            cluster.start_holder(get_fast_link(), free_bytes, |index| index % 2 == residue);
        if residue == 1 {
            limit_download(&mut cluster, holder, 125_000);
        }
        holder
    });
    cluster.world.run_for(seconds(30));
    add_limited_tabs(&mut cluster, 8);
    (cluster, [holders[0], holders[1], holders[2]])
}

#[test]
fn last_replicas_do_not_wait_for_an_eviction_that_no_fast_tab_can_make() {
    for (router_count, free_bytes) in [(1, QUOTA_BYTES), (1, 0), (3, QUOTA_BYTES), (3, 0)] {
        let (mut cluster, holders) = start_limited_cluster(router_count, free_bytes);
        cluster.close_tabs(&holders[..2]);
        cluster.world.run_for(seconds(2));
        let byte_count = cluster.sum_received_bytes();
        assert!(byte_count > 100_000, "{byte_count} bytes with {router_count} routers");
    }
}

/// Saves a title with one data pack, makes that the only one of `serials`, and returns its holders.
fn save_short_pack(cluster: &mut Cluster) -> Vec<ActorId> {
    let serial = cluster.save_title(1, 1).packs[0].serial;
    cluster.serials = [serial].into();
    cluster.list_holders().remove(&serial).unwrap()
}

#[test]
fn short_packs_do_not_wait_for_an_eviction_beside_tabs_with_a_download_limit() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 32, 4 << 20);
        for _ in 0..3 {
            cluster.start_holder(get_fast_link(), 0, |_| true);
        }
        cluster.world.run_for(seconds(30));
        add_limited_tabs(&mut cluster, 6);
        let holders = save_short_pack(&mut cluster);
        assert_second_replicas(&mut cluster, &holders[..2], 3);
    }
}

#[test]
fn short_upload_does_not_wait_for_an_eviction_beside_tabs_with_a_download_limit() {
    let mut cluster = Cluster::preload(1, 1, 32, 4 << 20);
    cluster.start_enrolled_archive(200);
    for _ in 0..3 {
        let holder = cluster.start_holder(get_fast_link(), QUOTA_BYTES, |_| true);
        limit_download(&mut cluster, holder, 125_000);
    }
    cluster.world.run_for(seconds(30));
    add_limited_tabs(&mut cluster, 6);
    let start = cluster.world.get_time();
    cluster.save_title(1, 1);
    let elapsed = cluster.world.get_time() - start;
    assert!(elapsed < seconds(10), "saved after {elapsed:?}");
}

/// Returns the three holders of a title whose packs have up to 4 MiB.
fn start_long_pack_cluster(router_count: usize) -> (Cluster, [ActorId; 3]) {
    let mut cluster = Cluster::preload(router_count, 1, 100, 16 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_fast_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    (cluster, holders)
}

fn add_slow_relay_only_tab(cluster: &mut Cluster, downlink_bytes_per_s: f64) {
    let link = AccessLink { downlink_bytes_per_s, ..get_relayed_link() };
    cluster.world.start_tabs(1, link, QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
}

/// Without the relay-only tab, the repair takes about 130 s.
#[test]
fn slow_relay_only_tab_does_not_take_last_replicas_from_tabs_with_a_download_limit() {
    for router_count in [1, 3] {
        for downlink_bytes_per_s in [15_000.0, 31_250.0, 62_500.0, 200_000.0] {
            let (mut cluster, holders) = start_long_pack_cluster(router_count);
            for tab in cluster.world.start_tabs(8, get_fast_link(), QUOTA_BYTES) {
                limit_download(&mut cluster, tab, 125_000);
            }
            add_slow_relay_only_tab(&mut cluster, downlink_bytes_per_s);
            assert_second_replicas(&mut cluster, &holders[..2], 165);
        }
    }
}

#[test]
fn last_replicas_leave_a_tab_with_a_download_limit_for_a_new_relay_only_tab() {
    let mut cluster = Cluster::preload(1, 1, 8, 4 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_fast_link(), QUOTA_BYTES, |_| true));
    cluster.world.run_for(seconds(30));
    for tab in cluster.world.start_tabs(8, get_fast_link(), QUOTA_BYTES) {
        limit_download(&mut cluster, tab, 4_000);
    }
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders[..2]);
    cluster.world.run_for(seconds(5));
    cluster.world.start_tabs(1, get_relayed_link(), QUOTA_BYTES);
    assert_second_replicas(&mut cluster, &[], 40);
}

#[test]
fn short_pack_does_not_wait_for_the_slots_of_a_slow_relay_only_tab() {
    let (mut cluster, holders) = start_long_pack_cluster(1);
    add_limited_tabs(&mut cluster, 12);
    let short_pack_holders = save_short_pack(&mut cluster);
    add_slow_relay_only_tab(&mut cluster, 62_500.0);
    cluster.close_tabs(&holders[..2]);
    cluster.world.run_for(seconds(2));
    assert_second_replicas(&mut cluster, &short_pack_holders[..2], 6);
}

/// The direct tabs' links carry a hundredth of their download limit. Any two of the four packs restore
/// the title, and the relay-only tab receives two in 50 s.
#[test]
fn last_replicas_stay_on_a_relay_only_tab_beside_tabs_that_are_slower_than_their_limit() {
    for direct_tab_count in 1..=3 {
        let mut cluster = Cluster::preload(1, 1, 6, 16 << 20);
        let link = AccessLink::new(1000.0, 300.0);
        let holders = [(); 3].map(|()| cluster.start_holder(link, 0, |_| true));
        cluster.world.run_for(seconds(30));
        let link = AccessLink { downlink_bytes_per_s: 25_000.0, ..get_fast_link() };
        for tab in cluster.world.start_tabs(direct_tab_count, link, QUOTA_BYTES) {
            limit_download(&mut cluster, tab, 2_500_000);
        }
        add_slow_relay_only_tab(&mut cluster, 125_000.0);
        cluster.close_tabs(&holders[..2]);
        cluster.world.run_for(seconds(110));
        let serials = cluster.serials.clone().into_iter();
        let counts = serials.map(|serial| cluster.get_pack_health(serial).replica_count);
        let copied_count = counts.filter(|count| *count >= 2).count();
        assert!(copied_count >= 2, "{copied_count} packs beside {direct_tab_count} direct tabs");
    }
}

/// The tab's uplink is far faster than its downlink, which carries two of the four packs in 75 s.
#[test]
fn relayed_copies_delay_the_sessions_of_a_slow_downlink_by_under_a_second() {
    let mut cluster = Cluster::preload(3, 1, 6, 16 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_fast_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    let link = AccessLink { downlink_bytes_per_s: 87_500.0, ..get_relayed_link() };
    let tab = cluster.world.start_tabs(1, link, QUOTA_BYTES)[0];
    cluster.world.run_for(seconds(30));
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_sent(tab, |_, message| {
        assert!(!matches!(message, Message::Session(SessionMessage::Hello(_))), "a new session");
        true
    });
    cluster.world.intercept_received(tab, move |now, message| {
        if let Message::Transfer(TransferMessage::EchoReply(reply)) = message {
            sender.send(now - reply.sent_at).unwrap();
        }
        true
    });
    cluster.close_tabs(&holders[..2]);
    cluster.world.run_for(seconds(130));
    let max_rtt = receiver.try_iter().max().unwrap();
    assert!(max_rtt < seconds(1), "max_rtt {max_rtt:?}");
    let serials = cluster.serials.clone().into_iter();
    let counts = serials.map(|serial| cluster.get_pack_health(serial).replica_count);
    let copied_count = counts.filter(|count| *count >= 2).count();
    assert!(copied_count >= 2, "copied_count {copied_count}");
}

/// The download limit keeps the copies running, and leaves the downlink without a queue.
#[test]
fn relay_only_tab_leaves_silent_routers_as_soon_during_a_copy() {
    for is_copying in [false, true] {
        let mut cluster = Cluster::preload(3, 1, 6, 16 << 20);
        let holders = [(); 3].map(|()| cluster.start_holder(get_fast_link(), 0, |_| true));
        cluster.world.run_for(seconds(30));
        let tab = cluster.world.start_tabs(1, get_relayed_link(), QUOTA_BYTES)[0];
        limit_download(&mut cluster, tab, 187_500);
        cluster.world.run_for(seconds(30));
        cluster.close_tabs(&holders[..if is_copying { 2 } else { 0 }]);
        cluster.world.run_for(seconds(5));
        let (sender, receiver) = mpsc::channel();
        cluster.world.intercept_sent(tab, move |_, message| {
            if let Message::Session(message) = message {
                sender.send(message.clone()).unwrap();
            }
            true
        });
        cluster.world.intercept_received(tab, |_, message| {
            matches!(message, Message::Session(SessionMessage::Challenge { .. }))
        });
        let (mut ping_ms, mut hello_ms) = (None, None);
        for elapsed_ms in (0..10_000).step_by(10) {
            cluster.world.run_for(seconds(1) / 100);
            for message in receiver.try_iter() {
                match message {
                    SessionMessage::Ping { .. } => ping_ms = ping_ms.or(Some(elapsed_ms)),
                    SessionMessage::Hello(_) => hello_ms = hello_ms.or(Some(elapsed_ms)),
                    _ => {}
                }
            }
        }
        let delay_ms = hello_ms.unwrap() - ping_ms.unwrap();
        assert!((100..700).contains(&delay_ms), "delay_ms {delay_ms}, is_copying {is_copying}");
    }
}

#[test]
fn relay_only_tab_resumes_its_copies_only_after_the_seeks_that_waited_for_its_failover() {
    let (mut cluster, holders) = start_long_pack_cluster(3);
    let link = AccessLink { downlink_bytes_per_s: 125_000.0, ..get_relayed_link() };
    let tab = cluster.world.start_tabs(1, link, QUOTA_BYTES)[0];
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_sent(tab, move |now, message| {
        match message {
            Message::Session(SessionMessage::Hello(hello)) => {
                sender.send((now, Some(hello.get_unverified().router))).unwrap()
            }
            Message::Transfer(TransferMessage::Read(_)) => sender.send((now, None)).unwrap(),
            _ => {}
        }
        true
    });
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders[..2]);
    cluster.world.run_for(seconds(10));
    for router in Vec::from_iter(receiver.try_iter().filter_map(|(_, router)| router)) {
        cluster.world.control(cluster.routers[usize::from(router.0)], Control::Pause);
    }
    cluster.world.run_for(seconds(20));
    let mut messages = receiver.try_iter();
    let (hello_at, _) = messages.find(|(_, router)| router.is_some()).unwrap();
    let (read_at, _) = messages.find(|(_, router)| router.is_none()).unwrap();
    assert!(read_at - hello_at >= seconds(2), "{:?}", read_at - hello_at);
}
