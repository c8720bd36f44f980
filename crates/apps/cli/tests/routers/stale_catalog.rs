//! Routers that restart while there is no leader, and may have missed commands.

use std::{fs, process::Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    fixture::{Fixture, TAB_COUNT},
    support::{ChildGuard, Node, wait_until},
};

impl Fixture {
    fn find_first_holder(&self) -> Node {
        self.cluster.list_holders(&self.files[0].0.title_id)[0][0].clone()
    }

    /// Reads the operator's API, because the routers may refuse the owner's `status`.
    fn wait_for_replicas_on(&self, router_count: usize, tab_count: usize) {
        let is_replicated = |status: &&Value| {
            let statistics = &status["statistics"];
            statistics["tabs"]["counted_count"] == tab_count
                && statistics["health"]["pack_count"] != 0
                && statistics["health"]["under_replicated_pack_count"] == 0
        };
        wait_until(&format!("{tab_count} tabs hold three replicas of every pack"), || {
            self.list_statuses().iter().filter(is_replicated).count() == router_count
        });
    }

    fn assert_repair_after_killing(&self, holder: &Node, router_count: usize) {
        holder.send_signal(Signal::KILL);
        self.wait_for_replicas_on(router_count, TAB_COUNT - 1);
    }

    #[track_caller]
    fn assert_download_fails(&self, link: &str, expected: &str) {
        self.cluster.assert_failure(&["download", link, "--output=denied.bin"], expected);
    }
}

#[test]
fn restarted_router_repairs_but_delivers_no_link_that_was_revoked_while_it_was_down() {
    let mut fixture = Fixture::start(3);
    let ([leader, follower, stale], holder) = (fixture.list_roles(), fixture.find_first_holder());
    fixture.routers[stale].stop(Signal::KILL);
    let revoked_link = fixture.revoke_new_link();
    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[follower].stop(Signal::KILL);
    fixture.routers[stale].start();
    fixture.wait_for_replicas_on(1, TAB_COUNT);
    fixture.assert_session_is_refused(&revoked_link, "has restarted");
    fixture.assert_repair_after_killing(&holder, 1);

    fixture.routers[follower].start();
    fixture.list_roles();
    wait_until("both routers are ready", || {
        fixture.list_statuses().iter().filter(|status| status["is_ready"] == true).count() == 2
    });
    // The router has caught up, so it now serves without a leader as any running router does.
    fixture.routers[follower].stop(Signal::KILL);
    fixture.assert_download_fails(&revoked_link, "revoked");
    fixture.assert_files_are_readable();
}

#[test]
fn rebooted_router_leaves_viewers_and_tabs_to_a_running_router_with_later_titles() {
    let mut fixture = Fixture::start(3);
    let [_, follower, stale] = fixture.list_roles();
    fixture.routers[stale].stop(Signal::KILL);
    fixture.save_file();
    let revoked_link = fixture.revoke_new_link();
    fixture.routers[follower].stop(Signal::KILL);
    fixture.routers[stale].clear_shared_memory();
    fixture.routers[stale].start();
    fixture.wait_for_replicas_on(2, TAB_COUNT);

    // Each command chooses its first router at random.
    for _ in 0..8 {
        fixture.assert_download_fails(&revoked_link, "revoked");
        fixture.assert_files_are_readable();
    }
    let holder = fixture.cluster.list_holders(&fixture.files[1].0.title_id)[0][0];
    fixture.assert_repair_after_killing(holder, 2);
    let status = fixture.list_statuses().into_iter().find(|status| status["id"] == stale).unwrap();
    assert_eq!(status["statistics"]["network"]["session_count"], 0);
    assert_eq!(fixture.find_leader(), None);
}

#[test]
fn restarted_router_serves_alone_if_every_commit_needed_it() {
    let mut fixture = Fixture::start(2);
    fixture.assert_recovery(2);
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers[1].start();
    fixture.wait_for_replicas_on(1, TAB_COUNT);
    fixture.assert_files_are_readable();
    assert_eq!(fixture.find_leader(), None);
}

#[test]
fn rebooted_routers_repair_beside_a_dead_voter_and_serve_once_confirmed() {
    let mut fixture = Fixture::start(3);
    let holder = fixture.find_first_holder();
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    for router in &mut fixture.routers[..2] {
        router.clear_shared_memory();
        router.start();
    }
    wait_until("both routers wait for a leader and name the command", || {
        let is_waiting = |status: &&Value| {
            status["reason"].to_string().contains("until a leader")
                && status["recovery"].to_string().contains("routers confirm")
        };
        fixture.list_statuses().iter().filter(is_waiting).count() == 2
    });
    fixture.wait_for_replicas_on(2, TAB_COUNT);
    // Either volume may be rolled back, and the dead voter may have a revocation of this link.
    fixture.assert_session_is_refused(&fixture.files[0].0.link, "has restarted");
    fixture.assert_repair_after_killing(&holder, 2);
    assert_eq!(fixture.find_leader(), None);

    fixture.cluster.run_command(&["routers", "confirm", "0"]);
    fixture.cluster.run_command(&["routers", "confirm", "1"]);
    fixture.list_roles();
    fixture.assert_files_are_readable();
    fixture.cluster.run_command(&["routers", "remove", "2"]);
    fixture.save_file();
    fixture.assert_recovery(2);
}

#[test]
fn download_waits_for_a_leader_if_the_only_router_lacks_its_revision() {
    let mut fixture = Fixture::start(3);
    let [leader, follower, stale] = fixture.list_roles();
    fixture.routers[stale].send_signal(Signal::STOP);
    fixture.save_file();
    [leader, follower].into_iter().for_each(|index| fixture.routers[index].stop(Signal::KILL));
    fixture.routers[stale].send_signal(Signal::CONT);
    let log_path = fixture.cluster.get_path("download.log");
    let mut command =
        fixture.cluster.create_command(&["download", &fixture.files[1].0.link, "--output=a.bin"]);
    command.stdout(Stdio::null()).stderr(fs::File::create(&log_path).unwrap());
    let mut download = ChildGuard(command.spawn().unwrap());
    wait_until("the download retries or ends", || {
        fs::read_to_string(&log_path).unwrap().contains("retrying")
            || download.0.try_wait().unwrap().is_some()
    });
    [leader, follower].into_iter().for_each(|index| fixture.routers[index].start());
    assert!(download.0.wait().unwrap().success());
}
