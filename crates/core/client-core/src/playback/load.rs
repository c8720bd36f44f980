//! The read of one segment's audio and video chunks, and its progress.

use std::{ops::Range, time::Duration};

use blindcast_format::{Leaf, Payload, SegmentIndex, TrackIndex};
use blindcast_keys::GrantError;
use blindcast_packaging::{
    PackagingError,
    layout::{SeekIndex, SeekShares},
};
use blindcast_protocol::{Timestamp, seek_layout::SeekLayout};
use blindcast_title::OpenTitle;

use super::{policy::DECODER_LEAD, writer::ChunkWriter};
use crate::reader::{ReadId, ReadOptions, ReadReport};

/// Minimum duration of a rate sample. A shorter one is dominated by slow start and reordering.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(500);

/// A failure that no retry can fix.
#[derive(Debug, thiserror::Error)]
pub enum MediaError {
    #[error(transparent)]
    Key(#[from] GrantError),
    #[error(transparent)]
    Malformed(#[from] PackagingError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LoadState {
    Waiting { until: Timestamp },
    Reading(ReadId),
    Complete(ReadReport),
}

pub(super) struct TrackLoad<W> {
    pub(super) track: TrackIndex,
    /// Bytes of ciphertext. It is estimated from the peak bit rate until the first part arrives.
    length: usize,
    /// The share of those bytes that the read leaves out.
    skipped_share: f64,
    pub(super) writer: W,
}

pub(super) struct Load<W> {
    pub(super) segment: SegmentIndex,
    pub(super) tracks: Vec<TrackLoad<W>>,
    pub(super) state: LoadState,
    /// The read may leave out frames before this film time.
    pub(super) valid_from: Duration,
    started_at: Timestamp,
    /// A read may use all of this time, so its rate until then says nothing about the downlink.
    deadline: Option<Duration>,
    first_part_at: Option<Timestamp>,
}

impl<W: ChunkWriter> Load<W> {
    /// `tracks` has each track's estimated length.
    pub(super) fn new(
        now: Timestamp,
        segment: SegmentIndex,
        tracks: impl Iterator<Item = (TrackIndex, usize)>,
    ) -> Self {
        let tracks = tracks
            .map(|(track, length)| TrackLoad {
                track,
                length,
                skipped_share: 0.0,
                writer: W::default(),
            })
            .collect();
        let state = LoadState::Waiting { until: now };
        Self {
            segment,
            tracks,
            state,
            valid_from: Duration::ZERO,
            started_at: now,
            deadline: None,
            first_part_at: None,
        }
    }

    pub(super) fn iter_tracks(&self) -> impl Iterator<Item = TrackIndex> {
        self.tracks.iter().map(|load| load.track)
    }

    /// Narrows a seek's `options` to what playback from `times.start` needs, with the frames of `times`
    /// first. They are fractions of the segment's duration.
    pub(super) fn apply_layout(
        &mut self,
        title: &OpenTitle,
        times: Range<f64>,
        options: &mut ReadOptions,
    ) {
        for (chunk_index, load) in (0..).zip(&mut self.tracks) {
            let initialization = title.decrypt_initialization(load.track).ok();
            let index = initialization.and_then(|bytes| SeekIndex::parse(&bytes));
            let Some(SeekShares { urgent: [head, tail], skipped }) =
                index.and_then(|index| index.plan_seek(self.segment, times.clone()))
            else {
                continue;
            };
            load.skipped_share = skipped.end - skipped.start;
            let urgent_share = (head.end + tail.end - tail.start) / (1.0 - load.skipped_share);
            options.urgent_percent = (100.0 * urgent_share).ceil() as u8;
            let scale_share = |share: f64| share * f64::from(u16::MAX);
            options.layout = Some(SeekLayout {
                chunk_index,
                head_end: scale_share(skipped.start).ceil() as u16,
                tail_start: scale_share(skipped.end) as u16,
                urgent_ends: [head.end, tail.end].map(|share| scale_share(share) as u16),
            });
        }
    }

    pub(super) fn set_read(&mut self, now: Timestamp, read: ReadId, deadline: Option<Duration>) {
        self.deadline = deadline;
        (self.state, self.started_at, self.first_part_at) = (LoadState::Reading(read), now, None);
    }

    /// Passes verified ciphertext at `offset` to the writer of its track.
    pub(super) fn push_part(
        &mut self,
        now: Timestamp,
        title: &OpenTitle,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<(), MediaError> {
        self.first_part_at.get_or_insert(now);
        let load = (self.tracks.iter_mut().find(|load| load.track == leaf.track))
            .ok_or(GrantError::UnknownTrack(leaf.track))?;
        load.length = leaf.length as usize;
        load.writer.push_part(title, leaf, offset, payload)
    }

    pub(super) fn is_within_deadline(&self, now: Timestamp) -> bool {
        self.deadline.is_some_and(|deadline| now - self.started_at <= deadline + DECODER_LEAD)
    }

    pub(super) fn count_bits(&self) -> f64 {
        self.tracks.iter().map(|load| 8.0 * load.length as f64 * (1.0 - load.skipped_share)).sum()
    }

    pub(super) fn count_received_bits(&self) -> f64 {
        self.tracks.iter().map(|load| 8.0 * load.writer.get_received_length() as f64).sum()
    }

    /// Returns whether the rest will have arrived by the time that a new read delivers anything.
    pub(super) fn is_ending(&self, now: Timestamp) -> bool {
        let ratio = self.count_received_bits() / self.count_bits();
        self.first_part_at.is_some_and(|first| {
            ratio >= 0.25
                && (now - first).mul_f64((1.0 / ratio - 1.0).max(0.0)) <= first - self.started_at
        })
    }

    /// Returns the rate since the first part.
    pub(super) fn measure_progress_bit_s(&self, now: Timestamp) -> Option<f64> {
        compute_bit_s(self.count_received_bits(), now - self.first_part_at?)
    }

    /// Returns the rate of a running read that is too slow for a segment that plays for `duration`.
    /// It is an upper bound if the read reports no progress.
    pub(super) fn measure_slow_bit_s(&self, now: Timestamp, duration: Duration) -> Option<f64> {
        let bit_s = match self.first_part_at {
            Some(_) => self.measure_progress_bit_s(now)?,
            None => compute_bit_s(self.count_bits(), now - self.started_at)?,
        };
        let is_slow =
            !self.is_within_deadline(now) && bit_s * duration.as_secs_f64() < self.count_bits();
        let is_reading = matches!(self.state, LoadState::Reading(_));
        (is_reading && is_slow).then_some(bit_s)
    }
}

fn compute_bit_s(bit_count: f64, elapsed: Duration) -> Option<f64> {
    (elapsed >= MIN_RATE_INTERVAL).then(|| bit_count / elapsed.as_secs_f64())
}
