//! Packages a source's streams and an owner's track files, and describes the result.

use std::{io, path::Path};

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_packaging::{
    EXACT_CUT_VERSION, INVENTORY_VERSION, PACKAGING_VERSION, PackagingError, SegmentedTrack,
    UHD_VERSION,
    inventory::split_number,
    ladder::{DecoderSupport, EncodingTarget, Ladder},
    language::{SHADOWED_STREAM_SUFFIX, describe_track, get_display_title},
    number_duplicate_labels,
    plan::{Plan, SourceChapter, list_chapter_marks},
    subtitles::{create_segment, shift_cues},
    to_seconds,
};
use blindcast_title::{FilmOrigin, Metadata, Track, TrackKind};

use crate::{
    MediaError, PackageOptions, PackagingProgress, TrackFile, WorkDirectory,
    audio::{AudioPackager, AudioTrack},
    decode::decode_video,
    error::separate_copy_failure,
    input::Input,
    inventory::create_inventory,
    pool::create_pool,
    progress::{ProgressCallback, ProgressTracker},
    renditions::choose_renditions,
    source::{AudioStream, Film, Source, check_track_count, read_headers},
    spool::SpooledTrack,
    subtitles::{SubtitleTracks, add_embedded_tracks, read_files},
    truncation::TruncationRules,
    video::{VideoEncoder, copy_video},
};

/// Before packaging version 3, a dub starts with its first sample. It still does in such a title if
/// that moves it by at most this, which is one AAC frame, so that its chunks stay the same.
const VERSION_2_DUB_TOLERANCE: i64 = 25_000;

/// Studio ends a film with its picture if the sound lasts at most 100 ms longer. ffmpeg can count
/// one more AAC frame.
const MAX_OMITTED_AUDIO_TAIL: i64 = 125_000;

/// A timeline has milliseconds, and the end of an edit list commonly a unit of 1/600 s.
const PICTURE_END_TOLERANCE: i64 = 3000;

/// A film whose segments can be read in any order and from any thread.
pub struct PackagedFilm {
    pub metadata: Metadata,
    /// One line for the uploader about each stream: copied, re-encoded or left out, and why.
    pub notes: Vec<String>,
    /// The tracks from audio files that `PackageOptions::repaired_dub_version` can change.
    pub versioned_dubs: Vec<String>,
    tracks: Vec<TrackContent>,
    /// Holds the encoded samples of `tracks`.
    _work: WorkDirectory,
}

enum TrackContent {
    Samples(SpooledTrack),
    Subtitles(Vec<Vec<u8>>),
}

/// Packages the film at `path`, and repeats no step that an earlier run finished in `work`.
///
/// The result depends only on the inputs and on the version of ffmpeg.
pub fn package_film(
    path: &Path,
    options: &PackageOptions,
    work: &WorkDirectory,
    report_progress: &(dyn Fn(PackagingProgress) + Sync),
) -> Result<PackagedFilm, MediaError> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = create_pool(core_count)?;
    let input = Input::open("film", path, work)?;
    let (mut files, mut notes) = (TrackFiles::read(options)?, Vec::new());
    let version = options.get_packaging_version();
    let rules = TruncationRules { is_strict: version >= INVENTORY_VERSION, film_duration: None };
    let film = pool.install(|| {
        let source = Source::scan(input, "video", version, rules, &mut notes)?;
        files.scan_audio(options, work, source.get_scanned_duration())?;
        package_source(&source, options, &mut files, notes, report_progress)
    });
    film.and_then(|film| film.add_track_files(files, options, report_progress)).inspect_err(
        |error| {
            // A later run must not resume from the step that was refused.
            if matches!(
                error,
                MediaError::Mismatch(_) | MediaError::Packaging(PackagingError::MalformedMp4(_))
            ) {
                work.remove();
            }
        },
    )
}

/// Fails if the headers of the film at `path` are unusable.
pub fn check_film(path: &Path) -> Result<(), MediaError> {
    let work = WorkDirectory::create_temporary()?;
    read_headers(&Input::open("film", path, &work)?, "video").map(drop)
}

