//! What a viewer reports when its routers use another wire version.

use blindcast_client_core::reader::{ReadError, ReaderEvent};
use blindcast_protocol::{ConnectionId, message::WIRE_VERSION};
use blindcast_sim::AccessLink;
use blindcast_transport::{ConnectionKind, Multiplexer};

use crate::fixture::{Cluster, TIMEOUT};

fn open_title_on_version(router_version: u8) -> ReadError {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(40.0, 20.0), false);
    cluster.world.intercept_received(reader.host, move |_, message| {
        let mut multiplexer: Multiplexer = Multiplexer::default();
        multiplexer.add_connection(ConnectionId(1), ConnectionKind::WebSocket);
        let control_frame = [0x10, 1, 0, 0, 0, router_version];
        multiplexer.receive_frame(ConnectionId(1), &control_frame, |decoded| *message = decoded);
        true
    });
    match cluster.world.run_until(TIMEOUT, |world| world.take_events(reader).pop()) {
        Some((_, ReaderEvent::OpenFailed { error, .. })) => error,
        other => panic!("expected a failure, actual {other:?}"),
    }
}

#[test]
fn later_routers_require_an_upgrade_of_the_viewer() {
    let error = open_title_on_version(WIRE_VERSION + 1);
    assert!(matches!(error, ReadError::UpgradeRequired(_)), "{error}");
    assert!(error.to_string().ends_with("upgrade this program, or reload this page"), "{error}");
}

#[test]
fn earlier_routers_are_named_as_the_cause() {
    let error = open_title_on_version(WIRE_VERSION - 1);
    assert!(matches!(error, ReadError::RouterUnreachable(_)), "{error}");
    assert!(error.to_string().ends_with("the remote node must be upgraded"), "{error}");
}
