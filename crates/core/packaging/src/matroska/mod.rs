//! The properties of a Matroska source that ffprobe 5 and Studio's demuxer do not report.

mod text;

use std::{
    collections::BTreeMap,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
};

pub use self::text::TextReader;
pub(crate) use self::text::read_streams;
use crate::{checks::MAX_CHAPTER_COUNT, plan::SourceChapter, zero_fill::read_range};

const SIGNATURE: u64 = 0x1a45_dfa3;
pub(crate) const SEGMENT_ID: u64 = 0x1853_8067;
const SEEK_HEAD_ID: u64 = 0x114d_9b74;
const SEEK_ENTRY_ID: u64 = 0x4dbb;
const SEEK_TARGET_ID: u64 = 0x53ab;
const SEEK_POSITION_ID: u64 = 0x53ac;
pub(crate) const CLUSTER_ID: u64 = 0x1f43_b675;
const TRACKS_ID: u64 = 0x1654_ae6b;
const TRACK_ENTRY_ID: u64 = 0xae;
const TRACK_NUMBER_ID: u64 = 0xd7;
const TRACK_TYPE_ID: u64 = 0x83;
const FLAG_ENABLED_ID: u64 = 0xb9;
const BLOCK_ADDITION_MAPPING_ID: u64 = 0x41e4;
const BLOCK_ADD_ID_TYPE_ID: u64 = 0x41e7;
const BLOCK_ADD_ID_EXTRA_DATA_ID: u64 = 0x41ed;
const VIDEO_ID: u64 = 0xe0;
const AUDIO_ID: u64 = 0xe1;
const CHAPTERS_ID: u64 = 0x1043_a770;
const EDITION_ENTRY_ID: u64 = 0x45b9;
const EDITION_FLAG_DEFAULT_ID: u64 = 0x45db;
const EDITION_FLAG_ORDERED_ID: u64 = 0x45dd;
const CHAPTER_ATOM_ID: u64 = 0xb6;
const CHAPTER_UID_ID: u64 = 0x73c4;
const CHAPTER_FLAG_HIDDEN_ID: u64 = 0x98;
const CHAPTER_FLAG_ENABLED_ID: u64 = 0x4598;
const CHAPTER_TIME_START_ID: u64 = 0x91;
const CHAPTER_DISPLAY_ID: u64 = 0x80;
const CHAPTER_STRING_ID: u64 = 0x85;
const TAGS_ID: u64 = 0x1254_c367;
const TAG_ID: u64 = 0x7373;
const TARGETS_ID: u64 = 0x63c0;
const TAG_CHAPTER_UID_ID: u64 = 0x63c4;
const SIMPLE_TAG_ID: u64 = 0x67c8;
const TAG_NAME_ID: u64 = 0x45a3;
const TAG_STRING_ID: u64 = 0x4487;

/// Bytes that are read of a chapter's title. It bounds the memory for a corrupt length.
const MAX_TITLE_LENGTH: u64 = 1 << 16;

/// `PixelCropLeft` and `PixelCropRight`, then `PixelCropTop` and `PixelCropBottom`.
const MARGIN_IDS: [[u64; 2]; 2] = [[0x54cc, 0x54dd], [0x54bb, 0x54aa]];
const DISPLAY_SIZE_IDS: [u64; 2] = [0x54b0, 0x54ba];

/// A segment's first `SeekHead` may refer to a second one (RFC 9559, section 6.3).
const MAX_SEEK_HEAD_COUNT: usize = 2;

/// Bytes at the end of a file that are all zero only if it was preallocated and never filled.
const TAIL_LENGTH: u64 = 256;

/// The crop that a container declares.
pub struct Crop {
    /// The hidden pixels at the left and right, and at the top and bottom.
    pub margins: [[u32; 2]; 2],
    /// The proportions of the visible part, if the container declares them.
    pub display_size: Option<[u32; 2]>,
}

/// Returns whether the file has all bytes that its segment declares.
pub fn is_complete(reader: &mut (impl Read + Seek)) -> io::Result<bool> {
    let file_length = reader.seek(SeekFrom::End(0))?;
    let segment = find_children(reader, &(0..u64::MAX), SEGMENT_ID)?.into_iter().next();
    let Some(segment) = segment.filter(|segment| segment.end <= file_length) else {
        return Ok(false);
    };
    reader.seek(SeekFrom::Start(segment.end.saturating_sub(TAIL_LENGTH)))?;
    let mut tail = Vec::new();
    reader.take(TAIL_LENGTH).read_to_end(&mut tail)?;
    Ok(tail.iter().any(|byte| *byte != 0))
}

