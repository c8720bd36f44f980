//! The edit lists and the kinds of the tracks of a source in MP4 or QuickTime format.

use std::{
    io::{Read, Seek, SeekFrom},
    ops::Range,
};

use bytes::Buf;
use serde::Serialize;

use super::read::{
    create_malformed_error, find_box, get_versioned_field, parse_decode_time, parse_first_run,
};
use crate::{
    PackagingError, SECOND, check_limit, checks::MAX_CHAPTER_COUNT,
    language::convert_macintosh_code, matroska::Crop, plan::SourceChapter, rescale,
};

/// Bytes. The index of a film of 24 hours fits.
const MAX_MOVIE_BOX_LENGTH: u64 = 256 << 20;

/// The rate 1 of an edit, in 16.16 fixed point.
const NORMAL_RATE: u32 = 1 << 16;

#[derive(Serialize)]
pub struct MovieTrack {
    pub id: u32,
    /// Edits that present media. With more than one, the track is not a single excerpt.
    pub edit_count: u32,
    /// Where the first such edit starts, which hides the earlier samples.
    pub start_time: i64,
    /// Whether such an edit has a rate other than 1.
    pub has_speed_change: bool,
    /// Where the edit list ends, which hides the later samples.
    pub end_time: Option<i64>,
    /// The edits that present media.
    #[serde(skip)]
    pub edits: Vec<Edit>,
    pub aperture: Option<CleanAperture>,
    /// A video's size in the track header, if that differs from the sample entry's, and neither a
    /// pixel ratio nor an aperture explains it.
    pub display_size: Option<[u16; 2]>,
    /// The tag of its language, if that is a Macintosh code.
    #[serde(skip)]
    pub macintosh_language: Option<&'static str>,
    #[serde(skip)]
    pub title: Option<String>,
    /// Whether it is a text track that another track refers to for its chapters.
    #[serde(skip)]
    pub is_chapter_track: bool,
    /// The body of the first sample entry.
    #[serde(skip)]
    pub(crate) sample_entry: Vec<u8>,
}

impl MovieTrack {
    /// Returns whether the edits hide the track's start or a middle part.
    pub fn is_trimmed(&self) -> bool {
        self.edits.len() > 1 || self.edits.iter().any(|edit| edit.media_time > 0)
    }

    /// Returns the longest time without media after the first edit that presents some. It is 0 in a
    /// fragmented file.
    pub fn measure_longest_gap(&self) -> i64 {
        let Some(end_time) = self.end_time else { return 0 };
        let next_starts = self.edits.iter().skip(1).map(|edit| edit.times.start).chain([end_time]);
        (self.edits.iter().zip(next_starts))
            .map(|(edit, next_start)| next_start.saturating_sub(edit.times.end))
            .fold(0, i64::max)
    }

    /// Returns the `chapters` that the edits present, at the movie's times, and how many they hide.
    /// `chapters` are this track's samples in order, with their media times.
    pub fn present_chapters(&self, chapters: &[SourceChapter]) -> (Vec<SourceChapter>, usize) {
        let (mut presented, mut is_hidden) = (Vec::new(), vec![true; chapters.len()]);
        let mut previous_index = None;
        for Edit { times, media_time } in &self.edits {
            let to_movie_time =
                |time: i64| time.saturating_sub(*media_time).saturating_add(times.start);
            let first_index =
                chapters.partition_point(|chapter| chapter.times.start <= *media_time);
            for (index, chapter) in chapters.iter().enumerate().skip(first_index.saturating_sub(1))
            {
                let start = to_movie_time(chapter.times.start).max(times.start);
                // One chapter over the limit is enough for the caller's refusal.
                if start >= times.end || presented.len() as u64 > MAX_CHAPTER_COUNT {
                    break;
                }
                is_hidden[index] = false;
                if previous_index.replace(index) != Some(index) {
                    presented
                        .push(SourceChapter { times: start..start, title: chapter.title.clone() });
                }
            }
        }
        (presented, is_hidden.into_iter().filter(|is_hidden| *is_hidden).count())
    }
}

/// The part of a video track's picture that is displayed, if it is not the whole picture.
#[derive(Serialize)]
pub struct CleanAperture {
    /// The picture that `crop` refers to. A bitstream's own crop makes the frames smaller.
    pub picture_size: [u32; 2],
    pub visible_size: [u32; 2],
    #[serde(skip)]
    pub crop: Crop,
}

/// An excerpt of a track's media, in microseconds.
pub struct Edit {
    /// When the movie presents it. It ends at `i64::MAX` if its duration is unknown.
    pub times: Range<i64>,
    /// Where it starts in the media.
    pub media_time: i64,
}

