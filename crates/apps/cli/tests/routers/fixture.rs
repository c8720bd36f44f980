//! A local cluster, and the checks that the tests share.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use blindcast_holder_core::store::parse_record_name;
use blindcast_router::RouterConfig;
use rustix::process::{Pid, Signal};
use serde_json::Value;

use crate::{
    router::Router,
    support::{ChildGuard, Cluster, Upload, wait_until},
};

pub(crate) const TAB_COUNT: usize = 6;
pub(crate) const FILE_LENGTH: usize = 300_000;

/// Several times as long as a router needs to give up recovery and to win an election.
pub(crate) const OBSERVATION_TIME: Duration = Duration::from_secs(12);

/// A cluster with a record of the files that it has saved.
pub(crate) struct Fixture {
    pub(crate) routers: Vec<Router>,
    pub(crate) files: Vec<(Upload, Vec<u8>)>,
    pub(crate) cluster: Cluster,
}

impl Fixture {
    pub(crate) fn start(router_count: usize) -> Self {
        Self::with_cluster(Cluster::start(router_count, TAB_COUNT))
    }

    pub(crate) fn with_cluster(cluster: Cluster) -> Self {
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

    pub(crate) fn save_file(&mut self) {
        let mut bytes = vec![0; FILE_LENGTH];
        getrandom::fill(&mut bytes).unwrap();
        let path = self.cluster.get_path("source.bin");
        fs::write(&path, &bytes).unwrap();
        self.files.push((self.cluster.upload_file(&path, &["--raw"]), bytes));
    }

    #[track_caller]
    pub(crate) fn assert_files_are_readable(&self) {
        for (upload, expected) in &self.files {
            let path = self.cluster.download_link(&upload.link, "download.bin");
            assert!(fs::read(&path).unwrap() == *expected, "title {} differs", upload.title_id);
            fs::remove_file(path).unwrap();
        }
    }

    /// Returns a revoked link to the first file.
    pub(crate) fn revoke_new_link(&self) -> String {
        let title_id = &self.files[0].0.title_id;
        let link = self.cluster.grant_link(title_id, &["--expires=1h"]);
        self.cluster.run_command(&["revoke", title_id, "--link", &link]);
        link
    }

    /// Requires that routers refuse the session for `expected`, and that `download` reports that
    /// cause while it retries.
    #[track_caller]
    pub(crate) fn assert_session_is_refused(&self, link: &str, expected: &str) {
        self.cluster.assert_failure(&["seek", link, "--time=0", "--output=denied.mp4"], expected);
        let log_path = self.cluster.get_path("denied.log");
        let mut command = self.cluster.create_command(&["download", link, "--output=denied.bin"]);
        command.stdout(Stdio::null()).stderr(fs::File::create(&log_path).unwrap());
        let _download = ChildGuard(command.spawn().unwrap());
        wait_until("download reports the cause of the refusal", || {
            fs::read_to_string(&log_path).unwrap().contains(expected)
        });
    }

    /// Returns the status of each router that answers.
    pub(crate) fn list_statuses(&self) -> Vec<Value> {
        let output = self.cluster.create_command(&["routers", "list"]).output().unwrap();
        let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
        let routers = reply["routers"].as_array().into_iter().flatten();
        routers.map(|router| router["status"].clone()).filter(Value::is_object).collect()
    }

    pub(crate) fn find_leader(&self) -> Option<usize> {
        let leader = self.list_statuses().into_iter().find(|status| status["is_leader"] == true)?;
        Some(leader["id"].as_u64().unwrap() as usize)
    }

    /// Returns the leader, then the other two of the first three routers.
    pub(crate) fn list_roles(&self) -> [usize; 3] {
        let mut leader = None;
        wait_until("a leader exists", || {
            leader = self.find_leader();
            leader.is_some()
        });
        [0, 1, 2].map(|offset| (leader.unwrap() + offset) % 3)
    }

    /// Waits until all routers are ready and each has every saved title, then reads the files.
    #[track_caller]
    pub(crate) fn assert_recovery(&self, router_count: usize) {
        // A restored catalog lists one router until the others have joined.
        let count = format!("--count={router_count}");
        let reply = self.cluster.run_command(&["routers", "wait", "--timeout=2m", &count]);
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

    pub(crate) fn wait_for_replicas(&self) {
        wait_until("every pack has three holders", || {
            self.cluster.run_command(&["status"])["under_replicated_pack_count"] == 0
        });
    }

    /// Waits until every router reports the `expected` values in its tab statistics.
    #[track_caller]
    pub(crate) fn wait_for_tab_counts(&self, expected: &[(&str, u64)]) {
        wait_until(&format!("every router reports {expected:?}"), || {
            let is_expected = |status: &&Value| {
                expected.iter().all(|(name, count)| status["statistics"]["tabs"][name] == *count)
            };
            self.list_statuses().iter().filter(is_expected).count() == self.routers.len()
        });
    }

    #[track_caller]
    pub(crate) fn wait_for_complete_archives(&self, archive_count: u64) {
        self.wait_for_tab_counts(&[("archive_count", archive_count), ("unarchived_pack_count", 0)]);
    }

    /// Kills a holder of the first file, and waits for its repair.
    pub(crate) fn assert_holder_is_replaced(&self) {
        let title_id = &self.files[0].0.title_id;
        let holder = self.cluster.list_holders(title_id)[0][0];
        holder.send_signal(Signal::KILL);
        wait_until("another tab replaces the holder", || {
            let holders = &self.cluster.list_holders(title_id)[0];
            holders.len() >= 3 && holders.iter().all(|tab| tab.id != holder.id)
        });
    }

    pub(crate) fn get_config_argument(&self, router: usize) -> String {
        format!("--config-file={}", self.routers[router].config_path.display())
    }
}

/// Returns the pack files of the store in `directory`, by ascending serial.
pub(crate) fn list_pack_paths(directory: &Path) -> Vec<PathBuf> {
    let parse_path = |path: &PathBuf| parse_record_name(path.file_name()?.to_str()?);
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|path| parse_path(path).is_some()));
    paths.sort_by_key(|path| parse_path(path).map(|pack| pack.serial));
    paths
}
