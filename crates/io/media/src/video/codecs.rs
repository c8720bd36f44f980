//! The options of the video encoders. Each is deterministic on one thread.

use std::collections::BTreeMap;

use blindcast_packaging::ladder::EncodingTarget;

use crate::{MediaError, ffmpeg::Invocation, source::Film};

/// Returns the options that encode `target`. `frame_rate` decides the level, and `hdr_parameters`
/// are from [`read_hdr_parameters`].
pub(super) fn create_codec_options(
    EncodingTarget { peak_bit_s, is_rendition, is_hdr, .. }: EncodingTarget,
    packaging_version: u32,
    frame_rate: usize,
    hdr_parameters: &str,
) -> String {
    // A segment of 2 s holds at most twice the rate plus the buffer.
    let [rate, buffer] = if is_rendition && packaging_version >= 3 {
        [peak_bit_s / 5 * 4, peak_bit_s / 5 * 2]
    } else {
        [peak_bit_s; 2]
    };
    let limits = format!("-forced-idr 1 -g 1000 -maxrate {rate} -bufsize {buffer}");
    if is_hdr {
        format!(
            "-c:v libx265 -tag:v hvc1 -threads 1 -preset superfast -crf 20 {limits} -x265-params \
             log-level=error:info=0:pools=none:frame-threads=1:const-vbv=1:scenecut=0:open-gop=0:\
             fps={frame_rate}{hdr_parameters}"
        )
    } else {
        format!(
            "-c:v libx264 -threads 1 -preset faster -crf 20 {limits} -x264-params \
             scenecut=0:stitchable=1:cpu-independent=1:chromaloc=0:fps={frame_rate}"
        )
    }
}

/// Returns the source's mastering display and light levels as further x265 parameters. Displays
/// tone-map HDR10 by them, and ffmpeg 5 does not pass them to an encoder.
pub(super) fn read_hdr_parameters(film: &Film) -> Result<String, MediaError> {
    let output = (film.input.add_to(Invocation::new_ffprobe()))
        .add_options(&format!("-select_streams {} -read_intervals %+#1", film.video.stream.index))
        .add_options("-show_entries frame_side_data:stream_side_data -of default=nw=1")
        .run("reading the HDR metadata")?;
    Ok(format_hdr_parameters(&String::from_utf8_lossy(&output)))
}

/// `entries` has lines such as `red_x=34000/50000`.
fn format_hdr_parameters(entries: &str) -> String {
    let values: BTreeMap<_, _> = entries.lines().filter_map(|line| line.split_once('=')).collect();
    let get_value = |name: &str, unit_count: f64| {
        let text = values.get(name)?;
        let (numerator, denominator) = text.split_once('/').unwrap_or((text, "1"));
        Some(
            (unit_count * numerator.parse::<f64>().ok()? / denominator.parse::<f64>().ok()?).round()
                as u32,
        )
    };
    let get_pair = |[first, second]: [&str; 2], unit_count| {
        Some(format!("{},{}", get_value(first, unit_count)?, get_value(second, unit_count)?))
    };
    let format_display = || {
        let [green, blue, red, white] = ["green", "blue", "red", "white_point"]
            .map(|name| get_pair([&format!("{name}_x"), &format!("{name}_y")], 50_000.0));
        let luminance = get_pair(["max_luminance", "min_luminance"], 10_000.0)?;
        Some(format!(
            ":master-display=G({})B({})R({})WP({})L({luminance})",
            green?, blue?, red?, white?
        ))
    };
    let levels = get_pair(["max_content", "max_average"], 1.0);
    format_display().into_iter().chain(levels.map(|pair| format!(":max-cll={pair}"))).collect()
}
