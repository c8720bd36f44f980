//! The retirement of archive nodes, and what later restores know of it.

use std::{
    fs,
    process::Stdio,
    thread::{self, sleep},
    time::Duration,
};

use blindcast_router::Secret;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    archived_catalog::{CONFLICT_REASON, lose_routers},
    fixture::{Fixture, OBSERVATION_TIME},
    rollbacks::{Archive, assert_restore_awaits_successor},
    support::wait_until,
};

const SUMMARY_PATH: &str = "cluster/operator.summary-v1.json";

#[test]
fn concurrent_retirements_keep_one_of_the_only_two_copies() {
    let fixture = Fixture::start(3);
    let cluster = &fixture.cluster;
    let archives = ["first", "second"].map(|store| Archive::enroll(&fixture, store));
    fixture.wait_for_complete_archives(2);
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    fixture.wait_for_tab_counts(&[("counted_count", 0)]);
    for round in 0..3 {
        fixture.wait_for_complete_archives(2);
        let commands = archives.each_ref().map(|archive| {
            let mut command = cluster.create_command(&["archives", "retire", &archive.key]);
            command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        });
        let outputs = commands.map(|command| command.wait_with_output().unwrap());
        let index = outputs.iter().position(|output| output.status.success()).unwrap();
        let message = String::from_utf8_lossy(&outputs[1 - index].stderr);
        assert!(message.contains("has the only copy"), "round {round}: {outputs:?}");
        cluster.run_command(&["archives", "add", &archives[index].key]);
    }
}

/// Requires that a restore waits for the successor of `retired`, which is stopped.
fn assert_restore_ignores_archive(mut fixture: Fixture, retired: Archive) {
    let successor = Archive::enroll(&fixture, "second");
    let revoked_link = fixture.revoke_new_link();
    fixture.save_file();
    assert_restore_awaits_successor(fixture, retired, successor, &revoked_link);
}

/// Changes the configuration of the first router, which is stopped.
fn replace_cluster_secret(fixture: &mut Fixture) {
    let router = &mut fixture.routers[0];
    router.config.cluster_secret = Secret::generate();
    blindcast_process::files::write_toml(&router.config_path, &router.config).unwrap();
}

fn start_with_backup() -> (Fixture, Archive) {
    let fixture = Fixture::start(1);
    let archive = Archive::enroll(&fixture, "first");
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    (fixture, archive)
}

#[test]
fn archive_that_a_restore_skipped_stays_retired_under_a_new_cluster_secret() {
    let (mut fixture, mut archive) = start_with_backup();
    archive.process = None;
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[
        "catalog.backup",
        "--backup-only",
        "--without-archive",
        &archive.key,
    ]);
    fixture.routers[0].wait_for_response("/ready", "200 OK");
    fixture.routers[0].stop(Signal::KILL);
    replace_cluster_secret(&mut fixture);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    assert_restore_ignores_archive(fixture, archive);
}

#[test]
fn retirement_that_only_the_catalog_records_is_known_to_a_later_restore() {
    let (fixture, mut archive) = start_with_backup();
    archive.process = None;
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    // As on another machine.
    fs::remove_file(fixture.cluster.get_path(SUMMARY_PATH)).unwrap();
    fixture.wait_for_routers();
    assert_restore_ignores_archive(fixture, archive);
}

#[test]
fn retirement_that_the_list_of_0_3_0_records_is_known_to_a_restore_after_the_upgrade() {
    let (mut fixture, mut retired) = start_with_backup();
    retired.process = None;
    fixture.cluster.run_command(&["archives", "retire", &retired.key]);
    let list_path = fixture.cluster.get_path("cluster/retired-archives-v1.json");
    fs::remove_file(fixture.cluster.get_path(SUMMARY_PATH)).unwrap();
    fs::write(&list_path, format!("[{:?}]", retired.key)).unwrap();
    fixture.wait_for_routers();
    assert!(!list_path.exists());
    lose_routers(&mut fixture);
    retired.start(&fixture);
    fixture.restore_catalog(&[]);
    fixture.routers[0].wait_for_response("/ready", &format!("{}, which was retired", retired.key));
}

/// Restores into the directory `rehearsal`, with another address and `cluster_secret`.
fn rehearse_restore(fixture: &Fixture, skipped: &Archive) {
    let config = format!(
        "id = 0\ndata_directory = \"rehearsal\"\nlisten_address = \"127.0.0.1:1\"\n\
         cluster_secret = \"{}\"\n",
        Secret::generate().to_hex()
    );
    fs::write(fixture.cluster.get_path("rehearsal.toml"), config).unwrap();
    let restore = ["catalog", "restore", "catalog.backup", "--config-file=rehearsal.toml"];
    let options = ["--backup-only", "--without-archive", &skipped.key];
    fixture.cluster.run_command(&[&restore[..], &options].concat());
}

#[test]
fn archive_that_a_rehearsal_skipped_supplies_the_real_restore() {
    let (mut fixture, archive) = start_with_backup();
    rehearse_restore(&fixture, &archive);
    fixture.save_file();
    fixture.wait_for_routers();
    lose_routers(&mut fixture);
    fixture.restore_catalog(&["catalog.backup"]);
    fixture.assert_recovery(1);
}

#[test]
fn archive_that_a_rehearsal_skipped_is_retired_once_that_cluster_replaces_the_running_one() {
    let (mut fixture, mut archive) = start_with_backup();
    rehearse_restore(&fixture, &archive);
    archive.process = None;
    lose_routers(&mut fixture);
    let directory = &fixture.routers[0].config.data_directory;
    fs::rename(fixture.cluster.get_path("rehearsal"), directory).unwrap();
    replace_cluster_secret(&mut fixture);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    assert_restore_ignores_archive(fixture, archive);
}