/// Returns the crop of the track at `video_index` among the video tracks. A header that cannot be
/// parsed has none, since a demuxer has accepted the file.
pub fn read_picture_crop(
    reader: &mut (impl Read + Seek),
    video_index: usize,
) -> io::Result<Option<Crop>> {
    let Some(tracks) = find_segment_child(reader, TRACKS_ID)? else { return Ok(None) };
    let videos = find_grandchildren(reader, &tracks, [TRACK_ENTRY_ID, VIDEO_ID])?;
    let Some(video) = videos.get(video_index) else { return Ok(None) };
    let mut read_field = |id| read_integer_child(reader, video, id).map(|value| value as u32);
    let mut read_pair = |ids: [u64; 2]| io::Result::Ok([read_field(ids[0])?, read_field(ids[1])?]);
    let margins = [read_pair(MARGIN_IDS[0])?, read_pair(MARGIN_IDS[1])?];
    let display_size = Some(read_pair(DISPLAY_SIZE_IDS)?).filter(|size| !size.contains(&0));
    Ok((margins != [[0; 2]; 2]).then_some(Crop { margins, display_size }))
}

/// Returns the numbers of video and of audio tracks. A file of another format has none.
pub fn count_tracks(reader: &mut (impl Read + Seek)) -> io::Result<[usize; 2]> {
    let Some(tracks) = find_segment_child(reader, TRACKS_ID)? else { return Ok([0; 2]) };
    let mut find_entries = |id| find_grandchildren(reader, &tracks, [TRACK_ENTRY_ID, id]);
    Ok([find_entries(VIDEO_ID)?.len(), find_entries(AUDIO_ID)?.len()])
}

#[derive(serde::Serialize)]
pub struct DisabledTrack {
    /// The `TrackNumber`.
    pub id: u64,
    /// Of the zero byte that disables the track.
    pub flag_offset: u64,
}

/// Returns the disabled audio tracks, and the video tracks if all of them are disabled. A file of
/// another format has none.
pub fn find_disabled_tracks(reader: &mut (impl Read + Seek)) -> io::Result<Vec<DisabledTrack>> {
    let (mut audio, mut video) = (Vec::new(), Vec::new());
    for entry in find_track_entries(reader)? {
        let flag = find_children(reader, &entry, FLAG_ENABLED_ID)?.pop();
        if let Some(flag) = flag.filter(|flag| !flag.is_empty())
            && read_integer_child(reader, &entry, FLAG_ENABLED_ID)? == 0
        {
            let id = read_integer_child(reader, &entry, TRACK_NUMBER_ID)?;
            let track = DisabledTrack { id, flag_offset: flag.end - 1 };
            if !find_children(reader, &entry, AUDIO_ID)?.is_empty() {
                audio.push(track);
            } else if !find_children(reader, &entry, VIDEO_ID)?.is_empty() {
                video.push(track);
            }
        }
    }
    if video.len() == count_tracks(reader)?[0] {
        audio.append(&mut video);
    }
    Ok(audio)
}

/// Returns the start of the extra data of the track's `BlockAdditionMapping` that has one of `types`.
pub(crate) fn find_addition_mapping(
    reader: &mut (impl Read + Seek),
    track_number: u64,
    types: &[&str],
) -> io::Result<Option<Vec<u8>>> {
    for entry in find_track_entries(reader)? {
        if read_integer_child(reader, &entry, TRACK_NUMBER_ID)? != track_number {
            continue;
        }
        for mapping in find_children(reader, &entry, BLOCK_ADDITION_MAPPING_ID)? {
            let code =
                (read_integer_child(reader, &mapping, BLOCK_ADD_ID_TYPE_ID)? as u32).to_be_bytes();
            if types.iter().any(|name| name.as_bytes() == code)
                && let Some(data) =
                    find_children(reader, &mapping, BLOCK_ADD_ID_EXTRA_DATA_ID)?.pop()
            {
                return read_range(reader, data.start, (data.end - data.start).min(64)).map(Some);
            }
        }
    }
    Ok(None)
}

fn find_track_entries(reader: &mut (impl Read + Seek)) -> io::Result<Vec<Range<u64>>> {
    let Some(tracks) = find_segment_child(reader, TRACKS_ID)? else { return Ok(Vec::new()) };
    find_children(reader, &tracks, TRACK_ENTRY_ID)
}

#[derive(Default)]
pub struct DefaultEdition {
    /// The visible and enabled chapters of its top level.
    pub chapters: Vec<SourceChapter>,
    /// The number of all other chapters in the file.
    pub other_count: usize,
    /// Whether players are to play only its chapters, in their order.
    pub is_ordered: bool,
}

