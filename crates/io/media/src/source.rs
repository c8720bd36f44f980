//! Everything that is known about a source file before any of it is copied or encoded.

use blindcast_format::MAX_TRACK_COUNT;
use blindcast_packaging::{SECOND, check_limit, checks::MAX_CHAPTER_COUNT, to_seconds};
use tempfile::TempDir;

use crate::{
    MediaError,
    decode::{DecodedAudio, DecodedVideo, decode_audio, decode_video},
    input::Input,
    join::join_recordings,
    probe::{Probe, Stream},
    progress::{ProgressCallback, ProgressTracker},
    scan::{StreamScan, check_duration, scan_packets},
};

/// Audio that starts earlier than this before the video is part of the film, not encoder delay.
const MAX_AUDIO_LEAD: i64 = SECOND / 4;

/// Approximate CPU time to decode an audio packet, relative to a video frame.
const AUDIO_PACKET_COST: f64 = 0.02;

/// A file whose packets have been read, and whose clock does not jump.
pub(crate) struct Source {
    pub(crate) input: Input,
    pub(crate) probe: Probe,
    /// Index of the default stream of the kind that was asked for.
    primary_index: usize,
    scans: Vec<StreamScan>,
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
    /// Source time of the film's start.
    pub(crate) origin: i64,
    pub(crate) duration: i64,
}

impl Source {
    /// Reads the packets of `input`, which must have a stream of `codec_type`.
    pub(crate) fn scan(
        input: Input,
        codec_type: &str,
        notes: &mut Vec<String>,
    ) -> Result<Self, MediaError> {
        let source = Self::scan_packets(input, codec_type)?;
        let Self { input, probe, scans, primary_index, .. } = &source;
        let [first_run, _, ..] = &scans[*primary_index].clock_runs[..] else { return Ok(source) };
        let time_s = to_seconds(first_run.times.end - first_run.times.start);
        if !probe.format.allows_clock_jumps() {
            return Err(MediaError::TimestampRestart { path: input.path.clone(), time_s });
        }
        let directory = input.work.create_scratch()?;
        let path = directory.path().join("joined");
        join_recordings(input, probe, scans, *primary_index, &path)?;
        notes.push(format!("timestamps: made continuous, because they jump at {time_s:.1} s"));
        let remux = Self::scan_packets(input.open_remux(path), codec_type)?;
        Ok(Self { _remux_directory: Some(directory), ..remux })
    }

    fn scan_packets(input: Input, codec_type: &str) -> Result<Self, MediaError> {
        let probe = Probe::read(&input)?;
        let primary = *probe.list_streams(codec_type).first().ok_or_else(|| {
            let cause = format!("it has no {codec_type} stream");
            MediaError::NotMedia { path: input.path.clone(), cause }
        })?;
        if primary.lacks_compatible_base_layer() {
            let cause = "its video is Dolby Vision profile 5, whose colors only a Dolby decoder can \
                convert; export it as SDR, HDR10 or HLG";
            return Err(MediaError::Unsupported { path: input.path, cause: cause.into() });
        }
        check_limit("the chapter count", probe.chapters.len() as u64, MAX_CHAPTER_COUNT)?;
        check_track_count(1 + probe.list_streams("audio").len())?;
        if let Some(duration) = probe.format.duration.filter(|_| !probe.format.allows_clock_jumps())
        {
            let start = probe.format.start_time.map_or(0, |start| start.0.max(0));
            check_duration(duration.0.saturating_sub(start))?;
        }
        let scans = scan_packets(&input, &probe, primary)?;
        Ok(Self { primary_index: primary.index, input, probe, scans, _remux_directory: None })
    }

    pub(crate) fn decode_film(
        &self,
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
                    self.decode_video(&mut |count| report_ratio(count as f64 / frame_count))
                })
            },
            || {
                tracker.track_step(audio_cost, |report_ratio| {
                    self.decode_audio(notes, &mut |count| report_ratio(count as f64 / packet_count))
                })
            },
        );
        let (video, audio) = (video?, audio?);
        let times = &video.decoded.times;
        let audio_starts = audio.iter().map(AudioStream::get_start);
        let early_start = audio_starts.filter(|start| *start < times[0] - MAX_AUDIO_LEAD).min();
        let origin = early_start.unwrap_or(times[0]);
        let video_end = match times[..] {
            [.., previous, last] if video.scan.end_time <= last => 2 * last - previous,
            _ => video.scan.end_time,
        };
        let end = audio.iter().map(|audio| audio.scan.end_time).fold(video_end, i64::max);
        let duration = end.saturating_sub(origin).max(1000);
        check_duration(duration)?;
        Ok(Film { input: &self.input, video, audio, origin, duration })
    }

    pub(crate) fn create_unsupported_error(&self, cause: String) -> MediaError {
        MediaError::Unsupported { path: self.input.original_path.clone(), cause }
    }

    fn decode_video(
        &self,
        report_count: &mut dyn FnMut(usize),
    ) -> Result<VideoStream<'_>, MediaError> {
        let stream = &self.probe.streams[self.primary_index];
        let decoded = decode_video(&self.input, stream, report_count)?;
        let mut formats = decoded.runs.iter().map(|(_, format)| format);
        let cause = formats.find_map(|format| match format.size {
            [width, height] if width < 2 || height < 2 => {
                Some(format!("its video has size {width}x{height}"))
            }
            _ if !format.is_convertible() => {
                Some(format!("ffmpeg cannot convert the color matrix {}", format.color.matrix))
            }
            _ => None,
        });
        match cause.or_else(|| decoded.times.is_empty().then(|| describe_undecodable(stream))) {
            Some(cause) => Err(self.create_unsupported_error(cause)),
            None => Ok(VideoStream { stream, scan: &self.scans[stream.index], decoded }),
        }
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
                None if scan.packet_count == 0 => {}
                None => {
                    let cause = failure.insert(describe_undecodable(stream));
                    notes.push(format!("stream {}: left out, because {cause}", stream.index));
                }
            }
        }
        match failure {
            Some(cause) if streams.is_empty() => Err(self.create_unsupported_error(cause)),
            _ => Ok(streams),
        }
    }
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
