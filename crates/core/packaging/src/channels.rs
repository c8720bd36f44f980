//! The speakers of an audio stream, which WebCodecs does not report and ffmpeg 5 does not reorder.

use std::{
    collections::BTreeSet,
    f32::consts::FRAC_1_SQRT_2,
    io::{self, Cursor, Read, Seek},
};

use bytes::Buf;
use serde::Serialize;

use self::Speaker::{Center, Left, LeftSurround, LowFrequency, Right, RightSurround};
use crate::{
    PackagingError,
    h264::{BitReader, to_bits},
    layout_tags::find_layout_labels,
    mp4::{MovieTrack, find_box, read_movie_tracks},
    zero_fill::read_range,
};

const FLAC_COMMENT_BLOCK_TYPE: u8 = 4;
const FLAC_MASK_PREFIX: &str = "WAVEFORMATEXTENSIBLE_CHANNEL_MASK=0X";

/// The label of each `OutputChannelPosition` of ISO/IEC 23091-3.
const POSITION_LABELS: [u32; 15] = [1, 2, 3, 4, 5, 6, 7, 8, 33, 34, 9, 10, 11, 10, 11];

/// The left and the right total of a matrix-encoded downmix.
const LEFT_TOTAL_LABEL: u32 = 38;
const RIGHT_TOTAL_LABEL: u32 = 39;

/// The centered speakers behind and above the listener. In the front center they would lower the dialogue.
const REAR_CENTER_LABELS: [u32; 3] = [9, 12, 17];

#[derive(Debug, PartialEq, Serialize)]
pub enum ChannelLayout {
    /// 5.1 in the order left, right, center, low frequency, left and right surround.
    Standard,
    Unlabeled,
    /// Another layout, in which the speakers of the decoded channels are unknown.
    Unsupported,
    Custom {
        /// Each channel's gains in the left and right channels of a downmix.
        gains: Vec<[f32; 2]>,
        /// If the speakers are those of 5.1, the index of each one's channel, in the standard order.
        channel_indices: Option<Vec<usize>>,
        /// The channels outside the main mix, which versions before `INVENTORY_VERSION` added to it.
        omitted_indices: Vec<usize>,
    },
}

/// The positions that a stereo downmix distinguishes.
#[derive(Clone, Copy, PartialEq)]
enum Speaker {
    Left,
    Right,
    Center,
    LowFrequency,
    LeftSurround,
    RightSurround,
}

const STANDARD_SPEAKERS: [Speaker; 6] =
    [Left, Right, Center, LowFrequency, LeftSurround, RightSurround];

impl Speaker {
    /// `label` is Core Audio's `AudioChannelLabel`. Labels 1 to 18 are the bits of a WAVE mask.
    fn from_label(label: u32) -> Option<Self> {
        Some(match label {
            1 | 7 | 35 | 38 => Left,
            2 | 8 | 36 | 39 => Right,
            3 | 9 | 12 | 14 | 17 => Center,
            4 | 37 => LowFrequency,
            5 | 10 | 13 | 16 | 33 => LeftSurround,
            6 | 11 | 15 | 18 | 34 => RightSurround,
            _ => return None,
        })
    }

    /// Returns the coefficients of ITU-R BS.775.
    fn get_gains(self) -> [f32; 2] {
        match self {
            Left => [1.0, 0.0],
            Right => [0.0, 1.0],
            Center => [FRAC_1_SQRT_2; 2],
            LowFrequency => [0.0; 2],
            LeftSurround => [FRAC_1_SQRT_2, 0.0],
            RightSurround => [0.0, FRAC_1_SQRT_2],
        }
    }
}

impl ChannelLayout {
    fn from_labels(labels: &[u32]) -> Self {
        let speakers = labels.iter().map(|label| Speaker::from_label(*label));
        let mix = select_mix(labels);
        match speakers.collect::<Option<Vec<_>>>().as_deref() {
            // Editors label the channels that have no speaker as unused, mono or discrete.
            _ if mix.is_empty() => Self::Unlabeled,
            Some(speakers) if speakers == STANDARD_SPEAKERS => Self::Standard,
            Some(speakers) if speakers.len() == 6 => Self::Custom {
                gains: speakers.iter().map(|speaker| speaker.get_gains()).collect(),
                channel_indices: (STANDARD_SPEAKERS.iter())
                    .map(|standard| speakers.iter().position(|speaker| speaker == standard))
                    .collect(),
                omitted_indices: (0..labels.len())
                    .filter(|index| !mix.contains(index) && route_channels(labels).is_some())
                    .collect(),
            },
            Some(_) => Self::Unlabeled,
            None => Self::Unsupported,
        }
    }

