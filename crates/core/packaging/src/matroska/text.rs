//! The tracks that a Matroska file (RFC 9559) declares, and its subtitles, which Studio's demuxer omits.

use std::{
    collections::BTreeMap,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
};

use blindcast_title::FileStream;

use super::{
    CLUSTER_ID, FLAG_ENABLED_ID, SEGMENT_ID, TRACK_NUMBER_ID, TRACK_TYPE_ID, find_children,
    find_grandchildren, find_segment_child, find_track_entries, read_element, read_integer,
    read_integer_body, read_integer_child, read_text, read_varint,
};
use crate::{
    inventory::{DeclaredStream, StreamKind},
    language::is_specified_language,
    rescale,
    subtitles::{MAX_DOCUMENT_LENGTH, TextFormat, TextStream},
    zero_fill::read_range,
};

const INFO_ID: u64 = 0x1549_a966;
const TIMESTAMP_SCALE_ID: u64 = 0x2a_d7b1;
const CODEC_ID: u64 = 0x86;
const CODEC_PRIVATE_ID: u64 = 0x63a2;
const CONTENT_ENCODINGS_ID: u64 = 0x6d80;
const NAME_ID: u64 = 0x536e;
const LANGUAGE_ID: u64 = 0x22_b59c;
const LANGUAGE_TAG_ID: u64 = 0x22_b59d;
const FLAG_DEFAULT_ID: u64 = 0x88;
const FLAG_FORCED_ID: u64 = 0x55aa;
const FLAG_HEARING_IMPAIRED_ID: u64 = 0x55ab;
const FLAG_VISUAL_IMPAIRED_ID: u64 = 0x55ac;
const TIMESTAMP_ID: u64 = 0xe7;
const BLOCK_GROUP_ID: u64 = 0xa0;
const BLOCK_ID: u64 = 0xa1;
const BLOCK_DURATION_ID: u64 = 0x9b;
const BLOCK_ADDITIONS_ID: u64 = 0x75a1;
const BLOCK_MORE_ID: u64 = 0xa6;
const BLOCK_ADDITIONAL_ID: u64 = 0xa5;

const AUDIO_TRACK_TYPE: u64 = 2;
const SUBTITLE_TRACK_TYPE: u64 = 17;
const DEFAULT_TICK_NS: u64 = 1_000_000;

/// Bytes that one call of [`TextReader::read_blocks`] passes.
const STEP_LENGTH: u64 = 1 << 20;

/// Collects the packets of all subtitle tracks in one pass over the clusters.
pub struct TextReader {
    pub streams: Vec<TextStream>,
    /// The part of the file that is still to be read.
    pub remaining: Range<u64>,
    /// By `TrackNumber`, the index in `streams` and the `CodecID` of each readable track.
    tracks: BTreeMap<u64, (usize, String)>,
    tick_ns: i64,
    cluster_ticks: i64,
    text_length: u64,
}

impl TextReader {
    pub fn open(reader: &mut (impl Read + Seek)) -> io::Result<Self> {
        let (mut streams, mut tracks) = (Vec::new(), BTreeMap::new());
        for entry in find_track_entries(reader)? {
            let declaration = read_declaration(reader, &entry)?;
            let Some(declaration) = declaration.filter(|stream| stream.kind != StreamKind::Audio)
            else {
                continue;
            };
            let (format, codec) = read_format(reader, &entry)?;
            let mut format = format
                .ok_or_else(|| format!("its format {codec:?} is not SRT, WebVTT or ASS text"));
            if format.is_ok() && !find_children(reader, &entry, CONTENT_ENCODINGS_ID)?.is_empty() {
                format = Err("its container compresses or encrypts it".into());
            }
            tracks.extend(format.is_ok().then_some((declaration.id, (streams.len(), codec))));
            streams.push(TextStream { declaration, format, packets: Vec::new(), edits: None });
        }
        let info = find_segment_child(reader, INFO_ID)?.unwrap_or_default();
        let tick_ns = match read_integer_child(reader, &info, TIMESTAMP_SCALE_ID)? {
            0 => DEFAULT_TICK_NS,
            tick_ns => tick_ns,
        } as i64;
        let remaining = 0..if tracks.is_empty() { 0 } else { reader.seek(SeekFrom::End(0))? };
        Ok(Self { streams, remaining, tracks, tick_ns, cluster_ticks: 0, text_length: 0 })
    }

