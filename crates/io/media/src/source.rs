//! Everything that is known about a source file before any of it is copied or encoded.

use std::{
    fs::File,
    io::{BufReader, ErrorKind},
};

use blindcast_format::MAX_TRACK_COUNT;
use blindcast_packaging::{
    PackagingError, SECOND, UHD_VERSION,
    channels::read_reordered_channels,
    check_limit,
    checks::MAX_CHAPTER_COUNT,
    language::{convert_to_bcp47, convert_to_container_code},
    matroska::{DefaultEdition, read_chapters, read_picture_crop},
    mp4::{Edit, MovieTrack, read_first_fragment_time, read_movie_tracks},
    plan::{SourceChapter, compute_audio_lead_ms},
    to_seconds,
    zero_fill::{Interruption, find_interruption},
};
use tempfile::TempDir;

use crate::{
    MediaError,
    audio::is_unlabeled,
    decode::{
        DecodedAudio, DecodedVideo, decode_audio, decode_video, find_first_frame_time,
        read_bitstream_orientation,
    },
    input::Input,
    join::{
        check_codec_changes, check_stream_changes, describe_late_stream, join_recordings,
        list_unlisted_streams,
    },
    picture::Orientation,
    probe::{Probe, Stream},
    progress::{ProgressCallback, ProgressTracker},
    scan::{FileScan, StreamScan, check_duration, scan_packets},
    subtitles::TTML_OMISSION,
    truncation::TruncationRules,
};

/// Audio that starts earlier than this before the video is part of the film, not encoder delay.
const MAX_AUDIO_LEAD: i64 = SECOND / 4;

/// A damaged stream is incomplete if it has packets this much after its last decodable frame.
const MAX_UNDECODED_TAIL: i64 = 2 * SECOND;

/// The delays that frame reordering explains. A shorter one is a rounding error.
const REORDERING_DELAYS: std::ops::RangeInclusive<i64> = SECOND / 500..=2 * SECOND;

/// ffmpeg fills an empty edit that follows media with the track's start, even if that is hidden.
/// An edit this short only pads a track to the movie's duration.
const MAX_EDIT_GAP: i64 = SECOND / 10;

/// Approximate CPU time to decode an audio packet, relative to a video frame.
const AUDIO_PACKET_COST: f64 = 0.02;

/// A file whose packets have been read, and whose clock does not jump.
pub(crate) struct Source {
    pub(crate) input: Input,
    pub(crate) probe: Probe,
    /// Index of the default stream of the kind that was asked for.
    primary_index: usize,
    scans: Vec<StreamScan>,
    unlisted_count: usize,
    /// The demuxer's first message about damaged data.
    damage: Option<String>,
    /// Holds `input` if it is a remux of the original file.
    _remux_directory: Option<TempDir>,
}

pub(crate) struct DecodedStream<'a, T> {
    pub(crate) stream: &'a Stream,
    pub(crate) scan: &'a StreamScan,
    pub(crate) decoded: T,
}

pub(crate) type VideoStream<'a> = DecodedStream<'a, DecodedVideo>;
pub(crate) type AudioStream<'a> = DecodedStream<'a, DecodedAudio>;

/// A source with video, decoded from start to end.
pub(crate) struct Film<'a> {
    pub(crate) input: &'a Input,
    pub(crate) video: VideoStream<'a>,
    /// The default stream first.
    pub(crate) audio: Vec<AudioStream<'a>>,
    /// Source time of the film's start, as ffmpeg reports the times of the video.
    pub(crate) origin: i64,
    /// The same instant in the times of the other streams and the chapters.
    pub(crate) container_origin: i64,
    pub(crate) duration: i64,
    /// Up to the end of the last frame, which the sound can outlast.
    pub(crate) picture_duration: i64,
    pub(crate) packaging_version: u32,
}

