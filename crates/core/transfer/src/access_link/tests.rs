//! The uplink's control loop against a modem queue and a competing upload.

use std::{collections::VecDeque, ops::Range};

use blindcast_protocol::transfer::SpareCapacity;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{delay::QueueDelay, *};

const MBIT_S: f64 = 125_000.0;
const PACKET_LENGTH: f64 = 1500.0;
const SESSIONS: [ConnectionId; 2] = [ConnectionId(1), ConnectionId(2)];

/// Times are milliseconds.
#[derive(Clone, Debug)]
struct Home {
    uplink_mbit_s: f64,
    first_estimate_mbit_s: f64,
    rtt_ms: u64,
    jitter_ms: u64,
    buffer_ms: f64,
    /// When a loss-based upload runs.
    upload_ms: Range<u64>,
    /// Added to every second echo of the first router.
    router_delay_ms: u64,
    /// Added to all echoes for half a second of every ten, as by a busy event loop.
    spike_ms: u64,
    /// The rate at which repair's readers and sockets take bytes.
    max_read_mbit_s: f64,
}

const HOME: Home = Home {
    uplink_mbit_s: 30.0,
    first_estimate_mbit_s: 30.0,
    rtt_ms: 40,
    jitter_ms: 0,
    buffer_ms: 500.0,
    upload_ms: 0..0,
    router_delay_ms: 0,
    spike_ms: 0,
    max_read_mbit_s: f64::INFINITY,
};

#[derive(Debug)]
struct Outcome {
    /// Shares of the uplink.
    repair_share: f64,
    estimate_share: f64,
    p99_queue_ms: f64,
}

/// Runs a tab that always has repair data to send, and measures `period_ms`.
fn run_home(home: &Home, period_ms: Range<u64>) -> Outcome {
    let get_time = |milliseconds: u64| Timestamp(1000 * milliseconds);
    let (mut link, mut rng) = (AccessLink::default(), StdRng::seed_from_u64(1));
    link.start((home.first_estimate_mbit_s * MBIT_S) as u64);
    let mut echo_connections = link.update_sessions(get_time(0), SESSIONS.to_vec());
    let bytes_per_ms = home.uplink_mbit_s * MBIT_S / 1000.0;
    let (mut sent_bytes, mut queue_ms, mut upload_window) = (0.0, 0.0, 10.0 * PACKET_LENGTH);
    let (mut replies, mut samples, mut recovered_ms) = (VecDeque::new(), Vec::new(), 0);
    for now_ms in 0..period_ms.end {
        let (now, counts) =
            (get_time(now_ms), Counters { sent_bytes: sent_bytes as u64, ..Counters::default() });
        link.record_transfer(now, counts);
        for session in echo_connections.drain(..).chain(link.handle_timeout(now)) {
            let router_ms = u64::from(session == SESSIONS[0] && now_ms > 0 && rng.random())
                * home.router_delay_ms;
            let spike_ms = u64::from(now_ms % 10_000 >= 9_500) * home.spike_ms;
            let mut draw_delay_ms = || home.rtt_ms / 2 + rng.random_range(0..=home.jitter_ms);
            let remote_ms = now_ms + queue_ms as u64 + router_ms + spike_ms + draw_delay_ms();
            let reply = EchoReply {
                sent_at: now,
                remote_time: get_time(remote_ms),
                spare_capacity: SpareCapacity::None,
            };
            replies.push_back((remote_ms + draw_delay_ms(), session, reply));
        }
        while let Some((_, session, reply)) = replies.pop_front_if(|reply| reply.0 <= now_ms) {
            link.handle_echo(now, session, reply, counts);
        }
        let repair_limit = link.get_egress_rate().repair_bytes_per_s as f64;
        let repair_bytes = repair_limit.min(home.max_read_mbit_s * MBIT_S) / 1000.0;
        link.record_read(now, Priority::Bulk, repair_bytes as u64);
        sent_bytes += repair_bytes;
        queue_ms += repair_bytes / bytes_per_ms - 1.0;
        if home.upload_ms.contains(&now_ms) {
            let rtt_ms = home.rtt_ms as f64 + queue_ms;
            queue_ms += upload_window / rtt_ms / bytes_per_ms;
            upload_window +=
                if recovered_ms == 0 { upload_window / 2.0 } else { PACKET_LENGTH } / rtt_ms;
            if queue_ms > home.buffer_ms && now_ms >= recovered_ms {
                (upload_window, recovered_ms) = (0.7 * upload_window, now_ms + rtt_ms as u64);
            }
        }
        queue_ms = queue_ms.clamp(0.0, home.buffer_ms);
        samples
            .extend(period_ms.contains(&now_ms).then_some((queue_ms, repair_bytes / bytes_per_ms)));
    }
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    Outcome {
        repair_share: samples.iter().map(|sample| sample.1).sum::<f64>() / samples.len() as f64,
        estimate_share: link.get_uplink_bytes_per_s().unwrap() as f64 / (1000.0 * bytes_per_ms),
        p99_queue_ms: samples[samples.len() * 99 / 100].0,
    }
}

#[test]
fn uses_an_idle_uplink_with_a_short_queue() {
    for (uplink_mbit_s, rtt_ms) in [(10.0, 40), (30.0, 20), (30.0, 200), (500.0, 75)] {
        let home = Home { uplink_mbit_s, rtt_ms, jitter_ms: 4, ..HOME };
        let outcome = run_home(&home, 20_000..300_000);
        assert!(
            outcome.repair_share > 0.85 && outcome.p99_queue_ms < 50.0,
            "{home:?}: {outcome:?}"
        );
    }
}