#[test]
fn restarted_router_does_not_take_an_archive_for_offline() {
    let (mut fixture, archive) = start_with_backup();
    fixture.wait_for_complete_archives(1);
    fixture.cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    let pid = Pid::from_child(&archive.process.as_ref().unwrap().0);
    kill_process(pid, Signal::STOP).unwrap();
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].start();
    fixture.wait_for_routers();
    thread::scope(|scope| {
        scope.spawn(|| {
            fixture.cluster.assert_failure(&["archives", "retire", &archive.key], "the only copy");
        });
        sleep(Duration::from_secs(2));
        kill_process(pid, Signal::CONT).unwrap();
    });
}

/// Rolls the router back past the revocation of the first file's link, which the archive has.
fn start_with_conflict() -> (Fixture, Archive) {
    let (mut fixture, archive) = start_with_backup();
    let disks = fixture.snapshot_routers();
    let upload = &fixture.files[0].0;
    wait_until("the revocation is archived", || {
        let reply =
            fixture.cluster.run_command(&["revoke", &upload.title_id, "--link", &upload.link]);
        reply["is_archive_pending"] == false
    });
    fixture.reboot_routers(&disks);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    (fixture, archive)
}

#[test]
fn routers_that_refuse_all_nodes_conclude_nothing_about_their_copies() {
    let (mut fixture, mut archive) = start_with_backup();
    let disks = fixture.snapshot_routers();
    fixture.save_file();
    archive.process = None;
    fixture.reboot_routers(&disks);
    wait_until("the router repairs", || {
        let is_coordinating =
            |status: &serde_json::Value| status["statistics"]["repair"]["is_coordinating"] == true;
        fixture.list_statuses().iter().any(is_coordinating)
    });
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.wait_for_tab_counts(&[("counted_count", 0), ("archive_count", 0)]);
    sleep(OBSERVATION_TIME / 2);
    fixture.cluster.assert_failure(&["catalog", "titles"], "waiting for tabs");
}

#[test]
fn running_archive_that_is_ahead_of_the_routers_is_retired_only_by_force() {
    let (fixture, archive) = start_with_conflict();
    fixture.routers[0].wait_for_response("/ready", "archives retire --force");
    fixture.wait_for_tab_counts(&[("archive_count", 0)]);
    fixture.cluster.assert_failure(&["archives", "retire", &archive.key], "--force");
}

#[test]
fn restore_of_only_a_backup_does_not_end_on_the_log_of_a_retired_archive() {
    let (mut fixture, archive) = start_with_conflict();
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    lose_routers(&mut fixture);
    fixture.restore_catalog(&["catalog.backup", "--backup-only"]);
    sleep(OBSERVATION_TIME);
    fixture.routers[0].wait_for_response("/ready", &format!("{}, which was retired", archive.key));
    fixture.routers[0].stop(Signal::TERM);
    fixture.restore_catalog(&["catalog.backup", "--without-archive", &archive.key]);
    fixture.assert_recovery(1);
}

#[test]
fn restore_ends_on_the_log_of_an_archive_that_another_machine_readmitted() {
    let (mut fixture, archive) = start_with_backup();
    let summary_path = fixture.cluster.get_path(SUMMARY_PATH);
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    let outdated_summary = fs::read(&summary_path).unwrap();
    fixture.cluster.run_command(&["archives", "add", &archive.key]);
    fixture.wait_for_complete_archives(1);
    fixture.save_file();
    fs::write(&summary_path, outdated_summary).unwrap();
    lose_routers(&mut fixture);
    fixture.restore_catalog(&["catalog.backup"]);
    fixture.assert_recovery(1);
}

/// Loses the routers. The first archive is retired and has a second file, which the other lacks.
fn start_with_lagging_archive() -> (Fixture, [Archive; 2]) {
    let (mut fixture, retired) = start_with_backup();
    let mut lagging = Archive::enroll(&fixture, "second");
    fixture.wait_for_complete_archives(2);
    lagging.process = None;
    fixture.save_file();
    fixture.cluster.run_command(&["archives", "retire", "--force", &retired.key]);
    wait_until("the archive knows that it is retired", || {
        fixture.cluster.get_path("first/catalog-retired").exists()
    });
    lose_routers(&mut fixture);
    lagging.start(&fixture);
    (fixture, [retired, lagging])
}

fn check_discarding_of_adopted_log(first_options: &[&str], is_listed: bool) {
    let (mut fixture, [retired, _lagging]) = start_with_lagging_archive();
    if !is_listed {
        fs::remove_file(fixture.cluster.get_path(SUMMARY_PATH)).unwrap();
    }
    fixture.restore_catalog(first_options);
    fixture.routers[0].wait_for_response("/ready", &format!("{}, which was retired", retired.key));
    fixture.routers[0].stop(Signal::TERM);
    fixture.restore_catalog(&["--without-archive", &retired.key]);
    fixture.files.pop();
    fixture.assert_recovery(1);
}

#[test]
fn repeated_restore_discards_the_adopted_log_of_a_retired_archive() {
    check_discarding_of_adopted_log(&[], false);
}

#[test]
fn repeated_restore_returns_to_its_backup_to_discard_the_log_of_a_retired_archive() {
    check_discarding_of_adopted_log(&["catalog.backup"], true);
}

#[test]
fn lagging_archive_does_not_let_a_restore_end_on_the_log_of_a_retired_one() {
    let (mut fixture, [retired, _lagging]) = start_with_lagging_archive();
    fixture.restore_catalog(&["catalog.backup"]);
    sleep(OBSERVATION_TIME);
    fixture.routers[0].wait_for_response("/ready", &format!("{}, which was retired", retired.key));
}
