//! Clusters whose routers are all rolled back, and the restores that must choose between two logs.

use std::{collections::BTreeSet, fs, net::TcpListener, process::Stdio, thread::sleep};

use blindcast_format::PublicKey;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    archived_catalog::{
        CONFLICT_REASON, create_archive_command, lose_routers, start_archive_in, start_archive_with,
    },
    fixture::{Fixture, OBSERVATION_TIME},
    router::{Disk, Router},
    support::{ChildGuard, wait_until},
};

const FORK_REASON: &str = "each have commands that the other lacks";

pub(crate) const CHECKPOINT_REASON: &str = "a tab has seen a withdrawal of access";

/// An archive node, which stops when `process` is dropped.
pub(crate) struct Archive {
    store: &'static str,
    pub(crate) key: String,
    pub(crate) process: Option<ChildGuard>,
}

impl Archive {
    pub(crate) fn enroll(fixture: &Fixture, store: &'static str) -> Self {
        let process = Some(start_archive_in(fixture, store));
        let mut archive = Self { store, key: String::new(), process };
        wait_until("the archive has the catalog", || {
            archive.get_status(fixture)["stored_index"].is_number()
        });
        archive.key = archive.get_status(fixture)["key"].as_str().unwrap().to_owned();
        archive
    }

    fn get_status(&self, fixture: &Fixture) -> Value {
        let reply = fixture.cluster.run_command(&["archives", "list"]);
        let mut statuses = reply["archives"].as_array().unwrap().iter();
        statuses.find(|status| status["name"] == self.store).cloned().unwrap_or_default()
    }

    pub(crate) fn start(&mut self, fixture: &Fixture) {
        self.process.get_or_insert_with(|| start_archive_in(fixture, self.store));
    }

    /// Stops the node and deletes its store.
    fn erase_store(&mut self, fixture: &Fixture) {
        self.process = None;
        fs::remove_dir_all(fixture.cluster.get_path(self.store)).unwrap();
    }

    fn list_files(&self, fixture: &Fixture) -> BTreeSet<String> {
        let entries = fs::read_dir(fixture.cluster.get_path(self.store)).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }
}

impl Fixture {
    pub(crate) fn snapshot_routers(&mut self) -> Vec<Disk> {
        self.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
        let disks = self.routers.iter().map(Router::take_snapshot).collect();
        self.routers.iter_mut().for_each(Router::start);
        self.wait_for_routers();
        disks
    }

    /// Without `disks`, this is a plain reboot.
    pub(crate) fn reboot_routers(&mut self, disks: &[Disk]) {
        self.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
        self.routers.iter().for_each(Router::clear_shared_memory);
        self.routers.iter().zip(disks).for_each(|(router, disk)| router.roll_back_volume(disk));
        self.routers.iter_mut().for_each(Router::start);
    }

    pub(crate) fn wait_for_routers(&self) {
        let count = format!("--count={}", self.routers.len());
        self.cluster.run_command(&["routers", "wait", "--timeout=2m", &count]);
    }

    /// Wrongly declares that no volume was rolled back.
    pub(crate) fn confirm_routers(&self) {
        wait_until("the router is ready", || {
            self.cluster.create_command(&["routers", "confirm", "0"]).output().unwrap();
            self.list_statuses().first().is_some_and(|status| status["is_ready"] == true)
        });
    }

    /// Returns the new member's key, and whether an archive has confirmed its enrollment.
    pub(crate) fn enroll_member(&self) -> (String, bool) {
        let key = PublicKey(rand::random());
        let reply = self.cluster.run_command(&["member", "add", &key.to_checked_text()]);
        (key.to_string(), reply["is_archive_pending"] == false)
    }

    /// Makes the log longer than `index` without an archive's confirmation.
    pub(crate) fn extend_log(&self, index: u64) {
        let title_id = &self.files[0].0.title_id;
        while self.list_statuses()[0]["catalog"]["applied_index"].as_u64().unwrap() <= index {
            let arguments = ["grant", title_id, "--expires=1h"];
            let grants = [(); 8].map(|()| {
                self.cluster.create_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
            });
            grants.into_iter().for_each(|mut grant| assert!(grant.wait().unwrap().success()));
        }
    }

