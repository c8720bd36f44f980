//! How many locate requests a viewer sends.

use std::{
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use blindcast_client_core::reader::{ReadMode, ReadOptions, Reader};
use blindcast_protocol::{Message, locate::LocateMessage, transfer::TransferMessage};
use blindcast_sim::{AccessLink, Control, NodeHandle};

use crate::fixture::{Cluster, TARGET};

/// Returns whether each request or cancellation of `viewer` is a request. `is_delivered` applies to requests.
fn record_requests(
    cluster: &mut Cluster,
    viewer: NodeHandle<Reader>,
    is_delivered: bool,
) -> Receiver<bool> {
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_sent(viewer.host, move |_, message| match message {
        Message::Locate(LocateMessage::Locate(_)) => sender.send(true).is_ok() && is_delivered,
        Message::Locate(LocateMessage::CancelLocate { .. }) => sender.send(false).is_ok(),
        _ => true,
    });
    cluster.world.run_for(Duration::from_millis(100));
    receiver
}

fn count_playback_requests(audience_size: usize, interval: Duration) -> usize {
    count_requests(audience_size, interval, ReadOptions::new(ReadMode::Playback), false)
}

/// Returns the requests of one viewer for the four segments after one that an audience has just played. It reads
/// the last three with `options`, and each reply reports `is_overloaded`.
fn count_requests(
    audience_size: usize,
    interval: Duration,
    options: ReadOptions,
    is_overloaded: bool,
) -> usize {
    let mut cluster = Cluster::start_with_overrides(1, &["catalog.video_mbit_s=0.5".into()]);
    let (root, positions) = (cluster.title.link.get_root(), cluster.list_video_positions());
    let viewers = Vec::from_iter(
        (0..=audience_size).map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), true)),
    );
    cluster.world.run_for(Duration::from_secs(5));
    for &viewer in &viewers[1..] {
        (cluster.world)
            .call(viewer, |reader, now| reader.read(now, root, &positions[..1], ReadMode::Seek));
    }
    let requests = record_requests(&mut cluster, viewers[0], true);
    cluster.world.intercept_received(viewers[0].host, move |_, message| {
        if let Message::Locate(LocateMessage::Located(located)) = message {
            located.load.is_overloaded = is_overloaded;
            let later_proofs = located.later_chunks.iter().map(|chunk| chunk.proof.0.len());
            assert!(later_proofs.sum::<usize>() <= located.chunks[0].proof.0.len());
        }
        true
    });
    for (index, &position) in positions[1..5].iter().enumerate() {
        let options = if index == 0 { ReadOptions::new(ReadMode::Playback) } else { options };
        (cluster.world).call(viewers[0], |reader, now| {
            reader.read_with_options(now, root, &[position], options)
        });
        cluster.finish_read(viewers[0], &[position]).unwrap();
        cluster.world.run_for(interval);
    }
    requests.try_iter().count()
}

#[test]
fn one_request_locates_several_segments_for_a_large_audience_until_it_expires() {
    assert_eq!(count_playback_requests(60, Duration::ZERO), 1);
    assert_eq!(count_playback_requests(60, Duration::from_secs(4)), 2);
    assert_eq!(count_playback_requests(3, Duration::ZERO), 4);
}

#[test]
fn rebuffering_sends_an_overloaded_router_no_request_for_located_segments() {
    let options = ReadOptions { is_continuation: true, ..ReadOptions::new(ReadMode::Seek) };
    let actual = [false, true]
        .map(|is_overloaded| count_requests(60, Duration::ZERO, options, is_overloaded));
    assert_eq!(actual, [4, 1]);
}

#[test]
fn router_that_holds_a_request_is_not_asked_again_and_learns_of_its_end() {
    let mut cluster = Cluster::start();
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    cluster.world.run_for(Duration::from_secs(5));
    let (requests, root) =
        (record_requests(&mut cluster, viewer, false), cluster.title.link.get_root());
    let read =
        cluster.world.call(viewer, |reader, now| reader.read(now, root, &TARGET, ReadMode::Seek));
    cluster.world.run_for(Duration::from_secs(4));
    cluster.world.call(viewer, |reader, _| reader.cancel(read));
    cluster.world.run_for(Duration::from_secs(1));
    assert_eq!(Vec::from_iter(requests.try_iter()), [true, true, false, false]);
}

/// Returns the mode and the slack of each request of `viewer`, none of which is delivered.
fn record_slacks(
    cluster: &mut Cluster,
    viewer: NodeHandle<Reader>,
) -> Receiver<(ReadMode, Duration)> {
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_sent(viewer.host, move |_, message| {
        let Message::Locate(LocateMessage::Locate(locate)) = message else { return true };
        sender.send((locate.mode, locate.slack)).is_err()
    });
    cluster.world.run_for(Duration::from_millis(100));
    receiver
}

#[test]
fn playback_with_an_empty_buffer_yields_to_the_seeks_of_others() {
    let mut cluster = Cluster::start_with_routers(1);
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    cluster.world.run_for(Duration::from_secs(5));
    let (requests, root) = (record_slacks(&mut cluster, viewer), cluster.title.link.get_root());
    for is_continuation in [false, true] {
        let options = ReadOptions { is_continuation, ..ReadOptions::new(ReadMode::Seek) };
        (cluster.world)
            .call(viewer, |reader, now| reader.read_with_options(now, root, &TARGET, options));
    }
    cluster.world.run_for(Duration::from_millis(100));
    assert_eq!(Vec::from_iter(requests.try_iter().map(|(_, slack)| slack.as_secs())), [0, 2]);
}

#[test]
fn read_of_a_pack_without_a_source_sends_fewer_requests_as_it_waits() {
    let mut cluster = Cluster::start();
    let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    for &tab in &cluster.tabs {
        cluster.world.control(tab, Control::Stop { is_silent: false });
    }
    cluster.world.run_for(Duration::from_secs(20));
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_sent(viewer.host, move |_, message| match message {
        Message::Locate(LocateMessage::Locate(_)) => sender.send(true).is_ok(),
        Message::Transfer(TransferMessage::Read(_)) => sender.send(false).is_ok(),
        _ => true,
    });
    cluster.start_seek(viewer);
    cluster.world.run_for(Duration::from_secs(2));
    receiver.try_iter().for_each(drop);
    cluster.world.run_for(Duration::from_millis(2900));
    let (locates, reads): (Vec<_>, Vec<_>) = receiver.try_iter().partition(|is_locate| *is_locate);
    assert!(
        (4..=6).contains(&locates.len()) && reads.len() <= 10,
        "{}, {}",
        locates.len(),
        reads.len()
    );
}
