//! Statements of anonymous tabs, which must not exhaust a router's memory.

mod support;

use std::{net::Ipv4Addr, sync::Arc};

use blindcast_protocol::{
    ConnectionId, Input, Message, Node,
    session::{Role, SessionMessage},
    storage::{MAX_INVENTORY_LENGTH, TabMessage},
};
use blindcast_router_core::Router;
use support::{
    START, create_config, create_large_catalog, create_registration, open_session_as, take_messages,
};

fn start_router() -> Router {
    Router::new(create_config(0), Arc::new(create_large_catalog(1)), START)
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
    let registration = create_registration(pack_count);
    send_message(router, connection, TabMessage::Register(Box::new(registration)));
    let is_refusal = |(receiver, message): &_| {
        *receiver == connection
            && matches!(message, Message::Session(SessionMessage::Refuse { .. }))
    };
    (!take_messages(router).iter().any(is_refusal)).then_some(connection)
}

#[test]
fn networks_with_large_inventories_give_way_to_a_returning_tab() {
    let mut router = start_router();
    let mut numbers = 0..;
    let mut register = |network, pack_count| {
        register_tab(&mut router, numbers.next().unwrap(), network, pack_count).is_some()
    };
    // Ever shorter inventories fill the gateway's budget to the last serial.
    for pack_count in (0..=MAX_INVENTORY_LENGTH.ilog2()).rev().map(|exponent| 1 << exponent) {
        for network in (0..7).cycle().take(7 * if pack_count > 1000 { 5 } else { 2 }) {
            register(network, pack_count);
        }
    }
    assert!(register(7, 256));
    let tab_count = router.get_statistics().tabs.local_count;
    let accepted = (1000..1040)
        .filter_map(|number| register_tab(&mut router, number, 8, MAX_INVENTORY_LENGTH));
    assert!(accepted.count() < 4, "a network displaces only those that have claimed more");
    assert!(router.get_statistics().tabs.local_count <= tab_count + 3);
}

#[test]
fn unverified_inventories_are_limited_per_network() {
    let mut router = start_router();
    let accepted =
        (0..8).filter_map(|number| register_tab(&mut router, number, 0, MAX_INVENTORY_LENGTH));
    assert_eq!(accepted.count(), 4);
    assert!(register_tab(&mut router, 8, 1, MAX_INVENTORY_LENGTH).is_some());
}
