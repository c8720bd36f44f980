//! Packages generated sources and examines the results with ffmpeg.

mod failures;
mod streams;
mod subtitles;
mod support;
