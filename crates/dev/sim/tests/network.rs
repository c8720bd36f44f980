//! The network model against delivery times that were measured with the native driver.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BlockRange, PackId, PackRef, PackSerial};
use blindcast_protocol::{
    ConnectionId, EgressRate, Input, Message, Node, Outbox, Output, Priority, RequestId, Timestamp,
    session::SessionMessage, transfer::TransferMessage,
};
use blindcast_sim::{AccessLink, Control, NodeHandle, World, WorldConfig};
use blindcast_testkit::modeled::model_slice;

const CONNECTION: ConnectionId = ConnectionId(1);
const RTT: Duration = Duration::from_millis(40);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Blocks per data message.
const SLICE_BLOCK_COUNT: u32 = 2;

/// Reports its inputs, and answers a ping with as many blocks as its sequence number.
#[derive(Default)]
struct Probe {
    outbox: Outbox,
    inputs: VecDeque<Input>,
}

impl Probe {
    fn send_blocks(&mut self, priority: Priority, request: u64, block_count: u32) {
        let pack = PackRef { serial: PackSerial(0), id: PackId([0; 32]), length: u32::MAX };
        for blocks in (BlockRange { start: 0, end: block_count }).split(SLICE_BLOCK_COUNT) {
            let data = TransferMessage::Data {
                request: RequestId(request),
                slice: model_slice(&pack, blocks),
            };
            self.outbox.send(CONNECTION, priority, data);
        }
    }
}

impl Node for Probe {
    type Event = Input;

    fn handle_input(&mut self, _: Timestamp, input: Input) {
        match input {
            Input::Received {
                message: Message::Session(SessionMessage::Ping { sequence }),
                ..
            } => {
                self.send_blocks(Priority::Seek, 0, sequence);
            }
            input => self.inputs.push_back(input),
        }
    }