impl Source {
    /// Reads the packets of `input`, which must have a stream of `codec_type`.
    pub(crate) fn scan(
        input: Input,
        codec_type: &str,
        packaging_version: u32,
        rules: TruncationRules,
        notes: &mut Vec<String>,
    ) -> Result<Self, MediaError> {
        let mut source =
            Self::scan_packets(input, codec_type, rules)?.check_zero_fill(packaging_version)?;
        if packaging_version >= 3 && source.probe.format.is_mp4() {
            source.apply_movie_tracks(codec_type)?;
        }
        if source.probe.format.allows_clock_jumps() {
            check_stream_changes(&source.probe, &source.scans)
                .map_err(|cause| source.create_unsupported_error(cause))?;
        }
        if packaging_version >= 3 && codec_type == "video" {
            notes.extend(source.probe.exclude_other_programs(source.primary_index));
        }
        let Self { input, probe, scans, primary_index, .. } = &source;
        let clock_runs = &scans[*primary_index].clock_runs;
        if probe.format.format_name == "mpegts" {
            let streams = probe.list_streams("audio").into_iter().chain(source.find_video());
            check_codec_changes(input, streams)?;
        }
        if source.unlisted_count > 0 {
            for kind in list_unlisted_streams(input, *primary_index, source.unlisted_count)? {
                let is_only_audio = kind == "audio" && probe.list_streams("audio").is_empty();
                let may_be_track = !matches!(&*kind, "subtitle" | "data");
                if is_only_audio || (may_be_track && clock_runs.len() > 1) {
                    return Err(source.create_unsupported_error(describe_late_stream(&kind)));
                }
                notes.push(format!(
                    "{kind} stream: left out, because it starts long after the others"
                ));
            }
        }
        let [first_run, _, ..] = &clock_runs[..] else { return Ok(source.report_damage(notes)) };
        let time_s = to_seconds(first_run.times.end - first_run.times.start);
        if !probe.format.allows_clock_jumps() {
            return Err(MediaError::TimestampRestart { path: input.path.clone(), time_s });
        }
        let streams = source.list_joinable_streams(notes)?;
        let directory = input.work.create_scratch()?;
        let path = directory.path().join("joined");
        if join_recordings(input, probe, scans, &streams, *primary_index, &path)? {
            notes.push(format!("timestamps: made continuous, because they jump at {time_s:.1} s"));
        }
        let remux =
            Self::scan_packets(input.open_remux(path), codec_type, TruncationRules::default())?;
        Ok(Self { _remux_directory: Some(directory), ..remux }.report_damage(notes))
    }

    /// Adds the tracks' titles and the Macintosh languages that ffprobe misnames, and refuses edits that
    /// ffmpeg would misread. With `codec_type` "audio", only the primary stream becomes a track.
    fn apply_movie_tracks(&mut self, codec_type: &str) -> Result<(), MediaError> {
        for track in self.read_movie(|_, tracks| Ok(tracks))? {
            let is_match = |stream: &&mut Stream| stream.get_track_id() == Some(track.id);
            let Some(stream) = self.probe.streams.iter_mut().find(is_match) else { continue };
            let has_gap =
                track.measure_longest_gap() > MAX_EDIT_GAP && stream.codec_type != "subtitle";
            if let Some(tag) = track.macintosh_language
                && stream.get_language().is_none_or(|other| convert_to_bcp47(other) != tag)
            {
                stream.tags.replace_text("language", convert_to_container_code(Some(tag)));
            }
            if let Some(title) = track.title {
                stream.tags.insert_missing("title", title);
            }
            let is_packaged = stream.index == self.primary_index
                || (codec_type == "video" && matches!(&*stream.codec_type, "audio" | "subtitle"));
            if (track.has_speed_change || has_gap) && is_packaged {
                let edit = if has_gap { "gap" } else { "speed change" };
                let cause = format!(
                    "stream {} has a {edit} that exists only in its edit list; export it again",
                    stream.index
                );
                return Err(self.create_unsupported_error(cause));
            }
        }
        Ok(())
    }

