//! `Reader::abort` closes the channels that still carry a playback read, and no others.

use std::time::Duration;

use blindcast_client_core::reader::{ReadId, ReadMode, Reader};
use blindcast_protocol::Timestamp;
use blindcast_sim::AccessLink;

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
fn abort_keeps_the_channels_of_a_completed_read() {
    let delay = Duration::from_secs(5);
    assert_eq!(count_channels_around(ReadMode::Playback, delay, Reader::abort), [6, 6]);
}
