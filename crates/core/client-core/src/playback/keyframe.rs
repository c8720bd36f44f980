//! Reads only the first frame of a video segment, from which a player makes a thumbnail.
//!
//! Every stored film has these frames, under the keys of their chapters. See journal/thumbnails.md.

use blindcast_format::{Leaf, Payload, SegmentIndex, TrackIndex};
use blindcast_keys::PrefixDecryptor;
use blindcast_packaging::{TrackHeader, layout::SegmentTable, parse_initialization};
use blindcast_protocol::{Timestamp, seek_layout::SeekLayout};
use blindcast_title::OpenTitle;

use super::{load::MediaError, source::ChunkSource, writer::decrypt_part};
use crate::reader::{ReadId, ReadMode, ReadOptions, ReaderEvent};

/// The share of a chunk that is read before the keyframe's length is known. A still scene needs more.
const INITIAL_HEAD_END: u16 = u16::MAX / 2;

pub struct Keyframe {
    pub data: Vec<u8>,
    /// The `description` of a WebCodecs decoder, for the codecs that have one.
    pub description: Option<Vec<u8>>,
}

pub enum KeyframeProgress {
    Pending,
    Complete(Keyframe),
    /// The reader has given up.
    Unavailable,
}

pub struct KeyframeRead {
    title: OpenTitle,
    track: TrackIndex,
    segment: SegmentIndex,
    header: TrackHeader,
    read: ReadId,
    head_end: u16,
    decryptor: Option<PrefixDecryptor>,
}

impl KeyframeRead {
    /// Fails without a request if `title` has no key for the segment.
    pub fn start(
        now: Timestamp,
        source: &mut impl ChunkSource,
        title: OpenTitle,
        (track, segment): (TrackIndex, SegmentIndex),
    ) -> Result<Self, MediaError> {
        title.get_grant().derive_chunk_key(title.get_header(), track, segment)?;
        let header = parse_initialization(&title.decrypt_initialization(track)?)?;
        let (read, head_end) = (ReadId(0), INITIAL_HEAD_END);
        let mut started = Self { title, track, segment, header, read, head_end, decryptor: None };
        started.read_head(now, source);
        Ok(started)
    }

    pub fn cancel(&self, source: &mut impl ChunkSource) {
        source.cancel_read(self.read);
    }

    /// Ignores the events of other reads. Call [`Self::cancel`] after any result but `Pending`.
    pub fn handle_event(
        &mut self,
        now: Timestamp,
        source: &mut impl ChunkSource,
        event: &ReaderEvent,
    ) -> Result<KeyframeProgress, MediaError> {
        match event {
            ReaderEvent::ReadProgressed { read, part, .. } if *read == self.read => {
                self.push_part(part.get_leaf(), part.get_offset() as usize, part.get_payload())
            }
            ReaderEvent::ReadCompleted { read, chunks, .. } if *read == self.read => {
                if let Some(chunk) = chunks.first() {
                    return match self.push_part(chunk.get_leaf(), 0, chunk.get_payload())? {
                        KeyframeProgress::Pending => Ok(KeyframeProgress::Unavailable),
                        progress => Ok(progress),
                    };
                }
                self.head_end = u16::MAX;
                self.read_head(now, source);
                Ok(KeyframeProgress::Pending)
            }
            ReaderEvent::ReadFailed { read, .. } if *read == self.read => {
                Ok(KeyframeProgress::Unavailable)
            }
            _ => Ok(KeyframeProgress::Pending),
        }
    }

    fn read_head(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        let layout = SeekLayout {
            chunk_index: 0,
            head_end: self.head_end,
            tail_start: u16::MAX,
            urgent_ends: [self.head_end, u16::MAX],
        };
        let options = ReadOptions {
            urgent_percent: 100,
            layout: (self.head_end < u16::MAX).then_some(layout),
            ..ReadOptions::new(ReadMode::Seek)
        };
        let root = self.title.get_header().get_root();
        self.read = source.start_read(now, root, &[(self.track, self.segment)], options);
    }

    fn push_part(
        &mut self,
        leaf: &Leaf,
        offset: usize,
        payload: &Payload,
    ) -> Result<KeyframeProgress, MediaError> {
        let plaintext = decrypt_part(&mut self.decryptor, &self.title, leaf, offset, payload)?;
        let table = SegmentTable::parse(&self.header, plaintext.get_plaintext())?;
        let data = table.and_then(|table| plaintext.get_range(table.samples[0].data.clone()));
        Ok(data.map_or(KeyframeProgress::Pending, |data| {
            let description = self.header.get_decoder_description().map(Vec::from);
            KeyframeProgress::Complete(Keyframe { data: data.into(), description })
        }))
    }
}
