//! Decoder configurations, and the properties of samples that containers do not declare.

use std::ops::RangeInclusive;

use super::{
    TrackHeader,
    read::{create_malformed_error, find_box},
};
use crate::{
    PackagingError,
    formats::{HDR_TRANSFERS, get_color_code},
};

/// Bytes of a video sample entry before its child boxes.
const VISUAL_SAMPLE_ENTRY_LENGTH: usize = 78;

/// Bytes of an audio sample entry before its child boxes.
const AUDIO_SAMPLE_ENTRY_LENGTH: usize = 28;

const OPUS_SAMPLE_RATE: u32 = 48_000;

/// H.264 NAL unit types: an instantaneous decoder refresh slice, and the two parameter sets.
const IDR_UNIT_TYPE: u8 = 5;
const PARAMETER_SET_UNIT_TYPES: [u8; 2] = [7, 8];

/// HEVC NAL unit types: leading pictures that refer to an earlier GOP, random access points, and
/// the three parameter sets.
const HEVC_SKIPPED_UNIT_TYPES: RangeInclusive<u8> = 8..=9;
const HEVC_ACCESS_UNIT_TYPES: RangeInclusive<u8> = 16..=21;
const HEVC_PARAMETER_SET_UNIT_TYPES: RangeInclusive<u8> = 32..=34;

/// Bytes by which `hvcC` has the size of a NAL unit's length later than `avcC`.
const HEVC_LENGTH_FIELD_SHIFT: usize = 17;

/// Bytes of an `hvcC` body before its arrays of NAL units.
const HEVC_ARRAYS_OFFSET: usize = 23;

/// The `nal_ref_idc` bits of a NAL unit header.
const REFERENCE_INDICATOR_MASK: u8 = 0x60;

/// Returns the first NAL unit of `data` and the bytes after it. `configuration` is an `avcC` body.
pub(crate) fn split_unit<'a>(configuration: &[u8], data: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let (prefix, rest) = data.split_at_checked(usize::from(configuration.get(4)? & 3) + 1)?;
    rest.split_at_checked(prefix.iter().fold(0, |length, byte| length << 8 | usize::from(*byte)))
}

/// Returns the codec string for the start of an `hvcC` body (ISO/IEC 14496-15, E.3).
fn format_hevc_codec([_, profile, a, b, c, d, constraints @ .., level]: [u8; 13]) -> String {
    let compatibility = u32::from_be_bytes([a, b, c, d]).reverse_bits();
    let tier = if profile & 0x20 == 0 { 'L' } else { 'H' };
    let length = constraints.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
    let suffix: String = constraints[..length].iter().map(|byte| format!(".{byte:X}")).collect();
    format!("hvc1.{}.{compatibility:X}.{tier}{level}{suffix}", profile & 0x1f)
}

impl TrackHeader {
    pub fn is_h264(&self) -> bool {
        self.find_configuration("avc1", "avcC").is_some()
    }

    /// Returns whether the `colr` box declares the transfer function of HDR10 or HLG.
    pub fn is_hdr(&self) -> bool {
        ["hvc1", "vp09", "av01"].iter().any(|entry_name| {
            matches!(
                self.find_configuration(entry_name, "colr"),
                Some([b'n', b'c', b'l', _, _, _, 0, transfer, ..])
                    if HDR_TRANSFERS.map(get_color_code).contains(transfer)
            )
        })
    }

    /// Returns the parameter sets of an H.264 or HEVC track. Other codecs have them in keyframes.
    pub fn get_decoder_description(&self) -> Option<&[u8]> {
        self.find_configuration("avc1", "avcC").or_else(|| self.find_configuration("hvc1", "hvcC"))
    }

    /// Returns whether `data` is an H.264 frame to which no other frame refers.
    pub fn is_disposable(&self, mut data: &[u8]) -> bool {
        let Some(configuration) = self.find_configuration("avc1", "avcC") else { return false };
        while let Some(([unit_header, ..], rest)) = split_unit(configuration, data)
            && unit_header & REFERENCE_INDICATOR_MASK == 0
        {
            data = rest;
        }
        data.is_empty()
    }

    /// Returns the body of the box `name` in the sample entry `entry_name`.
    fn find_configuration(&self, entry_name: &str, name: &str) -> Option<&[u8]> {
        let entry = find_box(self.sample_description.get(8..)?, entry_name).ok()?;
        let offset =
            if self.is_video { VISUAL_SAMPLE_ENTRY_LENGTH } else { AUDIO_SAMPLE_ENTRY_LENGTH };
        find_box(entry.get(offset..)?, name).ok()
    }

    /// Sets the input sample rate of an Opus track to the rate at which Opus is decoded. The field
    /// is informational, but Chromium rejects a track in which the two differ.
    pub fn normalize_opus_sample_rate(&mut self) {
        if let Some([_, _, _, _, field @ ..]) = self.find_configuration("Opus", "dOps")
            && field.len() >= 4
        {
            let offset = field.as_ptr().addr() - self.sample_description.as_ptr().addr();
            self.sample_description[offset..][..4].copy_from_slice(&OPUS_SAMPLE_RATE.to_be_bytes());
        }
    }

