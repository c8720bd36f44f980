//! Routers that the operator has removed.

use rustix::process::Signal;

use crate::{
    archived_catalog::lose_routers,
    diverged_routers::{raise_term, roll_back_and_confirm_majority},
    fixture::Fixture,
    router::Router,
    support::wait_until,
};

fn wait_for_stamps(fixture: &Fixture) {
    wait_until("every router has a stamp", || {
        fixture.routers.iter().all(|router| router.find_stamp_path().is_some())
    });
}

#[test]
fn removed_router_is_not_awaited_after_a_restore_and_a_reboot() {
    let mut fixture = Fixture::start(3);
    fixture.routers.pop().unwrap().stop(Signal::KILL);
    fixture.cluster.run_command(&["routers", "remove", "2"]);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    fixture.restore_catalog(&["catalog.backup", "--backup-only"]);
    fixture.wait_for_routers();
    wait_for_stamps(&fixture);
    fixture.reboot_routers(&[]);
    fixture.routers[0].wait_for_response("/ready", "200 OK");
    fixture.cluster.run_command(&["catalog", "collect-unknown"]);
}

#[test]
fn removed_router_with_a_diverged_log_does_not_lead_after_a_reboot() {
    let mut fixture = Fixture::start(3);
    let disks = fixture.snapshot_routers();
    raise_term(&mut fixture);
    fixture.extend_log(100);
    roll_back_and_confirm_majority(&mut fixture, &disks);
    let revoked_link = fixture.revoke_new_link();
    fixture.cluster.run_command(&["routers", "remove", "2"]);
    wait_for_stamps(&fixture);
    fixture.routers[..2].iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers.iter().for_each(Router::clear_shared_memory);
    fixture.routers.iter_mut().rev().for_each(Router::start);
    fixture.routers.pop().unwrap().wait_for_exit();
    fixture.assert_recovery(2);
    fixture.assert_link_fails(&revoked_link, "revoked");
}
