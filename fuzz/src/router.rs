//! Sequences of well-formed messages from the sessions of one router.

#[path = "../../crates/core/router/router-core/tests/support/mod.rs"]
pub(crate) mod support;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use blindcast_catalog::{MemoryCatalog, Outcome, preload_revision};
use blindcast_format::{PackSerial, Revision, SigningKey, TicketId};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, RequestId, Timestamp, WallTime,
    locate::LocateMessage,
    session::Role,
    storage::{Capacity, Connectivity, Registration, TabMessage, TabStatus},
};
use blindcast_router_core::{Router, RouterEvent};

use self::support::{
    START, create_catalog, create_config, create_revision, create_ticket, open_session_as,
    take_messages,
};
use crate::{Target, fixture::encode_value};

pub(crate) const ROUTER_SESSIONS: Target =
    Target { name: "router-sessions", check_input: check_steps, create_seeds };

/// The sender's index in `ROLES`, the delay before the message in units of 100 ms, and the message.
type Step = (u8, u8, Message);

const ROLES: [Role; 3] = [Role::Client, Role::Tab, Role::Tab];

static OWNER: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_seed(&[2; 32]));
pub(crate) static REVISION: LazyLock<Arc<Revision>> = LazyLock::new(|| create_revision(&OWNER, 2));

fn create_seeds() -> Vec<Vec<u8>> {
    let status = TabStatus {
        standby: None,
        capacity: Capacity {
            free_bytes: 1 << 30,
            slot_count: 1,
            send_limit: 1,
            excess_bytes: 0,
            max_free_bytes: None,
        },
        quota_bytes: 1 << 30,
        max_uplink_kbit_s: None,
        max_downlink_kbit_s: None,
        saturated_downlink_kbit_s: None,
        connectivity: Connectivity::Direct,
        is_serving: true,
    };
    let registration = Message::from(TabMessage::Register(Box::new(Registration {
        proofs: Vec::new(),
        counter: 1,
        status,
        uplink_kbit_s: Some(1000),
        archive_token: None,
        inventory: [PackSerial(0)].into_iter().collect(),
    })));
    let ticket = Box::new(create_ticket(&OWNER, &REVISION, TicketId(1)));
    let open = LocateMessage::Open { request: RequestId(1), ticket, needs_header: true };
    let steps: Vec<Step> = vec![
        (1, 0, registration.clone()),
        (2, 1, registration),
        (0, 1, open.into()),
        (0, 1, LocateMessage::FindProbeTargets.into()),
        (1, 1, TabMessage::CountLastReplicas.into()),
    ];
    vec![encode_value(&steps)]
}

fn to_connection(index: usize) -> ConnectionId {
    ConnectionId(ConnectionId::FIRST_ACCEPTED.0 + (index % ROLES.len()) as u64)
}

pub(crate) fn create_router() -> (Router, Arc<MemoryCatalog>) {
    let catalog = Arc::new(create_catalog(1, OWNER.get_public_key()));
    catalog.write(|tables| preload_revision(tables, WallTime(START.0), &REVISION)).result.unwrap();
    (Router::new(create_config(0), catalog.clone(), START), catalog)
}

/// The router does not panic, and peers can decode whatever it sends.
fn check_steps(input: &[u8]) -> bool {
    let Ok(steps) = postcard::from_bytes::<Vec<Step>>(input) else { return false };
    let ((mut router, catalog), mut now) = (create_router(), START);
    for (index, role) in ROLES.into_iter().enumerate() {
        let remote_ip = [10, 0, index as u8, 1].into();
        open_session_as(role, &mut router, now, to_connection(index), remote_ip);
    }
    for (index, delay, message) in steps {
        now += Duration::from_millis(100 * u64::from(delay));
        router.handle_timeout(now);
        let connection = to_connection(index.into());
        router.handle_input(now, Input::Received { connection, message });
        answer_events(&mut router, &catalog, now);
        for (_, message) in take_messages(&mut router) {
            Message::decode(&message.encode()).unwrap();
        }
    }
    true
}

pub(crate) fn answer_events(router: &mut Router, catalog: &MemoryCatalog, now: Timestamp) {
    while let Some(event) = router.poll_event() {
        match event {
            RouterEvent::Propose { token, command } => {
                let applied = catalog.apply(WallTime(now.0), &command);
                router.handle_catalog_changes(now, &applied.changes);
                router.handle_catalog_result(now, token, applied.result);
            }
            RouterEvent::ReadBarrier { token } | RouterEvent::ArchiveBarrier { token, .. } => {
                router.handle_catalog_result(now, token, Ok(Outcome::Done));
            }
            RouterEvent::RunJob(job) => router.handle_job_result(now, job.run(catalog)),
        }
    }
}
