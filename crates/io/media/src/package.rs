//! Runs a source's jobs and describes the result.

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::atomic::{AtomicI64, Ordering},
};

use blindcast_format::{MAX_TRACK_COUNT, SegmentIndex, TrackIndex};
use blindcast_title::{Metadata, Timeline, Track, TrackKind};
use rayon::prelude::*;

use crate::{
    MAX_SEGMENT_LENGTH, MediaError, PACKAGING_VERSION, PackageOptions,
    error::check_limit,
    language::{convert_to_bcp47, get_language_name},
    plan::Plan,
    probe::Probe,
    source::{Source, TrackFormat, TrackJob},
    spool::{Spool, SpooledTrack},
    subtitles::{
        create_segment,
        tracks::{SubtitleTracks, add_embedded_tracks, read_files},
    },
};

/// Concurrent ffmpeg processes. An encoder of 1080p video takes about 300 MB.
const MAX_PROCESS_COUNT: usize = 16;

/// A film whose segments can be read in any order and from any thread.
pub struct PackagedFilm {
    pub metadata: Metadata,
    /// One line for the uploader about each stream: copied, re-encoded or left out, and why.
    pub notes: Vec<String>,
    spool: Spool,
    tracks: Vec<TrackContent>,
}

enum TrackContent {
    Samples(SpooledTrack),
    Subtitles(Vec<Vec<u8>>),
}

/// Packages the film at `path`. `report_progress` receives the completed share, from 0 to 1.
///
/// The result depends only on the inputs and on the version of ffmpeg. It occupies about the
/// film's size in the directory for temporary files until it is dropped.
pub fn package_film(
    path: &Path,
    options: &PackageOptions,
    report_progress: &(dyn Fn(f64) + Sync),
) -> Result<PackagedFilm, MediaError> {
    let probe = Probe::read(path)?;
    let mut subtitles = read_files(&options.subtitles)?;
    let source = Source::scan(path, &probe)?;
    let renditions: BTreeSet<_> = options.renditions.iter().copied().collect();
    let renditions: Vec<_> = renditions.into_iter().rev().collect();
    let mut notes = Vec::new();
    let (plan, jobs) = source.plan_tracks(&renditions, &mut notes)?;
    add_embedded_tracks(&mut subtitles, path, &probe, source.origin, &mut notes)?;
    let track_count = jobs.len() + subtitles.len();
    check_limit("the track count", track_count as u64, MAX_TRACK_COUNT as u64)?;

    let spool = Spool::create()?;
    let (descriptions, tracks) = run_jobs(jobs, &plan, &spool, report_progress)?;
    let name = options.name.as_deref().or(probe.format.tags.get_text("title"));
    let file_stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let metadata = Metadata {
        name: name.unwrap_or(&file_stem).into(),
        packaging_version: PACKAGING_VERSION,
        timeline: plan.to_timeline(),
        chapters: plan.chapters,
        tracks: descriptions,
    };
    let mut film = PackagedFilm { metadata, notes, spool, tracks };
    film.add_subtitle_tracks(subtitles)?;
    number_duplicate_labels(&mut film.metadata.tracks);
    Ok(film)
}

