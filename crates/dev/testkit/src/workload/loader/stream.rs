//! Runs the browser player's [`Stream`], in the role of the page around it.
//!
//! The stream alone chooses renditions, read-ahead and deadlines. Nothing here may add to that.

use std::time::Duration;

use blindcast_client_core::{
    playback::{
        ChunkWriter, MediaError, PlaybackPolicy, PlayerState, Stream, StreamEvent, StreamRequest,
        WriteContext,
    },
    reader::ReaderEvent,
};
use blindcast_format::{Leaf, Payload, SegmentIndex};
use blindcast_protocol::Timestamp;
use blindcast_title::OpenTitle;
use rangemap::RangeSet;

use super::{Loader, Playback, RecordingSource, SavedTitle};

/// The interval at which the page reports its playhead.
const PLAYHEAD_INTERVAL: Duration = Duration::from_millis(200);

/// Reports how much of a chunk has arrived, because generated segments cannot be decoded.
#[derive(Default)]
struct PrefixWriter {
    length: usize,
    received: RangeSet<usize>,
    written_length: usize,
}

impl ChunkWriter for PrefixWriter {
    /// The segment, and the share of the chunk that has arrived without a gap.
    type Media = (SegmentIndex, f64);

    fn push_part(
        &mut self,
        _: &OpenTitle,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<(), MediaError> {
        self.length = leaf.length as usize;
        self.received.extend(Some(offset..offset + payload.len()).filter(|part| !part.is_empty()));
        Ok(())
    }

    fn get_received_length(&self) -> usize {
        self.received.iter().map(|range| range.len()).sum()
    }

    fn write_media(&mut self, context: WriteContext<'_, Self::Media>) -> Result<(), MediaError> {
        if let Some(prefix) = self.received.get(&0).filter(|range| range.end > self.written_length)
        {
            self.written_length = prefix.end;
            let media = (context.segment, prefix.end as f64 / self.length as f64);
            context.events.push_back(StreamEvent::Append { track: context.track, media });
        }
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.written_length > 0 && self.written_length == self.length
    }

    fn rewind(&mut self) {
        self.written_length = 0;
    }
}

pub(super) struct StreamLoader {
    stream: Stream<PrefixWriter>,
    /// Whether the stream reads beyond the end of the playback.
    is_unbounded: bool,
    /// The film time at which the stream last started.
    start: Duration,
    /// When the playhead is reported next. `None` while the stream is stopped or awaits its title.
    report_at: Option<Timestamp>,
}

impl StreamLoader {
    pub(super) fn new(title: &SavedTitle, buffer_duration: Option<Duration>) -> Self {
        let mut policy = PlaybackPolicy::default();
        policy.buffer_duration = buffer_duration.unwrap_or(policy.buffer_duration);
        Self {
            stream: Stream::new(policy, title.get_open_title().clone()),
            is_unbounded: buffer_duration.is_some(),
            start: Duration::ZERO,
            report_at: None,
        }
    }

    /// Empties the buffer from the film time `start` on, and fills it again.
    fn restart_stream(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
        start: Duration,
    ) {
        let (title, times) = (&source.client.title, playback.get_times());
        let last_time = times.end.saturating_sub(Duration::from_micros(1)).max(times.start);
        let end = match self.is_unbounded {
            true => title.get_duration(),
            false => title.get_times(title.find_segment(last_time)).end,
        };
        self.start = start;
        playback.remove_segments(start);
        self.stream.start(now, source, StreamRequest { start, end, ..StreamRequest::default() });
        self.report_playhead(now, source, playback);
    }

    /// The playhead is before the stream's start while it passes a skipped segment.
    fn get_playhead(&self, playback: &Playback) -> Duration {
        playback.get_playhead().max(self.start)
    }

    fn report_playhead(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &Playback,
    ) {
        self.report_at = Some(now + PLAYHEAD_INTERVAL);
        self.stream.update_playhead(now, source, self.get_playhead(playback), PlayerState::Playing);
    }

