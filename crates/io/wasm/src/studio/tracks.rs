//! Segmented tracks whose samples are in the page's spool file.

use std::io;

use anyhow::{anyhow, ensure};
use blindcast_authoring::source::PackagedTracks;
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_packaging::{
    SegmentedTrack, TrackHeader,
    checks::{check_audio_timing, compare_frame_times},
    language::{describe_track, is_language_tag},
    mp4::Sample,
    parse_initialization,
    plan::Plan,
    subtitles::{
        Cue, ParsedSubtitles, create_segment, has_film_times, parse_subtitles, shift_cues,
    },
    to_seconds,
};
use blindcast_title::{Metadata, Track, TrackKind};
use serde::Deserialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{environment::RandomAccessFile, error::StudioResult};

/// Ticks per second. Common frame rates divide it, those with a denominator of 1001 included.
const VIDEO_TIMESCALE: u32 = 120_000;

/// Encoded frames in decode order, as columns. Times are microseconds.
#[derive(Deserialize, Tsify)]
pub struct PacketTable {
    pub(super) times: Vec<i64>,
    pub(super) lengths: Vec<u32>,
    pub(super) is_key: Vec<bool>,
    /// Positions in the spool.
    offsets: Vec<u64>,
    /// The end of the last frame in presentation order.
    pub(super) end_time: i64,
}

impl PacketTable {
    pub(super) fn get_mean_bit_s(&self, duration: i64) -> u32 {
        let byte_count: f64 = self.lengths.iter().copied().map(f64::from).sum();
        (8.0 * byte_count / to_seconds(duration)) as u32
    }
}

/// Spooled packets in film time.
#[derive(Deserialize, Tsify)]
pub struct SpooledStream {
    /// An MP4 file that has the stream's decoder configuration.
    #[tsify(type = "Uint8Array")]
    initialization: bytes::Bytes,
    packets: PacketTable,
}

#[derive(Deserialize, Tsify)]
pub struct AudioDescription {
    name: String,
    language: Option<String>,
    title: Option<String>,
    codec: String,
    channel_count: u8,
    /// Microseconds. See `check_audio_timing`.
    max_drift: i64,
}

pub(super) struct SpooledTrack {
    table: SegmentedTrack,
    offsets: Vec<u64>,
}

enum TrackContent {
    Samples(SpooledTrack),
    Subtitles(Vec<Vec<u8>>),
}

/// The tracks of a new film, or those that an edit adds.
#[wasm_bindgen]
pub struct TrackSet {
    pub(super) metadata: Metadata,
    pub(super) plan: Plan,
    contents: Vec<TrackContent>,
    spool: RandomAccessFile,
}

#[wasm_bindgen]
impl TrackSet {
    /// Returns microseconds.
    #[wasm_bindgen(js_name = getDuration)]
    pub fn get_duration(&self) -> f64 {
        self.plan.get_duration() as f64
    }

    /// Returns the microseconds by which the video file's sound precedes the film.
    #[wasm_bindgen(js_name = getAudioLead)]
    pub fn get_audio_lead(&self) -> f64 {
        f64::from(self.metadata.get_audio_lead_ms()) * 1000.0
    }

    /// Fails unless browsers can play the stream as it is.
    #[wasm_bindgen(js_name = addAudio)]
    pub fn add_audio(
        &mut self,
        description: Ts<AudioDescription>,
        stream: Ts<SpooledStream>,
    ) -> StudioResult {
        let AudioDescription { name, language, title, codec, channel_count, max_drift } =
            description.to_rust()?;
        let stream = stream.to_rust()?;
        let extent = stream.packets.times.first().copied().unwrap_or(0)..stream.packets.end_time;
        let mean_bit_s = stream.packets.get_mean_bit_s(self.plan.get_duration());
        check_audio_timing(extent, max_drift, mean_bit_s, &self.plan)
            .map_err(anyhow::Error::msg)?;
        let track = self.cut_segments(stream)?;
        track.table.get_header().check_channel_configuration().map_err(anyhow::Error::msg)?;
        let peak_bit_s = track
            .table
            .measure_peak_bit_s(&self.metadata.timeline, self.metadata.packaging_version)?;
        let kind = TrackKind::Audio { codec, peak_bit_s, channel_count };
        self.metadata.tracks.push(describe_track(
            name,
            language.as_deref(),
            title.as_deref(),
            kind,
        ));
        self.contents.push(TrackContent::Samples(track));
        Ok(())
    }

    /// Returns a note for the uploader.
    #[wasm_bindgen(js_name = addSubtitles)]
    pub fn add_subtitles(&mut self, language: &str, text: &str) -> StudioResult<String> {
        let name = format!("subtitle:{language}");
        let ParsedSubtitles { cues, inverted_line_numbers, .. } =
            parse_subtitles(text).map_err(anyhow::Error::msg)?;
        let lead_ms = if has_film_times(text) { 0 } else { self.metadata.get_audio_lead_ms() };
        let cues = shift_cues(cues, -i64::from(lead_ms));
        let track = describe_track(name, Some(language), None, TrackKind::Subtitle);
        let cue_count = self.add_cues(track, &cues)?;
        if cue_count == 0 {
            return Err(
                anyhow!("no cue starts within the film: expected SRT, WebVTT or ASS text").into()
            );
        }
        let mut note =
            format!("Subtitles: {cue_count} of {} cues start within the film.", cues.len());
        if let Some(line_number) = inverted_line_numbers.first() {
            note += &format!(
                " Cues that end before they start, as on line {line_number}, got a new end."
            );
        }
        Ok(note)
    }

