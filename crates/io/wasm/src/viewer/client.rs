//! Runs a [`Reader`], and passes its events to futures and to the player's [`Stream`].

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use blindcast_client_core::{
    playback::{Keyframe, KeyframeProgress, KeyframeRead, PlaybackPolicy, Stream},
    reader::{ChunkPosition, EndpointConfig, ReadError, ReadId, ReadMode, Reader, ReaderEvent},
};
use blindcast_format::{MerkleRoot, Ticket, VerifiedChunk, VerifiedHeader};
use blindcast_protocol::Timestamp;
use blindcast_title::OpenTitle;
use futures_channel::oneshot::{self, Sender};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::views::StreamMessage;
use crate::{driver::Driver, host::Host};

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "MessagePort")]
    pub type StreamPort;

    #[wasm_bindgen(method, js_name = postMessage)]
    fn post_message(this: &StreamPort, message: Ts<StreamMessage>);
}

type OpenResult = Result<VerifiedHeader, ReadError>;

#[derive(Default)]
struct Receivers {
    opens: Vec<(MerkleRoot, Sender<OpenResult>)>,
    reads: BTreeMap<ReadId, Sender<Result<VerifiedChunk, ReadError>>>,
    keyframes: Vec<(KeyframeRead, Sender<Keyframe>)>,
    stream: Option<Stream>,
    port: Option<StreamPort>,
}

impl Receivers {
    fn finish_futures(&mut self, event: ReaderEvent) {
        match event {
            ReaderEvent::TitleOpened { header } => self.finish_open(header.get_root(), Ok(header)),
            ReaderEvent::OpenFailed { root, error } => self.finish_open(root, Err(error)),
            ReaderEvent::ReadCompleted { read, chunks, .. } => {
                // A stream's seek that skips a part of its only chunk completes without one.
                if let Some(chunk) = chunks.into_iter().next() {
                    self.finish_read(read, Ok(chunk));
                }
            }
            ReaderEvent::ReadFailed { read, error } => self.finish_read(read, Err(error)),
            ReaderEvent::ReadProgressed { .. } => {}
        }
    }

    fn advance_keyframes(&mut self, now: Timestamp, reader: &mut Reader, event: &ReaderEvent) {
        for (mut read, sender) in std::mem::take(&mut self.keyframes) {
            match read.handle_event(now, reader, event) {
                Ok(KeyframeProgress::Pending) => self.keyframes.push((read, sender)),
                Ok(KeyframeProgress::Complete(keyframe)) => {
                    read.cancel(reader);
                    let _ = sender.send(keyframe);
                }
                // The stream reports the cause if the viewer seeks there.
                Ok(KeyframeProgress::Unavailable) | Err(_) => read.cancel(reader),
            }
        }
    }

    fn finish_open(&mut self, root: MerkleRoot, result: OpenResult) {
        for (_, sender) in self.opens.extract_if(.., |(expected, _)| *expected == root) {
            let _ = sender.send(result.clone());
        }
    }

    fn finish_read(&mut self, read: ReadId, result: Result<VerifiedChunk, ReadError>) {
        if let Some(sender) = self.reads.remove(&read) {
            let _ = sender.send(result);
        }
    }

    fn update_stream(&mut self, operation: impl FnOnce(&mut Stream)) {
        let (Some(stream), Some(port)) = (&mut self.stream, &self.port) else { return };
        operation(stream);
        while let Some(event) = stream.poll_event() {
            port.post_message(
                StreamMessage::from(event).into_ts().expect("a message is plain data"),
            );
        }
    }
}

pub(super) struct Client {
    pub(super) driver: Rc<Driver<Reader>>,
    receivers: Rc<RefCell<Receivers>>,
}

impl Client {
    pub(super) fn start(host: Host, config: EndpointConfig) -> Self {
        let reader = Reader::new(config, host.get_time());
        let receivers = Rc::new(RefCell::new(Receivers::default()));
        let event_receivers = receivers.clone();
        let driver = Driver::start(host, reader, move |driver, event| {
            driver.call(|reader, now| {
                let mut receivers = event_receivers.borrow_mut();
                receivers.update_stream(|stream| stream.handle_event(now, reader, &event));
                receivers.advance_keyframes(now, reader, &event);
                receivers.finish_futures(event);
            });
        });
        Self { driver, receivers }
    }

    pub(super) async fn open_title(&self, ticket: Ticket) -> OpenResult {
        let (sender, receiver) = oneshot::channel();
        self.receivers.borrow_mut().opens.push((ticket.get_root(), sender));
        self.driver.call(|reader, now| reader.open_title(now, ticket));
        receiver.await.expect("the reader answers every open_title call")
    }

    pub(super) fn get_title(&self) -> Option<OpenTitle> {
        self.receivers.borrow().stream.as_ref().map(|stream| stream.get_title().clone())
    }

    pub(super) fn set_title(&self, title: OpenTitle, policy: PlaybackPolicy) {
        match &mut self.receivers.borrow_mut().stream {
            Some(stream) => stream.set_title(title),
            empty => *empty = Some(Stream::new(policy, title)),
        }
    }

    pub(super) fn set_port(&self, port: StreamPort) {
        self.receivers.borrow_mut().port = Some(port);
    }

    /// Does nothing unless a title is open and a port is set.
    pub(super) fn call_stream(&self, operation: impl FnOnce(&mut Stream, Timestamp, &mut Reader)) {
        self.driver.call(|reader, now| {
            self.receivers.borrow_mut().update_stream(|stream| operation(stream, now, reader));
        });
    }

    /// Returns `None` if the read fails or is canceled.
    pub(super) async fn read_keyframe(&self, chunk: ChunkPosition) -> Option<Keyframe> {
        let (title, (sender, receiver)) = (self.get_title()?, oneshot::channel());
        self.driver.call(|reader, now| {
            let read = KeyframeRead::start(now, reader, title, chunk).ok();
            self.receivers.borrow_mut().keyframes.extend(read.map(|read| (read, sender)));
        });
        receiver.await.ok()
    }

    pub(super) fn cancel_keyframes(&self) {
        let keyframes = std::mem::take(&mut self.receivers.borrow_mut().keyframes);
        self.driver.call(|reader, _| keyframes.iter().for_each(|(read, _)| read.cancel(reader)));
    }

    pub(super) async fn read_chunk(
        &self,
        root: MerkleRoot,
        chunk: ChunkPosition,
        mode: ReadMode,
    ) -> Result<VerifiedChunk, ReadError> {
        let (sender, receiver) = oneshot::channel();
        self.driver.call(|reader, now| {
            let id = reader.read(now, root, &[chunk], mode);
            self.receivers.borrow_mut().reads.insert(id, sender);
        });
        receiver.await.expect("the reader ends every read that is not canceled")
    }
}
