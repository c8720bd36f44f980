//! The conditions for copying a stream, which the page shares with the command line.

use blindcast_packaging::formats;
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
pub fn check_video_format(format: Ts<VideoFormat>) -> StudioResult {
    Ok(format.to_rust()?.0.check_copy().map_err(anyhow::Error::msg)?)
}

/// Throws the reason why the stream must be encoded.
#[wasm_bindgen(js_name = checkAudioFormat)]
pub fn check_audio_format(codec: &str, channel_count: u32) -> StudioResult {
    Ok(formats::check_audio_format(codec, channel_count).map_err(anyhow::Error::msg)?)
}
