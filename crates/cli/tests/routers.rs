//! Router failures and administration, on real processes. Every saved file must stay readable.

mod support;

use std::{
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread::sleep,
    time::Duration,
};

use blindcast_protocol::RouterId;
use blindcast_server::RouterConfig;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::Value;
use support::{ChildGuard, Cluster, Upload, create_command, wait_until};

const TAB_COUNT: usize = 6;
const FILE_LENGTH: usize = 300_000;

/// Several times as long as a router needs to give up recovery and to win an election.
const OBSERVATION_TIME: Duration = Duration::from_secs(12);

struct Router {
    config_path: PathBuf,
    config: RouterConfig,
    log: PathBuf,
    pid: Pid,
    /// Set once the test has started the router itself.
    child: Option<ChildGuard>,
}

impl Router {
    fn send_signal(&self, signal: Signal) {
        kill_process(self.pid, signal).unwrap();
    }

    fn wait_for_exit(&mut self) {
        match &mut self.child {
            Some(child) => wait_until("the router exits", || child.0.try_wait().unwrap().is_some()),
            None => wait_until("the router exits", || {
                // Its files stay locked until its main thread is a zombie and the others are gone.
                let Ok(status) = fs::read_to_string(format!("/proc/{}/status", self.pid)) else {
                    return true;
                };
                status.contains("State:\tZ") && status.contains("Threads:\t1\n")
            }),
        }
    }

    fn stop(&mut self, signal: Signal) {
        self.send_signal(signal);
        self.wait_for_exit();
    }

    fn start(&mut self) {
        let log = fs::OpenOptions::new().create(true).append(true).open(&self.log).unwrap();
        self.spawn(create_command().stderr(log));
    }

    fn spawn(&mut self, command: &mut Command) {
        command.args(["router", "--config-file"]).arg(&self.config_path).stdout(Stdio::null());
        let child = command.spawn().unwrap();
        self.pid = Pid::from_child(&child);
        self.child = Some(ChildGuard(child));
    }

    fn wipe(&self) {
        fs::remove_dir_all(&self.config.data_directory).unwrap();
    }

