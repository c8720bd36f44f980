//! Audio with cuts in its edit list.
//!
//! ffmpeg hides the packet that contains the start of a later edit, and gives the next packet that
//! edit's time. Each excerpt is therefore decoded without the edit list, and cut by samples. Excerpts
//! can repeat or go back, so each has its own decoder, and no sound is buffered.

use std::{
    io::{self, Read},
    path::PathBuf,
};

use blindcast_packaging::{SECOND, mp4::Edit, rescale, to_seconds};

use crate::{
    MediaError,
    audio::{
        SAMPLE_RATE, add_encoded_output, create_alignment_filter, create_conversion_filter,
        get_encoded_channel_count,
    },
    ffmpeg::{Invocation, spawn_pipeline},
    input::Input,
    source::AudioStream,
};

/// Time that is decoded before an excerpt, because a packet's samples depend on earlier packets.
const PREROLL: i64 = SECOND;

/// Bytes of a sample of one channel in the format `s32le`.
const SAMPLE_LENGTH: u64 = 4;

/// Encodes `sample_count` samples of `audio` from the movie time `origin` on, and returns the
/// directory of the output. Times that no edit covers are silent.
pub(crate) fn encode_edits(
    input: &Input,
    audio: &AudioStream,
    edits: &[Edit],
    origin: i64,
    sample_count: i64,
    report_time: &mut dyn FnMut(i64),
) -> Result<PathBuf, MediaError> {
    let to_sample = |time: i64| {
        rescale(time.saturating_sub(origin).clamp(0, i64::MAX / SECOND), SAMPLE_RATE, SECOND)
            .min(sample_count)
    };
    let (mut excerpts, mut invocations) = (Vec::new(), Vec::new());
    for Edit { times, media_time } in edits {
        let samples = to_sample(times.start)..to_sample(times.end);
        if !samples.is_empty() {
            let start = media_time.saturating_add(origin.saturating_sub(times.start).max(0));
            invocations.extend(create_decoders(input, audio, start, samples.end - samples.start));
            excerpts.push(samples);
        }
    }
    let channel_count = get_encoded_channel_count(audio);
    let encoder = Invocation::new_ffmpeg()
        .add_options(&format!("-f s32le -ar {SAMPLE_RATE} -ac {channel_count} -i pipe:0"))
        .add_options(&format!("-af apad,atrim=end_sample={sample_count}"));
    invocations.insert(0, add_encoded_output(encoder, audio, 0));
    input.run_step(invocations, |invocations, directory| {
        let mut invocations = invocations.into_iter();
        let mut encoders =
            spawn_pipeline(invocations.by_ref().take(1), directory, "encoding audio")?;
        let encoder = &mut encoders[0];
        let frame_length = SAMPLE_LENGTH * u64::from(channel_count);
        let mut end_sample = 0;
        for samples in excerpts {
            let mut decoders =
                spawn_pipeline(invocations.by_ref().take(2), directory, "cutting audio")?;
            let silence =
                io::repeat(0).take((samples.start - end_sample).max(0) as u64 * frame_length);
            let stdin = encoder.get_stdin().expect("standard input is piped");
            if let Err(error) = io::copy(&mut silence.chain(&mut decoders[1].stdout), stdin) {
                // A write fails if the encoder has exited, whose status then has the cause.
                encoder.wait()?;
                return Err(error.into());
            }
            for decoder in &mut decoders {
                io::copy(&mut decoder.stdout, &mut io::sink())?;
                decoder.wait()?;
            }
            end_sample = samples.end;
            report_time(rescale(end_sample, SECOND, SAMPLE_RATE));
        }
        encoder.wait().map(drop)
    })
}

/// Returns a pipeline that writes `sample_count` raw samples from the media time `start` on. As in
/// any encoding, only the second process has filters with a state.
fn create_decoders(
    input: &Input,
    audio: &AudioStream,
    start: i64,
    sample_count: i64,
) -> [Invocation; 2] {
    let mut decoder =
        Invocation::new_ffmpeg().add_options("-copyts -filter_threads 1 -ignore_editlist 1");
    if start > PREROLL {
        decoder = decoder
            .add_options(&format!("-seek_timestamp 1 -noaccurate_seek -ss {}us", start - PREROLL));
    }
    // `apad` adds a sample, because the second process refuses the empty stream of an excerpt past the end.
    let end_s = to_seconds(rescale(sample_count + 1, SECOND, SAMPLE_RATE));
    let decoder = (input.add_to(decoder).add_options(&format!("-map 0:{}", audio.stream.index)))
        .add_argument(
            "-af",
            format!(
                "{},atrim=end={end_s:.6},apad=pad_len=1",
                create_conversion_filter(audio, start)
            ),
        )
        .add_options("-c:a pcm_s32le -f nut pipe:1");
    let aligner = Invocation::new_ffmpeg().add_options(&format!(
        "-copyts -filter_threads 1 -f nut -i pipe:0 -af {} -f s32le pipe:1",
        create_alignment_filter(sample_count)
    ));
    [decoder, aligner]
}
