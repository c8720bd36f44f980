//! The leader's comparison of the other routers' catalogs with its own, and the resulting conflicts.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use blindcast_catalog::{
    CatalogNode, CatalogView, Command, Comparison, Conflict, Head, Rejection,
    schema::{AwaitedRouters, Conflicts, RemovedRouterUrls, RemovedRouters},
    table::ReadTables,
};
use blindcast_process::http::to_http_url;
use blindcast_protocol::RouterId;
use tokio::time::sleep;

use super::{Replica, leader::MAX_VOTER_COUNT, messages::Probe};
use crate::{raft_types::NodeId, store::tables::CatalogVersion};

/// Bounds the time for which routers serve beside a returning router with further commands.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether a router that the catalog does not list may have become a voter since. A catalog
/// with all of its voters keeps one of them in every later quorum, unless most were replaced.
pub(super) fn needs_configured_routers(voter_count: usize) -> bool {
    voter_count < MAX_VOTER_COUNT
}

/// Returns the same text for URLs that differ only in case, a default port or a trailing slash.
pub(crate) fn normalize_url(router_url: &str) -> String {
    to_http_url(router_url, "/").map_or_else(|_| router_url.to_owned(), String::from)
}

/// Returns the command that records the comparison with router `id` at `head`, unless `version` has
/// its result.
fn create_comparison_command(
    version: &CatalogVersion,
    id: RouterId,
    head: Head,
) -> anyhow::Result<Option<Command>> {
    let node = CatalogNode::Router(id);
    let conflict = (version.tables.read_summary()?.compare(node, head) == Comparison::Conflicting)
        .then_some(Conflict { head: Some(head), is_authentic: true });
    let is_new = version.tables.get::<Conflicts>(&node)? != conflict;
    Ok(is_new.then_some(Command::RecordComparison { node, conflict }))
}

fn describe_conflict_with(node: CatalogNode) -> String {
    let (source, discard) = match node {
        CatalogNode::Router(RouterId(id)) => ("from a backup of that router", id.to_string()),
        CatalogNode::Archive(key) => (
            "without a backup file",
            format!(
                "{key}`, or give up its packs too with `blindcast archives retire --force {key}"
            ),
        ),
    };
    format!(
        "{node} has confirmed commands that the leader lacks; to keep them, run `blindcast catalog \
         restore` {source}; to give them up, run `blindcast catalog discard {discard}`"
    )
}

impl Replica {
    /// Returns whether router `id`, whose copy ends at `head`, has commands that this catalog has
    /// discarded or excluded. Its term or its length must then decide no election.
    pub(super) fn is_log_given_up(&self, id: NodeId, head: Head) -> anyhow::Result<bool> {
        let summary = self.store.catalog.get_version().tables.read_summary()?;
        let comparison = summary.compare(CatalogNode::Router(RouterId(id)), head);
        Ok(matches!(comparison, Comparison::Discarded | Comparison::Excluded))
    }

    pub(crate) fn list_conflicts(&self) -> BTreeMap<CatalogNode, Conflict> {
        self.archives.list_conflicts(&self.store.catalog)
    }

    /// Returns whether this router and another node differ in a command, so that it serves nobody.
    pub(crate) fn has_conflict(&self) -> bool {
        self.get_refused_leader().is_some()
            || self.list_conflicts().values().any(|conflict| conflict.is_authentic)
    }

    /// Names a conflict and the ways to resolve it.
    pub(crate) fn describe_conflict(&self) -> Option<String> {
        let own = self.get_refused_leader().map(|_| CatalogNode::Router(self.config.id));
        let mut conflicts = self.list_conflicts().into_iter();
        let node =
            own.or_else(|| Some(conflicts.find(|(_, conflict)| conflict.is_authentic)?.0))?;
        Some(describe_conflict_with(node))
    }

    /// Fails if `node` has reported commands that the catalog lacks. The operator may not have seen
    /// that, so only a command that is meant to give them up does.
    pub(super) fn check_abandonment(&self, node: CatalogNode) -> Result<(), Rejection> {
        let reason = match self.list_conflicts().get(&node) {
            None => return Ok(()),
            Some(conflict) if conflict.is_authentic => describe_conflict_with(node),
            Some(_) => format!(
                "{node} claims commands that the leader lacks; run `blindcast catalog restore` to \
                 keep them, or pass --force to give them up"
            ),
        };
        Err(Rejection::Invalid { reason })
    }

