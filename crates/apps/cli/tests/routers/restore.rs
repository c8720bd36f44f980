//! Backups of the catalog, and clusters that are restored from them.

use std::{fs, process::Stdio, thread::sleep};

use blindcast_format::PublicKey;
use blindcast_router::Secret;
use rustix::process::Signal;

use crate::{
    archived_catalog::lose_routers,
    fixture::{Fixture, OBSERVATION_TIME, list_pack_paths},
    rollbacks::Archive,
    router::Router,
    support::{ChildGuard, wait_until},
};

#[test]
fn lost_operator_key_is_replaced_from_a_stopped_router() {
    let mut fixture = Fixture::start(1);
    fixture.routers[0].stop(Signal::TERM);
    let (operator_path, argument) =
        (fixture.cluster.get_path("cluster/operator.toml"), fixture.get_config_argument(0));
    fs::rename(operator_path, fixture.cluster.get_path("old.toml")).unwrap();
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup", &argument]);
    fixture.routers[0].wipe();
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--replace-operator",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    fixture
        .cluster
        .assert_failure(&["member", "list", "--operator-file=old.toml"], "not signed by");
}

#[test]
fn operator_is_not_replaced_with_the_key_that_the_backup_already_has() {
    let mut fixture = Fixture::start(1);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    let argument = fixture.get_config_argument(0);
    let restore = ["catalog", "restore", "catalog.backup", "--replace-operator", &argument];
    fixture.cluster.assert_failure(&restore, "would replace nothing");
    // A pending restore can be repeated with the file that it has created.
    let restore = [&restore[..], &["--operator-file=new.toml", "--backup-only"]].concat();
    for expected in [true, false] {
        assert_eq!(fixture.cluster.run_command(&restore)["is_operator_key_new"], expected);
    }
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", "200 OK");
    fixture.cluster.run_command(&["member", "list", "--operator-file=new.toml"]);
    fixture.cluster.assert_failure(&["member", "list"], "not signed by");
}

#[test]
fn restored_catalog_serves_its_titles_and_keeps_later_packs() {
    let mut fixture = Fixture::start(3);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    fixture.save_file();
    let (lost_upload, _) = fixture.files.pop().unwrap();
    let status = fixture.cluster.run_command(&["status", &lost_upload.title_id]);
    let lost_pack_id = status["packs"][0]["id"].as_str().unwrap();
    let count_lost_replicas = |fixture: &Fixture| {
        let entries =
            fixture.cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap());
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.contains(lost_pack_id)).count()
    };
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));

    let argument = fixture.get_config_argument(1);
    fixture.cluster.assert_failure(
        &["catalog", "restore", "catalog.backup", &argument],
        "already has a catalog",
    );
    fixture.routers[..2].iter().for_each(Router::wipe);
    let backup = fs::read(fixture.cluster.get_path("catalog.backup")).unwrap();
    let mut flipped = backup.clone();
    flipped[backup.len() / 2] ^= 1;
    for bytes in [&flipped[..], &backup[..backup.len() - 36]] {
        fs::write(fixture.cluster.get_path("damaged.backup"), bytes).unwrap();
        fixture
            .cluster
            .assert_failure(&["catalog", "restore", "damaged.backup", &argument], "the backup is");
    }
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[..2].iter_mut().for_each(Router::start);
    wait_until("two routers run", || fixture.list_statuses().len() == 2);
    fixture.cluster.assert_failure(&["router", &fixture.get_config_argument(2)], "was restored");
    fixture.routers[2].wipe();
    fixture.routers[2].start();
    wait_until("three routers run", || fixture.list_statuses().len() == 3);
    fixture.assert_recovery(3);
    fixture
        .cluster
        .assert_failure(&["download", &lost_upload.link, "--output=lost"], "not in the catalog");

    sleep(OBSERVATION_TIME);
    assert!(count_lost_replicas(&fixture) >= 3, "tabs deleted unknown packs");
    fixture.cluster.run_command(&["catalog", "collect-unknown"]);
    wait_until("tabs delete the unknown packs", || count_lost_replicas(&fixture) == 0);
    fixture.save_file();
    fixture.assert_recovery(3);
}