    #[wasm_bindgen(js_name = isLanguageTag)]
    pub fn is_language_tag(text: &str) -> bool {
        // A primary subtag of more letters is a name such as "English".
        is_language_tag(text) && text.split('-').next().is_some_and(|primary| primary.len() <= 3)
    }
}

impl TrackSet {
    pub(super) fn new(metadata: Metadata, plan: Plan, spool: RandomAccessFile) -> Self {
        Self {
            metadata: Metadata { tracks: Vec::new(), ..metadata },
            plan,
            contents: Vec::new(),
            spool,
        }
    }

    /// Returns the number of `cues` that start within the film.
    pub(super) fn add_cues(&mut self, track: Track, cues: &[Cue]) -> anyhow::Result<usize> {
        let segments = (0..self.metadata.chapters.len())
            .map(|index| create_segment(cues, self.metadata.get_chapter_times_ms(index)));
        self.contents.push(TrackContent::Subtitles(segments.collect::<Result<_, _>>()?));
        self.metadata.tracks.push(track);
        let duration_ms = self.metadata.timeline.get_duration_ms() as i64;
        Ok(cues.partition_point(|cue| cue.start_ms < duration_ms))
    }

    pub(super) fn cut_segments(&self, stream: SpooledStream) -> anyhow::Result<SpooledTrack> {
        let mut header =
            TrackHeader { media_time: 0, ..parse_initialization(&stream.initialization)? };
        if header.is_video {
            header.timescale = VIDEO_TIMESCALE;
        }
        header.normalize_opus_sample_rate();
        let PacketTable { times, lengths, is_key, offsets, end_time } = stream.packets;
        ensure!(
            [lengths.len(), is_key.len(), offsets.len()] == [times.len(); 3],
            "the packet table's columns differ in length"
        );
        // WebCodecs has no decode times. The sorted presentation times are valid ones.
        let mut decode_times: Vec<_> = times.iter().map(|time| header.to_ticks(*time)).collect();
        decode_times.sort_unstable();
        let samples = decode_times.iter().enumerate().map(|(index, &decode_time)| Sample {
            decode_time,
            composition_offset: (header.to_ticks(times[index]) - decode_time) as i32,
            // `cut_segments` keeps only the last sample's.
            duration: (header.to_ticks(end_time) - decode_time).clamp(1, u32::MAX.into()) as u32,
            length: lengths[index],
            is_sync: is_key[index] || !header.is_video,
        });
        let samples = samples.collect();
        let table = SegmentedTrack::cut_segments(header, samples, self.plan.get_segment_starts())?;
        Ok(SpooledTrack { table, offsets })
    }

    /// Fails unless the track has a frame at each expected time, and each segment can be a seek's target.
    pub(super) fn add_video(
        &mut self,
        name: String,
        size: [u32; 2],
        mut track: SpooledTrack,
        expected_times: impl ExactSizeIterator<Item = i64>,
    ) -> anyhow::Result<()> {
        let (header, samples) = (track.table.get_header(), track.table.get_samples());
        let get_time = |sample: &Sample| header.to_microseconds(sample.get_presentation_time());
        let mut times: Vec<_> = samples.iter().map(get_time).collect();
        times.sort_unstable();
        compare_frame_times(expected_times, times.into_iter()).map_err(anyhow::Error::msg)?;
        let (mut data, mut disposable_flags) = (Vec::new(), Vec::new());
        for (sample, offset) in samples.iter().zip(&track.offsets) {
            data.resize(sample.length as usize, 0);
            self.spool.read_exact_at(&mut data, *offset)?;
            if let Some(hazard) = header.find_seek_hazard(&data, sample.is_sync) {
                return Err(anyhow!("the frame at {:.1} s {hazard}", to_seconds(get_time(sample))));
            }
            disposable_flags.push(header.is_disposable(&data));
        }
        track.table.set_disposable_flags(disposable_flags);
        self.metadata.tracks.push(track.table.describe_video(name, size, &self.metadata)?);
        self.contents.push(TrackContent::Samples(track));
        Ok(())
    }
}

impl PackagedTracks for TrackSet {
    fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    fn get_table(&self, track: TrackIndex) -> Option<&SegmentedTrack> {
        match &self.contents[usize::from(track.0)] {
            TrackContent::Samples(track) => Some(&track.table),
            TrackContent::Subtitles(_) => None,
        }
    }

    fn get_segment_length(&self, track: TrackIndex, segment: SegmentIndex) -> usize {
        match &self.contents[usize::from(track.0)] {
            TrackContent::Samples(track) => track.table.get_segment_length(segment.0 as usize),
            TrackContent::Subtitles(segments) => segments[segment.0 as usize].len(),
        }
    }

    fn read_segment(&self, track: TrackIndex, segment: SegmentIndex) -> io::Result<Vec<u8>> {
        let segment = segment.0 as usize;
        let SpooledTrack { table, offsets } = match &self.contents[usize::from(track.0)] {
            TrackContent::Samples(track) => track,
            TrackContent::Subtitles(segments) => return Ok(segments[segment].clone()),
        };
        let mut bytes = table.create_fragment_header(segment);
        for index in table.get_sample_indices(segment) {
            let start = bytes.len();
            bytes.resize(start + table.get_samples()[index].length as usize, 0);
            self.spool.read_exact_at(&mut bytes[start..], offsets[index])?;
        }
        Ok(bytes)
    }
}