    /// Reads the start of `remaining`.
    pub fn read_blocks(&mut self, reader: &mut (impl Read + Seek)) -> io::Result<()> {
        let step_end = self.remaining.end.min(self.remaining.start + STEP_LENGTH);
        while self.remaining.start < step_end {
            let Some((id, body)) = read_element(reader, self.remaining.clone())? else {
                self.remaining.start = find_cluster(reader, self.remaining.clone())?;
                continue;
            };
            match id {
                TIMESTAMP_ID => self.cluster_ticks = read_integer_body(reader, &body)? as i64,
                // A cue needs a duration, which only a block group has.
                BLOCK_GROUP_ID => self.read_group(reader, &body)?,
                _ => {}
            }
            // These two may declare no length, so their children are read as siblings.
            let is_parent = matches!(id, SEGMENT_ID | CLUSTER_ID);
            self.remaining.start = if is_parent { body.start } else { body.end };
        }
        Ok(())
    }

    fn read_group(
        &mut self,
        reader: &mut (impl Read + Seek),
        group: &Range<u64>,
    ) -> io::Result<()> {
        let Some(block) = find_children(reader, group, BLOCK_ID)?.pop() else { return Ok(()) };
        reader.seek(SeekFrom::Start(block.start))?;
        let number = read_varint(reader)?.map_or(0, |field| field ^ (1 << field.ilog2()));
        let Some((index, codec)) = self.tracks.get(&number) else { return Ok(()) };
        let stream = &mut self.streams[*index];
        self.text_length += group.end - group.start;
        if self.text_length > MAX_DOCUMENT_LENGTH {
            stream.format = Err(format!("the subtitles exceed {MAX_DOCUMENT_LENGTH} bytes"));
            return Ok(());
        }
        let relative_ticks = (read_integer(reader, 3)? >> 8) as i16;
        let text_range = reader.stream_position()?..block.end;
        let mut text = read_body(reader, &text_range)?;
        if codec.starts_with("D_WEBVTT/") {
            // The lines of the cue's identifier and of its settings precede the text.
            text.drain(..text.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1));
        } else if codec == "S_TEXT/WEBVTT" {
            let additions = find_children(reader, group, BLOCK_ADDITIONS_ID)?.pop();
            let ids = [BLOCK_MORE_ID, BLOCK_ADDITIONAL_ID];
            let addition = find_grandchildren(reader, &additions.unwrap_or_default(), ids)?.pop();
            let addition = read_body(reader, &addition.unwrap_or_default())?;
            let settings = addition.split(|byte| *byte == b'\n').next().unwrap_or_default();
            text = [settings, b"\n", &text].concat();
        }
        let start_ticks = self.cluster_ticks.saturating_add(relative_ticks.into());
        let duration_ticks = read_integer_child(reader, group, BLOCK_DURATION_ID)? as i64;
        let [start, end] = [start_ticks, start_ticks.saturating_add(duration_ticks)]
            .map(|ticks| rescale(ticks, self.tick_ns, 1000));
        stream.packets.push((start..end, text));
        Ok(())
    }
}

/// Returns the audio and subtitle tracks. A file of another format has none.
pub(crate) fn read_streams(reader: &mut (impl Read + Seek)) -> io::Result<Vec<DeclaredStream>> {
    let entries = find_track_entries(reader)?;
    entries.iter().filter_map(|entry| read_declaration(reader, entry).transpose()).collect()
}

