//! Declares colors and the aspect ratio in an H.264 decoder configuration, where there is no
//! ffmpeg to do it. Firefox reads them only from the sequence parameter set (ITU-T H.264, 7.3.2.1).

use crate::mp4::split_unit;

const HIGH_PROFILE: u32 = 100;

const DISPLAY_ORIENTATION_MESSAGE_TYPE: usize = 47;

/// The `aspect_ratio_idc` after which the ratio follows.
const EXTENDED_ASPECT_RATIO: u32 = 255;

/// Returns the `avcC` body `configuration` with a limited range, the pixel's `aspect_ratio`, and
/// the H.273 codes of primaries, transfer and matrix. Returns `None` unless it has one valid set.
pub fn declare_picture_format(
    configuration: &[u8],
    aspect_ratio: [u16; 2],
    color_codes: [u8; 3],
) -> Option<Vec<u8>> {
    let [header, unit, rest] = split_configuration(configuration)?;
    let bits: Vec<_> = iter_payload(unit).flat_map(|byte| to_bits(byte.into(), 8)).collect();
    let mut reader = BitReader(&bits);
    reader.skip_to_usability_information()?;
    let mut output = bits[..bits.len() - reader.0.len()].to_vec();
    let (overscan, later_fields) = reader.split_usability_information()?;
    let [width, height] = aspect_ratio.map(u32::from);
    for (value, count) in [(0b11, 2), (EXTENDED_ASPECT_RATIO, 8), (width, 16), (height, 16)] {
        output.extend(to_bits(value, count));
    }
    output.extend(overscan);
    // A signal type with an unspecified video format, a limited range and a color description.
    output.extend(to_bits(0b11_0101, 6));
    output.extend(color_codes.into_iter().flat_map(|code| to_bits(code.into(), 8)));
    output.extend(&later_fields[..=later_fields.iter().rposition(|bit| *bit)?]);
    output.resize(output.len().next_multiple_of(8), false);
    let mut unit = Vec::new();
    for byte in output.chunks(8).map(|bits| from_bits(bits) as u8) {
        unit.extend((unit.ends_with(&[0, 0]) && byte <= 3).then_some(3));
        unit.push(byte);
    }
    Some([header, &u16::try_from(unit.len()).ok()?.to_be_bytes()[..], &unit, rest].concat())
}

/// Returns the sample `data` without its copies of the sequence parameter set of `configuration`,
/// which would undo `declare_picture_format`. Returns `None` if either is malformed.
pub fn remove_parameter_set(configuration: &[u8], mut data: &[u8]) -> Option<Vec<u8>> {
    let [_, declared, _] = split_configuration(configuration)?;
    let mut output = Vec::with_capacity(data.len());
    while !data.is_empty() {
        let (unit, rest) = split_unit(configuration, data)?;
        // Units from MPEG-TS keep the zeros that preceded the next start code.
        if !unit.strip_prefix(declared).is_some_and(|tail| tail.iter().all(|byte| *byte == 0)) {
            output.extend(&data[..data.len() - rest.len()]);
        }
        data = rest;
    }
    Some(output)
}

/// Returns the fixed fields, the only sequence parameter set and the rest of an `avcC` body.
fn split_configuration(configuration: &[u8]) -> Option<[&[u8]; 3]> {
    let (header, rest) =
        configuration.split_first_chunk::<6>().filter(|(header, _)| header[5] & 0x1f == 1)?;
    let (length, rest) = rest.split_first_chunk()?;
    let (unit, rest) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    Some([header, unit, rest])
}

/// Returns whether an SEI message in the sample `data` rotates or mirrors the picture (D.1.27).
/// `configuration` is an `avcC` body, or an `hvcC` body if `is_hevc`, which has the same message.
pub fn has_display_orientation(configuration: &[u8], is_hevc: bool, mut data: &[u8]) -> bool {
    // The size of a unit's length field is 17 bytes later in `hvcC`.
    let configuration = configuration.get(if is_hevc { 17 } else { 0 }..).unwrap_or_default();
    while let Some((unit, rest)) = split_unit(configuration, data) {
        if let (false, [0x06, body @ ..]) | (true, [0x4e, _, body @ ..]) = (is_hevc, unit)
            && let Some(1..) = find_orientation_fields(&Vec::from_iter(iter_payload(body)))
        {
            return true;
        }
        data = rest;
    }
    false
}

