//! Parsers for single-track initialization segments and fragments.

use std::io::{BufRead, Read};

use bytes::Buf;

use super::{NON_SYNC_FLAG, Sample, TrackHeader};
use crate::PackagingError;

/// Bounds the memory of one fragment's sample table, whose entries may have no bytes at all.
const MAX_FRAGMENT_SAMPLE_COUNT: u32 = 1 << 20;

pub(super) fn create_malformed_error(cause: impl Into<String>) -> PackagingError {
    PackagingError::MalformedMp4(cause.into())
}

/// Appends the next box of `reader` to `buffer` and returns its type, or `None` at the end.
pub fn read_box(
    reader: &mut impl BufRead,
    buffer: &mut Vec<u8>,
) -> Result<Option<[u8; 4]>, PackagingError> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut header = [[0; 4]; 2];
    reader.read_exact(header.as_flattened_mut())?;
    buffer.extend_from_slice(header.as_flattened());
    let body_length = u32::from_be_bytes(header[0]).saturating_sub(8);
    buffer.reserve(body_length as usize);
    reader.take(body_length.into()).read_to_end(buffer)?;
    Ok(Some(header[1]))
}

/// Returns the body of the first box at `path`, such as `moov/trak`.
pub(crate) fn find_box<'a>(mut bytes: &'a [u8], path: &str) -> Result<&'a [u8], PackagingError> {
    for name in path.split('/') {
        loop {
            let length = bytes.first_chunk().map_or(0, |word| u32::from_be_bytes(*word)) as usize;
            let (current, rest) =
                (bytes.split_at_checked(length)).filter(|_| length >= 8).ok_or_else(|| {
                    create_malformed_error(format!("no complete {name} box in {path}"))
                })?;
            if &current[4..8] == name.as_bytes() {
                bytes = &current[8..];
                break;
            }
            bytes = rest;
        }
    }
    Ok(bytes)
}

fn skip_bytes(bytes: &[u8], count: usize) -> Result<&[u8], PackagingError> {
    bytes
        .get(count..)
        .ok_or_else(|| create_malformed_error(format!("a box is shorter than {count} bytes")))
}

/// Reads a field that has 64 bits in version 1 of a box and 32 bits in version 0.
pub(super) fn get_versioned_field(
    body: &mut &[u8],
    version_and_flags: u32,
) -> Result<i64, PackagingError> {
    Ok(if version_and_flags >> 24 == 1 { body.try_get_i64()? } else { body.try_get_u32()?.into() })
}

/// Reads a 32-bit field that is present only if `flags` has `bit`.
fn get_optional_field(
    body: &mut &[u8],
    flags: u32,
    bit: u32,
) -> Result<Option<u32>, PackagingError> {
    Ok((flags & bit != 0).then(|| body.try_get_u32()).transpose()?)
}

pub fn parse_initialization(bytes: &[u8]) -> Result<TrackHeader, PackagingError> {
    let track = find_box(bytes, "moov/trak")?;
    let tkhd = find_box(track, "tkhd")?;
    let mut size = &tkhd[tkhd.len().saturating_sub(8)..];
    let mut mdhd = find_box(track, "mdia/mdhd")?;
    let version = mdhd.try_get_u32()?;
    let _creation_time = get_versioned_field(&mut mdhd, version)?;
    let _modification_time = get_versioned_field(&mut mdhd, version)?;
    let mut media_time = 0;
    if let Ok(mut elst) = find_box(track, "edts/elst") {
        let (version, _entry_count) = (elst.try_get_u32()?, elst.try_get_u32()?);
        let _segment_duration = get_versioned_field(&mut elst, version)?;
        media_time = get_versioned_field(&mut elst, version)?;
    }
    let composition_shift = match find_box(track, "mdia/minf/stbl/cslg") {
        Ok(cslg) => skip_bytes(cslg, 4)?.try_get_i32()?.max(0),
        Err(_) => 0,
    };
    Ok(TrackHeader {
        composition_shift,
        is_video: skip_bytes(find_box(track, "mdia/hdlr")?, 8)?.starts_with(b"vide"),
        timescale: mdhd.try_get_u32()?,
        display_size: [size.try_get_u32()?, size.try_get_u32()?],
        sample_description: find_box(track, "mdia/minf/stbl/stsd")?.to_vec(),
        media_time,
    })
}

pub(crate) fn parse_samples(media_time: i64, bytes: &[u8]) -> Result<Vec<Sample>, PackagingError> {
    let fragment = find_box(bytes, "moof/traf")?;
    if find_box(fragment, "tfhd")?.try_get_u32()? & 0x01 != 0 {
        return Err(create_malformed_error("a fragment has an absolute data offset"));
    }
    parse_first_run(parse_decode_time(fragment)?.saturating_sub(media_time), fragment)
}

/// Returns the time in the `tfdt` box of `fragment`, which is the body of a `traf` box.
pub(super) fn parse_decode_time(fragment: &[u8]) -> Result<i64, PackagingError> {
    let mut tfdt = find_box(fragment, "tfdt")?;
    let version = tfdt.try_get_u32()?;
    get_versioned_field(&mut tfdt, version)
}