#[test]
fn routers_that_keep_their_directories_and_quorum_exit_beside_a_restored_one() {
    let mut fixture = Fixture::start(3);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].wipe();
    fixture.list_roles();
    let argument = fixture.get_config_argument(0);
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[0].start();
    for router in &mut fixture.routers[1..] {
        router.wait_for_exit();
        assert!(fs::read_to_string(&router.log).unwrap().contains("was restored"));
    }
    // A supervisor restarts them, also while the restored router is down.
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[1..].iter_mut().for_each(Router::start);
    for router in &mut fixture.routers[1..] {
        router.wait_for_exit();
        assert!(fs::read_to_string(&router.log).unwrap().contains("successor-v1.json"));
    }
}

#[test]
fn router_with_an_abandoned_restore_waits_beside_a_later_one() {
    let mut fixture = Fixture::start(2);
    let mut archive = Archive::enroll(&fixture, "archive");
    lose_routers(&mut fixture);
    for index in 0..2 {
        fixture.cluster.run_command(&["catalog", "restore", &fixture.get_config_argument(index)]);
    }
    fixture.routers[1].start();
    fixture.routers[1].wait_for_response("/ready", "200 OK");
    archive.process = None;
    fixture.routers[0].start();
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", "dated after this restore");
    fixture.cluster.run_command(&["member", "list"]);
    // The wait outlasts a restart while the later cluster is down, and a repeat ends it.
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", "dated after this restore");
    fixture.routers[0].stop(Signal::KILL);
    fixture.restore_catalog(&[]);
    fixture.routers[1].wait_for_exit();
    assert!(fs::read_to_string(&fixture.routers[1].log).unwrap().contains("was restored"));
    fixture.routers[0].wait_for_response("/ready", "200 OK");
}

#[test]
fn abandoned_restore_that_ends_alone_serves_no_viewer_until_it_is_confirmed() {
    let mut fixture = Fixture::start(2);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    for index in 0..2 {
        let config = fixture.get_config_argument(index);
        let arguments = ["catalog", "restore", "catalog.backup", "--backup-only", &config];
        fixture.cluster.run_command(&arguments);
    }
    fixture.routers[1].start();
    fixture.routers[1].wait_for_response("/ready", "200 OK");
    fixture.assert_files_are_readable();
    fixture.routers[1].stop(Signal::KILL);
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", "a tab has seen a later restore");
    fixture.assert_session_is_refused(&fixture.files[0].0.link, "a tab has seen a later restore");
    fixture.cluster.run_command(&["routers", "confirm", "0"]);
    // The confirmation is in the catalog.
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
}

#[test]
fn restore_that_is_given_up_before_an_election_stays_given_up() {
    let mut fixture = Fixture::start(3);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers[2].wipe();
    let config = fixture.get_config_argument(2);
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--backup-only",
        &config,
    ]);
    fixture.routers[2].start();
    fixture.routers[2].wait_for_response("/ready", "200 OK");
    fixture.assert_files_are_readable();
    fixture.routers[2].stop(Signal::KILL);
    // Alone, router 0 has no leader.
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", "a tab has seen a later restore");
    fixture.cluster.run_command(&["routers", "confirm", "0"]);
    fixture.routers[1].start();
    wait_until("the new leader has logged the confirmation", || {
        fs::read_to_string(&fixture.routers[0].log).unwrap().contains("logged a discarded")
    });
    fixture.routers[..2].iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers[..2].iter_mut().for_each(Router::start);
    fixture.assert_files_are_readable();
}

#[test]
fn saved_summary_orders_a_restore_whose_clock_is_behind() {
    let mut fixture = Fixture::start(1);
    let _archive = Archive::enroll(&fixture, "archive");
    fixture.cluster.run_command(&["routers", "wait", "--count=1"]);
    lose_routers(&mut fixture);
    fixture.cluster.run_command(&["catalog", "restore", &fixture.get_config_argument(0)]);
    let path = fixture.routers[0].config.data_directory.join("pending-restore-v1.json");
    let mut pending: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    pending["command_time"] = 1.into();
    fs::write(path, pending.to_string()).unwrap();
    fixture.routers[0].start();
    fixture.assert_recovery(1);
}

