//! The options of the video encoders. Each is deterministic on one thread.

use blindcast_packaging::ladder::EncodingTarget;

/// Returns the options that encode `target`. `frame_rate` decides the level, and `hdr_parameters`
/// are from `HdrMetadata::format_x265_parameters`.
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
