//! The `cluster` command: every kind of node as its own process on loopback.

mod directory;
mod nodes;
mod studio;

use std::{
    fs,
    net::IpAddr,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use blindcast_format::PublicKey;
use blindcast_process::{
    files::write_json,
    global::print_line,
    process_group::{Process, ProcessGroup},
};
use blindcast_router::{OperatorClient, retry_until_success};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use self::{
    directory::ClusterDirectory,
    nodes::{Launcher, Node},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Tabs verify their whole stores before they register.
const START_TIMEOUT: Duration = Duration::from_secs(600);

/// Exceeds a router's drain.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

const DASHBOARD_TOKEN_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(clap::Args)]
pub(crate) struct ClusterArguments {
    /// Directory of all nodes' data, logs and configuration; an existing cluster in it resumes
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Number of routers [default: as before, or 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=64))]
    routers: Option<u8>,
    /// Number of native tabs [default: as before, or 12]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=5000))]
    tabs: Option<u16>,
    /// Number of edges [default: as before, or 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=64))]
    edges: Option<u8>,
    /// Most pack bytes per tab [default: as before, or 5120]
    #[arg(long, value_name = "MIB")]
    tab_quota_mib: Option<u32>,
    /// Run an archive node on a directory or s3://BUCKET/PREFIX [default LOCATION: DIR/archive]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<Option<String>>,
    /// Address on which routers listen, and which they announce [default: as before, or 127.0.0.1]
    #[arg(long, value_name = "IP")]
    listen_ip: Option<IpAddr>,
    /// The built pages [default: those of this checkout or package]
    #[arg(long, value_name = "DIR", env = "BLINDCAST_WEB_DIR")]
    web_dir: Option<PathBuf>,
}

/// The content of `cluster.json`.
#[derive(Default, Serialize)]
struct Cluster {
    routers: Vec<Node>,
    tabs: Vec<Node>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    edges: Vec<Node>,
    #[serde(skip_serializing_if = "Option::is_none")]
    archive: Option<Node>,
    #[serde(skip_serializing_if = "Option::is_none")]
    storefront: Option<Node>,
    #[serde(skip_serializing_if = "Option::is_none")]
    urls: Option<PageUrls>,
}

#[derive(Serialize)]
struct PageUrls {
    volunteer: String,
    storefront: String,
    dashboard: String,
    studio: String,
}

pub(crate) async fn run_cluster(arguments: ClusterArguments, is_json: bool) -> anyhow::Result<()> {
    let termination = blindcast_native::listen_for_termination()?;
    let web_directory = find_web_directory(arguments.web_dir.as_deref())?;
    let directory = ClusterDirectory::open(&arguments, web_directory.as_deref())?;
    let group = ProcessGroup::create(None)?;
    let mut cluster = Cluster::default();
    let run = async {
        let launcher = Launcher { group: &group, directory: &directory };
        cluster.start(&launcher, web_directory.as_deref()).await?;
        write_json(&directory.get_description_path(), &cluster)?;
        cluster.print_summary(&directory, is_json)?;
        loop {
            sleep(POLL_INTERVAL).await;
            for node in cluster.iterate_nodes() {
                if let Some(status) = node.process.as_mut().and_then(Process::poll_exit) {
                    tracing::warn!("{} ended with {status} and is not restarted", node.name);
                    node.process = None;
                }
            }
        }
    };
    let result: anyhow::Result<()> = tokio::select! {
        result = run => result,
        () = termination => Ok(()),
    };
    directory.remove_description();
    let processes = cluster.iterate_nodes().filter_map(|node| node.process.take());
    Process::terminate_all(processes.collect(), STOP_TIMEOUT);
    result
}

impl Cluster {
    fn iterate_nodes(&mut self) -> impl Iterator<Item = &mut Node> {
        self.routers
            .iter_mut()
            .chain(&mut self.tabs)
            .chain(&mut self.edges)
            .chain(&mut self.archive)
            .chain(&mut self.storefront)
    }

