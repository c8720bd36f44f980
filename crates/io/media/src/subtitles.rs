//! Reads subtitle files and embedded text streams, and names their tracks.

use std::{collections::BTreeMap, fs::File, io::Read, path::Path};

use blindcast_packaging::{
    PackagingError,
    language::{SHADOWED_STREAM_SUFFIX, get_display_title},
    rescale,
    subtitles::{
        Cue, MAX_DOCUMENT_LENGTH, ParsedSubtitles, ShiftedExtraction, StreamNamer, align_cues,
        compute_extraction_offsets, has_film_times, parse_extracted_subtitles, parse_subtitles,
    },
};
use blindcast_title::FileStream;

use crate::{
    MediaError, PackageOptions, TrackFile, ffmpeg::Invocation, mp4_text::extract_text,
    probe::Stream, source::Source,
};

#[derive(Clone)]
pub(crate) struct SubtitleTrack {
    /// Whether the cues count from the start of the source's sound, as in most added files.
    pub(crate) has_audio_lead: bool,
    pub(crate) language: Option<String>,
    pub(crate) title: Option<String>,
    pub(crate) cues: Vec<Cue>,
    /// Where the cues came from and what was repaired, for the uploader.
    pub(crate) origin: String,
}

/// Tracks by name.
pub(crate) type SubtitleTracks = BTreeMap<String, SubtitleTrack>;

/// Reads the text at `path`. Bytes do not reveal a legacy encoding, so none is guessed.
/// An embedded stream has `shifted`: the path and the `first_offset_ms` of a [`ShiftedExtraction`].
fn read_track(
    path: &Path,
    shifted: Option<(&Path, i64)>,
    origin: String,
    language: Option<&str>,
    options: &PackageOptions,
) -> Result<SubtitleTrack, MediaError> {
    let invalid = |cause| PackagingError::InvalidSubtitles { origin: origin.clone(), cause };
    let tag = language.unwrap_or("und");
    let named_encoding = options.find_subtitle_encoding(tag);
    let read_text = |path: &Path| -> Result<_, MediaError> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_DOCUMENT_LENGTH + 1).read_to_end(&mut bytes))
            .map_err(|cause| MediaError::Unreadable { path: path.into(), cause })?;
        if bytes.len() as u64 > MAX_DOCUMENT_LENGTH {
            return Err(
                invalid(format!("the file is larger than {MAX_DOCUMENT_LENGTH} bytes")).into()
            );
        }
        let (text, encoding, has_invalid_bytes) =
            named_encoding.unwrap_or(encoding_rs::UTF_8).decode(&bytes);
        Ok((text.into_owned(), encoding, has_invalid_bytes))
    };
    let (text, encoding, has_invalid_bytes) = read_text(path)?;
    let mut description = format!("{origin} ({})", encoding.name());
    let parsed = match shifted.filter(|_| options.get_packaging_version() >= 3) {
        Some((path, first_offset_ms)) => {
            let document = &read_text(path)?.0;
            parse_extracted_subtitles(&text, Some(ShiftedExtraction { document, first_offset_ms }))
        }
        None => parse_subtitles(&text),
    };
    let ParsedSubtitles { cues, inverted_line_numbers, separated_count } =
        parsed.map_err(invalid)?;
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
    if separated_count > 0 {
        description += &format!("; {separated_count} separated from the text of other cues");
    }
    Ok(SubtitleTrack {
        has_audio_lead: shifted.is_none() && !has_film_times(&text),
        language: language.map(Into::into),
        title: None,
        cues,
        origin: description,
    })
}

