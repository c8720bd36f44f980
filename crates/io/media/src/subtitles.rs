//! Reads subtitle files and embedded text streams.

use std::{collections::BTreeMap, fs::File, io::Read, path::Path};

use blindcast_packaging::{
    INVENTORY_VERSION, PackagingError,
    language::{SHADOWED_STREAM_SUFFIX, get_display_title},
    rescale,
    subtitles::{
        Cue, MAX_DOCUMENT_LENGTH, ParsedSubtitles, ShiftedExtraction, align_cues,
        compute_extraction_offsets, has_film_times, parse_extracted_subtitles, parse_subtitles,
    },
};
use blindcast_title::FileStream;
use encoding_rs::Encoding;

use crate::{
    MediaError, PackageOptions, TrackFile, WorkDirectory, ffmpeg::Invocation, input::Input,
    inventory::create_inventory, mp4_text::extract_text, probe::Stream, source::Source,
    truncation::TruncationRules,
};

/// ffmpeg 5 takes such a stream for data.
pub(crate) const TTML_OMISSION: &str =
    "ffmpeg cannot read TTML subtitles; add them with --subtitle";

#[derive(Clone)]
pub(crate) struct SubtitleTrack {
    /// Whether the cues count from the start of the source's sound, as in most added files.
    pub(crate) has_audio_lead: bool,
    pub(crate) is_embedded: bool,
    pub(crate) language: Option<String>,
    pub(crate) title: Option<String>,
    pub(crate) cues: Vec<Cue>,
    encoding: &'static Encoding,
    /// Where the cues came from and what was repaired, for the uploader.
    pub(crate) origin: String,
}

/// Tracks by name.
pub(crate) type SubtitleTracks = BTreeMap<String, SubtitleTrack>;

/// Returns the text at `path`, its encoding, and whether it has invalid bytes. Bytes do not reveal
/// a legacy encoding, so none is guessed.
fn read_document(
    path: &Path,
    origin: &str,
    language: &str,
    options: &PackageOptions,
) -> Result<(String, &'static Encoding, bool), MediaError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_DOCUMENT_LENGTH + 1).read_to_end(&mut bytes))
        .map_err(|cause| MediaError::Unreadable { path: path.into(), cause })?;
    if bytes.len() as u64 > MAX_DOCUMENT_LENGTH {
        let cause = format!("the file is larger than {MAX_DOCUMENT_LENGTH} bytes");
        return Err(PackagingError::InvalidSubtitles { origin: origin.into(), cause }.into());
    }
    // Bytes below 128 can also be UTF-16 or ISO-2022-JP.
    let is_utf8 = options.prefers_utf8 && !bytes.is_ascii() && str::from_utf8(&bytes).is_ok();
    let encoding = options.find_subtitle_encoding(language).filter(|_| !is_utf8);
    let (text, encoding, has_invalid_bytes) = encoding.unwrap_or(encoding_rs::UTF_8).decode(&bytes);
    Ok((text.into_owned(), encoding, has_invalid_bytes))
}

/// Returns the text that packaging reads from the subtitle file `file`.
pub fn read_subtitle_text(
    file: &TrackFile,
    options: &PackageOptions,
) -> Result<String, MediaError> {
    Ok(read_document(&file.path, &format!("{:?}", file.path), &file.language, options)?.0)
}

/// Returns the cues of the subtitle file `file`, at its own times.
pub fn read_file_cues(file: &TrackFile, options: &PackageOptions) -> Result<Vec<Cue>, MediaError> {
    let TrackFile { language, path } = file;
    Ok(read_track(path, None, format!("{path:?}"), Some(language), options)?.cues)
}

/// Returns the cues of all text streams of the film at `path`, at its container's times.
pub fn read_stream_cues(path: &Path, options: &PackageOptions) -> Result<Vec<Cue>, MediaError> {
    let (work, version) = (WorkDirectory::create_temporary()?, options.get_packaging_version());
    let (input, notes) = (Input::open("film", path, &work)?, &mut Vec::new());
    let source = Source::scan(input, "video", version, TruncationRules::default(), notes)?;
    let (inventory, mut tracks) = (create_inventory(&source, &[], version)?, SubtitleTracks::new());
    add_embedded_tracks(&mut tracks, &source, &inventory, 0, options, notes)?;
    Ok(tracks.into_values().flat_map(|track| track.cues).collect())
}

/// Reads the cues at `path`. An embedded stream has `shifted`: the path and the `first_offset_ms` of a [`ShiftedExtraction`].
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
    let read_text = |path| read_document(path, &origin, tag, options);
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
        is_embedded: shifted.is_some(),
        language: language.map(Into::into),
        title: None,
        cues,
        encoding,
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

pub(crate) fn is_extractable(stream: &Stream) -> bool {
    get_extraction_options(stream).is_some() || stream.codec_name == "mov_text"
}

fn describe_unreadable(stream: &Stream) -> String {
    match &*stream.codec_name {
        codec @ ("dvd_subtitle" | "dvb_subtitle" | "hdmv_pgs_subtitle" | "xsub") => {
            format!("{codec} subtitles are not text")
        }
        "ttml" => TTML_OMISSION.into(),
        codec => {
            let codec = if codec.is_empty() { "unknown" } else { codec };
            format!(
                "ffmpeg cannot extract its subtitles ({codec} format); add them with --subtitle"
            )
        }
    }
}

/// Adds the text streams of `inventory` to `tracks`. A file replaces the stream that has its name.
/// Returns the encodings other than UTF-8 by language code.
pub(crate) fn add_embedded_tracks(
    tracks: &mut SubtitleTracks,
    source: &Source,
    inventory: &BTreeMap<usize, FileStream>,
    origin: i64,
    options: &PackageOptions,
    notes: &mut Vec<String>,
) -> Result<BTreeMap<String, String>, MediaError> {
    let directory = source.input.work.create_scratch()?;
    let mut invocation = source.input.add_to(Invocation::new_ffmpeg().add_options("-copyts"));
    let offsets = compute_extraction_offsets(origin);
    let mut outputs = Vec::new();
    for stream in source.probe.list_streams("subtitle") {
        let (index, copy_options) = (stream.index, get_extraction_options(stream));
        if !is_extractable(stream) {
            notes.push(stream.describe_omission(&describe_unreadable(stream)));
            continue;
        }
        let mut name = inventory[&index].name.clone();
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
    let mut encodings = BTreeMap::new();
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
        track.title = get_display_title(&inventory[&stream.index]).map(Into::into);
        if track.encoding != encoding_rs::UTF_8
            && options.get_packaging_version() >= INVENTORY_VERSION
        {
            encodings.insert(
                stream.get_language().unwrap_or("und").into(),
                track.encoding.name().into(),
            );
        }
        tracks.insert(name, track);
    }
    Ok(encodings)
}
