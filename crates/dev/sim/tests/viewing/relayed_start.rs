//! A seek's first bytes come through the routers, and are released before the segment is whole.

use std::{sync::mpsc, time::Duration};

use blindcast_client_core::reader::{ReadMode, ReadReport, Reader, ReaderEvent};
use blindcast_format::{ChunkTree, Payload};
use blindcast_protocol::{Message, Priority, locate::LocateMessage, transfer::TransferMessage};
use blindcast_sim::{AccessLink, NodeHandle, WorldConfig};

use crate::fixture::Cluster;

const RTT: Duration = Duration::from_millis(100);

fn start_viewer(cluster: &mut Cluster) -> NodeHandle<Reader> {
    cluster.start_reader(AccessLink::new(40.0, RTT.as_secs_f64() * 1e3), false)
}

/// Returns when each part of the video was released, and the report. Checks that the parts of each
/// chunk are consecutive and cover it.
fn trace_seek(cluster: &mut Cluster, reader: NodeHandle<Reader>) -> (Vec<Duration>, ReadReport) {
    let started_at = cluster.world.get_time();
    cluster.start_seek(reader);
    cluster.world.run_for(Duration::from_secs(3));
    let (mut video_times, mut released) = (Vec::new(), [Vec::new(), Vec::new()]);
    for (time, event) in cluster.world.take_events(reader) {
        match event {
            ReaderEvent::ReadProgressed { index, part, .. } => {
                assert_eq!(part.get_offset() as usize, released[index].len());
                released[index].extend_from_slice(part.get_payload().as_bytes().unwrap());
                video_times.extend((index == 0).then(|| time - started_at));
            }
            ReaderEvent::ReadCompleted { chunks, report, .. } => {
                for (chunk, bytes) in chunks.iter().zip(released) {
                    assert!(*chunk.get_payload() == Payload::Bytes(bytes.into()));
                }
                return (video_times, report);
            }
            _ => {}
        }
    }
    panic!("the seek did not complete");
}

#[test]
fn first_part_is_released_before_any_channel_opens() {
    let mut cluster = Cluster::start();
    let reader = start_viewer(&mut cluster);
    // Like a player, the viewer has read the opening segment, which has raised BBR's pacing rate.
    let (root, positions) = (cluster.title.link.get_root(), [cluster.list_video_positions()[0]]);
    cluster.world.call(reader, |reader, now| reader.read(now, root, &positions, ReadMode::Seek));
    cluster.finish_read(reader, &positions).unwrap();
    // The channels of that read and of the reachability test expire.
    cluster.world.run_for(Duration::from_secs(40));
    let (video_times, report) = trace_seek(&mut cluster, reader);
    assert!(video_times[0] < 3 * RTT && video_times.len() > 2, "{video_times:?}");
    assert!(report.connected.is_none_or(|connected| connected > video_times[0]), "{report:?}");
}

#[test]
fn first_part_of_a_first_read_is_released_before_any_channel_opens() {
    let mut cluster = Cluster::start();
    let reader = start_viewer(&mut cluster);
    // The channels of the reachability test expire.
    cluster.world.run_for(Duration::from_secs(40));
    let (video_times, report) = trace_seek(&mut cluster, reader);
    assert!(video_times[0] < 3 * RTT && video_times.len() > 2, "{video_times:?}");
    assert!(report.connected.is_none_or(|connected| connected > video_times[0]), "{report:?}");
}

#[test]
fn push_is_read_from_every_holder_at_seek_priority() {
    let mut cluster = Cluster::start();
    let reader = start_viewer(&mut cluster);
    cluster.world.run_for(Duration::from_secs(40));
    let (sender, receiver) = mpsc::channel();
    for &holder in &cluster.holders {
        let sender = sender.clone();
        cluster.world.intercept_received(holder, move |_, message| {
            if let Message::Transfer(TransferMessage::Read(read)) = message
                && !read.priority.is_repair()
            {
                sender.send(read.priority).unwrap();
            }
            true
        });
    }
    cluster.start_seek(reader);
    // The viewer's own requests follow `Located`, which takes one RTT.
    cluster.world.run_for(RTT);
    let priorities: Vec<_> = receiver.try_iter().collect();
    assert!(priorities.len() >= cluster.holders.len(), "{priorities:?}");
    assert!(priorities.iter().all(|priority| *priority == Priority::Seek), "{priorities:?}");
}

#[test]
fn new_viewer_sends_its_seek_behind_its_hello() {
    let mut cluster = Cluster::start();
    let reader = start_viewer(&mut cluster);
    let (_, report) = trace_seek(&mut cluster, reader);
    // TCP, TLS and the WebSocket upgrade take three round trips.
    assert!(report.located < RTT.mul_f64(4.5), "{report:?}");
}

#[test]
fn chunk_is_released_whole_if_its_tree_is_wrong() {
    let mut cluster = Cluster::start();
    let reader = start_viewer(&mut cluster);
    cluster.world.intercept_received(reader.host, |_, message| {
        if let Message::Locate(LocateMessage::ChunkTree(tree)) = message {
            let zeros = vec![0; (tree.get_block_count() * blindcast_format::BLOCK_LENGTH) as usize];
            *tree = ChunkTree::build(&Payload::Bytes(zeros.into())).into();
        }
        true
    });
    assert_eq!(trace_seek(&mut cluster, reader).0.len(), 1);
}

#[test]
fn slow_router_pushes_single_blocks_and_channels_to_a_slow_downlink_start_with_others() {
    let mut config = WorldConfig::new(1, 1);
    config.router_link.uplink_bytes_per_s = 1.25e6;
    let mut cluster = Cluster::start_world(config, &["catalog.video_mbit_s=4".into()]);
    let reader = start_viewer(&mut cluster);
    cluster.world.run_for(Duration::from_secs(40));
    cluster.world.intercept_sent(reader.host, |_, message| {
        if let Message::Locate(LocateMessage::Locate(locate)) = message {
            (locate.is_downlink_slow, locate.downlink_bytes_per_s) = (true, Some(900_000));
        }
        true
    });
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_received(reader.host, move |_, message| {
        if let Message::Locate(LocateMessage::Located(located)) = message {
            sender.send(located.clone()).unwrap();
        }
        true
    });
    cluster.world.run_for(RTT);
    trace_seek(&mut cluster, reader);
    let located = receiver.try_recv().unwrap();
    let units = Vec::from_iter(located.pushes.iter().flat_map(|push| &push.units));
    assert!(!units.is_empty() && units.iter().all(|unit| unit.len() == 1), "{units:?}");
    assert_eq!(located.channel_pushes.len(), located.forwarded_offers.len());
    assert!(located.channel_pushes.iter().all(|push| !units.contains(&&push.blocks)));
}