pub fn read_movie_tracks(file: &mut (impl Read + Seek)) -> Result<Vec<MovieTrack>, PackagingError> {
    let movie = read_next_box(file, 0, "moov")?;
    let timescale = get_field_after_dates(find_box(&movie, "mvhd")?)?;
    let chapter_ids: Vec<_> = (iter_boxes(&movie, "trak"))
        .flat_map(|body| find_box(body, "tref/chap").unwrap_or_default().as_chunks().0)
        .map(|bytes| u32::from_be_bytes(*bytes))
        .collect();
    let mut tracks = Vec::new();
    for body in iter_boxes(&movie, "trak") {
        let (mut edits, mut ticks, mut has_speed_change) = (Vec::new(), 0_i64, false);
        let media_timescale = get_field_after_dates(find_box(body, "mdia/mdhd")?)?;
        if let Ok(mut list) = find_box(body, "edts/elst") {
            let version = list.try_get_u32()?;
            for remaining_count in (0..list.try_get_u32()?).rev() {
                let is_last = remaining_count == 0;
                let start = rescale(ticks, SECOND, timescale.into());
                ticks = ticks.saturating_add(get_versioned_field(&mut list, version)?);
                let end = rescale(ticks, SECOND, timescale.into());
                let media_ticks = get_versioned_field(&mut list, version)?;
                let (rate, has_media) = (list.try_get_u32()?, media_ticks as i32 != -1);
                // Only the first edit presents media without a duration, as in a fragmented file.
                has_speed_change |=
                    has_media && rate != NORMAL_RATE && (end > start || edits.is_empty());
                edits.extend(has_media.then(|| Edit {
                    times: start..if end == start && is_last { i64::MAX } else { end },
                    media_time: rescale(media_ticks, SECOND, media_timescale.into()),
                }));
            }
        }
        let handler = find_box(body, "mdia/hdlr")?.get(8..12);
        let sample_entry = find_sample_entry(body).unwrap_or_default();
        let id = get_field_after_dates(find_box(body, "tkhd")?)?;
        let aperture = read_clean_aperture(sample_entry).filter(|_| handler == Some(b"vide"));
        tracks.push(MovieTrack {
            id,
            is_chapter_track: chapter_ids.contains(&id) && handler != Some(b"vide"),
            edit_count: edits.len() as u32,
            start_time: edits.first().map_or(0, |edit| edit.times.start),
            has_speed_change,
            edits,
            display_size: read_display_size(body, sample_entry)
                .filter(|_| handler == Some(b"vide") && aperture.is_none()),
            aperture,
            macintosh_language: read_language_code(body).and_then(convert_macintosh_code),
            title: (find_box(body, "udta/name").ok())
                .map(|name| String::from_utf8_lossy(name).trim_matches('\0').into()),
            sample_entry: sample_entry.into(),
            end_time: (ticks > 0).then(|| rescale(ticks, SECOND, timescale.into())),
        });
    }
    if find_box(&movie, "mvex").is_ok() {
        // The edit list of a fragmented file is written before its duration is known.
        tracks.iter_mut().for_each(|track| track.end_time = None);
    }
    Ok(tracks)
}

/// Returns the body of each box in `bytes` that has the type `name`.
pub(super) fn iter_boxes<'a>(mut bytes: &'a [u8], name: &str) -> impl Iterator<Item = &'a [u8]> {
    std::iter::from_fn(move || {
        let body = find_box(bytes, name).ok()?;
        bytes = &bytes[body.as_ptr_range().end.addr() - bytes.as_ptr().addr()..];
        Some(body)
    })
}

/// Returns the index and the presentation time of a track's first sample in a fragment. Returns
/// `None` unless the composition offsets are signed and the edit list only moves the samples.
pub fn read_first_fragment_time(
    file: &mut (impl Read + Seek),
    track: &MovieTrack,
) -> Result<Option<(usize, i64)>, PackagingError> {
    let movie = read_next_box(file, 0, "moov")?;
    let body = iter_boxes(&movie, "trak").find(|body| {
        find_box(body, "tkhd").and_then(get_field_after_dates).is_ok_and(|id| id == track.id)
    });
    let Some(body) = body.filter(|_| find_box(&movie, "mvex").is_ok()) else { return Ok(None) };
    let timescale = get_field_after_dates(find_box(body, "mdia/mdhd")?)?;
    let index =
        find_box(body, "mdia/minf/stbl/stsz")?.get(8..).unwrap_or_default().try_get_u32()?;
    let offset = match &track.edits[..] {
        [] => 0,
        [edit] if index == 0 || edit.media_time == 0 => {
            edit.times.start.saturating_sub(edit.media_time)
        }
        _ => return Ok(None),
    };
    let is_of_track = |fragment: &&[u8]| {
        find_box(fragment, "tfhd").is_ok_and(|tfhd| tfhd.get(4..8) == Some(&track.id.to_be_bytes()))
    };
    loop {
        let position = file.stream_position()?;
        let fragments = read_next_box(file, position, "moof")?;
        if let Some(fragment) = iter_boxes(&fragments, "traf").find(is_of_track) {
            // Without a `tfdt` box, as in Smooth Streaming, a track starts at time 0.
            let is_implicit = index == 0 && find_box(fragment, "tfdt").is_err();
            let decode_time = if is_implicit { 0 } else { parse_decode_time(fragment)? };
            let ticks = parse_first_run(decode_time, fragment)?[0].get_presentation_time();
            let time = rescale(ticks, SECOND, timescale.into()).saturating_add(offset);
            return Ok(find_box(fragment, "trun")?
                .starts_with(&[1])
                .then_some((index as usize, time)));
        }
    }
}