    fn check_zero_fill(mut self, packaging_version: u32) -> Result<Self, MediaError> {
        let interruption = File::open(&self.input.path)
            .and_then(|mut file| find_interruption(&mut file))
            .map_err(|cause| MediaError::Unreadable { path: self.input.path.clone(), cause })?;
        // The packet scan has judged a file that ends early.
        if let Some(Interruption::ZeroFill(zero_fill)) = interruption {
            let cause = zero_fill.describe();
            if zero_fill.is_refused(packaging_version) {
                return Err(MediaError::Truncated { path: self.input.original_path, cause });
            }
            self.damage.get_or_insert(cause);
        }
        Ok(self)
    }

    fn report_damage(self, notes: &mut Vec<String>) -> Self {
        let describe =
            |message| format!("container: damaged, so frames may be missing ({message})");
        notes.extend(self.damage.as_ref().map(describe));
        self
    }

    /// Returns the main video and the audio whose format is known, and notes the other streams.
    fn list_joinable_streams(&self, notes: &mut Vec<String>) -> Result<Vec<&Stream>, MediaError> {
        let video_index = self.find_video().map(|stream| stream.index);
        let streams = self.probe.streams.iter();
        let (joinable, others): (Vec<_>, Vec<_>) = streams
            .filter(|stream| {
                self.scans[stream.index].packet_count > 0 && !stream.is_of_other_program
            })
            .partition(|stream| {
                stream.channels > 0
                    || [video_index, Some(self.primary_index)].contains(&Some(stream.index))
            });
        let has_audio =
            |streams: &[&Stream]| streams.iter().any(|stream| stream.codec_type == "audio");
        if has_audio(&others) && !has_audio(&joinable) {
            return Err(self.create_unsupported_error(describe_late_stream("audio")));
        }
        notes.extend(others.iter().map(|stream| {
            stream.describe_omission("only video and audio from the first recording on are joined")
        }));
        Ok(joinable)
    }

    /// Returns the time from the primary stream's first packet to the end of it and of the audio.
    pub(crate) fn get_scanned_duration(&self) -> i64 {
        let scan = &self.scans[self.primary_index];
        let audio = self.probe.list_streams("audio").into_iter();
        let end_time =
            audio.map(|stream| self.scans[stream.index].end_time).fold(scan.end_time, i64::max);
        end_time.saturating_sub(scan.first_time.max(0))
    }

    /// Returns the default video stream, if it has packets and a known size.
    pub(crate) fn find_video(&self) -> Option<&Stream> {
        let stream = *self.probe.list_streams("video").first()?;
        (self.scans[stream.index].packet_count > 0 && stream.width > 0).then_some(stream)
    }

    /// Returns a note for each stream of a film that is neither its video, audio nor subtitles.
    pub(crate) fn list_other_streams(&self) -> Vec<String> {
        let describe_stream = |stream: &Stream| {
            Some(stream.describe_omission(match &*stream.codec_type {
                _ if stream.index == self.primary_index || stream.is_of_other_program => {
                    return None;
                }
                _ if stream.has_disposition("attached_pic") => "it is a cover image",
                "audio" | "subtitle" => return None,
                // MP4 stores its chapters in such a stream.
                "data" if stream.codec_tag_string == "text" && !self.probe.chapters.is_empty() => {
                    return None;
                }
                "data" if stream.codec_tag_string == "stpp" => TTML_OMISSION,
                "video" => "a title has only the default video stream",
                _ => "it is not video, audio or subtitles",
            }))
        };
        self.probe.streams.iter().filter_map(describe_stream).collect()
    }

    /// Returns the source time of a dub that belongs at the film's start. `audio` is not empty.
    pub(crate) fn find_dub_origin(
        &self,
        audio: &[AudioStream],
        packaging_version: u32,
    ) -> Result<i64, MediaError> {
        if let Some(video) = self.find_video() {
            let time = find_first_frame_time(&self.input, video)?;
            let mut time = time.unwrap_or(self.scans[video.index].first_time);
            if let Some([first_time, _]) = self.find_visible_times(video, packaging_version) {
                time = time.max(first_time);
            }
            return Ok(choose_origin(
                time - self.measure_video_delay(video, packaging_version)?,
                audio,
            ));
        }
        // In the other formats, the first timestamp is an encoder's delay or an arbitrary clock.
        let starts_at_zero = self.probe.format.is_matroska() || self.probe.format.is_mp4();
        Ok(if starts_at_zero { audio[0].get_start().min(0) } else { audio[0].get_start() })
    }

