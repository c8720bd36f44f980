//! Finds zeros where a source's container must have a header, as an interrupted copy into a
//! preallocated file leaves them. Demuxers skip such zeros, or stop at them, without an error.

use std::{
    io::{self, Read, Seek, SeekFrom},
    ops::RangeInclusive,
};

use crate::matroska::{CLUSTER_ID, SEGMENT_ID, read_varint};

/// Bytes of an element's start that contain every field which is read here.
const HEADER_LENGTH: u64 = 96;

/// Bytes of a DV frame from one header block to the next (IEC 61834).
const DIF_SEQUENCE_LENGTH: u64 = 12_000;

/// A program that writes WAVE to a pipe declares about the largest signed or unsigned length.
const WAVE_PLACEHOLDER_LENGTHS: [RangeInclusive<u64>; 2] =
    [0x7fff_0000..=0x8000_0000, 0xffff_0000..=0xffff_ffff];

/// The value of `Layout::media_end` for a container that declares no length.
const UNDECLARED_END: u64 = u64::MAX;

/// What ends the sequence of a container's elements before its time.
pub enum Interruption {
    ZeroFill(ZeroFill),
    /// An MP4 or Matroska file is shorter than its media data.
    EndOfFile,
}

pub struct ZeroFill {
    offset: u64,
    /// Whether the film ends there, in a container that has not declared that end.
    is_truncation: bool,
}

impl ZeroFill {
    /// A title of an earlier `packaging_version` may be a complete film that zeros follow, and has
    /// to stay repairable.
    pub fn is_refused(&self, packaging_version: u32) -> bool {
        self.is_truncation && packaging_version >= 3
    }

