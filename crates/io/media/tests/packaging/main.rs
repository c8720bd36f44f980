//! Packages generated sources and examines the results with ffmpeg.

mod audio;
mod failures;
mod picture;
mod resumption;
mod streams;
mod subtitles;
mod support;
mod timing;
