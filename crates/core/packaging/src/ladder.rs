//! The sizes and bit rates at which video is encoded.

use crate::{
    MAX_HD_SEGMENT_LENGTH, SECOND, UHD_VERSION, checks::MAX_HD_VIDEO_BIT_S, get_max_segment_length,
    plan::Plan, rescale,
};

/// Renditions fit this box in either orientation.
const HD_SIDES: [u32; 2] = [1920, 1080];
const UHD_SIDES: [u32; 2] = [4096, 2160];

/// Peak bits per second for each pixel of a main track that is larger than `HD_SIDES`.
const UHD_BIT_S_PER_PIXEL: u32 = 3;

/// Peak bits per second for each pixel of the main track.
const MAIN_BIT_S_PER_PIXEL: u32 = 5;
const MIN_MAIN_BIT_S: u32 = 500_000;

/// A rendition's peak bits per second, divided by the square of its shorter side. The longer side
/// does not count, so that a rendition fits the same link at every aspect ratio.
const RENDITION_BIT_S_FACTOR: u32 = 5;
const MIN_RENDITION_BIT_S: u32 = 300_000;

/// Video and audio that a link of 1.5 Mbit/s carries, after protocol overhead.
const SLOWEST_LINK_BIT_S: u32 = 1_200_000;

/// Shorter sides of the default renditions. A ladder has exactly one of the small ones.
const LARGE_SHORT_SIDES: [u32; 3] = [1080, 720, 480];
const SMALL_SHORT_SIDES: [u32; 2] = [360, 240];

/// A rendition is worth its storage only if the main track has this many times its bit rate.
const MIN_RATE_RATIO: f64 = 1.5;

#[derive(Clone, Copy)]
pub struct EncodingTarget {
    pub size: [u32; 2],
    pub peak_bit_s: u32,
    /// Whether a slow link depends on every segment staying within `peak_bit_s`.
    pub is_rendition: bool,
    /// Whether it is 10-bit HEVC with the source's HDR transfer, instead of H.264.
    pub is_hdr: bool,
}

/// Which devices play a main track.
#[derive(Clone, Copy, PartialEq)]
pub enum DecoderSupport {
    /// H.264.
    Universal,
    /// 8-bit VP9 and AV1, which most iPhones lack.
    Common,
    /// HEVC, and every codec at 10 bits.
    Limited,
}

impl DecoderSupport {
    /// `codec` is an RFC 6381 string.
    pub fn from_codec(codec: &str) -> Self {
        match Vec::from_iter(codec.split('.'))[..] {
            ["avc1", ..] => Self::Universal,
            ["vp09" | "av01", _, _, "08"] => Self::Common,
            _ => Self::Limited,
        }
    }
}

pub struct Ladder {
    /// Upright size of the source in square pixels.
    source_size: [u32; 2],
    longest_segment_duration: i64,
}

impl Ladder {
    pub fn new(source_size: [u32; 2], plan: &Plan) -> Self {
        let durations = plan.boundaries.windows(2).map(|pair| pair[1] - pair[0]);
        Self { source_size, longest_segment_duration: durations.max().unwrap_or(0) }
    }

    /// Returns the rate at which the longest segment reaches `max_length` bytes.
    fn get_max_bit_s(&self, max_length: u64) -> u32 {
        // With a buffer of one second, a segment holds at most `peak_bit_s * (duration + 1 s)` bits.
        let usable_bits = max_length * 8 * 95 / 100;
        rescale(usable_bits as i64, SECOND, self.longest_segment_duration + SECOND) as u32
    }

    fn get_source_short_side(&self) -> u32 {
        self.source_size[0].min(self.source_size[1])
    }

    /// Returns the side of the largest rendition, which players without the main track's decoder show.
    pub fn get_fallback_side(&self) -> u32 {
        self.get_source_short_side().min(HD_SIDES[1]) / 2 * 2
    }

    /// Returns an SDR main track of at most 1080p.
    fn create_hd_target(&self) -> EncodingTarget {
        let size = compute_hd_size(self.source_size);
        let peak_bit_s = (size[0] * size[1] * MAIN_BIT_S_PER_PIXEL)
            .max(MIN_MAIN_BIT_S)
            .min(self.get_max_bit_s(MAX_HD_SEGMENT_LENGTH));
        EncodingTarget { size, peak_bit_s, is_rendition: false, is_hdr: false }
    }