/// ffprobe concatenates the editions, and omits a chapter that starts before the previous one.
/// A chapter's title is its `TITLE` tag, or else its first string.
pub fn read_chapters(
    reader: &mut (impl Read + Seek),
    packaging_version: u32,
) -> io::Result<Option<DefaultEdition>> {
    let Some(body) = find_segment_child(reader, CHAPTERS_ID)? else { return Ok(None) };
    let mut editions = Vec::new();
    for edition in find_children(reader, &body, EDITION_ENTRY_ID)? {
        let is_default = read_integer_child(reader, &edition, EDITION_FLAG_DEFAULT_ID)? != 0;
        let is_ordered = read_integer_child(reader, &edition, EDITION_FLAG_ORDERED_ID)? != 0;
        editions.push((is_default, is_ordered, find_children(reader, &edition, CHAPTER_ATOM_ID)?));
    }
    let edition = editions.iter().find(|(is_default, ..)| *is_default).or(editions.first());
    let is_ordered = edition.is_some_and(|(_, is_ordered, _)| *is_ordered);
    let (mut chapters, tagged_titles) = (Vec::new(), find_tagged_titles(reader)?);
    for atom in edition.into_iter().flat_map(|(.., atoms)| atoms) {
        let is_disabled = packaging_version >= 3
            && find_children(reader, atom, CHAPTER_FLAG_ENABLED_ID)?
                .iter()
                .any(|flag| !flag.is_empty())
            && read_integer_child(reader, atom, CHAPTER_FLAG_ENABLED_ID)? == 0;
        // One more than the limit suffices for the caller's check.
        if chapters.len() as u64 > MAX_CHAPTER_COUNT {
            break;
        } else if is_disabled || read_integer_child(reader, atom, CHAPTER_FLAG_HIDDEN_ID)? != 0 {
            continue;
        }
        let start = (read_integer_child(reader, atom, CHAPTER_TIME_START_ID)? / 1000) as i64;
        let strings = find_grandchildren(reader, atom, [CHAPTER_DISPLAY_ID, CHAPTER_STRING_ID])?;
        let uid = read_integer_child(reader, atom, CHAPTER_UID_ID)?;
        let title =
            read_text(reader, tagged_titles.get(&uid))?.or(read_text(reader, strings.first())?);
        chapters.push(SourceChapter { times: start..start, title });
    }
    let mut uncounted: Vec<_> = editions.into_iter().flat_map(|(.., atoms)| atoms).collect();
    let mut total_count = 0;
    while let Some(atom) = uncounted.pop() {
        uncounted.extend(find_children(reader, &atom, CHAPTER_ATOM_ID)?);
        total_count += 1;
    }
    let other_count = total_count - chapters.len();
    Ok(Some(DefaultEdition { chapters, other_count, is_ordered }))
}

/// Returns the body of the first `TITLE` tag of each `ChapterUID`.
fn find_tagged_titles(reader: &mut (impl Read + Seek)) -> io::Result<BTreeMap<u64, Range<u64>>> {
    let mut titles = BTreeMap::new();
    let Some(tags) = find_segment_child(reader, TAGS_ID)? else { return Ok(titles) };
    for tag in find_children(reader, &tags, TAG_ID)? {
        let mut strings = Vec::new();
        for field in find_children(reader, &tag, SIMPLE_TAG_ID)? {
            let names = find_children(reader, &field, TAG_NAME_ID)?;
            if read_text(reader, names.first())?
                .is_some_and(|name| name.eq_ignore_ascii_case("TITLE"))
            {
                strings.extend(find_children(reader, &field, TAG_STRING_ID)?);
            }
        }
        for uid in find_grandchildren(reader, &tag, [TARGETS_ID, TAG_CHAPTER_UID_ID])? {
            // 0 means that the tag applies to the whole file.
            if let (uid @ 1.., Some(string)) = (read_integer_body(reader, &uid)?, strings.first()) {
                titles.entry(uid).or_insert(string.clone());
            }
        }
    }
    Ok(titles)
}

fn read_text(
    reader: &mut (impl Read + Seek),
    body: Option<&Range<u64>>,
) -> io::Result<Option<String>> {
    let Some(body) = body else { return Ok(None) };
    let mut text = Vec::new();
    reader.seek(SeekFrom::Start(body.start))?;
    reader.take((body.end - body.start).min(MAX_TITLE_LENGTH)).read_to_end(&mut text)?;
    let text = String::from_utf8_lossy(&text);
    Ok(text.split('\0').next().map(str::trim).filter(|title| !title.is_empty()).map(Into::into))
}

