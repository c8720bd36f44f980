//! The codecs, pictures and channel layouts that every browser plays, and that are therefore copied.
//!
//! The command line describes a stream with ffprobe and Studio with WebCodecs. Both use ffmpeg's
//! names for colors, which WebCodecs shares for all accepted values. An error is a reason for the uploader.

use crate::to_seconds;

/// The matrices and the primaries that browsers display correctly.
pub const STANDARD_COLORS: [&str; 3] = ["bt709", "smpte170m", "bt470bg"];

/// Transfer functions that differ visibly from a display's gamma.
pub const HDR_TRANSFERS: [&str; 2] = ["smpte2084", "arib-std-b67"];
pub const OTHER_TRANSFERS: [&str; 3] = ["linear", "log100", "log316"];

/// What the decoding of a whole video stream has shown.
#[derive(serde::Deserialize)]
pub struct VideoFormat {
    /// The start of an RFC 6381 string, up to the profile and the bit depth, or any other description.
    pub codec: String,
    pub size: [u32; 2],
    pub matrix: String,
    pub primaries: String,
    pub transfer: String,
    pub is_full_range: bool,
    pub is_upright: bool,
    pub is_interlaced: bool,
    pub is_damaged: bool,
    pub has_hidden_frames: bool,
    /// When the size, aspect ratio or color space first changes.
    pub change_time: Option<i64>,
}

/// Returns the matrix that players assume for untagged video.
pub fn get_default_matrix([width, height]: [u32; 2]) -> &'static str {
    if width.max(height) < 1280 && width.min(height) <= 576 { "smpte170m" } else { "bt709" }
}

/// Returns the code point in ITU-T H.273 of a matrix, primaries or transfer that a copy may have.
pub fn get_color_code(name: &str) -> u8 {
    match name {
        "bt470bg" => 5,
        "smpte170m" => 6,
        "bt2020" | "bt2020nc" => 9,
        "iec61966-2-1" => 13,
        "smpte2084" => 16,
        "arib-std-b67" => 18,
        _ => 1,
    }
}

impl VideoFormat {
    /// Fails if the frames need a conversion before they are encoded.
    pub fn check_picture(&self) -> Result<(), String> {
        self.check_picture_with(false)
    }

    fn check_picture_with(&self, allows_hdr: bool) -> Result<(), String> {
        let Self { matrix, primaries, transfer, .. } = self;
        let is_sdr =
            [matrix, primaries].iter().all(|name| STANDARD_COLORS.contains(&name.as_str()))
                && !HDR_TRANSFERS.iter().chain(&OTHER_TRANSFERS).any(|name| name == transfer);
        let is_hdr =
            HDR_TRANSFERS.contains(&&**transfer) && matrix == "bt2020nc" && primaries == "bt2020";
        let has_standard_colors = !self.is_full_range && (is_sdr || (allows_hdr && is_hdr));
        Err(if let Some(time) = self.change_time {
            format!("its size, aspect ratio or color space changes at {:.1} s", to_seconds(time))
        } else if !has_standard_colors {
            let range = if self.is_full_range { "full" } else { "limited" };
            format!(
                "browsers do not all display its colors ({range} range, {matrix}/{primaries}/{transfer})"
            )
        } else if !self.is_upright {
            "it is rotated or mirrored".into()
        } else if self.is_interlaced {
            "it is interlaced".into()
        } else {
            return Ok(());
        })
    }

    /// Accepts H.264 Baseline, Main and High, and the 8-bit 4:2:0 profiles of VP9 and AV1. With
    /// `has_fallback`, which promises an H.264 rendition, it also accepts HEVC, 10 bits, HDR10 and HLG.
    pub fn check_copy(&self, has_fallback: bool) -> Result<(), String> {
        let Self { codec, size: [width, height], .. } = self;
        let has_10_bits = match Vec::from_iter(codec.to_ascii_lowercase().split('.'))[..] {
            ["avc1", profile] if matches!(profile.get(..2), Some("42" | "4d" | "64")) => false,
            ["vp09", "00", ..] | ["av01", "0", _, "08", ..] => false,
            ["hvc1", "1", ..] if has_fallback => false,
            ["hvc1", "2", ..] | ["vp09", "02", _, "10", ..] | ["av01", "0", _, "10", ..]
                if has_fallback =>
            {
                true
            }
            _ => return Err(format!("browsers do not all play {codec} in MP4")),
        };
        self.check_picture_with(has_10_bits)?;
        Err(if width % 2 == 1 || height % 2 == 1 {
            format!("its size {width}x{height} is odd")
        } else if self.is_damaged {
            "it is damaged".into()
        } else if self.has_hidden_frames {
            "an edit list hides some of its frames".into()
        } else {
            return Ok(());
        })
    }
}

/// `codec` is an RFC 6381 string, or any other description.
pub fn check_audio_format(codec: &str, channel_count: u32) -> Result<(), String> {
    Err(if !matches!(codec, "mp4a.40.2" | "mp4a.40.5" | "mp4a.40.29" | "opus") {
        format!("browsers do not all play {codec} in MP4")
    } else if !matches!(channel_count, 1 | 2 | 6) {
        format!("browsers do not all play {channel_count} channels")
    } else {
        return Ok(());
    })
}
