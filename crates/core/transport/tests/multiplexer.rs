//! Scheduling, pacing and limits of the multiplexer.

mod support;

use std::time::Duration;

use blindcast_protocol::{ConnectionId, EgressRate, Priority, RequestId, Timestamp};
use blindcast_transport::{
    ConnectionError, ConnectionKind, FrameError, Limits, MAX_FRAME_LENGTH, Multiplexer, Transmit,
    peek_control_messages,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use support::{CONNECTIONS, START, create_data, create_multiplexer, create_ping, drain_frames};

/// Returns the connection and the encoding of each message that `frames` complete.
fn receive_all(frames: &[(ConnectionId, Vec<u8>)]) -> Vec<(ConnectionId, Vec<u8>)> {
    let (mut receiver, mut messages) = (create_multiplexer(Limits::default()), Vec::new());
    for (connection, frame) in frames {
        receiver.receive_frame(*connection, frame, |message| {
            messages.push((*connection, message.encode()))
        });
    }
    assert!(receiver.poll_failure().is_none());
    messages
}

fn poll_frame(multiplexer: &mut Multiplexer) -> (ConnectionId, Vec<u8>) {
    match multiplexer.poll_transmit(START) {
        Some(Transmit::Frame { connection, frame }) => (connection, frame),
        other => panic!("expected a frame, actual {other:?}"),
    }
}

#[test]
fn keeps_order_within_each_connection_and_priority() {
    for seed in 0..50 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut sender = create_multiplexer(Limits::default());
        let (mut sent, mut frames) = (Vec::new(), Vec::new());
        for request in 0..200 {
            let connection = CONNECTIONS[rng.random_range(0..CONNECTIONS.len())];
            let priority = Priority::ALL[rng.random_range(0..Priority::ALL.len())];
            let length = match rng.random_range(0..3) {
                0 => rng.random_range(0..100),
                1 => MAX_FRAME_LENGTH - rng.random_range(0..40),
                _ => rng.random_range(0..4 * MAX_FRAME_LENGTH),
            };
            let message = create_data(request, length);
            sent.push((connection, priority, message.encode()));
            sender.send(connection, priority, message);
            sender.set_writable(connection, rng.random_bool(0.7));
            if let Some(Transmit::Frame { connection, frame }) = sender.poll_transmit(START) {
                frames.push((connection, frame));
            }
        }
        CONNECTIONS.into_iter().for_each(|connection| sender.set_writable(connection, true));
        frames.extend(drain_frames(&mut sender, START));
        for (connection, bytes) in receive_all(&frames) {
            let priority = sent.iter().find(|entry| entry.2 == bytes).expect("a sent message").1;
            let oldest = sent.iter().position(|entry| (entry.0, entry.1) == (connection, priority));
            assert!(sent.remove(oldest.unwrap()).2 == bytes, "seed {seed}");
        }
        assert!(sent.is_empty(), "seed {seed}");
    }
}

#[test]
fn higher_priority_interrupts_a_started_message() {
    let mut sender = create_multiplexer(Limits::default());
    sender.send(CONNECTIONS[0], Priority::Bulk, create_data(1, 100_000));
    let mut frames = vec![poll_frame(&mut sender)];
    sender.send(CONNECTIONS[0], Priority::Control, create_ping());
    frames.push(poll_frame(&mut sender));
    assert_eq!(receive_all(&frames), [(CONNECTIONS[0], create_ping().encode())]);
}

#[test]
fn connections_of_one_priority_alternate_and_full_connections_wait() {
    let mut sender = create_multiplexer(Limits::default());
    CONNECTIONS
        .into_iter()
        .for_each(|connection| sender.send(connection, Priority::Seek, create_data(1, 20_000)));
    sender.set_writable(CONNECTIONS[1], false);
    let connections: Vec<_> =
        drain_frames(&mut sender, START).into_iter().map(|(connection, _)| connection).collect();
    assert_eq!(connections, [CONNECTIONS[0], CONNECTIONS[2], CONNECTIONS[0], CONNECTIONS[2]]);
    sender.set_writable(CONNECTIONS[1], true);
    assert_eq!(receive_all(&drain_frames(&mut sender, START)).len(), 1);
}

#[test]
fn coalesces_small_messages() {
    let mut sender = create_multiplexer(Limits::default());
    (0..100).for_each(|_| sender.send(CONNECTIONS[0], Priority::Control, create_ping()));
    let frames = drain_frames(&mut sender, START);
    assert_eq!((frames.len(), receive_all(&frames).len()), (1, 100));
    assert_eq!(sender.get_traffic().channel_sent.control_message_count, 100);
}