pub(crate) fn read_files(options: &PackageOptions) -> Result<SubtitleTracks, MediaError> {
    let mut tracks = SubtitleTracks::new();
    for TrackFile { language, path } in &options.subtitles {
        let name = format!("subtitle:{language}");
        let track = read_track(path, None, format!("{path:?}"), Some(language), options)?;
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

/// Returns the output options that extract a text stream, if it is one that can be copied.
/// Copying is preferred, because ffmpeg's decoders drop the cues that are not UTF-8.
fn get_extraction_options(stream: &Stream) -> Option<&'static str> {
    match &*stream.codec_name {
        "subrip" | "text" => Some("-c copy -f srt"),
        "ass" | "ssa" => Some("-c copy -f ass"),
        "webvtt" => Some("-c copy -f webvtt"),
        _ => None,
    }
}

fn describe_unreadable(stream: &Stream) -> String {
    match &*stream.codec_name {
        codec @ ("dvd_subtitle" | "dvb_subtitle" | "hdmv_pgs_subtitle" | "xsub") => {
            format!("{codec} subtitles are not text")
        }
        codec => {
            let codec = if codec.is_empty() { "unknown" } else { codec };
            format!(
                "ffmpeg cannot extract its subtitles ({codec} format); add them with --subtitle"
            )
        }
    }
}

/// Adds the source's text streams to `tracks`. A file replaces the stream that has its name.
/// Returns the streams by index, including the replaced ones.
pub(crate) fn add_embedded_tracks(
    tracks: &mut SubtitleTracks,
    source: &Source,
    origin: i64,
    options: &PackageOptions,
    notes: &mut Vec<String>,
) -> Result<BTreeMap<usize, FileStream>, MediaError> {
    let mut descriptions = BTreeMap::new();
    let mut streams = source.probe.list_streams("subtitle");
    // The plain name goes to a complete track rather than one with only the forced cues.
    streams.sort_by_key(|stream| stream.has_disposition("forced"));
    let directory = source.input.work.create_scratch()?;
    let mut invocation = source.input.add_to(Invocation::new_ffmpeg().add_options("-copyts"));
    let offsets = compute_extraction_offsets(origin);
    let (mut namer, mut outputs) = (StreamNamer::default(), Vec::new());
    for stream in streams {
        let (index, language) = (stream.index, stream.get_language());
        let copy_options = get_extraction_options(stream);
        if copy_options.is_none() && stream.codec_name != "mov_text" {
            notes.push(stream.describe_omission(&describe_unreadable(stream)));
            continue;
        }
        let description = stream.describe(String::new(), options.get_packaging_version());
        let mut name = namer.create_name(language, description.is_forced);
        descriptions.insert(index, FileStream { name: name.clone(), ..description });
        let omission = (tracks.contains_key(&name))
            .then(|| stream.describe_omission(&format!("a file provides {name}")));
        if omission.is_some() {
            if !options.keeps_shadowed_streams {
                notes.extend(omission);
                continue;
            }
            name += SHADOWED_STREAM_SUFFIX;
        }
        let paths = offsets.map(|offset| directory.path().join(format!("{index}-{offset}")));
        let mut edits = None;
        for (offset, path) in offsets.into_iter().zip(&paths) {
            if let Some(copy_options) = copy_options {
                invocation = invocation
                    .add_options(&format!("-map 0:{index} {copy_options}"))
                    .add_options(&format!("-output_ts_offset {offset}us"))
                    .add_output(path);
            } else {
                let version = options.get_packaging_version();
                edits = extract_text(&source.input, stream, offset, version, path)?;
            }
        }
        outputs.push((name, stream, paths, edits, omission));
    }
    if outputs.iter().any(|(_, stream, ..)| get_extraction_options(stream).is_some()) {
        invocation.add_options("-xerror").run("extracting subtitles")?;
    }
    for (name, stream, [path, shifted_path], edits, omission) in outputs {
        let description = format!("{} stream {}", stream.codec_name, stream.index);
        let shifted = Some((&*shifted_path, rescale(offsets[0], 1, 1000)));
        let result = read_track(&path, shifted, description, stream.get_language(), options);
        // A file is the remedy for a stream whose text is invalid.
        if omission.is_some() && matches!(result, Err(MediaError::Packaging(_))) {
            notes.extend(omission);
            continue;
        }
        let mut track = result?;
        track.cues = align_cues(track.cues, origin, edits.as_deref());
        track.title = get_display_title(&descriptions[&stream.index]).map(Into::into);
        tracks.insert(name, track);
    }
    Ok(descriptions)
}
