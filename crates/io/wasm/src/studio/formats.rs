//! The conditions for copying a stream, which the page shares with the command line.

use blindcast_packaging::{
    UHD_VERSION, formats,
    h264::{declare_picture_format, has_display_orientation, remove_parameter_set},
    vp9::declare_color_matrix,
};
use serde::Deserialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::error::StudioResult;

#[derive(Deserialize, Tsify)]
pub struct VideoFormat(
    #[tsify(type = "{ codec: string; size: [number, number]; matrix: string; primaries: string; \
        transfer: string; is_full_range: boolean; is_upright: boolean; is_interlaced: boolean; \
        is_damaged: boolean; has_hidden_frames: boolean; change_time?: number }")]
    formats::VideoFormat,
);

#[wasm_bindgen(js_name = getDefaultMatrix)]
pub fn get_default_matrix(width: u32, height: u32) -> String {
    formats::get_default_matrix([width, height]).into()
}

#[wasm_bindgen(js_name = needsConversion)]
pub fn needs_conversion(format: Ts<VideoFormat>) -> StudioResult<bool> {
    Ok(format.to_rust()?.0.check_picture().is_err())
}

/// Throws the reason why the stream must be encoded.
#[wasm_bindgen(js_name = checkVideoFormat)]
pub fn check_video_format(format: Ts<VideoFormat>, packaging_version: u32) -> StudioResult {
    Ok(format
        .to_rust()?
        .0
        .check_copy(packaging_version >= UHD_VERSION)
        .map_err(anyhow::Error::msg)?)
}

/// Throws the reason why the stream must be encoded.
#[wasm_bindgen(js_name = checkAudioFormat)]
pub fn check_audio_format(codec: &str, channel_count: u32) -> StudioResult {
    Ok(formats::check_audio_format(codec, channel_count).map_err(anyhow::Error::msg)?)
}

/// Returns the `avcC` body `configuration` with the colors of `format` and the pixel's aspect
/// ratio, or `undefined` if every browser assumes them.
#[wasm_bindgen(js_name = declareH264Format)]
pub fn declare_h264_format(
    configuration: &[u8],
    format: Ts<VideoFormat>,
    pixel_width: u32,
    pixel_height: u32,
) -> StudioResult<Option<Vec<u8>>> {
    let formats::VideoFormat { size, matrix, primaries, transfer, .. } = format.to_rust()?.0;
    let codes = [&primaries, &transfer, &matrix].map(|name| formats::get_color_code(name));
    if pixel_width == pixel_height
        && codes == [1; 3]
        && formats::get_default_matrix(size) == "bt709"
    {
        return Ok(None);
    }
    let divisor = pixel_width.max(pixel_height).div_ceil(u16::MAX.into()).max(1);
    let aspect_ratio = [pixel_width, pixel_height].map(|side| (side / divisor) as u16);
    Ok(declare_picture_format(configuration, aspect_ratio, codes))
}

/// Returns the sample `data` without its copies of the sequence parameter set of `configuration`.
#[wasm_bindgen(js_name = removeH264ParameterSet)]
pub fn remove_h264_parameter_set(configuration: &[u8], data: Vec<u8>) -> Vec<u8> {
    remove_parameter_set(configuration, &data).unwrap_or(data)
}

/// Returns whether the H.264 or HEVC sample `data` declares a rotation or a mirroring.
#[wasm_bindgen(js_name = hasBitstreamOrientation)]
pub fn has_bitstream_orientation(configuration: &[u8], is_hevc: bool, data: &[u8]) -> bool {
    has_display_orientation(configuration, is_hevc, data)
}

/// Returns `frame` with `matrix` in its header, if it is a keyframe.
#[wasm_bindgen(js_name = declareVp9Matrix)]
pub fn declare_vp9_matrix(mut frame: Vec<u8>, matrix: &str) -> Vec<u8> {
    declare_color_matrix(&mut frame, matrix);
    frame
}
