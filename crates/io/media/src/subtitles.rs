//! Reads subtitle files and embedded text streams, and names their tracks.

use std::{collections::BTreeMap, fs::File, io::Read, path::Path};

use blindcast_packaging::{
    PackagingError, SECOND, rescale,
    subtitles::{Cue, ParsedSubtitles, parse_subtitles, shift_cues},
};

use crate::{
    MediaError, PackageOptions, TrackFile, ffmpeg::Invocation, probe::Stream, source::Source,
};

/// Bytes. Styled ASS files with embedded fonts reach tens of megabytes.
const MAX_FILE_LENGTH: u64 = 64 << 20;

pub(crate) struct SubtitleTrack {
    pub(crate) language: Option<String>,
    pub(crate) title: Option<String>,
    pub(crate) cues: Vec<Cue>,
    /// Where the cues came from and what was repaired, for the uploader.
    pub(crate) origin: String,
}

/// Tracks by name.
pub(crate) type SubtitleTracks = BTreeMap<String, SubtitleTrack>;

/// Reads the text at `path`. Bytes do not reveal a legacy encoding, so none is guessed.
fn read_track(
    path: &Path,
    origin: String,
    language: Option<&str>,
    options: &PackageOptions,
) -> Result<SubtitleTrack, MediaError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_LENGTH + 1).read_to_end(&mut bytes))
        .map_err(|cause| MediaError::Unreadable { path: path.into(), cause })?;
    let invalid = |cause| PackagingError::InvalidSubtitles { origin: origin.clone(), cause };
    if bytes.len() as u64 > MAX_FILE_LENGTH {
        return Err(invalid(format!("the file is larger than {MAX_FILE_LENGTH} bytes")).into());
    }
    let tag = language.unwrap_or("und");
    let named_encoding = options.find_subtitle_encoding(tag);
    let (text, encoding, has_invalid_bytes) =
        named_encoding.unwrap_or(encoding_rs::UTF_8).decode(&bytes);
    let mut description = format!("{origin} ({})", encoding.name());
    let ParsedSubtitles { cues, inverted_line_numbers } =
        parse_subtitles(&text).map_err(invalid)?;
    if has_invalid_bytes && !cues.is_empty() {
        let line_number = text.lines().take_while(|line| !line.contains('\u{fffd}')).count() + 1;
        if named_encoding.is_none() {
            return Err(invalid(format!(
                "line {line_number} is not valid {0}; name the encoding, as in --subtitle-encoding \
                 {tag}=windows-1252 (Western European), windows-1250 (Central European), \
                 windows-1251 (Cyrillic), gbk, big5, shift_jis or euc-kr, or name {0} to replace \
                 the invalid bytes",
                encoding.name()
            ))
            .into());
        }
        description += &format!("; invalid bytes replaced, the first on line {line_number}");
    }
    if let Some(line_number) = inverted_line_numbers.first() {
        description += &format!(
            "; {} given a new end, because it preceded the start, as on line {line_number}",
            inverted_line_numbers.len()
        );
    }
    Ok(SubtitleTrack { language: language.map(Into::into), title: None, cues, origin: description })
}

pub(crate) fn read_files(options: &PackageOptions) -> Result<SubtitleTracks, MediaError> {
    let mut tracks = SubtitleTracks::new();
    for TrackFile { language, path } in &options.subtitles {
        let name = format!("subtitle:{language}");
        let track = read_track(path, format!("{path:?}"), Some(language), options)?;
        if track.cues.is_empty() {
            let cause = "no cue was found; expected SRT, WebVTT or ASS text";
            let origin = format!("{path:?}");
            return Err(PackagingError::InvalidSubtitles { origin, cause: cause.into() }.into());
        }
        if tracks.insert(name.clone(), track).is_some() {
            return Err(MediaError::DuplicateTrack { name });
        }
    }
    Ok(tracks)
}

/// Returns the output options that extract a text stream, or `None` for bitmap subtitles. Streams
/// are copied where possible, because ffmpeg's decoders drop the cues that are not UTF-8.
fn get_extraction_options(stream: &Stream) -> Option<&'static str> {
    match &*stream.codec_name {
        "subrip" | "text" => Some("-c copy -f srt"),
        "ass" | "ssa" => Some("-c copy -f ass"),
        "webvtt" => Some("-c copy -f webvtt"),
        "mov_text" => Some("-c subrip -f srt"),
        _ => None,
    }
}

/// Adds the source's text streams to `tracks`. A file replaces the stream that has its name.
pub(crate) fn add_embedded_tracks(
    tracks: &mut SubtitleTracks,
    source: &Source,
    origin: i64,
    options: &PackageOptions,
    notes: &mut Vec<String>,
) -> Result<(), MediaError> {
    let mut streams = source.probe.list_streams("subtitle");
    // The plain name goes to a complete track rather than one with only the forced cues.
    streams.sort_by_key(|stream| stream.has_disposition("forced"));
    let directory = source.input.work.create_scratch()?;
    let mut invocation = source.input.add_to(Invocation::new_ffmpeg().add_options("-copyts"));
    // ASS has centiseconds, so the film's start is moved onto a whole second.
    let offset = (-origin).rem_euclid(SECOND);
    let (mut counts, mut outputs) = (BTreeMap::new(), Vec::new());
    for stream in streams {
        let (index, codec, language) = (stream.index, &stream.codec_name, stream.get_language());
        let Some(output_options) = get_extraction_options(stream) else {
            notes.push(format!("stream {index}: left out, because {codec} subtitles are not text"));
            continue;
        };
        let mut name = format!("subtitle:{}", language.unwrap_or("und"));
        let count = counts.entry(language).and_modify(|count| *count += 1).or_insert(1);
        if *count > 1 {
            name = format!("{name}:{count}");
        }
        if tracks.contains_key(&name) {
            notes.push(format!("stream {index}: left out, because a file provides {name}"));
            continue;
        }
        let path = directory.path().join(index.to_string());
        invocation = invocation
            .add_options(&format!("-map 0:{index} {output_options} -output_ts_offset {offset}us"))
            .add_output(&path);
        outputs.push((name, stream, path));
    }
    if !outputs.is_empty() {
        invocation.add_options("-xerror").run("extracting subtitles")?;
    }
    for (name, stream, path) in outputs {
        let description = format!("{} stream {}", stream.codec_name, stream.index);
        let mut track = read_track(&path, description, stream.get_language(), options)?;
        track.cues = shift_cues(track.cues, -rescale(origin + offset, 1, 1000));
        track.title = stream.tags.get_text("title").map(Into::into);
        tracks.insert(name, track);
    }
    Ok(())
}
