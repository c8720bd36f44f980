//! Turns the verified ciphertext of one chunk into what a player buffers.
//!
//! Only this step needs a chunk's bytes. A [`Stream`](super::Stream) makes every decision without
//! them, so `sim` and `bench` run the same stream with another writer.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{Leaf, Payload, SegmentIndex, TrackIndex};
use blindcast_keys::{DecryptError, GrantError, KnownPlaintext, PrefixDecryptor};
use blindcast_packaging::{layout::SeekIndex, mp4::FRAGMENT_SIGNATURE, parse_initialization};
use blindcast_title::OpenTitle;

use super::{events::StreamEvent, fragments::FragmentWriter, load::MediaError};

/// The chunk that a [`ChunkWriter`] writes, and the state that a stream's writers share.
pub struct WriteContext<'a, M> {
    pub title: &'a OpenTitle,
    pub track: TrackIndex,
    pub segment: SegmentIndex,
    /// A seek's target, if the frames before it may be rewritten.
    pub preroll_end: Option<Duration>,
    /// The audio and the video track whose initialization segments were appended last.
    pub initialized_tracks: &'a mut [Option<TrackIndex>; 2],
    pub events: &'a mut VecDeque<StreamEvent<M>>,
}

/// A stream creates one for each chunk that it reads.
pub trait ChunkWriter: Default {
    /// The content of [`StreamEvent::Append`].
    type Media;

    /// Takes the ciphertext at `offset`, of which an earlier part or read may have delivered some.
    fn push_part(
        &mut self,
        title: &OpenTitle,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<(), MediaError>;

    /// Returns the bytes of ciphertext that were pushed, without repetitions.
    fn get_received_length(&self) -> usize;

    /// Emits the media that has arrived since the previous call. All earlier segments are written.
    fn write_media(&mut self, context: WriteContext<'_, Self::Media>) -> Result<(), MediaError>;

    /// Returns whether all of the chunk's media is written.
    fn is_finished(&self) -> bool;

    /// Makes [`Self::write_media`] begin again, for a buffer that was emptied.
    fn rewind(&mut self);
}

/// Adds the ciphertext at `offset` to `decryptor`, which the first part of a chunk creates.
pub(super) fn decrypt_part<'a>(
    decryptor: &'a mut Option<PrefixDecryptor>,
    title: &OpenTitle,
    leaf: &Leaf,
    offset: usize,
    payload: &Payload,
) -> Result<&'a PrefixDecryptor, MediaError> {
    let decryptor = match decryptor {
        Some(decryptor) => decryptor,
        empty => {
            let key =
                title.get_grant().derive_chunk_key(title.get_header(), leaf.track, leaf.segment)?;
            let known = KnownPlaintext { offset: 4, bytes: FRAGMENT_SIGNATURE };
            empty.insert(key.create_decryptor(leaf.segment, leaf.length as usize, known))
        }
    };
    let bytes = payload.as_bytes().ok_or(DecryptError::Malformed);
    bytes.and_then(|bytes| decryptor.push_part_at(offset, bytes)).map_err(GrantError::from)?;
    Ok(decryptor)
}

/// Decrypts a chunk, and writes it as initialization segments and fragments for a Media Source.
#[derive(Default)]
pub struct MediaSourceWriter {
    decryptor: Option<PrefixDecryptor>,
    /// `None` until the output starts.
    fragments: Option<FragmentWriter>,
}

impl ChunkWriter for MediaSourceWriter {
    type Media = Vec<u8>;

    fn push_part(
        &mut self,
        title: &OpenTitle,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<(), MediaError> {
        decrypt_part(&mut self.decryptor, title, leaf, offset, payload).map(|_| ())
    }

    fn get_received_length(&self) -> usize {
        self.decryptor.as_ref().map_or(0, PrefixDecryptor::get_received_length)
    }

    fn write_media(&mut self, context: WriteContext<'_, Vec<u8>>) -> Result<(), MediaError> {
        let WriteContext { title, track, segment, preroll_end, initialized_tracks, events } =
            context;
        let writer = match &mut self.fragments {
            Some(writer) => writer,
            empty => {
                let media = SeekIndex::remove_box(title.decrypt_initialization(track)?);
                let header = parse_initialization(&media)?;
                if initialized_tracks[usize::from(header.is_video)].replace(track) != Some(track) {
                    events.push_back(StreamEvent::Append { track, media });
                }
                let times_ms = title.get_metadata().timeline.get_times_ms(segment.0..segment.0 + 1);
                let target_us = preroll_end.map(|time| time.as_micros() as i64);
                empty.insert(FragmentWriter::new(header, target_us, 1000 * times_ms.end as i64))
            }
        };
        let Some(decryptor) = &self.decryptor else { return Ok(()) };
        let was_extended = writer.get_extended_keyframe_us().is_some();
        let media = writer.write_fragments(decryptor)?;
        if let Some(time_us) = writer.get_extended_keyframe_us().filter(|_| !was_extended) {
            let keyframe = Duration::from_micros(time_us.max(0) as u64);
            events.push_back(StreamEvent::PrerollRewritten { keyframe });
        }
        if !media.is_empty() {
            events.push_back(StreamEvent::Append { track, media });
        }
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.fragments.as_ref().is_some_and(FragmentWriter::is_finished)
    }

    fn rewind(&mut self) {
        self.fragments = None;
    }
}
