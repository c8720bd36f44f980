//! Clusters whose archive node follows the catalog's log.

use std::{
    fs,
    sync::mpsc,
    thread::{self, sleep},
    time::Duration,
};

use blindcast_format::PublicKey;
use blindcast_router::{OperatorClient, create_runtime};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    fixture::{Fixture, OBSERVATION_TIME},
    router::Router,
    support::{ChildGuard, Cluster, Node, wait_until},
};

pub(crate) const CONFLICT_REASON: &str = "has confirmed commands";

fn start_with_archive(router_count: usize) -> (Fixture, Node) {
    let routers = format!("--routers={router_count}");
    let cluster = Cluster::start_with(&[&routers, "--tabs=6", "--archive=archive"], &[]);
    let description = fs::read(cluster.get_path("cluster/cluster.json")).unwrap();
    let mut description: Value = serde_json::from_slice(&description).unwrap();
    (Fixture::with_cluster(cluster), serde_json::from_value(description["archive"].take()).unwrap())
}

fn restart_node(fixture: &Fixture, node: &Node) -> ChildGuard {
    let mut command = node.create_restart_command();
    ChildGuard(command.current_dir(fixture.cluster.get_path("")).spawn().unwrap())
}

fn get_archive_status(fixture: &Fixture) -> Value {
    fixture.cluster.run_command(&["archives", "list"])["archives"][0].clone()
}

pub(crate) fn lose_routers(fixture: &mut Fixture) {
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers.iter().for_each(Router::wipe);
}

