//! The mastering display and the light levels of HDR10 video.

use std::{collections::BTreeMap, io::BufRead};

use blindcast_packaging::INVENTORY_VERSION;

use crate::{MediaError, ffmpeg::Invocation, source::Film};

/// The peak that ffmpeg's `tonemap` filter assumes for a frame without metadata.
const DEFAULT_PEAK_NITS: f64 = 1000.0;

/// ffprobe's entries, such as `34000/50000` for `red_x`.
#[derive(Default)]
pub(super) struct HdrMetadata(BTreeMap<String, String>);

impl HdrMetadata {
    /// Reads what the frames up to the one at `frame_index` declare, and then the container.
    pub(super) fn read(film: &Film, frame_index: usize) -> Result<Self, MediaError> {
        const ACTION: &str = "reading the HDR metadata";
        let create_invocation = |options| {
            (film.input.add_to(Invocation::new_ffprobe()))
                .add_options(&format!("-select_streams {} -of flat", film.video.stream.index))
                .add_options(options)
        };
        // Earlier versions read only the first packet, which may yield no frame.
        let interval =
            if film.packaging_version < INVENTORY_VERSION { "-read_intervals %+#1" } else { "" };
        let mut process = create_invocation("-show_entries frame=key_frame:frame_side_data")
            .add_options(interval)
            .spawn(ACTION)?;
        let next_prefix =
            format!("frames.frame.{}.", film.video.decoded.hidden_head_count + frame_index + 1);
        let (mut metadata, mut has_next_frame) = (Self::default(), false);
        for line in (&mut process.stdout).split(b'\n') {
            let line = line?;
            has_next_frame = line.starts_with(next_prefix.as_bytes());
            if has_next_frame {
                break;
            }
            metadata.add_entry(&String::from_utf8_lossy(&line));
        }
        if !has_next_frame {
            process.wait()?;
        }
        let output = create_invocation("-show_entries stream_side_data").run(ACTION)?;
        String::from_utf8_lossy(&output).lines().for_each(|line| metadata.add_entry(line));
        Ok(metadata)
    }

    /// `line` has the form `SECTION.NAME="VALUE"`.
    fn add_entry(&mut self, line: &str) {
        let Some((path, value)) = line.split_once('=') else { return };
        let name = path.rsplit('.').next().unwrap_or(path);
        self.0.insert(name.into(), value.trim_matches('"').into());
    }

    /// Returns the entry `name` in units of which `unit_count` make 1.
    fn get_value(&self, name: &str, unit_count: f64) -> Option<f64> {
        let text = self.0.get(name)?;
        let (numerator, denominator) = text.split_once('/').unwrap_or((text, "1"));
        Some(unit_count * numerator.parse::<f64>().ok()? / denominator.parse::<f64>().ok()?)
    }

    pub(super) fn get_peak_nits(&self) -> f64 {
        let peaks = ["max_content", "max_luminance"].map(|name| self.get_value(name, 1.0));
        // 0 declares an unknown level.
        peaks.into_iter().flatten().find(|nits| nits.is_normal()).unwrap_or(DEFAULT_PEAK_NITS)
    }

    /// Returns further x265 parameters. Displays tone-map HDR10 by them, and ffmpeg 5 does not pass
    /// them to an encoder.
    pub(super) fn format_x265_parameters(&self) -> String {
        let get_pair = |names: [&str; 2], unit_count| {
            let [first, second] = names.map(|name| self.get_value(name, unit_count));
            Some(format!("{},{}", first?.round() as u32, second?.round() as u32))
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
}