#[test]
fn edit_that_a_restore_drops_while_it_waits_for_the_archive_is_saved_again() {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "archive");
    fixture.wait_for_complete_archives(1);
    archive.process = None;
    let get_title = |fixture: &Fixture| fixture.cluster.run_command(&["list"])["titles"][0].clone();
    let mut command =
        fixture.cluster.create_command(&["edit", &fixture.files[0].0.title_id, "--name=New"]);
    let mut edit = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    wait_until("the edit is committed", || get_title(&fixture)["revision_count"] == 2);
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    archive.start(&fixture);
    assert!(edit.0.wait().unwrap().success());
    assert_eq!(get_title(&fixture)["name"], "New");
}

#[test]
fn upload_that_continues_after_a_restore_leaves_no_orphans() {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "archive");
    fixture.wait_for_complete_archives(1);
    archive.process = None;
    fs::write(fixture.cluster.get_path("second.bin"), [7; 1000]).unwrap();
    let mut command = fixture.cluster.create_command(&["upload", "--raw", "second.bin"]);
    let mut upload = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    wait_until("the upload is committed", || {
        fixture.cluster.run_command(&["list"])["titles"][1].is_object()
    });
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    archive.start(&fixture);
    assert!(upload.0.wait().unwrap().success());
    wait_until("the tabs have only the archive's packs", || {
        let store = fixture.cluster.get_path("archive");
        let mut paths = fixture.cluster.tabs.iter().flat_map(|tab| list_pack_paths(&tab.data_dir));
        paths.all(|path| store.join(path.file_name().unwrap()).exists())
    });
}

#[test]
fn restored_router_is_ready_only_once_an_archive_has_its_new_operator() {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "archive");
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    fs::remove_file(fixture.cluster.get_path("cluster/operator.toml")).unwrap();
    fixture.restore_catalog(&["catalog.backup", "--replace-operator"]);
    fixture.routers[0].wait_for_response("/ready", "the restore waits for archive nodes");
    archive.process = None;
    let mut response = String::new();
    wait_until("the restore ends", || {
        response = fixture.routers[0].fetch_response("/ready").unwrap_or_default();
        response.contains("200 OK") || response.contains("has stored the restored catalog")
    });
    assert!(!response.contains("200 OK"));
    fixture.routers[0].stop(Signal::TERM);
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", "has stored the restored catalog");
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", "200 OK");
}

#[test]
fn copy_of_the_operator_file_reaches_only_the_rehearsal() {
    let fixture = Fixture::start(1);
    let (cluster, url) = (&fixture.cluster, fixture.routers[0].config.to_record().unwrap().url);
    cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    let config = format!(
        "id = 0\ndata_directory = \"rehearsal\"\nlisten_address = \"127.0.0.1:1\"\n\
         cluster_secret = \"{}\"\nrouter_urls = [\"{url}\"]\n",
        Secret::generate().to_hex()
    );
    fs::write(cluster.get_path("rehearsal.toml"), config).unwrap();
    fs::copy(cluster.get_path("cluster/operator.toml"), cluster.get_path("copy.toml")).unwrap();
    // The copy lacks a router of the running cluster, which the rehearsal's `router_urls` lists.
    let text = fs::read_to_string(cluster.get_path("copy.toml")).unwrap();
    fs::write(cluster.get_path("copy.toml"), text.replace(&url, "ws://127.0.0.1:2")).unwrap();
    for option in ["--operator-file=copy.toml", "--operator-file=cluster/operator.toml"] {
        let restore = ["catalog", "restore", "catalog.backup", "--config-file=rehearsal.toml"];
        cluster.run_command(&[&restore[..], &[option]].concat());
    }
    let text = fs::read_to_string(cluster.get_path("copy.toml")).unwrap();
    let copy: blindcast_router::OperatorConfig = toml::from_str(&text).unwrap();
    assert!(
        matches!(&copy.router_urls[..], [url] if url.trim_end_matches('/') == "ws://127.0.0.1:1")
    );
    cluster.assert_failure(&["member", "list", "--operator-file=copy.toml"], "127.0.0.1:1");
    cluster.run_command(&["member", "list"]);
}