    /// Turns the sample entry `hev1` into `hvc1`, which says that it has all parameter sets. Only
    /// [`Self::find_seek_hazard`] shows whether that is true.
    pub fn convert_hev1_to_hvc1(&mut self) {
        let Some(configuration) = self.find_configuration("hev1", "hvcC") else { return };
        let mut arrays = configuration.get(HEVC_ARRAYS_OFFSET..).unwrap_or_default();
        let mut flag_offsets = Vec::new();
        while let [header, high, low, units @ ..] = arrays {
            if HEVC_PARAMETER_SET_UNIT_TYPES.contains(&(header & 0x3f)) {
                flag_offsets.push(arrays.as_ptr().addr() - self.sample_description.as_ptr().addr());
            }
            arrays = (0..u16::from_be_bytes([*high, *low])).fold(units, |units, _| {
                let length = units.first_chunk().map_or(0, |field| u16::from_be_bytes(*field));
                units.get(2 + usize::from(length)..).unwrap_or_default()
            });
        }
        // The highest bit is `array_completeness`.
        flag_offsets.into_iter().for_each(|offset| self.sample_description[offset] |= 0x80);
        self.sample_description[12..16].copy_from_slice(b"hvc1");
    }

    /// Fails for AAC whose layout is in a program configuration element, which Chromium rejects.
    pub fn check_channel_configuration(&self) -> Result<(), String> {
        let read_channel_configuration = || {
            // The ES, decoder configuration and decoder-specific descriptors nest after fixed fields.
            let mut body = self.find_configuration("mp4a", "esds")?;
            for field_length in [4, 3, 13] {
                let length_field = body.get(field_length + 1..)?;
                body = &length_field[length_field.iter().position(|byte| byte & 0x80 == 0)? + 1..];
            }
            let bits = body
                .iter()
                .chain(&[0; 8])
                .take(8)
                .fold(0, |bits, byte| bits << 8 | u64::from(*byte));
            // It follows the object type and the frequency index, which 15 extends by 24 bits.
            Some(bits >> if bits >> 55 & 15 == 15 { 27 } else { 51 } & 15)
        };
        match read_channel_configuration() {
            Some(0) => Err("browsers do not all play AAC with a custom channel layout".into()),
            _ => Ok(()),
        }
    }

    /// Returns why the H.264 or HEVC sample `data` could break a seek, or `None` for other codecs.
    ///
    /// Containers also flag the recovery points of open GOPs as keyframes. The frames after those
    /// refer to earlier ones, and Chromium stops with a decode error when it seeks there.
    pub fn find_seek_hazard(&self, mut data: &[u8], is_sync: bool) -> Option<&'static str> {
        let is_hevc = !self.is_h264();
        let configuration = self.get_decoder_description()?;
        let configuration =
            configuration.get(if is_hevc { HEVC_LENGTH_FIELD_SHIFT } else { 0 }..)?;
        let mut is_idr = false;
        while !data.is_empty() {
            let Some((mut unit @ [unit_header, ..], rest)) = split_unit(configuration, data) else {
                return Some("has a malformed NAL unit");
            };
            // Units from MPEG-TS keep the zeros that preceded the next start code.
            while let [start @ .., 0] = unit {
                unit = start;
            }
            let unit_type = if is_hevc { unit_header >> 1 & 0x3f } else { unit_header & 0x1f };
            let (is_parameter_set, is_access_point) = match is_hevc {
                true => (
                    HEVC_PARAMETER_SET_UNIT_TYPES.contains(&unit_type),
                    HEVC_ACCESS_UNIT_TYPES.contains(&unit_type),
                ),
                false => {
                    (PARAMETER_SET_UNIT_TYPES.contains(&unit_type), unit_type == IDR_UNIT_TYPE)
                }
            };
            if is_hevc && HEVC_SKIPPED_UNIT_TYPES.contains(&unit_type) {
                return Some("is in an open GOP");
            }
            if is_parameter_set
                && !configuration.windows(unit.len()).any(|declared| declared == unit)
            {
                return Some("changes the decoder configuration");
            }
            is_idr |= is_access_point;
            data = rest;
        }
        (is_sync && !is_idr).then_some("starts an open GOP")
    }

    /// Returns the RFC 6381 codec string of an H.264, HEVC, VP9 or AV1 track.
    pub fn get_video_codec(&self) -> Result<String, PackagingError> {
        if let Some([_, profile, constraints, level, ..]) = self.find_configuration("avc1", "avcC")
        {
            Ok(format!("avc1.{profile:02x}{constraints:02x}{level:02x}"))
        } else if let Some(configuration) =
            self.find_configuration("hvc1", "hvcC").and_then(<[u8]>::first_chunk)
        {
            Ok(format_hevc_codec(*configuration))
        } else if let Some([_, _, _, _, profile, level, depth, ..]) =
            self.find_configuration("vp09", "vpcC")
        {
            // ffmpeg writes level 0, which browsers reject, when it cannot derive one.
            Ok(format!("vp09.{profile:02}.{:02}.{:02}", level.max(&10), depth >> 4))
        } else if let Some([_, sequence, flags, ..]) = self.find_configuration("av01", "av1C") {
            let tier = if flags & 0x80 == 0 { 'M' } else { 'H' };
            let depth = if flags & 0x40 == 0 { 8 } else { 10 };
            Ok(format!("av01.{}.{:02}{tier}.{depth:02}", sequence >> 5, sequence & 0x1f))
        } else {
            Err(create_malformed_error("no H.264, HEVC, VP9 or AV1 decoder configuration"))
        }
    }
}