    fn from_mask(mask: u32) -> Self {
        Self::from_labels(&Vec::from_iter(iter_mask_labels(mask)))
    }
}

fn iter_mask_labels(mask: u32) -> impl Iterator<Item = u32> {
    (1..=18).filter(move |label| mask >> (label - 1) & 1 == 1)
}

/// `codec` and `description` are those of the track's WebCodecs configuration.
pub fn read_channel_layout(
    file: &mut (impl Read + Seek),
    track_id: u32,
    codec: &str,
    description: &[u8],
) -> Result<ChannelLayout, PackagingError> {
    let layout = match codec.split(['.', '-']).next().unwrap_or_default() {
        "mp4a" => read_aac_layout(description),
        // The byte is the channel mapping family (RFC 7845, 5.1.1).
        "opus" => match description.get(18) {
            Some(1) => Some(ChannelLayout::Standard),
            Some(255) | None => None,
            Some(_) => Some(ChannelLayout::Unsupported),
        },
        "flac" => {
            let mask = read_flac_mask(&mut Cursor::new(description))?.or(read_flac_mask(file)?);
            Some(mask.map_or(ChannelLayout::Standard, ChannelLayout::from_mask))
        }
        "pcm" | "ulaw" | "alaw" => match &read_range(file, 0, 12)?[..] {
            [.., b'W', b'A', b'V', b'E'] => read_wave_mask(file)?.map(ChannelLayout::from_mask),
            // Matroska has no field for it.
            [0x1a, 0x45, 0xdf, 0xa3, ..] => None,
            _ => (read_movie_tracks(file)?.iter().find(|track| track.id == track_id))
                .and_then(|track| read_sample_entry_layout(&track.sample_entry)),
        },
        // Vorbis and AC-3 have one layout of six channels.
        _ => Some(ChannelLayout::Standard),
    };
    Ok(layout.unwrap_or(ChannelLayout::Unlabeled))
}

/// Reads an `AudioSpecificConfig` and its program config element (ISO/IEC 14496-3, 4.4.1.1).
fn read_aac_layout(configuration: &[u8]) -> Option<ChannelLayout> {
    let bits: Vec<_> = configuration.iter().flat_map(|byte| to_bits((*byte).into(), 8)).collect();
    let mut reader = BitReader(&bits);
    // A field whose bits are all set is followed by `extension_length` more.
    let mut read_field = |length: usize, extension_length: usize| {
        let value = reader.read_bits(length)?;
        reader.read_bits(if value + 1 == 1 << length { extension_length } else { 0 })?;
        Some(value)
    };
    let (object_type, _frequency) = (read_field(5, 6)?, read_field(4, 24)?);
    if read_field(4, 0)? != 0 {
        return Some(ChannelLayout::Standard);
    }
    if matches!(object_type, 5 | 29) {
        let (_output_frequency, _core_type) = (read_field(4, 24)?, read_field(5, 6)?);
    }
    let (_frame_length, _core_delay) = (read_field(1, 0)?, read_field(1, 14)?);
    let _extension_flag_and_element_header = read_field(11, 0)?;
    let element_counts = [read_field(4, 0)?, read_field(4, 0)?, read_field(4, 0)?];
    let (lfe_count, _other_counts) = (read_field(2, 0)?, read_field(7, 0)?);
    let _mixdowns = [read_field(1, 4)?, read_field(1, 4)?, read_field(1, 3)?];
    // An element's first bit says whether it is a pair.
    let [front, side, back] = element_counts
        .map(|count| (0..count).map(|_| Some(1 + (read_field(5, 0)? >> 4))).sum::<Option<u32>>());
    Some(match [front?, side?, back?, lfe_count] {
        // ffmpeg declares the low-frequency channel as a single side channel.
        [3, 2, 0, 1] | [3, 0, 2, 1] | [3, 1, 2, 0] => ChannelLayout::Standard,
        _ => ChannelLayout::Unsupported,
    })
}