/// Fails if a subtitle file of `options` is unusable.
pub fn check_subtitles(options: &PackageOptions) -> Result<(), MediaError> {
    check_track_count(options.subtitles.len())?;
    read_files(options).map(drop)
}

/// Packages the subtitle and audio files of `options` for the existing title that `metadata`
/// describes. The result has that title's name, timeline and chapters, and only the new tracks.
pub fn package_tracks(
    metadata: &Metadata,
    options: &PackageOptions,
) -> Result<PackagedFilm, MediaError> {
    let work = WorkDirectory::create_temporary()?;
    let mut files = TrackFiles::read(options)?;
    files.scan_audio(options, &work, metadata.timeline.get_duration_ms() as i64 * 1000)?;
    let metadata = Metadata { tracks: Vec::new(), ..metadata.clone() };
    let (notes, versioned_dubs, tracks) = Default::default();
    PackagedFilm { metadata, notes, versioned_dubs, tracks, _work: work }.add_track_files(
        files,
        options,
        &|_| (),
    )
}

/// The owner's additional tracks. They are read first, so that a bad one wastes no encoding.
struct TrackFiles<'a> {
    subtitles: SubtitleTracks,
    /// Each file with its language and the notes of its scan.
    audio: Vec<(&'a str, Source, Vec<String>)>,
}

impl<'a> TrackFiles<'a> {
    /// Reads only the subtitles.
    fn read(options: &PackageOptions) -> Result<Self, MediaError> {
        check_track_count(options.subtitles.len() + options.audio.len())?;
        Ok(Self { subtitles: read_files(options)?, audio: Vec::new() })
    }

    fn scan_audio(
        &mut self,
        options: &'a PackageOptions,
        work: &WorkDirectory,
        film_duration: i64,
    ) -> Result<(), MediaError> {
        let rules = TruncationRules {
            is_strict: options.repaired_dub_version.is_none(),
            film_duration: Some(film_duration),
        };
        for TrackFile { language, path } in &options.audio {
            let name = format!("audio:{language}");
            if self.audio.iter().any(|(other, ..)| other == language) {
                return Err(MediaError::DuplicateTrack { name });
            }
            let (input, mut notes) = (Input::open(&name, path, work)?, Vec::new());
            let version = options.get_packaging_version();
            let source = Source::scan(input, "audio", version, rules, &mut notes)?;
            self.audio.push((language, source, notes));
        }
        Ok(())
    }
}

/// Returns the video, audio and renditions of `source`, and adds its subtitles to `files`.
fn package_source(
    source: &Source,
    options: &PackageOptions,
    files: &mut TrackFiles,
    notes: Vec<String>,
    report_progress: ProgressCallback,
) -> Result<PackagedFilm, MediaError> {
    if source.allows_single_pass(options.get_packaging_version()) {
        let subtitles = files.subtitles.clone();
        let result = package_streams(source, options, files, notes.clone(), true, report_progress);
        if let Ok(film) = separate_copy_failure(result)? {
            return Ok(film);
        }
        files.subtitles = subtitles;
    }
    package_streams(source, options, files, notes, false, report_progress)
}

