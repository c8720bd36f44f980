//! Seeded sequences of reboots, rollbacks and restores under load, with late and retired archives.
//!
//! A router that is ready must have every command that was confirmed as archived. `FAULT_SEED`
//! selects another sequence.

use std::{
    collections::HashSet,
    env, fs,
    mem::discriminant,
    path::PathBuf,
    process::Stdio,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle, sleep},
    time::{Duration, Instant},
};

use blindcast_format::PublicKey;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    archived_catalog::{CONFLICT_REASON, lose_routers},
    fixture::Fixture,
    rollbacks::Archive,
    support::{ChildGuard, create_command, wait_until},
};

const STORE_NAMES: [&str; 6] = ["first", "second", "third", "fourth", "fifth", "sixth"];

/// Pause between the commands of one client.
const COMMAND_INTERVAL: Duration = Duration::from_millis(400);

/// Exceeds the time for which a restore waits for archives that no catalog lists.
const ARCHIVE_DELAY: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Reboot,
    Rollback,
    Restore,
    /// A restore is repeated while it waits, and again as soon as it has ended.
    RepeatedRestore,
}

/// A command that was confirmed as archived.
#[derive(Clone)]
enum Confirmation {
    Member { key: String },
    Revocation { link: String },
    Upload { link: String, content: Vec<u8> },
}

/// Runs commands that may fail.
struct Client {
    directory: PathBuf,
    config_path: PathBuf,
    title_id: String,
    is_stopped: AtomicBool,
    confirmations: Mutex<Vec<Confirmation>>,
}

impl Client {
    fn try_command(&self, arguments: &[&str]) -> Option<Value> {
        let output = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        let mut command = create_command();
        command.current_dir(&self.directory).env("BLINDCAST_CONFIG", &self.config_path);
        command.arg("--json").args(arguments).stdout(output.reopen().unwrap());
        let mut child = ChildGuard(command.stderr(Stdio::null()).spawn().unwrap());
        while !self.is_stopped.load(Ordering::Relaxed) {
            if let Some(status) = child.0.try_wait().unwrap() {
                return status.success().then(|| serde_json::from_reader(output).unwrap());
            }
            sleep(Duration::from_millis(10));
        }
        None
    }

    fn enroll_member(&self) -> Option<Confirmation> {
        let key = PublicKey(rand::random());
        let reply = self.try_command(&["member", "add", &key.to_checked_text()])?;
        (reply["is_archive_pending"] == false)
            .then(|| Confirmation::Member { key: key.to_string() })
    }

    fn revoke_new_link(&self) -> Option<Confirmation> {
        let grant = self.try_command(&["grant", &self.title_id, "--expires=1h"])?;
        let link = grant["link"].as_str().unwrap().to_owned();
        let reply = self.try_command(&["revoke", &self.title_id, "--link", &link])?;
        (reply["is_archive_pending"] == false).then_some(Confirmation::Revocation { link })
    }

    fn upload_file(&self) -> Option<Confirmation> {
        let content = rand::random::<[u8; 32]>().repeat(100);
        fs::write(self.directory.join("load.bin"), &content).unwrap();
        let reply = self.try_command(&["upload", "load.bin", "--raw"])?;
        Some(Confirmation::Upload { link: reply["link"].as_str().unwrap().to_owned(), content })
    }
}

/// One thread for each kind of command, until this is dropped.
struct Load {
    client: Arc<Client>,
    threads: Vec<JoinHandle<()>>,
}

impl Load {
    fn start(fixture: &Fixture) -> Self {
        let client = Arc::new(Client {
            directory: fixture.cluster.get_path(""),
            config_path: fixture.cluster.get_config_path(),
            title_id: fixture.files[0].0.title_id.clone(),
            is_stopped: AtomicBool::default(),
            confirmations: Mutex::default(),
        });
        let operations = [Client::enroll_member, Client::revoke_new_link, Client::upload_file];
        let threads = operations.map(|operation| {
            let client = client.clone();
            thread::spawn(move || {
                while !client.is_stopped.load(Ordering::Relaxed) {
                    let confirmation = operation(&client);
                    client.confirmations.lock().unwrap().extend(confirmation);
                    sleep(COMMAND_INTERVAL);
                }
            })
        });
        Self { client, threads: threads.into() }
    }

    fn list_confirmations(&self) -> Vec<Confirmation> {
        self.client.confirmations.lock().unwrap().clone()
    }

    /// Waits until every thread has had a further confirmation.
    fn wait_for_each_kind(&self) {
        let start = self.list_confirmations().len();
        wait_until("an archive confirms each kind of command", || {
            let kinds: HashSet<_> =
                self.list_confirmations()[start..].iter().map(discriminant).collect();
            kinds.len() == self.threads.len()
        });
    }

