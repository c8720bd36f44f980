//! Statements of anonymous tabs, which must not exhaust a router's memory.

mod support;

use std::{net::Ipv4Addr, sync::Arc};

use blindcast_catalog::preload_revision;
use blindcast_format::{PackId, PackRef, PackSerial, PublicKey, Revision, SigningKey};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, WallTime,
    session::{Role, SessionMessage},
    storage::{Capacity, Connectivity, MAX_INVENTORY_LENGTH, Registration, TabMessage, TabStatus},
};
use blindcast_router_core::Router;
use support::{
    START, create_catalog, create_config, create_revision, open_session_as, take_messages,
};

/// Returns a router whose catalog has the packs with serials below `MAX_INVENTORY_LENGTH`.
fn start_router() -> Router {
    let catalog = create_catalog(1, PublicKey([0; 32]));
    let create_pack =
        |serial| PackRef { serial: PackSerial(serial), id: PackId([1; 32]), length: 1 };
    let packs = (0..MAX_INVENTORY_LENGTH as u64).map(create_pack).collect();
    let revision = Arc::unwrap_or_clone(create_revision(&SigningKey::from_seed(&[1; 32]), 1));
    let revision = Arc::new(Revision { packs, ..revision });
    catalog.write(|tables| preload_revision(tables, WallTime(START.0), &revision)).result.unwrap();
    Router::new(create_config(0), Arc::new(catalog), START)
}

fn send_message(router: &mut Router, connection: ConnectionId, message: TabMessage) {
    router.handle_input(START, Input::Received { connection, message: message.into() });
}

/// Returns the tab's connection, unless the router refuses it.
fn register_tab(
    router: &mut Router,
    number: u64,
    network: u8,
    pack_count: usize,
) -> Option<ConnectionId> {
    let connection = ConnectionId(ConnectionId::FIRST_ACCEPTED.0 + number);
    open_session_as(Role::Tab, router, START, connection, Ipv4Addr::new(10, 0, network, 1).into());
    let status = TabStatus {
        standby: None,
        capacity: Capacity { free_bytes: 0, slot_count: 1, send_limit: 1, excess_bytes: 0 },
        quota_bytes: 0,
        max_uplink_kbit_s: None,
        max_downlink_kbit_s: None,
        saturated_downlink_kbit_s: None,
        connectivity: Connectivity::Direct,
        is_serving: true,
    };
    let registration = Registration {
        counter: 1,
        status,
        uplink_kbit_s: Some(1000),
        archive_token: None,
        is_store_redundant: false,
        inventory: (0..pack_count as u64).map(PackSerial).collect(),
        proofs: Vec::new(),
    };
    send_message(router, connection, TabMessage::Register(Box::new(registration)));
    let is_refusal =
        |(_, message): &_| matches!(message, Message::Session(SessionMessage::Refuse { .. }));
    (!take_messages(router).iter().any(is_refusal)).then_some(connection)
}

#[test]
fn unverified_inventories_are_limited_per_network() {
    let mut router = start_router();
    let accepted =
        (0..8).filter_map(|number| register_tab(&mut router, number, 0, MAX_INVENTORY_LENGTH));
    assert_eq!(accepted.count(), 4);
    assert!(register_tab(&mut router, 8, 1, MAX_INVENTORY_LENGTH).is_some());
}
