//! The tracks that an MP4 or QuickTime file declares, and its timed text (3GPP TS 26.245), which
//! Studio's demuxer omits.

use std::{
    io::{ErrorKind, Read, Seek},
    iter::repeat_n,
    ops::Range,
};

use blindcast_title::FileStream;
use bytes::Buf;

use super::{
    MovieTrack,
    movie::{get_field_after_dates, iter_boxes, read_language_code, read_next_box},
    read::{create_malformed_error, find_box, parse_decode_time, parse_first_run},
    read_movie_tracks,
};
use crate::{
    PackagingError, SECOND, check_limit,
    inventory::{DeclaredStream, StreamKind},
    language::{convert_movie_code, is_specified_language},
    rescale,
    subtitles::{MAX_DOCUMENT_LENGTH, TextFormat, TextPacket, TextStream},
    zero_fill::read_range,
};

/// Bounds the memory for a corrupt table.
const MAX_SAMPLE_COUNT: usize = 1 << 20;

/// Of the face flags of a `tx3g` sample entry's default style.
const DEFAULT_FLAGS_OFFSET: usize = 32;

/// A sample's times in ticks, and its bytes in the file.
type SampleLocation = (Range<i64>, Range<u64>);

/// Returns the audio and subtitle tracks in the file's order.
pub(crate) fn read_streams(
    file: &mut (impl Read + Seek),
) -> Result<Vec<DeclaredStream>, PackagingError> {
    let (movie, mut streams) = (read_next_box(file, 0, "moov")?, Vec::new());
    let file_type = read_range(file, 4, 8)?;
    let is_quicktime = !file_type.starts_with(b"ftyp") || file_type.ends_with(b"qt  ");
    for (body, track) in iter_boxes(&movie, "trak").zip(read_movie_tracks(file)?) {
        let Some(mut stream) = read_declaration(body, &track)? else { continue };
        // In an MP4 file, the code 0 is a placeholder, not English. The names of text streams follow ffmpeg.
        if stream.kind == StreamKind::Audio && !is_quicktime && read_language_code(body) == Some(0)
        {
            stream.description.language = None;
        }
        streams.push(stream);
    }
    Ok(streams)
}

/// `body` is the `trak` box of `track`.
fn read_declaration(
    body: &[u8],
    track: &MovieTrack,
) -> Result<Option<DeclaredStream>, PackagingError> {
    let kind = match find_box(body, "mdia/hdlr")?.get(8..12) {
        Some(b"soun") => StreamKind::Audio,
        Some(b"sbtl" | b"subt" | b"clcp" | b"text") if !track.is_chapter_track => {
            let is_text = matches!(read_codec(body)?, b"tx3g" | b"text");
            if is_text { StreamKind::Text } else { StreamKind::Other }
        }
        _ => return Ok(None),
    };
    let has_role = |role: &[u8]| {
        let mut kinds = iter_boxes(find_box(body, "udta").unwrap_or_default(), "kind");
        kinds.any(|kind| kind.split(|byte| *byte == 0).any(|field| field == role))
    };
    let is_audio = kind == StreamKind::Audio;
    let description = FileStream {
        name: String::new(),
        language: (read_language_code(body).and_then(convert_movie_code))
            .filter(|code| is_specified_language(code)),
        title: (track.title.as_deref().map(str::trim))
            .filter(|title| !title.is_empty())
            .map(Into::into),
        // The lowest flag enables the track.
        is_default: find_box(body, "tkhd")?.get(3).is_some_and(|flags| flags & 1 == 1),
        is_forced: !is_audio && has_role(b"forced-subtitle"),
        is_accessible: has_role(if is_audio { b"description" } else { b"caption" }),
    };
    Ok(Some(DeclaredStream { id: track.id.into(), kind, is_disabled: false, description }))
}

fn read_codec(body: &[u8]) -> Result<&[u8], PackagingError> {
    Ok(find_box(body, "mdia/minf/stbl/stsd")?.get(12..16).unwrap_or_default())
}