/// With `is_single_pass`, it fails with `Mismatch` or `ProgramFailed` unless the video is what its
/// keyframes and packets suggest.
fn package_streams(
    source: &Source,
    options: &PackageOptions,
    files: &mut TrackFiles,
    mut notes: Vec<String>,
    is_single_pass: bool,
    report_progress: ProgressCallback,
) -> Result<PackagedFilm, MediaError> {
    let mut film = source.decode_film(
        options.get_packaging_version(),
        is_single_pass,
        &mut notes,
        report_progress,
    )?;
    let audio_lead_ms =
        options.audio_lead_ms.unwrap_or_else(|| source.measure_audio_lead_ms(&film));
    notes.extend(describe_audio_lead("audio", audio_lead_ms));
    let streams = create_inventory(source, &film.audio, film.packaging_version)?;
    film.audio.sort_by_key(|audio| split_number(&streams[&audio.stream.index].name).1);
    if film.packaging_version >= INVENTORY_VERSION {
        source.apply_channel_orders(&mut film.audio)?;
    }
    let origin = film.container_origin;
    let subtitle_encodings =
        add_embedded_tracks(&mut files.subtitles, source, &streams, origin, options, &mut notes)?;
    let subtitles = streams.values().filter(|stream| !stream.is_audio());
    let subtitle_streams = subtitles.map(|stream| stream.name.clone()).collect();
    notes.extend(source.list_other_streams());
    let chapters = source.list_chapters(film.packaging_version, &mut notes)?;
    let VideoPlan { plan, copy, mark_count } =
        plan_with_saved_end(source, &mut film, &chapters, options, &mut notes)?;
    if let dropped_count @ 1.. = chapters.len() - mark_count {
        notes.push(format!("chapters: {dropped_count} left out as too short or past the end"));
    }

    let mut encoder = VideoEncoder::new(&film);
    if is_single_pass
        && let Err(reason) = &copy
        && !encoder.can_verify_frames()
    {
        return Err(MediaError::Mismatch(reason.clone()));
    }
    let mut audio = AudioPackager::copy_streams(
        film.input,
        &film.audio,
        film.container_origin,
        &plan,
        film.packaging_version,
    )?;
    if film.packaging_version >= EXACT_CUT_VERSION {
        audio.set_edits(source.list_audio_edits(&film.audio)?);
    }
    let ladder = Ladder::new(encoder.get_source_size(), &plan);
    let main = match &copy {
        Ok(track) => {
            notes.push(format!("video: copied ({})", film.video.stream.codec_name));
            let peak_bit_s =
                track.table.measure_peak_bit_s(&plan.to_timeline(), film.packaging_version)?;
            EncodingTarget {
                size: film.video.decoded.runs[0].1.size,
                peak_bit_s,
                is_rendition: false,
                is_hdr: track.table.get_header().is_hdr(),
            }
        }
        Err(reason) => {
            let target @ EncodingTarget { size: [width, height], .. } =
                ladder.create_main_target(encoder.is_source_hdr(), film.packaging_version);
            let codec = if target.is_hdr { "10-bit HEVC" } else { "H.264" };
            notes.push(format!(
                "video: re-encoded as {codec} at {width}x{height}, because {reason}"
            ));
            notes.extend(
                encoder.list_alterations(target).iter().map(|text| format!("video: {text}")),
            );
            target
        }
    };
    for (index, AudioStream { stream, .. }) in film.audio.iter().enumerate() {
        notes.push(format!("{}: {}", streams[&stream.index].name, audio.describe_stream(index)));
    }
    let default_sides =
        ladder.list_default_sides(main.peak_bit_s, audio.get_max_bit_s(), film.packaging_version);
    let support = match &copy {
        Ok(track) => DecoderSupport::from_codec(&track.table.get_header().get_video_codec()?),
        Err(_) if main.is_hdr => DecoderSupport::Limited,
        Err(_) => DecoderSupport::Universal,
    };
    let renditions = choose_renditions(options, &ladder, default_sides, support, &mut notes);
    if main.is_hdr {
        notes.push("video: keeps its HDR, and its renditions are tone-mapped to SDR".into());
    }
    let file_count = files.audio.len() + files.subtitles.len();
    check_track_count(1 + film.audio.len() + renditions.len() + file_count)?;

    let mut targets = Vec::from_iter(copy.is_err().then_some(main));
    targets.extend(renditions.iter().map(|(_, target)| target));
    if is_single_pass && targets.is_empty() {
        let frame_count = film.video.decoded.times.len() as f64;
        let tracker = ProgressTracker::new("Analyzing", frame_count, report_progress);
        let actual = tracker.track_step(frame_count, |report_ratio| {
            let report_count = &mut |count| report_ratio(count as f64 / frame_count);
            decode_video(film.input, film.video.stream, false, report_count)
        })?;
        film.video.decoded.verify_frames(&actual)?;
    }
    // Earlier versions keep their seeks, so that a repair runs the commands that made its chunks.
    let seeks_exactly =
        copy.is_ok() && source.probe.format.has_index() && film.packaging_version >= UHD_VERSION;
    encoder.read_hdr_metadata(&targets)?;
    let total_cost = encoder.estimate_cost(&targets) + audio.estimate_cost();
    let tracker = ProgressTracker::new("Encoding", total_cost, report_progress);
    let (audio_tracks, encoded_tracks) = rayon::join(
        || audio.finish(&tracker),
        || encoder.encode_tracks(&plan, &targets, seeks_exactly, &tracker),
    );
    let mut video_tracks = copy.into_iter().chain(encoded_tracks?);

    let file_stem = source.input.original_path.file_stem().unwrap_or_default().to_string_lossy();
    let name = options.name.as_deref().or(source.probe.format.tags.get_text("title"));
    let metadata = Metadata {
        name: name.unwrap_or(&file_stem).into(),
        packaging_version: options.get_packaging_version(),
        origin: Some(FilmOrigin {
            subtitle_streams,
            subtitle_encodings,
            streams: streams.values().cloned().collect(),
            ..FilmOrigin::from_audio_lead(audio_lead_ms)
        }),
        chapter_sources: Vec::new(),
        timeline: plan.to_timeline(),
        chapters: plan.chapters,
        tracks: Vec::new(),
    };
    let mut output = PackagedFilm {
        metadata,
        notes,
        versioned_dubs: Vec::new(),
        tracks: Vec::new(),
        _work: film.input.work.clone(),
    };
    let main_track = video_tracks.next().expect("the main track is copied or encoded");
    output.add_video_track("video".into(), main.size, main_track)?;
    for (audio, track) in film.audio.iter().zip(audio_tracks?) {
        let stream = &streams[&audio.stream.index];
        let (language, title) = (stream.language.as_deref(), get_display_title(stream));
        output.add_audio_track(stream.name.clone(), language, title, track)?;
    }
    for ((name, target), track) in renditions.into_iter().zip(video_tracks) {
        output.add_video_track(name, target.size, track)?;
    }
    output.notes.extend(describe_separate_channels(&output.metadata));
    Ok(output)
}

