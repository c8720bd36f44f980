//! The final read of every chunk, which decides what is lost.

use std::{collections::VecDeque, sync::Arc};

use blindcast_client_core::reader::{ChunkPosition, ReadId, ReadMode, Reader, ReaderEvent};
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_protocol::{Input, Node, Output, Timestamp, locate::MAX_LOCATE_CHUNK_COUNT};

use super::{SavedTitle, configure_client};
use crate::{Event, EventKind};

const CONCURRENT_READ_COUNT: usize = 8;

/// Reads one title at a time, one pack per read, and reports wrong bytes and unreadable packs.
pub struct Verifier {
    reader: Reader,
    /// The first is being read.
    titles: VecDeque<Arc<SavedTitle>>,
    waiting_reads: Vec<Vec<ChunkPosition>>,
    active_reads: Vec<(ReadId, Vec<ChunkPosition>)>,
    events: VecDeque<Event>,
}

impl Verifier {
    /// `seed` must differ between verifiers, because it determines their identities.
    pub fn new(
        titles: Vec<Arc<SavedTitle>>,
        router_urls: Vec<String>,
        seed: &[u8; 32],
        now: Timestamp,
    ) -> Self {
        let mut verifier = Self {
            reader: Reader::new(configure_client(router_urls, seed), now),
            titles: titles.into(),
            waiting_reads: Vec::new(),
            active_reads: Vec::new(),
            events: VecDeque::new(),
        };
        verifier.open_next_title(now);
        verifier.advance(now);
        verifier
    }

    pub fn is_finished(&self) -> bool {
        self.titles.is_empty() && self.events.is_empty()
    }

    fn open_next_title(&mut self, now: Timestamp) {
        let Some(title) = self.titles.front() else { return };
        let header = title.revision.get_header();
        let mut positions: Vec<ChunkPosition> = (0..header.get_description().tracks.len() as u16)
            .map(TrackIndex)
            .flat_map(|track| {
                (0..header.get_segment_count(track)).map(move |index| (track, SegmentIndex(index)))
            })
            .collect();
        positions.sort_by_key(|position| title.locate(*position));
        self.waiting_reads = positions
            .chunk_by(|left, right| title.locate(*left).0 == title.locate(*right).0)
            .flat_map(|pack| pack.chunks(MAX_LOCATE_CHUNK_COUNT).map(<[_]>::to_vec))
            .collect();
        self.reader.open_title(now, title.link.ticket.clone());
    }

    fn advance(&mut self, now: Timestamp) {
        while let Some(title) = self.titles.front().cloned() {
            if let Some(event) = self.reader.poll_event() {
                self.events
                    .extend(title.check_denial(&event).map(|kind| Event { time: now, kind }));
                let (read, chunks) = match event {
                    ReaderEvent::ReadCompleted { read, chunks, .. } => (read, Some(chunks)),
                    ReaderEvent::ReadFailed { read, .. } => (read, None),
                    ReaderEvent::TitleOpened { .. }
                    | ReaderEvent::OpenFailed { .. }
                    | ReaderEvent::ReadProgressed { .. } => continue,
                };
                for (_, positions) in
                    self.active_reads.extract_if(.., |(active, _)| *active == read)
                {
                    let kinds = match &chunks {
                        Some(chunks) => title.list_wrong_reads(&positions, chunks),
                        None => vec![EventKind::PackUnreadable {
                            pack: title.locate(positions[0]).0.serial,
                        }],
                    };
                    self.events.extend(kinds.into_iter().map(|kind| Event { time: now, kind }));
                }
            } else if self.active_reads.len() < CONCURRENT_READ_COUNT
                && let Some(positions) = self.waiting_reads.pop()
            {
                let read =
                    self.reader.read(now, title.link.get_root(), &positions, ReadMode::Download);
                self.active_reads.push((read, positions));
            } else if self.active_reads.is_empty() {
                self.titles.pop_front();
                self.open_next_title(now);
            } else {
                return;
            }
        }
    }
}

impl Node for Verifier {
    type Event = Event;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.reader.handle_input(now, input);
        self.advance(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.reader.handle_timeout(now);
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.reader.poll_output()
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.reader.poll_timeout()
    }
}
