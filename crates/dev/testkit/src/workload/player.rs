//! Carries out one seek at a time and the playback after it, and records both.

use std::time::Duration;

use blindcast_client_core::reader::{ChunkPosition, ReadError, ReadReport, ReaderEvent};
use blindcast_format::SegmentIndex;
use blindcast_protocol::Timestamp;

use super::{
    loader::{Loader, create_loader},
    playback::Playback,
    reads::{Client, RecordingSource, SegmentRead},
};
use crate::{EventKind, history::SeekRecord, plan::ViewerPlan};

struct Seek {
    viewer: usize,
    segment: SegmentIndex,
    scheduled_at: Timestamp,
    started_at: Timestamp,
    playback: Playback,
    /// Verified chunk bytes, other than those of the read that ended the seek.
    received_bytes: u64,
    /// The part of the stalls that the history has by read.
    recorded_stall: Duration,
}

impl Seek {
    /// `read_started_at` is the start of the read of `positions`, from which a report's times count.
    fn record_result(
        &self,
        now: Timestamp,
        client: &mut Client,
        (positions, read_started_at): (&[ChunkPosition], Timestamp),
        result: Result<&ReadReport, &ReadError>,
    ) {
        let phases = result.iter().flat_map(|report| {
            let ReadReport { located, connected, first_slice, completed, .. } = **report;
            [
                ("opened", Some(Duration::ZERO)),
                ("located", Some(located)),
                ("connected", connected),
                ("first_slice", Some(first_slice)),
                ("completed", Some(completed)),
            ]
        });
        let convert_to_ms = |time| (read_started_at + time - self.started_at).as_secs_f64() * 1e3;
        let record = SeekRecord {
            viewer: self.viewer,
            segment: self.segment,
            packs: client.title.list_packs(positions),
            scheduled_at: self.scheduled_at,
            started_at: self.started_at,
            playable_ms: (self.playback.get_playable_time() - self.scheduled_at).as_secs_f64()
                * 1e3,
            error: result.err().map(ToString::to_string),
            is_cache_hit: result.is_ok_and(|report| report.is_cached),
            received_bytes: result.map_or(0, |report| report.chunk_bytes),
            phases_ms: phases
                .filter_map(|(name, time)| Some((name.to_owned(), convert_to_ms(time?))))
                .collect(),
            report: result.ok().copied(),
        };
        client.record(now, EventKind::SeekFinished(Box::new(record)));
    }

    /// Attributes the stalls since the previous call to `read`.
    fn record_stall(&mut self, now: Timestamp, client: &mut Client, read: &SegmentRead) {
        let stalled = self.playback.get_stalled_duration();
        let stalled_s =
            (stalled - std::mem::replace(&mut self.recorded_stall, stalled)).as_secs_f64();
        if stalled_s > 0.0 {
            let (viewer, packs, requested_at) =
                (self.viewer, client.title.list_packs(&read.positions), read.started_at);
            client
                .record(now, EventKind::PlaybackStalled { viewer, packs, requested_at, stalled_s });
        }
    }
}

pub(super) struct Player {
    loader: Box<dyn Loader>,
    reads: Vec<SegmentRead>,
    seek: Option<Seek>,
    /// A later seek runs in another player, so this one ends with its target segment.
    pub(super) is_superseded: bool,
}

impl Player {
    pub(super) fn new(plan: &ViewerPlan, client: &Client) -> Self {
        let loader = create_loader(plan, &client.title);
        Self { loader, reads: Vec::new(), seek: None, is_superseded: false }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.seek.is_none()
    }

    pub(super) fn is_seeking(&self) -> bool {
        self.seek.as_ref().is_some_and(|seek| !seek.playback.is_started())
    }

    /// Ends the playback of the previous seek, which must not be [seeking](Self::is_seeking).
    pub(super) fn start_seek(
        &mut self,
        now: Timestamp,
        client: &mut Client,
        plan: &ViewerPlan,
        (scheduled_at, segment): (Timestamp, SegmentIndex),
    ) {
        self.record_playback(now, client);
        let title = client.title.clone();
        let mut playback =
            Playback::new(now, title, plan.fitting_rendition, segment, plan.play_duration);
        self.loader.start(
            now,
            &mut RecordingSource { client, reads: &mut self.reads },
            &mut playback,
        );
        client.duplicates.start_seek();
        self.seek = Some(Seek {
            viewer: plan.viewer,
            segment,
            scheduled_at,
            started_at: now,
            playback,
            received_bytes: 0,
            recorded_stall: Duration::ZERO,
        });
    }

