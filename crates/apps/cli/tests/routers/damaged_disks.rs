//! Routers whose disk is empty, old or copied.

use std::{fs, thread::sleep};

use rustix::process::Signal;

use crate::{
    fixture::{Fixture, OBSERVATION_TIME},
    router::{Disk, Router},
    support::wait_until,
};

#[test]
fn router_rejoins_with_an_empty_or_rolled_back_disk() {
    let mut fixture = Fixture::start(3);
    let [leader, ..] = fixture.list_roles();
    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[leader].wipe();
    fixture.routers[leader].start();
    fixture.save_file();
    fixture.assert_recovery(3);

    let [_, follower, _] = fixture.list_roles();
    fixture.routers[follower].stop(Signal::KILL);
    let old_disk = fixture.routers[follower].read_disk();
    fixture.routers[follower].start();
    fixture.save_file();
    fixture.assert_recovery(3);
    fixture.routers[follower].stop(Signal::KILL);
    fixture.routers[follower].write_disk(&old_disk);
    // The router now takes the old files for its own, as after the rollback of a whole volume.
    let argument = fixture.get_config_argument(follower);
    fixture.cluster.run_command(&["catalog", "confirm-directory", &argument]);
    fixture.routers[follower].start();
    fixture.assert_recovery(3);
}

/// Waits until `router` refuses one more candidate, and fails if a leader is elected before that.
fn wait_for_refused_vote(fixture: &Fixture, router: usize) {
    let count_refusals = || {
        fs::read_to_string(&fixture.routers[router].log).unwrap().matches("refused a vote").count()
    };
    let first_count = count_refusals();
    wait_until("the router refuses a vote", || {
        assert_eq!(fixture.find_leader(), None);
        count_refusals() > first_count
    });
}

/// Commits a title on two of three routers, then stops one of them and damages the other's disk.
/// A vote of the damaged router would elect the third, which lacks the title.
fn check_that_damaged_router_does_not_vote(damage: impl Fn(&Router, &Disk)) {
    let mut fixture = Fixture::start(3);
    let [leader, damaged, lagging] = fixture.list_roles();
    fixture.routers[damaged].stop(Signal::KILL);
    let old_disk = fixture.routers[damaged].take_snapshot();
    fixture.routers[damaged].start();
    fixture.assert_recovery(3);
    fixture.routers[lagging].stop(Signal::KILL);
    fixture.save_file();

    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[damaged].stop(Signal::KILL);
    damage(&fixture.routers[damaged], &old_disk);
    fixture.routers[damaged].start();
    fixture.routers[lagging].start();
    wait_for_refused_vote(&fixture, damaged);
    sleep(OBSERVATION_TIME);
    wait_for_refused_vote(&fixture, damaged);
    assert!(!fixture.list_statuses().is_empty());
    assert_eq!(fixture.find_leader(), None);

    fixture.routers[leader].start();
    fixture.assert_recovery(3);
}

#[test]
fn router_with_an_empty_disk_does_not_elect_a_lagging_leader() {
    check_that_damaged_router_does_not_vote(|router, _| router.wipe());
}

#[test]
fn router_with_an_old_disk_does_not_elect_a_lagging_leader() {
    check_that_damaged_router_does_not_vote(|router, old_disk| {
        router.wipe();
        router.write_disk(old_disk);
    });
}

#[test]
fn router_with_overwritten_files_does_not_elect_a_lagging_leader() {
    check_that_damaged_router_does_not_vote(Router::write_disk);
}

#[test]
fn router_with_a_rolled_back_volume_does_not_elect_a_lagging_leader() {
    check_that_damaged_router_does_not_vote(Router::roll_back_volume);
}

#[test]
fn rebooted_router_with_a_rolled_back_volume_does_not_elect_a_lagging_leader() {
    check_that_damaged_router_does_not_vote(|router, old_disk| {
        router.roll_back_volume(old_disk);
        router.clear_shared_memory();
    });
}

#[test]
fn copied_directories_of_all_routers_need_confirmation() {
    let mut fixture = Fixture::start(1);
    let router = &mut fixture.routers[0];
    router.stop(Signal::TERM);
    let disk = router.read_disk();
    router.wipe();
    router.write_disk(&disk);
    router.start();
    wait_until("the router names the command", || {
        fixture
            .list_statuses()
            .iter()
            .any(|status| status["reason"].to_string().contains("confirm-directory"))
    });
    fixture.cluster.assert_failure(&["routers", "confirm", "0"], "empty, copied or rolled back");
    fixture.routers[0].stop(Signal::TERM);
    fixture.cluster.run_command(&["catalog", "confirm-directory", &fixture.get_config_argument(0)]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
}
