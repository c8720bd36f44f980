//! Routers that are killed, paused or restarted with their disks intact.

use std::{process::Stdio, thread::sleep, time::Duration};

use rustix::process::Signal;
use tokio::{net::TcpSocket, runtime::Runtime};

use crate::{fixture::Fixture, router::Router};

#[test]
fn uploads_continue_when_the_leader_is_killed_or_paused() {
    let mut fixture = Fixture::start(3);
    let [leader, ..] = fixture.list_roles();
    fixture.routers[leader].stop(Signal::KILL);
    fixture.assert_files_are_readable();
    fixture.save_file();
    fixture.routers[leader].start();
    fixture.assert_recovery(3);

    let [leader, ..] = fixture.list_roles();
    fixture.routers[leader].send_signal(Signal::STOP);
    fixture.save_file();
    fixture.routers[leader].send_signal(Signal::CONT);
    fixture.assert_recovery(3);
}

#[test]
fn reads_and_repair_continue_without_a_quorum() {
    let mut fixture = Fixture::start(7);
    let voters: Vec<usize> =
        serde_json::from_value(fixture.list_statuses()[0]["voters"].clone()).unwrap();
    voters[..3].iter().for_each(|voter| fixture.routers[*voter].stop(Signal::KILL));
    fixture.assert_files_are_readable();
    fixture.cluster.assert_failure(
        &[
            "member",
            "add",
            &blindcast_format::SigningKey::from_seed(&[1; 32]).get_public_key().to_string(),
        ],
        "no leader",
    );

    fixture.wait_for_replicas();
    fixture.assert_holder_is_replaced();
    assert_eq!(fixture.find_leader(), None);

    // The quorum returns although two voters stay down.
    fixture.routers[voters[0]].start();
    fixture.list_roles();
    fixture.save_file();
    fixture.assert_files_are_readable();
}

#[test]
fn one_of_three_routers_serves_reads() {
    let mut fixture = Fixture::start(3);
    let [leader, follower, _] = fixture.list_roles();
    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[follower].stop(Signal::KILL);
    fixture.assert_files_are_readable();
}

#[test]
fn restart_of_all_routers_loses_nothing() {
    let mut fixture = Fixture::start(3);
    fixture.routers.iter().for_each(|router| router.send_signal(Signal::KILL));
    fixture.routers.iter_mut().for_each(Router::wait_for_exit);
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.assert_recovery(3);
    for index in 0..3 {
        fixture.routers[index].stop(Signal::TERM);
        assert!(fixture.routers[index].child.as_mut().unwrap().0.wait().unwrap().success());
        fixture.save_file();
        fixture.routers[index].start();
        fixture.assert_recovery(3);
    }
}

#[test]
fn reboot_of_all_routers_needs_no_operator() {
    let mut fixture = Fixture::start(3);
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers.iter().for_each(Router::clear_shared_memory);
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.assert_recovery(3);
    fixture.save_file();
}

#[test]
fn router_survives_more_connections_than_it_may_open_files() {
    /// Exceeds the time after a commit in which a router creates a new marker file.
    const MARKER_DELAY: Duration = Duration::from_secs(3);
    let mut fixture = Fixture::start(3);
    let [_, follower, _] = fixture.list_roles();
    fixture.routers[follower].stop(Signal::TERM);
    fixture.routers[follower].start_after("ulimit -n 200", Stdio::null());
    fixture.assert_recovery(3);
    let address = fixture.routers[follower].config.listen_address;
    let runtime = Runtime::new().unwrap();
    // 127.0.0.1 is the address of the other routers, which may exceed the limit.
    let open_connection = |_| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        runtime.block_on(socket.connect(address)).unwrap()
    };
    let connections: Vec<_> = (0..250).map(open_connection).collect();
    fixture.save_file();
    sleep(MARKER_DELAY);
    assert_eq!(fixture.routers[follower].child.as_mut().unwrap().0.try_wait().unwrap(), None);
    drop(connections);
    fixture.assert_recovery(3);
}
