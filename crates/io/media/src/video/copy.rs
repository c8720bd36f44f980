//! Copies a video stream if browsers can play and seek every part of it.

use blindcast_packaging::{
    INVENTORY_VERSION, SECOND, UHD_VERSION,
    checks::check_video_timing,
    formats::{VideoFormat, get_color_code, get_default_matrix},
    plan::{ChapterMark, Plan, list_keyframes},
    to_seconds,
};

use super::timing::check_frame_times;
use crate::{
    MediaError,
    error::separate_copy_failure,
    ffmpeg::{Invocation, run_pipeline},
    picture::{Color, Orientation, PictureFormat},
    source::{Film, VideoStream},
    spool::{SpooledTrack, TrackPart},
};

/// Audio frames commonly end this much after the video.
const MAX_UNCOVERED_DURATION: i64 = SECOND / 10;

/// Returns the source's own video cut into segments, or the reason why it must be encoded.
pub(crate) fn copy_video(
    film: &Film,
    marks: &[ChapterMark],
) -> Result<Result<(Plan, SpooledTrack), String>, MediaError> {
    let plan = check_picture(film).and_then(|()| check_packets(film)).and_then(|()| {
        let points = list_keyframes(&film.video.scan.packets, film.origin, film.duration);
        Plan::create(&points, marks, film.packaging_version)
    });
    match plan {
        Ok(plan) => Ok(separate_copy_failure(copy_track(film, plan))?.flatten()),
        Err(reason) => Ok(Err(reason)),
    }
}

fn copy_track(film: &Film, plan: Plan) -> Result<Result<(Plan, SpooledTrack), String>, MediaError> {
    let part = remux_stream(film)?;
    let mut data = Vec::new();
    for (index, sample) in part.samples.iter().enumerate() {
        part.read_sample(index, &mut data)?;
        if let Some(hazard) = part.header.find_seek_hazard(&data, sample.is_sync) {
            let time_s = to_seconds(part.header.to_microseconds(sample.get_presentation_time()));
            return Ok(Err(format!("the frame at {time_s:.1} s {hazard}")));
        }
    }
    let track = SpooledTrack::join_parts(vec![part], &plan)?;
    track.table.measure_peak_bit_s(&plan.to_timeline(), film.packaging_version)?;
    Ok(Ok((plan, track)))
}

fn check_picture(film: &Film) -> Result<(), String> {
    let VideoStream { stream, scan, decoded } = &film.video;
    let (codec, profile, format) = (&stream.codec_name, &stream.profile, &decoded.runs[0].1);
    let is_8_bit_420 = matches!(&*format.pixel_format, "yuv420p" | "yuvj420p")
        && !profile.contains("4:")
        && !profile.contains("10");
    let is_10_bit_420 = format.pixel_format == "yuv420p10le";
    let codec = match &**codec {
        "hevc" if profile == "Main" => "hvc1.1",
        "hevc" if profile == "Main 10" && is_10_bit_420 => "hvc1.2",
        "vp9" if is_10_bit_420 => "vp09.02.00.10",
        "av1" if is_10_bit_420 => "av01.0.00M.10",
        "h264" | "vp9" | "av1" if !is_8_bit_420 => {
            &format!("profile {profile} with pixel format {}", format.pixel_format)
        }
        "h264" => "avc1.64",
        "vp9" => "vp09.00",
        "av1" => "av01.0.00M.08",
        other => other,
    };
    let Color { range, matrix, primaries, transfer } = format.resolve_color();
    let description = VideoFormat {
        codec: codec.into(),
        size: format.size,
        matrix,
        primaries,
        transfer,
        is_full_range: range == "pc",
        is_upright: stream.get_orientation() == Orientation::default(),
        is_interlaced: decoded.has_interlaced_frames || stream.is_declared_interlaced(),
        is_damaged: decoded.error.is_some(),
        has_hidden_frames: scan.has_hidden_packets,
        change_time: decoded
            .runs
            .get(1)
            .map(|(frames, _)| decoded.times[frames.start] - decoded.times[0]),
    };
    description.check_copy(film.packaging_version >= UHD_VERSION)?;
    if format.is_cropped() { Err("its container crops it".into()) } else { Ok(()) }
}

