//! A wrapper that records a store's changes, and makes it dishonest if the plan says so.

use std::{
    collections::BTreeSet,
    sync::{Mutex, OnceLock},
};

use anyhow::anyhow;
use blindcast_format::{BlockRange, ClusterId, PackRef, Payload, Slice, VerifiedSlice};
use blindcast_holder::{PackStore, Store, StoreError};
use blindcast_protocol::Priority;
use blindcast_testkit::{
    EventKind, history::count_chunks, misbehavior::apply_behavior, plan::Behavior,
};
use bytes::Bytes;

use crate::history::HistoryWriter;

/// The owner of a store, by its index in the plan.
#[derive(Clone, Copy)]
pub(super) enum Holder {
    Tab(usize),
    Archive(usize),
}

pub(super) struct ObservedStore {
    store: PackStore,
    history: HistoryWriter,
    holder: Holder,
    /// Set when the measured period starts. Until then every store is honest.
    behavior: OnceLock<Behavior>,
    packs: Mutex<BTreeSet<PackRef>>,
}

impl ObservedStore {
    pub(super) fn new(store: PackStore, history: HistoryWriter, holder: Holder) -> Self {
        Self { store, history, holder, behavior: OnceLock::new(), packs: Mutex::default() }
    }

    fn get_behavior(&self) -> Behavior {
        self.behavior.get().copied().unwrap_or(Behavior::Honest)
    }

    fn update_packs<T>(&self, update: impl FnOnce(&mut BTreeSet<PackRef>) -> T) -> T {
        update(&mut self.packs.lock().expect("a panic ends the process"))
    }

    fn record_pack(&self, pack: PackRef, payload: &Payload) {
        self.update_packs(|packs| packs.insert(pack));
        let chunk_count = count_chunks(payload);
        self.history.record(match self.holder {
            Holder::Tab(tab) => {
                EventKind::PackStored { tab, pack: pack.serial, length: pack.length, chunk_count }
            }
            Holder::Archive(archive) => EventKind::PackArchived { archive, pack: pack.serial },
        });
    }

    /// A previous process may have been killed between a write and its record.
    pub(super) async fn record_inventory(&self, packs: &[PackRef]) -> Result<(), StoreError> {
        for pack in packs {
            let slice = self.store.read_slice(*pack, pack.get_all_blocks(), Priority::Bulk).await?;
            self.record_pack(*pack, &slice.payload);
        }
        Ok(())
    }

    pub(super) async fn start_behavior(&self, behavior: Behavior) -> Result<(), StoreError> {
        if *self.behavior.get_or_init(|| behavior) == Behavior::Discard {
            for pack in self.update_packs(|packs| packs.clone()) {
                self.delete_pack(pack).await?;
            }
        }
        Ok(())
    }
}

impl Store for ObservedStore {
    async fn bind_cluster(&self, cluster: ClusterId) -> Result<(), StoreError> {
        self.store.bind_cluster(cluster).await
    }

    async fn write_proofs(&self, file: Bytes) -> Result<(), StoreError> {
        self.store.write_proofs(file).await
    }

    async fn write_pack(&self, pack: PackRef, bytes: Bytes) -> Result<(), StoreError> {
        self.store.write_pack(pack, bytes.clone()).await?;
        self.record_pack(pack, &Payload::Bytes(bytes));
        match self.get_behavior() {
            Behavior::Discard => self.delete_pack(pack).await,
            _ => Ok(()),
        }
    }

    /// The history has only whole replicas.
    async fn write_partial_pack(
        &self,
        pack: PackRef,
        slices: Vec<VerifiedSlice>,
    ) -> Result<(), StoreError> {
        self.store.write_partial_pack(pack, slices).await
    }

    async fn read_slice(
        &self,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
    ) -> Result<Slice, StoreError> {
        let behavior = self.get_behavior();
        if behavior == Behavior::Discard {
            // `Missing` would make the tab withdraw the pack.
            return Err(StoreError::Unavailable(anyhow!("this store discards packs")));
        }
        match apply_behavior(behavior, self.store.read_slice(pack, blocks, priority).await?) {
            Some(slice) => Ok(slice),
            None => std::future::pending().await,
        }
    }

    async fn delete_pack(&self, pack: PackRef) -> Result<(), StoreError> {
        self.update_packs(|packs| packs.remove(&pack));
        self.history.record(match self.holder {
            Holder::Tab(tab) => EventKind::PackDeleted { tab, pack: pack.serial },
            Holder::Archive(archive) => {
                EventKind::ArchivedPackDeleted { archive, pack: pack.serial }
            }
        });
        self.store.delete_pack(pack).await
    }
}