    /// Returns the first and the last frame time that the edit list of `stream` presents, if it hides
    /// others. ffmpeg 5's AV1 decoder returns the hidden frames too.
    fn find_visible_times(&self, stream: &Stream, packaging_version: u32) -> Option<[i64; 2]> {
        let scan = &self.scans[stream.index];
        scan.visible_times.filter(|_| scan.has_hidden_packets && packaging_version >= 3)
    }

    fn scan_packets(
        input: Input,
        codec_type: &str,
        rules: TruncationRules,
    ) -> Result<Self, MediaError> {
        let (probe, primary_index) = read_headers(&input, codec_type)?;
        let FileScan { streams: scans, unlisted_count, damage } =
            scan_packets(&input, &probe, &probe.streams[primary_index], rules)?;
        Ok(Self {
            input,
            probe,
            primary_index,
            scans,
            unlisted_count,
            damage,
            _remux_directory: None,
        })
    }

    /// Returns whether the video's packets give the times of its frames, and its keyframes their format.
    /// Encoding it can then be the only pass that decodes it all.
    pub(crate) fn allows_single_pass(&self, packaging_version: u32) -> bool {
        let scan = &self.scans[self.primary_index];
        let codec = &self.probe.streams[self.primary_index].codec_name;
        packaging_version >= UHD_VERSION
            && matches!(&**codec, "h264" | "hevc" | "vp9" | "av1")
            && self.probe.format.has_index()
            && !(scan.has_hidden_packets || scan.lacks_timestamps || self.damage.is_some())
    }

