//! Answers a tab's store requests. Reads overlap; writes and deletions run in request order.

use std::{cell::RefCell, rc::Rc};

use blindcast_format::{BlockRange, ClusterId, PackRef, Slice, VerifiedSlice};
use blindcast_holder_core::{ReadError, StoreToken, Tab, TabEvent, TabState, WriteError};
use bytes::Bytes;
use futures_channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use wasm_bindgen_futures::spawn_local;

use super::store::Store;
use crate::{driver::Driver, host::Host};

enum Job {
    Bind(ClusterId),
    Write(PackRef, Bytes),
    WritePartial(PackRef, Vec<VerifiedSlice>),
    Delete(PackRef),
    WriteProofs(Vec<u8>),
    /// Hashes a record from an earlier run, which a power loss may have damaged.
    Check(PackRef),
    /// Repeats a read that found damage, which may be in the record's prefix only.
    Reread(StoreToken, PackRef, BlockRange),
}

pub(crate) struct StoreJobs {
    pub(crate) store: Store,
    queue: UnboundedSender<Job>,
    store_error: RefCell<Option<String>>,
    refusal: RefCell<Option<String>>,
}

impl StoreJobs {
    /// Starts `tab`. The records of `unchecked_packs` are hashed whenever no other job is waiting.
    pub(crate) fn start(
        host: Host,
        tab: Tab,
        store: Store,
        unchecked_packs: Vec<PackRef>,
    ) -> (Rc<Driver<Tab>>, Rc<Self>) {
        let (queue, receiver) = mpsc::unbounded();
        let jobs = Rc::new(Self { store, queue, store_error: None.into(), refusal: None.into() });
        let event_jobs = jobs.clone();
        let driver =
            Driver::start(host, tab, move |driver, event| event_jobs.handle_event(driver, event));
        spawn_local(jobs.clone().run_queue(driver.clone(), receiver, unchecked_packs));
        (driver, jobs)
    }

    pub(crate) fn get_error(&self, state: TabState) -> Option<String> {
        if state == TabState::Serving {
            self.refusal.take();
        }
        let is_refused = matches!(state, TabState::Connecting | TabState::Unregistered);
        self.refusal
            .borrow()
            .clone()
            .filter(|_| is_refused)
            .or_else(|| self.store_error.borrow().clone())
    }

    fn enqueue_job(&self, job: Job) {
        self.queue.unbounded_send(job).expect("run_queue never returns");
    }

    fn handle_event(self: &Rc<Self>, driver: &Rc<Driver<Tab>>, event: TabEvent) {
        match event {
            TabEvent::BindCluster { cluster } => self.enqueue_job(Job::Bind(cluster)),
            TabEvent::ReadSlice { token, pack, blocks } => {
                spawn_local(self.clone().read_slice(driver.clone(), token, pack, blocks));
            }
            TabEvent::WritePack { pack, payload, .. } => {
                let bytes = payload.as_bytes().expect("only the simulator models payloads");
                self.enqueue_job(Job::Write(pack, bytes.clone()));
            }
            TabEvent::WritePartialPack { pack, slices } => {
                self.enqueue_job(Job::WritePartial(pack, slices))
            }
            TabEvent::DeletePack { pack } => self.enqueue_job(Job::Delete(pack)),
            TabEvent::WriteProofs { file } => self.enqueue_job(Job::WriteProofs(file)),
            TabEvent::Refused { reason } => *self.refusal.borrow_mut() = Some(reason),
        }
    }

    async fn read_slice(
        self: Rc<Self>,
        driver: Rc<Driver<Tab>>,
        token: StoreToken,
        pack: PackRef,
        blocks: BlockRange,
    ) {
        let result = self.read_blocks(pack, blocks).await;
        if result == Err(ReadError::Corrupt) && !self.store.is_known_damaged(pack) {
            return self.enqueue_job(Job::Reread(token, pack, blocks));
        }
        driver.call(|tab, now| tab.complete_read(now, token, result));
    }

    async fn read_blocks(&self, pack: PackRef, blocks: BlockRange) -> Result<Slice, ReadError> {
        self.store.read_slice(pack, blocks).await.map_err(|error| match error.is_damage() {
            true => ReadError::Corrupt,
            false => ReadError::Unavailable,
        })
    }

    async fn run_queue(
        self: Rc<Self>,
        driver: Rc<Driver<Tab>>,
        mut receiver: UnboundedReceiver<Job>,
        mut unchecked_packs: Vec<PackRef>,
    ) {
        let (mut unbound_cluster, has_packs) = (None, !unchecked_packs.is_empty());
        loop {
            let ready_job = receiver.try_recv().ok();
            let job = match ready_job.or_else(|| unchecked_packs.pop().map(Job::Check)) {
                Some(job) => job,
                None => receiver.recv().await.expect("self owns a sender"),
            };
            match job {
                // The binding is written with the first pack, so that its failure fails that write.
                Job::Bind(cluster) => {
                    let is_bound = has_packs && self.store.bind_cluster(cluster).await.is_ok();
                    unbound_cluster = (!is_bound).then_some(cluster);
                }
                Job::Write(pack, bytes) => {
                    let write = self.store.write_pack(pack, bytes);
                    self.write_pack(&driver, &mut unbound_cluster, pack, write).await;
                }
                Job::WritePartial(pack, slices) => {
                    let write = self.store.write_partial_pack(pack, slices);
                    self.write_pack(&driver, &mut unbound_cluster, pack, write).await;
                }
                Job::Delete(pack) => {
                    if let Err(error) = self.store.delete_pack(pack).await {
                        self.store_error.replace(Some(format!("cannot delete a pack: {error}")));
                        driver.call(|tab, now| tab.fail_deletion(now, pack));
                    }
                }
                Job::WriteProofs(file) => _ = self.store.write_proofs(&file).await,
                Job::Reread(token, pack, blocks) => {
                    // An earlier job may have restored the prefix.
                    let mut result = self.read_blocks(pack, blocks).await;
                    if result.is_err() && !self.store.is_damaged(pack).await {
                        result = self.read_blocks(pack, blocks).await;
                    }
                    driver.call(|tab, now| tab.complete_read(now, token, result));
                }
                Job::Check(pack) => {
                    if self.store.is_damaged(pack).await {
                        driver.call(|tab, now| {
                            tab.report_fault(now, pack.serial, ReadError::Corrupt)
                        });
                    }
                }
            }
        }
    }

    async fn write_pack(
        &self,
        driver: &Rc<Driver<Tab>>,
        unbound_cluster: &mut Option<ClusterId>,
        pack: PackRef,
        write: impl Future<Output = Result<(), WriteError>>,
    ) {
        let bind_and_write = async {
            if let Some(cluster) = *unbound_cluster {
                self.store.bind_cluster(cluster).await?;
                *unbound_cluster = None;
            }
            write.await
        };
        let result = bind_and_write.await;
        self.store_error.replace(match &result {
            Err(error @ WriteError::Io(_)) => Some(error.to_string()),
            _ => None,
        });
        driver.call(|tab, now| tab.complete_write(now, pack.serial, result));
    }
}