struct VideoPlan {
    plan: Plan,
    /// The copied video, or the reason why it must be encoded.
    copy: Result<SpooledTrack, String>,
    /// The source's chapters that `plan` has.
    mark_count: usize,
}

fn plan_video(
    source: &Source,
    film: &Film,
    chapters: &[SourceChapter],
) -> Result<VideoPlan, MediaError> {
    let marks = list_chapter_marks(
        chapters.into(),
        film.container_origin,
        film.duration,
        film.packaging_version,
    );
    let (plan, copy) = match copy_video(film, &marks)? {
        Ok((plan, track)) => (plan, Ok(track)),
        Err(reason) => {
            let plan = Plan::create(
                &VideoEncoder::new(film).list_cut_points(),
                &marks,
                film.packaging_version,
            );
            (plan.map_err(|cause| source.create_unsupported_error(cause))?, Err(reason))
        }
    };
    Ok(VideoPlan { plan, copy, mark_count: marks.len() })
}

/// Shortens `film` to its picture if only a short audio tail distinguishes its duration from the
/// saved one. Either result has a duration that yields the same result in a repair.
fn plan_with_saved_end(
    source: &Source,
    film: &mut Film,
    chapters: &[SourceChapter],
    options: &PackageOptions,
    notes: &mut Vec<String>,
) -> Result<VideoPlan, MediaError> {
    let (whole, duration) = (plan_video(source, film, chapters)?, film.duration);
    let Some(saved_ms) = options.saved_duration_ms else { return Ok(whole) };
    let has_saved_end = |video: &VideoPlan| video.plan.to_timeline().get_duration_ms() == saved_ms;
    let saved_duration = saved_ms as i64 * 1000;
    if (saved_duration - film.picture_duration).abs() <= PICTURE_END_TOLERANCE
        && (1..=MAX_OMITTED_AUDIO_TAIL).contains(&(duration - film.picture_duration))
        && (1..duration).contains(&saved_duration)
        && !has_saved_end(&whole)
    {
        film.duration = saved_duration;
        let shortened = plan_video(source, film, chapters)?;
        if has_saved_end(&shortened) {
            notes.push(format!(
                "audio: the {:.3} s after the last frame are left out, so that the title keeps its duration",
                to_seconds(duration - saved_duration)
            ));
            return Ok(shortened);
        }
        film.duration = duration;
    }
    Ok(whole)
}

