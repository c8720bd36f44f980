//! Routers answer seeks from what they have relayed.

use blindcast_client_core::reader::{ReadMode, ReadOptions};
use blindcast_protocol::{Message, locate::LocateMessage, transfer::TransferMessage};
use blindcast_sim::{AccessLink, Control};
use std::{sync::mpsc, time::Duration};

use crate::fixture::{Cluster, TARGET};

#[test]
fn seek_to_a_relayed_scene_gets_its_blocks_and_its_tree_without_a_holder() {
    let mut cluster = Cluster::start_with_routers(1);
    let (link, root) = (AccessLink::new(100.0, 20.0), cluster.title.link.get_root());
    let downloader = cluster.start_reader(link, true);
    cluster
        .world
        .call(downloader, |reader, now| reader.read(now, root, &TARGET, ReadMode::Download));
    cluster.finish_seek(downloader).unwrap();

    for &holder in &cluster.holders {
        cluster.world.intercept_sent(holder, |_, message| {
            !matches!(
                message,
                Message::Transfer(TransferMessage::Data { .. })
                    | Message::Locate(LocateMessage::ChunkTree(_))
            )
        });
    }
    let (sender, trees) = mpsc::channel();
    cluster.world.intercept_sent(cluster.world.list_routers()[0], move |_, message| {
        !matches!(message, Message::Locate(LocateMessage::ChunkTree(_))) || sender.send(()).is_ok()
    });
    let viewer = cluster.start_reader(link, false);
    cluster.start_seek(viewer);
    cluster.finish_seek(viewer).unwrap();
    assert_eq!(trees.try_iter().count(), 1);
}

#[test]
fn playback_of_a_relayed_scene_needs_no_holder() {
    let mut cluster = Cluster::start_with_routers(1);
    let (link, root) = (AccessLink::new(100.0, 20.0), cluster.title.link.get_root());
    for mode in [ReadMode::Download, ReadMode::Playback] {
        let reader = cluster.start_reader(link, true);
        cluster.world.call(reader, |reader, now| reader.read(now, root, &TARGET, mode));
        cluster.finish_seek(reader).unwrap();
        for &tab in &cluster.tabs {
            cluster.world.control(tab, Control::Stop { is_silent: false });
        }
        cluster.world.run_for(Duration::from_secs(1));
    }
}

/// Returns whether a new relay-only reader gets `TARGET`, and whether it was told of only fallbacks.
fn run_playback_read(cluster: &mut Cluster, bypasses_caches: bool) -> (bool, bool) {
    let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), true);
    let (sender, fallback_flags) = mpsc::channel();
    cluster.world.intercept_received(reader.host, move |_, message| {
        if let Message::Locate(LocateMessage::Located(located)) = message {
            let mut holders = located.packs.iter().flat_map(|pack| &pack.holders);
            sender.send(holders.all(|holder| holder.is_fallback)).ok();
        }
        true
    });
    let root = cluster.title.link.get_root();
    let options = ReadOptions { bypasses_caches, ..ReadOptions::new(ReadMode::Playback) };
    cluster.world.call(reader, |reader, now| reader.read_with_options(now, root, &TARGET, options));
    (cluster.finish_seek(reader).is_ok(), fallback_flags.try_recv().unwrap())
}

#[test]
fn read_that_bypasses_caches_fails_if_only_routers_have_the_blocks() {
    // With 5 routers, some readers reach a holder only through a second router.
    let mut cluster = Cluster::start_with_routers(5);
    let count_completed_reads = |cluster: &mut Cluster, bypasses_caches| {
        (0..12).filter(|_| run_playback_read(cluster, bypasses_caches).0).count()
    };
    assert_eq!(count_completed_reads(&mut cluster, false), 12);
    assert_eq!(count_completed_reads(&mut cluster, true), 12);
    for &tab in &cluster.tabs {
        cluster.world.intercept_sent(tab, |_, message| {
            !matches!(message, Message::Transfer(TransferMessage::Data { .. }))
        });
    }
    assert_eq!(count_completed_reads(&mut cluster, false), 12);
    assert_eq!(count_completed_reads(&mut cluster, true), 0);
}

#[test]
fn read_that_bypasses_caches_completes_from_holders_on_probation() {
    let mut cluster = Cluster::start();
    // Challenges have no deadline, so every tab fails its audits and still serves playback.
    for &tab in &cluster.tabs {
        cluster.world.intercept_received(tab, |_, message| {
            !matches!(message, Message::Transfer(TransferMessage::Read(read)) if read.deadline.is_none())
        });
    }
    cluster.world.run_for(Duration::from_secs(600));
    assert_eq!(run_playback_read(&mut cluster, true), (true, true));
}

#[test]
fn routers_count_each_viewer_once_whether_or_not_it_uses_a_cache() {
    let mut cluster = Cluster::start();
    let count_viewers = |cluster: &mut Cluster| {
        let mut counts = (0, 0);
        for host in cluster.world.list_routers() {
            let statistics = cluster.world.call_router(host, |router, _| router.get_statistics());
            let delivery = statistics.unwrap().delivery;
            counts.0 += delivery.viewer_count;
            counts.1 += delivery.hot_titles.iter().map(|title| title.viewer_count).sum::<u64>();
        }
        counts
    };
    let link = AccessLink::new(100.0, 20.0);
    let readers = Vec::from_iter((0..24).map(|index| cluster.start_reader(link, index % 2 == 0)));
    cluster.world.run_for(Duration::from_secs(2));
    readers.iter().for_each(|reader| cluster.start_seek(*reader));
    for reader in readers {
        cluster.finish_seek(reader).unwrap();
    }
    assert_eq!(count_viewers(&mut cluster), (24, 24));
    cluster.world.run_for(Duration::from_secs(60));
    assert_eq!(count_viewers(&mut cluster), (0, 0));
}