    /// Waits for more confirmations than the threads can have received before this call.
    fn wait_for_new_confirmation(&self) {
        let min_count = self.list_confirmations().len() + self.threads.len() + 1;
        wait_until("an archive confirms a command", || {
            self.list_confirmations().len() >= min_count
        });
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.client.is_stopped.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn assert_commands_are_present(fixture: &Fixture, confirmations: &[Confirmation]) {
    let members = fixture.cluster.run_command(&["member", "list"]).to_string();
    for confirmation in confirmations {
        match confirmation {
            Confirmation::Member { key } => assert!(members.contains(key), "member {key} is lost"),
            Confirmation::Revocation { link } => fixture.assert_link_fails(link, "revoked"),
            Confirmation::Upload { link, content } => {
                let path = fixture.cluster.download_link(link, "download.bin");
                assert!(fs::read(&path).unwrap() == *content, "the content of {link} differs");
                fs::remove_file(path).unwrap();
            }
        }
    }
}

/// Requires that no router becomes ready while an enrolled archive is stopped.
fn assert_routers_await_archive(fixture: &Fixture, duration: Duration) {
    fixture.routers[0].wait_for_response("/ready", "archive node");
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline {
        for router in &fixture.routers {
            let response = router.fetch_response("/ready").unwrap_or_default();
            assert!(!response.contains("200 OK"), "router {} is ready", router.config.id.0);
        }
        sleep(Duration::from_millis(100));
    }
}

struct Scenario {
    /// First, so that it stops before the cluster.
    load: Load,
    enrolled: [Archive; 2],
    retired: Vec<Archive>,
    backup_names: Vec<String>,
    rng: StdRng,
    fixture: Fixture,
}

impl Scenario {
    fn start(seed: u64) -> Self {
        let fixture = Fixture::start(3);
        let enrolled = [0, 1].map(|index| Archive::enroll(&fixture, STORE_NAMES[index]));
        let (load, rng) = (Load::start(&fixture), StdRng::seed_from_u64(seed));
        Self { load, enrolled, retired: Vec::new(), backup_names: Vec::new(), rng, fixture }
    }

    fn save_backup(&mut self) {
        let name = format!("{}.backup", self.backup_names.len());
        self.fixture.cluster.run_command(&["catalog", "backup", "--output", &name]);
        self.backup_names.push(name);
    }

    /// The retired archive is stopped, and does not learn of its retirement in this round.
    fn replace_archive(&mut self) {
        let index = self.rng.random_range(0..2);
        self.enrolled[index].process = None;
        let retire = ["archives", "retire", "--force", &self.enrolled[index].key];
        self.fixture.cluster.run_command(&retire);
        let successor = Archive::enroll(&self.fixture, STORE_NAMES[2 + self.retired.len()]);
        self.retired.push(std::mem::replace(&mut self.enrolled[index], successor));
    }

    /// Uses any earlier backup, or none.
    fn restore_catalog(&mut self) {
        let name = self.backup_names.get(self.rng.random_range(0..=self.backup_names.len()));
        eprintln!("restoring {name:?}");
        self.fixture.restore_catalog(name.map(String::as_str).as_slice());
    }

    /// Restores while the enrolled archive `late_index` is stopped, and retired ones may run.
    fn restore_with_late_archive(&mut self, late_index: usize, is_repeated: bool) {
        self.enrolled[late_index].process = None;
        lose_routers(&mut self.fixture);
        for archive in &mut self.retired {
            archive.process = None;
            if self.rng.random_bool(0.7) {
                archive.start(&self.fixture);
            }
        }
        self.restore_catalog();
        assert_routers_await_archive(&self.fixture, ARCHIVE_DELAY);
        if is_repeated {
            self.fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
            self.restore_catalog();
        }
        self.enrolled.iter_mut().for_each(|archive| archive.start(&self.fixture));
    }

    fn run_round(&mut self, fault: Fault) {
        self.save_backup();
        if self.rng.random_bool(0.6) {
            self.replace_archive();
        }
        let disks =
            if fault == Fault::Rollback { self.fixture.snapshot_routers() } else { Vec::new() };
        // The late archive is then the only one with the last commands.
        let late_index = self.rng.random_range(0..2);
        self.enrolled[1 - late_index].process = None;
        self.load.wait_for_new_confirmation();
        self.enrolled[late_index].process = None;
        if matches!(fault, Fault::Reboot | Fault::Rollback) {
            self.fixture.reboot_routers(&disks);
            self.enrolled[1 - late_index].start(&self.fixture);
            assert_routers_await_archive(&self.fixture, Duration::from_secs(2));
            self.enrolled[late_index].start(&self.fixture);
        } else if self.rng.random_bool(0.5) {
            self.enrolled[1 - late_index].start(&self.fixture);
        }
        if fault == Fault::Rollback {
            let routers = &self.fixture.routers;
            routers.iter().for_each(|router| router.wait_for_response("/ready", CONFLICT_REASON));
        }
        if fault != Fault::Reboot {
            self.restore_with_late_archive(late_index, fault == Fault::RepeatedRestore);
        }
        if fault == Fault::RepeatedRestore {
            self.fixture.routers[0].wait_for_response("/ready", "200 OK");
            lose_routers(&mut self.fixture);
            self.restore_catalog();
        }
        self.fixture.wait_for_routers();
        assert_commands_are_present(&self.fixture, &self.load.list_confirmations());
    }
}

#[test]
fn reboots_rollbacks_and_restores_under_load_lose_no_archived_command() {
    let seed = env::var("FAULT_SEED").map_or(1, |text| text.parse().unwrap());
    let mut scenario = Scenario::start(seed);
    scenario.load.wait_for_each_kind();
    let mut faults = [Fault::Reboot, Fault::Rollback, Fault::Restore, Fault::RepeatedRestore];
    faults.shuffle(&mut scenario.rng);
    for fault in faults {
        eprintln!("seed {seed}: {fault:?}");
        scenario.run_round(fault);
    }
    scenario.load.wait_for_each_kind();
}