#[test]
fn discard_spares_started_messages_and_other_requests() {
    let mut sender = create_multiplexer(Limits::default());
    for request in [1, 1, 2, 1] {
        sender.send(CONNECTIONS[0], Priority::Seek, create_data(request, 20_000));
    }
    let mut frames = vec![poll_frame(&mut sender)];
    sender.discard(CONNECTIONS[0], RequestId(1), None);
    frames.extend(drain_frames(&mut sender, START));
    let expected = [1, 2].map(|request| (CONNECTIONS[0], create_data(request, 20_000).encode()));
    assert!(receive_all(&frames) == expected);
    assert_eq!(sender.get_traffic().channel_sent.payload_bytes[Priority::Seek as usize], 40_000);
}

#[test]
fn discard_spares_slices_outside_its_blocks() {
    for (blocks, expected_count) in [(0..1, 0), (1..2, 1)] {
        let mut sender = create_multiplexer(Limits::default());
        sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 100));
        sender.discard(CONNECTIONS[0], RequestId(1), Some(blocks));
        assert_eq!(drain_frames(&mut sender, START).len(), expected_count);
    }
}

#[test]
fn close_sends_only_control_messages() {
    let mut sender = create_multiplexer(Limits::default());
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 10));
    sender.send(CONNECTIONS[0], Priority::Control, create_ping());
    sender.close_connection(CONNECTIONS[0]);
    assert_eq!(receive_all(&[poll_frame(&mut sender)]), [(CONNECTIONS[0], create_ping().encode())]);
    assert_eq!(sender.poll_transmit(START), Some(Transmit::Close { connection: CONNECTIONS[0] }));
    assert_eq!(sender.poll_transmit(START), None);
}

#[test]
fn pacing_keeps_the_rate_and_charges_unpaced_traffic() {
    let mut sender = create_multiplexer(Limits::default());
    sender.set_egress_rate(START, create_rate(EgressRate::UNLIMITED_LEAD));
    sender.send(CONNECTIONS[0], Priority::Bulk, create_data(1, 800_000));
    sender.send(CONNECTIONS[1], Priority::Seek, create_data(2, 200_000));
    let mut frames = drain_frames(&mut sender, START);
    assert_eq!(receive_all(&frames).len(), 1);
    assert!(frames.iter().all(|(connection, _)| *connection == CONNECTIONS[1]));
    let mut now = START;
    while let Some(deadline) = sender.poll_timeout() {
        assert!(deadline > now);
        now = deadline;
        frames.extend(drain_frames(&mut sender, now));
    }
    frames.pop();
    let get_wire_length =
        |frame: &[u8]| ConnectionKind::DataChannel.estimate_wire_length(frame.len());
    let wire_length: usize = frames.iter().map(|(_, frame)| get_wire_length(frame)).sum();
    assert!((now - START).abs_diff(Duration::from_micros(wire_length as u64)).as_micros() < 100);
}

fn create_rate(max_lead: Duration) -> EgressRate {
    EgressRate {
        first_paced_priority: Priority::Playback,
        max_lead,
        ..EgressRate::limit_all(1_000_000)
    }
}

#[test]
fn only_repair_waits_for_the_rate_of_repair() {
    let frame_counts =
        [Priority::Playback, Priority::UrgentRepair, Priority::Bulk].map(|priority| {
            let mut sender = create_multiplexer(Limits::default());
            let rate = EgressRate { repair_bytes_per_s: 200_000, ..create_rate(Duration::ZERO) };
            sender.set_egress_rate(START, rate);
            sender.send(CONNECTIONS[0], priority, create_data(1, 2_000_000));
            let times = (0..1000).map(|elapsed_ms| START + Duration::from_millis(elapsed_ms));
            times.map(|now| drain_frames(&mut sender, now).len()).sum::<usize>()
        });
    assert_eq!(frame_counts, [57, 12, 12]);
}

#[test]
fn seek_runs_ahead_of_the_rate_by_its_lead_only() {
    let mut sender = create_multiplexer(Limits::default());
    sender.set_egress_rate(START, create_rate(Duration::from_millis(40)));
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 800_000));
    // A frame costs 15.6 ms, so the third starts within the lead.
    assert_eq!(drain_frames(&mut sender, START).len(), 3);
    let deadline = sender.poll_timeout().unwrap();
    assert!(deadline - START < Duration::from_millis(15));
    assert_eq!(drain_frames(&mut sender, deadline).len(), 1);
}

#[test]
fn acknowledgements_of_received_frames_delay_paced_messages() {
    let mut remote = create_multiplexer(Limits::default());
    remote.send(CONNECTIONS[0], Priority::Bulk, create_data(1, 1_200_000));
    let mut node = create_multiplexer(Limits::default());
    node.set_egress_rate(START, create_rate(Duration::ZERO));
    for (connection, frame) in drain_frames(&mut remote, START) {
        node.receive_frame(connection, &frame, drop);
    }
    node.send(CONNECTIONS[1], Priority::Bulk, create_data(2, 1000));
    assert!(drain_frames(&mut node, START).is_empty());
    let delay = node.poll_timeout().unwrap() - START;
    assert!(delay.abs_diff(Duration::from_millis(50)) < Duration::from_millis(2), "{delay:?}");
}