fn read_declaration(
    reader: &mut (impl Read + Seek),
    entry: &Range<u64>,
) -> io::Result<Option<DeclaredStream>> {
    let kind = match read_integer_child(reader, entry, TRACK_TYPE_ID)? {
        AUDIO_TRACK_TYPE => StreamKind::Audio,
        SUBTITLE_TRACK_TYPE if read_format(reader, entry)?.0.is_some() => StreamKind::Text,
        SUBTITLE_TRACK_TYPE => StreamKind::Other,
        _ => return Ok(None),
    };
    let (id, is_audio) =
        (read_integer_child(reader, entry, TRACK_NUMBER_ID)?, kind == StreamKind::Audio);
    let title = read_string(reader, entry, NAME_ID)?;
    // The name of a text stream has the code that ffmpeg reads, which lacks a region.
    let tag = read_string(reader, entry, LANGUAGE_TAG_ID)?.filter(|_| is_audio);
    let language = tag.or(read_string(reader, entry, LANGUAGE_ID)?).or(Some("eng".into()));
    let mut read_flag = |id, default_value| match find_children(reader, entry, id)?.pop() {
        Some(body) if !body.is_empty() => read_integer_body(reader, &body).map(|value| value != 0),
        _ => Ok(default_value),
    };
    let accessibility_id =
        if is_audio { FLAG_VISUAL_IMPAIRED_ID } else { FLAG_HEARING_IMPAIRED_ID };
    let description = FileStream {
        name: String::new(),
        language: language.filter(|code| is_specified_language(code)),
        title,
        is_default: read_flag(FLAG_DEFAULT_ID, true)?,
        is_forced: !is_audio && read_flag(FLAG_FORCED_ID, false)?,
        is_accessible: read_flag(accessibility_id, false)?,
    };
    let is_disabled = !read_flag(FLAG_ENABLED_ID, true)?;
    Ok(Some(DeclaredStream { id, kind, is_disabled, description }))
}

fn read_string(
    reader: &mut (impl Read + Seek),
    entry: &Range<u64>,
    id: u64,
) -> io::Result<Option<String>> {
    let body = find_children(reader, entry, id)?.pop();
    read_text(reader, body.as_ref())
}

/// Returns the format of a `TrackEntry` if that is text, and its `CodecID`.
fn read_format(
    reader: &mut (impl Read + Seek),
    entry: &Range<u64>,
) -> io::Result<(Option<TextFormat>, String)> {
    let codec = read_string(reader, entry, CODEC_ID)?.unwrap_or_default();
    let format = match &*codec {
        "S_TEXT/UTF8" | "S_TEXT/ASCII" => Some(TextFormat::SubRip),
        "S_TEXT/WEBVTT" | "D_WEBVTT/SUBTITLES" | "D_WEBVTT/CAPTIONS" => Some(TextFormat::WebVtt),
        "S_TEXT/ASS" | "S_TEXT/SSA" | "S_ASS" | "S_SSA" => {
            let header = find_children(reader, entry, CODEC_PRIVATE_ID)?.pop();
            Some(TextFormat::Ass(read_body(reader, &header.unwrap_or_default())?))
        }
        _ => None,
    };
    Ok((format, codec))
}

fn read_body(reader: &mut (impl Read + Seek), body: &Range<u64>) -> io::Result<Vec<u8>> {
    read_range(reader, body.start, body.end.saturating_sub(body.start).min(MAX_DOCUMENT_LENGTH))
}

/// Returns the offset of the first cluster after the damaged start of `range`, or else its end.
fn find_cluster(reader: &mut (impl Read + Seek), range: Range<u64>) -> io::Result<u64> {
    let id = (CLUSTER_ID as u32).to_be_bytes();
    for offset in (range.start + 1..range.end).step_by(STEP_LENGTH as usize) {
        let bytes = read_range(reader, offset, STEP_LENGTH + id.len() as u64)?;
        if let Some(index) = bytes.array_windows().position(|window| *window == id) {
            return Ok(offset + index as u64);
        }
    }
    Ok(range.end)
}