    /// Ignores the events of other players' reads.
    pub(super) fn handle_event(
        &mut self,
        now: Timestamp,
        client: &mut Client,
        event: &ReaderEvent,
    ) {
        let Some(seek) = &mut self.seek else { return };
        seek.playback.advance_playhead(now);
        let missing_segment = seek.playback.get_missing_segment();
        let mut source = RecordingSource { client, reads: &mut self.reads };
        let ended_read = source.check_event(now, event);
        let is_seeking = !seek.playback.is_started();
        let is_target = ended_read.as_ref().is_some_and(|read| read.has_segment(seek.segment));
        self.loader.handle_event(now, &mut source, &mut seek.playback, event);
        match (event, &ended_read) {
            (ReaderEvent::ReadCompleted { report, .. }, Some(read))
                if is_target && seek.playback.can_start() =>
            {
                seek.record_result(now, client, (&read.positions, read.started_at), Ok(report));
                seek.playback.start();
                if self.is_superseded {
                    self.stop(now, client);
                }
            }
            (ReaderEvent::ReadFailed { error, .. }, Some(read)) if is_seeking && is_target => {
                seek.record_result(now, client, (&read.positions, read.started_at), Err(error));
                self.stop(now, client);
            }
            (ReaderEvent::OpenFailed { error, .. }, _) if is_seeking && self.reads.is_empty() => {
                let positions = client.title.list_main_positions(seek.segment);
                seek.record_result(now, client, (&positions, now), Err(error));
                self.stop(now, client);
            }
            (_, Some(read)) => {
                if let ReaderEvent::ReadCompleted { report, .. } = event {
                    seek.received_bytes += report.chunk_bytes;
                }
                if read.positions.iter().any(|(_, segment)| *segment <= missing_segment) {
                    seek.record_stall(now, client, read);
                }
            }
            _ => {}
        }
    }

    /// Does the work that is due at [`Self::poll_timeout`].
    pub(super) fn handle_timeout(&mut self, now: Timestamp, client: &mut Client) {
        let Some(Seek { playback, .. }) = &mut self.seek else { return };
        playback.advance_playhead(now);
        if self.loader.get_end_time(playback).is_some_and(|time| time <= now) {
            self.stop(now, client);
        } else {
            let mut source = RecordingSource { client, reads: &mut self.reads };
            self.loader.handle_timeout(now, &mut source, playback);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        let playback = &self.seek.as_ref()?.playback;
        self.loader
            .poll_timeout(playback)
            .into_iter()
            .chain(self.loader.get_end_time(playback))
            .min()
    }

    fn stop(&mut self, now: Timestamp, client: &mut Client) {
        self.record_playback(now, client);
        self.loader.stop(&mut RecordingSource { client, reads: &mut self.reads });
    }

    /// Ends the seek in the history, and leaves its reads to the loader.
    fn record_playback(&mut self, now: Timestamp, client: &mut Client) {
        let Some(mut seek) = self.seek.take().filter(|seek| seek.playback.is_started()) else {
            return;
        };
        if !self.is_superseded {
            seek.playback.advance_playhead(now);
            let missing_segment = seek.playback.get_missing_segment();
            if let Some(read) = self.reads.iter().find(|read| read.has_segment(missing_segment)) {
                seek.record_stall(now, client, read);
            }
            let (played, quality) = seek.playback.finish();
            let kind = EventKind::PlaybackFinished {
                viewer: seek.viewer,
                played_s: played.as_secs_f64(),
                stalled_s: seek.playback.get_stalled_duration().as_secs_f64(),
                received_bytes: seek.received_bytes,
                quality,
            };
            client.record(now, kind);
        }
        if let Some(time) = seek.playback.get_full_quality_time() {
            let Seek { viewer, scheduled_at, .. } = seek;
            let delay_ms = (time - scheduled_at).as_secs_f64() * 1e3;
            client.record(now, EventKind::FullQualityPlayed { viewer, scheduled_at, delay_ms });
        }
    }
}
