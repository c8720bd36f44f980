//! What a tab needs from storage, and the loop that connects the two.

use std::{sync::Arc, time::Duration};

use blindcast_format::{BlockRange, ClusterId, PackRef, Slice, VerifiedSlice};
use blindcast_holder_core::store::RecordError;
use blindcast_holder_core::{ReadError, StoreToken, Tab, TabEvent, WriteError};
use blindcast_native::Handle;
use blindcast_protocol::Priority;
use bytes::Bytes;
use tokio::{
    sync::mpsc::{self, UnboundedReceiver},
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::preemption::Preemption;

/// A read or check that takes longer has failed, as on a network volume whose server is down.
pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(30);

/// Interval at which a pending read checks whether its reader has cancelled it.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(250);

/// The tab would wait for such a write forever, so its panic ends the process.
const WRITE_PANIC_MESSAGE: &str = "no write to the store panics";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the store's identity file is missing or has changed")]
    Detached,
    #[error("the store did not answer within {0:?}")]
    TimedOut(Duration),
    /// The whole bucket fails, which says nothing about the record.
    #[error("{0}")]
    Outage(String),
    #[error("the record is damaged: {0}")]
    Damaged(String),
    #[error("no space is left in the store")]
    Full,
    #[error(transparent)]
    Invalid(#[from] RecordError),
    /// The record may be intact.
    #[error(transparent)]
    Unavailable(anyhow::Error),
}

impl From<StoreError> for WriteError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Full => Self::Full,
            StoreError::Invalid(error) => Self::Invalid(error.to_string()),
            other => Self::Io(other.to_string()),
        }
    }
}

/// Durable storage. A write that succeeds survives a power failure.
pub trait Store: Send + Sync + 'static {
    /// Records which cluster's serials the store holds.
    fn bind_cluster(
        &self,
        cluster: ClusterId,
    ) -> impl Future<Output = Result<(), StoreError>> + Send;

    /// Replaces the proofs of placement.
    fn write_proofs(&self, file: Bytes) -> impl Future<Output = Result<(), StoreError>> + Send;

    /// Recomputes the pack ID and the chunk IDs, then writes the pack, replacing any record of it.
    fn write_pack(
        &self,
        pack: PackRef,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), StoreError>> + Send;

    /// Writes a damaged record that has only the blocks of `slices`.
    fn write_partial_pack(
        &self,
        pack: PackRef,
        slices: Vec<VerifiedSlice>,
    ) -> impl Future<Output = Result<(), StoreError>> + Send;

    /// Returns verified blocks with their proof. The intact blocks of a damaged record are readable.
    fn read_slice(
        &self,
        pack: PackRef,
        blocks: BlockRange,
        priority: Priority,
    ) -> impl Future<Output = Result<Slice, StoreError>> + Send;

    /// Returns whether reads cross a network, and resume where an aborted one ended.
    fn is_remote(&self) -> bool {
        false
    }

    /// Returns whether bytes of the record of `pack` have arrived over a network since `start`.
    fn has_downloaded_since(&self, _pack: PackRef, _start: Instant) -> bool {
        false
    }

    /// Succeeds if the pack is not stored.
    fn delete_pack(&self, pack: PackRef) -> impl Future<Output = Result<(), StoreError>> + Send;
}

/// A request that changes the store.
enum Mutation {
    BindCluster(ClusterId),
    WritePack(PackRef, PackContent),
    DeletePack(PackRef),
    WriteProofs(Bytes),
}

enum PackContent {
    Whole(Bytes),
    Partial(Vec<VerifiedSlice>),
}

/// Answers the tab's `events` from `store`, and fails when its driver stops. Reads never wait for writes.
pub async fn serve_store(
    tab: Handle<Tab>,
    mut events: UnboundedReceiver<TabEvent>,
    store: Arc<impl Store>,
) -> anyhow::Result<()> {
    let (sender, mutations) = mpsc::unbounded_channel();
    let preemption = Arc::new(Preemption::default());
    let dispatch = async {
        let mut last_refusal = None;
        while let Some(event) = events.recv().await {
            let mutation = match event {
                TabEvent::ReadSlice { token, pack, blocks } => {
                    let (tab, store) = (tab.clone(), store.clone());
                    tokio::spawn(answer_read(tab, store, preemption.clone(), token, pack, blocks));
                    continue;
                }
                TabEvent::Refused { reason } => {
                    if last_refusal.replace(reason.clone()).as_ref() != Some(&reason) {
                        tracing::error!(reason, "the session was refused; retrying");
                    }
                    continue;
                }
                TabEvent::BindCluster { cluster } => Mutation::BindCluster(cluster),
                TabEvent::WritePack { pack, payload, .. } => Mutation::WritePack(
                    pack,
                    PackContent::Whole(payload.as_bytes().cloned().unwrap_or_default()),
                ),
                TabEvent::WritePartialPack { pack, slices } => {
                    Mutation::WritePack(pack, PackContent::Partial(slices))
                }
                TabEvent::WriteProofs { file } => Mutation::WriteProofs(file.into()),
                TabEvent::DeletePack { pack } => Mutation::DeletePack(pack),
            };
            let _ = sender.send(mutation);
        }
    };
    tokio::select! {
        () = dispatch => {}
        () = preemption.schedule_pauses() => {}
        () = apply_mutations(&tab, &store, mutations) => {}
    }
    anyhow::bail!("the node's driver has stopped")
}