    /// Returns the serial under which a tab stores the title's first pack.
    fn get_serial(&self, title_id: &str) -> String {
        let status = self.cluster.run_command(&["status", title_id]);
        let pack_id = status["packs"][0]["id"].as_str().unwrap();
        let entries = self.cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap());
        let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.find(|name| name.contains(pack_id)).unwrap().split('-').next().unwrap().to_owned()
    }

    pub(crate) fn restore_catalog(&mut self, options: &[&str]) {
        let command = ["catalog", "restore", &self.get_config_argument(0)];
        self.cluster.run_command(&[&command, options].concat());
        self.routers.iter_mut().for_each(Router::start);
    }

    #[track_caller]
    pub(crate) fn assert_link_fails(&self, link: &str, expected: &str) {
        self.cluster.assert_failure(&["download", link, "--output=denied.bin"], expected);
    }
}

/// The state after a rollback that took an upload and a revocation, which only `archive` has.
struct Rollback {
    archive: Archive,
    archived_index: u64,
    revoked_link: String,
}

fn roll_back_past_archive(fixture: &mut Fixture, mut archive: Archive) -> Rollback {
    let disks = fixture.snapshot_routers();
    fixture.save_file();
    let revoked_link = fixture.revoke_new_link();
    let archived_index = archive.get_status(fixture)["stored_index"].as_u64().unwrap();
    archive.process = None;
    fixture.reboot_routers(&disks);
    Rollback { archive, archived_index, revoked_link }
}

fn start_rolled_back_cluster(router_count: usize) -> (Fixture, Rollback) {
    let mut fixture = Fixture::start(router_count);
    let archive = Archive::enroll(&fixture, "first");
    let rollback = roll_back_past_archive(&mut fixture, archive);
    (fixture, rollback)
}

#[test]
fn rolled_back_routers_await_the_archive_and_a_restore_of_their_backup_adopts_its_log() {
    let (mut fixture, Rollback { mut archive, revoked_link, .. }) = start_rolled_back_cluster(3);
    for router in &fixture.routers {
        router.wait_for_response("/ready", &format!("until archive node {}", archive.key));
    }
    wait_until("the routers repair", || {
        fixture.list_statuses().iter().all(|status| status["statistics"].is_object())
    });
    fixture.assert_session_is_refused(&revoked_link, "archive nodes confirm");
    fixture.cluster.assert_failure(&["catalog", "collect-unknown"], CONFLICT_REASON);
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);

    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    fixture.restore_catalog(&["catalog.backup"]);
    fixture.assert_recovery(3);
    fixture.assert_link_fails(&revoked_link, "revoked");
}

/// Rolls the router back to a time at which the archive was retired, while that is stopped.
fn roll_back_past_readmission() -> (Fixture, Archive, String) {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "first");
    archive.process = None;
    fixture.cluster.run_command(&["archives", "retire", &archive.key]);
    let disks = fixture.snapshot_routers();
    fixture.cluster.run_command(&["archives", "add", &archive.key]);
    archive.start(&fixture);
    fixture.wait_for_complete_archives(1);
    let revoked_link = fixture.revoke_new_link();
    archive.process = None;
    fixture.reboot_routers(&disks);
    (fixture, archive, revoked_link)
}

#[test]
fn rollback_of_a_readmission_is_a_conflict_that_a_restore_ends() {
    let (mut fixture, mut archive, revoked_link) = roll_back_past_readmission();
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.assert_session_is_refused(&revoked_link, "archive");
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&revoked_link, "revoked");
}

#[test]
fn second_retirement_discards_the_log_of_a_readmitted_archive() {
    let (fixture, mut archive, _) = roll_back_past_readmission();
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    wait_until("the archive knows that it is retired", || {
        fixture.cluster.get_path("first/catalog-retired").exists()
    });
    fixture.assert_recovery(1);
}

