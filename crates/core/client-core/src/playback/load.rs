//! The read of one segment's audio and video chunks, and its progress.

use std::{ops::Range, time::Duration};

use blindcast_format::{BLOCK_LENGTH, Leaf, Payload, SegmentIndex, TrackIndex};
use blindcast_keys::GrantError;
use blindcast_packaging::{
    PackagingError,
    layout::{SeekIndex, SeekShares},
};
use blindcast_protocol::{Timestamp, seek_layout::SeekLayout};
use blindcast_title::OpenTitle;

use super::{
    adaptation::SegmentTiming, throughput::Throughput, tracks::Variant, writer::ChunkWriter,
};
use crate::reader::{ReadId, ReadOptions, ReadProgress, ReadReport};

/// Minimum duration of a rate sample. A shorter one is dominated by slow start and reordering.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(500);

/// Bytes that a running read is assumed to have received in slices that are not yet whole.
const PARTIAL_SLICE_BYTES: u32 = 2 * BLOCK_LENGTH;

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
    pub(super) writer: W,
}

pub(super) struct Load<W> {
    pub(super) segment: SegmentIndex,
    pub(super) variant: Variant,
    pub(super) tracks: Vec<TrackLoad<W>>,
    pub(super) state: LoadState,
    /// The read may leave out frames before this film time.
    pub(super) valid_from: Duration,
    /// Bytes of the video chunk, once a part of it has arrived.
    pub(super) video_length: Option<u32>,
    /// The bits that the read fetches. It is an estimate until the chunks are located.
    bit_count: f64,
    received_bits: f64,
    /// The part of `received_bits` that samples of the throughput have counted.
    sampled_bits: f64,
    started_at: Timestamp,
    /// A read may use all of this time, so its rate until then says nothing about the downlink.
    pub(super) deadline: Option<Duration>,
    /// The time and `received_bits` from which the read has had the whole link.
    checkpoint: Option<(Timestamp, f64)>,
}

impl<W: ChunkWriter> Load<W> {
    /// `bit_count` is the expected length of the read.
    pub(super) fn new(
        now: Timestamp,
        segment: SegmentIndex,
        variant: Variant,
        bit_count: f64,
    ) -> Self {
        let tracks = variant.iter_tracks().map(|track| TrackLoad { track, writer: W::default() });
        Self {
            segment,
            variant,
            tracks: tracks.collect(),
            state: LoadState::Waiting { until: now },
            valid_from: Duration::ZERO,
            video_length: None,
            bit_count,
            received_bits: 0.0,
            sampled_bits: 0.0,
            started_at: now,
            deadline: None,
            checkpoint: None,
        }
    }

    /// Narrows a seek's `options` to what playback from `times.start` needs, with the frames of `times`
    /// first. They are fractions of the segment's duration.
    pub(super) fn apply_layout(
        &self,
        title: &OpenTitle,
        times: Range<f64>,
        options: &mut ReadOptions,
    ) {
        for (chunk_index, load) in (0..).zip(&self.tracks) {
            let initialization = title.decrypt_initialization(load.track).ok();
            let index = initialization.and_then(|bytes| SeekIndex::parse(&bytes));
            let Some(SeekShares { urgent: [head, tail], skipped }) =
                index.and_then(|index| index.plan_seek(self.segment, times.clone()))
            else {
                continue;
            };
            let skipped_share = skipped.end - skipped.start;
            let urgent_share = (head.end + tail.end - tail.start) / (1.0 - skipped_share);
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
        (self.deadline, self.received_bits, self.sampled_bits) = (deadline, 0.0, 0.0);
        (self.state, self.started_at, self.checkpoint) = (LoadState::Reading(read), now, None);
    }

    /// Passes verified ciphertext at `offset` to the writer of its track.
    pub(super) fn push_part(
        &mut self,
        title: &OpenTitle,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<(), MediaError> {
        let load = (self.tracks.iter_mut().find(|load| load.track == leaf.track))
            .ok_or(GrantError::UnknownTrack(leaf.track))?;
        if Some(leaf.track) == self.variant.video {
            self.video_length = Some(leaf.length);
        }
        load.writer.push_part(title, leaf, offset, payload)
    }

    pub(super) fn set_progress(&mut self, progress: ReadProgress) {
        self.bit_count = 8.0 * progress.total_bytes as f64;
        self.received_bits = 8.0 * progress.received_bytes as f64;
    }

    /// Returns whether the latest read is a seek's, whose parts can be played as they arrive.
    pub(super) fn is_progressive(&self) -> bool {
        self.deadline.is_none()
    }

    pub(super) fn complete_read(&mut self, report: ReadReport) {
        self.state = LoadState::Complete(report);
        self.received_bits = self.count_written_bits();
    }

    /// Returns the bits that have arrived since the previous call.
    pub(super) fn take_unsampled_bits(&mut self) -> f64 {
        let sampled_bits = std::mem::replace(&mut self.sampled_bits, self.received_bits);
        (self.received_bits - sampled_bits).max(0.0)
    }

    /// Returns the bits that the writers have taken.
    pub(super) fn count_written_bits(&self) -> f64 {
        self.tracks.iter().map(|load| 8.0 * load.writer.get_received_length() as f64).sum()
    }

    pub(super) fn count_missing_bits(&self) -> f64 {
        match self.state {
            LoadState::Complete(_) => 0.0,
            _ => self.bit_count - self.received_bits,
        }
    }

    pub(super) fn is_delivering(&self) -> bool {
        self.received_bits > 0.0
    }

    /// Returns the expected rate of a running read from its deadline on, or for a seek from its latency on.
    ///
    /// A lost packet holds back a connection's slices although the link stays busy, so a short pause
    /// lowers the rate as little as a short read lowers `throughput`.
    pub(super) fn measure_bit_s(&mut self, now: Timestamp, throughput: &Throughput) -> Option<f64> {
        let latency = Duration::from_secs_f64(throughput.get_latency_s());
        let due_at = self.started_at + self.deadline.unwrap_or(latency);
        if now < due_at || !matches!(self.state, LoadState::Reading(_)) {
            return None;
        }
        let (start, start_bits) = *self.checkpoint.get_or_insert((now, self.received_bits));
        let bit_count = self.received_bits - start_bits + f64::from(8 * PARTIAL_SLICE_BYTES);
        if now - start < MIN_RATE_INTERVAL {
            return throughput.get_bit_s();
        }
        let duration_s = (now - start).as_secs_f64();
        let bit_s = bit_count / duration_s;
        Some(throughput.blend_lower_rate(bit_s, duration_s).unwrap_or(bit_s))
    }

    /// Returns the seconds for which playback waits if the read continues at `bit_s`.
    pub(super) fn predict_stall_s(&self, timing: SegmentTiming, bit_s: f64) -> f64 {
        if self.is_progressive() {
            return timing.predict_progressive_stall_s(self.bit_count, self.received_bits, bit_s);
        }
        let end_s = self.count_missing_bits() / bit_s;
        timing.predict_stall_s(end_s, end_s)
    }
}
