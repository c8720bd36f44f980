//! The processes of a local cluster and their description in `cluster.json`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use blindcast_format::PeerId;
use blindcast_protocol::range::format_edge_token;
use blindcast_router::OperatorClient;
use serde::Serialize;

use super::directory::ClusterDirectory;
use blindcast_process::{
    files::write_file,
    process_group::{Process, ProcessGroup},
};

/// Each start of the cluster creates new tokens.
const EDGE_TOKEN_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);

const EDGE_UPLINK_MBIT_S: &str = "10000";

#[derive(Serialize)]
pub(super) struct Node {
    #[serde(skip)]
    pub(super) name: String,
    /// `None` once the process has ended.
    #[serde(skip)]
    pub(super) process: Option<Process>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) id: Option<PeerId>,
    pid: u32,
    pub(super) data_dir: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    url: Option<String>,
    log: PathBuf,
    /// The argv that restarts the node.
    command: Vec<String>,
}

pub(super) struct Launcher<'a> {
    pub(super) group: &'a ProcessGroup,
    pub(super) directory: &'a ClusterDirectory,
}

impl Launcher<'_> {
    pub(super) fn start_router(&self, router: usize) -> anyhow::Result<Node> {
        let config_path = self.directory.get_router_config_path(router);
        let arguments = ["router", "--config-file", to_text(&config_path)?];
        let node = self.start_node(
            format!("router-{router}"),
            self.directory.get_router_directory(router),
            &arguments,
        )?;
        Ok(Node { url: Some(self.directory.list_router_urls().swap_remove(router)), ..node })
    }

    pub(super) fn start_tab(&self, tab: usize) -> anyhow::Result<Node> {
        let data_dir = self.directory.path.join("tabs").join(tab.to_string());
        let (urls, quota) =
            (self.join_router_urls(), self.directory.state.tab_quota_mib.to_string());
        let arguments =
            ["tab", "--data-dir", to_text(&data_dir)?, "--quota-mib", &quota, "--router", &urls];
        self.start_node(format!("tab-{tab}"), data_dir.clone(), &arguments)
    }

    pub(super) fn start_edge(
        &self,
        edge: usize,
        operator: &OperatorClient,
    ) -> anyhow::Result<Node> {
        let address = self.directory.state.get_edge_address(edge).to_string();
        let (url, data_dir) =
            (format!("http://{address}"), self.directory.path.join("edges").join(edge.to_string()));
        let (urls, token_path) = (self.join_router_urls(), data_dir.join("token"));
        let token = operator.create_edge_token(url.clone(), EDGE_TOKEN_DURATION);
        std::fs::create_dir_all(&data_dir)?;
        write_file(&token_path, format_edge_token(&token).as_bytes())?;
        let mut arguments =
            vec!["edge", "--token-file", to_text(&token_path)?, "--listen", &address];
        arguments.extend(["--uplink-mbit-s", EDGE_UPLINK_MBIT_S, "--router", &urls]);
        let node = self.start_node(format!("edge-{edge}"), data_dir.clone(), &arguments)?;
        Ok(Node { url: Some(url), ..node })
    }

    pub(super) fn start_archive(&self, location: &str) -> anyhow::Result<Node> {
        let (urls, token_path) = (self.join_router_urls(), self.directory.get_archive_token_path());
        let arguments = [
            "archive",
            "--store",
            location,
            "--token-file",
            to_text(&token_path)?,
            "--router",
            &urls,
        ];
        self.start_node("archive".to_owned(), location.into(), &arguments)
    }

    pub(super) fn start_storefront(&self, web_directory: Option<&Path>) -> anyhow::Result<Node> {
        let data_dir = self.directory.path.join("storefront");
        let address = format!("127.0.0.1:{}", self.directory.state.storefront_port);
        let (urls, pages) =
            (self.directory.list_router_urls(), web_directory.map(|path| path.join("storefront")));
        let mut arguments =
            vec!["storefront", "--data-dir", to_text(&data_dir)?, "--listen", &address];
        arguments.extend(urls.iter().flat_map(|url| ["--router", url]));
        if let Some(pages) = &pages {
            arguments.extend(["--web-dir", to_text(pages)?]);
        }
        let node = self.start_node("storefront".to_owned(), data_dir.clone(), &arguments)?;
        Ok(Node { url: Some(self.directory.get_storefront_url()), ..node })
    }

    fn join_router_urls(&self) -> String {
        self.directory.list_router_urls().join(",")
    }

    fn start_node(
        &self,
        name: String,
        data_dir: PathBuf,
        arguments: &[&str],
    ) -> anyhow::Result<Node> {
        let log = self.directory.path.join("logs").join(format!("{name}.log"));
        let process = self.group.spawn(arguments, &log)?;
        let command = [&[to_text(self.group.get_executable())?], arguments].concat();
        let command = command.into_iter().map(str::to_owned).collect();
        Ok(Node {
            name,
            pid: process.get_pid(),
            process: Some(process),
            id: None,
            data_dir,
            url: None,
            log,
            command,
        })
    }
}

fn to_text(path: &Path) -> anyhow::Result<&str> {
    path.to_str()
        .with_context(|| format!("path {} is not UTF-8, which cluster.json needs", path.display()))
}
