//! P4 for a viewer whose routers fail before its channels are open.

use std::{sync::mpsc, time::Duration};

use blindcast_protocol::{
    Message,
    locate::{Denial, LocateMessage},
    transfer::TransferMessage,
};
use blindcast_sim::{AccessLink, Control, run_sweep};

use crate::fixture::Cluster;

#[test]
fn seek_completes_in_two_seconds_if_four_of_five_routers_pause_while_the_viewer_connects() {
    for running_index in 0..5 {
        let mut cluster = Cluster::start_with_routers(5);
        let mut paused = cluster.world.list_routers();
        paused.remove(running_index);
        for pause_ms in (0..140).step_by(5) {
            let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
            cluster.start_seek(reader);
            cluster.world.run_for(Duration::from_millis(pause_ms));
            paused.iter().for_each(|router| cluster.world.control(*router, Control::Pause));
            let result = cluster.finish_seek(reader);
            assert!(
                result.as_ref().is_ok_and(|latency| latency.as_secs() < 2),
                "all but router {running_index} paused after {pause_ms} ms: {result:?}"
            );
            paused.iter().for_each(|router| cluster.world.control(*router, Control::Resume));
            cluster.world.run_for(Duration::from_secs(120));
        }
    }
}

#[test]
fn viewer_asks_each_slow_router_once() {
    let mut cluster = Cluster::start_with_routers(2);
    let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    let (sender, locates) = mpsc::channel();
    cluster.world.intercept_sent(reader.host, move |now, message| {
        if matches!(message, Message::Locate(LocateMessage::Locate(_))) {
            sender.send(now).unwrap();
        }
        true
    });
    cluster.world.run_for(Duration::from_secs(10));
    let routers = cluster.world.list_routers();
    routers.iter().for_each(|router| cluster.world.control(*router, Control::Pause));
    cluster.start_seek(reader);
    cluster.world.run_for(Duration::from_millis(1500));
    assert_eq!(locates.try_iter().count(), 2);
    routers.iter().for_each(|router| cluster.world.control(*router, Control::Resume));
    cluster.finish_seek(reader).unwrap();
}

#[test]
fn viewer_leaves_routers_that_cannot_confirm_the_title() {
    for current_index in 0..4 {
        let mut cluster = Cluster::start_with_routers(4);
        let mut lagging = cluster.world.list_routers();
        lagging.remove(current_index);
        for router in lagging {
            cluster.world.intercept_sent(router, |_, message| {
                if let Message::Locate(LocateMessage::Opened { request, .. }) = *message {
                    let denial = Denial::Unavailable;
                    *message = LocateMessage::OpenRefused { request, denial }.into();
                }
                true
            });
        }
        let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
        cluster.start_seek(reader);
        cluster.finish_seek(reader).unwrap();
    }
}

#[test]
fn offers_are_repeated_until_the_routers_forward_them() {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    // The channels of the reachability probe close meanwhile.
    cluster.world.run_for(Duration::from_secs(120));
    let recovery_time = cluster.world.get_time() + Duration::from_millis(900);
    for router in cluster.world.list_routers() {
        cluster.world.intercept_sent(router, move |now, message| match message {
            Message::Signal(_) => now >= recovery_time,
            message => !matches!(message, Message::Transfer(TransferMessage::Data { .. })),
        });
    }
    cluster.start_seek(reader);
    let latency = cluster.finish_seek(reader).unwrap();
    assert!((900..2000).contains(&latency.as_millis()), "{latency:?}");
}

/// Returns the most copies of one offer that a viewer sends within `duration`, while the routers forward no signal
/// and report `request_delay`.
fn count_offer_repetitions(request_delay: Duration, duration: Duration) -> usize {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), false);
    cluster.world.run_for(Duration::from_secs(120));
    for router in cluster.world.list_routers() {
        cluster.world.intercept_sent(router, move |_, message| {
            if let Message::Locate(LocateMessage::Located(located)) = message {
                located.load.request_delay = request_delay;
            }
            !matches!(message, Message::Signal(_))
        });
    }
    let (sender, offers) = mpsc::channel();
    cluster.world.intercept_sent(reader.host, move |_, message| {
        if let Message::Signal(signal) = message {
            sender.send(signal.offer).unwrap();
        }
        true
    });
    cluster.start_seek(reader);
    cluster.world.run_for(duration);
    let offers = Vec::from_iter(offers.try_iter());
    let counts = offers.iter().map(|offer| offers.iter().filter(|other| *other == offer).count());
    counts.max().unwrap_or(0)
}

#[test]
fn offers_are_not_repeated_while_the_queue_of_a_router_explains_their_delay() {
    let actual = [Duration::ZERO, Duration::from_secs(1)]
        .map(|delay| count_offer_repetitions(delay, Duration::from_secs(4)));
    assert_eq!(actual, [3, 0]);
}

#[test]
fn short_queue_postpones_the_repetition_of_an_offer_only_by_its_length() {
    assert_eq!(count_offer_repetitions(Duration::from_millis(1), Duration::from_millis(550)), 1);
}

/// In these seeds, tabs kept sessions with routers that could send but not receive.
#[test]
fn holders_leave_a_partitioned_gateway_and_standby_in_time() {
    let report = run_sweep([1007, 5663, 31135, 31751]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn idle_viewer_fails_over_without_the_backoff_of_an_earlier_outage() {
    let report = run_sweep([55991]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn slow_holder_serves_a_seek_while_its_uplink_is_measured() {
    let report = run_sweep([101795, 216450]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn starved_seek_reads_a_distant_holder_while_its_other_paths_wait_for_a_silent_one() {
    let report = run_sweep([910461]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn connected_viewers_seek_in_two_seconds_if_ten_of_twelve_routers_pause() {
    let mut cluster = Cluster::start_with_overrides(12, &["catalog.video_mbit_s=0.5".into()]);
    let readers: Vec<_> =
        (0..40).map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false)).collect();
    cluster.world.run_for(Duration::from_secs(10));
    for router in cluster.world.list_routers().split_off(2) {
        cluster.world.control(router, Control::Pause);
    }
    readers.iter().for_each(|reader| cluster.start_seek(*reader));
    let results = Vec::from_iter(readers.iter().map(|reader| cluster.finish_seek(*reader)));
    assert!(
        results.iter().all(|result| result.as_ref().is_ok_and(|latency| latency.as_secs() < 2)),
        "{results:?}"
    );
}