    fn read_disk(&self) -> Disk {
        let entries =
            fs::read_dir(&self.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
        entries.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Like [`Self::read_disk`], and keeps the inodes alive for [`Self::roll_back_volume`].
    fn take_snapshot(&self) -> Disk {
        let disk = self.read_disk();
        for (path, _) in &disk {
            fs::hard_link(path, self.get_snapshot_path(path)).unwrap();
        }
        disk
    }

    fn get_snapshot_path(&self, path: &Path) -> PathBuf {
        self.config.data_directory.with_extension(path.file_name().unwrap())
    }

    /// Restores the files with their inodes and creation times, as a volume snapshot does.
    fn roll_back_volume(&self, disk: &Disk) {
        self.wipe();
        fs::create_dir(&self.config.data_directory).unwrap();
        disk.iter().for_each(|(path, _)| fs::rename(self.get_snapshot_path(path), path).unwrap());
        self.write_disk(disk);
    }

    /// Removes the router's file in shared memory, as a reboot does.
    fn clear_shared_memory(&self) {
        let directory = self.config.data_directory.canonicalize().unwrap();
        let paths = fs::read_dir("/dev/shm").unwrap().map(|entry| entry.unwrap().path());
        let path = paths.filter(|path| path.to_string_lossy().contains("blindcast-witness-")).find(
            |path| {
                fs::read(path).is_ok_and(|bytes| bytes.ends_with(directory.as_os_str().as_bytes()))
            },
        );
        fs::remove_file(path.expect("the router has a witness")).unwrap();
    }

    /// Writes the files back, over those that exist.
    fn write_disk(&self, disk: &Disk) {
        fs::create_dir_all(&self.config.data_directory).unwrap();
        disk.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

type Disk = Vec<(PathBuf, Vec<u8>)>;

/// A cluster with a record of the files that it has saved.
struct Fixture {
    routers: Vec<Router>,
    files: Vec<(Upload, Vec<u8>)>,
    cluster: Cluster,
}

impl Fixture {
    fn start(router_count: usize) -> Self {
        let cluster = Cluster::start(router_count, TAB_COUNT);
        let routers = cluster.routers.iter().map(|node| {
            let config_path = PathBuf::from(node.command.last().unwrap());
            let config = RouterConfig::load(&config_path).unwrap();
            let pid = Pid::from_raw(node.pid).unwrap();
            Router { config_path, config, log: node.log.clone(), pid, child: None }
        });
        let mut fixture = Self { routers: routers.collect(), files: Vec::new(), cluster };
        fixture.save_file();
        fixture
    }

    fn save_file(&mut self) {
        let mut bytes = vec![0; FILE_LENGTH];
        getrandom::fill(&mut bytes).unwrap();
        let path = self.cluster.get_path("source.bin");
        fs::write(&path, &bytes).unwrap();
        self.files.push((self.cluster.upload_file(&path, &["--raw"]), bytes));
    }

    #[track_caller]
    fn assert_files_are_readable(&self) {
        for (upload, expected) in &self.files {
            let path = self.cluster.download_link(&upload.link, "download.bin");
            assert!(fs::read(&path).unwrap() == *expected, "title {} differs", upload.title_id);
            fs::remove_file(path).unwrap();
        }
    }

    /// Returns the status of each router that answers.
    fn list_statuses(&self) -> Vec<Value> {
        let output = self.cluster.create_command(&["routers", "list"]).output().unwrap();
        let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
        let routers = reply["routers"].as_array().into_iter().flatten();
        routers.map(|router| router["status"].clone()).filter(Value::is_object).collect()
    }

    fn find_leader(&self) -> Option<usize> {
        let leader = self.list_statuses().into_iter().find(|status| status["is_leader"] == true)?;
        Some(leader["id"].as_u64().unwrap() as usize)
    }

    /// Returns the leader, then the other two of the first three routers.
    fn list_roles(&self) -> [usize; 3] {
        let mut leader = None;
        wait_until("a leader exists", || {
            leader = self.find_leader();
            leader.is_some()
        });
        [0, 1, 2].map(|offset| (leader.unwrap() + offset) % 3)
    }

    /// Waits until all routers are ready and each has every saved title, then reads the files.
    #[track_caller]
    fn assert_recovery(&self, router_count: usize) {
        let reply = self.cluster.run_command(&["routers", "wait", "--timeout=2m"]);
        assert_eq!(reply["router_count"], router_count);
        wait_until("every router has every title", || {
            let statuses = self.list_statuses();
            let has_titles =
                |status: &&Value| status["catalog"]["totals"]["title_count"] == self.files.len();
            statuses.iter().filter(has_titles).count() == router_count
        });
        self.wait_for_replicas();
        self.assert_files_are_readable();
    }

    fn wait_for_replicas(&self) {
        wait_until("every pack has three holders", || {
            self.cluster.run_command(&["status"])["under_replicated_pack_count"] == 0
        });
    }

    /// Kills a holder of the first file, and waits for its repair.
    fn assert_holder_is_replaced(&self) {
        let title_id = &self.files[0].0.title_id;
        let holder = self.cluster.list_holders(title_id)[0][0];
        holder.send_signal(Signal::KILL);
        wait_until("another tab replaces the holder", || {
            let holders = &self.cluster.list_holders(title_id)[0];
            holders.len() >= 3 && holders.iter().all(|tab| tab.id != holder.id)
        });
    }

    fn get_config_argument(&self, router: usize) -> String {
        format!("--config-file={}", self.routers[router].config_path.display())
    }
}

#[test]
fn uploads_continue_when_the_leader_is_killed_or_paused() {
    let mut fixture = Fixture::start(3);
    let [leader, ..] = fixture.list_roles();
    fixture.routers[leader].stop(Signal::KILL);
    fixture.assert_files_are_readable();
    fixture.save_file();
    fixture.routers[leader].start();
    fixture.assert_recovery(3);

    let [leader, ..] = fixture.list_roles();
    fixture.routers[leader].send_signal(Signal::STOP);
    fixture.save_file();
    fixture.routers[leader].send_signal(Signal::CONT);
    fixture.assert_recovery(3);
}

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
    sleep(OBSERVATION_TIME);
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
fn rebooted_routers_serve_beside_a_dead_voter_and_vote_once_confirmed() {
    let mut fixture = Fixture::start(3);
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    for router in &mut fixture.routers[..2] {
        router.clear_shared_memory();
        router.start();
    }
    wait_until("both routers serve and name the command", || {
        let is_waiting = |status: &&Value| {
            status["is_ready"] == true && status["recovery"].to_string().contains("routers confirm")
        };
        fixture.list_statuses().iter().filter(is_waiting).count() == 2
    });
    fixture.wait_for_replicas();
    fixture.assert_files_are_readable();
    fixture.assert_holder_is_replaced();
    assert_eq!(fixture.find_leader(), None);

    fixture.cluster.run_command(&["routers", "confirm", "0"]);
    fixture.cluster.run_command(&["routers", "confirm", "1"]);
    fixture.list_roles();
    fixture.cluster.run_command(&["routers", "remove", "2"]);
    fixture.save_file();
    fixture.assert_recovery(2);
}

#[test]
fn reboot_of_all_routers_needs_no_operator() {
    let mut fixture = Fixture::start(3);
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers.iter().for_each(Router::clear_shared_memory);
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.assert_recovery(3);
    fixture.save_file();
}

#[test]
fn leader_that_cannot_write_exits_and_loses_nothing() {
    let mut fixture = Fixture::start(3);
    // With SIGXFSZ ignored, a write beyond the file size limit fails as one to a full disk does.
    for router in &mut fixture.routers {
        router.stop(Signal::TERM);
        let script = r#"trap '' XFSZ; exec "$0" "$@""#;
        let mut command = Command::new("sh");
        router.spawn(
            command.args(["-c", script, env!("CARGO_BIN_EXE_blindcast")]).stderr(Stdio::piped()),
        );
    }
    fixture.assert_recovery(3);
    let [leader, ..] = fixture.list_roles();
    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(fixture.routers[leader].pid), Resource::Fsize, limit).unwrap();
    fixture.save_file();

    fixture.routers[leader].wait_for_exit();
    let child = &mut fixture.routers[leader].child.as_mut().unwrap().0;
    let log = std::io::read_to_string(child.stderr.take().unwrap()).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert!(log.lines().last().unwrap().contains("File too large"), "{log}");
    fixture.routers[leader].start();
    fixture.assert_recovery(3);
}

#[test]
fn reads_and_repair_continue_without_a_quorum() {
    let mut fixture = Fixture::start(7);
    let voters: Vec<usize> =
        serde_json::from_value(fixture.list_statuses()[0]["voters"].clone()).unwrap();
    voters[..3].iter().for_each(|voter| fixture.routers[*voter].stop(Signal::KILL));
    fixture.assert_files_are_readable();
    fixture.cluster.assert_failure(&["member", "add", &"1".repeat(64)], "no leader");

    fixture.wait_for_replicas();
    fixture.assert_holder_is_replaced();
    assert_eq!(fixture.find_leader(), None);

    // The quorum returns although two voters stay down.
    fixture.routers[voters[0]].start();
    fixture.list_roles();
    fixture.save_file();
    fixture.assert_files_are_readable();
}

#[test]
fn one_of_three_routers_serves_reads() {
    let mut fixture = Fixture::start(3);
    let [leader, follower, _] = fixture.list_roles();
    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[follower].stop(Signal::KILL);
    fixture.assert_files_are_readable();
}

#[test]
fn restart_of_all_routers_loses_nothing() {
    let mut fixture = Fixture::start(3);
    fixture.routers.iter().for_each(|router| router.send_signal(Signal::KILL));
    fixture.routers.iter_mut().for_each(Router::wait_for_exit);
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.assert_recovery(3);
    for index in 0..3 {
        fixture.routers[index].stop(Signal::TERM);
        assert!(fixture.routers[index].child.as_mut().unwrap().0.wait().unwrap().success());
        fixture.save_file();
        fixture.routers[index].start();
        fixture.assert_recovery(3);
    }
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
        &argument,
    ]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    fixture
        .cluster
        .assert_failure(&["member", "list", "--operator-file=old.toml"], "not signed by");
}

#[test]
fn operator_manages_members_and_titles() {
    let fixture = Fixture::start(1);
    let (cluster, upload) = (&fixture.cluster, fixture.files[0].0.clone());
    let member = cluster.run_command(&["member", "list"])["members"][0].clone();
    let key = member["key"].as_str().unwrap();
    assert!(member["used_bytes"].as_u64().unwrap() > FILE_LENGTH as u64);
    fs::write(cluster.get_path("other.bin"), "other").unwrap();
    assert_eq!(cluster.run_command(&["member", "add", key, "--quota=1kB"])["name"], member["name"]);
    cluster.assert_failure(&["upload", "other.bin", "--raw"], "quota");
    cluster.run_command(&["member", "remove", key]);
    cluster.assert_failure(&["upload", "other.bin", "--raw"], "enroll");

    cluster.run_command(&["catalog", "takedown", &upload.title_id]);
    cluster.assert_failure(&["download", &upload.link, "--output=denied"], "down");
    cluster.run_command(&["catalog", "takedown", &upload.title_id, "--lift"]);
    fixture.assert_files_are_readable();
    cluster.run_command(&["catalog", "delete", &upload.title_id]);
    assert_eq!(cluster.run_command(&["member", "list"])["members"], serde_json::json!([]));
    cluster.assert_failure(&["routers", "remove", "0"], "only router");
}

#[test]
fn routers_are_added_and_removed_while_running() {
    let mut fixture = Fixture::start(3);
    let config = RouterConfig {
        id: RouterId(3),
        data_directory: fixture.cluster.get_path("added"),
        listen_address: ([127, 0, 0, 1], blindcast_bench::find_free_ports(1).unwrap()[0]).into(),
        public_url: None,
        ..fixture.routers[0].config.clone()
    };
    let (config_path, log) =
        (fixture.cluster.get_path("added.toml"), fixture.cluster.get_path("added.log"));
    fs::write(&config_path, toml::to_string(&config).unwrap()).unwrap();
    let mut added = Router { config_path, config, log, pid: fixture.routers[0].pid, child: None };
    added.start();
    let [leader, follower, _] = fixture.list_roles();
    fixture.routers.push(added);
    wait_until("the router has joined", || fixture.list_statuses().len() == 4);
    fixture.assert_recovery(4);

    fixture.cluster.run_command(&["routers", "remove", &leader.to_string()]);
    fixture.routers[leader].wait_for_exit();
    fixture.assert_recovery(3);
    // The quorum now needs the added router.
    fixture.routers[follower].stop(Signal::KILL);
    fixture.save_file();
    fixture.routers[follower].start();

    let argument = fixture.get_config_argument(leader);
    fixture.cluster.assert_failure(&["router", &argument], "was removed");
    fixture.cluster.run_command(&["routers", "add", &leader.to_string()]);
    fixture.routers[leader].start();
    wait_until("the router has joined again", || fixture.list_statuses().len() == 4);
    fixture.assert_recovery(4);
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
    fixture.cluster.run_command(&["catalog", "restore", "catalog.backup", &argument]);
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
