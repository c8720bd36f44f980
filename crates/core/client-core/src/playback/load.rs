//! The read of one segment's audio and video chunks, and their decryption.

use std::time::Duration;

use blindcast_format::{Leaf, Payload, SegmentIndex, TrackIndex};
use blindcast_keys::{DecryptError, GrantError, KnownPlaintext, PrefixDecryptor};
use blindcast_packaging::{PackagingError, mp4::FRAGMENT_SIGNATURE};
use blindcast_protocol::Timestamp;
use blindcast_title::OpenTitle;

use super::{fragments::FragmentWriter, policy::DECODER_LEAD};
use crate::reader::{ReadId, ReadReport};

/// A rate over less time than this is mostly slow start and the order of arrival.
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

pub(super) struct TrackLoad {
    pub(super) track: TrackIndex,
    /// Bytes of ciphertext. It is estimated from the peak bit rate until the first part arrives.
    length: usize,
    pub(super) decryptor: Option<PrefixDecryptor>,
    /// `None` until the track's output starts.
    pub(super) writer: Option<FragmentWriter>,
}

pub(super) struct Load {
    pub(super) segment: SegmentIndex,
    pub(super) tracks: Vec<TrackLoad>,
    pub(super) state: LoadState,
    started_at: Timestamp,
    /// A read may use all of this time, so its rate until then says nothing about the downlink.
    deadline: Option<Duration>,
    first_part_at: Option<Timestamp>,
}

impl Load {
    /// `tracks` has each track's estimated length.
    pub(super) fn new(
        now: Timestamp,
        segment: SegmentIndex,
        tracks: impl Iterator<Item = (TrackIndex, usize)>,
    ) -> Self {
        let tracks = tracks
            .map(|(track, length)| TrackLoad { track, length, decryptor: None, writer: None })
            .collect();
        let state = LoadState::Waiting { until: now };
        Self { segment, tracks, state, started_at: now, deadline: None, first_part_at: None }
    }

    pub(super) fn iter_tracks(&self) -> impl Iterator<Item = TrackIndex> {
        self.tracks.iter().map(|load| load.track)
    }

    pub(super) fn set_read(&mut self, now: Timestamp, read: ReadId, deadline: Option<Duration>) {
        self.deadline = deadline;
        (self.state, self.started_at, self.first_part_at) = (LoadState::Reading(read), now, None);
    }

    /// Decrypts verified ciphertext at `offset`, except for what an earlier part or read delivered.
    pub(super) fn decrypt_part(
        &mut self,
        now: Timestamp,
        title: &OpenTitle,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<(), GrantError> {
        self.first_part_at.get_or_insert(now);
        let load = (self.tracks.iter_mut().find(|load| load.track == leaf.track))
            .ok_or(GrantError::UnknownTrack(leaf.track))?;
        load.length = leaf.length as usize;
        let decryptor = match &mut load.decryptor {
            Some(decryptor) => decryptor,
            empty => {
                let key = title.get_grant().derive_chunk_key(
                    title.get_header(),
                    leaf.track,
                    leaf.segment,
                )?;
                let known = KnownPlaintext { offset: 4, bytes: FRAGMENT_SIGNATURE };
                empty.insert(key.create_decryptor(leaf.segment, load.length, known))
            }
        };
        let bytes = payload.as_bytes().ok_or(DecryptError::Malformed)?;
        let known_length = (decryptor.get_received_length().checked_sub(offset))
            .expect("the reader releases parts without gaps");
        match bytes.get(known_length..) {
            None | Some([]) => Ok(()),
            Some(part) => Ok(decryptor.push_part(part)?),
        }
    }

    pub(super) fn is_within_deadline(&self, now: Timestamp) -> bool {
        self.deadline.is_some_and(|deadline| now - self.started_at <= deadline + DECODER_LEAD)
    }

    pub(super) fn count_bits(&self) -> f64 {
        self.tracks.iter().map(|load| 8.0 * load.length as f64).sum()
    }

    pub(super) fn count_received_bits(&self) -> f64 {
        let decryptors = self.tracks.iter().filter_map(|load| load.decryptor.as_ref());
        decryptors.map(|decryptor| 8.0 * decryptor.get_received_length() as f64).sum()
    }

    /// Returns whether the rest will have arrived by the time that a new read delivers anything.
    pub(super) fn is_ending(&self, now: Timestamp) -> bool {
        let ratio = self.count_received_bits() / self.count_bits();
        self.first_part_at.is_some_and(|first| {
            ratio >= 0.25
                && (now - first).mul_f64((1.0 / ratio - 1.0).max(0.0)) <= first - self.started_at
        })
    }

    /// Returns the rate of a running read that is too slow for a segment that plays for `duration`.
    /// It is an upper bound if the read reports no progress.
    pub(super) fn measure_slow_bit_s(&self, now: Timestamp, duration: Duration) -> Option<f64> {
        let (bit_count, elapsed) = match self.first_part_at {
            Some(first) => (self.count_received_bits(), now - first),
            None => (self.count_bits(), now - self.started_at),
        };
        let bit_s = bit_count / elapsed.as_secs_f64();
        let is_slow =
            !self.is_within_deadline(now) && bit_s * duration.as_secs_f64() < self.count_bits();
        let is_reading = matches!(self.state, LoadState::Reading(_));
        (is_reading && is_slow && elapsed >= MIN_RATE_INTERVAL).then_some(bit_s)
    }
}
