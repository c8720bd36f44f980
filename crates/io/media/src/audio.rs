//! Whether audio can be copied, and how it is encoded otherwise.
//!
//! Each ffmpeg process opens and demuxes all streams of the source. One process therefore handles
//! many tracks, which keeps the CPU time linear in their number.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use blindcast_packaging::{
    SECOND,
    checks::{MAX_DRIFT, check_audio_timing},
    count_cut_samples,
    formats::check_audio_format,
    mp4::Edit,
    plan::Plan,
    rescale, to_seconds,
};
use rayon::prelude::*;

use crate::{
    MediaError,
    audio_edits::encode_edits,
    error::separate_copy_failure,
    ffmpeg::{Invocation, run_pipeline},
    input::Input,
    progress::ProgressTracker,
    source::AudioStream,
    spool::{SpooledTrack, TrackPart},
};

const ENCODED_CODEC: &str = "mp4a.40.2";

pub(crate) const SAMPLE_RATE: i64 = 48_000;

/// Samples per AAC frame. ffmpeg's encoder emits one frame before the first input sample.
const FRAME_SAMPLE_COUNT: i64 = 1024;

const BIT_S_PER_CHANNEL: u32 = 80_000;

/// Packets at a stream's end that an edit list may hide as the encoder's padding.
const MAX_PADDING_PACKET_COUNT: u64 = 3;

/// Mixes the height channels, which ffmpeg's own downmix drops, into the speakers below them.
/// `pan` ignores the names that its input lacks.
const HEIGHT_DOWNMIX_FILTER: &str = "pan=5.1\
    |FL=.6*FL+.4*FLC+.4*WL+.4*TFL+.4*BFL|FR=.6*FR+.4*FRC+.4*WR+.4*TFR+.4*BFR\
    |FC=.6*FC+.4*TFC+.4*TC+.4*BFC|LFE=.6*LFE\
    |BL=.6*BL+.6*SL+.3*BC+.4*TBL+.4*TSL+.3*TBC|BR=.6*BR+.6*SR+.3*BC+.4*TBR+.4*TSR+.3*TBC,";

/// Processes among which the encoded tracks are divided.
const MAX_BATCH_COUNT: usize = 4;

/// Approximate CPU seconds to encode one second of one channel.
const COST_PER_CHANNEL_SECOND: f64 = 0.005;

pub(crate) struct AudioTrack {
    pub(crate) codec: String,
    pub(crate) channel_count: u32,
    pub(crate) samples: SpooledTrack,
}

/// Produces one track for each of `streams`.
pub(crate) struct AudioPackager<'a> {
    input: &'a Input,
    streams: &'a [AudioStream<'a>],
    /// Source time of the film's start.
    origin: i64,
    plan: &'a Plan,
    /// For each stream, its copy or the reason why it must be encoded.
    copies: Vec<Result<AudioTrack, String>>,
    /// For each stream, the edits that its encoding applies in place of ffmpeg.
    edits: Vec<Vec<Edit>>,
}