    pub(crate) fn decode_film(
        &self,
        packaging_version: u32,
        is_single_pass: bool,
        notes: &mut Vec<String>,
        report_progress: ProgressCallback,
    ) -> Result<Film<'_>, MediaError> {
        let count_packets = |index: usize| self.scans[index].packet_count as f64;
        let frame_count = count_packets(self.primary_index);
        let audio_streams = self.probe.list_streams("audio");
        let packet_count: f64 =
            audio_streams.iter().map(|stream| count_packets(stream.index)).sum();
        let audio_cost = packet_count * AUDIO_PACKET_COST;
        let tracker = ProgressTracker::new("Analyzing", frame_count + audio_cost, report_progress);
        let (video, audio) = rayon::join(
            || {
                tracker.track_step(frame_count, |report_ratio| {
                    self.decode_video(packaging_version, is_single_pass, &mut |count| {
                        report_ratio(count as f64 / frame_count)
                    })
                })
            },
            || {
                tracker.track_step(audio_cost, |report_ratio| {
                    self.decode_audio(notes, &mut |count| report_ratio(count as f64 / packet_count))
                })
            },
        );
        let (mut video, audio) = (video?, audio?);
        if packaging_version >= 3 {
            self.apply_container_properties(&mut video, notes)?;
            self.check_orientation(video.stream)?;
        }
        let times = &video.decoded.times;
        let video_delay = self.measure_video_delay(video.stream, packaging_version)?;
        let container_origin = choose_origin(times[0] - video_delay, &audio);
        let origin = container_origin + video_delay;
        let video_end = match times[..] {
            [.., previous, last] if video.scan.end_time <= last => 2 * last - previous,
            _ => video.scan.end_time,
        };
        let end = audio
            .iter()
            .map(|audio| audio.scan.end_time.saturating_add(video_delay))
            .fold(video_end, i64::max);
        let duration = end.saturating_sub(origin).max(1000);
        check_duration(duration)?;
        Ok(Film {
            input: &self.input,
            video,
            audio,
            origin,
            container_origin,
            duration,
            picture_duration: video_end.saturating_sub(origin),
            packaging_version,
        })
    }

    /// Refuses an orientation that only the bitstream declares. Browsers ignore it in a copy, and
    /// ffmpeg 5 resets its filters at each frame that has it, so an encoding loses frames.
    fn check_orientation(&self, stream: &Stream) -> Result<(), MediaError> {
        if matches!(&*stream.codec_name, "h264" | "hevc")
            && stream.get_orientation() == Orientation::default()
            && read_bitstream_orientation(&self.input, stream)? != Orientation::default()
        {
            let cause = "only an SEI message in its video rotates or mirrors it; export it upright";
            return Err(self.create_unsupported_error(cause.into()));
        }
        Ok(())
    }

    /// Returns how long the sound precedes the start of `film`.
    pub(crate) fn measure_audio_lead_ms(&self, film: &Film) -> u32 {
        let starts_at_zero = self.probe.format.is_matroska() || self.probe.format.is_mp4();
        film.audio.iter().map(AudioStream::get_start).min().map_or(0, |start| {
            compute_audio_lead_ms(
                film.container_origin,
                if starts_at_zero { start.max(0) } else { start },
            )
        })
    }

    /// Completes the frames' formats with the colors and the crop that only the container declares.
    fn apply_container_properties(
        &self,
        video: &mut VideoStream,
        notes: &mut Vec<String>,
    ) -> Result<(), MediaError> {
        let color = self.probe.read_container_color(&self.input, video.stream)?;
        let mut crop = video.stream.get_crop();
        if self.probe.format.is_matroska() {
            let earlier_streams = self.probe.list_streams("video").into_iter();
            let video_index =
                earlier_streams.filter(|other| other.index < video.stream.index).count();
            let unreadable =
                |cause| MediaError::Unreadable { path: self.input.path.clone(), cause };
            let mut reader = BufReader::new(File::open(&self.input.path).map_err(unreadable)?);
            crop = read_picture_crop(&mut reader, video_index).map_err(unreadable)?.or(crop);
        } else if self.probe.format.is_mp4() && crop.is_none() {
            let has_size = |size| video.decoded.runs.iter().all(|(_, format)| format.size == size);
            let aperture = self.read_movie_track(video.stream, |_, track| Ok(track.aperture))?;
            crop = aperture
                .filter(|aperture| has_size(aperture.picture_size))
                .map(|aperture| aperture.crop);
        }
        let bitstream_ratio = match crop {
            Some(_) => video.stream.read_bitstream_pixel_ratio(&self.input)?,
            None => None,
        };
        for (_, format) in &mut video.decoded.runs {
            format.color.merge_container_color(&color, &video.stream.codec_name);
            let note = crop.as_ref().and_then(|crop| format.apply_crop(crop, bitstream_ratio));
            notes.extend(note.filter(|note| !notes.contains(note)));
        }
        Ok(())
    }

    /// Returns how much later ffmpeg presents the frames of `stream` than the file does. In MP4
    /// fragments, it adds the magnitude of the most negative composition offset to each time.
    fn measure_video_delay(
        &self,
        stream: &Stream,
        packaging_version: u32,
    ) -> Result<i64, MediaError> {
        if packaging_version < 3 || !self.probe.format.is_mp4() {
            return Ok(0);
        }
        let scan = &self.scans[stream.index];
        let sample =
            self.read_movie_track(stream, |file, track| read_first_fragment_time(file, &track))?;
        let delay = sample.and_then(|(index, expected_time)| {
            let time = scan.packets.get(index).map(|packet| packet.time);
            time.or((index == 0).then_some(scan.first_time))?.checked_sub(expected_time)
        });
        Ok(delay.filter(|delay| REORDERING_DELAYS.contains(delay)).unwrap_or(0))
    }

    /// Returns for each of `streams` its edits if it has several, and otherwise none.
    pub(crate) fn list_audio_edits(
        &self,
        streams: &[AudioStream],
    ) -> Result<Vec<Vec<Edit>>, MediaError> {
        let mut tracks = match self.probe.format.is_mp4() {
            true => self.read_movie(|_, tracks| Ok(tracks))?,
            false => Vec::new(),
        };
        // ffmpeg applies no cuts to a fragmented file, whose tracks have no `end_time`.
        tracks.retain(|track| track.edits.len() > 1 && track.end_time.is_some());
        let take_edits = |audio: &AudioStream| {
            let track =
                tracks.iter_mut().find(|track| Some(track.id) == audio.stream.get_track_id());
            track.map(|track| std::mem::take(&mut track.edits)).unwrap_or_default()
        };
        Ok(streams.iter().map(take_edits).collect())
    }

    /// Records the declared order of the channels of each PCM stream in an MP4 or QuickTime file.
    pub(crate) fn apply_channel_orders(
        &self,
        streams: &mut [AudioStream],
    ) -> Result<(), MediaError> {
        for AudioStream { stream, decoded, .. } in streams {
            if self.probe.format.is_mp4()
                && stream.codec_name.starts_with("pcm_")
                && stream.channels > 1
            {
                let knows_layout = !decoded.layouts.iter().any(|(_, name)| is_unlabeled(name));
                decoded.speaker_channels = self.read_movie_track(stream, |_, track| {
                    Ok(read_reordered_channels(&track, stream.channels, knows_layout))
                })?;
            }
        }
        Ok(())
    }

    /// Fails if the end of `audio` does not decode, as after an interrupted copy into a preallocated file.
    pub(crate) fn check_decoded_end(&self, audio: &AudioStream) -> Result<(), MediaError> {
        if let Some((error, last_time)) = audio.decoded.error.as_ref().zip(audio.decoded.last_time)
            && last_time.saturating_add(MAX_UNDECODED_TAIL)
                < audio.scan.last_time.min(audio.scan.end_time)
        {
            let [actual_s, expected_s] =
                [last_time, audio.scan.end_time].map(|time| to_seconds(time - audio.get_start()));
            let cause =
                format!("only {actual_s:.1} of its {expected_s:.1} s of audio decode ({error})");
            return Err(MediaError::Truncated { path: self.input.original_path.clone(), cause });
        }
        Ok(())
    }

    fn read_movie_track<T>(
        &self,
        stream: &Stream,
        read_value: impl FnOnce(&mut File, MovieTrack) -> Result<Option<T>, PackagingError>,
    ) -> Result<Option<T>, MediaError> {
        self.find_movie_track(|track| Some(track.id) == stream.get_track_id(), read_value)
    }

    fn find_movie_track<T>(
        &self,
        is_match: impl Fn(&MovieTrack) -> bool,
        read_value: impl FnOnce(&mut File, MovieTrack) -> Result<Option<T>, PackagingError>,
    ) -> Result<Option<T>, MediaError> {
        self.read_movie(|file, tracks| {
            tracks.into_iter().find(is_match).map_or(Ok(None), |track| read_value(file, track))
        })
    }

    /// Returns the default for a file that only ffmpeg can parse, such as one with a compressed movie box.
    fn read_movie<T: Default>(
        &self,
        read_value: impl FnOnce(&mut File, Vec<MovieTrack>) -> Result<T, PackagingError>,
    ) -> Result<T, MediaError> {
        let unreadable = |cause| MediaError::Unreadable { path: self.input.path.clone(), cause };
        let mut file = File::open(&self.input.path).map_err(unreadable)?;
        let result = read_movie_tracks(&mut file).and_then(|tracks| read_value(&mut file, tracks));
        match result {
            Err(PackagingError::Io(cause)) if cause.kind() != ErrorKind::UnexpectedEof => {
                Err(unreadable(cause))
            }
            result => Ok(result.unwrap_or_default()),
        }
    }

    pub(crate) fn list_chapters(
        &self,
        packaging_version: u32,
        notes: &mut Vec<String>,
    ) -> Result<Vec<SourceChapter>, MediaError> {
        if packaging_version >= 3
            && self.probe.format.is_matroska()
            && let Some(DefaultEdition { chapters, other_count, is_ordered }) =
                File::open(&self.input.path)
                    .and_then(|file| read_chapters(&mut BufReader::new(file), packaging_version))
                    .map_err(|cause| MediaError::Unreadable {
                        path: self.input.path.clone(),
                        cause,
                    })?
        {
            check_limit("the chapter count", chapters.len() as u64, MAX_CHAPTER_COUNT)?;
            if other_count > 0 {
                notes.push(format!(
                    "chapters: {other_count} left out as hidden or outside the default edition's top level"
                ));
            }
            if is_ordered {
                notes.push("chapters: the ordered edition's cuts and order are not applied".into());
            }
            return Ok(chapters);
        }
        if packaging_version >= 3 && self.probe.format.is_mp4() {
            let is_trimmed = |track: &MovieTrack| track.is_chapter_track && track.is_trimmed();
            // ffmpeg moves an edit of a text track to a sample boundary, which shifts every chapter.
            if let Some(track) = self.find_movie_track(is_trimmed, |_, track| Ok(Some(track)))? {
                let unedited = Probe::read_with_options(&self.input, "-ignore_editlist 1")?;
                let (chapters, hidden_count) = track.present_chapters(&unedited.list_chapters());
                check_limit("the chapter count", chapters.len() as u64, MAX_CHAPTER_COUNT)?;
                if hidden_count > 0 {
                    notes.push(format!(
                        "chapters: {hidden_count} left out as hidden by an edit list"
                    ));
                }
                return Ok(chapters);
            }
        }
        Ok(self.probe.list_chapters())
    }

    pub(crate) fn create_unsupported_error(&self, cause: String) -> MediaError {
        MediaError::Unsupported { path: self.input.original_path.clone(), cause }
    }

    fn decode_video(
        &self,
        packaging_version: u32,
        is_single_pass: bool,
        report_count: &mut dyn FnMut(usize),
    ) -> Result<VideoStream<'_>, MediaError> {
        let stream = &self.probe.streams[self.primary_index];
        let mut decoded = decode_video(&self.input, stream, is_single_pass, report_count)?;
        if is_single_pass {
            decoded.assume_frames(&self.scans[stream.index].packets)?;
        }
        let visible_count = self.scans[stream.index].visible_count;
        if let Some(visible_times) = self.find_visible_times(stream, packaging_version)
            && decoded.times.len() > visible_count
        {
            decoded.trim_frames(visible_times);
            if decoded.times.len() > visible_count {
                return Err(self.create_unsupported_error(format!(
                    "ffmpeg's {} decoder returns frames that its edit list hides between visible \
                     ones; export it without an edit list",
                    stream.codec_name
                )));
            }
        }
        let mut formats = decoded.runs.iter().map(|(_, format)| format);
        let cause = formats.find_map(|format| match format.size {
            [width, height] if width < 2 || height < 2 => {
                Some(format!("its video has size {width}x{height}"))
            }
            _ if !format.is_convertible() => {
                Some(format!("ffmpeg cannot convert the color matrix {}", format.color.matrix))
            }
            // ffmpeg returns each field of such a stream as a frame of half the height.
            _ if stream.codec_name == "hevc" && decoded.has_interlaced_frames => Some(
                "its video is HEVC with separate fields; export it as progressive video, for \
                 example with ffmpeg's filters weave and bwdif"
                    .into(),
            ),
            _ => None,
        });
        if let Some(cause) =
            cause.or_else(|| decoded.times.is_empty().then(|| describe_undecodable(stream)))
        {
            return Err(self.create_unsupported_error(cause));
        }
        // As after an interrupted copy into a preallocated file. Single times may be corrupt.
        let (scan, times) = (&self.scans[stream.index], &decoded.times);
        let undecoded_times =
            times[times.len() - 1].saturating_add(MAX_UNDECODED_TAIL)..scan.end_time;
        if let Some(error) = &decoded.error
            && scan.packets.iter().filter(|packet| undecoded_times.contains(&packet.time)).count()
                > 2
        {
            let [actual_s, expected_s] =
                [times[times.len() - 1], scan.end_time].map(|time| to_seconds(time - times[0]));
            let cause = format!(
                "only {actual_s:.1} of its {expected_s:.1} s of video decode as {} ({error})",
                stream.codec_name
            );
            return Err(MediaError::Truncated { path: self.input.original_path.clone(), cause });
        }
        Ok(VideoStream { stream, scan, decoded })
    }

    /// Returns the decodable audio streams. Fails if the source has audio, but none of it decodes.
    pub(crate) fn decode_audio(
        &self,
        notes: &mut Vec<String>,
        report_count: &mut dyn FnMut(usize),
    ) -> Result<Vec<AudioStream<'_>>, MediaError> {
        let mut decoded = decode_audio(&self.input, &self.probe.streams, report_count)?;
        let (mut streams, mut failure) = (Vec::new(), None);
        for stream in self.probe.list_streams("audio") {
            let scan = &self.scans[stream.index];
            match decoded.remove(&stream.index) {
                Some(decoded) => streams.push(AudioStream { stream, scan, decoded }),
                None if scan.packet_count == 0 => {
                    notes.push(stream.describe_omission("it is empty"))
                }
                None => {
                    let cause = failure.insert(describe_undecodable(stream));
                    notes.push(stream.describe_omission(cause));
                }
            }
        }
        match failure {
            Some(cause) if streams.is_empty() => Err(self.create_unsupported_error(cause)),
            _ => Ok(streams),
        }
    }
}

