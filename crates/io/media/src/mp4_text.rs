//! The text tracks of MP4 files, whose edit lists and character encodings ffmpeg mishandles.

use std::{collections::BTreeMap, fs::File, io::BufReader, path::Path};

use blindcast_packaging::{
    PackagingError,
    mp4::{Edit, MovieTrack, read_movie_tracks},
    rescale,
    subtitles::format_timing_line,
};

use crate::{MediaError, ffmpeg::Invocation, input::Input, probe::Stream};

/// Writes `stream` to `path` as SubRip, with times that are `offset` later than the source's.
///
/// ffmpeg moves an edit of a text track to a sample boundary, which shifts every cue. A trimmed
/// track is therefore written with its media times, and its edits are returned for `align_cues`.
pub(crate) fn extract_text(
    input: &Input,
    stream: &Stream,
    offset: i64,
    packaging_version: u32,
    path: &Path,
) -> Result<Option<Vec<Edit>>, MediaError> {
    let edits = if packaging_version >= 3 { read_edits(input, stream)? } else { None };
    let options = if edits.is_some() { "-ignore_editlist 1" } else { "" };
    let map_stream = || {
        let invocation =
            input.add_to(Invocation::new_ffmpeg().add_options("-copyts").add_options(options));
        invocation.add_options(&format!("-map 0:{}", stream.index))
    };
    let table = (input.add_to(Invocation::new_ffprobe().add_options(options)))
        .add_options(&format!("-select_streams {} -of csv=p=0", stream.index))
        .add_options("-show_entries packet=pts,duration,size")
        .run("extracting subtitles")?;
    let table = String::from_utf8_lossy(&table);
    let result = (map_stream()
        .add_options(&format!("-c subrip -f srt -output_ts_offset {offset}us")))
    .add_output(path)
    .add_options("-xerror")
    .run("extracting subtitles");
    match result {
        // ffmpeg's decoder accepts only UTF-8, so the samples are read here, without their styles.
        Err(error @ MediaError::ProgramFailed { .. }) => {
            let samples =
                map_stream().add_options("-c copy -f data -").run("extracting subtitles")?;
            let document = convert_samples(stream, &table, &samples, offset);
            if str::from_utf8(&document).is_ok_and(|text| !text.starts_with('\u{feff}')) {
                return Err(error);
            }
            std::fs::write(path, document)?;
        }
        result => drop(result?),
    }
    if packaging_version >= 3 {
        std::fs::write(path, complete_durations(stream, &table, &std::fs::read(path)?, offset))?;
    }
    Ok(edits)
}

/// ffmpeg 5 gives the text samples of a fragmented file no duration. Each lasts until the next one
/// in `table`, or until the stream's end.
fn complete_durations(stream: &Stream, table: &str, document: &[u8], offset: i64) -> Vec<u8> {
    let times = table.lines().filter_map(|row| row.split(',').next()?.parse().ok());
    let times = times.map(|ticks| stream.to_microseconds(ticks));
    let times_ms: Vec<_> = (times.chain(stream.duration.map(|duration| duration.0)))
        .map(|time| rescale(time.saturating_add(offset), 1, 1000))
        .collect();
    let mut replacements = BTreeMap::new();
    for &[start_ms, end_ms] in times_ms.array_windows().filter(|[start, end]| start <= end) {
        // ffmpeg rounds a time more than once.
        for time_ms in start_ms.saturating_sub(1)..=start_ms.saturating_add(1) {
            (replacements.entry(format_timing_line(time_ms..time_ms).into_bytes()))
                .or_insert_with(|| format_timing_line(start_ms..end_ms).into_bytes());
        }
    }
    let lines = document.split_inclusive(|byte| *byte == b'\n');
    lines.flat_map(|line| replacements.get(line).map_or(line, Vec::as_slice)).copied().collect()
}

/// Returns the edits of `stream` if they hide its start or a middle part.
fn read_edits(input: &Input, stream: &Stream) -> Result<Option<Vec<Edit>>, MediaError> {
    let unreadable = |cause| MediaError::Unreadable { path: input.path.clone(), cause };
    let mut file = BufReader::new(File::open(&input.path).map_err(unreadable)?);
    let tracks = match read_movie_tracks(&mut file) {
        Err(PackagingError::Io(cause)) => return Err(unreadable(cause)),
        tracks => tracks?,
    };
    let track = tracks.into_iter().find(|track| Some(track.id) == stream.get_track_id());
    Ok(track.filter(MovieTrack::is_trimmed).map(|track| track.edits))
}

/// `table` has a row with the time, duration and length of each sample in `samples`. A sample is
/// a 16-bit length and that much text, which is UTF-16 if it starts with a byte order mark.
fn convert_samples(stream: &Stream, table: &str, mut samples: &[u8], offset: i64) -> Vec<u8> {
    let (mut document, mut has_utf16) = (Vec::new(), false);
    let mut add_sample = |row: &str| {
        let mut fields = row.split(',').map(|field| field.parse::<i64>().unwrap_or(0));
        let (time, duration, length) = (fields.next()?, fields.next()?, fields.next()?);
        let (text_length, rest) = samples.split_off(..length as usize)?.split_first_chunk()?;
        let text = rest.get(..u16::from_be_bytes(*text_length).into())?;
        let [start_ms, end_ms] = [time, time.saturating_add(duration)]
            .map(|ticks| rescale(stream.to_microseconds(ticks).saturating_add(offset), 1, 1000));
        document.extend(format_timing_line(start_ms..end_ms).bytes());
        match encoding_rs::Encoding::for_bom(text) {
            Some((encoding, _)) => {
                has_utf16 = true;
                document.extend(encoding.decode(text).0.bytes());
            }
            None => document.extend(text),
        }
        document.extend(b"\n\n");
        Some(())
    };
    table.lines().for_each(|row| _ = add_sample(row));
    // The byte order mark overrides a named encoding, as it does in a subtitle file.
    [if has_utf16 { "\u{feff}".as_bytes() } else { &[] }, &document].concat()
}