impl<'a> AudioPackager<'a> {
    /// Copies the streams that are safe to copy.
    pub(crate) fn copy_streams(
        input: &'a Input,
        streams: &'a [AudioStream<'a>],
        origin: i64,
        plan: &'a Plan,
        packaging_version: u32,
    ) -> Result<Self, MediaError> {
        let codecs: Vec<_> = streams.iter().map(|audio| check_copy(audio, origin, plan)).collect();
        let directory = input.work.create_scratch()?;
        let mut invocation = input.add_to(Invocation::new_ffmpeg());
        for (audio, _) in streams.iter().zip(&codecs).filter(|(_, codec)| codec.is_ok()) {
            let index = audio.stream.index;
            let filter = if audio.stream.codec_name == "aac" { "-bsf:a aac_adtstoasc" } else { "" };
            invocation = invocation
                .add_options(&format!("-map 0:{index} -c copy {filter}"))
                .add_track_output(index);
        }
        let mut failure = None;
        if codecs.iter().any(Result::is_ok) {
            let result =
                run_pipeline(vec![invocation], directory.path(), "copying it", &mut |_| ());
            failure = separate_copy_failure(result)?.err();
        }
        let read_copy = |audio: &AudioStream, codec| -> Result<_, MediaError> {
            let first_time = audio.scan.first_time - origin;
            let mut part = TrackPart::read(directory.path(), audio.stream.index, first_time)?;
            check_extent(&part, audio.scan.packet_count, audio.scan.last_time - origin)?;
            if let Err(reason) = part.header.check_channel_configuration() {
                return Ok(Err(reason));
            }
            if packaging_version >= 3 {
                part.drop_first_samples(count_cut_samples(&part.header, &part.samples));
            }
            part.header.normalize_opus_sample_rate();
            let samples = SpooledTrack::join_parts(vec![part.keep_open()?], plan)?;
            Ok(Ok(AudioTrack { codec, channel_count: audio.stream.channels, samples }))
        };
        let copies = (streams.iter().zip(codecs))
            .map(|(audio, codec)| match (codec, failure.clone()) {
                (Err(reason), _) | (_, Some(reason)) => Ok(Err(reason)),
                (Ok(codec), None) => {
                    separate_copy_failure(read_copy(audio, codec)).map(Result::flatten)
                }
            })
            .collect::<Result<_, _>>()?;
        let edits = streams.iter().map(|_| Vec::new()).collect();
        Ok(Self { input, streams, origin, plan, copies, edits })
    }

    /// Makes an encoding cut each stream at the exact samples of its `edits`, unless it has none.
    pub(crate) fn set_edits(&mut self, edits: Vec<Vec<Edit>>) {
        self.edits = edits;
    }

    /// Says what happens to the stream at `index`, and why.
    pub(crate) fn describe_stream(&self, index: usize) -> String {
        match &self.copies[index] {
            Ok(_) => format!("copied ({})", self.streams[index].stream.codec_name),
            Err(reason) => {
                let audio = &self.streams[index];
                let error = audio.decoded.error.as_ref().filter(|error| !reason.contains(*error));
                let damage =
                    error.map(|error| format!("the decoder concealed damaged data ({error})"));
                let parts = [
                    Some(format!("re-encoded as AAC, because {reason}")),
                    describe_mix(audio),
                    damage,
                ];
                parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
            }
        }
    }

    fn list_encoded_streams(&self) -> Vec<&AudioStream<'a>> {
        let pairs = self.streams.iter().zip(&self.copies);
        pairs.filter(|(_, copy)| copy.is_err()).map(|(audio, _)| audio).collect()
    }

    /// Returns the mean bit rate of the densest track.
    pub(crate) fn get_max_bit_s(&self) -> u32 {
        let rates = self.streams.iter().zip(&self.copies).map(|(audio, copy)| match copy {
            Ok(_) => audio.scan.get_mean_bit_s(),
            Err(_) => get_encoded_channel_count(audio) * BIT_S_PER_CHANNEL,
        });
        rates.max().unwrap_or(0)
    }

    pub(crate) fn estimate_cost(&self) -> f64 {
        self.estimate_batch_cost(&self.list_encoded_streams())
    }

    fn estimate_batch_cost(&self, batch: &[&AudioStream]) -> f64 {
        let channel_count: u32 = batch.iter().copied().map(get_encoded_channel_count).sum();
        f64::from(channel_count) * to_seconds(self.plan.get_duration()) * COST_PER_CHANNEL_SECOND
    }

    /// Encodes the streams that were not copied, and returns all tracks.
    pub(crate) fn finish(self, tracker: &ProgressTracker) -> Result<Vec<AudioTrack>, MediaError> {
        let (cut_indices, other_indices): (Vec<_>, Vec<_>) = (0..self.streams.len())
            .filter(|index| self.copies[*index].is_err())
            .partition(|index| !self.edits[*index].is_empty());
        let batch_length = other_indices.len().div_ceil(MAX_BATCH_COUNT).max(1);
        let encode_batch = |indices: &[usize]| {
            let batch: Vec<_> = indices.iter().map(|index| &self.streams[*index]).collect();
            let tracks = tracker.track_step(self.estimate_batch_cost(&batch), |report_ratio| {
                let duration = self.plan.get_duration() as f64;
                let report_time = &mut |time| report_ratio(time as f64 / duration);
                let directory = match &self.edits[indices[0]][..] {
                    [] => self.encode_batch(&batch, report_time),
                    edits => self.encode_cut_stream(batch[0], edits, report_time),
                };
                self.read_encodings(&batch, &directory?)
            });
            Ok(Vec::from_iter(indices.iter().copied().zip(tracks?)))
        };
        let batches = other_indices.par_chunks(batch_length).chain(cut_indices.par_chunks(1));
        let encoded: Vec<_> = batches.map(encode_batch).collect::<Result<_, MediaError>>()?;
        let mut tracks = self.copies;
        encoded.into_iter().flatten().for_each(|(index, track)| tracks[index] = Ok(track));
        Ok(tracks.into_iter().flatten().collect())
    }

    fn count_samples(&self) -> i64 {
        rescale(self.plan.get_duration(), SAMPLE_RATE, SECOND)
    }

    /// Returns the directory of the encoding of the excerpts of `audio` that `edits` present.
    fn encode_cut_stream(
        &self,
        audio: &AudioStream,
        edits: &[Edit],
        report_time: &mut dyn FnMut(i64),
    ) -> Result<PathBuf, MediaError> {
        encode_edits(self.input, audio, edits, self.origin, self.count_samples(), report_time)
    }

    /// ffmpeg resets its filters whenever the input's format changes. The first process therefore
    /// has only stateless filters, and gives the second one timestamped PCM of a constant format.
    /// Returns the directory of the encodings.
    fn encode_batch(
        &self,
        batch: &[&AudioStream],
        report_time: &mut dyn FnMut(i64),
    ) -> Result<PathBuf, MediaError> {
        let mut decoder =
            self.input.add_to(Invocation::new_ffmpeg().add_options("-copyts -filter_threads 1"));
        let mut encoder =
            Invocation::new_ffmpeg().add_options("-copyts -filter_threads 1 -f nut -i pipe:0");
        for (index, audio) in batch.iter().enumerate() {
            decoder = decoder.add_options(&format!("-map 0:{}", audio.stream.index)).add_argument(
                &format!("-filter:a:{index}"),
                create_conversion_filter(audio, self.origin),
            );
            let alignment = create_alignment_filter(self.count_samples());
            encoder = encoder.add_options(&format!("-map 0:{index} -af {alignment}"));
            encoder = add_encoded_output(encoder, audio, index);
        }
        // Packets wait in the muxing queue until every stream has started.
        let decoder =
            decoder.add_options("-c:a pcm_s32le -max_muxing_queue_size 1000000 -f nut pipe:1");
        self.input.run_encoding(vec![decoder, encoder], "encoding audio", report_time)
    }

    fn read_encodings(
        &self,
        batch: &[&AudioStream],
        directory: &Path,
    ) -> Result<Vec<AudioTrack>, MediaError> {
        let to_time = |frame_index| rescale(frame_index * FRAME_SAMPLE_COUNT, SECOND, SAMPLE_RATE);
        let last_frame_index = (self.count_samples() - 1) / FRAME_SAMPLE_COUNT;
        let read_track = |(index, audio): (usize, &&AudioStream)| {
            let part = TrackPart::read(directory, index, to_time(-1))?;
            check_extent(&part, last_frame_index as u64 + 2, to_time(last_frame_index))?;
            let samples = SpooledTrack::join_parts(vec![part], self.plan)?;
            let channel_count = get_encoded_channel_count(audio);
            Ok(AudioTrack { codec: ENCODED_CODEC.into(), channel_count, samples })
        };
        batch.iter().enumerate().map(read_track).collect()
    }
}