fn wait_for_title_state(fixture: &Fixture, expected: &str) {
    wait_until(&format!("the worst title is {expected}"), || {
        let output = fixture.cluster.create_command(&["catalog", "titles"]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["titles"][0]["state"] == expected
    });
}

fn check_total_loss(restore_arguments: &[&str]) {
    let (mut fixture, archive) = start_with_archive(3);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    fixture.save_file();
    let revoked_link = fixture.revoke_new_link();
    archive.send_signal(Signal::KILL);
    fixture.cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    lose_routers(&mut fixture);
    fixture.cluster.tabs.iter().for_each(|tab| fs::remove_dir_all(&tab.data_dir).unwrap());

    let argument = fixture.get_config_argument(1);
    fixture.cluster.run_command(&[&["catalog", "restore", &argument], restore_arguments].concat());
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.routers[1].wait_for_response("/ready", "the restore waits");
    let _archive = restart_node(&fixture, &archive);
    wait_for_title_state(&fixture, "archive_only");
    let _tabs: Vec<_> =
        fixture.cluster.tabs.iter().map(|tab| restart_node(&fixture, tab)).collect();
    fixture.assert_recovery(3);
    wait_for_title_state(&fixture, "safe");
    fixture.cluster.assert_failure(&["download", &revoked_link, "--output=revoked"], "revoked");
    fixture.save_file();
}

#[test]
fn restore_of_an_old_backup_loses_no_title_and_no_revocation() {
    check_total_loss(&["catalog.backup"]);
}

#[test]
fn restore_needs_no_backup() {
    check_total_loss(&[]);
}

fn start_archive(fixture: &Fixture) -> ChildGuard {
    start_archive_in(fixture, "archive")
}

pub(crate) fn start_archive_in(fixture: &Fixture, store: &str) -> ChildGuard {
    start_archive_with(fixture, store, &[])
}

pub(crate) fn start_archive_with(fixture: &Fixture, store: &str, options: &[String]) -> ChildGuard {
    ChildGuard(create_archive_command(fixture, store).args(options).spawn().unwrap())
}

pub(crate) fn create_archive_command(fixture: &Fixture, store: &str) -> std::process::Command {
    let cluster = &fixture.cluster;
    let reply = cluster.run_command(&["catalog", "archive-token", &fixture.get_config_argument(0)]);
    let url = cluster.routers[0].url.as_ref().unwrap();
    let mut command = cluster.create_command(&["archive", "--store", store, "--router", url]);
    fs::write(cluster.get_path("archive.token"), reply["token"].as_str().unwrap()).unwrap();
    command.env("XDG_STATE_HOME", cluster.get_path("state")).arg("--token-file=archive.token");
    command
}

/// Restores a backup that predates an archive, which is down and has a later title and a later
/// revocation. Returns the revoked link too.
fn restore_with_unlisted_archive(options: &[&str]) -> (Fixture, String) {
    let mut fixture = Fixture::start(1);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    let archive = start_archive(&fixture);
    wait_until("the archive is enrolled", || get_archive_status(&fixture)["is_online"] == true);
    let revoked_link = fixture.revoke_new_link();
    fixture.save_file();
    drop(archive);
    lose_routers(&mut fixture);
    let restore = ["catalog", "restore", "catalog.backup", &fixture.get_config_argument(0)];
    fixture.cluster.run_command(&[&restore, options].concat());
    fixture.routers[0].start();
    (fixture, revoked_link)
}

#[test]
fn restore_waits_for_an_archive_that_the_backup_does_not_list() {
    let (fixture, revoked_link) = restore_with_unlisted_archive(&[]);
    fixture.routers[0].wait_for_response("/ready", "the restore waits");
    sleep(OBSERVATION_TIME);
    fixture.routers[0].wait_for_response("/ready", "--backup-only");
    let _archive = start_archive(&fixture);
    fixture.assert_recovery(1);
    fixture.cluster.assert_failure(&["download", &revoked_link, "--output=revoked"], "revoked");
}

#[test]
fn cluster_serves_nothing_while_an_enrolled_archive_has_commands_that_it_lacks() {
    let (mut fixture, revoked_link) = restore_with_unlisted_archive(&["--backup-only"]);
    fixture.files.pop();
    fixture.assert_recovery(1);
    let _archive = start_archive(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    assert_eq!(fixture.list_statuses()[0]["statistics"]["network"]["session_count"], 0);
    let cluster = &fixture.cluster;
    fixture.assert_session_is_refused(&revoked_link, CONFLICT_REASON);
    cluster.assert_failure(&["catalog", "collect-unknown"], CONFLICT_REASON);

    let status = get_archive_status(&fixture);
    cluster.run_command(&["archives", "retire", "--force", status["key"].as_str().unwrap()]);
    fixture.assert_recovery(1);
}

/// Returns the previous content of the configuration file.
fn restart_with_new_secret(router: &mut Router) -> String {
    router.stop(Signal::KILL);
    let config = fs::read_to_string(&router.config_path).unwrap();
    let secret = hex::encode(router.config.cluster_secret.as_bytes());
    assert!(config.contains(&secret));
    fs::write(&router.config_path, config.replace(&secret, &"6b".repeat(32))).unwrap();
    router.start();
    router.wait_for_response("/ready", "200 OK");
    config
}

#[test]
fn conflict_is_reported_after_a_restore_with_a_new_cluster_secret() {
    let (mut fixture, revoked_link) = restore_with_unlisted_archive(&["--backup-only"]);
    restart_with_new_secret(&mut fixture.routers[0]);
    let _archive = start_archive(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.assert_session_is_refused(&revoked_link, CONFLICT_REASON);
    fixture.cluster.assert_failure(&["catalog", "collect-unknown"], CONFLICT_REASON);
}

#[test]
fn position_under_an_unknown_cluster_secret_raises_an_alert_and_stops_deletion() {
    let mut fixture = Fixture::start(1);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    let first_config = restart_with_new_secret(&mut fixture.routers[0]);
    let archive = start_archive(&fixture);
    wait_until("the archive is enrolled", || get_archive_status(&fixture)["is_online"] == true);
    fixture.revoke_new_link();
    drop(archive);
    lose_routers(&mut fixture);
    fs::write(&fixture.routers[0].config_path, first_config).unwrap();
    fixture.restore_catalog(&["catalog.backup", "--backup-only"]);
    fixture.routers[0].wait_for_response("/ready", "200 OK");
    let _archive = start_archive(&fixture);
    wait_until("the router reports the archive's position", || {
        fixture.list_statuses()[0]["unverified_conflict_count"] == 1
    });
    assert_eq!(get_archive_status(&fixture)["is_unverified"], true);
    fixture.cluster.assert_failure(&["catalog", "collect-unknown"], CONFLICT_REASON);
    fixture.assert_files_are_readable();
}

#[test]
fn conflict_outlasts_a_restart_while_the_archive_is_down() {
    let (mut fixture, revoked_link) = restore_with_unlisted_archive(&["--backup-only"]);
    fixture.files.pop();
    fixture.assert_recovery(1);
    let archive = start_archive(&fixture);
    wait_until("the archive has learned of the conflict", || {
        let mut entries = fs::read_dir(fixture.cluster.get_path("archive")).unwrap();
        entries.any(|entry| entry.unwrap().file_name().to_str().unwrap().contains("conflict"))
    });
    drop(archive);
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.assert_session_is_refused(&revoked_link, CONFLICT_REASON);
}

#[test]
fn takedown_applies_while_the_archive_is_down_and_retirement_ends_the_wait() {
    let (mut fixture, archive) = start_with_archive(1);
    let key = get_archive_status(&fixture)["key"].as_str().unwrap().to_owned();
    let upload = fixture.files[0].0.clone();
    let lift = ["catalog", "takedown", "--lift", &upload.title_id];
    assert_eq!(fixture.cluster.run_command(&lift)["is_archive_pending"], false);
    archive.send_signal(Signal::KILL);
    let reply = fixture.cluster.run_command(&["catalog", "takedown", &upload.title_id]);
    assert_eq!(reply["is_archive_pending"], true);
    fixture.cluster.assert_failure(&["download", &upload.link, "--output=file"], "taken");

    fixture.cluster.run_command(&["archives", "retire", &key]);
    assert_eq!(get_archive_status(&fixture)["is_retired"], true);
    assert_eq!(fixture.cluster.run_command(&lift)["is_archive_pending"], false);
    fixture.save_file();
    fixture.cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_for_title_state(&fixture, "lost");
}

#[test]
fn title_is_not_lost_while_its_archive_is_offline() {
    let (fixture, archive) = start_with_archive(1);
    fixture.cluster.tabs.iter().chain([&archive]).for_each(|node| node.send_signal(Signal::KILL));
    wait_for_title_state(&fixture, "archive_offline");
    let status = fixture.cluster.run_command(&["status", &fixture.files[0].0.title_id]);
    assert_eq!(status["state"], "archive_offline");
    let _archive = restart_node(&fixture, &archive);
    wait_for_title_state(&fixture, "archive_only");
}

#[test]
fn archive_does_not_follow_a_cluster_that_was_rolled_back() {
    let (mut fixture, _archive) = start_with_archive(1);
    let argument = fixture.get_config_argument(0);
    fixture.routers[0].stop(Signal::TERM);
    let old_disk = fixture.routers[0].read_disk();
    fixture.routers[0].start();
    fixture.save_file();
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].write_disk(&old_disk);
    fixture.cluster.run_command(&["catalog", "confirm-directory", &argument]);
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    assert_eq!(get_archive_status(&fixture)["is_conflicting"], true);

    lose_routers(&mut fixture);
    fixture.cluster.run_command(&["catalog", "restore", &argument]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
}

#[test]
fn restore_proceeds_without_a_lost_archive_only_on_request() {
    let (mut fixture, archive) = start_with_archive(1);
    let key = get_archive_status(&fixture)["key"].as_str().unwrap().to_owned();
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    archive.send_signal(Signal::KILL);
    lose_routers(&mut fixture);
    let restore = ["catalog", "restore", "catalog.backup", &fixture.get_config_argument(0)];
    fixture.cluster.run_command(&restore);
    fixture.routers[0].start();
    fixture.routers[0].wait_for_response("/ready", &format!("--without-archive {key}"));
    fixture.routers[0].stop(Signal::TERM);
    fixture
        .cluster
        .run_command(&[&restore[..], &["--without-archive", &key, "--backup-only"]].concat());
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    fixture.save_file();
}

#[test]
fn verification_finds_a_pack_without_an_intact_copy() {
    let (fixture, archive) = start_with_archive(1);
    let cluster = &fixture.cluster;
    cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    let verify = ["catalog", "verify", "catalog.backup", "--store=archive"];
    wait_until("all packs are archived", || {
        cluster.create_command(&verify).output().unwrap().status.success()
    });

    let title_id = &fixture.files[0].0.title_id;
    let status = cluster.run_command(&["status", title_id]);
    let pack_id = status["packs"][0]["id"].as_str().unwrap();
    let mut paths =
        fs::read_dir(cluster.get_path("archive")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.to_str().unwrap().contains(pack_id)).unwrap();
    // A running archive could repair the pack.
    archive.send_signal(Signal::KILL);
    let mut record = fs::read(&path).unwrap();
    *record.last_mut().unwrap() ^= 1;
    fs::write(path, record).unwrap();
    cluster.assert_failure(&verify, &format!("title {title_id}: 1"));

    let holder_id = status["packs"][0]["holders"][0].as_str();
    let holder = cluster.tabs.iter().find(|tab| tab.id.as_deref() == holder_id).unwrap();
    let inventory = cluster.run_command(&["verify-store", holder.data_dir.to_str().unwrap()]);
    fs::write(cluster.get_path("tab.json"), inventory.to_string()).unwrap();
    let reply = cluster.run_command(&[&verify[..], &["--inventory=tab.json"]].concat());
    assert_eq!(reply["pack_count"], status["pack_count"]);
}

fn inject_random_fault(
    fixture: &mut Fixture,
    archive: &Node,
    process: &mut Option<ChildGuard>,
    rng: &mut StdRng,
) {
    let router = &mut fixture.routers[rng.random_range(0..3)];
    let duration = Duration::from_millis(rng.random_range(0..2500));
    match rng.random_range(0..4) {
        0 => {
            *process = None;
            thread::sleep(duration);
            *process = Some(restart_node(fixture, archive));
        }
        1 => {
            router.send_signal(Signal::STOP);
            thread::sleep(duration);
            router.send_signal(Signal::CONT);
        }
        kind => {
            router.stop(Signal::KILL);
            if kind == 3 {
                router.wipe();
            }
            thread::sleep(duration);
            router.start();
        }
    }
}

/// Enrolls members without a pause while routers and the archive fail, and then loses every router.
fn check_random_faults(seed: u64) {
    let ((mut fixture, archive), mut rng) = (start_with_archive(3), StdRng::seed_from_u64(seed));
    archive.send_signal(Signal::KILL);
    wait_until("the routers have no archive", || {
        fixture.list_statuses()[0]["statistics"]["tabs"]["archive_count"] == 0
    });
    let mut process = Some(restart_node(&fixture, &archive));
    let text = fs::read_to_string(fixture.cluster.get_path("cluster/operator.toml")).unwrap();
    let client = OperatorClient::from_config(&toml::from_str(&text).unwrap()).unwrap();
    let (runtime, (sender, confirmed_keys)) = (create_runtime().unwrap(), mpsc::channel());
    runtime.spawn(async move {
        loop {
            let key = PublicKey(rand::random());
            if client.set_member(key, "", 0).await.is_ok_and(|receipt| !receipt.is_archive_pending)
            {
                sender.send(key.to_string()).unwrap();
            }
        }
    });
    let first_key = confirmed_keys.recv_timeout(Duration::from_secs(120)).unwrap();
    for _ in 0..4 {
        fixture.cluster.run_command(&["routers", "wait", "--timeout=2m"]);
        inject_random_fault(&mut fixture, &archive, &mut process, &mut rng);
        thread::sleep(Duration::from_millis(rng.random_range(0..1000)));
    }
    drop(process);
    lose_routers(&mut fixture);
    drop(runtime);

    fixture.cluster.run_command(&["catalog", "restore", &fixture.get_config_argument(0)]);
    fixture.routers.iter_mut().for_each(Router::start);
    let _process = restart_node(&fixture, &archive);
    fixture.assert_recovery(3);
    let members = fixture.cluster.run_command(&["member", "list"]).to_string();
    let keys: Vec<_> = confirmed_keys.try_iter().chain([first_key]).collect();
    let lost_count = keys.iter().filter(|key| !members.contains(*key)).count();
    println!("seed {seed}: {lost_count} of {} confirmed commands are lost", keys.len());
    assert_eq!(lost_count, 0);
}

#[test]
fn random_faults_lose_no_confirmed_command() {
    check_random_faults(0);
}

#[test]
#[ignore = "takes about 10 minutes"]
fn many_random_faults_lose_no_confirmed_command() {
    (1..=40).for_each(check_random_faults);
}
