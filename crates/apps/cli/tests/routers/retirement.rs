//! The retirement of archive nodes, and what later restores know of it.

use std::{fs, process::Stdio, thread::sleep};

use blindcast_router::Secret;
use rustix::process::Signal;

use crate::{
    archived_catalog::lose_routers,
    fixture::{Fixture, OBSERVATION_TIME},
    rollbacks::Archive,
};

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
fn assert_restore_ignores_archive(mut fixture: Fixture, mut retired: Archive) {
    let mut successor = Archive::enroll(&fixture, "second");
    let revoked_link = fixture.revoke_new_link();
    fixture.save_file();
    successor.process = None;
    lose_routers(&mut fixture);
    retired.start(&fixture);
    fixture.restore_catalog(&[]);
    sleep(OBSERVATION_TIME);
    fixture.routers[0].wait_for_response("/ready", "the restore waits");
    successor.start(&fixture);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&revoked_link, "revoked");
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
