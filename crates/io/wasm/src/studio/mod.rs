//! Studio's keys, requests, segmenting and uploads. The page demuxes, decodes and encodes.

mod audio_streams;
mod container;
mod environment;
mod error;
mod formats;
mod input;
mod keys;
mod pack_spool;
mod planner;
mod session;
mod storefront;
mod subtitle_streams;
mod tracks;
mod upload;
mod views;

pub use self::{
    audio_streams::AudioStreams,
    container::{
        check_base_layer, check_wave_length, check_zero_fill, count_matroska_tracks,
        is_interlaced_h264, list_disabled_tracks, read_container, read_track_layout,
    },
    formats::{
        check_audio_format, check_video_format, declare_h264_format, declare_vp9_matrix,
        get_default_matrix, has_bitstream_orientation, needs_conversion, remove_h264_parameter_set,
    },
    input::{InputFile, InputReader},
    keys::{generate_recovery_code, protect_key, read_invitation, unlock_key},
    planner::FilmPlanner,
    session::Studio,
    subtitle_streams::SubtitleStreams,
    tracks::TrackSet,
    upload::Upload,
};