#[test]
fn only_the_last_of_several_restores_keeps_running() {
    let mut fixture = Fixture::start(2);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    for index in 0..2 {
        let argument = fixture.get_config_argument(index);
        let restore = ["catalog", "restore", "catalog.backup", "--backup-only", &argument];
        fixture.cluster.run_command(&restore);
        fixture.routers[index].start();
        fixture.routers[index].wait_for_response("/ready", "200 OK");
    }
    fixture.routers[0].wait_for_exit();
    fixture.routers[0].wipe();
    fixture.routers[0].start();
    fixture.assert_recovery(2);
}

#[test]
fn repeated_restore_keeps_the_earlier_choices() {
    let mut fixture = Fixture::start(1);
    let argument = fixture.get_config_argument(0);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    let cluster = &fixture.cluster;
    fs::rename(cluster.get_path("cluster/operator.toml"), cluster.get_path("old.toml")).unwrap();
    let keys = [1, 2].map(|byte| PublicKey([byte; 32]).to_string());
    for (option, key) in ["--replace-operator", "--backup-only"].into_iter().zip(&keys) {
        let restore = ["catalog", "restore", "catalog.backup", &argument];
        cluster.run_command(&[&restore[..], &[option, "--without-archive", key]].concat());
    }
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    let cluster = &fixture.cluster;
    cluster.assert_failure(&["member", "list", "--operator-file=old.toml"], "not signed by");
    // The backup lists neither archive.
    let archives = cluster.run_command(&["archives", "list"])["archives"].take();
    for (index, key) in keys.iter().enumerate() {
        assert_eq!(archives[index]["key"], *key);
        assert_eq!(archives[index]["is_retired"], true);
    }
}

#[test]
fn backup_of_a_stopped_router_changes_no_file_and_has_the_unapplied_entries() {
    let mut fixture = Fixture::start(1);
    let backup = ["catalog", "backup", "--output=catalog.backup", &fixture.get_config_argument(0)];
    fixture.cluster.assert_failure(&backup, "already open");
    fixture.routers[0].stop(Signal::KILL);
    let mut old_catalog = fixture.routers[0].read_disk();
    old_catalog.retain(|(path, _)| path.ends_with("catalog.redb"));
    fixture.routers[0].start();
    fixture.save_file();
    fixture.routers[0].stop(Signal::KILL);
    // The state of a follower that has stored the upload's entries, and not learned of their commit.
    fixture.routers[0].write_disk(&old_catalog);
    let disk = fixture.routers[0].read_disk();
    fixture.cluster.run_command(&backup);
    assert!(fixture.routers[0].read_disk() == disk, "the backup changed the data directory");

    fixture.routers[0].wipe();
    let argument = fixture.get_config_argument(0);
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
}

#[test]
fn directory_without_its_log_is_restored_and_never_confirmed() {
    let mut fixture = Fixture::start(1);
    let argument = fixture.get_config_argument(0);
    fixture.routers[0].stop(Signal::KILL);
    // Byte 64 or 192 is the format version of the file's current commit slot.
    let path = fixture.routers[0].config.data_directory.join("raft.redb");
    let mut bytes = fs::read(&path).unwrap();
    (bytes[64], bytes[192]) = (2, 2);
    fs::write(path, bytes).unwrap();
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup", &argument]);
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", "damaged-1");
    fixture.routers[0].stop(Signal::TERM);
    fixture.cluster.assert_failure(&["catalog", "confirm-directory", &argument], "is lost");

    fixture.routers[0].wipe();
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
}

#[test]
fn bootstrap_is_refused_beside_a_running_cluster() {
    let mut fixture = Fixture::start(3);
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].wipe();
    let bootstrap = ["catalog", "bootstrap", &fixture.get_config_argument(0)];
    fixture.cluster.assert_failure(&bootstrap, "needs no bootstrap");
    fixture.routers[0].start();
    fixture.assert_recovery(3);
}

#[test]
fn bootstrap_refuses_the_operator_file_of_another_cluster() {
    let mut fixture = Fixture::start(1);
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].wipe();
    let bootstrap = ["catalog", "bootstrap", &fixture.get_config_argument(0)];
    fixture.cluster.assert_failure(&bootstrap, "invitations and tokens");
}