    fn handle_timeout(&mut self, _: Timestamp) {}

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    fn poll_event(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

struct Pair {
    world: World,
    client: NodeHandle<Probe>,
    server: NodeHandle<Probe>,
}

impl Pair {
    /// Exchanges the descriptions in no time, which starts the handshake.
    fn connect(seed: u64, server_link: AccessLink) -> Self {
        let mut world = World::new(WorldConfig::new(seed, 1));
        let [client, server] = [AccessLink::new(100.0, 40.0), server_link]
            .map(|link| world.spawn(link, |_| Probe::default(), |_, _, input| Some(input)));
        let mut describe = |node, output| {
            world.call(node, |probe: &mut Probe, _| probe.outbox.push(output));
            match world.take_events(node).pop() {
                Some((_, Input::Described { description, .. })) => description,
                other => panic!("expected a description, actual {other:?}"),
            }
        };
        let offer = describe(client, Output::CreateOffer { connection: CONNECTION });
        let answer = describe(server, Output::AcceptOffer { connection: CONNECTION, offer });
        world.call(client, |probe, _| {
            probe.outbox.push(Output::AcceptAnswer { connection: CONNECTION, answer })
        });
        Self { world, client, server }
    }

    /// Returns the milliseconds from a request for `kib` KiB to its last byte.
    fn measure_read(&mut self, kib: u32) -> f64 {
        let (start, block_count) = (self.world.get_time(), kib / 16);
        self.world.call(self.client, |probe, _| {
            probe.outbox.send_control(CONNECTION, SessionMessage::Ping { sequence: block_count })
        });
        let mut arrivals = Vec::new();
        let end = self.world.run_until(TIMEOUT, |world| {
            arrivals.extend(list_arrivals(world.take_events(self.client)));
            arrivals.get((block_count / SLICE_BLOCK_COUNT) as usize - 1).map(|(time, _)| *time)
        });
        (end.expect("the read ends") - start).as_secs_f64() * 1e3
    }
}

/// Returns the time and the request of each data message.
fn list_arrivals(events: Vec<(Timestamp, Input)>) -> Vec<(Timestamp, u64)> {
    let describe = |(time, input)| match input {
        Input::Received {
            message: Message::Transfer(TransferMessage::Data { request, .. }),
            ..
        } => Some((time, request.0)),
        _ => None,
    };
    events.into_iter().filter_map(describe).collect()
}

fn assert_close(label: &str, actual_ms: f64, expected_ms: f64, tolerance: f64) {
    let error = actual_ms / expected_ms - 1.0;
    assert!(error.abs() <= tolerance, "{label}: expected {expected_ms} ms, actual {actual_ms:.0}");
}

/// The expected values include one round trip of signaling.
#[test]
fn fresh_channel_matches_the_native_driver() {
    for (kib, expected_ms) in [(64, 332.0), (256, 459.0), (1024, 606.0), (2048, 745.0)] {
        let actual_ms = Pair::connect(1, AccessLink::new(100.0, 40.0)).measure_read(kib)
            + RTT.as_secs_f64() * 1e3;
        assert_close(&format!("{kib} KiB"), actual_ms, expected_ms, 0.1);
    }
}

#[test]
fn warm_channel_matches_the_native_driver() {
    for (kib, expected_ms) in [(64, 86.0), (256, 135.0), (1024, 228.0), (2048, 327.0)] {
        let mut pair = Pair::connect(1, AccessLink::new(100.0, 40.0));
        pair.measure_read(2048);
        pair.world.run_for(Duration::from_secs(1));
        assert_close(&format!("{kib} KiB"), pair.measure_read(kib), expected_ms, 0.25);
    }
}

#[test]
fn median_on_a_lossy_link_matches_the_native_driver() {
    let link = AccessLink { loss_ratio: 0.005, ..AccessLink::new(100.0, 40.0) };
    for (kib, expected_ms) in [(64, 333.0), (256, 502.0), (1024, 1545.0)] {
        let mut times_ms: Vec<f64> =
            (0..201).map(|seed| Pair::connect(seed, link).measure_read(kib)).collect();
        times_ms.sort_by(f64::total_cmp);
        assert_close(
            &format!("{kib} KiB"),
            times_ms[100] + RTT.as_secs_f64() * 1e3,
            expected_ms,
            0.25,
        );
    }
}

#[test]
fn higher_priority_overtakes_and_discard_spares_only_the_started_message() {
    let mut pair = Pair::connect(1, AccessLink::new(10.0, 40.0));
    pair.measure_read(64);
    pair.world.call(pair.server, |probe, _| {
        probe.outbox.push(Output::SetEgressRate(EgressRate::limit_all(1_000_000)));
        probe.send_blocks(Priority::Bulk, 1, 20);
    });
    pair.world.call(pair.server, |probe, _| {
        probe.send_blocks(Priority::Bulk, 2, 2);
        probe.send_blocks(Priority::Seek, 3, 2);
        probe.outbox.push(Output::Discard {
            connection: CONNECTION,
            request: RequestId(1),
            blocks: None,
        });
    });
    pair.world.run_for(TIMEOUT);
    let requests: Vec<_> = list_arrivals(pair.world.take_events(pair.client))
        .into_iter()
        .map(|(_, request)| request)
        .collect();
    assert_eq!(requests, [3, 1, 2]);
}

#[test]
fn channel_to_a_relay_only_or_silently_stopped_host_fails_late() {
    let mut relayed =
        Pair::connect(1, AccessLink { is_relay_only: true, ..AccessLink::new(10.0, 40.0) });
    let mut stopped = Pair::connect(1, AccessLink::new(10.0, 40.0));
    stopped.measure_read(64);
    stopped.world.control(stopped.server.host, Control::Stop { is_silent: true });
    for Pair { world, client, .. } in [&mut relayed, &mut stopped] {
        world.run_for(Duration::from_secs(10));
        assert!(world.take_events(*client).is_empty());
        world.run_for(TIMEOUT);
        assert!(matches!(world.take_events(*client)[..], [(_, Input::Closed { .. })]));
    }
}