/// Reads the channel mask in a FLAC stream's comments (RFC 9639, 8.6.2).
fn read_flac_mask(reader: &mut (impl Read + Seek)) -> io::Result<Option<u32>> {
    let (mut offset, mut has_block) = (4, read_range(reader, 0, 4)? == b"fLaC");
    while has_block && let [flags, high, middle, low] = read_range(reader, offset, 4)?[..] {
        let length = u32::from_be_bytes([0, high, middle, low]).into();
        if flags & 0x7f == FLAC_COMMENT_BLOCK_TYPE {
            return Ok(find_comment_mask(&read_range(reader, offset + 4, length)?));
        }
        (offset, has_block) = (offset + 4 + length, flags & 0x80 == 0);
    }
    Ok(None)
}

fn find_comment_mask(mut block: &[u8]) -> Option<u32> {
    let read_string = |bytes: &mut &[u8]| {
        let length = bytes.try_get_u32_le().ok()? as usize;
        Some(String::from_utf8_lossy(bytes.split_off(..length)?).to_ascii_uppercase())
    };
    let (_vendor, _comment_count) = (read_string(&mut block)?, block.try_get_u32_le().ok()?);
    std::iter::from_fn(|| read_string(&mut block))
        .find_map(|comment| u32::from_str_radix(comment.strip_prefix(FLAC_MASK_PREFIX)?, 16).ok())
}

/// Reads the channel mask of a `WAVEFORMATEXTENSIBLE` chunk.
fn read_wave_mask(reader: &mut (impl Read + Seek)) -> io::Result<Option<u32>> {
    let mut offset = 12;
    while let Ok(chunk) = <[u8; 32]>::try_from(read_range(reader, offset, 32)?) {
        if chunk.starts_with(b"fmt ") {
            return Ok((chunk[8..10] == [0xfe, 0xff]).then(|| (&chunk[28..]).get_u32_le()));
        }
        offset += 8 + u64::from((&chunk[4..]).get_u32_le()).next_multiple_of(2);
    }
    Ok(None)
}

/// Returns the body of a child of an audio sample entry, whose fields have version 0, 1 or 2.
fn find_entry_child<'a>(entry: &'a [u8], name: &str) -> Option<&'a [u8]> {
    [28, 44, 64].into_iter().find_map(|offset| find_box(entry.get(offset..)?, name).ok())
}

/// Reads the label of each channel in MP4's `chnl` box or QuickTime's `chan` box of an audio sample
/// entry. The error is a layout tag that is not in the table.
fn read_entry_labels(entry: &[u8]) -> Option<Result<Vec<u32>, u32>> {
    if let Some([0, _, _, _, 1, 0, positions @ ..]) = find_entry_child(entry, "chnl") {
        let get_label = |position: &u8| POSITION_LABELS.get(usize::from(*position)).unwrap_or(&0);
        return Some(Ok(positions.iter().map(get_label).copied().collect()));
    }
    let (words, _) = find_entry_child(entry, "chan")?.as_chunks();
    let words: Vec<_> = words.iter().copied().map(u32::from_be_bytes).collect();
    let [_version, tag, mask, _count, descriptions @ ..] = &words[..] else { return None };
    // The upper half of Core Audio's `AudioChannelLayoutTag` identifies the layout.
    Some(Ok(match tag >> 16 {
        0 => descriptions.iter().copied().step_by(5).collect(),
        1 => iter_mask_labels(*mask).collect(),
        layout_id => match find_layout_labels(layout_id) {
            Some(labels) => labels.into(),
            None => return Some(Err(*tag)),
        },
    }))
}

fn read_sample_entry_layout(entry: &[u8]) -> Option<ChannelLayout> {
    Some(match read_entry_labels(entry)? {
        Ok(labels) => ChannelLayout::from_labels(&labels),
        Err(tag) if matches!(tag >> 16, 147 | 0xffff) || tag & 0xffff != 6 => {
            ChannelLayout::Unlabeled
        }
        Err(_) => ChannelLayout::Unsupported,
    })
}

