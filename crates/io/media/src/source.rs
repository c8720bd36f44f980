//! A source file, and the decision for each of its streams whether to copy or to encode it.

use std::path::Path;

use crate::{
    MediaError, Rendition, SECOND, audio,
    error::check_limit,
    ffmpeg::{FILM_FORMATS, Invocation},
    idr::list_idr_times,
    plan::{ChapterMark, Plan, list_chapter_marks, list_keyframes},
    probe::{Probe, Stream},
    scan::{StreamScan, scan_packets},
    to_seconds,
    video::{self, VideoEncoder},
};

const MAX_DURATION_S: u64 = 24 * 3600;
const MAX_CHAPTER_COUNT: u64 = 1000;

/// Audio that starts earlier than this before the video is part of the film, not encoder delay.
const MAX_AUDIO_LEAD: i64 = SECOND / 4;

/// How one video or audio track is produced.
pub(crate) struct TrackJob<'a> {
    pub(crate) name: String,
    pub(crate) stream: &'a Stream,
    pub(crate) format: TrackFormat,
    /// Processes whose outputs form the track, each with the time of its earliest sample.
    pub(crate) parts: Vec<(Invocation, i64)>,
}

pub(crate) enum TrackFormat {
    Video { size: [u32; 2] },
    Audio { codec: &'static str, channel_count: u32 },
}

pub(crate) struct Source<'a> {
    path: &'a Path,
    probe: &'a Probe,
    video: &'a Stream,
    audio: Vec<&'a Stream>,
    scans: Vec<StreamScan>,
    /// The only keyframes at which a copy may be cut. `None` if the video is not H.264.
    idr_times: Option<Vec<i64>>,
    /// Source time of the film's start.
    pub(crate) origin: i64,
    duration: i64,
}

impl<'a> Source<'a> {
    pub(crate) fn scan(path: &'a Path, probe: &'a Probe) -> Result<Self, MediaError> {
        let not_media = |cause: String| MediaError::NotMedia { path: path.into(), cause };
        let video = *(probe.list_streams("video").first())
            .ok_or_else(|| not_media("it has no video stream".into()))?;
        check_limit("the chapter count", probe.chapters.len() as u64, MAX_CHAPTER_COUNT)?;
        let (scans, idr_times) = std::thread::scope(|scope| {
            let idr_scan =
                (video.codec_name == "h264").then(|| scope.spawn(|| list_idr_times(path, video)));
            let scans = scan_packets(path, probe, video);
            (scans, idr_scan.map(|thread| thread.join().expect("the IDR scan does not panic")))
        });
        let scans = scans?;
        // A stream whose units ffmpeg cannot split may still decode, so it is re-encoded.
        let idr_times = idr_times.map(Result::unwrap_or_default);
        let Stream { index, width, height, .. } = video;
        if *width < 2 || *height < 2 {
            return Err(not_media(format!("video stream {index} has size {width}x{height}")));
        }
        let mut audio = probe.list_streams("audio");
        audio.retain(|stream| scans[stream.index].packet_count > 0);
        let get_start = |stream: &Stream| {
            let scan = &scans[stream.index];
            let visible_start = stream.start_time.filter(|_| scan.has_hidden_packets);
            visible_start.map_or(scan.first_time, |start| start.0)
        };
        let audio_starts = audio.iter().map(|stream| get_start(stream));
        let early_start =
            audio_starts.filter(|start| *start < get_start(video) - MAX_AUDIO_LEAD).min();
        let origin = early_start.unwrap_or(get_start(video));
        let ends = audio.iter().chain([&video]).map(|stream| scans[stream.index].end_time);
        let duration = ends.max().unwrap_or(origin).saturating_sub(origin).max(1000);
        check_limit("the duration in seconds", (duration / SECOND) as u64, MAX_DURATION_S)?;
        Ok(Self { path, probe, video, audio, scans, idr_times, origin, duration })
    }

    /// Chooses the segments and returns the jobs for video, audio and renditions, in that order.
    pub(crate) fn plan_tracks(
        &self,
        renditions: &[Rendition],
        notes: &mut Vec<String>,
    ) -> Result<(Plan, Vec<TrackJob<'a>>), MediaError> {
        let encoder =
            VideoEncoder::new(self.path, self.video, &self.scans[self.video.index], self.origin);
        let (plan, video_job) = self.plan_video(&encoder, notes)?;
        let mut jobs = vec![video_job];
        for audio_index in 0..self.audio.len() {
            jobs.push(self.plan_audio(audio_index, &plan, notes));
        }
        let is_unlabeled_mono =
            |stream: &&Stream| stream.channels == 1 && stream.get_language().is_none();
        if self.audio.len() > 1 && self.audio.iter().all(is_unlabeled_mono) {
            notes.push(format!(
                "audio: the {} mono streams are separate tracks, of which viewers hear one; if they \
                 are channels of one mix, merge them first with ffmpeg's amerge filter",
                self.audio.len()
            ));
        }
        let upright_size = video::get_upright_size(self.video);
        for Rendition { short_side } in renditions {
            let name = format!("video:{short_side}p");
            let size = video::fit_size(upright_size, *short_side);
            let [width, height] = size;
            if upright_size.iter().any(|side| side < short_side) {
                notes.push(format!("{name}: left out, because the source is {width}x{height}"));
                continue;
            }
            notes.push(format!("{name}: encoded as H.264 at {width}x{height}"));
            let (format, parts) = (TrackFormat::Video { size }, encoder.list_spans(&plan, size));
            jobs.push(TrackJob { name, stream: self.video, format, parts });
        }
        for stream in &self.probe.list_streams("video")[1..] {
            notes.push(format!("stream {}: left out, because a title has one video", stream.index));
        }
        Ok((plan, jobs))
    }