#[test]
fn leaves_the_uplink_to_a_household_upload() {
    for (buffer_ms, start_ms) in [(50.0, 10_000), (500.0, 10_000), (500.0, 0)] {
        let home = Home { buffer_ms, upload_ms: start_ms..u64::MAX, ..HOME };
        let outcome = run_home(&home, start_ms..start_ms + 60_000);
        assert!((0.1..0.25).contains(&outcome.repair_share), "{home:?}: {outcome:?}");
    }
}

#[test]
fn recovers_from_a_first_measurement_during_an_upload() {
    let home = Home { first_estimate_mbit_s: 1.6, upload_ms: 0..60_000, ..HOME };
    let outcome = run_home(&home, 80_000..90_000);
    assert!(outcome.repair_share > 0.85, "{outcome:?}");
    assert!((0.85..1.08).contains(&outcome.estimate_share), "{outcome:?}");
}

#[test]
fn jitter_spikes_and_one_busy_router_are_not_congestion() {
    for home in [
        Home { jitter_ms: 30, ..HOME },
        Home { spike_ms: 60, ..HOME },
        Home { router_delay_ms: 400, ..HOME },
    ] {
        let outcome = run_home(&home, 0..300_000);
        assert!(outcome.repair_share > 0.8, "{home:?}: {outcome:?}");
    }
}

#[test]
fn lowers_the_estimate_of_an_uplink_that_has_become_slower() {
    for buffer_ms in [50.0, 500.0] {
        let (uplink_mbit_s, first_estimate_mbit_s, max_read_mbit_s) = (10.0, 100.0, 11.0);
        let home =
            Home { uplink_mbit_s, first_estimate_mbit_s, max_read_mbit_s, buffer_ms, ..HOME };
        let outcome = run_home(&home, 10_000..30_000);
        assert!((0.8..1.2).contains(&outcome.estimate_share), "{home:?}: {outcome:?}");
        assert!(outcome.repair_share > 0.8 && outcome.p99_queue_ms < 50.0, "{home:?}: {outcome:?}");
    }
}

#[test]
fn slow_reader_beside_a_household_upload_keeps_the_estimate() {
    let home = Home { max_read_mbit_s: 1.0, upload_ms: 0..u64::MAX, ..HOME };
    let outcome = run_home(&home, 0..30_000);
    assert!(outcome.estimate_share > 0.85, "{outcome:?}");
}

/// Passes a step of 150 ms in which seeks wait, `bytes_per_s` leave and an echo shows `queue_ms`.
fn run_seek_step(controller: &mut RateController, bytes_per_s: f64, queue_ms: f64) {
    let (interval, rtt) = (Duration::from_millis(150), Duration::from_millis(40));
    let queue = QueueDelay { delay_s: queue_ms / 1000.0, jitter_s: 0.001 };
    controller.seek_bytes += 1 << 20;
    controller.update((bytes_per_s * interval.as_secs_f64()) as u64, interval, rtt, &[queue]);
}

#[test]
fn upward_probe_drains_its_queue_and_takes_back_its_overestimate() {
    let capacity = 4.0 * MBIT_S;
    let mut controller = RateController::new(capacity);
    // The sockets of new channels accept three steps before the modem's queue shows.
    for _ in 0..3 {
        let bytes_per_s = controller.get_probed_capacity();
        run_seek_step(&mut controller, bytes_per_s, 0.0);
    }
    assert!(controller.capacity > 1.3 * capacity, "{controller:?}");
    for queue_ms in [400.0, 350.0, 300.0, 200.0, 100.0, 0.0] {
        let bytes_per_s = controller.get_probed_capacity().min(capacity);
        run_seek_step(&mut controller, bytes_per_s, queue_ms);
        let paced = controller.get_probed_capacity().max(controller.limit);
        assert!(queue_ms == 0.0 || paced < 0.7 * capacity, "queue_ms {queue_ms}: {controller:?}");
    }
    let share = controller.get_probed_capacity() / capacity;
    assert!((0.99..1.05).contains(&share), "{controller:?}");
}

#[test]
fn queue_of_earlier_traffic_does_not_postpone_the_upward_probe() {
    let capacity = 100_000.0;
    let mut controller = RateController::new(capacity);
    for queue_ms in [125.0, 455.0, 0.0, 0.0, 0.0, 0.0] {
        let bytes_per_s = controller.get_probed_capacity();
        run_seek_step(&mut controller, bytes_per_s, queue_ms);
    }
    assert!(controller.capacity > 2.0 * capacity, "{controller:?}");
}

#[test]
fn browser_paces_a_fast_uplink_at_the_rate_of_its_data_channels() {
    let get_rate = |is_browser, uplink_bytes_per_s| {
        let mut link = super::AccessLink { is_browser, ..Default::default() };
        link.start(uplink_bytes_per_s);
        link.get_egress_rate().wire_bytes_per_s
    };
    assert!(get_rate(true, 20_000_000) <= 10_000_000 && get_rate(false, 20_000_000) > 15_000_000);
    assert_eq!(get_rate(true, 4_000_000), get_rate(false, 4_000_000));
}