/// Returns the subtitle tracks in the file's order. A malformed one is unreadable, and no error.
pub fn read_text_streams(file: &mut (impl Read + Seek)) -> Result<Vec<TextStream>, PackagingError> {
    let (movie, mut streams) = (read_next_box(file, 0, "moov")?, Vec::new());
    for (body, track) in iter_boxes(&movie, "trak").zip(read_movie_tracks(file)?) {
        let declaration = read_declaration(body, &track)?;
        let Some(declaration) = declaration.filter(|stream| stream.kind != StreamKind::Audio)
        else {
            continue;
        };
        let is_text = declaration.kind == StreamKind::Text;
        let (format, packets) = match is_text.then(|| read_packets(file, &movie, body, &track)) {
            Some(Ok(packets)) => (Ok(TextFormat::SubRip), packets),
            Some(Err(PackagingError::Io(cause))) => return Err(cause.into()),
            Some(Err(cause)) => (Err(cause.to_string()), Vec::new()),
            None => {
                let codec = String::from_utf8_lossy(read_codec(body)?);
                (Err(format!("its format {codec:?} is not MPEG-4 timed text")), Vec::new())
            }
        };
        let edits = track.is_trimmed().then_some(track.edits);
        streams.push(TextStream { declaration, format, packets, edits });
    }
    Ok(streams)
}

/// `body` is the `trak` box of `track` in `movie`.
fn read_packets(
    file: &mut (impl Read + Seek),
    movie: &[u8],
    body: &[u8],
    track: &MovieTrack,
) -> Result<Vec<TextPacket>, PackagingError> {
    let mut samples = list_table_samples(find_box(body, "mdia/minf/stbl")?)?;
    if find_box(movie, "mvex").is_ok() {
        add_fragment_samples(file, track.id, &mut samples)?;
    }
    let length = samples.iter().map(|(_, bytes)| bytes.end - bytes.start).sum();
    check_limit("the size in bytes of a subtitle track", length, MAX_DOCUMENT_LENGTH)?;
    let timescale = get_field_after_dates(find_box(body, "mdia/mdhd")?)?;
    let delay = if track.is_trimmed() { 0 } else { track.start_time };
    let to_time = |ticks| rescale(ticks, SECOND, timescale.into()).saturating_add(delay);
    let default_flags = track.sample_entry.get(DEFAULT_FLAGS_OFFSET).copied().unwrap_or(0);
    let mut packets = Vec::new();
    for (ticks, bytes) in samples {
        let sample = read_range(file, bytes.start, bytes.end - bytes.start)?;
        let text = convert_sample(&sample, default_flags);
        packets.extend(text.map(|text| (to_time(ticks.start)..to_time(ticks.end), text)));
    }
    Ok(packets)
}

fn list_table_samples(table: &[u8]) -> Result<Vec<SampleLocation>, PackagingError> {
    // Returns the fields after the box's version and the next one.
    let read_fields = |name| {
        let (words, _) = find_box(table, name)?.as_chunks();
        let fields = words.iter().map(|word| u64::from(u32::from_be_bytes(*word)));
        Ok::<_, PackagingError>(fields.skip(2).collect::<Vec<_>>())
    };
    let chunk_offsets = read_fields("stco").or_else(|_| {
        let to_offset = |[high, low]: &[u64; 2]| high << 32 | low;
        read_fields("co64").map(|fields| fields.as_chunks().0.iter().map(to_offset).collect())
    })?;
    let (duration_runs, chunk_runs) = (read_fields("stts")?, read_fields("stsc")?);
    let mut durations = (duration_runs.as_chunks().0.iter())
        .flat_map(|[count, duration]| repeat_n(*duration as i64, *count as usize));
    let constant_length = find_box(table, "stsz")?.get(4..).unwrap_or_default().try_get_u32()?;
    let lengths = read_fields("stsz")?;
    let (mut samples, mut ticks, chunk_runs) = (Vec::new(), 0, chunk_runs.as_chunks::<3>().0);
    for (chunk_number, mut offset) in (1..).zip(chunk_offsets) {
        let run_count = chunk_runs.partition_point(|[first, ..]| *first <= chunk_number);
        let sample_count = chunk_runs[..run_count].last().map_or(0, |[_, count, _]| *count);
        for duration in durations.by_ref().take(sample_count as usize) {
            check_limit("a track's sample count", samples.len() as u64, MAX_SAMPLE_COUNT as u64)?;
            let length = lengths.get(1 + samples.len()).copied().unwrap_or(constant_length.into());
            let end = offset.saturating_add(length);
            samples.push((ticks..ticks + duration, offset..end));
            (ticks, offset) = (ticks + duration, end);
        }
    }
    Ok(samples)
}