fn describe_audio_lead(track_name: &str, lead_ms: u32) -> Option<String> {
    let lead_s = f64::from(lead_ms) / 1000.0;
    (lead_ms > 0)
        .then(|| format!("{track_name}: the {lead_s:.3} s before the first frame are left out"))
}

/// Warns about a master that stores each channel of one mix as a stream.
fn describe_separate_channels(metadata: &Metadata) -> Option<String> {
    let tracks: Vec<_> = metadata.tracks.iter().filter(|track| track.is_audio()).collect();
    let is_mono_of_one_language = |track: &&Track| {
        matches!(track.kind, TrackKind::Audio { channel_count: 1, .. })
            && track.language == tracks[0].language
    };
    (tracks.len() > 1 && tracks.iter().all(is_mono_of_one_language)).then(|| {
        format!(
            "audio: the {} mono streams are separate tracks, of which viewers hear one; if they \
             are channels of one mix, merge them first with ffmpeg's amerge filter",
            tracks.len()
        )
    })
}

impl PackagedFilm {
    fn add_video_track(
        &mut self,
        name: String,
        size: [u32; 2],
        samples: SpooledTrack,
    ) -> Result<(), MediaError> {
        self.metadata.tracks.push(samples.table.describe_video(name, size, &self.metadata)?);
        self.tracks.push(TrackContent::Samples(samples));
        Ok(())
    }

    fn add_audio_track(
        &mut self,
        name: String,
        language: Option<&str>,
        title: Option<&str>,
        AudioTrack { codec, channel_count, samples }: AudioTrack,
    ) -> Result<(), MediaError> {
        let peak_bit_s = samples
            .table
            .measure_peak_bit_s(&self.metadata.timeline, self.metadata.packaging_version)?;
        let channel_count = channel_count as u8;
        let kind = TrackKind::Audio { codec, peak_bit_s, channel_count };
        self.metadata.tracks.push(describe_track(name, language, title, kind));
        self.tracks.push(TrackContent::Samples(samples));
        Ok(())
    }

    fn add_track_files(
        mut self,
        files: TrackFiles,
        options: &PackageOptions,
        report_progress: ProgressCallback,
    ) -> Result<Self, MediaError> {
        let plan = Plan::from_metadata(&self.metadata);
        let version = self.metadata.packaging_version;
        for (language, source, mut notes) in files.audio {
            let name = format!("audio:{language}");
            let mut streams = source.decode_audio(&mut notes, &mut |_| ())?;
            // An edit keeps its title's packaging version, and must be able to correct a dub.
            let dub_version = options.repaired_dub_version.unwrap_or(PACKAGING_VERSION);
            if options.repaired_dub_version.is_none() {
                source.check_decoded_end(&streams[0])?;
            }
            if dub_version >= INVENTORY_VERSION {
                source.apply_channel_orders(&mut streams[..1])?;
            }
            let omissions = streams[1..].iter().map(|audio| {
                audio
                    .stream
                    .describe_omission("a file provides one track; merge mono channels first")
            });
            notes.extend(omissions);
            let (start, mut origin) =
                (streams[0].get_start(), source.find_dub_origin(&streams, version)?);
            // A start after the film's end is a time of day or a timecode, not a delay.
            if start - origin >= plan.get_duration()
                || (version < 3 && (start - origin).abs() <= VERSION_2_DUB_TOLERANCE)
            {
                origin = start;
            }
            if start - origin > VERSION_2_DUB_TOLERANCE {
                notes
                    .push(format!("starts at {:.3} s, as in its file", to_seconds(start - origin)));
            }
            // A file with a picture is aligned by its first frame.
            let lead_ms = source.find_video().map_or(self.metadata.get_audio_lead_ms(), |_| 0);
            origin += i64::from(lead_ms) * 1000;
            let mut audio =
                AudioPackager::copy_streams(&source.input, &streams[..1], origin, &plan, version)?;
            let edits = source.list_audio_edits(&streams[..1])?;
            if !edits[0].is_empty() || streams[0].decoded.speaker_channels.is_some() {
                self.versioned_dubs.push(name.clone());
            }
            if dub_version >= EXACT_CUT_VERSION {
                audio.set_edits(edits);
            }
            notes.insert(0, audio.describe_stream(0));
            self.notes.extend(notes.iter().map(|note| format!("{name}: {note}")));
            self.notes.extend(describe_audio_lead(&name, lead_ms));
            let [actual_s, expected_s] =
                [streams[0].scan.end_time - origin, plan.get_duration()].map(to_seconds);
            if (actual_s - expected_s).abs() > 1.0 {
                self.notes.push(format!(
                    "{name}: its {actual_s:.1} s were cut or padded to the film's {expected_s:.1} s"
                ));
            }
            let tracker = ProgressTracker::new("Encoding", audio.estimate_cost(), report_progress);
            self.add_audio_track(name, Some(language), None, audio.finish(&tracker)?.remove(0))?;
        }
        self.add_subtitle_tracks(files.subtitles, options)?;
        number_duplicate_labels(&mut self.metadata.tracks);
        Ok(self)
    }