fn run_jobs(
    jobs: Vec<TrackJob>,
    plan: &Plan,
    spool: &Spool,
    report_progress: &(dyn Fn(f64) + Sync),
) -> Result<(Vec<Track>, Vec<TrackContent>), MediaError> {
    let is_video = |job: &TrackJob| matches!(job.format, TrackFormat::Video { .. });
    let total = plan.get_duration() * jobs.iter().filter(|job| is_video(job)).count() as i64;
    let completed = AtomicI64::new(0);
    let timeline = plan.to_timeline();
    let run_job = |mut job: TrackJob| {
        let action = format!("packaging stream {} as {}", job.stream.index, job.name);
        let counts_as_progress = is_video(&job);
        let add_progress = |duration| {
            if counts_as_progress {
                let completed = completed.fetch_add(duration, Ordering::Relaxed) + duration;
                report_progress((completed as f64 / total as f64).min(1.0));
            }
        };
        let runs = (std::mem::take(&mut job.parts).into_par_iter().with_max_len(1))
            .map(|(invocation, time)| {
                spool.capture_samples(invocation, &action, time, &add_progress)
            })
            .collect::<Result<_, _>>()?;
        let track = SpooledTrack::cut_segments(runs, plan.get_segment_starts())?;
        Ok((describe_track(job, &track, &timeline)?, TrackContent::Samples(track)))
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(core_count.min(MAX_PROCESS_COUNT));
    let pool = pool.build().map_err(io::Error::other)?;
    pool.install(|| jobs.into_par_iter().with_max_len(1).map(run_job).collect())
}

fn describe_track(
    job: TrackJob,
    track: &SpooledTrack,
    timeline: &Timeline,
) -> Result<Track, MediaError> {
    let TrackJob { name, stream, format, .. } = job;
    let mut peak_bit_s = 0;
    for (segment, times_ms) in timeline.iter().enumerate() {
        let length = track.get_segment_length(segment) as u64;
        let subject = format!("the size in bytes of segment {segment} of {name}");
        check_limit(&subject, length, MAX_SEGMENT_LENGTH)?;
        // A short last segment that is mostly a keyframe does not represent the track.
        let duration_ms = (times_ms.end - times_ms.start).max(1000);
        peak_bit_s = peak_bit_s.max((length * 8000 / duration_ms) as u32);
    }
    Ok(match format {
        TrackFormat::Video { size: [width, height] } => {
            let codec = track.get_header().get_video_codec()?;
            let kind = TrackKind::Video { codec, peak_bit_s, width, height };
            Track { name, label: format!("{}p", width.min(height)), language: None, kind }
        }
        TrackFormat::Audio { codec, channel_count } => {
            let channel_count = channel_count as u8;
            let kind = TrackKind::Audio { codec: codec.into(), peak_bit_s, channel_count };
            let language = stream.get_language();
            let label = create_label(language, stream.tags.get_text("title"), "Audio");
            Track { name, label, language: language.map(convert_to_bcp47), kind }
        }
    })
}

fn create_label(language: Option<&str>, title: Option<&str>, default_label: &str) -> String {
    match (language.map(get_language_name), title) {
        (Some(language), Some(title)) if !title.contains(&language) => {
            format!("{language} ({title})")
        }
        (_, Some(title)) => title.into(),
        (language, None) => language.unwrap_or_else(|| default_label.into()),
    }
}

/// HLS requires distinct names within the tracks of one kind.
fn number_duplicate_labels(tracks: &mut [Track]) {
    let mut used_labels = BTreeSet::new();
    for track in tracks {
        let base = track.label.clone();
        let mut number = 1;
        while !used_labels.insert((track.is_subtitle(), track.label.clone())) {
            number += 1;
            track.label = format!("{base} {number}");
        }
    }
}

impl PackagedFilm {
    fn add_subtitle_tracks(&mut self, subtitles: SubtitleTracks) -> Result<(), MediaError> {
        for (name, track) in subtitles {
            let segments = (0..self.metadata.chapters.len())
                .map(|index| create_segment(&track.cues, self.metadata.get_chapter_times_ms(index)))
                .collect::<Result<_, _>>()?;
            self.tracks.push(TrackContent::Subtitles(segments));
            let duration_ms = self.metadata.timeline.get_duration_ms() as i64;
            let cue_count = track.cues.partition_point(|cue| cue.start_ms < duration_ms);
            let mut note = format!("{name}: {cue_count} cues from {}", track.origin);
            if let late_count @ 1.. = track.cues.len() - cue_count {
                note += &format!("; {late_count} left out, because they start after the film ends");
            }
            self.notes.push(note);
            let language = track.language.as_deref();
            let label = create_label(language, track.title.as_deref(), "Subtitles");
            let (language, kind) = (language.map(convert_to_bcp47), TrackKind::Subtitle);
            self.metadata.tracks.push(Track { name, label, language, kind });
        }
        Ok(())
    }

    /// Returns the CMAF header of `track`, which is empty for subtitles.
    ///
    /// Like the other accessors, it panics on an index that `metadata` does not describe.
    pub fn get_initialization(&self, track: TrackIndex) -> Vec<u8> {
        match &self.tracks[usize::from(track.0)] {
            TrackContent::Samples(samples) => samples.create_initialization(),
            TrackContent::Subtitles(_) => Vec::new(),
        }
    }

    pub fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize {
        match &self.tracks[usize::from(track.0)] {
            TrackContent::Samples(samples) => samples.get_segment_length(segment.0 as usize),
            TrackContent::Subtitles(segments) => segments[segment.0 as usize].len(),
        }
    }

    pub fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>> {
        match &self.tracks[usize::from(track.0)] {
            TrackContent::Samples(samples) => samples.read_segment(&self.spool, segment.0 as usize),
            TrackContent::Subtitles(segments) => Ok(segments[segment.0 as usize].clone()),
        }
    }
}