    fn apply_stream_events(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
    ) {
        while let Some(event) = self.stream.poll_event() {
            let playhead = self.get_playhead(playback);
            match event {
                StreamEvent::Append { track, media: (segment, prefix_ratio) } => {
                    playback.append_prefix(track, segment, prefix_ratio)
                }
                StreamEvent::Remove { start } if start > playhead => {
                    playback.remove_segments(start)
                }
                // Only a chunk of another track fails a stream, and the source reports that.
                StreamEvent::Remove { .. }
                | StreamEvent::RestartRequired
                | StreamEvent::Failed(_) => self.restart_stream(now, source, playback, playhead),
                // The stream would retry for ever, so the viewer seeks past the segment.
                StreamEvent::ErrorChanged(Some(_)) if playback.is_stalled() => {
                    let start = playback.skip_missing_segment();
                    if playback.is_fully_buffered() {
                        self.stop(source);
                    } else {
                        self.restart_stream(now, source, playback, start);
                    }
                }
                StreamEvent::ErrorChanged(_)
                | StreamEvent::PrerollRewritten { .. }
                | StreamEvent::SeekCompleted(_)
                | StreamEvent::Ended => {}
            }
        }
    }
}

impl Loader for StreamLoader {
    /// A player learns the renditions from the title's header, so it reads nothing before that.
    fn start(&mut self, now: Timestamp, source: &mut RecordingSource<'_>, playback: &mut Playback) {
        if source.client.is_title_open {
            if self.report_at.is_none() {
                // A new stream is idle, but these viewers have pressed play before they seek.
                self.report_playhead(now, source, playback);
            }
            self.restart_stream(now, source, playback, playback.get_playhead());
            self.apply_stream_events(now, source, playback);
        }
    }

    fn handle_event(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
        event: &ReaderEvent,
    ) {
        if self.report_at.is_some() {
            self.stream.handle_event(now, source, event);
            self.apply_stream_events(now, source, playback);
        } else if matches!(event, ReaderEvent::TitleOpened { .. }) && !playback.is_started() {
            self.start(now, source, playback);
        }
    }

    fn handle_timeout(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
    ) {
        self.report_playhead(now, source, playback);
        self.apply_stream_events(now, source, playback);
    }

    fn poll_timeout(&self, _: &Playback) -> Option<Timestamp> {
        self.report_at
    }

    fn get_end_time(&self, playback: &Playback) -> Option<Timestamp> {
        playback.get_end_time()
    }

    fn stop(&mut self, source: &mut RecordingSource<'_>) {
        self.report_at = None;
        self.stream.stop(source);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use blindcast_format::ChunkId;

    use super::*;
    use crate::{content::VIDEO_TRACK, workload::playback::tests::create_title};

    #[test]
    fn bytes_after_a_gap_are_playable_only_once_the_gap_is_filled() {
        let saved_title = create_title();
        let (title, track, segment) = (saved_title.get_open_title(), VIDEO_TRACK, SegmentIndex(0));
        let chunk_id = ChunkId([0; 32]);
        let leaf = Leaf { track, segment, start_ms: 0, duration_ms: 2000, length: 1000, chunk_id };
        let mut writer = PrefixWriter::default();
        for (bytes, expected_ratio) in
            [(500..1000, None), (0..100, Some(0.1)), (0..100, None), (100..500, Some(1.0))]
        {
            assert!(!writer.is_finished());
            let payload = Payload::Bytes(vec![0; bytes.len()].into());
            writer.push_part(title, &leaf, bytes.start, &payload).unwrap();
            let mut events = VecDeque::new();
            let context = WriteContext {
                title,
                track,
                segment,
                preroll_end: None,
                initialized_tracks: &mut [None; 2],
                events: &mut events,
            };
            writer.write_media(context).unwrap();
            let actual_ratio = events.pop_front().map(|event| match event {
                StreamEvent::Append { media: (_, prefix_ratio), .. } => prefix_ratio,
                _ => panic!("expected StreamEvent::Append for bytes {bytes:?}"),
            });
            assert_eq!(actual_ratio, expected_ratio, "bytes {bytes:?}");
        }
        assert!(writer.is_finished());
        assert_eq!(writer.get_received_length(), 1000);
    }
}