    /// Returns the routers that must answer before anything is deleted.
    pub(crate) fn list_awaited_urls(&self) -> Vec<String> {
        let urls = self.store.catalog.get_version().tables.get::<AwaitedRouters>(&());
        urls.ok().flatten().unwrap_or_default()
    }

    /// Returns the normalized URLs of the removed routers, except those that a router has again.
    pub(super) fn list_removed_urls(&self) -> anyhow::Result<BTreeSet<String>> {
        let rows = self.store.catalog.get_version().tables.list_all::<RemovedRouterUrls>()?;
        let mut urls: BTreeSet<_> = rows.iter().map(|(_, url)| normalize_url(url)).collect();
        for router in self.store.catalog.list_routers() {
            urls.remove(&normalize_url(&router.url));
        }
        Ok(urls)
    }

    /// Returns the URLs of the other routers whose answers exclude a rollback.
    fn list_required_urls(&self) -> anyhow::Result<BTreeSet<String>> {
        let voters: BTreeSet<_> = self.get_metrics().membership_config.voter_ids().collect();
        let mut urls = BTreeSet::new();
        if needs_configured_routers(voters.len()) {
            let removed_urls = self.list_removed_urls()?;
            urls.extend(self.config.router_urls.iter().cloned());
            urls.retain(|url| !removed_urls.contains(&normalize_url(url)));
        }
        let routers = self.store.catalog.list_routers().into_iter();
        urls.extend(
            routers.filter(|router| voters.contains(&router.id.0)).map(|router| router.url),
        );
        urls.remove(&self.config.to_record()?.url);
        Ok(urls)
    }

    /// Returns the commands that record the answers in `probes`, by URL. If `is_rollback_possible`,
    /// the required routers that did not answer become awaited.
    pub(super) fn list_comparison_commands(
        &self,
        probes: &BTreeMap<String, Probe>,
        is_rollback_possible: bool,
    ) -> anyhow::Result<Vec<Command>> {
        let version = self.store.catalog.get_version();
        let history = version.read_meta()?.history;
        let mut commands = Vec::new();
        // A router of another history exits, or makes this one exit.
        for probe in probes.values().filter(|probe| probe.history.or(history) == history) {
            commands.extend(create_comparison_command(&version, RouterId(probe.id), probe.head)?);
        }
        let awaited_urls = self.list_awaited_urls();
        let mut urls = Vec::from_iter(self.list_required_urls()?);
        urls.retain(|url| {
            !probes.contains_key(url) && (is_rollback_possible || awaited_urls.contains(url))
        });
        if urls != awaited_urls {
            commands.push(Command::SetAwaitedRouters { urls });
        }
        Ok(commands)
    }

    /// Call it before the leader rejects the registration of a removed router, which then exits
    /// and answers no probe. A rollback may have undone its readmission.
    pub(super) async fn compare_removed_router(
        &self,
        id: RouterId,
        head: Head,
    ) -> anyhow::Result<()> {
        let version = self.store.catalog.get_version();
        if version.tables.get::<RemovedRouters>(&id)?.is_some()
            && let Some(command) = create_comparison_command(&version, id, head)?
        {
            self.append_command(self.create_proposal_id(), command).await?.1?;
        }
        Ok(())
    }

    /// Compares every reachable router's catalog with this one whenever this router leads.
    pub(crate) async fn run_comparisons(&self) -> Infallible {
        loop {
            sleep(COMPARISON_INTERVAL).await;
            if self.get_live_leader() == Some(self.get_id())
                && let Err(error) = self.compare_routers().await
            {
                tracing::warn!(%error, "cannot record the comparison with the other routers");
            }
        }
    }

    async fn compare_routers(&self) -> anyhow::Result<()> {
        self.accept_own_leadership();
        let probes = self.rpc.probe_all_routers(&self.config.router_urls).await;
        if !self.list_comparison_commands(&probes, false)?.is_empty() {
            // A router may have applied a command before this one has.
            self.wait_for_barrier().await?;
            for command in self.list_comparison_commands(&probes, false)? {
                self.propose(command).await?;
            }
        }
        Ok(())
    }
}
