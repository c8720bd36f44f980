//! Routers that the operator has removed.

use rustix::process::Signal;

use crate::{
    archived_catalog::{CONFLICT_REASON, lose_routers},
    diverged_routers::{raise_term, roll_back_and_confirm_majority},
    fixture::Fixture,
    rollbacks::CHECKPOINT_REASON,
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

#[test]
fn rollback_of_a_router_s_readmission_is_a_conflict_that_a_restore_ends() {
    let mut fixture = Fixture::start(2);
    let mut readmitted = fixture.routers.pop().unwrap();
    fixture.cluster.run_command(&["routers", "remove", "1"]);
    readmitted.wait_for_exit();
    let disks = fixture.snapshot_routers();
    fixture.cluster.run_command(&["routers", "add", "1"]);
    readmitted.start();
    fixture.cluster.run_command(&["routers", "wait", "--timeout=2m", "--count=2"]);
    fixture.save_file();
    let revoked_link = fixture.revoke_new_link();
    readmitted.stop(Signal::KILL);
    fixture.reboot_routers(&disks);
    fixture.routers[0].wait_for_response("/ready", CHECKPOINT_REASON);
    readmitted.start();
    readmitted.wait_for_exit();
    fixture.routers[0].wait_for_response("/ready", &format!("router 1 {CONFLICT_REASON}"));
    fixture.assert_session_is_refused(&revoked_link, CONFLICT_REASON);

    lose_routers(&mut fixture);
    fixture.routers.push(readmitted);
    let argument = fixture.get_config_argument(1);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup", &argument]);
    fixture.routers[1].wipe();
    fixture.restore_catalog(&["catalog.backup", "--backup-only"]);
    fixture.assert_recovery(2);
    fixture.assert_link_fails(&revoked_link, "revoked");
}
