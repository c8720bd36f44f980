//! Everything before the measured period: routers, members, tabs, the catalog and viewers.
//!
//! Tabs and routers are shaped from their first packet, so the uplinks that routers measure are the
//! scenario's. Only the catalog's uploaders are unshaped.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, bail, ensure};
use blindcast_client::{ClientConfig, SharedSession};
use blindcast_keys::RootSecret;
use blindcast_native::get_time;
use blindcast_process::files::{read_json, write_json};
use blindcast_protocol::{
    Timestamp,
    owner::{Request, Response},
};
use blindcast_router::OperatorClient;
use blindcast_testkit::{content::derive_owner_secret, workload::SavedTitle};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{Coordinator, get_core_count};
use crate::{
    nodes::{Role, create_router_config, derive_operator_secret},
    process_name::ProcessName,
};

/// Limit for a step that makes no progress.
const STEP_TIMEOUT: Duration = Duration::from_secs(180);

/// Limit for the slowest machine to complete a stage, or for one title to be saved.
const STAGE_TIMEOUT: Duration = Duration::from_secs(1800);

/// Tabs per core that register at the same time.
const STARTING_TABS_PER_CORE: usize = 4;

const CONCURRENT_FETCH_COUNT: usize = 4;

/// Viewers that share one thread, unless that makes more than `MAX_HOSTS_PER_CORE` processes.
const VIEWERS_PER_HOST: usize = 8;
const MAX_HOSTS_PER_CORE: usize = 2;

/// From the last viewer's readiness to the start. It covers the viewers' reachability probes.
const START_DELAY: Duration = Duration::from_secs(3);

impl Coordinator {
    /// Returns the start of the measured period, which is not before `earliest_start`.
    pub(super) async fn set_up_run(
        &mut self,
        earliest_start: Option<Timestamp>,
    ) -> anyhow::Result<Timestamp> {
        self.set_up_routers().await?;
        self.pass_barrier("routers are ready", ()).await?;
        self.start_edges()?;
        self.start_initial_tabs().await?;
        self.pass_barrier("tabs are ready", ()).await?;
        self.upload_catalog().await?;
        self.pass_barrier("the catalog is saved", ()).await?;
        self.fetch_titles().await?;
        self.write_links()?;
        self.start_viewers().await?;
        self.pass_barrier("viewers are ready", ()).await?;
        let proposal = (get_time() + START_DELAY + self.plan.get_viewer_lead())
            .max(earliest_start.unwrap_or_default());
        let proposals = self.pass_barrier("the start is agreed", proposal).await?;
        let start = proposals.into_iter().fold(proposal, Timestamp::max);
        write_json(&self.directory.get_start_path(), &start)?;
        Ok(start)
    }

    /// Restarts this machine's routers and tabs after a failure. Its clients do not resume.
    pub(super) async fn resume_run(
        &mut self,
        start: Option<Timestamp>,
    ) -> anyhow::Result<Timestamp> {
        let path = self.directory.get_start_path();
        let start = read_json(&path)
            .or_else(|error| start.ok_or(error))
            .context("--resume needs the --data-dir of a started run, or --start-at")?;
        write_json(&path, &start)?;
        self.start_routers()?;
        self.start_edges()?;
        self.start_archives()?;
        self.skip_past_actions(get_time() - start)?;
        Ok(start)
    }

    async fn pass_barrier<T>(&mut self, name: &str, value: T) -> anyhow::Result<Vec<T>>
    where
        T: serde::Serialize + serde::de::DeserializeOwned + Send + 'static,
    {
        let values =
            self.processes.wait_for(self.barrier.gather(name, value, STAGE_TIMEOUT)).await??;
        tracing::info!("{name}");
        Ok(values)
    }

    fn start_routers(&mut self) -> anyhow::Result<()> {
        let routers =
            self.topology.routers.list_nodes(self.machine, self.config.scenario.routers.count);
        routers.into_iter().try_for_each(|router| self.processes.start(Role::Router { router }))
    }

    fn start_edges(&mut self) -> anyhow::Result<()> {
        let count = self.config.scenario.get_edge_count();
        let edges = self.topology.routers.list_nodes(self.machine, count);
        edges.into_iter().try_for_each(|edge| self.processes.start(Role::Edge { edge }))
    }

    fn start_archives(&mut self) -> anyhow::Result<()> {
        let count = self.config.scenario.storage.get_archive_count();
        let archives = self.topology.tabs.list_nodes(self.machine, count);
        archives.into_iter().try_for_each(|archive| self.start_archive(archive))
    }

    /// The machine of router 0 creates the cluster and enrolls the owners.
    async fn set_up_routers(&mut self) -> anyhow::Result<()> {
        self.pass_barrier("machines are ready", ()).await?;
        if self.topology.routers.get_machine(0) != self.machine {
            return self.start_routers();
        }
        let (seed, owner_count) =
            (self.config.scenario.seed, self.config.scenario.catalog.owner_count);
        let operator_key = derive_operator_secret(seed).to_signing_key();
        let router_config = create_router_config(&self.config, &self.directory, 0);
        blindcast_router::bootstrap(&router_config, operator_key.get_public_key())?;
        self.start_routers()?;
        let operator = OperatorClient::new(self.config.list_router_urls(), operator_key)?;
        let enroll_owners = async {
            operator.wait_until_ready(STEP_TIMEOUT).await?;
            for owner in 0..owner_count {
                let secret = RootSecret::from_bytes(derive_owner_secret(seed, owner));
                let key = secret.derive_signing_key().get_public_key();
                operator.set_member(key, &format!("owner {owner}"), u64::MAX).await?;
            }
            anyhow::Ok(())
        };
        self.processes.wait_for(enroll_owners).await?
    }

