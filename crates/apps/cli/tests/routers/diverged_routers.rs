//! Routers that have commands which a rolled-back leader lacks.

use std::{fs, thread::sleep};

use rustix::process::Signal;

use crate::{
    archived_catalog::{CONFLICT_REASON, lose_routers},
    fixture::{Fixture, OBSERVATION_TIME},
    router::{Disk, Router},
    support::wait_until,
};

fn has_moved_files(router: &Router) -> bool {
    let entries = fs::read_dir(&router.config.data_directory).unwrap();
    entries.map(|entry| entry.unwrap().path()).any(|path| path.join("catalog.redb").exists())
}

/// Returns a cluster of three voters, and router 0's disk from when it was the only one.
fn start_grown_cluster() -> (Fixture, Disk) {
    let mut fixture = Fixture::start(3);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    let argument = fixture.get_config_argument(0);
    let restore = ["catalog", "restore", "catalog.backup", "--backup-only", &argument];
    fixture.cluster.run_command(&restore);
    fixture.routers[0].start();
    wait_until("router 0 leads", || fixture.find_leader() == Some(0));
    fixture.routers[0].stop(Signal::KILL);
    let disk = fixture.routers[0].take_snapshot();
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.wait_for_routers();
    (fixture, disk)
}

/// Router 2 lags, router 0 is rolled back, and only router 1 has a title and a revocation. All are
/// stopped and rebooted. Returns the revoked link too.
fn roll_back_beside_lagging_voter() -> (Fixture, String) {
    let (mut fixture, disk) = start_grown_cluster();
    fixture.routers[2].stop(Signal::KILL);
    fixture.list_roles();
    fixture.save_file();
    let revoked_link = fixture.revoke_new_link();
    fixture.extend_log(100);
    fixture.routers[..2].iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers.iter().for_each(Router::clear_shared_memory);
    fixture.routers[0].roll_back_volume(&disk);
    (fixture, revoked_link)
}

#[test]
fn bootstrapped_router_leads_before_the_others_in_router_urls_start() {
    let mut fixture = Fixture::start(3);
    lose_routers(&mut fixture);
    fs::remove_file(fixture.cluster.get_path("cluster/operator.toml")).unwrap();
    fixture.cluster.run_command(&["catalog", "bootstrap", &fixture.get_config_argument(0)]);
    // The router's user may be unable to replace a stamp of the bootstrap's user.
    assert_eq!(fixture.routers[0].find_stamp_path(), None);
    fixture.routers[0].start();
    wait_until("router 0 leads", || fixture.find_leader() == Some(0));
}

#[test]
fn rolled_back_sole_voter_awaits_the_router_with_the_current_catalog() {
    let (mut fixture, revoked_link) = roll_back_beside_lagging_voter();
    [0, 2].into_iter().for_each(|router| fixture.routers[router].start());
    sleep(OBSERVATION_TIME / 2);
    assert_eq!(fixture.find_leader(), None);
    fixture.routers[1].start();
    fixture.assert_recovery(3);
    fixture.assert_link_fails(&revoked_link, "revoked");
    assert!(!has_moved_files(&fixture.routers[1]));
}

#[test]
fn wrong_confirmation_overwrites_nothing_and_a_restore_brings_the_commands_back() {
    let (mut fixture, revoked_link) = roll_back_beside_lagging_voter();
    fixture.routers[0].start();
    fixture.confirm_routers();
    fixture.routers[2].start();
    wait_until("the lagging router follows the rolled-back one", || {
        fixture.list_statuses().iter().filter(|status| status["is_ready"] == true).count() == 2
    });
    fixture.extend_log(120);
    fixture.routers[1].start();
    for router in &fixture.routers {
        router.wait_for_response("/ready", &format!("router 1 {CONFLICT_REASON}"));
    }
    fixture.assert_session_is_refused(&revoked_link, CONFLICT_REASON);

    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    let argument = fixture.get_config_argument(1);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup", &argument]);
    fixture.routers.iter().for_each(Router::wipe);
    fixture.restore_catalog(&["catalog.backup", "--backup-only"]);
    fixture.assert_recovery(3);
    fixture.assert_link_fails(&revoked_link, "revoked");
}

/// Reaches a higher term than rolled-back routers do, so that this log wins an election against theirs.
pub(crate) fn raise_term(fixture: &mut Fixture) {
    let get_term = |fixture: &Fixture| fixture.list_statuses()[0]["catalog"]["term"].as_u64();
    let min_term = get_term(fixture).map(|term| term + 6);
    while get_term(fixture) < min_term {
        let [leader, ..] = fixture.list_roles();
        fixture.routers[leader].stop(Signal::TERM);
        fixture.routers[leader].start();
        fixture.wait_for_routers();
    }
}

/// Leaves router 2 stopped.
pub(crate) fn roll_back_and_confirm_majority(fixture: &mut Fixture, disks: &[Disk]) {
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    for (router, disk) in fixture.routers[..2].iter_mut().zip(disks) {
        router.clear_shared_memory();
        router.roll_back_volume(disk);
        router.start();
    }
    wait_until("the rolled-back routers are ready", || {
        for id in ["0", "1"] {
            fixture.cluster.create_command(&["routers", "confirm", id]).output().unwrap();
        }
        fixture.list_statuses().first().is_some_and(|status| status["is_ready"] == true)
    });
}

#[test]
fn router_that_covers_a_wrongly_confirmed_majority_replaces_their_catalogs() {
    let mut fixture = Fixture::start(3);
    let disks = fixture.snapshot_routers();
    raise_term(&mut fixture);
    let revoked_link = fixture.revoke_new_link();
    roll_back_and_confirm_majority(&mut fixture, &disks);
    wait_until("both routers have passed a read barrier", || {
        fixture.routers.iter().all(|router| router.find_stamp_path().is_some())
    });
    for router in &mut fixture.routers[..2] {
        router.stop(Signal::KILL);
        router.clear_shared_memory();
    }
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.assert_recovery(3);
    fixture.assert_link_fails(&revoked_link, "revoked");
    assert!(fixture.routers[..2].iter().all(has_moved_files));
}

#[test]
fn router_that_returns_with_further_commands_keeps_them_until_they_are_discarded() {
    let mut fixture = Fixture::start(3);
    let disks = fixture.snapshot_routers();
    fixture.extend_log(200);
    roll_back_and_confirm_majority(&mut fixture, &disks);
    // Otherwise router 2 could become the leader, because it would cover the others.
    fixture.enroll_member();
    fixture.routers[2].start();
    for router in &fixture.routers {
        router.wait_for_response("/ready", "catalog discard 2");
    }
    assert!(!fixture.routers.iter().any(has_moved_files));

    fixture.cluster.run_command(&["catalog", "discard", "2"]);
    fixture.wait_for_routers();
    assert!(fixture.routers[2].config.data_directory.join("replaced-1/catalog.redb").exists());
    let revoked_link = fixture.revoke_new_link();
    fixture.routers[..2].iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.assert_link_fails(&revoked_link, "revoked");
}
