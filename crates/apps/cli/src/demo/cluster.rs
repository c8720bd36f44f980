//! The demo's `blindcast cluster` process and the commands that it runs against it.

use std::{
    env::current_exe,
    ffi::OsString,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{POLL_INTERVAL, ROUTER_COUNT, TAB_COUNT};

/// MiB of each tab's quota, unless the film needs more.
const MIN_TAB_QUOTA_MIB: u64 = 1024;

/// The demo kills tabs on purpose, so the warnings about them are noise.
const NODE_LOG_OPTION: &str = "--log=error";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PageUrls {
    pub(super) volunteer: String,
    pub(super) storefront: String,
    pub(super) dashboard: String,
    pub(super) studio: String,
}

#[derive(Default, Deserialize)]
struct Description {
    tabs: Vec<Tab>,
    urls: Option<PageUrls>,
}

#[derive(Deserialize)]
struct Tab {
    id: String,
    pid: i32,
}

/// Dropping it stops every node and waits for them.
pub(super) struct Cluster {
    process: Child,
    description: Description,
    pub(super) config_path: PathBuf,
}

impl Cluster {
    /// Starts a cluster with room for a film of `film_length` bytes.
    pub(super) async fn start(directory: &Path, film_length: u64) -> anyhow::Result<Self> {
        let quota_mib = (film_length >> 20).max(MIN_TAB_QUOTA_MIB);
        let process = Command::new(current_exe()?)
            .args(["cluster", &format!("--routers={ROUTER_COUNT}"), &format!("--tabs={TAB_COUNT}")])
            .args([&format!("--tab-quota-mib={quota_mib}"), "--data-dir"])
            .arg(directory)
            .args(std::env::var_os("BLINDCAST_LOG").is_none().then_some(NODE_LOG_OPTION))
            .stdout(Stdio::null())
            .spawn()?;
        let config_path = directory.join("client.toml");
        let mut cluster = Self { process, description: Description::default(), config_path };
        let description_path = directory.join("cluster.json");
        while !description_path.exists() {
            if let Some(status) = cluster.process.try_wait()? {
                bail!("the cluster did not start ({status})");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        cluster.description = serde_json::from_slice(&std::fs::read(description_path)?)?;
        Ok(cluster)
    }

    pub(super) fn get_page_urls(&self) -> Option<PageUrls> {
        self.description.urls.clone()
    }

    /// Runs `blindcast --json` with `command` and then `arguments`, and parses its output.
    pub(super) async fn run_command<T: DeserializeOwned>(
        &self,
        command: &[&str],
        arguments: &[OsString],
    ) -> anyhow::Result<T> {
        let child = tokio::process::Command::new(current_exe()?)
            .env("BLINDCAST_CONFIG", &self.config_path)
            .env_remove("BLINDCAST_STOREFRONT")
            .arg("--json")
            .args(command)
            .args(arguments)
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let output = child.wait_with_output().await?;
        ensure!(output.status.success(), "`blindcast {}` failed", command[0]);
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    pub(super) fn kill_tab(&self, tab_id: &str) -> anyhow::Result<()> {
        let tab = self.description.tabs.iter().find(|tab| tab.id == tab_id);
        let pid =
            tab.and_then(|tab| Pid::from_raw(tab.pid)).context("the holder is not a local tab")?;
        Ok(kill_process(pid, Signal::KILL)?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Ok(None) = self.process.try_wait() {
            let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
            let _ = self.process.wait();
        }
    }
}