/// Returns stateless filters that yield the encoded format of `audio` from the source time `origin` on.
pub(crate) fn create_conversion_filter(audio: &AudioStream, origin: i64) -> String {
    format!(
        "asetpts=PTS-({:.6})/TB,{}aresample={SAMPLE_RATE},\
         aformat=sample_fmts=s32:channel_layouts={}c,atrim=start=0",
        to_seconds(origin),
        (create_routing_filter(audio).or_else(|| create_downmix_filter(audio)))
            .unwrap_or_else(|| get_layout_filter(audio).into()),
        get_encoded_channel_count(audio),
    )
}

/// Returns filters that yield exactly `sample_count` samples from time 0, with silence in the gaps.
pub(crate) fn create_alignment_filter(sample_count: i64) -> String {
    let max_drift_s = to_seconds(MAX_DRIFT);
    format!(
        "aresample=async=1:min_hard_comp={max_drift_s}:first_pts=0,apad,atrim=end_sample={sample_count}"
    )
}

pub(crate) fn add_encoded_output(
    encoder: Invocation,
    audio: &AudioStream,
    output_index: usize,
) -> Invocation {
    let bit_s = get_encoded_channel_count(audio) * BIT_S_PER_CHANNEL;
    encoder
        .add_options(&format!("-b:a {bit_s} -c:a aac -aac_coder fast -flags +bitexact"))
        .add_track_output(output_index)
}