/// Returns the headers of `input` and the index of its default stream of `codec_type`, or refuses them.
pub(crate) fn read_headers(input: &Input, codec_type: &str) -> Result<(Probe, usize), MediaError> {
    let probe = Probe::read(input)?;
    let primary = *probe.list_streams(codec_type).first().ok_or_else(|| {
        let cause = format!("it has no {codec_type} stream");
        MediaError::NotMedia { path: input.path.clone(), cause }
    })?;
    if primary.lacks_compatible_base_layer() {
        let cause = "its video is Dolby Vision without a compatible base layer, such as profile 5, whose \
            colors only a Dolby decoder can convert; export it as SDR, HDR10 or HLG";
        return Err(MediaError::Unsupported { path: input.path.clone(), cause: cause.into() });
    }
    check_limit("the chapter count", probe.chapters.len() as u64, MAX_CHAPTER_COUNT)?;
    check_track_count(1 + probe.list_streams("audio").len())?;
    if let Some(duration) = probe.format.duration.filter(|_| !probe.format.allows_clock_jumps()) {
        let start = probe.format.start_time.map_or(0, |start| start.0.max(0));
        check_duration(duration.0.saturating_sub(start))?;
    }
    let primary_index = primary.index;
    Ok((probe, primary_index))
}

/// Returns the source time of the start of a film whose first frame is at `frame_time`.
fn choose_origin(frame_time: i64, audio: &[AudioStream]) -> i64 {
    let audio_starts = audio.iter().map(AudioStream::get_start);
    audio_starts.filter(|start| *start < frame_time - MAX_AUDIO_LEAD).min().unwrap_or(frame_time)
}

pub(crate) fn check_track_count(count: usize) -> Result<(), MediaError> {
    Ok(check_limit("the track count", count as u64, MAX_TRACK_COUNT as u64)?)
}

fn describe_undecodable(stream: &Stream) -> String {
    let Stream { codec_type, codec_name, codec_tag_string, .. } = stream;
    let codec = if codec_name.is_empty() { codec_tag_string } else { codec_name };
    format!("ffmpeg cannot decode its {codec_type} ({codec})")
}

impl AudioStream<'_> {
    /// Returns the source time of the first decoded sample, which follows any encoder delay.
    pub(crate) fn get_start(&self) -> i64 {
        self.decoded.first_time.unwrap_or(self.scan.first_time)
    }
}
