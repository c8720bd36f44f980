//! The native SCTP association, under any sequence of packets, sends and timeouts.

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_transport::MAX_FRAME_LENGTH;
use serde::{Deserialize, Serialize};

use crate::{Target, fixture::encode_value, sctp::Association};

pub(crate) const SCTP: Target =
    Target { name: "sctp", check_input: check_steps, create_seeds: || vec![record_session()] };

/// Close to the wraparound of 32-bit sequence numbers.
const FIRST_TSN: u32 = u32::MAX - 4;

/// More packets than this after one step mean that the association never stops sending.
const MAX_PACKET_COUNT_PER_STEP: usize = 10_000;

#[derive(Serialize, Deserialize)]
enum Step {
    Receive(Vec<u8>),
    Send { length: u16 },
    Wait { duration_ms: u16 },
    Abort,
}

struct Endpoint {
    association: Association,
    now: Timestamp,
}

impl Endpoint {
    fn connect(verification_tag: u32) -> Self {
        let now = Timestamp(0);
        Self { association: Association::connect(now, verification_tag, FIRST_TSN), now }
    }

    /// Returns the packets that `step` releases, or `None` if it ends the association.
    fn run_step(&mut self, step: &Step) -> Option<Vec<Vec<u8>>> {
        let Self { association, now } = self;
        match step {
            Step::Receive(packet) => {
                let check_message = |message: &[u8]| assert!(message.len() <= MAX_FRAME_LENGTH);
                association.handle_packet(*now, packet, check_message).ok()?;
            }
            Step::Send { length } => {
                let length = usize::from(*length).clamp(1, MAX_FRAME_LENGTH);
                association.send_message(*now, vec![0; length].into());
            }
            Step::Wait { duration_ms } => {
                *now += Duration::from_millis((*duration_ms).into());
                association.handle_timeout(*now);
            }
            Step::Abort => association.abort(),
        }
        let (mut packets, mut packet) = (Vec::new(), Vec::new());
        while association.poll_packet(*now, &mut packet) {
            packets.push(packet.clone());
            assert!(packets.len() <= MAX_PACKET_COUNT_PER_STEP);
        }
        // A deadline that a timeout does not advance would make the driver spin.
        if let (Step::Wait { .. }, Some(deadline)) = (step, association.get_deadline()) {
            assert!(deadline > *now, "deadline {deadline:?} is not after {now:?}");
        }
        assert!(!association.is_idle() || association.get_unsent_length() == 0);
        Some(packets)
    }
}

fn check_steps(input: &[u8]) -> bool {
    let Ok(steps) = postcard::from_bytes::<Vec<Step>>(input) else { return false };
    let mut endpoint = Endpoint::connect(1);
    steps.iter().all(|step| endpoint.run_step(step).is_some())
        && endpoint.association.is_established()
}

/// Returns one end's steps in a handshake and a transfer that loses some packets in each direction.
fn record_session() -> Vec<u8> {
    let mut endpoints = [1, 2].map(Endpoint::connect);
    let (mut steps, mut received) = (Vec::new(), Vec::new());
    for turn in 0..14 {
        let side = turn % 2;
        let length = [9000, 20][side];
        let lost_index = (turn % 4 < 2 && turn > 6).then_some(1);
        let packets =
            received.drain(..).enumerate().filter(|(index, _)| Some(*index) != lost_index);
        let mut turn_steps: Vec<_> = packets.map(|(_, packet)| Step::Receive(packet)).collect();
        turn_steps.extend([Step::Send { length }, Step::Send { length }]);
        turn_steps.push(Step::Wait { duration_ms: 40 });
        for step in turn_steps {
            received.extend(endpoints[side].run_step(&step).expect("the peer is correct"));
            steps.extend((side == 0).then_some(step));
        }
    }
    encode_value(&steps)
}