#[test]
fn forced_retirement_of_a_stopped_and_retired_archive_gives_up_its_log() {
    let (fixture, mut archive, revoked_link) = roll_back_past_readmission();
    // Only the tabs show the rollback.
    fixture.routers[0].wait_for_response("/ready", CHECKPOINT_REASON);
    fixture.assert_session_is_refused(&revoked_link, CHECKPOINT_REASON);
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    let files = archive.list_files(&fixture);
    archive.start(&fixture);
    wait_until("the archive knows that it is retired", || {
        fixture.cluster.get_path("first/catalog-retired").exists()
    });
    fixture.assert_recovery(1);
    assert!(archive.list_files(&fixture).is_superset(&files));
}

#[test]
fn discarding_lets_the_cluster_overwrite_an_archive_s_log() {
    let (mut fixture, Rollback { mut archive, .. }) = start_rolled_back_cluster(1);
    archive.start(&fixture);
    let remedy = format!("catalog discard {}", archive.key);
    fixture.routers[0].wait_for_response("/ready", &remedy);
    fixture.cluster.run_command(&Vec::from_iter(remedy.split(' ')));
    fixture.files.pop();
    fixture.assert_recovery(1);
    fixture.save_file();
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    fixture.assert_recovery(1);
}

#[test]
fn restore_names_a_backup_that_forks_from_the_archive_and_changes_neither() {
    let (mut fixture, mut rollback) = start_rolled_back_cluster(1);
    fixture.confirm_routers();
    fixture.extend_log(rollback.archived_index);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lose_routers(&mut fixture);
    let files = rollback.archive.list_files(&fixture);
    rollback.archive.start(&fixture);
    fixture.restore_catalog(&["catalog.backup"]);
    fixture.routers[0].wait_for_response("/ready", &format!("and the backup {FORK_REASON}"));
    assert!(rollback.archive.list_files(&fixture).is_superset(&files));

    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&rollback.revoked_link, "revoked");
}

#[test]
fn router_that_lacks_the_archived_log_entry_reports_the_rollback() {
    let (mut fixture, mut rollback) = start_rolled_back_cluster(3);
    fixture.confirm_routers();
    fixture.extend_log(rollback.archived_index);
    // It installs a snapshot, and is the router that the archive polls.
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].wipe();
    fixture.routers[0].start();
    fixture.wait_for_routers();
    rollback.archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
}

#[test]
fn restore_names_two_forked_archives_and_keeps_the_chosen_one() {
    let mut fixture = Fixture::start(1);
    let [first, mut second] = ["first", "second"].map(|store| Archive::enroll(&fixture, store));
    second.process = None;
    let mut rollback = roll_back_past_archive(&mut fixture, first);
    second.start(&fixture);
    fixture.confirm_routers();
    fixture.extend_log(rollback.archived_index);
    wait_until("the second archive has the fork", || fixture.enroll_member().1);

    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    let expected = format!("waits for the catalog of archive node {}", rollback.archive.key);
    fixture.routers[0].wait_for_response("/ready", &expected);
    rollback.archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", &format!("{} {FORK_REASON}", second.key));
    fixture.routers[0].stop(Signal::TERM);
    fixture.restore_catalog(&["--without-archive", &second.key]);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&rollback.revoked_link, "revoked");
}

#[test]
fn discarded_log_shares_no_serial_and_no_restore_adopts_it() {
    let mut fixture = Fixture::start(1);
    let mut retired = Archive::enroll(&fixture, "first");
    let disks = fixture.snapshot_routers();
    fixture.save_file();
    fixture.extend_log(60);
    assert!(fixture.enroll_member().1);
    let (discarded, _) = fixture.files.pop().unwrap();
    let discarded_serial = fixture.get_serial(&discarded.title_id);
    fixture.reboot_routers(&disks);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.cluster.run_command(&["archives", "retire", "--force", &retired.key]);
    fixture.wait_for_routers();
    let _second = Archive::enroll(&fixture, "second");
    fixture.save_file();
    assert_ne!(fixture.get_serial(&fixture.files[1].0.title_id), discarded_serial);
    let revoked_link = fixture.revoke_new_link();
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);

    for options in [&["catalog.backup"][..], &[]] {
        lose_routers(&mut fixture);
        retired.start(&fixture);
        fixture.restore_catalog(options);
        fixture.assert_recovery(1);
        fixture.assert_link_fails(&revoked_link, "revoked");
    }
}