/// Returns the channels of each speaker of 5.1, in the standard order, if `track` declares
/// `channel_count` channels. If `knows_layout`, the decoder has their set of speakers, and so needs no
/// routing for one mix in the order of a WAVE file.
pub fn read_reordered_channels(
    track: &MovieTrack,
    channel_count: u32,
    knows_layout: bool,
) -> Option<[Vec<usize>; 6]> {
    let labels = read_entry_labels(&track.sample_entry)?.ok()?;
    // ffmpeg takes the surrounds for side speakers, which follow the inner front pair and the rear center.
    let has_early_surrounds =
        labels.contains(&5) && labels.iter().any(|label| matches!(label, 7..=9));
    let is_standard = (knows_layout && labels.is_sorted() && !has_early_surrounds)
        && select_mix(&labels).len() == labels.len();
    route_channels(&labels).filter(|_| labels.len() == channel_count as usize && !is_standard)
}

/// Returns the channels of the mix with the most speakers, or of the first such mix. A mix is a run of
/// channels that repeats no speaker. Channels without a speaker belong to none.
fn select_mix(labels: &[u32]) -> Vec<usize> {
    let get_position = |index: usize| match labels[index] {
        LEFT_TOTAL_LABEL => 1,
        RIGHT_TOTAL_LABEL => 2,
        label => label,
    };
    let indices = Vec::from_iter(
        (0..labels.len()).filter(|index| Speaker::from_label(labels[*index]).is_some()),
    );
    let list_run = |start: usize| {
        let mut positions = BTreeSet::new();
        let run =
            indices[start..].iter().take_while(|index| positions.insert(get_position(**index)));
        Vec::from_iter(run.copied())
    };
    (0..indices.len()).rev().map(list_run).max_by_key(Vec::len).unwrap_or_default()
}

/// Returns `None` unless the main mix has a left and a right speaker. Other labels, as those of dual
/// mono, do not show that a channel can be left out.
fn route_channels(labels: &[u32]) -> Option<[Vec<usize>; 6]> {
    let mix = select_mix(labels);
    let channels: [Vec<_>; 6] = STANDARD_SPEAKERS.map(|speaker| {
        let is_routed = |index: &&usize| match REAR_CENTER_LABELS.contains(&labels[**index]) {
            true => matches!(speaker, LeftSurround | RightSurround),
            false => Speaker::from_label(labels[**index]) == Some(speaker),
        };
        mix.iter().filter(is_routed).copied().collect()
    });
    channels[..2].iter().all(|indices| !indices.is_empty()).then_some(channels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routes_the_channels_of_one_mix() {
        let cases: [(&[u32], [&[usize]; 6]); 12] = [
            (&[38, 39, 38, 39], [&[0], &[1], &[], &[], &[], &[]]),
            (&[39, 38], [&[1], &[0], &[], &[], &[], &[]]),
            (&[38, 39, 3, 3], [&[0], &[1], &[2], &[], &[], &[]]),
            (&[38, 39, 1, 2, 3, 4, 5, 6], [&[2], &[3], &[4], &[5], &[6], &[7]]),
            (&[1, 2, 3, 4, 5, 6, 1, 2], [&[0], &[1], &[2], &[3], &[4], &[5]]),
            (&[1, 2, 1, 2, 3, 4, 5, 6], [&[2], &[3], &[4], &[5], &[6], &[7]]),
            (&[1, 2, 3, 1, 2, 5, 6, 4], [&[3], &[4], &[2], &[7], &[5], &[6]]),
            (&[1, 2, 1, 2], [&[0], &[1], &[], &[], &[], &[]]),
            (&[1, 3, 2, 5, 6, 4, 0, 0], [&[0], &[2], &[1], &[5], &[3], &[4]]),
            (&[1, 3, 2, 5, 6, 4, 40, 41], [&[0], &[2], &[1], &[5], &[3], &[4]]),
            (&[1, 3, 2, 5, 6, 4, 9], [&[0], &[2], &[1], &[5], &[3, 6], &[4, 6]]),
            (&[3, 7, 8, 1, 2, 5, 6, 4], [&[1, 3], &[2, 4], &[0], &[7], &[5], &[6]]),
        ];
        for (labels, expected) in cases {
            assert_eq!(route_channels(labels).unwrap(), expected, "{labels:?}");
        }
        // Dual mono, and one label beside discrete channels, are no selection of a mix.
        for labels in [&[3, 3][..], &[1, 1], &[3, 42], &[1, 400], &[3, 400, 400, 400], &[0, 0]] {
            assert_eq!(route_channels(labels), None, "{labels:?}");
        }
    }
}