fn check_packets(film: &Film) -> Result<(), String> {
    let (scan, times) = (film.video.scan, &film.video.decoded.times);
    Err(if scan.changes_configuration {
        "its decoder configuration changes".into()
    } else if scan.lacks_timestamps {
        "it lacks presentation timestamps".into()
    } else {
        return check_video_timing(
            times,
            film.origin,
            film.duration,
            scan.get_mean_bit_s(),
            film.packaging_version,
        );
    })
}

/// Returns options that declare `format` in the bitstream too. Firefox reads the colors and the
/// aspect ratio only from there, and MPEG-TS has no other field for them.
fn create_metadata_options(codec_name: &str, format: &PictureFormat) -> String {
    let Color { matrix, primaries, transfer, .. } = format.resolve_color();
    let [matrix_code, primaries_code, transfer_code] =
        [&matrix, &primaries, &transfer].map(|name| get_color_code(name));
    let [width, height] = format.sample_aspect_ratio;
    match codec_name {
        "h264" | "hevc" => format!(
            "-bsf:v {codec_name}_metadata=sample_aspect_ratio={width}/{height}:matrix_coefficients=\
             {matrix_code}:colour_primaries={primaries_code}:transfer_characteristics={transfer_code}"
        ),
        "av1" if matrix == "bt2020nc" => format!(
            "-bsf:v av1_metadata=matrix_coefficients={matrix_code}:color_primaries={primaries_code}:\
             transfer_characteristics={transfer_code}"
        ),
        "vp9" if matrix == "bt2020nc" => "-bsf:v vp9_metadata=color_space=bt2020".into(),
        "vp9" if matrix == "bt709" => "-bsf:v vp9_metadata=color_space=bt709".into(),
        "vp9" => "-bsf:v vp9_metadata=color_space=smpte170".into(),
        _ => String::new(),
    }
}

fn remux_stream(film: &Film) -> Result<TrackPart, MediaError> {
    let VideoStream { stream, scan, decoded } = &film.video;
    let mut invocation = (film.input.add_to(Invocation::new_ffmpeg()))
        .add_options(&format!("-map 0:{} -c copy", stream.index))
        .add_options(match &*stream.codec_name {
            "h264" => "-tag:v avc1",
            // With `hvc1`, ffmpeg 8 removes parameter sets from the frames, also changed ones.
            "hevc" if film.packaging_version >= INVENTORY_VERSION => "-tag:v hev1",
            "hevc" => "-tag:v hvc1",
            _ => "",
        });
    let format = &decoded.runs[0].1;
    let color = format.resolve_color();
    let is_bt709 = color == Color::create_bt709();
    let is_default = is_bt709
        && get_default_matrix(format.size) == "bt709"
        && format.sample_aspect_ratio == [1, 1];
    if film.packaging_version >= 3 && !is_default {
        invocation = invocation
            .add_options(&color.to_options())
            .add_options(&create_metadata_options(&stream.codec_name, format));
    } else if !is_bt709 {
        invocation = invocation.add_options(&color.to_options());
    }
    let directory = film.input.work.create_scratch()?;
    run_pipeline(
        vec![invocation.add_track_output(0)],
        directory.path(),
        "copying it",
        &mut |_| (),
    )?;
    let mut part = TrackPart::read(directory.path(), 0, scan.first_time - film.origin)?;
    // Safari refuses the tag `hev1`.
    part.header.convert_hev1_to_hvc1();
    check_frame_times(&part, decoded.times.iter().map(|time| time - film.origin))?;
    // Media Source counts a time as buffered only if every track covers it.
    if film.origin + film.duration - scan.end_time > MAX_UNCOVERED_DURATION {
        let last = part.samples.last_mut().expect("a part has a sample");
        last.duration = (part.header.to_ticks(film.duration) - last.get_presentation_time()) as u32;
    }
    Ok(part.keep_open()?)
}