#[test]
fn two_restores_of_one_backup_assign_different_serials() {
    let mut fixture = Fixture::start(1);
    let mut serials = BTreeSet::new();
    for round in 0..3 {
        if round < 2 {
            fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
        }
        lose_routers(&mut fixture);
        fixture.restore_catalog(&["catalog.backup", "--backup-only"]);
        fixture.wait_for_routers();
        fixture.save_file();
        assert!(serials.insert(fixture.get_serial(&fixture.files[round + 1].0.title_id)));
    }
}

#[test]
fn backup_that_is_ahead_only_by_clock_steps_yields_to_a_restored_archive() {
    let mut fixture = Fixture::start(1);
    let _archive = Archive::enroll(&fixture, "first");
    fixture.save_file();
    let (deleted, _) = fixture.files.pop().unwrap();
    fixture.cluster.run_command(&["delete", &deleted.title_id, "--yes", "--force"]);
    let get_index = || fixture.list_statuses()[0]["catalog"]["applied_index"].clone();
    let index = get_index();
    wait_until("the clock steps", || get_index() != index);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    for options in [&[][..], &["catalog.backup"]] {
        lose_routers(&mut fixture);
        fixture.restore_catalog(options);
        fixture.assert_recovery(1);
        fixture.save_file();
    }
}

#[test]
fn readmitted_archive_is_awaited_while_it_is_offline() {
    let fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "first");
    archive.process = None;
    fixture.cluster.run_command(&["archives", "retire", &archive.key]);
    let reply = fixture.cluster.run_command(&["archives", "add", &archive.key]);
    assert_eq!(reply["is_archive_pending"], true);
    assert_eq!(archive.get_status(&fixture)["is_retired"], false);
}

/// Each round confirms commands, and then reboots, rolls back or loses all routers.
#[test]
fn random_rollbacks_and_restores_lose_no_confirmed_command() {
    let (mut fixture, mut rng) = (Fixture::start(3), StdRng::seed_from_u64(1));
    let mut archives = ["first", "second"].map(|store| Archive::enroll(&fixture, store));
    let mut confirmed_keys = Vec::new();
    for round in 0..6 {
        fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
        let disks = if round % 3 == 0 { fixture.snapshot_routers() } else { Vec::new() };
        let late_index = rng.random_range(0..2);
        if rng.random_bool(0.5) {
            archives[1 - late_index].process = None;
        }
        wait_until("an archive confirms a command", || {
            let (key, is_confirmed) = fixture.enroll_member();
            confirmed_keys.extend(is_confirmed.then_some(key));
            is_confirmed
        });
        archives[late_index].process = None;
        archives[1 - late_index].start(&fixture);
        if round % 3 < 2 {
            fixture.reboot_routers(&disks);
            fixture.routers[0].wait_for_response("/ready", "archive node");
            archives[late_index].start(&fixture);
        }
        if round % 3 == 0 {
            fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
        }
        if round % 3 != 1 {
            lose_routers(&mut fixture);
            let has_backup = rng.random_bool(0.5);
            fixture.restore_catalog(if has_backup { &["catalog.backup"] } else { &[] });
            fixture.routers[0].wait_for_response("/ready", "the restore waits");
            archives[late_index].start(&fixture);
        }
        fixture.wait_for_routers();
        let members = fixture.cluster.run_command(&["member", "list"]).to_string();
        assert!(confirmed_keys.iter().all(|key| members.contains(key)), "round {round}");
    }
    fixture.assert_recovery(3);
}

#[test]
fn former_key_of_an_erased_archive_is_retired_and_not_awaited_after_a_reboot() {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "first");
    archive.erase_store(&fixture);
    archive.start(&fixture);
    wait_until("only the former key is retired", || {
        let reply = fixture.cluster.run_command(&["archives", "list"]);
        let statuses = reply["archives"].as_array().unwrap();
        let is_expected = |status: &Value| status["is_retired"] == (status["key"] == archive.key);
        statuses.len() == 2 && statuses.iter().all(is_expected)
    });
    fixture.reboot_routers(&[]);
    fixture.assert_recovery(1);
}

