//! Futures over [`Reader`]'s events.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use blindcast_client_core::reader::{
    ChunkPosition, EndpointConfig, ReadError, ReadId, ReadMode, ReadReport, Reader, ReaderEvent,
    TransferTotals,
};
use blindcast_format::{MerkleRoot, Ticket, VerifiedChunk, VerifiedHeader};
use futures_channel::oneshot::{self, Receiver, Sender};
use futures_util::{FutureExt, future::Shared};

use crate::{driver::Driver, host::Host};

type OpenResult = Result<VerifiedHeader, ReadError>;
type ReadResult = Result<(Vec<VerifiedChunk>, ReadReport), ReadError>;

#[derive(Default)]
struct Waiters {
    opens: Vec<(MerkleRoot, Sender<OpenResult>)>,
    reads: BTreeMap<ReadId, Sender<ReadResult>>,
}

impl Waiters {
    fn handle_event(&mut self, event: ReaderEvent) {
        match event {
            ReaderEvent::TitleOpened { header } => self.finish_open(header.get_root(), Ok(header)),
            ReaderEvent::OpenFailed { root, error } => self.finish_open(root, Err(error)),
            ReaderEvent::ReadProgressed { .. } => {}
            ReaderEvent::ReadCompleted { read, chunks, report } => {
                self.finish_read(read, Ok((chunks, report)));
            }
            ReaderEvent::ReadFailed { read, error } => self.finish_read(read, Err(error)),
        }
    }

    fn finish_open(&mut self, root: MerkleRoot, result: OpenResult) {
        for (_, sender) in self.opens.extract_if(.., |(expected, _)| *expected == root) {
            let _ = sender.send(result.clone());
        }
    }

    fn finish_read(&mut self, read: ReadId, result: ReadResult) {
        if let Some(sender) = self.reads.remove(&read) {
            let _ = sender.send(result);
        }
    }
}

/// A started read. Any number of clones can await `result`, which fails if the read is canceled.
#[derive(Clone)]
pub(super) struct Read {
    pub(super) id: ReadId,
    pub(super) result: Shared<Receiver<ReadResult>>,
}

pub(super) struct Client {
    driver: Rc<Driver<Reader>>,
    waiters: Rc<RefCell<Waiters>>,
}

impl Client {
    pub(super) fn start(host: Host, config: EndpointConfig) -> Self {
        let reader = Reader::new(config, host.get_time());
        let waiters = Rc::new(RefCell::new(Waiters::default()));
        let event_waiters = waiters.clone();
        let driver = Driver::start(host, reader, move |_, event| {
            event_waiters.borrow_mut().handle_event(event);
        });
        Self { driver, waiters }
    }

    pub(super) async fn open_title(&self, ticket: Ticket) -> OpenResult {
        let (sender, receiver) = oneshot::channel();
        self.waiters.borrow_mut().opens.push((ticket.get_root(), sender));
        self.driver.call(|reader, now| reader.open_title(now, ticket));
        receiver.await.expect("the reader answers every open_title call")
    }

    pub(super) fn start_read(
        &self,
        root: MerkleRoot,
        chunks: &[ChunkPosition],
        mode: ReadMode,
    ) -> Read {
        let (sender, receiver) = oneshot::channel();
        self.driver.call(|reader, now| {
            let id = reader.read(now, root, chunks, mode);
            self.waiters.borrow_mut().reads.insert(id, sender);
            Read { id, result: receiver.shared() }
        })
    }

    pub(super) fn cancel_read(&self, read: ReadId) {
        self.waiters.borrow_mut().reads.remove(&read);
        self.driver.call(|reader, _| reader.cancel(read));
    }

    pub(super) fn prepare_read(&self, root: MerkleRoot, chunks: &[ChunkPosition]) {
        self.driver.call(|reader, now| reader.prepare(now, root, chunks));
    }

    pub(super) fn get_totals(&self) -> TransferTotals {
        self.driver.call(|reader, _| reader.get_endpoint().get_totals())
    }
}