/// Fails unless `part` has `expected_count` frames, the last of which starts at `expected_time`.
fn check_extent(
    part: &TrackPart,
    expected_count: u64,
    expected_time: i64,
) -> Result<(), MediaError> {
    let count = part.samples.len();
    let time = part.header.to_microseconds(part.samples[count - 1].get_presentation_time());
    if count as u64 != expected_count || (time - expected_time).abs() > MAX_DRIFT {
        let [time_s, expected_s] = [time, expected_time].map(to_seconds);
        return Err(MediaError::Mismatch(format!(
            "expected {expected_count} audio frames up to {expected_s:.3} s, actual {count} up to \
             {time_s:.3} s"
        )));
    }
    Ok(())
}

/// Returns the RFC 6381 codec string of a stream that can be copied, or why it cannot.
fn check_copy(audio: &AudioStream, origin: i64, plan: &Plan) -> Result<String, String> {
    let AudioStream { stream, scan, decoded } = audio;
    let codec = match (&*stream.codec_name, &*stream.profile) {
        ("aac", "LC") => ENCODED_CODEC,
        ("aac", "HE-AAC") => "mp4a.40.5",
        ("aac", "HE-AACv2") => "mp4a.40.29",
        ("aac", profile) => &format!("AAC {profile}"),
        (name, _) => name,
    };
    check_audio_format(codec, stream.channels)?;
    let (start, end) = (scan.first_time - origin, scan.end_time - origin);
    // Other AAC layouts need a program configuration element, which Chromium rejects.
    let is_unusual = |(_, name): &&(u32, String)| !matches!(&**name, "mono" | "stereo" | "5.1");
    Err(if decoded.layouts.len() > 1 || scan.changes_configuration {
        "its channel layout or decoder configuration changes".into()
    } else if let Some((channel_count, name)) = decoded.layouts.iter().find(is_unusual) {
        format!("browsers do not all play {channel_count} channels as {name:?}")
    } else if scan.has_cuts || scan.hidden_tail_count > Some(MAX_PADDING_PACKET_COUNT) {
        "an edit list hides a part of it".into()
    } else if let Some(error) = &decoded.error {
        format!("it is damaged ({error})")
    } else {
        let timing = check_audio_timing(start..end, decoded.max_drift, scan.get_mean_bit_s(), plan);
        return timing.map(|()| codec.into());
    })
}

pub(crate) fn get_encoded_channel_count(audio: &AudioStream) -> u32 {
    if let Some(speakers) = &audio.decoded.speaker_channels {
        return if BTreeSet::from_iter(speakers.concat()).len() >= 6 { 6 } else { 2 };
    }
    match audio.decoded.layouts.last() {
        _ if create_downmix_filter(audio).is_some() => 2,
        Some((6.., _)) => 6,
        Some((2.., _)) => 2,
        _ => 1,
    }
}

pub(crate) fn is_unlabeled(layout_name: &str) -> bool {
    layout_name == "unknown" || layout_name.ends_with(" channels")
}

/// All channels get one gain, which keeps their balance, and the fullest speaker from clipping.
fn format_pan_outputs(speakers: &[Vec<usize>; 6]) -> String {
    let gain = 1.0 / speakers.iter().map(Vec::len).fold(1, usize::max) as f64;
    let outputs = speakers.iter().enumerate().filter(|(_, channels)| !channels.is_empty());
    String::from_iter(outputs.map(|(index, channels)| {
        let terms = Vec::from_iter(channels.iter().map(|channel| format!("{gain:.3}*c{channel}")));
        format!("|c{index}={}", terms.join("+"))
    }))
}

/// Returns a filter that sends each channel to its declared speaker. ffmpeg 5 keeps only the set of
/// speakers, and takes the channels to be in the standard order.
fn create_routing_filter(audio: &AudioStream) -> Option<String> {
    let speakers = audio.decoded.speaker_channels.as_ref()?;
    // A downmix from 5.1 leaves room for all six channels, which would make a stereo mix quieter.
    let layout = if speakers[2..].iter().all(Vec::is_empty) { "stereo" } else { "5.1" };
    // ffmpeg 7 refuses a layout in such an order, and ffmpeg 9 would reorder it a second time.
    let channel_count = audio.stream.channels;
    let indices = Vec::from_iter((0..channel_count).map(|index| index.to_string())).join("|");
    let outputs = format_pan_outputs(speakers);
    Some(format!("channelmap=map={indices}:channel_layout={channel_count}c,pan={layout}{outputs},"))
}