#[test]
fn former_keys_that_are_still_enrolled_at_a_reboot_do_not_block_service() {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "first");
    let list_enrolled_archives = |fixture: &Fixture| {
        let mut reply = fixture.cluster.run_command(&["archives", "list"]);
        let statuses = reply["archives"].as_array_mut().unwrap().drain(..);
        statuses.filter(|status| status["is_retired"] == false).collect::<Vec<_>>()
    };
    assert!(fixture.enroll_member().1);
    archive.erase_store(&fixture);
    archive.start(&fixture);
    wait_until("the second key is enrolled", || {
        list_enrolled_archives(&fixture).iter().any(|status| status["key"] != archive.key)
    });
    archive.erase_store(&fixture);
    fixture.reboot_routers(&[]);
    fixture.routers[0].wait_for_response("/ready", "until archive node");
    archive.start(&fixture);
    fixture.assert_recovery(1);
    wait_until(
        "only the third key is enrolled",
        || matches!(&list_enrolled_archives(&fixture)[..], [status] if status["is_online"] == true),
    );
}

fn check_new_store_at_former_path(is_restored: bool) {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "first");
    // The log that a restore starts must stay shorter than this one.
    fixture.extend_log(100);
    assert!(fixture.enroll_member().1);
    archive.process = None;
    fs::rename(fixture.cluster.get_path("first"), fixture.cluster.get_path("moved")).unwrap();
    let state_directory = if is_restored { "other-machine" } else { "state" };
    let mut command = create_archive_command(&fixture, "moved");
    command.env("XDG_STATE_HOME", fixture.cluster.get_path(state_directory));
    let moved = ChildGuard(command.spawn().unwrap());
    if is_restored {
        lose_routers(&mut fixture);
        fixture.restore_catalog(&[]);
        fixture.assert_recovery(1);
    }
    let list_statuses = || {
        let reply = fixture.cluster.run_command(&["archives", "list"]);
        reply["archives"].as_array().unwrap().clone()
    };
    assert!(fixture.enroll_member().1);
    archive.start(&fixture);
    wait_until("the new store is enrolled", || list_statuses().len() == 2);
    drop(moved);
    wait_until("the moved store is offline", || {
        list_statuses().iter().any(|status| status["is_online"] == false)
    });
    assert!(fixture.enroll_member().1);
    sleep(OBSERVATION_TIME);
    assert!(list_statuses().iter().all(|status| status["is_retired"] == false));
}

#[test]
fn moved_store_is_not_retired_by_a_new_store_at_its_former_path() {
    check_new_store_at_former_path(false);
}

#[test]
fn moved_store_is_not_retired_by_a_new_store_at_its_former_path_after_a_restore() {
    check_new_store_at_former_path(true);
}

#[test]
fn repeated_restore_of_a_backup_keeps_the_commands_that_a_lost_archive_has_supplied() {
    let mut fixture = Fixture::start(1);
    let [mut lost, mut lagging] = ["first", "second"].map(|store| Archive::enroll(&fixture, store));
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    lagging.process = None;
    let revoked_link = fixture.revoke_new_link();
    lose_routers(&mut fixture);
    fixture.restore_catalog(&["catalog.backup"]);
    wait_until("the router has adopted the archive's catalog", || {
        fs::read_to_string(&fixture.routers[0].log).unwrap().contains("adopted an archive node")
    });
    lost.erase_store(&fixture);
    fixture.routers[0].stop(Signal::TERM);
    fixture.restore_catalog(&["catalog.backup", "--without-archive", &lost.key]);
    lagging.start(&fixture);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&revoked_link, "revoked");
}