fn find_sample_entry(track: &[u8]) -> Option<&[u8]> {
    let mut entries = find_box(track, "mdia/minf/stbl/stsd").ok()?.get(8..)?;
    let entry_length = entries.try_get_u32().ok()? as usize;
    entries.get(4..entry_length.checked_sub(4)?)
}

pub(super) fn read_language_code(track: &[u8]) -> Option<u16> {
    let header = find_box(track, "mdia/mdhd").ok()?;
    header.get(if header.starts_with(&[1]) { 32 } else { 20 }..)?.try_get_u16().ok()
}

/// See [`MovieTrack::display_size`]. `entry` is the video sample entry of `track`.
fn read_display_size(track: &[u8], entry: &[u8]) -> Option<[u16; 2]> {
    let header = find_box(track, "tkhd").ok()?;
    let mut fields = header.get(if header.starts_with(&[1]) { 88 } else { 76 }..)?.get(..8)?;
    let size = [fields.get_u32(), fields.get_u32()].map(|side| (side >> 16) as u16);
    let (mut size_fields, boxes) = (entry.get(24..)?, entry.get(78..)?);
    let picture_size = [size_fields.get_u16(), size_fields.get_u16()];
    (size != picture_size && !size.contains(&0) && find_box(boxes, "pasp").is_err()).then_some(size)
}

/// Reads the `clap` box of a video sample entry (ISO/IEC 14496-12, 12.1.4).
fn read_clean_aperture(entry: &[u8]) -> Option<CleanAperture> {
    let (mut size_fields, mut fields) =
        (entry.get(24..)?, find_box(entry.get(78..)?, "clap").ok()?);
    let picture_size = [size_fields.get_u16(), size_fields.get_u16()].map(u32::from);
    let mut read_fraction = || {
        let (numerator, denominator) = (fields.try_get_i32().ok()?, fields.try_get_u32().ok()?);
        (denominator > 0).then(|| f64::from(numerator) / f64::from(denominator))
    };
    let (size, center_offset) =
        ([read_fraction()?, read_fraction()?], [read_fraction()?, read_fraction()?]);
    let margins = [0, 1].map(|axis| {
        let hidden = (f64::from(picture_size[axis]) - size[axis]).round().max(0.0);
        let first = (hidden / 2.0 + center_offset[axis]).clamp(0.0, hidden) as u32;
        [first, hidden as u32 - first]
    });
    let crop = Crop { margins, display_size: None };
    let visible_size = size.map(|side| side.round() as u32);
    // An aperture without pixels is a placeholder.
    (margins != [[0; 2]; 2] && !visible_size.contains(&0)).then_some(CleanAperture {
        picture_size,
        visible_size,
        crop,
    })
}

/// Returns the body of the first top-level box of type `name` from `position` on.
pub(super) fn read_next_box(
    file: &mut (impl Read + Seek),
    position: u64,
    name: &str,
) -> Result<Vec<u8>, PackagingError> {
    let mut end = position;
    loop {
        let (start, mut header) = (file.seek(SeekFrom::Start(end))?, [[0; 4]; 2]);
        file.read_exact(header.as_flattened_mut())?;
        let mut length = u64::from(u32::from_be_bytes(header[0]));
        if length == 1 {
            let mut field = [0; 8];
            file.read_exact(&mut field)?;
            length = u64::from_be_bytes(field);
        }
        end = start.saturating_add(length);
        let body_length = (end.checked_sub(file.stream_position()?))
            .ok_or_else(|| create_malformed_error(format!("no {name} box")))?;
        if header[1] == name.as_bytes() {
            check_limit("the size in bytes of the moov box", body_length, MAX_MOVIE_BOX_LENGTH)?;
            let mut body = Vec::new();
            file.take(body_length).read_to_end(&mut body)?;
            return Ok(body);
        }
    }
}

/// Returns the timescale of an `mvhd` or `mdhd` box, or the track ID of a `tkhd` box.
pub(super) fn get_field_after_dates(mut body: &[u8]) -> Result<u32, PackagingError> {
    let version = body.try_get_u32()?;
    let _creation_time = get_versioned_field(&mut body, version)?;
    let _modification_time = get_versioned_field(&mut body, version)?;
    Ok(body.try_get_u32()?)
}
