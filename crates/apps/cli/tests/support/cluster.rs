//! A local cluster of real processes, and the commands of its demo owner.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use super::{
    ChildGuard, Film, create_command,
    database::{URL_VARIABLE, create_schema},
    wait_until,
};

/// One process of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Node {
    /// Only tabs have one.
    pub(crate) id: Option<String>,
    pub(crate) pid: i32,
    pub(crate) data_dir: PathBuf,
    pub(crate) url: Option<String>,
    pub(crate) log: PathBuf,
    pub(crate) command: Vec<String>,
    /// Only a storefront on PostgreSQL has one.
    #[serde(skip)]
    pub(crate) database_url: Option<String>,
}

impl Node {
    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid).unwrap(), signal).unwrap();
    }

    /// Returns the command that restarts the node, with output appended to its log.
    pub(crate) fn create_restart_command(&self) -> Command {
        let log = fs::OpenOptions::new().append(true).open(&self.log).unwrap();
        let mut command = create_command();
        command.envs(self.database_url.iter().map(|url| (URL_VARIABLE, url)));
        command.args(&self.command[1..]).stdout(Stdio::null()).stderr(log);
        command
    }
}

#[derive(Deserialize)]
struct Description {
    routers: Vec<Node>,
    tabs: Vec<Node>,
    storefront: Node,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Upload {
    pub(crate) title_id: String,
    pub(crate) merkle_root: String,
    pub(crate) link: String,
    pub(crate) chunk_count: u64,
    pub(crate) new_chunk_count: u64,
}

/// A `blindcast cluster` process. Commands run in a temporary directory, as the demo owner.
pub(crate) struct Cluster {
    pub(crate) routers: Vec<Node>,
    pub(crate) tabs: Vec<Node>,
    pub(crate) storefront: Node,
    // Declared before the directory, so that the nodes stop before it is removed.
    process: ChildGuard,
    directory: TempDir,
}

impl Cluster {
    pub(crate) fn start(router_count: usize, tab_count: usize) -> Self {
        Self::start_with(
            &[&format!("--routers={router_count}"), &format!("--tabs={tab_count}")],
            &[],
        )
    }

    /// Passes `arguments` to `blindcast cluster`, and `environment` to every node.
    pub(crate) fn start_with(arguments: &[&str], environment: &[(&str, &str)]) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), arguments, environment)
    }

    fn start_in(directory: TempDir, arguments: &[&str], environment: &[(&str, &str)]) -> Self {
        let mut command = create_command();
        command.current_dir(&directory).args(["cluster", "--data-dir=cluster"]).args(arguments);
        let database_url = create_schema(directory.path());
        command.envs(database_url.iter().map(|url| (URL_VARIABLE, url)));
        command.envs(environment.iter().copied()).stdout(Stdio::null());
        let log_path = directory.path().join("cluster.log");
        let log = fs::File::create(&log_path).unwrap();
        let mut process = ChildGuard(command.stderr(log).spawn().unwrap());
        let path = directory.path().join("cluster/cluster.json");
        wait_until("the cluster is ready", || {
            let has_ended = process.0.try_wait().unwrap().is_some();
            assert!(!has_ended, "the cluster ended: {}", fs::read_to_string(&log_path).unwrap());
            path.exists()
        });
        let Description { routers, tabs, mut storefront } =
            serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        storefront.database_url = database_url;
        Self { routers, tabs, storefront, process, directory }
    }

    /// Kills every node with SIGKILL, and starts a cluster on the same directories.
    pub(crate) fn crash_and_restart(self) -> Self {
        let Self { routers, tabs, storefront, process, directory } = self;
        let nodes = || routers.iter().chain(&tabs).chain([&storefront]);
        // Stopping first keeps survivors from reacting to the first deaths.
        nodes().for_each(|node| node.send_signal(Signal::STOP));
        nodes().for_each(|node| node.send_signal(Signal::KILL));
        drop(process);
        Self::start_in(directory, &[], &[])
    }

    /// Returns `name` in the directory in which commands run.
    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn get_config_path(&self) -> PathBuf {
        self.get_path("cluster/client.toml")
    }

    /// Returns `blindcast --json` with `arguments`.
    pub(crate) fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command();
        command.current_dir(&self.directory).env("BLINDCAST_CONFIG", self.get_config_path());
        command.envs(self.storefront.database_url.iter().map(|url| (URL_VARIABLE, url)));
        command.arg("--json").args(arguments);
        command
    }

    /// Requires success and returns the printed object.
    #[track_caller]
    pub(crate) fn run_command(&self, arguments: &[&str]) -> Value {
        let Output { status, stdout, stderr } = self.create_command(arguments).output().unwrap();
        assert!(status.success(), "{} failed: {}", arguments[0], String::from_utf8_lossy(&stderr));
        serde_json::from_slice(&stdout).unwrap()
    }

    /// Requires a failure whose message contains `expected`.
    #[track_caller]
    pub(crate) fn assert_failure(&self, arguments: &[&str], expected: &str) {
        let output = self.create_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{} succeeded, expected {expected:?}", arguments[0]);
        assert!(message.contains(expected), "expected {expected:?}, actual {message:?}");
    }

    /// Generates a film and uploads it with English and French subtitles.
    pub(crate) fn upload_film(&self) -> (Film, Upload) {
        let film = Film::generate(self.directory.path());
        let subtitles = ["--subtitle=en=en.vtt", "--subtitle=fr=fr.vtt"];
        let upload = self.upload_file(&film.path, &subtitles);
        (film, upload)
    }

    pub(crate) fn upload_file(&self, path: &Path, options: &[&str]) -> Upload {
        let arguments = [&["upload", path.to_str().unwrap()], options].concat();
        serde_json::from_value(self.run_command(&arguments)).unwrap()
    }

    pub(crate) fn grant_link(&self, title_id: &str, options: &[&str]) -> String {
        let reply = self.run_command(&[&["grant", title_id], options].concat());
        reply["link"].as_str().unwrap().to_owned()
    }

    /// Downloads `link` to `name` and returns the path.
    #[track_caller]
    pub(crate) fn download_link(&self, link: &str, name: &str) -> PathBuf {
        self.run_command(&["download", link, "--output", name]);
        self.get_path(name)
    }

    /// Returns the downloaded WebVTT file `name` without its comment, which it must have.
    #[track_caller]
    pub(crate) fn read_subtitles(&self, name: impl AsRef<Path>) -> String {
        let document = fs::read_to_string(self.get_path("").join(name)).unwrap();
        let header = "WEBVTT\n\nNOTE Blindcast: times count from the film's first frame\n";
        format!("WEBVTT\n{}", document.strip_prefix(header).expect(&document))
    }

    /// Returns the counted holders of each data pack of a title.
    pub(crate) fn list_holders(&self, title_id: &str) -> Vec<Vec<&Node>> {
        let status = self.run_command(&["status", title_id]);
        let packs =
            status["packs"].as_array().unwrap().iter().filter(|pack| pack["is_parity"] == false);
        let find_tab =
            |id: &Value| self.tabs.iter().find(|tab| tab.id.as_deref() == id.as_str()).unwrap();
        packs
            .map(|pack| pack["holders"].as_array().unwrap().iter().map(find_tab).collect())
            .collect()
    }
}

impl Drop for Node {
    /// Shows the end of the node's log when a test fails.
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = fs::read_to_string(&self.log).unwrap_or_default();
            let mut lines: Vec<_> = log.lines().rev().take(10).collect();
            lines.reverse();
            lines.iter().for_each(|line| eprintln!("{}: {line:.300}", self.log.display()));
        }
    }
}