fn add_fragment_samples(
    file: &mut (impl Read + Seek),
    track_id: u32,
    samples: &mut Vec<SampleLocation>,
) -> Result<(), PackagingError> {
    let mut position = 0;
    loop {
        let fragments = match read_next_box(file, position, "moof") {
            Err(PackagingError::Io(cause)) if cause.kind() == ErrorKind::UnexpectedEof => {
                return Ok(());
            }
            result => result?,
        };
        position = file.stream_position()?;
        for (index, fragment) in iter_boxes(&fragments, "traf").enumerate() {
            let mut header = find_box(fragment, "tfhd")?;
            let (flags, id) = (header.try_get_u32()?, header.try_get_u32()?);
            if id != track_id || find_box(fragment, "trun").is_err() {
                continue;
            }
            // The flags are `base-data-offset-present` and `default-base-is-moof`.
            let has_base = index == 0 || flags & 0x2_0001 != 0;
            let mut run = find_box(fragment, "trun")?;
            let (run_flags, _sample_count) = (run.try_get_u32()?, run.try_get_u32()?);
            if !has_base || run_flags & 1 == 0 || iter_boxes(fragment, "trun").count() > 1 {
                return Err(create_malformed_error("a text fragment has implicit data offsets"));
            }
            let box_start = position - fragments.len() as u64 - 8;
            let base = if flags & 1 == 1 { header.try_get_u64()? } else { box_start };
            let mut offset = base.saturating_add_signed(run.try_get_i32()?.into());
            let previous_end = samples.last().map_or(0, |(ticks, _)| ticks.end);
            let decode_time = parse_decode_time(fragment).unwrap_or(previous_end);
            for sample in parse_first_run(decode_time, fragment)? {
                let (ticks, end) =
                    (sample.decode_time, offset.saturating_add(sample.length.into()));
                samples.push((ticks..ticks.saturating_add(sample.duration.into()), offset..end));
                offset = end;
            }
            check_limit("a track's sample count", samples.len() as u64, MAX_SAMPLE_COUNT as u64)?;
        }
    }
}

/// Returns a sample's text, if it has any, with its bold, italic and underlined runs as ASS overrides.
/// Text that is not Unicode keeps its bytes.
fn convert_sample(sample: &[u8], default_flags: u8) -> Option<Vec<u8>> {
    let (length, rest) = sample.split_first_chunk()?;
    let (bytes, boxes) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    let (text, _, has_invalid_bytes) = encoding_rs::UTF_8.decode(bytes);
    if has_invalid_bytes {
        return Some(bytes.into());
    }
    let records = find_box(boxes, "styl").ok().and_then(|body| body.get(2..)).unwrap_or_default();
    let mut records = records.as_chunks::<12>().0.iter().peekable();
    let get_index = |record: &[u8], offset: usize| usize::from((&record[offset..]).get_u16());
    let (mut output, mut current_flags) = (String::new(), 0);
    for (index, letter) in text.chars().enumerate() {
        while records.next_if(|record| get_index(*record, 2) <= index).is_some() {}
        let record = records.peek().filter(|record| get_index(**record, 0) <= index);
        let flags = record.map_or(default_flags, |record| record[6]) & 7;
        if flags != current_flags {
            let overrides = [r"\b1", r"\i1", r"\u1"].into_iter().zip(0..);
            output += r"{\r";
            output.extend(overrides.filter(|(_, bit)| flags >> bit & 1 == 1).map(|(code, _)| code));
            output.push('}');
            current_flags = flags;
        }
        output.push(letter);
    }
    (!output.is_empty()).then(|| output.into())
}
