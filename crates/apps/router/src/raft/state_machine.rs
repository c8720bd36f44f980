//! Applies committed entries to the catalog on disk, each proposal at most once.

use std::{
    io,
    sync::{Arc, Mutex},
};

use blindcast_catalog::{CatalogView, Change, Outcome, Rejection, apply_entry};
use futures_util::{Stream, StreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    alias::{SnapshotMetaOf, SnapshotOf},
    storage::{EntryResponder, RaftStateMachine},
};

use crate::{
    raft_types::{CatalogResult, Entry, LogId, Proposal, ProposalId, StoredMembership, TypeConfig},
    store::{
        catalog::DiskCatalog,
        files::run_blocking,
        snapshot::SnapshotFile,
        tables::{CatalogMeta, CatalogVersion, PROPOSAL_TABLE, WritableTables, encode_key},
    },
};

/// Log entries for which a proposal's result is kept, and after which the proposal is refused.
const DEDUPLICATION_WINDOW: u64 = 10_000;

/// Entries per transaction.
const MAX_APPLY_COUNT: usize = 64;

pub(crate) enum SnapshotData {
    /// A snapshot to send is a read transaction, so taking one writes nothing.
    Local(Arc<CatalogVersion>),
    Received(Box<SnapshotFile>),
}

/// Receives changes after they are visible in the catalog and before their entries count as applied.
pub(crate) type ChangeListener = Mutex<Option<Box<dyn Fn(Vec<Change>) + Send>>>;

#[derive(Clone)]
pub(crate) struct StateMachine {
    pub(crate) catalog: Arc<DiskCatalog>,
    pub(crate) listener: Arc<ChangeListener>,
}

impl StateMachine {
    fn notify(&self, changes: Vec<Change>) {
        let listener = self.listener.lock().expect("no listener panicked");
        if let Some(listener) = listener.as_ref().filter(|_| !changes.is_empty()) {
            listener(changes);
        }
    }

    fn apply_entries(&self, entries: Vec<Entry>) -> anyhow::Result<Vec<CatalogResult>> {
        let mut changes = Vec::new();
        let results = self.catalog.write(|tables| apply_entries(tables, entries, &mut changes))?;
        // The core may read a new revision at once, and must find it in the cache.
        for change in &changes {
            if let Change::RevisionAdded(root) = change {
                self.catalog.get_revision(*root);
            }
        }
        self.notify(changes);
        Ok(results)
    }
}

pub(crate) fn apply_entries(
    tables: &mut WritableTables<'_>,
    entries: Vec<Entry>,
    changes: &mut Vec<Change>,
) -> anyhow::Result<Vec<CatalogResult>> {
    let mut meta = tables.read_meta()?;
    let pack_set_version = tables.read_pack_set_version()?;
    let mut results = Vec::new();
    for Entry { log_id, payload } in entries {
        meta.last_applied = Some(log_id);
        results.push(match payload {
            EntryPayload::Normal(proposal) => {
                apply_proposal(tables, log_id.index, &proposal, changes)?
            }
            EntryPayload::Membership(membership) => {
                meta.membership = StoredMembership::new(Some(log_id), membership);
                Ok(Outcome::Done)
            }
            EntryPayload::Blank => Ok(Outcome::Done),
        });
    }
    tables.update_live_serials(pack_set_version, changes)?;
    tables.write_meta(&meta)?;
    Ok(results)
}

fn apply_proposal(
    tables: &mut WritableTables<'_>,
    index: u64,
    proposal: &Proposal,
    changes: &mut Vec<Change>,
) -> anyhow::Result<CatalogResult> {
    let first_index = index.saturating_sub(DEDUPLICATION_WINDOW);
    let ProposalId { base_index, nonce } = proposal.id;
    if base_index < first_index {
        let reason = format!("the proposing router is {} entries behind", index - base_index);
        return Ok(Err(Rejection::Unavailable { reason }));
    }
    let key = encode_key(&(base_index, nonce));
    if let Some(result) = tables.read_value(PROPOSAL_TABLE, &key)? {
        return Ok(result);
    }
    let applied = apply_entry(tables, index, base_index, proposal.time, &proposal.command)?;
    changes.extend(applied.changes);
    tables.write_value(PROPOSAL_TABLE, &key, &applied.result)?;
    let first_key = encode_key(&first_index);
    tables.get_raw_table_mut(PROPOSAL_TABLE)?.retain_in(..&*first_key, |_, _| false)?;
    Ok(applied.result)
}

pub(crate) fn to_snapshot(
    meta: CatalogMeta,
    snapshot: SnapshotData,
) -> SnapshotOf<TypeConfig, SnapshotData> {
    let meta = SnapshotMetaOf::<TypeConfig> {
        last_log_id: meta.last_applied,
        last_membership: meta.membership,
    };
    openraft::Snapshot { meta, snapshot }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<TypeConfig, SnapshotData>> {
        let version = self.catalog.get_version();
        let meta = version.read_meta().map_err(io::Error::other)?;
        Ok(to_snapshot(meta, SnapshotData::Local(version)))
    }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.catalog.get_version().read_meta().map_err(io::Error::other)?;
        Ok((meta.last_applied, meta.membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut batches = entries.chunks(MAX_APPLY_COUNT);
        while let Some(batch) = batches.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) =
                batch.into_iter().collect::<io::Result<_>>()?;
            let machine = self.clone();
            let results = run_blocking(move || machine.apply_entries(entries)).await?;
            for (responder, result) in responders.into_iter().zip(results) {
                if let Some(responder) = responder {
                    responder.send(result);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<TypeConfig>,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let SnapshotData::Received(file) = snapshot else {
            return Err(io::Error::other("cannot install a local snapshot"));
        };
        let machine = self.clone();
        run_blocking(move || {
            machine.catalog.install(*file)?;
            machine.notify(vec![Change::Reset]);
            Ok(())
        })
        .await
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<TypeConfig, SnapshotData>>> {
        let snapshot = self.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