    fn plan_video(
        &self,
        encoder: &VideoEncoder,
        notes: &mut Vec<String>,
    ) -> Result<(Plan, TrackJob<'a>), MediaError> {
        let (stream, scan) = (self.video, &self.scans[self.video.index]);
        let marks = list_chapter_marks(&self.probe.chapters, self.origin, self.duration);
        if let dropped_count @ 1.. = self.probe.chapters.len() - marks.len() {
            notes.push(format!("chapters: {dropped_count} left out as too short or past the end"));
        }
        let copy_plan = match video::find_encoding_reason(stream, scan) {
            Some(reason) => Err(reason),
            None if scan.first_time > self.origin => {
                let delay_s = to_seconds(scan.first_time - self.origin);
                Err(format!("it starts {delay_s:.1} s after the audio"))
            }
            None => self.plan_copy(&marks),
        };
        let (plan, size, parts) = match copy_plan {
            Ok(plan) => {
                notes.push(format!("video: copied ({})", stream.codec_name));
                (plan, [stream.width, stream.height], vec![self.create_copy(stream)])
            }
            Err(reason) => {
                let plan = Plan::create(&encoder.list_cut_points(self.duration), &marks)
                    .map_err(|cause| MediaError::NotMedia { path: self.path.into(), cause })?;
                let size = video::fit_size(video::get_upright_size(stream), video::MAX_SHORT_SIDE);
                let [width, height] = size;
                notes.push(format!(
                    "video: re-encoded as H.264 at {width}x{height}, because {reason}"
                ));
                let parts = encoder.list_spans(&plan, size);
                (plan, size, parts)
            }
        };
        let format = TrackFormat::Video { size };
        Ok((plan, TrackJob { name: "video".into(), stream, format, parts }))
    }

    /// Cuts the source's own video, or returns why that is impossible.
    fn plan_copy(&self, marks: &[ChapterMark]) -> Result<Plan, String> {
        let packets = &self.scans[self.video.index].packets;
        let mut points = list_keyframes(packets, self.origin, self.duration);
        let keyframe_count = points.len();
        if let Some(times) = &self.idr_times {
            points.retain(|point| {
                point.time == self.duration
                    || times.binary_search(&(point.time + self.origin)).is_ok()
            });
        }
        let detail = if points.len() < keyframe_count {
            " (only IDR frames count as keyframes)"
        } else {
            ""
        };
        Plan::create(&points, marks).map_err(|reason| reason + detail)
    }

    fn plan_audio(&self, audio_index: usize, plan: &Plan, notes: &mut Vec<String>) -> TrackJob<'a> {
        let stream = self.audio[audio_index];
        let name =
            if audio_index == 0 { "audio".into() } else { format!("audio:{}", audio_index + 1) };
        let (format, part) =
            match audio::check_copy(stream, &self.scans[stream.index], self.origin, plan) {
                Ok(codec) => {
                    notes.push(format!("{name}: copied ({})", stream.codec_name));
                    let format = TrackFormat::Audio { codec, channel_count: stream.channels };
                    (format, self.create_copy(stream))
                }
                Err(reason) => {
                    notes.push(format!("{name}: re-encoded as AAC, because {reason}"));
                    let channel_count = audio::get_encoded_channel_count(stream);
                    let format = TrackFormat::Audio { codec: audio::ENCODED_CODEC, channel_count };
                    let duration = plan.get_duration();
                    (format, audio::create_encoding(self.path, stream, self.origin, duration))
                }
            };
        TrackJob { name, stream, format, parts: vec![part] }
    }

    fn create_copy(&self, stream: &Stream) -> (Invocation, i64) {
        let codec_options = match &*stream.codec_name {
            "h264" => "-tag:v avc1",
            "aac" => "-bsf:a aac_adtstoasc",
            _ => "",
        };
        let invocation = Invocation::new_ffmpeg()
            .add_input(self.path, FILM_FORMATS)
            .add_options(&format!("-map 0:{} -c copy {codec_options}", stream.index));
        (invocation, self.scans[stream.index].first_time - self.origin)
    }
}