/// Retiring the successor too would let uploads succeed without any archive.
#[test]
fn retired_store_that_returns_answers_for_its_successor_and_does_not_retire_it() {
    let mut fixture = Fixture::start(1);
    let mut archive = Archive::enroll(&fixture, "first");
    let [store_path, moved_path] = ["first", "moved"].map(|name| fixture.cluster.get_path(name));
    let count_enrolled_archives = |fixture: &Fixture| {
        let reply = fixture.cluster.run_command(&["archives", "list"]);
        let statuses = reply["archives"].as_array().unwrap().iter();
        statuses.filter(|status| status["is_retired"] == false).count()
    };
    archive.process = None;
    fs::rename(&store_path, &moved_path).unwrap();
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    archive.start(&fixture);
    wait_until("the successor is enrolled", || count_enrolled_archives(&fixture) == 1);
    archive.erase_store(&fixture);
    fs::rename(&moved_path, &store_path).unwrap();
    fixture.reboot_routers(&[]);
    archive.start(&fixture);
    fixture.wait_for_routers();
    sleep(OBSERVATION_TIME);
    assert_eq!(count_enrolled_archives(&fixture), 1);
}

#[test]
fn erased_archive_reports_a_rollback_past_the_commands_that_it_confirmed() {
    let (fixture, Rollback { mut archive, revoked_link, .. }) = start_rolled_back_cluster(1);
    archive.erase_store(&fixture);
    archive.start(&fixture);
    fixture.routers[0].wait_for_response("/ready", CONFLICT_REASON);
    fixture.assert_session_is_refused(&revoked_link, CONFLICT_REASON);
    fixture.cluster.assert_failure(&["archives", "retire", &archive.key], "--force");
    fixture.cluster.run_command(&["archives", "retire", "--force", &archive.key]);
    fixture.wait_for_routers();
}

#[test]
fn restore_applies_the_intact_segments_after_its_backup() {
    let mut fixture = Fixture::start(1);
    let archive = Archive::enroll(&fixture, "first");
    fixture.save_file();
    assert!(fixture.enroll_member().1);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    for name in archive.list_files(&fixture).iter().filter(|name| name.ends_with(".backup")) {
        fs::write(fixture.cluster.get_path("first").join(name), "damaged").unwrap();
    }
    fixture.save_file();
    let revoked_link = fixture.revoke_new_link();
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    fixture.routers[0].wait_for_response("/ready", "cannot read the catalog of archive node");
    fixture.routers[0].stop(Signal::TERM);
    fixture.restore_catalog(&["catalog.backup"]);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&revoked_link, "revoked");
}

/// Restores while only `retired` runs. Only `successor` has the revocation of `revoked_link`.
pub(crate) fn assert_restore_awaits_successor(
    mut fixture: Fixture,
    mut retired: Archive,
    mut successor: Archive,
    revoked_link: &str,
) {
    successor.process = None;
    lose_routers(&mut fixture);
    retired.start(&fixture);
    fixture.restore_catalog(&[]);
    sleep(OBSERVATION_TIME);
    fixture.routers[0].wait_for_response("/ready", "the restore waits");
    successor.start(&fixture);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(revoked_link, "revoked");
}

/// Either the archive or the operator's machine knows of the retirement.
fn check_restore_beside_retired_archive(has_archive_learned: bool) {
    let fixture = Fixture::start(1);
    let mut retired = Archive::enroll(&fixture, "first");
    retired.process = None;
    fixture.cluster.run_command(&["archives", "retire", &retired.key]);
    let successor = Archive::enroll(&fixture, "second");
    let revoked_link = fixture.revoke_new_link();
    if has_archive_learned {
        retired.start(&fixture);
        wait_until("the archive knows that it is retired", || {
            fixture.cluster.get_path("first/catalog-retired").exists()
        });
        fs::remove_file(fixture.cluster.get_path("cluster/operator.summary-v1.json")).unwrap();
    }
    assert_restore_awaits_successor(fixture, retired, successor, &revoked_link);
}

#[test]
fn restore_does_not_end_on_an_archive_that_has_learned_of_its_retirement() {
    check_restore_beside_retired_archive(true);
}

#[test]
fn restore_does_not_end_on_an_archive_that_was_retired_while_it_was_stopped() {
    check_restore_beside_retired_archive(false);
}

