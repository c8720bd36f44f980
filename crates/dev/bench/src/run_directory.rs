//! The files that a machine's coordinator shares with its processes.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use blindcast_process::files::{read_json, write_file};
use blindcast_protocol::Timestamp;
use blindcast_testkit::{
    Scenario,
    network::{AccessLink, Internet},
    workload::SavedTitle,
};
use serde::{Deserialize, Serialize};

use crate::{process_name::ProcessName, topology::MachineAddress};

/// Processes notice the start of the measured period within this time of its publication.
const START_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunConfig {
    pub(crate) scenario: Scenario,
    pub(crate) router_addresses: Vec<MachineAddress>,
    /// Of the range endpoint of each router, and of each edge.
    pub(crate) range_addresses: Vec<MachineAddress>,
    pub(crate) edge_addresses: Vec<MachineAddress>,
    pub(crate) listen_ip: IpAddr,
    pub(crate) history_path: PathBuf,
    pub(crate) is_scanning_secrets: bool,
    pub(crate) archive_bucket: Option<String>,
}

impl RunConfig {
    pub(crate) fn list_router_links(&self) -> Vec<AccessLink> {
        let (internet, routers) = (Internet::new(&self.scenario), &self.scenario.routers);
        let link = AccessLink::for_router(routers.uplink_mbit_s, routers.rtt_ms);
        let regions = (0..routers.count).map(|router| internet.get_router_region(router));
        regions.map(|region| AccessLink { region, ..link }).collect()
    }

    /// Returns every URL to which a peer may connect, with its server's link.
    pub(crate) fn list_servers(&self) -> Vec<(String, AccessLink)> {
        let range_urls = (self.range_addresses.iter().chain(&self.edge_addresses))
            .map(|address| format!("http://{address}"));
        let routers = self.list_router_links();
        let links = [&routers[..], &routers, &AccessLink::list_for_edges(&self.scenario)].concat();
        self.list_router_urls().into_iter().chain(range_urls).zip(links).collect()
    }

    pub(crate) fn list_router_urls(&self) -> Vec<String> {
        self.router_addresses.iter().map(|address| format!("ws://{address}")).collect()
    }
}

#[derive(Clone)]
pub(crate) struct RunDirectory(pub(crate) PathBuf);

impl RunDirectory {
    pub(crate) fn get_path(&self) -> &Path {
        &self.0
    }

    /// A [`RunConfig`].
    pub(crate) fn get_config_path(&self) -> PathBuf {
        self.0.join("run.json")
    }

    pub(crate) fn get_host_table_path(&self) -> PathBuf {
        self.0.join("hosts.table")
    }

    /// Holds the revision that `saver` saved, with its link.
    fn get_title_path(&self, saver: ProcessName) -> PathBuf {
        self.0.join(format!("{saver}.title"))
    }

    pub(crate) fn write_title(&self, saver: ProcessName, title: &SavedTitle) -> anyhow::Result<()> {
        write_file(&self.get_title_path(saver), &postcard::to_vec(title)?)
    }

    pub(crate) fn read_title(&self, saver: ProcessName) -> anyhow::Result<SavedTitle> {
        let path = self.get_title_path(saver);
        let read = || anyhow::Ok(postcard::from_bytes(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// The link fragment of each title of the catalog that this machine knows, or null, for viewers
    /// that are not part of the plan.
    pub(crate) fn get_links_path(&self) -> PathBuf {
        self.0.join("links.json")
    }

    /// The start of the measured period, written before it.
    pub(crate) fn get_start_path(&self) -> PathBuf {
        self.0.join("start.json")
    }

    pub(crate) fn get_log_directory(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// Holds the data directory of every router and tab.
    pub(crate) fn get_node_directory(&self) -> PathBuf {
        self.0.join("nodes")
    }

    pub(crate) fn get_data_directory(&self, name: ProcessName) -> PathBuf {
        self.get_node_directory().join(name.to_string())
    }

    /// Returns the start of the measured period as soon as it is published.
    pub(crate) async fn wait_for_start_time(&self) -> Timestamp {
        loop {
            match read_json(&self.get_start_path()) {
                Ok(start) => return start,
                Err(_) => tokio::time::sleep(START_POLL_INTERVAL).await,
            }
        }
    }
}

pub(crate) async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time - blindcast_native::get_time()).await;
}
