//! Finds the instantaneous decoder refresh (IDR) frames of an H.264 stream.
//!
//! Containers also flag the recovery points of open groups of pictures as keyframes. The frames
//! after those refer to earlier ones, and Chromium stops with a decode error when it seeks there.

use std::path::Path;

use crate::{
    MediaError, SECOND,
    ffmpeg::{FILM_FORMATS, Invocation},
    probe::{Rational, Stream},
    rescale,
};

const IDR_UNIT_TYPE: u8 = 5;

/// Returns sorted presentation times on the source's clock.
pub(crate) fn list_idr_times(path: &Path, stream: &Stream) -> Result<Vec<i64>, MediaError> {
    let output = Invocation::new_ffmpeg()
        .add_options("-copyts")
        .add_input(path, FILM_FORMATS)
        .add_options(&format!("-map 0:{} -c copy -copytb 1", stream.index))
        .add_argument(
            "-bsf:v",
            format!("noise=drop=not(key),filter_units=pass_types={IDR_UNIT_TYPE}"),
        )
        .add_options("-f framecrc pipe:1")
        .run(format!("listing the IDR frames of {path:?}"))?;
    let table = String::from_utf8_lossy(&output);
    let time_base = table.lines().find_map(|line| line.strip_prefix("#tb 0: "));
    let Rational { numerator, denominator } =
        time_base.and_then(|text| text.to_owned().try_into().ok()).unwrap_or(stream.time_base);
    let rows = table.lines().filter(|line| !line.starts_with('#'));
    let ticks = rows.filter_map(|row| row.split(',').nth(2)?.trim().parse().ok());
    let mut times: Vec<_> =
        ticks.map(|pts| rescale(pts, numerator * SECOND, denominator)).collect();
    times.sort_unstable();
    Ok(times)
}