    fn add_subtitle_tracks(
        &mut self,
        subtitles: SubtitleTracks,
        options: &PackageOptions,
    ) -> Result<(), MediaError> {
        let mut subtitles = Vec::from_iter(subtitles);
        // A stream that a file then replaces must not change the numbers in the other labels.
        subtitles.sort_by_key(|(name, _)| name.ends_with(SHADOWED_STREAM_SUFFIX));
        for (name, mut track) in subtitles {
            if track.has_audio_lead {
                let lead_ms = options.subtitle_leads_ms.get(&name).copied();
                let lead_ms = lead_ms.unwrap_or(self.metadata.get_audio_lead_ms());
                track.cues = shift_cues(track.cues, -i64::from(lead_ms));
                self.notes.extend(describe_audio_lead(&name, lead_ms));
            }
            let segments = (0..self.metadata.chapters.len())
                .map(|index| create_segment(&track.cues, self.metadata.get_chapter_times_ms(index)))
                .collect::<Result<_, _>>();
            let segments = match segments {
                Err(error) if track.is_embedded => {
                    self.notes
                        .push(format!("{name}: {} is left out, because {error}", track.origin));
                    continue;
                }
                segments => segments?,
            };
            self.tracks.push(TrackContent::Subtitles(segments));
            let duration_ms = self.metadata.timeline.get_duration_ms() as i64;
            let cue_count = track.cues.partition_point(|cue| cue.start_ms < duration_ms);
            let mut note = format!("{name}: {cue_count} cues from {}", track.origin);
            if let late_count @ 1.. = track.cues.len() - cue_count {
                note += &format!("; {late_count} left out, because they start after the film ends");
            }
            self.notes.push(note);
            let (language, title) = (track.language.as_deref(), track.title.as_deref());
            self.metadata.tracks.push(describe_track(name, language, title, TrackKind::Subtitle));
        }
        Ok(())
    }

    /// Returns the sample table of a video or audio track.
    ///
    /// Like the other accessors, it panics on an index that `metadata` does not describe.
    pub fn get_table(&self, track: TrackIndex) -> Option<&SegmentedTrack> {
        match &self.tracks[usize::from(track.0)] {
            TrackContent::Samples(samples) => Some(&samples.table),
            TrackContent::Subtitles(_) => None,
        }
    }

    /// Returns the CMAF header of `track`, which is empty for subtitles.
    pub fn get_initialization(&self, track: TrackIndex) -> Vec<u8> {
        self.get_table(track).map_or(Vec::new(), SegmentedTrack::create_initialization)
    }

    pub fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize {
        match &self.tracks[usize::from(track.0)] {
            TrackContent::Samples(samples) => samples.table.get_segment_length(segment.0 as usize),
            TrackContent::Subtitles(segments) => segments[segment.0 as usize].len(),
        }
    }

    pub fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>> {
        match &self.tracks[usize::from(track.0)] {
            TrackContent::Samples(samples) => samples.read_segment(segment.0 as usize),
            TrackContent::Subtitles(segments) => Ok(segments[segment.0 as usize].clone()),
        }
    }
}