/// Returns the samples of the first `trun` box in `fragment`, which is the body of a `traf` box.
pub(super) fn parse_first_run(
    mut decode_time: i64,
    fragment: &[u8],
) -> Result<Vec<Sample>, PackagingError> {
    let mut tfhd = find_box(fragment, "tfhd")?;
    let (flags, _track_id) = (tfhd.try_get_u32()?, tfhd.try_get_u32()?);
    let _base_data_offset = (flags & 0x01 != 0).then(|| tfhd.try_get_u64()).transpose()?;
    let _description_index = get_optional_field(&mut tfhd, flags, 0x02)?;
    let default_duration = get_optional_field(&mut tfhd, flags, 0x08)?.unwrap_or(0);
    let default_length = get_optional_field(&mut tfhd, flags, 0x10)?.unwrap_or(0);
    let default_flags = get_optional_field(&mut tfhd, flags, 0x20)?.unwrap_or(0);

    let mut trun = find_box(fragment, "trun")?;
    let (flags, sample_count) = (trun.try_get_u32()?, trun.try_get_u32()?);
    if !(1..=MAX_FRAGMENT_SAMPLE_COUNT).contains(&sample_count) {
        return Err(create_malformed_error(format!("a fragment has {sample_count} samples")));
    }
    let _data_offset = get_optional_field(&mut trun, flags, 0x001)?;
    let mut first_flags = get_optional_field(&mut trun, flags, 0x004)?;
    let mut samples = Vec::new();
    for _ in 0..sample_count {
        let mut get_field = |bit| get_optional_field(&mut trun, flags, bit);
        let duration = get_field(0x100)?.unwrap_or(default_duration);
        let length = get_field(0x200)?.unwrap_or(default_length);
        let sample_flags = first_flags.take().or(get_field(0x400)?).unwrap_or(default_flags);
        let composition_offset = get_field(0x800)?.unwrap_or(0) as i32;
        let is_sync = sample_flags & NON_SYNC_FLAG == 0;
        samples.push(Sample { decode_time, composition_offset, duration, length, is_sync });
        decode_time = decode_time.saturating_add(duration.into());
    }
    Ok(samples)
}

/// Returns the samples of a `moof` box and their data in the `mdat` box that follows it.
pub fn parse_fragment<'a>(
    header: &TrackHeader,
    bytes: &'a [u8],
) -> Result<(Vec<Sample>, &'a [u8]), PackagingError> {
    let (samples, data) = (parse_samples(header.media_time, bytes)?, find_box(bytes, "mdat")?);
    let expected: u64 = samples.iter().map(|sample| u64::from(sample.length)).sum();
    if expected != data.len() as u64 {
        return Err(create_malformed_error(format!(
            "expected {expected} sample bytes, actual {}",
            data.len()
        )));
    }
    Ok((samples, data))
}

/// Returns the bytes of a fragment's 64-bit base decode time.
pub(crate) fn find_base_decode_time(bytes: &mut [u8]) -> Result<&mut [u8; 8], PackagingError> {
    let [1, _, _, _, field @ ..] = find_box(bytes, "moof/traf/tfdt")? else {
        return Err(create_malformed_error("expected a tfdt box of version 1"));
    };
    let (offset, length) = (field.as_ptr().addr() - bytes.as_ptr().addr(), field.len());
    (bytes[offset..offset + length].first_chunk_mut())
        .ok_or_else(|| create_malformed_error("the tfdt box is truncated"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mp4::{write_fragment_header, write_initialization};

    #[test]
    fn parses_what_was_written_and_survives_every_mutation() {
        let header = TrackHeader {
            is_video: true,
            timescale: 12_800,
            display_size: [640 << 16, 360 << 16],
            sample_description: vec![7; 20],
            media_time: 1024,
            composition_shift: 512,
        };
        let samples = [(-1024, 1024, true), (-512, 2048, false)].map(
            |(decode_time, composition_offset, is_sync)| Sample {
                decode_time,
                composition_offset,
                duration: 512,
                length: 3,
                is_sync,
            },
        );
        let mut bytes = write_initialization(&[(&header, "und")]);
        bytes.extend(write_fragment_header(&header, 1, 1, &samples));
        bytes.extend(b"abcdef");
        assert_eq!(parse_initialization(&bytes).unwrap(), header);
        assert_eq!(parse_fragment(&header, &bytes).unwrap(), (samples.to_vec(), &b"abcdef"[..]));
        for index in 0..bytes.len() {
            assert!(parse_fragment(&header, &bytes[..index]).is_err());
            let mut mutated = bytes.clone();
            mutated[index] ^= 0xff;
            if let Ok(header) = parse_initialization(&mutated) {
                assert!(header.get_video_codec().is_err());
                let _ = parse_fragment(&header, &mutated);
            }
        }
    }
}