#[test]
fn idle_time_and_rate_changes_grant_no_burst() {
    let mut sender = create_multiplexer(Limits::default());
    sender.set_egress_rate(Timestamp(0), EgressRate::limit_all(1_000_000));
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 800_000));
    assert_eq!(drain_frames(&mut sender, START).len(), 1);
    sender.set_egress_rate(START, EgressRate::limit_all(1_100_000));
    assert_eq!(drain_frames(&mut sender, START).len(), 0);
}

#[test]
fn refuses_oversized_message_at_its_first_frame() {
    let mut sender = create_multiplexer(Limits::default());
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 4 << 20));
    let mut receiver = create_multiplexer(Limits::default());
    receiver.receive_frame(CONNECTIONS[0], &poll_frame(&mut sender).1, |_| panic!("delivered"));
    let (_, error) = receiver.poll_failure().unwrap();
    assert!(matches!(error, ConnectionError::Frame(FrameError::MessageTooLong { .. })), "{error}");
}

#[test]
fn reassembly_limit_fails_the_largest_connection_only() {
    let mut sender = create_multiplexer(Limits::default());
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 2_000_000));
    sender.send(CONNECTIONS[1], Priority::Seek, create_data(2, 300_000));
    let limits = Limits { max_reassembly_length: 600_000, ..Limits::default() };
    let (mut receiver, mut delivered_connections) = (create_multiplexer(limits), Vec::new());
    for (connection, frame) in drain_frames(&mut sender, START) {
        receiver.receive_frame(connection, &frame, |_| delivered_connections.push(connection));
    }
    assert_eq!(delivered_connections, [CONNECTIONS[1]]);
    let (connection, error) = receiver.poll_failure().unwrap();
    assert!(
        connection == CONNECTIONS[0] && matches!(error, ConnectionError::ReassemblyLimit { .. }),
        "{error}"
    );
}

#[test]
fn connection_that_never_drains_fails_at_the_queue_limit() {
    let limits = Limits {
        max_queued_payload_length: 1000,
        max_channel_message_length: 1000,
        ..Limits::default()
    };
    for message in [create_data(1, 10), create_ping()] {
        let mut sender = create_multiplexer(limits);
        (0..100).for_each(|_| sender.send(CONNECTIONS[0], Priority::Seek, message.clone()));
        assert!(sender.poll_failure().is_none());
        (0..1000).for_each(|_| sender.send(CONNECTIONS[0], Priority::Seek, message.clone()));
        assert!(matches!(
            sender.poll_failure(),
            Some((_, ConnectionError::QueueLimit { limit: 1000 }))
        ));
        assert_eq!(sender.poll_transmit(START), None);
    }
}

#[test]
fn untrusted_websocket_has_the_message_limit_of_a_peer() {
    let mut sender = create_multiplexer(Limits::default());
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 4 << 20));
    let (_, frame) = poll_frame(&mut sender);
    let mut receiver = Multiplexer::new(Limits::default());
    CONNECTIONS
        .iter()
        .for_each(|connection| receiver.add_connection(*connection, ConnectionKind::WebSocket));
    receiver.set_trusted(CONNECTIONS[1], false);
    CONNECTIONS.iter().for_each(|connection| {
        receiver.receive_frame(*connection, &frame, |_| panic!("delivered"))
    });
    assert_eq!(receiver.poll_failure().map(|(connection, _)| connection), Some(CONNECTIONS[1]));
    assert!(receiver.poll_failure().is_none());
}

#[test]
fn queues_of_untrusted_connections_share_a_limit() {
    let mut sender =
        create_multiplexer(Limits { max_untrusted_queued_length: 1000, ..Limits::default() });
    sender.set_trusted(CONNECTIONS[0], true);
    for _ in 0..2 {
        drain_frames(&mut sender, START);
        sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 5000));
        sender.send(CONNECTIONS[1], Priority::Seek, create_data(2, 700));
        sender.send(CONNECTIONS[2], Priority::Seek, create_data(3, 200));
        assert!(sender.poll_failure().is_none());
    }
    sender.send(CONNECTIONS[2], Priority::Seek, create_data(4, 200));
    assert_eq!(sender.poll_failure().map(|(connection, _)| connection), Some(CONNECTIONS[1]));
    assert!(sender.poll_failure().is_none());
}