/// Returns a filter, or none, that keeps the channels which ffmpeg's downmix would drop.
fn get_layout_filter(audio: &AudioStream) -> &'static str {
    let has_height = |(_, name): &(u32, String)| {
        let parts = ["+T", "top", "cube", "hexadecagonal", "22.2"];
        name.matches('.').count() == 2 || parts.iter().any(|part| name.contains(part))
    };
    let layouts = &audio.decoded.layouts;
    if layouts.iter().all(|(channel_count, name)| *channel_count == 3 && is_unlabeled(name)) {
        // ffmpeg would take the third one for the low-frequency channel.
        "channelmap=channel_layout=3.0,"
    } else if layouts.iter().any(has_height) {
        HEIGHT_DOWNMIX_FILTER
    } else {
        ""
    }
}

/// Says how the channels of an encoding differ from the source's.
fn describe_mix(audio: &AudioStream) -> Option<String> {
    let (channel_count, name) = audio.decoded.layouts.last().filter(|(count, _)| *count > 2)?;
    let encoded_count = get_encoded_channel_count(audio);
    let target = if encoded_count == 6 { "5.1" } else { "stereo" };
    let routed = audio.decoded.speaker_channels.as_ref().map(|channels| channels.concat());
    let omitted_numbers = Vec::from_iter(
        (0..*channel_count as usize)
            .filter(|index| routed.as_ref().is_some_and(|routed| !routed.contains(index)))
            .map(|index| (index + 1).to_string()),
    );
    Some(if !omitted_numbers.is_empty() {
        format!(
            "saved as {target} without the channels outside its main mix ({} of {channel_count})",
            omitted_numbers.join(", ")
        )
    } else if routed.is_some() && (encoded_count != *channel_count || is_unlabeled(name)) {
        format!(
            "its {channel_count} channels follow their declared order, and are saved as {target}"
        )
    } else if routed.is_some() {
        return None;
    } else if create_downmix_filter(audio).is_some() {
        format!("its {channel_count} channels are sent left and right in turn")
    } else if is_unlabeled(name) {
        let guess = ["3.0", "4.0", "5.0", "5.1", "6.1", "7.1"].get(*channel_count as usize - 3)?;
        format!(
            "its {channel_count} unlabeled channels are taken for {guess} and saved as {target}"
        )
    } else if encoded_count == 2 && (name.contains(".1") || name.contains("LFE")) {
        format!("mixed from {name} to stereo, without the low-frequency channel")
    } else if encoded_count != *channel_count {
        format!("mixed from {name} to {target}")
    } else {
        return None;
    })
}

/// Returns a filter that sends channels left and right in turn, if ffmpeg has no downmix for them.
fn create_downmix_filter(audio: &AudioStream) -> Option<String> {
    let has_downmix = |(channel_count, name): &(u32, String)| match name.split_once(" channels (") {
        _ if *channel_count == 1 => true,
        Some((_, speakers)) => {
            let has_speaker = |name| speakers.split(['+', ')']).any(|speaker| speaker == name);
            let pairs = [["FL", "FR"], ["BL", "BR"], ["SL", "SR"], ["FLC", "FRC"]];
            has_speaker("FL")
                && pairs.into_iter().all(|[left, right]| has_speaker(left) == has_speaker(right))
        }
        None if is_unlabeled(name) => *channel_count <= 8,
        None => !name.starts_with("ambisonic"),
    };
    let layouts = &audio.decoded.layouts;
    let (channel_count, _) = layouts.last().filter(|_| !layouts.iter().all(has_downmix))?;
    // With gains of exactly 1, `pan` would use the downmix that ffmpeg lacks.
    let gain = 0.99 * (2.0 / f64::from(*channel_count)).sqrt();
    let [left, right] = [0, 1].map(|first| {
        let terms = (first..*channel_count).step_by(2).map(|index| format!("{gain:.3}*c{index}"));
        terms.collect::<Vec<_>>().join("+")
    });
    Some(format!("pan=stereo|c0={left}|c1={right},"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routed_channels_keep_their_balance() {
        let speakers = [vec![0, 3], vec![1, 4], vec![2], vec![], vec![], vec![]];
        let expected = "|c0=0.500*c0+0.500*c3|c1=0.500*c1+0.500*c4|c2=0.500*c2";
        assert_eq!(format_pan_outputs(&speakers), expected);
    }
}
