//! `Reader::abort` closes the channels that still carry a playback read, and on a slow downlink all of them.

use std::time::Duration;

use blindcast_client_core::reader::{ReadId, ReadMode, Reader};
use blindcast_protocol::Timestamp;
use blindcast_sim::{AccessLink, Control};

use crate::fixture::{Cluster, TARGET};

/// Starts a read on two open channels to each of three holders, and calls `end_read` after `delay`.
/// Checks that the read has no later event and that a seek still meets P4.
/// Returns the open channel counts before and after `end_read`.
fn count_channels_around(
    mode: ReadMode,
    delay: Duration,
    end_read: fn(&mut Reader, Timestamp, ReadId),
) -> [usize; 2] {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(10.0, 50.0), false);
    // The channels of the reachability probe close meanwhile.
    cluster.world.run_for(Duration::from_secs(120));
    let root = cluster.title.link.get_root();
    cluster.world.call(reader, |reader, now| reader.prepare(now, root, &TARGET[..1]));
    cluster.world.run_for(Duration::from_secs(2));
    let read = cluster.world.call(reader, |reader, now| reader.read(now, root, &TARGET[..1], mode));
    cluster.world.run_for(delay);
    cluster.world.take_events(reader);
    let channel_counts = cluster.world.call(reader, |reader, now| {
        let previous_count = reader.get_endpoint().get_totals().open_channel_count;
        end_read(reader, now, read);
        [previous_count, reader.get_endpoint().get_totals().open_channel_count]
    });
    cluster.world.run_for(Duration::from_secs(2));
    assert!(cluster.world.take_events(reader).is_empty());
    cluster.start_seek(reader);
    let latency = cluster.finish_seek(reader).unwrap();
    assert!(latency < Duration::from_secs(2), "{latency:?}");
    channel_counts
}

/// The read has its sources, and lacks most of its bytes.
const RUNNING_DELAY: Duration = Duration::from_millis(130);

#[test]
fn abort_closes_the_channels_of_a_playback_read_and_cancel_keeps_them() {
    assert_eq!(count_channels_around(ReadMode::Playback, RUNNING_DELAY, Reader::abort), [6, 0]);
    let cancel_read = |reader: &mut Reader, _, read| reader.cancel(read);
    assert_eq!(count_channels_around(ReadMode::Playback, RUNNING_DELAY, cancel_read), [6, 6]);
}

#[test]
fn abort_keeps_the_channels_of_a_seek() {
    assert_eq!(count_channels_around(ReadMode::Seek, RUNNING_DELAY, Reader::abort), [6, 6]);
}

#[test]
fn abort_closes_the_channels_of_a_seek_on_a_slow_downlink() {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(1.5, 50.0), false);
    cluster.world.run_for(Duration::from_secs(120));
    let root = cluster.title.link.get_root();
    let read = cluster
        .world
        .call(reader, |reader, now| reader.read(now, root, &TARGET[..1], ReadMode::Seek));
    cluster.world.run_for(Duration::from_millis(1500));
    let [previous_count, count] = cluster.world.call(reader, |reader, now| {
        let previous_count = reader.get_endpoint().get_totals().open_channel_count;
        reader.abort(now, read);
        [previous_count, reader.get_endpoint().get_totals().open_channel_count]
    });
    assert!(previous_count > 0 && count == 0, "{previous_count}, {count}");
}

#[test]
fn abort_keeps_the_channels_of_a_completed_read() {
    let delay = Duration::from_secs(5);
    assert_eq!(count_channels_around(ReadMode::Playback, delay, Reader::abort), [6, 6]);
}

#[test]
fn routers_count_each_seek_that_completes_fails_or_is_canceled_late() {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(10.0, 50.0), false);
    let count_seeks = |cluster: &mut Cluster| -> u64 {
        cluster.world.run_for(Duration::from_secs(1));
        let statistics = cluster.world.list_routers().into_iter().filter_map(|host| {
            cluster.world.call_router(host, |router, _| router.get_statistics())
        });
        statistics.flat_map(|statistics| statistics.delivery.seek_latency_counts).sum()
    };
    cluster.tabs.iter().for_each(|tab| cluster.world.control(*tab, Control::Pause));
    let root = cluster.title.link.get_root();
    for (delay_s, expected_count) in [(1, 0), (3, 1)] {
        let read = cluster
            .world
            .call(reader, |reader, now| reader.read(now, root, &TARGET, ReadMode::Seek));
        cluster.world.run_for(Duration::from_secs(delay_s));
        cluster.world.call(reader, |reader, _| reader.cancel(read));
        assert_eq!(count_seeks(&mut cluster), expected_count);
    }
    cluster.start_seek(reader);
    cluster.finish_seek(reader).unwrap_err();
    assert_eq!(count_seeks(&mut cluster), 2);
    cluster.tabs.iter().for_each(|tab| cluster.world.control(*tab, Control::Resume));
    cluster.world.run_for(Duration::from_secs(30));
    cluster.start_seek(reader);
    cluster.finish_seek(reader).unwrap();
    assert_eq!(count_seeks(&mut cluster), 3);
}