    pub fn describe(&self) -> String {
        format!("it has zeros instead of data at byte {}", self.offset)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Format {
    Asf,
    Avi,
    Dv,
    Matroska,
    Mp4,
    Mxf,
}

/// What the elements before an offset have declared.
struct Layout {
    format: Format,
    /// Zeros from this offset on are padding.
    media_end: u64,
    asf_packet_length: u64,
}

impl Layout {
    /// Returns the distance from the element at `offset`, which starts with `header`, to its first
    /// child or to the next element. Returns `None` if `header` is invalid.
    fn read_element(&mut self, offset: u64, header: &[u8]) -> Option<u64> {
        let read_le = |start: usize, length: usize| {
            Some(decode_integer(header.get(start..start + length)?.iter().rev()))
        };
        let read_be = |start, length| Some(decode_integer(header.get(start..start + length)?));
        match (self.format, header.first_chunk::<4>()?) {
            // These GUIDs are those of the header, file properties and data objects.
            (Format::Asf, [0x30, 0x26, 0xb2, 0x75]) => Some(30),
            (Format::Asf, [0xa1, 0xdc, 0xab, 0x8c]) => {
                self.asf_packet_length = read_le(92, 4)?;
                read_le(16, 8)
            }
            (Format::Asf, [0x36, 0x26, 0xb2, 0x75]) => {
                let length = read_le(16, 8).filter(|length| *length > 50);
                self.media_end = offset.saturating_add(length.unwrap_or(UNDECLARED_END));
                Some(50)
            }
            (Format::Asf, _) if self.media_end == 0 => read_le(16, 8),
            (Format::Asf, [0x82, ..]) => Some(self.asf_packet_length),
            (Format::Avi, b"RIFF" | b"LIST") => {
                if header.get(8..12)? == b"movi" {
                    let length = read_le(4, 4).filter(|length| *length != u32::MAX.into());
                    self.media_end = length.map_or(UNDECLARED_END, |length| offset + 8 + length);
                }
                Some(12)
            }
            (Format::Avi, id) if !id.contains(&0) => Some(8 + read_le(4, 4)?.next_multiple_of(2)),
            (Format::Dv, [0x1f, ..]) => {
                self.media_end = UNDECLARED_END;
                Some(DIF_SEQUENCE_LENGTH)
            }
            (Format::Matroska, _) => {
                let mut rest = header;
                let (id, field) = (read_varint(&mut rest).ok()??, read_varint(&mut rest).ok()??);
                let header_length = (header.len() - rest.len()) as u64;
                let length = (!(field + 1).is_power_of_two())
                    .then(|| header_length + (field ^ (1 << field.ilog2())));
                if id == SEGMENT_ID {
                    self.media_end = length.map_or(UNDECLARED_END, |length| offset + length);
                }
                if matches!(id, SEGMENT_ID | CLUSTER_ID) { Some(header_length) } else { length }
            }
            (Format::Mp4, _) => {
                // Without fragments, the movie box has the position of every sample.
                match header.get(4..8).filter(|name| !name.contains(&0))? {
                    b"moof" => self.media_end = UNDECLARED_END,
                    b"mfra" => self.media_end = offset,
                    _ => {}
                }
                match read_be(0, 4)? {
                    0 => Some(u64::MAX),
                    1 => read_be(8, 8),
                    length => Some(length),
                }
            }
            (Format::Mxf, [0x06, 0x0e, 0x2b, 0x34]) => {
                // These keys are those of the header and footer partitions.
                match header.get(8..14)? {
                    [0x0d, 1, 2, 1, 1, 2] => self.media_end = UNDECLARED_END,
                    [0x0d, 1, 2, 1, 1, 4] => self.media_end = offset,
                    _ => {}
                }
                match *header.get(16)? {
                    length @ ..0x80 => Some(17 + u64::from(length)),
                    marker => (17 + u64::from(marker & 0x7f))
                        .checked_add(read_be(17, (marker & 0x7f).into())?),
                }
            }
            _ => None,
        }
    }
}

fn decode_integer<'a>(bytes: impl IntoIterator<Item = &'a u8>) -> u64 {
    bytes.into_iter().fold(0, |value, byte| value << 8 | u64::from(*byte))
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

pub(crate) fn read_range(
    reader: &mut (impl Read + Seek),
    offset: u64,
    length: u64,
) -> io::Result<Vec<u8>> {
    reader.seek(SeekFrom::Start(offset))?;
    let mut bytes = Vec::with_capacity(length as usize);
    reader.take(length).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn is_zero_from(reader: &mut (impl Read + Seek), mut offset: u64) -> io::Result<bool> {
    loop {
        let block = read_range(reader, offset, 1 << 16)?;
        if block.is_empty() || !is_zero(&block) {
            return Ok(block.is_empty());
        }
        offset += block.len() as u64;
    }
}

/// Returns whether a WAVE file is shorter than its `data` chunk declares.
pub fn is_cut_wave(reader: &mut (impl Read + Seek)) -> io::Result<bool> {
    let (mut offset, file_length) = (12, reader.seek(SeekFrom::End(0))?);
    let (is_wave, mut long_length) = (read_range(reader, 8, 4)? == b"WAVE", None);
    while is_wave && let Ok(header) = <[u8; 24]>::try_from(read_range(reader, offset, 24)?) {
        let length = decode_integer(header[4..8].iter().rev());
        match &header[..4] {
            b"ds64" => long_length = Some(decode_integer(header[16..].iter().rev())),
            b"data" => {
                let is_declared =
                    !WAVE_PLACEHOLDER_LENGTHS.iter().any(|range| range.contains(&length));
                let length = long_length.or(is_declared.then_some(length));
                return Ok(length.is_some_and(|length| length > file_length - offset - 8));
            }
            _ => {}
        }
        offset += 8 + length.next_multiple_of(2);
    }
    Ok(false)
}

/// Follows the container's elements to the first one that is zeros or cut. Any other invalid
/// header ends the search, because demuxers tolerate many deviations.
pub fn find_interruption(reader: &mut (impl Read + Seek)) -> io::Result<Option<Interruption>> {
    let format = match read_range(reader, 0, 12)?[..] {
        [0x30, 0x26, 0xb2, 0x75, ..] => Format::Asf,
        [b'R', b'I', b'F', b'F', _, _, _, _, b'A', b'V', b'I', b' '] => Format::Avi,
        [0x1f, 0x07, 0x00, ..] => Format::Dv,
        [0x1a, 0x45, 0xdf, 0xa3, ..] => Format::Matroska,
        [_, _, _, _, b'f', b't', b'y', b'p', ..] => Format::Mp4,
        [0x06, 0x0e, 0x2b, 0x34, ..] => Format::Mxf,
        _ => return Ok(None),
    };
    let mut layout = Layout { format, media_end: 0, asf_packet_length: 0 };
    let (mut offset, file_length) = (0, reader.seek(SeekFrom::End(0))?);
    while offset < file_length {
        let header = read_range(reader, offset, HEADER_LENGTH)?;
        if let Some(distance @ 1..) = layout.read_element(offset, &header) {
            offset = offset.saturating_add(distance);
            let declared_end = match format {
                Format::Matroska if layout.media_end == UNDECLARED_END => offset,
                Format::Matroska => layout.media_end,
                Format::Mp4 if header[4..8] == *b"mdat" && distance != u64::MAX => offset,
                _ => 0,
            };
            if declared_end > file_length {
                return Ok(Some(Interruption::EndOfFile));
            }
            continue;
        }
        // The zeros may also start within the header.
        let has_zeros =
            [0..8, 16..32].into_iter().filter_map(|range| header.get(range)).any(is_zero);
        if !has_zeros || offset >= layout.media_end {
            break;
        }
        // An MP4 demuxer does not search for the next fragment.
        let is_truncation = layout.media_end == UNDECLARED_END
            && (format == Format::Mp4 || is_zero_from(reader, offset + 16)?);
        return Ok(Some(Interruption::ZeroFill(ZeroFill { offset, is_truncation })));
    }
    Ok(None)
}