    async fn start_initial_tabs(&mut self) -> anyhow::Result<()> {
        let is_tab =
            |name: &ProcessName| matches!(name, ProcessName::Tab(_) | ProcessName::Archive(_));
        self.start_archives()?;
        for tab in self.topology.tabs.list_nodes(self.machine, self.plan.initial_tab_count) {
            self.wait_until_ready(is_tab, STARTING_TABS_PER_CORE * get_core_count()).await?;
            self.start_tab(tab)?;
        }
        self.wait_until_ready(is_tab, 0).await
    }

    async fn upload_catalog(&mut self) -> anyhow::Result<()> {
        let titles = self.topology.clients.list_nodes(self.machine, self.plan.catalog.len());
        let roles = titles.into_iter().map(|title| Role::Uploader { title }).collect();
        let deadline = get_time() + STAGE_TIMEOUT;
        let is_complete = self.run_clients(roles, deadline).await?;
        ensure!(is_complete, "the catalog was not saved within {STAGE_TIMEOUT:?}");
        Ok(())
    }

    /// Fetches the titles that this machine's viewers open and that other machines saved.
    async fn fetch_titles(&mut self) -> anyhow::Result<()> {
        let viewers = self.topology.clients.list_nodes(self.machine, self.plan.viewers.len());
        let titles: BTreeSet<_> =
            viewers.iter().map(|viewer| self.plan.viewers[*viewer].title).collect();
        let client =
            ClientConfig { router_urls: self.config.list_router_urls(), ..ClientConfig::default() };
        let fetch_title = async |title: usize| {
            let (saver, content) = (ProcessName::Uploader(title), &self.plan.catalog[title]);
            let request = Request::PrepareUpload { title: content.get_title_id() };
            let key = content.get_owner().derive_signing_key();
            let response = SharedSession::default().send_request(&client, &key, request).await;
            let Response::UploadContext(mut context) =
                response.context("cannot fetch a saved title")?
            else {
                bail!("the response for title {title} has the wrong type");
            };
            let revision = context
                .revisions
                .pop()
                .with_context(|| format!("title {title} was saved but has no revision"))?;
            self.directory.write_title(saver, &SavedTitle::new(content.clone(), revision))
        };
        let remote_titles = titles
            .into_iter()
            .filter(|title| self.topology.clients.get_machine(*title) != self.machine);
        let fetches =
            stream::iter(remote_titles).map(fetch_title).buffer_unordered(CONCURRENT_FETCH_COUNT);
        self.processes.wait_for(fetches.try_collect()).await?
    }

    fn write_links(&self) -> anyhow::Result<()> {
        let read_link = |title| {
            Some(self.directory.read_title(ProcessName::Uploader(title)).ok()?.link.to_fragment())
        };
        let links: Vec<_> = (0..self.plan.catalog.len()).map(read_link).collect();
        write_json(&self.directory.get_links_path(), &links)
    }

    /// Runs one process per core at a time, and returns whether all ended before `deadline`.
    pub(super) async fn run_clients(
        &mut self,
        roles: Vec<Role>,
        deadline: Timestamp,
    ) -> anyhow::Result<bool> {
        let Some(kind) = roles.first().map(|role| role.get_name().get_kind()) else {
            return Ok(true);
        };
        let count_unfinished = |processes: &super::Processes| {
            processes.count_unfinished(|name| name.get_kind() == kind)
        };
        let core_count = get_core_count();
        for role in roles {
            if !self
                .processes
                .wait_until(deadline, |all| count_unfinished(all) < core_count)
                .await?
            {
                return Ok(false);
            }
            self.processes.start(role)?;
        }
        self.processes.wait_until(deadline, |all| count_unfinished(all) == 0).await
    }

    async fn start_viewers(&mut self) -> anyhow::Result<()> {
        let viewers = self.topology.clients.list_nodes(self.machine, self.plan.viewers.len());
        let host_count =
            viewers.len().div_ceil(VIEWERS_PER_HOST).min(MAX_HOSTS_PER_CORE * get_core_count());
        for host in 0..host_count {
            let viewers = viewers.iter().copied().skip(host).step_by(host_count).collect();
            self.processes.start(Role::Viewers { host, viewers })?;
        }
        self.wait_until_ready(|name| matches!(name, ProcessName::Viewers(_)), 0).await
    }

    /// Waits until at most `max_unready_count` of the selected processes are not ready.
    async fn wait_until_ready(
        &mut self,
        is_selected: impl Fn(&ProcessName) -> bool + Copy,
        max_unready_count: usize,
    ) -> anyhow::Result<()> {
        let deadline = get_time() + STEP_TIMEOUT;
        let is_done =
            |all: &super::Processes| all.list_unready(is_selected).len() <= max_unready_count;
        ensure!(
            self.processes.wait_until(deadline, is_done).await?,
            "{:?} were not ready within {STEP_TIMEOUT:?}",
            self.processes.list_unready(is_selected)
        );
        Ok(())
    }
}