async fn answer_read(
    tab: Handle<Tab>,
    store: Arc<impl Store>,
    preemption: Arc<Preemption>,
    token: StoreToken,
    pack: PackRef,
    blocks: BlockRange,
) {
    let start = Instant::now();
    // A read of a silent record uses no bandwidth, and continues so that its timeout is reported.
    let wait_for_cancellation = async {
        sleep(CANCELLATION_INTERVAL).await;
        while !(store.has_downloaded_since(pack, start)
            && tab.call(|tab, _| tab.abort_cancelled_read(token)))
        {
            sleep(CANCELLATION_INTERVAL).await;
        }
    };
    let start_read =
        || store.read_slice(pack, blocks, token.get_priority().unwrap_or(Priority::Seek));
    let read = async {
        match token.get_priority().filter(|_| store.is_remote()) {
            Some(priority) if priority <= Priority::Seek => preemption.run_seek(start_read()).await,
            Some(priority) if priority.is_repair() => preemption.run_repair(start_read).await,
            _ => start_read().await,
        }
    };
    let result = tokio::select! {
        result = read => result,
        () = wait_for_cancellation => return,
    };
    if let Err(error) = &result {
        tracing::debug!(serial = pack.serial.0, %error, "cannot read a pack");
    }
    if let Err(StoreError::Outage(cause)) = result {
        return tab.call(|tab, now| {
            tab.set_store_status(now, Err(cause));
            tab.refuse_read(now, token);
        });
    }
    let result = result.map_err(|error| match error {
        StoreError::Damaged(_) => ReadError::Corrupt,
        _ => ReadError::Unavailable,
    });
    tab.call(|tab, now| tab.complete_read(now, token, result));
}

/// Runs writes concurrently. A binding or deletion ends before any later mutation starts, and a
/// deletion also waits for all earlier writes.
async fn apply_mutations(
    tab: &Handle<Tab>,
    store: &Arc<impl Store>,
    mut mutations: UnboundedReceiver<Mutation>,
) {
    let (mut writes, mut unbound_cluster) = (JoinSet::new(), None);
    loop {
        let mutation = tokio::select! {
            Some(result) = writes.join_next() => {
                result.expect(WRITE_PANIC_MESSAGE);
                continue;
            }
            mutation = mutations.recv() => mutation,
        };
        let Some(mutation) = mutation else { return };
        let (tab, store) = (tab.clone(), store.clone());
        match mutation {
            Mutation::BindCluster(cluster) => {
                unbound_cluster = store.bind_cluster(cluster).await.is_err().then_some(cluster);
            }
            Mutation::WritePack(pack, content) => {
                if let Some(cluster) = unbound_cluster
                    && let Err(error) = store.bind_cluster(cluster).await
                {
                    tab.call(|tab, now| tab.complete_write(now, pack.serial, Err(error.into())));
                    continue;
                }
                unbound_cluster = None;
                writes.spawn(async move {
                    let result = match content {
                        PackContent::Whole(bytes) => store.write_pack(pack, bytes).await,
                        PackContent::Partial(slices) => {
                            store.write_partial_pack(pack, slices).await
                        }
                    };
                    let result = result.inspect_err(|error| {
                        tracing::warn!(serial = pack.serial.0, %error, "cannot store a pack");
                    });
                    let result = result.map_err(WriteError::from);
                    tab.call(|tab, now| tab.complete_write(now, pack.serial, result));
                });
            }
            Mutation::WriteProofs(file) => {
                if let Err(error) = store.write_proofs(file).await {
                    tracing::warn!(%error, "cannot store the proofs of placement");
                }
            }
            Mutation::DeletePack(pack) => {
                while let Some(result) = writes.join_next().await {
                    result.expect(WRITE_PANIC_MESSAGE);
                }
                if let Err(error) = store.delete_pack(pack).await {
                    tracing::warn!(serial = pack.serial.0, %error, "cannot delete a pack");
                    tab.call(|tab, now| tab.fail_deletion(now, pack));
                }
            }
        }
    }
}
