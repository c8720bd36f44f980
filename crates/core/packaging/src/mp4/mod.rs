//! The subset of fragmented MP4 (ISO/IEC 14496-12) that ffmpeg emits and that segments use.

mod codec;
mod movie;
mod read;
mod text;
mod write;

pub(crate) use codec::split_unit;
pub use movie::{CleanAperture, Edit, MovieTrack, read_first_fragment_time, read_movie_tracks};
pub(crate) use read::{find_base_decode_time, find_box, parse_samples};
pub use read::{parse_fragment, parse_initialization, read_box};
pub(crate) use text::read_streams;
pub use text::read_text_streams;
pub use write::{
    FRAGMENT_SIGNATURE, write_flagged_initialization, write_fragment_header, write_initialization,
};

use crate::{SECOND, rescale};

/// Bit of a sample's flags that marks it as not a random access point.
const NON_SYNC_FLAG: u32 = 0x0001_0000;

/// The content of a video or audio track's initialization segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackHeader {
    pub is_video: bool,
    /// Ticks per second.
    pub timescale: u32,
    /// Display width and height in 16.16 fixed point.
    pub display_size: [u32; 2],
    /// Body of the `stsd` box, which holds the decoder configuration.
    pub sample_description: Vec<u8>,
    /// The edit list: ticks that are added to stored times to keep them non-negative.
    pub media_time: i64,
    /// Ticks that, added to every composition offset, make them all non-negative.
    pub composition_shift: i32,
}

/// Times are in ticks, with the edit list applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    pub decode_time: i64,
    pub composition_offset: i32,
    pub duration: u32,
    pub length: u32,
    pub is_sync: bool,
}

impl Sample {
    pub fn get_presentation_time(&self) -> i64 {
        self.decode_time.saturating_add(self.composition_offset.into())
    }

    /// Moves the decode time by `ticks` and keeps the presentation time.
    pub fn shift_decode_time(&mut self, ticks: i32) {
        self.decode_time = self.decode_time.saturating_add(ticks.into());
        self.composition_offset = self.composition_offset.saturating_sub(ticks);
    }
}

impl TrackHeader {
    pub fn to_ticks(&self, time: i64) -> i64 {
        rescale(time, self.timescale.into(), SECOND)
    }

    pub fn to_microseconds(&self, ticks: i64) -> i64 {
        rescale(ticks, SECOND, self.timescale.into())
    }
}
