//! Reads one segment at a time and without deadlines, which loads only the reader and the cluster.

use std::time::Duration;

use blindcast_client_core::{
    playback::ChunkSource,
    reader::{ChunkPosition, ReadId, ReadMode, ReadOptions, ReaderEvent},
};
use blindcast_protocol::Timestamp;

use super::{Loader, Playback, RecordingSource, SavedTitle};

/// The next segment is read once the buffer holds no more than this many.
const BUFFERED_SEGMENT_COUNT: u32 = 2;

pub(super) struct SequentialLoader {
    read_ahead: Duration,
    read: Option<(ReadId, Vec<ChunkPosition>)>,
}

impl SequentialLoader {
    pub(super) fn new(title: &SavedTitle) -> Self {
        let read_ahead = title.content.get_segment_duration() * BUFFERED_SEGMENT_COUNT;
        Self { read_ahead, read: None }
    }

    fn read_missing_segment(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &Playback,
        mode: ReadMode,
    ) {
        let title = &source.client.title;
        let (root, positions) =
            (title.link.get_root(), title.list_main_positions(playback.get_missing_segment()));
        let read = source.start_read(now, root, &positions, ReadOptions::new(mode));
        self.read = Some((read, positions));
    }
}

impl Loader for SequentialLoader {
    fn start(&mut self, now: Timestamp, source: &mut RecordingSource<'_>, playback: &mut Playback) {
        self.stop(source);
        self.read_missing_segment(now, source, playback, ReadMode::Seek);
    }

    fn handle_event(
        &mut self,
        _: Timestamp,
        _: &mut RecordingSource<'_>,
        playback: &mut Playback,
        event: &ReaderEvent,
    ) {
        let Some((own_read, positions)) = &self.read else { return };
        match event {
            // Without a layout, the parts of a chunk arrive in order.
            ReaderEvent::ReadProgressed { read, index, part } if read == own_read => {
                let (track, segment) = positions[*index];
                let end = part.get_offset() + part.get_payload().len() as u32;
                let prefix_ratio = f64::from(end) / f64::from(part.get_leaf().length);
                playback.append_prefix(track, segment, prefix_ratio);
            }
            ReaderEvent::ReadCompleted { read, .. } if read == own_read => {
                for &(track, segment) in positions {
                    playback.append_prefix(track, segment, 1.0);
                }
                self.read = None;
            }
            ReaderEvent::ReadFailed { read, .. } if read == own_read => {
                self.read = None;
                if playback.is_started() {
                    playback.skip_missing_segment();
                }
            }
            _ => {}
        }
    }

    fn handle_timeout(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
    ) {
        self.read_missing_segment(now, source, playback, ReadMode::Playback);
    }

    fn poll_timeout(&self, playback: &Playback) -> Option<Timestamp> {
        (self.read.is_none() && !playback.is_fully_buffered())
            .then(|| playback.get_drain_time(self.read_ahead))
    }

    fn get_end_time(&self, playback: &Playback) -> Option<Timestamp> {
        playback.is_fully_buffered().then_some(Timestamp::default())
    }

    fn stop(&mut self, source: &mut RecordingSource<'_>) {
        if let Some((read, _)) = self.read.take() {
            source.cancel_read(read);
        }
    }
}