    /// Returns a main track with as much of the source as `packaging_version` keeps.
    pub fn create_main_target(&self, is_hdr: bool, packaging_version: u32) -> EncodingTarget {
        let hd_target = self.create_hd_target();
        if packaging_version < UHD_VERSION {
            return hd_target;
        }
        let size = scale_down(self.source_size, UHD_SIDES);
        let peak_bit_s = (size[0] * size[1] * UHD_BIT_S_PER_PIXEL)
            .min(self.get_max_bit_s(get_max_segment_length(packaging_version)))
            .max(hd_target.peak_bit_s);
        EncodingTarget { size, peak_bit_s, is_rendition: false, is_hdr }
    }

    /// Returns `None` if the source is smaller than `short_side`.
    pub fn create_rendition_target(&self, short_side: u32) -> Option<EncodingTarget> {
        (short_side <= self.get_source_short_side()).then(|| EncodingTarget {
            size: scale_down(self.source_size, [HD_SIDES[0], short_side]),
            peak_bit_s: get_rendition_bit_s(short_side)
                .min(self.get_max_bit_s(MAX_HD_SEGMENT_LENGTH)),
            is_rendition: true,
            is_hdr: false,
        })
    }

    /// Returns the shorter sides of the renditions that make a film play on every link, largest
    /// first. `video_bit_s` is the peak of the main track. A main track that needs a fast link also
    /// gets a rendition of its own size.
    pub fn list_default_sides(
        &self,
        video_bit_s: u32,
        audio_bit_s: u32,
        packaging_version: u32,
    ) -> Vec<u32> {
        if video_bit_s + audio_bit_s <= SLOWEST_LINK_BIT_S {
            return Vec::new();
        }
        let source_side = self.get_source_short_side();
        let is_useful = |side: &u32| {
            *side < source_side
                && f64::from(get_rendition_bit_s(*side)) * MIN_RATE_RATIO <= f64::from(video_bit_s)
        };
        let smallest = SMALL_SHORT_SIDES.into_iter().find(is_useful).unwrap_or(source_side);
        let is_dense = packaging_version >= UHD_VERSION && video_bit_s > MAX_HD_VIDEO_BIT_S;
        let mut sides = Vec::from_iter(is_dense.then(|| self.get_fallback_side()));
        sides.extend(LARGE_SHORT_SIDES.into_iter().filter(is_useful).chain([smallest]));
        sides.dedup();
        sides
    }
}

/// Scales `source_size` down, never up, until it has at most these sides.
fn scale_down(
    source_size @ [width, height]: [u32; 2],
    [long_side, short_side]: [u32; 2],
) -> [u32; 2] {
    let mut bounds = [long_side, short_side.min(width).min(height)];
    if width < height {
        bounds.reverse();
    }
    fit_size(source_size, bounds)
}

/// Returns the size of the SDR picture from which all renditions are scaled.
pub fn compute_hd_size(source_size: [u32; 2]) -> [u32; 2] {
    scale_down(source_size, HD_SIDES)
}

fn get_rendition_bit_s(short_side: u32) -> u32 {
    (short_side * short_side * RENDITION_BIT_S_FACTOR).max(MIN_RENDITION_BIT_S)
}

pub fn round_to_even(side: f64) -> u32 {
    ((side / 2.0).round() as u32).clamp(1, u32::MAX / 2) * 2
}

/// Returns the largest even size with the aspect ratio of `size` that fits within `bounds`.
pub fn fit_size(size: [u32; 2], bounds: [u32; 2]) -> [u32; 2] {
    let [horizontal, vertical] = [0, 1].map(|axis| f64::from(bounds[axis]) / f64::from(size[axis]));
    size.map(|side| round_to_even(f64::from(side) * horizontal.min(vertical)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_renditions_only_below_the_main_track() {
        for (source_size, video_kbit_s, expected) in [
            ([3840, 2160], 12_000, &[1080, 720, 480, 360][..]),
            ([1080, 1920], 7000, &[720, 480, 360]),
            ([1920, 1080], 30_000, &[1080, 720, 480, 360]),
            ([1920, 1080], 2000, &[480, 360]),
            ([1920, 1080], 1000, &[]),
            ([640, 360], 2000, &[240]),
            ([320, 180], 2000, &[180]),
        ] {
            let ladder = Ladder { source_size, longest_segment_duration: 2 * SECOND };
            assert_eq!(ladder.list_default_sides(video_kbit_s * 1000, 160_000, 5), expected);
        }
    }
}
