//! The configuration record of Dolby Vision video, which Studio's demuxer does not report.

use std::io::{Read, Seek};

use crate::{
    PackagingError,
    matroska::find_addition_mapping,
    mp4::{find_box, read_movie_tracks},
};

/// The record's box type, which depends on the profile.
const RECORD_TYPES: [&str; 3] = ["dvcC", "dvvC", "dvwC"];

/// Returns whether the video track `track_id` is Dolby Vision whose frames are neither SDR, HDR10 nor HLG.
pub fn lacks_compatible_base_layer(
    file: &mut (impl Read + Seek),
    is_matroska: bool,
    track_id: u32,
) -> Result<bool, PackagingError> {
    let record = if is_matroska {
        find_addition_mapping(file, track_id.into(), &RECORD_TYPES)?
    } else {
        let track = read_movie_tracks(file)?.into_iter().find(|track| track.id == track_id);
        track.and_then(|track| {
            let boxes = track.sample_entry.get(78..)?;
            RECORD_TYPES.iter().find_map(|name| find_box(boxes, name).ok().map(Vec::from))
        })
    };
    // The upper half of the fifth byte is `dv_bl_signal_compatibility_id`.
    Ok(matches!(record.as_deref(), Some([_, _, _, _, 0..0x10, ..])))
}
