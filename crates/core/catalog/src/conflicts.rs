//! The logged results of comparisons with other copies, and the commands that resolve them.

use blindcast_format::PublicKey;
use blindcast_protocol::{RouterId, WallTime};
use serde::{Deserialize, Serialize};

use crate::{
    CatalogNode, CommandPosition, Comparison, Head, Summary,
    schema::{
        AwaitedRouters, Conflicts, DiscardedTerms, Exclusions, HeadTime, RemovedRouterUrls,
        Routers, SigningKeys, UncomparedArchives,
    },
    table::{ReadTables, StorageResult, TableKey, WriteTables},
    transaction::Transaction,
};

/// A node's report of commands that the catalog neither has nor gives up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// `None` if schema version 4 recorded the conflict, until the node reports again.
    pub head: Option<Head>,
    /// A router of this cluster has signed `head`, or an approved archive reports it. Otherwise the
    /// report may be invented: it counts as no answer, and stops deletion but not delivery.
    pub is_authentic: bool,
}

/// Returns whether routers refuse clients, because another copy has, or may have, further commands.
pub(crate) fn is_service_suspended(tables: &impl ReadTables) -> StorageResult<bool> {
    Ok(tables.list_all::<UncomparedArchives>()?.iter().any(|(_, is_confirmed)| !is_confirmed)
        || tables.list_all::<Conflicts>()?.iter().any(|(_, conflict)| conflict.is_authentic))
}

/// Returns whether such commands may have saved packs that this catalog would delete.
pub(crate) fn is_deletion_suspended(tables: &impl ReadTables) -> StorageResult<bool> {
    Ok(tables.find_first::<UncomparedArchives>(&TableKey::MIN)?.is_some()
        || tables.find_first::<Conflicts>(&TableKey::MIN)?.is_some()
        || tables.get::<AwaitedRouters>(&())?.is_some())
}

/// Returns the `Head::time` of a command at `wall_time`, or `None` before schema version 5.
pub(crate) fn compute_head_time(
    tables: &impl ReadTables,
    wall_time: WallTime,
) -> StorageResult<Option<WallTime>> {
    Ok(tables.get::<HeadTime>(&())?.map(|time| wall_time.max(increment_time(time))))
}

pub(crate) fn increment_time(time: WallTime) -> WallTime {
    WallTime(time.0.saturating_add(1))
}

impl<T: WriteTables> Transaction<'_, T> {
    /// The first call also migrates the catalog to schema version 5.
    pub(crate) fn record_signing_key(&mut self, key: PublicKey) -> StorageResult<()> {
        if self.tables.get::<HeadTime>(&())?.is_none() {
            self.migrate_retirements()?;
            self.tables.insert::<HeadTime>((), self.wall_time)?;
        }
        self.tables.insert::<SigningKeys>(key, ())
    }

    pub(crate) fn record_comparison(
        &mut self,
        node: CatalogNode,
        conflict: Option<Conflict>,
    ) -> StorageResult<()> {
        let Some(conflict) = conflict else { return self.forget_node(node) };
        let recorded = self.tables.get::<Conflicts>(&node)?;
        // No answer must not replace an answer.
        if conflict.is_authentic || recorded.is_none_or(|recorded| !recorded.is_authentic) {
            self.tables.insert::<Conflicts>(node, conflict)?;
        }
        // The operator may have resolved it since the comparison.
        self.remove_resolved_conflicts()
    }

    pub(crate) fn set_awaited_routers(&mut self, urls: &[String]) -> StorageResult<()> {
        if urls.is_empty() {
            self.tables.remove::<AwaitedRouters>(&())
        } else {
            self.tables.insert::<AwaitedRouters>((), urls.to_vec())
        }
    }

    pub(crate) fn discard_history(&mut self, position: CommandPosition) -> StorageResult<()> {
        if self.tables.get::<DiscardedTerms>(&position.term_id)? < Some(position.index) {
            self.tables.insert::<DiscardedTerms>(position.term_id, position.index)?;
        }
        self.remove_resolved_conflicts()
    }

    /// Returns the time of the latest command that a node has reported with a valid signature.
    pub(crate) fn find_latest_conflict_time(&self) -> StorageResult<WallTime> {
        let conflicts = self.tables.list_all::<Conflicts>()?.into_iter();
        let heads = conflicts.filter_map(|(_, row)| row.head.filter(|_| row.is_authentic));
        Ok(heads.map(|head| head.time).max().unwrap_or_default())
    }

    /// Gives up the commands that `node` has now.
    pub(crate) fn exclude_node(&mut self, node: CatalogNode) -> StorageResult<()> {
        let now = compute_head_time(self.tables, self.wall_time)?.unwrap_or(self.wall_time);
        // The clock of the reported commands may have been ahead.
        let reported = self.tables.get::<Conflicts>(&node)?.and_then(|conflict| conflict.head);
        let time = reported.map_or(now, |head| now.max(increment_time(head.time)));
        self.tables.insert::<Exclusions>(node, time)?;
        self.forget_node(node)
    }

    /// Call it before the router's row is removed.
    pub(crate) fn exclude_router(&mut self, id: RouterId) -> StorageResult<()> {
        if self.tables.get::<HeadTime>(&())?.is_none() {
            return Ok(());
        }
        if let Some(router) = self.tables.get::<Routers>(&id)? {
            self.tables.insert::<RemovedRouterUrls>(id, router.url)?;
        }
        self.exclude_node(CatalogNode::Router(id))
    }

    pub(crate) fn readmit_node(&mut self, node: CatalogNode) -> StorageResult<()> {
        if let CatalogNode::Router(id) = node {
            self.tables.remove::<RemovedRouterUrls>(&id)?;
        }
        self.tables.remove::<Exclusions>(&node)
    }

    /// Ends the conflict with `node` and the wait for it.
    pub(crate) fn forget_node(&mut self, node: CatalogNode) -> StorageResult<()> {
        if let CatalogNode::Archive(key) = node {
            self.tables.remove::<UncomparedArchives>(&key)?;
        }
        self.tables.remove::<Conflicts>(&node)
    }

    fn remove_resolved_conflicts(&mut self) -> StorageResult<()> {
        let summary = Summary::read(self.tables, &[])?;
        for (node, conflict) in self.tables.list_all::<Conflicts>()? {
            let comparison = conflict.head.map(|head| summary.compare(node, head));
            if comparison.is_some_and(|comparison| comparison != Comparison::Conflicting) {
                self.forget_node(node)?;
            }
        }
        Ok(())
    }
}