#[test]
fn common_limit_of_a_server_admits_what_it_sends_in_2_s() {
    let mut sender =
        create_multiplexer(Limits { max_untrusted_queued_length: 1000, ..Limits::default() });
    sender.set_egress_rate(START, EgressRate::for_server(5000));
    for connection in CONNECTIONS {
        sender.send(connection, Priority::Seek, create_data(1, 3000));
    }
    assert!(sender.poll_failure().is_none());
    sender.send(CONNECTIONS[1], Priority::Seek, create_data(2, 1100));
    assert_eq!(sender.poll_failure().map(|(connection, _)| connection), Some(CONNECTIONS[1]));
    assert!(sender.poll_failure().is_none());
    sender.set_egress_rate(START, EgressRate::limit_all(EgressRate::UNLIMITED_BYTES_PER_S));
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(3, 1));
    assert!(sender.poll_failure().is_some(), "a peer's rate raised the limit");
}

#[test]
fn control_messages_of_trusted_connections_precede_those_of_untrusted_ones() {
    let mut sender = create_multiplexer(Limits::default());
    sender.set_trusted(CONNECTIONS[2], true);
    CONNECTIONS
        .iter()
        .for_each(|connection| sender.send(*connection, Priority::Control, create_ping()));
    let connections: Vec<_> =
        drain_frames(&mut sender, START).into_iter().map(|(connection, _)| connection).collect();
    assert_eq!(connections, [CONNECTIONS[2], CONNECTIONS[0], CONNECTIONS[1]]);
}

#[test]
fn websocket_gets_every_second_frame_once_channels_have_sent_for_a_second() {
    let (mut sender, websocket) = (create_multiplexer(Limits::default()), ConnectionId(9));
    sender.add_connection(websocket, ConnectionKind::WebSocket);
    sender.set_writable(websocket, true);
    sender.set_egress_rate(START, EgressRate::limit_all(1_000_000));
    CONNECTIONS
        .iter()
        .for_each(|connection| sender.send(*connection, Priority::Fill, create_data(1, 1 << 20)));
    sender.send(websocket, Priority::Playback, create_data(2, 1 << 20));
    let websocket_ratios = [0..1000, 1000..2000].map(|milliseconds| {
        let times = milliseconds.map(|elapsed_ms| START + Duration::from_millis(elapsed_ms));
        let frames: Vec<_> = times.flat_map(|now| drain_frames(&mut sender, now)).collect();
        frames.iter().filter(|(connection, _)| *connection == websocket).count() as f64
            / frames.len() as f64
    });
    assert!(matches!(websocket_ratios, [0.0, 0.45..0.55]), "{websocket_ratios:?}");
}

/// Queues two frames on each connection, the later connections with earlier deadlines.
fn create_sender_with_deadlines() -> Multiplexer {
    let mut sender = create_multiplexer(Limits::default());
    for (connection, deadline_s) in CONNECTIONS.into_iter().zip([3, 2, 1]) {
        let deadline = Some(START + Duration::from_secs(deadline_s));
        sender.send_with_deadline(connection, Priority::Seek, deadline, create_data(1, 20_000));
    }
    sender
}

fn list_senders(sender: &mut Multiplexer, now: Timestamp) -> Vec<ConnectionId> {
    drain_frames(sender, now).into_iter().map(|(connection, _)| connection).collect()
}

#[test]
fn earliest_deadline_is_first_and_due_connections_take_turns() {
    let actual = list_senders(&mut create_sender_with_deadlines(), START);
    assert_eq!(actual, [2, 2, 1, 1, 0, 0].map(|index| CONNECTIONS[index]));
    let actual = list_senders(&mut create_sender_with_deadlines(), START + Duration::from_secs(2));
    assert_eq!(actual, [2, 1, 2, 1, 0, 0].map(|index| CONNECTIONS[index]));
}

#[test]
fn earlier_deadline_overtakes_the_queued_data_of_its_connection() {
    let mut sender = create_sender_with_deadlines();
    let deadline = Some(START + Duration::from_millis(1));
    sender.send_with_deadline(CONNECTIONS[0], Priority::Seek, deadline, create_data(2, 100));
    let messages = receive_all(&drain_frames(&mut sender, START));
    assert_eq!(messages[0], (CONNECTIONS[0], create_data(2, 100).encode()));
    assert_eq!(messages.len(), 4);
}

#[test]
fn peeking_returns_the_whole_messages_of_a_control_frame() {
    for (priority, expected_count) in [(Priority::Control, 2), (Priority::Seek, 0)] {
        let mut sender = create_multiplexer(Limits::default());
        (0..2).for_each(|_| sender.send(CONNECTIONS[0], priority, create_data(1, 10)));
        let (_, frame) = poll_frame(&mut sender);
        assert_eq!(peek_control_messages(&frame).count(), expected_count);
        assert_eq!(peek_control_messages(&frame[..frame.len() - 1]).count(), expected_count / 2);
    }
}