    /// Returns when an upload can succeed, after writing the client configuration.
    async fn start(
        &mut self,
        launcher: &Launcher<'_>,
        web_directory: Option<&Path>,
    ) -> anyhow::Result<()> {
        let (directory, state) = (launcher.directory, &launcher.directory.state);
        let operator = OperatorClient::from_config(&directory.create_operator_config())?;
        let client_config = directory.create_client_config()?;
        for router in 0..state.router_ports.len() {
            self.routers.push(launcher.start_router(router)?);
        }
        self.wait_for("the routers", operator.wait_until_ready(START_TIMEOUT)).await?;
        for tab in 0..state.tab_count {
            self.tabs.push(launcher.start_tab(tab)?);
        }
        for edge in 0..state.edge_ports.len() {
            self.edges.push(launcher.start_edge(edge, &operator)?);
        }
        self.archive = state
            .archive
            .as_deref()
            .map(|location| launcher.start_archive(location))
            .transpose()?;
        self.storefront = Some(launcher.start_storefront(web_directory)?);

        let owner = client_config.get_owner()?.derive_signing_key().get_public_key();
        self.wait_for("the catalog", enroll_owner(&operator, owner)).await?;
        self.wait_for("the tabs", wait_for_tabs(&operator, directory)).await?;
        self.wait_for("the storefront", wait_for_listener(state.storefront_port)).await?;
        for tab in &mut self.tabs {
            let identity =
                fs::read(tab.data_dir.join(blindcast_holder_core::store::IDENTITY_NAME))?;
            tab.id = Some(
                blindcast_holder_core::store::decode_identity(&identity)?
                    .get_public_key()
                    .to_peer_id(),
            );
        }
        if let Some(web_directory) = web_directory {
            self.urls = Some(PageUrls {
                volunteer: format!("http://{}/", state.get_router_address(0)),
                storefront: directory.get_storefront_url(),
                dashboard: operator.get_dashboard_url(DASHBOARD_TOKEN_DURATION).await?,
                studio: studio::start_studio_server(directory, web_directory, &operator).await?,
            });
        }
        client_config.save(&directory.get_client_config_path())
    }

    /// Awaits `readiness`, and fails as soon as any node has ended.
    async fn wait_for(
        &mut self,
        subject: &str,
        readiness: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let watch_nodes = async {
            loop {
                for Node { name, process, .. } in self.iterate_nodes() {
                    process.iter_mut().try_for_each(|process| process.ensure_running(name))?;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = timeout(START_TIMEOUT, readiness) => {
                result.ok().with_context(|| format!("{subject} did not start within {START_TIMEOUT:?}"))?
            }
            result = watch_nodes => result,
        }
    }

    fn print_summary(&self, directory: &ClusterDirectory, is_json: bool) -> anyhow::Result<()> {
        if is_json {
            return print_line(serde_json::to_string(self)?);
        }
        print_line(format!(
            "{} routers and {} tabs are ready. Stop them with Ctrl-C.",
            self.routers.len(),
            self.tabs.len()
        ))?;
        print_line(format!(
            "  BLINDCAST_CONFIG  {}",
            directory.get_client_config_path().display()
        ))?;
        print_line(format!("  Processes         {}", directory.get_description_path().display()))?;
        match &self.urls {
            Some(PageUrls { volunteer, storefront, dashboard, studio }) => {
                print_line(format!("  Volunteer page    {volunteer}"))?;
                print_line(format!("  Storefront        {storefront}"))?;
                print_line(format!("  Studio            {studio}"))?;
                print_line(format!("  Dashboard         {dashboard}"))?;
            }
            None => {
                print_line("  No pages are served: run `cargo xtask build-web` or pass --web-dir.")?
            }
        }
        Ok(())
    }
}

/// Retries, because the start of the other nodes on a busy machine can cost the routers their leader.
async fn enroll_owner(operator: &OperatorClient, owner: PublicKey) -> anyhow::Result<()> {
    retry_until_success(START_TIMEOUT, || async {
        // A later run must not undo the operator's changes to the member.
        if operator.list_members().await?.iter().all(|member| member.key != owner) {
            operator.set_member(owner, "demo", u64::MAX).await?;
        }
        Ok(())
    })
    .await
}

/// Waits until every router counts every tab, every edge and the archive node, and that node is enrolled.
async fn wait_for_tabs(
    operator: &OperatorClient,
    directory: &ClusterDirectory,
) -> anyhow::Result<()> {
    let state = &directory.state;
    for url in directory.list_router_urls() {
        loop {
            let statistics =
                operator.get_status(&url).await.ok().and_then(|status| status.statistics);
            if statistics.is_some_and(|statistics| {
                statistics.tabs.counted_count >= state.tab_count as u64
                    && statistics.delivery.edges.len() >= state.edge_ports.len()
                    && statistics.tabs.archive_count >= u64::from(state.archive.is_some())
            }) {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    let has_enrollment = async || operator.list_archives().await.is_ok_and(|list| !list.is_empty());
    while state.archive.is_some() && !has_enrollment().await {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn wait_for_listener(port: u16) -> anyhow::Result<()> {
    while tokio::net::TcpStream::connect(("127.0.0.1", port)).await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Looks beside the executable: in a checkout, an unpacked archive or an installed package.
fn find_web_directory(explicit: Option<&Path>) -> anyhow::Result<Option<PathBuf>> {
    const ANCESTOR_COUNT: usize = 4;
    let has_pages = |directory: &Path| directory.join("volunteer/index.html").is_file();
    if let Some(directory) = explicit {
        ensure!(
            has_pages(directory),
            "--web-dir {} has no volunteer/index.html",
            directory.display()
        );
        return Ok(Some(path::absolute(directory)?));
    }
    let executable = std::env::current_exe()?;
    let ancestors = executable.ancestors().skip(1).take(ANCESTOR_COUNT);
    let mut candidates =
        ancestors.flat_map(|path| ["web/dist", "share/blindcast/web"].map(|name| path.join(name)));
    Ok(candidates.find(|directory| has_pages(directory)))
}
