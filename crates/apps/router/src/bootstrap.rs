//! Commands that prepare the data directory of a stopped router.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, ensure};
use blindcast_catalog::{
    CatalogView, Cluster, Command, apply, preload_revision, schema::Clusters, table::ReadTables,
};
use blindcast_format::{ClusterId, PublicKey, Revision};
use blindcast_native::get_wall_time;
use blindcast_protocol::WallTime;
use openraft::Membership;

use crate::{
    RouterConfig,
    raft::rpc::Rpc,
    raft_types::{LogId, StoredMembership, Vote},
    store::{
        Store,
        snapshot::SnapshotFile,
        tables::{CatalogMeta, History},
    },
};

/// Revisions per transaction of [`bootstrap_with_revisions`].
const PRELOAD_BATCH_COUNT: usize = 256;

/// Creates a cluster whose only router is this one. Other routers join it when they start.
pub fn bootstrap(config: &RouterConfig, operator: PublicKey) -> anyhow::Result<ClusterId> {
    bootstrap_with_revisions(config, operator, std::iter::empty())
}

/// Like [`bootstrap`], with `revisions` already saved. See `preload_revision` for their serials.
pub fn bootstrap_with_revisions(
    config: &RouterConfig,
    operator: PublicKey,
    revisions: impl Iterator<Item = Arc<Revision>>,
) -> anyhow::Result<ClusterId> {
    config.validate()?;
    let store = Store::open(config)?;
    check_store_is_empty(&store)?;
    let cluster = start_history(config, &store, get_wall_time(), |file| {
        let command = Command::SetCluster(Cluster { id: ClusterId(rand::random()), operator });
        file.write(|tables| Ok(apply(tables, get_wall_time(), &command)?.result?))?;
        let mut revisions = revisions.peekable();
        while revisions.peek().is_some() {
            file.write(|tables| {
                for revision in revisions.by_ref().take(PRELOAD_BATCH_COUNT) {
                    preload_revision(tables, get_wall_time(), &revision)?.result?;
                }
                Ok(())
            })?;
        }
        Ok(())
    })?;
    store.mark_bootstrapped().map(|()| cluster)
}

/// Fails if a router in `router_urls` has a catalog, beside which a new cluster would answer.
pub(crate) async fn check_cluster_is_new(config: &RouterConfig) -> anyhow::Result<()> {
    let store = Store::open(config)?;
    // A router with a catalog would announce its history.
    check_store_is_empty(&store)?;
    let rpc = Rpc::new(config, store.catalog)?;
    for probe in rpc.probe_all_routers(&config.router_urls).await.into_values() {
        ensure!(
            probe.history.is_none(),
            "router {} already has a catalog; a router with an empty data directory copies it when \
             it starts, and needs no bootstrap",
            probe.url
        );
    }
    Ok(())
}

/// Declares that a copied data directory has everything that its router ever acknowledged.
pub(crate) fn confirm_directory(config: &RouterConfig) -> anyhow::Result<()> {
    open_existing_store(config)?.accept_copy()
}

/// Opens the catalog of a stopped router.
pub fn open_catalog(config: &RouterConfig) -> anyhow::Result<Arc<dyn CatalogView>> {
    Ok(open_existing_store(config)?.catalog)
}

fn open_existing_store(config: &RouterConfig) -> anyhow::Result<Store> {
    let store = Store::open(config)?;
    let has_catalog = store.catalog.get_version().read_meta()?.history.is_some();
    ensure!(has_catalog, "data directory {} has no catalog", config.data_directory.display());
    Ok(store)
}

pub(crate) fn check_store_is_empty(store: &Store) -> anyhow::Result<()> {
    ensure!(
        store.catalog.get_version().read_meta()?.history.is_none(),
        "data directory {} already has a catalog: move it away to replace it",
        store.catalog.get_directory().display()
    );
    Ok(())
}

/// Installs the catalog that `write_content` writes, as the first entry of a new Raft history.
pub(crate) fn start_history(
    config: &RouterConfig,
    store: &Store,
    command_time: WallTime,
    write_content: impl FnOnce(&mut SnapshotFile) -> anyhow::Result<()>,
) -> anyhow::Result<ClusterId> {
    let mut file = SnapshotFile::create(&config.data_directory)?;
    write_content(&mut file)?;
    // Not committed, so that the first start is an ordinary election.
    let vote = Vote::new(1, config.id.0);
    let log_id = Some(LogId::new(vote.leader_id, 0));
    let membership = Membership::new_with_defaults(vec![BTreeSet::from([config.id.0])], []);
    let cluster = file.write(|tables| {
        let cluster = tables.get::<Clusters>(&())?.context("the catalog has no cluster ID")?.id;
        apply(tables, get_wall_time(), &Command::SetRouter(config.to_record()?))?.result?;
        tables.update_live_serials(tables.read_pack_set_version()?, &[])?;
        // A router recognizes a restored cluster by its later time, also if the clock is behind.
        let min_created = tables.read_ancestors()?.last().map_or(0, |parent| parent.history + 1);
        let created = command_time.max(WallTime(min_created));
        tables.write_meta(&CatalogMeta {
            history: Some(History { cluster, created }),
            last_applied: log_id,
            membership: StoredMembership::new(log_id, membership),
        })?;
        Ok(cluster)
    })?;
    store.log.reset(vote)?;
    store.catalog.install(file)?;
    store.mark_original()?;
    Ok(cluster)
}
