//! Sequences of well-formed messages to a tab that has registered with a real router.

use std::{sync::Arc, time::Duration};

use blindcast_format::{BlockRange, PackRef, PackSerial, SigningKey, Stripe};
use blindcast_holder_core::{ReadError, Tab, TabConfig, TabEvent};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, PeerAddress, Priority, RequestId, RouterId,
    Timestamp,
    capability::{Capability, ClockId, ClockReading, ReadGrant},
    signal::Source,
    storage::{
        CopyOrder, CopySources, DecodingOrder, DeletionNonce, EvictionOrder, GatewayMessage,
    },
};

use crate::{
    Target,
    fixture::encode_value,
    router::{
        REVISION, answer_events, create_router,
        support::{START, take_messages},
    },
};

pub(crate) const TAB_SESSION: Target =
    Target { name: "tab-session", check_input: check_steps, create_seeds };

/// The delay before the message in units of 100 ms, and the message. The router's connection also
/// carries the relayed messages of peers.
type Step = (u8, Message);

/// Enough for the session, the registration and the first challenge.
const SETUP_ROUND_COUNT: u32 = 20;

const ROUND_DURATION: Duration = Duration::from_millis(100);

struct Session {
    tab: Tab,
    connection: ConnectionId,
    now: Timestamp,
    /// What the router has sent, whose capabilities are valid.
    router_messages: Vec<Message>,
}

fn start_session() -> Session {
    let config = TabConfig::new(vec!["0".into()], SigningKey::from_seed(&[3; 32]), 1, 1 << 30);
    let mut tab = Tab::new(TabConfig { inventory: REVISION.packs.clone(), ..config }, START);
    tab.handle_timeout(START);
    let connection = std::iter::from_fn(|| tab.poll_output()).find_map(|output| match output {
        Output::Connect { connection, .. } => Some(connection),
        _ => None,
    });
    let (connection, accepted) = (connection.unwrap(), ConnectionId::FIRST_ACCEPTED);
    let (mut router, catalog) = create_router();
    tab.handle_input(START, Input::Opened { connection });
    router.handle_input(
        START,
        Input::Accepted { connection: accepted, remote_ip: [10, 0, 0, 1].into(), early_open: None },
    );
    let (mut now, mut router_messages) = (START, Vec::new());
    for _ in 0..SETUP_ROUND_COUNT {
        now += ROUND_DURATION;
        router.handle_timeout(now);
        answer_events(&mut router, &catalog, now);
        for (_, message) in take_messages(&mut router) {
            router_messages.push(message.clone());
            tab.handle_input(now, Input::Received { connection, message });
        }
        tab.handle_timeout(now);
        for (_, message) in take_messages(&mut tab) {
            router.handle_input(now, Input::Received { connection: accepted, message });
        }
    }
    Session { tab, connection, now, router_messages }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let Session { mut tab, router_messages, .. } = start_session();
    let mut events = std::iter::from_fn(|| tab.poll_event());
    assert!(
        events.any(|event| matches!(event, TabEvent::ReadSlice { .. })),
        "no challenge arrived"
    );

    let (key, stored) = (SigningKey::from_seed(&[4; 32]), REVISION.packs[0]);
    let (serial, request, priority) = (stored.serial, RequestId(1), Priority::Playback);
    let [pack, parity] = [1, 2].map(|serial| PackRef { serial: PackSerial(serial), ..stored });
    let peer = key.get_public_key().to_peer_id();
    let capability = Arc::new(key.sign(Capability {
        grant: ReadGrant { peer, ranges: Vec::new(), priority, is_forwardable: false },
        expiry: ClockReading { clock: ClockId([0; 8]), time: START + Duration::from_secs(30) },
    }));
    let source = Source {
        address: PeerAddress { id: peer, gateway: RouterId(0), standby: None },
        uplink_kbit_s: 1000,
        rtt_ms: 20,
        is_direct: false,
        nat: Default::default(),
        is_fallback: false,
    };
    let orders = [
        GatewayMessage::Copy(Box::new(CopyOrder {
            pack,
            sources: CopySources::Holders(vec![source]),
            allows_missing_blocks: false,
            priority,
            capability: capability.clone(),
        })),
        GatewayMessage::Decode(Box::new(DecodingOrder {
            request,
            stripe: Stripe { data: vec![stored, pack], parity: vec![parity] },
            targets: vec![pack.serial],
            blocks: BlockRange { start: 0, end: 1 },
            sources: vec![vec![source], Vec::new(), vec![source]],
            is_block_repair: false,
            priority,
            capability: capability.clone(),
        })),
        GatewayMessage::EvictDamaged(Box::new(EvictionOrder {
            pack: stored,
            sources: [source; 2],
            capability,
        })),
        GatewayMessage::SignReceipt { request, pack: stored, nonce: [0; 16] },
        GatewayMessage::IssueDeletionNonce { request, serial, is_eviction: true },
        GatewayMessage::Delete { serial, nonce: DeletionNonce(1) },
        GatewayMessage::Discard { serial },
    ];
    let sequences = [router_messages, orders.map(Message::from).into()];
    sequences
        .map(|messages| {
            encode_value(&Vec::<Step>::from_iter(messages.into_iter().map(|message| (1, message))))
        })
        .into()
}

/// The tab does not panic, and peers can decode whatever it sends.
fn check_steps(input: &[u8]) -> bool {
    let Ok(steps) = postcard::from_bytes::<Vec<Step>>(input) else { return false };
    let Session { mut tab, connection, mut now, .. } = start_session();
    for (delay, message) in steps {
        now += ROUND_DURATION * delay.into();
        tab.handle_input(now, Input::Received { connection, message });
        tab.handle_timeout(now);
        // A failed read can be repeated at once, so only the present events get an answer.
        for event in Vec::from_iter(std::iter::from_fn(|| tab.poll_event())) {
            if let TabEvent::ReadSlice { token, .. } = event {
                let error =
                    if delay % 2 == 0 { ReadError::Unavailable } else { ReadError::Corrupt };
                tab.complete_read(now, token, Err(error));
            }
        }
        for (_, message) in take_messages(&mut tab) {
            Message::decode(&message.encode()).unwrap();
        }
    }
    true
}