/// Returns the two flip flags and the 16-bit rotation in the SEI `messages`.
fn find_orientation_fields(mut messages: &[u8]) -> Option<u32> {
    let read_number = |bytes: &mut &[u8]| {
        let field = bytes.split_off(..=bytes.iter().position(|byte| *byte != 0xff)?)?;
        Some(field.iter().copied().map(usize::from).sum::<usize>())
    };
    loop {
        let (message_type, length) = (read_number(&mut messages)?, read_number(&mut messages)?);
        // The first bit cancels an earlier message.
        if let (DISPLAY_ORIENTATION_MESSAGE_TYPE, &[first @ 0..0x80, second, third, ..]) =
            (message_type, messages.split_off(..length)?)
        {
            return Some(u32::from_be_bytes([0, first, second, third]) >> 5);
        }
    }
}

/// Returns the bytes of a NAL unit without those that prevent the emulation of a start code.
fn iter_payload(unit: &[u8]) -> impl Iterator<Item = u8> {
    (0..unit.len()).filter(|index| !unit[..=*index].ends_with(&[0, 0, 3])).map(|index| unit[index])
}

pub(crate) fn to_bits(value: u32, count: u32) -> impl Iterator<Item = bool> {
    (0..count).rev().map(move |shift| value >> shift & 1 == 1)
}

fn from_bits(bits: &[bool]) -> u32 {
    bits.iter().fold(0, |value, bit| value << 1 | u32::from(*bit))
}

pub(crate) struct BitReader<'a>(pub(crate) &'a [bool]);

impl<'a> BitReader<'a> {
    pub(crate) fn read_bits(&mut self, count: usize) -> Option<u32> {
        self.0.split_off(..count).map(from_bits)
    }

    fn read_flag(&mut self) -> Option<bool> {
        Some(self.read_bits(1)? == 1)
    }

    /// Reads an Exp-Golomb code.
    fn read_code(&mut self) -> Option<u32> {
        let zero_count = self.0.iter().take(32).position(|bit| *bit)?;
        Some(self.read_bits(2 * zero_count + 1)? - 1)
    }

    fn skip_codes(&mut self, count: u32) -> Option<()> {
        (0..count).try_for_each(|_| self.read_code().map(drop))
    }

    fn skip_scaling_list(&mut self, length: usize) -> Option<()> {
        let mut scale = 8;
        for _ in 0..length {
            let code = i64::from(self.read_code()?);
            scale =
                (scale + if code % 2 == 1 { (code + 1) / 2 } else { -code / 2 }).rem_euclid(256);
            if scale == 0 {
                break;
            }
        }
        Some(())
    }

    /// Skips to `vui_parameters_present_flag`, in the Baseline, Main or High profile.
    fn skip_to_usability_information(&mut self) -> Option<()> {
        let profile = self.read_bits(32)? >> 16 & 0xff;
        self.skip_codes(1)?;
        if profile == HIGH_PROFILE {
            self.skip_codes(3)?;
            let has_scaling_lists = self.read_bits(2)? & 1 == 1;
            for length in [16, 16, 16, 16, 16, 16, 64, 64] {
                if has_scaling_lists && self.read_flag()? {
                    self.skip_scaling_list(length)?;
                }
            }
        }
        self.skip_codes(1)?;
        match self.read_code()? {
            0 => self.skip_codes(1)?,
            1 => {
                self.read_flag()?;
                self.skip_codes(2)?;
                let cycle_length = self.read_code()?;
                self.skip_codes(cycle_length)?;
            }
            _ => {}
        }
        self.skip_codes(1)?;
        self.read_flag()?;
        self.skip_codes(2)?;
        let has_only_frames = self.read_flag()?;
        self.read_bits(if has_only_frames { 1 } else { 2 })?;
        let is_cropped = self.read_flag()?;
        self.skip_codes(if is_cropped { 4 } else { 0 })
    }

    /// Returns the overscan fields, and all bits after the signal type.
    fn split_usability_information(&mut self) -> Option<(&'a [bool], &'a [bool])> {
        if !self.read_flag()? {
            return Some((&[false], &[false, false, false, false, false, false, true]));
        }
        if self.read_flag()? && self.read_bits(8)? == EXTENDED_ASPECT_RATIO {
            self.read_bits(32)?;
        }
        let overscan = self.0.split_off(..1 + usize::from(*self.0.first()?))?;
        if self.read_flag()? && self.read_bits(5)? & 1 == 1 {
            self.read_bits(24)?;
        }
        Some((overscan, self.0))
    }
}