#[test]
fn restore_finds_an_unlisted_archive_whose_other_routers_are_silent() {
    let mut fixture = Fixture::start(1);
    let mut lagging = Archive::enroll(&fixture, "first");
    lagging.process = None;
    let mut current = Archive::enroll(&fixture, "second");
    let revoked_link = fixture.revoke_new_link();
    current.process = None;
    lose_routers(&mut fixture);
    // A listener that never accepts makes requests time out, as a machine without power does.
    let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let options = (listeners.each_ref())
        .map(|listener| format!("--router=ws://{}", listener.local_addr().unwrap()));
    let _current = start_archive_with(&fixture, "second", &options);
    sleep(std::time::Duration::from_secs(3));
    lagging.start(&fixture);
    fixture.restore_catalog(&[]);
    fixture.assert_recovery(1);
    fixture.assert_link_fails(&revoked_link, "revoked");
}

#[test]
fn ready_says_why_a_rebooted_router_does_not_vote() {
    let mut fixture = Fixture::start(3);
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    for router in &mut fixture.routers[..2] {
        router.clear_shared_memory();
        router.start();
    }
    wait_until("/ready names both the refusal and the remedy", || {
        let response = fixture.routers[0].fetch_response("/ready").unwrap_or_default();
        response.contains("has restarted") && response.contains("routers confirm")
    });
}

#[test]
fn restore_ends_on_a_readmitted_archive() {
    let mut fixture = Fixture::start(1);
    let archive = Archive::enroll(&fixture, "first");
    for action in ["retire", "add"] {
        fixture.cluster.run_command(&["archives", action, &archive.key]);
    }
    wait_until("the archive follows again", || fixture.enroll_member().1);
    lose_routers(&mut fixture);
    fixture.restore_catalog(&[]);
    fixture.assert_recovery(1);
}

#[test]
fn confirmation_before_the_election_keeps_unknown_packs_until_every_node_has_compared() {
    let mut fixture = Fixture::start(3);
    let mut archive = Archive::enroll(&fixture, "first");
    archive.process = None;
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    for router in &mut fixture.routers[..2] {
        router.clear_shared_memory();
        router.start();
    }
    for id in ["0", "1"] {
        wait_until("the router accepts the confirmation", || {
            let mut command = fixture.cluster.create_command(&["routers", "confirm", id]);
            command.output().unwrap().status.success()
        });
    }
    fixture.routers[..2].iter().for_each(|router| router.wait_for_response("/ready", "200 OK"));
    let collect = ["catalog", "collect-unknown"];
    fixture.cluster.assert_failure(&collect, CONFLICT_REASON);
    archive.start(&fixture);
    wait_until("the archive follows again", || fixture.enroll_member().1);
    fixture.cluster.assert_failure(&collect, CONFLICT_REASON);
    fixture.routers[2].start();
    wait_until("the skipped router has answered", || {
        fixture.list_statuses().iter().all(|status| status["awaited_routers"] == json!([]))
    });
    fixture.cluster.run_command(&collect);
}

#[test]
fn commands_name_a_missing_archive_and_the_routers_that_they_skip() {
    let mut fixture = Fixture::start(3);
    let mut archive = Archive::enroll(&fixture, "first");
    let title_id = fixture.files[0].0.title_id.clone();
    let grant = ["grant", &title_id, "--label=jury"];
    wait_until("a grant is archived", || {
        fixture.cluster.run_command(&grant)["is_archive_pending"] == false
    });
    archive.process = None;
    let [_, follower, _] = fixture.list_roles();
    fixture.routers[follower].stop(Signal::KILL);
    let cluster = &fixture.cluster;
    let invitation = cluster.run_command(&["member", "invite", "--name=second"])["link"].take();
    let join = ["--config=second.toml", "join", invitation.as_str().unwrap()];
    for command in [&grant[..], &join, &["routers", "add", "9"], &["catalog", "collect-unknown"]] {
        assert_eq!(cluster.run_command(command)["is_archive_pending"], true, "{command:?}");
    }
    let revoke = ["revoke", &title_id, "--link", &fixture.files[0].0.link];
    for command in [&revoke[..], &["catalog", "takedown", &title_id]] {
        assert_eq!(cluster.run_command(command)["skipped_routers"], json!([follower]));
    }
}