/// Returns the body of the segment's child with `id`. If it follows the first cluster, a `SeekHead`
/// has its position.
fn find_segment_child(reader: &mut (impl Read + Seek), id: u64) -> io::Result<Option<Range<u64>>> {
    let file = 0..reader.seek(SeekFrom::End(0))?;
    reader.rewind()?;
    if read_varint(reader)? != Some(SIGNATURE) {
        return Ok(None);
    }
    let segment = find_children(reader, &file, SEGMENT_ID)?.into_iter().next();
    let Some(segment) = segment else { return Ok(None) };
    let mut range = segment.clone();
    for _ in 0..=MAX_SEEK_HEAD_COUNT {
        if let Some(body) = find_children(reader, &range, id)?.into_iter().next() {
            return Ok(Some(body));
        }
        let mut entries = Vec::new();
        for entry in find_grandchildren(reader, &range, [SEEK_HEAD_ID, SEEK_ENTRY_ID])? {
            entries.push((read_integer_child(reader, &entry, SEEK_TARGET_ID)?, entry));
        }
        let find_entry = |id| entries.iter().find(|(target_id, _)| *target_id == id);
        let Some((_, entry)) = find_entry(id).or(find_entry(SEEK_HEAD_ID)) else { break };
        let position = read_integer_child(reader, entry, SEEK_POSITION_ID)?;
        range.start = segment.start.saturating_add(position);
    }
    Ok(None)
}

fn find_grandchildren(
    reader: &mut (impl Read + Seek),
    parent: &Range<u64>,
    [child_id, grandchild_id]: [u64; 2],
) -> io::Result<Vec<Range<u64>>> {
    let children = find_children(reader, parent, child_id)?;
    let bodies = children.iter().map(|child| find_children(reader, child, grandchild_id));
    Ok(bodies.collect::<io::Result<Vec<_>>>()?.concat())
}

/// Returns the value of the last element with `id` in `parent`, or 0 if there is none.
fn read_integer_child(
    reader: &mut (impl Read + Seek),
    parent: &Range<u64>,
    id: u64,
) -> io::Result<u64> {
    let Some(body) = find_children(reader, parent, id)?.pop() else { return Ok(0) };
    read_integer_body(reader, &body)
}

fn read_integer_body(reader: &mut (impl Read + Seek), body: &Range<u64>) -> io::Result<u64> {
    reader.seek(SeekFrom::Start(body.start))?;
    read_integer(reader, (body.end - body.start).min(8))
}

/// Returns the bodies of the elements with `id` in `parent` that precede its first cluster.
fn find_children(
    reader: &mut (impl Read + Seek),
    parent: &Range<u64>,
    id: u64,
) -> io::Result<Vec<Range<u64>>> {
    let (mut offset, mut bodies) = (parent.start, Vec::new());
    while offset < parent.end {
        let Some((child_id, body)) = read_element(reader, offset..parent.end)? else { break };
        if child_id == CLUSTER_ID {
            break;
        }
        offset = body.end;
        bodies.extend((child_id == id).then_some(body));
    }
    Ok(bodies)
}

/// Returns the ID and the body of the element at the start of `range`, or `None` if it is invalid.
fn read_element(
    reader: &mut (impl Read + Seek),
    range: Range<u64>,
) -> io::Result<Option<(u64, Range<u64>)>> {
    reader.seek(SeekFrom::Start(range.start))?;
    let (Some(id), Some(length)) = (read_varint(reader)?, read_varint(reader)?) else {
        return Ok(None);
    };
    // The highest set bit marks the field's own length. All ones mean "until the parent ends".
    let is_unknown = length.checked_add(1).is_some_and(u64::is_power_of_two);
    let start = reader.stream_position()?.min(range.end);
    let end = start.saturating_add(length ^ (1 << length.ilog2()));
    Ok(Some((id, start..if is_unknown { range.end } else { end.min(range.end) })))
}

/// Reads an EBML variable-size integer with its length marker, or `None` if it is invalid.
pub(crate) fn read_varint(reader: &mut impl Read) -> io::Result<Option<u64>> {
    let first_byte = read_integer(reader, 1)? as u8;
    let byte_count = u64::from(first_byte.leading_zeros());
    let read_rest =
        || Ok(u64::from(first_byte) << (8 * byte_count) | read_integer(reader, byte_count)?);
    (first_byte != 0).then(read_rest).transpose()
}

fn read_integer(reader: &mut impl Read, byte_count: u64) -> io::Result<u64> {
    let mut bytes = Vec::new();
    reader.take(byte_count).read_to_end(&mut bytes)?;
    Ok(bytes.into_iter().fold(0, |value, byte| value << 8 | u64::from(byte)))
}
